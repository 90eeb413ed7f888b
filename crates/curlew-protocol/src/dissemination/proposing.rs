//! When the proposer sends, and on which table it builds.

use std::time::Duration;

use curlew_safety::ProposalChain;
use curlew_types::Height;

use super::Dissemination;
use crate::context::Context;
use crate::message::get_range;
use crate::tuning::MAX_UNCERTIFIED_PROPOSAL_COUNT;

impl Dissemination {
    pub fn is_proposing(&self) -> bool {
        self.proposer.is_some()
    }

    /// Records that this node's entry into the range above `start` is durable.
    pub fn record_synced_range(&mut self, start: Height) {
        if let Some(proposer) = &mut self.proposer {
            proposer.synced_start = start;
        }
    }

    /// Records a queued request, which can wait until `deadline` without adding to the tail latency.
    pub fn record_request(&mut self, deadline: Duration) {
        if let Some(proposer) = &mut self.proposer {
            proposer.pacing.record_request(deadline);
        }
    }

    /// Lengthens the tick while the proposer's links are congested, or the cluster `is_lagging`. Returns the former.
    pub fn poll_congestion(&mut self, context: &Context, is_lagging: bool) -> bool {
        self.proposer.as_mut().is_some_and(|proposer| {
            let is_congested = proposer.is_congested(context);
            if is_congested || is_lagging {
                proposer.pacing.record_congestion(context.now);
            }
            is_congested
        })
    }

    /// Returns when the next proposal and the next keep-alive are due.
    pub fn get_proposer_deadlines(
        &self,
        context: &Context,
        (has_requests, is_full): (bool, bool),
    ) -> Option<[Duration; 2]> {
        let proposer = self.proposer.as_ref()?;
        let proposal_at = proposer.pacing.get_deadline(has_requests, is_full);
        (proposer.synced_start == context.get_range_start())
            .then_some([proposal_at, proposer.get_keep_alive_deadline()])
    }

    pub fn send_keep_alive(&mut self, context: &mut Context) {
        if let Some(proposer) = &mut self.proposer {
            proposer.send_keep_alive(context);
        }
    }

    /// Returns whether the proposal that is due must start again from the decided view: at the start of a term,
    /// during a long stall, and after the adoption of a view that the proposed table does not dominate.
    /// Returns `None` if the tick is skipped.
    pub fn begin_proposal(
        &mut self,
        context: &Context,
        chain: &ProposalChain,
        has_quorum: bool,
    ) -> Option<bool> {
        let is_blocked = !has_quorum || context.outbox.is_disk_behind() || self.has_backlog();
        let proposer = self.proposer.as_mut()?;
        if is_blocked
            || chain.get_tip_height() > proposer.get_height().max(context.get_range_start())
        {
            proposer.pacing.skip_tick(context.now);
            return None;
        }
        let is_restart = chain.get_tip_height() != proposer.get_height()
            || proposer.uncertified_count >= MAX_UNCERTIFIED_PROPOSAL_COUNT
            || (chain.get_tip()).is_some_and(|tip| tip.table.get_root() != tip.header.root);
        proposer.uncertified_count = proposer.uncertified_count * usize::from(!is_restart) + 1;
        Some(is_restart)
    }

    /// Returns the height for a proposal of `cost`. At the end of its range, after months, this node
    /// falls silent instead, which moves the role.
    pub fn allocate_height(&mut self, context: &Context, cost: usize) -> Option<Height> {
        let height = self.proposer.as_mut()?.allocate_height(context, cost);
        self.proposer
            .take_if(|_| get_range(height) != context.get_range());
        self.is_proposing().then_some(height)
    }
}
