//! Samples the nodes' resource use and progress once per second.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use curlew_client::Client;
use curlew_types::NodeIndex;
use futures::future::join_all;
use procfs::process::Process;
use serde::Serialize;
use tokio_util::sync::CancellationToken;

use super::Run;
use super::subscribers::{SubscriberTotals, Subscribers};
use super::writers::{Outcome, Status};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// A node whose view is older than this counts as stale.
pub const STALE_AGE_MS: u64 = 2000;
const MIB: f64 = (1 << 20) as f64;

/// Node figures cover the honest nodes that the faults have not stopped.
#[derive(Default, Serialize)]
pub struct Sample {
    pub time_s: f64,
    /// CPU time since the first sample.
    pub node_cpu_s: f64,
    /// The same for the harness process: clients, relays and the proxy.
    pub harness_cpu_s: f64,
    pub max_node_rss_mib: f64,
    pub mean_node_rss_mib: f64,
    pub max_node_disk_mib: f64,
    /// Bytes between regions since the first sample.
    pub wide_area_bytes: u64,
    /// Catch-up messages between regions since the nodes started, without QUIC framing.
    pub catch_up_bytes: u64,
    pub stale_node_count: usize,
    pub term: u64,
    pub proposer: NodeIndex,
    pub subscribers: SubscriberTotals,
    /// Bytes that a subscriber received per committed update, since the first sample.
    pub subscriber_bytes_per_update: f64,
    /// CPU time of `--subscriber-node` since the first sample.
    pub subscriber_node_cpu_s: f64,
}

/// Returns CPU seconds and resident MiB, or `None` if the process has ended.
pub fn read_process_usage(pid: u32) -> Option<(f64, f64)> {
    let stat = Process::new(pid.cast_signed())
        .and_then(|process| process.stat())
        .ok()?;
    Some((
        (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
        (stat.rss * procfs::page_size()) as f64 / MIB,
    ))
}

/// Asks the honest nodes for their status, records it in `run`, and returns the number of stale nodes.
pub async fn poll_statuses(run: &Run, monitor: &Client) -> usize {
    let nodes = run.get_honest_running_nodes();
    let statuses = join_all(
        nodes
            .iter()
            .map(|node| tokio::time::timeout(STATUS_TIMEOUT, monitor.get_status(node))),
    )
    .await;
    let mut stale_node_count = nodes.len();
    for status in statuses.into_iter().flatten().flatten() {
        stale_node_count -= usize::from(status.age_ms.is_some_and(|age_ms| age_ms < STALE_AGE_MS));
        run.catch_up_bytes
            .lock()
            .insert(status.node, status.wide_area_catch_up_bytes);
        if let Some(proposer) = status.proposer {
            let mut newest = run.proposer.lock();
            *newest = (status.term, proposer as NodeIndex).max(*newest);
        }
    }
    stale_node_count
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

/// Samples until `stop` is cancelled, and once more then.
pub async fn collect_samples(
    run: Arc<Run>,
    monitor: Client,
    subscribers: Subscribers,
    subscriber_node: Option<NodeIndex>,
    start: Instant,
    stop: CancellationToken,
) -> Result<Vec<Sample>> {
    let mut samples: Vec<Sample> = Vec::new();
    let mut cpu_times_s = std::collections::HashMap::new();
    let mut first_wide_area_bytes = None;
    let mut ticks = tokio::time::interval_at(start.into(), SAMPLE_INTERVAL);
    loop {
        let is_last = stop.run_until_cancelled(ticks.tick()).await.is_none();
        let mut sample = tokio::task::block_in_place(|| -> Result<Sample> {
            let status = run.testnet.get_status()?;
            let mut get_cpu_increase = |pid, cpu_s: f64| {
                cpu_s
                    - cpu_times_s
                        .insert(pid, cpu_s)
                        .unwrap_or(if samples.is_empty() { cpu_s } else { 0.0 })
            };
            let (node_cpu_s, harness_cpu_s) = samples
                .last()
                .map_or((0.0, 0.0), |last| (last.node_cpu_s, last.harness_cpu_s));
            let (own_pid, wide_area_bytes) = (std::process::id(), status.proxy.wide_area_bytes);
            let mut sample = Sample {
                time_s: start.elapsed().as_secs_f64(),
                node_cpu_s,
                harness_cpu_s: harness_cpu_s
                    + read_process_usage(own_pid)
                        .map_or(0.0, |(cpu_s, _)| get_cpu_increase(own_pid, cpu_s)),
                wide_area_bytes: wide_area_bytes
                    - *first_wide_area_bytes.get_or_insert(wide_area_bytes),
                subscribers: subscribers.get_totals(),
                subscriber_node_cpu_s: samples
                    .last()
                    .map_or(0.0, |last| last.subscriber_node_cpu_s),
                ..Sample::default()
            };
            let nodes = run.get_honest_running_nodes();
            for node in nodes.iter() {
                let Some((pid, (cpu_s, rss_mib))) = status.nodes[usize::from(node)]
                    .pid
                    .and_then(|pid| Some((pid, read_process_usage(pid)?)))
                else {
                    continue;
                };
                // A file that log truncation removes meanwhile counts as empty.
                let files = std::fs::read_dir(run.testnet.get_data_directory(node))
                    .into_iter()
                    .flatten();
                let disk_bytes: u64 = files
                    .filter_map(|file| Some(file.ok()?.metadata().ok()?.len()))
                    .sum();
                let cpu_increase_s = get_cpu_increase(pid, cpu_s);
                sample.node_cpu_s += cpu_increase_s;
                if Some(node) == subscriber_node {
                    sample.subscriber_node_cpu_s += cpu_increase_s;
                }
                sample.max_node_rss_mib = sample.max_node_rss_mib.max(rss_mib);
                sample.mean_node_rss_mib += rss_mib / nodes.len() as f64;
                sample.max_node_disk_mib = sample.max_node_disk_mib.max(disk_bytes as f64 / MIB);
            }
            Ok(sample)
        })?;
        sample.stale_node_count = poll_statuses(&run, &monitor).await;
        (sample.term, sample.proposer) = *run.proposer.lock();
        sample.catch_up_bytes = run.catch_up_bytes.lock().values().sum();
        samples.push(sample);
        if is_last {
            return Ok(samples);
        }
    }
}
