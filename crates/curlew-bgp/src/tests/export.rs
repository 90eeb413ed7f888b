use std::net::IpAddr;
use std::time::Duration;

use bytes::BytesMut;
use curlew_client::{RouteChange, VersionTag};
use curlew_table::{Record, Route, Table};
use netgauze_bgp_pkt::BgpMessage;
use netgauze_bgp_pkt::community::Community;
use netgauze_bgp_pkt::path_attribute::PathAttributeValue;
use netgauze_bgp_pkt::update::BgpUpdateMessage;
use tokio_util::codec::Encoder;

use super::{
    build_changes, build_entry, build_parameters, build_route, build_table, decode_frame,
    parse_prefix,
};
use crate::attributes::{NO_ADVERTISE, NO_EXPORT};
use crate::claims::{Claim, Claims};
use crate::codec::MessageCodec;
use crate::decode::FilterReason;
use crate::encode::{MAX_UPDATE_PREFIX_COUNT, encode_update, select_path};
use crate::export::Exporter;
use crate::fallback_paths::Reachability;
use crate::handshake::Parameters;
use crate::protection::Protection;

fn build_exporter(has_extended_next_hop: bool) -> Exporter {
    Exporter::new(Parameters {
        has_extended_next_hop,
        ..build_parameters(65000)
    })
}

fn encode_frame(message: BgpMessage) -> BytesMut {
    let mut frame = BytesMut::new();
    MessageCodec::default().encode(message, &mut frame).unwrap();
    frame
}

/// Returns the changes that a peer would read from `messages` if it ignored the export community and NO_EXPORT.
fn receive_changes(messages: Vec<BgpMessage>) -> Vec<RouteChange> {
    receive_changes_ignoring(messages, &[Community::new(NO_EXPORT)])
}

fn receive_changes_ignoring(
    messages: Vec<BgpMessage>,
    communities: &[Community],
) -> Vec<RouteChange> {
    let mut parameters = build_parameters(65002);
    parameters.config.accept_blackhole = true;
    let receive_message = |message| {
        let BgpMessage::Update(update) = message else {
            panic!("{message:?}")
        };
        let mut attributes = update.path_attributes().to_vec();
        attributes.retain(|attribute| match attribute.value() {
            PathAttributeValue::Communities(value) => value.communities() != communities,
            value => !matches!(value, PathAttributeValue::LargeCommunities(_)),
        });
        let update = BgpUpdateMessage::new(
            update.withdraw_routes().to_vec(),
            attributes,
            update.nlri().to_vec(),
        );
        decode_frame(&encode_frame(BgpMessage::Update(update)), &parameters)
            .unwrap()
            .changes
    };
    messages.into_iter().flat_map(receive_message).collect()
}

#[test]
fn start_largest_update_with_its_prefixes_and_refuse_it_on_import() {
    let prefix = parse_prefix("2001:db8::1/128");
    for (local_as, has_four_octet_as) in
        [(65000, true), (65000, false), (65001, true), (65001, false)]
    {
        let mut parameters = Parameters {
            has_four_octet_as,
            ..build_parameters(local_as)
        };
        let mut path = select_path(&prefix, &Route::new_discard(0), &parameters).unwrap();
        path.is_fragment = true;
        let prefixes = std::iter::repeat_n(prefix, MAX_UPDATE_PREFIX_COUNT);
        let frame = encode_frame(encode_update(prefixes, Some(path), &parameters).unwrap());
        assert_eq!(frame[24], 14, "the first attribute is MP_REACH_NLRI");
        parameters.config.local_as = 65002;
        let update = decode_frame(&frame, &parameters).unwrap();
        assert_eq!(
            update.filtered,
            [(prefix, FilterReason::Loop); MAX_UPDATE_PREFIX_COUNT]
        );
    }
}

#[test]
fn export_first_next_hop_that_session_can_carry() {
    let routes = build_changes(&[
        ("0.0.0.0/0", "fd00::1,10.0.0.1"),
        ("192.0.2.0/24", "10.0.0.200,10.0.0.1"),
        ("224.0.0.0/4", "10.0.0.2"),
        ("::/0", "10.0.0.1,fe80::1,fd00::2"),
        ("2001:db8::/32", "10.0.0.1"),
    ]);
    for (has_extended_next_hop, next_hop) in [(false, "10.0.0.1"), (true, "fd00::1")] {
        let mut exporter = build_exporter(has_extended_next_hop);
        let messages =
            exporter.build_updates(build_table(1, &routes), &mut Claims::default(), None, false);
        assert_eq!(messages.len(), 2);
        assert_eq!(
            receive_changes(messages),
            build_changes(&[("0.0.0.0/0", next_hop), ("::/0", "fd00::2")])
        );
    }
}

#[test]
fn export_changes_and_refreshes_without_echo() {
    let route = Some(build_route("fd00::1"));
    let routes: Vec<_> = (0..1000)
        .map(|index| {
            (
                parse_prefix(&format!("2001:db8::{index:x}/128")),
                route.clone(),
            )
        })
        .collect();
    let (mut exporter, mut claims) = (build_exporter(false), Claims::default());
    let mut export_table = |version, claims: &mut Claims, is_refresh| {
        receive_changes(exporter.build_updates(
            build_table(version, &routes),
            claims,
            None,
            is_refresh,
        ))
    };
    assert_eq!(export_table(1, &mut claims, false), routes);
    assert_eq!(export_table(2, &mut claims, false), []);
    claims.set_claim(
        routes[0].0,
        Claim::default().with_certified(build_route("fd00::1"), 1),
    );
    assert_eq!(export_table(2, &mut claims, false), [(routes[0].0, None)]);
    assert_eq!(export_table(2, &mut claims, true), routes[1..]);
}

