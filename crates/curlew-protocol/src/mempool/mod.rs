//! Requests on their way from an ingress to the chain (`docs/protocol.md` section 5).
//!
//! A small request is forwarded to the proposer. Every other one, and each forward that is late, takes
//! the ingress's lane. Signatures are verified on other threads.

mod admission;
mod boot_requests;
mod capacity;
mod forwarder;
mod ingress;
mod intake;
mod lanes;
mod messages;
mod queue;
mod rate_limits;
mod retrieval;
mod store;
mod throttle;
mod tracker;
mod verification;
mod window;

use std::time::Duration;

pub(crate) use curlew_safety::Batch;
use curlew_safety::{ProposalChain, Safety};
use curlew_table::Table;
use curlew_types::{Change, Cluster, Height, NodeIndex, NodeSet, Request};

pub use self::admission::{Admission, AdmissionPermit, Load};
use self::boot_requests::{BootRequests, get_max_boot_height};
use self::capacity::Capacity;
use self::forwarder::Forwarder;
use self::ingress::Ingress;
use self::intake::{Intake, Limits};
use self::lanes::{LaneWriter, Lanes, Stage};
use self::queue::VerificationQueue;
pub(crate) use self::rate_limits::DeficitReport;
use self::rate_limits::RateLimits;
use self::retrieval::Retrieval;
pub(crate) use self::store::{BatchStore, Unusable};
use self::throttle::Throttle;
use self::verification::{Origin, Source, Verifier};
pub use self::verification::{VerificationJob, VerificationOutput};
use self::window::DecidedRate;
use crate::context::Context;
use crate::dissemination::Links;
use crate::recent_ids::RecentIds;
use crate::tuning::{
    DECISION_TIMEOUT, EFFICIENT_BATCH_BYTES, LAG_TIMEOUT, OVERDUE_TIMEOUT, PEAK_BYTES_PER_SECOND,
    REQUEST_LIFETIME, RETRY_TIMEOUT, VERIFICATION_INTERVAL, get_min_tick,
};

/// A request that was proposed before these is found in the table instead.
const PROPOSED_ID_COUNT: usize = 14_000;

pub(crate) struct Mempool {
    pub store: BatchStore,
    /// Empty unless this node is the proposer.
    pub intake: Intake,
    pub lanes: Lanes,
    pub rate_limits: RateLimits,
    /// This node is the proposer of a term that it entered since it started.
    is_proposing: bool,
    /// This node has begun a term as the proposer, and has adopted no view since.
    has_proposed_since_adoption: bool,
    ingress: Ingress,
    forwarder: Forwarder,
    writer: LaneWriter,
    boot_requests: BootRequests,
    retrieval: Retrieval,
    queue: VerificationQueue,
    verifier: Verifier,
    throttle: Throttle,
    decided_rate: DecidedRate,
    /// The heights at which the chain took its most recent requests.
    proposed_heights: RecentIds<Height>,
    next_queue_job_at: Duration,
    /// See [`Self::is_forwarding_ignored`].
    bypassed_since: Option<Duration>,
}

/// Returns the minimums of the forward window and of the lane's. The first is half a second of this node's
/// receipts, or of its share if one region has the whole peak. The second is a second of its receipts, or of an equal share.
fn compute_min_windows(cluster: &Cluster, receipt_bytes_per_second: usize) -> (usize, usize) {
    let rate = receipt_bytes_per_second.max(PEAK_BYTES_PER_SECOND / cluster.get_node_count());
    let region_rate = PEAK_BYTES_PER_SECOND * cluster.get_region_count() / cluster.get_node_count();
    (rate.max(region_rate) / 2, rate)
}

