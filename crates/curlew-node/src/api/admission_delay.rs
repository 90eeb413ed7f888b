//! Holds requests after a downtime, so that the members of a forced recovery can call this node first.

use std::time::Instant;

use crate::unreachable_nodes::{ADMISSION_DELAY, MIN_DOWNTIME};

pub(super) struct AdmissionDelay {
    polled_at: Instant,
    ends_at: Instant,
}

impl AdmissionDelay {
    pub fn new(was_down: bool, now: Instant) -> Self {
        Self {
            polled_at: now,
            ends_at: now + ADMISSION_DELAY * u32::from(was_down),
        }
    }

    /// Returns the time from which requests are admitted. A gap of `MIN_DOWNTIME` between calls
    /// means that the process was suspended.
    pub fn poll(&mut self, now: Instant) -> Instant {
        if now >= std::mem::replace(&mut self.polled_at, now) + MIN_DOWNTIME {
            self.ends_at = now + ADMISSION_DELAY;
        }
        self.ends_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_admission_after_suspension() {
        let started_at = Instant::now();
        let mut delay = AdmissionDelay::new(false, started_at);
        for index in 1..=4 {
            assert_eq!(
                delay.poll(started_at + MIN_DOWNTIME / 2 * index),
                started_at
            );
        }
        let resumed_at = started_at + MIN_DOWNTIME * 3;
        for now in [resumed_at, resumed_at + ADMISSION_DELAY / 2] {
            assert_eq!(delay.poll(now), resumed_at + ADMISSION_DELAY);
        }
    }
}
