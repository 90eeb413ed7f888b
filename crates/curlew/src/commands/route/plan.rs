//! Pairs the routes of a file with the entries of the certified table.

use std::io::{self, Write};
use std::net::IpAddr;
use std::path::PathBuf;

use clap::Args;
use curlew_client::{Error, PlannedChange, Writer};
use curlew_table::{NextHop, OriginId, OriginTable, Prefix, Record, Route, Table};
use curlew_types::{Certificate, TABLE_FULL_REMEDY, View};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::prefetch::TablePrefetch;
use super::{build_route, describe_route, format_prefixes, format_route};
use crate::exit::Failure;
use crate::output;
use curlew_import::{ImportOptions, RouteFile, read_route_file};

/// A file with more routes is compared with a download of the table instead of with proofs.
const MAX_PROVEN_ROUTE_COUNT: usize = 20_000;
/// Prefixes per read with proof.
const READ_BATCH_SIZE: usize = 1_000;

#[derive(Args)]
pub struct FileArguments {
    /// Route file, plain or compressed with gzip or bzip2; - is standard input
    pub file: PathBuf,
    /// The origin whose routes the file holds [default: each row's, or else default]
    #[arg(long, value_name = "NAME")]
    pub origin: Option<String>,
    /// The BGP peer whose routes to use, if the file has several
    #[arg(long, value_name = "IP")]
    peer: Option<IpAddr>,
    /// Next hops for a file that lists only prefixes
    #[arg(
        long = "next-hop",
        value_delimiter = ',',
        value_name = "IP[@WEIGHT],..."
    )]
    next_hops: Vec<NextHop>,
    /// Metric for a file that lists only prefixes
    #[arg(long, default_value_t = 0, requires = "next_hops", value_name = "N")]
    metric: u32,
}

impl FileArguments {
    /// `handle_progress` gets the number of bytes that have been read.
    pub fn read_file(&self, handle_progress: impl Fn(u64)) -> anyhow::Result<RouteFile> {
        let default_route = (!self.next_hops.is_empty())
            .then(|| build_route(&self.next_hops, self.metric))
            .transpose()?;
        let progress_bar = output::start_progress_bar("reading {wide_bar} {bytes}/{total_bytes}");
        let report_progress = |position, length| {
            handle_progress(position);
            progress_bar.set_length(length);
            progress_bar.set_position(position);
        };
        read_route_file(
            &self.file,
            &ImportOptions {
                peer: self.peer,
                default_route,
            },
            &report_progress,
        )
        .inspect(|file| {
            progress_bar.finish_and_clear();
            for warning in &file.warnings {
                output::print_notice(format!("warning: {warning}"));
            }
        })
        .map_err(|error| Failure::InvalidInput.with_message(error))
    }
}

/// Changes that their next hops, the operator's policy or the table's size forbid.
pub struct Refusal {
    pub prefixes: Vec<Prefix>,
    pub reason: anyhow::Error,
}

/// How a planned route differs from the table's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Difference {
    Added,
    Changed,
    Withdrawn,
    Unchanged,
}

/// A third of the size of its [`PlannedChange`], which is built only for a request.
pub struct Row {
    pub prefix: Prefix,
    /// `None` withdraws the prefix.
    pub route: Option<Route>,
    pub difference: Difference,
    /// Whether the table has a route or a tombstone for `prefix`.
    has_entry: bool,
}

impl Row {
    fn new(prefix: Prefix, route: Option<Route>, table: &OriginTable) -> Self {
        let entry = table.get_entry(&prefix);
        let has_entry = entry.is_some();
        let difference = match (entry.and_then(|entry| entry.route), &route) {
            (current, _) if current == route => Difference::Unchanged,
            (None, _) => Difference::Added,
            (_, None) => Difference::Withdrawn,
            _ => Difference::Changed,
        };
        Self {
            prefix,
            route,
            difference,
            has_entry,
        }
    }
}

pub struct Plan {
    /// Sorted by prefix.
    pub rows: Vec<Row>,
    /// Holds at least the entries of the prefixes of `rows`.
    table: OriginTable,
    /// When each read ended, with the first prefix that it covers. Sorted.
    read_times: Vec<(Option<Prefix>, Instant)>,
    issued_at: Instant,
    /// The newest view that `rows` were compared with.
    pub certificate: Certificate,
    /// The entry count of that view, if it was downloaded.
    entry_count: Option<usize>,
}

