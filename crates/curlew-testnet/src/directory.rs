//! The files of a testnet: its manifest, cluster file, keys and configurations.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use curlew_client::tls::ClientAuthority;
use curlew_client::{ClientConfig, files};
use curlew_node::NodeConfig;
use curlew_table::Prefix;
use curlew_types::genesis::{self, Generated};
use curlew_types::{Cluster, NodeIndex, OperatorId, OperatorKey, RegionIndex};
use serde::{Deserialize, Serialize};

use crate::error::{Context, ensure_input};
use crate::{AddressPlan, Error, Result, Topology};

const MANIFEST_VERSION: u64 = 1;
const MANIFEST_FILE: &str = "testnet.json";
const CLUSTER_FILE: &str = "cluster.toml";
const CLIENT_CONFIG_FILE: &str = "client.toml";
const CREDENTIAL_FILE: &str = "keys/client.pem";
/// One JSON string per line: the key file of the operator whose id is the line's index.
const OPERATOR_KEYS_FILE: &str = "keys/operators.jsonl";
const OPERATOR_KEY_FILE: &str = "keys/operator.toml";
/// The only scope of the operator in `client-restricted.toml`.
const RESTRICTED_SCOPE: &str = "198.51.100.0/24";
/// Keeps the cluster file, which every command parses, within a few megabytes.
const MAX_OPERATOR_COUNT: usize = 10_000;

/// The settings that are fixed when a testnet is created.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TestnetSpec {
    pub node_count: usize,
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
    /// Sets `fast_path` in every node's configuration.
    #[serde(default)]
    pub fast_path: bool,
}

impl TestnetSpec {
    pub fn new(node_count: usize, base_port: u16) -> Self {
        Self {
            node_count,
            base_port,
            topology: Topology::default(),
            operator_count: 1000,
            operator_scopes: None,
            max_updates_per_second: 1_000_000,
            max_entry_count: None,
            fast_path: false,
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

    /// Writes new keys, configurations and empty node disks. Overwrites no file.
    pub fn create(directory: &Path, spec: &TestnetSpec) -> Result<Self> {
        let mut spec = spec.clone();
        spec.topology.validate()?;
        let addresses = AddressPlan::new(spec.base_port, spec.node_count)?;
        let authority = ClientAuthority::generate().with_operation(|| "generate the client CA")?;
        let generated = generate_cluster(&spec, addresses, &authority)?;
        spec.topology.remove_unused_regions(spec.node_count);
        // The cluster file fixes the ports, so a conflict must be found before it is written.
        addresses.check_ports_free()?;
        let testnet = Self {
            directory: std::path::absolute(directory)?,
            spec,
            addresses,
            cluster: Arc::new(generated.cluster.clone()),
        };
        testnet.write_files(&generated, &authority)?;
        Ok(testnet)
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
            addresses: AddressPlan::new(spec.base_port, spec.node_count)?,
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
        let addresses = list_addresses(self.addresses, AddressPlan::get_node_address);
        ClientConfig {
            node_addresses: Some(addresses),
            ..self.get_client_config(region)
        }
    }

    pub fn load_operator_key(&self, operator_id: OperatorId) -> Result<OperatorKey> {
        let text = files::read_text(&self.directory.join(OPERATOR_KEYS_FILE))?;
        let line = text.lines().nth(operator_id as usize).ok_or_else(|| {
            Error::InvalidInput(format!(
                "operator is {operator_id}, expected below {}",
                self.spec.operator_count
            ))
        })?;
        let get_operation = || format!("read operator {operator_id} from {OPERATOR_KEYS_FILE}");
        let key_text: String = serde_json::from_str(line).with_operation(get_operation)?;
        OperatorKey::from_toml(&key_text).with_operation(get_operation)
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
            node_addresses: Some(list_addresses(self.addresses, |plan, node| {
                plan.get_api_address(region, node)
            })),
        }
    }

    fn write_files(&self, generated: &Generated, authority: &ClientAuthority) -> Result<()> {
        let (operator_keys, restricted_keys) =
            generated.operator_keys.split_at(self.spec.operator_count);
        let unknown_key = OperatorKey::generate(
            generated.operator_keys.len() as OperatorId,
            &mut rand::rng(),
        );
        let clients = [
            (CLIENT_CONFIG_FILE, OPERATOR_KEY_FILE, &operator_keys[0]),
            (
                "client-restricted.toml",
                "keys/restricted.toml",
                &restricted_keys[0],
            ),
            ("client-unknown.toml", "keys/unknown.toml", &unknown_key),
        ];
        let get_path = |name: &str| self.directory.join(name);
        for name in clients
            .iter()
            .map(|client| client.0)
            .chain([CLUSTER_FILE, "keys", "nodes"])
        {
            ensure_input!(
                !get_path(name).exists(),
                "{} exists already: remove it or choose another directory",
                get_path(name).display()
            );
        }
        files::create_directory(&self.directory)?;
        // Of two concurrent calls, only one passes this line.
        std::fs::create_dir(get_path("keys"))
            .with_operation(|| format!("create {}", get_path("keys").display()))?;

        let credential = authority
            .issue_credential("testnet client")
            .with_operation(|| "issue the client credential")?;
        let key_lines: String = operator_keys
            .iter()
            .map(|key| format!("{}\n", serde_json::Value::from(key.to_toml())))
            .collect();
        files::write_secret(&get_path(CREDENTIAL_FILE), credential.to_pem())?;
        files::write_secret(&get_path(OPERATOR_KEYS_FILE), key_lines)?;
        files::write_secret(&get_path("keys/authority.pem"), authority.to_pem())?;
        files::write_secret(
            &get_path("keys/administrator.toml"),
            generated.administrator_keys[0].to_toml(),
        )?;
        files::write_atomically(&get_path(CLUSTER_FILE), self.cluster.to_toml())?;
        for (config_file, key_file, key) in clients {
            files::write_secret(&get_path(key_file), key.to_toml())?;
            write_toml(
                &get_path(config_file),
                &self.build_client_config(Path::new(""), 0, key_file),
            )?;
        }
        // A node costs about ten fsync calls, which the file system batches if they are concurrent.
        std::thread::scope(|scope| {
            let nodes = self.addresses.iter_nodes().zip(&generated.node_keys);
            let threads: Vec<_> = nodes
                .map(|(node, keys)| {
                    scope.spawn(move || self.write_node_files(node, keys.to_toml()))
                })
                .collect();
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("writing files does not panic"))
        })?;
        // The manifest comes last: it marks the directory as complete.
        let manifest = serde_json::json!({ "format_version": MANIFEST_VERSION, "spec": self.spec });
        Ok(files::write_atomically(
            &get_path(MANIFEST_FILE),
            format!("{manifest}\n"),
        )?)
    }

