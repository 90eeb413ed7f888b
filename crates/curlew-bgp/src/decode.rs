//! From an UPDATE message to routes, with the error handling of RFC 7606.
//!
//! An error ends the session only if it leaves the message's prefixes unknown. Any other error
//! withdraws them.

use std::collections::BTreeSet;
use std::net::IpAddr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use curlew_client::RouteChange;
use curlew_import::bgp::{Decoder, Family};
use curlew_table::{Prefix, Route};
use netgauze_bgp_pkt::iana::PathAttributeType as Type;
use netgauze_bgp_pkt::notification::{BgpNotificationMessage, UpdateMessageError as Subcode};
use netgauze_iana::address_family::AddressType;

use crate::attributes::{
    BLACKHOLE, EXPORT_COMMUNITY, FAMILIES, NO_ADVERTISE, NO_EXPORT, NO_EXPORT_SUBCONFED, TABLE_AS,
    get_family, is_unicast_prefix, is_usable_next_hop,
};
use crate::handshake::{Parameters, build_error};

const OPTIONAL_FLAG: u8 = 0x80;
const TRANSITIVE_FLAG: u8 = 0x40;
const EXTENDED_LENGTH_FLAG: u8 = 0x10;

#[derive(Debug, Default)]
pub struct Update {
    /// The withdrawals, then the announcements.
    pub changes: Vec<RouteChange>,
    /// The announcements that `changes` lists as withdrawals.
    pub filtered: Vec<(Prefix, FilterReason)>,
    /// Why the announcements are [`FilterReason::Malformed`], unless an attribute is missing.
    pub attribute_error: Option<anyhow::Error>,
    pub end_of_rib: Option<AddressType>,
}

/// Why an announcement is not imported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FilterReason {
    Malformed,
    /// A gateway has exported the route, or it has passed through this gateway's AS.
    Loop,
    /// The table cannot store a community that limits the route's scope (RFC 1997).
    NoExport,
    NextHop,
}

impl FilterReason {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Malformed => "malformed",
            Self::Loop => "loop",
            Self::NoExport => "no_export",
            Self::NextHop => "next_hop",
        }
    }
}

/// What the path attributes of one message say.
#[derive(Default)]
struct Attributes {
    codes: BTreeSet<u8>,
    first_error: Option<anyhow::Error>,
    next_hop: Option<IpAddr>,
    metric: u32,
    communities: Vec<u32>,
    has_looped: bool,
    /// MP_REACH_NLRI, if it is of a unicast family.
    reachable: Option<(IpAddr, Vec<Prefix>)>,
    /// MP_UNREACH_NLRI, if it is of a unicast family.
    unreachable: Option<(Family, Vec<Prefix>)>,
}

/// An error has a NOTIFICATION, and ends the session.
pub fn decode_update(body: &[u8], parameters: &Parameters) -> Result<Update> {
    let mut body = Decoder(body);
    let withdrawn = (body.read_section("withdrawn routes")).map_err(build_list_error)?;
    let attributes = (body.read_section("path attributes")).map_err(build_list_error)?;
    let read_ipv4_prefixes = |field| {
        let value = Box::default();
        read_prefixes(field, Family::Ipv4)
            .map_err(|cause| build_update_error(Subcode::InvalidNetworkField { value }, cause))
    };
    let (withdrawn, announced) = (read_ipv4_prefixes(withdrawn)?, read_ipv4_prefixes(body)?);
    let mut attributes = read_attributes(attributes, !announced.is_empty(), parameters)?;

    let (family, unreachable) = attributes.unreachable.take().unzip();
    let (multiprotocol_next_hop, reachable) = attributes.reachable.take().unzip();
    let withdrawn = [withdrawn, unreachable.unwrap_or_default()].concat();
    let announcements = [
        (attributes.next_hop, announced),
        (multiprotocol_next_hop, reachable.unwrap_or_default()),
    ];
    let mut update = Update::default();
    if withdrawn.is_empty() && body.is_empty() {
        update.end_of_rib = match attributes.codes.len() {
            0 => Some(AddressType::Ipv4Unicast),
            1 => family.map(|family| FAMILIES[usize::from(family == Family::Ipv6)]),
            _ => None,
        };
    }
    let is_accepted = |prefix: &Prefix| {
        is_unicast_prefix(prefix) && parameters.families.contains(&get_family(prefix))
    };
    let withdrawals = withdrawn.into_iter().filter(is_accepted);
    update.changes = withdrawals.map(|prefix| (prefix, None)).collect();
    for (next_hop, prefixes) in announcements {
        for prefix in prefixes.into_iter().filter(is_accepted) {
            let route = (attributes.build_route(&prefix, next_hop, parameters))
                .inspect_err(|reason| update.filtered.push((prefix, *reason)));
            update.changes.push((prefix, route.ok()));
        }
    }
    update.attribute_error = attributes.first_error;
    Ok(update)
}

