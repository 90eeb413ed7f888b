//! The life cycle of `curlew testnet`, with real nodes.

use std::process::Command;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

struct TestnetDirectory(tempfile::TempDir);

impl TestnetDirectory {
    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_curlew"));
        command
            .arg("testnet")
            .args(arguments.split(' '))
            .args(["--json", "--directory"])
            .arg(self.0.path());
        command
    }

    #[track_caller]
    fn run_command(&self, arguments: &str, expected_code: i32) -> Value {
        let output = self.build_command(arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }
}

impl Drop for TestnetDirectory {
    fn drop(&mut self) {
        let _ = self.build_command("down").output();
    }
}

/// A process whose only remaining thread is a zombie holds no ports or locks.
fn is_alive(pid: &Value) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

#[test]
fn control_detached_testnet_and_leave_no_orphans() {
    let ports = curlew_testnet::reserve_port_block().unwrap();
    let testnet = TestnetDirectory(tempfile::tempdir().unwrap());
    testnet.run_command("heal", 2);
    let up_arguments = format!(
        "up --detach --nodes 4 --base-port {}",
        ports.get_base_port()
    );
    assert_eq!(testnet.run_command(&up_arguments, 0)["quorum"], 3);
    assert!(
        testnet
            .run_command(&up_arguments, 1)
            .to_string()
            .contains("running already")
    );
    assert!(
        testnet
            .run_command("up --nodes 5", 2)
            .to_string()
            .contains("node_count is 5")
    );
    for arguments in [
        "kill 4",
        "partition mars",
        "partition 0,1,2,3",
        "set-link all --loss-percent 101",
    ] {
        testnet.run_command(arguments, 2);
    }
    let status = testnet.run_command("partition us-west,2 --one-way", 0);
    assert_eq!(status["cut_links"], json!([[1, 0], [1, 3], [2, 0], [2, 3]]));
    assert_eq!(testnet.run_command("heal", 0)["cut_links"], json!([]));

    let status = testnet.run_command("pause 1", 0);
    let nodes = status["nodes"].as_array().unwrap();
    let pids: Vec<_> = nodes
        .iter()
        .map(|node| &node["pid"])
        .chain([&status["supervisor_pid"]])
        .collect();
    assert!(pids.iter().all(|pid| is_alive(pid)));
    kill(
        Pid::from_raw(status["supervisor_pid"].as_i64().unwrap() as i32),
        Signal::SIGKILL,
    )
    .unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while pids.iter().any(|pid| is_alive(pid)) {
        assert!(Instant::now() < deadline, "a node outlived the supervisor");
        std::thread::sleep(Duration::from_millis(20));
    }

    let port = ports.get_base_port() + 302;
    let listener = std::net::TcpListener::bind(("127.0.0.1", port)).unwrap();
    let error = testnet.run_command("up --detach", 1).to_string();
    assert!(error.contains(&port.to_string()), "{error}");
    drop(listener);
    assert_eq!(testnet.run_command("up --detach", 0)["node_count"], 4);
    assert_eq!(testnet.run_command("down", 0)["was_running"], true);
    assert_eq!(testnet.run_command("down", 0)["was_running"], false);
}

#[test]
fn create_testnet_with_requested_format_version() {
    for (option, expected_version, other_version) in [("", 3, 1), (" --format-version 1", 1, 2)] {
        let ports = curlew_testnet::reserve_port_block().unwrap();
        let testnet = TestnetDirectory(tempfile::tempdir().unwrap());
        let base_port = ports.get_base_port();
        testnet.run_command(
            &format!("up --detach --nodes 4 --base-port {base_port}{option}"),
            0,
        );
        let created = curlew_testnet::Testnet::open(testnet.0.path()).unwrap();
        assert_eq!(
            created.get_cluster().get_file().format_version,
            expected_version
        );
        let error = testnet.run_command(&format!("up --format-version {other_version}"), 2);
        assert!(error.to_string().contains("format_version is"), "{error}");
    }
}
