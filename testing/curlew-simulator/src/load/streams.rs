//! The request streams between clients and nodes, as TCP and TLS present them.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use curlew_client::dispatch::Tag;
use curlew_protocol::Refusal;
use curlew_rpc::proto::{KEEP_ALIVE_AGES, KEEP_ALIVE_INTERVAL};
use curlew_types::{DELTA, NodeIndex, NodeSet, Request, RequestId, View};

use super::timers::Timers;
use crate::Simulator;
use crate::api::{ApiOutput, StreamId};
use crate::engine::Task;

/// The client library's limit on the handshakes.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);

pub enum StreamEvent {
    Connected,
    Response {
        credit: usize,
        results: Vec<(Tag, Result<View, Refusal>)>,
    },
    Broken(&'static str),
}

enum Packet {
    Hello,
    /// The first, empty one starts the call.
    Requests(Vec<(Tag, Request)>),
    ToClient(StreamEvent),
}

struct Stream {
    client_index: usize,
    /// The client has the distances and the cuts of this node.
    location: NodeIndex,
    node: NodeIndex,
    /// The messages that wait for the handshakes. `None` once those have ended.
    unsent: Option<Vec<Packet>>,
    /// The packets that a cut holds up.
    blocked: VecDeque<Packet>,
    responded_at: Duration,
}

enum Timer {
    Arrival(Packet),
    Retransmission,
    ConnectTimeout,
}

struct Waiters {
    request: Request,
    received_at: Duration,
    submissions: Vec<(StreamId, Tag)>,
}

#[derive(Default)]
pub struct Streams {
    streams: BTreeMap<StreamId, Stream>,
    pub opened_count: u64,
    pub refusal_count: u64,
    /// The nodes that accept streams, and answer their requests only with keep-alives.
    pub silent_nodes: NodeSet,
    timers: Timers<(StreamId, Timer)>,
    /// The requests that each node has not answered.
    waiters: HashMap<(NodeIndex, RequestId), Waiters>,
    /// The `start_count` of each running node.
    start_counts: BTreeMap<NodeIndex, Option<u64>>,
    /// The message count and the requests that have reached each node in this step. It verifies them as one batch.
    calls: BTreeMap<NodeIndex, (usize, Vec<Request>)>,
    events: Vec<(usize, StreamId, StreamEvent)>,
    next_keep_alive_at: Duration,
}

impl Streams {
    pub fn open_stream(
        &mut self,
        simulator: &Simulator,
        client_index: usize,
        location: NodeIndex,
        node: NodeIndex,
    ) -> StreamId {
        self.opened_count += 1;
        let stream = Stream {
            client_index,
            location,
            node,
            unsent: Some(vec![Packet::Requests(Vec::new())]),
            blocked: VecDeque::new(),
            responded_at: simulator.now,
        };
        let (id, now) = (self.opened_count, simulator.now);
        self.streams.insert(id, stream);
        // TLS starts after the round trip of TCP's handshake.
        let arrival = now + 3 * simulator.network.get_delay(location, node);
        self.timers
            .insert(arrival, (id, Timer::Arrival(Packet::Hello)));
        self.timers
            .insert(now + CONNECT_TIMEOUT, (id, Timer::ConnectTimeout));
        id
    }

    pub fn close_stream(&mut self, id: StreamId) {
        self.streams.remove(&id);
    }

    pub fn send_requests(
        &mut self,
        simulator: &mut Simulator,
        id: StreamId,
        requests: Vec<(Tag, Request)>,
    ) {
        match (self.streams.get_mut(&id)).and_then(|stream| stream.unsent.as_mut()) {
            Some(unsent) => unsent.push(Packet::Requests(requests)),
            None => self.send_packet(simulator, id, Packet::Requests(requests)),
        }
    }

    fn send_packet(&mut self, simulator: &mut Simulator, id: StreamId, packet: Packet) {
        if let Some(stream) = self.streams.get(&id) {
            let delay = simulator.network.get_delay(stream.location, stream.node)
                + simulator.charge_datagrams(stream.node, 1);
            self.timers
                .insert(simulator.now + delay, (id, Timer::Arrival(packet)));
        }
    }

    fn send_response(
        &mut self,
        simulator: &mut Simulator,
        id: StreamId,
        results: Vec<(Tag, Result<View, Refusal>)>,
    ) {
        let now = simulator.now;
        if let Some(stream) = self.streams.get_mut(&id)
            && let Some(running) = simulator.get_running(stream.node)
        {
            stream.responded_at = now;
            let credit = running.admission.get_credit();
            self.send_packet(
                simulator,
                id,
                Packet::ToClient(StreamEvent::Response { credit, results }),
            );
        }
    }

    /// Returns the events that have reached clients, each with its client's index.
    pub fn poll_events(
        &mut self,
        simulator: &mut Simulator,
    ) -> Vec<(usize, StreamId, StreamEvent)> {
        self.send_api_outputs(simulator);
        self.reset_streams_of_stopped_nodes(simulator);
        if simulator.now >= self.next_keep_alive_at {
            self.next_keep_alive_at = simulator.now + DELTA;
            for node in simulator.get_all_processes().iter() {
                let task = Task::Respond(vec![ApiOutput::KeepAlive(node)]);
                simulator.schedule_task(node, Duration::ZERO, task);
            }
        }
        for (id, timer) in self.timers.take_due(simulator.now) {
            self.handle_timer(simulator, id, timer);
        }
        for (node, (message_count, requests)) in std::mem::take(&mut self.calls) {
            simulator.send_messages(node, message_count, requests);
        }
        std::mem::take(&mut self.events)
    }

