//! Announces the certified table to the peer. A slow peer skips views, so no backlog builds up.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::Result;
use curlew_client::control_prefixes::RouteOverrides;
use curlew_table::{DEFAULT_ORIGIN_ID, Prefix, Route, iter_covering_prefixes};
use curlew_types::SelectedTable;
use netgauze_bgp_pkt::BgpMessage;
use tokio::sync::{Notify, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::attributes::{get_family, is_unicast_prefix};
use crate::claims::Claims;
use crate::encode::{MAX_UPDATE_PREFIX_COUNT, Path, encode_end_of_rib, encode_update, select_path};
use crate::fallback_paths::{FallbackPaths, Reachability};
use crate::handshake::Parameters;
use crate::protection::{
    HostAddress, Protection, find_source_address, is_local, list_host_addresses,
};
use crate::state::SharedState;

/// Interval at which the host's addresses are read.
const HOST_LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

/// The Adj-RIB-Out of one session.
pub struct Exporter {
    parameters: Parameters,
    /// The table from which `sent_paths` was computed.
    table: SelectedTable,
    protection: Protection,
    overrides: RouteOverrides<Prefix>,
    /// The exportable routes of which nothing is announced.
    withheld_prefixes: BTreeSet<Prefix>,
    fallback_paths: FallbackPaths,
    sent_paths: BTreeMap<Prefix, Path>,
    /// Empty unless the router is on this host.
    router_addresses: BTreeSet<IpAddr>,
    /// The prefixes with a next hop that has entered or left `router_addresses`, and the changed fallback paths.
    changed_prefixes: Vec<Prefix>,
}

impl Exporter {
    pub fn new(parameters: Parameters) -> Self {
        Self {
            parameters,
            table: SelectedTable::default(),
            protection: Protection::default(),
            overrides: RouteOverrides::new(),
            withheld_prefixes: BTreeSet::new(),
            fallback_paths: FallbackPaths::default(),
            sent_paths: BTreeMap::new(),
            router_addresses: BTreeSet::new(),
            changed_prefixes: Vec::new(),
        }
    }

    fn update_router_addresses(&mut self, host_addresses: &[HostAddress]) {
        let is_on_router = is_local(
            self.parameters.config.peer.ip().to_canonical(),
            host_addresses,
        );
        let addresses = host_addresses.iter().filter(|_| is_on_router);
        let addresses = BTreeSet::from_iter(addresses.map(|host| host.address));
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

    /// The next call of [`Self::build_updates`] announces the result.
    pub fn update_fallback_paths(&mut self, reachability: &Reachability, claims: &Claims) {
        let list_paths = |node: IpAddr| {
            let is_remote = self.protection.control_prefixes.contains(node.into());
            let paths = (iter_covering_prefixes(node).filter(|_| is_remote)).filter_map(|prefix| {
                let route = find_exported_route(&self.table, claims, &prefix)?;
                select_path(&node.into(), &route, &self.parameters)
            });
            paths
                .filter(|path| !path.is_discard && !self.router_addresses.contains(&path.next_hop))
                .collect()
        };
        let nodes = self.fallback_paths.update_paths(reachability, list_paths);
        let new_path =
            (nodes.iter()).find_map(|node| Some((node, self.fallback_paths.get_path(*node)?)));
        if let Some((node, path)) = new_path {
            tracing::warn!(%node, next_hop = %path.next_hop, "the router's own route does not reach a node; trying a certified path");
        }
        (self.changed_prefixes).extend(nodes.into_iter().map(Prefix::from));
    }

    /// Returns the messages that bring the peer to `table`, announcements before withdrawals.
    /// With `is_refresh` they repeat the unchanged routes. Without `protection`, the last one applies.
    pub fn build_updates(
        &mut self,
        table: SelectedTable,
        claims: &mut Claims,
        protection: Option<Protection>,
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
        let protection = protection.filter(|protection| *protection != self.protection);
        let has_new_protection = protection.is_some();
        if let Some(protection) = protection {
            let previous = std::mem::replace(&mut self.protection, protection);
            for protection in [&previous, &self.protection] {
                prefixes.extend(protection.control_prefixes.iter_prefixes());
            }
        }
        let controls = &self.protection.control_prefixes;
        // Fragments carry the route that they replace, so they change with it.
        if has_new_protection
            || prefixes
                .iter()
                .any(|prefix| controls.is_affected_by(*prefix))
        {
            prefixes.extend(self.overrides.keys());
            self.overrides = self.protection.compute_overrides(&table);
            prefixes.extend(self.overrides.keys());
        }
        prefixes.retain(|prefix| {
            is_unicast_prefix(prefix) && self.parameters.families.contains(&get_family(prefix))
        });
        prefixes.sort();
        prefixes.dedup();

        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let (mut skipped_prefixes, mut first_withheld_prefix) = (Vec::new(), None);
        for prefix in prefixes {
            let overridden = self.overrides.get(&prefix).copied();
            let split_prefix = overridden.flatten();
            let mut route = get_exported_route(&split_prefix.unwrap_or(prefix));
            let omitted_route =
                route.take_if(|_| overridden == Some(None) || controls.contains(prefix));
            if omitted_route.is_none() || self.protection.can_split(prefix) {
                self.withheld_prefixes.remove(&prefix);
            } else if self.withheld_prefixes.insert(prefix) {
                first_withheld_prefix.get_or_insert(prefix);
            }
            let mut path = (route.as_ref())
                .and_then(|route| select_path(&prefix, route, &self.parameters))
                .filter(|path| path.is_discard || !self.router_addresses.contains(&path.next_hop));
            let fallback_path = (self.fallback_paths.get_path(prefix.get_address()))
                .filter(|_| prefix == prefix.get_address().into());
            path = fallback_path.or(path);
            if let Some(path) = &mut path {
                path.is_fragment = split_prefix.is_some() || fallback_path.is_some();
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
        self.table = table;
        if let Some(prefix) = first_withheld_prefix {
            let withheld_count = self.withheld_prefixes.len();
            tracing::warn!(%prefix, withheld_count, "not exporting a route that could cut the path to the nodes; see --node-route");
        }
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
    let mut last_view_at = Instant::now();
    loop {
        let mut messages = Vec::new();
        if parameters.config.export {
            let state = state.clone();
            let build_updates = move || {
                let nodes = state.upstream_addresses.borrow().to_set();
                let protection = (looked_up_nodes.as_ref() != Some(&nodes)).then(|| {
                    // Without the host's addresses, every route that covers a node is withheld.
                    let addresses = list_host_addresses().unwrap_or_default();
                    exporter.update_router_addresses(&addresses);
                    Protection::new(
                        &nodes,
                        &exporter.parameters,
                        &addresses,
                        find_source_address,
                    )
                });
                let reachability = state.get_reachability(last_view_at.elapsed());
                // A view that is older than the claims could hold a route whose claim has ended.
                let claims = &mut *state.claims.lock();
                exporter.update_fallback_paths(&reachability, claims);
                let table = state.select_routes();
                let messages = exporter.build_updates(table, claims, protection, is_refresh);
                let metrics = &state.monitor.metrics;
                metrics
                    .exported_routes
                    .set(exporter.sent_paths.len() as i64);
                metrics
                    .withheld_routes
                    .set(exporter.withheld_prefixes.len() as i64);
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
            result = views.changed() => last_view_at = result.map(|()| Instant::now())?,
            _ = lookup_timer.tick() => looked_up_nodes = None,
            () = refresh_request.notified() => is_refresh = true,
        }
    }
}
