//! Reads and checks the actions of `faults.json`, and resolves their selectors.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use curlew_testnet::{Fault, RegionRef, Testnet};
use curlew_types::{Cluster, NodeIndex, NodeSet};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::epoch_change::EpochChange;
use super::timeline::Timeline;
use crate::byzantine::Behavior;
use crate::workload::FAULTS_FILE;

#[derive(Clone, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "expected a node index or a selector such as \"proposer\""
)]
pub enum NodeSelector {
    Index(NodeIndex),
    Name(String),
}

#[derive(Clone, Deserialize)]
pub struct ScheduledAction {
    pub at_s: f64,
    /// For an action that another program applied: a time at which it had taken full effect.
    pub applied_s: Option<f64>,
    pub nodes: Option<Vec<NodeSelector>>,
    #[serde(flatten)]
    pub fields: Map<String, Value>,
}

pub enum Action {
    Testnet(Fault),
    /// Each node with its behavior.
    Byzantine(BTreeMap<NodeIndex, Behavior>),
    ChangeEpoch,
}

/// What the selectors refer to when an action is applied.
#[derive(Default)]
pub struct Selection {
    pub proposer: NodeIndex,
    /// The nodes of the last action that had any.
    pub previous: NodeSet,
    /// Never chosen by `random:K`.
    pub excluded: NodeSet,
}

impl ScheduledAction {
    pub fn is_byzantine(&self) -> bool {
        self.fields
            .get("action")
            .is_some_and(|action| action == "byzantine")
    }

    fn parse_epoch_change(&self) -> Result<Option<EpochChange>> {
        let mut fields = self.fields.clone();
        let action = fields.remove("action");
        let change = action.filter(|action| action == "change_epoch");
        (change
            .map(|_| serde_json::from_value(fields.into()))
            .transpose())
        .with_context(|| format!("{FAULTS_FILE}: change_epoch with at_s {}", self.at_s))
    }

    pub fn select_nodes(&self, selection: &Selection, testnet: &Testnet) -> Result<NodeSet> {
        let cluster = testnet.get_cluster();
        let mut nodes = NodeSet::default();
        for selector in self.nodes.iter().flatten() {
            nodes |= match selector {
                NodeSelector::Index(node) => {
                    ensure!(
                        usize::from(*node) < cluster.get_node_count(),
                        "node {node} is not below node_count {}",
                        cluster.get_node_count()
                    );
                    NodeSet::from_node(*node)
                }
                NodeSelector::Name(name) => match name.split_once(':').unwrap_or((name, "")) {
                    ("all", "") => cluster.get_all_nodes(),
                    ("previous", "") => selection.previous,
                    ("proposer", "") => NodeSet::from_node(selection.proposer),
                    ("proposer_region", "") => {
                        cluster.get_region_nodes(cluster.get_region(selection.proposer))
                    }
                    ("region", region) => {
                        let region = region
                            .parse()
                            .map_or_else(|_| RegionRef::Name(region.to_owned()), RegionRef::Index);
                        cluster.get_region_nodes(testnet.get_topology().resolve_region(&region)?)
                    }
                    ("random", count) => {
                        let rng = &mut ChaCha8Rng::seed_from_u64(self.at_s.to_bits());
                        let candidates = cluster.get_all_nodes() - nodes - selection.excluded;
                        let count = count.parse()?;
                        ensure!(
                            count <= candidates.len(),
                            "selector is {name:?}, expected a count of at most {}",
                            candidates.len()
                        );
                        NodeSet::from_iter(candidates.iter().sample(rng, count))
                    }
                    _ => bail!("unknown node selector {name:?}"),
                },
            };
        }
        Ok(nodes)
    }

    pub fn build_action(
        &self,
        nodes: NodeSet,
        selection: &Selection,
        cluster: &Cluster,
    ) -> Result<Action> {
        if self.parse_epoch_change()?.is_some() {
            return Ok(Action::ChangeEpoch);
        }
        let mut fields = self.fields.clone();
        if self.is_byzantine() {
            ensure!(self.nodes.is_some(), "missing field nodes");
            let behaviors = match fields
                .remove("behavior")
                .context("missing field behavior")?
            {
                behavior if behavior == "mixed" => Behavior::ALL.to_vec(),
                behavior => vec![serde_json::from_value(behavior)?],
            };
            return Ok(Action::Byzantine(
                nodes.iter().zip(behaviors.into_iter().cycle()).collect(),
            ));
        }
        for name in ["sides", "regions"] {
            if let Some(value) = fields.get_mut(name) {
                replace_region_selectors(
                    value,
                    cluster.get_region(selection.proposer),
                    cluster.get_region_count(),
                );
            }
        }
        fields.extend(
            self.nodes
                .as_ref()
                .map(|_| ("nodes".to_owned(), json!(nodes))),
        );
        Ok(Action::Testnet(serde_json::from_value(fields.into())?))
    }
}

/// Replaces `"proposer_region"` and `"other_regions"` in nested lists by region indexes.
fn replace_region_selectors(value: &mut Value, proposer_region: usize, region_count: usize) {
    let Value::Array(items) = value else { return };
    for mut item in std::mem::take(items) {
        match item.as_str() {
            Some("proposer_region") => items.push(proposer_region.into()),
            Some("other_regions") => items.extend(
                (0..region_count)
                    .filter(|region| *region != proposer_region)
                    .map(Value::from),
            ),
            _ => {
                replace_region_selectors(&mut item, proposer_region, region_count);
                items.push(item);
            }
        }
    }
}

/// Returns the actions in order of time.
pub fn read_faults(path: &Path) -> Result<Vec<ScheduledAction>> {
    let text = curlew_client::files::read_text(path)?;
    let mut actions: Vec<ScheduledAction> =
        serde_json::from_str(&text).with_context(|| format!("invalid {}", path.display()))?;
    actions.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
    Ok(actions)
}

/// Returns the number of nodes that the `change_epoch` action replaces, or 0 without one.
pub fn count_standby_hosts(actions: &[ScheduledAction]) -> Result<usize> {
    let mut change = None;
    for scheduled in actions {
        let next_change = scheduled.parse_epoch_change()?;
        // A replaced node's index no longer names its process.
        ensure!(
            change.is_none() || (scheduled.nodes.is_none() && next_change.is_none()),
            "{FAULTS_FILE}: the action with at_s {} follows change_epoch, expected only link faults",
            scheduled.at_s
        );
        change = change.or(next_change);
    }
    Ok(change.map_or(0, |change| change.replaced_node_count))
}

pub fn check_faults(actions: &[ScheduledAction], testnet: &Testnet) -> Result<()> {
    let mut timeline = Timeline::new(testnet);
    for scheduled in actions {
        let mut check_action = || {
            Duration::try_from_secs_f64(scheduled.at_s)
                .with_context(|| format!("invalid at_s {}", scheduled.at_s))?;
            match scheduled.build_action(
                scheduled.select_nodes(&Selection::default(), testnet)?,
                &Selection::default(),
                testnet.get_cluster(),
            )? {
                Action::Testnet(fault) => timeline.begin_fault(&fault, testnet.get_cluster()),
                Action::Byzantine(_) | Action::ChangeEpoch => Ok(()),
            }
        };
        check_action()
            .with_context(|| format!("{FAULTS_FILE}: the action with at_s {}", scheduled.at_s))?;
    }
    Ok(())
}
