//! Next-hop resolution and the path to the upstreams, in a network namespace that the test creates.

use std::net::SocketAddr;

use curlew_client::Connector;
use curlew_client::follower::FollowerConfig;
use curlew_edge::{KernelConfig, Relay, RelayConfig};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::fixture::{Fixture, Server};
use crate::kernel::{build_kernel_config, get_gateway};
use crate::namespace::{enter_namespace, run_ip, set_up_link, try_ip};
use crate::relay::get_path;
use crate::support::*;

/// Shorter than the audit interval, so that only a reaction to an event passes.
const EVENT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(25);

const RTNLGRP_NEXTHOP: u32 = 32;
const COMPATIBILITY_MODE_PATH: &str = "/proc/sys/net/ipv4/nexthop_compat_mode";
/// The object that exists while a relay has cleared that mode.
const MARKER_ID: u32 = 2_147_483_647;

/// A host with the links `v0` (10.0.0.0/24, fd00::/64) and `w0` (10.0.1.0/24, fd01::/64).
pub struct Router {
    pub fixture: Fixture,
    pub server: Server,
    pub config: RelayConfig,
    directory: TempDir,
    version: u64,
}

impl Router {
    pub fn new() -> Self {
        set_up_link();
        run_commands(&[
            "link add w0 up type veth peer name w1",
            "link set w1 up",
            "address add 10.0.1.100/24 dev w0",
            "address add fd01::100/64 dev w0 nodad",
        ]);
        let (fixture, server) = start_cluster();
        let (config, directory) = build_kernel_config(&fixture);
        Self {
            fixture,
            server,
            config,
            directory,
            version: 0,
        }
    }

    /// Gives nodes 1 to 3 addresses behind the default gateways. The relay follows only node 0.
    pub fn add_remote_nodes(&mut self) {
        run_commands(&[
            "route add default via 10.0.0.1 src 10.0.1.100",
            "route add default via fd00::1",
        ]);
        let connector = &self.fixture.connector;
        let remote = ["198.51.100.1:1", "198.51.100.2:1", "[2001:db8::1]:1"];
        let mut addresses = vec![connector.get_node_addresses()[0]];
        addresses.extend(remote.map(|text| text.parse::<SocketAddr>().unwrap()));
        let (cluster, credential) = (connector.get_cluster(), connector.get_credential());
        let connector = Connector::new(cluster.clone(), credential.clone(), Some(addresses));
        self.config.follower = FollowerConfig::new(connector.unwrap().with_pinned_node(0).unwrap());
    }

    pub async fn start_relay(&self) -> Relay {
        Relay::start(self.config.clone()).await.unwrap()
    }

    pub fn publish_routes(&mut self, routes: &[&str]) {
        self.version += 1;
        (self.fixture).publish_view(&[&self.server], parse_routes(self.version, routes));
    }
}

pub fn run_commands(commands: &[&str]) {
    commands.iter().for_each(|command| drop(run_ip(command)));
}

/// Returns the gateway or `discard`, or `none` without a route or with the default gateway 10.0.1.99.
pub fn get_kernel_gateway(address: &str) -> String {
    match try_ip(&format!("route get {address}")) {
        Ok(routes) if routes[0]["gateway"] != "10.0.1.99" => get_gateway(&routes[0]),
        Err(error) if error.contains("Invalid argument") => "discard".into(),
        _ => "none".into(),
    }
}

pub async fn wait_for_value(expected: Value, mut get_value: impl AsyncFnMut() -> Value) {
    let mut actual = Value::Null;
    let wait = wait_until(async || {
        actual = get_value().await;
        actual == expected
    });
    tokio::time::timeout(EVENT_TIMEOUT, wait).await.ok();
    assert_eq!(actual, expected);
}

pub async fn wait_for_kernel(address: &str, gateway: &str) {
    let get_value = async || json!([address, get_kernel_gateway(address)]);
    wait_for_value(json!([address, gateway]), get_value).await;
}

/// Waits until both the kernel and a lookup give `gateway`.
pub async fn wait_for_agreement(relay: &Relay, address: &str, gateway: &str) {
    wait_for_value(json!([address, gateway, gateway]), async || {
        let (_, found) = get_path(relay, &format!("/v1/lookup/{address}")).await;
        let answer = match (found["discard"].as_bool(), found["resolved"].as_bool()) {
            (Some(true), _) => json!("discard"),
            (_, Some(false)) if found["healthy"] == false => json!("none"),
            _ => found["gateway"].clone(),
        };
        json!([address, get_kernel_gateway(address), answer])
    })
    .await;
}

