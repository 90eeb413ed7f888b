//! Holds receipts after a long cut, so that the members of a forced recovery can call this node first.
//!
//! Requests are admitted meanwhile, so the delay overlaps the election and their commit.

use std::time::Instant;

use crate::unreachable_nodes::ADMISSION_DELAY;

pub(super) struct ReceiptDelay {
    /// `None` during the cut.
    ends_at: Option<Instant>,
}

impl ReceiptDelay {
    pub fn new(now: Instant) -> Self {
        Self { ends_at: Some(now) }
    }

    /// Returns whether receipts are held. The delay starts at the first call without `is_cut_off`.
    pub fn poll(&mut self, now: Instant, is_cut_off: bool) -> bool {
        self.ends_at = (!is_cut_off).then(|| self.ends_at.unwrap_or(now + ADMISSION_DELAY));
        self.ends_at.is_none_or(|ends_at| now < ends_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hold_receipts_until_delay_after_cut_has_ended() {
        let started_at = Instant::now();
        let mut delay = ReceiptDelay::new(started_at);
        for (half_delay_count, is_cut_off, expected) in [
            (0, false, false),
            (1, true, true),
            (10, false, true),
            (11, false, true),
            (12, false, false),
        ] {
            let now = started_at + ADMISSION_DELAY / 2 * half_delay_count;
            assert_eq!(delay.poll(now, is_cut_off), expected, "{half_delay_count}");
        }
    }
}
