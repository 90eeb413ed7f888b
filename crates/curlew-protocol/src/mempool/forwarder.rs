//! Forwards small requests to the proposer. That is a shortcut with no obligation: whatever the
//! proposer does not take in time goes into this node's lane.
//!
//! The admission window bounds the forwards. A window of their own, or a timeout near their usual delay, would
//! move a slow cluster's load into the lanes, which cost more, and keep it there.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_table::Table;
use curlew_types::{NodeSet, Request};

use super::Batch;
use super::recent_sum::RecentSum;
use super::tracker::RequestTracker;
use crate::context::Context;
use crate::hold_timer::HoldTimer;
use crate::message::{BatchBody, Message};
use crate::tuning::{
    DECISION_TIMEOUT, EFFICIENT_BATCH_BYTES, HOLD_INTERVAL, LAG_TIMEOUT, REPAIR_TIMEOUT,
    get_forward_interval,
};

/// About ten requests. Fewer say nothing about the proposer.
const MIN_SAMPLE_BYTES: usize = 1 << 10;

/// A false timeout moves every request in flight into the lane, and each then costs every node. So the timeout
/// grows by this for each such request and node. It is at its maximum from about a fifth of the peak on.
const TIMEOUT_PER_REQUEST_AND_NODE: Duration = Duration::from_micros(250);

struct Forward {
    batch: Batch,
    sent_at: Duration,
}

pub(super) struct Forwarder {
    /// Admitted requests that wait for `next_forward_at`.
    queued: Vec<Request>,
    next_forward_at: Duration,
    slack: Duration,
    /// The forwards that the chain lacks.
    unproposed: VecDeque<Forward>,
    proposed: VecDeque<Forward>,
    /// The small requests of this term, and those of them that have taken the lane.
    small: RecentSum,
    bypassed: RecentSum,
    /// If a change of proposer has not ended the bypass, the next one gets ever more time.
    term_hold: HoldTimer,
    /// The entry into the term, or the last time without a quorum.
    restarted_at: Duration,
    term_entered_at: Duration,
}

impl Forwarder {
    pub fn new() -> Self {
        Self {
            queued: Vec::new(),
            next_forward_at: Duration::ZERO,
            slack: Duration::ZERO,
            unproposed: VecDeque::new(),
            proposed: VecDeque::new(),
            small: RecentSum::new(HOLD_INTERVAL),
            bypassed: RecentSum::new(HOLD_INTERVAL),
            term_hold: HoldTimer::default(),
            restarted_at: Duration::ZERO,
            term_entered_at: Duration::ZERO,
        }
    }

    pub fn set_slack(&mut self, slack: Duration) {
        self.slack = slack;
    }

    pub fn add_requests(&mut self, requests: Vec<Request>) {
        self.queued.extend(requests);
    }

