//! Candidates, leases and drains through the commands.

use std::fs::File;

use serde_json::{Value, json};

use crate::archive::start_archiver;
use crate::common::fetch_http;
use crate::support::{ChildGuard, TestCluster, wait_until};
use crate::writers::change_cluster_file;

const PREFIX: &str = "203.0.113.0/24";

/// Removes the leases, which a loaded machine could let expire.
fn start_without_leases() -> TestCluster {
    let cluster = TestCluster::start("--nodes 4 --origins 2");
    change_cluster_file(&cluster, |plan| {
        (plan.origins.iter_mut()).for_each(|origin| origin.lease_s = 0)
    });
    cluster
}

fn add_route(cluster: &TestCluster, prefix: &str, next_hops: &str, origin: &str) {
    cluster.retry_json(&format!(
        "route add {prefix} --next-hop {next_hops} --origin {origin}"
    ));
}

/// Returns `[origin, state, next_hops]` of a read.
fn read_selection(cluster: &TestCluster, arguments: &str) -> Value {
    let route = cluster.retry_json(&format!("route {arguments} --fresh"));
    json!([route["origin"], route["state"], route["next_hops"]])
}

#[track_caller]
fn wait_for_selection(cluster: &TestCluster, expected: Value) {
    wait_until(&expected.to_string(), || {
        (read_selection(cluster, &format!("get {PREFIX}")) == expected).then_some(())
    });
}

/// Returns the rows without the header.
fn export_rows(cluster: &TestCluster, options: &str) -> Vec<String> {
    cluster.retry_json("route export --fresh");
    let text = cluster.run_text(&format!("route export {options}"), 0);
    text.lines().skip(1).map(String::from).collect()
}

#[test]
fn fail_over_when_lease_expires_and_return_when_renewed() {
    let cluster = TestCluster::start("--nodes 4 --origins 2");
    add_route(&cluster, PREFIX, "192.0.2.1", "origin-1");
    add_route(&cluster, PREFIX, "192.0.2.2", "origin-2");
    // Without a live candidate, the best stale one is used.
    wait_for_selection(
        &cluster,
        json!(["origin-1", "stale", ["192.0.2.1", "192.0.2.2"]]),
    );
    let renew_lease = |name| {
        let mut command = cluster.build_command(&format!("origin renew {name} --repeat"));
        ChildGuard(command.spawn().unwrap())
    };
    let _backup = renew_lease("origin-2");
    let mut command = cluster.build_command("route watch --json --initial");
    command.stdout(File::create(cluster.get_path("watch.jsonl")).unwrap());
    let _watch = ChildGuard(command.spawn().unwrap());
    let wait_for_origin = |index: u8| {
        let name = format!("origin-{index}");
        let next_hops = [index, 3 - index].map(|host| format!("192.0.2.{host}"));
        wait_for_selection(&cluster, json!([name, "live", next_hops]));
        wait_until("the watch's line", || {
            let lines = cluster.read_file("watch.jsonl");
            lines.lines().last()?.contains(&name).then_some(())
        });
    };
    wait_for_origin(2);
    let primary = renew_lease("origin-1");
    wait_for_origin(1);
    drop(primary);
    wait_for_origin(2);
    assert!(
        !cluster
            .read_file("watch.jsonl")
            .contains("\"next_hops\":[]")
    );

    let origins = &cluster.retry_json("origin list --fresh")["origins"];
    let states = [0, 2].map(|index| json!([origins[index]["name"], origins[index]["state"]]));
    assert_eq!(
        states,
        [json!(["origin-1", "stale"]), json!(["canary", "live"])]
    );
    assert_eq!(
        cluster.retry_json("origin renew origin-1")["outcome"],
        "applied"
    );
    cluster.run_json("origin renew canary", 2);
}

