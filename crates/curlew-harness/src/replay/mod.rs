//! Plays a workload and its faults on real node processes (`docs/replay.md`).

mod affinity;
mod faults;
mod readers;
mod recorder;
mod report;
mod sampler;
mod subscribers;
mod timeline;
mod unauthorized;
mod writers;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_client::connection::Connector;
use curlew_client::follower::{Follower, FollowerConfig};
use curlew_client::{Client, ClientConfig};
use curlew_edge::{Relay, RelayConfig};
use curlew_table::Record;
use curlew_testnet::{
    DiskState, Fault, LinkTable, StartOptions, Testnet, TestnetSpec, reserve_port_block,
};
use curlew_types::{Height, NodeIndex, NodeSet, OperatorId, OperatorKey, View};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::faults::{ScheduledAction, apply_fault, play_faults, read_faults};
use self::readers::{RecentPrefixes, RelayLog};
use self::recorder::Recorder;
use self::report::{AttackReport, Details, Measurements, Report};
use self::subscribers::{SubscriberOptions, Subscribers};
pub use self::subscribers::{SubscriberProcessOptions, run_subscribers};
use self::timeline::Timeline;
use crate::byzantine::process::read_counts;
use crate::history::WatchedPrefixes;
use crate::workload::{OPERATOR_COUNT, TABLE_FILE, TRACE_FILE};

/// Timeout for each wait outside the trace: start-up, relays, and the final table.
const SETUP_TIMEOUT: Duration = Duration::from_secs(180);
/// How long relays get after the trace to install its last view.
const RELAY_DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// The history keeps every update of the watched prefixes: about this much of the workload files.
const WATCHED_WORKLOAD_BYTES: u64 = 32 << 20;

#[derive(clap::Args)]
pub struct ReplayOptions {
    /// The directory with table.csv, trace.csv and faults.json.
    workload_directory: PathBuf,
    #[arg(long)]
    nodes: usize,
    /// Full edge relays; relay i is in region i modulo the region count.
    #[arg(long, default_value_t = 8)]
    edge_relays: usize,
    /// The first of 1,000 ports. The default is a free block.
    #[arg(long)]
    base_port: Option<u16>,
    /// The JSON report to write.
    #[arg(long)]
    report: PathBuf,
    /// The trace starts once the table is loaded and the proposer has not changed for this long.
    #[arg(long, default_value_t = 5)]
    warm_up_s: u64,
    /// Keep the disks and logs in this new directory, instead of a temporary one.
    #[arg(long)]
    testnet_directory: Option<PathBuf>,
    /// Count an `overloaded` answer as final, instead of retrying.
    #[arg(long)]
    drop_overloaded: bool,
    /// Each operator's rate limit at one node, in updates per second.
    #[arg(long)]
    operator_rate: Option<u32>,
    /// Report these operators' requests separately.
    #[arg(long, value_delimiter = ',')]
    report_operators: Vec<OperatorId>,
    /// Reserve this many cores for the faulty nodes, which then share none with honest nodes.
    #[arg(long, default_value_t = 0)]
    faulty_cores: usize,
    /// Enable the leaderless fast path on all nodes.
    #[arg(long)]
    fast_path: bool,
    /// Spread the wall clocks of the nodes' protocol evenly from minus to plus this offset.
    #[arg(long, default_value_t = 0)]
    max_clock_offset_ms: u16,
    #[command(flatten)]
    subscribers: SubscriberOptions,
}

/// What the tasks of one replay share.
struct Run {
    testnet: Testnet,
    /// One submitting client per region.
    writers: Vec<Client>,
    operator_keys: Vec<OperatorKey>,
    drop_overloaded: bool,
    faulty_cpus: Vec<usize>,
    timeline: Mutex<Timeline>,
    /// The highest term that an honest node has reported, and its proposer.
    proposer: Mutex<(u64, NodeIndex)>,
    recent_prefixes: RecentPrefixes,
    recorder: Recorder,
}

impl Run {
    fn get_honest_running_nodes(&self) -> NodeSet {
        let timeline = self.timeline.lock();
        self.testnet.get_cluster().get_all_nodes() - timeline.faulty - timeline.get_stopped_nodes()
    }
}

