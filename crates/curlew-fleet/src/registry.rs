//! The newest report of each relay. Servers keep one, and a command merges theirs into another.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use crate::{FleetSummary, RelayReport};

/// A server's capacity in encoded bytes: over 100,000 relays with a few labels each.
pub const MAX_REGISTRY_BYTES: usize = 16 << 20;
/// A relay is forgotten after this long without a report.
const RETENTION: Duration = Duration::from_secs(3600);
/// A relay that has moved to another server is listed here for this long, so that a command that asks
/// both servers finds it at one of them.
const FINAL_RETENTION: Duration = Duration::from_secs(10);
/// Bounds the error of the times in a report, which omit the time in transit.
const MAX_TRANSIT_MS: i64 = 1000;
const MAX_PROCESS_COUNT_PER_NAME: usize = 1024;

/// Why a server holds a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retention {
    /// The relay follows this server, directly or through other relays.
    Upstream,
    /// The relay follows a server of another region, and must stay known if that region is cut off.
    Witness,
    /// The relay has left this server for another.
    Final,
}

struct Record {
    report: RelayReport,
    retention: Retention,
    owner: u128,
    /// In milliseconds since [`RelayRegistry::created_at`].
    reported_at_ms: i64,
}

/// What a new report of a name is compared with.
struct Process {
    id: u64,
    sequence: u64,
    started_at_ms: i64,
    reported_at_ms: i64,
}

impl Process {
    /// A restarted relay replaces its earlier process. Two that run at the same time both count.
    fn replaces(&self, other: &Self) -> bool {
        self.started_at_ms > other.started_at_ms
            && self.started_at_ms + MAX_TRANSIT_MS > other.reported_at_ms
    }
}

/// The records of one owner.
#[derive(Default)]
struct Share {
    byte_count: usize,
    sequences: BTreeSet<u64>,
}

pub struct RelayRegistry {
    created_at: Instant,
    max_bytes: usize,
    byte_count: usize,
    /// By the sequence number of their last change.
    records: BTreeMap<u64, Record>,
    last_sequence: u64,
    processes: HashMap<String, Vec<Process>>,
    shares: HashMap<u128, Share>,
    /// The `byte_count` and the owner of each share.
    share_sizes: BTreeSet<(usize, u128)>,
    added_count: u64,
}

impl RelayRegistry {
    /// Sequence numbers continue above `last_sequence`, which must exceed those of an earlier run.
    pub fn new(max_bytes: usize, last_sequence: u64, now: Instant) -> Self {
        Self {
            created_at: now,
            max_bytes,
            byte_count: 0,
            records: BTreeMap::new(),
            last_sequence,
            processes: HashMap::new(),
            shares: HashMap::new(),
            share_sizes: BTreeSet::new(),
            added_count: 0,
        }
    }

    fn get_time_ms(&self, now: Instant) -> i64 {
        now.duration_since(self.created_at).as_millis() as i64
    }

    /// Keeps the valid `report` unless a newer one of its relay is known. At the capacity, the `owner`
    /// that holds the most loses its oldest records. Returns false if there is no room for `report`.
    pub fn add_report(
        &mut self,
        report: RelayReport,
        retention: Retention,
        owner: u128,
        now: Instant,
    ) -> bool {
        let reported_at_ms = self.get_time_ms(now) - report.silent_ms as i64;
        let process = Process {
            id: report.process_id,
            sequence: self.last_sequence + 1,
            started_at_ms: reported_at_ms - report.uptime_ms as i64,
            reported_at_ms,
        };
        let others = self
            .processes
            .get(&report.name)
            .map_or(&[][..], Vec::as_slice);
        let (mut replaced_sequences, mut is_known) = (Vec::new(), false);
        for other in others {
            let is_same = other.id == process.id;
            let is_outdated = match is_same {
                true => self.records[&other.sequence].report.uptime_ms > report.uptime_ms,
                false => other.replaces(&process),
            };
            if is_outdated {
                return true;
            }
            is_known |= is_same;
            replaced_sequences
                .extend((is_same || process.replaces(other)).then_some(other.sequence));
        }
        if others.len() - replaced_sequences.len() >= MAX_PROCESS_COUNT_PER_NAME {
            return false;
        }
        for sequence in replaced_sequences {
            self.remove_record(sequence);
        }
        let byte_count = report.estimate_byte_count();
        if !self.free_bytes(byte_count, owner) {
            return false;
        }
        let sequence = process.sequence;
        (self.last_sequence, self.added_count) =
            (sequence, self.added_count + u64::from(!is_known));
        self.change_share(owner, |share| {
            share.byte_count += byte_count;
            share.sequences.insert(sequence);
        });
        let processes = self.processes.entry(report.name.clone());
        processes
            .or_insert_with(|| Vec::with_capacity(1))
            .push(process);
        self.records.insert(
            sequence,
            Record {
                report,
                retention,
                owner,
                reported_at_ms,
            },
        );
        true
    }