#[test]
fn drain_origin_and_next_hop_with_one_write() {
    let cluster = start_without_leases();
    add_route(&cluster, PREFIX, "192.0.2.1,192.0.2.3", "origin-1");
    add_route(&cluster, PREFIX, "192.0.2.2", "origin-2");
    add_route(&cluster, "203.0.113.0/25", "192.0.2.1", "origin-1");
    let look_up = || read_selection(&cluster, "lookup 203.0.113.1");
    let get_route = || read_selection(&cluster, &format!("get {PREFIX}"));
    let primary = json!(["origin-1", "live", ["192.0.2.1", "192.0.2.3", "192.0.2.2"]]);
    assert_eq!(get_route(), primary);

    cluster.retry_json("origin drain origin-1 --receipt drain.json");
    let verified = cluster.run_json("verify drain.json", 0);
    assert_eq!(
        verified["control"],
        json!({ "action": "drain", "origin": "origin-1" })
    );
    // The longer prefix has no live candidate, so it leaves the longest match.
    assert_eq!(
        look_up(),
        json!(["origin-2", "live", ["192.0.2.2", "192.0.2.1", "192.0.2.3"]])
    );
    let route = cluster.retry_json(&format!("route get {PREFIX} --all"));
    let candidates = route["candidates"].as_array().unwrap().iter();
    let states = Value::from_iter(candidates.map(|item| json!([item["origin"], item["state"]])));
    assert_eq!(
        states,
        json!([["origin-2", "live"], ["origin-1", "drained"]])
    );
    let script = cluster.run_text("route export --format ip", 0);
    assert!(
        script.contains("192.0.2.2") && !script.contains("/25"),
        "{script}"
    );
    wait_until("the node's lookup", || {
        let (_, body) = fetch_http(cluster.get_http_address(0), "/v1/lookup/203.0.113.1")?;
        body.find("origin-2")
    });
    let (_, metrics) = fetch_http(cluster.get_http_address(0), "/metrics").unwrap();
    assert!(metrics.contains("curlew_origin_drained{origin=\"origin-1\"} 1"));
    let (_, status) = fetch_http(cluster.get_http_address(0), "/v1/status").unwrap();
    let status: Value = serde_json::from_str(&status).unwrap();
    assert_eq!(status["origins"][0]["state"], "drained");
    cluster.retry_json("origin undrain origin-1");
    assert_eq!(get_route(), primary);

    cluster.retry_json("next-hop drain 192.0.2.1");
    assert_eq!(
        look_up(),
        json!(["origin-1", "live", ["192.0.2.3", "192.0.2.2"]])
    );
    cluster.retry_json("next-hop drain 192.0.2.3");
    assert_eq!(look_up(), json!(["origin-2", "live", ["192.0.2.2"]]));
    cluster.retry_json("next-hop drain 192.0.2.1 --to 192.0.2.9");
    assert_eq!(look_up(), json!(["origin-1", "live", ["192.0.2.9"]]));
    let drains = cluster.retry_json("next-hop list --fresh");
    assert_eq!(drains["next_hops"][0]["to"], "192.0.2.9");
    // A drain also holds for a later route, and through an epoch change.
    add_route(&cluster, PREFIX, "192.0.2.3,192.0.2.4", "default");
    crate::writers::change_epoch(&cluster, true);
    assert_eq!(
        get_route(),
        json!(["default", "live", ["192.0.2.4", "192.0.2.9", "192.0.2.2"]])
    );
    cluster.retry_json("next-hop undrain 192.0.2.3");
    assert_eq!(
        get_route()[2],
        json!(["192.0.2.3", "192.0.2.4", "192.0.2.9", "192.0.2.2"])
    );
}

#[test]
fn select_canary_only_with_its_label() {
    let cluster = start_without_leases();
    add_route(&cluster, PREFIX, "192.0.2.1", "default");
    add_route(&cluster, PREFIX, "192.0.2.7", "canary");
    add_route(&cluster, "198.51.100.0/24", "192.0.2.7", "canary");
    assert_eq!(
        read_selection(&cluster, &format!("get {PREFIX}"))[0],
        "default"
    );
    cluster.run_json("route lookup 198.51.100.1", 3);
    for address in ["203.0.113.1", "198.51.100.1"] {
        let arguments = format!("lookup {address} --label canary=true");
        assert_eq!(read_selection(&cluster, &arguments)[0], "canary");
    }
    cluster.retry_json("origin clear canary --dry-run");
    assert_eq!(export_rows(&cluster, "").len(), 3);
    cluster.retry_json("origin clear canary");
    assert_eq!(
        export_rows(&cluster, ""),
        [format!("{PREFIX},192.0.2.1,0,default")]
    );
}

#[test]
fn prefer_site_of_own_region_among_equal_candidates() {
    let cluster = TestCluster::start("--nodes 4 --origins 2");
    let regions = cluster
        .open_client()
        .get_cluster()
        .get_file()
        .regions
        .clone();
    change_cluster_file(&cluster, |plan| {
        for (origin, region) in plan.origins.iter_mut().zip(&regions[..2]) {
            (origin.distance, origin.lease_s, origin.region) = (10, 0, Some(region.clone()));
        }
    });
    add_route(&cluster, PREFIX, "192.0.2.1", "origin-1");
    add_route(&cluster, PREFIX, "192.0.2.2", "origin-2");
    let config = cluster.read_file("net/client.toml");
    for (region, expected) in regions.iter().zip(["origin-1", "origin-2"]) {
        cluster.write_file("net/region.toml", config.replace(&regions[0], region));
        // Node 0 is in the first region, and node 1 in the second.
        for option in ["", "--node 0", "--node 1"] {
            let arguments = format!("get {PREFIX} --config net/region.toml {option}");
            assert_eq!(read_selection(&cluster, &arguments)[0], expected);
        }
    }
}

