//! A relay's or gateway's view on disk: a snapshot, and log segments with one delta per later view.
//!
//! The snapshot is replaced only once the log is larger, so the bytes written follow the changes.
//! A lost end of the log looks like a torn write, so a separate file holds the height of the last
//! served view. It is written after the log's sync, and so is never ahead of an intact log.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::{Delta, KeyRange, Table};
use curlew_types::frame::FileFormat;
use curlew_types::{Adoption, Change, Cluster, Height, View, WireCertificate, verify_certificate};

use crate::height_file::{self, HeightRecord};
use crate::{Disk, DiskFile, FileDisk, LoadError, Segment, SegmentLog, chunk_file};

const FORMAT: FileFormat = FileFormat {
    name: "edge relay view",
    magic: *b"CURLEWEV",
    version: 1,
};
const SNAPSHOT_NAME: &str = "snapshot";
const SEGMENT_PREFIX: &str = "log-";
const SERVED_HEIGHT_NAME: &str = "served-height";
/// Covers a file's header and its first frame.
const IDENTIFICATION_BYTES: u64 = 128;
/// Most records in one frame of a snapshot.
const SNAPSHOT_FRAME_RECORD_COUNT: usize = 65_536;
/// A new snapshot is written once the log exceeds both the old snapshot and this size.
const MIN_COMPACTED_LOG_BYTES: u64 = 1 << 20;
/// A new snapshot is also written past this many segments. Each start adds one.
const MAX_SEGMENT_COUNT: usize = 16;

/// A record. In a snapshot, only the last has a certificate.
#[derive(BorshSerialize, BorshDeserialize)]
struct Step {
    delta: Vec<u8>,
    certificate: Option<WireCertificate>,
}

impl Step {
    fn new(delta: &Delta, view: Option<&View>) -> Self {
        Self {
            delta: delta.encode(),
            certificate: view.map(|view| view.get_certificate().to_wire()),
        }
    }
}

/// A locked directory that holds one view.
pub struct ViewStore {
    snapshot: Segment,
    view: Option<View>,
    damage: Option<String>,
    served_height_file: Option<Box<dyn DiskFile>>,
    served_height: Option<Height>,
    /// How long before [`Self::open`] an earlier run recorded `served_height`.
    served_age: Duration,
    /// The segments that the newest snapshot does not replace, and their size without `open_segment`.
    segment_count: usize,
    closed_log_bytes: u64,
    next_segment: u64,
    /// The last segment, if this process created it. Older ones may end in a torn frame.
    open_segment: Option<SegmentLog>,
    /// `None` while there is no snapshot that a log can extend.
    snapshot_bytes: Option<u64>,
    snapshot_thread: Option<JoinHandle<io::Result<u64>>>,
}

impl ViewStore {
    /// Fails if `path` holds another cluster's snapshot. Unlike [`Self::open`], it needs no earlier
    /// cluster file, so a caller can check `path` before it stores those there.
    pub fn check_cluster(path: &Path, cluster: &Cluster) -> io::Result<()> {
        let (snapshot, mut bytes) = (build_snapshot(&FileDisk::share(path), cluster), Vec::new());
        File::open(snapshot.get_path())
            .and_then(|file| file.take(IDENTIFICATION_BYTES).read_to_end(&mut bytes))
            .ok();
        split_damage(snapshot.scan_frames(&bytes)).map(drop)
    }

    /// Locks `path`, and loads and verifies its view. Damaged files stay until a write replaces them.
    pub fn open(path: &Path, cluster: &Cluster) -> io::Result<Self> {
        let metadata = fs::metadata(path.join(SERVED_HEIGHT_NAME));
        let mut store = Self::open_disk(&FileDisk::lock(path)?, cluster)?;
        let written_at = metadata.and_then(|metadata| metadata.modified()).ok();
        store.served_age = (written_at.and_then(|time| time.elapsed().ok())).unwrap_or_default();
        Ok(store)
    }

