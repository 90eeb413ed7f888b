//! Replay on several machines. Each step is a command that writes a recording, and the commands
//! share nothing but the testnet directory, the workload and a start time.

mod attack;
mod merge;
mod observe;
mod recording;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use curlew_client::{Client, Connector, get_unix_time_us};
use curlew_testnet::{Host, RegionRef, Testnet, TestnetSpec};
use curlew_types::Height;
use futures::future::join_all;

use self::recording::{Item, Preamble, RecordingWriter, Trailer};
use super::epoch_change::{build_plan, run_change, run_collection};
use super::playback::{Playback, PlaybackOptions, TraceOptions};
use super::recorder::{EventConsumer, HistoryEvent, Recorder};
use super::run::{Run, choose_watched_prefixes, fetch_view};
use super::supervisor::{Programs, run_supervisor};
use super::{ClusterOptions, SETUP_TIMEOUT, compute_compressed_bytes, writers};
use crate::workload::COLLUDING_OPERATOR;

/// Longest wait for `start_time`. A later one is probably in the wrong unit.
const MAX_START_DELAY: Duration = Duration::from_secs(3600);
/// Relays run this long after their process's last request, for the last receipts of other processes.
const RELAY_EXTRA_TIME: Duration = Duration::from_secs(3);
const CERTIFICATE_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum DistributedCommand {
    /// Write a testnet directory for several machines. Each runs `curlew testnet up --host INDEX` on a copy.
    Create {
        #[arg(long)]
        directory: PathBuf,
        #[command(flatten)]
        cluster: ClusterOptions,
        /// The first of 1,000 ports.
        #[arg(long)]
        base_port: u16,
        /// The machines that run nodes, in the order of their indexes.
        #[arg(required = true, value_name = "IP_ADDRESS=REGION")]
        hosts: Vec<Host>,
    },
    /// Like `curlew testnet up --host INDEX`, with nodes that `attack` can turn faulty.
    Up {
        #[arg(long)]
        directory: PathBuf,
        #[arg(long)]
        host: usize,
    },
    /// On a host that runs `up`, apply each `byzantine`, `pause` and `resume` action of a faults file at its time.
    Attack {
        #[arg(long)]
        directory: PathBuf,
        /// The file that `merge` gets too.
        #[arg(long)]
        faults: PathBuf,
        /// The same as that of `play`.
        #[arg(long)]
        start_time: u64,
    },
    /// On a host that runs `up`, record where the time goes during the trace, and run its nodes' subscribers.
    Observe {
        #[command(flatten)]
        options: observe::ObserveOptions,
        #[command(flatten)]
        step: StepOptions,
    },
    /// On a client machine, change the epoch during the trace. All members stay.
    ChangeEpoch {
        /// The same as that of `play`.
        #[arg(long)]
        start_time: u64,
        /// When `curlew admin change-epoch` starts, in seconds since `start_time`.
        #[arg(long)]
        at_s: u32,
        /// Make the two changes of a tombstone collection, 10 s apart.
        #[arg(long)]
        collect_tombstones: bool,
        #[command(flatten)]
        step: StepOptions,
    },
    /// Commit table.csv to the running testnet.
    Load {
        workload_directory: PathBuf,
        #[command(flatten)]
        step: StepOptions,
    },
    /// Play the rows of trace.csv that belong to some regions, and measure those regions' nodes.
    Play {
        #[command(flatten)]
        trace: TraceOptions,
        #[command(flatten)]
        playback: PlaybackOptions,
        #[command(flatten)]
        step: StepOptions,
        /// Region names or indexes.
        #[arg(long, required = true, value_delimiter = ',')]
        regions: Vec<RegionRef>,
        /// When the trace starts, in seconds since the Unix epoch. All processes need the same value.
        /// Without it, the process prints `ready` after its setup, and reads the value from standard input.
        #[arg(long)]
        start_time: Option<u64>,
    },
    /// Record the current table: the final one after every `play` has ended, or one for `merge --earlier-table`.
    SaveTable {
        workload_directory: PathBuf,
        #[command(flatten)]
        step: StepOptions,
    },
    /// Check the recordings of all steps against the promises, and write the report.
    Merge(merge::MergeOptions),
}

#[derive(clap::Args)]
pub struct StepOptions {
    /// A copy of the directory that `create` wrote.
    #[arg(long)]
    directory: PathBuf,
    /// The new file that `merge` reads.
    #[arg(long)]
    recording: PathBuf,
}

