//! Does everything, as late as each timeout allows, and never helps to replace a proposer.
//!
//! As proposer it holds requests longer and longer until honest nodes begin to complain. So it uses
//! whatever time they grant, including delayed offers and their extension budgets.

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
/// The extra delay of requests grows by this much per `ATTACK_INTERVAL` while few nodes complain.
const DELAY_INCREMENT: Duration = Duration::from_millis(2);
const DELAY_DECREMENT: Duration = Duration::from_millis(6);
/// A node repeats a standing complaint within this time.
const COMPLAINT_LIFETIME: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(super) struct Slow {
    submission_times: BTreeMap<RequestId, Duration>,
    /// Messages with requests, each with its sender and its due time without `extra_delay`.
    held_messages: Vec<(NodeIndex, Message, Duration)>,
    extra_delay: Duration,
    complaint_times: BTreeMap<NodeIndex, Duration>,
}

impl Slow {
    fn adjust_extra_delay(&mut self, context: &Context) {
        self.complaint_times
            .retain(|_, time| context.now < *time + COMPLAINT_LIFETIME);
        let is_proposer = (self.held_messages.iter())
            .any(|(_, message, _)| matches!(message, Message::Forward { .. }));
        if self.complaint_times.len() * 2 > context.honest_nodes.len() {
            self.extra_delay = self.extra_delay.saturating_sub(DELAY_DECREMENT);
        } else if is_proposer {
            self.extra_delay += DELAY_INCREMENT;
        }
    }
}

impl Attack for Slow {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        if matches!(message, Message::Complaint { .. }) {
            self.complaint_times.insert(from, context.now);
        }
        let delay = match &message {
            Message::Forward {
                is_escalated: false,
                ..
            } => ESCALATION_TIMEOUT + OVERDUE_TIMEOUT - CERTIFICATION_TIME,
            Message::Forward { .. } | Message::Escalation(_) => {
                OVERDUE_TIMEOUT - CERTIFICATION_TIME
            }
            _ => return context.deliver_message(from, &message),
        };
        context.count_attack("delayed_request_messages", 1);
        self.held_messages
            .push((from, message, context.now + delay));
    }

    fn receive_request(&mut self, context: &mut Context, request: Request) {
        self.submission_times.insert(request.get_id(), context.now);
        context.deliver_event(Event::Submit(vec![request]));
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
        self.adjust_extra_delay(context);
        let due_time = context.now.saturating_sub(self.extra_delay);
        for (from, message, _) in self
            .held_messages
            .extract_if(.., |(.., time)| *time <= due_time)
        {
            context.deliver_message(from, &message);
        }
    }
}
