//! Requests that entered the cluster at this node, from admission until a decided table dominates them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_table::Table;
use curlew_types::{Author, Height, Request, RequestId, WireRequest};
use rand::Rng;

use crate::RequestMap;
use crate::escalation::{EscalatedRequests, EscalationQuota, is_sampled};
use crate::interface::Refusal;
use crate::stream::Stream;
use crate::timers::Timers;

/// A client's request that is undecided after this long is refused as `unavailable`.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// A request is escalated if it is undecided this long after it was forwarded in the current term.
pub const ESCALATION_TIMEOUT: Duration = Duration::from_millis(300);
/// A request that a proposal holds is escalated this much later: it is rarely censored, and an
/// escalation adds load just when certificates are late.
const PROPOSED_ESCALATION_DELAY: Duration = Duration::from_millis(200);
/// A request that no proposal holds is forwarded again at this interval.
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(700);
/// Requests that arrive within this interval share one message to the proposer.
const FORWARD_INTERVAL: Duration = Duration::from_millis(2);
/// A node admits as much cost as it committed in this interval, which bounds queueing delay.
const THROUGHPUT_WINDOW: Duration = Duration::from_millis(700);
/// The cost, in the unit of `WireRequest::get_cost`, that all nodes together admit regardless of their recent throughput.
const MIN_CLUSTER_COST_LIMIT: usize = 240_000;
/// Upper bound on the bytes of undecided requests.
const MAX_FORWARDED_BYTES: usize = 8 << 20;

struct Entry {
    request: Request,
    /// `None` for this node's boot record, which never times out.
    expires_at: Option<Duration>,
    retransmit_at: Duration,
    /// `None` once the request has been escalated in the current term.
    escalate_at: Option<Duration>,
    /// The client has asked several nodes to escalate the request. Only then does another node's
    /// escalation postpone this node's, since a faulty node can send one to this node alone.
    is_failover: bool,
    /// The height of a table in the stream that dominates the request. Only a hint for scheduling.
    proposed_height: Option<Height>,
}

pub(crate) struct Ingress {
    entries: RequestMap<Entry>,
    unsent: Vec<RequestId>,
    next_forward_at: Duration,
    /// The lowest `proposed_height`.
    awaited_height: Option<Height>,
    byte_count: usize,
    cost: usize,
    request_counts: BTreeMap<Author, usize>,
    min_cost_limit: usize,
    /// Time and cost of the commits within `THROUGHPUT_WINDOW`.
    commits: VecDeque<(Duration, usize)>,
    escalation_quota: EscalationQuota,
}

impl Ingress {
    pub fn new(node_count: usize) -> Self {
        Self {
            entries: RequestMap::default(),
            unsent: Vec::new(),
            next_forward_at: Duration::ZERO,
            awaited_height: None,
            byte_count: 0,
            cost: 0,
            request_counts: BTreeMap::new(),
            min_cost_limit: MIN_CLUSTER_COST_LIMIT / node_count,
            commits: VecDeque::new(),
            escalation_quota: EscalationQuota::new_for_sender(node_count),
        }
    }

    pub fn get_request_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_request(&self, id: &RequestId) -> Option<&Request> {
        self.entries.get(id).map(|entry| &entry.request)
    }

    /// Returns the lowest height whose certificate would complete a request.
    pub fn get_awaited_height(&self) -> Option<Height> {
        self.awaited_height
    }

