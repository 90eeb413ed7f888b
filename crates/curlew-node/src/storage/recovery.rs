//! Reads a data directory, decides whether it is intact, and replaces one that is not.

use std::io;
use std::sync::Arc;

use curlew_protocol::{DurableState, LogRecord, Recovery, RecoveryError};
use curlew_storage::{Disk, Segment, get_temporary_name};
use curlew_types::frame::Tail;
use curlew_types::{Cluster, Height};

use super::segment::{Batch, LOG_FILE_NAMES, OpenSegment, SegmentId};
use super::snapshot::{
    SNAPSHOT_FILE_NAME, build_snapshot, create_temporary, decode_snapshot, upgrade_header,
};
use super::{Error, Result, StorageOptions};

/// An intact data directory always has all of these files.
pub(super) const FILE_NAMES: [&str; 3] = [LOG_FILE_NAMES[0], LOG_FILE_NAMES[1], SNAPSHOT_FILE_NAME];

fn convert_error(file: &Segment, error: RecoveryError) -> Error {
    match error {
        RecoveryError::OtherCluster { .. } => Error::OtherCluster(Box::new(error)),
        RecoveryError::Snapshot(_) => build_snapshot(&file.disk).build_format_error(error).into(),
        _ => file.build_damage_error(error).into(),
    }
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

/// Also returns the height of the checkpoint that starts the segment, if its snapshot has yet to be written.
pub(super) fn load_files(
    disk: &Arc<dyn Disk>,
    cluster: &Arc<Cluster>,
    options: &StorageOptions,
) -> Result<(DurableState, OpenSegment, Option<Height>)> {
    // The previous process may have ended between a rename and its directory sync.
    disk.sync_directory()?;
    let snapshot = build_snapshot(disk);
    let mut bytes = read_required(&snapshot)?;
    let is_upgraded = upgrade_header(&mut bytes);
    let (first_id, loader) = decode_snapshot(&snapshot, &bytes)?;
    let upgraded_bytes = is_upgraded.then_some(bytes);
    let mut replay = Replay {
        recovery: Recovery::new(cluster.clone(), loader),
        next_batch_index: None,
    };
    let first = (replay.apply_segment(&snapshot, first_id)?)
        .ok_or_else(|| snapshot.build_damage_error("its checkpoint is missing from the log"))?;
    let second = replay.apply_segment(&snapshot, first_id.get_next())?;
    let state = (replay.recovery.finish()).map_err(|error| convert_error(&snapshot, error))?;

    // An unfinished snapshot may be what filled the disk.
    disk.remove_file(&snapshot.temporary_name)?;
    // An older release must refuse the directory before the log gets a record that it cannot decode.
    if let Some(bytes) = upgraded_bytes {
        disk.replace_file(SNAPSHOT_FILE_NAME, &bytes)?;
    }
    let (last, next_batch_index) = (
        second.unwrap_or(first),
        replay.next_batch_index.unwrap_or(0),
    );
    let file = disk.open_direct(last.id.get_file_name())?;
    let mut segment = OpenSegment::new(file, last.id, last.length, next_batch_index, options)?;
    segment.first_batch_bytes = last.first_batch_bytes;
    Ok((
        state,
        segment,
        second.map(|second| second.checkpoint_height),
    ))
}

fn read_required(file: &Segment) -> Result<Vec<u8>> {
    (file.read_bytes()?).ok_or_else(|| file.build_damage_error("it is missing").into())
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
        snapshot: &Segment,
        id: SegmentId,
    ) -> Result<Option<ReplayedSegment>> {
        let file = Segment::new(&snapshot.disk, id.get_file_name(), snapshot.format);
        let report_damage = |cause: String| Err(file.build_damage_error(cause).into());
        let bytes = read_required(&file)?;
        let scan = id.get_framing().scan(&bytes);
        let length = scan.valid_length as u64;
        match scan.tail {
            Tail::Invalid if bytes.len() - scan.valid_length >= id.get_framing().alignment => {}
            Tail::Invalid | Tail::Empty | Tail::Truncated => {
                return report_damage(format!("truncated to {} bytes", bytes.len()));
            }
            Tail::LaterFrame => {
                return report_damage(format!("the synced frame at offset {length} is invalid"));
            }
        }
        let mut checkpoint_height = None;
        let first_batch_bytes = scan.payloads.first().map_or(0, |first| first.len() as u64);
        for payload in scan.payloads {
            let Batch::<Vec<LogRecord>> { index, records } = file.decode_record(payload)?;
            if let Some(expected) = self.next_batch_index.filter(|expected| *expected != index) {
                return report_damage(format!("batch index is {index}, expected {expected}"));
            }
            self.next_batch_index = Some(index.wrapping_add(1));
            for record in records {
                checkpoint_height = checkpoint_height.or_else(|| get_checkpoint_height(&record));
                (checkpoint_height.ok_or(RecoveryError::MissingCheckpoint))
                    .and_then(|_| self.recovery.apply_record(record))
                    .map_err(|error| convert_error(&file, error))?;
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
    disk: &Arc<dyn Disk>,
    id: SegmentId,
    state: &DurableState,
    options: &StorageOptions,
) -> io::Result<OpenSegment> {
    let file = disk.create_file(&get_temporary_name(id.get_file_name()))?;
    let mut segment = OpenSegment::new(file, id, 0, 0, options)?;
    segment.append_batch(&[state.to_checkpoint()])?;
    let other_name = get_temporary_name(id.get_next().get_file_name());
    disk.write_file(&other_name, &vec![0; options.block_bytes])?;
    (create_temporary(&build_snapshot(disk), id)?.get_file()).sync_data()?;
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
    let file = disk.open_direct(id.get_file_name())?;
    OpenSegment::new(file, id, segment.log.get_length(), 1, options)
}
