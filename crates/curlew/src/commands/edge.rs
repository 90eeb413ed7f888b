//! `curlew edge`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::{Args, Subcommand};
use curlew_client::{ClientConfig, Connector};
use curlew_edge::{Error, KernelConfig, RelayConfig, RemovedCounts};
use curlew_table::Prefix;
use serde_json::json;

use super::values::{check_address, collect_labels, parse_label, resolve_address};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

#[derive(Subcommand)]
enum EdgeCommand {
    /// Delete the kernel routes and nexthop objects of a stopped relay; needs CAP_NET_ADMIN
    Clean {
        /// The relay's --kernel-table
        #[arg(long, value_name = "ID")]
        kernel_table: u32,
        /// The relay's --kernel-protocol
        #[arg(long, value_name = "N", default_value_t = KernelConfig::DEFAULT_PROTOCOL)]
        kernel_protocol: u8,
        /// The relay's --kernel-metric
        #[arg(long, value_name = "N", default_value_t = KernelConfig::DEFAULT_PRIORITY)]
        kernel_metric: u32,
    },
}

#[derive(Args)]
#[command(subcommand_negates_reqs = true)]
pub struct EdgeArguments {
    #[command(subcommand)]
    command: Option<EdgeCommand>,
    /// Directory that holds the view across restarts
    #[arg(long, value_name = "DIRECTORY", required = true)]
    data_directory: Option<PathBuf>,
    /// Address of the unauthenticated HTTP server: lookups, status, readiness and metrics
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7480", value_parser = check_address)]
    listen: String,
    /// Serve other relays at this address, over gRPC with TLS
    #[arg(long, value_name = "HOST:PORT", value_parser = check_address)]
    grpc_listen: Option<String>,
    /// Follow these relays' --grpc-listen addresses, and nodes only while they fail
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = check_address)]
    upstream: Vec<String>,
    /// Identify the relay in `curlew relays` [default: the host name]
    #[arg(long)]
    name: Option<String>,
    /// Describe the relay, for `curlew relays` and for origins with a relay selector; repeatable
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
    /// Fail the readiness check while the view, or that in the kernel, is older than this; lookups go on
    #[arg(long, value_name = "N", default_value_t = RelayConfig::DEFAULT_MAX_AGE.as_millis() as u64)]
    max_age_ms: u64,
    /// Treat next hop IP as down while its TCP port accepts no connections
    #[arg(long, value_name = "IP:PORT", value_delimiter = ',')]
    probe: Vec<SocketAddr>,
    /// Install the routes in this Linux routing table (254 is the main table); needs CAP_NET_ADMIN
    #[arg(long, value_name = "ID")]
    kernel_table: Option<u32>,
    /// Protocol number that marks the relay's kernel routes
    #[arg(long, value_name = "N", requires = "kernel_table", default_value_t = KernelConfig::DEFAULT_PROTOCOL)]
    kernel_protocol: u8,
    /// Metric of all the relay's kernel routes
    #[arg(long, value_name = "N", requires = "kernel_table", default_value_t = KernelConfig::DEFAULT_PRIORITY)]
    kernel_metric: u32,
    /// Install only next hops that carry traffic, for a routing daemon that learns the table; a failover then rewrites each route
    #[arg(long, requires = "kernel_table")]
    kernel_hide_backups: bool,
    /// Keep certified routes off this prefix, as off the sources: the endpoints of tunnels that lead to those
    #[arg(
        long = "control-prefix",
        value_name = "PREFIX",
        value_delimiter = ',',
        requires = "kernel_table"
    )]
    control_prefixes: Vec<Prefix>,
}

pub fn run_edge(arguments: EdgeArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    if let Some(EdgeCommand::Clean {
        kernel_table,
        kernel_protocol,
        kernel_metric,
    }) = arguments.command
    {
        let config = KernelConfig {
            protocol: kernel_protocol,
            priority: kernel_metric,
            ..KernelConfig::new(kernel_table)
        };
        return clean_kernel(config, options.json);
    }
    let data_directory = (arguments.data_directory).context("--data-directory is missing")?;
    output::start_logging(options.json)?;
    // The stored view and the cluster files that verify it share one directory.
    let client_config = ClientConfig {
        state_directory: data_directory.clone(),
        ..ClientConfig::load(options.get_config_path()?)?
    };
    let connector = Connector::from_config(&client_config, options.node)?;
    let mut config = RelayConfig {
        http_listen: Some(resolve_address("--listen", &arguments.listen)?),
        grpc_listen: (arguments.grpc_listen)
            .map(|text| resolve_address("--grpc-listen", &text))
            .transpose()?,
        max_age: Duration::from_millis(arguments.max_age_ms),
        labels: collect_labels(arguments.labels)?,
        region: Some(client_config.region),
        probes: arguments.probe,
        control_prefixes: arguments.control_prefixes,
        kernel: arguments.kernel_table.map(|table_id| KernelConfig {
            table_id,
            protocol: arguments.kernel_protocol,
            priority: arguments.kernel_metric,
            hide_backups: arguments.kernel_hide_backups,
        }),
        ..RelayConfig::new(connector, data_directory)
    };
    config.name = arguments.name.unwrap_or(config.name);
    config.follower.upstream_relays = arguments.upstream;
    super::block_on(async { curlew_edge::run_edge(config).await.map_err(classify_error) })
}

fn clean_kernel(config: KernelConfig, json: bool) -> anyhow::Result<()> {
    let RemovedCounts {
        route_count,
        object_count,
    } = curlew_edge::remove_kernel_routes(config).map_err(classify_error)?;
    let text = format!("deleted {route_count} routes and {object_count} nexthop objects");
    let fields = json!({ "route_count": route_count, "object_count": object_count });
    output::print_result(text, &fields, json)
}

fn classify_error(error: Error) -> anyhow::Error {
    match error {
        Error::InvalidValue { .. }
        | Error::InvalidIdentity(_)
        | Error::UnprotectedTunnel { .. } => Failure::InvalidInput.with_message(error),
        _ => error.into(),
    }
}
