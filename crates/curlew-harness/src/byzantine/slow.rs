//! Does everything, as late as each timeout allows, and never helps to replace a proposer.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::catch_up::{self, Reply};
use curlew_protocol::message::Message;
use curlew_protocol::timeouts::{
    ESCALATION_TIMEOUT, OVERDUE_TIMEOUT, REQUEST_TIMEOUT, VOTE_ALLOWANCE,
};
use curlew_protocol::{Action, Event};
use curlew_types::{Adoption, NodeIndex, NodeSet, Request, RequestId, View};

use super::{Attack, Context};

/// The time from a proposal until enough nodes have adopted it that no quorum complains.
const CERTIFICATION_TIME: Duration = Duration::from_millis(300);
/// Just inside the time for which an aggregator waits for its region.
const VOTE_DELAY: Duration = Duration::from_millis(8);
const CATCH_UP_DELAY: Duration = Duration::from_millis(1700);
const PUBLICATION_DELAY: Duration = Duration::from_millis(700);
/// Just inside the time after which a client tries other nodes.
const RECEIPT_LATENCY: Duration = Duration::from_millis(480);

#[derive(Default)]
pub(super) struct Slow {
    submission_times: BTreeMap<RequestId, Duration>,
}

impl Attack for Slow {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        let delay = match &message {
            Message::Forward {
                is_escalated: false,
                ..
            } => ESCALATION_TIMEOUT + OVERDUE_TIMEOUT - CERTIFICATION_TIME,
            Message::Forward { .. } | Message::Escalation(_) => {
                OVERDUE_TIMEOUT - CERTIFICATION_TIME
            }
            _ => Duration::ZERO,
        };
        context.count_attack("delayed_request_messages", usize::from(!delay.is_zero()));
        context.delay_steps(delay, |context| context.deliver_message(from, &message));
    }

    fn receive_request(&mut self, context: &mut Context, request: Request, _: bool) {
        self.submission_times.insert(request.get_id(), context.now);
        context.deliver_event(Event::Submit {
            request,
            escalate: false,
        });
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        let delay = match &mut message {
            Message::Complaint { .. } | Message::TermVote(_) => return,
            Message::Heartbeat(heartbeat) => {
                (heartbeat.preferred_term, heartbeat.is_complaining) = (None, false);
                heartbeat.term_votes.clear();
                Duration::ZERO
            }
            Message::Vote { .. } => VOTE_DELAY,
            Message::Proposal(proposal) if proposal.signed.proposer != context.config.node => {
                VOTE_ALLOWANCE / 3
            }
            Message::Partial(_) => VOTE_ALLOWANCE / 3,
            Message::Certificate(_) | Message::Relay(_) => CERTIFICATION_TIME,
            Message::CatchUp(message)
                if matches!(
                    **message,
                    catch_up::Message::Reply {
                        reply: Reply::Answer(_),
                        ..
                    }
                ) =>
            {
                CATCH_UP_DELAY
            }
            _ => Duration::ZERO,
        };
        context.count_attack("delayed_messages", usize::from(!delay.is_zero()));
        context.delay_steps(delay, |context| context.send_message(to, &message));
    }

    fn send_receipt(&mut self, context: &mut Context, request_id: RequestId, view: View) {
        let elapsed = self
            .submission_times
            .remove(&request_id)
            .map_or(RECEIPT_LATENCY, |time| context.now - time);
        context.count_attack("delayed_receipts", 1);
        context.delay_steps(RECEIPT_LATENCY.saturating_sub(elapsed), |context| {
            context.send_receipt(request_id, view)
        });
    }

    fn publish_view(&mut self, context: &mut Context, adoption: Adoption) {
        context.count_attack("delayed_views", 1);
        context.delay_steps(PUBLICATION_DELAY, |context| {
            context.push_action(Action::Publish(adoption))
        });
    }

    fn handle_timer(&mut self, context: &mut Context) {
        self.submission_times
            .retain(|_, time| context.now < *time + REQUEST_TIMEOUT);
    }
}
