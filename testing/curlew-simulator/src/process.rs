//! A simulated process and its machine: starting, stopping, clocks and disk.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use curlew_node::handover::Handover;
use curlew_node::storage::{self, SnapshotWriter, Storage, StorageOptions};
use curlew_protocol::{
    Admission, AdmissionPermit, DurableState, LogRecord, Now, PreviousEpoch, Replica,
    ReplicaConfig, StateMachine,
};
use curlew_types::{BootNonce, Cluster, NodeIndex, RequestId, View};
use rand::RngExt;

use super::engine::Task;
use super::resources::Queues;
use super::resources::signature_cache::SignatureCache;
use super::{ProcessIndex, SimulatedDisk, Simulator, Usage};
use crate::byzantine::{Control, FaultyNode};

/// The wall clock at simulated time 0.
const START_UNIX_US: u64 = 1_800_000_000_000_000;
pub(super) const DEFAULT_MAX_SYNC_DELAY: Duration = Duration::from_millis(4);

pub(super) struct Process {
    pub node: NodeIndex,
    pub disk: Arc<SimulatedDisk>,
    /// The copy that `DiskFault::Old` installs.
    pub saved_disk: Arc<SimulatedDisk>,
    /// The disk as it was before a disk fault, until the node votes again.
    pub undamaged_disk: Option<Arc<SimulatedDisk>>,
    /// `None` while syncs are blocked.
    pub max_sync_delay: Option<Duration>,
    pub clock_offset_us: i64,
    pub start_count: u64,
    /// `Some` while the next start continues the process that accepted an epoch's plan.
    pub boot_nonce: Option<BootNonce>,
    pub previous_epoch: PreviousEpoch,
    pub started_at: Duration,
    pub running: Option<Running>,
    pub attack_control: Arc<Control>,
    pub usage: Usage,
    /// Of the first process of a host: when the host has handled its queued datagrams.
    pub host_busy_until: Duration,
}

/// What a process loses when it stops.
pub(super) struct Running {
    pub machine: Box<dyn StateMachine>,
    /// `None` if resources are free.
    pub queues: Option<Queues>,
    pub admission: Admission,
    /// Each with the time of its admission.
    pub permits: HashMap<RequestId, (AdmissionPermit, Duration)>,
    pub signature_cache: SignatureCache,
    pub storage: Storage,
    pub snapshot_writer: Option<SnapshotWriter>,
    pub unsynced_records: Vec<LogRecord>,
    /// The number of leading `unsynced_records` that the sync in progress covers.
    pub syncing_count: usize,
    /// See `Config::discards_log`.
    pub discarded_count: u64,
    pub published: Option<View>,
    pub published_at: Duration,
    pub timer_deadline: Option<Duration>,
    /// Consecutive timer events after which the next one was already due.
    pub immediate_timer_count: u32,
    pub is_voting: bool,
    /// `Some` while the process is paused: the tasks that became due meanwhile.
    pub deferred_tasks: Option<Vec<Task>>,
}

impl Process {
    pub fn new(node: NodeIndex, disk: Arc<SimulatedDisk>) -> Self {
        Self {
            node,
            saved_disk: disk.copy_image(),
            disk,
            undamaged_disk: None,
            max_sync_delay: Some(DEFAULT_MAX_SYNC_DELAY),
            clock_offset_us: 0,
            start_count: 0,
            boot_nonce: None,
            previous_epoch: PreviousEpoch::default(),
            started_at: Duration::ZERO,
            running: None,
            attack_control: Arc::default(),
            usage: Usage::default(),
            host_busy_until: Duration::ZERO,
        }
    }

    /// Recovers the disk, and enters the epoch of `cluster` if the disk is of an earlier one.
    fn open_storage(
        &self,
        cluster: &Arc<Cluster>,
        options: StorageOptions,
    ) -> storage::Result<(Storage, DurableState)> {
        let (mut storage, mut state) = Storage::open(self.disk.clone(), cluster, options)?;
        if state.cluster_hash != cluster.get_hash() {
            state = Handover::from_state(&state)
                .enter_epoch(&mut storage, cluster, Some(self.node))?
                .state;
        }
        Ok((storage, state))
    }

    pub fn read_clocks(&self, time: Duration) -> Now {
        let unix_us =
            (START_UNIX_US + time.as_micros() as u64).saturating_add_signed(self.clock_offset_us);
        Now {
            monotonic: time - self.started_at,
            unix_us,
        }
    }

    pub fn is_responsive(&self) -> bool {
        self.running
            .as_ref()
            .is_some_and(|running| running.deferred_tasks.is_none())
    }
}

