//! One `Subscribe` call, with its messages assembled into updates. Nothing here is verified.

use std::time::Duration;

use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{SubscribeRequest, ViewUpdate};
use curlew_rpc::transport::Channel;
use curlew_types::{Height, WireCertificate};
use tonic::{Code, Response, Status, Streaming};

use crate::failure::NodeFailure;

/// Most bytes of deltas that a follower holds before it has verified them.
pub(super) const MAX_UNVERIFIED_BYTES: usize = 128 << 20;
/// Largest message that a follower decodes. It fits any chunk.
const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// Limit on one call to the current upstream.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A certificate, and the way from the previous update's table to the certified one.
#[derive(Clone, Debug)]
pub struct UnverifiedUpdate {
    pub certificate: WireCertificate,
    /// An encoded delta. Empty if no record changed, or with a `transfer_id`.
    pub delta: Vec<u8>,
    pub transfer_id: Option<u64>,
    /// With a `transfer_id`, the server's open transfers. 0 if it offers no snapshot.
    pub transfer_count: u32,
    /// Bytes of delta and certificate received for this update.
    pub byte_count: usize,
}

/// A subscription to one server, without verification or failover.
pub struct Subscription {
    pub(super) channel: Channel,
    pub(super) client: ViewsClient<Channel>,
    messages: Streaming<ViewUpdate>,
    height: Option<Height>,
    /// A height that the server has shown. A transfer, which may start below it, ends at or above it.
    pub(super) shown_height: Height,
    /// Otherwise each update's `delta` is empty.
    pub(super) keeps_deltas: bool,
    partial_delta: Vec<u8>,
    delta_length: usize,
    byte_count: usize,
}

impl Subscription {
    /// `height` and `skip_transfer` are the fields of `SubscribeRequest`.
    pub async fn open(
        channel: Channel,
        height: Option<Height>,
        skip_transfer: bool,
    ) -> Result<Self, Status> {
        let mut client =
            ViewsClient::new(channel.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let request = SubscribeRequest {
            height: height.map(Into::into),
            skip_transfer,
        };
        let messages = finish_call(client.subscribe(request)).await?;
        Ok(Self {
            channel,
            client,
            messages,
            height,
            shown_height: Height::default(),
            keeps_deltas: true,
            partial_delta: Vec::new(),
            delta_length: 0,
            byte_count: 0,
        })
    }

    /// Waits for an update above the previous one. A malformed stream gives `DATA_LOSS`. Cancel-safe.
    pub async fn receive_update(&mut self) -> Result<UnverifiedUpdate, Status> {
        loop {
            let message = self.messages.message().await?;
            let message =
                message.ok_or_else(|| Status::unavailable("the server ended the subscription"))?;
            if let Some(update) = self.add_message(message).map_err(Status::data_loss)? {
                return Ok(update);
            }
        }
    }

    /// Like [`Self::receive_update`], with the error classified.
    pub(super) async fn receive_or_fail(&mut self) -> Result<UnverifiedUpdate, NodeFailure> {
        self.receive_update()
            .await
            .map_err(|status| match status.code() {
                Code::DataLoss => NodeFailure::from_invalid_response(status.message()),
                _ => status.into(),
            })
    }

    fn add_message(&mut self, message: ViewUpdate) -> Result<Option<UnverifiedUpdate>, String> {
        let ViewUpdate {
            certificate,
            delta_part,
            delta_offset,
            transfer_id,
            transfer_count,
        } = message;
        if delta_offset == 0 {
            self.partial_delta.clear();
            self.delta_length = 0;
        }
        if delta_offset != self.delta_length as u64 {
            return Err(format!(
                "delta_offset is {delta_offset}, expected 0 or {}",
                self.delta_length
            ));
        }
        if certificate.is_empty() && delta_part.is_empty() {
            return Err("a message has neither certificate nor delta_part".into());
        }
        self.byte_count += certificate.len() + delta_part.len();
        if self.byte_count > MAX_UNVERIFIED_BYTES {
            return Err(format!(
                "an update has more than {MAX_UNVERIFIED_BYTES} bytes"
            ));
        }
        self.delta_length += delta_part.len();
        if self.keeps_deltas {
            self.partial_delta.extend_from_slice(&delta_part);
        }
        if certificate.is_empty() {
            return Ok(None);
        }
        self.delta_length = 0;
        let certificate: WireCertificate = borsh::from_slice(&certificate)
            .map_err(|error| format!("certificate is malformed: {error}"))?;
        let height = certificate.header.height;
        if let Some(previous) = self
            .height
            .replace(height)
            .filter(|previous| height <= *previous)
        {
            return Err(format!(
                "update height is {height}, expected above {previous}"
            ));
        }
        Ok(Some(UnverifiedUpdate {
            certificate,
            delta: std::mem::take(&mut self.partial_delta),
            transfer_id: (transfer_id != 0).then_some(transfer_id),
            transfer_count,
            byte_count: std::mem::take(&mut self.byte_count),
        }))
    }
}

/// Waits up to [`CALL_TIMEOUT`] for `call`.
pub(super) async fn finish_call<T>(
    call: impl Future<Output = Result<Response<T>, Status>>,
) -> Result<T, Status> {
    let result = tokio::time::timeout(CALL_TIMEOUT, call).await;
    let response = result
        .map_err(|_| Status::deadline_exceeded(format!("no response within {CALL_TIMEOUT:?}")))?;
    response.map(Response::into_inner)
}
