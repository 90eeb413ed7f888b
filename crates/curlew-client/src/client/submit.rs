//! Submission with failover (`docs/protocol.md` section 9).
//!
//! A request goes to one ingress. After a refusal or `FAILOVER_DELAY` it goes to `FAILOVER_NODE_COUNT`
//! more nodes, which escalate it. That multiplies the cluster's work, so it is limited whenever the
//! cause may be load: see [`Submission::choose_failover_count`].

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{
    Certificate, NodeIndex, NodeSet, Outcome, Receipt, WireRequest, verify_request,
};
use governor::clock::MonotonicClock;
use governor::state::{InMemoryState, NotKeyed};
use governor::{Quota, RateLimiter};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::Client;
use super::attempts::Attempts;
use super::failure::{FailureKind, FailureTally, NodeFailure};
use super::floor::Durability;
use super::selector::{NodeSelector, STANDBY_NODE_COUNT, Selection};
use crate::proto::updates_client::UpdatesClient;
use crate::proto::{MAX_RESPONSE_BYTES, SubmitRequest};
use crate::{Error, Result};

/// Default limit on one submission: a node's own limit of 3 s, and a round trip.
pub const SUBMIT_TIMEOUT: Duration = Duration::from_millis(3300);
/// Time without a receipt before the first failover. Later failovers wait twice as long.
const FAILOVER_DELAY: Duration = Duration::from_millis(500);
/// While receipts arrive, that time follows their latency, down to this.
const MIN_FAILOVER_DELAY: Duration = Duration::from_millis(350);
/// Added to `SUBMIT_TIMEOUT` and `FAILOVER_DELAY` for each update of a request.
const DELAY_PER_UPDATE: Duration = Duration::from_micros(100);
/// Interval at which a postponed failover is considered again.
const POSTPONE_INTERVAL: Duration = Duration::from_millis(100);
const FAILOVER_NODE_COUNT: usize = 5;
/// Most failovers of one submission.
const MAX_FAILOVER_COUNT: usize = 4;
/// A request counts as overtaken once one that was submitted this much later has a receipt.
const OVERTAKE_MARGIN: Duration = Duration::from_millis(200);
/// Most updates that one client has in escalation.
const MAX_ESCALATED_UPDATE_COUNT: usize = 4096;
/// An escalation counts as at least this many updates, for its signature and its call.
const MIN_REQUEST_WEIGHT: usize = 32;
/// Most retries per second, and their burst size, that one client makes after `overloaded`.
const OVERLOAD_RETRY_RATE: NonZeroU32 = NonZeroU32::new(20).unwrap();
/// Most other failover calls per second from one client. Without a limit, an outage multiplies the
/// calls until the client has no processor time left to recover.
const FAILOVER_CALL_RATE: NonZeroU32 = NonZeroU32::new(1000).unwrap();
/// Most submissions that one client runs at once, and the burst size of its failover calls. More
/// would wait for the processor until their timeouts expire.
pub const MAX_SUBMISSION_COUNT: NonZeroU32 = NonZeroU32::new(8192).unwrap();
/// An honest node under overload still accepts some request within this time.
const OVERLOAD_ANSWER_INTERVAL: Duration = Duration::from_secs(5);

/// A verified receipt.
#[derive(Clone, Debug)]
pub struct Commit {
    pub receipt: Receipt,
    pub certificate: Certificate,
    /// One per update, in request order.
    pub outcomes: Vec<Outcome>,
    /// The node that sent the receipt.
    pub node: NodeIndex,
}

/// The library's default clock would calibrate itself at every process start.
type Limiter = RateLimiter<
    NotKeyed,
    InMemoryState,
    MonotonicClock,
    governor::middleware::NoOpMiddleware<std::time::Instant>,
>;

/// What all submissions of one client share.
pub struct SubmitState {
    selector: Mutex<NodeSelector>,
    escalation_permits: Arc<Semaphore>,
    submission_permits: Semaphore,
    overload_retries: Limiter,
    failover_calls: Limiter,
    /// The latest start of a submission that has a receipt.
    newest_committed_start: Mutex<Option<Instant>>,
}

