//! Planned epoch changes.

use std::net::Ipv4Addr;
use std::time::Duration;

use curlew_client::{Client, ClientConfig, Connector};
use curlew_rpc::proto::GetClusterFileRequest;
use curlew_rpc::proto::cluster_files_client::ClusterFilesClient;
use curlew_types::Receipt;
use serde_json::json;
use tokio::runtime::Runtime;

use crate::common::wait_until;
use crate::fixture::Deployment;
use crate::load::Load;
use crate::steps::{CHANGE_EPOCH, RELAY_HOST};

const COORDINATOR_HOST: u16 = 21;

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
fn replace_operator_and_keep_its_routes() {
    let deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--receipt receipt.json --config lab.toml");
    deployment.configure_client("new", 3);
    deployment.write_specification(&[0, 1, 2, 3], &["noc", "new"]);
    deployment.change_epoch();
    deployment.expect_error(
        6,
        "route withdraw 192.0.2.1/32 --config lab.toml",
        "operator_id 2",
    );
    deployment.add_route("192.0.2.2", "--config new.toml");
    deployment.run_json("route get 192.0.2.1/32 --config lab.toml");
    deployment.run_json("verify receipt.json --config new.toml");
}

#[test]
fn revoke_credential() {
    let deployment = Deployment::start();
    let fingerprint = deployment.configure_client("leaked", 3);
    deployment.add_route("192.0.2.1", "--config noc.toml");
    (0..4).for_each(|host| deployment.wait_for_route(host, "192.0.2.1"));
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
            .block_on(client.get_cluster_file(GetClusterFileRequest {
                epoch: 1,
                omits_file: false,
            }))
            .is_ok()
    };
    wait_until(is_served);
    deployment.edit_file(
        "specification.toml",
        "credentials = []",
        &format!("credentials = [{fingerprint}]"),
    );
    deployment.change_epoch();
    (0..4).for_each(|host| deployment.wait_until_voting(host, 2));
    deployment.expect_error(
        6,
        "route get 192.0.2.1/32 --config leaked.toml",
        "credential_file",
    );
    assert!(!is_served(), "the revoked credential's connection is open");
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
    for host in 0..4 {
        let read_log = || deployment.read_file(&format!("{host}.log"));
        wait_until(|| read_log().matches("role changed role=Voting").count() == 2);
        assert_eq!(deployment.fetch_json(host, "/v1/status")["state"], "sealed");
    }
    deployment.expect_exit_code(4, "route withdraw 192.0.2.2/32 --config noc.toml");
    deployment.expect_error(4, "route export --fresh --config noc.toml", "sealed");
    let status = deployment.run_json("status --config noc.toml");
    let fields = json!([status["is_sealed"], status["has_quorum"]]);
    assert_eq!(fields, json!([true, false]), "{status}");
    assert!(status["problems"].to_string().contains("run it again"));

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
        matches!(error, curlew_client::Error::Refused(message) if message.contains("may have decided"))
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

#[test]
fn follow_one_removed_node_after_replacement_of_all() {
    let mut deployment = Deployment::start();
    (4..8).for_each(|host| deployment.start_standby(host));
    deployment.write_specification(&[4, 5, 6, 7], &["noc", "lab"]);
    deployment.change_epoch();
    (4..8).for_each(|host| deployment.wait_until_voting(host, 2));
    deployment.wait_until_standby(3);
    (0..3).for_each(|host| deployment.kill_process(host));
    for command in ["route withdraw 192.0.2.0/24", "status"] {
        std::fs::remove_dir_all(deployment.get_path("lab-state")).ok();
        deployment.run_json(&format!("{command} --config lab.toml"));
    }
}

/// No process listens at an `api_address` of the cluster file.
#[test]
fn finish_interrupted_change_through_node_addresses() {
    let deployment = Deployment::assemble();
    let addresses = [0, 1, 2, 3].map(|host| deployment.get_addresses(host)[1].clone());
    for (address, host) in addresses.iter().zip(4..) {
        deployment.edit_file(
            "specification.toml",
            address,
            &deployment.get_addresses(host)[1],
        );
    }
    std::fs::remove_file(deployment.get_path("cluster.toml")).unwrap();
    deployment.run_json("admin assemble specification.toml --output cluster.toml");
    let config = deployment.read_file("noc.toml") + &format!("node_addresses = {addresses:?}");
    deployment.write_file("noc.toml", &config);
    let deployment = Deployment::start_assembled(deployment);
    deployment.assemble_plan();
    let change = deployment.install_interrupting_signer();
    deployment.expect_error(1, &change, "--signer");
    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    deployment.run_json(&change);
    deployment.add_route("192.0.2.1", "--config noc.toml");
}

#[test]
fn seal_no_node_for_plan_that_cannot_follow_current_epoch() {
    let deployment = Deployment::start();
    deployment.change_epoch();
    deployment.assemble_plan();
    let field = "minimum_request_epoch";
    deployment.edit_file(
        "plan.toml",
        &format!("{field} = 1"),
        &format!("{field} = 2"),
    );
    deployment.expect_error(2, "admin check plan.toml --config noc.toml", field);
    deployment.expect_error(
        2,
        &format!("{CHANGE_EPOCH} --key bob.key"),
        "has sealed no node",
    );
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.change_epoch();
}
