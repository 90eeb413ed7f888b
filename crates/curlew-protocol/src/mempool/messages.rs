//! The messages that carry or name requests.

use curlew_safety::ProposalChain;
use curlew_types::NodeIndex;

use super::Mempool;
use super::queue::Class;
use super::throttle::Flow;
use crate::context::Context;
use crate::interface::Action;
use crate::links::Links;
use crate::message::{BatchBody, BatchId, Fetch, MAX_LIST_LENGTH, Message, Nack};
use crate::misbehavior::{Misbehavior, check_format};
use crate::tuning::MAX_BATCH_BYTES;

impl Mempool {
    /// A busy source leaves half of the proposer's window to the others.
    fn must_wait(&self, context: &Context, source: NodeIndex) -> bool {
        let source = Flow::ToProposer(source);
        let queued_bytes = self.queue.get_byte_count() + self.verifier.get_queue_bytes();
        self.throttle.is_blocked(source, context.now)
            || (self.throttle.is_busy(source, context.now)
                && self
                    .proposal_queue
                    .is_window_half_full(self.get_load(), queued_bytes))
    }

    pub(super) fn handle_forward(&mut self, context: &Context, sender: NodeIndex, body: BatchBody) {
        if context.get_standby() == Some(context.node) {
            self.forward_copies.push_copy(sender, body, context.now);
        } else if self.is_proposing
            && body.get_byte_count() <= MAX_BATCH_BYTES
            && !self.must_wait(context, sender) && !(crate::tuning::knob("FW", 0.0) > 0.0 && self.throttle.is_active() && self.lanes.lags_by(context, crate::tuning::LAG_TIMEOUT) && (self.throttle.was_blocked(Flow::Lane(sender), context.now) || crate::tuning::knob("FA", 0.0) > 0.0))
        {
            (self.queue).push_batch(Class::Forwarded, sender, body, context.now);
        }
    }

    /// Handles a forward, boot requests or a message about lanes.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        chain: &ProposalChain,
        links: &Links,
        sender: NodeIndex,
        message: Message,
    ) -> Result<(), Misbehavior> {
        let (lanes, store) = (&mut self.lanes, &mut self.store);
        match message {
            Message::Forward(body) => self.handle_forward(context, sender, body),
            Message::BootRequests(requests) => {
                (self.boot_requests).handle_requests(context, chain, sender, requests)?
            }
            Message::LaneBatch {
                header,
                body,
                is_for_region,
            } => lanes.handle_batch(context, store, sender, (header, body), is_for_region)?,
            Message::LaneHeaders(headers) => {
                lanes.handle_headers(context, store, sender, &headers)?
            }
            Message::LaneReport(report) => lanes.handle_report(context, store, sender, &report)?,
            Message::LaneFetch(fetch) => {
                if fetch.owner != context.node
                    || self
                        .writer
                        .try_subscribe(context, sender, links.get_peers())
                {
                    lanes.serve_fetch(context, store, sender, &fetch);
                }
            }
            Message::LaneFork(fork) => lanes.handle_fork(context, store, fork)?,
            _ => unreachable!("another component handles {message:?}"),
        }
        Ok(())
    }

    /// Sends `peer`, which fetches the batches `ids`, their lanes' headers.
    pub fn send_lane_headers(&self, context: &mut Context, peer: NodeIndex, ids: &[BatchId]) {
        self.lanes.send_headers(context, &self.store, peer, ids);
    }

    pub fn handle_connection(&mut self, context: &mut Context, peer: NodeIndex) {
        self.lanes.handle_connection(context, peer);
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
 if crate::tuning::knob("FW", 0.0) > 1.0 && self.throttle.is_blocked(Flow::Lane(sender), context.now) { return Ok(()); }
            // While certificates form without the sender, its batches can wait. A stall ends an honest
            // sender's block, since its windows close and nacks are then not charged.
            if self
                .throttle
                .is_blocked(Flow::ToProposer(sender), context.now)
                || (self.must_wait(context, sender) && !self.proposal_queue.is_stalled(context))
            {
                return Ok(());
            }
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

    /// Queues `body` if a nack has named it.
    pub fn retrieve_body(&mut self, context: &Context, peer: NodeIndex, body: &BatchBody) {
        if self.retrieval.try_queue_body(peer, body, context.now) {
            (self.queue).push_batch(Class::Nacked, peer, body.clone(), context.now);
        } else {
            self.keep_late_body(context, Some(peer), body);
        }
    }

    /// Keeps the needed bodies of a late envelope. A body's id proves it, whatever its age and origin.
    pub fn handle_late_payload(&mut self, context: &mut Context, payload: &[u8]) {
        let bodies = match Message::decode(payload) {
            Ok(Message::Batches(bodies)) => bodies,
            Ok(Message::Proposal(proposal)) => proposal.batches,
            Ok(Message::Nack(nack)) => nack.batches,
            Ok(Message::LaneBatch { header, body, .. }) => {
                // Nobody answers for an invalid one.
                let (sender, store) = (context.node, &mut self.store);
                (self
                    .lanes
                    .handle_batch(context, store, sender, (header, body), false))
                .ok();
                return;
            }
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
