//! Makes dumps of the IPv6 tables and the writer of routes take turns.
//!
//! After any change, Linux restarts an IPv6 dump and skips to its position, with the table locked.
//! With a million routes that takes over 100 ms, which each single write would then wait for
//! (`journal/1103-kernel-audits.md`).

use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

/// How long the writer goes on while a dump waits. It ends its turn early once it has no work.
const WRITER_TURN_DURATION: Duration = Duration::from_secs(1);
/// Routes that a dump lists per turn, in about 200 ms. A limit on its time could pass in the restart.
pub const DUMP_TURN_ROUTE_COUNT: usize = 128 << 10;

static LOCK: Mutex<()> = Mutex::new(());

pub struct Turn {
    guard: Option<MutexGuard<'static, ()>>,
    started_at: Instant,
}

impl Turn {
    pub fn acquire() -> Self {
        Self::from_guard(LOCK.lock())
    }

    pub fn try_acquire(timeout: Duration) -> Option<Self> {
        LOCK.try_lock_for(timeout).map(Self::from_guard)
    }

    fn from_guard(guard: MutexGuard<'static, ()>) -> Self {
        Self {
            guard: Some(guard),
            started_at: Instant::now(),
        }
    }

    /// Applies to the writer.
    pub fn is_over(&self) -> bool {
        self.started_at.elapsed() >= WRITER_TURN_DURATION
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.guard
            .take()
            .into_iter()
            .for_each(MutexGuard::unlock_fair);
    }
}