    /// Returns when [`Self::forward_requests`] has requests.
    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.queued.is_empty()).then_some(self.next_forward_at)
    }

    /// Returns the requests that must take the lane instead. Without `may_forward`, or over a full link, that is all of them.
    /// The standby gets a copy if it is this node or one of the connected `peers`, and its link has room.
    pub fn forward_requests(
        &mut self,
        context: &mut Context,
        tracker: &RequestTracker<()>,
        peers: NodeSet,
        may_forward: bool,
    ) -> Vec<Request> {
        if self.get_deadline().is_none_or(|time| context.now < time) {
            return Vec::new();
        }
        self.next_forward_at = context.now + get_forward_interval(&context.cluster, self.slack);
        self.queued.retain(|request| tracker.contains(request));
        // A lane spreads an epoch's backlog during its first election, but needs links to do so.
        let Some(proposer) = context.get_proposer() else {
            return match peers.len() + 1 >= context.cluster.get_quorum() {
                true => std::mem::take(&mut self.queued),
                false => Vec::new(),
            };
        };
        let mut requests = std::mem::take(&mut self.queued);
        // A client's hedge of a proposed request needs only the timer.
        let proposed = requests.extract_if(.., |request| !tracker.is_unproposed(request));
        let sent_at = context.now;
        (self.proposed)
            .extend(Batch::split_requests(proposed).map(|batch| Forward { batch, sent_at }));
        if may_forward && !context.backlogged_peers.contains(proposer) {
            let is_small = |request: &mut Request| {
                BatchBody::measure_request(request) <= EFFICIENT_BATCH_BYTES
            };
            let uncongested = (peers - context.backlogged_peers) | NodeSet::from_node(context.node);
            let to = (NodeSet::from_iter(context.get_standby()) & uncongested)
                | NodeSet::from_node(proposer);
            for batch in Batch::split_requests(requests.extract_if(.., is_small)) {
                (self.small).add_amount(batch.get_body().get_byte_count(), sent_at);
                (context.outbox).multicast(to, Message::Forward(batch.get_body().clone()));
                self.unproposed.push_back(Forward { batch, sent_at });
            }
        }
        requests
    }

    /// Returns the first forward, if the chain now holds its requests.
    fn pop_proposed(&mut self, tracker: &RequestTracker<()>) -> Option<&Forward> {
        let forward = self.unproposed.pop_front_if(|forward| {
            !(forward.batch.get_requests().iter()).any(|request| tracker.is_unproposed(request))
        })?;
        self.proposed.push_back(forward);
        self.proposed.back()
    }

    /// Records that the chain has taken batches of the proposer.
    pub fn record_own_batches(&mut self, tracker: &RequestTracker<()>) {
        while self.pop_proposed(tracker).is_some() {}
    }

    /// A client's hedge can reach the chain through another node's lane, although the proposer ignores forwards.
    pub fn record_lane_batches(&mut self, tracker: &RequestTracker<()>, now: Duration) {
        while let Some(forward) = self.pop_proposed(tracker) {
            let byte_count = forward.batch.get_body().get_byte_count();
            self.bypassed.add_amount(byte_count, now);
        }
    }

    /// Returns the requests that `tip_table` lacks in time. `min_delay` is what a proposal takes on idle nodes.
    /// Also returns those that stay undecided: a proposal that no other node gets is no progress.
    pub fn take_late_requests(
        &mut self,
        context: &Context,
        tracker: &RequestTracker<()>,
        tip_table: &Table,
        min_delay: Duration,
    ) -> Vec<Request> {
        let (mut late, now) = (Vec::new(), context.now);
        let copy_count = tracker.get_request_count() * context.cluster.get_node_count();
        let margin = REPAIR_TIMEOUT + Duration::from_micros(crate::read_switch!("X_FORWARD_US", 250)) * copy_count as u32;
        let max_timeout = context.scale_timeout(DECISION_TIMEOUT);
        let proposal_timeout = (min_delay + context.scale_timeout(margin)).min(max_timeout);
        let decision_timeout =
            max_timeout.max(proposal_timeout + context.scale_timeout(LAG_TIMEOUT));
        while let Some(forward) = self
            .unproposed
            .pop_front_if(|forward| now >= forward.sent_at + proposal_timeout)
        {
            // The proposer leaves out a request that is already superseded.
            let is_missing = |request: &Request| {
                tracker.is_unproposed(request) && !request.is_dominated_by(tip_table)
            };
            if forward.batch.get_requests().iter().any(is_missing) {
                late.push(forward);
            } else {
                self.proposed.push_back(forward);
            }
        }
        late.extend(std::iter::from_fn(|| {
            (self.proposed).pop_front_if(|forward| now >= forward.sent_at + decision_timeout)
        }));
        late.retain(|forward| {
            (forward.batch.get_requests().iter()).any(|request| tracker.contains(request))
        });
        let is_current = late
            .iter()
            .any(|forward| forward.sent_at >= self.term_entered_at);
        let requests = list_requests(late);
        if is_current {
            let sizes = requests
                .iter()
                .map(|request| BatchBody::measure_request(request));
            self.bypassed.add_amount(sizes.sum(), now);
        }
        self.small.remove_expired(context);
        self.bypassed.remove_expired(context);
        while self.pop_proposed(tracker).is_some() {}
        requests
    }

    /// Returns whether most small requests have recently needed the lane.
    pub fn is_mostly_bypassed(&self, now: Duration) -> bool {
        now >= self.restarted_at + HOLD_INTERVAL
            && !self.term_hold.is_active(now)
            && 2 * self.bypassed.get_sum() > self.small.get_sum()
            && self.small.get_sum() >= MIN_SAMPLE_BYTES
    }

    /// The backlog of an outage is no fault of the proposer.
    pub fn record_missing_quorum(&mut self, now: Duration) {
        self.restarted_at = now;
    }

    /// Returns the requests that the former proposer has not proposed.
    pub fn enter_term(&mut self, now: Duration) -> Vec<Request> {
        if self.is_mostly_bypassed(now) {
            self.term_hold.restart(now);
        }
        (self.small, self.bypassed) =
            (RecentSum::new(HOLD_INTERVAL), RecentSum::new(HOLD_INTERVAL));
        (self.restarted_at, self.term_entered_at) = (now, now);
        self.take_unproposed()
    }

    pub fn take_unproposed(&mut self) -> Vec<Request> {
        list_requests(self.unproposed.drain(..))
    }
}

fn list_requests(forwards: impl IntoIterator<Item = Forward>) -> Vec<Request> {
    (forwards.into_iter())
        .flat_map(|forward| forward.batch.get_requests().to_vec())
        .collect()
}
