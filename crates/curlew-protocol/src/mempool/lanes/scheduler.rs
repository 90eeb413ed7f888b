//! Chooses the lane batch to verify next.
//!
//! A verified batch is reported, and a reported one must be decided in time. So a saturated node verifies
//! of each lane only an equal share of its window ahead of the decisions. That share does not depend on
//! the proposer, so a slow one cannot throttle a lane.

use std::time::Duration;

use curlew_scheduling::FairQueue;
use curlew_types::{Cluster, NodeIndex};

use super::lane::Lane;
use crate::context::Context;
use crate::mempool::throttle::{Flow, Throttle};
use crate::mempool::{BatchStore, Load};
use crate::message::BatchBody;
use crate::tuning::LAG_TIMEOUT;

pub(super) struct Scheduler {
    /// Holds each lane once, and orders them by the bytes that have been verified.
    queue: FairQueue<NodeIndex, ()>,
    /// A lane may have a batch to verify.
    is_due: bool,
    load: Load,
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
            oldest_reported_at: None,
        }
    }

    /// Records a change that may have made a batch eligible.
    pub fn wake(&mut self) {
        self.is_due = true;
    }

    /// Returns whether a batch that a quorum reported `timeout` ago was unsettled at the last poll.
    pub fn lags_by(&self, context: &Context, timeout: Duration) -> bool {
        (self.oldest_reported_at).is_some_and(|time| context.has_expired(time, timeout))
    }

    /// Returns whether the cluster lags, and this node has no processor time to spare.
    pub fn is_overloaded(&self, context: &Context) -> bool {
        self.load.is_saturated() && self.lags_by(context, LAG_TIMEOUT)
    }

    pub fn poll(&mut self, lanes: &[Lane], load: Load) {
        self.load = load;
        let entries = lanes.iter().flat_map(Lane::iter_unsettled);
        self.oldest_reported_at = entries.filter_map(|entry| entry.reported_at).min();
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
        let share_bytes = self.load.get_window_bytes() / lanes.len();
        // With the faulty nodes' reports, `quorum - f` can be a quorum for another node, which times the batch.
        let min_holder_count = match self.load.is_saturated() {
            false => 0,
 true if self.load.bytes_per_second < crate::tuning::knob("SC", 0.0) => 0,
            true if self.lags_by(context, LAG_TIMEOUT) => quorum,
            true => quorum - context.cluster.get_max_faulty_count(),
        };
        let mut id = None;
        let popped = self.queue.pop_item_if(|owner| {
            let lane = &lanes[usize::from(owner)];
            id = (lane.find_unverified(store))
                .filter(|entry| {
                    entry.holders.len() >= quorum
                        || !throttle.is_blocked(Flow::Lane(owner), context.now)
                })
                .filter(|entry| {
                    entry.holders.len() >= min_holder_count
                        || lane.count_unsettled_bytes(..entry.header.position) == 0
                        || lane.count_unsettled_bytes(..) <= share_bytes
                })
                .map(|entry| entry.header.batch_id);
            id.is_some()
        });
        self.is_due = popped.is_some();
        let owner = popped?.0;
        self.queue.push_item(owner, 0, 0, ());
        let body = store.start_verification(&id?)?;
        self.queue.charge_flow(owner, body.get_byte_count() as u64);
        Some((owner, body))
    }
}
