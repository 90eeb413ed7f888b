//! A client's streams: their nodes, their rank, and the rate at which they connect.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_scheduling::PeerSelector;
use curlew_types::{Author, DELTA, NodeIndex, RegionIndex};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use tokio::time::Instant;

use super::Tag;
use super::requests::PendingRequest;
use super::stream_state::{Attempt, StreamState};
use super::timeouts::{
    CONNECT_INTERVAL, FIRST_CONNECT_INTERVAL, HEDGE_TIMEOUT, HISTORY_INTERVAL, MIN_COMMIT_LATENCY,
    PROMISED_LATENCY, SWEEP_INTERVAL,
};
use crate::Connector;
use crate::client::placement::{MAX_CONNECTION_COUNT, estimate_round_trip, take_next_node};
use crate::failure::{FailureKind, FailureTally, NodeFailure};

/// A request of this cost takes a lane, so a more distant node adds little to its latency.
const MIN_STRIPED_COST: usize = 1000;
/// A stream takes about this many more unanswered bytes of large requests than the others.
const STRIPE_BYTES: usize = 1 << 20;

/// Stays the same when the stream moves to another node.
pub type StreamIndex = usize;

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    /// It connects at its first use.
    Unused,
    Connecting,
    Open,
    /// It waits for its turn to connect.
    Closed,
}

pub struct Stream {
    pub node: NodeIndex,
    pub phase: Phase,
    pub state: StreamState,
    pub opened_at: Instant,
    pub probed_at: Instant,
    pub receipt_at: Instant,
    /// The last late receipt for a request that no other node had, unless a timely one followed.
    pub forwarded_at: Option<Instant>,
    /// When the newest request was sent that has a receipt from this stream.
    pub proven_sent_at: Instant,
    /// When the stream was last demoted, or began to fail.
    pub failed_at: Instant,
    /// The last failure and its node, unless a receipt followed it.
    pub failure: Option<(NodeIndex, NodeFailure)>,
}

impl Stream {
    /// Such a stream may be slow, but a slow cluster explains that.
    pub fn is_forwarding(&self, now: Instant) -> bool {
        (self.forwarded_at).is_some_and(|time| now < time + 2 * HEDGE_TIMEOUT)
    }
}

pub struct StreamSet {
    pub connector: Connector,
    pub streams: Vec<Stream>,
    /// Its peers are the streams, and its times are relative to `started_at`.
    pub selector: PeerSelector,
    pub started_at: Instant,
    /// The nodes without a stream. The initial order is random, which spreads clients evenly.
    unused_nodes: VecDeque<NodeIndex>,
    next_connect_at: Instant,
    /// When the best stream was demoted, unless a later request has committed.
    pub searching_since: Option<Instant>,
    rng: SmallRng,
}

impl StreamSet {
    pub fn new(connector: Connector, rng: &mut impl Rng, now: Instant) -> Self {
        let mut set = Self {
            connector,
            streams: Vec::new(),
            selector: PeerSelector::new([Duration::ZERO], HEDGE_TIMEOUT),
            started_at: now,
            unused_nodes: VecDeque::new(),
            next_connect_at: now + CONNECT_INTERVAL,
            searching_since: None,
            rng: SmallRng::from_rng(rng),
        };
        set.assign_nodes(&[], now);
        set
    }

    /// Gives each stream a node of the connector's epoch: that in `kept_nodes`, or else a new one.
    pub fn assign_nodes(&mut self, kept_nodes: &[Option<NodeIndex>], now: Instant) {
        let all_nodes = self.connector.get_nodes();
        let stream_count = all_nodes.len().min(MAX_CONNECTION_COUNT);
        let mut used_nodes = Vec::from_iter(kept_nodes.iter().flatten().copied());
        self.unused_nodes = (all_nodes.iter().filter(|node| !used_nodes.contains(node))).collect();
        self.unused_nodes.make_contiguous().shuffle(&mut self.rng);
        let has_same_count = self.streams.len() == stream_count;
        self.streams.truncate(stream_count);
        for index in 0..stream_count {
            let node = kept_nodes.get(index).copied().flatten().unwrap_or_else(|| {
                let node =
                    take_next_node(&self.connector, index, &used_nodes, &mut self.unused_nodes);
                used_nodes.push(node);
                node
            });
            match self.streams.get_mut(index) {
                Some(stream) => stream.node = node,
                None => self.streams.push(Stream {
                    node,
                    phase: Phase::Unused,
                    state: StreamState::default(),
                    opened_at: now,
                    probed_at: now,
                    receipt_at: now,
                    forwarded_at: None,
                    proven_sent_at: now,
                    failed_at: now,
                    failure: None,
                }),
            }
        }
        if !has_same_count {
            let estimate = |stream: &Stream| estimate_round_trip(&self.connector, stream.node);
            self.selector = PeerSelector::new(self.streams.iter().map(estimate), HEDGE_TIMEOUT);
        }
    }

