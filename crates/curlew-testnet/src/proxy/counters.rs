//! What the proxy carried, what it dropped, and how late it was.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Larger lateness values are recorded as this one.
const MAX_LATENESS_US: u64 = 600_000_000;

/// Totals since the proxy started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProxyCounters {
    /// UDP payload delivered between nodes of different regions.
    pub wide_area_bytes: u64,
    /// TCP payload delivered between a client and a node of different regions.
    pub client_wide_area_bytes: u64,
    pub forwarded_datagram_count: u64,
    /// Datagrams dropped by a cut or because the destination node is not running.
    pub unreachable_drop_count: u64,
    /// Datagrams dropped by `loss_percent`.
    pub loss_drop_count: u64,
    /// Datagrams dropped at the full queue of a link with `mbit_s`.
    pub bandwidth_drop_count: u64,
    /// Datagrams dropped because the proxy itself was overloaded. Zero in a valid measurement.
    pub overload_drop_count: u64,
    pub open_connection_count: u64,
    /// Failures to accept or forward a TCP connection, such as at the descriptor limit.
    pub connection_error_count: u64,
    /// Time from the moment that traffic was due until the proxy sent it.
    pub lateness_p50_us: u64,
    pub lateness_p99_us: u64,
    pub lateness_max_us: u64,
}

pub(super) struct ShardCounters {
    pub totals: ProxyCounters,
    lateness_us: Histogram<u64>,
}

impl ShardCounters {
    pub fn new() -> Self {
        Self {
            totals: ProxyCounters::default(),
            lateness_us: Histogram::new_with_max(MAX_LATENESS_US, 2)
                .expect("the histogram bounds are valid"),
        }
    }

    pub fn record_lateness(&mut self, lateness: Duration) {
        self.lateness_us
            .saturating_record(lateness.as_micros() as u64);
    }

    pub fn add_counters(&mut self, other: &Self) {
        self.lateness_us += &other.lateness_us;
        let (totals, other) = (&mut self.totals, &other.totals);
        totals.wide_area_bytes += other.wide_area_bytes;
        totals.client_wide_area_bytes += other.client_wide_area_bytes;
        totals.forwarded_datagram_count += other.forwarded_datagram_count;
        totals.unreachable_drop_count += other.unreachable_drop_count;
        totals.loss_drop_count += other.loss_drop_count;
        totals.bandwidth_drop_count += other.bandwidth_drop_count;
        totals.overload_drop_count += other.overload_drop_count;
        totals.open_connection_count += other.open_connection_count;
        totals.connection_error_count += other.connection_error_count;
    }

    pub fn into_summary(self) -> ProxyCounters {
        ProxyCounters {
            lateness_p50_us: self.lateness_us.value_at_quantile(0.5),
            lateness_p99_us: self.lateness_us.value_at_quantile(0.99),
            lateness_max_us: self.lateness_us.max(),
            ..self.totals
        }
    }
}
