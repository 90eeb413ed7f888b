//! Two real meshes, connected through a UDP forwarder that can cut each direction.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use curlew_protocol::{Event, MAX_MESSAGE_BYTES};
use curlew_types::genesis::{Spec, generate_cluster};
use quinn_proto::{DatagramEvent, Dir};

use super::endpoint::Endpoint;
use super::link::QuicConnection;
use super::quic_config::{QuicConfig, get_default_window_bytes};
use super::receive_budget::{RESERVED_BYTES, SHARED_BYTES};
use super::socket::{ReceiveBatch, Socket};
use super::*;

const TIMEOUT: Duration = Duration::from_secs(60);

fn bind_socket() -> UdpSocket {
    UdpSocket::bind("127.0.0.1:0").unwrap()
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "condition is false after {TIMEOUT:?}"
        );
        thread::sleep(Duration::from_millis(5));
    }
}

pub(super) fn generate_nodes(peer_addresses: Vec<SocketAddr>) -> (Arc<Cluster>, Vec<NodeKeys>) {
    let spec = Spec {
        peer_addresses: peer_addresses.clone(),
        ..Spec::new(peer_addresses.len())
    };
    let generated = generate_cluster(&spec, &mut rand::rng()).unwrap();
    (Arc::new(generated.cluster), generated.node_keys)
}

/// Nodes 0 and 1 of a cluster.
struct Network {
    cluster: Arc<Cluster>,
    next_cluster: Arc<Cluster>,
    keys: Vec<NodeKeys>,
    node_sockets: [UdpSocket; 2],
    forwarder: Arc<Forwarder>,
}

struct Forwarder {
    /// Bound to the `peer_address` of each node.
    sockets: Vec<UdpSocket>,
    /// By destination.
    loss_percent: [AtomicU32; 2],
    /// By destination. Limits the rate.
    datagram_interval_ms: [AtomicU32; 2],
    is_stopped: AtomicBool,
}

struct TestNode {
    mesh: Mesh,
    peer: NodeIndex,
    inbox: Arc<Inbox>,
    metrics: Arc<Metrics>,
}

impl Network {
    fn new() -> Self {
        Self::with_node_count(4)
    }

    fn with_node_count(node_count: usize) -> Self {
        let forwarder = Arc::new(Forwarder {
            sockets: (0..node_count).map(|_| bind_socket()).collect(),
            loss_percent: Default::default(),
            datagram_interval_ms: Default::default(),
            is_stopped: AtomicBool::new(false),
        });
        let peer_addresses = forwarder
            .sockets
            .iter()
            .map(|socket| socket.local_addr().unwrap())
            .collect();
        let spec = Spec {
            peer_addresses,
            ..Spec::new(4)
        };
        let generated = generate_cluster(&spec, &mut rand::rng()).unwrap();
        let (cluster, keys) = (Arc::new(generated.cluster), generated.node_keys);
        let mut file = cluster.get_file().clone();
        file.nodes.swap(0, 1);
        (file.epoch, file.previous_hash) = (2, Some(cluster.get_hash()));
        file.signatures.clear();
        file.add_signature(&generated.administrator_keys[0]);
        let node_sockets = [bind_socket(), bind_socket()];
        for (index, socket) in node_sockets.iter().enumerate() {
            let (forwarder, destination) = (forwarder.clone(), socket.local_addr().unwrap());
            thread::spawn(move || {
                let input = &forwarder.sockets[index];
                input
                    .set_read_timeout(Some(Duration::from_millis(100)))
                    .unwrap();
                socket2::SockRef::from(input)
                    .set_recv_buffer_size(4 << 20)
                    .unwrap();
                let mut buffer = [0; 2048];
                while !forwarder.is_stopped.load(Relaxed) {
                    if let Ok(length) = input.recv(&mut buffer)
                        && !rand::random_ratio(forwarder.loss_percent[index].load(Relaxed), 100)
                    {
                        forwarder.sockets[1 - index]
                            .send_to(&buffer[..length], destination)
                            .unwrap();
                        let interval_ms = forwarder.datagram_interval_ms[index].load(Relaxed);
                        thread::sleep(Duration::from_millis(interval_ms.into()));
                    }
                }
            });
        }
        Self {
            next_cluster: Arc::new(cluster.build_successor(file).unwrap()),
            cluster,
            keys,
            node_sockets,
            forwarder,
        }
    }

