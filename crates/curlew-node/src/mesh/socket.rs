//! The mesh's non-blocking UDP socket, with segmentation and receive offload.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Instant;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use super::address::to_canonical;
use crate::metrics::Metrics;

/// Requested kernel buffer in each direction. Linux caps it at `net.core.{r,w}mem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// Buffers filled by one `recvmmsg` call.
const RECEIVE_BATCH_SIZE: usize = 16;

/// Size of one receive buffer: the most that the kernel coalesces.
const RECEIVE_BUFFER_BYTES: usize = 64 << 10;

/// Datagrams per `sendmsg` call, which must total less than 64 KiB.
const MAX_SEGMENT_COUNT: usize = 40;

pub(super) struct Socket {
    socket: UdpSocket,
    is_ipv6: bool,
    state: UdpSocketState,
    poll: Poll,
    events: Events,
    metrics: Arc<Metrics>,
}

/// The datagrams of one `recvmmsg` call.
pub(super) struct ReceiveBatch {
    buffers: [Vec<u8>; RECEIVE_BATCH_SIZE],
    metadata: [RecvMeta; RECEIVE_BATCH_SIZE],
    filled_count: usize,
}

impl ReceiveBatch {
    pub fn new() -> Self {
        Self {
            buffers: std::array::from_fn(|_| vec![0; RECEIVE_BUFFER_BYTES]),
            metadata: Default::default(),
            filled_count: 0,
        }
    }

    /// Whether the socket may hold more datagrams.
    pub fn is_full(&self) -> bool {
        self.filled_count == RECEIVE_BATCH_SIZE
    }

    pub fn iter_datagrams(&self) -> impl Iterator<Item = (&RecvMeta, &[u8])> {
        let filled = self.metadata[..self.filled_count].iter().zip(&self.buffers);
        filled.flat_map(|(metadata, buffer)| {
            let datagrams = buffer[..metadata.len].chunks(metadata.stride.max(1));
            datagrams.map(move |datagram| (metadata, datagram))
        })
    }
}

impl Socket {
    /// Returns the socket and a waker that interrupts [`Self::wait_until`].
    pub fn new(socket: UdpSocket, metrics: Arc<Metrics>) -> io::Result<(Self, Waker)> {
        let state = UdpSocketState::new((&socket).into())?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        let buffer_bytes = state.recv_buffer_size((&socket).into())?;
        if buffer_bytes < SOCKET_BUFFER_BYTES {
            tracing::warn!(
                buffer_bytes,
                "UDP receive buffer is small: set net.core.rmem_max and net.core.wmem_max to {SOCKET_BUFFER_BYTES}"
            );
        }
        let poll = Poll::new()?;
        let registry = poll.registry();
        registry.register(
            &mut SourceFd(&socket.as_raw_fd()),
            Token(0),
            Interest::READABLE,
        )?;
        let waker = Waker::new(registry, Token(1))?;
        let events = Events::with_capacity(2);
        Ok((
            Self {
                is_ipv6: socket.local_addr()?.is_ipv6(),
                socket,
                state,
                poll,
                events,
                metrics,
            },
            waker,
        ))
    }

    /// Blocks until `deadline`, a wake-up or a new datagram. Returns whether a datagram arrived.
    pub fn wait_until(&mut self, deadline: Instant) -> io::Result<bool> {
        let timeout = deadline.saturating_duration_since(Instant::now());
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Ok(()) => Ok(self.events.iter().any(|event| event.token() == Token(0))),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(true),
            Err(error) => Err(error),
        }
    }

    pub fn receive_batch(&self, batch: &mut ReceiveBatch) -> io::Result<()> {
        let mut slices = batch
            .buffers
            .each_mut()
            .map(|buffer| IoSliceMut::new(buffer));
        let result = self
            .state
            .recv((&self.socket).into(), &mut slices, &mut batch.metadata);
        batch.filled_count = match result {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        for metadata in &mut batch.metadata[..batch.filled_count] {
            metadata.addr = to_canonical(metadata.addr);
        }
        for (_, datagram) in batch.iter_datagrams() {
            self.metrics.received.datagrams.inc();
            self.metrics.received.bytes.inc_by(datagram.len() as u64);
        }
        Ok(())
    }

    pub fn get_max_segment_count(&self) -> usize {
        self.state.max_gso_segments().min(MAX_SEGMENT_COUNT)
    }

    pub fn send_datagram(&self, destination: SocketAddr, contents: &[u8]) {
        self.send_transmit(Transmit {
            destination,
            ecn: None,
            contents,
            segment_size: None,
            src_ip: None,
        });
    }

    /// Sends the packets that `quinn-proto` wrote to `buffer`.
    pub fn send_packets(&self, transmit: &quinn_proto::Transmit, buffer: &[u8]) {
        self.send_transmit(Transmit {
            destination: transmit.destination,
            ecn: None,
            contents: &buffer[..transmit.size],
            segment_size: transmit.segment_size,
            src_ip: transmit.src_ip,
        });
    }

    /// A failure, such as a full buffer or a missing route, is packet loss: QUIC retransmits.
    fn send_transmit(&self, mut transmit: Transmit<'_>) {
        if self.is_ipv6
            && let IpAddr::V4(address) = transmit.destination.ip()
        {
            transmit.destination.set_ip(address.to_ipv6_mapped().into());
        }
        if self.state.send((&self.socket).into(), &transmit).is_ok() {
            let byte_count = transmit.contents.len();
            let datagram_count = transmit
                .segment_size
                .map_or(1, |size| byte_count.div_ceil(size));
            self.metrics.sent.datagrams.inc_by(datagram_count as u64);
            self.metrics.sent.bytes.inc_by(byte_count as u64);
        }
    }
}
