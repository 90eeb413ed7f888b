//! Measures one view server and its relays, without consensus. `docs/performance.md` has the results.

mod fan_out;
#[path = "../../tests/edge/fixture.rs"]
mod fixture;
mod kernel;
mod relay;
mod storm;
mod workload;

use std::path::PathBuf;
use std::time::Duration;

use clap::{Parser, Subcommand};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2_000_000)]
    prefixes: usize,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Server CPU, memory, bytes and delay with many subscribers
    FanOut {
        #[arg(long, default_value_t = 1000)]
        subscribers: usize,
        /// Defaults to the server's default
        #[arg(long)]
        update_interval_ms: Option<u64>,
    },
    /// Time until followers that all connect at once are subscribed
    Storm {
        #[arg(long, default_value_t = 1000)]
        subscribers: usize,
    },
    /// One relay: load, lookups, a burst and a restart
    Relay,
    /// Kernel routes: load, beside a bare netlink loop, then failover and failback. Run it under `unshare --map-root-user --net`
    Kernel {
        /// Distinct next-hop lists, which all start with the next hop that fails
        #[arg(long, default_value_t = 4096, value_parser = clap::value_parser!(u16).range(1..=16_000))]
        lists: u16,
        /// Give each list its own second next hop, instead of its own third
        #[arg(long)]
        distinct_backups: bool,
    },
    /// The subscriber process of `fan-out`
    #[command(hide = true)]
    Subscribe { directory: PathBuf, count: usize },
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments { prefixes, command } = Arguments::parse();
    match command {
        Command::FanOut {
            subscribers,
            update_interval_ms,
        } => {
            fan_out::measure_fan_out(
                prefixes,
                subscribers,
                update_interval_ms.map(Duration::from_millis),
            )
            .await
        }
        Command::Relay => relay::measure_relay(prefixes).await,
        Command::Kernel {
            lists,
            distinct_backups,
        } => kernel::measure_kernel(prefixes, lists, distinct_backups).await,
        Command::Storm { subscribers } => storm::measure_storm(prefixes, subscribers).await,
        Command::Subscribe { directory, count } => {
            fan_out::run_subscribers(&directory, count).await
        }
    }
}
