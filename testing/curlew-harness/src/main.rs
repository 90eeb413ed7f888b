//! The command line of the test tools.

use std::path::PathBuf;

use clap::Parser;
use curlew_harness::{benchmark, faulty_node, replay, workload};

/// Test tools for Curlew.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Write a skewed workload: table.csv, trace.csv and an empty faults.json.
    Generate(workload::GenerateOptions),
    /// Play a workload and its faults on a new testnet, and check the history against the promises.
    Replay(replay::ReplayOptions),
    /// Replay fault scenarios, and print their figures beside their targets.
    Matrix(Box<replay::MatrixOptions>),
    /// Replay on several machines, in separate steps.
    #[command(subcommand)]
    Distributed(replay::DistributedCommand),
    /// The measurements and the plot of scripts/benchmark.
    #[command(subcommand)]
    Benchmark(benchmark::BenchmarkCommand),
    /// Run seeds of the deterministic simulator.
    Simulate(curlew_simulator::SimulateArguments),
    /// Simulate an open-loop load on nodes with limited cores and links, under a named fault.
    SimulateLoad(curlew_simulator::LoadOptions),
    /// Simulate the peak load on 120 nodes under overload, crashes and attacks, and print one line for each.
    SimulateTable(curlew_simulator::TableOptions),
    /// Check the safety rules exhaustively on a small cluster.
    ModelCheck(curlew_model::ModelCheckOptions),
    /// Run some of the lightweight subscribers of `replay`.
    #[command(hide = true)]
    Subscribers(replay::SubscriberProcessOptions),
    /// Run the nodes and the proxy of `replay`.
    #[command(hide = true)]
    Supervisor { directory: PathBuf, launch: String },
    /// Run a node that `replay` can turn faulty.
    #[command(hide = true)]
    FaultyNode {
        #[arg(long)]
        config: PathBuf,
    },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Generate(options) => workload::generate_workload(&options),
        Command::Replay(options) => replay::run_replay(&options),
        Command::Matrix(options) => replay::run_matrix(&options),
        Command::Supervisor { directory, launch } => {
            replay::run_supervisor(&directory, serde_json::from_str(&launch)?, None)
        }
        Command::Distributed(command) => replay::run_distributed(command),
        Command::Benchmark(command) => benchmark::run_benchmark(command),
        Command::Simulate(arguments) => curlew_simulator::run_simulate(arguments),
        Command::SimulateLoad(options) => {
            curlew_simulator::run_load(options).map(|report| println!("{report}"))
        }
        Command::SimulateTable(options) => curlew_simulator::run_table(options),
        Command::ModelCheck(options) => curlew_model::run_model_check(&options),
        Command::Subscribers(options) => replay::run_subscribers(&options),
        Command::FaultyNode { config } => faulty_node::run_faulty_node(config),
    }
}
