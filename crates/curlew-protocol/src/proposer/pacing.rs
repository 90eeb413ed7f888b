//! Decides when the proposer sends, and how much.
//!
//! The time from proposal to certificate, above the lowest recently seen, is queueing at the
//! acceptors. It stretches the tick, which cuts the cost per proposal, and shrinks the window of
//! uncertified work, which moves the queue back to the ingress, where it ends in `overloaded`.
//!
//! The tick is a mean. Each request has a deadline that is later by as much as its region's path is
//! shorter than the longest one, so the requests that set the tail latency wait least.
//!
//! A high rate of signatures or updates also lengthens the tick. Each node gets the processor time for
//! them from fewer pairings and fsyncs (`journal/180-signature-load.md`, `journal/190-highest-rate.md`).

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::{Cluster, Height, WireRequest};

/// Interval between proposals when there are no requests. They keep the certified age fresh.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
const MIN_TICK: Duration = Duration::from_millis(10);
/// Bounds the cluster's rate of votes.
const TICK_PER_NODE: Duration = Duration::from_micros(125);
/// Each proposal costs a node a signature and an fsync, and the nodes of one host share its cores and disk.
const TICK_PER_HOST_NODE: Duration = Duration::from_micros(375);
const MAX_TICK: Duration = Duration::from_millis(100);
/// The tick is at least this long for each proposed signature and update per second, up to `MAX_LOAD_TICK`.
const TICK_PER_SIGNATURE_RATE: Duration = Duration::from_nanos(1500);
const TICK_PER_UPDATE_RATE: Duration = Duration::from_nanos(100);
const MAX_LOAD_TICK: Duration = Duration::from_millis(30);
/// Those rates are measured over at least this long.
const LOAD_INTERVAL: Duration = Duration::from_millis(100);
/// Queueing delay that does not stretch the tick.
const TOLERATED_DELAY: Duration = Duration::from_millis(30);
/// Queueing delay above which the window shrinks.
const CONGESTION_DELAY: Duration = Duration::from_millis(150);
/// The base latency is the minimum over one to two of these intervals, so it follows the network.
const BASE_LATENCY_INTERVAL: Duration = Duration::from_secs(5);
/// Upper bound on the base latency, so that lasting overload cannot raise it into the timeouts.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(300);
/// Bounds of the window, in the unit of `get_window_cost`. The minimum still carries the peak
/// load at twice the normal latency, so a transient delay does not cause a lasting queue.
const MIN_WINDOW: usize = 12_000;
const INITIAL_WINDOW: usize = 32_000;
const MAX_WINDOW: usize = 400_000;
/// A signature takes this much of the window. That is less than its processor time, so that the
/// bounds above carry the peak load with one update per request too.
const SIGNATURE_WINDOW_COST: usize = 1;
/// The window also closes while the uncertified proposals span this long, which acts before it can shrink.
const MAX_UNCERTIFIED_SPAN: Duration = Duration::from_millis(600);
/// One batch takes at most this fraction of the window.
const BATCHES_PER_WINDOW: usize = 8;
/// Each proposal corrects the batching delay by this fraction of its interval's difference from the tick.
const BATCHING_GAIN_DIVISOR: u32 = 16;

/// Returns the shortest mean interval between proposals (`journal/104-tick-per-host.md`).
pub fn get_min_tick(cluster: &Cluster) -> Duration {
    let nodes = &cluster.get_file().nodes;
    let mut hosts: Vec<_> = nodes.iter().map(|node| node.peer_address.ip()).collect();
    hosts.sort_unstable();
    (hosts.chunk_by(PartialEq::eq))
        .map(|host_nodes| TICK_PER_HOST_NODE * host_nodes.len() as u32)
        .fold(
            MIN_TICK.max(TICK_PER_NODE * nodes.len() as u32),
            Duration::max,
        )
}

/// Returns how many proposals per second a node accepts: twice what an honest proposer sends.
pub fn get_max_proposal_rate(cluster: &Cluster) -> usize {
    Duration::from_secs(2).div_duration_f32(get_min_tick(cluster)) as usize
}

/// Returns how much of the window `request` takes, in updates.
pub(super) fn get_window_cost(request: &WireRequest) -> usize {
    request.get_update_count() + SIGNATURE_WINDOW_COST
}

struct Uncertified {
    height: Height,
    sent_at: Duration,
    cost: usize,
    /// The batch took its whole share of the window. With a long tick, such batches are too few
    /// to fill half of the window.
    is_full: bool,
}

