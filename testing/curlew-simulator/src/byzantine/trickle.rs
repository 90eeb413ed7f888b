//! As an aggregator, sends its region invalid bodies ahead, and the real ones just before each fetch.

use std::time::Duration;

use curlew_protocol::message::{BatchBody, Message};
use curlew_protocol::tuning::{AGGREGATOR_TIMEOUT, LAG_TIMEOUT, POLL_INTERVAL};
use curlew_types::{NodeIndex, NodeSet};

use super::forgery::{forge_request, sign_fresh_request};
use super::{Attack, Context};

/// The valid requests before the forged one in an invalid body.
const JUNK_REQUEST_COUNT: usize = 100;

#[derive(Default)]
pub(super) struct Trickle {
    /// When the last delayed body leaves.
    released_at: Duration,
}

impl Attack for Trickle {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        if context.is_proposer() || !matches!(message, Message::Fetch(_)) {
            context.deliver_message(from, &message);
        }
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, message: Message) {
        let bodies = match message {
            Message::Batches(bodies) if !context.is_proposer() => bodies,
            Message::Proposal(mut proposal) if !context.is_proposer() => {
                let bodies = std::mem::take(&mut proposal.batches);
                context.send_message(to, &Message::Proposal(proposal));
                bodies
            }
            message => return context.send_message(to, &message),
        };
        for body in bodies {
            self.released_at = (self.released_at.max(context.now) + AGGREGATOR_TIMEOUT
                - POLL_INTERVAL)
                .min(context.now + LAG_TIMEOUT - POLL_INTERVAL);
            context.count_attack("delayed_batches", 1);
            context.delay_steps(self.released_at - context.now, |context| {
                context.send_message(to, &Message::Batches(vec![body]))
            });
        }
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let (cluster, node) = (&context.config.cluster, context.config.node);
        let to = context.honest_nodes & cluster.get_region_nodes(cluster.get_region(node));
        if !to.is_empty()
            && (context.proposal.iter()).any(|proposal| proposal.signed.aggregators.contains(node))
        {
            let mut requests: Vec<_> = (0..JUNK_REQUEST_COUNT)
                .map(|_| sign_fresh_request(context))
                .collect();
            requests.push(forge_request(context));
            context.count_attack("invalid_batches", to.len());
            context.send_message(to, &Message::Batches(vec![BatchBody::encode(&requests)]));
        }
    }
}
