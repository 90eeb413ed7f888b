//! As proposer, serves just enough honest nodes that the complaints of all others cannot replace it.
//! It ignores the others' forwards, and proposes their lanes just before they are overdue.

use std::time::Duration;

use curlew_protocol::message::Message;
use curlew_protocol::tuning::OVERDUE_TIMEOUT;
use curlew_types::{NodeIndex, NodeSet};

use super::lane::select_lanes;
use super::{Attack, Context};

/// How much earlier a served node can see a quorum of reports, plus the time from a proposal to its adoption there.
const CERTIFICATION_TIME: Duration = Duration::from_millis(350);

pub(super) struct Selective;

/// Returns the honest nodes whose requests are delayed: half of all nodes.
pub(super) fn list_delayed_nodes(context: &Context) -> NodeSet {
    let delayed_count = context.config.cluster.get_node_count() / 2;
    context.honest_nodes.iter().take(delayed_count).collect()
}

impl Attack for Selective {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        let served_nodes = context.honest_nodes - list_delayed_nodes(context);
        match message {
            Message::Forward(_) if !served_nodes.contains(from) => {
                context.count_attack("ignored_forwards", 1)
            }
            Message::LaneReport(report) if context.is_proposer() => {
                let delayed_nodes = list_delayed_nodes(context);
                let [served, delayed] = [report.lanes - delayed_nodes, delayed_nodes]
                    .map(|owners| Message::LaneReport(select_lanes(&report, owners)));
                context.deliver_message(from, &served);
                context.count_attack("delayed_request_messages", 1);
                context.delay_steps(OVERDUE_TIMEOUT - CERTIFICATION_TIME, |context| {
                    context.deliver_message(from, &delayed)
                });
            }
            _ => context.deliver_message(from, &message),
        }
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        if super::remove_term_change_support(&mut message) {
            context.send_message(to, &message);
        }
    }
}
