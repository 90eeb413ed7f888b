//! The age of a view, and whether a follower knows that its view is recent.
//!
//! A slow system clock would make every view look new. So a follower also derives the cluster's time
//! from the timestamps that it has received and from its monotonic clock, and uses the later time.
//! An upstream that is cut off sends no new timestamp, so until views arrive, the upstreams' clocks count too.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use curlew_types::{Certificate, View};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::FollowerStatus;
use crate::get_unix_time_us;

/// At each view, the derived time loses this fraction of the time since the previous one. That
/// exceeds the drift of a clock, and undoes a timestamp that was ahead.
const DECAY_DIVISOR: u64 = 1000;
/// The derived time is dropped once the timestamps have stayed this close to the system clock for this
/// long, since the nodes' clocks may have been set back. An upstream that falls behind does not keep that pace.
const MAX_AGREEING_OFFSET_US: u64 = 1_000_000;
const MIN_AGREEMENT_DURATION: Duration = Duration::from_secs(10);

pub struct Freshness {
    started_at: Instant,
    /// Reads the system clock, in microseconds.
    read_clock: fn() -> u64,
    state: Mutex<State>,
    follower_status: OnceLock<watch::Receiver<FollowerStatus>>,
}

struct State {
    /// A lower bound of the cluster's time at `observed_at`.
    cluster_time_us: u64,
    observed_at: Instant,
    /// Every view since then had a timestamp close to the system clock.
    agreed_since: Option<Instant>,
    has_received_view: bool,
    /// An earlier run may have served a later view than any that this one has seen.
    may_be_rolled_back: bool,
    /// With a slow clock, a single view that looks recent may be the last one of an upstream that is cut off.
    is_age_unknown: bool,
}

impl Freshness {
    /// `stored_time_us` is the cluster's time as far as the data directory shows, or `None` if that is new.
    pub fn new(stored_time_us: Option<u64>) -> Self {
        Self::with_clock(stored_time_us, get_unix_time_us)
    }

    fn with_clock(stored_time_us: Option<u64>, read_clock: fn() -> u64) -> Self {
        Self {
            started_at: Instant::now(),
            read_clock,
            follower_status: OnceLock::new(),
            state: Mutex::new(State {
                cluster_time_us: stored_time_us.unwrap_or(0),
                observed_at: Instant::now(),
                agreed_since: None,
                has_received_view: false,
                may_be_rolled_back: stored_time_us.is_some(),
                is_age_unknown: false,
            }),
        }
    }

    /// Call it once, with the status of the follower that delivers the views.
    pub fn set_follower(&self, status: watch::Receiver<FollowerStatus>) {
        self.follower_status.get_or_init(|| status);
    }

    /// A view that was proposed after this process started is above every view of an earlier run.
    pub fn is_after_start(&self, view: &View) -> bool {
        get_timestamp_us(view) >= self.compute_start_time_us()
    }

    /// The system clock may have been corrected since the start.
    fn compute_start_time_us(&self) -> u64 {
        let elapsed_us = self.started_at.elapsed().as_micros() as u64;
        (self.read_clock)().saturating_sub(elapsed_us)
    }

    /// Call it once a view from an upstream is served.
    pub fn record_view(&self, view: &View) {
        self.record_timestamp(get_timestamp_us(view), Instant::now());
    }

    fn record_timestamp(&self, timestamp_us: u64, now: Instant) {
        let mut state = self.state.lock();
        let elapsed_us = (now - state.observed_at).as_micros() as u64;
        let derived_us = state.cluster_time_us + elapsed_us - elapsed_us / DECAY_DIVISOR;
        let is_first = !state.has_received_view;
        let agreed_since = (timestamp_us.abs_diff((self.read_clock)()) <= MAX_AGREEING_OFFSET_US)
            .then(|| state.agreed_since.unwrap_or(now));
        let is_confirmed = agreed_since.is_some_and(|time| now - time >= MIN_AGREEMENT_DURATION);
        *state = State {
            cluster_time_us: timestamp_us.max(if is_first || is_confirmed {
                0
            } else {
                derived_us
            }),
            observed_at: now,
            agreed_since,
            has_received_view: true,
            may_be_rolled_back: state.may_be_rolled_back
                && timestamp_us < self.compute_start_time_us(),
            is_age_unknown: is_first,
        };
    }

