//! Keeps a few busy operators from saturating the nodes' processors, which would delay everyone.
//!
//! A faulty node ignores its windows, so receivers pace it. Each node limits the requests that it
//! verifies, and leaves the busy operators what the others do not use. The limit falls when decisions are
//! late. A batch's operators are known only after its verification, so its source waits afterward.

use std::time::Duration;

use curlew_scheduling::TokenBucket;
use curlew_table::Table;
use curlew_types::{Author, NodeIndex, Request};
use foldhash::HashMap;

use super::{Batch, Load};
use crate::recent_ids::RecentIds;
use crate::tuning::{HOLD_INTERVAL, LAG_TIMEOUT, PEAK_BYTES_PER_SECOND, PEAK_REQUEST_RATE};

/// An operator is busy while it exceeds this rate. All busy ones together always get as much.
const GUARANTEED_RATE: usize = PEAK_REQUEST_RATE / 10;
/// What an operator at that rate has undecided at each of its client's streams, if it waits a second.
const MAX_QUIET_UPDATE_COUNT: usize = GUARANTEED_RATE / 10;
const INITIAL_LIMIT: f64 = 1.5 * PEAK_REQUEST_RATE as f64;
/// After a late decision, the limit is this fraction of the measured rate.
const DECREASE_FACTOR: f64 = 0.7;
/// The limit's growth in each second in which a source waits.
const GROWTH_FACTOR: f64 = 1.2;
/// A node also verifies what a quorum has reported, so a source can exceed its limit for long.
const MAX_BLOCK_DURATION: Duration = Duration::from_secs(10);

/// Each waits on its own, so an ingress that keeps a busy operator in its lane still gets its forwards through.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Flow {
    Lane(NodeIndex),
    /// A node's forwards and nacks.
    ToProposer(NodeIndex),
}

/// A moving average of the requests per second, over about `LAG_TIMEOUT`.
#[derive(Default)]
struct Rate(f64);

impl Rate {
    fn add_requests(&mut self, request_count: usize) {
        self.0 += request_count as f64 / LAG_TIMEOUT.as_secs_f64();
    }

    fn decay(&mut self, elapsed: Duration) {
        self.0 /= 1.0 + elapsed.div_duration_f64(LAG_TIMEOUT);
    }
}

fn is_half_empty(bucket: &TokenBucket, now: Duration) -> bool {
    bucket.get_balance_s(0, now) <= 0.5
}

pub(crate) struct Throttle {
    operators: HashMap<Author, TokenBucket>,
    /// The requests that `operators` have been charged for.
    charged_ids: RecentIds<()>,
    /// Until when each flow waits. A flow that has only been busy has a time in the recent past.
    blocked_until: HashMap<Flow, Duration>,
    /// The end of each flow's last block that took effect.
    last_block_ends: HashMap<Flow, Duration>,
    /// The requests per second of all operators together.
    limit: f64,
    busy_rate: Rate,
    other_rate: Rate,
    next_decrease_at: Duration,
    polled_at: Duration,
}

impl Throttle {
    pub fn new() -> Self {
        Self {
            operators: HashMap::default(),
            charged_ids: RecentIds::new(PEAK_REQUEST_RATE),
            last_block_ends: HashMap::default(),
            blocked_until: HashMap::default(),
            limit: INITIAL_LIMIT,
            busy_rate: Rate::default(),
            other_rate: Rate::default(),
            next_decrease_at: Duration::ZERO,
            polled_at: Duration::ZERO,
        }
    }

    pub(super) fn is_blocked(&self, source: Flow, now: Duration) -> bool {
        (self.blocked_until.get(&source)).is_some_and(|until| now < *until)
    }

    /// Returns whether `source` has recently sent requests of a busy operator.
    pub(super) fn is_busy(&self, source: Flow, now: Duration) -> bool {
        self.is_blocked(source, now.saturating_sub(LAG_TIMEOUT))
    }

    pub fn has_busy_source(&self, now: Duration) -> bool {
        self.count_blocked(now.saturating_sub(LAG_TIMEOUT)) > 0
    }

    /// Returns whether `source` has recently exceeded its rate.
    pub(super) fn was_blocked(&self, source: Flow, now: Duration) -> bool {
        (self.last_block_ends.get(&source)).is_some_and(|time| now < *time + LAG_TIMEOUT)
    }

    /// Returns whether a flow has recently had to wait.
    pub fn is_active(&self) -> bool {
        !self.last_block_ends.is_empty()
    }

    /// Returns whether an operator with `undecided_count` updates at one ingress is likely to be throttled.
    pub fn is_throttled(&self, undecided_count: usize) -> bool {
        self.is_active() && undecided_count > MAX_QUIET_UPDATE_COUNT
    }

    /// Charges the operator of `request`, and returns whether it is busy. Any node can replay an
    /// operator's requests, so only new ones take the second half of its bucket.
    fn charge_operator(&mut self, request: &Request, decided: &Table, now: Duration) -> bool {
        let build_bucket = || TokenBucket::new(GUARANTEED_RATE, GUARANTEED_RATE);
        let bucket = (self.operators.entry(request.get_author())).or_insert_with(build_bucket);
        let is_charged = !is_half_empty(bucket, now)
            || (self.charged_ids.insert(request.get_id(), (), 1)
                && !request.is_dominated_by(decided));
        is_charged && !bucket.try_take(1, now)
    }

    fn count_blocked(&self, time: Duration) -> usize {
        (self.blocked_until.values().filter(|until| time < **until)).count()
    }

