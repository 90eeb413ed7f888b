//! The commands that make one routine change, as the runbooks use them.

use std::time::Duration;

use serde_json::{Value, json};

use crate::common::{PROGRAM, fetch_http};
use crate::fixture::Deployment;
use crate::load::Load;
use crate::steps::RELAY_HOST;

const ARCHIVE_HOST: u16 = 22;
const KEYS: &str = "--config noc.toml --key alice.key --key bob.key";

impl Deployment {
    /// Checks that a dry run predicts `command` and writes nothing, and that the specification then
    /// describes the new epoch.
    fn make_change(&self, command: &str, expected_epoch: u64) -> Value {
        let specification = self.read_file("specification.toml");
        let predicted = self.run_json(&format!("admin {command} --config noc.toml --dry-run"));
        assert_eq!(self.read_file("specification.toml"), specification);
        assert!(!self.get_path("pending-plan.toml").exists());
        let report = self.run_json(&format!("admin {command} {KEYS}"));
        assert_eq!(report["epoch"], expected_epoch, "{report}");
        assert_eq!(report["changes"], predicted["changes"]);
        self.check_specification();
        report["changes"].clone()
    }

    /// Like [`Self::make_change`], and checks that running it again changes nothing.
    fn make_change_twice(&self, command: &str, expected_epoch: u64) {
        assert_ne!(self.make_change(command, expected_epoch), json!([]));
        assert_eq!(self.make_change(command, expected_epoch), json!([]));
    }

    /// Returns the line of a relay's metrics that counts its table downloads.
    fn read_transfer_count(&self, host: u16) -> String {
        let (_, metrics) = fetch_http(&self.get_addresses(host)[2], "/metrics").unwrap();
        let is_count = |line: &&str| line.starts_with("curlew_edge_transfers_total");
        metrics.lines().find(is_count).unwrap().to_owned()
    }

    fn check_specification(&self) {
        self.assemble_plan();
        let review = self.run_json("admin check plan.toml --config noc.toml");
        assert_eq!(review["changes"], json!([]));
    }
}

#[test]
fn add_and_revoke_operator_and_credential_under_load() {
    let deployment = Deployment::start();
    deployment.edit_file(
        "specification.toml",
        "credentials = []",
        "credentials = []  # keep this",
    );
    let load = Load::start(&deployment, 1);
    deployment.configure_client("ddos", 3);
    deployment.make_change_twice(
        "add-operator ddos --public-key-file ddos.key.pub --scope 192.0.2.0/24 --ipv4-prefix-lengths 32,32 --next-hop-scope",
        2,
    );
    let discard = "route add 192.0.2.1/32 --discard --config ddos.toml";
    deployment.run_json(discard);
    for (change, field) in [
        ("192.0.2.2/32 --next-hop 198.51.100.1", "next_hop_scopes"),
        ("192.0.2.0/25 --discard", "ipv4_prefix_lengths"),
    ] {
        let output = deployment.run_once(&format!("route add {change} --config ddos.toml"));
        assert!(
            String::from_utf8_lossy(&output.stdout).contains(field),
            "{output:?}"
        );
    }
    deployment.make_change_twice("revoke-operator ddos", 3);
    deployment.expect_exit_code(6, discard);

    deployment.run_json("route lookup 192.0.2.1 --config ddos.toml");
    deployment.make_change_twice("revoke-credential ddos.pem", 4);
    (0..4).for_each(|host| deployment.wait_until_voting(host, 4));
    deployment.expect_exit_code(6, "route lookup 192.0.2.1 --config ddos.toml");
    assert!(
        deployment
            .read_file("specification.toml")
            .contains("# keep this")
    );
    load.stop_and_verify(4);
}

