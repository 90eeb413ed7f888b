//! `curlew route`: changes and reads routes.

mod bulk;
mod clear;
mod drain;
mod export;
mod history;
mod import;
mod late_writes;
mod origins;
mod plan;
mod prefetch;
mod read;
mod revert;
mod revert_period;
mod rewrite;
mod stream;
mod watch;
mod write;

use std::net::IpAddr;
use std::path::PathBuf;

use clap::{Args, Subcommand};
use curlew_client::{Client, Error};
use curlew_table::{Entry, NextHop, Prefix, Route};
use curlew_types::{Cluster, Selected};
use serde_json::{Value, json};

pub use self::clear::clear_origin;
pub use self::drain::check_replacement;
pub use self::origins::{describe_origin, format_origin_suffix};
use super::block_on_threads;
use crate::GlobalOptions;
use crate::exit::Failure;
use crate::output::{join_items, start_storage_warnings};

/// Each thread delays the start of a command, and a stream or an import keeps fewer busy.
const MAX_WORKER_THREAD_COUNT: usize = 6;

#[derive(Subcommand)]
pub enum RouteCommand {
    /// Announce a route, and wait for its certificate
    Add {
        /// An IPv4 or IPv6 prefix, such as 203.0.113.0/24
        prefix: Prefix,
        /// 1 to 8 next hops; leading ones with a weight (1 to 255) share the traffic, and later ones are backups
        #[arg(
            long = "next-hop",
            required_unless_present = "discard",
            value_delimiter = ',',
            value_name = "IP[@WEIGHT],..."
        )]
        next_hops: Vec<NextHop>,
        /// Drop the traffic of the prefix
        #[arg(long, conflicts_with = "next_hops")]
        discard: bool,
        /// The metric of the route
        #[arg(long, default_value_t = 0, value_name = "N")]
        metric: u32,
        /// The origin whose route to write [default: default]
        #[arg(long, value_name = "NAME")]
        origin: Option<String>,
        /// Save the receipt, which `curlew verify` checks offline
        #[arg(long, value_name = "FILE")]
        receipt: Option<PathBuf>,
    },
    /// Withdraw a route, and wait for its certificate
    Withdraw {
        /// An IPv4 or IPv6 prefix, such as 203.0.113.0/24
        prefix: Prefix,
        /// The origin whose route to write [default: default]
        #[arg(long, value_name = "NAME")]
        origin: Option<String>,
        /// Save the receipt, which `curlew verify` checks offline
        #[arg(long, value_name = "FILE")]
        receipt: Option<PathBuf>,
    },
    /// Read the route of exactly this prefix, with proof
    Get {
        /// An IPv4 or IPv6 prefix, such as 203.0.113.0/24
        prefix: Prefix,
        #[command(flatten)]
        read: read::SelectArguments,
    },
    /// Read the longest match for an address, with proof
    Lookup {
        /// An IPv4 or IPv6 address
        address: IpAddr,
        #[command(flatten)]
        read: read::SelectArguments,
    },
    /// Submit the routes of an MRT, `bgpdump -m`, CSV or JSON file
    Import(import::ImportArguments),
    /// Submit JSON Lines from standard input, and print one result line for each
    Stream {
        /// The origin whose routes to write [default: default]
        #[arg(long, value_name = "NAME")]
        origin: Option<String>,
    },
    /// Remove or replace one next hop in every route of the operator's scopes
    Drain(drain::DrainArguments),
    /// Print who changed a prefix and when, from an archive, offline
    History(history::HistoryArguments),
    /// Undo the changes of a period, or one operator's, from an archive
    Revert(revert::RevertArguments),
    /// Compare a route file with the certified table
    Diff(import::DiffArguments),
    /// Print the certified table
    Export(export::ExportArguments),
    /// Print each certified change until interrupted
    Watch(watch::WatchArguments),
}

impl RouteCommand {
    pub fn is_write(&self) -> bool {
        match self {
            Self::Add { .. } | Self::Withdraw { .. } | Self::Stream { .. } => true,
            Self::Import(arguments) => !arguments.dry_run,
            Self::Drain(arguments) => !arguments.dry_run,
            Self::Revert(arguments) => !arguments.dry_run,
            _ => false,
        }
    }
}

