//! The recent deltas, each encoded once for all subscribers (`journal/1300-a-log-of-encoded-deltas.md`).
//!
//! Each release adds a *step*. A lagging subscriber replays the steps, which costs only their sending.
//! A merge of steps saves bytes on a slow link, and is made only within a fixed share of a processor.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_rpc::proto::MAX_DELTA_RECORD_COUNT;
use curlew_types::{Change, Height};

use super::shared_delta::{DeltaHeader, SharedDelta};

/// Past either limit, the oldest steps are dropped.
const MAX_STEP_AGE: Duration = Duration::from_secs(60);
const MAX_STEP_BYTES: usize = 32 << 20;
/// A merge that no subscriber has read for this long is dropped, and so are the oldest past the limits.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_MERGE_BYTES: usize = 32 << 20;
const MAX_MERGE_COUNT: usize = 512;
/// A subscriber that lacks fewer steps replays them.
const MIN_MERGED_STEP_COUNT: usize = 8;
/// A follower decodes no larger delta.
const MAX_MERGED_DECODED_BYTES: usize = 32 << 20;
/// After a merge, the next waits this many times as long as it took.
const MERGE_PAUSE_FACTOR: u32 = 9;

struct Step {
    delta: Arc<SharedDelta>,
    created_at: Instant,
    /// `DeltaLog::added_record_count` before this step.
    record_offset: usize,
    /// Its part of `DeltaLog::step_bytes`.
    byte_count: usize,
}

pub(super) enum NextDelta {
    Shared(Arc<SharedDelta>),
    /// The caller merges these steps, and then calls [`DeltaLog::finish_merge`].
    Merge(Vec<Arc<SharedDelta>>),
}

pub(super) struct DeltaLog {
    /// The changes since the last step, and the height from which they lead to the newest view.
    pending: Option<(Height, Vec<Change>)>,
    /// Oldest first, without a gap.
    steps: VecDeque<Step>,
    added_record_count: usize,
    step_bytes: usize,
    /// Oldest first.
    merges: VecDeque<Arc<SharedDelta>>,
    /// `None` while a merge is running.
    next_merge_at: Option<Instant>,
}

impl DeltaLog {
    pub fn new(now: Instant) -> Self {
        Self {
            pending: None,
            steps: VecDeque::new(),
            added_record_count: 0,
            step_bytes: 0,
            merges: VecDeque::new(),
            next_merge_at: Some(now),
        }
    }

    /// `change` leads from `base` to a new view. `previous_height` is that of the view before it.
    pub fn add_change(&mut self, previous_height: Option<Height>, base: Height, change: Change) {
        if Some(base) > previous_height {
            (self.pending, self.steps, self.step_bytes) = (None, VecDeque::new(), 0);
        }
        let (_, changes) = self.pending.get_or_insert((base, Vec::new()));
        changes.push(change);
    }

    /// Adds a step with the changes since the previous one. They must lead to `height`.
    pub fn add_step(&mut self, height: Height, certificate: bytes::Bytes, now: Instant) {
        let Some((base, changes)) = self.pending.take() else {
            return;
        };
        let record_count = changes.iter().map(Change::get_record_count).sum();
        let header = DeltaHeader {
            base,
            height,
            certificate,
            record_count,
        };
        let delta = Arc::new(SharedDelta::new(header, changes));
        let byte_count = delta.get_memory_bytes();
        self.steps.push_back(Step {
            delta,
            created_at: now,
            record_offset: self.added_record_count,
            byte_count,
        });
        self.added_record_count += record_count;
        self.step_bytes += byte_count;
    }

    /// Updates the size of the step `delta`, which has been encoded.
    pub fn record_encoding(&mut self, delta: &SharedDelta) {
        let find_height = |step: &Step| step.delta.header.height;
        if let Ok(index) = (self.steps).binary_search_by_key(&delta.header.height, find_height) {
            let byte_count = delta.get_memory_bytes();
            self.step_bytes += byte_count;
            self.step_bytes -= std::mem::replace(&mut self.steps[index].byte_count, byte_count);
        }
    }

