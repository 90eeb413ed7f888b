//! The rules that give each change its epoch and version (`docs/write-order.md`). No I/O.

use std::collections::hash_map::Entry::Occupied;
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use curlew_table::{Entry, Prefix, Update};
use tokio::time::Instant;

use super::change::{PlannedChange, VersionPolicy};
use super::successor::{advance_successor, compute_successor, is_successor_issued_between};
use crate::SUBMIT_TIMEOUT;
use crate::client::versions::VersionTracker;
use crate::clock::{Clock, MAX_CLOCK_AGE};
use crate::version_tag::{VersionTag, round_up_version};

/// A change needs evidence of the epoch from at most this long before it was issued.
const MAX_EPOCH_AGE: Duration = Duration::from_secs(1);
/// An epoch that is learned within this time after a change was issued counts as its epoch, unless
/// it is known to have begun later.
const MAX_EPOCH_DELAY: Duration = Duration::from_millis(1500);
/// The version of a request that was just recorded may be this far ahead of another writer's clock.
const MAX_RECORD_LEAD: Duration = Duration::from_millis(100);
/// A version that is further ahead of the clock says nothing about the time of its write.
const MAX_VERSION_LEAD: Duration = Duration::from_secs(1);
/// Changes within this period get the same version, which a request stores only once.
const TIME_RESOLUTION: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rank {
    pub epoch: u64,
    pub version: u64,
    /// Identifies the change within its writer.
    change_id: u64,
}

pub struct RankAssigner {
    clock: Clock,
    /// The wall clock when `clock` was read. A difference from it shows a step or a suspension.
    local_clock: Clock,
    /// Oldest first. Not empty.
    epochs: Vec<KnownEpoch>,
    epoch_starts: Vec<(u64, Instant)>,
    /// The newest of `epochs` was current at this time or later.
    epoch_confirmed_at: Instant,
    /// The latest issue that `versions` has seen.
    newest_issued_at: Option<Instant>,
    versions: VersionTracker,
    /// The newest change of each prefix, until its write is dropped.
    newest_change_ids: foldhash::HashMap<Prefix, u64>,
    /// The first change of each write that has not been dropped.
    first_change_ids: BTreeSet<u64>,
    change_count: u64,
}

struct KnownEpoch {
    epoch: u64,
    /// A change that was issued earlier may precede the epoch.
    min_issued_at: Instant,
}

/// The result of asking the nodes for the epoch and the time.
pub struct Synchronization {
    pub started_at: Instant,
    pub epoch: u64,
    pub clock: Clock,
    /// The wall clock at the end.
    pub local_clock: Clock,
}

impl RankAssigner {
    /// `initial_epoch` was known before any change was issued.
    pub fn new(initial_epoch: u64, first: &Synchronization) -> Self {
        // The first answer also takes a handshake and the cluster files.
        let min_issued_at = first.local_clock.instant - SUBMIT_TIMEOUT;
        let build_epoch = |epoch| KnownEpoch {
            epoch,
            min_issued_at,
        };
        Self {
            clock: first.clock,
            local_clock: first.local_clock,
            epochs: [initial_epoch, first.epoch].map(build_epoch).into(),
            epoch_starts: Vec::new(),
            newest_issued_at: None,
            epoch_confirmed_at: first.started_at,
            versions: VersionTracker::default(),
            newest_change_ids: Default::default(),
            first_change_ids: BTreeSet::new(),
            change_count: 0,
        }
    }

    pub fn get_clock(&self) -> Clock {
        self.clock
    }

    /// Whether the epoch and the time of `issued_at` are known without asking the nodes.
    pub fn is_synchronized(&self, issued_at: Instant, local_clock: &Clock) -> bool {
        let max_clock_age = (self.clock.compared_at).map_or(MAX_EPOCH_AGE, |_| MAX_CLOCK_AGE);
        issued_at <= self.epoch_confirmed_at + MAX_EPOCH_AGE
            && issued_at <= self.local_clock.instant + max_clock_age
            && !self.has_clock_stepped(local_clock)
    }

