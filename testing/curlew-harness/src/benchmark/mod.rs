//! The parts of `scripts/benchmark` that need Curlew's libraries (`docs/benchmarks.md`).

mod lookups;
mod plot;
mod reads;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use curlew_client::{Client, Connector};
use curlew_edge::{Relay, RelayConfig};
use curlew_table::{Prefix, Record, Table};
use curlew_testnet::Testnet;
use curlew_types::NodeIndex;
use serde_json::json;
use tokio::time::{Instant, timeout};

const RELAY_LOAD_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(clap::Subcommand)]
pub enum BenchmarkCommand {
    /// Measure reads with proof at one node of an idle testnet, and lookups at a new relay. Prints JSON.
    Reads {
        /// The directory of the running testnet.
        #[arg(long)]
        directory: PathBuf,
        #[arg(long, default_value_t = 0)]
        node: NodeIndex,
        /// Duration of each of the five measurements.
        #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
        duration_s: u16,
    },
    /// Plot latency against load. Standard input is a JSON list of [updates/s, p50 ms, p99 ms].
    Plot {
        #[arg(long)]
        title: String,
        /// The SVG file to write.
        #[arg(long)]
        output: PathBuf,
    },
}

pub fn run_benchmark(command: BenchmarkCommand) -> Result<()> {
    match command {
        BenchmarkCommand::Reads {
            directory,
            node,
            duration_s,
        } => measure_testnet(
            &Testnet::open(&directory)?,
            node,
            Duration::from_secs(duration_s.into()),
        ),
        BenchmarkCommand::Plot { title, output } => {
            let points: Vec<_> =
                serde_json::from_reader(std::io::stdin()).context("invalid standard input")?;
            plot::write_latency_plot(&title, &points, &output)
        }
    }
}

#[tokio::main]
async fn measure_testnet(testnet: &Testnet, node: NodeIndex, duration: Duration) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let connector = Connector::from_config(&testnet.get_direct_client_config(0), None)?;
    let client = Client::new(connector.with_pinned_node(node)?, directory.path())?;
    let height = client.read_certificate().await?.certificate.get_height();

    let relay_start = Instant::now();
    let connector = Connector::from_config(&testnet.get_client_config(0), None)?;
    let mut config = RelayConfig::new(connector, directory.path().join("relay"));
    config.follower.minimum_height = height;
    let relay = Relay::start(config).await?;
    timeout(
        RELAY_LOAD_TIMEOUT,
        relay.watch_views().wait_for(Option::is_some),
    )
    .await
    .context("the relay did not load the table")??;
    let relay_load_s = relay_start.elapsed().as_secs_f64();
    let view = relay.get_view().context("the relay has no view")?;
    let (table, prefixes) = (view.get_table(), list_routed_prefixes(view.get_table()));
    ensure!(
        !prefixes.is_empty(),
        "route_count is 0: import a table first"
    );

    let pid = testnet.get_status()?.nodes[usize::from(node)].pid;
    let pid = pid.with_context(|| format!("node {node} is not running"))?;
    let lookups =
        lookups::measure_lookups(&relay.build_forwarding_table(), table, &prefixes, duration)?;
    let reads = reads::measure_reads(client, pid, table.clone(), prefixes, duration).await?;
    println!(
        "{}",
        json!({"relay_load_s": relay_load_s, "lookups": lookups, "reads": reads})
    );
    relay.stop().await;
    Ok(())
}

fn list_routed_prefixes(table: &Table) -> Vec<Prefix> {
    let get_prefix = |record| match record {
        Record::Route(prefix, entry) => entry.route.map(|_| prefix),
        _ => None,
    };
    table.iter().filter_map(get_prefix).collect()
}

fn choose_prefix(prefixes: &[Prefix]) -> Prefix {
    prefixes[rand::random_range(0..prefixes.len())]
}
