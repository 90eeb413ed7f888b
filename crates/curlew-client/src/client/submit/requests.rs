//! The requests without a result, and each operator's queue of those that no node holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use curlew_types::{Author, DELTA, NodeIndex, WireRequest};
use tokio::time::Instant;

use super::Tag;
use super::denial::Failures;
use super::timeouts::{HEDGE_TIMEOUT, PROMISED_LATENCY, SUBMIT_TIMEOUT};
use crate::transfer_monitor::compute_max_transfer_delay;

/// Requests up to this much older than the newest are exempt from a new backlog.
const RECENT_AGE: Duration = PROMISED_LATENCY.checked_div(2).unwrap();
/// A backlog forms, or grows, when the oldest request outside it is this much older than the newest.
const BACKLOG_AGE: Duration = SUBMIT_TIMEOUT
    .checked_sub(HEDGE_TIMEOUT.saturating_mul(2))
    .unwrap();
/// At the end of an outage, older requests can no longer commit within the promised latency.
const MAX_RECOVERY_AGE: Duration = DELTA.saturating_mul(15);

pub struct PendingRequest {
    pub request: WireRequest,
    pub submitted_at: Instant,
    pub deadline: Instant,
    /// A running transfer extends `deadline` up to this time.
    max_deadline: Instant,
    /// That of the first update: normally the time of signing, which a resubmission does not change.
    version: u64,
    /// Set by the first transmission. The first hedge also waits for the selector's margin.
    pub hedge_at: Option<Instant>,
    /// The time of the first hedge.
    pub hedged_at: Option<Instant>,
    /// A node has refused the request as overloaded.
    pub is_retry: bool,
    /// The streams for whose answer the request waits, one bit each.
    pub holders: u16,
    /// A stream has lost the request.
    pub is_moved: bool,
    pub cost: usize,
    pub is_queued: bool,
    /// It was last sent as part of a backlog.
    pub is_backlog: bool,
    pub failures: Option<Box<Failures>>,
}

impl PendingRequest {
    /// The timeout starts again whenever a transfer has made progress.
    pub fn get_deadline(&self, progress_at: Option<Instant>) -> Instant {
        (progress_at.filter(|time| *time > self.submitted_at)).map_or(self.deadline, |time| {
            (time + SUBMIT_TIMEOUT).clamp(self.deadline, self.max_deadline)
        })
    }

    /// Whether a node has refused it as overloaded, or two have failed it. The next would probably too.
    pub fn is_limited(&self) -> bool {
        self.is_retry || (self.failures.as_ref()).is_some_and(|failures| failures.failure_count > 1)
    }

    pub fn has_failed_at(&self, node: NodeIndex) -> bool {
        (self.failures.as_ref()).is_some_and(|failures| failures.has_failed(node))
    }

    pub fn is_denied_by(&self, node: NodeIndex) -> bool {
        (self.failures.as_ref()).is_some_and(|failures| failures.denying_nodes.contains(node))
    }
}

#[derive(Default)]
struct Queue {
    /// By version.
    keys: BTreeSet<(u64, Tag)>,
    /// The highest version of the recently submitted requests, also if it is sent, and its time.
    newest: Option<(u64, Instant)>,
    /// Lower versions are a backlog. It stays fixed, so a request that waits briefly does not join them.
    recent_version: u64,
}

impl Queue {
    /// A version can be far ahead of the clock, so it counts for only `RECENT_AGE`.
    fn get_newest_version(&self, now: Instant) -> Option<u64> {
        (self.newest).and_then(|(version, time)| (now < time + RECENT_AGE).then_some(version))
    }
}

#[derive(Default)]
pub struct PendingRequests {
    /// Tags ascend with the time of submission.
    pub requests: BTreeMap<Tag, PendingRequest>,
    /// No queue is empty.
    queues: BTreeMap<Author, Queue>,
    /// The operators that may have gained a request or credit.
    pub ready_operators: BTreeSet<Author>,
    /// How long the transfer of all requests may take on a slow link.
    pub max_transfer_delay: Duration,
}

