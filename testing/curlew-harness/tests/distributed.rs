//! A replay on four hosts, each a loopback address with its own copy of the testnet directory.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use curlew_testnet::{Fault, StartOptions, Supervisor, Testnet, reserve_port_block};
use serde_json::{Value, json};

const HARNESS_PROGRAM: &str = env!("CARGO_BIN_EXE_curlew-harness");
/// Time for a `play` process that is ready to read its start time.
const START_DELAY_S: u64 = 8;

fn spawn_harness(directory: &Path, arguments: &str) -> Child {
    Command::new(HARNESS_PROGRAM)
        .args(arguments.split(' '))
        .current_dir(directory)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

/// The error is the standard error of `child`.
fn wait_for_exit(child: Child) -> Result<(), String> {
    let output = child.wait_with_output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr).into_owned();
    output.status.success().then_some(()).ok_or(message)
}

fn wait_until_ready(mut player: Child) -> Child {
    let mut lines = BufReader::new(player.stdout.as_mut().unwrap()).lines();
    if !lines.any(|line| line.unwrap() == "ready") {
        panic!("play has ended in its setup: {:?}", wait_for_exit(player));
    }
    player
}

fn copy_directory(directory: &Path, source: &str, destination: &str) {
    let mut command = Command::new("cp");
    command
        .args(["-a", source, destination])
        .current_dir(directory);
    assert!(command.status().unwrap().success());
}

/// Starts every host from the directory `{name}-{host}`.
fn start_hosts(directory: &Path, name: &str) -> [(Testnet, Supervisor); 4] {
    std::array::from_fn(|host| {
        let testnet = Testnet::open(&directory.join(format!("{name}-{host}"))).unwrap();
        let options = StartOptions {
            host: Some(host),
            ..StartOptions::new(Path::new(HARNESS_PROGRAM).with_file_name("curlew"))
        };
        let supervisor = testnet.start(&options).unwrap();
        (testnet, supervisor)
    })
}

