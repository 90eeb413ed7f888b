//! Announces the certified table to the peer. A slow peer skips views, so no backlog builds up.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use curlew_client::follower::list_covering_prefixes;
use curlew_table::{DEFAULT_ORIGIN_ID, Prefix, Route};
use curlew_types::SelectedTable;
use netgauze_bgp_pkt::BgpMessage;
use tokio::sync::{Notify, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval};

use crate::attributes::{get_family, is_unicast_prefix};
use crate::claims::Claims;
use crate::encode::{MAX_UPDATE_PREFIX_COUNT, Path, encode_end_of_rib, encode_update, select_path};
use crate::handshake::Parameters;
use crate::host_route::{
    find_host_route, has_unreachable_route, list_covering_routes, list_host_addresses,
};
use crate::protection::{Exclusions, ProtectedAddresses};
use crate::state::SharedState;

/// Interval at which the host's routes to the nodes are looked up.
const HOST_LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between dumps of the host's routes, which may be a full table, in durations of a dump.
const ROUTE_DUMP_INTERVAL_FACTOR: u32 = 10;

/// The Adj-RIB-Out of one session.
pub struct Exporter {
    parameters: Parameters,
    /// The table from which `sent_paths` was computed.
    table: SelectedTable,
    protected_addresses: ProtectedAddresses,
    exclusions: Exclusions,
    sent_paths: BTreeMap<Prefix, Path>,
    has_built_updates: bool,
    /// Empty unless the router is on this host.
    router_addresses: BTreeSet<IpAddr>,
    /// The prefixes with a next hop that has entered or left `router_addresses`.
    changed_prefixes: Vec<Prefix>,
    next_route_dump_time: Option<Instant>,
}

impl Exporter {
    pub fn new(parameters: Parameters) -> Self {
        Self {
            parameters,
            table: SelectedTable::default(),
            protected_addresses: ProtectedAddresses::default(),
            exclusions: Exclusions::default(),
            sent_paths: BTreeMap::new(),
            has_built_updates: false,
            router_addresses: BTreeSet::new(),
            changed_prefixes: Vec::new(),
            next_route_dump_time: None,
        }
    }

    fn update_router_addresses(&mut self) {
        let Ok(mut addresses) = list_host_addresses() else {
            return;
        };
        let peer = self.parameters.config.peer.ip().to_canonical();
        if !peer.is_loopback() && !addresses.contains(&peer) {
            addresses.clear();
        }
        // An address in another VRF can be that of a neighbor in this one.
        addresses.retain(
            |address| matches!(find_host_route(*address), Ok(Some(route)) if route.is_local),
        );
        let changed = &addresses ^ &self.router_addresses;
        if !changed.is_empty() {
            let routes = (self.table.iter_routes()).filter(|(_, route)| {
                (route.iter_next_hops())
                    .any(|next_hop| changed.contains(&next_hop.address.to_canonical()))
            });
            self.changed_prefixes
                .extend(routes.map(|(prefix, _)| prefix));
        }
        self.router_addresses = addresses;
    }

    /// An address without a known route gets the strictest protection.
    fn find_protected_addresses(
        &mut self,
        nodes: &BTreeSet<IpAddr>,
        state: &SharedState,
    ) -> ProtectedAddresses {
        let table = state.select_routes();
        let mut known_routes = state.known_routes.lock();
        let nodes = known_routes.add_tunnel_endpoints(nodes);
        let mut addresses = ProtectedAddresses::new(&nodes, &self.parameters, |address| {
            let found = find_host_route(address).ok().flatten();
            // Until this session's first updates, the router may hold the routes of the previous one.
            let is_earlier_export = (found.as_ref())
                .and_then(|route| Prefix::new_truncated(address, route.prefix_length).ok())
                .is_some_and(|prefix| {
                    !self.has_built_updates
                        && known_routes.can_be_replaced(address, &prefix)
                        && find_exported_route(&table, &state.claims.lock(), &prefix).is_some()
                });
            known_routes.select_route(address, found, |prefix| {
                is_earlier_export || self.sent_paths.contains_key(prefix)
            })
        });
        if let Err(error) = known_routes.finish_round() {
            tracing::error!(%error, "cannot store the host's routes to the nodes");
            state.monitor.metrics.storage_errors.inc();
        }
        drop(known_routes);
        self.find_unresolved_exports(&mut addresses);
        addresses
    }

    fn find_unresolved_exports(&mut self, addresses: &mut ProtectedAddresses) {
        let is_exported = |prefix: &Prefix| self.sent_paths.contains_key(prefix);
        let unreachable = Vec::from_iter(addresses.iter_absent_addresses().filter(|&address| {
            list_covering_prefixes(address).any(|prefix| is_exported(&prefix))
                && has_unreachable_route(address)
        }));
        let start = Instant::now();
        if unreachable.is_empty() || self.next_route_dump_time.is_some_and(|time| start < time) {
            return;
        }
        match list_covering_routes(&unreachable) {
            Ok(routes) => addresses.mark_unresolved_exports(&unreachable, routes, is_exported),
            Err(error) => tracing::warn!(%error, "cannot read the host's routes"),
        }
        self.next_route_dump_time = Some(start + start.elapsed() * ROUTE_DUMP_INTERVAL_FACTOR);
    }