impl Mempool {
    pub fn new(cluster: &Cluster) -> Self {
        let (min_forward_bytes, min_lane_bytes) = compute_min_windows(cluster, 0);
        Self {
            store: BatchStore::default(),
            intake: Intake::default(),
            lanes: Lanes::new(cluster),
            rate_limits: RateLimits::new(cluster),
            is_proposing: false,
            has_proposed_since_adoption: false,
            ingress: Ingress::new(),
            forwarder: Forwarder::new(min_forward_bytes),
            writer: LaneWriter::new(cluster, min_lane_bytes),
            boot_requests: BootRequests::default(),
            retrieval: Retrieval::new(cluster),
            queue: VerificationQueue::default(),
            verifier: Verifier::new(),
            throttle: Throttle::new(cluster.get_node_count()),
            decided_rate: DecidedRate::default(),
            proposed_heights: RecentIds::new(PROPOSED_ID_COUNT),
            next_queue_job_at: Duration::ZERO,
            bypassed_since: None,
        }
    }

    /// Returns the number of clients' requests that wait here for their answer.
    pub fn get_submitted_count(&self) -> usize {
        self.ingress.tracker.get_request_count()
    }

    pub fn get_load(&self) -> Load {
        Load {
            congestion: 1.0 - self.writer.window.get_recovery(),
        }
    }

    /// See [`crate::Status::has_timed_out_request`]. It lasts until a client's retry would time out too.
    pub fn has_timed_out_request(&self, now: Duration) -> bool {
        (self.ingress.timed_out_at).is_some_and(|time| now < time + 2 * REQUEST_LIFETIME)
    }

    /// Returns the lowest height whose certificate would answer a client or stop a timer.
    pub fn get_awaited_height(&self) -> Option<Height> {
        let heights = [
            self.ingress.tracker.get_awaited_height(),
            self.lanes.get_awaited_height(),
        ];
        heights.into_iter().flatten().min()
    }

    /// `proposed_height` is that of the newest proposal that this node has received.
    pub fn has_overdue_request(
        &self,
        context: &Context,
        safety: &Safety,
        proposed_height: Option<Height>,
    ) -> bool {
        // A certified view that this node has yet to adopt may hold the batches.
        let behind_since = safety.get_certificates().iter_unadopted().last();
        let time = behind_since.map_or(context.now, |(_, time)| *time);
        self.lanes.has_overdue_batch(
            context,
            &self.throttle,
            time,
            self.writer.is_delayed(context),
            proposed_height <= Some(safety.get_chain().get_tip_height()),
        ) || (self.boot_requests).has_overdue_request(context, safety.get_chain())
    }

    /// Returns whether the proposer keeps leaving most small requests to the lanes, although those show no overload.
    pub fn is_forwarding_ignored(&self, context: &Context) -> bool {
        (self.bypassed_since).is_some_and(|time| context.has_expired(time, OVERDUE_TIMEOUT))
    }

    /// Records that this node lacks processor time, so that it cannot judge the proposer closely.
    pub fn record_late_poll(&mut self, now: Duration) {
        self.writer.record_delay(now);
    }

    /// `obstacle` says why this node cannot get any request decided.
    pub fn submit_requests(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        requests: Vec<Request>,
        obstacle: Option<String>,
    ) {
        self.verifier.cache_requests(&requests);
        let admitted = (self.ingress).submit_requests(
            context,
            safety,
            &self.rate_limits,
            &self.proposed_heights,
            requests,
            obstacle,
        );
        self.forwarder.add_requests(admitted);
    }

    pub fn submit_boot_request(&mut self, context: &mut Context, request: Request) {
        self.boot_requests.submit_request(context, request);
    }

    pub fn remove_peer(&mut self, peer: NodeIndex) {
        self.queue.remove_peer(peer);
    }

    /// A new proposer begins with its undecided batches and those that a quorum has reported. No
    /// request is sent to it.
    pub fn enter_term(&mut self, context: &mut Context, safety: &Safety) {
        self.is_proposing = context.get_proposer() == Some(context.node);
        self.intake = Intake::default();
        self.bypassed_since = None;
        if self.is_proposing {
            self.has_proposed_since_adoption = true;
            self.intake.restart(safety, context.now);
        }
        // Lanes relieve full links, but not busy processors.
        if context.backlogged_peers.is_empty() {
            self.forwarder.window.forget_late_acknowledgment();
        } else {
            self.intake.record_congestion(context.now);
        }
        self.retrieval = Retrieval::new(&context.cluster);
        self.queue = VerificationQueue::default();
        self.store.enter_term();
        self.lanes.enter_term(context);
        self.ingress.enter_term(context.now);
        self.writer
            .add_late_requests(self.forwarder.enter_term(context.now));
        self.boot_requests.enter_term(context);
    }

