//! The runbook "A node's disk is lost".

use crate::fixture::{Deployment, wait_until};

#[test]
fn rejoin_with_empty_disk_and_cluster_file_that_predates_membership() {
    let mut deployment = Deployment::start();
    deployment.configure_node(4);
    deployment.start_node(4);
    deployment.write_specification(&[0, 1, 2, 4], &["noc"]);
    deployment.run_json("route add 192.0.2.1/32 --next-hop 198.51.100.1 --config noc.toml");
    deployment.run_json(
        "admin assemble specification.toml --next-epoch --output plan.toml --config noc.toml",
    );
    wait_until(|| deployment.read_file("4.log").contains("standby"));
    deployment
        .run_json("admin change-epoch plan.toml --config noc.toml --key alice.key --key bob.key");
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
