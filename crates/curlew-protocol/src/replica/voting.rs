//! Takes proposals, this node's own too, from verified batches to a vote or a nack.

use std::time::Duration;

use curlew_safety::Rejection;
use curlew_scheduling::TokenBucket;
use curlew_types::{Header, NodeIndex, SignedProposal};

use super::Replica;
use crate::VerificationOutput;
use crate::dissemination::get_vote_recipients;
use crate::interface::Action;
use crate::mempool::Batch;
use crate::message::{MAX_PROPOSAL_BYTES, Proposal, is_direct_height};
use crate::misbehavior::Misbehavior;
use crate::tuning::MAX_UNCERTIFIED_PROPOSAL_COUNT;

/// Beyond this many uncertified bytes, a node accepts more only at a quarter of it per second.
/// The total has no limit, since a quorum may need the union of all honest pending sets.
const UNMETERED_UNCERTIFIED_BYTES: usize = 16 << 20;

/// Schedules the joins of stored proposals.
pub(super) struct Builder {
    /// A stored proposal can be built at once.
    pub has_backlog: bool,
    pub built_at: Duration,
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

impl Replica {
    pub(super) fn handle_proposal(
        &mut self,
        sender: NodeIndex,
        mut proposal: Box<Proposal>,
    ) -> Result<(), Misbehavior> {
        self.handle_term_certificate(proposal.term_certificate.clone())?;
        crate::experiment::time("arrive", Duration::from_micros(self.context.unix_us.saturating_sub(proposal.signed.header.timestamp_us)));
        let (parent, certificate) = (proposal.signed.parent, proposal.certificate.take());
        (self.dissemination).handle_proposal(
            &mut self.context,
            &self.safety,
            &mut self.mempool.store,
            sender,
            proposal,
        )?;
        if let Some(certificate) = certificate {
            if !self.safety.get_chain().can_build_on(parent) && certificate.header.height >= parent
            {
                self.next_verification_at = Duration::ZERO;
            }
            self.handle_held_certificate(sender, certificate);
        }
        self.handle_aggregated_certificates();
        // Building waits for the next event, so that an aggregator's copies leave first.
        self.update_backlog();
        Ok(())
    }

    pub(super) fn handle_verified(&mut self, output: VerificationOutput) {
        let context = &mut self.context;
        let sources = (self.mempool).handle_verified(context, self.safety.get_chain(), output);
        if let Some(proposer) = &mut self.dissemination.proposer {
            for peer in sources.iter() {
                (proposer.pacing)
                    .record_request(context.now + self.pacemaker.placement.get_slack(peer));
                context.outbox.push_action(Action::GrantWindow(peer));
            }
            let batches = self.mempool.intake.take_unsent();
            (self.dissemination).send_ahead(context, &mut self.mempool.store, &batches);
        }
        self.update_backlog();
    }

    pub(super) fn update_backlog(&mut self) {
        let next =
            (self.dissemination.proposals).find_next(self.safety.get_chain(), &self.mempool.store);
        self.builder.has_backlog = next.is_some();
    }

    pub(super) fn clear_chain(&mut self) {
        self.safety.clear_chain();
        self.mempool.forget_proposals();
        self.update_backlog();
    }

    /// Builds the next stored proposal: one per event, so that its vote leaves before the next build.
    pub(super) fn build_next_proposal(&mut self) {
        self.builder.has_backlog = false;
        let (chain, proposals) = (self.safety.get_chain(), &mut self.dissemination.proposals);
        let Some((signed, batches)) = proposals.find_next(chain, &self.mempool.store) else {
            return;
        };
        let Some(mut batches) = batches.filter(|batches| {
            count_bytes(batches) <= MAX_PROPOSAL_BYTES
                && (batches.iter().flat_map(Batch::get_requests))
                    .all(|request| request.is_allowed_at(signed.header.height))
        }) else {
            proposals.remove(signed.header.height);
            let misbehavior = Misbehavior::Malformed(
                "a proposal names an invalid batch or a boot record above its height, or exceeds MAX_PROPOSAL_BYTES",
            );
            return self.context.ban_peer(signed.proposer, misbehavior);
        };
        batches.retain(|batch| !batch.get_requests().is_empty());
        let (is_restart, chain_bytes) = (
            signed.parent != chain.get_tip_height(),
            count_bytes(chain.get_batches().values()),
        );
        let metered_bytes = if !is_restart {
            // A pending batch takes no more memory, and each new term needs it again.
            let is_new =
                |batch: &&Batch| self.safety.get_undecided_batch(&batch.get_id()).is_none();
            (chain_bytes > UNMETERED_UNCERTIFIED_BYTES)
                .then(|| count_bytes(batches.iter().filter(is_new)))
                .filter(|bytes| *bytes > 0)
        } else {
            // Otherwise a proposer could have the same batches joined again and again.
            (chain.get_tip_height().term == signed.header.height.term).then_some(chain_bytes)
        };
        if self.context.outbox.is_disk_behind()
            || metered_bytes.is_some_and(|bytes| {
                !(self.builder.uncertified_rate).try_take(bytes, self.context.now)
            })
        {
            // A former proposer's debt must not delay the current one.
            if signed.header.height.term < self.context.get_term() {
                proposals.remove(signed.header.height);
                self.update_backlog();
            }
            return;
        }
        if is_restart {
            self.clear_chain();
        }
        crate::experiment::time("ready", Duration::from_micros(self.context.unix_us.saturating_sub(signed.header.timestamp_us)));
        let started_at = std::time::Instant::now();
        self.safety.extend_chain(&batches, |_| signed.header);
        crate::experiment::time("join", started_at.elapsed());
        self.handle_built_proposal(&signed, &batches);
    }

