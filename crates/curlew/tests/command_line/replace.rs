//! The checks that keep `import --replace` from destroying routes.

use std::fs::File;
use std::io::Read;
use std::process::{Command, Stdio};

use crate::support::{ChildGuard, TestCluster};

/// Returns `route_count` routes under `first_octet`, as `route export` prints them.
fn build_csv(first_octet: u8, route_count: usize) -> String {
    let format_row = |index| {
        format!(
            "{first_octet}.{}.{}.0/24,192.0.2.1,0\n",
            index / 256,
            index % 256
        )
    };
    let rows: String = (0..route_count).map(format_row).collect();
    match rows.lines().last().and_then(|row| row.split_once(',')) {
        Some((prefix, _)) => format!("prefix,next_hop,metric,last_prefix: {prefix}\n{rows}"),
        None => "prefix,next_hop,metric\n".into(),
    }
}

#[test]
fn submit_nothing_if_replacement_exceeds_table_or_withdrawal_limit() {
    let cluster = TestCluster::start("--nodes 4 --max-entry-count 3000");
    let table = build_csv(10, 2000);
    cluster.write_file("table.csv", &table);
    cluster.retry_json("route import table.csv");

    cluster.write_file("other.csv", build_csv(11, 2000));
    for options in [
        "",
        "--replace --max-withdrawals 2000",
        "--replace --max-withdrawals 2000 --dry-run",
    ] {
        let refusal = cluster.run_text(&format!("route import other.csv --json {options}"), 1);
        assert!(
            refusal.contains("4000, above max_entry_count 3000"),
            "{refusal}"
        );
    }
    cluster.write_file("short.csv", build_csv(10, 1799));
    for options in ["", "--dry-run", "--allow-empty", "--max-withdrawals 200"] {
        let refusal = cluster.run_text(
            &format!("route import --replace short.csv --json {options}"),
            2,
        );
        assert!(
            refusal.contains("201 of 2000 routes, expected at most 200"),
            "{refusal}"
        );
    }
    assert!(cluster.run_text("route export --fresh", 0) == table);

    let result = cluster.retry_json("route import --replace short.csv --max-withdrawals 201");
    assert_eq!(result["withdrawn_count"], 201);
    cluster.write_file("empty.csv", build_csv(10, 0));
    let result = cluster.retry_json("route import --replace empty.csv --allow-empty");
    assert_eq!(result["withdrawn_count"], 1799);
}

#[tokio::test(flavor = "multi_thread")]
async fn certify_every_announcement_before_first_withdrawal() {
    // The rate limit splits the import into requests of 10 updates.
    let cluster = TestCluster::start("--nodes 4 --max-updates-per-second 100");
    cluster.write_file("old.csv", build_csv(10, 60));
    cluster.write_file("new.csv", build_csv(11, 60));
    cluster.retry_json("route import old.csv");
    let mut watch = cluster.open_client().watch_views().await.unwrap();
    let mut command = cluster.build_command("route import --replace -");
    command.stdin(File::open(cluster.get_path("new.csv")).unwrap());
    let _import = ChildGuard(command.stdout(Stdio::null()).spawn().unwrap());
    let deadline = tokio::time::Instant::now() + crate::support::TIMEOUT;
    loop {
        let [old_count, new_count] = ["10.", "11."].map(|start| {
            let routes = watch.get_view().get_table().iter_routes();
            routes
                .filter(|(prefix, _)| prefix.to_string().starts_with(start))
                .count()
        });
        assert!(
            old_count == 60 || new_count == 60,
            "{old_count} old and {new_count} new routes"
        );
        if old_count == 0 {
            break;
        }
        tokio::time::timeout_at(deadline, watch.wait_for_view())
            .await
            .unwrap()
            .ok();
    }
}

#[test]
fn replace_only_inside_scopes_of_operator() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.write_file(
        "all.csv",
        "10.0.0.0/8,192.0.2.1,0\n198.51.100.0/25,192.0.2.1,0\n",
    );
    cluster.retry_json("route import all.csv");
    cluster.run_json(
        "route import --replace all.csv --config net/client-unknown.toml",
        6,
    );
    cluster.write_file("own.csv", "198.51.100.128/25,192.0.2.2,0\n");
    cluster.retry_json("route import --replace own.csv --config net/client-restricted.toml");
    assert_eq!(
        cluster.run_text("route export --fresh", 0),
        "prefix,next_hop,metric,last_prefix: 198.51.100.128/25\n10.0.0.0/8,192.0.2.1,0\n198.51.100.128/25,192.0.2.2,0\n"
    );
}

