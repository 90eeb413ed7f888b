//! Decides when a follower leaves an upstream that has not failed.
//!
//! Silence alone proves nothing, since a cluster without a quorum certifies no views. An upstream is
//! behind only if another one shows a valid certificate that it does not deliver in time.

use std::sync::Arc;
use std::time::Duration;

use curlew_scheduling::Backoff;
use curlew_types::{Certificate, Height};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::upstreams::{Candidate, Upstream, Upstreams};
use super::{STABLE_PERIOD, add_jitter};
use crate::get_unix_time_us;

/// A view of this age starts comparisons with other upstreams. An idle, healthy cluster stays under 600 ms.
const STALE_AGE: Duration = Duration::from_secs(1);
/// Mean delay after a comparison. It doubles until views have been fresh for [`STABLE_PERIOD`].
const COMPARISON_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));
/// An upstream that still delivers views is compared at a random time up to this long after they
/// become stale. Under overload they become stale for all followers at once.
const MAX_LATE_UPSTREAM_DELAY: Duration = Duration::from_secs(8);
/// Most time added to the grace period of an upstream that still delivers views.
const MAX_GRACE_EXTENSION: Duration = Duration::from_millis(600);
/// Most random upstreams asked when the current one is silent. All are faulty with probability 1/27.
const SILENCE_PROBE_COUNT: usize = 3;

enum State {
    Waiting,
    Probing(AbortOnDropHandle<Option<Candidate>>),
    /// The current upstream has until the deadline to deliver the candidate's height.
    Comparing(Candidate, Instant),
}

pub(super) struct Replacement {
    pub candidate: Candidate,
    /// Otherwise the candidate is only a preferred upstream.
    pub is_current_behind: bool,
}

pub(super) struct Monitor {
    upstreams: Arc<Upstreams>,
    current: Upstream,
    grace_period: Duration,
    height: Option<Height>,
    state: State,
    stale_at: Instant,
    routine_comparison_at: Instant,
    /// Spaces the comparisons while the view stays stale.
    comparison_backoff: Backoff,
    backoff_end: Instant,
    /// When the upstream counts as silent, unless it delivers another view.
    silent_at: Instant,
    /// When `comparison_backoff` is reset, unless the view becomes stale.
    stable_at: Instant,
    late_upstream_delay: Duration,
}

impl Monitor {
    pub fn new(
        upstreams: Arc<Upstreams>,
        current: Upstream,
        height: Option<Height>,
        grace_period: Duration,
    ) -> Self {
        let now = Instant::now();
        Self {
            routine_comparison_at: now + add_jitter(upstreams.get_comparison_interval()),
            upstreams,
            current,
            grace_period,
            height,
            state: State::Waiting,
            stale_at: now + STALE_AGE,
            comparison_backoff: COMPARISON_BACKOFF,
            silent_at: now + STALE_AGE,
            stable_at: now + STABLE_PERIOD,
            late_upstream_delay: MAX_LATE_UPSTREAM_DELAY.mul_f64(rand::random()),
            backoff_end: now,
        }
    }

    pub fn record_certificate(&mut self, certificate: &Certificate) {
        self.height = Some(certificate.get_height());
        let now = Instant::now();
        self.silent_at = now + STALE_AGE + add_jitter(STALE_AGE / 4);
        if now >= self.stale_at {
            self.stable_at = now + STABLE_PERIOD;
        } else if now >= self.stable_at {
            self.comparison_backoff.reset();
            self.backoff_end = now;
        }
        if let Some(remainder) = STALE_AGE.checked_sub(certificate.get_age(get_unix_time_us())) {
            self.stale_at = now + remainder + add_jitter(STALE_AGE / 10);
        }
    }

    /// Waits until another upstream should replace the current one. Cancel-safe.
    pub async fn find_replacement(&mut self) -> Replacement {
        loop {
            match &mut self.state {
                State::Waiting => {
                    let due_at = self.silent_at.min(self.stale_at + self.late_upstream_delay);
                    sleep_until(self.routine_comparison_at.min(due_at.max(self.backoff_end))).await;
                    self.state = State::Probing(self.spawn_probe());
                }
                State::Probing(task) => {
                    let candidate = task.await.ok().flatten();
                    let now = Instant::now();
                    self.backoff_end = now + add_jitter(self.comparison_backoff.record_failure());
                    self.routine_comparison_at =
                        now + add_jitter(self.upstreams.get_comparison_interval());
                    self.state = candidate.map_or(State::Waiting, |candidate| {
                        State::Comparing(candidate, now + self.grace_period)
                    });
                }
                State::Comparing(_, deadline) => {
                    sleep_until(
                        self.silent_at
                            .clamp(*deadline, *deadline + MAX_GRACE_EXTENSION),
                    )
                    .await;
                    if let State::Comparing(candidate, _) =
                        std::mem::replace(&mut self.state, State::Waiting)
                    {
                        let is_current_behind = self.height < Some(candidate.height);
                        if is_current_behind
                            || self
                                .upstreams
                                .is_preferred(&candidate.upstream, &self.current)
                        {
                            return Replacement {
                                candidate,
                                is_current_behind,
                            };
                        }
                    }
                }
            }
        }
    }

    /// Asks the best other upstream for a newer view, then random ones, since a whole region may lag or lie.
    fn spawn_probe(&self) -> AbortOnDropHandle<Option<Candidate>> {
        let mut others = self.upstreams.list_comparison_upstreams(&self.current);
        // Faulty upstreams that fell silent together may each be slightly ahead of the previous one.
        let (random_count, max_age) = if Instant::now() >= self.silent_at {
            (SILENCE_PROBE_COUNT, STALE_AGE)
        } else {
            (1, Duration::MAX)
        };
        others.truncate(1 + random_count);
        let next_height = self.height.map(|height| Height {
            sequence: height.sequence.saturating_add(1),
            ..height
        });
        let upstreams = Arc::clone(&self.upstreams);
        AbortOnDropHandle::new(tokio::spawn(async move {
            upstreams
                .find_comparison_candidate(others, next_height.unwrap_or_default(), max_age)
                .await
        }))
    }
}