    pub fn has_clock_stepped(&self, local_clock: &Clock) -> bool {
        !self.local_clock.agrees_with(local_clock)
    }

    pub fn handle_synchronization(&mut self, result: &Synchronization) {
        (self.clock, self.local_clock) = (result.clock, result.local_clock);
        self.confirm_epoch(result.epoch, result.started_at, result.local_clock.instant);
    }

    /// Records the answer to a call that began at `asked_at`.
    pub fn confirm_epoch(&mut self, epoch: u64, asked_at: Instant, now: Instant) {
        self.observe_epoch(epoch, now);
        self.epoch_confirmed_at = self.epoch_confirmed_at.max(asked_at);
    }

    /// Records that `epoch` has begun.
    pub fn observe_epoch(&mut self, epoch: u64, now: Instant) {
        if self.epochs.iter().all(|known| known.epoch < epoch) {
            self.epochs.push(KnownEpoch {
                epoch,
                min_issued_at: self.epoch_confirmed_at.max(now - MAX_EPOCH_DELAY),
            });
            // Rank starts with the epoch, so any version outranks those of an earlier one.
            self.versions.clear_versions();
        }
    }

    pub fn set_epoch_starts(&mut self, epoch_starts: Vec<(u64, Instant)>) {
        self.epoch_starts = epoch_starts;
    }

    /// Makes later changes outrank `entry` if its version is ahead of the clock. Any other version
    /// is a time, and that orders it.
    pub fn observe_entry(&mut self, prefix: Prefix, entry: &Entry, now: Instant) {
        if entry.version > self.clock.get_time_us(now + MAX_RECORD_LEAD)
            && entry.epoch >= self.get_epoch(now)
        {
            self.versions.observe_version(prefix, entry.version, 0);
        }
    }

    /// Whether `entry`, of a request that was recorded by `now`, was issued after `issued_at`.
    pub fn is_later_record(&self, entry: &Entry, issued_at: Instant, now: Instant) -> bool {
        self.is_issued_between(entry, issued_at, now + MAX_RECORD_LEAD)
    }

    fn is_issued_between(&self, entry: &Entry, start: Instant, end: Instant) -> bool {
        let [start_us, end_us] = [start, end].map(|time| self.clock.get_time_us(time));
        if entry.version <= end_us {
            return start_us < entry.version;
        }
        VersionTag::from_entry(entry).is_none()
            && is_successor_issued_between(entry.version, start_us, end_us)
    }

