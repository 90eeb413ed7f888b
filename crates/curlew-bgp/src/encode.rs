//! From routes to UPDATE messages.

use std::cmp::Reverse;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use curlew_table::{Prefix, Route};
use ipnet::IpNet;
use netgauze_bgp_pkt::BgpMessage;
use netgauze_bgp_pkt::community::{Community, LargeCommunity};
use netgauze_bgp_pkt::iana::AS_TRANS;
use netgauze_bgp_pkt::nlri::{Ipv4Unicast, Ipv4UnicastAddress, Ipv6Unicast, Ipv6UnicastAddress};
use netgauze_bgp_pkt::path_attribute::{
    As2PathSegment, As4Path, As4PathSegment, AsPath, AsPathSegmentType, Communities,
    LargeCommunities, LocalPreference, MpReach, MpUnreach, MultiExitDiscriminator, NextHop, Origin,
    PathAttribute, PathAttributeValue as Value,
};
use netgauze_bgp_pkt::update::BgpUpdateMessage;
use netgauze_iana::address_family::AddressType;

use crate::attributes::{
    BLACKHOLE, EXPORT_COMMUNITY, NO_ADVERTISE, NO_EXPORT, TABLE_AS, is_usable_next_hop,
};
use crate::handshake::Parameters;

/// This many IPv6 host routes and their attributes fit a message of 4,096 bytes.
pub const MAX_UPDATE_PREFIX_COUNT: usize = 220;
/// Longer than real AS paths, so that an exported route loses to its source at an equal LOCAL_PREF.
const AS_PATH_LENGTH: usize = 20;
/// BGP needs a next hop even for a discard route. Routers conventionally discard these (RFC 5635, RFC 6666).
const DISCARD_NEXT_HOPS: [IpAddr; 2] = [
    IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)),
    IpAddr::V6(Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, 1)),
];

/// What an announcement says about a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path {
    pub next_hop: IpAddr,
    metric: u32,
    pub is_discard: bool,
    /// A fragment of a route fits only the routes of this peer, so it carries NO_ADVERTISE.
    pub is_fragment: bool,
}

/// Returns `None` if the session can carry no next hop of `route`.
pub fn select_path(prefix: &Prefix, route: &Route, parameters: &Parameters) -> Option<Path> {
    let is_encodable = |next_hop: &IpAddr| {
        next_hop.is_ipv6() == prefix.get_address().is_ipv6() || parameters.has_extended_next_hop
    };
    let next_hop = if route.is_discard() {
        DISCARD_NEXT_HOPS[usize::from(prefix.get_address().is_ipv6())]
    } else {
        let candidates = (route.iter_next_hops())
            .map(|next_hop| (next_hop.address.to_canonical(), next_hop.weight))
            .filter(|(address, _)| is_usable_next_hop(prefix, *address) && is_encodable(address));
        candidates.min_by_key(|(_, weight)| Reverse(*weight))?.0
    };
    // RFC 4271 section 5.1.3.
    (next_hop != parameters.config.peer.ip()).then_some(Path {
        next_hop,
        metric: route.get_metric(),
        is_discard: route.is_discard(),
        is_fragment: false,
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
    let mut communities = vec![Community::new(NO_EXPORT)];
    communities.extend(path.is_discard.then(|| Community::new(BLACKHOLE)));
    communities.extend(path.is_fragment.then(|| Community::new(NO_ADVERTISE)));
    let [administrator, first_part, second_part] = EXPORT_COMMUNITY;
    let export_community = LargeCommunity::new(administrator, first_part, second_part);
    let mut values = vec![
        Value::Origin(Origin::Incomplete),
        next_hop,
        Value::MultiExitDiscriminator(MultiExitDiscriminator::new(path.metric)),
        Value::Communities(Communities::new(communities)),
        Value::LargeCommunities(LargeCommunities::new([export_community])),
    ];
    values.extend(build_as_paths(parameters));
    if parameters.config.is_internal() {
        values.push(Value::LocalPreference(LocalPreference::new(
            parameters.config.local_preference,
        )));
    }
    // MP_REACH_NLRI comes first (RFC 7606 section 5.1).
    values.sort_by_key(|value| {
        let code = value.path_attribute_type().map(|code| code as u8);
        (!matches!(value, Value::MpReach(_)), code)
    });
    Some(build_message(Vec::new(), values, ipv4))
}

pub fn encode_end_of_rib(family: AddressType) -> BgpMessage {
    let attribute = (family == AddressType::Ipv6Unicast).then(|| build_ipv6_withdrawal(Vec::new()));
    build_message(Vec::new(), attribute, Vec::new())
}

fn build_ipv6_withdrawal(nlri: Vec<Ipv6UnicastAddress>) -> Value {
    Value::MpUnreach(MpUnreach::Ipv6Unicast { nlri: nlri.into() })
}

/// Returns AS_PATH, and AS4_PATH if the session needs it (RFC 6793).
fn build_as_paths(parameters: &Parameters) -> Vec<Value> {
    let (sequence, config) = (AsPathSegmentType::AsSequence, &parameters.config);
    let origin_as = if config.is_internal() {
        TABLE_AS
    } else {
        config.local_as
    };
    let segments = [As4PathSegment::new(sequence, [origin_as; AS_PATH_LENGTH])];
    if parameters.has_four_octet_as {
        return vec![Value::AsPath(AsPath::as4_path_segments(segments))];
    }
    let short_as = u16::try_from(origin_as);
    let short_segment =
        As2PathSegment::new(sequence, [short_as.unwrap_or(AS_TRANS); AS_PATH_LENGTH]);
    let mut values = vec![Value::AsPath(AsPath::as2_path_segments([short_segment]))];
    values.extend(
        short_as
            .is_err()
            .then(|| Value::As4Path(As4Path::new(segments))),
    );
    values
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