    fn start_node_with_keys(&self, node: NodeIndex, keys: &NodeKeys) -> TestNode {
        let socket = &self.node_sockets[usize::from(node)];
        TestNode::start(&self.cluster, node, keys, socket)
    }

    fn start_node(&self, node: NodeIndex) -> TestNode {
        self.start_node_with_keys(node, &self.keys[usize::from(node)])
    }

    fn connect_nodes(&self) -> [TestNode; 2] {
        let nodes = [self.start_node(0), self.start_node(1)];
        nodes.iter().for_each(|node| node.wait_for_link(true));
        nodes
    }

    fn set_loss_percent(&self, by_destination: [u32; 2]) {
        for (slot, percent) in self.forwarder.loss_percent.iter().zip(by_destination) {
            slot.store(percent, Relaxed);
        }
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.forwarder.is_stopped.store(true, Relaxed);
    }
}

impl TestNode {
    fn start(cluster: &Arc<Cluster>, node: NodeIndex, keys: &NodeKeys, socket: &UdpSocket) -> Self {
        let inbox = Arc::new(Inbox::new(cluster.get_node_count()));
        let metrics = Arc::new(Metrics::new());
        let mesh = Mesh::start(MeshConfig {
            cluster: cluster.clone(),
            node,
            keys,
            socket: socket.try_clone().unwrap(),
            inbox: inbox.clone(),
            metrics: metrics.clone(),
        });
        Self {
            mesh: mesh.unwrap(),
            peer: 1 - node,
            inbox,
            metrics,
        }
    }

    fn send_message(&mut self, priority: Priority, bytes: impl Into<Bytes>) {
        self.mesh
            .send_message(NodeSet::from_node(self.peer), priority, bytes.into());
        self.mesh.flush_commands();
    }

    /// Consumes queued events up to the first that matches.
    fn find_event(&self, is_expected: impl FnMut(Event) -> bool) -> bool {
        std::iter::from_fn(|| self.inbox.pop_event(Instant::now()).unwrap()).any(is_expected)
    }

    fn find_message(&self, expected: &[u8]) -> bool {
        self.find_event(|event| matches!(event, Event::Message { from, bytes } if from == self.peer && bytes == expected))
    }

    #[track_caller]
    fn wait_for_link(&self, is_up: bool) {
        wait_until(|| {
            self.find_event(|event| match event {
                Event::Connected(peer) => is_up && peer == self.peer,
                Event::Disconnected(peer) => !is_up && peer == self.peer,
                _ => false,
            })
        });
    }
}

/// Repeats a new message in each direction until it arrives.
#[track_caller]
fn exchange_messages(nodes: &mut [TestNode; 2]) {
    let message = rand::random::<u64>().to_le_bytes();
    for sender in 0..2 {
        wait_until(|| {
            nodes[sender].send_message(Priority::Control, message.to_vec());
            nodes[1 - sender].find_message(&message)
        });
    }
}

/// Moves `node` to the epoch after that of `network`, in which nodes 0 and 1 have swapped indexes.
fn enter_swapped_epoch(network: &Network, node: &mut TestNode) {
    let (cluster, index) = (network.next_cluster.clone(), node.peer);
    (node.peer, node.inbox) = (1 - index, Arc::new(Inbox::new(4)));
    let keys = &network.keys[usize::from(node.peer)];
    (node
        .mesh
        .enter_epoch(cluster, index, keys, node.inbox.clone()))
    .unwrap();
}