    /// Like [`Self::open`].
    pub fn open_disk(disk: &Arc<dyn Disk>, cluster: &Cluster) -> io::Result<Self> {
        let segments = list_segments(&**disk)?;
        let mut store = Self {
            snapshot: build_snapshot(disk, cluster),
            view: None,
            damage: None,
            served_height_file: None,
            served_height: None,
            served_age: Duration::ZERO,
            segment_count: segments.len(),
            closed_log_bytes: 0,
            next_segment: segments.last().map_or(0, |last| last.saturating_add(1)),
            open_segment: None,
            snapshot_bytes: None,
            snapshot_thread: None,
        };
        let served_height = split_damage(read_served_height(disk))?;
        let loaded = split_damage(store.load_view(&segments, cluster))?;
        let height = (store.view.as_ref().map(View::get_height)).unwrap_or_default();
        store.damage = match loaded.and(served_height.clone()) {
            Ok(served_height) if served_height < height => {
                // The caller serves this view next, even if the disk is full.
                store.write_served_height(height).ok();
                None
            }
            Ok(served_height) => (served_height > height).then(|| {
                format!(
                    "its height is {height}, expected at least the served height {served_height}"
                )
            }),
            Err(damage) => Some(damage),
        };
        store.served_height = (served_height.ok())
            .filter(|height| store.damage.is_none() || *height > Height::default());
        Ok(store)
    }

    fn load_view(&mut self, segments: &[u64], cluster: &Cluster) -> Result<(), LoadError> {
        let snapshot = &self.snapshot;
        if segments.is_empty() && !snapshot.disk.has_file(SNAPSHOT_NAME)? {
            return Ok(());
        }
        let (mut table, mut certificate) = (Table::default(), None::<WireCertificate>);
        let get_height = |wire: &Option<WireCertificate>| Some(wire.as_ref()?.header.height);
        let mut lengths = Vec::new();
        let segments = (segments.iter()).map(|number| build_segment(snapshot, *number));
        for file in std::iter::once(snapshot.clone()).chain(segments) {
            let bytes = file.read_bytes()?;
            let contents = file
                .decode::<Step>(&bytes.ok_or_else(|| file.build_damage_error("it is missing"))?)?;
            lengths.push(contents.length);
            for step in contents.records {
                // A crash can leave segments that the snapshot has replaced.
                if certificate.is_none() || get_height(&step.certificate) > get_height(&certificate)
                {
                    let delta = Delta::decode(&step.delta, u32::MAX as usize);
                    table =
                        table.join_delta(&delta.map_err(|error| file.build_format_error(error))?);
                    certificate = step.certificate;
                }
            }
        }
        let wire = certificate.ok_or_else(|| snapshot.build_damage_error("it is incomplete"))?;
        let cluster = cluster.select_epoch(wire.header.cluster_hash);
        let view = verify_certificate(wire, cluster).and_then(|wire| View::new(wire, table));
        self.view = Some(view.map_err(|error| snapshot.build_damage_error(error))?);
        (self.snapshot_bytes, self.closed_log_bytes) =
            (Some(lengths[0]), lengths[1..].iter().sum());
        Ok(())
    }

    pub fn get_view(&self) -> Option<&View> {
        self.view.as_ref()
    }

    /// Why the files that [`Self::open`] found may not hold the last served view.
    pub fn get_damage(&self) -> Option<&str> {
        self.damage.as_deref()
    }

    /// No earlier run has served a view above both this height and the stored view.
    /// `None` if damage has made that height unknown.
    pub fn get_served_height(&self) -> Option<Height> {
        self.served_height
    }

    /// Returns the stored view's timestamp plus the time since it was stored, or `None` for a new directory.
    pub fn estimate_cluster_time_us(&self) -> Option<u64> {
        let elapsed_us = self.served_age.as_micros() as u64;
        let stored_us =
            (self.view.as_ref()).map(|view| view.get_certificate().get_header().timestamp_us);
        Some(stored_us.or(self.damage.is_some().then_some(0))? + elapsed_us)
    }

