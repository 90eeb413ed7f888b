//! Reads a data directory, decides whether it is intact, and replaces one that is not.

use std::fmt::Display;
use std::io;
use std::sync::Arc;

use curlew_protocol::{DurableState, LogRecord, Recovery, RecoveryError};
use curlew_types::frame::Tail;
use curlew_types::{Cluster, Height};

use super::segment::{Batch, LOG_FILE_NAMES, Segment, SegmentId};
use super::snapshot::{
    SNAPSHOT_FILE_NAME, decode_snapshot, encode_preamble, get_temporary_name, upgrade_header,
};
use super::{Disk, Error, StorageOptions};

/// An intact data directory always has all of these files.
pub(super) const FILE_NAMES: [&str; 3] = [LOG_FILE_NAMES[0], LOG_FILE_NAMES[1], SNAPSHOT_FILE_NAME];

pub(super) enum LoadError {
    /// The disk is lost, for the given reason.
    Damaged(String),
    /// The files may be intact, and must be kept.
    Fatal(Error),
}

impl LoadError {
    pub fn new_damaged(file_name: &str, cause: impl Display) -> Self {
        Self::Damaged(format!("{file_name}: {cause}"))
    }

    /// A frame with a valid checksum holds what a node wrote, so it is no damage.
    pub fn new_undecodable(file_name: &'static str, cause: impl Display) -> Self {
        let cause = cause.to_string();
        Self::Fatal(Error::Undecodable { file_name, cause })
    }
}

impl From<io::Error> for LoadError {
    fn from(error: io::Error) -> Self {
        Self::Fatal(error.into())
    }
}

impl From<RecoveryError> for LoadError {
    fn from(error: RecoveryError) -> Self {
        match error {
            RecoveryError::OtherCluster { .. } => Self::Fatal(Error::OtherCluster(Box::new(error))),
            RecoveryError::Snapshot(_) => Self::new_undecodable(SNAPSHOT_FILE_NAME, error),
            _ => Self::Damaged(error.to_string()),
        }
    }
}

pub(super) struct Loaded {
    pub state: DurableState,
    pub segment: Segment,
    /// The height of the checkpoint that starts `segment`, if its snapshot has yet to be written.
    pub unfinished_snapshot_height: Option<Height>,
}

/// Returns the decided height if `record` is a checkpoint.
pub(super) fn get_checkpoint_height(record: &LogRecord) -> Option<Height> {
    let LogRecord::Checkpoint(checkpoint) = record else {
        return None;
    };
    Some(
        checkpoint
            .certificate
            .as_ref()
            .map_or_else(Height::default, |certificate| certificate.header.height),
    )
}

pub(super) fn load_files(disk: &dyn Disk, cluster: &Arc<Cluster>) -> Result<Loaded, LoadError> {
    // The previous process may have ended between a rename and its directory sync.
    disk.sync_directory()?;
    let mut snapshot = read_required(disk, SNAPSHOT_FILE_NAME)?;
    let is_upgraded = upgrade_header(&mut snapshot);
    let (first_id, loader) = decode_snapshot(&snapshot)?;
    let upgraded_snapshot = is_upgraded.then_some(snapshot);
    let mut replay = Replay {
        recovery: Recovery::new(cluster.clone(), loader),
        next_batch_index: None,
    };
    let first = replay.apply_segment(disk, first_id)?;
    let first = first.ok_or_else(|| {
        LoadError::new_damaged(
            first_id.get_file_name(),
            "the snapshot's checkpoint is missing",
        )
    })?;
    let second = replay.apply_segment(disk, first_id.get_next())?;
    let state = replay.recovery.finish()?;

    // An unfinished snapshot may be what filled the disk.
    let temporary_name = get_temporary_name(SNAPSHOT_FILE_NAME);
    if disk.has_file(&temporary_name)? {
        disk.remove_file(&temporary_name)?;
    }
    // An older release must refuse the directory before the log gets a record that it cannot decode.
    if let Some(bytes) = upgraded_snapshot {
        write_temporary_file(disk, SNAPSHOT_FILE_NAME, &bytes)?;
        disk.rename_file(&temporary_name, SNAPSHOT_FILE_NAME)?;
        disk.sync_directory()?;
    }
    let last = second.unwrap_or(first);
    let file = disk.open_file(last.id.get_file_name())?;
    let mut segment = Segment::open(
        file,
        last.id,
        last.length,
        replay.next_batch_index.unwrap_or_default(),
    )?;
    segment.first_batch_bytes = last.first_batch_bytes;
    Ok(Loaded {
        state,
        segment,
        unfinished_snapshot_height: second.map(|second| second.checkpoint_height),
    })
}