impl SubmitState {
    pub fn new(selector: NodeSelector) -> Self {
        Self {
            selector: Mutex::new(selector),
            escalation_permits: Arc::new(Semaphore::new(MAX_ESCALATED_UPDATE_COUNT)),
            overload_retries: RateLimiter::direct_with_clock(
                Quota::per_second(OVERLOAD_RETRY_RATE),
                MonotonicClock,
            ),
            submission_permits: Semaphore::new(MAX_SUBMISSION_COUNT.get() as usize),
            failover_calls: RateLimiter::direct_with_clock(
                Quota::per_second(FAILOVER_CALL_RATE).allow_burst(MAX_SUBMISSION_COUNT),
                MonotonicClock,
            ),
            newest_committed_start: Mutex::default(),
        }
    }
}

impl Client {
    /// Submits `request` and verifies its receipt, within about [`SUBMIT_TIMEOUT`].
    ///
    /// After [`Error::Unavailable`] or [`Error::Overloaded`], wait and submit the same request again.
    pub async fn submit_request(&self, request: WireRequest) -> Result<Commit> {
        let timeout = SUBMIT_TIMEOUT + compute_size_delay(&request);
        self.submit_request_until(request, Instant::now() + timeout)
            .await
    }

    /// Like [`Self::submit_request`], but fails at `deadline` at the latest.
    pub async fn submit_request_until(
        &self,
        request: WireRequest,
        deadline: Instant,
    ) -> Result<Commit> {
        let client = self.get_newest();
        // Not `Overloaded`: submissions also accumulate while no quorum is reachable.
        let _permit = (client.0.submits.submission_permits.try_acquire()).map_err(|_| {
            Error::Unavailable(format!(
                "this client already runs its maximum of {MAX_SUBMISSION_COUNT} submissions"
            ))
        })?;
        let mut result = client.submit_in_epoch(request.clone(), deadline).await;
        // An epoch change closes all connections, and its nodes refuse until they reach a quorum.
        while matches!(result, Err(Error::Unavailable(_) | Error::Refused(_)))
            && Instant::now() + POSTPONE_INTERVAL < deadline
            && Box::pin(client.poll_epochs(deadline.min(Instant::now() + FAILOVER_DELAY))).await
        {
            tokio::time::sleep(POSTPONE_INTERVAL).await;
            result = self
                .get_newest()
                .submit_in_epoch(request.clone(), deadline)
                .await;
        }
        result
    }

    async fn submit_in_epoch(&self, request: WireRequest, deadline: Instant) -> Result<Commit> {
        let started_at = Instant::now();
        let ((Selection { primary, probe }, _load), latency_limit) = {
            let mut selector = self.0.submits.selector.lock();
            (
                selector.select_ingress(request.get_cost(), started_at),
                selector.find_latency_limit(started_at),
            )
        };
        let failover_delay = latency_limit.map_or(FAILOVER_DELAY, |limit| {
            limit.clamp(MIN_FAILOVER_DELAY, FAILOVER_DELAY)
        });
        let mut submission = Submission {
            client: self,
            state: &self.0.submits,
            failover_delay: failover_delay + compute_size_delay(&request),
            request,
            started_at,
            primary,
            is_primary_overloaded: false,
            attempts: Attempts::new(deadline),
            failures: FailureTally::new(&self.0.connector),
            failover_count: 0,
            escalation_permit: None,
        };
        std::iter::once(primary)
            .chain(probe)
            .for_each(|node| submission.send_request(node, false));
        if probe.is_some() {
            self.connect_alternatives(primary);
        }
        let commit = submission.wait_for_receipt().await?;
        // Later reads must include this commit.
        let height = commit.certificate.get_height();
        self.0
            .floor
            .raise_height(height, Durability::Written)
            .await?;
        Ok(commit)
    }

    /// Spares a failover the handshakes, which take longer than a commit.
    fn connect_alternatives(&self, primary: NodeIndex) {
        let selector = self.0.submits.selector.lock();
        let nodes = selector.select_alternatives(FAILOVER_NODE_COUNT, NodeSet::from_node(primary));
        for node in nodes.into_iter().take(STANDBY_NODE_COUNT) {
            self.0.pool.open_connection(node);
        }
    }