/// Writes the report, and returns an error if the history violates P1 to P4.
pub fn run_replay(options: &ReplayOptions) -> Result<()> {
    let workload = &options.workload_directory;
    let get_file_size = |name| {
        workload
            .join(name)
            .metadata()
            .map(|metadata| metadata.len())
            .with_context(|| format!("cannot read {}", workload.join(name).display()))
    };
    let watched = WatchedPrefixes {
        period: 1
            + (get_file_size(TABLE_FILE)? + get_file_size(TRACE_FILE)?) / WATCHED_WORKLOAD_BYTES,
    };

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
    let mut spec = TestnetSpec::new(options.nodes, base_port);
    spec.max_updates_per_second = options.operator_rate.unwrap_or(spec.max_updates_per_second);
    spec.fast_path = options.fast_path;
    let testnet = Testnet::create(
        &options
            .testnet_directory
            .clone()
            .unwrap_or(temporary_directory.path().join("testnet")),
        &spec,
    )?;
    let actions = read_faults(workload, &testnet)?;

    let harness_program = std::env::current_exe()?;
    let mut start_options = StartOptions::new(harness_program.with_file_name("curlew"));
    if actions.iter().any(ScheduledAction::is_byzantine) || options.max_clock_offset_ms > 0 {
        // A selector can pick any node, and a restart into another program would end a proposer's term.
        (start_options.launch.program, start_options.launch.arguments) = (
            harness_program,
            vec![
                "faulty-node".to_owned(),
                format!("--max-clock-offset-ms={}", options.max_clock_offset_ms),
            ],
        );
    }
    let (honest_cpus, faulty_cpus) = affinity::split_cpus(options.faulty_cores)?;
    start_options.launch.cpus = Some(honest_cpus);
    let _supervisor = testnet.start(&start_options)?;
    testnet.wait_until_ready(SETUP_TIMEOUT)?;

    let build_writer = |region| {
        let state_directory = temporary_directory.path().join(format!("writer-{region}"));
        Client::from_config(
            &ClientConfig {
                state_directory,
                ..testnet.get_client_config(region)
            },
            None,
        )
    };
    let run = Arc::new(Run {
        writers: (0..testnet.get_cluster().get_region_count())
            .map(build_writer)
            .collect::<Result<_, _>>()?,
        operator_keys: (0..OPERATOR_COUNT)
            .map(|id| testnet.load_operator_key(id))
            .collect::<Result<_, _>>()?,
        drop_overloaded: options.drop_overloaded,
        faulty_cpus,
        timeline: Mutex::new(Timeline::new(
            LinkTable::new(testnet.get_topology()),
            testnet.get_cluster(),
        )),
        proposer: Mutex::default(),
        recent_prefixes: RecentPrefixes::new(watched),
        recorder: Recorder::start(watched),
        testnet,
    });
    let report = tokio::runtime::Runtime::new()?.block_on(measure_workload(
        &run,
        options,
        actions,
        temporary_directory.path(),
    ))?;

    std::fs::write(&options.report, serde_json::to_vec_pretty(&report)?)
        .with_context(|| format!("cannot write {}", options.report.display()))?;
    println!("{}", report.format_summary_line());
    let verdict = &report.verdict;
    ensure!(
        verdict.violation_count == 0,
        "violation_count is {}; the first is {:?}",
        verdict.violation_count,
        verdict.violations[0]
    );
    Ok(())
}

