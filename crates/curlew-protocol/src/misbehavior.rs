//! What proves that a peer is faulty, and gets it banned.
//!
//! No amount of valid traffic is proof: fair queues and flow control limit that.

use std::time::Duration;

use curlew_types::NodeIndex;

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
