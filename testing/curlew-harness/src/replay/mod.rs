//! Plays a workload and its faults on real node processes (`docs/replay.md`).

mod actions;
mod affinity;
mod clients;
mod cpu;
mod distributed;
mod epoch_change;
mod faults;
mod matrix;
mod outcomes;
mod phases;
mod playback;
mod readers;
mod recorder;
mod replacement;
mod report;
mod run;
mod sampler;
mod selectors;
mod subscribers;
mod summary;
mod supervisor;
mod terms;
mod timeline;
mod unauthorized;
mod writers;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use curlew_client::get_unix_time_us;
use curlew_node::storage::StorageOptions;
use curlew_table::{KeyRange, Table};
use curlew_testnet::{DiskState, Fault, Testnet, TestnetSpec, reserve_port_block};
use tokio_util::sync::CancellationToken;

use self::actions::{Action, ScheduledAction, check_faults, count_standby_hosts, read_faults};
use self::affinity::Cpus;
pub use self::distributed::{DistributedCommand, run_distributed};
use self::faults::apply_fault;
pub use self::matrix::{MatrixOptions, run_matrix};
use self::phases::{build_phase_tables, observe_host};
use self::playback::{Playback, PlaybackOptions, TraceOptions};
use self::recorder::{EventConsumer, Recorder};
use self::report::{AttackReport, Details, Report, ReportOptions};
use self::run::{Run, choose_watched_prefixes, fetch_view};
pub use self::subscribers::{SubscriberProcessOptions, run_subscribers};
pub use self::supervisor::run_supervisor;
use self::supervisor::{Programs, SupervisorProcess};
use crate::faulty_node::read_counts;
use crate::history::History;
use crate::workload::{FAULTS_FILE, OPERATOR_COUNT};

/// Timeout for each wait outside the trace: start-up, relays, and the final table.
const SETUP_TIMEOUT: Duration = Duration::from_secs(180);

/// Settings of a new testnet.
#[derive(Clone, clap::Args)]
pub struct ClusterOptions {
    #[arg(long, default_value_t = 16)]
    nodes: usize,
    /// Each operator's rate limit, in updates per second.
    #[arg(long)]
    operator_rate: Option<u32>,
    /// Table size at which new prefixes are refused.
    #[arg(long)]
    max_entry_count: Option<u64>,
}

impl ClusterOptions {
    fn apply_limits(&self, spec: TestnetSpec) -> TestnetSpec {
        TestnetSpec {
            max_updates_per_second: self.operator_rate.unwrap_or(spec.max_updates_per_second),
            max_entry_count: self.max_entry_count,
            ..spec
        }
    }
}

/// The options that `replay` and `matrix` share.
#[derive(Clone, clap::Args)]
pub struct ReplaySettings {
    #[command(flatten)]
    playback: PlaybackOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    report: ReportOptions,
    /// The first of 1,000 ports. The default is a free block.
    #[arg(long)]
    base_port: Option<u16>,
    /// Take the nodes' programs, curlew and curlew-harness, from this directory instead of this program's.
    #[arg(long)]
    binary_directory: Option<PathBuf>,
    /// Reserve this many cores for the faulty nodes, which then share none with honest nodes.
    #[arg(long, default_value_t = 0)]
    faulty_cores: usize,
}

#[derive(clap::Args)]
pub struct ReplayOptions {
    #[command(flatten)]
    trace: TraceOptions,
    /// The JSON report to write.
    #[arg(long)]
    report: PathBuf,
    /// Keep the disks and logs in this new directory, instead of a temporary one.
    #[arg(long)]
    testnet_directory: Option<PathBuf>,
    #[command(flatten)]
    settings: ReplaySettings,
}

/// Writes the report, and returns an error if the history violates P1 to P4.
pub fn run_replay(options: &ReplayOptions) -> Result<()> {
    let actions = read_faults(&options.trace.workload_directory.join(FAULTS_FILE))?;
    let temporary_directory = tempfile::tempdir()?;
    let directory = options
        .testnet_directory
        .as_deref()
        .unwrap_or(temporary_directory.path());
    replay_workload(&options.trace, &options.settings, actions, directory)?
        .publish_result(&options.report)
}

