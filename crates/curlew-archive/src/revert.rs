//! Plans the updates that undo a selection of changes.
//!
//! A prefix is reverted if its newest change is selected. It gets the route of its newest change
//! that is not selected.

use std::collections::{BTreeMap, BTreeSet};

use curlew_client::{RouteChange, VersionTag};
use curlew_table::{Entry, Prefix, Route, Table};
use curlew_types::{OperatorId, View, WireCertificate};

use crate::{Archive, Coverage, Error, Gap, Result, Time};

/// The changes in the views from `since` to `until`, both included.
#[derive(Clone, Copy, Debug)]
pub struct Selection {
    pub since: Time,
    pub until: Option<Time>,
    /// `None` selects the changes of all operators.
    pub operator_id: Option<OperatorId>,
}

impl Selection {
    /// Whether to cancel an update that is not decided yet. It can enter the table only after
    /// `since`, and its version tells whether it was issued after `until`.
    pub fn matches_undecided(&self, entry: &Entry) -> bool {
        self.matches_author(Some(entry))
            && self.until.is_none_or(|until| Time(entry.version) <= until)
    }

    /// Without `entry`, the tombstone of a withdrawal has been collected, and its author is unknown.
    fn matches_author(&self, entry: Option<&Entry>) -> bool {
        self.operator_id.is_none() || self.operator_id == entry.map(|entry| entry.operator_id)
    }

    fn check_outside_gap(&self, gap: Gap) -> Result<()> {
        for (parameter, time) in [("since", Some(self.since)), ("until", self.until)] {
            if let Some(time) = time.filter(|time| gap.start < *time && *time < gap.end) {
                return Err(Error::InsideGap {
                    parameter,
                    time,
                    gap,
                });
            }
        }
        Ok(())
    }
}

#[derive(Debug)]
pub struct RevertPlan {
    /// Sorted by prefix. Each differs from the current route.
    pub routes: Vec<RouteChange>,
    /// The prefixes whose earlier route came from a BGP gateway.
    pub imported_prefixes: BTreeSet<Prefix>,
    /// Imported routes that their gateway may have forgotten in a tombstone collection, and would
    /// never withdraw. `routes` withdraws their prefixes, so the gateway writes its router's route.
    pub unclaimed_routes: BTreeMap<Prefix, Route>,
    /// The prefixes that stay as they are, because an unselected change followed the selected ones.
    pub overwritten_count: usize,
    /// Routes whose withdrawal may be the selected operator's: its tombstone was collected before
    /// the archiver saw it. They are not in `routes`.
    pub unattributed_routes: BTreeMap<Prefix, Route>,
    /// The gaps that end at or after `since`.
    pub gaps: Vec<Gap>,
}

impl Archive {
    /// Plans to undo `selection` in `current`, which is read as the archive's last view. So the
    /// plan is complete even if the archiver lags or has stopped.
    pub fn plan_revert(&self, selection: Selection, current: &View) -> Result<RevertPlan> {
        if let Some(id) = selection.operator_id
            && (self.cluster.iter_epochs()).all(|cluster| cluster.get_operator(id).is_none())
        {
            return Err(Error::UnknownOperator(id));
        }
        let since = selection.since;
        let first_index = self
            .segments
            .iter()
            .rposition(|segment| segment.start < since);
        let collection_epochs = (self.cluster.iter_epochs())
            .filter_map(|cluster| cluster.get_file().get_raised_minimum_request_epoch());
        let mut planner = Planner::new(selection, collection_epochs.collect());
        let mut coverage = Coverage::default();
        for segment in &self.segments[first_index.unwrap_or(0)..] {
            let mut steps = self.read_steps(segment)?;
            steps.retain(|step| step.certificate.header.height <= current.get_height());
            segment.replay_steps(&steps, |step, table| {
                let gap = coverage.add_step(segment, step)?;
                planner.add_view(&step.certificate, table, coverage.end, gap)
            })?;
            self.verify_certificates(&std::mem::take(&mut planner.used_certificates))?;
        }
        if coverage.height < Some(current.get_height()) {
            let certificate = current.get_certificate().as_wire();
            let gap = coverage.add_view(&certificate.header, false);
            planner.add_view(certificate, current.get_table(), coverage.end, gap)?;
            self.verify_certificates(&planner.used_certificates)?;
        }
        let end = coverage.end.min(selection.until.unwrap_or(coverage.end));
        if since > end {
            return Err(Error::EmptyPeriod { since, end });
        }
        let is_difference =
            |(prefix, route): &RouteChange| get_route(current.get_table(), prefix) != *route;
        let unclaimed_routes = planner.withdraw_unclaimed_routes(current.get_table());
        (planner.imported_prefixes).retain(|prefix| planner.routes.contains_key(prefix));
        coverage.gaps.retain(|gap| gap.end >= since);
        Ok(RevertPlan {
            routes: planner.routes.into_iter().filter(is_difference).collect(),
            imported_prefixes: planner.imported_prefixes,
            unclaimed_routes,
            overwritten_count: planner.overwritten_prefixes.len(),
            unattributed_routes: planner.unattributed_routes,
            gaps: coverage.gaps,
        })
    }
}

