//! Derives from the fault actions which regions could reach a quorum at each time.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use curlew_testnet::{Fault, LinkTable, Testnet};
use curlew_types::{Cluster, NodeSet};

/// The situation of one region's clients.
#[derive(Clone, Copy)]
pub struct Access {
    /// A quorum of honest, running nodes is connected to them.
    pub has_quorum: bool,
    /// No quorum is connected to them, even with the faulty nodes.
    pub is_isolated: bool,
    /// No quorum's votes can arrive either. Differs from `is_isolated` only behind a one-way cut.
    pub lacks_quorum_votes: bool,
    /// Their region has an honest node that has been running since the start.
    pub has_stable_node: bool,
}

/// The result of one action. It overlaps the previous state while the action is being applied.
struct State {
    begun_at: Duration,
    applied_at: Option<Duration>,
    /// By region.
    access: Vec<Access>,
}

/// Times count from the start of the trace.
pub struct Timeline {
    pub trace_start: Option<Instant>,
    links: LinkTable,
    stopped: NodeSet,
    /// Nodes that have been stopped or restarted at some time.
    disturbed: NodeSet,
    killed: NodeSet,
    pub faulty: NodeSet,
    states: Vec<State>,
    /// From each restart that returned a quorum, while fewer than a quorum had passed the restart fence.
    pub fenced_periods: Vec<Range<Duration>>,
}

impl Timeline {
    pub fn new(testnet: &Testnet) -> Self {
        let empty = NodeSet::default();
        let mut timeline = Self {
            trace_start: None,
            links: LinkTable::new(testnet.get_topology()),
            stopped: empty,
            disturbed: empty,
            killed: empty,
            faulty: empty,
            states: Vec::new(),
            fenced_periods: Vec::new(),
        };
        timeline.begin_state(testnet.get_cluster());
        timeline.finish_action();
        timeline
    }

    /// Records the start of `fault`. The caller applies it, then calls `finish_action`.
    pub fn begin_fault(&mut self, fault: &Fault, cluster: &Cluster) -> Result<()> {
        let collect_nodes = |nodes: &[u16]| nodes.iter().copied().collect::<NodeSet>();
        match fault {
            Fault::Kill { nodes } | Fault::Terminate { nodes } => {
                self.killed |= collect_nodes(nodes)
            }
            Fault::Pause { nodes } => self.stopped |= collect_nodes(nodes),
            Fault::Resume { nodes } => self.stopped -= collect_nodes(nodes),
            Fault::Restart { nodes, .. } => {
                self.disturbed |= collect_nodes(nodes);
                self.killed -= collect_nodes(nodes);
                self.stopped -= collect_nodes(nodes);
            }
            Fault::SaveDisk { .. } => {}
            link_fault => self.links.apply_fault(link_fault)?,
        }
        self.stopped |= self.killed;
        self.disturbed |= self.stopped;
        self.begin_state(cluster);
        Ok(())
    }

    /// Like `begin_fault`, for `nodes` that turn faulty.
    pub fn begin_attack(&mut self, nodes: NodeSet, cluster: &Cluster) {
        self.faulty |= nodes;
        self.begin_state(cluster);
    }

    fn begin_state(&mut self, cluster: &Cluster) {
        let regions = 0..cluster.get_region_count();
        let receives_from = |receiver, sender| !self.links.is_cut(sender, receiver);
        let is_linked = |left, right| receives_from(left, right) && receives_from(right, left);
        let find_running_nodes = |region, has_edge: &dyn Fn(usize, usize) -> bool| {
            let mut side = vec![region];
            while let Some(next) = regions.clone().find(|other| {
                !side.contains(other) && side.iter().any(|member| has_edge(*member, *other))
            }) {
                side.push(next);
            }
            side.iter().fold(NodeSet::default(), |nodes, member| {
                nodes | cluster.get_region_nodes(*member)
            }) - self.stopped
        };
        let get_access = |region| {
            let running = find_running_nodes(region, &is_linked);
            let senders = find_running_nodes(region, &receives_from);
            Access {
                has_quorum: (running - self.faulty).len() >= cluster.get_quorum(),
                is_isolated: running.len() < cluster.get_quorum(),
                lacks_quorum_votes: senders.len() < cluster.get_quorum(),
                has_stable_node: !(cluster.get_region_nodes(region) - self.disturbed - self.faulty)
                    .is_empty(),
            }
        };
        self.states.push(State {
            begun_at: self.get_trace_time(),
            applied_at: None,
            access: regions.clone().map(get_access).collect(),
        });
    }

    pub fn finish_action(&mut self) {
        let now = self.get_trace_time();
        if let Some(state) = self.states.last_mut() {
            state.applied_at = Some(now);
        }
    }

    /// Replaces `finish_action` for an action that another program applied between these times.
    pub fn set_action_period(&mut self, begun_at: Duration, applied_at: Duration) {
        if let Some(state) = self.states.last_mut() {
            (state.begun_at, state.applied_at) = (begun_at, Some(applied_at));
        }
    }

    /// Zero before the trace starts.
    pub fn get_trace_time(&self) -> Duration {
        self.trace_start
            .map_or(Duration::ZERO, |start| start.elapsed())
    }

    /// Whether the last action gave some region a quorum, and none had one before.
    pub fn has_quorum_returned(&self) -> bool {
        let has_quorum = |state: &State| state.access.iter().any(|access| access.has_quorum);
        matches!(&self.states[..], [.., before, after] if !has_quorum(before) && has_quorum(after))
    }

    pub fn get_stopped_nodes(&self) -> NodeSet {
        self.stopped
    }

    /// Returns what held for `region` during the whole time from `start` to `end`.
    pub fn get_access_between(&self, region: usize, start: Duration, end: Duration) -> Access {
        let first_index = self
            .states
            .iter()
            .rposition(|state| state.applied_at.is_some_and(|time| time <= start))
            .unwrap_or(0);
        let has_held = |get_flag: fn(&Access) -> bool| {
            self.states[first_index..]
                .iter()
                .take_while(|state| state.begun_at <= end)
                .all(|state| get_flag(&state.access[region]))
        };
        Access {
            has_quorum: has_held(|access| access.has_quorum),
            is_isolated: has_held(|access| access.is_isolated),
            lacks_quorum_votes: has_held(|access| access.lacks_quorum_votes),
            has_stable_node: has_held(|access| access.has_stable_node),
        }
    }
}
