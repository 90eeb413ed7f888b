//! Censors every fourth operator and starves every third node, while it appears healthy.

use curlew_protocol::Event;
use curlew_protocol::catch_up::{self, Reply};
use curlew_protocol::message::Message;
use curlew_types::{Adoption, Author, NodeIndex, NodeSet, Request, WireRequest};

use super::{Attack, Context};

pub(super) struct Withhold;

fn is_censored(request: &WireRequest) -> bool {
    match request.get_author() {
        Author::Operator(id) => id.is_multiple_of(4),
        Author::Node(node) => is_starved(node),
    }
}

fn is_starved(node: NodeIndex) -> bool {
    node.is_multiple_of(3)
}

impl Attack for Withhold {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, mut message: Message) {
        if let Message::Forward { requests, .. }
        | Message::Nack { requests, .. }
        | Message::Escalation(requests) = &mut message
        {
            context.count_attack(
                "censored_requests",
                requests
                    .extract_if(.., |request| is_censored(request))
                    .count(),
            );
        }
        context.deliver_message(from, &message);
    }

    fn receive_request(&mut self, context: &mut Context, request: Request) {
        if is_censored(&request) {
            context.count_attack("censored_requests", 1);
        } else {
            context.deliver_event(Event::Submit(vec![request]));
        }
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
            Message::KeepAlive { .. } | Message::Forward { .. } => NodeSet::default(),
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
            | Message::Relay(_)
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
