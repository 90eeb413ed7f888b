//! The proposer's requests, from their verification until they are decided.
//!
//! The proposer seals its own batches. So voters get each request once, however many ingress nodes
//! forwarded it, and in a few large batches, however small the forwarded ones were.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_safety::{ProposalChain, Safety};
use curlew_types::{Author, Request};

use super::Batch;
use super::capacity::Capacity;
use super::load::LoadMeter;
use super::queue::Class;
use super::rate_limits::RateLimits;
use super::tracker::RequestTracker;
use crate::context::Context;
use crate::message::{BatchBody, MAX_LIST_LENGTH, MAX_PROPOSAL_BYTES};
use crate::tuning::{
    EFFICIENT_BATCH_BYTES, LAG_TIMEOUT, MAX_PROPOSAL_COST, PEAK_REQUEST_RATE, RETRY_TIMEOUT,
    WINDOW_BYTES_PER_COST,
};

#[derive(Default)]
pub(crate) struct Intake {
    pub(super) tracker: RequestTracker<()>,
    unsealed: Vec<Request>,
    unsealed_bytes: usize,
    /// Sealed and not yet proposed, each with the cost that it counts for in a proposal.
    sealed: VecDeque<(Batch, usize)>,
    /// How many of the last of `sealed` have not been sent ahead.
    unsent_count: usize,
    /// Time and cost of the adoptions within `LAG_TIMEOUT`.
    decisions: VecDeque<(Duration, usize)>,
    decided_cost: usize,
}

impl Intake {
    /// Returns the classes of batches that may be verified now.
    ///
    /// The window holds what was decided within `LAG_TIMEOUT`, so that is the longest queue at the
    /// voters. Announced batches, whose rate is bounded, pass it while certificates form. Otherwise they
    /// would only add to what the next certificate needs, and nacked ones pass, which it may depend on.
    pub(super) fn get_open_classes(
        &self,
        context: &Context,
        load_meter: &LoadMeter,
        verifying_bytes: usize,
    ) -> &'static [Class] {
        let window = (self.decided_cost).max(load_meter.compute_min_proposer_window());
        let cost = self.tracker.get_cost() + verifying_bytes / WINDOW_BYTES_PER_COST;
        match (cost < window, self.is_stalled(context)) {
            (true, _) if !self.is_proposal_full() => Class::ALL,
            (true, true) => &[Class::Announced, Class::Nacked],
            (false, true) => &[Class::Nacked],
            (_, false) => &[Class::Announced],
        }
    }

    pub(super) fn is_stalled(&self, context: &Context) -> bool {
        (self.decisions.back()).is_none_or(|(time, _)| context.has_expired(*time, RETRY_TIMEOUT))
    }

    /// Whether requests queue at the voters, and `author` has more than an equal share of one second of the peak.
    pub(super) fn is_congested_by(&self, author: Author) -> bool {
        self.tracker.get_cost() > self.decided_cost * 3 / 4
            && self.tracker.get_update_count(author) * self.tracker.get_author_count()
                > PEAK_REQUEST_RATE
    }

    pub fn has_requests(&self) -> bool {
        !self.unsealed.is_empty() || !self.sealed.is_empty()
    }

    pub fn is_proposal_full(&self) -> bool {
        self.sealed.iter().map(|(_, cost)| cost).sum::<usize>() >= MAX_PROPOSAL_COST
    }

    /// Adds the new ones of `requests`, and returns whether there were any. `rate_limits` and
    /// `capacity` are `None` for requests that a node has voted for: no certificate may form without them.
    pub(super) fn add_requests<'a>(
        &mut self,
        requests: impl IntoIterator<Item = &'a Request>,
        rate_limits: Option<&RateLimits>,
        mut capacity: Option<&mut Capacity>,
        now: Duration,
    ) -> bool {
        let previous_count = self.tracker.get_request_count();
        for request in requests {
            let author = request.get_author();
            if !self.tracker.contains(request)
                && rate_limits.is_none_or(|limits| {
                    limits.may_propose(author, self.tracker.get_update_count(author), now)
                })
                && (capacity.as_mut())
                    .is_none_or(|capacity| capacity.try_reserve_entries(&self.tracker, request))
            {
                self.tracker.insert(request, None, now);
                self.unsealed_bytes += BatchBody::measure_request(request);
                self.unsealed.push(request.clone());
            }
        }
        if self.unsealed_bytes >= EFFICIENT_BATCH_BYTES {
            self.seal_requests();
        }
        self.tracker.get_request_count() > previous_count
    }

    fn seal_requests(&mut self) {
        self.unsealed_bytes = 0;
        for batch in Batch::iter_sealed(self.unsealed.drain(..)) {
            self.sealed.push_back((batch.clone(), batch.compute_cost()));
            self.unsent_count += 1;
        }
    }

    /// Returns the batches to send ahead of their proposal.
    pub fn take_unsent(&mut self) -> Vec<Batch> {
        let sent_count = self.sealed.len() - std::mem::take(&mut self.unsent_count);
        (self
            .sealed
            .range(sent_count..)
            .map(|(batch, _)| batch.clone()))
        .collect()
    }

    /// Returns the batches of the next proposal.
    pub fn take_proposal(&mut self) -> Vec<Batch> {
        self.seal_requests();
        let (mut batches, mut total_cost, mut byte_count) = (Vec::new(), 0, 0);
        while total_cost < MAX_PROPOSAL_COST
            && byte_count < MAX_PROPOSAL_BYTES / 2
            && batches.len() < MAX_LIST_LENGTH
            && let Some((batch, cost)) = self.sealed.pop_front()
        {
            byte_count += batch.get_body().get_byte_count();
            batches.push(batch);
            total_cost += cost;
        }
        self.unsent_count = self.unsent_count.min(self.sealed.len());
        batches
    }

    /// Starts again from the decided view. This node's undecided batches keep their ids, since the
    /// voters hold most of them, and go into one proposal, since the voters would nack a part.
    pub fn restart(&mut self, safety: &Safety, now: Duration) {
        let previous = std::mem::take(self);
        let decided = safety.get_decided().get_table();
        for batch in safety.iter_undecided_batches() {
            if !batch.is_dominated_by(decided) {
                for request in batch.get_requests() {
                    self.tracker.insert(request, None, now);
                }
                self.sealed.push_back((batch.clone(), 0));
            }
        }
        let requests = previous.tracker.iter().map(|entry| &entry.request);
        self.add_requests(
            requests.filter(|request| !request.is_dominated_by(decided)),
            None,
            None,
            now,
        );
    }

    pub(super) fn remove_decided(&mut self, context: &Context, chain: &ProposalChain) {
        let previous_cost = self.tracker.get_cost();
        if !self.tracker.remove_decided(chain).is_empty() {
            let cost = previous_cost - self.tracker.get_cost();
            self.decisions.push_back((context.now, cost));
            self.decided_cost += cost;
        }
        while let Some((_, cost)) =
            (self.decisions).pop_front_if(|(time, _)| context.has_expired(*time, LAG_TIMEOUT))
        {
            self.decided_cost -= cost;
        }
    }
}
