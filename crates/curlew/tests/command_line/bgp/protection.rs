//! Exported routes that cover a node.

use std::process::Command;

use super::network::{Bird, Gateway, LoggedProcess, build_routes, start_network};
use crate::namespace::{enter_namespace, enter_namespace_or_panic, run_ip, try_ip};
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

/// Starts BIRD on the gateway's host. It writes its `static_routes` and the exports to the kernel.
fn start_local_router(cluster: &TestCluster, static_routes: &str) -> LoggedProcess {
    create_client_with_remote_node(cluster);
    let config = format!(
        "log stderr all; router id 10.0.0.1; protocol device {{}} protocol direct {{ ipv4; }}
         protocol kernel {{ ipv4 {{ export where source != RTS_DEVICE; }}; }}
         protocol static {{ ipv4; route 192.0.2.1/32 blackhole; {static_routes} }}
         protocol bgp {{
           local 10.0.0.1 as 65000; neighbor 10.0.0.100 as 65000; multihop; passive;
           ipv4 {{ import all; export none; }};
         }}"
    );
    cluster.write_file("router.conf", config);
    run_ip("address add 10.0.0.1/32 dev lo");
    let mut command = Command::new("bird");
    command.args(["-f", "-c", "router.conf", "-s", "router.ctl"]);
    let router = LoggedProcess::start(
        command.current_dir(cluster.get_path("")),
        cluster.get_path("router.log"),
    );
    wait_for_kernel_route("192.0.2.1/32", true);
    router
}

fn start_local_gateway(cluster: &TestCluster) -> Gateway {
    let options = "--export --config gateway.toml --source-address 10.0.0.100";
    let gateway = Gateway::start(cluster, 1, 65000, options);
    gateway.wait_for_metric("session_established", 1);
    gateway
}

fn has_kernel_route(prefix: &str) -> bool {
    !run_ip(&format!("route show {prefix}")).is_empty()
}

#[track_caller]
fn wait_for_kernel_route(prefix: &str, expected: bool) {
    wait_until(&format!("has_kernel_route({prefix}) is {expected}"), || {
        (has_kernel_route(prefix) == expected).then_some(())
    });
}