#[test]
fn check_recordings_of_several_hosts() {
    let (temporary, ports) = (tempfile::tempdir().unwrap(), reserve_port_block().unwrap());
    let directory = temporary.path();
    let run_harness = |arguments: &str| wait_for_exit(spawn_harness(directory, arguments));
    let run_step =
        |arguments: &str| run_harness(&format!("distributed {arguments} --directory net"));
    let read_report = || {
        serde_json::from_slice::<Value>(&fs::read(directory.join("report.json")).unwrap()).unwrap()
    };

    run_harness(
        "generate --output-directory . --prefixes 2000 --rate 200 --batch-size 10 --duration-s 14",
    )
    .unwrap();
    run_step(&format!(
        "create --nodes 7 --base-port {} 127.0.1.1=a 127.0.1.2=b 127.0.1.3=c 127.0.1.4=d",
        ports.get_base_port()
    ))
    .unwrap();
    for host in 0..4 {
        copy_directory(directory, "net", &format!("host-{host}"));
        copy_directory(directory, "net", &format!("genesis-{host}"));
    }
    let hosts = start_hosts(directory, "host");
    run_step("load . --recording load").unwrap();

    let players = [("a,b", "west"), ("2,3", "east")].map(|(regions, recording)| {
        let arguments = format!(
            "distributed play . --directory net --regions {regions} --recording {recording} \
             --edge-relays 1 --warm-up-s 0"
        );
        spawn_harness(directory, &arguments)
    });
    let players = players.map(wait_until_ready);
    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + START_DELAY_S;
    for player in &players {
        writeln!(player.stdin.as_ref().unwrap(), "{start_time}").unwrap();
    }
    let observers = [0, 1, 2, 3].map(|host| {
        let arguments = format!(
            "distributed observe --directory host-{host} --host {host} --start-time {start_time} \
             --duration-s 14 --subscribers-per-node 3 --recording observe-{host}"
        );
        spawn_harness(directory, &arguments)
    });
    let get_trace_time_s =
        || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64() - start_time as f64;
    std::thread::sleep(Duration::from_secs(START_DELAY_S + 3));
    let kill_start_s = get_trace_time_s();
    for (testnet, _) in &hosts {
        let nodes = (0..7).collect();
        testnet.apply_fault(&Fault::Kill { nodes }).unwrap();
    }
    drop(hosts);
    let kill_end_s = get_trace_time_s();
    std::thread::sleep(Duration::from_secs(4));
    let restart_start_s = get_trace_time_s();
    let hosts = start_hosts(directory, "host");
    for (testnet, _) in &hosts {
        testnet.wait_until_ready(Duration::from_secs(120)).unwrap();
    }
    let restart_end_s = get_trace_time_s();
    run_step("save-table . --recording restarted").unwrap();
    let faults = json!([
        {"at_s": kill_start_s, "applied_s": kill_end_s, "action": "kill", "nodes": ["all"]},
        {"at_s": restart_start_s, "applied_s": restart_end_s, "action": "restart", "nodes": ["all"]},
    ]);
    fs::write(directory.join("faults.json"), faults.to_string()).unwrap();
    assert_eq!(players.map(wait_for_exit), [Ok(()), Ok(())]);
    assert_eq!(observers.map(wait_for_exit), [const { Ok(()) }; 4]);
    run_step("save-table . --recording final").unwrap();

    let merge_recordings = |names: &str| {
        run_step(&format!(
            "merge {names} --earlier-table restarted --faults faults.json --report report.json"
        ))
    };
    merge_recordings("observe-2 west final observe-0 load east observe-1 observe-3").unwrap();
    let report = read_report();
    assert_eq!(report["samples"][0]["subscribers"]["connected_count"], 21);
    let tables = report["phases"].as_array().unwrap();
    for text in ["At a subscriber", "4 machines with nodes"] {
        assert!(json!(tables).to_string().contains(text), "{tables:?}");
    }
    let row_count = fs::read_to_string(directory.join("trace.csv"))
        .unwrap()
        .lines()
        .count()
        - 1;
    assert_eq!(report["submitted_count"], row_count);
    assert_eq!(report["checked_final_entry_count"], 2000);
    for field in [
        "committed_count",
        "unavailable_count",
        "checked_read_count",
        "checked_earlier_update_count",
        "checked_isolated_reply_count",
        "node_cpu_cores",
        "mean_node_rss_mib",
        "bls_verifications_per_node_s",
        "ed25519_verifications_per_node_s",
    ] {
        assert!(
            report[field].as_f64() > Some(0.0),
            "{field} is {}",
            report[field]
        );
    }

    let error = merge_recordings("load west final").unwrap_err();
    assert!(error.contains("cover the regions [0, 1]"), "{error}");
    let recording = fs::read(directory.join("east")).unwrap();
    fs::write(
        directory.join("truncated"),
        &recording[..recording.len() - 1],
    )
    .unwrap();
    let error = merge_recordings("load west truncated final").unwrap_err();
    assert!(error.contains("invalid recording truncated"), "{error}");

    // A cluster whose nodes all lost their disks must not pass.
    drop(hosts);
    let _hosts = start_hosts(directory, "genesis");
    run_step("save-table . --recording empty").unwrap();
    merge_recordings("load west east empty").unwrap_err();
    let violations = read_report()["violations"].take();
    let is_lost_update = |violation: &Value| violation["promise"] == "P1";
    assert!(
        violations.as_array().unwrap().iter().any(is_lost_update),
        "{violations}"
    );
}

#[test]
fn check_recordings_of_tombstone_collection() {
    let (temporary, ports) = (tempfile::tempdir().unwrap(), reserve_port_block().unwrap());
    let directory = temporary.path();
    let run_harness = |arguments: &str| wait_for_exit(spawn_harness(directory, arguments)).unwrap();
    run_harness(
        "generate --output-directory . --prefixes 2000 --rate 200 --batch-size 10 --duration-s 6",
    );
    run_harness(&format!(
        "distributed create --directory net --nodes 4 --base-port {} 127.0.1.1=a 127.0.1.2=b 127.0.1.3=c 127.0.1.4=d",
        ports.get_base_port()
    ));
    (0..4).for_each(|host| copy_directory(directory, "net", &format!("host-{host}")));
    let _hosts = start_hosts(directory, "host");
    run_harness("distributed load . --directory net --recording load");
    let play = "distributed play . --directory net --regions a,b,c,d --recording play --edge-relays 1 --warm-up-s 0";
    let player = wait_until_ready(spawn_harness(directory, play));
    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + START_DELAY_S;
    writeln!(player.stdin.as_ref().unwrap(), "{start_time}").unwrap();
    run_harness(&format!(
        "distributed change-epoch --directory net --start-time {start_time} --at-s 2 --collect-tombstones --recording change"
    ));
    wait_for_exit(player).unwrap();
    run_harness("distributed save-table . --directory net --recording final");

    let merge = "distributed merge --directory net --report report.json load play final";
    run_harness(&format!("{merge} change"));
    // Without that recording, each collected tombstone looks like a lost withdrawal.
    wait_for_exit(spawn_harness(directory, merge)).unwrap_err();
}
