//! Turns a specification that people edit into a cluster file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use curlew_storage::files;
use curlew_table::{Prefix, Table};
use curlew_types::genesis::{DEFAULT_MAX_ENTRY_COUNT, DEFAULT_MAX_UPDATES_PER_SECOND};
use curlew_types::{
    CLUSTER_FORMAT_VERSION, Cluster, ClusterFile, FileChange, Hash, NodeInfo, NodePublicKeys,
    OperatorInfo, PrefixLengths, deal_beacon, parse_toml,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::build_input_error;
use super::keys::{AdministratorPublicFile, AuthorityPublicFile, OperatorPublicFile};
use super::origins::{OriginSpecification, set_origins};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Specification {
    administrators: Vec<PathBuf>,
    /// Defaults to a majority.
    administrator_threshold: Option<u32>,
    authorities: Vec<PathBuf>,
    #[serde(default)]
    revoked_credentials: Vec<Hash>,
    max_entry_count: Option<u64>,
    nodes: Vec<NodeSpecification>,
    #[serde(default)]
    operators: Vec<OperatorSpecification>,
    #[serde(default)]
    origins: Vec<OriginSpecification>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NodeSpecification {
    name: String,
    region: String,
    peer_address: SocketAddr,
    api_address: SocketAddr,
    public_key_file: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OperatorSpecification {
    name: String,
    public_key_file: PathBuf,
    scopes: Vec<Prefix>,
    max_updates_per_second: Option<u32>,
    ipv4_prefix_lengths: Option<PrefixLengths>,
    ipv6_prefix_lengths: Option<PrefixLengths>,
    next_hop_scopes: Option<Vec<Prefix>>,
    #[serde(default)]
    may_drain_next_hops: bool,
}

/// Which tombstones an epoch change removes. The requests of their epochs expire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Collection {
    /// Those from before the ending epoch, so that the requests in flight stay valid.
    Lagging,
    Complete,
}

/// What a cluster file has beyond its specification.
#[derive(Clone, Copy, Debug, Default)]
pub struct PlanOptions {
    pub collection: Option<Collection>,
    pub format_version: Option<u32>,
}

impl PlanOptions {
    pub(crate) fn contains_change(&self, change: &FileChange) -> bool {
        match change.field.as_str() {
            "minimum_request_epoch" | "lagging_collection_epoch" => self.collection.is_some(),
            "format_version" => self.format_version.is_some(),
            _ => false,
        }
    }
}

/// Builds the unsigned file of a new cluster from the specification at `path`, or with `current`
/// the plan of its next epoch.
pub fn assemble_cluster(
    path: &Path,
    current: Option<&Cluster>,
    options: &PlanOptions,
) -> anyhow::Result<ClusterFile> {
    let specification = files::parse_file("specification", path, |text| parse_toml("TOML", text))?;
    assemble_specification(
        specification,
        files::get_parent_directory(path),
        current,
        options,
    )
}

/// Like [`assemble_cluster`], for the `text` of a specification in `directory`.
pub(crate) fn assemble_text(
    text: &str,
    directory: &Path,
    current: Option<&Cluster>,
    options: &PlanOptions,
) -> anyhow::Result<ClusterFile> {
    let specification = parse_toml("specification", text).map_err(build_input_error)?;
    assemble_specification(specification, directory, current, options)
}

fn assemble_specification(
    mut specification: Specification,
    directory: &Path,
    current: Option<&Cluster>,
    options: &PlanOptions,
) -> anyhow::Result<ClusterFile> {
    let origins = std::mem::take(&mut specification.origins);
    let mut file = build_first_epoch(specification, directory).map_err(build_input_error)?;
    set_origins(&mut file, origins, current.map(Cluster::get_file)).map_err(build_input_error)?;
    file.format_version = options
        .format_version
        .or(current.map(|current| current.get_file().format_version))
        .unwrap_or(file.format_version);
    if let Some(current) = current {
        file = build_plan(file, current);
        current
            .check_next_format_version(&file)
            .map_err(build_input_error)?;
    }
    match options.collection {
        Some(Collection::Complete) => file.minimum_request_epoch = file.epoch,
        Some(Collection::Lagging) => {
            (file.minimum_request_epoch, file.lagging_collection_epoch) =
                (file.epoch - 1, file.epoch);
        }
        None => {}
    }
    file.check_contents().map_err(build_input_error)?;
    Ok(file)
}

pub(crate) fn read_public_file<T: DeserializeOwned>(
    field: String,
    path: &Path,
) -> anyhow::Result<T> {
    let parse = || anyhow::Ok(parse_toml("public key file", &files::read_text(path)?)?);
    parse().with_context(|| format!("{field} is {}", path.display()))
}

fn check_dialable(field: String, address: SocketAddr) -> anyhow::Result<()> {
    anyhow::ensure!(
        !address.ip().is_unspecified() && address.port() != 0,
        "{field} is {address}, expected an address and port that other hosts can connect to"
    );
    Ok(())
}

fn check_name(field: String, name: &str) -> anyhow::Result<()> {
    anyhow::ensure!(
        !name.trim().is_empty(),
        "{field} is {name:?}, expected a name"
    );
    Ok(())
}

/// A second spelling would count as another region, and so evade the limit on a region's votes.
fn check_region(field: String, name: &str, regions: &[String]) -> anyhow::Result<()> {
    let normalize_name = |name: &str| {
        name.trim_matches(|character: char| !character.is_alphanumeric())
            .to_lowercase()
    };
    let is_other_spelling =
        |region: &&String| *region != name && normalize_name(region) == normalize_name(name);
    if let Some(region) = regions.iter().find(is_other_spelling) {
        anyhow::bail!("{field} is {name:?}, expected the spelling {region:?} of an earlier node");
    }
    check_name(field, name)
}

fn build_first_epoch(
    specification: Specification,
    directory: &Path,
) -> anyhow::Result<ClusterFile> {
    let rng = &mut rand::rng();
    let (beacon, shares) = deal_beacon(specification.nodes.len(), rng)?;
    let majority = specification.administrators.len() as u32 / 2 + 1;
    let mut file = ClusterFile {
        format_version: CLUSTER_FORMAT_VERSION,
        cluster_id: Hash(rand::random()),
        epoch: 1,
        previous_hash: None,
        starting_root: Table::default().get_root(),
        minimum_request_epoch: 1,
        lagging_collection_epoch: 0,
        max_entry_count: specification
            .max_entry_count
            .unwrap_or(DEFAULT_MAX_ENTRY_COUNT),
        regions: Vec::new(),
        client_ca_certificates: Vec::new(),
        revoked_credentials: specification.revoked_credentials,
        administrator_keys: Vec::new(),
        administrator_threshold: specification.administrator_threshold.unwrap_or(majority),
        beacon,
        nodes: Vec::new(),
        operators: Vec::new(),
        starting_lease_clock_ms: 0,
        max_origin_id: 0,
        origins: Vec::new(),
        encrypted_beacon_shares: Vec::new(),
        signatures: Vec::new(),
    };
    for (index, path) in specification.administrators.iter().enumerate() {
        let public: AdministratorPublicFile =
            read_public_file(format!("administrators[{index}]"), &directory.join(path))?;
        file.administrator_keys.push(public.administrator_key);
    }
    anyhow::ensure!(
        !specification.authorities.is_empty(),
        "authorities is empty, expected at least one file from `generate-key authority`"
    );
    for (index, path) in specification.authorities.iter().enumerate() {
        let public: AuthorityPublicFile =
            read_public_file(format!("authorities[{index}]"), &directory.join(path))?;
        file.client_ca_certificates
            .push(public.authority_certificate);
    }
    for (index, (node, share)) in specification.nodes.into_iter().zip(shares).enumerate() {
        check_name(format!("nodes[{index}].name"), &node.name)?;
        check_region(
            format!("nodes[{index}].region"),
            &node.region,
            &file.regions,
        )?;
        check_dialable(format!("nodes[{index}].peer_address"), node.peer_address)?;
        check_dialable(format!("nodes[{index}].api_address"), node.api_address)?;
        let public: NodePublicKeys = read_public_file(
            format!("nodes[{index}].public_key_file"),
            &directory.join(&node.public_key_file),
        )?;
        let region = file.regions.iter().position(|name| *name == node.region);
        let region = region.unwrap_or_else(|| {
            file.regions.push(node.region);
            file.regions.len() - 1
        });
        file.encrypted_beacon_shares
            .push(public.encrypt_share(&share, rng)?);
        file.nodes.push(NodeInfo {
            name: node.name,
            region,
            peer_address: node.peer_address,
            api_address: node.api_address,
            identity_key: public.identity_key.0,
            vote_key: public.vote_key,
            proof_of_possession: public.proof_of_possession,
            boot_nonce: None,
        });
    }
    for (index, operator) in specification.operators.into_iter().enumerate() {
        check_name(format!("operators[{index}].name"), &operator.name)?;
        let public: OperatorPublicFile = read_public_file(
            format!("operators[{index}].public_key_file"),
            &directory.join(&operator.public_key_file),
        )?;
        file.operators.push(OperatorInfo {
            id: public.operator_id,
            name: operator.name,
            public_key: public.operator_key,
            scopes: operator.scopes,
            max_updates_per_second: operator
                .max_updates_per_second
                .unwrap_or(DEFAULT_MAX_UPDATES_PER_SECOND),
            ipv4_prefix_lengths: operator.ipv4_prefix_lengths,
            ipv6_prefix_lengths: operator.ipv6_prefix_lengths,
            next_hop_scopes: operator.next_hop_scopes,
            may_drain_next_hops: operator.may_drain_next_hops,
        });
    }
    Ok(file)
}

fn build_plan(mut file: ClusterFile, current: &Cluster) -> ClusterFile {
    // An outdated specification must not make a revoked credential valid again.
    file.revoked_credentials
        .extend(&current.get_file().revoked_credentials);
    file.revoked_credentials.sort();
    file.revoked_credentials.dedup();
    ClusterFile {
        cluster_id: current.get_file().cluster_id,
        epoch: current.get_epoch() + 1,
        previous_hash: Some(current.get_hash()),
        minimum_request_epoch: current.get_file().minimum_request_epoch,
        lagging_collection_epoch: current.get_file().lagging_collection_epoch,
        ..file.to_plan()
    }
}
