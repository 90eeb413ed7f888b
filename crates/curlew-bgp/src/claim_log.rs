//! The file `imported`: each frame holds the [`Record`]s of one sync, and the last record of a prefix counts.

use std::io;
use std::path::Path;
use std::sync::Arc;

use borsh::BorshDeserialize;
use curlew_storage::{Disk, FileDisk, LoadError, Segment, SegmentLog};
use curlew_table::{Prefix, Route};
use curlew_types::frame::FileFormat;
use tokio::time::Instant;

use crate::claims::{Claim, Claims, PrefixSet};
use crate::retry::STORE_RETRY_INTERVAL;

const FORMAT: FileFormat = FileFormat {
    name: "BGP import log",
    magic: *b"CURLEWBG",
    version: 4,
};
const FILE_NAME: &str = "imported";
/// Disk space that stays allocated behind the log's end: the records of about 80,000 changes.
const RESERVED_BYTES: u64 = 16 << 20;
/// The log is rewritten when it has this many records more than four for each claim.
const COMPACTION_RECORD_COUNT: usize = 100_000;

/// A prefix with its claim and its overridden route.
type Record = (Prefix, Claim, Option<Route>);

pub struct ClaimLog {
    segment: Segment,
    /// `None` while the log needs a snapshot: it is missing or of an earlier format, or a write has failed.
    log: Option<SegmentLog>,
    retry_at: Instant,
    record_count: usize,
}

impl ClaimLog {
    pub fn open(directory: &Path) -> io::Result<(Self, Claims)> {
        Self::open_disk(&FileDisk::lock(directory)?)
    }

    pub fn open_disk(disk: &Arc<dyn Disk>) -> io::Result<(Self, Claims)> {
        let stored = read_log(disk)?;
        let mut log = Self {
            segment: Segment::new(disk, FILE_NAME, FORMAT),
            log: None,
            retry_at: Instant::now(),
            record_count: stored.record_count,
        };
        // A snapshot would not fit on a full disk, where this file has reserved space.
        log.log = stored.length.and_then(|length| log.open_log(length).ok());
        Ok((log, stored.claims))
    }

    fn open_log(&self, length: u64) -> io::Result<SegmentLog> {
        self.segment.open_log(length).inspect(reserve_space)
    }

    /// Whether the last call of [`Self::save_changes`] has made all claims durable.
    pub fn is_complete(&self) -> bool {
        self.log.is_some()
    }

    /// Makes every change of `claims` durable. After a failure it does nothing for
    /// `STORE_RETRY_INTERVAL`, and then writes all claims.
    pub fn save_changes(&mut self, claims: &mut Claims, now: Instant) -> io::Result<()> {
        let prefixes = claims.take_unsaved_prefixes();
        if now < self.retry_at {
            return Ok(());
        }
        let result = self.write_records(&prefixes, claims);
        self.log.take_if(|log| !log.is_intact());
        if result.is_err() && self.log.is_none() {
            self.retry_at = now + STORE_RETRY_INTERVAL;
        }
        result
    }

    fn write_records(&mut self, prefixes: &PrefixSet, claims: &Claims) -> io::Result<()> {
        let Some(mut log) = self.log.take().filter(SegmentLog::is_intact) else {
            return self.write_snapshot(claims);
        };
        if !prefixes.is_empty() {
            log.append_record(&claims.list_records(prefixes))?;
            reserve_space(&log);
        }
        self.log = Some(log);
        self.record_count += prefixes.len();
        if self.record_count > 4 * claims.count_records() + COMPACTION_RECORD_COUNT {
            // If the snapshot does not fit, the appends go on until the next attempt.
            self.record_count = 4 * claims.count_records();
            self.write_snapshot(claims)?;
        }
        Ok(())
    }

    fn write_snapshot(&mut self, claims: &Claims) -> io::Result<()> {
        self.segment.disk.create_directory()?;
        let prefixes = (claims
            .iter_prefixes()
            .chain(claims.iter_announced_prefixes()))
        .collect();
        let length = self.segment.replace([claims.list_records(&prefixes)])?;
        // The replaced file releases its space first.
        self.log = None;
        self.log = Some(self.open_log(length)?);
        self.record_count = claims.count_records();
        Ok(())
    }
}

/// Without the reserve, a full disk only stops the announcements earlier.
fn reserve_space(log: &SegmentLog) {
    log.get_file().reserve_space(RESERVED_BYTES).ok();
}

/// Reads the claims in `directory` without its lock. The log may end in an unfinished append.
pub fn read_claims(directory: &Path) -> io::Result<Claims> {
    Ok(read_log(&FileDisk::share(directory))?.claims)
}

