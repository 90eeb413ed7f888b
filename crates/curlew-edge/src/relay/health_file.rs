//! Stores which next hops are down, so that a restart does not send traffic back to them.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use curlew_storage::files::{read_durable, write_atomically};
use curlew_types::encode_borsh;
use curlew_types::frame::{FileFormat, Framing};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::State;
use super::health::DownReports;
use super::installer::RETRY_DELAY;

pub(super) const FILE_NAME: &str = "down-next-hops";
const FORMAT: FileFormat = FileFormat {
    name: "next-hop health file",
    magic: *b"CURLEWNH",
    version: 1,
};

/// An unusable file gives no reports: forwarding goes on, and checkers report again.
pub(super) fn load_reports(path: &Path) -> DownReports {
    let read_reports = || {
        let bytes = read_durable(path)?;
        let frames = FORMAT.strip_header(&bytes).map_err(io::Error::other)?;
        borsh::from_slice(&Framing::PACKED.scan(frames).payloads.concat())
    };
    read_reports().unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::error!(path = %path.display(), %error, "every next hop starts as healthy");
        }
        DownReports::new()
    })
}

/// Keeps the file, which holds `stored`, up to date. A failover never waits for the disk.
pub(super) async fn store_reports(
    path: PathBuf,
    stored: DownReports,
    state: Arc<State>,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let mut stored = Some(stored);
    loop {
        let (is_last, reports) = (shutdown.is_cancelled(), state.health.get_down_reports());
        if stored.as_ref() != Some(&reports) {
            let frame = Framing::PACKED.encode(&encode_borsh(&reports));
            let (path, bytes) = (path.clone(), [FORMAT.encode_header(), frame].concat());
            let result = spawn_blocking(move || write_atomically(&path, bytes)).await?;
            stored = (state.record_write("the down next hops", result)).then_some(reports);
        }
        if is_last {
            return Ok(());
        }
        tokio::select! {
            () = shutdown.cancelled() => {}
            () = state.health.report_changes.notified() => {}
            () = sleep(RETRY_DELAY), if stored.is_none() => {}
        }
    }
}
