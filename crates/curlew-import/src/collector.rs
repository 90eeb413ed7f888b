//! Reduces the rows of a file to the final route of each prefix.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use anyhow::{Result, bail, ensure};
use curlew_table::{MAX_NEXT_HOP_COUNT, Prefix, Route};

use super::{FileFormat, RouteFile};

/// Distinct prefixes in a file, which bounds the memory that a compressed file can demand.
const MAX_PREFIX_COUNT: usize = 32_000_000;
/// Distinct peers in a file: the capacity of an MRT peer index table.
const MAX_PEER_COUNT: usize = 65_535;
/// Live ADD-PATH paths of one prefix.
const MAX_PATH_COUNT: usize = 1024;

#[derive(Clone, Copy)]
struct BgpPath {
    next_hop: IpAddr,
    /// The MULTI_EXIT_DISC attribute, or 0.
    metric: u32,
}

/// A prefix, with its path identifier if the session uses ADD-PATH.
#[derive(Clone, Copy)]
pub(super) struct Nlri {
    pub prefix: Prefix,
    pub path_id: Option<u32>,
}

#[derive(Default)]
pub(super) struct RouteCollector {
    selected_peer: Option<IpAddr>,
    routes: BTreeMap<Prefix, Option<Route>>,
    /// The prefixes whose last row in the peer's ended sessions is a withdrawal.
    earlier_withdrawals: BTreeSet<Prefix>,
    /// Live ADD-PATH paths with their identifiers, in the order of first announcement.
    paths: BTreeMap<Prefix, Vec<(u32, BgpPath)>>,
    peer_row_counts: BTreeMap<IpAddr, u64>,
    row_count: u64,
    skipped_count: u64,
    /// The part of `skipped_count` that is routes without a next hop.
    missing_next_hop_count: u64,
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

    /// Replaces any earlier row for `prefix`.
    pub fn set_route(&mut self, prefix: Prefix, route: Option<Route>) -> Result<()> {
        self.row_count += 1;
        self.routes.insert(prefix, route);
        ensure!(
            self.routes.len() + self.earlier_withdrawals.len() <= MAX_PREFIX_COUNT,
            "the file has more than {MAX_PREFIX_COUNT} prefixes"
        );
        Ok(())
    }

    /// Whether the rows of `peer` are the ones that are kept.
    fn is_selected(&self, peer: IpAddr) -> bool {
        self.selected_peer.map_or_else(
            || self.peer_row_counts.keys().eq([&peer]),
            |selected| selected == peer,
        )
    }

    /// Discards the announcements of `peer`, which end with its session (RFC 4271 section 8.2.2).
    /// They do not become withdrawals, since only the collector may have lost the peer.
    pub fn end_session(&mut self, peer: IpAddr) {
        self.skip_record();
        if !self.is_selected(peer) {
            return;
        }
        self.paths.clear();
        for (prefix, route) in std::mem::take(&mut self.routes) {
            match route {
                Some(_) => self.earlier_withdrawals.remove(&prefix),
                None => self.earlier_withdrawals.insert(prefix),
            };
        }
    }

    /// Without a usable `next_hop`, an announcement still replaces the peer's earlier one, and so
    /// withdraws it (RFC 4271 section 9).
    pub fn announce_path(
        &mut self,
        peer: IpAddr,
        nlri: Nlri,
        next_hop: Option<IpAddr>,
        metric: u32,
    ) -> Result<()> {
        if next_hop.is_none_or(|address| address.is_unspecified())
            && self.is_selected(peer)
            && self.routes.contains_key(&nlri.prefix)
        {
            return self.withdraw_path(peer, nlri);
        }
        self.add_table_entry(peer, nlri, next_hop, metric)
    }

    /// Routing daemons dump their connected and blackhole routes with an absent or unspecified
    /// `next_hop`: those are skipped.
    pub fn add_table_entry(
        &mut self,
        peer: IpAddr,
        nlri: Nlri,
        next_hop: Option<IpAddr>,
        metric: u32,
    ) -> Result<()> {
        let Some(next_hop) = next_hop.filter(|address| !address.is_unspecified()) else {
            self.missing_next_hop_count += 1;
            self.skip_record();
            return Ok(());
        };
        self.set_path(peer, nlri, Some(BgpPath { next_hop, metric }))
    }

    pub fn withdraw_path(&mut self, peer: IpAddr, nlri: Nlri) -> Result<()> {
        self.set_path(peer, nlri, None)
    }

    fn set_path(
        &mut self,
        peer: IpAddr,
        Nlri { prefix, path_id }: Nlri,
        path: Option<BgpPath>,
    ) -> Result<()> {
        *self.peer_row_counts.entry(peer).or_default() += 1;
        let peer_count = self.peer_row_counts.len();
        ensure!(
            peer_count <= MAX_PEER_COUNT,
            "the file has more than {MAX_PEER_COUNT} BGP peers"
        );
        if !self.is_selected(peer) {
            return Ok(());
        }
        let Some(path_id) = path_id else {
            self.paths.remove(&prefix);
            return self.set_route(prefix, build_route(path.into_iter())?);
        };
        let paths = self.paths.entry(prefix).or_default();
        match (paths.iter().position(|(id, _)| *id == path_id), path) {
            (Some(index), Some(path)) => paths[index].1 = path,
            (Some(index), None) => _ = paths.remove(index),
            (None, Some(path)) => paths.push((path_id, path)),
            (None, None) => {}
        }
        ensure!(
            paths.len() <= MAX_PATH_COUNT,
            "prefix {prefix} has more than {MAX_PATH_COUNT} live paths"
        );
        let route = build_route(paths.iter().map(|(_, path)| *path))?;
        self.set_route(prefix, route)
    }

    pub fn into_route_file(mut self, format: FileFormat) -> Result<RouteFile> {
        for prefix in std::mem::take(&mut self.earlier_withdrawals) {
            self.routes.entry(prefix).or_insert(None);
        }
        let peer_count = self.peer_row_counts.len();
        ensure!(
            peer_count > 0 || self.missing_next_hop_count == 0,
            "none of the file's {} routes has a next hop",
            self.missing_next_hop_count
        );
        match self.selected_peer {
            None if peer_count > 1 => bail!(
                "the file has {peer_count} BGP peers: select one with --peer IP{}",
                self.format_peers()
            ),
            Some(peer) if !self.peer_row_counts.contains_key(&peer) => {
                bail!(
                    "--peer is {peer}, expected one of the file's {peer_count} BGP peers{}",
                    self.format_peers()
                )
            }
            _ => Ok(RouteFile {
                routes: self.routes.into_iter().collect(),
                format,
                row_count: self.row_count,
                skipped_count: self.skipped_count,
            }),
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
fn build_route(mut paths: impl Iterator<Item = BgpPath>) -> Result<Option<Route>> {
    let Some(first_path) = paths.next() else {
        return Ok(None);
    };
    let mut next_hops = vec![first_path.next_hop];
    for path in paths {
        if next_hops.len() < MAX_NEXT_HOP_COUNT && !next_hops.contains(&path.next_hop) {
            next_hops.push(path.next_hop);
        }
    }
    Ok(Some(Route::new(&next_hops, first_path.metric)?))
}
