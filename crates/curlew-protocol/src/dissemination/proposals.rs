//! Sends, checks and passes on proposals and their batches.

use curlew_safety::Safety;
use curlew_types::{
    Evidence, Header, Height, NodeIndex, NodeSet, SignedProposal, compute_batch_hash,
};

use super::Dissemination;
use super::proposal_store::StoredProposal;
use crate::context::Context;
use crate::links::Links;
use crate::mempool::{Batch, BatchStore};
use crate::message::{
    BatchBody, BatchId, MAX_LIST_LENGTH, Message, Proposal, get_range, is_direct_height,
};
use crate::misbehavior::{Misbehavior, check_author, check_format};
use crate::tuning::{MAX_BATCH_BYTES, MAX_REGION_AGGREGATOR_COUNT};

/// A batch up to this size fits in the header's packet, and goes to every node directly.
const INLINE_BATCH_BYTES: usize = 400;

/// Builds the message for `stored`, without bodies.
pub(super) fn build_message(
    context: &Context,
    safety: &Safety,
    stored: &StoredProposal,
) -> Option<Box<Proposal>> {
    Some(Box::new(Proposal {
        signed: stored.signed.clone(),
        batch_ids: stored.batch_ids.clone(),
        batches: Vec::new(),
        term_certificate: context.get_term_certificate()?,
        certificate: safety.get_decided().get_wire_certificate(),
        is_for_region: false,
    }))
}

