//! Builds a table from a snapshot and many later changes, and hashes each node once.
//!
//! Joining the changes one by one would hash the paths of all their records again and again. The
//! loader keeps them as sorted runs, and merges those with the snapshot in key order.

use std::cmp::{Ordering, Reverse};
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle, Scope};

use crate::encoding::{EncodedRecord, EncodedRecords, merge_records};
use crate::join::MAX_PASS_RECORD_COUNT;
use crate::{Delta, Result, Table};

/// Less work stays on the calling thread.
const MIN_THREAD_RECORD_COUNT: usize = 1 << 16;
/// Threads that sort runs, and later threads that decode the snapshot.
const HELPER_THREAD_COUNT: usize = 3;
/// The runs are joined once they have this many records more than twice the table. A record of a run
/// takes half the memory of one in a table.
const EXTRA_RUN_RECORD_COUNT: usize = 1 << 20;

#[derive(Default)]
pub struct TableLoader {
    table: Table,
    /// Encoded deltas that are not yet in `table`.
    snapshot_chunks: Vec<Vec<u8>>,
    snapshot_record_count: usize,
    runs: Vec<Arc<Delta>>,
    unfinished_runs: VecDeque<JoinHandle<Delta>>,
    run_record_count: usize,
}

impl TableLoader {
    /// Each of `chunks` is an encoded delta of at most `max_record_count` records. Loading is fastest
    /// if they are in key order. The other methods fail only if one of them cannot be decoded.
    pub fn from_snapshot(chunks: &[&[u8]], max_record_count: usize) -> Result<Self> {
        let mut loader = Self::default();
        for chunk in chunks {
            let record_count = Delta::read_record_count(chunk)? as u64;
            loader.snapshot_record_count +=
                crate::encoding::check_limit("record_count", record_count, max_record_count)?;
            loader.snapshot_chunks.push(chunk.to_vec());
        }
        Ok(loader)
    }

    pub fn add_delta(&mut self, delta: Arc<Delta>) -> Result<()> {
        let record_count = delta.len();
        self.runs.push(delta);
        self.count_run_records(record_count)
    }

    /// Adds the result of `build_delta`, which sorts about `record_count` records, perhaps on another thread.
    pub fn add_unsorted(
        &mut self,
        record_count: usize,
        build_delta: impl FnOnce() -> Delta + Send + 'static,
    ) -> Result<()> {
        if record_count < MIN_THREAD_RECORD_COUNT {
            return self.add_delta(Arc::new(build_delta()));
        }
        self.finish_runs(HELPER_THREAD_COUNT - 1);
        self.unfinished_runs.push_back(thread::spawn(build_delta));
        self.count_run_records(record_count)
    }

    /// Returns the join of everything so far. The caller may replace it.
    pub fn load_table(&mut self) -> Result<&mut Table> {
        self.finish_runs(0);
        let is_parallel =
            self.snapshot_record_count + self.run_record_count >= MIN_THREAD_RECORD_COUNT;
        let Self {
            mut table,
            snapshot_chunks,
            runs,
            ..
        } = std::mem::take(self);
        thread::scope(|scope| {
            let scope = is_parallel.then_some(scope);
            let chunks = decode_chunks(scope, &snapshot_chunks);
            for part in run_ahead(scope, merge_with_runs(chunks, &runs)) {
                table = table.join_delta(&part?);
            }
            Ok(())
        })?;
        self.table = table;
        Ok(&mut self.table)
    }

    fn count_run_records(&mut self, record_count: usize) -> Result<()> {
        self.run_record_count += record_count;
        let table_record_count = self.snapshot_record_count + self.table.get_record_count();
        if self.run_record_count > 2 * table_record_count + EXTRA_RUN_RECORD_COUNT {
            self.load_table()?;
        }
        Ok(())
    }

    fn finish_runs(&mut self, max_unfinished_count: usize) {
        let count = (self.unfinished_runs.len()).saturating_sub(max_unfinished_count);
        for thread in self.unfinished_runs.drain(..count) {
            let run = thread.join().expect("sorting does not panic");
            self.runs.push(Arc::new(run));
        }
    }
}