#[test]
fn keep_link_and_separate_messages_across_epochs() {
    let network = Network::new();
    let mut nodes = network.connect_nodes();
    exchange_messages(&mut nodes);
    let count_handshakes = |node: &TestNode| node.metrics.handshakes.get();
    let handshake_counts = nodes.each_ref().map(count_handshakes);
    let [early, late] = &mut nodes;
    enter_swapped_epoch(&network, early);
    early.wait_for_link(true);
    late.send_message(Priority::Control, "old");
    early.send_message(Priority::Control, "early");
    thread::sleep(Duration::from_millis(50));
    assert!(!late.find_message(b"early") && !early.find_message(b"old"));
    enter_swapped_epoch(&network, late);
    wait_until(|| late.find_message(b"early"));
    exchange_messages(&mut nodes);
    assert_eq!(nodes.each_ref().map(count_handshakes), handshake_counts);
}

#[test]
fn send_only_latest_schedule_of_keep_alives() {
    let network = Network::new();
    let mut nodes = network.connect_nodes();
    exchange_messages(&mut nodes);
    for schedule in [&[(100, "replaced")][..], &[(10, "first"), (200, "last")]] {
        let schedule = (schedule.iter())
            .map(|&(delay_ms, text)| (Duration::from_millis(delay_ms), Bytes::from(text)));
        nodes[0].mesh.schedule_keep_alives(schedule.collect());
    }
    nodes[0].mesh.flush_commands();
    let mut received = Vec::new();
    wait_until(|| {
        nodes[1].find_event(|event| {
            if let Event::Message { bytes, .. } = event {
                received.push(bytes);
            }
            false
        });
        received.contains(&"first".into()) && received.contains(&"last".into())
    });
    assert!(!received.contains(&"replaced".into()));
}

#[test]
fn reconnect_once_peer_enters_missed_epoch() {
    let network = Network::new();
    let mut nodes = network.connect_nodes();
    enter_swapped_epoch(&network, &mut nodes[0]);
    nodes.iter().for_each(|node| node.wait_for_link(false));
    enter_swapped_epoch(&network, &mut nodes[1]);
    exchange_messages(&mut nodes);
}

#[test]
fn deliver_messages_of_all_sizes_despite_loss() {
    let network = Network::new();
    let [mut sender, receiver] = network.connect_nodes();
    network.set_loss_percent([3, 3]);
    for length in [0, 1, 1_199, 70_000, MAX_MESSAGE_BYTES] {
        let message: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
        sender.send_message(Priority::Bulk, message.clone());
        wait_until(|| receiver.find_message(&message));
    }
}

#[test]
fn deliver_bulk_message_that_takes_longer_than_send_timeout() {
    let network = Network::new();
    let [mut sender, receiver] = network.connect_nodes();
    network.forwarder.datagram_interval_ms[1].store(20, Relaxed);
    socket2::SockRef::from(&network.forwarder.sockets[1])
        .set_recv_buffer_size(16 << 10)
        .unwrap();
    let message = Bytes::from(vec![7; 600_000]);
    wait_until(|| {
        sender.send_message(Priority::Bulk, message.clone());
        receiver.find_message(&message)
    });
}

#[test]
fn send_control_message_ahead_of_bulk_message() {
    let network = Network::new();
    let [mut sender, receiver] = network.connect_nodes();
    let bulk = Bytes::from(vec![7; MAX_MESSAGE_BYTES]);
    sender
        .mesh
        .send_message(NodeSet::from_node(1), Priority::Bulk, bulk.clone());
    sender.send_message(Priority::Control, "vote");
    wait_until(|| receiver.find_message(b"vote"));
    wait_until(|| receiver.find_message(&bulk));
}

#[test]
fn resume_after_full_and_one_way_cuts_without_handshake() {
    let network = Network::new();
    let mut nodes = network.connect_nodes();
    exchange_messages(&mut nodes);
    let handshake_count = nodes[0].metrics.handshakes.get();
    for cut in [[100, 100], [0, 100], [100, 0]] {
        network.set_loss_percent(cut);
        nodes.iter().for_each(|node| node.wait_for_link(false));
        network.set_loss_percent([0, 0]);
        nodes.iter().for_each(|node| node.wait_for_link(true));
        exchange_messages(&mut nodes);
    }
    assert_eq!(nodes[0].metrics.handshakes.get(), handshake_count);
}

