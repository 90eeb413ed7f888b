//! A hold-down: keeps a state active after its cause has ended.

use std::time::Duration;

use crate::tuning::HOLD_INTERVAL;

/// The duration doubles if the cause returns within this many durations after the hold ended.
const FLAP_WINDOW_FACTOR: u32 = 8;

/// Lasts longer after each flap, so that a faulty node gains little by behaving in between.
#[derive(Clone, Copy, Default)]
pub(crate) struct HoldTimer {
    ends_at: Duration,
    duration: Duration,
}

impl HoldTimer {
    pub fn is_active(&self, now: Duration) -> bool {
        now < self.ends_at
    }

    pub fn restart(&mut self, now: Duration) {
        if now >= self.ends_at + self.duration * FLAP_WINDOW_FACTOR {
            self.duration = HOLD_INTERVAL;
        } else if !self.is_active(now) {
            self.duration *= 2;
        }
        self.ends_at = now + self.duration;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn double_only_after_early_flap() {
        let mut timer = HoldTimer::default();
        for (start_s, expected_end_s) in [(0, 2), (1, 3), (4, 8), (9, 17), (100, 102)] {
            timer.restart(Duration::from_secs(start_s));
            assert_eq!(timer.ends_at, Duration::from_secs(expected_end_s));
        }
    }
}