type Parts<'a> = Box<dyn Iterator<Item = Result<Delta>> + Send + 'a>;

/// With a `scope`, a new thread computes `parts` ahead of their consumer.
fn run_ahead<'a>(
    scope: Option<&'a Scope<'a, '_>>,
    mut parts: impl Iterator<Item = Result<Delta>> + Send + 'a,
) -> Parts<'a> {
    let Some(scope) = scope else {
        return Box::new(parts);
    };
    let (sender, receiver) = mpsc::sync_channel(4);
    scope.spawn(move || parts.all(|part| sender.send(part).is_ok()));
    Box::new(receiver.into_iter())
}

fn decode_chunks<'a>(
    scope: Option<&'a Scope<'a, '_>>,
    chunks: &'a [Vec<u8>],
) -> impl Iterator<Item = Result<Delta>> + Send {
    let mut decoders: [_; HELPER_THREAD_COUNT] = std::array::from_fn(|first_index| {
        let own_chunks = (chunks.iter().skip(first_index)).step_by(HELPER_THREAD_COUNT);
        // `from_snapshot` has checked the record counts.
        run_ahead(
            scope,
            own_chunks.map(|chunk| Delta::decode(chunk, usize::MAX)),
        )
    });
    (0..chunks.len()).map_while(move |index| decoders[index % HELPER_THREAD_COUNT].next())
}

/// Returns all records of `chunks` and `runs`, in parts of bounded size.
fn merge_with_runs(
    mut chunks: impl Iterator<Item = Result<Delta>> + Send,
    runs: &[Arc<Delta>],
) -> impl Iterator<Item = Result<Delta>> + Send {
    let mut run_records = MergedRuns::new(runs).peekable();
    let (mut chunk, mut offset) = (Delta::default(), 0);
    std::iter::from_fn(move || {
        while offset == chunk.iter_encoded().0.len() {
            (chunk, offset) = match chunks.next() {
                Some(Ok(next_chunk)) => (next_chunk, 0),
                Some(Err(error)) => return Some(Err(error)),
                None => {
                    let part = Delta::from_sorted(run_records.by_ref().take(MAX_PASS_RECORD_COUNT));
                    return (!part.is_empty()).then_some(Ok(part));
                }
            };
        }
        let mut rest = EncodedRecords(&chunk.iter_encoded().0[offset..]);
        let last = rest.clone().last()?;
        let take_record = || run_records.next_if(|record| record.compare_keys(last).is_le());
        let changes = Vec::from_iter(std::iter::from_fn(take_record).take(MAX_PASS_RECORD_COUNT));
        // After a full part, the chunk's later records wait for their own changes.
        let own_bytes = match changes.last() {
            Some(&last_change) if changes.len() == MAX_PASS_RECORD_COUNT => {
                rest.skip_below(last_change)
            }
            _ => rest.0,
        };
        offset += own_bytes.len();
        let records = merge_records(EncodedRecords(own_bytes), changes.into_iter());
        Some(Ok(Delta::from_sorted(records)))
    })
}

/// The next record of a run. The lowest key is least, and of one key the highest rank.
struct RunCursor<'a> {
    key_head: u64,
    record: EncodedRecord<'a>,
    rest: EncodedRecords<'a>,
}

impl<'a> RunCursor<'a> {
    fn new(mut rest: EncodedRecords<'a>) -> Option<Self> {
        let record = rest.next()?;
        Some(Self {
            key_head: record.get_key_head(),
            record,
            rest,
        })
    }
}

impl Ord for RunCursor<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key_head.cmp(&other.key_head).then_with(|| {
            (self.record.compare_keys(other.record))
                .then_with(|| other.record.get_value().cmp(self.record.get_value()))
        })
    }
}

impl PartialOrd for RunCursor<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for RunCursor<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for RunCursor<'_> {}

/// Yields the highest-ranked record of each key of the runs, in key order.
struct MergedRuns<'a>(BinaryHeap<Reverse<RunCursor<'a>>>);

