//! Plans the epoch in which a testnet's standby hosts replace nodes.

use anyhow::{Result, ensure};
use curlew_node::NodeConfig;
use curlew_storage::files;
use curlew_testnet::Testnet;
use curlew_types::{ClusterFile, NodeIndex, NodeKeys, deal_beacon};

/// Returns the plan of epoch 2, in which standby host `i` takes the index `replaced_nodes[i]`.
pub fn build_replacement_plan(
    testnet: &Testnet,
    replaced_nodes: &[NodeIndex],
) -> Result<ClusterFile> {
    let (cluster, addresses) = (testnet.get_cluster(), testnet.get_addresses());
    let mut hosts: Vec<_> = cluster.get_all_nodes().iter().collect();
    ensure!(
        replaced_nodes.len() <= testnet.get_spec().standby_count
            && replaced_nodes.iter().all(|node| hosts.contains(node)),
        "replaced_nodes is {replaced_nodes:?}, expected at most {} indexes below {}",
        testnet.get_spec().standby_count,
        hosts.len()
    );
    for (&node, host) in replaced_nodes.iter().zip(testnet.iter_standby_hosts()) {
        hosts[usize::from(node)] = host;
    }
    let rng = &mut rand::rng();
    let (beacon, shares) = deal_beacon(hosts.len(), rng)?;
    let mut plan = ClusterFile {
        epoch: cluster.get_epoch() + 1,
        previous_hash: Some(cluster.get_hash()),
        beacon,
        nodes: Vec::new(),
        ..cluster.get_file().to_plan()
    };
    for (host, share) in hosts.into_iter().zip(shares) {
        let config = NodeConfig::load(testnet.get_node_config_path(host))?;
        let keys = files::parse_file("key_file", &config.key_file, NodeKeys::from_toml)?;
        let region = testnet.get_topology().get_node_region(host);
        plan.nodes.push(keys.build_node_info(
            format!("node-{host}"),
            region,
            addresses.get_peer_address(host),
            addresses.get_api_address(region, host),
        ));
        let share = keys.to_public_keys().encrypt_share(&share, rng);
        plan.encrypted_beacon_shares.push(share?);
    }
    Ok(plan)
}
