//! Regions and the round-trip times between them.

use std::convert::Infallible;
use std::path::Path;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::error::ensure_input;
use crate::{Error, Result};

/// Each region costs one TCP listener per node.
const MAX_REGION_COUNT: usize = 32;
/// Upper bound of `round_trip_ms` and `extra_delay_ms`.
pub(crate) const MAX_DELAY_MS: f64 = 600_000.0;

const DEFAULT_REGIONS: [(&str, [u8; 8]); 8] = [
    ("us-east", [2, 60, 75, 90, 120, 180, 180, 150]),
    ("us-west", [60, 2, 130, 145, 170, 180, 170, 100]),
    ("eu-west", [75, 130, 2, 60, 175, 120, 165, 180]),
    ("eu-central", [90, 145, 60, 2, 180, 110, 155, 180]),
    ("sa-east", [120, 170, 175, 180, 2, 180, 180, 180]),
    ("ap-south", [180, 180, 120, 110, 180, 2, 60, 125]),
    ("ap-southeast", [180, 170, 165, 155, 180, 60, 2, 70]),
    ("ap-northeast", [150, 100, 180, 180, 180, 125, 70, 2]),
];

/// A region, by index or by name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a region name or index")]
pub enum RegionRef {
    Index(usize),
    Name(String),
}

impl From<usize> for RegionRef {
    fn from(index: usize) -> Self {
        Self::Index(index)
    }
}

impl FromStr for RegionRef {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(Self::Name(text.trim().to_owned()))
    }
}

/// Traffic from region `a` to region `b` is delayed by half of `round_trip_ms[a][b]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    pub regions: Vec<String>,
    pub round_trip_ms: Vec<Vec<f64>>,
}

impl Default for Topology {
    fn default() -> Self {
        let (regions, round_trip_ms) = DEFAULT_REGIONS
            .into_iter()
            .map(|(name, row)| (name.to_owned(), row.map(f64::from).to_vec()))
            .unzip();
        Self {
            regions,
            round_trip_ms,
        }
    }
}

impl Topology {
    /// Reads and validates the JSON file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let read_topology = || -> Result<Self, Box<dyn std::error::Error>> {
            let text = std::fs::read_to_string(path)?;
            let topology: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
            topology.validate()?;
            Ok(topology)
        };
        read_topology().map_err(|cause| {
            Error::InvalidInput(format!("topology file {}: {cause}", path.display()))
        })
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let region_count = self.get_region_count();
        ensure_input!(
            (1..=MAX_REGION_COUNT).contains(&region_count),
            "regions has {region_count} names, expected 1 to {MAX_REGION_COUNT}"
        );
        ensure_input!(
            self.round_trip_ms.len() == region_count,
            "round_trip_ms has {} rows, expected {region_count}",
            self.round_trip_ms.len()
        );
        for (from, (name, row)) in self.regions.iter().zip(&self.round_trip_ms).enumerate() {
            ensure_input!(
                !self.regions[..from].contains(name),
                "regions lists {name:?} twice"
            );
            ensure_input!(
                row.len() == region_count,
                "round_trip_ms[{from}] has {} values, expected {region_count}",
                row.len()
            );
            for (to, value) in row.iter().enumerate() {
                ensure_input!(
                    (0.0..=MAX_DELAY_MS).contains(value),
                    "round_trip_ms[{from}][{to}] is {value}, expected 0 to {MAX_DELAY_MS}"
                );
            }
        }
        Ok(())
    }

    pub fn get_region_count(&self) -> usize {
        self.regions.len()
    }

    /// Nodes are assigned to regions in rotation.
    pub fn get_node_region(&self, node: u16) -> usize {
        usize::from(node) % self.get_region_count()
    }

    /// Removes the regions that hold none of `node_count` nodes.
    pub fn remove_unused_regions(&mut self, node_count: usize) {
        self.regions.truncate(node_count);
        self.round_trip_ms.truncate(node_count);
        for row in &mut self.round_trip_ms {
            row.truncate(node_count);
        }
    }

    /// Returns the index of `region`. A name that matches no region may be a decimal index.
    pub fn resolve_region(&self, region: &RegionRef) -> Result<usize> {
        let (index, text) = match region {
            RegionRef::Index(index) => (Some(*index), index.to_string()),
            RegionRef::Name(name) => {
                let index = self.regions.iter().position(|known| known == name);
                (index.or_else(|| name.parse().ok()), format!("{name:?}"))
            }
        };
        index
            .filter(|index| *index < self.get_region_count())
            .ok_or_else(|| {
                Error::InvalidInput(format!(
                    "region is {text}, expected an index below {} or one of {}",
                    self.get_region_count(),
                    self.regions.join(", ")
                ))
            })
    }
}
