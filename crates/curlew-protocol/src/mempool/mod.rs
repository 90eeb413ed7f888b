//! Requests on their way from an ingress to the chain (`docs/protocol.md` section 5).
//!
//! Whatever fails, a request's bytes reach a node a bounded number of times in each term, and its
//! signature is verified once, on another thread.

mod admission;
mod announcer;
mod boot_requests;
mod capacity;
mod censorship;
mod deadline;
mod ingress;
mod intake;
mod load;
mod messages;
mod queue;
mod rate_limits;
mod retrieval;
mod shares;
mod slots;
mod store;
mod tracker;
mod verification;

use std::collections::VecDeque;
use std::time::Duration;

pub(crate) use curlew_safety::Batch;
use curlew_safety::{ProposalChain, Safety};
use curlew_table::Table;
use curlew_types::{Author, Change, Cluster, Height, NodeIndex, NodeSet, Request};

pub use self::admission::{Admission, AdmissionPermit};
use rand::RngExt;
use rand::seq::IndexedRandom;

use self::boot_requests::{BootRequests, get_max_boot_height};
use self::capacity::Capacity;
use self::censorship::CensorshipMonitor;
use self::ingress::Ingress;
use self::intake::Intake;
pub use self::load::Load;
use self::load::LoadMeter;
use self::queue::{Class, VerificationQueue};
pub(crate) use self::rate_limits::DeficitReport;
use self::rate_limits::RateLimits;
use self::retrieval::Retrieval;
use self::shares::OperatorShares;
pub(crate) use self::store::{BatchStore, Unusable};
use self::verification::{Origin, VerifiedCache};
pub use self::verification::{VerificationJob, VerificationOutput};
use crate::context::Context;
use crate::interface::Action;
use crate::message::BatchBody;
use crate::recent_ids::RecentIds;
use crate::tuning::{
    EFFICIENT_BATCH_BYTES, MAX_BATCH_BYTES, REQUEST_LIFETIME, VERIFICATION_INTERVAL,
    WINDOW_BYTES_PER_COST,
};

/// Proposed batches and queued ones each have this many jobs, so neither can starve the other.
const MAX_JOB_COUNT: usize = 3;
/// A request that was proposed before these is found in the table instead.
const PROPOSED_ID_COUNT: usize = 14_000;

pub(crate) struct Mempool {
    pub store: BatchStore,
    /// Empty unless this node is the proposer.
    pub intake: Intake,
    pub load_meter: LoadMeter,
    /// This node is the proposer of a term that it entered since it started.
    is_proposing: bool,
    /// This node has begun a term as the proposer, and has adopted no view since.
    has_proposed_since_adoption: bool,
    ingress: Ingress,
    censorship: CensorshipMonitor,
    boot_requests: BootRequests,
    retrieval: Retrieval,
    pub rate_limits: RateLimits,
    shares: OperatorShares,
    queue: VerificationQueue,
    cache: VerifiedCache,
    /// The heights at which the chain took its most recent requests.
    proposed_heights: RecentIds<Height>,
    store_job_count: usize,
    /// The input size of each running job of `queue`.
    queue_job_bytes: VecDeque<usize>,
    next_queue_job_at: Duration,
}

/// Returns a test for the operators whose requests an honest proposer may have dropped.
fn build_throttle_filter(
    rate_limits: &RateLimits,
    shares: &OperatorShares,
    now: Duration,
) -> impl Fn(Author) -> bool {
    move |author| rate_limits.is_in_debt(author, now) || shares.is_in_excess(author, now)
}

