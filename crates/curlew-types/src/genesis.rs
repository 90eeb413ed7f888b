//! Generates all keys and the first cluster file in one process, for testnets and tests.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use curlew_table::{Prefix, Table};
use rand::{CryptoRng, RngExt};

use crate::cluster::build_field_error;
use crate::{
    AdministratorKey, Cluster, ClusterFile, DerCertificate, FORMAT_VERSION, Hash, NodeKeys,
    OperatorId, OperatorInfo, OperatorKey, Result, deal_beacon,
};

/// Twice the table size that Curlew is designed for.
/// 20 million routes, and as many tombstones.
pub const DEFAULT_MAX_ENTRY_COUNT: u64 = 40_000_000;
/// Lets one operator load a table of 2 million prefixes in 10 s.
pub const DEFAULT_MAX_UPDATES_PER_SECOND: u32 = 200_000;

#[derive(Clone, Debug)]
pub struct Spec {
    pub node_count: usize,
    /// Node `i` is in region `i % regions.len()`. Regions without nodes are omitted.
    pub regions: Vec<String>,
    /// By node index.
    pub peer_addresses: Vec<SocketAddr>,
    /// By node index.
    pub api_addresses: Vec<SocketAddr>,
    /// Operators get the ids `0..operator_count`.
    pub operator_count: usize,
    pub operator_scopes: Vec<Prefix>,
    pub format_version: u32,
    pub max_updates_per_second: u32,
    pub max_entry_count: u64,
    /// The threshold is a majority of these keys.
    pub administrator_count: usize,
    pub client_ca_certificates: Vec<DerCertificate>,
}

impl Spec {
    /// 8 regions, 4 operators that may update every prefix, and one administrator. The addresses are
    /// loopback placeholders with port 0, which cannot be dialed: replace them to run real nodes.
    pub fn new(node_count: usize) -> Self {
        let addresses: Vec<SocketAddr> = (0..node_count as u32)
            .map(|index| {
                (
                    Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + index),
                    0,
                )
                    .into()
            })
            .collect();
        let scopes = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()].map(|address| {
            Prefix::new(address, 0).expect("the unspecified address has no host bits")
        });
        Self {
            node_count,
            regions: (0..8).map(|index| format!("region-{index}")).collect(),
            peer_addresses: addresses.clone(),
            api_addresses: addresses,
            operator_count: 4,
            operator_scopes: scopes.to_vec(),
            format_version: FORMAT_VERSION,
            max_updates_per_second: DEFAULT_MAX_UPDATES_PER_SECOND,
            max_entry_count: DEFAULT_MAX_ENTRY_COUNT,
            administrator_count: 1,
            client_ca_certificates: Vec::new(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Generated {
    pub cluster: Cluster,
    pub node_keys: Vec<NodeKeys>,
    pub operator_keys: Vec<OperatorKey>,
    pub administrator_keys: Vec<AdministratorKey>,
}

impl Generated {
    /// Applies `edit` to the cluster file, signs it again and validates it.
    pub fn edit_cluster(&mut self, edit: impl FnOnce(&mut ClusterFile)) -> Result<()> {
        let mut file = self.cluster.get_file().clone();
        edit(&mut file);
        self.cluster = sign_cluster(file, &self.administrator_keys)?;
        Ok(())
    }
}

fn sign_cluster(mut file: ClusterFile, keys: &[AdministratorKey]) -> Result<Cluster> {
    for key in keys {
        file.add_signature(key);
    }
    Cluster::new(file)
}

/// The result depends only on `spec` and the output of `rng`.
pub fn generate_cluster(spec: &Spec, rng: &mut impl CryptoRng) -> Result<Generated> {
    let (beacon, shares) = deal_beacon(spec.node_count, rng)?;
    if spec.regions.is_empty() {
        return Err(build_field_error("regions.length", 0, "at least 4"));
    }
    let address_count = spec.peer_addresses.len().min(spec.api_addresses.len());
    if address_count < spec.node_count {
        return Err(build_field_error(
            format!("nodes[{address_count}]"),
            "incomplete",
            "a peer_address and an api_address",
        ));
    }
    let node_keys: Vec<_> = shares
        .into_iter()
        .map(|share| NodeKeys::generate(rng).with_beacon_share(share))
        .collect();
    let operator_keys: Vec<_> = (0..spec.operator_count as OperatorId)
        .map(|id| OperatorKey::generate(id, rng))
        .collect();
    let administrator_keys: Vec<_> = (0..spec.administrator_count)
        .map(|_| AdministratorKey::generate(rng))
        .collect();

    let nodes = node_keys.iter().enumerate().map(|(index, keys)| {
        keys.build_node_info(
            format!("node-{index}"),
            index % spec.regions.len(),
            spec.peer_addresses[index],
            spec.api_addresses[index],
        )
    });
    let operators = operator_keys.iter().map(|key| OperatorInfo {
        id: key.get_operator_id(),
        name: format!("operator-{}", key.get_operator_id()),
        public_key: key.get_public_key(),
        scopes: spec.operator_scopes.clone(),
        max_updates_per_second: spec.max_updates_per_second,
        ipv4_prefix_lengths: None,
        ipv6_prefix_lengths: None,
        next_hop_scopes: None,
        may_drain_next_hops: false,
    });
    let file = ClusterFile {
        format_version: spec.format_version,
        cluster_id: Hash(rng.random()),
        epoch: 1,
        previous_hash: None,
        starting_root: Table::default().get_root(),
        minimum_request_epoch: 1,
        lagging_collection_epoch: 0,
        max_entry_count: spec.max_entry_count,
        regions: spec.regions.iter().take(spec.node_count).cloned().collect(),
        client_ca_certificates: spec.client_ca_certificates.clone(),
        revoked_credentials: Vec::new(),
        administrator_keys: administrator_keys
            .iter()
            .map(AdministratorKey::get_public_key)
            .collect(),
        administrator_threshold: spec.administrator_count as u32 / 2 + 1,
        beacon,
        nodes: nodes.collect(),
        operators: operators.collect(),
        starting_lease_clock_ms: 0,
        max_origin_id: 0,
        origins: Vec::new(),
        encrypted_beacon_shares: Vec::new(),
        signatures: Vec::new(),
    };
    let cluster = sign_cluster(file, &administrator_keys)?;
    Ok(Generated {
        cluster,
        node_keys,
        operator_keys,
        administrator_keys,
    })
}
