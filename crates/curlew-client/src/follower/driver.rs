//! A follower's task: selects an upstream, follows it until it fails, and backs off.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use curlew_scheduling::{Backoff, TokenBucket};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::monitor::{Monitor, Replacement};
use super::replica::Replica;
use super::subscription::Subscription;
use super::transfer::Transfer;
use super::upstreams::{Candidate, Upstream, Upstreams, build_error};
use super::{Context, STABLE_PERIOD, add_jitter};
use crate::failure::{FailureKind, NodeFailure};
use crate::{Connector, Error, Result};

/// Most upstreams that one search asks.
const MAX_SEARCH_UPSTREAM_COUNT: usize = 16;
/// Consecutive failed subscriptions, about 6 s of backoff, from which the caller gets an error. During
/// a transfer it also applies to failed searches, since abandoned chunks may still occupy the link.
const REPORTED_FAILURE_COUNT: u32 = 6;
/// Time for the current upstream to deliver a height that another has shown. It doubles after each
/// move without a stable subscription, so that a large delta gets through a slow link.
const GRACE_PERIOD: Backoff = Backoff::new(Duration::from_millis(400), Duration::from_secs(30));
const SEARCH_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(3));
/// Views that may follow each other faster than `max_views_per_second`.
const BURST_VIEW_COUNT: usize = 4;

pub(super) struct Driver<R: Replica> {
    context: Context,
    /// The upstreams that searches have asked since the last successful one.
    asked_upstreams: HashSet<Upstream>,
    replica: R,
    outputs: mpsc::Sender<Result<R::Output>>,
    backoff: Backoff,
    /// Failed subscriptions since the last verified view, or the last growth of a transfer.
    failure_count: u32,
    /// Failed searches since the last successful one.
    search_failure_count: u32,
    grace_period: Backoff,
}

impl<R: Replica> Driver<R> {
    pub fn new(context: Context, replica: R, outputs: mpsc::Sender<Result<R::Output>>) -> Self {
        Self {
            asked_upstreams: HashSet::new(),
            context,
            replica,
            outputs,
            backoff: SEARCH_BACKOFF,
            failure_count: 0,
            search_failure_count: 0,
            grace_period: GRACE_PERIOD,
        }
    }

    /// Runs until the task is aborted.
    pub async fn follow_upstreams(mut self) {
        loop {
            if self.context.config.connector.is_outdated() {
                self.enter_newest_epoch();
            }
            let upstreams = self.select_search_upstreams();
            let minimum_height = self
                .replica
                .get_height()
                .unwrap_or_default()
                .max(self.context.config.minimum_height);
            let search_result = {
                let _permit = self.context.config.search_permits.acquire().await;
                self.context
                    .upstreams
                    .find_candidate(upstreams, minimum_height, Duration::MAX)
                    .await
            };
            let has_found_upstream = search_result.is_ok();
            let (error, needs_backoff) = match search_result {
                Ok(candidate) => {
                    self.asked_upstreams.clear();
                    self.search_failure_count = 0;
                    self.follow_until_failure(candidate).await
                }
                Err(error) => (error, true),
            };
            self.record_error(error.to_string());
            if self.context.config.connector.is_outdated() || !needs_backoff {
                continue;
            }
            if self.count_failure(has_found_upstream) {
                self.outputs.try_send(Err(error)).ok();
            }
            sleep(add_jitter(self.backoff.record_failure())).await;
        }
    }

    fn enter_newest_epoch(&mut self) {
        let config = &mut self.context.config;
        (config.connector, config.first_node) = (config.connector.to_newest_epoch(), None);
        let rank_hasher = self.context.upstreams.rank_hasher.clone();
        self.context.upstreams = Upstreams::new(config, &self.context.status, rank_hasher);
        self.backoff = SEARCH_BACKOFF;
        self.asked_upstreams.clear();
    }

    /// Enters the newest epoch if that has the node `upstream` with the same key and address, and
    /// returns it by its index there. Other upstreams must pass a handshake of that epoch.
    fn carry_upstream_over(&mut self, upstream: &Upstream) -> Option<Upstream> {
        let Upstream::Node(node) = upstream else {
            return None;
        };
        let previous = self.context.config.connector.get_cluster().clone();
        let previous_node = previous.get_node(*node);
        let find_node = |connector: &Connector| {
            let cluster = connector.get_cluster();
            let index = cluster.find_node(&previous_node.identity_key)?;
            (cluster.get_node(index).api_address == previous_node.api_address).then_some(index)
        };
        // A second epoch may arrive in between.
        find_node(&self.context.config.connector.to_newest_epoch())?;
        self.enter_newest_epoch();
        find_node(&self.context.config.connector).map(Upstream::Node)
    }

    fn create_monitor(&self, upstream: &Upstream) -> Monitor {
        Monitor::new(
            Arc::clone(&self.context.upstreams),
            upstream.clone(),
            self.replica.get_height(),
            self.grace_period.get_delay(),
        )
    }

    /// Counts a failed subscription if `has_found_upstream`, and otherwise a failed search. Returns
    /// whether the caller gets its error.
    fn count_failure(&mut self, has_found_upstream: bool) -> bool {
        let transfer = self.replica.get_transfer();
        let is_immediate = !has_found_upstream && transfer.is_none();
        if transfer.is_some_and(Transfer::take_growth) {
            self.failure_count = 0;
        }
        let count = if has_found_upstream {
            &mut self.failure_count
        } else {
            &mut self.search_failure_count
        };
        *count = count.saturating_add(1);
        is_immediate || *count > REPORTED_FAILURE_COUNT
    }

