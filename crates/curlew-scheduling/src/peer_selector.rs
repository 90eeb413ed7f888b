//! Chooses among peers that can all serve a request.
//!
//! Requests go to the peer with the lowest latency average. Another peer that could be faster gets
//! a single request, a probe, whenever its backoff has elapsed. So a peer that answers probes well
//! and other requests badly is chosen at ever longer intervals. A failing peer gets only copies.

use std::time::Duration;

use crate::Backoff;

const PROBE_BACKOFF: Backoff = Backoff::new(COPY_INTERVAL, Duration::from_secs(64));
/// A failing peer gets a copy after this long, plus 30 round trips.
const COPY_INTERVAL: Duration = Duration::from_millis(500);
/// A peer that delays requests again within twice this time gets no probe for this long. It is also
/// the interval at which the own region is compared with each other one.
const HOLD_DOWN: Duration = Duration::from_secs(30);
/// At most one request in this many is a probe.
const REQUESTS_PER_PROBE: usize = 8;
/// A peer's backoff is reset whenever it has been the best for this long in total. Other regions
/// are probed once the best peer has been slow for this long.
const STABLE_DURATION: Duration = Duration::from_secs(3);
/// A sample extends the hedge timeout for this long. Another region's average counts until any peer
/// has a sample that is this much newer.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);
/// A sample replaces an average of this age, if it is higher or lower than that average.
const RISE_DURATION: Duration = Duration::from_millis(100);
const FALL_DURATION: Duration = Duration::from_millis(500);

struct Peer {
    round_trip: Duration,
    /// The average, and the time of its last sample.
    latency: Option<(Duration, Duration)>,
    is_failing: bool,
    backoff: Backoff,
    probe_at: Duration,
    copy_at: Duration,
    best_duration: Duration,
    delayed_at: Option<Duration>,
}

/// Peers are identified by their indexes. Of two equal ones, the lower index is preferred.
pub struct PeerSelector {
    peers: Vec<Peer>,
    min_hedge_timeout: Duration,
    /// The recent high latency of all peers without their round trips, and the time of its last sample.
    cluster_latency: Option<(Duration, Duration)>,
    /// Since when the best peer's average has exceeded `min_hedge_timeout`.
    slow_since: Option<Duration>,
    selected_at: Duration,
    requests_since_probe: usize,
}

fn add_sample(average: &mut Option<(Duration, Duration)>, latency: Duration, now: Duration) {
    let (previous, sampled_at) = average.unwrap_or((latency, now));
    let duration = match latency > previous {
        true => RISE_DURATION,
        false => FALL_DURATION,
    };
    let weight = (now.saturating_sub(sampled_at).div_duration_f64(duration)).min(1.0);
    *average = Some((
        previous.mul_f64(1.0 - weight) + latency.mul_f64(weight),
        now,
    ));
}

impl PeerSelector {
    /// `round_trips` is not empty, and is zero for the peers of the own region. A healthy one of
    /// those answers within `min_hedge_timeout`.
    pub fn new(
        round_trips: impl IntoIterator<Item = Duration>,
        min_hedge_timeout: Duration,
    ) -> Self {
        let build_peer = |round_trip| Peer {
            round_trip,
            latency: None,
            is_failing: false,
            backoff: PROBE_BACKOFF,
            probe_at: Duration::ZERO,
            copy_at: Duration::ZERO,
            best_duration: Duration::ZERO,
            delayed_at: None,
        };
        Self {
            peers: round_trips.into_iter().map(build_peer).collect(),
            min_hedge_timeout,
            cluster_latency: None,
            slow_since: None,
            selected_at: Duration::ZERO,
            requests_since_probe: 0,
        }
    }

    pub fn get_round_trip(&self, peer: usize) -> Duration {
        self.peers[peer].round_trip
    }

    pub fn set_round_trip(&mut self, peer: usize, round_trip: Duration) {
        self.peers[peer].round_trip = round_trip;
    }

    pub fn is_failing(&self, peer: usize) -> bool {
        self.peers[peer].is_failing
    }

    pub fn are_all_failing(&self) -> bool {
        self.peers.iter().all(|peer| peer.is_failing)
    }

    /// Returns the average, or an estimate for a peer without samples. Another region's average
    /// expires, and its estimate is high, so that only a recent probe can move requests there.
    pub fn get_latency(&self, peer: usize) -> Duration {
        let (peer, newest) = (&self.peers[peer], self.cluster_latency.unwrap_or_default());
        let is_home = peer.round_trip.is_zero();
        match peer.latency {
            Some((average, sampled_at)) if is_home || newest.1 < sampled_at + SAMPLE_LIFETIME => {
                average
            }
            _ if is_home => self.min_hedge_timeout * 3 / 4,
            latency => (newest.0.max(self.min_hedge_timeout * 3 / 2) + peer.round_trip)
                .max(latency.unwrap_or_default().0),
        }
    }

