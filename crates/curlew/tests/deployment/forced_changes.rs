//! A forced change keeps everything that a reachable node holds, and every epoch can end.

use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_client::ClientConfig;
use curlew_node::storage::{FileDisk, Storage, StorageOptions};
use curlew_protocol::LogRecord;
use curlew_table::{Route, Update};
use curlew_types::{Height, sign_request};
use nix::sys::signal::Signal;

use crate::common::wait_until;
use crate::fixture::Deployment;
use crate::steps::CHANGE_EPOCH;

impl Deployment {
    /// Starts a cluster in which every node holds the route of 192.0.2.1, like the file `backup`.
    fn start_with_backup() -> Self {
        let deployment = Self::start();
        deployment.add_route("192.0.2.1", "--config noc.toml");
        (0..4).for_each(|host| deployment.wait_for_route(host, "192.0.2.1"));
        deployment.run_json("admin backup backup --config noc.toml");
        deployment
    }

    /// Kills hosts 1 to 3, and plans their replacement.
    fn plan_recovery(&mut self) {
        (1..4).for_each(|host| self.kill_process(host));
        (4..7).for_each(|host| self.start_standby(host));
        self.write_specification(&[0, 4, 5, 6], &["noc"]);
        self.assemble_plan_with("--collect-tombstones");
    }

    /// Gives host 0 a new `api_address`, in the plan and at its next start.
    fn change_api_address(&self) {
        let [old, new] = [0, 7].map(|host| self.get_addresses(host)[1].clone());
        for name in ["node-0.toml", "specification.toml"] {
            self.edit_file(name, &old, &new);
        }
        self.assemble_plan_with("--collect-tombstones");
    }

    /// Returns the command of a recovery that has failed before any key signed its file.
    fn interrupt_recovery(&mut self) -> String {
        self.plan_recovery();
        let change = self.install_interrupting_signer() + " --force";
        self.edit_file("signer.sh", "sign -", "sign - --force");
        self.expect_error(1, &change, "--signer");
        std::fs::remove_file(self.get_path("interrupt")).unwrap();
        change
    }

    fn replace_disk(&mut self, host: u16) {
        self.kill_process(host);
        std::fs::remove_dir_all(self.get_path(&format!("data-{host}"))).unwrap();
        self.start_node(host);
        wait_until(|| self.fetch_json(host, "/v1/status")["state"] == "lost");
    }

    /// Host 0 has voted for the route of `address`, and crashed before the certificate arrived.
    fn append_vote(&self, address: &str, client_file: &str) {
        let config = ClientConfig::load(&self.get_path(client_file)).unwrap();
        let cluster = Arc::new(config.load_cluster().unwrap());
        let update = Update {
            prefix: format!("{address}/32").parse().unwrap(),
            version: 1,
            route: Some(Route::new(&[[198, 51, 100, 1].into()], 0).unwrap()),
        };
        let request =
            sign_request(&cluster, &config.load_operator_key().unwrap(), &[update]).unwrap();
        let disk = FileDisk::lock(&self.get_path("data-0")).unwrap();
        let (mut storage, state) =
            Storage::open(disk, &cluster, StorageOptions::new(rand::random())).unwrap();
        let height = state.signed_height.max(state.decided.get_height());
        let height = Height {
            sequence: height.sequence + 1,
            ..height
        };
        storage
            .commit_records(&[LogRecord::Vote {
                height,
                requests: vec![request],
            }])
            .unwrap();
    }

    fn collect_tombstones(&self) {
        self.assemble_plan_with("--collect-tombstones");
        self.run_json(&format!("{CHANGE_EPOCH} --key bob.key"));
    }

    /// Moves hosts 0, 1, 4 and 5 to an epoch with two wrong `peer_address` values.
    fn enter_epoch_without_quorum(&mut self) {
        (4..6).for_each(|host| self.start_standby(host));
        self.write_specification(&[0, 1, 4, 5], &["noc"]);
        for host in 4..6 {
            let [actual, unused] = [host, host + 2].map(|host| self.get_addresses(host));
            self.edit_file("specification.toml", &actual[0], &unused[0]);
        }
        self.assemble_plan();
        self.start_process(21, &format!("{CHANGE_EPOCH} --key bob.key"));
        wait_until(|| self.get_path("noc-state/epoch-2.toml").exists());
        self.kill_process(21);
    }

