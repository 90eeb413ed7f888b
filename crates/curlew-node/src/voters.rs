//! Which nodes can vote, and why the others cannot. All monitoring counts the quorum from this.

use curlew_protocol::{Role, Status};
use curlew_rpc::proto::node_status::VoterState;
use curlew_types::{Cluster, NodeIndex, NodeSet};

use crate::shared::Shared;
use crate::write_health::WriteHealth;

/// The state of every node of a cluster.
pub struct Voters<'a> {
    cluster: &'a Cluster,
    states: Vec<VoterState>,
}

/// Returns the name of `state` in JSON and text output.
pub fn get_voter_state_name(state: VoterState) -> &'static str {
    match state {
        VoterState::Unspecified => "unknown",
        VoterState::Voting => "voting",
        VoterState::Fenced => "fenced",
        VoterState::Sealed => "sealed",
        VoterState::Unreachable => "unreachable",
        VoterState::Lost => "lost",
        VoterState::Stalled => "stalled",
    }
}

fn convert_role(role: Role, is_sealed: bool, is_stalled: bool) -> VoterState {
    match role {
        Role::Lost => VoterState::Lost,
        _ if is_sealed => VoterState::Sealed,
        _ if is_stalled => VoterState::Stalled,
        Role::Fenced => VoterState::Fenced,
        Role::Voting => VoterState::Voting,
    }
}

impl<'a> Voters<'a> {
    pub fn new(cluster: &'a Cluster, get_state: impl Fn(NodeIndex) -> VoterState) -> Self {
        let states = cluster.get_all_nodes().iter().map(get_state).collect();
        Self { cluster, states }
    }

    pub(crate) fn from_status(shared: &'a Shared, status: &Status) -> Self {
        let mut voters = Self::new(&shared.cluster, |_| VoterState::Unreachable);
        for peer in status.peers.iter().chain(&status.indirect_peers) {
            voters.states[usize::from(peer.node)] =
                convert_role(peer.role, peer.is_sealed, peer.is_stalled);
        }
        voters.states[usize::from(shared.node)] =
            convert_role(status.role, status.is_sealed, status.is_stalled);
        voters
    }

    /// Returns the states in the order of the cluster file.
    pub fn get_states(&self) -> &[VoterState] {
        &self.states
    }

    pub fn filter_nodes(&self, state: VoterState) -> NodeSet {
        let nodes = self.cluster.get_all_nodes();
        (nodes.iter())
            .filter(|node| self.states[usize::from(*node)] == state)
            .collect()
    }

    pub fn get_voter_count(&self) -> usize {
        self.filter_nodes(VoterState::Voting).len()
    }

    /// Returns how many voters may fail before the quorum is lost; negative without one.
    pub fn get_quorum_margin(&self) -> i64 {
        self.get_voter_count() as i64 - self.cluster.get_quorum() as i64
    }

    /// Says which nodes must return. Fenced nodes vote by a cold start once they reach a quorum, and
    /// sealed ones in the next epoch. Returns `None` if none is needed, or if all would not suffice.
    fn describe_missing_nodes(&self) -> Option<String> {
        let unreachable = self.filter_nodes(VoterState::Unreachable);
        let intact = self.cluster.get_all_nodes()
            - unreachable
            - self.filter_nodes(VoterState::Lost)
            - self.filter_nodes(VoterState::Stalled);
        let missing_count = self.cluster.get_quorum().saturating_sub(intact.len());
        let (node_count, nodes) = (unreachable.len(), format_nodes(unreachable));
        let subject = match missing_count {
            _ if !(1..=node_count).contains(&missing_count) => return None,
            1 if node_count == 1 => format!("node {nodes} returns with its disk"),
            1 => format!("one of the nodes {nodes} returns with its disk"),
            _ if missing_count == node_count => {
                format!("the nodes {nodes} return with their disks")
            }
            _ => format!("{missing_count} of the nodes {nodes} return with their disks"),
        };
        Some(format!(
            "Writes resume when {subject}. Start stopped nodes or restore cut links, and erase no data \
             directory. If those disks are gone, follow the runbook \"Recover from the loss of a quorum\"."
        ))
    }

    /// Returns one sentence for each reason why nodes cannot vote or `writes` suffer, with its remedy.
    pub fn describe_problems(&self, writes: WriteHealth) -> Vec<String> {
        let cluster = self.cluster;
        let mut problems = match self.get_quorum_margin() {
            0.. => writes.describe_problems(),
            _ => Vec::new(),
        };
        let unreachable = self.filter_nodes(VoterState::Unreachable);
        let regions: Vec<_> = (cluster.get_file().regions.iter().enumerate())
            .filter(|(region, _)| {
                let nodes = cluster.get_region_nodes(*region);
                !nodes.is_empty() && (nodes - unreachable).is_empty()
            })
            .map(|(_, name)| name.escape_debug().to_string())
            .collect();
        if !regions.is_empty() {
            problems.push(format!("Unreachable regions: {}.", regions.join(", ")));
        }
        let spare_count = cluster.get_node_count() - cluster.get_quorum();
        let lost_remedy = if self.filter_nodes(VoterState::Lost).len() > spare_count {
            " The other nodes are fewer than a quorum, so writes cannot resume by themselves. Put \
             their current data directories back, or intact files that a node has renamed to `*.damaged`, or run \
             `curlew admin change-epoch --force` as in the runbook \"Recover from the loss of a quorum\"."
        } else {
            " They vote again once a quorum of other nodes commits."
        };
        let fence_remedy = " If that lasts while they reach a quorum, read their logs.";
        let seal_remedy = " If `curlew admin change-epoch` was interrupted, run it again.";
        let stall_remedy = " They vote again once their disks sync, their clocks are right and they have caught up.";
        #[rustfmt::skip]
        let reasons = [
            (VoterState::Unreachable, "Unreachable nodes", ""),
            (VoterState::Unspecified, "Nodes in an unknown state", ""),
            (VoterState::Fenced, "Nodes that have restarted and do not vote yet", fence_remedy),
            (VoterState::Sealed, "Nodes that have sealed the epoch", seal_remedy),
            (VoterState::Lost, "Nodes with a lost disk", lost_remedy),
            (VoterState::Stalled, "Nodes with a hung disk, a slow clock or an old view", stall_remedy),
        ];
        for (state, subject, remedy) in reasons {
            let nodes = self.filter_nodes(state);
            if !nodes.is_empty() {
                problems.push(format!("{subject}: {}.{remedy}", format_nodes(nodes)));
            }
        }
        problems.extend(self.describe_missing_nodes());
        problems
    }
}

fn format_nodes(nodes: NodeSet) -> String {
    Vec::from_iter(nodes.iter().map(|node| node.to_string())).join(", ")
}