#[test]
fn refuse_interrupted_export() {
    let cluster = TestCluster::start("--nodes 4");
    let table = build_csv(10, 10_000);
    cluster.write_file("table.csv", &table);
    cluster.retry_json("route import table.csv");
    let import = "route import --replace export.csv --max-withdrawals 10000";

    // The export blocks on the full pipe until it is killed.
    let mut export = cluster
        .build_command("route export")
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let (mut pipe, mut bytes) = (export.stdout.take().unwrap(), vec![0; 20_000]);
    pipe.read_exact(&mut bytes).unwrap();
    drop(ChildGuard(export));
    pipe.read_to_end(&mut bytes).unwrap();
    assert!(bytes.len() < table.len());
    cluster.write_file("export.csv", bytes);
    cluster.run_json(import, 2);

    let export_to_file = |max_bytes: usize, is_appended| {
        let mut command = Command::new("prlimit");
        command.args([
            &format!("--fsize={max_bytes}"),
            "--core=0",
            env!("CARGO_BIN_EXE_curlew"),
        ]);
        command
            .args(["route", "export", "--config"])
            .arg(cluster.get_path("net/client.toml"));
        cluster.write_file("export.csv", "");
        let file = File::options()
            .write(true)
            .append(is_appended)
            .open(cluster.get_path("export.csv"));
        command.stdout(file.unwrap());
        command.output().unwrap().status.success()
    };
    for is_appended in [false, true] {
        // The size limit ends the file exactly between two rows.
        assert!(!export_to_file(build_csv(10, 9_999).len(), is_appended));
        assert!(
            cluster
                .run_json(import, 2)
                .to_string()
                .contains("INCOMPLETE_FILE")
        );
        assert!(export_to_file(table.len(), is_appended));
        assert!(cluster.read_file("export.csv") == table);
    }

    // Another program has cut the file before a line ending. That matters only if routes are lost.
    cluster.write_file("export.csv", build_csv(10, 9_999).trim_end());
    assert!(
        cluster
            .run_json(import, 2)
            .to_string()
            .contains("truncated export")
    );
    cluster.write_file("export.csv", table.trim_end());
    assert_eq!(cluster.retry_json(import)["unchanged_count"], 10_000);
}

#[test]
fn withdraw_no_route_that_a_filter_left_out() {
    let cluster = TestCluster::start("--nodes 4");
    let table = build_csv(10, 4);
    cluster.write_file("table.csv", &table);
    cluster.retry_json("route import table.csv");
    for format in ["csv", "json"] {
        let export_table = |filter| {
            let text = cluster.run_text(&format!("route export --format {format} {filter}"), 0);
            cluster.write_file("export", text);
        };
        for filter in ["--via 192.0.2.1", "--scope 10.0.0.0/23 --operator 0"] {
            export_table(filter);
            let refusal = cluster.run_json("route import --replace export", 2);
            assert!(refusal.to_string().contains(filter), "{refusal}");
            cluster.retry_json("route import export");
        }
        export_table("--scope 10.0.0.0/23");
        cluster.retry_json("route add 10.0.0.0/25 --next-hop 192.0.2.9");
        assert_eq!(
            cluster.retry_json("route diff export")["withdrawn_count"],
            1
        );
        cluster.retry_json("route import --replace export");
        assert_eq!(cluster.run_text("route export", 0), table);
    }
}

#[test]
fn keep_listed_prefix_whose_row_has_no_next_hop() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.write_file("table.csv", build_csv(10, 3));
    cluster.retry_json("route import table.csv");
    let rows = [("10.0.0.0/24", "192.0.2.1"), ("10.0.1.0/24", "0.0.0.0")].map(|(prefix, next_hop)| {
        format!("TABLE_DUMP2|1700000000|B|192.0.2.1|64496|{prefix}|64496|IGP|{next_hop}|0|0||NAG||\n")
    });
    cluster.write_file("dump.txt", rows.concat());
    cluster.retry_json("route import --replace dump.txt");
    assert_eq!(cluster.run_text("route export", 0), build_csv(10, 2));
}

#[test]
fn refuse_export_that_is_cut_between_rows() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.write_file("table.csv", build_csv(10, 3));
    cluster.retry_json("route import table.csv");
    for filter in ["", "--scope 10.0.0.0/8"] {
        let export = cluster.run_text(&format!("route export {filter}"), 0);
        let lines = Vec::from_iter(export.split_inclusive('\n'));
        for line_count in 1..=3 {
            cluster.write_file("cut.csv", lines[..line_count].concat());
            let refusal = cluster.run_json("route import --replace --allow-empty cut.csv", 2);
            let expected = "truncated export, since it has no row for 10.0.2.0/24";
            assert!(refusal.to_string().contains(expected), "{refusal}");
        }
        let notices = cluster.run_command("route diff cut.csv").stderr;
        assert!(String::from_utf8_lossy(&notices).contains("truncated export"));
        cluster.retry_json("route import cut.csv");

        // Rows may be deleted, reordered and changed.
        let changed_row = lines[3].replace(",0\n", ",7\n");
        cluster.write_file("edited.csv", [lines[0], &changed_row, lines[1]].concat());
        let result = cluster.retry_json("route import --replace edited.csv");
        assert_eq!(
            [&result["withdrawn_count"], &result["changed_count"]],
            [1, 1]
        );
        cluster.write_file("complete.csv", &export);
        cluster.retry_json("route import --replace complete.csv");
    }
}
