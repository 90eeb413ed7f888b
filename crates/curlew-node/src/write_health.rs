//! Whether writes work. A quorum and fresh views do not prove that: certificates may form too slowly.

use std::time::{Duration, Instant};

use curlew_protocol::{Refusal, Status};
use curlew_types::View;
use parking_lot::Mutex;

/// The bound of the latency promise. A slower node is not ready for writes.
pub(crate) const MAX_WRITE_LATENCY: Duration = Duration::from_secs(2);
/// From here on, a write that also needs a connection or a failover can time out.
const SLOW_WRITE_LATENCY: Duration = Duration::from_secs(1);
/// A single view may be late because of a restart or a change of proposer.
const VIEW_SAMPLE_COUNT: usize = 4;
/// How long a failed request is reported, unless a later one commits.
const FAILURE_LIFETIME: Duration = Duration::from_secs(10);

/// What a client of one node can expect.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteHealth {
    /// An estimate that needs no writes.
    pub latency: Duration,
    /// The last request ended as unavailable.
    pub has_failed: bool,
}

impl WriteHealth {
    /// Returns one sentence for each problem, with its remedy.
    pub fn describe_problems(&self) -> Vec<String> {
        let mut problems = Vec::new();
        if self.latency > SLOW_WRITE_LATENCY {
            problems.push(format!(
                "Writes are slow and may time out: each takes about {:.1} s. Check the round trips \
                 between regions, then the nodes' clocks, disks and processors.",
                self.latency.as_secs_f64()
            ));
        }
        if self.has_failed {
            problems.push("The last write got no receipt. Its client must send it again.".into());
        }
        problems
    }
}

/// Observes the protocol's views and replies.
#[derive(Default)]
pub(crate) struct WriteMonitor {
    view_latencies: Mutex<[Duration; VIEW_SAMPLE_COUNT]>,
    failed_at: Mutex<Option<Instant>>,
}

impl WriteMonitor {
    /// `latency` is the view's age at its publication, without the offset of the proposer's clock.
    pub fn record_view(&self, latency: Duration) {
        let mut latencies = self.view_latencies.lock();
        latencies.rotate_right(1);
        latencies[0] = latency;
    }

    pub fn record_reply(&self, result: &Result<View, Refusal>) {
        match result {
            Ok(_) => *self.failed_at.lock() = None,
            Err(Refusal::Unavailable(_)) => *self.failed_at.lock() = Some(Instant::now()),
            Err(_) => {}
        }
    }

    /// A write travels to the proposer, and then takes as long as a view. Clients and proposers
    /// are in any region, so the first part is half the median round trip.
    pub fn get_health(&self, status: &Status) -> WriteHealth {
        let view_latency = self
            .view_latencies
            .lock()
            .into_iter()
            .min()
            .unwrap_or_default();
        let mut round_trips =
            Vec::from_iter(status.peers.iter().filter_map(|peer| peer.round_trip));
        round_trips.sort();
        let round_trip = round_trips.get(round_trips.len() / 2).copied();
        WriteHealth {
            latency: round_trip.unwrap_or_default() / 2 + view_latency,
            has_failed: self
                .failed_at
                .lock()
                .is_some_and(|time| time.elapsed() < FAILURE_LIFETIME),
        }
    }
}
