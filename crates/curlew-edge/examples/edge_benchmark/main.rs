//! Measures one view server and its relays, without consensus. `docs/performance.md` has the results.

mod drain;
mod fan_out;
#[path = "../../tests/edge/fixture.rs"]
mod fixture;
mod fleet;
mod kernel;
mod kernel_delay;
mod process;
mod relay;
mod storm;
mod transfers;
mod tree;
mod workload;

use std::path::PathBuf;
use std::time::Duration;

use clap::{Parser, Subcommand};
use curlew_client::{ClientConfig, Connector};

use crate::process::load_connector;
use crate::workload::Workload;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2_000_000)]
    prefixes: usize,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    views_per_second: u32,
    #[arg(long, default_value_t = 20_000)]
    updates_per_second: usize,
    #[arg(long, default_value_t = 20)]
    ipv6_percent: usize,
    /// Give each update eight random IPv6 next hops, which do not compress
    #[arg(long)]
    random_next_hops: bool,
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
    /// Time until readers that all start at once have the table
    Transfers {
        #[arg(long, default_value_t = 334, value_parser = clap::value_parser!(u16).range(1..))]
        readers: u16,
        /// Fetch from a running cluster's node, with this client configuration
        #[arg(long)]
        config: Option<PathBuf>,
        #[arg(long, default_value_t = 0, requires = "config")]
        node: u16,
    },
    /// Delay at each level of a chain of relays, and the CPU time of a relay
    Tree {
        #[arg(long, default_value_t = 3)]
        levels: usize,
    },
    /// Time to list the relays, and to confirm that all have a height
    Fleet {
        #[arg(long, default_value_t = 40_000)]
        relays: usize,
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
    /// Time from a view to the kernel: at a steady load, during an audit, and behind a rewrite. Run it like `kernel`
    KernelDelay {
        #[arg(long, default_value_t = 70)]
        duration_s: u64,
    },
    /// Time until a drain has moved the kernel's traffic. Run it like `kernel`
    Drain {
        /// Distinct next hops of the backup origin
        #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=8000))]
        lists: u16,
    },
    /// The subscriber process of `fan-out`
    #[command(hide = true)]
    Subscribe { directory: PathBuf, count: usize },
    /// The reader process of `transfers`
    #[command(hide = true)]
    Fetch { directory: PathBuf, count: usize },
    /// The relay process of `tree`
    #[command(hide = true)]
    Follow { directory: PathBuf, count: usize },
}

fn main() -> anyhow::Result<()> {
    if std::env::args().any(|a| a == "subscribe") {
    let park = std::env::var("CX_PARK").map_or(0, |t| t.parse().unwrap());
    return tokio::runtime::Builder::new_current_thread().enable_all().on_thread_park(move || std::thread::sleep(Duration::from_millis(park))).build()?.block_on(main2());
    }
    tokio::runtime::Runtime::new()?.block_on(main2())
}
async fn main2() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let mut workload = Workload::new(
        arguments.prefixes,
        arguments.views_per_second,
        arguments.random_next_hops,
    );
    workload.ipv6_percent = arguments.ipv6_percent;
    workload.updates_per_second = arguments.updates_per_second;
    curlew_server::raise_descriptor_limit()?;
    match arguments.command {
        Command::FanOut {
            subscribers,
            update_interval_ms,
        } => {
            let update_interval = update_interval_ms.map(Duration::from_millis);
            fan_out::measure_fan_out(workload, subscribers, update_interval).await
        }
        Command::Transfers {
            readers,
            config: Some(path),
            node,
        } => {
            let connector = Connector::from_config(&ClientConfig::load(&path)?, Some(node))?;
            transfers::run_readers(connector, node, readers.into()).await
        }
        Command::Transfers { readers, .. } => {
            transfers::measure_transfers(workload, readers.into()).await
        }
        Command::Tree { levels } => tree::measure_tree(workload, levels).await,
        Command::Relay => relay::measure_relay(workload).await,
        Command::Kernel {
            lists,
            distinct_backups,
        } => kernel::measure_kernel(workload, lists, distinct_backups).await,
        Command::KernelDelay { duration_s } => {
            kernel_delay::measure_kernel_delay(workload, Duration::from_secs(duration_s)).await
        }
        Command::Drain { lists } => drain::measure_drain(workload, lists).await,
        Command::Fleet { relays } => fleet::measure_fleet(relays).await,
        Command::Storm { subscribers } => storm::measure_storm(workload, subscribers).await,
        Command::Subscribe { directory, count } => {
            fan_out::run_subscribers(load_connector(&directory)?, count).await
        }
        Command::Fetch { directory, count } => {
            transfers::run_readers(load_connector(&directory)?, 0, count).await
        }
        Command::Follow { directory, count } => tree::run_relays(&directory, count).await,
    }
}
