//! A relay's or gateway's view on disk: a snapshot, and log segments with one delta per later view.
//!
//! Every file is a header and checksummed frames, of which the first holds the cluster id. The
//! snapshot is replaced only once the log is larger, so the bytes written follow the changes.

mod served_height;

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::{Delta, KeyRange, Table};
use curlew_types::frame::{FileFormat, Framing, Tail};
use curlew_types::{
    Adoption, Change, Cluster, Hash, Height, View, WireCertificate, encode_borsh,
    verify_certificate,
};

use self::served_height::ServedHeightFile;
use crate::chunk_file::ChunkFile;
use crate::files::{add_path, lock_data_directory, read_durable, sync_directory};
use crate::load_error::LoadError;

const FORMAT: FileFormat = FileFormat {
    name: "edge relay view",
    magic: *b"CURLEWEV",
    version: 1,
};
const SNAPSHOT_NAME: &str = "snapshot";
const SEGMENT_PREFIX: &str = "log-";
/// Covers a file's header and its first frame.
const IDENTIFICATION_BYTES: u64 = 128;
/// Most records in one frame of a snapshot.
const SNAPSHOT_FRAME_RECORD_COUNT: usize = 65_536;
/// A new snapshot is written once the log exceeds both the old snapshot and this size.
const MIN_COMPACTED_LOG_BYTES: u64 = 1 << 20;
/// A new snapshot is also written past this many segments. Each start adds one.
const MAX_SEGMENT_COUNT: usize = 16;

/// The payload of a frame. In a snapshot, only the last has a certificate.
#[derive(BorshSerialize, BorshDeserialize)]
struct Step {
    delta: Vec<u8>,
    certificate: Option<WireCertificate>,
}

/// A locked directory that holds one view.
pub struct ViewStore {
    directory: Directory,
    view: Option<View>,
    damage: Option<String>,
    served_height_file: ServedHeightFile,
    served_height: Option<Height>,
    /// How long before [`Self::open`] an earlier run recorded `served_height`.
    served_age: Duration,
    /// Numbers of the segments that the newest snapshot does not replace.
    segments: Vec<u64>,
    next_segment: u64,
    /// The last segment, if this process created it. Older ones may end in a torn frame.
    open_segment: Option<File>,
    log_bytes: u64,
    /// `None` while there is no snapshot that a log can extend.
    snapshot_bytes: Option<u64>,
    snapshot_thread: Option<JoinHandle<io::Result<u64>>>,
    _lock: File,
}

impl ViewStore {
    /// Fails if `path` holds another cluster's snapshot. Unlike [`Self::open`], it needs no earlier
    /// cluster file, so a caller can check `path` before it stores those there.
    pub fn check_cluster(path: &Path, cluster: &Cluster) -> io::Result<()> {
        let (snapshot_path, mut bytes) = (path.join(SNAPSHOT_NAME), Vec::new());
        let result = File::open(&snapshot_path)
            .and_then(|file| file.take(IDENTIFICATION_BYTES).read_to_end(&mut bytes))
            .map_err(LoadError::from_damage);
        let directory = Directory::new(path, cluster);
        let result = result.and_then(|_| directory.list_payloads(&snapshot_path, &bytes));
        directory.check_refusal(result).map(drop)
    }