    pub fn get_region(&self, index: StreamIndex) -> RegionIndex {
        (self.connector.get_cluster()).get_region(self.streams[index].node)
    }

    /// Returns the time from which the stream's oldest unanswered request is late.
    pub fn get_timeout(&self, index: StreamIndex, now: Instant) -> Option<Instant> {
        Some(
            self.streams[index].state.oldest_start?
                + self
                    .selector
                    .get_hedge_timeout(index, now - self.started_at),
        )
    }

    pub fn is_late(&self, index: StreamIndex, now: Instant) -> bool {
        self.get_timeout(index, now).is_some_and(|time| now >= time)
    }

    /// Whether the stream has just begun to connect, and has no credit from its node yet.
    pub fn is_starting(&self, index: StreamIndex, now: Instant) -> bool {
        let stream = &self.streams[index];
        matches!(stream.phase, Phase::Connecting | Phase::Open)
            && stream.state.credit.is_none()
            && now < stream.opened_at + DELTA
    }

    /// Whether the stream can take a request of `operator`. Those with `is_limited`
    /// go one at a time to a node whose last answer was no receipt.
    pub fn may_send(
        &self,
        index: StreamIndex,
        operator: Author,
        is_limited: bool,
        now: Instant,
    ) -> bool {
        let stream = &self.streams[index];
        let is_committing = stream.failure.is_none() && stream.receipt_at > stream.opened_at;
        stream.phase != Phase::Closed
            && stream.state.has_credit(operator, now)
            && (!is_limited || is_committing || stream.state.get_operator_cost(operator) == 0)
    }

    pub fn is_overloaded(&self, index: StreamIndex) -> bool {
        (self.streams[index].failure.as_ref())
            .is_some_and(|(_, failure)| failure.kind == FailureKind::Overloaded)
    }

    pub fn is_holding(&self, tag: Tag) -> bool {
        (self.streams.iter()).any(|stream| stream.state.attempts.contains_key(&tag))
    }

    /// Returns the best eligible stream for a request of `cost`. One node's lane and links carry only
    /// a few MiB at a time, so large requests fill the streams in turn.
    pub fn find_best(
        &self,
        cost: usize,
        is_eligible: impl Fn(StreamIndex) -> bool,
    ) -> Option<StreamIndex> {
        if cost < MIN_STRIPED_COST {
            return self.selector.find_best(is_eligible);
        }
        let streams = self.selector.rank_peers().into_iter();
        (streams.filter(|&index| !self.selector.is_failing(index) && is_eligible(index)))
            .min_by_key(|&index| self.streams[index].state.byte_count / STRIPE_BYTES)
    }

    /// Returns one bit for each stream whose node has responded recently.
    pub fn find_responsive_streams(&self, now: Instant) -> u16 {
        let get_bit =
            |(index, stream): (_, &Stream)| u16::from(stream.state.is_responsive(now)) << index;
        self.streams.iter().enumerate().map(get_bit).sum()
    }

    /// Returns the stream that the next request should probe, since it may be faster than the best.
    pub fn select_challenger(&mut self, operator: Author, now: Instant) -> Option<StreamIndex> {
        let is_eligible = |index: usize| {
            let stream = &self.streams[index];
            stream.phase == Phase::Open
                && stream.state.attempts.is_empty()
                && stream.state.has_credit(operator, now)
        };
        (self.selector).select_probe(is_eligible, now - self.started_at)
    }

    /// Takes turns among the open streams that are not late. Nearer ones get more turns.
    pub fn select_next_probed(
        &mut self,
        operator: Author,
        now: Instant,
        is_eligible: impl Fn(&Self, StreamIndex) -> bool,
    ) -> Option<StreamIndex> {
        let index = (0..self.streams.len())
            .filter(|&index| self.streams[index].phase == Phase::Open && !self.is_late(index, now))
            .filter(|&index| self.may_send(index, operator, false, now) && is_eligible(self, index))
            .min_by_key(|&index| {
                self.streams[index].probed_at + 10 * self.selector.get_round_trip(index)
            })?;
        self.streams[index].probed_at = now;
        Some(index)
    }

