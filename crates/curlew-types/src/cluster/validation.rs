//! Checks of a cluster file's fields. Each error names the field and its value.

use std::fmt::Display;
use std::net::SocketAddr;

use super::field_checks::{build_field_error, check_range, check_unique};
use super::verifier::ClusterVerifier;
use crate::crypto::{bls, ed25519};
use crate::text::check_version_up_to;
use crate::{CLUSTER_FORMAT_VERSION, ClusterFile, MAX_NODE_COUNT, PublicKey, Result};

/// The smallest cluster that tolerates one faulty node.
const MIN_NODE_COUNT: usize = 4;
/// Bounds the signature checks that loading a file takes.
const MAX_ADMINISTRATOR_COUNT: usize = 32;
/// With its signatures and boot nonces, a file must fit in gRPC's default message limit of 4 MiB.
const MAX_PLAN_BYTES: usize = 3 << 20;

pub(crate) fn check_node_count(node_count: usize) -> Result<()> {
    check_range("nodes.length", node_count, MIN_NODE_COUNT, MAX_NODE_COUNT)
}

pub(super) fn check_fields(file: &ClusterFile) -> Result<()> {
    check_version_up_to("cluster file", file.format_version, CLUSTER_FORMAT_VERSION)?;
    // TOML integers are signed.
    check_range("epoch", file.epoch, 1, i64::MAX as u64)?;
    // The hash of an earlier version omits this field.
    let max_collection_epoch = if file.supports_origins() {
        file.epoch
    } else {
        0
    };
    check_range(
        "lagging_collection_epoch",
        file.lagging_collection_epoch,
        0,
        max_collection_epoch,
    )?;
    check_range("max_entry_count", file.max_entry_count, 1, i64::MAX as u64)?;
    check_range(
        "minimum_request_epoch",
        file.minimum_request_epoch,
        1,
        file.epoch,
    )?;
    match (file.epoch, file.previous_hash) {
        (1, Some(hash)) => return Err(build_field_error("previous_hash", hash, "none in epoch 1")),
        (2.., None) => {
            return Err(build_field_error(
                "previous_hash",
                "missing",
                "a hash after epoch 1",
            ));
        }
        _ => {}
    }
    check_nodes(file)?;
    check_regions(file)?;
    check_operators(file)?;
    check_policies(file)?;
    super::origins::check_origins(file)?;
    let plan_bytes = crate::encode_borsh(&file.to_plan()).len();
    check_range("the encoded size in bytes", plan_bytes, 0, MAX_PLAN_BYTES)?;

    let key_count = file.administrator_keys.len();
    check_range(
        "administrator_keys.length",
        key_count,
        1,
        MAX_ADMINISTRATOR_COUNT,
    )?;
    check_unique("administrator_keys", "", file.administrator_keys.iter())?;
    check_range(
        "administrator_threshold",
        file.administrator_threshold as usize,
        key_count / 2 + 1,
        key_count,
    )?;
    // The previous epoch's administrators sign too.
    check_range(
        "signatures.length",
        file.signatures.len(),
        0,
        2 * MAX_ADMINISTRATOR_COUNT,
    )
}

fn check_nodes(file: &ClusterFile) -> Result<()> {
    let nodes = &file.nodes;
    check_node_count(nodes.len())?;
    check_unique("nodes", ".name", nodes.iter().map(|node| &node.name))?;
    check_unique(
        "nodes",
        ".peer_address",
        nodes.iter().map(|node| node.peer_address),
    )?;
    check_unique(
        "nodes",
        ".api_address",
        nodes.iter().map(|node| node.api_address),
    )?;
    check_unique(
        "nodes",
        ".identity_key",
        nodes.iter().map(|node| PublicKey(node.identity_key)),
    )?;
    check_unique(
        "nodes",
        ".vote_key",
        nodes.iter().map(|node| &node.vote_key),
    )?;
    for (index, node) in nodes.iter().enumerate() {
        check_address(
            format_args!("nodes[{index}].peer_address"),
            node.peer_address,
        )?;
        check_address(format_args!("nodes[{index}].api_address"), node.api_address)?;
    }
    if let share_count @ 1.. = file.encrypted_beacon_shares.len() {
        let field = "encrypted_beacon_shares.length";
        check_range(field, share_count, nodes.len(), nodes.len())?;
    }
    check_unique("beacon.share_keys", "", file.beacon.share_keys.iter())?;
    check_range(
        "beacon.share_keys.length",
        file.beacon.share_keys.len(),
        nodes.len(),
        nodes.len(),
    )
}

