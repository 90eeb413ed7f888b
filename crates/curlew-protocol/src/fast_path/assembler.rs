//! Collects the broadcasters' batches, and releases each tick once all of its batches are there.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::{Hash, NodeIndex, NodeSet, Request, compute_batch_hash};

use super::{MAX_LATE_PERCENT, Tick};
use crate::token_bucket::TokenBucket;

/// Upper bounds on one broadcaster's buffered batches. A batch past them is dropped, and so missing.
pub(crate) const MAX_BUFFERED_TICK_COUNT: Tick = 256;
const MAX_BUFFERED_BYTES: usize = 4 << 20;
/// A broadcaster's batches may all be late for this long.
const LATE_BURST_US: usize = 500_000;

/// A link counts as lossy, in both directions, for this long after a gap in its ticks.
const LOSS_LIFETIME: Duration = Duration::from_secs(30);

struct BufferedBatch {
    empty_since: Tick,
    requests: Vec<Request>,
}

/// What one broadcaster has sent.
struct Sender {
    batches: BTreeMap<Tick, BufferedBatch>,
    byte_count: usize,
    /// One above the highest tick received.
    expected_tick: Tick,
    lossy_until: Duration,
    /// A hash chain over the released batches that were not empty.
    digest: Hash,
    /// In microseconds of ticks with a late batch.
    lateness_quota: TokenBucket,
}

impl Sender {
    fn has_batch(&self, tick: Tick) -> bool {
        let next = self.batches.range(tick..).next();
        next.is_some_and(|(_, batch)| batch.empty_since <= tick)
    }
}

pub(crate) struct Assembler {
    senders: BTreeMap<NodeIndex, Sender>,
    next_tick: Tick,
    late_senders: NodeSet,
}

impl Assembler {
    pub fn new(broadcasters: NodeSet) -> Self {
        let build_sender = || Sender {
            batches: BTreeMap::new(),
            byte_count: 0,
            expected_tick: 0,
            lossy_until: Duration::ZERO,
            digest: Hash([0; 32]),
            lateness_quota: TokenBucket::new(MAX_LATE_PERCENT * 10_000, LATE_BURST_US),
        };
        Self {
            senders: broadcasters
                .iter()
                .map(|node| (node, build_sender()))
                .collect(),
            next_tick: 0,
            late_senders: NodeSet::default(),
        }
    }

    pub fn get_next_tick(&self) -> Tick {
        self.next_tick
    }

    /// Returns whether `node`'s batch for `tick` is new and within the bounds.
    pub fn can_insert(&self, node: NodeIndex, tick: Tick) -> bool {
        (self.next_tick..self.next_tick + MAX_BUFFERED_TICK_COUNT).contains(&tick)
            && self.senders.get(&node).is_some_and(|sender| {
                sender.byte_count < MAX_BUFFERED_BYTES && !sender.batches.contains_key(&tick)
            })
    }

    pub fn insert_batch(
        &mut self,
        node: NodeIndex,
        empty_since: Tick,
        tick: Tick,
        requests: Vec<Request>,
        now: Duration,
    ) {
        if let Some(sender) = self.senders.get_mut(&node) {
            if tick > sender.expected_tick {
                sender.lossy_until = now + LOSS_LIFETIME;
            }
            sender.expected_tick = sender.expected_tick.max(tick + 1);
            sender.byte_count += count_bytes(&requests);
            sender.batches.insert(
                tick,
                BufferedBatch {
                    empty_since,
                    requests,
                },
            );
        }
    }

    pub fn get_lossy_senders(&self, now: Duration) -> NodeSet {
        self.senders
            .iter()
            .filter(|(_, sender)| now < sender.lossy_until)
            .map(|(node, _)| *node)
            .collect()
    }

    pub fn note_late_batch(&mut self, node: NodeIndex, tick_interval: Duration, now: Duration) {
        if let Some(sender) = self.senders.get_mut(&node)
            && !sender
                .lateness_quota
                .try_take(tick_interval.as_micros() as usize, now)
        {
            self.late_senders.insert(node);
        }
    }

    /// Returns the broadcasters that have exceeded their quota of late batches.
    pub fn get_late_senders(&self) -> NodeSet {
        self.late_senders
    }

    /// Iterates over the broadcasters whose batch for the next tick has not arrived.
    pub fn iter_awaited_senders(&self) -> impl Iterator<Item = NodeIndex> {
        self.senders
            .iter()
            .filter(|(_, sender)| !sender.has_batch(self.next_tick))
            .map(|(node, _)| *node)
    }

    pub fn is_tick_complete(&self) -> bool {
        self.iter_awaited_senders().next().is_none()
    }

    /// Removes the next tick, which must be complete. Returns its requests in broadcaster order.
    pub fn pop_tick(&mut self) -> Vec<Request> {
        let mut joined = Vec::new();
        for sender in self.senders.values_mut() {
            if let Some(BufferedBatch { requests, .. }) = sender.batches.remove(&self.next_tick)
                && !requests.is_empty()
            {
                let batch_hash =
                    compute_batch_hash(requests.iter().map(|request| request.get_id()));
                sender.digest = Hash::compute(
                    &[
                        &sender.digest.0[..],
                        &self.next_tick.to_le_bytes(),
                        &batch_hash.0,
                    ]
                    .concat(),
                );
                sender.byte_count -= count_bytes(&requests);
                joined.extend(requests);
            }
        }
        self.next_tick += 1;
        joined
    }

    pub fn list_digests(&self) -> Vec<Hash> {
        self.senders.values().map(|sender| sender.digest).collect()
    }

    /// Iterates over the requests of the ticks that have not been released.
    pub fn iter_buffered_requests(&self) -> impl Iterator<Item = &Request> {
        self.senders
            .values()
            .flat_map(|sender| sender.batches.values())
            .flat_map(|batch| &batch.requests)
    }
}

fn count_bytes(requests: &[Request]) -> usize {
    requests
        .iter()
        .map(|request| request.get_bytes().len())
        .sum()
}
