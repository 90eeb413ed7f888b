//! `admin backup` without a quorum.

use crate::fixture::Deployment;

#[test]
fn refuse_backup_that_may_lack_saved_updates() {
    let mut deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.run_json("route get 192.0.2.1/32 --node 0 --config noc.toml");
    (1..4).for_each(|host| deployment.kill_process(host));
    deployment.expect_error(4, "admin backup backup --config noc.toml", "--node INDEX");
    assert!(!deployment.get_path("backup").exists());
    let report = deployment.run_json("admin backup backup --node 0 --config noc.toml");
    assert_eq!(report["route_count"], 1);
}
