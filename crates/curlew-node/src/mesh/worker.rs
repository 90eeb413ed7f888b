//! The mesh thread's event loop.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::Receiver;
use curlew_protocol::{Event, Priority};
use curlew_types::{Cluster, NodeIndex, NodeSet};
use quinn_proto::{ConnectionHandle, DatagramEvent};
use quinn_udp::RecvMeta;

use super::address::to_canonical;
use super::endpoint::Endpoint;
use super::handshakes::Handshakes;
use super::link::{Link, LinkError, QuicConnection};
use super::outbox::CONGESTED_BACKLOG_BYTES;
use super::peer::Peer;
use super::probe::Probe;
use super::quic_config::{QuicConfig, RECEIVE_WINDOW_BYTES, get_default_window_bytes};
use super::receive_budget::{RESERVED_BYTES, SHARED_BYTES, get_busy_window_bytes, select_eviction};
use super::socket::{ReceiveBatch, Socket};
use super::{Command, MeshConfig, NextEpoch};
use crate::Error;
use crate::inbox::Inbox;
use crate::message_class::Class;
use crate::metrics::Metrics;

/// Interval of liveness checks and probes.
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(125);

/// An idle link is pinged after this long per node, so the protocol's heartbeats normally come first.
const KEEP_ALIVE_INTERVAL_PER_NODE: Duration = Duration::from_millis(50);
const MIN_KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(2500);

/// A tick waits for up to this many receive batches. After this node was paused, the
/// acknowledgments that keep its links up are still in the socket.
const MAX_TICK_DEFERRAL_COUNT: usize = 256;

/// How often a peer with a closed flow-control window is checked for an empty queue.
const CLOSED_WINDOW_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Above this many unacknowledged bulk bytes in total, a peer that has a backlog gets no more.
const MAX_TOTAL_BULK_BYTES: usize = 8 << 20;

/// Ban for a peer that violates the stream format.
const VIOLATION_BAN_DURATION: Duration = Duration::from_secs(10);

/// A timer that fires at `latest`, or from `earliest` on if the thread is awake anyway.
#[derive(Clone, Copy)]
struct Deadline {
    earliest: Instant,
    latest: Instant,
}

impl Deadline {
    fn new(latest: Instant, slack: Duration) -> Self {
        Self {
            earliest: latest - slack,
            latest,
        }
    }
}

pub(super) struct Worker {
    config: QuicConfig,
    endpoint: Endpoint,
    handshakes: Handshakes,
    epoch: u64,
    other_nodes: NodeSet,
    peers: Vec<Peer>,
    peers_by_handle: BTreeMap<ConnectionHandle, NodeIndex>,
    /// Each peer's next timer.
    deadlines: Vec<Option<Deadline>>,
    /// Each peer's memory in incomplete messages.
    buffered_bytes: Vec<usize>,
    /// Peers whose link has unprocessed input or unsent output.
    dirty_peers: NodeSet,
    /// Peers that share a larger flow-control window.
    busy_peers: NodeSet,
    /// As last reported to the protocol.
    congested_peers: [NodeSet; 2],
    /// Links fail together, so after one failure all have the minimum keep-alive interval until then.
    fast_keep_alive_until: Instant,
    /// The proposer when the links were last polled.
    proposer: Option<NodeIndex>,
    /// The proposer's scheduled messages to all peers.
    keep_alives: VecDeque<(Instant, Bytes)>,
    commands: Receiver<Command>,
    inbox: Arc<Inbox>,
    metrics: Arc<Metrics>,
}

fn build_peers(cluster: &Cluster, node: NodeIndex, now: Instant) -> Vec<Peer> {
    ((0..).zip(&cluster.get_file().nodes))
        .map(|(peer, info)| Peer::new(node, peer, to_canonical(info.peer_address), now))
        .collect()
}

