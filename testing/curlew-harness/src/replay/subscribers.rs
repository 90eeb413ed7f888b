//! Lightweight subscribers: real connections that verify certificates, report their height and keep no table.
//! After a gap in the deltas they download the table, as a relay does.
//!
//! They run in child processes, each of which prints its totals as lines of JSON.

use std::io::Write;
use std::iter::Sum;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use curlew_client::fleet::{RelayReport, Reporter};
use curlew_client::follower::{CertificateFollower, FollowerConfig, FollowerStatus};
use curlew_client::{Connector, get_unix_time_us};
use curlew_fleet::{MAX_REGISTRY_BYTES, RelayRegistry};
use curlew_testnet::Testnet;
use curlew_types::{Height, NodeIndex};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::SETUP_TIMEOUT;
use super::sampler::{STALE_AGE_MS, read_cpu_s};

/// Subscribers of one process. Each may open 16 connections while it
/// searches for an upstream, so a process needs up to 16,000 descriptors.
const MAX_PROCESS_SUBSCRIBER_COUNT: usize = 1000;
/// glibc would otherwise unmap the buffers of each large release, and fault them in again for the next.
const ALLOCATOR_SETTINGS: &str =
    "glibc.malloc.trim_threshold=268435456:glibc.malloc.mmap_threshold=33554432";
/// Subscribers that start per second, over all processes.
const RAMP_RATE: usize = 2000;
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REPORT_AGE: Duration = Duration::from_secs(1);

#[derive(Clone, clap::Args)]
pub struct SubscriberOptions {
    /// Lightweight subscribers, spread over the regions. They connect without the proxy.
    #[arg(long, default_value_t = 0)]
    pub subscribers: usize,
    /// The only node that the subscribers use. Samples report its CPU time.
    #[arg(long)]
    pub subscriber_node: Option<NodeIndex>,
    /// The subscribers all start at this second of the trace, and download the table.
    #[arg(long)]
    pub subscriber_start_s: Option<u64>,
}

#[derive(clap::Args)]
pub struct SubscriberProcessOptions {
    testnet_directory: PathBuf,
    #[command(flatten)]
    options: SubscriberOptions,
    /// The subscribers start evenly over this time.
    #[arg(long)]
    ramp_ms: usize,
}

/// Totals since the subscribers started, before the trace.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SubscriberTotals {
    pub connected_count: usize,
    /// Those whose last verified certificate is younger than [`STALE_AGE_MS`].
    pub current_count: usize,
    /// Subscriptions opened, including each subscriber's first.
    pub subscription_count: u64,
    /// Table downloads started.
    pub transfer_count: u64,
    /// Verified certificates delivered.
    pub view_count: u64,
    /// Deltas and certificates, without gRPC and TLS framing.
    pub received_bytes: u64,
    /// CPU time of the subscribers' processes.
    pub cpu_s: f64,
}

impl Sum for SubscriberTotals {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        for totals in parts {
            sum.connected_count += totals.connected_count;
            sum.current_count += totals.current_count;
            sum.subscription_count += totals.subscription_count;
            sum.transfer_count += totals.transfer_count;
            sum.view_count += totals.view_count;
            sum.received_bytes += totals.received_bytes;
            sum.cpu_s += totals.cpu_s;
        }
        sum
    }
}

struct Process {
    id: u32,
    /// The process starts its subscribers once this is closed.
    stdin: Option<ChildStdin>,
    totals: SubscriberTotals,
    reported_at: Instant,
}

/// The last totals of each child process.
#[derive(Clone, Default)]
pub struct Subscribers(Arc<Mutex<Vec<Process>>>);

