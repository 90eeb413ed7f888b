//! Makes the routes of one origin equal to the peer's, and renews the origin's lease.
//!
//! The gateway owns every route of the origin, so the table is its only record.

use std::collections::{BTreeSet, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_client::{Commit, Error, PlannedChange, Writer};
use curlew_table::{OriginId, OriginTable, Prefix, Route};
use curlew_types::{OriginState, OriginStates};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::lease::{ImportPhase, LeaseKeeper};
use crate::rib::{Announcement, Rib};
use crate::state::SharedState;
use crate::submissions::{PASS_INTERVAL, REPORT_INTERVAL, Submissions};

/// Another writer's change stays at least this long. A second gateway of the same router may just
/// have received it first.
const FOREIGN_CHANGE_DELAY: Duration = Duration::from_secs(2);

pub struct OriginImporter {
    state: SharedState,
    submissions: Submissions,
    origin_id: OriginId,
    /// From then on, a router without a session has no routes except its stale ones.
    grace_ends_at: Instant,
    lease: LeaseKeeper,
    renewals: JoinSet<Result<Commit, Error>>,
    /// A pass takes the changed prefixes in order, from this one on.
    next_prefix: Prefix,
    /// What other writers, or failed requests, have changed in the previous and in this `FOREIGN_CHANGE_DELAY`.
    foreign_prefixes: [BTreeSet<Prefix>; 2],
    foreign_check_at: Instant,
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
        let (origin_id, submissions) = (writer.get_origin_id(), Submissions::new(&state, writer));
        let table = submissions.view.get_table().to_origin_table(origin_id);
        let prefixes = table.iter_routes().map(|(prefix, _)| prefix).collect();
        Self {
            state,
            submissions,
            origin_id,
            grace_ends_at,
            lease: LeaseKeeper::default(),
            renewals: JoinSet::new(),
            next_prefix: Prefix::MIN,
            foreign_prefixes: [prefixes, BTreeSet::new()],
            foreign_check_at: Instant::now(),
            initial_prefixes: None,
            default_rib,
        }
    }

    pub async fn import_routes(mut self) -> Result<Infallible> {
        let mut timers = [REPORT_INTERVAL, PASS_INTERVAL].map(interval);
        for timer in &mut timers {
            timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        }
        let [mut report_timer, mut pass_timer] = timers;
        loop {
            tokio::select! {
                biased;
                _ = report_timer.tick() => {
                    self.submissions.report_counts(&BTreeSet::new());
                    self.submissions.retry_refused_prefixes();
                }
                Some(result) = self.submissions.pipeline.receive_result() => {
                    for prefix in self.submissions.handle_result(result, &mut self.state.views).await? {
                        self.finish_initial_prefix(&prefix);
                    }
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
        self.submissions
            .view
            .get_table()
            .to_origin_table(self.origin_id)
    }

    fn run_pass(&mut self, now: Instant) -> Result<()> {
        self.adopt_view();
        let client = self.submissions.get_writer().get_client();
        let cluster = client.get_cluster_of(self.submissions.view.get_certificate());
        let states = OriginStates::new(cluster, &self.submissions.view.get_table().list_controls());
        let origin = (states.origins.iter())
            .find(|state| state.origin.id == self.origin_id)
            .with_context(|| format!("the cluster file no longer has origin {}", self.origin_id))?;
        // The session is read first, so the changes include all of its initial routes.
        let (session, has_session) = self.state.rib.get_complete_session();
        (self.submissions.changed_prefixes).extend(self.state.rib.take_changed_prefixes());
        let is_standby = !has_session && self.lease.has_other_renewer(origin);
        let has_no_routes = !has_session && !is_standby && now >= self.grace_ends_at;
        self.track_session(session);
        if (session.is_some() || has_no_routes) && now >= self.foreign_check_at {
            self.submissions
                .changed_prefixes
                .append(&mut self.foreign_prefixes[0]);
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
            && self.submissions.refused_prefixes.is_empty();
        if let Some(rib) = self.default_rib.take_if(|_| is_migrated || has_no_routes) {
            tracing::info!("withdrawing the routes that this gateway imported without --origin");
            rib.remove_all_routes();
        }
        self.publish_status(origin);
        Ok(())
    }

    fn adopt_view(&mut self) {
        let previous = self.get_table();
        self.submissions
            .replace_view(self.state.views.borrow().clone());
        let mut prefixes = self.get_table().list_changed_prefixes(&previous);
        prefixes.retain(|prefix| !self.submissions.in_flight_prefixes.contains(prefix));
        self.foreign_prefixes[1].extend(prefixes);
        for (prefix, _) in self.submissions.take_certified_changes() {
            self.finish_initial_prefix(&prefix);
        }
    }

    /// Under constant churn no queue is ever empty, so only a session's first differences count.
    fn track_session(&mut self, session: Option<u64>) {
        if session == self.initial_prefixes.as_ref().map(|(number, _)| *number) {
            return;
        }
        self.initial_prefixes = session.map(|number| {
            for prefixes in &mut self.foreign_prefixes {
                self.submissions.changed_prefixes.append(prefixes);
            }
            let prefixes = self
                .submissions
                .changed_prefixes
                .iter()
                .chain(&self.submissions.in_flight_prefixes);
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
        let mut prefixes = self.submissions.changed_prefixes.range(self.next_prefix..);
        self.next_prefix = *prefixes
            .next()
            .or(self.submissions.changed_prefixes.first())?;
        self.submissions.changed_prefixes.take(&self.next_prefix)
    }

    /// Fills the pipeline's window.
    fn submit_changes(&mut self) -> Result<()> {
        if self.submissions.changed_prefixes.is_empty() {
            return Ok(());
        }
        let check_change = self.submissions.get_writer().build_policy_check()?;
        let is_permitted = |prefix, route: Option<&Route>| check_change(prefix, route).is_ok();
        let (table, batch_size) = (
            self.get_table(),
            self.submissions.pipeline.get_max_batch_size(),
        );
        while self.submissions.pipeline.has_capacity()
            && !self.submissions.changed_prefixes.is_empty()
        {
            let mut changes = Vec::new();
            while changes.len() < batch_size
                && let Some(prefix) = self.take_changed_prefix()
            {
                // It is compared again after its request.
                if self.submissions.in_flight_prefixes.contains(&prefix) {
                    continue;
                }
                match self.plan_change(prefix, &table, &is_permitted) {
                    Some(change) => changes.push(change),
                    None => self.finish_initial_prefix(&prefix),
                }
            }
            self.submissions.push_changes(&mut changes);
        }
        Ok(())
    }

    fn plan_change(
        &mut self,
        prefix: Prefix,
        table: &OriginTable,
        is_permitted: &impl Fn(Prefix, Option<&Route>) -> bool,
    ) -> Option<PlannedChange> {
        let announcement = self.state.rib.get_announcement(&prefix);
        let route = match self
            .submissions
            .filter_announcement(prefix, announcement, is_permitted)
        {
            Some(Announcement::Stale { .. }) => return None,
            Some(Announcement::Current(route)) => Some(route),
            None => None,
        };
        let current = table.get_entry(&prefix);
        if current.as_ref().and_then(|entry| entry.route.as_ref()) == route.as_ref() {
            return None;
        }
        self.submissions
            .build_change((prefix, route), current, is_permitted)
    }

    fn renew_lease(
        &mut self,
        origin: &OriginState,
        clock_ms: u64,
        phase: ImportPhase,
        now: Instant,
    ) {
        let writer = self.submissions.get_writer().clone();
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
        self.submissions
            .publish_counts(self.submissions.changed_prefixes.len());
        let is_stale = origin.availability.is_stale;
        if metrics.origin_stale.set(is_stale.into()) != i64::from(is_stale) {
            tracing::info!(origin = origin.origin.name, is_stale, "lease status");
        }
    }
}
