//! The named faults of a load.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_types::{NodeSet, RegionIndex};
use rand::seq::SliceRandom;
use serde::Deserialize;

use crate::byzantine::Behavior;
use crate::oracle::derive_thresholds;
use crate::{Fault, LinkQuality, Resources, Simulator};

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    Healthy,
    KillProposer,
    PauseProposer,
    KillRegion,
    KillBusyRegion,
    /// Cuts the proposer's region from the busy one, or from another if they are the same.
    CutLink,
    /// 1% of the messages are retransmitted, and f nodes are silent.
    Loss,
    PartitionHalf,
    KillAll,
    HalfCores,
    /// f nodes attack: the proposer, the busy region, the proposer's region, then random ones.
    #[serde(untagged)]
    Attack(Behavior),
}

impl FromStr for Scenario {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        serde_json::from_value(name.into())
            .ok()
            .context("expected a scenario that docs/simulator.md lists")
    }
}

impl Scenario {
    pub(super) fn start_fault(
        self,
        simulator: &mut Simulator,
        resources: Resources,
        busy_region: RegionIndex,
    ) -> Result<()> {
        let cluster = simulator.keys.cluster.clone();
        let (_, proposer) = simulator.get_term_and_proposer().context("no proposer")?;
        let (all_nodes, busy_nodes) = (
            cluster.get_all_nodes(),
            cluster.get_region_nodes(busy_region),
        );
        let get_region_nodes = |node| cluster.get_region_nodes(cluster.get_region(node));
        let proposer_region = get_region_nodes(proposer);
        let mut nodes: Vec<_> = all_nodes.iter().collect();
        nodes.shuffle(&mut simulator.rng);
        nodes.sort_by_key(|node| {
            (
                *node != proposer,
                !busy_nodes.contains(*node),
                !proposer_region.contains(*node),
            )
        });
        let faulty_nodes = nodes[..derive_thresholds(nodes.len()).0]
            .iter()
            .copied()
            .collect();
        match self {
            Self::Healthy => Ok(()),
            Self::KillProposer => simulator.apply_fault(NodeSet::from_node(proposer), Fault::Kill),
            Self::PauseProposer => {
                simulator.apply_fault(NodeSet::from_node(proposer), Fault::Pause)
            }
            Self::KillRegion => simulator.apply_fault(proposer_region, Fault::Kill),
            Self::KillBusyRegion => simulator.apply_fault(busy_nodes, Fault::Kill),
            Self::CutLink => {
                let other = nodes
                    .into_iter()
                    .find(|node| !proposer_region.contains(*node));
                let other_region = get_region_nodes(other.context("the cluster has one region")?);
                simulator.apply_fault(proposer_region, Fault::CutTo(other_region))?;
                simulator.apply_fault(other_region, Fault::CutTo(proposer_region))
            }
            Self::Loss => {
                simulator.set_link_quality(LinkQuality {
                    delay_probability: 0.01,
                    max_extra_delay: Duration::from_millis(400),
                    ..LinkQuality::default()
                });
                simulator.start_attack(faulty_nodes, Behavior::Silent)
            }
            Self::PartitionHalf => {
                let side = all_nodes
                    .iter()
                    .filter(|node| cluster.get_region(*node).is_multiple_of(2));
                simulator.apply_fault(side.collect(), Fault::Isolate)
            }
            Self::KillAll => simulator.apply_fault(all_nodes, Fault::PowerLoss),
            Self::HalfCores => {
                simulator.set_core_count(resources.core_count / 2.0);
                Ok(())
            }
            Self::Attack(behavior) => simulator.start_attack(faulty_nodes, behavior),
        }
    }

    /// Ends the faults that the cluster cannot tolerate. The others last.
    pub(super) fn end_fault(self, simulator: &mut Simulator, resources: Resources) -> Result<()> {
        simulator.set_core_count(resources.core_count);
        match self {
            Self::PartitionHalf | Self::KillAll => {
                simulator.clear_faults(simulator.get_all_processes())
            }
            _ => Ok(()),
        }
    }
}
