//! The requests in flight for one query.
//!
//! A silent upstream cannot be told from a slow link. So an overdue request is hedged, not abandoned:
//! the query also goes to another node, and the first answer wins.

use std::time::Duration;

use curlew_types::{NodeIndex, NodeSet};

use super::bandwidth::CHUNK_BYTES;
use super::payload::MAX_PAYLOAD_BYTES;
use super::step::Step;
use super::{Query, Reply};

/// The time in which a region peer must reply, at least with `Reply::Pending`.
pub(super) const REGION_REPLY_TIMEOUT: Duration = Duration::from_millis(200);
/// The same for a node in another region, unless the query itself is large.
const REMOTE_REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// The time in which a region peer must answer from its own view.
const REGION_ANSWER_TIMEOUT: Duration = Duration::from_millis(700);
/// A regional cache gets the answer timeouts of this many upstreams.
const RELAY_UPSTREAM_COUNT: u32 = 3;
/// A further request replaces the oldest.
pub(super) const MAX_CALL_COUNT: usize = 12;

struct Call {
    id: u64,
    peer: NodeIndex,
    may_relay: bool,
    sent_at: Duration,
    /// Whether the answer timeout applies instead of the reply timeout.
    is_slow: bool,
    is_overdue: bool,
    expected_bytes: Option<usize>,
}

impl Call {
    /// Whether the timeout has passed. An answer that crosses the wide area also gets the time that
    /// the fastest link needs for `expected_bytes`.
    fn check_overdue(&self, step: &mut Step, query: &Query) -> bool {
        let wait = step.context.now.saturating_sub(self.sent_at);
        let remote = step.context.peers - step.upstreams.region;
        let mut timeout = self.get_timeout(step, query);
        if let Some(byte_count) = self.expected_bytes
            && (self.may_relay || remote.contains(self.peer))
        {
            step.upstreams.bandwidth.record_wait(wait, byte_count);
            timeout = timeout.max(step.upstreams.bandwidth.get_timeout(remote, byte_count));
        }
        wait >= timeout
    }

    fn get_timeout(&self, step: &Step, query: &Query) -> Duration {
        let answer_timeout = step
            .upstreams
            .answer_timeout
            .get_duration(query, step.context.now);
        match (step.upstreams.region.contains(self.peer), self.is_slow) {
            _ if self.peer == step.upstreams.node => Duration::MAX,
            (true, true) if self.may_relay => RELAY_UPSTREAM_COUNT * answer_timeout,
            (true, true) => REGION_ANSWER_TIMEOUT,
            (true, false) => REGION_REPLY_TIMEOUT,
            (false, true) => answer_timeout,
            (false, false) => REMOTE_REPLY_TIMEOUT,
        }
    }
}

#[derive(Default)]
pub(super) struct Calls {
    calls: Vec<Call>,
    /// The first `Reply::Size` of a connected peer. Later ones are ignored, so liars delay a query only once.
    size_claim: Option<(NodeIndex, u32)>,
}

impl Calls {
    pub fn send_request(
        &mut self,
        step: &mut Step,
        peer: NodeIndex,
        query: &Query,
        may_relay: bool,
    ) {
        let (id, sent_at) = (step.upstreams.generate_id(), step.context.now);
        if self.calls.len() == MAX_CALL_COUNT {
            self.calls.remove(0);
        }
        self.calls.push(Call {
            id,
            peer,
            may_relay,
            sent_at,
            is_slow: matches!(query, Query::Chunk { .. }),
            is_overdue: false,
            expected_bytes: matches!(query, Query::Chunk { .. }).then_some(CHUNK_BYTES),
        });
        step.send_request(peer, id, query.clone(), may_relay);
    }

    /// Whether a request is in flight and not overdue.
    pub fn is_waiting(&self) -> bool {
        self.calls.iter().any(|call| !call.is_overdue)
    }

    pub fn get_claimed_size(&self) -> Option<u32> {
        self.size_claim.map(|(_, byte_count)| byte_count)
    }

    /// The peers that have not answered yet.
    pub fn get_peers(&self) -> NodeSet {
        self.calls.iter().map(|call| call.peer).collect()
    }

    /// Drops the requests to disconnected peers, and penalizes the peers that became overdue.
    pub fn check_deadlines(&mut self, step: &mut Step, query: &Query) {
        let now = step.context.now;
        self.size_claim
            .take_if(|(peer, _)| !step.context.peers.contains(*peer));
        self.calls.retain_mut(|call| {
            let is_connected =
                call.peer == step.upstreams.node || step.context.peers.contains(call.peer);
            if !is_connected && call.is_overdue {
                step.upstreams.answer_timeout.cancel_overdue(query);
            }
            if is_connected && !call.is_overdue && call.check_overdue(step, query) {
                call.is_overdue = true;
                step.upstreams.penalize_overdue(call.peer, query, now);
                if call.is_slow && step.upstreams.region.contains(call.peer) {
                    step.upstreams
                        .skip_member(call.peer, call.get_timeout(step, query), now);
                } else if call.is_slow {
                    step.upstreams.answer_timeout.record_overdue(query, now);
                }
            }
            is_connected
        });
    }

    /// Returns the request's latency if `reply` is the final reply to one of these requests.
    pub fn match_reply(
        &mut self,
        step: &mut Step,
        query: &Query,
        from: NodeIndex,
        id: u64,
        reply: &Reply,
    ) -> Option<Duration> {
        let index = self
            .calls
            .iter()
            .position(|call| (call.peer, call.id) == (from, id))?;
        if let Reply::Pending = reply {
            self.calls[index].is_slow = true;
            return None;
        }
        if let Reply::Size(byte_count) = *reply {
            if self.size_claim.is_none() && query.is_delta() {
                self.size_claim = Some((from, byte_count));
                self.calls[index].expected_bytes = Some(MAX_PAYLOAD_BYTES.min(byte_count as usize));
            }
            return None;
        }
        let latency = step
            .context
            .now
            .saturating_sub(self.calls.remove(index).sent_at);
        if let Reply::Answer(answer) = reply
            && !step.upstreams.region.contains(from)
        {
            step.upstreams.answer_timeout.record_answer(
                query,
                latency,
                answer.payload.len(),
                step.context.now,
            );
        }
        Some(latency)
    }
}
