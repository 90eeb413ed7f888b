//! Charges processor time, bandwidth and flow control. Without [`Resources`], all three are free.

pub(super) mod costs;
mod hosts;
mod processor;
mod send_queue;
pub(super) mod signature_cache;
mod steal;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use curlew_node::Inbox;
use curlew_protocol::{Action, Event, Priority};
use curlew_types::{NodeIndex, NodeSet};

use self::costs::{Cost, DATAGRAM_BYTES};
use self::hosts::MAX_HOST_BACKLOG;
use self::processor::Processor;
pub(super) use self::processor::{POOL_NAMES, Pool};
use self::send_queue::{Bottleneck, LinkLimits, POLL_INTERVAL, SendQueue};
pub(super) use self::steal::StealSchedule;
use super::engine::Task;
use super::{ProcessIndex, Simulator};

const PROPOSER_WINDOW_BYTES: usize = 5 << 20;
/// The receive window of a peer after `Action::GrantWindow`.
const GRANTED_WINDOW_BYTES: usize = 3 << 20;
/// Divided by the node count, the receive window of any other peer.
const SHARED_WINDOW_BYTES: usize = 16 << 20;
const MAX_BOTTLENECK_BACKOFF: Duration = Duration::from_millis(8);
const GRANT_DURATION: Duration = Duration::from_secs(5);
/// The interval at which the driver tells the inbox who the proposer is.
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

/// What each node has.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Resources {
    /// Processor cores of each node
    #[arg(long = "cores", value_name = "N", default_value_t = 2.0, value_parser = parse_capacity)]
    pub core_count: f64,
    /// Bandwidth of each direction between two nodes
    #[arg(long, value_name = "N", default_value_t = 1000.0, value_parser = parse_capacity)]
    pub link_mbit_s: f64,
    /// Bandwidth that all nodes of a region share to each other region
    #[arg(long, value_name = "N", value_parser = parse_capacity)]
    pub region_mbit_s: Option<f64>,
    /// Processor time for receiving and answering one client request, without its signature
    #[arg(long, value_name = "N", default_value_t = 128)]
    pub call_us: u16,
    /// Nodes of one region that share a host's limit on datagrams
    #[arg(long = "host-nodes", value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub host_node_count: u16,
    /// Datagrams that a host can send or receive per second
    #[arg(long, value_name = "N", default_value_t = 200_000.0, value_parser = parse_capacity)]
    pub host_datagrams_per_s: f64,
    /// Time that the worst machine loses in bursts. The median one loses a fifth of that
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..100))]
    pub steal_percent: u8,
}

pub(super) fn parse_capacity(text: &str) -> Result<f64> {
    let capacity: f64 = text.parse()?;
    anyhow::ensure!((0.01..=1e6).contains(&capacity), "expected 0.01 to 1000000");
    Ok(capacity)
}

/// The queues of one running process.
pub(super) struct Queues {
    processor: Processor<Task>,
    steal: StealSchedule,
    /// The time of the earliest scheduled `Task::PollProcessor`.
    poll_at: Option<Duration>,
    inbox: Inbox,
    is_protocol_busy: bool,
    /// Timer events alternate with queued ones.
    was_timer_last: bool,
    next_status_at: Duration,
    granted_until: BTreeMap<NodeIndex, Duration>,
    congested_peers: [NodeSet; 2],
    send_queues: BTreeMap<ProcessIndex, SendQueue>,
}

impl Queues {
    pub fn new(node_count: usize, steal: StealSchedule) -> Self {
        Self {
            processor: Processor::new(),
            steal,
            poll_at: None,
            inbox: Inbox::new(node_count),
            is_protocol_busy: false,
            was_timer_last: false,
            next_status_at: Duration::ZERO,
            granted_until: BTreeMap::new(),
            congested_peers: Default::default(),
            send_queues: BTreeMap::new(),
        }
    }

    /// Returns the time of the next completion, or of an earlier start or end of stolen time.
    fn assign_cores(&mut self, core_count: f64, now: Duration) -> Option<Duration> {
        let burst = self.steal.find_burst(now);
        if let Some(burst) = burst.as_ref().filter(|burst| burst.contains(&now)) {
            self.processor.suspend_threads(now);
            return Some(burst.end);
        }
        let time = self.processor.assign_cores(core_count, now)?;
        Some(burst.map_or(time, |burst| time.min(burst.start)))
    }
}

impl Simulator {
    /// Changes the core count of every node. Has no effect without `Config::resources`.
    pub fn set_core_count(&mut self, core_count: f64) {
        if let Some(resources) = &mut self.config.resources {
            resources.core_count = core_count;
        }
    }

    /// Changes [`Resources::region_mbit_s`]. Has no effect without `Config::resources`.
    pub fn set_region_bandwidth(&mut self, mbit_s: Option<f64>) {
        if let Some(resources) = &mut self.config.resources {
            resources.region_mbit_s = mbit_s;
        }
    }

    pub(super) fn build_steal_schedule(&self, machine_index: usize) -> StealSchedule {
        let percent = (self.config.resources).map_or(0, |resources| resources.steal_percent);
        StealSchedule::new(percent, self.config.seed, machine_index)
    }

