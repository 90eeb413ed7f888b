//! Plans the epoch in which a testnet's standby hosts replace nodes.

use std::ops::Range;

use curlew_node::NodeConfig;
use curlew_storage::files;
use curlew_types::{ClusterFile, NodeIndex, NodeKeys, deal_beacon};

use crate::error::{Context, ensure_input};
use crate::{Result, Testnet};

impl Testnet {
    /// The hosts that run a node which the first cluster file does not list.
    pub fn iter_standby_hosts(&self) -> Range<NodeIndex> {
        self.get_spec().node_count as NodeIndex..self.get_addresses().iter_nodes().end
    }

    /// Returns the plan of epoch 2, in which standby host `i` takes the index `replaced_nodes[i]`.
    pub fn build_replacement_plan(&self, replaced_nodes: &[NodeIndex]) -> Result<ClusterFile> {
        let (cluster, addresses) = (self.get_cluster(), self.get_addresses());
        let mut hosts: Vec<_> = cluster.get_all_nodes().iter().collect();
        ensure_input!(
            replaced_nodes.len() <= self.get_spec().standby_count
                && replaced_nodes.iter().all(|node| hosts.contains(node)),
            "replaced_nodes is {replaced_nodes:?}, expected at most {} indexes below {}",
            self.get_spec().standby_count,
            hosts.len()
        );
        for (&node, host) in replaced_nodes.iter().zip(self.iter_standby_hosts()) {
            hosts[usize::from(node)] = host;
        }
        let rng = &mut rand::rng();
        let (beacon, shares) =
            deal_beacon(hosts.len(), rng).with_operation(|| "deal the beacon")?;
        let mut plan = ClusterFile {
            epoch: cluster.get_epoch() + 1,
            previous_hash: Some(cluster.get_hash()),
            beacon,
            nodes: Vec::new(),
            ..cluster.get_file().to_plan()
        };
        for (host, share) in hosts.into_iter().zip(shares) {
            let get_operation = || format!("add node {host} to the plan");
            let config =
                NodeConfig::load(self.get_node_config_path(host)).with_operation(get_operation)?;
            let keys = files::parse_file("key_file", &config.key_file, NodeKeys::from_toml)?;
            let region = self.get_topology().get_node_region(host);
            plan.nodes.push(keys.build_node_info(
                format!("node-{host}"),
                region,
                addresses.get_peer_address(host),
                addresses.get_api_address(region, host),
            ));
            let share = keys.to_public_keys().encrypt_share(&share, rng);
            plan.encrypted_beacon_shares
                .push(share.with_operation(get_operation)?);
        }
        Ok(plan)
    }
}
