//! Path attributes and UPDATE messages (RFC 4271, RFC 4760), with the error handling of RFC 7606.

use std::net::IpAddr;

use anyhow::{Context, Result, ensure};

use super::bgp::{Decoder, Family, Nlri};

const OPTIONAL_FLAG: u8 = 0x80;
const TRANSITIVE_FLAG: u8 = 0x40;
const EXTENDED_LENGTH_FLAG: u8 = 0x10;

const ORIGIN: u8 = 1;
const AS_PATH: u8 = 2;
const NEXT_HOP: u8 = 3;
const MULTI_EXIT_DISC: u8 = 4;
const LOCAL_PREF: u8 = 5;
const COMMUNITIES: u8 = 8;
const ORIGINATOR_ID: u8 = 9;
const CLUSTER_LIST: u8 = 10;
const MP_REACH_NLRI: u8 = 14;
const MP_UNREACH_NLRI: u8 = 15;
const EXTENDED_COMMUNITIES: u8 = 16;
const IPV6_EXTENDED_COMMUNITIES: u8 = 25;
const LARGE_COMMUNITIES: u8 = 32;

struct Attribute<'a> {
    flags: u8,
    code: u8,
    value: Decoder<'a>,
}

impl<'a> Attribute<'a> {
    fn decode(input: &mut Decoder<'a>) -> Result<Self> {
        let [flags, code] = input.read_array("attribute header")?;
        let value = if flags & EXTENDED_LENGTH_FLAG == 0 {
            input.read_short_section("attribute value")?
        } else {
            input.read_section("attribute value")?
        };
        Ok(Self { flags, code, value })
    }

    /// Whether this attribute calls for treat-as-withdraw (RFC 7606 sections 3 and 7, RFC 8092).
    /// Any other malformed attribute is discarded, as are the internal ones of an external peer.
    fn is_malformed(&self, is_internal_peer: bool) -> bool {
        const BOTH_FLAGS: u8 = OPTIONAL_FLAG | TRANSITIVE_FLAG;
        let length = self.value.0.len();
        let is_list_of = |item_size| length > 0 && length.is_multiple_of(item_size);
        let (expected_flags, is_valid) = match self.code {
            ORIGIN => (TRANSITIVE_FLAG, matches!(self.value.0, [0..=2])),
            // The MRT subtype states the size of an AS number no more reliably than ADD-PATH.
            AS_PATH => (
                TRANSITIVE_FLAG,
                is_as_path(self.value.0, 4) || is_as_path(self.value.0, 2),
            ),
            NEXT_HOP => (TRANSITIVE_FLAG, length == 4),
            MULTI_EXIT_DISC => (OPTIONAL_FLAG, length == 4),
            LOCAL_PREF if is_internal_peer => (TRANSITIVE_FLAG, length == 4),
            ORIGINATOR_ID if is_internal_peer => (OPTIONAL_FLAG, length == 4),
            CLUSTER_LIST if is_internal_peer => (OPTIONAL_FLAG, is_list_of(4)),
            MP_REACH_NLRI | MP_UNREACH_NLRI => (OPTIONAL_FLAG, true),
            COMMUNITIES => (BOTH_FLAGS, is_list_of(4)),
            EXTENDED_COMMUNITIES => (BOTH_FLAGS, is_list_of(8)),
            IPV6_EXTENDED_COMMUNITIES => (BOTH_FLAGS, is_list_of(20)),
            LARGE_COMMUNITIES => (BOTH_FLAGS, is_list_of(12)),
            _ => return false,
        };
        !is_valid || self.flags & BOTH_FLAGS != expected_flags
    }
}

/// Whether `bytes` are whole, non-empty segments of a known type.
fn is_as_path(mut bytes: &[u8], as_number_size: usize) -> bool {
    while let [1..=4, count @ 1..=255, rest @ ..] = bytes
        && let Some(next_segment) = rest.get(usize::from(*count) * as_number_size..)
    {
        bytes = next_segment;
    }
    bytes.is_empty()
}

/// The first occurrence of each attribute (RFC 7606 section 3).
pub(super) struct Attributes<'a> {
    list: Vec<Attribute<'a>>,
    /// Set if the last attribute exceeds the total length (RFC 7606 section 4).
    overrun: Option<anyhow::Error>,
}

impl<'a> Attributes<'a> {
    /// Reads path attributes with their total length. Fails if their prefixes cannot be located.
    fn decode(input: &mut Decoder<'a>) -> Result<Self> {
        let mut input = input.read_section("path attribute list")?;
        let (mut list, mut overrun) = (Vec::<Attribute>::new(), None);
        while !input.is_empty() && overrun.is_none() {
            let has_prefixes = matches!(input.0, [_, MP_REACH_NLRI | MP_UNREACH_NLRI, ..]);
            match Attribute::decode(&mut input) {
                Ok(attribute) if list.iter().all(|known| known.code != attribute.code) => {
                    list.push(attribute);
                }
                Ok(_) => ensure!(
                    !has_prefixes,
                    "MP_REACH_NLRI or MP_UNREACH_NLRI occurs twice"
                ),
                Err(error) if has_prefixes => return Err(error),
                Err(error) => overrun = Some(error),
            }
        }
        Ok(Self { list, overrun })
    }

