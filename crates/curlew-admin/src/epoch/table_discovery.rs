//! Finds the newest table that any reachable node or standby holds.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use curlew_client::configuration_history::ConfigurationHistory;
use curlew_types::{Cluster, Decided, Height, WireRequest};
use futures::future::join_all;
use tokio::task::JoinSet;

use super::calls::{describe_failure, retry_call};
use super::host::Host;
use crate::Error;

/// A host that completes no call or TLS handshake for this long is unreachable.
pub const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(5);

/// Pending requests by the epoch of their voter's table. They are joined only into a table of that
/// epoch: a later one holds all of them that were saved, and may lack the tombstones that outrank them.
pub type RequestsByEpoch = BTreeMap<u64, Vec<WireRequest>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HostState {
    Unreachable,
    /// The host is reachable, but may hold a newer table than it has delivered.
    Failed(String),
    /// The host runs, but with the keys or authorities of another epoch.
    TlsMismatch(String),
    /// With the height of its table, if it has one.
    Answered(Option<Height>),
}

pub async fn is_reachable(host: &Host) -> bool {
    let probe = || async {
        if host.has_cluster_file(1).await.is_err() {
            host.find_tls_mismatch().await?;
        }
        Ok(())
    };
    retry_call(UNREACHABLE_TIMEOUT, probe).await.is_ok()
}

/// Keeps calling the hosts that table discovery has not reached, since one that returns may hold a newer table.
#[derive(Default)]
pub struct ReturnMonitor {
    returned_name: Arc<OnceLock<String>>,
    tasks: JoinSet<()>,
}

impl ReturnMonitor {
    pub fn watch_host(&mut self, host: Host) {
        let returned_name = self.returned_name.clone();
        self.tasks.spawn(async move {
            while !is_reachable(&host).await {}
            returned_name.set(host.name).ok();
        });
    }

    /// Fails if table discovery is outdated.
    pub fn check_discovery(&self) -> anyhow::Result<()> {
        self.returned_name.get().map_or(Ok(()), |name| {
            Err(Error::Unavailable(format!(
                "node {name:?} has become reachable, and may hold saved updates that only another run collects"
            ))
            .into())
        })
    }
}

/// Returns whether each of `hosts` answers, and adds their cluster files to `history`.
pub async fn probe_hosts(hosts: &[Host], history: &ConfigurationHistory) -> Vec<bool> {
    let probes = hosts.iter().map(|host| async {
        let is_reachable = is_reachable(host).await;
        if is_reachable {
            let fetch = history.fetch_files(host.channel.clone());
            tokio::time::timeout(UNREACHABLE_TIMEOUT, fetch).await.ok();
        }
        is_reachable
    });
    join_all(probes).await
}

/// Raises `newest` to the newest table of the reachable `hosts`, adds their votes of earlier epochs
/// to `requests`, and returns the state of each.
pub async fn discover_tables(
    hosts: &[Host],
    reachability: Vec<bool>,
    newest: &mut Option<Decided>,
    requests: &mut RequestsByEpoch,
    cluster: &Cluster,
    timeout: Duration,
) -> Vec<HostState> {
    let pins = hosts
        .iter()
        .zip(reachability)
        .map(|(host, is_reachable)| async move {
            let pin_table = || async {
                host.send_missed_files(cluster).await?;
                host.pin_table(cluster).await
            };
            if !is_reachable {
                return (HostState::Unreachable, None);
            }
            if let Ok(Some(reason)) = host.find_tls_mismatch().await {
                return (HostState::TlsMismatch(reason), None);
            }
            match retry_call(timeout, pin_table).await {
                Ok(pinned) => (
                    HostState::Answered(pinned.as_ref().map(|pinned| pinned.height)),
                    pinned,
                ),
                Err(error) => (HostState::Failed(describe_failure(&error)), None),
            }
        });
    let (mut states, tables): (Vec<_>, Vec<_>) = join_all(pins).await.into_iter().unzip();
    let mut tables: Vec<_> = (tables.into_iter().enumerate())
        .filter_map(|(index, pinned)| Some((index, pinned?)))
        .collect();
    for (_, pinned) in &mut tables {
        (requests.entry(pinned.height.epoch).or_default()).append(&mut pinned.pending);
    }
    tables.sort_by_key(|(_, pinned)| Reverse(pinned.height));
    for (index, pinned) in tables {
        if newest.as_ref().map(Decided::get_height) >= Some(pinned.height) {
            break;
        }
        let download = hosts[index].download_table(&pinned, newest.as_ref(), cluster, timeout);
        match download.await {
            Ok(decided) => *newest = Some(decided),
            Err(error) => states[index] = HostState::Failed(describe_failure(&error)),
        }
    }
    states
}
