//! Which addresses can be a next hop.

use std::net::IpAddr;

use crate::{Error, Result, Route};

/// Refuses an `address` that no router can have. An IPv4-mapped address counts as its IPv4 address.
///
/// Signers and importers apply this rule. It is no part of a request's validity, so a table may hold
/// such a next hop.
pub fn check_next_hop(address: IpAddr) -> Result<()> {
    let class = match address.to_canonical() {
        canonical if canonical.is_unspecified() => "the unspecified address",
        canonical if canonical.is_loopback() => "a loopback address",
        canonical if canonical.is_multicast() => "a multicast address",
        IpAddr::V4(canonical) if matches!(canonical.octets()[0], 0 | 240..) => {
            "a mask, a broadcast address or a reserved address"
        }
        _ => return Ok(()),
    };
    Err(Error::ImpossibleNextHop { address, class })
}

impl Route {
    /// Applies [`check_next_hop`] to each next hop.
    pub fn check_next_hops(&self) -> Result<()> {
        self.next_hops.iter().copied().try_for_each(check_next_hop)
    }
}
