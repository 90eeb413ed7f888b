//! Which nodes can vote, and why the others cannot. All monitoring counts the quorum from this.

use curlew_protocol::Status;
use curlew_rpc::proto::NodeStatus;
use curlew_rpc::proto::node_status::{NonVotingReason, State, VoterState};
use curlew_types::{Cluster, NodeIndex, NodeSet};

use crate::shared::Shared;
use crate::write_health::{MAX_WRITE_LATENCY, WriteHealth};

/// Whether each node of a cluster can vote.
pub struct Voters<'a> {
    cluster: &'a Cluster,
    reasons: Vec<NonVotingReason>,
}

/// Returns the name of `reason` in JSON and text output, or `None` for a node that votes.
pub fn get_reason_name(reason: NonVotingReason) -> Option<String> {
    let name = reason
        .as_str_name()
        .trim_start_matches("NON_VOTING_REASON_");
    (reason != NonVotingReason::None).then(|| name.to_lowercase())
}

/// Returns the name of the state that follows from `reason` in JSON and text output.
pub fn get_voter_state_name(reason: NonVotingReason) -> &'static str {
    match get_voter_state(reason) {
        VoterState::Unspecified => "unknown",
        VoterState::Voting => "voting",
        VoterState::Fenced => "fenced",
        VoterState::Sealed => "sealed",
        VoterState::Unreachable => "unreachable",
        VoterState::Lost => "lost",
        VoterState::Stalled => "stalled",
    }
}

pub(crate) fn get_voter_state(reason: NonVotingReason) -> VoterState {
    use NonVotingReason::*;
    match reason {
        None => VoterState::Voting,
        Unreachable => VoterState::Unreachable,
        LostDisk => VoterState::Lost,
        Sealed => VoterState::Sealed,
        Fenced => VoterState::Fenced,
        Stopping | Unresponsive | SlowDisk | CatchingUp | SlowClock => VoterState::Stalled,
        Unknown => VoterState::Unspecified,
    }
}

/// Returns the state that a node with `reason` reports for itself.
pub(crate) fn get_own_state(reason: NonVotingReason, has_transfer: bool) -> State {
    match reason {
        NonVotingReason::LostDisk => State::Lost,
        NonVotingReason::Sealed => State::Sealed,
        NonVotingReason::CatchingUp => State::CatchingUp,
        NonVotingReason::None | NonVotingReason::Fenced if has_transfer => State::CatchingUp,
        NonVotingReason::None => State::Voting,
        NonVotingReason::Fenced => State::Fenced,
        _ => State::Stalled,
    }
}

/// Returns the name of a node's own `state` in JSON and text output.
pub fn get_own_state_name(state: State) -> String {
    match state {
        State::Unspecified => "unknown".into(),
        state => state
            .as_str_name()
            .trim_start_matches("STATE_")
            .to_lowercase(),
    }
}

/// Returns the reason of `node` that `status` claims.
pub fn read_claimed_reason(status: &NodeStatus, node: impl Into<u32>) -> NonVotingReason {
    let index = node.into() as usize;
    match status.non_voting_reasons.get(index) {
        Some(value) => NonVotingReason::try_from(*value).unwrap_or(NonVotingReason::Unknown),
        // Without this, a working cluster of release 0.4.0 would seem to have lost its quorum.
        None if status.voter_states.get(index) == Some(&VoterState::Voting.into()) => {
            NonVotingReason::None
        }
        None => NonVotingReason::Unknown,
    }
}

fn convert_reason(reason: Option<curlew_protocol::NonVotingReason>) -> NonVotingReason {
    use curlew_protocol::NonVotingReason::*;
    reason.map_or(NonVotingReason::None, |reason| match reason {
        LostDisk => NonVotingReason::LostDisk,
        Sealed => NonVotingReason::Sealed,
        Stopping => NonVotingReason::Stopping,
        Unresponsive => NonVotingReason::Unresponsive,
        SlowDisk => NonVotingReason::SlowDisk,
        CatchingUp => NonVotingReason::CatchingUp,
        SlowClock => NonVotingReason::SlowClock,
        Fenced => NonVotingReason::Fenced,
    })
}

/// Returns why the node of `shared` cannot vote. `status` is its last one.
pub(crate) fn find_own_reason(shared: &Shared, status: &Status) -> NonVotingReason {
    let is_outdated = shared.get_status().taken_at.elapsed() > MAX_WRITE_LATENCY;
    let unresponsive = is_outdated.then_some(curlew_protocol::NonVotingReason::Unresponsive);
    convert_reason(
        status
            .non_voting_reason
            .into_iter()
            .chain(unresponsive)
            .min(),
    )
}

