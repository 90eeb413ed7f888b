//! Assigns requests to streams, and hedges the late ones (`docs/api.md`). No I/O: time is an argument.

use curlew_types::{Author, DELTA, Height, NodeIndex, NodeSet, WireRequest};
use rand::Rng;
use tokio::time::Instant;

use super::Tag;
use super::backlog::BacklogWindow;
use super::requests::PendingRequests;
use super::stream_set::{BASE_STREAM_COUNT, Health, Stream, StreamSet};
use super::stream_state::{Attempt, INITIAL_CREDIT};
use super::timeouts::{
    HEDGE_TIMEOUT, HISTORY_INTERVAL, PROBE_INTERVAL, PROMISED_LATENCY, SUBMIT_TIMEOUT,
    SWEEP_INTERVAL,
};
use crate::client::failure::{FailureKind, NodeFailure};
use crate::{Connector, Error};

/// A request that two nodes have delayed goes to this many more, since a third delay would break the promise.
const REPEATED_HEDGE_STREAM_COUNT: usize = 3;

pub enum Command {
    Open(NodeIndex),
    Send(NodeIndex, Tag, WireRequest),
    Close(NodeIndex),
    /// The request has ended without a receipt.
    Fail(Tag, Error),
}

pub struct Dispatcher {
    requests: PendingRequests,
    backlog: BacklogWindow,
    set: StreamSet,
    /// A stream has been demoted since the last sweep.
    has_new_fault: bool,
    /// The greatest height of any receipt, and a time at which its node had not reached it.
    max_height: Height,
    certified_at: Option<Instant>,
    next_broadcast_at: Instant,
    next_search_at: Instant,
    /// A late request has committed on its first stream, so the cluster is slow and hedges would only
    /// add load. Until this time a request that is not lost waits twice as long for its hedge.
    slow_until: Instant,
    next_sweep_at: Instant,
    next_probe_at: Instant,
    /// No timer runs after this time unless a request is pending.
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
            backlog: BacklogWindow::new(now),
            set: StreamSet::new(connector, rng, now),
            has_new_fault: false,
            max_height: Height::default(),
            certified_at: None,
            next_broadcast_at: now,
            next_search_at: now,
            slow_until: now,
            next_sweep_at: now,
            next_probe_at: now,
            active_until: now,
            commands: Vec::new(),
        }
    }

    /// Whether requests are pending, and all streams have failed.
    fn is_unavailable(&self) -> bool {
        self.requests.total_cost > 0 && self.set.have_all_failed()
    }

    pub fn has_demoted_stream(&self) -> bool {
        (self.set.streams.iter()).any(|stream| stream.health >= Health::Late)
    }

    /// `tag` is greater than all earlier tags.
    pub fn submit_request(
        &mut self,
        tag: Tag,
        request: WireRequest,
        deadline: Instant,
        now: Instant,
    ) {
        self.active_until = now + 2 * HISTORY_INTERVAL;
        self.requests.insert(tag, request, deadline, now);
    }

    pub fn cancel_request(&mut self, tag: Tag) {
        self.requests.remove(tag);
    }

    pub fn handle_connection(&mut self, node: NodeIndex, now: Instant) {
        if let Some(connection) = self.set.get_connection(node) {
            connection.record_connection(now);
        }
    }

    pub fn handle_credit(
        &mut self,
        node: NodeIndex,
        credit: usize,
        is_draining: bool,
        now: Instant,
    ) {
        let Some(connection) = self.set.get_connection(node) else {
            return;
        };
        if std::mem::replace(&mut connection.credit, credit) == INITIAL_CREDIT {
            self.requests.mark_all_ready();
        }
        if is_draining && !std::mem::replace(&mut connection.is_draining, true) {
            let failure = NodeFailure::new(FailureKind::Unavailable, "this node is stopping");
            self.record_fault(node, Health::Failed, failure, now);
        }
    }

    /// Returns the request that the proof with `tag` must be verified against, if one is expected.
    pub fn accept_proof(&mut self, node: NodeIndex, tag: Tag) -> Option<WireRequest> {
        self.set.get_connection(node)?.accept_proof(tag)
    }

    /// Ends a request with a verified receipt. Unless `is_applied`, it may have needed no decision.
    pub fn handle_receipt(
        &mut self,
        node: NodeIndex,
        tag: Tag,
        is_applied: bool,
        height: Height,
        now: Instant,
    ) {
        let pending = self.requests.remove(tag);
        if let Some(pending) = &pending {
            self.backlog.record_commit(pending.request.get_cost(), now);
        }
        let Some((index, attempt)) = self.remove_attempt(node, tag) else {
            return;
        };
        let stream = &mut self.set.streams[index];
        if height > self.max_height {
            (self.max_height, self.certified_at) =
                (height, self.certified_at.max(stream.proven_sent_at));
        }
        stream.proven_sent_at = stream.proven_sent_at.max(Some(attempt.sent_at));
        self.record_receipt(index, &attempt, now);
        if let Some(pending) = &pending
            && attempt.is_first
            && !pending.probed_nodes.contains(node)
            && (pending.is_hedged || now >= pending.hedge_at)
        {
            self.slow_until = now + PROMISED_LATENCY;
        }
        let first_sent_at =
            (pending.filter(|_| is_applied)).and_then(|pending| pending.first_sent_at);
        // The latency of a slow cluster varies, so a later request can commit first without any loss.
        let timer_start = now + DELTA * u32::from(now < self.slow_until);
        for stream in &mut self.set.streams {
            if let Some(connection) = stream.connection.as_mut().filter(|_| stream.node != node) {
                connection.start_loss_timer(tag, &attempt, first_sent_at, timer_start);
            }
        }
    }

    fn record_receipt(&mut self, index: usize, attempt: &Attempt, now: Instant) -> Option<()> {
        let stream = &mut self.set.streams[index];
        let connection = stream.connection.as_mut()?;
        let is_late = now >= connection.compute_timeout(attempt);
        connection.grow_window(&attempt.request, is_late);
        stream.receipt_at = Some(now);
        if connection.is_draining {
            return None;
        }
        stream.failure = None;
        stream.health = match stream.health {
            health if health < Health::Late => Health::Healthy,
            _ if attempt.is_first && attempt.sent_at >= stream.demoted_until && !is_late => {
                // Requests that have ended elsewhere no longer count against the stream.
                loop {
                    match connection
                        .get_first_timeout()
                        .filter(|&(time, _)| now >= time)
                    {
                        None => break Health::Healthy,
                        Some((_, tag)) if self.requests.get_mut(tag).is_some() => {
                            break Health::Late;
                        }
                        Some((_, tag)) => connection.remove_attempt(tag),
                    };
                }
            }
            _ => Health::Late,
        };
        Some(())
    }

    /// Also returns the index of the stream.
    fn remove_attempt(&mut self, node: NodeIndex, tag: Tag) -> Option<(usize, Attempt)> {
        let index = self.set.find_index(node)?;
        let attempt = (self.set.streams[index].connection.as_mut()?).remove_attempt(tag)?;
        if self.requests.has_queued() {
            (self.requests.ready_operators).insert(attempt.request.get_author());
        }
        Some((index, attempt))
    }

    pub fn handle_refusal(
        &mut self,
        node: NodeIndex,
        tag: Tag,
        failure: &NodeFailure,
        now: Instant,
    ) {
        let Some((index, attempt)) = self.remove_attempt(node, tag) else {
            return;
        };
        let is_confirmed = self.release_request(node, tag, failure, now);
        let stream = &mut self.set.streams[index];
        match failure.kind {
            FailureKind::Overloaded => {
                (stream.overloaded_at, stream.failure) = (Some(now), Some((node, failure.clone())));
                if let Some(connection) = &mut stream.connection {
                    connection.shrink_window(attempt.request.get_author(), now);
                }
                if now >= attempt.sent_at + SWEEP_INTERVAL {
                    self.set.demote_stream(index, Health::Late, now);
                }
            }
            FailureKind::Unauthorized | FailureKind::Refused => {
                // The node judges requests again, even if it admits none.
                if !stream.is_draining() {
                    stream.health = stream.health.min(Health::Late);
                }
                if !is_confirmed {
                    self.record_fault(node, Health::Late, failure.clone(), now);
                }
            }
            _ => self.record_fault(node, Health::Failed, failure.clone(), now),
        }
    }

    /// Handles the claim that the request's `deadline_unix_us` has passed. Before the submission's
    /// own deadline, that shows a clock error: returns the request, to be sent to `node` without one.
    pub fn handle_expiry(
        &mut self,
        node: NodeIndex,
        tag: Tag,
        failure: &NodeFailure,
        now: Instant,
    ) -> Option<WireRequest> {
        if (self.requests.get_mut(tag)).is_none_or(|pending| now >= pending.deadline) {
            // The timers have already judged the stream's delay.
            self.remove_attempt(node, tag);
            return None;
        }
        let request = self.set.get_connection(node)?.repeat_attempt(tag);
        if request.is_none() {
            self.handle_refusal(node, tag, failure, now);
        }
        request
    }

    /// The stream has broken, or has carried an invalid answer.
    pub fn close_stream(&mut self, node: NodeIndex, failure: NodeFailure, now: Instant) {
        let index = self.set.find_index(node);
        let Some(connection) = index.and_then(|index| self.set.streams[index].connection.take())
        else {
            return;
        };
        self.commands.push(Command::Close(node));
        self.record_fault(node, Health::Failed, failure.clone(), now);
        for tag in connection.list_tags() {
            self.release_request(node, tag, &failure, now);
        }
    }

    fn record_fault(
        &mut self,
        node: NodeIndex,
        health: Health,
        failure: NodeFailure,
        now: Instant,
    ) {
        if let Some(index) = self.set.find_index(node) {
            self.has_new_fault |= self.set.streams[index].health < Health::Late;
            self.set.streams[index].failure = Some((node, failure));
            self.set.demote_stream(index, health, now);
        }
    }

    /// Stops waiting for `node` to commit the request. Returns whether the request has thereby failed.
    fn release_request(
        &mut self,
        node: NodeIndex,
        tag: Tag,
        failure: &NodeFailure,
        now: Instant,
    ) -> bool {
        let Some(pending) = self.requests.get_mut(tag) else {
            return false;
        };
        if let Some(error) = pending.record_failure(node, failure, &self.set.connector) {
            self.requests.remove(tag);
            self.commands.push(Command::Fail(tag, error));
            return true;
        }
        let is_unheld = pending.holders == pending.probed_nodes;
        let is_first_denial = pending.denying_nodes == NodeSet::from_node(node);
        let needs_quorum =
            is_unheld && pending.denying_nodes.contains(node) && pending.is_denied_by_majority();
        if is_unheld {
            self.requests.enqueue(tag);
        }
        if is_first_denial {
            self.broadcast_request(tag, BASE_STREAM_COUNT, now);
        } else if needs_quorum {
            self.confirm_denial(tag, now);
        }
        false
    }

    /// Sends the request to a quorum, which holds the f + 1 honest nodes that confirm a true refusal.
    fn confirm_denial(&mut self, tag: Tag, now: Instant) {
        let quorum = self.set.connector.get_cluster().get_quorum();
        self.set.add_streams(quorum, now);
        self.broadcast_request(tag, quorum, now);
    }

    /// Sends the request on those of the first `stream_count` streams that have credit.
    fn broadcast_request(&mut self, tag: Tag, stream_count: usize, now: Instant) {
        let Some(operator) = self
            .requests
            .get_mut(tag)
            .map(|pending| pending.request.get_author())
        else {
            return;
        };
        for index in 0..stream_count.min(self.set.streams.len()) {
            if self.set.streams[index].may_send(operator, false, now) {
                self.send_request(index, tag, now);
            }
        }
    }

    /// Returns `None` if the node holds the request or has denied it.
    fn send_request(&mut self, index: usize, tag: Tag, now: Instant) -> Option<()> {
        self.connect_unused_stream(index, now);
        let (pending, stream) = (self.requests.get_mut(tag)?, &mut self.set.streams[index]);
        if pending.denying_nodes.contains(stream.node) || !pending.holders.insert(stream.node) {
            return None;
        }
        let (connection, request) = (stream.connection.as_mut()?, pending.request.clone());
        let attempt = Attempt {
            request: request.clone(),
            sent_at: now,
            is_first: *pending.first_sent_at.get_or_insert(now) == now,
            has_proof: false,
            is_repeated: false,
        };
        if pending.holders - pending.probed_nodes == NodeSet::from_node(stream.node) {
            (pending.sent_at, pending.hedge_at) = (now, connection.compute_timeout(&attempt));
            self.requests.dequeue(tag);
        }
        connection.insert_attempt(tag, attempt);
        self.commands.push(Command::Send(stream.node, tag, request));
        Some(())
    }

    /// Returns the time at which [`Self::poll_commands`] is due even without an event.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let expires_at = self.requests.get_first_deadline();
        let is_active = expires_at.is_some() || now < self.active_until;
        let deadlines = [
            expires_at,
            is_active.then(|| self.set.get_connect_deadline()),
            self.get_sweep_deadline(now),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn get_sweep_deadline(&self, now: Instant) -> Option<Instant> {
        let timeouts = self.set.streams.iter().filter_map(Stream::get_timeout);
        let has_work = self.requests.has_queued() || self.has_new_fault;
        Some(
            timeouts
                .chain(has_work.then_some(now))
                .min()?
                .max(self.next_sweep_at),
        )
    }

    /// Runs the timers, and sends the queued requests that have credit.
    pub fn poll_commands(&mut self, now: Instant) -> Vec<Command> {
        self.expire_requests(now);
        if self.get_sweep_deadline(now).is_some_and(|time| now >= time) {
            self.next_sweep_at = now + SWEEP_INTERVAL;
            self.check_streams(now);
            self.hedge_oldest_request(now);
            self.hedge_late_requests(now);
            self.requests.mark_all_ready();
        }
        if self.is_unavailable() {
            self.set.add_all_regions(now);
        }
        if now >= self.set.get_connect_deadline() {
            self.maintain_connections(now);
        }
        if !self.requests.ready_operators.is_empty() {
            let mut ranking = self.set.rank_streams(now);
            while let Some(operator) = self.requests.ready_operators.pop_first() {
                self.send_queued(operator, &mut ranking, now);
            }
        }
        self.send_probe(now);
        std::mem::take(&mut self.commands)
    }

    /// Demotes the late streams. Closes the dead ones.
    fn check_streams(&mut self, now: Instant) {
        for index in 0..self.set.streams.len() {
            let stream = &self.set.streams[index];
            match stream.get_timeout() {
                // An honest node answers each request within `SUBMIT_TIMEOUT`, even in a stall.
                Some(time) if now >= time + SUBMIT_TIMEOUT => {
                    self.close_stream(stream.node, build_timeout_failure(), now)
                }
                Some(time)
                    if now >= time.max(stream.receipt_at.unwrap_or(time)) + PROMISED_LATENCY =>
                {
                    self.record_fault(stream.node, Health::Failed, build_timeout_failure(), now)
                }
                Some(time) if now >= time && stream.health < Health::Late => {
                    self.record_fault(stream.node, Health::Late, build_timeout_failure(), now)
                }
                _ => {}
            }
        }
    }

    fn maintain_connections(&mut self, now: Instant) {
        self.requests.enqueue_denied();
        if let Some(node) = self
            .set
            .connect_next_stream(self.count_needed_streams(), now)
        {
            self.commands.push(Command::Open(node));
            self.next_probe_at = now;
        }
        if let Some(node) = self.set.select_replaced_node(now) {
            self.close_stream(node, build_timeout_failure(), now);
        }
        while let Some(stream) = self.set.pop_idle_stream(self.count_needed_streams(), now) {
            (self.commands).extend(stream.connection.map(|_| Command::Close(stream.node)));
        }
    }

    /// After a fault, one request finds out which nodes work, and whether the whole cluster is stalled.
    fn hedge_oldest_request(&mut self, now: Instant) {
        let has_new_fault = std::mem::take(&mut self.has_new_fault);
        let Some((tag, oldest)) = self.requests.iter().next() else {
            return;
        };
        let answer_times = (self.set.streams.iter())
            .filter_map(|stream| stream.receipt_at.max(stream.overloaded_at));
        let answered_at = answer_times.fold(oldest.submitted_at, Instant::max);
        // A stream that is already demoted reports no new fault.
        let is_stuck = now >= oldest.hedge_at && now >= answered_at + HEDGE_TIMEOUT;
        if oldest.is_denied_by_majority()
            && now
                >= self
                    .next_broadcast_at
                    .max(oldest.submitted_at + PROMISED_LATENCY)
        {
            self.next_broadcast_at = now + PROMISED_LATENCY;
            self.confirm_denial(tag, now);
        } else if now
            >= self
                .next_search_at
                .max(answered_at + oldest.compute_search_delay())
            && (!oldest.failed_nodes.is_empty() || self.set.have_all_failed())
        {
            self.search_all_nodes(tag, now);
        } else if now >= answered_at + PROMISED_LATENCY {
            // The nodes of all streams may be faulty. The other regions count as failed until they commit.
            let previous_count = self.set.streams.len();
            self.set.add_all_regions(now);
            for index in previous_count..self.set.streams.len() {
                self.send_request(index, tag, now);
                self.set.demote_stream(index, Health::Failed, now);
            }
        }
        if (has_new_fault && now >= self.slow_until)
            || ((has_new_fault || is_stuck) && now >= self.next_broadcast_at)
        {
            self.next_broadcast_at = now + PROMISED_LATENCY;
            self.broadcast_request(tag, BASE_STREAM_COUNT, now);
        }
    }

    /// Sends the request to every node, since those of all streams may be faulty or cut off. A new
    /// stream counts as failed until it commits. Searches send at most one copy per Δ on average.
    fn search_all_nodes(&mut self, tag: Tag, now: Instant) {
        let (previous_count, node_count) =
            (self.set.streams.len(), self.set.connector.get_nodes().len());
        self.next_search_at = now + PROMISED_LATENCY.max(DELTA * node_count as u32);
        self.set.add_streams(node_count, now);
        for index in 0..self.set.streams.len() {
            let stream = &mut self.set.streams[index];
            if stream.connection.is_none() {
                stream.connect(now);
                self.commands.push(Command::Open(stream.node));
            }
            if !stream.is_draining()
                && self
                    .requests
                    .get_mut(tag)
                    .is_some_and(|pending| !pending.failed_nodes.contains(stream.node))
            {
                self.send_copy(index, tag, now);
            }
            if index >= previous_count {
                self.set.demote_stream(index, Health::Failed, now);
            }
        }
    }

    /// In a stall every stream is late and none loses requests, so hedging stops by itself.
    fn hedge_late_requests(&mut self, now: Instant) {
        let losing_nodes = (self.set).collect_nodes(|stream| {
            stream.get_timeout().is_some() && stream.is_losing_requests(now)
        });
        let mut timeouts = self.set.streams.iter().filter_map(Stream::get_timeout);
        if losing_nodes.is_empty() && timeouts.all(|time| now < time) {
            return;
        }
        let extra_delay = HEDGE_TIMEOUT * u32::from(now < self.slow_until);
        let late = self.requests.iter().filter_map(|(tag, pending)| {
            let is_lost = (pending.holders - losing_nodes).is_empty();
            (!pending.holders.is_empty() && (is_lost || now >= pending.hedge_at + extra_delay))
                .then_some((tag, is_lost))
        });
        let (late, mut ranking): (Vec<_>, _) = (late.collect(), self.set.rank_streams(now));
        ranking.sort_by_key(|&index| self.set.streams[index].has_recent_fault(now));
        for (tag, is_lost) in late {
            let Some(pending) = self.requests.get_mut(tag) else {
                continue;
            };
            let targets = ranking.iter().copied().filter(|&index| {
                let stream = &self.set.streams[index];
                (is_lost || (stream.health < Health::Late && !stream.is_overloaded(now)))
                    && ((!pending.is_hedged && stream.health < Health::Late)
                        || stream.receipt_at > Some(pending.sent_at))
                    && !(pending.holders | pending.denying_nodes | losing_nodes)
                        .contains(stream.node)
                    && stream.may_send(pending.request.get_author(), pending.is_retry, now)
            });
            let target_count = if pending.is_hedged {
                REPEATED_HEDGE_STREAM_COUNT
            } else {
                1
            };
            let targets: Vec<_> = targets.take(target_count).collect();
            if let Some(&first) = targets.first() {
                pending.record_hedge(self.set.streams[first].get_round_trip(), now);
            }
            for index in targets {
                self.send_request(index, tag, now);
            }
        }
    }

    /// A busy client needs the credit of more nodes.
    fn count_needed_streams(&self) -> usize {
        (self.requests.total_cost / INITIAL_CREDIT + 1)
            .min(self.requests.get_count())
            .min(self.set.connector.get_nodes().len())
    }

    fn connect_unused_stream(&mut self, index: usize, now: Instant) {
        let stream = &mut self.set.streams[index];
        if stream.connection.is_none() && stream.health != Health::Failed {
            stream.connect(now);
            self.commands.push(Command::Open(stream.node));
        }
    }

    fn send_queued(&mut self, operator: Author, ranking: &mut Vec<usize>, now: Instant) {
        while let Some((tag, pending, is_backlog)) = self.requests.get_next_queued(operator, now) {
            let (cost, sent_cost) = (pending.request.get_cost(), self.requests.get_sent_cost());
            let is_overloaded = self.set.streams[ranking[0]].is_overloaded(now);
            if is_backlog && !self.backlog.may_send(cost, sent_cost, is_overloaded, now) {
                return;
            }
            let first = &self.set.streams[ranking[0]];
            if self.set.streams.len() < self.count_needed_streams()
                && (first.health < Health::Late || first.is_committing())
                && !first.may_send(operator, pending.is_retry, now)
            {
                self.set.add_streams(self.count_needed_streams(), now);
                (0..self.set.streams.len())
                    .for_each(|index| self.connect_unused_stream(index, now));
                *ranking = self.set.rank_streams(now);
                continue;
            }
            let Some(&index) = ranking.iter().find(|&&index| {
                let stream = &self.set.streams[index];
                stream.may_send(operator, pending.is_retry, now)
                    && !pending.denying_nodes.contains(stream.node)
            }) else {
                let usable_nodes = self
                    .set
                    .collect_nodes(|stream| stream.health != Health::Failed);
                if usable_nodes.is_empty() || !(usable_nodes - pending.denying_nodes).is_empty() {
                    return;
                }
                // It must not block the operator's other requests. `maintain_connections` queues it again.
                self.requests.dequeue(tag);
                continue;
            };
            self.send_request(index, tag, now);
            self.requests.dequeue(tag);
            if is_backlog {
                self.backlog.record_transmission(cost);
            }
            let stream = &mut self.set.streams[index];
            if stream.health < Health::Late {
                stream.serving_since.get_or_insert(now);
            }
        }
    }

    /// Also sends the newest request to an unhealthy stream, which can thereby recover its rank.
    fn send_probe(&mut self, now: Instant) -> Option<()> {
        let (tag, newest) = self.requests.iter().next_back()?;
        if now >= self.next_probe_at
            && (newest.first_sent_at.is_none_or(|time| time == now) || self.requests.is_queued(tag))
        {
            let index = self
                .set
                .select_probe_stream(self.count_needed_streams(), now)?;
            (self.set.streams[index].probed_at, self.next_probe_at) = (now, now + PROBE_INTERVAL);
            self.send_copy(index, tag, now);
        }
        Some(())
    }

    /// Sends a copy for whose answer the request does not wait.
    fn send_copy(&mut self, index: usize, tag: Tag, now: Instant) -> Option<()> {
        let (pending, node) = (self.requests.get_mut(tag)?, self.set.streams[index].node);
        if !(pending.holders | pending.denying_nodes).contains(node) {
            pending.probed_nodes.insert(node);
            self.send_request(index, tag, now);
        }
        Some(())
    }

    fn expire_requests(&mut self, now: Instant) {
        let mut tallies = [None, None];
        while let Some((tag, pending)) = self.requests.pop_expired(now) {
            // Only a recent receipt proves that a quorum exists, and only with a new certificate:
            // a node without a quorum still answers the requests that are already decided,
            // and votes in flight can complete a certificate after a cut.
            let has_quorum = self.certified_at > Some(pending.submitted_at + HEDGE_TIMEOUT)
                && self.set.streams.iter().any(|stream| {
                    stream.health != Health::Failed
                        && (stream.receipt_at).is_some_and(|time| {
                            time > pending.submitted_at && now < time + HEDGE_TIMEOUT
                        })
                });
            let was_queued = pending.holders.is_empty()
                || (!pending.is_hedged && pending.sent_at > pending.submitted_at + HEDGE_TIMEOUT);
            let error = if let Some(refusal) = pending.find_refusal() {
                refusal
            } else if has_quorum && was_queued {
                Error::Overloaded("no node had capacity for the request before its deadline".into())
            } else {
                (tallies[usize::from(has_quorum)]
                    .get_or_insert_with(|| self.set.collect_failures(has_quorum)))
                .build_error()
            };
            self.commands.push(Command::Fail(tag, error));
        }
    }
}