    async fn fetch_receipt(
        &self,
        node: NodeIndex,
        request: WireRequest,
        escalate: bool,
    ) -> Result<Commit, NodeFailure> {
        let message = SubmitRequest {
            request: request.get_bytes().clone(),
            escalate,
        };
        let call = |channel| async {
            UpdatesClient::new(channel)
                .max_decoding_message_size(MAX_RESPONSE_BYTES)
                .submit(message)
                .await
        };
        let response = self.0.pool.call_node(node, call).await?;
        let verify_proof = move |certificate, proof| {
            let receipt = Receipt {
                request,
                certificate,
                proof,
            };
            Ok((receipt.verify_proof()?, receipt))
        };
        let (certificate, (proven, mut receipt)) = self
            .verify_response(node, &response.certificate, response.proof, verify_proof)
            .await?;
        // The cache may have verified another aggregate of this header instead of the node's.
        receipt.certificate = certificate.to_wire();
        let entries = proven.superseding_entries.iter();
        self.observe_entries(entries.map(|(prefix, entry)| (*prefix, entry)));
        Ok(Commit {
            receipt,
            certificate,
            outcomes: proven.outcomes,
            node,
        })
    }
}

fn compute_size_delay(request: &WireRequest) -> Duration {
    DELAY_PER_UPDATE * request.get_update_count() as u32
}

struct Submission<'a> {
    client: &'a Client,
    state: &'a SubmitState,
    request: WireRequest,
    started_at: Instant,
    failover_delay: Duration,
    primary: NodeIndex,
    is_primary_overloaded: bool,
    attempts: Attempts<Commit>,
    failures: FailureTally,
    failover_count: usize,
    escalation_permit: Option<OwnedSemaphorePermit>,
}

