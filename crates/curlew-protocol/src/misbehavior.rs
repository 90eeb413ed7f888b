//! Bans peers on proof of misbehavior, and stores evidence of equivocation.
//!
//! No amount of valid traffic is proof: fair queues and flow control limit that.

use std::time::Duration;

use curlew_types::{Evidence, NodeIndex};

use crate::LogRecord;
use crate::context::Context;
use crate::interface::Action;
use crate::message::Message;

/// It bounds the work that a faulty peer causes. It does not grow, because a reinstalled node has
/// the same key and may be needed for a quorum.
pub(crate) const BAN_DURATION: Duration = Duration::from_secs(10);

/// Something that no honest node sends.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Misbehavior {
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
    #[error("invalid BLS signature in a vote, partial certificate or term vote")]
    InvalidSignature,
    #[error("catch-up: {0}")]
    CatchUp(String),
}

pub(crate) fn check_author(claimed: NodeIndex, expected: NodeIndex) -> Result<(), Misbehavior> {
    if claimed == expected {
        Ok(())
    } else {
        Err(Misbehavior::WrongAuthor { claimed, expected })
    }
}

/// Fails with `cause` unless `is_well_formed`.
pub(crate) fn check_format(is_well_formed: bool, cause: &'static str) -> Result<(), Misbehavior> {
    is_well_formed
        .then_some(())
        .ok_or(Misbehavior::Malformed(cause))
}

impl Context {
    pub fn is_banned(&self, peer: NodeIndex) -> bool {
        (self.penalties.bans.get(&peer)).is_some_and(|ends_at| self.now < *ends_at)
    }

    pub fn has_evidence(&self, node: NodeIndex) -> bool {
        self.penalties.evidence.contains_key(&node)
    }

    pub fn ban_peer(&mut self, peer: NodeIndex, misbehavior: Misbehavior) {
        if peer == self.node || self.is_banned(peer) {
            return;
        }
        self.penalties.bans.insert(peer, self.now + BAN_DURATION);
        self.counters.disconnect_count += 1;
        self.outbox.push_action(Action::Disconnect {
            peer,
            duration: BAN_DURATION,
            reason: misbehavior.to_string(),
        });
    }

    /// Stores the first valid evidence against each node. Passes it on if this node found it, or if
    /// it concerns the proposer, whose removal needs the other nodes' complaints.
    pub fn store_evidence(
        &mut self,
        evidence: Evidence,
        is_found_here: bool,
    ) -> Result<(), Misbehavior> {
        if self.has_evidence(evidence.get_node()) {
            return Ok(());
        }
        let node = evidence.verify(&self.cluster)?;
        tracing::warn!(node, "stored evidence of two conflicting signed messages");
        self.penalties.evidence.insert(node, evidence.clone());
        self.outbox
            .persist_record(LogRecord::Evidence(Box::new(evidence.clone())));
        if is_found_here || Some(node) == self.get_proposer() {
            let message = Message::Evidence(Box::new(evidence));
            self.outbox.multicast(self.get_other_nodes(), message);
        }
        Ok(())
    }
}
