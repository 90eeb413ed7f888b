//! Operators that submit requests in an open loop, and retry them as `replay` does.

use std::time::Duration;

use anyhow::Result;
use curlew_table::Update;
use curlew_types::{NodeIndex, OperatorId, RegionIndex};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Poisson;

use super::client::Submission;
use super::clients::Clients;
use super::report::Sample;
use super::rewrite::Rewrite;
use super::timers::{STEP, Timers};
use super::{LoadOptions, Scenario};
use crate::{Simulator, build_update};

pub const OPERATOR_COUNT: OperatorId = 1_000;
const REWRITE_OPERATOR: OperatorId = OPERATOR_COUNT;
const UPDATE_BYTES: f64 = 22.0;
const REQUEST_OVERHEAD_BYTES: f64 = 85.0;
/// The busy region has this fraction of the operators in addition to its even share of the rest.
const BUSY_REGION_PROBABILITY: f64 = 0.35;
/// A request without a receipt fails after this time.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// No prefix is updated twice within `REQUEST_TIMEOUT`, so no late request is merely superseded.
const PREFIX_REUSE_INTERVAL_S: u64 = 12;
/// The clients connect in the first quarter of this time before the load.
const WARM_UP_DURATION: Duration = Duration::from_secs(4);

pub struct Workload {
    pub clients: Clients,
    pub busy_region: RegionIndex,
    pub samples: Vec<Sample>,
    /// The last time without a quorum, since the start of the load.
    pub last_outage_at: Option<Duration>,
    pub options: LoadOptions,
    rewrite: Option<Rewrite>,
    /// The region and the client's index of each operator.
    operators: Vec<(RegionIndex, usize)>,
    rng: ChaCha8Rng,
    prefix_count: u64,
    retries: Timers<(usize, Submission)>,
    running_count: usize,
    started_at: Duration,
}

impl Workload {
    /// Runs the cluster until each client has the connections of a running one.
    pub fn start(simulator: &mut Simulator, options: &LoadOptions) -> Result<Self> {
        let (cluster, mut rng) = (
            &simulator.keys.cluster,
            ChaCha8Rng::seed_from_u64(!options.seed),
        );
        let busy_region = rng.random_range(0..cluster.get_region_count());
        let (mut locations, mut operators) = (Vec::<NodeIndex>::new(), Vec::new());
        for _ in 0..OPERATOR_COUNT {
            let nodes = match rng.random_bool(BUSY_REGION_PROBABILITY) {
                true => cluster.get_region_nodes(busy_region),
                false => cluster.get_all_nodes(),
            };
            let location = nodes.iter().choose(&mut rng).expect("nodes is not empty");
            let region = cluster.get_region(location);
            let is_shared =
                |other: &NodeIndex| options.has_gateways && cluster.get_region(*other) == region;
            let index = locations.iter().position(is_shared).unwrap_or_else(|| {
                locations.push(location);
                locations.len() - 1
            });
            operators.push((region, index));
        }
        if matches!(options.scenario, Scenario::Bulk) {
            let location =
                (cluster.get_all_nodes().iter().choose(&mut rng)).expect("there are nodes");
            operators.push((cluster.get_region(location), locations.len()));
            locations.push(location);
        }
        let max_rate = options.rate * options.scenario.get_rate_factor();
        let mut workload = Self {
            clients: Clients::new(simulator, &locations, options.client_core_count, &mut rng)?,
            busy_region,
            samples: Vec::new(),
            last_outage_at: None,
            options: *options,
            rewrite: None,
            operators,
            rng,
            prefix_count: u64::from(max_rate.max(options.batch_size)) * PREFIX_REUSE_INTERVAL_S,
            retries: Timers::default(),
            running_count: 0,
            started_at: simulator.now + WARM_UP_DURATION,
        };
        let request = simulator.sign_updates_as(0, &[build_update(0, 0, Some(1))])?;
        for index in 0..locations.len() {
            let submission = Submission {
                request: request.clone(),
                sample_index: None,
                failure_count: 0,
            };
            let delay = (WARM_UP_DURATION / 4).mul_f64(workload.rng.random());
            (workload.retries).insert(simulator.now + delay, (index, submission));
        }
        while simulator.now < workload.started_at {
            workload.run_step(simulator)?;
        }
        Ok(workload)
    }

