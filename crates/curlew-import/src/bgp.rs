//! The parts of the BGP wire format that hold prefixes, next hops and metrics (RFC 4271, RFC 4760,
//! RFC 7911, RFC 8950). Every length is checked (journal/065-strict-mrt-decoder.md).

use std::net::IpAddr;

use anyhow::{Context, Result, bail, ensure};
use curlew_table::Prefix;

use super::collector::Nlri;

const EXTENDED_LENGTH_FLAG: u8 = 0x10;
const NEXT_HOP: u8 = 3;
const MULTI_EXIT_DISC: u8 = 4;
const MP_REACH_NLRI: u8 = 14;
const MP_UNREACH_NLRI: u8 = 15;
const SAFI_UNICAST: u8 = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Family {
    Ipv4,
    Ipv6,
}

impl Family {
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
pub(super) struct Decoder<'a>(pub &'a [u8]);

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
        // BIRD 1.x logs ADD-PATH sessions under the plain subtypes. Read as plain NLRI, a path
        // identifier would list the default route twice, which no speaker does.
        let has_path_ids = has_path_ids || self.0.starts_with(&[0, 0]);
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

#[derive(Default)]
pub(super) struct Attributes<'a> {
    metric: Option<u32>,
    next_hop: Option<IpAddr>,
    mp_reach: Option<Decoder<'a>>,
    mp_unreach: Option<Decoder<'a>>,
}

impl<'a> Attributes<'a> {
    /// Reads path attributes with their total length.
    pub fn decode(input: &mut Decoder<'a>) -> Result<Self> {
        let mut input = input.read_section("path attribute list")?;
        let mut attributes = Self::default();
        while !input.is_empty() {
            let [flags, code] = input.read_array("attribute header")?;
            let value = if flags & EXTENDED_LENGTH_FLAG == 0 {
                let length = input.read_u8("attribute length")?;
                Decoder(input.read_bytes("attribute value", length.into())?)
            } else {
                input.read_section("attribute value")?
            };
            let read_word = |name| {
                <[u8; 4]>::try_from(value.0)
                    .ok()
                    .with_context(|| format!("{name} length is {}, expected 4", value.0.len()))
            };
            match code {
                // RFC 7606 section 3: of a repeated attribute, the first occurrence counts.
                NEXT_HOP if attributes.next_hop.is_none() => {
                    attributes.next_hop = Some(read_word("NEXT_HOP")?.into())
                }
                MULTI_EXIT_DISC if attributes.metric.is_none() => {
                    attributes.metric = Some(u32::from_be_bytes(read_word("MULTI_EXIT_DISC")?))
                }
                MP_REACH_NLRI => ensure!(
                    attributes.mp_reach.replace(value).is_none(),
                    "MP_REACH_NLRI occurs twice"
                ),
                MP_UNREACH_NLRI => ensure!(
                    attributes.mp_unreach.replace(value).is_none(),
                    "MP_UNREACH_NLRI occurs twice"
                ),
                _ => {}
            }
        }
        Ok(attributes)
    }

    pub fn get_metric(&self) -> u32 {
        self.metric.unwrap_or(0)
    }

    /// The next hop of a table entry for a prefix of `family`.
    pub fn find_table_next_hop(&self, family: Family) -> Result<Option<IpAddr>> {
        let plain_next_hop = self
            .next_hop
            .filter(|address| family == Family::Ipv4 && !address.is_unspecified());
        let (None, Some(mut input)) = (plain_next_hop, self.mp_reach) else {
            return Ok(plain_next_hop);
        };
        // RFC 6396 section 4.3.4 keeps only the next hop, but some writers keep the whole
        // attribute, which starts with the AFI's zero byte.
        if input.0.first() == Some(&0) && input.read_unicast_family()? != Some(family) {
            return Ok(None);
        }
        input.read_next_hop().map(Some)
    }
}

/// The unicast contents of an UPDATE message.
pub(super) struct UpdateMessage {
    pub withdrawals: Vec<Nlri>,
    /// Each prefix with its next hop.
    pub announcements: Vec<(Nlri, IpAddr)>,
    pub metric: u32,
}

impl UpdateMessage {
    pub fn decode(mut input: Decoder, has_path_ids: bool) -> Result<Self> {
        let mut withdrawals = input
            .read_section("withdrawn route list")?
            .read_nlri_list(Family::Ipv4, has_path_ids)?;
        let attributes = Attributes::decode(&mut input)?;
        let mut announcements = Vec::new();
        for nlri in input.read_nlri_list(Family::Ipv4, has_path_ids)? {
            let next_hop = attributes
                .next_hop
                .with_context(|| format!("the announcement of {} has no NEXT_HOP", nlri.prefix))?;
            announcements.push((nlri, next_hop));
        }
        if let Some(mut input) = attributes.mp_unreach
            && let Some(family) = input.read_unicast_family()?
        {
            withdrawals.extend(input.read_nlri_list(family, has_path_ids)?);
        }
        if let Some(mut input) = attributes.mp_reach
            && let Some(family) = input.read_unicast_family()?
        {
            let next_hop = input.read_next_hop()?;
            input.read_u8("reserved byte")?;
            announcements.extend(
                input
                    .read_nlri_list(family, has_path_ids)?
                    .into_iter()
                    .map(|nlri| (nlri, next_hop)),
            );
        }
        Ok(Self {
            withdrawals,
            announcements,
            metric: attributes.get_metric(),
        })
    }
}