fn build_rows(routes: Vec<(Prefix, Option<Route>)>, table: &OriginTable) -> Vec<Row> {
    Vec::from_iter((routes.into_iter()).map(|(prefix, route)| Row::new(prefix, route, table)))
}

impl Plan {
    /// Plans to write each route of `file`. Only a download shows the table's entry count, so
    /// that is made if it is cheap or `needs_entry_count` is set.
    pub async fn fetch_entries(
        writer: &Writer,
        file: RouteFile,
        needs_entry_count: bool,
        prefetch: &TablePrefetch,
        issued_at: Instant,
    ) -> anyhow::Result<Self> {
        let client = writer.get_client();
        let is_small_table =
            client.get_cluster().get_file().max_entry_count <= MAX_PROVEN_ROUTE_COUNT as u64;
        if needs_entry_count || is_small_table || file.routes.len() > MAX_PROVEN_ROUTE_COUNT {
            let view = prefetch.watch_views(client).await?.get_view().clone();
            writer.find_undecided_entries(view.get_table());
            return Ok(Self::from_view(
                &view,
                writer.get_origin_id(),
                file.routes,
                issued_at,
            ));
        }
        let prefixes: Vec<_> = file.routes.iter().map(|(prefix, _)| *prefix).collect();
        let mut batches = prefixes.chunks(READ_BATCH_SIZE);
        let read_entries = async |batch| {
            (writer.read_entries(batch).await).map_err(Error::report_lag_as_unavailable)
        };
        let mut read = read_entries(batches.next().unwrap_or_default()).await?;
        let mut read_times = vec![(None, Instant::now())];
        for batch in batches {
            let next = read_entries(batch).await?;
            read.value.extend(next.value);
            read_times.push((Some(batch[0]), Instant::now()));
            read.certificate = next.certificate;
        }
        let entries = prefixes.into_iter().zip(read.value);
        let table = Table::default()
            .join_records(entries.filter_map(|(prefix, entry)| {
                Some(Record::from_entry(prefix, writer.get_origin_id(), entry?))
            }))
            .to_origin_table(writer.get_origin_id());
        Ok(Self {
            rows: build_rows(file.routes, &table),
            table,
            read_times,
            issued_at,
            certificate: read.certificate,
            entry_count: None,
        })
    }

    /// Plans to write each route of `file`, and to withdraw those of `replaced_prefixes` that it
    /// covers but does not list.
    pub fn build_replacement(
        view: &View,
        origin_id: OriginId,
        mut file: RouteFile,
        replaced_prefixes: impl Iterator<Item = Prefix>,
        issued_at: Instant,
    ) -> Self {
        let is_unlisted = |prefix: &Prefix| {
            (file
                .routes
                .binary_search_by_key(prefix, |(listed, _)| *listed))
            .is_err()
                && file.skipped_prefixes.binary_search(prefix).is_err()
                && file.omissions.covers_prefix(prefix)
        };
        let unlisted: Vec<_> = replaced_prefixes.filter(is_unlisted).collect();
        (file.routes).extend(unlisted.into_iter().map(|prefix| (prefix, None)));
        file.routes.sort_by_key(|(prefix, _)| *prefix);
        file.routes.dedup_by_key(|(prefix, _)| *prefix);
        Self::from_view(view, origin_id, file.routes, issued_at)
    }

    /// Plans to write the sorted `routes`.
    pub fn from_view(
        view: &View,
        origin_id: OriginId,
        routes: Vec<(Prefix, Option<Route>)>,
        issued_at: Instant,
    ) -> Self {
        let table = view.get_table().to_origin_table(origin_id);
        Self {
            read_times: vec![(None, Instant::now())],
            rows: build_rows(routes, &table),
            table,
            issued_at,
            certificate: view.get_certificate().clone(),
            entry_count: Some(view.get_table().get_entry_count()),
        }
    }

    pub fn build_change(&self, row: &Row) -> PlannedChange {
        let read_count = (self.read_times).partition_point(|(first, _)| *first <= Some(row.prefix));
        PlannedChange {
            prefix: row.prefix,
            route: row.route.clone(),
            current: row
                .has_entry
                .then(|| self.table.get_entry(&row.prefix))
                .flatten(),
            read_at: self.read_times[read_count - 1].1,
            issued_at: self.issued_at,
            latest_issued_at: None,
            version_tag: None,
        }
    }

