//! Nodes, relays, archives and clients get every cluster file that they have missed or lost.

use curlew_client::tls::Credential;
use curlew_client::{ClientConfig, Connector};
use curlew_rpc::proto::cluster_files_client::ClusterFilesClient;
use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{GetCertificateRequest, GetClusterFileRequest};
use curlew_types::{AdministratorKey, ClusterFile, Hash, NodeKeys};

use crate::common::wait_until;
use crate::fixture::Deployment;
use crate::steps::{CHANGE_EPOCH, RELAY_HOST};

const ARCHIVER_HOST: u16 = 22;
const ARCHIVE: &str = "archive --config lab.toml --data-directory archive";

#[test]
fn learn_own_removal_and_nothing_later() {
    let mut deployment = Deployment::start();
    deployment.start_standby(4);
    deployment.kill_process(3);
    deployment.write_specification(&[0, 1, 2, 4], &["noc"]);
    deployment.change_epoch();
    deployment.change_epoch();
    deployment.wait_until_voting(0, 3);
    deployment.start_node(3);
    deployment.wait_until_standby(3);

    let keys = NodeKeys::from_toml(&deployment.read_file("node-3.key")).unwrap();
    let config = ClientConfig::load(&deployment.get_path("noc.toml")).unwrap();
    let credential = Credential::from_node_keys(&keys).unwrap();
    let connector =
        Connector::new(config.load_cluster().unwrap().into(), credential, None).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut answers = None;
    wait_until(|| {
        answers = runtime.block_on(async {
            let channel = connector.connect_node(0).unwrap();
            let mut files = ClusterFilesClient::new(channel.clone());
            let response = files
                .get_cluster_file(GetClusterFileRequest {
                    epoch: 3,
                    omits_file: false,
                })
                .await
                .ok()?;
            let read = ViewsClient::new(channel)
                .get_certificate(GetCertificateRequest::default())
                .await;
            Some((response.get_ref().cluster_file.len(), read.is_ok()))
        });
        answers.is_some()
    });
    assert_eq!(answers, Some((0, false)));
}

/// Host 3 returns in epoch 10, of which only host 0 runs.
/// The epochs in between list no running address, so host 3 has one chance to fetch the files.
#[test]
fn fetch_all_missed_cluster_files_from_one_node() {
    let mut deployment = Deployment::start();
    (0..4).for_each(|host| deployment.kill_process(host));
    std::fs::remove_dir_all(deployment.get_path("data-0")).unwrap();
    std::fs::create_dir(deployment.get_path("data-0")).unwrap();
    let mut file = ClusterFile::from_toml(&deployment.read_file("cluster.toml")).unwrap();
    for epoch in 2..=10 {
        file = ClusterFile {
            epoch,
            previous_hash: Some(file.compute_hash()),
            starting_root: Hash::compute(b"a table that no host has"),
            ..file.to_plan()
        };
        for (node, host) in file.nodes.iter_mut().zip(4 * u16::from(epoch < 10)..) {
            node.api_address = deployment.get_addresses(host)[1].parse().unwrap();
        }
        for name in ["alice.key", "bob.key"] {
            file.add_signature(&AdministratorKey::from_toml(&deployment.read_file(name)).unwrap());
        }
        deployment.write_file(&format!("data-0/epoch-{epoch}.toml"), &file.to_toml());
    }
    deployment.start_node(0);
    wait_until(|| deployment.fetch_json(0, "/v1/status")["state"] == "lost");
    deployment.start_node(3);
    deployment.wait_for_log(3, "entered a new epoch epoch=10");
}

#[test]
fn follow_rotation_of_all_keys() {
    let mut deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config lab.toml");
    deployment.start_relay();
    deployment.wait_for_route(RELAY_HOST, "192.0.2.1");
    for host in 0..4 {
        let key_file = format!("node-{host}.key");
        deployment.run_json(&format!("admin generate-key node {key_file}.next"));
        deployment.edit_file("specification.toml", &key_file, &format!("{key_file}.next"));
    }
    deployment.change_epoch();
    deployment.add_route("192.0.2.2", "--config lab.toml");
    deployment.wait_for_route(RELAY_HOST, "192.0.2.2");
}