    /// Applies the limits, which one merge may exceed, and returns the size of what remains.
    pub fn evict_deltas(&mut self, now: Instant) -> usize {
        let newest_at = self.steps.back().map_or(now, |step| step.created_at);
        while let Some(oldest) = self.steps.front()
            && (self.step_bytes > MAX_STEP_BYTES || newest_at - oldest.created_at > MAX_STEP_AGE)
        {
            self.step_bytes -= oldest.byte_count;
            self.steps.pop_front();
        }
        (self.merges).retain(|merge| now - merge.get_read_time() < IDLE_TIMEOUT);
        let mut merge_bytes: usize = (self.merges.iter())
            .map(|merge| merge.get_memory_bytes())
            .sum();
        while self.merges.len() > MAX_MERGE_COUNT
            || self.merges.len() > 1 && merge_bytes > MAX_MERGE_BYTES
        {
            merge_bytes -= (self.merges.pop_front()).map_or(0, |merge| merge.get_memory_bytes());
        }
        self.step_bytes + merge_bytes
    }

    /// Returns the index of the step that advances the table at `height`.
    fn find_step(&self, height: Height) -> Option<usize> {
        let index = (self.steps).partition_point(|step| step.delta.header.height <= height);
        (self.steps.get(index)?.delta.header.base <= height).then_some(index)
    }

    /// Returns the records in the steps above `height`, or `None` if they are not all retained.
    pub fn count_records_since(&self, height: Height) -> Option<usize> {
        match self.find_step(height) {
            Some(index) => Some(self.added_record_count - self.steps[index].record_offset),
            None => (self.steps.back()?.delta.header.height <= height).then_some(0),
        }
    }

    /// Returns how the table at `height` advances, or `None` if the log has no step from it.
    pub fn select_delta(&mut self, height: Height, now: Instant) -> Option<NextDelta> {
        let index = self.find_step(height)?;
        let step = &self.steps[index];
        if self.steps.len() - index >= MIN_MERGED_STEP_COUNT {
            if let Some(merge) = self.find_merge(step) {
                return Some(NextDelta::Shared(merge));
            }
            if self.next_merge_at.is_some_and(|time| time <= now)
                && let steps @ [_, _, ..] = &self.list_mergeable_steps(index)[..]
            {
                self.next_merge_at = None;
                return Some(NextDelta::Merge(steps.to_vec()));
            }
        }
        (step.delta.header.record_count <= MAX_DELTA_RECORD_COUNT)
            .then(|| NextDelta::Shared(Arc::clone(&step.delta)))
    }

    /// Finds a merge that includes `step`, and at most as many records before it as from it on. Join
    /// is idempotent, so those are harmless.
    fn find_merge(&self, step: &Step) -> Option<Arc<SharedDelta>> {
        let is_useful = |merge: &&Arc<SharedDelta>| {
            let (merge, step_header) = (&merge.header, &step.delta.header);
            let needed_count = (self.count_records_since(merge.height))
                .map(|count| (self.added_record_count - count).saturating_sub(step.record_offset));
            merge.base <= step_header.base
                && merge.height > step_header.height
                && needed_count.is_some_and(|count| merge.record_count <= 2 * count)
        };
        let merges = self.merges.iter().filter(is_useful);
        merges.max_by_key(|merge| merge.header.height).cloned()
    }

    fn list_mergeable_steps(&self, index: usize) -> Vec<Arc<SharedDelta>> {
        let (mut byte_count, mut record_count) = (0, 0);
        let deltas = self.steps.range(index..).map(|step| &step.delta);
        let deltas = deltas.take_while(|delta| {
            byte_count += delta.get_decoded_bytes();
            record_count += delta.header.record_count;
            byte_count <= MAX_MERGED_DECODED_BYTES && record_count <= MAX_DELTA_RECORD_COUNT
        });
        deltas.cloned().collect()
    }

