//! Operators that submit requests in an open loop, and retry them as `replay` does.

use std::time::Duration;

use anyhow::Result;
use curlew_types::{NodeIndex, OperatorId, RegionIndex};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Poisson;

use super::LoadOptions;
use super::client::Submission;
use super::clients::Clients;
use super::report::Sample;
use super::timers::{STEP, Timers};
use crate::{Simulator, build_update};

pub const OPERATOR_COUNT: OperatorId = 1_000;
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
    retries_without_quorum: bool,
    /// The region and the client's index of each operator.
    operators: Vec<(RegionIndex, usize)>,
    rng: ChaCha8Rng,
    batch_size: u32,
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
        let max_rate = options.rate * options.scenario.get_rate_factor();
        let mut workload = Self {
            clients: Clients::new(simulator, &locations, options.client_core_count, &mut rng)?,
            busy_region,
            samples: Vec::new(),
            last_outage_at: None,
            retries_without_quorum: options.retries_without_quorum,
            operators,
            rng,
            batch_size: options.batch_size,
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
        let mean_count = f64::from(rate) / f64::from(self.batch_size) * STEP.as_secs_f64();
        // The dispatcher takes a version for the time of signing.
        let version = simulator.now.as_micros() as u64;
        for _ in 0..self.rng.sample(Poisson::new(mean_count)?) as usize {
            let updates: Vec<_> = (self.samples.len() as u64 * u64::from(self.batch_size)..)
                .take(self.batch_size as usize)
                .map(|index| build_update((index % self.prefix_count) as u32, version, Some(1)))
                .collect();
            let operator_id = self.rng.random_range(0..OPERATOR_COUNT);
            let (region, client_index) = self.operators[operator_id as usize];
            let submission = Submission {
                request: simulator.sign_updates_as(operator_id, &updates)?,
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
            });
        }
        Ok(())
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
            let may_retry =
                self.retries_without_quorum || self.last_outage_at < Some(sample.started_at + age);
            if has_receipt || !may_retry || age + delay >= REQUEST_TIMEOUT {
                sample.latency = (has_receipt && age <= REQUEST_TIMEOUT).then_some(age);
                sample.is_unavailable =
                    sample.latency.is_none() && self.last_outage_at >= Some(sample.started_at);
                self.running_count -= 1;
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
