//! Submits the difference between the peer's routes and the certified table.
//!
//! Queues hold prefixes, not changes. A prefix is compared when a request has room for it, and
//! again after that request, so only its newest route is ever signed.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use curlew_client::{Error, Pipeline, PlannedChange, VersionPolicy, WriteCommit, Writer};
use curlew_table::{Entry, Prefix, Route};
use curlew_types::{Height, View};
use futures::FutureExt;
use tokio::task::block_in_place;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

use crate::claims::{Claim, ClaimLog, Claims};
use crate::gateway::{SharedState, retry_read};
use crate::rib::Announcement;

/// Pause after a pass that submitted a request, so that a moderate rate does not use up the window.
const PASS_INTERVAL: Duration = Duration::from_millis(10);
/// Interval between reports, and between attempts to submit refused changes.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Keep,
    /// The table already holds the peer's route.
    Adopt(Route),
    /// `None` withdraws the prefix.
    Submit(Option<Route>),
    /// The peer has no route, and none of its routes can be in the table.
    Release,
}

/// Decides about a prefix that has no request in flight, and the `current` entry in the table.
pub fn select_action(
    announcement: Option<Announcement>,
    claim: &Claim,
    current: Option<&Entry>,
    operator_id: u32,
) -> Action {
    let current_route = current.and_then(|entry| entry.route.as_ref());
    let is_foreign = (current.zip(current_route))
        .is_some_and(|(entry, route)| entry.operator_id != operator_id || !claim.contains(route));
    // A request without a receipt can still be decided, until a later one outranks it.
    let is_undecided = !claim.submitted.is_empty();
    match announcement {
        Some(Announcement::Stale { .. }) => Action::Keep,
        Some(Announcement::Current(route)) if current_route == Some(&route) => {
            match (is_undecided, is_foreign) {
                (false, _) => Action::Adopt(route),
                (true, true) => Action::Keep,
                (true, false) => Action::Submit(Some(route)),
            }
        }
        // Someone has replaced this very route. Writing it again would make two gateways oscillate.
        Some(Announcement::Current(route))
            if is_foreign && claim.certified.as_ref() == Some(&route) =>
        {
            Action::Keep
        }
        Some(Announcement::Current(route)) => Action::Submit(Some(route)),
        None if is_foreign && is_undecided => Action::Keep,
        None if !is_foreign && (is_undecided || current_route.is_some()) => Action::Submit(None),
        None => Action::Release,
    }
}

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
    in_flight_prefixes: HashSet<Prefix>,
    receipts: Vec<(Height, Vec<PlannedChange>)>,
    refused_prefixes: BTreeSet<Prefix>,
    /// The prefixes whose route the operator cannot write in this epoch.
    rejected_prefixes: BTreeSet<Prefix>,
    certified_count: usize,
}

impl Importer {
    pub fn new(state: SharedState, log: ClaimLog, writer: Writer) -> Self {
        let view = state.views.borrow().clone();
        Self {
            state,
            log,
            pipeline: Pipeline::new(writer),
            view,
            fresh_read_at: Instant::now(),
            changed_prefixes: BTreeSet::new(),
            pass: VecDeque::new(),
            next_pass_at: Instant::now(),
            in_flight_prefixes: HashSet::new(),
            receipts: Vec::new(),
            refused_prefixes: BTreeSet::new(),
            rejected_prefixes: BTreeSet::new(),
            certified_count: 0,
        }
    }