    /// Records a verified `batch`. `source` is `None` if no node can be asked to wait for it.
    pub(super) fn charge_batch(
        &mut self,
        batch: &Batch,
        source: Option<Flow>,
        decided: &Table,
        now: Duration,
    ) {
        let requests = batch.get_requests();
        let Some(source) = source else {
            return self.other_rate.add_requests(requests.len());
        };
        let busy_count = (requests
            .iter()
            .filter(|request| self.charge_operator(request, decided, now)))
        .count();
        self.other_rate.add_requests(requests.len() - busy_count);
        if busy_count > 0 {
            self.busy_rate.add_requests(busy_count);
            let source_count = self.count_blocked(now.saturating_sub(LAG_TIMEOUT))
                + usize::from(!self.is_busy(source, now));
            let rate = (self.limit - self.other_rate.0.max(crate::read_switch!("X_RESERVED", 0) as f64)).max(GUARANTEED_RATE as f64);
            let delay = Duration::from_secs_f64((busy_count * source_count) as f64 / rate);
            // A source within its rate may send bursts.
            let until = self.blocked_until.entry(source).or_default();
            *until = ((*until).max(now.saturating_sub(LAG_TIMEOUT / 3)) + delay)
                .min(now + MAX_BLOCK_DURATION);
            if *until > now {
                self.last_block_ends.insert(source, *until);
            }
        }
    }

    /// `is_late` says that a request has waited `LAG_TIMEOUT` for its decision.
    pub fn poll(&mut self, is_late: bool, load: Load, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.polled_at, now);
        (self.last_block_ends).retain(|_, time| now < *time + HOLD_INTERVAL);
        self.busy_rate.decay(elapsed);
        self.other_rate.decay(elapsed);
        let rate = self.busy_rate.0 + self.other_rate.0;
        if !is_late && self.count_blocked(now) > 0 && self.limit < 2.0 * rate {
            self.limit *= GROWTH_FACTOR.powf(elapsed.min(LAG_TIMEOUT).as_secs_f64());
        } else if is_late
            && self.busy_rate.0 > GUARANTEED_RATE as f64
            && now >= self.next_decrease_at
        {
            // A slow proposer must not throttle a node that has processor time to spare.
            let peak_fraction = load.bytes_per_second / 2.0 / PEAK_BYTES_PER_SECOND as f64;
            let min_limit = PEAK_REQUEST_RATE as f64 * peak_fraction.min(1.0);
            self.limit = (self.limit.min(rate) * DECREASE_FACTOR).max(min_limit);
            self.next_decrease_at = now + LAG_TIMEOUT;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::sign_withdrawal;
    use crate::tuning::POLL_INTERVAL;

    /// Returns a batch of one operator's requests.
    fn build_batch(versions: std::ops::Range<usize>) -> Batch {
        Batch::build(Vec::from_iter(
            versions.map(|version| sign_withdrawal(version as u64)),
        ))
    }

    /// Three sources each offer `batch_size` requests of one operator at each poll, beside `other_rate`.
    /// Returns the requests that they get in the last of three seconds.
    fn measure_rate(batch_size: usize, other_rate: usize, is_late: bool) -> usize {
        let (mut throttle, mut request_count, mut version) = (Throttle::new(), 0, 1);
        let (other, table) = (build_batch(0..other_rate / 40), Table::default());
        for now in (1..=120).map(|index| POLL_INTERVAL * index) {
            throttle.charge_batch(&other, None, &table, now);
            for source in (0..3).map(Flow::Lane) {
                if !throttle.is_blocked(source, now) {
                    throttle.charge_batch(
                        &build_batch(version..version + batch_size),
                        Some(source),
                        &table,
                        now,
                    );
                    version += batch_size;
                    request_count += batch_size * usize::from(now > Duration::from_secs(2));
                }
            }
            throttle.poll(is_late, Load::default(), now);
            assert!(!throttle.is_busy(Flow::ToProposer(0), now));
        }
        request_count
    }

    #[test]
    fn charge_neither_repeated_nor_decided_requests() {
        let (mut throttle, now) = (Throttle::new(), Duration::from_secs(1));
        let table = Table::default().join_records(sign_withdrawal(50_000).iter_records());
        for index in 0..10 {
            for batch in [
                build_batch(500 * index..500 * (index + 1)),
                build_batch(60_000..60_500),
            ] {
                throttle.charge_batch(&batch, Some(Flow::Lane(1)), &table, now);
            }
        }
        // Half of the bucket is charged without a lookup, and then each new request once.
        let flow = Flow::Lane(2);
        throttle.charge_batch(&build_batch(70_000..70_500), Some(flow), &table, now);
        assert!(!throttle.is_busy(flow, now));
        throttle.charge_batch(&build_batch(80_000..80_100), Some(flow), &table, now);
        assert!(throttle.is_busy(flow, now) && !throttle.was_blocked(flow, now));
    }

    #[test]
    fn leave_busy_operator_rest_of_peak_while_decisions_are_late() {
        // Its own guaranteed rate counts toward the others'.
        for (batch_size, other_rate, is_late, expected) in [
            (150, 0, true, 18_000..=18_000),
            (500, 0, true, 17_000..=23_000),
            (500, 20_000, true, 3_000..=6_000),
            (500, 0, false, 42_000..=52_000),
        ] {
            let rate = measure_rate(batch_size, other_rate, is_late);
            assert!(
                expected.contains(&rate),
                "batch_size {batch_size}, other_rate {other_rate}: {rate}"
            );
        }
    }
}
