//! A log segment: one frame per group commit, in one of two files that are reused in turn.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_protocol::LogRecord;
use curlew_storage::{Disk, DiskFile, SegmentLog};
use curlew_types::frame::Framing;

use super::StorageOptions;

pub const LOG_FILE_NAMES: [&str; 2] = ["log-0", "log-1"];

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct SegmentId {
    /// Random in a new data directory, and incremented per segment. It is also the frames' salt.
    number: u64,
    block_bytes: usize,
}

impl SegmentId {
    pub fn new(number: u64, options: &StorageOptions) -> Self {
        Self {
            number,
            block_bytes: options.block_bytes,
        }
    }

    pub fn get_next(self) -> Self {
        Self {
            number: self.number.wrapping_add(1),
            ..self
        }
    }

    pub fn get_file_name(self) -> &'static str {
        LOG_FILE_NAMES[(self.number % 2) as usize]
    }

    pub fn get_framing(self) -> Framing {
        Framing {
            salt: self.number,
            alignment: self.block_bytes.max(1),
        }
    }
}

/// The payload of a frame.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Batch<Records> {
    /// Consecutive across segments, which exposes a gap at the end of the previous segment.
    pub index: u64,
    pub records: Records,
}

pub(super) struct OpenSegment {
    pub id: SegmentId,
    pub log: SegmentLog,
    /// The size of the frame that holds the segment's checkpoint.
    pub first_batch_bytes: u64,
    next_batch_index: u64,
}

impl OpenSegment {
    /// Prepares `file` for a frame at offset `length`.
    pub fn new(
        file: Box<dyn DiskFile>,
        id: SegmentId,
        length: u64,
        next_batch_index: u64,
        options: &StorageOptions,
    ) -> io::Result<Self> {
        Ok(Self {
            id,
            log: SegmentLog::open_preallocated(
                file,
                length,
                id.get_framing(),
                options.growth_bytes,
            )?,
            first_batch_bytes: 0,
            next_batch_index,
        })
    }

    /// Writes `records` as the first frame of the next segment. The other file must be free.
    pub fn start_next(
        &self,
        disk: &dyn Disk,
        records: &[LogRecord],
        options: &StorageOptions,
    ) -> io::Result<Self> {
        let id = self.id.get_next();
        let file = disk.open_direct(id.get_file_name())?;
        let mut next = Self::new(file, id, 0, self.next_batch_index, options)?;
        next.append_batch(records)?;
        next.first_batch_bytes = next.log.get_length();
        Ok(next)
    }

    pub fn append_batch(&mut self, records: &[LogRecord]) -> io::Result<()> {
        let index = self.next_batch_index;
        self.next_batch_index = index.wrapping_add(1);
        self.log.append_record(&Batch { index, records })
    }
}