    pub fn finish_merge(&mut self, merge: Option<Arc<SharedDelta>>, start: Instant, now: Instant) {
        self.merges.extend(merge);
        self.next_merge_at = Some(now + (now - start) * MERGE_PAUSE_FACTOR);
    }
}

#[cfg(test)]
mod tests {
    use curlew_table::{Delta, Entry, Record};

    use super::*;

    fn build_height(sequence: u64) -> Height {
        Height::new(1, 0, sequence)
    }

    /// Adds the steps to the heights `sequences`, each with `record_count` records that compress well.
    fn add_steps(log: &mut DeltaLog, sequences: std::ops::Range<u64>, record_count: u32) {
        let entry = Entry {
            epoch: 1,
            version: 1,
            operator_id: 0,
            route: None,
        };
        let build_record = |index: u32| {
            let address = std::net::IpAddr::from(index.to_be_bytes());
            Record::Route(address.into(), entry.clone())
        };
        let delta = Arc::new(Delta::from_iter((0..record_count).map(build_record)));
        for sequence in sequences {
            let base = build_height(sequence - 1);
            log.add_change(Some(base), base, Change::Delta(delta.clone()));
            log.add_step(build_height(sequence), "certificate".into(), Instant::now());
        }
    }

    /// Returns the last height of the selected delta, and whether it has yet to be merged.
    fn select_sequence(log: &mut DeltaLog, sequence: u64, now: Instant) -> Option<(u64, bool)> {
        Some(match log.select_delta(build_height(sequence), now)? {
            NextDelta::Shared(delta) => (delta.header.height.sequence, false),
            NextDelta::Merge(steps) => (steps.last()?.header.height.sequence, true),
        })
    }

    #[test]
    fn replay_steps_during_merge_and_its_pause() {
        let start = Instant::now();
        let mut log = DeltaLog::new(start);
        add_steps(&mut log, 1..41, 10);
        assert_eq!(select_sequence(&mut log, 35, start), Some((36, false)));
        let Some(NextDelta::Merge(steps)) = log.select_delta(build_height(10), start) else {
            panic!("expected a merge");
        };
        assert_eq!(select_sequence(&mut log, 10, start), Some((11, false)));

        let end = start + Duration::from_millis(100);
        log.finish_merge(Some(SharedDelta::merge_deltas(&steps).into()), start, end);
        let selections = [9, 10, 25, 26].map(|sequence| select_sequence(&mut log, sequence, end));
        assert_eq!(
            selections.map(Option::unwrap).map(|(end, _)| end),
            [10, 40, 40, 27]
        );
        let later = start + Duration::from_secs(1);
        assert_eq!(select_sequence(&mut log, 9, later), Some((40, true)));
    }

    #[test]
    fn retain_more_steps_once_they_are_encoded() {
        let counts = [false, true].map(|is_encoded| {
            let mut log = DeltaLog::new(Instant::now());
            for sequence in 1..101 {
                add_steps(&mut log, sequence..sequence + 1, 40_000);
                if is_encoded {
                    let delta = log.steps.back().unwrap().delta.clone();
                    delta.encode_changes();
                    log.record_encoding(&delta);
                }
                assert!(log.evict_deltas(Instant::now()) <= MAX_STEP_BYTES);
            }
            log.count_records_since(build_height(0))
        });
        assert_eq!(counts, [None, Some(4_000_000)]);
    }

    #[test]
    fn offer_no_delta_across_gap() {
        let now = Instant::now();
        let mut log = DeltaLog::new(now);
        add_steps(&mut log, 1..3, 1);
        let change = Change::Requests(Vec::new());
        log.add_change(Some(build_height(2)), build_height(5), change);
        log.add_step(build_height(6), "certificate".into(), now);
        let selections = [1, 4, 5].map(|sequence| select_sequence(&mut log, sequence, now));
        assert_eq!(selections, [None, None, Some((6, false))]);
    }
}
