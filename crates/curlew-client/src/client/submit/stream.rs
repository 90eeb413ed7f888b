//! One `SubmitStream` call on a connection of its own, and the verification of its receipts.

use bytes::Bytes;
use curlew_rpc::proto::updates_client::UpdatesClient;
use curlew_rpc::proto::{
    MAX_RESPONSE_BYTES, SubmitStreamRequest, SubmitStreamResponse, TaggedBytes, split_into_messages,
};
use curlew_rpc::transport::Channel;
use curlew_types::{Certificate, NodeIndex, Receipt, WireRequest};
use futures::stream::{self, AbortHandle, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt};
use tokio::sync::mpsc;

use super::{Commit, Tag};
use crate::Connector;
use crate::client::certificates::run_computation;
use crate::client::failure::{FailureKind, NodeFailure};
use crate::client::floor::Durability;
use crate::client::pool::Connection;
use crate::client::{Client, MAX_INLINE_PROOF_BYTES};

/// Further messages to a node that does not read are dropped, and their requests time out.
const MAX_UNSENT_MESSAGE_COUNT: usize = 8192;

/// `Ok(None)` reports that the handshakes have completed.
pub type StreamEvent = (NodeIndex, Result<Option<SubmitStreamResponse>, NodeFailure>);

/// Dropping this value ends its events and closes the connection.
pub struct RequestStream {
    messages: mpsc::Sender<SubmitStreamRequest>,
    events: AbortHandle,
    pub unsent: Vec<TaggedBytes>,
    /// The last certificate that the node sent.
    pub certificate: Bytes,
}

impl RequestStream {
    pub fn open(connector: &Connector, node: NodeIndex) -> (Self, BoxStream<'static, StreamEvent>) {
        let connection = Connection::open(connector.clone().with_slow_keepalive(), node);
        let (messages, mut receiver) = mpsc::channel(MAX_UNSENT_MESSAGE_COUNT);
        let requests = stream::poll_fn(move |context| receiver.poll_recv(context));
        let handshakes = connection.wait_for_channel().map_ok(|_| None);
        let chain = connector.get_chain().clone();
        // An epoch change closes all connections, so each new one asks for later cluster files.
        let start_call = |channel: Channel| async move {
            let mut updates =
                UpdatesClient::new(channel.clone()).max_decoding_message_size(MAX_RESPONSE_BYTES);
            tokio::join!(
                updates.submit_stream(requests),
                chain.fetch_later_files(channel)
            )
            .0
        };
        let responses = async move {
            let responses = connection.run_call(start_call).await?;
            Ok(responses.map(|response| Ok(Some(response?))))
        };
        let end = NodeFailure::new(FailureKind::Unreachable, "the node ended the stream");
        let events = handshakes
            .into_stream()
            .chain(responses.try_flatten_stream())
            .chain(stream::iter([Err(end)]));
        let (events, handle) = stream::abortable(events.map(move |event| (node, event)));
        (
            Self {
                messages,
                events: handle,
                unsent: Vec::new(),
                certificate: Bytes::new(),
            },
            events.boxed(),
        )
    }

    pub fn flush_requests(&mut self) {
        for requests in split_into_messages(self.unsent.drain(..)) {
            self.messages
                .try_send(SubmitStreamRequest { requests })
                .ok();
        }
    }
}

impl Drop for RequestStream {
    fn drop(&mut self) {
        self.events.abort();
    }
}

impl Client {
    /// Verifies one response's `certificate`, and the proof of each request against it.
    pub(super) async fn verify_receipts(
        &self,
        node: NodeIndex,
        certificate: Bytes,
        proofs: Vec<(Tag, WireRequest, Bytes)>,
    ) -> Result<Vec<(Tag, Commit)>, NodeFailure> {
        let certificate = self.decode_certificate(node, &certificate).await?;
        let byte_count: usize = proofs.iter().map(|(.., proof)| proof.len()).sum();
        let (client, height) = (self.clone(), certificate.get_height());
        let verify_proofs = move || {
            let verify_proof = |(tag, request, proof): (_, _, Bytes)| {
                Ok((
                    tag,
                    client.build_commit(node, &certificate, request, &proof)?,
                ))
            };
            proofs
                .into_iter()
                .map(verify_proof)
                .collect::<Result<Vec<_>, NodeFailure>>()
        };
        let commits = if byte_count <= MAX_INLINE_PROOF_BYTES {
            verify_proofs()?
        } else {
            run_computation(verify_proofs).await?
        };
        // One write for all requests. If it fails, each submission repeats it and reports the error.
        self.0
            .floor
            .raise_height(height, Durability::Written)
            .await
            .ok();
        Ok(commits)
    }

    fn build_commit(
        &self,
        node: NodeIndex,
        certificate: &Certificate,
        request: WireRequest,
        proof: &[u8],
    ) -> Result<Commit, NodeFailure> {
        let receipt = Receipt {
            request,
            certificate: certificate.to_wire(),
            proof: borsh::from_slice(proof).map_err(NodeFailure::from_invalid_response)?,
        };
        let proven = receipt
            .verify_proof()
            .map_err(NodeFailure::from_invalid_response)?;
        if !proven.superseding_entries.is_empty() {
            self.observe_entries(
                proven
                    .superseding_entries
                    .iter()
                    .map(|(prefix, entry)| (*prefix, entry)),
            );
        }
        Ok(Commit {
            receipt,
            certificate: certificate.clone(),
            outcomes: proven.outcomes,
            node,
        })
    }
}
