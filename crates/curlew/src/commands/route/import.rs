//! `curlew route import` and `curlew route diff`.

use std::collections::BTreeSet;

use anyhow::Context;
use clap::Args;
use curlew_client::{Client, VersionPolicy, ViewWatch, Writer};
use curlew_import::{Omissions, RouteFile};
use curlew_table::{OriginId, Prefix};
use serde_json::json;
use tokio::time::Instant;

use super::bulk::submit_changes;
use super::late_writes::{REQUEST_DRAIN_DELAY, list_late_prefixes, refresh_view_at};
use super::plan::{Difference, FileArguments, Plan};
use super::prefetch::TablePrefetch;
use super::{ReadArguments, describe_origin, format_prefixes};
use crate::commands::writes::{open_named_writer, resolve_origin};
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
    pub dry_run: bool,
}

pub async fn diff_routes(arguments: DiffArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let (client, _) = options.open_client()?;
    let file = arguments.source.read_file(|_| {})?;
    if let Err(error) = check_last_rows(&file) {
        output::print_notice(format!("warning: {error}"));
    }
    let mut files = Vec::new();
    for (name, file) in split_origins(file, &arguments.source)? {
        files.push((resolve_origin(&client, name.as_deref()).await?, file));
    }
    let view = arguments.read.run_read(&client, client.read_view()).await?;
    let (cluster, has_several_origins) = (client.get_cluster(), files.len() > 1);
    for (origin_id, file) in files {
        if has_several_origins && !options.json {
            output::print_line(format!("origin {}:", cluster.format_origin(origin_id)))?;
        }
        let table = view.get_table().to_origin_table(origin_id);
        let prefixes = table.iter_routes().map(|(prefix, _)| prefix);
        let plan = Plan::build_replacement(&view, origin_id, file, prefixes, Instant::now());
        let (summary, mut fields) = plan.summarize_changes();
        output::merge_fields(&mut fields, describe_origin(cluster, origin_id));
        plan.print_differences((summary, fields), options.json)?;
    }
    Ok(())
}

fn split_origins(
    file: RouteFile,
    source: &FileArguments,
) -> anyhow::Result<Vec<(Option<String>, RouteFile)>> {
    (file.split_origins(source.origin.as_deref()))
        .map_err(|error| Failure::InvalidInput.with_message(error))
}

pub async fn import_routes(
    arguments: ImportArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let (started_at, target) = (Instant::now(), arguments.source.origin.as_deref());
    let target_writer = open_named_writer(target, options).await?;
    let prefetch = TablePrefetch::new(target_writer.get_client());
    let file = (arguments.source).read_file(|byte_count| prefetch.handle_progress(byte_count))?;
    let mut target_writer = Some(target_writer);
    if arguments.replace {
        check_last_rows(&file)?;
    }
    let mut imports = Vec::new();
    for (name, file) in split_origins(file, &arguments.source)? {
        let writer = match target_writer.take_if(|_| name.as_deref() == target) {
            Some(writer) => writer,
            None => open_named_writer(name.as_deref(), options).await?,
        };
        imports.push((writer, file));
    }
    let has_several_origins = imports.len() > 1;
    // The first origin gets these checks with its plan.
    for (writer, file) in &imports[1..] {
        writer.get_client().read_certificate().await?;
        let check_change = writer.build_policy_check()?;
        (file.routes.iter())
            .try_for_each(|(prefix, route)| check_change(*prefix, route.as_ref()))
            .context("nothing was submitted")?;
    }
    for (writer, file) in imports {
        let name = (writer.get_client().get_cluster()).format_origin(writer.get_origin_id());
        if has_several_origins && !options.json {
            output::print_line(format!("origin {name}:"))?;
        }
        let result = import_origin(writer, file, &prefetch, started_at, &arguments, options).await;
        match has_several_origins {
            true => result.with_context(|| format!("stopped in origin {name}"))?,
            false => result?,
        }
    }
    Ok(())
}