    /// Whether the stream's node has capacity for a request that another node may still get decided.
    pub fn is_uncongested(&self, index: StreamIndex, now: Instant) -> bool {
        !self.is_late(index, now) && !self.is_overloaded(index)
    }

    /// Returns whether the receipt is late. `pending` is the request that it ends, if it is the first.
    pub fn record_receipt(
        &mut self,
        index: StreamIndex,
        attempt: &Attempt,
        is_applied: bool,
        pending: Option<&PendingRequest>,
        now: Instant,
    ) -> bool {
        let has_won = pending.is_some();
        let (stream, selector) = (&mut self.streams[index], &mut self.selector);
        let latency = now - attempt.started_at;
        let is_late = latency > HEDGE_TIMEOUT + selector.get_round_trip(index);
        (stream.receipt_at, stream.failure) = (now, None);
        stream.state.grow_window(&attempt.request, is_late, now);
        // The answer to a copy shows that a failing node works, but not how fast it is.
        let is_sample = attempt.is_first || (has_won && !selector.is_failing(index));
        if is_sample && is_applied && attempt.sent_at >= stream.failed_at {
            // Karn's rule: a node that forwards nothing still answers once a copy has committed.
            let hedged_at = pending.map_or(Some(attempt.sent_at), |pending| pending.hedged_at);
            if attempt.is_first && hedged_at.is_some_and(|time| now >= time + MIN_COMMIT_LATENCY) {
                selector.record_peer_latency(index, latency, now - self.started_at);
            } else {
                selector.record_latency(index, latency, now - self.started_at);
            }
            self.searching_since
                .take_if(|time| attempt.sent_at >= *time);
        }
        if selector.is_failing(index) && !stream.state.is_draining {
            match selector.are_all_failing() {
                true if has_won => self.clear_failures(now),
                false if !self.is_late(index, now) => self.selector.clear_failure(index),
                _ => {}
            }
        }
        is_late
    }

    pub fn record_refusal(
        &mut self,
        index: StreamIndex,
        attempt: &Attempt,
        failure: &NodeFailure,
        now: Instant,
    ) {
        let is_overloaded = failure.kind == FailureKind::Overloaded;
        if now >= attempt.started_at + SWEEP_INTERVAL {
            // An honest node may take that long to find that it is overloaded.
            self.record_delay(index, !is_overloaded, now);
        }
        let (stream, operator) = (&mut self.streams[index], attempt.request.get_author());
        if is_overloaded {
            stream.failure = Some((stream.node, failure.clone()));
            stream.state.shrink_window(operator, now);
        } else if !failure.is_denial() {
            self.record_failure(index, failure.clone(), now);
        } else if self.selector.are_all_failing() {
            // The node judges requests again, even if it admits none.
            self.clear_failures(now);
        }
    }

    /// Stream `winner` has committed `attempt`, so the others must answer their earlier attempts of
    /// that request. If it `is_whole_commit`, the cluster works, and that holds for all requests.
    pub fn start_loss_timers(
        &mut self,
        winner: StreamIndex,
        tag: Tag,
        attempt: &Attempt,
        is_whole_commit: bool,
        now: Instant,
    ) {
        for (index, stream) in self.streams.iter_mut().enumerate() {
            if index != winner && !stream.state.attempts.is_empty() {
                let own_sent_at = (stream.state.attempts.get(&tag)).map(|own| own.sent_at);
                let sent_until = (is_whole_commit.then_some(attempt.sent_at))
                    .or(own_sent_at.filter(|time| *time <= attempt.sent_at));
                if let Some(sent_until) = sent_until {
                    let round_trips =
                        [index, winner].map(|index| self.selector.get_round_trip(index));
                    // The latency of a slow cluster varies more.
                    let margin =
                        (now - attempt.started_at).saturating_sub(HEDGE_TIMEOUT + round_trips[1]);
                    if !margin.is_zero() && stream.is_forwarding(now) {
                        continue;
                    }
                    let due_at = now
                        + round_trips[0].saturating_sub(round_trips[1])
                        + margin
                        + SWEEP_INTERVAL;
                    stream.state.start_loss_timer(sent_until, due_at);
                }
            }
        }
    }

    pub fn record_failure(&mut self, index: StreamIndex, failure: NodeFailure, now: Instant) {
        let stream = &mut self.streams[index];
        if !self.selector.is_failing(index) || stream.failed_at < stream.opened_at {
            stream.failed_at = now;
        }
        stream.failure = Some((stream.node, failure));
        self.selector.record_failure(index);
    }

