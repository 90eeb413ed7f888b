//! A network namespace that a test creates for itself.

use std::process::Command;

use serde_json::Value;

const NAMESPACE_VARIABLE: &str = "CURLEW_TEST_IN_NAMESPACE";

/// Runs the current test again in a new namespace, and returns whether this is that second run.
pub fn enter_namespace() -> bool {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return true;
    }
    let test_name = std::thread::current().name().unwrap().to_owned();
    let output = Command::new("unshare")
        .args(["--map-root-user", "--net", "--mount"])
        .env(NAMESPACE_VARIABLE, "1")
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", &test_name])
        .output()
        .unwrap();
    let [text, errors] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(
        !text.is_empty(),
        "{errors}to skip this test, enable the feature ignore-kernel-tests"
    );
    assert!(text.contains("ok. 1 passed"), "{text}{errors}");
    false
}

/// For a `should_panic` test. Panics with `expected` once the run in the namespace has done so.
#[allow(dead_code, reason = "the tests of the command line share this file")]
pub fn enter_namespace_or_panic(expected: &str) {
    // The output of a run that fails for another reason quotes `expected` too.
    let is_inside = std::panic::catch_unwind(enter_namespace).expect("the run has another result");
    assert!(is_inside, "{expected}");
}

pub fn run_ip(arguments: &str) -> Vec<Value> {
    try_ip(arguments).unwrap()
}

pub fn try_ip(arguments: &str) -> Result<Vec<Value>, String> {
    let output = Command::new("ip")
        .arg("-json")
        .args(arguments.split(' '))
        .output()
        .unwrap();
    if !output.status.success() {
        return Err(format!("ip {arguments}: {output:?}"));
    }
    Ok(serde_json::from_slice(&output.stdout).unwrap_or_default())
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
