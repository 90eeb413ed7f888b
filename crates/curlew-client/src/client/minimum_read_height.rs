//! The lowest height that a client's next read may have.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_storage::height_file::HeightRecord;
use curlew_types::{Hash, Height};
use parking_lot::Mutex;

pub use super::height_file::Durability;
use super::height_file::HeightFile;
use crate::storage_warning::StorageWarning;

const CONSEQUENCE: &str = "until it can be written, a read without --fresh may lack this write";
const MAX_RECENT_AGE: Duration = Duration::from_secs(1);

/// The height file, and the heights that it could not store.
#[derive(Default)]
pub struct MinimumReadHeight {
    file: Option<Arc<HeightFile>>,
    /// Whether an error of the file is an error of the call. Otherwise it is a warning.
    is_file_required: bool,
    unstored_height: Mutex<Height>,
    /// The last result of [`Self::get_recent_height`], and when the file was read for it.
    recent_height: Mutex<(Height, Option<Instant>)>,
    pub sync_duration: Mutex<Duration>,
    warning: StorageWarning,
}

impl MinimumReadHeight {
    pub fn open(
        state_directory: &Path,
        cluster_id: Hash,
        is_file_required: bool,
    ) -> io::Result<Arc<Self>> {
        let mut minimum_read_height = Self {
            is_file_required,
            ..Self::default()
        };
        match HeightFile::open(state_directory, cluster_id) {
            Ok(file) => minimum_read_height.file = Some(file),
            Err(error) => minimum_read_height.handle_error(error)?,
        }
        Ok(Arc::new(minimum_read_height))
    }

    pub fn get_height(&self) -> io::Result<Height> {
        Ok(self.get_record()?.height)
    }

    /// Like [`Self::get_height`], but may lack what other processes have stored within
    /// `MAX_RECENT_AGE`, which spares most calls their system calls. It ignores errors.
    pub fn get_recent_height(&self) -> Height {
        let (height, read_at) = &mut *self.recent_height.lock();
        if read_at.is_none_or(|time| time.elapsed() >= MAX_RECENT_AGE) {
            *height = self.get_height().unwrap_or_default().max(*height);
            *read_at = Some(Instant::now());
        }
        *height
    }

    pub fn get_record(&self) -> io::Result<HeightRecord> {
        let stored = self.file.as_ref().map(|file| file.get_record());
        let (stored, height) = (stored.transpose()?, *self.unstored_height.lock());
        Ok(HeightRecord {
            height: (stored.as_ref()).map_or(height, |stored| stored.height.max(height)),
            is_complete: stored.is_none_or(|stored| stored.is_complete),
        })
    }

    /// Makes the minimum read height at least `height`.
    pub async fn raise_height(&self, height: Height, durability: Durability) -> io::Result<()> {
        let started_at = (durability == Durability::Synced).then(Instant::now);
        let result =
            (self.store_height(height, |file| file.raise_height(height, durability))).await;
        if let Some(started_at) = started_at {
            *self.sync_duration.lock() += started_at.elapsed();
        }
        result
    }

    /// Makes a receipt's `height` survive a power loss. An error is a warning, since the update is saved.
    pub async fn sync_receipt_height(&self, height: Height) {
        if let Err(error) = self.raise_height(height, Durability::Synced).await {
            self.warning.report_error(&error, CONSEQUENCE);
        }
    }

    /// Raises the minimum read height to the height of a fresh read, which also covers every lost record.
    pub async fn record_fresh_height(&self, height: Height) -> io::Result<()> {
        self.store_height(height, |file| file.record_fresh_height(height))
            .await
    }

    async fn store_height<'a, F: Future<Output = io::Result<()>>>(
        &'a self,
        height: Height,
        write_file: impl FnOnce(&'a Arc<HeightFile>) -> F,
    ) -> io::Result<()> {
        {
            let (recent_height, _) = &mut *self.recent_height.lock();
            *recent_height = height.max(*recent_height);
        }
        if let Some(file) = &self.file {
            match write_file(file).await {
                Ok(()) => return Ok(()),
                Err(error) => self.handle_error(error)?,
            }
        }
        let mut unstored_height = self.unstored_height.lock();
        *unstored_height = height.max(*unstored_height);
        Ok(())
    }

    fn handle_error(&self, error: io::Error) -> io::Result<()> {
        if self.is_file_required {
            return Err(error);
        }
        self.warning.report_error(&error, CONSEQUENCE);
        Ok(())
    }
}
