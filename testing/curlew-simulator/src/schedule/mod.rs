//! The run that a seed selects: random faults under load, then progress with exactly a quorum,
//! then the return of all honest nodes. Some seeds then change the epoch, and repeat these steps.

mod fault_kinds;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use curlew_types::{NodeIndex, NodeSet, Request};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::fault_kinds::{FAULT_KINDS, FaultKind};
use super::adversary::choose_behavior;
use super::oracle::derive_thresholds;
use super::{Config, EpochChange, Fault, Resources, Simulator, Statistics, build_update};

/// A new cluster has its first certificate shortly after this time.
const STARTUP_DURATION: Duration = Duration::from_millis(2500);
/// Allows for a cold start and a long run of terms whose proposers are outside the healed quorum.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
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
    /// Simulated seconds that each step after the heal may take. Lower it to find slow recoveries [default: 10]
    #[arg(long, value_name = "SECONDS")]
    pub progress_timeout_s: Option<u16>,
    /// Print every fault, event and action to stderr
    #[arg(long = "trace")]
    pub is_traced: bool,
}

/// Runs one seed. A panic in the code under test is a failure like any other.
pub fn run_seed(seed: u64, options: SeedOptions) -> Result<Statistics> {
    let run = || {
        let mut schedule = Schedule::new(seed, options)?;
        schedule.run_epoch()?;
        if schedule.rng.random_ratio(1, 4) {
            schedule.change_epoch().context("during the epoch change")?;
            schedule.run_epoch().context("in the second epoch")?;
        }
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
                config
                    .behaviors
                    .insert(node, choose_behavior(faulty_nodes, &mut rng));
            }
        }
        if rng.random_ratio(1, 8) {
            config.resources = Some(Resources {
                region_mbit_s: None,
                host_node_count: 1,
                host_datagrams_per_s: 50_000.0,
                core_count: rng.random_range(0.25..2.0),
                link_mbit_s: rng.random_range(5.0..100.0),
                call_us: 100,
                steal_percent: 0,
            });
        }
        let mut simulator = Simulator::new(config)?;
        if simulator.config.resources.is_some() {
            simulator.increment_count("seeds_with_limited_resources");
        }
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

    fn run_epoch(&mut self) -> Result<()> {
        self.inject_faults().context("under faults")?;
        self.check_quorum_progress()
            .context("with exactly a quorum healed")?;
        self.check_convergence()
            .context("with all honest nodes healed")
    }

    /// Seals random processes under load and crashes, then starts some of them in the next epoch.
    /// The quorum that holds the starting table includes every faulty node.
    fn change_epoch(&mut self) -> Result<()> {
        let (all, honest) = (
            self.simulator.get_all_processes(),
            self.simulator.get_honest_nodes(),
        );
        for _ in 0..3 {
            for process in self.choose_targets().iter() {
                self.simulator.send_seal(process);
                self.run_load(Duration::from_millis(50))?;
            }
            if self.rng.random() {
                self.inject_fault(FaultKind::Crash)?;
            }
        }
        let deadline = self.simulator.get_time() + self.progress_timeout;
        while self.simulator.build_starting_table().is_none() {
            ensure!(
                self.simulator.get_time() < deadline,
                "no quorum answers the seal\n{}",
                self.simulator
            );
            for process in self.choose_targets().iter() {
                self.simulator.send_seal(process);
            }
            self.run_load(Duration::from_millis(100))?;
        }
        let faulty = self.simulator.oracle.get_faulty_nodes();
        let replaced_count = self.rng.random_range(0..=honest.len());
        let change = EpochChange {
            holders: faulty,
            replaced_nodes: self.choose_subset(honest, replaced_count),
            collects_tombstones: self.rng.random(),
            ..EpochChange::default()
        };
        self.simulator.change_epoch(change)?;
        if change.collects_tombstones {
            // An ingress refuses expired requests before they reach its replica.
            self.requests.clear();
        }
        let (restarted, late) = (self.choose_targets(), self.choose_targets());
        self.simulator.apply_fault(restarted, Fault::PowerLoss)?;
        self.simulator.apply_fault(all - late, Fault::Start)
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
            self.submit_to_random_process(request);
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
                self.submit_to_random_process(request.clone());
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
            self.submit_to_random_process(request);
        }
    }

    fn submit_to_random_process(&mut self, request: Request) {
        let ingress = self
            .rng
            .random_range(0..self.simulator.processes.len() as NodeIndex);
        self.simulator.submit_request(ingress, &request);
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
