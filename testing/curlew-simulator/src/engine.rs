//! The simulator's state and its event loop.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::hash::{DefaultHasher, Hasher};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use curlew_node::storage::{Storage, StorageOptions};
use curlew_protocol::catch_up::Job;
use curlew_protocol::{
    DurableState, Event, Now, Priority, Refusal, ReplicaConfig, Role, StateMachine, Status,
    VerificationJob,
};
use curlew_testnet::Topology;
use curlew_types::{Height, NodeIndex, NodeSet, Request, RequestId, View};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::api::{AdmittedRequest, ApiOutput, StreamId};
use super::driver::EventOutput;
use super::network::Network;
use super::oracle::Oracle;
use super::process::{Process, Running};
use super::sealing::SealAnswer;
use super::shared_batches::SharedBatches;
use super::{Keys, Operators, ProcessIndex, Resources, SimulatedDisk};

/// Builds the state machine of a faulty node at each start, usually a wrapper around `Replica::new`.
pub type MachineFactory =
    Arc<dyn Fn(&Keys, ReplicaConfig, DurableState, Now) -> Box<dyn StateMachine> + Send + Sync>;

#[derive(Clone, Default)]
pub struct Config {
    pub node_count: usize,
    pub seed: u64,
    pub has_real_signatures: bool,
    /// The range of the round trips between regions, by default 60 to 180 ms.
    pub round_trips_ms: Option<RangeInclusive<u64>>,
    /// Replaces the random round trips.
    pub topology: Option<Topology>,
    pub operators: Operators,
    /// `None` makes processor time and bandwidth free.
    pub resources: Option<Resources>,
    /// Uses the production storage sizes, and only the checks that copy no table.
    pub has_large_tables: bool,
    /// Syncs take their time, but write nothing, so no process may restart.
    pub discards_log: bool,
    /// Decodes each batch once for all nodes. A request in two batches then costs two verifications.
    pub shares_batches: bool,
    /// Faulty nodes that run twice. The twins' process indexes follow the nodes', in this order.
    pub twins: NodeSet,
    /// Faulty nodes that run another state machine.
    pub behaviors: BTreeMap<NodeIndex, MachineFactory>,
    /// Prints every fault, event and action to stderr.
    pub is_traced: bool,
}

impl Config {
    pub fn new(node_count: usize, seed: u64) -> Self {
        Self {
            node_count,
            seed,
            ..Self::default()
        }
    }

    pub(super) fn build_storage_options(&self, seed: u64) -> StorageOptions {
        if self.has_large_tables {
            StorageOptions::new(seed)
        } else {
            crate::build_small_options(seed)
        }
    }
}

/// What a run has exercised.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// A hash of every event's time and process, and without large tables of every message's bytes.
    pub event_hash: u64,
    pub counts: BTreeMap<&'static str, u64>,
}

/// Work for one run of one process. It is dropped if the process has stopped since.
pub(super) enum Task {
    Deliver(Box<Event>),
    /// A message has reached the mesh thread.
    ReceiveMessage(NodeIndex, Priority, Bytes),
    DeliverMessage(NodeIndex, Priority, Bytes),
    SendMessage(NodeSet, Priority, Bytes),
    /// A keep-alive of the schedule with this number.
    SendKeepAlive(u64, Bytes),
    FinishEvent(EventOutput),
    AcceptConnection(StreamId),
    /// The number of messages, and their requests.
    ReceiveCalls(usize, Vec<Request>),
    AdmitCalls(Vec<Request>),
    Respond(Vec<ApiOutput>),
    /// The API threads send this many messages.
    SendResponses(usize),
    PollProcessor,
    PollSendQueue(ProcessIndex),
    /// The end of work that only occupies a thread.
    FinishWork,
    Timer {
        deadline: Duration,
    },
    SyncLog,
    WriteSnapshotChunk,
    RunJob(Box<Job>),
    Verify(VerificationJob),
    ReportLink {
        peer: ProcessIndex,
        generation: u64,
    },
    EndBan(ProcessIndex),
    FetchStartingTable,
}