    /// Records that a view is served without being stored, so that [`Self::open`] reports the stored one as damaged.
    pub fn write_served_height(&mut self, height: Height) -> io::Result<()> {
        let record = HeightRecord {
            height,
            is_complete: true,
        };
        self.change_served_height(|file| file.write_at(0, &record.encode()))
    }

    /// Like [`Self::write_served_height`] for an unknown height. One byte is not a valid record, and
    /// needs no disk space.
    pub fn invalidate_served_height(&mut self) -> io::Result<()> {
        self.change_served_height(|file| file.set_length(1))
    }

    fn change_served_height(
        &mut self,
        change: impl FnOnce(&dyn DiskFile) -> io::Result<()>,
    ) -> io::Result<()> {
        let disk = &self.snapshot.disk;
        let file = match &mut self.served_height_file {
            Some(file) => file,
            absent => {
                if !disk.has_file(SERVED_HEIGHT_NAME)? {
                    disk.create_file(SERVED_HEIGHT_NAME)?;
                }
                disk.sync_directory()?;
                absent.insert(disk.open_file(SERVED_HEIGHT_NAME)?)
            }
        };
        change(&**file)?;
        file.sync_data()
    }

    /// Makes the view of `adoption`, which must be above the stored one, durable.
    pub fn write_view(&mut self, adoption: &Adoption) -> io::Result<()> {
        let result = (self.write_delta_or_snapshot(adoption))
            .and_then(|()| self.write_served_height(adoption.view.get_height()));
        if result.is_ok() {
            // The caller may have skipped the view of a transfer.
            let stored = self.view.replace(adoption.view.clone());
            if stored.is_none_or(|stored| adoption.base > stored.get_height()) {
                self.snapshot.disk.remove_file(chunk_file::FILE_NAME).ok();
            }
        } else {
            // A retried fsync can succeed after data loss, so no existing file is used again.
            self.join_snapshot_thread().ok();
            (self.snapshot_bytes, self.open_segment) = (None, None);
        }
        result
    }

    fn write_delta_or_snapshot(&mut self, adoption: &Adoption) -> io::Result<()> {
        let view = &adoption.view;
        if (self.snapshot_thread.as_ref()).is_some_and(JoinHandle::is_finished) {
            self.join_snapshot_thread()?;
        }
        // A tombstone collection removes records, which the log cannot express.
        let stored = self.view.as_ref().filter(|stored| {
            stored.get_height().epoch == view.get_height().epoch
                || view.get_table().dominates(stored.get_table())
        });
        let (Some(stored), Some(snapshot_bytes)) = (stored, self.snapshot_bytes) else {
            self.start_snapshot_thread(view)?;
            return self.join_snapshot_thread();
        };
        // A change from an earlier epoch may hold tombstones that the view lacks.
        let is_exact = adoption.base.epoch == view.get_height().epoch;
        let step = match &adoption.change {
            Change::Delta(delta) if is_exact && adoption.base <= stored.get_height() => {
                Step::new(delta, Some(view))
            }
            _ => Step::new(&view.get_table().diff(stored.get_table()), Some(view)),
        };
        let log_bytes = self.closed_log_bytes + self.append_step(step)?;
        let is_log_large = log_bytes > snapshot_bytes.max(MIN_COMPACTED_LOG_BYTES)
            || self.segment_count > MAX_SEGMENT_COUNT;
        if is_log_large && self.snapshot_thread.is_none() {
            self.start_snapshot_thread(view)?;
        }
        Ok(())
    }

