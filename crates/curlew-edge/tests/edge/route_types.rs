//! Discard routes and weights, with real packets in a network namespace that the test creates.

use std::net::{IpAddr, UdpSocket};
use std::process::{Child, Command};

use serde_json::json;

use crate::namespace::{enter_namespace, run_ip};
use crate::relay::get_path;
use crate::resolver::{Router, run_commands, wait_for_agreement, wait_for_status, wait_for_value};

const LINKS: [&str; 3] = ["v0", "w0", "x0"];
const PACKET_COUNT: u16 = 2000;
const WEIGHTED_ROUTES: [&str; 2] = [
    "100.64.0.0/16 10.0.0.1@3 10.0.1.1@1 10.0.2.1",
    "2001:db8::/48 fd00::1@3 fd01::1@1 fd02::1",
];

/// Adds the link `x0` (10.0.2.0/24, fd02::/64).
fn create_router() -> Router {
    let router = Router::new();
    run_commands(&[
        "link add x0 up type veth peer name x1",
        "link set x1 up",
        "address add 10.0.2.100/24 dev x0",
        "address add fd02::100/64 dev x0 nodad",
    ]);
    router
}

fn list_gateways(link_index: usize) -> [IpAddr; 2] {
    [
        format!("10.0.{link_index}.1"),
        format!("fd0{link_index}::1"),
    ]
    .map(|text| text.parse().unwrap())
}

fn count_sent_packets() -> [u64; 3] {
    LINKS.map(|link| {
        let links = run_ip(&format!("-statistics link show {link}"));
        links[0]["stats64"]["tx"]["packets"].as_u64().unwrap()
    })
}

/// Sends one packet to each of many addresses, and returns the percentage that left through each link.
fn measure_percentages(is_ipv6: bool) -> [u64; 3] {
    // A carrier loss removes these entries.
    for (index, link) in LINKS.iter().enumerate() {
        let gateway = list_gateways(index)[usize::from(is_ipv6)];
        run_ip(&format!(
            "neighbor replace {gateway} lladdr 02:00:00:00:00:01 dev {link}"
        ));
    }
    let socket = UdpSocket::bind(if is_ipv6 { "[::]:0" } else { "0.0.0.0:0" }).unwrap();
    let before = count_sent_packets();
    for index in 1..=PACKET_COUNT {
        let [high, low] = index.to_be_bytes();
        let destination: IpAddr = if is_ipv6 {
            [0x2001, 0xdb8, 0, 0, 0, 0, 0, index].into()
        } else {
            [100, 64, high, low].into()
        };
        // A blackhole route makes a local sender fail.
        socket.send_to(&[0], (destination, 9)).ok();
    }
    let after = count_sent_packets();
    std::array::from_fn(|index| (after[index] - before[index]) * 100 / u64::from(PACKET_COUNT))
}