/// Uses small messages, so that a receiver can pass on and verify the first while the rest arrives.
pub(super) fn send_bodies(context: &mut Context, to: NodeSet, bodies: Vec<BatchBody>) {
    let mut bodies = bodies.into_iter();
    while bodies.len() > 0 {
        let (mut part, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_BATCH_BYTES
            && let Some(body) = bodies.next()
        {
            byte_count += body.get_byte_count();
            part.push(body);
        }
        context.outbox.multicast(to, Message::Batches(part));
    }
}

/// Returns the stored body `id` and those of `peers` that have not been sent it, if there are any.
fn take_unsent(
    store: &mut BatchStore,
    id: &BatchId,
    peers: NodeSet,
) -> Option<(NodeSet, BatchBody)> {
    let (body, transmissions) = store.get_sendable(id)?;
    let to = transmissions.record_first(peers);
    (!to.is_empty()).then(|| (to, body.clone()))
}

fn send_unsent(context: &mut Context, unsent: &[(NodeSet, BatchBody)]) {
    for run in unsent.chunk_by(|left, right| left.0 == right.0) {
        send_bodies(
            context,
            run[0].0,
            run.iter().map(|(_, body)| body.clone()).collect(),
        );
    }
}

impl Dissemination {
    /// As the proposer, sends `batches` to the aggregators before a proposal names them.
    pub fn send_ahead(&mut self, context: &mut Context, store: &mut BatchStore, batches: &[Batch]) {
        let unsent = self.store_own_batches(context, store, batches);
        send_unsent(context, &unsent);
    }

    fn store_own_batches(
        &self,
        context: &Context,
        store: &mut BatchStore,
        batches: &[Batch],
    ) -> Vec<(NodeSet, BatchBody)> {
        let store_batch = |batch: &Batch| {
            store.insert_verified(batch, context.now);
            // The first proposer may have withheld the batch, so its successor sends it again.
            // Doing so in every term, or for a large request, would keep slow links full. Voters fetch those.
            let is_small = batch.get_body().get_byte_count() <= MAX_BATCH_BYTES;
            if store.is_replicated(&batch.get_id())
                || store.get_term_count(&batch.get_id()) > u32::from(is_small)
            {
                return None;
            }
            take_unsent(
                store,
                &batch.get_id(),
                self.proposer.as_ref()?.aggregators.get_batch_recipients(),
            )
        };
        batches.iter().filter_map(store_batch).collect()
    }

    /// As the proposer, signs and sends the proposal that adds `batches` to the table at `parent`.
    pub fn send_proposal(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        links: &Links,
        store: &mut BatchStore,
        (header, parent): (Header, Height),
        batches: &[Batch],
    ) -> Option<SignedProposal> {
        let selection = &mut self.proposer.as_mut()?.aggregators;
        let aggregators = selection.assign_aggregators(context, links, header.height);
        let (recipients, batch_recipients) =
            (selection.get_recipients(), selection.get_batch_recipients());
        let batch_ids: Vec<_> = batches.iter().map(Batch::get_id).collect();
        let batch_hash = compute_batch_hash(batch_ids.iter().copied());
        let signed = SignedProposal::sign(
            header,
            parent,
            batch_hash,
            aggregators,
            context.node,
            &*context.signer,
        );
        context.counters.proposal_count += 1;
        self.store_proposal(context, &signed, batch_ids);

        let stored = self.proposals.get_mut(header.height)?;
        stored.transmissions.record_first(recipients);
        let mut proposal = build_message(context, safety, stored)?;
        let mut unsent = self.store_own_batches(context, store, batches);
        for batch in batches {
            store.name_batch(batch.get_id(), context.now);
        }
        let last = unsent.pop_if(|(to, _)| *to == batch_recipients);
        proposal.batches.extend(last.map(|(_, body)| body));
        send_unsent(context, &unsent);
        proposal.is_for_region = true;
        (context.outbox).multicast(batch_recipients, Message::Proposal(proposal.clone()));
        (proposal.batches).retain(|body| body.get_byte_count() <= INLINE_BATCH_BYTES);
        (context.outbox).multicast(
            recipients - batch_recipients,
            Message::Proposal(proposal.clone()),
        );
        if is_direct_height(header.height) {
            // The recipients' copies wait behind the bodies, and a long queue must not look like silence.
            let (term, range) = (context.get_term(), context.get_range());
            (context.outbox).multicast(recipients, Message::KeepAlive { term, range });
            proposal.is_for_region = false;
            (context.outbox).multicast(
                context.get_other_nodes() - recipients,
                Message::Proposal(proposal),
            );
        }
        Some(signed)
    }

    /// Stores bodies from `sender`. What comes from the proposer is passed on to the region.
    pub fn handle_bodies(
        &mut self,
        context: &mut Context,
        store: &mut BatchStore,
        sender: NodeIndex,
        bodies: &[BatchBody],
    ) {
        self.store_bodies(context, store, sender, bodies);
        if context.get_proposer() == Some(sender) {
            let peers = context.get_region_peers() - NodeSet::from_node(sender);
            let unsent: Vec<_> = (bodies
                .iter()
                .filter_map(|body| take_unsent(store, &body.get_id(), peers)))
            .collect();
            send_unsent(context, &unsent);
        }
    }

    fn store_bodies(
        &self,
        context: &Context,
        store: &mut BatchStore,
        sender: NodeIndex,
        bodies: &[BatchBody],
    ) {
        let verify_ahead = context.get_proposer() == Some(sender)
            || self.proposals.get_newest_aggregators().contains(sender);
        for body in bodies {
            store.receive_body(context, sender, body, verify_ahead);
        }
    }

    /// Returns whether the proposal is new, and of the current range.
    pub fn handle_proposal(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        store: &mut BatchStore,
        sender: NodeIndex,
        mut proposal: Box<Proposal>,
    ) -> Result<bool, Misbehavior> {
        let (signed, batch_ids) = (&proposal.signed, &proposal.batch_ids);
        let height = signed.header.height;
        check_format(
            batch_ids.len() <= MAX_LIST_LENGTH
                && proposal.batches.len() <= 1
                && compute_batch_hash(batch_ids.iter().copied()) == signed.batch_hash,
            "a proposal has too many batches, or batch_ids does not match batch_hash",
        )?;
        let is_heard = self.proposals.get(height).is_none() && height > context.get_range_start();
        match self.proposals.get(height) {
            Some(stored) if stored.signed != *signed => {
                return report_equivocation(context, &stored.signed, signed).map(|()| false);
            }
            Some(_) => {}
            None => {
                if !self.check_new_proposal(context, safety, signed)? {
                    return Ok(false);
                }
                for id in batch_ids {
                    if let Some(batch) = safety.get_undecided_batch(id) {
                        store.insert_verified(batch, context.now);
                    }
                    store.name_batch(*id, context.now);
                }
                self.store_proposal(context, signed, batch_ids.clone());
            }
        }
        self.store_bodies(context, store, sender, &proposal.batches);
        if std::mem::take(&mut proposal.is_for_region)
            && context.get_proposer() == Some(sender)
            && let Some(stored) = self.proposals.get_mut(height)
            && let Some(mut copy) = build_message(context, safety, stored)
        {
            copy.batches = proposal.batches;
            let to = (stored.transmissions)
                .record_first(context.get_region_peers() - NodeSet::from_node(sender));
            context.outbox.multicast(to, Message::Proposal(copy));
        }
        Ok(is_heard)
    }

    /// Verifies a proposal for a height that has none. Returns whether it belongs in the store.
    fn check_new_proposal(
        &mut self,
        context: &Context,
        safety: &Safety,
        signed: &SignedProposal,
    ) -> Result<bool, Misbehavior> {
        let height = signed.header.height;
        // Of an earlier range, only what a stored proposal builds on may enter the chain. One below the tip
        // does not, unless it gets a certificate.
        let is_needed = height < safety.get_chain().get_tip_height()
            || (self.proposals.iter_after(height).next())
                .is_some_and(|stored| stored.signed.parent >= height);
        let is_current = (height.epoch, height.term)
            == (context.cluster.get_epoch(), context.get_term())
            && (get_range(height) == context.get_range() || is_needed)
            && height > safety.get_decided().get_height();
        let Some(proposer) = (context.term.as_ref())
            .and_then(|term| term.get_owner(get_range(height)))
            .filter(|proposer| is_current && !context.is_banned(*proposer))
        else {
            return Ok(false);
        };
        check_author(signed.proposer, proposer)?;
        signed.verify(&context.cluster)?;
        let count_region_aggregators =
            |node| (signed.aggregators & context.get_region_members(node)).len();
        check_format(
            signed.parent < height
                && (signed.aggregators.iter())
                    .all(|node| count_region_aggregators(node) <= MAX_REGION_AGGREGATOR_COUNT),
            "a proposal has too many aggregators, or is not above its parent",
        )?;
        Ok(self.proposal_rate.try_take(1, context.now))
    }

    /// As an aggregator or the proposer, also starts collecting the votes.
    fn store_proposal(
        &mut self,
        context: &Context,
        signed: &SignedProposal,
        batch_ids: Vec<BatchId>,
    ) {
        if signed.aggregators.contains(context.node) {
            self.aggregated_height = self.aggregated_height.max(signed.header.height);
            let recipients = (signed.aggregators | NodeSet::from_node(signed.proposer))
                & context.get_other_nodes();
            (self.aggregation).start_round(signed.header, Some(recipients), context.now);
        } else if signed.proposer == context.node {
            self.aggregation
                .start_round(signed.header, None, context.now);
        }
        self.proposals
            .insert(signed.clone(), batch_ids, context.now);
    }

    /// If this node holds another proposal at `header`'s height, sends it to `signers`, who hold the
    /// other half of the evidence against the proposer.
    pub(super) fn share_conflicting_proposal(
        &self,
        context: &mut Context,
        safety: &Safety,
        header: &Header,
        signers: NodeSet,
    ) {
        if let Some(stored) = self.proposals.get(header.height)
            && stored.signed.header != *header
            && !context.has_evidence(stored.signed.proposer)
            && let Some(proposal) = build_message(context, safety, stored)
        {
            (context.outbox).multicast(
                signers & context.get_other_nodes(),
                Message::Proposal(proposal),
            );
        }
    }
}

fn report_equivocation(
    context: &mut Context,
    stored: &SignedProposal,
    received: &SignedProposal,
) -> Result<(), Misbehavior> {
    check_author(received.proposer, stored.proposer)?;
    if !context.has_evidence(stored.proposer) {
        received.verify(&context.cluster)?;
        // Two valid signatures on equal content are no evidence, but only the proposer can make them.
        if let Err(misbehavior) =
            context.store_evidence(Evidence::Proposals(stored.clone(), received.clone()), true)
        {
            context.ban_peer(stored.proposer, misbehavior);
        }
    }
    Ok(())
}
