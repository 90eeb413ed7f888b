//! All clients, and the one machine in each region whose cores they share.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use curlew_client::Connector;
use curlew_rpc::tls::ClientAuthority;
use curlew_types::{NodeIndex, RegionIndex};
use rand::Rng;

use super::client::{Client, Submission};
use super::streams::Streams;
use super::timers::{STEP, Timers};
use crate::Simulator;
use crate::resources::StealSchedule;

struct Machine {
    steal: StealSchedule,
    /// The indexes of the clients that wait for a core.
    run_queue: VecDeque<usize>,
    /// The processor time that earlier polls still need.
    backlog: Duration,
}

struct Task {
    client: Client,
    region: RegionIndex,
    is_queued: bool,
    /// The earliest timer.
    wake_at: Option<Duration>,
}

pub struct Clients {
    /// Of each machine.
    pub core_count: f64,
    pub hedged_count: u64,
    pub streams: Streams,
    machines: Vec<Machine>,
    tasks: Vec<Task>,
    timers: Timers<usize>,
}

impl Clients {
    /// Builds one client beside each node of `locations`.
    pub fn new(
        simulator: &Simulator,
        locations: &[NodeIndex],
        core_count: f64,
        rng: &mut impl Rng,
    ) -> Result<Self> {
        let cluster = &simulator.keys.cluster;
        let credential = ClientAuthority::generate()?.issue_credential("simulated")?;
        let connector = Connector::new(cluster.clone(), credential, None)?;
        let build_task = |(index, location): (_, &NodeIndex)| Task {
            client: Client::new(index, *location, connector.clone(), rng, simulator.now),
            region: cluster.get_region(*location),
            is_queued: false,
            wake_at: None,
        };
        let build_machine = |region| Machine {
            steal: simulator.build_steal_schedule(cluster.get_node_count() + region),
            run_queue: VecDeque::new(),
            backlog: Duration::ZERO,
        };
        Ok(Self {
            core_count,
            hedged_count: 0,
            streams: Streams::default(),
            machines: Vec::from_iter((0..cluster.get_region_count()).map(build_machine)),
            tasks: locations.iter().enumerate().map(build_task).collect(),
            timers: Timers::default(),
        })
    }

    pub fn submit_request(&mut self, client_index: usize, submission: Submission) {
        (self.wake_client(client_index).new_submissions).push(submission);
    }

    fn wake_client(&mut self, index: usize) -> &mut Client {
        let task = &mut self.tasks[index];
        if !std::mem::replace(&mut task.is_queued, true) {
            self.machines[task.region].run_queue.push_back(index);
        }
        &mut task.client
    }

    /// Runs the clients for one `STEP`. Returns each ended submission, after its client's index, and whether it has a receipt.
    pub fn run_step(&mut self, simulator: &mut Simulator) -> Vec<(usize, Submission, bool)> {
        let (now, mut results) = (simulator.now, Vec::new());
        for (index, id, event) in self.streams.poll_events(simulator) {
            self.wake_client(index).events.push((id, event));
        }
        for index in self.timers.take_due(now) {
            if (self.tasks[index].wake_at.take_if(|time| *time <= now)).is_some() {
                self.wake_client(index);
            }
        }
        let capacity = STEP.mul_f64(self.core_count);
        for machine in &mut self.machines {
            if machine.steal.is_stolen(now) {
                continue;
            }
            while machine.backlog < capacity
                && let Some(index) = machine.run_queue.pop_front()
            {
                let task = &mut self.tasks[index];
                let output = task.client.poll(simulator, &mut self.streams);
                task.is_queued = false;
                machine.backlog += output.processor_time;
                self.hedged_count += output.hedged_count;
                for (submission, has_receipt) in output.results {
                    results.push((index, submission, has_receipt));
                }
                if let Some(deadline) = task.client.get_deadline(now)
                    && task.wake_at.is_none_or(|time| deadline < time)
                {
                    task.wake_at = Some(deadline);
                    self.timers.insert(deadline, index);
                }
            }
            machine.backlog = machine.backlog.saturating_sub(capacity);
        }
        results
    }
}
