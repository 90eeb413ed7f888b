//! Replays on real node processes. They run the `curlew` binary beside the harness, which
//! `cargo nextest run --workspace` builds.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

/// Replays a light workload under `faults`, checks what holds in every scenario, and returns the report.
fn run_replay(node_count: usize, duration_s: u32, faults: Value) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let run_harness = |arguments: String| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_curlew-harness"));
        let output = command
            .args(arguments.split(' '))
            .current_dir(&directory)
            .output()
            .unwrap();
        print!("{}", String::from_utf8_lossy(&output.stdout));
        assert!(
            output.status.success(),
            "{arguments}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
    };
    run_harness(format!(
        "generate --output-directory . --prefixes 2000 --rate 200 --batch-size 10 --duration-s {duration_s}"
    ));
    fs::write(directory.path().join("faults.json"), faults.to_string()).unwrap();
    run_harness(format!(
        "replay . --nodes {node_count} --edge-relays 2 --warm-up-s 1 --report report.json"
    ));

    let report: Value =
        serde_json::from_slice(&fs::read(directory.path().join("report.json")).unwrap()).unwrap();
    assert_eq!(report["violation_count"], 0);
    assert_eq!(report["failed_count"], 0);
    // The operator that an epoch change revokes has announced one more prefix.
    let has_epoch_change = faults.to_string().contains("change_epoch");
    let entry_count = report["checked_final_entry_count"].as_u64().unwrap();
    if faults.to_string().contains("collect_tombstones") {
        assert!((1900..2000).contains(&entry_count), "{entry_count}");
    } else {
        assert_eq!(entry_count, 2000 + u64::from(has_epoch_change));
    }
    assert_positive(&report, "checked_read_count");
    assert_positive(&report, "refused_unauthorized_count");
    assert!(
        report["edge_latency_ms"]["max"].is_number(),
        "a relay did not install every update"
    );
    let last_interval = report["intervals"].as_array().unwrap().last().unwrap();
    assert_positive(last_interval, "committed_count");
    report
}

fn assert_positive(object: &Value, field: &str) {
    assert!(
        object[field].as_u64() > Some(0),
        "{field} is {}, expected more than 0",
        object[field]
    );
}

