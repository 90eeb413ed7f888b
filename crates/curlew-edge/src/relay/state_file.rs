//! A small value that outlasts a restart. It is stored in the background, so that a failover never
//! waits for the disk.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_storage::value_file::{read_value, write_value};
use curlew_types::encode_borsh;
use curlew_types::frame::FileFormat;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::State;
use super::installer::RETRY_DELAY;

pub(super) trait StoredValue: BorshSerialize + BorshDeserialize + Default {
    const FILE_NAME: &str;
    const FORMAT: FileFormat;
    /// The key of the file in [`State::storage_errors`].
    const SUBJECT: &str;
}

pub(super) struct StateFile<T> {
    pub value: Mutex<T>,
    /// Notify it after a change of `value`.
    pub changes: Notify,
    path: PathBuf,
    /// The encoded value that the file holds, or `None` after a failed write. Locked during a write.
    stored: Arc<tokio::sync::Mutex<Option<Vec<u8>>>>,
}

impl<T: StoredValue> StateFile<T> {
    /// A damaged file gives the default value, so that forwarding goes on.
    pub fn load(directory: &Path) -> io::Result<Arc<Self>> {
        let path = directory.join(T::FILE_NAME);
        let value = read_value(&path, &T::FORMAT)?;
        Ok(Arc::new(Self {
            stored: Arc::new(Some(encode_borsh(&value)).into()),
            value: Mutex::new(value),
            changes: Notify::new(),
            path,
        }))
    }

    /// Returns whether the file holds the current value.
    pub async fn store_value(&self, state: &Arc<State>) -> bool {
        let mut stored = Arc::clone(&self.stored).lock_owned().await;
        let encoded = encode_borsh(&*self.value.lock());
        if stored.as_ref() == Some(&encoded) {
            return true;
        }
        let (path, state) = (self.path.clone(), Arc::clone(state));
        let write_file = move || {
            *stored = (state.record_write(T::SUBJECT, write_value(&path, &T::FORMAT, &encoded)))
                .then_some(encoded);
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
