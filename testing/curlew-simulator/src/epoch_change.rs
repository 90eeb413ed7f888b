//! Moves a sealed cluster to its next epoch (`docs/protocol.md` section 10, steps 3 and 5).
//!
//! Nodes run the production handover, recovery and replica. The calls of the coordinator and the
//! transfer of a starting table use gRPC in production, so they are simulated.

use std::time::Duration;

use anyhow::{Context, Result};
use curlew_node::handover::{self, StoredStart, encode_stored_starts};
use curlew_node::storage::{Disk, Storage};
use curlew_protocol::Event;
use curlew_table::{Delta, Table};
use curlew_types::{ClusterFile, NodeSet};
use rand::RngExt;

use super::engine::Task;
use super::{ProcessIndex, SimulatedDisk, Simulator};

const FETCH_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default)]
pub struct EpochChange {
    /// The nodes that store the starting table. The others have only accepted the plan.
    pub holders: NodeSet,
    /// The nodes whose index passes to a standby with an empty disk.
    pub replaced_nodes: NodeSet,
    pub collects_tombstones: bool,
    /// The collection spares the tombstones and requests of the ending epoch.
    pub is_lagging: bool,
    /// A new rate limit for all operators.
    pub max_updates_per_second: Option<u32>,
}

impl Simulator {
    /// Signs the next epoch's file from the seal replies, and stops all processes. Each enters the
    /// epoch at its next start. Unless it is killed first, it is the process that the file names.
    pub fn change_epoch(&mut self, change: EpochChange) -> Result<()> {
        self.print_trace(|| format!("{change:?}"));
        self.increment_count("epoch_changes");
        let joined = self
            .build_starting_table()
            .context("no quorum has answered the seal")?;
        if !self.config.has_large_tables {
            self.check_starting_table(&joined)?;
        }
        let cluster = self.keys.cluster.clone();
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
        let starting_table = joined.remove_tombstones(file.minimum_request_epoch);
        file.starting_root = starting_table.get_root();
        file.starting_lease_clock_ms = cluster.read_lease_clock_ms(&joined);

        for index in self.get_all_processes().iter() {
            let published = self.get_published_view(index);
            let mut table = published.map_or_else(Table::default, |view| view.get_table().clone());
            self.kill_process(index);
            if change.replaced_nodes.contains(index) {
                let disk = SimulatedDisk::new(self.rng.random());
                let options = crate::build_small_options(self.rng.random());
                Storage::open(disk.clone(), &cluster, options)?;
                (self.get_process(index).disk, table) = (disk, Table::default());
            }
            let is_holder = change.holders.contains(index);
            let delta = if is_holder {
                joined.diff(&table)
            } else {
                Delta::default()
            };
            let boot_nonce = self.rng.random();
            self.store_start(index, StoredStart { boot_nonce, delta })?;
            file.nodes[usize::from(self.get_process(index).node)].boot_nonce = Some(boot_nonce);
        }
        self.keys = self.keys.sign_successor(file)?;
        self.oracle.begin_epoch(&self.keys.cluster, &starting_table);
        self.seal_replies.clear();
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
