//! Complains about the proposer, and enters new terms (`docs/protocol.md` section 6).

use curlew_types::{
    NodeIndex, NodeSet, Request, TermCertificate, TermVote, WireTermCertificate,
    verify_term_certificate,
};

use super::Replica;
use super::misbehavior::{Misbehavior, check_author};
use crate::durable::LogRecord;
use crate::escalation::OVERDUE_TIMEOUT;
use crate::interface::Action;
use crate::message::Message;
use crate::outbox::Effect;
use crate::proposer::Proposer;

impl Replica {
    /// Returns why this node considers the current proposer failed.
    pub(super) fn find_complaint(&self) -> Option<&'static str> {
        // A sealed node votes for no proposer, and an election would compete with the handover.
        if self.is_sealed {
            return None;
        }
        let now = self.now.monotonic;
        let Some(proposer) = self.terms.get_proposer() else {
            return Some("no proposer has been elected");
        };
        if self.evidence.contains_key(&proposer) || self.peer_quotas.is_banned(proposer, now) {
            Some("the proposer has sent conflicting or invalid messages")
        } else if self.timers.is_proposer_silent(now) {
            Some("the proposer is silent")
        } else if !self.timers.has_heard_proposer()
            && (!self.links.get_reachable().contains(proposer)
                || (self.timers.is_first_message_due(now)
                    && !self.links.get_active_peers(now).contains(proposer)))
        {
            Some("the proposer is unreachable")
        } else if self.timers.is_stalled(now) {
            Some("no fresh certificate has arrived")
        } else if self.escalated.has_overdue_request() {
            Some("an escalated request is overdue")
        } else {
            None
        }
    }

    fn check_escalation_deadlines(&mut self) {
        let (timeout, now) = (
            self.timers.scale_timeout(OVERDUE_TIMEOUT),
            self.now.monotonic,
        );
        if self.escalated.iter_older(timeout, now).next().is_some() {
            self.certificates.expedite_verification();
            self.verify_due_certificates();
        }
        let lacks_batches = self.find_stalled_height().is_some();
        let is_omitted = |request: &Request| !lacks_batches && !self.stream.is_proposed(request);
        self.escalated.check_deadlines(timeout, is_omitted, now);
    }

    pub(super) fn poll_complaint(&mut self) {
        let now = self.now.monotonic;
        self.check_escalation_deadlines();
        if let Some(preferred_term) = self.placement.get_preferred_term() {
            self.terms
                .add_preference(self.config.node, preferred_term, now);
        }
        if let Some(reason) = self.find_complaint()
            && self.can_reach_quorum()
            && self.timers.poll_complaint_timer(now)
        {
            let term = self.terms.get_term();
            tracing::debug!(term, reason, "complaining about the proposer");
            self.outbox
                .multicast(self.cluster.get_all_nodes(), Message::Complaint { term });
        }
    }

    pub(super) fn handle_term_vote(
        &mut self,
        sender: NodeIndex,
        vote: TermVote,
    ) -> Result<(), Misbehavior> {
        check_author(vote.node, sender)?;
        self.terms.add_vote(vote);
        self.advance_election();
        Ok(())
    }

    pub(super) fn advance_election(&mut self) {
        if let Some(vote) = self.terms.sign_due_vote(self.now.monotonic) {
            self.outbox
                .multicast(self.get_other_nodes(), Message::TermVote(vote));
        }
        if let Some(certificate) = self.terms.combine_votes(self.now.monotonic, &mut self.rng) {
            self.enter_term(certificate);
        }
    }

    pub(super) fn check_next_share(&mut self) {
        let Some(result) = self.terms.check_next_share(self.now.monotonic) else {
            return;
        };
        self.counters.bls_verification_count += 1;
        match result {
            Ok(()) => self.advance_election(),
            Err(sender) => self.ban_peer(sender, Misbehavior::InvalidSignature),
        }
    }

    pub(super) fn handle_term_certificate(
        &mut self,
        wire: WireTermCertificate,
    ) -> Result<(), Misbehavior> {
        if wire.term > self.terms.get_term() {
            self.enter_term(verify_term_certificate(wire, &self.cluster)?);
        }
        Ok(())
    }

    fn enter_term(&mut self, certificate: TermCertificate) {
        let now = self.now.monotonic;
        let (term, proposer) = (
            certificate.get_term(),
            certificate.get_proposer(&self.cluster),
        );
        let complaint = self.find_complaint();
        tracing::info!(term, proposer, complaint, "entering a new term");
        self.counters.term_change_count += 1;

        // A proposer that never proposed was only starting, and says nothing about its region.
        let has_failed = complaint.is_some()
            && term == self.terms.get_term() + 1
            && self.timers.has_progressed();
        self.placement
            .note_term_entry(term, self.terms.get_proposer().filter(|_| has_failed), now);

        self.outbox.push_action(Action::GrantWindow(proposer));
        // Proposals and heartbeats carry the certificate to all other nodes.
        let to = (self.get_region_peers() | NodeSet::from_node(proposer)) & self.get_other_nodes();
        self.outbox
            .persist_record(LogRecord::Term(certificate.to_wire()));
        self.outbox.push_after_sync(Effect::Send {
            to,
            message: Message::TermCertificate(certificate.to_wire()),
        });
        self.outbox.push_after_sync(Effect::TermSynced(term));
        if self.terms.get_proposer() == Some(self.config.node) {
            self.proposer_until = Some(now);
        }
        self.timers.restart(self.terms.get_term(), now);
        self.terms.enter_term(certificate);

        self.proposer =
            (proposer == self.config.node).then(|| Proposer::new(&self.config, term, now));
        if let Some(evidence) = self.evidence.get(&proposer) {
            self.outbox.multicast(
                self.get_region_peers(),
                Message::Evidence(Box::new(evidence.clone())),
            );
        }
        self.ingress.restart_forwarding(now);
        self.ingress.restart_escalation(now);
        self.escalated.restart_forwarding(now, &mut self.rng);
        self.certificates.expedite_verification();
        self.verify_due_certificates();
    }
}
