//! A log segment: one frame per group commit, in one of two files that are reused in turn.
//!
//! Recovery relies on two invariants. A frame is written only after every earlier frame is
//! synced, so only the last can be torn. And a file's synced length extends a block past a frame
//! before that frame is written, so a shorter file was truncated.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_protocol::LogRecord;
use curlew_types::frame::Framing;

use super::{Disk, DiskFile, StorageOptions};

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

pub(super) struct Segment {
    pub id: SegmentId,
    /// The offset of the next frame.
    pub length: u64,
    /// The size of the batch that holds the segment's checkpoint.
    pub first_batch_bytes: u64,
    next_batch_index: u64,
    file: Box<dyn DiskFile>,
    file_length: u64,
}

impl Segment {
    /// Prepares `file` for a frame at offset `length`.
    pub fn open(
        mut file: Box<dyn DiskFile>,
        id: SegmentId,
        length: u64,
        next_batch_index: u64,
    ) -> io::Result<Self> {
        // Erase the header of a torn frame: a second torn write could otherwise complete it.
        // The sync also covers a truncation since the file was last used.
        let file_length = file.get_length()?;
        let erased_length = id
            .block_bytes
            .min(file_length.saturating_sub(length) as usize);
        file.write_at(length, &vec![0; erased_length])?;
        file.sync_data()?;
        Ok(Self {
            id,
            length,
            first_batch_bytes: 0,
            next_batch_index,
            file,
            file_length,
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
        let mut next = Self::open(
            disk.open_file(id.get_file_name())?,
            id,
            0,
            self.next_batch_index,
        )?;
        next.append_batch(records, options)?;
        Ok(next)
    }

    pub fn append_batch(
        &mut self,
        records: &[LogRecord],
        options: &StorageOptions,
    ) -> io::Result<()> {
        let batch = Batch {
            index: self.next_batch_index,
            records,
        };
        let frame = {
            let payload = borsh::to_vec(&batch)?;
            if self.length == 0 {
                self.first_batch_bytes = payload.len() as u64;
            }
            self.id.get_framing().encode(&payload)
        };
        let end = self.length + frame.len() as u64;
        if end + self.id.block_bytes as u64 > self.file_length {
            self.file.write_at(end, &vec![0; options.growth_bytes])?;
            self.file.sync_data()?;
            self.file_length = end + options.growth_bytes as u64;
        }
        self.file.write_at(self.length, &frame)?;
        self.file.sync_data()?;
        self.length = end;
        self.next_batch_index = self.next_batch_index.wrapping_add(1);
        Ok(())
    }
}
