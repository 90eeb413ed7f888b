//! The timeouts that a node holds the proposer to (`docs/protocol.md` section 6), and their
//! extensions for failed terms, load and distance.

use std::time::Duration;

use curlew_types::Request;

/// A node complains after this long without any message from the proposer.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(300);
/// A node complains after this long without a new, fresh certificate.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_millis(600);
/// A certificate is fresh if its timestamp is at most this old.
pub const FRESH_CERTIFICATE_AGE: Duration = Duration::from_secs(2);
const COMPLAINT_INTERVAL: Duration = Duration::from_millis(500);
/// Each recent failed term adds an eighth to the timeouts, up to this count.
const MAX_FAILED_TERM_COUNT: u32 = 64;
/// A term has failed if its last certificate came less than this long after its entry.
/// Progress halves the count of failed terms at the same interval.
const MIN_USEFUL_TERM_DURATION: Duration = Duration::from_secs(2);
/// Timeouts grow by this multiple of the node's own recent timer lateness: a commit passes through
/// about this many threads that wait for the processor as long as this node does.
const LAG_FACTOR: u32 = 12;
/// Lateness up to this is normal scheduling, and does not count.
const TOLERATED_LAG: Duration = Duration::from_millis(10);
const MAX_LAG: Duration = Duration::from_millis(150);
/// Uncertified requests up to this size are normal at the peak load.
const NORMAL_UNCERTIFIED_BYTES: usize = 384 << 10;
/// Each further byte extends the timeouts by this much: it is sent dozens of times, again in a new term.
const DELAY_PER_UNCERTIFIED_BYTE: Duration = Duration::from_nanos(750);
/// With more uncertified requests, a node's lag is at least `MANY_REQUESTS_LAG`, so it escalates only
/// a sample. Every node may forward an escalated request, and no proposer can receive so many copies.
const NORMAL_UNCERTIFIED_REQUEST_COUNT: usize = 1024;
const MANY_REQUESTS_LAG: Duration = Duration::from_millis(8);
/// From this lag on, a node is loaded.
const LOADED_LAG: Duration = Duration::from_millis(1);
/// A backlog or a late timer makes a node loaded only this long. Overload is continuous, while a
/// proposer that hoards requests causes both in bursts (`journal/231-faked-load.md`).
const LOAD_LIFETIME: Duration = Duration::from_millis(400);
/// The time that a new proposer gets to take over the previous term's backlog.
const BACKLOG_HANDOVER_TIMEOUT: Duration = Duration::from_millis(1500);
/// The timeouts are sized for round trips of 180 ms, which measure up to this much.
const BASE_ROUND_TRIP: Duration = Duration::from_millis(200);
const MAX_ROUND_TRIP: Duration = Duration::from_millis(600);
/// Timeouts grow by this multiple of the round trip's excess: a commit takes up to two round trips.
const DISTANCE_FACTOR: u32 = 2;

#[derive(Default)]
pub(crate) struct Timers {
    entered_at: Duration,
    heard_at: Option<Duration>,
    progress_at: Option<Duration>,
    next_complaint_at: Duration,
    failed_term_count: u32,
    /// A decaying maximum of this node's timer lateness, and of the lag that a backlog counts as.
    lag: Duration,
    load_seen_at: Duration,
    quorum_round_trip: Duration,
}

impl Timers {
    pub fn new(now: Duration) -> Self {
        Self {
            entered_at: now,
            ..Self::default()
        }
    }

    pub fn get_entry_time(&self) -> Duration {
        self.entered_at
    }

    /// Restarts every timer, at the entry into the term after `previous_term`.
    pub fn restart(&mut self, previous_term: u64, now: Duration) {
        if previous_term > 0 && self.progress_at < Some(self.entered_at + MIN_USEFUL_TERM_DURATION)
        {
            self.failed_term_count = (self.failed_term_count + 1).min(MAX_FAILED_TERM_COUNT);
        }
        (self.entered_at, self.next_complaint_at) = (now, now);
        (self.heard_at, self.progress_at) = (None, None);
    }

    pub fn note_proposer_message(&mut self, now: Duration) {
        self.heard_at = Some(now);
    }

    /// Records a new, fresh certificate of the current term.
    pub fn note_progress(&mut self, now: Duration) {
        let get_interval_index =
            |time: Duration| time.as_secs() / MIN_USEFUL_TERM_DURATION.as_secs();
        if self
            .progress_at
            .is_some_and(|previous| get_interval_index(previous) != get_interval_index(now))
        {
            self.failed_term_count /= 2;
        }
        self.progress_at = Some(now);
    }

