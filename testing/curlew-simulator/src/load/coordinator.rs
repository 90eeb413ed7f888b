//! An epoch change under load, with the delays of the coordinator's calls. It runs beside node 0.

use std::time::Duration;

use anyhow::{Context, Result};
use curlew_types::{BootNonce, NodeIndex, NodeSet};

use super::streams::Streams;
use super::timers::Timers;
use crate::epoch_change::ChangeRun;
use crate::{EpochChange, Fault, Simulator};

const LOCATION: NodeIndex = 0;
/// The coordinator's signatures and synced files, with 1,000 operators.
const SIGNING_DURATION: Duration = Duration::from_millis(30);
/// From a node's receipt of the cluster file until its replica runs in the new epoch.
const ENTRY_DURATION: Duration = Duration::from_millis(30);

enum Timer {
    Seal,
    Reply,
    Store,
    Stored(BootNonce),
    Signature,
    Entry,
}

pub struct Coordinator {
    /// `None` once the file is signed.
    run: Option<ChangeRun>,
    replaced_nodes: NodeSet,
    replied_nodes: NodeSet,
    is_storing: bool,
    is_signing: bool,
    timers: Timers<(NodeIndex, Timer)>,
}

impl Coordinator {
    /// Standbys replace `replaced_count` honest nodes.
    pub fn start(simulator: &Simulator, replaced_count: usize) -> Result<Self> {
        let honest_nodes = simulator.get_honest_nodes();
        let views = (honest_nodes.iter()).filter_map(|node| simulator.get_published_view(node));
        let base = (views.min_by_key(|view| view.get_height())).context("no node has a view")?;
        let change = EpochChange {
            replaced_nodes: honest_nodes.iter().take(replaced_count).collect(),
            has_loaded_standbys: true,
            ..EpochChange::default()
        };
        let mut coordinator = Self {
            run: Some(simulator.start_run(change, base.get_table().clone())),
            replaced_nodes: change.replaced_nodes,
            replied_nodes: NodeSet::default(),
            is_storing: false,
            is_signing: false,
            timers: Timers::default(),
        };
        for node in simulator.get_all_processes().iter() {
            coordinator.send_message(simulator, node, Timer::Seal);
        }
        Ok(coordinator)
    }

    fn send_message(&mut self, simulator: &Simulator, node: NodeIndex, timer: Timer) {
        // A faulty node does least for the change by not answering.
        if simulator.get_honest_nodes().contains(node) {
            let arrival = simulator.now + simulator.network.get_delay(LOCATION, node);
            self.timers.insert(arrival, (node, timer));
        }
    }

    pub fn poll(&mut self, simulator: &mut Simulator, streams: &mut Streams) -> Result<()> {
        let replied_nodes = NodeSet::from_iter(simulator.seal_replies.keys().copied());
        for node in (replied_nodes - self.replied_nodes).iter() {
            self.replied_nodes.insert(node);
            self.send_message(simulator, node, Timer::Reply);
        }
        for (node, timer) in self.timers.take_due(simulator.now) {
            match (timer, &mut self.run) {
                (Timer::Entry, _) => resume_process(simulator, node),
                (_, None) => {}
                (Timer::Seal, _) => simulator.send_seal(node),
                (Timer::Reply, Some(run)) => simulator.deliver_reply(run, node),
                (Timer::Store, Some(run)) => {
                    let boot_nonce = simulator.store_table(run, node)?;
                    self.send_message(simulator, node, Timer::Stored(boot_nonce));
                }
                (Timer::Stored(boot_nonce), Some(run)) => {
                    run.closing.handle_stored(node, boot_nonce)
                }
                (Timer::Signature, _) => self.send_file(simulator, streams)?,
            }
        }
        let Some(closing) = self.run.as_ref().map(|run| &run.closing) else {
            return Ok(());
        };
        if !self.is_signing && closing.build_file().is_some() {
            (self.is_storing, self.is_signing) = (true, true);
            (self.timers).insert(
                simulator.now + SIGNING_DURATION,
                (LOCATION, Timer::Signature),
            );
        } else if !self.is_storing && closing.get_starting_table().is_some() {
            self.is_storing = true;
            for node in (simulator.get_all_processes() - closing.get_holders()).iter() {
                self.send_message(simulator, node, Timer::Store);
            }
        }
        Ok(())
    }

    /// The simulator has one epoch at a time. So each process enters the next one now, and handles no
    /// event until the file would have arrived.
    fn send_file(&mut self, simulator: &mut Simulator, streams: &mut Streams) -> Result<()> {
        let mut run = self.run.take().context("the file is signed already")?;
        let is_running = |node: &NodeIndex| simulator.processes[usize::from(*node)].is_responsive();
        let nodes = NodeSet::from_iter(simulator.get_all_processes().iter().filter(is_running));
        for node in nodes.iter() {
            simulator.store_table(&mut run, node)?;
        }
        simulator.begin_epoch(run)?;
        simulator.apply_fault(nodes, Fault::Start)?;
        simulator.keep_links(nodes - self.replaced_nodes);
        for node in nodes.iter() {
            if !self.replaced_nodes.contains(node) {
                streams.keep_streams(simulator, node);
            }
            simulator
                .get_running(node)
                .context("a process has not started")?
                .deferred_tasks = Some(Vec::new());
            let delay = simulator.network.get_delay(LOCATION, node) + ENTRY_DURATION;
            self.timers
                .insert(simulator.now + delay, (node, Timer::Entry));
        }
        Ok(())
    }
}

fn resume_process(simulator: &mut Simulator, node: NodeIndex) {
    // Its clock starts now, or it would take the wait for a lack of processor time.
    simulator.get_process(node).started_at = simulator.now;
    let tasks = (simulator.get_running(node)).and_then(|running| running.deferred_tasks.take());
    for task in tasks.into_iter().flatten() {
        simulator.schedule_task(node, Duration::ZERO, task);
    }
}