    /// Records that the chain's new tip, at `height`, holds `batches`.
    pub fn record_proposal(&mut self, batches: &[Batch], height: Height, now: Duration) {
        for request in batches.iter().flat_map(Batch::get_requests) {
            self.proposed_heights.insert(request.get_id(), height, 1);
        }
        self.ingress.tracker.record_proposal(batches, height);
        self.forwarder.record_proposal(&self.ingress.tracker, now);
        self.intake.tracker.record_proposal(batches, height);
        self.lanes.record_proposal(batches, height, now);
    }

    /// Records that the chain has dropped its entries.
    pub fn forget_proposals(&mut self) {
        self.proposed_heights = RecentIds::new(PROPOSED_ID_COUNT);
        self.ingress.tracker.forget_proposals();
        self.intake.tracker.forget_proposals();
        self.lanes.forget_proposals();
    }

    /// Records that `change` has been joined into the decided table `previous`.
    pub fn record_adoption(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        previous: &Table,
        change: &Change,
    ) {
        self.has_proposed_since_adoption = false;
        self.store.record_adoption(context.now);
        self.ingress.answer_decided(context, safety);
        self.intake.remove_decided(context, safety.get_chain());
        (self.lanes).record_adoption(context, safety.get_decided().get_height());
        if let Change::Requests(requests) = change {
            self.rate_limits.charge_decided(context, requests, previous);
            let byte_count = requests
                .iter()
                .map(|request| request.get_bytes().len())
                .sum();
            self.decided_rate.record_adoption(byte_count, context.now);
        }
    }

    /// `has_quorum` says that enough nodes are reachable and voting for a certificate.
    pub fn poll(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        links: &Links,
        has_quorum: bool,
    ) {
        let (chain, now) = (safety.get_chain(), context.now);
        (self.rate_limits).apply_reports(context, safety.get_decided().get_height());
        let deferred = self.ingress.take_due_deferred();
        if !deferred.is_empty() {
            self.submit_requests(context, safety, deferred, None);
        }
        self.ingress.poll(context, safety, &self.rate_limits);
        self.poll_lanes(context, chain, links);
        self.poll_windows(context, chain, links, has_quorum);
        (self.intake.tracker).look_up_unproposed(chain, now, |_| false);
        if self
            .lanes
            .lags_by(context, DECISION_TIMEOUT + RETRY_TIMEOUT)
        {
            self.intake.record_congestion(now);
        }
        self.intake.remove_decided(context, chain);
        (self.intake).update_window(context, self.decided_rate.get_bytes_per_second());
        let is_late = self.lanes.lags_by(context, LAG_TIMEOUT)
            || (self.intake.tracker.iter().next())
                .is_some_and(|entry| context.has_expired(entry.added_at, LAG_TIMEOUT));
        self.throttle.poll(is_late, now);
        let boot_requests = self.boot_requests.poll(context, chain);
        if self.is_proposing {
            (self.intake).add_requests(&boot_requests, Limits::default(), now);
        }
        self.retrieval.remove_expired(context);
        self.store.remove_expired(context);
    }

