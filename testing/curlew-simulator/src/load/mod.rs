//! `curlew-harness simulate-load`: an open-loop load on nodes with limited resources, under a named fault.

mod client;
mod clients;
mod coordinator;
mod report;
mod rewrite;
mod scenario;
mod streams;
mod table;
mod terms;
mod timers;
mod workload;

use std::time::Duration;

use anyhow::Result;
use curlew_testnet::Topology;
use curlew_types::Height;

use self::coordinator::Coordinator;
use self::report::Totals;
pub use self::report::{LoadReport, Window};
use self::rewrite::RewriteReport;
pub use self::scenario::{Attackers, Scenario};
pub use self::table::{TableOptions, run_table};
pub use self::terms::TermChange;
use self::terms::TermObserver;
use self::workload::{OPERATOR_COUNT, Workload};
use super::byzantine::{Behavior, EXCEEDED_OPERATOR_RATE};
use super::resources::parse_capacity;
use super::{Config, Operators, Resources, Simulator, Usage};

/// Allows for the cold start, and for the proposer's move to the best region.
const STARTUP_DURATION: Duration = Duration::from_secs(10);

/// Larger clusters need `Config::shares_batches` to fit a machine.
const MAX_UNSHARED_NODE_COUNT: u16 = 15;

#[derive(Clone, Copy, Debug, clap::Parser)]
#[command(args_override_self = true)]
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
    /// The updates of `bulk`
    #[arg(long, default_value_t = 2_000_000)]
    pub rewrite_count: u32,
    /// The most updates per second that `bulk` submits
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rewrite_rate: u32,
    /// The updates in each request of `bulk`
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub rewrite_batch_size: u32,
    /// The operators whose keys the faulty nodes hold
    #[arg(long = "colluding-operators", value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1_000))]
    pub colluding_operator_count: u32,
    /// The faulty nodes also ignore their clients' requests
    #[arg(long = "silent-ingress")]
    pub has_silent_ingress: bool,
    #[command(flatten)]
    pub resources: Resources,
    #[arg(long, default_value_t = 22, value_parser = clap::value_parser!(u16).range(1..))]
    pub duration_s: u16,
    /// The start of the fault and of the second window
    #[arg(long, default_value_t = 2)]
    pub fault_at_s: u16,
    /// Also change the epoch at this time [default: that of the fault in the scenario `epoch`]
    #[arg(long)]
    pub epoch_at_s: Option<u16>,
    /// Nodes that the epoch change replaces
    #[arg(long = "replaced-nodes", value_name = "N", default_value_t = 0)]
    pub replaced_node_count: usize,
    /// The duration of the partitions, lagging-quorum, kill-all, half-cores, slow-links and overload
    #[arg(long, default_value_t = 5)]
    pub fault_duration_s: u16,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    pub window_s: u16,
    /// Processor cores that the clients of each region share
    #[arg(long = "client-cores", value_name = "N", default_value_t = 8.0, value_parser = parse_capacity)]
    pub client_core_count: f64,
    /// All operators of a region share one client
    #[arg(long = "gateways")]
    pub has_gateways: bool,
    /// Also retry requests while no quorum is reachable
    #[arg(long = "retry-without-quorum")]
    pub retries_without_quorum: bool,
    /// Check safety after every event. Its cost grows with the table, so use a low rate
    #[arg(long = "check-safety")]
    pub checks_safety: bool,
    /// Print every fault, event and action to stderr
    #[arg(long = "trace")]
    pub is_traced: bool,
}

impl LoadOptions {
    fn get_epoch_time(&self) -> Option<Duration> {
        let default = matches!(self.scenario, Scenario::Epoch).then_some(self.fault_at_s);
        self.epoch_at_s.or(default).map(to_duration)
    }
}

