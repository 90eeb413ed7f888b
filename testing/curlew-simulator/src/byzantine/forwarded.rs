//! The requests that each ingress has forwarded to a faulty proposer.

use std::collections::{BTreeMap, VecDeque};

use curlew_protocol::message::{BatchBody, Message};
use curlew_protocol::tuning::MAX_BATCH_BYTES;
use curlew_types::{NodeIndex, NodeSet, WireRequest};

/// For each ingress. Older requests are dropped.
const MAX_REQUEST_COUNT: usize = 2_000;

#[derive(Default)]
pub(super) struct ForwardedRequests(BTreeMap<NodeIndex, VecDeque<WireRequest>>);

impl ForwardedRequests {
    /// Keeps the requests of `message` if it is a forward from one of `senders`.
    pub fn record_message(&mut self, senders: NodeSet, from: NodeIndex, message: &Message) {
        if let Message::Forward(batch) = message
            && senders.contains(from)
        {
            let requests = self.0.entry(from).or_default();
            requests.extend(batch.decode().unwrap_or_default());
            requests.drain(..requests.len().saturating_sub(MAX_REQUEST_COUNT));
        }
    }

    /// Removes one batch of the oldest requests of each ingress for which `is_selected` holds.
    pub fn take_batches(
        &mut self,
        is_selected: impl Fn(NodeIndex) -> bool,
    ) -> Vec<(NodeIndex, BatchBody)> {
        let take_batch = |(node, requests): (&NodeIndex, &mut VecDeque<WireRequest>)| {
            let mut byte_count = 0;
            let is_excess = |request: &WireRequest| {
                byte_count += BatchBody::measure_request(request);
                byte_count > MAX_BATCH_BYTES
            };
            let count = requests
                .iter()
                .position(is_excess)
                .unwrap_or(requests.len());
            let batch: Vec<_> = requests.drain(..count.max(1)).collect();
            (*node, BatchBody::encode(&batch))
        };
        (self.0.iter_mut())
            .filter(|(node, requests)| !requests.is_empty() && is_selected(**node))
            .map(take_batch)
            .collect()
    }
}
