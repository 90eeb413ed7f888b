//! Chooses versions: max(clock in microseconds, highest version seen for the prefix + 1).

use curlew_table::{Prefix, Update};
use foldhash::{HashMap, HashSet, HashSetExt};

use super::RouteChange;
use crate::version_tag::round_up_version;

/// Most prefixes whose version is remembered. An update to a prefix beyond this bound may be
/// reported as superseded.
const MAX_TRACKED_PREFIX_COUNT: usize = 1 << 20;
/// Interval between removals of the versions that the clock has passed.
const PRUNE_INTERVAL_US: u64 = 10_000_000;

/// Stores only versions that are ahead of the clock, so it is empty while clocks agree.
#[derive(Default)]
pub struct VersionTracker {
    /// The wall clock, made strictly increasing from one request to the next.
    clock_us: u64,
    pruned_at_us: u64,
    versions_ahead: HashMap<Prefix, u64>,
}

impl VersionTracker {
    pub fn observe_version(&mut self, prefix: Prefix, version: u64, now_us: u64) {
        self.clock_us = self.clock_us.max(now_us);
        if version <= self.clock_us {
            return;
        }
        if self.versions_ahead.len() >= MAX_TRACKED_PREFIX_COUNT {
            // The newest observations matter most: a caller reads a prefix just before writing it.
            self.versions_ahead.clear();
        }
        let highest = self.versions_ahead.entry(prefix).or_default();
        *highest = version.max(*highest);
    }

    /// Returns the highest version of `prefix` that was ahead of the clock, or 0.
    pub fn get_version(&self, prefix: &Prefix) -> u64 {
        self.versions_ahead.get(prefix).copied().unwrap_or(0)
    }

    /// Forgets the versions that are ahead of the clock.
    pub fn clear_versions(&mut self) {
        self.versions_ahead.clear();
    }

    /// Of several `changes` to one prefix, the last gets the highest version.
    pub fn build_updates(&mut self, changes: &[RouteChange], now_us: u64) -> Vec<Update> {
        let build_update = |(prefix, route): &RouteChange| Update {
            prefix: *prefix,
            version: 0,
            route: route.clone(),
        };
        let mut updates: Vec<_> = changes.iter().map(build_update).collect();
        self.raise_versions(&mut updates, now_us);
        updates
    }

    /// Raises the version of each update to the clock, and above those seen for its prefix.
    pub fn raise_versions(&mut self, updates: &mut [Update], now_us: u64) {
        self.clock_us = round_up_version(now_us.max(self.clock_us + 1), None);
        let clock_us = self.clock_us;
        if clock_us - self.pruned_at_us > PRUNE_INTERVAL_US {
            self.versions_ahead
                .retain(|_, version| *version >= clock_us);
            self.pruned_at_us = clock_us;
        }
        let mut prefixes = HashSet::with_capacity(updates.len());
        for update in updates {
            let minimum = clock_us + u64::from(!prefixes.insert(update.prefix));
            let seen = self.get_version(&update.prefix);
            let minimum = update.version.max(minimum).max(seen.saturating_add(1));
            update.version = round_up_version(minimum, None);
            self.observe_version(update.prefix, update.version, now_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_versions(tracker: &mut VersionTracker, prefixes: &[&str], now_us: u64) -> Vec<u64> {
        let changes: Vec<_> = prefixes
            .iter()
            .map(|text| (text.parse().unwrap(), None))
            .collect();
        tracker
            .build_updates(&changes, now_us)
            .iter()
            .map(|update| update.version)
            .collect()
    }

    #[test]
    fn increase_versions_when_clock_steps_back() {
        let mut tracker = VersionTracker::default();
        assert_eq!(
            build_versions(&mut tracker, &["10.0.0.0/8"; 3], 500),
            [500, 501, 502]
        );
        assert_eq!(
            build_versions(&mut tracker, &["10.0.0.0/8", "::/0"], 100),
            [503, 501]
        );
    }

    #[test]
    fn confine_future_version_to_its_prefix() {
        let mut tracker = VersionTracker::default();
        tracker.observe_version("10.0.0.0/8".parse().unwrap(), 9_000, 100);
        tracker.observe_version("11.0.0.0/8".parse().unwrap(), u64::MAX, 100);
        let prefixes = ["10.0.0.0/8", "11.0.0.0/8", "12.0.0.0/8"];
        assert_eq!(
            build_versions(&mut tracker, &prefixes, 200),
            [9_001, u64::MAX, 200]
        );
        assert_eq!(
            build_versions(&mut tracker, &prefixes[..1], 20_000_000),
            [20_000_000]
        );
        assert_eq!(tracker.versions_ahead.len(), 1);
    }
}