    /// Consecutive failed searches ask every upstream in turn, whatever its penalty.
    fn select_search_upstreams(&mut self) -> Vec<Upstream> {
        let mut upstreams = self.context.upstreams.list_upstreams();
        if (upstreams.iter()).all(|upstream| self.asked_upstreams.contains(upstream)) {
            self.asked_upstreams.clear();
        }
        upstreams.sort_by_key(|upstream| self.asked_upstreams.contains(upstream));
        upstreams.truncate(MAX_SEARCH_UPSTREAM_COUNT);
        self.asked_upstreams.extend(upstreams.iter().cloned());
        upstreams
    }

    /// Follows `candidate` and then its replacements. Also returns whether to back off: the first
    /// invalid data of an upstream says nothing about the others, and its penalty bounds the retries.
    async fn follow_until_failure(&mut self, mut candidate: Candidate) -> (Error, bool) {
        loop {
            let mut upstream = candidate.upstream.clone();
            let replacement = match self.follow_upstream(&mut upstream, candidate).await {
                Ok(replacement) => replacement,
                Err(failure) => {
                    let was_penalized = self.context.upstreams.get_penalty_end(&upstream).is_some();
                    self.context
                        .upstreams
                        .record_failure(&upstream, failure.kind);
                    let is_invalid = failure.kind == FailureKind::InvalidResponse;
                    self.context.status.send_modify(|status| {
                        status.invalid_upstream_count += u64::from(is_invalid)
                    });
                    return (
                        build_error(&upstream, &failure),
                        was_penalized || !is_invalid,
                    );
                }
            };
            candidate = replacement.candidate;
            if replacement.is_current_behind {
                self.context.upstreams.record_lag(&upstream);
                self.grace_period.record_failure();
                self.record_error(format!(
                    "{upstream} did not deliver height {}, which {} has",
                    candidate.height, candidate.upstream
                ));
            }
        }
    }

    /// `upstream` starts as that of `candidate`, and follows its index through epoch changes.
    async fn follow_upstream(
        &mut self,
        upstream: &mut Upstream,
        candidate: Candidate,
    ) -> Result<Replacement, NodeFailure> {
        let (channel, mut monitor) = (candidate.channel, self.create_monitor(upstream));
        let delta_base = self.replica.get_delta_base();
        let mut subscription = tokio::select! {
            result = Subscription::open(channel.clone(), delta_base, self.replica.skips_transfers()) => result?,
            replacement = monitor.find_replacement() => return Ok(replacement),
        };
        tracing::debug!(%upstream, "subscribed");
        (subscription.shown_height, subscription.keeps_deltas) = (candidate.height, R::HAS_TABLE);
        self.context.status.send_modify(|status| {
            status.upstream = Some(upstream.clone());
            status.subscription_count += 1;
        });
        self.context.channel.send_replace(Some(channel));
        let (subscribed_at, mut is_first) = (Instant::now(), true);
        let mut pacer = (self.context.config.max_views_per_second)
            .filter(|_| matches!(upstream, Upstream::Node(_)))
            .map(|rate| TokenBucket::new(rate.get(), BURST_VIEW_COUNT));
        loop {
            // An upstream is not behind while its updates wait for this follower.
            let update = tokio::select! {
                biased;
                () = self.context.config.connector.wait_until_outdated() => {
                    *upstream = (self.carry_upstream_over(upstream))
                        .ok_or_else(|| NodeFailure::new(FailureKind::Unavailable, "its epoch has ended"))?;
                    monitor = self.create_monitor(upstream);
                    self.context.status.send_modify(|status| status.upstream = Some(upstream.clone()));
                    continue;
                }
                result = subscription.receive_or_fail() => result?,
                replacement = monitor.find_replacement() => return Ok(replacement),
            };
            if let Some(pacer) = &mut pacer {
                pacer.take_tokens(1, subscribed_at.elapsed());
                let delay_s = -pacer.get_balance_s(0, subscribed_at.elapsed());
                if delay_s > 0.0 {
                    sleep(Duration::from_secs_f64(delay_s)).await;
                }
            }
            let (certificate, output) = self
                .replica
                .apply_update(update, &mut subscription, &self.context)
                .await?;
            if std::mem::take(&mut is_first) {
                (self.context.status)
                    .send_modify(|status| status.initial_height = certificate.get_height());
            }
            monitor.record_certificate(&certificate);
            self.failure_count = 0;
            if subscribed_at.elapsed() >= STABLE_PERIOD {
                (self.backoff, self.grace_period) = (SEARCH_BACKOFF, GRACE_PERIOD);
            }
            if certificate.get_height() >= self.context.config.minimum_height {
                self.outputs.send(Ok(output)).await.ok();
            }
        }
    }

    fn record_error(&self, message: String) {
        tracing::debug!(reason = message, "not subscribed");
        self.context.channel.send_replace(None);
        self.context
            .status
            .send_modify(|status| (status.upstream, status.last_error) = (None, Some(message)));
    }
}
