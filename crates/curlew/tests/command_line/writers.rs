//! Commands that meet undecided writes, or a `state_directory` that cannot be written.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use curlew_client::{
    Client, Error, Pipeline, PlannedChange, SUBMIT_TIMEOUT, VersionPolicy, Write, WriteCommit,
    Writer,
};
use curlew_table::{Route, Update};
use curlew_types::{Hash, Outcome, WireRequest, sign_request};
use serde_json::{Value, json};

use crate::archive::start_archiver;
use crate::support::{ChildGuard, TIMEOUT, TestCluster, wait_until};

pub fn change_epoch(cluster: &TestCluster, collects_tombstones: bool) {
    change_cluster_file(cluster, |plan| {
        if collects_tombstones {
            plan.minimum_request_epoch = plan.epoch;
        }
    });
}

pub fn change_cluster_file(
    cluster: &TestCluster,
    edit_plan: impl FnOnce(&mut curlew_types::ClusterFile),
) {
    let current = cluster.load_config().load_cluster().unwrap();
    let mut plan = current.get_file().clone();
    (plan.epoch, plan.previous_hash) = (plan.epoch + 1, Some(current.get_hash()));
    (plan.starting_root, plan.signatures) = (Hash([0; 32]), Vec::new());
    plan.nodes
        .iter_mut()
        .for_each(|node| node.boot_nonce = None);
    edit_plan(&mut plan);
    let name = format!("epoch-{}.toml", plan.epoch);
    cluster.write_file(&name, plan.to_toml());
    cluster.retry_json(&format!(
        "admin change-epoch {name} --key net/keys/administrator.toml"
    ));
    cluster.retry_json("route export --fresh");
}

/// Reads the route of 10.`octet`.0.0/16.
pub fn get_next_hops(cluster: &TestCluster, octet: u8) -> Value {
    let export = cluster.retry_json(&format!("route export --fresh --scope 10.{octet}.0.0/16"));
    export["routes"]
        .get(0)
        .map_or(json!([]), |route| route["next_hops"].clone())
}

/// Signs a route for 10.`octet`.0.0/16, with a version that is `lead` ahead of the clock.
pub fn sign_route(
    cluster: &TestCluster,
    octet: u8,
    next_hops: &str,
    lead: Duration,
) -> WireRequest {
    let next_hops = Vec::from_iter(next_hops.split(',').map(|text| text.parse().unwrap()));
    let update = Update {
        prefix: format!("10.{octet}.0.0/16").parse().unwrap(),
        version: curlew_client::get_unix_time_us() + lead.as_micros() as u64,
        route: Route::new(&next_hops, 0).ok(),
    };
    let config = cluster.load_config();
    let key = config.load_operator_key().unwrap();
    sign_request(&config.load_cluster().unwrap(), &key, &[update]).unwrap()
}

fn get_record_directory(cluster: &TestCluster) -> PathBuf {
    (cluster.list_files(cluster.load_config().state_directory, "undecided")).remove(0)
}

/// Leaves the record of a command that was killed before its receipt.
fn record_route(cluster: &TestCluster, octet: u8, next_hops: &str) -> WireRequest {
    let request = sign_route(cluster, octet, next_hops, Duration::ZERO);
    let name = format!("{}.request", request.get_id());
    fs::write(
        get_record_directory(cluster).join(name),
        request.get_bytes(),
    )
    .unwrap();
    request
}

fn count_records(cluster: &TestCluster) -> usize {
    cluster
        .list_files(get_record_directory(cluster), "request")
        .len()
}

pub async fn retry_write(writer: &Writer, write: &mut Write) -> Result<WriteCommit, Error> {
    let started_at = tokio::time::Instant::now();
    loop {
        match writer.submit_write(write, None).await {
            Err(Error::Unavailable(_)) if started_at.elapsed() < TIMEOUT => {}
            result => return result,
        }
    }
}

