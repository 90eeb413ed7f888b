//! Generates the keys, cluster file, configurations and disks of a new testnet.

use std::path::Path;
use std::sync::Arc;

use curlew_node::NodeConfig;
use curlew_rpc::tls::ClientAuthority;
use curlew_storage::files;
use curlew_types::genesis::{self, Generated};
use curlew_types::{ClusterFile, Labels, MIN_LEASE_S, OriginInfo};
use curlew_types::{NodeIndex, NodeKeys, OperatorId, OperatorKey};
use serde::Serialize;

use super::{
    CLIENT_CONFIG_FILE, CLUSTER_FILE, CREDENTIAL_FILE, MANIFEST_FILE, MANIFEST_VERSION,
    OPERATOR_KEY_FILE, OPERATOR_KEYS_FILE, Testnet, TestnetSpec, list_addresses,
};
use crate::error::{Context, ensure_input};
use crate::{AddressPlan, Error, Result};

/// The only scope of the operator in `client-restricted.toml`.
const RESTRICTED_SCOPE: &str = "198.51.100.0/24";
/// Keeps the cluster file, which every command parses, within a few megabytes.
const MAX_OPERATOR_COUNT: usize = 10_000;

impl Testnet {
    /// Writes new keys, configurations and empty node disks. Overwrites no file.
    pub fn create(directory: &Path, spec: &TestnetSpec) -> Result<Self> {
        let mut spec = spec.clone();
        spec.topology.validate()?;
        let addresses = AddressPlan::new(spec.base_port, spec.get_process_count())?;
        let authority = ClientAuthority::generate().with_operation(|| "generate the client CA")?;
        let generated = generate_cluster(&spec, addresses, &authority)?;
        spec.topology.remove_unused_regions(spec.node_count);
        // The cluster file fixes the ports, so a conflict must be found before it is written.
        if !spec.is_distributed() {
            addresses.check_ports_free()?;
        }
        let testnet = Self {
            directory: std::path::absolute(directory)?,
            spec,
            addresses,
            cluster: Arc::new(generated.cluster.clone()),
        };
        testnet.write_files(&generated, &authority)?;
        Ok(testnet)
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
            let standby_keys = std::iter::repeat_with(|| NodeKeys::generate(&mut rand::rng()));
            let keys = generated.node_keys.iter().cloned().chain(standby_keys);
            let nodes = self.addresses.iter_nodes().zip(keys);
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
            peer_listen: self.spec.get_listen_address(&self.addresses, node),
            api_listen: self.spec.get_listen_address(&self.addresses, node),
            http_listen: self.addresses.get_http_address(node),
        };
        let node_directory = self.get_node_directory(node);
        files::create_directory(&node_directory)?;
        files::write_secret(&node_directory.join(&config.key_file), key_text)?;
        write_toml(&self.get_node_config_path(node), &config)?;
        if self.iter_standby_hosts().contains(&node) {
            return Ok(());
        }
        curlew_node::create_genesis_directory(&self.get_data_directory(node), &self.cluster)
            .with_operation(|| format!("create the disk of node {node}"))
    }
}

fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = toml::to_string(value).with_operation(|| format!("encode {}", path.display()))?;
    Ok(files::write_atomically(path, text)?)
}

/// Every operator may write each origin. All but the restricted one may drain next hops.
fn add_origins(file: &mut ClusterFile, spec: &TestnetSpec) {
    let may_drain_next_hops = file.supports_origins();
    for operator in &mut file.operators[..spec.operator_count] {
        operator.may_drain_next_hops = may_drain_next_hops;
    }
    if spec.origin_count == 0 {
        return;
    }
    let build_site = |id| OriginInfo {
        id,
        name: format!("origin-{id}"),
        distance: 10 * u32::from(id),
        lease_s: MIN_LEASE_S,
        operators: file.operators.iter().map(|operator| operator.id).collect(),
        region: None,
        relay_selector: Labels::new(),
    };
    let canary = OriginInfo {
        name: "canary".into(),
        distance: 0,
        lease_s: 0,
        relay_selector: [("canary".into(), "true".into())].into(),
        ..build_site(spec.origin_count.saturating_add(1))
    };
    file.max_origin_id = canary.id;
    file.origins = (1..=spec.origin_count)
        .map(build_site)
        .chain([canary])
        .collect();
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
    let mut genesis_spec = genesis::Spec {
        regions: spec.topology.regions.clone(),
        peer_addresses: list_addresses(spec, addresses, AddressPlan::get_peer_address),
        api_addresses: list_addresses(spec, addresses, |plan, node| {
            plan.get_api_address(spec.topology.get_node_region(node), node)
        }),
        operator_count: spec.operator_count + 1,
        format_version: spec.format_version,
        operator_scopes: spec
            .operator_scopes
            .clone()
            .unwrap_or(defaults.operator_scopes),
        max_updates_per_second: spec.max_updates_per_second,
        max_entry_count: spec.max_entry_count.unwrap_or(defaults.max_entry_count),
        client_ca_certificates: vec![authority.get_certificate_der()],
        ..defaults
    };
    if spec.is_distributed() {
        genesis_spec.peer_addresses = list_addresses(spec, addresses, |plan, node| {
            spec.get_direct_address(plan, node)
        });
        genesis_spec.api_addresses = genesis_spec.peer_addresses.clone();
    }
    let build_error = |error: curlew_types::Error| Error::InvalidInput(error.to_string());
    let mut generated =
        genesis::generate_cluster(&genesis_spec, &mut rand::rng()).map_err(build_error)?;
    generated
        .edit_cluster(|file| {
            add_origins(file, spec);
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
