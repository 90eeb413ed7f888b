//! Replays the BGP rows of a file to the final routes of one peer.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use anyhow::{Result, bail, ensure};
use curlew_table::{MAX_NEXT_HOP_COUNT, Prefix, Route, check_next_hop};

use super::bgp::{Family, Nlri};
use super::dumps::DumpTracker;
use super::{FileFormat, RouteFile, check_peer_count, check_prefix_count};

/// Live paths of one prefix.
const MAX_PATH_COUNT: usize = 1024;

/// Stands for any AS number that does not fit in 2 bytes (RFC 6793).
const AS_TRANS: u32 = 23_456;

/// What distinguishes two peers with one address, as on two links or in two VRFs. 0 is unknown.
#[derive(Clone, Copy, Default)]
pub(super) struct PeerIdentity {
    pub as_number: u32,
    pub bgp_identifier: u32,
    pub interface_index: u32,
}

impl PeerIdentity {
    pub fn from_as_number(as_number: u32) -> Self {
        Self {
            as_number: if as_number == AS_TRANS { 0 } else { as_number },
            ..Self::default()
        }
    }
}

struct BgpPath {
    path_id: Option<u32>,
    next_hop: IpAddr,
    /// The MULTI_EXIT_DISC attribute, or 0.
    metric: u32,
}

#[derive(Default)]
pub(super) struct RouteCollector {
    selected_peer: Option<IpAddr>,
    /// Of the selected peer, in the current session and table dump.
    identity: PeerIdentity,
    /// By family, the live paths of each prefix, at least one, in the order of first announcement.
    paths: [BTreeMap<Prefix, Vec<BgpPath>>; 2],
    /// The prefixes whose last row withdrew their last path.
    withdrawals: BTreeSet<Prefix>,
    /// By family, the prefixes with a path that was skipped for its next hop.
    skipped_prefixes: [BTreeSet<Prefix>; 2],
    dumps: DumpTracker,
    peer_row_counts: BTreeMap<IpAddr, u64>,
    skipped_count: u64,
    /// The part of `skipped_count` that is routes without a possible next hop.
    missing_next_hop_count: u64,
    /// The number of the selected peer's routes that each warning applies to.
    warning_counts: BTreeMap<&'static str, usize>,
}

impl RouteCollector {
    pub fn new(selected_peer: Option<IpAddr>) -> Self {
        Self {
            selected_peer,
            ..Self::default()
        }
    }

    pub fn skip_record(&mut self) {
        self.skipped_count += 1;
    }

    /// Whether the rows of `peer` are the ones that are kept.
    pub fn is_selected(&self, peer: IpAddr) -> bool {
        self.selected_peer.map_or_else(
            || self.peer_row_counts.keys().all(|known| *known == peer),
            |selected| selected == peer,
        )
    }

    /// Refuses the row of `peer` that was just added, if another peer with that address has rows too.
    pub fn check_identity(&mut self, peer: IpAddr, identity: PeerIdentity) -> Result<()> {
        if !(self.is_selected(peer) && self.peer_row_counts.contains_key(&peer)) {
            return Ok(());
        }
        let known = &mut self.identity;
        for (name, known, value) in [
            ("AS", &mut known.as_number, identity.as_number),
            (
                "BGP identifier",
                &mut known.bgp_identifier,
                identity.bgp_identifier,
            ),
            (
                "interface index",
                &mut known.interface_index,
                identity.interface_index,
            ),
        ] {
            ensure!(
                *known == 0 || value == 0 || *known == value,
                "two BGP peers have the address {peer}, with the {name} {known} and {value}: \
                 import a file with the rows of one of them"
            );
            *known = value.max(*known);
        }
        Ok(())
    }

    /// Discards the announcements of `peer`, which end with its session (RFC 4271 section 8.2.2).
    /// They do not become withdrawals, since only the collector may have lost the peer.
    pub fn end_session(&mut self, peer: IpAddr) {
        self.skip_record();
        if self.is_selected(peer) {
            self.identity = PeerIdentity::default();
            self.discard_routes(&Family::ALL, "dropped because their BGP session ended");
        }
    }

    /// Starts a dump of the table named `view`.
    pub fn start_dump(&mut self, view: String) {
        self.end_dump();
        self.identity = PeerIdentity::default();
        self.dumps.start_dump(view);
    }

