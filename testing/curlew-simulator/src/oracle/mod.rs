//! Checks every action of every honest node against the promises and the safety rules.
//!
//! The oracle sees only what crosses a node's boundary: log records, messages, views and replies.

mod ledger;
mod model;
mod reports;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use curlew_protocol::message::{BatchBody, Message};
use curlew_protocol::{Action, DurableState, LogRecord, MAX_MESSAGE_BYTES, Now, Role};
use curlew_table::{BootRecord, NodeKey, Table};
use curlew_types::{
    Adoption, Author, Cluster, Header, Height, NodeIndex, NodeSet, OperatorId, PartialCertificate,
    RequestId, View, WireRequest,
};

use ledger::Ledger;
pub(super) use ledger::derive_thresholds;
use model::ModelTable;
use reports::Reports;

/// A cold start needs this long without a new certificate (`docs/protocol.md` section 7).
const COLD_START_TIMEOUT: Duration = Duration::from_secs(2);
/// The same in an epoch that has no certificate yet.
const NEW_EPOCH_TIMEOUT: Duration = Duration::from_millis(700);

/// How a node came to vote after its start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Admission {
    Fence,
    ColdStart,
}

/// The acceptor that the log records of a node's current run describe.
#[derive(Default)]
struct RunState {
    accepted: ModelTable,
    signed_height: Height,
    is_lost: bool,
    record_count: u64,
    synced_count: u64,
    /// For each logged vote, its record number and the accepted table.
    votes: BTreeMap<Height, (u64, ModelTable)>,
    /// The record number of each adoption.
    adoptions: BTreeMap<Height, u64>,
    published: Option<(Height, ModelTable)>,
    /// Boot records that were first sent in this run, and that no adopted view has held yet.
    undecided_boot_records: BTreeSet<BootRecord>,
    fence_pass_count: usize,
    reports: Reports,
    /// The node has left the fence, and that has passed [`Oracle::check_admission`].
    is_admitted: bool,
    /// The cluster file names this process, which exempts it from the fence.
    is_named: bool,
}

impl RunState {
    fn get_decided_height(&self) -> Height {
        self.adoptions
            .keys()
            .next_back()
            .copied()
            .unwrap_or_default()
    }
}

/// What a node's disk must reflect after any restart. Reset by a disk fault.
#[derive(Default)]
struct DiskState {
    may_be_lost: bool,
    last_vote: Option<(Height, ModelTable)>,
    served_height: Height,
    published_height: Height,
}

struct NodeState {
    key: NodeKey,
    run: RunState,
    disk: DiskState,
    boot_records: BTreeSet<BootRecord>,
    /// The time of the first vote for the node's decided view.
    view_voted_at: Duration,
    /// When the node last replaced a view that was `COLD_START_TIMEOUT` old.
    stall_ended_at: Duration,
}

impl NodeState {
    fn record_view(&mut self, voted_at: Duration, now: Duration) {
        if now >= std::mem::replace(&mut self.view_voted_at, voted_at) + COLD_START_TIMEOUT {
            self.stall_ended_at = now;
        }
    }

    fn has_stalled_since(&self, time: Duration, now: Duration) -> bool {
        self.stall_ended_at >= time || now >= self.view_voted_at + COLD_START_TIMEOUT
    }
}

pub(super) struct Oracle {
    /// Faulty nodes may sign any request in this operator's name.
    colluding_operator: OperatorId,
    ledger: Ledger,
    /// By epoch.
    earlier_ledgers: BTreeMap<u64, Ledger>,
    nodes: Vec<NodeState>,
    authorized_requests: HashMap<RequestId, ModelTable>,
    starting_height: Height,
    starting_table: ModelTable,
    /// Otherwise only bans are checked.
    checks_tables: bool,
}

impl Oracle {
    pub fn new(cluster: &Cluster, colluding_operator: OperatorId, checks_tables: bool) -> Self {
        let nodes = cluster.get_all_nodes().iter().map(|node| NodeState {
            key: cluster.get_node(node).identity_key,
            run: RunState::default(),
            disk: DiskState::default(),
            boot_records: BTreeSet::new(),
            view_voted_at: Duration::ZERO,
            stall_ended_at: Duration::ZERO,
        });
        Self {
            colluding_operator,
            ledger: Ledger::new(cluster.get_node_count()),
            earlier_ledgers: BTreeMap::new(),
            nodes: nodes.collect(),
            authorized_requests: HashMap::new(),
            starting_height: cluster.get_starting_height(),
            starting_table: ModelTable::default(),
            checks_tables,
        }
    }

