//! Measurements that the node's threads record. `http::prometheus` names and exports them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use curlew_rpc::proto::node_status::Usage;
use parking_lot::Mutex;
use procfs::process::Process;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

use crate::phases::PhaseMetrics;
use crate::write_health::WriteMonitor;

/// Bucket bounds in seconds for wide-area latencies. 2 s is the bound of the latency promise.
const LATENCY_BUCKETS: [f64; 13] = [
    0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.75, 1.0, 1.5, 2.0, 3.0,
];

/// Seconds of history in the status page's latency plot.
const MAX_SAMPLE_COUNT: usize = 300;

/// Returns the CPU time and resident bytes of the process `pid`, or `None` if `/proc` lacks it.
pub fn read_process_usage(pid: u32) -> Option<(Duration, u64)> {
    let stat = Process::new(pid.cast_signed()).ok()?.stat().ok()?;
    let cpu_time = Duration::from_secs(stat.utime + stat.stime) / procfs::ticks_per_second() as u32;
    Some((cpu_time, stat.rss * procfs::page_size()))
}

pub(crate) fn read_own_usage() -> Usage {
    let (cpu_time, resident_bytes) = read_process_usage(std::process::id()).unwrap_or_default();
    let counts = curlew_types::get_verification_counts();
    Usage {
        cpu_time_us: cpu_time.as_micros() as u64,
        resident_bytes,
        bls_verification_count: counts.bls_count,
        ed25519_verification_count: counts.ed25519_count,
    }
}

/// Traffic between nodes, in one direction.
#[derive(Default)]
pub(crate) struct TrafficMetrics {
    pub messages: Counter,
    pub dropped_messages: Counter,
    pub datagrams: Counter,
    pub bytes: Counter,
    pub queued_bytes: Gauge,
}

/// A histogram, and the maximum of each recent second that had an observation.
pub(crate) struct LatencyMetric {
    pub histogram: Histogram,
    maximums: Mutex<VecDeque<(Instant, Duration)>>,
}

impl LatencyMetric {
    fn new() -> Self {
        Self {
            histogram: Histogram::new(LATENCY_BUCKETS),
            maximums: Mutex::default(),
        }
    }

    pub fn observe(&self, latency: Duration) {
        self.histogram.observe(latency.as_secs_f64());
        let mut maximums = self.maximums.lock();
        match maximums.back_mut() {
            Some((time, maximum)) if time.elapsed().as_secs() == 0 => {
                *maximum = latency.max(*maximum)
            }
            _ => maximums.push_back((Instant::now(), latency)),
        }
        if maximums.len() > MAX_SAMPLE_COUNT {
            maximums.pop_front();
        }
    }

    /// Returns pairs of sample age and maximum latency, both in milliseconds, oldest first.
    pub fn list_samples_ms(&self) -> Vec<[u64; 2]> {
        let maximums = self.maximums.lock().clone();
        let samples = maximums
            .into_iter()
            .map(|(time, latency)| [time.elapsed(), latency]);
        samples
            .map(|sample| sample.map(|duration| duration.as_millis() as u64))
            .collect()
    }
}

pub(crate) struct Metrics {
    pub sent: TrafficMetrics,
    pub received: TrafficMetrics,
    /// Datagrams that the kernel refused.
    pub unsent_datagrams: Counter,
    pub handshakes: Counter,
    pub bans: Counter,
    /// Labeled by `result`.
    pub requests: Family<[(&'static str, &'static str); 1], Counter>,
    pub committed_updates: Counter,
    /// From a request's arrival at this node to its receipt.
    pub commit_latency: LatencyMetric,
    /// From a view's proposal until this node serves it.
    pub view_latency: LatencyMetric,
    pub phases: PhaseMetrics,
    pub writes: WriteMonitor,
    pub sync_duration: Histogram,
    pub event_duration: Histogram,
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            sent: TrafficMetrics::default(),
            received: TrafficMetrics::default(),
            unsent_datagrams: Counter::default(),
            handshakes: Counter::default(),
            bans: Counter::default(),
            requests: Family::default(),
            committed_updates: Counter::default(),
            commit_latency: LatencyMetric::new(),
            view_latency: LatencyMetric::new(),
            phases: PhaseMetrics::new(),
            writes: WriteMonitor::default(),
            sync_duration: Histogram::new(exponential_buckets(0.000_25, 2.0, 13)),
            event_duration: Histogram::new(exponential_buckets(0.000_062_5, 4.0, 8)),
        }
    }
}