    /// Adopts or votes for the table that `batches` have just added to the chain.
    fn handle_built_proposal(&mut self, signed: &SignedProposal, batches: &[Batch]) {
        let height = signed.header.height;
        self.builder.built_at = self.context.now;
        (self.mempool).record_proposal(batches, height, self.context.now);
        self.update_backlog();
        if height <= self.safety.get_certificates().get_newest_height() {
            return self.adopt_from_chain();
        }
        // A node that is behind votes only for direct proposals, as all others that are behind do.
        if !is_direct_height(height)
            && (self.dissemination.proposals)
                .has_ready_direct_successor(height, &self.mempool.store)
        {
            return;
        }
        let context = &mut self.context;
        match self.safety.vote_for_tip(&context.lend_to_safety()) {
            Ok(vote) => {
                context.counters.vote_count += 1;
                let is_awaited = self.mempool.get_awaited_height().is_some();
                vote.send_after_sync(
                    get_vote_recipients(context, signed),
                    is_awaited,
                    &mut context.outbox.queue,
                );
            }
            Err(Rejection::NotSuperset(missing)) => {
                (self.dissemination).send_nack(context, &self.safety, signed, missing)
            }
            Err(Rejection::NotEligible) => {}
        }
    }

    /// Returns when the next proposal is due, if this node may propose.
    fn get_proposal_deadline(&self) -> Option<Duration> {
        let (proposer, intake) = (self.dissemination.proposer.as_ref()?, &self.mempool.intake);
        (proposer.is_term_synced && self.safety.may_sign()).then(|| {
            (proposer.pacing).get_deadline(intake.has_requests(), intake.is_proposal_full())
        })
    }

    pub(super) fn get_proposer_deadline(&self) -> Option<Duration> {
        let keep_alive_at = self
            .dissemination
            .proposer
            .as_ref()?
            .get_keep_alive_deadline();
        Some(self.get_proposal_deadline()?.min(keep_alive_at))
    }

    pub(super) fn poll_proposer(&mut self) -> Option<()> {
        let now = self.context.now;
        if now >= self.get_proposal_deadline()? {
            self.propose_batches();
        }
        self.dissemination.proposer_heard_at = Some(now);
        (self.dissemination.proposer.as_mut()?).poll_keep_alive(&mut self.context);
        Some(())
    }

    fn propose_batches(&mut self) -> Option<()> {
        let (now, chain) = (self.context.now, self.safety.get_chain());
        let proposer = self.dissemination.proposer.as_mut()?;
        if !self.dissemination.links.has_quorum()
            || self.context.outbox.is_disk_behind()
            || self.builder.has_backlog
            || chain.get_tip_height() > proposer.get_height()
        {
            proposer.pacing.skip_tick(now);
            return None;
        }
        // The chain restarts from the decided view at the start of a term, during a long stall, and
        // after the adoption of a view that the proposed table does not dominate.
        if chain.get_tip_height() != proposer.get_height()
            || chain.get_entry_count() >= MAX_UNCERTIFIED_PROPOSAL_COUNT
            || (chain.get_tip()).is_some_and(|tip| tip.table.get_root() != tip.header.root)
        {
            self.mempool.intake.restart(&self.safety, now);
            self.clear_chain();
        }

        let batches = self.mempool.intake.take_proposal();
        let parent = self.safety.get_chain().get_tip_height();
        let height = (self.dissemination.proposer.as_mut()?)
            .allocate_height(batches.iter().map(Batch::compute_cost).sum(), now);
        let context = &mut self.context;
        let header = self.safety.extend_chain(&batches, |root| Header {
            cluster_hash: context.cluster.get_hash(),
            height,
            timestamp_us: context.unix_us,
            root,
        });
        let store = &mut self.mempool.store;
        let signed = (self.dissemination).send_proposal(
            context,
            &self.safety,
            store,
            (header, parent),
            &batches,
        )?;
        self.handle_built_proposal(&signed, &batches);
        Some(())
    }
}
