//! Writes that derive from a fresh read and yield to concurrent changes: `drain` and `revert`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use curlew_client::{
    Client, Error, PlannedChange, QueueLock, SUBMIT_TIMEOUT, VersionPolicy, VersionTag, ViewWatch,
    Writer,
};
use curlew_table::{DEFAULT_ORIGIN_ID, Entry, OriginId, OriginTable, Prefix, Route};
use curlew_types::{Cluster, View};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::bulk::submit_changes;
use super::late_writes::{REQUEST_DRAIN_DELAY, refresh_view_at};
use super::plan::{Plan, Refusal, Row};
use super::{describe_origin, format_prefixes, has_next_hop};
use crate::commands::writes::open_named_writer;
use crate::exit::Failure;
use crate::{GlobalOptions, output};

/// Time in which a running gateway whose route was overridden sees a withdrawal and writes that route.
const RESTORATION_DELAY: Duration = Duration::from_secs(2);

struct EarlierEntries {
    /// The updates of earlier commands that may still enter the table, in the order of their ranks.
    undecided_entries: BTreeMap<Prefix, Vec<Entry>>,
    /// The highest of `undecided_entries` that the command replaces.
    selected_entries: BTreeMap<Prefix, Entry>,
}

impl EarlierEntries {
    /// Returns the entry that `change` must outrank. That includes the undecided update of an
    /// earlier run, which derives from the same entry and would tie with it.
    fn select_base_entry(&self, change: &PlannedChange) -> Option<Entry> {
        let mut base = (self.selected_entries.get(&change.prefix)).or(change.current.as_ref());
        for entry in self
            .undecided_entries
            .get(&change.prefix)
            .into_iter()
            .flatten()
        {
            if Some(entry) > base && entry.version <= change.compute_derived_version(base) {
                base = Some(entry);
            }
        }
        base.cloned()
    }
}

pub struct Rewrite {
    client: Client,
    writer: Writer,
    watch: ViewWatch,
    started_at: Instant,
    read_at: Instant,
    read_time_us: u64,
    earlier_entries: EarlierEntries,
    /// Whether an earlier command of the `state_directory` was still writing at the read.
    has_earlier_writes: bool,
    queue_lock: Option<QueueLock>,
    /// No gateway should write a route with this next hop in place of a withdrawn one.
    pub drained_next_hop: Option<IpAddr>,
    json: bool,
}

impl Rewrite {
    pub async fn read_table(
        origin: Option<&str>,
        options: &GlobalOptions,
        is_dry_run: bool,
    ) -> anyhow::Result<Self> {
        let (writer, started_at) = (open_named_writer(origin, options).await?, Instant::now());
        let client = writer.get_client().clone();
        let (earlier_writes, queue_lock) = (
            writer.find_earlier_writes(),
            (!is_dry_run).then(|| writer.lock_queue()),
        );
        // The change is urgent, so it does not wait for the end of a long import.
        let wait = writer.wait_for_writes(earlier_writes, Instant::now());
        let result = tokio::time::timeout(SUBMIT_TIMEOUT, wait).await;
        let has_earlier_writes = result.ok().transpose()?.is_none();
        client.read_fresh_certificate().await?;
        let watch = (client.watch_views().await).map_err(Error::report_lag_as_unavailable)?;
        let read_at = Instant::now();
        let read_time_us = writer.read_time_us(read_at).await?;
        let mut undecided_entries = BTreeMap::<_, Vec<_>>::new();
        for (prefix, entry) in writer.find_undecided_entries(watch.get_view().get_table()) {
            undecided_entries.entry(prefix).or_default().push(entry);
        }
        Ok(Self {
            earlier_entries: EarlierEntries {
                undecided_entries,
                selected_entries: BTreeMap::new(),
            },
            has_earlier_writes,
            queue_lock,
            drained_next_hop: None,
            client,
            writer,
            watch,
            started_at,
            read_at,
            read_time_us,
            json: options.json,
        })
    }