impl Subscribers {
    /// Starts the processes, and without `subscriber_start_s` waits until every subscriber is connected. A process ends with its
    /// task in `tasks`, or at its first report after this process has ended.
    pub async fn start(
        testnet: &Testnet,
        options: &SubscriberOptions,
        tasks: &mut JoinSet<Result<()>>,
    ) -> Result<Self> {
        let process_count = options.subscribers.div_ceil(MAX_PROCESS_SUBSCRIBER_COUNT);
        let subscribers = Self::default();
        let ramp_ms = options.subscribers * 1000 / RAMP_RATE;
        for index in 0..process_count {
            let subscriber_count = (options.subscribers + index) / process_count;
            let node = options.subscriber_node;
            let mut child = Command::new(std::env::current_exe()?)
                .arg("subscribers")
                .arg(testnet.get_directory())
                .arg(format!("--subscribers={subscriber_count}"))
                .arg(format!("--ramp-ms={ramp_ms}"))
                .args(node.map(|node| format!("--subscriber-node={node}")))
                .args(
                    (options.subscriber_start_s)
                        .map(|start_s| format!("--subscriber-start-s={start_s}")),
                )
                .env("GLIBC_TUNABLES", ALLOCATOR_SETTINGS)
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .kill_on_drop(true)
                .spawn()?;
            subscribers.0.lock().push(Process {
                id: child.id().context("the subscriber process has ended")?,
                stdin: child.stdin.take(),
                totals: SubscriberTotals::default(),
                reported_at: Instant::now(),
            });
            tasks.spawn(subscribers.clone().read_reports(index, child));
        }
        if options.subscriber_start_s.is_some() {
            return Ok(subscribers);
        }
        subscribers.start_subscriptions();
        let deadline = Instant::now() + Duration::from_millis(ramp_ms as u64) + SETUP_TIMEOUT;
        loop {
            let totals = subscribers.get_totals();
            if totals.connected_count == options.subscribers {
                return Ok(subscribers);
            }
            if let Some(ended) = tasks.try_join_next() {
                ended??;
            }
            ensure!(
                Instant::now() < deadline,
                "expected {} connected subscribers, found {totals:?}",
                options.subscribers
            );
            sleep(REPORT_INTERVAL).await;
        }
    }

    /// Call it at `subscriber_start_s`.
    pub fn start_subscriptions(&self) {
        (self.0.lock().iter_mut()).for_each(|process| process.stdin = None);
    }

    async fn read_reports(self, index: usize, mut child: Child) -> Result<()> {
        let mut lines = BufReader::new(child.stdout.take().expect("stdout is piped")).lines();
        loop {
            let line = lines.next_line().await?;
            let line = line.with_context(|| format!("subscriber process {index} has ended"))?;
            let process = &mut self.0.lock()[index];
            (process.totals, process.reported_at) = (serde_json::from_str(&line)?, Instant::now());
        }
    }

    /// Lets the processes run only on idle processors, since relays take none from the nodes.
    pub fn yield_processors(&self) -> Result<()> {
        for process in self.0.lock().iter() {
            let mut command = std::process::Command::new("chrt");
            command.args([
                "--all-tasks",
                "--idle",
                "--pid",
                "0",
                &process.id.to_string(),
            ]);
            let status = command.status().context("cannot run chrt")?;
            ensure!(status.success(), "chrt has ended with {status}");
        }
        Ok(())
    }

    /// No subscriber of a process that has stopped reporting counts as current.
    pub fn get_totals(&self) -> SubscriberTotals {
        let get_process_totals = |process: &Process| SubscriberTotals {
            current_count: process.totals.current_count
                * usize::from(process.reported_at.elapsed() < MAX_REPORT_AGE),
            ..process.totals
        };
        self.0.lock().iter().map(get_process_totals).sum()
    }
}

struct Subscriber {
    status: watch::Receiver<FollowerStatus>,
    view_count: AtomicU64,
    view_timestamp_us: AtomicU64,
    height: Mutex<Option<Height>>,
}

