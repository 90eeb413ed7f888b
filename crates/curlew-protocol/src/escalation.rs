//! Requests that some node reported as censored. Every node offers them to the proposer, and
//! complains if they stay undecided.

use std::time::Duration;

use curlew_types::{Author, NodeIndex, Request, RequestId, WireRequest};
use indexmap::IndexMap;
use rand::{Rng, RngExt};

use crate::peer_quotas::{BOOT_REQUEST_COST_BYTES, get_peer_bytes_per_second};
use crate::stream::Stream;
use crate::token_bucket::TokenBucket;

/// An escalated request is overdue if it is still undecided after this long in one term.
pub const OVERDUE_TIMEOUT: Duration = Duration::from_millis(600);
/// What all nodes together may escalate: about twice the peak load, which a proposer can serve.
const CLUSTER_BYTES_PER_SECOND: usize = 1_200_000;
/// From this lag allowance on, a sender charges itself `LAGGING_COST_FACTOR` times as much.
const LAGGING_ALLOWANCE: Duration = Duration::from_millis(12);
const LAGGING_COST_FACTOR: usize = 32;
/// Each request counts as at least this size, for the cost of its signature.
const MIN_REQUEST_COST_BYTES: usize = 256;
/// The expected number of nodes that forward an escalated request at once.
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

    pub fn try_take(&mut self, request: &WireRequest, now: Duration) -> bool {
        self.try_take_with_lag(request, Duration::ZERO, now)
    }

    /// A sender that is short of processor time escalates only a sample: its requests are probably
    /// late from load, and each escalation adds a verification at every node.
    pub fn try_take_with_lag(
        &mut self,
        request: &WireRequest,
        lag_allowance: Duration,
        now: Duration,
    ) -> bool {
        let factor = if lag_allowance >= LAGGING_ALLOWANCE {
            LAGGING_COST_FACTOR
        } else {
            1
        };
        self.0.try_take(
            request.get_bytes().len().max(MIN_REQUEST_COST_BYTES) * factor,
            now,
        )
    }
}

struct Entry {
    request: Request,
    received_at: Duration,
    /// `None` once the request has been forwarded in the current term.
    forward_at: Option<Duration>,
}

pub(crate) struct EscalatedRequests {
    /// In order of arrival.
    entries: IndexMap<RequestId, Entry>,
    quotas: Vec<EscalationQuota>,
    /// Each sender's share of this node's quota at the proposer, which charges for boot requests.
    boot_quotas: Vec<TokenBucket>,
}

impl EscalatedRequests {
    pub fn new(node_count: usize) -> Self {
        Self {
            entries: IndexMap::new(),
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
            && self.quotas[usize::from(sender)].try_take(request, now)
            && (matches!(request.get_author(), Author::Operator(_))
                || self.boot_quotas[usize::from(sender)].try_take(BOOT_REQUEST_COST_BYTES, now))
    }

    pub fn insert(&mut self, request: Request, now: Duration, rng: &mut impl Rng) {
        let forward_at = Some(choose_forward_time(self.quotas.len(), now, rng));
        self.entries.entry(request.get_id()).or_insert(Entry {
            request,
            received_at: now,
            forward_at,
        });
    }

    /// Schedules every request for the proposer of a new term.
    pub fn restart_forwarding(&mut self, now: Duration, rng: &mut impl Rng) {
        for entry in self.entries.values_mut() {
            entry.forward_at = Some(choose_forward_time(self.quotas.len(), now, rng));
        }
    }

    /// Drops expired requests, and returns those to forward now because `stream` lacks them.
    pub fn poll(&mut self, stream: &Stream, now: Duration) -> Vec<WireRequest> {
        self.entries
            .retain(|_, entry| now < entry.received_at + LIFETIME);
        self.entries
            .values_mut()
            .filter_map(|entry| {
                entry
                    .forward_at
                    .take_if(|time| now >= *time)
                    .map(|_| &entry.request)
            })
            .filter(|request| !stream.is_proposed(request))
            .map(Request::to_wire)
            .collect()
    }

    pub fn remove_decided(&mut self, stream: &Stream) {
        self.entries
            .retain(|_, entry| !stream.is_decided(&entry.request));
    }

    pub fn get_oldest_arrival(&self) -> Option<Duration> {
        self.entries.first().map(|(_, entry)| entry.received_at)
    }
}

fn choose_forward_time(node_count: usize, now: Duration, rng: &mut impl Rng) -> Duration {
    let is_early = rng.random_range(0..node_count as u32) < EARLY_FORWARDER_COUNT;
    if is_early { now } else { now + FORWARD_DELAY }
}
