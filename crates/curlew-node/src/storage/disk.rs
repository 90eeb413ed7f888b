//! The file operations that storage needs, and their implementation on a real directory.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use curlew_client::files::{add_path, create_directory};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

/// One flat directory. A change to its names is durable only after [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    fn has_file(&self, name: &str) -> io::Result<bool>;
    /// Syncs the file, then returns the contents that would survive a power loss.
    fn read_durable(&self, name: &str) -> io::Result<Vec<u8>>;
    /// Creates an empty file, or empties an existing one.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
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

fn add_context<T>(result: io::Result<T>, operation: &str, path: &Path) -> io::Result<T> {
    result.map_err(|error| add_path(error, operation, path))
}

impl FileDisk {
    /// Creates the directory if it is missing.
    pub fn open(path: &Path) -> io::Result<Self> {
        create_directory(path)?;
        let file = add_context(File::open(path), "open", path)?;
        let locked = file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::new(io::ErrorKind::ResourceBusy, "another process is using it")
            }
            TryLockError::Error(error) => error,
        });
        add_context(locked, "lock data_directory", path)?;
        Ok(Self {
            directory: OpenFile {
                file,
                path: path.to_owned(),
            },
        })
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path.join(name)
    }

    fn open_for_writing(&self, name: &str, is_new: bool) -> io::Result<Box<dyn DiskFile>> {
        let path = self.get_path(name);
        let file = File::options()
            .write(true)
            .create(is_new)
            .truncate(is_new)
            .open(&path);
        Ok(Box::new(OpenFile {
            file: add_context(file, "open", &path)?,
            path,
        }))
    }
}

impl Disk for FileDisk {
    fn has_file(&self, name: &str) -> io::Result<bool> {
        let path = self.get_path(name);
        add_context(path.try_exists(), "stat", &path)
    }

    fn read_durable(&self, name: &str) -> io::Result<Vec<u8>> {
        let path = self.get_path(name);
        let read = || {
            let mut file = File::open(&path)?;
            file.sync_data()?;
            // After a failed fsync in an earlier process, Linux keeps the unwritten pages in its
            // cache and marks them clean. Evict them, so that the read comes from the device.
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            Ok(bytes)
        };
        add_context(read(), "read", &path)
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_for_writing(name, true)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_for_writing(name, false)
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
