//! `curlew route import` and `curlew route diff`.

use std::time::Instant;

use clap::Args;
use curlew_client::{PlannedChange, VersionPolicy, Writer};
use curlew_import::RouteFile;
use curlew_table::Prefix;
use serde_json::json;

use super::bulk::{open_writer, submit_changes};
use super::plan::{FileArguments, Plan};
use super::{ReadArguments, report_lag_as_unavailable};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

/// From this many routes on, `--replace` withdraws at most a tenth of them by default.
const LARGE_TABLE_ROUTE_COUNT: usize = 1_000;

#[derive(Args)]
pub struct DiffArguments {
    #[command(flatten)]
    source: FileArguments,
    #[command(flatten)]
    read: ReadArguments,
}

#[derive(Args)]
pub struct ImportArguments {
    #[command(flatten)]
    source: FileArguments,
    /// Make the table equal to the file: also withdraw the routes in the operator's scopes that it lacks
    #[arg(long)]
    replace: bool,
    /// Let --replace withdraw every route if the file announces none
    #[arg(long, requires = "replace")]
    allow_empty: bool,
    /// Refuse to withdraw more routes [default: a tenth of a table of 1,000 routes or more]
    #[arg(long, requires = "replace", value_name = "N")]
    max_withdrawals: Option<usize>,
    /// Run every check and print the differences, but submit nothing
    #[arg(long)]
    dry_run: bool,
}

pub async fn diff_routes(arguments: DiffArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let (client, _) = options.open_client()?;
    let file = arguments.source.read_file()?;
    let view = arguments.read.run_read(&client, client.read_view()).await?;
    let prefixes = view.get_table().iter_routes().map(|(prefix, _)| prefix);
    Ok(
        Plan::build_replacement(&view, file, prefixes)
            .print_differences(json!({}), options.json)?,
    )
}

pub async fn import_routes(
    arguments: ImportArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let (client, config) = options.open_client()?;
    let key = config.load_operator_key()?;
    let file = arguments.source.read_file()?;
    let announcement_count = file
        .routes
        .iter()
        .filter(|(_, route)| route.is_some())
        .count();
    let (format, row_count, skipped_count) = (file.format, file.row_count, file.skipped_count);
    let withdrawal_count = file.routes.len() - announcement_count;
    if arguments.replace && announcement_count == 0 && !arguments.allow_empty {
        return Err(Failure::InvalidInput.with_message(format!(
            "{} announces no route, so --replace would withdraw every route; pass --allow-empty to do that",
            arguments.source.file.display()
        )));
    }

    let progress_bar = output::start_progress_bar("{spinner} reading the certified table");
    let writer = open_writer(&client, key, &config).await?;
    let (mut plan, undecided_prefixes) = if arguments.replace {
        let max_withdrawals =
            (arguments.max_withdrawals).or((announcement_count == 0).then_some(usize::MAX));
        plan_replacement(&writer, file, max_withdrawals).await?
    } else {
        let plan = Plan::fetch_entries(&client, file, arguments.dry_run).await;
        (plan.map_err(report_lag_as_unavailable)?, Vec::new())
    };
    drop(progress_bar);
    let is_submitted = |change: &PlannedChange| {
        !arguments.replace
            || change.is_difference()
            || undecided_prefixes.binary_search(&change.prefix).is_ok()
    };
    plan.check_admission(&writer, is_submitted)?;
    if arguments.dry_run {
        return Ok(plan.print_differences(json!({}), options.json)?);
    }

    let (summary, mut fields) = plan.summarize_changes();
    plan.changes.retain(is_submitted);
    let progress = submit_changes(writer, &mut plan.changes, VersionPolicy::Timestamp).await?;
    let (certified_count, superseded_count) = (progress.certified_count, progress.superseded_count);
    let duration = started_at.elapsed();
    output::merge_fields(
        &mut fields,
        json!({
            "outcome": if superseded_count == 0 { "applied" } else { "superseded" },
            "format": format.to_string(),
            "row_count": row_count,
            "skipped_count": skipped_count,
            "announcement_count": announcement_count,
            "withdrawal_count": withdrawal_count,
            "certified_count": certified_count,
            "superseded_count": superseded_count,
            "duration_ms": duration.as_millis() as u64,
        }),
    );
    let text = format!(
        "read {row_count} rows of {format}: {announcement_count} routes and {withdrawal_count} withdrawals; \
         skipped {skipped_count} records that are not unicast routes\n\
         certified {certified_count} updates in {duration:.1?}: {summary}",
    );
    output::print_certified(
        text,
        fields,
        &progress.certificate.unwrap_or(plan.certificate),
        options.json,
    )?;
    if superseded_count > 0 {
        return Err(Failure::Superseded.with_message(format!(
            "superseded: the table holds higher-ranked entries for {superseded_count} prefixes"
        )));
    }
    Ok(())
}

/// Plans to make the operator's scopes equal to `file`. Also returns the sorted prefixes that need
/// an update even without a difference, since an undecided request could still change them.
async fn plan_replacement(
    writer: &Writer,
    file: RouteFile,
    max_withdrawals: Option<usize>,
) -> anyhow::Result<(Plan, Vec<Prefix>)> {
    let view = writer.get_client().read_view().await;
    let view = view.map_err(report_lag_as_unavailable)?;
    let is_in_scope = writer.build_scope_filter()?;
    let mut undecided_prefixes = writer.find_undecided_prefixes(view.get_table());
    undecided_prefixes.retain(&is_in_scope);
    let mut route_count = 0;
    let replaced_prefixes = (view.get_table().iter_routes().map(|(prefix, _)| prefix))
        .filter(is_in_scope)
        .inspect(|_| route_count += 1)
        .chain(undecided_prefixes.iter().copied());
    let plan = Plan::build_replacement(&view, file, replaced_prefixes);

    let withdrawn_count = (plan.changes.iter())
        .filter(|change| change.route.is_none() && change.is_difference())
        .count();
    let default_limit = (route_count >= LARGE_TABLE_ROUTE_COUNT).then_some(route_count / 10);
    if let Some(limit) = max_withdrawals.or(default_limit)
        && withdrawn_count > limit
    {
        return Err(Failure::InvalidInput.with_message(format!(
            "nothing was submitted: --replace would withdraw {withdrawn_count} of {route_count} routes, \
             expected at most {limit}; check the file with `curlew route diff`, then pass \
             --max-withdrawals {withdrawn_count}"
        )));
    }
    Ok((plan, undecided_prefixes))
}