impl Submission<'_> {
    async fn wait_for_receipt(mut self) -> Result<Commit> {
        let mut failover_at = self.started_at + self.failover_delay;
        loop {
            match self.attempts.wait_for_completion(failover_at).await {
                Some((node, Ok(commit))) => {
                    self.handle_receipt(node);
                    return Ok(commit);
                }
                Some((node, Err(failure))) => {
                    self.handle_failure(node, failure)?;
                    let is_first_refusal = node == self.primary && self.failover_count == 0;
                    if !is_first_refusal && !self.attempts.running_nodes.is_empty() {
                        continue;
                    }
                }
                None if self.attempts.is_expired() => {
                    if self.attempts.running_nodes.contains(self.primary) {
                        let message = format!("no receipt after {:.1?}", self.started_at.elapsed());
                        self.failures.add_failure(
                            self.primary,
                            NodeFailure::new(FailureKind::Unavailable, message),
                        );
                    }
                    return Err(self.failures.build_error());
                }
                None if self.is_queued_behind_load() => {
                    failover_at = Instant::now() + POSTPONE_INTERVAL;
                    continue;
                }
                None => {
                    let mut selector = self.state.selector.lock();
                    self.attempts
                        .running_nodes
                        .iter()
                        .for_each(|node| selector.record_failure(node, Instant::now()));
                }
            }
            self.start_failover();
            if self.attempts.running_nodes.is_empty() {
                return Err(self.failures.build_error());
            }
            failover_at = Instant::now() + self.failover_delay * 2;
        }
    }

    fn send_request(&mut self, node: NodeIndex, escalate: bool) {
        let (client, request) = (self.client.clone(), self.request.clone());
        // After a failover the request may be decided already, so its latency says nothing.
        let sample_start = (self.failover_count == 0).then_some(self.started_at);
        self.attempts.start_attempt(node, async move {
            let result = client.fetch_receipt(node, request, escalate).await;
            let (mut selector, now) = (client.0.submits.selector.lock(), Instant::now());
            match &result {
                Ok(commit) => {
                    // A superseded request has its receipt at once, which would make other nodes seem slow.
                    let start =
                        sample_start.filter(|_| commit.outcomes.contains(&Outcome::Applied));
                    selector.record_success(node, start.map(|start| now - start), now)
                }
                Err(failure) if failure.kind <= FailureKind::InvalidResponse => {
                    selector.record_failure(node, now)
                }
                // Whether a refusal is the node's fault depends on the rest of the submission.
                Err(_) => {}
            }
            result
        });
    }

    fn handle_receipt(&self, node: NodeIndex) {
        let (mut selector, now) = (self.state.selector.lock(), Instant::now());
        if self.is_primary_overloaded
            && !selector.has_answered_within(self.primary, OVERLOAD_ANSWER_INTERVAL, now)
        {
            selector.record_failure(self.primary, now);
        }
        if self.failover_count > 0 && node != self.primary {
            selector.demote_nodes(NodeSet::from_node(self.primary));
        }
        drop(selector);
        let mut newest_start = self.state.newest_committed_start.lock();
        *newest_start = Some(self.started_at).max(*newest_start);
    }

    /// Fails if the request can never succeed.
    fn handle_failure(&mut self, node: NodeIndex, failure: NodeFailure) -> Result<()> {
        if failure.kind == FailureKind::Overloaded {
            self.is_primary_overloaded |= node == self.primary;
        } else {
            if failure.kind == FailureKind::Unauthorized
                || (node == self.primary && failure.kind == FailureKind::Refused)
            {
                // Validity depends on the bytes and the cluster file alone, so the client can judge it.
                verify_request(self.request.clone(), self.client.get_cluster()).map_err(
                    |error| match error {
                        // `InvalidRequest` would mean that the request had no effect.
                        curlew_types::Error::Expired { .. } => {
                            Error::Refused(format!("{error}; its own epoch may have decided it"))
                        }
                        _ => Error::from_invalid_request(error),
                    },
                )?;
            }
            self.state
                .selector
                .lock()
                .record_failure(node, Instant::now());
        }
        self.failures.add_failure(node, failure);
        self.failures.find_permanent_error().map_or(Ok(()), Err)
    }

    /// Whether the ingress still delivers receipts, in order. Then the cluster is slow, and more
    /// copies of the request would make it slower.
    fn is_queued_behind_load(&self) -> bool {
        let margin = OVERTAKE_MARGIN + compute_size_delay(&self.request);
        let is_overtaken =
            *self.state.newest_committed_start.lock() > Some(self.started_at + margin);
        !is_overtaken
            && self.attempts.running_nodes.contains(self.primary)
            && self.state.selector.lock().has_answered_within(
                self.primary,
                self.failover_delay,
                Instant::now(),
            )
    }

    fn start_failover(&mut self) {
        let node_count = self.choose_failover_count();
        self.failover_count += 1;
        let nodes = self
            .state
            .selector
            .lock()
            .select_alternatives(node_count, self.attempts.started_nodes);
        for node in nodes {
            self.send_request(node, node_count == FAILOVER_NODE_COUNT);
        }
    }

    /// Returns how many more nodes get the request.
    fn choose_failover_count(&mut self) -> usize {
        if self.failover_count >= MAX_FAILOVER_COUNT {
            return 0;
        }
        let is_majority =
            |kind| self.failures.count_failures(kind) * 2 > self.attempts.started_nodes.len();
        if self.failover_count > 0
            && (is_majority(FailureKind::Unauthorized) || is_majority(FailureKind::Refused))
        {
            // A quorum holds the f + 1 honest nodes that confirm a true refusal.
            return self.client.get_cluster().get_quorum();
        }
        if self.is_primary_overloaded || is_majority(FailureKind::Overloaded) {
            return usize::from(self.state.overload_retries.check().is_ok());
        }
        if self.escalation_permit.is_none() {
            let weight = self
                .request
                .get_update_count()
                .clamp(MIN_REQUEST_WEIGHT, MAX_ESCALATED_UPDATE_COUNT / 2);
            self.escalation_permit = Arc::clone(&self.state.escalation_permits)
                .try_acquire_many_owned(weight as u32)
                .ok();
        }
        let node_count = match self.escalation_permit {
            Some(_) => FAILOVER_NODE_COUNT,
            None => 1,
        };
        (0..node_count)
            .take_while(|_| self.state.failover_calls.check().is_ok())
            .count()
    }
}
