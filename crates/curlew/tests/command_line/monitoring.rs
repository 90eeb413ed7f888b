//! What a node reports while links are cut or slow, and the metrics of all programs.

use std::process::Stdio;

use serde_json::{Value, json};

use crate::support::{ChildGuard, TestCluster, wait_until};
use crate::tables::{fetch_json, fetch_text};

#[track_caller]
fn wait_for_status(cluster: &TestCluster, node: u16, condition: impl Fn(&Value) -> bool) -> Value {
    wait_until("the status meets the condition", || {
        fetch_json(&cluster.get_http_address(node), "/v1/status").filter(&condition)
    })
}

fn has_problem(status: &Value, text: &str) -> bool {
    status["problems"].to_string().contains(text)
}

#[test]
fn report_slow_writes_without_any_write() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.run_testnet("set-link all --extra-delay-ms 700");
    for node in 0..4 {
        wait_for_status(&cluster, node, |status| {
            has_problem(status, "Writes are slow") && status["write_error"].is_string()
        });
    }
    wait_until("curlew status reports slow writes", || {
        has_problem(&cluster.retry_json("status --node 0"), "Writes are slow").then_some(())
    });
    cluster.run_testnet("set-link all");
    wait_for_status(&cluster, 0, |status| {
        status["problems"] == json!([]) && status["write_error"].is_null()
    });
}

#[test]
fn name_hidden_lost_disk_and_the_node_that_must_return() {
    let cluster = TestCluster::start("--nodes 4");
    // Two nodes are no quorum, so the proposer stays the same from here on.
    cluster.run_testnet("kill 2 3");
    let status = wait_for_status(&cluster, 0, |status| status["quorum_margin"] == -1);
    assert!(
        has_problem(&status, "one of the nodes 2, 3 returns with its disk"),
        "{status}"
    );
    let proposer = status["proposer"].as_u64().filter(|node| *node == 0);
    let (observer, other) = if proposer.is_some() { (1, 0) } else { (0, 1) };

    cluster.run_testnet(&format!("cut-link {observer} 2"));
    cluster.run_testnet("restart 2 --disk empty");
    let status = wait_for_status(&cluster, observer, |status| {
        status["nodes"][2]["state"] == "lost"
    });
    assert_eq!(status["nodes"][2]["link"], "relayed");
    assert!(
        has_problem(&status, "node 3 returns with its disk"),
        "{status}"
    );

    cluster.run_testnet(&format!("kill {other}"));
    let status = wait_for_status(&cluster, observer, |status| status["quorum_margin"] == -2);
    assert_eq!(status["proposer"], Value::Null);
    assert_eq!(
        cluster.retry_json(&format!("status --node {observer}"))["proposer"],
        Value::Null
    );
}

#[test]
fn export_version_and_every_metric_that_an_alert_uses() {
    let cluster = TestCluster::start("--nodes 4");
    let (mut addresses, mut children) = (vec![cluster.get_http_address(0)], Vec::new());
    let gateway = format!(
        "bgp --local-as 65000 --peer-as 65000 --router-id 192.0.2.1 --peer 127.0.0.1 --listen {} --export --http-listen",
        cluster.get_free_address(0)
    );
    let commands = [
        "edge --data-directory relay --listen",
        "archive --data-directory archive --http-listen",
        &gateway,
    ];
    for (index, command) in (1..).zip(commands) {
        let address = cluster.get_free_address(index);
        let mut command = cluster.build_command(&format!("{command} {address}"));
        children.push(ChildGuard(
            command
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        ));
        addresses.push(address);
    }
    // `curlew_requests_total` exists from the first request on.
    cluster.retry_json("route add 10.0.0.0/8 --next-hop 192.0.2.1 --node 0");

    let version = format!(
        "\ncurlew_build_info{{version=\"{}\"}} 1",
        env!("CARGO_PKG_VERSION")
    );
    let mut metrics = String::new();
    for address in &addresses {
        let text = wait_until(address, || {
            fetch_text(address, "/metrics").filter(|text| text.contains("view_age_seconds"))
        });
        assert!(text.contains(&version), "{text}");
        metrics += &text;
    }
    let rules = include_str!("../../../../packaging/prometheus/alerts.yml");
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("curlew_")) {
        let mut names = metrics.lines().map(|line| line.split([' ', '{']).next());
        assert!(
            names.any(|other| other == Some(name)),
            "no program exports {name}"
        );
    }
}
