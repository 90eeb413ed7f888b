//! The links between processes, as the QUIC transport presents them.
//!
//! A short cut only delays messages. A longer one ends in `Disconnected` and loses them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use curlew_protocol::message::Message;
use curlew_protocol::{Event, Priority};
use curlew_types::{NodeIndex, NodeSet, RegionIndex};
use rand::{Rng, RngExt};

use super::engine::Task;
use super::{Config, ProcessIndex, Simulator};

/// A link is reported as disconnected after this long without an acknowledgment.
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// The two ends notice a change of their link up to this much apart.
const MAX_DETECTION_DELAY: Duration = Duration::from_millis(200);

/// Random faults that apply to every message.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkQuality {
    /// The probability of an extra delay of up to `max_extra_delay`, as after a lost packet.
    pub delay_probability: f64,
    pub max_extra_delay: Duration,
    /// QUIC neither drops nor repeats a message on a live link, but safety must not depend on that.
    pub drop_probability: f64,
    pub duplicate_probability: f64,
}

/// Returns the extra delay of a message between two processes, or `None` to drop it.
type MessageFilter = Box<dyn FnMut(ProcessIndex, ProcessIndex, &Message) -> Option<Duration>>;

/// One direction of a link, and what its sender knows about it.
#[derive(Default)]
struct Link {
    delay: Duration,
    is_cut: bool,
    is_banned: bool,
    /// Both processes respond, and packets pass in both directions.
    is_usable: bool,
    /// The sender's last event for this link was `Connected`.
    is_reported_up: bool,
    has_peer_restarted: bool,
    /// Incremented when `is_usable` changes, which cancels the pending report.
    generation: u64,
    unacknowledged: Vec<(Priority, Bytes)>,
}

pub(super) struct Network {
    links: Vec<Vec<Link>>,
    /// From one region to another: when their shared link has sent its queue.
    pub region_busy_until: BTreeMap<[RegionIndex; 2], Duration>,
    pub quality: LinkQuality,
    pub filter: Option<MessageFilter>,
}

impl Network {
    /// Draws the round trips between regions. `regions` is indexed by process.
    pub fn new(regions: &[RegionIndex], config: &Config, rng: &mut impl Rng) -> Self {
        let round_trips_ms = config.round_trips_ms.clone().unwrap_or(60..=180);
        let region_count = regions.iter().max().map_or(0, |region| region + 1);
        let delays_ms: Vec<u64> = (0..region_count * region_count)
            .map(|_| rng.random_range(round_trips_ms.start() / 2..=round_trips_ms.end() / 2))
            .collect();
        let build_link = |from: RegionIndex, to: RegionIndex| Link {
            delay: match &config.topology {
                Some(topology) => Duration::from_secs_f64(topology.round_trip_ms[from][to] / 2e3),
                None if from == to => Duration::from_millis(1),
                None => {
                    Duration::from_millis(delays_ms[from.min(to) * region_count + from.max(to)])
                }
            },
            ..Link::default()
        };
        let links = regions
            .iter()
            .map(|from| regions.iter().map(|to| build_link(*from, *to)).collect())
            .collect();
        Self {
            links,
            region_busy_until: BTreeMap::new(),
            quality: LinkQuality::default(),
            filter: None,
        }
    }

    fn get_link(&mut self, from: ProcessIndex, to: ProcessIndex) -> &mut Link {
        &mut self.links[usize::from(from)][usize::from(to)]
    }

    pub fn get_delay(&self, from: ProcessIndex, to: ProcessIndex) -> Duration {
        self.links[usize::from(from)][usize::from(to)].delay
    }

    /// Returns whether either direction between the machines of two processes is cut.
    pub fn is_cut(&mut self, first: ProcessIndex, second: ProcessIndex) -> bool {
        self.get_link(first, second).is_cut || self.get_link(second, first).is_cut
    }

    pub fn is_blocked(&mut self, from: ProcessIndex, to: ProcessIndex) -> bool {
        self.get_link(from, to).is_cut
            || self.get_link(from, to).is_banned
            || self.get_link(to, from).is_banned
    }
}

impl Simulator {
    /// `filter(from, to, message)` returns an extra delay, or `None` to drop the message.
    /// [`Self::clear_faults`] removes the filter.
    pub fn set_message_filter(
        &mut self,
        filter: impl FnMut(ProcessIndex, ProcessIndex, &Message) -> Option<Duration> + 'static,
    ) {
        self.network.filter = Some(Box::new(filter));
    }

    /// Sends `message` in the name of `from`, which becomes a faulty node.
    pub fn inject_message(
        &mut self,
        from: NodeIndex,
        to: NodeSet,
        message: &Message,
    ) -> Result<()> {
        self.mark_faulty(from)?;
        self.send_bytes(from, to, message.get_priority(), &message.encode());
        Ok(())
    }

    /// Returns `nodes` and their twins.
    fn add_twins(&self, nodes: NodeSet) -> NodeSet {
        let twins = (self.config.node_count as ProcessIndex..).zip(self.config.twins.iter());
        nodes
            | twins
                .filter(|(_, node)| nodes.contains(*node))
                .map(|(twin, _)| twin)
                .collect()
    }

    fn get_peer_processes(&self, index: ProcessIndex) -> NodeSet {
        self.get_all_processes()
            - self.add_twins(NodeSet::from_node(self.processes[usize::from(index)].node))
    }

