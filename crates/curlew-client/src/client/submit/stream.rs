//! One `SubmitStream` call on a connection of its own, and the verification of its receipts.

use bytes::Bytes;
use curlew_rpc::proto::updates_client::UpdatesClient;
use curlew_rpc::proto::{
    MAX_RESPONSE_BYTES, SubmitRequest, SubmitStreamRequest, SubmitStreamResponse, TaggedBytes,
    split_into_messages,
};
use curlew_rpc::transport::Channel;
use curlew_types::{Certificate, NodeIndex, Receipt, WireCertificate, WireRequest};
use futures::stream::{self, AbortHandle, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt};
use tokio::sync::mpsc;

use super::Tag;
use super::stream_set::StreamIndex;
use crate::Connector;
use crate::client::MAX_INLINE_PROOF_BYTES;
use crate::client::pool::{Connection, ConnectionPool, SharedChannel};
use crate::computation::run_computation;
use crate::failure::{FailureKind, NodeFailure};
use crate::submission::{Commit, VerifiedCommit};

/// Further messages to a node that does not read are dropped, and their requests time out.
const MAX_UNSENT_MESSAGE_COUNT: usize = 8192;

/// `Ok(None)` reports that the handshakes have completed.
pub type StreamEvent = (
    StreamIndex,
    Result<Option<SubmitStreamResponse>, NodeFailure>,
);

/// Dropping this value ends its events and closes the connection.
pub struct RequestStream {
    messages: mpsc::Sender<SubmitStreamRequest>,
    events: AbortHandle,
    pub channel: SharedChannel,
    pub unsent: Vec<TaggedBytes>,
    /// The last certificate that the node sent.
    pub certificate: Bytes,
    /// The highest epoch that the node has claimed.
    pub epoch: u64,
}

fn build_updates_client(channel: Channel) -> UpdatesClient<Channel> {
    UpdatesClient::new(channel).max_decoding_message_size(MAX_RESPONSE_BYTES)
}

impl RequestStream {
    pub fn open(
        connector: &Connector,
        index: StreamIndex,
        node: NodeIndex,
    ) -> (Self, BoxStream<'static, StreamEvent>) {
        let connection = Connection::open(connector.clone().with_slow_keepalive(), node);
        let (messages, mut receiver) = mpsc::channel(MAX_UNSENT_MESSAGE_COUNT);
        let requests = stream::poll_fn(move |context| receiver.poll_recv(context));
        let (channel, history) = (
            connection.wait_for_channel(),
            connector.get_history().clone(),
        );
        // A node that an epoch has removed serves nothing but that epoch's cluster file.
        let start_call = |channel: Channel| async move {
            let mut updates = build_updates_client(channel.clone());
            tokio::join!(
                updates.submit_stream(requests),
                history.fetch_later_files(channel)
            )
            .0
        };
        let responses = async move {
            let responses = connection.run_call(start_call).await?;
            Ok(responses.map(|response| Ok(Some(response?))))
        };
        let end = NodeFailure::new(FailureKind::Unreachable, "the node ended the stream");
        let events = (channel.clone().map_ok(|_| None).into_stream())
            .chain(responses.try_flatten_stream())
            .chain(stream::iter([Err(end)]));
        let (events, handle) = stream::abortable(events.map(move |event| (index, event)));
        let stream = Self {
            messages,
            events: handle,
            channel,
            unsent: Vec::new(),
            certificate: Bytes::new(),
            epoch: connector.get_cluster().get_epoch(),
        };
        (stream, events.boxed())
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

/// Submits `request` to a node without a stream.
pub async fn call_node(
    pool: &ConnectionPool,
    node: NodeIndex,
    request: WireRequest,
    deadline_unix_us: u64,
) -> Result<VerifiedCommit, NodeFailure> {
    let message = SubmitRequest {
        request: request.get_bytes().clone(),
        deadline_unix_us,
        ..Default::default()
    };
    let call = |channel| async { build_updates_client(channel).submit(message).await };
    let response = pool.call_node(node, call).await?;
    let channel = pool.get_connection(node).wait_for_channel();
    let (connector, proofs) = (pool.get_connector(), vec![(0, request, response.proof)]);
    let commits = verify_receipts(connector, node, channel, response.certificate, proofs).await?;
    Ok(commits.into_iter().next().expect("one commit per proof").1)
}

/// Verifies one response's `certificate`, and the proof of each request against it. The cluster
/// file of a later epoch is fetched over `channel`.
pub async fn verify_receipts(
    connector: &Connector,
    node: NodeIndex,
    channel: SharedChannel,
    certificate: Bytes,
    proofs: Vec<(Tag, WireRequest, Bytes)>,
) -> Result<Vec<(Tag, VerifiedCommit)>, NodeFailure> {
    let wire: WireCertificate =
        borsh::from_slice(&certificate).map_err(NodeFailure::from_invalid_response)?;
    let history = connector.get_history();
    if wire.header.height.epoch > history.get_newest().get_epoch() {
        Box::pin(history.fetch_epoch(wire.header.height.epoch, channel.await?)).await?;
    }
    let cluster = history.get_newest();
    let certificate = (connector.certificates.verify_certificate(wire, &cluster)).await?;
    let byte_count: usize = proofs.iter().map(|(.., proof)| proof.len()).sum();
    let verify_proofs = move || {
        let verify_proof = |(tag, request, proof): (_, _, Bytes)| {
            Ok((tag, build_commit(node, &certificate, request, &proof)?))
        };
        proofs.into_iter().map(verify_proof).collect()
    };
    if byte_count <= MAX_INLINE_PROOF_BYTES {
        verify_proofs()
    } else {
        run_computation(verify_proofs).await
    }
}

fn build_commit(
    node: NodeIndex,
    certificate: &Certificate,
    request: WireRequest,
    proof: &[u8],
) -> Result<VerifiedCommit, NodeFailure> {
    let receipt = Receipt {
        request,
        certificate: certificate.to_wire(),
        proof: borsh::from_slice(proof).map_err(NodeFailure::from_invalid_response)?,
    };
    let proven = (receipt.verify_proof()).map_err(NodeFailure::from_invalid_response)?;
    let commit = Commit {
        receipt,
        certificate: certificate.clone(),
        outcomes: proven.outcomes,
        node,
    };
    Ok((commit, proven.superseding_entries))
}
