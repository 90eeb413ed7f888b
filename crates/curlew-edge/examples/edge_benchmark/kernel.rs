//! Kernel routes. Every route has the same primary next hop, so each event moves the whole table.

use std::collections::HashMap;
use std::net::IpAddr;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_edge::{KernelConfig, Relay, RelayConfig};
use curlew_server::ServerOptions;
use curlew_table::{Route, Table};
use netlink_packet_core::{
    Emitable, NLM_F_CREATE, NLM_F_EXCL, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::route::{
    RouteAttribute, RouteFlags, RouteMessage, RouteScope, RouteType,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::Socket;
use tokio::time::sleep;

use crate::fixture::Fixture;
use crate::workload::Workload;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Requests in one `send` of the bare loop.
const BARE_REQUEST_COUNT: usize = 1024;

pub fn run_ip(arguments: &str) -> Result<String> {
    let output = Command::new("ip").args(arguments.split(' ')).output()?;
    ensure!(output.status.success(), "ip {arguments}: {output:?}");
    Ok(String::from_utf8(output.stdout)?)
}

fn build_message(address: IpAddr, length: u8) -> RouteMessage {
    let mut message = RouteMessage::default();
    message.header.address_family = match address {
        IpAddr::V4(_) => AddressFamily::Inet,
        IpAddr::V6(_) => AddressFamily::Inet6,
    };
    message.header.destination_prefix_length = length;
    (message.attributes).push(RouteAttribute::Destination(address.into()));
    message
}

fn append_request(bytes: &mut Vec<u8>, message: RouteNetlinkMessage, flags: u16) -> Result<()> {
    let mut request = NetlinkMessage::from(message);
    request.header.flags = NLM_F_REQUEST | flags;
    Ok(request.emit(bytes)?)
}

/// The equivalent of `ip route get`. Returns no attributes without a route.
pub fn get_route(
    socket: &Socket,
    address: IpAddr,
    flags: RouteFlags,
) -> Result<Vec<RouteAttribute>> {
    let mut message = build_message(address, if address.is_ipv4() { 32 } else { 128 });
    message.header.flags = flags;
    let (mut request, mut response) = (Vec::new(), [0; 1024]);
    append_request(&mut request, RouteNetlinkMessage::GetRoute(message), 0)?;
    socket.send(&request, 0)?;
    let length = socket.recv(&mut response, 0)?;
    match NetlinkMessage::deserialize(&response[..length])?.payload {
        NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewRoute(route)) => Ok(route.attributes),
        _ => Ok(Vec::new()),
    }
}

/// Deletes the installed routes of `table`, and times their creation from encoded requests.
pub fn time_bare_loop(socket: &Socket, table: &Table) -> Result<Duration> {
    let (mut creations, mut deletions) = (Vec::new(), Vec::new());
    let prefixes = Vec::from_iter(table.iter_routes().map(|(prefix, _)| prefix));
    let mut group = None;
    for prefixes in prefixes.chunks(BARE_REQUEST_COUNT) {
        let (mut creation, mut deletion) = (Vec::new(), Vec::new());
        for prefix in prefixes {
            let mut message = build_message(prefix.get_address(), prefix.get_length());
            message.header.protocol = KernelConfig::DEFAULT_PROTOCOL.into();
            (message.attributes).push(RouteAttribute::Priority(KernelConfig::DEFAULT_PRIORITY));
            let mut removal = message.clone();
            removal.header.scope = RouteScope::Nowhere;
            append_request(&mut deletion, RouteNetlinkMessage::DelRoute(removal), 0)?;
            // A prefix in 127.0.0.0/8 cannot be queried, and takes the previous prefix's group.
            group = (get_route(socket, prefix.get_address(), RouteFlags::FibMatch)?.into_iter())
                .find(|attribute| matches!(attribute, RouteAttribute::NhId(_)))
                .or(group);
            message.header.kind = RouteType::Unicast;
            (message.attributes).push(group.clone().context("the first route has no group")?);
            let message = RouteNetlinkMessage::NewRoute(message);
            append_request(&mut creation, message, NLM_F_CREATE | NLM_F_EXCL)?;
        }
        creations.push(creation);
        deletions.push(deletion);
    }
    let send_all = |datagrams: &[Vec<u8>]| {
        let start = Instant::now();
        for datagram in datagrams {
            socket.send(datagram, 0)?;
        }
        let response = socket.recv(&mut [0; 1024], libc::MSG_DONTWAIT);
        let is_silent = response.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock);
        ensure!(is_silent, "a request of the bare loop failed");
        Ok(start.elapsed())
    };
    send_all(&deletions)?;
    send_all(&creations)
}

