//! The nodes' time, which versions follow.
//!
//! No certificate sets it, since an old certificate looks the same as a fast local clock. The local
//! clock is used unless the median of a quorum's clocks shows an error in it. One node's clock
//! would not suffice, since a site's hosts often share a time server and its error.

use std::time::Duration;

use curlew_types::{Height, NodeIndex};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::pool::ConnectionPool;
use super::read::request_certificate;
use super::search::READ_TIMEOUT;
use super::{Client, Read};
use crate::clock::{Clock, MAX_CLOCK_AGE, MAX_ERROR, MAX_OFFSET};
use crate::failure::NodeFailure;
use crate::{Error, Result};

/// Limit on asking a quorum about a clock that is usable without its answer.
const CORRECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// A node's clock, which it read at some time between `sent_at` and the instant of `clock`.
#[derive(Clone, Copy, Debug)]
pub struct ClockSample {
    sent_at: Instant,
    round_trip: Duration,
    clock: Clock,
}

impl ClockSample {
    fn confirms(&self, local: &Clock, tolerance: Duration) -> bool {
        let slowest = self.clock;
        let fastest = Clock {
            instant: self.sent_at,
            ..slowest
        };
        !local.is_ahead_of(&fastest, tolerance) && !slowest.is_ahead_of(local, tolerance)
    }

    /// A delayed answer confirms any error up to its delay.
    fn is_delayed(&self) -> bool {
        self.round_trip > MAX_OFFSET
    }

    /// Assumes that the node read its clock in the middle of the round trip.
    fn estimate_clock(&self) -> Clock {
        Clock {
            instant: self.sent_at + self.round_trip / 2,
            ..self.clock
        }
    }
}

/// Calls `read_sample` again after a delayed answer, and returns the faster one.
async fn repeat_if_delayed<F>(read_sample: impl Fn() -> F) -> Result<ClockSample>
where
    F: Future<Output = Result<ClockSample>>,
{
    let first = read_sample().await?;
    if !first.is_delayed() {
        return Ok(first);
    }
    let second = read_sample().await?;
    Ok(std::cmp::min_by_key(first, second, |sample| {
        sample.round_trip
    }))
}

impl Client {
    /// Returns the local clock if one node confirms it. That node may share its error, so the age of
    /// its certificate, whose timestamp a quorum has checked, must bound that error too.
    pub(crate) async fn confirm_local_clock(&self) -> Option<Clock> {
        let read = self.search_nodes(
            self.0.minimum_read_height.get_height().ok()?,
            0,
            Self::fetch_certificate,
        );
        let (read, local) = (read.await.ok()?, Clock::read_local());
        let offset_us = (local.unix_time_us).abs_diff(read.certificate.get_header().timestamp_us);
        let is_confirmed = read.value.confirms(&local, MAX_ERROR)
            && !read.value.is_delayed()
            && Duration::from_micros(offset_us) <= MAX_OFFSET;
        is_confirmed.then_some(local)
    }

    /// Learns the current epoch, and returns a clock that agrees with the nodes'. `previous`, an
    /// earlier result, spares the calls to all nodes for `MAX_CLOCK_AGE`. Only a quorum replaces it,
    /// unless the wall clock `has_stepped` against the monotonic one, as after a suspension.
    pub(crate) async fn read_clock(
        &self,
        previous: Option<Clock>,
        has_stepped: bool,
    ) -> Result<Clock> {
        if previous.is_none() {
            // The handshakes with a quorum take most of a command's time, so they start first.
            let state = &self.get_newest().0;
            for node in state.connector.get_cluster().get_all_nodes().iter() {
                state.quorum_pool.get_connection(node);
            }
        }
        let sample = repeat_if_delayed(|| async {
            let read = self.search_nodes(
                self.0.minimum_read_height.get_height()?,
                0,
                Self::fetch_certificate,
            );
            Ok(read.await?.value)
        })
        .await?;
        let local = Clock::read_local();
        let fallback = (previous.is_none() || has_stepped).then_some(local);
        let usable =
            (previous.into_iter().chain(fallback)).find(|clock| sample.confirms(clock, MAX_OFFSET));
        let mut clock = usable.or(previous).unwrap_or(local);
        let (median, is_delayed) = if usable.is_some() {
            let is_recent = (clock.compared_at).is_some_and(|time| time.elapsed() < MAX_CLOCK_AGE);
            // No quorum answers faster than the first node.
            if is_recent || sample.is_delayed() && sample.confirms(&clock, MAX_ERROR) {
                return Ok(clock);
            }
            let median = self.read_median_sample(clock, sleep(CORRECTION_TIMEOUT));
            (median.await.ok(), sample.is_delayed())
        } else {
            let median = repeat_if_delayed(|| {
                let pool = &self.get_newest().0.quorum_pool;
                let timeout = pool.wait_for_quorum_timeout(Instant::now(), READ_TIMEOUT);
                self.read_median_sample(clock, timeout)
            })
            .await?;
            (Some(median), median.is_delayed())
        };
        let contradiction = median.filter(|median| !median.confirms(&clock, MAX_ERROR));
        clock = contradiction.map_or(clock, |median| median.estimate_clock());
        clock.compared_at = (!is_delayed).then_some(local.instant);
        Ok(clock)
    }

    /// At most f of a quorum's clocks are faulty, so their median is between two honest ones. Once
    /// most of a quorum confirm `clock`, one of them stands for the median.
    async fn read_median_sample(
        &self,
        clock: Clock,
        timeout: impl Future<Output = ()>,
    ) -> Result<ClockSample> {
        let state = &self.get_newest().0;
        let cluster = state.connector.get_cluster();
        let quorum = cluster.get_quorum();
        let calls: FuturesUnordered<_> = (cluster.get_all_nodes().iter())
            .map(|node| Self::fetch_clock_sample(&state.quorum_pool, node, None))
            .collect();
        let mut calls = std::pin::pin!(calls.take_until(timeout));
        let (mut samples, mut confirmation_count) = (Vec::new(), 0);
        while let Some(result) = calls.next().await {
            let Ok((sample, _)) = result else { continue };
            confirmation_count += usize::from(sample.confirms(&clock, MAX_ERROR));
            if confirmation_count > quorum / 2 {
                return Ok(sample);
            }
            samples.push(sample);
            if samples.len() == quorum {
                samples.sort_by_key(|sample| sample.estimate_clock().get_time_us(clock.instant));
                return Ok(samples[quorum / 2]);
            }
        }
        Err(Error::Unavailable(format!(
            "nothing was signed: a node's clock differs from the local one by over {MAX_OFFSET:?}, \
             and {} nodes reported their time, expected the quorum of {quorum}",
            samples.len()
        )))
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
        let mut sent_at = Instant::now();
        let call = |channel| {
            sent_at = Instant::now();
            request_certificate(channel, minimum_height)
        };
        let response = pool.call_node(node, call).await?;
        let clock = Clock {
            instant: Instant::now(),
            unix_time_us: response.unix_time_us,
            compared_at: None,
        };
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
