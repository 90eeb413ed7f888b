//! Assigns requests to streams, and hedges the late ones. The rules are those of "Failover" in
//! `docs/api.md`. No I/O: time is an argument.

use curlew_types::{Author, DELTA, Height, NodeIndex, NodeSet, WireRequest};
use rand::Rng;
use tokio::time::Instant;

use super::Tag;
use super::denial::Failures;
use super::hedge_budget::HedgeBudget;
use super::requests::{PendingRequest, PendingRequests};
use super::stream_set::{Phase, StreamIndex, StreamSet};
use super::stream_state::Attempt;
use super::timeouts::{
    HEDGE_TIMEOUT, HISTORY_INTERVAL, PROMISED_LATENCY, RECOVERY_DELAY, SUBMIT_TIMEOUT,
    SWEEP_INTERVAL, UNQUEUED_LATENCY, compute_size_delay,
};
use crate::failure::{FailureKind, NodeFailure};
use crate::transfer_monitor::PROGRESS_INTERVAL;
use crate::{Connector, Error};

/// A backlog gets one part in this many of the committed cost, and twice that of its own timely receipts.
const BACKLOG_DIVISOR: usize = 8;
/// A request that two nodes have delayed goes to this many more, since a third delay would break the promise.
const REPEATED_HEDGE_STREAM_COUNT: usize = 3;
/// So many of the oldest requests may be hedged without a budget, or one if any is large
/// or the cluster is slow.
const FREELY_HEDGED_REQUEST_COUNT: usize = 4;
/// Nodes without a stream are asked once so many streams, and all that work, have denied a request.
const MIN_DENIAL_COUNT: usize = 4;

pub enum Command {
    /// Replaces the stream's connection, if it has one.
    Open(StreamIndex, NodeIndex),
    Send(StreamIndex, Tag, WireRequest),
    Close(StreamIndex),
    /// Submits the request outside the streams. [`Dispatcher::handle_call_failure`] takes a failure.
    Call(NodeIndex, Tag, WireRequest),
    /// The request has ended without a receipt.
    Fail(Tag, Error),
}

pub struct Dispatcher {
    requests: PendingRequests,
    set: StreamSet,
    hedge_budget: HedgeBudget,
    /// The cost of the backlog that may be sent.
    backlog_budget: usize,
    /// The end of the last outage, unless a later request has waited in no queue.
    outage_ended_at: Option<Instant>,
    /// The greatest height of any receipt, a time at which its node had not reached it, and its arrival.
    max_height: Height,
    certified_between: [Instant; 2],
    /// The last progress of a large request or receipt on a slow link.
    progress_at: Option<Instant>,
    next_probe_at: Instant,
    next_sweep_at: Option<Instant>,
    /// No stream connects after this time, unless a request is pending.
    active_until: Instant,
    commands: Vec<Command>,
}

fn build_timeout_failure() -> NodeFailure {
    NodeFailure::new(FailureKind::Unavailable, "no receipt before the timeout")
}

impl Dispatcher {
    pub fn new(connector: Connector, rng: &mut impl Rng, now: Instant) -> Self {
        Self {
            requests: PendingRequests::default(),
            set: StreamSet::new(connector, rng, now),
            hedge_budget: HedgeBudget::new(),
            backlog_budget: 0,
            outage_ended_at: None,
            max_height: Height::default(),
            certified_between: [now; 2],
            progress_at: None,
            next_probe_at: now,
            next_sweep_at: None,
            active_until: now,
            commands: Vec::new(),
        }
    }

    pub fn is_connected(&self, index: StreamIndex) -> bool {
        (self.set.streams.get(index))
            .is_some_and(|stream| matches!(stream.phase, Phase::Connecting | Phase::Open))
    }

    pub fn get_node(&self, index: StreamIndex) -> Option<NodeIndex> {
        Some(self.set.streams.get(index)?.node)
    }

    /// `tag` is greater than all earlier tags.
    pub fn submit_request(
        &mut self,
        tag: Tag,
        request: WireRequest,
        deadline: Instant,
        now: Instant,
    ) {
        self.active_until = now + HISTORY_INTERVAL;
        self.requests.insert(tag, request, deadline, now);
        self.schedule_sweep(deadline);
    }

