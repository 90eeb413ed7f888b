//! Forwards small requests to the proposer. That is a shortcut with no obligation: whatever the
//! proposer does not take in time goes into this node's lane.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_table::Table;
use curlew_types::Request;

use super::Batch;
use super::tracker::RequestTracker;
use super::window::{RecentSum, Window};
use crate::context::Context;
use crate::hold_timer::HoldTimer;
use crate::message::{BatchBody, Message};
use crate::tuning::{
    DECISION_TIMEOUT, EFFICIENT_BATCH_BYTES, HOLD_INTERVAL, LAG_TIMEOUT, REPAIR_TIMEOUT,
    get_forward_interval,
};

/// About ten requests. Fewer say nothing about the proposer.
const MIN_SAMPLE_BYTES: usize = 1 << 10;

struct Forward {
    batch: Batch,
    sent_at: Duration,
}

pub(super) struct Forwarder {
    /// Admitted requests that wait for `next_forward_at`.
    queued: Vec<Request>,
    next_forward_at: Duration,
    /// The forwards that the chain lacks, and their size.
    unproposed: VecDeque<Forward>,
    unproposed_bytes: usize,
    proposed: VecDeque<Forward>,
    pub window: Window,
    /// The longest recent time from a forward to its proposal. It decays from `delay_updated_at` on.
    delay: Duration,
    delay_updated_at: Duration,
    /// The small requests of this term, and those of them that have taken the lane.
    small: RecentSum,
    bypassed: RecentSum,
    /// Gives a new proposer time to reopen the windows, and more after each repeated change.
    term_hold: HoldTimer,
    term_entered_at: Duration,
}

impl Forwarder {
    pub fn new(min_window_bytes: usize) -> Self {
        Self {
            queued: Vec::new(),
            next_forward_at: Duration::ZERO,
            unproposed: VecDeque::new(),
            unproposed_bytes: 0,
            proposed: VecDeque::new(),
            window: Window::new(DECISION_TIMEOUT, min_window_bytes),
            delay: Duration::ZERO,
            delay_updated_at: Duration::ZERO,
            small: RecentSum::new(HOLD_INTERVAL),
            bypassed: RecentSum::new(HOLD_INTERVAL),
            term_hold: HoldTimer::default(),
            term_entered_at: Duration::ZERO,
        }
    }

    pub fn add_requests(&mut self, requests: Vec<Request>) {
        self.queued.extend(requests);
    }

