//! Requests that some node reported as censored. Every node offers them to the proposer, and
//! complains if they stay undecided.

use std::time::Duration;

use curlew_types::{Author, NodeIndex, Request, RequestId, WireRequest};
use indexmap::IndexMap;
use rand::{Rng, RngExt};

use crate::peer_quotas::{BOOT_REQUEST_COST_BYTES, get_peer_bytes_per_second};
use crate::stream::Stream;
use crate::token_bucket::TokenBucket;

/// An escalated request is overdue if it is still undecided this long after this node offered it.
pub const OVERDUE_TIMEOUT: Duration = Duration::from_millis(600);
/// A failed aggregator delays an honest proposer too. So a request that may be in a proposal gets
/// this much longer, from a budget that a proposer cannot use steadily.
const MAX_EXTENSION: Duration = Duration::from_millis(400);
const EXTENSION_BUDGET_MS: usize = 1000;
const EXTENSION_MS_PER_SECOND: usize = 10;
/// What all nodes together may escalate: about twice the peak load, which a proposer can serve.
const CLUSTER_BYTES_PER_SECOND: usize = 1_200_000;
/// A loaded sender charges itself this many times as much.
const LOADED_COST_FACTOR: usize = 32;
/// The expected size of one attempt to escalate at such a sender.
const SAMPLE_BYTES: usize = 1 << 10;
/// Each request counts as at least this size, for the cost of its signature.
const MIN_REQUEST_COST_BYTES: usize = 256;
/// A node forwards escalated requests at once up to this fraction of its quota at the proposer.
const IMMEDIATE_QUOTA_DIVISOR: usize = 4;
/// Past that, the expected number of nodes that forward a request at once.
const EARLY_FORWARDER_COUNT: u32 = 8;
/// The other nodes forward it after this delay, unless a proposal holds it by then.
const FORWARD_DELAY: Duration = Duration::from_millis(200);
/// An escalated request is dropped after this long, which with the quotas bounds the memory.
const LIFETIME: Duration = Duration::from_secs(10);
/// Boot requests that one node may escalate at once. A restart needs two.
const BOOT_REQUEST_BURST_COUNT: usize = 8;

/// One node's share of the escalation rate.
#[derive(Clone)]
pub(crate) struct EscalationQuota(TokenBucket);

impl EscalationQuota {
    pub fn new_for_sender(node_count: usize) -> Self {
        let rate = CLUSTER_BYTES_PER_SECOND / node_count;
        Self(TokenBucket::new(rate, rate))
    }

    /// Allows a larger burst than the sender's quota, since the network can bunch messages.
    fn new_for_receiver(node_count: usize) -> Self {
        let rate = CLUSTER_BYTES_PER_SECOND / node_count;
        Self(TokenBucket::new(rate + rate / 8, 2 * rate))
    }

    /// A loaded sender escalates only a sample: its requests are probably
    /// late from load, and each escalation adds a verification at every node.
    pub fn try_take(&mut self, request: &WireRequest, is_loaded: bool, now: Duration) -> bool {
        let factor = if is_loaded { LOADED_COST_FACTOR } else { 1 };
        self.0.try_take(get_cost_bytes(request) * factor, now)
    }
}

struct Entry {
    request: Request,
    received_at: Duration,
    /// When the request is, or was, offered to the current term's proposer.
    offer_time: Duration,
    is_offered: bool,
}

pub(crate) struct EscalatedRequests {
    /// In order of arrival.
    entries: IndexMap<RequestId, Entry>,
    quotas: Vec<EscalationQuota>,
    /// Each sender's share of this node's quota at the proposer, which charges for boot requests.
    boot_quotas: Vec<TokenBucket>,
    immediate_quota: TokenBucket,
    extension_budget: TokenBucket,
    checked_at: Duration,
    has_overdue_request: bool,
}

impl EscalatedRequests {
    pub fn new(node_count: usize) -> Self {
        let immediate_rate = get_peer_bytes_per_second(node_count) / IMMEDIATE_QUOTA_DIVISOR;
        Self {
            entries: IndexMap::new(),
            immediate_quota: TokenBucket::new(immediate_rate, immediate_rate),
            extension_budget: TokenBucket::new(EXTENSION_MS_PER_SECOND, EXTENSION_BUDGET_MS),
            checked_at: Duration::ZERO,
            has_overdue_request: false,
            quotas: vec![EscalationQuota::new_for_receiver(node_count); node_count],
            boot_quotas: vec![
                TokenBucket::new(
                    get_peer_bytes_per_second(node_count) / node_count,
                    BOOT_REQUEST_BURST_COUNT * BOOT_REQUEST_COST_BYTES
                );
                node_count
            ],
        }
    }

