//! The highest height that a client has seen, shared by all processes with its `state_directory`.
//!
//! The file is one checksummed record inside one disk sector, overwritten under `flock`. The lock
//! is never held during an fsync, and concurrent callers share one write.
//! The file has a record from its creation on, so an empty or zeroed one has lost it.
//! After `LOCK_TIMEOUT`, a height goes to [`PendingHeights`], which needs no lock.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_storage::height_file::HeightRecord;
use curlew_storage::{Disk, DiskFile, FileDisk, files};
use curlew_types::{Hash, Height};
use parking_lot::Mutex;

use super::pending_heights::PendingHeights;

/// The record fits in this many bytes, which a disk writes atomically.
const SECTOR_BYTES: usize = 512;
/// Longest wait for the lock. A process holds it for microseconds, unless it is suspended.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_RETRY_DELAY: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// Other processes see the height, and it survives the end of this one.
    Written,
    /// The height also survives a power loss.
    Synced,
}

#[derive(Default)]
struct Progress {
    requested: Height,
    written: Height,
    synced: Height,
    /// The first of the consecutive failed attempts to lock the file. Later callers share its timeout.
    blocked_since: Option<Instant>,
}

pub struct HeightFile {
    path: PathBuf,
    /// The descriptor of `path` that the holder of `write_turn` locks.
    lock: File,
    disk: Arc<dyn Disk>,
    file: Box<dyn DiskFile>,
    pending_heights: PendingHeights,
    progress: Mutex<Progress>,
    /// Held during a write, so that the callers behind it share the next one.
    write_turn: tokio::sync::Mutex<()>,
    /// The same for fsync. It is separate so that receipts never wait for a read's fsync.
    sync_turn: tokio::sync::Mutex<()>,
}

