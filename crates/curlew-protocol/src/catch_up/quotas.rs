//! Limits the records that a server sends to each peer in the long run.
//!
//! A reader needs about one table from all its upstreams together, so each upstream grants it only a
//! share of that (`journal/125-serving-allowances.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::NodeIndex;

/// The quotas of one reader add up to this many tables, since a third of its upstreams may be faulty.
const TABLE_COUNT: f64 = 2.0;
/// An exhausted quota is full again after this long.
const REFILL_TIME: Duration = Duration::from_secs(120);
/// A smaller table counts as this size, so that a quota covers at least a chunk.
const MIN_TABLE_RECORD_COUNT: usize = 1 << 17;

#[derive(Default)]
pub(super) struct Quotas {
    /// The records that one reader may have needed so far. Grows with time and with each adoption.
    credit: f64,
    /// The records of a full transfer, or of all retained changes if those are more.
    capacity: f64,
    updated_at: Duration,
    /// The `credit` at which each peer's quota is full again.
    full_at: BTreeMap<NodeIndex, f64>,
}

impl Quotas {
    pub fn record_changes(&mut self, record_count: usize) {
        self.credit += record_count as f64;
    }

    pub fn advance_time(&mut self, table_record_count: usize, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.capacity = table_record_count.max(MIN_TABLE_RECORD_COUNT) as f64;
        self.credit += self.capacity * elapsed.div_duration_f64(REFILL_TIME);
    }

    /// Charges `peer`, which has `upstream_count` upstreams like this node, unless its quota is exhausted.
    pub fn try_charge(
        &mut self,
        peer: NodeIndex,
        record_count: usize,
        upstream_count: usize,
    ) -> bool {
        let full_at = self.full_at.entry(peer).or_default();
        let has_quota = *full_at < self.credit + self.capacity;
        if has_quota {
            *full_at =
                full_at.max(self.credit) + (record_count * upstream_count) as f64 / TABLE_COUNT;
        }
        has_quota
    }
}
