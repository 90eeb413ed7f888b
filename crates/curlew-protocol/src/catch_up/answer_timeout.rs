//! Estimates the time after which a request for a large answer is hedged.

use std::time::Duration;

use curlew_scheduling::Backoff;

use super::Query;

const MIN_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);
/// The timeout doubles after this many consecutive overdue answers. Such a run of faulty upstreams is
/// less likely than congestion.
const OVERDUE_COUNT_PER_DOUBLING: u32 = 3;
/// The latency of a smaller answer says nothing about bandwidth.
const MIN_SAMPLE_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct AnswerTimeout {
    /// The latencies of the last large answers, newest first.
    latencies: Option<[Duration; 3]>,
    /// By `get_count_index`.
    overdue_counts: [u32; 2],
    /// A probe has reset the estimate, and no fast answer has followed.
    is_recovery_unconfirmed: bool,
    /// The estimate is forgotten `2 * MAX_TIMEOUT` after its last change.
    expires_at: Duration,
}

/// Chunks have their own count, since small deltas overtake them on a congested link.
fn get_count_index(query: &Query) -> usize {
    usize::from(matches!(query, Query::Chunk { .. }))
}

impl AnswerTimeout {
    /// Three times the median latency. One upstream cannot keep raising it: a slow answer demotes it.
    pub fn get_duration(&self, query: &Query, now: Duration) -> Duration {
        if now >= self.expires_at {
            return MIN_TIMEOUT;
        }
        let mut latencies = self.latencies.unwrap_or_default();
        latencies.sort();
        let overdue_count = self.overdue_counts[get_count_index(query)];
        Backoff::new(MIN_TIMEOUT.max(3 * latencies[1]), MAX_TIMEOUT)
            .get_delay_after(overdue_count / OVERDUE_COUNT_PER_DOUBLING)
    }

    pub fn record_answer(
        &mut self,
        query: &Query,
        latency: Duration,
        byte_count: usize,
        now: Duration,
    ) {
        self.overdue_counts[get_count_index(query)] = 0;
        if byte_count >= MIN_SAMPLE_BYTES {
            self.renew_estimate(now);
            self.is_recovery_unconfirmed &= latency >= MIN_TIMEOUT;
            let [first, second, _] = self.latencies.unwrap_or([latency; 3]);
            self.latencies = Some([latency, first, second]);
        }
    }

    pub fn record_overdue(&mut self, query: &Query, now: Duration) {
        self.renew_estimate(now);
        let count = &mut self.overdue_counts[get_count_index(query)];
        *count = count.saturating_add(1);
    }

    /// Reverts `record_overdue` for a request that a cut explains.
    pub fn cancel_overdue(&mut self, query: &Query) {
        let count = &mut self.overdue_counts[get_count_index(query)];
        *count = count.saturating_sub(1);
    }

    /// Discards the estimate, since a probe shows faster links. A liar achieves that only once.
    pub fn record_recovery(&mut self, now: Duration) {
        self.renew_estimate(now);
        if !std::mem::replace(&mut self.is_recovery_unconfirmed, true) {
            (self.latencies, self.overdue_counts) = Default::default();
        }
    }

    fn renew_estimate(&mut self, now: Duration) {
        if now >= self.expires_at {
            *self = Self::default();
        }
        self.expires_at = now + 2 * MAX_TIMEOUT;
    }
}