pub async fn deliver_requests(
    cluster: &TestCluster,
    requests: impl IntoIterator<Item = WireRequest>,
) {
    let (client, deadline) = (cluster.open_client(), tokio::time::Instant::now() + TIMEOUT);
    for request in requests {
        client
            .submit_request_until(request, deadline)
            .await
            .unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_undecided_routes_and_remove_decided_records() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    let requests = [
        record_route(&cluster, 1, "192.0.2.9"),
        record_route(&cluster, 2, "192.0.2.9"),
        record_route(&cluster, 3, "192.0.2.9,192.0.2.3"),
        record_route(&cluster, 4, "192.0.2.4"),
    ];
    let concurrent = record_route(&cluster, 2, "192.0.2.2");
    assert_eq!(
        cluster.retry_json("route drain 192.0.2.9")["certified_count"],
        3
    );
    // The records of a prefix stay until its highest is decided.
    assert_eq!(count_records(&cluster), 3);
    deliver_requests(&cluster, requests).await;
    assert_eq!(
        json!([1, 2, 3, 4].map(|octet| get_next_hops(&cluster, octet))),
        json!([["192.0.2.1"], [], ["192.0.2.3"], ["192.0.2.4"]])
    );
    deliver_requests(&cluster, [concurrent]).await;
    assert_eq!(get_next_hops(&cluster, 2), json!(["192.0.2.2"]));
    cluster.retry_json("route drain 192.0.2.9");
    assert_eq!(count_records(&cluster), 0);
}

#[test]
fn drain_no_cancelled_route_into_table_despite_damaged_record() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 10.0.0.0/16 --next-hop 192.0.2.1");
    record_route(&cluster, 1, "192.0.2.9");
    record_route(&cluster, 1, "192.0.2.2");
    let drain = "route drain 192.0.2.9 --to 192.0.2.3";
    cluster.retry_json(drain);
    assert_eq!(get_next_hops(&cluster, 1), json!([]));
    fs::write(get_record_directory(&cluster).join("0.request"), "").unwrap();
    cluster.retry_json(drain);
}

#[tokio::test(flavor = "multi_thread")]
async fn wait_for_queued_changes_of_earlier_command() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    cluster.write_file(
        "export.json",
        cluster.retry_json("route export").to_string(),
    );
    let key = cluster.load_config().load_operator_key().unwrap();
    let mut pipeline = Pipeline::new(Writer::open(cluster.open_client(), key).unwrap());
    let route = Route::new(&["192.0.2.9".parse().unwrap()], 0).ok();
    let changes = ["10.1.0.0/16", "10.2.0.0/16"]
        .map(|prefix| PlannedChange::new(prefix.parse().unwrap(), route.clone(), None));
    pipeline.push_batch(&changes, VersionPolicy::Timestamp, ());

    let exit_code = wait_until("a drain with a quorum", || {
        let output = cluster.run_command("route drain 192.0.2.9");
        output.status.code().filter(|code| *code != 4)
    });
    assert_eq!(exit_code, 8);
    let mut command = cluster.build_command("route import export.json --replace");
    let mut replacement = ChildGuard(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut notices = BufReader::new(replacement.0.stderr.take().unwrap()).lines();
    let notice = notices.next().unwrap().unwrap();
    assert!(
        notice.contains("waiting for the earlier writes"),
        "{notice}"
    );
    pipeline.receive_result().await.unwrap().1.unwrap();
    assert!(replacement.0.wait().unwrap().success());
    assert_eq!(
        json!([1, 2].map(|octet| get_next_hops(&cluster, octet))),
        json!([["192.0.2.1"], []])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn revert_only_undecided_routes_of_selected_operator() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    let _archiver = start_archiver(&cluster, "");
    let since = curlew_archive::Time(curlew_client::get_unix_time_us());
    cluster.retry_json("route add 10.3.0.0/16 --next-hop 192.0.2.9");
    let requests = [1, 2].map(|octet| record_route(&cluster, octet, "192.0.2.9"));

    let revert = format!("route revert --archive archive --since {since}");
    assert_eq!(
        cluster.retry_json(&format!("{revert} --operator 1"))["certified_count"],
        0
    );
    let scoped = cluster.run_json(&format!("{revert} --config net/client-restricted.toml"), 8);
    assert_eq!(scoped["outcome"], "superseded");
    assert_eq!(cluster.retry_json(&revert)["certified_count"], 3);
    deliver_requests(&cluster, requests).await;
    assert_eq!(
        cluster.run_text("route export", 0),
        "prefix,next_hop,metric,last_prefix: 10.1.0.0/16\n10.1.0.0/16,192.0.2.1,0\n"
    );
}

/// A view has the timestamp of its proposal, and its votes take a round trip of at least 60 ms.
/// So no view is ever as new as 50 ms, just as none is as new as a minute during a long stall.
#[test]
fn count_age_of_revert_from_present_instead_of_newest_view() {
    let cluster = TestCluster::start("--nodes 4");
    let _archiver = start_archiver(&cluster, "");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    let revert = "route revert --archive archive --dry-run --since";
    cluster.retry_json(&format!("{revert} 1h"));
    let output = cluster.run_command(&format!("{revert} 50ms"));
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(2) && message.contains("expected at most"),
        "{output:?}"
    );
}

