//! Takes proposals, this node's own too, from verified batches to a vote or a nack.

use std::time::Duration;

use curlew_safety::Rejection;
use curlew_types::{Header, Height, NodeIndex, SignedProposal};

use super::Replica;
use crate::VerificationOutput;
use crate::dissemination::get_vote_recipients;
use crate::interface::Action;
use crate::mempool::Batch;
use crate::message::{Message, Proposal, get_range};
use crate::misbehavior::Misbehavior;
use crate::tuning::{KEEP_ALIVE_INTERVAL, LAG_TIMEOUT};

impl Replica {
    pub(super) fn handle_proposal(
        &mut self,
        sender: NodeIndex,
        mut proposal: Box<Proposal>,
    ) -> Result<(), Misbehavior> {
        self.handle_term_certificate(proposal.term_certificate.clone())?;
        let (parent, certificate) = (proposal.signed.parent, proposal.certificate.take());
        let (height, author) = (proposal.signed.header.height, proposal.signed.proposer);
        if height.term == self.context.get_term() && get_range(height) > self.context.get_range() {
            proposal.signed.verify(&self.context.cluster)?;
            self.handle_range(author, get_range(height));
        }
        if (self.dissemination).handle_proposal(
            &mut self.context,
            &self.safety,
            self.mempool.lend_store(),
            sender,
            proposal,
        )? {
            self.takeover.record_proposer_message(self.context.now);
        }
        if let Some(certificate) = certificate {
            if !self.safety.get_chain().can_build_on(parent) && certificate.header.height >= parent
            {
                self.next_verification_at = Duration::ZERO;
            }
            self.handle_held_certificate(sender, certificate);
        }
        self.handle_aggregated_certificates();
        // Building waits for the next event, so that an aggregator's copies leave first.
        self.update_backlog();
        Ok(())
    }

    pub(super) fn handle_verified(&mut self, output: VerificationOutput) {
        let context = &mut self.context;
        let sources = (self.mempool).handle_verified(context, self.safety.get_chain(), output);
        for peer in sources.iter() {
            (self.dissemination).record_request(context.now + self.pacemaker.get_slack(peer));
            context.outbox.push_action(Action::GrantWindow(peer));
        }
        let batches = self.mempool.take_unsent();
        (self.dissemination).send_ahead(context, self.mempool.lend_store(), &batches);
        self.update_backlog();
    }

    pub(super) fn update_backlog(&mut self) {
        (self.dissemination).update_backlog(self.safety.get_chain(), self.mempool.lend_store());
    }

    pub(super) fn clear_chain(&mut self) {
        self.truncate_chain(Height::default());
    }

    pub(super) fn truncate_chain(&mut self, height: Height) {
        self.safety.truncate_chain(height);
        self.mempool.forget_proposals();
        self.update_backlog();
    }

    /// Drops what the table at `parent` and `batches` lack. A new term thus repeats no join.
    fn prepare_chain(&mut self, parent: Height, batches: &[Batch]) {
        let chain = self.safety.get_chain();
        let height = chain.find_reusable_height(parent, batches);
        if height < chain.get_tip_height() {
            self.truncate_chain(height);
        }
        let joined = self.safety.get_chain().get_batches();
        let added = (batches.iter()).filter(|batch| !joined.contains_key(&batch.get_id()));
        self.context.counters.joined_request_count +=
            (added.map(|batch| batch.get_requests().len() as u64)).sum::<u64>();
    }

    /// Builds the next stored proposal: one per event, so that its vote leaves before the next build.
    pub(super) fn build_next_proposal(&mut self) {
        let store = self.mempool.lend_store();
        let next = (self.dissemination).take_buildable(&mut self.context, &self.safety, store);
        let Some((signed, batches)) = next else {
            return;
        };
        // Behind a backlog, the proposer's next messages are queued too.
        if signed.header.height > self.context.get_range_start() {
            self.takeover.record_proposer_message(self.context.now);
        }
        self.prepare_chain(signed.parent, &batches);
        self.safety.extend_chain(&batches, |_| signed.header);
        self.handle_built_proposal(&signed, &batches);
    }