    pub fn get_request_deadline(&self, tag: Tag) -> Option<Instant> {
        Some(
            self.requests
                .requests
                .get(&tag)?
                .get_deadline(self.progress_at),
        )
    }

    /// A connection has moved part of a message at `time`.
    pub fn handle_transfer_progress(&mut self, time: Instant) {
        if !self.requests.max_transfer_delay.is_zero() {
            self.progress_at = Some(time);
        }
    }

    /// Whether the client's own link may explain all delays. That lasts only as long as a slow link
    /// needs for the pending requests, counted from `started_at`.
    fn is_transferring(&self, started_at: Instant, now: Instant) -> bool {
        (self.progress_at).is_some_and(|time| now < time + PROGRESS_INTERVAL)
            && now < started_at + self.requests.max_transfer_delay
    }

    pub fn cancel_request(&mut self, tag: Tag) {
        self.requests.remove(tag);
    }

    /// Keeps the requests, and the streams whose nodes have the same key and address in the new epoch.
    /// The commands of the old epoch must have been taken.
    pub fn change_epoch(&mut self, connector: Connector, now: Instant) {
        let (mut kept_nodes, node_count) = (Vec::new(), connector.get_nodes().len());
        for index in 0..self.set.streams.len() {
            let node = connector.find_same_node(&self.set.connector, self.set.streams[index].node);
            kept_nodes.push(node.filter(|_| index < node_count));
            if kept_nodes[index].is_none() {
                let failure = NodeFailure::new(FailureKind::Unreachable, "it has left the cluster");
                self.close_stream(index, failure, now);
            }
        }
        self.set.connector = connector;
        self.set.assign_nodes(&kept_nodes, now);
        for pending in self.requests.requests.values_mut() {
            pending.failures = None;
        }
    }

    pub fn handle_connection(&mut self, index: StreamIndex, now: Instant) {
        let (stream, selector) = (&mut self.set.streams[index], &mut self.set.selector);
        stream.phase = Phase::Open;
        // The handshakes take two round trips.
        let round_trip = (selector.get_round_trip(index)).min((now - stream.opened_at) / 2);
        selector.set_round_trip(index, round_trip);
        if selector.are_all_failing() {
            (stream.probed_at, self.next_probe_at) = (self.set.started_at, now);
        }
    }

    pub fn handle_credit(
        &mut self,
        index: StreamIndex,
        credit: usize,
        is_draining: bool,
        now: Instant,
    ) {
        let state = &mut self.set.streams[index].state;
        state.responded_at = Some(now);
        if state.credit.replace(credit).is_none() {
            self.requests.mark_all_ready();
        }
        if is_draining && !std::mem::replace(&mut state.is_draining, true) {
            let failure = NodeFailure::new(FailureKind::Unavailable, "this node is stopping");
            self.set.record_failure(index, failure, now);
        }
    }

    /// Returns the request that the proof with `tag` must be verified against. It does so only once
    /// per attempt, so a node cannot cause further verifications.
    pub fn accept_proof(&mut self, index: StreamIndex, tag: Tag) -> Option<WireRequest> {
        let attempt = self.set.streams[index].state.attempts.get_mut(&tag)?;
        (!std::mem::replace(&mut attempt.has_proof, true)).then(|| attempt.request.clone())
    }

    fn remove_attempt(&mut self, index: StreamIndex, tag: Tag) -> Option<Attempt> {
        let attempt = self.set.streams.get_mut(index)?.state.remove_attempt(tag)?;
        if let Some(pending) = self.requests.get_mut(tag) {
            pending.holders &= !(1 << index);
        }
        if self.requests.has_queued() {
            (self.requests.ready_operators).insert(attempt.request.get_author());
        }
        Some(attempt)
    }

