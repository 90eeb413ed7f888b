//! Reduces the rows of a file to the final route of each prefix.

use std::cmp::Reverse;
use std::collections::BTreeMap;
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
            self.routes.len() <= MAX_PREFIX_COUNT,
            "the file has more than {MAX_PREFIX_COUNT} prefixes"
        );
        Ok(())
    }

    /// Records an announcement. Routing daemons dump their connected and blackhole routes with
    /// an absent or unspecified `next_hop`: those are skipped.
    pub fn announce_path(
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
        if self
            .selected_peer
            .map_or(peer_count > 1, |selected| selected != peer)
        {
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

    pub fn into_route_file(self, format: FileFormat) -> Result<RouteFile> {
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
