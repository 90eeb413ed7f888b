//! The archiver's monitoring, and its restart on a full disk.

use std::fs::File;
use std::net::TcpListener;
use std::process::Command;
use std::time::{Duration, Instant};

use curlew_archive::{ArchiveWriter, ReceivedView};
use curlew_node::NodeConfig;
use curlew_table::Table;
use curlew_types::{Header, NodeKeys, PartialCertificate, View, Vote, verify_certificate};
use nix::sys::signal::Signal;

use crate::common::fetch_http;
use crate::support::{ChildGuard, TestCluster, wait_until};

fn wait_until_archiving(cluster: &TestCluster, command: &mut Command) -> ChildGuard {
    let log = File::create(cluster.get_path("archive.log")).unwrap();
    command.stdout(log.try_clone().unwrap()).stderr(log);
    let mut archiver = ChildGuard(command.spawn().unwrap());
    wait_until("the first archived view", || {
        let (exit_status, log) = (
            archiver.0.try_wait().unwrap(),
            cluster.read_file("archive.log"),
        );
        let offset = log.find("archiving the changes");
        assert!(offset.is_some() || exit_status.is_none(), "{log}");
        offset
    });
    archiver
}

pub fn start_archiver(cluster: &TestCluster, options: &str) -> ChildGuard {
    let arguments = format!("archive --data-directory archive {options}");
    wait_until_archiving(cluster, &mut cluster.build_command(&arguments))
}