    fn end_dump(&mut self) {
        let families = self.dumps.end_dump();
        self.discard_routes(&families, "replaced by a later, empty table dump");
    }

    fn discard_routes(&mut self, families: &[Family], warning: &'static str) {
        for family in families {
            let route_count = std::mem::take(&mut self.paths[*family as usize]).len();
            self.skipped_prefixes[*family as usize].clear();
            self.add_warning(warning, route_count);
        }
    }

    fn add_warning(&mut self, warning: &'static str, route_count: usize) {
        if route_count > 0 {
            *self.warning_counts.entry(warning).or_default() += route_count;
        }
    }

    /// Entries of one peer for one prefix are separate paths, also without path identifiers.
    /// Routing daemons dump their connected and blackhole routes without a possible `next_hop`.
    pub fn add_table_entry(
        &mut self,
        timestamp: &str,
        peer: IpAddr,
        nlri: Nlri,
        next_hop: Option<IpAddr>,
        metric: u32,
    ) -> Result<()> {
        let is_selected = self.is_selected(peer);
        let has_routes = !self.get_paths(nlri).is_empty();
        (self.dumps).check_repetition(timestamp, peer, nlri, is_selected)?;
        let families = (self.dumps).enter_family(nlri.get_family(), is_selected, has_routes)?;
        self.discard_routes(&families, "replaced by a later table dump");
        match self.build_path(peer, nlri, next_hop, metric) {
            Some(path) if self.count_row(peer)? => self.insert_path(nlri, path, None)?,
            Some(_) => {}
            None => self.skip_route(peer, nlri)?,
        }
        Ok(())
    }

    /// Without a possible `next_hop`, an announcement still replaces the peer's earlier one, and so
    /// withdraws it (RFC 4271 section 9).
    pub fn announce_path(
        &mut self,
        peer: IpAddr,
        nlri: Nlri,
        next_hop: Option<IpAddr>,
        metric: u32,
    ) -> Result<()> {
        match self.build_path(peer, nlri, next_hop, metric) {
            Some(path) if self.count_row(peer)? => {
                let index = self.remove_paths(nlri);
                self.insert_path(nlri, path, index)?;
            }
            Some(_) => {}
            None if self.is_selected(peer) && self.get_paths(nlri).contains_key(&nlri.prefix) => {
                self.withdraw_path(peer, nlri)?;
            }
            None => self.skip_route(peer, nlri)?,
        }
        Ok(())
    }

    pub fn withdraw_path(&mut self, peer: IpAddr, nlri: Nlri) -> Result<()> {
        if self.count_row(peer)? {
            self.remove_paths(nlri);
            if !self.get_paths(nlri).contains_key(&nlri.prefix) {
                self.withdrawals.insert(nlri.prefix);
            }
        }
        self.check_size()
    }

    /// Withdraws a path that was announced with missing or malformed attributes.
    pub fn withdraw_malformed_path(&mut self, peer: IpAddr, nlri: Nlri) -> Result<()> {
        self.add_warning(
            "treated as withdrawn because of a missing or malformed attribute (RFC 7606)",
            self.is_selected(peer).into(),
        );
        self.withdraw_path(peer, nlri)
    }

    fn build_path(
        &mut self,
        peer: IpAddr,
        Nlri { path_id, .. }: Nlri,
        next_hop: Option<IpAddr>,
        metric: u32,
    ) -> Option<BgpPath> {
        let next_hop = next_hop.filter(|address| check_next_hop(*address).is_ok());
        if next_hop.is_none() && self.is_selected(peer) {
            self.add_warning(
                "not imported because of a missing or impossible next hop",
                1,
            );
        }
        Some(BgpPath {
            path_id,
            next_hop: next_hop?,
            metric,
        })
    }

    fn skip_route(&mut self, peer: IpAddr, nlri: Nlri) -> Result<()> {
        self.missing_next_hop_count += 1;
        self.skip_record();
        if self.selected_peer.is_none_or(|selected| selected == peer) {
            self.skipped_prefixes[nlri.get_family() as usize].insert(nlri.prefix);
        }
        self.check_size()
    }

    /// Returns whether `peer` is selected.
    fn count_row(&mut self, peer: IpAddr) -> Result<bool> {
        *self.peer_row_counts.entry(peer).or_default() += 1;
        check_peer_count(self.peer_row_counts.len())?;
        Ok(self.is_selected(peer))
    }

