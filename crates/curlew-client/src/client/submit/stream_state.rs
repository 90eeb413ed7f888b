//! The unanswered requests and the credit of one stream.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use curlew_types::{Author, DELTA, WireRequest};
use tokio::time::Instant;

use super::Tag;
use super::timeouts::{FAILOVER_TIMEOUT, compute_size_delay};

/// The credit before a node's first response: 100 requests of one update.
pub const INITIAL_CREDIT: usize = 1100;

/// One transmission of a request.
pub struct Attempt {
    pub request: WireRequest,
    pub sent_at: Instant,
    /// No node got the request earlier, so its latency is a valid sample.
    pub is_first: bool,
    /// The request also went to another node, and does not depend on this one.
    pub is_copy: bool,
    /// A proof has arrived, and is being verified.
    pub has_proof: bool,
}

impl Attempt {
    fn compute_start(&self) -> Instant {
        self.sent_at + compute_size_delay(&self.request)
    }
}

pub struct StreamState {
    attempts: HashMap<Tag, Attempt>,
    /// The keys of `attempts`, by the start of their timers.
    timers: BTreeSet<(Instant, Tag)>,
    operator_costs: HashMap<Author, usize>,
    /// The end of an operator's pause after a refusal, and its cost in flight at the refusal.
    pauses: HashMap<Author, (Instant, usize)>,
    /// No timer starts earlier.
    pub ready_at: Instant,
    pub used_at: Instant,
    /// The duration of the handshakes, which is about two round trips.
    pub connect_time: Option<Duration>,
    pub credit: usize,
    /// Other nodes have taken over all of `attempts`. The stream is not used until it has answered them.
    pub is_abandoned: bool,
    pub is_draining: bool,
}

impl StreamState {
    pub fn new(now: Instant) -> Self {
        Self {
            attempts: HashMap::new(),
            timers: BTreeSet::new(),
            operator_costs: HashMap::new(),
            pauses: HashMap::new(),
            ready_at: now,
            used_at: now,
            connect_time: None,
            credit: INITIAL_CREDIT,
            is_abandoned: false,
            is_draining: false,
        }
    }

    pub fn get_operator_cost(&self, operator: Author) -> usize {
        self.operator_costs.get(&operator).copied().unwrap_or(0)
    }

    /// After a pause, an operator's limit starts at the cost that was refused, and doubles every Δ/2.
    pub fn has_credit(&self, operator: Author, now: Instant) -> bool {
        let cost = self.get_operator_cost(operator);
        cost < self.credit.max(1)
            && self
                .pauses
                .get(&operator)
                .is_none_or(|&(ends_at, refused_cost)| {
                    let step_count = (now - ends_at).div_duration_f32(DELTA / 2) as u32;
                    now >= ends_at && cost.unbounded_shr(step_count) < refused_cost
                })
    }

    /// Pauses the operator of the removed `attempt`: longer if the node has admitted nothing from it.
    pub fn record_refusal(&mut self, attempt: &Attempt, now: Instant) {
        let operator = attempt.request.get_author();
        let cost = self.get_operator_cost(operator);
        let ends_at = now + if cost > 0 { DELTA } else { FAILOVER_TIMEOUT };
        self.pauses
            .insert(operator, (ends_at, cost + attempt.request.get_cost()));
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

    /// Also returns the start of the attempt's timer.
    pub fn remove_attempt(&mut self, tag: Tag) -> Option<(Attempt, Instant)> {
        let attempt = self.attempts.remove(&tag)?;
        let start = attempt.compute_start();
        self.timers.remove(&(start, tag));
        *self.operator_costs.get_mut(&attempt.request.get_author())? -= attempt.request.get_cost();
        self.is_abandoned &= !self.attempts.is_empty();
        Some((attempt, start.max(self.ready_at)))
    }

    /// Returns the request for the first proof with `tag`, so a node cannot cause further verifications.
    pub fn accept_proof(&mut self, tag: Tag) -> Option<WireRequest> {
        let attempt = self.attempts.get_mut(&tag)?;
        (!std::mem::replace(&mut attempt.has_proof, true)).then(|| attempt.request.clone())
    }

    pub fn list_tags(&self) -> Vec<Tag> {
        self.timers.iter().map(|&(_, tag)| tag).collect()
    }

    /// Returns the start of the oldest timer.
    pub fn find_oldest_start(&self, includes_copies: bool) -> Option<Instant> {
        let oldest = self
            .timers
            .iter()
            .find(|(_, tag)| includes_copies || !self.attempts[tag].is_copy);
        oldest.map(|&(start, _)| start.max(self.ready_at))
    }
}
