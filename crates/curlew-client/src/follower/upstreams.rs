//! The servers that a follower may use, and the search for one with a recent view.

use std::collections::HashMap;
use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use curlew_rpc::proto::GetCertificateRequest;
use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::transport::Channel;
use curlew_scheduling::Backoff;
use curlew_types::{Height, NodeIndex, WireCertificate};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use super::{FollowerConfig, FollowerStatus};
use crate::failure::{FailureKind, NodeFailure};
use crate::{Error, Result, get_unix_time_us};

/// Limit on connecting to one candidate and getting its certificate.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_millis(2500);
/// A search doubles the number of candidates that it has asked at this interval.
const SEARCH_STEP: Duration = Duration::from_millis(250);
/// How long an upstream that failed or fell behind is tried last.
const FAILURE_PENALTY: Duration = Duration::from_secs(20);
/// How long an upstream that sent invalid data is tried last.
const INVALID_DATA_PENALTY: Duration = Duration::from_secs(600);
/// How long an upstream that fell behind ranks last in its tier. It doubles each time, so that a faulty
/// upstream cannot attract and stall its followers again and again.
const HOLD_DOWN: Backoff = Backoff::new(Duration::from_secs(120), Duration::from_secs(7200));

/// A search goes on while the upstreams' clocks add more than this to the age of a candidate's view.
const MAX_CLOCK_LEAD_US: u64 = 1_000_000;

/// A server of views.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Upstream {
    Node(NodeIndex),
    /// An edge relay at `HOST:PORT`.
    Relay(String),
}

impl fmt::Display for Upstream {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => write!(formatter, "node {node}"),
            Self::Relay(address) => write!(formatter, "relay {address}"),
        }
    }
}

/// A connected upstream that has shown a valid certificate at `height`.
pub(super) struct Candidate {
    pub upstream: Upstream,
    pub channel: Channel,
    pub height: Height,
    timestamp_us: u64,
}

impl Candidate {
    fn get_age(&self) -> Duration {
        Duration::from_micros(get_unix_time_us().saturating_sub(self.timestamp_us))
    }
}

pub(super) struct Upstreams {
    config: FollowerConfig,
    status: watch::Sender<FollowerStatus>,
    /// The end of each failed upstream's penalty.
    penalties: Mutex<HashMap<Upstream, Instant>>,
    /// The end of the hold-down of each upstream that fell behind, and the length of its next one.
    hold_downs: Mutex<HashMap<Upstream, (Instant, Backoff)>>,
    /// The Unix time in microseconds that each upstream last claimed, and when that answer arrived.
    clocks: Mutex<HashMap<Upstream, (u64, Instant)>>,
    /// Seeds the order in which this follower prefers the upstreams of a tier.
    pub rank_hasher: RandomState,
}

impl Upstreams {
    pub fn new(
        config: &FollowerConfig,
        status: &watch::Sender<FollowerStatus>,
        rank_hasher: RandomState,
    ) -> Arc<Self> {
        status.send_modify(|status| status.unreachable_upstreams.clear());
        Arc::new(Self {
            config: config.clone(),
            status: status.clone(),
            penalties: Mutex::default(),
            hold_downs: Mutex::default(),
            clocks: Mutex::default(),
            rank_hasher,
        })
    }

    pub fn record_failure(&self, upstream: &Upstream, kind: FailureKind) {
        let penalty = if kind == FailureKind::InvalidResponse {
            INVALID_DATA_PENALTY
        } else {
            FAILURE_PENALTY
        };
        let end = Instant::now() + penalty;
        self.penalties
            .lock()
            .entry(upstream.clone())
            .and_modify(|current| *current = end.max(*current))
            .or_insert(end);
    }

    /// Records that `upstream` did not deliver a height that another upstream has.
    pub fn record_lag(&self, upstream: &Upstream) {
        self.record_failure(upstream, FailureKind::Unavailable);
        let (mut hold_downs, now) = (self.hold_downs.lock(), Instant::now());
        let (end, backoff) = hold_downs
            .entry(upstream.clone())
            .or_insert((now, HOLD_DOWN));
        *end = now + backoff.record_failure();
    }

    pub fn get_comparison_interval(&self) -> Duration {
        self.config.comparison_interval
    }

    fn record_reachability(&self, upstream: &Upstream, result: &Result<Candidate, NodeFailure>) {
        self.status.send_if_modified(|status| match result {
            Err(failure) if failure.kind == FailureKind::Unreachable => {
                status.unreachable_upstreams.insert(upstream.clone())
            }
            _ => status.unreachable_upstreams.remove(upstream),
        });
    }