#[test]
fn replace_connection_of_crashed_peer() {
    let network = Network::new();
    let mut nodes = Vec::from(network.connect_nodes());
    for index in [0, 1] {
        // The cut hides the connection close, as in a crash.
        network.set_loss_percent([100, 100]);
        nodes.remove(index.into());
        thread::sleep(Duration::from_millis(50));
        network.set_loss_percent([0, 0]);
        nodes.insert(index.into(), network.start_node(index));
        let survivor = &nodes[usize::from(1 - index)];
        survivor.wait_for_link(false);
        survivor.wait_for_link(true);
        exchange_messages(nodes.as_mut_slice().try_into().unwrap());
    }
}

#[test]
fn refuse_unlisted_key_on_either_side() {
    for index in [0, 1] {
        let network = Network::new();
        let unlisted = network.start_node_with_keys(index, &NodeKeys::generate(&mut rand::rng()));
        let listed = network.start_node(unlisted.peer);
        wait_until(|| listed.metrics.handshakes.get() >= 3);
        assert!(listed.inbox.is_empty());
    }
}

#[test]
fn refuse_banned_peer_until_ban_ends() {
    let network = Network::new();
    let mut nodes = network.connect_nodes();
    let duration = Duration::from_secs(2);
    for index in [0, 1] {
        let started_at = Instant::now();
        let node = &mut nodes[index];
        node.mesh.ban_peer(node.peer, duration);
        node.mesh.flush_commands();
        node.wait_for_link(false);
        exchange_messages(&mut nodes);
        assert!(started_at.elapsed() >= duration);
    }
}

#[test]
fn ban_sender_of_oversized_message() {
    let network = Network::new();
    let [mut sender, receiver] = network.connect_nodes();
    sender.send_message(Priority::Stream, vec![0; MAX_MESSAGE_BYTES + 1]);
    wait_until(|| receiver.metrics.bans.get() == 1);
    assert_eq!(receiver.metrics.received.messages.get(), 0);
}

#[test]
fn bound_memory_on_both_sides_when_receiver_stops_reading() {
    let network = Network::new();
    let mut nodes = network.connect_nodes();
    let [sender, receiver] = &mut nodes;
    let message = Bytes::from(vec![0; 100_000]);
    let mut max_backlog_bytes = 0;
    // Flow control blocks the sender, whose backlog grows, times out and then stays small.
    wait_until(|| {
        sender.send_message(Priority::Stream, message.clone());
        assert!(receiver.inbox.get_total_queued_bytes() <= SHARED_BYTES + RESERVED_BYTES);
        let backlog_bytes = sender.metrics.sent.queued_bytes.get();
        max_backlog_bytes = backlog_bytes.max(max_backlog_bytes);
        sender.metrics.sent.dropped_messages.get() > 200 && backlog_bytes < 200_000
    });
    assert!(max_backlog_bytes < 7 << 20, "{max_backlog_bytes}");
    assert_eq!(receiver.metrics.received.dropped_messages.get(), 0);
    exchange_messages(&mut nodes);
}

#[test]
fn enlarge_window_of_busy_peer_without_grant() {
    const NODE_COUNT: usize = 64;
    let network = Network::with_node_count(NODE_COUNT);
    let [mut sender, receiver] = network.connect_nodes();
    // A window closes once as much is queued, so a default one holds less than half of this.
    let expected_bytes = 5 * get_default_window_bytes(NODE_COUNT) as usize;
    wait_until(|| {
        sender.send_message(Priority::Stream, vec![0; 50_000]);
        receiver.inbox.get_total_queued_bytes() > expected_bytes
    });
}