    pub fn is_idle(&self) -> bool {
        self.running_count == 0
    }

    /// Starts the requests of one `STEP`, at `rate` updates per second.
    pub fn start_requests(&mut self, simulator: &mut Simulator, rate: u32) -> Result<()> {
        let mean_count = f64::from(rate) / f64::from(self.options.batch_size) * STEP.as_secs_f64();
        // The dispatcher takes a version for the time of signing.
        let version = simulator.now.as_micros() as u64;
        for _ in 0..self.rng.sample(Poisson::new(mean_count)?) as usize {
            let updates: Vec<_> = (self.samples.len() as u64
                * u64::from(self.options.batch_size)..)
                .take(self.options.batch_size as usize)
                .map(|index| build_update((index % self.prefix_count) as u32, version, Some(1)))
                .collect();
            let operator_id = self.rng.random_range(0..OPERATOR_COUNT);
            self.start_request(simulator, operator_id, &updates)?;
        }
        Ok(())
    }

    pub fn start_rewrite(&mut self, now: Duration) {
        self.rewrite = Some(Rewrite::new(now));
    }

    pub fn start_rewrite_requests(&mut self, simulator: &mut Simulator) -> Result<()> {
        while let Some(updates) = (self.rewrite.as_mut())
            .and_then(|rewrite| rewrite.poll_request(&self.options, simulator.now))
        {
            self.start_request(simulator, REWRITE_OPERATOR, &updates)?;
        }
        Ok(())
    }

    fn start_request(
        &mut self,
        simulator: &mut Simulator,
        operator_id: OperatorId,
        updates: &[Update],
    ) -> Result<()> {
        let (region, client_index) = self.operators[operator_id as usize];
        let submission = Submission {
            request: simulator.sign_updates_as(operator_id, updates)?,
            sample_index: Some(self.samples.len()),
            failure_count: 0,
        };
        self.clients.submit_request(client_index, submission);
        self.running_count += 1;
        self.samples.push(Sample {
            region,
            started_at: simulator.now - self.started_at,
            latency: None,
            is_unavailable: false,
            is_rewrite: operator_id == REWRITE_OPERATOR,
        });
        Ok(())
    }

    /// Returns the bandwidth that one copy of each request needs.
    pub fn compute_mbit_s(&self) -> f64 {
        let update_bytes =
            UPDATE_BYTES + REQUEST_OVERHEAD_BYTES / f64::from(self.options.batch_size);
        f64::from(self.options.rate) * update_bytes * 8e-6
    }

    /// Runs the clients, the colluding operator and the cluster for one `STEP`.
    pub fn run_step(&mut self, simulator: &mut Simulator) -> Result<()> {
        for (client_index, submission) in self.retries.take_due(simulator.now) {
            self.clients.submit_request(client_index, submission);
        }
        for (client_index, mut submission, has_receipt) in self.clients.run_step(simulator) {
            let Some(sample) = (submission.sample_index).map(|index| &mut self.samples[index])
            else {
                continue;
            };
            let age = simulator.now - self.started_at - sample.started_at;
            let delay = MAX_RETRY_DELAY
                .min(MIN_RETRY_DELAY * 2u32.saturating_pow(submission.failure_count));
            let may_retry = self.options.retries_without_quorum
                || self.last_outage_at < Some(sample.started_at + age);
            if has_receipt || !may_retry || age + delay >= REQUEST_TIMEOUT {
                sample.latency = (has_receipt && age <= REQUEST_TIMEOUT).then_some(age);
                sample.is_unavailable =
                    sample.latency.is_none() && self.last_outage_at >= Some(sample.started_at);
                self.running_count -= 1;
                if let Some(rewrite) = self.rewrite.as_mut().filter(|_| sample.is_rewrite) {
                    rewrite.finish_request();
                }
            } else {
                submission.failure_count += 1;
                let retry_at = simulator.now + delay.mul_f64(self.rng.random_range(0.5..1.0));
                self.retries.insert(retry_at, (client_index, submission));
            }
        }
        simulator.submit_colluding_requests()?;
        simulator.run_for(STEP)
    }
}
