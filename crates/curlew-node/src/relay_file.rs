//! Stores the delivery reports that this node holds. Otherwise a rolling restart would make the witnesses
//! of a relay forget it, and a write could be confirmed while its region is cut off (`docs/delivery.md`).

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_client::get_unix_time_us;
use curlew_fleet::{RelayRegistry, RelayReport, Retention};
use curlew_storage::{FileDisk, Segment};
use curlew_types::frame::FileFormat;
use parking_lot::Mutex;

use crate::Error;
use crate::error::build_storage_error;
use crate::threads::spawn_thread;

const FILE_NAME: &str = "relays";
const FORMAT: FileFormat = FileFormat {
    name: "list of relays",
    magic: *b"CURLEWRL",
    version: 1,
};
/// Interval at which a change of the set of relays is stored.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Otherwise only the reports' ages change, which decide when they expire.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// Bounds the disk bandwidth that a credential can take from the log by inventing relays.
const MAX_BYTES_PER_SECOND: f64 = 256e3;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct StoredReports {
    stored_at_us: u64,
    /// Each with the id of the credential that sent it.
    reports: Vec<(u128, RelayReport)>,
}

/// Dropping it stores the reports a last time, and waits for that.
pub(crate) struct RelayFile(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Drop for RelayFile {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.0.take() {
            drop(stop_sender);
            thread.join().ok();
        }
    }
}

/// Loads the stored reports into `registry`, and starts a thread that stores its changes.
pub(crate) fn persist_relay_reports(
    directory: &Path,
    registry: Arc<Mutex<RelayRegistry>>,
) -> Result<RelayFile, Error> {
    let file = Segment::new(&FileDisk::share(directory), FILE_NAME, FORMAT);
    let stored: StoredReports =
        (file.read_value()).map_err(|cause| build_storage_error(directory, cause.into()))?;
    let downtime_ms = get_unix_time_us().saturating_sub(stored.stored_at_us) / 1000;
    for (owner, mut report) in stored.reports {
        report.silent_ms += downtime_ms;
        (registry.lock()).add_report(report, Retention::Witness, owner, Instant::now());
    }
    let (stop_sender, stop) = mpsc::channel();
    let thread = spawn_thread("relay-file", move || {
        let (mut stored_version, mut stored_at) = ((0, 0), Instant::now());
        let (mut pause, mut is_stopping) = (Duration::ZERO, false);
        while !is_stopping {
            let timeout = CHECK_INTERVAL + std::mem::take(&mut pause);
            is_stopping = stop.recv_timeout(timeout) != Err(RecvTimeoutError::Timeout);
            let guard = registry.lock();
            let report_count = guard.iter_reports().len();
            let version = (guard.get_added_count(), report_count);
            let is_refresh_due = is_stopping || stored_at.elapsed() >= REFRESH_INTERVAL;
            if version == stored_version && (report_count == 0 || !is_refresh_due) {
                continue;
            }
            let reports = guard.list_lasting_reports(Instant::now());
            drop(guard);
            match file.replace([StoredReports {
                stored_at_us: get_unix_time_us(),
                reports,
            }]) {
                Ok(byte_count) => {
                    (stored_version, stored_at) = (version, Instant::now());
                    pause = Duration::from_secs_f64(byte_count as f64 / MAX_BYTES_PER_SECOND);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot store the {}", FORMAT.name);
                    pause = REFRESH_INTERVAL;
                }
            }
        }
        Ok(())
    })?;
    Ok(RelayFile(Some((stop_sender, thread))))
}

#[cfg(test)]
mod tests {
    use curlew_fleet::MAX_REGISTRY_BYTES;

    use super::*;

    #[test]
    fn store_report_that_arrives_just_before_shutdown() {
        let directory = tempfile::tempdir().unwrap();
        // Each round is a run of the node.
        for run_index in 0..3 {
            let registry = RelayRegistry::new(MAX_REGISTRY_BYTES, 0, Instant::now());
            let registry = Arc::new(Mutex::new(registry));
            let _file = persist_relay_reports(directory.path(), registry.clone()).unwrap();
            assert_eq!(registry.lock().iter_reports().len(), run_index);
            let report = RelayReport {
                name: format!("relay-{run_index}"),
                ..RelayReport::default()
            };
            assert!((registry.lock()).add_report(report, Retention::Witness, 0, Instant::now()));
        }
    }
}
