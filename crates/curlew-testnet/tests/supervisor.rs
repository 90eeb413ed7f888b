//! The launcher, with a shell script in the role of each node.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use curlew_client::ClientConfig;
use curlew_testnet::{
    DiskState, Error, Fault, NodeLaunch, NodeState, PortBlock, StartOptions, Testnet, TestnetSpec,
    reserve_port_block,
};
use tempfile::TempDir;

fn build_launch(script: &str) -> NodeLaunch {
    NodeLaunch {
        arguments: vec!["-c".into(), script.into()],
        ..NodeLaunch::new("sh")
    }
}

fn build_options() -> StartOptions {
    StartOptions {
        host: None,
        launch: build_launch("echo listening mock; exec sleep 600"),
        overrides: Default::default(),
    }
}

fn create_testnet() -> (Testnet, TempDir, PortBlock) {
    let (directory, ports) = (TempDir::new().unwrap(), reserve_port_block().unwrap());
    // Longer than the limit of a Unix socket path.
    let path = directory.path().join("d".repeat(150));
    Testnet::create(&path, &TestnetSpec::new(4, ports.get_base_port())).unwrap();
    (Testnet::open(&path).unwrap(), directory, ports)
}

/// The fields of `/proc/PID/stat`, or `None` if the process does not exist.
fn read_process_fields(pid: Option<u32>) -> Option<Vec<String>> {
    let text = fs::read_to_string(format!("/proc/{}/stat", pid.unwrap())).ok()?;
    Some(text.split(' ').map(str::to_owned).collect())
}

#[test]
fn write_keys_and_client_configs() {
    let (testnet, _directory, _ports) = create_testnet();
    assert_eq!(
        testnet.get_topology().regions,
        ["us-east", "us-west", "eu-west", "eu-central"]
    );
    let cluster = testnet.get_cluster();
    let operator_key = &testnet.load_operator_keys().unwrap()[999];
    assert_eq!(
        operator_key.get_public_key(),
        cluster.get_operator(999).unwrap().public_key
    );
    for (name, expected_scope_count) in [
        ("client", Some(2)),
        ("client-restricted", Some(1)),
        ("client-unknown", None),
    ] {
        let config =
            ClientConfig::load(&testnet.get_directory().join(format!("{name}.toml"))).unwrap();
        let operator = cluster.get_operator(config.load_operator_key().unwrap().get_operator_id());
        assert_eq!(
            operator.map(|operator| operator.scopes.len()),
            expected_scope_count
        );
    }
    for entry in fs::read_dir(testnet.get_directory().join("keys")).unwrap() {
        assert_eq!(
            entry.unwrap().metadata().unwrap().permissions().mode() & 0o777,
            0o600
        );
    }
    let message = Testnet::create(testnet.get_directory(), testnet.get_spec())
        .unwrap_err()
        .to_string();
    assert!(message.contains("exists already"), "{message}");
    fs::write(
        testnet.get_directory().join("testnet.json"),
        r#"{"format_version": 2}"#,
    )
    .unwrap();
    let message = Testnet::open(testnet.get_directory())
        .unwrap_err()
        .to_string();
    assert!(message.contains("format_version is 2"), "{message}");
}