    /// Locks `path`, and loads and verifies its view. Damaged files stay until a write replaces them.
    pub fn open(path: &Path, cluster: &Cluster) -> io::Result<Self> {
        let lock = lock_data_directory(path)?;
        let directory = Directory::new(path, cluster);
        let segments = directory.list_segments()?;
        let mut served_height_file = ServedHeightFile::new(path);
        let served_height = directory.check_refusal(served_height_file.read_height())?;
        let served_age = served_height_file.read_age();
        let (view, damage) = match directory
            .check_refusal(directory.load_view(&segments, cluster))?
        {
            Ok(view) => {
                let height = view.as_ref().map(View::get_height).unwrap_or_default();
                let damage = match served_height.clone() {
                    Ok(served_height) if served_height < height => {
                        // The caller serves this view next, even if the disk is full.
                        served_height_file.write_height(height).ok();
                        None
                    }
                    Ok(served_height) => (served_height > height).then(|| {
                        format!("its height is {height}, expected at least the served height {served_height}")
                    }),
                    Err(damage) => Some(damage),
                };
                (view, damage)
            }
            Err(damage) => (None, Some(damage)),
        };
        let served_height =
            (served_height.ok()).filter(|height| damage.is_none() || *height > Height::default());
        let get_size = |path: PathBuf| fs::metadata(path).map(|metadata| metadata.len());
        Ok(Self {
            log_bytes: segments
                .iter()
                .map(|segment| get_size(directory.get_segment_path(*segment)))
                .sum::<io::Result<_>>()?,
            snapshot_bytes: view
                .as_ref()
                .map(|_| get_size(path.join(SNAPSHOT_NAME)))
                .transpose()?,
            next_segment: segments
                .last()
                .map_or(0, |segment| segment.saturating_add(1)),
            directory,
            view,
            damage,
            served_height_file,
            served_height,
            served_age,
            segments,
            open_segment: None,
            snapshot_thread: None,
            _lock: lock,
        })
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
        self.served_height_file.write_height(height)
    }

    /// Like [`Self::write_served_height`] for an unknown height, which needs no disk space.
    pub fn invalidate_served_height(&mut self) -> io::Result<()> {
        self.served_height_file.invalidate_height()
    }