type RecordingConsumer = EventConsumer<io::Result<RecordingWriter>>;

impl StepOptions {
    fn create_recording(&self, testnet: &Testnet, workload: &Path) -> Result<RecordingWriter> {
        let preamble = Preamble {
            cluster_id: testnet.get_cluster().get_file().cluster_id,
            watched_period: Some(choose_watched_prefixes(workload)?.period.try_into()?),
        };
        RecordingWriter::create(&self.recording, preamble)
    }

    /// For a step without the workload.
    fn create_host_recording(&self, testnet: &Testnet) -> Result<RecordingWriter> {
        let preamble = Preamble {
            cluster_id: testnet.get_cluster().get_file().cluster_id,
            watched_period: None,
        };
        RecordingWriter::create(&self.recording, preamble)
    }

    fn attach_run(&self, workload: &Path) -> Result<(Run, RecordingConsumer)> {
        let testnet = Testnet::open(&self.directory)?;
        let writer = self.create_recording(&testnet, workload)?;
        let (recorder, consumer) =
            Recorder::start(|events| writer.write_items(events.map(Item::Event)));
        let run = Run::new(testnet, choose_watched_prefixes(workload)?, recorder)?;
        Ok((run, consumer))
    }
}

#[tokio::main]
pub async fn run_distributed(command: DistributedCommand) -> Result<()> {
    match command {
        DistributedCommand::Create {
            directory,
            cluster,
            base_port,
            hosts,
        } => {
            let spec = TestnetSpec {
                operator_count: COLLUDING_OPERATOR as usize + 1,
                ..TestnetSpec::from_hosts(cluster.nodes, base_port, hosts)
            };
            Testnet::create(&directory, &cluster.apply_limits(spec))?;
            Ok(())
        }
        DistributedCommand::Up { directory, host } => run_supervisor(
            &directory,
            Programs::new(None)?.build_launch(true)?,
            Some(host),
        ),
        DistributedCommand::Attack {
            directory,
            faults,
            start_time,
        } => {
            attack::apply_actions(
                &Testnet::open(&directory)?,
                &faults,
                convert_start_time(start_time)?,
            )
            .await
        }
        DistributedCommand::Observe { options, step } => {
            let start = convert_start_time(options.start_time)?;
            let testnet = Testnet::open(&step.directory)?;
            let writer = step.create_host_recording(&testnet)?;
            let trailer = observe::observe_nodes(&testnet, &options, start).await?;
            Ok(writer.write_trailer(&trailer)?)
        }
        DistributedCommand::ChangeEpoch {
            start_time,
            at_s,
            collect_tombstones,
            step,
        } => {
            let start = convert_start_time(start_time)? + Duration::from_secs(at_s.into());
            change_epoch(&step, start, collect_tombstones).await
        }
        DistributedCommand::Load {
            workload_directory,
            step,
        } => load_table(&workload_directory, &step).await,
        DistributedCommand::Play {
            trace,
            playback,
            step,
            regions,
            start_time,
        } => play_regions(&trace, &playback, &step, &regions, start_time).await,
        DistributedCommand::SaveTable {
            workload_directory,
            step,
        } => save_table(&workload_directory, &step).await,
        DistributedCommand::Merge(options) => merge::merge_recordings(&options),
    }
}

async fn change_epoch(step: &StepOptions, start: Instant, collects_tombstones: bool) -> Result<()> {
    let (testnet, programs) = (Testnet::open(&step.directory)?, Programs::new(None)?);
    let writer = step.create_host_recording(&testnet)?;
    let state_directory = tempfile::tempdir()?;
    let connector = Connector::from_config(&testnet.get_client_config(0), None)?;
    let client = Client::new(connector, state_directory.path())?;
    wait_for_new_certificate(&client).await?;
    let (file, mut collection) = (client.get_cluster().get_file(), None);
    tokio::time::sleep_until(start.into()).await;
    match collects_tombstones {
        true => run_collection(&testnet, &programs, file, |new| collection = Some(new)).await?,
        false => run_change(&testnet, &programs, &build_plan(file)).await?,
    };
    let events = collection.map(HistoryEvent::Collection).into_iter();
    Ok((writer.write_items(events.map(Item::Event))?).write_trailer(&Trailer::EpochChange)?)
}

