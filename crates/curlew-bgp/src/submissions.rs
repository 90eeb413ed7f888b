//! The prefixes of an import on their way into the certified table.
//!
//! Queues hold prefixes, not changes. A prefix is compared when a request has room for it, and
//! again after that request, so only its newest route is ever signed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use curlew_client::{
    Client, Error, Pipeline, PlannedChange, RouteChange, VersionPolicy, VersionTag, WriteCommit,
    Writer,
};
use curlew_table::{Entry, Prefix, Route};
use curlew_types::{Height, View};
use foldhash::HashSet;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::monitor::Monitor;
use crate::retry::retry_read;
use crate::rib::{Announcement, Rib};
use crate::state::SharedState;

/// Pause after a pass that submitted a request, so that a moderate rate does not use up the window.
pub const PASS_INTERVAL: Duration = Duration::from_millis(10);
/// Interval between reports, and between attempts to submit refused changes.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// Changes of one kind share a request, and a pass sends the kinds in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChangeKind {
    is_withdrawal: bool,
    /// A full table refuses the whole request of a new prefix.
    is_new_prefix: bool,
}

pub fn get_kind(change: &PlannedChange) -> ChangeKind {
    ChangeKind {
        is_withdrawal: change.route.is_none(),
        is_new_prefix: change.current.is_none(),
    }
}

/// The time at which a request was signed, and its changes.
type RequestTag = (Instant, Vec<RouteChange>);

pub struct Submissions {
    pub pipeline: Pipeline<RequestTag>,
    /// The view with which prefixes are compared.
    pub view: View,
    /// The prefixes to compare.
    pub changed_prefixes: BTreeSet<Prefix>,
    /// The prefixes of requests that have no result, or a receipt above `view`.
    pub in_flight_prefixes: HashSet<Prefix>,
    pub refused_prefixes: BTreeSet<Prefix>,
    /// The prefixes whose route the operator cannot write in this epoch.
    pub rejected_prefixes: BTreeSet<Prefix>,
    receipts: Vec<(Height, Vec<RouteChange>)>,
    fresh_read_at: Instant,
    reported_counts: [usize; 5],
    rib: Arc<Rib>,
    monitor: Arc<Monitor>,
}

impl Submissions {
    pub fn new(state: &SharedState, writer: Writer) -> Self {
        Self {
            pipeline: Pipeline::new(writer),
            view: state.views.borrow().clone(),
            changed_prefixes: BTreeSet::new(),
            in_flight_prefixes: HashSet::default(),
            refused_prefixes: BTreeSet::new(),
            rejected_prefixes: BTreeSet::new(),
            receipts: Vec::new(),
            fresh_read_at: Instant::now(),
            reported_counts: [0; 5],
            rib: state.rib.clone(),
            monitor: state.monitor.clone(),
        }
    }

    pub fn get_writer(&self) -> &Arc<Writer> {
        self.pipeline.get_writer()
    }

    /// Returns the previous view.
    pub fn replace_view(&mut self, view: View) -> View {
        if view.get_height().epoch != self.view.get_height().epoch {
            self.changed_prefixes.append(&mut self.rejected_prefixes);
        }
        std::mem::replace(&mut self.view, view)
    }

    /// Returns the submitted changes that `view` holds, and queues their prefixes again.
    pub fn take_certified_changes(&mut self) -> Vec<RouteChange> {
        let receipts =
            (self.receipts).extract_if(.., |(height, _)| *height <= self.view.get_height());
        let changes = Vec::from_iter(receipts.flat_map(|(_, changes)| changes));
        for (prefix, _) in &changes {
            self.in_flight_prefixes.remove(prefix);
            self.changed_prefixes.insert(*prefix);
        }
        changes
    }

    /// A forbidden route counts as a withdrawal, since the peer has given up its previous route.
    pub fn read_announcement(
        &mut self,
        prefix: Prefix,
        is_permitted: &impl Fn(Prefix, Option<&Route>) -> bool,
    ) -> Option<Announcement> {
        self.rejected_prefixes.remove(&prefix);
        match self.rib.get_announcement(&prefix)? {
            Announcement::Current(route) if !is_permitted(prefix, Some(&route)) => {
                self.rejected_prefixes.insert(prefix);
                None
            }
            announcement => Some(announcement),
        }
    }