#[test]
fn refuse_action_that_would_affect_too_few_nodes() {
    for (selector, expected) in [
        (r#""node": [1]"#, "unknown field `node`"),
        (r#""nodes": ["random:5"]"#, "expected a count of at most 4"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let faults =
            format!(r#"[{{"at_s": 1, "action": "byzantine", "behavior": "slow", {selector}}}]"#);
        for (name, text) in [
            ("table.csv", ""),
            ("trace.csv", ""),
            ("faults.json", &faults),
        ] {
            fs::write(directory.path().join(name), text).unwrap();
        }
        let output = Command::new(env!("CARGO_BIN_EXE_curlew-harness"))
            .args("replay . --nodes 4 --report report.json".split(' '))
            .current_dir(&directory)
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected),
            "{message}"
        );
    }
}

#[test]
fn run_matrix_in_both_client_modes_through_sigterm() {
    let directory = tempfile::tempdir().unwrap();
    let actions = json!([
        {"at_s": 1, "action": "terminate", "nodes": ["random:1"]},
        {"at_s": 1, "action": "restart", "nodes": ["previous"]},
    ]);
    let arguments = "matrix custom --nodes 4 --prefixes 2000 --rate 30 --duration-s 3 --edge-relays 1 \
                     --warm-up-s 0 --clients per-operator,per-region --actions";
    let output = Command::new(env!("CARGO_BIN_EXE_curlew-harness"))
        .args(arguments.split(' '))
        .arg(actions.to_string())
        .current_dir(&directory)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");

    let read_file =
        |name: &str| fs::read_to_string(directory.path().join("reports").join(name)).unwrap();
    for (name, client_counts) in [("custom-4-1", 60..120), ("custom-4-1-per-region", 4..5)] {
        assert!(read_file("matrix.md").contains(&format!("\n| {name} |")));
        let report: Value = read_file(&format!("{name}.json")).parse().unwrap();
        let client_count = report["client_count"].as_u64().unwrap();
        assert!(
            client_counts.contains(&client_count),
            "{name}: {client_count}"
        );
        assert_eq!(
            report["windows"][0]["committed_count"],
            report["submitted_count"]
        );
        assert_ne!(report["node_thread_cores"], json!({}));
        let log = read_file(&format!(
            "{name}-node-logs/{}.log",
            report["faults"][0]["nodes"][0]
        ));
        let start_count = log
            .lines()
            .filter(|line| line.starts_with("listening "))
            .count();
        assert_eq!(start_count, 2, "{log}");
    }
}

#[test]
fn keep_promises_during_partitions() {
    let report = run_replay(
        4,
        17,
        json!([
            {"at_s": 1, "action": "partition", "sides": [["proposer_region"], ["other_regions"]]},
            {"at_s": 6, "action": "heal"},
            {"at_s": 9, "action": "partition", "sides": [[0, 1], [2, 3]], "one_way": true},
            {"at_s": 14, "action": "heal"},
        ]),
    );
    assert_positive(&report, "checked_isolated_reply_count");
    assert_positive(&report["intervals"][1], "committed_count");
    assert_positive(&report["intervals"][3], "unavailable_count");
}

#[test]
fn commit_no_request_of_side_that_only_receives_from_proposer() {
    let sides = json!([
        ["other_region:0", "other_region:1"],
        ["proposer_region", "other_region:2"]
    ]);
    let report = run_replay(
        4,
        8,
        json!([
            {"at_s": 1, "action": "partition", "sides": sides, "one_way": true},
            {"at_s": 6, "action": "heal"},
        ]),
    );
    assert_positive(&report["intervals"][1], "unavailable_count");
}

#[test]
fn keep_promises_with_old_and_empty_disks() {
    run_replay(
        7,
        10,
        json!([
            {"at_s": 1, "action": "save_disk", "nodes": [1]},
            {"at_s": 3, "action": "restart", "nodes": [1], "disk": "old"},
            {"at_s": 3, "action": "restart", "nodes": [2], "disk": "empty"},
            // Every later quorum needs both restarted nodes.
            {"at_s": 8, "action": "kill", "nodes": [3, 4]},
        ]),
    );
}

#[test]
fn keep_receipts_after_killing_every_node() {
    let report = run_replay(
        4,
        7,
        json!([
            {"at_s": 2, "action": "kill", "nodes": ["all"]},
            {"at_s": 3, "action": "restart", "nodes": ["all"], "disk": "kept"},
        ]),
    );
    assert_positive(&report["intervals"][0], "committed_count");
}

#[test]
fn keep_promises_with_each_byzantine_behavior() {
    for behavior in [
        "silent",
        "equivocate",
        "withhold",
        "flood",
        "bad_signature",
        "stale_read",
        "slow",
        "mixed",
    ] {
        println!("behavior {behavior}");
        let report = run_replay(
            16,
            10,
            json!([
                {"at_s": 1, "action": "byzantine", "behavior": behavior, "nodes": ["proposer_region", "random:3"]},
            ]),
        );
        let attacks = report["byzantine"].as_array().unwrap();
        assert_eq!(attacks.len(), 5);
        for attack in attacks {
            assert_ne!(
                attack["counts"],
                json!({}),
                "node {} did not attack",
                attack["node"]
            );
        }
    }
}

#[test]
fn replace_nodes_and_revoke_operator_with_and_without_byzantine_nodes() {
    for (node_count, faulty_count) in [(7, 0), (16, 5)] {
        let report = run_replay(
            node_count,
            15,
            json!([
                {"at_s": 0, "action": "byzantine", "behavior": "mixed", "nodes": [format!("random:{faulty_count}")]},
                {"at_s": 2, "action": "change_epoch", "replaced_node_count": 3},
            ]),
        );
        let result = &report["faults"][1]["result"];
        assert_eq!(result["replaced_nodes"].as_array().unwrap().len(), 3);
        assert_eq!(result["refused_operator"], 1001);
        assert_eq!(report["byzantine"].as_array().unwrap().len(), faulty_count);
    }
}

#[test]
fn collect_tombstones_without_failed_update() {
    run_replay(7, 20, json!([{"at_s": 3, "action": "collect_tombstones"}]));
}
