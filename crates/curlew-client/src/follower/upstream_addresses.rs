//! The addresses that a follower needs in order to receive views.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio::net::lookup_host;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{FollowerConfig, Upstream};
use crate::Connector;

/// Interval at which the names of upstream relays are resolved.
const NAME_LOOKUP_INTERVAL: Duration = Duration::from_secs(30);
/// The second file has the servers behind systemd-resolved.
const NAME_SERVER_FILES: [&str; 2] = ["/etc/resolv.conf", "/run/systemd/resolve/resolv.conf"];

#[derive(Clone, Default)]
pub struct UpstreamAddresses {
    nodes: Vec<SocketAddr>,
    /// By `HOST:PORT`. A name has no address until it has resolved.
    upstream_relays: BTreeMap<String, Vec<SocketAddr>>,
    /// Empty unless an upstream relay has a host name.
    name_servers: Vec<IpAddr>,
    is_name_lookup_failing: bool,
}

impl UpstreamAddresses {
    pub fn to_set(&self) -> BTreeSet<IpAddr> {
        (self.upstream_relays.values().flatten().chain(&self.nodes))
            .map(SocketAddr::ip)
            .chain(self.name_servers.iter().copied())
            .map(|address| address.to_canonical())
            .collect()
    }

    /// Lists the addresses of `upstream` itself, without the name servers.
    pub fn list_addresses(&self, upstream: &Upstream) -> Vec<IpAddr> {
        let servers = match upstream {
            Upstream::Node(node) => Vec::from_iter(self.nodes.get(usize::from(*node))),
            Upstream::Relay(name) => {
                Vec::from_iter(self.upstream_relays.get(name).into_iter().flatten())
            }
        };
        (servers.iter().map(|server| server.ip().to_canonical())).collect()
    }

    /// Lists the name servers if the last lookup of every name has failed.
    pub fn list_unreachable_name_servers(&self) -> Vec<IpAddr> {
        let servers = self.name_servers.iter().map(IpAddr::to_canonical);
        servers.filter(|_| self.is_name_lookup_failing).collect()
    }
}

/// Returns the addresses, and the task that updates them.
pub fn watch_upstream_addresses(
    config: &FollowerConfig,
) -> (
    watch::Receiver<UpstreamAddresses>,
    impl Future<Output = io::Result<()>> + use<>,
) {
    let (connector, mut names) = (config.get_connector().clone(), Vec::new());
    let mut addresses = UpstreamAddresses {
        nodes: connector.get_node_addresses().to_vec(),
        ..UpstreamAddresses::default()
    };
    for relay in config.upstream_relays.iter().cloned() {
        let address = relay.parse::<SocketAddr>().ok();
        names.extend(address.is_none().then(|| relay.clone()));
        addresses
            .upstream_relays
            .insert(relay, Vec::from_iter(address));
    }
    let (sender, receiver) = watch::channel(addresses);
    let task = async move {
        tokio::join!(
            follow_epochs(connector, &sender),
            follow_names(&names, &sender)
        );
        Ok(())
    };
    (receiver, task)
}

async fn follow_epochs(mut connector: Connector, addresses: &watch::Sender<UpstreamAddresses>) {
    loop {
        connector.wait_until_outdated().await;
        connector = connector.to_newest_epoch();
        let nodes = connector.get_node_addresses().to_vec();
        addresses.send_modify(|addresses| addresses.nodes = nodes);
    }
}

/// A name that fails to resolve keeps its previous addresses.
async fn follow_names(names: &[String], addresses: &watch::Sender<UpstreamAddresses>) {
    while !names.is_empty() {
        let name_servers = read_name_servers().await;
        addresses.send_modify(|addresses| addresses.name_servers = name_servers);
        let mut is_failing = true;
        for name in names {
            if let Ok(found) = lookup_host(name).await {
                is_failing = false;
                addresses.send_modify(|addresses| {
                    (addresses.upstream_relays).insert(name.clone(), found.collect());
                });
            }
        }
        addresses.send_modify(|addresses| addresses.is_name_lookup_failing = is_failing);
        sleep(NAME_LOOKUP_INTERVAL).await;
    }
}

async fn read_name_servers() -> Vec<IpAddr> {
    let mut servers = Vec::new();
    for path in NAME_SERVER_FILES {
        let text = tokio::fs::read_to_string(path).await.unwrap_or_default();
        servers.extend(text.lines().filter_map(|line| {
            let address = line.strip_prefix("nameserver")?.split_whitespace().next()?;
            address.parse::<IpAddr>().ok()
        }));
    }
    servers
}
