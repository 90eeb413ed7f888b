use std::net::IpAddr;

use curlew_table::{Prefix, Route};

use super::{build_parameters, build_route, build_table, parse_prefix};
use crate::host_route::HostRoute;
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
                is_local: false,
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
