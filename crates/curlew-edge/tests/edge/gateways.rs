//! Gateways that stop answering neighbor requests while their link keeps its carrier.

use std::net::UdpSocket;
use std::process::Command;

use serde_json::json;

use crate::namespace::{enter_namespace, run_ip, try_ip};
use crate::relay::get_path;
use crate::resolver::{Router, run_commands, wait_for_agreement, wait_for_kernel, wait_for_status};
use crate::route_types::Daemon;
use crate::support::wait_until;

/// The namespace at the other end of link `v0`.
struct Peer(Daemon);

impl Peer {
    async fn start() -> Self {
        let child = Command::new("unshare")
            .args(["--net", "sleep", "600"])
            .spawn();
        let peer = Self(Daemon(child.unwrap()));
        let process_id = peer.0.0.id().to_string();
        let read_namespace =
            |process| std::fs::read_link(format!("/proc/{process}/ns/net")).unwrap();
        wait_until(async || read_namespace(process_id.as_str()) != read_namespace("self")).await;
        run_ip(&format!("link set v1 netns {process_id}"));
        peer.run_ip("link set v1 up");
        peer
    }

    fn run_ip(&self, arguments: &str) {
        let status = Command::new("nsenter")
            .args(["--net", "--target", &self.0.0.id().to_string(), "ip"])
            .args(arguments.split(' '))
            .status();
        assert!(status.unwrap().success(), "ip {arguments}");
    }
}

fn send_packet(address: &str) {
    let local_address = if address.contains(':') {
        "[::]:0"
    } else {
        "0.0.0.0:0"
    };
    UdpSocket::bind(local_address)
        .unwrap()
        .send_to(&[0], (address, 9))
        .unwrap();
}

/// The command fails if Linux evicts an entry that it has just listed.
async fn flush_neighbors() {
    wait_until(async || try_ip("neighbor flush dev v0 nud all").is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn avoid_gateway_until_it_answers_again() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    let peer = Peer::start().await;
    run_commands(&[
        "route add 172.16.1.0/24 via 10.0.0.1",
        "route add 172.16.2.0/24 nexthop via 10.0.0.1 nexthop via 10.0.1.2",
    ]);
    router.publish_routes(&[
        "100.64.0.0/24 10.0.0.1 10.0.1.1",
        "100.64.1.0/24 172.16.1.1 10.0.1.1",
        "100.64.2.0/24 172.16.2.1",
        "100.64.3.0/24 10.0.0.1",
        "100.64.4.0/24 10.0.0.1@9 10.0.1.1@1",
        "2001:db8::/32 fd00::1 fd01::1",
    ]);
    let cases = [
        ("100.64.0.1", ["10.0.0.1", "10.0.1.1"]),
        ("100.64.1.1", ["10.0.0.1", "10.0.1.1"]),
        ("100.64.2.1", ["10.0.0.1", "10.0.1.2"]),
        ("100.64.3.1", ["10.0.0.1", "10.0.0.1"]),
        ("2001:db8::1", ["fd00::1", "fd01::1"]),
    ];
    let check_routes = async |relay: &_, has_failed: bool| {
        for (address, gateways) in cases {
            wait_for_agreement(relay, address, gateways[usize::from(has_failed)]).await;
        }
    };
    let relay = router.start_relay().await;
    check_routes(&relay, false).await;
    // The first neighbor is no gateway, so its failure must not be listed.
    for address in ["10.0.0.77", "100.64.0.1", "2001:db8::1"] {
        send_packet(address);
    }
    check_routes(&relay, true).await;

    relay.stop().await;
    // Linux evicts failed entries without this flag once all namespaces together have 128 neighbors.
    for gateway in ["10.0.0.1", "fd00::1"] {
        run_ip(&format!(
            "neighbor replace {gateway} dev v0 nud failed extern_learn"
        ));
    }
    let relay = router.start_relay().await;
    wait_for_status(&relay, "failed_gateways", json!(["10.0.0.1", "fd00::1"])).await;
    flush_neighbors().await;
    check_routes(&relay, true).await;
    let (_, found) = get_path(&relay, "/v1/lookup/100.64.4.1").await;
    assert_eq!(
        found["shares"],
        json!([{ "next_hop": "10.0.1.1", "weight": 1 }])
    );
    assert_eq!(
        get_path(&relay, "/v1/lookup/100.64.3.1").await.1["healthy"],
        false
    );

    // No packet goes to the gateways, so only the relay's probes can find them.
    peer.run_ip("address add 10.0.0.1/24 dev v1");
    peer.run_ip("address add fd00::1/64 dev v1 nodad");
    check_routes(&relay, false).await;
    wait_for_status(&relay, "failed_gateways", json!([])).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn move_upstream_from_failed_gateway_and_back() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.add_remote_nodes();
    let peer = Peer::start().await;
    router.publish_routes(&["198.51.100.0/24 10.0.1.9"]);
    let _relay = router.start_relay().await;
    wait_for_kernel("198.51.100.3", "10.0.1.9").await;
    wait_for_kernel("198.51.100.1", "10.0.0.1").await;
    send_packet("198.51.100.1");
    wait_for_kernel("198.51.100.1", "10.0.1.9").await;
    peer.run_ip("address add 10.0.0.1/24 dev v1");
    wait_for_kernel("198.51.100.1", "10.0.0.1").await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn avoid_failed_gateway_whose_entry_is_deleted_before_first_view() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    let _peer = Peer::start().await;
    let relay = router.start_relay().await;
    send_packet("10.0.0.1");
    wait_for_status(&relay, "failed_gateways", json!(["10.0.0.1"])).await;
    flush_neighbors().await;
    // The second failure shows that the relay has seen the deletion.
    send_packet("10.0.0.77");
    wait_for_status(&relay, "failed_gateways", json!(["10.0.0.1", "10.0.0.77"])).await;

    // The first batch of routes does not use the gateway.
    let other_routes =
        (0..5000).map(|index| format!("100.64.{}.{}/32 10.0.1.1", index >> 8, index & 255));
    let routes = Vec::from_iter(other_routes.chain(["192.0.2.0/24 10.0.0.1 10.0.1.1".into()]));
    router.publish_routes(&Vec::from_iter(routes.iter().map(String::as_str)));
    wait_for_status(&relay, "failed_gateways", json!(["10.0.0.1"])).await;
    wait_for_agreement(&relay, "192.0.2.1", "10.0.1.1").await;
}
