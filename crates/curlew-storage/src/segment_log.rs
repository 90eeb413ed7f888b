//! Appends checksummed frames to one file.
//!
//! A frame is appended only after every earlier one is synced, so a crash can tear only the last.

use std::io;

use borsh::BorshSerialize;
use curlew_types::frame::Framing;

use crate::disk::DiskFile;

pub struct SegmentLog {
    file: Box<dyn DiskFile>,
    framing: Framing,
    /// The offset of the next frame.
    length: u64,
    preallocation: Option<Preallocation>,
}

/// The file's synced length extends a block past a frame before that frame is written, so a shorter
/// file was truncated, and most syncs change no metadata.
struct Preallocation {
    file_length: u64,
    growth_bytes: usize,
}

impl SegmentLog {
    /// Continues `file` at offset `length`, and removes a torn frame there.
    pub(crate) fn open(file: Box<dyn DiskFile>, length: u64) -> io::Result<Self> {
        if file.truncate(length)? {
            file.sync_data()?;
        }
        Ok(Self {
            file,
            framing: Framing::PACKED,
            length,
            preallocation: None,
        })
    }

    /// Continues at offset `length` in a file that is overwritten in place, and that grows by
    /// `growth_bytes` of zeros, at least one block of `framing`.
    pub fn open_preallocated(
        file: Box<dyn DiskFile>,
        length: u64,
        framing: Framing,
        growth_bytes: usize,
    ) -> io::Result<Self> {
        // Erase the header of a torn frame: a second torn write could otherwise complete it.
        // The sync also covers a truncation since the file was last used.
        let file_length = file.get_length()?;
        let erased_length = (framing.alignment).min(file_length.saturating_sub(length) as usize);
        file.write_at(length, &vec![0; erased_length])?;
        file.sync_data()?;
        Ok(Self {
            file,
            framing,
            length,
            preallocation: Some(Preallocation {
                file_length,
                growth_bytes,
            }),
        })
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    pub fn get_file(&self) -> &dyn DiskFile {
        &*self.file
    }

    /// Whether nothing else has moved, removed or resized the file.
    pub fn is_intact(&self) -> bool {
        self.file.is_linked() && self.file.get_length().ok() == Some(self.length)
    }

    /// Makes `record` durable. A failed call removes its frame, since a second fsync would succeed
    /// without it. So the call may be repeated, except in a preallocated file.
    pub fn append_record(&mut self, record: &impl BorshSerialize) -> io::Result<()> {
        let length = self.length;
        let frame = self.framing.encode(&borsh::to_vec(record)?);
        let result = (self.write_frame(&frame)).and_then(|()| self.file.sync_data());
        if result.is_err() && self.preallocation.is_none() {
            self.length = length;
            self.file.truncate(length).map_err(io::Error::other)?;
        }
        result
    }

    /// Writes a frame without a sync, to a file that is not in use yet or whose loss is harmless.
    pub fn write_payload(&mut self, payload: &[u8]) -> io::Result<()> {
        self.write_frame(&self.framing.encode(payload))
    }

    fn write_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let end = self.length + frame.len() as u64;
        if let Some(preallocation) = &mut self.preallocation
            && end + self.framing.alignment as u64 > preallocation.file_length
        {
            (self.file).write_at(end, &vec![0; preallocation.growth_bytes])?;
            self.file.sync_data()?;
            preallocation.file_length = end + preallocation.growth_bytes as u64;
        }
        self.file.write_at(self.length, frame)?;
        self.length = end;
        Ok(())
    }
}
