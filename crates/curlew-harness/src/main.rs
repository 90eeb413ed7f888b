//! The command line of the test tools.

use std::path::PathBuf;

use clap::Parser;
use curlew_harness::{byzantine, model, replay, simulator, workload};

/// Test tools for Curlew.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Write a skewed workload: table.csv, trace.csv and an empty faults.json.
    Generate(workload::GenerateOptions),
    /// Play a workload and its faults on a new testnet, and check the history against the promises.
    Replay(replay::ReplayOptions),
    /// Run seeds of the deterministic simulator.
    Simulate(simulator::SimulateArguments),
    /// Measure commit latency in the simulator.
    SimulateLatency(simulator::LatencyOptions),
    /// Check the safety rules exhaustively on a small cluster.
    ModelCheck(model::ModelCheckOptions),
    /// Run some of the lightweight subscribers of `replay`.
    #[command(hide = true)]
    Subscribers(replay::SubscriberProcessOptions),
    /// Run a node that `replay` can turn faulty.
    #[command(hide = true)]
    FaultyNode {
        #[arg(long)]
        config: PathBuf,
        #[arg(long, default_value_t = 0)]
        max_clock_offset_ms: u16,
    },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Generate(options) => workload::generate_workload(&options),
        Command::Replay(options) => replay::run_replay(&options),
        Command::Simulate(arguments) => simulator::run_simulate(arguments),
        Command::SimulateLatency(options) => {
            tracing_subscriber::fmt()
                .without_time()
                .with_writer(std::io::stderr)
                .with_ansi(false)
                .init();
            simulator::measure_latency(options).map(|report| println!("{report:?}"))
        }
        Command::ModelCheck(options) => model::run_model_check(&options),
        Command::Subscribers(options) => replay::run_subscribers(&options),
        Command::FaultyNode {
            config,
            max_clock_offset_ms,
        } => byzantine::process::run_faulty_node(config, max_clock_offset_ms),
    }
}
