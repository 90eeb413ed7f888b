//! Assigns requests to streams, and moves them when a stream fails. No I/O: time is an argument.

use curlew_types::{Author, DELTA, NodeIndex, NodeSet, WireRequest, verify_request};
use rand::Rng;
use tokio::time::Instant;

use super::Tag;
use super::nodes::NodeTable;
use super::primary::PrimarySelector;
use super::requests::{Denials, PendingRequests};
use super::stream_state::{Attempt, INITIAL_CREDIT, StreamState};
use super::timeouts::{FAILOVER_TIMEOUT, IDLE_TIMEOUT, SUBMIT_TIMEOUT};
use crate::client::failure::{FailureKind, FailureTally, NodeFailure};
use crate::{Connector, Error};

pub enum Command {
    Open(NodeIndex),
    Send(NodeIndex, Tag, WireRequest),
    Close(NodeIndex),
    /// The request has ended without a receipt.
    Fail(Tag, Error),
}

pub struct Dispatcher {
    requests: PendingRequests,
    nodes: NodeTable,
    selector: PrimarySelector,
    /// These nodes get a copy of the next new request.
    probes: Vec<NodeIndex>,
    next_probe_at: Instant,
    next_retry_at: Instant,
    /// No timer runs after this time unless a request is pending.
    active_until: Instant,
    receipt_at: Option<Instant>,
    /// All standbys have got a request. If no receipt arrives before this time, the cluster is stalled.
    stalled_at: Option<Instant>,
    commands: Vec<Command>,
}

impl Dispatcher {
    pub fn new(connector: Connector, rng: &mut impl Rng, now: Instant) -> Self {
        let mut nodes = NodeTable::new(connector, rng);
        Self {
            requests: PendingRequests::default(),
            selector: PrimarySelector::new(&mut nodes, now),
            nodes,
            probes: Vec::new(),
            next_probe_at: now + FAILOVER_TIMEOUT,
            next_retry_at: now,
            active_until: now,
            receipt_at: None,
            stalled_at: None,
            commands: Vec::new(),
        }
    }

    /// Whether requests are pending, and all failovers have failed.
    pub fn is_unavailable(&self) -> bool {
        self.selector.primary.is_none() && self.requests.total_cost > 0
    }

    fn is_pinned(&self) -> bool {
        self.nodes.connector.get_nodes().len() == 1
    }

    /// `tag` is greater than all earlier tags.
    pub fn submit_request(
        &mut self,
        tag: Tag,
        request: WireRequest,
        deadline: Instant,
        now: Instant,
    ) {
        self.active_until = now + 2 * IDLE_TIMEOUT;
        self.requests.insert(tag, request, deadline, now);
    }

    pub fn cancel_request(&mut self, tag: Tag) {
        self.requests.remove(tag);
    }

    pub fn handle_connection(&mut self, node: NodeIndex, now: Instant) {
        self.nodes
            .get_record(node)
            .failure
            .take_if(|(_, failure)| failure.kind == FailureKind::Unreachable);
        if let Some(stream) = self.nodes.streams.get_mut(&node) {
            stream.connect_time = Some(now - stream.ready_at);
            // Handshakes and a commit together can exceed the failover timeout.
            stream.ready_at = now;
        }
    }

    pub fn handle_credit(
        &mut self,
        node: NodeIndex,
        credit: usize,
        is_draining: bool,
        now: Instant,
    ) {
        let is_draining = is_draining && !self.is_pinned();
        let Some(stream) = self.nodes.streams.get_mut(&node) else {
            return;
        };
        if std::mem::replace(&mut stream.credit, credit) == INITIAL_CREDIT {
            self.requests.mark_all_ready();
        }
        if !is_draining || std::mem::replace(&mut stream.is_draining, true) {
            return;
        }
        // Two draining nodes suggest that their whole region stops.
        let cluster = self.nodes.connector.get_cluster();
        let peers = cluster.get_region_nodes(cluster.get_region(node)) - NodeSet::from_node(node);
        if self
            .nodes
            .streams
            .iter()
            .any(|(&peer, stream)| peers.contains(peer) && stream.is_draining)
        {
            self.nodes.get_region(node).failed_at = Some(now);
        }
        if self.selector.primary == Some(node) {
            self.selector.fail_over(&mut self.nodes, true, now);
        }
    }

