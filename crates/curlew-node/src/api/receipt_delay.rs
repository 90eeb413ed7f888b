//! Holds receipts after a long cut, so that the members of a forced recovery can call this node first.
//!
//! The delay counts from the heal of the paths, and requests are admitted meanwhile. So it overlaps
//! the recovery of the links, the election and the first commit.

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

    /// Returns whether receipts are held. The first call without `is_cut_off` starts the delay, at
    /// the result of `find_heal_time` or else at `now`.
    pub fn poll(
        &mut self,
        now: Instant,
        is_cut_off: bool,
        find_heal_time: impl FnOnce() -> Option<Instant>,
    ) -> bool {
        let compute_end = || find_heal_time().unwrap_or(now) + ADMISSION_DELAY;
        self.ends_at = (!is_cut_off).then(|| self.ends_at.unwrap_or_else(compute_end));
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
            assert_eq!(
                delay.poll(now, is_cut_off, || None),
                expected,
                "{half_delay_count}"
            );
        }
    }

    #[test]
    fn count_delay_from_heal_that_ended_cut() {
        let cut_at = Instant::now();
        let (mut delay, healed_at) = (ReceiptDelay::new(cut_at), cut_at + ADMISSION_DELAY * 10);
        assert!(delay.poll(cut_at, true, || Some(cut_at)));
        assert!(delay.poll(healed_at + ADMISSION_DELAY / 2, false, || Some(healed_at)));
        // A link that returns later prolongs nothing.
        let ends_at = healed_at + ADMISSION_DELAY;
        assert!(delay.poll(ends_at - ADMISSION_DELAY / 100, false, || Some(ends_at)));
        assert!(!delay.poll(ends_at, false, || Some(ends_at)));
    }
}
