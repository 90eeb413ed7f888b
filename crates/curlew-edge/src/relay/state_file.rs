//! A small value that outlasts a restart. It is stored in the background, so that a failover never
//! waits for the disk.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_storage::files::{read_durable, write_atomically};
use curlew_types::encode_borsh;
use curlew_types::frame::{FileFormat, Framing};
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
    /// An unusable file gives the default value, so that forwarding goes on.
    pub fn load(directory: &Path) -> Arc<Self> {
        let path = directory.join(T::FILE_NAME);
        let read_value = || {
            let bytes = read_durable(&path)?;
            let frames = T::FORMAT.strip_header(&bytes).map_err(io::Error::other)?;
            borsh::from_slice(&Framing::PACKED.scan(frames).payloads.concat())
        };
        let value = read_value().unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::error!(path = %path.display(), %error, "starting without {}", T::SUBJECT);
            }
            T::default()
        });
        Arc::new(Self {
            stored: Arc::new(Some(encode_borsh(&value)).into()),
            value: Mutex::new(value),
            changes: Notify::new(),
            path,
        })
    }

    /// Returns whether the file holds the current value.
    pub async fn store_value(&self, state: &Arc<State>) -> bool {
        let mut stored = Arc::clone(&self.stored).lock_owned().await;
        let encoded = encode_borsh(&*self.value.lock());
        if stored.as_ref() == Some(&encoded) {
            return true;
        }
        let bytes = [T::FORMAT.encode_header(), Framing::PACKED.encode(&encoded)].concat();
        let (path, subject, state) = (self.path.clone(), T::SUBJECT, Arc::clone(state));
        let write_file = move || {
            *stored =
                (state.record_write(subject, write_atomically(&path, bytes))).then_some(encoded);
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
