//! One server in this process, and its subscribers, each on its own TLS connection, in another.

use std::fs;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use curlew_client::follower::Subscription;
use curlew_client::{Connector, get_unix_time_us};
use curlew_server::ServerOptions;
use curlew_table::Delta;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::fixture::Fixture;
use crate::process::{read_server_cpu_s, save_connector, spawn_child};
use crate::workload::{Workload, format_delays, list_delays_us};

const WARM_UP: Duration = Duration::from_secs(2);
const DURATION: Duration = Duration::from_secs(10);
/// One subscriber in this many decodes its deltas to measure the delay.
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

pub async fn run_subscribers(connector: Connector, count: usize) -> Result<()> {
    // Set once every subscriber is connected.
    let start = Arc::new(OnceLock::new());
    let mut subscribers = JoinSet::new();
    for index in 0..count {
        let mut subscription = Subscription::open(connector.connect_node(0)?, None, true).await?;
        let start = Arc::clone(&start);
        let get_elapsed = move || start.get().map_or(Duration::ZERO, Instant::elapsed);
        subscribers.spawn(async move {
            let mut delays_us = Vec::new();
            while get_elapsed() < WARM_UP + DURATION + Duration::from_secs(2) {
                let update = subscription.receive_update().await?;
                if index % SAMPLING_INTERVAL == 0
                    && get_elapsed() > WARM_UP
                    && !update.delta.is_empty()
                {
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
    start.get_or_init(Instant::now);
    let delays_us: Vec<_> = subscribers
        .join_all()
        .await
        .into_iter()
        .collect::<Result<_>>()?;
    println!(
        "delay from view to subscriber: {}",
        format_delays(delays_us.concat())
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
