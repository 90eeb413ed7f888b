//! The host's last known routes to the protected addresses. A route is absent while its link is down,
//! also at a boot, and what the gateway announces in that time must not prevent its return.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;
use std::path::PathBuf;

use curlew_storage::value_file::{read_value, write_value};
use curlew_table::Prefix;
use curlew_types::encode_borsh;
use curlew_types::frame::FileFormat;

use crate::host_route::HostRoute;

const FORMAT: FileFormat = FileFormat {
    name: "gateway route file",
    magic: *b"CURLEWGR",
    version: 1,
};

/// Most next hops that stay protected after the route to an address has left them.
const MAX_FORMER_GATEWAY_COUNT: usize = 16;

pub struct KnownRoutes {
    path: PathBuf,
    previous: BTreeMap<IpAddr, HostRoute>,
    /// The results of the running round of lookups.
    current: BTreeMap<IpAddr, HostRoute>,
    is_stored: bool,
}

impl KnownRoutes {
    pub fn load(path: PathBuf) -> io::Result<Self> {
        Ok(Self {
            previous: read_value(&path, &FORMAT)?,
            current: BTreeMap::new(),
            is_stored: true,
            path,
        })
    }

    /// Returns the host's own route to `address`, for which the kernel has answered `found`.
    pub fn select_route(
        &mut self,
        address: IpAddr,
        found: Option<HostRoute>,
        is_exported: impl Fn(&Prefix) -> bool,
    ) -> Option<HostRoute> {
        let previous = self.previous.get(&address).cloned();
        let may_be_export = |route: &HostRoute| {
            let prefix = Prefix::new_truncated(address, route.prefix_length);
            route.is_from_daemon && prefix.is_ok_and(|prefix| is_exported(&prefix))
        };
        let is_absent = found.is_none();
        let route = match found {
            // It may also be the daemon's own route, with the export as its backup.
            Some(found) if may_be_export(&found) => {
                let mut route = previous?;
                if found.prefix_length < route.prefix_length {
                    // The previous route is gone. The export of this prefix stays announced, since
                    // it may be the only path, and no more specific export may outrank it.
                    route = HostRoute {
                        prefix_length: found.prefix_length,
                        gateways: route.gateways,
                        source: route.source,
                        ..HostRoute::default()
                    };
                }
                route.gateways.extend(found.gateways);
                route.gateways.sort();
                route.gateways.dedup();
                route
            }
            // While a next hop's link is down, a daemon may resolve it through another one. It
            // returns only if no export covers it by then.
            Some(mut found) if !found.gateways.is_empty() => {
                let mut former = previous.map(|route| route.gateways).unwrap_or_default();
                former.retain(|gateway| !found.gateways.contains(gateway));
                (found.gateways).extend(former.into_iter().take(MAX_FORMER_GATEWAY_COUNT));
                found
            }
            found => found.or(previous)?,
        };
        self.current.insert(address, route.clone());
        Some(HostRoute { is_absent, ..route })
    }

    /// Lists the present and former next hops of all known routes.
    pub fn list_gateways(&self) -> BTreeSet<IpAddr> {
        (self
            .previous
            .values()
            .flat_map(|route| &route.gateways)
            .copied())
        .collect()
    }

    /// Whether an export of `prefix` can have taken the place of the last known route to `address`.
    pub fn can_be_replaced(&self, address: IpAddr, prefix: &Prefix) -> bool {
        (self.previous.get(&address))
            .is_some_and(|route| prefix.get_length() <= route.prefix_length)
    }

    /// Forgets the addresses that this round has not looked up, and stores the others.
    pub fn finish_round(&mut self) -> io::Result<()> {
        self.is_stored &= self.current == self.previous;
        self.previous = std::mem::take(&mut self.current);
        if !self.is_stored {
            write_value(&self.path, &FORMAT, &encode_borsh(&self.previous))?;
            self.is_stored = true;
        }
        Ok(())
    }
}
