//! A gateway that cannot write the height file of its `state_directory`.

use std::fs::{self, File};
use std::time::Duration;

use super::network::{Bird, Gateway, Routes, build_routes, start_network};
use crate::namespace::enter_namespace;

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn write_and_export_while_another_process_holds_height_file_lock() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let router = Bird::start_with_gateway_as(&cluster, 1, 65000);
    let gateway = Gateway::start(&cluster, 1, 65000, "--export");
    cluster.retry_json("route add 203.0.113.0/24 --next-hop 10.0.0.51");
    router.wait_for_routes(&build_routes(&[("203.0.113.0/24", "10.0.0.51", 0)]));

    let state_directory = cluster.load_config().state_directory;
    let lock = File::open(&cluster.list_files(state_directory.clone(), "height")[0]).unwrap();
    lock.lock().unwrap();
    cluster.create_client("other");
    cluster.retry_json("route add 198.51.100.0/24 --next-hop 10.0.0.51 --config other.toml");
    cluster.retry_json("route withdraw 203.0.113.0/24 --config other.toml");
    router.wait_for_routes(&build_routes(&[("198.51.100.0/24", "10.0.0.51", 0)]));
    cluster.retry_json("route get 198.51.100.0/24 --config other.toml --node 2");
    cluster.run_testnet("partition 2");
    cluster.retry_json("route withdraw 198.51.100.0/24");
    router.wait_for_routes(&Routes::new());

    // Node 2 is above the height file, and below the announced view.
    drop((gateway, lock));
    fs::remove_dir_all(&cluster.list_files(state_directory.clone(), "pending-heights")[0]).unwrap();
    let directory = &cluster.list_files(state_directory, "bgp")[0];
    fs::remove_file(directory.join("10.0.0.1-179/view-10.0.1.1/snapshot")).unwrap();
    let gateway = Gateway::start(&cluster, 1, 65000, "--export --node 2");
    std::thread::sleep(Duration::from_secs(2));
    assert!(gateway.fetch_path("/ready").contains("holds no view"));

    drop(gateway);
    fs::remove_file(directory.join("10.0.0.1-179/view-10.0.1.1/served-height")).unwrap();
    let gateway = Gateway::start(&cluster, 1, 65000, "--export --node 2");
    gateway.process.wait_for_log("a fresh read", 1);
    assert!(gateway.fetch_path("/ready").contains("holds no view"));
    cluster.run_testnet("heal");
    gateway.process.wait_for_log("read the certified table", 1);
}