    /// Returns the request that the proof with `tag` must be verified against, if one is expected.
    pub fn accept_proof(&mut self, node: NodeIndex, tag: Tag) -> Option<WireRequest> {
        self.nodes.streams.get_mut(&node)?.accept_proof(tag)
    }

    /// Ends a request with a verified receipt. Unless `is_applied`, it needed no decision.
    pub fn handle_receipt(&mut self, node: NodeIndex, tag: Tag, is_applied: bool, now: Instant) {
        let pending = self.requests.remove(tag);
        (self.receipt_at, self.stalled_at) = (Some(now), None);
        if let Some((attempt, start)) = self.remove_attempt(node, tag) {
            let record = self.nodes.get_record(node);
            (record.failure, record.receipt_at) = (None, Some(now));
            if self.nodes.is_usable(node, now) {
                self.nodes.get_region(node).failed_at = None;
            }
            let latency = (attempt.is_first && is_applied).then(|| now - start);
            let is_winner = (pending.as_ref().zip(self.selector.primary))
                .is_some_and(|(pending, primary)| pending.holders.contains(primary));
            self.selector
                .handle_receipt(&mut self.nodes, node, &attempt, latency, is_winner, now);
        }
        let denials = pending.and_then(|pending| pending.denials);
        for node in denials
            .iter()
            .flat_map(|denials| (denials.nodes - NodeSet::from_node(node)).iter())
        {
            let failure =
                NodeFailure::from_invalid_response("refused a request that another node committed");
            self.fail_node(node, failure, now);
        }
    }

    fn remove_attempt(&mut self, node: NodeIndex, tag: Tag) -> Option<(Attempt, Instant)> {
        let (attempt, start) = self.nodes.streams.get_mut(&node)?.remove_attempt(tag)?;
        if self.requests.has_queued() {
            self.requests
                .ready_operators
                .insert(attempt.request.get_author());
        }
        Some((attempt, start))
    }

    pub fn handle_refusal(
        &mut self,
        node: NodeIndex,
        tag: Tag,
        failure: &NodeFailure,
        now: Instant,
    ) {
        let Some((attempt, start)) = self.remove_attempt(node, tag) else {
            return;
        };
        // Overload makes refusals slow too, and then they must not cause copies.
        let is_overload =
            failure.kind == FailureKind::Overloaded && self.nodes.is_cluster_overloaded(now);
        let stream = self.open_stream(node, now);
        let is_delayed =
            !is_overload && now - start > DELTA + stream.connect_time.unwrap_or_default() / 2;
        let is_node_failure = failure.kind == FailureKind::Unavailable && !stream.is_draining;
        stream.record_refusal(&attempt, now);
        self.nodes.get_record(node).refused_at = Some(now);
        if !attempt.is_copy {
            self.selector.start_probing(now);
            if is_delayed {
                self.nodes.get_record(node).dropped_start = Some(start);
            }
        }
        if is_node_failure {
            self.fail_node(node, failure.clone(), now);
        } else if failure.kind == FailureKind::Overloaded {
            self.nodes.get_region(node).overloaded_at = Some(now);
            self.nodes.get_record(node).failure = Some((now, failure.clone()));
            if let Some(pending) = self.requests.get_mut(tag) {
                pending.is_retry = true;
            }
        }
        self.count_refusal(node, tag, failure, now);
        self.release_request(node, tag, is_delayed || is_node_failure, now);
    }

    /// The stream has broken, or has carried an invalid answer.
    pub fn close_stream(&mut self, node: NodeIndex, failure: NodeFailure, now: Instant) {
        self.fail_node(node, failure.clone(), now);
        let Some(stream) = self.nodes.streams.remove(&node) else {
            return;
        };
        self.commands.push(Command::Close(node));
        let record = self.nodes.get_record(node);
        record.dropped_start = stream.find_oldest_start(false).or(record.dropped_start);
        for tag in stream.list_tags() {
            self.count_refusal(node, tag, &failure, now);
        }
    }

