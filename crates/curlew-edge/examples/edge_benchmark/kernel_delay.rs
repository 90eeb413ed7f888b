//! The time from a view to the kernel, with routes that each name one of 2,000 gateways.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_client::get_unix_time_us;
use curlew_edge::{KernelConfig, Relay, RelayConfig};
use curlew_server::{ServerOptions, ViewPublisher};
use curlew_table::{Delta, Entry, Prefix, Record, Route};
use curlew_types::View;
use netlink_packet_route::route::RouteFlags;
use netlink_sys::Socket;
use tokio::time::{interval, sleep};

use crate::fixture::Fixture;
use crate::kernel::{create_links, get_route, run_ip, time_bare_loop, wait_until_idle};
use crate::process::read_thread_cpu_s;
use crate::workload::{Workload, format_delays};

const GATEWAY_COUNT: u16 = 2000;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The rewrite arrives at 200,000 updates/s.
const REWRITE_REQUEST_SIZE: usize = 10_000;
const REWRITE_INTERVAL: Duration = Duration::from_millis(50);

/// Creates the links, and returns `workload` with routes through gateways on them.
pub fn create_gateways(workload: Workload) -> Result<Workload> {
    create_links()?;
    let get_gateway = |index| IpAddr::from([0xfd00, 0, 0, 0, 0, 0, 1, index]);
    let routes = (0..GATEWAY_COUNT).map(|index| Route::new(&[get_gateway(index)], 0));
    Ok(Workload {
        routes: routes.collect::<Result<_, _>>()?,
        ..workload
    })
}

pub async fn measure_kernel_delay(workload: Workload, duration: Duration) -> Result<()> {
    let workload = create_gateways(workload)?;
    let (fixture, directory) = (Fixture::new(), tempfile::tempdir()?);
    let mut config = RelayConfig::new(fixture.connector.clone(), directory.path());
    config.kernel = Some(KernelConfig::new(254));
    let server = fixture.start_server(0, ServerOptions::default());
    let deltas = workload.start_publishing(fixture, server.publisher.clone());
    let relay = Relay::start(config).await?;
    relay.watch_views().wait_for(Option::is_some).await?;
    let start = Instant::now();
    wait_until_idle(&relay).await;
    let load_time = start.elapsed();
    println!("load, with the updates since: {load_time:.2?}");

    if !duration.is_zero() {
        measure_updates(&relay, &server.publisher, &deltas, &workload, duration).await?;
    }
    let error = relay.get_kernel_status().last_error;
    ensure!(error.is_none(), "last_error is {error:?}, expected none");

    let view = relay.get_view().context("the relay has no view")?;
    relay.stop().await;
    drop(deltas);
    let bare_time = time_bare_loop(&Socket::new(libc::NETLINK_ROUTE)?, view.get_table())?;
    let percent = 100.0 * bare_time.div_duration_f64(load_time);
    println!("bare netlink loop: {bare_time:.2?}; the load reached {percent:.0}% of its rate");
    Ok(())
}

async fn measure_updates(
    relay: &Relay,
    publisher: &ViewPublisher,
    deltas: &Sender<Delta>,
    workload: &Workload,
    duration: Duration,
) -> Result<()> {
    let read_cpu_s = || {
        anyhow::Ok(
            *read_thread_cpu_s()?
                .get("kernel")
                .context("no kernel thread")?,
        )
    };
    let start_cpu_s = read_cpu_s()?;
    println!(
        "view to kernel: {}",
        measure_delays(relay, publisher, duration).await
    );
    let core_count = (read_cpu_s()? - start_cpu_s) / duration.as_secs_f64();
    println!("kernel thread: {core_count:.2} cores");

    // Linux may delete routes of a disabled link silently, so the relay lists all routes again.
    run_ip("link set v1 down")?;
    let delays = measure_delays(relay, publisher, Duration::from_secs(20)).await;
    println!("in the 20 s after a link was disabled: {delays}");

    let (start, mut ticks) = (Instant::now(), interval(REWRITE_INTERVAL));
    for first_index in (0..workload.prefix_count).step_by(REWRITE_REQUEST_SIZE) {
        let indexes = first_index
            ..workload
                .prefix_count
                .min(first_index + REWRITE_REQUEST_SIZE);
        let delta = workload.generate_request(indexes);
        ticks.tick().await;
        deltas.send(delta)?;
    }
    let address = IpAddr::from([0x3fff, 0, 0, 0, 0, 0, 0, 1]);
    let entry = Entry {
        epoch: 1,
        version: get_unix_time_us(),
        operator_id: 0,
        route: Some(workload.routes[0].clone()),
    };
    let (socket, sent_at) = (Socket::new(libc::NETLINK_ROUTE)?, Instant::now());
    deltas.send(Delta::from_iter([Record::Route(
        Prefix::from(address),
        entry,
    )]))?;
    let has_route = |view: &Option<View>| {
        view.iter()
            .any(|view| view.get_table().get_entry(&address.into()).is_some())
    };
    relay.watch_views().wait_for(has_route).await?;
    let view_delay = sent_at.elapsed();
    while get_route(&socket, address, RouteFlags::empty())?.is_empty() {
        sleep(POLL_INTERVAL).await;
    }
    let (delay, pending_count) = (sent_at.elapsed(), relay.get_kernel_status().pending_count);
    println!(
        "one route behind a rewrite: in the view after {view_delay:.2?}, in the kernel after {delay:.2?}, with {pending_count} prefixes still pending"
    );
    wait_until_idle(relay).await;
    println!("the whole rewrite: {:.2?}", start.elapsed());
    Ok(())
}

/// Measures the time from the timestamp of each published view in `duration` until the kernel has all of it.
async fn measure_delays(relay: &Relay, publisher: &ViewPublisher, duration: Duration) -> String {
    let (start, mut last_height) = (Instant::now(), None);
    let (mut pending, mut delays_us) = (VecDeque::new(), Vec::new());
    while start.elapsed() < duration || !pending.is_empty() {
        if let Some(view) = publisher.get_view().filter(|_| start.elapsed() < duration)
            && last_height.replace(view.get_height()) != Some(view.get_height())
        {
            pending.push_back(view.get_certificate().clone());
        }
        let installed = relay.get_kernel_status().installed_certificate;
        let installed_height = installed.map(|certificate| certificate.get_height());
        while let Some(view) =
            pending.pop_front_if(|view| Some(view.get_height()) <= installed_height)
        {
            delays_us.push(view.get_age(get_unix_time_us()).as_micros() as u64);
        }
        sleep(POLL_INTERVAL).await;
    }
    format_delays(delays_us)
}
