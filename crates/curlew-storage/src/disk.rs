//! The file operations of every store, and their implementation on a real directory.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nix::fcntl::{FallocateFlags, OFlag, PosixFadviseAdvice, fallocate, posix_fadvise};
use nix::sys::statvfs::fstatvfs;
use parking_lot::Mutex;

use crate::files::{self, add_path};

/// The alignment of the memory, offset and length of a write that bypasses the page cache.
const DIRECT_ALIGNMENT_BYTES: usize = 4096;
/// A longer direct write is split, which bounds its buffer.
const MAX_DIRECT_WRITE_BYTES: usize = 1 << 20;

/// One flat directory. A change to its names is durable only after [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    fn get_path(&self, name: &str) -> PathBuf;
    /// Creates the directory if it is missing, and renews a lock on one that was removed.
    fn create_directory(&self) -> io::Result<()>;
    /// A missing directory has no files.
    fn list_files(&self) -> io::Result<Vec<String>>;
    fn has_file(&self, name: &str) -> io::Result<bool>;
    fn read_file(&self, name: &str) -> io::Result<Vec<u8>>;
    /// Syncs the file, then returns the contents that would survive a power loss.
    fn read_durable(&self, name: &str) -> io::Result<Vec<u8>>;
    /// Creates an empty file, or empties an existing one.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    /// Atomically replaces `to`.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    /// A missing file is no error.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;

    /// Like [`Self::open_file`], for aligned writes that are each synced.
    fn open_direct(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_file(name)
    }

    /// Like [`Self::read_durable`], but returns `None` for a missing file.
    fn read_if_present(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        (self.has_file(name)?.then(|| self.read_durable(name))).transpose()
    }

    /// Creates a file with synced contents, whose name is not durable yet.
    fn write_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let file = self.create_file(name)?;
        file.write_at(0, bytes)?;
        file.sync_data()
    }

    /// After a crash, `name` holds either its old contents or `bytes`.
    fn replace_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let temporary_name = get_temporary_name(name);
        let written = self.write_file(&temporary_name, bytes);
        self.commit_file(&temporary_name, name, written)
    }

    /// Like [`Self::replace_file`], for a file that several processes may write at once.
    fn replace_shared_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let temporary_name = format!(".tmp{:x}.tmp", rand::random::<u64>());
        let written = self.write_file(&temporary_name, bytes);
        self.commit_file(&temporary_name, name, written)
    }

    /// Durably renames a synced file to `name`, or removes it if `written` is an error, since it
    /// may be what filled the disk.
    fn commit_file(
        &self,
        temporary_name: &str,
        name: &str,
        written: io::Result<()>,
    ) -> io::Result<()> {
        (written.and_then(|()| self.rename_file(temporary_name, name))).inspect_err(|_| {
            self.remove_file(temporary_name).ok();
        })?;
        self.sync_directory()
    }
}

/// An open file. Until [`DiskFile::sync_data`], any part of a change may be lost.
pub trait DiskFile: Send + Sync {
    /// Returns the number of bytes that it has read from the start of the file.
    fn read_start(&self, buffer: &mut [u8]) -> io::Result<usize>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn sync_data(&self) -> io::Result<()>;
    /// Whether the name by which the file was opened still refers to it.
    fn is_linked(&self) -> bool;
    /// Allocates about `max_bytes` behind the end, which appends can use on a full disk. The reserve
    /// takes at most a quarter of the space that would be free without it. [`Self::set_length`] releases it.
    fn reserve_space(&self, max_bytes: u64) -> io::Result<()>;

    /// Returns whether the file was longer than `max_length`.
    fn truncate(&self, max_length: u64) -> io::Result<bool> {
        if self.get_length()? <= max_length {
            return Ok(false);
        }
        self.set_length(max_length).map(|()| true)
    }
}

/// A fixed name bounds what crashes leave behind.
pub fn get_temporary_name(name: &str) -> String {
    format!("{name}.tmp")
}

/// A real directory.
pub struct FileDisk {
    path: PathBuf,
    lock: Option<Mutex<File>>,
}

struct OpenFile {
    file: File,
    path: PathBuf,
    /// A descriptor that bypasses the page cache, and its buffer (`journal/113-snapshot-and-log-cost.md`).
    direct: Mutex<Option<(File, Vec<u8>)>>,
}

fn add_context<T>(result: io::Result<T>, operation: &str, path: &Path) -> io::Result<T> {
    result.map_err(|error| add_path(error, operation, path))
}

fn has_path(file: &File, path: &Path) -> bool {
    let get_id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    (file.metadata().map(get_id))
        .is_ok_and(|id| fs::metadata(path).is_ok_and(|other| get_id(other) == id))
}

impl FileDisk {
    /// Creates the directory if it is missing, and locks it against other processes.
    pub fn lock(path: &Path) -> io::Result<Arc<dyn Disk>> {
        let lock = Some(files::lock_data_directory(path)?.into());
        let path = path.to_owned();
        Ok(Arc::new(Self { path, lock }))
    }

    /// For a directory that processes share, or whose lock the caller holds.
    pub fn share(path: &Path) -> Arc<dyn Disk> {
        let path = path.to_owned();
        Arc::new(Self { path, lock: None })
    }

