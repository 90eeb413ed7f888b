//! Exported routes that cover a node.

use std::process::Command;

use super::network::{Bird, Gateway, LoggedProcess, build_routes, start_network};
use crate::namespace::{enter_namespace, enter_namespace_or_panic, run_ip};
use crate::support::{TestCluster, wait_until};

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn announce_no_route_that_outranks_path_to_node() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    // For this client, node 3 is behind the router, and node 2 is in a connected subnet.
    run_ip("route add default via 10.0.0.1");
    run_ip("address add fd00::100/64 dev b0 nodad");
    let mut config = cluster.create_client("gateway");
    let addresses = config.node_addresses.as_mut().unwrap();
    addresses[2] = "[fd00::9]:1".parse().unwrap();
    addresses[3] = "198.51.100.1:1".parse().unwrap();
    cluster.write_file("gateway.toml", toml::to_string(&config).unwrap());
    let mut expected = build_routes(&[("fd00::/48", "fd00::51", 0)]);
    let covering = build_routes(&[
        ("0.0.0.0/0", "10.0.0.51", 0),
        ("198.51.0.0/16", "10.0.0.52", 0),
        ("fd00::8/127", "fd00::52", 0),
    ]);
    for (prefix, (next_hop, _)) in expected.iter().chain(&covering) {
        cluster.retry_json(&format!("route add {prefix} --next-hop {next_hop}"));
    }
    cluster.retry_json("route add 198.51.100.0/30 --discard");

    let router = Bird::start_with_gateway_as(&cluster, 1, 65000);
    let gateway = Gateway::start(&cluster, 1, 65000, "--export --config gateway.toml");
    expected.extend(build_routes(&[("fd00::8/128", "fd00::52", 0)]));
    router.wait_for_routes(&expected);
    gateway.wait_for_metric("withheld_routes", 3);

    run_ip("address add 198.51.100.100/24 dev b0");
    expected.extend(build_routes(&[
        ("0.0.0.0/0", "10.0.0.51", 0),
        ("198.51.0.0/16", "10.0.0.52", 0),
        ("198.51.100.0/32", "192.0.2.1", 0),
        ("198.51.100.2/31", "192.0.2.1", 0),
    ]));
    router.wait_for_routes(&expected);
    router.wait_for_output("show route all 198.51.100.2/31", "(65535,65282)");

    drop(gateway);
    run_ip("address delete 198.51.100.100/24 dev b0");
    let options =
        "--export --config gateway.toml --node-route 198.51.100.0/24 --local-preference 70";
    let gateway = Gateway::start(&cluster, 1, 65000, options);
    router.wait_for_output("show route all 198.51.100.2/31", "local_pref: 70");
    assert_eq!(gateway.get_metric("withheld_routes"), Some(0));
    cluster.retry_json("route withdraw 198.51.100.0/30");
    expected.retain(|prefix, _| !prefix.starts_with("198.51.100."));
    router.wait_for_routes(&expected);
}

/// Writes `gateway.toml`, in which node 3 has the address 198.51.100.1.
fn create_client_with_remote_node(cluster: &TestCluster) {
    let mut config = cluster.create_client("gateway");
    config.node_addresses.as_mut().unwrap()[3] = "198.51.100.1:1".parse().unwrap();
    cluster.write_file("gateway.toml", toml::to_string(&config).unwrap());
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn announce_no_route_that_outranks_path_to_tunnel_endpoint() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    run_ip("route add default via 10.0.0.1");
    run_ip("link add overlay up type vxlan id 7 remote 203.0.113.9 dstport 4789");
    run_ip("address add 198.51.100.100/24 dev overlay");
    create_client_with_remote_node(&cluster);
    for prefix in ["203.0.113.0/24", "192.0.2.0/24"] {
        cluster.retry_json(&format!("route add {prefix} --next-hop 10.0.0.51"));
    }
    let router = Bird::start_with_gateway_as(&cluster, 1, 65000);
    let gateway = Gateway::start(&cluster, 1, 65000, "--export --config gateway.toml");
    router.wait_for_output("show route", "192.0.2.0/24");
    assert_eq!(gateway.get_metric("withheld_routes"), Some(1));
    router.wait_for_routes(&build_routes(&[("192.0.2.0/24", "10.0.0.51", 0)]));
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
#[should_panic(expected = "the export covers the recursive next hop")]
fn announce_no_route_that_outranks_path_to_recursive_next_hop() {
    enter_namespace_or_panic("the export covers the recursive next hop");
    let cluster = start_network();
    create_client_with_remote_node(&cluster);
    cluster.write_file(
        "router.conf",
        "log stderr all; router id 10.0.0.1; protocol device {} protocol direct { ipv4; }
         protocol kernel { ipv4 { export where source != RTS_DEVICE; }; }
         protocol static { ipv4; route 172.20.0.0/22 via 10.0.0.7; route 198.51.0.0/16 recursive 172.20.0.5; }
         protocol bgp {
           local 10.0.0.1 as 65000; neighbor 10.0.0.100 as 65000; multihop; passive;
           ipv4 { import all; export none; };
         }",
    );
    run_ip("address add 10.0.0.1/32 dev lo");
    let mut command = Command::new("bird");
    (command.args(["-f", "-c", "router.conf", "-s", "router.ctl"]))
        .current_dir(cluster.get_path(""));
    let _router = LoggedProcess::start(&mut command, cluster.get_path("router.log"));
    let has_route = |prefix| !run_ip(&format!("route show {prefix} via 10.0.0.7")).is_empty();
    wait_until("the node's route", || {
        has_route("198.51.0.0/16").then_some(())
    });
    let options = "--export --config gateway.toml --source-address 10.0.0.100";
    let gateway = Gateway::start(&cluster, 1, 65000, options);
    gateway.wait_for_metric("session_established", 1);
    let [covering, marker] = ["172.20.0.0/24", "192.0.2.0/24"];
    for prefix in [covering, marker] {
        cluster.retry_json(&format!("route add {prefix} --next-hop 10.0.0.7"));
    }
    wait_until("the marker", || has_route(marker).then_some(()));
    assert!(
        !has_route(covering),
        "the export covers the recursive next hop"
    );
}
