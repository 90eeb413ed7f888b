//! Delivery confirmation with real relay processes.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::support::{ChildGuard, TestCluster, wait_until};
use crate::tables::{fetch_json, fetch_text};

/// Returns the relay and the address at which it serves others.
fn start_relay(cluster: &TestCluster, name: &str, options: &str) -> (ChildGuard, String) {
    let arguments = format!(
        "edge --data-directory {name} --name {name} --listen 127.0.0.1:0 --grpc-listen 127.0.0.1:0{options}"
    );
    let mut relay = ChildGuard(
        cluster
            .build_command(&arguments)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let mut line = String::new();
    BufReader::new(relay.0.stdout.take().unwrap())
        .read_line(&mut line)
        .unwrap();
    (relay, line.split_once("grpc=").unwrap().1.trim().into())
}

fn list_names(relays: &Value) -> Value {
    let relays = relays.as_array().unwrap().iter();
    relays.map(|relay| relay["name"].clone()).collect()
}

#[test]
fn confirm_delivery_through_tree_and_name_stopped_relay() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 192.0.2.0/24 --next-hop 10.0.0.1");
    let add = "route add 198.51.100.0/24 --next-hop 10.0.0.2";
    let result = cluster.run_json(
        &format!("{add} --wait-for-relays --relay-timeout-ms 300"),
        10,
    );
    assert_eq!(result["delivery"]["relay_count"], 0);

    let (_parent, address) = start_relay(&cluster, "parent", " --label canary=true");
    let (leaf, _) = start_relay(&cluster, "leaf", &format!(" --upstream {address}"));
    let listing = wait_until("both relays are listed", || {
        let listing = cluster.retry_json("relays");
        let is_in_tree = listing["relays"][0]["upstream"] == format!("relay {address}");
        (listing["relay_count"] == 2 && is_in_tree).then_some(listing)
    });
    assert_eq!(list_names(&listing["relays"]), json!(["leaf", "parent"]));
    assert_eq!(listing["relays"][1]["labels"], json!({ "canary": "true" }));
    let result = cluster.retry_json(&format!("{add} --wait-for-relays"));
    assert_eq!(
        (&result["outcome"], &result["delivery"]["installed_count"]),
        (&json!("applied"), &json!(2))
    );
    let behind = cluster.retry_json(&format!("relays --behind={}", result["height"]));
    assert_eq!(
        (&behind["relay_count"], &behind["relays"]),
        (&json!(2), &json!([]))
    );

    drop(leaf);
    let result = cluster.retry_json("route withdraw 192.0.2.0/24 --wait-for-relays=50");
    assert_eq!(list_names(&result["delivery"]["laggards"]), json!(["leaf"]));
    let behind = cluster.retry_json(&format!("relays --behind={}", result["height"]));
    assert_eq!(list_names(&behind["relays"]), json!(["leaf"]));
    assert_eq!(
        cluster.retry_json("relays --behind")["relays"][0]["name"],
        "leaf"
    );
    let result = cluster.run_json(
        &format!("{add} --wait-for-relays=51 --relay-timeout-ms 1000"),
        10,
    );
    assert_eq!(result["delivery"]["laggards"][0]["name"], "leaf");
    let address = cluster.get_http_address(1);
    let summary = wait_until("the status page lists the silent relay", || {
        fetch_json(&address, "/v1/relays").filter(|summary| summary["silent_count"] == 1)
    });
    assert_eq!(
        (&summary["relay_count"], &summary["laggards"][0]["name"]),
        (&json!(2), &json!("leaf"))
    );
    wait_until("exactly one node exports the running relay", || {
        let pages =
            (0..4).filter_map(|node| fetch_text(&cluster.get_http_address(node), "/metrics"));
        let lines =
            Vec::from_iter(pages.flat_map(|page| Vec::from_iter(page.lines().map(String::from))));
        let count_lines = |line: &str| lines.iter().filter(|other| *other == line).count();
        (["curlew_server_relays 0", "curlew_server_relays 1"].map(count_lines) == [3, 1])
            .then_some(())
    });

    // `route stream` prints no certificate, and waits at the end of its input.
    let mut stream = cluster.build_command("route stream --wait-for-relays --relay-timeout-ms 500");
    let output = stream.stdin(Stdio::null()).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(10), "{message}");
    assert!(message.contains("the laggards are leaf"), "{message}");

    // A restart replaces the silent process.
    let (leaf, _) = start_relay(&cluster, "leaf", "");
    let result = cluster.retry_json(&format!("{add} --wait-for-relays"));
    assert_eq!(result["delivery"]["relay_count"], 2);

    drop(leaf);
    cluster.retry_json("relays --forget leaf");
    cluster.run_json("relays --forget unknown", 3);
    let result = cluster.retry_json(&format!("{add} --wait-for-relays"));
    assert_eq!(result["delivery"]["relay_count"], 1);

    for arguments in [
        "route get 192.0.2.0/24 --wait-for-relays",
        "route withdraw 192.0.2.0/24 --wait-for-relays=0",
        "route drain --next-hop 10.0.0.2 --dry-run --wait-for-relays",
        "relays --behind=1.2",
        "edge --data-directory other --name=",
        "edge --data-directory other --label a=1 --label a=2",
    ] {
        assert_eq!(cluster.run_json(arguments, 2)["error"], "invalid_input");
    }
}

#[test]
fn keep_relay_listed_after_restart_of_its_witnesses() {
    let cluster = TestCluster::start("--nodes 4");
    let add = "route add 192.0.2.0/24 --next-hop 10.0.0.1 --wait-for-relays";
    let (relay, _) = start_relay(&cluster, "silent", "");
    let upstream = wait_until("the relay is listed", || {
        let listing = cluster.retry_json("relays");
        let upstream = listing["relays"][0]["upstream"].as_str()?;
        upstream.strip_prefix("node ")?.parse::<u16>().ok()
    });
    let others = Vec::from_iter((0..4).filter(|node| *node != upstream));
    let has_file = |node: &&u16| {
        cluster
            .get_path(&format!("net/nodes/{node}/data/relays"))
            .exists()
    };
    wait_until("both witnesses have stored the report", || {
        (others.iter().filter(has_file).count() >= 2).then_some(())
    });
    drop(relay);
    for node in others {
        cluster.run_testnet(&format!("kill {node}"));
        cluster.run_testnet(&format!("restart {node}"));
    }
    cluster.run_testnet(&format!("kill {upstream}"));

    let (_relay, _) = start_relay(&cluster, "running", "");
    cluster.retry_json(&format!("{add}=50"));
    let result = cluster.run_json(&format!("{add} --relay-timeout-ms 5000"), 10);
    let laggards = list_names(&result["delivery"]["laggards"]);
    assert!(laggards.as_array().unwrap().contains(&json!("silent")));
}