    /// Ends a request with a verified receipt. Unless `is_applied`, it may have needed no decision.
    pub fn handle_receipt(
        &mut self,
        index: StreamIndex,
        tag: Tag,
        is_applied: bool,
        height: Height,
        now: Instant,
    ) {
        let pending = self.requests.remove(tag);
        let Some(attempt) = self.remove_attempt(index, tag) else {
            return;
        };
        let proven_sent_at = &mut self.set.streams[index].proven_sent_at;
        if height > self.max_height {
            let start = self.certified_between[0].max(*proven_sent_at);
            (self.max_height, self.certified_between) = (height, [start, now]);
        }
        *proven_sent_at = attempt.sent_at.max(*proven_sent_at);
        let was_outage = self.set.selector.are_all_failing();
        let is_late = (self.set).record_receipt(index, &attempt, is_applied, pending.as_ref(), now);
        let Some(pending) = pending else { return };
        let unqueued_at =
            attempt.started_at + UNQUEUED_LATENCY + self.set.selector.get_round_trip(index);
        if was_outage {
            self.outage_ended_at = Some(now);
            self.requests.end_outage();
        } else if is_applied && attempt.is_first && now < unqueued_at {
            self.outage_ended_at
                .take_if(|time| attempt.sent_at >= *time);
        }
        let cost = attempt.request.get_cost();
        self.set.streams[index].forwarded_at.take_if(|_| !is_late);
        if is_late {
            if attempt.is_first && pending.hedged_at.is_none() && !attempt.is_lost {
                self.set.streams[index].forwarded_at = Some(now);
            }
        } else {
            (self.hedge_budget).record_timely_receipt(cost, now - self.set.started_at);
        }
        self.backlog_budget += match pending.is_backlog && !is_late {
            true => 2 * cost,
            false => cost / BACKLOG_DIVISOR,
        };
        // On a slow link, only a timely copy of the same request proves that its first node is slow.
        let is_transferring = self.is_transferring(attempt.sent_at, now);
        // A stream that is late itself shows that the cluster delays some requests more than others.
        if !(is_transferring && is_late || self.set.is_late(index, now)) {
            let is_whole_commit = is_applied && attempt.is_first && !is_transferring;
            (self.set).start_loss_timers(index, tag, &attempt, is_whole_commit, now);
        }
        self.blame_denying_streams(&pending, now);
    }

    fn blame_denying_streams(&mut self, committed: &PendingRequest, now: Instant) {
        for index in 0..self.set.streams.len() {
            if committed.is_denied_by(self.set.streams[index].node) {
                let reason = "it has refused a request that another node committed";
                let failure = NodeFailure::new(FailureKind::Unavailable, reason);
                self.set.record_failure(index, failure, now);
            }
        }
    }

    pub fn handle_refusal(
        &mut self,
        index: StreamIndex,
        tag: Tag,
        failure: &NodeFailure,
        now: Instant,
    ) {
        let Some(attempt) = self.remove_attempt(index, tag) else {
            return;
        };
        self.set.record_refusal(index, &attempt, failure, now);
        let node = self.set.streams[index].node;
        self.release_request(node, tag, failure, now);
    }

    /// Handles the claim that the request's `deadline_unix_us` has passed. Before the submission's
    /// own deadline, that shows a clock error: returns the request, to be sent again without one.
    /// It does so only once per attempt, so a node cannot cause further transmissions.
    pub fn handle_expiry(
        &mut self,
        index: StreamIndex,
        tag: Tag,
        failure: &NodeFailure,
        now: Instant,
    ) -> Option<WireRequest> {
        if self
            .get_request_deadline(tag)
            .is_none_or(|deadline| now >= deadline)
        {
            self.remove_attempt(index, tag);
            return None;
        }
        let attempt = self.set.streams[index].state.attempts.get_mut(&tag)?;
        if !std::mem::replace(&mut attempt.is_repeated, true) {
            return Some(attempt.request.clone());
        }
        self.handle_refusal(index, tag, failure, now);
        None
    }