    fn free_bytes(&mut self, byte_count: usize, owner: u128) -> bool {
        while self.byte_count + byte_count > self.max_bytes {
            let own_bytes = self.shares.get(&owner).map_or(0, |share| share.byte_count);
            let victim = (self.share_sizes.last())
                .filter(|(largest_bytes, _)| *largest_bytes > own_bytes + byte_count)
                .and_then(|(_, other)| self.shares[other].sequences.first());
            let Some(&sequence) = victim else {
                return false;
            };
            self.remove_record(sequence);
        }
        true
    }

    fn change_share(&mut self, owner: u128, change: impl FnOnce(&mut Share)) {
        let share = self.shares.entry(owner).or_default();
        self.share_sizes.remove(&(share.byte_count, owner));
        self.byte_count -= share.byte_count;
        change(share);
        self.byte_count += share.byte_count;
        if share.sequences.is_empty() {
            self.shares.remove(&owner);
        } else {
            self.share_sizes.insert((share.byte_count, owner));
        }
    }

    fn remove_record(&mut self, sequence: u64) {
        let Some(Record { report, owner, .. }) = self.records.remove(&sequence) else {
            return;
        };
        self.change_share(owner, |share| {
            share.byte_count -= report.estimate_byte_count();
            share.sequences.remove(&sequence);
        });
        if let Some(processes) = self.processes.get_mut(&report.name) {
            processes.retain(|process| process.sequence != sequence);
            if processes.is_empty() {
                self.processes.remove(&report.name);
            }
        }
    }

    /// Returns the number of processes that had the `name`.
    pub fn forget_relay(&mut self, name: &str) -> usize {
        let processes = self.processes.remove(name).unwrap_or_default();
        (processes.iter()).for_each(|process| self.remove_record(process.sequence));
        processes.len()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        let now_ms = self.get_time_ms(now);
        let is_expired = |record: &Record| {
            let retention = match record.retention {
                Retention::Upstream | Retention::Witness => RETENTION,
                Retention::Final => FINAL_RETENTION,
            };
            now_ms - record.reported_at_ms > retention.as_millis() as i64
        };
        let expired = self.records.iter().filter(|(_, record)| is_expired(record));
        for sequence in Vec::from_iter(expired.map(|(sequence, _)| *sequence)) {
            self.remove_record(sequence);
        }
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.last_sequence
    }

    /// Grows with each process that was not known.
    pub fn get_added_count(&self) -> u64 {
        self.added_count
    }

    /// Yields the reports as they arrived, so with an outdated `silent_ms`.
    pub fn iter_reports(&self) -> impl ExactSizeIterator<Item = &RelayReport> {
        self.records.values().map(|record| &record.report)
    }

    fn build_current_report(&self, record: &Record, now: Instant) -> RelayReport {
        let silent_ms = self.get_time_ms(now) - record.reported_at_ms;
        RelayReport {
            silent_ms: silent_ms.clamp(0, RETENTION.as_millis() as i64 * 2) as u64,
            ..record.report.clone()
        }
    }

    /// Lists the reports that have arrived after `sequence`.
    pub fn list_reports(&self, sequence: u64, now: Instant) -> Vec<RelayReport> {
        (self.records.range(sequence.saturating_add(1)..))
            .map(|(_, record)| self.build_current_report(record, now))
            .collect()
    }

    /// Lists the reports that must outlast a restart, each with its owner.
    pub fn list_lasting_reports(&self, now: Instant) -> Vec<(u128, RelayReport)> {
        (self.records.values())
            .filter(|record| record.retention != Retention::Final)
            .map(|record| (record.owner, self.build_current_report(record, now)))
            .collect()
    }

