//! Watches the nodes of one machine while a trace plays.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use curlew_client::get_unix_time_us;
use curlew_node::{MilestoneLog, MilestoneRecord};
use curlew_testnet::{NodeState, Testnet};
use curlew_types::NodeIndex;
use futures::future::join_all;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;

use crate::replay::cpu::ThreadSampler;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

/// The names of [`HostObservation::time_fractions`].
pub const TIME_CATEGORIES: [&str; 5] = ["Programs", "Kernel", "Disk wait", "Stolen", "Idle"];
pub const STEAL_INDEX: usize = 3;
pub const IDLE_INDEX: usize = 4;

#[derive(Default, Serialize, Deserialize)]
pub struct NodeObservation {
    /// One for each poll that the node answered.
    pub clock_offsets_ms: Vec<i64>,
    /// The lowest that the node reported for each peer.
    pub round_trips_us: BTreeMap<NodeIndex, u64>,
    pub records: Vec<MilestoneRecord>,
}

impl NodeObservation {
    fn add_log(&mut self, log: MilestoneLog) {
        self.clock_offsets_ms.push(log.clock_offset_ms);
        for (peer, round_trip_us) in log.round_trips_us {
            let lowest_us = self.round_trips_us.entry(peer).or_insert(round_trip_us);
            *lowest_us = round_trip_us.min(*lowest_us);
        }
        self.records.extend(log.records);
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct HostObservation {
    pub host: usize,
    pub nodes: BTreeMap<NodeIndex, NodeObservation>,
    pub time_fractions: [f64; TIME_CATEGORIES.len()],
    /// On the busiest interface. Without one, on loopback.
    pub sent_mbit_s: f64,
    /// The sum over the host's nodes, by thread name.
    pub thread_cores: BTreeMap<String, f64>,
    /// The mean number of their threads that were runnable and waited for a core.
    pub queued_thread_count: f64,
}

fn read_cpu_ticks() -> Result<[u64; TIME_CATEGORIES.len()]> {
    let time = KernelStats::current()?.total;
    Ok([
        time.user + time.nice,
        time.system + time.irq.unwrap_or(0) + time.softirq.unwrap_or(0),
        time.iowait.unwrap_or(0),
        time.steal.unwrap_or(0),
        time.idle,
    ])
}

async fn fetch_log(address: SocketAddr, after_us: u64) -> Result<MilestoneLog> {
    let (mut stream, mut response) = (TcpStream::connect(address).await?, String::new());
    let request = format!("GET /v1/milestones?after_us={after_us} HTTP/1.0\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    stream.read_to_string(&mut response).await?;
    let (_, body) = response.split_once("\r\n\r\n").context("no HTTP body")?;
    Ok(serde_json::from_str(body)?)
}

/// Observes the nodes that this machine runs, from now until `stop` is cancelled.
pub async fn observe_host(
    testnet: Testnet,
    host: usize,
    stop: CancellationToken,
) -> Result<HostObservation> {
    let (started_at, started_us) = (Instant::now(), get_unix_time_us());
    let (first_ticks, first_devices) = (read_cpu_ticks()?, procfs::net::dev_status()?);
    let mut nodes = BTreeMap::<NodeIndex, NodeObservation>::new();
    let (mut threads, mut ticks) = (
        ThreadSampler::default(),
        tokio::time::interval(POLL_INTERVAL),
    );
    let thread_usage = loop {
        let is_last = stop.run_until_cancelled(ticks.tick()).await.is_none();
        // While a fault has stopped the whole host, it has no supervisor and no nodes.
        let (usage, statuses) = tokio::task::block_in_place(|| {
            let statuses = testnet
                .get_status()
                .map_or(Vec::new(), |status| status.nodes);
            let pids = Vec::from_iter(statuses.iter().filter_map(|status| status.pid));
            (threads.sample_threads(&pids), statuses)
        });
        let poll_node = async |node: NodeIndex| {
            let last_record = nodes.get(&node).and_then(|node| node.records.last());
            let after_us = last_record.map_or(started_us, |record| record.unix_us);
            let log = fetch_log(testnet.get_addresses().get_http_address(node), after_us);
            // A node that a fault has stopped does not answer.
            Some((
                node,
                tokio::time::timeout(FETCH_TIMEOUT, log).await.ok()?.ok()?,
            ))
        };
        let running_nodes = (testnet.get_cluster().get_all_nodes().iter().zip(statuses))
            .filter_map(|(node, status)| (status.state == NodeState::Running).then_some(node));
        let logs = join_all(running_nodes.map(poll_node)).await;
        for (node, log) in logs.into_iter().flatten() {
            nodes.entry(node).or_default().add_log(log);
        }
        if is_last {
            break usage;
        }
    };
    let (duration_s, last_ticks) = (started_at.elapsed().as_secs_f64(), read_cpu_ticks()?);
    let ticks: [_; _] =
        std::array::from_fn(|index| last_ticks[index].saturating_sub(first_ticks[index]) as f64);
    let sent_bytes = (procfs::net::dev_status()?.into_values()).filter_map(|device| {
        let byte_count = device.sent_bytes - first_devices.get(&device.name)?.sent_bytes;
        (byte_count > 0).then_some((device.name != "lo", byte_count))
    });
    Ok(HostObservation {
        host,
        nodes,
        time_fractions: ticks.map(|count| count / ticks.iter().sum::<f64>().max(1.0)),
        sent_mbit_s: sent_bytes.max().unwrap_or_default().1 as f64 * 8e-6 / duration_s,
        queued_thread_count: thread_usage
            .values()
            .map(|usage| usage.queued_s / duration_s)
            .sum(),
        thread_cores: (thread_usage.into_iter())
            .map(|(name, usage)| (name, usage.cpu_s / duration_s))
            .collect(),
    })
}
