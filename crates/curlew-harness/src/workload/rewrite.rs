//! Schedules a bulk change that announces new routes for the table's rows, in key order.

use std::ops::Range;

use super::{OPERATOR_COUNT, REGION_COUNT};

const REQUEST_UPDATE_COUNT: usize = 2500;

#[derive(clap::Args)]
pub(super) struct RewriteOptions {
    /// Updates of a bulk change. Fewer than --prefixes are spread evenly over the table, and more
    /// make several passes.
    #[arg(long, default_value_t = 0)]
    rewrite_count: u32,
    #[arg(long, default_value_t = 0)]
    rewrite_start_s: u32,
    /// Updates per second of the bulk change, which suspends all other requests. The default is
    /// one burst.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rewrite_rate: Option<u32>,
    /// A region that submits no part of the bulk change.
    #[arg(long)]
    rewrite_excluded_region: Option<usize>,
}

pub(super) struct RewriteRequest {
    pub time_us: u64,
    pub region: usize,
    pub operator: u32,
    /// Indexes into the sorted table, all distinct.
    pub rows: Vec<usize>,
}

impl RewriteOptions {
    fn get_time_us(&self, update_index: usize) -> u64 {
        let get_offset_us = |rate| update_index as u64 * 1_000_000 / u64::from(rate);
        u64::from(self.rewrite_start_s) * 1_000_000 + self.rewrite_rate.map_or(0, get_offset_us)
    }

    pub fn get_period_us(&self) -> Range<u64> {
        self.get_time_us(0)..self.get_time_us(self.rewrite_count as usize)
    }

    /// Returns the requests in order of time, for a table of `row_count` rows.
    pub fn iter_requests(&self, row_count: usize) -> impl Iterator<Item = RewriteRequest> {
        let update_count = self.rewrite_count as usize;
        let pass_size = update_count.min(row_count);
        let request_size = REQUEST_UPDATE_COUNT.min(row_count);
        let regions =
            (0..REGION_COUNT).filter(|region| Some(*region) != self.rewrite_excluded_region);
        let authors = regions.cycle().zip((0..OPERATOR_COUNT).cycle());
        (0..update_count).step_by(request_size).zip(authors).map(
            move |(start, (region, operator))| RewriteRequest {
                time_us: self.get_time_us(start),
                region,
                operator,
                rows: (start..update_count.min(start + request_size))
                    .map(|index| index % pass_size * row_count / pass_size)
                    .collect(),
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_requests(rewrite_count: u32, rewrite_rate: Option<u32>) -> Vec<RewriteRequest> {
        let options = RewriteOptions {
            rewrite_count,
            rewrite_start_s: 3,
            rewrite_rate,
            rewrite_excluded_region: Some(1),
        };
        options.iter_requests(12_000).collect()
    }

    #[test]
    fn spread_burst_over_table() {
        let requests = list_requests(6000, None);
        assert!(
            requests
                .iter()
                .all(|request| request.time_us == 3_000_000 && request.region != 1)
        );
        let rows = requests.into_iter().flat_map(|request| request.rows);
        assert!(rows.eq((0..12_000).step_by(2)));
    }

    #[test]
    fn rewrite_every_row_in_each_pass() {
        let requests = list_requests(24_000, Some(2500));
        assert_eq!(requests[9].time_us, 12_000_000);
        let rows = requests.into_iter().flat_map(|request| request.rows);
        assert!(rows.eq((0..12_000).chain(0..12_000)));
    }
}