    /// Adds to `routes` what replaces the undecided updates for which `is_selected` holds: the
    /// result of `derive_route`, or without one the route that such an update would replace.
    /// An update above the last selected one is a concurrent write, and wins if it is decided.
    /// One that a full table has refused is only cancelled.
    pub fn plan_undecided_routes(
        &mut self,
        routes: &mut BTreeMap<Prefix, Option<Route>>,
        is_selected: impl Fn(&Entry) -> bool,
        derive_route: impl Fn(&Route) -> Option<Route>,
    ) {
        let table = self.get_table();
        for (prefix, entries) in &self.earlier_entries.undecided_entries {
            let Some(last_index) = entries.iter().rposition(&is_selected) else {
                continue;
            };
            let route = (routes.entry(*prefix)).or_insert_with(|| table.get_entry(prefix)?.route);
            for entry in &entries[..=last_index] {
                if self.writer.is_refused_entry(*prefix, entry) {
                    continue;
                }
                if is_selected(entry) {
                    // A higher update was meant to cancel this one, so its route stays out.
                    let base = entry
                        .route
                        .as_ref()
                        .filter(|_| entries.last() == Some(entry));
                    let derived = base.and_then(&derive_route);
                    *route = derived.or(route.take());
                } else if VersionTag::from_entry(entry).is_none() {
                    route.clone_from(&entry.route);
                }
            }
            (self.earlier_entries.selected_entries).insert(*prefix, entries[last_index].clone());
        }
    }

    /// The time of the fresh read. During a stall, the view's own timestamp is much earlier.
    pub fn get_read_time_us(&self) -> u64 {
        self.read_time_us
    }

    pub fn get_view(&self) -> &View {
        self.watch.get_view()
    }

    /// The entries of this command's origin in [`Self::get_view`].
    pub fn get_table(&self) -> OriginTable {
        (self.get_view().get_table()).to_origin_table(self.writer.get_origin_id())
    }

    /// Returns the origins in which an undecided update of this `state_directory` passes `is_selected`.
    pub fn list_undecided_origins(
        &self,
        is_selected: impl Fn(&Entry) -> bool,
    ) -> anyhow::Result<BTreeSet<OriginId>> {
        let origins = self.get_cluster().get_file().origins.iter();
        let mut origin_ids = BTreeSet::new();
        for origin_id in origins.map(|origin| origin.id).chain([DEFAULT_ORIGIN_ID]) {
            let writer = Writer::open_for_origin(
                self.client.clone(),
                self.writer.get_key().clone(),
                origin_id,
            )?;
            let entries = writer.find_undecided_entries(self.get_view().get_table());
            if entries.iter().any(|(_, entry)| is_selected(entry)) {
                origin_ids.insert(origin_id);
            }
        }
        Ok(origin_ids)
    }

    pub fn build_scope_filter(&self) -> Result<impl Fn(&Prefix) -> bool + use<>, Error> {
        self.writer.build_scope_filter()
    }

    pub fn get_cluster(&self) -> &Cluster {
        self.client.get_cluster()
    }

