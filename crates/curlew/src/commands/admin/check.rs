//! `curlew admin check` and `init-node`. Neither uses the network.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use clap::Args;
use curlew_admin::check_credential;
use curlew_client::{ClientConfig, Connector};
use curlew_node::{Membership, NodeConfig};
use curlew_rpc::tls::PeerVerifier;
use curlew_storage::files;
use curlew_types::{Cluster, ClusterFile, Hash, PublicKey};
use serde_json::json;

use super::{Report, build_input_error};
use crate::commands::trust::TrustArguments;
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct CheckArguments {
    /// A cluster file, a plan, a node configuration or a client configuration
    file: PathBuf,
    #[command(flatten)]
    trust: TrustArguments,
}

/// Summarizes `file` after the word or words in `action`.
pub(super) fn describe_cluster(action: &str, file: &ClusterFile) -> Report {
    let (epoch, hash, threshold) = (
        file.epoch,
        file.compute_hash(),
        file.administrator_threshold,
    );
    let (node_count, operator_count, signature_count) = (
        file.nodes.len(),
        file.operators.len(),
        file.signatures.len(),
    );
    let kind = if file.is_plan() {
        "plan"
    } else {
        "cluster file"
    };
    Report {
        text: format!(
            "{action}: {kind} of epoch {epoch}, node_count {node_count}, operator_count {operator_count}, \
             signature_count {signature_count}, administrator_threshold {threshold}\nhash {hash}"
        ),
        fields: json!({
            "epoch": epoch, "hash": hash, "node_count": node_count, "operator_count": operator_count,
            "signature_count": signature_count, "administrator_threshold": threshold,
        }),
    }
}

pub(super) fn check_file(
    arguments: &CheckArguments,
    options: &GlobalOptions,
) -> anyhow::Result<Report> {
    let path = &arguments.file;
    // This parser never quotes a line, which may hold a secret key.
    let fields: toml::Table = files::parse_file("file", path, |text| {
        curlew_types::parse_versioned_toml("TOML", text, curlew_types::CLUSTER_FORMAT_VERSION)
    })?;
    let has_any_field = |names: &[&str]| names.iter().any(|name| fields.contains_key(*name));
    let text = if has_any_field(&["cluster_id", "beacon"]) {
        let file = files::parse_file("cluster file", path, ClusterFile::from_toml)?;
        if let Some(previous_hash) = file.previous_hash.filter(|_| file.is_plan()) {
            return check_plan(&file, previous_hash, &arguments.trust, options);
        }
        let cluster = files::parse_file("cluster file", path, Cluster::from_toml)?;
        check_cluster(&cluster)?;
        return Ok(describe_cluster("valid", cluster.get_file()));
    } else if has_any_field(&["key_file", "data_directory", "peer_listen"]) {
        check_node(&NodeConfig::load(path)?)?
    } else if has_any_field(&["credential_file", "state_directory"]) {
        check_client(&ClientConfig::load(path)?)?
    } else {
        return Err(build_input_error(format!(
            "{} has no cluster_id, key_file or credential_file, expected a cluster file, \
             a node configuration or a client configuration",
            path.display()
        )));
    };
    Ok(Report {
        fields: json!({ "valid": true, "summary": text }),
        text,
    })
}

fn check_plan(
    plan: &ClusterFile,
    previous_hash: Hash,
    trust: &TrustArguments,
    options: &GlobalOptions,
) -> anyhow::Result<Report> {
    plan.check_contents().map_err(build_input_error)?;
    PeerVerifier::for_credentials_and_nodes(plan, Vec::new()).map_err(build_input_error)?;
    let mut report = describe_cluster("valid", plan);
    if !trust.has_cluster(options) {
        output::print_notice("warning: pass --config or --cluster-file to list the plan's changes");
        return Ok(report);
    }
    let newest = trust.load_cluster(options)?;
    let previous = newest.select_epoch(previous_hash);
    let (expected_hash, expected_epoch) = (previous.get_hash(), previous.get_epoch() + 1);
    if (previous_hash, plan.epoch) != (expected_hash, expected_epoch) {
        return Err(build_input_error(format!(
            "the plan has epoch {} and previous_hash {previous_hash}, expected {expected_epoch} and \
             {expected_hash}; `curlew status` fetches the newest cluster file",
            plan.epoch
        )));
    }
    previous.check_successor(plan).map_err(build_input_error)?;
    let changes = plan.list_changes(previous.get_file());
    report.text += &format!(
        "\n{} changes from epoch {}",
        changes.len(),
        previous.get_epoch()
    );
    (report.text).extend(changes.iter().map(|change| format!("\n{change}")));
    report.fields["changes"] = json!(changes);
    Ok(report)
}

