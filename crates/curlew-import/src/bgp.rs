//! The fields of the BGP wire format that hold prefixes and next hops (RFC 4271, RFC 4760,
//! RFC 7911, RFC 8950). Every length is checked (journal/065-strict-mrt-decoder.md).

use std::net::IpAddr;

use anyhow::{Context, Result, bail, ensure};
use curlew_table::Prefix;

const SAFI_UNICAST: u8 = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Family {
    Ipv4,
    Ipv6,
}

/// A prefix, with its path identifier if the session uses ADD-PATH.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Nlri {
    pub prefix: Prefix,
    pub path_id: Option<u32>,
}

impl Nlri {
    pub fn get_family(&self) -> Family {
        match self.prefix.get_address() {
            IpAddr::V4(_) => Family::Ipv4,
            IpAddr::V6(_) => Family::Ipv6,
        }
    }
}

impl Family {
    pub const ALL: [Self; 2] = [Self::Ipv4, Self::Ipv6];

    pub fn from_afi(afi: u16) -> Option<Self> {
        match afi {
            1 => Some(Self::Ipv4),
            2 => Some(Self::Ipv6),
            _ => None,
        }
    }
}

/// Builds a prefix. BGP ignores the bits after `length`.
pub(super) fn build_masked_prefix(address: IpAddr, length: u8) -> Result<Prefix> {
    let masked_address =
        ipnet::IpNet::new(address, length).map_or(address, |network| network.network());
    Ok(Prefix::new(masked_address, length)?)
}

/// Reads big-endian fields. Each `field` argument names the field in errors.
#[derive(Clone, Copy)]
pub struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn check_end(&self, field: &str) -> Result<()> {
        ensure!(
            self.is_empty(),
            "{} unexpected bytes follow {field}",
            self.0.len()
        );
        Ok(())
    }

    pub fn read_bytes(&mut self, field: &str, length: usize) -> Result<&'a [u8]> {
        let available = self.0.len();
        self.0.split_off(..length).with_context(|| {
            format!("{field} is truncated: {available} bytes remain, expected {length}")
        })
    }

    pub fn read_array<const N: usize>(&mut self, field: &str) -> Result<[u8; N]> {
        Ok(self.read_bytes(field, N)?.try_into()?)
    }

    pub fn read_u8(&mut self, field: &str) -> Result<u8> {
        self.read_array(field).map(u8::from_be_bytes)
    }

    pub fn read_u16(&mut self, field: &str) -> Result<u16> {
        self.read_array(field).map(u16::from_be_bytes)
    }

    pub fn read_u32(&mut self, field: &str) -> Result<u32> {
        self.read_array(field).map(u32::from_be_bytes)
    }

    /// Reads a 16-bit length and that many bytes.
    pub fn read_section(&mut self, field: &str) -> Result<Self> {
        let length = self.read_u16(field)?;
        self.read_bytes(field, length.into()).map(Self)
    }

    /// Reads an 8-bit length and that many bytes.
    pub fn read_short_section(&mut self, field: &str) -> Result<Self> {
        let length = self.read_u8(field)?;
        self.read_bytes(field, length.into()).map(Self)
    }

    pub fn read_address(&mut self, field: &str, family: Family) -> Result<IpAddr> {
        Ok(match family {
            Family::Ipv4 => self.read_array::<4>(field)?.into(),
            Family::Ipv6 => self.read_array::<16>(field)?.into(),
        })
    }

    /// Reads an AFI and a SAFI. Returns `None` unless they are IPv4 or IPv6 unicast.
    pub fn read_unicast_family(&mut self) -> Result<Option<Family>> {
        let afi = self.read_u16("AFI")?;
        let safi = self.read_u8("SAFI")?;
        Ok(Family::from_afi(afi).filter(|_| safi == SAFI_UNICAST))
    }

    pub fn read_prefix(&mut self, family: Family) -> Result<Prefix> {
        let length = self.read_u8("prefix length")?;
        let max_length = if family == Family::Ipv4 { 32 } else { 128 };
        ensure!(
            length <= max_length,
            "prefix length is {length}, expected at most {max_length}"
        );
        let bytes = self.read_bytes("prefix", length.div_ceil(8).into())?;
        let mut padded = [0; 16];
        padded[..bytes.len()].copy_from_slice(bytes);
        build_masked_prefix(Decoder(&padded).read_address("prefix", family)?, length)
    }

    pub fn read_path_id(&mut self, has_path_ids: bool) -> Result<Option<u32>> {
        has_path_ids
            .then(|| self.read_u32("path identifier"))
            .transpose()
    }

    /// Reads all remaining bytes as a list of prefixes.
    pub fn read_nlri_list(mut self, family: Family, has_path_ids: bool) -> Result<Vec<Nlri>> {
        let mut list = Vec::new();
        while !self.is_empty() {
            let path_id = self.read_path_id(has_path_ids)?;
            list.push(Nlri {
                prefix: self.read_prefix(family)?,
                path_id,
            });
        }
        Ok(list)
    }

    /// Reads a next hop with its length. Of a global and a link-local address, returns the global
    /// one unless it is unspecified.
    pub fn read_next_hop(&mut self) -> Result<IpAddr> {
        match self.read_u8("next hop length")? {
            4 => self.read_address("next hop", Family::Ipv4),
            16 => self.read_address("next hop", Family::Ipv6),
            32 => {
                let global = self.read_address("next hop", Family::Ipv6)?;
                let link_local = self.read_address("link-local next hop", Family::Ipv6)?;
                Ok(if global.is_unspecified() {
                    link_local
                } else {
                    global
                })
            }
            length => bail!("next hop length is {length}, expected 4, 16 or 32"),
        }
    }
}
