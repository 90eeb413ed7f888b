//! The run that a seed selects: random faults under load, then progress with exactly a quorum,
//! then the return of all honest nodes.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use curlew_types::{NodeIndex, NodeSet, Request};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::adversary::choose_behavior;
use super::oracle::derive_thresholds;
use super::{Config, DiskFault, Fault, LinkQuality, Simulator, Statistics, build_update};

/// A new cluster has its first certificate shortly after this time.
const STARTUP_DURATION: Duration = Duration::from_millis(2500);
/// Allows for a cold start and a long run of terms whose proposers are outside the healed quorum.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// The size of the occasional request that makes a table span several catch-up chunks.
const BULK_UPDATE_COUNT: u32 = 6_000;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct SeedOptions {
    /// Number of nodes [default: chosen by each seed from 4, 5, 6, 7, 16 and 120]
    #[arg(long = "nodes", value_name = "N", value_parser = clap::value_parser!(u16).range(4..=192))]
    pub node_count: Option<u16>,
    /// Use BLS and Ed25519 in every seed, instead of in one of 500
    #[arg(long = "real-signatures")]
    pub has_real_signatures: bool,
    /// Simulated seconds that each step after the heal may take. Lower it to find slow recoveries [default: 30]
    #[arg(long, value_name = "SECONDS")]
    pub progress_timeout_s: Option<u16>,
    /// Enable the leaderless fast path, and add the attacks on it
    #[arg(long = "fast-path")]
    pub has_fast_path: bool,
    /// Print every fault, event and action to stderr
    #[arg(long = "trace")]
    pub is_traced: bool,
}

#[derive(Clone, Copy)]
enum FaultKind {
    Partition,
    SplitBrain,
    OneWayCut,
    LinkCuts,
    Flapping,
    BadLinks,
    Crash,
    ClusterPowerLoss,
    Pause,
    SlowDisk,
    FullDisk,
    DamagedDisk,
    OldDisk,
    ClockStep,
}

const FAULT_KINDS: [FaultKind; 14] = {
    use FaultKind::*;
    [
        Partition,
        SplitBrain,
        OneWayCut,
        LinkCuts,
        Flapping,
        BadLinks,
        Crash,
        ClusterPowerLoss,
        Pause,
        SlowDisk,
        FullDisk,
        DamagedDisk,
        OldDisk,
        ClockStep,
    ]
};

/// Runs one seed. A panic in the code under test is a failure like any other.
pub fn run_seed(seed: u64, options: SeedOptions) -> Result<Statistics> {
    let run = || {
        let mut schedule = Schedule::new(seed, options)?;
        schedule.inject_faults().context("under faults")?;
        schedule
            .check_quorum_progress()
            .context("with exactly a quorum healed")?;
        schedule
            .check_convergence()
            .context("with all honest nodes healed")?;
        Ok(schedule.simulator.get_statistics())
    };
    catch_unwind(AssertUnwindSafe(run))
        .unwrap_or_else(|_| Err(anyhow!("panic")))
        .with_context(|| format!("seed {seed} failed"))
}

struct Schedule {
    simulator: Simulator,
    rng: ChaCha8Rng,
    mean_request_interval: Duration,
    progress_timeout: Duration,
    prefix_count: u32,
    requests: Vec<Request>,
}