pub struct Simulator {
    pub(super) config: Config,
    pub(super) keys: Keys,
    pub(super) rng: ChaCha8Rng,
    pub(super) now: Duration,
    pub(super) processes: Vec<Process>,
    pub(super) network: Network,
    pub(super) oracle: Oracle,
    /// A receipt from any honest node, or else the latest refusal.
    pub(super) replies: HashMap<RequestId, Result<View, Refusal>>,
    /// The reply that `commit_request` waits for. It is recorded even if its node has since become
    /// faulty, by a cold start from an old disk.
    pub(super) awaited_reply: Option<(ProcessIndex, RequestId)>,
    /// `None` unless a load collects them.
    pub(super) responses: Option<Vec<ApiOutput>>,
    /// The requests that honest nodes have admitted and answered while `responses` are collected.
    pub(super) admitted_requests: Vec<AdmittedRequest>,
    /// Each node's latest seal reply.
    pub(super) seal_replies: BTreeMap<NodeIndex, SealAnswer>,
    pub(super) shared_batches: Option<SharedBatches>,
    pub(super) event_hasher: DefaultHasher,
    /// By due time and task number: the process, its `start_count`, and the task.
    tasks: BTreeMap<(Duration, u64), (ProcessIndex, u64, Task)>,
    task_count: u64,
    counts: BTreeMap<&'static str, u64>,
}

