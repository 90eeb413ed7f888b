//! Repeats one query among the members of this node's region until an answer is verified.

use std::time::Duration;

use curlew_scheduling::Backoff;
use curlew_types::{DELTA, Hash, NodeIndex, NodeSet};

use super::calls::{Calls, MAX_CALL_COUNT, REGION_REPLY_TIMEOUT};
use super::payload::PayloadError;
use super::step::{Origin, Step};
use super::{Answer, Query, Refusal, Reply};

/// A `Query::Delta` first goes to this many region peers that may answer only from their own view.
const DIRECT_ATTEMPT_COUNT: u32 = 2;
/// After this many attempts a node uses its own regional cache, and waits between attempts.
const SHARED_ATTEMPT_COUNT: u32 = 6;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(25), Duration::from_millis(800));

pub(super) struct Fetch {
    pub query: Query,
    /// The number of `Refusal::NotRetained` replies. A few can be lies.
    pub not_retained_count: u32,
    /// The latency of the last reply.
    pub latency: Duration,
    /// Selects the member that relays the query.
    owner_key: Hash,
    asked_owners: NodeSet,
    /// Every member that was allowed to relay. Unlike `asked_owners` it outlasts all open calls.
    permitted_relays: NodeSet,
    asked_directly: NodeSet,
    /// The peers that [`Self::hedge_query`] has asked.
    hedged: NodeSet,
    requested_at: Duration,
    attempt_count: u32,
    /// The peers that have been connected during all attempts.
    peers: NodeSet,
    retry_at: Duration,
    calls: Calls,
    /// The id of the job that verifies an answer, and that answer's origin.
    verifying: Option<(u64, Origin)>,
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
            asked_owners: NodeSet::default(),
            permitted_relays: NodeSet::default(),
            asked_directly: NodeSet::default(),
            hedged: NodeSet::default(),
            requested_at: Duration::ZERO,
            attempt_count: 0,
            peers: NodeSet::default(),
            retry_at: Duration::ZERO,
            calls: Calls::default(),
            verifying: None,
        }
    }

    /// Whether the next attempt may use another member's regional cache.
    pub fn is_shared(&self) -> bool {
        self.attempt_count < SHARED_ATTEMPT_COUNT
    }

    pub fn is_idle(&self) -> bool {
        self.verifying.is_none() && !self.calls.is_waiting()
    }

    /// Late answers to the previous query are ignored.
    pub fn replace_query(&mut self, query: Query) {
        (self.query, self.calls) = (query, Calls::default());
    }

    /// The origin of the answer that job `id` verifies, if that job belongs to this fetch.
    pub fn get_origin(&self, id: u64) -> Option<Origin> {
        self.verifying
            .and_then(|(job_id, origin)| (job_id == id).then_some(origin))
    }

    /// Sends the query when an attempt is due.
    pub fn poll(&mut self, step: &mut Step) {
        let context = step.context;
        self.calls.check_deadlines(step, &self.query);
        // Failures from a time when most of the current peers were unreachable predict nothing.
        self.peers &= context.peers;
        if 2 * self.peers.len() < context.peers.len() {
            self.peers = context.peers;
            (
                self.asked_owners,
                self.asked_directly,
                self.attempt_count,
                self.retry_at,
            ) = Default::default();
        }
        if !self.is_idle() || context.now < self.retry_at {
            return;
        }
        if let Some(peer) = step.only_upstream {
            self.calls.send_request(step, peer, &self.query, false);
        } else if matches!(self.query, Query::Delta { .. })
            && self.attempt_count < DIRECT_ATTEMPT_COUNT
            && let Some(peer) =
                step.upstreams
                    .select_member(context, &self.query, self.asked_directly)
        {
            self.asked_directly.insert(peer);
            self.calls.send_request(step, peer, &self.query, false);
        } else {
            let excluded = if self.is_shared() {
                self.asked_owners
            } else {
                step.upstreams.region
            };
            let owner = step
                .upstreams
                .select_owner(context, self.owner_key, excluded);
            self.asked_owners.insert(owner);
            self.permitted_relays.insert(owner);
            self.calls.send_request(step, owner, &self.query, true);
        }
        self.requested_at = context.now;
        self.attempt_count = self.attempt_count.saturating_add(1);
        if let Some(failure_count) = self.attempt_count.checked_sub(SHARED_ATTEMPT_COUNT) {
            self.retry_at = context.now + RETRY_BACKOFF.get_delay_after(failure_count);
        }
    }

    /// Asks one more peer twice per [`DELTA`], long before an open request is overdue. Otherwise one
    /// faulty upstream could keep a node that the quorum needs behind for longer than a term lasts.
    pub fn hedge_query(&mut self, step: &mut Step) {
        let (context, asked) = (step.context, self.hedged | self.calls.get_peers());
        if self.verifying.is_none()
            && context.now >= self.requested_at + DELTA / 2
            && self.hedged.len() < MAX_CALL_COUNT / 2
            && let Some(peer) = step.upstreams.select_upstream(context, &self.query, asked)
        {
            self.hedged.insert(peer);
            self.requested_at = context.now;
            self.calls.send_request(step, peer, &self.query, false);
        }
    }

    /// Returns the answer, if `reply` is an awaited one. The caller verifies it in a job with `id`.
    pub fn handle_reply(
        &mut self,
        step: &mut Step,
        from: NodeIndex,
        id: u64,
        reply: &Reply,
    ) -> Option<Box<Answer>> {
        self.latency = self
            .calls
            .match_reply(step, &self.query, from, id, reply)
            .filter(|_| self.verifying.is_none())?;
        let Reply::Answer(answer) = reply else {
            // Concurrent lies would arrive before the first answer.
            self.not_retained_count += u32::from(
                matches!(reply, Reply::Refused(Refusal::NotRetained))
                    && (!self.hedged.contains(from) || self.permitted_relays.contains(from)),
            );
            if !self.asked_owners.contains(from) && self.latency > REGION_REPLY_TIMEOUT {
                step.upstreams
                    .penalize_peer(from, &self.query, step.context.now);
            }
            step.upstreams.demote_peer(from, &self.query);
            return None;
        };
        let origin = match answer.relayed_from {
            Some(peer) if from == step.upstreams.node => Origin {
                peer,
                is_author: true,
            },
            relayed_from => Origin {
                peer: from,
                is_author: relayed_from.is_none() || !self.permitted_relays.contains(from),
            },
        };
        self.verifying = Some((id, origin));
        step.received_bytes += answer.payload.len();
        Some(answer.clone())
    }

    /// Blames the origin of the answer under verification, and allows another attempt.
    pub fn reject_answer(&mut self, step: &mut Step, error: &PayloadError) {
        // Skipping an owner for the lie of its upstream would move all its keys to other members.
        if let Some((_, origin)) = self.verifying.take()
            && origin.is_author
        {
            step.blame_origin(origin, &self.query, error);
        }
    }
}
