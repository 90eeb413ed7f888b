//! One pass over the key space, which fetches what a table lacks as chunks.
//!
//! The chunks of one range are fetched in sequence, and several ranges in parallel. The caller sends
//! each query, verifies the reply against a root that it trusts, and joins the records.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{KeyRange, Table};

/// The chunks that a range should need at most, if all its records differ.
pub const RANGE_CHUNK_COUNT: usize = 4;
const MIN_WINDOW: usize = 2;
/// A slower chunk shrinks the window by one, and a faster chunk grows it.
const TARGET_LATENCY: Duration = Duration::from_millis(750);

/// The keys that remain of one range.
#[derive(Clone)]
pub struct ChunkRequest {
    /// Builds the query, and verifies its reply.
    pub base: Table,
    pub range: KeyRange,
    /// The chunks that the range has had so far.
    pub chunk_count: usize,
}

pub struct TableSync {
    waiting: VecDeque<ChunkRequest>,
    open_count: usize,
    /// The limit on chunks that are in flight or not yet joined. It shrinks on a slow link, where
    /// chunks in parallel would all finish late.
    window: usize,
    max_window: usize,
    range_count: usize,
    /// Counts [`RANGE_CHUNK_COUNT`] for a complete range.
    covered_chunk_count: usize,
}

impl TableSync {
    /// Every query describes `base`, so readers with equal tables send equal queries. `ranges` must
    /// partition the key space.
    pub fn new(
        base: &Table,
        ranges: &[KeyRange],
        initial_window: usize,
        max_window: usize,
    ) -> Self {
        let build_request = |&range| ChunkRequest {
            base: base.clone(),
            range,
            chunk_count: 0,
        };
        Self {
            waiting: ranges.iter().map(build_request).collect(),
            open_count: 0,
            window: initial_window,
            max_window,
            range_count: ranges.len(),
            covered_chunk_count: 0,
        }
    }

    /// Returns a request that is due, which the caller repeats until it has a verified reply.
    pub fn poll_request(&mut self, unjoined_count: usize) -> Option<ChunkRequest> {
        let has_room = self.open_count + unjoined_count < self.window;
        let request = self.waiting.pop_front_if(|_| has_room)?;
        self.open_count += 1;
        Some(request)
    }

    /// `remainder` is that of the verified reply to `request`.
    pub fn finish_request(
        &mut self,
        mut request: ChunkRequest,
        remainder: Option<KeyRange>,
        latency: Duration,
    ) {
        let change = if latency > TARGET_LATENCY { -1 } else { 1 };
        self.window =
            (self.window.saturating_add_signed(change)).clamp(MIN_WINDOW, self.max_window);
        self.open_count -= 1;
        let missing_count = RANGE_CHUNK_COUNT.saturating_sub(request.chunk_count).max(1);
        let Some(range) = remainder else {
            return self.covered_chunk_count += missing_count;
        };
        self.covered_chunk_count += usize::from(missing_count > 1);
        (request.range, request.chunk_count) = (range, request.chunk_count + 1);
        self.waiting.push_back(request);
    }

    pub fn is_complete(&self) -> bool {
        self.open_count == 0 && self.waiting.is_empty()
    }

    /// Estimates the covered part of the key space, from 0 to 1.
    pub fn get_fraction(&self) -> f64 {
        self.covered_chunk_count as f64 / (self.range_count * RANGE_CHUNK_COUNT) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Entry, Prefix, Record};

    /// Answers all open requests in each round, and returns their counts.
    fn run_rounds(latency: Duration) -> Vec<usize> {
        let expected = Table::from_iter((0..120_000u32).map(|index| {
            let entry = Entry {
                epoch: 1,
                version: 1,
                operator_id: 0,
                route: None,
            };
            Record::Route(
                Prefix::new((index << 8).to_be_bytes().into(), 24).unwrap(),
                entry,
            )
        }));
        let (mut table, mut request_counts) = (Table::default(), Vec::new());
        let mut sync = TableSync::new(&table, &expected.split_key_space(8), 3, 7);
        while !sync.is_complete() {
            assert!(sync.get_fraction() < 1.0 && sync.poll_request(7).is_none());
            let requests = Vec::from_iter(std::iter::from_fn(|| sync.poll_request(0)));
            request_counts.push(requests.len());
            for request in requests {
                let query = request.base.build_chunk_query(request.range, 0);
                let chunk = (request.base)
                    .verify_chunk(&query, &expected.build_chunk(&query), &expected.get_root())
                    .unwrap();
                table = table.join_delta(&chunk.delta);
                sync.finish_request(request, chunk.remainder, latency);
            }
        }
        assert_eq!(
            (table.get_root(), sync.get_fraction()),
            (expected.get_root(), 1.0)
        );
        request_counts
    }

    #[test]
    fn adapt_window_to_latency() {
        assert_eq!(run_rounds(TARGET_LATENCY), [3, 6, 7]);
        assert_eq!(run_rounds(2 * TARGET_LATENCY), [3, 2, 2, 2, 2, 2, 2, 1]);
    }
}