    fn has_unreachable_nodes(&self, host: u16) -> bool {
        let entries = self.get_path(&format!("data-{host}")).read_dir().unwrap();
        (entries.map(|entry| entry.unwrap().file_name()))
            .any(|name| name.to_string_lossy().starts_with("unreachable-nodes"))
    }

    fn force_change(&self, options: &str) {
        self.run_json(&format!("{CHANGE_EPOCH} --key bob.key --force {options}"));
    }

    #[track_caller]
    fn expect_route(&self, address: &str) {
        self.run_json(&format!("route get {address}/32 --config noc.toml"));
    }
}

#[test]
fn prefer_newer_node_to_backup() {
    let mut deployment = Deployment::start_with_backup();
    deployment.add_route("192.0.2.2", "--config noc.toml");
    deployment.wait_for_route(0, "192.0.2.2");
    deployment.plan_recovery();
    deployment.change_api_address();
    deployment.restart_nodes(0..1);
    deployment.force_change("--backup backup");
    deployment.expect_route("192.0.2.2");
}

#[test]
fn keep_vote_of_restarted_node_below_client_height() {
    let mut deployment = Deployment::start_with_backup();
    deployment.kill_process(0);
    deployment.add_route("192.0.2.3", "--config noc.toml");
    deployment.plan_recovery();

    deployment.append_vote("192.0.2.2", "noc.toml");
    deployment.start_node(0);
    deployment.wait_for_route(0, "192.0.2.1");
    // The first run collects the vote. The reachable node has lost its disk before the second.
    let change = deployment.install_interrupting_signer() + " --force";
    deployment.expect_error(1, &change, "--signer");
    deployment.replace_disk(0);
    deployment.force_change("");
    deployment.expect_route("192.0.2.2");
}

#[test]
fn keep_table_of_node_that_returns_after_table_discovery() {
    let mut deployment = Deployment::start_with_backup();
    deployment.add_route("192.0.2.2", "--config noc.toml");
    deployment.wait_for_route(0, "192.0.2.2");
    deployment.kill_process(0);
    deployment.plan_recovery();
    deployment.change_api_address();
    let change = deployment.install_interrupting_signer() + " --force --backup backup";
    deployment.edit_file("signer.sh", "sign -", "sign - --force");
    // The plan is signed after the table discovery.
    let wait = "touch discovered\nwhile [ -e interrupt ]; do sleep 0.05; done\ncat >";
    deployment.edit_file("signer.sh", "cat >", wait);
    deployment.start_process(21, &format!("{change} --timeout-s 600 --json"));
    wait_until(|| deployment.get_path("discovered").exists());
    deployment.start_node(0);
    deployment.wait_for_route(0, "192.0.2.2");
    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    deployment.wait_for_log(21, "{");
    deployment.kill_process(21);
    deployment.run_json(&change);
    deployment.expect_route("192.0.2.2");
}

#[test]
fn keep_updates_saved_between_runs_of_forced_change() {
    let mut deployment = Deployment::start_with_backup();
    let change = deployment.interrupt_recovery();

    (1..4).for_each(|host| deployment.start_node(host));
    deployment.add_route("192.0.2.2", "--config noc.toml");
    deployment.run_json(&change);
    deployment.expect_route("192.0.2.2");
}

#[test]
fn resume_forced_file_that_key_has_signed() {
    let mut deployment = Deployment::start_with_backup();
    let change = deployment.interrupt_recovery();
    let signed = deployment.run_json("admin sign plan.toml --key bob.key --force");
    assert_eq!(deployment.run_json(&change)["hash"], signed["hash"]);
}

#[test]
fn refuse_signed_forced_file_that_lacks_saved_updates() {
    let mut deployment = Deployment::start_with_backup();
    let change = deployment.interrupt_recovery();
    deployment.run_json("admin sign plan.toml --key bob.key --force");
    (1..4).for_each(|host| deployment.start_node(host));
    deployment.add_route("192.0.2.2", "--config noc.toml");
    deployment.expect_error(2, &change, "has sealed no node: the nodes' table");
    deployment.add_route("192.0.2.3", "--config noc.toml");
}

