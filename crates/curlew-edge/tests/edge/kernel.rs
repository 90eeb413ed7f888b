//! Kernel routes, in a network namespace that the test creates.

use std::collections::BTreeSet;
use std::net::UdpSocket;

use curlew_edge::{KernelConfig, Relay, RelayConfig};
use serde_json::Value;
use tempfile::TempDir;

use crate::fixture::Fixture;
use crate::namespace::{enter_namespace, run_ip, set_up_link};
use crate::support::*;

pub fn build_kernel_config(fixture: &Fixture) -> (RelayConfig, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let mut config = fixture.build_relay_config(&directory);
    config.kernel = Some(KernelConfig::new(254));
    (config, directory)
}

/// Of a group, returns the first member.
pub fn get_gateway(route: &Value) -> String {
    let next_hop = route["nexthops"].get(0).unwrap_or(route);
    let gateway = next_hop["gateway"]
        .as_str()
        .or(next_hop["via"]["host"].as_str());
    gateway.unwrap_or_default().to_owned()
}

fn list_routes(protocol: &str) -> BTreeSet<String> {
    let routes = ["-4", "-6"]
        .into_iter()
        .flat_map(|family| run_ip(&format!("{family} route show proto {protocol}")));
    routes
        .map(|route| format!("{} {}", route["dst"].as_str().unwrap(), get_gateway(&route)))
        .collect()
}

