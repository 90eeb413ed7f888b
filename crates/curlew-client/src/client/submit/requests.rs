//! The requests without a result, and each operator's queue of those that no node holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use curlew_types::{Author, NodeIndex, NodeSet, WireRequest, verify_request};
use tokio::time::Instant;

use super::Tag;
use super::stream_set::BASE_STREAM_COUNT;
use super::timeouts::{HEDGE_TIMEOUT, PROMISED_LATENCY, SUBMIT_TIMEOUT, compute_size_delay};
use crate::client::failure::{FailureKind, FailureTally, NodeFailure};
use crate::{Connector, Error};

/// Requests up to this much older than the newest go before a backlog.
const RECENT_AGE: Duration = PROMISED_LATENCY.checked_div(2).unwrap();

pub struct PendingRequest {
    pub request: WireRequest,
    pub submitted_at: Instant,
    pub deadline: Instant,
    /// That of the first update: normally the time of signing, which a resubmission does not change.
    version: u64,
    pub first_sent_at: Option<Instant>,
    /// When the request last left the queue or was hedged, and when that transmission is late.
    pub sent_at: Instant,
    pub hedge_at: Instant,
    pub is_hedged: bool,
    /// A node has refused the request as overloaded.
    pub is_retry: bool,
    /// The nodes from which an answer is expected.
    pub holders: NodeSet,
    /// The request was a probe for these nodes, and does not wait for them.
    pub probed_nodes: NodeSet,
    /// The nodes that claim that no node will ever accept the request.
    pub denying_nodes: NodeSet,
    /// The nodes that were unavailable or sent an invalid answer.
    pub failed_nodes: NodeSet,
    /// Those of `failed_nodes` that have answered, and so may have admitted the request.
    reached_nodes: NodeSet,
    /// A node has reported a full table, the only refusal on which honest nodes can differ.
    is_table_full: bool,
    failures: Option<Box<FailureTally>>,
}

impl PendingRequest {
    pub fn record_hedge(&mut self, round_trip: Duration, now: Instant) {
        self.hedge_at = now + HEDGE_TIMEOUT + round_trip + compute_size_delay(&self.request);
        (self.sent_at, self.is_hedged) = (now, true);
    }

    /// Returns how long the request can wait for a search of all nodes, and still commit through a new stream.
    pub fn compute_search_delay(&self) -> Duration {
        (self.deadline - self.submitted_at)
            .saturating_sub(SUBMIT_TIMEOUT - PROMISED_LATENCY)
            .clamp(HEDGE_TIMEOUT, PROMISED_LATENCY)
    }

    /// Whether most base streams claim that no node will ever accept the request.
    pub fn is_denied_by_majority(&self) -> bool {
        self.denying_nodes.len() > BASE_STREAM_COUNT / 2
    }

    /// Returns the request's error if `failure` shows that waiting is useless.
    pub fn record_failure(
        &mut self,
        node: NodeIndex,
        failure: &NodeFailure,
        connector: &Connector,
    ) -> Option<Error> {
        self.holders.remove(node);
        self.probed_nodes.remove(node);
        if failure.kind == FailureKind::Overloaded {
            self.is_retry = true;
            return self.find_final_refusal();
        }
        let tally = (self.failures).get_or_insert_with(|| Box::new(FailureTally::new(connector)));
        tally.add_failure(node, failure.clone());
        if matches!(
            failure.kind,
            FailureKind::Unauthorized | FailureKind::Refused
        ) {
            self.denying_nodes.insert(node);
            self.is_table_full |= failure.message.contains("max_entry_count");
            let own_error = (self.denying_nodes.len() == 1)
                .then(|| find_request_error(&self.request, connector));
            own_error.flatten().or_else(|| self.find_final_refusal())
        } else {
            self.failed_nodes.insert(node);
            if failure.kind != FailureKind::Unreachable {
                self.reached_nodes.insert(node);
            }
            let error = (self.failed_nodes == connector.get_nodes()).then(|| tally.build_error());
            error.or_else(|| self.find_final_refusal())
        }
    }

