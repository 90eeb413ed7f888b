//! `route stream` across epoch changes, partitions, a full table and an idle consumer.

use std::fs::File;
use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{ChildStdout, Stdio};
use std::thread::sleep;
use std::time::Duration;

use curlew_client::{Error, PlannedChange, VersionPolicy, Writer};
use curlew_table::Route;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::support::{ChildGuard, TestCluster, wait_until};
use crate::writers::{change_epoch, deliver_requests, get_next_hops, retry_write, sign_route};

struct Stream {
    process: ChildGuard,
    results: Lines<BufReader<ChildStdout>>,
}

impl Stream {
    /// Starts a stream with its own `state_directory`, and commits a route for 10.0.0.0/16.
    fn start(cluster: &TestCluster) -> Self {
        cluster.create_client("stream");
        let mut command = cluster.build_command("route stream --config stream.toml");
        command.stderr(File::create(cluster.get_path("notices")).unwrap());
        let mut process = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut stream = Self {
            results: BufReader::new(process.stdout.take().unwrap()).lines(),
            process: ChildGuard(process),
        };
        assert_eq!(stream.submit_lines(&[(0, true)]), ["applied"]);
        stream
    }

    fn send_signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.process.0.id() as i32), signal).unwrap();
    }

    fn suspend_process(&self) {
        self.send_signal(Signal::SIGSTOP);
        let directory = format!("/proc/{}/task", self.process.0.id());
        wait_until("the stop of all threads", || {
            let is_stopped = std::fs::read_dir(&directory).unwrap().all(|thread| {
                (thread.and_then(|thread| std::fs::read_to_string(thread.path().join("status"))))
                    .is_ok_and(|status| status.contains("T (stopped)"))
            });
            is_stopped.then_some(())
        });
    }

    /// Each line has the second octet of a prefix, and whether to announce or withdraw it.
    fn send_lines(&mut self, lines: &[(u8, bool)]) {
        let text = String::from_iter(lines.iter().map(|(octet, is_announcement)| {
            let next_hops = Vec::from_iter(is_announcement.then_some("192.0.2.1"));
            let line = json!({ "prefix": format!("10.{octet}.0.0/16"), "next_hops": next_hops });
            format!("{line}\n")
        }));
        let input = self.process.0.stdin.as_mut().unwrap();
        input.write_all(text.as_bytes()).unwrap();
    }

    /// Returns the `outcome` or the `error` of each line.
    fn read_results(&mut self, line_count: usize) -> Vec<Value> {
        let parse_line = |line: std::io::Result<String>| {
            let result: Value = serde_json::from_str(&line.unwrap()).unwrap();
            result.get("error").unwrap_or(&result["outcome"]).clone()
        };
        self.results
            .by_ref()
            .take(line_count)
            .map(parse_line)
            .collect()
    }

    fn submit_lines(&mut self, lines: &[(u8, bool)]) -> Vec<Value> {
        self.send_lines(lines);
        self.read_results(lines.len())
    }
}

#[test]
fn outrank_earlier_write_after_idle_epoch_change() {
    let cluster = TestCluster::start("--nodes 4");
    let mut stream = Stream::start(&cluster);
    for collects_tombstones in [false, true] {
        change_epoch(&cluster, collects_tombstones);
        cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.9");
        sleep(Duration::from_secs(1));
        assert_eq!(stream.submit_lines(&[(1, false)]), ["applied"]);
        assert_eq!(get_next_hops(&cluster, 1), json!([]));
    }
}

