//! Throughput and latency of a load, by window.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use curlew_types::RegionIndex;

use super::clients::Clients;
use super::rewrite::RewriteReport;
use super::terms::TermChange;
use crate::api::AdmittedRequest;
use crate::resources::POOL_NAMES;
use crate::{Simulator, Usage};

/// The latency promise is judged in windows of this length.
const PROMISE_WINDOW: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct Sample {
    pub region: RegionIndex,
    /// Since the start of the load.
    pub started_at: Duration,
    /// `None` without a receipt.
    pub latency: Option<Duration>,
    /// It has no receipt, and no quorum was reachable for a part of its time. No window counts it.
    pub is_unavailable: bool,
    pub is_rewrite: bool,
}

/// Counts since the start of the simulation.
pub struct Totals {
    opened_connection_count: u64,
    hedged_request_count: u64,
    refusal_count: u64,
    /// By node. It is 0 for a faulty or stopped one, and restarts with the node.
    announced_request_counts: Vec<u64>,
}

impl Totals {
    pub fn read(simulator: &Simulator, clients: &Clients) -> Self {
        let count_announced = |node| {
            let status = (simulator.get_status(node))
                .filter(|_| simulator.get_honest_nodes().contains(node));
            status.map_or(0, |status| status.counters.announced_request_count)
        };
        Self {
            opened_connection_count: clients.streams.opened_count,
            hedged_request_count: clients.hedged_count,
            refusal_count: clients.streams.refusal_count,
            announced_request_counts: (simulator.get_all_processes().iter())
                .map(count_announced)
                .collect(),
        }
    }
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
    pub opened_connection_count: u64,
    /// Transmissions of requests after their first.
    pub hedged_request_count: u64,
    pub refusal_count: u64,
    pub announced_request_count: u64,
}

/// `samples` is sorted by `started_at`.
fn group_latencies(
    samples: &[Sample],
    period: &Range<Duration>,
) -> BTreeMap<RegionIndex, Vec<Duration>> {
    let mut regions: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let later_samples =
        &samples[samples.partition_point(|sample| sample.started_at < period.start)..];
    for sample in (later_samples.iter())
        .take_while(|sample| sample.started_at < period.end)
        .filter(|sample| !sample.is_unavailable)
    {
        let latencies = regions.entry(sample.region).or_default();
        latencies.push(sample.latency.unwrap_or(Duration::MAX));
    }
    regions
}

fn find_worst_region_p99(samples: &[Sample], period: &Range<Duration>) -> Option<Duration> {
    (group_latencies(samples, period).values_mut())
        .map(|latencies| find_percentile(latencies, 99))
        .max()
}

/// Returns the highest p99 of a region in the windows that start at each second of `period`.
fn find_worst_window_p99(samples: &[Sample], period: Range<Duration>) -> Option<Duration> {
    let last_offset = period.end.saturating_sub(period.start + PROMISE_WINDOW);
    let starts = (0..=last_offset.as_secs_f64().ceil() as u64)
        .map(|offset_s| period.start + last_offset.min(Duration::from_secs(offset_s)));
    (starts.filter_map(|start| find_worst_region_p99(samples, &(start..start + PROMISE_WINDOW))))
        .max()
}

fn compute_receipts_per_s(samples: &[Sample], period: &Range<Duration>) -> f64 {
    let receipt_times =
        (samples.iter()).filter_map(|sample| Some(sample.started_at + sample.latency?));
    receipt_times.filter(|time| period.contains(time)).count() as f64
        / (period.end - period.start).as_secs_f64()
}