pub async fn wait_until_idle(relay: &Relay) {
    while relay.get_kernel_status().is_loading || relay.get_kernel_status().pending_count > 0 {
        sleep(POLL_INTERVAL).await;
    }
}

/// Creates `v0` in fd00::/64 and `v1` in fd01::/64, with the peers `p0` and `p1`.
pub fn create_links() -> Result<()> {
    ensure!(
        run_ip("link show up")?.is_empty(),
        "a link is up, expected a new network namespace"
    );
    run_ip("link set lo up")?;
    for index in 0..2 {
        run_ip(&format!(
            "link add v{index} up type veth peer name p{index}"
        ))?;
        run_ip(&format!("link set p{index} up"))?;
        run_ip(&format!("address add fd0{index}::1/64 dev v{index} nodad"))?;
    }
    Ok(())
}

pub async fn measure_kernel(
    workload: Workload,
    list_count: u16,
    has_distinct_backups: bool,
) -> Result<()> {
    let prefix_count = workload.prefix_count;
    create_links()?;
    let primary = IpAddr::from([0xfd00, 0, 0, 0, 0, 0, 1, 0]);
    let get_backup = |index| IpAddr::from([0xfd01, 0, 0, 0, 0, 0, 1, index]);
    let build_route = |index| match has_distinct_backups {
        true => Route::new(&[primary, get_backup(index)], 0),
        false => Route::new(&[primary, get_backup(0), get_backup(index)], 0),
    };
    let workload = Workload {
        routes: ((1..=list_count).map(build_route)).collect::<Result<_, _>>()?,
        ..workload
    };
    let (mut fixture, directory) = (Fixture::new(), tempfile::tempdir()?);
    let server = fixture.start_server(0, ServerOptions::default());
    let adoption = fixture.certify_view(workload.generate_delta(0..prefix_count));
    let table = adoption.view.get_table().clone();
    server.publisher.publish(adoption);
    // Of each list and family, the last prefix in key order, which is written last.
    let samples: HashMap<_, _> = (table.iter_routes())
        .map(|(prefix, route)| (prefix.get_address(), route))
        .filter(|(address, _)| !address.is_loopback())
        .map(|(address, route)| ((route, address.is_ipv6()), address))
        .collect();
    let socket = Socket::new(libc::NETLINK_ROUTE)?;
    let wait_for_next_hop = async |index: usize| {
        for ((route, _), address) in &samples {
            let expected = match (address, route.get_next_hops()[index]) {
                (IpAddr::V4(_), gateway) => RouteAttribute::Via(gateway.into()),
                (IpAddr::V6(_), gateway) => RouteAttribute::Gateway(gateway.into()),
            };
            while !get_route(&socket, *address, RouteFlags::empty())?.contains(&expected) {
                sleep(POLL_INTERVAL).await;
            }
        }
        anyhow::Ok(())
    };

    let mut config = RelayConfig::new(fixture.connector.clone(), directory.path());
    config.kernel = Some(KernelConfig::new(254));
    let relay = Relay::start(config).await?;
    relay.watch_views().wait_for(Option::is_some).await?;
    let start = Instant::now();
    wait_until_idle(&relay).await;
    let (load_time, route_count) = (start.elapsed(), relay.get_kernel_status().route_count);
    ensure!(
        route_count == prefix_count,
        "route_count is {route_count}, expected {prefix_count}"
    );
    wait_for_next_hop(0).await?;
    println!("load {prefix_count} routes of {list_count} lists: {load_time:.2?}");

    for (cause, is_up) in [
        ("health report", false),
        ("health report", true),
        ("carrier", false),
        ("carrier", true),
    ] {
        let start = Instant::now();
        match (cause, is_up) {
            ("carrier", true) => drop(run_ip("link set p0 up")?),
            ("carrier", false) => drop(run_ip("link set p0 down")?),
            _ => relay.report_next_hop(primary, is_up)?,
        }
        wait_for_next_hop(usize::from(!is_up)).await?;
        let name = if is_up { "failback" } else { "failover" };
        println!("{name} by {cause}: {:.2?}", start.elapsed());
        sleep(Duration::from_secs(1)).await;
        if relay.get_kernel_status().pending_count > 0 {
            wait_until_idle(&relay).await;
            println!("  groups complete again: {:.2?}", start.elapsed());
        }
        // The peer link is in this namespace, so disabling it also starts an audit.
        sleep(load_time).await;
    }
    let error = relay.get_kernel_status().last_error;
    ensure!(error.is_none(), "last_error is {error:?}, expected none");
    relay.stop().await;

    let bare_time = time_bare_loop(&socket, &table)?;
    let percent = 100.0 * bare_time.div_duration_f64(load_time);
    println!("bare netlink loop: {bare_time:.2?}; the load reached {percent:.0}% of its rate");
    Ok(())
}
