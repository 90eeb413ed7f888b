//! Local next-hop health. A region that is cut off cannot commit reroutes, so it uses backups.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::Route;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};
use tokio::time::{MissedTickBehavior, interval, timeout};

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

/// The next hops that at least one checker reports as down.
#[derive(Clone, Default)]
pub(super) struct DownNextHops(Arc<BTreeSet<IpAddr>>);

impl DownNextHops {
    #[inline(always)]
    pub fn find_healthy_next_hop<'a>(&self, route: &'a Route) -> Option<&'a IpAddr> {
        let mut next_hops = route.get_next_hops().iter();
        if self.is_empty() {
            return next_hops.next();
        }
        next_hops.find(|next_hop| !self.contains(next_hop))
    }

    /// Lists the healthy next hops of `route` in their order, then the others.
    pub fn order_next_hops(&self, route: &Route) -> impl Iterator<Item = IpAddr> {
        let select = move |is_down| {
            route
                .get_next_hops()
                .iter()
                .copied()
                .filter(move |next_hop| self.contains(next_hop) == is_down)
        };
        select(false).chain(select(true))
    }
}

impl Deref for DownNextHops {
    type Target = BTreeSet<IpAddr>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

pub(super) type DownReports = BTreeSet<(IpAddr, Checker)>;

pub(super) struct Health {
    down_reports: Mutex<DownReports>,
    pub report_changes: Notify,
    down_next_hops: watch::Sender<DownNextHops>,
}

impl Health {
    /// Starts from the `reports` of an earlier run, except those of probes that no longer exist.
    pub fn new(mut reports: DownReports, probes: &[SocketAddr]) -> Self {
        reports.retain(|&(next_hop, checker)| match checker {
            Checker::External => true,
            Checker::Probe(port) => probes
                .iter()
                .any(|probe| (probe.ip(), probe.port()) == (next_hop, port)),
        });
        let next_hops = reports.iter().map(|(next_hop, _)| *next_hop).collect();
        Self {
            down_reports: Mutex::new(reports),
            report_changes: Notify::new(),
            down_next_hops: watch::Sender::new(DownNextHops(Arc::new(next_hops))),
        }
    }

    pub fn get_down_reports(&self) -> DownReports {
        self.down_reports.lock().clone()
    }

    pub fn get_down_next_hops(&self) -> DownNextHops {
        self.down_next_hops.borrow().clone()
    }

    pub fn watch_down_next_hops(&self) -> watch::Receiver<DownNextHops> {
        self.down_next_hops.subscribe()
    }

    pub fn report_next_hop(
        &self,
        next_hop: IpAddr,
        checker: Checker,
        is_healthy: bool,
    ) -> Result<()> {
        let mut reports = self.down_reports.lock();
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
        self.report_changes.notify_one();
        let is_down = reports
            .range((next_hop, Checker::External)..)
            .next()
            .is_some_and(|(address, _)| *address == next_hop);
        let has_changed = self
            .down_next_hops
            .send_if_modified(|DownNextHops(next_hops)| {
                let next_hops = Arc::make_mut(next_hops);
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
        let (next_hop, checker) = (target.ip(), Checker::Probe(target.port()));
        let mut is_healthy = !self.down_reports.lock().contains(&(next_hop, checker));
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
