//! The proxy between plain sockets. Delays are checked from below only, since load can add any.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use curlew_testnet::{AddressPlan, PortBlock, Proxy, ProxyCounters, Topology, reserve_port_block};
use nix::sys::socket::{setsockopt, sockopt};
use serde_json::{Value, json};

const TIMEOUT: Duration = Duration::from_secs(30);
/// From region 0 to region 1 of the default topology.
const DELAY: Duration = Duration::from_millis(30);

struct Fixture {
    proxy: Proxy,
    addresses: AddressPlan,
    sockets: [UdpSocket; 2],
    /// The API port of node 1.
    listener: TcpListener,
    _ports: PortBlock,
}

impl Fixture {
    fn new() -> Self {
        let ports = reserve_port_block().unwrap();
        let addresses = AddressPlan::new(ports.get_base_port(), 2).unwrap();
        let proxy = Proxy::start(&Topology::default(), addresses).unwrap();
        let listener = TcpListener::bind(addresses.get_node_address(1)).unwrap();
        let sockets = [0, 1].map(|node| {
            let socket = UdpSocket::bind(addresses.get_node_address(node)).unwrap();
            socket.set_read_timeout(Some(TIMEOUT)).unwrap();
            // A connected socket receives only from the proxy port that represents its peer.
            socket
                .connect(addresses.get_peer_address(1 - node))
                .unwrap();
            proxy.set_node_confirmed(node, true);
            socket
        });
        Self {
            proxy,
            addresses,
            sockets,
            listener,
            _ports: ports,
        }
    }

    fn apply_fault(&self, fault: Value) {
        self.proxy
            .apply_fault(&serde_json::from_value(fault).unwrap())
            .unwrap();
    }

    fn receive_datagram(&self, node: usize) -> Vec<u8> {
        let mut buffer = [0; 2048];
        let length = self.sockets[node].recv(&mut buffer).unwrap();
        buffer[..length].to_vec()
    }

