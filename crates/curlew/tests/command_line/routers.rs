//! The `ip` and `bird` exports, applied in a new network namespace.

use std::process::Command;

use crate::edge::get_kernel_gateway;
use crate::namespace::{enter_namespace, run_ip, set_up_link};
use crate::support::{ChildGuard, TestCluster, wait_until};

fn export_table(rows: &str, format: &str) -> TestCluster {
    set_up_link();
    let cluster = TestCluster::start("--nodes 4");
    cluster.write_file("table.csv", rows);
    cluster.retry_json("route import table.csv");
    cluster.write_file(
        "export",
        cluster.run_text(&format!("route export --format {format}"), 0),
    );
    cluster
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn keep_host_routes_and_install_usable_next_hops_with_ip() {
    if !enter_namespace() {
        return;
    }
    let rows = "0.0.0.0/0,10.0.0.2,100\n10.0.0.0/24,10.0.0.2,0\n\
                192.0.2.0/24,172.16.0.1|10.0.0.3,0\n2001:db8::/32,fd00::4,0\n";
    let cluster = export_table(rows, "ip");
    run_ip("route add default via 10.0.0.1 metric 100 proto dhcp");
    let batch = Command::new("ip")
        .arg("-batch")
        .arg(cluster.get_path("export"))
        .output();
    assert!(!batch.unwrap().status.success(), "172.16.0.1 is on no link");
    assert_eq!(
        ["203.0.113.1", "10.0.0.9", "192.0.2.1", "2001:db8::1"].map(get_kernel_gateway),
        ["10.0.0.1", "", "10.0.0.3", "fd00::4"]
    );
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn fail_over_in_bird_after_carrier_loss() {
    if !enter_namespace() {
        return;
    }
    for arguments in [
        "link add w0 type veth peer name w1",
        "link set w0 up",
        "link set w1 up",
        "address add 10.0.1.100/24 dev w0",
    ] {
        run_ip(arguments);
    }
    let cluster = export_table(
        "192.0.2.0/24,10.0.1.1|10.0.0.1,0\n2001:db8::/32,10.0.0.1|fd00::1,0\n",
        "bird",
    );
    let _bird = start_bird(&cluster);
    let wait_for_gateway = |address, expected| {
        wait_until(expected, || {
            (get_kernel_gateway(address) == expected).then_some(())
        })
    };
    wait_for_gateway("192.0.2.1", "10.0.1.1");
    wait_for_gateway("2001:db8::1", "fd00::1");
    run_ip("link set w1 down");
    wait_for_gateway("192.0.2.1", "10.0.0.1");
}

fn start_bird(cluster: &TestCluster) -> ChildGuard {
    cluster.write_file(
        "bird.conf",
        "router id 10.0.0.100; protocol device {}\nprotocol kernel { ipv4 { export all; }; }\n\
         protocol kernel { ipv6 { export all; }; }\ninclude \"export\";\n",
    );
    let mut command = Command::new("bird");
    command
        .args(["-f", "-c", "bird.conf", "-s", "bird.ctl"])
        .current_dir(cluster.get_path(""));
    ChildGuard(command.spawn().expect("BIRD 2 is in PATH"))
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn export_discard_and_weighted_routes() {
    if !enter_namespace() {
        return;
    }
    let rows =
        "192.0.2.0/24,10.0.0.1@3|10.0.0.2@1|172.16.0.1@1|10.0.0.3,0\n2001:db8::/32,discard,5\n";
    let cluster = export_table(rows, "bird");
    let _bird = start_bird(&cluster);
    cluster.write_file("batch", cluster.run_text("route export --format ip", 0));
    Command::new("ip")
        .arg("-batch")
        .arg(cluster.get_path("batch"))
        .output()
        .unwrap();
    for protocol in ["bird", "204"] {
        let [weighted, discard] = ["-4", "-6"].map(|family| {
            wait_until(protocol, || {
                run_ip(&format!("{family} route show proto {protocol}"))
                    .into_iter()
                    .next()
            })
        });
        let paths = (weighted["nexthops"].as_array().unwrap().iter())
            .map(|path| format!("{}@{}", path["gateway"].as_str().unwrap(), path["weight"]));
        assert_eq!(Vec::from_iter(paths), ["10.0.0.1@3", "10.0.0.2@1"]);
        assert_eq!(discard["type"], "blackhole");
    }
    let text = cluster.run_text("route export --format frr", 0);
    for line in [
        "! omitted: 192.0.2.0/24 weights [3, 1, 1]",
        "ip route 192.0.2.0/24 10.0.0.2 1",
        "ip route 192.0.2.0/24 10.0.0.3 4",
        "ipv6 route 2001:db8::/32 blackhole tag 5 1",
    ] {
        assert!(text.lines().any(|other| other == line), "{text}");
    }
}