#[test]
fn add_origin_with_upgrade_and_revoke_its_operator() {
    let mut deployment =
        Deployment::start_assembled(Deployment::assemble_with(PROGRAM, "--format-version 2"));
    let command = "add-origin backup --distance 20 --lease-s 0 --operator lab --operator noc --relay-selector tier=edge";
    deployment.expect_error(2, &format!("admin {command} {KEYS}"), "--format-version");
    deployment.make_change_twice(&format!("{command} --format-version 3"), 2);
    let write = "route add 192.0.2.0/24 --next-hop 198.51.100.1 --origin backup --config";
    deployment.run_json(&format!("{write} lab.toml"));

    deployment.make_change_twice("revoke-operator lab", 3);
    deployment.expect_exit_code(6, &format!("{write} lab.toml"));
    deployment.make_change_twice("add-origin backup --distance 30 --operator noc", 4);
    assert!(
        deployment
            .read_file("epoch-4.toml")
            .contains("tier = \"edge\"")
    );
    deployment.run_json(&format!("{write} noc.toml"));
    deployment.run_json("origin drain backup --config noc.toml");
    deployment.start_relay();
    deployment.make_change_twice("remove-origin backup", 5);
    deployment.expect_error(2, &format!("{write} noc.toml"), "backup");
    deployment.expect_error(2, &format!("admin remove-origin typo {KEYS}"), "no origin");

    // A collection frees the removed origin's route, in the logs of nodes and relays too.
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.wait_for_route(RELAY_HOST, "192.0.2.1");
    deployment.wait_for_route(0, "192.0.2.1");
    let transfer_count = deployment.read_transfer_count(RELAY_HOST);
    assert_eq!(deployment.fetch_json(0, "/v1/status")["entry_count"], 2);
    deployment.run_json(&format!("admin collect-tombstones {KEYS}"));
    deployment.add_route("192.0.2.2", "--config noc.toml");
    deployment.wait_for_route(RELAY_HOST, "192.0.2.2");
    assert_eq!(deployment.read_transfer_count(RELAY_HOST), transfer_count);
    (0..4).for_each(|host| deployment.wait_for_route(host, "192.0.2.2"));
    (0..4)
        .chain([RELAY_HOST])
        .for_each(|host| deployment.kill_process(host));
    deployment.start_relay();
    deployment.wait_for_route(RELAY_HOST, "192.0.2.1");
    (0..4).for_each(|host| deployment.start_node(host));
    deployment.wait_for_route(0, "192.0.2.2");
    assert_eq!(deployment.fetch_json(0, "/v1/status")["entry_count"], 2);
    assert!(!deployment.read_file("0.log").contains("disk is lost"));
}

#[test]
fn replace_rotate_add_and_remove_nodes_under_load() {
    let mut deployment = Deployment::start();
    let load = Load::start(&deployment, 1);
    (4..6).for_each(|host| deployment.start_standby(host));
    let describe_host = |host| {
        let [peer, api, _] = deployment.get_addresses(host);
        format!(
            "node-{host} --public-key-file node-{host}.key.pub --peer-address {peer} --api-address {api}"
        )
    };
    deployment.make_change_twice(&format!("replace-node node-3 {}", describe_host(4)), 2);
    deployment.wait_until_voting(4, 2);
    deployment.wait_until_standby(3);

    deployment.run_json("admin generate-key node node-1.key.next");
    deployment.make_change_twice(
        "rotate-node-keys node-1 --public-key-file node-1.key.next.pub",
        3,
    );
    deployment.wait_until_voting(1, 3);

    deployment.make_change_twice(
        &format!("add-node {} --region region-4", describe_host(5)),
        4,
    );
    deployment.wait_until_voting(5, 4);
    deployment.make_change_twice("remove-node node-0", 5);
    deployment.wait_until_standby(0);
    load.stop_and_verify(5);
}