    /// Ranks `changes`. `undecided` holds the highest update of earlier writes for each prefix.
    pub fn assign_ranks(
        &mut self,
        changes: &[PlannedChange],
        policy: VersionPolicy,
        undecided: &HashMap<Prefix, Entry>,
    ) -> Vec<Rank> {
        let mut ranks = Vec::with_capacity(changes.len());
        while let remaining @ [PlannedChange { issued_at, .. }, ..] = &changes[ranks.len()..] {
            let period = *issued_at..*issued_at + TIME_RESOLUTION;
            let end = (remaining.iter()).position(|change| !period.contains(&change.issued_at));
            let (changes, issued_at) = (&remaining[..end.unwrap_or(remaining.len())], *issued_at);
            let time_us = self.clock.get_time_us(issued_at);
            let rank_change = |change: &PlannedChange| {
                let undecided = undecided.get(&change.prefix);
                let (epoch, version) = match policy {
                    VersionPolicy::Timestamp => self.compute_minimum_rank(change, undecided),
                    VersionPolicy::Lowest { epoch } => {
                        self.compute_derived_rank(change, epoch, undecided)
                    }
                };
                let update = Update {
                    prefix: change.prefix,
                    version,
                    route: None,
                };
                (epoch, update)
            };
            let (epochs, mut updates): (Vec<_>, Vec<_>) = changes.iter().map(rank_change).unzip();
            let is_overtaken =
                policy == VersionPolicy::Timestamp && Some(issued_at) < self.newest_issued_at;
            if is_overtaken {
                // `versions` would raise these changes above those that were issued after them.
                VersionTracker::default().raise_versions(&mut updates, time_us);
            } else if policy == VersionPolicy::Timestamp {
                self.newest_issued_at = Some(issued_at);
                let max_time_us = self.clock.get_time_us(issued_at + MAX_VERSION_LEAD);
                for update in &mut updates {
                    let previous = self.versions.get_version(&update.prefix);
                    if previous > max_time_us {
                        update.version = update.version.max(advance_successor(previous, time_us));
                    }
                }
                self.versions.raise_versions(&mut updates, time_us);
            }
            for (epoch, update) in epochs.into_iter().zip(updates) {
                self.change_count += 1;
                if !(is_overtaken && self.newest_change_ids.contains_key(&update.prefix)) {
                    (self.newest_change_ids).insert(update.prefix, self.change_count);
                }
                ranks.push(Rank {
                    epoch,
                    version: update.version,
                    change_id: self.change_count,
                });
            }
        }
        (self.first_change_ids).extend(ranks.first().map(|rank| rank.change_id));
        ranks
    }

    /// Returns the epoch of an ordinary change, and the version that outranks the earlier writes.
    fn compute_minimum_rank(
        &self,
        change: &PlannedChange,
        undecided: Option<&Entry>,
    ) -> (u64, u64) {
        let epoch = self.get_epoch(change.issued_at);
        let (epoch, above_current) = match &change.current {
            // Any version of a later epoch would outrank that later write.
            Some(entry) if self.is_issued_between(entry, change.issued_at, change.read_at) => {
                return (epoch.min(entry.epoch), 0);
            }
            Some(entry) if entry.epoch >= epoch => {
                let issued_us = self.clock.get_time_us(change.issued_at);
                (entry.epoch, compute_successor(entry.version, issued_us))
            }
            _ => (epoch, 0),
        };
        let above_undecided = (undecided.filter(|entry| entry.epoch >= epoch))
            .map_or(0, |entry| entry.version.saturating_add(1));
        (epoch, above_current.max(above_undecided))
    }

    /// Returns the epoch and version of a change that derives from `current`, in a view of `epoch`.
    fn compute_derived_rank(
        &self,
        change: &PlannedChange,
        epoch: u64,
        undecided: Option<&Entry>,
    ) -> (u64, u64) {
        let epoch = (change.current.iter()).fold(epoch, |epoch, entry| epoch.max(entry.epoch));
        // A gateway's change replaces its own undecided ones. It has seen no other.
        let undecided = undecided.filter(|entry| {
            change.is_imported() && VersionTag::from_entry(entry) == Some(VersionTag::Imported)
        });
        // A time orders writes in the next epoch too. Any other version ends with its epoch.
        let max_time_us = self.clock.get_time_us(change.read_at + MAX_VERSION_LEAD);
        let base = (change.current.iter().chain(undecided))
            .filter(|entry| entry.epoch >= epoch || entry.version <= max_time_us)
            .max_by_key(|entry| entry.version);
        (epoch, change.compute_derived_version(base))
    }

