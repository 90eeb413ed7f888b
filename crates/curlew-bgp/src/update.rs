//! Conversion between UPDATE messages and routes.

use std::cmp::Reverse;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use curlew_client::RouteChange;
use curlew_table::{Prefix, Route, check_next_hop};
use ipnet::IpNet;
use netgauze_bgp_pkt::BgpMessage;
use netgauze_bgp_pkt::community::Community;
use netgauze_bgp_pkt::iana::WellKnownCommunity;
use netgauze_bgp_pkt::nlri::{Ipv4Unicast, Ipv4UnicastAddress, Ipv6Unicast, Ipv6UnicastAddress};
use netgauze_bgp_pkt::path_attribute::{
    As2PathSegment, As4PathSegment, AsPath, AsPathSegmentType, Communities, LocalPreference,
    MpReach, MpUnreach, MultiExitDiscriminator, NextHop, Origin, PathAttribute,
    PathAttributeValue as Value,
};
use netgauze_bgp_pkt::update::BgpUpdateMessage;
use netgauze_iana::address_family::AddressType;

use crate::GatewayConfig;
use crate::handshake::Parameters;

pub const FAMILIES: [AddressType; 2] = [AddressType::Ipv4Unicast, AddressType::Ipv6Unicast];
/// This many IPv6 host routes and their attributes fit a message of 4,096 bytes.
pub const MAX_UPDATE_PREFIX_COUNT: usize = 230;
const LOCAL_PREFERENCE: u32 = 100;
/// The community of RFC 7999, which marks a discard route.
const BLACKHOLE: u32 = 0xffff_029a;
/// BGP needs a next hop even for a discard route. Routers conventionally discard these (RFC 5635, RFC 6666).
const DISCARD_NEXT_HOPS: [IpAddr; 2] = [
    IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)),
    IpAddr::V6(Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, 1)),
];

pub fn get_family(prefix: &Prefix) -> AddressType {
    FAMILIES[usize::from(prefix.get_address().is_ipv6())]
}

/// Returns the withdrawals of `update`, then its announcements. An announcement becomes a
/// withdrawal if it has looped, lacks a mandatory attribute or has an impossible next hop.
pub fn decode_changes(update: &BgpUpdateMessage, config: &GatewayConfig) -> Vec<RouteChange> {
    let mut withdrawn = decode_ipv4(update.withdraw_routes());
    let (mut next_hop, mut metric, mut multiprotocol) = (None, 0, (None, Vec::new()));
    let (mut has_origin, mut is_loop_free) = (false, config.is_internal());
    let mut is_discard = false;
    for attribute in update.path_attributes() {
        match attribute.value() {
            Value::Origin(_) => has_origin = true,
            Value::AsPath(path) => {
                is_loop_free = !Vec::from(path.clone()).contains(&config.local_as);
            }
            Value::Originator(originator) => is_loop_free = originator.id() != config.router_id,
            Value::Communities(value) if config.accept_blackhole => {
                is_discard = value.communities().contains(&Community::new(BLACKHOLE));
            }
            Value::NextHop(value) => next_hop = Some(value.next_hop().into()),
            Value::MultiExitDiscriminator(value) => metric = value.metric(),
            Value::MpUnreach(MpUnreach::Ipv4Unicast { nlri }) => {
                withdrawn.extend(decode_ipv4(nlri))
            }
            Value::MpUnreach(MpUnreach::Ipv6Unicast { nlri }) => {
                withdrawn.extend(decode_ipv6(nlri))
            }
            Value::MpReach(MpReach::Ipv4Unicast { next_hop, nlri, .. }) => {
                multiprotocol = (Some(*next_hop), decode_ipv4(nlri));
            }
            Value::MpReach(MpReach::Ipv6Unicast {
                next_hop_global,
                nlri,
                ..
            }) => {
                multiprotocol = (Some((*next_hop_global).into()), decode_ipv6(nlri));
            }
            _ => {}
        }
    }
    let mut changes = Vec::new();
    let announced = (next_hop, decode_ipv4(update.nlri()));
    for (next_hop, prefixes) in [(None, withdrawn), announced, multiprotocol] {
        let route = next_hop
            .filter(|address| has_origin && is_loop_free && (is_discard || is_routable(address)))
            .and_then(|address| {
                if is_discard {
                    return Some(Route::new_discard(metric));
                }
                Route::new(&[address.to_canonical()], metric).ok()
            });
        changes.extend(prefixes.into_iter().map(|prefix| (prefix, route.clone())));
    }
    changes
}

/// A link-local address names no router without its interface.
fn is_routable(next_hop: &IpAddr) -> bool {
    check_next_hop(*next_hop).is_ok()
        && !matches!(next_hop, IpAddr::V6(address) if address.is_unicast_link_local())
}

fn decode_ipv4(nlri: &[Ipv4UnicastAddress]) -> Vec<Prefix> {
    decode_networks(nlri.iter().map(|item| item.network().address().into()))
}

fn decode_ipv6(nlri: &[Ipv6UnicastAddress]) -> Vec<Prefix> {
    decode_networks(nlri.iter().map(|item| item.network().address().into()))
}

fn decode_networks(networks: impl Iterator<Item = IpNet>) -> Vec<Prefix> {
    networks
        .filter_map(|network| Prefix::new(network.network(), network.prefix_len()).ok())
        .collect()
}

/// What an announcement says about a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path {
    next_hop: IpAddr,
    metric: u32,
    is_discard: bool,
}

