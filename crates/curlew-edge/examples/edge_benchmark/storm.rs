//! Followers that all connect to one server at the same instant.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use curlew_client::follower::{CertificateFollower, FollowerConfig};
use curlew_server::ServerOptions;

use crate::fixture::Fixture;
use crate::process::read_server_cpu_s;
use crate::workload::Workload;

const TIMEOUT: Duration = Duration::from_secs(40);

pub async fn measure_storm(workload: Workload, subscriber_count: usize) -> Result<()> {
    let fixture = Fixture::new();
    let config = FollowerConfig::new(fixture.connector.clone().with_pinned_node(0)?);
    let server = fixture.start_server(0, ServerOptions::default());
    let metrics = server.publisher.get_metrics();
    let _load = workload.start_publishing(fixture, server.publisher.clone());
    let start = Instant::now();
    for _ in 0..subscriber_count {
        let mut follower = CertificateFollower::start_without_table(config.clone());
        tokio::spawn(async move {
            loop {
                follower.receive_certificate().await.ok();
            }
        });
    }
    while metrics.subscribers.get() < subscriber_count as i64 && start.elapsed() < TIMEOUT {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    println!(
        "{} of {subscriber_count} subscribed after {:.1?}: {} failed handshakes, {:.1} s of CPU at both ends",
        metrics.subscribers.get(),
        start.elapsed(),
        metrics.failed_handshakes.get(),
        read_server_cpu_s()?,
    );
    ensure!(start.elapsed() < TIMEOUT, "timeout after {TIMEOUT:?}");
    Ok(())
}
