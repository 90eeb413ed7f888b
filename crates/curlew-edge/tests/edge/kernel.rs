//! Kernel routes, in a network namespace that the test creates.

use std::collections::BTreeSet;
use std::process::Command;

use curlew_edge::{KernelConfig, Relay};
use serde_json::Value;

use crate::support::*;

const NAMESPACE_VARIABLE: &str = "CURLEW_TEST_IN_NAMESPACE";

/// Runs the current test again in a new namespace, and returns whether this is that second run.
fn enter_namespace() -> bool {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return true;
    }
    let build_command = || {
        let mut command = Command::new("unshare");
        command
            .args(["--map-root-user", "--net"])
            .env(NAMESPACE_VARIABLE, "1");
        command
    };
    let trial = build_command()
        .args("ip link add v0 type veth peer name v1".split(' '))
        .output();
    if !trial.as_ref().is_ok_and(|output| output.status.success()) {
        eprintln!("skipped: cannot create a network namespace with a veth pair: {trial:?}");
        return false;
    }
    let test_name = std::thread::current().name().unwrap().to_owned();
    let output = build_command()
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", &test_name])
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("ok. 1 passed"), "{text}");
    false
}

fn run_ip(arguments: &str) -> Vec<Value> {
    let output = Command::new("ip")
        .arg("-json")
        .args(arguments.split(' '))
        .output()
        .unwrap();
    assert!(output.status.success(), "ip {arguments}: {output:?}");
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}

fn get_gateway(route: &Value) -> &str {
    route["gateway"]
        .as_str()
        .or(route["via"]["host"].as_str())
        .unwrap()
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
async fn synchronize_only_own_routes() {
    if !enter_namespace() {
        return;
    }
    for arguments in [
        "link set lo up",
        "link add v0 type veth peer name v1",
        "link set v1 up",
        "link set v0 up",
        "address add 10.0.0.100/24 dev v0",
        "address add fd00::100/64 dev v0 nodad",
        "route add 100.64.0.0/24 via 10.0.0.9 proto static",
        "route add 100.64.1.0/24 via 10.0.0.9 proto static metric 2030",
    ] {
        run_ip(arguments);
    }
    let foreign_routes = list_routes("static");
    let (mut fixture, server) = start_cluster();
    let directory = tempfile::tempdir().unwrap();
    let mut config = fixture.build_relay_config(&directory);
    config.kernel = Some(KernelConfig::new(254));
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

    // The kernel removes every route and the IPv6 address of a link that goes down.
    run_ip("link set v0 down");
    wait_for_routes(&[]).await;
    run_ip("link set v0 up");
    wait_for_routes(&["192.0.2.0/24 10.0.0.4"]).await;
}
