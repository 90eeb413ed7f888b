use std::net::IpAddr;

use curlew_storage::value_file::write_value;
use curlew_table::{Prefix, Route};
use curlew_types::encode_borsh;
use curlew_types::frame::FileFormat;

use super::{build_parameters, build_route, build_table, parse_prefix};
use crate::host_route::HostRoute;
use crate::known_routes::KnownRoutes;
use crate::protection::{Exclusions, ProtectedAddresses};

/// The gateway is on the router's host, in 10.0.0.0/24. It reaches the nodes 172.16.0.1 and 172.16.0.9
/// through 10.0.0.1: the first by a route of `own_length`, and the second by 172.16.0.8/30.
fn compute_exclusions(
    routes: &[(&str, &Route)],
    own_length: u8,
    is_displaceable: bool,
) -> Exclusions {
    let (parameters, nodes) = (
        build_parameters(65000),
        [1, 9].map(|host| IpAddr::from([172, 16, 0, host])),
    );
    let find_route = |address| {
        Some(match nodes.iter().position(|node| *node == address) {
            Some(index) => HostRoute {
                prefix_length: [own_length, 30][index],
                gateways: vec![[10, 0, 0, 1].into()],
                is_displaceable,
                ..HostRoute::default()
            },
            None => HostRoute {
                prefix_length: 24,
                is_local: address == parameters.config.peer.ip(),
                ..HostRoute::default()
            },
        })
    };
    let changes = routes
        .iter()
        .map(|&(prefix, route)| (parse_prefix(prefix), Some(route.clone())));
    let table = build_table(1, &Vec::from_iter(changes));
    ProtectedAddresses::new(&nodes.into(), &parameters, find_route)
        .compute_exclusions(&table, |prefix| table.get_entry(prefix)?.route)
}

#[test]
fn exclude_only_routes_that_outrank_own_route() {
    let (forward, discard) = (&build_route("10.0.0.2"), &Route::new_discard(0));
    // The numbers of withheld routes, split routes and fragments.
    for (prefix, route, own_length, is_displaceable, expected) in [
        ("172.16.0.0/12", discard, 29, true, [0, 0, 0]),
        ("0.0.0.0/0", forward, 0, false, [0, 0, 0]),
        ("0.0.0.0/0", forward, 0, true, [1, 0, 0]),
        ("0.0.0.0/0", discard, 0, false, [1, 0, 0]),
        ("172.16.0.0/12", forward, 0, false, [0, 1, 20]),
        ("172.16.0.1/32", forward, 0, false, [0, 1, 0]),
        ("10.0.0.0/25", discard, 0, false, [0, 1, 7]),
    ] {
        let found = compute_exclusions(&[(prefix, route)], own_length, is_displaceable);
        assert_eq!(
            [
                found.withheld.len(),
                found.split.len(),
                found.fragments.len()
            ],
            expected,
            "{prefix}"
        );
    }
}

#[test]
fn split_nested_routes_without_changing_longest_match() {
    let (outer, inner, route) = ("172.16.0.0/28", "172.16.0.0/31", &build_route("10.0.0.2"));
    let found = compute_exclusions(
        &[(outer, route), (inner, route), ("172.16.0.4/30", route)],
        0,
        false,
    );
    let expected: [(Prefix, Prefix); 3] = [
        ("172.16.0.8/29", outer),
        ("172.16.0.2/31", outer),
        ("172.16.0.0/32", inner),
    ]
    .map(|(fragment, prefix)| (parse_prefix(fragment), parse_prefix(prefix)));
    assert_eq!(found.fragments, expected.into());
}

const NODE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(172, 16, 0, 1));

fn build_daemon_route(prefix_length: u8, gateway: &str) -> HostRoute {
    HostRoute {
        prefix_length,
        gateways: vec![gateway.parse().unwrap()],
        is_from_daemon: true,
        source: Some([192, 0, 2, 9].into()),
        ..HostRoute::default()
    }
}

#[test]
fn announce_whole_route_only_if_it_is_known_to_be_safe() {
    let default = &Some(build_daemon_route(0, "fd00::1"));
    let cases = [
        ("backup", true, 0, default, "0.0.0.0/0", true),
        ("remote router", false, 0, default, "0.0.0.0/0", false),
        ("local preference", true, 200, default, "0.0.0.0/0", false),
        ("no own route", true, 0, &None, "0.0.0.0/0", false),
        ("IPv6 next hop", true, 0, default, "fd00::/120", false),
        ("return address", false, 0, default, "192.0.0.0/16", false),
        ("unrelated", false, 0, default, "203.0.113.0/24", true),
    ];
    let mut failed_names = Vec::new();
    for (name, is_on_router, local_preference, node_route, prefix, expected) in cases {
        let mut parameters = build_parameters(65000);
        parameters.config.local_preference = local_preference;
        let find_route = |address| match address {
            NODE => node_route.clone(),
            _ => Some(HostRoute {
                prefix_length: 24,
                is_local: is_on_router && address == parameters.config.peer.ip(),
                ..HostRoute::default()
            }),
        };
        let table = build_table(1, &[(parse_prefix(prefix), Some(build_route("fd01::1")))]);
        let found = ProtectedAddresses::new(&[NODE].into(), &parameters, find_route)
            .compute_exclusions(&table, |prefix| table.get_entry(prefix)?.route);
        failed_names.extend(((found == Exclusions::default()) != expected).then_some(name));
    }
    assert!(failed_names.is_empty(), "{failed_names:?}");
}

