//! The nodes' time, which versions follow.
//!
//! No certificate sets it, since an old certificate looks the same as a fast local clock. The local
//! clock is used if one node's shows no error in it. Otherwise the median of a quorum's clocks is.

use std::time::Duration;

use curlew_rpc::proto::GetCertificateRequest;
use curlew_types::{Height, NodeIndex};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::failure::NodeFailure;
use super::pool::ConnectionPool;
use super::read::{READ_TIMEOUT, build_views_client};
use super::{Client, Read, get_unix_time_us};
use crate::{Error, Result};

/// Two clocks agree within this offset, which the nodes also allow between their own.
const MAX_OFFSET: Duration = Duration::from_millis(500);
/// A larger error is corrected. It must stay below the latency of a commit, or a completed write
/// could have a higher version than the next one.
const MAX_ERROR: Duration = Duration::from_millis(10);
/// Limit on asking a quorum about a clock that is usable without its answer.
const CORRECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the drift of the local clock between two comparisons with the nodes'.
pub const MAX_CLOCK_AGE: Duration = Duration::from_secs(60);

/// A Unix time that advances with the monotonic clock, so a step of the wall clock does not move it.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub instant: Instant,
    pub unix_time_us: u64,
    /// When a quorum was asked about it.
    pub compared_at: Option<Instant>,
}

impl Clock {
    pub fn read_local() -> Self {
        Self {
            instant: Instant::now(),
            unix_time_us: get_unix_time_us(),
            compared_at: None,
        }
    }

    /// `instant` may be before or after the reading.
    pub fn get_time_us(&self, instant: Instant) -> u64 {
        (self.unix_time_us)
            .saturating_add(instant.saturating_duration_since(self.instant).as_micros() as u64)
            .saturating_sub(self.instant.saturating_duration_since(instant).as_micros() as u64)
    }

    pub fn agrees_with(&self, other: &Self) -> bool {
        !self.is_ahead_of(other, MAX_OFFSET) && !other.is_ahead_of(self, MAX_OFFSET)
    }

    fn is_ahead_of(&self, other: &Self, tolerance: Duration) -> bool {
        self.unix_time_us > other.get_time_us(self.instant + tolerance)
    }
}

/// A node's clock, which it read at some time between `sent_at` and the instant of `clock`.
#[derive(Clone, Copy, Debug)]
pub struct ClockSample {
    sent_at: Instant,
    round_trip: Duration,
    /// `None` if the node reported no time.
    clock: Option<Clock>,
}

impl ClockSample {
    fn confirms(&self, local: &Clock, tolerance: Duration) -> bool {
        self.clock.is_some_and(|slowest| {
            let fastest = Clock {
                instant: self.sent_at,
                ..slowest
            };
            !local.is_ahead_of(&fastest, tolerance) && !slowest.is_ahead_of(local, tolerance)
        })
    }

    /// Assumes that the node read its clock in the middle of the round trip.
    fn estimate_clock(&self) -> Option<Clock> {
        self.clock.map(|clock| Clock {
            instant: self.sent_at + self.round_trip / 2,
            ..clock
        })
    }
}

impl Client {
    /// Learns the current epoch, and returns a clock that agrees with the nodes'. `previous`, an
    /// earlier result, spares a host with a wrong clock the calls to all nodes.
    pub(crate) async fn read_clock(&self, previous: Option<Clock>) -> Result<Clock> {
        let (clock, round_trip) = self.compare_clocks(previous).await?;
        if round_trip <= MAX_OFFSET {
            return Ok(clock);
        }
        // A delayed answer confirms any error up to its delay.
        let (second, second_round_trip) = self.compare_clocks(previous).await?;
        Ok(if second_round_trip < round_trip {
            second
        } else {
            clock
        })
    }