#[test]
fn submit_nothing_for_unknown_or_forbidden_origin() {
    let cluster = TestCluster::start("--nodes 4 --origins 2");
    change_cluster_file(&cluster, |plan| {
        plan.origins[1].operators.retain(|id| *id != 0);
        plan.operators[0].may_drain_next_hops = false;
    });
    cluster.write_file("routes.csv", format!("{PREFIX},192.0.2.1,0\n"));
    for (name, code) in [("origin-9", 2), ("origin-2", 6)] {
        for command in [
            format!("route add {PREFIX} --next-hop 192.0.2.1 --origin"),
            format!("route withdraw {PREFIX} --origin"),
            "route import routes.csv --origin".into(),
            "route stream --origin".into(),
            "origin renew".into(),
            "origin drain".into(),
            "origin clear".into(),
        ] {
            let error = cluster.run_json(&format!("{command} {name}"), code);
            assert!(error["message"].as_str().unwrap().contains(name), "{error}");
        }
    }
    let rows = format!(
        "prefix,next_hop,origin\n{PREFIX},192.0.2.1,origin-1\n{PREFIX},192.0.2.2,origin-2\n"
    );
    cluster.write_file("routes.csv", rows);
    cluster.run_json("route import routes.csv", 6);
    cluster.run_json("origin drain default", 2);
    cluster.run_json("next-hop drain 192.0.2.1", 6);
    assert_eq!(export_rows(&cluster, ""), [""; 0]);
    let origins = &cluster.retry_json("origin list --fresh")["origins"];
    assert_eq!(origins[1]["is_drained"], false);
}

#[test]
fn export_rewrite_and_restore_every_candidate() {
    let cluster = start_without_leases();
    let _archiver = start_archiver(&cluster, "");
    add_route(&cluster, PREFIX, "192.0.2.1,192.0.2.3", "origin-1");
    add_route(&cluster, PREFIX, "192.0.2.2,192.0.2.3", "origin-2");
    add_route(&cluster, "10.0.0.0/8", "192.0.2.4", "default");
    let rows = export_rows(&cluster, "");
    assert_eq!(rows.len(), 3);
    assert_eq!(export_rows(&cluster, "--origin origin-2"), rows[2..]);
    for (name, option) in [("all.csv", ""), ("all.json", "--json")] {
        cluster.write_file(name, cluster.run_text(&format!("route export {option}"), 0));
        cluster.run_text("route drain 192.0.2.3", 0);
        let drained = export_rows(&cluster, "");
        assert!(drained.len() == 3 && !drained.concat().contains("192.0.2.3"));
        add_route(&cluster, "10.1.0.0/16", "192.0.2.2", "origin-2");
        let differences = cluster.run_text(&format!("route diff {name}"), 0);
        assert!(differences.contains("10.1.0.0/16"), "{differences}");
        cluster.run_text(&format!("route import {name} --replace"), 0);
        assert_eq!(export_rows(&cluster, ""), rows);
    }

    // `--replace` stays inside its origin.
    cluster.write_file("one.csv", "10.2.0.0/16,192.0.2.1,0\n");
    cluster.retry_json("route import one.csv --replace --origin origin-1");
    assert_eq!(export_rows(&cluster, "--origin origin-1").len(), 1);
    assert_eq!(export_rows(&cluster, "").len(), 3);
    wait_until("the archived withdrawal", || {
        let arguments = format!("route history {PREFIX} --archive archive --origin origin-1");
        let lines = cluster.run_text(&arguments, 0);
        assert!(!lines.contains("origin-2"), "{lines}");
        lines.find("withdrawn")
    });
}

#[test]
fn revert_changes_of_every_origin() {
    let cluster = start_without_leases();
    add_route(&cluster, PREFIX, "192.0.2.1", "origin-1");
    add_route(&cluster, PREFIX, "192.0.2.2", "origin-2");
    let rows = export_rows(&cluster, "");
    let _archiver = start_archiver(&cluster, "");
    let operator = crate::bgp::create_operator_option(&cluster, 1);
    for origin in ["default", "origin-1"] {
        add_route(
            &cluster,
            PREFIX,
            "192.0.2.66",
            &format!("{origin} {operator}"),
        );
    }
    cluster.retry_json(&format!(
        "route withdraw {PREFIX} --origin origin-2 {operator}"
    ));
    let revert = "route revert --operator 1 --since 15m --archive archive";
    cluster.run_text(&format!("{revert} --origin origin-2"), 0);
    assert_eq!(export_rows(&cluster, "").len(), 3);
    cluster.run_text(revert, 0);
    assert_eq!(export_rows(&cluster, ""), rows);
}