    /// Checks the epoch of `cluster` from now on. All processes are stopped.
    pub fn begin_epoch(&mut self, cluster: &Cluster, starting_table: &Table) {
        let Ledger {
            faulty_nodes, now, ..
        } = self.ledger;
        let ledger = std::mem::replace(&mut self.ledger, Ledger::new(cluster.get_node_count()));
        self.earlier_ledgers
            .insert(self.starting_height.epoch, ledger);
        (self.ledger.faulty_nodes, self.ledger.now) = (faulty_nodes, now);
        self.starting_height = cluster.get_starting_height();
        self.starting_table = ModelTable::default();
        self.starting_table.join_records(starting_table.iter());
        if cluster.get_file().minimum_request_epoch == cluster.get_epoch() {
            self.authorized_requests.clear();
        }
        for NodeState { disk, .. } in &mut self.nodes {
            *disk = DiskState {
                may_be_lost: disk.may_be_lost,
                published_height: disk.published_height,
                ..DiskState::default()
            };
        }
    }

    pub fn set_time(&mut self, now: Duration) {
        self.ledger.now = now;
    }

    pub fn get_faulty_nodes(&self) -> NodeSet {
        self.ledger.faulty_nodes
    }

    pub fn can_add_faulty_node(&self) -> bool {
        self.ledger.faulty_nodes.len() < self.ledger.max_faulty_count
    }

    pub fn mark_faulty(&mut self, node: NodeIndex) -> Result<()> {
        self.ledger.mark_faulty(node)
    }

    pub fn get_certifiable_table(&self) -> Result<&ModelTable> {
        self.ledger.get_certifiable_table()
    }

    pub fn get_certifiable_height(&self) -> Option<Height> {
        self.ledger.get_certifiable_height()
    }

    pub fn get_highest_sent_vote(&self, node: NodeIndex) -> Option<Height> {
        self.nodes[usize::from(node)]
            .disk
            .last_vote
            .as_ref()
            .map(|(height, _)| *height)
    }

    pub fn authorize_request(&mut self, request: &WireRequest) {
        if !self.checks_tables {
            return;
        }
        self.authorized_requests
            .entry(request.get_id())
            .or_default()
            .join_records(request.iter_records());
    }

    pub fn note_sync(&mut self, node: NodeIndex, record_count: u64) {
        self.nodes[usize::from(node)].run.synced_count = record_count;
    }

    pub fn note_disk_change(&mut self, node: NodeIndex) {
        self.nodes[usize::from(node)].disk = DiskState {
            may_be_lost: true,
            ..DiskState::default()
        };
    }

    /// Checks that the recovered `state` covers everything that the node has sent or served from this disk.
    pub fn check_start(
        &mut self,
        node: NodeIndex,
        state: &DurableState,
        is_named: bool,
    ) -> Result<()> {
        if self.ledger.faulty_nodes.contains(node) || !self.checks_tables {
            return Ok(());
        }
        let voted_at = (state.decided.get_view()).map_or(Duration::ZERO, |view| {
            self.ledger
                .get_first_vote_time(view.get_certificate().get_header())
        });
        self.nodes[usize::from(node)].record_view(voted_at, self.ledger.now);
        let NodeState { run, disk, .. } = &mut self.nodes[usize::from(node)];
        let (height, signed_height) = (state.decided.get_height(), state.signed_height);
        let mut accepted = match state.decided.get_view() {
            Some(view) => self
                .ledger
                .get_decided_table(view.get_certificate().get_header())?
                .clone(),
            None => self.starting_table.clone(),
        };
        accepted.join_records(
            state
                .pending
                .iter()
                .flat_map(|request| request.iter_records()),
        );
        ensure!(
            disk.may_be_lost || !state.is_lost,
            "recovery: an undamaged disk is reported as lost"
        );
        ensure!(
            height >= disk.served_height,
            "recovery: the decided height is {height}, but height {} was served",
            disk.served_height
        );
        if let Some((vote_height, table)) = &disk.last_vote {
            ensure!(
                signed_height >= *vote_height
                    && (height >= *vote_height || accepted.dominates(table)),
                "recovery: the state with signed_height {signed_height} does not cover the vote sent at height {vote_height}"
            );
        }
        *run = RunState {
            accepted,
            signed_height,
            is_lost: state.is_lost,
            is_named,
            adoptions: [(height, 0)].into(),
            ..RunState::default()
        };
        Ok(())
    }