/// Returns once the kernel has every earlier export.
fn export_marker(cluster: &TestCluster, prefix: &str) {
    cluster.retry_json(&format!("route add {prefix} --next-hop 10.0.0.7"));
    wait_for_kernel_route(prefix, true);
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn split_discard_route_that_hides_remaining_route_to_node() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    run_ip("route add 198.51.100.0/24 via 10.0.0.7");
    run_ip("route add default via 10.0.0.8");
    let _router = start_local_router(&cluster, "");
    let _gateway = start_local_gateway(&cluster);
    cluster.retry_json("route add 198.51.0.0/16 --discard");
    wait_for_kernel_route("198.51.0.0/16", true);
    run_ip("route delete 198.51.100.0/24");
    wait_for_kernel_route("198.51.128.0/17", true);
    wait_for_kernel_route("198.51.0.0/16", false);
    assert_eq!(run_ip("route get 198.51.100.1")[0]["gateway"], "10.0.0.8");
    run_ip("route add 198.51.100.0/24 via 10.0.0.7");
    wait_for_kernel_route("198.51.0.0/16", true);
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn split_unresolved_export_that_hides_remaining_route_to_node() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    // A port gives the default route's link a carrier.
    run_ip("link add p0 up master b0 type veth peer name p1");
    run_ip("link set p1 up");
    run_ip("link add v0 up type veth peer name v1");
    run_ip("link set v1 up");
    run_ip("address add 172.31.0.2/30 dev v0");
    run_ip("route add 198.51.100.0/24 via 172.31.0.1");
    run_ip("route add default via 10.0.0.8");
    // BIRD does not learn this route to the export's next hop.
    run_ip("route add 172.31.0.0/16 via 10.0.0.8");
    let _router = start_local_router(&cluster, "");
    let _gateway = start_local_gateway(&cluster);
    cluster.retry_json("route add 198.51.0.0/16 --next-hop 172.31.0.1");
    wait_for_kernel_route("198.51.0.0/16", true);
    let wait_for_node_gateway = |expected: &str| {
        wait_until(&format!("the node's gateway is {expected}"), || {
            (try_ip("route get 198.51.100.1").ok()?[0]["gateway"] == expected).then_some(())
        })
    };
    let fail_uplink = || {
        run_ip("route delete 198.51.100.0/24");
        run_ip("address delete 172.31.0.2/30 dev v0");
    };
    fail_uplink();
    wait_for_kernel_route("198.51.128.0/17", true);
    wait_for_node_gateway("10.0.0.8");

    // Without a remaining route, the export becomes the path once its next hop resolves again.
    run_ip("address add 172.31.0.2/30 dev v0");
    run_ip("route add 198.51.100.0/24 via 172.31.0.1");
    wait_for_kernel_route("198.51.0.0/16", true);
    run_ip("route delete default");
    fail_uplink();
    wait_for_kernel_route("198.51.0.0/16 type unreachable", true);
    run_ip("address add 172.31.0.2/30 dev v0");
    wait_for_node_gateway("172.31.0.1");
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
#[should_panic(expected = "the export stays split")]
fn announce_whole_export_again_after_link_flap() {
    enter_namespace_or_panic("the export stays split");
    let cluster = start_network();
    run_ip("link add p0 up master b0 type veth peer name p1");
    run_ip("link set p1 up");
    run_ip("link add v0 up type veth peer name v1");
    run_ip("link set v1 up");
    run_ip("address add 172.31.0.2/30 dev v0");
    run_ip("route add 198.51.100.0/24 via 172.31.0.1");
    run_ip("route add default via 10.0.0.8");
    let _router = start_local_router(&cluster, "");
    let _gateway = start_local_gateway(&cluster);
    cluster.retry_json("route add 198.51.0.0/16 --next-hop 172.31.0.1");
    wait_for_kernel_route("198.51.0.0/16", true);
    run_ip("route delete 198.51.100.0/24");
    run_ip("address delete 172.31.0.2/30 dev v0");
    wait_for_kernel_route("198.51.128.0/17", true);

    run_ip("address add 172.31.0.2/30 dev v0");
    wait_for_kernel_route("198.51.128.0/17 type unreachable", false);
    export_marker(&cluster, "203.0.113.0/24");
    assert!(has_kernel_route("198.51.0.0/16"), "the export stays split");
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn keep_unresolved_export_that_hides_no_route_to_node() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    run_ip("route add 198.51.100.0/24 via 10.0.0.7");
    let _router = start_local_router(&cluster, "");
    let gateway = start_local_gateway(&cluster);
    cluster.retry_json("route add 198.51.0.0/16 --next-hop 172.31.0.1");
    // The withdrawal of this route shows that the gateway has seen the loss of the node's route.
    cluster.retry_json("route add 198.0.0.0/8 --discard");
    wait_for_kernel_route("198.51.0.0/16 type unreachable", true);
    wait_for_kernel_route("198.0.0.0/8", true);
    run_ip("route delete 198.51.100.0/24");
    wait_for_kernel_route("198.0.0.0/8", false);
    export_marker(&cluster, "203.0.113.0/24");
    assert!(has_kernel_route("198.51.0.0/16"));
    assert_eq!(gateway.get_metric("withheld_routes"), Some(1));
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
#[should_panic(expected = "the export displaces the router's default route")]
fn keep_own_default_route_after_loss_of_route_to_node() {
    enter_namespace_or_panic("the export displaces the router's default route");
    let cluster = start_network();
    run_ip("route add 198.51.100.0/24 via 10.0.0.7");
    run_ip("route add default via 10.0.0.8 metric 100");
    let _router = start_local_router(&cluster, "");
    let _gateway = start_local_gateway(&cluster);
    cluster.retry_json("route add 0.0.0.0/0 --next-hop 10.0.0.9");
    // The split of this route shows that the gateway has seen the loss of the node's route.
    cluster.retry_json("route add 198.51.0.0/16 --discard");
    wait_for_kernel_route("198.51.0.0/16", true);
    run_ip("route delete 198.51.100.0/24");
    wait_for_kernel_route("198.51.128.0/17", true);
    export_marker(&cluster, "203.0.113.0/24");
    assert_eq!(
        run_ip("route get 198.51.100.1")[0]["gateway"],
        "10.0.0.8",
        "the export displaces the router's default route"
    );
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn protect_next_hop_of_absent_route_after_restart() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    run_ip("route add 198.51.100.0/24 via 10.0.0.200");
    let _router = start_local_router(&cluster, "");
    let gateway = start_local_gateway(&cluster);
    cluster.retry_json("route add 10.0.0.192/26 --discard");
    export_marker(&cluster, "0.0.0.0/0");
    wait_for_kernel_route("10.0.0.224/27", true);
    run_ip("route delete 198.51.100.0/24");
    drop(gateway);
    let _gateway = start_local_gateway(&cluster);
    export_marker(&cluster, "203.0.113.0/24");
    assert!(!has_kernel_route("10.0.0.192/26"));
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn protect_former_next_hop_of_route_to_node() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    run_ip("route add 198.51.100.0/24 via 10.0.0.200");
    let _router = start_local_router(&cluster, "");
    let _gateway = start_local_gateway(&cluster);
    for prefix in ["10.0.0.128/26", "10.0.0.192/26"] {
        cluster.retry_json(&format!("route add {prefix} --discard"));
    }
    wait_for_kernel_route("10.0.0.128/26", true);
    wait_for_kernel_route("10.0.0.224/27", true);
    // A daemon does this while it resolves the next hop through another link.
    run_ip("route replace 198.51.100.0/24 via 10.0.0.130");
    wait_for_kernel_route("10.0.0.128/26", false);
    export_marker(&cluster, "203.0.113.0/24");
    assert!(!has_kernel_route("10.0.0.192/26"));
}

/// Removes the link of the next hop to the nodes, which an exported discard route covers.
fn count_withheld_routes_after_loss_of_next_hop(has_other_route: bool) -> Option<u64> {
    let cluster = start_network();
    run_ip("address add 172.31.0.2/30 dev b0");
    run_ip("route add 198.51.100.0/24 via 172.31.0.1");
    let _router = start_local_router(&cluster, "");
    let gateway = start_local_gateway(&cluster);
    cluster.retry_json("route add 172.16.0.0/12 --discard");
    wait_for_kernel_route("172.16.0.0/12", true);
    run_ip(if has_other_route {
        "route replace 198.51.100.0/24 via 10.0.0.7"
    } else {
        "route delete 198.51.100.0/24"
    });
    run_ip("address delete 172.31.0.2/30 dev b0");
    // A new session looks up the routes first.
    drop(gateway);
    let gateway = start_local_gateway(&cluster);
    export_marker(&cluster, "203.0.113.0/24");
    gateway.get_metric("withheld_routes")
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn keep_discard_route_that_covers_former_next_hop_without_route() {
    if enter_namespace() {
        assert_eq!(count_withheld_routes_after_loss_of_next_hop(true), Some(0));
    }
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn withhold_discard_route_that_covers_absent_next_hop_of_node() {
    if enter_namespace() {
        assert_eq!(count_withheld_routes_after_loss_of_next_hop(false), Some(1));
    }
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn protect_tunnel_endpoint_while_route_to_node_is_absent() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    run_ip("route add default via 10.0.0.7");
    run_ip("link add overlay up type vxlan id 7 remote 172.20.0.9 dstport 4789");
    run_ip("address add 172.31.0.2/30 dev overlay");
    run_ip("route add 198.51.100.0/24 via 172.31.0.1");
    let _router = start_local_router(&cluster, "");
    let gateway = start_local_gateway(&cluster);
    cluster.retry_json("route add 172.20.0.0/24 --discard");
    wait_for_kernel_route("172.20.0.128/25", true);
    run_ip("route delete 198.51.100.0/24");
    drop(gateway);
    let _gateway = start_local_gateway(&cluster);
    export_marker(&cluster, "203.0.113.0/24");
    assert!(!has_kernel_route("172.20.0.0/24"));
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn protect_endpoints_below_macvlan_and_of_encapsulating_routes() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    std::fs::write("/proc/sys/net/ipv4/nexthop_compat_mode", "0").unwrap();
    // The node is behind a chain of tunnels, whose endpoints are 172.20.1.9 to 172.20.5.9.
    for arguments in [
        "route add default via 10.0.0.7",
        "link add overlay up type vxlan external dstport 4789",
        "link add lower up type vxlan id 7 remote 172.20.5.9 dstport 4790",
        "link add unused up type vxlan id 8 remote 172.20.6.9 dstport 4790",
        "link add upper up link lower type macvlan",
        "nexthop add id 7 encap ip id 7 dst 172.20.2.9 dev overlay",
        "route add 198.51.100.0/24 encap ip id 7 dst 172.20.1.9 dev overlay",
        "route add 172.20.1.8/30 nhid 7",
        "route add 172.20.2.8/30 nexthop encap ip id 7 dst 172.20.3.9 dev overlay \
         nexthop encap ip id 7 dst 172.20.4.9 dev overlay",
        "route add 172.20.4.8/30 dev upper",
    ] {
        run_ip(arguments);
    }
    let _router = start_local_router(&cluster, "");
    let gateway = start_local_gateway(&cluster);
    let prefixes = [1, 2, 3, 4, 5, 6].map(|subnet| format!("172.20.{subnet}.8/31"));
    for prefix in &prefixes {
        cluster.retry_json(&format!("route add {prefix} --discard"));
    }
    let check_exports = |marker| {
        export_marker(&cluster, marker);
        wait_for_kernel_route(&prefixes[5], true);
        let found = prefixes.each_ref().map(|prefix| has_kernel_route(prefix));
        assert_eq!(found, [false, false, false, false, false, true]);
    };
    check_exports("203.0.113.0/25");

    run_ip("route delete 198.51.100.0/24");
    drop(gateway);
    let _gateway = start_local_gateway(&cluster);
    check_exports("203.0.113.128/25");
    run_ip("link delete overlay");
    wait_for_kernel_route(&prefixes[0], true);
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn protect_next_hops_of_nexthop_group_without_compatibility_mode() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    std::fs::write("/proc/sys/net/ipv4/nexthop_compat_mode", "0").unwrap();
    for arguments in [
        "link add v0 up type veth peer name v1",
        "link set v1 up",
        "address add 10.0.2.100/24 dev v0",
        "nexthop add id 7 via 10.0.2.7 dev v0",
        "nexthop add id 8 via 10.0.2.200 dev v0",
        "nexthop add id 9 group 7/8",
        "route add 198.51.100.0/24 nhid 9",
    ] {
        run_ip(arguments);
    }
    let _router = start_local_router(&cluster, "");
    let _gateway = start_local_gateway(&cluster);
    let prefixes = ["10.0.2.0/26", "10.0.2.128/26", "10.0.2.192/26"];
    for prefix in prefixes {
        cluster.retry_json(&format!("route add {prefix} --discard"));
    }
    export_marker(&cluster, "203.0.113.0/24");
    wait_for_kernel_route(prefixes[1], true);
    assert_eq!(prefixes.map(has_kernel_route), [false, true, false]);
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn announce_no_route_through_any_address_of_local_router() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let _router = start_local_router(&cluster, "");
    let gateway = start_local_gateway(&cluster);
    run_ip("address add 10.0.0.9/32 dev lo");
    cluster.retry_json("route add 172.16.0.0/24 --next-hop 10.0.0.9");
    export_marker(&cluster, "203.0.113.0/24");
    gateway.wait_for_metric("exported_routes", 1);
    run_ip("address delete 10.0.0.9/32 dev lo");
    gateway.wait_for_metric("exported_routes", 2);
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
#[should_panic(expected = "the export's next hop is the router")]
fn announce_no_route_through_other_address_of_remote_router() {
    enter_namespace_or_panic("the export's next hop is the router");
    let cluster = start_network();
    run_ip("address add fd00::100/64 dev b0 nodad");
    let router = Bird::start_with_gateway_as(&cluster, 1, 65000);
    let _gateway = Gateway::start(&cluster, 1, 65000, "--export");
    cluster.retry_json("route add 2001:db8:1::/48 --next-hop fd00::1");
    cluster.retry_json("route add 2001:db8:2::/48 --next-hop fd00::7");
    router.wait_for_output("show route", "2001:db8:2::/48");
    assert!(
        !router.get_learned_routes().contains_key("2001:db8:1::/48"),
        "the export's next hop is the router"
    );
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
#[should_panic(expected = "the export covers the recursive next hop")]
fn announce_no_route_that_outranks_path_to_recursive_next_hop() {
    enter_namespace_or_panic("the export covers the recursive next hop");
    let cluster = start_network();
    let routes = "route 172.20.0.0/22 via 10.0.0.7; route 198.51.0.0/16 recursive 172.20.0.5;";
    let _router = start_local_router(&cluster, routes);
    wait_until("the node's route", || try_ip("route get 198.51.100.1").ok());
    let _gateway = start_local_gateway(&cluster);
    cluster.retry_json("route add 172.20.0.0/24 --next-hop 10.0.0.7");
    export_marker(&cluster, "203.0.113.0/24");
    assert!(
        !has_kernel_route("172.20.0.0/24"),
        "the export covers the recursive next hop"
    );
}
