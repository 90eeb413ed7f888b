//! Every condition of a vote (`docs/protocol.md` sections 4, 7 and 10), and the state on disk.
//!
//! The caller supplies verified batches, peers' reports and the time. It chooses what to propose and
//! when, which can delay progress but cannot make the node sign against the rules. No I/O.

mod acceptor;
mod batch;
mod batch_body;
mod certificates;
mod chain;
mod context;
mod durable;
mod fence;
mod output;
mod probes;
mod recent_adoptions;
mod recovery;
mod sealing;
mod startup;
#[cfg(test)]
mod test_support;

use std::time::Duration;

use curlew_types::{Adoption, Evidence, Hash, Header, Height, Request, TermCertificate};

use self::acceptor::Acceptor;
pub use self::acceptor::{Rejection, UnsyncedVote};
pub use self::batch::Batch;
pub use self::batch_body::{BatchBody, BatchId, MAX_BATCH_BYTES};
pub use self::certificates::Certificates;
pub use self::chain::{BuiltProposal, ProposalChain};
pub use self::context::Context;
pub use self::durable::{
    Checkpoint, Decided, DurableState, EpochChange, LogRecord, LoggedChange, NegativeBalances,
    RateLimitState,
};
use self::fence::Fence;
pub use self::fence::Role;
pub use self::output::{Output, OutputQueue};
use self::probes::Probes;
pub use self::recovery::{Recovery, RecoveryError};
use self::startup::Startup;

/// A map from request or batch ids with a deterministic order. Ids are SHA-256 hashes, so a fast
/// hasher with a random seed is enough.
pub type IdMap<V> = indexmap::IndexMap<Hash, V, foldhash::fast::RandomState>;

/// A node does not vote for a timestamp further than this ahead of its own clock.
pub const MAX_CLOCK_OFFSET_US: u64 = 500_000;

fn is_timestamp_early(header: &Header, unix_us: u64) -> bool {
    header.timestamp_us > unix_us.saturating_add(MAX_CLOCK_OFFSET_US)
}

pub struct Safety {
    acceptor: Acceptor,
    chain: ProposalChain,
    certificates: Certificates,
    fence: Fence,
    probes: Probes,
    startup: Startup,
    is_sealed: bool,
    /// The start time, if the cluster file names this process: see [`Self::skip_fence`].
    entered_epoch_at: Option<Duration>,
}

impl Safety {
    pub fn new(context: &Context<impl Sized>, state: DurableState) -> Self {
        let disk_height = state.signed_height.max(state.decided.get_height());
        Self {
            chain: ProposalChain::new(&state.decided),
            certificates: Certificates::new(
                (state.decided.get_view()).map(|view| view.get_certificate().clone()),
            ),
            probes: Probes::new(context.cluster.get_node_count()),
            acceptor: Acceptor::new(
                state.decided,
                Batch::split_requests(state.pending).collect(),
                state.signed_height,
            ),
            fence: Fence::new(context.node, state.is_lost, disk_height, context.now),
            startup: Startup::new(context.now, state.previous_view),
            is_sealed: state.is_sealed,
            entered_epoch_at: None,
        }
    }

    pub fn get_decided(&self) -> &Decided {
        self.acceptor.get_decided()
    }

    pub fn get_chain(&self) -> &ProposalChain {
        &self.chain
    }

    pub fn get_certificates(&self) -> &Certificates {
        &self.certificates
    }

    pub fn get_role(&self) -> Role {
        self.fence.get_role()
    }

    pub fn get_signed_height(&self) -> Height {
        self.acceptor.get_signed_height()
    }

    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    /// Returns whether the node has passed the fence and is not sealed.
    pub fn may_sign(&self) -> bool {
        self.fence.get_role() == Role::Voting && !self.is_sealed
    }

    pub fn iter_pending_requests(&self) -> impl Iterator<Item = &Request> {
        (self.acceptor.get_pending().values()).flat_map(Batch::get_requests)
    }

    /// Iterates over the batches that are pending or in the chain, each once.
    pub fn iter_undecided_batches(&self) -> impl Iterator<Item = &Batch> {
        let built = self.chain.get_batches();
        let pending = self.acceptor.get_pending().values();
        (built.values()).chain(pending.filter(|batch| !built.contains_key(&batch.get_id())))
    }

    pub fn get_undecided_batch(&self, id: &BatchId) -> Option<&Batch> {
        (self.acceptor.get_pending().get(id)).or_else(|| self.chain.get_batches().get(id))
    }

    /// Drops the chain's tables above `height`.
    pub fn truncate_chain(&mut self, height: Height) {
        self.chain.truncate(height);
    }

    /// See [`ProposalChain::append_batches`].
    pub fn extend_chain(
        &mut self,
        batches: &[Batch],
        get_header: impl FnOnce(Hash) -> Header,
    ) -> Header {
        self.chain.append_batches(batches, get_header)
    }

    /// Signs the header at the tip of the chain, if every rule allows it.
    pub fn vote_for_tip(
        &mut self,
        context: &Context<impl Sized>,
    ) -> Result<UnsyncedVote, Rejection> {
        let tip = self.chain.get_tip().filter(|tip| {
            self.may_sign()
                && tip.header.height.term
                    == context
                        .term_certificate
                        .map_or(0, TermCertificate::get_term)
                && !is_timestamp_early(&tip.header, context.unix_us)
        });
        (self.acceptor).handle_proposal(&tip.ok_or(Rejection::NotEligible)?, context)
    }

    /// Signs nothing up to `height` any more, and logs that. For a node that [`Self::may_sign`].
    pub fn skip_heights(&mut self, context: &mut Context<impl From<Output>>, height: Height) {
        if let Some(record) = self.acceptor.skip_heights(height) {
            context.outputs.persist_record(record);
        }
    }

    /// Adopts a view above the decided height. Returns whether it is a table of the chain; otherwise
    /// the chain starts again from it.
    pub fn adopt_view(
        &mut self,
        context: &mut Context<impl From<Output>>,
        adoption: &Adoption,
    ) -> bool {
        self.record_certificate(context, adoption.view.get_certificate());
        self.certificates.remove_adopted(adoption.view.get_height());
        let joined = self.chain.set_base(&adoption.view);
        let record = self.acceptor.adopt_view(
            adoption,
            joined.as_deref().unwrap_or_default(),
            self.chain.get_batches(),
        );
        context.outputs.persist_record(record);
        if self.is_publishing() {
            context.outputs.publish_after_sync(adoption.clone());
        }
        joined.is_some()
    }

    pub fn persist_checkpoint(
        &self,
        context: &mut Context<impl From<Output>>,
        evidence: Vec<Evidence>,
    ) {
        let state = DurableState {
            cluster_hash: context.cluster.get_hash(),
            decided: self.get_decided().clone(),
            pending: self.iter_pending_requests().cloned().collect(),
            signed_height: self.get_signed_height(),
            term_certificate: context.term_certificate.cloned(),
            is_lost: self.get_role() == Role::Lost,
            is_sealed: self.is_sealed,
            evidence,
            rate_limits: Default::default(),
            previous_view: None,
            recent_adoption: None,
        };
        context.outputs.persist_record(state.to_checkpoint());
    }
}
