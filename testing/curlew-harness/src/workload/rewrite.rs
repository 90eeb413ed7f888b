//! Schedules a bulk change that announces new routes for the table's rows, in key order.

use std::ops::Range;

use super::{BULK_OPERATOR, BUSIEST_REGION_OPERATOR_COUNT, OPERATOR_COUNT, get_operator_region};

const REQUEST_UPDATE_COUNT: usize = 2500;
const BULK_REQUEST_UPDATE_COUNT: usize = 10_000;

#[derive(Clone, Copy, Default, PartialEq, clap::Args)]
pub struct RewriteOptions {
    /// Updates of a bulk change. Fewer than --prefixes are spread evenly over the table, and more
    /// make several passes.
    #[arg(long, default_value_t = 0)]
    pub rewrite_count: u32,
    #[arg(long, default_value_t = 0)]
    pub rewrite_start_s: u32,
    /// Updates per second of the bulk change, which suspends all other requests. The default is
    /// one burst.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub rewrite_rate: Option<u32>,
    /// A region that submits no part of the bulk change.
    #[arg(long)]
    pub rewrite_excluded_region: Option<usize>,
    /// `BULK_OPERATOR` submits the whole change, and other requests continue.
    #[arg(skip)]
    pub has_bulk_operator: bool,
}

pub(super) struct RewriteRequest {
    pub time_us: u64,
    pub operator: u32,
    /// Indexes into the sorted table, all distinct.
    pub rows: Vec<usize>,
}

impl RewriteOptions {
    fn get_time_us(&self, update_index: usize) -> u64 {
        let get_offset_us = |rate| update_index as u64 * 1_000_000 / u64::from(rate);
        u64::from(self.rewrite_start_s) * 1_000_000 + self.rewrite_rate.map_or(0, get_offset_us)
    }

    /// Returns the period in which the trace has no other requests.
    pub(super) fn get_suspension_us(&self) -> Range<u64> {
        match self.has_bulk_operator {
            true => 0..0,
            false => self.get_time_us(0)..self.get_time_us(self.rewrite_count as usize),
        }
    }

    /// Returns the requests in order of time, for a table of `row_count` rows.
    pub(super) fn iter_requests(
        &self,
        row_count: usize,
        seed: u64,
    ) -> impl Iterator<Item = RewriteRequest> {
        let update_count = self.rewrite_count as usize;
        let pass_size = update_count.min(row_count);
        let (request_size, operators) = match self.has_bulk_operator {
            true => (BULK_REQUEST_UPDATE_COUNT, BULK_OPERATOR..OPERATOR_COUNT),
            false => (
                REQUEST_UPDATE_COUNT,
                BUSIEST_REGION_OPERATOR_COUNT..OPERATOR_COUNT,
            ),
        };
        let request_size = request_size.min(row_count);
        let operators = operators.filter(move |operator| {
            Some(get_operator_region(*operator, seed)) != self.rewrite_excluded_region
        });
        (0..update_count)
            .step_by(request_size)
            .zip(operators.cycle())
            .map(move |(start, operator)| RewriteRequest {
                time_us: self.get_time_us(start),
                operator,
                rows: (start..update_count.min(start + request_size))
                    .map(|index| index % pass_size * row_count / pass_size)
                    .collect(),
            })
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
            has_bulk_operator: false,
        };
        options.iter_requests(12_000, 0).collect()
    }

    #[test]
    fn spread_burst_over_table() {
        let requests = list_requests(6000, None);
        assert!(
            requests.iter().all(|request| request.time_us == 3_000_000
                && get_operator_region(request.operator, 0) != 1)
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
