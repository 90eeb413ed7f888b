//! The operators' rate limits, for the whole cluster. The renewals of each origin have their own.
//!
//! Every node charges each decided request to its operator, so all have about the same balances. An
//! ingress admits while the balance covers its own undecided requests. Several may do so at once, so
//! the proposer checks again, with one second of credit. Whenever it drops a request, all nodes soon
//! see the operator's negative balance, and so do not take the missing request for censorship.
//!
//! One large request can leave a negative balance that lasts for minutes. A node logs such negative balances, which
//! covers restarts and epoch changes, and learns them from its peers, which covers a lost disk and
//! the requests that it skipped by catching up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use curlew_scheduling::TokenBucket;
use curlew_table::Table;
use curlew_types::{Author, Cluster, Height, NodeIndex, OperatorId, Request};
use foldhash::{HashMap, HashSet};

use crate::context::Context;
use crate::{LogRecord, NegativeBalances, RateLimitState};

/// The proposer accepts requests down to this balance, in seconds of the operator's rate.
const MIN_PROPOSAL_BALANCE_S: f64 = -1.0;

/// A peer's negative balances, as of its decided `height` and of some time after `probed_at`.
pub(crate) struct BalanceReport {
    pub height: Height,
    pub probed_at: Duration,
    pub negative_balances: NegativeBalances,
}

pub(crate) struct RateLimits {
    buckets: HashMap<Author, TokenBucket>,
    /// Includes every operator whose balance is below `MIN_PROPOSAL_BALANCE_S`, and those of the last log record.
    exhausted_operator_ids: BTreeSet<OperatorId>,
    /// A report waits until this node has adopted its height, or a request would be charged twice.
    pending_reports: BTreeMap<NodeIndex, BalanceReport>,
    /// When each operator's balance returns to zero, according to each peer.
    reported_refill_times: HashMap<OperatorId, HashMap<NodeIndex, Duration>>,
}

impl RateLimits {
    pub fn new(cluster: &Cluster) -> Self {
        let file = cluster.get_file();
        let authors = (file
            .operators
            .iter()
            .map(|operator| Author::Operator(operator.id)))
        .chain(file.origins.iter().map(|origin| Author::Origin(origin.id)));
        let buckets = authors.filter_map(|author| {
            let rate = cluster.get_rate_limit(author)? as usize;
            Some((author, TokenBucket::new(rate, rate)))
        });
        Self {
            buckets: buckets.collect(),
            exhausted_operator_ids: BTreeSet::new(),
            pending_reports: BTreeMap::new(),
            reported_refill_times: HashMap::default(),
        }
    }

    /// Takes over the negative balances of an earlier process or epoch. They shrink at this epoch's rates.
    pub fn restore_state(&mut self, context: &Context, state: &RateLimitState) {
        let age = Duration::from_micros(context.unix_us.saturating_sub(state.unix_us));
        for (&operator_id, &missing_count) in &state.negative_balances {
            if let Some(bucket) = self.buckets.get_mut(&Author::Operator(operator_id))
                && let Some(remaining) = bucket.get_refill_duration(missing_count).checked_sub(age)
            {
                bucket.exhaust_for(remaining, context.now);
            }
            self.exhausted_operator_ids.insert(operator_id);
        }
    }

    pub fn get_state(&self, context: &Context) -> RateLimitState {
        let negative_balances = self
            .exhausted_operator_ids
            .iter()
            .filter_map(|&operator_id| {
                let author = Author::Operator(operator_id);
                (!self.may_propose(author, 0, context.now)).then(|| {
                    (
                        operator_id,
                        self.buckets[&author].get_missing_token_count(context.now),
                    )
                })
            });
        RateLimitState {
            unix_us: context.unix_us,
            negative_balances: negative_balances.collect(),
        }
    }