pub async fn wait_for_status(relay: &Relay, field: &str, expected: Value) {
    let get_value = async || get_path(relay, "/v1/status").await.1[field].clone();
    wait_for_value(expected, get_value).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn avoid_link_without_carrier() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    // None of these routes may resolve the next hop of a failed link.
    run_commands(&[
        "route add default via 10.0.1.99",
        "route add 10.0.0.0/16 via 10.0.1.9",
        "route add blackhole fd00::/8",
        "link set v1 down",
    ]);
    router.publish_routes(&[
        "192.0.2.0/24 10.0.0.1 10.0.1.1",
        "2001:db8::/32 fd00::1 fd01::1",
    ]);
    let relay = router.start_relay().await;
    wait_for_agreement(&relay, "192.0.2.1", "10.0.1.1").await;
    router.publish_routes(&["203.0.113.0/24 10.0.0.2 10.0.1.2"]);
    wait_for_agreement(&relay, "203.0.113.1", "10.0.1.2").await;
    for (command, ipv4_gateway, ipv6_gateway) in [
        ("link set v1 up", "10.0.0.1", "fd00::1"),
        ("link set v1 down", "10.0.1.1", "fd01::1"),
        ("link set w1 down", "none", "none"),
        ("link set w1 up", "10.0.1.1", "fd01::1"),
        ("link set v1 up", "10.0.0.1", "fd00::1"),
        ("link set v0 down", "10.0.1.1", "fd01::1"),
        ("link set v0 up", "10.0.0.1", "fd01::1"),
        (
            "address add fd00::100/64 dev v0 nodad",
            "10.0.0.1",
            "fd00::1",
        ),
    ] {
        run_ip(command);
        wait_for_agreement(&relay, "192.0.2.1", ipv4_gateway).await;
        wait_for_agreement(&relay, "2001:db8::1", ipv6_gateway).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn follow_carrier_without_kernel_table() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.config.kernel = None;
    router.publish_routes(&["192.0.2.0/24 10.0.0.1 172.16.0.1"]);
    let relay = router.start_relay().await;
    for (state, next_hop) in [("down", "172.16.0.1"), ("up", "10.0.0.1")] {
        run_ip(&format!("link set v1 {state}"));
        wait_for_value(json!([next_hop, true]), async || {
            let (_, found) = get_path(&relay, "/v1/lookup/192.0.2.1").await;
            json!([found["next_hop"], found["healthy"]])
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn resolve_through_host_routes_and_report_unresolved() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.publish_routes(&["192.0.2.0/24 172.16.0.1", "2001:db8::/32 fd09::1"]);
    let relay = router.start_relay().await;
    wait_for_status(&relay, "unresolved_route_count", json!(2)).await;
    let (_, status) = get_path(&relay, "/v1/status").await;
    assert!(status["unresolved_next_hops"]["172.16.0.1"].is_string());
    let metrics = get_path(&relay, "/metrics").await.1.to_string();
    assert!(metrics.contains("ncurlew_edge_unresolved_routes 2"));

    run_ip("nexthop add id 7 via 10.0.1.7 dev w0");
    for (command, gateway) in [
        ("route add default via 10.0.1.99", "none"),
        ("route add 172.16.0.0/16 via 10.0.0.2 metric 5", "10.0.0.2"),
        (
            "route replace 172.16.0.0/16 via 10.0.0.3 metric 5",
            "10.0.0.3",
        ),
        ("route add 172.16.0.0/16 via 10.0.1.4 metric 1", "10.0.1.4"),
        ("link set w1 down", "10.0.0.3"),
        ("link set w1 up", "10.0.1.4"),
        ("nexthop replace id 7 via 10.0.1.7 dev w0", "10.0.1.4"),
        ("route add 172.16.0.0/24 nhid 7", "10.0.1.7"),
        ("nexthop delete id 7", "10.0.1.4"),
        ("address delete 10.0.1.100/24 dev w0", "10.0.0.3"),
        ("route add 172.16.0.0/24 via inet6 fd00::5", "fd00::5"),
        ("route add blackhole 172.16.0.1", "discard"),
        ("route replace unreachable 172.16.0.1", "none"),
        ("route delete 172.16.0.1", "fd00::5"),
        ("route add 172.16.0.1 dev v0 scope global", "172.16.0.1"),
    ] {
        run_ip(command);
        wait_for_agreement(&relay, "192.0.2.1", gateway).await;
    }
    for (command, gateway) in [
        ("route add blackhole fd09::/16", "discard"),
        (
            "route add fd09::/64 nexthop via fd00::2 nexthop via fd01::2",
            "fd00::2",
        ),
        ("route delete fd09::/64 via fd00::2", "fd01::2"),
        ("route replace fd09::/64 via fe80::2 dev v0", "fe80::2"),
    ] {
        run_ip(command);
        wait_for_agreement(&relay, "2001:db8::1", gateway).await;
    }
    wait_for_status(&relay, "unresolved_route_count", json!(0)).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn resolve_mapped_and_link_local_next_hops() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.publish_routes(&[
        "192.0.2.0/24 ::ffff:10.0.0.1 10.0.0.2",
        "198.51.100.0/24 10.0.0.100 10.0.0.255 224.0.0.1 0.0.0.0 fd00::100 10.0.0.3",
        "2001:db8:1::/48 ::ffff:10.0.0.1",
        "2001:db8:2::/48 fe80::1",
        "2001:db8:3::/48 fe80::2 fd00::2",
    ]);
    let relay = router.start_relay().await;
    wait_for_agreement(&relay, "192.0.2.1", "10.0.0.1").await;
    relay.report_next_hop([10, 0, 0, 1].into(), false).unwrap();
    wait_for_agreement(&relay, "192.0.2.1", "10.0.0.2").await;
    wait_for_agreement(&relay, "198.51.100.1", "10.0.0.3").await;
    wait_for_agreement(&relay, "2001:db8:1::1", "none").await;
    wait_for_agreement(&relay, "2001:db8:2::1", "none").await;
    wait_for_agreement(&relay, "2001:db8:3::1", "fd00::2").await;

    run_ip("neighbor add fe80::1 lladdr 02:00:00:00:00:01 dev w0");
    wait_for_agreement(&relay, "2001:db8:2::1", "fe80::1").await;
    assert_eq!(run_ip("route get 2001:db8:2::1")[0]["dev"], "w0");
    run_ip("link delete w0");
    wait_for_agreement(&relay, "2001:db8:3::1", "fe80::2").await;
    assert_eq!(run_ip("route get 2001:db8:3::1")[0]["dev"], "v0");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn undo_changes_of_other_programs() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    run_ip("route add 203.0.113.0/24 via 10.0.0.9 metric 2030");
    router.publish_routes(&[
        "192.0.2.0/24 10.0.0.1 10.0.0.2",
        "203.0.113.0/24 10.0.0.1",
        "2001:db8::/32 fd00::1 fd00::2",
    ]);
    let relay = router.start_relay().await;
    let error = "cannot write the route to 203.0.113.0/24: File exists (os error 17)";
    wait_for_status(&relay, "last_error", json!(error)).await;
    let objects = run_ip("nexthop show");
    let first = objects.iter().find(|other| other["gateway"] == "10.0.0.1");
    for command in [
        "route delete 203.0.113.0/24",
        &format!(
            "nexthop replace id {} via 10.0.0.9 dev v0 proto 203",
            first.unwrap()["id"]
        ),
        "nexthop flush groups",
        "nexthop flush dev v0",
        "route delete 203.0.113.0/24",
        "route delete 2001:db8::/32",
        "route replace 192.0.2.0/24 via 10.0.0.9 proto 203 metric 2030",
    ] {
        run_ip(command);
        wait_for_agreement(&relay, "192.0.2.1", "10.0.0.1").await;
        wait_for_agreement(&relay, "203.0.113.1", "10.0.0.1").await;
        wait_for_agreement(&relay, "2001:db8::1", "fd00::1").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_path_to_upstreams() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    run_ip("route add blackhole 172.16.0.1");
    router.publish_routes(&[
        "198.51.100.0/24 10.0.1.9",
        "198.51.100.2/32 172.16.0.1",
        "2001:db8::/32 fd01::9",
    ]);
    let check_upstreams = async || {
        wait_for_kernel("198.51.100.1", "10.0.0.1").await;
        wait_for_kernel("198.51.100.2", "10.0.0.1").await;
        wait_for_kernel("2001:db8::1", "fd00::1").await;
        assert_eq!(run_ip("route get 198.51.100.1")[0]["prefsrc"], "10.0.1.100");
    };
    let relay = router.start_relay().await;
    wait_for_agreement(&relay, "198.51.100.3", "10.0.1.9").await;
    wait_for_agreement(&relay, "2001:db8::2", "fd01::9").await;
    check_upstreams().await;

    // A relay that has no view finds the wrong routes of its previous run.
    relay.stop().await;
    run_commands(&[
        "route add blackhole 198.51.100.0/24 proto 203 metric 2030",
        "route add 2001:db8::/32 via fd01::9 proto 203 metric 2030",
    ]);
    std::fs::remove_dir_all(&router.directory).unwrap();
    router.server = router.fixture.start_server(1, build_options());
    let relay = router.start_relay().await;
    check_upstreams().await;
    assert!(relay.get_view().is_none());

    router.server = router.fixture.start_server(0, build_options());
    run_ip("route replace default via 10.0.0.2");
    wait_for_kernel("198.51.100.1", "10.0.0.2").await;
    router.publish_routes(&["198.51.100.0/24", "198.51.100.2/32", "2001:db8::/32"]);
    wait_for_status(&relay, "kernel_route_count", json!(0)).await;
    assert!(run_ip("route show table all proto 203").is_empty());
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_path_to_nodes_of_next_epoch_in_policy_table() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    router.config.kernel = Some(KernelConfig::new(100));
    run_ip("rule add lookup 100 priority 10");
    router.publish_routes(&["0.0.0.0/0 10.0.1.9"]);
    let relay = router.start_relay().await;
    wait_for_agreement(&relay, "203.0.113.1", "10.0.1.9").await;
    assert_eq!(get_kernel_gateway("198.51.100.1"), "10.0.0.1");

    let connector = router.config.follower.get_connector();
    let address = "203.0.113.1:1".parse().unwrap();
    let file = (router.fixture).sign_next_file(|file| file.nodes[1].api_address = address);
    connector.get_history().add_file(file).await.unwrap();
    wait_for_kernel("203.0.113.1", "10.0.0.1").await;
    wait_for_kernel("198.51.100.1", "10.0.1.9").await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_certified_path_to_upstreams_without_host_path() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    router.publish_routes(&["0.0.0.0/0 10.0.0.1 10.0.1.1"]);
    let relay = router.start_relay().await;
    run_ip("link set v0 down");
    wait_for_kernel("198.51.100.3", "10.0.1.1").await;
    router.publish_routes(&["198.51.100.0/24 10.0.1.9"]);
    wait_for_kernel("198.51.100.3", "10.0.1.9").await;
    assert_eq!(get_kernel_gateway("198.51.100.1"), "10.0.1.1");
    router.publish_routes(&["198.51.100.0/24", "0.0.0.0/0"]);
    wait_for_kernel("198.51.100.3", "none").await;
    relay.stop().await;

    let _relay = router.start_relay().await;
    router.publish_routes(&["192.0.2.0/24 10.0.1.2"]);
    wait_for_kernel("192.0.2.1", "10.0.1.2").await;
    assert_eq!(get_kernel_gateway("198.51.100.1"), "10.0.1.1");

    // No view follows this one, so after 30 s the relay tries the new route.
    router.publish_routes(&["0.0.0.0/0 10.0.1.3"]);
    wait_until(async || get_kernel_gateway("198.51.100.1") == "10.0.1.3").await;
}

/// The lists are too many for their groups to be replaced.
#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn fail_back_before_rewriting_routes() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    let routes =
        Vec::from_iter((1..99).map(|host| format!("100.64.{host}.0/24 10.0.0.1 10.0.1.{host}")));
    router.publish_routes(&Vec::from_iter(routes.iter().map(String::as_str)));
    let relay = router.start_relay().await;
    wait_for_agreement(&relay, "100.64.98.1", "10.0.0.1").await;
    run_ip("link set v1 down");
    wait_for_status(
        &relay,
        "unresolved_next_hops",
        json!({ "10.0.0.1": "its link is down" }),
    )
    .await;

    let notifications = netlink_sys::Socket::new(libc::NETLINK_ROUTE).unwrap();
    notifications.bind_auto().unwrap();
    for group in [libc::RTNLGRP_IPV4_ROUTE, RTNLGRP_NEXTHOP] {
        notifications.add_membership(group).unwrap();
    }
    (socket2::SockRef::from(&notifications).set_read_timeout(Some(EVENT_TIMEOUT))).unwrap();
    notifications.set_no_enobufs(true).unwrap();
    run_ip("link set v1 up");
    let (mut replaced_count, mut has_marker) = (0, false);
    while replaced_count < routes.len() {
        let mut buffer = [0; 4096];
        notifications.recv(&mut buffer, 0).unwrap();
        let message = netlink_packet_core::NetlinkBuffer::new(&buffer[..]).unwrap();
        assert_ne!(
            message.message_type(),
            libc::RTM_NEWROUTE,
            "after {replaced_count} members"
        );
        let names_primary = message
            .payload()
            .chunks(4)
            .any(|word| word == [10, 0, 0, 1]);
        let is_replacement = message.flags() & netlink_packet_core::NLM_F_REPLACE != 0;
        has_marker |= message
            .payload()
            .chunks(4)
            .any(|word| word == MARKER_ID.to_ne_bytes());
        assert!(
            has_marker || !is_replacement,
            "a crash would leave the mode cleared"
        );
        replaced_count += usize::from(is_replacement && names_primary);
    }
    wait_for_agreement(&relay, "100.64.98.1", "10.0.0.1").await;
    relay.stop().await;
    let mode = std::fs::read_to_string(COMPATIBILITY_MODE_PATH);
    assert_eq!(mode.unwrap(), "1\n");
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn restore_compatibility_mode_only_if_a_relay_cleared_it() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    std::fs::write(COMPATIBILITY_MODE_PATH, "0").unwrap();
    for (has_crashed, gateway, expected_mode) in
        [(false, "10.0.0.1", "0\n"), (true, "10.0.0.2", "1\n")]
    {
        if has_crashed {
            run_ip(&format!("nexthop add id {MARKER_ID} blackhole"));
        }
        router.publish_routes(&[&format!("192.0.2.0/24 {gateway}")]);
        let relay = router.start_relay().await;
        wait_for_kernel("192.0.2.1", gateway).await;
        relay.stop().await;
        assert_eq!(
            std::fs::read_to_string(COMPATIBILITY_MODE_PATH).unwrap(),
            expected_mode
        );
        assert!(
            run_ip("nexthop show")
                .iter()
                .all(|object| object["protocol"] == "203")
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_path_to_upstreams_that_policy_rules_select() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    router.publish_routes(&["198.51.100.0/24 10.0.0.9", "2001:db8::/32 fd00::9"]);
    let relay = router.start_relay().await;
    wait_for_agreement(&relay, "198.51.100.3", "10.0.0.9").await;
    wait_for_agreement(&relay, "2001:db8::2", "fd00::9").await;
    for (family, upstream, [main, first, second]) in [
        ("-4", "198.51.100.1", ["10.0.0.1", "10.0.1.1", "10.0.1.2"]),
        ("-6", "2001:db8::1", ["fd00::1", "fd01::1", "fd01::2"]),
    ] {
        for (command, gateway) in [
            (format!("route add default via {first} table 7"), main),
            ("rule add priority 30 not fwmark 1 lookup 7".into(), first),
            (
                "rule add priority 10 lookup main suppress_prefixlength 0".into(),
                first,
            ),
            ("rule add priority 20 fwmark 2 unreachable".into(), first),
            (
                format!("route replace default via {second} table 7"),
                second,
            ),
            (
                format!("rule add priority 25 to {upstream} goto 32766"),
                main,
            ),
            ("rule delete priority 25".into(), second),
            ("route flush table 7".into(), main),
        ] {
            run_ip(&format!("{family} {command}"));
            wait_for_kernel(upstream, gateway).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn restore_routes_that_were_rejected_while_their_groups_were_deleted() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    let routes =
        Vec::from_iter((1..=50).map(|index| format!("2001:db8:{index}::/48 fd00::1:{index}")));
    router.publish_routes(&Vec::from_iter(routes.iter().map(String::as_str)));
    let _relay = router.start_relay().await;
    let count_routes = async || json!(run_ip("-6 route show proto 203").len());
    wait_for_value(json!(routes.len()), count_routes).await;
    for _ in 0..20 {
        // Linux notifies the deletion of each IPv6 route before that of its group. The command fails
        // if the relay deletes an object first.
        try_ip("nexthop flush dev v0").ok();
        wait_for_value(json!(routes.len()), count_routes).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn attribute_each_rejection_to_its_route_while_groups_are_created() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    let list_routes = |step| {
        (1..=4000)
            .step_by(step)
            .map(|index| (index, format!("2001:db8:{index}::/48")))
    };
    // Another program blocks every second route.
    let commands = String::from_iter(
        list_routes(2).map(|(_, prefix)| format!("route add {prefix} via fd00::9 metric 2030\n")),
    );
    let batch_path = router.directory.path().join("commands");
    std::fs::write(&batch_path, commands).unwrap();
    run_ip(&format!("-batch {}", batch_path.display()));
    let routes =
        Vec::from_iter(list_routes(1).map(|(index, prefix)| format!("{prefix} fd00::1:{index}")));
    router.publish_routes(&Vec::from_iter(routes.iter().map(String::as_str)));
    let relay = router.start_relay().await;
    wait_until(async || !relay.get_kernel_status().is_loading).await;
    assert_eq!(relay.get_kernel_status().route_count, 2000);
    let installed = run_ip("-6 route show proto 203");
    assert_eq!(
        installed
            .iter()
            .filter(|route| route["nhid"].is_u64())
            .count(),
        2000
    );
}