    fn get_queues(&mut self, index: ProcessIndex) -> Option<&mut Queues> {
        self.get_running(index)?.queues.as_mut()
    }

    /// Runs `task` once a thread of `pool` has spent `cost`.
    pub(super) fn run_after_work(
        &mut self,
        index: ProcessIndex,
        pool: Pool,
        cost: impl Into<Cost>,
        task: Task,
    ) -> Result<()> {
        let mut cost = cost.into();
        if matches!(pool, Pool::Mesh)
            && self
                .get_queues(index)
                .is_some_and(|queues| queues.processor.is_idle(pool))
        {
            cost = (cost.processor_time + costs::WAKE_UP).into();
        }
        let usage = &mut self.get_process(index).usage;
        usage.processor_time += cost.processor_time;
        usage.pool_times[pool as usize] += cost.processor_time;
        usage.operator_signature_count += cost.operator_signature_count;
        if matches!(pool, Pool::Protocol) {
            usage.protocol_thread_time += cost.elapsed_time;
        }
        let Some(queues) = self.get_queues(index) else {
            return self.run_task(index, task);
        };
        queues.processor.push_work(pool, cost, task);
        self.schedule_processor_poll(index);
        Ok(())
    }

    fn schedule_processor_poll(&mut self, index: ProcessIndex) {
        let now = self.now;
        if let Some((resources, queues)) = self.config.resources.zip(self.get_queues(index))
            && let Some(time) = queues.assign_cores(resources.core_count, now)
            && queues.poll_at.is_none_or(|scheduled| time < scheduled)
        {
            queues.poll_at = Some(time);
            self.schedule_task(index, time - now, Task::PollProcessor);
        }
    }

    pub(super) fn poll_processor(&mut self, index: ProcessIndex) -> Result<()> {
        let now = self.now;
        while let Some(queues) = self.get_queues(index) {
            let Some(task) = queues.processor.pop_finished(now) else {
                queues.poll_at.take_if(|time| *time <= now);
                break;
            };
            self.run_task(index, task)?;
        }
        self.schedule_processor_poll(index);
        Ok(())
    }

    /// Passes a local event to the protocol thread.
    pub(super) fn deliver_event(&mut self, index: ProcessIndex, event: Event) -> Result<()> {
        match (self.get_queues(index), event) {
            (None, event) => return self.process_event(index, event),
            (Some(_), Event::Timer) => {}
            (Some(queues), event) => queues.inbox.push_event(event),
        }
        self.wake_protocol_thread(index)
    }

    pub(super) fn deliver_message(
        &mut self,
        index: ProcessIndex,
        from: NodeIndex,
        priority: Priority,
        bytes: Bytes,
    ) -> Result<()> {
        self.get_process(index).usage.received_bytes += bytes.len() as u64;
        let Some(queues) = self.get_queues(index) else {
            return self.process_event(index, Event::Message { from, bytes });
        };
        queues.inbox.push_message(from, priority.into(), bytes);
        self.wake_protocol_thread(index)
    }

    fn wake_protocol_thread(&mut self, index: ProcessIndex) -> Result<()> {
        let (now, process) = (self.now, self.get_process(index));
        let Some(running) = &mut process.running else {
            return Ok(());
        };
        let Some(queues) = (running.queues.as_mut()).filter(|queues| !queues.is_protocol_busy)
        else {
            return Ok(());
        };
        if now >= queues.next_status_at {
            queues.next_status_at = now + STATUS_INTERVAL;
            let status = running.machine.get_status();
            queues.inbox.set_proposer(status.proposer);
            running.admission.set_load(status.load);
            let peers @ [stream, bulk] = [Priority::Stream, Priority::Bulk].map(|priority| {
                (queues.send_queues.iter())
                    .filter_map(|(peer, queue)| queue.is_congested(priority, now).then_some(*peer))
                    .collect()
            });
            if std::mem::replace(&mut queues.congested_peers, peers) != peers {
                queues.inbox.push_event(Event::Congested { stream, bulk });
            }
        }
        let is_timer_due = running.machine.get_deadline() <= now - process.started_at;
        queues.was_timer_last = is_timer_due && (!queues.was_timer_last || queues.inbox.is_empty());
        let event = if queues.was_timer_last {
            Some(Event::Timer)
        } else {
            queues.inbox.try_pop_event()
        };
        queues.is_protocol_busy = event.is_some();
        event.map_or(Ok(()), |event| self.process_event(index, event))
    }

    /// Runs the state machine now, and executes its actions once their cost is spent.
    fn process_event(&mut self, index: ProcessIndex, event: Event) -> Result<()> {
        let sender = match event {
            Event::Message { from, .. } => Some(from),
            _ => None,
        };
        let (result, cost) = costs::measure_cost(|| self.handle_event(index, event));
        let Some(output) = result? else {
            return Ok(());
        };
        if let Some((peer, queues)) = sender.zip(self.get_queues(index))
            && !(output.actions.iter()).any(|action| matches!(action, Action::Persist(_)))
        {
            queues.inbox.charge_peer(peer, cost.elapsed_time);
        }
        self.run_after_work(index, Pool::Protocol, cost, Task::FinishEvent(output))
    }

