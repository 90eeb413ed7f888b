//! Operators that submit requests in an open loop, each through its own retrying client.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::{Result, ensure};
use curlew_protocol::Refusal;
use curlew_types::{NodeIndex, NodeSet, OperatorId, RegionIndex, Request, RequestId};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Poisson;

use super::LoadOptions;
use super::report::Sample;
use crate::api::Response;
use crate::{Simulator, build_update};

pub const OPERATOR_COUNT: OperatorId = 1_000;
/// The time step of the clients. A node verifies the requests of one step as one batch.
pub const STEP: Duration = Duration::from_millis(2);
/// The busy region has this fraction of the operators in addition to its even share of the rest.
const BUSY_REGION_PROBABILITY: f64 = 0.35;
/// The time without a receipt before a failover.
const FAILOVER_DELAY: Duration = Duration::from_millis(500);
const FAILOVER_NODE_COUNT: usize = 4;
/// A client also sends one request per interval to a random node of its region.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A request without a receipt fails after this time.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// No prefix is updated twice within `REQUEST_TIMEOUT`, so no late request is merely superseded.
const PREFIX_REUSE_INTERVAL_S: u64 = 12;

struct Client {
    region: RegionIndex,
    /// The client has the distances and the cuts of this node.
    home: NodeIndex,
    /// The node that was first to deliver the latest receipt.
    ingress: NodeIndex,
    /// The nodes that have sent a false receipt.
    excluded_nodes: NodeSet,
    probe_at: Duration,
    /// The earliest time of the stream's next failover.
    failover_at: Duration,
    /// May name requests that have ended.
    request_ids: Vec<RequestId>,
}

struct Submission {
    request: Request,
    operator_id: OperatorId,
    sample_index: usize,
    /// The nodes that have not answered.
    called_nodes: NodeSet,
    was_refused: bool,
}

enum Step {
    Call(NodeIndex, Request),
    Response(Response),
    Failover(RequestId),
    Retry(RequestId),
}

pub struct Clients {
    options: LoadOptions,
    rng: ChaCha8Rng,
    pub busy_region: RegionIndex,
    clients: Vec<Client>,
    submissions: HashMap<RequestId, Submission>,
    /// By due time, in units of `STEP`.
    steps: BTreeMap<u128, Vec<Step>>,
    started_at: Duration,
    pub samples: Vec<Sample>,
    pub call_count: u64,
    pub overloaded_count: u64,
    pub unavailable_count: u64,
}

