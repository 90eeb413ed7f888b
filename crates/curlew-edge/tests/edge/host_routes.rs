//! The resolver's copy of the host's routes and links, in a network namespace that the test creates.

use std::io::Write;
use std::process::{Command, Stdio};

use serde_json::json;

use crate::namespace::{enter_namespace, run_ip};
use crate::resolver::{Router, run_commands, wait_for_agreement, wait_for_status, wait_for_value};

fn run_batch(commands: impl Iterator<Item = String>) {
    let child = Command::new("ip")
        .args(["-batch", "-"])
        .stdin(Stdio::piped())
        .spawn();
    let (mut child, input) = (child.unwrap(), Vec::from_iter(commands).join("\n"));
    writeln!(child.stdin.take().unwrap(), "{input}").unwrap();
    assert!(child.wait().unwrap().success());
}

/// Runs each command, and waits until a route with `next_hops` uses the gateway.
async fn check_gateways(next_hops: &str, steps: &[(&str, &str)]) {
    let mut router = Router::new();
    router.publish_routes(&[
        &format!("192.0.2.0/24 {next_hops}"),
        "203.0.113.0/24 172.31.0.1",
    ]);
    let relay = router.start_relay().await;
    for (host, (command, gateway)) in (1..).zip(steps) {
        run_ip(command);
        // The relay handles notifications in order, so this one shows that it has seen `command`.
        run_ip(&format!("route replace 172.31.0.1 via 10.0.1.{host}"));
        wait_for_agreement(&relay, "203.0.113.1", &format!("10.0.1.{host}")).await;
        wait_for_agreement(&relay, "192.0.2.1", gateway).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn distinguish_host_routes_of_equal_metric() {
    if !enter_namespace() {
        return;
    }
    let steps = [
        ("route add 172.16.0.0/16 via 10.0.0.1", "10.0.0.1"),
        (
            "route append 172.16.0.0/16 via 10.0.0.1 initcwnd 20",
            "10.0.0.1",
        ),
        ("route delete 172.16.0.0/16 via 10.0.0.1", "10.0.0.1"),
        (
            "route append 172.16.0.0/16 via 10.0.0.1 initcwnd 20 proto static",
            "10.0.0.1",
        ),
        ("route delete 172.16.0.0/16 via 10.0.0.1", "10.0.0.1"),
        ("route prepend 172.16.0.0/16 via 10.0.0.2", "10.0.0.2"),
        ("route replace 172.16.0.0/16 via 10.0.0.3", "10.0.0.3"),
        ("route delete 172.16.0.0/16 via 10.0.0.3", "10.0.0.1"),
        ("route delete 172.16.0.0/16 via 10.0.0.1", "none"),
    ];
    check_gateways("172.16.0.1", &steps).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn forget_host_route_of_deleted_blackhole_object() {
    if !enter_namespace() {
        return;
    }
    let steps = [
        ("nexthop add id 7 blackhole", "10.0.1.1"),
        ("route add 172.16.0.1 nhid 7", "discard"),
        ("nexthop delete id 7", "10.0.1.1"),
    ];
    check_gateways("172.16.0.1 10.0.1.1", &steps).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn forget_ipv6_host_route_that_is_deleted_without_notification() {
    if !enter_namespace() {
        return;
    }
    std::fs::write("/proc/sys/net/ipv4/nexthop_compat_mode", "0").unwrap();
    let steps = [
        ("-6 nexthop add id 7 blackhole", "fd01::1"),
        ("route add fd09::1 nhid 7", "discard"),
        ("nexthop delete id 7", "fd01::1"),
    ];
    check_gateways("fd09::1 fd01::1", &steps).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_ipv6_host_routes_that_dump_skips() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    // The resolver ignores the routes of the relay's protocol, which only lengthen the dump.
    run_batch((1..10_000).map(|index| {
        let protocol = if index % 10 == 0 { 4 } else { 203 };
        format!("route add fd09:1::{index} via fd00::1 proto {protocol}")
    }));
    let routes =
        Vec::from_iter((1..1000).map(|index| format!("2001:db8:{index}::/48 fd09:1::{index}0")));
    router.publish_routes(&Vec::from_iter(routes.iter().map(String::as_str)));
    router.publish_routes(&["192.0.2.0/24 172.16.0.1 10.0.1.1"]);
    let relay = router.start_relay().await;
    wait_for_status(&relay, "kernel_route_count", json!(1000)).await;

    // Each deletion before a dump's position makes Linux skip one later route.
    let (stop_sender, stop_receiver) = tokio::sync::oneshot::channel::<()>();
    let churn = std::thread::spawn(move || {
        while !stop_sender.is_closed() {
            run_batch((0..5000).map(|index| {
                let operation = ["add", "delete"][index / 25 % 2];
                format!(
                    "route {operation} fd09::{} via fd00::1 proto 203",
                    index % 25
                )
            }));
        }
    });
    for _ in 0..5 {
        run_commands(&[
            "nexthop add id 7 via 10.0.0.7 dev v0",
            "route add 172.16.0.1 nhid 7",
        ]);
        wait_for_agreement(&relay, "192.0.2.1", "10.0.0.7").await;
        // Linux deletes the route without a notification, so the relay starts a dump.
        run_ip("nexthop delete id 7");
        for _ in 0..50 {
            assert_eq!(relay.get_kernel_status().unresolved_route_count, 0);
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        wait_for_agreement(&relay, "192.0.2.1", "10.0.1.1").await;
    }
    drop(stop_receiver);
    churn.join().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn skip_gateway_that_has_left_its_link() {
    if !enter_namespace() {
        return;
    }
    let steps = [
        (
            "route add 172.16.0.0/16 nexthop via 10.0.0.1 nexthop via 10.0.1.1",
            "10.0.0.1",
        ),
        ("address delete 10.0.0.100/24 dev v0", "10.0.1.1"),
        ("address add 10.0.2.100/24 dev v0", "10.0.1.1"),
        ("address add 10.0.0.100/24 dev v0", "10.0.0.1"),
    ];
    check_gateways("172.16.0.1", &steps).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn skip_ipv6_gateway_that_has_left_its_link() {
    if !enter_namespace() {
        return;
    }
    let steps = [
        (
            "route add fd09::/64 nexthop via fd00::1 nexthop via fd01::1",
            "fd00::1",
        ),
        ("address delete fd00::100/64 dev v0", "fd01::1"),
        ("route add fd00::1 dev v0", "fd00::1"),
        ("route delete fd00::1 dev v0", "fd01::1"),
        ("route add fd09::/80 via fd00::2 dev v0 onlink", "fd00::2"),
    ];
    check_gateways("fd09::1", &steps).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn resolve_through_device_route_of_global_scope() {
    if !enter_namespace() {
        return;
    }
    let command = "route add 172.16.0.0/16 dev v0 src 10.0.0.100 scope global";
    check_gateways("172.16.0.1", &[(command, "172.16.0.1")]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn avoid_ipv6_subnet_of_disabled_link() {
    if !enter_namespace() {
        return;
    }
    let steps = [
        ("route add fd00::/16 via fd01::9", "fd00::1"),
        ("link set v0 down", "fd01::1"),
        ("link delete v0", "fd01::9"),
    ];
    check_gateways("fd00::1 fd01::1", &steps).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn avoid_own_link_local_address() {
    if !enter_namespace() {
        return;
    }
    let steps = [
        ("link delete v0", "fe80::2"),
        ("address add fe80::2/64 dev w0 nodad", "fd01::1"),
        ("address delete fe80::2/64 dev w0", "fe80::2"),
    ];
    check_gateways("fe80::2 fd01::1", &steps).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn rewrite_own_multipath_routes_with_dead_path() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.config.kernel.as_mut().unwrap().hide_backups = true;
    router.publish_routes(&[
        "192.0.2.0/24 fd00::1@1 fd01::1@1",
        "203.0.113.0/24 fd00::1@1 fd01::1@1",
    ]);
    let _relay = router.start_relay().await;
    let list_path_flags = async || {
        let routes = run_ip("route show proto 203");
        let paths = routes
            .iter()
            .flat_map(|route| route["nexthops"].as_array())
            .flatten();
        paths.map(|path| path["flags"].clone()).collect()
    };
    let expected = json!(vec![["onlink"]; 4]);
    wait_for_value(expected.clone(), list_path_flags).await;
    run_ip("address delete 10.0.0.100/24 dev v0");
    wait_for_value(expected, list_path_flags).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn replace_first_ipv6_host_route_of_same_kind() {
    if !enter_namespace() {
        return;
    }
    let steps = [
        ("route add fd09::/64 via fd00::2", "fd00::2"),
        ("route append fd09::/64 via fd00::3", "fd00::2"),
        ("route append fd09::/64 dev v0", "fd00::2"),
        ("route replace fd09::/64 via fd00::3", "fd00::3"),
        ("route delete fd09::/64 via fd00::3", "fd09::1"),
        ("route append unreachable fd09::/64", "fd09::1"),
        ("route replace unreachable fd09::/64", "none"),
    ];
    check_gateways("fd09::1", &steps).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn forget_lost_subnet_that_working_link_covers() {
    if !enter_namespace() {
        return;
    }
    let steps = [
        ("link set v0 down", "10.0.1.1"),
        ("address flush dev v0", "10.0.1.1"),
        ("address add 10.0.0.100/16 dev w0", "10.0.0.1"),
    ];
    check_gateways("10.0.0.1 10.0.1.1", &steps).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn resolve_link_local_next_hop_on_only_link_with_address() {
    if !enter_namespace() {
        return;
    }
    let steps = [
        ("link set v0 down", "fd01::1"),
        ("address flush dev v0", "fe80::2"),
    ];
    check_gateways("fe80::2 fd01::1", &steps).await;
}
