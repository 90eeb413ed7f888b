//! The file operations that storage needs, and their implementation on a real directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use nix::fcntl::OFlag;

use crate::files::{add_path, lock_data_directory, read_durable};

/// The alignment of the memory, offset and length of a write that bypasses the page cache.
const DIRECT_ALIGNMENT_BYTES: usize = 4096;
/// A longer direct write is split, which bounds its buffer.
const MAX_DIRECT_WRITE_BYTES: usize = 1 << 20;

/// One flat directory. A change to its names is durable only after [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    fn has_file(&self, name: &str) -> io::Result<bool>;
    /// Syncs the file, then returns the contents that would survive a power loss.
    fn read_durable(&self, name: &str) -> io::Result<Vec<u8>>;
    /// Creates an empty file, or empties an existing one.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    /// Opens an existing file for small writes that are each synced.
    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    /// Atomically replaces `to`.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
}

/// A file that is open for writing. Until [`DiskFile::sync_data`], any part of a change may be lost.
pub trait DiskFile: Send {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Does nothing if the file is not longer than `max_length`.
    fn truncate(&mut self, max_length: u64) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn sync_data(&mut self) -> io::Result<()>;
}

/// A real directory, locked against other processes for the lifetime of this value.
pub struct FileDisk {
    directory: OpenFile,
}

struct OpenFile {
    file: File,
    path: PathBuf,
}

/// A file whose aligned writes bypass the page cache (`journal/113-snapshot-and-log-cost.md`).
struct DirectFile {
    buffered: OpenFile,
    /// `None` if the file system refuses direct writes.
    direct: Option<File>,
    buffer: Vec<u8>,
}

fn add_context<T>(result: io::Result<T>, operation: &str, path: &Path) -> io::Result<T> {
    result.map_err(|error| add_path(error, operation, path))
}

impl FileDisk {
    /// Creates the directory if it is missing.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self {
            directory: OpenFile {
                file: lock_data_directory(path)?,
                path: path.to_owned(),
            },
        })
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path.join(name)
    }

    fn open_for_writing(&self, name: &str, is_new: bool) -> io::Result<OpenFile> {
        let path = self.get_path(name);
        let file = File::options()
            .write(true)
            .create(is_new)
            .truncate(is_new)
            .open(&path);
        Ok(OpenFile {
            file: add_context(file, "open", &path)?,
            path,
        })
    }
}

impl Disk for FileDisk {
    fn has_file(&self, name: &str) -> io::Result<bool> {
        let path = self.get_path(name);
        add_context(path.try_exists(), "stat", &path)
    }

    fn read_durable(&self, name: &str) -> io::Result<Vec<u8>> {
        read_durable(&self.get_path(name))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(self.open_for_writing(name, true)?))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let buffered = self.open_for_writing(name, false)?;
        let direct = File::options()
            .write(true)
            .custom_flags(OFlag::O_DIRECT.bits())
            .open(&buffered.path);
        Ok(Box::new(DirectFile {
            buffered,
            direct: direct.ok(),
            buffer: Vec::new(),
        }))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let path = self.get_path(from);
        add_context(fs::rename(&path, self.get_path(to)), "rename", &path)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.get_path(name);
        add_context(fs::remove_file(&path), "remove", &path)
    }

    fn sync_directory(&self) -> io::Result<()> {
        add_context(self.directory.file.sync_all(), "sync", &self.directory.path)
    }
}

impl DiskFile for OpenFile {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        add_context(self.file.write_all_at(bytes, offset), "write", &self.path)
    }

    fn truncate(&mut self, max_length: u64) -> io::Result<()> {
        if self.get_length()? <= max_length {
            return Ok(());
        }
        add_context(self.file.set_len(max_length), "truncate", &self.path)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(add_context(self.file.metadata(), "stat", &self.path)?.len())
    }

    fn sync_data(&mut self) -> io::Result<()> {
        add_context(self.file.sync_data(), "sync", &self.path)
    }
}

impl DiskFile for DirectFile {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let is_aligned = (offset as usize | bytes.len()).is_multiple_of(DIRECT_ALIGNMENT_BYTES);
        let Some(file) = self.direct.as_ref().filter(|_| is_aligned) else {
            return self.buffered.write_at(offset, bytes);
        };
        let buffer_size = bytes.len().min(MAX_DIRECT_WRITE_BYTES) + DIRECT_ALIGNMENT_BYTES;
        self.buffer.resize(self.buffer.len().max(buffer_size), 0);
        let start = self.buffer.as_ptr().align_offset(DIRECT_ALIGNMENT_BYTES);
        let offsets = (offset..).step_by(MAX_DIRECT_WRITE_BYTES);
        for (part, part_offset) in bytes.chunks(MAX_DIRECT_WRITE_BYTES).zip(offsets) {
            let aligned = &mut self.buffer[start..][..part.len()];
            aligned.copy_from_slice(part);
            match file.write_all_at(aligned, part_offset) {
                // The file system needs a larger alignment.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                    self.direct = None;
                    return self.buffered.write_at(offset, bytes);
                }
                result => add_context(result, "write", &self.buffered.path)?,
            }
        }
        Ok(())
    }

    fn truncate(&mut self, max_length: u64) -> io::Result<()> {
        self.buffered.truncate(max_length)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.buffered.get_length()
    }

    fn sync_data(&mut self) -> io::Result<()> {
        self.buffered.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_back_overlapping_aligned_and_unaligned_writes() {
        check_overlapping_writes(|disk| disk.open_file("log").unwrap());
    }

    #[test]
    fn write_through_page_cache_if_direct_open_was_refused() {
        check_overlapping_writes(|disk| {
            Box::new(DirectFile {
                buffered: disk.open_for_writing("log", false).unwrap(),
                direct: None,
                buffer: Vec::new(),
            })
        });
    }

    fn check_overlapping_writes(open_file: fn(&FileDisk) -> Box<dyn DiskFile>) {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(directory.path()).unwrap();
        disk.create_file("log").unwrap();
        let (mut file, mut expected) = (open_file(&disk), Vec::new());
        for (offset, size) in [
            (0, 4096),
            (4000, 5000),
            (8192, 5 << 19),
            (12_288, 7),
            (0, 4096),
        ] {
            let bytes: Vec<u8> = rand::random_iter().take(size).collect();
            file.write_at(offset as u64, &bytes).unwrap();
            expected.resize(expected.len().max(offset + size), 0);
            expected[offset..][..size].copy_from_slice(&bytes);
        }
        assert!(disk.read_durable("log").unwrap() == expected);
    }
}