async fn measure_workload(
    run: &Arc<Run>,
    options: &ReplayOptions,
    actions: Vec<ScheduledAction>,
    directory: &Path,
) -> Result<Report> {
    let (testnet, workload, region_count) =
        (&run.testnet, &options.workload_directory, run.writers.len());
    let load_start = Instant::now();
    let loaded_height = writers::load_table(run, workload).await?;
    let table_load_s = load_start.elapsed().as_secs_f64();
    eprintln!("loaded the table in {table_load_s:.1} s");

    let (mut readers, mut relays, mut relay_logs) = (JoinSet::new(), Vec::new(), Vec::new());
    for index in 0..options.edge_relays {
        let log = Arc::new(RelayLog {
            region: index % region_count,
            installs: watch::Sender::default(),
        });
        let connector = Connector::from_config(&testnet.get_client_config(log.region), None)?;
        let relay = Relay::start(RelayConfig::new(
            connector,
            directory.join(format!("relay-{index}")),
        ))
        .await?;
        readers.spawn(readers::watch_relay(
            run.clone(),
            index,
            relay.watch_views(),
            log.clone(),
        ));
        relays.push(relay);
        relay_logs.push(log);
    }
    wait_for_relays(&relay_logs, loaded_height, SETUP_TIMEOUT)
        .await
        .context("the relays did not load the table")?;
    for region in 0..region_count {
        readers.spawn(readers::run_regional_reader(
            run.clone(),
            region,
            directory.join(format!("reader-{region}")),
        ));
    }
    readers.spawn(readers::run_pinned_reader(
        run.clone(),
        directory.join("pinned-reader"),
    ));
    readers.spawn(unauthorized::run_unauthorized_writer(
        run.clone(),
        directory.join("unauthorized-writer"),
    ));
    let subscribers = Subscribers::start(testnet, &options.subscribers, &mut readers).await?;
    let monitor = Client::from_config(&testnet.get_direct_client_config(0), None)?;
    wait_for_stable_proposer(run, &monitor, Duration::from_secs(options.warm_up_s)).await?;

    eprintln!("playing the trace");
    let (start, stop_sampler) = (Instant::now(), CancellationToken::new());
    let fault_times_s: Vec<f64> = actions.iter().map(|action| action.at_s).collect();
    let sampler = tokio::spawn(sampler::collect_samples(
        run.clone(),
        monitor,
        subscribers,
        options.subscribers.subscriber_node,
        start,
        stop_sampler.clone(),
    ));
    let faults = tokio::spawn(play_faults(run.clone(), actions, start));
    let outcomes = tokio::task::block_in_place(|| {
        writers::play_trace(run, workload, start, &tokio::runtime::Handle::current())
    })?;
    let applied = faults.await??;
    stop_sampler.cancel();
    let (mut samples, proxy) = (sampler.await??, testnet.get_status()?.proxy);
    sampler::set_bytes_per_update(&mut samples, &outcomes, options.subscribers.subscribers);

    let highest_height = run
        .recorder
        .query_history(|history| history.get_highest_height());
    let final_view = fetch_final_view(run, highest_height).await?;
    // A relay that misses the timeout shows as an infinite edge latency.
    wait_for_relays(&relay_logs, highest_height, RELAY_DRAIN_TIMEOUT)
        .await
        .ok();
    if let Some(ended) = readers.try_join_next() {
        ended??;
    }
    readers.shutdown().await;
    let verdict =
        run.recorder.query_history(move |history| {
            history.check_promises(final_view.get_table().iter().filter_map(
                |record| match record {
                    Record::Route(prefix, entry) => Some((prefix, entry)),
                    Record::Boot(..) => None,
                },
            ))
        });

    let read_attack = |(node, behavior)| {
        Ok(AttackReport {
            node,
            behavior,
            counts: read_counts(&testnet.get_node_config_path(node))?,
        })
    };
    let byzantine = applied
        .behaviors
        .into_iter()
        .map(read_attack)
        .collect::<Result<_>>()?;
    let details = Details {
        table_load_s,
        faults: applied.actions,
        byzantine,
        proxy,
        samples,
    };
    let measurements = Measurements {
        start,
        region_count,
        outcomes,
        relays: relay_logs,
    };
    Ok(measurements.build_report(verdict, details, &fault_times_s, &options.report_operators))
}

/// Waits until each log holds a view at or above `height`. A relay serves a view before it is logged.
async fn wait_for_relays(logs: &[Arc<RelayLog>], height: Height, timeout: Duration) -> Result<()> {
    let deadline = tokio::time::Instant::now() + timeout;
    for log in logs {
        let is_current = |installs: &Vec<(Instant, Height)>| {
            installs
                .last()
                .is_some_and(|(_, installed)| *installed >= height)
        };
        tokio::time::timeout_at(deadline, log.installs.subscribe().wait_for(is_current)).await??;
    }
    Ok(())
}

async fn wait_for_stable_proposer(run: &Run, monitor: &Client, duration: Duration) -> Result<()> {
    let (start, mut stable_since) = (Instant::now(), Instant::now());
    loop {
        let previous = *run.proposer.lock();
        let stale_node_count = sampler::poll_statuses(run, monitor).await;
        if stale_node_count > 0 || previous != *run.proposer.lock() {
            stable_since = Instant::now();
        } else if stable_since.elapsed() >= duration {
            return Ok(());
        }
        ensure!(
            start.elapsed() < SETUP_TIMEOUT,
            "the idle cluster is not stable: term {}, stale_node_count {stale_node_count}",
            previous.0
        );
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// Ends all cuts and outages, and downloads a view at or above `minimum_height`.
async fn fetch_final_view(run: &Arc<Run>, minimum_height: Height) -> Result<View> {
    let nodes = run.timeline.lock().get_stopped_nodes().iter().collect();
    apply_fault(run, Fault::Heal).await?;
    apply_fault(
        run,
        Fault::Restart {
            nodes,
            disk: DiskState::Kept,
        },
    )
    .await?;

    let mut config = FollowerConfig::new(Connector::from_config(
        &run.testnet.get_direct_client_config(0),
        None,
    )?);
    config.minimum_height = minimum_height;
    let mut follower = Follower::start(config, None);
    let deadline = Instant::now() + SETUP_TIMEOUT;
    loop {
        match follower.receive_adoption().await {
            Err(_) if Instant::now() < deadline => {}
            result => {
                return Ok(result
                    .with_context(|| {
                        format!(
                            "no node serves a view at or above the saved height {minimum_height}"
                        )
                    })?
                    .view);
            }
        }
    }
}
