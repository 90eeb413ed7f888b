//! The paths to upstreams and probed next hops, in a network namespace that the test creates.

use std::process::Command;
use std::time::{Duration, Instant};

use curlew_client::follower::FollowerConfig;
use curlew_edge::{Error, Relay};
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::namespace::{enter_namespace, run_ip};
use crate::resolver::{
    Router, get_kernel_gateway, run_commands, wait_for_agreement, wait_for_kernel,
};
use crate::support::wait_until;

/// Starts a relay, and waits until it has installed a discard route that covers its remote nodes.
async fn start_with_discarded_nodes(router: &mut Router) -> Relay {
    router.publish_routes(&["198.51.100.0/24 discard"]);
    let relay = router.start_relay().await;
    wait_for_kernel("198.51.100.3", "discard").await;
    relay
}

/// Mounts empty files at /etc/hosts and /etc/resolv.conf in the test's mount namespace.
fn mount_resolver_files() -> [NamedTempFile; 2] {
    ["/etc/hosts", "/etc/resolv.conf"].map(|target| {
        let file = NamedTempFile::new().unwrap();
        let status = Command::new("mount")
            .arg("--bind")
            .arg(file.path())
            .arg(target)
            .status();
        assert!(status.unwrap().success());
        file
    })
}

/// Runs `commands`, and returns the kernel's route for connections to a node that a route discards.
async fn get_route_to_node(commands: &[&str]) -> Value {
    let mut router = Router::new();
    router.add_remote_nodes();
    run_commands(commands);
    let _relay = start_with_discarded_nodes(&mut router).await;
    run_ip("route get 198.51.100.1 ipproto tcp dport 1").remove(0)
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_source_address_and_mtu_of_host_route() {
    if !enter_namespace() {
        return;
    }
    let route = get_route_to_node(&[
        "nexthop add id 7 via 10.0.0.7 dev v0",
        "route replace default nhid 7 src 10.0.1.100 mtu 1400 advmss 1300",
    ])
    .await;
    assert_eq!(
        json!([route["gateway"], route["prefsrc"], route["metrics"]]),
        json!(["10.0.0.7", "10.0.1.100", [{ "mtu": 1400, "advmss": 1300 }]])
    );
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_all_paths_of_multipath_host_route() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    run_commands(&[
        "route replace default src 10.0.1.100 mtu 1400 nexthop via 10.0.0.1 nexthop via 10.0.1.1",
        "nexthop add id 7 via 10.0.0.7 dev v0",
        "nexthop add id 8 via 10.0.1.8 dev w0",
        "nexthop add id 9 group 7/8",
        "route add 198.51.100.2/31 nhid 9",
        "route append default via fd01::1",
        "route add default via fd01::9 metric 2000",
    ]);
    router.publish_routes(&["2001:db8::/32 discard", "10.0.1.0/28 discard"]);
    let _relay = router.start_relay().await;
    router.publish_routes(&["198.51.100.0/24 discard"]);
    wait_for_kernel("198.51.100.9", "discard").await;
    for (address, expected) in [
        ("198.51.100.1", json!(["10.0.0.1", "10.0.1.1"])),
        ("198.51.100.2", json!(["10.0.0.7", "10.0.1.8"])),
        ("2001:db8::1", json!(["fd00::1", "fd01::1"])),
    ] {
        let route = run_ip(&format!("route get fibmatch {address}")).remove(0);
        let paths = route["nexthops"].as_array().into_iter().flatten();
        assert_eq!(
            Value::from_iter(paths.map(|path| path["gateway"].clone())),
            expected,
            "{route}"
        );
    }
    let route = run_ip("route get fibmatch 198.51.100.1").remove(0);
    assert_eq!(
        json!([route["prefsrc"], route["metrics"]]),
        json!(["10.0.1.100", [{ "mtu": 1400 }]])
    );
    assert_eq!(run_ip("route get 10.0.1.1")[0]["dev"], "w0");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_path_through_preferred_ipv6_router() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    // As with advertised routes, Linux does not join these to a multipath route.
    run_commands(&[
        "-6 route delete default",
        "nexthop add id 1 via fd00::1 dev v0",
        "nexthop add id 2 via fd01::2 dev w0",
        "-6 route append default nhid 1 pref low",
        "-6 route append default nhid 2 pref medium",
        "route append default via fd01::3 pref high metric 2000",
    ]);
    router.publish_routes(&["2001:db8::/32 discard"]);
    let _relay = router.start_relay().await;
    wait_for_kernel("2001:db8::9", "discard").await;
    assert_eq!(get_kernel_gateway("2001:db8::1"), "fd01::2");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_host_path_through_ipv6_gateway_that_has_left_its_link() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    run_ip("address delete fd00::100/64 dev v0");
    router.publish_routes(&["2001:db8::/32 discard"]);
    let _relay = router.start_relay().await;
    wait_for_kernel("2001:db8::9", "discard").await;
    assert_eq!(get_kernel_gateway("2001:db8::1"), "fd00::1");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn let_host_add_route_through_covered_ipv6_gateway_again() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    router.publish_routes(&["fd00::/120 fd00::109"]);
    let relay = router.start_relay().await;
    wait_for_kernel("fd00::2", "fd00::109").await;
    relay.stop().await;

    run_ip("-6 route delete default");
    curlew_edge::remove_kernel_routes(router.config.kernel.unwrap()).unwrap();
    assert!(run_ip("-6 route show proto 203").is_empty());
    let _relay = router.start_relay().await;
    wait_for_kernel("fd00::2", "fd00::109").await;
    run_ip("route add default via fd00::1 dev v0");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_catching_up_after_search_that_precedes_control_routes() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    start_with_discarded_nodes(&mut router).await.stop().await;
    run_commands(&["route delete default", "route flush proto 203"]);
    let connector = router.config.follower.get_connector().clone();
    router.config.follower = FollowerConfig::new(connector.with_pinned_node(1).unwrap());
    // Every search fails at once, as one does while a wrong route covers the upstreams.
    run_ip("rule add to 198.51.100.1 unreachable");
    let started_at = Instant::now();
    let relay = router.start_relay().await;
    assert!(started_at.elapsed() >= Duration::from_secs(3));
    assert!(relay.get_view().is_some());
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn apply_certified_route_to_endpoint_of_unrelated_bridge_port() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    run_commands(&[
        "link add switch up type bridge",
        "link add uplink up master switch type veth peer name remote",
        "link set remote up",
        "link add port up master switch type vxlan id 7 remote 203.0.113.9 dstport 4789",
        "address add 172.31.0.2/30 dev switch",
        "route add 198.51.100.0/24 via 172.31.0.1",
    ]);
    router.publish_routes(&["203.0.113.0/24 discard"]);
    let _relay = start_after_refusal(&mut router, "the link port", &["198.51.100.1/32"]).await;
    wait_for_kernel("203.0.113.1", "discard").await;
    assert_eq!(get_kernel_gateway("203.0.113.9"), "discard");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_path_to_endpoints_of_encapsulating_routes() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    run_commands(&[
        "link add overlay up type vxlan external dstport 4789",
        "address add 172.31.0.2/24 dev overlay",
        "address add fd02::2/64 dev overlay nodad",
        "route add 198.51.100.1 encap ip id 7 dst 203.0.113.9 via 172.31.0.1",
        "nexthop add id 7 encap ip id 7 dst 203.0.113.10 via 172.31.0.3 dev overlay",
        "nexthop add id 8 encap ip6 id 7 dst 2001:db9::9 via 172.31.0.4 dev overlay",
        "nexthop add id 9 group 7/8",
        "route add 198.51.100.2 nhid 9",
        "route add 2001:db8::/32 nexthop encap ip id 7 dst 203.0.113.11 via fd02::1 \
         nexthop encap ip id 7 dst 203.0.113.12 via fd02::3",
        "route add 192.0.2.0/24 encap ip id 7 dst 203.0.113.13 dev overlay",
    ]);
    router.publish_routes(&[
        "172.31.0.0/25 discard",
        "203.0.113.0/24 discard",
        "2001:db9::/32 discard",
    ]);
    let endpoints = [
        "172.31.0.0/29",
        "203.0.113.8/30",
        "203.0.113.12/32",
        "2001:db9::9/128",
    ];
    let _relay = start_after_refusal(&mut router, "an encapsulating route", &endpoints).await;
    wait_for_kernel("2001:db9::1", "discard").await;
    let addresses = [9, 10, 11, 12, 13].map(|host| format!("203.0.113.{host}"));
    assert_eq!(
        addresses.map(|address| get_kernel_gateway(&address)),
        ["10.0.0.1", "10.0.0.1", "10.0.0.1", "10.0.0.1", "discard"]
    );
    assert_eq!(get_kernel_gateway("2001:db9::9"), "fd00::1");
    assert_eq!(run_ip("route get 172.31.0.1")[0]["dev"], "overlay");
    let route = run_ip("route get fibmatch 198.51.100.1")[0].to_string();
    assert!(route.contains("203.0.113.9"), "{route}");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn release_former_ipv6_upstream_on_link() {
    if !enter_namespace() {
        return;
    }
    let (mut router, upstream) = (Router::new(), "fd00::7".parse().unwrap());
    router.config.follower.upstream_relays = vec!["[fd00::7]:1".into()];
    router.publish_routes(&["fd00::/120 discard"]);
    let relay = router.start_relay().await;
    wait_for_kernel("fd00::8", "discard").await;
    wait_until(async || {
        relay
            .get_kernel_status()
            .pinned_addresses
            .contains(&upstream)
    })
    .await;
    relay.stop().await;

    router.config.follower.upstream_relays.clear();
    let relay = router.start_relay().await;
    wait_until(async || !relay.get_kernel_status().is_loading).await;
    let pinned = relay.get_kernel_status().pinned_addresses;
    assert!(
        !pinned.contains(&upstream),
        "a former upstream is still protected"
    );
    wait_for_kernel("fd00::7", "discard").await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn protect_former_ipv6_gateway_that_was_also_upstream() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    router.config.follower.upstream_relays = vec!["[fd00::1]:1".into()];
    router.publish_routes(&["fd00::/120 discard"]);
    let relay = router.start_relay().await;
    wait_for_kernel("fd00::2", "discard").await;
    relay.stop().await;

    run_ip("-6 route delete default");
    for upstream_relays in [vec!["[fd00::1]:1".into()], Vec::new()] {
        router.config.follower.upstream_relays = upstream_relays;
        run_ip("-6 route flush proto 203");
        let relay = router.start_relay().await;
        wait_for_kernel("fd00::2", "discard").await;
        relay.stop().await;
    }
    run_ip("route add default via fd00::1 dev v0");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_path_that_port_rule_selects() {
    if !enter_namespace() {
        return;
    }
    let route = get_route_to_node(&[
        "route add default via 10.0.1.7 table 7",
        "rule add priority 10 lookup main suppress_prefixlength 0",
        "rule add priority 20 ipproto tcp dport 2 unreachable",
        "rule add priority 30 ipproto udp dport 1 unreachable",
        "rule add priority 40 ipproto tcp dport 1 lookup 7",
    ])
    .await;
    assert_eq!(route["gateway"], "10.0.1.7");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_path_to_loopback_upstream() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.config.follower.upstream_relays = vec!["127.0.1.1:1".into()];
    router.publish_routes(&["127.0.1.0/24 discard"]);
    let _relay = start_with_discarded_nodes(&mut router).await;
    assert_eq!(run_ip("route get 127.0.1.1")[0]["type"], "local");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn try_certified_path_while_host_path_delivers_no_view() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    router.config.follower.upstream_relays = vec!["198.51.100.7:1".into()];
    // The gateways look healthy, and their packets end at the veth pairs of this namespace.
    run_commands(&[
        "neighbor add 10.0.0.1 lladdr 02:00:00:00:00:01 dev v0",
        "neighbor add 10.0.1.9 lladdr 02:00:00:00:00:02 dev w0",
    ]);
    router.publish_routes(&["198.51.100.0/24 10.0.1.9"]);
    let _relay = router.start_relay().await;
    wait_for_kernel("198.51.100.3", "10.0.1.9").await;
    for gateway in ["10.0.0.1", "10.0.1.9", "10.0.0.1"] {
        wait_until(async || {
            tokio::time::sleep(Duration::from_millis(200)).await;
            get_kernel_gateway("198.51.100.7") == gateway
        })
        .await;
        // No connection to this node has failed.
        assert_eq!(get_kernel_gateway("198.51.100.1"), "10.0.0.1");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn try_certified_path_through_first_gateway_of_multipath_host_route() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.config.follower.upstream_relays = vec!["198.51.100.7:1".into()];
    run_commands(&[
        "route add default nexthop via 10.0.0.1 nexthop via 10.0.1.9",
        "neighbor add 10.0.0.1 lladdr 02:00:00:00:00:01 dev v0",
        "neighbor add 10.0.1.9 lladdr 02:00:00:00:00:02 dev w0",
    ]);
    router.publish_routes(&["198.51.100.0/24 10.0.0.1"]);
    let _relay = router.start_relay().await;
    wait_for_kernel("198.51.100.3", "10.0.0.1").await;
    assert!(run_ip("route get fibmatch 198.51.100.7")[0]["nexthops"].is_array());
    wait_until(async || {
        tokio::time::sleep(Duration::from_millis(200)).await;
        run_ip("route get fibmatch 198.51.100.7")[0]["gateway"] == "10.0.0.1"
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn probe_next_hop_through_host_path() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    run_ip("route add 172.16.0.0/16 via 10.0.0.1");
    router.config.probes = vec!["172.16.0.1:1".parse().unwrap()];
    router.publish_routes(&["172.16.0.0/24 10.0.1.9", "192.0.2.0/24 172.16.0.1 10.0.1.1"]);
    let _relay = router.start_relay().await;
    wait_for_kernel("172.16.0.2", "10.0.1.9").await;
    // Nothing answers the probe, which must keep the path that the traffic would take.
    wait_for_kernel("192.0.2.1", "10.0.1.1").await;
    assert_eq!(get_kernel_gateway("172.16.0.1"), "10.0.0.1");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn release_former_upstream_while_another_name_is_unresolved() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    let _files = mount_resolver_files();
    router.config.follower.upstream_relays = vec!["absent.test:1".into(), "198.51.100.7:1".into()];
    run_ip("route add default via 10.0.0.1");
    start_with_discarded_nodes(&mut router).await.stop().await;
    assert_eq!(get_kernel_gateway("198.51.100.7"), "10.0.0.1");

    router.config.follower.upstream_relays.pop();
    let _relay = router.start_relay().await;
    wait_for_kernel("198.51.100.7", "discard").await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_host_path_to_name_server_while_names_resolve() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    let [hosts, name_servers] = mount_resolver_files();
    std::fs::write(&hosts, "198.51.100.7 upstream.test\n").unwrap();
    std::fs::write(&name_servers, "nameserver 198.51.100.5\n").unwrap();
    router.config.follower.upstream_relays = vec!["upstream.test:1".into()];
    run_commands(&[
        "route add default via 10.0.0.1",
        "neighbor add 10.0.0.1 lladdr 02:00:00:00:00:01 dev v0",
        "neighbor add 10.0.1.9 lladdr 02:00:00:00:00:02 dev w0",
    ]);
    router.publish_routes(&["198.51.100.0/24 10.0.1.9"]);
    let _relay = router.start_relay().await;
    wait_for_kernel("198.51.100.3", "10.0.1.9").await;
    wait_for_kernel("198.51.100.7", "10.0.0.1").await;
    // Fallback paths are written in the order of their addresses, so the name server's comes first.
    wait_until(async || {
        tokio::time::sleep(Duration::from_millis(200)).await;
        get_kernel_gateway("198.51.100.7") == "10.0.1.9"
    })
    .await;
    assert_eq!(get_kernel_gateway("198.51.100.5"), "10.0.0.1");
}

/// Checks that the relay refuses `tunnel`, and then starts it with `control_prefixes`.
async fn start_after_refusal(
    router: &mut Router,
    tunnel: &str,
    control_prefixes: &[&str],
) -> Relay {
    let error = Relay::start(router.config.clone()).await.err().unwrap();
    let message = error.to_string();
    assert!(
        matches!(error, Error::UnprotectedTunnel { .. }),
        "{message}"
    );
    assert!(
        message.contains(tunnel) && message.contains("--control-prefix"),
        "{message}"
    );
    assert!(run_ip("route show proto 203").is_empty());
    let prefixes = control_prefixes.iter().map(|text| text.parse().unwrap());
    router.config.control_prefixes = prefixes.collect();
    router.start_relay().await
}

/// Routes the nodes through the link `overlay`, which `commands` create, and whose endpoint is 203.0.113.9.
async fn check_path_to_tunnel_endpoint(commands: &[&str], tunnel: &str) {
    let mut router = Router::new();
    router.add_remote_nodes();
    run_commands(commands);
    run_commands(&[
        "address add 172.31.0.2/30 dev overlay",
        "route add 198.51.100.0/24 via 172.31.0.1",
    ]);
    router.publish_routes(&["203.0.113.0/24 discard", "203.0.113.9/32 discard"]);
    let _relay = start_after_refusal(&mut router, tunnel, &["203.0.113.8/30"]).await;
    wait_for_kernel("203.0.113.1", "discard").await;
    router.publish_routes(&["203.0.113.8/31 discard", "192.0.2.0/24 discard"]);
    wait_for_kernel("192.0.2.1", "discard").await;
    assert_eq!(get_kernel_gateway("203.0.113.9"), "10.0.0.1");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_path_to_endpoint_of_nested_tunnel() {
    if !enter_namespace() {
        return;
    }
    let commands = [
        "link add underlay up type vxlan id 7 remote 203.0.113.9 dstport 4789",
        "address add fd02::2/64 dev underlay nodad",
        "link add overlay up type vxlan id 8 remote fd02::1 dstport 4790",
    ];
    check_path_to_tunnel_endpoint(&commands, "the link overlay").await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_path_to_endpoint_of_tunnel_below_macvlan() {
    if !enter_namespace() {
        return;
    }
    let commands = [
        "link add lower up type vxlan id 7 remote 203.0.113.9 dstport 4789",
        "link add overlay up link lower type macvlan",
    ];
    check_path_to_tunnel_endpoint(&commands, "the link lower").await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_path_to_endpoint_of_tunnel_below_bridge() {
    if !enter_namespace() {
        return;
    }
    let commands = [
        "link add overlay up type bridge",
        "link add port up master overlay type vxlan id 7 remote 203.0.113.9 dstport 4789",
    ];
    check_path_to_tunnel_endpoint(&commands, "the link port").await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_path_to_tunnel_endpoint_that_link_does_not_name() {
    if !enter_namespace() {
        return;
    }
    let commands = ["link add overlay up type vxlan id 7 dstport 4789"];
    check_path_to_tunnel_endpoint(&commands, "the link overlay").await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn refuse_ipsec_policy_without_control_prefix() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    run_ip(
        "xfrm policy add dst 198.51.100.0/24 dir out tmpl src 10.0.0.100 dst 203.0.113.9 proto esp mode tunnel",
    );
    start_after_refusal(&mut router, "an IPsec policy", &["203.0.113.9/32"]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn accept_unrelated_tunnel_and_report_one_that_later_leads_to_upstream() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    run_ip("link add overlay up type vxlan id 7 remote 203.0.113.9 dstport 4789");
    let relay = start_with_discarded_nodes(&mut router).await;
    assert_eq!(relay.get_kernel_status().tunnel_error, None);
    run_ip("route add 198.51.100.2 dev overlay");
    wait_until(async || relay.get_kernel_status().tunnel_error.is_some()).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn let_host_add_route_through_covered_ipv6_gateway_after_link_restart() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    router.publish_routes(&["fd00::/120 discard"]);
    let relay = router.start_relay().await;
    wait_for_kernel("fd00::2", "discard").await;
    run_ip("link set v0 down");
    router.publish_routes(&["192.0.2.0/24 10.0.0.1"]);
    wait_until(async || !relay.get_kernel_status().unresolved_next_hops.is_empty()).await;
    // A stopped relay always loses a race with the host's configuration.
    relay.stop().await;
    run_commands(&["link set v0 up", "address add fd00::100/64 dev v0 nodad"]);
    run_ip("route add default via fd00::1");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn let_host_replace_standby_route_through_covered_ipv6_gateway() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    let command = "route replace default via fd01::1 metric 1500";
    run_ip(command);
    router.publish_routes(&["fd01::/120 discard"]);
    let _relay = router.start_relay().await;
    wait_for_kernel("fd01::2", "discard").await;
    run_ip(command);
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn split_route_only_while_it_would_outrank_host_route() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    run_commands(&[
        "route add 198.51.100.0/24 via 10.0.0.7",
        "route add 198.51.101.0/24 via 10.0.0.8",
    ]);
    router.publish_routes(&["198.51.0.0/16 10.0.1.9 10.0.0.9"]);
    let relay = router.start_relay().await;
    wait_for_agreement(&relay, "198.51.1.1", "10.0.1.9").await;
    assert_eq!(run_ip("route show proto 203").len(), 1);

    // The fragments leave each address the route that it would have beside the whole route.
    run_commands(&[
        "route add 198.51.100.0/31 via 10.0.0.6",
        "route delete 198.51.100.0/24",
    ]);
    wait_until(async || run_ip("route show 198.51.0.0/16").is_empty()).await;
    wait_for_agreement(&relay, "198.51.100.3", "10.0.1.9").await;
    let addresses = ["100.0", "100.1", "100.2", "101.1"].map(|end| format!("198.51.{end}"));
    assert_eq!(
        addresses.map(|address| get_kernel_gateway(&address)),
        ["10.0.0.6", "10.0.0.6", "10.0.0.1", "10.0.0.8"]
    );
    relay.report_next_hop([10, 0, 1, 9].into(), false).unwrap();
    wait_for_agreement(&relay, "198.51.200.1", "10.0.0.9").await;
    router.publish_routes(&["198.51.128.0/17 discard"]);
    wait_for_agreement(&relay, "198.51.200.1", "discard").await;
    router.publish_routes(&["198.51.128.0/17"]);
    wait_for_agreement(&relay, "198.51.200.1", "10.0.0.9").await;
    run_ip("route delete 198.51.128.0/17 proto 203");
    wait_for_agreement(&relay, "198.51.200.1", "10.0.0.9").await;

    run_ip("route add 198.51.100.0/24 via 10.0.0.7");
    wait_until(async || run_ip("route show proto 203").len() == 1).await;
    wait_for_agreement(&relay, "198.51.1.1", "10.0.0.9").await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn replace_host_routes_of_previous_release() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    run_commands(&[
        "route add blackhole 198.51.100.0/24 proto 203 metric 2030",
        "route add 198.51.100.1 via 10.0.0.2 proto 203 metric 2030",
    ]);
    let _relay = router.start_relay().await;
    wait_for_kernel("198.51.100.1", "10.0.0.1").await;
    assert_eq!(get_kernel_gateway("198.51.100.2"), "10.0.0.1");
    assert_eq!(get_kernel_gateway("198.51.100.3"), "discard");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn restore_fallback_path_after_carrier_loss_and_health_report() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    router.publish_routes(&["198.51.100.0/24 10.0.0.2"]);
    let relay = router.start_relay().await;
    wait_for_kernel("198.51.100.3", "10.0.0.2").await;
    run_ip("route delete default");
    wait_for_kernel("198.51.100.1", "10.0.0.2").await;
    router.publish_routes(&["198.51.100.0/24", "192.0.2.0/24 10.0.0.2 10.0.1.1"]);
    wait_for_kernel("198.51.100.3", "none").await;

    run_ip("link set v1 down");
    wait_until(async || !relay.get_kernel_status().unresolved_next_hops.is_empty()).await;
    run_ip("link set v1 up");
    for (is_healthy, gateway) in [(true, "10.0.0.2"), (false, "10.0.1.1")] {
        (relay.report_next_hop([10, 0, 0, 2].into(), is_healthy)).unwrap();
        wait_for_kernel("192.0.2.1", gateway).await;
        wait_for_kernel("198.51.100.1", "10.0.0.2").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn follow_address_of_upstream_relay_across_restarts() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    let [hosts, _name_servers] = mount_resolver_files();
    std::fs::write(&hosts, "198.51.100.7 upstream.test\n").unwrap();
    router.config.follower.upstream_relays = vec!["upstream.test:1".into()];
    run_ip("route add default via 10.0.0.1");
    let relay = start_with_discarded_nodes(&mut router).await;
    wait_for_kernel("198.51.100.7", "10.0.0.1").await;
    relay.stop().await;

    std::fs::write(&hosts, "198.51.100.8 upstream.test\n").unwrap();
    let _relay = router.start_relay().await;
    wait_for_kernel("198.51.100.8", "10.0.0.1").await;
    wait_for_kernel("198.51.100.7", "discard").await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn restore_fallback_path_after_reboot_with_wrong_route() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    router.publish_routes(&["198.51.100.0/24 10.0.0.2"]);
    let relay = router.start_relay().await;
    wait_for_kernel("198.51.100.3", "10.0.0.2").await;
    run_ip("route delete default");
    wait_for_kernel("198.51.100.1", "10.0.0.2").await;
    router.publish_routes(&["198.51.100.0/24 discard"]);
    wait_for_kernel("198.51.100.3", "discard").await;
    relay.stop().await;

    // The link appears after the relay has started, with another index and no default route.
    run_commands(&["link delete v0", "route flush proto 203"]);
    let _relay = start_with_discarded_nodes(&mut router).await;
    crate::namespace::set_up_link();
    wait_for_kernel("198.51.100.1", "10.0.0.2").await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn install_no_route_to_address_of_node_or_inside_ipv6_control_prefix() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    router.config.control_prefixes = vec!["2001:db9:1::/48".parse().unwrap()];
    router.publish_routes(&[
        "198.51.100.1/32 discard",
        "198.51.100.2/32 10.0.1.9",
        "2001:db8::1/128 discard",
        "2001:db9::/32 discard",
        "2001:db9:1::/48 fd01::9",
        "2001:db9:1::9/128 discard",
    ]);
    let relay = router.start_relay().await;
    wait_until(async || !relay.get_kernel_status().is_loading).await;
    for (address, expected) in [
        ("198.51.100.1", "10.0.0.1"),
        ("198.51.100.2", "10.0.0.1"),
        ("2001:db8::1", "fd00::1"),
        ("2001:db9:1::1", "fd00::1"),
        ("2001:db9:1::9", "fd00::1"),
        ("2001:db9::1", "discard"),
        ("2001:db9:2::1", "discard"),
    ] {
        assert_eq!(get_kernel_gateway(address), expected, "{address}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_encapsulation_of_default_route() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    run_ip("route replace default encap ip id 1 dst 10.0.0.9 dev v0");
    router.publish_routes(&["198.51.100.0/24 discard", "10.0.0.8/29 discard"]);
    let _relay = start_after_refusal(&mut router, "an encapsulating route", &["10.0.0.9/32"]).await;
    wait_for_kernel("198.51.100.3", "discard").await;
    wait_for_kernel("10.0.0.10", "discard").await;
    let route = run_ip("route get fibmatch 198.51.100.1")[0].to_string();
    assert!(route.contains("10.0.0.9"), "{route}");
    assert_eq!(run_ip("route get 10.0.0.9")[0]["dev"], "v0");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn let_host_restore_former_paths_after_restart_and_link_flap() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    let add_paths = [
        "link add overlay up type vxlan external dstport 4789",
        "route add 198.51.100.0/24 encap ip id 7 dst 203.0.113.9 dev overlay",
        "route add 2001:db8::/32 via fd01::1",
    ];
    run_commands(&add_paths);
    router.publish_routes(&["203.0.113.0/24 discard", "fd01::/120 discard"]);
    let endpoints = ["203.0.113.9/32"];
    let relay = start_after_refusal(&mut router, "an encapsulating route", &endpoints).await;
    wait_for_kernel("fd01::2", "discard").await;
    relay.stop().await;

    // After a reboot, only the default routes lead to the nodes at first.
    run_commands(&[
        "link delete overlay",
        "route delete 2001:db8::/32",
        "route flush proto 203",
        "-6 route flush proto 203",
    ]);
    let relay = router.start_relay().await;
    wait_until(async || !relay.get_kernel_status().is_loading).await;
    run_ip("link set w0 down");
    router.publish_routes(&["192.0.2.0/24 10.0.1.1"]);
    wait_until(async || !relay.get_kernel_status().unresolved_next_hops.is_empty()).await;
    run_commands(&["link set w0 up", "address add fd01::100/64 dev w0 nodad"]);
    run_commands(&add_paths);
    assert_eq!(
        ["203.0.113.9", "203.0.113.10", "2001:db8::1", "fd01::2"].map(get_kernel_gateway),
        ["10.0.0.1", "discard", "fd01::1", "discard"]
    );
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn protect_upstream_relay_once_its_name_resolves_after_restart() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    let [hosts, _name_servers] = mount_resolver_files();
    router.config.follower.upstream_relays = vec!["upstream.test:1".into()];
    run_ip("route add default via 10.0.0.1");
    start_with_discarded_nodes(&mut router).await.stop().await;
    let relay = router.start_relay().await;
    wait_until(async || !relay.get_kernel_status().is_loading).await;
    assert_eq!(get_kernel_gateway("198.51.100.7"), "discard");

    std::fs::write(&hosts, "198.51.100.7 upstream.test\n").unwrap();
    wait_until(async || {
        tokio::time::sleep(Duration::from_millis(200)).await;
        get_kernel_gateway("198.51.100.7") == "10.0.0.1"
    })
    .await;
}
