//! Import, export, diff, watch and the edge relay.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::support::{ChildGuard, TIMEOUT, TestCluster, wait_until};

/// Returns a table in export order, with `ipv4_count` IPv4 routes and one IPv6 route.
fn build_csv(ipv4_count: usize) -> String {
    let rows = (0..ipv4_count).map(|index| {
        format!(
            "10.{}.{}.0/24,192.0.2.{},{index}\n",
            index / 256,
            index % 256,
            1 + index % 7
        )
    });
    format!(
        "prefix,next_hop,metric,last_prefix: 2001:db8::/32\n{}2001:db8::/32,2001:db8::1|192.0.2.1,5\n",
        rows.collect::<String>()
    )
}

#[test]
fn export_imported_table_and_undo_changes_with_replace() {
    let cluster = TestCluster::start("--nodes 4");
    let table = build_csv(25_000);
    cluster.write_file("invalid.csv", format!("{table}10.0.0.0/33,192.0.2.1,0\n"));
    let refusal = cluster.run_json("route import invalid.csv", 2);
    assert!(
        refusal["message"].as_str().unwrap().contains("25003"),
        "{refusal}"
    );
    assert_eq!(cluster.run_json("route export", 0)["routes"], json!([]));

    cluster.write_file("table.csv", &table);
    assert_eq!(
        cluster.run_json("route import table.csv", 0)["certified_count"],
        25_001
    );
    assert!(cluster.run_text("route export", 0) == table);
    cluster.write_file(
        "backup.json",
        cluster.retry_json("route export --node 3").to_string(),
    );

    cluster.write_file(
        "mistake.csv",
        "10.0.1.0/24,198.51.100.1,0\n11.0.0.0/8,198.51.100.1,0\n",
    );
    cluster.run_json("route import mistake.csv", 0);
    cluster.retry_json("route withdraw 2001:db8::/32");
    let expected = "- 10.0.1.0/24 via 198.51.100.1 metric 0\n\
                    + 10.0.1.0/24 via 192.0.2.2 metric 1\n\
                    - 11.0.0.0/8 via 198.51.100.1 metric 0\n\
                    + 2001:db8::/32 via 2001:db8::1,192.0.2.1 metric 5\n\
                    1 added, 1 changed, 1 withdrawn, 24999 unchanged\n";
    for command in [
        "route import --replace backup.json --dry-run",
        "route diff table.csv",
    ] {
        let output = cluster.run_text(command, 0);
        assert!(output.starts_with(expected), "{command}: {output}");
    }
    cluster.write_file("empty.csv", "prefix,next_hop,metric\n");
    cluster.run_json("route import --replace empty.csv", 2);
    assert_eq!(
        cluster.run_json("route import --replace backup.json", 0)["certified_count"],
        3
    );
    assert_eq!(
        cluster.run_json("route diff table.csv", 0)["differences"],
        json!([])
    );
    assert!(cluster.run_text("route export", 0) == table);
}

#[test]
fn watch_changes_inside_scope() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    let output_file = std::fs::File::create(cluster.get_path("changes")).unwrap();
    let mut command = cluster.build_command("route watch 10.0.0.0/8 --json");
    let mut watcher = ChildGuard(
        command
            .stdout(output_file)
            .stderr(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let notice = read_line(watcher.0.stderr.as_mut().unwrap());
    assert!(notice.starts_with("watching 1 routes"), "{notice}");

    cluster.retry_json("route add 11.0.0.0/8 --next-hop 192.0.2.1");
    cluster.retry_json("route add 10.2.0.0/16 --next-hop 192.0.2.2");
    cluster.retry_json("route withdraw 10.1.0.0/16");
    let text = wait_until("two changes are printed", || {
        Some(cluster.read_file("changes")).filter(|text| text.matches('\n').count() >= 2)
    });
    let changes = text
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap());
    let mut changes: Vec<_> = changes
        .inspect(|change| {
            assert!(
                change["operator_id"] == 0 && change["version"].is_u64(),
                "{change}"
            )
        })
        .map(|change| format!("{} {}", change["action"], change["prefix"]))
        .collect();
    changes.sort();
    assert_eq!(
        changes,
        [r#""announce" "10.2.0.0/16""#, r#""withdraw" "10.1.0.0/16""#]
    );
}

fn read_line(pipe: impl Read) -> String {
    BufReader::new(pipe).lines().next().unwrap().unwrap()
}

pub fn fetch_json(address: &str, path: &str) -> Option<Value> {
    serde_json::from_str(&fetch_text(address, path)?).ok()
}

pub fn fetch_text(address: &str, path: &str) -> Option<String> {
    let mut stream = TcpStream::connect(address).ok()?;
    stream.set_read_timeout(Some(TIMEOUT)).ok()?;
    stream
        .write_all(format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n").as_bytes())
        .ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).ok()?;
    Some(response.split_once("\r\n\r\n")?.1.to_owned())
}

#[test]
fn answer_lookups_at_edge_relay() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.write_file("table.csv", build_csv(600) + "10.0.0.0/8,198.51.100.1,0\n");
    cluster.run_json("route import table.csv", 0);
    let mut command = cluster.build_command("edge --data-directory relay --listen 127.0.0.1:0");
    let mut relay = ChildGuard(
        command
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    let line = read_line(relay.0.stdout.as_mut().unwrap());
    let address = line.strip_prefix("listening http=").unwrap();
    let wait_for_match = |prefix: &str| {
        wait_until(prefix, || {
            fetch_json(address, "/v1/lookup/10.1.2.3").filter(|answer| answer["prefix"] == prefix)
        })
    };
    assert_eq!(wait_for_match("10.1.2.0/24")["metric"], 258);
    cluster.retry_json("route withdraw 10.1.2.0/24");
    assert_eq!(
        wait_for_match("10.0.0.0/8")["next_hops"],
        json!(["198.51.100.1"])
    );
}
