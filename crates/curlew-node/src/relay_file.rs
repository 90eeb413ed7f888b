//! Stores the delivery reports that this node holds. Otherwise a rolling restart would make the witnesses
//! of a relay forget it, and a write could be confirmed while its region is cut off (`docs/delivery.md`).

use std::path::Path;
use std::sync::Arc;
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

/// Loads the stored reports into `registry`, and starts a thread that stores its changes.
pub(crate) fn persist_relay_reports(
    directory: &Path,
    registry: Arc<Mutex<RelayRegistry>>,
) -> Result<(), Error> {
    let file = Segment::new(&FileDisk::share(directory), FILE_NAME, FORMAT);
    let stored: StoredReports =
        (file.read_value()).map_err(|cause| build_storage_error(directory, cause.into()))?;
    let downtime_ms = get_unix_time_us().saturating_sub(stored.stored_at_us) / 1000;
    for (owner, mut report) in stored.reports {
        report.silent_ms += downtime_ms;
        (registry.lock()).add_report(report, Retention::Witness, owner, Instant::now());
    }
    spawn_thread("relay-file", move || {
        let (mut stored_version, mut stored_at) = ((0, 0), Instant::now());
        loop {
            std::thread::sleep(CHECK_INTERVAL);
            let guard = registry.lock();
            let report_count = guard.iter_reports().len();
            let version = (guard.get_added_count(), report_count);
            if version == stored_version
                && (report_count == 0 || stored_at.elapsed() < REFRESH_INTERVAL)
            {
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
                    let pause_s = byte_count as f64 / MAX_BYTES_PER_SECOND;
                    std::thread::sleep(Duration::from_secs_f64(pause_s));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot store the {}", FORMAT.name);
                    std::thread::sleep(REFRESH_INTERVAL);
                }
            }
        }
    })
    .map(drop::<std::thread::JoinHandle<()>>)
}
