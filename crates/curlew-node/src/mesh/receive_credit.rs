//! Changes a connection's flow-control window without accumulating credit.
//!
//! QUIC cannot revoke credit, so `quinn-proto` subtracts a decrease from later reads. It grants each
//! increase in full even while the peer holds excess credit, which this module prevents.

use super::receive_budget::THROTTLED_WINDOW_BYTES;

pub(super) struct ReceiveCredit {
    /// The window that QUIC has been given.
    window_bytes: u32,
    /// The peer's credit above that window. It is an upper bound, since a reset stream also reduces
    /// it, by an amount that the library does not report.
    excess_bytes: u32,
}

impl ReceiveCredit {
    pub fn new(window_bytes: u32) -> Self {
        Self {
            window_bytes,
            excess_bytes: 0,
        }
    }

    pub fn record_read(&mut self, byte_count: usize) {
        self.excess_bytes = (self.excess_bytes as usize).saturating_sub(byte_count) as u32;
    }

    /// Returns the window to give to QUIC, so that the peer's credit approaches `target_bytes`.
    pub fn update_window(&mut self, target_bytes: u32) -> u32 {
        if target_bytes <= self.window_bytes {
            self.excess_bytes =
                (self.excess_bytes).saturating_add(self.window_bytes - target_bytes);
            self.window_bytes = target_bytes;
            return target_bytes;
        }
        // The minimum lets a peer send although `excess_bytes` is too high, which then corrects it.
        let allowed_bytes = (target_bytes.saturating_sub(self.excess_bytes))
            .max(target_bytes.min(THROTTLED_WINDOW_BYTES));
        // Each increase costs a packet.
        let min_step_bytes = (target_bytes / 8).min(self.window_bytes / 2);
        if self.excess_bytes == 0 || allowed_bytes > self.window_bytes + min_step_bytes {
            self.window_bytes = allowed_bytes;
        }
        self.window_bytes
    }
}
