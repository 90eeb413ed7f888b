//! Asks every owner to become its region's forwarder, and then passes on no batch and serves no
//! fetch. As proposer it ignores forwards, so that all requests need the lanes.

use std::time::Duration;

use curlew_protocol::message::{LaneFetch, Message};
use curlew_protocol::tuning::RETRY_TIMEOUT;
use curlew_types::{NodeIndex, NodeSet};

use super::{Attack, Context, remove_term_change_support};

#[derive(Default)]
pub(super) struct DropBatches {
    /// The owners that have sent a batch since the last subscription.
    active_owners: NodeSet,
    next_subscription_at: Duration,
}

impl Attack for DropBatches {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, mut message: Message) {
        match &mut message {
            Message::Forward(_) => return context.count_attack("ignored_forwards", 1),
            Message::LaneFetch { .. } => return context.count_attack("unserved_fetches", 1),
            Message::LaneBatch {
                header,
                is_for_region,
                ..
            } => {
                self.active_owners.insert(header.owner);
                context.count_attack("dropped_batches", std::mem::take(is_for_region).into());
            }
            _ => {}
        }
        context.deliver_message(from, &message);
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        if remove_term_change_support(&mut message) {
            context.send_message(to, &message);
        }
    }

    fn handle_timer(&mut self, context: &mut Context) {
        if context.now < self.next_subscription_at {
            return;
        }
        self.next_subscription_at = context.now + RETRY_TIMEOUT;
        for owner in (std::mem::take(&mut self.active_owners) & context.honest_nodes).iter() {
            context.count_attack("subscriptions", 1);
            context.send_message(
                NodeSet::from_node(owner),
                &Message::LaneFetch(LaneFetch::new(owner, u64::MAX, [])),
            );
        }
    }
}
