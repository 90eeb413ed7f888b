//! Decides from whom the proposer fetches the batches that nacks name.

use std::time::Duration;

use curlew_scheduling::TokenBucket;
use curlew_types::{Cluster, NodeIndex, NodeSet};
use rand::RngExt;

use crate::IdMap;
use crate::context::Context;
use crate::message::{BatchBody, BatchId};
use crate::tuning::{OVERDUE_TIMEOUT, get_nack_bytes, get_repair_rate};

/// Of the fewest honest nodes that can end a term, the proposer asks this many on average. Faulty
/// nodes can name a batch first and then withhold it, so asking only the first few is not enough.
const HONEST_SOURCE_COUNT: usize = 12;
/// Charged for each nacked batch, since a faulty node can fill any number with its own boot requests.
const BATCH_OVERHEAD_BYTES: usize = 2 << 10;

#[derive(Default)]
struct NeededBatch {
    named_at: Duration,
    /// Only these peers answer for the content. Others may pass on a body without verifying it.
    nackers: NodeSet,
    is_queued: bool,
    is_requested: bool,
}

pub(super) struct Retrieval {
    needed: IdMap<NeededBatch>,
    /// Nacked batches can pass a closed window, so each peer's rate of them is limited.
    nack_buckets: Vec<TokenBucket>,
    /// The same for late envelopes. No peer is charged, since an honest one forwards whatever it gets.
    late_envelope_bucket: TokenBucket,
}

impl Retrieval {
    pub fn new(cluster: &Cluster) -> Self {
        let rate = get_repair_rate(cluster);
        Self {
            needed: IdMap::default(),
            late_envelope_bucket: TokenBucket::new(rate, get_nack_bytes(cluster)),
            nack_buckets: vec![
                TokenBucket::new(rate, get_nack_bytes(cluster));
                cluster.get_node_count()
            ],
        }
    }

    pub fn set_rate(&mut self, cluster: &Cluster, load: crate::Load) {
        if crate::tuning::knob("NR", 0.0) > 0.0 {
        let rate = (load.bytes_per_second * crate::tuning::knob("NR", 0.0)) as usize / cluster.get_node_count();
        self.nack_buckets.fill(TokenBucket::new(rate, get_nack_bytes(cluster))); }
    }

    fn get_needed(&mut self, id: BatchId, named_at: Duration) -> &mut NeededBatch {
        self.needed.entry(id).or_insert_with(|| NeededBatch {
            named_at,
            ..NeededBatch::default()
        })
    }

    /// Returns whether the batch that `peer` has nacked is still needed.
    pub fn add_nacked(&mut self, peer: NodeIndex, id: BatchId, now: Duration) -> bool {
        if !self.nack_buckets[usize::from(peer)].try_take(size_of::<BatchId>(), now) {
            return false;
        }
        let needed = self.get_needed(id, now);
        needed.nackers.insert(peer);
        !needed.is_queued
    }

    /// Returns whether to ask the peer that has just named the needed batch `id`.
    pub fn choose_source(&mut self, context: &mut Context, id: BatchId) -> bool {
        let cluster = &context.cluster;
        let honest_count = cluster.get_node_count() / 2 + 1 - cluster.get_max_faulty_count();
        !std::mem::replace(&mut self.get_needed(id, context.now).is_requested, true)
            || context.rng.random_range(0..honest_count) < HONEST_SOURCE_COUNT
    }

    /// Returns whether `body`, which `peer` holds, must now be verified.
    pub fn try_queue_body(&mut self, peer: NodeIndex, body: &BatchBody, now: Duration) -> bool {
        let is_needed = (self.needed.get(&body.get_id()))
            .is_some_and(|needed| !needed.is_queued && needed.nackers.contains(peer))
            && self.try_charge_body(Some(peer), body, now);
        if is_needed {
            self.get_needed(body.get_id(), now).is_queued = true;
        }
        is_needed
    }

    /// Returns whether `body` is within `peer`'s rate of nacked batches, or that of late envelopes.
    pub fn try_charge_body(
        &mut self,
        peer: Option<NodeIndex>,
        body: &BatchBody,
        now: Duration,
    ) -> bool {
        peer.map_or(&mut self.late_envelope_bucket, |peer| {
            &mut self.nack_buckets[usize::from(peer)]
        })
        .try_take(body.get_byte_count() + BATCH_OVERHEAD_BYTES, now)
    }

    pub fn remove_expired(&mut self, context: &Context) {
        let expired_count = (self.needed)
            .partition_point(|_, needed| context.has_expired(needed.named_at, OVERDUE_TIMEOUT));
        self.needed.drain(..expired_count);
    }
}