    pub fn get_age(&self, view: &View) -> Duration {
        self.get_certificate_age(view.get_certificate())
    }

    pub fn get_certificate_age(&self, certificate: &Certificate) -> Duration {
        let state = self.state.lock();
        let derived_us = state.cluster_time_us + state.observed_at.elapsed().as_micros() as u64;
        let mut now_us = derived_us.max((self.read_clock)());
        // Nothing is ready before the second view, so upstreams that lie can only overstate the age.
        if !state.has_received_view || state.is_age_unknown {
            now_us = now_us.max(self.estimate_upstream_time_us().unwrap_or(0));
        }
        certificate.get_age(now_us)
    }

    fn estimate_upstream_time_us(&self) -> Option<u64> {
        let (time_us, received_at) = self.follower_status.get()?.borrow().upstream_time?;
        Some(time_us.saturating_add(received_at.elapsed().as_micros() as u64))
    }

    pub fn check_confirmed(&self) -> Result<(), &'static str> {
        let state = self.state.lock();
        if state.may_be_rolled_back {
            Err("no view that was proposed after this process started has arrived yet")
        } else if state.is_age_unknown {
            Err("no second view has arrived yet, so the upstream may be cut off")
        } else {
            Ok(())
        }
    }
}

fn get_timestamp_us(view: &View) -> u64 {
    view.get_certificate().get_header().timestamp_us
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};

    use super::*;

    #[test]
    fn correct_start_time_with_clock() {
        const HOUR_US: u64 = 3_600_000_000;
        static CLOCK_US: AtomicU64 = AtomicU64::new(10 * HOUR_US);
        let freshness = Freshness::with_clock(Some(0), || CLOCK_US.load(Ordering::Relaxed));
        for corrected_us in [5 * HOUR_US, 20 * HOUR_US] {
            CLOCK_US.store(corrected_us, Ordering::Relaxed);
            let expected = corrected_us - HOUR_US..=corrected_us;
            assert!(expected.contains(&freshness.compute_start_time_us()));
        }
    }

    /// Records a view each second. Returns the age of the last by the derived time.
    fn measure_derived_age_s(
        freshness: &Freshness,
        clock_us: &AtomicU64,
        offsets_s: impl Iterator<Item = i64>,
    ) -> u64 {
        let mut timestamp_us = 0;
        for offset_s in offsets_s {
            clock_us.fetch_add(1_000_000, Ordering::Relaxed);
            timestamp_us =
                (clock_us.load(Ordering::Relaxed)).wrapping_add_signed(offset_s * 1_000_000);
            let now = freshness.state.lock().observed_at + Duration::from_secs(1);
            freshness.record_timestamp(timestamp_us, now);
        }
        (freshness.state.lock().cluster_time_us - timestamp_us) / 1_000_000
    }

    #[test]
    fn follow_corrected_clocks_of_nodes_but_no_upstream_that_falls_behind() {
        static CLOCK_US: AtomicU64 = AtomicU64::new(3_600_000_000);
        let build_freshness = || Freshness::with_clock(None, || CLOCK_US.load(Ordering::Relaxed));
        let offsets_s = [0, 60, 60].into_iter().chain([0; 11]);
        assert_eq!(
            measure_derived_age_s(&build_freshness(), &CLOCK_US, offsets_s),
            0
        );
        // The system clock is 60 s slow, and the upstream delivers the views at half their rate.
        let offsets_s = (-120..=120).rev().map(|half_seconds| half_seconds / 2);
        assert_eq!(
            measure_derived_age_s(&build_freshness(), &CLOCK_US, offsets_s),
            119
        );
    }
}
