//! The routes of a CSV or JSON file, which states each prefix's route once.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use curlew_table::{Prefix, Route};

use super::{FileFormat, Omissions, RouteFile, check_prefix_count};

#[derive(Default)]
pub(super) struct RouteList {
    /// Each route with the position of its first row.
    routes: BTreeMap<Prefix, (Route, u64)>,
    row_count: u64,
}

impl RouteList {
    /// Refuses a second, different route: either row could be the primary, a backup or obsolete.
    /// An error names the earlier row by `unit` and `position`, such as line 7.
    pub fn add_route(
        &mut self,
        prefix: Prefix,
        route: Route,
        unit: &str,
        position: u64,
    ) -> Result<()> {
        route.check_next_hops()?;
        self.row_count += 1;
        let (first_route, first_position) =
            (self.routes.entry(prefix)).or_insert_with(|| (route.clone(), position));
        ensure!(
            *first_route == route,
            "duplicate prefix {prefix} has other next hops or another metric in {unit} \
             {first_position}: list it once, with its primary next hop before its backups"
        );
        check_prefix_count(self.routes.len())
    }

    pub fn into_route_file(self, format: FileFormat, omissions: Omissions) -> RouteFile {
        let routes = self.routes.into_iter();
        RouteFile {
            routes: routes
                .map(|(prefix, (route, _))| (prefix, Some(route)))
                .collect(),
            skipped_prefixes: Vec::new(),
            format,
            row_count: self.row_count,
            skipped_count: 0,
            warnings: Vec::new(),
            omissions,
        }
    }
}
