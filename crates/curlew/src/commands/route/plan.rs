//! Pairs the routes of a file with the entries of the certified table.

use std::io::{self, Write};
use std::net::IpAddr;
use std::path::PathBuf;

use clap::Args;
use curlew_client::{PlannedChange, Writer};
use curlew_table::{NextHop, Prefix, Route};
use curlew_types::{Certificate, TABLE_FULL_REMEDY, View};
use serde_json::{Value, json};
use tokio::time::Instant;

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
    pub fn read_file(&self) -> anyhow::Result<RouteFile> {
        let default_route = (!self.next_hops.is_empty())
            .then(|| build_route(&self.next_hops, self.metric))
            .transpose()?;
        let progress_bar = output::start_progress_bar("reading {wide_bar} {bytes}/{total_bytes}");
        let report_progress = |position, length| {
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

pub struct Plan {
    /// Sorted by prefix.
    pub changes: Vec<PlannedChange>,
    /// The newest view that `changes` were compared with.
    pub certificate: Certificate,
    /// The entry count of that view, if it was downloaded.
    entry_count: Option<usize>,
}

impl Plan {
    /// Plans to write each route of `file`. Only a download shows the table's entry count, so
    /// that is made if it is cheap or `needs_entry_count` is set.
    pub async fn fetch_entries(
        writer: &Writer,
        file: RouteFile,
        needs_entry_count: bool,
        issued_at: Instant,
    ) -> curlew_client::Result<Self> {
        let client = writer.get_client();
        let is_small_table =
            client.get_cluster().get_file().max_entry_count <= MAX_PROVEN_ROUTE_COUNT as u64;
        if needs_entry_count || is_small_table || file.routes.len() > MAX_PROVEN_ROUTE_COUNT {
            let view = client.read_view().await?;
            writer.find_undecided_entries(view.get_table());
            return Ok(Self::from_view(&view, file.routes, issued_at));
        }
        let prefixes: Vec<_> = file.routes.iter().map(|(prefix, _)| *prefix).collect();
        let mut batches = prefixes.chunks(READ_BATCH_SIZE);
        let mut read = client
            .read_prefixes(batches.next().unwrap_or_default())
            .await?;
        let mut read_times = vec![Instant::now(); read.value.len()];
        for batch in batches {
            let next = client.read_prefixes(batch).await?;
            read.value.extend(next.value);
            read_times.resize(read.value.len(), Instant::now());
            read.certificate = next.certificate;
        }
        let changes = (file.routes.into_iter().zip(read.value).zip(read_times)).map(
            |(((prefix, route), current), read_at)| PlannedChange {
                prefix,
                route,
                current,
                read_at,
                issued_at,
                latest_issued_at: None,
                version_tag: None,
            },
        );
        Ok(Self {
            changes: changes.collect(),
            certificate: read.certificate,
            entry_count: None,
        })
    }

    /// Plans to write each route of `file`, and to withdraw those of `replaced_prefixes` that it
    /// covers but does not list.
    pub fn build_replacement(
        view: &View,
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
        Self::from_view(view, file.routes, issued_at)
    }

    /// Plans to write the sorted `routes`.
    pub fn from_view(
        view: &View,
        routes: Vec<(Prefix, Option<Route>)>,
        issued_at: Instant,
    ) -> Self {
        let read_at = Instant::now();
        let changes = routes.into_iter().map(|(prefix, route)| PlannedChange {
            prefix,
            route,
            current: view.get_table().get_entry(&prefix),
            read_at,
            issued_at,
            latest_issued_at: None,
            version_tag: None,
        });
        Self {
            changes: changes.collect(),
            certificate: view.get_certificate().clone(),
            entry_count: Some(view.get_table().get_entry_count()),
        }
    }

    /// Removes the changes that the writer or the nodes would refuse, and returns them with the first reason.
    pub fn remove_refused_changes(&mut self, writer: &Writer) -> anyhow::Result<Option<Refusal>> {
        let check_change = writer.build_policy_check()?;
        let (mut prefixes, mut reason) = (Vec::new(), None);
        self.changes.retain(|change| {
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
        let count_excess_entries = |changes: &[PlannedChange]| {
            let new_count = changes
                .iter()
                .filter(|change| change.current.is_none())
                .count();
            (new_count > 0 && (held_count + new_count) as u64 > max_entry_count)
                .then_some(new_count)
        };
        if count_excess_entries(&self.changes).is_some() {
            let absent_prefixes =
                self.remove_changes(|change| change.current.is_none() && change.route.is_none());
            if !absent_prefixes.is_empty() {
                output::print_notice(format!(
                    "warning: the table has no route for {}, and no room for a tombstone, so an \
                     undecided write is not cancelled there",
                    format_prefixes(&absent_prefixes)
                ));
            }
        }
        if let Some(new_count) = count_excess_entries(&self.changes) {
            prefixes.extend(self.remove_changes(|change| change.current.is_none()));
            reason.get_or_insert(anyhow::anyhow!(
                "{new_count} new prefixes would raise the table's entry_count to at least {}, above \
                 max_entry_count {max_entry_count}; {TABLE_FULL_REMEDY}",
                held_count + new_count
            ));
        }
        Ok(reason.map(|reason| Refusal { prefixes, reason }))
    }

    /// Returns the prefixes of the removed changes.
    pub fn remove_changes(&mut self, is_removed: impl Fn(&PlannedChange) -> bool) -> Vec<Prefix> {
        let changes = self.changes.extract_if(.., |change| is_removed(change));
        changes.map(|change| change.prefix).collect()
    }

    /// Returns the numbers of added, changed, withdrawn and unchanged prefixes, as text and as JSON.
    pub fn summarize_changes(&self) -> (String, Value) {
        let (mut added, mut changed, mut withdrawn, mut unchanged) = (0, 0, 0, 0);
        for change in &self.changes {
            match (change.get_current_route(), &change.route) {
                _ if !change.is_difference() => unchanged += 1,
                (None, _) => added += 1,
                (_, None) => withdrawn += 1,
                _ => changed += 1,
            }
        }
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
        let differences = self.changes.iter().filter(|change| change.is_difference());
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