    /// Refuses a request past the limits. An operator with at most half of the mean share of the requests
    /// here has twice the limits, so operators that fill the queue do not lock out the others.
    /// Towards the cost limit, no other operator counts with more requests than `author` would have.
    pub fn check_capacity(&self, author: Author) -> Result<(), Refusal> {
        let own_count = self.request_counts.get(&author).copied().unwrap_or(0);
        let factor = if 2 * own_count * self.request_counts.len() > self.entries.len() {
            1
        } else {
            2
        };
        let committed_cost: usize = self.commits.iter().map(|(_, count)| count).sum();
        let cost_limit = committed_cost.max(self.min_cost_limit) * factor;
        let byte_limit = MAX_FORWARDED_BYTES / 2 * factor;
        // At most `cost`, so the scan of all operators is needed only under overload.
        let compute_fair_cost = || {
            let fair_count: usize = (self.request_counts.values())
                .map(|&count| count.min(own_count + 1))
                .sum();
            self.cost * fair_count / self.entries.len().max(1)
        };
        if self.byte_count < byte_limit
            && (self.cost < cost_limit || compute_fair_cost() < cost_limit)
        {
            return Ok(());
        }
        Err(Refusal::Overloaded(format!(
            "this node's undecided requests cost as much as {} updates and have {} bytes; its current limits are {cost_limit} updates and {byte_limit} bytes",
            self.cost, self.byte_count
        )))
    }

    pub fn insert(&mut self, request: Request, escalate: bool, now: Duration) {
        let id = request.get_id();
        if self.entries.contains_key(&id) {
            return;
        }
        self.byte_count += request.get_bytes().len();
        self.cost += request.get_cost();
        *self.request_counts.entry(request.get_author()).or_default() += 1;
        self.unsent.push(id);
        self.entries.insert(
            id,
            Entry {
                expires_at: matches!(request.get_author(), Author::Operator(_))
                    .then_some(now + REQUEST_TIMEOUT),
                request,
                retransmit_at: now + RETRANSMISSION_INTERVAL,
                escalate_at: Some(if escalate {
                    now
                } else {
                    now + ESCALATION_TIMEOUT
                }),
                is_failover: escalate,
                proposed_height: None,
            },
        );
    }

    pub fn get_forward_deadline(&self) -> Option<Duration> {
        (!self.unsent.is_empty()).then_some(self.next_forward_at)
    }

    /// Returns the requests to send to the proposer now.
    pub fn take_unsent(&mut self, now: Duration) -> Vec<WireRequest> {
        if self
            .get_forward_deadline()
            .is_none_or(|deadline| now < deadline)
        {
            return Vec::new();
        }
        self.next_forward_at = now + FORWARD_INTERVAL;
        self.unsent
            .drain(..)
            .filter_map(|id| Some(self.entries.get(&id)?.request.to_wire()))
            .collect()
    }

    /// Forwards every request again and restarts its timers: the proposer or its connection is new.
    pub fn restart_forwarding(&mut self, now: Duration) {
        self.unsent = self.entries.keys().copied().collect();
        for entry in self.entries.values_mut() {
            entry.retransmit_at = now + RETRANSMISSION_INTERVAL;
        }
    }

    /// Gives the proposer of a new term its own `ESCALATION_TIMEOUT` for every request.
    pub fn restart_escalation(&mut self, now: Duration) {
        for entry in self.entries.values_mut() {
            entry.escalate_at = Some(now + ESCALATION_TIMEOUT);
        }
    }

    /// Records that the table at `height` holds `batch`. Returns whether a request of this node is in it.
    pub fn note_batch(&mut self, batch: &[Request], height: Height) -> bool {
        let mut is_awaited = false;
        for request in batch {
            if let Some(entry) = self.entries.get_mut(&request.get_id()) {
                entry.proposed_height = Some(height);
                self.awaited_height.get_or_insert(height);
                is_awaited = true;
            }
        }
        is_awaited
    }

    /// Forgets the proposed heights, since the stream has been cleared.
    pub fn clear_proposed_heights(&mut self) {
        self.entries
            .values_mut()
            .for_each(|entry| entry.proposed_height = None);
        self.awaited_height = None;
    }