impl PendingRequests {
    pub fn insert(&mut self, tag: Tag, request: WireRequest, deadline: Instant, now: Instant) {
        let version = (request.iter_updates().next()).map_or(0, |update| update.version);
        self.max_transfer_delay += compute_max_transfer_delay(request.get_update_count());
        let pending = PendingRequest {
            version,
            cost: request.get_cost(),
            request,
            submitted_at: now,
            deadline,
            max_deadline: deadline + self.max_transfer_delay,
            hedge_at: None,
            hedged_at: None,
            is_retry: false,
            holders: 0,
            is_moved: false,
            is_queued: false,
            is_backlog: false,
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
        self.max_transfer_delay -= compute_max_transfer_delay(pending.request.get_update_count());
        Some(pending)
    }

    pub fn enqueue(&mut self, tag: Tag) {
        if let Some(pending) = self.requests.get_mut(&tag) {
            let operator = pending.request.get_author();
            let queue = self.queues.entry(operator).or_default();
            if queue.get_newest_version(pending.submitted_at) < Some(pending.version) {
                queue.newest = Some((pending.version, pending.submitted_at));
            }
            queue.keys.insert((pending.version, tag));
            pending.is_queued = true;
            self.ready_operators.insert(operator);
        }
    }

    pub fn dequeue(&mut self, tag: Tag) {
        if let Some(pending) = self.requests.get_mut(&tag)
            && std::mem::take(&mut pending.is_queued)
            && let operator = pending.request.get_author()
            && let Some(queue) = self.queues.get_mut(&operator)
            && queue.keys.remove(&(pending.version, tag))
            && queue.keys.is_empty()
        {
            self.queues.remove(&operator);
        }
    }

    /// Returns the oldest queued request of `operator`, which gives the shortest tail latency. But a
    /// backlog, or a request that can no longer commit in time, waits for the recent requests. Also
    /// returns whether the request belongs to a backlog.
    pub fn get_next_queued(&mut self, operator: Author, now: Instant) -> Option<(Tag, bool)> {
        let queue = self.queues.get_mut(&operator)?;
        let newest_version = (queue.keys.last()?.0).max(queue.get_newest_version(now).unwrap_or(0));
        let [min_version, recent_version] = [BACKLOG_AGE, RECENT_AGE]
            .map(|age| newest_version.saturating_sub(age.as_micros() as u64));
        let oldest = queue.keys.range((queue.recent_version, 0)..).next();
        if recent_version < queue.recent_version || oldest.is_some_and(|key| key.0 < min_version) {
            queue.recent_version = recent_version;
        }
        let find_oldest = |min_version| {
            (queue.keys.range((min_version, 0)..).next())
                .filter(|(_, tag)| now + 2 * HEDGE_TIMEOUT < self.requests[tag].deadline)
        };
        let &(version, tag) = find_oldest(queue.recent_version)
            .or_else(|| find_oldest(recent_version))
            .or(queue.keys.last())?;
        Some((tag, version < queue.recent_version))
    }

    /// Makes a backlog of the requests that are `MAX_RECOVERY_AGE` older than the newest.
    pub fn end_outage(&mut self) {
        for queue in self.queues.values_mut() {
            let newest_version = queue.newest.map_or(0, |(version, _)| version);
            queue.recent_version =
                newest_version.saturating_sub(MAX_RECOVERY_AGE.as_micros() as u64);
        }
        self.mark_all_ready();
    }

    /// Returns the age of the queued request with `tag`. Its version shows that of a resubmission.
    pub fn get_age(&self, tag: Tag, now: Instant) -> Duration {
        let pending = &self.requests[&tag];
        let newest_version = self.queues[&pending.request.get_author()].get_newest_version(now);
        let lag_us = newest_version.unwrap_or(0).saturating_sub(pending.version);
        (now - pending.submitted_at).max(Duration::from_micros(lag_us))
    }

    pub fn has_queued(&self) -> bool {
        !self.queues.is_empty()
    }

    pub fn mark_all_ready(&mut self) {
        self.ready_operators.extend(self.queues.keys());
    }
}

#[cfg(test)]
mod tests {
    use curlew_table::Update;
    use curlew_types::genesis::{Spec, generate_cluster};
    use curlew_types::sign_request;

    use super::*;

    fn insert_request(requests: &mut PendingRequests, tag: Tag, version: u64, now: Instant) {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let update = Update {
            prefix: "192.0.2.0/24".parse().unwrap(),
            version,
            route: None,
        };
        let request = sign_request(&generated.cluster, &generated.operator_keys[0], &[update]);
        requests.insert(tag, request.unwrap(), now + 2 * PROMISED_LATENCY, now);
    }

    fn get_next(requests: &mut PendingRequests, now: Instant) -> (Tag, bool) {
        requests.get_next_queued(Author::Operator(0), now).unwrap()
    }

    #[test]
    fn keep_waiting_request_ahead_of_backlog_until_it_forms_another() {
        let (mut requests, now) = (PendingRequests::default(), Instant::now());
        insert_request(&mut requests, 0, 1, now);
        for (tag, version, expected_tag) in
            [(1, 5_000_000, 1), (2, 7_000_000, 1), (3, 7_600_000, 2)]
        {
            insert_request(&mut requests, tag, version, now);
            assert_eq!(get_next(&mut requests, now), (expected_tag, false));
        }
        (2..4).for_each(|tag| requests.dequeue(tag));
        assert_eq!(get_next(&mut requests, now), (1, true));
    }

    #[test]
    fn make_backlog_of_requests_that_outage_has_made_late() {
        let (mut requests, now) = (PendingRequests::default(), Instant::now());
        for (tag, version) in [(0, 1_400_000), (1, 1_600_000), (2, 3_000_000)] {
            insert_request(&mut requests, tag, version, now);
        }
        assert_eq!(get_next(&mut requests, now), (0, false));
        requests.end_outage();
        assert_eq!(get_next(&mut requests, now), (1, false));
        assert_eq!(requests.get_age(1, now), Duration::from_millis(1400));
        (1..3).for_each(|tag| requests.dequeue(tag));
        assert_eq!(get_next(&mut requests, now), (0, true));
    }

    #[test]
    fn count_older_requests_as_backlog_for_one_second_after_newer_one() {
        let (mut requests, start) = (PendingRequests::default(), Instant::now());
        insert_request(&mut requests, 0, 1, start);
        insert_request(&mut requests, 1, 60_000_000, start);
        assert_eq!(get_next(&mut requests, start), (1, false));
        requests.dequeue(1);
        assert_eq!(get_next(&mut requests, start), (0, true));
        assert_eq!(get_next(&mut requests, start + RECENT_AGE), (0, false));
    }
}
