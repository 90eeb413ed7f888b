//! Submits the difference between the peer's routes and the certified table.
//!
//! Queues hold prefixes, not changes. A prefix is compared when a request has room for it, and
//! again after that request, so only its newest route is ever signed.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use curlew_client::{
    Client, Error, Pipeline, PlannedChange, VersionPolicy, VersionTag, WriteCommit, Writer,
};
use curlew_table::{Prefix, Route};
use curlew_types::{Height, View};
use futures::FutureExt;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

use crate::claim_log::ClaimLog;
use crate::claims::{Claim, Claims};
use crate::ownership::{Action, select_action};
use crate::retry::retry_read;
use crate::rib::Announcement;
use crate::state::SharedState;

/// Pause after a pass that submitted a request, so that a moderate rate does not use up the window.
const PASS_INTERVAL: Duration = Duration::from_millis(10);
/// Interval between reports, and between attempts to submit refused changes.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// Changes of one kind share a request, and a pass sends the kinds in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ChangeKind {
    is_withdrawal: bool,
    /// A full table refuses the whole request of a new prefix.
    is_new_prefix: bool,
}

fn get_kind(change: &PlannedChange) -> ChangeKind {
    ChangeKind {
        is_withdrawal: change.route.is_none(),
        is_new_prefix: change.current.is_none(),
    }
}

/// Sorts `changes` into requests. A full table refuses a whole request, so the new prefixes that still
/// fit need their own.
pub fn split_requests<'a>(
    changes: &'a mut [PlannedChange],
    writer: &Writer,
    view: &View,
) -> Vec<&'a [PlannedChange]> {
    let max_entry_count = writer.get_client().get_cluster().get_file().max_entry_count;
    let free_count = (max_entry_count as usize).saturating_sub(view.get_table().get_entry_count());
    changes.sort_by_key(get_kind);
    (changes.chunk_by(|first, second| get_kind(first) == get_kind(second)))
        .flat_map(|batch| {
            let (fitting, excess) = batch.split_at(match get_kind(&batch[0]).is_new_prefix {
                true => batch.len().min(free_count),
                false => batch.len(),
            });
            [fitting, excess]
        })
        .filter(|part| !part.is_empty())
        .collect()
}

pub struct Importer {
    state: SharedState,
    log: ClaimLog,
    /// Tags each request with the time of its signing.
    pipeline: Pipeline<(Instant, Vec<PlannedChange>)>,
    view: View,
    fresh_read_at: Instant,
    /// The prefixes to compare in the next pass.
    changed_prefixes: BTreeSet<Prefix>,
    /// The remaining prefixes of this pass, each of which needed a change at its start.
    pass: VecDeque<Prefix>,
    next_pass_at: Instant,
    /// The prefixes of requests that have no result, or a receipt above `view`.
    in_flight_prefixes: BTreeSet<Prefix>,
    receipts: Vec<(Height, Vec<PlannedChange>)>,
    refused_prefixes: BTreeSet<Prefix>,
    /// The prefixes whose route the operator cannot write in this epoch.
    rejected_prefixes: BTreeSet<Prefix>,
    /// The prefixes that the table has refused, and the peer has withdrawn since.
    abandoned_prefixes: BTreeSet<Prefix>,
    /// The prefixes whose route yields to another writer's.
    overridden_prefixes: BTreeSet<Prefix>,
}

impl Importer {
    pub fn new(state: SharedState, log: ClaimLog, writer: Writer) -> Self {
        let view = state.views.borrow().clone();
        let changed_prefixes = state.claims.lock().iter_prefixes().collect();
        Self {
            state,
            log,
            pipeline: Pipeline::new(writer),
            view,
            fresh_read_at: Instant::now(),
            changed_prefixes,
            pass: VecDeque::new(),
            next_pass_at: Instant::now(),
            in_flight_prefixes: BTreeSet::new(),
            receipts: Vec::new(),
            refused_prefixes: BTreeSet::new(),
            rejected_prefixes: BTreeSet::new(),
            abandoned_prefixes: BTreeSet::new(),
            overridden_prefixes: BTreeSet::new(),
        }
    }

