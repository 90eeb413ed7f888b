//! Code generated from `proto/curlew/v1`. Curlew objects travel as their canonical bytes.

use std::ops::Range;
use std::time::Duration;

use curlew_types::DELTA;

tonic::include_proto!("curlew.v1");

/// Encoded `FileDescriptorSet` of the whole API, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("descriptors");

/// The metadata entry that holds a [`curlew_types::CoordinatorToken`].
pub const COORDINATOR_TOKEN_KEY: &str = "curlew-coordinator-bin";

/// Largest response that a client decodes. It fits the receipt of a maximal request whose
/// prefixes each lie in a different leaf.
pub const MAX_RESPONSE_BYTES: usize = 64 << 20;

/// Most records in one delta of a subscription. A server starts a transfer instead of exceeding it.
pub const MAX_DELTA_RECORD_COUNT: usize = 2_000_000;

/// Most requests in one [`SubmitStreamRequest`].
pub const MAX_MESSAGE_REQUEST_COUNT: usize = 128;
/// Requests or proofs share a stream message up to this size.
const MAX_SHARED_MESSAGE_BYTES: usize = 256 << 10;

/// Every Δ, a node sends an empty response on each stream that has an unanswered request of this
/// age, which is that of a first hedge, and has had no response for [`KEEP_ALIVE_INTERVAL`].
pub const KEEP_ALIVE_AGES: Range<Duration> = DELTA.saturating_mul(3)..DELTA.saturating_mul(6);
pub const KEEP_ALIVE_INTERVAL: Duration = DELTA.saturating_mul(3).checked_div(2).unwrap();

/// Groups `items` into the contents of stream messages, in their order.
pub fn split_into_messages(
    items: impl Iterator<Item = TaggedBytes>,
) -> impl Iterator<Item = Vec<TaggedBytes>> {
    let mut items = items.peekable();
    std::iter::from_fn(move || {
        let mut message = vec![items.next()?];
        let mut byte_count = message[0].bytes.len();
        while message.len() < MAX_MESSAGE_REQUEST_COUNT
            && let Some(item) =
                items.next_if(|item| byte_count + item.bytes.len() <= MAX_SHARED_MESSAGE_BYTES)
        {
            byte_count += item.bytes.len();
            message.push(item);
        }
        Some(message)
    })
}

impl From<curlew_table::Height> for ViewHeight {
    fn from(height: curlew_table::Height) -> Self {
        Self {
            epoch: height.epoch,
            term: height.term,
            sequence: height.sequence,
        }
    }
}

impl From<ViewHeight> for curlew_table::Height {
    fn from(height: ViewHeight) -> Self {
        Self {
            epoch: height.epoch,
            term: height.term,
            sequence: height.sequence,
        }
    }
}