fn build_update_error(subcode: Subcode, cause: anyhow::Error) -> anyhow::Error {
    let message = format!("the peer sent a malformed UPDATE: {cause:#}");
    build_error(BgpNotificationMessage::UpdateMessageError(subcode), message)
}

fn build_list_error(cause: anyhow::Error) -> anyhow::Error {
    let value = Box::default();
    build_update_error(Subcode::MalformedAttributeList { value }, cause)
}

fn read_prefixes(field: Decoder, family: Family) -> Result<Vec<Prefix>> {
    let list = field.read_nlri_list(family, false)?;
    Ok(list.into_iter().map(|nlri| nlri.prefix).collect())
}

fn holds_prefixes(code: u8) -> bool {
    code == Type::MpReachNlri as u8 || code == Type::MpUnreachNlri as u8
}

/// Returns the flags, the type code and the value.
fn read_attribute<'a>(list: &mut Decoder<'a>) -> Result<(u8, u8, Decoder<'a>)> {
    let [flags, code] = list.read_array("attribute header")?;
    let value = match flags & EXTENDED_LENGTH_FLAG {
        0 => list.read_short_section("attribute")?,
        _ => list.read_section("attribute")?,
    };
    Ok((flags, code, value))
}

fn read_attributes(
    mut list: Decoder,
    has_nlri_field: bool,
    parameters: &Parameters,
) -> Result<Attributes> {
    let mut attributes = Attributes::default();
    while !list.is_empty() {
        let has_prefixes = list.0.get(1).copied().is_some_and(holds_prefixes);
        let (flags, code, value) = match read_attribute(&mut list) {
            Ok(attribute) => attribute,
            Err(error) if has_prefixes => return Err(build_list_error(error)),
            Err(error) => {
                attributes.first_error.get_or_insert(error);
                break;
            }
        };
        let is_repeated = !attributes.codes.insert(code);
        if is_repeated && has_prefixes {
            return Err(build_list_error(anyhow!("attribute {code} is repeated")));
        }
        // NEXT_HOP belongs only to the NLRI field (RFC 4760 section 3).
        if is_repeated || code == Type::NextHop as u8 && !has_nlri_field {
            continue;
        }
        let result = attributes.read_value(flags, code, value, parameters);
        match result.with_context(|| format!("attribute {code}")) {
            Ok(()) => {}
            Err(error) if has_prefixes => {
                let subcode = Subcode::OptionalAttributeError { value: [].into() };
                return Err(build_update_error(subcode, error));
            }
            Err(error) => _ = attributes.first_error.get_or_insert(error),
        }
    }
    // Attributes without prefixes suggest that the error has hidden them (RFC 7606 section 5.2).
    let has_announcement = has_nlri_field || attributes.has_type(Type::MpReachNlri);
    match attributes.first_error.take_if(|_| !has_announcement) {
        Some(error) => Err(build_list_error(error)),
        None => Ok(attributes),
    }
}

/// Reads one or more items of `N` 32-bit numbers each.
fn read_items<const N: usize>(value: Decoder) -> Result<Vec<[u32; N]>> {
    let (length, item_bytes) = (value.0.len(), 4 * N);
    ensure!(
        length > 0 && length % item_bytes == 0,
        "length is {length}, expected a nonzero multiple of {item_bytes}"
    );
    let items = value.0.as_chunks::<4>().0.as_chunks::<N>().0.iter();
    Ok(items.map(|item| item.map(u32::from_be_bytes)).collect())
}

fn read_number(mut value: Decoder) -> Result<u32> {
    let number = value.read_u32("value")?;
    value.check_end("value").map(|()| number)
}

impl Attributes {
    fn has_type(&self, attribute_type: Type) -> bool {
        self.codes.contains(&(attribute_type as u8))
    }

