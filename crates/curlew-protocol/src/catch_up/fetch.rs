//! Repeats one query among the members of this node's region until an answer is verified.

use std::time::Duration;

use curlew_types::{Hash, NodeIndex, NodeSet};

use super::payload::PayloadError;
use super::step::{Call, Origin, REGION_REPLY_TIMEOUT, Step};
use super::{Answer, Query, Refusal, Reply};

/// A `Query::Delta` first goes to this many region peers that may answer only from their own view.
const DIRECT_ATTEMPT_COUNT: u32 = 2;
/// After this many failures a node uses its own relay, and waits between attempts.
const SHARED_ATTEMPT_COUNT: u32 = 6;
/// Doubles with each further failure.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(800);

#[derive(Clone, Copy)]
enum State {
    Idle {
        retry_at: Duration,
    },
    InFlight(Call),
    /// The job that verifies the answer has the call's id.
    Verifying(Call, Origin),
}

pub(super) struct Fetch {
    pub query: Query,
    /// The number of `Refusal::NotRetained` replies. A few can be lies.
    pub not_retained_count: u32,
    /// The time from the last request to its answer.
    pub latency: Duration,
    /// Selects the member that relays the query.
    owner_key: Hash,
    /// The members whose relay has failed this query.
    failed_owners: NodeSet,
    failed_direct: NodeSet,
    is_direct: bool,
    failure_count: u32,
    timeout_count: u8,
    state: State,
}

impl Fetch {
    pub fn new(query: Query) -> Self {
        Self::with_owner_key(query.compute_hash(), query)
    }

    pub fn with_owner_key(owner_key: Hash, query: Query) -> Self {
        Self {
            query,
            not_retained_count: 0,
            latency: Duration::ZERO,
            owner_key,
            failed_owners: NodeSet::default(),
            failed_direct: NodeSet::default(),
            is_direct: false,
            failure_count: 0,
            timeout_count: 0,
            state: State::Idle {
                retry_at: Duration::ZERO,
            },
        }
    }

    /// Whether the next attempt may use another member's relay.
    pub fn is_shared(&self) -> bool {
        self.failure_count < SHARED_ATTEMPT_COUNT
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle { .. })
    }

    /// The origin of the answer that job `id` verifies, if that job belongs to this fetch.
    pub fn get_origin(&self, id: u64) -> Option<Origin> {
        match self.state {
            State::Verifying(call, origin) if call.id == id => Some(origin),
            _ => None,
        }
    }

    /// Sends the query when an attempt is due.
    pub fn poll(&mut self, step: &mut Step) {
        let (context, now) = (step.context, step.context.now);
        if let State::InFlight(call) = self.state {
            if call.peer != step.sources.node && !context.peers.contains(call.peer) {
                self.record_failure(call, now);
            } else if now >= call.deadline {
                self.timeout_count = self.timeout_count.saturating_add(1);
                step.sources.penalize_peer(call.peer, &self.query, now);
                self.record_failure(call, now);
            }
        }
        if !matches!(self.state, State::Idle { retry_at } if now >= retry_at) {
            return;
        }
        let direct_peer = (matches!(self.query, Query::Delta { .. })
            && self.failure_count < DIRECT_ATTEMPT_COUNT)
            .then(|| {
                step.sources
                    .select_member(context, &self.query, self.failed_direct)
            })
            .flatten();
        self.is_direct = direct_peer.is_some();
        let excluded = if self.is_shared() {
            self.failed_owners
        } else {
            step.sources.region
        };
        let peer = direct_peer
            .unwrap_or_else(|| step.sources.select_owner(context, self.owner_key, excluded));
        // One timeout is more likely a silent source than a slow link.
        let timeout_exponent = self.timeout_count.saturating_sub(1);
        self.state = State::InFlight(step.send_request(
            peer,
            &self.query,
            !self.is_direct,
            timeout_exponent,
        ));
    }

    /// Returns the answer, if `reply` is the awaited one. The caller verifies it in a job with `id`.
    pub fn handle_reply(
        &mut self,
        step: &mut Step,
        from: NodeIndex,
        id: u64,
        reply: &Reply,
    ) -> Option<Box<Answer>> {
        let State::InFlight(call) = &mut self.state else {
            return None;
        };
        if (call.peer, call.id) != (from, id) {
            return None;
        }
        call.extend_deadline();
        let (call, now) = (*call, step.context.now);
        self.latency = now.saturating_sub(call.sent_at);
        match reply {
            Reply::Pending => None,
            Reply::Refused(refusal) => {
                self.not_retained_count += u32::from(*refusal == Refusal::NotRetained);
                self.timeout_count = self
                    .timeout_count
                    .saturating_add((*refusal == Refusal::TimedOut).into());
                if self.is_direct && self.latency > REGION_REPLY_TIMEOUT {
                    step.sources.penalize_peer(from, &self.query, now);
                }
                step.sources.demote_peer(from, &self.query);
                self.record_failure(call, now);
                None
            }
            Reply::Answer(answer) => {
                let origin = match answer.relayed_from {
                    Some(peer) if from == step.sources.node => Origin {
                        peer,
                        is_author: true,
                    },
                    relayed_from => Origin {
                        peer: from,
                        is_author: relayed_from.is_none(),
                    },
                };
                self.state = State::Verifying(call, origin);
                step.received_bytes += answer.payload.len();
                Some(answer.clone())
            }
        }
    }

    /// Blames the origin of the answer under verification, and schedules another attempt.
    pub fn reject_answer(&mut self, step: &mut Step, error: &PayloadError) {
        if let State::Verifying(call, origin) = self.state {
            // Skipping an owner for the lie of its source would move all its keys to other members.
            if origin.is_author || self.is_direct {
                step.blame_origin(origin, &self.query, error);
            }
            self.record_failure(call, step.context.now);
        }
    }

    fn record_failure(&mut self, call: Call, now: Duration) {
        let failed = if self.is_direct {
            &mut self.failed_direct
        } else {
            &mut self.failed_owners
        };
        failed.insert(call.peer);
        self.failure_count = self.failure_count.saturating_add(1);
        let delay = (self.failure_count.checked_sub(SHARED_ATTEMPT_COUNT))
            .map_or(Duration::ZERO, |exponent| {
                MAX_RETRY_DELAY.min(MIN_RETRY_DELAY * 2u32.saturating_pow(exponent))
            });
        self.state = State::Idle {
            retry_at: now + delay,
        };
    }
}
