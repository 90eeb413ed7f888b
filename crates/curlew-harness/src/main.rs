//! Test tools: workload replay, history checker, simulator, model check and Byzantine nodes.

use clap::Parser;
use curlew_harness::simulator::{SimulateArguments, run_simulate};

#[derive(Parser)]
enum Command {
    /// Run seeds of the deterministic simulator
    Simulate(SimulateArguments),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Simulate(arguments) => run_simulate(arguments),
    }
}
