//! Datagrams between nodes.
//!
//! Socket j represents node j. A datagram that node i sends to socket j is forwarded to node j
//! from socket i, so both nodes see only the addresses of the cluster file.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, HashMap};
use std::io::{IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use nix::sys::epoll::{EpollEvent, EpollFlags};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrIn, SockaddrStorage,
    recvmmsg, sendmsg, setsockopt, sockopt,
};
use nix::sys::time::TimeSpec;

use super::{Network, Poller, ProxyCounters, Shard, ShardCounters};
use crate::error::Context;
use crate::links::Link;
use crate::ports::bind_port;
use crate::{AddressPlan, LinkTable, Result, Topology};

/// Requested socket buffer size. The kernel caps it at `net.core.rmem_max` and `wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
/// Packets per `recvmmsg` call.
const RECEIVE_BATCH_SIZE: usize = 16;
/// `recvmmsg` calls per socket and iteration, so that a flood cannot starve delivery.
const MAX_BATCH_COUNT: usize = 8;
/// The largest UDP payload, which also bounds a GSO packet.
const MAX_PACKET_BYTES: usize = 1 << 16;
/// Memory for the packets in flight through one thread.
const MAX_IN_FLIGHT_BYTES: usize = 256 << 20;
/// A link with a bandwidth limit drops a datagram that would wait longer for transmission.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

pub(super) fn bind_sockets(addresses: AddressPlan) -> Result<Arc<[UdpSocket]>> {
    let bind_socket = |address| {
        let socket = UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::RcvBuf, &SOCKET_BUFFER_BYTES)?;
        setsockopt(&socket, sockopt::SndBuf, &SOCKET_BUFFER_BYTES)?;
        setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        setsockopt(&socket, sockopt::RxqOvfl, &1)?;
        Ok(socket)
    };
    addresses
        .iter_nodes()
        .map(|node| bind_port("UDP", addresses.get_peer_address(node), bind_socket))
        .collect()
}

/// One datagram, or a GSO sequence of datagrams of `segment_size` bytes (the last may be shorter).
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    source: u16,
    destination: u16,
    segment_size: Option<u16>,
    payload: Box<[u8]>,
}

impl Packet {
    fn get_regions(&self, topology: &Topology) -> (usize, usize) {
        (
            topology.get_node_region(self.source),
            topology.get_node_region(self.destination),
        )
    }

    fn count_datagrams(&self) -> u64 {
        self.segment_size
            .map_or(1, |size| self.payload.len().div_ceil(size.into()) as u64)
    }

    fn get_memory_bytes(&self) -> usize {
        size_of::<ScheduledPacket>() + self.payload.len()
    }
}

/// Ordered by due time, then by arrival.
type ScheduledPacket = Reverse<(Instant, u64, Packet)>;

/// The packets in flight through one thread.
struct DelayQueue {
    packets: BinaryHeap<ScheduledPacket>,
    memory_bytes: usize,
    arrival_count: u64,
    /// By source and destination region: when the link has transmitted everything that it accepted.
    link_idle_times: HashMap<(usize, usize), Instant>,
}

