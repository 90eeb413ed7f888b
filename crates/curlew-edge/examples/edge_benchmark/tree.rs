//! A chain of relays in one process, below a server in another.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_client::follower::Upstream;
use curlew_client::get_unix_time_us;
use curlew_edge::{Relay, RelayConfig};
use curlew_server::ServerOptions;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::fixture::Fixture;
use crate::process::{load_connector, read_process_cpu_s, save_connector, spawn_child};
use crate::workload::{Workload, format_delays};

const DURATION: Duration = Duration::from_secs(10);

pub async fn measure_tree(workload: Workload, level_count: usize) -> Result<()> {
    let fixture = Fixture::new();
    let directory = save_connector(&fixture.connector)?;
    let server = fixture.start_server(0, ServerOptions::default());
    let _load = workload.start_publishing(fixture, server.publisher.clone());
    let status = spawn_child("follow", directory.path(), level_count)?
        .wait()
        .await?;
    ensure!(status.success(), "the relay process failed");
    Ok(())
}

pub async fn run_relays(directory: &Path, level_count: usize) -> Result<()> {
    let mut relays = Vec::<Relay>::new();
    for level in 0..level_count {
        // Relays of one connector would share the verification of certificates.
        let connector = load_connector(directory)?;
        let mut config = RelayConfig::new(connector, directory.join(format!("relay-{level}")));
        config.grpc_listen = (level + 1 < level_count).then(|| ([127, 0, 0, 1], 0).into());
        if let Some(upstream) = relays.last() {
            let address = upstream.get_grpc_address().context("no gRPC address")?;
            config.follower.upstream_relays = vec![address.to_string()];
        }
        let relay = Relay::start(config).await?;
        relay.watch_views().wait_for(Option::is_some).await?;
        relays.push(relay);
    }
    sleep(Duration::from_secs(2)).await;
    let (start, start_cpu_s) = (Instant::now(), read_process_cpu_s());
    let delays = join_all(relays.iter().map(record_delays_us)).await;
    let core_count = (read_process_cpu_s() - start_cpu_s) / start.elapsed().as_secs_f64();
    for (level, (relay, delays_us)) in relays.iter().zip(delays).enumerate() {
        let upstream = relay.get_follower_status().upstream;
        ensure!(
            level == 0 || matches!(upstream, Some(Upstream::Relay(_))),
            "level {level} follows {upstream:?}, expected a relay"
        );
        let view_rate = delays_us.len() as f64 / DURATION.as_secs_f64();
        let delays = format_delays(delays_us);
        println!("level {level}: {view_rate:.0} views/s, served after {delays}");
    }
    println!("{:.3} cores per relay", core_count / level_count as f64);
    Ok(())
}

/// Returns the time from each view's timestamp until `relay` served it.
async fn record_delays_us(relay: &Relay) -> Vec<u64> {
    let (mut views, mut delays_us) = (relay.watch_views(), Vec::new());
    let record_views = async {
        while views.changed().await.is_ok() {
            if let Some(view) = &*views.borrow_and_update() {
                let age = view.get_certificate().get_age(get_unix_time_us());
                delays_us.push(age.as_micros() as u64);
            }
        }
    };
    timeout(DURATION, record_views).await.ok();
    delays_us
}
