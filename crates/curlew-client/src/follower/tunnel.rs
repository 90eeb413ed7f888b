//! The remote endpoints of the tunnels on the path to a source.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use netlink_packet_core::{NlasIterator, parse_ip, parse_string, parse_u16, parse_u32};

/// The size of a `struct ifinfomsg`.
const LINK_HEADER_BYTES: usize = 16;
// From `linux/if_link.h` and `linux/if_tunnel.h`.
const IFLA_IFNAME: u16 = 3;
const IFLA_LINK: u16 = 5;
const IFLA_LINK_NETNSID: u16 = 37;
const IFLA_LINKINFO: u16 = 18;
const IFLA_INFO_KIND: u16 = 1;
const IFLA_INFO_DATA: u16 = 2;
const IFLA_VXLAN_GROUP: u16 = 2;
const IFLA_VXLAN_GROUP6: u16 = 16;
const IFLA_GENEVE_REMOTE: u16 = 2;
const IFLA_GENEVE_REMOTE6: u16 = 7;
const IFLA_GRE_REMOTE: u16 = 7;
const IFLA_IPTUN_REMOTE: u16 = 3;
const IFLA_VTI_REMOTE: u16 = 5;
// From `linux/rtnetlink.h`, `linux/nexthop.h` and `linux/lwtunnel.h`.
const RTA_ENCAP_TYPE: u16 = 21;
const RTA_ENCAP: u16 = 22;
const NHA_ENCAP_TYPE: u16 = 7;
const NHA_ENCAP: u16 = 8;
const LWTUNNEL_ENCAP_IP: u16 = 2;
const LWTUNNEL_ENCAP_IP6: u16 = 4;
/// Equal to `LWTUNNEL_IP6_DST`.
const LWTUNNEL_IP_DST: u16 = 2;

pub struct Link {
    pub index: u32,
    pub name: String,
    endpoint: Option<IpAddr>,
    /// The link that carries its packets, as that of a macvlan.
    lower_index: Option<u32>,
}

impl Link {
    /// `payload` is that of an `RTM_NEWLINK` message.
    pub fn parse_message(payload: &[u8]) -> Option<Self> {
        let (header, attributes) = payload.split_at_checked(LINK_HEADER_BYTES)?;
        let find_value = |kind| find_attribute(attributes, &[kind]);
        Some(Self {
            index: parse_u32(&header[4..8]).ok()?,
            name: (find_value(IFLA_IFNAME).and_then(|name| parse_string(&name).ok()))
                .unwrap_or_default(),
            endpoint: parse_link_endpoint(attributes),
            // An index of another namespace may equal that of an unrelated link in this one.
            lower_index: (find_value(IFLA_LINK).and_then(|index| parse_u32(&index).ok()))
                .filter(|_| find_value(IFLA_LINK_NETNSID).is_none()),
        })
    }
}

/// The host's tunnel links, and the links above them.
#[derive(Default)]
pub struct LinkGraph {
    indexes: BTreeMap<String, u32>,
    endpoints: BTreeMap<u32, IpAddr>,
    /// By interface index, the link that carries its packets. A bridge has none: any of its ports
    /// may be a tunnel that leads to no source, and whose endpoint must follow the certified route.
    lower_indexes: BTreeMap<u32, u32>,
}

impl LinkGraph {
    pub fn insert_link(&mut self, link: &Link) {
        self.indexes.insert(link.name.clone(), link.index);
        (self.endpoints).extend(link.endpoint.map(|address| (link.index, address)));
        (self.lower_indexes).extend(link.lower_index.map(|lower| (link.index, lower)));
    }

    /// Whether any link names `address` as its endpoint.
    pub fn has_endpoint(&self, address: IpAddr) -> bool {
        self.endpoints.values().any(|other| *other == address)
    }

    /// Returns the endpoints of the tunnels that lead to one of `addresses`, or to such an endpoint.
    /// `list_egresses` lists the paths to an address. Afterwards `routes` has only those addresses.
    pub fn list_endpoints(
        &self,
        addresses: impl IntoIterator<Item = IpAddr>,
        routes: &mut EncapsulatedRoutes,
        mut list_egresses: impl FnMut(IpAddr) -> Vec<Egress>,
    ) -> BTreeSet<IpAddr> {
        let mut visited_addresses = BTreeSet::from_iter(addresses);
        let mut queue = Vec::from_iter(visited_addresses.iter().copied());
        let (mut endpoints, mut visited_indexes) = (BTreeSet::new(), BTreeSet::new());
        while let Some(address) = queue.pop() {
            let egresses = list_egresses(address);
            let mut found = self.update_route_endpoints(routes, address, &egresses);
            let mut indexes = Vec::from_iter(egresses.iter().map(|egress| egress.interface_index));
            while let Some(index) = indexes.pop() {
                if visited_indexes.insert(index) {
                    found.extend(self.endpoints.get(&index));
                    indexes.extend(self.lower_indexes.get(&index));
                }
            }
            endpoints.extend(&found);
            queue.extend((found.into_iter()).filter(|other| visited_addresses.insert(*other)));
        }
        (routes.0).retain(|address, _| visited_addresses.contains(address));
        endpoints
    }

