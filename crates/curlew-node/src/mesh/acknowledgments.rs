//! Infers from a connection's frame counters what `quinn-proto` does not expose about acknowledgments.

use std::time::{Duration, Instant};

use quinn_proto::{ConnectionStats, FrameStats};

use super::congestion::MAX_ACK_DELAY;
use super::quic_config::ACK_ELICITING_THRESHOLD;

/// The acknowledgment delay of a path with a short round trip. No path has a shorter one.
const MIN_ACK_DELAY: Duration = Duration::from_millis(25);

/// The frames that this mesh uses and that make their packet ack-eliciting.
fn count_ack_eliciting_frames(frames: &FrameStats) -> u64 {
    frames.stream
        + frames.ping
        + frames.immediate_ack
        + frames.ack_frequency
        + frames.max_data
        + frames.max_stream_data
        + frames.max_streams_uni
        + frames.reset_stream
        + frames.stop_sending
        + frames.new_connection_id
}

#[derive(Default)]
pub(super) struct AckTracker {
    received_ack_count: u64,
    sent_ack_count: u64,
    received_frame_count: u64,
    sent_frame_count: u64,
    /// The arrival of the oldest unacknowledged packet, and the number of datagrams until then.
    unacknowledged: Option<(Instant, u64)>,
    is_ack_due: bool,
}

impl AckTracker {
    /// Returns whether an acknowledgment has arrived since the last call.
    pub fn record_input(
        &mut self,
        statistics: &ConnectionStats,
        has_timer_fired: bool,
        now: Instant,
    ) -> bool {
        let frame_count = count_ack_eliciting_frames(&statistics.frame_rx);
        let datagram_count = statistics.udp_rx.datagrams;
        if std::mem::replace(&mut self.received_frame_count, frame_count) != frame_count {
            self.unacknowledged.get_or_insert((now, datagram_count));
        }
        self.is_ack_due |= self.unacknowledged.is_some_and(|(time, first_count)| {
            has_timer_fired && now - time >= MIN_ACK_DELAY
                || datagram_count - first_count > ACK_ELICITING_THRESHOLD.into()
        });
        // After a gap QUIC considers an acknowledgment due at once, and sets no timer.
        if self.get_deadline().is_some_and(|time| time <= now) {
            (self.unacknowledged, self.is_ack_due) = (None, true);
        }
        let ack_count = statistics.frame_rx.acks;
        std::mem::replace(&mut self.received_ack_count, ack_count) != ack_count
    }

    /// Returns whether an ack-eliciting packet has left since the last call.
    pub fn record_output(&mut self, statistics: &ConnectionStats) -> bool {
        let ack_count = statistics.frame_tx.acks;
        if std::mem::replace(&mut self.sent_ack_count, ack_count) != ack_count {
            (self.unacknowledged, self.is_ack_due) = (None, false);
        }
        let frame_count = count_ack_eliciting_frames(&statistics.frame_tx);
        std::mem::replace(&mut self.sent_frame_count, frame_count) != frame_count
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.unacknowledged.map(|(time, _)| time + MAX_ACK_DELAY)
    }

    /// Returns `true` once for each acknowledgment that is due and unsent.
    pub fn take_due_ack(&mut self) -> bool {
        std::mem::take(&mut self.is_ack_due)
    }
}