    /// Logs the negative balances, or that they have ended: a later epoch's rate or a slow clock would restore them.
    pub fn persist_state(&mut self, context: &mut Context) {
        let state = self.get_state(context);
        if !self.exhausted_operator_ids.is_empty() {
            self.exhausted_operator_ids = state.negative_balances.keys().copied().collect();
            context.outbox.persist_record(LogRecord::RateLimits(state));
        }
    }

    /// A faulty proposer can repeat requests that the table `previous` already holds. That check
    /// costs a lookup, so it is made only for the second half of an operator's balance.
    pub fn charge_decided(
        &mut self,
        context: &mut Context,
        requests: &[Request],
        previous: &Table,
    ) {
        let (mut charged_ids, mut has_new_exhaustion, now) =
            (HashSet::default(), false, context.now);
        for request in requests {
            if let Some(bucket) = self.buckets.get_mut(&request.get_author())
                && (bucket.get_balance_s(request.get_update_count(), now) > 0.5
                    || (!request.is_dominated_by(previous) && charged_ids.insert(request.get_id())))
            {
                bucket.take_tokens(request.get_update_count(), now);
                if let Author::Operator(operator_id) = request.get_author()
                    && bucket.get_balance_s(0, now) <= MIN_PROPOSAL_BALANCE_S
                {
                    self.exhausted_operator_ids.insert(operator_id);
                    has_new_exhaustion = true;
                }
            }
        }
        if has_new_exhaustion {
            self.persist_state(context);
        }
    }

    pub fn record_report(&mut self, peer: NodeIndex, report: BalanceReport) {
        if !report.negative_balances.is_empty() {
            self.pending_reports.insert(peer, report);
        }
    }

    /// Lowers each balance to the lowest that `f + 1` peers report, so to no less than an honest node's.
    /// A report is dated by its probe, so a delay on the way shrinks a negative balance and never extends it.
    pub fn apply_reports(&mut self, context: &mut Context, decided_height: Height) {
        let (mut has_new_exhaustion, now) = (false, context.now);
        let is_due = |_: &_, report: &mut BalanceReport| report.height <= decided_height;
        for (peer, report) in self.pending_reports.extract_if(.., is_due) {
            for (operator_id, missing_count) in report.negative_balances {
                let Some(bucket) = self.buckets.get_mut(&Author::Operator(operator_id)) else {
                    continue;
                };
                let times = self.reported_refill_times.entry(operator_id).or_default();
                times.insert(
                    peer,
                    report.probed_at + bucket.get_refill_duration(missing_count),
                );
                // Nodes charge a request at slightly different times, which needs no correction.
                let min_duration_s = -(bucket.get_balance_s(0, now) + MIN_PROPOSAL_BALANCE_S);
                let mut durations: Vec<_> = (times.values())
                    .map(|time| time.saturating_sub(now))
                    .filter(|duration| duration.as_secs_f64() > min_duration_s)
                    .collect();
                let min_report_count = context.cluster.get_max_faulty_count() + 1;
                if let Some(index) = durations.len().checked_sub(min_report_count) {
                    bucket.exhaust_for(*durations.select_nth_unstable(index).1, now);
                    self.exhausted_operator_ids.insert(operator_id);
                    has_new_exhaustion = true;
                }
            }
        }
        let has_ended = |id: &OperatorId| self.may_propose(Author::Operator(*id), 0, now);
        if has_new_exhaustion || self.exhausted_operator_ids.iter().any(has_ended) {
            self.persist_state(context);
        }
    }

    /// Returns the seconds of its rate that `author` has left after `undecided_count` more updates.
    fn get_balance_s(&self, author: Author, undecided_count: usize, now: Duration) -> f64 {
        (self.buckets.get(&author)).map_or(1.0, |bucket| bucket.get_balance_s(undecided_count, now))
    }

    pub fn may_admit(&self, author: Author, undecided_count: usize, now: Duration) -> bool {
        self.get_balance_s(author, undecided_count, now) > 0.0
    }

