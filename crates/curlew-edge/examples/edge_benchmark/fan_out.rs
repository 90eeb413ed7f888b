//! One server in this process, and its subscribers, each on its own TLS connection, in another.

use std::fs;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use curlew_client::fleet::{RelayReport, Reporter};
use curlew_client::follower::{CertificateFollower, FollowerConfig, Subscription};
use curlew_client::{Connector, get_unix_time_us};
use curlew_fleet::{MAX_REGISTRY_BYTES, RelayRegistry};
use curlew_server::ServerOptions;
use curlew_table::Delta;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::fixture::Fixture;
use crate::process::{read_process_cpu_s, read_server_cpu_s, save_connector, spawn_child};
use crate::workload::{Workload, format_delays, list_delays_us};

const WARM_UP: Duration = Duration::from_secs(2);
const DURATION: Duration = Duration::from_secs(10);
/// One subscriber in this many decodes its deltas to measure the delay. The others verify the
/// certificates, and send delivery reports.
const SAMPLING_INTERVAL: usize = 19;

pub async fn measure_fan_out(
    workload: Workload,
    subscriber_count: usize,
    update_interval: Option<Duration>,
) -> Result<()> {
    let fixture = Fixture::new();
    let directory = save_connector(&fixture.connector)?;
    let mut options = ServerOptions::default();
    options.update_interval = update_interval.unwrap_or(options.update_interval);
    let server = fixture.start_server(0, options.clone());
    let metrics = server.publisher.get_metrics();
    let _load = workload.start_publishing(fixture, server.publisher.clone());
    sleep(Duration::from_secs(1)).await;

    let initial_kib = read_resident_kib()?;
    let mut subscribers = spawn_child("subscribe", directory.path(), subscriber_count)?;
    while metrics.subscribers.get() < subscriber_count as i64 {
        ensure!(
            subscribers.try_wait()?.is_none(),
            "the subscriber process ended early"
        );
        sleep(Duration::from_millis(10)).await;
    }
    sleep(WARM_UP).await;
    let added_kib = read_resident_kib()? - initial_kib;
    let (start_cpu_s, start_bytes) = (read_server_cpu_s()?, metrics.sent_delta_bytes.get());
    sleep(DURATION).await;
    ensure!(
        metrics.subscribers.get() == subscriber_count as i64,
        "only {} subscribers are connected",
        metrics.subscribers.get()
    );
    let update_count =
        (workload.updates_per_second * subscriber_count) as f64 * DURATION.as_secs_f64();
    println!(
        "{subscriber_count} subscribers, update_interval {:?}: {:.2} cores, {:.1} bytes of delta and certificate per update, {} KiB per subscriber, {} of {} deltas merged for laggards",
        options.update_interval,
        (read_server_cpu_s()? - start_cpu_s) / DURATION.as_secs_f64(),
        (metrics.sent_delta_bytes.get() - start_bytes) as f64 / update_count,
        added_kib / subscriber_count as i64,
        metrics.merged_deltas.get(),
        metrics.encoded_deltas.get(),
    );
    ensure!(
        subscribers.wait().await?.success(),
        "the subscriber process failed"
    );
    Ok(())
}

/// Returns once it has the first certificate. It then runs until the process ends.
async fn start_follower(config: FollowerConfig, name: String) -> Result<()> {
    let connector = config.get_connector().clone();
    let mut follower = CertificateFollower::start_without_table(config);
    let installed_height = Some(follower.receive_certificate().await?.get_height());
    let registry = RelayRegistry::new(MAX_REGISTRY_BYTES, 0, std::time::Instant::now());
    let reporter = Reporter::new(&connector, &follower, Arc::new(Mutex::new(registry)));
    tokio::spawn(reporter.send_reports(move || RelayReport {
        name: name.clone(),
        installed_height,
        ..RelayReport::default()
    }));
    tokio::spawn(async move { while follower.receive_certificate().await.is_ok() {} });
    Ok(())
}

pub async fn run_subscribers(connector: Connector, count: usize) -> Result<()> {
    // Set once every subscriber is connected.
    let start = Arc::new(OnceLock::new());
    let config = FollowerConfig::new(connector.clone().with_pinned_node(0)?);
    let (mut subscribers, mut followers) = (JoinSet::new(), JoinSet::new());
    for index in 0..count {
        if index % SAMPLING_INTERVAL > 0 {
            followers.spawn(start_follower(
                config.clone(),
                format!("subscriber-{index}"),
            ));
            // The reports of real relays are not simultaneous.
            sleep(Duration::from_millis(1)).await;
            continue;
        }
        let mut subscription = Subscription::open(connector.connect_node(0)?, None, true).await?;
        let start = Arc::clone(&start);
        let get_elapsed = move || start.get().map_or(Duration::ZERO, Instant::elapsed);
        subscribers.spawn(async move {
            let mut delays_us = Vec::new();
            while get_elapsed() < WARM_UP + DURATION + Duration::from_secs(2) {
                let update = subscription.receive_update().await?;
                if get_elapsed() > WARM_UP && !update.delta.is_empty() {
                    let now_us = get_unix_time_us();
                    delays_us.extend(list_delays_us(
                        &Delta::decode(&update.delta, 1 << 20)?,
                        now_us,
                    ));
                }
            }
            anyhow::Ok(delays_us)
        });
    }
    (followers.join_all().await.into_iter()).collect::<Result<()>>()?;
    let (start, start_cpu_s) = (start.get_or_init(Instant::now), read_process_cpu_s());
    let delays_us: Vec<_> = subscribers
        .join_all()
        .await
        .into_iter()
        .collect::<Result<_>>()?;
    println!(
        "delay from view to subscriber: {}; the subscribers took {:.2} cores",
        format_delays(delays_us.concat()),
        (read_process_cpu_s() - start_cpu_s) / start.elapsed().as_secs_f64()
    );
    Ok(())
}

fn read_resident_kib() -> Result<i64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let value = status
        .split_whitespace()
        .skip_while(|word| *word != "VmRSS:")
        .nth(1);
    Ok(value.context("/proc/self/status has no VmRSS")?.parse()?)
}
