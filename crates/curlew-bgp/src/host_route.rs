//! Asks the kernel which of the host's routes matches an address.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_client::follower::split_messages;
use curlew_client::follower::tunnel::{
    Egress, Link, LinkGraph, parse_nexthop_endpoint, parse_route_endpoint,
};
use curlew_table::Prefix;
use netlink_packet_core::{
    DefaultMessage, DefaultNla, Emitable, NLM_F_DUMP, NLM_F_DUMP_INTR, NLM_F_REQUEST,
    NetlinkBuffer, NetlinkMessage, NetlinkPayload, Nla, NlasIterator, parse_ip, parse_u32,
};
use netlink_packet_route::link::LinkMessage;
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteMessage, RouteNextHopAttribute, RouteProtocol,
    RouteType, RouteVia,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::Socket;
use nix::ifaddrs::getifaddrs;

/// Holds any datagram of a dump.
const MAX_RESPONSE_BYTES: usize = 32 << 10;
// From `linux/rtnetlink.h` and `linux/nexthop.h`.
const RTM_NEWNEXTHOP: u16 = 104;
const RTM_GETNEXTHOP: u16 = 106;
const NHA_ID: u16 = 1;
const NHA_GROUP: u16 = 2;
const NHA_OIF: u16 = 5;
const NHA_GATEWAY: u16 = 6;
/// The sizes of a `struct nhmsg` and of a `struct nexthop_grp`, which starts with the member's id.
const NEXTHOP_HEADER_BYTES: usize = 8;
const MEMBER_BYTES: usize = 8;

/// Its fields are part of the format of the file `routes-ROUTER_ID`.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct HostRoute {
    pub prefix_length: u8,
    /// The address is one of the host's own.
    pub is_local: bool,
    /// Empty for a connected subnet.
    pub gateways: Vec<IpAddr>,
    /// No routing daemon manages this route, and its metric leaves room for a better one. So a
    /// daemon's route for the same prefix can displace it, whatever its preference.
    pub is_displaceable: bool,
    pub is_from_daemon: bool,
    /// The source address of the host's connections.
    pub source: Option<IpAddr>,
    /// The host had this route, and now has none that forwards.
    #[borsh(skip)]
    pub is_absent: bool,
}

impl HostRoute {
    /// `address` is the one that this route has matched.
    pub fn may_be_export(&self, address: IpAddr, is_exported: impl Fn(&Prefix) -> bool) -> bool {
        let prefix = Prefix::new_truncated(address, self.prefix_length);
        self.is_from_daemon && prefix.is_ok_and(|prefix| is_exported(&prefix))
    }
}

/// Returns `None` if the host has no route that forwards to `address`.
pub fn find_host_route(address: IpAddr) -> io::Result<Option<HostRoute>> {
    let route = request_route(address)?;
    Ok(route.map(|(route, _)| parse_route(route, find_source_address(address).ok())))
}

/// Whether a route of the type `unreachable` matches `address`.
pub fn has_unreachable_route(address: IpAddr) -> bool {
    find_source_address(address).is_err_and(|error| error.kind() == io::ErrorKind::HostUnreachable)
}

/// A route of any of the kernel's tables.
pub struct TableRoute {
    pub table: u32,
    pub prefix: Prefix,
    pub metric: u32,
    pub kind: RouteType,
    pub is_from_daemon: bool,
}

/// Lists the routes that cover one of `addresses`, except those without a carrier. Unlike a lookup,
/// a dump also shows the routes that reject a packet, and those that they hide.
pub fn list_covering_routes(addresses: &[IpAddr]) -> io::Result<Vec<TableRoute>> {
    let mut routes = Vec::new();
    for family in [AddressFamily::Inet, AddressFamily::Inet6] {
        let is_ipv4 = family == AddressFamily::Inet;
        let Some(&address) = addresses.iter().find(|other| other.is_ipv4() == is_ipv4) else {
            continue;
        };
        let mut request = RouteMessage::default();
        request.header.address_family = family;
        let request = RouteNetlinkMessage::GetRoute(request);
        read_dump(request, libc::RTM_NEWROUTE, |message| {
            routes.extend(parse_table_route(message, address).filter(|route| {
                (addresses.iter()).any(|address| route.prefix.contains_address(*address))
            }));
        })?;
    }
    Ok(routes)
}

