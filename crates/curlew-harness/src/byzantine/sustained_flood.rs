//! Sends the valid messages of `flood` at a rate just inside the quotas, and so is never banned.

use curlew_protocol::message::Message;
use curlew_protocol::quotas::{get_peer_bytes_per_second, get_peer_messages_per_second};
use curlew_types::{NodeIndex, NodeSet};

use super::flood::Flood;
use super::machine::ATTACK_INTERVAL;
use super::{Attack, Context};

/// The rest of each quota is left for the node's regular messages.
const QUOTA_FRACTION: f64 = 0.8;
/// An upper estimate of a round's charges beyond its size: for a boot record and a fetch.
const ROUND_SURCHARGE_BYTES: usize = 3 << 10;

#[derive(Default)]
pub(super) struct SustainedFlood {
    flood: Flood,
    balance_bytes: f64,
}

impl Attack for SustainedFlood {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        self.flood.receive_message(context, from, message);
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, message: Message) {
        self.flood.send_message(context, to, message);
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let Some((targets, mut messages)) = self.flood.start_round(context) else {
            return;
        };
        let node_count = context.config.cluster.get_node_count();
        let get_allowance =
            |rate: usize| rate as f64 * QUOTA_FRACTION * ATTACK_INTERVAL.as_secs_f64();
        let vote = (messages
            .iter()
            .find(|(_, message)| matches!(message, Message::Vote { .. })))
        .expect("each round has a vote")
        .clone();
        self.balance_bytes += get_allowance(get_peer_bytes_per_second(node_count));
        if self.balance_bytes > 0.0 {
            let byte_count: usize = messages
                .iter()
                .map(|(_, message)| message.encode().len())
                .sum();
            self.balance_bytes -= (byte_count + ROUND_SURCHARGE_BYTES) as f64;
        } else {
            messages.retain(|(_, message)| {
                matches!(message, Message::CatchUp(_) | Message::Complaint { .. })
            });
        }
        messages.resize(
            get_allowance(get_peer_messages_per_second(&context.config.cluster)) as usize,
            vote,
        );
        let proposer = targets & self.flood.get_proposer().into_iter().collect();
        for (name, message) in messages {
            let is_for_proposer = matches!(message, Message::Nack { .. } | Message::Forward { .. });
            let targets = if is_for_proposer { proposer } else { targets };
            context.count_attack(name, targets.len());
            context.send_message(targets, &message);
        }
    }
}