impl HeightFile {
    pub fn open(state_directory: &Path, cluster_id: Hash) -> io::Result<Arc<Self>> {
        files::create_directory(state_directory)?;
        let name = format!("{cluster_id}.height");
        let path = state_directory.join(&name);
        if !path.exists() {
            let record = HeightRecord {
                height: Height::default(),
                is_complete: true,
            };
            match files::write_new(&path, record.encode()) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                result => result?,
            }
        }
        let pending_disk = FileDisk::share(&path.with_extension("pending-heights"));
        Self::open_disk(FileDisk::share(state_directory), &name, pending_disk)
    }

    fn open_disk(
        disk: Arc<dyn Disk>,
        name: &str,
        pending_disk: Arc<dyn Disk>,
    ) -> io::Result<Arc<Self>> {
        let (path, file) = (disk.get_path(name), disk.open_file(name)?);
        let height_file = Self {
            pending_heights: PendingHeights(pending_disk),
            lock: File::open(&path)?,
            path,
            disk,
            file,
            progress: Mutex::default(),
            write_turn: Default::default(),
            sync_turn: Default::default(),
        };
        height_file.get_height()?;
        Ok(Arc::new(height_file))
    }

    pub fn get_height(&self) -> io::Result<Height> {
        Ok(self.get_record()?.height)
    }

    pub fn get_record(&self) -> io::Result<HeightRecord> {
        // These come first, since a height moves from them to the record.
        let pending_heights = self.pending_heights.list_heights()?;
        // A read that overlaps a write fails its checksum, and is repeated under the lock.
        let mut record = (self.read_record())
            .or_else(|_| self.lock_file().and_then(|_lock| self.read_record()))?;
        record.height = record.height.max(self.progress.lock().written);
        record.height = pending_heights.into_iter().fold(record.height, Height::max);
        Ok(record)
    }

    /// Makes the stored height at least `height`.
    pub async fn raise_height(
        self: &Arc<Self>,
        height: Height,
        durability: Durability,
    ) -> io::Result<()> {
        let is_written = {
            let mut progress = self.progress.lock();
            progress.requested = progress.requested.max(height);
            progress.written >= height
        };
        if !is_written {
            let _turn = self.write_turn.lock().await;
            if self.progress.lock().written < height && !self.try_write_record()? {
                self.run_blocking(Self::write_record).await?;
            }
        }
        if durability == Durability::Synced && self.progress.lock().synced < height {
            let _turn = self.sync_turn.lock().await;
            if self.progress.lock().synced < height {
                self.run_blocking(Self::sync_record).await?;
            }
        }
        Ok(())
    }

    /// Raises the stored height to the height of a fresh read, which also covers every lost record.
    pub async fn record_fresh_height(self: &Arc<Self>, height: Height) -> io::Result<()> {
        self.raise_height(height, Durability::Synced).await?;
        self.run_blocking(|height_file| height_file.rewrite_record(true).map(drop))
            .await
    }

    async fn run_blocking(
        self: &Arc<Self>,
        operation: fn(&Self) -> io::Result<()>,
    ) -> io::Result<()> {
        let height_file = Arc::clone(self);
        tokio::task::spawn_blocking(move || operation(&height_file)).await?
    }

    /// Locks a new descriptor, since `flock` does not exclude threads that share one.
    /// Returns `None` after `LOCK_TIMEOUT`.
    fn lock_file(&self) -> io::Result<Option<File>> {
        let lock =
            File::open(&self.path).map_err(|error| files::add_path(error, "lock", &self.path))?;
        while let Err(error) = lock.try_lock() {
            if let TryLockError::Error(error) = error {
                return Err(error);
            }
            let blocked_since = *self
                .progress
                .lock()
                .blocked_since
                .get_or_insert_with(Instant::now);
            if blocked_since.elapsed() >= LOCK_TIMEOUT {
                return Ok(None);
            }
            std::thread::sleep(LOCK_RETRY_DELAY);
        }
        self.progress.lock().blocked_since = None;
        Ok(Some(lock))
    }

    fn write_record(&self) -> io::Result<()> {
        if let Some(_lock) = self.lock_file()? {
            return self.write_locked_record();
        }
        let height = self.progress.lock().requested;
        self.add_pending_height(height)?;
        self.progress.lock().written = height;
        Ok(())
    }

    fn add_pending_height(&self, height: Height) -> io::Result<()> {
        self.pending_heights.add_height(height)?;
        self.disk.sync_directory()?;
        self.pending_heights.remove_heights(|other| other < height)
    }

    /// Writes unless the file is locked, which spares each receipt a switch to a blocking thread.
    fn try_write_record(&self) -> io::Result<bool> {
        if self.lock.try_lock().is_err() {
            return Ok(false);
        }
        self.progress.lock().blocked_since = None;
        (self.write_locked_record().and(self.lock.unlock())).map(|()| true)
    }

    fn write_locked_record(&self) -> io::Result<()> {
        let height = self.progress.lock().requested;
        let record = self.read_record()?;
        if record.height < height {
            let record = HeightRecord { height, ..record };
            self.file.write_at(0, &record.encode())?;
        }
        self.progress.lock().written = height;
        Ok(())
    }

    /// Returns `false` if the lock has timed out.
    fn rewrite_record(&self, is_fresh: bool) -> io::Result<bool> {
        let Some(_lock) = self.lock_file()? else {
            return Ok(false);
        };
        let mut record = self.read_record()?;
        record.height = record.height.max(self.progress.lock().written);
        record.is_complete |= is_fresh;
        self.file.write_at(0, &record.encode())?;
        Ok(true)
    }

    fn sync_record(&self) -> io::Result<()> {
        let Progress {
            written, synced, ..
        } = *self.progress.lock();
        // After a failed fsync, in any process, Linux marks the page clean without writing it.
        if self.rewrite_record(false)? {
            self.file.sync_data()?;
            if synced == Height::default() {
                self.disk.sync_directory()?;
            }
            (self.pending_heights).remove_heights(|height| height <= written)?;
        } else {
            self.add_pending_height(written)?;
        }
        let mut progress = self.progress.lock();
        progress.synced = progress.synced.max(written);
        Ok(())
    }

    fn read_record(&self) -> io::Result<HeightRecord> {
        let mut sector = [0; SECTOR_BYTES];
        let length = self.file.read_start(&mut sector)?;
        HeightRecord::decode(&sector[..length])
            .map_err(|error| files::add_path(error, "read", &self.path))
    }
}

#[cfg(test)]
mod tests {
    use curlew_test_disk::{SimulatedDisk, inject_each_failure};

    use super::*;

    const CLUSTER_ID: Hash = Hash([1; 32]);