    pub fn may_propose(&self, author: Author, undecided_count: usize, now: Duration) -> bool {
        self.get_balance_s(author, undecided_count, now) > MIN_PROPOSAL_BALANCE_S
    }

    pub fn has_negative_balance(&self, author: Author, now: Duration) -> bool {
        !self.may_admit(author, 0, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Action;
    use crate::outbox::Effect;
    use crate::test_requests::{build_context, sign_withdrawal};

    const SECOND: Duration = Duration::from_secs(1);

    fn get_rate(context: &Context) -> u32 {
        context.cluster.get_file().operators[0].max_updates_per_second
    }

    /// Returns a negative balance of `duration_s` for the operator of `sign_withdrawal`.
    fn build_negative_balances(context: &Context, duration_s: u32) -> NegativeBalances {
        let operator_id = context.cluster.get_file().operators[0].id;
        [(operator_id, duration_s * get_rate(context))].into()
    }

    fn get_balance_s(limits: &RateLimits, context: &Context) -> f64 {
        limits.get_balance_s(sign_withdrawal(1).get_author(), 0, context.now)
    }

    #[test]
    fn keep_balance_positive_when_request_is_repeated() {
        let (mut context, request) = (build_context(0), sign_withdrawal(1));
        let requests = vec![request.clone(); 2 * get_rate(&context) as usize];
        let mut limits = RateLimits::new(&context.cluster);
        for previous in [
            Table::default(),
            Table::default().join_records(request.iter_records()),
        ] {
            limits.charge_decided(&mut context, &requests, &previous);
            assert!(!limits.has_negative_balance(request.get_author(), Duration::ZERO));
        }
    }

    #[test]
    fn shrink_restored_negative_balance_by_its_age() {
        let mut context = build_context(0);
        let state = RateLimitState {
            unix_us: 100_000_000,
            negative_balances: build_negative_balances(&context, 30),
        };
        for (unix_s, expected_balance_s) in [(0, -30.0), (110, -20.0), (200, 1.0)] {
            context.unix_us = unix_s * 1_000_000;
            let mut limits = RateLimits::new(&context.cluster);
            limits.restore_state(&context, &state);
            assert_eq!(get_balance_s(&limits, &context), expected_balance_s);
        }
    }

    #[test]
    fn take_negative_balance_that_an_honest_peer_confirms_at_an_adopted_height() {
        let mut context = build_context(0);
        let mut limits = RateLimits::new(&context.cluster);
        let build_height = |sequence| Height {
            sequence,
            ..Height::default()
        };
        context.now = 5 * SECOND;
        for (peer, duration_s, decided_sequence, expected_balance_s) in
            [(1, 900, 1, 1.0), (2, 30, 1, 1.0), (3, 10, 3, -26.0)]
        {
            let report = BalanceReport {
                height: build_height(peer.into()),
                probed_at: SECOND,
                negative_balances: build_negative_balances(&context, duration_s),
            };
            limits.record_report(peer, report);
            limits.apply_reports(&mut context, build_height(decided_sequence));
            assert_eq!(get_balance_s(&limits, &context), expected_balance_s);
        }
    }

    #[test]
    fn log_end_of_negative_balance_once() {
        let mut context = build_context(0);
        let mut limits = RateLimits::new(&context.cluster);
        let state = RateLimitState {
            unix_us: 0,
            negative_balances: build_negative_balances(&context, 30),
        };
        limits.restore_state(&context, &state);
        for (time_s, is_record_expected) in [(10, false), (30, true), (31, false)] {
            context.now = time_s * SECOND;
            limits.apply_reports(&mut context, Height::default());
            let has_empty_record = matches!(
                context.outbox.queue.pop_ready(),
                Some(Effect::Action(Action::Persist(LogRecord::RateLimits(state))))
                    if state.negative_balances.is_empty()
            );
            assert_eq!(has_empty_record, is_record_expected, "time_s {time_s}");
        }
    }
}