    /// Records how late a periodic timer fired, and how much is uncertified. A loaded node cannot
    /// tell a slow proposer from queueing, and a term change would only add work.
    ///
    /// Boot requests do not count, since faulty nodes can sign any number of them.
    pub fn note_load<'a>(
        &mut self,
        lateness: Duration,
        uncertified: impl Iterator<Item = &'a Request>,
        now: Duration,
    ) {
        let (mut uncertified_request_count, mut uncertified_bytes) = (0, 0);
        for request in uncertified.filter(|request| request.get_boot_record().is_none()) {
            uncertified_request_count += 1;
            uncertified_bytes += request.get_bytes().len();
        }
        let excess_bytes = uncertified_bytes.saturating_sub(NORMAL_UNCERTIFIED_BYTES);
        let backlog_lag = (DELAY_PER_UNCERTIFIED_BYTE.mul_f64(excess_bytes as f64) / LAG_FACTOR)
            .max(
                MANY_REQUESTS_LAG
                    * u32::from(uncertified_request_count > NORMAL_UNCERTIFIED_REQUEST_COUNT),
            );
        let lag = backlog_lag.max(lateness.saturating_sub(TOLERATED_LAG));
        if lag >= LOADED_LAG {
            self.load_seen_at = now;
        }
        self.lag = lag.min(MAX_LAG).max(self.lag * 31 / 32);
    }

    pub fn get_lag_allowance(&self) -> Duration {
        self.lag * LAG_FACTOR
    }

    /// Returns whether late requests are probably late from load, and not censored.
    pub fn is_loaded(&self, now: Duration) -> bool {
        let is_recent = now < self.load_seen_at + LOAD_LIFETIME
            || now < self.entered_at + BACKLOG_HANDOVER_TIMEOUT;
        is_recent && self.lag >= LOADED_LAG
    }

    pub fn set_quorum_round_trip(&mut self, round_trip: Duration) {
        self.quorum_round_trip = round_trip.min(MAX_ROUND_TRIP);
    }

    pub fn get_distance_allowance(&self) -> Duration {
        self.quorum_round_trip.saturating_sub(BASE_ROUND_TRIP) * DISTANCE_FACTOR
    }

    /// Extends `timeout` according to the recent failed terms, this node's lag and its round trips.
    pub fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout
            + timeout * self.failed_term_count / 8
            + self.get_lag_allowance()
            + self.get_distance_allowance()
    }

    /// A term's first event gets half as long again, since nodes enter a term at different times.
    fn has_expired(
        &self,
        last_event_at: Option<Duration>,
        timeout: Duration,
        now: Duration,
    ) -> bool {
        let timeout = self.scale_timeout(timeout);
        now >= last_event_at.unwrap_or(self.entered_at + timeout / 2) + timeout
    }

    pub fn has_heard_proposer(&self) -> bool {
        self.heard_at.is_some()
    }

    pub fn has_progressed(&self) -> bool {
        self.progress_at.is_some()
    }

    /// Returns whether a proposer that took no part in its election has had time to announce itself.
    pub fn is_first_message_due(&self, now: Duration) -> bool {
        now >= self.entered_at + self.scale_timeout(SILENCE_TIMEOUT / 2)
    }

    pub fn is_proposer_silent(&self, now: Duration) -> bool {
        self.has_expired(self.heard_at, SILENCE_TIMEOUT, now)
    }

    pub fn is_stalled(&self, now: Duration) -> bool {
        self.has_expired(self.progress_at, PROGRESS_TIMEOUT, now)
    }

    /// Returns whether certificates of this term arrive at their normal rate.
    pub fn is_progressing(&self, now: Duration) -> bool {
        self.progress_at
            .is_some_and(|time| now < time + PROGRESS_TIMEOUT * 2 / 3)
            && !self.is_proposer_silent(now)
    }

    /// Returns whether certificates keep arriving although this node does not hear the proposer.
    /// Its complaint alone cannot end such a term.
    pub fn is_excluded(&self, now: Duration) -> bool {
        let heard_at = self.heard_at.unwrap_or(self.entered_at);
        self.progress_at >= Some(heard_at + PROGRESS_TIMEOUT) && !self.is_stalled(now)
    }

    /// Returns `true` if a standing complaint must be broadcast now.
    pub fn poll_complaint_timer(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_complaint_at;
        if is_due {
            self.next_complaint_at = now + COMPLAINT_INTERVAL;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use super::*;
    use crate::test_requests::{sign_boot_record, sign_withdrawal};

    #[test]
    fn count_only_operator_requests_as_load() {
        for (request, request_count, is_loaded) in [
            (sign_withdrawal(1), NORMAL_UNCERTIFIED_REQUEST_COUNT, false),
            (
                sign_withdrawal(1),
                NORMAL_UNCERTIFIED_REQUEST_COUNT + 1,
                true,
            ),
            (sign_boot_record(0, 1), 100_000, false),
        ] {
            let mut timers = Timers::default();
            timers.note_load(
                Duration::ZERO,
                repeat_n(&request, request_count),
                Duration::ZERO,
            );
            assert_eq!(
                !timers.get_lag_allowance().is_zero(),
                is_loaded,
                "request_count {request_count}"
            );
        }
    }

    #[test]
    fn stay_loaded_only_while_timers_keep_being_late() {
        let mut timers = Timers::default();
        let mut now = BACKLOG_HANDOVER_TIMEOUT;
        for (lateness_ms, is_loaded) in [(150, true), (0, false), (12, true), (5, false)] {
            timers.note_load(Duration::from_millis(lateness_ms), std::iter::empty(), now);
            assert_eq!(timers.is_loaded(now), is_loaded, "{lateness_ms}");
            now += LOAD_LIFETIME;
        }
    }

    #[test]
    fn stay_loaded_after_backlog_only_briefly_or_in_new_term() {
        let (mut timers, request) = (Timers::default(), sign_withdrawal(1));
        let seen_at = BACKLOG_HANDOVER_TIMEOUT;
        timers.note_load(Duration::ZERO, repeat_n(&request, 2_000), seen_at);
        assert!(timers.is_loaded(seen_at + LOAD_LIFETIME / 2));
        let now = seen_at + LOAD_LIFETIME;
        assert!(!timers.is_loaded(now));
        timers.restart(1, now);
        assert!(timers.is_loaded(now));

        let now = now + BACKLOG_HANDOVER_TIMEOUT;
        assert!(!timers.is_loaded(now));
        timers.note_load(TOLERATED_LAG + LOADED_LAG, std::iter::empty(), now);
        assert!(timers.is_loaded(now));
    }
}
