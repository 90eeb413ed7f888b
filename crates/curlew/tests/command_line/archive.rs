//! The archiver's monitoring, and its restart on a full disk.

use std::fs::File;
use std::net::TcpListener;
use std::process::Command;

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
    std::thread::sleep(std::time::Duration::from_secs(2));
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    let script = "set -e; mkdir disk; mount -t tmpfs -o size=256k tmpfs disk; cp -r archive disk; \
                  cp /dev/zero disk || exec \"$0\" archive --config net/client.toml \
                  --data-directory disk/archive --retention 1s";
    let mut command = Command::new("unshare");
    command.args([
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        script,
        env!("CARGO_BIN_EXE_curlew"),
    ]);
    wait_until_archiving(&cluster, command.current_dir(cluster.get_path("")));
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
