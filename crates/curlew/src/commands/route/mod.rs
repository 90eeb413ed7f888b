//! `curlew route`: changes and reads routes.

mod bulk;
mod export;
mod import;
mod plan;
mod read;
mod watch;
mod write;

use std::net::IpAddr;
use std::path::PathBuf;

use clap::Subcommand;
use curlew_table::{Prefix, Route};
use serde_json::{Value, json};

use super::block_on;
use crate::GlobalOptions;
use crate::exit::Failure;
use crate::output::join_items;

#[derive(Subcommand)]
pub enum RouteCommand {
    /// Announce a route, and wait for its certificate
    Add {
        /// An IPv4 or IPv6 prefix, such as 203.0.113.0/24
        prefix: Prefix,
        /// 1 to 8 next hops; later ones are backups
        #[arg(
            long = "next-hop",
            required = true,
            value_delimiter = ',',
            value_name = "IP[,IP...]"
        )]
        next_hops: Vec<IpAddr>,
        /// The metric of the route
        #[arg(long, default_value_t = 0, value_name = "N")]
        metric: u32,
        /// Save the receipt, which `curlew verify` checks offline
        #[arg(long, value_name = "FILE")]
        receipt: Option<PathBuf>,
    },
    /// Withdraw a route, and wait for its certificate
    Withdraw {
        /// An IPv4 or IPv6 prefix, such as 203.0.113.0/24
        prefix: Prefix,
        /// Save the receipt, which `curlew verify` checks offline
        #[arg(long, value_name = "FILE")]
        receipt: Option<PathBuf>,
    },
    /// Read the route of exactly this prefix, with proof
    Get {
        /// An IPv4 or IPv6 prefix, such as 203.0.113.0/24
        prefix: Prefix,
    },
    /// Read the longest match for an address, with proof
    Lookup {
        /// An IPv4 or IPv6 address
        address: IpAddr,
    },
    /// Submit the routes of an MRT, `bgpdump -m`, CSV or JSON file
    Import(import::ImportArguments),
    /// Compare a route file with the certified table
    Diff(plan::FileArguments),
    /// Print the certified table
    Export(export::ExportArguments),
    /// Print each certified change until interrupted
    Watch(watch::WatchArguments),
}

pub fn run_route(command: RouteCommand, options: &GlobalOptions) -> anyhow::Result<()> {
    block_on(async {
        match command {
            RouteCommand::Add {
                prefix,
                next_hops,
                metric,
                receipt,
            } => {
                let route = build_route(&next_hops, metric)?;
                write::write_route(prefix, Some(route), receipt.as_deref(), options).await
            }
            RouteCommand::Withdraw { prefix, receipt } => {
                write::write_route(prefix, None, receipt.as_deref(), options).await
            }
            RouteCommand::Get { prefix } => read::get_route(prefix, options).await,
            RouteCommand::Lookup { address } => read::lookup_address(address, options).await,
            RouteCommand::Import(arguments) => import::import_routes(arguments, options).await,
            RouteCommand::Diff(arguments) => import::diff_routes(arguments, options).await,
            RouteCommand::Export(arguments) => export::export_routes(arguments, options).await,
            RouteCommand::Watch(arguments) => watch::watch_routes(arguments, options).await,
        }
    })
}

fn build_route(next_hops: &[IpAddr], metric: u32) -> anyhow::Result<Route> {
    Route::new(next_hops, metric)
        .and_then(|route| route.check_next_hops().map(|()| route))
        .map_err(|error| Failure::InvalidInput.with_message(format!("invalid --next-hop: {error}")))
}

/// An absent `route` has no `next_hops` and a null `metric`.
pub fn describe_route(prefix: Option<Prefix>, route: Option<&Route>) -> Value {
    json!({
        "prefix": prefix,
        "next_hops": route.map(Route::get_next_hops).unwrap_or_default(),
        "metric": route.map(Route::get_metric),
    })
}

pub fn format_route(prefix: Prefix, route: Option<&Route>) -> String {
    match route {
        Some(route) => format!(
            "{prefix} via {} metric {}",
            join_items(route.get_next_hops(), ","),
            route.get_metric()
        ),
        None => format!("{prefix} withdrawn"),
    }
}
