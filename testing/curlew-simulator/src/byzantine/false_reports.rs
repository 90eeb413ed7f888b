//! Reports batches that it does not hold, so that a quorum of reports needs only the faster half of
//! the honest nodes. It serves no fetch, and votes only for faulty proposers, which ignore forwards.

use curlew_protocol::message::{LaneRange, LaneReport, MAX_LANE_LENGTH, Message};
use curlew_types::{NodeIndex, NodeSet};

use super::{Attack, Context, is_vote};

pub(super) struct FalseReports;

/// Claims the batches that the owners of `report` have yet to write.
pub(super) fn advance_report(context: &Context, report: &mut LaneReport) {
    context.count_attack("false_reports", 1);
    for range in &mut report.ranges {
        *range = LaneRange::new(
            0,
            u64::from(range.last) + (1 << u16::BITS) + MAX_LANE_LENGTH / 2,
        );
    }
}

impl Attack for FalseReports {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        match message {
            Message::Forward(_) => context.count_attack("ignored_forwards", 1),
            Message::LaneFetch { .. } => context.count_attack("unserved_fetches", 1),
            _ => context.deliver_message(from, &message),
        }
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        if let Message::LaneReport(report) = &mut message {
            advance_report(context, report);
        }
        if !(is_vote(&message) && context.has_honest_proposer()) {
            context.send_message(to, &message);
        }
    }

    fn handle_timer(&mut self, context: &mut Context) {
        context.complain_about_honest_proposer();
    }
}