    /// Returns the endpoints of the last encapsulating route to `address` whose link exists.
    fn update_route_endpoints(
        &self,
        routes: &mut EncapsulatedRoutes,
        address: IpAddr,
        egresses: &[Egress],
    ) -> Vec<IpAddr> {
        let current = BTreeSet::from_iter(egresses.iter().filter_map(|egress| {
            let endpoint = egress.endpoint?;
            let (name, _) =
                (self.indexes.iter()).find(|(_, index)| **index == egress.interface_index)?;
            Some((endpoint, name.clone()))
        }));
        if !current.is_empty() {
            routes.0.insert(address, current);
        }
        (routes.0.get(&address).into_iter().flatten())
            .filter(|(_, link_name)| self.indexes.contains_key(link_name))
            .map(|(endpoint, _)| *endpoint)
            .collect()
    }
}

/// One path of a route.
#[derive(Clone, Copy)]
pub struct Egress {
    pub interface_index: u32,
    /// The destination of the route's own encapsulation.
    pub endpoint: Option<IpAddr>,
}

/// By destination, the endpoints and link names of its last route with an encapsulation. Such a
/// route may come from a routing session inside the tunnel, and then returns only through its endpoint.
// It is part of the formats of the files `pins` and `routes-ROUTER_ID`.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct EncapsulatedRoutes(BTreeMap<IpAddr, BTreeSet<(IpAddr, String)>>);

/// `attributes` are the encoded ones of a route, or of one path of a multipath route.
pub fn parse_route_endpoint(attributes: &[u8]) -> Option<IpAddr> {
    parse_encapsulation(attributes, RTA_ENCAP_TYPE, RTA_ENCAP)
}

/// `attributes` are the encoded ones of a nexthop object.
pub fn parse_nexthop_endpoint(attributes: &[u8]) -> Option<IpAddr> {
    parse_encapsulation(attributes, NHA_ENCAP_TYPE, NHA_ENCAP)
}

fn parse_encapsulation(attributes: &[u8], type_kind: u16, value_kind: u16) -> Option<IpAddr> {
    match parse_u16(&find_attribute(attributes, &[type_kind])?).ok()? {
        LWTUNNEL_ENCAP_IP | LWTUNNEL_ENCAP_IP6 => find_endpoint(
            &find_attribute(attributes, &[value_kind])?,
            &[LWTUNNEL_IP_DST],
        ),
        _ => None,
    }
}

fn parse_link_endpoint(attributes: &[u8]) -> Option<IpAddr> {
    let info = find_attribute(attributes, &[IFLA_LINKINFO])?;
    let kinds: &[u16] = match find_attribute(&info, &[IFLA_INFO_KIND])?.strip_suffix(b"\0")? {
        b"vxlan" => &[IFLA_VXLAN_GROUP, IFLA_VXLAN_GROUP6],
        b"geneve" => &[IFLA_GENEVE_REMOTE, IFLA_GENEVE_REMOTE6],
        b"gre" | b"gretap" | b"ip6gre" | b"ip6gretap" => &[IFLA_GRE_REMOTE],
        b"ipip" | b"sit" | b"ip6tnl" => &[IFLA_IPTUN_REMOTE],
        b"vti" | b"vti6" => &[IFLA_VTI_REMOTE],
        _ => return None,
    };
    find_endpoint(&find_attribute(&info, &[IFLA_INFO_DATA])?, kinds)
}

/// Returns `None` unless the attribute is a unicast address.
fn find_endpoint(attributes: &[u8], kinds: &[u16]) -> Option<IpAddr> {
    parse_ip(&find_attribute(attributes, kinds)?)
        .ok()
        .filter(|address| !address.is_unspecified() && !address.is_multicast())
        // No route decides the link of a link-local address.
        .filter(
            |address| !matches!(address, IpAddr::V6(address) if address.is_unicast_link_local()),
        )
}

fn find_attribute(bytes: &[u8], kinds: &[u16]) -> Option<Vec<u8>> {
    let attribute =
        (NlasIterator::new(bytes).ok()?).find(|other| kinds.contains(&other.kind_bare()))?;
    Some(attribute.value().to_vec())
}
