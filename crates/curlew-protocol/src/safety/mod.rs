//! Every condition of a vote (`docs/protocol.md` sections 4, 7 and 10), and the state on disk.
//!
//! The other components supply verified batches and certificates. Nothing else of theirs is trusted.

mod acceptor;
mod chain;
pub(crate) mod durable;
mod fence;
mod recent_adoptions;
pub(crate) mod recovery;
mod sealing;
mod startup;

use std::time::Duration;

use curlew_types::{Adoption, Hash, Header, Height, Request};

pub(crate) use self::acceptor::Rejection;
use self::acceptor::{Acceptor, UnsyncedVote};
pub(crate) use self::chain::ProposalChain;
use self::durable::{Decided, DurableState};
use self::fence::Fence;
use self::startup::Startup;
pub(crate) use self::startup::StartupInput;
use crate::context::Context;
use crate::interface::{Action, Role};
use crate::mempool::Batch;
use crate::message::BatchId;
use crate::outbox::Effect;

/// A node does not vote for a timestamp further than this ahead of its own clock.
pub(crate) const MAX_CLOCK_OFFSET_US: u64 = 500_000;

pub(crate) fn is_timestamp_early(context: &Context, header: &Header) -> bool {
    header.timestamp_us > context.unix_us.saturating_add(MAX_CLOCK_OFFSET_US)
}

pub(crate) struct Safety {
    acceptor: Acceptor,
    chain: ProposalChain,
    fence: Fence,
    startup: Startup,
    is_sealed: bool,
    /// The start time, if the cluster file names this process: see [`Self::skip_fence`].
    entered_epoch_at: Option<Duration>,
}

impl Safety {
    pub fn new(context: &Context, state: DurableState) -> Self {
        let disk_height = state.signed_height.max(state.decided.get_height());
        Self {
            chain: ProposalChain::new(&state.decided),
            acceptor: Acceptor::new(
                state.decided,
                Batch::iter_sealed(state.pending).collect(),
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
        (self.acceptor.get_pending().values())
            .filter(|batch| !built.contains_key(&batch.get_id()))
            .chain(built.values())
    }

    pub fn get_undecided_batch(&self, id: &BatchId) -> Option<&Batch> {
        (self.acceptor.get_pending().get(id)).or_else(|| self.chain.get_batches().get(id))
    }

    pub fn clear_chain(&mut self) {
        self.chain.clear();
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
    pub fn vote_for_tip(&mut self, context: &Context) -> Result<UnsyncedVote, Rejection> {
        let tip = self.chain.get_tip().filter(|tip| {
            self.may_sign()
                && tip.header.height.term == context.get_term()
                && !is_timestamp_early(context, &tip.header)
        });
        (self.acceptor).handle_proposal(&tip.ok_or(Rejection::NotEligible)?, context)
    }

    /// Adopts a view above the decided height. Returns whether it is a table of the chain; otherwise
    /// the chain starts again from it.
    pub fn adopt_view(&mut self, context: &mut Context, adoption: &Adoption) -> bool {
        let joined = self.chain.set_base(&adoption.view);
        let record = self.acceptor.adopt_view(
            adoption,
            joined.as_deref().unwrap_or_default(),
            self.chain.get_batches(),
        );
        context.outbox.persist_record(record);
        context.counters.adoption_count += 1;
        if self.is_publishing() {
            (context.outbox).push_after_sync(Effect::Action(Action::Publish(adoption.clone())));
        }
        joined.is_some()
    }

    pub fn persist_checkpoint(&self, context: &mut Context) {
        let state = DurableState {
            cluster_hash: context.cluster.get_hash(),
            decided: self.get_decided().clone(),
            pending: self.iter_pending_requests().cloned().collect(),
            signed_height: self.get_signed_height(),
            term_certificate: context.term.clone().map(|(certificate, _)| certificate),
            is_lost: self.get_role() == Role::Lost,
            is_sealed: self.is_sealed,
            evidence: context.penalties.evidence.values().cloned().collect(),
            rate_limits: Default::default(),
            previous_view: None,
            recent_adoption: None,
        };
        context.outbox.persist_record(state.to_checkpoint());
    }
}
