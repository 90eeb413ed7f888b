//! As proposer, certifies views without any new request. It votes only for faulty proposers, and
//! complains only about honest ones.

use curlew_protocol::Event;
use curlew_protocol::message::Message;
use curlew_types::{NodeIndex, NodeSet, Request};

use super::{Attack, Context, is_vote, remove_term_change_support};

pub(super) struct EmptyViews;

impl Attack for EmptyViews {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        match message {
            Message::Forward(_) | Message::LaneReport(_) | Message::BootRequests(_) => {
                context.count_attack("ignored_request_messages", 1)
            }
            _ => context.deliver_message(from, &message),
        }
    }

    fn receive_requests(&mut self, context: &mut Context, requests: Vec<Request>) {
        if context.has_honest_proposer() {
            context.deliver_event(Event::Submit(requests));
        }
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        let is_sent = match context.has_honest_proposer() {
            true => !is_vote(&message),
            false => remove_term_change_support(&mut message),
        };
        if is_sent && !matches!(message, Message::LaneReport(_)) {
            context.send_message(to, &message);
        }
    }

    fn handle_timer(&mut self, context: &mut Context) {
        context.complain_about_honest_proposer();
    }
}
