//! Commands whose nearest nodes hold an old view.

use std::fs;
use std::process::Stdio;

use curlew_table::{Route, Update};
use curlew_types::{Outcome, WireRequest, sign_request};
use serde_json::json;

use crate::support::{ChildGuard, TestCluster, get_height, wait_until};

#[test]
fn refuse_fresh_read_in_isolated_region() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.create_client("local");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1 --config local.toml");
    cluster.retry_json("route get 10.1.0.0/16 --node 0 --config local.toml");
    cluster.write_file("table.csv", "10.1.0.0/16,192.0.2.1,0\n");
    cluster.run_testnet("partition 0");
    let receipt = cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.2 --node 1");

    std::thread::scope(|scope| {
        for command in [
            "import --replace table.csv",
            "import --replace table.csv --dry-run",
            "import --replace table.csv --node 0",
            "get 10.1.0.0/16 --fresh",
            "lookup 10.1.2.3 --fresh --node 0",
            "export --fresh",
        ] {
            let (cluster, command) = (&cluster, format!("route {command} --config local.toml"));
            scope.spawn(move || cluster.run_json(&command, 4));
        }
    });
    let stale = cluster.retry_json("route get 10.1.0.0/16 --config local.toml");
    assert_eq!(stale["next_hops"], json!(["192.0.2.1"]));

    cluster.run_testnet("heal");
    let fresh = cluster.retry_json("route get 10.1.0.0/16 --fresh --node 0 --config local.toml");
    assert_eq!(fresh["next_hops"], json!(["192.0.2.2"]));
    assert!(get_height(&fresh) >= get_height(&receipt));
}

#[test]
fn count_no_lost_node_toward_fresh_read() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.run_testnet("kill 2");
    cluster.retry_json("route export --fresh");
    cluster.run_testnet("restart 3 --disk empty");
    let refusal = cluster.run_json("route export --fresh", 4).to_string();
    assert!(
        refusal.contains("2 voting nodes, fewer than the quorum of 3"),
        "{refusal}"
    );
}

#[test]
fn never_read_backward_after_loss_of_height_file() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.create_client("local");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1 --node 0");
    cluster.run_testnet("partition 0");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.2 --node 1 --config local.toml");
    let path = &cluster.list_files("local", "height")[0];
    let read = "route get 10.1.0.0/16 --config local.toml";
    for length in [0, fs::read(path).unwrap().len()] {
        fs::write(path, vec![0; length]).unwrap();
        assert!(
            cluster
                .run_json(read, 4)
                .to_string()
                .contains("height file")
        );
        let restored = cluster.retry_json(&format!("{read} --node 1"));
        assert_eq!(restored["next_hops"], json!(["192.0.2.2"]));
    }
    cluster.run_json(read, 9);
}

#[test]
fn warn_while_watched_view_is_stale() {
    let cluster = TestCluster::start("--nodes 4");
    let mut command = cluster.build_command("route watch");
    command.stderr(fs::File::create(cluster.get_path("notices")).unwrap());
    let _watcher = ChildGuard(command.stdout(Stdio::null()).spawn().unwrap());
    let wait_for_notice = |text| wait_until(text, || cluster.read_file("notices").find(text));
    wait_for_notice("watching 0 routes");
    cluster.run_testnet("partition 0");
    wait_for_notice("is stale");
    cluster.run_testnet("heal");
    wait_for_notice("current again");
}

#[tokio::test(flavor = "multi_thread")]
async fn supersede_undecided_write_that_arrives_after_its_cancellation() {
    let cluster = TestCluster::start("--nodes 4");
    let (client, config) = (cluster.open_client(), cluster.create_client("local"));
    let submit = async |request| {
        let deadline = tokio::time::Instant::now() + crate::support::TIMEOUT;
        client
            .submit_request_until(request, deadline)
            .await
            .unwrap()
            .outcomes
    };
    // An earlier writer's clock was an hour fast.
    let updates = ["10.1.0.0/16", "10.2.0.0/16"].map(|prefix| Update {
        prefix: prefix.parse().unwrap(),
        version: curlew_client::get_unix_time_us() + 3_600_000_000,
        route: Route::new(&["192.0.2.1".parse().unwrap()], 0).ok(),
    });
    let key = config.load_operator_key().unwrap();
    submit(sign_request(client.get_cluster(), &key, &updates).unwrap()).await;
    cluster.retry_json("route add 10.4.0.0/16 --next-hop 192.0.2.1 --node 0");

    cluster.run_testnet("partition 0");
    for index in 1..=4 {
        let options = "--next-hop 192.0.2.9 --node 0 --config local.toml";
        cluster.run_json(&format!("route add 10.{index}.0.0/16 {options}"), 4);
    }
    let directory = &cluster.list_files("local", "undecided")[0];
    let delayed_requests: Vec<_> = (cluster.list_files(directory, "request").iter())
        .map(|path| WireRequest::decode(&fs::read(path).unwrap()).unwrap())
        .collect();
    assert_eq!(delayed_requests.len(), 4);

    // Another `state_directory` has no record, and orders writes that are a second apart.
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.retry_json("route withdraw 10.1.0.0/16 --node 1");
    cluster.retry_json("route withdraw 10.2.0.0/16 --node 1 --config local.toml");
    let table = "prefix,next_hop,metric,last_prefix: 10.4.0.0/16\n10.4.0.0/16,192.0.2.1,0\n";
    cluster.write_file("table.csv", table);
    let result =
        cluster.retry_json("route import --replace table.csv --node 1 --config local.toml");
    assert_eq!(result["certified_count"], 2);
    assert!(cluster.list_files(directory, "request").is_empty());

    cluster.run_testnet("heal");
    cluster.retry_json("route export --fresh --node 0");
    for request in delayed_requests {
        assert_eq!(submit(request).await, [Outcome::Superseded]);
    }
    assert_eq!(cluster.run_text("route export", 0), table);
}

#[test]
fn read_fresh_certificate_at_round_trips_above_one_second() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    for region in 1..4 {
        cluster.run_testnet(&format!("set-link 0 {region} --extra-delay-ms 550"));
    }
    cluster.retry_json("route get 10.1.0.0/16 --fresh");
}