pub fn run_route(command: RouteCommand, options: &GlobalOptions) -> anyhow::Result<()> {
    if matches!(command, RouteCommand::Stream { .. }) {
        stream::block_resume_signal()?;
    }
    start_storage_warnings();
    block_on_threads(MAX_WORKER_THREAD_COUNT, async {
        match command {
            RouteCommand::Add {
                prefix,
                next_hops,
                discard,
                metric,
                origin,
                receipt,
            } => {
                let route = if discard {
                    Route::new_discard(metric)
                } else {
                    build_route(&next_hops, metric)?
                };
                write::write_route(
                    prefix,
                    Some(route),
                    origin.as_deref(),
                    receipt.as_deref(),
                    options,
                )
                .await
            }
            RouteCommand::Withdraw {
                prefix,
                origin,
                receipt,
            } => {
                write::write_route(prefix, None, origin.as_deref(), receipt.as_deref(), options)
                    .await
            }
            RouteCommand::Get { prefix, read } => read::get_route(prefix, read, options).await,
            RouteCommand::Lookup { address, read } => {
                read::lookup_address(address, read, options).await
            }
            RouteCommand::Import(arguments) => import::import_routes(arguments, options).await,
            RouteCommand::Stream { origin } => {
                stream::stream_routes(origin.as_deref(), options).await
            }
            RouteCommand::Drain(arguments) => drain::drain_next_hop(arguments, options).await,
            RouteCommand::History(arguments) => history::print_history(arguments, options),
            RouteCommand::Revert(arguments) => revert::revert_changes(arguments, options).await,
            RouteCommand::Diff(arguments) => import::diff_routes(arguments, options).await,
            RouteCommand::Export(arguments) => export::export_routes(arguments, options).await,
            RouteCommand::Watch(arguments) => watch::watch_routes(arguments, options).await,
        }
    })
}

#[derive(Args)]
pub struct ReadArguments {
    /// Include every receipt that exists now, of any client; exit 4 without a quorum
    #[arg(long)]
    fresh: bool,
}

impl ReadArguments {
    pub async fn run_read<T>(
        &self,
        client: &Client,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        if self.fresh {
            read_fresh(client, read).await
        } else {
            read.await
        }
    }
}

/// Runs `read`, which has not been polled yet, at or above a fresh certificate.
pub(super) async fn read_fresh<T>(
    client: &Client,
    read: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    client.read_fresh_certificate().await?;
    read.await.map_err(Error::report_lag_as_unavailable)
}

/// Names the first of `prefixes`, and counts the others.
fn format_prefixes(prefixes: &[Prefix]) -> String {
    const MAX_NAMED_COUNT: usize = 20;
    let names = join_items(prefixes.iter().take(MAX_NAMED_COUNT), ", ");
    match prefixes.len().saturating_sub(MAX_NAMED_COUNT) {
        0 => names,
        other_count => format!("{names} and {other_count} more"),
    }
}

fn build_route(next_hops: &[NextHop], metric: u32) -> anyhow::Result<Route> {
    Route::from_next_hops(next_hops, metric)
        .and_then(|route| route.check_next_hops().map(|()| route))
        .map_err(|error| Failure::InvalidInput.with_message(format!("invalid --next-hop: {error}")))
}

/// An absent `route` has no `next_hops` and a null `metric`.
pub fn describe_route(prefix: Option<Prefix>, route: Option<&Route>) -> Value {
    json!({
        "prefix": prefix,
        "next_hops": route.map(Route::get_next_hops).unwrap_or_default(),
        "weights": route.map(Route::get_weights).unwrap_or_default(),
        "discard": route.is_some_and(Route::is_discard),
        "metric": route.map(Route::get_metric),
    })
}

/// Like [`describe_route`], with the author and the version of `entry`.
fn describe_entry(prefix: Option<Prefix>, entry: Option<&Entry>) -> Value {
    let mut fields = describe_route(prefix, entry.and_then(|entry| entry.route.as_ref()));
    fields["operator_id"] = json!(entry.map(|entry| entry.operator_id));
    fields["version"] = json!(entry.map(|entry| entry.version));
    fields
}

/// Like [`describe_entry`], with the origin and the state of a selected route.
fn describe_selected(
    prefix: Option<Prefix>,
    selected: Option<&Selected>,
    cluster: &Cluster,
) -> Value {
    let mut fields = describe_entry(prefix, selected.map(|selected| &selected.entry));
    let routed = selected.filter(|selected| selected.entry.route.is_some());
    fields["origin"] = json!(selected.map(|selected| cluster.format_origin(selected.origin_id)));
    fields["state"] = json!(routed.map(|selected| selected.availability.get_name()));
    fields
}

/// An IPv4-mapped address equals its IPv4 address.
fn has_next_hop(route: &Route, next_hop: IpAddr) -> bool {
    (route.get_next_hops().iter()).any(|address| address.to_canonical() == next_hop.to_canonical())
}

pub fn format_route(prefix: Prefix, route: Option<&Route>) -> String {
    match route {
        Some(route) if route.is_discard() => {
            format!("{prefix} discard metric {}", route.get_metric())
        }
        Some(route) => format!(
            "{prefix} via {} metric {}",
            join_items(route.iter_next_hops(), ","),
            route.get_metric()
        ),
        None => format!("{prefix} withdrawn"),
    }
}
