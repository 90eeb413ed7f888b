//! Samples the nodes' resource use and progress once per second.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use curlew_node::read_process_usage;
use curlew_rpc::proto::NodeStatus;
use curlew_types::{NodeIndex, NodeSet};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::Run;
use super::cpu::{MachineTime, ThreadSampler, ThreadUsage};
use super::outcomes::{Outcome, Status};
use super::subscribers::{SubscriberTotals, Subscribers};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// A node whose view is older than this counts as stale.
pub const STALE_AGE_MS: u64 = 2000;
const MIB: f64 = (1 << 20) as f64;

/// Node figures cover the honest nodes that the faults have not stopped.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Sample {
    pub time_s: f64,
    pub measured_node_count: usize,
    /// CPU time since the first sample.
    pub node_cpu_s: f64,
    /// The same for the harness: clients, relays and the proxy.
    pub harness_cpu_s: f64,
    /// By thread name. Empty for nodes on other machines.
    pub node_threads: BTreeMap<String, ThreadUsage>,
    pub harness_threads: BTreeMap<String, ThreadUsage>,
    /// The CPUs that the harness and the honest nodes on its machine may use.
    pub machine: MachineTime,
    pub max_node_rss_mib: f64,
    pub mean_node_rss_mib: f64,
    pub max_node_disk_mib: f64,
    /// Bytes between regions since the first sample, as the proxy counts them.
    pub wide_area_bytes: u64,
    /// Catch-up messages between regions since the nodes started, without QUIC framing.
    pub catch_up_bytes: u64,
    /// Pairing checks since the first sample.
    pub bls_verification_count: u64,
    /// Signatures of nodes and operators verified since the first sample.
    pub ed25519_verification_count: u64,
    /// The connections that clients have opened for requests since the first sample.
    pub opened_connection_count: u64,
    /// Transmissions of requests after their first, since the first sample.
    pub hedged_request_count: u64,
    /// Requests that nodes have announced since the first sample.
    pub announced_request_count: u64,
    pub stale_node_count: usize,
    pub term: u64,
    pub proposer: NodeIndex,
    pub subscribers: SubscriberTotals,
    /// Bytes that a subscriber received per committed update, since the first sample.
    pub subscriber_bytes_per_update: f64,
    /// CPU time of `--subscriber-node` since the first sample.
    pub subscriber_node_cpu_s: f64,
}

/// Combines simultaneous samples of disjoint sets of nodes. `parts` is not empty.
pub fn merge_samples(parts: &[&Sample]) -> Sample {
    let sum_values = |get: fn(&Sample) -> f64| parts.iter().map(|part| get(part)).sum::<f64>();
    let sum_counts = |get: fn(&Sample) -> u64| parts.iter().map(|part| get(part)).sum();
    let find_max = |get: fn(&Sample) -> f64| parts.iter().map(|part| get(part)).fold(0.0, f64::max);
    let measured_node_count: usize = parts.iter().map(|part| part.measured_node_count).sum();
    let terms = parts.iter().map(|part| (part.term, part.proposer));
    let (term, proposer) = terms.max().unwrap_or_default();
    let total_rss_mib = sum_values(|part| part.mean_node_rss_mib * part.measured_node_count as f64);
    let mut harness_threads = BTreeMap::<_, ThreadUsage>::new();
    for (name, usage) in parts.iter().flat_map(|part| &part.harness_threads) {
        let sum = harness_threads.entry(name.clone()).or_default();
        sum.cpu_s += usage.cpu_s;
        sum.queued_s += usage.queued_s;
        sum.max_thread_cpu_s = sum.max_thread_cpu_s.max(usage.max_thread_cpu_s);
    }
    Sample {
        node_threads: BTreeMap::new(),
        harness_threads,
        machine: MachineTime {
            busy_s: sum_values(|part| part.machine.busy_s),
            idle_s: sum_values(|part| part.machine.idle_s),
            steal_s: sum_values(|part| part.machine.steal_s),
        },
        time_s: find_max(|part| part.time_s),
        measured_node_count,
        node_cpu_s: sum_values(|part| part.node_cpu_s),
        harness_cpu_s: sum_values(|part| part.harness_cpu_s),
        max_node_rss_mib: find_max(|part| part.max_node_rss_mib),
        mean_node_rss_mib: total_rss_mib / measured_node_count.max(1) as f64,
        max_node_disk_mib: find_max(|part| part.max_node_disk_mib),
        wide_area_bytes: sum_counts(|part| part.wide_area_bytes),
        catch_up_bytes: sum_counts(|part| part.catch_up_bytes),
        bls_verification_count: sum_counts(|part| part.bls_verification_count),
        ed25519_verification_count: sum_counts(|part| part.ed25519_verification_count),
        opened_connection_count: sum_counts(|part| part.opened_connection_count),
        hedged_request_count: sum_counts(|part| part.hedged_request_count),
        announced_request_count: sum_counts(|part| part.announced_request_count),
        stale_node_count: parts.iter().map(|part| part.stale_node_count).sum(),
        term,
        proposer,
        subscribers: parts.iter().map(|part| part.subscribers).sum(),
        subscriber_bytes_per_update: 0.0,
        subscriber_node_cpu_s: sum_values(|part| part.subscriber_node_cpu_s),
    }
}

