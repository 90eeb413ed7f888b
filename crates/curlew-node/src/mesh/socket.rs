//! The mesh's non-blocking UDP socket, with segmentation and receive offload.

use std::cell::Cell;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_scheduling::TokenBucket;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use nix::errno::Errno;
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

/// An adapter without segmentation offload fails such a send, but so does a blackhole route to one
/// peer. `quinn-udp` would then never use the offload again.
const SEGMENTATION_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Wake-ups for received datagrams. Above this rate, datagrams wait for up to 1 ms and share one.
const MAX_WAKE_UPS_PER_SECOND: usize = 1000;
const MAX_WAKE_UP_BURST_COUNT: usize = 64;

const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Socket {
    socket: UdpSocket,
    is_ipv6: bool,
    state: UdpSocketState,
    max_segment_count: usize,
    segmentation_failed_at: Cell<Option<Instant>>,
    error_logged_at: Cell<Option<Instant>>,
    poll: Poll,
    events: Events,
    wake_ups: TokenBucket,
    opened_at: Instant,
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
    /// Returns the socket and a waker. With `Thread::unpark`, that interrupts [`Self::wait_until`].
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
                max_segment_count: state.max_gso_segments().min(MAX_SEGMENT_COUNT),
                segmentation_failed_at: Cell::new(None),
                error_logged_at: Cell::new(None),
                state,
                poll,
                events,
                wake_ups: TokenBucket::new(MAX_WAKE_UPS_PER_SECOND, MAX_WAKE_UP_BURST_COUNT),
                opened_at: Instant::now(),
                metrics,
            },
            waker,
        ))
    }

    /// Blocks until `deadline`, a wake-up or a new datagram. Returns whether a datagram arrived.
    pub fn wait_until(&mut self, deadline: Instant) -> io::Result<bool> {
        let now = Instant::now();
        let mut timeout = deadline.saturating_duration_since(now);
        if curlew_protocol::tuning::get_xp(5, 0) == 0 && self.wake_ups.get_balance(now - self.opened_at) < 0.0 {
            let interval = self.wake_ups.get_refill_duration(1);
            std::thread::park_timeout(timeout.min(interval));
            timeout = Duration::ZERO;
        }
        let is_readable = match self.poll.poll(&mut self.events, Some(timeout)) {
            Ok(()) => self.events.iter().any(|event| event.token() == Token(0)),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => true,
            Err(error) => return Err(error),
        };
        (self.wake_ups).try_take(is_readable.into(), self.opened_at.elapsed());
        Ok(is_readable)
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

    pub fn get_max_segment_count(&self, now: Instant) -> usize {
        match self.segmentation_failed_at.get() {
            Some(time) if now < time + SEGMENTATION_RETRY_INTERVAL => 1,
            _ => self.max_segment_count,
        }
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
        let byte_count = transmit.contents.len();
        let datagram_count = (transmit.segment_size).map_or(1, |size| byte_count.div_ceil(size));
        match self.state.try_send((&self.socket).into(), &transmit) {
            Ok(()) => {
                self.metrics.sent.datagrams.inc_by(datagram_count as u64);
                self.metrics.sent.bytes.inc_by(byte_count as u64);
            }
            Err(error) => {
                let errno = error.raw_os_error().map(Errno::from_raw);
                if datagram_count > 1 && matches!(errno, Some(Errno::EIO | Errno::EINVAL)) {
                    self.segmentation_failed_at.set(Some(Instant::now()));
                }
                self.metrics.unsent_datagrams.inc_by(datagram_count as u64);
                self.log_send_error(transmit.destination, &error);
            }
        }
    }

    fn log_send_error(&self, destination: SocketAddr, error: &io::Error) {
        if (self.error_logged_at.get()).is_none_or(|time| time.elapsed() >= ERROR_LOG_INTERVAL) {
            self.error_logged_at.set(Some(Instant::now()));
            tracing::warn!(%destination, %error, "cannot send a datagram to a peer");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_failed_sends_and_retry_segmentation() {
        let (socket, metrics) = (
            UdpSocket::bind("127.0.0.1:0").unwrap(),
            Arc::new(Metrics::new()),
        );
        let mut destination = socket.local_addr().unwrap();
        let (socket, _waker) = Socket::new(socket, metrics.clone()).unwrap();
        let max_segment_count = socket.get_max_segment_count(Instant::now());
        // The kernel refuses port 0 with `EINVAL`, like a blackhole route.
        destination.set_port(0);
        socket.send_datagram(destination, b"probe");
        assert_eq!(
            socket.get_max_segment_count(Instant::now()),
            max_segment_count
        );
        socket.send_transmit(Transmit {
            destination,
            ecn: None,
            contents: &[0; 300],
            segment_size: Some(100),
            src_ip: None,
        });
        assert_eq!(metrics.unsent_datagrams.get(), 4);
        assert_eq!(metrics.sent.datagrams.get(), 0);
        let failed_at = socket.segmentation_failed_at.get().unwrap();
        assert_eq!(socket.get_max_segment_count(failed_at), 1);
        let retry_at = failed_at + SEGMENTATION_RETRY_INTERVAL;
        assert_eq!(socket.get_max_segment_count(retry_at), max_segment_count);
    }
}
