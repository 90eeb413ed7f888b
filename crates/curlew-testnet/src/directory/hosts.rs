//! Places the nodes of a testnet on several machines, whose own network replaces the proxy.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use curlew_types::NodeIndex;
use serde::{Deserialize, Serialize};

use crate::error::ensure_input;
use crate::{AddressPlan, Error, Result, TestnetSpec, Topology};

/// One machine. Its text form is `ADDRESS=REGION`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    pub address: IpAddr,
    pub region: String,
}

impl FromStr for Host {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_host = || {
            let (address, region) = text.split_once('=')?;
            Some(Self {
                address: address.parse().ok()?,
                region: region.to_owned(),
            })
        };
        parse_host().ok_or_else(|| {
            Error::InvalidInput(format!("host is {text:?}, expected IP_ADDRESS=REGION"))
        })
    }
}

impl TestnetSpec {
    /// Regions get their indexes in the order of their first hosts.
    pub fn from_hosts(node_count: usize, base_port: u16, hosts: Vec<Host>) -> Self {
        let mut regions = Vec::new();
        for host in &hosts {
            if !regions.contains(&host.region) {
                regions.push(host.region.clone());
            }
        }
        let round_trip_ms = vec![vec![0.0; regions.len()]; regions.len()];
        Self {
            topology: Topology {
                regions,
                round_trip_ms,
            },
            hosts,
            ..Self::new(node_count, base_port)
        }
    }

    /// Whether the nodes run on `hosts`, without the proxy.
    pub fn is_distributed(&self) -> bool {
        !self.hosts.is_empty()
    }

    /// The hosts of a region get its nodes in rotation. `None` if the region has no host.
    fn find_host(&self, node: NodeIndex) -> Option<usize> {
        let region = &self.topology.regions[self.topology.get_node_region(node)];
        (0..self.hosts.len())
            .filter(|&host| self.hosts[host].region == *region)
            .cycle()
            .nth(usize::from(node) / self.topology.get_region_count())
    }

    /// Returns the nodes that the supervisor of `host` runs.
    pub(crate) fn list_host_nodes(&self, host: Option<usize>) -> Result<Vec<NodeIndex>> {
        let host_count = self.hosts.len();
        match host {
            Some(host) => {
                ensure_input!(
                    host < host_count,
                    "host is {host}, but the testnet has {host_count} hosts"
                );
            }
            None => {
                ensure_input!(
                    host_count == 0,
                    "host is not set, expected an index below {host_count}"
                );
            }
        }
        let nodes = 0..self.get_process_count() as NodeIndex;
        Ok(nodes.filter(|&node| self.find_host(node) == host).collect())
    }

    /// The address at which `node` is reached without the proxy, for UDP and TCP.
    pub(crate) fn get_direct_address(&self, plan: &AddressPlan, node: NodeIndex) -> SocketAddr {
        let mut address = plan.get_node_address(node);
        if let Some(host) = self.find_host(node) {
            address.set_ip(self.hosts[host].address);
        }
        address
    }

    /// The address that `node` binds. Behind NAT, a host's address belongs to none of its interfaces.
    pub(crate) fn get_listen_address(&self, plan: &AddressPlan, node: NodeIndex) -> SocketAddr {
        let mut address = self.get_direct_address(plan, node);
        address.set_ip(match address.ip() {
            ip if ip.is_loopback() => ip,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        });
        address
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn assign_region_nodes_to_its_hosts_in_rotation() {
        let hosts = ["192.0.2.1=a", "192.0.2.2=a", "192.0.2.3=b"].map(|text| text.parse().unwrap());
        let spec = TestnetSpec::from_hosts(7, 7000, hosts.into());
        let nodes = [0, 1, 2].map(|host| spec.list_host_nodes(Some(host)).unwrap());
        assert_eq!(nodes, [vec![0, 4], vec![2, 6], vec![1, 3, 5]]);
        assert!(spec.list_host_nodes(Some(3)).is_err());
        assert!(spec.list_host_nodes(None).is_err());

        let plan = AddressPlan::new(7000, 7).unwrap();
        assert_eq!(
            spec.get_direct_address(&plan, 6).to_string(),
            "192.0.2.2:7306"
        );
        assert_eq!(
            spec.get_listen_address(&plan, 6).to_string(),
            "0.0.0.0:7306"
        );
    }
}