    /// The collector itself encodes a table entry, so an error in one is damage to the file.
    pub fn decode_table_entry(input: &mut Decoder<'a>) -> Result<Self> {
        let mut attributes = Self::decode(input)?;
        attributes.read_plain_next_hop()?;
        attributes.overrun.take().map_or(Ok(attributes), Err)
    }

    fn find_value(&self, code: u8) -> Option<Decoder<'a>> {
        let attribute = self.list.iter().find(|attribute| attribute.code == code);
        attribute.map(|attribute| attribute.value)
    }

    fn read_word(&self, code: u8, name: &str) -> Result<Option<[u8; 4]>> {
        let convert_value = |Decoder(value)| {
            (value.try_into().ok())
                .with_context(|| format!("{name} length is {}, expected 4", value.len()))
        };
        self.find_value(code).map(convert_value).transpose()
    }

    fn read_plain_next_hop(&self) -> Result<Option<IpAddr>> {
        Ok(self.read_word(NEXT_HOP, "NEXT_HOP")?.map(IpAddr::from))
    }

    pub fn read_metric(&self) -> Result<u32> {
        let word = self.read_word(MULTI_EXIT_DISC, "MULTI_EXIT_DISC")?;
        Ok(word.map_or(0, u32::from_be_bytes))
    }

    /// The next hop of a table entry for a prefix of `family`.
    pub fn find_table_next_hop(&self, family: Family) -> Result<Option<IpAddr>> {
        let plain_next_hop = (self.read_plain_next_hop()?)
            .filter(|address| family == Family::Ipv4 && !address.is_unspecified());
        let (None, Some(mut input)) = (plain_next_hop, self.find_value(MP_REACH_NLRI)) else {
            return Ok(plain_next_hop);
        };
        // RFC 6396 section 4.3.4 keeps only the next hop, but some writers keep the whole
        // attribute, which starts with the AFI's zero byte.
        if input.0.first() == Some(&0) && input.read_unicast_family()? != Some(family) {
            return Ok(None);
        }
        input.read_next_hop().map(Some)
    }

    /// NEXT_HOP counts only in a message with prefixes outside MP_REACH_NLRI (RFC 4760 section 3).
    fn is_malformed(&self, needs_next_hop: bool, is_internal_peer: bool) -> bool {
        let is_relevant = |code| code != NEXT_HOP || needs_next_hop;
        let is_missing = |code| is_relevant(code) && self.find_value(code).is_none();
        self.overrun.is_some()
            || [ORIGIN, AS_PATH, NEXT_HOP].into_iter().any(is_missing)
            || (self.list.iter())
                .any(|item| is_relevant(item.code) && item.is_malformed(is_internal_peer))
    }
}

/// The unicast contents of an UPDATE message.
pub(super) struct UpdateMessage {
    pub withdrawals: Vec<Nlri>,
    /// Each prefix with its next hop.
    pub announcements: Vec<(Nlri, Option<IpAddr>)>,
    pub metric: u32,
    /// Whether `announcements` must be treated as withdrawals.
    pub is_malformed: bool,
}

impl UpdateMessage {
    /// `read_nlri_list` decodes a list of prefixes in the session's encoding.
    pub fn decode(
        mut input: Decoder,
        is_internal_peer: bool,
        mut read_nlri_list: impl FnMut(Decoder, Family) -> Result<Vec<Nlri>>,
    ) -> Result<Self> {
        let mut withdrawals =
            read_nlri_list(input.read_section("withdrawn route list")?, Family::Ipv4)?;
        let attributes = Attributes::decode(&mut input)?;
        let next_hop = attributes.read_plain_next_hop().unwrap_or_default();
        let list = read_nlri_list(input, Family::Ipv4)?;
        let mut announcements: Vec<_> = list.into_iter().map(|nlri| (nlri, next_hop)).collect();
        if let Some(mut input) = attributes.find_value(MP_UNREACH_NLRI)
            && let Some(family) = input.read_unicast_family()?
        {
            withdrawals.extend(read_nlri_list(input, family)?);
        }
        if let Some(mut input) = attributes.find_value(MP_REACH_NLRI)
            && let Some(family) = input.read_unicast_family()?
        {
            let next_hop = Some(input.read_next_hop()?);
            input.read_u8("reserved byte")?;
            let list = read_nlri_list(input, family)?;
            announcements.extend(list.into_iter().map(|nlri| (nlri, next_hop)));
        }
        Ok(Self {
            withdrawals,
            announcements,
            metric: attributes.read_metric().unwrap_or_default(),
            is_malformed: attributes.is_malformed(!input.is_empty(), is_internal_peer),
        })
    }
}
