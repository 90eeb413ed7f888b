//! Real links and QUIC connections on a simulated path, in virtual time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use prometheus_client::metrics::counter::Counter;
use quinn_proto::{DatagramEvent, Dir, Endpoint, Transmit};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::congestion::MAX_ACK_DELAY;
use super::link::{Link, QuicConnection};
use super::outbox::reset_stream;
use super::quic_config::{PROPOSER_WINDOW_BYTES, QuicConfig, get_default_window_bytes};
use super::receive_budget::THROTTLED_WINDOW_BYTES;
use super::tests::generate_nodes;
use super::worker::TICK_INTERVAL;
use crate::message_class::CLASS_COUNT;
use crate::message_class::Class::{self, Bulk, Control, Stream};

const ONE_WAY_DELAY_MS: u64 = 90;
/// As in the testnet proxy, a datagram that would wait longer is dropped.
const MAX_QUEUE_MS: u64 = 100;

/// The direction from the senders to the receivers, shared by all connections. The other direction
/// has the same delay and loss, and no rate limit.
#[derive(Clone, Copy)]
struct Path {
    bytes_per_ms: f64,
    loss_probability: f64,
    jitter_ms: u64,
    /// Replaces the queue by a token bucket that holds this much time at the path's rate.
    policer_burst_ms: Option<f64>,
}

const FAST_PATH: Path = Path {
    bytes_per_ms: f64::INFINITY,
    loss_probability: 0.0,
    jitter_ms: 0,
    policer_burst_ms: None,
};

/// Each sender sends a message of this class and size in bytes, at this interval in milliseconds.
type Load = (Class, usize, u64);

struct End {
    endpoint: Endpoint,
    link: Link,
    has_input: bool,
}

#[derive(Default)]
struct Report {
    /// By class, sorted.
    latencies_ms: [Vec<u64>; CLASS_COUNT],
    refused_counts: [usize; CLASS_COUNT],
    payload_bytes: usize,
    /// From the senders, and from the receivers.
    datagram_counts: [usize; 2],
    overflow_count: usize,
    resumption_count: usize,
}

impl Report {
    fn get_latency_ms(&self, class: Class, percentile: f64) -> u64 {
        let latencies_ms = &self.latencies_ms[class.get_index()];
        latencies_ms[((latencies_ms.len() - 1) as f64 * percentile / 100.0) as usize]
    }

    fn get_overflow_fraction(&self) -> f64 {
        self.overflow_count as f64 / self.datagram_counts[0] as f64
    }
}

struct Simulation {
    path: Path,
    /// Each even index sends to the next index.
    ends: Vec<End>,
    receive_window_bytes: u32,
    /// What each receiver sends.
    reverse_loads: Vec<Load>,
    started_at: Instant,
    now_ms: u64,
    queue_empty_at_ms: f64,
    /// By arrival time, with the index of the destination.
    datagrams: BTreeMap<u64, Vec<(usize, BytesMut)>>,
    rng: ChaCha8Rng,
}

/// No socket is bound to these addresses.
fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1 + index as u16).into()
}

fn connect_ends(configs: &[QuicConfig; 2], mut now: Instant) -> [End; 2] {
    let mut endpoints = configs
        .each_ref()
        .map(|config| config.build_endpoint().unwrap());
    let client_config = configs[0].build_client_config(1).unwrap();
    let client = endpoints[0].connect(now, client_config, get_address(1), "curlew");
    let mut connections = [Some(QuicConnection::from(client.unwrap())), None];
    for (from, to) in [(0, 1), (1, 0)].repeat(3) {
        let mut datagrams = Vec::new();
        let (sender, mut buffer) = (connections[from].as_mut().unwrap(), Vec::new());
        while sender
            .connection
            .poll_transmit(now, 1, &mut buffer)
            .is_some()
        {
            datagrams.push(BytesMut::from(&std::mem::take(&mut buffer)[..]));
        }
        now += Duration::from_millis(ONE_WAY_DELAY_MS);
        for datagram in datagrams {
            match endpoints[to].handle(now, get_address(from), None, None, datagram, &mut buffer) {
                Some(DatagramEvent::NewConnection(incoming)) => {
                    let server = endpoints[to].accept(incoming, now, &mut buffer, None);
                    connections[to] = Some(server.unwrap().into());
                }
                Some(DatagramEvent::ConnectionEvent(_, event)) => {
                    connections[to]
                        .as_mut()
                        .unwrap()
                        .connection
                        .handle_event(event);
                }
                _ => {}
            }
        }
    }
    let mut connections = connections.into_iter().flatten();
    endpoints.map(|endpoint| End {
        endpoint,
        link: Link::new(
            connections.next().unwrap(),
            get_default_window_bytes(4),
            now,
        ),
        has_input: true,
    })
}

