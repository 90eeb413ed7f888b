//! Plans the updates that undo a selection of changes.
//!
//! A prefix is reverted if its newest change is selected. It gets the route of its newest change
//! that is not selected.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::BuildHasher;

use curlew_client::{RouteChange, VersionTag};
use curlew_table::{Entry, OriginId, OriginTable, Prefix, Route, Table};
use curlew_types::{Cluster, Header, OperatorId, View, WireCertificate};

use crate::rollback::{find_rollbacks, get_collection_epoch, has_collection_between};
use crate::segment::{Segment, Step};
use crate::{Archive, Coverage, Error, Gap, Result, Time};

/// Each run of an interrupted command outranks the undecided updates of the previous one, by about
/// 100,000 at most. The version of an ordinary write is a time, so this is one second of those.
const MAX_UNDO_INCREMENT: u64 = 1_000_000;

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
    /// A rollback has no author either.
    fn matches_author(&self, entry: Option<&Entry>) -> bool {
        self.operator_id.is_none() || self.operator_id == entry.map(|entry| entry.operator_id)
    }

    pub(crate) fn check_outside_gap(&self, gap: Gap) -> Result<()> {
        // Both ends of the period are included, and the view at `gap.end` holds all of the gap's changes.
        let since = Some(self.since).filter(|since| *since <= gap.end);
        let until = self.until.filter(|until| *until < gap.end);
        for (parameter, time) in [("since", since), ("until", until)] {
            if let Some(time) = time.filter(|time| gap.start < *time) {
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
    /// The earlier routes of prefixes in which an unselected `revert`, `drain` or recovery has produced the route
    /// of a selected change. Which of them it was is unknown, so they are not in `routes`.
    pub reinstated_routes: BTreeMap<Prefix, Option<Route>>,
    /// The prefixes with a selected change in a gap, which may have replaced another operator's change
    /// of that gap. They get the route from before it.
    pub uncertain_prefixes: Vec<Prefix>,
    /// The gaps that end at or after `since`.
    pub gaps: Vec<Gap>,
}

impl RevertPlan {
    /// Whether the origin needs no update, and no warning about a prefix.
    pub fn is_empty(&self) -> bool {
        self.routes.is_empty()
            && self.unclaimed_routes.is_empty()
            && self.unattributed_routes.is_empty()
            && self.reinstated_routes.is_empty()
            && self.uncertain_prefixes.is_empty()
    }
}

impl Archive {
    /// Returns the segments from the last one that starts before `since`.
    pub(crate) fn get_segments_since(&self, since: Time) -> &[Segment] {
        let first_index = (self.segments.iter()).rposition(|segment| segment.start < since);
        &self.segments[first_index.unwrap_or(0)..]
    }

    /// Returns a superset of the origins with a change from `since` to `current`.
    pub fn list_changed_origins(&self, since: Time, current: &View) -> Result<BTreeSet<OriginId>> {
        let segments = self.get_segments_since(since);
        let (mut origin_ids, mut previous) = (BTreeSet::new(), None);
        if segments[0].start >= since {
            previous = Some(Table::default());
        }
        let mut add_table = |table: &Table| {
            let previous = previous.replace(table.clone());
            origin_ids.extend(
                previous
                    .iter()
                    .flat_map(|previous| table.list_changed_origins(previous)),
            );
        };
        for segment in segments {
            segment.replay_steps(&self.read_steps(segment)?, &self.cluster, |_, table| {
                add_table(table);
                Ok(())
            })?;
        }
        add_table(current.get_table());
        Ok(origin_ids)
    }

    /// Plans to undo `selection` in one origin of `current`, which is read as the archive's last view. So the
    /// plan is complete even if the archiver lags or has stopped. The changes after its last view
    /// are a gap, however recent that is: see [`Self::wait_for_view`].
    pub fn plan_revert(
        &self,
        selection: Selection,
        current: &View,
        origin_id: OriginId,
    ) -> Result<RevertPlan> {
        let current_table = current.get_table().to_origin_table(origin_id);
        if let Some(id) = selection.operator_id
            && (self.cluster.iter_epochs()).all(|cluster| cluster.get_operator(id).is_none())
        {
            return Err(Error::UnknownOperator(id));
        }
        let since = selection.since;
        let segments = self.get_segments_since(since);
        let certificate = current.get_certificate().as_wire();
        let mut planner = Planner::new(selection, &self.cluster);
        let mut coverage = self.start_coverage(segments, Some(certificate))?;
        let mut next_step = None;
        for segment in segments {
            let mut steps = self.read_steps(segment)?;
            let is_later = |step: &mut Step| step.certificate.header.height > current.get_height();
            for step in steps.extract_if(.., is_later) {
                next_step.get_or_insert((segment, step));
            }
            let result = segment.replay_steps(&steps, &self.cluster, |step, table| {
                let gap = coverage.add_step(segment, step)?;
                let table = table.to_origin_table(origin_id);
                planner.add_view(&step.certificate.header, &table, &coverage, gap)
            });
            // A forged view may be the reason for an error, or hide the later changes.
            coverage.collect_certificates(&mut planner.used_certificates);
            self.verify_certificates(&std::mem::take(&mut planner.used_certificates))?;
            result?;
        }
        if coverage.height < Some(current.get_height()) {
            // Only a later view without a gap shows that the archiver was recording until `current`.
            let is_recorded = match next_step {
                Some((segment, step)) => coverage.clone().add_step(segment, &step)?.is_none(),
                None => false,
            };
            let has_changes = (planner.previous.as_ref()).is_some_and(|(_, table, _)| {
                !current_table.list_changed_prefixes(table).is_empty()
            });
            let gap = coverage.add_view(certificate, has_changes && !is_recorded);
            planner.add_view(&certificate.header, &current_table, &coverage, gap)?;
        }
        let end = coverage.end.min(selection.until.unwrap_or(coverage.end));
        if since > end {
            return Err(Error::EmptyPeriod { since, end });
        }
        let is_difference =
            |(prefix, route): &RouteChange| get_route(&current_table, prefix) != *route;
        let unclaimed_routes = planner.withdraw_unclaimed_routes(&current_table);
        planner.reinstated_routes.retain(|prefix, route| {
            let current_route = get_route(&current_table, prefix);
            let is_listed = planner.routes.get(prefix).unwrap_or(&current_route) != route;
            let run = planner.runs.get(prefix).and_then(|runs| runs.last());
            let restores_undo = run.is_some_and(|run| {
                (planner.reinstating_undos).contains(&(*prefix, run.base.clone()))
            });
            if current_route == *route && restores_undo {
                // The route of a selected change must not replace the one before those changes.
                planner.routes.remove(prefix);
            }
            is_listed
        });
        (planner.imported_prefixes).retain(|prefix| planner.routes.contains_key(prefix));
        coverage.gaps.retain(|gap| gap.end >= since);
        Ok(RevertPlan {
            uncertain_prefixes: planner.list_uncertain_prefixes(&current_table),
            routes: planner.routes.into_iter().filter(is_difference).collect(),
            imported_prefixes: planner.imported_prefixes,
            unclaimed_routes,
            overwritten_count: planner.overwritten_prefixes.len(),
            unattributed_routes: planner.unattributed_routes,
            reinstated_routes: planner.reinstated_routes,
            gaps: coverage.gaps,
        })
    }
}

struct Planner<'a> {
    selection: Selection,
    cluster: &'a Cluster,
    previous: Option<(Header, OriginTable, Time)>,
    /// The last table before the period, or the archive's first.
    initial_table: Option<OriginTable>,
    /// The route to restore, for each prefix whose newest change is selected.
    routes: BTreeMap<Prefix, Option<Route>>,
    /// Each prefix's runs, oldest first. A rollback may return to any of them.
    runs: BTreeMap<Prefix, Vec<SelectedRun>>,
    /// By the hash of a prefix and a route, the index of the run that wrote that route last, if any did.
    run_indexes: HashMap<u64, usize>,
    reinstated_routes: BTreeMap<Prefix, Option<Route>>,
    /// Each entry that has put its prefix into `reinstated_routes`, with that value. A rollback may return to it.
    reinstatements: BTreeMap<(Prefix, Option<Entry>), Option<Route>>,
    /// Those of them that have changed the route. The others may be another operator's choice of it.
    reinstating_undos: BTreeSet<(Prefix, Option<Entry>)>,
    imported_prefixes: BTreeSet<Prefix>,
    /// The prefixes that may have had no entry at some time since their route in `routes`.
    collected_prefixes: BTreeSet<Prefix>,
    overwritten_prefixes: BTreeSet<Prefix>,
    /// Those of them in which only undos have followed the last run. An earlier run of this command
    /// may have failed after its writes, and before its report.
    undone_prefixes: BTreeSet<Prefix>,
    unattributed_routes: BTreeMap<Prefix, Route>,
    /// The unverified certificates around each end of the period, and each change of `routes`.
    used_certificates: Vec<WireCertificate>,
}

/// Consecutive selected changes of one prefix.
struct SelectedRun {
    /// The entry before them.
    base: Option<Entry>,
    /// The route of `base`, or the one before the selected changes if `base` has reinstated one of them.
    original_route: Option<Route>,
    /// The entry of the last one.
    last: Option<Entry>,
    /// A gap may hide an unselected change between `base` and `last`.
    may_hide_change: bool,
    has_withdrawal: bool,
}

impl<'a> Planner<'a> {
    fn new(selection: Selection, cluster: &'a Cluster) -> Self {
        Self {
            selection,
            cluster,
            runs: BTreeMap::new(),
            run_indexes: HashMap::new(),
            reinstated_routes: BTreeMap::new(),
            reinstatements: BTreeMap::new(),
            reinstating_undos: BTreeSet::new(),
            previous: None,
            initial_table: None,
            routes: BTreeMap::new(),
            imported_prefixes: BTreeSet::new(),
            collected_prefixes: BTreeSet::new(),
            overwritten_prefixes: BTreeSet::new(),
            undone_prefixes: BTreeSet::new(),
            unattributed_routes: BTreeMap::new(),
            used_certificates: Vec::new(),
        }
    }

    fn add_view(
        &mut self,
        header: &Header,
        table: &OriginTable,
        coverage: &Coverage,
        gap: Option<Gap>,
    ) -> Result<()> {
        let time = coverage.end;
        let previous = self.previous.replace((*header, table.clone(), time));
        let Some((previous_header, previous_table, previous_time)) = previous else {
            coverage.collect_certificates(&mut self.used_certificates);
            return self.check_first_view(header, table, time);
        };
        if time < self.selection.since {
            return Ok(());
        }
        self.initial_table
            .get_or_insert_with(|| previous_table.clone());
        let is_in_period = self.selection.until.is_none_or(|until| time <= until);
        let may_be_in_period =
            is_in_period || gap.is_some_and(|gap| Some(gap.start) < self.selection.until);
        let has_collection = has_collection_between(self.cluster, &previous_header, header);
        let rollbacks = find_rollbacks(
            self.cluster,
            (&previous_header, &previous_table),
            (header, table),
        );
        let changed_prefixes = table.list_changed_prefixes(&previous_table);
        let mut is_used = previous_time < self.selection.since
            || !is_in_period && Some(previous_time) <= self.selection.until
            || previous_header.cluster_hash != header.cluster_hash
            || !rollbacks.is_empty();
        for &prefix in &changed_prefixes {
            let (entry, previous_route) = (
                table.get_entry(&prefix),
                get_route(&previous_table, &prefix),
            );
            if rollbacks.contains(&prefix)
                && !(self.selection.matches_author(None) && may_be_in_period)
            {
                self.roll_back_prefix(prefix, entry);
                continue;
            }
            let is_collected_tombstone = entry.is_none() && previous_route.is_none();
            if is_collected_tombstone {
                continue;
            }
            let matches_author = self.selection.matches_author(entry.as_ref());
            if let Some(gap) = gap.filter(|_| matches_author) {
                self.selection.check_outside_gap(gap)?;
            }
            let route_hash = self
                .run_indexes
                .hasher()
                .hash_one((prefix, get_route(table, &prefix)));
            let previous_entry = previous_table.get_entry(&prefix);
            let is_undo = may_be_undo(previous_entry.as_ref(), entry.as_ref(), gap.is_some());
            let was_undone = self.undone_prefixes.remove(&prefix);
            if matches_author && is_in_period {
                if !self.routes.contains_key(&prefix) {
                    self.start_run(prefix, previous_entry, None, false);
                }
                let may_hide_change =
                    gap.is_some() && self.has_other_author(prefix, &previous_header, header);
                if let Some(run) = self.runs.get_mut(&prefix).and_then(|runs| runs.last_mut()) {
                    run.has_withdrawal |= get_route(table, &prefix).is_none();
                    run.last = entry;
                    run.may_hide_change |= may_hide_change;
                }
                self.run_indexes
                    .insert(route_hash, self.runs[&prefix].len() - 1);
                is_used = true;
            } else if let Some(&index) = self.run_indexes.get(&route_hash)
                && (is_undo || may_be_cancellation(previous_entry.as_ref(), entry.as_ref()))
            {
                let route = self.runs[&prefix][index].original_route.clone();
                self.routes.remove(&prefix);
                self.overwritten_prefixes.remove(&prefix);
                if get_route(table, &prefix) != previous_route {
                    self.reinstating_undos.insert((prefix, entry.clone()));
                }
                self.reinstatements.insert((prefix, entry), route.clone());
                self.reinstated_routes.insert(prefix, route);
                is_used = true;
            } else if entry.is_none() && may_be_in_period {
                let route = self.routes.remove(&prefix).unwrap_or(previous_route);
                self.unattributed_routes
                    .extend(route.map(|route| (prefix, route)));
                is_used = true;
            } else if entry.is_none() && self.find_withdrawn_route(prefix).is_some() {
                self.roll_back_prefix(prefix, None);
            } else {
                if get_route(table, &prefix) != previous_route {
                    is_used |= self.reinstated_routes.remove(&prefix).is_some();
                    is_used |= self.unattributed_routes.remove(&prefix).is_some();
                }
                is_used |= self.run_indexes.remove(&route_hash).is_some();
                let was_selected = self.routes.remove(&prefix).is_some();
                if was_selected {
                    self.overwritten_prefixes.insert(prefix);
                }
                if is_undo && (was_selected || was_undone) {
                    self.undone_prefixes.insert(prefix);
                }
                is_used |= was_selected || was_undone;
            }
        }
        if has_collection {
            // A view between these two may have lacked any of them.
            self.collected_prefixes.extend(changed_prefixes);
        }
        if is_used {
            coverage.collect_certificates(&mut self.used_certificates);
        }
        Ok(())
    }

    /// Whether an unselected operator could write `prefix` between the views of `start` and `end`.
    fn has_other_author(&self, prefix: Prefix, start: &Header, end: &Header) -> bool {
        (self.cluster.iter_epochs())
            .filter(|cluster| {
                (start.height.epoch..=end.height.epoch).contains(&cluster.get_epoch())
            })
            .flat_map(|cluster| &cluster.get_file().operators)
            .filter(|operator| {
                self.selection
                    .operator_id
                    .is_some_and(|id| id != operator.id)
            })
            .any(|operator| operator.scopes.iter().any(|scope| scope.contains(&prefix)))
    }

    /// Plans to restore the route of `base`.
    fn start_run(
        &mut self,
        prefix: Prefix,
        base: Option<Entry>,
        last: Option<Entry>,
        may_hide_change: bool,
    ) {
        let route = base.as_ref().and_then(|entry| entry.route.clone());
        if route.is_some() && base.as_ref().and_then(VersionTag::from_entry).is_some() {
            self.imported_prefixes.insert(prefix);
        } else {
            self.imported_prefixes.remove(&prefix);
        }
        self.collected_prefixes.remove(&prefix);
        self.overwritten_prefixes.remove(&prefix);
        let original_route = (self.reinstated_routes.get(&prefix).unwrap_or(&route)).clone();
        self.routes.insert(prefix, route);
        let runs = (self.runs.entry(prefix)).or_insert_with(|| Vec::with_capacity(1));
        runs.push(SelectedRun {
            base,
            original_route,
            last,
            may_hide_change,
            has_withdrawal: false,
        });
    }

    /// Forgets the changes of `prefix` that have followed `entry`.
    fn roll_back_prefix(&mut self, prefix: Prefix, entry: Option<Entry>) {
        self.routes.remove(&prefix);
        self.overwritten_prefixes.remove(&prefix);
        self.undone_prefixes.remove(&prefix);
        self.unattributed_routes.remove(&prefix);
        self.reinstated_routes.remove(&prefix);
        let mut runs = self.runs.get(&prefix).into_iter().flatten();
        let initial_entry =
            (self.initial_table.as_ref()).and_then(|table| table.get_entry(&prefix));
        if entry.is_none() {
            // The recovery may have returned to a selected withdrawal, and collected its tombstone.
            let route = self
                .find_withdrawn_route(prefix)
                .or_else(|| initial_entry?.route);
            self.unattributed_routes
                .extend(route.map(|route| (prefix, route)));
        } else if let Some(run) = runs.rfind(|run| run.base < entry && entry <= run.last)
            && self.selection.matches_author(entry.as_ref())
        {
            let (base, may_hide_change) = (run.base.clone(), run.may_hide_change);
            self.restore_reinstatement(prefix, base.clone());
            self.start_run(prefix, base, entry, may_hide_change);
        } else if entry > initial_entry
            && (entry.as_ref()).is_some_and(|entry| self.selection.matches_undecided(entry))
        {
            // The archive has never held this change.
            self.reinstated_routes
                .insert(prefix, initial_entry.and_then(|entry| entry.route));
        } else {
            self.restore_reinstatement(prefix, entry);
        }
    }

    fn restore_reinstatement(&mut self, prefix: Prefix, entry: Option<Entry>) {
        if let Some(route) = self.reinstatements.get(&(prefix, entry)) {
            self.reinstated_routes.insert(prefix, route.clone());
        }
    }

    /// Returns the last route of `prefix` that selected changes have led to a withdrawal.
    fn find_withdrawn_route(&self, prefix: Prefix) -> Option<Route> {
        let runs = self.runs.get(&prefix)?.iter().rev();
        runs.filter(|run| run.has_withdrawal)
            .find_map(|run| run.base.as_ref()?.route.clone())
    }

    /// Returns the route from before the last run of `prefix`.
    fn get_base_route(&self, prefix: &Prefix) -> Option<Route> {
        self.runs[prefix].last()?.base.as_ref()?.route.clone()
    }

    fn list_uncertain_prefixes(&self, current: &OriginTable) -> Vec<Prefix> {
        let is_restored = |prefix: &Prefix| {
            self.undone_prefixes.contains(prefix)
                && get_route(current, prefix) == self.get_base_route(prefix)
        };
        (self.runs.iter())
            .filter(|(_, runs)| runs.last().is_some_and(|run| run.may_hide_change))
            .map(|(prefix, _)| *prefix)
            .filter(|prefix| self.routes.contains_key(prefix) || is_restored(prefix))
            .collect()
    }

    /// Plans a withdrawal for each of [`RevertPlan::unclaimed_routes`], and returns them.
    fn withdraw_unclaimed_routes(&mut self, current: &OriginTable) -> BTreeMap<Prefix, Route> {
        let mut unclaimed_routes = BTreeMap::new();
        for (prefix, route) in &mut self.routes {
            if self.collected_prefixes.contains(prefix)
                && get_route(current, prefix) != *route
                && self.imported_prefixes.remove(prefix)
            {
                unclaimed_routes.extend(route.take().map(|route| (*prefix, route)));
            }
        }
        for prefix in self.undone_prefixes.intersection(&self.collected_prefixes) {
            if self.imported_prefixes.contains(prefix) && get_route(current, prefix).is_none() {
                unclaimed_routes.extend(self.get_base_route(prefix).map(|route| (*prefix, route)));
            }
        }
        unclaimed_routes
    }

    /// A period may begin before the first view only if that view has an entry for each earlier
    /// change, and none that can be selected.
    fn check_first_view(&self, header: &Header, table: &OriginTable, start: Time) -> Result<()> {
        let since = self.selection.since;
        if since >= start {
            return Ok(());
        }
        let entry_count = (table.list_changed_prefixes(&OriginTable::default()).iter())
            .filter(|prefix| {
                self.selection
                    .matches_author(table.get_entry(prefix).as_ref())
            })
            .count();
        match (entry_count, get_collection_epoch(self.cluster, header)) {
            (0, None) => Ok(()),
            (0, Some(epoch)) => Err(Error::BeforeCollection {
                since,
                start,
                epoch,
            }),
            _ => Err(Error::BeforeStart {
                since,
                start,
                entry_count,
            }),
        }
    }
}

fn get_route(table: &OriginTable, prefix: &Prefix) -> Option<Route> {
    table.get_entry(prefix)?.route
}

/// Whether `entry` may have the version of a `revert` or `drain`: just above that of `previous`, or of
/// an entry that a gap hides, or restarted in a later epoch.
pub fn may_be_undo(previous: Option<&Entry>, entry: Option<&Entry>, follows_gap: bool) -> bool {
    let entry = entry.filter(|entry| VersionTag::from_entry(entry) != Some(VersionTag::Imported));
    entry.is_some_and(|entry| {
        let has_base = |version| {
            (entry.version.checked_sub(version))
                .is_some_and(|increment| increment <= MAX_UNDO_INCREMENT)
        };
        follows_gap || has_base(0) || previous.is_some_and(|previous| has_base(previous.version))
    })
}

/// Whether `entry` keeps the route of `previous`, as a command does to cancel an undecided update.
/// Its version then derives from that update, which is in no view.
fn may_be_cancellation(previous: Option<&Entry>, entry: Option<&Entry>) -> bool {
    previous.zip(entry).is_some_and(|(previous, entry)| {
        previous.route == entry.route && VersionTag::from_entry(entry) != Some(VersionTag::Imported)
    })
}
