//! Local next-hop health. A region that is cut off cannot commit reroutes, so it uses backups.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_types::frame::FileFormat;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::resolver::Resolver;
use super::state_file::{StateFile, StoredValue};
use crate::{Error, Result};

/// Most next hops that external checkers may hold down.
const MAX_DOWN_REPORT_COUNT: usize = 65_536;
/// With these values a next hop that stops answering is down within 800 ms.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
const FAILURES_UNTIL_DOWN: u32 = 2;
const SUCCESSES_UNTIL_UP: u32 = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Checker {
    External,
    /// The built-in probe of this port.
    Probe(u16),
}

pub(super) type DownReports = BTreeSet<(IpAddr, Checker)>;

impl StoredValue for DownReports {
    const FILE_NAME: &str = "down-next-hops";
    const FORMAT: FileFormat = FileFormat {
        name: "next-hop health file",
        magic: *b"CURLEWNH",
        version: 1,
    };
    const SUBJECT: &str = "the down next hops";
}

pub(super) struct Health {
    pub down_reports: Arc<StateFile<DownReports>>,
    resolver: watch::Sender<Resolver>,
}

impl Health {
    /// Starts from the `down_reports` of an earlier run, except those of probes that no longer exist.
    pub fn new(
        down_reports: Arc<StateFile<DownReports>>,
        probes: &[SocketAddr],
        resolver: watch::Sender<Resolver>,
    ) -> Self {
        let mut reports: DownReports = (down_reports.value.lock().iter())
            .map(|&(next_hop, checker)| (next_hop.to_canonical(), checker))
            .collect();
        reports.retain(|&(next_hop, checker)| match checker {
            Checker::External => true,
            Checker::Probe(port) => probes
                .iter()
                .any(|probe| (probe.ip().to_canonical(), probe.port()) == (next_hop, port)),
        });
        let next_hops = reports.iter().map(|(next_hop, _)| *next_hop).collect();
        resolver.send_modify(|resolver| resolver.down_next_hops = Arc::new(next_hops));
        *down_reports.value.lock() = reports;
        Self {
            down_reports,
            resolver,
        }
    }

    pub fn report_next_hop(
        &self,
        next_hop: IpAddr,
        checker: Checker,
        is_healthy: bool,
    ) -> Result<()> {
        let (next_hop, mut reports) = (next_hop.to_canonical(), self.down_reports.value.lock());
        let report = (next_hop, checker);
        if reports.contains(&report) != is_healthy {
            return Ok(());
        }
        if is_healthy {
            reports.remove(&report);
        } else if checker == Checker::External && reports.len() >= MAX_DOWN_REPORT_COUNT {
            return Err(Error::from_invalid_value(
                "the number of down next hops",
                reports.len() + 1,
                format!("at most {MAX_DOWN_REPORT_COUNT}"),
            ));
        } else {
            reports.insert(report);
        }
        self.down_reports.changes.notify_one();
        let is_down = reports
            .range((next_hop, Checker::External)..)
            .next()
            .is_some_and(|(address, _)| *address == next_hop);
        let has_changed = self.resolver.send_if_modified(|resolver| {
            let next_hops = Arc::make_mut(&mut resolver.down_next_hops);
            if is_down {
                next_hops.insert(next_hop)
            } else {
                next_hops.remove(&next_hop)
            }
        });
        if has_changed {
            tracing::info!(%next_hop, is_healthy, "next-hop health changed");
        }
        Ok(())
    }

    /// Checks, until it is cancelled, that `target` accepts TCP connections.
    pub async fn probe_next_hop(&self, target: SocketAddr) -> io::Result<()> {
        let mut ticks = interval(PROBE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (next_hop, checker) = (target.ip().to_canonical(), Checker::Probe(target.port()));
        let mut is_healthy = !self
            .down_reports
            .value
            .lock()
            .contains(&(next_hop, checker));
        let mut contrary_result_count = 0;
        loop {
            ticks.tick().await;
            let is_success = matches!(
                timeout(PROBE_TIMEOUT, TcpStream::connect(target)).await,
                Ok(Ok(_))
            );
            contrary_result_count = if is_success == is_healthy {
                0
            } else {
                contrary_result_count + 1
            };
            if contrary_result_count
                == if is_healthy {
                    FAILURES_UNTIL_DOWN
                } else {
                    SUCCESSES_UNTIL_UP
                }
            {
                (is_healthy, contrary_result_count) = (is_success, 0);
                self.report_next_hop(next_hop, checker, is_healthy)
                    .map_err(io::Error::other)?;
            }
        }
    }
}
