//! Estimates the time after which a request for a large answer is hedged.

use std::time::Duration;

const MIN_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);
/// The timeout doubles after this many consecutive overdue answers. Such a run of faulty sources is
/// less likely than congestion.
const OVERDUE_COUNT_PER_DOUBLING: u32 = 3;
/// The latency of a smaller answer says nothing about bandwidth.
const MIN_SAMPLE_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct AnswerTimeout {
    /// The latencies of the last large answers, newest first.
    latencies: Option<[Duration; 3]>,
    overdue_count: u32,
    /// The estimate is forgotten `2 * MAX_TIMEOUT` after its last change.
    expires_at: Duration,
}

impl AnswerTimeout {
    /// Three times the median latency. One source cannot keep raising it: a slow answer demotes it.
    pub fn get_duration(&self, now: Duration) -> Duration {
        if now >= self.expires_at {
            return MIN_TIMEOUT;
        }
        let mut latencies = self.latencies.unwrap_or_default();
        latencies.sort();
        let factor = 2u32.saturating_pow(self.overdue_count / OVERDUE_COUNT_PER_DOUBLING);
        (MIN_TIMEOUT.max(3 * latencies[1]) * factor).min(MAX_TIMEOUT)
    }

    pub fn record_answer(&mut self, latency: Duration, byte_count: usize, now: Duration) {
        self.overdue_count = 0;
        if byte_count >= MIN_SAMPLE_BYTES {
            self.renew_estimate(now);
            let [first, second, _] = self.latencies.unwrap_or([latency; 3]);
            self.latencies = Some([latency, first, second]);
        }
    }

    pub fn record_overdue(&mut self, now: Duration) {
        self.renew_estimate(now);
        self.overdue_count = self.overdue_count.saturating_add(1);
    }

    /// Reverts `record_overdue` for a request that a cut explains.
    pub fn cancel_overdue(&mut self) {
        self.overdue_count = self.overdue_count.saturating_sub(1);
    }

    fn renew_estimate(&mut self, now: Duration) {
        if now >= self.expires_at {
            *self = Self::default();
        }
        self.expires_at = now + 2 * MAX_TIMEOUT;
    }
}
