//! The proposer's requests, from their verification until they are decided.
//!
//! A lane's batch is proposed by its id. The proposer collects forwarded and nacked requests into batches
//! of its own, so voters get each once, and in a few large batches.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_safety::{ProposalChain, Safety};
use curlew_scheduling::FairQueue;
use curlew_table::Table;
use curlew_types::{NodeIndex, Request, prefetch_requests};

use super::capacity::Capacity;
use super::queue::Class;
use super::rate_limits::RateLimits;
use super::tracker::RequestTracker;
use super::{Batch, Load};
use crate::context::Context;
use crate::message::{BatchBody, MAX_LIST_LENGTH, MAX_PROPOSAL_BYTES};
use crate::tuning::{EFFICIENT_BATCH_BYTES, MAX_PROPOSAL_COST, RETRY_TIMEOUT};

/// The protocol thread's work for a request beside its updates, in updates.
const REQUEST_JOIN_COST: usize = 3;

/// Returns the part of [`MAX_PROPOSAL_COST`] that `batch` takes. Its signatures are verified on other threads.
fn compute_join_cost(batch: &Batch) -> usize {
    let requests = batch.get_requests().iter();
    (requests.map(|request| request.get_update_count() + REQUEST_JOIN_COST)).sum()
}

/// An honest request spends only a part of its latency between the proposer and the certificate.
fn compute_window_bytes(load: Load) -> usize {
    load.get_window_bytes() * 5 / 8
}

/// What the proposer checks before it takes a request. Each is `None` for requests that a node has
/// voted for: no certificate may form without them.
#[derive(Default)]
pub(super) struct Limits<'a> {
    pub rates: Option<&'a RateLimits>,
    pub capacity: Option<Capacity<'a>>,
}

#[derive(Default)]
pub(crate) struct ProposalQueue {
    /// Each request, with the bytes that it takes in the window.
    pub(super) tracker: RequestTracker<usize>,
    unbatched: Vec<Request>,
    unbatched_bytes: usize,
    /// Not yet proposed, each with the cost that it counts for in a proposal.
    own_batches: VecDeque<(Batch, usize)>,
    /// The lanes' batches that are not yet proposed, by owner and with their costs as sizes. So a lane
    /// with a backlog delays no other.
    reported: FairQueue<NodeIndex, Batch>,
    /// Those of `own_batches` that are to be sent ahead.
    unsent: Vec<Batch>,
    /// Of the requests that this node sends to the voters itself.
    undecided_bytes: usize,
    decided_at: Option<Duration>,
}