    /// Returns the length of the open segment.
    fn append_step(&mut self, step: Step) -> io::Result<u64> {
        if let Some(log) = &mut self.open_segment {
            return log.append_record(&step).map(|()| log.get_length());
        }
        let segment = build_segment(&self.snapshot, self.next_segment);
        self.segment_count += 1;
        self.next_segment = self.next_segment.checked_add(1).ok_or_else(|| {
            io::Error::other(format!("{} has the maximum segment number", segment.name))
        })?;
        let length = segment.replace([step])?;
        self.open_segment = Some(segment.open_log(length)?);
        Ok(length)
    }

    fn start_snapshot_thread(&mut self, view: &View) -> io::Result<()> {
        // Two threads would write the same file.
        self.join_snapshot_thread()?;
        let (snapshot, view, next_segment) =
            (self.snapshot.clone(), view.clone(), self.next_segment);
        (self.segment_count, self.open_segment, self.closed_log_bytes) = (0, None, 0);
        let thread = std::thread::Builder::new().name("snapshot".into());
        self.snapshot_thread =
            Some(thread.spawn(move || write_snapshot(&snapshot, &view, next_segment))?);
        Ok(())
    }

    fn join_snapshot_thread(&mut self) -> io::Result<()> {
        if let Some(thread) = self.snapshot_thread.take() {
            let report_panic = |_| io::Error::other("the snapshot thread panicked");
            self.snapshot_bytes = Some(thread.join().map_err(report_panic)??);
        }
        Ok(())
    }
}

impl Drop for ViewStore {
    fn drop(&mut self) {
        self.join_snapshot_thread().ok();
    }
}

fn build_snapshot(disk: &Arc<dyn Disk>, cluster: &Cluster) -> Segment {
    Segment {
        cluster_id: Some(cluster.get_file().cluster_id),
        temporary_name: "snapshot.partial".into(),
        ..Segment::new(disk, SNAPSHOT_NAME, FORMAT)
    }
}

fn build_segment(snapshot: &Segment, number: u64) -> Segment {
    Segment {
        name: format!("{SEGMENT_PREFIX}{number}"),
        temporary_name: "log.partial".into(),
        ..snapshot.clone()
    }
}

fn list_segments(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    let parse_name = |name: &String| name.strip_prefix(SEGMENT_PREFIX)?.parse().ok();
    let mut numbers = Vec::from_iter(disk.list_files()?.iter().filter_map(parse_name));
    numbers.sort_unstable();
    Ok(numbers)
}

/// The inner error describes damage.
fn split_damage<T>(result: Result<T, LoadError>) -> io::Result<Result<T, String>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(error @ LoadError::Damaged { .. }) => Ok(Err(error.to_string())),
        Err(error) => Err(io::Error::other(format!(
            "data_directory cannot be used: {error}"
        ))),
    }
}

/// A file that is missing or empty, as before the first write, gives the lowest height.
fn read_served_height(disk: &Arc<dyn Disk>) -> Result<Height, LoadError> {
    let file = Segment::new(disk, SERVED_HEIGHT_NAME, height_file::FILE_FORMAT);
    match (file.read_bytes()).map_err(|error| file.build_damage_error(error))? {
        Some(bytes) if !bytes.is_empty() => Ok(file.decode(&bytes)?.records[0]),
        _ => Ok(Height::default()),
    }
}

/// Replaces the snapshot and the segments below `next_segment`. Returns the snapshot's size.
fn write_snapshot(snapshot: &Segment, view: &View, next_segment: u64) -> io::Result<u64> {
    let mut remainder = Some(KeyRange::FULL);
    let length = snapshot.replace(std::iter::from_fn(|| {
        let delta;
        (delta, remainder) = (view.get_table()).read_range(remainder?, SNAPSHOT_FRAME_RECORD_COUNT);
        Some(Step::new(&delta, remainder.is_none().then_some(view)))
    }))?;
    for number in list_segments(&*snapshot.disk)? {
        if number < next_segment {
            (snapshot.disk).remove_file(&build_segment(snapshot, number).name)?;
        }
    }
    snapshot.disk.sync_directory().map(|()| length)
}
