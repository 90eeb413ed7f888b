//! The state of every directed link between regions. No I/O.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::error::ensure_input;
use crate::topology::MAX_DELAY_MS;
use crate::{Fault, LinkSelector, RegionRef, Result, Topology};

/// Accepted values of `mbit_s`.
const BANDWIDTH_RANGE: RangeInclusive<f64> = 0.001..=1e9;

/// One direction between two regions.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Link {
    base_delay: Duration,
    extra_delay: Duration,
    pub loss_probability: f64,
    pub bytes_per_second: Option<f64>,
    pub is_cut: bool,
}

impl Link {
    pub fn get_delay(&self) -> Duration {
        self.base_delay + self.extra_delay
    }
}

#[derive(Clone, Debug)]
pub struct LinkTable {
    topology: Topology,
    links: Vec<Vec<Link>>,
}

impl LinkTable {
    pub fn new(topology: &Topology) -> Self {
        let build_link = |round_trip_ms: &f64| Link {
            base_delay: Duration::from_secs_f64(round_trip_ms / 2e3),
            ..Link::default()
        };
        let links = topology
            .round_trip_ms
            .iter()
            .map(|row| row.iter().map(build_link).collect())
            .collect();
        Self {
            topology: topology.clone(),
            links,
        }
    }

    pub(crate) fn get_link(&self, from: usize, to: usize) -> &Link {
        &self.links[from][to]
    }

    /// Whether traffic from region `from` to region `to` is dropped.
    pub fn is_cut(&self, from: usize, to: usize) -> bool {
        self.get_link(from, to).is_cut
    }

    /// Lists the cut links as `(from, to)`.
    pub fn list_cut_links(&self) -> Vec<(usize, usize)> {
        self.iter_directions()
            .filter(|&(from, to)| self.is_cut(from, to))
            .collect()
    }

    /// Applies a link fault and ignores a process fault. An invalid `fault` changes nothing.
    pub fn apply_fault(&mut self, fault: &Fault) -> Result<()> {
        match fault {
            Fault::Partition { sides, one_way } => {
                self.cut_links(self.resolve_partition(sides, *one_way)?)
            }
            Fault::CutLink { regions } => self.cut_links(self.resolve_pair(regions)?),
            Fault::Heal => self
                .links
                .iter_mut()
                .flatten()
                .for_each(|link| link.is_cut = false),
            Fault::SetLink {
                regions,
                loss_percent,
                extra_delay_ms,
                mbit_s,
            } => {
                check_range("loss_percent", *loss_percent, 0.0..=100.0)?;
                check_range("extra_delay_ms", *extra_delay_ms, 0.0..=MAX_DELAY_MS)?;
                check_range("mbit_s", *mbit_s, BANDWIDTH_RANGE)?;
                let directions = match regions {
                    LinkSelector::All => self
                        .iter_directions()
                        .filter(|(from, to)| from != to)
                        .collect(),
                    LinkSelector::Pair(pair) => self.resolve_pair(pair)?,
                };
                for (from, to) in directions {
                    let link = &mut self.links[from][to];
                    link.loss_probability = loss_percent.unwrap_or(0.0) / 100.0;
                    link.extra_delay = Duration::from_secs_f64(extra_delay_ms.unwrap_or(0.0) / 1e3);
                    link.bytes_per_second = mbit_s.map(|rate| rate * 1e6 / 8.0);
                }
            }
            Fault::Kill { .. }
            | Fault::Terminate { .. }
            | Fault::Pause { .. }
            | Fault::Resume { .. }
            | Fault::SaveDisk { .. }
            | Fault::Restart { .. } => {}
        }
        Ok(())
    }

    fn cut_links(&mut self, directions: Vec<(usize, usize)>) {
        for (from, to) in directions {
            self.links[from][to].is_cut = true;
        }
    }

    fn iter_directions(&self) -> impl Iterator<Item = (usize, usize)> {
        let region_count = self.links.len();
        (0..region_count).flat_map(move |from| (0..region_count).map(move |to| (from, to)))
    }

    fn resolve_pair(&self, [first, second]: &[RegionRef; 2]) -> Result<Vec<(usize, usize)>> {
        let first = self.topology.resolve_region(first)?;
        let second = self.topology.resolve_region(second)?;
        Ok(vec![(first, second), (second, first)])
    }

    fn resolve_partition(
        &self,
        sides: &[Vec<RegionRef>],
        one_way: bool,
    ) -> Result<Vec<(usize, usize)>> {
        ensure_input!(
            sides.len() >= 2,
            "partition has {} sides, expected at least 2",
            sides.len()
        );
        let mut side_by_region = vec![None; self.links.len()];
        for (side, regions) in sides.iter().enumerate() {
            ensure_input!(
                !regions.is_empty(),
                "partition side {side} has no regions, expected at least 1"
            );
            for region in regions {
                let region = self.topology.resolve_region(region)?;
                ensure_input!(
                    *side_by_region[region].get_or_insert(side) == side,
                    "region {} is on two sides of the partition",
                    self.topology.regions[region]
                );
            }
        }
        let is_cut = |&(from, to): &(usize, usize)| match (side_by_region[from], side_by_region[to])
        {
            (Some(from_side), Some(to_side)) => {
                from_side < to_side || (from_side > to_side && !one_way)
            }
            _ => false,
        };
        Ok(self.iter_directions().filter(is_cut).collect())
    }
}

fn check_range(name: &str, value: Option<f64>, range: RangeInclusive<f64>) -> Result<()> {
    if let Some(value) = value {
        ensure_input!(
            range.contains(&value),
            "{name} is {value}, expected {} to {}",
            range.start(),
            range.end()
        );
    }
    Ok(())
}