fn check_cluster(cluster: &Cluster) -> anyhow::Result<()> {
    cluster.verify_keys().map_err(build_input_error)?;
    PeerVerifier::for_credentials(cluster).map_err(build_input_error)?;
    Ok(())
}

fn check_secret_mode(parameter: &str, path: &Path) -> anyhow::Result<()> {
    let metadata = path
        .metadata()
        .map_err(|error| files::add_path(error, "stat", path))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o007 != 0 {
        return Err(build_input_error(format!(
            "{parameter} {} has mode {mode:04o}, expected no access for other users",
            path.display()
        )));
    }
    Ok(())
}

fn check_node(config: &NodeConfig) -> anyhow::Result<String> {
    let cluster = config.load_history()?.get_newest();
    check_cluster(&cluster)?;
    let Membership { keys, node } = Membership::load(&config.key_file, &cluster)?;
    check_secret_mode("key_file", &config.key_file)?;
    if config.http_listen == config.api_listen {
        return Err(build_input_error(format!(
            "http_listen is {}, expected a value different from api_listen",
            config.http_listen
        )));
    }
    let epoch = cluster.get_epoch();
    let Some(node) = node else {
        let identity_key = PublicKey(keys.get_identity_key());
        return Ok(format!(
            "valid: a standby node, since epoch {epoch} does not list identity_key {identity_key}"
        ));
    };
    config
        .check_address_families(cluster.get_file(), node.into())
        .map_err(build_input_error)?;
    let info = cluster.get_node(node);
    for (kind, listen, address) in [
        ("peer", config.peer_listen, info.peer_address),
        ("api", config.api_listen, info.api_address),
    ] {
        if listen.port() != address.port() || !(listen.ip().is_unspecified() || listen == address) {
            output::print_notice(format!(
                "warning: {kind}_listen is {listen}, but nodes[{node}].{kind}_address is {address}: \
                 this works only with address translation"
            ));
        }
    }
    Ok(format!(
        "valid: node {node} ({:?}) of epoch {epoch}",
        info.name
    ))
}

fn check_client(config: &ClientConfig) -> anyhow::Result<String> {
    let connector = Connector::from_config(config, None)?;
    let cluster = connector.get_cluster();
    check_cluster(cluster)?;
    config.find_region(cluster)?;
    check_credential(connector.get_credential(), cluster.get_file())?;
    check_secret_mode("credential_file", &config.credential_file)?;
    crate::commands::block_on(async { Ok(connector.check_credential_with_nodes().await?) })?;
    let epoch = cluster.get_epoch();
    let Some(key_file) = &config.operator_key_file else {
        return Ok(format!("valid: a read-only client of epoch {epoch}"));
    };
    let key = config.load_operator_key()?;
    check_secret_mode("operator_key_file", key_file)?;
    let (operator_id, public_key) = (key.get_operator_id(), key.get_public_key());
    match cluster.get_operator(operator_id) {
        Some(operator) if operator.public_key == public_key => Ok(format!(
            "valid: operator {operator_id} ({:?}) of epoch {epoch}",
            operator.name
        )),
        _ => Err(build_input_error(format!(
            "operator_key_file has operator_id {operator_id} and public key {public_key}, \
             expected one of the operators of epoch {epoch}"
        ))),
    }
}

pub(super) fn initialize_node(config_path: &Path) -> anyhow::Result<Report> {
    let config = NodeConfig::load(config_path)?;
    check_node(&config)?;
    let cluster = config.load_history()?.get_newest();
    if cluster.get_epoch() != 1 {
        return Err(build_input_error(format!(
            "cluster_file has epoch {}, expected 1: a node that joins later starts with an empty data_directory",
            cluster.get_epoch()
        )));
    }
    let keys = Membership::load(&config.key_file, &cluster)?.keys;
    let node = cluster.check_node_keys(&keys).map_err(build_input_error)?;
    curlew_node::create_genesis_directory(&config.data_directory, &cluster)?;
    let directory = config.data_directory.display().to_string();
    Ok(Report {
        text: format!("initialized data_directory {directory} for node {node}"),
        fields: json!({ "data_directory": directory, "node": node }),
    })
}