    /// Noise must not move requests to another region. So that never ranks as timely, and must be
    /// clearly faster than both the own region and the longest hedge timeout.
    fn get_rank(&self, peer: usize) -> (bool, Duration, Duration) {
        let latency = self.get_latency(peer);
        let rank = match self.get_round_trip(peer).is_zero() {
            true => latency.min(2 * self.min_hedge_timeout),
            false => (latency * 6 / 5).max(self.min_hedge_timeout),
        };
        (self.is_failing(peer), rank, latency)
    }

    /// Returns all peers: the fastest first, and the failing ones last.
    pub fn rank_peers(&self) -> Vec<usize> {
        let mut peers = Vec::from_iter(0..self.peers.len());
        peers.sort_by_key(|&peer| self.get_rank(peer));
        peers
    }

    /// Returns the best eligible peer that is not failing.
    pub fn find_best(&self, is_eligible: impl Fn(usize) -> bool) -> Option<usize> {
        let mut best = None;
        for peer in (0..self.peers.len()).filter(|&peer| !self.is_failing(peer)) {
            let rank = self.get_rank(peer);
            if best.is_none_or(|(_, best)| rank < best) && is_eligible(peer) {
                best = Some((peer, rank));
            }
        }
        best.map(|(peer, _)| peer)
    }

    /// Returns how long a request waits for `peer` before it is also sent to another one.
    pub fn get_hedge_timeout(&self, peer: usize, now: Duration) -> Duration {
        self.min_hedge_timeout + self.get_hedge_margin(now) + self.get_round_trip(peer)
    }

    /// Returns what recent latencies add to `min_hedge_timeout`. An attacker can inflate those, so
    /// their effect is bounded.
    pub fn get_hedge_margin(&self, now: Duration) -> Duration {
        ((self.get_cluster_latency(now) * 7 / 4).saturating_sub(self.min_hedge_timeout))
            .min(self.min_hedge_timeout)
    }

    fn get_cluster_latency(&self, now: Duration) -> Duration {
        let (latency, sampled_at) = self.cluster_latency.unwrap_or_default();
        latency * u32::from(now < sampled_at + SAMPLE_LIFETIME)
    }

    pub fn is_cluster_slow(&self, now: Duration) -> bool {
        self.get_cluster_latency(now) > self.min_hedge_timeout
    }

    /// Call this once per request. Returns the eligible peer that the request should probe, if any.
    /// If that one is failing, the request must also go to the best peer.
    pub fn select_probe(
        &mut self,
        is_eligible: impl Fn(usize) -> bool,
        now: Duration,
    ) -> Option<usize> {
        let best = self.find_best(|_| true)?;
        let peer = &mut self.peers[best];
        peer.best_duration += now.saturating_sub(std::mem::replace(&mut self.selected_at, now));
        if peer.best_duration >= STABLE_DURATION {
            peer.backoff.reset();
            (peer.best_duration, peer.probe_at) = (Duration::ZERO, now);
        }
        self.requests_since_probe += 1;
        if self.requests_since_probe < REQUESTS_PER_PROBE {
            return None;
        }
        let (latency, round_trip) = (self.get_latency(best), self.get_round_trip(best));
        if latency > self.min_hedge_timeout * 3 / 2 + round_trip {
            // All peers are slow, so a slow probe proves nothing about a nearer peer.
            for peer in (self.peers.iter_mut()).filter(|peer| peer.round_trip < round_trip) {
                peer.backoff.reset();
                (peer.probe_at, peer.delayed_at) = (peer.probe_at.min(now), None);
            }
        }
        self.slow_since =
            (latency > self.min_hedge_timeout).then(|| self.slow_since.unwrap_or(now));
        let is_slow = self
            .slow_since
            .is_some_and(|time| now >= time + STABLE_DURATION);
        // A probe of another region may delay its request, so it must promise a lasting, clear gain.
        let max_round_trip = match is_slow {
            true => latency - self.min_hedge_timeout / 2,
            false => round_trip,
        };
        let max_round_trip = max_round_trip.saturating_sub(self.min_hedge_timeout / 8);
        let get_due_time = |peer: &Peer| match peer.is_failing {
            true => Some(peer.copy_at),
            false => (peer.round_trip <= max_round_trip).then_some(peer.probe_at),
        };
        let (.., index) = (self.peers.iter().enumerate())
            .filter_map(|(index, peer)| Some((peer.round_trip, get_due_time(peer)?, index)))
            .filter(|&(_, due_at, index)| now >= due_at && index != best && is_eligible(index))
            .min()?;
        let peer = &mut self.peers[index];
        if peer.is_failing {
            peer.copy_at = now + COPY_INTERVAL + 30 * peer.round_trip;
        } else if round_trip.is_zero() && !peer.round_trip.is_zero() {
            peer.probe_at = now + HOLD_DOWN;
        } else {
            peer.probe_at = now + peer.backoff.record_failure();
            // The interval grows fourfold, since each probe may delay a request.
            peer.backoff.record_failure();
        }
        self.requests_since_probe = 0;
        Some(index)
    }

    pub fn record_latency(&mut self, peer: usize, latency: Duration, now: Duration) {
        self.record_peer_latency(peer, latency, now);
        let latency = latency.saturating_sub(self.get_round_trip(peer));
        add_sample(&mut self.cluster_latency, latency, now);
    }