impl DelayQueue {
    /// Applies the impairments of `link` to `packet`, and schedules what remains.
    fn push_packet(
        &mut self,
        packet: Packet,
        arrival_time: Instant,
        regions: (usize, usize),
        link: &Link,
        totals: &mut ProxyCounters,
    ) {
        if link.is_cut {
            totals.unreachable_drop_count += packet.count_datagrams();
            return;
        }
        if let Some(segment_size) = packet.segment_size
            && (link.loss_probability > 0.0 || link.bytes_per_second.is_some())
        {
            for segment in packet.payload.chunks(segment_size.into()) {
                let datagram = Packet {
                    segment_size: None,
                    payload: segment.into(),
                    ..packet
                };
                self.push_packet(datagram, arrival_time, regions, link, totals);
            }
            return;
        }
        if link.loss_probability > 0.0 && rand::random_bool(link.loss_probability) {
            totals.loss_drop_count += 1;
            return;
        }
        if self.memory_bytes + packet.get_memory_bytes() > MAX_IN_FLIGHT_BYTES {
            totals.overload_drop_count += packet.count_datagrams();
            return;
        }
        let mut departure_time = arrival_time;
        if let Some(bytes_per_second) = link.bytes_per_second {
            let idle_time = self.link_idle_times.entry(regions).or_insert(arrival_time);
            if *idle_time > arrival_time + MAX_QUEUE_DELAY {
                totals.bandwidth_drop_count += 1;
                return;
            }
            let transmission_time =
                Duration::from_secs_f64(packet.payload.len() as f64 / bytes_per_second);
            departure_time = arrival_time.max(*idle_time) + transmission_time;
            *idle_time = departure_time;
        }
        self.memory_bytes += packet.get_memory_bytes();
        self.arrival_count += 1;
        self.packets.push(Reverse((
            departure_time + link.get_delay(),
            self.arrival_count,
            packet,
        )));
    }

    fn pop_due_packet(&mut self, now: Instant) -> Option<(Instant, Packet)> {
        let head = self.packets.peek_mut().filter(|head| head.0.0 <= now)?;
        let Reverse((due_time, _, packet)) = PeekMut::pop(head);
        self.memory_bytes -= packet.get_memory_bytes();
        Some((due_time, packet))
    }
}

#[derive(Clone)]
struct ReceiveState {
    /// The kernel's cumulative count of packets dropped at the socket's full buffer.
    overflow_count: u32,
    /// Arrival times never decrease, so that clock conversion cannot reorder packets.
    last_arrival_time: Instant,
}

pub(super) struct UdpShard {
    network: Arc<Network>,
    sockets: Arc<[UdpSocket]>,
    receive_states: Vec<ReceiveState>,
    buffer: Vec<u8>,
    queue: DelayQueue,
}

impl UdpShard {
    pub fn new(
        network: Arc<Network>,
        regions: impl Iterator<Item = usize>,
        sockets: Arc<[UdpSocket]>,
        poller: &Poller,
    ) -> Result<Self> {
        for node in regions.flat_map(|region| network.iter_region_nodes(region)) {
            poller
                .register(
                    &sockets[usize::from(node)],
                    EpollFlags::EPOLLIN,
                    node.into(),
                )
                .with_operation(|| "register a UDP socket with epoll")?;
        }
        let now = Instant::now();
        Ok(Self {
            receive_states: vec![
                ReceiveState {
                    overflow_count: 0,
                    last_arrival_time: now
                };
                sockets.len()
            ],
            buffer: vec![0; RECEIVE_BATCH_SIZE * MAX_PACKET_BYTES],
            queue: DelayQueue {
                packets: BinaryHeap::new(),
                memory_bytes: 0,
                arrival_count: 0,
                link_idle_times: HashMap::new(),
            },
            network,
            sockets,
        })
    }

