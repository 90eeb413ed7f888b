//! A [`Selective`] proposer that announces each delayed request only to the nodes that forwarded it,
//! so that they consider it announced although no served node knows of it.

use std::collections::BTreeMap;

use curlew_protocol::message::Message;
use curlew_types::{NodeIndex, NodeSet};

use super::forgery::sign_announcement;
use super::forwarded::ForwardedRequests;
use super::selective::{Selective, list_delayed_nodes};
use super::{Attack, Context};

#[derive(Default)]
pub(super) struct PrivateAnnouncements {
    forwarded: ForwardedRequests,
    /// By recipient. Their slots overlap, which only the proposer could expose.
    slot_ends_us: BTreeMap<NodeIndex, u64>,
}

impl Attack for PrivateAnnouncements {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, mut message: Message) {
        if let Message::Offer(announcements) = &mut message {
            announcements.retain(|announcement| announcement.node != context.config.node);
        }
        (self.forwarded).record_message(list_delayed_nodes(context), from, &message);
        Selective.receive_message(context, from, message);
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, message: Message) {
        // The attack uses all of this node's slots.
        if !matches!(message, Message::Announcement { .. }) {
            Selective.send_message(context, to, message);
        }
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let Some(proposal) = &context.proposal else {
            return;
        };
        let (term, now_us) = (proposal.term_certificate.term, context.unix_us);
        let has_slot = |node| self.slot_ends_us.get(&node) <= Some(&now_us);
        for (node, batch) in self.forwarded.take_batches(has_slot) {
            let announcement = sign_announcement(context, term, now_us, &batch);
            self.slot_ends_us.insert(node, announcement.slot_us.end);
            context.count_attack("private_announcements", 1);
            let message = Message::Announcement {
                announcement,
                batch,
            };
            context.send_message(NodeSet::from_node(node), &message);
        }
    }
}