impl<'a> MergedRuns<'a> {
    fn new(runs: &'a [Arc<Delta>]) -> Self {
        let cursors = (runs.iter()).filter_map(|run| RunCursor::new(run.iter_encoded()));
        Self(cursors.map(Reverse).collect())
    }
}

impl<'a> Iterator for MergedRuns<'a> {
    type Item = EncodedRecord<'a>;

    fn next(&mut self) -> Option<Self::Item> {
        let record = self.0.peek()?.0.record;
        while let Some(mut least) = self.0.peek_mut()
            && least.0.record.compare_keys(record).is_eq()
        {
            match RunCursor::new(least.0.rest.clone()) {
                Some(next) => least.0 = next,
                None => drop(PeekMut::pop(least)),
            }
        }
        Some(record)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
    use std::ops::Range;

    use super::*;
    use crate::{Entry, Prefix, Record};

    /// The IPv6 keys all have the same first 8 bytes.
    fn generate_delta(indexes: Range<u32>, record_count: usize) -> Delta {
        let generate_record = |_| {
            let index = rand::random_range(indexes.clone());
            let (address, length): (IpAddr, _) = match index % 8 {
                0 => (
                    Ipv6Addr::from_bits(1 << 125 | u128::from(index)).into(),
                    128,
                ),
                _ => (Ipv4Addr::from_bits(index << 8).into(), 24),
            };
            let entry = Entry {
                epoch: 1,
                version: rand::random_range(1..1000),
                operator_id: 0,
                route: None,
            };
            Record::Route(Prefix::new(address, length).unwrap(), entry)
        };
        (0..record_count).map(generate_record).collect()
    }

    fn encode_chunks(table: &Table, chunk_record_count: usize) -> Vec<Vec<u8>> {
        let empty = Table::default();
        let parts = table.iter_diff_parts(&empty, chunk_record_count);
        parts.map(|part| part.encode()).collect()
    }

    fn start_loader(chunks: &[Vec<u8>]) -> Result<TableLoader> {
        TableLoader::from_snapshot(&Vec::from_iter(chunks.iter().map(Vec::as_slice)), 1 << 16)
    }

    #[test]
    fn load_same_table_as_separate_joins() {
        // The records of the snapshot and of its chunks, then the number and the records of the runs.
        for (snapshot_count, chunk_record_count, run_count, run_record_count) in [
            (0, 1, 0, 0),
            (500, 7, 0, 0),
            (0, 1, 30, 40),
            (500, 7, 30, 40),
            (100_000, 4000, 5, 70_000),
            (2000, 1500, 20, 70_000),
        ] {
            let key_count = 100 + (snapshot_count + run_count * run_record_count) as u32 / 2;
            let snapshot = generate_delta(key_count / 8..key_count * 7 / 8, snapshot_count);
            let mut expected = Table::default().join_delta(&snapshot);
            let mut chunks = encode_chunks(&expected, chunk_record_count);
            if chunk_record_count == 7 && run_count > 0 {
                chunks.swap(3, 20);
            }
            let mut loader = start_loader(&chunks).unwrap();
            for index in 0..run_count {
                let run = generate_delta(0..key_count, run_record_count);
                expected = expected.join_delta(&run);
                match index % 3 {
                    0 => loader.add_delta(Arc::new(run)).unwrap(),
                    _ => loader.add_unsorted(run_record_count, || run).unwrap(),
                }
                assert!(loader.run_record_count <= 2 * key_count as usize + EXTRA_RUN_RECORD_COUNT);
            }
            assert_eq!(*loader.load_table().unwrap(), expected);
            assert_eq!(*loader.load_table().unwrap(), expected);
        }
    }

    #[test]
    fn report_undecodable_chunk() {
        for record_count in [1000, 200_000] {
            let table = Table::default().join_delta(&generate_delta(0..1 << 20, record_count));
            let mut chunks = encode_chunks(&table, record_count / 40);
            chunks[1].pop();
            assert!(start_loader(&chunks).unwrap().load_table().is_err());
            assert!(TableLoader::from_snapshot(&[&chunks[0]], 10).is_err());
        }
    }
}
