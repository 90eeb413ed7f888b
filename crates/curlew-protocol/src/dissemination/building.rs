//! Chooses the stored proposal that the chain takes next, and limits the work that a proposer can cause.

use std::time::Duration;

use curlew_safety::{ProposalChain, Safety};
use curlew_scheduling::TokenBucket;
use curlew_types::{Height, SignedProposal};

use super::Dissemination;
use crate::context::Context;
use crate::mempool::{Batch, BatchStore};
use crate::message::{MAX_PROPOSAL_BYTES, is_direct_height};
use crate::misbehavior::Misbehavior;
use crate::tuning::LAG_TIMEOUT;

/// Beyond this many uncertified bytes, a node accepts more only at a quarter of it per second.
/// The total has no limit, since a quorum may need the union of all honest pending sets.
const UNMETERED_UNCERTIFIED_BYTES: usize = 16 << 20;

/// Schedules the joins of stored proposals.
pub(super) struct Builder {
    /// A stored proposal can be built at once.
    has_backlog: bool,
    built_at: Duration,
    uncertified_rate: TokenBucket,
}

impl Builder {
    pub fn new() -> Self {
        let rate = UNMETERED_UNCERTIFIED_BYTES / 4;
        Self {
            has_backlog: false,
            built_at: Duration::ZERO,
            uncertified_rate: TokenBucket::new(rate, rate),
        }
    }
}

fn count_bytes<'a>(batches: impl IntoIterator<Item = &'a Batch>) -> usize {
    (batches
        .into_iter()
        .map(|batch| batch.get_body().get_byte_count()))
    .sum()
}

impl Dissemination {
    pub fn has_backlog(&self) -> bool {
        self.builder.has_backlog
    }

    pub fn update_backlog(&mut self, chain: &ProposalChain, store: &BatchStore) {
        self.builder.has_backlog = self.proposals.find_next(chain, store).is_some();
    }

    pub fn record_build(&mut self, now: Duration) {
        self.builder.built_at = now;
    }

    /// Returns whether the chain will not reach `height` from the stored proposals.
    pub fn is_outside_chain(&self, chain: &ProposalChain, height: Height, now: Duration) -> bool {
        !self.has_backlog()
            && (height <= chain.get_tip_height() || now >= self.builder.built_at + LAG_TIMEOUT)
    }

    /// A node that is behind votes only for direct proposals, as all others that are behind do.
    pub fn is_vote_due(&self, height: Height, store: &BatchStore) -> bool {
        is_direct_height(height) || !self.proposals.has_ready_direct_successor(height, store)
    }

    /// Returns the next proposal to join, with its batches.
    pub fn take_buildable(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        store: &BatchStore,
    ) -> Option<(SignedProposal, Vec<Batch>)> {
        self.builder.has_backlog = false;
        let chain = safety.get_chain();
        let (signed, batches) = self.proposals.find_next(chain, store)?;
        let height = signed.header.height;
        let Some(mut batches) = batches.filter(|batches| {
            count_bytes(batches) <= MAX_PROPOSAL_BYTES
                && (batches.iter().flat_map(Batch::get_requests))
                    .all(|request| request.is_allowed_at(height))
        }) else {
            self.proposals.remove(height);
            let misbehavior = Misbehavior::Malformed(
                "a proposal names an invalid batch or a boot record above its height, or exceeds MAX_PROPOSAL_BYTES",
            );
            context.ban_peer(signed.proposer, misbehavior);
            return None;
        };
        batches.retain(|batch| !batch.get_requests().is_empty());
        let metered_bytes = if signed.parent == chain.get_tip_height() {
            // A pending batch takes no more memory, and each new term needs it again.
            let is_new = |batch: &&Batch| safety.get_undecided_batch(&batch.get_id()).is_none();
            (count_bytes(chain.get_batches().values()) > UNMETERED_UNCERTIFIED_BYTES)
                .then(|| count_bytes(batches.iter().filter(is_new)))
                .filter(|bytes| *bytes > 0)
        } else {
            // Otherwise a proposer could have the same batches joined again and again.
            (chain.get_tip_height().term == height.term)
                .then(|| count_bytes(chain.iter_batches_above(signed.parent)))
        };
        let rate = &mut self.builder.uncertified_rate;
        if !context.outbox.is_disk_behind()
            && metered_bytes.is_none_or(|bytes| rate.try_take(bytes, context.now))
        {
            return Some((signed, batches));
        }
        // A blocked proposal of an earlier term must not delay those of the current one.
        if height.term < context.get_term() {
            self.proposals.remove(height);
            self.update_backlog(chain, store);
        }
        None
    }
}