#[test]
fn revert_drains_of_one_operator() {
    let cluster = start_without_leases();
    let list_drains = || {
        let origins = cluster.retry_json("origin list --fresh")["origins"].take();
        let next_hops = cluster.retry_json("next-hop list --fresh")["next_hops"].take();
        let next_hops = (next_hops.as_array().unwrap().iter())
            .map(|drain| json!([drain["next_hop"], drain["to"]]));
        json!([
            origins[0]["state"],
            origins[1]["state"],
            Value::from_iter(next_hops)
        ])
    };
    cluster.retry_json("origin drain origin-2");
    cluster.retry_json("next-hop drain 192.0.2.1 --to 192.0.2.9");
    let _archiver = start_archiver(&cluster, "");
    let operator = crate::bgp::create_operator_option(&cluster, 1);
    for command in [
        "origin drain origin-1",
        "origin undrain origin-2",
        "next-hop drain 192.0.2.1 --to 192.0.2.66",
        "next-hop drain 192.0.2.2",
        "next-hop drain 192.0.2.3 --to 192.0.2.66",
    ] {
        cluster.retry_json(&format!("{command} {operator}"));
    }
    // This later change of another operator stays.
    cluster.retry_json("next-hop drain 192.0.2.3");
    let (revert, drains) = (
        "route revert --operator 1 --since 15m --archive archive",
        list_drains(),
    );
    cluster.run_text(&format!("{revert} --dry-run"), 0);
    assert_eq!(list_drains(), drains);
    cluster.run_text(&format!("{revert} --origin origin-1"), 0);
    assert_eq!(list_drains(), json!(["live", "live", drains[2]]));
    cluster.run_text(revert, 0);
    let next_hops = json!([["192.0.2.1", "192.0.2.9"], ["192.0.2.3", null]]);
    assert_eq!(list_drains(), json!(["live", "drained", next_hops]));
}

/// The table's version is far in the future, so that only the record can order the two commands.
#[test]
fn outrank_undecided_drain_of_same_state_directory() {
    let cluster = start_without_leases();
    let config = curlew_client::ClientConfig::load(&cluster.get_path("net/client.toml")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    cluster.retry_json("origin list");
    let client = curlew_client::Client::from_config(&config, None).unwrap();
    let sign_drain = |version, state| {
        let target = curlew_table::DrainTarget::Origin(1);
        let update = curlew_types::ControlUpdate::Drain {
            target,
            version,
            state,
        };
        let key = config.load_operator_key().unwrap();
        curlew_types::sign_control_request(client.get_cluster(), &key, update).unwrap()
    };
    let version = 1 << 60;
    let decided = sign_drain(version, curlew_table::DrainState::Undrained);
    runtime.block_on(client.submit_request(decided)).unwrap();
    // What a command leaves that ends without a receipt.
    let undecided = sign_drain(version + 1, curlew_table::DrainState::Drained);
    let cluster_id = client.get_cluster().get_file().cluster_id;
    let directory = config
        .state_directory
        .join(format!("{cluster_id}.drains.undecided"));
    std::fs::create_dir_all(&directory).unwrap();
    let name = format!("{}.request", undecided.get_id());
    std::fs::write(directory.join(name), undecided.get_bytes()).unwrap();

    cluster.retry_json("origin undrain origin-1");
    let commit = runtime.block_on(client.submit_request(undecided)).unwrap();
    assert_eq!(commit.outcomes, [curlew_types::Outcome::Superseded]);
    assert_eq!(std::fs::read_dir(directory).unwrap().count(), 0);
}

#[test]
fn refuse_read_of_too_many_candidates() {
    let cluster = TestCluster::start("--nodes 4 --origins 11");
    for origin in 1..=11 {
        add_route(&cluster, PREFIX, "192.0.2.1", &format!("origin-{origin}"));
    }
    let config = curlew_client::ClientConfig::load(&cluster.get_path("net/client.toml")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = curlew_client::Client::from_config(&config, None).unwrap();
        let prefixes = vec![PREFIX.parse().unwrap(); 10_000];
        let error = client
            .read_candidates(&prefixes, Default::default())
            .await
            .err()
            .unwrap();
        assert!(
            error.to_string().contains("ask for the first 9090 alone"),
            "{error}"
        );
        client
            .read_candidates(&prefixes[..9090], Default::default())
            .await
            .unwrap();
        client.read_origin_entries(1, &prefixes).await.unwrap();
    });
}
