//! As proposer, has each region vote for a batch that no other has, so no certificate forms and the
//! next proposer needs a nack from each. In other roles it is like [`EmptyViews`].

use std::collections::BTreeMap;

use curlew_protocol::Action;
use curlew_protocol::message::{BatchBody, Message, Proposal};
use curlew_protocol::tuning::EFFICIENT_BATCH_BYTES;
use curlew_types::{Adoption, Height, NodeIndex, NodeSet, RegionIndex, Request, View};

use super::empty_views::EmptyViews;
use super::forgery::{sign_fresh_batch, sign_proposal_on_view};
use super::{Attack, Context};

#[derive(Default)]
pub(super) struct SplitBatches {
    view: Option<View>,
    /// The replica's last proposal.
    replaced_height: Height,
    bodies: BTreeMap<RegionIndex, BatchBody>,
}

impl SplitBatches {
    /// Each proposal has its own height, so no two are evidence.
    fn replace_proposal(&mut self, context: &mut Context, template: &Proposal) {
        let (height, cluster) = (
            template.signed.header.height,
            context.config.cluster.clone(),
        );
        let Some(view) = self.view.as_ref().filter(|_| height > self.replaced_height) else {
            return;
        };
        if std::mem::replace(&mut self.replaced_height, height).term < height.term {
            self.bodies.clear();
        }
        for region in 0..cluster.get_region_count() {
            let body = (self.bodies.entry(region))
                .or_insert_with(|| sign_fresh_batch(context, EFFICIENT_BATCH_BYTES));
            let offset = u64::from(height.sequence as u32);
            let sequence = height.sequence - offset
                + (offset * cluster.get_region_count() as u64 + region as u64) * 2;
            let proposal = sign_proposal_on_view(context, template, view, sequence, body.clone());
            context.count_attack("different_proposals", 1);
            let to = cluster.get_region_nodes(region) & context.honest_nodes;
            context.send_message(to, &Message::Proposal(Box::new(proposal)));
        }
    }
}

impl Attack for SplitBatches {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        EmptyViews.receive_message(context, from, message);
    }

    fn receive_requests(&mut self, context: &mut Context, requests: Vec<Request>) {
        EmptyViews.receive_requests(context, requests);
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, message: Message) {
        match message {
            Message::Proposal(proposal) if proposal.signed.proposer == context.config.node => {
                self.replace_proposal(context, &proposal)
            }
            _ => EmptyViews.send_message(context, to, message),
        }
    }

    fn publish_view(&mut self, context: &mut Context, adoption: Adoption) {
        self.view = Some(adoption.view.clone());
        context.push_action(Action::Publish(adoption));
    }

    fn handle_timer(&mut self, context: &mut Context) {
        EmptyViews.handle_timer(context);
    }
}