    fn send_api_outputs(&mut self, simulator: &mut Simulator) {
        let mut results: BTreeMap<StreamId, Vec<_>> = BTreeMap::new();
        let (mut keep_alive_nodes, now) = (NodeSet::default(), simulator.now);
        for output in simulator.take_api_outputs() {
            match output {
                ApiOutput::Handshake(id) => {
                    self.send_packet(simulator, id, Packet::ToClient(StreamEvent::Connected))
                }
                ApiOutput::KeepAlive(node) => _ = keep_alive_nodes.insert(node),
                ApiOutput::Response {
                    process,
                    request_id,
                    result,
                } => {
                    let waiters = self.waiters.remove(&(process, request_id));
                    for (id, tag) in waiters.into_iter().flat_map(|waiters| waiters.submissions) {
                        results.entry(id).or_default().push((tag, result.clone()));
                    }
                }
            }
        }
        if !keep_alive_nodes.is_empty() {
            for ((node, _), waiters) in &self.waiters {
                if keep_alive_nodes.contains(*node)
                    && KEEP_ALIVE_AGES.contains(&(now - waiters.received_at))
                {
                    for (id, _) in &waiters.submissions {
                        let is_due =
                            |stream: &Stream| now >= stream.responded_at + KEEP_ALIVE_INTERVAL;
                        if self.streams.get(id).is_some_and(is_due) {
                            results.entry(*id).or_default();
                        }
                    }
                }
            }
        }
        let mut message_counts: BTreeMap<NodeIndex, usize> = BTreeMap::new();
        for (id, results) in results {
            if let Some(stream) = self.streams.get(&id) {
                *message_counts.entry(stream.node).or_default() += 1;
            }
            self.refusal_count +=
                results.iter().filter(|(_, result)| result.is_err()).count() as u64;
            self.send_response(simulator, id, results);
        }
        for (node, message_count) in message_counts {
            simulator.schedule_task(node, Duration::ZERO, Task::SendResponses(message_count));
        }
    }

    /// Keeps the streams of `node`, which has just started in a new epoch, and submits their requests again.
    pub fn keep_streams(&mut self, simulator: &mut Simulator, node: NodeIndex) {
        (self.start_counts).insert(node, Some(simulator.get_process(node).start_count));
        let waiters = (self.waiters.iter()).filter(|((other, _), _)| *other == node);
        let mut waiters = Vec::from_iter(waiters.map(|(_, waiters)| waiters));
        waiters.sort_by_key(|waiters| (waiters.received_at, waiters.request.get_id()));
        let requests = waiters.iter().map(|waiters| waiters.request.clone());
        simulator.schedule_task(node, Duration::ZERO, Task::AdmitCalls(requests.collect()));
    }

    fn reset_streams_of_stopped_nodes(&mut self, simulator: &mut Simulator) {
        for node in simulator.get_all_processes().iter() {
            let process = simulator.get_process(node);
            let start_count = process.running.is_some().then_some(process.start_count);
            let previous = self.start_counts.insert(node, start_count).flatten();
            if previous.is_some() && previous != start_count {
                let streams = (self.streams.iter()).filter(|(_, stream)| stream.node == node);
                for id in streams.map(|(id, _)| *id).collect::<Vec<_>>() {
                    self.reset_stream(simulator, id);
                }
            }
        }
    }

    fn reset_stream(&mut self, simulator: &mut Simulator, id: StreamId) {
        self.send_packet(
            simulator,
            id,
            Packet::ToClient(StreamEvent::Broken("connection reset")),
        );
    }

    fn handle_timer(&mut self, simulator: &mut Simulator, id: StreamId, timer: Timer) {
        let Some(stream) = self.streams.get_mut(&id) else {
            return;
        };
        match timer {
            Timer::ConnectTimeout => {
                let event = (
                    stream.client_index,
                    id,
                    StreamEvent::Broken("connection timeout"),
                );
                return self.events.extend(stream.unsent.is_some().then_some(event));
            }
            Timer::Arrival(packet) if !stream.blocked.is_empty() => {
                return stream.blocked.push_back(packet);
            }
            Timer::Arrival(packet) => stream.blocked.push_back(packet),
            Timer::Retransmission => {}
        }
        if simulator.network.is_cut(stream.location, stream.node) {
            return (self.timers).insert(
                simulator.now + RETRANSMISSION_INTERVAL,
                (id, Timer::Retransmission),
            );
        }
        let (client_index, node) = (stream.client_index, stream.node);
        for packet in std::mem::take(&mut stream.blocked) {
            match packet {
                Packet::ToClient(event) => {
                    if matches!(event, StreamEvent::Connected) {
                        self.send_unsent(simulator, id);
                    }
                    self.events.push((client_index, id, event));
                }
                _ if simulator.get_running(node).is_none() => self.reset_stream(simulator, id),
                Packet::Hello => simulator.start_handshake(node, id),
                Packet::Requests(requests) if requests.is_empty() => {
                    self.send_response(simulator, id, Vec::new())
                }
                Packet::Requests(requests) => {
                    let (message_count, calls) = self.calls.entry(node).or_default();
                    *message_count += 1;
                    for (tag, request) in requests {
                        let waiters = (self.waiters.entry((node, request.get_id())))
                            .or_insert_with(|| Waiters {
                                request: request.clone(),
                                received_at: simulator.now,
                                submissions: Vec::new(),
                            });
                        waiters.submissions.push((id, tag));
                        calls.extend((!self.silent_nodes.contains(node)).then_some(request));
                    }
                }
            }
        }
    }

    fn send_unsent(&mut self, simulator: &mut Simulator, id: StreamId) {
        let unsent = (self.streams.get_mut(&id)).and_then(|stream| stream.unsent.take());
        for packet in unsent.unwrap_or_default() {
            self.send_packet(simulator, id, packet);
        }
    }
}
