//! Reads `faults.json`, and applies each action at its time.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use curlew_testnet::{Fault, RegionRef, Testnet};
use curlew_types::{Cluster, NodeIndex, NodeSet};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::Run;
use super::epoch_change::{EpochChange, change_epoch};
use super::timeline::Timeline;
use crate::byzantine::process::write_attack_config;
use crate::byzantine::{AttackConfig, Behavior};
use crate::workload::FAULTS_FILE;

#[derive(Clone, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "expected a node index or a selector such as \"proposer\""
)]
enum NodeSelector {
    Index(NodeIndex),
    Name(String),
}

#[derive(Clone, Deserialize)]
pub struct ScheduledAction {
    pub at_s: f64,
    /// For an action that another program applied: a time at which it had taken full effect.
    applied_s: Option<f64>,
    nodes: Option<Vec<NodeSelector>>,
    #[serde(flatten)]
    fields: Map<String, Value>,
}

enum Action {
    Testnet(Fault),
    /// Each node with its behavior.
    Byzantine(BTreeMap<NodeIndex, Behavior>),
    ChangeEpoch,
}

/// What the selectors refer to when an action is applied.
#[derive(Default)]
struct Selection {
    proposer: NodeIndex,
    /// The nodes of the last action that had any.
    previous: NodeSet,
    /// Never chosen by `random:K`.
    excluded: NodeSet,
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

    fn select_nodes(&self, selection: &Selection, testnet: &Testnet) -> Result<NodeSet> {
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
                        NodeSet::from_iter(
                            (cluster.get_all_nodes() - nodes - selection.excluded)
                                .iter()
                                .sample(rng, count.parse()?),
                        )
                    }
                    _ => bail!("unknown node selector {name:?}"),
                },
            };
        }
        Ok(nodes)
    }

    fn build_action(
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

#[derive(Default)]
pub struct AppliedFaults {
    /// Each action with its selectors resolved, and the time at which it had taken effect.
    pub actions: Vec<Value>,
    /// The `at_s` of each action.
    pub times_s: Vec<f64>,
    pub behaviors: BTreeMap<NodeIndex, Behavior>,
}

impl AppliedFaults {
    fn add_action(&mut self, action: ScheduledAction, nodes: NodeSet, applied_at: Duration) {
        let mut fields = action.fields;
        fields.insert("at_s".to_owned(), json!(action.at_s));
        fields.insert("applied_s".to_owned(), json!(applied_at.as_secs_f64()));
        if !nodes.is_empty() {
            fields.insert("nodes".to_owned(), json!(nodes));
        }
        self.actions.push(fields.into());
        self.times_s.push(action.at_s);
    }
}

/// Builds the timeline of `actions` that another program applied, each between its `at_s` and `applied_s`.
pub fn build_external_timeline(
    actions: Vec<ScheduledAction>,
    testnet: &Testnet,
) -> Result<(Timeline, AppliedFaults)> {
    let (mut timeline, mut applied) = (Timeline::new(testnet), AppliedFaults::default());
    let (mut selection, cluster) = (Selection::default(), testnet.get_cluster());
    for scheduled in actions {
        let (at_s, applied_s) = (scheduled.at_s, scheduled.applied_s);
        let applied_at = (applied_s.filter(|applied_s| *applied_s >= at_s))
            .and_then(|applied_s| Duration::try_from_secs_f64(applied_s).ok())
            .with_context(|| {
                format!("applied_s is {applied_s:?}, expected at least at_s {at_s}")
            })?;
        ensure!(
            !json!([scheduled.nodes, scheduled.fields])
                .to_string()
                .contains("\"proposer"),
            "the action at_s {at_s} selects the proposer, expected explicit nodes and regions"
        );
        let nodes = scheduled.select_nodes(&selection, testnet)?;
        let Action::Testnet(fault) = scheduled.build_action(nodes, &selection, cluster)? else {
            bail!("the action at_s {at_s} is not a fault of a process or a link");
        };
        timeline.begin_fault(&fault, cluster)?;
        timeline.set_action_period(Duration::from_secs_f64(at_s), applied_at);
        if !nodes.is_empty() {
            selection.previous = nodes;
        }
        applied.add_action(scheduled, nodes, applied_at);
    }
    Ok((timeline, applied))
}

pub async fn play_faults(
    run: Arc<Run>,
    actions: Vec<ScheduledAction>,
    start: Instant,
) -> Result<AppliedFaults> {
    let (mut applied, mut selection) = (AppliedFaults::default(), Selection::default());
    for mut scheduled in actions {
        tokio::time::sleep_until((start + Duration::from_secs_f64(scheduled.at_s)).into()).await;
        selection.proposer = run.proposer.lock().1;
        selection.excluded = {
            let timeline = run.timeline.lock();
            timeline.faulty | timeline.get_stopped_nodes() | NodeSet::from_node(selection.proposer)
        };
        let nodes = scheduled.select_nodes(&selection, &run.testnet)?;
        match scheduled.build_action(nodes, &selection, run.testnet.get_cluster())? {
            Action::Testnet(fault) => apply_fault(&run, fault).await?,
            Action::ChangeEpoch => {
                scheduled
                    .fields
                    .insert("result".to_owned(), change_epoch(&run).await?);
            }
            Action::Byzantine(behaviors) => {
                let mut timeline = run.timeline.lock();
                timeline.faulty |= nodes;
                timeline.begin_state(run.testnet.get_cluster());
                let processes = run.testnet.get_status()?.nodes;
                for (&node, &behavior) in &behaviors {
                    if let Some(pid) = processes[usize::from(node)]
                        .pid
                        .filter(|_| !run.faulty_cpus.is_empty())
                    {
                        super::affinity::move_process(pid, &run.faulty_cpus)?;
                    }
                    write_attack_config(
                        &run.testnet.get_node_config_path(node),
                        &AttackConfig {
                            behavior,
                            faulty_nodes: timeline.faulty,
                        },
                    )?;
                }
                timeline.finish_action();
                applied.behaviors.extend(behaviors);
            }
        }
        if !nodes.is_empty() {
            selection.previous = nodes;
        }
        applied.add_action(scheduled, nodes, start.elapsed());
    }
    Ok(applied)
}

pub async fn apply_fault(run: &Arc<Run>, fault: Fault) -> Result<()> {
    run.timeline
        .lock()
        .begin_fault(&fault, run.testnet.get_cluster())?;
    let task_run = run.clone();
    tokio::task::spawn_blocking(move || task_run.testnet.apply_fault(&fault)).await??;
    run.timeline.lock().finish_action();
    Ok(())
}
