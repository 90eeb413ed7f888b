//! Partitions, crashes and restarts.

use std::thread::sleep;
use std::time::Duration;

use serde_json::json;

use crate::support::{TestCluster, get_height, wait_until};
use crate::writers::change_epoch;

#[test]
fn serve_last_view_in_isolated_region_and_catch_up() {
    // The client's region 0 has nodes 0 and 8.
    let cluster = TestCluster::start("--nodes 9");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1 --node 0");
    cluster.run_testnet("partition 0");
    let refusal = cluster.run_json("route add 10.9.0.0/16 --next-hop 192.0.2.9", 4);
    assert_eq!(refusal["error"], "unavailable");
    cluster.run_json("route withdraw 10.9.0.0/16 --node 8", 4);

    let first = cluster.run_json("route get 10.1.0.0/16", 0);
    sleep(Duration::from_millis(200));
    let second = cluster.run_json("route get 10.1.0.0/16", 0);
    assert_eq!(second["next_hops"], json!(["192.0.2.1"]));
    assert_eq!(second["height"], first["height"]);
    assert!(second["certificate"]["signers"].as_array().unwrap().len() >= 6);
    assert!(second["age_ms"].as_u64().unwrap() >= first["age_ms"].as_u64().unwrap() + 200);
    assert_eq!(cluster.run_json("route export", 0)["route_count"], 1);
    assert_eq!(cluster.run_json("status", 0)["has_quorum"], false);

    // The other regions commit. This client has then seen a height that region 0 lacks.
    let committed = cluster.retry_json("route add 10.2.0.0/16 --next-hop 192.0.2.2 --node 1");
    assert!(get_height(&committed) > get_height(&second));
    for command in ["route get 10.1.0.0/16", "route export --node 0"] {
        assert_eq!(cluster.run_json(command, 9)["error"], "behind");
    }
    cluster.run_json("route withdraw 10.9.0.0/16", 4);
    cluster.write_file("routes.csv", "10.9.0.0/16,192.0.2.9,0\n");
    cluster.run_json("route import routes.csv", 4);
    cluster.run_json("route import routes.csv --replace", 4);

    cluster.run_testnet("heal");
    for node in [0, 8] {
        let read = cluster.retry_json(&format!("route get 10.2.0.0/16 --node {node}"));
        assert_eq!(read["next_hops"], json!(["192.0.2.2"]));
    }
    cluster.retry_json("route add 10.3.0.0/16 --next-hop 192.0.2.3 --node 0");
}

#[test]
fn keep_every_receipt_after_killing_proposer_then_all_nodes() {
    let cluster = TestCluster::start("--nodes 4");
    let add_route = |index: u8| {
        cluster.retry_json(&format!(
            "route add 10.{index}.0.0/16 --next-hop 192.0.2.1 --metric {index}"
        ))
    };
    add_route(1);
    let status = wait_until("a proposer is known", || {
        Some(cluster.retry_json("status")).filter(|status| status["proposer"].is_u64())
    });
    cluster.run_testnet(&format!("kill {}", status["proposer"]));
    assert!(get_height(&add_route(2))[1] > status["term"].as_u64().unwrap());
    let last = add_route(3);

    cluster.run_testnet("kill 0 1 2 3");
    cluster.run_json("route get 10.1.0.0/16", 4);
    cluster.run_testnet("restart 0 1 2 3");
    assert!(get_height(&add_route(4)) > get_height(&last));
    for node in 0..4 {
        for index in 1..=4 {
            let read = cluster.retry_json(&format!("route get 10.{index}.0.0/16 --node {node}"));
            assert_eq!(read["metric"], index);
        }
    }
}

#[test]
fn resume_transfer_after_crash_with_torn_chunk_file() {
    const ROUTE_COUNT: u32 = 60_000;
    let cluster = TestCluster::start("--nodes 4");
    let format_row = |index: u32| {
        let address = std::net::Ipv4Addr::from_bits(10 << 24 | index);
        let next_hop = std::net::Ipv6Addr::from_bits(0xfd << 120 | rand::random::<u128>() >> 8);
        format!("{address}/32,{next_hop},1\n")
    };
    let rows: String = (0..ROUTE_COUNT).map(format_row).collect();
    cluster.write_file("table.csv", format!("prefix,next_hop,metric\n{rows}"));
    cluster.retry_json("route import table.csv");
    for node in 0..3 {
        cluster.retry_json(&format!("route get 10.0.0.0/32 --node {node}"));
    }
    // A restart discards the retained deltas, so that an empty node needs chunks.
    cluster.run_testnet("restart 0 1 2 3");
    for node in 0..3 {
        cluster.retry_json(&format!("route withdraw 10.0.0.0/32 --node {node}"));
        cluster.run_testnet(&format!("set-link {node} 3 --mbit-s 1"));
    }
    cluster.run_testnet("restart 3 --disk empty");
    let path = cluster.get_path("net/nodes/3/data/chunks");
    wait_until("two chunks of about 130 KB are saved", || {
        path.metadata().ok().filter(|file| file.len() > 200_000)
    });
    cluster.run_testnet("kill 3");
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();

    cluster.run_testnet("set-link all");
    cluster.run_testnet("restart 3");
    assert_eq!(
        cluster.retry_json("route export --node 3")["route_count"],
        ROUTE_COUNT - 1
    );
    let log = cluster.read_file("net/nodes/3/node.log");
    assert!(log.contains("resuming a transfer"), "{log}");
    assert!(!path.exists());
}

#[test]
fn serve_last_view_after_missed_epoch_without_peer_links() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1 --node 3");
    cluster.run_testnet("kill 3");
    change_epoch(&cluster, false);
    // Only datagrams are lost, so the node gets the next cluster file, but no view.
    for region in 0..3 {
        cluster.run_testnet(&format!("set-link {region} 3 --loss-percent 100"));
    }
    cluster.run_testnet("restart 3");
    wait_until("node 3 has entered epoch 2", || {
        let log = cluster.read_file("net/nodes/3/node.log");
        log.contains("entered a new epoch").then_some(())
    });
    cluster.create_client("reader");
    let read = cluster.retry_json("route get 10.1.0.0/16 --node 3 --config reader.toml");
    assert_eq!(read["next_hops"], json!(["192.0.2.1"]));
    assert_eq!(get_height(&read)[0], 1);
}