    /// An honest proposer drops the requests that exceed a rate limit or `max_entry_count`. Every node
    /// sees that in its decided table, so such requests start no timer.
    fn poll_lanes(&mut self, context: &mut Context, chain: &ProposalChain, links: &Links) {
        let (decided, tip, now) = (chain.get_base_table(), chain.get_tip_table(), context.now);
        let capacities = [decided, tip].map(|table| Capacity::new(context, table));
        let is_dropped = |request: &Request, capacity: &Capacity| {
            self.rate_limits.is_in_debt(request.get_author(), now)
                || capacity.check_request(request).is_err()
        };
        let is_proposed =
            |request: &Request| request.is_dominated_by(tip) || is_dropped(request, &capacities[1]);
        let is_settled = |request: &Request| {
            request.is_dominated_by(decided)
                || (!self.ingress.tracker.contains(request) && is_dropped(request, &capacities[0]))
        };
        let find_stage = |requests: &[Request]| {
            if requests.iter().all(is_settled) {
                Stage::Settled
            } else if requests.iter().all(is_proposed) {
                Stage::Proposed(chain.get_tip_height())
            } else {
                Stage::Unproposed
            }
        };
        let rate = self.decided_rate.get_bytes_per_second();
        self.lanes
            .poll(context, &mut self.store, links, rate, find_stage);
        self.writer.poll(context, &mut self.lanes, &mut self.store);
    }

    fn poll_windows(
        &mut self,
        context: &mut Context,
        chain: &ProposalChain,
        links: &Links,
        has_quorum: bool,
    ) {
        if let Some(proposer) = context.get_proposer() {
            let delay = links.estimate_round_trip(proposer) + get_min_tick(&context.cluster);
            let (tracker, table) = (&self.ingress.tracker, chain.get_tip_table());
            let late = (self.forwarder).take_late_requests(context, tracker, table, delay);
            self.writer.add_late_requests(late);
        }
        let expired = self.writer.take_expired_requests(context);
        self.ingress.refuse_as_overloaded(context, &expired);
        let is_bypassed =
            self.forwarder.is_mostly_bypassed(context.now) && !self.writer.is_delayed(context);
        self.bypassed_since = is_bypassed.then(|| self.bypassed_since.unwrap_or(context.now));
        if !has_quorum {
            self.forwarder.record_missing_quorum(context.now);
            self.writer.record_missing_quorum(context.now);
            self.lanes.restart_timers(context.now);
        }
        let (min_forward_bytes, min_lane_bytes) =
            compute_min_windows(&context.cluster, self.ingress.compute_receipt_rate(context));
        (self.forwarder.window).update_limits(context, min_forward_bytes);
        self.writer.window.update_limits(context, min_lane_bytes);
    }