#[test]
fn keep_data_after_skipped_and_damaged_cluster_files() {
    let mut deployment = Deployment::start();
    let first_file = deployment.read_file("cluster.toml");
    deployment.add_route("192.0.2.1", "--receipt receipt.json --config lab.toml");
    let run_archiver = |deployment: &mut Deployment| {
        deployment.write_file(&format!("{ARCHIVER_HOST}.log"), "");
        deployment.start_process(ARCHIVER_HOST, ARCHIVE);
        deployment.wait_for_log(ARCHIVER_HOST, "archiving");
        deployment.kill_process(ARCHIVER_HOST);
        deployment.run_json("verify archive --config lab.toml");
    };
    run_archiver(&mut deployment);
    deployment.kill_process(3);
    deployment.change_epoch();
    deployment.change_epoch();

    deployment.write_file("cluster.toml", &deployment.read_file("plan.toml"));
    deployment.start_node(3);
    deployment.wait_until_voting(3, 3);
    run_archiver(&mut deployment);
    deployment.run_json("verify receipt.json --config lab.toml");

    deployment.kill_process(3);
    deployment.write_file("cluster.toml", &first_file);
    for directory in ["data-3", "archive", "lab-state"] {
        deployment.write_file(&format!("{directory}/epoch-2.toml"), "damaged");
    }
    deployment.start_node(3);
    deployment.wait_until_voting(3, 3);
    run_archiver(&mut deployment);
    assert!(!deployment.read_file("3.log").contains("disk is lost"));
}

#[test]
fn serve_stored_view_without_nodes_after_cluster_file_is_replaced() {
    let mut deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config noc.toml");
    let [_, _, http] = deployment.get_addresses(RELAY_HOST);
    let relay = format!("edge --config lab.toml --data-directory relay --listen {http}");
    deployment.start_process(RELAY_HOST, &relay);
    deployment.wait_for_route(RELAY_HOST, "192.0.2.1");
    deployment.kill_process(RELAY_HOST);
    deployment.change_epoch();
    deployment.write_file("cluster.toml", &deployment.read_file("plan.toml"));
    (0..4).for_each(|host| deployment.kill_process(host));
    deployment.start_process(RELAY_HOST, &relay);
    deployment.wait_for_route(RELAY_HOST, "192.0.2.1");
}

#[test]
fn join_after_crash_when_no_earlier_member_is_left() {
    let mut deployment = Deployment::start();
    deployment.change_epoch();
    deployment.write_file("cluster.toml", &deployment.read_file("plan.toml"));
    (4..8).for_each(|host| deployment.start_standby(host));
    deployment.write_specification(&[4, 5, 6, 7], &["noc"]);
    deployment.assemble_plan();
    let change = deployment.install_interrupting_signer();
    deployment.expect_error(1, &change, "--signer");
    assert!(deployment.get_path("data-7/epoch-1.toml").exists());
    [0, 1, 2, 3, 7]
        .into_iter()
        .for_each(|host| deployment.kill_process(host));
    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    deployment.run_json(&change);
    deployment.start_node(7);
    deployment.wait_until_voting(7, 3);
}

#[test]
fn stop_node_but_not_client_that_cannot_store_cluster_file() {
    let mut deployment = Deployment::start();
    deployment.start_process(ARCHIVER_HOST, ARCHIVE);
    deployment.wait_for_log(ARCHIVER_HOST, "archiving");
    let paths = ["data-3", "lab-state"].map(|name| deployment.get_path(name).join("epoch-2.toml"));
    paths
        .iter()
        .for_each(|path| std::fs::create_dir_all(path).unwrap());
    deployment.change_epoch();
    deployment.wait_for_log(3, "stopping the node");
    deployment.wait_for_log(ARCHIVER_HOST, "this cluster file");
    std::fs::remove_dir(&paths[1]).unwrap();
    wait_until(|| paths[1].is_file());
}

