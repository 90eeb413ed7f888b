//! Tries to make an honest proposer look like a censor, and always complains about it.
//!
//! It announces fresh requests to everyone but the proposer, is first to offer them, and serves no fetch.

use curlew_protocol::message::Message;
use curlew_types::{NodeIndex, NodeSet};
use rand::seq::IteratorRandom;

use super::forgery::{sign_announcement, sign_fresh_batch};
use super::{Attack, Context};

#[derive(Default)]
pub(super) struct SplitAnnouncements {
    slot_end_us: u64,
}

impl Attack for SplitAnnouncements {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        match &message {
            Message::Fetch(_) if context.get_proposer() == Some(from) => return,
            Message::Announcement { announcement, .. } => {
                let proposer = context.get_proposer().into_iter().collect();
                context.count_attack("unserved_offers", 1);
                context.send_message(proposer, &Message::Offer(vec![announcement.clone()]));
            }
            _ => {}
        }
        context.deliver_message(from, &message);
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, message: Message) {
        // The attack uses all of this node's slots.
        if !matches!(message, Message::Announcement { .. }) {
            context.send_message(to, &message);
        }
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let Some(proposal) =
            (context.proposal.as_ref()).filter(|_| context.unix_us >= self.slot_end_us)
        else {
            return;
        };
        let (height, proposer) = (
            proposal.signed.header.height,
            NodeSet::from_node(proposal.signed.proposer),
        );
        let (node, victims) = (context.config.node, context.honest_nodes - proposer);
        // Each set of recipients gets another batch for the same slot.
        let recipient_sets: Vec<NodeSet> = match node % 3 {
            0 => victims.iter().map(NodeSet::from_node).collect(),
            1 => vec![
                victims
                    .iter()
                    .choose(&mut context.rng)
                    .into_iter()
                    .collect(),
            ],
            _ => vec![context.config.cluster.get_all_nodes() - proposer - NodeSet::from_node(node)],
        };
        for to in recipient_sets {
            let batch = sign_fresh_batch(context, 1);
            let announcement = sign_announcement(context, height.term, context.unix_us, &batch);
            self.slot_end_us = announcement.slot_us.end;
            context.count_attack("hidden_announcements", 1);
            context.send_message(
                to,
                &Message::Announcement {
                    announcement,
                    batch,
                },
            );
        }
        let term = height.term;
        context.send_message(context.honest_nodes, &Message::Complaint { term, height });
    }
}