    pub(super) fn send_bytes(
        &mut self,
        from: ProcessIndex,
        nodes: NodeSet,
        priority: Priority,
        bytes: &Bytes,
    ) {
        let nodes = (nodes & self.keys.cluster.get_all_nodes())
            - NodeSet::from_node(self.get_process(from).node);
        for to in self.add_twins(nodes).iter() {
            let is_deliverable =
                !self.network.is_blocked(from, to) && self.get_process(to).is_responsive();
            let link = self.network.get_link(from, to);
            if link.is_usable || (link.is_reported_up && is_deliverable) {
                self.enqueue_bytes(from, to, priority, bytes);
            } else if link.is_reported_up {
                link.unacknowledged.push((priority, bytes.clone()));
            }
        }
    }

    /// The last byte leaves `from` after `send_delay`.
    pub(super) fn transmit_bytes(
        &mut self,
        from: ProcessIndex,
        to: ProcessIndex,
        priority: Priority,
        bytes: &Bytes,
        send_delay: Duration,
    ) {
        let mut base_delay = send_delay + self.network.get_delay(from, to);
        if let Some(filter) = &mut self.network.filter
            && let Ok(message) = Message::decode(bytes)
        {
            let Some(extra_delay) = filter(from, to, &message) else {
                return;
            };
            base_delay += extra_delay;
        }
        let quality = self.network.quality;
        let copy_count = u8::from(!self.rng.random_bool(quality.drop_probability))
            + u8::from(self.rng.random_bool(quality.duplicate_probability));
        for _ in 0..copy_count {
            let is_delayed = self.rng.random_bool(quality.delay_probability);
            let delay = base_delay
                + self.draw_delay(if is_delayed {
                    quality.max_extra_delay
                } else {
                    Duration::from_millis(1)
                });
            let task = Task::ReceiveMessage(self.get_process(from).node, priority, bytes.clone());
            self.schedule_task(to, delay, task);
        }
    }

    /// Cuts or restores the direction from each of `senders` to each of `receivers`.
    pub(super) fn set_cut(&mut self, senders: NodeSet, receivers: NodeSet, is_cut: bool) {
        for from in senders.iter() {
            for to in (receivers & self.get_peer_processes(from)).iter() {
                self.network.get_link(from, to).is_cut = is_cut;
                self.refresh_link(from, to);
            }
        }
    }

    pub(super) fn ban_node(&mut self, index: ProcessIndex, node: NodeIndex, duration: Duration) {
        for peer in
            (self.add_twins(NodeSet::from_node(node)) & self.get_peer_processes(index)).iter()
        {
            self.set_ban(index, peer, true);
            self.schedule_task(index, duration, Task::EndBan(peer));
        }
    }

    pub(super) fn set_ban(&mut self, index: ProcessIndex, peer: ProcessIndex, is_banned: bool) {
        self.network.get_link(index, peer).is_banned = is_banned;
        self.refresh_link(index, peer);
    }

    /// Replaces the connections of a process that has just started.
    pub(super) fn reset_links(&mut self, index: ProcessIndex) {
        for peer in self.get_peer_processes(index).iter() {
            let outgoing = self.network.get_link(index, peer);
            *outgoing = Link {
                delay: outgoing.delay,
                is_cut: outgoing.is_cut,
                ..Link::default()
            };
            let incoming = self.network.get_link(peer, index);
            incoming.has_peer_restarted = true;
            incoming.unacknowledged.clear();
        }
        self.refresh_links(index);
    }

    /// Restores the connections among `nodes`, which have just started and were connected before.
    pub(super) fn keep_links(&mut self, nodes: NodeSet) {
        for from in nodes.iter() {
            for to in (nodes - NodeSet::from_node(from)).iter() {
                let link = self.network.get_link(from, to);
                if link.is_usable {
                    (link.is_reported_up, link.has_peer_restarted) = (true, false);
                    let event = Box::new(Event::Connected(to));
                    self.schedule_task(from, Duration::ZERO, Task::Deliver(event));
                }
            }
        }
    }

    pub(super) fn refresh_links(&mut self, index: ProcessIndex) {
        self.get_peer_processes(index)
            .iter()
            .for_each(|peer| self.refresh_link(index, peer));
    }

    fn refresh_link(&mut self, first: ProcessIndex, second: ProcessIndex) {
        let directions = [(first, second), (second, first)];
        let is_usable = directions.iter().all(|&(from, to)| {
            self.get_process(from).is_responsive() && !self.network.is_blocked(from, to)
        });
        for (from, to) in directions {
            let link = self.network.get_link(from, to);
            if std::mem::replace(&mut link.is_usable, is_usable) == is_usable {
                continue;
            }
            link.generation += 1;
            let task = Task::ReportLink {
                peer: to,
                generation: link.generation,
            };
            let (delay, retransmissions) = if is_usable {
                (2 * link.delay, std::mem::take(&mut link.unacknowledged))
            } else {
                (DISCONNECT_TIMEOUT, Vec::new())
            };
            let delay = delay + self.draw_delay(MAX_DETECTION_DELAY);
            self.schedule_task(from, delay, task);
            retransmissions
                .iter()
                .for_each(|(priority, bytes)| self.enqueue_bytes(from, to, *priority, bytes));
        }
    }

    pub(super) fn report_link(
        &mut self,
        index: ProcessIndex,
        peer: ProcessIndex,
        generation: u64,
    ) -> Result<()> {
        let node = self.get_process(peer).node;
        let link = self.network.get_link(index, peer);
        if link.generation != generation {
            return Ok(());
        }
        link.unacknowledged.clear();
        let (is_up, has_restarted) = (link.is_usable, std::mem::take(&mut link.has_peer_restarted));
        let was_up = std::mem::replace(&mut link.is_reported_up, is_up);
        if was_up && (!is_up || has_restarted) {
            self.deliver_event(index, Event::Disconnected(node))?;
        }
        if is_up && (!was_up || has_restarted) {
            self.deliver_event(index, Event::Connected(node))?;
        }
        Ok(())
    }
}