impl Simulator {
    /// Starts `index` unless it is running. It stays stopped if its disk fails during recovery.
    pub(super) fn start_process(&mut self, index: ProcessIndex) -> Result<()> {
        let queues = (self.config.resources).map(|_| {
            Queues::new(
                self.config.node_count,
                self.build_steal_schedule(index.into()),
            )
        });
        let process = &mut self.processes[usize::from(index)];
        if process.running.is_some() {
            return Ok(());
        }
        ensure!(
            process.start_count == 0 || !self.config.discards_log,
            "process {index} restarts although discards_log is set"
        );
        let (node, cluster) = (process.node, self.keys.cluster.clone());
        let options = self.config.build_storage_options(self.rng.random());
        let is_named = (process.boot_nonce.take())
            .is_some_and(|nonce| cluster.get_node(node).boot_nonce == Some(nonce));
        let (storage, state) = match process.open_storage(&cluster, options) {
            Ok(opened) => opened,
            Err(error) => return self.handle_storage_error(index, error),
        };
        self.oracle
            .check_start(node, &state, is_named)
            .with_context(|| {
                format!(
                    "seed {}, time {:?}, start of process {index}",
                    self.config.seed, self.now
                )
            })?;
        process.start_count += 1;
        process.started_at = self.now;
        let (now, is_lost) = (process.read_clocks(self.now), state.is_lost);
        let config = ReplicaConfig {
            cluster,
            node,
            signer: self.keys.get_signer(node),
            seed: self.rng.random(),
        };
        let machine = match self.config.behaviors.get(&node) {
            Some(build_machine) => build_machine(&self.keys, config, state, now),
            None => {
                let mut replica = Replica::new(config.clone(), state, now);
                if is_named && !is_lost {
                    replica.skip_fence(process.previous_epoch);
                }
                Box::new(FaultyNode::new(
                    replica,
                    config,
                    process.attack_control.clone(),
                    Some(self.keys.build_colluding_signer()),
                ))
            }
        };
        process.running = Some(Running {
            machine,
            queues,
            admission: Admission::new(self.config.node_count),
            permits: HashMap::new(),
            signature_cache: SignatureCache::default(),
            storage,
            snapshot_writer: None,
            unsynced_records: Vec::new(),
            syncing_count: 0,
            discarded_count: 0,
            published: None,
            published_at: Duration::ZERO,
            timer_deadline: None,
            immediate_timer_count: 0,
            is_voting: false,
            deferred_tasks: None,
        });
        self.increment_count(if is_lost {
            "starts_with_lost_disk"
        } else {
            "starts_with_intact_disk"
        });
        self.reset_links(index);
        self.schedule_timer(index);
        self.start_snapshot(index);
        self.fetch_starting_table(index);
        Ok(())
    }

    /// Ends the process at a random point of the disk operations in progress.
    pub(super) fn kill_process(&mut self, index: ProcessIndex) {
        let process = &mut self.processes[usize::from(index)];
        process.boot_nonce = None;
        let Some(mut running) = process.running.take() else {
            return;
        };
        if process.max_sync_delay.is_some() {
            process
                .disk
                .set_failure_countdown(Some(self.rng.random_range(0..6)));
            // The injected error marks the point at which the process dies.
            let _ = running
                .storage
                .commit_records(&running.unsynced_records[..running.syncing_count]);
            if let Some((writer, view)) = running.snapshot_writer.as_mut().zip(running.published) {
                let _ = writer.write_chunk(&view);
            }
            process.disk.set_failure_countdown(None);
        }
        self.refresh_links(index);
    }

    /// Stops the process, as the real node does. Only an injected error is expected.
    pub(super) fn handle_storage_error(
        &mut self,
        index: ProcessIndex,
        error: storage::Error,
    ) -> Result<()> {
        if !matches!(&error, storage::Error::Io(error) if error.kind() == std::io::ErrorKind::StorageFull)
        {
            return Err(error.into());
        }
        self.print_trace(|| format!("{index} exits: {error}"));
        self.increment_count("exits_on_full_disk");
        self.get_process(index).running = None;
        self.refresh_links(index);
        Ok(())
    }

    /// Undoes a disk fault, if the node has not voted since. Leaves the process stopped.
    pub(super) fn restore_undamaged_disk(&mut self, index: ProcessIndex) {
        if let Some(disk) = self.get_process(index).undamaged_disk.take() {
            self.print_trace(|| format!("{index} gets its undamaged disk back"));
            self.kill_process(index);
            self.get_process(index).disk = disk;
            self.oracle
                .note_disk_change(self.processes[usize::from(index)].node);
        }
    }
}