    /// The stream has broken, or has carried an invalid answer.
    pub fn close_stream(&mut self, index: StreamIndex, failure: NodeFailure, now: Instant) {
        if !self.is_connected(index) {
            return;
        }
        if self.set.is_late(index, now) {
            self.set.record_delay(index, true, now);
        }
        let stream = &mut self.set.streams[index];
        stream.phase = Phase::Closed;
        let (node, tags) = (stream.node, stream.state.list_tags());
        self.commands.push(Command::Close(index));
        self.set.record_failure(index, failure.clone(), now);
        for tag in tags {
            if self.remove_attempt(index, tag).is_some() {
                self.release_request(node, tag, &failure, now);
            }
        }
    }

    pub fn handle_call_failure(
        &mut self,
        node: NodeIndex,
        tag: Tag,
        failure: &NodeFailure,
        now: Instant,
    ) {
        let failures = (self.requests.get_mut(tag)).and_then(|pending| pending.failures.as_ref());
        // An epoch change has ended the calls.
        if failures.is_some_and(|failures| failures.called_nodes.is_some()) {
            self.release_request(node, tag, failure, now);
        }
    }

    /// Handles the `failure` of a request at `node`: the request ends, or goes to other nodes.
    fn release_request(&mut self, node: NodeIndex, tag: Tag, failure: &NodeFailure, now: Instant) {
        let Some(pending) = self.requests.get_mut(tag) else {
            return;
        };
        let connector = &self.set.connector;
        pending.is_retry |= failure.kind == FailureKind::Overloaded;
        let failures = (pending.failures).get_or_insert_with(|| Box::new(Failures::new(connector)));
        let error = (failures.add_failure(node, failure, &pending.request, connector))
            .or_else(|| failures.find_refusal(self.set.is_holding(tag)));
        if let Some(error) = error.filter(|error| !error.is_partial_refusal()) {
            self.requests.remove(tag);
            return self.commands.push(Command::Fail(tag, error));
        }
        if pending.holders == 0 {
            self.requests.enqueue(tag);
        }
        let is_oldest = self.requests.requests.keys().next() == Some(&tag);
        if failure.is_denial()
            || (is_oldest
                && failure.kind != FailureKind::Overloaded
                && !self.set.selector.are_all_failing())
        {
            let targets = self.select_targets(tag, 2, |_| true, now);
            self.send_copies(tag, &targets, now);
            self.confirm_denial(tag, now);
        }
    }

    /// A quorum holds the f + 1 honest nodes that confirm a true denial.
    fn confirm_denial(&mut self, tag: Tag, now: Instant) -> Option<()> {
        let (set, pending) = (&self.set, self.requests.get_mut(tag)?);
        let (failures, cluster) = (pending.failures.as_mut()?, set.connector.get_cluster());
        let denying_nodes = failures.denying_nodes;
        let is_undecided = |index: usize| {
            !denying_nodes.contains(set.streams[index].node)
                && set
                    .get_timeout(index, now)
                    .is_none_or(|time| now < time + HEDGE_TIMEOUT)
        };
        if (MIN_DENIAL_COUNT..=cluster.get_max_faulty_count()).contains(&denying_nodes.len())
            && failures.called_nodes.is_none()
            && set.selector.find_best(is_undecided).is_none()
        {
            let stream_nodes = NodeSet::from_iter(set.streams.iter().map(|stream| stream.node));
            let nodes = (set.connector.get_nodes() - stream_nodes).iter();
            let nodes = (failures.called_nodes).insert(nodes.take(cluster.get_quorum()).collect());
            let build_call = |node| Command::Call(node, tag, pending.request.clone());
            self.commands.extend(nodes.iter().map(build_call));
        }
        Some(())
    }