#[test]
fn remember_own_route_while_it_is_absent_or_replaced_by_export() {
    let directory = tempfile::tempdir().unwrap();
    let [own, export, other] =
        [12, 16, 20].map(|length| Some(build_daemon_route(length, "10.0.0.1")));
    let absent = own.clone().map(|route| HostRoute {
        is_absent: true,
        ..route
    });
    for (found, expected) in [
        (&export, &None),
        (&own, &own),
        (&None, &absent),
        (&export, &own),
        (&other, &other),
    ] {
        // Each round is that of a restarted gateway.
        let mut routes = KnownRoutes::load(directory.path().join("routes")).unwrap();
        let is_exported = |prefix: &Prefix| *prefix == parse_prefix("172.16.0.0/16");
        assert_eq!(
            routes.select_route(NODE, found.clone(), is_exported),
            *expected
        );
        routes.finish_round().unwrap();
    }
}

#[test]
fn keep_export_that_is_only_path_after_addition_of_node() {
    let directory = tempfile::tempdir().unwrap();
    let mut routes = KnownRoutes::load(directory.path().join("routes")).unwrap();
    let exports = ["172.16.0.0/16", "172.17.0.0/16"].map(parse_prefix);
    let is_exported = |prefix: &Prefix| exports.contains(prefix);
    let export = Some(build_daemon_route(16, "10.0.0.2"));
    let [_, node_route] = [Some(build_daemon_route(24, "10.0.0.1")), export.clone()].map(|found| {
        let route = routes.select_route(NODE, found, is_exported);
        routes.finish_round().unwrap();
        route
    });
    // No other node depends on the second export, which may be a wrong route.
    for (added_node, expected) in [([172, 16, 1, 1], node_route), ([172, 17, 1, 1], None)] {
        let found = routes.select_route(added_node.into(), export.clone(), is_exported);
        assert_eq!(found, expected, "{added_node:?}");
    }
}

#[test]
fn share_known_route_with_added_node_under_more_specific_export() {
    let directory = tempfile::tempdir().unwrap();
    let mut routes = KnownRoutes::load(directory.path().join("routes")).unwrap();
    let exports = ["172.16.0.0/16", "172.16.1.0/24"].map(parse_prefix);
    let is_exported = |prefix: &Prefix| exports.contains(prefix);
    let [_, node_route] = [(24, "10.0.0.1"), (16, "10.0.0.2")].map(|(length, gateway)| {
        let found = Some(build_daemon_route(length, gateway));
        let route = routes.select_route(NODE, found, is_exported);
        routes.finish_round().unwrap();
        route.unwrap()
    });
    let export = Some(build_daemon_route(24, "10.0.0.2"));
    let found = routes.select_route([172, 16, 1, 1].into(), export, is_exported);
    assert_eq!(found, Some(node_route));
}

#[test]
fn load_own_route_from_file_without_encapsulated_routes() {
    let directory = tempfile::tempdir().unwrap();
    let (path, own) = (
        directory.path().join("routes"),
        build_daemon_route(12, "10.0.0.1"),
    );
    let format = FileFormat {
        name: "gateway route file",
        magic: *b"CURLEWGR",
        version: 1,
    };
    write_value(&path, &format, &encode_borsh(&vec![(NODE, &own)])).unwrap();
    let found = (KnownRoutes::load(path).unwrap()).select_route(NODE, None, |_| false);
    assert_eq!(
        found,
        Some(HostRoute {
            is_absent: true,
            ..own
        })
    );
}

#[test]
fn protect_less_specific_route_after_removal_of_own_route() {
    let directory = tempfile::tempdir().unwrap();
    let mut routes = KnownRoutes::load(directory.path().join("routes")).unwrap();
    let [backup, wrong] = ["0.0.0.0/0", "172.16.0.0/16"].map(parse_prefix);
    let [_, node_route] = [(24, "10.0.0.1"), (0, "10.0.0.2")].map(|(length, gateway)| {
        let found = Some(build_daemon_route(length, gateway));
        let route = routes.select_route(NODE, found, |prefix| *prefix == backup);
        routes.finish_round().unwrap();
        route.unwrap()
    });
    assert_eq!(node_route.gateways.len(), 2);
    let mut parameters = build_parameters(65000);
    let changes = [backup, wrong].map(|prefix| (prefix, Some(build_route("10.0.0.2"))));
    let table = build_table(1, &changes);
    for local_preference in [0, 200] {
        parameters.config.local_preference = local_preference;
        let find_route = |address| match address {
            NODE => Some(node_route.clone()),
            _ => Some(HostRoute {
                prefix_length: 24,
                is_local: address == parameters.config.peer.ip(),
                ..HostRoute::default()
            }),
        };
        let found = ProtectedAddresses::new(&[NODE].into(), &parameters, find_route)
            .compute_exclusions(&table, |prefix| table.get_entry(prefix)?.route);
        assert_eq!((found.withheld, found.split), ([].into(), [wrong].into()));
    }
}
