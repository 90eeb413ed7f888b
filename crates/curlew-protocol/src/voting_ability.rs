//! Whether a node can vote in time, and if not, why. Heartbeats and all monitoring report this.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::hold_timer::HoldTimer;
use crate::tuning::{HUNG_SYNC_INTERVAL, SLOW_SYNC_INTERVAL};

/// A node with several reasons reports the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum NonVotingReason {
    LostDisk,
    /// It has stopped voting for an epoch change.
    Sealed,
    /// It is about to exit.
    Stopping,
    /// Its protocol thread does not run. Only the process around a replica can report that.
    Unresponsive,
    SlowDisk,
    CatchingUp,
    /// It refuses the proposer's timestamps.
    SlowClock,
    /// It has restarted, and has not passed the fence.
    Fenced,
}

/// Measures how long the syncs of the log take.
#[derive(Default)]
pub(crate) struct SyncMonitor {
    /// The index of the oldest unsynced record, and the first poll at which it was that.
    awaited_sync: Option<(u64, Duration)>,
    /// A disk that completes one slow sync after another is slow in between too.
    slow_hold: HoldTimer,
}

impl SyncMonitor {
    pub fn poll(&mut self, now: Duration, first_unsynced_index: Option<u64>) {
        if self.awaited_sync.map(|(index, _)| index) != first_unsynced_index {
            self.awaited_sync = first_unsynced_index.zip(Some(now));
        }
        if self.get_sync_age(now) >= SLOW_SYNC_INTERVAL {
            self.slow_hold.restart(now);
        }
    }

    pub fn is_slow(&self, now: Duration) -> bool {
        self.slow_hold.is_active(now)
    }

    pub fn is_hung(&self, now: Duration) -> bool {
        self.get_sync_age(now) >= HUNG_SYNC_INTERVAL
    }

    pub fn get_sync_age(&self, now: Duration) -> Duration {
        (self.awaited_sync).map_or(Duration::ZERO, |(_, since)| now - since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the disk is slow at each poll of 20 s, while every sync takes `sync_ms`.
    fn poll_disk(sync_ms: u64) -> Vec<bool> {
        let mut monitor = SyncMonitor::default();
        let poll = |time_ms| {
            monitor.poll(Duration::from_millis(time_ms), Some(time_ms / sync_ms));
            monitor.is_slow(Duration::from_millis(time_ms))
        };
        (0..20_000).step_by(50).map(poll).collect()
    }

    #[test]
    fn stay_slow_between_slow_syncs() {
        for sync_ms in [800, 2500, 10_000] {
            assert!(!poll_disk(sync_ms)[16..].contains(&false), "{sync_ms} ms");
        }
        assert!(!poll_disk(600).contains(&true));
    }
}