    pub async fn import_routes(mut self) -> Result<Infallible> {
        let mut report_timer = interval(REPORT_INTERVAL);
        report_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut reported_counts = [0; 5];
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
                    self.report_counts(&mut reported_counts);
                    self.changed_prefixes.append(&mut self.refused_prefixes);
                    self.pipeline.get_writer().find_undecided_prefixes(self.view.get_table());
                }
                // Precedes the frequent events, since the pipeline sends only while it is polled.
                Some(first) = self.pipeline.receive_result() => {
                    let mut next = Some(first);
                    while let Some(((signed_at, batch), result)) = next {
                        self.handle_result(signed_at, batch, result).await?;
                        next = self.pipeline.receive_result().now_or_never().flatten();
                    }
                }
                result = self.state.views.changed() => result?,
                () = sleep_until(self.next_pass_at), if self.next_pass_at > woken_at => {}
                () = self.state.rib.wait_for_change(),
                    if self.next_pass_at <= woken_at && self.pipeline.has_capacity() => {}
            }
        }
    }

    fn get_operator_id(&self) -> u32 {
        self.pipeline.get_writer().get_key().get_operator_id()
    }

    fn adopt_view(&mut self) {
        let view = self.state.views.borrow_and_update().clone();
        if view.get_height().epoch != self.view.get_height().epoch {
            self.changed_prefixes.append(&mut self.rejected_prefixes);
            self.changed_prefixes.append(&mut self.abandoned_prefixes);
        }
        let mut prefixes = view
            .get_table()
            .list_changed_prefixes(self.view.get_table());
        let claims = &mut *self.state.claims.lock();
        prefixes.retain(|prefix| {
            !self.in_flight_prefixes.contains(prefix)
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
                    &view,
                );
            }
            self.changed_prefixes.insert(prefix);
        }
        let receipts = (self.receipts).extract_if(.., |(height, _)| *height <= view.get_height());
        for change in receipts.flat_map(|(_, batch)| batch) {
            let claim = claims.get_claim(&change.prefix);
            let entry = view.get_table().get_entry(&change.prefix);
            let claim = claim.with_receipt(change.route, entry, operator_id);
            claims.update_claim(change.prefix, claim, &view);
            self.in_flight_prefixes.remove(&change.prefix);
            self.changed_prefixes.insert(change.prefix);
        }
        self.view = view;
    }

    /// Fills the pipeline's window.
    fn submit_changes(&mut self, now: Instant) -> Result<()> {
        if !self.pipeline.has_capacity() {
            return Ok(());
        }
        let claims = self.state.claims.clone();
        let claims = &mut *claims.lock();
        let check_change = self.pipeline.get_writer().build_policy_check()?;
        let is_permitted = |prefix, route: Option<&Route>| check_change(prefix, route).is_ok();
        if self.pass.is_empty() && self.next_pass_at <= now {
            let mut prefixes = self.state.rib.take_changed_prefixes();
            prefixes.append(&mut self.changed_prefixes);
            let mut pass: Vec<_> = (prefixes.into_iter())
                .filter_map(|prefix| self.plan_change(prefix, claims, &is_permitted))
                .map(|change| (get_kind(&change), change.prefix))
                .collect();
            pass.sort_by_key(|(kind, _)| *kind);
            self.pass = pass.into_iter().map(|(_, prefix)| prefix).collect();
        }
        while !self.pass.is_empty() && self.pipeline.has_capacity() {
            self.next_pass_at = now + PASS_INTERVAL;
            // All requests of the window share one sync of the claims.
            let batch_size = self.pipeline.get_max_batch_size();
            let prefix_count =
                (self.pass.len()).min(batch_size * self.pipeline.count_free_batches());
            let mut changes: Vec<_> = (Vec::from_iter(self.pass.drain(..prefix_count)).into_iter())
                .filter_map(|prefix| self.plan_change(prefix, claims, &is_permitted))
                .collect();
            changes = self.record_changes(changes, claims, &is_permitted);
            for changes in changes.chunks_mut(batch_size) {
                for batch in split_requests(changes, self.pipeline.get_writer(), &self.view) {
                    self.push_batch(batch);
                }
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
            self.refused_prefixes.insert(prefix);
            if change.is_difference() {
                let withdrawal = self.plan_change(prefix, claims, &is_withdrawal);
                withdrawals
                    .extend(withdrawal.inspect(|change| _ = self.claim_change(change, claims)));
                self.rejected_prefixes.remove(&prefix);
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
        if self.in_flight_prefixes.contains(&prefix) {
            return None;
        }
        self.rejected_prefixes.remove(&prefix);
        self.overridden_prefixes.remove(&prefix);
        let current = self.view.get_table().get_entry(&prefix);
        // A forbidden route counts as a withdrawal, since the peer has given up its previous route.
        let mut announcement = self.state.rib.get_announcement(&prefix);
        if matches!(&announcement, Some(Announcement::Current(route)) if !is_permitted(prefix, Some(route)))
        {
            self.rejected_prefixes.insert(prefix);
            announcement = None;
        }
        let announced = match &announcement {
            Some(Announcement::Stale { .. }) => return None,
            Some(Announcement::Current(route)) => Some(route),
            None => None,
        };
        let (claim, operator_id) = (claims.get_claim(&prefix), self.get_operator_id());
        let action = select_action(announcement.clone(), claim, current.as_ref(), operator_id);
        claims.set_overridden_route(prefix, announced.filter(|_| action == Action::Yield));
        let claim = claims.get_claim(&prefix);
        let (view, writer) = (&self.view, self.pipeline.get_writer());
        match action {
            Action::Keep | Action::Yield => {
                self.overridden_prefixes.extend(announced.map(|_| prefix));
                claims.update_claim(
                    prefix,
                    claim.with_override(announced, &current?, operator_id),
                    view,
                );
            }
            Action::Adopt(route) => {
                claims.update_claim(prefix, claim.with_certified(route, operator_id), view)
            }
            Action::Release => claims.update_claim(prefix, claim.with_withdrawal(), view),
            // A tombstone would take an entry, and cancel no recorded request. Until the refused
            // requests expire, the claim covers one that a node has admitted nevertheless.
            Action::Submit(None) if current.is_none() && !writer.has_undecided_update(&prefix) => {
                let file = writer.get_client().get_cluster().get_file();
                if (1..file.minimum_request_epoch).contains(&claim.highest_rank.0)
                    && file.get_minimum_table_epoch() <= view.get_height().epoch
                {
                    claims.set_claim(prefix, claim.with_expired_requests());
                } else {
                    claims.update_claim(prefix, claim.clone(), view);
                    self.abandoned_prefixes.insert(prefix);
                }
            }
            Action::Submit(route) => {
                let highest_rank = (self.view.get_height().epoch, u64::MAX);
                if is_permitted(prefix, route.as_ref())
                    && (current.as_ref())
                        .is_none_or(|entry| (entry.epoch, entry.version) < highest_rank)
                {
                    return Some(PlannedChange {
                        version_tag: Some(VersionTag::Imported),
                        ..PlannedChange::new(prefix, route, current)
                    });
                }
                self.rejected_prefixes.insert(prefix);
            }
        }
        None
    }

    /// Adds `change` to the claim of its prefix, and returns the previous claim.
    fn claim_change(&self, change: &PlannedChange, claims: &mut Claims) -> Claim {
        let previous = claims.get_claim(&change.prefix).clone();
        let mut claim = previous.clone();
        if !claim.submitted.contains(&change.route) {
            claim.submitted.push(change.route.clone());
            if claim.certified.is_none() {
                claim.operator_id.get_or_insert(self.get_operator_id());
            }
        }
        if change.current.is_none() {
            // The request may be a retry in a later epoch, and so expire later.
            claim.highest_rank = claim.highest_rank.max((self.view.get_height().epoch, 0));
        }
        claims.update_claim(change.prefix, claim, &self.view);
        previous
    }

    fn push_batch(&mut self, batch: &[PlannedChange]) {
        (self.in_flight_prefixes).extend(batch.iter().map(|change| change.prefix));
        // The change was decided for the entry in `view`, so it must lose to any later one.
        let tag = (Instant::now(), batch.to_vec());
        let epoch = self.view.get_height().epoch;
        self.pipeline
            .push_batch(batch, VersionPolicy::Lowest { epoch }, tag);
    }

    async fn handle_result(
        &mut self,
        signed_at: Instant,
        batch: Vec<PlannedChange>,
        result: Result<WriteCommit, Error>,
    ) -> Result<()> {
        let error = match result {
            Ok(commit) => {
                (self.state.monitor.metrics.certified_updates).inc_by(batch.len() as u64);
                self.receipts.push((commit.certificate.get_height(), batch));
                return Ok(());
            }
            Err(error @ Error::Io(_)) => return Err(error.into()),
            Err(error) => error,
        };
        self.state.monitor.metrics.failed_requests.inc();
        tracing::warn!(update_count = batch.len(), %error, "a request failed; its prefixes will be retried");
        let queue = match error {
            Error::Unavailable(_) | Error::Overloaded(_) => {
                if signed_at >= self.fresh_read_at {
                    // Nothing is signed during a partition, so its changes collapse to one per prefix.
                    let client = self.pipeline.get_writer().get_client();
                    wait_for_fresh_view(client, &mut self.state.views).await?;
                    self.fresh_read_at = Instant::now();
                }
                &mut self.changed_prefixes
            }
            _ => &mut self.refused_prefixes,
        };
        for change in batch {
            self.in_flight_prefixes.remove(&change.prefix);
            queue.insert(change.prefix);
        }
        Ok(())
    }

    fn publish_status(&self) {
        let metrics = &self.state.monitor.metrics;
        let queued_count =
            self.pass.len() + self.in_flight_prefixes.len() + self.refused_prefixes.len();
        metrics.queued_changes.set(queued_count as i64);
        metrics
            .rejected_routes
            .set(self.rejected_prefixes.len() as i64);
        metrics
            .overridden_routes
            .set(self.overridden_prefixes.len() as i64);
    }

    fn report_counts(&self, reported_counts: &mut [usize; 5]) {
        let monitor = &self.state.monitor;
        let (route_count, pending_count) = monitor.get_import_counts();
        let (rejected_count, overridden_count) =
            (self.rejected_prefixes.len(), self.overridden_prefixes.len());
        let certified_count = monitor.metrics.certified_updates.get() as usize;
        let counts = [
            route_count,
            pending_count,
            rejected_count,
            overridden_count,
            certified_count,
        ];
        if std::mem::replace(reported_counts, counts) != counts {
            tracing::info!(
                route_count,
                pending_count,
                rejected_count,
                overridden_count,
                certified_count,
                first_rejected = self.rejected_prefixes.first().map(tracing::field::display),
                first_overridden = self
                    .overridden_prefixes
                    .first()
                    .map(tracing::field::display),
                "import status"
            );
        }
    }
}

/// Returns once `views` has reached the height of a fresh read.
pub async fn wait_for_fresh_view(client: &Client, views: &mut watch::Receiver<View>) -> Result<()> {
    let certificate = retry_read(|| client.read_fresh_certificate())
        .await?
        .certificate;
    (views.wait_for(|view| view.get_height() >= certificate.get_height())).await?;
    Ok(())
}
