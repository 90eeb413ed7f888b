//! The routes of a CSV or JSON file, which states each prefix's route once per origin.

use anyhow::{Result, bail, ensure};
use curlew_table::{Prefix, Route};
use indexmap::IndexSet;

use super::{FileFormat, MAX_PREFIX_COUNT, Omissions, RouteFile, check_prefix_count, quote_value};

/// Fewer rows are sorted only at the end.
const MIN_SORTED_ROW_COUNT: usize = 1 << 16;

/// More than a cluster can have.
const MAX_ORIGIN_COUNT: usize = 2048;

struct Row {
    /// Into [`RouteList::origins`], or 0 in a file without origins.
    origin_index: u16,
    prefix: Prefix,
    route: Route,
    position: u64,
}

pub(super) struct RouteList {
    /// What a position counts, such as `line`.
    unit: &'static str,
    rows: Vec<Row>,
    origins: IndexSet<String>,
    /// At this length the duplicates leave `rows`, so memory follows the distinct prefixes.
    max_length: usize,
    row_count: u64,
}

impl RouteList {
    pub fn new(unit: &'static str) -> Self {
        Self {
            unit,
            rows: Vec::new(),
            origins: IndexSet::new(),
            max_length: MIN_SORTED_ROW_COUNT,
            row_count: 0,
        }
    }

    /// `origin` is empty for a row without one.
    fn find_origin_index(&mut self, origin: &str, position: u64) -> Result<u16> {
        let unit = self.unit;
        ensure!(
            self.row_count == 0 || origin.is_empty() == self.origins.is_empty(),
            "{unit} {position}: origin is {}, expected an origin either in every row or in none",
            quote_value(origin)
        );
        if origin.is_empty() {
            return Ok(0);
        }
        let index = (self.origins.get_index_of(origin))
            .unwrap_or_else(|| self.origins.insert_full(origin.into()).0);
        ensure!(
            index < MAX_ORIGIN_COUNT && origin.len() <= super::MAX_QUOTED_CHARACTERS,
            "{unit} {position}: origin is {}, expected one of at most {MAX_ORIGIN_COUNT} short names",
            quote_value(origin)
        );
        Ok(index as u16)
    }

    /// An error may concern an earlier row, and names its position.
    pub fn add_route(
        &mut self,
        prefix: Prefix,
        route: Route,
        origin: &str,
        position: u64,
    ) -> Result<()> {
        let origin_index = self.find_origin_index(origin, position)?;
        self.row_count += 1;
        self.rows.push(Row {
            origin_index,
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
        self.rows.sort_by_key(|row| (row.origin_index, row.prefix));
        self.rows.dedup_by(|later, first| {
            let is_duplicate =
                (later.origin_index, later.prefix) == (first.origin_index, first.prefix);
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
        let mut origins = Vec::from_iter(self.origins.into_iter().map(|name| (name, Vec::new())));
        if !origins.is_empty() {
            for row in self.rows.drain(..) {
                (origins[usize::from(row.origin_index)].1).push((row.prefix, Some(row.route)));
            }
        }
        let rows = self.rows.into_iter();
        let mut routes = Vec::from_iter(rows.map(|row| (row.prefix, Some(row.route))));
        routes.shrink_to_fit();
        Ok(RouteFile {
            routes,
            origins,
            skipped_prefixes: Vec::new(),
            format,
            row_count: self.row_count,
            skipped_count: 0,
            warnings: Vec::new(),
            omissions,
        })
    }
}
