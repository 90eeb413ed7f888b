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
use crate::client::failure::{FailureKind, NodeFailure};
use crate::{Error, Result, get_unix_time_us};

/// Limit on connecting to one candidate and getting its certificate.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_millis(2500);
/// A search doubles the number of candidates that it has asked at this interval.
const SEARCH_STEP: Duration = Duration::from_millis(250);
/// How long a source that failed or fell behind is tried last.
const FAILURE_PENALTY: Duration = Duration::from_secs(20);
/// How long a source that sent invalid data is tried last.
const INVALID_DATA_PENALTY: Duration = Duration::from_secs(600);
/// How long a source that fell behind ranks last in its tier. It doubles each time, so that a faulty
/// source cannot attract and stall its followers again and again.
const HOLD_DOWN: Backoff = Backoff::new(Duration::from_secs(120), Duration::from_secs(7200));

/// A server of views.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    Node(NodeIndex),
    /// An edge relay at `HOST:PORT`.
    Relay(String),
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => write!(formatter, "node {node}"),
            Self::Relay(address) => write!(formatter, "relay {address}"),
        }
    }
}

/// A connected source that has shown a valid certificate at `height`.
pub(super) struct Candidate {
    pub source: Source,
    pub channel: Channel,
    pub height: Height,
    age: Duration,
}

pub(super) struct Sources {
    config: FollowerConfig,
    status: watch::Sender<FollowerStatus>,
    /// The end of each failed source's penalty.
    penalties: Mutex<HashMap<Source, Instant>>,
    /// The end of the hold-down of each source that fell behind, and the length of its next one.
    hold_downs: Mutex<HashMap<Source, (Instant, Backoff)>>,
    /// Seeds the order in which this follower prefers the sources of a tier.
    pub rank_hasher: RandomState,
}

impl Sources {
    pub fn new(
        config: &FollowerConfig,
        status: &watch::Sender<FollowerStatus>,
        rank_hasher: RandomState,
    ) -> Arc<Self> {
        status.send_modify(|status| status.unreachable_sources.clear());
        Arc::new(Self {
            config: config.clone(),
            status: status.clone(),
            penalties: Mutex::default(),
            hold_downs: Mutex::default(),
            rank_hasher,
        })
    }

    pub fn record_failure(&self, source: &Source, kind: FailureKind) {
        let penalty = if kind == FailureKind::InvalidResponse {
            INVALID_DATA_PENALTY
        } else {
            FAILURE_PENALTY
        };
        let end = Instant::now() + penalty;
        self.penalties
            .lock()
            .entry(source.clone())
            .and_modify(|current| *current = end.max(*current))
            .or_insert(end);
    }

    /// Records that `source` did not deliver a height that another source has.
    pub fn record_lag(&self, source: &Source) {
        self.record_failure(source, FailureKind::Unavailable);
        let (mut hold_downs, now) = (self.hold_downs.lock(), Instant::now());
        let (end, backoff) = hold_downs.entry(source.clone()).or_insert((now, HOLD_DOWN));
        *end = now + backoff.record_failure();
    }

    pub fn get_comparison_interval(&self) -> Duration {
        self.config.comparison_interval
    }

    fn record_reachability(&self, source: &Source, result: &Result<Candidate, NodeFailure>) {
        self.status.send_if_modified(|status| match result {
            Err(failure) if failure.kind == FailureKind::Unreachable => {
                status.unreachable_sources.insert(source.clone())
            }
            _ => status.unreachable_sources.remove(source),
        });
    }

    /// Whether a follower should leave `current` for `other` if both are up to date.
    pub fn is_preferred(&self, other: &Source, current: &Source) -> bool {
        let get_order = |source| (self.get_tier(source), self.get_rank(source));
        get_order(other) < get_order(current) && self.get_penalty_end(other).is_none()
    }

    /// Orders the sources of a tier by rendezvous hashing. So followers spread evenly without asking
    /// for any source's load, and a source that returns gets its own followers back.
    fn get_rank(&self, source: &Source) -> u64 {
        let hold_down_end = self.hold_downs.lock().get(source).map(|(end, _)| *end);
        match source {
            _ if hold_down_end.is_some_and(|end| end > Instant::now()) => u64::MAX,
            Source::Node(node) if self.config.first_node == Some(*node) => 0,
            Source::Node(node) => {
                let cluster = self.config.connector.get_cluster();
                (self.rank_hasher).hash_one(cluster.get_node(*node).identity_key)
            }
            Source::Relay(address) => self.rank_hasher.hash_one(address),
        }
    }

    pub fn get_penalty_end(&self, source: &Source) -> Option<Instant> {
        self.penalties
            .lock()
            .get(source)
            .copied()
            .filter(|end| *end > Instant::now())
    }

