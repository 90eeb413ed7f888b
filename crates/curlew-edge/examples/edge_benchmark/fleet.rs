//! Delivery confirmation for many relays, whose reports one process sends in trees of 100.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use curlew_client::fleet::{FleetCollector, RelayReport};
use curlew_fleet::encode_reports;
use curlew_rpc::proto::ReportRelaysRequest;
use curlew_rpc::proto::views_client::ViewsClient;
use curlew_server::ServerOptions;
use curlew_types::Height;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::fixture::Fixture;
use crate::process::read_process_cpu_s;

const SERVER_COUNT: usize = 4;
const TREE_SIZE: usize = 100;
const REPORT_INTERVAL: Duration = Duration::from_millis(500);

pub async fn measure_fleet(relay_count: usize) -> Result<()> {
    let (fixture, started_at) = (Fixture::new(), Instant::now());
    let start_server = |node| fixture.start_server(node, ServerOptions::default());
    let _servers = Vec::from_iter((0..SERVER_COUNT).map(start_server));
    let (installed_height, mut trees) =
        (Arc::new(Mutex::new(Height::new(1, 0, 1))), JoinSet::new());
    for first_index in (0..relay_count).step_by(TREE_SIZE) {
        let node = (first_index / TREE_SIZE % SERVER_COUNT) as u16;
        let mut client = ViewsClient::new(fixture.connector.connect_node(node)?);
        let installed_height = Arc::clone(&installed_height);
        let build_report = move |index: usize| RelayReport {
            name: format!("edge-{index}.pop-{}.example.net", index / TREE_SIZE),
            process_id: index as u64,
            uptime_ms: started_at.elapsed().as_millis() as u64,
            installed_height: Some(*installed_height.lock()),
            labels: [("canary".into(), "false".into())].into(),
            upstream: Some(format!("node {node}")),
            ..RelayReport::default()
        };
        trees.spawn(async move {
            sleep(REPORT_INTERVAL.mul_f64(rand::random())).await;
            loop {
                let indexes = first_index..relay_count.min(first_index + TREE_SIZE);
                let reports = encode_reports(&Vec::from_iter(indexes.map(&build_report))).into();
                let request = ReportRelaysRequest {
                    reports,
                    ..Default::default()
                };
                client.report_relays(futures::stream::iter([request])).await.ok();
                sleep(REPORT_INTERVAL).await;
            }
        });
    }
    sleep(REPORT_INTERVAL * 4).await;
    for sequence in 2..5 {
        let (start, start_cpu_s) = (Instant::now(), read_process_cpu_s());
        let listed_count = FleetCollector::start(&fixture.connector)?
            .list_relays()
            .await?
            .reports
            .len();
        ensure!(
            listed_count == relay_count,
            "listed_count is {listed_count}, expected {relay_count}"
        );
        let (list_time, start) = (start.elapsed(), Instant::now());
        let height = Height::new(1, 0, sequence);
        *installed_height.lock() = height;
        (FleetCollector::start(&fixture.connector)?.wait_for_height(height, 100.0)).await;
        println!(
            "{relay_count} relays: listed in {list_time:.0?}, confirmed {:.0?} after their install; {:.2} s of CPU at all ends",
            start.elapsed(),
            read_process_cpu_s() - start_cpu_s
        );
    }
    Ok(())
}