    /// Records a message that `node` receives at the fence.
    pub fn record_report(&mut self, node: NodeIndex, sender: NodeIndex, bytes: &[u8]) {
        let Ledger { quorum, now, .. } = self.ledger;
        let max_restarting_count = self.nodes.len() - quorum;
        let reports = &mut self.nodes[usize::from(node)].run.reports;
        match Message::decode(bytes) {
            Ok(Message::Envelope(envelope)) if envelope.destinations.contains(node) => {
                self.record_report(node, envelope.origin, &envelope.payload)
            }
            Ok(Message::Heartbeat(heartbeat)) => {
                reports.record_role(sender, heartbeat.role, max_restarting_count, now);
                if let Some(probe) = heartbeat.link.echo {
                    reports.record_answer(sender, probe, heartbeat.certificate);
                }
            }
            Ok(Message::Echo { probe, certificate }) => {
                reports.record_answer(sender, probe, certificate)
            }
            _ => {}
        }
    }

    pub fn record_admission(&mut self, node: NodeIndex) {
        self.nodes[usize::from(node)].run.is_admitted = true;
    }

    /// Checks that `node` may vote now.
    pub fn check_admission(&self, node: NodeIndex, now: Now) -> Result<Admission> {
        let NodeState {
            ref run,
            view_voted_at,
            ..
        } = self.nodes[usize::from(node)];
        let RunState {
            fence_pass_count,
            is_lost,
            is_named,
            ..
        } = *run;
        if fence_pass_count >= 2 || is_named || !self.checks_tables {
            return Ok(Admission::Fence);
        }
        ensure!(
            !is_lost,
            "fence: a node with a lost disk votes with fence_pass_count {fence_pass_count}"
        );
        let Ledger {
            faulty_nodes,
            quorum,
            now: time,
            ..
        } = self.ledger;
        let started_at = time - now.monotonic;
        let is_outage_proven = run.reports.has_lacked_quorum_since(view_voted_at)
            && (0..self.nodes.len() as NodeIndex).all(|peer| {
                // A faulty peer's certificate may be forged.
                let max_height = (!faulty_nodes.contains(peer)).then(|| run.get_decided_height());
                peer == node || run.reports.has_answer(peer, view_voted_at, max_height)
            });
        if is_outage_proven {
            return Ok(Admission::ColdStart);
        }
        let height = run.get_decided_height();
        let has_no_certificate = |peer: &NodeIndex| {
            let max_height = (!faulty_nodes.contains(*peer)).then_some(height);
            let earliest_at = started_at + NEW_EPOCH_TIMEOUT;
            *peer == node || run.reports.has_answer(*peer, earliest_at, max_height)
        };
        let reporters = (0..self.nodes.len() as NodeIndex).filter(has_no_certificate);
        if (height.epoch > 1 && height.term == 0)
            && run.reports.voting_peers.len() > self.ledger.max_faulty_count
            && reporters.count() >= quorum
        {
            return Ok(Admission::ColdStart);
        }
        ensure!(
            now.monotonic >= COLD_START_TIMEOUT,
            "fence: the node votes {:?} after its start, with fence_pass_count {fence_pass_count}, and without proof of an outage",
            now.monotonic
        );
        let earliest_at = started_at + COLD_START_TIMEOUT;
        let stalled_count = ((0..).zip(&self.nodes))
            .filter(|(peer, state)| {
                *peer == node
                    || faulty_nodes.contains(*peer)
                    || state.has_stalled_since(earliest_at, time)
            })
            .count();
        ensure!(
            stalled_count >= quorum,
            "fence: a cold start while only {stalled_count} nodes have lacked a new view, expected {quorum}"
        );
        Ok(Admission::ColdStart)
    }

    pub fn check_action(&mut self, node: NodeIndex, action: &Action, now: Now) -> Result<()> {
        match action {
            Action::Disconnect { peer, reason, .. } => ensure!(
                self.ledger.faulty_nodes.contains(*peer),
                "blame: honest node {peer} is banned: {reason}"
            ),
            _ if !self.checks_tables => {}
            Action::Persist(record) => self.check_record(node, record, now)?,
            Action::Send { bytes, .. } => self.check_message(node, bytes)?,
            Action::Publish(adoption) => self.check_publication(node, adoption)?,
            Action::Unpublish => self.nodes[usize::from(node)].run.published = None,
            Action::Reply {
                request_ids,
                result: Ok(view),
            } => {
                let table = self.check_served_view(node, view)?;
                for request_id in request_ids {
                    let is_covered = self
                        .authorized_requests
                        .get(request_id)
                        .is_some_and(|request| table.dominates(request));
                    ensure!(
                        is_covered,
                        "durability: the receipt at height {} does not dominate request_id {request_id}",
                        view.get_height()
                    );
                }
                self.ledger.receipt_height = self.ledger.receipt_height.max(view.get_height());
            }
            _ => {}
        }
        Ok(())
    }