impl Worker {
    pub fn new(
        mesh: MeshConfig<'_>,
        commands: Receiver<Command>,
    ) -> Result<(Self, mio::Waker), Error> {
        let MeshConfig {
            cluster,
            node,
            keys,
            socket,
            inbox,
            metrics,
        } = mesh;
        let now = Instant::now();
        let (socket, waker) = Socket::new(socket, metrics.clone()).map_err(Error::PeerSocket)?;
        let config = QuicConfig::new(cluster.clone(), keys)?;
        let nodes = &cluster.get_file().nodes;
        let worker = Self {
            endpoint: Endpoint {
                quic: config.build_endpoint()?,
                socket,
                buffer: Vec::new(),
            },
            config,
            handshakes: Handshakes::default(),
            epoch: cluster.get_epoch(),
            other_nodes: cluster.get_all_nodes() - NodeSet::from_node(node),
            peers: build_peers(&cluster, node, now),
            peers_by_handle: BTreeMap::new(),
            deadlines: vec![None; nodes.len()],
            buffered_bytes: vec![0; nodes.len()],
            dirty_peers: NodeSet::default(),
            busy_peers: NodeSet::default(),
            congested_peers: Default::default(),
            fast_keep_alive_until: now,
            proposer: None,
            keep_alives: VecDeque::new(),
            commands,
            inbox,
            metrics,
        };
        Ok((worker, waker))
    }

    pub fn run(mut self) -> Result<(), Error> {
        crate::threads::request_short_time_slices();
        let mut batch = ReceiveBatch::new();
        let mut next_tick_at = Instant::now();
        let mut deferral_count = 0;
        loop {
            let timers = self
                .deadlines
                .iter()
                .flatten()
                .map(|deadline| deadline.latest)
                .chain(self.handshakes.get_deadline())
                .chain(self.keep_alives.front().map(|(time, _)| *time));
            let deadline = timers.fold(next_tick_at, Instant::min);
            // Readiness is edge-triggered, so the socket must be drained before the next wait.
            let is_readable = batch.is_full()
                || self
                    .endpoint
                    .socket
                    .wait_until(deadline)
                    .map_err(Error::PeerSocket)?;
            let now = Instant::now();
            if is_readable {
                self.endpoint
                    .socket
                    .receive_batch(&mut batch)
                    .map_err(Error::PeerSocket)?;
                for (metadata, datagram) in batch.iter_datagrams() {
                    self.handle_datagram(metadata, datagram, now)?;
                }
            }
            if self.execute_commands(now).is_break() {
                return Ok(());
            }
            for quic in self.handshakes.poll_handshakes(&mut self.endpoint, now) {
                self.install_link(quic, now);
            }
            self.poll_links(now);
            let now = Instant::now();
            if now >= next_tick_at && batch.is_full() && deferral_count < MAX_TICK_DEFERRAL_COUNT {
                deferral_count += 1;
            } else if now >= next_tick_at {
                deferral_count = 0;
                next_tick_at = now + TICK_INTERVAL;
                self.handle_tick(now);
                self.poll_links(now);
            }
            self.inbox.wake_consumer();
            self.enforce_receive_budget(Instant::now());
        }
    }

