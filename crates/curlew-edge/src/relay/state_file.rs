//! A small value that outlasts a restart. It is stored in the background, so that a failover never
//! waits for the disk.

use std::io;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_storage::{FileDisk, Segment};
use curlew_types::encode_borsh;
use curlew_types::frame::FileFormat;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::State;
use super::installer::RETRY_DELAY;

pub(super) trait StoredValue: BorshSerialize + BorshDeserialize + Clone + Default {
    const FILE_NAME: &str;
    const FORMAT: FileFormat;
    /// The key of the file in [`State::storage_errors`].
    const SUBJECT: &str;
}

pub(super) struct StateFile<T> {
    pub value: Mutex<T>,
    /// Notify it after a change of `value`.
    pub changes: Notify,
    file: Segment,
    /// The encoded value that the file holds, or `None` after a failed write. Locked during a write.
    stored: Arc<tokio::sync::Mutex<Option<Vec<u8>>>>,
}

impl<T: StoredValue + Send + 'static> StateFile<T> {
    /// A damaged file gives the default value, so that forwarding goes on.
    pub fn load(directory: &Path) -> io::Result<Arc<Self>> {
        let file = Segment::new(&FileDisk::share(directory), T::FILE_NAME, T::FORMAT);
        let value = file.read_value()?;
        Ok(Arc::new(Self {
            stored: Arc::new(Some(encode_borsh(&value)).into()),
            value: Mutex::new(value),
            changes: Notify::new(),
            file,
        }))
    }

    /// Returns whether the file holds the current value.
    pub async fn store_value(&self, state: &Arc<State>) -> bool {
        let mut stored = Arc::clone(&self.stored).lock_owned().await;
        let value = self.value.lock().clone();
        let encoded = encode_borsh(&value);
        if stored.as_ref() == Some(&encoded) {
            return true;
        }
        let (file, state) = (self.file.clone(), Arc::clone(state));
        let write_file = move || {
            let result = file.replace([value]).map(drop);
            *stored = (state.record_write(T::SUBJECT, result)).then_some(encoded);
            stored.is_some()
        };
        spawn_blocking(write_file).await.unwrap_or(false)
    }

    /// Keeps the file up to date.
    pub async fn store_changes(
        self: Arc<Self>,
        state: Arc<State>,
        shutdown: CancellationToken,
    ) -> io::Result<()> {
        loop {
            let (is_last, is_stored) = (shutdown.is_cancelled(), self.store_value(&state).await);
            if is_last {
                return Ok(());
            }
            tokio::select! {
                () = shutdown.cancelled() => {}
                () = self.changes.notified() => {}
                () = sleep(RETRY_DELAY), if !is_stored => {}
            }
        }
    }
}
