//! One full relay and its server, in this process.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_client::get_unix_time_us;
use curlew_edge::{Relay, RelayConfig, RouteMatch};
use curlew_server::ServerOptions;
use curlew_table::Table;

use crate::fixture::Fixture;
use crate::workload::{Workload, format_delays, list_delays_us};

const LOOKUP_COUNT: usize = 5_000_000;
const BURST_SIZE: usize = 250_000;

async fn wait_for_table(relay: &Relay, condition: impl Fn(&Table) -> bool) -> Result<Table> {
    let mut views = relay.watch_views();
    let view = views
        .wait_for(|view| {
            view.as_ref()
                .is_some_and(|view| condition(view.get_table()))
        })
        .await?;
    Ok(view
        .as_ref()
        .context("the relay has no view")?
        .get_table()
        .clone())
}

pub async fn measure_relay(workload: Workload) -> Result<()> {
    let prefix_count = workload.prefix_count;
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir()?);
    let config = RelayConfig::new(fixture.connector.clone(), directory.path());
    let server = fixture.start_server(0, ServerOptions::default());
    let bursts = workload.start_publishing(fixture, server.publisher.clone());

    let start = Instant::now();
    let relay = Relay::start(config.clone()).await?;
    wait_for_table(&relay, |table| table.get_route_count() == prefix_count).await?;
    println!(
        "load, verify and store: {:.2?}, {} bytes of chunks",
        start.elapsed(),
        relay.get_follower_status().chunk_bytes
    );

    tokio::time::sleep(Duration::from_secs(1)).await;
    let (start, mut delays_us) = (Instant::now(), Vec::new());
    let mut previous = wait_for_table(&relay, |_| true).await?;
    while start.elapsed() < Duration::from_secs(10) {
        let table = wait_for_table(&relay, |table| *table != previous).await?;
        let now_us = get_unix_time_us();
        delays_us.extend(list_delays_us(&table.diff(&previous), now_us));
        previous = table;
    }
    println!("delay from view to installed: {}", format_delays(delays_us));

    let burst = workload.generate_delta(0..BURST_SIZE.min(prefix_count));
    let (record, start) = (
        burst.iter().next().context("the burst is empty")?,
        Instant::now(),
    );
    bursts.send(burst)?;
    wait_for_table(&relay, |table| table.dominates_record(&record)).await?;
    println!(
        "burst of {} reroutes: {:.2?}",
        BURST_SIZE.min(prefix_count),
        start.elapsed()
    );

    measure_lookups(&relay, &workload)?;
    relay.stop().await;
    let start = Instant::now();
    let relay = Relay::start(config).await?;
    ensure!(
        relay.get_view().is_some(),
        "the restarted relay has no view"
    );
    println!("restart: {:.2?}", start.elapsed());
    relay.stop().await;
    Ok(())
}

fn measure_lookups(relay: &Relay, workload: &Workload) -> Result<()> {
    let generate_address = |_| {
        workload
            .get_prefix(rand::random_range(0..workload.prefix_count))
            .get_address()
    };
    let addresses: Vec<IpAddr> = (0..LOOKUP_COUNT).map(generate_address).collect();
    let start = Instant::now();
    let table = relay.build_forwarding_table();
    println!("lookup index built: {:.2?}", start.elapsed());
    time_lookups(
        "single",
        addresses
            .iter()
            .map(|address| table.lookup_address(*address)),
    )?;
    time_lookups("batched", table.lookup_addresses(&addresses))
}

fn time_lookups<'a>(
    name: &str,
    lookups: impl Iterator<Item = Option<RouteMatch<'a>>>,
) -> Result<()> {
    let start = Instant::now();
    let match_count = lookups
        .flatten()
        .filter(|found| found.next_hop.is_ipv4())
        .count();
    ensure!(
        match_count == LOOKUP_COUNT,
        "match_count is {match_count}, expected {LOOKUP_COUNT}"
    );
    println!(
        "{name} lookups: {:.2} million/s",
        LOOKUP_COUNT as f64 / start.elapsed().as_secs_f64() / 1e6
    );
    Ok(())
}