    pub async fn import_routes(mut self) -> Result<Infallible> {
        let mut report_timer = interval(REPORT_INTERVAL);
        report_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut reported_counts = [0; 4];
        loop {
            let woken_at = Instant::now();
            block_in_place(|| {
                self.adopt_view();
                self.submit_changes(woken_at)
            })?;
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

    fn adopt_view(&mut self) {
        let view = self.state.views.borrow_and_update().clone();
        if view.get_height().epoch != self.view.get_height().epoch {
            self.changed_prefixes.append(&mut self.rejected_prefixes);
        }
        let mut prefixes = view
            .get_table()
            .list_changed_prefixes(self.view.get_table());
        let claims = &mut *self.state.claims.lock();
        prefixes.retain(|prefix| {
            !self.in_flight_prefixes.contains(prefix)
                && *claims.get_claim(prefix) != Claim::default()
        });
        self.changed_prefixes.extend(prefixes);
        let receipts = (self.receipts).extract_if(.., |(height, _)| *height <= view.get_height());
        for change in receipts.flat_map(|(_, batch)| batch) {
            claims.set_claim(change.prefix, Claim::from_certified(change.route));
            self.in_flight_prefixes.remove(&change.prefix);
            self.changed_prefixes.insert(change.prefix);
        }
        self.view = view;
    }

    /// Fills the pipeline's window. Each claim is durable before the pipeline is polled again.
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
            let prefix_count = self.pass.len().min(self.pipeline.get_max_batch_size());
            let mut changes: Vec<_> = (Vec::from_iter(self.pass.drain(..prefix_count)).into_iter())
                .filter_map(|prefix| self.plan_change(prefix, claims, &is_permitted))
                .collect();
            changes.sort_by_key(get_kind);
            for batch in changes.chunk_by(|first, second| get_kind(first) == get_kind(second)) {
                self.push_batch(batch, claims);
            }
        }
        Ok(self.log.save_changes(claims)?)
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
        let current = self.view.get_table().get_entry(&prefix);
        // A forbidden route counts as a withdrawal, since the peer has given up its previous route.
        let mut announcement = self.state.rib.get_announcement(&prefix);
        if matches!(&announcement, Some(Announcement::Current(route)) if !is_permitted(prefix, Some(route)))
        {
            self.rejected_prefixes.insert(prefix);
            announcement = None;
        }
        let action = select_action(
            announcement,
            claims.get_claim(&prefix),
            current.as_ref(),
            self.pipeline.get_writer().get_key().get_operator_id(),
        );
        match action {
            Action::Keep => {}
            Action::Adopt(route) => claims.set_claim(prefix, Claim::from_certified(Some(route))),
            Action::Release => claims.set_claim(prefix, Claim::default()),
            Action::Submit(route) => {
                let highest_rank = (self.view.get_height().epoch, u64::MAX);
                if is_permitted(prefix, route.as_ref())
                    && (current.as_ref())
                        .is_none_or(|entry| (entry.epoch, entry.version) < highest_rank)
                {
                    return Some(PlannedChange::new(prefix, route, current));
                }
                self.rejected_prefixes.insert(prefix);
            }
        }
        None
    }

    fn push_batch(&mut self, batch: &[PlannedChange], claims: &mut Claims) {
        for PlannedChange { prefix, route, .. } in batch {
            self.in_flight_prefixes.insert(*prefix);
            let mut claim = claims.get_claim(prefix).clone();
            if !claim.submitted.contains(route) {
                claim.submitted.push(route.clone());
                claims.set_claim(*prefix, claim);
            }
        }
        // A withdrawal must lose to a route that someone else has written since `view`.
        let policy = match batch[0].route {
            None => VersionPolicy::Lowest,
            Some(_) => VersionPolicy::Timestamp,
        };
        self.pipeline
            .push_batch(batch, policy, (Instant::now(), batch.to_vec()));
    }

    async fn handle_result(
        &mut self,
        signed_at: Instant,
        batch: Vec<PlannedChange>,
        result: Result<WriteCommit, Error>,
    ) -> Result<()> {
        let error = match result {
            Ok(commit) => {
                self.certified_count += batch.len();
                self.receipts.push((commit.certificate.get_height(), batch));
                return Ok(());
            }
            Err(error @ Error::Io(_)) => return Err(error.into()),
            Err(error) => error,
        };
        tracing::warn!(update_count = batch.len(), %error, "a request failed; its prefixes will be retried");
        let queue = match error {
            Error::Unavailable(_) | Error::Overloaded(_) => {
                if signed_at >= self.fresh_read_at {
                    self.wait_for_fresh_view().await?;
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

    /// Signs nothing during a partition, so the changes meanwhile collapse to one per prefix.
    async fn wait_for_fresh_view(&mut self) -> Result<()> {
        let client = self.pipeline.get_writer().get_client();
        let read = retry_read(|| client.read_fresh_certificate()).await?;
        let is_fresh = |view: &View| view.get_height() >= read.certificate.get_height();
        self.state.views.wait_for(is_fresh).await?;
        self.fresh_read_at = Instant::now();
        Ok(())
    }

    fn report_counts(&self, reported_counts: &mut [usize; 4]) {
        let (route_count, changed_count) = self.state.rib.get_counts();
        let pending_count = changed_count
            + self.pass.len()
            + self.in_flight_prefixes.len()
            + self.refused_prefixes.len();
        let (rejected_count, certified_count) =
            (self.rejected_prefixes.len(), self.certified_count);
        let counts = [route_count, pending_count, rejected_count, certified_count];
        if std::mem::replace(reported_counts, counts) != counts {
            let first_rejected = self.rejected_prefixes.first().map(tracing::field::display);
            tracing::info!(
                route_count,
                pending_count,
                rejected_count,
                certified_count,
                first_rejected,
                "import status"
            );
        }
    }
}