#[test]
fn report_revoked_credential_in_check() {
    let deployment = Deployment::start();
    let fingerprint = deployment.configure_client("leaked", 3);
    deployment.edit_file("leaked.toml", "leaked.key", "noc.key");
    deployment.run_json("admin check leaked.toml");
    deployment.edit_file(
        "specification.toml",
        "credentials = []",
        &format!("credentials = [{fingerprint}]"),
    );
    deployment.assemble_plan();
    deployment.run_json(&format!("{CHANGE_EPOCH} --key bob.key"));
    (0..4).for_each(|host| deployment.wait_until_voting(host, 2));
    wait_until(|| deployment.run_once("admin check leaked.toml").status.code() == Some(6));
}

#[test]
fn add_standby_that_has_waited_through_other_changes() {
    let mut deployment = Deployment::start();
    deployment.start_standby(4);
    deployment.change_epoch();
    deployment.change_epoch();
    deployment.write_specification(&[0, 1, 2, 4], &["noc"]);
    deployment.change_epoch();
    deployment.wait_until_voting(4, 4);
}

#[test]
fn deliver_cluster_file_of_nearly_maximum_size() {
    let deployment = Deployment::start();
    deployment.assemble_plan();
    let mut plan = ClusterFile::from_toml(&deployment.read_file("plan.toml")).unwrap();
    let fingerprints = (0..90_000_u32).map(|index| Hash::compute(&index.to_le_bytes()));
    plan.revoked_credentials.extend(fingerprints);
    plan.revoked_credentials.sort();
    deployment.write_file("plan.toml", &plan.to_toml());
    deployment.run_json(&format!("{CHANGE_EPOCH} --key bob.key"));
    deployment.add_route("192.0.2.1", "--config lab.toml");
}

/// The downstream relay reaches no node, and its epoch lacks the authority of its upstream.
#[test]
fn follow_upstream_whose_authority_a_missed_epoch_has_added() {
    let mut deployment = Deployment::start();
    deployment.run_json("admin generate-key authority new.key");
    deployment.edit_file(
        "specification.toml",
        "'authority.key.pub'",
        "'authority.key.pub', 'new.key.pub'",
    );
    deployment.change_epoch();
    deployment.add_route("192.0.2.1", "--config noc.toml");
    std::fs::remove_file(deployment.get_path("noc.pem")).unwrap();
    deployment.run_json("admin issue-credential noc.pem --authority new.key --name noc");
    deployment.start_relay();
    deployment.wait_for_route(RELAY_HOST, "192.0.2.1");

    let unused_addresses = [4, 5, 6, 7].map(|host| deployment.get_addresses(host)[1].clone());
    let config =
        deployment.read_file("lab.toml") + &format!("node_addresses = {unused_addresses:?}");
    deployment.write_file("lab.toml", &config);
    let ([_, upstream, _], [.., http]) = (
        deployment.get_addresses(RELAY_HOST),
        deployment.get_addresses(21),
    );
    deployment.start_process(21, &format!(
        "edge --config lab.toml --data-directory downstream --listen {http} --upstream {upstream}"));
    deployment.wait_for_route(21, "192.0.2.1");
}

#[test]
fn name_missing_cluster_files_of_receipt_after_skipped_epoch() {
    let deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config lab.toml --receipt receipt.json");
    deployment.change_epoch();
    deployment.change_epoch();
    deployment.edit_file("lab.toml", "cluster.toml", "plan.toml");
    let verify = "verify receipt.json --config lab.toml";
    deployment.expect_error(7, verify, "run `curlew status`");
    deployment.run_json("status --config lab.toml");
    deployment.run_json(verify);
}