    /// Summarizes the relays that follow this server and are not silent. Each relay of a cluster counts
    /// at one node, except for a few seconds after its upstream has failed.
    pub fn summarize_downstream(&self, now: Instant) -> FleetSummary {
        let oldest_ms = self.get_time_ms(now) - crate::SILENCE_THRESHOLD_MS as i64;
        (self.records.values())
            .filter(|record| {
                record.retention == Retention::Upstream && record.reported_at_ms >= oldest_ms
            })
            .map(|record| &record.report)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_report(name: &str, process_id: u64, uptime_ms: u64, silent_ms: u64) -> RelayReport {
        RelayReport {
            name: name.into(),
            process_id,
            uptime_ms,
            silent_ms,
            ..RelayReport::default()
        }
    }

    /// Returns the process id and uptime of each report that remains, in either order of arrival.
    fn merge_reports(first: RelayReport, second: RelayReport) -> Vec<(u64, u64)> {
        let [forward, backward] =
            [[first.clone(), second.clone()], [second, first]].map(|reports| {
                let now = Instant::now();
                let mut registry = RelayRegistry::new(MAX_REGISTRY_BYTES, 0, now);
                for report in reports {
                    assert!(registry.add_report(report, Retention::Upstream, 0, now));
                }
                BTreeSet::from_iter(
                    registry
                        .iter_reports()
                        .map(|report| (report.process_id, report.uptime_ms)),
                )
            });
        assert_eq!(forward, backward);
        Vec::from_iter(forward)
    }

    #[test]
    fn keep_newest_report_of_process_and_replace_only_stopped_process() {
        let old = build_report("a", 1, 60_000, 9000);
        assert_eq!(
            merge_reports(old.clone(), build_report("a", 1, 69_000, 0)),
            [(1, 69_000)]
        );
        // A restart 1 s after the last report.
        assert_eq!(
            merge_reports(old.clone(), build_report("a", 2, 8000, 0)),
            [(2, 8000)]
        );
        // A second relay of that name ran at the same time, so it must not hide the silent one.
        assert_eq!(
            merge_reports(old, build_report("a", 2, 30_000, 0)),
            [(1, 60_000), (2, 30_000)]
        );
    }

    #[test]
    fn list_silent_relay_until_it_expires_or_is_forgotten() {
        let start = Instant::now();
        let mut registry = RelayRegistry::new(MAX_REGISTRY_BYTES, 100, start);
        for (name, retention) in [
            ("a", Retention::Upstream),
            ("b", Retention::Witness),
            ("c", Retention::Final),
            ("d", Retention::Upstream),
        ] {
            registry.add_report(build_report(name, 1, 0, 0), retention, 0, start);
        }
        assert_eq!(registry.summarize_downstream(start).relay_count, 2);
        assert_eq!(registry.list_reports(103, start)[0].name, "d");
        assert_eq!(registry.forget_relay("d"), 1);
        let later = start + RETENTION;
        registry.remove_expired(later);
        let reports = registry.list_reports(0, later);
        let listed = Vec::from_iter(
            reports
                .iter()
                .map(|report| (&report.name[..], report.silent_ms)),
        );
        assert_eq!(listed, [("a", 3_600_000), ("b", 3_600_000)]);
        assert_eq!(registry.summarize_downstream(later).relay_count, 0);
        registry.remove_expired(later + Duration::from_secs(1));
        assert_eq!(
            (
                registry.byte_count,
                registry.processes.len(),
                registry.shares.len()
            ),
            (0, 0, 0)
        );
    }

    #[test]
    fn share_capacity_equally_between_owners() {
        let now = Instant::now();
        let max_bytes = 10 * build_report("100", 0, 0, 0).estimate_byte_count();
        let mut registry = RelayRegistry::new(max_bytes, 0, now);
        let admitted_counts = [1, 2, 1].map(|owner| {
            let reports = (0..20).map(|index| build_report(&format!("{owner}{index:02}"), 0, 0, 0));
            reports
                .filter(|report| {
                    registry.add_report(report.clone(), Retention::Upstream, owner, now)
                })
                .count()
        });
        // The third round only renews the five records that the first owner has kept.
        assert_eq!(admitted_counts, [10, 5, 5]);
        assert_eq!(registry.iter_reports().len(), 10);
    }
}
