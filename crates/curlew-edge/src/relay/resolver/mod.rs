//! Decides which next hop a route uses on this host. Lookups and kernel routes both ask it.

mod gateways;
mod host;
mod host_routes;
mod interfaces;
mod monitor;
mod route_audit;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use curlew_table::{NextHop, Prefix};

pub(super) use self::gateways::UsedGateways;
pub(super) use self::host::Host;
pub(super) use self::interfaces::is_link_local;
pub(super) use self::monitor::{ForeignChange, HostMonitor, KernelWriter};
use super::netlink::neighbor::Neighbor;
use super::netlink::route::ForwardingPath;

/// How the host reaches a next hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Resolution {
    /// The gateway is the next hop itself, or that of the host's route to it.
    Forward(ForwardingPath),
    /// The host has a blackhole route for exactly the next hop, or for a prefix that contains it.
    Discard { is_exact: bool },
    /// With the reason.
    Unresolved(&'static str),
    /// The relay has no kernel table, so the data plane resolves the next hop.
    Delegated,
}

/// The next hop that a route uses.
#[derive(Clone, Copy)]
pub(super) struct Selection {
    pub next_hop: IpAddr,
    pub resolution: Resolution,
    /// Resolved, not reported as down, and without a failed gateway.
    pub is_healthy: bool,
}

impl Selection {
    /// A route uses its first next hop of the lowest rank. The blackhole of an aggregate matches
    /// every next hop that has lost its own route, so it must not take precedence over a backup.
    fn get_rank(&self) -> u8 {
        match self.resolution {
            Resolution::Unresolved(_) => 3,
            Resolution::Discard { is_exact: false } => 2,
            _ => u8::from(!self.is_healthy),
        }
    }

    /// Whether no later next hop can take precedence.
    pub fn is_usable(&self) -> bool {
        self.get_rank() == 0
    }

    pub fn get_path(&self) -> Option<ForwardingPath> {
        match self.resolution {
            Resolution::Forward(path) => Some(path),
            _ => None,
        }
    }

    pub fn get_usable_path(&self) -> Option<ForwardingPath> {
        self.get_path().filter(|_| self.is_usable())
    }
}

/// An immutable snapshot of the host's network state and of the health reports.
#[derive(Clone, Default)]
pub(super) struct Resolver {
    pub host: Arc<Host>,
    /// The next hops that at least one checker reports as down, in canonical form.
    pub down_next_hops: Arc<BTreeSet<IpAddr>>,
    /// The gateways that answer no ARP request or neighbor solicitation.
    pub failed_gateways: Arc<BTreeSet<Neighbor>>,
}

impl Resolver {
    pub fn has_failed_gateway(&self, path: &ForwardingPath) -> bool {
        (path.gateway).is_some_and(|gateway| {
            self.failed_gateways
                .contains(&(gateway, path.interface_index))
        })
    }

    pub fn is_working(&self, path: &ForwardingPath) -> bool {
        let is_down = |gateway| self.down_next_hops.contains(&gateway);
        self.host.can_forward(path)
            && !path.gateway.is_some_and(is_down)
            && !self.has_failed_gateway(path)
    }

    pub fn resolve_next_hop(&self, next_hop: IpAddr) -> Selection {
        let address = next_hop.to_canonical();
        let resolution = self
            .host
            .resolve_address(address, &mut |path| !self.has_failed_gateway(path));
        let is_delegated = resolution == Resolution::Delegated;
        let can_deliver = match resolution {
            Resolution::Unresolved(_) => false,
            Resolution::Forward(path) => !self.has_failed_gateway(&path),
            _ => true,
        };
        Selection {
            next_hop: if is_delegated { next_hop } else { address },
            resolution,
            is_healthy: can_deliver && !self.down_next_hops.contains(&address),
        }
    }

    /// Returns `None` only without `next_hops`.
    pub fn select_next_hop<'a>(
        &self,
        next_hops: impl IntoIterator<Item = &'a IpAddr>,
    ) -> Option<Selection> {
        let mut best = None::<Selection>;
        for &next_hop in next_hops {
            let selection = self.resolve_next_hop(next_hop);
            if selection.is_usable() {
                return Some(selection);
            }
            if best.is_none_or(|best| selection.get_rank() < best.get_rank()) {
                best = Some(selection);
            }
        }
        best
    }

    /// Like [`Self::select_next_hop`], among the `next_hops` that a route to `prefix` can have.
    #[inline(always)]
    pub fn select_for_prefix(&self, prefix: Prefix, next_hops: &[IpAddr]) -> Option<Selection> {
        let mut first = Selection {
            next_hop: *next_hops.first()?,
            resolution: Resolution::Delegated,
            is_healthy: true,
        };
        if self.down_next_hops.is_empty() && self.host.delegates_all() {
            return Some(first);
        }
        first.resolution = Resolution::Unresolved("an IPv6 route needs an IPv6 next hop");
        first.is_healthy = false;
        let is_valid = |next_hop: &&IpAddr| self.is_candidate(prefix, next_hop);
        (self.select_next_hop(next_hops.iter().filter(is_valid))).or(Some(first))
    }

    pub fn is_candidate(&self, prefix: Prefix, next_hop: &IpAddr) -> bool {
        !self.host.has_routes() || is_valid_gateway(prefix, next_hop)
    }

    /// Yields the weighted `next_hops` that can forward, with their weights. They share a route's
    /// traffic. Without any, [`Self::select_next_hop`] applies.
    pub fn iter_shares(
        &self,
        next_hops: impl Iterator<Item = NextHop> + Clone,
    ) -> impl Iterator<Item = (Selection, u8)> + Clone {
        next_hops
            .map_while(|NextHop { address, weight }| {
                weight.map(|weight| (self.resolve_next_hop(address), weight))
            })
            .filter(|(selection, _)| {
                selection.is_usable() && !matches!(selection.resolution, Resolution::Discard { .. })
            })
    }
}

/// Linux has no IPv6 route through an IPv4 gateway.
fn is_valid_gateway(prefix: Prefix, gateway: &IpAddr) -> bool {
    prefix.get_address().is_ipv4() || gateway.to_canonical().is_ipv6()
}
