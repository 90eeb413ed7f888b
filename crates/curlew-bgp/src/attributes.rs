//! The address families and attribute values that import and export share.

use std::net::IpAddr;

use curlew_table::{Prefix, check_next_hop};
use netgauze_iana::address_family::AddressType;

pub const FAMILIES: [AddressType; 2] = [AddressType::Ipv4Unicast, AddressType::Ipv6Unicast];
/// The private AS (RFC 6996) in which exported routes originate on an internal session.
pub const TABLE_AS: u32 = 4_294_967_294;
/// The large community (RFC 8092) of every exported route.
pub const EXPORT_COMMUNITY: [u32; 3] = [TABLE_AS, 179, 1];
/// The community of RFC 7999, which marks a discard route.
pub const BLACKHOLE: u32 = 0xffff_029a;
pub const NO_EXPORT: u32 = 0xffff_ff01;
pub const NO_ADVERTISE: u32 = 0xffff_ff02;
pub const NO_EXPORT_SUBCONFED: u32 = 0xffff_ff03;

pub fn get_family(prefix: &Prefix) -> AddressType {
    FAMILIES[usize::from(prefix.get_address().is_ipv6())]
}

/// Other prefixes are ignored in both directions (RFC 4271 section 6.3).
pub fn is_unicast_prefix(prefix: &Prefix) -> bool {
    let address = prefix.get_address();
    !address.is_multicast() && !matches!(address, IpAddr::V4(address) if address.is_broadcast())
}

/// Whether the canonical address `next_hop` can forward the traffic of `prefix`. A link-local
/// address names no router without its interface.
pub fn is_usable_next_hop(prefix: &Prefix, next_hop: IpAddr) -> bool {
    check_next_hop(next_hop).is_ok()
        && match next_hop {
            IpAddr::V4(_) => prefix.get_address().is_ipv4(),
            IpAddr::V6(address) => !address.is_unicast_link_local(),
        }
}