/// Borsh omits an IPv6 zone index, so the signatures would not cover one.
fn check_address(field: impl Display, address: SocketAddr) -> Result<()> {
    if address != SocketAddr::new(address.ip(), address.port()) {
        return Err(build_field_error(field, address, "no zone index"));
    }
    Ok(())
}

fn check_regions(file: &ClusterFile) -> Result<()> {
    let node_count = file.nodes.len();
    check_range("regions.length", file.regions.len(), 1, node_count)?;
    check_unique("regions", "", file.regions.iter())?;
    for (index, node) in file.nodes.iter().enumerate() {
        check_range(
            format_args!("nodes[{index}].region"),
            node.region,
            0,
            file.regions.len() - 1,
        )?;
    }
    for (index, name) in file.regions.iter().enumerate() {
        let vote_count = file
            .nodes
            .iter()
            .filter(|node| node.region == index)
            .count();
        if vote_count == 0 || 3 * vote_count >= node_count {
            return Err(build_field_error(
                format!("regions[{index}]"),
                format!("{name} with {vote_count} of {node_count} votes"),
                "at least one vote and less than a third of the votes",
            ));
        }
    }
    Ok(())
}

fn check_operators(file: &ClusterFile) -> Result<()> {
    let operators = &file.operators;
    check_unique(
        "operators",
        ".id",
        operators.iter().map(|operator| operator.id),
    )?;
    check_unique(
        "operators",
        ".name",
        operators.iter().map(|operator| &operator.name),
    )?;
    check_unique(
        "operators",
        ".public_key",
        operators.iter().map(|operator| &operator.public_key),
    )?;
    operators
        .iter()
        .enumerate()
        .try_for_each(|(index, operator)| {
            check_range(
                format_args!("operators[{index}].max_updates_per_second"),
                operator.max_updates_per_second,
                1,
                u32::MAX,
            )
        })
}

fn check_policies(file: &ClusterFile) -> Result<()> {
    for (index, operator) in file.operators.iter().enumerate() {
        let build_error = |field: &str, value: &dyn Display, expected: &str| {
            build_field_error(format!("operators[{index}].{field}"), value, expected)
        };
        // The hash of version 1 omits these fields, so its signatures would not cover them.
        let check_format = |field| {
            let expected =
                "none in format_version 1 (see `curlew admin assemble --format-version`)";
            (file.is_extended().then_some(())).ok_or_else(|| build_error(field, &"set", expected))
        };
        for (is_ipv6, limit) in [(false, 32), (true, 128)] {
            if let (field, Some(lengths)) = operator.get_prefix_lengths(is_ipv6) {
                check_format(field)?;
                if lengths.min > lengths.max || lengths.max > limit {
                    let expected = format!("[MIN, MAX] with MIN <= MAX <= {limit}");
                    return Err(build_error(field, &lengths, &expected));
                }
            }
        }
        if operator.next_hop_scopes.is_some() {
            check_format("next_hop_scopes")?;
        }
    }
    Ok(())
}

fn check_ed25519_keys(
    list: &str,
    member: &str,
    keys: impl Iterator<Item = PublicKey>,
) -> Result<()> {
    match keys
        .enumerate()
        .find(|&(_, key)| !ed25519::is_valid_key(key))
    {
        Some((index, key)) => Err(build_field_error(
            format!("{list}[{index}]{member}"),
            key,
            "an Ed25519 point of large order",
        )),
        None => Ok(()),
    }
}

pub(super) fn verify_keys(file: &ClusterFile) -> Result<()> {
    check_ed25519_keys(
        "nodes",
        ".identity_key",
        file.nodes.iter().map(|node| PublicKey(node.identity_key)),
    )?;
    check_ed25519_keys(
        "operators",
        ".public_key",
        file.operators.iter().map(|operator| operator.public_key),
    )?;
    check_ed25519_keys(
        "administrator_keys",
        "",
        file.administrator_keys.iter().copied(),
    )?;
    let proofs: Vec<_> = file
        .nodes
        .iter()
        .map(|node| (node.vote_key, node.proof_of_possession))
        .collect();
    if !bls::verify_possession(&proofs)
        && let Some(index) = proofs
            .chunks(1)
            .position(|proof| !bls::verify_possession(proof))
    {
        let field = format!("nodes[{index}].proof_of_possession");
        return Err(build_field_error(
            field,
            proofs[index].1,
            format!("a proof for nodes[{index}].vote_key"),
        ));
    }
    ClusterVerifier::new(file)?.check_beacon()
}

impl ClusterFile {
    /// Checks every field and key, but not the signatures.
    pub fn check_contents(&self) -> Result<()> {
        check_fields(self)?;
        verify_keys(self)
    }
}
