//! Censors every fourth operator and starves every third node, while it appears healthy.

use curlew_protocol::Event;
use curlew_protocol::catch_up::{self, Reply};
use curlew_protocol::message::{BatchBody, Message};
use curlew_types::{Adoption, Author, NodeIndex, NodeSet, Request, WireRequest};

use super::{Attack, Context};

pub(super) struct Withhold;

fn is_censored(request: &WireRequest) -> bool {
    match request.get_author() {
        Author::Operator(id) => id.is_multiple_of(4),
        Author::Node(node) => is_starved(node),
        Author::Origin(_) => true,
    }
}

fn is_starved(node: NodeIndex) -> bool {
    node.is_multiple_of(3)
}

fn has_censored_request(batch: &BatchBody) -> bool {
    batch.decode().unwrap_or_default().iter().any(is_censored)
}

/// Gives the replica the other requests of `batch`, as if `from` had forwarded only those.
fn forward_uncensored(context: &mut Context, from: NodeIndex, batch: &BatchBody) {
    let mut requests = batch.decode().unwrap_or_default();
    let censored_count = requests
        .extract_if(.., |request| is_censored(request))
        .count();
    context.count_attack("censored_requests", censored_count);
    if !requests.is_empty() {
        context.deliver_message(from, &Message::Forward(BatchBody::encode(&requests)));
    }
}

impl Attack for Withhold {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, mut message: Message) {
        match &mut message {
            Message::Forward(batch) | Message::LaneBatch { body: batch, .. }
                if has_censored_request(batch) =>
            {
                return forward_uncensored(context, from, batch);
            }
            Message::BootRequests(requests) => requests.retain(|request| !is_censored(request)),
            Message::Nack(nack) => nack.batches.retain(|batch| !has_censored_request(batch)),
            Message::Batches(batches) if context.is_proposer() => {
                batches.retain(|batch| !has_censored_request(batch))
            }
            _ => {}
        }
        context.deliver_message(from, &message);
    }

    fn receive_requests(&mut self, context: &mut Context, mut requests: Vec<Request>) {
        let censored_count = requests
            .extract_if(.., |request| is_censored(request))
            .count();
        context.count_attack("censored_requests", censored_count);
        context.deliver_event(Event::Submit(requests));
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        let (cluster, honest) = (&context.config.cluster, to & context.honest_nodes);
        let victims = match &mut message {
            Message::Heartbeat(heartbeat) => {
                (
                    heartbeat.certificate,
                    heartbeat.preferred_term,
                    heartbeat.is_complaining,
                ) = (None, None, false);
                heartbeat.term_votes.clear();
                NodeSet::default()
            }
            Message::KeepAlive { .. } | Message::Forward(_) => NodeSet::default(),
            Message::CatchUp(message) => {
                if let catch_up::Message::Reply { reply, .. } = &mut **message {
                    *reply = Reply::Pending;
                    context.count_attack("withheld_catch_up_answers", 1);
                }
                NodeSet::default()
            }
            // The proposer still gets the vote, so the honest aggregator appears to have lost it.
            Message::Vote { .. } => {
                honest & cluster.get_region_nodes(cluster.get_region(context.config.node))
            }
            Message::Complaint { .. }
            | Message::TermVote(_)
            | Message::Envelope(_)
            | Message::Evidence(_) => to,
            _ => honest.iter().filter(|node| is_starved(*node)).collect(),
        };
        context.count_attack("withheld_messages", victims.len());
        context.send_message(to - victims, &message);
    }

    fn publish_view(&mut self, context: &mut Context, _: Adoption) {
        context.count_attack("withheld_views", 1);
    }
}
