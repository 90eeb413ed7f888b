//! Applies each fault action at its time, or records when another program applied it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use curlew_client::proto::node_status::State;
use curlew_simulator::byzantine::{AttackConfig, Behavior};
use curlew_testnet::{Fault, Testnet};
use curlew_types::{NodeIndex, NodeSet};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::actions::{Action, ScheduledAction, resolve_fault};
use super::epoch_change::{change_epoch, collect_tombstones};
use super::outcomes::RETRY_TIMEOUT;
use super::selectors::{NodeSelector, Selection};
use super::terms::{Term, predict_successor};
use super::timeline::Timeline;
use super::{Run, affinity, sampler};
use crate::faulty_node::write_attack_config;

/// Shorter than the delay between regions, so a new proposer is found before requests reach it.
const PROPOSER_POLL_INTERVAL: Duration = Duration::from_millis(4);
/// After this long, `next_proposer` selects the faulty proposer that has kept its term.
const NEXT_PROPOSER_TIMEOUT: Duration = Duration::from_secs(5);
const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct AppliedFaults {
    /// Each action with its selectors resolved, and the time at which it had taken effect.
    pub actions: Vec<Value>,
    /// The `at_s` of each action.
    pub times_s: Vec<f64>,
    pub attacks: Vec<AttackStart>,
    /// Only of an external timeline: the faults of processes and links, each with its `at_s`.
    pub testnet_faults: Vec<(f64, Fault)>,
}

impl AppliedFaults {
    fn add_action(&mut self, mut fields: Value, at_s: f64, nodes: NodeSet, applied_at: Duration) {
        fields["at_s"] = json!(at_s);
        fields["applied_s"] = json!(applied_at.as_secs_f64());
        if !nodes.is_empty() {
            fields["nodes"] = json!(nodes);
        }
        self.actions.push(fields);
        self.times_s.push(at_s);
    }
}

/// One `byzantine` action with its selectors resolved.
pub struct AttackStart {
    pub at_s: f64,
    pub behaviors: BTreeMap<NodeIndex, Behavior>,
    /// Includes the nodes of earlier actions.
    pub faulty_nodes: NodeSet,
}

impl AttackStart {
    pub fn write_configs(&self, testnet: &Testnet) -> Result<()> {
        let faulty_nodes = self.faulty_nodes;
        self.behaviors.iter().try_for_each(|(&node, &behavior)| {
            let config = AttackConfig {
                behavior,
                faulty_nodes,
            };
            write_attack_config(&testnet.get_node_config_path(node), &config)
        })
    }
}

/// Builds the timeline of `actions` that another program applied, each between its `at_s` and `applied_s`.
/// Selectors refer to `first_term`, and `next_proposer` advances to its first honest, running successor.
pub fn build_external_timeline(
    actions: Vec<ScheduledAction>,
    first_term: Term,
    testnet: &Testnet,
) -> Result<(Timeline, AppliedFaults)> {
    let (mut timeline, mut applied) = (Timeline::new(testnet), AppliedFaults::default());
    let cluster = testnet.get_cluster();
    let mut selection = Selection {
        term: first_term.0,
        proposer: first_term.1,
        is_proposer_known: actions.iter().any(ScheduledAction::depends_on_proposer),
        ..Selection::default()
    };
    for scheduled in actions {
        let (at_s, applied_s) = (scheduled.at_s, scheduled.applied_s);
        let applied_at = (applied_s.filter(|applied_s| *applied_s >= at_s))
            .and_then(|applied_s| Duration::try_from_secs_f64(applied_s).ok())
            .with_context(|| {
                format!("applied_s is {applied_s:?}, expected at least at_s {at_s}")
            })?;
        if (scheduled.get_selectors()).contains(&NodeSelector::NextProposer) {
            let working_nodes =
                cluster.get_all_nodes() - selection.faulty - timeline.get_stopped_nodes();
            while !working_nodes.is_empty() && !working_nodes.contains(selection.proposer) {
                (selection.term, selection.proposer) =
                    predict_successor(testnet, (selection.term, selection.proposer))?;
            }
        }
        selection.stopped = timeline.get_stopped_nodes();
        let nodes = scheduled.select_nodes(&mut selection, testnet)?;
        let fields = match &scheduled.action {
            Action::Testnet(fault) => {
                let resolved = resolve_fault(fault, nodes, &selection, cluster)?;
                timeline.begin_fault(&resolved, cluster)?;
                applied.testnet_faults.push((at_s, resolved.clone()));
                json!(resolved)
            }
            Action::Byzantine { behavior, .. } => {
                timeline.begin_attack(nodes, cluster);
                applied.attacks.push(AttackStart {
                    at_s,
                    behaviors: behavior.assign_behaviors(nodes),
                    faulty_nodes: selection.faulty,
                });
                json!(scheduled.action)
            }
            _ => bail!("the action at_s {at_s} is not a fault of a process or a link"),
        };
        timeline.set_action_period(Duration::from_secs_f64(at_s), applied_at);
        applied.add_action(fields, at_s, nodes, applied_at);
    }
    Ok((timeline, applied))
}

