//! The actions of a scenario or of `faults.json`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use curlew_simulator::byzantine::Behavior;
use curlew_testnet::{Fault, LinkSelector, Testnet};
use curlew_types::{Cluster, NodeIndex, NodeSet};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use super::selectors::{NodeSelector, RegionSelector, Selection};
use super::timeline::Timeline;

pub type SelectorFault = Fault<Vec<NodeSelector>, RegionSelector>;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(
    rename_all = "snake_case",
    expecting = "expected a behavior that docs/replay.md lists"
)]
pub enum Attack {
    /// The nodes get the behaviors of `Behavior::ALL` in rotation.
    Mixed,
    #[serde(untagged)]
    Uniform(Behavior),
}

impl Attack {
    pub fn assign_behaviors(self, nodes: NodeSet) -> BTreeMap<NodeIndex, Behavior> {
        let behaviors = match self {
            Self::Mixed => Behavior::ALL.to_vec(),
            Self::Uniform(behavior) => vec![behavior],
        };
        nodes.iter().zip(behaviors.into_iter().cycle()).collect()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    Byzantine {
        behavior: Attack,
        #[serde(skip_serializing)]
        nodes: Vec<NodeSelector>,
    },
    ChangeEpoch {
        #[serde(default)]
        replaced_node_count: usize,
    },
    CollectTombstones {},
    /// Restricts the honest nodes to `percent` of their cores. The clients and the proxy get the
    /// same cores, or with `nodes_only` the remaining ones.
    SetCores {
        percent: usize,
        #[serde(default)]
        nodes_only: bool,
    },
    #[serde(skip)]
    Testnet(SelectorFault),
}

impl From<SelectorFault> for Action {
    fn from(fault: SelectorFault) -> Self {
        Self::Testnet(fault)
    }
}

/// An untagged variant would replace the cause of every error by "no variant matches".
fn deserialize_action<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Action, D::Error> {
    let fields = Value::deserialize(deserializer)?;
    match fields["action"].as_str() {
        Some("byzantine" | "change_epoch" | "collect_tombstones" | "set_cores") => {
            serde_json::from_value(fields)
        }
        _ => serde_json::from_value(fields).map(Action::Testnet),
    }
    .map_err(serde::de::Error::custom)
}

#[derive(Clone, Debug, Deserialize)]
pub struct ScheduledAction {
    pub at_s: f64,
    /// For an action that another program applied: a time at which it had taken full effect.
    pub applied_s: Option<f64>,
    /// Together with `at_s`, it determines the random nodes.
    #[serde(default)]
    pub seed: u64,
    #[serde(flatten, deserialize_with = "deserialize_action")]
    pub action: Action,
}

impl ScheduledAction {
    pub fn get_selectors(&self) -> &[NodeSelector] {
        match &self.action {
            Action::Byzantine { nodes, .. } => nodes,
            Action::Testnet(fault) => fault.get_nodes().map_or(&[], Vec::as_slice),
            Action::ChangeEpoch { .. } | Action::CollectTombstones {} | Action::SetCores { .. } => {
                &[]
            }
        }
    }

    pub fn depends_on_proposer(&self) -> bool {
        (self.get_selectors().iter()).any(NodeSelector::depends_on_proposer)
    }

