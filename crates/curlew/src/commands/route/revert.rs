//! `curlew route revert`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use clap::Args;
use curlew_archive::{Archive, Selection, Time, TimeExpression};
use curlew_client::ClientConfig;
use curlew_table::{
    DEFAULT_ORIGIN_ID, DrainState, DrainTarget, OriginId, OriginTable, Prefix, Route,
};
use curlew_types::OperatorId;
use serde_json::json;

use super::late_writes::list_late_prefixes;
use super::revert_period::RevertPeriod;
use super::rewrite::{Rewrite, rewrite_origins};
use super::{describe_route, format_prefixes};
use crate::commands::archive::describe_gaps;
use crate::commands::control_updates::restore_drain;
use crate::exit::Failure;
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct RevertArguments {
    /// Undo the changes from this time on: 2027-01-08T14:30:00Z, Unix seconds, or an age such as 15m
    #[arg(long, value_name = "TIME")]
    since: TimeExpression,
    /// Keep the changes after this time
    #[arg(long, value_name = "TIME")]
    until: Option<TimeExpression>,
    /// Undo only this operator's changes
    #[arg(long, value_name = "ID")]
    operator: Option<OperatorId>,
    /// Undo only the changes of this origin [default: those of every origin]
    #[arg(long, value_name = "NAME")]
    origin: Option<String>,
    /// The data directory of `curlew archive`, or a copy of it
    #[arg(long, value_name = "DIRECTORY")]
    archive: PathBuf,
    /// Run every check and print the differences, but submit nothing
    #[arg(long)]
    pub dry_run: bool,
}

pub async fn revert_changes(
    arguments: RevertArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let first =
        Rewrite::read_table(arguments.origin.as_deref(), options, arguments.dry_run).await?;
    let now = Time(first.get_read_time_us());
    let config = ClientConfig::load(options.get_config_path()?)?;
    let times = (arguments.since, arguments.until);
    let period =
        RevertPeriod::resolve_times(times, arguments.operator, now, &config.state_directory)?;
    let origin_ids = list_origins(&arguments, period.selection, &first).await?;
    let drains = plan_drains(&arguments, period.selection, &first).await?;
    let revert = async |rewrite| revert_origin(&arguments, &period, rewrite).await;
    let mut result = rewrite_origins(first, origin_ids, arguments.dry_run, options, revert).await;
    // After the routes, so that no traffic returns to an origin that still has wrong ones.
    for (target, state) in drains {
        match (
            restore_drain(target, state, arguments.dry_run, options).await,
            &result,
        ) {
            (Err(error), Err(_)) => output::print_notice(format!("error: {error:#}")),
            (Err(error), Ok(())) => result = Err(error),
            (Ok(()), _) => {}
        }
    }
    result
}

async fn plan_drains(
    arguments: &RevertArguments,
    selection: Selection,
    rewrite: &Rewrite,
) -> anyhow::Result<BTreeMap<DrainTarget, DrainState>> {
    let (cluster, view) = (rewrite.get_cluster(), rewrite.get_view());
    if !view.get_table().has_origin_records() {
        return Ok(BTreeMap::new());
    }
    let named_id = (arguments.origin.as_ref()).map(|_| rewrite.get_table().get_origin_id());
    let is_included = |target| match target {
        DrainTarget::Origin(id) => {
            cluster.get_origin(id).is_some() && named_id.is_none_or(|named| named == id)
        }
        DrainTarget::NextHop(_) => named_id.is_none(),
    };
    let archive = open_archive(arguments, rewrite).await?;
    Ok(archive.plan_drain_revert(selection, view, is_included)?)
}

async fn open_archive(arguments: &RevertArguments, rewrite: &Rewrite) -> anyhow::Result<Archive> {
    let header = rewrite.get_view().get_certificate().get_header();
    Ok(Archive::wait_for_view(&arguments.archive, rewrite.get_cluster(), header).await?)
}

/// Returns the origins that have a selected change to undo or to report.
async fn list_origins(
    arguments: &RevertArguments,
    selection: Selection,
    rewrite: &Rewrite,
) -> anyhow::Result<BTreeSet<OriginId>> {
    let (cluster, view) = (rewrite.get_cluster(), rewrite.get_view());
    if arguments.origin.is_some() || cluster.get_file().origins.is_empty() {
        return Ok(BTreeSet::new());
    }
    let archive = open_archive(arguments, rewrite).await?;
    let mut origin_ids =
        rewrite.list_undecided_origins(|entry| selection.matches_undecided(entry))?;
    for origin_id in archive.list_changed_origins(selection.since, view)? {
        if (origin_id == DEFAULT_ORIGIN_ID || cluster.get_origin(origin_id).is_some())
            && !archive.plan_revert(selection, view, origin_id)?.is_empty()
        {
            origin_ids.insert(origin_id);
        }
    }
    Ok(origin_ids)
}

