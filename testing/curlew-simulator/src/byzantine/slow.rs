//! Does everything, as late as each timeout allows, and never helps to replace a proposer.
//!
//! As proposer it ignores forwards, and holds the reports of lanes longer and longer until honest
//! nodes begin to complain. So it uses whatever time they grant. The oscillating variant serves
//! forwards in turns, so that the ingress nodes' forward windows open again.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::Action;
use curlew_protocol::catch_up::{self, Reply};
use curlew_protocol::message::Message;
use curlew_protocol::tuning::{
    AGGREGATOR_TIMEOUT, COMPLAINT_INTERVAL, DECISION_TIMEOUT, OVERDUE_TIMEOUT,
};
use curlew_types::{Adoption, NodeIndex, NodeSet, Request, RequestId, View};

use super::slow_ingress::SlowIngress;
use super::{Attack, Context};

/// The time from a proposal until enough nodes have adopted it that no quorum complains.
const CERTIFICATION_TIME: Duration = Duration::from_millis(300);
/// Just inside the time for which an aggregator waits for its region.
const VOTE_DELAY: Duration = Duration::from_millis(8);
const CATCH_UP_DELAY: Duration = Duration::from_millis(1700);
const PUBLICATION_DELAY: Duration = Duration::from_millis(700);
/// Just before the receipt of a hedged request arrives from another region.
const RECEIPT_LATENCY: Duration = Duration::from_millis(480);
/// The extra delay of requests grows by this much per `ATTACK_INTERVAL` while no node complains.
const DELAY_INCREMENT: Duration = Duration::from_millis(1);
const DELAY_DECREMENT: Duration = Duration::from_millis(2);
/// The oscillating variant serves forwards this long, and then ignores them as long.
const TURN_DURATION_US: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct Slow {
    oscillates: bool,
    ingress: SlowIngress,
    /// Reports and boot requests, each with its sender and its due time without `extra_delay`.
    held_messages: Vec<(NodeIndex, Message, Duration)>,
    extra_delay: Duration,
    complaint_times: BTreeMap<NodeIndex, Duration>,
}

impl Slow {
    pub fn new(oscillates: bool) -> Self {
        Self {
            oscillates,
            ingress: SlowIngress::new(RECEIPT_LATENCY),
            ..Self::default()
        }
    }

    fn adjust_extra_delay(&mut self, context: &Context) {
        self.complaint_times
            .retain(|_, time| context.now < *time + COMPLAINT_INTERVAL);
        if !self.complaint_times.is_empty() {
            self.extra_delay = self.extra_delay.saturating_sub(DELAY_DECREMENT);
        } else if context.is_proposer() && !self.held_messages.is_empty() {
            self.extra_delay += DELAY_INCREMENT;
        }
    }
}

impl Attack for Slow {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        if matches!(message, Message::Complaint { .. }) {
            self.complaint_times.insert(from, context.now);
        }
        let is_serving = self.oscillates && (context.unix_us / TURN_DURATION_US).is_multiple_of(2);
        let delay = match &message {
            Message::Forward(_) if !is_serving => {
                return context.count_attack("ignored_forwards", 1);
            }
            Message::LaneReport(_) if context.is_proposer() => {
                DECISION_TIMEOUT - CERTIFICATION_TIME
            }
            Message::BootRequests(_) => OVERDUE_TIMEOUT - 2 * CERTIFICATION_TIME,
            _ => return context.deliver_message(from, &message),
        };
        context.count_attack("delayed_request_messages", 1);
        self.held_messages
            .push((from, message, context.now + delay));
    }

    fn receive_requests(&mut self, context: &mut Context, requests: Vec<Request>) {
        self.ingress.receive_requests(context, requests);
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        if !super::remove_term_change_support(&mut message) {
            return;
        }
        let delay = match &message {
            Message::Vote { .. } => VOTE_DELAY,
            Message::Proposal(proposal) if proposal.signed.proposer != context.config.node => {
                AGGREGATOR_TIMEOUT / 3
            }
            Message::Partial { .. } => AGGREGATOR_TIMEOUT / 3,
            Message::Certificate(_) | Message::Envelope(_) => CERTIFICATION_TIME,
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
        self.ingress.send_receipt(context, request_id, view);
    }

    fn publish_view(&mut self, context: &mut Context, adoption: Adoption) {
        context.count_attack("delayed_views", 1);
        context.delay_steps(PUBLICATION_DELAY, |context| {
            context.push_action(Action::Publish(adoption))
        });
    }

    fn handle_timer(&mut self, context: &mut Context) {
        self.ingress.handle_timer(context);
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
