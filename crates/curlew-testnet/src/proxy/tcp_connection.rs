//! One proxied TCP connection: a handshake of one round trip, then a delay line per direction.
//!
//! A client cannot half-close it: the end of its stream releases its descriptor at once, and that of
//! the node on delivery. Otherwise cuts and paused nodes would accumulate descriptors.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Instant;

use nix::errno::Errno;
use nix::sys::epoll::EpollFlags;
use socket2::{Domain, Socket, Type};

use super::{Network, Poller, ShardCounters};
use crate::LinkTable;
use crate::links::Link;

/// Bytes in flight per direction. Like a TCP window, it limits throughput to this much per delay.
const WINDOW_BYTES: usize = 4 << 20;
/// Bytes per direction that one iteration reads, so that a bulk transfer cannot delay others.
pub(super) const MAX_SEGMENT_BYTES: usize = 256 << 10;
/// Added to a connection's token for its socket to the node.
pub(super) const SERVER_TOKEN_FLAG: u64 = 1 << 62;

pub(super) struct Environment<'a> {
    pub network: &'a Network,
    pub links: &'a LinkTable,
    pub poller: &'a Poller,
    pub read_buffer: &'a mut [u8],
}

struct Segment {
    due_time: Instant,
    /// Empty at the end of the stream.
    bytes: Vec<u8>,
    written_length: usize,
}

/// One direction of a connection.
#[derive(Default)]
struct DelayLine {
    segments: VecDeque<Segment>,
    buffered_bytes: usize,
    /// Whether the source may have unread data. Sockets are edge-triggered.
    is_readable: bool,
    /// Whether the end of the stream follows the unread data. No later event reports it.
    is_source_closing: bool,
    is_source_closed: bool,
    is_destination_full: bool,
    was_cut: bool,
    is_finished: bool,
}

impl DelayLine {
    /// Moves data from `source` to `destination`, and returns the number of bytes delivered.
    fn forward_data(
        &mut self,
        source: Option<&TcpStream>,
        destination: &TcpStream,
        link: &Link,
        read_buffer: &mut [u8],
        counters: &mut ShardCounters,
    ) -> usize {
        let was_cut = std::mem::replace(&mut self.was_cut, link.is_cut);
        let now = Instant::now();
        let due_time = now + link.get_delay();
        if link.is_cut {
            while let Some(source) = source.filter(|_| self.is_source_closing && self.can_read()) {
                self.read_segment(source, read_buffer, due_time);
            }
            return 0;
        }
        if was_cut {
            // What was in flight has been lost, and is retransmitted now.
            self.segments
                .iter_mut()
                .for_each(|segment| segment.due_time = due_time);
        }
        let delivered_bytes = self.write_due_segments(destination, now, counters);
        if let Some(source) = source.filter(|_| self.can_read()) {
            self.read_segment(source, read_buffer, due_time);
        }
        delivered_bytes
    }

    fn can_read(&self) -> bool {
        self.is_readable
            && !self.is_source_closed
            && !self.is_destination_full
            && !self.is_finished
            && self.buffered_bytes < WINDOW_BYTES
    }

    fn get_deadline(&self) -> Option<Instant> {
        if self.was_cut || self.is_destination_full || self.is_finished {
            None
        } else if self.can_read() {
            Some(Instant::now())
        } else {
            self.segments.front().map(|segment| segment.due_time)
        }
    }

    fn read_segment(&mut self, mut source: &TcpStream, buffer: &mut [u8], due_time: Instant) {
        let length = match source.read(buffer) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => None,
            // A reset is forwarded as the end of the stream.
            result => Some(result.unwrap_or(0)),
        };
        // A short read has emptied the socket, so new data raises another event.
        self.is_readable =
            length.is_some_and(|length| length == buffer.len() || self.is_source_closing);
        if let Some(length) = length {
            self.is_source_closed = length == 0;
            self.buffered_bytes += length;
            self.segments.push_back(Segment {
                due_time,
                bytes: buffer[..length].to_vec(),
                written_length: 0,
            });
        }
    }

    fn write_due_segments(
        &mut self,
        mut destination: &TcpStream,
        now: Instant,
        counters: &mut ShardCounters,
    ) -> usize {
        // A wait for a slow reader is not the proxy's lateness.
        let was_destination_full = std::mem::take(&mut self.is_destination_full);
        let mut delivered_bytes = 0;
        while !self.is_finished
            && !self.is_destination_full
            && let Some(segment) = self
                .segments
                .front_mut()
                .filter(|segment| segment.due_time <= now)
        {
            if segment.bytes.is_empty() {
                // Fails only if the destination has closed the connection already.
                let _ = destination.shutdown(Shutdown::Write);
                self.is_finished = true;
                break;
            }
            if !was_destination_full {
                counters.record_lateness(now - segment.due_time);
            }
            match destination.write(&segment.bytes[segment.written_length..]) {
                Ok(length) => {
                    delivered_bytes += length;
                    segment.written_length += length;
                    if segment.written_length == segment.bytes.len() {
                        self.segments.pop_front();
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.is_destination_full = true
                }
                Err(_) => self.is_finished = true,
            }
        }
        self.buffered_bytes -= delivered_bytes;
        delivered_bytes
    }
}