async fn revert_origin(
    arguments: &RevertArguments,
    period: &RevertPeriod,
    mut rewrite: Rewrite,
) -> anyhow::Result<()> {
    let (selection, now) = (period.selection, Time(rewrite.get_read_time_us()));
    let (archive, before) = (
        open_archive(arguments, &rewrite).await?,
        rewrite.get_table(),
    );
    let plan = archive.plan_revert(selection, rewrite.get_view(), before.get_origin_id())?;
    for gap in &plan.gaps {
        output::print_notice(format!(
            "warning: the archive has a {gap}: a route that was both written and replaced in it is not restored"
        ));
    }
    let overwritten_count = plan.overwritten_count;
    if overwritten_count > 0 {
        output::print_notice(format!(
            "{overwritten_count} prefixes keep a later change that is not selected"
        ));
    }
    if !plan.unattributed_routes.is_empty() {
        output::print_notice(format!(
            "warning: a tombstone collection has removed the author of the withdrawals of {}, which \
             stay; to restore these routes, import `unattributed_routes` of the --json output",
            format_prefixes(&Vec::from_iter(plan.unattributed_routes.keys().copied()))
        ));
    }
    if !plan.unclaimed_routes.is_empty() {
        output::print_notice(format!(
            "warning: the earlier routes of {} came from a BGP gateway before a tombstone collection, \
             so these prefixes get a route only if a router announces one; `unclaimed_routes` of the \
             --json output lists the earlier routes",
            format_prefixes(&Vec::from_iter(plan.unclaimed_routes.keys().copied()))
        ));
    }
    if !plan.reinstated_routes.is_empty() {
        output::print_notice(format!(
            "warning: a later revert, drain or recovery has given {} the route of a selected change; \
             `reinstated_routes` of the --json output lists the routes before those changes",
            format_prefixes(&Vec::from_iter(plan.reinstated_routes.keys().copied()))
        ));
    }
    if !plan.uncertain_prefixes.is_empty() {
        output::print_notice(format!(
            "warning: {} get their last archived route, but another operator may have written a later one \
             in a gap; check these `uncertain_prefixes` of the --json output, or use an archive without the gap",
            format_prefixes(&plan.uncertain_prefixes)
        ));
    }
    let reinstated_routes = (plan.reinstated_routes.iter())
        .map(|(prefix, route)| describe_route(Some(*prefix), route.as_ref()));
    let mut fields = json!({
        "reinstated_routes": Vec::from_iter(reinstated_routes),
        "overwritten_count": overwritten_count,
        "uncertain_prefixes": Vec::from_iter(plan.uncertain_prefixes.iter().map(Prefix::to_string)),
        "gaps": describe_gaps(&plan.gaps),
        "unattributed_routes": describe_routes(&plan.unattributed_routes),
        "unclaimed_routes": describe_routes(&plan.unclaimed_routes),
    });
    let mut routes = BTreeMap::from_iter(plan.routes);
    let is_selected = |entry: &_| selection.matches_undecided(entry);
    rewrite.plan_undecided_routes(&mut routes, is_selected, |_| None);
    let is_in_scope = rewrite.build_scope_filter()?;
    let out_of_scope_count = routes.keys().filter(|prefix| !is_in_scope(prefix)).count();
    let unrestored_count = out_of_scope_count
        + plan.unattributed_routes.len()
        + plan.unclaimed_routes.len()
        + plan.reinstated_routes.len()
        + plan
            .uncertain_prefixes
            .iter()
            .filter(|prefix| is_in_scope(prefix) && !plan.unclaimed_routes.contains_key(prefix))
            .count();
    let completeness = match unrestored_count {
        1.. if !arguments.dry_run => {
            fields["outcome"] = json!("superseded");
            Err(Failure::Superseded.with_message(format!(
                "{unrestored_count} prefixes may lack their earlier route; the warnings name them"
            )))
        }
        _ => Ok(()),
    };
    // An operator whose key is still valid may write again while its changes are undone.
    let active_operator = selection.operator_id.filter(|_| selection.until.is_none());
    let list_remaining = |table: &OriginTable| {
        if selection.operator_id.is_none() && selection.until.is_none() {
            return list_late_prefixes(table, &before, now.0);
        }
        let mut prefixes = table.list_changed_prefixes(&before);
        prefixes.retain(|prefix| {
            (table.get_entry(prefix))
                .is_some_and(|entry| Some(entry.operator_id) == active_operator)
        });
        prefixes
    };
    let writes = rewrite.write_routes(
        routes,
        &plan.imported_prefixes,
        arguments.dry_run,
        fields,
        list_remaining,
    );
    if arguments.dry_run {
        writes.await?;
    } else {
        period.record_during(writes).await?;
    }
    completeness
}

fn describe_routes(routes: &BTreeMap<Prefix, Route>) -> serde_json::Value {
    (routes.iter())
        .map(|(prefix, route)| describe_route(Some(*prefix), Some(route)))
        .collect()
}