#[test]
fn export_equal_route_of_other_writer_after_failed_import() {
    let (prefix, route) = (parse_prefix("192.0.2.0/24"), Some(build_route("10.0.0.1")));
    let (mut exporter, mut claims) = (build_exporter(false), Claims::default());
    let claim = Claim {
        submitted: vec![route.clone()],
        operator_id: Some(1),
        ..Claim::default()
    };
    claims.operator_id = 1;
    claims.set_claim(prefix, claim);
    let tag = VersionTag::Imported as u64;
    // Another gateway, the late request, a command with this gateway's key, the late request again.
    for (operator_id, version, expected) in [
        (2, tag, &route),
        (1, 1_000 + tag, &None),
        (1, 2_000, &route),
        (1, 2_000 + tag, &None),
    ] {
        let entry = build_entry(operator_id, version, route.clone());
        let table = Table::default().join_records([Record::Route(prefix, entry)]);
        let messages = exporter.build_updates(table.into(), &mut claims, None, false);
        assert_eq!(
            receive_changes(messages),
            [(prefix, expected.clone())],
            "version {version}"
        );
    }
}

#[test]
fn export_fragments_again_after_change_of_split_route() {
    let mut parameters = build_parameters(65000);
    parameters.config.node_routes = vec![parse_prefix("198.51.0.0/16")];
    let addresses = Protection::new(&[[198, 51, 100, 1].into()].into(), &parameters, &[], |_| {
        None
    });
    let (mut exporter, mut claims) = (Exporter::new(parameters), Claims::default());
    for (version, next_hop) in [(1, "10.0.0.1"), (2, "10.0.0.2")] {
        let table = build_table(version, &build_changes(&[("198.51.100.0/31", next_hop)]));
        let messages = exporter.build_updates(table, &mut claims, Some(addresses.clone()), false);
        assert_eq!(
            receive_changes_ignoring(messages, &[NO_EXPORT, NO_ADVERTISE].map(Community::new)),
            build_changes(&[("198.51.100.0/32", next_hop)])
        );
    }
}

#[test]
fn export_discard_routes_and_next_hop_of_highest_weight() {
    let next_hops = [1, 2, 3].map(|byte| [10, 0, 0, byte].into());
    let mut routes = [
        (
            "192.0.2.0/24",
            Route::new_weighted(&next_hops, &[1, 3], 0).unwrap(),
        ),
        ("198.51.100.1/32", Route::new_discard(5)),
        ("2001:db8::/32", Route::new_discard(0)),
    ]
    .map(|(prefix, route)| (parse_prefix(prefix), Some(route)));
    let messages = build_exporter(false).build_updates(
        build_table(1, &routes),
        &mut Claims::default(),
        None,
        false,
    );
    routes[0].1 = Some(build_route("10.0.0.2"));
    assert_eq!(receive_changes(messages), routes);
}

#[test]
fn try_each_covering_route_to_unreachable_node_and_keep_only_subscribed_path() {
    let [node, other_node] = [1, 2].map(|byte| IpAddr::from([198, 51, 100, byte]));
    let parameters = build_parameters(65000);
    let protection = Protection::new(&[node, other_node].into(), &parameters, &[], |_| None);
    let (mut exporter, mut claims) = (Exporter::new(parameters), Claims::default());
    let mut routes = build_changes(&[("198.0.0.0/8", "10.0.0.8"), ("198.51.0.0/16", "10.0.0.16")]);
    routes.push((parse_prefix("198.51.100.0/24"), Some(Route::new_discard(0))));
    let table = build_table(1, &routes);
    let messages = exporter.build_updates(table.clone(), &mut claims, Some(protection), false);
    assert!(messages.is_empty());
    // An expected `Some(None)` is the withdrawal of the node's host route.
    for (elapsed_s, subscribed_node, expected) in [
        (29, None, None),
        (30, None, Some(Some("10.0.0.16"))),
        (39, None, None),
        (40, None, Some(None)),
        (60, None, Some(Some("10.0.0.8"))),
        (0, Some(node), None),
        (1, None, None),
        (45, Some(node), None),
        (0, Some(other_node), Some(None)),
    ] {
        let reachability = Reachability {
            subscribed_node,
            unreachable_nodes: [node].into(),
            time_without_view: Duration::from_secs(elapsed_s),
        };
        exporter.update_fallback_paths(&reachability, &claims);
        let messages = exporter.build_updates(table.clone(), &mut claims, None, false);
        assert_eq!(
            receive_changes_ignoring(messages, &[NO_EXPORT, NO_ADVERTISE].map(Community::new)),
            Vec::from_iter(expected.map(|next_hop| (node.into(), next_hop.map(build_route)))),
            "elapsed_s is {elapsed_s}"
        );
    }
}