fn replay_workload(
    trace: &TraceOptions,
    options: &ReplaySettings,
    actions: Vec<ScheduledAction>,
    testnet_directory: &Path,
) -> Result<Report> {
    let workload = &trace.workload_directory;
    let watched = choose_watched_prefixes(workload)?;
    let port_block = options
        .base_port
        .is_none()
        .then(reserve_port_block)
        .transpose()?;
    let base_port = port_block
        .as_ref()
        .map(|block| block.get_base_port())
        .or(options.base_port)
        .expect("one of the two is set");
    let has_attack =
        (actions.iter()).any(|scheduled| matches!(scheduled.action, Action::Byzantine { .. }));
    let spec = TestnetSpec {
        operator_count: OPERATOR_COUNT as usize + usize::from(has_attack),
        standby_count: count_standby_hosts(&actions)?,
        ..TestnetSpec::new(options.cluster.nodes, base_port)
    };
    let testnet = Testnet::create(testnet_directory, &options.cluster.apply_limits(spec))?;
    check_faults(&actions, &testnet)?;

    let programs = Programs::new(options.binary_directory.as_deref())?;
    let cpus = Cpus::new(options.faulty_cores)?;
    // Every later thread and process inherits this.
    affinity::move_thread(0, &cpus.honest)?;
    let _supervisor = SupervisorProcess::start(&testnet, &programs.build_launch(has_attack)?)?;

    let (recorder, history) = Recorder::start(move |events| {
        let mut history = History::new(watched);
        events.for_each(|event| event.add_to_history(&mut history));
        history
    });
    let mut run = Run {
        programs,
        cpus,
        ..Run::new(testnet, watched, recorder)?
    };
    run.writers.add_operators(
        workload,
        trace.clients,
        &options.playback.separate_operators,
        &run.regions,
    )?;
    run.testnet.wait_until_ready(SETUP_TIMEOUT)?;
    let knob = |name: &str, default: u64| std::env::var(name).map_or(default, |v| v.parse().unwrap());
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let sleep_us = knob("ZI", 0);
    if sleep_us > 0 {
        builder.on_thread_park(move || std::thread::sleep(std::time::Duration::from_micros(sleep_us)));
    }
    let runtime = builder.worker_threads(knob("ZN", 32) as usize).enable_all().build()?;
    runtime.block_on(measure_workload(
        &Arc::new(run),
        workload,
        options,
        actions,
        history,
    ))
}

async fn measure_workload(
    run: &Arc<Run>,
    workload: &Path,
    options: &ReplaySettings,
    actions: Vec<ScheduledAction>,
    history: EventConsumer<History>,
) -> Result<Report> {
    let mut table_load_s = 0.0;
    let load_table = async {
        let height;
        (height, table_load_s) = writers::load_table(run, workload).await?;
        Ok(height)
    };
    let mut playback =
        Playback::start_readers(run, workload, &options.playback, load_table).await?;
    let (stop_observer, start_us) = (CancellationToken::new(), get_unix_time_us());
    let observer = tokio::spawn(observe_host(run.testnet.clone(), 0, stop_observer.clone()));
    let applied = playback.play_trace(Instant::now(), actions).await?;
    stop_observer.cancel();
    let hosts = [observer.await??];
    let (proxy, highest_height) = (run.testnet.get_status()?.proxy, *run.highest_height.lock());

    let nodes = run.timeline.lock().get_stopped_nodes().iter().collect();
    let disk = DiskState::Kept;
    apply_fault(run, Fault::Heal).await?;
    apply_fault(run, Fault::Restart { nodes, disk }).await?;
    let final_view = fetch_view(&run.testnet, highest_height).await?;
    let mut measurements = playback.stop_readers(highest_height).await?;

    let table = final_view.get_table().clone();
    let compression = tokio::task::spawn_blocking(move || compute_compressed_bytes(&table));
    let mut history = history.finish_events();
    measurements.judge_replies(&run.timeline.lock(), &mut history);
    let final_entries = writers::iter_final_entries(final_view.get_table());
    let verdict = history.check_promises(final_view.get_height(), final_entries);
    let read_attack = |(node, behavior)| {
        Ok(AttackReport {
            node,
            behavior,
            counts: read_counts(&run.testnet.get_node_config_path(node))?,
        })
    };
    let details = Details {
        table_load_s,
        compressed_table_bytes: compression.await?,
        proposers: terms::list_proposers(&run.testnet, &measurements.samples),
        faults: applied.actions,
        byzantine: applied
            .attacks
            .into_iter()
            .flat_map(|attack| attack.behaviors)
            .map(read_attack)
            .collect::<Result<_>>()?,
        proxy: Some(proxy),
        phases: build_phase_tables(
            &hosts,
            &measurements.outcomes,
            start_us,
            run.testnet.get_cluster().get_quorum(),
        ),
    };
    Ok(measurements.build_report(verdict, details, &applied.times_s, &options.report))
}

/// Returns the size of `table` as a node's snapshot compresses it.
fn compute_compressed_bytes(table: &Table) -> usize {
    let (mut remainder, mut byte_count) = (Some(KeyRange::FULL), 0);
    while let Some(range) = remainder {
        let delta;
        (delta, remainder) = table.read_range(range, StorageOptions::new(0).chunk_record_count);
        byte_count += delta.encode().len();
    }
    byte_count
}