    fn send_request(&mut self, index: StreamIndex, tag: Tag, now: Instant) -> Option<()> {
        if self.set.streams[index].phase == Phase::Unused {
            let node = self.set.connect_stream(index, now);
            self.commands.push(Command::Open(index, node));
        }
        let (pending, stream) = (self.requests.get_mut(tag)?, &mut self.set.streams[index]);
        let request = pending.request.clone();
        let round_trip = self.set.selector.get_round_trip(index);
        let handshake_delay = 2 * round_trip * u32::from(stream.phase != Phase::Open);
        let attempt = Attempt {
            request: request.clone(),
            sent_at: now,
            started_at: now + handshake_delay + compute_size_delay(&request),
            is_first: pending.holders == 0,
            is_lost: false,
            has_proof: false,
            is_repeated: false,
        };
        // A refusal does not restart the timer, since each faulty node could refuse just in time.
        let timeout_at = attempt.started_at + HEDGE_TIMEOUT + round_trip;
        let hedge_at = *pending.hedge_at.get_or_insert(timeout_at);
        pending.holders |= 1 << index;
        stream.state.insert_attempt(tag, attempt);
        self.commands.push(Command::Send(index, tag, request));
        self.schedule_sweep(hedge_at.max(now + SWEEP_INTERVAL).min(timeout_at));
        Some(())
    }

    /// A request does not wait for its copy on a failing stream.
    fn send_probe(&mut self, index: StreamIndex, tag: Tag, now: Instant) -> Option<()> {
        self.send_request(index, tag, now);
        if self.set.selector.is_failing(index) {
            let attempts = &mut self.set.streams[index].state.attempts;
            attempts.get_mut(&tag)?.is_lost = true;
            self.requests.get_mut(tag)?.holders &= !(1 << index);
        }
        Some(())
    }

    /// Whether stream `index` can take the request with `tag` now.
    fn may_send(&self, index: StreamIndex, tag: Tag, now: Instant) -> bool {
        let pending = &self.requests.requests[&tag];
        (self.set).may_send(
            index,
            pending.request.get_author(),
            pending.is_limited(),
            now,
        ) && !self.has_tried(index, tag)
            && (pending.hedge_at.is_none()
                || self.set.is_uncongested(index, now)
                || !self.set.is_holding(tag))
    }

    /// Whether the node of stream `index` holds the request with `tag`, or has denied it.
    fn has_tried(&self, index: StreamIndex, tag: Tag) -> bool {
        let stream = &self.set.streams[index];
        stream.state.attempts.contains_key(&tag)
            || self.requests.requests[&tag].is_denied_by(stream.node)
    }

    /// Returns up to `max_count` streams for copies: the best ones in regions that have not had the request.
    fn select_targets(
        &self,
        tag: Tag,
        max_count: usize,
        is_eligible: impl Fn(StreamIndex) -> bool,
        now: Instant,
    ) -> Vec<StreamIndex> {
        let (set, pending) = (&self.set, &self.requests.requests[&tag]);
        let (holders, mut targets): (Vec<_>, Vec<_>) = (set.selector.rank_peers().into_iter())
            .partition(|&index| {
                self.has_tried(index, tag) || pending.has_failed_at(set.streams[index].node)
            });
        targets.retain(|&index| {
            let operator = pending.request.get_author();
            is_eligible(index) && set.may_send(index, operator, set.is_overloaded(index), now)
        });
        let mut regions = Vec::from_iter(holders.iter().map(|&index| set.get_region(index)));
        let mut ranked = Vec::from_iter(targets.into_iter().map(|index| {
            let is_repeated = regions.contains(&set.get_region(index));
            regions.push(set.get_region(index));
            ((set.selector.is_failing(index), is_repeated), index)
        }));
        ranked.sort_by_key(|&(rank, _)| rank);
        (ranked.into_iter().take(max_count))
            .map(|(_, index)| index)
            .collect()
    }

    fn send_copies(&mut self, tag: Tag, targets: &[StreamIndex], now: Instant) {
        for &index in targets {
            self.send_request(index, tag, now);
            self.requests.dequeue(tag);
        }
    }

    fn schedule_sweep(&mut self, time: Instant) {
        self.next_sweep_at = Some(self.next_sweep_at.map_or(time, |next| next.min(time)));
    }

    fn is_active(&self, now: Instant) -> bool {
        now < self.active_until || !self.requests.requests.is_empty()
    }

