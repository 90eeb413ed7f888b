//! Collects votes and partial certificates, as an aggregator or the proposer.

use curlew_types::{Evidence, NodeIndex, NodeSet, PartialCertificate, Vote};

use super::Replica;
use super::misbehavior::{Misbehavior, check_author};
use crate::aggregation;
use crate::message::Message;

impl Replica {
    pub(super) fn handle_vote(
        &mut self,
        sender: NodeIndex,
        vote: Vote,
        is_awaited: bool,
    ) -> Result<(), Misbehavior> {
        let now = self.now.monotonic;
        check_author(vote.node, sender)?;
        if let Some(proposer) = &mut self.proposer {
            proposer
                .aggregators
                .note_vote(sender, vote.header.height, now);
        }
        if self.proposer.is_some() || self.get_region_members(self.config.node).contains(sender) {
            self.aggregation.add_vote(vote, is_awaited, now);
            self.handle_aggregation_outputs();
        }
        Ok(())
    }

    pub(super) fn handle_partial(
        &mut self,
        sender: NodeIndex,
        partial: PartialCertificate,
    ) -> Result<(), Misbehavior> {
        let now = self.now.monotonic;
        if partial.signers.is_empty()
            || !(partial.signers - self.get_region_members(sender)).is_empty()
        {
            return Err(Misbehavior::Malformed(
                "a partial certificate has no signers, or signers outside its sender's region",
            ));
        }
        if let Some(proposer) = &mut self.proposer {
            proposer
                .aggregators
                .note_partial(sender, partial.header.height, partial.signers, now);
        }
        self.share_conflicting_proposal(&partial.header, NodeSet::from_node(sender));
        self.aggregation.add_partial(sender, partial, now);
        self.handle_aggregation_outputs();
        Ok(())
    }

    pub(super) fn handle_aggregation_outputs(&mut self) {
        for output in self.aggregation.take_outputs() {
            match output {
                aggregation::Output::Partial { to, partial } => {
                    if let Some(proposer) = &mut self.proposer {
                        proposer.aggregators.note_partial(
                            self.config.node,
                            partial.header.height,
                            partial.signers,
                            self.now.monotonic,
                        );
                    }
                    self.outbox.multicast(to, Message::Partial(partial));
                }
                aggregation::Output::Certificate(certificate) => {
                    self.handle_verified_certificate(&certificate)
                }
                aggregation::Output::InvalidSignature(sender) => {
                    self.ban_peer(sender, Misbehavior::InvalidSignature)
                }
                aggregation::Output::ConflictingVotes(votes) => {
                    let sender = votes.0.node;
                    if let Err(misbehavior) =
                        self.handle_evidence(Evidence::Votes(votes.0, votes.1), true)
                    {
                        self.ban_peer(sender, misbehavior);
                    }
                }
            }
        }
    }
}
