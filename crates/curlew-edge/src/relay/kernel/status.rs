//! What the synchronizer reports about the kernel table.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_types::Certificate;

use crate::relay::State;

/// Shortest time between two logged netlink errors.
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct KernelStatus {
    /// The first view has not been written in full yet.
    pub is_loading: bool,
    /// The newest view whose changes have all been written.
    pub installed_certificate: Option<Certificate>,
    pub route_count: usize,
    pub pending_count: usize,
    pub unresolved_route_count: usize,
    /// With the reason.
    pub unresolved_next_hops: BTreeMap<IpAddr, &'static str>,
    /// The first address of each control prefix that bypasses a certified route.
    pub pinned_addresses: Vec<IpAddr>,
    /// Set while a tunnel that has appeared since the start would make the relay refuse to start.
    pub tunnel_error: Option<String>,
    pub error_count: u64,
    /// The last error since every failed request was last tried again.
    pub last_error: Option<String>,
    logged_at: Option<Instant>,
}

#[derive(Clone)]
pub(super) struct ErrorReporter(pub Arc<State>);

impl ErrorReporter {
    /// Counts, stores and logs the failure of `operation`.
    pub fn check_result<T>(&self, operation: impl Display, result: io::Result<T>) -> Option<T> {
        let report_error = |cause| {
            let error = format!("cannot {operation}: {cause}");
            let mut status = self.0.kernel_status.lock();
            status.error_count += 1;
            if (status.logged_at).is_none_or(|time| time.elapsed() >= ERROR_LOG_INTERVAL) {
                status.logged_at = Some(Instant::now());
                let error_count = status.error_count;
                tracing::warn!(error, error_count, "a netlink request failed");
            }
            status.last_error = Some(error);
        };
        result.map_err(report_error).ok()
    }
}