#[test]
fn recover_from_node_that_missed_tombstone_collection() {
    let mut deployment = Deployment::start_with_backup();
    deployment.kill_process(0);
    deployment.assemble_plan_with("--collect-tombstones");
    deployment.run_json(&format!("{CHANGE_EPOCH} --key bob.key"));
    // The replacements know only epoch 2.
    deployment.write_file("epoch-1.toml", &deployment.read_file("cluster.toml"));
    deployment.edit_file("node-0.toml", "cluster.toml", "epoch-1.toml");
    deployment.write_file("cluster.toml", &deployment.read_file("plan.toml"));
    deployment.plan_recovery();
    deployment.start_node(0);
    deployment.wait_for_route(0, "192.0.2.1");
    deployment.force_change("");
    deployment.expect_route("192.0.2.1");
    wait_until(|| !deployment.get_path("data-0/previous-view").exists());
}

/// Host 0 is down, has missed `skipped_epochs` and the epoch of `plan.toml`, and is the only one with a disk.
fn check_refusal_of_tls_mismatch(
    mut deployment: Deployment,
    skipped_epochs: &[u64],
    expected_reason: &str,
) {
    deployment.write_file("epoch-1.toml", &deployment.read_file("cluster.toml"));
    deployment.edit_file("node-0.toml", "cluster.toml", "epoch-1.toml");
    deployment.write_file("cluster.toml", &deployment.read_file("plan.toml"));
    (1..4).for_each(|host| deployment.kill_process(host));
    for host in 4..7 {
        deployment.start_standby(host);
        let ([old_peer, old_api, _], [peer, api, _]) = (
            deployment.get_addresses(host - 3),
            deployment.get_addresses(host),
        );
        let [old_name, name] = [host - 3, host].map(|host| format!("node-{host}"));
        for (old, new) in [(old_peer, peer), (old_api, api), (old_name, name)] {
            deployment.edit_file("specification.toml", &old, &new);
        }
    }
    deployment.assemble_plan_with("--collect-tombstones");
    deployment.start_node(0);
    deployment.wait_for_route(0, "192.0.2.1");
    let change = format!("{CHANGE_EPOCH} --key bob.key --force");
    // A transient error has the same exit code, and another message.
    wait_until(|| {
        let output = deployment.expect_exit_code(4, &change);
        let message = output["message"].as_str().unwrap();
        message.contains(r#"sealed no node: node "node-0" runs"#)
            && message.contains(expected_reason)
            && message.contains("to epoch-N.toml in its data_directory")
    });

    for epoch in skipped_epochs {
        let file = deployment.read_file(&format!("noc-state/epoch-{epoch}.toml"));
        deployment.write_file(&format!("data-0/epoch-{epoch}.toml"), &file);
    }
    deployment.edit_file("node-0.toml", "epoch-1.toml", "cluster.toml");
    deployment.restart_nodes(0..1);
    deployment.force_change("");
    deployment.expect_route("192.0.2.1");
}

fn add_authority_without_host_0() -> Deployment {
    let mut deployment = Deployment::start_with_backup();
    deployment.kill_process(0);
    deployment.run_json("admin generate-key authority new.key");
    let authorities = "'authority.key.pub', 'new.key.pub'";
    deployment.edit_file("specification.toml", "'authority.key.pub'", authorities);
    deployment.change_epoch();
    std::fs::remove_file(deployment.get_path("noc.pem")).unwrap();
    deployment.run_json("admin issue-credential noc.pem --authority new.key --name noc");
    deployment
}

#[test]
fn refuse_recovery_without_node_that_missed_new_authority() {
    let deployment = add_authority_without_host_0();
    check_refusal_of_tls_mismatch(deployment, &[], "credential_file is rejected");
}

#[test]
fn refuse_recovery_without_node_that_missed_authority_replacement() {
    let deployment = add_authority_without_host_0();
    deployment.edit_file("specification.toml", "'authority.key.pub', ", "");
    deployment.change_epoch();
    check_refusal_of_tls_mismatch(deployment, &[2], "credential_file is rejected");
}

#[test]
fn refuse_recovery_without_node_that_missed_own_key_rotation() {
    let mut deployment = Deployment::start_with_backup();
    deployment.run_json("admin generate-key node node-0.key.next");
    deployment.edit_file("specification.toml", "node-0.key", "node-0.key.next");
    deployment.assemble_plan();
    let change = deployment.install_interrupting_signer();
    deployment.expect_error(1, &change, "--signer");
    deployment.kill_process(0);
    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    deployment.run_json(&change);
    check_refusal_of_tls_mismatch(deployment, &[], "identity_key of an earlier epoch");
}

#[test]
fn keep_authorized_votes_of_node_that_missed_epoch() {
    let mut deployment = Deployment::start_with_backup();
    deployment.kill_process(0);
    deployment.append_vote("192.0.2.2", "noc.toml");
    deployment.append_vote("192.0.2.3", "lab.toml");
    deployment.write_specification(&[0, 1, 2, 3], &["noc"]);
    deployment.collect_tombstones();
    deployment.plan_recovery();
    deployment.start_node(0);
    deployment.wait_for_route(0, "192.0.2.1");
    // The second run has only what the first has collected.
    let change = deployment.install_interrupting_signer() + " --force";
    deployment.expect_error(1, &change, "--signer");
    deployment.replace_disk(0);
    deployment.force_change("");
    deployment.expect_route("192.0.2.2");
    deployment.expect_exit_code(3, "route get 192.0.2.3/32 --config noc.toml");
}

#[test]
fn restore_no_collected_route_from_vote_of_earlier_epoch() {
    let mut deployment = Deployment::start_with_backup();
    deployment.kill_process(0);
    deployment.append_vote("192.0.2.2", "noc.toml");
    deployment.run_json("route withdraw 192.0.2.2/32 --config noc.toml");
    deployment.collect_tombstones();
    deployment.run_json("admin backup later-backup --config noc.toml");
    deployment.plan_recovery();
    deployment.start_node(0);
    deployment.wait_for_route(0, "192.0.2.1");
    deployment.force_change("--backup later-backup");
    deployment.expect_exit_code(3, "route get 192.0.2.2/32 --config noc.toml");
}

#[test]
fn recover_from_starting_table_of_earlier_epoch() {
    let mut deployment = Deployment::start_with_backup();
    // Epoch 3 collects this tombstone, and so has another starting table.
    deployment.run_json("route withdraw 192.0.2.2/32 --config noc.toml");
    // Without host 1, the quorum that stores the starting table includes host 0.
    deployment.kill_process(1);
    deployment.enter_epoch_without_quorum();
    deployment.wait_for_log(0, "entered a new epoch");
    deployment.kill_process(0);
    deployment.start_standby(6);
    deployment.write_specification(&[0, 4, 5, 6], &["noc"]);
    deployment.assemble_plan_with("--collect-tombstones");
    deployment.force_change("");

    (2..7).for_each(|host| deployment.kill_process(host));
    (8..11).for_each(|host| deployment.start_standby(host));
    deployment.write_specification(&[0, 8, 9, 10], &["noc"]);
    deployment.assemble_plan_with("--collect-tombstones");
    deployment.start_node(0);
    wait_until(|| !deployment.fetch_json(0, "/v1/status").is_null());
    let output = deployment.run_once(&format!("{CHANGE_EPOCH} --key bob.key --force"));
    assert!(output.status.success(), "{output:?}");
    deployment.expect_route("192.0.2.1");
}

/// The removed nodes know no address of epoch 2. `change` returns the hosts that follow its nodes.
fn check_calls_to_removed_nodes(change: fn(&mut Deployment) -> std::ops::Range<u16>) {
    let mut deployment = Deployment::start_with_backup();
    (0..4).for_each(|host| deployment.kill_process(host));
    (4..8).for_each(|host| deployment.start_standby(host));
    deployment.write_specification(&[4, 5, 6, 7], &["noc"]);
    deployment.assemble_plan_with("--collect-tombstones");
    deployment.force_change("--backup backup");
    let callers = change(&mut deployment);
    (0..4).for_each(|host| deployment.start_node(host));
    (0..4).for_each(|host| deployment.wait_until_standby(host));
    for host in callers {
        wait_until(|| !deployment.has_unreachable_nodes(host));
    }
}

#[test]
fn stop_removed_nodes_that_know_no_later_node() {
    check_calls_to_removed_nodes(|deployment| {
        deployment.restart_nodes(4..8);
        4..8
    });
}

#[test]
fn stop_removed_nodes_after_replacement_of_their_callers() {
    check_calls_to_removed_nodes(|deployment| {
        (8..12).for_each(|host| deployment.start_standby(host));
        deployment.write_specification(&[8, 9, 10, 11], &["noc"]);
        deployment.change_epoch();
        (4..8).for_each(|host| deployment.kill_process(host));
        8..12
    });
}

#[test]
fn stop_removed_nodes_after_loss_of_their_callers() {
    check_calls_to_removed_nodes(|deployment| {
        deployment.run_json("admin backup later-backup --config noc.toml");
        (4..8).for_each(|host| deployment.kill_process(host));
        (8..12).for_each(|host| deployment.start_standby(host));
        deployment.write_specification(&[8, 9, 10, 11], &["noc"]);
        deployment.assemble_plan_with("--collect-tombstones");
        deployment.force_change("--backup later-backup");
        // Hosts 4 to 7 stay down, so the calls to them never end.
        0..0
    });
}

#[test]
fn call_no_node_whose_key_was_rotated_in_tombstone_collection() {
    let mut deployment = Deployment::start_with_backup();
    for host in 0..4 {
        let key = format!("node-{host}.key");
        deployment.run_json(&format!("admin generate-key node {key}.next"));
        deployment.edit_file("specification.toml", &key, &format!("{key}.next"));
    }
    deployment.collect_tombstones();
    (0..4).for_each(|host| deployment.wait_until_voting(host, 2));
    (2..4).for_each(|host| deployment.kill_process(host));
    (4..6).for_each(|host| deployment.start_standby(host));
    deployment.write_specification(&[0, 1, 4, 5], &["noc"]);
    for key in ["node-0.key", "node-1.key"] {
        deployment.edit_file("specification.toml", key, &format!("{key}.next"));
    }
    deployment.assemble_plan_with("--collect-tombstones");
    deployment.force_change("");
    for host in [0, 1, 4, 5] {
        assert!(!deployment.has_unreachable_nodes(host), "host {host} calls");
    }
}

/// That is the time in which the nodes of a later epoch call it.
#[test]
fn issue_no_receipt_in_first_second_after_long_downtime() {
    let mut deployment = Deployment::start_with_backup();
    (0..4).for_each(|host| deployment.kill_process(host));
    std::thread::sleep(Duration::from_secs(5));
    let started_at = Instant::now();
    (0..4).for_each(|host| deployment.start_node(host));
    deployment.add_route("192.0.2.2", "--config noc.toml");
    let delay = started_at.elapsed();
    assert!(delay >= Duration::from_secs(1), "a receipt after {delay:?}");
}

/// Host 0 runs on without a quorum, as behind a cut.
#[test]
fn issue_no_receipt_in_first_second_after_long_cut() {
    let deployment = Deployment::start_with_backup();
    let write = "route add 192.0.2.2/32 --next-hop 198.51.100.1 --node 0 --config noc.toml";
    (2..4).for_each(|host| deployment.send_signal(host, Signal::SIGSTOP));
    wait_until(|| {
        let status = deployment.fetch_json(0, "/v1/status");
        status["quorum_margin"] == -1 && status["age_ms"].as_u64() > Some(7000)
    });
    let healed_at = Instant::now();
    (2..4).for_each(|host| deployment.send_signal(host, Signal::SIGCONT));
    deployment.run_json(write);
    let delay = healed_at.elapsed();
    assert!(delay >= Duration::from_secs(1), "a receipt after {delay:?}");
}

/// An open bug: these nodes cannot tell their removal from a power loss during a partition.
#[test]
#[should_panic(expected = "the removed nodes have issued a receipt")]
fn issue_no_receipt_from_removed_nodes_that_reach_no_later_node() {
    let mut deployment = Deployment::start_with_backup();
    deployment.plan_recovery();
    deployment.force_change("");
    for host in [0, 4, 5, 6] {
        deployment.kill_process(host);
    }
    (1..4).for_each(|host| deployment.start_node(host));
    check_absence_of_receipts(&deployment);
}

/// An open bug: no key of epoch 4 has a token of an administrator of epoch 1.
#[test]
#[should_panic(expected = "the removed nodes have issued a receipt")]
fn issue_no_receipt_from_removed_nodes_after_replacement_of_all_administrators_and_callers() {
    let mut deployment = Deployment::start_with_backup();
    (0..4).for_each(|host| deployment.kill_process(host));
    (4..8).for_each(|host| deployment.start_standby(host));
    deployment.write_specification(&[4, 5, 6, 7], &["noc"]);
    deployment.assemble_plan_with("--collect-tombstones");
    deployment.force_change("--backup backup");
    deployment.run_json("admin generate-key administrator dave.key");
    (8..12).for_each(|host| deployment.start_standby(host));
    for (hosts, keys) in [
        ([4, 5, 6, 7], "--key alice.key --key bob.key"),
        ([8, 9, 10, 11], ""),
    ] {
        deployment.write_specification(&hosts, &["noc"]);
        let administrators = "'alice.key.pub', 'bob.key.pub', 'carol.key.pub'";
        deployment.edit_file("specification.toml", administrators, "'dave.key.pub'");
        deployment.assemble_plan();
        deployment.run_json(&format!(
            "admin change-epoch plan.toml --config noc.toml --key dave.key {keys}"
        ));
    }
    (4..8).for_each(|host| deployment.kill_process(host));
    (0..4).for_each(|host| deployment.start_node(host));
    check_absence_of_receipts(&deployment);
}

/// The coordinator starts without the cluster file of epoch 1.
#[test]
fn stop_removed_nodes_after_change_by_new_coordinator() {
    let mut deployment = Deployment::start_with_backup();
    (0..4).for_each(|host| deployment.kill_process(host));
    (4..12).for_each(|host| deployment.start_standby(host));
    deployment.write_specification(&[4, 5, 6, 7], &["noc"]);
    deployment.assemble_plan_with("--collect-tombstones");
    deployment.force_change("--backup backup");
    deployment.write_file("epoch-2.toml", &deployment.read_file("plan.toml"));
    deployment.edit_file("noc.toml", "cluster.toml", "epoch-2.toml");
    deployment.edit_file("noc.toml", "noc-state", "new-state");
    deployment.write_specification(&[8, 9, 10, 11], &["noc"]);
    deployment.change_epoch();
    (4..8).for_each(|host| deployment.kill_process(host));
    (0..4).for_each(|host| deployment.start_node(host));
    (0..4).for_each(|host| deployment.wait_until_standby(host));
}

/// The client knows only epoch 1.
fn check_absence_of_receipts(deployment: &Deployment) {
    let (write, started_at) = (
        "route add 192.0.2.2/32 --next-hop 198.51.100.1 --config lab.toml",
        Instant::now(),
    );
    while started_at.elapsed() < Duration::from_secs(120) {
        let is_saved = deployment.run_once(write).status.success();
        assert!(!is_saved, "the removed nodes have issued a receipt");
    }
}

#[test]
fn leave_epoch_that_has_certified_no_view() {
    let mut deployment = Deployment::start_with_backup();
    deployment.enter_epoch_without_quorum();
    deployment.write_specification(&[0, 1, 4, 5], &["noc"]);
    deployment.assemble_plan();
    let change = deployment.install_interrupting_signer();
    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    assert_eq!(deployment.run_json(&change)["epoch"], 3);
    deployment.expect_route("192.0.2.1");
}

#[test]
fn rerun_format_upgrade_after_loss_of_one_disk() {
    let assembled = Deployment::assemble_with(crate::common::PROGRAM, "--format-version 1");
    let mut deployment = Deployment::start_assembled(assembled);
    deployment.assemble_plan_with("--format-version 2");
    let change = deployment.install_interrupting_signer();
    deployment.expect_error(1, &change, "--signer");
    deployment.write_file("plan.toml", &deployment.read_file("reviewed.toml"));
    deployment.replace_disk(3);
    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    deployment.run_json(&change);
    deployment.wait_until_voting(3, 2);
}

#[test]
fn seal_no_node_if_quorum_needs_lost_disk() {
    let mut deployment = Deployment::start_with_backup();
    deployment.kill_process(2);
    deployment.replace_disk(3);
    deployment.assemble_plan();
    let change = format!("{CHANGE_EPOCH} --key bob.key --timeout-s 5");
    let output = deployment.run_once(&change);
    let message = String::from_utf8_lossy(&output.stdout);
    assert!(message.contains("has sealed no node"), "{message}");
}