#[test]
fn order_queued_lines_by_the_time_that_they_were_read() {
    let cluster = TestCluster::start("--nodes 4");
    let mut stream = Stream::start(&cluster);
    cluster.run_testnet("partition 0");
    cluster.retry_json("route add 10.2.0.0/16 --next-hop 192.0.2.9 --node 1");
    // Separate requests fill the window, so the last lines wait without a signature.
    for _ in 0..12 {
        stream.send_lines(&[(0, true)]);
        sleep(Duration::from_millis(30));
    }
    stream.send_lines(&[(1, true), (2, true)]);
    sleep(Duration::from_secs(1));
    cluster.retry_json("route withdraw 10.1.0.0/16 --node 1");
    cluster.run_testnet("heal");
    assert_eq!(stream.read_results(14)[12..], ["superseded", "applied"]);
    assert_eq!(get_next_hops(&cluster, 1), json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn outrank_future_version_without_reading_it() {
    let cluster = TestCluster::start("--nodes 4");
    let client = cluster.open_client();
    for octet in 1..=3 {
        let request = sign_route(&cluster, octet, "192.0.2.9", Duration::from_secs(3600));
        let deadline = tokio::time::Instant::now() + crate::support::TIMEOUT;
        (client.submit_request_until(request, deadline).await).unwrap();
    }

    // A stream's lines may or may not share a batch, so both cases are forced first.
    let route = Route::new(&["192.0.2.1".parse().unwrap()], 0).ok();
    let changes =
        [route, None].map(|route| PlannedChange::new("10.1.0.0/16".parse().unwrap(), route, None));
    let key = cluster.load_config().load_operator_key().unwrap();
    let writer = Writer::open(client, key).unwrap();
    let mut write = curlew_client::Write::new(changes.into(), VersionPolicy::Timestamp);
    let result = retry_write(&writer, &mut write).await;
    let results = writer.split_result(write, result, [1; 2]).await;
    let outcomes =
        (results.into_iter()).map(|result| result.unwrap().get_outcomes()[0].to_string());
    assert_eq!(Vec::from_iter(outcomes), ["superseded", "applied"]);

    let mut stream = Stream::start(&cluster);
    for line in [(2, true), (2, false)] {
        assert_eq!(stream.submit_lines(&[line]), ["applied"]);
    }
    let results = stream.submit_lines(&[(3, true), (3, false)]);
    assert!(
        results == ["superseded", "applied"] || results == ["applied", "applied"],
        "{results:?}"
    );
    for octet in 1..=3 {
        assert_eq!(get_next_hops(&cluster, octet), json!([]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_only_lines_that_do_not_fit_in_table() {
    let cluster = TestCluster::start("--nodes 4 --max-entry-count 3");
    let mut stream = Stream::start(&cluster);
    // A node admits a request by the size of its own table.
    let wait_for_all_nodes = || {
        for node in 0..4 {
            cluster.retry_json(&format!("route export --fresh --node {node}"));
        }
    };
    let lines = [
        (1, true),
        (2, true),
        (3, true),
        (0, false),
        (3, false),
        (4, true),
    ];
    // The refused route of prefix 3 may still be decided, so its withdrawal needs a tombstone.
    let expected = ["applied", "applied", "other", "applied", "other", "other"];

    // A stream's batches compete for the last entries, so one batch of the library fills the table.
    let route = Route::new(&["192.0.2.2".parse().unwrap()], 0).unwrap();
    let changes = lines.map(|(octet, is_announcement)| {
        let prefix = format!("10.{octet}.0.0/16").parse().unwrap();
        PlannedChange::new(prefix, is_announcement.then(|| route.clone()), None)
    });
    wait_for_all_nodes();
    let key = cluster.load_config().load_operator_key().unwrap();
    let writer = Writer::open(cluster.open_client(), key).unwrap();
    let mut write = curlew_client::Write::new(changes.into(), VersionPolicy::Timestamp);
    let result = retry_write(&writer, &mut write).await;
    let results = writer.split_result(write, result, [1; 6]).await;
    let outcomes = results.iter().map(|result| match result {
        Ok(commit) => commit.get_outcomes()[0].to_string(),
        Err(error) if matches!(**error, Error::Refused(_)) => "other".into(),
        Err(error) => error.to_string(),
    });
    assert_eq!(Vec::from_iter(outcomes), expected);

    cluster.retry_json("route add 10.0.0.0/16 --next-hop 192.0.2.1");
    wait_for_all_nodes();
    assert_eq!(stream.submit_lines(&lines), expected);
    assert_eq!(
        cluster.retry_json("route withdraw 10.5.0.0/16")["outcome"],
        "applied"
    );
    assert_eq!(
        cluster.run_text("route export --fresh", 0),
        "prefix,next_hop,metric,last_prefix: 10.2.0.0/16\n10.1.0.0/16,192.0.2.1,0\n10.2.0.0/16,192.0.2.1,0\n"
    );
}

#[test]
fn keep_submitting_and_warn_while_results_are_unread() {
    let cluster = TestCluster::start("--nodes 4");
    let mut stream = Stream::start(&cluster);
    stream.send_lines(&[(0, true); 3000]);
    let wait_for_notice = |text| wait_until(text, || cluster.read_file("notices").find(text));
    wait_for_notice("standard output is not being read");
    stream.send_lines(&[(0, false)]);
    wait_until("the withdrawal", || {
        (get_next_hops(&cluster, 0) == json!([])).then_some(())
    });
    assert_eq!(stream.read_results(3001)[3000], "applied");

    let Stream {
        mut process,
        results,
    } = stream;
    drop(results);
    // A process that another test is starting holds the pipe until its `exec`.
    let exit_status = wait_until("the stream exits", || {
        writeln!(process.0.stdin.as_mut().unwrap(), "{{}}").ok();
        process.0.try_wait().unwrap()
    });
    assert_eq!(exit_status.code(), Some(1));
    wait_for_notice("cannot write results");
}

#[test]
fn fail_withdrawal_from_full_table_after_new_record_of_its_prefix() {
    let cluster = TestCluster::start("--nodes 4 --max-entry-count 1");
    let mut stream = Stream::start(&cluster);
    wait_until("every node to hold the full table", || {
        let has_route = |node| {
            let output = cluster.run_command(&format!("route get 10.0.0.0/16 --node {node}"));
            output.status.success()
        };
        (0..4).all(has_route).then_some(())
    });
    let request = sign_route(&cluster, 1, "192.0.2.9", Duration::ZERO);
    let directory = cluster.list_files("stream", "undecided").remove(0);
    let path = directory.join(format!("{}.request", request.get_id()));
    std::fs::write(path, request.get_bytes()).unwrap();
    assert_eq!(
        stream.submit_lines(&[(1, false), (2, false)]),
        ["other", "applied"]
    );
}

#[test]
fn order_unread_line_before_later_command() {
    let cluster = TestCluster::start("--nodes 4");
    let mut stream = Stream::start(&cluster);
    stream.suspend_process();
    stream.send_lines(&[(1, true)]);
    cluster.retry_json("route withdraw 10.1.0.0/16");
    stream.send_signal(Signal::SIGCONT);
    stream.read_results(1);
    assert_eq!(
        get_next_hops(&cluster, 1),
        json!([]),
        "the unread line outranks the later command"
    );
}

#[test]
fn fail_unread_line_that_may_be_later_than_command() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.retry_json("route withdraw 10.3.0.0/16");
    let mut stream = Stream::start(&cluster);
    stream.suspend_process();
    cluster.retry_json("route withdraw 10.1.0.0/16");
    cluster.retry_json("route export --fresh");
    stream.send_lines(&[(1, true), (2, true), (2, false), (3, true)]);
    stream.send_signal(Signal::SIGCONT);
    let results = stream.read_results(4);
    assert_eq!(results[0], "other");
    assert!(results[1] == "superseded" || results[1] == "applied");
    assert_eq!(results[2..], ["applied", "applied"]);
    assert_eq!(stream.submit_lines(&[(1, true)]), ["applied"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancel_undecided_write_with_unread_line() {
    let cluster = TestCluster::start("--nodes 4");
    let mut stream = Stream::start(&cluster);
    stream.suspend_process();
    let request = sign_route(&cluster, 1, "192.0.2.9", Duration::ZERO);
    stream.send_lines(&[(1, true), (1, false)]);
    stream.send_signal(Signal::SIGCONT);
    assert_eq!(stream.read_results(2)[1], "applied");
    deliver_requests(&cluster, [request]).await;
    assert_eq!(get_next_hops(&cluster, 1), json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_unread_line_above_future_version() {
    let cluster = TestCluster::start("--nodes 4");
    let request = sign_route(&cluster, 1, "192.0.2.9", Duration::from_secs(3600));
    deliver_requests(&cluster, [request]).await;
    let mut stream = Stream::start(&cluster);
    stream.suspend_process();
    stream.send_lines(&[(1, true)]);
    cluster.retry_json("route withdraw 10.1.0.0/16");
    stream.send_signal(Signal::SIGCONT);
    assert_eq!(stream.read_results(1), ["other"]);
    assert_eq!(get_next_hops(&cluster, 1), json!([]));
}

#[test]
fn order_line_behind_full_queue_before_later_command() {
    let cluster = TestCluster::start("--nodes 4");
    let mut stream = Stream::start(&cluster);
    cluster.run_testnet("partition 0");
    cluster.retry_json("route add 10.2.0.0/16 --next-hop 192.0.2.9 --node 1");
    // Invalid lines need no request, but wait behind the requests that fill the window.
    for _ in 0..12 {
        stream.send_lines(&[(0, true)]);
        sleep(Duration::from_millis(30));
    }
    let input = stream.process.0.stdin.as_mut().unwrap();
    input.write_all("x\n".repeat(25_000).as_bytes()).unwrap();
    stream.send_lines(&[(1, true)]);
    // After this time the line has been read, or its read is late.
    sleep(Duration::from_millis(600));
    cluster.retry_json("route withdraw 10.1.0.0/16 --node 1");
    cluster.run_testnet("heal");
    stream.read_results(25_013);
    assert_eq!(get_next_hops(&cluster, 1), json!([]));
}
