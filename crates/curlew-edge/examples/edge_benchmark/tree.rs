//! A chain of relays in one process, below a server in another.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_client::follower::Upstream;
use curlew_client::get_unix_time_us;
use curlew_edge::{KernelConfig, Relay, RelayConfig};
use curlew_server::ServerOptions;
use curlew_types::Header;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::fixture::Fixture;
use crate::kernel::wait_until_idle;
use crate::kernel_delay::create_gateways;
use crate::process::{load_connector, read_process_cpu_s, save_connector, spawn_child};
use crate::workload::{Workload, format_delays};

const DURATION: Duration = Duration::from_secs(10);

pub async fn measure_tree(
    workload: Workload,
    level_count: usize,
    has_kernel_table: bool,
) -> Result<()> {
    let (workload, subcommand) = match has_kernel_table {
        true => (create_gateways(workload)?, "follow-into-kernel"),
        false => (workload, "follow"),
    };
    let fixture = Fixture::new();
    let directory = save_connector(&fixture.connector)?;
    let server = fixture.start_server(0, ServerOptions::default());
    let _load = workload.start_publishing(fixture, server.publisher.clone());
    let status = spawn_child(subcommand, directory.path(), level_count)?
        .wait()
        .await?;
    ensure!(status.success(), "the relay process failed");
    Ok(())
}

pub async fn run_relays(
    directory: &Path,
    level_count: usize,
    has_kernel_table: bool,
) -> Result<()> {
    let mut relays = Vec::<Relay>::new();
    for level in 0..level_count {
        // Relays of one connector would share the verification of certificates.
        let connector = load_connector(directory)?;
        let mut config = RelayConfig::new(connector, directory.join(format!("relay-{level}")));
        config.grpc_listen = (level + 1 < level_count).then(|| ([127, 0, 0, 1], 0).into());
        config.kernel = (has_kernel_table && level == 0).then(|| KernelConfig::new(254));
        if let Some(upstream) = relays.last() {
            let address = upstream.get_grpc_address().context("no gRPC address")?;
            config.follower.upstream_relays = vec![address.to_string()];
        }
        let relay = Relay::start(config).await?;
        relay.watch_views().wait_for(Option::is_some).await?;
        wait_until_idle(&relay).await;
        println!("level {level} has loaded the table");
        relays.push(relay);
    }
    sleep(Duration::from_secs(2)).await;
    let (start, start_cpu_s) = (Instant::now(), read_process_cpu_s());
    let delays = join_all(relays.iter().map(record_delays_us)).await;
    let core_count = (read_process_cpu_s() - start_cpu_s) / start.elapsed().as_secs_f64();
    for (level, (relay, (view_count, delays_us))) in relays.iter().zip(delays).enumerate() {
        let upstream = relay.get_follower_status().upstream;
        ensure!(
            level == 0 || matches!(upstream, Some(Upstream::Relay(_))),
            "level {level} follows {upstream:?}, expected a relay"
        );
        let view_rate = view_count as f64 / DURATION.as_secs_f64();
        let delays = format_delays(delays_us);
        println!("level {level}: {view_rate:.0} views/s, served after {delays}");
    }
    println!("{:.3} cores per relay", core_count / level_count as f64);
    Ok(())
}

/// Returns the number of views that `relay` served, and the time from each view's timestamp until it
/// served that one or a later one.
async fn record_delays_us(relay: &Relay) -> (usize, Vec<u64>) {
    let (mut views, mut view_count, mut delays_us) = (relay.watch_views(), 0, Vec::new());
    let record_views = async {
        let mut previous = None::<Header>;
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            let header = *view.expect("it had a view").get_certificate().get_header();
            view_count += 1;
            if let Some(previous) = previous.replace(header) {
                // The skipped views were evenly spaced.
                let count = header.height.sequence - previous.height.sequence;
                let interval_us = (header.timestamp_us - previous.timestamp_us) / count;
                let age_us = get_unix_time_us().saturating_sub(header.timestamp_us);
                delays_us.extend((0..count).map(|index| age_us + index * interval_us));
            }
        }
    };
    timeout(DURATION, record_views).await.ok();
    (view_count, delays_us)
}