    /// Makes the view of `adoption`, which must be above the stored one, durable.
    pub fn write_view(&mut self, adoption: &Adoption) -> io::Result<()> {
        let result = (self.write_delta_or_snapshot(adoption))
            .and_then(|()| self.write_served_height(adoption.view.get_height()));
        if result.is_ok() {
            // The caller may have skipped the view of a transfer.
            let stored = self.view.replace(adoption.view.clone());
            if stored.is_none_or(|stored| adoption.base > stored.get_height()) {
                ChunkFile::remove_from(&self.directory.path);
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
        if self
            .snapshot_thread
            .as_ref()
            .is_some_and(JoinHandle::is_finished)
        {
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
        let frame = match &adoption.change {
            Change::Delta(delta) if is_exact && adoption.base <= stored.get_height() => {
                encode_step(delta, Some(view))
            }
            _ => encode_step(&view.get_table().diff(stored.get_table()), Some(view)),
        };
        self.append_frame(frame)?;
        let is_log_large = self.log_bytes > snapshot_bytes.max(MIN_COMPACTED_LOG_BYTES)
            || self.segments.len() > MAX_SEGMENT_COUNT;
        if is_log_large && self.snapshot_thread.is_none() {
            self.start_snapshot_thread(view)?;
        }
        Ok(())
    }

    fn append_frame(&mut self, frame: Vec<u8>) -> io::Result<()> {
        self.log_bytes += frame.len() as u64;
        if let Some(file) = &mut self.open_segment {
            let result = file.write_all(&frame).and_then(|()| file.sync_data());
            return result
                .map_err(|error| add_path(error, "append to the log in", &self.directory.path));
        }
        let path = self.directory.get_segment_path(self.next_segment);
        self.segments.push(self.next_segment);
        self.next_segment = self.next_segment.checked_add(1).ok_or_else(|| {
            io::Error::other(format!("{} has the maximum segment number", path.display()))
        })?;
        self.open_segment = Some(self.directory.create_file(&path, "log.partial", [frame])?);
        Ok(())
    }

    fn start_snapshot_thread(&mut self, view: &View) -> io::Result<()> {
        // Two threads would write the same file.
        self.join_snapshot_thread()?;
        let (directory, view, next_segment) =
            (self.directory.clone(), view.clone(), self.next_segment);
        (self.segments, self.open_segment, self.log_bytes) = (Vec::new(), None, 0);
        let thread = std::thread::Builder::new().name("snapshot".into());
        self.snapshot_thread =
            Some(thread.spawn(move || directory.write_snapshot(&view, next_segment))?);
        Ok(())
    }

    fn join_snapshot_thread(&mut self) -> io::Result<()> {
        if let Some(thread) = self.snapshot_thread.take() {
            self.snapshot_bytes = Some(
                thread
                    .join()
                    .map_err(|_| io::Error::other("the snapshot thread panicked"))??,
            );
        }
        Ok(())
    }
}

impl Drop for ViewStore {
    fn drop(&mut self) {
        self.join_snapshot_thread().ok();
    }
}

fn encode_step(delta: &Delta, view: Option<&View>) -> Vec<u8> {
    let step = Step {
        delta: delta.encode(),
        certificate: view.map(|view| view.get_certificate().to_wire()),
    };
    Framing::PACKED.encode(&encode_borsh(&step))
}

#[derive(Clone)]
struct Directory {
    path: PathBuf,
    cluster_id: Hash,
}

impl Directory {
    fn new(path: &Path, cluster: &Cluster) -> Self {
        Self {
            path: path.to_owned(),
            cluster_id: cluster.get_file().cluster_id,
        }
    }

    /// The inner error describes damage.
    fn check_refusal<T>(&self, result: Result<T, LoadError>) -> io::Result<Result<T, String>> {
        match result {
            Ok(value) => Ok(Ok(value)),
            Err(LoadError::Damaged(reason)) => Ok(Err(reason)),
            Err(LoadError::Refused(reason)) => Err(io::Error::other(format!(
                "data_directory {} cannot be used: {reason}",
                self.path.display()
            ))),
        }
    }

    fn get_segment_path(&self, segment: u64) -> PathBuf {
        self.path.join(format!("{SEGMENT_PREFIX}{segment}"))
    }

    fn list_segments(&self) -> io::Result<Vec<u64>> {
        let mut segments = Vec::new();
        for entry in
            fs::read_dir(&self.path).map_err(|error| add_path(error, "list", &self.path))?
        {
            let name = entry?.file_name();
            segments.extend(
                name.to_str()
                    .and_then(|name| name.strip_prefix(SEGMENT_PREFIX)?.parse::<u64>().ok()),
            );
        }
        segments.sort_unstable();
        Ok(segments)
    }

    /// Creates `path` atomically and durably. The fixed `partial_name` bounds what crashes leave behind.
    fn create_file(
        &self,
        path: &Path,
        partial_name: &str,
        frames: impl IntoIterator<Item = Vec<u8>>,
    ) -> io::Result<File> {
        let partial_path = self.path.join(partial_name);
        let header = [
            FORMAT.encode_header(),
            Framing::PACKED.encode(&self.cluster_id.0),
        ];
        let write_file = || {
            let mut file = File::create(&partial_path)?;
            header
                .into_iter()
                .chain(frames)
                .try_for_each(|bytes| file.write_all(&bytes))?;
            file.sync_all()?;
            fs::rename(&partial_path, path)?;
            Ok(file)
        };
        let file = write_file().map_err(|error| {
            // The unfinished file may be what filled the disk.
            fs::remove_file(&partial_path).ok();
            add_path(error, "write", path)
        })?;
        sync_directory(&self.path)?;
        Ok(file)
    }

    /// Replaces the snapshot and the segments below `next_segment`. Returns the snapshot's size.
    fn write_snapshot(&self, view: &View, next_segment: u64) -> io::Result<u64> {
        let mut remainder = Some(KeyRange::FULL);
        let frames = std::iter::from_fn(|| {
            let delta;
            (delta, remainder) = view
                .get_table()
                .read_range(remainder?, SNAPSHOT_FRAME_RECORD_COUNT);
            Some(encode_step(&delta, remainder.is_none().then_some(view)))
        });
        let file = self.create_file(&self.path.join(SNAPSHOT_NAME), "snapshot.partial", frames)?;
        for segment in self
            .list_segments()?
            .into_iter()
            .filter(|segment| *segment < next_segment)
        {
            let path = self.get_segment_path(segment);
            fs::remove_file(&path).map_err(|error| add_path(error, "remove", &path))?;
        }
        sync_directory(&self.path)?;
        Ok(file.metadata()?.len())
    }

    fn load_view(&self, segments: &[u64], cluster: &Cluster) -> Result<Option<View>, LoadError> {
        let snapshot_path = self.path.join(SNAPSHOT_NAME);
        let has_snapshot = snapshot_path.try_exists().map_err(|error| {
            LoadError::Refused(add_path(error, "stat", &snapshot_path).to_string())
        })?;
        if !has_snapshot {
            return if segments.is_empty() {
                Ok(None)
            } else {
                Err(LoadError::from_damage("the snapshot is missing"))
            };
        }
        let (mut table, mut certificate) = (Table::default(), None::<WireCertificate>);
        let get_height = |certificate: &Option<WireCertificate>| {
            certificate
                .as_ref()
                .map(|certificate| certificate.header.height)
        };
        for path in std::iter::once(snapshot_path).chain(
            segments
                .iter()
                .map(|segment| self.get_segment_path(*segment)),
        ) {
            for step in self.read_steps(&path)? {
                // A crash can leave segments that the snapshot has replaced.
                if certificate.is_none() || get_height(&step.certificate) > get_height(&certificate)
                {
                    table = table.join_delta(
                        &Delta::decode(&step.delta, u32::MAX as usize)
                            .map_err(|error| LoadError::from_unknown_record(&path, error))?,
                    );
                    certificate = step.certificate;
                }
            }
        }
        let certificate =
            certificate.ok_or_else(|| LoadError::from_damage("the snapshot is incomplete"))?;
        let cluster = cluster.select_epoch(certificate.header.cluster_hash);
        let view = verify_certificate(certificate, cluster)
            .and_then(|certificate| View::new(certificate, table));
        view.map(Some).map_err(LoadError::from_damage)
    }

    /// An invalid last frame is omitted: it cannot be told from a torn write, whose view was never served.
    fn read_steps(&self, path: &Path) -> Result<Vec<Step>, LoadError> {
        // The previous process may have ended between a write and its sync.
        let bytes = read_durable(path).map_err(|error| LoadError::Refused(error.to_string()))?;
        (self.list_payloads(path, &bytes)?.into_iter())
            .map(borsh::from_slice)
            .collect::<io::Result<_>>()
            .map_err(|error| LoadError::from_unknown_record(path, error))
    }

    /// Checks the cluster id in `bytes`, the contents of `path`, and returns the later frames.
    fn list_payloads<'a>(&self, path: &Path, bytes: &'a [u8]) -> Result<Vec<&'a [u8]>, LoadError> {
        let frames =
            (FORMAT.strip_header(bytes)).map_err(|error| LoadError::from_header(path, error))?;
        let scan = Framing::PACKED.scan(frames);
        let Some((cluster_id, steps)) = scan
            .payloads
            .split_first()
            .filter(|_| scan.tail != Tail::LaterFrame)
        else {
            return Err(LoadError::Damaged(format!(
                "frame {} of {} is invalid",
                scan.payloads.len(),
                path.display()
            )));
        };
        let cluster_id: Hash = borsh::from_slice(cluster_id)
            .map_err(|error| LoadError::from_unknown_record(path, error))?;
        if cluster_id != self.cluster_id {
            return Err(LoadError::Refused(format!(
                "its cluster_id is {cluster_id}, expected {}",
                self.cluster_id
            )));
        }
        Ok(steps.to_vec())
    }
}
