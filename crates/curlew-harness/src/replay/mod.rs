//! Plays a workload and its faults on real node processes (`docs/replay.md`).

mod actions;
mod affinity;
mod distributed;
mod epoch_change;
mod faults;
mod outcomes;
mod playback;
mod readers;
mod recorder;
mod report;
mod run;
mod sampler;
mod subscribers;
mod timeline;
mod unauthorized;
mod writers;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use curlew_node::storage::StorageOptions;
use curlew_table::{KeyRange, Table};
use curlew_testnet::{DiskState, Fault, StartOptions, Testnet, TestnetSpec, reserve_port_block};

use self::actions::{ScheduledAction, check_faults, count_standby_hosts, read_faults};
pub use self::distributed::{DistributedCommand, run_distributed};
use self::faults::apply_fault;
use self::playback::{Playback, PlaybackOptions};
use self::recorder::{EventConsumer, Recorder};
use self::report::{AttackReport, Details, Report, ReportOptions};
use self::run::{Run, choose_watched_prefixes, fetch_view};
pub use self::subscribers::{SubscriberProcessOptions, run_subscribers};
use crate::byzantine::process::read_counts;
use crate::history::History;
use crate::workload::FAULTS_FILE;

/// Timeout for each wait outside the trace: start-up, relays, and the final table.
const SETUP_TIMEOUT: Duration = Duration::from_secs(180);

/// Settings of a new testnet.
#[derive(clap::Args)]
pub struct ClusterOptions {
    #[arg(long)]
    nodes: usize,
    /// Each operator's rate limit at one node, in updates per second.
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

#[derive(clap::Args)]
pub struct ReplayOptions {
    #[command(flatten)]
    playback: PlaybackOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    report: ReportOptions,
    /// The first of 1,000 ports. The default is a free block.
    #[arg(long)]
    base_port: Option<u16>,
    /// Keep the disks and logs in this new directory, instead of a temporary one.
    #[arg(long)]
    testnet_directory: Option<PathBuf>,
    /// Reserve this many cores for the faulty nodes, which then share none with honest nodes.
    #[arg(long, default_value_t = 0)]
    faulty_cores: usize,
}

/// Writes the report, and returns an error if the history violates P1 to P4.
pub fn run_replay(options: &ReplayOptions) -> Result<()> {
    let workload = &options.playback.workload_directory;
    let watched = choose_watched_prefixes(workload)?;

    let temporary_directory = tempfile::tempdir()?;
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
    let actions = read_faults(&workload.join(FAULTS_FILE))?;
    let spec = TestnetSpec {
        standby_count: count_standby_hosts(&actions)?,
        ..TestnetSpec::new(options.cluster.nodes, base_port)
    };
    let testnet = Testnet::create(
        &options
            .testnet_directory
            .clone()
            .unwrap_or(temporary_directory.path().join("testnet")),
        &options.cluster.apply_limits(spec),
    )?;
    check_faults(&actions, &testnet)?;

    let harness_program = std::env::current_exe()?;
    let mut start_options = StartOptions::new(harness_program.with_file_name("curlew"));
    if actions.iter().any(ScheduledAction::is_byzantine) {
        // A selector can pick any node, and a restart into another program would end a proposer's term.
        (start_options.launch.program, start_options.launch.arguments) =
            (harness_program, vec!["faulty-node".to_owned()]);
    }
    let (honest_cpus, faulty_cpus) = affinity::split_cpus(options.faulty_cores)?;
    start_options.launch.cpus = Some(honest_cpus);
    let _supervisor = testnet.start(&start_options)?;
    testnet.wait_until_ready(SETUP_TIMEOUT)?;

    let (recorder, history) = Recorder::start(move |events| {
        let mut history = History::new(watched);
        events.for_each(|event| event.add_to_history(&mut history));
        history
    });
    let run = Arc::new(Run {
        drop_overloaded: options.playback.drop_overloaded,
        faulty_cpus,
        ..Run::new(testnet, watched, recorder)?
    });
    let report = tokio::runtime::Runtime::new()?
        .block_on(measure_workload(&run, options, actions, history))?;
    report.publish_result(&options.report)
}

async fn measure_workload(
    run: &Arc<Run>,
    options: &ReplayOptions,
    actions: Vec<ScheduledAction>,
    history: EventConsumer<History>,
) -> Result<Report> {
    let (loaded_height, table_load_s) =
        writers::load_table(run, &options.playback.workload_directory).await?;
    let mut playback = Playback::start_readers(run, &options.playback, loaded_height).await?;
    let applied = playback.play_trace(Instant::now(), actions).await?;
    let (proxy, highest_height) = (run.testnet.get_status()?.proxy, *run.highest_height.lock());

    let nodes = run.timeline.lock().get_stopped_nodes().iter().collect();
    let disk = DiskState::Kept;
    apply_fault(run, Fault::Heal).await?;
    apply_fault(run, Fault::Restart { nodes, disk }).await?;
    let final_view = fetch_view(&run.testnet, highest_height).await?;
    let mut measurements = playback.stop_readers(highest_height).await?;

    let mut history = history.finish_events();
    measurements.judge_replies(&run.timeline.lock(), &mut history);
    let final_entries = writers::filter_route_entries(final_view.get_table().iter());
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
        compressed_table_bytes: compute_compressed_bytes(final_view.get_table()),
        faults: applied.actions,
        byzantine: applied
            .behaviors
            .into_iter()
            .map(read_attack)
            .collect::<Result<_>>()?,
        proxy: Some(proxy),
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
