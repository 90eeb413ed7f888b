//! The text form of a next hop, and which addresses can be one.

use std::fmt;
use std::net::IpAddr;
use std::num::NonZeroU8;
use std::str::FromStr;

use crate::{Error, Result};

/// `IP` or `IP@WEIGHT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NextHop {
    pub address: IpAddr,
    pub weight: Option<u8>,
}

impl FromStr for NextHop {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_parts = || {
            let (address, weight) = match text.split_once('@') {
                Some((address, weight)) => (address, Some(weight.parse::<NonZeroU8>().ok()?.get())),
                None => (text, None),
            };
            let address = address.parse().ok()?;
            Some(Self { address, weight })
        };
        parse_parts().ok_or_else(|| Error::InvalidNextHop { text: text.into() })
    }
}

impl fmt::Display for NextHop {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.weight {
            Some(weight) => write!(formatter, "{}@{weight}", self.address),
            None => self.address.fmt(formatter),
        }
    }
}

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