    fn write_node_files(&self, node: NodeIndex, key_text: String) -> Result<()> {
        let config = NodeConfig {
            cluster_file: Path::new("../..").join(CLUSTER_FILE),
            key_file: "keys.toml".into(),
            data_directory: "data".into(),
            peer_listen: self.addresses.get_node_address(node),
            api_listen: self.addresses.get_node_address(node),
            http_listen: self.addresses.get_http_address(node),
            fast_path: self.spec.fast_path,
        };
        let node_directory = self.get_node_directory(node);
        files::create_directory(&node_directory)?;
        files::write_secret(&node_directory.join(&config.key_file), key_text)?;
        write_toml(&self.get_node_config_path(node), &config)?;
        curlew_node::create_genesis_directory(&self.get_data_directory(node), &self.cluster)
            .with_operation(|| format!("create the disk of node {node}"))
    }
}

fn list_addresses(
    plan: AddressPlan,
    get_address: impl Fn(&AddressPlan, NodeIndex) -> SocketAddr,
) -> Vec<SocketAddr> {
    plan.iter_nodes()
        .map(|node| get_address(&plan, node))
        .collect()
}

fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = toml::to_string(value).with_operation(|| format!("encode {}", path.display()))?;
    Ok(files::write_atomically(path, text)?)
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

fn generate_cluster(
    spec: &TestnetSpec,
    addresses: AddressPlan,
    authority: &ClientAuthority,
) -> Result<Generated> {
    ensure_input!(
        (1..=MAX_OPERATOR_COUNT).contains(&spec.operator_count),
        "operator_count is {}, expected 1 to {MAX_OPERATOR_COUNT}",
        spec.operator_count
    );
    let defaults = genesis::Spec::new(spec.node_count);
    let genesis_spec = genesis::Spec {
        regions: spec.topology.regions.clone(),
        peer_addresses: list_addresses(addresses, AddressPlan::get_peer_address),
        api_addresses: list_addresses(addresses, |plan, node| {
            plan.get_api_address(spec.topology.get_node_region(node), node)
        }),
        operator_count: spec.operator_count + 1,
        operator_scopes: spec
            .operator_scopes
            .clone()
            .unwrap_or(defaults.operator_scopes),
        max_updates_per_second: spec.max_updates_per_second,
        max_entry_count: spec.max_entry_count.unwrap_or(defaults.max_entry_count),
        client_ca_certificates: vec![authority.get_certificate_der()],
        ..defaults
    };
    let build_error = |error: curlew_types::Error| Error::InvalidInput(error.to_string());
    let mut generated =
        genesis::generate_cluster(&genesis_spec, &mut rand::rng()).map_err(build_error)?;
    generated
        .edit_cluster(|file| {
            let operator = &mut file.operators[spec.operator_count];
            operator.name = "restricted".into();
            operator.scopes = vec![
                RESTRICTED_SCOPE
                    .parse()
                    .expect("the scope is a valid prefix"),
            ];
        })
        .map_err(build_error)?;
    Ok(generated)
}
