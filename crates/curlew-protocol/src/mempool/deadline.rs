//! When an ingress considers one of its requests late (`docs/protocol.md` section 5).

use std::time::Duration;

use super::tracker::Tracked;
use crate::context::Context;
use crate::tuning::{DRAIN_TIMEOUT, FIRST_PROGRESS_TIMEOUT, GRACE_TIMEOUT, MAX_INHERITED_AGE};

/// A request's age counts across terms. A new proposer inherits the delay of its backlog, which then
/// falls to zero. So an honest one has time to drain the backlog, and a faulty one can add little to it.
#[derive(Default)]
pub(super) struct Deadline {
    restarted_at: Duration,
    inherited_delay: Duration,
    /// This node's own processing is the bottleneck, so it sees proposals late.
    pub is_saturated: bool,
    /// The windows are small, and hold the latency near `TARGET_LATENCY`.
    pub is_backing_off: bool,
}

impl Deadline {
    /// Records that the current proposer has not caused the delay since `oldest_added_at`.
    pub fn restart(&mut self, context: &Context, oldest_added_at: Option<Duration>) {
        let age = context.now - oldest_added_at.unwrap_or(context.now);
        self.restarted_at = context.now;
        self.inherited_delay = age.min(MAX_INHERITED_AGE);
    }

    /// Whether the last restart is at least `timeout` ago.
    pub fn has_run_for(&self, context: &Context, timeout: Duration) -> bool {
        context.now >= self.restarted_at + timeout
    }

    /// Returns a test for the requests that have exceeded `timeout`. There is one grace period,
    /// whether the caller grants it with `has_grace`, the term is new, or the node is saturated or backing off.
    pub fn build_filter(
        &self,
        context: &Context,
        timeout: Duration,
        has_grace: bool,
    ) -> impl Fn(&Tracked<()>) -> bool + use<> {
        let drain_start = self.restarted_at + context.scale_timeout(FIRST_PROGRESS_TIMEOUT);
        let drained_fraction = (context.now.saturating_sub(drain_start))
            .div_duration_f64(context.scale_timeout(DRAIN_TIMEOUT));
        let remaining_fraction = 1.0 - drained_fraction.min(1.0);
        let has_grace = has_grace || self.is_saturated || self.is_backing_off;
        let max_age = timeout
            + self.inherited_delay.mul_f64(remaining_fraction)
            + (context.scale_timeout(GRACE_TIMEOUT))
                .mul_f64(remaining_fraction.max(has_grace.into()));
        let (now, earliest_start) = (
            context.now,
            self.restarted_at.saturating_sub(MAX_INHERITED_AGE),
        );
        move |entry| now >= entry.added_at.max(earliest_start) + max_age
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::{build_context, sign_withdrawal};

    #[test]
    fn reduce_inherited_delay_to_zero_and_grant_one_grace_period() {
        let (mut context, mut deadline) = (build_context(0), Deadline::default());
        context.now = Duration::from_secs(10);
        deadline.restart(&context, Some(Duration::from_millis(9100)));
        for (time_ms, has_grace, is_saturated, expected_age_ms) in [
            (10_900, false, false, 1700),
            (12_900, false, false, 1100),
            (14_900, false, false, 500),
            (20_000, true, false, 800),
            (20_000, false, true, 800),
            (20_000, true, true, 800),
        ] {
            (context.now, deadline.is_saturated) = (Duration::from_millis(time_ms), is_saturated);
            let is_late = deadline.build_filter(&context, Duration::from_millis(500), has_grace);
            let results = [expected_age_ms - 1, expected_age_ms + 1].map(|age_ms| {
                is_late(&Tracked {
                    request: sign_withdrawal(1),
                    added_at: Duration::from_millis(time_ms - age_ms),
                    proposed_height: None,
                    data: (),
                })
            });
            assert_eq!(results, [false, true], "time_ms {time_ms}");
        }
    }
}