    fn handle_datagram(
        &mut self,
        metadata: &RecvMeta,
        datagram: &[u8],
        now: Instant,
    ) -> Result<(), Error> {
        if let Some(probe) = Probe::decode(datagram, self.epoch) {
            return self.handle_probe(probe, now);
        }
        let Endpoint { quic, buffer, .. } = &mut self.endpoint;
        match quic.handle(
            now,
            metadata.addr,
            metadata.dst_ip,
            None,
            datagram.into(),
            buffer,
        ) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                if let Some(&index) = self.peers_by_handle.get(&handle)
                    && let Some(link) = &mut self.peers[usize::from(index)].link
                {
                    link.quic.connection.handle_event(event);
                    self.dirty_peers.insert(index);
                } else {
                    self.handshakes.handle_event(handle, event, now);
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                let is_peer_address = self.peers.iter().any(|peer| peer.address == metadata.addr);
                if self.handshakes.handle_incoming(
                    &mut self.endpoint,
                    incoming,
                    is_peer_address,
                    now,
                ) {
                    self.metrics.handshakes.inc();
                }
            }
            Some(DatagramEvent::Response(transmit)) => self.endpoint.send_packets(&transmit),
            None => {}
        }
        Ok(())
    }

    fn handle_probe(&mut self, probe: Probe, now: Instant) -> Result<(), Error> {
        let index = probe.sender;
        if !self.other_nodes.contains(index) {
            return Ok(());
        }
        let peer = &mut self.peers[usize::from(index)];
        let outcome = peer.handle_probe(probe, now);
        if let Some(response) = outcome.response {
            self.endpoint
                .socket
                .send_datagram(peer.address, &response.encode(self.epoch));
        }
        if outcome.should_dial {
            let config = self.config.build_client_config(index)?;
            self.handshakes
                .dial_peer(&mut self.endpoint, index, peer.address, config, now);
            self.metrics.handshakes.inc();
        }
        self.dirty_peers.insert(index);
        Ok(())
    }

    fn execute_commands(&mut self, now: Instant) -> ControlFlow<()> {
        // Commands that arrive meanwhile come with their own wake-up.
        for _ in 0..self.commands.len() {
            match self.commands.recv() {
                Ok(Command::Send { to, class, bytes }) => {
                    for index in (to & self.other_nodes).iter() {
                        self.send_message(index, class, &bytes, now);
                    }
                }
                Ok(Command::ScheduleKeepAlives(schedule)) => {
                    self.keep_alives = (schedule.into_iter())
                        .map(|(delay, bytes)| (now + delay, bytes))
                        .collect()
                }
                Ok(Command::Ban { peer, duration }) => self.ban_peer(peer, duration, now),
                Ok(Command::EnterEpoch(next)) => self.enter_epoch(*next, now),
                Ok(Command::Stop) | Err(_) => {
                    for index in self.other_nodes.iter() {
                        self.close_link(index, "node stopped", now);
                    }
                    return ControlFlow::Break(());
                }
            }
        }
        while let Some((_, bytes)) = self.keep_alives.pop_front_if(|(time, _)| now >= *time) {
            for index in self.other_nodes.iter() {
                self.send_message(index, Priority::Control.into(), &bytes, now);
            }
        }
        ControlFlow::Continue(())
    }

    fn enter_epoch(&mut self, next: NextEpoch, now: Instant) {
        self.keep_alives.clear();
        let cluster = next.config.get_cluster();
        let mut peers = build_peers(cluster, next.node, now);
        let mut early_messages = Vec::new();
        for old_index in self.other_nodes.iter() {
            let old = &mut self.peers[usize::from(old_index)];
            let identity_key = &self.config.get_cluster().get_node(old_index).identity_key;
            if let Some(index) = cluster.find_node(identity_key)
                && peers[usize::from(index)].address == old.address
                && cluster.get_epoch() == self.epoch + 1
                && let Some(messages) = old
                    .link
                    .as_mut()
                    .and_then(|link| link.enter_next_epoch(now))
            {
                peers[usize::from(index)].link = old.link.take();
                early_messages.push((index, messages));
            }
            self.close_link(old_index, "epoch ended", now);
        }
        self.handshakes.abort_all(&mut self.endpoint, now);
        (self.endpoint.quic).set_server_config(Some(next.server_config));
        self.peers_by_handle = ((0..).zip(&peers))
            .filter_map(|(index, peer)| Some((peer.link.as_ref()?.quic.handle, index)))
            .collect();
        self.other_nodes = cluster.get_all_nodes() - NodeSet::from_node(next.node);
        (self.deadlines, self.buffered_bytes) = (vec![None; peers.len()], vec![0; peers.len()]);
        self.dirty_peers = self.other_nodes;
        (self.congested_peers, self.busy_peers) = Default::default();
        (self.epoch, self.proposer, self.peers) = (cluster.get_epoch(), None, peers);
        (self.config, self.inbox) = (next.config, next.inbox);
        for (index, messages) in early_messages {
            self.report_link_state(index);
            for (class, bytes) in messages {
                self.inbox.push_message(index, class, bytes);
            }
        }
    }

    fn send_message(&mut self, index: NodeIndex, class: Class, bytes: &Bytes, now: Instant) {
        let is_over_budget =
            class == Class::Bulk && self.sum_backlog_bytes(class) > MAX_TOTAL_BULK_BYTES;
        let Some(link) = &mut self.peers[usize::from(index)].link else {
            return;
        };
        let is_refused =
            is_over_budget && link.outbox.get_backlog_bytes(class) >= CONGESTED_BACKLOG_BYTES;
        if !is_refused && link.push_message(class, bytes, now) {
            self.dirty_peers.insert(index);
            self.metrics.sent.messages.inc();
        } else if link.is_up() {
            self.metrics.sent.dropped_messages.inc();
        }
    }

    fn sum_backlog_bytes(&self, class: Class) -> usize {
        let links = self.peers.iter().filter_map(|peer| peer.link.as_ref());
        links.map(|link| link.outbox.get_backlog_bytes(class)).sum()
    }

    /// Makes an established connection its peer's link, in place of any earlier one.
    fn install_link(&mut self, quic: QuicConnection, now: Instant) {
        let Some(index) = self
            .config
            .identify_peer(&quic.connection)
            .filter(|&index| {
                self.other_nodes.contains(index)
                    && now >= self.peers[usize::from(index)].banned_until
            })
        else {
            return self.endpoint.close_connection(quic, "banned", now);
        };
        self.close_link(index, "replaced", now);
        self.peers_by_handle.insert(quic.handle, index);
        let link = Link::new(quic, get_default_window_bytes(self.peers.len()), now);
        self.peers[usize::from(index)].install_link(link);
        self.report_link_state(index);
        self.dirty_peers.insert(index);
    }

    fn close_link(&mut self, index: NodeIndex, reason: &'static str, now: Instant) {
        if let Some(link) = self.peers[usize::from(index)].link.take() {
            self.peers_by_handle.remove(&link.quic.handle);
            self.deadlines[usize::from(index)] = None;
            self.buffered_bytes[usize::from(index)] = 0;
            self.endpoint.close_connection(link.quic, reason, now);
            self.report_link_state(index);
        }
    }

    fn ban_peer(&mut self, index: NodeIndex, duration: Duration, now: Instant) {
        self.peers[usize::from(index)].banned_until = now + duration;
        self.metrics
            .received
            .dropped_messages
            .inc_by(self.inbox.truncate_queue(index, 0));
        self.metrics.bans.inc();
        self.close_link(index, "banned", now);
    }

    fn report_link_state(&mut self, index: NodeIndex) {
        let peer = &mut self.peers[usize::from(index)];
        let is_up = peer.is_up();
        if std::mem::replace(&mut peer.is_reported_connected, is_up) != is_up {
            tracing::debug!(peer = index, is_up, "link state changed");
            if let Some(link) = peer.link.as_ref().filter(|_| is_up) {
                // A link comes up only after a probe or a handshake has made a round trip.
                (self.inbox).record_heal_time(Instant::now() - link.quic.connection.min_rtt());
            }
            self.inbox.push_event(if is_up {
                Event::Connected(index)
            } else {
                Event::Disconnected(index)
            });
        }
    }

    fn report_congestion(&mut self, now: Instant) {
        let peers @ [stream, bulk] = [Class::Stream, Class::Bulk].map(|class| {
            let is_congested = |index: &NodeIndex| {
                (self.peers[usize::from(*index)].link.iter())
                    .any(|link| link.is_congested(class, now))
            };
            self.other_nodes.iter().filter(is_congested).collect()
        });
        if std::mem::replace(&mut self.congested_peers, peers) != peers {
            self.inbox.push_event(Event::Congested { stream, bulk });
        }
    }

    fn poll_links(&mut self, now: Instant) {
        let mut due_peers = std::mem::take(&mut self.dirty_peers);
        // A new proposer gets its flow-control window without waiting for a packet from it.
        let previous_proposer = std::mem::replace(&mut self.proposer, self.inbox.get_proposer());
        if let Some(proposer) = self.proposer
            && self.proposer != previous_proposer
        {
            due_peers.insert(proposer);
        }
        for (index, deadline) in (0..).zip(&self.deadlines) {
            if deadline.is_some_and(|deadline| deadline.earliest <= now) {
                due_peers.insert(index);
            }
        }
        for index in due_peers.iter() {
            // A broadcast takes long enough to distort the round trips of its last links.
            let now = Instant::now();
            match self.poll_link(index, now) {
                Ok(()) => {}
                Err(
                    error @ (LinkError::Lost(_) | LinkError::Unresponsive | LinkError::OtherEpoch),
                ) => {
                    tracing::debug!(peer = index, %error, "connection lost");
                    self.close_link(index, "lost", now);
                }
                Err(LinkError::Violation(reason)) => {
                    tracing::warn!(peer = index, duration_s = VIOLATION_BAN_DURATION.as_secs(), %reason, "banned peer");
                    self.ban_peer(index, VIOLATION_BAN_DURATION, now);
                }
            }
        }
    }

    fn poll_link(&mut self, index: NodeIndex, now: Instant) -> Result<(), LinkError> {
        self.report_link_state(index);
        let default_window_bytes = get_default_window_bytes(self.peers.len());
        let Peer {
            link: Some(link),
            budget,
            ..
        } = &mut self.peers[usize::from(index)]
        else {
            return Ok(());
        };
        let read_bytes = link.process_events(now, |class, bytes| {
            self.metrics.received.messages.inc();
            self.inbox.push_message(index, class, bytes);
        })?;
        self.buffered_bytes[usize::from(index)] = link.reassembly.get_buffered_bytes();
        let is_busy = budget.record_read(read_bytes, default_window_bytes, now);
        let open_window_bytes = if self.inbox.has_window_grant(index, now) {
            RECEIVE_WINDOW_BYTES
        } else if is_busy {
            self.busy_peers.insert(index);
            get_busy_window_bytes(self.busy_peers.len(), default_window_bytes)
        } else {
            default_window_bytes
        };
        let is_proposer = self.proposer == Some(index);
        let window_bytes = budget.update_window(
            self.inbox.get_queued_bytes(index),
            open_window_bytes,
            is_proposer,
            now,
        );
        link.set_receive_window(window_bytes, now);
        let timer = self.endpoint.flush_link(link, now);
        self.deadlines[usize::from(index)] = if budget.is_window_closed() {
            let time = timer
                .into_iter()
                .fold(now + CLOSED_WINDOW_POLL_INTERVAL, Instant::min);
            Some(Deadline::new(time, Duration::ZERO))
        } else {
            timer.map(|time| Deadline::new(time, link.get_timer_slack()))
        };
        Ok(())
    }

    fn handle_tick(&mut self, now: Instant) {
        self.handshakes.expire_rate_limits(now);
        let steady_interval =
            MIN_KEEP_ALIVE_INTERVAL.max(KEEP_ALIVE_INTERVAL_PER_NODE * self.peers.len() as u32);
        let keep_alive_interval = if now < self.fast_keep_alive_until {
            MIN_KEEP_ALIVE_INTERVAL
        } else {
            steady_interval
        };
        let mut total_usage_bytes = 0;
        for index in self.other_nodes.iter() {
            let usage_bytes = self.get_usage_bytes(index);
            total_usage_bytes += usage_bytes;
            let peer = &mut self.peers[usize::from(index)];
            peer.budget.sample_usage(usage_bytes);
            if !peer.budget.is_busy(now) {
                self.busy_peers.remove(index);
            }
            if let Some(link) = &mut peer.link
                && link.check_liveness(
                    keep_alive_interval,
                    now,
                    &self.metrics.sent.dropped_messages,
                )
            {
                if !link.is_up() {
                    self.fast_keep_alive_until = now + steady_interval;
                }
                self.dirty_peers.insert(index);
            }
            if let Some(probe) = peer.poll_probe(now) {
                self.endpoint
                    .socket
                    .send_datagram(peer.address, &probe.encode(self.epoch));
            }
        }
        self.report_congestion(now);
        let backlog_bytes: usize = Class::ALL
            .map(|class| self.sum_backlog_bytes(class))
            .iter()
            .sum();
        self.metrics.sent.queued_bytes.set(backlog_bytes as i64);
        self.metrics
            .received
            .queued_bytes
            .set(total_usage_bytes as i64);
    }

    /// Returns the memory in the peer's incomplete and unprocessed messages.
    fn get_usage_bytes(&self, index: NodeIndex) -> usize {
        self.buffered_bytes[usize::from(index)] + self.inbox.get_queued_bytes(index)
    }

    fn enforce_receive_budget(&mut self, now: Instant) {
        while self.buffered_bytes.iter().sum::<usize>() + self.inbox.get_total_queued_bytes()
            > SHARED_BYTES
        {
            let usages = (0..)
                .zip(&self.peers)
                .map(|(index, peer)| (index, self.get_usage_bytes(index), &peer.budget));
            let Some(index) = select_eviction(usages, self.inbox.get_proposer()) else {
                return;
            };
            let peer = &mut self.peers[usize::from(index)];
            let mut dropped_count = self.inbox.truncate_queue(index, RESERVED_BYTES);
            if let Some(link) = &mut peer.link {
                dropped_count += link.reassembly.discard_messages(&mut link.quic.connection);
                self.buffered_bytes[usize::from(index)] = 0;
                self.deadlines[usize::from(index)] = Some(Deadline::new(now, Duration::ZERO));
            }
            peer.budget.throttle_peer(now);
            self.metrics.received.dropped_messages.inc_by(dropped_count);
            tracing::debug!(
                peer = index,
                dropped_count,
                "receive memory is full: throttled peer"
            );
        }
    }
}