/// A default route has no destination attribute, so it is built from `destination`, of the same family.
fn parse_table_route(buffer: &NetlinkBuffer<&[u8]>, mut destination: IpAddr) -> Option<TableRoute> {
    let NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewRoute(message)) =
        NetlinkMessage::parse_buffer(buffer).ok()?.payload
    else {
        return None;
    };
    let header = message.header;
    if header.flags.contains(RouteFlags::LinkDown) {
        return None;
    }
    let (mut table, mut metric) = (u32::from(header.table), 0);
    for attribute in message.attributes {
        match attribute {
            RouteAttribute::Destination(RouteAddress::Inet(address)) => {
                destination = address.into()
            }
            RouteAttribute::Destination(RouteAddress::Inet6(address)) => {
                destination = address.into()
            }
            RouteAttribute::Table(id) => table = id,
            RouteAttribute::Priority(priority) => metric = priority,
            _ => {}
        }
    }
    Some(TableRoute {
        table,
        prefix: Prefix::new_truncated(destination, header.destination_prefix_length).ok()?,
        metric,
        kind: header.kind,
        is_from_daemon: is_daemon_protocol(header.protocol),
    })
}

fn is_daemon_protocol(protocol: RouteProtocol) -> bool {
    matches!(
        protocol,
        RouteProtocol::Bird | RouteProtocol::Bgp | RouteProtocol::Zebra
    )
}

pub fn list_host_addresses() -> io::Result<BTreeSet<IpAddr>> {
    let addresses = getifaddrs()?.filter_map(|interface| {
        let address = interface.address?;
        (address
            .as_sockaddr_in()
            .map(|address| IpAddr::V4(address.ip())))
        .or(address
            .as_sockaddr_in6()
            .map(|address| IpAddr::V6(address.ip())))
    });
    Ok(addresses.collect())
}

/// Lists the paths of the host's route to `address`.
pub fn list_egresses(address: IpAddr) -> Vec<Egress> {
    let route = request_route(address).ok().flatten();
    route.map_or(Vec::new(), |(_, egresses)| egresses)
}

/// Reads the host's links into `graph`. If a concurrent change may have hidden one, the earlier links stay.
pub fn update_link_graph(graph: &mut LinkGraph) -> io::Result<()> {
    let (request, mut links) = (
        RouteNetlinkMessage::GetLink(LinkMessage::default()),
        Vec::new(),
    );
    let is_consistent = read_dump(request, libc::RTM_NEWLINK, |message| {
        links.extend(Link::parse_message(message.payload()));
    })?;
    if is_consistent {
        *graph = LinkGraph::default();
    }
    links.iter().for_each(|link| graph.insert_link(link));
    Ok(())
}

/// Returns `false` if an error or a concurrent change may have hidden a message of `message_type`.
fn read_dump(
    request: RouteNetlinkMessage,
    message_type: u16,
    mut visit_message: impl FnMut(&NetlinkBuffer<&[u8]>),
) -> io::Result<bool> {
    let socket = start_request(request, NLM_F_DUMP)?;
    let mut is_consistent = true;
    loop {
        let datagram = receive_response(&socket)?;
        for message in split_messages(&datagram) {
            is_consistent &= message.flags() & NLM_F_DUMP_INTR == 0;
            if message.message_type() != message_type {
                // `NLMSG_DONE` and `NLMSG_ERROR` start with zero or a negated error number.
                return Ok(is_consistent && message.payload().starts_with(&[0; 4]));
            }
            visit_message(&message);
        }
    }
}

/// Returns the route, and the link and the tunnel endpoint of each of its paths.
fn request_route(address: IpAddr) -> io::Result<Option<(RouteMessage, Vec<Egress>)>> {
    let mut message = RouteMessage::default();
    message.header.address_family = match address {
        IpAddr::V4(_) => AddressFamily::Inet,
        IpAddr::V6(_) => AddressFamily::Inet6,
    };
    message.header.destination_prefix_length = Prefix::from(address).get_length();
    message.header.flags = RouteFlags::FibMatch;
    message.attributes = vec![RouteAttribute::Destination(address.into())];
    let response = send_request(RouteNetlinkMessage::GetRoute(message))?;
    let buffer = NetlinkBuffer::new(&response[..]).map_err(io::Error::other)?;
    let response = NetlinkMessage::parse_buffer(&buffer).map_err(io::Error::other)?;
    Ok(match response.payload {
        NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewRoute(mut route)) => {
            let mut egresses = parse_egresses(&route.attributes);
            // With `nexthop_compat_mode` 0, the answer names the object but not its paths.
            let object_id = route
                .attributes
                .iter()
                .find_map(|attribute| match attribute {
                    RouteAttribute::NhId(id) => Some(*id),
                    _ => None,
                });
            if let Some(id) = object_id {
                add_object_paths(id, &mut route.attributes, &mut egresses)?;
            }
            Some((route, egresses))
        }
        _ => None,
    })
}

fn parse_egresses(attributes: &[RouteAttribute]) -> Vec<Egress> {
    let mut egresses = Vec::new();
    for attribute in attributes {
        match attribute {
            RouteAttribute::Oif(index) => egresses.push(build_egress(*index, attributes)),
            RouteAttribute::MultiPath(paths) => egresses.extend(
                (paths.iter()).map(|path| build_egress(path.interface_index, &path.attributes)),
            ),
            _ => {}
        }
    }
    egresses
}

