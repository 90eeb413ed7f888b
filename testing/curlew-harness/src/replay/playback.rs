//! The three phases of a measurement: start the readers, play the trace, and stop the readers.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_edge::{Relay, RelayConfig};
use curlew_types::Height;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::actions::ScheduledAction;
use super::clients::ClientMode;
use super::faults::{AppliedFaults, play_faults};
use super::readers::{RelayLog, run_pinned_reader, run_regional_reader, watch_relay};
use super::report::Measurements;
use super::subscribers::{SubscriberOptions, Subscribers};
use super::summary::RelayInstalls;
use super::writers::RetryOptions;
use super::{Run, SETUP_TIMEOUT, sampler, unauthorized, writers};
use crate::workload::{TraceRequest, read_trace};

/// How long relays get after the trace to install its last view.
const RELAY_DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
const STABILITY_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct TraceOptions {
    /// The directory with table.csv, trace.csv and faults.json.
    pub workload_directory: PathBuf,
    #[arg(long, default_value = "per-operator")]
    pub clients: ClientMode,
}

#[derive(Clone, clap::Args)]
pub struct PlaybackOptions {
    /// Full edge relays, assigned to the regions in rotation.
    #[arg(long, default_value_t = 8)]
    pub edge_relays: usize,
    /// The trace starts once the table is loaded and the proposer has not changed for this long.
    #[arg(long, default_value_t = 5)]
    warm_up_s: u64,
    /// The operators' clients connect at their first request of the trace, instead of before it.
    #[arg(long)]
    pub connect_at_start: bool,
    /// These operators have their own clients in either mode.
    #[arg(long, value_delimiter = ',')]
    pub separate_operators: Vec<u32>,
    #[command(flatten)]
    pub retries: RetryOptions,
    /// Later rows of the trace are not played.
    #[arg(skip)]
    pub end_time: Option<Duration>,
    /// Parse this many requests before the trace starts. The parser reads about 1.2 million rows per second.
    #[arg(long, default_value_t = 0)]
    pub read_ahead_requests: usize,
    #[command(flatten)]
    pub subscribers: SubscriberOptions,
}

pub struct Playback<'a> {
    run: &'a Arc<Run>,
    options: &'a PlaybackOptions,
    readers: JoinSet<Result<()>>,
    relays: Vec<(Relay, Arc<RelayLog>)>,
    subscribers: Subscribers,
    trace: Box<dyn Iterator<Item = Result<TraceRequest>>>,
    measurements: Measurements,
}

impl<'a> Playback<'a> {
    /// Returns once the relays hold the height that `load_table` returns, and the proposer is stable.
    pub async fn start_readers(
        run: &'a Arc<Run>,
        workload_directory: &Path,
        options: &'a PlaybackOptions,
        load_table: impl Future<Output = Result<Height>>,
    ) -> Result<Self> {
        let mut term_start = Instant::now();
        let watch_proposer = async {
            loop {
                poll_proposer(run, &mut term_start).await;
                tokio::time::sleep(STABILITY_POLL_INTERVAL).await;
            }
        };
        let loaded_height = tokio::select! {
            height = load_table => height?,
            never = watch_proposer => never,
        };
        let end_time = options.end_time.unwrap_or(Duration::MAX);
        let mut trace = read_trace(workload_directory)?.take_while(move |request| {
            !request
                .as_ref()
                .is_ok_and(|request| request.time >= end_time)
        });
        let parsed: Vec<_> = trace.by_ref().take(options.read_ahead_requests).collect();
        let (mut readers, mut relays, relay_start) = (JoinSet::new(), Vec::new(), Instant::now());
        for (index, &region) in (0..options.edge_relays).zip(run.regions.iter().cycle()) {
            let log = Arc::new(RelayLog {
                region,
                installs: watch::Sender::default(),
            });
            let connector = run.writers.get_gateway(region).get_connector().clone();
            let data_directory = run.directory.path().join(format!("relay-{index}"));
            let relay = Relay::start(RelayConfig::new(connector, data_directory)).await?;
            readers.spawn(watch_relay(
                run.clone(),
                index,
                relay.watch_views(),
                log.clone(),
            ));
            relays.push((relay, log));
        }
        wait_for_relays(&relays, loaded_height, SETUP_TIMEOUT)
            .await
            .context("the relays did not load the table")?;
        let measurements = Measurements {
            relay_load_s: relay_start.elapsed().as_secs_f64(),
            subscriber_count: options.subscribers.subscribers,
            region_count: run.testnet.get_cluster().get_region_count(),
            client_count: run.writers.count_clients(&run.regions),
            ..Measurements::default()
        };
        for &region in &run.regions {
            readers.spawn(run_regional_reader(run.clone(), region));
        }
        readers.spawn(run_pinned_reader(run.clone()));
        readers.spawn(unauthorized::run_unauthorized_writer(run.clone()));
        let subscribers =
            Subscribers::start(&run.testnet, &options.subscribers, &mut readers).await?;
        if !options.connect_at_start {
            writers::connect_operators(run, workload_directory).await?;
        }
        wait_for_stable_proposer(run, term_start, Duration::from_secs(options.warm_up_s)).await?;
        Ok(Self {
            run,
            options,
            readers,
            relays,
            subscribers,
            trace: Box::new(parsed.into_iter().chain(writers::parse_ahead(trace))),
            measurements,
        })
    }

