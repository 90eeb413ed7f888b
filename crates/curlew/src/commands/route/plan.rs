//! Pairs the routes of a file with the entries of the certified table.

use std::io::{self, Write};
use std::net::IpAddr;
use std::path::PathBuf;

use clap::Args;
use curlew_client::Client;
use curlew_table::{Entry, Prefix, Route};
use curlew_types::Certificate;
use serde_json::{Value, json};

use super::{build_route, describe_route, format_route};
use crate::exit::Failure;
use crate::output;
use curlew_import::{ImportOptions, RouteFile, read_route_file};

/// A file with more routes is compared with a download of the table instead of with proofs.
const MAX_PROVEN_ROUTE_COUNT: usize = 20_000;
/// Prefixes per read with proof.
const READ_BATCH_SIZE: usize = 1_000;

#[derive(Args)]
pub struct FileArguments {
    /// Route file, plain or compressed with gzip or bzip2
    pub file: PathBuf,
    /// The BGP peer whose routes to use, if the file has several
    #[arg(long, value_name = "IP")]
    peer: Option<IpAddr>,
    /// Next hops for a file that lists only prefixes
    #[arg(long = "next-hop", value_delimiter = ',', value_name = "IP[,IP...]")]
    next_hops: Vec<IpAddr>,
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

pub struct PlannedChange {
    pub prefix: Prefix,
    /// `None` withdraws the prefix.
    pub route: Option<Route>,
    pub current: Option<Entry>,
}

impl PlannedChange {
    fn get_current_route(&self) -> Option<&Route> {
        self.current.as_ref()?.route.as_ref()
    }

    pub fn is_difference(&self) -> bool {
        self.get_current_route() != self.route.as_ref()
    }
}

pub struct Plan {
    /// Sorted by prefix.
    pub changes: Vec<PlannedChange>,
    /// The newest view that `changes` were compared with.
    pub certificate: Certificate,
}

impl Plan {
    /// `routes` is sorted. With `replace`, the plan also withdraws every route that `routes` lacks.
    pub async fn build(
        client: &Client,
        mut routes: Vec<(Prefix, Option<Route>)>,
        replace: bool,
    ) -> anyhow::Result<Self> {
        let _progress_bar = output::start_progress_bar("{spinner} reading the certified table");
        let (entries, certificate) = if replace || routes.len() > MAX_PROVEN_ROUTE_COUNT {
            let view = client.read_view().await?;
            let table = view.get_table();
            if replace {
                let is_unlisted = |prefix: &Prefix| {
                    routes
                        .binary_search_by_key(prefix, |(listed, _)| *listed)
                        .is_err()
                };
                let unlisted: Vec<_> = table
                    .iter_routes()
                    .map(|(prefix, _)| prefix)
                    .filter(is_unlisted)
                    .collect();
                routes.extend(unlisted.into_iter().map(|prefix| (prefix, None)));
                routes.sort_by_key(|(prefix, _)| *prefix);
            }
            (
                routes
                    .iter()
                    .map(|(prefix, _)| table.get_entry(prefix))
                    .collect(),
                view.get_certificate().clone(),
            )
        } else {
            let prefixes: Vec<_> = routes.iter().map(|(prefix, _)| *prefix).collect();
            let mut batches = prefixes.chunks(READ_BATCH_SIZE);
            let mut read = client
                .read_prefixes(batches.next().unwrap_or_default())
                .await?;
            for batch in batches {
                let next = client.read_prefixes(batch).await?;
                read.value.extend(next.value);
                read.certificate = next.certificate;
            }
            (read.value, read.certificate)
        };
        let changes = routes
            .into_iter()
            .zip(entries)
            .map(|((prefix, route), current)| PlannedChange {
                prefix,
                route,
                current,
            });
        Ok(Self {
            changes: changes.collect(),
            certificate,
        })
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
    pub fn print_differences(&self, json: bool) -> io::Result<()> {
        let differences = self.changes.iter().filter(|change| change.is_difference());
        let (summary, fields) = self.summarize_changes();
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