#[test]
fn follow_remedies_that_status_names_for_full_table() {
    // This format has only the complete collection.
    let assembled = Deployment::assemble_with(PROGRAM, "--format-version 2");
    let deployment = Deployment::start_assembled(assembled);
    let wait_for_problem = |expected: Option<&str>| {
        crate::common::wait_until(|| {
            let problems = deployment.run_json("status --config noc.toml")["problems"].to_string();
            expected.map_or(problems == "[]", |remedy| problems.contains(remedy))
        })
    };
    deployment.make_change_twice("set-limit --max-entry-count 2", 2);
    for address in ["192.0.2.1", "192.0.2.2"] {
        deployment.add_route(address, "--config noc.toml");
    }
    wait_for_problem(Some("curlew admin set-limit"));
    deployment.make_change("set-limit --max-entry-count 4", 3);
    wait_for_problem(None);
    deployment.run_json("route withdraw 192.0.2.1/32 --config noc.toml");
    wait_for_problem(Some("curlew admin collect-tombstones"));
    let epoch = deployment.run_json(&format!("admin collect-tombstones {KEYS}"))["epoch"].clone();
    deployment.wait_until_voting(0, epoch.as_u64().unwrap());
    assert_eq!(deployment.fetch_json(0, "/v1/status")["entry_count"], 1);
    wait_for_problem(None);
}

/// Two relays follow throughout, one below the other. A third one and node 3 hold the route, and miss its withdrawal.
#[test]
fn collect_tombstones_without_failed_write_table_download_or_archive_gap() {
    let mut deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.start_relay();
    let offline_host = RELAY_HOST + 1;
    let [_, _, http] = deployment.get_addresses(offline_host);
    let offline_relay = format!("edge --config lab.toml --data-directory offline --listen {http}");
    deployment.start_process(offline_host, &offline_relay);
    for host in [3, offline_host] {
        deployment.wait_for_route(host, "192.0.2.1");
        deployment.kill_process(host);
    }
    deployment.run_json("route withdraw 192.0.2.1/32 --config noc.toml");
    let load = Load::start(&deployment, 1);
    deployment.start_process(
        ARCHIVE_HOST,
        "archive --data-directory archive --config noc.toml",
    );
    deployment.wait_for_log(ARCHIVE_HOST, "archiving");
    deployment.add_route("192.0.2.2", "--config noc.toml");
    let child_host = RELAY_HOST + 3;
    let ([_, upstream, _], [_, _, http]) = (
        deployment.get_addresses(RELAY_HOST),
        deployment.get_addresses(child_host),
    );
    deployment.wait_for_route(RELAY_HOST, "192.0.2.2");
    deployment.start_process(
        child_host,
        &format!(
            "edge --config lab.toml --data-directory child --listen {http} --upstream {upstream}"
        ),
    );
    deployment.wait_for_route(child_host, "192.0.2.2");
    let read_transfer_counts = |deployment: &Deployment| {
        [RELAY_HOST, child_host].map(|host| deployment.read_transfer_count(host))
    };
    let transfer_counts = read_transfer_counts(&deployment);

    // The load panics at a refusal, such as that of an expired request.
    assert_eq!(
        deployment.run_json(&format!("admin collect-tombstones {KEYS}"))["epoch"],
        3
    );
    let commit_gap = load.stop_and_verify(3);
    deployment.start_node(3);
    deployment.start_process(offline_host, &offline_relay);
    deployment.add_route("192.0.2.3", "--config noc.toml");
    for host in [0, 3, RELAY_HOST, child_host, offline_host] {
        deployment.wait_for_route(host, "192.0.2.3");
        assert!(deployment.fetch_json(host, "/v1/lookup/192.0.2.1")["prefix"].is_null());
    }
    assert_eq!(read_transfer_counts(&deployment), transfer_counts);
    let history = "route history 192.0.2.3/32 --archive archive --config noc.toml";
    crate::common::wait_until(|| {
        String::from_utf8_lossy(&deployment.run_once(history).stdout).contains("198.51.100.1")
    });
    // After any longer stall, an archiver may change its source, which is a gap.
    if commit_gap < Duration::from_secs(1) {
        assert_eq!(
            deployment.run_json("verify archive --config noc.toml")["gaps"],
            json!([])
        );
    }

    deployment.restart_nodes(0..3);
    deployment.wait_until_voting(0, 3);
    let status = deployment.fetch_json(0, "/v1/status");
    assert_eq!(status["entry_count"], status["route_count"]);
    assert!(!deployment.read_file("0.log").contains("disk is lost"));
    deployment.check_specification();
}

