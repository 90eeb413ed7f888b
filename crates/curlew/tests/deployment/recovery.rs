//! Recovery from lost disks and from a lost quorum.

use serde_json::json;

use crate::common::wait_until;
use crate::fixture::Deployment;
use crate::steps::{CHANGE_EPOCH, RELAY_HOST};

#[test]
fn rejoin_with_empty_disk_and_cluster_file_that_predates_membership() {
    let mut deployment = Deployment::start();
    deployment.start_standby(4);
    deployment.write_specification(&[0, 1, 2, 4], &["noc"]);
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.change_epoch();
    deployment.wait_until_voting(4, 2);

    // Its `cluster_file` is still that of epoch 1, which does not list it.
    deployment.kill_process(4);
    std::fs::remove_dir_all(deployment.get_path("data-4")).unwrap();
    deployment.start_node(4);
    deployment.wait_until_voting(4, 2);

    // The quorum now needs that node.
    deployment.kill_process(0);
    deployment.run_json("route add 192.0.2.2/32 --next-hop 198.51.100.1 --config noc.toml");
    deployment.run_json("route get 192.0.2.1/32 --node 3 --config noc.toml");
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
fn force_recovery_from_reachable_node_and_from_backup() {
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