impl Simulation {
    /// Returns connections that have been idle for two seconds, and checks that they stayed up.
    fn new(path: Path, connection_count: usize, receive_window_bytes: u32) -> Self {
        let (cluster, keys) = generate_nodes((0..4).map(get_address).collect());
        let configs = [0, 1].map(|index| QuicConfig::new(cluster.clone(), &keys[index]).unwrap());
        let started_at = Instant::now();
        let mut simulation = Self {
            path,
            ends: (0..connection_count)
                .flat_map(|_| connect_ends(&configs, started_at))
                .collect(),
            receive_window_bytes,
            reverse_loads: Vec::new(),
            started_at,
            now_ms: 6 * ONE_WAY_DELAY_MS,
            queue_empty_at_ms: 0.0,
            datagrams: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(1),
        };
        assert_eq!(simulation.run_loads(2000, &[]).resumption_count, 0);
        simulation
    }

    fn run_loads(&mut self, duration_ms: u64, loads: &[Load]) -> Report {
        let mut report = Report::default();
        for elapsed_ms in 0..duration_ms {
            self.now_ms += 1;
            let now = self.started_at + Duration::from_millis(self.now_ms);
            for (index, datagram) in self.datagrams.remove(&self.now_ms).unwrap_or_default() {
                let (end, source) = (&mut self.ends[index], get_address(1 - index % 2));
                let event = end
                    .endpoint
                    .handle(now, source, None, None, datagram, &mut Vec::new());
                if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
                    end.link.quic.connection.handle_event(event);
                    end.has_input = true;
                }
            }
            // No connection is always the first at the queue, and their schedules are out of phase.
            let first_index = self.rng.random_range(0..self.ends.len());
            for index in (first_index..self.ends.len()).chain(0..first_index) {
                let (end, phase_ms) = (&mut self.ends[index], 37 * (index / 2) as u64);
                for &(class, size, interval_ms) in [loads, &self.reverse_loads][index % 2] {
                    if (elapsed_ms + phase_ms).is_multiple_of(interval_ms) {
                        let mut payload = vec![0; size];
                        payload[..8].copy_from_slice(&self.now_ms.to_be_bytes());
                        let is_accepted = end.link.push_message(class, &payload.into(), now);
                        report.refused_counts[class.get_index()] += usize::from(!is_accepted);
                        end.has_input |= is_accepted;
                    }
                }
                if (self.now_ms + phase_ms).is_multiple_of(TICK_INTERVAL.as_millis() as u64) {
                    let keep_alive_interval = Duration::from_secs(1);
                    end.has_input |=
                        end.link
                            .check_liveness(keep_alive_interval, now, &Counter::default());
                    if !end.link.is_up() && self.path.loss_probability < 1.0 {
                        end.link.resume_traffic(now);
                        report.resumption_count += 1;
                    }
                }
                self.poll_end(index, now, &mut report);
            }
        }
        report
            .latencies_ms
            .iter_mut()
            .for_each(|latencies_ms| latencies_ms.sort());
        report
    }

    fn poll_end(&mut self, index: usize, now: Instant, report: &mut Report) {
        let End {
            link, has_input, ..
        } = &mut self.ends[index];
        let timer = link.poll_timeout();
        if !std::mem::take(has_input) && timer.is_none_or(|time| time > now) {
            return;
        }
        let result = link.process_events(now, |class, mut payload| {
            report.payload_bytes += payload.len();
            report.latencies_ms[class.get_index()].push(self.now_ms - payload.get_u64());
        });
        result.unwrap();
        link.set_receive_window(self.receive_window_bytes, now);
        let send = |transmit: &Transmit, buffer: &[u8]| {
            for datagram in buffer.chunks(transmit.segment_size.unwrap_or(transmit.size)) {
                report.datagram_counts[index % 2] += 1;
                if self.rng.random_bool(self.path.loss_probability) {
                    continue;
                }
                let mut departure_ms = self.now_ms as f64;
                if index.is_multiple_of(2) {
                    let limit_ms = (self.path.policer_burst_ms).unwrap_or(MAX_QUEUE_MS as f64);
                    if self.queue_empty_at_ms > departure_ms + limit_ms {
                        report.overflow_count += 1;
                        continue;
                    }
                    self.queue_empty_at_ms = departure_ms.max(self.queue_empty_at_ms)
                        + datagram.len() as f64 / self.path.bytes_per_ms;
                    if self.path.policer_burst_ms.is_none() {
                        departure_ms = self.queue_empty_at_ms;
                    }
                }
                let delay_ms = ONE_WAY_DELAY_MS + self.rng.random_range(0..=self.path.jitter_ms);
                let arrivals = self.datagrams.entry(departure_ms as u64 + delay_ms);
                arrivals.or_default().push((index ^ 1, datagram.into()));
            }
        };
        link.flush_packets(now, 40, &mut Vec::new(), send);
    }
}

