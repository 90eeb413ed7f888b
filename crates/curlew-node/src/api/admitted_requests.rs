//! The requests that this node has given to the protocol, and the calls that wait for them.

use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use curlew_protocol::{Admission, AdmissionPermit};
use curlew_rpc::proto::KEEP_ALIVE_AGES;
use curlew_types::{DELTA, OperatorId, RequestId, WireRequest};
use foldhash::HashMap;

use super::responses::Waiter;

/// The protocol replies within about 3 s. This timeout covers a protocol thread that is stalled.
pub(super) const REPLY_TIMEOUT: Duration = DELTA.saturating_mul(50);
/// Most concurrent submissions of one request. Only the first takes a part of the window.
const MAX_WAITER_COUNT: usize = 16;

/// A well-formed request that claims the share of `operator`.
pub(super) struct Candidate {
    pub waiter: Waiter,
    pub operator: OperatorId,
    pub request: WireRequest,
    /// The end of its admission, or 0 for none.
    pub deadline_unix_us: u64,
}

struct AdmittedRequest {
    permit: AdmissionPermit,
    admitted_at: Duration,
    /// The submissions of this request.
    candidates: Vec<Candidate>,
}

pub(super) struct AdmittedRequests {
    pub admission: Admission,
    requests: HashMap<RequestId, AdmittedRequest>,
}

impl AdmittedRequests {
    pub fn new(node_count: usize) -> Self {
        Self {
            admission: Admission::new(node_count),
            requests: HashMap::default(),
        }
    }

    pub fn get_credit(&self) -> usize {
        self.admission.get_credit()
    }

    pub fn len(&self) -> usize { self.requests.len() }
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn contains_request(&self, request: &WireRequest) -> bool {
        self.requests.contains_key(&request.get_id())
    }

    /// Removes the unverified `candidates` that exceed the window. Charges nothing for the others, so
    /// a forged request never occupies the share of the operator that it names.
    pub fn remove_excess(
        &mut self,
        candidates: &mut Vec<Candidate>,
        now: Duration,
    ) -> Vec<Candidate> {
        let mut permits = Vec::new();
        let is_excess = |Candidate {
                             operator, request, ..
                         }: &mut Candidate| {
            !self.contains_request(request)
                && (self.admission.try_admit(*operator, request.get_cost(), now))
                    .map(|permit| permits.push(permit))
                    .is_none()
        };
        let excess = candidates.extract_if(.., is_excess).collect();
        permits
            .into_iter()
            .for_each(|permit| self.admission.cancel(permit));
        excess
    }

    /// Returns whether the verified `candidate` is a new request, or its waiter if there is no capacity.
    pub fn insert(&mut self, candidate: Candidate, now: Duration) -> Result<bool, Waiter> {
        match self.requests.entry(candidate.request.get_id()) {
            Entry::Occupied(entry) => {
                let candidates = &mut entry.into_mut().candidates;
                candidates.retain(|other| !other.waiter.responder.is_closed());
                if candidates.len() >= MAX_WAITER_COUNT {
                    return Err(candidate.waiter);
                }
                candidates.push(candidate);
                Ok(false)
            }
            Entry::Vacant(entry) => {
                let cost = candidate.request.get_cost();
                let Some(permit) = self.admission.try_admit(candidate.operator, cost, now) else {
                    return Err(candidate.waiter);
                };
                entry.insert(AdmittedRequest {
                    permit,
                    admitted_at: now,
                    candidates: vec![candidate],
                });
                Ok(true)
            }
        }
    }

    /// Removes all requests, and returns their submissions, oldest request first.
    pub fn take_candidates(&mut self) -> Vec<Candidate> {
        let mut requests = Vec::from_iter(std::mem::take(&mut self.requests).into_values());
        requests.sort_by_key(|admitted| admitted.admitted_at);
        Vec::from_iter(
            requests
                .into_iter()
                .flat_map(|admitted| admitted.candidates),
        )
    }

    /// Returns the waiters of `request_ids`. `decided_at` is `None` if they were refused.
    pub fn remove_requests(
        &mut self,
        request_ids: &[RequestId],
        decided_at: Option<Duration>,
    ) -> Vec<(Waiter, WireRequest)> {
        let mut waiters = Vec::with_capacity(request_ids.len());
        for admitted in request_ids.iter().filter_map(|id| self.requests.remove(id)) {
            match decided_at {
                Some(time) => self.admission.complete(admitted.permit, time),
                None => self.admission.cancel(admitted.permit),
            }
            let candidates = admitted.candidates.into_iter();
            waiters.extend(candidates.map(|candidate| (candidate.waiter, candidate.request)));
        }
        waiters
    }

    pub fn send_keep_alives(&self, now: Instant) {
        let candidates = (self.requests.values()).flat_map(|admitted| &admitted.candidates);
        for Candidate { waiter, .. } in candidates {
            if KEEP_ALIVE_AGES.contains(&(now - waiter.received_at)) {
                waiter.responder.send_keep_alive(now);
            }
        }
    }

    pub fn list_expired(&self, now: Duration) -> Vec<RequestId> {
        let expired = self
            .requests
            .iter()
            .filter(|(_, admitted)| now >= admitted.admitted_at + REPLY_TIMEOUT);
        expired.map(|(id, _)| *id).collect()
    }
}
