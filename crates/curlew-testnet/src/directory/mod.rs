//! The files of a testnet: its manifest, cluster file, keys and configurations.

mod creation;
mod hosts;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use curlew_client::ClientConfig;
use curlew_storage::files;
use curlew_table::Prefix;
use curlew_types::{Cluster, NodeIndex, OperatorKey, RegionIndex};
use serde::{Deserialize, Serialize};

pub use self::hosts::Host;
use crate::error::{Context, ensure_input};
use crate::{AddressPlan, Result, Topology};
use std::ops::Range;

const MANIFEST_VERSION: u64 = 1;
const MANIFEST_FILE: &str = "testnet.json";
const CLUSTER_FILE: &str = "cluster.toml";
const CLIENT_CONFIG_FILE: &str = "client.toml";
const CREDENTIAL_FILE: &str = "keys/client.pem";
/// One JSON string per line: the key file of the operator whose id is the line's index.
const OPERATOR_KEYS_FILE: &str = "keys/operators.jsonl";
const OPERATOR_KEY_FILE: &str = "keys/operator.toml";

/// The settings that are fixed when a testnet is created.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TestnetSpec {
    pub node_count: usize,
    /// Further hosts, whose nodes wait for an epoch that lists them.
    #[serde(default)]
    pub standby_count: usize,
    /// The testnet uses the ports from `base_port` to `base_port + 899`.
    pub base_port: u16,
    pub topology: Topology,
    /// Operators have the ids `0..operator_count`. One more has a narrow scope.
    pub operator_count: usize,
    /// `None` authorizes every prefix.
    pub operator_scopes: Option<Vec<Prefix>>,
    /// The rate limit of each operator.
    pub max_updates_per_second: u32,
    pub max_entry_count: Option<u64>,
    /// The machines that run the nodes. If it is empty, all run on this one, behind the proxy.
    #[serde(default)]
    pub hosts: Vec<Host>,
    /// The `format_version` of the first cluster file.
    #[serde(default = "get_first_format_version")]
    pub format_version: u32,
    /// With any, the cluster has the origins `origin-1` to `origin-N`, and `canary`.
    #[serde(default)]
    pub origin_count: u16,
}

fn get_first_format_version() -> u32 {
    curlew_types::FORMAT_VERSION
}

impl TestnetSpec {
    pub(crate) fn get_process_count(&self) -> usize {
        self.node_count.saturating_add(self.standby_count)
    }

    pub fn new(node_count: usize, base_port: u16) -> Self {
        Self {
            node_count,
            standby_count: 0,
            base_port,
            topology: Topology::default(),
            operator_count: 1000,
            operator_scopes: None,
            max_updates_per_second: 1_000_000,
            max_entry_count: None,
            hosts: Vec::new(),
            format_version: curlew_types::CLUSTER_FORMAT_VERSION,
            origin_count: 0,
        }
    }
}

/// A testnet directory, whether or not its nodes are running.
#[derive(Clone, Debug)]
pub struct Testnet {
    directory: PathBuf,
    spec: TestnetSpec,
    addresses: AddressPlan,
    cluster: Arc<Cluster>,
}

impl Testnet {
    pub fn exists(directory: &Path) -> bool {
        directory.join(MANIFEST_FILE).exists()
    }

