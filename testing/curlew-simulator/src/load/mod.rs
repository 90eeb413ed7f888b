//! `curlew-harness simulate-load`: an open-loop load on nodes with limited resources, under a named fault.

mod clients;
mod report;
mod scenario;

use std::time::Duration;

use anyhow::Result;
use curlew_testnet::Topology;
use curlew_types::Height;

use self::clients::{Clients, OPERATOR_COUNT};
pub use self::report::{LoadReport, TermChange, Window};
pub use self::scenario::Scenario;
use super::{Config, Operators, Resources, Simulator};

/// Allows for the cold start, and for the proposer's move to the best region.
const STARTUP_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, clap::Parser)]
pub struct LoadOptions {
    /// A fault that docs/simulator.md lists, or a behavior of faulty nodes
    pub scenario: Scenario,
    #[arg(long = "nodes", value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(4..=192))]
    pub node_count: u16,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Updates per second
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub rate: u32,
    /// Updates per request
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub batch_size: u32,
    #[command(flatten)]
    pub resources: Resources,
    #[arg(long, default_value_t = 22, value_parser = clap::value_parser!(u16).range(1..))]
    pub duration_s: u16,
    /// The start of the fault and of the second window
    #[arg(long, default_value_t = 2)]
    pub fault_at_s: u16,
    /// The duration of partition-half, kill-all and half-cores
    #[arg(long, default_value_t = 5)]
    pub fault_duration_s: u16,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    pub window_s: u16,
    /// The time after which a client repeats a request that was refused more than once
    #[arg(long, default_value_t = 500)]
    pub retry_delay_ms: u16,
    /// Send each late request to four more nodes, instead of moving a client's stream
    #[arg(long = "per-request-failover")]
    pub fails_over_each_request: bool,
    /// Check safety after every event. Its cost grows with the table, so use a low rate
    #[arg(long = "check-safety")]
    pub checks_safety: bool,
    /// Print every fault, event and action to stderr
    #[arg(long = "trace")]
    pub is_traced: bool,
}

pub fn run_load(options: LoadOptions) -> Result<LoadReport> {
    let mut simulator = Simulator::new(Config {
        operators: Operators {
            count: OPERATOR_COUNT,
            ..Operators::default()
        },
        topology: Some(Topology::default()),
        resources: Some(options.resources),
        has_large_tables: !options.checks_safety,
        is_traced: options.is_traced,
        ..Config::new(options.node_count.into(), options.seed)
    })?;
    simulator.run_for(STARTUP_DURATION)?;
    simulator.wait_until_current(
        simulator.get_honest_nodes(),
        Height::default(),
        STARTUP_DURATION,
    )?;

    let to_duration = |seconds: u16| Duration::from_secs(seconds.into());
    let (duration, fault_at) = (
        to_duration(options.duration_s),
        to_duration(options.fault_at_s),
    );
    let (started_at, mut clients) = (simulator.now, Clients::new(&simulator, options));
    let (mut term_and_proposer, mut term_changes) = (simulator.get_term_and_proposer(), Vec::new());
    let mut complaint = None;
    while simulator.now < started_at + duration || !clients.is_idle() {
        let elapsed = simulator.now - started_at;
        if elapsed == fault_at {
            (options.scenario).start_fault(
                &mut simulator,
                options.resources,
                clients.busy_region,
            )?;
        }
        if elapsed == fault_at + to_duration(options.fault_duration_s) {
            options
                .scenario
                .end_fault(&mut simulator, options.resources)?;
        }
        if elapsed < duration {
            clients.start_requests(&mut simulator)?;
        }
        clients.run_step(&mut simulator)?;
        if !elapsed.subsec_millis().is_multiple_of(50) {
            continue;
        }
        let honest_nodes = simulator.get_honest_nodes();
        if let newest @ Some((_, proposer)) = simulator.get_term_and_proposer()
            && newest > term_and_proposer
        {
            term_and_proposer = newest;
            term_changes.push(TermChange {
                time: elapsed,
                is_faulty: !honest_nodes.contains(proposer),
                complaint: complaint.take(),
            });
        } else {
            let mut complaints: Vec<_> = (honest_nodes.iter())
                .filter_map(|node| simulator.get_status(node)?.complaint)
                .collect();
            complaints.sort_unstable();
            complaint = complaints.get(complaints.len() / 2).copied().or(complaint);
        }
    }

    let mut bounds = vec![0];
    bounds.extend((options.fault_at_s..options.duration_s).step_by(options.window_s.into()));
    bounds.push(options.duration_s);
    bounds.dedup();
    let build_window = |bounds: &[u16]| {
        Window::from_samples(
            &clients.samples,
            to_duration(bounds[0])..to_duration(bounds[1]),
        )
    };
    Ok(LoadReport {
        windows: bounds.windows(2).map(build_window).collect(),
        total: build_window(&[0, options.duration_s]),
        call_count: clients.call_count,
        overloaded_count: clients.overloaded_count,
        unavailable_count: clients.unavailable_count,
        term_changes,
        usages: (simulator.get_honest_nodes().iter())
            .map(|node| simulator.get_usage(node))
            .collect(),
    })
}