pub(crate) struct Pacing {
    cluster_tick: Duration,
    /// The tick that the requests since `counted_since` would need if they had taken one second.
    load: Duration,
    counted_since: Duration,
    /// The tick without queueing delay: `cluster_tick`, or longer under high load.
    min_tick: Duration,
    tick: Duration,
    proposed_at: Option<Duration>,
    /// The earliest deadline of the requests queued since the last proposal.
    request_deadline: Option<Duration>,
    /// Added to every deadline, and controlled so that the mean interval is the tick.
    batching_delay: Duration,
    uncertified: VecDeque<Uncertified>,
    uncertified_cost: usize,
    window: usize,
    shrunk_at: Duration,
    /// Minimum latency in the previous and the current `BASE_LATENCY_INTERVAL`.
    min_latencies: [Duration; 2],
    next_rotation_at: Duration,
}

impl Pacing {
    pub fn new(min_tick: Duration) -> Self {
        Self {
            cluster_tick: min_tick,
            load: Duration::ZERO,
            counted_since: Duration::ZERO,
            min_tick,
            tick: min_tick,
            proposed_at: None,
            request_deadline: None,
            batching_delay: Duration::ZERO,
            uncertified: VecDeque::new(),
            uncertified_cost: 0,
            window: INITIAL_WINDOW,
            shrunk_at: Duration::ZERO,
            min_latencies: [MAX_BASE_LATENCY; 2],
            next_rotation_at: Duration::ZERO,
        }
    }

    /// Records a queued request, which can wait until `deadline` without adding to the tail latency.
    pub fn note_request(&mut self, deadline: Duration) {
        self.request_deadline = Some(self.request_deadline.unwrap_or(deadline).min(deadline));
    }

