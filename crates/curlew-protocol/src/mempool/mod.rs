//! Requests on their way from an ingress to the chain (`docs/protocol.md` section 5).
//!
//! A small request is forwarded to the proposer. Every other one, and each forward that is late, takes
//! the ingress's lane. Signatures are verified on other threads.

mod admission;
mod boot_requests;
mod capacity;
mod forwarder;
mod ingress;
mod lanes;
mod messages;
mod proposal_queue;
mod proposing;
mod queue;
mod rate_limits;
mod recent_sum;
mod retrieval;
mod store;
mod throttle;
mod tracker;
mod verifier;

use std::time::Duration;

pub(crate) use curlew_safety::Batch;
use curlew_safety::{ProposalChain, RateLimitState, Safety};
use curlew_table::Table;
use curlew_types::{Change, Cluster, Height, NodeIndex, NodeSet, Request, prefetch_requests};

pub use self::admission::{Admission, AdmissionPermit};
use self::boot_requests::{BootRequests, get_max_boot_height};
use self::capacity::Capacity;
use self::forwarder::Forwarder;
use self::ingress::Ingress;
use self::lanes::{LaneWriter, Lanes, Stage};
use self::proposal_queue::{Limits, ProposalQueue};
use self::proposing::ForwardCopies;
use self::queue::VerificationQueue;
pub(crate) use self::rate_limits::BalanceReport;
use self::rate_limits::RateLimits;
use self::retrieval::Retrieval;
pub(crate) use self::store::{BatchStore, Unusable};
use self::throttle::{Flow, Throttle};
use self::verifier::Verifier;
use crate::context::Context;
use crate::links::Links;
use crate::service_rate::{Load, ServiceRate};
use crate::tuning::{
    EFFICIENT_BATCH_BYTES, LAG_TIMEOUT, OVERDUE_TIMEOUT, REQUEST_LIFETIME, VERIFICATION_INTERVAL,
    get_lane_interval, get_min_tick,
};
use crate::verification::{Origin, Source, VerificationOutput};

pub(crate) struct Mempool {
    store: BatchStore,
    /// Empty unless this node is the proposer.
    proposal_queue: ProposalQueue,
    lanes: Lanes,
    rate_limits: RateLimits,
    /// This node is the proposer of a term that it entered since it started.
    is_proposing: bool,
    /// This node has begun a term as the proposer, and has adopted no view since.
    has_proposed_since_adoption: bool,
    ingress: Ingress,
    forwarder: Forwarder,
    forward_copies: ForwardCopies,
    writer: LaneWriter,
    boot_requests: BootRequests,
    retrieval: Retrieval,
    queue: VerificationQueue,
    verifier: Verifier,
    throttle: Throttle,
    service_rate: ServiceRate,
    next_queue_job_at: Duration,
    /// After a small job, the lanes' batches wait until then. A signature costs less in a larger job.
    next_lane_job_at: Option<Duration>,
    /// See [`Self::is_forwarding_ignored`].
    bypassed_since: Option<Duration>,
}

/// Returns whether all `requests` satisfy `predicate`, which looks them up in `table`. The first usually decides.
fn check_all_requests(
    table: &Table,
    requests: &[Request],
    predicate: impl Fn(&Request) -> bool,
) -> bool {
    requests.first().is_none_or(&predicate) && {
        prefetch_requests(table, requests.iter().map(|request| &**request));
        requests.iter().all(predicate)
    }
}