    /// Ends the request if `failure` shows that waiting is useless.
    fn count_refusal(&mut self, node: NodeIndex, tag: Tag, failure: &NodeFailure, now: Instant) {
        let (Some(pending), connector) = (self.requests.get_mut(tag), &self.nodes.connector) else {
            return;
        };
        pending.refusing_nodes.insert(node);
        let error = match failure.kind {
            FailureKind::Overloaded => None,
            FailureKind::Unauthorized | FailureKind::Refused => {
                let own_error = pending
                    .denials
                    .is_none()
                    .then(|| find_request_error(&pending.request, connector));
                let denials = pending.denials.get_or_insert_with(|| {
                    Box::new(Denials {
                        nodes: NodeSet::default(),
                        tally: FailureTally::new(connector),
                        has_asked_quorum: false,
                    })
                });
                denials.nodes.insert(node);
                denials.tally.add_failure(node, failure.clone());
                own_error
                    .flatten()
                    .or_else(|| denials.tally.find_permanent_error())
            }
            _ => {
                pending.failed_nodes.insert(node);
                (pending.failed_nodes == connector.get_nodes())
                    .then(|| self.nodes.collect_failures(now).build_error())
            }
        };
        if let Some(error) = error {
            self.requests.remove(tag);
            self.commands.push(Command::Fail(tag, error));
        }
    }

    /// Moves all requests of `node` to other nodes.
    fn fail_node(&mut self, node: NodeIndex, failure: NodeFailure, now: Instant) {
        let is_stopped = failure.kind == FailureKind::Unreachable;
        self.nodes.get_record(node).failure = Some((now, failure));
        if self.is_pinned() {
            return;
        }
        let (mut tags, is_primary) = (Vec::new(), self.selector.primary == Some(node));
        if let Some(stream) = self
            .nodes
            .streams
            .get_mut(&node)
            .filter(|stream| !stream.is_abandoned)
        {
            tags = stream.list_tags();
            stream.is_abandoned = !tags.is_empty();
            if stream.find_oldest_start(false).is_some() {
                self.selector.start_probing(now);
            }
        }
        self.nodes.demote_node(node);
        if !is_stopped {
            self.nodes.get_region(node).failed_at = Some(now);
        }
        if is_primary {
            self.selector.fail_over(&mut self.nodes, is_stopped, now);
            self.requests.mark_all_ready();
        }
        for &tag in &tags {
            self.release_request(node, tag, true, now);
        }
        // The new primary may be faulty too. The oldest request finds a working successor meanwhile.
        if let Some(&oldest) = tags
            .iter()
            .find(|&&tag| is_primary && self.requests.get_mut(tag).is_some())
        {
            self.send_to_failover_nodes(oldest, now);
        }
    }

    /// Stops waiting for `node` to commit the request, and sends it elsewhere if no other node holds it.
    fn release_request(&mut self, node: NodeIndex, tag: Tag, is_delayed: bool, now: Instant) {
        let Some(pending) = self.requests.get_mut(tag) else {
            return;
        };
        if !pending.holders.remove(node) || !pending.holders.is_empty() {
            return;
        }
        pending.delay_count += usize::from(is_delayed);
        // A third faulty node in a row would exceed the latency promise. In a stall copies cannot help.
        let is_urgent = pending.delay_count > 1
            && pending
                .first_sent_at
                .is_some_and(|time| now >= time + self.nodes.compute_failover_timeout(now))
            && self.stalled_at.is_none_or(|time| now < time);
        let (operator, mut witnesses) = (pending.request.get_author(), Vec::new());
        let is_denied = pending
            .denials
            .as_ref()
            .is_some_and(|denials| denials.nodes.len() == 1);
        if let Some(denials) = &mut pending.denials
            && !is_denied
            && !std::mem::replace(&mut denials.has_asked_quorum, true)
        {
            // A quorum holds the f + 1 honest nodes that confirm a true refusal.
            let connector = &self.nodes.connector;
            let others = (connector.get_nodes() - denials.nodes)
                .iter()
                .filter(|&node| self.nodes.is_usable(node, now));
            witnesses.extend(others.take(connector.get_cluster().get_quorum()));
        }
        self.requests.enqueue(operator, tag);
        for node in witnesses {
            self.send_request(node, tag, true, now);
        }
        if is_denied || (is_delayed && is_urgent) {
            self.send_to_failover_nodes(tag, now);
        }
    }

