//! Removes what a stopped relay has left in the kernel.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use curlew_table::Prefix;

use super::groups::Groups;
use super::routes::{is_missing, list_routes};
use super::{KernelConfig, lock_nexthop_ids, open_netlink};
use crate::relay::netlink::route::build_route_request;
use crate::relay::netlink::{MAX_REQUEST_COUNT, Netlink, append_request};
use crate::{Error, Result};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RemovedCounts {
    pub route_count: usize,
    pub object_count: usize,
}

/// Deletes the routes and nexthop objects of the relay with `config`, and restores
/// `nexthop_compat_mode` if it has crashed. Fails while that relay runs. Blocks.
pub fn remove_kernel_routes(config: KernelConfig) -> Result<RemovedCounts> {
    let netlink = Arc::new(open_netlink(&config)?);
    let _id_lock = lock_nexthop_ids(&config).map_err(|error| match error {
        Error::InvalidValue { .. } => Error::from_invalid_value(
            "kernel protocol",
            config.protocol,
            "that of a stopped relay, but a relay with these settings is running",
        ),
        error => error,
    })?;
    let mut groups = Groups::load(Arc::clone(&netlink), config, Arc::default())?;
    let mut counts = RemovedCounts::default();
    // A dump skips some IPv6 routes while other programs change theirs.
    loop {
        let listing = list_routes(config, 0)?;
        groups.exclude_groups(&listing.other_object_ids);
        let mut prefixes = Vec::from_iter(listing.routes.into_keys());
        // The routes of control addresses are host routes, and carry the host's connections until the end.
        prefixes.sort_by_key(|prefix| *prefix == Prefix::from(prefix.get_address()));
        match delete_routes(&netlink, &config, &prefixes)? {
            0 => break,
            route_count => counts.route_count += route_count,
        }
    }
    for id in groups.list_unused_ids(HashSet::new()).into_iter().rev() {
        groups.delete_object(id)?;
        counts.object_count += 1;
    }
    Ok(counts)
}

/// Returns how many of the routes existed.
fn delete_routes(
    netlink: &Netlink,
    config: &KernelConfig,
    prefixes: &[Prefix],
) -> io::Result<usize> {
    let mut route_count = prefixes.len();
    for prefixes in prefixes.chunks(MAX_REQUEST_COUNT) {
        let mut datagram = Vec::new();
        for (index, prefix) in (0..).zip(prefixes) {
            append_request(
                &mut datagram,
                build_route_request(config, *prefix, None),
                0,
                index,
            )?;
        }
        for (index, error) in netlink.send_datagram(&datagram)? {
            if !is_missing(&error) {
                let message = format!(
                    "cannot delete the route to {}: {error}",
                    prefixes[index as usize]
                );
                return Err(io::Error::new(error.kind(), message));
            }
            route_count -= 1;
        }
    }
    Ok(route_count)
}