async fn import_origin(
    writer: Writer,
    file: RouteFile,
    prefetch: &TablePrefetch,
    started_at: Instant,
    arguments: &ImportArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let earlier_writes =
        (arguments.replace && !arguments.dry_run).then(|| writer.find_earlier_writes());
    let queue_lock = (!arguments.dry_run).then(|| writer.lock_queue());
    // All requests share this time, so a command that starts during a long import outranks it.
    let issued_at = Instant::now();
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

    let client = writer.get_client().clone();
    let (read, synchronization) = tokio::join!(
        client.read_fresh_certificate(),
        writer.synchronize(issued_at)
    );
    read?;
    if synchronization.is_err() {
        // The fresh read has a longer timeout, so it may have outlasted an outage.
        writer.synchronize(issued_at).await?;
    }
    // A row is unchanged only if no earlier write can still change it.
    if let Some(writes) = earlier_writes {
        let is_waiting = !writes.is_empty();
        if is_waiting {
            output::print_notice(
                "waiting for the earlier writes of this state_directory; stop their command to go on at once",
            );
        }
        writer.wait_for_writes(writes, issued_at).await?;
        if is_waiting {
            client.read_fresh_certificate().await?;
        }
    }
    let progress_bar = output::start_progress_bar("{spinner} reading the certified table");
    let (mut plan, mut replacement) = if arguments.replace {
        let max_withdrawals =
            (arguments.max_withdrawals).or((announcement_count == 0).then_some(usize::MAX));
        let (plan, replacement) =
            plan_replacement(&writer, file, max_withdrawals, prefetch, issued_at).await?;
        (plan, Some(replacement))
    } else {
        let plan = Plan::fetch_entries(&writer, file, arguments.dry_run, prefetch, issued_at);
        (plan.await?, None)
    };
    drop(progress_bar);
    let (summary, mut fields) = plan.summarize_changes();
    output::merge_fields(
        &mut fields,
        describe_origin(client.get_cluster(), writer.get_origin_id()),
    );
    if let Some(replacement) = &mut replacement {
        replacement.remove_unchanged_rows(&mut plan);
    }
    if let Some(refusal) = plan.remove_refused_changes(&writer)? {
        return Err(refusal.reason.context("nothing was submitted"));
    }
    if arguments.dry_run {
        return Ok(plan.print_differences((summary, fields), options.json)?);
    }

    let progress = submit_changes(
        writer,
        &plan.rows,
        |row| plan.build_change(row),
        VersionPolicy::Timestamp,
    )
    .await?;
    drop(queue_lock);
    let (certified_count, superseded_count) = (progress.certified_count, progress.superseded_count);
    let duration = started_at.elapsed();
    let late_prefixes = match replacement {
        Some(replacement) => replacement.find_late_prefixes(&client, &plan).await?,
        None => Vec::new(),
    };
    let is_complete = superseded_count == 0 && late_prefixes.is_empty();
    output::merge_fields(
        &mut fields,
        json!({
            "outcome": if is_complete { "applied" } else { "superseded" },
            "format": format.to_string(),
            "row_count": row_count,
            "skipped_count": skipped_count,
            "announcement_count": announcement_count,
            "withdrawal_count": withdrawal_count,
            "certified_count": certified_count,
            "superseded_count": superseded_count,
            "remaining_count": late_prefixes.len(),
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
    if !late_prefixes.is_empty() {
        return Err(Failure::Superseded.with_message(format!(
            "superseded: an earlier write has changed {} since the comparison; run the command again",
            format_prefixes(&late_prefixes)
        )));
    }
    if superseded_count > 0 {
        return Err(Failure::Superseded.with_message(format!(
            "superseded: the table holds higher-ranked entries for {superseded_count} prefixes"
        )));
    }
    Ok(())
}

/// The prefixes that `--replace` covers, and the view that it compares them with.
struct Replacement {
    watch: ViewWatch,
    origin_id: OriginId,
    issued_at: Instant,
    issued_us: u64,
    /// Sorted. These need an update even without a difference, since a recorded request could change them.
    undecided_prefixes: Vec<Prefix>,
    /// Sorted. The rows that need no update.
    unchanged_prefixes: Vec<Prefix>,
    is_in_scope: Box<dyn Fn(&Prefix) -> bool>,
    omissions: Omissions,
    skipped_prefixes: Vec<Prefix>,
}

impl Replacement {
    fn remove_unchanged_rows(&mut self, plan: &mut Plan) {
        self.unchanged_prefixes = plan.remove_changes(|change| {
            change.difference == Difference::Unchanged
                && self
                    .undecided_prefixes
                    .binary_search(&change.prefix)
                    .is_err()
        });
    }

    /// Returns the prefixes without an update in `plan` that an earlier write has changed since the comparison.
    async fn find_late_prefixes(
        mut self,
        client: &Client,
        plan: &Plan,
    ) -> anyhow::Result<Vec<Prefix>> {
        let before = self
            .watch
            .get_view()
            .get_table()
            .to_origin_table(self.origin_id);
        refresh_view_at(
            client,
            &mut self.watch,
            self.issued_at + REQUEST_DRAIN_DELAY,
        )
        .await?;
        let table = &self
            .watch
            .get_view()
            .get_table()
            .to_origin_table(self.origin_id);
        let mut prefixes = BTreeSet::from_iter(list_late_prefixes(table, &before, self.issued_us));
        for change in &plan.rows {
            prefixes.remove(&change.prefix);
        }
        prefixes.retain(|prefix| {
            (self.is_in_scope)(prefix)
                && (self.unchanged_prefixes.binary_search(prefix).is_ok()
                    || self.omissions.covers_prefix(prefix)
                        && self.skipped_prefixes.binary_search(prefix).is_err())
        });
        Ok(Vec::from_iter(prefixes))
    }
}

/// Plans to make the operator's scopes equal to `file`.
async fn plan_replacement(
    writer: &Writer,
    file: RouteFile,
    max_withdrawals: Option<usize>,
    prefetch: &TablePrefetch,
    issued_at: Instant,
) -> anyhow::Result<(Plan, Replacement)> {
    let watch = prefetch.watch_views(writer.get_client()).await?;
    let view = watch.get_view();
    let is_in_scope = writer.build_scope_filter()?;
    let mut undecided_prefixes = writer.find_undecided_prefixes(view.get_table());
    undecided_prefixes.retain(&is_in_scope);
    let mut route_count = 0;
    let origin_id = writer.get_origin_id();
    let table = view.get_table().to_origin_table(origin_id);
    let replaced_prefixes = (table.iter_routes().map(|(prefix, _)| prefix))
        .filter(&is_in_scope)
        .inspect(|_| route_count += 1)
        .chain(undecided_prefixes.iter().copied());
    let (omissions, skipped_prefixes) = (file.omissions.clone(), file.skipped_prefixes.clone());
    let plan = Plan::build_replacement(view, origin_id, file, replaced_prefixes, issued_at);
    check_completeness(&omissions, &plan)?;

    let withdrawn_count = (plan.rows.iter())
        .filter(|row| row.difference == Difference::Withdrawn)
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
    let replacement = Replacement {
        watch,
        origin_id,
        issued_at,
        issued_us: writer.read_time_us(issued_at).await?,
        undecided_prefixes,
        unchanged_prefixes: Vec::new(),
        is_in_scope: Box::new(is_in_scope),
        omissions,
        skipped_prefixes,
    };
    Ok((plan, replacement))
}

/// Refuses a CSV export that was cut between two rows.
fn check_last_rows(file: &RouteFile) -> anyhow::Result<()> {
    for prefix in &file.omissions.last_prefixes {
        if !file.contains_prefix(prefix) {
            return Err(Failure::InvalidInput.with_message(format!(
                "the file seems to be a truncated export, since it has no \
                 row for {prefix}; if you have deleted that row, also delete \
                 \"last_prefix: {prefix}\" from the header"
            )));
        }
    }
    Ok(())
}

/// Refuses an export that may lack a route for another reason than its absence from the table.
fn check_completeness(omissions: &Omissions, plan: &Plan) -> anyhow::Result<()> {
    let mut filters = omissions.filters.iter();
    let reason = if let Some(filter) = filters.find(|filter| !filter.selects_by_prefix()) {
        format!(
            "the file is an export with {filter}, expected one without --operator and --via; \
             import it without --replace"
        )
    } else if let Some(last_prefix) = omissions.unterminated_prefix
        && (plan.rows.iter()).any(|row| {
            row.prefix >= last_prefix
                && matches!(row.difference, Difference::Changed | Difference::Withdrawn)
        })
    {
        format!(
            "the file seems to be a truncated export, since its last row ({last_prefix}) has no \
             line ending; if the file is complete, add one"
        )
    } else {
        return Ok(());
    };
    Err(Failure::InvalidInput.with_message(format!("nothing was submitted: {reason}")))
}