fn start_cluster(options: &LoadOptions) -> Result<Simulator> {
    let mut operators = Operators {
        count: OPERATOR_COUNT + u32::from(matches!(options.scenario, Scenario::Bulk)),
        colluding_count: options.colluding_operator_count,
        ..Operators::default()
    };
    if let Scenario::Attack(_, Some(Behavior::ExceedRate)) = options.scenario {
        operators.max_updates_per_second = EXCEEDED_OPERATOR_RATE;
    }
    let mut simulator = Simulator::new(Config {
        operators,
        topology: Some(Topology::default()),
        resources: Some(options.resources),
        has_large_tables: !options.checks_safety,
        discards_log: !options.checks_safety
            && !options.scenario.restarts_nodes()
            && options.get_epoch_time().is_none(),
        shares_batches: options.node_count > MAX_UNSHARED_NODE_COUNT,
        is_traced: options.is_traced,
        ..Config::new(options.node_count.into(), options.seed)
    })?;
    simulator.run_for(STARTUP_DURATION)?;
    simulator.wait_until_current(
        simulator.get_honest_nodes(),
        Height::default(),
        STARTUP_DURATION,
    )?;
    Ok(simulator)
}

fn to_duration(seconds: u16) -> Duration {
    Duration::from_secs(seconds.into())
}

pub fn run_load(options: LoadOptions) -> Result<LoadReport> {
    let (scenario, mut simulator) = (options.scenario, start_cluster(&options)?);
    let mut workload = Workload::start(&mut simulator, &options)?;
    let [duration, fault_at, fault_duration] = [
        options.duration_s,
        options.fault_at_s,
        options.fault_duration_s,
    ]
    .map(to_duration);
    let (started_at, mut terms) = (simulator.now, TermObserver::new(&simulator));
    for process in &mut simulator.processes {
        process.usage = Usage::default();
    }
    let (mut was_active, mut totals) = (false, Vec::new());
    let mut coordinator = None;
    while simulator.now <= started_at + duration || !workload.is_idle() {
        let elapsed = simulator.now - started_at;
        if elapsed.subsec_nanos() == 0 {
            totals.push(Totals::read(&simulator, &workload.clients));
        }
        let is_active =
            elapsed >= fault_at && scenario.is_active(elapsed - fault_at, fault_duration);
        match (std::mem::replace(&mut was_active, is_active), is_active) {
            (false, true) => scenario.start_fault(&mut simulator, &mut workload)?,
            (true, false) => scenario.end_fault(&mut simulator, &mut workload)?,
            _ => {}
        }
        if options.get_epoch_time() == Some(elapsed) {
            coordinator = Some(Coordinator::start(&simulator, options.replaced_node_count)?);
        }
        if let Some(coordinator) = &mut coordinator {
            coordinator.poll(&mut simulator, &mut workload.clients.streams)?;
        }
        if is_active && scenario.removes_quorum() {
            workload.last_outage_at = Some(elapsed);
        }
        if elapsed < duration {
            let factor = if is_active {
                scenario.get_rate_factor()
            } else {
                1
            };
            workload.start_requests(&mut simulator, options.rate * factor)?;
            workload.start_rewrite_requests(&mut simulator)?;
        }
        workload.run_step(&mut simulator)?;
        if elapsed.subsec_millis().is_multiple_of(50) {
            terms.poll(&simulator, elapsed);
        }
    }

    let rewrite_samples: Vec<_> =
        (workload.samples.extract_if(.., |sample| sample.is_rewrite)).collect();
    let mut admitted_requests = std::mem::take(&mut simulator.admitted_requests);
    admitted_requests.retain(|request| request.admitted_at >= started_at);
    (admitted_requests.iter_mut()).for_each(|request| request.admitted_at -= started_at);
    let mut bounds = vec![0];
    bounds.extend((options.fault_at_s..options.duration_s).step_by(options.window_s.into()));
    bounds.push(options.duration_s);
    bounds.dedup();
    let build_window = |bounds: &[u16]| {
        Window::new(
            &workload.samples,
            &totals,
            to_duration(bounds[0])..to_duration(bounds[1]),
        )
    };
    Ok(LoadReport {
        windows: bounds.windows(2).map(build_window).collect(),
        total: build_window(&[0, options.duration_s]),
        promised_from: match scenario.suspends_latency_promise() {
            true => fault_at + fault_duration,
            false => Duration::ZERO,
        },
        rewrite: RewriteReport::new(&rewrite_samples, options.rewrite_batch_size as usize),
        samples: workload.samples,
        admitted_requests,
        term_changes: terms.changes,
        takeover_count: terms.takeover_count,
        usage_duration: simulator.now - started_at,
        usages: (simulator.get_honest_nodes().iter())
            .map(|node| simulator.get_usage(node))
            .collect(),
    })
}
