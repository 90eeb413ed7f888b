//! Applies each fault action at its time, or records when another program applied it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use curlew_testnet::{Fault, Testnet};
use curlew_types::{NodeIndex, NodeSet};
use serde_json::{Value, json};

use super::Run;
use super::actions::{Action, ScheduledAction, Selection};
use super::epoch_change::change_epoch;
use super::timeline::Timeline;
use crate::byzantine::process::write_attack_config;
use crate::byzantine::{AttackConfig, Behavior};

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