    /// Returns the median of the upstreams' clocks. Of two middle values it takes the later, since an
    /// understated age is the worse error.
    fn compute_median_time_us(&self) -> Option<u64> {
        let mut times_us =
            Vec::from_iter((self.clocks.lock().values()).map(|(time_us, received_at)| {
                time_us.saturating_add(received_at.elapsed().as_micros() as u64)
            }));
        times_us.sort_unstable();
        times_us.get(times_us.len() / 2).copied()
    }

    /// Then either `candidate` is cut off and the local clock is slow, or the upstreams' clocks are
    /// fast. Only further upstreams can tell which.
    fn has_clock_lead(&self, candidate: &Candidate) -> bool {
        let known_time_us = candidate.timestamp_us.max(get_unix_time_us());
        self.compute_median_time_us() > Some(known_time_us.saturating_add(MAX_CLOCK_LEAD_US))
    }

    /// Whether a follower should leave `current` for `other` if both are up to date.
    pub fn is_preferred(&self, other: &Upstream, current: &Upstream) -> bool {
        let get_order = |upstream| (self.get_tier(upstream), self.get_rank(upstream));
        get_order(other) < get_order(current) && self.get_penalty_end(other).is_none()
    }

    /// Orders the upstreams of a tier by rendezvous hashing. So followers spread evenly without asking
    /// for any upstream's load, and an upstream that returns gets its own followers back.
    fn get_rank(&self, upstream: &Upstream) -> u64 {
        let hold_down_end = self.hold_downs.lock().get(upstream).map(|(end, _)| *end);
        match upstream {
            _ if hold_down_end.is_some_and(|end| end > Instant::now()) => u64::MAX,
            Upstream::Node(node) if self.config.first_node == Some(*node) => 0,
            Upstream::Node(node) => {
                let cluster = self.config.connector.get_cluster();
                (self.rank_hasher).hash_one(cluster.get_node(*node).identity_key)
            }
            Upstream::Relay(address) => self.rank_hasher.hash_one(address),
        }
    }

    pub fn get_penalty_end(&self, upstream: &Upstream) -> Option<Instant> {
        self.penalties
            .lock()
            .get(upstream)
            .copied()
            .filter(|end| *end > Instant::now())
    }

    /// 0 for upstream relays, 1 for the region's nodes, 2 for other nodes.
    fn get_tier(&self, upstream: &Upstream) -> usize {
        let connector = &self.config.connector;
        match upstream {
            Upstream::Relay(_) => 0,
            Upstream::Node(node)
                if connector.get_cluster().get_region(*node) == connector.get_region() =>
            {
                1
            }
            Upstream::Node(_) => 2,
        }
    }

    /// Lists the upstreams other than `current` in the order in which a comparison asks them: the most
    /// preferred one if it would replace `current`, or else any of the best tier, and then at random.
    pub fn list_comparison_upstreams(&self, current: &Upstream) -> Vec<Upstream> {
        let mut others = self.list_upstreams();
        others.retain(|upstream| upstream != current);
        let Some(best) = others.first().cloned() else {
            return others;
        };
        others.shuffle(&mut rand::rng());
        let is_best_preferred = self.is_preferred(&best, current);
        let is_first = |upstream: &Upstream| {
            *upstream == best
                || !is_best_preferred
                    && self.get_tier(upstream) == self.get_tier(&best)
                    && self.get_penalty_end(upstream).is_none()
        };
        let first_index = others.iter().position(is_first).unwrap_or(0);
        others.swap(0, first_index);
        others
    }

    /// Lists all upstreams in the order in which to try them: by rank within a tier, and a lower
    /// tier with a lead of two, so that a search gets past a failed region quickly.
    pub fn list_upstreams(&self) -> Vec<Upstream> {
        let relays = self
            .config
            .upstream_relays
            .iter()
            .cloned()
            .map(Upstream::Relay);
        let mut upstreams: Vec<_> = relays
            .chain(self.config.connector.get_nodes().iter().map(Upstream::Node))
            .collect();
        upstreams.sort_by_cached_key(|upstream| self.get_rank(upstream));
        let first_upstream = self.config.first_node.map(Upstream::Node);
        let mut ranks = [0, 2, 4];
        upstreams.sort_by_cached_key(|upstream| {
            let (tier, penalty_end) = (self.get_tier(upstream), self.get_penalty_end(upstream));
            ranks[tier] += usize::from(penalty_end.is_none());
            (
                penalty_end,
                Some(upstream) != first_upstream.as_ref(),
                ranks[tier],
                tier,
            )
        });
        upstreams
    }

    /// Like [`Self::find_candidate`], but returns `None` at the limit of concurrent comparisons.
    pub async fn find_comparison_candidate(
        &self,
        upstreams: Vec<Upstream>,
        minimum_height: Height,
        max_age: Duration,
    ) -> Option<Candidate> {
        let _permit = self.config.comparison_permits.try_acquire().ok()?;
        self.find_candidate(upstreams, minimum_height, max_age)
            .await
            .ok()
    }

