//! Decides when the proposer sends.
//!
//! The tick is a mean. Each request has a deadline that is later by as much as its region's path is
//! shorter than the longest one, so the requests that set the tail latency wait least. While a
//! proposal stays uncertified for more than a round trip, the tick grows, which cuts the voters' work.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::Height;

use crate::tuning::{
    IDLE_INTERVAL, KEEP_ALIVE_INTERVAL, MAX_LOAD_TICK, RETRY_TIMEOUT, TICK_PER_HOST_COST_RATE,
};

/// Each proposal corrects the batching delay by this fraction of its interval's difference from the tick.
const BATCHING_GAIN_DIVISOR: u32 = 16;

pub(crate) struct Pacing {
    cluster_tick: Duration,
    /// The cost that one host handled per second, as a moving average over about `RETRY_TIMEOUT`.
    host_cost_rate: f64,
    /// The tick while certificates are on time.
    min_tick: Duration,
    tick: Duration,
    proposed_at: Option<Duration>,
    /// The earliest deadline of the requests queued since the last proposal.
    request_deadline: Option<Duration>,
    /// Added to every deadline, and controlled so that the mean interval is the tick.
    batching_delay: Duration,
    /// Height and time of the uncertified proposals that have requests.
    uncertified: VecDeque<(Height, Duration)>,
}

impl Pacing {
    pub fn new(min_tick: Duration) -> Self {
        Self {
            cluster_tick: min_tick,
            host_cost_rate: 0.0,
            min_tick,
            tick: min_tick,
            proposed_at: None,
            request_deadline: None,
            batching_delay: Duration::ZERO,
            uncertified: VecDeque::new(),
        }
    }

    /// Records a queued request, which can wait until `deadline` without adding to the tail latency.
    pub fn record_request(&mut self, deadline: Duration) {
        self.request_deadline = Some(self.request_deadline.unwrap_or(deadline).min(deadline));
    }

    /// `is_full` says that waiting cannot add a request to the next proposal.
    pub fn get_deadline(&self, has_requests: bool, is_full: bool) -> Duration {
        let Some(proposed_at) = self.proposed_at else {
            return Duration::ZERO;
        };
        let interval = match self.request_deadline {
            _ if is_full => self.cluster_tick,
            _ if !has_requests && self.uncertified.is_empty() => IDLE_INTERVAL,
            // Only a further proposal bypasses or replaces a failed aggregator.
            _ if !has_requests => KEEP_ALIVE_INTERVAL,
            Some(deadline) if self.tick == self.min_tick => {
                self.clamp_interval((deadline + self.batching_delay).saturating_sub(proposed_at))
            }
            _ => self.tick,
        };
        proposed_at + interval
    }

    fn clamp_interval(&self, interval: Duration) -> Duration {
        interval.clamp(self.tick / 4, self.tick * 3 / 2)
    }

    pub fn get_tick(&self) -> Duration {
        self.tick
    }

    /// Records a tick at which nothing was proposed.
    pub fn skip_tick(&mut self, now: Duration) {
        self.proposed_at = Some(now);
    }

    /// `host_cost` is the cost of the proposal's requests, times the nodes that share a host.
    pub fn record_proposal(&mut self, height: Height, host_cost: usize, now: Duration) {
        let elapsed = now - self.proposed_at.unwrap_or_default();
        let interval = self.clamp_interval(elapsed);
        self.host_cost_rate = self.host_cost_rate
            * (-elapsed.div_duration_f64(RETRY_TIMEOUT)).exp()
            + host_cost as f64 / RETRY_TIMEOUT.as_secs_f64();
        let load_tick = TICK_PER_HOST_COST_RATE.mul_f64(self.host_cost_rate * std::env::var("TICK").map_or(1.0, |v| v.parse::<f64>().unwrap()));
        self.min_tick = load_tick.min(MAX_LOAD_TICK).max(self.cluster_tick);
        self.proposed_at = Some(now);
        self.batching_delay = (self.batching_delay + self.tick / BATCHING_GAIN_DIVISOR)
            .saturating_sub(interval / BATCHING_GAIN_DIVISOR)
            .min(self.min_tick);
        self.request_deadline = None;
        self.uncertified
            .extend((host_cost > 0).then_some((height, now)));
        let age = (self.uncertified.front()).map_or(Duration::ZERO, |(_, sent_at)| now - *sent_at);
        self.tick =
            (self.min_tick + age.saturating_sub(RETRY_TIMEOUT) * 2).min(KEEP_ALIVE_INTERVAL);
    }

