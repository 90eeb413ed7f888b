//! Chooses the lane batch to verify next.
//!
//! A verified batch is reported, and a reported one must be decided in time. So a node verifies no
//! faster than the cluster decides, and shares that rate fairly among the lanes.

use std::time::Duration;

use curlew_scheduling::FairQueue;
use curlew_types::{Cluster, NodeIndex};

use super::lane::Lane;
use crate::context::Context;
use crate::mempool::BatchStore;
use crate::mempool::throttle::Throttle;
use crate::mempool::window::RecentSum;
use crate::message::BatchBody;
use crate::tuning::{DECISION_TIMEOUT, LAG_TIMEOUT};

pub(super) struct Scheduler {
    /// Holds each lane once, and orders them by the bytes that have been verified.
    queue: FairQueue<NodeIndex, ()>,
    /// A lane may have a batch to verify.
    is_due: bool,
    /// The window for `unsettled_bytes`.
    decided: RecentSum,
    unsettled_bytes: usize,
    /// A lane within this size is verified in any case, so that a slow proposer cannot throttle it.
    share_bytes: usize, rate: usize, pub sat: bool,
    /// When a quorum reported the oldest unsettled batch.
    oldest_reported_at: Option<Duration>,
}

impl Scheduler {
    pub fn new(cluster: &Cluster) -> Self {
        let mut queue = FairQueue::default();
        for owner in cluster.get_all_nodes().iter() {
            queue.push_item(owner, 0, 0, ());
        }
        Self {
            queue,
            is_due: false,
            decided: RecentSum::new(DECISION_TIMEOUT),
            unsettled_bytes: 0,
            share_bytes: 0, rate: 0, sat: false,
            oldest_reported_at: None,
        }
    }

    /// Records a change that may have made a batch eligible.
    pub fn wake(&mut self) {
        self.is_due = true;
    }

    pub fn record_decision(&mut self, byte_count: usize, now: Duration) {
        self.decided.add_amount(byte_count, now);
        self.unsettled_bytes = self.unsettled_bytes.saturating_sub(byte_count);
        self.wake();
    }

    /// Returns whether a batch that a quorum reported `timeout` ago was unsettled at the last poll.
    pub fn lags_by(&self, context: &Context, timeout: Duration) -> bool {
        (self.oldest_reported_at).is_some_and(|time| context.has_expired(time, timeout))
    }

    /// The shares together hold `REQUEST_LIFETIME` of `bytes_per_second`.
    pub fn poll(&mut self, context: &Context, lanes: &[Lane], bytes_per_second: usize) {
self.rate = bytes_per_second;
        self.decided.remove_expired(context);
        self.share_bytes = (bytes_per_second as f64 * crate::tuning::knob("SH", 0.8)) as usize / lanes.len();
        let entries = lanes.iter().flat_map(Lane::iter_unsettled);
        self.oldest_reported_at = entries.clone().filter_map(|entry| entry.reported_at).min();
        // A batch that a faulty owner has given to few nodes never settles.
        self.unsettled_bytes = entries
            .filter(|entry| {
                entry.reported_at.is_some()
                    || !context.has_expired(entry.received_at, DECISION_TIMEOUT)
            })
            .map(|entry| entry.byte_count)
            .sum();
        self.wake();
    }

    /// Returns the next body to verify, from the eligible lane that has had the least.
    pub fn take_unverified(
        &mut self,
        context: &Context,
        lanes: &[Lane],
        store: &mut BatchStore,
        throttle: &Throttle,
    ) -> Option<(NodeIndex, BatchBody)> {
        if !self.is_due {
            return None;
        }
        let quorum = context.cluster.get_quorum();
        // With the faulty nodes' reports, `quorum - f` can be a quorum for another node, which times the batch.
        let min_holder_count = match self.sat && self.lags_by(context, LAG_TIMEOUT.mul_f64(crate::tuning::knob("LG", 3.0) / 3.0)) {
            true => quorum,
            false if self.unsettled_bytes < self.decided.get_sum().max((self.rate as f64 * crate::tuning::knob("VW", 0.8)) as usize) => 0,
            false => quorum - context.cluster.get_max_faulty_count(),
        };
        let mut id = None;
        let popped = self.queue.pop_item_if(|owner| {
            let lane = &lanes[usize::from(owner)];
            id = (lane.find_unverified(store))
                .filter(|entry| {
                    entry.holders.len() >= quorum || !throttle.is_blocked(owner, context.now)
                })
                .filter(|entry| {
                    entry.holders.len() >= min_holder_count
                        || lane.count_unsettled_bytes(..entry.header.position) == 0
                        || lane.count_unsettled_bytes(..) <= self.share_bytes
                })
                .map(|entry| entry.header.batch_id);
            id.is_some()
        });
        self.is_due = popped.is_some();
        let owner = popped?.0;
        self.queue.push_item(owner, 0, 0, ());
        let body = store.start_verification(&id?)?;
        self.queue.charge_flow(owner, body.get_byte_count() as u64);
        self.unsettled_bytes += body.get_byte_count();
        Some((owner, body))
    }
}