impl<'a> Voters<'a> {
    pub fn new(cluster: &'a Cluster, get_reason: impl Fn(NodeIndex) -> NonVotingReason) -> Self {
        let reasons = cluster.get_all_nodes().iter().map(get_reason).collect();
        Self { cluster, reasons }
    }

    pub(crate) fn from_status(shared: &'a Shared, status: &Status) -> Self {
        let mut voters = Self::new(&shared.cluster, |_| NonVotingReason::Unreachable);
        for peer in status.peers.iter().chain(&status.indirect_peers) {
            voters.reasons[usize::from(peer.node)] = convert_reason(peer.non_voting_reason);
        }
        voters.reasons[usize::from(shared.node)] = find_own_reason(shared, status);
        voters
    }

    /// Returns the reasons in the order of the cluster file.
    pub fn get_reasons(&self) -> &[NonVotingReason] {
        &self.reasons
    }

    pub fn filter_nodes(&self, reason: NonVotingReason) -> NodeSet {
        let nodes = self.cluster.get_all_nodes();
        (nodes.iter())
            .filter(|node| self.reasons[usize::from(*node)] == reason)
            .collect()
    }

    pub fn get_voter_count(&self) -> usize {
        self.filter_nodes(NonVotingReason::None).len()
    }

    /// Returns how many voters may fail before the quorum is lost; negative without one.
    pub fn get_quorum_margin(&self) -> i64 {
        self.get_voter_count() as i64 - self.cluster.get_quorum() as i64
    }

    /// Says which nodes must return. Fenced nodes vote by a cold start once they reach a quorum, and
    /// sealed ones in the next epoch. Returns `None` if none is needed, or if all would not suffice.
    fn describe_missing_nodes(&self) -> Option<String> {
        let unreachable = self.filter_nodes(NonVotingReason::Unreachable);
        let intact = self.filter_nodes(NonVotingReason::None)
            | self.filter_nodes(NonVotingReason::Fenced)
            | self.filter_nodes(NonVotingReason::Sealed);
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
        let unreachable = self.filter_nodes(NonVotingReason::Unreachable);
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
        let lost_remedy = if self.filter_nodes(NonVotingReason::LostDisk).len() > spare_count {
            " The other nodes are fewer than a quorum, so writes cannot resume by themselves. Put \
             their current data directories back, or intact files that a node has renamed to `*.damaged`, or run \
             `curlew admin change-epoch --force` as in the runbook \"Recover from the loss of a quorum\"."
        } else {
            " They vote again once a quorum of other nodes commits."
        };
        let fence_remedy = " If that lasts while they reach a quorum, read their logs.";
        let seal_remedy = " If `curlew admin change-epoch` was interrupted, run it again.";
        #[rustfmt::skip]
        let reasons = [
            (NonVotingReason::Unreachable, "Unreachable nodes", ""),
            (NonVotingReason::Unknown, "Nodes in an unknown state", ""),
            (NonVotingReason::Fenced, "Nodes that have restarted and do not vote yet", fence_remedy),
            (NonVotingReason::Sealed, "Nodes that have sealed the epoch", seal_remedy),
            (NonVotingReason::LostDisk, "Nodes with a lost disk", lost_remedy),
            (NonVotingReason::Stopping, "Nodes that are stopping", ""),
            (NonVotingReason::Unresponsive, "Nodes whose protocol thread does not run", " Check their processor and memory use."),
            (NonVotingReason::SlowDisk, "Nodes whose disk syncs too slowly", " Repair or replace the disks of their data directories."),
            (NonVotingReason::CatchingUp, "Nodes that are catching up", " They vote again once they hold a recent view."),
            (NonVotingReason::SlowClock, "Nodes whose clock is behind", " Repair their time synchronization."),
        ];
        for (reason, subject, remedy) in reasons {
            let nodes = self.filter_nodes(reason);
            if !nodes.is_empty() {
                problems.push(format!("{subject}: {}.{remedy}", format_nodes(nodes)));
            }
        }
        problems.extend(self.describe_missing_nodes());
        problems
    }
}

/// Returns the problem that `owners` have forked their lanes, unless there are none.
pub fn describe_closed_lanes(owners: NodeSet) -> Option<String> {
    (!owners.is_empty()).then(|| {
        format!(
            "Nodes that signed two batches for one position of their lane: {}. Their keys are \
             compromised or run twice, so replace them. Until then they commit no large request.",
            format_nodes(owners)
        )
    })
}

fn format_nodes(nodes: NodeSet) -> String {
    Vec::from_iter(nodes.iter().map(|node| node.to_string())).join(", ")
}