    fn build_height(sequence: u64) -> Height {
        Height {
            epoch: 1,
            term: 1,
            sequence,
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn never_lower_height_with_concurrent_writers() {
        let directory = tempfile::tempdir().unwrap();
        let writers = (0..8).map(|offset| {
            let height_file = HeightFile::open(directory.path(), CLUSTER_ID).unwrap();
            tokio::spawn(async move {
                for step in 0..200 {
                    let height = build_height(step * 8 + offset);
                    height_file
                        .raise_height(height, Durability::Written)
                        .await
                        .unwrap();
                    assert!(height_file.get_height().unwrap() >= height);
                }
            })
        });
        futures::future::try_join_all(writers).await.unwrap();
        let read_height = |cluster_id| HeightFile::open(directory.path(), cluster_id)?.get_height();
        assert_eq!(read_height(CLUSTER_ID).unwrap(), build_height(1599));
        assert_eq!(read_height(Hash([2; 32])).unwrap(), Height::default());
    }

    #[tokio::test]
    async fn record_height_while_suspended_process_holds_lock() {
        let directory = tempfile::tempdir().unwrap();
        let [height_file, other] =
            [(); 2].map(|()| HeightFile::open(directory.path(), CLUSTER_ID).unwrap());
        let lock = File::open(&height_file.path).unwrap();
        lock.lock().unwrap();
        for (sequence, durability) in [(2, Durability::Written), (10, Durability::Synced)] {
            let height = build_height(sequence);
            height_file.raise_height(height, durability).await.unwrap();
            assert_eq!(other.get_height().unwrap(), height);
        }
        drop(lock);
        for (sequence, expected) in [(3, vec!["1-1-10"]), (10, vec![])] {
            let height = build_height(sequence);
            other
                .raise_height(height, Durability::Synced)
                .await
                .unwrap();
            assert_eq!(other.get_height().unwrap(), build_height(10));
            let entries =
                std::fs::read_dir(height_file.path.with_extension("pending-heights")).unwrap();
            assert_eq!(
                Vec::from_iter(entries.map(|entry| entry.unwrap().file_name())),
                expected
            );
        }
    }

    #[tokio::test]
    async fn refuse_file_with_any_flipped_bit() {
        let directory = tempfile::tempdir().unwrap();
        let height_file = HeightFile::open(directory.path(), CLUSTER_ID).unwrap();
        height_file
            .raise_height(build_height(7), Durability::Synced)
            .await
            .unwrap();
        let intact = std::fs::read(&height_file.path).unwrap();
        for index in 0..intact.len() {
            let mut damaged = intact.clone();
            damaged[index] ^= 1;
            std::fs::write(&height_file.path, damaged).unwrap();
            let error = height_file.get_height().unwrap_err();
            assert!(
                error.to_string().contains(".height"),
                "byte {index}: {error}"
            );
        }
    }

    #[test]
    fn keep_synced_height_after_each_disk_failure() {
        let (directory, runtime) = (
            tempfile::tempdir().unwrap(),
            tokio::runtime::Runtime::new().unwrap(),
        );
        File::create(directory.path().join("height")).unwrap();
        inject_each_failure(16, |disk, start_countdown| {
            disk.set_directory(directory.path());
            disk.make_writes_atomic();
            disk.replace_file("height", &HeightRecord::default().encode())
                .unwrap();
            let open_file = || HeightFile::open_disk(disk.clone(), "height", SimulatedDisk::new(0));
            let (file, mut synced_height) = (open_file().unwrap(), Height::default());
            start_countdown();
            for height in [1, 1, 2, 2].map(build_height) {
                if (runtime.block_on(file.raise_height(height, Durability::Synced))).is_ok() {
                    synced_height = height;
                }
            }
            disk.set_failure_countdown(None);
            disk.lose_power();
            assert!(open_file().unwrap().get_height().unwrap() >= synced_height);
        });
    }

    #[tokio::test]
    async fn write_again_before_fsync() {
        let directory = tempfile::tempdir().unwrap();
        let height_file = HeightFile::open(directory.path(), Hash([0; 32])).unwrap();
        let height = Height::new(1, 0, 7);
        height_file
            .raise_height(height, Durability::Written)
            .await
            .unwrap();
        // The state after a failed writeback and the eviction of its page.
        height_file.file.set_length(0).unwrap();
        height_file
            .raise_height(height, Durability::Synced)
            .await
            .unwrap();
        assert_eq!(height_file.get_height().unwrap(), height);
    }
}
