//! The three phases of a measurement: start the readers, play the trace, and stop the readers.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_edge::{Relay, RelayConfig};
use curlew_types::Height;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::actions::ScheduledAction;
use super::faults::{AppliedFaults, play_faults};
use super::readers::{RelayLog, run_pinned_reader, run_regional_reader, watch_relay};
use super::report::{Measurements, RelayInstalls};
use super::subscribers::{SubscriberOptions, Subscribers};
use super::{Run, SETUP_TIMEOUT, sampler, unauthorized, writers};
use crate::workload::{TraceRequest, read_trace};

/// How long relays get after the trace to install its last view.
const RELAY_DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
const STABILITY_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct PlaybackOptions {
    /// The directory with table.csv, trace.csv and faults.json.
    pub workload_directory: PathBuf,
    /// Full edge relays, assigned to the regions in rotation.
    #[arg(long, default_value_t = 8)]
    edge_relays: usize,
    /// The trace starts once the table is loaded and the proposer has not changed for this long.
    #[arg(long, default_value_t = 5)]
    warm_up_s: u64,
    /// Count an `overloaded` answer as final, instead of retrying.
    #[arg(long)]
    pub drop_overloaded: bool,
    /// Parse this many requests before the trace starts. The parser reads about 1.2 million rows per second.
    #[arg(long, default_value_t = 0)]
    read_ahead_requests: usize,
    #[command(flatten)]
    subscribers: SubscriberOptions,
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
    /// Returns once the relays hold `loaded_height` and the proposer is stable.
    pub async fn start_readers(
        run: &'a Arc<Run>,
        options: &'a PlaybackOptions,
        loaded_height: Height,
    ) -> Result<Self> {
        let mut trace = read_trace(&options.workload_directory)?;
        let parsed: Vec<_> = trace.by_ref().take(options.read_ahead_requests).collect();
        let (mut readers, mut relays, relay_start) = (JoinSet::new(), Vec::new(), Instant::now());
        for (index, &region) in (0..options.edge_relays).zip(run.regions.iter().cycle()) {
            let log = Arc::new(RelayLog {
                region,
                installs: watch::Sender::default(),
            });
            let connector = run.writers[region].get_connector().clone();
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
            region_count: run.writers.len(),
            ..Measurements::default()
        };
        for &region in &run.regions {
            readers.spawn(run_regional_reader(run.clone(), region));
        }
        readers.spawn(run_pinned_reader(run.clone()));
        readers.spawn(unauthorized::run_unauthorized_writer(run.clone()));
        let subscribers =
            Subscribers::start(&run.testnet, &options.subscribers, &mut readers).await?;
        wait_for_stable_proposer(run, Duration::from_secs(options.warm_up_s)).await?;
        Ok(Self {
            run,
            options,
            readers,
            relays,
            subscribers,
            trace: Box::new(parsed.into_iter().chain(trace)),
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
        let sampler = tokio::spawn(sampler::collect_samples(
            run.clone(),
            self.subscribers.clone(),
            self.options.subscribers.subscriber_node,
            start,
            stop_sampler.clone(),
        ));
        let faults = tokio::spawn(play_faults(run.clone(), actions, start));
        let runtime = tokio::runtime::Handle::current();
        self.measurements.outcomes = tokio::task::block_in_place(|| {
            writers::play_trace(run, &mut self.trace, start, &runtime)
        })?;
        let applied = faults.await??;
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

async fn wait_for_stable_proposer(run: &Run, duration: Duration) -> Result<()> {
    let (start, mut stable_since) = (Instant::now(), Instant::now());
    loop {
        let previous = *run.proposer.lock();
        let (stale_node_count, _) = sampler::poll_statuses(run).await;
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
        tokio::time::sleep(STABILITY_POLL_INTERVAL).await;
    }
}