    /// Submits those `routes` that the nodes admit, reads the table again, and prints the result
    /// with `fields`. `list_remaining` returns the prefixes of that table that need another run
    /// unless they have their planned route. The routes of `restored_imports` return to their gateways.
    pub async fn write_routes(
        mut self,
        routes: BTreeMap<Prefix, Option<Route>>,
        restored_imports: &BTreeSet<Prefix>,
        is_dry_run: bool,
        mut fields: Value,
        list_remaining: impl FnOnce(&OriginTable) -> Vec<Prefix>,
    ) -> anyhow::Result<()> {
        let is_in_scope = self.writer.build_scope_filter()?;
        let origin_id = self.writer.get_origin_id();
        output::merge_fields(&mut fields, describe_origin(self.get_cluster(), origin_id));
        // Only the gateways of the origin `default` keep a log of their routes.
        self.drained_next_hop
            .take_if(|_| origin_id != DEFAULT_ORIGIN_ID);
        let mut plan = Plan::from_view(
            self.get_view(),
            origin_id,
            Vec::from_iter(routes),
            self.read_at,
        );
        let out_of_scope_prefixes = plan.remove_changes(|change| !is_in_scope(&change.prefix));
        let out_of_scope_count = out_of_scope_prefixes.len();
        if out_of_scope_count > 0 {
            output::print_notice(format!(
                "warning: {out_of_scope_count} routes outside this operator's scopes stay unchanged: {}",
                format_prefixes(&out_of_scope_prefixes)
            ));
        }
        let max_rank = (self.get_cluster().get_epoch(), u64::MAX);
        let table = self.get_table();
        let mut blocked_prefixes = plan.remove_changes(|row| {
            (table.get_entry(&row.prefix))
                .is_some_and(|entry| (entry.epoch, entry.version) == max_rank)
        });
        let max_version_count = blocked_prefixes.len();
        if max_version_count > 0 {
            output::print_notice(format!(
                "warning: {max_version_count} entries have the maximum version, and stay unchanged: \
                 only an update of a later epoch outranks them, so run `curlew admin change-epoch` first"
            ));
        }
        let admission = match plan.remove_refused_changes(&self.writer)? {
            None => Ok(()),
            Some(Refusal { prefixes, reason }) => {
                blocked_prefixes.extend(&prefixes);
                Err(reason.context(format!("cannot change {}", format_prefixes(&prefixes))))
            }
        };
        if plan.rows.is_empty() && admission.is_err() {
            return admission;
        }
        let build_change = |row: &Row| PlannedChange {
            version_tag: (restored_imports.contains(&row.prefix)).then_some(VersionTag::Restored),
            ..plan.build_change(row)
        };
        let imported_prefixes = Vec::from_iter(
            (plan.rows.iter())
                .filter(|row| is_undone_by_gateway(&build_change(row), origin_id))
                .map(|row| row.prefix),
        );
        let imported_count = imported_prefixes.len();
        if imported_count > 0 {
            output::print_notice(format!(
                "warning: a BGP gateway keeps {} equal to its router's routes",
                format_prefixes(&imported_prefixes)
            ));
        }
        fields["imported_count"] = json!(imported_count);
        fields["out_of_scope_count"] = json!(out_of_scope_count);
        fields["max_version_count"] = json!(max_version_count);
        let (summary, counts) = plan.summarize_changes();
        output::merge_fields(&mut fields, counts);
        if is_dry_run {
            let routes = (plan.rows.iter()).map(|change| (change.prefix, change.route.clone()));
            let count = count_returning_routes(
                &self.client,
                self.drained_next_hop,
                routes,
                &imported_prefixes,
            );
            fields["imported_count"] = json!(imported_count + count);
            plan.print_differences((summary, fields), self.json)?;
            return admission;
        }

        let build_derived_change = |row: &Row| {
            let change = build_change(row);
            PlannedChange {
                current: self.earlier_entries.select_base_entry(&change),
                ..change
            }
        };
        let epoch = self.get_view().get_height().epoch;
        let progress = submit_changes(
            self.writer,
            &plan.rows,
            build_derived_change,
            VersionPolicy::Lowest { epoch },
        )
        .await?;
        drop(self.queue_lock);
        let withdrawals = plan.rows.iter().filter(|change| change.route.is_none());
        let mut check_at = self.started_at + REQUEST_DRAIN_DELAY;
        if withdrawals.clone().next().is_some() {
            check_at = check_at.max(Instant::now() + RESTORATION_DELAY);
        }
        refresh_view_at(&self.client, &mut self.watch, check_at).await?;
        let view = self.watch.get_view();
        let table = &view.get_table().to_origin_table(origin_id);
        let mut remaining: BTreeSet<_> = list_remaining(table)
            .into_iter()
            .filter(is_in_scope)
            .collect();
        remaining.extend(blocked_prefixes);
        for change in &plan.rows {
            if table
                .get_entry(&change.prefix)
                .and_then(|entry| entry.route)
                == change.route
            {
                remaining.remove(&change.prefix);
            }
        }
        let get_route = |prefix| {
            (
                prefix,
                table.get_entry(&prefix).and_then(|entry| entry.route),
            )
        };
        let routes = plan.rows.iter().map(|change| get_route(change.prefix));
        let imported_count = imported_count
            + count_returning_routes(
                &self.client,
                self.drained_next_hop,
                routes,
                &imported_prefixes,
            );
        fields["imported_count"] = json!(imported_count);
        let (tied_prefixes, remaining_count) = (progress.find_ties(table), remaining.len());
        let (certified_count, superseded_count) =
            (progress.certified_count, progress.superseded_count);
        let is_complete = tied_prefixes.is_empty()
            && remaining_count == 0
            && imported_count == 0
            && !self.has_earlier_writes;
        let mut result = json!({
            "outcome": if is_complete { "applied" } else { "superseded" },
            "certified_count": certified_count,
            "superseded_count": superseded_count,
            "tied_prefixes": tied_prefixes,
            "remaining_count": remaining_count,
        });
        output::merge_fields(&mut result, fields);
        let ties = (tied_prefixes.iter())
            .map(|prefix| format!("tie: another update with the same version holds {prefix}\n"));
        let text = format!(
            "{}certified {certified_count} updates: {summary}; {superseded_count} superseded by concurrent changes",
            ties.collect::<String>()
        );
        output::print_certified(text, result, view.get_certificate(), self.json)?;
        admission?;
        if imported_count > 0 {
            return Err(Failure::Superseded.with_message(format!(
                "superseded: a BGP gateway undoes {imported_count} of these changes as soon as it runs; \
                 make them on its router"
            )));
        }
        if self.has_earlier_writes {
            return Err(Failure::Superseded.with_message(
                "superseded: an earlier command of this state_directory was still writing; \
                 stop it or let it finish, and run this command again",
            ));
        }
        if !is_complete {
            let restored_prefixes =
                Vec::from_iter(withdrawals.map(|change| change.prefix).filter(|prefix| {
                    remaining.contains(prefix) && !tied_prefixes.contains(prefix)
                }));
            if !restored_prefixes.is_empty() {
                output::print_notice(format!(
                    "warning: another writer has restored {}; if that is a BGP gateway, filter the routes on its router first",
                    format_prefixes(&restored_prefixes)
                ));
            }
            return Err(Failure::Superseded.with_message(format!(
                "superseded: {} prefixes had a tie, and {remaining_count} still need the change; run the command again",
                tied_prefixes.len()
            )));
        }
        Ok(())
    }
}

