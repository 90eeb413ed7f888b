//! The clock that versions and deadlines follow. `client/clock_comparison.rs` sets it.

use std::time::Duration;

use tokio::time::Instant;

use crate::get_unix_time_us;

/// Two clocks agree within this offset, which the nodes also allow between their own.
pub const MAX_OFFSET: Duration = Duration::from_millis(500);
/// A larger error is corrected. It must stay below the latency of a commit, or a completed write
/// could have a higher version than the next one.
pub const MAX_ERROR: Duration = Duration::from_millis(10);
/// Bounds the drift of the local clock between two comparisons with the nodes'.
pub const MAX_CLOCK_AGE: Duration = Duration::from_secs(60);

/// A Unix time that advances with the monotonic clock, so a step of the wall clock does not move it.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub instant: Instant,
    pub unix_time_us: u64,
    /// When a quorum was asked about it. `None` if only delayed answers have confirmed it.
    pub compared_at: Option<Instant>,
}

impl Clock {
    pub fn read_local() -> Self {
        Self {
            instant: Instant::now(),
            unix_time_us: get_unix_time_us(),
            compared_at: None,
        }
    }

    /// `instant` may be before or after the reading.
    pub fn get_time_us(&self, instant: Instant) -> u64 {
        (self.unix_time_us)
            .saturating_add(instant.saturating_duration_since(self.instant).as_micros() as u64)
            .saturating_sub(self.instant.saturating_duration_since(instant).as_micros() as u64)
    }

    pub fn agrees_with(&self, other: &Self) -> bool {
        !self.is_ahead_of(other, MAX_OFFSET) && !other.is_ahead_of(self, MAX_OFFSET)
    }

    /// Whether neither is a correction of the other.
    pub fn is_same_as(&self, other: &Self) -> bool {
        !self.is_ahead_of(other, MAX_ERROR) && !other.is_ahead_of(self, MAX_ERROR)
    }

    pub fn is_ahead_of(&self, other: &Self, tolerance: Duration) -> bool {
        self.unix_time_us > other.get_time_us(self.instant + tolerance)
    }
}
