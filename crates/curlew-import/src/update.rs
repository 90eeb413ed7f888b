//! Path attributes and UPDATE messages (RFC 4271, RFC 4760), with the error handling of RFC 7606.

use std::net::IpAddr;

use anyhow::{Context, Result, ensure};

use super::bgp::{Decoder, Family, Nlri};

const OPTIONAL_FLAG: u8 = 0x80;
const TRANSITIVE_FLAG: u8 = 0x40;
const EXTENDED_LENGTH_FLAG: u8 = 0x10;

const ORIGIN: u8 = 1;
pub const AS_PATH: u8 = 2;
const NEXT_HOP: u8 = 3;
const MULTI_EXIT_DISC: u8 = 4;
const LOCAL_PREF: u8 = 5;
const AGGREGATOR: u8 = 7;
pub const COMMUNITIES: u8 = 8;
pub const ORIGINATOR_ID: u8 = 9;
const CLUSTER_LIST: u8 = 10;
pub const MP_REACH_NLRI: u8 = 14;
const MP_UNREACH_NLRI: u8 = 15;
const EXTENDED_COMMUNITIES: u8 = 16;
const IPV6_EXTENDED_COMMUNITIES: u8 = 25;
pub const LARGE_COMMUNITIES: u8 = 32;

pub struct Attribute<'a> {
    flags: u8,
    pub code: u8,
    pub value: Decoder<'a>,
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

    /// Fails if this attribute calls for treat-as-withdraw (RFC 7606 sections 3 and 7, RFC 8092).
    /// Any other malformed attribute is discarded, as are the internal ones of an external peer.
    pub fn check_format(&self, is_internal_peer: bool) -> Result<()> {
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
            _ => return Ok(()),
        };
        ensure!(is_valid, "its value of length {length} is invalid");
        let flags = self.flags & BOTH_FLAGS;
        ensure!(
            flags == expected_flags,
            "flags are {flags:#x}, expected {expected_flags:#x}"
        );
        Ok(())
    }

    /// Whether its flags claim that it is well-known, which only those of RFC 4271 are.
    pub fn is_unrecognized(&self) -> bool {
        self.flags & OPTIONAL_FLAG == 0 && !(ORIGIN..=AGGREGATOR).contains(&self.code)
    }

    pub fn has_prefixes(&self) -> bool {
        matches!(self.code, MP_REACH_NLRI | MP_UNREACH_NLRI)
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
pub struct Attributes<'a> {
    list: Vec<Attribute<'a>>,
    /// Set if the last attribute exceeds the total length (RFC 7606 section 4).
    pub overrun: Option<anyhow::Error>,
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
    pub(super) fn decode_table_entry(input: &mut Decoder<'a>) -> Result<Self> {
        let mut attributes = Self::decode(input)?;
        attributes.read_plain_next_hop()?;
        attributes.overrun.take().map_or(Ok(attributes), Err)
    }

    pub fn find_value(&self, code: u8) -> Option<Decoder<'a>> {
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
}

/// The part of an UPDATE message in which an error has left its prefixes unknown.
#[derive(Clone, Copy, Debug)]
pub enum UpdatePart {
    AttributeList,
    PrefixList,
    MultiprotocolAttribute,
}

/// The unicast contents of an UPDATE message.
pub struct UpdateMessage<'a> {
    pub withdrawals: Vec<Nlri>,
    /// Each prefix with its next hop.
    pub announcements: Vec<(Nlri, Option<IpAddr>)>,
    pub attributes: Attributes<'a>,
    /// Whether it announces prefixes outside MP_REACH_NLRI.
    pub has_nlri_field: bool,
    /// The family of which it marks the End-of-RIB (RFC 4724 section 2).
    pub end_of_rib: Option<Family>,
}

impl<'a> UpdateMessage<'a> {
    /// `read_nlri_list` decodes a list of prefixes in the session's encoding.
    pub fn decode(
        mut input: Decoder<'a>,
        mut read_nlri_list: impl FnMut(Decoder, Family) -> Result<Vec<Nlri>>,
    ) -> Result<Self, (UpdatePart, anyhow::Error)> {
        use UpdatePart::{AttributeList, MultiprotocolAttribute, PrefixList};
        let locate = |part| move |error| (part, error);
        let withdrawn =
            (input.read_section("withdrawn route list")).map_err(locate(AttributeList))?;
        let attributes = Attributes::decode(&mut input).map_err(locate(AttributeList))?;
        let withdrawals = read_nlri_list(withdrawn, Family::Ipv4).map_err(locate(PrefixList))?;
        let next_hop = attributes.read_plain_next_hop().unwrap_or_default();
        let list = read_nlri_list(input, Family::Ipv4).map_err(locate(PrefixList))?;
        let mut message = Self {
            withdrawals,
            announcements: list.into_iter().map(|nlri| (nlri, next_hop)).collect(),
            has_nlri_field: !input.is_empty(),
            end_of_rib: attributes.list.is_empty().then_some(Family::Ipv4),
            attributes,
        };
        (message.read_multiprotocol_prefixes(read_nlri_list))
            .map_err(locate(MultiprotocolAttribute))?;
        (message.end_of_rib).take_if(|_| message.has_nlri_field || !message.withdrawals.is_empty());
        Ok(message)
    }

    fn read_multiprotocol_prefixes(
        &mut self,
        mut read_nlri_list: impl FnMut(Decoder, Family) -> Result<Vec<Nlri>>,
    ) -> Result<()> {
        if let Some(mut input) = self.attributes.find_value(MP_UNREACH_NLRI)
            && let Some(family) = input.read_unicast_family()?
        {
            self.withdrawals.extend(read_nlri_list(input, family)?);
            self.end_of_rib = (self.attributes.list.len() == 1).then_some(family);
        }
        if let Some(mut input) = self.attributes.find_value(MP_REACH_NLRI)
            && let Some(family) = input.read_unicast_family()?
        {
            let next_hop = Some(input.read_next_hop()?);
            input.read_u8("reserved byte")?;
            let list = read_nlri_list(input, family)?;
            (self.announcements).extend(list.into_iter().map(|nlri| (nlri, next_hop)));
        }
        Ok(())
    }

    /// NEXT_HOP belongs only to the NLRI field (RFC 4760 section 3).
    pub fn iter_attributes(&self) -> impl Iterator<Item = &Attribute<'a>> {
        (self.attributes.list.iter()).filter(|item| item.code != NEXT_HOP || self.has_nlri_field)
    }

    pub fn has_mandatory_attributes(&self) -> bool {
        let is_present = |code| self.attributes.find_value(code).is_some();
        is_present(ORIGIN) && is_present(AS_PATH) && (is_present(NEXT_HOP) || !self.has_nlri_field)
    }

    /// Whether `announcements` must be treated as withdrawals.
    pub(super) fn is_malformed(&self, is_internal_peer: bool) -> bool {
        self.attributes.overrun.is_some()
            || !self.has_mandatory_attributes()
            || (self.iter_attributes()).any(|item| item.check_format(is_internal_peer).is_err())
    }
}
