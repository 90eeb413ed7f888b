//! The unanswered requests and the flow control of one connection.

use std::collections::VecDeque;

use curlew_types::{Author, WireRequest};
use foldhash::HashMap;
use tokio::time::Instant;

use super::Tag;
use super::timeouts::{OVERLOAD_PAUSE, SILENCE_TIMEOUT};

/// The credit before a node's first response: 100 requests of one update.
const INITIAL_CREDIT: usize = 1100;

/// One transmission of a request.
pub struct Attempt {
    pub request: WireRequest,
    pub sent_at: Instant,
    /// Its timers start here, which allows for the handshakes and its size.
    pub started_at: Instant,
    /// No other node held the request, so its latency is that of a whole commit.
    pub is_first: bool,
    /// The request no longer waits for this answer.
    pub is_lost: bool,
    /// A proof has arrived, and is being verified.
    pub has_proof: bool,
    /// The request has been sent again without `deadline_unix_us`.
    pub is_repeated: bool,
}

#[derive(Default)]
struct Operator {
    /// Of its unanswered requests.
    cost: usize,
    /// After the answer `overloaded`: the limit on `cost`, and the end of a pause.
    window: Option<(usize, Instant)>,
}

#[derive(Default)]
pub struct StreamState {
    pub attempts: HashMap<Tag, Attempt>,
    /// The `sent_at` and tag of each attempt, in that order. Only the first is surely unanswered.
    send_order: VecDeque<(Instant, Tag)>,
    /// The start of the oldest attempt's timers.
    pub oldest_start: Option<Instant>,
    /// The size of the attempts' requests.
    pub byte_count: usize,
    operators: HashMap<Author, Operator>,
    /// A request from the first time has committed on another stream. So this node must answer all
    /// attempts up to that one by the second time.
    loss_timer: Option<(Instant, Instant)>,
    pub credit: Option<usize>,
    pub is_draining: bool,
    pub responded_at: Option<Instant>,
}

impl StreamState {
    pub fn get_operator_cost(&self, operator: Author) -> usize {
        self.operators.get(&operator).map_or(0, |state| state.cost)
    }

    pub fn has_credit(&self, operator: Author, now: Instant) -> bool {
        !self.is_draining
            && self.operators.get(&operator).is_none_or(|state| {
                state.cost < self.credit.unwrap_or(INITIAL_CREDIT).max(1)
                    && (state.window).is_none_or(|(limit, end)| state.cost < limit && now >= end)
            })
    }

    pub fn is_responsive(&self, now: Instant) -> bool {
        (self.responded_at).is_some_and(|time| now < time + SILENCE_TIMEOUT)
    }

    /// Limits `operator` to its cost in flight, or pauses it if that is 0.
    pub fn shrink_window(&mut self, operator: Author, now: Instant) {
        let state = self.operators.entry(operator).or_default();
        let pause = OVERLOAD_PAUSE * u32::from(state.cost == 0);
        state.window = Some((state.cost.max(1), now + pause));
    }

    pub fn limit_window(&mut self, operator: Author, cost: usize, now: Instant) {
        self.operators.entry(operator).or_default().window = Some((cost.max(1), now));
    }

    /// A window doubles per round trip, and ends after `OVERLOAD_PAUSE` without a refusal. While
    /// receipts are late it grows by a quarter, since the node refuses most of what exceeds it.
    pub fn grow_window(&mut self, committed: &WireRequest, is_late: bool, now: Instant) {
        let window = &mut self
            .operators
            .entry(committed.get_author())
            .or_default()
            .window;
        window.take_if(|(_, end)| !is_late && now >= *end + OVERLOAD_PAUSE);
        if let Some((limit, _)) = window {
            *limit += committed.get_cost() / if is_late { 4 } else { 1 };
        }
    }

    pub fn insert_attempt(&mut self, tag: Tag, attempt: Attempt) {
        let request = &attempt.request;
        self.operators.entry(request.get_author()).or_default().cost += request.get_cost();
        self.byte_count += request.get_bytes().len();
        self.send_order.push_back((attempt.sent_at, tag));
        self.oldest_start.get_or_insert(attempt.started_at);
        self.attempts.insert(tag, attempt);
    }

    pub fn remove_attempt(&mut self, tag: Tag) -> Option<Attempt> {
        let attempt = self.attempts.remove(&tag)?;
        self.operators.get_mut(&attempt.request.get_author())?.cost -= attempt.request.get_cost();
        self.byte_count -= attempt.request.get_bytes().len();
        let is_answered = |(sent_at, tag): &mut (Instant, Tag)| {
            (self.attempts.get(tag)).is_none_or(|attempt| attempt.sent_at != *sent_at)
        };
        while self.send_order.pop_front_if(is_answered).is_some() {}
        let oldest = self.send_order.front();
        self.oldest_start = oldest.map(|(_, tag)| self.attempts[tag].started_at);
        (self.loss_timer).take_if(|(until, _)| oldest.is_none_or(|(sent_at, _)| sent_at > until));
        Some(attempt)
    }

    /// Returns the tags of the attempts, the oldest first. A tag may be repeated or answered.
    pub fn list_tags(&self) -> Vec<Tag> {
        self.send_order.iter().map(|&(_, tag)| tag).collect()
    }

    /// Expects the answers to all attempts up to `sent_until` by `due_at`.
    pub fn start_loss_timer(&mut self, sent_until: Instant, due_at: Instant) {
        if (self.send_order.front()).is_some_and(|(sent_at, _)| *sent_at <= sent_until) {
            self.loss_timer.get_or_insert((sent_until, due_at));
        }
    }

    pub fn take_expired_loss_timer(&mut self, now: Instant) -> bool {
        (self.loss_timer.take_if(|(_, due_at)| now >= *due_at)).is_some()
    }
}