impl Window {
    /// `totals` has one entry for each second.
    pub(super) fn new(samples: &[Sample], totals: &[Totals], period: Range<Duration>) -> Self {
        let mut latencies: Vec<_> = (group_latencies(samples, &period).into_values())
            .flatten()
            .collect();
        let [first, last] = [period.start, period.end].map(|time| &totals[time.as_secs() as usize]);
        Self {
            request_count: latencies.len(),
            failed_count: latencies
                .iter()
                .filter(|time| **time == Duration::MAX)
                .count(),
            receipts_per_s: compute_receipts_per_s(samples, &period),
            p50: find_percentile(&mut latencies, 50),
            p99: find_percentile(&mut latencies, 99),
            worst_region_p99: find_worst_region_p99(samples, &period).unwrap_or_default(),
            opened_connection_count: last.opened_connection_count - first.opened_connection_count,
            hedged_request_count: last.hedged_request_count - first.hedged_request_count,
            refusal_count: last.refusal_count - first.refusal_count,
            announced_request_count: (last
                .announced_request_counts
                .iter()
                .zip(&first.announced_request_counts))
            .map(|(last, first)| last.checked_sub(*first).unwrap_or(*last))
            .sum(),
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

#[derive(Clone, Debug)]
pub struct LoadReport {
    pub windows: Vec<Window>,
    pub total: Window,
    /// The latency promise applies to the requests that start from this time on.
    pub promised_from: Duration,
    pub(super) samples: Vec<Sample>,
    pub(super) admitted_requests: Vec<AdmittedRequest>,
    /// Its requests are in no window.
    pub rewrite: Option<RewriteReport>,
    pub term_changes: Vec<TermChange>,
    /// Changes of the proposer within a term that most nodes followed, sampled every 50 ms.
    pub takeover_count: usize,
    /// Of each honest node.
    pub usages: Vec<Usage>,
    /// From the first request until the last one has ended.
    pub usage_duration: Duration,
}

impl LoadReport {
    /// Returns the highest p99 of any region in any 10 s from `start` on, or `None` without requests.
    pub fn find_window_p99(&self, start: Duration) -> Option<Duration> {
        find_worst_window_p99(&self.samples, start..self.total.period.end)
    }

    /// Returns the highest p99 of any region among the requests that start in `period`.
    pub fn find_region_p99(&self, period: Range<Duration>) -> Option<Duration> {
        find_worst_region_p99(&self.samples, &period)
    }

    /// Returns the p99 from admission to reply of the requests that honest nodes admit in `period`,
    /// without those that they refuse as `overloaded`.
    pub fn find_admitted_p99(&self, period: Range<Duration>) -> Option<Duration> {
        let mut latencies: Vec<_> = (self.admitted_requests.iter())
            .filter(|request| period.contains(&request.admitted_at))
            .map(|request| request.latency)
            .collect();
        (!latencies.is_empty()).then(|| find_percentile(&mut latencies, 99))
    }

    pub fn compute_receipts_per_s(&self, period: Range<Duration>) -> f64 {
        compute_receipts_per_s(&self.samples, &period)
    }
}

pub(super) fn format_ms(latency: Duration) -> String {
    match latency {
        Duration::MAX => "infinite".to_owned(),
        _ => latency.as_millis().to_string(),
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "  seconds  requests    failed  receipts/s    p50 ms    p99 ms  region p99  connections/s  hedged/s  refused/s   in lanes/s"
        )?;
        for window in self.windows.iter().chain([&self.total]) {
            let duration_s = (window.period.end - window.period.start).as_secs();
            writeln!(
                formatter,
                "{:>3}..{:<4} {:>9} {:>9} {:>11.0} {:>9} {:>9} {:>11} {:>14} {:>9} {:>10} {:>12}",
                window.period.start.as_secs(),
                window.period.end.as_secs(),
                window.request_count,
                window.failed_count,
                window.receipts_per_s,
                format_ms(window.p50),
                format_ms(window.p99),
                format_ms(window.worst_region_p99),
                window.opened_connection_count / duration_s,
                window.hedged_request_count / duration_s,
                window.refusal_count / duration_s,
                window.announced_request_count / duration_s,
            )?;
        }
        if let Some(rewrite) = self.rewrite {
            writeln!(
                formatter,
                "The rewrite committed {} updates in {:.1?}, and {} failed",
                rewrite.committed_count, rewrite.duration, rewrite.failed_count
            )?;
        }
        let region_p99s = (group_latencies(&self.samples, &self.total.period).into_values())
            .map(|mut latencies| format_ms(find_percentile(&mut latencies, 99)));
        let region_p99s = Vec::from_iter(region_p99s).join(", ");
        writeln!(formatter, "p99 by region: {region_p99s} ms")?;
        let (takeover_count, term_count) = (self.takeover_count, self.term_changes.len());
        write!(
            formatter,
            "{takeover_count} takeovers and {term_count} term changes"
        )?;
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
        let (request_count, duration) =
            (self.total.request_count.max(1) as f64, self.usage_duration);
        let find_maximum =
            |get_value: fn(&Usage) -> f64| self.usages.iter().map(get_value).fold(0.0, f64::max);
        write!(formatter, "\nMean cores of an honest node:")?;
        for (index, name) in POOL_NAMES.iter().enumerate() {
            let time: Duration = self.usages.iter().map(|usage| usage.pool_times[index]).sum();
            let core_count = time.div_duration_f64(duration) / self.usages.len() as f64;
            write!(formatter, " {name} {core_count:.3}")?;
        }
        write!(
            formatter,
            "\nHighest demand on an honest node: {:.2} cores, protocol thread {:.2}; {:.2} signatures and {:.0} received bytes per request; {:.0} datagrams/s at its host\n\
             Worst p99 of a region in 10 s: {} ms; from {:.1?}, where the promise applies: {} ms",
            find_maximum(|usage| usage.processor_time.as_secs_f64()) / duration.as_secs_f64(),
            find_maximum(|usage| usage.protocol_thread_time.as_secs_f64()) / duration.as_secs_f64(),
            find_maximum(|usage| usage.operator_signature_count as f64) / request_count,
            find_maximum(|usage| usage.received_bytes as f64) / request_count,
            find_maximum(|usage| usage.host_datagram_count as f64) / duration.as_secs_f64(),
            self.find_window_p99(Duration::ZERO)
                .map_or("none".to_owned(), format_ms),
            self.promised_from,
            self.find_window_p99(self.promised_from)
                .map_or("none".to_owned(), format_ms),
        )
    }
}
