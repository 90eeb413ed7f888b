//! Shows the other processes of a `state_directory` that a writer has unfinished changes.
//!
//! From its issue to its result, a change holds a shared lock on the file `current`. To wait for
//! the changes issued so far, a command renames that file, so that later changes lock a new one.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use curlew_storage::files;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::storage_warning::StorageWarning;

const CURRENT_FILE_NAME: &str = "current";
/// Interval between a holder's checks for a new file, and between a waiting command's attempts.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Later commands of the `state_directory` wait until it and its clones are dropped.
#[derive(Clone)]
#[must_use]
pub struct QueueLock {
    _file: Option<Arc<File>>,
}

pub struct LockDirectory {
    path: PathBuf,
    /// The newest locked file, and when it was last known to be `current`.
    newest: Mutex<(Weak<File>, Instant)>,
    warning: StorageWarning,
}

impl LockDirectory {
    pub fn new(state_directory: &Path, name: &str) -> Self {
        Self {
            path: state_directory.join(format!("{name}.queued")),
            newest: Mutex::new((Weak::new(), Instant::now())),
            warning: StorageWarning::default(),
        }
    }

    /// A failure is only a warning: a route must be changeable while the local disk is full.
    pub fn acquire_lock(&self) -> QueueLock {
        let (newest, checked_at) = &mut *self.newest.lock();
        let mut file = newest.upgrade();
        if file.is_none() || checked_at.elapsed() >= POLL_INTERVAL {
            match self.lock_current_file(file.clone()) {
                Ok(current) => {
                    (*newest, *checked_at) = (Arc::downgrade(&current), Instant::now());
                    file = Some(current);
                }
                Err(error) => self.report_error(error, "later commands do not wait for this one"),
            }
        }
        QueueLock { _file: file }
    }

    pub fn find_earlier_writes(&self) -> EarlierWrites {
        EarlierWrites(self.list_locked_files().unwrap_or_else(|error| {
            self.report_error(error, "this command does not wait for earlier ones");
            Vec::new()
        }))
    }

    fn lock_current_file(&self, mut locked: Option<Arc<File>>) -> io::Result<Arc<File>> {
        let path = self.path.join(CURRENT_FILE_NAME);
        loop {
            if let (Some(file), Some(current)) = (locked, ignore_missing(fs::metadata(&path))?)
                && file.metadata()?.ino() == current.ino()
            {
                return Ok(file);
            }
            fs::create_dir_all(&self.path)?;
            let file = (File::options().read(true).append(true).create(true)).open(&path)?;
            file.lock_shared()?;
            locked = Some(Arc::new(file));
        }
    }

    fn list_locked_files(&self) -> io::Result<Vec<PathBuf>> {
        let current_path = self.path.join(CURRENT_FILE_NAME);
        let new_path = self.path.join(format!("{:032x}", rand::random::<u128>()));
        ignore_missing(fs::rename(&current_path, new_path))?;
        let mut paths = Vec::new();
        for file in ignore_missing(fs::read_dir(&self.path))?
            .into_iter()
            .flatten()
        {
            let path = file?.path();
            if path != current_path && !remove_unlocked_file(&path)? {
                paths.push(path);
            }
        }
        Ok(paths)
    }

    fn report_error(&self, error: io::Error, consequence: &str) {
        let error = files::add_path(error, "lock a file in", &self.path);
        self.warning.report_error(&error, consequence);
    }
}

/// The changes of a `state_directory` that had no result at one instant.
pub struct EarlierWrites(Vec<PathBuf>);

impl EarlierWrites {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) async fn wait_for_results(&self) -> io::Result<()> {
        for path in &self.0 {
            while !remove_unlocked_file(path)
                .map_err(|error| files::add_path(error, "lock", path))?
            {
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}

/// Returns `false` if a writer still holds a lock on `path`.
fn remove_unlocked_file(path: &Path) -> io::Result<bool> {
    let file = ignore_missing(File::options().write(true).open(path))?;
    match file.map_or(Ok(()), |file| file.try_lock()) {
        Ok(()) => ignore_missing(fs::remove_file(path)).map(|_| true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
