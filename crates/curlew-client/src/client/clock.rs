//! The nodes' time, which versions follow.
//!
//! No certificate sets it, since an old certificate looks the same as a fast local clock. The local
//! clock is used if one node's agrees with it. Otherwise the median of a quorum's clocks is.

use std::time::Duration;

use curlew_rpc::proto::GetCertificateRequest;
use curlew_types::{Height, NodeIndex};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::failure::NodeFailure;
use super::read::{READ_TIMEOUT, build_views_client};
use super::{Client, Read, get_unix_time_us};
use crate::{Error, Result};

/// Two clocks agree within this offset, which the nodes also allow between their own.
const MAX_OFFSET: Duration = Duration::from_millis(500);

/// A Unix time that advances with the monotonic clock, so a step of the wall clock does not move it.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub instant: Instant,
    pub unix_time_us: u64,
}

impl Clock {
    pub fn read_local() -> Self {
        Self {
            instant: Instant::now(),
            unix_time_us: get_unix_time_us(),
        }
    }

    /// `instant` may be before or after the reading.
    pub fn get_time_us(&self, instant: Instant) -> u64 {
        (self.unix_time_us)
            .saturating_add(instant.saturating_duration_since(self.instant).as_micros() as u64)
            .saturating_sub(self.instant.saturating_duration_since(instant).as_micros() as u64)
    }

    pub fn agrees_with(&self, other: &Self) -> bool {
        !self.is_ahead_of(other) && !other.is_ahead_of(self)
    }

    fn is_ahead_of(&self, other: &Self) -> bool {
        self.unix_time_us > other.get_time_us(self.instant + MAX_OFFSET)
    }
}

/// A node's clock, which it read at some time between `sent_at` and the instant of `clock`.
#[derive(Clone, Copy, Debug)]
pub struct ClockSample {
    sent_at: Instant,
    /// `None` if the node reported no time.
    clock: Option<Clock>,
}

impl ClockSample {
    fn confirms(&self, local: &Clock) -> bool {
        self.clock.is_some_and(|slowest| {
            let fastest = Clock {
                instant: self.sent_at,
                ..slowest
            };
            !local.is_ahead_of(&fastest) && !slowest.is_ahead_of(local)
        })
    }
}

impl Client {
    /// Learns the current epoch, and returns a clock that agrees with the nodes'. `previous`, an
    /// earlier result, spares a host with a wrong clock the calls to all nodes.
    pub(crate) async fn read_clock(&self, previous: Option<Clock>) -> Result<Clock> {
        let read = self.search_nodes(self.0.floor.get_height()?, Self::fetch_certificate);
        let (sample, local) = (read.await?.value, Clock::read_local());
        let mut candidates = std::iter::once(local).chain(previous);
        match candidates.find(|clock| sample.confirms(clock)) {
            Some(clock) => Ok(clock),
            None => self.get_newest().read_median_clock(local).await,
        }
    }

    /// At most f of a quorum's clocks are faulty, so their median is between two honest ones.
    async fn read_median_clock(&self, local: Clock) -> Result<Clock> {
        let cluster = self.0.connector.get_cluster();
        let quorum = cluster.get_quorum();
        let calls: FuturesUnordered<_> = (cluster.get_all_nodes().iter())
            .map(|node| self.fetch_clock_sample(node, None))
            .collect();
        let mut samples: Vec<_> = calls
            .filter_map(|result| std::future::ready(result.ok().map(|(sample, _)| sample)))
            .take(quorum)
            .take_until(sleep(READ_TIMEOUT))
            .collect()
            .await;
        if samples.len() < quorum {
            return Err(Error::Unavailable(format!(
                "nothing was signed: a node's clock differs from the local one by over {MAX_OFFSET:?}, \
                 and {} nodes reported their time, expected the quorum of {quorum}",
                samples.len()
            )));
        }
        samples.sort_by_key(|sample| sample.clock.unwrap_or(local).get_time_us(local.instant));
        let median = samples[quorum / 2];
        Ok((median.clock.filter(|_| !median.confirms(&local))).unwrap_or(local))
    }

    pub(super) async fn fetch_certificate(
        self,
        node: NodeIndex,
        minimum_height: Height,
    ) -> Result<Read<ClockSample>, NodeFailure> {
        let (value, bytes) = self.fetch_clock_sample(node, Some(minimum_height)).await?;
        Ok(Read {
            value,
            certificate: self.decode_certificate(node, &bytes).await?,
            node,
        })
    }

    /// Also returns the node's certificate, not yet verified.
    async fn fetch_clock_sample(
        &self,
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
        let response = self.0.pool.call_node(node, call).await?;
        let clock = (response.unix_time_us > 0).then(|| Clock {
            instant: Instant::now(),
            unix_time_us: response.unix_time_us,
        });
        Ok((ClockSample { sent_at, clock }, response.certificate))
    }
}