    /// Finds requests that the stream's tip dominates although no batch held them, since the
    /// proposer drops superseded requests. Schedules the others for retransmission.
    pub fn poll_unproposed(&mut self, tip_table: &Table, tip_height: Height, now: Duration) {
        for (id, entry) in self
            .entries
            .iter_mut()
            .filter(|(_, entry)| entry.proposed_height.is_none())
        {
            if entry.request.is_dominated_by(tip_table) {
                entry.proposed_height = Some(tip_height);
                self.awaited_height.get_or_insert(tip_height);
            } else if now >= entry.retransmit_at {
                entry.retransmit_at = now + RETRANSMISSION_INTERVAL;
                self.unsent.push(*id);
            }
        }
    }

    /// Returns the requests to escalate now, oldest first, within the quota.
    pub fn take_escalations(
        &mut self,
        escalated: &EscalatedRequests,
        timers: &Timers,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Vec<WireRequest> {
        let mut requests = Vec::new();
        let allowance = timers.get_lag_allowance() + timers.get_distance_allowance();
        let is_loaded = timers.is_loaded(now);
        for (id, entry) in &mut self.entries {
            let delay = allowance
                + entry
                    .proposed_height
                    .map_or(Duration::ZERO, |_| PROPOSED_ESCALATION_DELAY);
            if entry.escalate_at.is_some_and(|time| now >= time + delay)
                && !(entry.is_failover && escalated.is_recent(id, now))
            {
                if !is_sampled(&entry.request, is_loaded, rng) {
                    entry.escalate_at = Some(now + ESCALATION_TIMEOUT - delay);
                    continue;
                }
                if !self
                    .escalation_quota
                    .try_take(&entry.request, is_loaded, now)
                {
                    break;
                }
                // A boot record has no client that would submit it again after a timeout.
                entry.escalate_at = entry.expires_at.is_none().then_some(now + REQUEST_TIMEOUT);
                requests.push(entry.request.to_wire());
            }
        }
        requests
    }

    /// Removes the requests that the base of `stream` dominates, and returns the ids of clients'.
    /// With `Some(height)`, checks only requests that were proposed up to that height.
    pub fn remove_decided(
        &mut self,
        stream: &Stream,
        height: Option<Height>,
        now: Duration,
    ) -> Vec<RequestId> {
        let previous_cost = self.cost;
        let ids = self.remove_entries(|entry| {
            height.is_none_or(|height| {
                entry
                    .proposed_height
                    .is_some_and(|proposed| proposed <= height)
            }) && stream.is_decided(&entry.request)
        });
        if !ids.is_empty() {
            self.commits.push_back((now, previous_cost - self.cost));
        }
        ids
    }

    /// Removes the requests that have timed out, and returns their ids.
    pub fn remove_expired(&mut self, now: Duration) -> Vec<RequestId> {
        self.commits
            .retain(|(time, _)| now < *time + THROUGHPUT_WINDOW);
        self.remove_entries(|entry| entry.expires_at.is_some_and(|time| now >= time))
    }

    fn remove_entries(&mut self, is_finished: impl Fn(&Entry) -> bool) -> Vec<RequestId> {
        let mut client_request_ids = Vec::new();
        for (id, entry) in self.entries.extract_if(.., |_, entry| is_finished(entry)) {
            self.byte_count -= entry.request.get_bytes().len();
            self.cost -= entry.request.get_cost();
            self.request_counts
                .entry(entry.request.get_author())
                .and_modify(|count| *count -= 1);
            client_request_ids.extend(entry.expires_at.map(|_| id));
        }
        self.request_counts.retain(|_, count| *count > 0);
        self.awaited_height = self
            .entries
            .values()
            .filter_map(|entry| entry.proposed_height)
            .min();
        client_request_ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::sign_withdrawal;

    #[test]
    fn count_signatures_towards_the_limit() {
        let mut ingress = Ingress::new(120);
        for request in (1..300).map(sign_withdrawal) {
            if ingress.check_capacity(request.get_author()).is_ok() {
                ingress.insert(request, false, Duration::ZERO);
            }
        }
        assert_eq!(ingress.get_request_count(), 2_000_usize.div_ceil(11));
    }
}