    /// Returns the time at which [`Self::poll_commands`] is due even without an event.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let connection = (self.set.find_next_connection(now)).filter(|_| self.is_active(now));
        let connect_at = connection.map(|(time, _)| time.max(now + SWEEP_INTERVAL));
        self.next_sweep_at.into_iter().chain(connect_at).min()
    }

    /// Runs the timers, and sends the queued requests that have credit.
    pub fn poll_commands(&mut self, now: Instant) -> Vec<Command> {
        if self.next_sweep_at.take_if(|time| now >= *time).is_some() {
            self.check_streams(now);
            self.check_requests(now);
            self.requests.mark_all_ready();
        }
        if self.is_active(now)
            && let Some(index) = self.set.take_due_connection(now)
        {
            let node = self.set.connect_stream(index, now);
            self.commands.push(Command::Open(index, node));
        }
        if self.set.selector.are_all_failing() {
            self.backlog_budget = 0;
        } else {
            while let Some(operator) = self.requests.ready_operators.pop_first() {
                self.send_queued(operator, now);
            }
        }
        if self.requests.has_queued() {
            self.probe_failing_stream(now);
            self.schedule_sweep(now + SWEEP_INTERVAL);
        } else {
            self.backlog_budget = 0;
        }
        self.take_commands()
    }

    pub fn take_commands(&mut self) -> Vec<Command> {
        std::mem::take(&mut self.commands)
    }

    /// A timeout cannot tell a faulty node from a stalled cluster, so it moves no requests by itself.
    fn check_streams(&mut self, now: Instant) {
        for index in 0..self.set.streams.len() {
            let Some(timeout_at) = self.set.get_timeout(index, now) else {
                continue;
            };
            self.schedule_sweep(timeout_at.max(now + SWEEP_INTERVAL));
            // On a slow link, a request cannot be answered before it has arrived.
            let silent_since = (self.progress_at).map_or(timeout_at, |time| {
                time.clamp(timeout_at, timeout_at + self.requests.max_transfer_delay)
            });
            let stream = &mut self.set.streams[index];
            if now >= silent_since + SUBMIT_TIMEOUT {
                // An honest node answers each request within `SUBMIT_TIMEOUT`, even in a stall.
                self.close_stream(index, build_timeout_failure(), now);
            } else if now >= timeout_at && stream.state.take_expired_loss_timer(now) {
                self.abandon_stream(index, now);
            } else if now + HEDGE_TIMEOUT >= silent_since.max(stream.receipt_at) + PROMISED_LATENCY
            {
                self.set.record_failure(index, build_timeout_failure(), now);
            }
        }
    }

    /// Stops waiting for the requests of a stream that has lost one.
    fn abandon_stream(&mut self, index: StreamIndex, now: Instant) {
        self.set.record_delay(index, true, now);
        self.set.record_failure(index, build_timeout_failure(), now);
        for (&tag, attempt) in &mut self.set.streams[index].state.attempts {
            if !std::mem::replace(&mut attempt.is_lost, true)
                && let Some(pending) = self.requests.get_mut(tag)
            {
                pending.holders &= !(1 << index);
                pending.is_moved = true;
            }
        }
    }

    /// Ends, queues and hedges requests, the oldest first.
    fn check_requests(&mut self, now: Instant) {
        let is_outage = self.set.selector.are_all_failing();
        let margin = self
            .set
            .selector
            .get_hedge_margin(now - self.set.started_at);
        let (mut due_tags, mut next_at) = (Vec::new(), None::<Instant>);
        for (&tag, pending) in &mut self.requests.requests {
            pending.deadline = pending.get_deadline(self.progress_at);
            let margin = margin * u32::from(pending.hedged_at.is_none());
            let hedge_at = pending
                .hedge_at
                .map_or(pending.deadline, |time| time + margin);
            if now >= pending.deadline.min(hedge_at) || pending.holders == 0 || is_outage {
                due_tags.push(tag);
            }
            let due_at = hedge_at.max(now + SWEEP_INTERVAL).min(pending.deadline);
            next_at = Some(next_at.map_or(due_at, |time| time.min(due_at)));
        }
        if let Some(time) = next_at {
            self.schedule_sweep(time.max(now + DELTA / 10));
        }
        // Copies would slow such a cluster further. Probes show whether a node alone is at fault.
        let is_slow = self.set.selector.is_cluster_slow(now - self.set.started_at);
        let max_count = match self.requests.max_transfer_delay.is_zero() && !is_slow {
            true => FREELY_HEDGED_REQUEST_COUNT,
            false => 1,
        };
        let held = (self.requests.requests.iter()).filter(|(_, pending)| pending.holders != 0);
        let oldest_tags = Vec::from_iter(held.map(|(&tag, _)| tag).take(max_count));
        let responsive_streams = self.set.find_responsive_streams(now);
        for tag in due_tags {
            self.confirm_denial(tag, now);
            let (pending, is_oldest) = (&self.requests.requests[&tag], oldest_tags.contains(&tag));
            // In a stall all nodes respond, and a few copies suffice to show that it is none.
            let is_acknowledged = pending.holders & responsive_streams != 0 && !pending.is_moved;
            if now >= pending.deadline
                || (is_outage
                    && pending.holders == 0
                    && now >= pending.submitted_at + PROMISED_LATENCY)
            {
                self.fail_request(tag, now);
            } else if pending.holders == 0 {
                self.requests.enqueue(tag);
            } else if !is_outage && (is_oldest || !(is_slow || is_acknowledged)) {
                self.hedge_request(tag, is_oldest, is_acknowledged, now);
            }
        }
    }

    fn hedge_request(
        &mut self,
        tag: Tag,
        is_oldest: bool,
        is_acknowledged: bool,
        now: Instant,
    ) -> Option<()> {
        let (pending, started_at) = (&self.requests.requests[&tag], self.set.started_at);
        let (cost, elapsed) = (pending.cost, now - started_at);
        // On a slow link, one copy per transfer is free.
        let may_be_free = is_oldest
            && !(self.hedge_budget.free_copy_at)
                .is_some_and(|time| self.is_transferring(started_at + time, now));
        if !may_be_free && !self.hedge_budget.covers(cost, elapsed) {
            return None;
        }
        let tried = (0..self.set.streams.len()).filter(|&index| self.has_tried(index, tag));
        let max_count = if pending.hedged_at.is_some() || tried.count() > 1 {
            REPEATED_HEDGE_STREAM_COUNT
        } else {
            1
        };
        let is_eligible = |index: StreamIndex| {
            let stream = &self.set.streams[index];
            let is_untested = is_acknowledged
                && pending.hedged_at.is_some()
                && stream.proven_sent_at < pending.submitted_at;
            stream.state.attempts.is_empty()
                || (self.set.is_uncongested(index, now) && !is_untested)
        };
        let targets = self.select_targets(tag, max_count, is_eligible, now);
        let first = *targets.first()?;
        if (self.hedge_budget).try_spend(targets.len(), cost, may_be_free, elapsed) {
            self.send_copies(tag, &targets, now);
            let timer_start = self.set.streams[first].state.attempts[&tag].started_at;
            let pending = self.requests.get_mut(tag)?;
            if targets.len() == max_count || !is_acknowledged {
                pending.hedge_at =
                    Some(timer_start + HEDGE_TIMEOUT + self.set.selector.get_round_trip(first));
            }
            pending.hedged_at.get_or_insert(now);
        }
        Some(())
    }

    fn fail_request(&mut self, tag: Tag, now: Instant) -> Option<()> {
        let pending = self.requests.remove(tag)?;
        // Only new certificates prove that a quorum exists: a node without one still answers the
        // requests that are already decided, and votes in flight can complete one after a cut.
        let has_quorum = self.certified_between[0] > pending.submitted_at + HEDGE_TIMEOUT
            && now < self.certified_between[1] + 2 * HEDGE_TIMEOUT;
        let refusal = (pending.failures.as_ref())
            .and_then(|failures| failures.find_refusal(self.set.is_holding(tag)));
        let error = refusal.unwrap_or_else(|| {
            if has_quorum && (pending.holders == 0 || pending.is_retry) {
                return Error::Overloaded(
                    "no node had capacity for the request before its deadline".into(),
                );
            }
            self.set.collect_failures(has_quorum).build_error()
        });
        self.commands.push(Command::Fail(tag, error));
        Some(())
    }

    fn send_queued(&mut self, operator: Author, now: Instant) {
        let min_age =
            (self.outage_ended_at).map(|time| RECOVERY_DELAY.saturating_sub((now - time) / 2));
        while let Some((tag, is_backlog)) = self.requests.get_next_queued(operator, now) {
            let pending = &self.requests.requests[&tag];
            let (cost, is_new) = (pending.cost, pending.hedge_at.is_none());
            let is_idle =
                || (self.set.streams.iter()).all(|stream| stream.state.attempts.is_empty());
            let is_early =
                !is_backlog && min_age.is_some_and(|age| self.requests.get_age(tag, now) < age);
            if is_early {
                // Otherwise the backlog would follow in one burst.
                self.backlog_budget = 0;
            }
            if (is_early || is_backlog && self.backlog_budget < cost) && !is_idle() {
                return;
            }
            // A stream's first credit arrives sooner than a worse stream could commit.
            let is_starting = |index: usize| self.set.is_starting(index, now) && is_new;
            let selector = &self.set.selector;
            let best = (self.set).find_best(cost, |index| {
                self.may_send(index, tag, now) || is_starting(index)
            });
            let Some(best) = best.filter(|&index| self.may_send(index, tag, now)) else {
                let untried = selector.find_best(|index| !self.has_tried(index, tag));
                if untried.is_some() {
                    return;
                }
                // It must not block the operator's other requests. The next sweep queues it again.
                self.requests.dequeue(tag);
                self.schedule_sweep(now + SWEEP_INTERVAL);
                continue;
            };
            let probe = is_new
                .then(|| self.select_probe(best, operator, now))
                .flatten();
            if probe.is_none_or(|index| self.set.selector.is_failing(index)) {
                self.send_request(best, tag, now);
            }
            if let Some(index) = probe {
                self.send_probe(index, tag, now);
            }
            self.requests.dequeue(tag);
            if let Some(pending) = self.requests.get_mut(tag) {
                pending.is_backlog = is_backlog;
            }
            self.backlog_budget -= self.backlog_budget.min(cost) * usize::from(is_backlog);
        }
    }

    /// Unless its stream is failing, a probe is a request's only transmission, since a node that
    /// forwards nothing can still answer a copy. While the `best` stream is late or untested, probes
    /// show whether other regions commit.
    fn select_probe(
        &mut self,
        best: StreamIndex,
        operator: Author,
        now: Instant,
    ) -> Option<StreamIndex> {
        if now >= self.next_probe_at
            && (self.set.searching_since.is_some() || self.set.is_late(best, now))
        {
            let region = self.set.get_region(best);
            let index = self.set.select_next_probed(operator, now, |set, index| {
                set.get_region(index) != region && !set.selector.is_failing(index)
            })?;
            // Spreading all requests of a stream that is only slow would add latency and messages.
            let is_slow = self.set.selector.is_cluster_slow(now - self.set.started_at);
            self.next_probe_at = now
                + if is_slow {
                    HEDGE_TIMEOUT
                } else {
                    SWEEP_INTERVAL
                };
            return Some(index);
        }
        self.set.select_challenger(operator, now)
    }

    /// While requests wait in the client, the newest one tests a failing stream every 2 Δ. That does
    /// not depend on an outage, which one faulty node could hide by answering `overloaded`.
    fn probe_failing_stream(&mut self, now: Instant) -> Option<()> {
        let newest = self.requests.requests.last_key_value();
        let (&tag, newest) = newest.filter(|_| now >= self.next_probe_at)?;
        let is_eligible = |set: &StreamSet, index: StreamIndex| {
            let stream = &set.streams[index];
            set.selector.is_failing(index)
                && !stream.state.attempts.contains_key(&tag)
                && !newest.is_denied_by(stream.node)
        };
        let index = (self.set).select_next_probed(newest.request.get_author(), now, is_eligible)?;
        self.next_probe_at = now + 2 * DELTA + compute_size_delay(&newest.request);
        self.send_request(index, tag, now)
    }
}
