//! What the mempool gives the proposer, and the copies of the forwards that it keeps for the standby.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_safety::{Batch, ProposalChain, Safety};
use curlew_types::NodeIndex;

use super::Mempool;
use super::proposal_queue::ProposalQueue;
use super::queue::VerificationQueue;
use crate::context::Context;
use crate::message::BatchBody;
use crate::tuning::{DELTA, IDLE_INTERVAL, PEAK_BYTES_PER_SECOND};

/// A forward that arrived this long before the last proposal may have been under verification then.
const VERIFICATION_MARGIN: Duration = Duration::from_millis(DELTA.as_millis() as u64 / 4);

/// Unverified, oldest first. A forward whose copy is dropped takes its ingress's lane.
#[derive(Default)]
pub(super) struct ForwardCopies {
    copies: VecDeque<(Duration, NodeIndex, BatchBody)>,
    byte_count: usize,
}

impl ForwardCopies {
    pub fn push_copy(&mut self, sender: NodeIndex, body: BatchBody, now: Duration) {
        let measure_body = |body: &BatchBody| body.get_byte_count() + size_of::<BatchBody>();
        self.byte_count += measure_body(&body);
        self.copies.push_back((now, sender, body));
        while let Some((.., body)) = self.copies.pop_front_if(|(time, ..)| {
            self.byte_count > PEAK_BYTES_PER_SECOND || now >= *time + IDLE_INTERVAL
        }) {
            self.byte_count -= measure_body(&body);
        }
    }
}

impl Mempool {
    /// Returns whether the next proposal has requests, and whether it is full.
    pub fn get_proposal_state(&self) -> (bool, bool) {
        (
            self.proposal_queue.has_requests(),
            self.proposal_queue.is_proposal_full(),
        )
    }

    /// Returns the batches to send ahead of their proposal.
    pub fn take_unsent(&mut self) -> Vec<Batch> {
        self.proposal_queue.take_unsent()
    }

    pub fn take_proposal(&mut self) -> Vec<Batch> {
        self.proposal_queue.take_proposal()
    }

    /// Makes the next proposal start again from the decided view.
    pub fn restart_proposals(&mut self, safety: &Safety, now: Duration) {
        self.proposal_queue.restart(safety, now);
    }

    /// Records that the links cannot carry the proposer's own batches.
    pub fn record_congestion(&mut self) {
        self.service_rate.record_congestion();
    }

    /// Records a takeover within the term. If this node has taken over, `last_proposal_at` is the
    /// arrival of the proposal at the tip of `chain`, which it continues.
    pub fn change_proposer(
        &mut self,
        context: &Context,
        chain: &ProposalChain,
        last_proposal_at: Option<Duration>,
    ) {
        let copies = std::mem::take(&mut self.forward_copies).copies;
        self.is_proposing = last_proposal_at.is_some();
        (self.proposal_queue, self.queue) =
            (ProposalQueue::default(), VerificationQueue::default());
        self.lanes.change_proposer(context);
        if let Some(last_proposal_at) = last_proposal_at {
            self.proposal_queue.continue_chain(chain, context.now);
            for (time, sender, body) in copies {
                if time + VERIFICATION_MARGIN >= last_proposal_at {
                    self.handle_forward(context, sender, body);
                }
            }
        }
    }
}
