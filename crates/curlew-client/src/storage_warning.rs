//! Warnings about a `state_directory` that cannot be written, such as on a full disk.

use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The `tracing` target of these warnings.
pub const STORAGE_LOG_TARGET: &str = "curlew_client::state_directory";
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Logs one kind of failure at most once per `WARNING_INTERVAL`.
#[derive(Debug, Default)]
pub struct StorageWarning(Mutex<Option<Instant>>);

impl StorageWarning {
    pub fn report_error(&self, error: &io::Error, consequence: &str) {
        let mut reported_at = self.0.lock();
        if reported_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            *reported_at = Some(Instant::now());
            tracing::warn!(target: STORAGE_LOG_TARGET, "{error}; {consequence}");
        }
    }
}

#[cfg(test)]
impl StorageWarning {
    pub fn has_reported(&self) -> bool {
        self.0.lock().is_some()
    }
}
