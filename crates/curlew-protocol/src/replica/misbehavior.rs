//! Bans peers that send invalid messages, and stores evidence of equivocation.

use curlew_types::{Evidence, Header, Height, NodeIndex, NodeSet};

use super::Replica;
use super::peers::Source;
use crate::durable::LogRecord;
use crate::interface::Action;
use crate::message::Message;

/// Something that no honest node sends.
#[derive(Debug, thiserror::Error)]
pub(super) enum Misbehavior {
    #[error("undecodable message: {0}")]
    Undecodable(#[from] std::io::Error),
    #[error("{0}")]
    Malformed(&'static str),
    #[error(transparent)]
    Verification(#[from] curlew_types::Error),
    #[error("a message names node {claimed}, expected node {expected}")]
    WrongAuthor {
        claimed: NodeIndex,
        expected: NodeIndex,
    },
    #[error("the proposal at height {height} is invalid: {cause}")]
    InvalidProposal { height: Height, cause: &'static str },
    #[error("invalid BLS signature in a vote, partial certificate or term vote")]
    InvalidSignature,
    #[error("redundant messages exceed the peer's quota")]
    QuotaExceeded,
    #[error("catch-up: {0}")]
    CatchUp(String),
}

pub(super) fn check_author(claimed: NodeIndex, expected: NodeIndex) -> Result<(), Misbehavior> {
    if claimed == expected {
        Ok(())
    } else {
        Err(Misbehavior::WrongAuthor { claimed, expected })
    }
}

impl Replica {
    /// Charges `byte_count` of possibly useless traffic to `peer`. Returns `false` if it is banned.
    pub(super) fn charge_peer(&mut self, peer: NodeIndex, byte_count: usize) -> bool {
        let now = self.now.monotonic;
        if !self.peer_quotas.try_charge(peer, byte_count, now) {
            self.ban_peer(peer, Misbehavior::QuotaExceeded);
        }
        !self.peer_quotas.is_banned(peer, now)
    }

    /// Charges redundant content to its sender. For a relayed message either the origin or the
    /// carrier may be at fault, so only the envelope is charged.
    pub(super) fn charge_redundant_bytes(&mut self, source: Source, byte_count: usize) {
        if source.origin == source.peer {
            self.charge_peer(source.peer, byte_count);
        }
    }

    pub(super) fn ban_peer(&mut self, peer: NodeIndex, misbehavior: Misbehavior) {
        let now = self.now.monotonic;
        if peer == self.config.node || self.peer_quotas.is_banned(peer, now) {
            return;
        }
        let duration = self.peer_quotas.ban_peer(peer, now);
        self.links.mark_down(peer);
        if let Some(proposer) = &mut self.proposer {
            proposer.remove_peer(peer);
        }
        self.counters.disconnect_count += 1;
        self.outbox.push_action(Action::Disconnect {
            peer,
            duration,
            reason: misbehavior.to_string(),
        });
    }

    /// If this node holds another proposal at `header`'s height, sends it to `signers`, who hold the
    /// other half of the evidence against the proposer.
    pub(super) fn share_conflicting_proposal(&mut self, header: &Header, signers: NodeSet) {
        if let Some(stored) = self.proposals.get(header.height)
            && stored.signed.header != *header
            && !self.evidence.contains_key(&stored.signed.proposer)
        {
            self.send_proposal(
                signers & self.get_other_nodes(),
                &stored.signed.clone(),
                None,
            );
        }
    }

    /// Stores the first valid evidence against each node. Passes it on if this node found it, or if
    /// it concerns the proposer, whose removal needs every honest node's complaint.
    pub(super) fn handle_evidence(
        &mut self,
        evidence: Evidence,
        is_found_here: bool,
    ) -> Result<(), Misbehavior> {
        if self.evidence.contains_key(&evidence.get_node()) {
            return Ok(());
        }
        let node = evidence.verify(&self.cluster)?;
        tracing::warn!(node, "stored evidence of two conflicting signed messages");
        self.evidence.insert(node, evidence.clone());
        self.outbox
            .persist_record(LogRecord::Evidence(Box::new(evidence.clone())));
        if is_found_here || Some(node) == self.terms.get_proposer() {
            self.outbox.multicast(
                self.get_other_nodes(),
                Message::Evidence(Box::new(evidence)),
            );
        }
        Ok(())
    }
}