#[test]
fn resume_change_that_was_interrupted_while_nodes_were_sealed() {
    let deployment = Deployment::start();
    deployment.run_json("admin revoke-operator lab --plan-only --config noc.toml");
    deployment.write_file("plan.toml", &deployment.read_file("pending-plan.toml"));
    deployment.install_interrupting_signer();
    let options = "--config noc.toml --key alice.key --signer 'sh signer.sh'";
    let command = format!("admin revoke-operator lab {options}");
    deployment.expect_error(1, &command, "run this command again");
    assert!(deployment.read_file("specification.toml").contains("lab"));
    deployment.expect_error(
        2,
        &format!("admin set-limit --max-entry-count 9 {KEYS}"),
        "holds another change",
    );

    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    let specification = deployment.read_file("specification.toml");
    assert_eq!(deployment.run_json(&command)["epoch"], 2);
    // As after an interruption between the start of the epoch and the update of the files.
    deployment.write_file("specification.toml", &specification);
    deployment.write_file("pending-plan.toml", &deployment.read_file("epoch-2.toml"));
    assert_eq!(deployment.run_json(&command)["epoch"], 2);
    deployment.check_specification();
    deployment.add_route("192.0.2.1", "--config noc.toml");
}

#[test]
fn change_nothing_after_invalid_input() {
    let deployment = Deployment::start();
    deployment.run_json("admin generate-key operator reused.key --id 2");
    deployment.run_json("admin generate-key operator new.key --id 9");
    deployment.configure_node(4);
    let specification = deployment.read_file("specification.toml");
    for (command, expected) in [
        ("revoke-operator labs", "no operator has the name or id"),
        (
            "add-operator new --public-key-file reused.key.pub --scope ::/0",
            "an unused --id",
        ),
        (
            "add-operator lab --public-key-file new.key.pub --scope ::/0",
            "a new name",
        ),
        (
            "add-operator new --public-key-file alice.key.pub --scope ::/0",
            "--public-key-file",
        ),
        ("revoke-credential noc.pem", "does not accept"),
        ("revoke-credential 12ab", "a fingerprint"),
        ("remove-node node-9", "no node has the name"),
        ("remove-node node-0", "nodes.length"),
        (
            "replace-node node-0 node-1 --public-key-file node-4.key.pub",
            "a new name",
        ),
        (
            "rotate-node-keys node-0 --public-key-file node-1.key.pub",
            "expected new keys",
        ),
        ("set-limit --max-entry-count 0", "max_entry_count"),
    ] {
        deployment.expect_error(2, &format!("admin {command} {KEYS}"), expected);
    }
    let one_key = "admin revoke-operator lab --config noc.toml --key alice.key";
    deployment.expect_error(2, one_key, "administrator_threshold 2");
    assert_eq!(deployment.read_file("specification.toml"), specification);

    // An edit that nobody has applied must not ride along.
    deployment.write_specification(&[0, 1, 2, 3], &["noc"]);
    let command = format!("admin set-limit --max-entry-count 9 {KEYS}");
    deployment.expect_error(2, &command, "- operators[id 2]");
    deployment.add_route("192.0.2.1", "--config lab.toml");
    assert_eq!(deployment.run_json("status --config noc.toml")["epoch"], 1);
}

#[test]
fn admit_20_million_routes_and_as_many_tombstones_by_default() {
    let text = Deployment::assemble_with(PROGRAM, "").read_file("cluster.toml");
    let file = curlew_types::ClusterFile::from_toml(&text).unwrap();
    assert!(
        file.max_entry_count >= 40_000_000,
        "{}",
        file.max_entry_count
    );
}

#[test]
fn issue_no_credential_in_dry_run() {
    let deployment = Deployment::assemble_with(PROGRAM, "");
    let command = "admin issue-credential new.pem --name new --dry-run --authority";
    deployment.run_json(&format!("{command} authority.key"));
    deployment.expect_error(2, &format!("{command} alice.key"), "--authority");
    assert!(!deployment.get_path("new.pem").exists());
}