    /// Returns a higher rank for a command's change if its receipt, of `receipt_epoch`, shows that
    /// an earlier write outranks it or still could.
    pub fn correct_rank(
        &mut self,
        change: &PlannedChange,
        policy: VersionPolicy,
        rank: Rank,
        receipt_epoch: u64,
        superseding: Option<&Entry>,
        now: Instant,
    ) -> Option<Rank> {
        if self.newest_change_ids.get(&change.prefix) != Some(&rank.change_id) {
            return None;
        }
        let [issued_us, now_us] = [change.issued_at, now].map(|time| self.clock.get_time_us(time));
        if policy != VersionPolicy::Timestamp {
            let is_outdated = !change.is_imported()
                && rank.epoch < receipt_epoch
                && rank.version <= now_us
                && superseding.is_none_or(|entry| entry.version < rank.version);
            return is_outdated.then_some(Rank {
                epoch: receipt_epoch,
                ..rank
            });
        }
        let mut version = if rank.version > now_us {
            issued_us
        } else {
            rank.version
        };
        let latest_us = (change.latest_issued_at).map_or(0, |time| self.clock.get_time_us(time));
        match superseding {
            None if rank.version < latest_us => version = latest_us,
            None if rank.epoch < receipt_epoch => {}
            Some(entry) if entry.version < version => {}
            // Only the earlier epoch of another change in the request has kept it below that entry.
            Some(entry)
                if change.current.as_ref() == Some(entry) && entry.version < rank.version =>
            {
                version = rank.version;
            }
            Some(entry) if self.is_issued_between(entry, change.issued_at, now) => return None,
            Some(_) if change.latest_issued_at.is_some() => return None,
            // Its time is unknown. Unless this change has waited, it cannot be a later command's.
            Some(entry)
                if entry.version > now_us && now <= change.get_ready_at() + SUBMIT_TIMEOUT =>
            {
                if entry.epoch == receipt_epoch {
                    version = compute_successor(entry.version, issued_us);
                    (version > entry.version).then_some(())?;
                }
            }
            _ => return None,
        }
        let version = round_up_version(version, None);
        self.versions.observe_version(change.prefix, version, 0);
        Some(Rank {
            epoch: receipt_epoch,
            version,
            ..rank
        })
    }

    /// Moves `rank` to `minimum_epoch` if it has expired although `change` was issued in that epoch
    /// or later.
    pub fn renew_rank(
        &self,
        change: &PlannedChange,
        rank: &mut Rank,
        minimum_epoch: u64,
        now: Instant,
    ) -> bool {
        let is_renewed = rank.epoch < minimum_epoch
            && rank.version <= self.clock.get_time_us(now)
            && (self.epoch_starts.iter())
                .any(|(epoch, start)| *epoch == minimum_epoch && *start <= change.issued_at);
        if is_renewed {
            rank.epoch = minimum_epoch;
        }
        is_renewed
    }

    /// Forgets the `changes` of a write that will not be submitted again.
    pub fn release_ranks(&mut self, changes: &[PlannedChange], ranks: &[Rank]) {
        for (change, rank) in changes.iter().zip(ranks) {
            if let Occupied(newest) = self.newest_change_ids.entry(change.prefix)
                && *newest.get() == rank.change_id
            {
                newest.remove();
            }
        }
        if let Some(first) = ranks.first() {
            self.first_change_ids.remove(&first.change_id);
        }
    }

    /// Whether a write that was ranked before the one with `first_rank` is unfinished.
    pub fn has_earlier_write(&self, first_rank: Rank) -> bool {
        self.first_change_ids.first() != Some(&first_rank.change_id)
    }

