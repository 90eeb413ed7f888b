//! The delivery reports that a server holds (`docs/delivery.md`).

use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use curlew_fleet::{MAX_REGISTRY_BYTES, RelayRegistry, Retention, decode_reports, encode_reports};
use curlew_rpc::proto::{ListRelaysResponse, ReportRelaysRequest, report_relays_request};
use parking_lot::Mutex;
use tonic::Status;

use crate::ServerMetrics;
use crate::limits::Peer;

/// Interval at which reports expire and their metrics are computed.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// Clones share the registry, which outlives a restart of the server.
#[derive(Clone)]
pub(crate) struct RelayReports(pub Arc<Mutex<RelayRegistry>>);

impl Default for RelayReports {
    fn default() -> Self {
        // A client's sequence number of an earlier process must be below those of this one.
        let now_us = UNIX_EPOCH
            .elapsed()
            .map_or(0, |time| time.as_micros() as u64);
        let registry = RelayRegistry::new(MAX_REGISTRY_BYTES, now_us, Instant::now());
        Self(Arc::new(Mutex::new(registry)))
    }
}

impl RelayReports {
    /// Returns the number of reports for which there is no room.
    pub fn add_reports(&self, peer: &Peer, request: &ReportRelaysRequest) -> Result<usize, Status> {
        let reports = decode_reports(&request.reports)
            .map_err(|error| Status::invalid_argument(error.to_string()))?;
        let retention = match request.retention() {
            report_relays_request::Retention::Upstream => Retention::Upstream,
            report_relays_request::Retention::Witness => Retention::Witness,
            report_relays_request::Retention::Final => Retention::Final,
        };
        let (owner, now, mut refused_count) = (peer.get_credential_id(), Instant::now(), 0);
        for report in reports {
            refused_count += usize::from(!self.0.lock().add_report(report, retention, owner, now));
        }
        Ok(refused_count)
    }

    pub fn list_reports(&self, after_sequence: u64) -> ListRelaysResponse {
        let registry = self.0.lock();
        let reports = registry.list_reports(after_sequence, Instant::now());
        let last_sequence = registry.get_last_sequence();
        drop(registry);
        ListRelaysResponse {
            reports: encode_reports(&reports).into(),
            last_sequence,
        }
    }

    pub async fn maintain_registry(self, metrics: ServerMetrics) {
        loop {
            let summary = {
                let (mut registry, now) = (self.0.lock(), Instant::now());
                registry.remove_expired(now);
                registry.summarize_downstream(now)
            };
            metrics.relays.set(summary.relay_count as i64);
            metrics.relays_behind.set(summary.behind_count as i64);
            metrics.relays_with_errors.set(summary.error_count as i64);
            (metrics.relay_max_lag_seconds).set(summary.max_lag_ms as f64 / 1000.0);
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        }
    }
}