#[derive(Default)]
struct StoredLog {
    claims: Claims,
    record_count: usize,
    /// The end of the last whole frame, if the file has the current format.
    length: Option<u64>,
}

fn read_log(disk: &Arc<dyn Disk>) -> io::Result<StoredLog> {
    let (mut segment, mut stored) = (Segment::new(disk, FILE_NAME, FORMAT), StoredLog::default());
    let Some(bytes) = segment.read_bytes()? else {
        return Ok(stored);
    };
    segment.format = ((1..FORMAT.version).map(|version| FileFormat { version, ..FORMAT }))
        .find(|format| format.strip_header(&bytes).is_ok())
        .unwrap_or(FORMAT);
    let contents = segment.scan_frames(&bytes).map_err(|error| match error {
        LoadError::Damaged { .. } => io::Error::other(format!(
            "{error}; delete the file, and see \"Stored state\" in docs/bgp.md"
        )),
        _ => error.into(),
    })?;
    let (claims, version) = (&mut stored.claims, segment.format.version);
    for payload in contents.records {
        let records =
            decode_records(payload, version).map_err(|error| segment.build_format_error(error))?;
        stored.record_count += records.len();
        for (prefix, mut claim, overridden_route) in records {
            if version == 1 {
                // Only an earlier record shows that the gateway has submitted `certified` itself.
                let previous = claims.get_claim(&prefix);
                claim
                    .earlier
                    .extend(claim.certified.clone().filter(|route| {
                        previous.submitted.contains(&claim.certified)
                            || previous.earlier.contains(route)
                    }));
            }
            claims.set_claim(prefix, claim);
            claims.set_overridden_route(prefix, overridden_route.as_ref());
            claims.take_unsaved_prefixes();
        }
    }
    stored.length = (version == FORMAT.version).then_some(contents.length);
    Ok(stored)
}

/// Each version has appended fields to the record of the previous one.
fn decode_records(mut payload: &[u8], version: u32) -> io::Result<Vec<Record>> {
    fn read_field<T: BorshDeserialize + Default>(
        bytes: &mut &[u8],
        is_present: bool,
    ) -> io::Result<T> {
        if is_present {
            T::deserialize(bytes)
        } else {
            Ok(T::default())
        }
    }
    let (bytes, mut records) = (&mut payload, Vec::new());
    for _ in 0..u32::deserialize(bytes)? {
        let prefix = Prefix::deserialize(bytes)?;
        let claim = Claim {
            certified: read_field(bytes, true)?,
            submitted: read_field(bytes, true)?,
            earlier: read_field(bytes, version >= 2)?,
            operator_id: read_field(bytes, version >= 2)?,
            oldest_routes: read_field(bytes, version >= 3)?,
            highest_rank: read_field(bytes, version >= 3)?,
        };
        records.push((prefix, claim, read_field(bytes, version >= 4)?));
    }
    borsh::from_slice(bytes).map(|()| records)
}

#[cfg(test)]
mod tests {
    use curlew_test_disk::inject_each_failure;

    use super::*;

    #[test]
    fn keep_confirmed_claims_after_each_disk_failure() {
        let route = Route::new(&[[192, 0, 2, 1].into()], 0).unwrap();
        let claim = Claim::default().with_certified(route, 1);
        let prefixes =
            [0, 1, 2, 3, 4].map(|index| Prefix::new([10, index, 0, 0].into(), 16).unwrap());
        inject_each_failure(16, |simulated, start_countdown| {
            let (disk, mut confirmed_count) = (simulated.clone() as Arc<dyn Disk>, 0);
            start_countdown();
            // The second start continues the file of the first.
            for end in [3, 5] {
                let Ok((mut log, mut claims)) = ClaimLog::open_disk(&disk) else {
                    break;
                };
                let first_index = claims.iter_prefixes().count();
                assert!(first_index >= confirmed_count);
                for (index, prefix) in prefixes[..end].iter().enumerate().skip(first_index) {
                    claims.set_claim(*prefix, claim.clone());
                    let now = Instant::now() + STORE_RETRY_INTERVAL * index as u32 / 2;
                    if log.save_changes(&mut claims, now).is_ok() && log.is_complete() {
                        confirmed_count = index + 1;
                    }
                }
            }
            simulated.set_failure_countdown(None);
            simulated.lose_power();
            let (_, claims) = ClaimLog::open_disk(&disk).unwrap();
            for prefix in &prefixes[..confirmed_count] {
                assert_eq!(*claims.get_claim(prefix), claim);
            }
        });
    }
}