#[test]
fn fill_shared_slow_path_without_delaying_control_messages() {
    // The rate in Mbit/s, the connections, and the nodes of the cluster.
    for (mbit_s, connection_count, node_count) in
        [(5, 1, 16), (100, 1, 4), (20, 4, 16), (100, 30, 120)]
    {
        let bytes_per_ms = 125 * mbit_s;
        let path = Path {
            bytes_per_ms: bytes_per_ms as f64,
            ..FAST_PATH
        };
        let mut simulation =
            Simulation::new(path, connection_count, get_default_window_bytes(node_count));
        // Each of the lower classes offers three times the rate of the path.
        let get_interval_ms =
            |size: usize| (size * connection_count).div_ceil(3 * bytes_per_ms) as u64;
        let loads = [
            (Control, 200, 10 * connection_count as u64),
            (Stream, 40_000, get_interval_ms(40_000)),
            (Bulk, 200_000, get_interval_ms(200_000)),
        ];
        for (duration_ms, is_steady) in [(3000, false), (15_000, true)] {
            let report = simulation.run_loads(duration_ms, &loads);
            assert_eq!(report.refused_counts[Control.get_index()], 0);
            if is_steady {
                assert!(report.payload_bytes > bytes_per_ms * duration_ms as usize * 9 / 10);
                assert!(report.get_overflow_fraction() < 0.1);
                assert!(
                    report.get_latency_ms(Control, 90.0) <= ONE_WAY_DELAY_MS + MAX_QUEUE_MS + 2
                );
            }
        }
    }
}

#[test]
fn reserve_flow_control_credit_for_control_messages() {
    let mut simulation = Simulation::new(FAST_PATH, 1, get_default_window_bytes(120));
    let loads = [
        (Control, 200, 10),
        (Stream, 400_000, 500),
        (Bulk, 400_000, 500),
    ];
    let report = simulation.run_loads(20_000, &loads);
    assert_eq!(report.get_latency_ms(Control, 100.0), ONE_WAY_DELAY_MS);
}

/// Checks the load of a new proposer: 3 MB at once, then 15 MB/s.
#[track_caller]
fn assert_full_rate(simulation: &mut Simulation, max_latency_ms: u64) {
    simulation.run_loads(1, &[(Stream, 100_000, 1); 30]);
    let report = simulation.run_loads(4000, &[(Stream, 30_000, 2)]);
    assert_eq!(report.refused_counts, [0; CLASS_COUNT]);
    assert!(report.payload_bytes > 60_000_000);
    assert!(report.get_latency_ms(Stream, 99.0) <= max_latency_ms);
}

#[test]
fn send_at_full_rate_from_idle_despite_loss_and_reordering() {
    for (loss_probability, jitter_ms, max_latency_ms) in
        [(0.0, 0, 200), (0.01, 0, 500), (0.0, 2, 500)]
    {
        let path = Path {
            loss_probability,
            jitter_ms,
            ..FAST_PATH
        };
        assert_full_rate(
            &mut Simulation::new(path, 1, PROPOSER_WINDOW_BYTES),
            max_latency_ms,
        );
    }
}

#[test]
fn regain_full_rate_after_congestion() {
    let path = Path {
        bytes_per_ms: 1000.0,
        ..FAST_PATH
    };
    let mut simulation = Simulation::new(path, 1, PROPOSER_WINDOW_BYTES);
    simulation.run_loads(8000, &[(Stream, 30_000, 2)]);
    simulation.path = FAST_PATH;
    simulation.run_loads(5000, &[]);
    assert_full_rate(&mut simulation, 250);
}

