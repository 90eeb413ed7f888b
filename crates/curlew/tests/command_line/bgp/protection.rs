//! Exported routes that cover a node.

use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::{io, thread};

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
    let options = "--export --config gateway.toml --control-prefix 10.0.0.1/32";
    let gateway = Gateway::start(&cluster, 1, 65000, options);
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
    let options = format!("{options} --node-route 198.51.100.0/24 --local-preference 70");
    let gateway = Gateway::start(&cluster, 1, 65000, &options);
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
    let options = "--export --config gateway.toml --control-prefix 203.0.113.9/32";
    let gateway = Gateway::start(&cluster, 1, 65000, options);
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

fn start_local_gateway(cluster: &TestCluster, options: &str) -> Gateway {
    let options = format!("--export --config gateway.toml --source-address 10.0.0.100 {options}");
    let gateway = Gateway::start(cluster, 1, 65000, &options);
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
fn announce_no_route_through_any_address_of_local_router() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let _router = start_local_router(&cluster, "");
    let gateway = start_local_gateway(&cluster, "--control-prefix 10.0.0.200/32");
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
fn refuse_export_without_control_prefix_beside_remote_node() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    create_client_with_remote_node(&cluster);
    let arguments = "bgp --router-id 10.0.1.1 --local-as 65000 --peer 10.0.0.1 --peer-as 65000 --export --config gateway.toml";
    let output = cluster.run_command(arguments);
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2), "{message}");
    for expected in ["--control-prefix", "198.51.100.1", "--node-route"] {
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn keep_own_default_route_after_loss_of_route_to_node() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    run_ip("route add 198.51.100.0/24 via 10.0.0.7");
    run_ip("route add default via 10.0.0.8 metric 100");
    let _router = start_local_router(&cluster, "");
    let gateway = start_local_gateway(&cluster, "--control-prefix 10.0.0.7/32,10.0.0.8/32");
    cluster.retry_json("route add 0.0.0.0/0 --next-hop 10.0.0.9");
    cluster.retry_json("route add 198.51.0.0/16 --discard");
    export_marker(&cluster, "203.0.113.0/24");
    assert_eq!(gateway.get_metric("withheld_routes"), Some(2));
    run_ip("route delete 198.51.100.0/24");
    assert_eq!(run_ip("route get 198.51.100.1")[0]["gateway"], "10.0.0.8");
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn keep_path_to_node_and_exports_through_link_flap() {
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
    let _router = start_local_router(&cluster, "");
    let options = "--control-prefix 172.31.0.1/32,10.0.0.8/32 --node-route 0.0.0.0/0";
    let gateway = start_local_gateway(&cluster, options);
    cluster.retry_json("route add 198.51.0.0/16 --next-hop 172.31.0.1");
    cluster.retry_json("route add 172.16.0.0/12 --discard");
    wait_for_kernel_route("198.51.128.0/17", true);
    wait_for_kernel_route("172.16.0.0/12", true);

    run_ip("route delete 198.51.100.0/24");
    run_ip("address delete 172.31.0.2/30 dev v0");
    assert_eq!(run_ip("route get 198.51.100.1")[0]["gateway"], "10.0.0.8");
    // Without its subnet, the next hop has only the default route.
    wait_for_kernel_route("172.16.0.0/12", false);
    assert_eq!(run_ip("route get 172.31.0.1")[0]["gateway"], "10.0.0.8");

    run_ip("address add 172.31.0.2/30 dev v0");
    wait_for_kernel_route("172.16.0.0/12", true);
    wait_until("the export resolves", || {
        (try_ip("route get 198.51.100.2").ok()?[0]["gateway"] == "172.31.0.1").then_some(())
    });
    assert_eq!(run_ip("route get 198.51.100.1")[0]["gateway"], "10.0.0.8");
    assert_eq!(gateway.get_metric("withheld_routes"), Some(0));
}

/// Forwards the TCP connections at `listen_address` to `target` until the process ends.
fn start_proxy(listen_address: SocketAddr, target: SocketAddr) {
    let listener = TcpListener::bind(listen_address).unwrap();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target) else {
                continue;
            };
            for pair in [[&client, &server], [&server, &client]] {
                let [mut reader, mut writer] = pair.map(|stream| stream.try_clone().unwrap());
                thread::spawn(move || {
                    io::copy(&mut reader, &mut writer).ok();
                    writer.shutdown(Shutdown::Both).ok();
                });
            }
        }
    });
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn reach_nodes_by_certified_path_after_link_flap_deletes_own_route() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    // The router and its gateway share another host, which reaches 198.51.100.1 only through this one.
    run_ip("address add 198.51.100.1/32 dev lo");
    let mut config = cluster.create_client("gateway");
    for address in config.node_addresses.as_mut().unwrap() {
        let target = *address;
        address.set_ip([198, 51, 100, 1].into());
        start_proxy(*address, target);
    }
    cluster.write_file("gateway.toml", toml::to_string(&config).unwrap());
    let protocols = "protocol kernel { scan time 1; ipv4 { export where source != RTS_DEVICE; }; }
        protocol bgp {
          local 10.0.0.1 as 65000; neighbor 10.0.0.2 as 65000; multihop; passive;
          ipv4 { import all; export none; };
        }";
    let router = Bird::start(&cluster, 1, protocols).host;
    router.run_in_namespace(
        "ip address add 10.0.0.2/32 dev lo; ip route add 198.51.100.0/24 via 10.0.0.100",
    );
    cluster.retry_json("route add 198.51.0.0/16 --next-hop 10.0.0.100");
    let command = cluster.build_command(
        "bgp --router-id 10.0.1.1 --local-as 65000 --peer 10.0.0.1 --peer-as 65000 --export \
         --config gateway.toml --source-address 10.0.0.2 --control-prefix 10.0.0.100/32 --node-route 0.0.0.0/0",
    );
    let _gateway = router.start_in_namespace(&command, cluster.get_path("gateway.log"));
    let wait_for_route = |prefix: &str, expected: &str| {
        wait_until(&format!("{prefix} has {expected}"), || {
            let route = router.run_in_namespace(&format!("ip route show {prefix}"));
            route.contains(expected).then_some(())
        })
    };
    wait_for_route("198.51.128.0/17", "via 10.0.0.100");

    // No host has the address of the default route's gateway.
    router.run_in_namespace(
        "ip link set v0 down; ip link set v0 up; ip route add default via 10.0.0.8",
    );
    let route = router.run_in_namespace("ip route get 198.51.100.1");
    assert!(route.contains("via 10.0.0.8"), "{route}");
    cluster.retry_json("route add 203.0.113.0/24 --next-hop 10.0.0.7");
    wait_for_route("203.0.113.0/24", "via 10.0.0.7");

    // A wrong route does not take that path away, so its correction arrives.
    cluster.retry_json("route add 198.51.0.0/16 --discard");
    cluster.retry_json("route add 203.0.113.0/24 --next-hop 10.0.0.9");
    wait_for_route("203.0.113.0/24", "via 10.0.0.9");
    cluster.retry_json("route add 198.51.0.0/16 --next-hop 10.0.0.6");
    wait_for_route("198.51.128.0/17", "via 10.0.0.6");
    wait_for_route("198.51.100.1/32", "via 10.0.0.100");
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
    let options = "--control-prefix 10.0.0.200/32 --node-route 198.51.100.0/24";
    let gateway = start_local_gateway(&cluster, options);
    cluster.retry_json("route add 10.0.0.192/26 --discard");
    export_marker(&cluster, "0.0.0.0/0");
    wait_for_kernel_route("10.0.0.224/27", true);
    run_ip("route delete 198.51.100.0/24");
    drop(gateway);
    let _gateway = start_local_gateway(&cluster, options);
    export_marker(&cluster, "203.0.113.0/24");
    assert!(!has_kernel_route("10.0.0.192/26"));
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn announce_no_route_that_outranks_path_to_recursive_next_hop() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let routes = "route 172.20.0.0/22 via 10.0.0.7; route 198.51.0.0/16 recursive 172.20.0.5;";
    let _router = start_local_router(&cluster, routes);
    wait_until("the node's route", || try_ip("route get 198.51.100.1").ok());
    let gateway = start_local_gateway(&cluster, "--control-prefix 172.20.0.4/30,10.0.0.7/32");
    for prefix in ["172.20.0.0/24", "172.20.0.5/32"] {
        cluster.retry_json(&format!("route add {prefix} --next-hop 10.0.0.7"));
    }
    export_marker(&cluster, "203.0.113.0/24");
    assert!(!has_kernel_route("172.20.0.0/24") && !has_kernel_route("172.20.0.5/32"));
    assert_eq!(gateway.get_metric("withheld_routes"), Some(2));
    cluster.retry_json("route withdraw 172.20.0.5/32");
    gateway.wait_for_metric("withheld_routes", 1);
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn keep_remaining_route_to_node_beside_discard_unresolved_and_host_routes() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    run_ip("route add 198.51.100.0/24 via 10.0.0.7");
    run_ip("route add default via 10.0.0.8");
    let _router = start_local_router(&cluster, "");
    let options = "--control-prefix 10.0.0.7/32,10.0.0.8/32 --node-route 0.0.0.0/0";
    let gateway = start_local_gateway(&cluster, options);
    for arguments in [
        "198.51.0.0/16 --discard",
        "198.51.96.0/20 --next-hop 172.31.0.1",
        "198.51.100.1/32 --next-hop 10.0.0.9",
    ] {
        cluster.retry_json(&format!("route add {arguments}"));
    }
    export_marker(&cluster, "203.0.113.0/24");
    wait_for_kernel_route("198.51.128.0/17 type blackhole", true);
    wait_for_kernel_route("198.51.104.0/21 type unreachable", true);
    assert_eq!(gateway.get_metric("withheld_routes"), Some(1));
    assert_eq!(run_ip("route get 198.51.100.1")[0]["gateway"], "10.0.0.7");
    // The path needs no reaction of the gateway.
    run_ip("route delete 198.51.100.0/24");
    assert_eq!(run_ip("route get 198.51.100.1")[0]["gateway"], "10.0.0.8");
    assert!(try_ip("route get 198.51.1.1").is_err());
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn announce_only_fragments_around_ipv6_control_prefix() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    run_ip("route add default via 10.0.0.1");
    run_ip("address add fd00::100/64 dev b0 nodad");
    create_client_with_remote_node(&cluster);
    for prefix in [
        "fd00::/124",
        "fd00::4/126",
        "fd00::5/128",
        "2001:db8::/32",
        "2001:db9::/32",
    ] {
        cluster.retry_json(&format!("route add {prefix} --next-hop fd00::51"));
    }
    let router = Bird::start_with_gateway_as(&cluster, 1, 65000);
    let options = "--export --config gateway.toml --control-prefix fd00::4/126,2001:db8:1::/48";
    let gateway = Gateway::start(&cluster, 1, 65000, options);
    let expected = ["fd00::/126", "fd00::8/125", "2001:db9::/32"];
    router.wait_for_routes(&build_routes(
        &expected.map(|prefix| (prefix, "fd00::51", 0)),
    ));
    gateway.wait_for_metric("withheld_routes", 3);
}
