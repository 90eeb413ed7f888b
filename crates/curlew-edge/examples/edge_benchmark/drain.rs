//! The time in which one drain moves the kernel's traffic of two origins' prefixes.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use curlew_edge::{KernelConfig, Relay, RelayConfig};
use curlew_server::ServerOptions;
use curlew_table::{Delta, Drain, DrainState, DrainTarget, Entry, Record, Route};
use netlink_packet_route::route::{RouteAttribute, RouteFlags};
use netlink_sys::Socket;
use tokio::time::sleep;

use crate::fixture::Fixture;
use crate::kernel::{create_links, get_route, wait_until_idle};
use crate::workload::Workload;

const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Origin 1 has one next hop, and origin 2 has `list_count`.
pub async fn measure_drain(workload: Workload, list_count: u16) -> Result<()> {
    create_links()?;
    let get_primary = |host| IpAddr::from([0xfd00, 0, 0, 0, 0, 0, 1, host]);
    let get_backup = |index: usize| {
        IpAddr::from([
            0xfd01,
            0,
            0,
            0,
            0,
            0,
            1,
            (index % usize::from(list_count)) as u16,
        ])
    };
    let build_record = |index, origin_id, next_hop| {
        let entry = Entry {
            epoch: 2,
            version: 1,
            operator_id: 0,
            route: Route::new(&[next_hop], 0).ok(),
        };
        Record::from_entry(workload.get_prefix(index), origin_id, entry)
    };
    let records = (0..workload.prefix_count).flat_map(|index| {
        [
            build_record(index, 1, get_primary(0)),
            build_record(index, 2, get_backup(index)),
        ]
    });
    let (mut fixture, directory) = (Fixture::new(), tempfile::tempdir()?);
    fixture.add_origins().await;
    let server = fixture.start_server(0, ServerOptions::default());
    server
        .publisher
        .publish(fixture.certify_view(records.collect()));
    let mut config = RelayConfig::new(fixture.connector.clone(), directory.path());
    config.kernel = Some(KernelConfig::new(254));
    let relay = Relay::start(config).await?;
    wait_until_idle(&relay).await;

    let socket = Socket::new(libc::NETLINK_ROUTE)?;
    let (origin, next_hop) = (
        DrainTarget::Origin(1),
        DrainTarget::NextHop(get_primary(0).into()),
    );
    let steps = [
        (origin, DrainState::Drained, None),
        (origin, DrainState::Undrained, Some(get_primary(0))),
        (
            next_hop,
            DrainState::Replaced(get_primary(1).into()),
            Some(get_primary(1)),
        ),
        (next_hop, DrainState::Drained, None),
        (next_hop, DrainState::Undrained, Some(get_primary(0))),
    ];
    for (version, (target, state, gateway)) in (1..).zip(steps) {
        let drain = Drain {
            epoch: 2,
            version,
            operator_id: 0,
            state,
        };
        let adoption = fixture.certify_view(Delta::from_iter([Record::Drain(target, drain)]));
        let (height, start) = (adoption.view.get_height(), Instant::now());
        server.publisher.publish(adoption);
        // A prime stride reaches every list in both families.
        for index in (0..workload.prefix_count).step_by(101) {
            let (address, gateway) = (
                workload.get_prefix(index).get_address(),
                gateway.unwrap_or(get_backup(index)),
            );
            let expected = match address {
                IpAddr::V4(_) if address.is_loopback() => continue,
                IpAddr::V4(_) => RouteAttribute::Via(gateway.into()),
                IpAddr::V6(_) => RouteAttribute::Gateway(gateway.into()),
            };
            while !get_route(&socket, address, RouteFlags::empty())?.contains(&expected) {
                sleep(POLL_INTERVAL).await;
            }
        }
        let moved_after = start.elapsed();
        let get_height =
            || (relay.get_kernel_status().installed_certificate).map(|view| view.get_height());
        while get_height() < Some(height) {
            sleep(POLL_INTERVAL).await;
        }
        let installed_after = start.elapsed();
        wait_until_idle(&relay).await;
        println!(
            "{target:?} {state:?}: moved after {moved_after:.2?}, installed after {installed_after:.2?}, groups complete after {:.2?}",
            start.elapsed()
        );
    }
    let error = relay.get_kernel_status().last_error;
    ensure!(error.is_none(), "last_error is {error:?}, expected none");
    Ok(())
}