struct Planner {
    selection: Selection,
    /// The epochs that began with a tombstone collection.
    collection_epochs: Vec<u64>,
    previous: Option<(WireCertificate, Table)>,
    /// The route to restore, for each prefix whose newest change is selected.
    routes: BTreeMap<Prefix, Option<Route>>,
    imported_prefixes: BTreeSet<Prefix>,
    /// The prefixes that may have had no entry at some time since their route in `routes`.
    collected_prefixes: BTreeSet<Prefix>,
    overwritten_prefixes: BTreeSet<Prefix>,
    unattributed_routes: BTreeMap<Prefix, Route>,
    /// The unverified certificates of the views before and after each change of `routes`.
    used_certificates: Vec<WireCertificate>,
}

impl Planner {
    fn new(selection: Selection, collection_epochs: Vec<u64>) -> Self {
        Self {
            selection,
            collection_epochs,
            previous: None,
            routes: BTreeMap::new(),
            imported_prefixes: BTreeSet::new(),
            collected_prefixes: BTreeSet::new(),
            overwritten_prefixes: BTreeSet::new(),
            unattributed_routes: BTreeMap::new(),
            used_certificates: Vec::new(),
        }
    }

    fn add_view(
        &mut self,
        certificate: &WireCertificate,
        table: &Table,
        time: Time,
        gap: Option<Gap>,
    ) -> Result<()> {
        let previous = self.previous.replace((certificate.clone(), table.clone()));
        let Some((previous_certificate, previous_table)) = previous else {
            return self.check_first_view(table, time);
        };
        if time < self.selection.since {
            return Ok(());
        }
        let is_in_period = self.selection.until.is_none_or(|until| time <= until);
        let may_be_in_period =
            is_in_period || gap.is_some_and(|gap| Some(gap.start) < self.selection.until);
        let new_epochs =
            previous_certificate.header.height.epoch + 1..=certificate.header.height.epoch;
        let has_collection =
            (self.collection_epochs.iter()).any(|epoch| new_epochs.contains(epoch));
        let changed_prefixes = table.list_changed_prefixes(&previous_table);
        let mut is_used = false;
        for &prefix in &changed_prefixes {
            let (entry, previous_route) = (
                table.get_entry(&prefix),
                get_route(&previous_table, &prefix),
            );
            let is_collected_tombstone = entry.is_none() && previous_route.is_none();
            if is_collected_tombstone {
                continue;
            }
            let matches_author = self.selection.matches_author(entry.as_ref());
            if let Some(gap) = gap.filter(|_| matches_author) {
                self.selection.check_outside_gap(gap)?;
            }
            if matches_author && is_in_period {
                self.routes.entry(prefix).or_insert_with(|| {
                    let tag = previous_table
                        .get_entry(&prefix)
                        .as_ref()
                        .and_then(VersionTag::from_entry);
                    if previous_route.is_some() && tag.is_some() {
                        self.imported_prefixes.insert(prefix);
                    } else {
                        self.imported_prefixes.remove(&prefix);
                    }
                    self.collected_prefixes.remove(&prefix);
                    previous_route
                });
                self.overwritten_prefixes.remove(&prefix);
                is_used = true;
            } else if entry.is_none() && may_be_in_period {
                let route = self.routes.remove(&prefix).unwrap_or(previous_route);
                self.unattributed_routes
                    .extend(route.map(|route| (prefix, route)));
                is_used = true;
            } else {
                is_used |= self.unattributed_routes.remove(&prefix).is_some();
                if self.routes.remove(&prefix).is_some() {
                    self.overwritten_prefixes.insert(prefix);
                    is_used = true;
                }
            }
        }
        if has_collection {
            // A view between these two may have lacked any of them.
            self.collected_prefixes.extend(changed_prefixes);
        }
        if is_used {
            if self.used_certificates.last() != Some(&previous_certificate) {
                self.used_certificates.push(previous_certificate);
            }
            self.used_certificates.push(certificate.clone());
        }
        Ok(())
    }

    /// Plans a withdrawal for each of [`RevertPlan::unclaimed_routes`], and returns them.
    fn withdraw_unclaimed_routes(&mut self, current: &Table) -> BTreeMap<Prefix, Route> {
        let mut unclaimed_routes = BTreeMap::new();
        for (prefix, route) in &mut self.routes {
            if self.collected_prefixes.contains(prefix)
                && get_route(current, prefix) != *route
                && self.imported_prefixes.remove(prefix)
            {
                unclaimed_routes.extend(route.take().map(|route| (*prefix, route)));
            }
        }
        unclaimed_routes
    }

    /// A period may begin before the first view only if no entry of that view can be selected.
    fn check_first_view(&self, table: &Table, start: Time) -> Result<()> {
        let since = self.selection.since;
        if since >= start {
            return Ok(());
        }
        let entry_count = (table.list_changed_prefixes(&Table::default()).iter())
            .filter(|prefix| {
                self.selection
                    .matches_author(table.get_entry(prefix).as_ref())
            })
            .count();
        match entry_count {
            0 => Ok(()),
            _ => Err(Error::BeforeStart {
                since,
                start,
                entry_count,
            }),
        }
    }
}

fn get_route(table: &Table, prefix: &Prefix) -> Option<Route> {
    table.get_entry(prefix)?.route
}
