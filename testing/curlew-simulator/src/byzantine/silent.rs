//! Keeps its connections open, and neither answers nor sends anything.

use curlew_protocol::message::Message;
use curlew_types::{NodeIndex, NodeSet, Request};

use super::{Attack, Context};

pub(super) struct Silent;

impl Attack for Silent {
    fn receive_message(&mut self, context: &mut Context, _: NodeIndex, _: Message) {
        context.count_attack("ignored_messages", 1);
    }

    fn receive_requests(&mut self, context: &mut Context, requests: Vec<Request>) {
        context.count_attack("ignored_requests", requests.len());
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, _: Message) {
        context.count_attack("withheld_messages", to.len());
    }
}
