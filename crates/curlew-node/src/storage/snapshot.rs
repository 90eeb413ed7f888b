//! The snapshot file: the id of the segment at which replay starts, then the table in chunks.
//!
//! The snapshot is fuzzy. Each chunk is read from the view that is published at that moment, so
//! no old table stays in memory. Replaying the log joins in whatever a chunk lacks.

use std::io;
use std::sync::Arc;

use curlew_table::{KeyRange, TableLoader};
use curlew_types::frame::{FileFormat, Framing, HeaderError, Tail};
use curlew_types::{Height, View};

use super::recovery::LoadError;
use super::segment::SegmentId;
use super::{Disk, DiskFile, Error, Result, StorageOptions};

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

pub(super) fn get_temporary_name(file_name: &str) -> String {
    format!("{file_name}.tmp")
}

/// Encodes the start of a snapshot, which is also a complete snapshot of the empty table.
pub(super) fn encode_preamble(segment_id: SegmentId) -> io::Result<Vec<u8>> {
    Ok([
        FORMAT.encode_header(),
        Framing::PACKED.encode(&borsh::to_vec(&segment_id)?),
    ]
    .concat())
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
pub(super) fn decode_snapshot(bytes: &[u8]) -> Result<(SegmentId, TableLoader), LoadError> {
    let frames = FORMAT.strip_header(bytes).map_err(|error| match error {
        HeaderError::Damaged { .. } => LoadError::new_damaged(SNAPSHOT_FILE_NAME, error),
        HeaderError::UnknownVersion { .. } => LoadError::Fatal(Error::UnknownVersion(error)),
    })?;
    let scan = Framing::PACKED.scan(frames);
    let (Tail::Empty, [preamble, chunks @ ..]) = (scan.tail, &scan.payloads[..]) else {
        return Err(LoadError::new_damaged(
            SNAPSHOT_FILE_NAME,
            format!("frame {} is invalid", scan.payloads.len()),
        ));
    };
    let segment_id = borsh::from_slice(preamble)
        .map_err(|error| LoadError::new_undecodable(SNAPSHOT_FILE_NAME, error))?;
    let loader = TableLoader::from_snapshot(chunks, MAX_CHUNK_RECORD_COUNT)
        .map_err(|error| LoadError::new_undecodable(SNAPSHOT_FILE_NAME, error))?;
    Ok((segment_id, loader))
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
    disk: Arc<dyn Disk>,
    segment_id: SegmentId,
    checkpoint_height: Height,
    chunk_record_count: usize,
    file: Option<Box<dyn DiskFile>>,
    length: u64,
    synced_length: u64,
    remainder: Option<KeyRange>,
}

impl SnapshotWriter {
    pub(super) fn new(
        disk: Arc<dyn Disk>,
        segment_id: SegmentId,
        checkpoint_height: Height,
        options: &StorageOptions,
    ) -> Self {
        Self {
            disk,
            segment_id,
            checkpoint_height,
            chunk_record_count: options.chunk_record_count.min(MAX_CHUNK_RECORD_COUNT),
            file: None,
            length: 0,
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
        let temporary_name = get_temporary_name(SNAPSHOT_FILE_NAME);
        let (file, mut bytes) = match &mut self.file {
            Some(file) => (file, Vec::new()),
            file => (
                file.insert(self.disk.create_file(&temporary_name)?),
                encode_preamble(self.segment_id)?,
            ),
        };
        let (delta, remainder) = view.get_table().read_range(range, self.chunk_record_count);
        bytes.extend(Framing::PACKED.encode(&delta.encode()));
        file.write_at(self.length, &bytes)?;
        self.length += bytes.len() as u64;
        if remainder.is_none() || self.length - self.synced_length >= SYNC_INTERVAL_BYTES {
            file.sync_data()?;
            self.synced_length = self.length;
        }
        if remainder.is_none() {
            self.disk.rename_file(&temporary_name, SNAPSHOT_FILE_NAME)?;
            self.disk.sync_directory()?;
        }
        self.remainder = remainder;
        Ok(remainder.map_or(SnapshotProgress::Finished, |_| {
            SnapshotProgress::ChunkWritten
        }))
    }
}
