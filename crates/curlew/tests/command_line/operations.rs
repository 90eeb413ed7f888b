//! `route drain`, `route stream` and the filters of `route export`.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use curlew_table::{Route, Update};
use curlew_types::{Outcome, sign_request};
use serde_json::{Value, json};

use crate::support::{ChildGuard, TIMEOUT, TestCluster};

const TABLE: &str = "10.1.0.0/16,192.0.2.1|192.0.2.2,5\n10.2.0.0/16,192.0.2.1,0\n\
                     10.3.0.0/16,192.0.2.3|192.0.2.1,0\n198.51.100.0/25,192.0.2.2,0\n";

fn start_with_table() -> TestCluster {
    let cluster = TestCluster::start("--nodes 4");
    cluster.write_file("table.csv", TABLE);
    cluster.retry_json("route import table.csv");
    cluster
}

fn export_rows(cluster: &TestCluster, options: &str) -> Vec<String> {
    let text = cluster.run_text(&format!("route export --fresh {options}"), 0);
    text.lines().skip(1).map(String::from).collect()
}

#[test]
fn filter_export_and_name_each_author() {
    let cluster = start_with_table();
    cluster.retry_json(
        "route add 198.51.100.128/25 --next-hop 192.0.2.2 --config net/client-restricted.toml",
    );
    let read = cluster.retry_json("route get 198.51.100.128/25 --fresh");
    let export = cluster.retry_json(&format!("route export --operator {}", read["operator_id"]));
    let expected = json!([{
        "prefix": "198.51.100.128/25", "next_hops": ["192.0.2.2"], "metric": 0,
        "weights": [], "discard": false,
        "operator_id": read["operator_id"], "version": read["version"],
    }]);
    assert_eq!(
        (&export["route_count"], &export["routes"]),
        (&json!(1), &expected)
    );
    assert_eq!(export_rows(&cluster, "--scope 10.2.0.0/15").len(), 2);
    assert_eq!(
        export_rows(&cluster, "--scope 10.0.0.0/8 --via 192.0.2.2"),
        ["10.1.0.0/16,192.0.2.1|192.0.2.2,5"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_next_hop_and_yield_to_concurrent_withdrawal() {
    let cluster = start_with_table();
    // Signed before the drain, and delivered after it.
    let (client, key) = (
        cluster.open_client(),
        cluster.load_config().load_operator_key().unwrap(),
    );
    let withdrawal = client
        .sign_changes(&key, &[("10.3.0.0/16".parse().unwrap(), None)])
        .unwrap();

    cluster.run_json("route drain 192.0.2.1 --to 192.0.2.1", 2);
    let preview = cluster.retry_json("route drain 192.0.2.1 --dry-run");
    assert_eq!(
        [&preview["changed_count"], &preview["withdrawn_count"]],
        [2, 1]
    );
    let scoped = cluster.retry_json("route drain 192.0.2.1 --config net/client-restricted.toml");
    assert_eq!(
        [&scoped["certified_count"], &scoped["out_of_scope_count"]],
        [0, 3]
    );
    assert_eq!(export_rows(&cluster, ""), TABLE.lines().collect::<Vec<_>>());

    cluster.retry_json("route drain 192.0.2.1 --to 192.0.2.3");
    let expected = [
        "10.1.0.0/16,192.0.2.3|192.0.2.2,5",
        "10.2.0.0/16,192.0.2.3,0",
        "10.3.0.0/16,192.0.2.3,0",
    ];
    assert_eq!(export_rows(&cluster, "--scope 10.0.0.0/8"), expected);
    let commit = client.submit_request_until(withdrawal, tokio::time::Instant::now() + TIMEOUT);
    assert_eq!(commit.await.unwrap().outcomes, [Outcome::Applied]);

    cluster.retry_json("route drain 192.0.2.3");
    assert_eq!(
        export_rows(&cluster, ""),
        ["10.1.0.0/16,192.0.2.2,5", "198.51.100.0/25,192.0.2.2,0"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn report_tie_of_drain() {
    // At this rate limit, the drain reaches the last prefix several seconds after its read.
    let cluster = TestCluster::start("--nodes 4 --max-updates-per-second 10");
    let rows = (0..80).map(|index| format!("10.{index}.0.0/16,192.0.2.1,0\n"));
    cluster.write_file("table.csv", rows.collect::<String>());
    cluster.retry_json("route import table.csv");
    let (client, prefix) = (cluster.open_client(), "10.79.0.0/16".parse().unwrap());
    let update = Update {
        prefix,
        version: client
            .read_prefix(prefix)
            .await
            .unwrap()
            .value
            .unwrap()
            .version
            + 1,
        route: Route::new(&["192.0.2.1".parse().unwrap()], 7).ok(),
    };
    let testnet = curlew_testnet::Testnet::open(&cluster.get_path("net")).unwrap();
    let request = sign_request(
        client.get_cluster(),
        &testnet.load_operator_keys().unwrap()[1],
        &[update],
    );

    let mut command = cluster.build_command("route drain 192.0.2.1 --json");
    let mut drain = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
    crate::support::wait_until("the drain has begun", || {
        (cluster.run_command("route get 10.0.0.0/16").status.code() == Some(3)).then_some(())
    });
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    client
        .submit_request_until(request.unwrap(), deadline)
        .await
        .unwrap();
    let result: Value = serde_json::from_reader(drain.0.stdout.take().unwrap()).unwrap();
    assert_eq!(result["tied_prefixes"], json!([prefix]), "{result}");
    assert_eq!(result["remaining_count"], 1);
    assert_eq!(drain.0.wait().unwrap().code(), Some(8));
}

#[test]
fn answer_each_streamed_line_in_order() {
    let cluster = TestCluster::start("--nodes 4 --operator-scope 10.0.0.0/8");
    let mut command = cluster.build_command("route stream --json");
    let mut stream = ChildGuard(
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let mut input = stream.0.stdin.take().unwrap();
    let mut results = (BufReader::new(stream.0.stdout.take().unwrap()).lines())
        .map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());

    // A result does not wait for more input.
    let lines = [
        (
            r#"{"prefix":"10.0.0.0/8","next_hops":["192.0.2.1"]}"#,
            "outcome",
            "applied",
        ),
        (r#"{"prefix":"10.0.0.0/8"}"#, "error", "invalid_input"),
        (
            r#"{"prefix":"10.0.0.0/8","next_hops":["0.0.0.0"]}"#,
            "error",
            "invalid_input",
        ),
        (&"x".repeat(100_000), "error", "invalid_input"),
        (
            r#"{"prefix":"11.0.0.0/8","next_hops":[]}"#,
            "error",
            "unauthorized",
        ),
        (
            r#"{"prefix":"10.0.0.0/8","next_hops":[]}"#,
            "outcome",
            "applied",
        ),
    ];
    for ((line, field, expected), number) in lines.into_iter().zip(1..) {
        writeln!(input, "{line}").unwrap();
        let result = results.next().unwrap();
        assert_eq!(result[field], expected, "{result}");
        assert_eq!(
            result["line"].as_u64(),
            (field == "error").then_some(number)
        );
    }

    // Each prefix changes 20 times, in one request and across several.
    let get_prefix = |index: usize| format!("10.{}.{}.0/24", index % 500 / 256, index % 500 % 256);
    std::thread::spawn(move || {
        for index in 0..10_000 {
            let line =
                json!({ "prefix": get_prefix(index), "next_hops": ["192.0.2.1"], "metric": index });
            input.write_all(format!("{line}\n\n").as_bytes()).unwrap();
        }
    });
    let prefixes: Vec<_> = results.map(|result| result["prefix"].clone()).collect();
    assert!(prefixes == (0..10_000).map(get_prefix).collect::<Vec<_>>());
    assert_eq!(stream.0.wait().unwrap().code(), Some(2));
    let expected = (9_500..10_000).map(|index| format!("{},192.0.2.1,{index}", get_prefix(index)));
    assert!(export_rows(&cluster, "") == expected.collect::<Vec<_>>());
}

#[test]
fn keep_route_types_through_stream_export_import_and_drain() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1@200,192.0.2.2@100,192.0.2.4@50");
    let lines = [
        json!({ "prefix": "10.2.0.0/16", "next_hops": [], "discard": true, "metric": 7 }),
        json!({ "prefix": "10.3.0.0/16", "next_hops": ["192.0.2.1", "192.0.2.3", "192.0.2.2"], "weights": [3, 1] }),
    ];
    cluster.write_file("lines", format!("{}\n{}\n", lines[0], lines[1]));
    let input = std::fs::File::open(cluster.get_path("lines")).unwrap();
    let output = cluster
        .build_command("route stream")
        .stdin(input)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let expected = [
        "10.1.0.0/16,192.0.2.1@200|192.0.2.2@100|192.0.2.4@50,0",
        "10.2.0.0/16,discard,7",
        "10.3.0.0/16,192.0.2.1@3|192.0.2.3@1|192.0.2.2,0",
    ];
    assert_eq!(export_rows(&cluster, ""), expected);
    for format in ["csv", "json"] {
        cluster.write_file(
            "export",
            cluster.run_text(&format!("route export --format {format}"), 0),
        );
        cluster.retry_json("route drain 192.0.2.1 --to 192.0.2.2");
        cluster.retry_json("route withdraw 10.2.0.0/16");
        assert_eq!(
            export_rows(&cluster, ""),
            [
                "10.1.0.0/16,192.0.2.2@150|192.0.2.4@25,0",
                "10.3.0.0/16,192.0.2.2@3|192.0.2.3@1,0"
            ]
        );
        cluster.retry_json("route import export");
        assert_eq!(export_rows(&cluster, ""), expected);
    }
}
