//! The clock of leases (`docs/origins.md`): its value in a view, and the ticks that advance it.
//!
//! Header timestamps cannot serve. A proposer can backdate them, and after an outage they would
//! expire every lease.

use std::time::Duration;

use curlew_table::{Record, Table};

use crate::Cluster;

pub const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// A tick is at most this far above its node's decided lease clock, so an outage adds no more.
const MAX_LEAD: Duration = Duration::from_secs(1);
/// After this long without a new view, writers may have been unable to renew.
const MAX_VIEW_GAP: Duration = Duration::from_secs(3);
/// The time in which writers reconnect and renew after such a gap, a restart or an epoch change.
const PAUSE_DURATION: Duration = Duration::from_secs(5);

impl Cluster {
    /// Returns the (f + 1)-th highest tick of this epoch among `records`, and at least the epoch's
    /// starting value. An honest node has thus reached it.
    pub fn compute_lease_clock_ms(&self, records: &[Record]) -> u64 {
        let mut values = Vec::from_iter(records.iter().filter_map(|record| match record {
            Record::Tick(_, tick) if tick.epoch == self.get_epoch() => Some(tick.clock_ms),
            _ => None,
        }));
        let index = values.len().checked_sub(self.get_max_faulty_count() + 1);
        let value = index.map_or(0, |index| *values.select_nth_unstable(index).1);
        value.max(self.get_file().starting_lease_clock_ms)
    }

    /// Returns the lease clock of a `table` of this epoch.
    pub fn read_lease_clock_ms(&self, table: &Table) -> u64 {
        self.compute_lease_clock_ms(&table.list_ticks())
    }
}

/// Decides when one node signs a tick, and with which value. It lasts for one epoch of one process.
/// Times are those of a monotonic clock.
#[derive(Debug, Default)]
pub struct LeaseTicker {
    /// `None` before the first view.
    last_view_at: Option<Duration>,
    /// The counter was `counter` at this time, which is in the future during a pause.
    counted_at: Duration,
    counter: Duration,
    signed_ms: u64,
}

impl LeaseTicker {
    /// Records that the node has adopted a newly certified view.
    pub fn handle_view(&mut self, now: Duration) {
        let previous = self.last_view_at.replace(now);
        if previous.is_none_or(|time| now >= time + MAX_VIEW_GAP) {
            self.counted_at = now + PAUSE_DURATION;
        }
    }

    /// Returns the `clock_ms` of a tick that is due. `read_clock_ms` returns the lease clock of the
    /// decided view.
    pub fn poll_tick(&mut self, now: Duration, read_clock_ms: impl FnOnce() -> u64) -> Option<u64> {
        if now < self.counted_at + TICK_INTERVAL || now >= self.last_view_at? + MAX_VIEW_GAP {
            return None;
        }
        let decided = Duration::from_millis(read_clock_ms());
        let elapsed = now - std::mem::replace(&mut self.counted_at, now);
        // Adding `elapsed` after the jump to `decided` would count the same time at two nodes.
        self.counter = (self.counter + elapsed).clamp(decided, decided + MAX_LEAD);
        let clock_ms = self.counter.as_millis() as u64;
        (clock_ms > std::mem::replace(&mut self.signed_ms, clock_ms)).then_some(clock_ms)
    }
}