pub async fn play_faults(
    run: Arc<Run>,
    actions: Vec<ScheduledAction>,
    start: Instant,
) -> Result<AppliedFaults> {
    let (mut applied, mut selection) = (AppliedFaults::default(), Selection::default());
    let (cluster, mut fence_tasks) = (run.testnet.get_cluster(), Vec::new());
    for scheduled in actions {
        let at_s = scheduled.at_s;
        tokio::time::sleep_until((start + Duration::from_secs_f64(at_s)).into()).await;
        if scheduled
            .get_selectors()
            .contains(&NodeSelector::NextProposer)
        {
            timeout(NEXT_PROPOSER_TIMEOUT, wait_for_honest_proposer(&run))
                .await
                .ok();
        }
        (selection.term, selection.proposer) = *run.proposer.lock();
        selection.is_proposer_known = true;
        selection.stopped = run.timeline.lock().get_stopped_nodes();
        let nodes = scheduled.select_nodes(&mut selection, &run.testnet)?;
        let fields = match scheduled.action {
            Action::Testnet(ref fault) => {
                let fault = resolve_fault(fault, nodes, &selection, cluster)?;
                apply_fault(&run, fault.clone()).await?;
                if matches!(fault, Fault::Restart { .. })
                    && run.timeline.lock().has_quorum_returned()
                {
                    let task = tokio::spawn(find_fence_end(run.clone(), start));
                    fence_tasks.push((applied.actions.len(), at_s, task));
                }
                json!(fault)
            }
            Action::ChangeEpoch { .. } => {
                let mut fields = json!(scheduled.action);
                fields["result"] = change_epoch(&run).await?;
                fields
            }
            Action::CollectTombstones {} => {
                let mut fields = json!(scheduled.action);
                fields["result"] = collect_tombstones(&run).await?;
                fields
            }
            Action::SetCores {
                percent,
                nodes_only,
            } => {
                tokio::task::block_in_place(|| affinity::set_cores(&run, percent, nodes_only))?;
                json!(scheduled.action)
            }
            Action::Byzantine { behavior, .. } => {
                let attack = AttackStart {
                    at_s,
                    behaviors: behavior.assign_behaviors(nodes),
                    faulty_nodes: selection.faulty,
                };
                run.timeline.lock().begin_attack(nodes, cluster);
                tokio::task::block_in_place(|| {
                    affinity::move_nodes(&run, nodes, &run.cpus.faulty)?;
                    attack.write_configs(&run.testnet)
                })?;
                run.timeline.lock().finish_action();
                applied.attacks.push(attack);
                json!(scheduled.action)
            }
        };
        applied.add_action(fields, at_s, nodes, start.elapsed());
    }
    for (index, at_s, task) in fence_tasks {
        if let Some(end) = task.await? {
            applied.actions[index]["fenced_until_s"] = json!(end.as_secs_f64());
            (run.timeline.lock().fenced_periods).push(Duration::from_secs_f64(at_s)..end);
        }
    }
    Ok(applied)
}

/// Returns the last time at which the nodes' own answers prove that no quorum voted, so a slow poll
/// only makes it earlier. Returns `None` if no quorum votes within `RETRY_TIMEOUT`.
async fn find_fence_end(run: Arc<Run>, start: Instant) -> Option<Duration> {
    let restarted_at = start.elapsed();
    let find_node_fence_end = async |node| {
        let mut fenced_at = restarted_at;
        loop {
            let polled_at = start.elapsed();
            match (run.monitor.get_status(node).await).map(|status| status.state()) {
                Ok(State::Fenced | State::Lost) => fenced_at = polled_at,
                Ok(State::Voting) => return fenced_at,
                _ => {}
            }
            tokio::time::sleep(FENCE_POLL_INTERVAL).await;
        }
    };
    let nodes = run.get_measured_nodes();
    let polls = (nodes.iter()).map(|node| timeout(RETRY_TIMEOUT, find_node_fence_end(node)));
    let mut ends = Vec::from_iter(join_all(polls).await.into_iter().flatten());
    ends.sort();
    (ends.get(run.testnet.get_cluster().get_quorum() - 1)).copied()
}

async fn wait_for_honest_proposer(run: &Run) {
    let (nodes, cluster) = (run.get_measured_nodes(), run.testnet.get_cluster());
    let polled_nodes = (run.regions.iter())
        .filter_map(|region| (cluster.get_region_nodes(*region) & nodes).iter().next())
        .collect();
    while !nodes.contains(run.proposer.lock().1) {
        tokio::time::sleep(PROPOSER_POLL_INTERVAL).await;
        sampler::poll_statuses(run, polled_nodes).await;
    }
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
