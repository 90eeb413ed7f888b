//! IPv4 and IPv6 prefixes.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Error, Result};

/// A network prefix without host bits, ordered by family (IPv4 first), address and length.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Prefix {
    address: IpAddr,
    length: u8,
}

impl Prefix {
    /// The first prefix in the order of prefixes: `0.0.0.0/0`.
    pub const MIN: Self = Self {
        address: IpAddr::V4(Ipv4Addr::UNSPECIFIED),
        length: 0,
    };
    /// The last prefix in the order of prefixes.
    pub const MAX: Self = Self {
        address: IpAddr::V6(Ipv6Addr::from_bits(u128::MAX)),
        length: 128,
    };

    /// Fails if `length` exceeds the width of `address`, or `address` has bits set after `length`.
    #[inline]
    pub fn new(address: IpAddr, length: u8) -> Result<Self> {
        let network = Self::new_truncated(address, length)?;
        if network.address != address {
            return Err(Error::HostBitsSet {
                address,
                length,
                network,
            });
        }
        Ok(network)
    }

    /// Like [`Prefix::new`], but clears the host bits of `address`.
    #[inline]
    pub fn new_truncated(address: IpAddr, length: u8) -> Result<Self> {
        let max_length = Self::from(address).length;
        if length > max_length {
            return Err(Error::InvalidPrefixLength {
                address,
                length,
                max_length,
            });
        }
        Ok(Self::from_bits(
            address.is_ipv6(),
            get_address_bits(address),
            length,
        ))
    }

    /// Builds a prefix from the first `length` bits of the left-aligned `bits`.
    #[inline]
    pub(crate) fn from_bits(is_ipv6: bool, bits: u128, length: u8) -> Self {
        let bits = bits & build_mask(length);
        let address = if is_ipv6 {
            IpAddr::V6(bits.into())
        } else {
            IpAddr::V4(Ipv4Addr::from_bits((bits >> 96) as u32))
        };
        Self { address, length }
    }

    pub fn get_address(&self) -> IpAddr {
        self.address
    }

    pub fn get_length(&self) -> u8 {
        self.length
    }

    /// Returns whether `other` is this prefix or a more specific one.
    pub fn contains(&self, other: &Prefix) -> bool {
        self.length <= other.length && self.contains_address(other.address)
    }

    /// Returns the last prefix that this one contains. It contains all prefixes between the two.
    pub fn get_last_subprefix(&self) -> Self {
        let bits = get_address_bits(self.address) | !build_mask(self.length);
        let max_length = Self::from(self.address).length;
        Self::from_bits(self.address.is_ipv6(), bits, max_length)
    }

    pub fn contains_address(&self, address: IpAddr) -> bool {
        self.address.is_ipv6() == address.is_ipv6()
            && get_address_bits(address) & build_mask(self.length) == get_address_bits(self.address)
    }
}

/// Returns every prefix that contains `address`, longest first.
pub fn iter_covering_prefixes(address: IpAddr) -> impl Iterator<Item = Prefix> {
    let bits = get_address_bits(address);
    (0..=Prefix::from(address).length)
        .rev()
        .map(move |length| Prefix::from_bits(address.is_ipv6(), bits, length))
}

/// Returns the bits of `address`, left-aligned.
#[inline]
pub(crate) fn get_address_bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => u128::from(address.to_bits()) << 96,
        IpAddr::V6(address) => address.to_bits(),
    }
}

/// Returns a value whose first `length` bits are set.
#[inline]
pub(crate) fn build_mask(length: u8) -> u128 {
    !u128::MAX.unbounded_shr(length.into())
}

impl From<IpAddr> for Prefix {
    /// Returns the host prefix (/32 or /128) of `address`.
    fn from(address: IpAddr) -> Self {
        Self {
            address,
            length: if address.is_ipv6() { 128 } else { 32 },
        }
    }
}

impl FromStr for Prefix {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = text
            .split_once('/')
            .filter(|(_, length)| !length.starts_with('+'))
            .and_then(|(address, length)| address.parse().ok().zip(length.parse().ok()));
        let (address, length) = parts.ok_or_else(|| Error::InvalidPrefix {
            text: text.to_owned(),
        })?;
        Self::new(address, length)
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.address, self.length)
    }
}

impl fmt::Debug for Prefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl BorshDeserialize for Prefix {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (address, length) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(address, length)?)
    }
}

impl Serialize for Prefix {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Prefix {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <String as Deserialize>::deserialize(deserializer)?
            .parse()
            .map_err(serde::de::Error::custom)
    }
}
