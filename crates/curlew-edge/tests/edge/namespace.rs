//! A network namespace that a test creates for itself.

use std::process::Command;

use serde_json::Value;

const NAMESPACE_VARIABLE: &str = "CURLEW_TEST_IN_NAMESPACE";

/// Runs the current test again in a new namespace, and returns whether this is that second run.
pub fn enter_namespace() -> bool {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return true;
    }
    let build_command = || {
        let mut command = Command::new("unshare");
        command
            .args(["--map-root-user", "--net"])
            .env(NAMESPACE_VARIABLE, "1");
        command
    };
    let trial = build_command()
        .args("ip link add v0 type veth peer name v1".split(' '))
        .output();
    if !trial.as_ref().is_ok_and(|output| output.status.success()) {
        eprintln!("skipped: cannot create a network namespace with a veth pair: {trial:?}");
        return false;
    }
    let test_name = std::thread::current().name().unwrap().to_owned();
    let output = build_command()
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", &test_name])
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("ok. 1 passed"), "{text}");
    false
}

pub fn run_ip(arguments: &str) -> Vec<Value> {
    let output = Command::new("ip")
        .arg("-json")
        .args(arguments.split(' '))
        .output()
        .unwrap();
    assert!(output.status.success(), "ip {arguments}: {output:?}");
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}

/// Creates the link `v0` in 10.0.0.0/24 and fd00::/64. Call it only inside the namespace.
pub fn set_up_link() {
    for arguments in [
        "link set lo up",
        "link add v0 type veth peer name v1",
        "link set v1 up",
        "link set v0 up",
        "address add 10.0.0.100/24 dev v0",
        "address add fd00::100/64 dev v0 nodad",
    ] {
        run_ip(arguments);
    }
}
