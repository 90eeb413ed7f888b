//! The snapshot file: the id of the segment at which replay starts, then the table in chunks.
//!
//! The snapshot is fuzzy. Each chunk is read from the view that is published at that moment, so
//! no old table stays in memory. Replaying the log joins in whatever a chunk lacks.

use std::io;
use std::sync::Arc;

use curlew_storage::{Disk, LoadError, Segment, SegmentLog};
use curlew_table::{KeyRange, TableLoader};
use curlew_types::frame::FileFormat;
use curlew_types::{Height, View, encode_borsh};

use super::segment::SegmentId;
use super::{Result, StorageOptions};

pub const SNAPSHOT_FILE_NAME: &str = "snapshot";

/// The version covers the log files too, which cannot be read without the snapshot. So it must rise
/// with each change to `LogRecord`.
const FORMAT: FileFormat = FileFormat {
    name: "data directory",
    magic: *b"CURLEWDB",
    version: 2,
};
/// Has the same layout, but its oldest readers take a `LogRecord::RateLimits` for damage.
const PREVIOUS_FORMAT: FileFormat = FileFormat {
    version: 1,
    ..FORMAT
};

/// The writer syncs after this many bytes, which bounds the dirty data that a log sync can queue behind.
const SYNC_INTERVAL_BYTES: u64 = 512 << 10;

/// The reader's bound on records per chunk, far above any `chunk_record_count` in use.
const MAX_CHUNK_RECORD_COUNT: usize = 1 << 20;

pub(super) fn build_snapshot(disk: &Arc<dyn Disk>) -> Segment {
    Segment::new(disk, SNAPSHOT_FILE_NAME, FORMAT)
}

/// Writes the start of a snapshot, which is also a complete snapshot of the empty table.
pub(super) fn create_temporary(snapshot: &Segment, id: SegmentId) -> io::Result<SegmentLog> {
    let mut log = snapshot.create_temporary()?;
    log.write_payload(&encode_borsh(&id)).map(|()| log)
}

/// Converts the snapshot `bytes` from `PREVIOUS_FORMAT`, and returns whether it had that format.
pub(super) fn upgrade_header(bytes: &mut [u8]) -> bool {
    let is_previous = PREVIOUS_FORMAT.strip_header(bytes).is_ok();
    if is_previous {
        let header = FORMAT.encode_header();
        bytes[..header.len()].copy_from_slice(&header);
    }
    is_previous
}

/// A missing chunk is not detected here, but by the root check after replay.
pub(super) fn decode_snapshot(
    snapshot: &Segment,
    bytes: &[u8],
) -> Result<(SegmentId, TableLoader), LoadError> {
    let contents = snapshot.scan_frames(bytes)?;
    if contents.is_torn {
        return Err(snapshot.build_damage_error("its last frame is invalid"));
    }
    let segment_id = snapshot.decode_record(contents.records[0])?;
    let loader = TableLoader::from_snapshot(&contents.records[1..], MAX_CHUNK_RECORD_COUNT);
    Ok((
        segment_id,
        loader.map_err(|error| snapshot.build_format_error(error))?,
    ))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotProgress {
    /// Nothing was written, because the view is older than the checkpoint.
    ViewTooOld,
    ChunkWritten,
    /// The new snapshot has durably replaced the old one.
    Finished,
}

/// Writes one snapshot, a chunk per call.
pub struct SnapshotWriter {
    snapshot: Segment,
    segment_id: SegmentId,
    checkpoint_height: Height,
    chunk_record_count: usize,
    log: Option<SegmentLog>,
    synced_length: u64,
    remainder: Option<KeyRange>,
}

impl SnapshotWriter {
    pub(super) fn new(
        disk: &Arc<dyn Disk>,
        segment_id: SegmentId,
        checkpoint_height: Height,
        options: &StorageOptions,
    ) -> Self {
        Self {
            snapshot: build_snapshot(disk),
            segment_id,
            checkpoint_height,
            chunk_record_count: options.chunk_record_count.min(MAX_CHUNK_RECORD_COUNT),
            log: None,
            synced_length: 0,
            remainder: Some(KeyRange::FULL),
        }
    }

    /// Writes the next chunk from `view`, whose adoption must be synced: pass a published view.
    pub fn write_chunk(&mut self, view: &View) -> Result<SnapshotProgress> {
        let Some(range) = self.remainder else {
            return Ok(SnapshotProgress::Finished);
        };
        if view.get_height() < self.checkpoint_height {
            return Ok(SnapshotProgress::ViewTooOld);
        }
        let log = match &mut self.log {
            Some(log) => log,
            absent => absent.insert(create_temporary(&self.snapshot, self.segment_id)?),
        };
        let (delta, remainder) = view.get_table().read_range(range, self.chunk_record_count);
        log.write_payload(&delta.encode())?;
        if remainder.is_none() || log.get_length() - self.synced_length >= SYNC_INTERVAL_BYTES {
            log.get_file().sync_data()?;
            self.synced_length = log.get_length();
        }
        if remainder.is_none() {
            (self.snapshot.disk).commit_file(
                &self.snapshot.temporary_name,
                SNAPSHOT_FILE_NAME,
                Ok(()),
            )?;
        }
        self.remainder = remainder;
        Ok(remainder.map_or(SnapshotProgress::Finished, |_| {
            SnapshotProgress::ChunkWritten
        }))
    }
}
