//! Takes the components into a new term, or into a new range of the current one.

use std::time::Duration;

use curlew_types::{
    NodeIndex, TermCertificate, TermVote, WireTermCertificate, verify_term_certificate,
};

use super::Replica;
use crate::interface::Action;
use crate::message::get_range;
use crate::misbehavior::{Misbehavior, check_author};
use crate::outbox::Effect;

impl Replica {
    pub(super) fn handle_term_vote(
        &mut self,
        sender: NodeIndex,
        vote: TermVote,
    ) -> Result<(), Misbehavior> {
        check_author(vote.node, sender)?;
        self.pacemaker.handle_vote(&self.context, vote);
        self.advance_elections();
        Ok(())
    }

    pub(super) fn advance_elections(&mut self) {
        if let Some(certificate) = self.pacemaker.advance_elections(&mut self.context) {
            self.enter_term(certificate);
        }
    }

    pub(super) fn handle_term_certificate(
        &mut self,
        wire: WireTermCertificate,
    ) -> Result<(), Misbehavior> {
        if wire.term > self.context.get_term() {
            self.enter_term(verify_term_certificate(wire, &self.context.cluster)?);
        }
        Ok(())
    }

    /// Enters the planned term once this node has a link to its proposer. Without one, an election follows.
    pub(super) fn poll_planned_term(&mut self) {
        let context = &self.context;
        let is_due = |certificate: &&TermCertificate| {
            let proposer = certificate.get_proposer(&context.cluster);
            proposer == context.node || self.links.get_peers().contains(proposer)
        };
        let certificate = (self.planned_term.as_ref()).filter(|_| context.get_term() == 0);
        if let Some(certificate) = certificate.filter(is_due) {
            self.enter_term(certificate.clone());
        }
    }

    /// Whether the epoch's backlog may be forwarded before a certificate. It would start every lane.
    pub(super) fn is_planned_term_starting(&self) -> bool {
        let term = self.planned_term.as_ref().map(TermCertificate::get_term);
        term == Some(self.context.get_term())
            && self.safety.get_certificates().get_newest_height()
                <= self.context.cluster.get_starting_height()
            && self.safety.is_entering_epoch(self.context.now)
    }

    fn enter_term(&mut self, certificate: TermCertificate) {
        // First, so that a new proposer does not name batches that are already decided.
        self.verify_newest_certificate();
        let context = &mut self.context;
        let proposer = certificate.get_proposer(&context.cluster);
        context.outbox.push_action(Action::GrantWindow(proposer));
        self.pacemaker.enter_term(context, certificate);
        (self.delay_bound).enter_term(self.mempool.is_flooded(context.now));
        self.takeover.enter_term(context);
        let parent = (proposer == context.node).then(|| context.get_range_start());
        self.dissemination.change_proposer(context, parent);
        self.mempool.enter_term(context, &self.safety);
        if let Some(start) = parent {
            context.outbox.push_after_sync(Effect::RangeSynced(start));
        }
        self.follow_signed_range();
    }

    pub(super) fn handle_keep_alive(&mut self, sender: NodeIndex, term: u64, range: u32) {
        if term == self.context.get_term() {
            self.handle_range(sender, range);
            if (self.context.get_proposer(), self.context.get_range()) == (Some(sender), range) {
                self.takeover.record_proposer_message(self.context.now);
            }
        }
    }

    /// Handles the authentic claim that `author` follows `range` of the current term.
    pub(super) fn handle_range(&mut self, author: NodeIndex, range: u32) {
        let is_progressing = self.pacemaker.is_progressing(&self.context);
        if (self.takeover).handle_claim(&mut self.context, author, range, is_progressing) {
            self.enter_range(range, false);
        }
    }

    /// Enters the range in which a quorum, or an earlier process of this node, has voted.
    pub(super) fn follow_signed_range(&mut self) {
        let term = (self.context.cluster.get_epoch(), self.context.get_term());
        let [certified, signed] = [
            self.safety.get_certificates().get_newest_height(),
            self.safety.get_signed_height(),
        ]
        .map(|height| get_range(height) * u32::from((height.epoch, height.term) == term));
        self.takeover.record_certified_range(certified);
        if certified.max(signed) > self.context.get_range() {
            self.enter_range(certified.max(signed), false);
        }
    }

    /// Returns when this node begins a range, and which. It must have built every proposal that it
    /// knows of, or the voters would nack its own. Without a recent certificate it may be behind.
    pub(super) fn find_own_range(&self) -> Option<(Duration, u32)> {
        self.takeover.find_own_range(&self.context).filter(|_| {
            self.pacemaker.is_progressing(&self.context)
                && self.find_non_voting_reason().is_none()
                && !self.is_draining()
                && self.dissemination.get_newest_height()
                    <= Some(self.safety.get_chain().get_tip_height())
        })
    }

    pub(super) fn poll_takeover(&mut self) {
        let find_due_range = |replica: &Self| {
            (replica.find_own_range()).filter(|(deadline, _)| replica.context.now >= *deadline)
        };
        if find_due_range(self).is_some() {
            // It may be of a higher range.
            self.verify_newest_certificate();
        }
        if let Some((_, range)) = find_due_range(self) {
            self.enter_range(range, true);
        }
    }

    /// With `is_own`, this node begins to propose in `range`. No timer of the term restarts.
    fn enter_range(&mut self, range: u32, is_own: bool) {
        // The incumbent does not build on a false takeover, so this node must return to the earlier chain.
        let start = self.context.get_range_start();
        if (range - get_range(start)) % 2 == 1
            && self.safety.get_certificates().get_newest_height() < start
            && self.dissemination.get_newest_height() > Some(start)
        {
            self.dissemination.remove_proposals_above(start);
            self.truncate_chain(start);
        }
        let (previous, context) = (self.context.get_proposer(), &mut self.context);
        self.takeover.enter_range(context, range);
        let Some(proposer) = context.get_proposer() else {
            return;
        };
        tracing::debug!(range, proposer, "entering a new range");
        if previous != Some(proposer) || (proposer == context.node && !is_own) {
            context.counters.takeover_count += 1;
            context.outbox.push_action(Action::GrantWindow(proposer));
            let unproposed_since = (self.dissemination.get_newest())
                .map_or(Duration::ZERO, |(_, received_at)| received_at);
            let parent = is_own.then(|| self.safety.get_chain().get_tip_height());
            self.dissemination.change_proposer(context, parent);
            (self.mempool).change_proposer(
                context,
                self.safety.get_chain(),
                is_own.then_some(unproposed_since),
            );
        }
        if is_own {
            self.dissemination.send_keep_alive(context);
            let start = context.get_range_start();
            self.safety
                .skip_heights(&mut context.lend_to_safety(), start);
            context.outbox.push_after_sync(Effect::RangeSynced(start));
        }
    }
}
