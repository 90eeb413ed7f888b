//! Throughput and latency of a load, by window.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use curlew_types::RegionIndex;

use crate::Usage;

pub struct Sample {
    pub region: RegionIndex,
    /// Since the start of the load.
    pub started_at: Duration,
    /// `None` if the request failed.
    pub latency: Option<Duration>,
}

/// The requests that started in one period. A failed request has a latency of `Duration::MAX`.
#[derive(Clone, Debug, PartialEq)]
pub struct Window {
    pub period: Range<Duration>,
    pub request_count: usize,
    pub failed_count: usize,
    /// Of the receipts that arrived in the period, whenever their requests started.
    pub receipts_per_s: f64,
    pub p50: Duration,
    pub p99: Duration,
    pub worst_region_p99: Duration,
}

impl Window {
    pub(super) fn from_samples(samples: &[Sample], period: Range<Duration>) -> Self {
        let mut regions: BTreeMap<RegionIndex, Vec<Duration>> = BTreeMap::new();
        for sample in (samples.iter()).filter(|sample| period.contains(&sample.started_at)) {
            let latencies = regions.entry(sample.region).or_default();
            latencies.push(sample.latency.unwrap_or(Duration::MAX));
        }
        let mut latencies: Vec<_> = regions.values().flatten().copied().collect();
        let receipt_times =
            (samples.iter()).filter_map(|sample| Some(sample.started_at + sample.latency?));
        Self {
            request_count: latencies.len(),
            failed_count: latencies
                .iter()
                .filter(|time| **time == Duration::MAX)
                .count(),
            receipts_per_s: receipt_times.filter(|time| period.contains(time)).count() as f64
                / (period.end - period.start).as_secs_f64(),
            p50: find_percentile(&mut latencies, 50),
            p99: find_percentile(&mut latencies, 99),
            worst_region_p99: (regions.values_mut())
                .map(|latencies| find_percentile(latencies, 99))
                .max()
                .unwrap_or_default(),
            period,
        }
    }
}

fn find_percentile(latencies: &mut [Duration], percent: usize) -> Duration {
    match (latencies.len() * percent).div_ceil(100) {
        0 => Duration::ZERO,
        rank => *latencies.select_nth_unstable(rank - 1).1,
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TermChange {
    pub time: Duration,
    /// Whether the new proposer is faulty.
    pub is_faulty: bool,
    /// A typical complaint about the previous proposer.
    pub complaint: Option<&'static str>,
}

#[derive(Clone, Debug)]
pub struct LoadReport {
    pub windows: Vec<Window>,
    pub total: Window,
    pub call_count: u64,
    pub overloaded_count: u64,
    pub unavailable_count: u64,
    pub term_changes: Vec<TermChange>,
    /// Of each honest node.
    pub usages: Vec<Usage>,
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_ms = |latency: Duration| match latency {
            Duration::MAX => "infinite".to_owned(),
            _ => latency.as_millis().to_string(),
        };
        writeln!(
            formatter,
            "  seconds  requests    failed  receipts/s    p50 ms    p99 ms  worst region's p99 ms"
        )?;
        for window in self.windows.iter().chain([&self.total]) {
            writeln!(
                formatter,
                "{:>3}..{:<4} {:>9} {:>9} {:>11.0} {:>9} {:>9} {:>9}",
                window.period.start.as_secs(),
                window.period.end.as_secs(),
                window.request_count,
                window.failed_count,
                window.receipts_per_s,
                format_ms(window.p50),
                format_ms(window.p99),
                format_ms(window.worst_region_p99),
            )?;
        }
        write!(formatter, "{} term changes", self.term_changes.len())?;
        for TermChange {
            time,
            is_faulty,
            complaint,
        } in &self.term_changes
        {
            let kind = if *is_faulty { "a faulty" } else { "an honest" };
            write!(
                formatter,
                "\n  {time:.2?} to {kind} proposer: {}",
                complaint.unwrap_or("no complaint seen")
            )?;
        }
        let (request_count, duration) = (
            self.total.request_count.max(1) as f64,
            self.total.period.end,
        );
        let find_maximum =
            |get_value: fn(&Usage) -> f64| self.usages.iter().map(get_value).fold(0.0, f64::max);
        write!(
            formatter,
            "\n{:.2} calls per request; {} overloaded and {} unavailable responses\n\
             Highest demand on an honest node: {:.2} cores, protocol thread {:.2}; {:.2} signatures and {:.0} received bytes per request",
            self.call_count as f64 / request_count,
            self.overloaded_count,
            self.unavailable_count,
            find_maximum(|usage| usage.processor_time.as_secs_f64()) / duration.as_secs_f64(),
            find_maximum(|usage| usage.protocol_thread_time.as_secs_f64()) / duration.as_secs_f64(),
            find_maximum(|usage| usage.operator_signature_count as f64) / request_count,
            find_maximum(|usage| usage.received_bytes as f64) / request_count,
        )
    }
}