    fn get_epoch(&self, issued_at: Instant) -> u64 {
        let mut epochs = self.epochs.iter();
        let newest = epochs.rfind(|known| known.min_issued_at <= issued_at);
        (self.epoch_starts.iter())
            .filter(|(_, started_at)| issued_at < *started_at)
            .map(|(epoch, _)| epoch - 1)
            .fold(newest.unwrap_or(&self.epochs[0]).epoch, u64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_US: u64 = 1_800_000_000_000_000;

    /// A writer that has synchronized in epoch 1 at second 0.
    struct Fixture {
        assigner: RankAssigner,
        start: Instant,
    }

    fn get_version(second: u64) -> u64 {
        START_US + second * 1_000_000
    }

    fn build_entry(epoch: u64, version: u64) -> Entry {
        Entry {
            epoch,
            version,
            operator_id: 9,
            route: None,
        }
    }

    impl Fixture {
        fn new() -> Self {
            let clock = Clock {
                instant: Instant::now(),
                unix_time_us: START_US,
                compared_at: Some(Instant::now()),
            };
            Self {
                assigner: RankAssigner::new(
                    1,
                    &Synchronization {
                        started_at: clock.instant,
                        epoch: 1,
                        clock,
                        local_clock: clock,
                    },
                ),
                start: clock.instant,
            }
        }

        fn get_instant(&self, second: u64) -> Instant {
            self.start + Duration::from_secs(second)
        }

        fn issue_change(&mut self, second: u64) -> (PlannedChange, Rank) {
            let changes = [PlannedChange {
                issued_at: self.get_instant(second),
                ..PlannedChange::new("10.0.0.0/8".parse().unwrap(), None, None)
            }];
            let ranks =
                (self.assigner).assign_ranks(&changes, VersionPolicy::Timestamp, &HashMap::new());
            (changes[0].clone(), ranks[0])
        }
    }

    #[test]
    fn rank_queued_change_by_epoch_and_time_of_its_issue() {
        let mut fixture = Fixture::new();
        let learned_at = fixture.get_instant(60);
        fixture.assigner.confirm_epoch(2, learned_at, learned_at);
        for (second, expected_epoch) in [(5, 1), (58, 1), (59, 2), (70, 2)] {
            let (_, rank) = fixture.issue_change(second);
            assert_eq!(
                (rank.epoch, rank.version),
                (expected_epoch, get_version(second))
            );
        }
    }

    #[test]
    fn keep_epoch_that_was_confirmed_after_issue() {
        let mut fixture = Fixture::new();
        let confirmed_at = fixture.get_instant(6);
        for epoch in [1, 2] {
            (fixture.assigner).confirm_epoch(epoch, confirmed_at, confirmed_at);
        }
        assert_eq!(fixture.issue_change(5).1.epoch, 1);
    }

    #[test]
    fn renew_only_change_that_was_issued_after_collection() {
        for (start_second, refusal_second, expected_epoch) in [
            (Some(9), 11, 2),
            (Some(11), 12, 1),
            (Some(9), 14, 2),
            (None, 11, 1),
        ] {
            let mut fixture = Fixture::new();
            let (change, mut rank) = fixture.issue_change(10);
            let start = start_second.map(|second| (2, fixture.get_instant(second)));
            fixture.assigner.set_epoch_starts(Vec::from_iter(start));
            let now = fixture.get_instant(refusal_second);
            let results = [(); 2].map(|()| fixture.assigner.renew_rank(&change, &mut rank, 2, now));
            assert_eq!(
                (rank.epoch, results),
                (expected_epoch, [expected_epoch == 2, false])
            );
        }
    }

    #[test]
    fn renew_no_future_version() {
        let mut fixture = Fixture::new();
        let (change, mut rank) = fixture.issue_change(10);
        let (start, now) = (fixture.get_instant(9), fixture.get_instant(11));
        fixture.assigner.set_epoch_starts(vec![(2, start)]);
        rank.version = get_version(3_600);
        assert!(!fixture.assigner.renew_rank(&change, &mut rank, 2, now));
    }

    #[test]
    fn move_derived_change_of_command_but_not_of_gateway_to_next_epoch() {
        let policy = VersionPolicy::Lowest { epoch: 1 };
        for (version_tag, expected) in [(None, Some((2, 6))), (Some(VersionTag::Imported), None)] {
            let Fixture {
                mut assigner,
                start,
            } = Fixture::new();
            let changes = [PlannedChange {
                version_tag,
                ..PlannedChange::new("10.0.0.0/8".parse().unwrap(), None, Some(build_entry(1, 5)))
            }];
            let rank = assigner.assign_ranks(&changes, policy, &HashMap::new())[0];
            let corrected = assigner.correct_rank(&changes[0], policy, rank, 2, None, start);
            assert_eq!(corrected.map(|rank| (rank.epoch, rank.version)), expected);
        }
    }

    #[test]
    fn synchronize_after_idle_period_clock_step_and_each_minute() {
        let mut fixture = Fixture::new();
        for (confirmed_second, second, step_us, expected) in [
            (0, 1, 0, true),
            (0, 2, 0, false),
            (30, 30, 0, true),
            (30, 30, 600_000, false),
            (30, 30, -600_000, false),
            (61, 61, 0, false),
        ] {
            let confirmed_at = fixture.get_instant(confirmed_second);
            (fixture.assigner).confirm_epoch(1, confirmed_at, confirmed_at);
            let clock = Clock {
                instant: fixture.get_instant(second),
                unix_time_us: get_version(second).saturating_add_signed(step_us),
                compared_at: None,
            };
            let actual = fixture.assigner.is_synchronized(clock.instant, &clock);
            assert_eq!(actual, expected, "second {second}, step_us {step_us}");
        }
    }

    #[test]
    fn synchronize_again_after_delayed_answers_although_receipts_confirm_epoch() {
        let mut fixture = Fixture::new();
        let (clock, now) = (fixture.assigner.clock, fixture.get_instant(2));
        fixture.assigner.confirm_epoch(1, now, now);
        assert!(fixture.assigner.is_synchronized(now, &clock));
        fixture.assigner.clock.compared_at = None;
        assert!(!fixture.assigner.is_synchronized(now, &clock));
    }

    #[test]
    fn correct_rank_only_against_earlier_write() {
        let (own, future) = (get_version(10), get_version(3_610));
        for (receipt_epoch, superseding, receipt_second, expected) in [
            (1, None, 11, None),
            (2, None, 30, Some((2, own))),
            (2, Some((2, get_version(9))), 30, Some((2, own))),
            (2, Some((2, 0)), 30, Some((2, own))),
            (2, Some((2, get_version(11))), 30, None),
            (2, Some((1, get_version(11))), 30, None),
            (1, Some((1, get_version(11))), 12, None),
            (1, Some((1, future)), 11, Some((1, future + 107_224))),
            (
                1,
                Some((1, compute_successor(future, get_version(12)))),
                13,
                None,
            ),
            (1, Some((1, future)), 30, None),
            (1, Some((1, u64::MAX)), 11, None),
            (2, Some((1, u64::MAX)), 11, Some((2, own))),
        ] {
            let mut fixture = Fixture::new();
            let (change, rank) = fixture.issue_change(10);
            let entry = superseding.map(|(epoch, version)| build_entry(epoch, version));
            let now = fixture.get_instant(receipt_second);
            let correct_rank = |fixture: &mut Fixture| {
                (fixture.assigner)
                    .correct_rank(
                        &change,
                        VersionPolicy::Timestamp,
                        rank,
                        receipt_epoch,
                        entry.as_ref(),
                        now,
                    )
                    .map(|rank| (rank.epoch, rank.version))
            };
            assert_eq!(correct_rank(&mut fixture), expected, "{superseding:?}");
            let (_, later) = fixture.issue_change(10);
            assert!(later.version > expected.map_or(own, |(_, version)| version));
            assert_eq!(correct_rank(&mut fixture), None, "{superseding:?}");
        }
    }

    #[test]
    fn date_each_line_above_future_version() {
        let (mut fixture, future) = (Fixture::new(), get_version(3_600));
        let (change, rank) = fixture.issue_change(10);
        let (entry, now) = (build_entry(1, future), fixture.get_instant(11));
        (fixture.assigner).correct_rank(
            &change,
            VersionPolicy::Timestamp,
            rank,
            1,
            Some(&entry),
            now,
        );
        let (_, rank) = fixture.issue_change(20);
        assert_eq!(rank.version, compute_successor(future, get_version(20)));
    }
}
