use std::net::IpAddr;

use curlew_client::control_prefixes::RouteOverrides;
use curlew_table::{Prefix, Route};

use super::{build_parameters, build_route, build_table, parse_prefix};
use crate::protection::{HostAddress, Protection};

const NODE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(172, 16, 0, 1));

/// The gateway's host has 10.0.2.100/24 on a link of its own, which is its source address for `NODE`.
/// Checks that discard routes get the same overrides.
fn compute_overrides(
    prefixes: &[&str],
    node_routes: &[&str],
    is_on_router: bool,
) -> RouteOverrides<Prefix> {
    let mut parameters = build_parameters(65000);
    parameters.config.node_routes = node_routes.iter().copied().map(parse_prefix).collect();
    parameters.config.control_prefixes = vec![parse_prefix("10.0.2.4/30")];
    let build_address = |address, link_name: &str| HostAddress {
        address,
        subnet: Prefix::new_truncated(address, 24).unwrap(),
        link_name: link_name.into(),
    };
    let source = IpAddr::from([10, 0, 2, 100]);
    let mut addresses = vec![
        build_address(parameters.local_address, "shared"),
        build_address(source, "other"),
    ];
    addresses.extend(is_on_router.then(|| build_address(parameters.config.peer.ip(), "shared")));
    let protection = Protection::new(&[NODE].into(), &parameters, &addresses, |_| Some(source));
    let [forwarding, discarding] = [build_route("10.0.0.2"), Route::new_discard(0)].map(|route| {
        let changes = (prefixes.iter()).map(|text| (parse_prefix(text), Some(route.clone())));
        protection.compute_overrides(&build_table(1, &Vec::from_iter(changes)))
    });
    assert_eq!(forwarding, discarding);
    forwarding
}

#[test]
fn announce_whole_route_only_if_router_has_more_specific_one() {
    // The numbers of omitted routes and of fragments.
    for (prefix, node_routes, is_on_router, expected) in [
        ("0.0.0.0/0", &[][..], true, [1, 0]),
        ("0.0.0.0/0", &["0.0.0.0/0"], true, [1, 0]),
        ("0.0.0.0/0", &["172.16.0.0/24"], true, [0, 0]),
        ("0.0.0.0/0", &["172.16.0.0/24"], false, [1, 0]),
        (
            "0.0.0.0/0",
            &["172.16.0.0/24", "10.0.2.0/24"],
            false,
            [0, 0],
        ),
        ("172.16.0.0/12", &[], true, [1, 0]),
        ("172.16.0.0/12", &["0.0.0.0/0"], true, [1, 20]),
        (
            "172.16.0.0/12",
            &["0.0.0.0/0", "172.16.0.0/12"],
            true,
            [1, 0],
        ),
        ("10.0.2.0/25", &[], true, [1, 5]),
        ("10.0.2.64/26", &[], true, [0, 0]),
        ("10.0.2.64/26", &[], false, [1, 0]),
        ("203.0.113.0/24", &[], false, [0, 0]),
    ] {
        let overrides = compute_overrides(&[prefix], node_routes, is_on_router);
        let fragment_count = overrides.values().flatten().count();
        let counts = [overrides.len() - fragment_count, fragment_count];
        assert_eq!(counts, expected, "{prefix} {node_routes:?} {is_on_router}");
    }
}

#[test]
fn split_nested_routes_without_changing_longest_match() {
    let (outer, inner) = ("172.16.0.0/28", "172.16.0.0/31");
    let found = compute_overrides(&[outer, inner, "172.16.0.4/30"], &["0.0.0.0/0"], true);
    let expected = [
        (outer, None),
        (inner, None),
        ("172.16.0.8/29", Some(outer)),
        ("172.16.0.2/31", Some(outer)),
        ("172.16.0.0/32", Some(inner)),
    ]
    .map(|(fragment, prefix)| (parse_prefix(fragment), prefix.map(parse_prefix)));
    assert_eq!(found, expected.into());
}