    /// Returns the refusal that an honest node has confirmed.
    pub fn find_refusal(&self) -> Option<Error> {
        let may_be_admitted = !self.holders.is_empty()
            || self
                .reached_nodes
                .iter()
                .any(|node| !self.denying_nodes.contains(node));
        Some(match self.failures.as_ref()?.find_permanent_error()? {
            refusal @ Error::Refused(_) if self.is_table_full && may_be_admitted => {
                Error::from_partial_refusal(refusal)
            }
            Error::Refused(reason) if self.is_table_full => Error::from_full_table(&reason),
            error => error,
        })
    }

    fn find_final_refusal(&self) -> Option<Error> {
        (self.find_refusal()).filter(|error| !error.is_partial_refusal())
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

#[derive(Default)]
struct Queue {
    /// By version.
    keys: BTreeSet<(u64, Tag)>,
    /// The highest version of the recently submitted requests, also if it is sent, and its time.
    newest: Option<(u64, Instant)>,
}

impl Queue {
    /// A version can be far ahead of the clock, so it counts for only `RECENT_AGE`.
    fn get_newest_version(&self, now: Instant) -> Option<u64> {
        (self.newest).and_then(|(version, time)| (now < time + RECENT_AGE).then_some(version))
    }
}

#[derive(Default)]
pub struct PendingRequests {
    requests: BTreeMap<Tag, PendingRequest>,
    deadlines: BTreeSet<(Instant, Tag)>,
    /// No queue is empty.
    queues: BTreeMap<Author, Queue>,
    queued_cost: usize,
    /// The operators that may have gained a request or credit.
    pub ready_operators: BTreeSet<Author>,
    pub total_cost: usize,
}

impl PendingRequests {
    pub fn insert(&mut self, tag: Tag, request: WireRequest, deadline: Instant, now: Instant) {
        self.total_cost += request.get_cost();
        self.deadlines.insert((deadline, tag));
        let version = request
            .iter_updates()
            .next()
            .map_or(0, |update| update.version);
        let pending = PendingRequest {
            version,
            request,
            submitted_at: now,
            deadline,
            first_sent_at: None,
            sent_at: now,
            hedge_at: now,
            is_hedged: false,
            is_retry: false,
            holders: NodeSet::default(),
            probed_nodes: NodeSet::default(),
            denying_nodes: NodeSet::default(),
            failed_nodes: NodeSet::default(),
            reached_nodes: NodeSet::default(),
            is_table_full: false,
            failures: None,
        };
        self.requests.insert(tag, pending);
        self.enqueue(tag);
    }

    pub fn get_mut(&mut self, tag: Tag) -> Option<&mut PendingRequest> {
        self.requests.get_mut(&tag)
    }

    pub fn remove(&mut self, tag: Tag) -> Option<PendingRequest> {
        self.dequeue(tag);
        let pending = self.requests.remove(&tag)?;
        self.total_cost -= pending.request.get_cost();
        self.deadlines.remove(&(pending.deadline, tag));
        Some(pending)
    }

    fn get_queue_key(&self, tag: Tag) -> Option<(Author, (u64, Tag))> {
        let pending = self.requests.get(&tag)?;
        Some((pending.request.get_author(), (pending.version, tag)))
    }

    pub fn enqueue(&mut self, tag: Tag) {
        if let Some((operator, key)) = self.get_queue_key(tag) {
            let queue = self.queues.entry(operator).or_default();
            let submitted_at = self.requests[&tag].submitted_at;
            if queue.get_newest_version(submitted_at) < Some(key.0) {
                queue.newest = Some((key.0, submitted_at));
            }
            if queue.keys.insert(key) {
                self.queued_cost += self.requests[&tag].request.get_cost();
            }
            self.ready_operators.insert(operator);
        }
    }

    pub fn dequeue(&mut self, tag: Tag) {
        if let Some((operator, key)) = self.get_queue_key(tag)
            && let Some(queue) = self.queues.get_mut(&operator)
            && queue.keys.remove(&key)
        {
            self.queued_cost -= self.requests[&tag].request.get_cost();
            if queue.keys.is_empty() {
                self.queues.remove(&operator);
            }
        }
    }

    /// Queues the denied requests that no node holds.
    pub fn enqueue_denied(&mut self) {
        let unheld = self
            .iter()
            .filter(|(_, pending)| pending.holders.is_empty() && !pending.denying_nodes.is_empty());
        for tag in Vec::from_iter(unheld.map(|(tag, _)| tag)) {
            self.enqueue(tag);
        }
    }

    pub fn is_queued(&self, tag: Tag) -> bool {
        self.get_queue_key(tag).is_some_and(|(operator, key)| {
            (self.queues.get(&operator)).is_some_and(|queue| queue.keys.contains(&key))
        })
    }

    /// Returns the oldest queued request of `operator`, which gives the shortest tail latency. But a
    /// backlog that is too old to commit before its timeout waits for the recent requests. Also
    /// returns whether the request belongs to such a backlog.
    pub fn get_next_queued(
        &self,
        operator: Author,
        now: Instant,
    ) -> Option<(Tag, &PendingRequest, bool)> {
        let queue = self.queues.get(&operator)?;
        let newest_version = (queue.keys.last()?.0).max(queue.get_newest_version(now).unwrap_or(0));
        let [min_version, recent_version] = [SUBMIT_TIMEOUT - 2 * HEDGE_TIMEOUT, RECENT_AGE]
            .map(|age| newest_version.saturating_sub(age.as_micros() as u64));
        let has_backlog = queue.keys.first()?.0 < min_version;
        let find_oldest = |min_version| {
            (queue.keys.range((min_version, 0)..).next())
                .filter(|(_, tag)| now + 2 * HEDGE_TIMEOUT < self.requests[tag].deadline)
        };
        let &(version, tag) = find_oldest(0)
            .filter(|_| !has_backlog)
            .or_else(|| find_oldest(recent_version))
            .or(queue.keys.last())?;
        let is_backlog = has_backlog && version < recent_version;
        Some((tag, &self.requests[&tag], is_backlog))
    }

    /// Returns the cost of the requests that are not queued.
    pub fn get_sent_cost(&self) -> usize {
        self.total_cost - self.queued_cost
    }

    pub fn get_count(&self) -> usize {
        self.requests.len()
    }

    pub fn has_queued(&self) -> bool {
        !self.queues.is_empty()
    }

    pub fn mark_all_ready(&mut self) {
        self.ready_operators.extend(self.queues.keys());
    }

    /// Iterates from the oldest request to the newest.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Tag, &PendingRequest)> {
        self.requests.iter().map(|(tag, pending)| (*tag, pending))
    }

    pub fn get_first_deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|&(deadline, _)| deadline)
    }

    pub fn pop_expired(&mut self, now: Instant) -> Option<(Tag, PendingRequest)> {
        let &(_, tag) = self
            .deadlines
            .first()
            .filter(|(deadline, _)| *deadline <= now)?;
        Some((tag, self.remove(tag)?))
    }
}

#[cfg(test)]
mod tests {
    use curlew_table::Update;
    use curlew_types::genesis::{Spec, generate_cluster};
    use curlew_types::sign_request;

    use super::*;

    #[test]
    fn count_older_requests_as_backlog_for_one_second_after_newer_one() {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let (mut requests, start) = (PendingRequests::default(), Instant::now());
        for (tag, version) in [(0, 1), (1, 60_000_000)] {
            let update = Update {
                prefix: "192.0.2.0/24".parse().unwrap(),
                version,
                route: None,
            };
            let request = sign_request(&generated.cluster, &generated.operator_keys[0], &[update]);
            requests.insert(tag, request.unwrap(), start + SUBMIT_TIMEOUT, start);
        }
        let get_next = |requests: &PendingRequests, now| {
            let (tag, _, is_backlog) = requests.get_next_queued(Author::Operator(0), now).unwrap();
            (tag, is_backlog)
        };
        assert_eq!(get_next(&requests, start), (1, false));
        requests.dequeue(1);
        assert_eq!(requests.get_sent_cost(), requests.total_cost / 2);
        assert_eq!(get_next(&requests, start), (0, true));
        assert_eq!(get_next(&requests, start + RECENT_AGE), (0, false));
    }
}