    fn send_to_failover_nodes(&mut self, tag: Tag, now: Instant) {
        if let Some(primary) = self.selector.primary {
            self.stalled_at
                .get_or_insert(now + self.nodes.compute_failover_timeout(now));
            self.send_request(primary, tag, false, now);
            let nodes = self.nodes.list_failover_nodes(None, now);
            self.send_copies(tag, nodes, now);
        }
    }

    fn send_copies(&mut self, tag: Tag, nodes: Vec<NodeIndex>, now: Instant) {
        // A node that has failed the request gets no copy until all other nodes have been tried.
        let excluded = (self.requests.get_mut(tag))
            .filter(|pending| pending.recipients != self.nodes.connector.get_nodes())
            .map(|pending| pending.failed_nodes)
            .unwrap_or_default();
        for node in nodes {
            if !excluded.contains(node)
                && self.nodes.is_usable(node, now)
                && self.reserve_stream(node)
            {
                self.send_request(node, tag, true, now);
            }
        }
    }

    fn send_request(&mut self, node: NodeIndex, tag: Tag, is_copy: bool, now: Instant) {
        let Some(pending) = self.requests.get_mut(tag) else {
            return;
        };
        if pending.get_denying_nodes().contains(node) || !pending.holders.insert(node) {
            return;
        }
        pending.recipients.insert(node);
        let (request, is_first) = (
            pending.request.clone(),
            *pending.first_sent_at.get_or_insert(now) == now,
        );
        // A probe during an outage must not keep its request from the next primary.
        if self.selector.primary.is_some() {
            self.requests.dequeue(request.get_author(), tag);
        }
        let attempt = Attempt {
            request: request.clone(),
            sent_at: now,
            is_first,
            is_copy,
            has_proof: false,
        };
        self.open_stream(node, now).insert_attempt(tag, attempt);
        self.commands.push(Command::Send(node, tag, request));
    }

    fn open_stream(&mut self, node: NodeIndex, now: Instant) -> &mut StreamState {
        self.nodes.streams.entry(node).or_insert_with(|| {
            self.commands.push(Command::Open(node));
            StreamState::new(now)
        })
    }

