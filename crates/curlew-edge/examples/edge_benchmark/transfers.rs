//! Readers that all fetch the table from one server at the same instant, in another process.
//!
//! A few are followers that verify it. The others only receive it, since each follower needs about
//! 2 s of CPU time.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_client::Connector;
use curlew_client::follower::{Follower, FollowerConfig, Subscription};
use curlew_rpc::proto::GetSnapshotRequest;
use curlew_rpc::proto::views_client::ViewsClient;
use curlew_server::ServerOptions;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::fixture::Fixture;
use crate::process::{read_server_cpu_s, save_connector, spawn_child};
use crate::workload::Workload;

const FOLLOWER_COUNT: usize = 2;

pub async fn measure_transfers(workload: Workload, reader_count: usize) -> Result<()> {
    let fixture = Fixture::new();
    let directory = save_connector(&fixture.connector)?;
    let server = fixture.start_server(0, ServerOptions::default());
    let _load = workload.start_publishing(fixture, server.publisher.clone());
    sleep(Duration::from_secs(1)).await;
    let start_cpu_s = read_server_cpu_s()?;
    let status = spawn_child("fetch", directory.path(), reader_count)?
        .wait()
        .await?;
    let metrics = server.publisher.get_metrics();
    println!(
        "server: {:.1} s of CPU, {} MB of chunks, {} snapshots, {} refusals, {} evictions",
        read_server_cpu_s()? - start_cpu_s,
        metrics.sent_chunk_bytes.get() / 1_000_000,
        metrics.snapshots.get(),
        metrics.refusals.get(),
        metrics.evictions.get(),
    );
    ensure!(status.success(), "the reader process failed");
    Ok(())
}

pub async fn run_readers(connector: Connector, node: u16, count: usize) -> Result<()> {
    let (start, mut readers) = (Instant::now(), JoinSet::new());
    for index in 0..count {
        let connector = connector.clone().with_pinned_node(node)?;
        readers.spawn(async move {
            if index < FOLLOWER_COUNT {
                let mut follower = Follower::start(FollowerConfig::new(connector), None);
                follower.receive_adoption().await?;
                let transfer_count = follower.watch_status().borrow().transfer_count;
                println!(
                    "follower: {:.2?}, {transfer_count} transfers",
                    start.elapsed()
                );
            } else {
                receive_snapshot(&connector, node).await?;
            }
            anyhow::Ok(start.elapsed())
        });
    }
    let durations: Vec<_> = readers
        .join_all()
        .await
        .into_iter()
        .collect::<Result<_>>()?;
    let [half, most, all] =
        [50, 90, 100].map(|percent| durations[(count * percent).div_ceil(100) - 1]);
    println!("{count} transfers: half after {half:.2?}, 90% after {most:.2?}, all after {all:.2?}");
    Ok(())
}

async fn receive_snapshot(connector: &Connector, node: u16) -> Result<()> {
    let channel = connector.connect_node(node)?;
    let mut subscription = Subscription::open(channel.clone(), None, false).await?;
    let transfer_id = (subscription.receive_update().await?.transfer_id).context("no transfer")?;
    let receive_parts = async {
        let request = GetSnapshotRequest { transfer_id };
        let mut parts = ViewsClient::new(channel)
            .get_snapshot(request)
            .await?
            .into_inner();
        while parts.message().await?.is_some() {}
        Ok(())
    };
    let receive_deltas = async {
        loop {
            subscription.receive_update().await?;
        }
    };
    tokio::select! {
        result = receive_parts => result,
        result = receive_deltas => result,
    }
}
