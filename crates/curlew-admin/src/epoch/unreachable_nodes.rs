//! Chooses the members that call the nodes which this forced change, or an earlier one, has missed.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_rpc::proto::{GetUnreachableNodesRequest, UnreachableNodes};
use curlew_types::{Cluster, ClusterFile, CoordinatorToken, NodeIndex, NodeSet, encode_borsh};
use futures::future::join_all;
use tokio::time::timeout;

use super::host::{Host, find_predecessor};
use super::signers::Signers;

/// Members that call each node.
const CALLER_COUNT: usize = 4;
/// A node that answers later is left out, since others have the same list.
const LIST_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns, by epoch, the nodes that any of `hosts` still calls.
pub async fn fetch_unreachable_nodes(hosts: &[Host], cluster: &Cluster) -> BTreeMap<u64, NodeSet> {
    let calls = hosts.iter().map(|host| async {
        let mut client = host.client.clone();
        let call = client.get_unreachable_nodes(GetUnreachableNodesRequest {});
        timeout(LIST_TIMEOUT, call).await.ok()?.ok()
    });
    let mut nodes_by_epoch = BTreeMap::<_, NodeSet>::new();
    let responses = join_all(calls).await.into_iter().flatten();
    for list in responses.flat_map(|response| response.into_inner().unreachable_nodes) {
        if (1..cluster.get_epoch()).contains(&list.epoch) {
            let all_nodes = cluster.select_epoch_number(list.epoch).get_all_nodes();
            let nodes = nodes_by_epoch.entry(list.epoch).or_default();
            *nodes |= all_nodes
                .iter()
                .filter(|node| list.nodes.contains(&u32::from(*node)))
                .collect::<NodeSet>();
        }
    }
    nodes_by_epoch
}

/// Adds the nodes that earlier forced changes may have missed, for a change that may lack their callers.
/// Such a change is a tombstone collection whose file names no process of a quorum of the ended epoch.
pub fn add_nodes_of_earlier_epochs(nodes_by_epoch: &mut BTreeMap<u64, NodeSet>, cluster: &Cluster) {
    for next in cluster.iter_epochs() {
        let epoch = next.get_file().minimum_request_epoch.saturating_sub(1);
        let ended = cluster.select_epoch_number(epoch);
        if epoch == 0 {
            break;
        } else if ended.get_epoch() != epoch {
            // Its file is missing, which `assign_callers` reports.
            nodes_by_epoch.entry(epoch).or_default();
        } else if epoch + 1 == next.get_epoch() {
            // The coordinator gets a rotated node's boot_nonce from the holder of its earlier key.
            let reached: NodeSet = (next.get_file().nodes.iter())
                .filter(|member| member.boot_nonce.is_some())
                .filter_map(|member| find_predecessor(ended, member))
                .collect();
            let is_absent = |node: &NodeIndex| !reached.contains(*node);
            let absent: NodeSet = ended.get_all_nodes().iter().filter(is_absent).collect();
            if absent.len() >= ended.get_quorum() {
                *nodes_by_epoch.entry(epoch).or_default() |= absent;
            }
        }
    }
}

/// Returns the part of `nodes_by_epoch` for each member of `plan`, with that member's tokens.
pub fn assign_callers(
    nodes_by_epoch: &BTreeMap<u64, NodeSet>,
    cluster: &Cluster,
    plan: &ClusterFile,
    signers: &Signers,
    report_progress: fn(String),
) -> Vec<Vec<UnreachableNodes>> {
    let mut assignments = vec![Vec::new(); plan.nodes.len()];
    for (&epoch, nodes) in nodes_by_epoch {
        let ended = cluster.select_epoch_number(epoch);
        let Some(key) = signers
            .find_key(ended)
            .ok()
            .filter(|_| ended.get_epoch() == epoch)
        else {
            report_progress(format!(
                "warning: new node keys will not call the nodes of epoch {epoch} that a forced recovery \
                 has missed: that needs its cluster file, and a --key among its administrator_keys"
            ));
            continue;
        };
        let has_lost_address = |node: &NodeIndex| {
            let info = ended.get_node(*node);
            (plan.nodes.iter()).any(|member| {
                member.api_address == info.api_address && member.identity_key != info.identity_key
            })
        };
        for (index, member) in plan.nodes.iter().enumerate() {
            let nodes: Vec<_> = (nodes.iter())
                .filter(|node| (usize::from(*node) + index) % plan.nodes.len() < CALLER_COUNT)
                .filter(|node| !has_lost_address(node))
                .map(u32::from)
                .collect();
            if !nodes.is_empty() {
                let token = CoordinatorToken::sign(key, ended, &member.identity_key);
                let token = encode_borsh(&token).into();
                assignments[index].push(UnreachableNodes {
                    epoch,
                    nodes,
                    token,
                });
            }
        }
    }
    assignments
}