    /// Returns `None` if the operator cannot replace `current` with `route` in this epoch.
    pub fn build_change(
        &mut self,
        (prefix, route): RouteChange,
        current: Option<Entry>,
        is_permitted: &impl Fn(Prefix, Option<&Route>) -> bool,
    ) -> Option<PlannedChange> {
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

    /// Sorts `changes` into requests. A full table refuses a whole request, so the new prefixes that still
    /// fit need their own.
    pub fn push_changes(&mut self, changes: &mut [PlannedChange]) {
        let max_entry_count = self
            .get_writer()
            .get_client()
            .get_cluster()
            .get_file()
            .max_entry_count;
        let free_count =
            (max_entry_count as usize).saturating_sub(self.view.get_table().get_entry_count());
        changes.sort_by_key(get_kind);
        for batch in changes.chunk_by(|first, second| get_kind(first) == get_kind(second)) {
            let (fitting, excess) = batch.split_at(match get_kind(&batch[0]).is_new_prefix {
                true => batch.len().min(free_count),
                false => batch.len(),
            });
            for part in [fitting, excess]
                .into_iter()
                .filter(|part| !part.is_empty())
            {
                self.push_request(part);
            }
        }
    }

    fn push_request(&mut self, batch: &[PlannedChange]) {
        (self.in_flight_prefixes).extend(batch.iter().map(|change| change.prefix));
        let changes = (batch.iter()).map(|change| (change.prefix, change.route.clone()));
        // The change was decided for the entry in `view`, so it must lose to any later one.
        let epoch = self.view.get_height().epoch;
        let tag = (Instant::now(), changes.collect());
        (self.pipeline).push_batch(batch, VersionPolicy::Lowest { epoch }, tag);
    }

    /// Returns the prefixes that the nodes have refused. A failed request can still be decided.
    pub async fn handle_result(
        &mut self,
        ((signed_at, changes), result): (RequestTag, Result<WriteCommit, Error>),
        views: &mut watch::Receiver<View>,
    ) -> Result<Vec<Prefix>> {
        let error = match result {
            Ok(commit) => {
                (self.monitor.metrics.certified_updates).inc_by(changes.len() as u64);
                (self.receipts).push((commit.certificate.get_height(), changes));
                return Ok(Vec::new());
            }
            Err(error @ Error::Io(_)) => return Err(error.into()),
            Err(error) => error,
        };
        self.monitor.metrics.failed_requests.inc();
        tracing::warn!(update_count = changes.len(), %error, "a request failed; its prefixes will be retried");
        let mut prefixes = Vec::from_iter(changes.into_iter().map(|(prefix, _)| prefix));
        for prefix in &prefixes {
            self.in_flight_prefixes.remove(prefix);
        }
        if matches!(error, Error::Unavailable(_) | Error::Overloaded(_)) {
            self.changed_prefixes.extend(prefixes.drain(..));
            if signed_at >= self.fresh_read_at {
                // Nothing is signed during a partition, so its changes collapse to one per prefix.
                wait_for_fresh_view(self.get_writer().get_client(), views).await?;
                self.fresh_read_at = Instant::now();
            }
        }
        self.refused_prefixes.extend(&prefixes);
        Ok(prefixes)
    }

    /// Also removes the records of the requests that `view` has decided.
    pub fn retry_refused_prefixes(&mut self) {
        self.changed_prefixes.append(&mut self.refused_prefixes);
        (self.get_writer()).find_undecided_prefixes(self.view.get_table());
    }

    /// `waiting_count` changes have no request yet.
    pub fn publish_counts(&self, waiting_count: usize) {
        let metrics = &self.monitor.metrics;
        let queued_count =
            waiting_count + self.in_flight_prefixes.len() + self.refused_prefixes.len();
        metrics.queued_changes.set(queued_count as i64);
        (metrics.rejected_routes).set(self.rejected_prefixes.len() as i64);
    }

    pub fn report_counts(&mut self, overridden_prefixes: &BTreeSet<Prefix>) {
        let monitor = &self.monitor;
        let (route_count, pending_count) = monitor.get_import_counts();
        let (rejected_count, overridden_count) =
            (self.rejected_prefixes.len(), overridden_prefixes.len());
        let certified_count = monitor.metrics.certified_updates.get() as usize;
        let counts = [
            route_count,
            pending_count,
            rejected_count,
            overridden_count,
            certified_count,
        ];
        if std::mem::replace(&mut self.reported_counts, counts) != counts {
            tracing::info!(
                route_count,
                pending_count,
                rejected_count,
                overridden_count,
                certified_count,
                first_rejected = self.rejected_prefixes.first().map(tracing::field::display),
                first_overridden = overridden_prefixes.first().map(tracing::field::display),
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
