//! The messages that carry or name requests.

use curlew_safety::ProposalChain;
use curlew_types::{NodeIndex, NodeSet, WireRequest};

use super::Mempool;
use super::queue::{Class, QueuedBatch};
use super::verification::Origin;
use crate::context::Context;
use crate::interface::Action;
use crate::message::{Announcement, BatchBody, BatchId, Fetch, MAX_LIST_LENGTH, Message, Nack};
use crate::misbehavior::{Misbehavior, check_author, check_format};

impl Mempool {
    fn enqueue_batch(&mut self, context: &Context, origin: Origin, body: BatchBody) {
        let (class, peer) = match &origin {
            Origin::Announced(announcement) => (Class::Announced, announcement.node),
            Origin::Nacked(peer) => (Class::Nacked, *peer),
            Origin::Forwarded(peer) => (Class::Forwarded, *peer),
            Origin::Proposed => unreachable!("the store queues proposed batches"),
        };
        let queued_at = context.now;
        (self.queue).push(
            class,
            peer,
            QueuedBatch {
                origin,
                body,
                queued_at,
            },
        );
    }

    pub fn handle_forward(&mut self, context: &Context, sender: NodeIndex, body: BatchBody) {
        if self.is_proposing {
            self.enqueue_batch(context, Origin::Forwarded(sender), body);
        }
    }

    pub fn handle_boot_requests(
        &mut self,
        context: &Context,
        chain: &ProposalChain,
        sender: NodeIndex,
        requests: Vec<WireRequest>,
    ) -> Result<(), Misbehavior> {
        (self.boot_requests).handle_requests(context, chain, sender, requests)
    }

    pub fn handle_announcement(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        announcement: Announcement,
        body: BatchBody,
    ) -> Result<(), Misbehavior> {
        check_author(announcement.node, sender)?;
        check_format(
            announcement.covers_batch(&context.cluster, &body),
            "an announcement names another batch, or its slot is too short",
        )?;
        let is_new = !self.censorship.is_slot_claimed(&announcement);
        if !self.censorship.claim_slot(context, &announcement)? {
            return Ok(());
        }
        if self.is_proposing {
            self.retrieval.add_announced(&announcement, context.now);
            self.retrieve_body(context, sender, &body);
        } else if is_new {
            self.store.insert_body(&body, context.now);
            self.enqueue_batch(context, Origin::Announced(Box::new(announcement)), body);
        }
        Ok(())
    }

    pub fn handle_conflict(
        &mut self,
        context: &Context,
        conflict: Box<[Announcement; 2]>,
    ) -> Result<(), Misbehavior> {
        self.censorship.handle_conflict(context, conflict)
    }

    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        announcements: &[Announcement],
    ) -> Result<(), Misbehavior> {
        check_format(
            announcements.len() <= MAX_LIST_LENGTH,
            "an offer exceeds MAX_LIST_LENGTH",
        )?;
        if !self.is_proposing {
            return Ok(());
        }
        // The sender may have missed a broadcast, and a conflict that a peer sent here had none.
        let nodes = NodeSet::from_iter(announcements.iter().map(|announcement| announcement.node));
        for conflict in (nodes.iter()).filter_map(|node| self.censorship.get_conflict(node)) {
            (context.outbox).send(sender, Message::AnnouncementConflict(conflict));
        }
        let mut ids = Vec::new();
        for announcement in announcements {
            if self.censorship.claim_slot(context, announcement)?
                && self.retrieval.add_announced(announcement, context.now)
            {
                ids.push(announcement.batch_id);
            }
        }
        self.fetch_batches(context, sender, ids, &[]);
        Ok(())
    }

    pub fn handle_nack(
        &mut self,
        context: &mut Context,
        chain: &ProposalChain,
        sender: NodeIndex,
        nack: &Nack,
    ) -> Result<(), Misbehavior> {
        let length = nack.batch_ids.len().max(nack.batches.len());
        check_format(length <= MAX_LIST_LENGTH, "a nack exceeds MAX_LIST_LENGTH")?;
        if self.is_proposing {
            let mut ids = nack.batch_ids.clone();
            ids.retain(|id| {
                !chain.get_batches().contains_key(id)
                    && self.retrieval.add_nacked(sender, *id, context.now)
            });
            self.fetch_batches(context, sender, ids, &nack.batches);
        } else {
            (nack.batches.iter()).for_each(|body| self.keep_late_body(context, Some(sender), body));
        }
        Ok(())
    }

    /// Gets the needed batches `ids`, which `peer` holds: from `attached`, the store or `peer`.
    fn fetch_batches(
        &mut self,
        context: &mut Context,
        peer: NodeIndex,
        ids: Vec<BatchId>,
        attached: &[BatchBody],
    ) {
        let mut fetch = Fetch::default();
        for id in ids {
            let body =
                (attached.iter().find(|body| body.get_id() == id)).or(self.store.get_body(&id));
            if let Some(body) = body.cloned() {
                self.retrieve_body(context, peer, &body);
            } else if self.retrieval.choose_source(context, id) {
                fetch.batch_ids.push(id);
            }
        }
        if !fetch.batch_ids.is_empty() {
            context.outbox.push_action(Action::GrantWindow(peer));
            context.outbox.send(peer, Message::Fetch(fetch));
        }
    }

    /// Queues `body` if an offer or a nack has named it.
    pub fn retrieve_body(&mut self, context: &Context, peer: NodeIndex, body: &BatchBody) {
        let origins = self.retrieval.take_origins(context, peer, body);
        if origins.is_empty() {
            self.keep_late_body(context, Some(peer), body);
        }
        for origin in origins {
            self.enqueue_batch(context, origin, body.clone());
        }
    }

    /// Keeps the needed bodies of a late envelope. A body's id proves it, whatever its age and origin.
    pub fn handle_late_payload(&mut self, context: &Context, payload: &[u8]) {
        let bodies = match Message::decode(payload) {
            Ok(Message::Batches(bodies)) => bodies,
            Ok(Message::Proposal(proposal)) => proposal.batches,
            Ok(Message::Nack(nack)) => nack.batches,
            _ => return,
        };
        for body in &bodies {
            if !self.store.complete_entry(body, context.now) {
                self.keep_late_body(context, None, body);
            }
        }
    }

    /// On a slow link, a nacked body can outlast this node's term. A later term will need it too.
    fn keep_late_body(&mut self, context: &Context, peer: Option<NodeIndex>, body: &BatchBody) {
        if self.has_proposed_since_adoption
            && self.store.get_body(&body.get_id()).is_none()
            && self.retrieval.try_charge_body(peer, body, context.now)
        {
            self.store.insert_body(body, context.now);
        }
    }
}