    /// Adopts or votes for the table that `batches` have just added to the chain.
    fn handle_built_proposal(&mut self, signed: &SignedProposal, batches: &[Batch]) {
        let height = signed.header.height;
        self.dissemination.record_build(self.context.now);
        (self.mempool).record_proposal(batches, height, self.context.now);
        self.update_backlog();
        if height <= self.safety.get_certificates().get_newest_height() {
            return self.adopt_from_chain();
        }
        if !(self.dissemination).is_vote_due(height, self.mempool.lend_store()) {
            return;
        }
        let context = &mut self.context;
        match self.safety.vote_for_tip(&context.lend_to_safety()) {
            Ok(vote) => {
                context.counters.vote_count += 1;
                let is_awaited = self.mempool.get_awaited_height().is_some();
                vote.send_after_sync(
                    get_vote_recipients(context, signed),
                    is_awaited,
                    &mut context.outbox.queue,
                );
            }
            Err(Rejection::NotSuperset(missing)) => {
                (self.dissemination).send_nack(context, &self.safety, signed, missing)
            }
            Err(Rejection::NotEligible) => {}
        }
    }

    /// Returns when the next proposal and the next keep-alive are due, if this node may propose.
    pub(super) fn get_proposer_deadlines(&self) -> Option<[Duration; 2]> {
        (self.dissemination.is_proposing() && self.safety.may_sign() && !self.is_draining()).then(
            || {
                (self.dissemination)
                    .get_proposer_deadlines(&self.context, self.mempool.get_proposal_state())
            },
        )?
    }

    /// A long event must not look like a crash, so the driver sends the keep-alives that it would delay.
    /// They end early enough for the standby to replace a thread that hangs.
    pub(super) fn schedule_keep_alives(&mut self) -> Option<Action> {
        let deadline = self.get_proposer_deadlines().map(|[_, deadline]| deadline);
        (std::mem::replace(&mut self.keep_alive_at, deadline) != deadline).then(|| {
            let (term, range) = (self.context.get_term(), self.context.get_range());
            let bytes = Message::KeepAlive { term, range }.encode();
            let delays = (1..).map(|count| KEEP_ALIVE_INTERVAL * 6 / 5 * count);
            let delays = delays.take_while(|delay| deadline.is_some() && *delay <= LAG_TIMEOUT);
            Action::ScheduleKeepAlives(delays.map(|delay| (delay, bytes.clone())).collect())
        })
    }

    pub(super) fn poll_proposer(&mut self) -> Option<()> {
        if self.context.now >= self.get_proposer_deadlines()?[0] {
            self.propose_batches();
        }
        if self.context.now >= self.get_proposer_deadlines()?[1] {
            self.dissemination.send_keep_alive(&mut self.context);
            self.takeover.record_proposer_message(self.context.now);
        }
        Some(())
    }

    fn propose_batches(&mut self) -> Option<()> {
        let (chain, has_quorum) = (self.safety.get_chain(), self.links.has_quorum());
        let mut parent = chain.get_tip_height();
        if (self.dissemination).begin_proposal(&self.context, chain, has_quorum)? {
            parent = chain.get_base_height();
            (self.mempool).restart_proposals(&self.safety, self.context.now);
        }
        let batches = self.mempool.take_proposal();
        self.prepare_chain(parent, &batches);
        let context = &mut self.context;
        let cost = batches.iter().map(Batch::compute_cost).sum();
        let height = self.dissemination.allocate_height(context, cost)?;
        self.takeover.record_proposer_message(context.now);
        let header = self.safety.extend_chain(&batches, |root| Header {
            cluster_hash: context.cluster.get_hash(),
            height,
            timestamp_us: context.unix_us,
            root,
        });
        let signed = (self.dissemination).send_proposal(
            context,
            &self.safety,
            &self.links,
            self.mempool.lend_store(),
            (header, parent),
            &batches,
        )?;
        self.handle_built_proposal(&signed, &batches);
        Some(())
    }
}
