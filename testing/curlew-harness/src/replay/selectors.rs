//! Names for nodes and regions that are resolved when an action is applied.

use anyhow::{Result, bail, ensure};
use curlew_testnet::{RegionRef, Testnet};
use curlew_types::{Cluster, NodeIndex, NodeSet};
use indexmap::IndexSet;
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde_json::Value;

use super::terms::{find_standby, predict_successor};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Value")]
pub enum NodeSelector {
    Index(NodeIndex),
    All,
    /// The nodes of the last action that had any.
    Previous,
    Proposer,
    /// The proposer, as soon as that is none of the faulty or stopped nodes.
    NextProposer,
    /// The node that takes over from a silent proposer. A proposer that is alone in its region has none.
    Standby,
    /// The node that is elected if both fail.
    Successor,
    ProposerRegion,
    Region(RegionRef),
    /// This many more honest, running nodes, never the proposer.
    Random(usize),
    /// Adds nodes as `Random` does, or removes the last ones, until the selected nodes and the
    /// faulty ones together have this count.
    Total(usize),
}

impl NodeSelector {
    pub fn depends_on_proposer(&self) -> bool {
        matches!(
            self,
            Self::Proposer
                | Self::NextProposer
                | Self::Standby
                | Self::Successor
                | Self::ProposerRegion
        )
    }
}

impl TryFrom<Value> for NodeSelector {
    type Error = anyhow::Error;

    fn try_from(value: Value) -> Result<Self> {
        let Some(name) = value.as_str() else {
            return Ok(Self::Index(serde_json::from_value(value)?));
        };
        Ok(match name.split_once(':').unwrap_or((name, "")) {
            ("all", "") => Self::All,
            ("previous", "") => Self::Previous,
            ("proposer", "") => Self::Proposer,
            ("next_proposer", "") => Self::NextProposer,
            ("standby", "") => Self::Standby,
            ("successor", "") => Self::Successor,
            ("proposer_region", "") => Self::ProposerRegion,
            ("region", region) => Self::Region(region.parse()?),
            ("random", count) => Self::Random(count.parse()?),
            ("total", count) => Self::Total(count.parse()?),
            _ => bail!("unknown node selector {name:?}"),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "RegionRef")]
pub enum RegionSelector {
    Explicit(RegionRef),
    ProposerRegion,
    OtherRegions,
    /// The region with this index in `OtherRegions`.
    OtherRegion(usize),
}

impl TryFrom<RegionRef> for RegionSelector {
    type Error = anyhow::Error;

    fn try_from(region: RegionRef) -> Result<Self> {
        let RegionRef::Name(name) = &region else {
            return Ok(Self::Explicit(region));
        };
        Ok(match name.split_once(':').unwrap_or((name, "")) {
            ("proposer_region", "") => Self::ProposerRegion,
            ("other_regions", "") => Self::OtherRegions,
            ("other_region", index) => Self::OtherRegion(index.parse()?),
            _ => Self::Explicit(region),
        })
    }
}

impl From<usize> for RegionSelector {
    fn from(index: usize) -> Self {
        Self::Explicit(index.into())
    }
}

/// What the selectors refer to when an action is applied.
#[derive(Default)]
pub struct Selection {
    pub term: u64,
    pub proposer: NodeIndex,
    pub previous: NodeSet,
    pub faulty: NodeSet,
    pub stopped: NodeSet,
    /// Whether `proposer` is the real one. If not, `Random` does not avoid it.
    pub is_proposer_known: bool,
}

impl Selection {
    pub fn select_nodes(
        &self,
        selectors: &[NodeSelector],
        seed: u64,
        testnet: &Testnet,
    ) -> Result<NodeSet> {
        let (cluster, mut nodes) = (testnet.get_cluster(), IndexSet::new());
        let sample_nodes = |count: usize, selected: &IndexSet<NodeIndex>| {
            let proposer = self.is_proposer_known.then_some(self.proposer);
            let excluded: NodeSet = selected.iter().copied().chain(proposer).collect();
            let candidates = cluster.get_all_nodes() - excluded - self.faulty - self.stopped;
            ensure!(
                count <= candidates.len(),
                "the selector needs {count} random nodes, expected a count of at most {}",
                candidates.len()
            );
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            Ok(NodeSet::from_iter(candidates.iter().sample(rng, count)))
        };
        for selector in selectors {
            let added_nodes = match selector {
                NodeSelector::Index(node) => {
                    cluster.check_node(*node)?;
                    NodeSet::from_node(*node)
                }
                NodeSelector::All => cluster.get_all_nodes(),
                NodeSelector::Previous => self.previous,
                NodeSelector::Proposer | NodeSelector::NextProposer => {
                    NodeSet::from_node(self.proposer)
                }
                NodeSelector::Standby => find_standby(testnet, (self.term, self.proposer))?
                    .into_iter()
                    .collect(),
                NodeSelector::Successor => {
                    NodeSet::from_node(predict_successor(testnet, (self.term, self.proposer))?.1)
                }
                NodeSelector::ProposerRegion => {
                    cluster.get_region_nodes(cluster.get_region(self.proposer))
                }
                NodeSelector::Region(region) => {
                    cluster.get_region_nodes(testnet.get_topology().resolve_region(region)?)
                }
                NodeSelector::Random(count) => sample_nodes(*count, &nodes)?,
                NodeSelector::Total(total_count) => {
                    let count = total_count.saturating_sub(self.faulty.len());
                    nodes.retain(|node| !self.faulty.contains(*node));
                    nodes.truncate(count);
                    sample_nodes(count - nodes.len(), &nodes)?
                }
            };
            nodes.extend(added_nodes.iter());
        }
        Ok(nodes.into_iter().collect())
    }

    pub fn select_regions(
        &self,
        selectors: &[RegionSelector],
        cluster: &Cluster,
    ) -> Vec<RegionRef> {
        let proposer_region = cluster.get_region(self.proposer);
        let select_regions = |selector: &RegionSelector| {
            let others = (0..cluster.get_region_count())
                .filter(|region| *region != proposer_region)
                .map(RegionRef::Index);
            match selector {
                RegionSelector::Explicit(region) => vec![region.clone()],
                RegionSelector::ProposerRegion => vec![proposer_region.into()],
                RegionSelector::OtherRegions => others.collect(),
                RegionSelector::OtherRegion(index) => others.skip(*index).take(1).collect(),
            }
        };
        selectors.iter().flat_map(select_regions).collect()
    }
}
