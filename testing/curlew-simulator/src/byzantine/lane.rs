//! A lane that an attack writes instead of the replica, and the false reports that support it.

use std::time::Duration;

use curlew_protocol::message::{BatchBody, LaneHeader, LaneRange, LaneReport, Message};
use curlew_types::NodeSet;

use super::Context;
use super::forgery::sign_lane_header;

/// Positions follow the wall clock, so all faulty nodes know each other's without a message.
const POSITION_INTERVAL: Duration = Duration::from_millis(50);
/// Above every position of a replica, which starts at its wall clock in microseconds.
const FIRST_POSITION: u64 = 1 << 62;
/// The lane asks for this many positions, which outlasts every timeout.
const OPEN_POSITION_COUNT: u64 = 40;

fn get_current_position(context: &Context) -> u64 {
    FIRST_POSITION + context.unix_us / POSITION_INTERVAL.as_micros() as u64
}

#[derive(Default)]
pub(super) struct FaultyLane {
    first_base: u64,
    last_position: u64,
}

impl FaultyLane {
    /// Returns the bytes of each batch, if all faulty nodes together write `bytes_per_s`.
    pub fn compute_batch_bytes(context: &Context, bytes_per_s: usize) -> usize {
        (bytes_per_s as f64 * POSITION_INTERVAL.as_secs_f64()) as usize
            / context.get_faulty_nodes().len()
    }

    /// Moves to the next position, and returns whether it is due.
    pub fn try_advance(&mut self, context: &Context) -> bool {
        let position = get_current_position(context);
        if position > self.last_position + OPEN_POSITION_COUNT {
            (self.first_base, self.last_position) = (position - 1, position - 1);
        }
        let is_due = self.last_position < position;
        self.last_position += u64::from(is_due);
        is_due
    }

    pub fn get_position(&self) -> u64 {
        self.last_position
    }

    /// Assigns `body` to the current position.
    pub fn sign_header(&self, context: &Context, body: &BatchBody) -> LaneHeader {
        let base = self
            .first_base
            .max(self.last_position - OPEN_POSITION_COUNT);
        sign_lane_header(context, self.last_position, base, body)
    }

    /// Returns a message that assigns `body` to the current position, and that nobody passes on.
    pub fn build_batch(&self, context: &Context, body: BatchBody) -> Message {
        Message::LaneBatch {
            header: self.sign_header(context, &body),
            body,
            is_for_region: false,
        }
    }
}

/// Returns whether `message` would make the replica's own lane conflict with a [`FaultyLane`].
pub(super) fn is_own_lane_message(context: &Context, message: &Message) -> bool {
    let node = context.config.node;
    match message {
        Message::LaneBatch { header, .. } => header.owner == node,
        Message::LaneHeaders(headers) => headers.iter().any(|header| header.owner == node),
        _ => false,
    }
}

/// Claims the current position of each faulty node's lane.
pub(super) fn build_false_report(context: &Context) -> LaneReport {
    let position = get_current_position(context);
    (context
        .get_faulty_nodes()
        .iter()
        .map(|owner| (owner, LaneRange::new(0, position))))
    .collect()
}

/// Returns the part of `report` about `owners`.
pub(super) fn select_lanes(report: &LaneReport, owners: NodeSet) -> LaneReport {
    (report
        .iter_ranges()
        .filter(|(owner, _)| owners.contains(*owner)))
    .collect()
}