    /// Returns when [`Self::finish_event`] has something to send, or a job to start.
    pub fn get_deadline(&self, context: &Context) -> Option<Duration> {
        let may_start_job = self.queue.get_byte_count() > 0
            && self.verifier.has_free_job(Source::Queue)
            && !(self
                .intake
                .get_open_classes(context, self.verifier.get_queue_bytes()))
            .is_empty();
        let deadlines = [
            self.forwarder.get_deadline(),
            self.writer.get_deadline(),
            self.lanes.get_deadline(),
            may_start_job.then_some(self.next_queue_job_at),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Runs after each event. `is_progressing` says that the term has certificates.
    pub fn finish_event(
        &mut self,
        context: &mut Context,
        chain: &ProposalChain,
        links: &Links,
        is_progressing: bool,
    ) {
        // Under overload, forwards would only add to what a term needs for its first certificate.
        let may_forward = is_progressing || !self.writer.is_delayed(context);
        let requests = self
            .forwarder
            .forward_requests(context, &self.ingress.tracker, may_forward);
        self.writer.add_requests(requests, context.now);
        self.writer.write_batches(
            context,
            &mut self.lanes,
            &mut self.store,
            links.get_peers(),
            |request| self.ingress.tracker.contains(request),
        );
        self.lanes
            .send_reports(context, self.writer.is_delayed(context));
        if self.is_proposing {
            let mut limits = Limits {
                rates: Some(&self.rate_limits),
                capacity: Some(Capacity::new(context, chain.get_tip_table())),
            };
            for batch in self.lanes.take_reported(context, &self.store) {
                let decided = chain.get_base_table();
                (self.intake).add_reported_batch(batch, decided, &mut limits, context.now);
            }
        }
        self.start_jobs(context, chain.get_base_table());
    }

    fn start_jobs(&mut self, context: &mut Context, decided: &Table) {
        let (verifier, store) = (&mut self.verifier, &mut self.store);
        while verifier.start_job(context, decided, Source::Store, |_| store.take_unverified()) {}
        // While the cluster lags, more jobs would take the processors from the joins and votes.
        while (!self.lanes.lags_by(context, LAG_TIMEOUT) || verifier.is_idle(Source::Lanes))
            && verifier.start_job(context, decided, Source::Lanes, |context| {
                let (owner, body) = self.lanes.take_unverified(context, store, &self.throttle)?;
                Some((Origin::Lane(Some(owner)), body))
            })
        {}
        while self.queue.get_byte_count() > 0
            && (context.now >= self.next_queue_job_at
                || self.queue.get_byte_count() >= EFFICIENT_BATCH_BYTES)
        {
            self.next_queue_job_at = context.now + VERIFICATION_INTERVAL;
            let classes = (self.intake).get_open_classes(context, verifier.get_queue_bytes());
            if !verifier.start_job(context, decided, Source::Queue, |context| {
                self.queue.pop_batch(context, classes)
            }) {
                break;
            }
        }
    }

    /// Returns the peers whose batches have added requests to the intake.
    pub fn handle_verified(
        &mut self,
        context: &mut Context,
        chain: &ProposalChain,
        output: VerificationOutput,
    ) -> NodeSet {
        let mut sources = NodeSet::default();
        let max_boot_height = get_max_boot_height(context, chain);
        for (origin, id, result) in self.verifier.finish_job(output) {
            if let Ok(batch) = &result {
                let source = match origin {
                    Origin::Lane(owner) => owner,
                    Origin::Forwarded(peer) => Some(peer),
                    Origin::Nacked(peer) => (!self.intake.is_stalled(context)).then_some(peer),
                    Origin::Proposed => None,
                };
                self.throttle
                    .charge_batch(batch, source, chain.get_base_table(), context.now);
            }
            let (peer, limits) = match origin {
                Origin::Proposed | Origin::Lane(_) => {
                    self.store.set_result(&id, result.ok());
                    continue;
                }
                Origin::Forwarded(peer) => {
                    let capacity = Some(Capacity::new(context, chain.get_tip_table()));
                    let rates = Some(&self.rate_limits);
                    (peer, Limits { rates, capacity })
                }
                Origin::Nacked(peer) => {
                    let rates = (!self.intake.is_stalled(context)).then_some(&self.rate_limits);
                    let capacity = None;
                    (peer, Limits { rates, capacity })
                }
            };
            match result {
                Ok(batch) => {
                    let requests = (batch.get_requests().iter())
                        .filter(|request| request.is_allowed_at(max_boot_height));
                    if self.is_proposing && self.intake.add_requests(requests, limits, context.now)
                    {
                        sources.insert(peer);
                    }
                }
                Err(misbehavior) => context.ban_peer(peer, misbehavior),
            }
        }
        self.lanes.advance_lanes(context, &mut self.store);
        sources
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{BatchBody, Message};
    use crate::test_requests::{build_context, sign_withdrawal};

    #[test]
    fn charge_no_peer_for_late_envelopes() {
        let mut context = build_context(0);
        let mut mempool = Mempool::new(&context.cluster);
        mempool.has_proposed_since_adoption = true;
        let bodies = Vec::from_iter(
            (1..=5_000).map(|version| BatchBody::encode([&*sign_withdrawal(version)])),
        );
        let (first_id, last_id) = (bodies[0].get_id(), bodies[4_999].get_id());
        for bodies in bodies.chunks(100) {
            let payload = Message::Batches(bodies.to_vec()).encode();
            mempool.handle_late_payload(&mut context, &payload);
        }
        assert!(mempool.store.get_body(&first_id).is_some());
        assert!(mempool.store.get_body(&last_id).is_none());
        for peer in context.cluster.get_all_nodes().iter() {
            assert!(mempool.retrieval.add_nacked(peer, last_id, context.now));
        }
    }
}