    fn wait_until(&self, condition: impl Fn(&ProxyCounters) -> bool) -> ProxyCounters {
        let start_time = Instant::now();
        loop {
            let counters = self.proxy.get_counters();
            if condition(&counters) {
                return counters;
            }
            assert!(start_time.elapsed() < TIMEOUT, "timeout at {counters:?}");
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// Connects from region 0 to node 1.
    fn connect_client(&self) -> TcpStream {
        let client = TcpStream::connect(self.addresses.get_api_address(0, 1)).unwrap();
        client.set_read_timeout(Some(TIMEOUT)).unwrap();
        client
    }
}

fn read_byte(mut stream: &TcpStream, timeout: Duration) -> Result<u8, ErrorKind> {
    let mut byte = [0];
    stream.set_read_timeout(Some(timeout)).unwrap();
    stream.read_exact(&mut byte).map_err(|error| error.kind())?;
    Ok(byte[0])
}

#[test]
fn delay_datagrams_in_order() {
    let fixture = Fixture::new();
    let foreign_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    foreign_socket
        .send_to(b"not a node", fixture.addresses.get_peer_address(1))
        .unwrap();
    let start_time = Instant::now();
    for length in 0..100 {
        fixture.sockets[0].send(&vec![7; length]).unwrap();
    }
    for length in 0..100 {
        assert_eq!(fixture.receive_datagram(1), vec![7; length]);
        assert!(start_time.elapsed() >= DELAY);
    }
    assert_eq!(fixture.proxy.get_counters().wide_area_bytes, 4950);
}

#[test]
fn preserve_gso_boundaries_and_lose_single_segments() {
    let fixture = Fixture::new();
    setsockopt(&fixture.sockets[0], sockopt::UdpGsoSegment, &4).unwrap();
    let payload: Vec<u8> = (0..255).collect();
    fixture.sockets[0].send(&payload).unwrap();
    for segment in payload.chunks(4) {
        assert_eq!(fixture.receive_datagram(1), segment);
    }
    fixture.apply_fault(json!({"action": "set_link", "regions": "all", "loss_percent": 25}));
    for _ in 0..100 {
        fixture.sockets[0].send(&payload).unwrap();
    }
    let counters = fixture.wait_until(|counters| {
        counters.forwarded_datagram_count + counters.loss_drop_count == 101 * 64
    });
    // The mean is 1,600 and the standard deviation 35.
    assert!(
        (1350..1850).contains(&counters.loss_drop_count),
        "{counters:?}"
    );
}

#[test]
fn limit_bandwidth_with_bounded_queue() {
    let fixture = Fixture::new();
    // 1,000 bytes take 8 ms, so 13 datagrams start within the queue's 100 ms.
    fixture.apply_fault(
        json!({"action": "set_link", "regions": [1, 0], "mbit_s": 1, "extra_delay_ms": 50}),
    );
    setsockopt(&fixture.sockets[0], sockopt::UdpGsoSegment, &1000).unwrap();
    let start_time = Instant::now();
    fixture.sockets[0].send(&[0; 50_000]).unwrap();
    let counters = fixture.wait_until(|counters| counters.forwarded_datagram_count == 13);
    assert_eq!(counters.bandwidth_drop_count, 37);
    assert!(start_time.elapsed() >= DELAY + Duration::from_millis(50 + 13 * 8));
}

#[test]
fn drop_one_direction_until_heal() {
    let fixture = Fixture::new();
    fixture.apply_fault(json!({"action": "partition", "sides": [[0], [1]], "one_way": true}));
    fixture.sockets[0].send(b"dropped").unwrap();
    fixture.sockets[1].send(b"reverse").unwrap();
    assert_eq!(fixture.receive_datagram(0), b"reverse");
    fixture.wait_until(|counters| counters.unreachable_drop_count == 1);
    fixture.apply_fault(json!({"action": "heal"}));
    fixture.sockets[0].send(b"healed").unwrap();
    assert_eq!(fixture.receive_datagram(1), b"healed");
}

#[test]
fn forward_nothing_to_unconfirmed_ports() {
    let fixture = Fixture::new();
    fixture.proxy.set_node_confirmed(1, false);
    fixture.sockets[0].send(b"dropped").unwrap();
    assert_eq!(
        read_byte(&fixture.connect_client(), TIMEOUT),
        Err(ErrorKind::UnexpectedEof)
    );
    let counters = fixture.wait_until(|counters| counters.unreachable_drop_count == 1);
    assert_eq!(counters.forwarded_datagram_count, 0);
    fixture.listener.set_nonblocking(true).unwrap();
    assert_eq!(
        fixture.listener.accept().unwrap_err().kind(),
        ErrorKind::WouldBlock
    );
}

#[test]
fn name_port_in_use() {
    let ports = reserve_port_block().unwrap();
    let addresses = AddressPlan::new(ports.get_base_port(), 4).unwrap();
    let address = addresses.get_api_address(0, 3);
    let _listener = TcpListener::bind(address).unwrap();
    let message = Proxy::start(&Topology::default(), addresses)
        .err()
        .unwrap()
        .to_string();
    assert!(
        message.contains(&format!("TCP port {}", address.port())),
        "{message}"
    );
}

#[test]
fn stall_tcp_during_cut_and_resume_after_heal() {
    let fixture = Fixture::new();
    let start_time = Instant::now();
    let mut client = fixture.connect_client();
    client.write_all(&[1]).unwrap();
    let (mut server, _) = fixture.listener.accept().unwrap();
    assert_eq!(read_byte(&server, TIMEOUT), Ok(1));
    assert!(
        start_time.elapsed() >= 3 * DELAY,
        "the handshake costs a round trip"
    );

    fixture.apply_fault(json!({"action": "cut_link", "regions": [0, 1]}));
    server.write_all(&[2]).unwrap();
    drop(server);
    let mut stalled_client = fixture.connect_client();
    stalled_client.write_all(&[3]).unwrap();
    let closed_client = fixture.connect_client();
    fixture.wait_until(|counters| counters.open_connection_count == 3);
    drop(closed_client);
    fixture.wait_until(|counters| counters.open_connection_count == 2);
    assert_eq!(read_byte(&client, 10 * DELAY), Err(ErrorKind::WouldBlock));

    fixture.apply_fault(json!({"action": "heal"}));
    assert_eq!(read_byte(&client, TIMEOUT), Ok(2));
    assert_eq!(read_byte(&client, TIMEOUT), Err(ErrorKind::UnexpectedEof));
    assert_eq!(
        read_byte(&fixture.listener.accept().unwrap().0, TIMEOUT),
        Ok(3)
    );
}

#[test]
fn echo_more_than_window_to_slow_reader() {
    let fixture = Fixture::new();
    let payload: Vec<u8> = (0..8_000_000u32).flat_map(u32::to_le_bytes).collect();
    let client = fixture.connect_client();
    let mut echoed = vec![0; payload.len()];
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let (server, _) = fixture.listener.accept().unwrap();
            std::io::copy(&mut &server, &mut &server).unwrap();
        });
        scope.spawn(|| (&client).write_all(&payload).unwrap());
        std::thread::sleep(20 * DELAY);
        (&client).read_exact(&mut echoed).unwrap();
        client.shutdown(Shutdown::Write).unwrap();
    });
    assert!(echoed == payload, "echoed differs from payload");
    let counters = fixture.wait_until(|counters| counters.open_connection_count == 0);
    assert_eq!(counters.client_wide_area_bytes, 64_000_000);
}

#[test]
fn release_client_descriptor_during_cut_and_deliver_its_data_after_heal() {
    let fixture = Fixture::new();
    let mut client = fixture.connect_client();
    client.write_all(&[1]).unwrap();
    let (mut server, _) = fixture.listener.accept().unwrap();
    assert_eq!(read_byte(&server, TIMEOUT), Ok(1));
    server.write_all(&[2]).unwrap();
    assert_eq!(read_byte(&client, TIMEOUT), Ok(2));

    fixture.apply_fault(json!({"action": "cut_link", "regions": [0, 1]}));
    client.write_all(&[3]).unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    assert_eq!(read_byte(&client, TIMEOUT), Err(ErrorKind::UnexpectedEof));
    assert_eq!(read_byte(&server, 10 * DELAY), Err(ErrorKind::WouldBlock));

    fixture.apply_fault(json!({"action": "heal"}));
    assert_eq!(read_byte(&server, TIMEOUT), Ok(3));
    assert_eq!(read_byte(&server, TIMEOUT), Err(ErrorKind::UnexpectedEof));
    fixture.wait_until(|counters| counters.open_connection_count == 0);
}

#[test]
fn drop_closed_connection_that_node_never_answered() {
    let fixture = Fixture::new();
    let mut client = fixture.connect_client();
    client.write_all(&[1]).unwrap();
    let (mut server, _) = fixture.listener.accept().unwrap();
    fixture.wait_until(|counters| counters.open_connection_count == 1);
    client.write_all(&[2]).unwrap();
    drop(client);
    fixture.wait_until(|counters| counters.open_connection_count == 0);
    let mut received = Vec::new();
    server.read_to_end(&mut received).unwrap();
    assert_eq!(received, [1, 2]);
}
