//! An exhaustive model check of `docs/protocol.md` sections 4, 7 and 10 on small clusters.
//!
//! The model is written from the specification and shares no code with `curlew-protocol`, which
//! the simulator tests. `docs/model-check.md` lists its abstractions and bounds.

mod acceptor;
mod config;
mod epochs;
mod lattice;
mod protocol;
mod reduction;
mod restart;
mod seal;
mod state;

use std::fmt::Debug;
use std::hash::Hash;
use std::num::NonZeroUsize;
use std::time::Instant;

use anyhow::{Result, bail};
use stateright::{Checker, CheckerBuilder, Expectation, HasDiscoveries, Model};

pub use config::{Config, Rule};
pub use epochs::{EPOCH_ORDER, EPOCH_PROGRESS, FORCED_RECOVERY};
use protocol::Protocol;
pub use protocol::{COMPARABILITY, SEAL_COMPLETENESS};

/// An execution that ends in a violation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counterexample {
    pub property: &'static str,
    pub steps: Vec<String>,
}

/// The result of one model check.
#[derive(Clone, Debug)]
pub struct Report {
    /// Distinct states visited. The search is exhaustive unless it found a counterexample.
    pub state_count: usize,
    pub counterexample: Option<Counterexample>,
    /// Coverage goals that no visited state reaches.
    pub unreached_goals: Vec<&'static str>,
}

/// Explores every execution within the bounds of `config`, up to the first violation.
pub fn check_model(config: &Config, thread_count: NonZeroUsize) -> Result<Report> {
    config.validate()?;
    Ok(if config.has_epoch_change {
        run_search(epochs::EpochChange(config.clone()).checker(), thread_count)
    } else {
        let builder = Protocol(config.clone()).checker();
        run_search(
            builder.symmetry_fn(state::State::to_representative),
            thread_count,
        )
    })
}

fn run_search<M, Step>(builder: CheckerBuilder<M>, thread_count: NonZeroUsize) -> Report
where
    M: Model<Action = (usize, Step)> + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    Step: Clone + Debug + PartialEq,
{
    let checker = (builder
        .threads(thread_count.get())
        .finish_when(HasDiscoveries::AnyFailures))
    .spawn_dfs()
    .join();
    let mut report = Report {
        state_count: checker.unique_state_count(),
        counterexample: None,
        unreached_goals: Vec::new(),
    };
    for property in checker.model().properties() {
        match (property.expectation, checker.discovery(property.name)) {
            (Expectation::Always, Some(path)) => {
                // The search may go on past the first violating state of a path.
                let steps = path
                    .into_vec()
                    .into_iter()
                    .map_while(|(state, action)| {
                        action.filter(|_| (property.condition)(checker.model(), &state))
                    })
                    .map(|(index, step)| format!("node {index}: {step:?}"));
                report.counterexample = Some(Counterexample {
                    property: property.name,
                    steps: steps.collect(),
                });
            }
            (Expectation::Sometimes, None) => report.unreached_goals.push(property.name),
            _ => {}
        }
    }
    report
}

/// The options of `curlew-harness model-check`.
#[derive(clap::Args, Debug)]
pub struct ModelCheckOptions {
    #[command(flatten)]
    config: Config,
    /// Search threads.
    #[arg(long = "threads", default_value = "4")]
    thread_count: NonZeroUsize,
}

/// Runs one check and prints its result. A counterexample is an error.
pub fn run_model_check(options: &ModelCheckOptions) -> Result<()> {
    let start_time = Instant::now();
    let report = check_model(&options.config, options.thread_count)?;
    let summary = format!(
        "{} states in {:.1} s",
        report.state_count,
        start_time.elapsed().as_secs_f64()
    );
    if let Some(Counterexample { property, steps }) = report.counterexample {
        for (index, step) in steps.iter().enumerate() {
            println!("{:2}. {step}", index + 1);
        }
        bail!(
            "property \"{property}\" is violated after {} steps ({summary})",
            steps.len()
        );
    }
    for goal in report.unreached_goals {
        println!("not reached within these bounds: {goal}");
    }
    println!("no violation: {summary}");
    Ok(())
}
