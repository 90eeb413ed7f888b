//! Floods every path with an operator's fresh, valid requests, and reports batches that it lacks. As
//! the proposer, it leaves different pending batches at each node.

use std::time::Duration;

use curlew_protocol::message::{Message, Nack};
use curlew_protocol::tuning::{LAG_TIMEOUT, MAX_BATCH_BYTES, get_repair_rate};
use curlew_protocol::{Action, Event};
use curlew_types::{Adoption, NodeIndex, NodeSet, Request, View};

use super::false_reports::advance_report;
use super::forgery::{sign_fresh_batch, sign_proposal_on_view};
use super::lane::{FaultyLane, build_false_report, is_own_lane_message, select_lanes};
use super::machine::ATTACK_INTERVAL;
use super::{Attack, Context};

/// Of all faulty lanes together: 200,000 requests, as far as one batch for each position holds them.
const LANE_BYTES_PER_S: usize = 22_000_000;

#[derive(Default)]
pub(super) struct Collude {
    view: Option<View>,
    lane: FaultyLane,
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
            let sequence = template.signed.header.height.sequence + 1_000 + u64::from(node);
            let proposal = sign_proposal_on_view(context, &template, view, sequence, batch);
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
        let has_requests = matches!(message, Message::Forward(_) | Message::LaneReport(_));
        if !(has_requests && context.is_proposer()) {
            context.deliver_message(from, &message);
        }
    }

    fn receive_requests(&mut self, context: &mut Context, requests: Vec<Request>) {
        if !context.is_proposer() {
            context.deliver_event(Event::Submit(requests));
        }
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        if let Message::LaneReport(report) = &mut message {
            *report = select_lanes(report, context.honest_nodes);
            advance_report(context, report);
        }
        if !is_own_lane_message(context, &message) && !matches!(message, Message::LaneFetch { .. })
        {
            context.send_message(to, &message);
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
        let term = proposal.term_certificate.term;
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
        context.send_message(proposer, &Message::Forward(batch));
        let nack = Nack {
            certificate: None,
            batch_ids: vec![nacked.get_id()],
            batches: vec![nacked],
        };
        context.send_message(proposer, &Message::Nack(Box::new(nack)));
        while self.lane.try_advance(context) {
            let byte_count = FaultyLane::compute_batch_bytes(context, LANE_BYTES_PER_S);
            let body = sign_fresh_batch(context, byte_count);
            context.send_message(context.honest_nodes, &self.lane.build_batch(context, body));
            context.send_message(
                context.honest_nodes,
                &Message::LaneReport(build_false_report(context)),
            );
        }
        context.complain_about_honest_proposer();
    }
}
