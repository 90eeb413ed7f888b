//! The routes of a CSV or JSON file, which states each prefix's route once.

use anyhow::{Result, bail};
use curlew_table::{Prefix, Route};

use super::{FileFormat, MAX_PREFIX_COUNT, Omissions, RouteFile, check_prefix_count};

/// Fewer rows are sorted only at the end.
const MIN_SORTED_ROW_COUNT: usize = 1 << 16;

struct Row {
    prefix: Prefix,
    route: Route,
    position: u64,
}

pub(super) struct RouteList {
    /// What a position counts, such as `line`.
    unit: &'static str,
    rows: Vec<Row>,
    /// At this length the duplicates leave `rows`, so memory follows the distinct prefixes.
    max_length: usize,
    row_count: u64,
}

impl RouteList {
    pub fn new(unit: &'static str) -> Self {
        Self {
            unit,
            rows: Vec::new(),
            max_length: MIN_SORTED_ROW_COUNT,
            row_count: 0,
        }
    }

    /// An error may concern an earlier row, and names its position.
    pub fn add_route(&mut self, prefix: Prefix, route: Route, position: u64) -> Result<()> {
        self.row_count += 1;
        self.rows.push(Row {
            prefix,
            route,
            position,
        });
        if self.rows.len() >= self.max_length {
            self.remove_duplicates()?;
            self.max_length =
                (2 * self.rows.len()).clamp(MIN_SORTED_ROW_COUNT, MAX_PREFIX_COUNT / 8 * 9);
        }
        Ok(())
    }

    /// Refuses a second, different route: either row could be the primary, a backup or obsolete.
    fn remove_duplicates(&mut self) -> Result<()> {
        let mut conflict = None;
        self.rows.sort_by_key(|row| row.prefix);
        self.rows.dedup_by(|later, first| {
            let is_duplicate = later.prefix == first.prefix;
            if is_duplicate && later.route != first.route {
                let rows = (later.position, first.position, first.prefix);
                conflict = Some(conflict.map_or(rows, |earliest| rows.min(earliest)));
            }
            is_duplicate
        });
        if let Some((position, first_position, prefix)) = conflict {
            let unit = self.unit;
            bail!(
                "{unit} {position}: duplicate prefix {prefix} has other next hops or another metric in \
                 {unit} {first_position}: list it once, with its primary next hop before its backups"
            );
        }
        check_prefix_count(self.rows.len())
    }

    pub fn into_route_file(
        mut self,
        format: FileFormat,
        omissions: Omissions,
    ) -> Result<RouteFile> {
        self.remove_duplicates()?;
        let rows = self.rows.into_iter();
        let mut routes = Vec::from_iter(rows.map(|row| (row.prefix, Some(row.route))));
        routes.shrink_to_fit();
        Ok(RouteFile {
            routes,
            skipped_prefixes: Vec::new(),
            format,
            row_count: self.row_count,
            skipped_count: 0,
            warnings: Vec::new(),
            omissions,
        })
    }
}