    /// Returns when [`Self::forward_requests`] has requests.
    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.queued.is_empty()).then_some(self.next_forward_at)
    }

    /// Returns the requests that must take the lane instead. Without `may_forward`, that is all of them.
    pub fn forward_requests(
        &mut self,
        context: &mut Context,
        tracker: &RequestTracker<()>,
        may_forward: bool,
    ) -> Vec<Request> {
        if self.get_deadline().is_none_or(|time| context.now < time) {
            return Vec::new();
        }
        self.next_forward_at = context.now + get_forward_interval(&context.cluster);
        self.queued.retain(|request| tracker.contains(request));
        // Before an epoch's first term the links are still coming up, so a lane would need repairs.
        let Some(proposer) = context.get_proposer() else {
            return Vec::new();
        };
        let mut requests = std::mem::take(&mut self.queued);
        // A client's hedge of a proposed request needs only the timer.
        let proposed = requests.extract_if(.., |request| !tracker.is_unproposed(request));
        let sent_at = context.now;
        (self.proposed)
            .extend(Batch::iter_sealed(proposed).map(|batch| Forward { batch, sent_at }));
        if may_forward {
            let (mut small_bytes, previous_bytes) = (0, self.unproposed_bytes);
            let forwarded = requests.extract_if(.., |request| {
                let byte_count = BatchBody::measure_request(request);
                let is_small = byte_count <= EFFICIENT_BATCH_BYTES;
                let is_forwarded = is_small && self.unproposed_bytes < self.window.get_byte_count();
                small_bytes += byte_count * usize::from(is_small);
                self.unproposed_bytes += byte_count * usize::from(is_forwarded);
                is_forwarded
            });
            for batch in Batch::iter_sealed(forwarded) {
                (context.outbox).send(proposer, Message::Forward(batch.get_body().clone()));
                self.unproposed.push_back(Forward { batch, sent_at });
            }
            let forwarded_bytes = self.unproposed_bytes - previous_bytes;
            self.small.add_amount(small_bytes, context.now);
            (self.bypassed).add_amount(small_bytes - forwarded_bytes, context.now);
        }
        requests
    }

    fn pop_unproposed_if(&mut self, predicate: impl Fn(&Forward) -> bool) -> Option<Forward> {
        let forward = self.unproposed.pop_front_if(|forward| predicate(forward))?;
        self.unproposed_bytes -= forward.batch.get_body().get_byte_count();
        Some(forward)
    }

    fn acknowledge_forward(&mut self, forward: Forward, now: Duration) {
        (self.window).record_acknowledgment(forward.batch.get_body().get_byte_count(), now);
        let elapsed = now - std::mem::replace(&mut self.delay_updated_at, now);
        let decay = (-elapsed.div_duration_f64(HOLD_INTERVAL)).exp();
        self.delay = self.delay.mul_f64(decay).max(now - forward.sent_at);
        self.proposed.push_back(forward);
    }

    /// Acknowledges the forwards whose requests the chain holds.
    pub fn record_proposal(&mut self, tracker: &RequestTracker<()>, now: Duration) {
        while let Some(forward) = self.pop_unproposed_if(|forward| {
            !(forward.batch.get_requests().iter()).any(|request| tracker.is_unproposed(request))
        }) {
            self.acknowledge_forward(forward, now);
        }
    }

    /// Returns the requests that `tip_table` lacks for 0.5 Δ longer than any recent one, or than `min_delay`. A lane
    /// costs more than a forward, so on busy hosts the timeout must follow the delay. Also returns those
    /// that stay undecided: a proposal that no other node gets is no progress.
    pub fn take_late_requests(
        &mut self,
        context: &Context,
        tracker: &RequestTracker<()>,
        tip_table: &Table,
        min_delay: Duration,
    ) -> Vec<Request> {
        let (mut late, now) = (Vec::new(), context.now);
        let margin = context.scale_timeout(REPAIR_TIMEOUT);
        let decision_timeout = context.scale_timeout(DECISION_TIMEOUT);
        let proposal_timeout = self.delay.min(decision_timeout).max(min_delay) + margin;
        let decision_timeout =
            decision_timeout.max(proposal_timeout + context.scale_timeout(LAG_TIMEOUT));
        while let Some(forward) =
            self.pop_unproposed_if(|forward| now >= forward.sent_at + proposal_timeout)
        {
            // The proposer leaves out a request that is already superseded.
            let is_missing = |request: &Request| {
                tracker.is_unproposed(request) && !request.is_dominated_by(tip_table)
            };
            if forward.batch.get_requests().iter().any(is_missing) {
                self.delay = proposal_timeout;
                late.push(forward);
            } else {
                self.acknowledge_forward(forward, now);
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
            // A short pause of one host must not send the next seconds' requests into the lane.
            if 4 * self.bypassed.get_sum() >= self.small.get_sum() {
                self.window.record_late_acknowledgment(now);
            }
        }
        self.small.remove_expired(context);
        self.bypassed.remove_expired(context);
        self.record_proposal(tracker, now);
        requests
    }

    /// Returns whether most small requests have recently needed the lane.
    pub fn is_mostly_bypassed(&self, now: Duration) -> bool {
        !self.term_hold.is_active(now)
            && 2 * self.bypassed.get_sum() > self.small.get_sum()
            && self.small.get_sum() >= MIN_SAMPLE_BYTES
    }

    /// The backlog of an outage is no fault of the proposer.
    pub fn record_missing_quorum(&mut self, now: Duration) {
        self.window.forget_late_acknowledgment();
        self.term_hold.restart(now);
    }

    /// Returns the requests that the former proposer has not proposed.
    pub fn enter_term(&mut self, now: Duration) -> Vec<Request> {
        (self.small, self.bypassed) =
            (RecentSum::new(HOLD_INTERVAL), RecentSum::new(HOLD_INTERVAL));
        self.term_hold.restart(now);
        self.unproposed_bytes = 0;
        self.term_entered_at = now;
        list_requests(self.unproposed.drain(..))
    }
}

fn list_requests(forwards: impl IntoIterator<Item = Forward>) -> Vec<Request> {
    (forwards.into_iter())
        .flat_map(|forward| forward.batch.get_requests().to_vec())
        .collect()
}
