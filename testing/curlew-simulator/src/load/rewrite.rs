//! A client that rewrites the table, beside the other load.

use std::time::Duration;

use curlew_table::Update;

use super::LoadOptions;
use super::report::Sample;
use crate::build_update;

/// The client waits for receipts while this many updates lack one.
const MAX_RUNNING_UPDATE_COUNT: u32 = 320_000;
/// The rewrite makes several passes over this many prefixes, since each node holds its own table.
/// They outnumber the running updates, so no request is merely superseded.
const PREFIX_COUNT: u32 = 400_000;
/// Above the prefixes of the other operators.
const FIRST_PREFIX_INDEX: u32 = 0xd0_0000;

pub struct Rewrite {
    started_at: Duration,
    submitted_count: u32,
    running_count: u32,
}

impl Rewrite {
    pub fn new(now: Duration) -> Self {
        Self {
            started_at: now,
            submitted_count: 0,
            running_count: 0,
        }
    }

    /// Returns the updates of the next request, if it is due.
    pub fn poll_request(&mut self, options: &LoadOptions, now: Duration) -> Option<Vec<Update>> {
        let first = self.submitted_count;
        let due_at = self.started_at + Duration::from_secs(first.into()) / options.rewrite_rate;
        if first >= options.rewrite_count
            || now < due_at
            || self.running_count * options.rewrite_batch_size >= MAX_RUNNING_UPDATE_COUNT
        {
            return None;
        }
        self.running_count += 1;
        self.submitted_count += options.rewrite_batch_size;
        let version = now.as_micros() as u64;
        let build =
            |index| build_update(FIRST_PREFIX_INDEX + index % PREFIX_COUNT, version, Some(1));
        Some((first..self.submitted_count).map(build).collect())
    }

    pub fn finish_request(&mut self) {
        self.running_count -= 1;
    }
}

#[derive(Clone, Copy, Debug)]
pub struct RewriteReport {
    pub committed_count: usize,
    pub failed_count: usize,
    /// From the first request to the last receipt.
    pub duration: Duration,
}

impl RewriteReport {
    /// Returns `None` without `samples`.
    pub(super) fn new(samples: &[Sample], batch_size: usize) -> Option<Self> {
        let started_at = samples.first()?.started_at;
        let receipt_times =
            (samples.iter()).filter_map(|sample| Some(sample.started_at + sample.latency?));
        let receipt_count = receipt_times.clone().count();
        Some(Self {
            committed_count: receipt_count * batch_size,
            failed_count: (samples.len() - receipt_count) * batch_size,
            duration: receipt_times.max().unwrap_or(started_at) - started_at,
        })
    }

    pub fn compute_updates_per_s(&self) -> f64 {
        self.committed_count as f64 / self.duration.as_secs_f64().max(f64::EPSILON)
    }
}