impl Schedule {
    fn new(seed: u64, options: SeedOptions) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let drawn_count = [(4, 400), (5, 160), (6, 160), (7, 220), (16, 59), (120, 1)]
            .choose_weighted(&mut rng, |(_, weight)| *weight)?
            .0;
        let node_count = options.node_count.unwrap_or(drawn_count);
        let mut config = Config::new(node_count.into(), seed);
        config.has_real_signatures =
            (rng.random_ratio(1, 500) && node_count <= 7) || options.has_real_signatures;
        config.has_fast_path = options.has_fast_path;
        config.is_traced = options.is_traced;
        let (max_faulty_count, _) = derive_thresholds(config.node_count);
        let faulty_count = if rng.random() {
            max_faulty_count
        } else {
            rng.random_range(0..=max_faulty_count)
        };
        let faulty_nodes: NodeSet = (0..node_count)
            .sample(&mut rng, faulty_count)
            .into_iter()
            .collect();
        for node in faulty_nodes.iter() {
            if rng.random() {
                config.twins.insert(node);
            }
            if !config.twins.contains(node) || rng.random_ratio(1, 4) {
                config.behaviors.insert(
                    node,
                    choose_behavior(faulty_nodes, options.has_fast_path, &mut rng),
                );
            }
        }
        let mut simulator = Simulator::new(config)?;
        if node_count == 120 {
            simulator.increment_count("seeds_with_120_nodes");
        }
        if simulator.config.has_real_signatures {
            simulator.increment_count("seeds_with_real_signatures");
        }
        Ok(Self {
            simulator,
            mean_request_interval: Duration::from_millis(rng.random_range(30..300)),
            prefix_count: rng.random_range(4..64),
            progress_timeout: options
                .progress_timeout_s
                .map_or(PROGRESS_TIMEOUT, |seconds| {
                    Duration::from_secs(seconds.into())
                }),
            requests: Vec::new(),
            rng,
        })
    }

    /// Each seed enables a random subset of the fault kinds, so that some runs are dense in one kind.
    fn inject_faults(&mut self) -> Result<()> {
        let all = self.simulator.get_all_processes();
        for process in all.iter() {
            let offset_us = self.rng.random_range(-100_000..100_000);
            self.simulator.apply_fault(
                NodeSet::from_node(process),
                Fault::SetClockOffset { offset_us },
            )?;
        }
        if self.rng.random_ratio(9, 10) {
            self.simulator.run_for(STARTUP_DURATION)?;
        }
        if self.rng.random_ratio(1, 200) {
            let updates: Vec<_> = (0..BULK_UPDATE_COUNT)
                .map(|index| build_update(index * 7, 1, Some(index)))
                .collect();
            let request = self.simulator.sign_updates(&updates)?;
            self.submit_to_random_process(request, false);
        }
        let kind_count = self.rng.random_range(1..=FAULT_KINDS.len());
        let kinds = FAULT_KINDS.into_iter().sample(&mut self.rng, kind_count);
        for _ in 0..self.rng.random_range(3..=12) {
            self.run_load(Duration::from_millis(1200))?;
            if self.rng.random_ratio(1, 3) {
                self.simulator.clear_faults(all)?;
                self.run_load(Duration::from_millis(2500))?;
            }
            if self.rng.random_ratio(1, 3) {
                self.simulator.apply_fault(all, Fault::SaveDisk)?;
            }
            let kind = kinds[self.rng.random_range(0..kind_count)];
            self.inject_fault(kind)?;
        }
        self.run_load(Duration::from_secs(2))
    }

    fn inject_fault(&mut self, kind: FaultKind) -> Result<()> {
        self.simulator.increment_count("faults");
        let (all, targets) = (self.simulator.get_all_processes(), self.choose_targets());
        match kind {
            FaultKind::Partition => self.simulator.apply_fault(targets, Fault::Isolate),
            FaultKind::SplitBrain => {
                // One side is a bare quorum that needs every faulty node. The twins are on the other side.
                let honest = self.simulator.get_honest_nodes();
                let faulty = self.simulator.oracle.get_faulty_nodes();
                let side = faulty | self.choose_subset(honest, self.get_quorum() - faulty.len());
                self.simulator.apply_fault(all, Fault::Heal)?;
                self.simulator.apply_fault(side, Fault::Isolate)?;
                self.run_load(Duration::from_secs(2))
            }
            FaultKind::OneWayCut => {
                let senders = if self.rng.random() {
                    targets
                } else {
                    all - targets
                };
                self.simulator
                    .apply_fault(senders, Fault::CutTo(all - senders))
            }
            FaultKind::LinkCuts => {
                let peers = self.choose_targets();
                self.simulator.apply_fault(targets, Fault::CutTo(peers))?;
                self.simulator.apply_fault(peers, Fault::CutTo(targets))
            }
            FaultKind::Flapping => (0..self.rng.random_range(2..5)).try_for_each(|_| {
                self.simulator.apply_fault(targets, Fault::Isolate)?;
                self.run_load(Duration::from_millis(1400))?;
                self.simulator.apply_fault(all, Fault::Heal)?;
                self.run_load(Duration::from_millis(400))
            }),
            FaultKind::BadLinks => {
                let max_extra_delay = Duration::from_millis(self.rng.random_range(50..3000));
                let [delay_probability, drop_probability, duplicate_probability] =
                    [(); 3].map(|()| self.choose_value([0.0, 0.01, 0.1, 0.3]));
                self.simulator.set_link_quality(LinkQuality {
                    delay_probability,
                    max_extra_delay,
                    drop_probability,
                    duplicate_probability,
                });
                Ok(())
            }
            FaultKind::Crash => {
                let fault = self.choose_value([Fault::Kill, Fault::PowerLoss]);
                self.apply_temporarily(targets, fault, Fault::Start)
            }
            FaultKind::ClusterPowerLoss => {
                self.apply_temporarily(all, Fault::PowerLoss, Fault::Start)?;
                self.run_load(Duration::from_secs(4))
            }
            FaultKind::Pause => self.apply_temporarily(targets, Fault::Pause, Fault::Resume),
            FaultKind::SlowDisk => {
                let max_delay = self
                    .choose_value([None, Some(100), Some(1000)])
                    .map(Duration::from_millis);
                self.simulator
                    .apply_fault(targets, Fault::SetSyncDelay(max_delay))
            }
            FaultKind::FullDisk => {
                // The second round fails during recovery.
                for _ in 0..2 {
                    let operation_count = self.rng.random_range(0..30);
                    self.apply_temporarily(
                        targets,
                        Fault::FillDisk { operation_count },
                        Fault::Start,
                    )?;
                }
                self.apply_temporarily(targets, Fault::Repair, Fault::Start)
            }
            FaultKind::DamagedDisk => {
                let damage = self.choose_value([
                    DiskFault::Empty,
                    DiskFault::BitFlip,
                    DiskFault::TruncatedFile,
                    DiskFault::MissingFile,
                ]);
                self.apply_temporarily(targets, Fault::DamageDisk(damage), Fault::Start)
            }
            FaultKind::OldDisk => {
                self.apply_temporarily(targets, Fault::DamageDisk(DiskFault::Old), Fault::Start)
            }
            FaultKind::ClockStep => {
                let offset_us = self.choose_value([400_000, 1_000_000, 3_000_000, 3_600_000_000])
                    * self.choose_value([-1, 1]);
                let targets = self.choose_value([targets, targets, all]);
                self.simulator
                    .apply_fault(targets, Fault::SetClockOffset { offset_us })
            }
        }
    }

    fn apply_temporarily(&mut self, targets: NodeSet, fault: Fault, undo: Fault) -> Result<()> {
        self.simulator.apply_fault(targets, fault)?;
        let max_duration = Duration::from_millis(self.choose_value([10, 500, 2500]));
        self.run_load(max_duration)?;
        self.simulator.apply_fault(targets, undo)
    }

    fn get_quorum(&self) -> usize {
        derive_thresholds(self.simulator.config.node_count).1
    }

    fn choose_value<T: Copy, const COUNT: usize>(&mut self, values: [T; COUNT]) -> T {
        values[self.rng.random_range(0..COUNT)]
    }

    fn choose_subset(&mut self, processes: NodeSet, count: usize) -> NodeSet {
        processes
            .iter()
            .sample(&mut self.rng, count)
            .into_iter()
            .collect()
    }

    /// Chooses the proposer, its region, one process, a tolerable number of processes, or any number.
    fn choose_targets(&mut self) -> NodeSet {
        let (all, cluster) = (
            self.simulator.get_all_processes(),
            &self.simulator.keys.cluster,
        );
        let proposer = self
            .simulator
            .get_term_and_proposer()
            .map_or(0, |(_, proposer)| proposer);
        let max_count = match self.rng.random_range(0..10) {
            0..3 => return NodeSet::from_node(proposer),
            3 => return cluster.get_region_nodes(cluster.get_region(proposer)),
            4..6 => 1,
            6..9 => cluster.get_node_count() - self.get_quorum(),
            _ => all.len(),
        };
        let count = self.rng.random_range(1..=max_count);
        self.choose_subset(all, count)
    }

    /// Runs for up to `max_duration` while clients submit conflicting, stale and repeated requests.
    fn run_load(&mut self, max_duration: Duration) -> Result<()> {
        let mut remaining = self.simulator.draw_delay(max_duration);
        loop {
            let interval = self.simulator.draw_delay(2 * self.mean_request_interval);
            self.simulator.run_for(interval.min(remaining))?;
            let Some(rest) = remaining.checked_sub(interval) else {
                return Ok(());
            };
            remaining = rest;
            if self.rng.random_ratio(1, 8)
                && let Some(request) = self.requests.choose(&mut self.rng)
            {
                self.submit_to_random_process(request.clone(), true);
                continue;
            }
            let (rng, seconds) = (&mut self.rng, self.simulator.get_time().as_secs());
            let updates: Vec<_> = (0..rng.random_range(1..4))
                .map(|_| {
                    build_update(
                        rng.random_range(0..self.prefix_count),
                        seconds + rng.random_range(0..3),
                        rng.random_ratio(3, 4).then(|| rng.random()),
                    )
                })
                .collect();
            let request = self.simulator.sign_updates(&updates)?;
            self.submit_to_random_process(request, false);
        }
    }

    fn submit_to_random_process(&mut self, request: Request, escalate: bool) {
        let ingress = self
            .rng
            .random_range(0..self.simulator.processes.len() as NodeIndex);
        self.simulator.submit_request(ingress, &request, escalate);
        self.requests.push(request);
    }

    /// Commits a new update through one of `nodes`, and waits until all of them vote and serve it.
    fn check_commit(&mut self, nodes: NodeSet) -> Result<()> {
        let ingress = nodes
            .iter()
            .choose(&mut self.rng)
            .context("nodes is empty")?;
        let confirmed: Vec<_> = self
            .requests
            .iter()
            .filter(|request| matches!(self.simulator.get_reply(request), Some(Ok(_))))
            .collect();
        let update = build_update(
            self.prefix_count,
            self.simulator.get_time().as_micros() as u64,
            Some(0),
        );
        let view = self
            .simulator
            .commit_updates(ingress, &[update], self.progress_timeout)?;
        for request in confirmed {
            ensure!(
                request.is_dominated_by(view.get_table()),
                "durability: request_id {} has a receipt, but is missing at height {}",
                request.get_id(),
                view.get_height()
            );
        }
        self.simulator
            .wait_until_current(nodes, view.get_height(), self.progress_timeout)
    }

    fn check_quorum_progress(&mut self) -> Result<()> {
        let (all, honest) = (
            self.simulator.get_all_processes(),
            self.simulator.get_honest_nodes(),
        );
        let quorum = self.choose_subset(honest, self.get_quorum());
        // A lost disk counts as faulty for progress, so the quorum must have none.
        quorum
            .iter()
            .for_each(|node| self.simulator.restore_undamaged_disk(node));
        // In half of the runs the faulty nodes keep their links to the quorum.
        let excluded = if self.rng.random() {
            all - quorum
        } else {
            honest - quorum
        };
        self.simulator.apply_fault(excluded, Fault::Isolate)?;
        self.simulator.clear_faults(quorum)?;
        let start = self.simulator.get_time();
        self.check_commit(quorum)?;
        self.simulator
            .increment_count(match (self.simulator.get_time() - start).as_secs() {
                0..2 => "quorum_recoveries_in_0_to_2_s",
                2..5 => "quorum_recoveries_in_2_to_5_s",
                5..10 => "quorum_recoveries_in_5_to_10_s",
                _ => "quorum_recoveries_over_10_s",
            });
        Ok(())
    }

    fn check_convergence(&mut self) -> Result<()> {
        self.simulator
            .clear_faults(self.simulator.get_all_processes())?;
        self.check_commit(self.simulator.get_honest_nodes())
    }
}
