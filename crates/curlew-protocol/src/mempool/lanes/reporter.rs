//! Tells the other nodes how far this node has verified each lane.
//!
//! Only the proposer's copy is on the commit path. The others drive windows, repairs and timers, and
//! their number is quadratic in the node count, so they go out less often.

use std::time::Duration;

use curlew_types::{NodeIndex, NodeSet};

use super::lane::Lane;
use super::writer::stretch_interval;
use crate::context::Context;
use crate::message::{LaneReport, Message};
use crate::tuning::{LAG_TIMEOUT, get_lane_interval, get_report_interval};

#[derive(Default)]
pub(super) struct Reporter {
    /// The lanes that the next report names even if they are settled.
    changed: NodeSet,
    is_proposer_report_due: bool,
    next_proposer_report_at: Duration,
    is_broadcast_due: bool,
    next_broadcast_at: Duration,
}

impl Reporter {
    pub fn add_lane(&mut self, owner: NodeIndex) {
        self.changed.insert(owner);
        self.repeat_report();
    }

    pub fn repeat_report(&mut self) {
        (self.is_proposer_report_due, self.is_broadcast_due) = (true, true);
    }

    /// Repeats the last broadcast if it is `LAG_TIMEOUT` old, since it may have been lost.
    pub fn repeat_stale_report(&mut self, context: &Context) {
        self.is_broadcast_due |= context.has_expired(self.next_broadcast_at, LAG_TIMEOUT);
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let deadlines = [
            (self.is_proposer_report_due).then_some(self.next_proposer_report_at),
            self.is_broadcast_due.then_some(self.next_broadcast_at),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn send_reports(&mut self, context: &mut Context, lanes: &[Lane], is_delayed: bool) {
        let now = context.now;
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        let report: LaneReport = ((0..).zip(lanes))
            .filter(|(owner, lane)| {
                self.changed.contains(*owner) || lane.iter_unsettled().next().is_some()
            })
            .map(|(owner, lane)| (owner, lane.get_verified_range()))
            .collect();
        let mut to = NodeSet::from_iter(context.get_proposer()) & context.get_other_nodes();
        self.is_proposer_report_due = false;
        self.next_proposer_report_at =
            now + stretch_interval(get_lane_interval(&context.cluster), is_delayed);
        if self.is_broadcast_due && now >= self.next_broadcast_at {
            (self.changed, self.is_broadcast_due) = (NodeSet::default(), false);
            self.next_broadcast_at =
                now + stretch_interval(get_report_interval(&context.cluster), is_delayed);
            to = context.get_other_nodes();
        }
        if !report.lanes.is_empty() {
            context.outbox.multicast(to, Message::LaneReport(report));
        }
    }
}