impl ProposalQueue {
    /// Returns the classes of batches that may be verified now. While no certificate forms, nacked
    /// batches pass the window, since the next one may depend on them.
    pub(super) fn get_open_classes(
        &self,
        context: &Context,
        load: Load,
        verifying_bytes: usize,
    ) -> &'static [Class] {
        if self.undecided_bytes + verifying_bytes < compute_window_bytes(load) {
            &[Class::Nacked, Class::Forwarded]
        } else if self.is_stalled(context) {
            &[Class::Nacked]
        } else {
            &[]
        }
    }

    pub(super) fn is_window_half_full(&self, load: Load, queued_bytes: usize) -> bool {
        self.undecided_bytes + queued_bytes > compute_window_bytes(load) / 2
    }

    pub(super) fn is_stalled(&self, context: &Context) -> bool {
        (self.decided_at).is_none_or(|time| context.has_expired(time, RETRY_TIMEOUT))
    }

    pub fn has_requests(&self) -> bool {
        !self.unbatched.is_empty() || !self.own_batches.is_empty() || !self.reported.is_empty()
    }

    pub fn is_proposal_full(&self) -> bool {
        self.own_batches.iter().map(|(_, cost)| cost).sum::<usize>() + self.reported.get_size()
            >= MAX_PROPOSAL_COST
    }

    /// Tracks the new `request` and returns `true`, if it is within `limits`.
    fn try_track_request(&mut self, request: &Request, limits: &mut Limits, now: Duration) -> bool {
        let author = request.get_author();
        let is_within_limits = (limits.rates).is_none_or(|rates| {
            rates.may_propose(author, self.tracker.get_update_count(author), now)
        }) && (limits.capacity.as_mut())
            .is_none_or(|capacity| capacity.try_reserve_entries(&self.tracker, request));
        if is_within_limits {
            self.tracker.insert(request, None, now);
        }
        is_within_limits
    }

    /// Puts a tracked request into this node's next batch.
    fn push_unbatched(&mut self, request: &Request, now: Duration) {
        let byte_count = BatchBody::measure_request(request);
        self.tracker.insert(request, None, now).data = byte_count;
        self.undecided_bytes += byte_count;
        self.unbatched_bytes += byte_count;
        self.unbatched.push(request.clone());
    }

    /// Adds the new ones of `requests` to this node's own batches, and returns whether there were any.
    pub(super) fn add_requests<'a>(
        &mut self,
        requests: impl IntoIterator<Item = &'a Request>,
        mut limits: Limits,
        now: Duration,
    ) -> bool {
        let previous_count = self.tracker.get_request_count();
        for request in requests {
            if !self.tracker.contains(request) && self.try_track_request(request, &mut limits, now)
            {
                self.push_unbatched(request, now);
            }
        }
        if self.unbatched_bytes >= crate::tuning::get_xp(1, EFFICIENT_BATCH_BYTES as u64 >> 10) as usize * 1024 {
            self.build_batches();
        }
        self.tracker.get_request_count() > previous_count
    }

    /// Adds a batch that a quorum holds, unless nothing in it is new. If some of its requests exceed
    /// `limits`, the others go into this node's own batches.
    pub(super) fn add_reported_batch(
        &mut self,
        (owner, batch): (NodeIndex, Batch),
        decided: &Table,
        limits: &mut Limits,
        now: Duration,
    ) {
        let (mut added, mut is_complete) = (Vec::new(), true);
        prefetch_requests(
            decided,
            batch.get_requests().iter().map(|request| &**request),
        );
        for request in batch.get_requests() {
            if self.tracker.contains(request) || request.is_dominated_by(decided) {
                continue;
            }
            match self.try_track_request(request, limits, now) {
                true => added.push(request),
                false => is_complete = false,
            }
        }
        if !is_complete {
            (added.into_iter()).for_each(|request| self.push_unbatched(request, now));
        } else if !added.is_empty() {
            (self.reported).push_item(owner, 0, compute_join_cost(&batch), batch);
        }
    }

    fn build_batches(&mut self) {
        self.unbatched_bytes = 0;
        for batch in Batch::split_requests(self.unbatched.drain(..)) {
            self.own_batches
                .push_back((batch.clone(), compute_join_cost(&batch)));
            self.unsent.push(batch);
        }
    }

    /// Returns the batches to send ahead of their proposal.
    pub fn take_unsent(&mut self) -> Vec<Batch> {
        std::mem::take(&mut self.unsent)
    }

    fn pop_reported(&mut self) -> Option<(Batch, usize)> {
        let (owner, batch) = self.reported.pop_item()?;
        let cost = compute_join_cost(&batch);
        self.reported.charge_flow(owner, cost as u64);
        Some((batch, cost))
    }

    /// This node's own batches go first in the first half of a proposal, and the lanes in the second,
    /// so that a flood of nacks cannot make the lanes overdue.
    fn pop_batch(&mut self, proposal_cost: usize) -> Option<(Batch, usize)> {
        match proposal_cost < MAX_PROPOSAL_COST / 2 {
            true => self.own_batches.pop_front().or_else(|| self.pop_reported()),
            false => self.pop_reported().or_else(|| self.own_batches.pop_front()),
        }
    }

    /// Returns the batches of the next proposal. The window bounds this node's own, so they go first.
    pub fn take_proposal(&mut self) -> Vec<Batch> {
        self.build_batches();
        self.unsent.clear();
        let (mut batches, mut total_cost, mut byte_count) = (Vec::new(), 0, 0);
        while total_cost < MAX_PROPOSAL_COST
            && byte_count < MAX_PROPOSAL_BYTES / 2
            && batches.len() < MAX_LIST_LENGTH
            && let Some((batch, cost)) = self.pop_batch(total_cost)
        {
            byte_count += batch.get_body().get_byte_count();
            batches.push(batch);
            total_cost += cost;
        }
        batches
    }

    /// Starts again from the decided view. This node's undecided batches keep their ids, since the
    /// voters hold most of them. Those of the chain need no join, so they all go into the first proposal.
    pub fn restart(&mut self, safety: &Safety, now: Duration) {
        let mut previous = std::mem::take(self);
        let reported = Vec::from_iter(std::iter::from_fn(|| previous.pop_reported()));
        let decided = safety.get_decided().get_table();
        let unproposed =
            (previous.own_batches.iter().chain(&reported)).map(|(batch, cost)| (batch, *cost));
        let joined = safety.get_chain().get_batches();
        let undecided = safety.iter_undecided_batches().map(|batch| {
            let is_joined = joined.contains_key(&batch.get_id());
            (batch, compute_join_cost(batch) * usize::from(!is_joined))
        });
        for (batch, cost) in undecided.chain(unproposed) {
            if cost == 0 || !batch.is_dominated_by(decided) {
                for request in batch.get_requests() {
                    self.tracker.insert(request, None, now);
                }
                self.own_batches.push_back((batch.clone(), cost));
            }
        }
        let requests = (previous.tracker.iter().map(|entry| &entry.request))
            .filter(|request| !request.is_dominated_by(decided));
        self.add_requests(requests, Limits::default(), now);
    }

    /// Takes over the requests that another proposer has put into `chain`.
    pub(super) fn continue_chain(&mut self, chain: &ProposalChain, now: Duration) {
        for request in chain.get_batches().values().flat_map(Batch::get_requests) {
            (self.tracker).insert(request, Some(chain.get_tip_height()), now);
        }
        self.decided_at = Some(now);
    }

    pub(super) fn remove_decided(&mut self, context: &Context, chain: &ProposalChain) {
        let decided = self.tracker.remove_decided(chain);
        if !decided.is_empty() {
            self.undecided_bytes -= decided.iter().map(|entry| entry.data).sum::<usize>();
            self.decided_at = Some(context.now);
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::genesis::{Spec, generate_cluster};

    use super::*;
    use crate::test_requests::{build_context, sign_withdrawal};
    use crate::tuning::get_min_tick;

    #[test]
    fn limit_proposals_of_120_nodes_to_over_150_000_requests_per_second() {
        let get_address = |node: u8| ([192, 0, 2, node], 7000).into();
        let spec = Spec {
            peer_addresses: (0..120).map(get_address).collect(),
            ..Spec::new(120)
        };
        let generated = generate_cluster(&spec, &mut build_context(0).rng).unwrap();
        let mut queue = ProposalQueue::default();
        let requests = Vec::from_iter((1..=5_000).map(sign_withdrawal));
        queue.add_requests(&requests, Limits::default(), Duration::ZERO);
        assert!(queue.is_proposal_full());
        let batches = queue.take_proposal();
        let request_count: usize = batches.iter().map(|batch| batch.get_requests().len()).sum();
        assert!(request_count as f64 / get_min_tick(&generated.cluster).as_secs_f64() > 150_000.0);
        assert!(queue.has_requests());
    }
}
