//! One full relay and its server, in this process.

use std::net::IpAddr;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_client::get_unix_time_us;
use curlew_edge::{KernelConfig, Relay, RelayConfig, RouteMatch, ServerOptions};
use curlew_table::{Route, Table};

use crate::fixture::Fixture;
use crate::workload::{Workload, format_delays, get_prefix, list_delays_us};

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

pub async fn measure_relay(prefix_count: usize) -> Result<()> {
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir()?);
    let config = RelayConfig::new(fixture.connector.clone(), directory.path());
    let (server, workload) = (
        fixture.start_server(0, ServerOptions::default()),
        Workload::new(prefix_count),
    );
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

    measure_lookups(&relay, prefix_count)?;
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

fn measure_lookups(relay: &Relay, prefix_count: usize) -> Result<()> {
    let generate_address = |_| get_prefix(rand::random_range(0..prefix_count)).get_address();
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

fn run_ip(arguments: &str) -> Result<String> {
    let output = Command::new("ip").args(arguments.split(' ')).output()?;
    ensure!(output.status.success(), "ip {arguments}: {output:?}");
    Ok(String::from_utf8(output.stdout)?)
}

/// Every route has the same primary next hop, so one report moves the whole table.
pub async fn measure_kernel(prefix_count: usize, list_count: u16) -> Result<()> {
    ensure!(
        run_ip("link show up")?.is_empty(),
        "a link is up, expected a new network namespace"
    );
    for arguments in [
        "link set lo up",
        "link add v0 up type veth peer name v1",
        "link set v1 up",
        "address add fd00::100/64 dev v0 nodad",
    ] {
        run_ip(arguments)?;
    }
    let get_next_hop = |index| IpAddr::from([0xfd00, 0, 0, 0, 0, 0, 1, index]);
    let next_hops = [get_next_hop(0), get_next_hop(1)];
    // The worst case: every route of every list moves.
    let build_route = |index| Route::new(&[next_hops[0], next_hops[1], get_next_hop(index)], 0);
    let workload = Workload {
        prefix_count,
        routes: (2..2 + list_count)
            .map(build_route)
            .collect::<Result<_, _>>()?,
    };
    let (mut fixture, directory) = (Fixture::new(), tempfile::tempdir()?);
    let server = fixture.start_server(0, ServerOptions::default());
    server
        .publisher
        .publish(fixture.certify_view(workload.generate_delta(0..prefix_count)));
    let mut config = RelayConfig::new(fixture.connector.clone(), directory.path());
    config.kernel = Some(KernelConfig::new(254));
    let relay = Relay::start(config).await?;
    let table = wait_for_table(&relay, |_| true).await?;
    // One prefix of each list and family, and in key order the last, which is written last.
    let samples: std::collections::HashMap<_, _> = table
        .iter_routes()
        .map(|(prefix, route)| (prefix.get_address(), route))
        .filter(|(address, _)| !address.is_loopback())
        .map(|(address, route)| ((route, address.is_ipv6()), address))
        .collect();
    let mut checks = Vec::new();
    for (family, is_ipv6) in [("IPv4", false), ("IPv6", true)] {
        let mut addresses = Vec::from_iter(
            samples
                .values()
                .filter(|address| address.is_ipv6() == is_ipv6),
        );
        // `ip` stops at the first address without a route.
        addresses.sort_by_key(|address| std::cmp::Reverse(*address));
        let commands: String = addresses
            .iter()
            .map(|address| format!("route get {address}\n"))
            .collect();
        let path = directory.path().join(family);
        std::fs::write(&path, commands)?;
        checks.push((
            family,
            format!("-batch {}", path.display()),
            addresses.len(),
        ));
    }

    for (name, is_healthy) in [("install", true), ("fail over", false), ("fail back", true)] {
        let start = Instant::now();
        relay.report_next_hop(next_hops[0], is_healthy)?;
        let expected = format!(" {} ", next_hops[usize::from(!is_healthy)]);
        for (family, arguments, expected_count) in &checks {
            while !run_ip(arguments)
                .is_ok_and(|routes| routes.matches(&expected).count() == *expected_count)
            {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            println!(
                "{name} the {family} part of {prefix_count} kernel routes: {:.2?}",
                start.elapsed()
            );
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    relay.stop().await;
    Ok(())
}
