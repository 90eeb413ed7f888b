//! Gateways that import into an origin.

use serde_json::{Value, json};

use super::network::{
    Bird, Gateway, Routes, build_routes, create_operator_option, start_network_with,
    wait_for_next_hops,
};
use crate::namespace::enter_namespace;
use crate::support::{TestCluster, wait_until};
use crate::writers::change_cluster_file;

const PREFIX: &str = "203.0.113.0/24";

fn start_router(cluster: &TestCluster, index: u8, routes: &Routes) -> Bird {
    let router = Bird::start_with_gateway_as(cluster, index, 65000);
    router.announce_routes(routes);
    router
}

fn start_gateway(cluster: &TestCluster, index: u8, options: &str) -> Gateway {
    let operator = create_operator_option(cluster, index.into());
    Gateway::start(
        cluster,
        index,
        65000,
        &format!("--import {operator} {options}"),
    )
}

/// `expected` has `[prefix, origin, first next hop]` of every candidate.
#[track_caller]
fn wait_for_candidates(cluster: &TestCluster, expected: Value) {
    wait_until(&expected.to_string(), || {
        let export = cluster.retry_json("route export --fresh");
        let routes = export["routes"].as_array().unwrap().iter();
        let rows = routes.map(|row| json!([row["prefix"], row["origin"], row["next_hops"][0]]));
        (Value::from_iter(rows) == expected).then_some(())
    });
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn fail_over_from_dead_site_and_reconcile_on_return() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network_with("--origins 2");
    let withdrawn = "198.51.100.0/24";
    let primary_routes = build_routes(&[(PREFIX, "10.0.0.51", 0), (withdrawn, "10.0.0.51", 0)]);
    let primary = start_router(&cluster, 1, &primary_routes);
    let backup = start_router(&cluster, 2, &build_routes(&[(PREFIX, "10.0.0.52", 0)]));
    let gateway = start_gateway(&cluster, 1, "--origin origin-1");
    let backup_gateway = start_gateway(&cluster, 2, "--origin origin-2 --export");
    wait_for_next_hops(&cluster, PREFIX, "10.0.0.51,10.0.0.52");
    backup.wait_for_routes(&primary_routes);
    backup_gateway.wait_for_metric("certified_updates_total", 1);

    drop(gateway);
    wait_for_next_hops(&cluster, PREFIX, "10.0.0.52,10.0.0.51");
    // The gateway exports no route of its own origin. A stale route stays, as the last resort.
    backup.wait_for_routes(&build_routes(&[(withdrawn, "10.0.0.51", 0)]));

    // The table is the only record that a gateway needs.
    std::fs::remove_dir_all(cluster.get_path("net/clients/0")).ok();
    primary.announce_routes(&build_routes(&[(PREFIX, "10.0.0.53", 0)]));
    let _gateway = start_gateway(&cluster, 1, "--origin origin-1");
    wait_for_next_hops(&cluster, PREFIX, "10.0.0.53,10.0.0.52");
    let expected = json!([
        [PREFIX, "origin-1", "10.0.0.53"],
        [PREFIX, "origin-2", "10.0.0.52"]
    ]);
    wait_for_candidates(&cluster, expected.clone());

    for prefix in [PREFIX, withdrawn] {
        cluster.retry_json(&format!(
            "route add {prefix} --next-hop 10.0.0.66 --origin origin-1"
        ));
    }
    wait_for_candidates(&cluster, expected);

    // A gateway without its router does not renew, though the grace period keeps the routes.
    drop(primary);
    wait_for_next_hops(&cluster, PREFIX, "10.0.0.52,10.0.0.53");
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn keep_prefix_in_every_view_when_one_of_two_sites_withdraws_it() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network_with("--origins 2");
    let routers = [(1, "10.0.0.51"), (2, "10.0.0.52")].map(|(index, next_hop)| {
        start_router(&cluster, index, &build_routes(&[(PREFIX, next_hop, 0)]))
    });
    let _gateways =
        [1, 2].map(|index| start_gateway(&cluster, index, &format!("--origin origin-{index}")));
    wait_for_next_hops(&cluster, PREFIX, "10.0.0.51,10.0.0.52");
    let mut command = cluster.build_command("route watch --json");
    let watch = super::network::LoggedProcess::start(&mut command, cluster.get_path("watch.log"));
    watch.wait_for_log("watching", 1);

    routers[0].announce_routes(&build_routes(&[]));
    watch.wait_for_log("\"next_hops\":[\"10.0.0.52\"]", 1);
    assert!(!cluster.read_file("watch.log").contains("\"next_hops\":[]"));
}

/// Two daemons with equal routes stand for the two sessions of one router.
#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn withdraw_route_of_killed_gateway_through_second_gateway_of_its_origin() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network_with("--origins 1");
    let routes = build_routes(&[(PREFIX, "10.0.0.51", 0)]);
    let routers = [1, 2].map(|index| start_router(&cluster, index, &routes));
    let writer = start_gateway(&cluster, 1, "--origin origin-1");
    wait_for_next_hops(&cluster, PREFIX, "10.0.0.51");
    let second = start_gateway(&cluster, 2, "--origin origin-1");
    second.wait_for_metric("received_routes", 1);

    drop(writer);
    for router in &routers {
        router.announce_routes(&build_routes(&[]));
    }
    wait_for_next_hops(&cluster, PREFIX, "");
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn move_imported_routes_from_default_to_origin_without_gap() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network_with("--origins 1");
    let _router = start_router(&cluster, 1, &build_routes(&[(PREFIX, "10.0.0.51", 0)]));
    let gateway = start_gateway(&cluster, 1, "");
    wait_for_next_hops(&cluster, PREFIX, "10.0.0.51");
    cluster.retry_json("route add 10.9.0.0/16 --next-hop 10.0.0.66");
    drop(gateway);
    let mut command = cluster.build_command("route watch --json");
    let watch = super::network::LoggedProcess::start(&mut command, cluster.get_path("watch.log"));
    watch.wait_for_log("watching", 1);

    let _gateway = start_gateway(&cluster, 1, "--origin origin-1");
    let expected = json!([
        ["10.9.0.0/16", "default", "10.0.0.66"],
        [PREFIX, "origin-1", "10.0.0.51"]
    ]);
    wait_for_candidates(&cluster, expected);
    watch.wait_for_log("origin-1", 1);
    assert!(!cluster.read_file("watch.log").contains("\"next_hops\":[]"));
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn refuse_unknown_or_forbidden_origin() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network_with("--origins 1");
    change_cluster_file(&cluster, |plan| plan.origins[0].operators = vec![1]);
    let command =
        "bgp --router-id 10.0.1.1 --local-as 65000 --peer 10.0.0.100 --peer-as 65000 --import";
    cluster.run_text(&format!("{command} --origin origin-9"), 2);
    cluster.run_text(&format!("{command} --origin origin-1"), 6);
}