impl Mempool {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            store: BatchStore::default(),
            intake: Intake::default(),
            load_meter: LoadMeter::default(),
            is_proposing: false,
            has_proposed_since_adoption: false,
            ingress: Ingress::default(),
            censorship: CensorshipMonitor::new(cluster),
            boot_requests: BootRequests::default(),
            retrieval: Retrieval::new(cluster),
            rate_limits: RateLimits::new(cluster),
            shares: OperatorShares::new(),
            queue: VerificationQueue::default(),
            cache: VerifiedCache::new(),
            proposed_heights: RecentIds::new(PROPOSED_ID_COUNT),
            store_job_count: 0,
            queue_job_bytes: VecDeque::new(),
            next_queue_job_at: Duration::ZERO,
        }
    }

    /// Returns the number of clients' requests that wait here for their answer.
    pub fn get_submitted_count(&self) -> usize {
        self.ingress.tracker.get_request_count()
    }

    /// See [`crate::Status::has_timed_out_request`]. It lasts until a client's retry would time out too.
    pub fn has_timed_out_request(&self, now: Duration) -> bool {
        (self.ingress.timed_out_at).is_some_and(|time| now < time + 2 * REQUEST_LIFETIME)
    }

    /// Returns the lowest height whose certificate would answer a client or stop a timer.
    pub fn get_awaited_height(&self) -> Option<Height> {
        let submitted = self.ingress.tracker.get_awaited_height();
        (submitted
            .into_iter()
            .chain(self.censorship.tracker.get_awaited_height()))
        .min()
    }

    /// `proposed_height` is that of the newest proposal that this node has received.
    pub fn has_overdue_request(
        &self,
        context: &Context,
        chain: &ProposalChain,
        proposed_height: Option<Height>,
    ) -> bool {
        let is_behind = proposed_height > Some(chain.get_tip_height());
        let is_idle = self.load_meter.is_proposer_idle() && !is_behind;
        let is_throttled = build_throttle_filter(&self.rate_limits, &self.shares, context.now);
        let capacity = Capacity::new(context, chain.get_tip_table());
        self.ingress
            .has_overdue_request(context, is_idle, is_behind, &capacity, is_throttled)
            || self.censorship.has_overdue_request(context)
            || self.boot_requests.has_overdue_request(context, chain)
    }

    /// `obstacle` says why this node cannot get any request decided.
    pub fn submit_requests(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        requests: Vec<Request>,
        obstacle: Option<String>,
    ) {
        self.cache.insert_all(&requests);
        (self.ingress).submit_requests(
            context,
            safety,
            &self.rate_limits,
            &self.proposed_heights,
            requests,
            obstacle,
        );
    }

    pub fn submit_boot_request(&mut self, context: &mut Context, request: Request) {
        self.boot_requests.submit_request(context, request);
    }

    pub fn handle_new_proposer_path(&mut self, context: &mut Context) {
        self.ingress.forward_unproposed(context);
    }

    pub fn remove_peer(&mut self, peer: NodeIndex) {
        self.queue.remove_peer(peer);
    }

    /// Restarts every timer. A new proposer begins with its undecided batches, which count toward its
    /// window, and the requests that were announced to it.
    pub fn enter_term(&mut self, context: &mut Context, safety: &Safety) {
        let previous = std::mem::replace(
            &mut self.censorship,
            CensorshipMonitor::new(&context.cluster),
        );
        self.is_proposing = context.get_proposer() == Some(context.node);
        self.intake = Intake::default();
        if self.is_proposing {
            self.has_proposed_since_adoption = true;
            self.intake.restart(safety, context.now);
            let mut window = self.load_meter.compute_min_proposer_window() / 2;
            let announced =
                (previous.tracker.iter().map(|entry| &entry.request)).take_while(|request| {
                    let is_open = window > 0;
                    let byte_cost = request.get_bytes().len() / WINDOW_BYTES_PER_COST;
                    window = window.saturating_sub(request.get_cost().max(byte_cost));
                    is_open
                });
            let mut capacity = Capacity::new(context, safety.get_decided().get_table());
            (self.intake).add_requests(
                announced,
                Some(&self.rate_limits),
                Some(&mut capacity),
                context.now,
            );
        }
        self.retrieval = Retrieval::new(&context.cluster);
        self.queue = VerificationQueue::default();
        self.store.enter_term();
        (self.load_meter).record_term_change(!context.congested_peers.is_empty(), context.now);
        self.ingress.enter_term(context);
        self.boot_requests.enter_term(context);
    }

    /// Records that the chain's new tip, at `height`, holds `batches`.
    ///
    /// A faulty proposer can repeat requests to imitate load. Recent ones are found by their ids, and
    /// older ones by a random sample of each batch in the `decided` table.
    pub fn record_proposal(
        &mut self,
        context: &mut Context,
        decided: &Table,
        batches: &[Batch],
        height: Height,
    ) {
        let mut new_cost = 0;
        for requests in batches.iter().map(Batch::get_requests) {
            let is_undecided = (requests.choose(&mut context.rng))
                .is_some_and(|sample| !sample.is_dominated_by(decided));
            for request in requests {
                if is_undecided && self.proposed_heights.get(&request.get_id()).is_none() {
                    new_cost += request.get_cost();
                }
                self.proposed_heights.insert(request.get_id(), height, 1);
            }
        }
        self.load_meter.record_proposal(new_cost, context.now);
        self.ingress.tracker.record_proposal(batches, height);
        self.censorship.tracker.record_proposal(batches, height);
        self.intake.tracker.record_proposal(batches, height);
    }

    /// Records that the chain has dropped its entries.
    pub fn forget_proposals(&mut self) {
        self.proposed_heights = RecentIds::new(PROPOSED_ID_COUNT);
        self.ingress.tracker.forget_proposals();
        self.censorship.tracker.forget_proposals();
        self.intake.tracker.forget_proposals();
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
        self.ingress.record_adoption(context, safety);
        self.censorship.tracker.remove_decided(safety.get_chain());
        self.intake.remove_decided(context, safety.get_chain());
        if let Change::Requests(requests) = change {
            self.rate_limits.charge_decided(context, requests, previous);
            self.shares.charge_decided(requests, previous, context.now);
            self.load_meter
                .record_decision(requests.iter().map(|request| request.get_cost()).sum());
        }
    }

    pub fn poll(&mut self, context: &mut Context, safety: &Safety, has_quorum: bool) {
        let (chain, now) = (safety.get_chain(), context.now);
        self.rate_limits
            .apply_reports(context, safety.get_decided().get_height());
        let deferred = self.ingress.take_due_deferred();
        if !deferred.is_empty() {
            self.submit_requests(context, safety, deferred, None);
        }
        if !has_quorum {
            self.ingress.restart_deadline(context);
        }
        self.ingress.deadline.is_saturated = self.load_meter.is_saturated();
        self.ingress.deadline.is_backing_off = self.load_meter.get_load().is_backing_off;
        let is_throttled = build_throttle_filter(&self.rate_limits, &self.shares, now);
        self.ingress
            .poll(context, safety, &self.rate_limits, &is_throttled);
        self.censorship.poll(context, chain, is_throttled);
        self.censorship.send_offers(context, &self.proposed_heights);
        self.intake
            .tracker
            .look_up_unproposed(chain, now, |_| false);
        self.intake.remove_decided(context, chain);
        let boot_requests = self.boot_requests.poll(context, chain);
        if self.is_proposing {
            self.intake.add_requests(&boot_requests, None, None, now);
        }
        self.retrieval.remove_expired(context);
        self.store.remove_expired(context);
    }

    /// Returns when [`Self::finish_event`] has requests to forward or a job to start.
    pub fn get_deadline(&self, context: &Context) -> Option<Duration> {
        let deadlines = [self.ingress.get_deadline(), self.get_job_deadline(context)];
        deadlines.into_iter().flatten().min()
    }

    fn get_open_classes(&self, context: &Context) -> &'static [Class] {
        // Only a job with a large request can exceed the window by much.
        let large_jobs =
            (self.queue_job_bytes.iter()).filter(|bytes| **bytes > 2 * MAX_BATCH_BYTES);
        (self.intake).get_open_classes(context, &self.load_meter, large_jobs.sum())
    }

    fn get_job_deadline(&self, context: &Context) -> Option<Duration> {
        let may_start = self.queue_job_bytes.len() < MAX_JOB_COUNT
            && self.queue.has_batch(self.get_open_classes(context));
        let is_efficient = self.queue.get_byte_count() >= EFFICIENT_BATCH_BYTES;
        may_start.then_some(self.next_queue_job_at * u32::from(!is_efficient))
    }

    /// Runs after each event. `has_unbuilt_proposal` says that a verified proposal waits for its join.
    pub fn finish_event(
        &mut self,
        context: &mut Context,
        chain: &ProposalChain,
        has_unbuilt_proposal: bool,
    ) {
        self.ingress.forward_admitted(context);
        self.start_jobs(context, chain);
        let is_busy = self.store_job_count > 0
            || has_unbuilt_proposal
            || (self.is_proposing && self.queue_job_bytes.len() == MAX_JOB_COUNT);
        self.load_meter.record_state(is_busy, context.now);
    }

    fn start_jobs(&mut self, context: &mut Context, chain: &ProposalChain) {
        while self.store_job_count < MAX_JOB_COUNT
            && self
                .start_job(context, chain, |mempool| {
                    Some((Origin::Proposed, mempool.store.take_unverified()?))
                })
                .is_some()
        {
            self.store_job_count += 1;
        }
        let now = context.now;
        while self
            .get_job_deadline(context)
            .is_some_and(|deadline| now >= deadline)
        {
            self.next_queue_job_at = now + VERIFICATION_INTERVAL;
            let classes = self.get_open_classes(context);
            let byte_count = self.start_job(context, chain, |mempool| {
                // The ingress has already refused the requests of an older batch.
                std::iter::from_fn(|| mempool.queue.pop(classes))
                    .find(|queued| now < queued.queued_at + REQUEST_LIFETIME)
                    .map(|queued| (queued.origin, queued.body))
            });
            self.queue_job_bytes.extend(byte_count);
        }
    }

    /// Returns the size of the input, if `take_input` has any.
    fn start_job(
        &mut self,
        context: &mut Context,
        chain: &ProposalChain,
        take_input: impl Fn(&mut Self) -> Option<(Origin, BatchBody)>,
    ) -> Option<usize> {
        let (mut inputs, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_BATCH_BYTES
            && let Some((origin, body)) = take_input(self)
        {
            byte_count += body.get_byte_count();
            inputs.push((origin, body));
        }
        if inputs.is_empty() {
            return None;
        }
        let mut dropped_operators =
            (self.shares).list_excess_operators(self.is_proposing, context.now);
        dropped_operators
            .retain(|&author| !self.is_proposing || self.intake.is_congested_by(author));
        context.outbox.push_action(Action::Verify(VerificationJob {
            dropped_operators,
            needs_nacked_batches: self.intake.is_stalled(context),
            cluster: context.cluster.clone(),
            decided: chain.get_base_table().clone(),
            sample_index: context.rng.random::<u32>() as usize,
            cache: self.cache.clone(),
            inputs,
        }));
        Some(byte_count)
    }

    /// Returns the peers whose batches have added requests to the intake.
    pub fn handle_verified(
        &mut self,
        context: &mut Context,
        chain: &ProposalChain,
        VerificationOutput(results): VerificationOutput,
    ) -> NodeSet {
        match results[0].0 {
            Origin::Proposed => self.store_job_count -= 1,
            _ => drop(self.queue_job_bytes.pop_front()),
        }
        let mut sources = NodeSet::default();
        let max_boot_height = get_max_boot_height(context, chain);
        for (origin, id, mut result) in results {
            let mut capacity = (!matches!(origin, Origin::Nacked(_)))
                .then(|| Capacity::new(context, chain.get_tip_table()));
            let (peer, rate_limits) = match origin {
                Origin::Proposed => {
                    self.store.set_result(&id, result.ok());
                    continue;
                }
                Origin::Forwarded(peer) => (peer, Some(&self.rate_limits)),
                Origin::Nacked(peer) => (
                    peer,
                    (!self.intake.is_stalled(context)).then_some(&self.rate_limits),
                ),
                Origin::Announced(announcement) => {
                    result = result.and_then(|batch| {
                        (self.censorship).watch_batch(
                            context,
                            &self.proposed_heights,
                            &announcement,
                            &batch,
                        )?;
                        Ok(batch)
                    });
                    (announcement.node, Some(&self.rate_limits))
                }
            };
            match result {
                Ok(batch) => {
                    if self.is_proposing
                        && (self.intake).add_requests(
                            (batch.get_requests().iter())
                                .filter(|request| request.is_allowed_at(max_boot_height)),
                            rate_limits,
                            capacity.as_mut(),
                            context.now,
                        )
                    {
                        sources.insert(peer);
                    }
                }
                Err(misbehavior) => context.ban_peer(peer, misbehavior),
            }
        }
        sources
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::{build_context, sign_withdrawal};

    #[test]
    fn charge_no_peer_for_late_envelopes() {
        let context = build_context(0);
        let mut mempool = Mempool::new(&context.cluster);
        mempool.has_proposed_since_adoption = true;
        let bodies = Vec::from_iter(
            (1..=5_000).map(|version| BatchBody::encode([&*sign_withdrawal(version)])),
        );
        let (first_id, last_id) = (bodies[0].get_id(), bodies[4_999].get_id());
        for bodies in bodies.chunks(100) {
            let payload = crate::message::Message::Batches(bodies.to_vec()).encode();
            mempool.handle_late_payload(&context, &payload);
        }
        assert!(mempool.store.get_body(&first_id).is_some());
        assert!(mempool.store.get_body(&last_id).is_none());
        for peer in context.cluster.get_all_nodes().iter() {
            assert!(mempool.retrieval.add_nacked(peer, last_id, context.now));
        }
    }

    #[test]
    fn count_only_new_requests_as_load() {
        let requests: Vec<_> = (1..=12_000).map(sign_withdrawal).collect();
        let full_table = Table::default().join_records(requests[11_999].iter_records());
        let batches: Vec<_> = Batch::iter_sealed(requests).collect();
        for (batches, decided, expected) in [
            (batches.clone(), Table::default(), true),
            (vec![batches[0].clone(); 1000], Table::default(), false),
            (batches, full_table, false),
        ] {
            let mut context = build_context(0);
            let mut mempool = Mempool::new(&context.cluster);
            mempool.record_proposal(&mut context, &decided, &batches, Height::default());
            assert_eq!(mempool.load_meter.is_saturated(), expected);
        }
    }
}
