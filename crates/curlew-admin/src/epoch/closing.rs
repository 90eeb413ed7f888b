//! The coordinator's decisions from the seal to the unsigned cluster file (`docs/protocol.md`
//! section 10, steps 1 to 3). No I/O, so the simulator runs the same code.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use curlew_rpc::proto::{CertifiedDelta, StoreStartingTableRequest};
use curlew_table::{PreparedCollection, Table};
use curlew_types::{
    BootNonce, Cluster, ClusterFile, Decided, Hash, Height, NodeIndex, NodeSet, SealReplies,
    SealReply, StartingTable, WireRequest, compute_quorum, encode_borsh,
};

/// What the coordinator knows of a member of the next epoch.
#[derive(Clone, Copy)]
pub struct Member {
    /// The node of the ending epoch whose process becomes this member. `None` for a standby.
    pub predecessor: Option<NodeIndex>,
    /// Of the latest process that has answered.
    pub boot_nonce: Option<BootNonce>,
    /// Whether its table dominates [`Preparation::base_table`], so that it needs only the difference.
    pub holds_base_table: bool,
}

/// The result of the steps before the seal.
pub struct Preparation {
    pub cluster: Arc<Cluster>,
    pub plan: ClusterFile,
    /// By index in `plan`.
    pub members: Vec<Member>,
    pub base_table: Table,
    /// Of a lagging collection, so that it adds little to the commit gap.
    pub collection: Option<PreparedCollection>,
}

struct Start {
    table: StartingTable,
    /// After the plan's collection.
    root: Hash,
    /// For the members without and with the base table.
    requests: [OnceLock<StoreStartingTableRequest>; 2],
}

pub struct Closing {
    preparation: Preparation,
    replies: SealReplies,
    /// The `decided_height` of each member that has replied without pending requests.
    drained_heights: BTreeMap<NodeIndex, Height>,
    start: Option<Start>,
    replied_nodes: NodeSet,
    stored_members: NodeSet,
}

pub(super) fn build_delta(decided: &Decided, base_table: &Table) -> CertifiedDelta {
    CertifiedDelta {
        certificate: decided.encode_certificate().into(),
        delta: decided.get_table().diff(base_table).encode().into(),
    }
}

impl Closing {
    pub fn new(preparation: Preparation) -> Self {
        Self {
            preparation,
            replies: SealReplies::default(),
            drained_heights: BTreeMap::new(),
            start: None,
            replied_nodes: NodeSet::default(),
            stored_members: NodeSet::default(),
        }
    }

    /// Counts the verified `reply` of a node that has passed its fence. `view` reaches the heights of
    /// all replies so far. Returns the nodes whose replies are outdated, and must be requested again.
    pub fn handle_reply(
        &mut self,
        node: NodeIndex,
        reply: SealReply,
        boot_nonce: Option<BootNonce>,
        view: Decided,
    ) -> NodeSet {
        let Preparation {
            cluster, members, ..
        } = &self.preparation;
        // With the plan, that process has stored its decided table as a possible starting table.
        let has_accepted_plan = |member: &Member| {
            member.predecessor == Some(node)
                && boot_nonce.is_some()
                && member.boot_nonce == boot_nonce
        };
        if reply.pending.is_empty() && members.iter().any(has_accepted_plan) {
            self.drained_heights.insert(node, reply.decided_height);
        }
        self.replied_nodes.insert(node);
        let mut outdated = NodeSet::default();
        if self.start.is_none() {
            self.replies.insert(node, reply);
            let discard = |node| {
                self.drained_heights.remove(&node);
                outdated.insert(node);
            };
            let table =
                (self.replies).build_starting_table(cluster, cluster.get_quorum(), view, discard);
            self.start = table.map(|table| self.build_start(table));
        }
        outdated
    }

    pub fn get_reply_count(&self) -> usize {
        self.replies.get_count()
    }