/// Returns `None` if the session can carry no next hop of `route`.
pub fn select_path(prefix: &Prefix, route: &Route, parameters: &Parameters) -> Option<Path> {
    let is_encodable = |next_hop: &IpAddr| {
        next_hop.is_ipv6() == prefix.get_address().is_ipv6()
            || next_hop.is_ipv6() && parameters.has_extended_next_hop
    };
    let next_hop = if route.is_discard() {
        DISCARD_NEXT_HOPS[usize::from(prefix.get_address().is_ipv6())]
    } else {
        let candidates = (route.iter_next_hops())
            .map(|next_hop| (next_hop.address.to_canonical(), next_hop.weight))
            .filter(|(address, _)| is_routable(address) && is_encodable(address));
        candidates.min_by_key(|(_, weight)| Reverse(*weight))?.0
    };
    // RFC 4271 section 5.1.3.
    (next_hop != parameters.config.peer.ip()).then_some(Path {
        next_hop,
        metric: route.get_metric(),
        is_discard: route.is_discard(),
    })
}

/// Announces `prefixes` of one family, or withdraws them without a `path`. Returns `None` if
/// none is a unicast prefix.
pub fn encode_update(
    prefixes: impl Iterator<Item = Prefix>,
    path: Option<Path>,
    parameters: &Parameters,
) -> Option<BgpMessage> {
    let (mut ipv4, mut ipv6) = (Vec::new(), Vec::new());
    for prefix in prefixes {
        match IpNet::new_assert(prefix.get_address(), prefix.get_length()) {
            IpNet::V4(network) => {
                ipv4.extend(Ipv4Unicast::from_net(network).map(Ipv4UnicastAddress::new_no_path_id));
            }
            IpNet::V6(network) => ipv6.extend(
                Ipv6Unicast::from_net(network)
                    .map(|network| Ipv6UnicastAddress::new(None, network)),
            ),
        }
    }
    if ipv4.is_empty() && ipv6.is_empty() {
        return None;
    }
    let Some(path) = path else {
        let attribute = (!ipv6.is_empty()).then(|| build_ipv6_withdrawal(ipv6));
        return Some(build_message(ipv4, attribute, Vec::new()));
    };
    let next_hop = match path.next_hop {
        IpAddr::V4(address) => Value::NextHop(NextHop::new(address)),
        IpAddr::V6(_) if ipv6.is_empty() => Value::MpReach(MpReach::Ipv4Unicast {
            next_hop: path.next_hop,
            next_hop_local: None,
            nlri: std::mem::take(&mut ipv4).into(),
        }),
        IpAddr::V6(next_hop_global) => Value::MpReach(MpReach::Ipv6Unicast {
            next_hop_global,
            next_hop_local: None,
            nlri: ipv6.into(),
        }),
    };
    // The table has no AS paths, so a route that left the peer's AS would look like a hijack.
    let mut communities = vec![Community::new(WellKnownCommunity::NoExport as u32)];
    communities.extend(path.is_discard.then(|| Community::new(BLACKHOLE)));
    let mut values = vec![
        Value::Origin(Origin::Incomplete),
        Value::AsPath(build_as_path(parameters)),
        next_hop,
        Value::MultiExitDiscriminator(MultiExitDiscriminator::new(path.metric)),
        Value::Communities(Communities::new(communities)),
    ];
    if parameters.config.is_internal() {
        values.push(Value::LocalPreference(LocalPreference::new(
            LOCAL_PREFERENCE,
        )));
    }
    values.sort_by_key(|value| value.path_attribute_type().map(|code| code as u8));
    Some(build_message(Vec::new(), values, ipv4))
}

pub fn encode_end_of_rib(family: AddressType) -> BgpMessage {
    let attribute = (family == AddressType::Ipv6Unicast).then(|| build_ipv6_withdrawal(Vec::new()));
    build_message(Vec::new(), attribute, Vec::new())
}

fn build_ipv6_withdrawal(nlri: Vec<Ipv6UnicastAddress>) -> Value {
    Value::MpUnreach(MpUnreach::Ipv6Unicast { nlri: nlri.into() })
}

fn build_as_path(parameters: &Parameters) -> AsPath {
    let (sequence, local_as) = (AsPathSegmentType::AsSequence, parameters.config.local_as);
    if parameters.config.is_internal() {
        AsPath::as4_path_segments([])
    } else if parameters.has_four_octet_as {
        AsPath::as4_path_segments([As4PathSegment::new(sequence, [local_as])])
    } else {
        AsPath::as2_path_segments([As2PathSegment::new(sequence, [local_as as u16])])
    }
}

fn build_message(
    withdrawn: Vec<Ipv4UnicastAddress>,
    values: impl IntoIterator<Item = Value>,
    announced: Vec<Ipv4UnicastAddress>,
) -> BgpMessage {
    let attributes = values.into_iter().map(|value| {
        let is_optional = value.can_be_optional() == Some(true);
        let is_transitive = value.can_be_transitive() == Some(true);
        let has_extended_length = matches!(value, Value::MpReach(_) | Value::MpUnreach(_));
        PathAttribute::from(
            is_optional,
            is_transitive,
            false,
            has_extended_length,
            value,
        )
        .expect("the flags are those that the value requires")
    });
    BgpMessage::Update(BgpUpdateMessage::new(
        withdrawn,
        Vec::from_iter(attributes),
        announced,
    ))
}