enum State {
    /// The handshake ends at `end_time`, which is `None` while either direction is cut.
    Handshake {
        end_time: Option<Instant>,
    },
    Established {
        server: TcpStream,
    },
    Refused,
}

pub(super) struct Connection {
    /// `None` once the client has closed it.
    client: Option<TcpStream>,
    client_region: usize,
    node: u16,
    token: u64,
    state: State,
    to_server: DelayLine,
    to_client: DelayLine,
}

fn register_stream(stream: &TcpStream, token: u64, poller: &Poller) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let flags =
        EpollFlags::EPOLLIN | EpollFlags::EPOLLOUT | EpollFlags::EPOLLRDHUP | EpollFlags::EPOLLET;
    Ok(poller.register(stream, flags, token)?)
}

impl Connection {
    pub fn new(
        client: TcpStream,
        client_region: usize,
        node: u16,
        token: u64,
        poller: &Poller,
    ) -> io::Result<Self> {
        client.set_nonblocking(true)?;
        register_stream(&client, token, poller)?;
        Ok(Self {
            client: Some(client),
            client_region,
            node,
            token,
            state: State::Handshake { end_time: None },
            to_server: DelayLine::default(),
            to_client: DelayLine::default(),
        })
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.state, State::Refused)
            || (self.to_server.is_finished && self.to_client.is_finished)
    }

    pub fn record_readiness(&mut self, flags: EpollFlags, is_server_event: bool) {
        let line = if is_server_event {
            &mut self.to_client
        } else {
            &mut self.to_server
        };
        line.is_readable |= !(flags - EpollFlags::EPOLLOUT).is_empty();
        line.is_source_closing |= !(flags - EpollFlags::EPOLLOUT - EpollFlags::EPOLLIN).is_empty();
    }

    /// Returns when the next call is due in the absence of socket events and link changes.
    pub fn forward_data(
        &mut self,
        environment: &mut Environment,
        counters: &mut ShardCounters,
    ) -> Option<Instant> {
        let node_region = environment.network.topology.get_node_region(self.node);
        let uplink = environment.links.get_link(self.client_region, node_region);
        let downlink = environment.links.get_link(node_region, self.client_region);
        if let State::Handshake { end_time } = &mut self.state {
            if uplink.is_cut || downlink.is_cut {
                *end_time = None;
                // Attempts that time out during a long cut must not accumulate descriptors.
                if self.to_server.is_source_closing {
                    self.state = State::Refused;
                }
                return None;
            }
            let now = Instant::now();
            let end_time = *end_time.get_or_insert(now + uplink.get_delay() + downlink.get_delay());
            if now < end_time {
                return Some(end_time);
            }
            self.state = self.connect_server(environment).unwrap_or_else(|_| {
                counters.totals.connection_error_count += 1;
                State::Refused
            });
        }
        let State::Established { server } = &self.state else {
            return None;
        };
        let (client, buffer) = (self.client.as_ref(), &mut *environment.read_buffer);
        let mut delivered_bytes =
            (self.to_server).forward_data(client, server, uplink, buffer, counters);
        if self.to_server.is_source_closed {
            (self.client, self.to_client.is_finished) = (None, true);
        }
        if let Some(client) = &self.client {
            delivered_bytes +=
                (self.to_client).forward_data(Some(server), client, downlink, buffer, counters);
        }
        if node_region != self.client_region {
            counters.totals.client_wide_area_bytes += delivered_bytes as u64;
        }
        [&self.to_server, &self.to_client]
            .into_iter()
            .filter_map(DelayLine::get_deadline)
            .min()
    }

    fn connect_server(&self, environment: &Environment) -> io::Result<State> {
        if !environment.network.is_confirmed(self.node) {
            return Ok(State::Refused);
        }
        let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
        match socket.connect(
            &environment
                .network
                .addresses
                .get_node_address(self.node)
                .into(),
        ) {
            // Reads and writes return `WouldBlock` until the connection is established.
            Err(error) if error.raw_os_error() == Some(Errno::EINPROGRESS as i32) => {}
            result => result?,
        }
        let server = socket.into();
        register_stream(&server, self.token | SERVER_TOKEN_FLAG, environment.poller)?;
        Ok(State::Established { server })
    }
}
