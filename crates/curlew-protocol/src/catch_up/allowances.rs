//! The work that a server owes each peer in the long run, in records.
//!
//! A reader needs about one table, from all its sources together. Each source therefore owes it only
//! a share, and a peer that never stops asking gets no more (`journal/125-serving-allowances.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::NodeIndex;

/// The sources of a reader owe it this many tables in total, since a third of them may be faulty.
const TABLE_COUNT: f64 = 2.0;
/// An exhausted allowance is full again after this long.
const REFILL_TIME: Duration = Duration::from_secs(120);
/// A smaller table counts as this size, so that an allowance covers at least a chunk.
const MIN_TABLE_RECORD_COUNT: usize = 1 << 17;

#[derive(Default)]
pub(super) struct Allowances {
    /// The records that one reader may have needed so far. Grows with time and with each adoption.
    credit: f64,
    /// The records of a full transfer, or of all retained changes if those are more.
    capacity: f64,
    updated_at: Duration,
    /// The `credit` at which each peer's allowance is full again.
    full_at: BTreeMap<NodeIndex, f64>,
}

impl Allowances {
    pub fn record_changes(&mut self, record_count: usize) {
        self.credit += record_count as f64;
    }

    pub fn advance_time(&mut self, table_record_count: usize, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.capacity = table_record_count.max(MIN_TABLE_RECORD_COUNT) as f64;
        self.credit += self.capacity * elapsed.div_duration_f64(REFILL_TIME);
    }

    /// Charges `peer`, which has `source_count` sources like this node, unless its allowance is exhausted.
    pub fn try_charge(
        &mut self,
        peer: NodeIndex,
        record_count: usize,
        source_count: usize,
    ) -> bool {
        let full_at = self.full_at.entry(peer).or_default();
        let has_allowance = *full_at < self.credit + self.capacity;
        if has_allowance {
            *full_at =
                full_at.max(self.credit) + (record_count * source_count) as f64 / TABLE_COUNT;
        }
        has_allowance
    }
}