    /// Returns the messages that bring the peer to `table`, announcements before withdrawals.
    /// With `is_refresh` they repeat the unchanged routes. Without `addresses`, the last ones apply.
    pub fn build_updates(
        &mut self,
        table: SelectedTable,
        claims: &mut Claims,
        addresses: Option<ProtectedAddresses>,
        is_refresh: bool,
    ) -> Vec<BgpMessage> {
        let mut prefixes = table.list_changed_prefixes(&self.table);
        prefixes.extend(std::mem::take(
            claims.changed_prefixes.get_or_insert_default(),
        ));
        prefixes.append(&mut self.changed_prefixes);
        if is_refresh {
            prefixes.extend(self.sent_paths.keys());
        }
        let get_exported_route = |prefix: &Prefix| find_exported_route(&table, claims, prefix);
        let addresses = addresses.filter(|addresses| *addresses != self.protected_addresses);
        if addresses.is_some() || !prefixes.is_empty() {
            if let Some(addresses) = addresses {
                self.protected_addresses = addresses;
            }
            let exclusions = self
                .protected_addresses
                .compute_exclusions(&table, get_exported_route);
            // Fragments carry the route that they replace, so they change with it.
            let has_changed_split = prefixes
                .iter()
                .any(|prefix| exclusions.split.contains(prefix));
            if has_changed_split || exclusions != self.exclusions {
                for prefix in exclusions.withheld.difference(&self.exclusions.withheld) {
                    tracing::warn!(%prefix, "not exporting a route that could cut the path to the nodes; see --node-route");
                }
                prefixes.extend(
                    exclusions
                        .iter_prefixes()
                        .chain(self.exclusions.iter_prefixes()),
                );
                self.exclusions = exclusions;
            }
        }
        prefixes.retain(|prefix| {
            is_unicast_prefix(prefix) && self.parameters.families.contains(&get_family(prefix))
        });
        prefixes.sort();
        prefixes.dedup();

        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let mut skipped_prefixes = Vec::new();
        for prefix in prefixes {
            let Exclusions {
                withheld,
                split,
                fragments,
            } = &self.exclusions;
            let split_prefix = fragments.get(&prefix);
            let route = get_exported_route(split_prefix.unwrap_or(&prefix))
                .filter(|_| !withheld.contains(&prefix) && !split.contains(&prefix));
            let mut path = (route.as_ref())
                .and_then(|route| select_path(&prefix, route, &self.parameters))
                .filter(|path| path.is_discard || !self.router_addresses.contains(&path.next_hop));
            if let Some(path) = &mut path {
                path.is_fragment = split_prefix.is_some();
            }
            if route.is_some() && path.is_none() {
                skipped_prefixes.push(prefix);
            }
            let previous = match path {
                Some(path) => self.sent_paths.insert(prefix, path),
                None => self.sent_paths.remove(&prefix),
            };
            if previous != path || is_refresh && path.is_some() {
                let key = (path.is_none(), prefix.get_address().is_ipv6(), path);
                groups.entry(key).or_default().push(prefix);
            }
        }
        (self.table, self.has_built_updates) = (table, true);
        if let Some(first_prefix) = skipped_prefixes.first() {
            tracing::warn!(
                route_count = skipped_prefixes.len(),
                %first_prefix,
                "not exporting routes whose next hop is the peer, link-local or of another family"
            );
        }
        let mut messages = Vec::new();
        for ((_, _, path), prefixes) in groups {
            for chunk in prefixes.chunks(MAX_UPDATE_PREFIX_COUNT) {
                messages.extend(encode_update(chunk.iter().copied(), path, &self.parameters));
            }
        }
        messages
    }
}

fn find_exported_route(table: &SelectedTable, claims: &Claims, prefix: &Prefix) -> Option<Route> {
    let selected = table.get_selected(prefix)?;
    // A drain may have replaced a next hop of the selected route, so the claim needs the stored one.
    let is_own_import = match selected.origin_id {
        DEFAULT_ORIGIN_ID => claims.is_own_import(prefix, &table.get_table().get_entry(prefix)?),
        origin_id => claims.origin_id == Some(origin_id),
    };
    selected.entry.route.filter(|_| !is_own_import)
}

/// Sends the table, the End-of-RIB markers, then each change. Without `export` the table is empty.
pub async fn export_routes(
    sender: &mpsc::Sender<BgpMessage>,
    parameters: &Parameters,
    state: &SharedState,
    refresh_request: &Notify,
) -> Result<Infallible> {
    let mut markers = parameters.families.iter().copied().map(encode_end_of_rib);
    let (mut exporter, mut views) = (Exporter::new(parameters.clone()), state.views.clone());
    let mut lookup_timer = interval(HOST_LOOKUP_INTERVAL);
    lookup_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut is_refresh, mut looked_up_nodes) = (false, None);
    loop {
        let mut messages = Vec::new();
        if parameters.config.export {
            let state = state.clone();
            let build_updates = move || {
                let nodes = state.source_addresses.borrow().to_set();
                let addresses = (looked_up_nodes.as_ref() != Some(&nodes)).then(|| {
                    exporter.update_router_addresses();
                    exporter.find_protected_addresses(&nodes, &state)
                });
                // A view that is older than the claims could hold a route whose claim has ended.
                let claims = &mut *state.claims.lock();
                let table = state.select_routes();
                let messages = exporter.build_updates(table, claims, addresses, is_refresh);
                let metrics = &state.monitor.metrics;
                metrics
                    .exported_routes
                    .set(exporter.sent_paths.len() as i64);
                metrics
                    .withheld_routes
                    .set(exporter.exclusions.withheld.len() as i64);
                (messages, exporter, Some(nodes))
            };
            (messages, exporter, looked_up_nodes) = spawn_blocking(build_updates).await?;
        }
        messages.extend(&mut markers);
        for message in messages {
            sender.send(message).await?;
        }
        is_refresh = false;
        tokio::select! {
            result = views.changed() => result?,
            _ = lookup_timer.tick() => looked_up_nodes = None,
            () = refresh_request.notified() => is_refresh = true,
        }
    }
}
