//! From an UPDATE message to routes, with the error handling of RFC 7606.
//!
//! An error ends the session only if it leaves the message's prefixes unknown. Any other error
//! withdraws them.

use std::net::IpAddr;

use anyhow::{Context, Result, bail, ensure};
use curlew_client::RouteChange;
use curlew_import::bgp::{Decoder, Family, Nlri};
use curlew_import::update::{
    AS_PATH, Attribute, COMMUNITIES, LARGE_COMMUNITIES, MP_REACH_NLRI, ORIGINATOR_ID,
    UpdateMessage, UpdatePart,
};
use curlew_table::{Prefix, Route};
use netgauze_bgp_pkt::notification::{BgpNotificationMessage, UpdateMessageError as Subcode};
use netgauze_iana::address_family::AddressType;

use crate::attributes::{
    BLACKHOLE, EXPORT_COMMUNITY, FAMILIES, NO_ADVERTISE, NO_EXPORT, NO_EXPORT_SUBCONFED, TABLE_AS,
    get_family, is_unicast_prefix, is_usable_next_hop,
};
use crate::handshake::{Parameters, build_error};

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
    is_well_formed: bool,
    metric: u32,
    communities: Vec<u32>,
    has_looped: bool,
}

/// An error has a NOTIFICATION, and ends the session.
pub fn decode_update(body: &[u8], parameters: &Parameters) -> Result<Update> {
    let message = UpdateMessage::decode(Decoder(body), |list, family| {
        list.read_nlri_list(family, false)
    });
    let mut message = message.map_err(|(part, cause)| build_update_error(part, cause))?;
    let (attributes, attribute_error) = read_attributes(&mut message, parameters)?;
    let mut update = Update {
        attribute_error,
        end_of_rib: (message.end_of_rib)
            .map(|family| FAMILIES[usize::from(family == Family::Ipv6)]),
        ..Update::default()
    };
    let is_accepted = |prefix: &Prefix| {
        is_unicast_prefix(prefix) && parameters.families.contains(&get_family(prefix))
    };
    let withdrawals = message
        .withdrawals
        .iter()
        .map(|nlri| nlri.prefix)
        .filter(is_accepted);
    update.changes = withdrawals.map(|prefix| (prefix, None)).collect();
    for (Nlri { prefix, .. }, next_hop) in message.announcements {
        if is_accepted(&prefix) {
            let route = (attributes.build_route(
                &prefix,
                next_hop.map(|address| address.to_canonical()),
                parameters,
            ))
            .inspect_err(|reason| update.filtered.push((prefix, *reason)));
            update.changes.push((prefix, route.ok()));
        }
    }
    Ok(update)
}

fn build_update_error(part: UpdatePart, cause: anyhow::Error) -> anyhow::Error {
    let value = Box::default();
    let subcode = match part {
        UpdatePart::AttributeList => Subcode::MalformedAttributeList { value },
        UpdatePart::PrefixList => Subcode::InvalidNetworkField { value },
        UpdatePart::MultiprotocolAttribute => Subcode::OptionalAttributeError { value },
    };
    let message = format!("the peer sent a malformed UPDATE: {cause:#}");
    build_error(BgpNotificationMessage::UpdateMessageError(subcode), message)
}

/// Also returns the first error that only withdraws the announcements.
fn read_attributes(
    message: &mut UpdateMessage,
    parameters: &Parameters,
) -> Result<(Attributes, Option<anyhow::Error>)> {
    let (mut attributes, mut first_error) = (Attributes::default(), None);
    for attribute in message.iter_attributes() {
        let result = attributes.read_value(attribute, parameters);
        match result.with_context(|| format!("attribute {}", attribute.code)) {
            Ok(()) => {}
            Err(error) if attribute.has_prefixes() => {
                return Err(build_update_error(
                    UpdatePart::MultiprotocolAttribute,
                    error,
                ));
            }
            Err(error) => _ = first_error.get_or_insert(error),
        }
    }
    first_error = first_error.or(message.attributes.overrun.take());
    // Attributes without prefixes suggest that the error has hidden them (RFC 7606 section 5.2).
    let has_announcement =
        message.has_nlri_field || message.attributes.find_value(MP_REACH_NLRI).is_some();
    if let Some(error) = first_error.take_if(|_| !has_announcement) {
        return Err(build_update_error(UpdatePart::AttributeList, error));
    }
    attributes.is_well_formed = first_error.is_none() && message.has_mandatory_attributes();
    attributes.metric = message.attributes.read_metric().unwrap_or_default();
    Ok((attributes, first_error))
}

impl Attributes {
    fn read_value(&mut self, attribute: &Attribute, parameters: &Parameters) -> Result<()> {
        let config = &parameters.config;
        attribute.check_format(config.is_internal())?;
        ensure!(
            !attribute.is_unrecognized(),
            "it is unknown, and lacks the optional flag"
        );
        let words = attribute.value.0.as_chunks::<4>().0;
        match attribute.code {
            AS_PATH => self.read_as_path(attribute.value, parameters)?,
            ORIGINATOR_ID if config.is_internal() => {
                self.has_looped |= words == [config.router_id.octets()];
            }
            COMMUNITIES => {
                self.communities = words.iter().copied().map(u32::from_be_bytes).collect()
            }
            // The AFI of IPv6, the SAFI of unicast, and the length of the next hop.
            MP_REACH_NLRI if words.first() == Some(&[0, 2, 1, 4]) => {
                bail!("next hop length is 4, expected 16 or 32")
            }
            LARGE_COMMUNITIES => {
                self.has_looped |=
                    (words.as_chunks().0).contains(&EXPORT_COMMUNITY.map(u32::to_be_bytes));
            }
            _ => {}
        }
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
        let next_hop = (next_hop.filter(|_| self.is_well_formed)).ok_or(FilterReason::Malformed)?;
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