#[track_caller]
fn wait_for_routes(expected: &[&str]) -> impl Future<Output = ()> {
    let expected: BTreeSet<String> = expected.iter().map(ToString::to_string).collect();
    wait_until(async move || list_routes(&KernelConfig::DEFAULT_PROTOCOL.to_string()) == expected)
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn synchronize_only_own_routes() {
    if !enter_namespace() {
        return;
    }
    set_up_link();
    for arguments in [
        "route add 100.64.0.0/24 via 10.0.0.9 proto static",
        "route add 100.64.1.0/24 via 10.0.0.9 proto static metric 2030",
        "nexthop add id 4000000000 via 10.0.0.9 dev v0 proto 203",
    ] {
        run_ip(arguments);
    }
    let foreign_routes = list_routes("static");
    let (mut fixture, server) = start_cluster();
    let (config, _directory) = build_kernel_config(&fixture);
    let relay = Relay::start(config.clone()).await.unwrap();

    let routes = [
        "192.0.2.0/24 10.0.0.1 10.0.0.2",
        "192.0.2.128/25 fd00::1",
        "2001:db8::/32 10.0.0.1 fd00::1 fd00::2",
        // The first next hop is on no link.
        "0.0.0.0/0 172.16.0.1 10.0.0.3",
        "100.64.0.0/24 10.0.0.1",
        "100.64.1.0/24 10.0.0.1",
    ];
    fixture.publish_view(&[&server], parse_routes(1, &routes));
    wait_for_routes(&[
        "192.0.2.0/24 10.0.0.1",
        "192.0.2.128/25 fd00::1",
        "2001:db8::/32 fd00::1",
        "default 10.0.0.3",
        "100.64.0.0/24 10.0.0.1",
    ])
    .await;
    let get_object_id = || run_ip("route show 192.0.2.0/24")[0]["nhid"].as_u64();
    let object_id = get_object_id();
    assert!(object_id.is_some());
    for address in ["192.0.2.1", "192.0.2.200"] {
        let found = relay
            .build_forwarding_table()
            .lookup_address(address.parse().unwrap())
            .unwrap()
            .next_hop;
        assert_eq!(
            get_gateway(&run_ip(&format!("route get {address}"))[0]),
            found.to_string()
        );
    }

    fixture.publish_view(
        &[&server],
        parse_routes(
            2,
            &[
                "100.64.0.0/24",
                "100.64.1.0/24",
                "192.0.2.128/25 172.16.0.1",
            ],
        ),
    );
    for (is_healthy, expected) in [
        (
            false,
            [
                "192.0.2.0/24 10.0.0.2",
                "2001:db8::/32 fd00::2",
                "default 10.0.0.3",
            ],
        ),
        (
            true,
            [
                "192.0.2.0/24 10.0.0.1",
                "2001:db8::/32 fd00::1",
                "default 10.0.0.3",
            ],
        ),
    ] {
        for next_hop in ["10.0.0.1", "fd00::1"] {
            relay
                .report_next_hop(next_hop.parse().unwrap(), is_healthy)
                .unwrap();
        }
        wait_for_routes(&expected).await;
        assert_eq!(get_object_id(), object_id);
    }

    relay.stop().await;
    run_ip("route delete 2001:db8::/32");
    wait_for_routes(&["192.0.2.0/24 10.0.0.1", "default 10.0.0.3"]).await;
    fixture.publish_view(
        &[&server],
        parse_routes(3, &["0.0.0.0/0", "192.0.2.0/24 10.0.0.4"]),
    );
    let _relay = Relay::start(config).await.unwrap();
    wait_for_routes(&["192.0.2.0/24 10.0.0.4", "2001:db8::/32 fd00::1"]).await;
    assert_eq!(list_routes("static"), foreign_routes);

    // The foreign object, a group with three members and a group with one remain.
    wait_until(async || run_ip("nexthop show").len() == 7).await;
    assert_eq!(
        get_gateway(&run_ip("nexthop show id 4000000000")[0]),
        "10.0.0.9"
    );

    // The kernel removes every route and the IPv6 address of a link that goes down.
    run_ip("link set v0 down");
    wait_for_routes(&[]).await;
    run_ip("link set v0 up");
    wait_for_routes(&["192.0.2.0/24 10.0.0.4"]).await;
}

/// Waits until the kernel forwards 16 flows of each family to the gateways that end in `host`.
async fn wait_for_gateway(host: u8) {
    let is_forwarded = |address: String, expected: String| {
        get_gateway(&run_ip(&format!("route get {address}"))[0]) == expected
    };
    wait_until(async || {
        (1..=16).all(|flow| {
            is_forwarded(format!("192.0.2.{flow}"), format!("10.0.0.{host}"))
                && is_forwarded(format!("2001:db8::{flow}"), format!("fd00::{host}"))
        })
    })
    .await;
}

fn report_gateways(relay: &Relay, host: u8, is_healthy: bool) {
    for address in [format!("10.0.0.{host}"), format!("fd00::{host}")] {
        relay
            .report_next_hop(address.parse().unwrap(), is_healthy)
            .unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn fail_over_through_eight_gateways_without_rewriting_routes() {
    if !enter_namespace() {
        return;
    }
    set_up_link();
    let (mut fixture, server) = start_cluster();
    let (config, _directory) = build_kernel_config(&fixture);
    let relay = Relay::start(config.clone()).await.unwrap();
    let routes =
        [("192.0.2.0/24", "10.0.0."), ("2001:db8::/32", "fd00::")].map(|(prefix, subnet)| {
            (1..=8).fold(prefix.to_owned(), |text, host| {
                format!("{text} {subnet}{host}")
            })
        });
    fixture.publish_view(&[&server], parse_routes(1, &[&routes[0], &routes[1]]));
    wait_for_routes(&["192.0.2.0/24 10.0.0.1", "2001:db8::/32 fd00::1"]).await;
    let get_group_ids = || {
        ["-4", "-6"].map(|family| {
            run_ip(&format!("{family} route show proto 203"))[0]["nhid"]
                .as_u64()
                .unwrap()
        })
    };
    let group_ids = get_group_ids();
    relay.stop().await;

    // A connected socket caches its route. Its datagrams end at the veth pair of this namespace.
    let sockets =
        [("0.0.0.0:0", "192.0.2.1:9"), ("[::]:0", "[2001:db8::1]:9")].map(|(local, remote)| {
            let socket = UdpSocket::bind(local).unwrap();
            socket.set_nonblocking(true).unwrap();
            socket.connect(remote).unwrap();
            socket.send(&[]).unwrap();
            socket
        });
    let relay = Relay::start(config).await.unwrap();
    report_gateways(&relay, 1, false);
    wait_until(async || {
        sockets.iter().for_each(|socket| drop(socket.send(&[])));
        ["10.0.0.2", "fd00::2"]
            .iter()
            .all(|gateway| !run_ip(&format!("neighbor show {gateway}")).is_empty())
    })
    .await;
    // Nothing answers those requests, and only the reports below may fail a gateway.
    for gateway in ["10.0.0.1", "10.0.0.2", "fd00::1", "fd00::2"] {
        run_ip(&format!(
            "neighbor replace {gateway} lladdr 02:00:00:00:00:01 dev v0"
        ));
    }

    let failures = (2..=8).map(|host| (host, false, host % 8 + 1));
    for (host, is_healthy, expected) in failures.chain([
        (5, true, 5),
        (7, true, 5),
        (2, true, 2),
        (2, false, 5),
        (5, false, 7),
    ]) {
        report_gateways(&relay, host, is_healthy);
        wait_for_gateway(expected).await;
    }
    assert_eq!(get_group_ids(), group_ids);
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn fail_over_and_back_with_many_lists() {
    if !enter_namespace() {
        return;
    }
    set_up_link();
    let (mut fixture, server) = start_cluster();
    let (config, _directory) = build_kernel_config(&fixture);
    let relay = Relay::start(config).await.unwrap();
    let routes = Vec::from_iter(
        (3..99).map(|host| format!("100.64.{host}.0/24 10.0.0.1 10.0.0.2 10.0.0.{host}")),
    );
    fixture.publish_view(
        &[&server],
        parse_routes(1, &Vec::from_iter(routes.iter().map(String::as_str))),
    );
    for gateway in [1, 2, 1, 2, 1] {
        report_gateways(&relay, 1, gateway == 1);
        let expected =
            BTreeSet::from_iter((3..99).map(|host| format!("100.64.{host}.0/24 10.0.0.{gateway}")));
        wait_until(async || list_routes("203") == expected).await;
    }
    wait_until(async || run_ip("nexthop show groups").len() == routes.len()).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn skip_nexthop_ids_of_other_protocol() {
    if !enter_namespace() {
        return;
    }
    set_up_link();
    let first_id: u32 = 1 << 31 | (KernelConfig::DEFAULT_PRIORITY * 257 + 254) << 16;
    for id in first_id..first_id + 16 {
        run_ip(&format!(
            "nexthop add id {id} via 10.0.0.9 dev v0 proto static"
        ));
    }
    let foreign_objects = run_ip("nexthop show protocol 4");
    assert_eq!(foreign_objects.len(), 16);
    let (mut fixture, server) = start_cluster();
    let (config, _directory) = build_kernel_config(&fixture);
    let _relay = Relay::start(config).await.unwrap();
    let routes = parse_routes(1, &["192.0.2.0/24 10.0.0.1 10.0.0.2"]);
    fixture.publish_view(&[&server], routes);
    wait_for_routes(&["192.0.2.0/24 10.0.0.1"]).await;
    assert!(run_ip("route show 192.0.2.0/24")[0]["nhid"].is_u64());

    fixture.publish_view(&[&server], parse_routes(2, &["192.0.2.0/24"]));
    wait_for_routes(&[]).await;
    wait_until(async || run_ip("nexthop show") == foreign_objects).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn refuse_second_relay_with_same_nexthop_ids() {
    if !enter_namespace() {
        return;
    }
    set_up_link();
    let (fixture, _server) = start_cluster();
    let (config, _directory) = build_kernel_config(&fixture);
    let relay = Relay::start(config).await.unwrap();
    let (mut config, _directory) = build_kernel_config(&fixture);
    config.kernel = Some(KernelConfig::new(100));
    Relay::start(config.clone()).await.unwrap().stop().await;

    config.kernel = Some(KernelConfig {
        priority: KernelConfig::DEFAULT_PRIORITY - 1,
        ..KernelConfig::new(254 + 257)
    });
    let error = Relay::start(config.clone()).await.err().unwrap();
    assert!(
        error.to_string().contains("kernel protocol is 203"),
        "{error}"
    );
    relay.stop().await;
    Relay::start(config).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn change_and_delete_own_routes_that_audit_has_not_listed() {
    if !enter_namespace() {
        return;
    }
    set_up_link();
    let (mut fixture, server) = start_cluster();
    let (config, _directory) = build_kernel_config(&fixture);
    let _relay = Relay::start(config).await.unwrap();
    fixture.publish_view(&[&server], parse_routes(1, &["2001:db8:9::/48 fd00::1"]));
    wait_for_routes(&["2001:db8:9::/48 fd00::1"]).await;
    for prefix in ["2001:db8:1::/48", "2001:db8:2::/48"] {
        run_ip(&format!(
            "route add {prefix} via fd00::1 proto 203 metric 2030"
        ));
    }

    // The second next hop does not resolve. The last view is written after the others.
    let routes = [
        "2001:db8:1::/48 fd00::2",
        "2001:db8:2::/48 fd01::2",
        "2001:db8:9::/48 fd00::2",
    ];
    fixture.publish_view(&[&server], parse_routes(2, &routes));
    wait_until(async || list_routes("203").contains(routes[2])).await;
    fixture.publish_view(&[&server], parse_routes(3, &["2001:db8:9::/48"]));
    wait_until(async || !list_routes("203").contains(routes[2])).await;
    assert_eq!(list_routes("203"), BTreeSet::from([routes[0].to_owned()]));
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn install_routes_in_table_that_does_not_exist_yet() {
    if !enter_namespace() {
        return;
    }
    set_up_link();
    let (mut fixture, server) = start_cluster();
    let (mut config, _directory) = build_kernel_config(&fixture);
    config.kernel = Some(KernelConfig::new(1000));
    let _relay = Relay::start(config).await.unwrap();
    fixture.publish_view(&[&server], parse_routes(1, &["192.0.2.0/24 10.0.0.1"]));
    wait_until(async || !run_ip("route show table all proto 203").is_empty()).await;
    assert_eq!(get_gateway(&run_ip("route show table 1000")[0]), "10.0.0.1");
}
