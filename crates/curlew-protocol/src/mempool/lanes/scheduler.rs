//! Chooses the lane batch to verify next.
//!
//! A verified batch is reported, and a reported one must be decided in time. So a node verifies no
//! more than one window ahead of the decisions, in a fair order of the lanes. A lane within an equal share of
//! the window never waits, so a slow proposer cannot throttle it.

use std::time::Duration;

use curlew_scheduling::FairQueue;
use curlew_types::{Cluster, NodeIndex};

use super::lane::Lane;
use crate::context::Context;
use crate::mempool::throttle::Throttle;
use crate::mempool::{BatchStore, Load};
use crate::message::BatchBody;
use crate::tuning::{DECISION_TIMEOUT, LAG_TIMEOUT};

pub(super) struct Scheduler {
    /// Holds each lane once, and orders them by the bytes that have been verified.
    queue: FairQueue<NodeIndex, ()>,
    /// A lane may have a batch to verify.
    is_due: bool,
    load: Load,
    unsettled_bytes: usize,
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
            load: Load::default(),
            unsettled_bytes: 0,
            oldest_reported_at: None,
        }
    }

    /// Records a change that may have made a batch eligible.
    pub fn wake(&mut self) {
        self.is_due = true;
    }

    pub fn record_decision(&mut self, byte_count: usize) {
        self.unsettled_bytes = self.unsettled_bytes.saturating_sub(byte_count);
        self.wake();
    }

    /// Returns whether a batch that a quorum reported `timeout` ago was unsettled at the last poll.
    pub fn lags_by(&self, context: &Context, timeout: Duration) -> bool {
        (self.oldest_reported_at).is_some_and(|time| context.has_expired(time, timeout))
    }

    /// Returns whether the cluster lags, and this node has no processor time to spare.
    pub fn is_overloaded(&self, context: &Context) -> bool {
        (self.load.is_saturated() || crate::tuning::knob("SAT", 0.0) > 0.0) && self.lags_by(context, LAG_TIMEOUT)
    }

    pub fn poll(&mut self, context: &Context, lanes: &[Lane], load: Load) {
        self.load = load;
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
        let window_bytes = self.load.get_window_bytes();
        // With the faulty nodes' reports, `quorum - f` can be a quorum for another node, which times the batch.
        let min_holder_count = match self.is_overloaded(context) {
            true => quorum,
            false if (self.unsettled_bytes as f64) < window_bytes as f64 * crate::tuning::knob("VW", 1.0) => 0,
            false => quorum - context.cluster.get_max_faulty_count(),
        };
        let mut id = None;
        let popped = self.queue.pop_item_if(|owner| {
            let lane = &lanes[usize::from(owner)];
            id = (lane.find_unverified(store))
                .filter(|entry| {
                    entry.holders.len() >= quorum || !(throttle.is_blocked(owner, context.now) || (crate::tuning::knob("BL", 0.0) > 0.0 && throttle.is_busy(owner, context.now) && lane.count_unsettled_bytes(..entry.header.position) > 0 && self.oldest_reported_at.is_some_and(|time| context.has_expired(time, LAG_TIMEOUT))))
                })
                .filter(|entry| {
                    entry.holders.len() >= if crate::tuning::knob("BO", 0.0) > 0.0 && throttle.is_busy(owner, context.now) { quorum } else { min_holder_count }
                        || lane.count_unsettled_bytes(..entry.header.position) == 0
                        || lane.count_unsettled_bytes(..) <= window_bytes / lanes.len()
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
