//! Finds the gateways that the kernel cannot resolve, although their link works.
//!
//! A failed gateway gets no more traffic, so the kernel would never ask for it again, and would
//! evict its entry. It therefore counts as failed until it answers, and the relay probes it.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use netlink_packet_route::AddressFamily;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::Resolver;
use crate::relay::netlink::Netlink;
use crate::relay::netlink::neighbor::{Neighbor, NeighborEntry, NeighborState, dump_neighbors};

/// The kernel's default interval between two requests for one neighbor.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Most failed neighbors that outlast their kernel entries while the used gateways are unknown.
const MAX_UNCLASSIFIED_NEIGHBOR_COUNT: usize = 4096;

/// The gateways that the view's routes or the control traffic could use. `None` until the first view is installed.
pub type UsedGateways = Option<HashSet<IpAddr>>;

pub struct GatewayMonitor {
    netlink: Netlink,
    used_gateways: watch::Receiver<UsedGateways>,
    /// The last entry of each neighbor that has not answered since it failed.
    failed_entries: HashMap<Neighbor, NeighborEntry>,
    probe_at: Instant,
}

impl GatewayMonitor {
    pub fn open(used_gateways: watch::Receiver<UsedGateways>) -> io::Result<Self> {
        Ok(Self {
            netlink: Netlink::open()?,
            used_gateways,
            failed_entries: HashMap::new(),
            probe_at: Instant::now(),
        })
    }

    /// Reads all entries, at the start and after lost notifications. A failed neighbor with traffic
    /// is incomplete most of the time, while a working one answers at once.
    pub fn load_entries(&mut self) -> io::Result<()> {
        let mut entries = dump_neighbors(AddressFamily::Inet)?;
        entries.extend(dump_neighbors(AddressFamily::Inet6)?);
        (self.failed_entries.values_mut()).for_each(|entry| entry.state = NeighborState::Absent);
        for mut entry in entries {
            if entry.state == NeighborState::Incomplete {
                entry.state = NeighborState::Failed;
            }
            self.record_entry(entry);
        }
        Ok(())
    }

    pub fn record_entry(&mut self, entry: NeighborEntry) {
        let had_failed = self.failed_entries.remove(&entry.neighbor).is_some();
        if entry.state == NeighborState::Failed || had_failed && entry.state != NeighborState::Valid
        {
            self.failed_entries.insert(entry.neighbor, entry);
        }
    }

    /// Returns when [`Self::poll`] is due without a notification.
    pub async fn wait_until_due(&mut self) {
        tokio::select! {
            Ok(()) = self.used_gateways.changed() => {}
            () = sleep_until(self.probe_at) => {}
        }
    }

    /// Publishes and probes the failed gateways. A scan of a subnet leaves many other failed neighbors.
    pub fn poll(&mut self, resolver: &watch::Sender<Resolver>) {
        let is_probe_due = Instant::now() >= self.probe_at;
        if is_probe_due {
            self.probe_at = Instant::now() + PROBE_INTERVAL;
        }
        let (used_gateways, mut failed_gateways) = (self.used_gateways.borrow(), BTreeSet::new());
        let keeps_absent_entries =
            used_gateways.is_some() || self.failed_entries.len() <= MAX_UNCLASSIFIED_NEIGHBOR_COUNT;
        self.failed_entries.retain(|&neighbor, entry| {
            let is_used = (used_gateways.as_ref()).is_none_or(|used| used.contains(&neighbor.0));
            failed_gateways.extend(is_used.then_some(neighbor));
            is_used && keeps_absent_entries || entry.state != NeighborState::Absent
        });
        let is_probe_due = is_probe_due && used_gateways.is_some();
        drop(used_gateways);
        for &gateway in failed_gateways.iter().filter(|_| is_probe_due) {
            // A probe would clear that flag.
            if !self.failed_entries[&gateway].is_managed
                && let Err(error) = self.netlink.probe_neighbor(gateway)
                && error.raw_os_error() == Some(libc::ENODEV)
            {
                self.failed_entries.remove(&gateway);
            }
        }
        if *resolver.borrow().failed_gateways != failed_gateways {
            tracing::info!(
                ?failed_gateways,
                "the gateways that answer no neighbor request changed"
            );
            resolver.send_modify(|resolver| resolver.failed_gateways = Arc::new(failed_gateways));
        }
    }
}