    fn open_with(&self, name: &str, options: &mut OpenOptions) -> io::Result<OpenFile> {
        let path = self.get_path(name);
        Ok(OpenFile {
            file: add_context(options.read(true).write(true).open(&path), "open", &path)?,
            path,
            direct: Mutex::default(),
        })
    }
}

impl Disk for FileDisk {
    fn get_path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    fn create_directory(&self) -> io::Result<()> {
        match self.lock.as_ref().map(Mutex::lock) {
            Some(lock) if has_path(&lock, &self.path) => Ok(()),
            Some(mut lock) => files::lock_data_directory(&self.path).map(|file| *lock = file),
            None => files::create_directory(&self.path),
        }
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            result => add_context(result, "list", &self.path)?,
        };
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        add_context(names.collect(), "list", &self.path)
    }

    fn has_file(&self, name: &str) -> io::Result<bool> {
        let path = self.get_path(name);
        add_context(path.try_exists(), "stat", &path)
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let path = self.get_path(name);
        add_context(fs::read(&path), "read", &path)
    }

    fn read_durable(&self, name: &str) -> io::Result<Vec<u8>> {
        let path = self.get_path(name);
        let read_file = || {
            let file = File::open(&path)?;
            file.sync_data()?;
            // After a failed fsync in an earlier process, Linux keeps the unwritten pages in its
            // cache and marks them clean. Evict them, so that the read comes from the device.
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
            let mut bytes = Vec::new();
            io::Read::read_to_end(&mut &file, &mut bytes).map(|_| bytes)
        };
        add_context(read_file(), "sync and read", &path)
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let file = self.open_with(name, File::options().create(true).truncate(true))?;
        Ok(Box::new(file))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(self.open_with(name, &mut File::options())?))
    }

    fn open_direct(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let file = self.open_with(name, &mut File::options())?;
        let direct = self.open_with(name, File::options().custom_flags(OFlag::O_DIRECT.bits()));
        *file.direct.lock() = direct.ok().map(|direct| (direct.file, Vec::new()));
        Ok(Box::new(file))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let path = self.get_path(to);
        let result = fs::rename(self.get_path(from), &path);
        add_context(result, &format!("rename {from} to"), &path)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.get_path(name);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => add_context(result, "remove", &path),
        }
    }

    fn sync_directory(&self) -> io::Result<()> {
        files::sync_directory(&self.path)
    }
}

fn write_direct(file: &File, buffer: &mut Vec<u8>, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let buffer_size = bytes.len().min(MAX_DIRECT_WRITE_BYTES) + DIRECT_ALIGNMENT_BYTES;
    buffer.resize(buffer.len().max(buffer_size), 0);
    let start = buffer.as_ptr().align_offset(DIRECT_ALIGNMENT_BYTES);
    let offsets = (offset..).step_by(MAX_DIRECT_WRITE_BYTES);
    (bytes.chunks(MAX_DIRECT_WRITE_BYTES).zip(offsets)).try_for_each(|(part, part_offset)| {
        let aligned = &mut buffer[start..][..part.len()];
        aligned.copy_from_slice(part);
        file.write_all_at(aligned, part_offset)
    })
}

impl DiskFile for OpenFile {
    fn read_start(&self, buffer: &mut [u8]) -> io::Result<usize> {
        add_context(self.file.read_at(buffer, 0), "read", &self.path)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut direct = self.direct.lock();
        if let Some((file, buffer)) = &mut *direct
            && (offset as usize | bytes.len()).is_multiple_of(DIRECT_ALIGNMENT_BYTES)
        {
            match write_direct(file, buffer, offset, bytes) {
                // The file system needs a larger alignment.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => *direct = None,
                result => return add_context(result, "write", &self.path),
            }
        }
        add_context(self.file.write_all_at(bytes, offset), "write", &self.path)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        add_context(self.file.set_len(length), "truncate", &self.path)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(add_context(self.file.metadata(), "stat", &self.path)?.len())
    }

    fn sync_data(&self) -> io::Result<()> {
        add_context(self.file.sync_data(), "sync", &self.path)
    }

    fn is_linked(&self) -> bool {
        has_path(&self.file, &self.path)
    }

    fn reserve_space(&self, max_bytes: u64) -> io::Result<()> {
        let (metadata, disk) = (self.file.metadata()?, fstatvfs(&self.file)?);
        let reserved_bytes = (metadata.blocks() * 512).saturating_sub(metadata.len());
        let free_bytes = disk.blocks_available() * disk.fragment_size();
        let length = max_bytes.min((free_bytes + reserved_bytes) / 4);
        // Allocating in steps keeps the file in few extents.
        if reserved_bytes < length - length / 16 {
            let flags = FallocateFlags::FALLOC_FL_KEEP_SIZE;
            fallocate(&self.file, flags, metadata.len() as _, length as _)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_back_overlapping_aligned_and_unaligned_writes() {
        check_overlapping_writes(|disk| disk.open_direct("log").unwrap());
    }

    #[test]
    fn write_through_page_cache_without_direct_descriptor() {
        check_overlapping_writes(|disk| disk.open_file("log").unwrap());
    }

    fn check_overlapping_writes(open_file: fn(&dyn Disk) -> Box<dyn DiskFile>) {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::lock(directory.path()).unwrap();
        disk.create_file("log").unwrap();
        let (file, mut expected) = (open_file(&*disk), Vec::new());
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