    /// Also updates `selection` for the next action.
    pub fn select_nodes(&self, selection: &mut Selection, testnet: &Testnet) -> Result<NodeSet> {
        let seed = self.seed ^ self.at_s.to_bits();
        let nodes = selection.select_nodes(self.get_selectors(), seed, testnet)?;
        if !nodes.is_empty() {
            selection.previous = nodes;
        }
        if let Action::Byzantine { .. } = self.action {
            selection.faulty |= nodes;
        }
        Ok(nodes)
    }
}

pub fn resolve_fault(
    fault: &SelectorFault,
    nodes: NodeSet,
    selection: &Selection,
    cluster: &Cluster,
) -> Result<Fault> {
    let select_regions = |selectors: &[_]| selection.select_regions(selectors, cluster);
    let nodes = Vec::from_iter(nodes.iter());
    let resolve_pair = |pair: &[RegionSelector; 2]| {
        select_regions(pair)
            .try_into()
            .map_err(|regions| anyhow!("regions is {regions:?}, expected a pair"))
    };
    Ok(match *fault {
        Fault::Partition { ref sides, one_way } => Fault::Partition {
            sides: sides.iter().map(|side| select_regions(side)).collect(),
            one_way,
        },
        Fault::CutLink { ref regions } => Fault::CutLink {
            regions: resolve_pair(regions)?,
        },
        Fault::Heal => Fault::Heal,
        Fault::SetLink {
            ref regions,
            loss_percent,
            extra_delay_ms,
            mbit_s,
        } => Fault::SetLink {
            regions: match regions {
                LinkSelector::All => LinkSelector::All,
                LinkSelector::Pair(pair) => LinkSelector::Pair(resolve_pair(pair)?),
            },
            loss_percent,
            extra_delay_ms,
            mbit_s,
        },
        Fault::Kill { .. } => Fault::Kill { nodes },
        Fault::Terminate { .. } => Fault::Terminate { nodes },
        Fault::Pause { .. } => Fault::Pause { nodes },
        Fault::Resume { .. } => Fault::Resume { nodes },
        Fault::SaveDisk { .. } => Fault::SaveDisk { nodes },
        Fault::Restart { disk, .. } => Fault::Restart { nodes, disk },
    })
}

/// Returns the actions in order of time.
pub fn parse_faults(text: &str) -> Result<Vec<ScheduledAction>> {
    let mut actions: Vec<ScheduledAction> = serde_json::from_str(text)?;
    actions.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
    Ok(actions)
}

pub fn read_faults(path: &Path) -> Result<Vec<ScheduledAction>> {
    parse_faults(&curlew_storage::files::read_text(path)?)
        .with_context(|| format!("invalid {}", path.display()))
}

/// Returns the number of nodes that the `change_epoch` action replaces, or 0 without one.
pub fn count_standby_hosts(actions: &[ScheduledAction]) -> Result<usize> {
    let mut host_count = None;
    for scheduled in actions {
        let next_count = match scheduled.action {
            Action::ChangeEpoch {
                replaced_node_count,
            } => Some(replaced_node_count),
            Action::CollectTombstones {} => Some(0),
            _ => None,
        };
        // A replaced node's index no longer names its process.
        ensure!(
            host_count.is_none() || (scheduled.get_selectors().is_empty() && next_count.is_none()),
            "the action with at_s {} follows change_epoch, expected only link faults",
            scheduled.at_s
        );
        host_count = host_count.or(next_count);
    }
    Ok(host_count.unwrap_or(0))
}

pub fn check_faults(actions: &[ScheduledAction], testnet: &Testnet) -> Result<()> {
    let (mut timeline, mut selection) = (Timeline::new(testnet), Selection::default());
    let cluster = testnet.get_cluster();
    for scheduled in actions {
        let mut check_action = || {
            Duration::try_from_secs_f64(scheduled.at_s)?;
            let nodes = scheduled.select_nodes(&mut selection, testnet)?;
            match &scheduled.action {
                Action::Testnet(fault) => {
                    timeline
                        .begin_fault(&resolve_fault(fault, nodes, &selection, cluster)?, cluster)?;
                }
                Action::SetCores { percent, .. } => {
                    ensure!(
                        (1..=100).contains(percent),
                        "percent is {percent}, expected 1 to 100"
                    );
                }
                Action::Byzantine { .. }
                | Action::ChangeEpoch { .. }
                | Action::CollectTombstones {} => {}
            }
            Ok(())
        };
        check_action().with_context(|| format!("invalid action with at_s {}", scheduled.at_s))?;
    }
    Ok(())
}
