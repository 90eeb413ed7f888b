//! The remote endpoint of a tunnel link, which is on the path to each source behind that link.

use std::net::IpAddr;

use netlink_packet_core::NlasIterator;

/// The size of a `struct ifinfomsg`.
const LINK_HEADER_BYTES: usize = 16;
// From `linux/if_link.h` and `linux/if_tunnel.h`.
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

/// `payload` is that of an `RTM_NEWLINK` message. Returns `None` unless the link has one unicast endpoint.
pub fn parse_tunnel_endpoint(payload: &[u8]) -> Option<IpAddr> {
    let info = find_attribute(payload.get(LINK_HEADER_BYTES..)?, &[IFLA_LINKINFO])?;
    let kinds: &[u16] = match find_attribute(&info, &[IFLA_INFO_KIND])?.strip_suffix(b"\0")? {
        b"vxlan" => &[IFLA_VXLAN_GROUP, IFLA_VXLAN_GROUP6],
        b"geneve" => &[IFLA_GENEVE_REMOTE, IFLA_GENEVE_REMOTE6],
        b"gre" | b"gretap" | b"ip6gre" | b"ip6gretap" => &[IFLA_GRE_REMOTE],
        b"ipip" | b"sit" | b"ip6tnl" => &[IFLA_IPTUN_REMOTE],
        b"vti" | b"vti6" => &[IFLA_VTI_REMOTE],
        _ => return None,
    };
    let bytes = find_attribute(&find_attribute(&info, &[IFLA_INFO_DATA])?, kinds)?;
    (<[u8; 4]>::try_from(&bytes[..]).map(IpAddr::from))
        .or_else(|_| <[u8; 16]>::try_from(&bytes[..]).map(IpAddr::from))
        .ok()
        .filter(|address| !address.is_unspecified() && !address.is_multicast())
        // No route decides the link of a link-local address.
        .filter(
            |address| !matches!(address, IpAddr::V6(address) if address.is_unicast_link_local()),
        )
}

fn find_attribute(bytes: &[u8], kinds: &[u16]) -> Option<Vec<u8>> {
    let attribute = (NlasIterator::new(bytes).ok()?).find(|other| kinds.contains(&other.kind()))?;
    Some(attribute.value().to_vec())
}
