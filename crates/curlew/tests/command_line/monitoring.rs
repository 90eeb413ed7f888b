//! What a node reports while links are cut or slow.

use serde_json::{Value, json};

use crate::support::{TestCluster, wait_until};
use crate::tables::fetch_json;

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
