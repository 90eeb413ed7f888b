//! Warns before routes and tombstones reach `max_entry_count`. The alert rules have the same thresholds.

use curlew_rpc::proto::NodeStatus;
use curlew_types::ClusterFile;

/// What counts toward `max_entry_count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableUsage {
    entry_count: u64,
    route_count: u64,
    max_entry_count: u64,
}

impl TableUsage {
    pub fn from_status(status: &NodeStatus, file: &ClusterFile) -> Self {
        Self {
            entry_count: status.entry_count,
            route_count: status.route_count,
            max_entry_count: file.max_entry_count,
        }
    }

    /// Returns a sentence with the remedy, once tombstones take a quarter of the room that the
    /// routes leave, or the table is 90% full.
    pub fn describe_problem(&self) -> Option<String> {
        let Self {
            entry_count,
            route_count,
            max_entry_count,
        } = *self;
        let tombstone_count = entry_count.saturating_sub(route_count);
        let room = max_entry_count.saturating_sub(route_count);
        let collection = "Run `curlew admin collect-tombstones`.";
        let increase = "Run `curlew admin set-limit --max-entry-count N` with a higher N.";
        let (subject, remedy) = match (entry_count >= max_entry_count, tombstone_count > room / 4) {
            (true, true) => ("The table is full, so new prefixes are refused", collection),
            (true, false) => ("The table is full, so new prefixes are refused", increase),
            _ if room < max_entry_count.div_ceil(10) => ("The table is nearly full", increase),
            (false, true) => ("Tombstones are filling the table", collection),
            (false, false) => return None,
        };
        Some(format!(
            "{subject}: {route_count} routes and {tombstone_count} tombstones count toward \
             max_entry_count {max_entry_count}. {remedy}"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_remedy_long_before_table_is_full() {
        for (route_count, tombstone_count, expected) in [
            (600, 100, None),
            (600, 101, Some(("Tombstones are", "collect-tombstones"))),
            (600, 400, Some(("The table is full", "collect-tombstones"))),
            (901, 0, Some(("The table is nearly", "--max-entry-count"))),
            (1000, 0, Some(("The table is full", "--max-entry-count"))),
        ] {
            let usage = TableUsage {
                entry_count: route_count + tombstone_count,
                route_count,
                max_entry_count: 1000,
            };
            let problem = usage.describe_problem();
            assert_eq!(problem.is_some(), expected.is_some(), "{usage:?}");
            if let Some((problem, (subject, remedy))) = problem.zip(expected) {
                assert!(
                    problem.starts_with(subject) && problem.contains(remedy),
                    "{problem}"
                );
            }
        }
    }
}