#[test]
fn report_archiver_that_stores_no_views() {
    let cluster = TestCluster::start("--nodes 4");
    let address = TcpListener::bind("127.0.0.1:0")
        .unwrap()
        .local_addr()
        .unwrap();
    let _archiver = start_archiver(&cluster, &format!("--http-listen {address}"));
    let wait_for_response = |path, expected_code, text: &str| {
        wait_until(text, || {
            fetch_http(address, path)
                .filter(|(code, body)| *code == expected_code && body.contains(text))
        })
    };
    wait_for_response("/metrics", 200, "curlew_archive_ready 1");
    cluster.run_testnet("partition 0");
    wait_for_response("/ready", 503, "the newest stored view has an age of");
    wait_for_response("/metrics", 200, "curlew_archive_ready 0");
    wait_until("a warning", || {
        cluster
            .read_file("archive.log")
            .find("changes are not being archived")
    });
    cluster.run_testnet("heal");
    wait_for_response("/ready", 200, "{}");
    wait_for_response(
        "/metrics",
        200,
        "curlew_archive_last_gap_timestamp_seconds 1",
    );
    let (_, metrics) = wait_for_response("/metrics", 200, "curlew_archive_gaps_total");
    assert!(
        !metrics.contains("curlew_archive_gaps_total 0"),
        "{metrics}"
    );
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn replace_expired_segment_on_full_disk() {
    let cluster = TestCluster::start("--nodes 4");
    drop(start_archiver(&cluster, ""));
    std::thread::sleep(Duration::from_secs(2));
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    start_archiver_on_full_disk(&cluster, "1s");
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn keep_segment_on_full_disk_when_archiver_starts_while_clocks_are_ahead() {
    let cluster = TestCluster::start("--nodes 4");
    // The nodes' clocks have jumped 8 days since this view was stored.
    let (members, table) = (
        cluster.load_config().load_cluster().unwrap(),
        Table::default(),
    );
    let header = Header {
        cluster_hash: members.get_hash(),
        height: members.get_starting_height(),
        timestamp_us: curlew_client::get_unix_time_us() - 8 * 86_400_000_000,
        root: table.get_root(),
    };
    let votes = Vec::from_iter((0..4).map(|node| {
        let config = NodeConfig::load(cluster.get_path(&format!("net/nodes/{node}/node.toml")));
        let text = std::fs::read_to_string(config.unwrap().key_file).unwrap();
        Vote::sign(header, node, &NodeKeys::from_toml(&text).unwrap()).to_partial()
    }));
    let wire = PartialCertificate::aggregate(&Vec::from_iter(&votes), &members).unwrap();
    let received = ReceivedView {
        view: View::new(verify_certificate(wire, &members).unwrap(), table).unwrap(),
        is_transfer: true,
        is_first_of_subscription: true,
        received_at: Instant::now(),
    };
    let writer = ArchiveWriter::open(&cluster.get_path("archive"), &members, Duration::MAX);
    drop(writer.unwrap().write_views([received], &members).unwrap());

    let mut command = build_full_disk_command(&cluster, "7d");
    let log = File::create(cluster.get_path("archive.log")).unwrap();
    let _archiver = ChildGuard(
        command
            .stdout(log.try_clone().unwrap())
            .stderr(log)
            .spawn()
            .unwrap(),
    );
    wait_until("the archiver's error", || {
        let log = cluster.read_file("archive.log");
        assert!(
            !log.contains("archiving the changes"),
            "an unexpired segment was deleted"
        );
        log.find("(os error 28)")
    });
}

fn start_archiver_on_full_disk(cluster: &TestCluster, retention: &str) {
    wait_until_archiving(cluster, &mut build_full_disk_command(cluster, retention));
}

fn build_full_disk_command(cluster: &TestCluster, retention: &str) -> Command {
    let script = "set -e; mkdir disk; mount -t tmpfs -o size=1m tmpfs disk; cp -r archive disk; \
                  cp /dev/zero disk || exec \"$0\" archive --config net/client.toml \
                  --data-directory disk/archive --retention $1";
    let mut command = Command::new("unshare");
    command.args([
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        script,
        env!("CARGO_BIN_EXE_curlew"),
        retention,
    ]);
    command.current_dir(cluster.get_path(""));
    command
}

#[test]
fn keep_archiving_while_log_cannot_be_written() {
    let cluster = TestCluster::start("--nodes 4");
    let address = cluster.get_free_address(0);
    let mut command = cluster.build_command(&format!(
        "archive --data-directory archive --http-listen {address}"
    ));
    command
        .env("CURLEW_LOG", "debug")
        .stderr(File::create("/dev/full").unwrap());
    let mut archiver = ChildGuard(command.spawn().unwrap());
    wait_until("readiness", || {
        assert_eq!(archiver.0.try_wait().unwrap(), None);
        fetch_http(&address, "/ready").filter(|(code, _)| *code == 200)
    });
}

#[test]
fn keep_archiving_and_stop_while_output_pipe_is_full() {
    let cluster = TestCluster::start("--nodes 4");
    let address = cluster.get_free_address(0);
    let (_reader, mut writer) = std::io::pipe().unwrap();
    let capacity = nix::fcntl::fcntl(&writer, nix::fcntl::F_GETPIPE_SZ).unwrap();
    std::io::Write::write_all(&mut writer, &vec![0; capacity as usize]).unwrap();
    let mut command = cluster.build_command(&format!(
        "archive --data-directory archive --http-listen {address}"
    ));
    command.env("CURLEW_LOG", "trace");
    command.stdout(writer.try_clone().unwrap()).stderr(writer);
    let mut archiver = ChildGuard(command.spawn().unwrap());
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    wait_until("the archived route", || {
        fetch_http(&address, "/metrics")?
            .1
            .find("curlew_archive_routes 1")
    });
    let mut duplicate = ChildGuard(command.spawn().unwrap());
    let exit_status = wait_until("the failure", || duplicate.0.try_wait().unwrap());
    assert_eq!(exit_status.code(), Some(1));
    send_signal(&archiver, Signal::SIGTERM);
    assert!(wait_until("the exit", || archiver.0.try_wait().unwrap()).success());
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn remove_expired_segment_for_append_on_full_disk() {
    let cluster = TestCluster::start("--nodes 4");
    let import_routes = |route_count: u32| {
        let rows = (0..route_count).map(|index| {
            let metric = rand::random::<u32>();
            format!(
                "10.{}.{}.0/24,192.0.2.1,{metric}\n",
                index / 256,
                index % 256
            )
        });
        cluster.write_file("routes.csv", rows.collect::<String>());
        cluster.retry_json("route import routes.csv");
    };
    import_routes(10_000);
    drop(start_archiver(&cluster, ""));
    std::thread::sleep(Duration::from_secs(13));
    drop(start_archiver(&cluster, "--retention 12s"));
    // This change needs another page of the second segment.
    import_routes(2_000);
    start_archiver_on_full_disk(&cluster, "12s");
}

#[test]
fn change_nothing_in_second_revert_with_the_same_age() {
    let cluster = TestCluster::start("--nodes 4");
    let _archiver = start_archiver(&cluster, "");
    let started_at = Instant::now();
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.66");
    // The age reaches back to the wrong route in the first run, and only to its undo in the second.
    let (revert, age) = wait_until("the undo", || {
        let age = started_at.elapsed() + Duration::from_secs(6);
        std::thread::sleep(Duration::from_secs(3));
        let revert = format!(
            "route revert --archive archive --since {}ms",
            age.as_millis()
        );
        cluster.run_command(&revert);
        (cluster.run_command("route get 10.1.0.0/16").status.code() == Some(3))
            .then_some((revert, age))
    });
    std::thread::sleep((age * 2 - Duration::from_secs(6)).saturating_sub(started_at.elapsed()));
    cluster.retry_json(&revert);
    cluster.run_json("route get 10.1.0.0/16", 3);
}

#[test]
fn select_new_period_long_after_a_failed_revert() {
    let cluster = TestCluster::start("--nodes 4");
    let _archiver = start_archiver(&cluster, "");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.66");
    let revert = "route revert --archive archive --since 2s";
    let mut command = cluster.build_command(revert);
    assert!(
        !command
            .stdout(File::create("/dev/full").unwrap())
            .status()
            .unwrap()
            .success()
    );
    cluster.retry_json("route add 10.2.0.0/16 --next-hop 192.0.2.1");
    wait_until("the archived route", || {
        let history = cluster.run_json("route history 10.2.0.0/16 --archive archive", 0);
        history["changes"].get(0).cloned()
    });
    std::thread::sleep(Duration::from_secs(4));
    cluster.run_command(revert);
    cluster.retry_json("route get 10.2.0.0/16");
}

fn send_signal(child: &ChildGuard, signal: Signal) {
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(child.0.id() as i32), signal).unwrap();
}