    fn get_paths(&mut self, nlri: Nlri) -> &mut BTreeMap<Prefix, Vec<BgpPath>> {
        &mut self.paths[nlri.get_family() as usize]
    }

    /// Removes the paths that `nlri` names, and returns the index of the first one. An absent
    /// identifier matches every identifier.
    fn remove_paths(&mut self, nlri: Nlri) -> Option<usize> {
        let paths = self.get_paths(nlri).get_mut(&nlri.prefix)?;
        let is_removed = |path: &BgpPath| {
            (path.path_id.zip(nlri.path_id)).is_none_or(|(stored, named)| stored == named)
        };
        let index = paths.iter().position(is_removed);
        paths.retain(|path| !is_removed(path));
        if paths.is_empty() {
            self.get_paths(nlri).remove(&nlri.prefix);
        }
        index
    }

    fn insert_path(&mut self, nlri: Nlri, path: BgpPath, index: Option<usize>) -> Result<()> {
        self.withdrawals.remove(&nlri.prefix);
        let entry = self.get_paths(nlri).entry(nlri.prefix);
        let paths = entry.or_insert_with(|| Vec::with_capacity(1));
        paths.insert(index.unwrap_or(paths.len()), path);
        ensure!(
            paths.len() <= MAX_PATH_COUNT,
            "prefix {} has more than {MAX_PATH_COUNT} live paths",
            nlri.prefix
        );
        self.check_size()
    }

    fn check_size(&self) -> Result<()> {
        let route_count: usize = self.paths.iter().map(BTreeMap::len).sum();
        let skipped_count: usize = self.skipped_prefixes.iter().map(BTreeSet::len).sum();
        check_prefix_count(route_count + skipped_count + self.withdrawals.len())
    }

    pub fn into_route_file(mut self, format: FileFormat) -> Result<RouteFile> {
        self.end_dump();
        let row_count = self.find_row_count()?;
        let withdrawals = self.withdrawals.into_iter();
        let mut routes: Vec<_> = withdrawals.map(|prefix| (prefix, None)).collect();
        for (prefix, paths) in self.paths.into_iter().flatten() {
            routes.push((prefix, Some(build_route(&paths)?)));
        }
        routes.sort_by_key(|(prefix, _)| *prefix);
        let skipped_prefixes = (self.skipped_prefixes.into_iter().flatten())
            .filter(|skipped| routes.binary_search_by_key(skipped, |row| row.0).is_err())
            .collect();
        Ok(RouteFile {
            skipped_prefixes,
            routes,
            origins: Vec::new(),
            format,
            row_count,
            skipped_count: self.skipped_count,
            omissions: Default::default(),
            warnings: (self.warning_counts.iter())
                .map(|(warning, route_count)| format!("{route_count} routes were {warning}"))
                .collect(),
        })
    }

    /// Returns the row count of the selected peer, or of the only one.
    fn find_row_count(&self) -> Result<u64> {
        let peer_count = self.peer_row_counts.len();
        ensure!(
            peer_count > 0 || self.missing_next_hop_count == 0,
            "none of the file's {} routes has a next hop that a router can have",
            self.missing_next_hop_count
        );
        match self.selected_peer {
            None if peer_count > 1 => bail!(
                "the file has {peer_count} BGP peers: select one with --peer IP{}",
                self.format_peers()
            ),
            None => Ok(self.peer_row_counts.values().sum()),
            Some(peer) => match self.peer_row_counts.get(&peer) {
                Some(row_count) => Ok(*row_count),
                None => bail!(
                    "--peer is {peer}, expected one of the file's {peer_count} BGP peers{}",
                    self.format_peers()
                ),
            },
        }
    }

    fn format_peers(&self) -> String {
        let mut peers: Vec<_> = self.peer_row_counts.iter().collect();
        peers.sort_by_key(|(_, row_count)| Reverse(**row_count));
        peers
            .iter()
            .map(|(peer, row_count)| format!("\n  {peer}: {row_count} rows"))
            .collect()
    }
}

/// The first distinct next hops of `paths`, with the metric of the first path.
fn build_route(paths: &[BgpPath]) -> Result<Route> {
    let mut next_hops = Vec::new();
    for path in paths {
        if next_hops.len() < MAX_NEXT_HOP_COUNT && !next_hops.contains(&path.next_hop) {
            next_hops.push(path.next_hop);
        }
    }
    Ok(Route::new(&next_hops, paths[0].metric)?)
}