    /// Starts from `view` and `requests`, without a quorum of replies. That can lose saved updates.
    pub fn force_start<'a>(
        &mut self,
        view: Decided,
        requests: impl Iterator<Item = &'a WireRequest>,
    ) {
        self.start = Some(self.build_start(StartingTable::new(view, requests)));
    }

    fn build_start(&mut self, table: StartingTable) -> Start {
        let root = match &mut self.preparation.collection {
            Some(collection) => collection.collect_from(&table.table).get_root(),
            None => self.preparation.plan.compute_starting_root(&table.table),
        };
        Start {
            table,
            root,
            requests: Default::default(),
        }
    }

    /// `None` until a quorum has replied.
    pub fn get_starting_table(&self) -> Option<&StartingTable> {
        Some(&self.start.as_ref()?.table)
    }

    /// Returns the members that hold the starting table durably: they have stored it, or it is the
    /// decided table of their seal reply.
    pub fn get_holders(&self) -> NodeSet {
        let height = (self.get_starting_table())
            .filter(|table| table.pending.is_empty())
            .map(|table| table.view.get_height());
        let has_decided = |member: &Member| {
            (member
                .predecessor
                .and_then(|node| self.drained_heights.get(&node)))
            .is_some_and(|decided_height| Some(*decided_height) == height)
        };
        let members = (0..).zip(&self.preparation.members);
        self.stored_members
            | NodeSet::from_iter(
                members.filter_map(|(index, member)| has_decided(member).then_some(index)),
            )
    }

    /// Returns whether `member` is a node of the ending epoch that has not replied.
    pub fn is_reply_missing(&self, member: NodeIndex) -> bool {
        (self.preparation.members[usize::from(member)].predecessor)
            .is_some_and(|node| !self.replied_nodes.contains(node))
    }

    /// Returns the call that gives `member` the starting table, unless it holds that or none exists yet.
    pub fn build_store_request(&self, member: NodeIndex) -> Option<StoreStartingTableRequest> {
        let start = (self.start.as_ref()).filter(|_| !self.get_holders().contains(member))?;
        let Preparation {
            plan,
            members,
            base_table,
            ..
        } = &self.preparation;
        let holds_base_table = members[usize::from(member)].holds_base_table;
        let build_request = || StoreStartingTableRequest {
            raised_minimum_request_epoch: plan.get_raised_minimum_request_epoch(),
            removed_origin_ids: (plan.build_collection().removed_origin_ids.into_iter())
                .map(u32::from)
                .collect(),
            decided: Some(match holds_base_table {
                true => build_delta(&start.table.view, base_table),
                false => build_delta(&start.table.view, &Table::default()),
            }),
            pending: encode_borsh(&start.table.pending).into(),
            starting_root: encode_borsh(&start.root).into(),
        };
        let request = &start.requests[usize::from(holds_base_table)];
        Some(request.get_or_init(build_request).clone())
    }

    /// The process with `boot_nonce` has answered the call of [`Self::build_store_request`].
    pub fn handle_stored(&mut self, member: NodeIndex, boot_nonce: BootNonce) {
        self.stored_members.insert(member);
        self.preparation.members[usize::from(member)].boot_nonce = Some(boot_nonce);
    }

    /// Returns the unsigned cluster file, once a quorum of its members holds the starting table.
    pub fn build_file(&self) -> Option<ClusterFile> {
        let Preparation {
            cluster,
            plan,
            members,
            ..
        } = &self.preparation;
        let start = (self.start.as_ref())
            .filter(|_| self.get_holders().len() >= compute_quorum(members.len()))?;
        let mut file = ClusterFile {
            starting_root: start.root,
            starting_lease_clock_ms: cluster.read_lease_clock_ms(&start.table.table),
            ..plan.to_plan()
        };
        // Every new member is named, so none needs a fence, which would take a quorum of the others.
        for (node, member) in file.nodes.iter_mut().zip(members) {
            node.boot_nonce = member.boot_nonce;
        }
        Some(file)
    }
}