#[test]
fn resume_load_after_cut() {
    let loads = [(Control, 200, 10), (Stream, 10_000, 2)];
    for cut_ms in [100, 300, 700, 3000] {
        let mut simulation = Simulation::new(FAST_PATH, 1, PROPOSER_WINDOW_BYTES);
        simulation.run_loads(1000, &loads);
        simulation.path.loss_probability = 1.0;
        simulation.run_loads(cut_ms, &loads);
        simulation.path = FAST_PATH;
        let report = simulation.run_loads(300, &loads);
        assert!(report.get_latency_ms(Control, 0.0) <= ONE_WAY_DELAY_MS);
        simulation.run_loads(600, &loads);
        let report = simulation.run_loads(1000, &loads);
        assert_eq!(report.refused_counts, [0; CLASS_COUNT]);
        assert_eq!(report.get_latency_ms(Stream, 100.0), ONE_WAY_DELAY_MS);
    }
}

#[test]
fn hide_random_loss_from_small_messages() {
    let path = Path {
        loss_probability: 0.01,
        ..FAST_PATH
    };
    let mut simulation = Simulation::new(path, 1, PROPOSER_WINDOW_BYTES);
    let report = simulation.run_loads(100_000, &[(Control, 200, 10)]);
    assert_eq!(report.get_latency_ms(Control, 99.8), ONE_WAY_DELAY_MS);
}

#[test]
fn send_few_datagrams_besides_frequent_messages() {
    let mut simulation = Simulation::new(FAST_PATH, 1, get_default_window_bytes(120));
    let report = simulation.run_loads(10_000, &[(Stream, 300, 2)]);
    assert_eq!(report.get_latency_ms(Stream, 100.0), ONE_WAY_DELAY_MS);
    assert!(report.datagram_counts.iter().sum::<usize>() < 5000 * 115 / 100);
}

#[test]
fn deliver_stream_message_that_needs_longer_than_send_timeout() {
    let path = Path {
        bytes_per_ms: 125.0,
        ..FAST_PATH
    };
    let mut simulation = Simulation::new(path, 1, get_default_window_bytes(4));
    let report = simulation.run_loads(20_000, &[(Stream, 1_500_000, 20_000)]);
    assert_eq!(report.payload_bytes, 1_500_000);
}

#[test]
fn back_off_behind_policer() {
    // The rate in Mbit/s, the size of the bucket in milliseconds, and the connections.
    for (mbit_s, burst_ms, connection_count) in
        [(2, 1000, 1), (2, 50, 1), (20, 20, 4), (20, 100, 30)]
    {
        let bytes_per_ms = 125 * mbit_s;
        let path = Path {
            bytes_per_ms: bytes_per_ms as f64,
            policer_burst_ms: Some(burst_ms.into()),
            ..FAST_PATH
        };
        let mut simulation = Simulation::new(path, connection_count, get_default_window_bytes(4));
        let interval_ms = (40_000 * connection_count).div_ceil(3 * bytes_per_ms) as u64;
        let loads = [(Control, 200, 100), (Stream, 40_000, interval_ms)];
        let first = simulation.run_loads(5000, &loads);
        let steady = simulation.run_loads(20_000, &loads);
        let fractions = [&first, &steady].map(Report::get_overflow_fraction);
        assert!(fractions[0] < 0.45 && fractions[1] < 0.25, "{fractions:?}");
        assert!(steady.payload_bytes > bytes_per_ms * 20_000 * 3 / 4);
        assert_eq!(steady.get_latency_ms(Control, 80.0), ONE_WAY_DELAY_MS);
    }
}

#[test]
fn remember_policer_between_bursts_and_regain_full_rate_without_it() {
    let path = Path {
        bytes_per_ms: 250.0,
        policer_burst_ms: Some(1000.0),
        ..FAST_PATH
    };
    let mut simulation = Simulation::new(path, 1, PROPOSER_WINDOW_BYTES);
    let loads = [(Control, 200, 100), (Stream, 700_000, 7000)];
    simulation.run_loads(7000, &loads);
    let fraction = simulation.run_loads(70_000, &loads).get_overflow_fraction();
    assert!(fraction < 0.33, "{fraction}");
    simulation.path = FAST_PATH;
    simulation.run_loads(12_000, &[]);
    assert_full_rate(&mut simulation, 250);
}

/// A known issue: without slow start, the burst has left before the first acknowledgment returns.
#[test]
#[should_panic(expected = "the policer drops")]
fn back_off_during_first_burst_behind_policer() {
    let path = Path {
        bytes_per_ms: 250.0,
        policer_burst_ms: Some(1000.0),
        ..FAST_PATH
    };
    let mut simulation = Simulation::new(path, 1, PROPOSER_WINDOW_BYTES);
    let loads = [(Control, 200, 100), (Stream, 1_500_000, 10_000)];
    let fraction = simulation.run_loads(10_000, &loads).get_overflow_fraction();
    assert!(fraction < 0.33, "the policer drops {fraction} of the bytes");
}