    /// 0 for upstream relays, 1 for the region's nodes, 2 for other nodes.
    fn get_tier(&self, source: &Source) -> usize {
        let connector = &self.config.connector;
        match source {
            Source::Relay(_) => 0,
            Source::Node(node)
                if connector.get_cluster().get_region(*node) == connector.get_region() =>
            {
                1
            }
            Source::Node(_) => 2,
        }
    }

    /// Lists the sources other than `current` in the order in which a comparison asks them: the most
    /// preferred one if it would replace `current`, or else any of the best tier, and then at random.
    pub fn list_comparison_sources(&self, current: &Source) -> Vec<Source> {
        let mut others = self.list_sources();
        others.retain(|source| source != current);
        let Some(best) = others.first().cloned() else {
            return others;
        };
        others.shuffle(&mut rand::rng());
        let is_best_preferred = self.is_preferred(&best, current);
        let is_first = |source: &Source| {
            *source == best
                || !is_best_preferred
                    && self.get_tier(source) == self.get_tier(&best)
                    && self.get_penalty_end(source).is_none()
        };
        let first_index = others.iter().position(is_first).unwrap_or(0);
        others.swap(0, first_index);
        others
    }

    /// Lists all sources in the order in which to try them: by rank within a tier, and a lower
    /// tier with a lead of two, so that a search gets past a failed region quickly.
    pub fn list_sources(&self) -> Vec<Source> {
        let relays = self
            .config
            .upstream_relays
            .iter()
            .cloned()
            .map(Source::Relay);
        let mut sources: Vec<_> = relays
            .chain(self.config.connector.get_nodes().iter().map(Source::Node))
            .collect();
        sources.sort_by_cached_key(|source| self.get_rank(source));
        let first_source = self.config.first_node.map(Source::Node);
        let mut ranks = [0, 2, 4];
        sources.sort_by_cached_key(|source| {
            let (tier, penalty_end) = (self.get_tier(source), self.get_penalty_end(source));
            ranks[tier] += usize::from(penalty_end.is_none());
            (
                penalty_end,
                Some(source) != first_source.as_ref(),
                ranks[tier],
                tier,
            )
        });
        sources
    }

    /// Like [`Self::find_candidate`], but returns `None` at the limit of concurrent comparisons.
    pub async fn find_comparison_candidate(
        &self,
        sources: Vec<Source>,
        minimum_height: Height,
        max_age: Duration,
    ) -> Option<Candidate> {
        let _permit = self.config.comparison_permits.try_acquire().ok()?;
        self.find_candidate(sources, minimum_height, max_age)
            .await
            .ok()
    }

    /// Returns the first of `sources` to show a valid certificate at or above `minimum_height`.
    /// A certificate older than `max_age` counts only if no source shows a higher one.
    pub async fn find_candidate(
        &self,
        sources: Vec<Source>,
        minimum_height: Height,
        max_age: Duration,
    ) -> Result<Candidate> {
        let mut waiting = sources.into_iter().map(|source| async move {
            (self.probe_source(&source, minimum_height).await, source)
        });
        let mut probes: FuturesUnordered<_> = waiting.next().into_iter().collect();
        let mut step_at = Instant::now() + SEARCH_STEP;
        let (mut newest, mut failures) = (None::<Candidate>, Vec::new());
        while !probes.is_empty() {
            let start_count = tokio::select! {
                Some((result, source)) = probes.next() => {
                    self.record_reachability(&source, &result);
                    match result {
                        Ok(candidate) if candidate.height >= minimum_height && candidate.age <= max_age => return Ok(candidate),
                        Ok(candidate) => newest = [candidate].into_iter().chain(newest).max_by_key(|candidate| candidate.height),
                        Err(failure) => {
                            self.record_failure(&source, failure.kind);
                            failures.push((source, failure));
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
            (None, Some((source, failure))) => Err(build_error(source, failure)),
            (None, None) => Err(Error::Unavailable("there is no source to ask".into())),
        }
    }

    async fn probe_source(
        &self,
        source: &Source,
        minimum_height: Height,
    ) -> Result<Candidate, NodeFailure> {
        let channel = match source {
            Source::Node(node) => self.config.connector.connect_node(*node),
            Source::Relay(address) => self.config.connector.connect_relay(address),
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
            let source_time = (response.get_ref().unix_time_us, std::time::Instant::now());
            (self.status).send_modify(|status| status.source_time = Some(source_time));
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
            source: source.clone(),
            channel,
            height: certificate.get_height(),
            age: certificate.get_age(get_unix_time_us()),
        })
    }
}

pub(super) fn build_error(source: &Source, failure: &NodeFailure) -> Error {
    let message = format!("{source}: {}", failure.message);
    match failure.kind {
        FailureKind::InvalidResponse => Error::VerificationFailed(message),
        FailureKind::Overloaded => Error::Overloaded(message),
        _ => Error::Unavailable(message),
    }
}
