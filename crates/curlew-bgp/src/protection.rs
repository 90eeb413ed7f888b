//! Keeps exports off the gateway's control traffic, by the rule of [`curlew_client::control_prefixes`].
//!
//! The gateway cannot tell the router's own routes from its exports, so it knows only the connected
//! subnets and the configured `node_routes`.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};

use curlew_client::control_prefixes::{ControlPrefixes, OwnRoute, RouteOverrides};
use curlew_table::Prefix;
use curlew_types::SelectedTable;
use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;
use nix::sys::socket::SockaddrStorage;

use crate::handshake::Parameters;

/// An address of this host on an enabled link.
pub struct HostAddress {
    pub address: IpAddr,
    pub subnet: Prefix,
    pub link_name: String,
}

pub fn list_host_addresses() -> io::Result<Vec<HostAddress>> {
    let parse_address = |address: Option<SockaddrStorage>| {
        let address = address?;
        (address.as_sockaddr_in().map(|ipv4| IpAddr::V4(ipv4.ip())))
            .or(address.as_sockaddr_in6().map(|ipv6| IpAddr::V6(ipv6.ip())))
    };
    let enabled = getifaddrs()?.filter(|entry| entry.flags.contains(InterfaceFlags::IFF_UP));
    let addresses = enabled.filter_map(|entry| {
        let address = parse_address(entry.address)?;
        let length = ipnet::ip_mask_to_prefix(parse_address(entry.netmask)?).ok()?;
        // An address in another VRF can be that of a neighbor in this one, and cannot be bound.
        let is_foreign = UdpSocket::bind((address, 0))
            .is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable);
        (!is_foreign).then_some(HostAddress {
            address,
            subnet: Prefix::new_truncated(address, length).ok()?,
            link_name: entry.interface_name,
        })
    });
    Ok(addresses.collect())
}

pub fn is_local(address: IpAddr, host_addresses: &[HostAddress]) -> bool {
    address.is_loopback() || host_addresses.iter().any(|host| host.address == address)
}

/// Connecting a UDP socket selects its source address, and sends nothing.
pub fn find_source_address(destination: IpAddr) -> Option<IpAddr> {
    let socket = match destination {
        IpAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?,
        IpAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).ok()?,
    };
    socket.connect((destination, 0)).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Protection {
    pub control_prefixes: ControlPrefixes,
    router_prefixes: BTreeSet<Prefix>,
}

impl Protection {
    pub fn new(
        nodes: &BTreeSet<IpAddr>,
        parameters: &Parameters,
        host_addresses: &[HostAddress],
        find_source_address: impl Fn(IpAddr) -> Option<IpAddr>,
    ) -> Self {
        let config = &parameters.config;
        let is_on_router = is_local(config.peer.ip().to_canonical(), host_addresses);
        let mut addresses = Vec::from_iter(nodes.iter().copied());
        addresses.retain(|node| !is_local(*node, host_addresses));
        if !is_on_router {
            // The nodes' answers return through the router.
            let sources = addresses.iter().copied().filter_map(find_source_address);
            addresses.extend(Vec::from_iter(sources));
            addresses.push(parameters.local_address);
        }
        let peer = config.peer.ip().to_canonical();
        let is_shared = |host: &&HostAddress| {
            (host_addresses.iter()).any(|other| {
                other.link_name == host.link_name && other.subnet.contains_address(peer)
            })
        };
        let subnets = (host_addresses.iter())
            .filter(|host| is_on_router || is_shared(host) && host.subnet != host.address.into())
            .map(|host| host.subnet);
        let prefixes = addresses.into_iter().map(Prefix::from);
        Self {
            control_prefixes: prefixes.chain(config.control_prefixes.clone()).collect(),
            router_prefixes: subnets.chain(config.node_routes.clone()).collect(),
        }
    }

    /// A fragment's value is the prefix of its route. Only a route inside one of the router's gets
    /// fragments, since they could otherwise outrank a route that the gateway does not know.
    pub fn compute_overrides(&self, table: &SelectedTable) -> RouteOverrides<Prefix> {
        let mut overrides = self.control_prefixes.compute_overrides(
            |prefix| table.get_entry(&prefix)?.route.map(|_| prefix),
            |prefix| (self.router_prefixes.contains(&prefix)).then_some(OwnRoute::Displaceable),
        );
        overrides.retain(|_, route| route.is_none_or(|route| self.can_split(route)));
        overrides
    }

    pub fn can_split(&self, prefix: Prefix) -> bool {
        !self.router_prefixes.contains(&prefix)
            && !self.control_prefixes.contains(prefix)
            && (self.router_prefixes.iter()).any(|own| own.contains(&prefix))
    }
}