#[test]
fn grant_no_further_credit_while_earlier_credit_is_unused() {
    let window_bytes = get_default_window_bytes(4);
    let mut simulation = Simulation::new(FAST_PATH, 1, window_bytes);
    for next_window_bytes in [THROTTLED_WINDOW_BYTES, window_bytes].repeat(10) {
        simulation.receive_window_bytes = next_window_bytes;
        simulation.run_loads(500, &[(Control, 8, 100)]);
    }
    let connection = &mut simulation.ends[0].link.quic.connection;
    connection.set_send_window(u64::MAX);
    let write_stream = || {
        let id = connection.streams().open(Dir::Uni)?;
        connection.send_stream(id).write(&vec![0; 1 << 20]).ok()
    };
    let credit_bytes: usize = std::iter::from_fn(write_stream).sum();
    let window_bytes = window_bytes as usize;
    assert!(
        (window_bytes * 7 / 8..=window_bytes).contains(&credit_bytes),
        "{credit_bytes}"
    );
}

#[test]
fn regain_full_rate_after_reset_streams_have_used_the_credit() {
    let mut simulation = Simulation::new(FAST_PATH, 1, get_default_window_bytes(4));
    simulation.receive_window_bytes = 0;
    simulation.run_loads(500, &[(Control, 8, 100)]);
    let connection = &mut simulation.ends[0].link.quic.connection;
    connection.set_send_window(u64::MAX);
    let id = connection.streams().open(Dir::Uni).unwrap();
    let written_bytes = connection.send_stream(id).write(&vec![0; 4 << 20]).unwrap();
    assert!(written_bytes > 3_000_000);
    reset_stream(connection, id);
    simulation.ends[0].has_input = true;
    simulation.run_loads(500, &[]);
    simulation.receive_window_bytes = PROPOSER_WINDOW_BYTES;
    simulation.ends[1].has_input = true;
    simulation.run_loads(2000, &[(Stream, 30_000, 10)]);
    assert_full_rate(&mut simulation, 250);
}

#[test]
fn acknowledge_while_congestion_window_is_full() {
    let path = Path {
        bytes_per_ms: 12.0,
        ..FAST_PATH
    };
    let mut simulation = Simulation::new(path, 1, get_default_window_bytes(4));
    let loads = [(Bulk, 100_000, 1000)];
    simulation.run_loads(10_000, &loads);
    let mut max_delay_ms = 0;
    for _ in 0..50 {
        simulation.reverse_loads = vec![(Stream, 200, 1)];
        simulation.run_loads(1, &[]);
        simulation.reverse_loads.clear();
        let ack_count = simulation.ends[0]
            .link
            .quic
            .connection
            .stats()
            .frame_tx
            .acks;
        let sent_at_ms = simulation.now_ms;
        while simulation.ends[0]
            .link
            .quic
            .connection
            .stats()
            .frame_tx
            .acks
            == ack_count
        {
            simulation.run_loads(1, &[]);
        }
        max_delay_ms = max_delay_ms.max(simulation.now_ms - sent_at_ms);
        simulation.run_loads(777, &loads);
    }
    assert!(
        max_delay_ms <= ONE_WAY_DELAY_MS + MAX_ACK_DELAY.as_millis() as u64,
        "{max_delay_ms}"
    );
}

#[test]
fn carry_acknowledgments_in_periodic_messages() {
    let mut simulation = Simulation::new(FAST_PATH, 1, get_default_window_bytes(120));
    simulation.reverse_loads = vec![(Control, 150, 42)];
    let report = simulation.run_loads(10_000, &[(Control, 150, 50)]);
    let message_count = report.latencies_ms[Control.get_index()].len();
    let datagram_count: usize = report.datagram_counts.iter().sum();
    assert!(
        datagram_count < message_count * 110 / 100,
        "{datagram_count}"
    );
}

#[test]
fn send_bulk_message_beside_frequent_small_ones() {
    let mut simulation = Simulation::new(FAST_PATH, 1, get_default_window_bytes(4));
    let small_loads = [(Control, 50, 1), (Stream, 50, 1)];
    simulation.run_loads(1000, &small_loads);
    let report = simulation.run_loads(1000, &[&small_loads[..], &[(Bulk, 1000, 1000)]].concat());
    assert_eq!(report.latencies_ms[Bulk.get_index()], [ONE_WAY_DELAY_MS]);
}