fn write_temporary_file(disk: &dyn Disk, file_name: &str, bytes: &[u8]) -> io::Result<()> {
    let mut file = disk.create_file(&get_temporary_name(file_name))?;
    file.write_at(0, bytes)?;
    file.sync_data()
}

fn read_required(disk: &dyn Disk, file_name: &str) -> Result<Vec<u8>, LoadError> {
    if !disk.has_file(file_name)? {
        return Err(LoadError::new_damaged(file_name, "the file is missing"));
    }
    Ok(disk.read_durable(file_name)?)
}

struct Replay {
    recovery: Recovery,
    next_batch_index: Option<u64>,
}

#[derive(Clone, Copy)]
struct ReplayedSegment {
    id: SegmentId,
    length: u64,
    first_batch_bytes: u64,
    checkpoint_height: Height,
}

impl Replay {
    /// Returns `None` if the segment has no frame.
    fn apply_segment(
        &mut self,
        disk: &dyn Disk,
        id: SegmentId,
    ) -> Result<Option<ReplayedSegment>, LoadError> {
        let report_damage = |cause: String| LoadError::new_damaged(id.get_file_name(), cause);
        let bytes = read_required(disk, id.get_file_name())?;
        let scan = id.get_framing().scan(&bytes);
        let length = scan.valid_length as u64;
        match scan.tail {
            Tail::Invalid if bytes.len() - scan.valid_length >= id.get_framing().alignment => {}
            Tail::Invalid | Tail::Empty | Tail::Truncated => {
                return Err(report_damage(format!("truncated to {} bytes", bytes.len())));
            }
            Tail::LaterFrame => {
                return Err(report_damage(format!(
                    "the synced frame at offset {length} is invalid"
                )));
            }
        }
        let mut checkpoint_height = None;
        let first_batch_bytes = scan.payloads.first().map_or(0, |first| first.len() as u64);
        for payload in scan.payloads {
            let Batch::<Vec<LogRecord>> { index, records } = borsh::from_slice(payload)
                .map_err(|error| LoadError::new_undecodable(id.get_file_name(), error))?;
            if let Some(expected) = self.next_batch_index.filter(|expected| *expected != index) {
                return Err(report_damage(format!(
                    "batch index is {index}, expected {expected}"
                )));
            }
            self.next_batch_index = Some(index.wrapping_add(1));
            for record in records {
                if checkpoint_height.is_none() {
                    checkpoint_height = Some(
                        get_checkpoint_height(&record).ok_or(RecoveryError::MissingCheckpoint)?,
                    );
                }
                self.recovery.apply_record(record)?;
            }
        }
        Ok(checkpoint_height.map(|checkpoint_height| ReplayedSegment {
            id,
            length,
            first_batch_bytes,
            checkpoint_height,
        }))
    }
}

/// Writes a data directory that holds `state`, whose table must be empty. Existing files are
/// renamed to `NAME.damaged`, which replaces those of an earlier loss.
pub(super) fn replace_files(
    disk: &dyn Disk,
    id: SegmentId,
    state: &DurableState,
    options: &StorageOptions,
) -> io::Result<Segment> {
    let mut segment = Segment::open(
        disk.create_file(&get_temporary_name(id.get_file_name()))?,
        id,
        0,
        0,
    )?;
    segment.append_batch(&[state.to_checkpoint()], options)?;
    for (file_name, bytes) in [
        (id.get_next().get_file_name(), vec![0; options.block_bytes]),
        (SNAPSHOT_FILE_NAME, encode_preamble(id)?),
    ] {
        write_temporary_file(disk, file_name, &bytes)?;
    }
    for file_name in FILE_NAMES {
        if disk.has_file(file_name)? {
            disk.rename_file(file_name, &format!("{file_name}.damaged"))?;
        }
    }
    // From here to the last sync, a crash leaves a file missing, so the disk is lost again.
    disk.sync_directory()?;
    for file_name in FILE_NAMES {
        disk.rename_file(&get_temporary_name(file_name), file_name)?;
    }
    disk.sync_directory()?;
    // Reopen the file, so that I/O errors show its final name.
    Segment::open(disk.open_file(id.get_file_name())?, id, segment.length, 1)
}