    fn check_record(&mut self, node: NodeIndex, record: &LogRecord, now: Now) -> Result<()> {
        let index = usize::from(node);
        self.nodes[index].run.record_count += 1;
        match record {
            LogRecord::Vote { height, requests } => {
                if !self.nodes[index].run.is_admitted {
                    self.check_admission(node, now)?;
                }
                requests
                    .iter()
                    .try_for_each(|request| self.check_authorization(request))?;
                let run = &mut self.nodes[index].run;
                let minimum_height = run.signed_height.max(run.get_decided_height());
                ensure!(
                    *height > minimum_height,
                    "vote order: height is {height}, expected above {minimum_height}"
                );
                ensure!(
                    minimum_height >= self.starting_height,
                    "epoch: the vote at height {height} precedes the starting table"
                );
                run.signed_height = *height;
                run.accepted
                    .join_records(requests.iter().flat_map(WireRequest::iter_records));
                run.votes
                    .insert(*height, (run.record_count, run.accepted.clone()));
            }
            LogRecord::Adoption { certificate, .. } => {
                self.check_signature(node, certificate)?;
                let table = self.ledger.get_decided_table(&certificate.header)?;
                let voted_at = self.ledger.get_first_vote_time(&certificate.header);
                self.nodes[index].record_view(voted_at, self.ledger.now);
                let NodeState { run, key, .. } = &mut self.nodes[index];
                run.adoptions
                    .insert(certificate.header.height, run.record_count);
                if certificate.header.height >= run.signed_height {
                    run.accepted = table.clone();
                } else if !run.accepted.dominates(table) {
                    run.accepted.join_records(table.iter_records());
                }
                if table
                    .get_boot_record(key)
                    .is_some_and(|record| run.undecided_boot_records.remove(&record))
                {
                    run.fence_pass_count += 1;
                }
            }
            LogRecord::Lost(is_lost) => {
                ensure!(
                    self.nodes[index].disk.may_be_lost,
                    "blame: an undamaged disk is reported as old"
                );
                let run = &mut self.nodes[index].run;
                run.is_lost = *is_lost;
                ensure!(
                    !run.is_lost || run.published.is_none(),
                    "fence: a node keeps serving its view after it finds its disk old"
                );
            }
            LogRecord::StartingTable(_) => {
                let run = &mut self.nodes[index].run;
                run.adoptions.insert(self.starting_height, run.record_count);
            }
            LogRecord::Evidence(evidence) => {
                ensure!(
                    self.ledger.faulty_nodes.contains(evidence.get_node()),
                    "blame: evidence against an honest node: {evidence:?}"
                );
            }
            _ => {}
        }
        Ok(())
    }

    fn check_authorization(&self, request: &WireRequest) -> Result<()> {
        let is_authorized = match (request.get_author(), request.get_boot_record()) {
            (Author::Node(author), Some(record)) => {
                self.ledger.faulty_nodes.contains(author)
                    || self.nodes[usize::from(author)]
                        .boot_records
                        .contains(&record)
            }
            // Only its node can sign a tick, and the tests of leases check their values.
            (Author::Node(_), None) => true,
            (Author::Operator(id), _) if id >= self.colluding_operator => true,
            _ => false,
        } || self.authorized_requests.contains_key(&request.get_id());
        ensure!(
            is_authorized,
            "validity: a vote covers request_id {}, which {:?} has not authorized",
            request.get_id(),
            request.get_author()
        );
        Ok(())
    }