impl Clients {
    pub fn new(simulator: &Simulator, options: LoadOptions) -> Self {
        let (cluster, mut rng) = (
            &simulator.keys.cluster,
            ChaCha8Rng::seed_from_u64(!options.seed),
        );
        let all_nodes = cluster.get_all_nodes();
        let busy_region = cluster.get_region(choose_node(all_nodes, &mut rng));
        let build_client = |_| {
            let is_busy = rng.random_bool(BUSY_REGION_PROBABILITY);
            let nodes = if is_busy {
                cluster.get_region_nodes(busy_region)
            } else {
                all_nodes
            };
            let home = choose_node(nodes, &mut rng);
            Client {
                region: cluster.get_region(home),
                home,
                ingress: home,
                excluded_nodes: NodeSet::default(),
                failover_at: Duration::ZERO,
                request_ids: Vec::new(),
                probe_at: simulator.now + PROBE_INTERVAL.mul_f64(rng.random()),
            }
        };
        Self {
            clients: (0..OPERATOR_COUNT).map(build_client).collect(),
            options,
            rng,
            busy_region,
            submissions: HashMap::new(),
            steps: BTreeMap::new(),
            started_at: simulator.now,
            samples: Vec::new(),
            call_count: 0,
            overloaded_count: 0,
            unavailable_count: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.submissions.is_empty()
    }

    /// Starts the requests of one `STEP`.
    pub fn start_requests(&mut self, simulator: &mut Simulator) -> Result<()> {
        let LoadOptions {
            rate, batch_size, ..
        } = self.options;
        let mean_count = f64::from(rate) / f64::from(batch_size) * STEP.as_secs_f64();
        let prefix_count = u64::from(rate.max(batch_size)) * PREFIX_REUSE_INTERVAL_S;
        for _ in 0..self.rng.sample(Poisson::new(mean_count)?) as usize {
            let (now, sample_index) = (simulator.now, self.samples.len());
            let updates: Vec<_> = (sample_index as u64 * u64::from(batch_size)..)
                .take(batch_size as usize)
                .map(|index| build_update((index % prefix_count) as u32, index + 1, Some(1)))
                .collect();
            let operator_id = self.rng.random_range(0..OPERATOR_COUNT);
            let request = simulator.sign_updates_as(operator_id, &updates)?;
            let (request_id, client) = (request.get_id(), &mut self.clients[operator_id as usize]);
            self.samples.push(Sample {
                region: client.region,
                started_at: now - self.started_at,
                latency: None,
            });
            client
                .request_ids
                .retain(|id| self.submissions.contains_key(id));
            client.request_ids.push(request_id);
            let mut nodes = NodeSet::from_node(client.ingress);
            if now >= client.probe_at {
                client.probe_at = now + PROBE_INTERVAL;
                let local_nodes = simulator.keys.cluster.get_region_nodes(client.region);
                nodes.insert(choose_node(local_nodes, &mut self.rng));
            }
            let submission = Submission {
                request,
                operator_id,
                sample_index,
                called_nodes: NodeSet::default(),
                was_refused: false,
            };
            self.submissions.insert(request_id, submission);
            self.call_nodes(simulator, request_id, nodes);
            self.schedule_step(now + FAILOVER_DELAY, Step::Failover(request_id));
        }
        Ok(())
    }

    /// Runs the clients and the cluster for one `STEP`.
    pub fn run_step(&mut self, simulator: &mut Simulator) -> Result<()> {
        for response in simulator.take_responses() {
            if let Some(submission) = self.submissions.get(&response.request_id)
                && let home = self.clients[submission.operator_id as usize].home
                && let Some(delay) = simulator.network.find_path(response.process, home)
            {
                self.schedule_step(simulator.now + delay, Step::Response(response));
            }
        }
        let mut calls: BTreeMap<NodeIndex, Vec<Request>> = BTreeMap::new();
        let due_index = simulator.now.as_nanos() / STEP.as_nanos();
        while let Some(entry) = (self.steps.first_entry()).filter(|entry| *entry.key() <= due_index)
        {
            for step in entry.remove() {
                match step {
                    Step::Call(node, call) => calls.entry(node).or_default().push(call),
                    Step::Response(response) => self.handle_response(simulator, response)?,
                    Step::Failover(request_id) => self.repeat_request(simulator, request_id, true),
                    Step::Retry(request_id) => self.repeat_request(simulator, request_id, false),
                }
            }
        }
        for (node, calls) in calls {
            simulator.send_calls(node, calls);
        }
        simulator.run_for(STEP)
    }

    fn schedule_step(&mut self, time: Duration, step: Step) {
        let index = time.as_nanos() / STEP.as_nanos();
        self.steps.entry(index).or_default().push(step);
    }

    fn call_nodes(&mut self, simulator: &Simulator, request_id: RequestId, nodes: NodeSet) {
        let submission = (self.submissions.get_mut(&request_id)).expect("the request is running");
        let nodes = nodes - submission.called_nodes;
        submission.called_nodes |= nodes;
        let home = self.clients[submission.operator_id as usize].home;
        let request = submission.request.clone();
        for node in nodes.iter() {
            self.call_count += 1;
            if let Some(delay) = simulator.network.find_path(home, node) {
                self.schedule_step(simulator.now + delay, Step::Call(node, request.clone()));
            }
        }
    }

    /// After a timeout a request goes to several more nodes, and after a refusal to one.
    fn repeat_request(&mut self, simulator: &Simulator, request_id: RequestId, is_timeout: bool) {
        let Some(submission) = self.submissions.get(&request_id) else {
            return;
        };
        let started_at = self.started_at + self.samples[submission.sample_index].started_at;
        if simulator.now >= started_at + REQUEST_TIMEOUT {
            self.submissions.remove(&request_id);
            return;
        }
        let (now, operator_id) = (simulator.now, submission.operator_id);
        let candidates = simulator.keys.cluster.get_all_nodes()
            - submission.called_nodes
            - self.clients[operator_id as usize].excluded_nodes;
        let node_count = match (is_timeout, submission.called_nodes.is_empty()) {
            (true, false) if self.options.fails_over_each_request => FAILOVER_NODE_COUNT,
            (true, false) if now >= self.clients[operator_id as usize].failover_at => {
                if let Some(node) = candidates.iter().choose(&mut self.rng) {
                    self.move_stream(simulator, operator_id, node);
                }
                FAILOVER_NODE_COUNT
            }
            (false, true) => 1,
            _ => 0,
        };
        let nodes = candidates.iter().sample(&mut self.rng, node_count);
        self.call_nodes(simulator, request_id, nodes.into_iter().collect());
        if is_timeout {
            let delay = FAILOVER_DELAY * (1 + u32::from(self.options.fails_over_each_request));
            self.schedule_step(now + delay, Step::Failover(request_id));
        }
    }

    /// Sends `node` all requests for which the operator's client awaits an answer.
    fn move_stream(&mut self, simulator: &Simulator, operator_id: OperatorId, node: NodeIndex) {
        let client = &mut self.clients[operator_id as usize];
        (client.ingress, client.failover_at) = (node, simulator.now + FAILOVER_DELAY);
        for request_id in client.request_ids.clone() {
            if (self.submissions.get(&request_id))
                .is_some_and(|submission| !submission.called_nodes.is_empty())
            {
                self.call_nodes(simulator, request_id, NodeSet::from_node(node));
            }
        }
    }

    fn handle_response(&mut self, simulator: &Simulator, response: Response) -> Result<()> {
        let Response {
            process,
            request_id,
            result,
        } = response;
        let Some(submission) = self.submissions.get_mut(&request_id) else {
            return Ok(());
        };
        let now = simulator.now;
        match result {
            Ok(view) if submission.request.is_dominated_by(view.get_table()) => {
                let sample = &mut self.samples[submission.sample_index];
                sample.latency = Some(now - self.started_at - sample.started_at);
                let (operator_id, has_won) =
                    (submission.operator_id, submission.called_nodes.len() > 1);
                let client = &mut self.clients[operator_id as usize];
                let has_won = has_won
                    && process != client.ingress
                    && submission.called_nodes.contains(client.ingress);
                self.submissions.remove(&request_id);
                if has_won {
                    client.ingress = process;
                    if sample.latency > Some(FAILOVER_DELAY)
                        && !self.options.fails_over_each_request
                    {
                        self.move_stream(simulator, operator_id, process);
                    }
                }
                return Ok(());
            }
            Ok(_) => {
                let (operator_id, all_nodes) = (
                    submission.operator_id,
                    simulator.keys.cluster.get_all_nodes(),
                );
                let client = &mut self.clients[operator_id as usize];
                client.excluded_nodes.insert(process);
                if client.ingress == process {
                    let node = choose_node(all_nodes - client.excluded_nodes, &mut self.rng);
                    self.move_stream(simulator, operator_id, node);
                }
            }
            Err(Refusal::Overloaded(_)) => self.overloaded_count += 1,
            Err(refusal) => {
                ensure!(
                    matches!(refusal, Refusal::Unavailable(_)),
                    "process {process} refuses a request: {refusal}"
                );
                self.unavailable_count += 1;
            }
        }
        let submission = (self.submissions.get_mut(&request_id)).expect("the request is running");
        submission.called_nodes.remove(process);
        let was_refused = std::mem::replace(&mut submission.was_refused, true);
        let retry_delay = Duration::from_millis(self.options.retry_delay_ms.into());
        self.schedule_step(
            now + retry_delay * u32::from(was_refused),
            Step::Retry(request_id),
        );
        Ok(())
    }
}

fn choose_node(nodes: NodeSet, rng: &mut ChaCha8Rng) -> NodeIndex {
    nodes.iter().choose(rng).expect("nodes is not empty")
}