#[test]
fn withdraw_while_state_directory_cannot_be_written() {
    let cluster = TestCluster::start("--nodes 4");
    for (octet, name) in [(1, "used"), (2, "new")] {
        cluster.create_client(name);
        cluster.retry_json(&format!(
            "route add 10.{octet}.0.0/16 --next-hop 192.0.2.1 --config used.toml"
        ));
    }
    change_epoch(&cluster, false);
    for (octet, arguments) in [
        (1, "withdraw 10.1.0.0/16 --config used.toml"),
        (2, "drain 192.0.2.1 --config new.toml"),
    ] {
        let script = format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" route {arguments}");
        let output = (Command::new("sh").args(["-c", &script, env!("CARGO_BIN_EXE_curlew")]))
            .current_dir(cluster.get_path(""))
            .output()
            .unwrap();
        let notices = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success() && notices.contains("without a record"),
            "{output:?}"
        );
        assert_eq!(get_next_hops(&cluster, octet), json!([]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sign_again_for_new_epoch_unless_later_write_has_superseded() {
    let cluster = TestCluster::start("--nodes 4");
    let key = cluster.load_config().load_operator_key().unwrap();
    let writer = Writer::open(cluster.open_client(), key).unwrap();
    let changes = ["10.1.0.0/16", "10.2.0.0/16"]
        .map(|prefix| PlannedChange::new(prefix.parse().unwrap(), None, None));
    writer.synchronize(changes[1].issued_at).await.unwrap();
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    change_epoch(&cluster, false);

    let mut write = Write::new(changes.into(), VersionPolicy::Timestamp);
    let deadline = Some(tokio::time::Instant::now() + TIMEOUT);
    let commit = writer.submit_write(&mut write, deadline).await.unwrap();
    assert_eq!(commit.outcomes, [Outcome::Superseded, Outcome::Applied]);
    let requests = (commit.receipts.iter().map(|receipt| &receipt.request))
        .map(|request| (request.get_epoch(), request.get_update_count()));
    assert_eq!(Vec::from_iter(requests), [(1, 2), (2, 1)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn report_write_that_was_decided_before_its_refusal_as_applied() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 10.0.0.0/16 --next-hop 192.0.2.1");
    let key = cluster.load_config().load_operator_key().unwrap();
    let route = Route::new(&["192.0.2.1".parse().unwrap()], 0).ok();
    let issue_write = async |octet| {
        let writer = Writer::open(cluster.open_client(), key.clone()).unwrap();
        let prefix = format!("10.{octet}.0.0/16").parse().unwrap();
        let change = PlannedChange::new(prefix, route.clone(), None);
        writer.synchronize(change.issued_at).await.unwrap();
        (writer, Write::new(vec![change], VersionPolicy::Timestamp))
    };
    for (octet, is_revoked) in [(1, false), (2, true)] {
        let (other_writer, mut unsent_write) = issue_write(9).await;
        let (writer, mut write) = issue_write(octet).await;
        let now = tokio::time::Instant::now;
        writer
            .submit_write(&mut write, Some(now()))
            .await
            .unwrap_err();
        let paths = cluster.list_files(get_record_directory(&cluster), "request");
        let request = WireRequest::decode(&fs::read(&paths[0]).unwrap()).unwrap();
        deliver_requests(&cluster, [request]).await;
        change_cluster_file(&cluster, |plan| match is_revoked {
            true => plan
                .operators
                .retain(|operator| operator.id != key.get_operator_id()),
            false => plan.minimum_request_epoch = plan.epoch,
        });

        let commit = retry_write(&writer, &mut write).await.unwrap();
        assert_eq!(commit.outcomes, [Outcome::Applied]);
        let result = retry_write(&other_writer, &mut unsent_write).await;
        assert!(
            matches!(result, Err(Error::Refused(_) | Error::Unauthorized(_))),
            "{result:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_no_collected_route_after_late_first_synchronization() {
    let cluster = TestCluster::start("--nodes 4");
    let key = cluster.load_config().load_operator_key().unwrap();
    let route = Route::new(&["192.0.2.1".parse().unwrap()], 0).ok();
    let issue_change = || PlannedChange::new("10.1.0.0/16".parse().unwrap(), route.clone(), None);
    for min_delay in [curlew_client::SUBMIT_TIMEOUT, Duration::ZERO] {
        let writer = Writer::open(cluster.open_client(), key.clone()).unwrap();
        let change = issue_change();
        cluster.retry_json("route withdraw 10.1.0.0/16");
        change_epoch(&cluster, true);
        tokio::time::sleep_until(change.issued_at + min_delay).await;
        let mut write = Write::new(vec![change], VersionPolicy::Timestamp);
        let result = retry_write(&writer, &mut write).await;
        assert!(matches!(result, Err(Error::Refused(_))), "{result:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sign_for_no_epoch_that_began_after_issue() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    let key = cluster.load_config().load_operator_key().unwrap();
    let writer = Writer::open(cluster.open_client(), key).unwrap();
    let route = Route::new(&["192.0.2.2".parse().unwrap()], 0).ok();
    let change = PlannedChange::new("10.1.0.0/16".parse().unwrap(), route, None);
    cluster.retry_json("route withdraw 10.1.0.0/16");
    change_epoch(&cluster, false);
    let mut write = Write::new(vec![change], VersionPolicy::Timestamp);
    let commit = retry_write(&writer, &mut write).await.unwrap();
    assert_eq!(commit.outcomes, [Outcome::Superseded]);
}

#[tokio::test(flavor = "multi_thread")]
async fn report_expiry_without_waiting_for_deadline() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 10.0.0.0/16 --next-hop 192.0.2.1");
    let client = cluster.open_client();
    let request = sign_route(&cluster, 1, "192.0.2.1", Duration::ZERO);
    change_epoch(&cluster, true);
    let deadline = tokio::time::Instant::now() + 2 * TIMEOUT;
    let result =
        tokio::time::timeout(TIMEOUT, client.submit_request_until(request, deadline)).await;
    assert!(matches!(result, Ok(Err(Error::Refused(_)))), "{result:?}");
}

#[test]
fn wait_for_no_dry_run_whose_output_is_unread() {
    let cluster = TestCluster::start("--nodes 4");
    let rows = (0..4000).map(|index| format!("2001:db8:{index:x}::/48,192.0.2.1\n"));
    cluster.write_file("routes.csv", String::from_iter(rows));
    cluster.retry_json("route import routes.csv");
    let _dry_run = wait_until("the first line of a dry run", || {
        let mut command = cluster.build_command("route drain 192.0.2.1 --to 192.0.2.2 --dry-run");
        let mut process = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(process.0.stdout.as_mut()?).lines().next();
        line.map(|_| process)
    });
    cluster.retry_json("route drain 192.0.2.9");
}

#[test]
fn drain_other_routes_if_one_does_not_fit_in_table() {
    let cluster = TestCluster::start("--nodes 4 --max-entry-count 1");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.9");
    record_route(&cluster, 2, "192.0.2.9,192.0.2.2");
    record_route(&cluster, 3, "192.0.2.9");
    let result = cluster.run_json("route drain 192.0.2.9", 1);
    assert_eq!(
        [&result["withdrawn_count"], &result["remaining_count"]],
        [1, 1]
    );
    assert_eq!(get_next_hops(&cluster, 1), json!([]));
    cluster.run_json("route withdraw 10.3.0.0/16", 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn admit_no_request_that_waited_for_paused_node_beyond_its_deadline() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.write_file("table.csv", "10.0.0.0/16,192.0.2.1\n");
    let config = cluster.create_client("other");
    let client = Client::from_config(&config, Some(0)).unwrap();
    let writer = Writer::open(client, config.load_operator_key().unwrap()).unwrap();
    let [mut first_write, mut delayed_write] = ["10.0.0.0/16", "10.1.0.0/16"].map(|prefix| {
        let route = Route::new(&["192.0.2.9".parse().unwrap()], 0).ok();
        let change = PlannedChange::new(prefix.parse().unwrap(), route, None);
        Write::new(vec![change], VersionPolicy::Timestamp)
    });
    retry_write(&writer, &mut first_write).await.unwrap();
    cluster.run_testnet("pause 0");
    let deadline = tokio::time::Instant::now() + Duration::from_millis(300);
    let result = writer
        .submit_write(&mut delayed_write, Some(deadline))
        .await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    cluster.retry_json("route import --replace table.csv");
    cluster.run_testnet("resume 0");

    // This request follows the delayed one on its connection.
    let change = PlannedChange::new("10.2.0.0/16".parse().unwrap(), None, None);
    let mut last_write = Write::new(vec![change], VersionPolicy::Timestamp);
    retry_write(&writer, &mut last_write).await.unwrap();
    assert_eq!(get_next_hops(&cluster, 1), json!([]));
    retry_write(&writer, &mut delayed_write).await.unwrap();
    assert_eq!(get_next_hops(&cluster, 1), json!(["192.0.2.9"]));
}

/// `deliver_requests` sends no deadline, and so stands for a node that is faulty or has admitted the request.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the undecided write undoes the replacement")]
async fn replace_undecided_write_of_other_state_directory() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.write_file("table.csv", "10.0.0.0/16,192.0.2.1\n");
    let request = sign_route(&cluster, 1, "192.0.2.9", Duration::ZERO);
    cluster.retry_json("route import --replace table.csv");
    deliver_requests(&cluster, [request]).await;
    assert_eq!(
        get_next_hops(&cluster, 1),
        json!([]),
        "the undecided write undoes the replacement"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn report_write_of_other_state_directory_that_running_node_decides_late() {
    let cluster = TestCluster::start("--nodes 4");
    let since_s = curlew_client::get_unix_time_us() / 1_000_000;
    let _archiver = start_archiver(&cluster, "");
    cluster.write_file("table.csv", "10.0.0.0/16,192.0.2.1\n");
    let revert = format!("route revert --archive archive --since {since_s}");
    for (octet, arguments, expected_next_hops) in [
        (1, "route import --replace table.csv", json!(["192.0.2.1"])),
        (
            2,
            "route drain 192.0.2.9 --to 192.0.2.2",
            json!(["192.0.2.2"]),
        ),
        (3, &revert, json!([])),
    ] {
        cluster.retry_json("route add 10.0.0.0/16 --next-hop 192.0.2.9");
        let request = sign_route(&cluster, octet, "192.0.2.9", Duration::ZERO);
        let (started_at, mut command) = (Instant::now(), cluster.build_command(arguments));
        let mut process = ChildGuard(command.stdout(Stdio::null()).spawn().unwrap());
        wait_until("the command's update", || {
            let has_failed = (process.0.try_wait().unwrap())
                .is_some_and(|status| matches!(status.code(), Some(4 | 9)));
            (has_failed || get_next_hops(&cluster, 0) == expected_next_hops).then_some(())
        });
        tokio::time::sleep(Duration::from_millis(500)).await;
        deliver_requests(&cluster, [request]).await;
        // Only an overloaded machine delivers the request later than a node could hold it.
        let is_in_time = started_at.elapsed() < SUBMIT_TIMEOUT;
        let exit_code = process.0.wait().unwrap().code();
        assert!(
            matches!(exit_code, Some(4 | 8 | 9)) || !is_in_time,
            "{arguments} has missed the late write: {exit_code:?}"
        );
        cluster.retry_json(arguments);
        assert_ne!(get_next_hops(&cluster, octet), json!(["192.0.2.9"]));
    }
}

#[test]
fn hold_no_lock_and_report_no_later_drain_after_updates_of_replacement() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.9");
    cluster.write_file(
        "table.csv",
        "10.0.0.0/16,192.0.2.1\n10.1.0.0/16,192.0.2.9\n",
    );
    // The full pipe keeps the command running after its last read.
    let (mut reader, mut output) = std::io::pipe().unwrap();
    let capacity = nix::fcntl::fcntl(&output, nix::fcntl::F_GETPIPE_SZ).unwrap();
    std::io::Write::write_all(&mut output, &vec![0; capacity as usize]).unwrap();
    let start_import = || {
        let mut command = cluster.build_command("route import --replace table.csv");
        ChildGuard(command.stdout(output.try_clone().unwrap()).spawn().unwrap())
    };
    let mut import = start_import();
    wait_until("the import's update", || {
        if import.0.try_wait().unwrap().is_some() {
            import = start_import();
        }
        (get_next_hops(&cluster, 0) != json!([])).then_some(())
    });
    wait_until("a drain that finds no earlier write", || {
        let drain = cluster.run_command("route drain 192.0.2.9 --to 192.0.2.2");
        drain.status.success().then_some(())
    });
    drop(output);
    std::io::copy(&mut reader, &mut std::io::sink()).unwrap();
    let exit_code = import.0.wait().unwrap().code();
    assert!(matches!(exit_code, Some(0 | 4 | 9)), "{exit_code:?}");
}