    pub(super) fn release_protocol_thread(&mut self, index: ProcessIndex) -> Result<()> {
        if let Some(queues) = self.get_queues(index) {
            queues.is_protocol_busy = false;
        }
        self.wake_protocol_thread(index)
    }

    pub(super) fn grant_window(&mut self, index: ProcessIndex, peer: NodeIndex) {
        let expires_at = self.now + GRANT_DURATION;
        if let Some(queues) = self.get_queues(index) {
            queues.granted_until.insert(peer, expires_at);
        }
    }

    /// Returns the receive window of `to` for `from`, less the bytes that wait in its inbox.
    fn get_window_bytes(&mut self, from: ProcessIndex, to: ProcessIndex) -> usize {
        let (now, sender) = (self.now, self.get_process(from).node);
        let shared_bytes = GRANTED_WINDOW_BYTES.min(SHARED_WINDOW_BYTES / self.config.node_count);
        self.get_queues(to).map_or(shared_bytes, |queues| {
            let window_bytes = if queues.inbox.get_proposer() == Some(sender) {
                PROPOSER_WINDOW_BYTES
            } else if queues.granted_until.get(&sender) > Some(&now) {
                GRANTED_WINDOW_BYTES
            } else {
                shared_bytes
            };
            window_bytes.saturating_sub(queues.inbox.get_queued_bytes(sender))
        })
    }

    pub(super) fn enqueue_bytes(
        &mut self,
        from: ProcessIndex,
        to: ProcessIndex,
        priority: Priority,
        bytes: &Bytes,
    ) {
        let now = self.now;
        let Some(queues) = self.get_queues(from) else {
            return self.transmit_bytes(from, to, priority, bytes, Duration::ZERO);
        };
        let queue = queues.send_queues.entry(to).or_default();
        queue.push_message(priority, bytes, now);
        if !queue.is_poll_scheduled {
            self.poll_send_queue(from, to);
        }
    }

    pub(super) fn poll_send_queue(&mut self, from: ProcessIndex, to: ProcessIndex) {
        let (now, Some(resources)) = (self.now, self.config.resources) else {
            return;
        };
        let limits = LinkLimits {
            mbit_s: resources.link_mbit_s,
            window_bytes: self.get_window_bytes(from, to),
            round_trip: 2 * self.network.get_delay(from, to),
        };
        // The messages of one poll share their datagrams, and one acknowledgment.
        let (mut byte_count, mut datagram_count) = (0, 0);
        let mut host_delay = self.charge_link(from, to, 0);
        let regions = [from, to]
            .map(|index| (self.keys.cluster).get_region(self.processes[usize::from(index)].node));
        let region_mbit_s = resources.region_mbit_s.filter(|_| regions[0] != regions[1]);
        while let Some(queues) = (self.processes[usize::from(from)].running.as_mut())
            .and_then(|running| running.queues.as_mut())
        {
            let queue = queues.send_queues.entry(to).or_default();
            let bottleneck = region_mbit_s.map(|mbit_s| Bottleneck {
                mbit_s,
                busy_until: self.network.region_busy_until.entry(regions).or_default(),
            });
            let is_congested =
                host_delay > MAX_HOST_BACKLOG && !(1..DATAGRAM_BYTES).contains(&byte_count);
            let message = (!is_congested).then(|| queue.pop_message(limits, bottleneck, now));
            let Some((priority, bytes, delay)) = message.flatten() else {
                queue.is_poll_scheduled = !queue.is_empty();
                if queue.is_poll_scheduled {
                    // The random order of polls shares a bottleneck between its links.
                    let max_backoff = match (is_congested, region_mbit_s) {
                        (true, _) => MAX_HOST_BACKLOG,
                        (false, Some(_)) => MAX_BOTTLENECK_BACKOFF,
                        (false, None) => Duration::ZERO,
                    };
                    let backoff = self.draw_delay(max_backoff);
                    self.schedule_task(from, POLL_INTERVAL + backoff, Task::PollSendQueue(to));
                }
                return;
            };
            byte_count += bytes.len();
            let previous_count =
                std::mem::replace(&mut datagram_count, byte_count.div_ceil(DATAGRAM_BYTES) + 1);
            host_delay = self.charge_link(from, to, datagram_count - previous_count);
            if !self.network.is_blocked(from, to) {
                self.transmit_bytes(from, to, priority, &bytes, delay + host_delay);
            }
        }
    }

    pub fn get_usage(&self, process: ProcessIndex) -> Usage {
        self.processes[usize::from(process)].usage
    }
}

/// What a process has consumed in all its runs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub processor_time: Duration,
    pub protocol_thread_time: Duration,
    /// The parts of `processor_time`, in the order of [`POOL_NAMES`].
    pub pool_times: [Duration; POOL_NAMES.len()],
    pub operator_signature_count: u64,
    pub received_bytes: u64,
    /// Of all processes of a host, at its first one.
    pub host_datagram_count: u64,
}
