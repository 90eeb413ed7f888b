//! Makes the routes of one origin equal to the peer's, and renews the origin's lease.
//!
//! The gateway owns every route of the origin, so the table is its only record. As in `import.rs`,
//! queues hold prefixes, and only the newest route of a prefix is signed.

use std::collections::{BTreeSet, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_client::{
    Commit, Error, Pipeline, PlannedChange, VersionPolicy, VersionTag, WriteCommit, Writer,
};
use curlew_table::{OriginId, OriginTable, Prefix, Route};
use curlew_types::{Height, OriginState, OriginStates, View};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::import::{REPORT_INTERVAL, split_requests, wait_for_fresh_view};
use crate::lease::{ImportPhase, LeaseKeeper};
use crate::rib::{Announcement, Rib};
use crate::state::SharedState;

/// Interval between passes, so that a moderate rate does not use up the window.
const PASS_INTERVAL: Duration = Duration::from_millis(10);
/// Another writer's change stays at least this long. A second gateway of the same router may just
/// have received it first.
const FOREIGN_CHANGE_DELAY: Duration = Duration::from_secs(2);

pub struct OriginImporter {
    state: SharedState,
    origin_id: OriginId,
    pipeline: Pipeline<(Instant, Vec<Prefix>)>,
    view: View,
    fresh_read_at: Instant,
    /// From then on, a router without a session has no routes except its stale ones.
    grace_ends_at: Instant,
    lease: LeaseKeeper,
    renewals: JoinSet<Result<Commit, Error>>,
    /// The prefixes to compare with the table. A pass takes them in order, from `next_prefix` on.
    changed_prefixes: BTreeSet<Prefix>,
    next_prefix: Prefix,
    /// What other writers have changed in the previous and in this `FOREIGN_CHANGE_DELAY`.
    foreign_prefixes: [BTreeSet<Prefix>; 2],
    foreign_check_at: Instant,
    /// The prefixes of requests that have no result, or a receipt above `view`.
    in_flight_prefixes: HashSet<Prefix>,
    receipts: Vec<(Height, Vec<Prefix>)>,
    refused_prefixes: BTreeSet<Prefix>,
    /// The prefixes whose route the operator cannot write in this epoch.
    rejected_prefixes: BTreeSet<Prefix>,
    /// The number of the complete session, and the prefixes that still differ from its first routes.
    initial_prefixes: Option<(u64, HashSet<Prefix>)>,
    /// The routes that this gateway has imported into `default`, until they may be withdrawn.
    default_rib: Option<Arc<Rib>>,
}

impl OriginImporter {
    pub fn new(
        state: SharedState,
        writer: Writer,
        grace_ends_at: Instant,
        default_rib: Option<Arc<Rib>>,
    ) -> Self {
        let (view, origin_id) = (state.views.borrow().clone(), writer.get_origin_id());
        let table = view.get_table().to_origin_table(origin_id);
        let prefixes = table.iter_routes().map(|(prefix, _)| prefix).collect();
        Self {
            state,
            origin_id,
            pipeline: Pipeline::new(writer),
            view,
            fresh_read_at: Instant::now(),
            grace_ends_at,
            lease: LeaseKeeper::default(),
            renewals: JoinSet::new(),
            changed_prefixes: BTreeSet::new(),
            next_prefix: Prefix::MIN,
            foreign_prefixes: [prefixes, BTreeSet::new()],
            foreign_check_at: Instant::now(),
            in_flight_prefixes: HashSet::new(),
            receipts: Vec::new(),
            refused_prefixes: BTreeSet::new(),
            rejected_prefixes: BTreeSet::new(),
            initial_prefixes: None,
            default_rib,
        }
    }

    pub async fn import_routes(mut self) -> Result<Infallible> {
        let mut timers = [REPORT_INTERVAL, PASS_INTERVAL].map(interval);
        for timer in &mut timers {
            timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        }
        let ([mut report_timer, mut pass_timer], mut reported_counts) = (timers, [0; 4]);
        loop {
            tokio::select! {
                biased;
                _ = report_timer.tick() => {
                    self.report_counts(&mut reported_counts);
                    self.changed_prefixes.append(&mut self.refused_prefixes);
                    self.pipeline.get_writer().find_undecided_prefixes(self.view.get_table());
                }
                Some(((signed_at, prefixes), result)) = self.pipeline.receive_result() => {
                    self.handle_result(signed_at, prefixes, result).await?;
                }
                Some(result) = self.renewals.join_next() => self.handle_renewal(result?)?,
                _ = pass_timer.tick() => {
                    block_in_place(|| self.run_pass(Instant::now()))?;
                    pass_timer.reset();
                }
            }
        }
    }

    fn get_table(&self) -> OriginTable {
        self.view.get_table().to_origin_table(self.origin_id)
    }

    fn run_pass(&mut self, now: Instant) -> Result<()> {
        self.adopt_view();
        let client = self.pipeline.get_writer().get_client();
        let cluster = client.get_cluster_of(self.view.get_certificate());
        let states = OriginStates::new(cluster, &self.view.get_table().list_controls());
        let origin = (states.origins.iter())
            .find(|state| state.origin.id == self.origin_id)
            .with_context(|| format!("the cluster file no longer has origin {}", self.origin_id))?;
        // The session is read first, so the changes include all of its initial routes.
        let (session, has_session) = self.state.rib.get_complete_session();
        (self.changed_prefixes).extend(self.state.rib.take_changed_prefixes());
        let is_standby = !has_session && self.lease.has_other_renewer(origin);
        let has_no_routes = !has_session && !is_standby && now >= self.grace_ends_at;
        self.track_session(session);
        if (session.is_some() || has_no_routes) && now >= self.foreign_check_at {
            self.changed_prefixes.append(&mut self.foreign_prefixes[0]);
            self.foreign_prefixes.swap(0, 1);
            self.foreign_check_at = now + FOREIGN_CHANGE_DELAY;
        }
        if !is_standby {
            self.submit_changes()?;
        }
        let phase = self.get_phase();
        self.renew_lease(origin, states.lease_clock_ms, phase, now);
        let is_migrated = phase == ImportPhase::Reconciled
            && !origin.availability.is_stale
            && self.refused_prefixes.is_empty();
        if let Some(rib) = self.default_rib.take_if(|_| is_migrated || has_no_routes) {
            tracing::info!("withdrawing the routes that this gateway imported without --origin");
            rib.remove_all_routes();
        }
        self.publish_status(origin);
        Ok(())
    }

    fn adopt_view(&mut self) {
        let view = self.state.views.borrow().clone();
        if view.get_height().epoch != self.view.get_height().epoch {
            self.changed_prefixes.append(&mut self.rejected_prefixes);
        }
        let previous = self.get_table();
        self.view = view;
        let mut prefixes = self.get_table().list_changed_prefixes(&previous);
        prefixes.retain(|prefix| !self.in_flight_prefixes.contains(prefix));
        self.foreign_prefixes[1].extend(prefixes);
        let height = self.view.get_height();
        let receipts = (self.receipts).extract_if(.., |(other, _)| *other <= height);
        for prefix in receipts.flat_map(|(_, prefixes)| prefixes) {
            self.in_flight_prefixes.remove(&prefix);
            self.changed_prefixes.insert(prefix);
            if let Some((_, prefixes)) = &mut self.initial_prefixes {
                prefixes.remove(&prefix);
            }
        }
    }

    /// Under constant churn no queue is ever empty, so only a session's first differences count.
    fn track_session(&mut self, session: Option<u64>) {
        if session == self.initial_prefixes.as_ref().map(|(number, _)| *number) {
            return;
        }
        self.initial_prefixes = session.map(|number| {
            for prefixes in &mut self.foreign_prefixes {
                self.changed_prefixes.append(prefixes);
            }
            let prefixes = self.changed_prefixes.iter().chain(&self.in_flight_prefixes);
            (number, prefixes.copied().collect())
        });
    }

    fn finish_initial_prefix(&mut self, prefix: &Prefix) {
        if let Some((_, prefixes)) = &mut self.initial_prefixes {
            prefixes.remove(prefix);
        }
    }

    fn get_phase(&self) -> ImportPhase {
        match &self.initial_prefixes {
            None => ImportPhase::Incomplete,
            Some((_, prefixes)) if prefixes.is_empty() => ImportPhase::Reconciled,
            Some(_) => ImportPhase::Reconciling,
        }
    }

    /// Takes the prefixes in rotation, so that churn in low prefixes does not starve the others.
    fn take_changed_prefix(&mut self) -> Option<Prefix> {
        let mut prefixes = self.changed_prefixes.range(self.next_prefix..);
        self.next_prefix = *prefixes.next().or(self.changed_prefixes.first())?;
        self.changed_prefixes.take(&self.next_prefix)
    }

    /// Fills the pipeline's window.
    fn submit_changes(&mut self) -> Result<()> {
        if self.changed_prefixes.is_empty() {
            return Ok(());
        }
        let check_change = self.pipeline.get_writer().build_policy_check()?;
        let is_permitted = |prefix, route: Option<&Route>| check_change(prefix, route).is_ok();
        let (table, batch_size) = (self.get_table(), self.pipeline.get_max_batch_size());
        while self.pipeline.has_capacity() && !self.changed_prefixes.is_empty() {
            let mut changes = Vec::new();
            while changes.len() < batch_size
                && let Some(prefix) = self.take_changed_prefix()
            {
                // It is compared again after its request.
                if self.in_flight_prefixes.contains(&prefix) {
                    continue;
                }
                match self.plan_change(prefix, &table, &is_permitted) {
                    Some(change) => changes.push(change),
                    None => self.finish_initial_prefix(&prefix),
                }
            }
            let writer = self.pipeline.get_writer().clone();
            for batch in split_requests(&mut changes, &writer, &self.view) {
                let prefixes = Vec::from_iter(batch.iter().map(|change| change.prefix));
                self.in_flight_prefixes.extend(&prefixes);
                let epoch = self.view.get_height().epoch;
                let tag = (Instant::now(), prefixes);
                (self.pipeline).push_batch(batch, VersionPolicy::Lowest { epoch }, tag);
            }
        }
        Ok(())
    }

    fn plan_change(
        &mut self,
        prefix: Prefix,
        table: &OriginTable,
        is_permitted: &impl Fn(Prefix, Option<&Route>) -> bool,
    ) -> Option<PlannedChange> {
        self.rejected_prefixes.remove(&prefix);
        let mut route = match self.state.rib.get_announcement(&prefix) {
            Some(Announcement::Stale { .. }) => return None,
            Some(Announcement::Current(route)) => Some(route),
            None => None,
        };
        // A forbidden route counts as a withdrawal, since the peer has given up its previous route.
        if (route.take_if(|route| !is_permitted(prefix, Some(route)))).is_some() {
            self.rejected_prefixes.insert(prefix);
        }
        let current = table.get_entry(&prefix);
        if current.as_ref().and_then(|entry| entry.route.as_ref()) == route.as_ref() {
            return None;
        }
        let highest_rank = (self.view.get_height().epoch, u64::MAX);
        if !is_permitted(prefix, route.as_ref())
            || (current.as_ref()).is_some_and(|entry| (entry.epoch, entry.version) >= highest_rank)
        {
            self.rejected_prefixes.insert(prefix);
            return None;
        }
        Some(PlannedChange {
            version_tag: Some(VersionTag::Imported),
            ..PlannedChange::new(prefix, route, current)
        })
    }

    /// A failed request can still be decided. That then counts as another writer's change.
    async fn handle_result(
        &mut self,
        signed_at: Instant,
        prefixes: Vec<Prefix>,
        result: Result<WriteCommit, Error>,
    ) -> Result<()> {
        let error = match result {
            Ok(commit) => {
                (self.state.monitor.metrics.certified_updates).inc_by(prefixes.len() as u64);
                (self.receipts).push((commit.certificate.get_height(), prefixes));
                return Ok(());
            }
            Err(error @ Error::Io(_)) => return Err(error.into()),
            Err(error) => error,
        };
        self.state.monitor.metrics.failed_requests.inc();
        tracing::warn!(update_count = prefixes.len(), %error, "a request failed; its prefixes will be retried");
        let is_transient = matches!(error, Error::Unavailable(_) | Error::Overloaded(_));
        if is_transient && signed_at >= self.fresh_read_at {
            // Nothing is signed during a partition, so its changes collapse to one per prefix.
            let client = self.pipeline.get_writer().get_client();
            wait_for_fresh_view(client, &mut self.state.views).await?;
            self.fresh_read_at = Instant::now();
        }
        for prefix in prefixes {
            self.in_flight_prefixes.remove(&prefix);
            if is_transient {
                self.changed_prefixes.insert(prefix);
            } else {
                self.refused_prefixes.insert(prefix);
                self.finish_initial_prefix(&prefix);
            }
        }
        Ok(())
    }

    fn renew_lease(
        &mut self,
        origin: &OriginState,
        clock_ms: u64,
        phase: ImportPhase,
        now: Instant,
    ) {
        let writer = self.pipeline.get_writer().clone();
        if (self.lease).poll_renewal(origin, clock_ms, phase, writer.get_renewal_interval(), now) {
            (self.renewals).spawn(async move { writer.renew_lease_at(clock_ms).await });
        }
    }

    fn handle_renewal(&self, result: Result<Commit, Error>) -> Result<()> {
        match result {
            Ok(_) => {}
            Err(error @ Error::Unauthorized(_)) => return Err(error.into()),
            Err(error) => {
                tracing::warn!(%error, "cannot renew the origin's lease");
                self.state.monitor.metrics.failed_requests.inc();
            }
        }
        Ok(())
    }

    fn publish_status(&self, origin: &OriginState) {
        let metrics = &self.state.monitor.metrics;
        let queued_count = self.changed_prefixes.len()
            + self.in_flight_prefixes.len()
            + self.refused_prefixes.len();
        metrics.queued_changes.set(queued_count as i64);
        (metrics.rejected_routes).set(self.rejected_prefixes.len() as i64);
        let is_stale = origin.availability.is_stale;
        if metrics.origin_stale.set(is_stale.into()) != i64::from(is_stale) {
            tracing::info!(origin = origin.origin.name, is_stale, "lease status");
        }
    }

    fn report_counts(&self, reported_counts: &mut [usize; 4]) {
        let (route_count, pending_count) = self.state.monitor.get_import_counts();
        let rejected_count = self.rejected_prefixes.len();
        let certified_count = self.state.monitor.metrics.certified_updates.get() as usize;
        let counts = [route_count, pending_count, rejected_count, certified_count];
        if std::mem::replace(reported_counts, counts) != counts {
            tracing::info!(
                route_count,
                pending_count,
                rejected_count,
                certified_count,
                first_rejected = self.rejected_prefixes.first().map(tracing::field::display),
                "import status"
            );
        }
    }
}