impl Mempool {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            store: BatchStore::default(),
            proposal_queue: ProposalQueue::default(),
            lanes: Lanes::new(cluster),
            rate_limits: RateLimits::new(cluster),
            is_proposing: false,
            has_proposed_since_adoption: false,
            ingress: Ingress::default(),
            forward_copies: ForwardCopies::default(),
            forwarder: Forwarder::new(),
            writer: LaneWriter::new(cluster),
            boot_requests: BootRequests::default(),
            retrieval: Retrieval::new(cluster),
            queue: VerificationQueue::default(),
            verifier: Verifier::default(),
            throttle: Throttle::new(),
            service_rate: ServiceRate::default(),
            next_queue_job_at: Duration::ZERO,
            next_lane_job_at: None,
            bypassed_since: None,
        }
    }

    /// Returns the number of clients' requests that wait here for their answer.
    pub fn get_submitted_count(&self) -> usize {
        self.ingress.tracker.get_request_count()
    }

    pub fn get_closed_lanes(&self) -> NodeSet {
        self.lanes.get_closed_lanes()
    }

    /// Sets how long this node's requests can wait without adding to the tail latency.
    pub fn set_slack(&mut self, slack: Duration) {
        self.forwarder.set_slack(slack);
    }

    pub fn get_load(&self) -> Load {
        self.service_rate.get_load()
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

    /// `unavailable_reason` says why this node cannot get any request decided.
    pub fn submit_requests(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        requests: Vec<Request>,
        unavailable_reason: Option<String>,
    ) {
        let mut admitted = (self.ingress).submit_requests(
            context,
            safety,
            &self.rate_limits,
            requests,
            unavailable_reason,
        );
        // In the forwards, a throttled operator would make the others wait.
        let is_throttled = |request: &mut Request| {
            (self.throttle)
                .is_throttled(self.ingress.tracker.get_update_count(request.get_author()))
        };
        (self.writer).add_requests(admitted.extract_if(.., is_throttled).collect());
        self.forwarder.add_requests(admitted);
    }

    pub fn submit_boot_request(&mut self, context: &mut Context, request: Request) {
        self.boot_requests.submit_request(context, request);
    }

    /// Lends the batches to the component that moves and builds the proposals.
    pub fn lend_store(&mut self) -> &mut BatchStore {
        &mut self.store
    }

    pub fn is_flooded(&self, now: Duration) -> bool {
        self.throttle.has_busy_source(now) || self.throttle.is_active()
    }

    /// Returns whether a batch that a quorum has reported is undecided for longer than usual.
    pub fn is_lagging(&self, context: &Context) -> bool {
        self.lanes.lags_by(context, LAG_TIMEOUT)
    }

    pub fn get_rate_limit_state(&self, context: &Context) -> RateLimitState {
        self.rate_limits.get_state(context)
    }

    pub fn restore_rate_limits(&mut self, context: &Context, state: &RateLimitState) {
        self.rate_limits.restore_state(context, state);
    }

    pub fn persist_rate_limits(&mut self, context: &mut Context) {
        self.rate_limits.persist_state(context);
    }

    pub fn record_negative_balances(&mut self, peer: NodeIndex, report: BalanceReport) {
        self.rate_limits.record_report(peer, report);
    }

    pub fn remove_peer(&mut self, peer: NodeIndex) {
        self.queue.remove_peer(peer);
    }

    /// A new proposer begins with its undecided batches and those that a quorum has reported. No
    /// request is sent to it.
    pub fn enter_term(&mut self, context: &mut Context, safety: &Safety) {
        self.is_proposing = context.get_proposer() == Some(context.node);
        self.proposal_queue = ProposalQueue::default();
        self.bypassed_since = None;
        if self.is_proposing {
            self.has_proposed_since_adoption = true;
            self.proposal_queue.restart(safety, context.now);
        }
        self.retrieval = Retrieval::new(&context.cluster);
        self.queue = VerificationQueue::default();
        self.store.enter_term();
        self.lanes.enter_term(context);
        self.ingress.enter_term(context.now);
        self.writer
            .add_requests(self.forwarder.enter_term(context.now));
        self.boot_requests.enter_term(context);
    }

    /// Records that the chain's new tip, at `height`, holds `batches`.
    pub fn record_proposal(&mut self, batches: &[Batch], height: Height, now: Duration) {
        let (lane_batches, own_batches): (Vec<_>, Vec<_>) =
            (batches.iter().cloned()).partition(|batch| self.store.is_in_lane(&batch.get_id()));
        let tracker = &mut self.ingress.tracker;
        if !own_batches.is_empty() {
            tracker.record_proposal(&own_batches, height);
            self.forwarder.record_own_batches(tracker);
        }
        tracker.record_proposal(&lane_batches, height);
        self.forwarder.record_lane_batches(tracker, now);
        self.proposal_queue.tracker.record_proposal(batches, height);
        self.lanes.record_proposal(batches, height, now);
    }

    /// Records that the chain has dropped its entries.
    pub fn forget_proposals(&mut self) {
        self.ingress.tracker.forget_proposals();
        self.proposal_queue.tracker.forget_proposals();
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
        self.proposal_queue
            .remove_decided(context, safety.get_chain());
        (self.lanes).record_adoption(context, safety.get_decided().get_height());
        if let Change::Requests(requests) = change {
            self.rate_limits.charge_decided(context, requests, previous);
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
        if self.writer.is_congested(context, links.get_peers()) {
            self.service_rate.record_congestion();
        }
        (self.service_rate).poll(self.throttle.is_active(), now);
        self.poll_lanes(context, chain, links);
        self.poll_forwards(context, chain, links, has_quorum);
        (self.proposal_queue.tracker).look_up_unproposed(chain, now, |_| false);
        self.proposal_queue.remove_decided(context, chain);
        let is_late = self.lanes.lags_by(context, LAG_TIMEOUT)
            || (self.proposal_queue.tracker.iter().next())
                .is_some_and(|entry| context.has_expired(entry.added_at, LAG_TIMEOUT));
        self.throttle.poll(is_late, self.get_load(), now);
        let boot_requests = self.boot_requests.poll(context, chain);
        if self.is_proposing {
            (self.proposal_queue).add_requests(&boot_requests, Limits::default(), now);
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
            self.rate_limits
                .has_negative_balance(request.get_author(), now)
                || capacity.check_request(request).is_err()
        };
        let is_proposed =
            |request: &Request| request.is_dominated_by(tip) || is_dropped(request, &capacities[1]);
        let is_settled = |request: &Request| {
            request.is_dominated_by(decided)
                || (!self.ingress.tracker.contains(request) && is_dropped(request, &capacities[0]))
        };
        let find_stage = |requests: &[Request]| {
            if check_all_requests(decided, requests, is_settled) {
                Stage::Settled
            } else if check_all_requests(tip, requests, is_proposed) {
                Stage::Proposed(chain.get_tip_height())
            } else {
                Stage::Unproposed
            }
        };
        let load = self.get_load();
        self.lanes
            .poll(context, &mut self.store, links, load, find_stage);
        self.writer.poll(context, &mut self.lanes, &mut self.store);
    }

    fn poll_forwards(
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
            self.writer.add_requests(late);
        }
        let is_bypassed =
            self.forwarder.is_mostly_bypassed(context.now) && !self.writer.is_delayed(context);
        self.bypassed_since = is_bypassed.then(|| self.bypassed_since.unwrap_or(context.now));
        if !has_quorum {
            self.forwarder.record_missing_quorum(context.now);
            self.writer.record_missing_quorum(context.now);
            self.lanes.restart_timers(context.now);
            self.boot_requests.restart_timers(context.now);
        }
    }

    /// Returns when [`Self::finish_event`] has something to send, or a job to start.
    pub fn get_deadline(&self, context: &Context) -> Option<Duration> {
        let may_start_job = self.queue.get_byte_count() > 0
            && self.verifier.has_free_job(Source::Queue)
            && !(self.proposal_queue.get_open_classes(
                context,
                self.service_rate.get_load(),
                self.verifier.get_queue_bytes(),
            ))
            .is_empty();
        let deadlines = [
            self.forwarder.get_deadline(),
            self.writer.get_deadline(),
            self.lanes.get_deadline(),
            may_start_job.then_some(self.next_queue_job_at),
            self.next_lane_job_at,
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Runs after each event. `is_progressing` says that the term has certificates, and `can_build` that a
    /// stored proposal waits only for this thread.
    pub fn finish_event(
        &mut self,
        context: &mut Context,
        chain: &ProposalChain,
        links: &Links,
        is_progressing: bool,
        is_proposer_silent: bool,
        can_build: bool,
    ) {
        // The lanes then spread and verify the requests during the election.
        if is_proposer_silent {
            self.writer.add_requests(self.forwarder.take_unproposed());
        }
        // Forwards would add to what a term needs for its first certificate, and a lane outlasts the term.
        let requests = self.forwarder.forward_requests(
            context,
            &self.ingress.tracker,
            links.get_peers(),
            is_progressing && !is_proposer_silent,
        );
        self.writer.add_requests(requests);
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
            for batch in self.lanes.take_reported(&self.store) {
                let decided = chain.get_base_table();
                (self.proposal_queue).add_reported_batch(batch, decided, &mut limits, context.now);
            }
        }
        self.start_jobs(context, chain.get_base_table());
        (self.service_rate).set_busy(can_build || self.verifier.is_busy(), context.now);
    }

    fn start_jobs(&mut self, context: &mut Context, decided: &Table) {
        let (verifier, store) = (&mut self.verifier, &mut self.store);
        // What was sent ahead waits for the running jobs, so a busy host verifies larger and cheaper batches.
        while (verifier.is_idle(Source::Store) || store.has_named_candidate())
            && verifier.start_job(context, decided, Source::Store, |_| store.take_unverified()) > 0
        {
        }
        self.next_lane_job_at.take_if(|time| context.now >= *time);
        // Under overload, more jobs would take the processors from the joins and votes.
        while self.next_lane_job_at.is_none()
            && (!self.lanes.is_overloaded(context) || verifier.is_idle(Source::Lanes))
            && let byte_count @ 1.. =
                verifier.start_job(context, decided, Source::Lanes, |context| {
                    let (owner, body) =
                        self.lanes.take_unverified(context, store, &self.throttle)?;
                    Some((Origin::Lane(Some(owner)), body))
                })
        {
            self.next_lane_job_at = (byte_count < EFFICIENT_BATCH_BYTES)
                .then(|| context.now + get_lane_interval(&context.cluster) / 3);
        }
        while self.queue.get_byte_count() > 0
            && (context.now >= self.next_queue_job_at
                || self.queue.get_byte_count() >= EFFICIENT_BATCH_BYTES)
        {
            self.next_queue_job_at = context.now + VERIFICATION_INTERVAL;
            let classes = (self.proposal_queue).get_open_classes(
                context,
                self.service_rate.get_load(),
                verifier.get_queue_bytes(),
            );
            let pop_batch = |context: &Context| self.queue.pop_batch(context, classes);
            if verifier.start_job(context, decided, Source::Queue, pop_batch) == 0 {
                break;
            }
        }
    }

    /// Returns the peers whose batches have added requests to the proposal queue.
    pub fn handle_verified(
        &mut self,
        context: &mut Context,
        chain: &ProposalChain,
        output: VerificationOutput,
    ) -> NodeSet {
        let mut sources = NodeSet::default();
        (self.service_rate).record_verification(output.get_byte_count());
        let max_boot_height = get_max_boot_height(context, chain);
        for (origin, id, result) in self.verifier.finish_job(output) {
            if let Ok(batch) = &result {
                let source = match origin {
                    Origin::Lane(owner) => owner.map(Flow::Lane),
                    Origin::Forwarded(peer) => Some(Flow::ToProposer(peer)),
                    Origin::Nacked(peer) => {
                        (!self.proposal_queue.is_stalled(context)).then_some(Flow::ToProposer(peer))
                    }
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
                    let rates =
                        (!self.proposal_queue.is_stalled(context)).then_some(&self.rate_limits);
                    let capacity = None;
                    (peer, Limits { rates, capacity })
                }
            };
            match result {
                Ok(batch) => {
                    let requests = (batch.get_requests().iter())
                        .filter(|request| request.is_allowed_at(max_boot_height));
                    if self.is_proposing
                        && self
                            .proposal_queue
                            .add_requests(requests, limits, context.now)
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
