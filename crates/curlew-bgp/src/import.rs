//! Submits the difference between the peer's routes and the certified table.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;

use anyhow::Result;
use curlew_client::{PlannedChange, Writer};
use curlew_table::{Prefix, Route};
use futures::FutureExt;
use tokio::task::block_in_place;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

use crate::claim_log::ClaimLog;
use crate::claims::{Claim, Claims, get_rank};
use crate::ownership::{Action, select_action};
use crate::rib::Announcement;
use crate::state::SharedState;
use crate::submissions::{PASS_INTERVAL, REPORT_INTERVAL, Submissions, get_kind};

/// Most prefixes that share one sync of the claims. The pipeline sends their requests before the
/// next ones are planned, so the nodes and the importer work concurrently.
const MAX_STEP_PREFIX_COUNT: usize = 32_000;

pub struct Importer {
    state: SharedState,
    submissions: Submissions,
    log: ClaimLog,
    /// The remaining prefixes of this pass, each of which needed a change at its start.
    pass: VecDeque<Prefix>,
    next_pass_at: Instant,
    /// The prefixes that the table has refused, and the peer has withdrawn since.
    abandoned_prefixes: BTreeSet<Prefix>,
    /// The prefixes whose route yields to another writer's.
    overridden_prefixes: BTreeSet<Prefix>,
}

impl Importer {
    pub fn new(state: SharedState, log: ClaimLog, writer: Writer) -> Self {
        let mut submissions = Submissions::new(&state, writer);
        submissions.changed_prefixes = state.claims.lock().iter_prefixes().collect();
        Self {
            state,
            submissions,
            log,
            pass: VecDeque::new(),
            next_pass_at: Instant::now(),
            abandoned_prefixes: BTreeSet::new(),
            overridden_prefixes: BTreeSet::new(),
        }
    }