    /// Removes the changes that the writer or the nodes would refuse, and returns them with the first reason.
    pub fn remove_refused_changes(&mut self, writer: &Writer) -> anyhow::Result<Option<Refusal>> {
        let check_change = writer.build_policy_check()?;
        let (mut prefixes, mut reason) = (Vec::new(), None);
        self.rows.retain(|change| {
            // A stored route may have a next hop that no writer signs.
            let result = (change.route.iter().try_for_each(Route::check_next_hops))
                .map_err(anyhow::Error::from)
                .and_then(|()| Ok(check_change(change.prefix, change.route.as_ref())?));
            let Err(error) = result else {
                return true;
            };
            reason.get_or_insert(error);
            prefixes.push(change.prefix);
            false
        });
        let max_entry_count = writer.get_client().get_cluster().get_file().max_entry_count;
        let held_count = self.entry_count.unwrap_or(0);
        let count_excess_entries = |rows: &[Row]| {
            let new_count = rows.iter().filter(|row| !row.has_entry).count();
            (new_count > 0 && (held_count + new_count) as u64 > max_entry_count)
                .then_some(new_count)
        };
        if count_excess_entries(&self.rows).is_some() {
            let absent_prefixes = self.remove_changes(|row| !row.has_entry && row.route.is_none());
            if !absent_prefixes.is_empty() {
                output::print_notice(format!(
                    "warning: the table has no route for {}, and no room for a tombstone, so an \
                     undecided write is not cancelled there",
                    format_prefixes(&absent_prefixes)
                ));
            }
        }
        if let Some(new_count) = count_excess_entries(&self.rows) {
            prefixes.extend(self.remove_changes(|row| !row.has_entry));
            reason.get_or_insert(anyhow::anyhow!(
                "{new_count} new prefixes would raise the table's entry_count to at least {}, above \
                 max_entry_count {max_entry_count}; {TABLE_FULL_REMEDY}",
                held_count + new_count
            ));
        }
        Ok(reason.map(|reason| Refusal { prefixes, reason }))
    }

    /// Returns the prefixes of the removed changes.
    pub fn remove_changes(&mut self, is_removed: impl Fn(&Row) -> bool) -> Vec<Prefix> {
        let rows = self.rows.extract_if(.., |row| is_removed(row));
        rows.map(|row| row.prefix).collect()
    }

    /// Returns the numbers of added, changed, withdrawn and unchanged prefixes, as text and as JSON.
    pub fn summarize_changes(&self) -> (String, Value) {
        let mut counts = [0_usize; 4];
        for row in &self.rows {
            counts[row.difference as usize] += 1;
        }
        let [added, changed, withdrawn, unchanged] = counts;
        (
            format!(
                "{added} added, {changed} changed, {withdrawn} withdrawn, {unchanged} unchanged"
            ),
            json!({ "added_count": added, "changed_count": changed, "withdrawn_count": withdrawn, "unchanged_count": unchanged }),
        )
    }

    /// Prints the table's side of each difference after `-`, and the file's side after `+`.
    /// The result of [`Self::summarize_changes`] follows.
    pub fn print_differences(
        &self,
        (summary, fields): (String, Value),
        json: bool,
    ) -> io::Result<()> {
        let differences = (self.rows.iter())
            .filter(|row| row.difference != Difference::Unchanged)
            .map(|row| self.build_change(row));
        if json {
            let items = differences.map(|change| {
                let mut item = describe_route(Some(change.prefix), change.route.as_ref());
                let current = change.get_current_route();
                item["current"] =
                    json!(current.map(|_| describe_route(Some(change.prefix), current)));
                item
            });
            return output::print_json_with_list(
                &output::add_certificate(fields, &self.certificate),
                "differences",
                items,
            );
        }
        let mut writer = io::BufWriter::new(io::stdout());
        for change in differences {
            for (sign, route) in [
                ('-', change.get_current_route()),
                ('+', change.route.as_ref()),
            ] {
                if route.is_some() {
                    writeln!(writer, "{sign} {}", format_route(change.prefix, route))?;
                }
            }
        }
        writer.flush()?;
        output::print_certified(summary, fields, &self.certificate, false)
    }
}