    pub fn open(directory: &Path) -> Result<Self> {
        ensure_input!(
            Self::exists(directory),
            "directory {} is not a testnet: it has no {MANIFEST_FILE}",
            directory.display()
        );
        let spec = files::parse_file("manifest", &directory.join(MANIFEST_FILE), parse_manifest)?;
        let cluster = files::parse_file(
            "cluster_file",
            &directory.join(CLUSTER_FILE),
            Cluster::from_toml,
        )?;
        Ok(Self {
            directory: std::path::absolute(directory)?,
            addresses: AddressPlan::new(spec.base_port, spec.get_process_count())?,
            spec,
            cluster: Arc::new(cluster),
        })
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_spec(&self) -> &TestnetSpec {
        &self.spec
    }

    /// The regions that hold nodes.
    pub fn get_topology(&self) -> &Topology {
        &self.spec.topology
    }

    pub fn get_addresses(&self) -> AddressPlan {
        self.addresses
    }

    /// The hosts that run a node which the first cluster file does not list.
    pub fn iter_standby_hosts(&self) -> Range<NodeIndex> {
        self.get_spec().node_count as NodeIndex..self.get_addresses().iter_nodes().end
    }

    pub fn get_cluster(&self) -> &Arc<Cluster> {
        &self.cluster
    }

    fn get_node_directory(&self, node: NodeIndex) -> PathBuf {
        self.directory.join(format!("nodes/{node}"))
    }

    pub fn get_node_config_path(&self, node: NodeIndex) -> PathBuf {
        self.get_node_directory(node).join("node.toml")
    }

    pub fn get_data_directory(&self, node: NodeIndex) -> PathBuf {
        self.get_node_directory(node).join("data")
    }

    pub fn get_log_path(&self, node: NodeIndex) -> PathBuf {
        self.get_node_directory(node).join("node.log")
    }

    /// The configuration file of operator 0 in region 0.
    pub fn get_client_config_path(&self) -> PathBuf {
        self.directory.join(CLIENT_CONFIG_FILE)
    }

    /// The configuration of a client in `region`, behind the proxy.
    pub fn get_client_config(&self, region: RegionIndex) -> ClientConfig {
        self.build_client_config(&self.directory, region, OPERATOR_KEY_FILE)
    }

    /// Like `get_client_config`, but the client bypasses the proxy's delays and cuts.
    pub fn get_direct_client_config(&self, region: RegionIndex) -> ClientConfig {
        let addresses = list_addresses(&self.spec, self.addresses, |plan, node| {
            self.spec.get_direct_address(plan, node)
        });
        ClientConfig {
            node_addresses: Some(addresses),
            ..self.get_client_config(region)
        }
    }

    /// Returns the keys by operator id.
    pub fn load_operator_keys(&self) -> Result<Vec<OperatorKey>> {
        let parse_key = |(operator_id, line)| {
            let get_operation = || format!("read operator {operator_id} from {OPERATOR_KEYS_FILE}");
            let key_text: String = serde_json::from_str(line).with_operation(get_operation)?;
            OperatorKey::from_toml(&key_text).with_operation(get_operation)
        };
        let text = files::read_text(&self.directory.join(OPERATOR_KEYS_FILE))?;
        text.lines().enumerate().map(parse_key).collect()
    }

    fn build_client_config(
        &self,
        base_directory: &Path,
        region: RegionIndex,
        key_file: &str,
    ) -> ClientConfig {
        ClientConfig {
            cluster_file: base_directory.join(CLUSTER_FILE),
            credential_file: base_directory.join(CREDENTIAL_FILE),
            operator_key_file: Some(base_directory.join(key_file)),
            state_directory: base_directory.join(format!("clients/{region}")),
            region: self.get_topology().regions[region].clone(),
            node_addresses: (!self.spec.is_distributed()).then(|| {
                list_addresses(&self.spec, self.addresses, |plan, node| {
                    plan.get_api_address(region, node)
                })
            }),
        }
    }
}

fn list_addresses(
    spec: &TestnetSpec,
    plan: AddressPlan,
    get_address: impl Fn(&AddressPlan, NodeIndex) -> SocketAddr,
) -> Vec<SocketAddr> {
    plan.iter_nodes()
        .take(spec.node_count)
        .map(|node| get_address(&plan, node))
        .collect()
}

fn parse_manifest(text: &str) -> Result<TestnetSpec, Box<dyn std::error::Error>> {
    let manifest: serde_json::Value = serde_json::from_str(text)?;
    let version = &manifest["format_version"];
    if *version != MANIFEST_VERSION {
        return Err(format!("format_version is {version}, expected {MANIFEST_VERSION}").into());
    }
    let spec = TestnetSpec::deserialize(&manifest["spec"])?;
    spec.topology.validate()?;
    Ok(spec)
}