    /// Returns the first of `upstreams` to show a valid certificate at or above `minimum_height`.
    /// A certificate older than `max_age`, or one that is old only by the upstreams' clocks, counts only
    /// if no upstream shows a higher one.
    pub async fn find_candidate(
        &self,
        upstreams: Vec<Upstream>,
        minimum_height: Height,
        max_age: Duration,
    ) -> Result<Candidate> {
        let result = (self.probe_upstreams(upstreams, minimum_height, max_age)).await;
        if let Some(time_us) = self.compute_median_time_us() {
            let upstream_time = (time_us, std::time::Instant::now());
            (self.status).send_modify(|status| status.upstream_time = Some(upstream_time));
        }
        result
    }

    async fn probe_upstreams(
        &self,
        upstreams: Vec<Upstream>,
        minimum_height: Height,
        max_age: Duration,
    ) -> Result<Candidate> {
        let mut waiting = upstreams.into_iter().map(|upstream| async move {
            (
                self.probe_upstream(&upstream, minimum_height).await,
                upstream,
            )
        });
        let mut probes: FuturesUnordered<_> = waiting.next().into_iter().collect();
        let mut step_at = Instant::now() + SEARCH_STEP;
        let (mut newest, mut failures) = (None::<Candidate>, Vec::new());
        while !probes.is_empty() {
            let start_count = tokio::select! {
                Some((result, upstream)) = probes.next() => {
                    self.record_reachability(&upstream, &result);
                    match result {
                        Ok(candidate) if candidate.height >= minimum_height && candidate.get_age() <= max_age && !self.has_clock_lead(&candidate) => return Ok(candidate),
                        Ok(candidate) => newest = [candidate].into_iter().chain(newest).max_by_key(|candidate| candidate.height),
                        Err(failure) => {
                            self.record_failure(&upstream, failure.kind);
                            failures.push((upstream, failure));
                        }
                    }
                    1
                }
                () = sleep_until(step_at) => {
                    step_at = Instant::now() + SEARCH_STEP;
                    probes.len()
                }
            };
            probes.extend(waiting.by_ref().take(start_count));
        }
        match (
            newest,
            failures.iter().max_by_key(|(_, failure)| failure.kind),
        ) {
            (Some(newest), _) if newest.height >= minimum_height => Ok(newest),
            (Some(newest), _) => Err(Error::Behind {
                newest_height: newest.height,
                minimum_height,
            }),
            (None, Some((upstream, failure))) => Err(build_error(upstream, failure)),
            (None, None) => Err(Error::Unavailable("there is no upstream to ask".into())),
        }
    }

    async fn probe_upstream(
        &self,
        upstream: &Upstream,
        minimum_height: Height,
    ) -> Result<Candidate, NodeFailure> {
        let channel = match upstream {
            Upstream::Node(node) => self.config.connector.connect_node(*node),
            Upstream::Relay(address) => self.config.connector.connect_relay(address),
        };
        let channel = channel.map_err(|error| NodeFailure::new(FailureKind::Unreachable, error))?;
        let mut client = ViewsClient::new(channel.clone());
        let request = GetCertificateRequest {
            minimum_height: Some(minimum_height.into()),
        };
        let response = timeout(PROBE_TIMEOUT, client.get_certificate(request))
            .await
            .map_err(|_| {
                NodeFailure::new(
                    FailureKind::Unreachable,
                    format!("no response within {PROBE_TIMEOUT:?}"),
                )
            })?;
        if let Ok(response) = &response {
            let clock = (response.get_ref().unix_time_us, Instant::now());
            self.clocks.lock().insert(upstream.clone(), clock);
        }
        let wire = response.map_err(NodeFailure::from).and_then(|response| {
            borsh::from_slice::<WireCertificate>(&response.get_ref().certificate)
                .map_err(NodeFailure::from_invalid_response)
        });
        // A removed node serves no view.
        if (wire.as_ref()).is_err_and(|failure| failure.kind == FailureKind::Unavailable) {
            let next_epoch = self.config.connector.get_cluster().get_epoch() + 1;
            self.config.fetch_epoch(next_epoch, &channel).await.ok();
        }
        let wire = wire?;
        (self.config.fetch_epoch(wire.header.height.epoch, &channel)).await?;
        let certificate = self.config.verify_certificate(wire).await?;
        Ok(Candidate {
            upstream: upstream.clone(),
            channel,
            height: certificate.get_height(),
            timestamp_us: certificate.get_header().timestamp_us,
        })
    }
}

pub(super) fn build_error(upstream: &Upstream, failure: &NodeFailure) -> Error {
    let message = format!("{upstream}: {}", failure.message);
    match failure.kind {
        FailureKind::InvalidResponse => Error::VerificationFailed(message),
        FailureKind::Overloaded => Error::Overloaded(message),
        _ => Error::Unavailable(message),
    }
}