fn build_egress(interface_index: u32, attributes: &[impl Nla]) -> Egress {
    let mut encoded = Vec::new();
    (attributes.iter()).for_each(|attribute| drop(attribute.emit(&mut encoded)));
    Egress {
        interface_index,
        endpoint: parse_route_endpoint(&encoded),
    }
}

/// Adds the gateway and the egress of the nexthop object `id`, or of each member of that group.
fn add_object_paths(
    id: u32,
    attributes: &mut Vec<RouteAttribute>,
    egresses: &mut Vec<Egress>,
) -> io::Result<()> {
    let mut payload = vec![0; NEXTHOP_HEADER_BYTES];
    (DefaultNla::new(NHA_ID, id.to_ne_bytes().into()).emit(&mut payload))
        .map_err(io::Error::other)?;
    let request = DefaultMessage::new(RTM_GETNEXTHOP, payload);
    let response = send_request(RouteNetlinkMessage::Other(request))?;
    let buffer = NetlinkBuffer::new(&response[..]).map_err(io::Error::other)?;
    let bytes = (buffer.payload().get(NEXTHOP_HEADER_BYTES..))
        .filter(|_| buffer.message_type() == RTM_NEWNEXTHOP)
        .ok_or_else(|| io::Error::other(format!("nexthop object {id} does not exist")))?;
    for attribute in NlasIterator::new(bytes).map_err(io::Error::other)? {
        let value = attribute.value();
        match attribute.kind() {
            NHA_OIF => egresses.extend(parse_u32(value).map(|interface_index| Egress {
                interface_index,
                endpoint: parse_nexthop_endpoint(bytes),
            })),
            NHA_GATEWAY => attributes
                .extend(parse_ip(value).map(|address| RouteAttribute::Gateway(address.into()))),
            NHA_GROUP => {
                for member in value.chunks_exact(MEMBER_BYTES) {
                    add_object_paths(
                        parse_u32(&member[..4]).map_err(io::Error::other)?,
                        attributes,
                        egresses,
                    )?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

fn send_request(message: RouteNetlinkMessage) -> io::Result<Vec<u8>> {
    receive_response(&start_request(message, 0)?)
}

fn start_request(message: RouteNetlinkMessage, flags: u16) -> io::Result<Socket> {
    let (mut request, mut datagram) = (NetlinkMessage::from(message), Vec::new());
    request.header.flags = NLM_F_REQUEST | flags;
    request.emit(&mut datagram).map_err(io::Error::other)?;
    let socket = Socket::new(libc::NETLINK_ROUTE)?;
    socket.send(&datagram, 0)?;
    Ok(socket)
}

/// The kernel queues its response inside `send`, and the next part of a dump inside `recv`.
fn receive_response(socket: &Socket) -> io::Result<Vec<u8>> {
    let mut response = [0; MAX_RESPONSE_BYTES];
    let length = socket.recv(&mut response, libc::MSG_DONTWAIT)?;
    Ok(response[..length].to_vec())
}

/// Connecting a UDP socket selects its source address, and sends nothing.
fn find_source_address(address: IpAddr) -> io::Result<IpAddr> {
    let socket = match address {
        IpAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
        IpAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
    };
    socket.connect((address, 0))?;
    Ok(socket.local_addr()?.ip())
}

fn parse_route(message: RouteMessage, source: Option<IpAddr>) -> HostRoute {
    let (mut metric, mut path_attributes) = (0, Vec::new());
    for attribute in message.attributes {
        match attribute {
            RouteAttribute::Priority(priority) => metric = priority,
            RouteAttribute::Gateway(address) => {
                path_attributes.push(RouteNextHopAttribute::Gateway(address))
            }
            RouteAttribute::Via(address) => {
                path_attributes.push(RouteNextHopAttribute::Via(address))
            }
            RouteAttribute::MultiPath(paths) => {
                path_attributes.extend(paths.into_iter().flat_map(|path| path.attributes));
            }
            _ => {}
        }
    }
    let gateways = path_attributes
        .into_iter()
        .filter_map(|attribute| match attribute {
            RouteNextHopAttribute::Gateway(RouteAddress::Inet(address)) => {
                Some(IpAddr::V4(address))
            }
            RouteNextHopAttribute::Gateway(RouteAddress::Inet6(address))
            | RouteNextHopAttribute::Via(RouteVia::Inet6(address)) => Some(IpAddr::V6(address)),
            _ => None,
        });
    let is_from_daemon = is_daemon_protocol(message.header.protocol);
    HostRoute {
        prefix_length: message.header.destination_prefix_length,
        is_local: message.header.kind == RouteType::Local,
        gateways: gateways.collect(),
        is_displaceable: !is_from_daemon && metric > 0,
        is_from_daemon,
        source,
        is_absent: false,
    }
}
