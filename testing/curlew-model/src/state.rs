//! The global state, and the steps that change it.

use super::acceptor::Acceptor;
use super::config::Config;
use super::lattice::{BootRecord, Header};
use super::restart::{DiskFault, Fence};
use super::seal::SealReply;

/// An honest node, with the signed messages that it has ever sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub memory: Acceptor,
    /// What a restart recovers. It differs from `memory` only if a durability rule is removed.
    pub disk: Acceptor,
    pub fence: Fence,
    /// The disk was replaced by an old copy since the last fence. The node cannot read this.
    pub has_old_disk: bool,
    /// The node cold started from an old disk. The node cannot read this.
    pub is_faulty: bool,
    /// Sorted votes for headers that have no certificate yet.
    pub open_votes: Vec<Header>,
    /// Sorted boot records of all starts.
    pub boot_records: Vec<BootRecord>,
    pub seal_reply: Option<SealReply>,
}

impl Node {
    pub fn sync_disk(&mut self) {
        self.disk = self.memory;
    }
}

/// There is no network state: any signed message can arrive anywhere, at any later time, or never.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The honest nodes; those that can restart come first.
    pub nodes: Vec<Node>,
    /// Sorted headers that have a quorum of votes.
    pub certified: Vec<Header>,
    pub remaining_restart_count: u8,
}

impl State {
    pub fn new(config: &Config) -> State {
        let mut nodes = vec![Node::default(); config.node_count - config.get_byzantine_count()];
        for node in &mut nodes[..config.restarting_node_count] {
            node.fence = Fence::new(config);
        }
        State {
            nodes,
            certified: Vec::new(),
            remaining_restart_count: config.restart_count,
        }
    }

    /// Sorts the nodes that never restart: they are interchangeable.
    pub fn to_representative(&self) -> State {
        let mut state = self.clone();
        let restarting_count = state.nodes.partition_point(|node| node.fence.can_restart);
        state.nodes[restarting_count..].sort_unstable();
        state
    }
}

/// One atomic step of one honest node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Vote(Header),
    Adopt(Header),
    Restart(DiskFault),
    Submit(BootRecord),
    ColdStart,
    AnswerSeal,
    /// A node behind the fence stores the seal, and signs no reply.
    StoreSeal,
}

/// Inserts `value` into a sorted vector that is used as a set.
pub fn insert_sorted<T: Ord>(values: &mut Vec<T>, value: T) {
    if let Err(index) = values.binary_search(&value) {
        values.insert(index, value);
    }
}
