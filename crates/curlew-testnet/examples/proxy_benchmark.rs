//! Measures the delay that the proxy adds to the topology's, between 120 plain sockets.
//!
//! Usage: `proxy_benchmark udp DATAGRAMS_PER_SECOND [GSO_SEGMENT_COUNT]`
//! or `proxy_benchmark tcp CONNECTION_COUNT`

use std::io::{IoSliceMut, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, bail};
use curlew_testnet::{AddressPlan, Proxy, Topology, reserve_port_block};
use hdrhistogram::Histogram;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};

const NODE_COUNT: u16 = 120;
const DATAGRAM_BYTES: usize = 1200;
const SENDER_COUNT: u32 = 2;
const DURATION: Duration = Duration::from_secs(2);

struct Benchmark {
    topology: Topology,
    addresses: AddressPlan,
    sockets: Vec<UdpSocket>,
    listeners: Vec<TcpListener>,
}

impl Benchmark {
    fn get_delay(&self, from: u16, to: u16) -> Duration {
        let [from, to] = [from, to].map(|node| self.topology.get_node_region(node));
        Duration::from_secs_f64(self.topology.round_trip_ms[from][to] / 2e3)
    }

    /// Each datagram starts with the wall time at which it should arrive.
    fn send_datagrams(&self, packet_rate: u32, segment_count: u32) -> Result<()> {
        let mut payload = vec![0; DATAGRAM_BYTES * segment_count as usize];
        let start_time = Instant::now();
        for index in 0..packet_rate * DURATION.as_secs() as u32 {
            let offset = Duration::from_secs(index.into()) / packet_rate;
            std::thread::sleep(offset.saturating_sub(start_time.elapsed()));
            let [from, to] = [(); 2].map(|()| rand::random_range(0..NODE_COUNT));
            let due_us = (UNIX_EPOCH.elapsed()? + self.get_delay(from, to)).as_micros();
            for datagram in payload.chunks_mut(DATAGRAM_BYTES) {
                datagram[..16].copy_from_slice(&due_us.to_le_bytes());
            }
            self.sockets[usize::from(from)]
                .send_to(&payload, self.addresses.get_peer_address(to))?;
        }
        println!("sent for {:?}", start_time.elapsed());
        Ok(())
    }

    /// Uses the kernel's receive timestamps, so this thread's own lateness is not measured.
    fn receive_datagrams(&self, errors_us: &mut Histogram<u64>) -> Result<()> {
        let mut buffer = [0; DATAGRAM_BYTES];
        let mut control = nix::cmsg_space!(nix::sys::time::TimeSpec);
        for socket in &self.sockets {
            loop {
                let mut slices = [IoSliceMut::new(&mut buffer)];
                let Ok(message) = recvmsg::<()>(
                    socket.as_raw_fd(),
                    &mut slices,
                    Some(&mut control),
                    MsgFlags::MSG_DONTWAIT,
                ) else {
                    break;
                };
                let Some(ControlMessageOwned::ScmTimestampns(time)) = message.cmsgs()?.next()
                else {
                    bail!("a datagram has no timestamp");
                };
                let due_us = u128::from_le_bytes(buffer[..16].try_into()?);
                errors_us.record(Duration::from(time).as_micros().abs_diff(due_us) as u64)?;
            }
        }
        Ok(())
    }

    fn measure_udp(
        &self,
        rate: u32,
        segment_count: u32,
        errors_us: &mut Histogram<u64>,
    ) -> Result<()> {
        std::thread::scope(|scope| {
            let send_share =
                || self.send_datagrams(rate / segment_count / SENDER_COUNT, segment_count);
            let senders: Vec<_> = (0..SENDER_COUNT).map(|_| scope.spawn(send_share)).collect();
            let mut last_send_time = Instant::now();
            while last_send_time.elapsed() < Duration::from_millis(500) {
                if !senders.iter().all(|sender| sender.is_finished()) {
                    last_send_time = Instant::now();
                }
                std::thread::sleep(Duration::from_millis(10));
                self.receive_datagrams(errors_us)?;
            }
            senders
                .into_iter()
                .try_for_each(|sender| sender.join().unwrap())
        })
    }

    /// Opens `connection_count` connections inside regions, and times single bytes on them in turn.
    fn measure_tcp(&self, connection_count: usize, errors_us: &mut Histogram<u64>) -> Result<()> {
        let mut connections = Vec::new();
        for node in self.addresses.iter_nodes().cycle().take(connection_count) {
            let client = TcpStream::connect(
                self.addresses
                    .get_api_address(self.topology.get_node_region(node), node),
            )?;
            client.set_nodelay(true)?;
            connections.push((node, client, self.listeners[usize::from(node)].accept()?.0));
        }
        for index in 0..1000 {
            let (node, client, server) = &mut connections[index % connection_count];
            let start_time = Instant::now();
            client.write_all(&[0])?;
            server.read_exact(&mut [0])?;
            errors_us.record(
                start_time
                    .elapsed()
                    .abs_diff(self.get_delay(*node, *node))
                    .as_micros() as u64,
            )?;
        }
        Ok(())
    }
}

fn read_proxy_cpu_time() -> Result<Duration> {
    let mut total = Duration::ZERO;
    for task in std::fs::read_dir("/proc/self/task")? {
        let path = task?.path();
        if std::fs::read_to_string(path.join("comm"))?.starts_with("proxy-") {
            let statistics = std::fs::read_to_string(path.join("schedstat"))?;
            total +=
                Duration::from_nanos(statistics.split(' ').next().unwrap_or_default().parse()?);
        }
    }
    Ok(total)
}

fn main() -> Result<()> {
    let ports = reserve_port_block()?;
    let addresses = AddressPlan::new(ports.get_base_port(), NODE_COUNT.into())?;
    let mut benchmark = Benchmark {
        topology: Topology::default(),
        addresses,
        sockets: Vec::new(),
        listeners: Vec::new(),
    };
    let proxy = Proxy::start(&benchmark.topology, addresses)?;
    for node in addresses.iter_nodes() {
        let socket = UdpSocket::bind(addresses.get_node_address(node))?;
        setsockopt(&socket, sockopt::RcvBuf, &(4 << 20))?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        setsockopt(&socket, sockopt::UdpGsoSegment, &(DATAGRAM_BYTES as i32))?;
        benchmark.sockets.push(socket);
        benchmark
            .listeners
            .push(TcpListener::bind(addresses.get_node_address(node))?);
        proxy.set_node_confirmed(node, true);
    }
    let mut errors_us = Histogram::new(3)?;
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["udp", rate] => benchmark.measure_udp(rate.parse()?, 1, &mut errors_us),
        ["udp", rate, segment_count] => {
            benchmark.measure_udp(rate.parse()?, segment_count.parse()?, &mut errors_us)
        }
        ["tcp", connection_count] => {
            benchmark.measure_tcp(connection_count.parse()?, &mut errors_us)
        }
        _ => bail!("arguments are {arguments:?}, expected udp RATE [SEGMENTS] or tcp CONNECTIONS"),
    }?;
    println!(
        "received {} error_us p50 {} p99 {} max {} proxy_cpu {:.2?} overload_drops {}",
        errors_us.len(),
        errors_us.value_at_quantile(0.5),
        errors_us.value_at_quantile(0.99),
        errors_us.max(),
        read_proxy_cpu_time()?,
        proxy.get_counters().overload_drop_count,
    );
    Ok(())
}