impl Subscriber {
    fn start(config: FollowerConfig, name: String, height: Height) -> Arc<Self> {
        let connector = config.get_connector().clone();
        let mut follower = CertificateFollower::start_like_relay(config, height);
        let subscriber = Arc::new(Self {
            status: follower.watch_status(),
            view_count: 0.into(),
            view_timestamp_us: 0.into(),
            height: Mutex::default(),
        });
        let registry = RelayRegistry::new(MAX_REGISTRY_BYTES, 0, std::time::Instant::now());
        let reporter = Reporter::new(&connector, &follower, Arc::new(Mutex::new(registry)));
        let reported = subscriber.clone();
        tokio::spawn(reporter.send_reports(move || RelayReport {
            name: name.clone(),
            installed_height: *reported.height.lock(),
            installed_age_ms: reported.get_age_ms(get_unix_time_us()),
            ..RelayReport::default()
        }));
        let progress = subscriber.clone();
        tokio::spawn(async move {
            loop {
                // After an error the follower keeps trying.
                if let Ok(certificate) = follower.receive_certificate().await {
                    let timestamp_us = certificate.get_header().timestamp_us;
                    progress.view_timestamp_us.store(timestamp_us, Relaxed);
                    *progress.height.lock() = Some(certificate.get_height());
                    progress.view_count.fetch_add(1, Relaxed);
                }
            }
        });
        subscriber
    }

    fn get_age_ms(&self, now_us: u64) -> u64 {
        now_us.saturating_sub(self.view_timestamp_us.load(Relaxed)) / 1000
    }

    fn add_to_totals(&self, totals: &mut SubscriberTotals, now_us: u64) {
        let status = self.status.borrow();
        let age_ms = self.get_age_ms(now_us);
        totals.connected_count += usize::from(status.upstream.is_some());
        totals.current_count += usize::from(age_ms < STALE_AGE_MS);
        totals.subscription_count += status.subscription_count;
        totals.transfer_count += status.transfer_count;
        totals.view_count += self.view_count.load(Relaxed);
        totals.received_bytes += status.delta_bytes;
    }
}

async fn receive_height(config: FollowerConfig) -> Height {
    let mut follower = CertificateFollower::start_without_table(config);
    loop {
        // After an error the follower keeps trying.
        if let Ok(certificate) = follower.receive_certificate().await {
            return certificate.get_height();
        }
    }
}

/// The body of a child process. Runs until its standard output is closed.
///
/// One thread would need over 12 s to receive 334 tables. Four cost a sixth more for the deltas.
#[tokio::main(worker_threads = 2)]
pub async fn run_subscribers(process: &SubscriberProcessOptions) -> Result<()> {
    curlew_server::raise_descriptor_limit()?;
    let (testnet, options) = (Testnet::open(&process.testnet_directory)?, &process.options);
    let mut connector = Connector::from_config(&testnet.get_direct_client_config(0), None)?;
    if let Some(node) = options.subscriber_node {
        connector = connector.with_pinned_node(node)?;
    }
    let config = FollowerConfig::new(connector);
    std::io::stdin().read_line(&mut String::new())?;
    let (height, ramp_ms) = match options.subscriber_start_s {
        Some(_) => (Height::default(), 0),
        None => (
            timeout(SETUP_TIMEOUT, receive_height(config.clone())).await?,
            process.ramp_ms,
        ),
    };
    let region_count = testnet.get_cluster().get_region_count();
    let (start, mut subscribers) = (Instant::now(), Vec::new());
    loop {
        let elapsed_ms = start.elapsed().as_millis() as usize;
        let due_count = options.subscribers * elapsed_ms / ramp_ms.max(1);
        for index in subscribers.len()..due_count.min(options.subscribers) {
            let config = config.clone().with_region(index % region_count);
            let name = format!("subscriber-{}-{index}", std::process::id());
            subscribers.push(Subscriber::start(config, name, height));
        }
        let mut totals = SubscriberTotals {
            cpu_s: read_cpu_s(std::process::id()),
            ..SubscriberTotals::default()
        };
        let now_us = get_unix_time_us();
        for subscriber in &subscribers {
            subscriber.add_to_totals(&mut totals, now_us);
        }
        if writeln!(std::io::stdout(), "{}", serde_json::to_string(&totals)?).is_err() {
            return Ok(());
        }
        sleep(REPORT_INTERVAL).await;
    }
}