async fn wait_for_percentages(expected: [u64; 3]) {
    for is_ipv6 in [false, true] {
        wait_for_value(json!([is_ipv6, expected]), async || {
            let actual = measure_percentages(is_ipv6);
            // Flows are hashed, and the links also carry IPv6 multicast.
            let is_close = (actual.iter().zip(expected)).all(|(actual, expected)| {
                actual.abs_diff(expected) <= if expected % 100 == 0 { 0 } else { 5 }
            });
            json!([is_ipv6, if is_close { expected } else { actual }])
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn split_packets_by_weight_among_working_next_hops() {
    if enter_namespace() {
        check_weighted_routes(false).await;
    }
}

/// FRR's zebra ignores a route whose nexthop object has one of the relay's ids.
#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn split_packets_without_nexthop_objects_beside_routing_daemon() {
    if enter_namespace() {
        check_weighted_routes(true).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn replace_groups_by_multipath_routes_and_merge_equal_gateways() {
    if !enter_namespace() {
        return;
    }
    let mut router = create_router();
    run_commands(&[
        "route add 172.16.0.0/16 via 10.0.0.1",
        "route add fd09::/64 via fd00::1",
    ]);
    router.publish_routes(&[
        "100.64.0.0/16 172.16.0.1@240 172.16.0.2@240 10.0.1.1@160",
        "2001:db8::/48 fd09::1@240 fd09::2@240 fd01::1@160",
    ]);
    for hide_backups in [false, true, false, true] {
        router.config.kernel.as_mut().unwrap().hide_backups = hide_backups;
        let relay = router.start_relay().await;
        wait_for_value(json!(hide_backups), async || {
            json!(run_ip("nexthop show").is_empty())
        })
        .await;
        wait_for_percentages([75, 25, 0]).await;
        assert_eq!(relay.get_kernel_status().last_error, None);
        relay.stop().await;
    }
    router.publish_routes(&["100.64.0.0/16", "2001:db8::/48"]);
    let _relay = router.start_relay().await;
    wait_for_percentages([0, 0, 0]).await;
}

async fn check_weighted_routes(hide_backups: bool) {
    let mut router = create_router();
    router.config.kernel.as_mut().unwrap().hide_backups = hide_backups;
    router.publish_routes(&WEIGHTED_ROUTES);
    let relay = router.start_relay().await;
    wait_for_percentages([75, 25, 0]).await;

    let objects = run_ip("nexthop show");
    assert_eq!(objects.is_empty(), hide_backups);
    relay.stop().await;
    let relay = router.start_relay().await;
    // A discard route needs no object.
    router.publish_routes(&["192.0.2.0/24 discard"]);
    wait_for_agreement(&relay, "192.0.2.1", "discard").await;
    wait_for_status(&relay, "kernel_pending_count", json!(0)).await;
    assert_eq!(
        run_ip("nexthop show"),
        objects,
        "a restart keeps the groups"
    );

    for (link_index, is_healthy, expected) in [
        (1, false, [100, 0, 0]),
        (0, false, [0, 0, 100]),
        (1, true, [0, 100, 0]),
        (0, true, [75, 25, 0]),
    ] {
        for gateway in list_gateways(link_index) {
            relay.report_next_hop(gateway, is_healthy).unwrap();
        }
        wait_for_percentages(expected).await;
        let (table, mut counts) = (relay.build_forwarding_table(), [0u64; 3]);
        let addresses = Vec::from_iter(
            (0..10_000u32).map(|index| IpAddr::from((0x6440_0000 + index).to_be_bytes())),
        );
        for found in table.lookup_addresses(&addresses) {
            counts[(0..3)
                .position(|index| list_gateways(index)[0] == found.unwrap().next_hop)
                .unwrap()] += 1;
        }
        for (count, percentage) in counts.into_iter().zip(expected) {
            assert!(count.abs_diff(100 * percentage) < 300, "{counts:?}");
        }
    }
    for (command, expected) in [
        ("link set v1 down", [0, 100, 0]),
        ("link set w1 down", [0, 0, 100]),
        ("link set v1 up", [100, 0, 0]),
        ("link set w1 up", [75, 25, 0]),
    ] {
        run_ip(command);
        wait_for_percentages(expected).await;
    }
    let (_, found) = get_path(&relay, "/v1/lookup/100.64.0.1").await;
    let shares =
        json!([{ "next_hop": "10.0.0.1", "weight": 3 }, { "next_hop": "10.0.1.1", "weight": 1 }]);
    assert_eq!(
        json!([found["weights"], found["shares"]]),
        json!([[3, 1], shares])
    );
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn drop_packets_of_discard_route() {
    if !enter_namespace() {
        return;
    }
    let mut router = create_router();
    router.publish_routes(&["100.64.0.0/10 10.0.0.1", "2001:db8::/32 fd00::1"]);
    let relay = router.start_relay().await;
    let discard_routes = ["100.64.0.0/16 discard", "2001:db8::/48 discard"];
    for (routes, expected) in [
        (WEIGHTED_ROUTES, [75, 25, 0]),
        (["100.64.0.0/16", "2001:db8::/48"], [100, 0, 0]),
    ] {
        router.publish_routes(&discard_routes);
        for address in ["100.64.0.1", "2001:db8::1"] {
            wait_for_agreement(&relay, address, "discard").await;
        }
        wait_for_percentages([0, 0, 0]).await;
        router.publish_routes(&routes);
        wait_for_percentages(expected).await;
    }
}

pub struct Daemon(pub Child);

impl Drop for Daemon {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn hide_backups_from_bird() {
    if !enter_namespace() {
        return;
    }
    let mut router = create_router();
    router.config.kernel.as_mut().unwrap().hide_backups = true;
    router.publish_routes(&[WEIGHTED_ROUTES[0], "192.0.2.0/24 10.0.0.1 10.0.2.1"]);
    let relay = router.start_relay().await;
    wait_for_agreement(&relay, "192.0.2.1", "10.0.0.1").await;
    let directory = tempfile::tempdir().unwrap();
    let config = "router id 10.0.0.100; protocol device {}\n\
                  protocol kernel { learn; scan time 3600; ipv4 { import all; }; }\n";
    std::fs::write(directory.path().join("bird.conf"), config).unwrap();
    let build_command = |program, arguments: &[&str]| {
        let mut command = Command::new(program);
        command
            .args(["-s", "bird.ctl"])
            .args(arguments)
            .current_dir(&directory);
        command
    };
    let _bird = Daemon(
        build_command("bird", &["-f", "-c", "bird.conf"])
            .spawn()
            .expect("BIRD 2 is in PATH"),
    );
    let list_learned_gateways = |prefix| {
        let output = build_command("birdc", &["show", "route", prefix])
            .output()
            .unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        json!(Vec::from_iter(
            text.split("via ")
                .skip(1)
                .map(|path| path.split(' ').next())
        ))
    };
    for (is_healthy, expected) in [
        (true, json!([["10.0.0.1", "10.0.1.1"], ["10.0.0.1"]])),
        (false, json!([["10.0.1.1"], ["10.0.2.1"]])),
    ] {
        relay
            .report_next_hop(list_gateways(0)[0], is_healthy)
            .unwrap();
        wait_for_value(expected, async || {
            json!(["100.64.0.0/16", "192.0.2.0/24"].map(list_learned_gateways))
        })
        .await;
    }
}