    pub fn get_deadline(&self, has_requests: bool) -> Duration {
        let Some(proposed_at) = self.proposed_at else {
            return Duration::ZERO;
        };
        let interval = match self.request_deadline {
            _ if !has_requests && self.uncertified_cost == 0 => IDLE_INTERVAL,
            // Only a further proposal bypasses or replaces a failed aggregator.
            _ if !has_requests => MAX_TICK,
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

    pub fn is_window_open(&self) -> bool {
        let span = self
            .uncertified
            .front()
            .zip(self.proposed_at)
            .map_or(Duration::ZERO, |(oldest, newest)| newest - oldest.sent_at);
        self.uncertified_cost < self.window
            && (span < MAX_UNCERTIFIED_SPAN
                || self.uncertified_cost < MIN_WINDOW / BATCHES_PER_WINDOW)
    }

    pub fn get_max_batch_cost(&self) -> usize {
        self.window / BATCHES_PER_WINDOW
            * self
                .tick
                .div_duration_f32(self.min_tick)
                .round()
                .clamp(1.0, 4.0) as usize
    }

    fn get_queueing_delay(&self, latency: Duration) -> Duration {
        latency.saturating_sub(self.min_latencies[0].min(self.min_latencies[1]))
    }

    /// Records a tick at which nothing was proposed.
    pub fn skip_tick(&mut self, now: Duration) {
        self.proposed_at = Some(now);
    }

    /// Records the numbers of requests and updates in a proposal. Call before [`Self::note_proposal`].
    pub fn note_load(&mut self, signature_count: usize, update_count: usize, now: Duration) {
        self.load += TICK_PER_SIGNATURE_RATE * signature_count as u32
            + TICK_PER_UPDATE_RATE * update_count as u32;
        let elapsed = now - self.counted_since;
        if elapsed >= LOAD_INTERVAL {
            let tick = self.load.div_f64(elapsed.as_secs_f64());
            self.min_tick = tick.min(MAX_LOAD_TICK).max(self.cluster_tick);
            (self.load, self.counted_since) = (Duration::ZERO, now);
        }
    }

    pub fn note_proposal(&mut self, height: Height, cost: usize, now: Duration) {
        let interval = self.clamp_interval(now - self.proposed_at.unwrap_or_default());
        self.proposed_at = Some(now);
        self.batching_delay = (self.batching_delay + self.tick / BATCHING_GAIN_DIVISOR)
            .saturating_sub(interval / BATCHING_GAIN_DIVISOR)
            .min(self.min_tick);
        self.request_deadline = None;
        self.uncertified.push_back(Uncertified {
            height,
            sent_at: now,
            cost,
            is_full: cost >= self.window / BATCHES_PER_WINDOW,
        });
        self.uncertified_cost += cost;
        let delay = self.get_queueing_delay(now - self.uncertified[0].sent_at);
        self.tick = (self.min_tick + delay.saturating_sub(TOLERATED_DELAY) / 4).min(MAX_TICK);
    }

    pub fn note_certificate(&mut self, height: Height, now: Duration) {
        let was_limited = self.uncertified_cost >= self.window / 2;
        while let Some(proposal) = self
            .uncertified
            .pop_front_if(|proposal| proposal.height <= height)
        {
            self.uncertified_cost -= proposal.cost;
            let latency = now - proposal.sent_at;
            if now >= self.next_rotation_at {
                self.next_rotation_at = now + BASE_LATENCY_INTERVAL;
                self.min_latencies = [self.min_latencies[1], MAX_BASE_LATENCY];
            }
            self.min_latencies[1] = self.min_latencies[1].min(latency);

            if self.get_queueing_delay(latency) <= CONGESTION_DELAY {
                if was_limited || proposal.is_full {
                    self.window = MAX_WINDOW.min(self.window + proposal.cost / 4);
                }
            } else if proposal.sent_at > self.shrunk_at {
                self.shrunk_at = now;
                self.window = MIN_WINDOW.max(self.window * 3 / 4);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::genesis::{Spec, generate_cluster};
    use rand::SeedableRng;

    use super::*;

    const LONG_TICK: Duration = Duration::from_millis(45);

    #[test]
    fn lengthen_tick_for_nodes_that_share_a_host() {
        for (node_count, host_count, expected_tick_ms) in [
            (16, 16, 10),
            (16, 1, 10),
            (120, 120, 15),
            (120, 24, 15),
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
            pacing.note_request(now + Duration::from_millis(60));
            if time_ms % distant_period_ms == 0 {
                pacing.note_request(now);
                queued_at_ms.get_or_insert(time_ms);
            }
            if now >= pacing.get_deadline(true) {
                pacing.note_proposal(Height::default(), 1, now);
                pacing.note_certificate(Height::default(), now);
                let wait_ms = time_ms - queued_at_ms.take().unwrap_or(time_ms);
                if time_ms >= 10_000 {
                    proposal_count += 1;
                    max_wait_ms = wait_ms.max(max_wait_ms);
                }
            }
        }
        (proposal_count, max_wait_ms)
    }

    /// Offers requests of `update_count` updates for 3 s, with certificates after 150 ms. Returns the final
    /// tick and the number of requests that the last proposal left in the queue.
    fn simulate_load(
        min_tick: Duration,
        requests_per_ms: usize,
        update_count: usize,
    ) -> (Duration, usize) {
        let request_cost = update_count + SIGNATURE_WINDOW_COST;
        let mut pacing = Pacing::new(min_tick);
        let (mut queued_count, mut remaining_count) = (0, 0);
        let get_height = |sequence| Height {
            sequence,
            ..Height::default()
        };
        for time_ms in 1..3_000 {
            let now = Duration::from_millis(time_ms);
            pacing.note_certificate(get_height(time_ms.saturating_sub(150)), now);
            pacing.note_request(now);
            queued_count += requests_per_ms;
            if pacing.is_window_open() && now >= pacing.get_deadline(true) {
                let count = queued_count.min(pacing.get_max_batch_cost().div_ceil(request_cost));
                pacing.note_load(count, count * update_count, now);
                pacing.note_proposal(get_height(time_ms), count * request_cost, now);
                queued_count -= count;
                remaining_count = queued_count;
            }
        }
        (pacing.get_tick(), remaining_count)
    }

    #[test]
    fn carry_more_than_peak_signature_rate_with_initial_window() {
        let pacing = Pacing::new(LONG_TICK);
        let request_count = pacing.get_max_batch_cost() / (1 + SIGNATURE_WINDOW_COST);
        let requests_per_ms = request_count / pacing.get_tick().as_millis() as usize;
        assert!(requests_per_ms >= 30, "requests_per_ms {requests_per_ms}");
    }

    #[test]
    fn grow_window_only_after_full_batch() {
        let full_cost = Pacing::new(LONG_TICK).get_max_batch_cost();
        for cost in [full_cost - 1, full_cost] {
            let mut pacing = Pacing::new(LONG_TICK);
            pacing.note_proposal(Height::default(), cost, Duration::ZERO);
            pacing.note_certificate(Height::default(), LONG_TICK);
            assert_eq!(pacing.get_max_batch_cost() > full_cost, cost == full_cost);
        }
    }

    #[test]
    fn lengthen_tick_with_load_without_leaving_a_queue() {
        for (min_tick, requests_per_ms, update_count, expected_tick) in [
            (MIN_TICK, 2, 1, MIN_TICK),
            (MIN_TICK, 1, 50, MIN_TICK),
            (MIN_TICK, 1, 400, MAX_LOAD_TICK),
            (MIN_TICK, 40, 1, MAX_LOAD_TICK),
            (LONG_TICK, 60, 1, LONG_TICK),
        ] {
            assert_eq!(
                simulate_load(min_tick, requests_per_ms, update_count),
                (expected_tick, 0),
                "min_tick {min_tick:?}, requests_per_ms {requests_per_ms}, update_count {update_count}"
            );
        }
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