/// Counts the `routes` that a gateway of this `state_directory` will replace by one with `next_hop`,
/// apart from those of `counted_prefixes`.
fn count_returning_routes(
    client: &Client,
    next_hop: Option<IpAddr>,
    routes: impl Iterator<Item = (Prefix, Option<Route>)>,
    counted_prefixes: &[Prefix],
) -> usize {
    let Some(next_hop) = next_hop else {
        return 0;
    };
    let mut routes = BTreeMap::from_iter(routes);
    for prefix in counted_prefixes {
        routes.remove(prefix);
    }
    let (prefixes, errors) =
        curlew_bgp::find_replaced_prefixes(client, &routes, |route| has_next_hop(route, next_hop));
    for error in errors {
        output::print_notice(format!(
            "warning: a stopped BGP gateway may restore {next_hop}: {error}"
        ));
    }
    if !prefixes.is_empty() {
        output::print_notice(format!(
            "warning: the router of a BGP gateway announces {} via {next_hop}",
            format_prefixes(&Vec::from_iter(prefixes.iter().copied()))
        ));
    }
    prefixes.len()
}

/// A gateway yields to another writer's route, but not to a withdrawal or to an earlier route of its own.
/// In an origin of its own, it yields to nothing.
fn is_undone_by_gateway(change: &PlannedChange, origin_id: OriginId) -> bool {
    change
        .current
        .as_ref()
        .and_then(VersionTag::from_entry)
        .is_some()
        && change.is_difference()
        && (change.route.is_none()
            || change.version_tag.is_some()
            || origin_id != DEFAULT_ORIGIN_ID)
}

/// Runs `run` for each of `origin_ids`, or for the origin of `first` if there are none. A failure in one
/// origin does not stop the others, and the first is returned.
pub async fn rewrite_origins(
    first: Rewrite,
    mut origin_ids: BTreeSet<OriginId>,
    is_dry_run: bool,
    options: &GlobalOptions,
    run: impl AsyncFn(Rewrite) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (cluster, first_id) = (
        first.get_cluster().clone(),
        first.get_table().get_origin_id(),
    );
    let is_named = origin_ids.iter().any(|id| *id != first_id) && !options.json;
    let print_name = |origin_id| match is_named {
        true => output::print_line(format!("origin {}:", cluster.format_origin(origin_id))),
        false => Ok(()),
    };
    let mut result = Ok(());
    if origin_ids.is_empty() || origin_ids.remove(&first_id) {
        print_name(first_id)?;
        result = run(first).await;
    } else {
        drop(first);
    }
    for origin_id in origin_ids {
        print_name(origin_id)?;
        let name = cluster.format_origin(origin_id);
        let next =
            async { run(Rewrite::read_table(Some(&name), options, is_dry_run).await?).await };
        match (next.await, &result) {
            (Err(error), Err(_)) => {
                output::print_notice(format!("error: origin {name}: {error:#}"))
            }
            (Err(error), Ok(())) => result = Err(error.context(format!("origin {name}"))),
            (Ok(()), _) => {}
        }
    }
    result
}