    /// Like [`Self::record_latency`], for a `latency` that `peer` alone may have caused.
    pub fn record_peer_latency(&mut self, peer: usize, latency: Duration, now: Duration) {
        add_sample(&mut self.peers[peer].latency, latency, now);
    }

    /// Ranks `peer` behind those that answer in time, until its next sample.
    pub fn demote_peer(&mut self, peer: usize) {
        let latency = 2 * self.min_hedge_timeout + self.get_round_trip(peer);
        self.peers[peer].latency = Some((latency, Duration::ZERO));
    }

    pub fn record_failure(&mut self, peer: usize) {
        self.peers[peer].is_failing = true;
        self.demote_peer(peer);
    }

    pub fn clear_failure(&mut self, peer: usize) {
        self.peers[peer].is_failing = false;
    }

    /// `peer` has delayed requests. Demotes it and its `neighbors`, which may have the same fault.
    /// After a first delay they are all probed soon. After another, `peer` is held down if it
    /// `is_proven` that the cluster was not slow, and otherwise skips one probe.
    pub fn record_delay(
        &mut self,
        peer: usize,
        neighbors: impl IntoIterator<Item = usize>,
        is_proven: bool,
        now: Duration,
    ) {
        let previous = self.peers[peer].delayed_at.replace(now);
        let is_first = previous.is_none_or(|time| now >= time + 2 * HOLD_DOWN);
        for index in neighbors.into_iter().chain([peer]) {
            self.demote_peer(index);
            if is_first {
                self.peers[index].probe_at = now;
            }
        }
        if !is_first {
            let peer = &mut self.peers[peer];
            let delay = if is_proven {
                HOLD_DOWN
            } else {
                peer.backoff.get_delay()
            };
            peer.probe_at = now + delay;
        }
    }

    pub fn reset_backoffs(&mut self, now: Duration) {
        for peer in &mut self.peers {
            peer.backoff.reset();
            (peer.probe_at, peer.delayed_at) = (peer.probe_at.min(now), None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn from_ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    /// Peers 0 and 1 are in the own region.
    fn build_selector() -> PeerSelector {
        PeerSelector::new([0, 0, 180, 60].map(from_ms), from_ms(400))
    }

    /// Sends 100 requests per second, and returns how many each peer got.
    fn count_requests(
        selector: &mut PeerSelector,
        period_s: std::ops::Range<u64>,
        latencies_ms: [u64; 4],
    ) -> [usize; 4] {
        let mut counts = [0; 4];
        for now in (period_s.start * 100..period_s.end * 100).map(|step| from_ms(10 * step)) {
            let probe = selector.select_probe(|_| true, now);
            let peer = probe.or(selector.find_best(|_| true)).unwrap();
            selector.record_latency(peer, from_ms(latencies_ms[peer]), now);
            counts[peer] += 1;
        }
        counts
    }

    #[test]
    fn rank_by_failure_then_latency_then_distance() {
        let mut selector = build_selector();
        assert_eq!(selector.rank_peers(), [0, 1, 3, 2]);
        selector.record_latency(2, from_ms(290), from_ms(1000));
        selector.record_failure(0);
        assert_eq!(selector.rank_peers(), [1, 2, 3, 0]);
        selector.record_latency(1, from_ms(410), from_ms(1000));
        assert_eq!(selector.rank_peers(), [2, 1, 3, 0]);
        assert_eq!(selector.find_best(|peer| peer != 2), Some(1));
        assert_eq!(selector.find_best(|peer| peer == 0), None);
    }

    #[test]
    fn find_faster_peer_and_probe_the_other_at_growing_intervals() {
        let (mut selector, latencies_ms) = (build_selector(), [280, 240, 420, 300]);
        count_requests(&mut selector, 0..10, latencies_ms);
        let counts = count_requests(&mut selector, 10..110, latencies_ms);
        assert_eq!(counts, [3, 9997, 0, 0]);
    }

    #[test]
    fn leave_slow_region_and_return() {
        let mut selector = build_selector();
        count_requests(&mut selector, 0..5, [240, 240, 420, 300]);
        count_requests(&mut selector, 5..10, [600, 600, 420, 300]);
        assert_eq!(selector.find_best(|_| true), Some(3));
        count_requests(&mut selector, 10..15, [240, 240, 420, 300]);
        assert!(selector.find_best(|_| true) < Some(2));
    }

    #[test]
    fn bound_hedge_timeout() {
        for (latency_ms, expected_ms) in [(10, 400), (400, 700), (5000, 800)] {
            let mut selector = PeerSelector::new([0, 60].map(from_ms), from_ms(400));
            selector.record_failure(1);
            selector.record_latency(0, from_ms(latency_ms), from_ms(1000));
            assert_eq!(
                selector.get_hedge_timeout(1, from_ms(1500)),
                from_ms(expected_ms + 60)
            );
            assert_eq!(selector.get_hedge_timeout(1, from_ms(2000)), from_ms(460));
        }
    }
}
