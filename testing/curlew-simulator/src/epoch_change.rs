//! Moves a sealed cluster to its next epoch (`docs/protocol.md` section 10).
//!
//! The production code makes the coordinator's decisions, and runs each node's rebuild, handover and
//! recovery. Only the calls between them and the transfer of a starting table are simulated.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use curlew_admin::{Closing, Member, Preparation};
use curlew_node::handover::{self, Handover, StoredStart, encode_stored_starts};
use curlew_node::sealed_table::rebuild_sealed_table;
use curlew_node::storage::{Disk, Storage};
use curlew_protocol::Event;
use curlew_table::{Delta, Table};
use curlew_types::{BootNonce, ClusterFile, Decided, NodeIndex, NodeSet};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::engine::Task;
use super::{ProcessIndex, SimulatedDisk, Simulator};

const FETCH_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default)]
pub struct EpochChange {
    /// The nodes that get the starting table in any case. Random others follow while the coordinator
    /// lacks a quorum, and the rest have only accepted the plan.
    pub holders: NodeSet,
    /// The nodes whose stored starting table is damaged after they have confirmed it.
    pub damaged_nodes: NodeSet,
    /// The nodes whose index passes to a standby with an empty disk.
    pub replaced_nodes: NodeSet,
    /// Those standbys hold their predecessors' tables instead.
    pub has_loaded_standbys: bool,
    pub collects_tombstones: bool,
    /// The collection spares the tombstones and requests of the ending epoch.
    pub is_lagging: bool,
    /// A new rate limit for all operators.
    pub max_updates_per_second: Option<u32>,
}

/// One run of the coordinator.
pub(super) struct ChangeRun {
    change: EpochChange,
    pub closing: Closing,
    /// By process.
    boot_nonces: Vec<BootNonce>,
    stored_deltas: BTreeMap<ProcessIndex, Delta>,
}

impl Simulator {
    fn build_plan(&self, change: &EpochChange) -> ClusterFile {
        let cluster = &self.keys.cluster;
        let mut file = ClusterFile {
            epoch: cluster.get_epoch() + 1,
            previous_hash: Some(cluster.get_hash()),
            ..cluster.get_file().to_plan()
        };
        if change.collects_tombstones && change.is_lagging {
            file.format_version = curlew_types::CLUSTER_FORMAT_VERSION;
            (file.minimum_request_epoch, file.lagging_collection_epoch) =
                (file.epoch - 1, file.epoch);
        } else if change.collects_tombstones {
            file.minimum_request_epoch = file.epoch;
        }
        for operator in &mut file.operators {
            operator.max_updates_per_second = change
                .max_updates_per_second
                .unwrap_or(operator.max_updates_per_second);
        }
        file
    }

    /// Every member has accepted the plan, and holds `base_table`.
    pub(super) fn start_run(&self, change: EpochChange, base_table: Table) -> ChangeRun {
        let plan = self.build_plan(&change);
        let build_nonce = |index| (u128::from(plan.epoch) << 64 | u128::from(index)).to_le_bytes();
        let boot_nonces = Vec::from_iter(self.get_all_processes().iter().map(build_nonce));
        let build_member = |node| Member {
            predecessor: (!change.replaced_nodes.contains(node)).then_some(node),
            boot_nonce: Some(boot_nonces[usize::from(node)]),
            holds_base_table: true,
        };
        let cluster = self.keys.cluster.clone();
        let closing = Closing::new(Preparation {
            members: cluster.get_all_nodes().iter().map(build_member).collect(),
            cluster,
            plan,
            base_table,
            collection: None,
        });
        ChangeRun {
            change,
            closing,
            boot_nonces,
            stored_deltas: BTreeMap::new(),
        }
    }

    /// Gives the coordinator the seal reply of `node`, if that is valid.
    pub(super) fn deliver_reply(&self, run: &mut ChangeRun, node: NodeIndex) {
        if let Some((answer, view)) = self.find_valid_reply(node) {
            // The reply says nothing about the disk of a later process.
            let process = &self.processes[usize::from(node)];
            let is_same_process =
                process.running.is_some() && process.start_count == answer.start_count;
            let boot_nonce = is_same_process.then(|| run.boot_nonces[usize::from(node)]);
            (run.closing).handle_reply(node, answer.reply.clone(), boot_nonce, view.clone().into());
        }
    }

    /// Has `index` store the starting table, unless it holds that. Returns the nonce of its answer.
    pub(super) fn store_table(
        &self,
        run: &mut ChangeRun,
        index: ProcessIndex,
    ) -> Result<BootNonce> {
        let node = self.processes[usize::from(index)].node;
        if let Some(request) = run.closing.build_store_request(node) {
            let empty = Decided::Starting {
                epoch: 0,
                table: Table::default(),
            };
            // A faulty node can publish a forged view.
            let is_honest = self.get_honest_nodes().contains(node);
            let decided = (self
                .get_published_view(index)
                .filter(|_| is_honest)
                .cloned())
            .filter(|_| {
                !run.change.replaced_nodes.contains(index) || run.change.has_loaded_standbys
            })
            .map_or(empty, Decided::from);
            let table = match is_honest {
                true => rebuild_sealed_table(&self.keys.cluster, &decided, &request, &mut None)
                    .map_err(|error| {
                        anyhow!("process {index} refuses the starting table: {error}")
                    })?,
                false => run
                    .closing
                    .get_starting_table()
                    .context("no starting table")?
                    .table
                    .clone(),
            };
            (run.stored_deltas).insert(index, table.diff(decided.get_table()));
        }
        Ok(run.boot_nonces[usize::from(index)])
    }

