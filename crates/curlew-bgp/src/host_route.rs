//! Asks the kernel which of the host's routes matches an address.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::Prefix;
use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkBuffer, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteMessage, RouteNextHopAttribute, RouteProtocol,
    RouteType, RouteVia,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::Socket;

const MAX_RESPONSE_BYTES: usize = 8 << 10;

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
}

/// Returns `None` if the host has no route that forwards to `address`.
pub fn find_host_route(address: IpAddr) -> io::Result<Option<HostRoute>> {
    let mut message = RouteMessage::default();
    message.header.address_family = match address {
        IpAddr::V4(_) => AddressFamily::Inet,
        IpAddr::V6(_) => AddressFamily::Inet6,
    };
    message.header.destination_prefix_length = Prefix::from(address).get_length();
    message.header.flags = RouteFlags::FibMatch;
    message.attributes = vec![RouteAttribute::Destination(address.into())];
    let mut request = NetlinkMessage::from(RouteNetlinkMessage::GetRoute(message));
    request.header.flags = NLM_F_REQUEST;
    let (mut datagram, mut response) = (Vec::new(), [0; MAX_RESPONSE_BYTES]);
    request.emit(&mut datagram).map_err(io::Error::other)?;

    let socket = Socket::new(libc::NETLINK_ROUTE)?;
    // The kernel queues its response inside `send`.
    socket.send(&datagram, 0)?;
    let length = socket.recv(&mut response, libc::MSG_DONTWAIT)?;
    let buffer = NetlinkBuffer::new(&response[..length]).map_err(io::Error::other)?;
    let response = NetlinkMessage::parse_buffer(&buffer).map_err(io::Error::other)?;
    Ok(match response.payload {
        NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewRoute(route)) => {
            Some(parse_route(route, find_source_address(address).ok()))
        }
        _ => None,
    })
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
    let is_from_daemon = matches!(
        message.header.protocol,
        RouteProtocol::Bird | RouteProtocol::Bgp | RouteProtocol::Zebra
    );
    HostRoute {
        prefix_length: message.header.destination_prefix_length,
        is_local: message.header.kind == RouteType::Local,
        gateways: gateways.collect(),
        is_displaceable: !is_from_daemon && metric > 0,
        is_from_daemon,
        source,
    }
}