async fn load_table(workload: &Path, step: &StepOptions) -> Result<()> {
    let (run, consumer) = step.attach_run(workload)?;
    let (_, table_load_s) = writers::load_table(&Arc::new(run), workload).await?;
    Ok(consumer
        .finish_events()?
        .write_trailer(&Trailer::Load { table_load_s })?)
}

async fn play_regions(
    trace: &TraceOptions,
    options: &PlaybackOptions,
    step: &StepOptions,
    regions: &[RegionRef],
    start_time: Option<u64>,
) -> Result<()> {
    start_time.map(convert_start_time).transpose()?;
    let workload = &trace.workload_directory;
    let (mut run, consumer) = step.attach_run(workload)?;
    let resolve_region = |region| run.testnet.get_topology().resolve_region(region);
    run.regions = regions
        .iter()
        .map(resolve_region)
        .collect::<Result<_, _>>()?;
    run.writers.add_operators(
        workload,
        trace.clients,
        &options.separate_operators,
        &run.regions,
    )?;
    let run = Arc::new(run);
    let client = run.writers.build_client(run.regions[0], "heights")?;
    let mut playback =
        Playback::start_readers(&run, workload, options, wait_for_new_certificate(&client)).await?;
    connect_gateways(&run).await;

    let start_time = match start_time {
        Some(start_time) => start_time,
        None => tokio::task::spawn_blocking(read_start_time).await??,
    };
    let start = convert_start_time(start_time)?;
    tokio::time::sleep_until(start.into()).await;
    playback.play_trace(start, Vec::new()).await?;
    tokio::time::sleep(RELAY_EXTRA_TIME).await;
    let final_height = *run.highest_height.lock();
    let trailer = Trailer::Play {
        start_time,
        regions: run.regions.clone(),
        measurements: playback.stop_readers(final_height).await?,
    };
    Ok(consumer.finish_events()?.write_trailer(&trailer)?)
}

/// Opens each gateway's connections to its region, as loading the table does in a local replay.
async fn connect_gateways(run: &Run) {
    for &region in &run.regions {
        let nodes = run.testnet.get_cluster().get_region_nodes(region);
        join_all(
            nodes
                .iter()
                .map(|node| run.writers.get_gateway(region).get_status(node)),
        )
        .await;
    }
}

fn read_start_time() -> Result<u64> {
    println!("ready");
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    (line.trim().parse()).with_context(|| {
        format!("start_time on standard input is {line:?}, expected seconds since the Unix epoch")
    })
}

fn convert_start_time(start_time: u64) -> Result<Instant> {
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let delay = (Duration::from_secs(start_time).checked_sub(now))
        .filter(|delay| *delay <= MAX_START_DELAY)
        .with_context(|| {
            format!(
                "start_time is {start_time}, expected up to {MAX_START_DELAY:?} after the current time {}",
                now.as_secs()
            )
        })?;
    Ok(Instant::now() + delay)
}

/// Returns the height of a view that was proposed after this call began.
async fn wait_for_new_certificate(client: &Client) -> Result<Height> {
    let start_us = get_unix_time_us();
    let poll_certificates = async {
        loop {
            match client
                .read_certificate()
                .await
                .map(|read| *read.certificate.get_header())
            {
                Ok(header) if header.timestamp_us >= start_us => return header.height,
                _ => tokio::time::sleep(CERTIFICATE_POLL_INTERVAL).await,
            }
        }
    };
    tokio::time::timeout(SETUP_TIMEOUT, poll_certificates)
        .await
        .with_context(|| format!("the testnet certified no view within {SETUP_TIMEOUT:?}"))
}

async fn save_table(workload: &Path, step: &StepOptions) -> Result<()> {
    let testnet = Testnet::open(&step.directory)?;
    let writer = step.create_recording(&testnet, workload)?;
    let state_directory = tempfile::tempdir()?;
    let connector = Connector::from_config(&testnet.get_client_config(0), None)?;
    let client = Client::new(connector, state_directory.path())?;
    let view = fetch_view(&testnet, wait_for_new_certificate(&client).await?).await?;
    let entries = writers::iter_final_entries(view.get_table());
    let writer =
        writer.write_items(entries.map(|(prefix, entry)| Item::FinalEntry(prefix, entry)))?;
    Ok(writer.write_trailer(&Trailer::FinalTable {
        height: view.get_height(),
        root: view.get_table().get_root(),
        compressed_table_bytes: compute_compressed_bytes(view.get_table()),
    })?)
}