    /// Also returns the round trip of the answer that has decided.
    async fn compare_clocks(&self, previous: Option<Clock>) -> Result<(Clock, Duration)> {
        let read = self.search_nodes(self.0.floor.get_height()?, Self::fetch_certificate);
        let (sample, local) = (read.await?.value, Clock::read_local());
        let mut candidates = previous.into_iter().chain([local]);
        let is_confirmed = |clock: &Clock| {
            // A quorum's answer counts for more than one node's, whose own clock may be wrong.
            let is_compared =
                (clock.compared_at).is_some_and(|time| time.elapsed() < MAX_CLOCK_AGE);
            sample.confirms(clock, if is_compared { MAX_OFFSET } else { MAX_ERROR })
        };
        if let Some(clock) = candidates.clone().find(is_confirmed) {
            return Ok((clock, sample.round_trip));
        }
        let usable = candidates.find(|clock| sample.confirms(clock, MAX_OFFSET));
        let client = self.get_newest();
        let median = if usable.is_some() {
            client
                .read_median_clock(local, &client.0.pool, sleep(CORRECTION_TIMEOUT))
                .await
        } else {
            let pool = &client.0.quorum_pool;
            let timeout = pool.wait_for_quorum_timeout(Instant::now(), READ_TIMEOUT);
            client.read_median_clock(local, pool, timeout).await
        };
        let fallback = usable.map(|clock| (clock, sample.round_trip));
        let (mut clock, round_trip) = median.or_else(|error| fallback.ok_or(error))?;
        clock.compared_at = Some(local.instant);
        Ok((clock, round_trip))
    }

    /// At most f of a quorum's clocks are faulty, so their median is between two honest ones.
    async fn read_median_clock(
        &self,
        local: Clock,
        pool: &ConnectionPool,
        timeout: impl Future<Output = ()>,
    ) -> Result<(Clock, Duration)> {
        let cluster = self.0.connector.get_cluster();
        let quorum = cluster.get_quorum();
        let calls: FuturesUnordered<_> = (cluster.get_all_nodes().iter())
            .map(|node| Self::fetch_clock_sample(pool, node, None))
            .collect();
        let mut samples: Vec<_> = calls
            .filter_map(|result| std::future::ready(result.ok().map(|(sample, _)| sample)))
            .take(quorum)
            .take_until(timeout)
            .collect()
            .await;
        if samples.len() < quorum {
            return Err(Error::Unavailable(format!(
                "nothing was signed: a node's clock differs from the local one by over {MAX_OFFSET:?}, \
                 and {} nodes reported their time, expected the quorum of {quorum}",
                samples.len()
            )));
        }
        let estimate_clock = |sample: &ClockSample| sample.estimate_clock().unwrap_or(local);
        samples.sort_by_key(|sample| estimate_clock(sample).get_time_us(local.instant));
        let median = samples[quorum / 2];
        let clock = match median.confirms(&local, MAX_ERROR) {
            true => local,
            false => estimate_clock(&median),
        };
        Ok((clock, median.round_trip))
    }

    pub(super) async fn fetch_certificate(
        self,
        node: NodeIndex,
        minimum_height: Height,
    ) -> Result<Read<ClockSample>, NodeFailure> {
        let (value, bytes) =
            Self::fetch_clock_sample(&self.0.pool, node, Some(minimum_height)).await?;
        Ok(Read {
            value,
            certificate: self.decode_certificate(node, &bytes).await?,
            node,
        })
    }

    /// Also returns the node's certificate, not yet verified.
    async fn fetch_clock_sample(
        pool: &ConnectionPool,
        node: NodeIndex,
        minimum_height: Option<Height>,
    ) -> Result<(ClockSample, bytes::Bytes), NodeFailure> {
        let request = GetCertificateRequest {
            minimum_height: minimum_height.map(Into::into),
        };
        let mut sent_at = Instant::now();
        let call = |channel| {
            sent_at = Instant::now();
            async move { build_views_client(channel).get_certificate(request).await }
        };
        let response = pool.call_node(node, call).await?;
        let clock = (response.unix_time_us > 0).then(|| Clock {
            instant: Instant::now(),
            unix_time_us: response.unix_time_us,
            compared_at: None,
        });
        Ok((
            ClockSample {
                sent_at,
                round_trip: sent_at.elapsed(),
                clock,
            },
            response.certificate,
        ))
    }
}