    /// Returns the time at which [`Self::poll_commands`] is due even without an event.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let expires_at = self
            .requests
            .iter_deadlines()
            .next()
            .map(|(deadline, _)| deadline);
        let is_active = expires_at.is_some() || now < self.active_until;
        let deadlines = [
            expires_at,
            is_active.then_some(self.next_probe_at),
            self.requests.has_queued().then_some(self.next_retry_at),
            self.selector.get_deadline(),
            self.find_stream_timeout(now).map(|(time, ..)| time),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Runs the timers, and sends the queued requests that have credit.
    pub fn poll_commands(&mut self, now: Instant) -> Vec<Command> {
        self.selector.compare_nodes(&mut self.nodes, now);
        while let Some((_, node, closes)) = self
            .find_stream_timeout(now)
            .filter(|&(time, ..)| time <= now)
        {
            let failure =
                NodeFailure::new(FailureKind::Unavailable, "no receipt before the timeout");
            if closes {
                self.close_stream(node, failure, now);
            } else {
                self.fail_node(node, failure, now);
            }
        }
        self.expire_requests(now);
        if now >= self.next_probe_at {
            self.next_probe_at = now + FAILOVER_TIMEOUT;
            self.probes = self.selector.select_probes(&mut self.nodes, now);
            self.maintain_streams(now);
        }
        if now >= self.next_retry_at {
            self.next_retry_at = now + DELTA / 2;
            self.requests.mark_all_ready();
        }
        if let Some(primary) = self.selector.primary {
            let mut overflow_nodes = None;
            while let Some(operator) = self.requests.ready_operators.pop_first() {
                self.send_queued(operator, primary, &mut overflow_nodes, now);
            }
        } else if let Some((_, newest)) = { self.requests.iter_deadlines().next_back() } {
            let probes = std::mem::take(&mut self.probes);
            self.send_copies(newest, probes, now);
        }
        std::mem::take(&mut self.commands)
    }

    /// Returns the next timeout of a stream, its node, and whether it closes the stream.
    fn find_stream_timeout(&self, now: Instant) -> Option<(Instant, NodeIndex, bool)> {
        let failover_timeout = self.nodes.compute_failover_timeout(now);
        let timeouts = self.nodes.streams.iter().filter_map(|(&node, stream)| {
            let closes = stream.is_abandoned || self.is_pinned();
            // A new connection finds a heal sooner than one whose retransmissions have backed off.
            let is_home_probe =
                self.nodes.is_home(node) && stream.find_oldest_start(false).is_none();
            let timeout = match (closes, is_home_probe) {
                (false, _) => failover_timeout,
                (true, true) => SUBMIT_TIMEOUT.min(2 * failover_timeout),
                (true, false) => SUBMIT_TIMEOUT,
            };
            Some((stream.find_oldest_start(true)? + timeout, node, closes))
        });
        timeouts.min()
    }

    /// A busy client needs the credit of more nodes than a failover uses.
    fn count_extra_nodes(&self) -> usize {
        (self.requests.total_cost / INITIAL_CREDIT).min(self.requests.get_count())
    }

    /// Copies and standbys open no stream beyond this many, so a stall cannot make every client
    /// connect to every node. It allows the primary, a standby per region and one replacement: with
    /// fewer, the probes that rotate through the regions would reconnect without end.
    fn get_max_stream_count(&self) -> usize {
        self.nodes.regions.len() + 2
    }

    fn may_open_stream(&self) -> bool {
        self.nodes.streams.len() < self.get_max_stream_count() + 2 * self.count_extra_nodes()
    }

    /// Returns whether a stream to `node` exists or may be opened, if need be in place of an idle one.
    fn reserve_stream(&mut self, node: NodeIndex) -> bool {
        if self.nodes.streams.contains_key(&node) || self.may_open_stream() {
            return true;
        }
        let idle = (self.nodes.streams.iter())
            .filter(|&(&node, stream)| {
                self.selector.primary != Some(node) && stream.find_oldest_start(true).is_none()
            })
            .min_by_key(|(_, stream)| stream.used_at);
        let Some((&idle, _)) = idle else {
            return self.nodes.is_home(node);
        };
        self.nodes.streams.remove(&idle);
        self.commands.push(Command::Close(idle));
        true
    }

    fn send_queued(
        &mut self,
        operator: Author,
        primary: NodeIndex,
        overflow_nodes: &mut Option<Vec<NodeIndex>>,
        now: Instant,
    ) {
        let extra_count = self.count_extra_nodes();
        let is_stalled = self.stalled_at.is_some_and(|time| now >= time);
        while let Some((tag, pending)) = self.requests.get_first_queued(operator) {
            let excluded = pending.refusing_nodes | pending.holders | pending.get_denying_nodes();
            let is_retry = pending.is_retry || is_stalled;
            let late_at = pending
                .is_retry
                .then_some(pending.submitted_at + FAILOVER_TIMEOUT);
            let can_send = |nodes: &NodeTable, node| {
                // Retries go one at a time to a node that may be overloaded or stalled too.
                let has_credit = |stream: &StreamState| {
                    stream.has_credit(operator, now)
                        && (!is_retry
                            || stream.get_operator_cost(operator) == 0
                            || nodes.is_committing(node))
                };
                !excluded.contains(node) && nodes.streams.get(&node).is_none_or(has_credit)
            };
            // Under overload, capacity must not go to requests that expire before their receipt.
            let is_expiring = pending.delay_count == 0
                && now > pending.submitted_at + FAILOVER_TIMEOUT
                && now
                    + self
                        .nodes
                        .compute_failover_timeout(now)
                        .min(2 * FAILOVER_TIMEOUT)
                    > pending.deadline;
            if !is_expiring {
                let node = Some(primary)
                    .filter(|&node| can_send(&self.nodes, node))
                    .or_else(|| {
                        let nodes = overflow_nodes.get_or_insert_with(|| {
                            self.nodes.list_overflow_nodes(primary, extra_count, now)
                        });
                        nodes
                            .iter()
                            .copied()
                            .find(|&node| can_send(&self.nodes, node))
                    });
                let Some(node) = node else {
                    pending.refusing_nodes = NodeSet::default();
                    return;
                };
                self.send_request(node, tag, false, now);
                // Waiting for this node alone could exceed the latency promise, so a late retry stays
                // queued for the first node that commits.
                if late_at.is_some_and(|time| now + self.nodes.estimate_connect_delay(node) >= time)
                    && !self.nodes.is_committing(node)
                {
                    self.requests.enqueue(operator, tag);
                    continue;
                }
                if self
                    .requests
                    .get_mut(tag)
                    .is_some_and(|pending| pending.first_sent_at == Some(now))
                {
                    let probes = std::mem::take(&mut self.probes);
                    self.send_copies(tag, probes, now);
                }
            }
            self.requests.dequeue(operator, tag);
        }
    }

    fn expire_requests(&mut self, now: Instant) {
        let expired = self
            .requests
            .iter_deadlines()
            .take_while(|&(deadline, _)| deadline <= now);
        let (expired, mut tally): (Vec<_>, _) = (expired.collect(), None);
        for (_, tag) in expired {
            let Some(pending) = self.requests.remove(tag) else {
                continue;
            };
            // Only a recent receipt proves that a quorum exists.
            let has_quorum = self.selector.primary.is_some()
                && self.receipt_at.is_some_and(|time| {
                    time > pending.submitted_at && now < time + FAILOVER_TIMEOUT
                });
            let error = if has_quorum && pending.holders.is_empty() && pending.delay_count == 0 {
                Error::Overloaded("no node had capacity for the request before its deadline".into())
            } else {
                let tally = tally.get_or_insert_with(|| self.nodes.collect_failures(now));
                tally
                    .find_permanent_error()
                    .unwrap_or_else(|| tally.build_error())
            };
            self.commands.push(Command::Fail(tag, error));
        }
    }

    /// Opens the streams that a failover would use, since handshakes take longer than a commit.
    /// Closes other streams that are idle.
    fn maintain_streams(&mut self, now: Instant) {
        let mut needed = self.nodes.list_failover_nodes(self.selector.primary, now);
        if let Some(primary) = self.selector.primary {
            let extra_count = self.count_extra_nodes();
            needed.extend(self.nodes.list_overflow_nodes(primary, extra_count, now));
            // Few at a time, so that many clients that start together do not delay their first requests.
            for _ in 0..=extra_count {
                let Some(&node) = needed
                    .iter()
                    .find(|node| !self.nodes.streams.contains_key(node) && self.may_open_stream())
                else {
                    break;
                };
                self.open_stream(node, now);
            }
        }
        needed.extend(self.selector.primary);
        let idle_timeout = if self.nodes.streams.len() < self.get_max_stream_count() {
            IDLE_TIMEOUT
        } else {
            DELTA
        };
        let is_idle = |node: &NodeIndex, stream: &mut StreamState| {
            !needed.contains(node)
                && now >= stream.used_at + idle_timeout
                && stream.find_oldest_start(true).is_none()
        };
        self.commands.extend(
            self.nodes
                .streams
                .extract_if(.., is_idle)
                .map(|(node, _)| Command::Close(node)),
        );
    }
}

/// Validity depends on the bytes and the cluster file alone, so the client can judge it.
fn find_request_error(request: &WireRequest, connector: &Connector) -> Option<Error> {
    Some(
        match verify_request(request.clone(), connector.get_cluster()).err()? {
            // `InvalidRequest` would mean that the request had no effect.
            error @ curlew_types::Error::Expired { .. } => {
                Error::Refused(format!("{error}; its own epoch may have decided it"))
            }
            error => Error::from_invalid_request(error),
        },
    )
}