#[test]
fn write_nothing_if_port_is_in_use() {
    let (directory, ports) = (TempDir::new().unwrap(), reserve_port_block().unwrap());
    let port = ports.get_base_port() + 302;
    let _socket = std::net::UdpSocket::bind(("127.0.0.1", port)).unwrap();
    let error = Testnet::create(
        directory.path(),
        &TestnetSpec::new(4, ports.get_base_port()),
    )
    .unwrap_err();
    assert!(
        error.to_string().contains(&format!("UDP port {port}")),
        "{error}"
    );
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn kill_pause_resume_and_shut_down() {
    let (testnet, _directory, _ports) = create_testnet();
    // The nodes must survive the thread that started the testnet.
    let supervisor = std::thread::scope(|scope| {
        scope
            .spawn(|| testnet.start(&build_options()).unwrap())
            .join()
            .unwrap()
    });
    assert!(matches!(
        testnet.start(&build_options()),
        Err(Error::AlreadyRunning(_))
    ));
    let nodes = testnet.get_status().unwrap().nodes;
    let get_niceness = |pid| {
        read_process_fields(pid).unwrap()[18]
            .parse::<i32>()
            .unwrap()
    };
    assert_eq!(
        get_niceness(nodes[0].pid),
        (get_niceness(Some(std::process::id())) + 10).min(19)
    );

    assert!(matches!(
        testnet.apply_fault(&Fault::Kill { nodes: vec![0, 4] }),
        Err(Error::InvalidInput(_))
    ));
    testnet
        .apply_fault(&Fault::Kill { nodes: vec![1] })
        .unwrap();
    testnet
        .apply_fault(&Fault::Pause { nodes: vec![2, 3] })
        .unwrap();
    testnet
        .apply_fault(&Fault::Resume { nodes: vec![3] })
        .unwrap();
    testnet
        .apply_fault(&Fault::SaveDisk {
            nodes: vec![0, 1, 2],
        })
        .unwrap();
    let states: Vec<_> = testnet
        .get_status()
        .unwrap()
        .nodes
        .iter()
        .map(|node| node.state)
        .collect();
    assert_eq!(
        states,
        [
            NodeState::Running,
            NodeState::Killed,
            NodeState::Paused,
            NodeState::Running
        ]
    );
    let is_stopped: Vec<_> = nodes
        .iter()
        .map(|node| read_process_fields(node.pid).map(|fields| fields[2] == "T"))
        .collect();
    assert_eq!(is_stopped, [Some(false), None, Some(true), Some(false)]);

    supervisor.stop();
    assert!(
        nodes
            .iter()
            .all(|node| read_process_fields(node.pid).is_none())
    );
    assert!(matches!(testnet.get_status(), Err(Error::NotRunning(_))));
    testnet.start(&build_options()).unwrap().stop();
}

#[test]
fn restart_with_kept_old_and_empty_disk() {
    let (testnet, _directory, _ports) = create_testnet();
    let _supervisor = testnet.start(&build_options()).unwrap();
    let marker = testnet.get_data_directory(1).join("marker");
    let restart_node = |disk| {
        testnet.apply_fault(&Fault::Restart {
            nodes: vec![1, 1],
            disk,
        })
    };
    let get_pid = || testnet.get_status().unwrap().nodes[1].pid.unwrap();
    let first_pid = get_pid();
    assert!(matches!(
        restart_node(DiskState::Old),
        Err(Error::InvalidInput(_))
    ));
    assert_eq!(get_pid(), first_pid);

    fs::write(&marker, "old").unwrap();
    testnet
        .apply_fault(&Fault::SaveDisk { nodes: vec![1] })
        .unwrap();
    fs::write(&marker, "new").unwrap();
    for (disk, expected) in [
        (DiskState::Kept, Some("new")),
        (DiskState::Empty, None),
        (DiskState::Old, Some("old")),
    ] {
        let previous_pid = get_pid();
        restart_node(disk).unwrap();
        assert_ne!(get_pid(), previous_pid);
        assert_eq!(fs::read_to_string(&marker).ok().as_deref(), expected);
    }
}

#[test]
fn report_node_that_exits_during_start() {
    let (testnet, _directory, _ports) = create_testnet();
    let mut options = build_options();
    options
        .overrides
        .insert(2, build_launch("echo port is in use >&2; exit 3"));
    let message = testnet.start(&options).err().unwrap().to_string();
    assert!(
        message.contains("node 2 exited: port is in use (exit status: 3"),
        "{message}"
    );
    assert!(matches!(testnet.get_status(), Err(Error::NotRunning(_))));
}

#[test]
fn keep_launch_override_across_restarts() {
    let (testnet, _directory, _ports) = create_testnet();
    let cpu = nix::sched::sched_getcpu().unwrap();
    let mut options = build_options();
    let launch = NodeLaunch {
        cpus: Some(vec![cpu]),
        ..options.launch.clone()
    };
    options.overrides.insert(3, launch);
    let _supervisor = testnet.start(&options).unwrap();
    testnet
        .apply_fault(&Fault::Restart {
            nodes: vec![3],
            disk: DiskState::Kept,
        })
        .unwrap();
    let pid = testnet.get_status().unwrap().nodes[3].pid.unwrap();
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    assert!(
        status.contains(&format!("Cpus_allowed_list:\t{cpu}\n")),
        "{status}"
    );
}
