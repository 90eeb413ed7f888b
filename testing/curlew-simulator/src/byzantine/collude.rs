//! Floods every path with an operator's fresh, valid requests. As the proposer, it leaves different
//! pending batches at each node instead.

use std::time::Duration;

use curlew_protocol::message::{Message, Nack};
use curlew_protocol::tuning::{LAG_TIMEOUT, MAX_BATCH_BYTES, get_repair_rate};
use curlew_protocol::{Action, Event};
use curlew_types::{Adoption, Header, NodeIndex, NodeSet, Request, View, WireRequest};

use super::forgery::{sign_announcement, sign_fresh_batch, sign_proposal};
use super::machine::ATTACK_INTERVAL;
use super::{Attack, Context};

#[derive(Default)]
pub(super) struct Collude {
    view: Option<View>,
    slot_end_us: u64,
    /// The last term in which this node has sent its different proposals.
    split_term: u64,
    /// The last proposal with requests. Nodes vote for a different one only once those are decided.
    proposed_at: Duration,
}

impl Collude {
    /// Each proposal has its own height, so no two are evidence.
    fn split_pending_batches(&self, context: &mut Context) -> Option<()> {
        let (view, template) = (self.view.as_ref()?, context.proposal.clone()?);
        for node in context.honest_nodes.iter() {
            let batch = sign_fresh_batch(context, MAX_BATCH_BYTES);
            let requests = batch.decode().ok()?;
            let table = (view.get_table())
                .join_records(requests.iter().flat_map(WireRequest::iter_records));
            let mut header = Header {
                root: table.get_root(),
                ..template.signed.header
            };
            header.height.sequence += 1_000 + u64::from(node);
            let proposal = sign_proposal(context, &template, header, view.get_height(), batch);
            context.count_attack("different_proposals", 1);
            context.send_message(
                NodeSet::from_node(node),
                &Message::Proposal(Box::new(proposal)),
            );
        }
        Some(())
    }
}

impl Attack for Collude {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        let has_requests = matches!(
            message,
            Message::Forward { .. } | Message::Announcement { .. } | Message::Offer(_)
        );
        if !(has_requests && context.is_proposer()) {
            context.deliver_message(from, &message);
        }
    }

    fn receive_requests(&mut self, context: &mut Context, requests: Vec<Request>) {
        if !context.is_proposer() {
            context.deliver_event(Event::Submit(requests));
        }
    }

    fn publish_view(&mut self, context: &mut Context, adoption: Adoption) {
        self.view = Some(adoption.view.clone());
        context.push_action(Action::Publish(adoption));
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let Some(proposal) = &context.proposal else {
            return;
        };
        let proposer = NodeSet::from_node(proposal.signed.proposer) & context.honest_nodes;
        let term_certificate = proposal.term_certificate.clone();
        let term = term_certificate.term;
        if !proposal.batch_ids.is_empty() {
            self.proposed_at = context.now;
        }
        if context.is_proposer()
            && context.now >= self.proposed_at + LAG_TIMEOUT
            && self.split_term < term
            && self.split_pending_batches(context).is_some()
        {
            self.split_term = term;
        }
        let byte_count = (get_repair_rate(&context.config.cluster) as f64
            * ATTACK_INTERVAL.as_secs_f64()) as usize;
        let [batch, nacked] =
            [byte_count, 2 * byte_count].map(|size| sign_fresh_batch(context, size));
        context.send_message(
            proposer,
            &Message::Forward {
                term_certificate,
                batch,
            },
        );
        let nack = Nack {
            certificate: None,
            batch_ids: vec![nacked.get_id()],
            batches: vec![nacked],
        };
        context.send_message(proposer, &Message::Nack(Box::new(nack)));
        if context.unix_us >= self.slot_end_us {
            let batch = sign_fresh_batch(context, 4 * byte_count);
            let announcement = sign_announcement(context, term, context.unix_us, &batch);
            self.slot_end_us = announcement.slot_us.end;
            context.send_message(
                context.honest_nodes,
                &Message::Announcement {
                    announcement,
                    batch,
                },
            );
        }
    }
}
