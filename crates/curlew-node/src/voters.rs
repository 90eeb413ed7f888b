//! Which nodes can vote, and why the others cannot. All monitoring counts the quorum from this.

use curlew_protocol::{Role, Status};
use curlew_rpc::proto::node_status::VoterState;
use curlew_types::{Cluster, NodeIndex, NodeSet};

use crate::shared::Shared;

/// A cluster that commits certifies several views per second, even when it is idle.
pub(crate) const MAX_WRITABLE_VIEW_AGE_MS: u64 = 3000;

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
    }
}

fn convert_role(role: Role, is_sealed: bool) -> VoterState {
    match role {
        Role::Lost => VoterState::Lost,
        _ if is_sealed => VoterState::Sealed,
        Role::Fenced => VoterState::Fenced,
        Role::Voting => VoterState::Voting,
    }
}

impl<'a> Voters<'a> {
    pub fn new(cluster: &'a Cluster, get_state: impl Fn(NodeIndex) -> VoterState) -> Self {
        let states = cluster.get_all_nodes().iter().map(get_state).collect();
        Self { cluster, states }
    }

    /// Heartbeats take only direct links. So a node behind a cut link counts only while fresh
    /// certificates prove that the cluster has a quorum.
    pub(crate) fn from_status(shared: &'a Shared, status: &Status) -> Self {
        let is_committing = status.view.as_ref().is_some_and(|view| {
            shared.get_view_age(view).as_millis() <= MAX_WRITABLE_VIEW_AGE_MS.into()
        });
        Self::new(&shared.cluster, |node| {
            match status.peers.iter().find(|peer| peer.node == node) {
                _ if node == shared.node => convert_role(status.role, status.is_sealed),
                Some(peer) => convert_role(peer.role, peer.is_sealed),
                None if !status.reachable.contains(node) => VoterState::Unreachable,
                None if is_committing => VoterState::Voting,
                None => VoterState::Unspecified,
            }
        })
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

    /// Returns one sentence for each reason why nodes cannot vote, with its remedy.
    pub fn describe_problems(&self) -> Vec<String> {
        let (cluster, mut problems) = (self.cluster, Vec::new());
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
            " The other nodes are fewer than a quorum, so writes cannot resume by themselves. Run \
             `curlew admin change-epoch --force` as in the runbook \"Recover from the loss of a quorum\"."
        } else {
            " They vote again once a quorum of other nodes commits."
        };
        let seal_remedy = " If `curlew admin change-epoch` was interrupted, run it again.";
        #[rustfmt::skip]
        let reasons = [
            (VoterState::Unreachable, "Unreachable nodes", ""),
            (VoterState::Unspecified, "Nodes behind a cut link, in an unknown state", ""),
            (VoterState::Fenced, "Nodes before their restart fence", ""),
            (VoterState::Sealed, "Nodes that have sealed the epoch", seal_remedy),
            (VoterState::Lost, "Nodes with a lost disk", lost_remedy),
        ];
        for (state, subject, remedy) in reasons {
            let nodes =
                Vec::from_iter(self.filter_nodes(state).iter().map(|node| node.to_string()));
            if !nodes.is_empty() {
                problems.push(format!("{subject}: {}.{remedy}", nodes.join(", ")));
            }
        }
        problems
    }
}