    /// Schedules one batch of packets addressed to `destination`, and returns its size.
    fn receive_batch(
        &mut self,
        destination: u16,
        links: &LinkTable,
        totals: &mut ProxyCounters,
    ) -> usize {
        // The kernel shortens the control length of each header, so headers are not reusable.
        let mut headers = MultiHeaders::<SockaddrIn>::preallocate(
            RECEIVE_BATCH_SIZE,
            Some(nix::cmsg_space!(TimeSpec, i32, u32)),
        );
        let mut slices: Vec<_> = self
            .buffer
            .chunks_mut(MAX_PACKET_BYTES)
            .map(|chunk| [IoSliceMut::new(chunk)])
            .collect();
        let descriptor = self.sockets[usize::from(destination)].as_raw_fd();
        let Ok(messages) = recvmmsg(
            descriptor,
            &mut headers,
            &mut slices,
            MsgFlags::empty(),
            None,
        ) else {
            return 0;
        };
        let (wall_time, now) = (SystemTime::now(), Instant::now());
        let state = &mut self.receive_states[usize::from(destination)];
        let mut packet_count = 0;
        for message in messages {
            packet_count += 1;
            let mut segment_size = None;
            let mut buffered_time = Duration::ZERO;
            for control in message.cmsgs().into_iter().flatten() {
                match control {
                    ControlMessageOwned::UdpGroSegments(size) => {
                        segment_size = u16::try_from(size).ok().filter(|size| *size > 0)
                    }
                    // Time in the socket buffer is part of the link's delay, not an addition to it.
                    ControlMessageOwned::ScmTimestampns(timestamp) => {
                        let kernel_time = SystemTime::UNIX_EPOCH + Duration::from(timestamp);
                        buffered_time = wall_time.duration_since(kernel_time).unwrap_or_default();
                    }
                    ControlMessageOwned::RxqOvfl(count) => {
                        totals.overload_drop_count +=
                            u64::from(count.wrapping_sub(state.overflow_count));
                        state.overflow_count = count;
                    }
                    _ => {}
                }
            }
            let source_address = message.address.map(SocketAddr::from);
            let Some(source) =
                source_address.and_then(|address| self.network.addresses.find_node(address))
            else {
                continue;
            };
            let arrival_time = now
                .checked_sub(buffered_time)
                .unwrap_or(now)
                .max(state.last_arrival_time);
            state.last_arrival_time = arrival_time;
            let payload = message.iovs().next().unwrap_or_default().into();
            let packet = Packet {
                source,
                destination,
                segment_size,
                payload,
            };
            let regions = packet.get_regions(&self.network.topology);
            let link = links.get_link(regions.0, regions.1);
            self.queue
                .push_packet(packet, arrival_time, regions, link, totals);
        }
        packet_count
    }

    fn deliver_due_packets(&mut self, links: &LinkTable, counters: &mut ShardCounters) {
        let now = Instant::now();
        while let Some((due_time, packet)) = self.queue.pop_due_packet(now) {
            let (from, to) = packet.get_regions(&self.network.topology);
            if links.is_cut(from, to) || !self.network.is_confirmed(packet.destination) {
                counters.totals.unreachable_drop_count += packet.count_datagrams();
                continue;
            }
            counters.record_lateness(due_time.elapsed());
            if self.send_packet(&packet).is_err() {
                counters.totals.overload_drop_count += packet.count_datagrams();
                continue;
            }
            counters.totals.forwarded_datagram_count += packet.count_datagrams();
            if from != to {
                counters.totals.wide_area_bytes += packet.payload.len() as u64;
            }
        }
    }

    fn send_packet(&self, packet: &Packet) -> nix::Result<usize> {
        let address =
            SockaddrStorage::from(self.network.addresses.get_node_address(packet.destination));
        let control = packet
            .segment_size
            .as_ref()
            .map(ControlMessage::UdpGsoSegments);
        sendmsg(
            self.sockets[usize::from(packet.source)].as_raw_fd(),
            &[IoSlice::new(&packet.payload)],
            control.as_slice(),
            MsgFlags::empty(),
            Some(&address),
        )
    }
}

impl Shard for UdpShard {
    fn run_iteration(
        &mut self,
        events: &[EpollEvent],
        links: &Arc<LinkTable>,
        counters: &mut ShardCounters,
    ) -> Option<Instant> {
        for event in events {
            for _ in 0..MAX_BATCH_COUNT {
                self.deliver_due_packets(links, counters);
                if self.receive_batch(event.data() as u16, links, &mut counters.totals)
                    < RECEIVE_BATCH_SIZE
                {
                    break;
                }
            }
        }
        self.deliver_due_packets(links, counters);
        self.queue
            .packets
            .peek()
            .map(|Reverse((due_time, ..))| *due_time)
    }
}
