//! An edge relay process that feeds the kernel, with its testnet in a new network namespace.

use std::process::Command;

use serde_json::Value;

use crate::namespace::{enter_namespace, set_up_link};
use crate::support::{ChildGuard, TestCluster, wait_until};

const ADDRESSES: [&str; 5] = [
    "192.0.2.1",
    "192.0.2.200",
    "198.51.100.1",
    "2001:db8::1",
    "2001:db8:1::1",
];

/// Returns an empty string if `address` has no route.
pub fn get_kernel_gateway(address: &str) -> String {
    let output = Command::new("ip")
        .args(["-json", "route", "get", address])
        .output()
        .unwrap();
    let routes: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    routes[0]["gateway"].as_str().unwrap_or_default().to_owned()
}

/// `expected` has the next hop of each of [`ADDRESSES`], or an empty string.
#[track_caller]
fn check_agreement(cluster: &TestCluster, expected: [&str; 5]) {
    for (address, expected) in ADDRESSES.into_iter().zip(expected) {
        let code = if expected.is_empty() { 3 } else { 0 };
        let found = cluster.run_json(&format!("route lookup {address}"), code);
        assert_eq!(found["next_hops"][0].as_str().unwrap_or_default(), expected);
    }
    wait_until(&format!("the kernel's gateways are {expected:?}"), || {
        (ADDRESSES.map(get_kernel_gateway) == expected).then_some(())
    });
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn agree_with_kernel_after_announcements_withdrawals_and_restart() {
    if !enter_namespace() {
        return;
    }
    set_up_link();
    let cluster = TestCluster::start("--nodes 4");
    // A name with an empty label fails without a DNS query. Systemd does not retry exit code 2.
    cluster.run_text("edge --data-directory relay --listen a..b:0", 1);
    let start_relay = || {
        let arguments = "edge --data-directory relay --listen 127.0.0.1:0 --kernel-table 254";
        ChildGuard(cluster.build_command(arguments).spawn().unwrap())
    };
    let relay = start_relay();
    cluster.retry_json("route add 192.0.2.0/24 --next-hop 10.0.0.1,10.0.0.2");
    cluster.retry_json("route add 192.0.2.128/25 --next-hop 10.0.0.2");
    cluster.retry_json("route add 2001:db8::/32 --next-hop fd00::1");
    cluster.retry_json("route add 2001:db8:1::/48 --next-hop fd00::2,fd00::1");
    check_agreement(&cluster, ["10.0.0.1", "10.0.0.2", "", "fd00::1", "fd00::2"]);

    cluster.retry_json("route withdraw 192.0.2.128/25");
    cluster.retry_json("route withdraw 2001:db8::/32");
    let before_restart = ["10.0.0.1", "10.0.0.1", "", "", "fd00::2"];
    check_agreement(&cluster, before_restart);

    drop(relay);
    cluster.retry_json("route withdraw 2001:db8:1::/48");
    cluster.retry_json("route add 192.0.2.0/24 --next-hop 10.0.0.3,10.0.0.1");
    cluster.retry_json("route add 198.51.100.0/24 --next-hop 10.0.0.4");
    assert_eq!(ADDRESSES.map(get_kernel_gateway), before_restart);
    let relay = start_relay();
    check_agreement(&cluster, ["10.0.0.3", "10.0.0.3", "10.0.0.4", "", ""]);

    cluster.run_json("edge clean --kernel-table 254", 2);
    drop(relay);
    for arguments in [
        "route add 203.0.113.0/24 via 10.0.0.9 proto 203 metric 7",
        "route add 2001:db8::/32 via fd00::9 proto 203 metric 2030",
    ] {
        assert!(
            Command::new("ip")
                .args(arguments.split(' '))
                .status()
                .unwrap()
                .success()
        );
    }
    assert_eq!(
        cluster.run_json("edge clean --kernel-table 254", 0)["route_count"],
        3
    );
    assert_eq!(ADDRESSES.map(get_kernel_gateway), [""; 5]);
    assert_eq!(get_kernel_gateway("203.0.113.1"), "10.0.0.9");
    assert_eq!(
        Command::new("ip").arg("nexthop").output().unwrap().stdout,
        b""
    );
}