    /// Finds the votes and the new boot records that leave `node` in a message.
    fn check_message(&mut self, node: NodeIndex, bytes: &[u8]) -> Result<()> {
        ensure!(
            bytes.len() <= MAX_MESSAGE_BYTES,
            "a message has {} bytes, expected at most {MAX_MESSAGE_BYTES}",
            bytes.len()
        );
        // A proposer's own boot records first leave it in a batch.
        let decode_batches = |batches: &[BatchBody]| {
            batches
                .iter()
                .flat_map(BatchBody::decode)
                .flatten()
                .collect()
        };
        let (signed, requests) =
            match Message::decode(bytes).context("an honest node sent an undecodable message")? {
                Message::Vote { vote, .. } => (Some(vote.to_partial()), Vec::new()),
                Message::Partial {
                    partial: signed, ..
                }
                | Message::Certificate(signed) => (Some(signed), Vec::new()),
                Message::Heartbeat(heartbeat) => {
                    let run = &mut self.nodes[usize::from(node)].run;
                    ensure!(
                        !run.is_admitted || heartbeat.role == Role::Voting,
                        "fence: a voting node reports role {:?}",
                        heartbeat.role
                    );
                    if let Some(probe) = heartbeat.link.probe.filter(|_| !run.is_admitted) {
                        run.reports.record_probe(probe, self.ledger.now);
                    }
                    (heartbeat.certificate, Vec::new())
                }
                Message::Proposal(proposal) => {
                    (proposal.certificate, decode_batches(&proposal.batches))
                }
                Message::Batches(batches) => (None, decode_batches(&batches)),
                Message::Nack(nack) => (nack.certificate, Vec::new()),
                Message::BootRequests(requests) => (None, requests),
                Message::Envelope(envelope) if envelope.origin == node => {
                    return self.check_message(node, &envelope.payload);
                }
                _ => return Ok(()),
            };
        let NodeState {
            run, boot_records, ..
        } = &mut self.nodes[usize::from(node)];
        let own_records = requests
            .iter()
            .filter(|request| request.get_author() == Author::Node(node))
            .filter_map(WireRequest::get_boot_record);
        run.undecided_boot_records
            .extend(own_records.filter(|record| boot_records.insert(*record)));
        signed.map_or(Ok(()), |signed| self.check_signature(node, &signed))
    }

    /// Counts the vote of `node` as sent if `signed` contains it.
    fn check_signature(&mut self, node: NodeIndex, signed: &PartialCertificate) -> Result<()> {
        let header @ Header { height, .. } = &signed.header;
        if !signed.signers.contains(node) || self.ledger.has_vote(node, header) {
            return Ok(());
        }
        let NodeState { run, disk, .. } = &mut self.nodes[usize::from(node)];
        let Some((_, accepted)) = run
            .votes
            .remove(height)
            .filter(|(record_number, _)| *record_number <= run.synced_count)
        else {
            bail!("fsync: the vote at height {height} leaves the node without a synced log record");
        };
        self.ledger.add_vote(node, header, &accepted)?;
        if disk
            .last_vote
            .as_ref()
            .is_none_or(|(last_height, _)| height > last_height)
        {
            disk.last_vote = Some((*height, accepted));
        }
        Ok(())
    }

    fn check_served_view(&mut self, node: NodeIndex, view: &View) -> Result<ModelTable> {
        let (NodeState { run, disk, .. }, height) =
            (&mut self.nodes[usize::from(node)], view.get_height());
        let is_synced = run
            .adoptions
            .get(&height)
            .is_some_and(|record_number| *record_number <= run.synced_count);
        ensure!(
            is_synced,
            "fsync: the view at height {height} is served before its adoption is synced"
        );
        disk.served_height = disk.served_height.max(height);
        self.ledger
            .get_decided_table(view.get_certificate().get_header())
            .cloned()
    }

    fn check_publication(&mut self, node: NodeIndex, adoption: &Adoption) -> Result<()> {
        let height = adoption.view.get_height();
        let table = match self.earlier_ledgers.get(&height.epoch) {
            Some(ledger) => {
                (ledger.get_decided_table(adoption.view.get_certificate().get_header())?).clone()
            }
            None => self.check_served_view(node, &adoption.view)?,
        };
        let NodeState { run, disk, .. } = &mut self.nodes[usize::from(node)];
        ensure!(
            height >= disk.published_height,
            "read order: published height {height} after height {}",
            disk.published_height
        );
        ensure!(
            !run.is_lost,
            "fence: a node with a lost disk published height {height}"
        );
        disk.published_height = height;
        if let Some((previous_height, mut joined)) = run.published.replace((height, table.clone()))
            && previous_height >= adoption.base
        {
            joined.join_records(adoption.change.iter_records());
            ensure!(
                joined == table,
                "the published change does not lead from height {previous_height} to height {height}"
            );
        }
        Ok(())
    }
}
