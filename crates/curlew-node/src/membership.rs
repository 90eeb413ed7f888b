//! Which node of an epoch a host is.

use std::path::{Path, PathBuf};

use curlew_storage::files::parse_file;
use curlew_types::{Cluster, ClusterFile, NodeIndex, NodeKeys};

use crate::Error;

/// A host's keys for one epoch.
pub struct Membership {
    pub keys: NodeKeys,
    /// `None` if the cluster file does not list `keys`.
    pub node: Option<NodeIndex>,
}

impl Membership {
    /// Reads `key_file`, or `KEY_FILE.next` if `cluster` lists only those keys: they rotate the node's keys.
    pub fn load(key_file: &Path, cluster: &Cluster) -> Result<Self, Error> {
        let path = select_key_file(key_file, cluster.get_file())?;
        Ok(parse_file("key_file", &path, |text| {
            let keys = NodeKeys::from_toml(text)?.with_share_from(cluster.get_file())?;
            let node = is_listed(&keys, cluster.get_file()).then(|| cluster.check_node_keys(&keys));
            node.transpose().map(|node| Self { keys, node })
        })?)
    }
}

/// Checks that this host could run the node at `index` of the cluster file that `plan` leads to.
pub(crate) fn check_plan_keys(
    key_file: &Path,
    plan: &ClusterFile,
    index: usize,
) -> Result<(), Error> {
    Ok(parse_file(
        "key_file",
        &select_key_file(key_file, plan)?,
        |text| {
            let keys = NodeKeys::from_toml(text)?.with_share_from(plan)?;
            let actual = keys.get_beacon_share().map(|share| {
                (
                    keys.get_identity_key(),
                    keys.get_vote_key(),
                    share.get_public_key(),
                )
            });
            let expected = (plan.nodes.get(index).zip(plan.beacon.share_keys.get(index)))
                .map(|(node, share_key)| (node.identity_key, node.vote_key, *share_key));
            if actual.is_none() || actual != expected {
                return Err(curlew_types::Error::KeyMismatch(format!(
                    "neither this file nor KEY_FILE.next holds the keys of nodes[{index}]"
                )));
            }
            Ok(())
        },
    )?)
}

fn is_listed(keys: &NodeKeys, file: &ClusterFile) -> bool {
    let identity_key = keys.get_identity_key();
    file.nodes
        .iter()
        .any(|node| node.identity_key == identity_key)
}

fn select_key_file(key_file: &Path, file: &ClusterFile) -> Result<PathBuf, Error> {
    let next_key_file = key_file.with_added_extension("next");
    let lists_file =
        |path| parse_file("key_file", path, NodeKeys::from_toml).map(|keys| is_listed(&keys, file));
    // An unreadable next key must not stop a node that does not need it yet.
    let is_rotated = next_key_file.exists()
        && !lists_file(key_file).unwrap_or(false)
        && lists_file(&next_key_file)?;
    Ok(if is_rotated {
        next_key_file
    } else {
        key_file.to_owned()
    })
}