    /// Signs the next epoch's file from the seal replies, and stops all processes. Each enters the
    /// epoch at its next start. Unless it is killed first, it is the process that the file names.
    pub fn change_epoch(&mut self, change: EpochChange) -> Result<()> {
        let mut run = self.start_run(change, Table::default());
        let mut nodes = Vec::from_iter(self.keys.cluster.get_all_nodes().iter());
        nodes.shuffle(&mut self.rng);
        for &node in &nodes {
            self.deliver_reply(&mut run, node);
        }
        ensure!(
            run.closing.get_starting_table().is_some(),
            "no quorum has answered the seal"
        );
        self.increment_count(match run.closing.build_file() {
            Some(_) => "epoch_changes_without_store",
            None => "epoch_changes_with_store",
        });
        nodes.shuffle(&mut self.rng);
        nodes.sort_by_key(|node| !change.holders.contains(*node));
        for node in nodes {
            if change.holders.contains(node) || run.closing.build_file().is_none() {
                let boot_nonce = self.store_table(&mut run, node)?;
                run.closing.handle_stored(node, boot_nonce);
            }
        }
        self.begin_epoch(run)
    }

    /// Signs the file of `run`, and stops all processes.
    pub(super) fn begin_epoch(&mut self, mut run: ChangeRun) -> Result<()> {
        let (change, cluster) = (run.change, self.keys.cluster.clone());
        self.print_trace(|| format!("{change:?}"));
        self.increment_count("epoch_changes");
        let file = (run.closing.build_file()).context("no quorum holds the starting table")?;
        let sealed_table = &run
            .closing
            .get_starting_table()
            .context("no starting table")?
            .table;
        if !self.config.has_large_tables {
            self.check_starting_table(sealed_table)?;
        }
        let starting_table = sealed_table.remove_tombstones(file.minimum_request_epoch);
        ensure!(
            starting_table.get_root() == file.starting_root,
            "epoch: starting_root is not that of the seal's table after the collection"
        );
        for index in self.get_all_processes().iter() {
            let status = self
                .get_status(index)
                .filter(|_| !change.replaced_nodes.contains(index));
            self.get_process(index).previous_epoch =
                status.as_ref().map(Into::into).unwrap_or_default();
            self.kill_process(index);
            if change.replaced_nodes.contains(index) && !change.has_loaded_standbys {
                let disk = SimulatedDisk::new(self.rng.random());
                let options = crate::build_small_options(self.rng.random());
                Storage::open(disk.clone(), &cluster, options)?;
                self.get_process(index).disk = disk;
            }
            let delta = (run.stored_deltas.remove(&index))
                .filter(|_| !change.damaged_nodes.contains(index));
            let start = StoredStart {
                boot_nonce: run.boot_nonces[usize::from(index)],
                delta: delta.unwrap_or_default(),
            };
            self.store_start(index, start)?;
        }
        self.keys = self.keys.sign_successor(file)?;
        self.oracle.begin_epoch(&self.keys.cluster, &starting_table);
        self.seal_replies.clear();
        let holders = (run.closing.get_holders() & self.get_honest_nodes()) - change.damaged_nodes;
        (holders.iter().filter(|_| !self.config.has_large_tables))
            .try_for_each(|node| self.check_holder(node))
    }

    /// Checks that a copy of the disk of `node` enters the epoch with the starting table.
    fn check_holder(&self, node: NodeIndex) -> Result<()> {
        let (disk, cluster) = (
            self.processes[usize::from(node)].disk.copy_image(),
            &self.keys.cluster,
        );
        let (mut storage, state) =
            Storage::open(disk, cluster, self.config.build_storage_options(0))?;
        let entered =
            Handover::from_state(&state).enter_epoch(&mut storage, cluster, Some(node))?;
        ensure!(
            entered.state.decided.get_height() == cluster.get_starting_height(),
            "epoch: the coordinator counts node {node} as a holder, but its disk lacks the starting table"
        );
        Ok(())
    }

    fn store_start(&mut self, index: ProcessIndex, start: StoredStart) -> Result<()> {
        let process = self.get_process(index);
        process.boot_nonce = Some(start.boot_nonce);
        let file = process.disk.create_file(handover::FILE_NAME)?;
        file.write_at(0, &encode_stored_starts(&[start]))?;
        file.sync_data()?;
        Ok(process.disk.sync_directory()?)
    }

    /// Asks one random node for the starting table, until `index` holds a table of its epoch.
    /// Faulty nodes never answer.
    pub(super) fn fetch_starting_table(&mut self, index: ProcessIndex) {
        let starting_height = self.keys.cluster.get_starting_height();
        if self
            .get_status(index)
            .is_none_or(|status| status.height >= starting_height)
        {
            return;
        }
        self.schedule_task(index, FETCH_INTERVAL, Task::FetchStartingTable);
        let source = self
            .rng
            .random_range(0..self.config.node_count as ProcessIndex);
        if self.get_honest_nodes().contains(source)
            && self.get_process(source).is_responsive()
            && !self.network.is_blocked(index, source)
            && !self.network.is_blocked(source, index)
            && let Some(status) = self.get_status(source)
            && status.height == starting_height
        {
            let (delay, event) = (
                self.draw_delay(FETCH_INTERVAL),
                Event::StartingTable(status.table),
            );
            self.schedule_task(index, delay, Task::Deliver(Box::new(event)));
        }
    }
}
