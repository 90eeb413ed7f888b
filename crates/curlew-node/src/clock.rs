//! The real clocks behind the protocol's [`Now`].

use std::time::{Duration, Instant};

use curlew_protocol::Now;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    started_at: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self {
            started_at: Instant::now(),
        }
    }

    pub fn get_now(self) -> Now {
        Now {
            monotonic: self.started_at.elapsed(),
            unix_us: curlew_client::get_unix_time_us(),
        }
    }

    /// Converts a monotonic protocol time. Returns `None` if it is too far away to represent.
    pub fn to_instant(self, monotonic: Duration) -> Option<Instant> {
        self.started_at.checked_add(monotonic)
    }
}