pub fn read_cpu_s(pid: u32) -> f64 {
    read_process_usage(pid).map_or(0.0, |(cpu_time, _)| cpu_time.as_secs_f64())
}

/// Asks `nodes` for their status, and updates `run.proposer`. Returns the number of stale nodes,
/// and the answers.
pub async fn poll_statuses(run: &Run, nodes: NodeSet) -> (usize, Vec<(NodeIndex, NodeStatus)>) {
    let fetch_status = |node| async move {
        let result = tokio::time::timeout(STATUS_TIMEOUT, run.monitor.get_status(node)).await;
        Some((node, result.ok()?.ok()?))
    };
    let answers = join_all(nodes.iter().map(fetch_status)).await;
    let statuses: Vec<_> = answers.into_iter().flatten().collect();
    let (mut stale_node_count, mut counts) = (nodes.len(), BTreeMap::<_, usize>::new());
    for (_, status) in &statuses {
        stale_node_count -= usize::from(status.age_ms.is_some_and(|age_ms| age_ms < STALE_AGE_MS));
        if let Some(proposer) = status.proposer {
            *counts
                .entry((status.term, proposer as NodeIndex))
                .or_default() += 1;
        }
    }
    // Within a term, the role moves between two nodes.
    if let Some((polled, _)) = (counts.into_iter()).max_by_key(|((term, _), count)| (*term, *count))
    {
        let mut newest = run.proposer.lock();
        if polled.0 >= newest.0 {
            *newest = polled;
        }
    }
    (stale_node_count, statuses)
}

/// Fills in `subscriber_bytes_per_update`, once the requests' outcomes are known.
pub fn set_bytes_per_update(samples: &mut [Sample], outcomes: &[Outcome], subscriber_count: usize) {
    let mut update_counts = vec![0; samples.len() + 1];
    for outcome in outcomes {
        if let Status::Committed(_) = outcome.status {
            let time_s = outcome.finished_at.as_secs_f64();
            update_counts[samples.partition_point(|sample| sample.time_s < time_s)] +=
                outcome.update_count;
        }
    }
    let (mut first_bytes, mut delivery_count) = (None, 0);
    for (sample, update_count) in samples.iter_mut().zip(update_counts) {
        let total_bytes = sample.subscribers.received_bytes;
        let byte_count = total_bytes - *first_bytes.get_or_insert(total_bytes);
        delivery_count += update_count * subscriber_count as u64;
        if delivery_count > 0 {
            sample.subscriber_bytes_per_update = byte_count as f64 / delivery_count as f64;
        }
    }
}

#[derive(PartialEq, Eq, Hash)]
enum Counter {
    CpuMicroseconds,
    BlsVerifications,
    Ed25519Verifications,
    AnnouncedRequests,
    OpenedConnections,
    HedgedRequests,
}

#[derive(Default)]
struct Sampler {
    subscriber_node: Option<NodeIndex>,
    /// Its totals carry over from one sample to the next.
    sample: Sample,
    /// By the index of a node or a client.
    last_values: HashMap<(usize, Counter), u64>,
    catch_up_bytes: BTreeMap<NodeIndex, u64>,
    node_threads: ThreadSampler,
    harness_threads: ThreadSampler,
}

impl Sampler {
    fn begin_sample(&mut self, time: Duration) {
        self.sample = Sample {
            time_s: time.as_secs_f64(),
            measured_node_count: 0,
            max_node_rss_mib: 0.0,
            mean_node_rss_mib: 0.0,
            max_node_disk_mib: 0.0,
            ..std::mem::take(&mut self.sample)
        };
    }

    /// Returns the increase since the last value. A lower `value` is that of a restarted node, or of a new epoch.
    fn update_counter(&mut self, index: impl Into<usize>, counter: Counter, value: u64) -> u64 {
        let last_value = self.last_values.insert((index.into(), counter), value);
        last_value.map_or(0, |last| value.checked_sub(last).unwrap_or(value))
    }

    fn add_process(&mut self, node: NodeIndex, cpu_time_us: u64, resident_bytes: u64) {
        let cpu_s = self.update_counter(node, Counter::CpuMicroseconds, cpu_time_us) as f64 / 1e6;
        let (sample, rss_mib) = (&mut self.sample, resident_bytes as f64 / MIB);
        sample.measured_node_count += 1;
        sample.node_cpu_s += cpu_s;
        if Some(node) == self.subscriber_node {
            sample.subscriber_node_cpu_s += cpu_s;
        }
        sample.max_node_rss_mib = sample.max_node_rss_mib.max(rss_mib);
        sample.mean_node_rss_mib +=
            (rss_mib - sample.mean_node_rss_mib) / sample.measured_node_count as f64;
    }

