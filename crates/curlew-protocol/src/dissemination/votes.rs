//! Sends votes and nacks, and collects votes into certificates as an aggregator or the proposer.

use curlew_safety::Safety;
use curlew_types::{
    Certificate, Evidence, Height, NodeIndex, NodeSet, PartialCertificate, SignedProposal, Vote,
};
use rand::seq::SliceRandom;

use super::{Dissemination, aggregation};
use crate::context::Context;
use crate::mempool::Batch;
use crate::message::{MAX_LIST_LENGTH, Message, Nack, is_direct_height};
use crate::misbehavior::{Misbehavior, check_author, check_format};
use crate::tuning::{AGGREGATOR_TIMEOUT, MAX_BATCH_BYTES, RETRY_TIMEOUT, get_nack_bytes};

/// Returns the nodes that collect this node's vote for `signed`.
pub(crate) fn get_vote_recipients(context: &Context, signed: &SignedProposal) -> NodeSet {
    let mut recipients = signed.aggregators & context.get_region_members(context.node);
    if is_direct_height(signed.header.height) || recipients.is_empty() {
        recipients.insert(signed.proposer);
    }
    recipients
}

impl Dissemination {
    /// Names a random sample of `missing`, once per round trip. Most nodes lack the same batches, so
    /// their samples together cover them.
    pub fn send_nack(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        signed: &SignedProposal,
        mut missing: Vec<Batch>,
    ) {
        // The last nack may still be queued.
        if context.now < self.next_nack_at || context.congested_peers.contains(signed.proposer) {
            return;
        }
        self.next_nack_at = context.now + context.scale_timeout(RETRY_TIMEOUT);
        context.counters.nack_count += 1;
        missing.shuffle(&mut context.rng);
        let mut remaining_bytes = get_nack_bytes(&context.cluster);
        let mut nack = Nack {
            certificate: safety.get_decided().get_wire_certificate(),
            batch_ids: Vec::new(),
            batches: Vec::new(),
        };
        for body in missing.iter().map(Batch::get_body).take(MAX_LIST_LENGTH) {
            if remaining_bytes > 0 {
                remaining_bytes = remaining_bytes.saturating_sub(body.get_byte_count());
                nack.batch_ids.push(body.get_id());
                // A large request would hold up the next term's nack, and the proposer may have it.
                if signed.aggregators.contains(context.node)
                    && body.get_byte_count() <= MAX_BATCH_BYTES
                {
                    nack.batches.push(body.clone());
                }
            }
        }
        (context.outbox).send(signed.proposer, Message::Nack(Box::new(nack)));
    }

    pub fn handle_vote(
        &mut self,
        context: &Context,
        sender: NodeIndex,
        vote: Vote,
        is_awaited: bool,
    ) -> Result<(), Misbehavior> {
        check_author(vote.node, sender)?;
        if let Some(proposer) = &mut self.proposer {
            proposer.aggregators.record_vote(sender, context.now);
        }
        if self.proposer.is_some() || context.get_region_members(context.node).contains(sender) {
            self.aggregation.add_vote(vote, is_awaited, context.now);
        }
        Ok(())
    }

    pub fn handle_partial(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        sender: NodeIndex,
        partial: PartialCertificate,
        is_verified: bool,
    ) -> Result<(), Misbehavior> {
        check_format(
            !partial.signers.is_empty()
                && (partial.signers - context.get_region_members(sender)).is_empty(),
            "a partial certificate has no signers, or signers outside its sender's region",
        )?;
        if !is_verified && self.aggregation.is_distrusted(sender, context.now) {
            return Ok(());
        }
        if let Some(proposer) = &mut self.proposer {
            (proposer.aggregators).record_partial(sender, &partial, context.now);
        }
        self.share_conflicting_proposal(
            context,
            safety,
            &partial.header,
            NodeSet::from_node(sender),
        );
        self.aggregation
            .add_partial(sender, partial, is_verified, context.now);
        Ok(())
    }

    /// Executes what the aggregation has produced, and returns the certificates.
    pub fn take_aggregated_certificates(&mut self, context: &mut Context) -> Vec<Certificate> {
        let mut certificates = Vec::new();
        context.counters.bls_verification_count += self.aggregation.take_verification_count();
        for output in self.aggregation.take_outputs() {
            match output {
                aggregation::Output::Partial {
                    to,
                    partial,
                    is_verified,
                } => {
                    if let Some(proposer) = &mut self.proposer {
                        (proposer.aggregators).record_partial(context.node, &partial, context.now);
                    }
                    context.outbox.multicast(
                        to,
                        Message::Partial {
                            partial,
                            is_verified,
                        },
                    );
                }
                aggregation::Output::Certificate(certificate) => certificates.push(certificate),
                aggregation::Output::InvalidSignature(sender) => {
                    context.ban_peer(sender, Misbehavior::InvalidSignature)
                }
                aggregation::Output::ConflictingVotes(votes) => {
                    let sender = votes.0.node;
                    if let Err(misbehavior) =
                        context.store_evidence(Evidence::Votes(votes.0, votes.1), true)
                    {
                        context.ban_peer(sender, misbehavior);
                    }
                }
            }
        }
        certificates
    }

    /// Hands the newest certificate to the region as its aggregator. The previous one had `previous_height`.
    pub fn record_certificate(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        certificate: &Certificate,
        previous_height: Height,
    ) {
        let (height, now) = (certificate.get_height(), context.now);
        if previous_height < self.aggregated_height {
            // The other nodes find the certificate in the next proposal that this node passes on.
            let is_proposal_expected = (self.proposals.get_newest()).is_some_and(|stored| {
                !stored.batch_ids.is_empty() && now < stored.received_at + AGGREGATOR_TIMEOUT
            });
            let mut recipients = context.get_region_peers();
            if is_proposal_expected {
                recipients &= self.aggregation.get_waiters(height);
            }
            (context.outbox).multicast(recipients, Message::Certificate(certificate.to_wire()));
        }
        // Otherwise they would wait for the next direct proposal.
        if (self.proposer.as_ref()).is_some_and(|proposer| proposer.aggregators.are_unproven()) {
            let waiters = self.aggregation.get_waiters(height) & context.get_other_nodes();
            (context.outbox).multicast(waiters, Message::Certificate(certificate.to_wire()));
        }
        self.aggregation.remove_finished(context, height);
        if let Some(proposer) = &mut self.proposer {
            proposer.pacing.record_certificate(height);
            proposer.uncertified_count = 0;
        }
        self.share_conflicting_proposal(
            context,
            safety,
            certificate.get_header(),
            certificate.get_signers(),
        );
    }
}