    pub fn record_certificate(&mut self, height: Height) {
        let certified_count =
            (self.uncertified).partition_point(|(proposed, _)| *proposed <= height);
        self.uncertified.drain(..certified_count);
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::genesis::{Spec, generate_cluster};
    use rand::SeedableRng;

    use super::*;
    use crate::tuning::get_min_tick;

    const LONG_TICK: Duration = Duration::from_millis(45);

    #[test]
    fn lengthen_tick_for_nodes_that_share_a_host() {
        for (node_count, host_count, expected_tick_ms) in [
            (16, 16, 10),
            (16, 1, 10),
            (120, 120, 30),
            (120, 24, 30),
            (120, 1, 45),
        ] {
            let get_address = |node: u8| ([192, 0, 2, node % host_count], u16::from(node)).into();
            let spec = Spec {
                peer_addresses: (0..node_count).map(get_address).collect(),
                ..Spec::new(node_count.into())
            };
            let mut rng = rand_chacha::ChaCha12Rng::seed_from_u64(0);
            let cluster = generate_cluster(&spec, &mut rng).unwrap().cluster;
            assert_eq!(get_min_tick(&cluster).as_millis(), expected_tick_ms);
        }
    }

    /// Returns the proposal count and the longest wait of the distant region's requests, in the last
    /// 10 s of 20. A nearby region sends every millisecond.
    fn simulate_arrivals(distant_period_ms: u64) -> (u64, u64) {
        let mut pacing = Pacing::new(LONG_TICK);
        let (mut proposal_count, mut max_wait_ms, mut queued_at_ms) = (0, 0, None);
        for time_ms in 0..20_000 {
            let now = Duration::from_millis(time_ms);
            pacing.record_request(now + Duration::from_millis(60));
            if time_ms % distant_period_ms == 0 {
                pacing.record_request(now);
                queued_at_ms.get_or_insert(time_ms);
            }
            if now >= pacing.get_deadline(true, false) {
                pacing.record_proposal(Height::default(), 1, now);
                pacing.record_certificate(Height::default());
                let wait_ms = time_ms - queued_at_ms.take().unwrap_or(time_ms);
                if time_ms >= 10_000 {
                    proposal_count += 1;
                    max_wait_ms = wait_ms.max(max_wait_ms);
                }
            }
        }
        (proposal_count, max_wait_ms)
    }

    #[test]
    fn lengthen_tick_only_while_certificates_are_late() {
        let mut pacing = Pacing::new(LONG_TICK);
        pacing.record_proposal(Height::new(1, 1, 1), 1, Duration::ZERO);
        pacing.record_proposal(Height::new(1, 1, 2), 1, RETRY_TIMEOUT * 9 / 8);
        assert_eq!(pacing.get_tick(), LONG_TICK + RETRY_TIMEOUT / 4);
        pacing.record_certificate(Height::new(1, 1, 1));
        pacing.record_proposal(Height::new(1, 1, 3), 1, RETRY_TIMEOUT * 17 / 8);
        assert_eq!(pacing.get_tick(), LONG_TICK);
    }

    #[test]
    fn propose_distant_requests_early_without_exceeding_tick_rate() {
        let tick_ms = LONG_TICK.as_millis() as u64;
        for (period_ms, expected_max_wait_ms) in [(1, tick_ms + 2), (71, tick_ms / 4 + 1)] {
            let (proposal_count, max_wait_ms) = simulate_arrivals(period_ms);
            assert!(
                proposal_count <= 10_000 / tick_ms + 1,
                "{period_ms}: {proposal_count}"
            );
            assert!(
                max_wait_ms <= expected_max_wait_ms,
                "{period_ms}: {max_wait_ms}"
            );
        }
    }
}