    pub fn get_request(&self, id: &RequestId) -> Option<&Request> {
        self.entries.get(id).map(|entry| &entry.request)
    }

    /// Returns whether another node has just escalated the request, so that a second escalation can wait.
    pub fn is_recent(&self, id: &RequestId, now: Duration) -> bool {
        self.entries
            .get(id)
            .is_some_and(|entry| now < entry.received_at + FORWARD_DELAY * 2)
    }

    /// Returns whether `request` is new and within `sender`'s quota.
    pub fn admit_request(
        &mut self,
        sender: NodeIndex,
        request: &WireRequest,
        now: Duration,
    ) -> bool {
        !self.entries.contains_key(&request.get_id())
            && self.quotas[usize::from(sender)].try_take(request, false, now)
            && (matches!(request.get_author(), Author::Operator(_))
                || self.boot_quotas[usize::from(sender)].try_take(BOOT_REQUEST_COST_BYTES, now))
    }

    pub fn insert(&mut self, request: Request, now: Duration, rng: &mut impl Rng) {
        self.schedule_offer(request, now, now, rng);
    }

    fn schedule_offer(
        &mut self,
        request: Request,
        received_at: Duration,
        now: Duration,
        rng: &mut impl Rng,
    ) {
        let is_immediate = self.immediate_quota.try_take(get_cost_bytes(&request), now)
            || rng.random_range(0..self.quotas.len() as u32) < EARLY_FORWARDER_COUNT;
        self.entries.entry(request.get_id()).or_insert(Entry {
            request,
            received_at,
            offer_time: if is_immediate {
                now
            } else {
                now + FORWARD_DELAY
            },
            is_offered: false,
        });
    }

    /// Schedules every request for the proposer of a new term.
    pub fn restart_forwarding(&mut self, now: Duration, rng: &mut impl Rng) {
        self.has_overdue_request = false;
        self.extension_budget.add_tokens(EXTENSION_BUDGET_MS);
        for entry in std::mem::take(&mut self.entries).into_values() {
            self.schedule_offer(entry.request, entry.received_at, now, rng);
        }
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.entries
            .retain(|_, entry| now < entry.received_at + LIFETIME);
    }

    /// Returns the requests to forward now because no proposal of `term` holds them. The proposer
    /// may never have seen the proposals of an earlier term.
    pub fn take_offers(&mut self, stream: &Stream, term: u64, now: Duration) -> Vec<WireRequest> {
        let is_stream_current = stream.get_tip_height().term == term;
        let mut requests = Vec::new();
        for entry in self.entries.values_mut() {
            if !entry.is_offered && now >= entry.offer_time {
                (entry.is_offered, entry.offer_time) = (true, now);
                if !(is_stream_current && stream.is_proposed(&entry.request)) {
                    requests.push(entry.request.to_wire());
                }
            }
        }
        requests
    }

    pub fn remove_decided(&mut self, stream: &Stream) {
        self.entries
            .retain(|_, entry| !stream.is_decided(&entry.request));
    }

    /// Iterates over the requests that were offered at least `age` ago.
    pub fn iter_older(&self, age: Duration, now: Duration) -> impl Iterator<Item = &Request> {
        (self.entries.values())
            .filter(move |entry| entry.is_offered && now >= entry.offer_time + age)
            .map(|entry| &entry.request)
    }

    /// Updates [`Self::has_overdue_request`]. `is_omitted` says that no proposal holds a request.
    pub fn check_deadlines(
        &mut self,
        timeout: Duration,
        is_omitted: impl Fn(&Request) -> bool,
        now: Duration,
    ) {
        let elapsed = now - std::mem::replace(&mut self.checked_at, now);
        let is_late = self.iter_older(timeout, now).next().is_some();
        // All late time is charged. Otherwise a proposer, which needs only two honest nodes not to
        // complain, could use the budgets of all nodes in turn.
        let cost_ms = elapsed.min(MAX_EXTENSION).as_millis() as usize;
        self.has_overdue_request = is_late
            && (!self.extension_budget.try_take(cost_ms, now)
                || (self.iter_older(timeout + MAX_EXTENSION, now).next()).is_some()
                || self.iter_older(timeout, now).any(is_omitted));
    }

    pub fn has_overdue_request(&self) -> bool {
        self.has_overdue_request
    }
}

/// Draws whether to escalate `request` now. The quota admits one request of any size, and in a
/// burst every ingress would send one to every node.
pub(crate) fn is_sampled(request: &WireRequest, is_loaded: bool, rng: &mut impl Rng) -> bool {
    !is_loaded || rng.random_range(0..get_cost_bytes(request)) < SAMPLE_BYTES
}

fn get_cost_bytes(request: &WireRequest) -> usize {
    request.get_bytes().len().max(MIN_REQUEST_COST_BYTES)
}