    /// Applies RFC 7606 section 7 and RFC 8092 section 6.
    fn read_value(
        &mut self,
        flags: u8,
        code: u8,
        mut value: Decoder,
        parameters: &Parameters,
    ) -> Result<()> {
        const WELL_KNOWN: u8 = TRANSITIVE_FLAG;
        const OPTIONAL_TRANSITIVE: u8 = OPTIONAL_FLAG | TRANSITIVE_FLAG;
        let is_internal = parameters.config.is_internal();
        let expected_flags = match Type::try_from(code) {
            Ok(Type::Origin) => {
                let origin = value.0;
                ensure!(
                    matches!(origin, [0..=2]),
                    "value is {origin:?}, expected 0, 1 or 2"
                );
                WELL_KNOWN
            }
            Ok(Type::AsPath) => {
                self.read_as_path(value, parameters)?;
                WELL_KNOWN
            }
            Ok(Type::NextHop) => {
                self.next_hop = Some(read_number(value)?.to_be_bytes().into());
                WELL_KNOWN
            }
            Ok(Type::MultiExitDiscriminator) => {
                self.metric = read_number(value)?;
                OPTIONAL_FLAG
            }
            Ok(Type::LocalPreference) if is_internal => read_number(value).map(|_| WELL_KNOWN)?,
            Ok(Type::OriginatorId) if is_internal => {
                self.has_looped |= read_number(value)? == parameters.config.router_id.to_bits();
                OPTIONAL_FLAG
            }
            Ok(Type::ClusterList) if is_internal => {
                read_items::<1>(value).map(|_| OPTIONAL_FLAG)?
            }
            Ok(Type::Communities) => {
                self.communities = read_items::<1>(value)?.into_flattened();
                OPTIONAL_TRANSITIVE
            }
            Ok(Type::ExtendedCommunities) => read_items::<2>(value).map(|_| OPTIONAL_TRANSITIVE)?,
            Ok(Type::ExtendedCommunitiesIpv6) => {
                read_items::<5>(value).map(|_| OPTIONAL_TRANSITIVE)?
            }
            Ok(Type::LargeCommunities) => {
                self.has_looped |= read_items(value)?.contains(&EXPORT_COMMUNITY);
                OPTIONAL_TRANSITIVE
            }
            Ok(Type::MpReachNlri) => {
                if let Some(family) = value.read_unicast_family()? {
                    let next_hop = value.read_next_hop()?;
                    ensure!(
                        family == Family::Ipv4 || next_hop.is_ipv6(),
                        "next hop length is 4, expected 16 or 32"
                    );
                    value.read_u8("reserved byte")?;
                    self.reachable = Some((next_hop.to_canonical(), read_prefixes(value, family)?));
                }
                OPTIONAL_FLAG
            }
            Ok(Type::MpUnreachNlri) => {
                if let Some(family) = value.read_unicast_family()? {
                    self.unreachable = Some((family, read_prefixes(value, family)?));
                }
                OPTIONAL_FLAG
            }
            Ok(Type::LocalPreference | Type::AtomicAggregate | Type::Aggregator) => return Ok(()),
            _ => OPTIONAL_FLAG | flags & TRANSITIVE_FLAG,
        };
        let flags = flags & OPTIONAL_TRANSITIVE;
        ensure!(
            flags == expected_flags,
            "flags are {flags:#x}, expected {expected_flags:#x}"
        );
        Ok(())
    }

    fn read_as_path(&mut self, mut value: Decoder, parameters: &Parameters) -> Result<()> {
        let config = &parameters.config;
        // Types 3 and 4 stay inside a confederation (RFC 5065).
        let max_type = if config.is_internal() { 4 } else { 2 };
        while !value.is_empty() {
            let [segment_type, as_count] = value.read_array("segment header")?;
            if !(1..=max_type).contains(&segment_type) || as_count == 0 {
                bail!(
                    "a segment has type {segment_type} and length {as_count}, expected type 1 to {max_type} and a nonzero length"
                );
            }
            for _ in 0..as_count {
                let number = if parameters.has_four_octet_as {
                    value.read_u32("AS number")?
                } else {
                    value.read_u16("AS number")?.into()
                };
                ensure!(number != 0, "an AS number is 0, which RFC 7607 forbids");
                self.has_looped |=
                    number == TABLE_AS || number == config.local_as && !config.is_internal();
            }
        }
        Ok(())
    }

    fn build_route(
        &self,
        prefix: &Prefix,
        next_hop: Option<IpAddr>,
        parameters: &Parameters,
    ) -> Result<Route, FilterReason> {
        let is_well_formed = self.first_error.is_none()
            && self.has_type(Type::Origin)
            && self.has_type(Type::AsPath);
        let next_hop = (next_hop.filter(|_| is_well_formed)).ok_or(FilterReason::Malformed)?;
        let has_community = |community| self.communities.contains(&community);
        if self.has_looped {
            Err(FilterReason::Loop)
        } else if parameters.config.accept_blackhole && has_community(BLACKHOLE) {
            // RFC 7999 section 3.2 adds NO_EXPORT or NO_ADVERTISE to every such route.
            Ok(Route::new_discard(self.metric))
        } else if [NO_EXPORT, NO_ADVERTISE, NO_EXPORT_SUBCONFED]
            .into_iter()
            .any(has_community)
        {
            Err(FilterReason::NoExport)
        } else {
            let route = Route::new(&[next_hop], self.metric).ok();
            // The gateway forwards no packets, unless the router shares its address (RFC 4271 section 6.3).
            let is_gateway = next_hop == parameters.local_address
                && next_hop != parameters.config.peer.ip().to_canonical();
            (route.filter(|_| is_usable_next_hop(prefix, next_hop) && !is_gateway))
                .ok_or(FilterReason::NextHop)
        }
    }
}
