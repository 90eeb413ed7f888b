use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use curlew_client::proto::GetClusterFileRequest;
use curlew_client::proto::cluster_files_client::ClusterFilesClient;
use curlew_client::{Client, ClientConfig, Commit, Connector, Error};
use curlew_table::{Prefix, Route, Table};
use curlew_types::{ClusterFile, Hash, OperatorKey, Receipt};
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use crate::fixture::{Deployment, PROGRAM, wait_until};

const WRITER_COUNT: u32 = 8;
const RELAY_HOST: u16 = 20;
const COORDINATOR_HOST: u16 = 21;
const CHANGE_EPOCH: &str = "admin change-epoch plan.toml --config noc.toml --key alice.key";

/// Writers that keep announcing new prefixes through one long-lived client.
struct Load {
    client: Client,
    is_stopped: Arc<AtomicBool>,
    writers: JoinSet<Vec<Commit>>,
    runtime: Runtime,
}

async fn write_routes(
    client: Client,
    key: OperatorKey,
    writer: u32,
    is_stopped: Arc<AtomicBool>,
) -> Vec<Commit> {
    let route = Route::new(&[[192, 0, 2, 1].into()], 0).unwrap();
    let mut commits = Vec::new();
    while !is_stopped.load(Ordering::Relaxed) {
        let address = Ipv4Addr::from_bits(10 << 24 | writer << 20 | commits.len() as u32);
        let change = (
            Prefix::new(address.into(), 32).unwrap(),
            Some(route.clone()),
        );
        match client
            .submit_request(client.sign_changes(&key, &[change]).unwrap())
            .await
        {
            Ok(commit) => commits.push(commit),
            Err(Error::Unavailable(_) | Error::Overloaded(_)) => {}
            Err(error) => panic!("{error}"),
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    commits
}

impl Load {
    fn start(deployment: &Deployment, epoch: u64) -> Self {
        let config = ClientConfig {
            state_directory: deployment.get_path("load-state"),
            ..ClientConfig::load(&deployment.get_path("noc.toml")).unwrap()
        };
        let mut load = Self {
            client: Client::from_config(&config, None).unwrap(),
            is_stopped: Arc::default(),
            writers: JoinSet::new(),
            runtime: Runtime::new().unwrap(),
        };
        for writer in 0..WRITER_COUNT {
            let key = config.load_operator_key().unwrap();
            let task = write_routes(load.client.clone(), key, writer, load.is_stopped.clone());
            load.writers.spawn_on(task, load.runtime.handle());
        }
        load.wait_for_commit(epoch);
        load
    }

    fn wait_for_commit(&self, epoch: u64) {
        wait_until(|| self.client.get_minimum_height().unwrap().epoch == epoch);
    }

    /// Checks that a view of `epoch` holds every update that has a receipt. Returns the longest
    /// interval between the timestamps of consecutive receipts' views.
    fn stop_and_verify(self, epoch: u64) -> Duration {
        self.wait_for_commit(epoch);
        self.is_stopped.store(true, Ordering::Relaxed);
        let commits = self.runtime.block_on(self.writers.join_all());
        let mut view = None;
        wait_until(|| {
            view = self.runtime.block_on(self.client.read_view()).ok();
            view.is_some()
        });
        for Commit { receipt, .. } in commits.iter().flatten() {
            assert!(
                receipt
                    .request
                    .is_dominated_by(view.as_ref().unwrap().get_table()),
                "lost {receipt:?}"
            );
        }
        let mut times_us: Vec<_> = commits
            .iter()
            .flatten()
            .map(|commit| commit.certificate.get_header().timestamp_us)
            .collect();
        times_us.sort();
        Duration::from_micros(
            times_us
                .windows(2)
                .map(|pair| pair[1] - pair[0])
                .max()
                .unwrap(),
        )
    }
}

impl Deployment {
    fn assemble_plan(&self) {
        self.assemble_plan_with("");
    }

    fn assemble_plan_with(&self, options: &str) {
        std::fs::remove_file(self.get_path("plan.toml")).ok();
        self.run_json(
            &format!("admin assemble specification.toml --next-epoch --output plan.toml --config noc.toml {options}"),
        );
    }

    fn change_epoch(&self) {
        self.assemble_plan();
        self.run_json(&format!("{CHANGE_EPOCH} --key bob.key"));
    }

    /// Returns a command that stops after storing the starting table, until `interrupt` is removed.
    fn install_interrupting_signer(&self) -> String {
        self.write_file("reviewed.toml", &self.read_file("plan.toml"));
        // While `interrupt` exists, this signer signs only the plan, which has no boot nonces.
        let script = format!(
            "cat > input.toml\nif [ -e interrupt ] && grep -q boot_nonce input.toml; then exit 1; fi\n\
         exec {} admin sign - --key bob.key --plan reviewed.toml < input.toml\n",
            shlex::try_quote(PROGRAM).unwrap()
        );
        self.write_file("signer.sh", &script);
        self.write_file("interrupt", "");
        format!("{CHANGE_EPOCH} --signer 'sh signer.sh'")
    }

    fn start_standby(&mut self, host: u16) {
        self.configure_node(host);
        self.start_node(host);
        self.wait_until_standby(host);
    }

    fn wait_until_standby(&self, host: u16) {
        wait_until(|| self.fetch_json(host, "/v1/status")["state"] == "standby");
    }

    fn restart_nodes(&mut self, hosts: std::ops::Range<u16>) {
        hosts.clone().for_each(|host| self.kill_process(host));
        hosts.clone().for_each(|host| self.start_node(host));
        hosts.for_each(|host| wait_until(|| !self.fetch_json(host, "/v1/status").is_null()));
    }

    fn start_relay(&mut self) {
        let [_, grpc, http] = self.get_addresses(RELAY_HOST);
        self.start_process(
            RELAY_HOST,
            &format!(
                "edge --config noc.toml --data-directory relay --listen {http} --grpc-listen {grpc}"
            ),
        );
    }

    /// Announces the host route of `address`.
    fn add_route(&self, address: &str, options: &str) {
        self.run_json(&format!(
            "route add {address}/32 --next-hop 198.51.100.1 {options}"
        ));
    }

    fn wait_for_log(&self, host: u16, expected: &str) {
        wait_until(|| self.read_file(&format!("{host}.log")).contains(expected));
    }

    fn wait_for_route(&self, host: u16, address: &str) {
        wait_until(|| {
            self.fetch_json(host, &format!("/v1/lookup/{address}"))["prefix"]
                == format!("{address}/32")
        });
    }
}

#[test]
fn replace_three_nodes_and_revoke_operator_under_load() {
    let mut deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--receipt receipt.json --config lab.toml");
    deployment.start_relay();
    deployment.wait_for_route(RELAY_HOST, "192.0.2.1");
    let load = Load::start(&deployment, 1);

    (4..7).for_each(|host| deployment.start_standby(host));
    deployment.configure_client("new", 3);
    deployment.write_specification(&[4, 5, 6, 0], &["noc", "new"]);
    deployment.change_epoch();
    load.stop_and_verify(2);

    for host in 1..4 {
        deployment.wait_until_standby(host);
        deployment.kill_process(host);
    }
    deployment.expect_error(
        6,
        "route withdraw 192.0.2.1/32 --config lab.toml",
        "operator_id 2",
    );
    deployment.add_route("192.0.2.2", "--config new.toml");
    deployment.wait_for_route(RELAY_HOST, "192.0.2.2");
    assert_eq!(
        deployment.run_json("route get 192.0.2.1/32 --config lab.toml")["height"][0],
        2
    );
    assert_eq!(
        deployment.run_json("verify receipt.json --config new.toml")["height"][0],
        1
    );

    // Both kinds of disk recover across the epoch boundary, also under the newer cluster file.
    deployment.write_file("cluster.toml", &deployment.read_file("plan.toml"));
    for host in [0, 4, 5, 6, RELAY_HOST] {
        deployment.kill_process(host);
    }
    deployment.start_relay();
    deployment.wait_for_route(RELAY_HOST, "192.0.2.2");
    for host in [0, 4, 5] {
        deployment.start_node(host);
    }
    deployment.add_route("192.0.2.3", "--config noc.toml");
    deployment.run_json("verify receipt.json --config new.toml");
}

#[test]
fn keep_all_nodes_running_through_consecutive_changes() {
    let deployment = Deployment::start();
    let load = Load::start(&deployment, 1);
    for epoch in 2..=12 {
        deployment.change_epoch();
        (0..4).for_each(|host| deployment.wait_until_voting(host, epoch));
    }
    load.stop_and_verify(12);
}

#[test]
fn follow_missed_epochs_and_rotate_keys() {
    let mut deployment = Deployment::start();
    let fingerprint = deployment.configure_client("leaked", 3);
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.run_json("route get 192.0.2.1/32 --config leaked.toml");
    // Unlike a `Client`, a channel keeps its connection in a new epoch unless the node closes it.
    let runtime = Runtime::new().unwrap();
    let channel = runtime.block_on(async {
        let config = ClientConfig::load(&deployment.get_path("leaked.toml")).unwrap();
        Connector::from_config(&config, None)
            .unwrap()
            .connect_node(2)
            .unwrap()
    });
    let is_served = || {
        let mut client = ClusterFilesClient::new(channel.clone());
        runtime
            .block_on(client.get_cluster_file(GetClusterFileRequest { epoch: 1 }))
            .is_ok()
    };
    wait_until(is_served);
    deployment.kill_process(3);
    deployment.add_route("192.0.2.2", "--config noc.toml");

    deployment.edit_file(
        "specification.toml",
        "credentials = []",
        &format!("credentials = [{fingerprint}]"),
    );
    deployment.run_json("admin generate-key administrator dave.key");
    deployment.edit_file("specification.toml", "bob.key", "dave.key");
    deployment.assemble_plan();
    deployment.expect_error(
        2,
        &format!("{CHANGE_EPOCH} --key bob.key"),
        "1 administrator_keys of epoch 2",
    );
    deployment.expect_error(
        2,
        &format!("{CHANGE_EPOCH} --key dave.key"),
        "1 administrator_keys of epoch 1",
    );
    deployment.write_file("node-2.key.next", "not a key");
    deployment.run_json(&format!("{CHANGE_EPOCH} --key carol.key"));

    deployment.run_json("admin generate-key node node-1.key.next");
    deployment.edit_file("specification.toml", "node-1.key", "node-1.key.next");
    deployment.assemble_plan();
    deployment.run_json(&format!("{CHANGE_EPOCH} --key dave.key"));

    deployment.start_node(3);
    deployment.wait_until_voting(3, 3);
    deployment.wait_for_route(3, "192.0.2.2");
    // The quorum now needs the node that was down and the node with the new key.
    deployment.kill_process(0);
    deployment.add_route("192.0.2.3", "--config lab.toml");
    deployment.run_json("status --config lab.toml");
    assert!(!is_served(), "the revoked credential's connection is open");
    deployment.expect_error(
        6,
        "route get 192.0.2.1/32 --config leaked.toml",
        "credential_file",
    );
}

#[test]
fn rerun_interrupted_replacement_of_all_nodes() {
    let mut deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config lab.toml");
    let load = Load::start(&deployment, 1);
    (4..7).for_each(|host| deployment.start_standby(host));
    deployment.configure_node(7);
    deployment.write_specification(&[4, 5, 6, 7], &["noc", "lab"]);
    deployment.assemble_plan();
    let plan = deployment.read_file("plan.toml");
    let change = deployment.install_interrupting_signer();

    deployment.expect_error(1, &change, "this run has sealed no node: node \"node-7\"");
    deployment.add_route("192.0.2.2", "--config noc.toml");
    deployment.start_node(7);
    deployment.wait_until_standby(7);

    // Interrupted before the plan file was replaced. The seal outlasts a restart of all nodes.
    deployment.expect_error(1, &change, "--signer");
    deployment.write_file("plan.toml", &plan);
    deployment.restart_nodes(0..8);
    (0..4).for_each(|host| deployment.wait_until_voting(host, 1));
    deployment.expect_exit_code(4, "route withdraw 192.0.2.2/32 --config noc.toml");

    // Interrupted after that. The starting table outlasts a restart of all nodes.
    deployment.expect_error(1, &change, "--signer");
    deployment.restart_nodes(0..8);
    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    let hash = deployment.run_json(&change)["hash"].clone();
    assert_eq!(deployment.run_json(&change)["hash"], hash);

    load.stop_and_verify(2);
    // This client knows only removed nodes.
    let read = deployment.run_json("route get 192.0.2.1/32 --config lab.toml");
    assert_eq!(
        (&read["height"][0], &read["next_hops"]),
        (&json!(2), &json!(["198.51.100.1"]))
    );
}

/// Hosts 0, 1 and 2 store the starting table, and host 0 then falls silent. The first certificate
/// needs the vote of `late_host`.
fn start_epoch_with_late_member(late_host: u16, assemble_options: &str) {
    let mut deployment = Deployment::start();
    if late_host != 3 {
        deployment.start_standby(late_host);
    }
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.wait_for_route(3, "192.0.2.1");
    deployment.kill_process(3);
    // More routes than one chunk holds.
    let format_row = |index| {
        format!(
            "{}/32,198.51.100.1,0\n",
            Ipv4Addr::from_bits(10 << 24 | index)
        )
    };
    let rows: String = (0..10_000u32).map(format_row).collect();
    deployment.write_file("routes.csv", &format!("prefix,next_hop,metric\n{rows}"));
    deployment.run_json("route import --replace routes.csv --config noc.toml");
    deployment.write_specification(&[0, 1, 2, late_host], &["noc"]);
    deployment.assemble_plan_with(assemble_options);
    let change = deployment.install_interrupting_signer();

    if late_host == 3 {
        deployment.expect_error(1, &change, "--signer");
    } else {
        // The seal waits for host 2, so the standby ends between the plan and the starting table.
        deployment.kill_process(2);
        deployment.start_process(COORDINATOR_HOST, &change);
        deployment.wait_for_log(0, "sealed");
        deployment.kill_process(late_host);
        // In an idle cluster, the view that the standby has loaded would be the starting table.
        std::fs::remove_file(deployment.get_path(&format!("data-{late_host}/snapshot"))).unwrap();
        deployment.start_node(2);
        deployment.wait_for_log(COORDINATOR_HOST, "writes may be stopped");
        deployment.kill_process(COORDINATOR_HOST);
    }
    deployment.kill_process(0);
    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    // The late member gets neither the table nor the cluster file from the coordinator.
    deployment.start_process(COORDINATOR_HOST, &change);
    (1..3).for_each(|host| deployment.wait_for_log(host, "entered a new epoch"));
    deployment.kill_process(COORDINATOR_HOST);

    // The second pass checks what the first left on the disk.
    for address in ["192.0.2.2", "192.0.2.3"] {
        deployment.start_node(late_host);
        deployment.wait_until_voting(late_host, 2);
        deployment.add_route(address, "--config noc.toml");
        deployment.wait_for_route(late_host, address);
        deployment.wait_for_route(late_host, "10.0.39.15");
        deployment.expect_exit_code(3, "route get 192.0.2.1/32 --config noc.toml");
        deployment.kill_process(late_host);
    }
    deployment.wait_for_log(late_host, "fetched the starting table");
}

#[test]
fn fetch_starting_table_as_unchanged_member() {
    start_epoch_with_late_member(3, "");
}

#[test]
fn fetch_collected_starting_table_as_new_member() {
    start_epoch_with_late_member(4, "--collect-tombstones");
}

#[test]
fn sign_only_the_proven_starting_root() {
    let deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.assemble_plan();
    deployment.expect_error(1, &deployment.install_interrupting_signer(), "--signer");
    let text = deployment.read_file("plan.toml");
    let without_routes = ClusterFile {
        starting_root: Table::default().get_root(),
        ..ClusterFile::from_toml(&text).unwrap()
    };
    let sign = "admin sign plan.toml --key bob.key --plan reviewed.toml";
    deployment.write_file("plan.toml", &without_routes.to_toml());
    let expected = format!("starting_root is {}", without_routes.starting_root);
    deployment.expect_error(2, sign, &expected);
    deployment.write_file("copy.toml", &text);
    deployment.expect_error(2, "admin sign copy.toml --key bob.key", "no valid proof");
    deployment.write_file("plan.toml", &text);
    deployment.run_json(sign);
}

#[test]
fn sign_one_of_concurrent_cluster_files_per_epoch() {
    let deployment = &Deployment::assemble();
    let previous = ClusterFile::from_toml(&deployment.read_file("cluster.toml")).unwrap();
    let build_file = |epoch, index| ClusterFile {
        epoch,
        previous_hash: Some(previous.compute_hash()),
        starting_root: Hash::compute(&[index]),
        ..previous.clone()
    };
    let format_command = |index| format!("admin sign {index}.toml --key alice.key --force");
    let results = std::thread::scope(|scope| {
        [0, 1, 2, 3]
            .map(|index| {
                deployment.write_file(&format!("{index}.toml"), &build_file(2, index).to_toml());
                scope.spawn(move || deployment.run_once(&format_command(index)))
            })
            .map(|thread| thread.join().unwrap().status.success())
    });
    assert_eq!(results.iter().filter(|is_signed| **is_signed).count(), 1);

    for key in ["alice", "bob"] {
        deployment.run_json(&format!("admin sign cluster.toml --key {key}.key"));
    }
    for (index, is_signed) in (0..).zip(results) {
        if is_signed {
            deployment.run_json(&format_command(index));
        } else {
            deployment.write_file("plan.toml", &build_file(2, index).to_toml());
            for command in [
                format_command(index),
                format!("{CHANGE_EPOCH} --key bob.key"),
            ] {
                deployment.expect_error(2, &command, "already signed");
            }
        }
    }
    for file in [build_file(2, 0).to_plan(), build_file(3, 0)] {
        deployment.write_file("0.toml", &file.to_toml());
        deployment.run_json(&format_command(0));
    }
}

#[test]
fn keep_route_withdrawn_after_tombstone_collection() {
    let mut deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--receipt receipt.json --config noc.toml");
    deployment.start_relay();
    for host in [3, RELAY_HOST] {
        deployment.wait_for_route(host, "192.0.2.1");
        deployment.kill_process(host);
    }
    deployment.run_json("route withdraw 192.0.2.1/32 --config noc.toml");
    deployment.assemble_plan_with("--collect-tombstones");
    deployment.run_json(&format!("{CHANGE_EPOCH} --key bob.key"));

    let config = ClientConfig::load(&deployment.get_path("lab.toml")).unwrap();
    let (client, runtime) = (
        Client::from_config(&config, None).unwrap(),
        Runtime::new().unwrap(),
    );
    let request = Receipt::from_json(&deployment.read_file("receipt.json"))
        .unwrap()
        .request;
    wait_until(|| {
        let error = runtime
            .block_on(client.submit_request(request.clone()))
            .unwrap_err();
        error.to_string().contains("expired")
    });

    // The second pass checks what the first left on the disks.
    for (entry_count, address) in [(1, "192.0.2.2"), (2, "192.0.2.3")] {
        deployment.start_node(3);
        deployment.start_relay();
        deployment.add_route(address, "--config noc.toml");
        for host in [0, 3, RELAY_HOST] {
            deployment.wait_for_route(host, address);
            assert_eq!(
                deployment.fetch_json(host, "/v1/lookup/192.0.2.1")["prefix"],
                json!(null)
            );
        }
        assert_eq!(
            deployment.fetch_json(3, "/v1/status")["entry_count"],
            entry_count
        );
        deployment.kill_process(3);
        deployment.kill_process(RELAY_HOST);
        deployment.restart_nodes(0..3);
    }
    for host in [0, 3, RELAY_HOST] {
        let log = deployment.read_file(&format!("{host}.log"));
        assert!(
            !log.contains("disk is lost") && !log.contains("damaged"),
            "{log}"
        );
    }
}

#[test]
fn restore_backup_as_lost_disk() {
    let mut deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config noc.toml");
    assert_eq!(
        deployment.run_json("admin backup backup --config noc.toml")["route_count"],
        1
    );
    deployment.add_route("192.0.2.2", "--config noc.toml");
    (0..4).for_each(|host| deployment.kill_process(host));

    deployment.expect_error(
        1,
        "admin restore backup --config node-3.toml",
        "already contains",
    );
    std::fs::remove_dir_all(deployment.get_path("data-3")).unwrap();
    let bytes = std::fs::read(deployment.get_path("backup")).unwrap();
    std::fs::write(deployment.get_path("truncated"), &bytes[..bytes.len() - 1]).unwrap();
    deployment.expect_error(
        7,
        "admin restore truncated --config node-3.toml",
        "checksum",
    );
    deployment.run_json("admin restore backup --config node-3.toml");
    deployment.start_node(3);
    wait_until(|| deployment.fetch_json(3, "/v1/status")["state"] == "lost");
    (0..3).for_each(|host| deployment.start_node(host));
    deployment.wait_for_route(3, "192.0.2.2");
}

#[test]
fn force_recovery_from_survivor_and_from_backup() {
    let mut deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.wait_for_route(0, "192.0.2.1");
    (1..4).for_each(|host| deployment.kill_process(host));
    (4..7).for_each(|host| deployment.start_standby(host));
    deployment.write_specification(&[0, 4, 5, 6], &["noc"]);
    deployment.assemble_plan_with("--collect-tombstones");
    let change = format!("{CHANGE_EPOCH} --key bob.key");
    deployment.expect_error(
        4,
        &format!("{change} --timeout-s 5"),
        "1 nodes of epoch 1 answered the seal",
    );
    deployment.run_json(&format!("{change} --force"));

    deployment.run_json("admin backup backup --config noc.toml");
    deployment.add_route("192.0.2.2", "--config noc.toml");
    deployment.start_relay();
    deployment.wait_for_route(RELAY_HOST, "192.0.2.2");
    for host in [0, 4, 5, 6, RELAY_HOST] {
        deployment.kill_process(host);
    }
    deployment.write_file("cluster.toml", &deployment.read_file("plan.toml"));
    (7..11).for_each(|host| deployment.start_standby(host));
    deployment.write_specification(&[7, 8, 9, 10], &["noc"]);
    deployment.assemble_plan();
    deployment.expect_error(2, &format!("{change} --force"), "--collect-tombstones");
    deployment.assemble_plan_with("--collect-tombstones");
    deployment.run_json(&format!("{change} --force --backup backup"));

    deployment.write_file("cluster.toml", &deployment.read_file("plan.toml"));
    deployment.start_relay();
    deployment.add_route("192.0.2.3", "--config noc.toml");
    deployment.wait_for_route(RELAY_HOST, "192.0.2.3");
    deployment.wait_for_route(RELAY_HOST, "192.0.2.1");
    assert_eq!(
        deployment.fetch_json(RELAY_HOST, "/v1/lookup/192.0.2.2")["prefix"],
        json!(null)
    );
}

#[test]
#[ignore = "a benchmark: run it with --ignored --nocapture"]
fn measure_commit_gap_at_two_million_prefixes() {
    let mut deployment = Deployment::start();
    let rows = (0..2_000_000).map(|index| {
        format!(
            "{}/24,198.51.100.{},0\n",
            Ipv4Addr::from_bits((16 << 24) + (index << 8)),
            rand::random_range(1..250)
        )
    });
    deployment.write_file(
        "routes.csv",
        &format!("prefix,next_hops,metric\n{}", rows.collect::<String>()),
    );
    deployment.run_json("route import routes.csv --config noc.toml");
    (4..7).for_each(|host| deployment.start_standby(host));
    deployment.write_specification(&[4, 5, 6, 0], &["noc"]);
    // The first change replaces three nodes, and the others keep the members. In the last two, a
    // `--signer` rebuilds the starting table.
    for epoch in 2..8 {
        let load = Load::start(&deployment, epoch - 1);
        if epoch < 6 {
            deployment.change_epoch();
        } else {
            deployment.assemble_plan();
            let change = deployment.install_interrupting_signer();
            std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
            deployment.run_json(&change);
        }
        println!(
            "epoch {epoch}: commit gap {:?}",
            load.stop_and_verify(epoch)
        );
    }

    let routes = deployment.read_file("routes.csv");
    deployment.write_file(
        "routes.csv",
        &routes.split_inclusive('\n').step_by(10).collect::<String>(),
    );
    deployment.run_json("route import --replace routes.csv --config noc.toml");
    println!(
        "with 1.8 million tombstones: {}",
        deployment.read_resident_memory(0)
    );
    deployment.assemble_plan_with("--collect-tombstones");
    let output = deployment.run_once(&format!("{CHANGE_EPOCH} --key bob.key"));
    print!("{}", String::from_utf8_lossy(&output.stderr));
    std::thread::sleep(Duration::from_secs(15));
    println!(
        "15 s after their collection: {}",
        deployment.read_resident_memory(0)
    );
    assert_eq!(
        deployment.fetch_json(0, "/v1/status")["entry_count"]
            .as_u64()
            .unwrap(),
        200_000
    );
}