impl Simulator {
    /// Starts every process from a genesis data directory.
    pub fn new(config: Config) -> Result<Self> {
        let keys = Keys::with_operators(
            config.node_count,
            config.operators,
            config.seed,
            config.has_real_signatures,
        )?;
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        let mut processes = Vec::new();
        for node in keys
            .cluster
            .get_all_nodes()
            .iter()
            .chain(config.twins.iter())
        {
            let disk = SimulatedDisk::new(rng.random());
            Storage::create_genesis(
                disk.clone(),
                &keys.cluster,
                config.build_storage_options(rng.random()),
            )?;
            processes.push(Process::new(node, disk));
        }
        let mut oracle = Oracle::new(
            &keys.cluster,
            keys.get_colluding_operator(),
            !config.has_large_tables,
        );
        for node in config.twins.iter().chain(config.behaviors.keys().copied()) {
            oracle.mark_faulty(node)?;
        }
        let regions: Vec<_> = processes
            .iter()
            .map(|process| keys.cluster.get_region(process.node))
            .collect();
        let mut simulator = Self {
            network: Network::new(&regions, &config, &mut rng),
            shared_batches: config.shares_batches.then(SharedBatches::default),
            config,
            keys,
            rng,
            now: Duration::ZERO,
            processes,
            oracle,
            replies: HashMap::new(),
            awaited_reply: None,
            responses: None,
            admitted_requests: Vec::new(),
            seal_replies: BTreeMap::new(),
            event_hasher: DefaultHasher::new(),
            tasks: BTreeMap::new(),
            task_count: 0,
            counts: BTreeMap::new(),
        };
        simulator
            .get_all_processes()
            .iter()
            .try_for_each(|process| simulator.start_process(process))?;
        Ok(simulator)
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<()> {
        let end = self.now + duration;
        while let Some(entry) = self
            .tasks
            .first_entry()
            .filter(|entry| entry.key().0 <= end)
        {
            let ((time, _), (process, start_count, task)) = entry.remove_entry();
            self.now = time;
            self.oracle.set_time(time);
            if self.get_process(process).start_count == start_count {
                self.run_task(process, task).with_context(|| {
                    format!(
                        "seed {}, time {time:?}, process {process}",
                        self.config.seed
                    )
                })?;
            }
        }
        self.now = end;
        self.oracle.set_time(end);
        Ok(())
    }

    /// Runs until `condition` holds, which is checked every 5 simulated milliseconds.
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<()> {
        let deadline = self.now + timeout;
        while !condition(self) {
            ensure!(
                self.now < deadline,
                "timeout of {timeout:?} expired\n{self}"
            );
            self.run_for(Duration::from_millis(5))?;
        }
        Ok(())
    }

    /// Runs until all of `processes` vote and have published a view at or above `height`.
    pub fn wait_until_current(
        &mut self,
        processes: NodeSet,
        height: Height,
        timeout: Duration,
    ) -> Result<()> {
        self.wait_until(timeout, |simulator| {
            processes.iter().all(|process| {
                simulator
                    .get_published_view(process)
                    .is_some_and(|view| view.get_height() >= height)
                    && simulator
                        .get_status(process)
                        .is_some_and(|status| status.role == Role::Voting)
            })
        })
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    pub fn read_clocks(&self, process: ProcessIndex) -> Now {
        self.processes[usize::from(process)].read_clocks(self.now)
    }

    pub fn get_keys(&self) -> &Keys {
        &self.keys
    }

    pub fn get_all_processes(&self) -> NodeSet {
        (0..self.processes.len() as ProcessIndex).collect()
    }

    pub fn get_honest_nodes(&self) -> NodeSet {
        self.keys.cluster.get_all_nodes() - self.oracle.get_faulty_nodes()
    }

    /// Exempts `node` from all checks, and counts it as a voter for every header. Fails beyond `f` nodes.
    pub fn mark_faulty(&mut self, node: NodeIndex) -> Result<()> {
        self.oracle.mark_faulty(node)
    }

    /// Returns `None` if the process is not running.
    pub fn get_status(&self, process: ProcessIndex) -> Option<Status> {
        let running = self.processes[usize::from(process)].running.as_ref()?;
        Some(running.machine.get_status())
    }

    /// Returns the view of this epoch that the process has published last since its start.
    pub fn get_published_view(&self, process: ProcessIndex) -> Option<&View> {
        self.processes[usize::from(process)]
            .running
            .as_ref()?
            .published
            .as_ref()
            .filter(|view| view.get_height().epoch == self.keys.cluster.get_epoch())
    }

    /// Returns the highest term of any running honest node, and the proposer that most follow in it.
    pub fn get_term_and_proposer(&self) -> Option<(u64, NodeIndex)> {
        let mut counts = BTreeMap::<_, usize>::new();
        for status in (self.get_honest_nodes().iter()).filter_map(|node| self.get_status(node)) {
            if let Some(proposer) = status.proposer {
                *counts.entry((status.term, proposer)).or_default() += 1;
            }
        }
        let (newest, _) = (counts.into_iter()).max_by_key(|((term, _), count)| (*term, *count))?;
        Some(newest)
    }

    /// Returns that proposer together with its standby, if it has one. Only an election replaces both.
    pub fn get_proposer_pair(&self) -> NodeSet {
        let term = self.get_term_and_proposer().map(|(term, _)| term);
        let status = (self.get_honest_nodes().iter())
            .filter_map(|node| self.get_status(node))
            .find(|status| Some(status.term) == term);
        (status.into_iter())
            .flat_map(|status| [status.proposer, status.standby])
            .flatten()
            .collect()
    }

    pub fn get_highest_sent_vote(&self, node: NodeIndex) -> Option<Height> {
        self.oracle.get_highest_sent_vote(node)
    }

    /// Returns the highest header that the faulty nodes could complete to a certificate.
    pub fn get_certifiable_height(&self) -> Option<Height> {
        self.oracle.get_certifiable_height()
    }

    pub fn get_statistics(&self) -> Statistics {
        let mut counts = self.counts.clone();
        counts.insert("tasks", self.task_count);
        Statistics {
            event_hash: self.event_hasher.finish(),
            counts,
        }
    }

    pub(super) fn get_process(&mut self, process: ProcessIndex) -> &mut Process {
        &mut self.processes[usize::from(process)]
    }

    pub(super) fn get_running(&mut self, process: ProcessIndex) -> Option<&mut Running> {
        self.get_process(process).running.as_mut()
    }

    pub(super) fn schedule_task(&mut self, process: ProcessIndex, delay: Duration, task: Task) {
        self.task_count += 1;
        let start_count = self.get_process(process).start_count;
        self.tasks.insert(
            (self.now + delay, self.task_count),
            (process, start_count, task),
        );
    }

    pub(super) fn draw_delay(&mut self, max_delay: Duration) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=max_delay.as_micros() as u64))
    }

    pub(super) fn increment_count(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }

    pub(super) fn print_trace(&self, format_line: impl FnOnce() -> String) {
        if self.config.is_traced {
            eprintln!("{:.6} {}", self.now.as_secs_f64(), format_line());
        }
    }
}

/// One line per process, for the report of a timeout.
impl fmt::Display for Simulator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "seed {}, time {:?}, faulty nodes {:?}",
            self.config.seed,
            self.now,
            self.oracle.get_faulty_nodes()
        )?;
        for process in self.get_all_processes().iter() {
            let Some(Status {
                role,
                height,
                signed_height,
                term,
                proposer,
                complaint,
                reachable,
                catch_up,
                pending_request_count,
                ..
            }) = self.get_status(process)
            else {
                continue;
            };
            write!(
                formatter,
                "\n  {process}: {role:?}, height {height}, signed_height {signed_height}, term {term}, proposer {proposer:?}, \
                 {pending_request_count} pending, {} reachable, complaint {complaint:?}, catch_up {catch_up:?}",
                reachable.len()
            )?;
        }
        Ok(())
    }
}