    /// Reads the proxy's counters, `/proc` and the data directories, so a stalled node is included.
    fn add_local_nodes(&mut self, run: &Run) -> Result<()> {
        let status = run.testnet.get_status()?;
        self.sample.wide_area_bytes = status.proxy.wide_area_bytes;
        let (nodes, get_pid) = (run.get_measured_nodes(), |node| {
            status.nodes[usize::from(node)].pid
        });
        let pids: Vec<_> = nodes.iter().filter_map(get_pid).collect();
        self.sample.node_threads = self.node_threads.sample_threads(&pids);
        for node in nodes.iter() {
            let Some((cpu_time, resident_bytes)) = get_pid(node).and_then(read_process_usage)
            else {
                continue;
            };
            self.add_process(node, cpu_time.as_micros() as u64, resident_bytes);
            // A file that log truncation removes meanwhile counts as empty.
            let files = std::fs::read_dir(run.testnet.get_data_directory(node))
                .into_iter()
                .flatten();
            let disk_bytes: u64 = files
                .filter_map(|file| Some(file.ok()?.metadata().ok()?.len()))
                .sum();
            self.sample.max_node_disk_mib =
                self.sample.max_node_disk_mib.max(disk_bytes as f64 / MIB);
        }
        Ok(())
    }

    fn add_clients(&mut self, run: &Run) {
        for (index, client) in run.writers.iter_clients().enumerate() {
            let counts = client.get_submit_counts();
            self.sample.opened_connection_count += self.update_counter(
                index,
                Counter::OpenedConnections,
                counts.opened_stream_count,
            );
            self.sample.hedged_request_count +=
                self.update_counter(index, Counter::HedgedRequests, counts.hedged_request_count);
        }
    }

    fn add_status(&mut self, node: NodeIndex, status: &NodeStatus, is_remote: bool) {
        let usage = status.usage.unwrap_or_default();
        if is_remote {
            self.add_process(node, usage.cpu_time_us, usage.resident_bytes);
        }
        self.sample.bls_verification_count += self.update_counter(
            node,
            Counter::BlsVerifications,
            usage.bls_verification_count,
        );
        self.sample.ed25519_verification_count += self.update_counter(
            node,
            Counter::Ed25519Verifications,
            usage.ed25519_verification_count,
        );
        self.sample.announced_request_count += self.update_counter(
            node,
            Counter::AnnouncedRequests,
            status.announced_request_count,
        );
        self.catch_up_bytes
            .insert(node, status.wide_area_catch_up_bytes);
        self.sample.catch_up_bytes = self.catch_up_bytes.values().sum();
    }
}

/// Samples until `stop` is cancelled, and once more then.
pub async fn collect_samples(
    run: Arc<Run>,
    subscribers: Subscribers,
    subscriber_node: Option<NodeIndex>,
    start: Instant,
    stop: CancellationToken,
) -> Result<Vec<Sample>> {
    let is_remote = run.testnet.get_spec().is_distributed();
    let mut sampler = Sampler {
        subscriber_node,
        ..Sampler::default()
    };
    let (mut samples, mut first_wide_area_bytes) = (Vec::new(), None);
    let mut harness_pids = vec![std::process::id()];
    if !is_remote {
        harness_pids.push(run.testnet.get_status()?.supervisor_pid);
    }
    let read_harness_cpu_s = || harness_pids.iter().copied().map(read_cpu_s).sum::<f64>();
    let first_cpu_s = read_harness_cpu_s();
    let mut ticks = tokio::time::interval_at(start.into(), SAMPLE_INTERVAL);
    loop {
        let is_last = stop.run_until_cancelled(ticks.tick()).await.is_none();
        sampler.begin_sample(start.elapsed());
        let (harness_cpu_s, subscribers) =
            (read_harness_cpu_s() - first_cpu_s, subscribers.get_totals());
        sampler.add_clients(&run);
        sampler.sample.machine = MachineTime::read(&run.cpus.honest)?;
        sampler.sample.harness_threads = sampler.harness_threads.sample_threads(&harness_pids);
        if !is_remote {
            tokio::task::block_in_place(|| sampler.add_local_nodes(&run))?;
        }
        let (stale_node_count, statuses) = poll_statuses(&run, run.get_measured_nodes()).await;
        for (node, status) in &statuses {
            sampler.add_status(*node, status, is_remote);
        }
        let ((term, proposer), total_bytes) =
            (*run.proposer.lock(), sampler.sample.wide_area_bytes);
        samples.push(Sample {
            harness_cpu_s,
            wide_area_bytes: total_bytes - *first_wide_area_bytes.get_or_insert(total_bytes),
            stale_node_count,
            term,
            proposer,
            subscribers,
            ..sampler.sample.clone()
        });
        if is_last {
            return Ok(samples);
        }
    }
}
