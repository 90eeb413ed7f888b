//! The unanswered requests, timers and flow control of one connection.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use curlew_types::{Author, WireRequest};
use tokio::time::Instant;

use super::Tag;
use super::timeouts::{HEDGE_TIMEOUT, OVERLOAD_PAUSE, SWEEP_INTERVAL, compute_size_delay};

/// The credit before a node's first response: 100 requests of one update.
pub const INITIAL_CREDIT: usize = 1100;

/// One transmission of a request.
pub struct Attempt {
    pub request: WireRequest,
    pub sent_at: Instant,
    /// No node got the request earlier, so its latency is that of a whole commit.
    pub is_first: bool,
    /// A proof has arrived, and is being verified.
    pub has_proof: bool,
    /// The request has been sent again without `deadline_unix_us`.
    pub is_repeated: bool,
}

impl Attempt {
    fn compute_start(&self) -> Instant {
        self.sent_at + compute_size_delay(&self.request)
    }
}

/// An operator's limit after the answer `overloaded`.
struct Window {
    max_cost: usize,
    paused_until: Instant,
}

pub struct StreamState {
    attempts: HashMap<Tag, Attempt>,
    /// The keys of `attempts`, by the start of their timers.
    timers: BTreeSet<(Instant, Tag)>,
    operator_costs: HashMap<Author, usize>,
    windows: HashMap<Author, Window>,
    /// Another node has committed a request from the first time. So this node must answer all
    /// attempts up to that one by the second time.
    loss_timer: Option<(Instant, Instant)>,
    /// No timer starts earlier: the end of the handshakes, or an estimate of it.
    ready_at: Instant,
    pub opened_at: Instant,
    pub used_at: Instant,
    pub round_trip: Duration,
    pub credit: usize,
    pub is_draining: bool,
}

impl StreamState {
    pub fn new(max_round_trip: Duration, now: Instant) -> Self {
        Self {
            attempts: HashMap::new(),
            timers: BTreeSet::new(),
            operator_costs: HashMap::new(),
            windows: HashMap::new(),
            loss_timer: None,
            ready_at: now + 2 * max_round_trip,
            opened_at: now,
            used_at: now,
            round_trip: max_round_trip,
            credit: INITIAL_CREDIT,
            is_draining: false,
        }
    }

    /// The handshakes take two round trips.
    pub fn record_connection(&mut self, now: Instant) {
        self.round_trip = self.round_trip.min((now - self.opened_at) / 2);
        self.ready_at = now;
    }

    pub fn get_operator_cost(&self, operator: Author) -> usize {
        self.operator_costs.get(&operator).copied().unwrap_or(0)
    }

    pub fn has_credit(&self, operator: Author, now: Instant) -> bool {
        let cost = self.get_operator_cost(operator);
        cost < self.credit.max(1)
            && (self.windows.get(&operator))
                .is_none_or(|window| now >= window.paused_until && cost < window.max_cost)
    }

    /// Limits `operator` to its cost in flight.
    pub fn shrink_window(&mut self, operator: Author, now: Instant) {
        let cost = self.get_operator_cost(operator);
        let window = Window {
            max_cost: cost.max(1),
            paused_until: now + OVERLOAD_PAUSE * u32::from(cost == 0),
        };
        self.windows.insert(operator, window);
    }

    /// A window doubles per round trip. While receipts are late it grows by a quarter, since the node
    /// refuses most of what exceeds it.
    pub fn grow_window(&mut self, committed: &WireRequest, is_late: bool) {
        if let Some(window) = self.windows.get_mut(&committed.get_author()) {
            let cost = committed.get_cost() / if is_late { 4 } else { 1 };
            window.max_cost = window.max_cost.saturating_add(cost);
        }
    }

    pub fn insert_attempt(&mut self, tag: Tag, attempt: Attempt) {
        *self
            .operator_costs
            .entry(attempt.request.get_author())
            .or_default() += attempt.request.get_cost();
        self.used_at = attempt.sent_at;
        self.timers.insert((attempt.compute_start(), tag));
        self.attempts.insert(tag, attempt);
    }

    pub fn remove_attempt(&mut self, tag: Tag) -> Option<Attempt> {
        let attempt = self.attempts.remove(&tag)?;
        self.timers.remove(&(attempt.compute_start(), tag));
        *self.operator_costs.get_mut(&attempt.request.get_author())? -= attempt.request.get_cost();
        let oldest = self.timers.first();
        (self.loss_timer).take_if(|(sent_at, _)| oldest.is_none_or(|(start, _)| start > sent_at));
        Some(attempt)
    }

    /// Returns the request for the first proof with `tag`, so a node cannot cause further verifications.
    pub fn accept_proof(&mut self, tag: Tag) -> Option<WireRequest> {
        let attempt = self.attempts.get_mut(&tag)?;
        (!std::mem::replace(&mut attempt.has_proof, true)).then(|| attempt.request.clone())
    }

    /// Returns the request only once per attempt, so a node cannot cause further transmissions.
    pub fn repeat_attempt(&mut self, tag: Tag) -> Option<WireRequest> {
        let attempt = self.attempts.get_mut(&tag)?;
        (!std::mem::replace(&mut attempt.is_repeated, true)).then(|| attempt.request.clone())
    }

    pub fn list_tags(&self) -> Vec<Tag> {
        self.timers.iter().map(|&(_, tag)| tag).collect()
    }

    fn add_timeout(&self, start: Instant) -> Instant {
        start.max(self.ready_at) + HEDGE_TIMEOUT + self.round_trip
    }

    /// Returns the time from which `attempt` is late.
    pub fn compute_timeout(&self, attempt: &Attempt) -> Instant {
        self.add_timeout(attempt.compute_start())
    }

    /// Returns the attempt that is late first, and that time.
    pub fn get_first_timeout(&self) -> Option<(Instant, Tag)> {
        (self.timers.first()).map(|&(start, tag)| (self.add_timeout(start), tag))
    }

    /// Records that another node has committed the request of `attempt`, whose first transmission was
    /// at `first_sent_at`. This node must then answer what it got earlier.
    pub fn start_loss_timer(
        &mut self,
        tag: Tag,
        attempt: &Attempt,
        first_sent_at: Option<Instant>,
        now: Instant,
    ) {
        let own = (self.attempts.get(&tag)).filter(|own| own.sent_at <= attempt.sent_at);
        if let Some(sent_at) = own.map(Attempt::compute_start).or(first_sent_at)
            && self
                .timers
                .first()
                .is_some_and(|(start, _)| *start <= sent_at)
        {
            (self.loss_timer).get_or_insert((sent_at, now + self.round_trip + SWEEP_INTERVAL));
        }
    }

    /// Whether a request is late here although the cluster is not stalled.
    pub fn has_lost_request(&self, now: Instant) -> bool {
        self.loss_timer.is_some_and(|(_, due_at)| now >= due_at)
            && (self.get_first_timeout()).is_some_and(|(time, _)| now >= time)
    }
}