    /// Plays the trace and `actions`, both timed from `start`.
    pub async fn play_trace(
        &mut self,
        start: Instant,
        actions: Vec<ScheduledAction>,
    ) -> Result<AppliedFaults> {
        eprintln!("playing the trace");
        let (run, stop_sampler) = (self.run, CancellationToken::new());
        run.timeline.lock().trace_start = Some(start);
        curlew_client::zz::START.get_or_init(|| start);
        let sampler = tokio::spawn(sampler::collect_samples(
            run.clone(),
            self.subscribers.clone(),
            self.options.subscribers.subscriber_node,
            start,
            stop_sampler.clone(),
        ));
        if let Some(start_s) = self.options.subscribers.subscriber_start_s {
            let subscribers = self.subscribers.clone();
            tokio::spawn(async move {
                tokio::time::sleep_until((start + Duration::from_secs(start_s)).into()).await;
                subscribers.start_subscriptions();
            });
        }
        let faults = tokio::spawn(play_faults(run.clone(), actions, start));
        let runtime = tokio::runtime::Handle::current();
        self.measurements.outcomes = tokio::task::block_in_place(|| {
            writers::play_trace(run, &mut self.trace, start, self.options.retries, &runtime)
        })?;
        let applied = faults.await??;
        if let Some(last) = applied.times_s.last() {
            let first = (*last * 5.0) as usize - 1;
            eprintln!("ZZ {} {}", applied.actions.last().unwrap()["applied_s"], applied.actions.last().unwrap()["fenced_until_s"]);
            eprintln!("XX {}", ((std::time::SystemTime::now() - start.elapsed()).duration_since(std::time::UNIX_EPOCH).unwrap().as_secs_f64() + last));
            eprintln!("ZZ t rcpt late r0:p50,p99 rest:p50,p99 {}", curlew_client::zz::NAMES.join(" "));
            let outcomes = &self.measurements.outcomes;
            let mut sizes = [0; 8];
            outcomes.iter().for_each(|o| sizes[o.region] += 1);
            let busiest = (0..8).max_by_key(|r| sizes[*r]).unwrap();
            for bin in first..first + 34 {
                let is_in = |t: Duration| t.as_millis() as usize / 200 == bin;
                let p = |b: bool| {
                    let mut l = Vec::from_iter(outcomes.iter().filter(|o| is_in(o.scheduled_at) && (o.region == busiest) == b).map(|o| (o.finished_at - o.scheduled_at).as_millis() / 10));
                    l.sort();
                    l.push(0);
                    format!("{},{}", l[l.len() / 2], l[(l.len() - 1) * 99 / 100])
                };
                let receipts = outcomes.iter().filter(|o| is_in(o.finished_at) && matches!(o.reply, super::outcomes::Reply::Receipt(_))).count();
                let late = outcomes.iter().filter(|o| is_in(o.scheduled_at)).map(|o| o.lateness.as_millis()).max().unwrap_or(0);
                let counts = Vec::from_iter(curlew_client::zz::COUNTS[bin].iter().map(|c| match c.load(std::sync::atomic::Ordering::Relaxed) / 10 { 0 => ".".into(), n => n.to_string() }));
                eprintln!("ZZ {:.1} {} {late} {} {} {}", bin as f64 / 5.0 - last, receipts / 10, p(true), p(false), counts.join(" "));
            }
        }
        stop_sampler.cancel();
        self.measurements.samples = sampler.await??;
        Ok(applied)
    }

    /// Waits until the relays hold `final_height`, and stops them and all readers.
    pub async fn stop_readers(mut self, final_height: Height) -> Result<Measurements> {
        // A relay that misses the timeout shows as an infinite edge latency.
        wait_for_relays(&self.relays, final_height, RELAY_DRAIN_TIMEOUT)
            .await
            .ok();
        if let Some(ended) = self.readers.try_join_next() {
            ended??;
        }
        self.readers.shutdown().await;
        let start = self.run.timeline.lock().trace_start;
        let start = start.context("the trace has not been played")?;
        let convert_install =
            |&(time, height): &(Instant, Height)| (time.saturating_duration_since(start), height);
        let relays = self.relays.iter().map(|(_, log)| RelayInstalls {
            region: log.region,
            installs: log.installs.borrow().iter().map(convert_install).collect(),
        });
        Ok(Measurements {
            relays: relays.collect(),
            read_outcomes: std::mem::take(&mut self.run.read_outcomes.lock()),
            ..self.measurements
        })
    }
}

/// Waits until each log holds a view at or above `height`. A relay serves a view before it is logged.
async fn wait_for_relays(
    relays: &[(Relay, Arc<RelayLog>)],
    height: Height,
    timeout: Duration,
) -> Result<()> {
    let deadline = tokio::time::Instant::now() + timeout;
    for (_, log) in relays {
        let is_current = |installs: &Vec<(Instant, Height)>| {
            installs
                .last()
                .is_some_and(|(_, installed)| *installed >= height)
        };
        tokio::time::timeout_at(deadline, log.installs.subscribe().wait_for(is_current)).await??;
    }
    Ok(())
}

/// Sets `term_start` if the proposer has changed, and returns the number of stale nodes.
async fn poll_proposer(run: &Run, term_start: &mut Instant) -> usize {
    let previous = *run.proposer.lock();
    let (stale_node_count, _) = sampler::poll_statuses(run, run.get_measured_nodes()).await;
    if previous != *run.proposer.lock() {
        *term_start = Instant::now();
    }
    stale_node_count
}

async fn wait_for_stable_proposer(
    run: &Run,
    mut term_start: Instant,
    duration: Duration,
) -> Result<()> {
    let start = Instant::now();
    loop {
        let stale_node_count = poll_proposer(run, &mut term_start).await;
        if stale_node_count == 0 && term_start.elapsed() >= duration {
            return Ok(());
        }
        ensure!(
            start.elapsed() < SETUP_TIMEOUT,
            "the idle cluster is not stable: term {}, stale_node_count {stale_node_count}",
            run.proposer.lock().0
        );
        tokio::time::sleep(STABILITY_POLL_INTERVAL).await;
    }
}
