//! Claims to be ahead of everyone, and answers readers, clients and peers from one old view.

use curlew_protocol::catch_up::{self, Reply};
use curlew_protocol::message::Message;
use curlew_types::{Adoption, NodeSet, RequestId, View};

use super::{Attack, Context};

#[derive(Default)]
pub(super) struct StaleRead {
    old_view: Option<View>,
}

impl Attack for StaleRead {
    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        let certificate = match &mut message {
            Message::Heartbeat(heartbeat) => {
                heartbeat.height.sequence = u64::MAX;
                heartbeat.certificate.as_mut()
            }
            Message::Proposal(proposal) => proposal.certificate.as_mut(),
            Message::Nack(nack) => nack.certificate.as_mut(),
            Message::Certificate(certificate) => Some(certificate),
            Message::CatchUp(message) => match &mut **message {
                catch_up::Message::Reply {
                    reply: Reply::Answer(answer),
                    ..
                } => Some(&mut answer.certificate),
                _ => None,
            },
            _ => None,
        };
        if let Some((certificate, old_view)) = certificate.zip(self.old_view.as_ref()) {
            *certificate = old_view.get_certificate().to_wire();
            context.count_attack("stale_certificates", to.len());
        }
        context.send_message(to, &message);
    }

    fn send_receipt(&mut self, context: &mut Context, request_id: RequestId, view: View) {
        context.count_attack("stale_receipts", 1);
        context.send_receipt(request_id, self.old_view.get_or_insert(view).clone());
    }

    fn publish_view(&mut self, context: &mut Context, adoption: Adoption) {
        context.count_attack("withheld_views", 1);
        self.old_view.get_or_insert(adoption.view);
    }
}