#[test]
fn evict_flood_of_empty_messages() {
    let network = Network::new();
    let mut nodes = network.connect_nodes();
    let [sender, receiver] = &mut nodes;
    // These use almost no flow-control credit, so only eviction bounds them.
    wait_until(|| {
        (0..1_000).for_each(|_| sender.send_message(Priority::Stream, ""));
        assert!(receiver.inbox.get_total_queued_bytes() <= SHARED_BYTES + 2 * RESERVED_BYTES);
        receiver.metrics.received.dropped_messages.get() > 0
    });
    exchange_messages(&mut nodes);
}

#[test]
fn evict_streams_that_never_finish() {
    const STREAM_BYTES: usize = 100_000;
    let network = Network::new();
    let receiver = network.start_node(1);
    let config = QuicConfig::new(network.cluster.clone(), &network.keys[0]).unwrap();
    let socket = network.node_sockets[0].try_clone().unwrap();
    let (socket, _waker) = Socket::new(socket, Arc::new(Metrics::new())).unwrap();
    let mut endpoint = Endpoint {
        quic: config.build_endpoint().unwrap(),
        socket,
        buffer: Vec::new(),
    };
    let (client, address) = (
        config.build_client_config(1).unwrap(),
        network.cluster.get_node(1).peer_address,
    );
    let mut quic = QuicConnection::from(
        endpoint
            .quic
            .connect(Instant::now(), client, address, "curlew")
            .unwrap(),
    );
    let mut batch = ReceiveBatch::new();
    let mut stream = None;
    wait_until(|| {
        let now = Instant::now();
        endpoint.socket.receive_batch(&mut batch).unwrap();
        for (metadata, datagram) in batch.iter_datagrams() {
            let event = endpoint.quic.handle(
                now,
                metadata.addr,
                None,
                None,
                datagram.into(),
                &mut Vec::new(),
            );
            if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
                quic.connection.handle_event(event);
            }
        }
        quic.connection.handle_timeout(now);
        stream = stream.or_else(|| quic.connection.streams().open(Dir::Uni));
        stream.take_if(|id| {
            quic.connection
                .send_stream(*id)
                .write(&[0; STREAM_BYTES])
                .is_ok()
        });
        endpoint.flush_connection(&mut quic, now);
        assert!(
            receiver.metrics.received.queued_bytes.get() as usize <= SHARED_BYTES + RESERVED_BYTES
        );
        receiver.metrics.received.dropped_messages.get() > 0
    });
    assert_eq!(receiver.metrics.received.messages.get(), 0);
}

#[test]
fn connect_dual_stack_listeners_to_both_families() {
    // The `peer_listen` and `peer_address` of node 0, then those of node 1.
    for hosts in [
        [["[::]", "127.0.0.1"], ["[::]", "127.0.0.1"]],
        [["[::]", "127.0.0.1"], ["127.0.0.1", "127.0.0.1"]],
        [["127.0.0.1", "127.0.0.1"], ["[::]", "127.0.0.2"]],
        [["[::]", "127.0.0.1"], ["[::]", "[::1]"]],
        [["[::]", "[::1]"], ["[::]", "127.0.0.1"]],
        [["127.0.0.1", "127.0.0.1"], ["[::]", "[::ffff:127.0.0.1]"]],
    ] {
        let parse_address = |host, port| format!("{host}:{port}").parse().unwrap();
        let sockets =
            hosts.map(|[listen, _]| address::bind_peer_socket(parse_address(listen, 0)).unwrap());
        let absent_nodes = [bind_socket(), bind_socket()];
        let get_address = |socket: &UdpSocket| socket.local_addr().unwrap();
        let peer_addresses = (hosts.iter().zip(&sockets))
            .map(|([_, host], socket)| parse_address(host, get_address(socket).port()))
            .chain(absent_nodes.iter().map(get_address));
        let (cluster, keys) = generate_nodes(peer_addresses.collect());
        exchange_messages(&mut [0, 1].map(|index| {
            TestNode::start(&cluster, index as NodeIndex, &keys[index], &sockets[index])
        }));
    }
}