    /// The stream has delayed requests. A region often fails as a whole, so its other streams are
    /// demoted too.
    pub fn record_delay(&mut self, index: StreamIndex, is_proven: bool, now: Instant) {
        if !self.selector.is_failing(index) {
            self.streams[index].failed_at = now;
            if self.selector.find_best(|_| true) == Some(index) {
                self.searching_since = Some(now);
            }
            let is_neighbor =
                |&other: &usize| other != index && self.get_region(other) == self.get_region(index);
            let neighbors = Vec::from_iter((0..self.streams.len()).filter(is_neighbor));
            (self.selector).record_delay(index, neighbors, is_proven, now - self.started_at);
        }
    }

    /// Ends an outage, which explains the failures of all streams.
    fn clear_failures(&mut self, now: Instant) {
        crate::zz::count(7);
        self.selector.reset_backoffs(now - self.started_at);
        for (index, stream) in self.streams.iter().enumerate() {
            if stream.phase == Phase::Open {
                self.selector.clear_failure(index);
            }
        }
    }

    /// Returns the stream that connects next, and when: an unused or closed one, or one whose node
    /// fails. In an outage that is the search for a node with a quorum.
    pub fn find_next_connection(&self, now: Instant) -> Option<(Instant, StreamIndex)> {
        let is_outage = self.selector.are_all_failing();
        let delay = HISTORY_INTERVAL * u32::from(!is_outage);
        let candidates = (self.streams.iter().enumerate()).filter_map(|(index, stream)| {
            let is_remote = || u32::from(!self.selector.get_round_trip(index).is_zero());
            let due_at = match stream.phase {
                Phase::Unused => self.started_at,
                Phase::Closed => stream.opened_at + delay * is_remote(),
                Phase::Open
                    if self.selector.is_failing(index)
                        && stream.failed_at >= stream.opened_at
                        && stream.state.attempts.is_empty() =>
                {
                    stream.failed_at + delay
                }
                _ => return None,
            };
            // The own region gets more turns.
            let turn = stream.opened_at + PROMISED_LATENCY * is_remote();
            let priority = (
                stream.phase != Phase::Unused,
                stream.phase == Phase::Open,
                turn,
            );
            Some((due_at.max(self.next_connect_at).max(now), priority, index))
        });
        candidates.min().map(|(due_at, _, index)| (due_at, index))
    }

    pub fn take_due_connection(&mut self, now: Instant) -> Option<StreamIndex> {
        let (_, index) = (now >= self.next_connect_at)
            .then(|| self.find_next_connection(now))?
            .filter(|(due_at, _)| now >= *due_at)?;
        // Random, so that the clients of a failed node do not reconnect together.
        self.next_connect_at = now
            + DELTA.mul_f64(self.rng.random())
            + match self.streams[index].phase {
                Phase::Unused => FIRST_CONNECT_INTERVAL,
                _ => CONNECT_INTERVAL,
            };
        Some(index)
    }

    /// Starts the handshakes of a stream. Unless it is unused, it moves to the next node.
    pub fn connect_stream(&mut self, index: StreamIndex, now: Instant) -> NodeIndex {
        if self.streams[index].phase != Phase::Unused {
            let mut used_nodes = Vec::from_iter(self.streams.iter().map(|stream| stream.node));
            self.unused_nodes.push_back(used_nodes.remove(index));
            self.streams[index].node =
                take_next_node(&self.connector, index, &used_nodes, &mut self.unused_nodes);
        }
        let stream = &mut self.streams[index];
        (stream.phase, stream.opened_at) = (Phase::Connecting, now);
        stream.state = StreamState::default();
        let round_trip = estimate_round_trip(&self.connector, stream.node);
        self.selector.set_round_trip(index, round_trip);
        stream.node
    }

    /// Returns the failures that explain a request without a receipt. Unless the client `has_quorum`,
    /// they show overload only if no stream has failed otherwise, since faulty nodes may claim it.
    pub fn collect_failures(&self, has_quorum: bool) -> FailureTally {
        let failures = (self.streams.iter()).filter_map(|stream| stream.failure.clone());
        let (overloads, others): (Vec<_>, Vec<_>) =
            failures.partition(|(_, failure)| failure.kind == FailureKind::Overloaded);
        let is_overloaded = others.is_empty() || (has_quorum && !overloads.is_empty());
        let mut tally = FailureTally::new(self.connector.get_trusted_count());
        for (node, failure) in if is_overloaded { overloads } else { others } {
            tally.add_failure(node, failure);
        }
        tally
    }
}