    pub async fn import_routes(mut self) -> Result<Infallible> {
        let mut report_timer = interval(REPORT_INTERVAL);
        report_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let woken_at = Instant::now();
            block_in_place(|| {
                self.adopt_view();
                self.submit_changes(woken_at)
            })?;
            self.publish_status();
            tokio::select! {
                biased;
                _ = report_timer.tick() => {
                    self.submissions.report_counts(&self.overridden_prefixes);
                    self.submissions.retry_refused_prefixes();
                }
                // Precedes the frequent events, since the pipeline sends only while it is polled.
                Some(first) = self.submissions.pipeline.receive_result() => {
                    let mut next = Some(first);
                    while let Some(result) = next {
                        self.submissions.handle_result(result, &mut self.state.views).await?;
                        next = self.submissions.pipeline.receive_result().now_or_never().flatten();
                    }
                }
                result = self.state.views.changed() => result?,
                () = sleep_until(self.next_pass_at), if self.next_pass_at > woken_at => {}
                () = self.state.rib.wait_for_change(),
                    if self.next_pass_at <= woken_at && self.submissions.pipeline.has_capacity() => {}
            }
        }
    }

    fn get_operator_id(&self) -> u32 {
        self.submissions.get_writer().get_key().get_operator_id()
    }

    fn adopt_view(&mut self) {
        let view = self.state.views.borrow_and_update().clone();
        let previous = self.submissions.replace_view(view.clone());
        if view.get_height().epoch != previous.get_height().epoch {
            self.submissions
                .changed_prefixes
                .append(&mut self.abandoned_prefixes);
        }
        let mut prefixes = view.get_table().list_changed_prefixes(previous.get_table());
        let claims = &mut *self.state.claims.lock();
        prefixes.retain(|prefix| {
            !self.submissions.in_flight_prefixes.contains(prefix)
                && (self.overridden_prefixes.contains(prefix)
                    || *claims.get_claim(prefix) != Claim::default())
        });
        let operator_id = self.get_operator_id();
        for prefix in prefixes {
            // No pass compares a stale prefix, and the peer may announce it again first.
            let claim = claims.get_claim(&prefix);
            if let Some(Announcement::Stale { .. }) = self.state.rib.get_announcement(&prefix)
                && let Some(entry) = view.get_table().get_entry(&prefix)
                && claim.is_repeated_by_command(&entry, operator_id)
            {
                claims.update_claim(
                    prefix,
                    claim.with_override(None, &entry, operator_id),
                    get_rank(&view, Some(&entry)),
                );
            }
            self.submissions.changed_prefixes.insert(prefix);
        }
        for (prefix, route) in self.submissions.take_certified_changes() {
            let entry = view.get_table().get_entry(&prefix);
            let rank = get_rank(&view, entry.as_ref());
            let claim = claims
                .get_claim(&prefix)
                .with_receipt(route, entry, operator_id);
            claims.update_claim(prefix, claim, rank);
        }
    }

    /// Adds up to `MAX_STEP_PREFIX_COUNT` changes to the pipeline's window.
    fn submit_changes(&mut self, now: Instant) -> Result<()> {
        if !self.submissions.pipeline.has_capacity() {
            return Ok(());
        }
        let claims = self.state.claims.clone();
        let claims = &mut *claims.lock();
        let check_change = self.submissions.get_writer().build_policy_check()?;
        let is_permitted = |prefix, route: Option<&Route>| check_change(prefix, route).is_ok();
        if self.pass.is_empty() && self.next_pass_at <= now {
            let mut prefixes = Vec::from_iter(self.state.rib.take_changed_prefixes());
            prefixes.extend(std::mem::take(&mut self.submissions.changed_prefixes));
            prefixes.sort_unstable();
            prefixes.dedup();
            let mut pass: Vec<_> = (prefixes.into_iter())
                .filter_map(|prefix| self.plan_change(prefix, claims, &is_permitted))
                .map(|change| (get_kind(&change), change.prefix))
                .collect();
            pass.sort_by_key(|(kind, _)| *kind);
            self.pass = pass.into_iter().map(|(_, prefix)| prefix).collect();
        }
        if !self.pass.is_empty() {
            self.next_pass_at = now + PASS_INTERVAL;
            let batch_size = self.submissions.pipeline.get_max_batch_size();
            let prefix_count = (self.pass.len())
                .min(batch_size * self.submissions.pipeline.count_free_batches())
                .min(MAX_STEP_PREFIX_COUNT);
            let mut changes: Vec<_> = (Vec::from_iter(self.pass.drain(..prefix_count)).into_iter())
                .filter_map(|prefix| self.plan_change(prefix, claims, &is_permitted))
                .collect();
            changes = self.record_changes(changes, claims, &is_permitted);
            for changes in changes.chunks_mut(batch_size) {
                self.submissions.push_changes(changes);
            }
        }
        self.save_claims(claims);
        Ok(())
    }

    fn save_claims(&mut self, claims: &mut Claims) {
        if let Err(error) = self.log.save_changes(claims, Instant::now()) {
            let is_importing = self.log.is_complete();
            tracing::error!(%error, is_importing, "cannot record the imported routes");
            self.state.monitor.metrics.storage_errors.inc();
        }
    }

    /// Returns the changes to submit. A restarted gateway would never withdraw a route that its log
    /// lacks, so an announcement counts as a withdrawal until its claim is durable.
    fn record_changes(
        &mut self,
        changes: Vec<PlannedChange>,
        claims: &mut Claims,
        is_permitted: &impl Fn(Prefix, Option<&Route>) -> bool,
    ) -> Vec<PlannedChange> {
        let previous_claims = Vec::from_iter(
            changes
                .iter()
                .map(|change| self.claim_change(change, claims)),
        );
        self.save_claims(claims);
        if self.log.is_complete() {
            return changes;
        }
        let is_withdrawal =
            |prefix, route: Option<&Route>| route.is_none() && is_permitted(prefix, None);
        let mut withdrawals = Vec::new();
        for (change, previous_claim) in changes.into_iter().zip(previous_claims) {
            let prefix = change.prefix;
            if change.route.is_none() {
                withdrawals.push(change);
                continue;
            }
            claims.set_claim(prefix, previous_claim);
            self.submissions.refused_prefixes.insert(prefix);
            if change.is_difference() {
                let withdrawal = self.plan_change(prefix, claims, &is_withdrawal);
                withdrawals
                    .extend(withdrawal.inspect(|change| _ = self.claim_change(change, claims)));
                self.submissions.rejected_prefixes.remove(&prefix);
            }
        }
        withdrawals
    }

    fn plan_change(
        &mut self,
        prefix: Prefix,
        claims: &mut Claims,
        is_permitted: &impl Fn(Prefix, Option<&Route>) -> bool,
    ) -> Option<PlannedChange> {
        if self.submissions.in_flight_prefixes.contains(&prefix) {
            return None;
        }
        self.overridden_prefixes.remove(&prefix);
        let current = self.submissions.view.get_table().get_entry(&prefix);
        let announcement = self.submissions.read_announcement(prefix, is_permitted);
        let announced = match &announcement {
            Some(Announcement::Stale { .. }) => return None,
            Some(Announcement::Current(route)) => Some(route),
            None => None,
        };
        let (claim, operator_id) = (claims.get_claim(&prefix), self.get_operator_id());
        let action = select_action(announcement.clone(), claim, current.as_ref(), operator_id);
        claims.set_overridden_route(prefix, announced.filter(|_| action == Action::Yield));
        let claim = claims.get_claim(&prefix);
        let (view, writer) = (&self.submissions.view, self.submissions.get_writer());
        let rank = get_rank(view, current.as_ref());
        match action {
            Action::Keep | Action::Yield => {
                self.overridden_prefixes.extend(announced.map(|_| prefix));
                claims.update_claim(
                    prefix,
                    claim.with_override(announced, &current?, operator_id),
                    rank,
                );
            }
            Action::Adopt(route) => {
                claims.update_claim(prefix, claim.with_certified(route, operator_id), rank)
            }
            Action::Release => claims.update_claim(prefix, claim.with_withdrawal(), rank),
            // A tombstone would take an entry, and cancel no recorded request. Until the refused
            // requests expire, the claim covers one that a node has admitted nevertheless.
            Action::Submit(None) if current.is_none() && !writer.has_undecided_update(&prefix) => {
                let file = writer.get_client().get_cluster().get_file();
                if (1..file.minimum_request_epoch).contains(&claim.highest_rank.0)
                    && file.get_minimum_table_epoch() <= view.get_height().epoch
                {
                    claims.set_claim(prefix, claim.with_expired_requests());
                } else {
                    claims.update_claim(prefix, claim.clone(), rank);
                    self.abandoned_prefixes.insert(prefix);
                }
            }
            Action::Submit(route) => {
                return self
                    .submissions
                    .build_change((prefix, route), current, is_permitted);
            }
        }
        None
    }

    /// Adds `change` to the claim of its prefix, and returns the previous claim.
    fn claim_change(&self, change: &PlannedChange, claims: &mut Claims) -> Claim {
        let previous = claims.get_claim(&change.prefix).clone();
        let mut claim = previous.clone();
        if !claim.submitted.contains(&change.route) {
            claim.submitted.reserve_exact(1);
            claim.submitted.push(change.route.clone());
            if claim.certified.is_none() {
                claim.operator_id.get_or_insert(self.get_operator_id());
            }
        }
        if change.current.is_none() {
            // The request may be a retry in a later epoch, and so expire later.
            claim.highest_rank = claim
                .highest_rank
                .max((self.submissions.view.get_height().epoch, 0));
        }
        let rank = get_rank(&self.submissions.view, change.current.as_ref());
        claims.update_claim(change.prefix, claim, rank);
        previous
    }

    fn publish_status(&self) {
        self.submissions.publish_counts(self.pass.len());
        (self.state.monitor.metrics)
            .overridden_routes
            .set(self.overridden_prefixes.len() as i64);
    }
}
