//! `curlew route import` and `curlew route diff`.

use std::time::{Duration, Instant};

use clap::Args;
use curlew_client::{Error, get_unix_time_us};
use serde_json::json;

use super::bulk::submit_changes;
use super::plan::{FileArguments, Plan, PlannedChange};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

/// `--replace` submits only differences, so it refuses to compute them from an older view.
const MAX_REPLACED_VIEW_AGE: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct ImportArguments {
    #[command(flatten)]
    source: FileArguments,
    /// Make the table equal to the file: also withdraw every route that the file lacks
    #[arg(long)]
    replace: bool,
    /// Let --replace withdraw every route if the file announces none
    #[arg(long, requires = "replace")]
    allow_empty: bool,
    /// Run every check and print the differences, but submit nothing
    #[arg(long)]
    dry_run: bool,
}

pub async fn diff_routes(source: FileArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let (client, _) = options.open_client()?;
    let plan = Plan::build(&client, source.read_file()?.routes, true).await?;
    Ok(plan.print_differences(options.json)?)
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
    let withdrawal_count = file.routes.len() - announcement_count;
    if arguments.replace && announcement_count == 0 && !arguments.allow_empty {
        return Err(Failure::InvalidInput.with_message(format!(
            "{} announces no route, so --replace would withdraw every route; pass --allow-empty to do that",
            arguments.source.file.display()
        )));
    }

    let read_started_us = get_unix_time_us();
    let mut plan = Plan::build(&client, file.routes, arguments.replace)
        .await
        .map_err(|error| match error.downcast_ref() {
            // Nodes that stay behind are cut off from the quorum, which every write reports in one way.
            Some(Error::Behind { .. }) if !arguments.dry_run => {
                Failure::Unavailable.with_message(format!("unavailable: {error}"))
            }
            _ => error,
        })?;
    let is_submitted = |change: &PlannedChange| !arguments.replace || change.is_difference();
    client.check_authorization(
        &key,
        plan.changes
            .iter()
            .filter(|change| is_submitted(change))
            .map(|change| change.prefix),
    )?;
    if arguments.dry_run {
        return Ok(plan.print_differences(options.json)?);
    }
    let age = plan.certificate.get_age(read_started_us);
    if arguments.replace && age > MAX_REPLACED_VIEW_AGE {
        return Err(Failure::Unavailable.with_message(format!(
            "unavailable: the view's age is {age:.1?}, and --replace expects at most {MAX_REPLACED_VIEW_AGE:?}"
        )));
    }

    let (summary, mut fields) = plan.summarize_changes();
    plan.changes.retain(is_submitted);
    let progress = submit_changes(&client, &key, &plan.changes).await?;
    let (certified_count, superseded_count) = (progress.certified_count, progress.superseded_count);
    let duration = started_at.elapsed();
    output::merge_fields(
        &mut fields,
        json!({
            "outcome": if superseded_count == 0 { "applied" } else { "superseded" },
            "format": file.format.to_string(),
            "row_count": file.row_count,
            "skipped_count": file.skipped_count,
            "announcement_count": announcement_count,
            "withdrawal_count": withdrawal_count,
            "certified_count": certified_count,
            "superseded_count": superseded_count,
            "duration_ms": duration.as_millis() as u64,
        }),
    );
    let text = format!(
        "read {} rows of {}: {announcement_count} routes and {withdrawal_count} withdrawals; \
         skipped {} records that are not unicast routes\n\
         certified {certified_count} updates in {duration:.1?}: {summary}",
        file.row_count, file.format, file.skipped_count,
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
