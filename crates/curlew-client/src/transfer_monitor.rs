//! Detects that a large message is moving over a slow link, so that no timeout ends its transfer.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;

/// The kernel holds at most about this much unsent data, so that blocked writes show the link's
/// rate, and a keepalive ping does not wait behind megabytes.
const MAX_UNSENT_BYTES: u32 = 16 << 10;
/// So many received bytes without the end of a message are progress.
const PROGRESS_BYTES: usize = 8 << 10;
/// A transfer counts as running for this long after its last progress.
pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);
/// A faulty node can imitate a slow link. So only messages with this many updates or prefixes
/// extend timeouts, and by at most `MAX_DELAY_PER_ITEM` for each.
const MIN_ITEM_COUNT: usize = 100;
const MAX_DELAY_PER_ITEM: Duration = Duration::from_millis(10);

/// Returns how long the transfer of `item_count` updates or prefixes may extend a timeout.
pub fn compute_max_transfer_delay(item_count: usize) -> Duration {
    MAX_DELAY_PER_ITEM * u32::from(item_count >= MIN_ITEM_COUNT) * item_count as u32
}

#[derive(Debug, Default)]
struct Progress {
    progress_at: Option<Instant>,
    received_byte_count: usize,
}

/// Shared by the connections of one user, since they share its link.
#[derive(Clone, Debug, Default)]
pub struct TransferMonitor(Arc<Mutex<Progress>>);

impl TransferMonitor {
    pub fn get_progress_time(&self) -> Option<Instant> {
        self.0.lock().progress_at
    }

    /// The bytes that were received so far have completed a message.
    pub fn record_message(&self) {
        self.0.lock().received_byte_count = 0;
    }

    pub fn watch_stream(&self, stream: TcpStream) -> io::Result<MonitoredStream> {
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        Ok(MonitoredStream {
            stream,
            monitor: self.clone(),
            is_blocked: false,
        })
    }
}

pub struct MonitoredStream {
    stream: TcpStream,
    monitor: TransferMonitor,
    /// The last write found no room.
    is_blocked: bool,
}

impl MonitoredStream {
    fn record_write(&mut self, result: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if std::mem::replace(&mut self.is_blocked, result.is_pending())
            && matches!(result, Poll::Ready(Ok(_)))
        {
            self.monitor.0.lock().progress_at = Some(Instant::now());
        }
        result
    }
}

impl AsyncRead for MonitoredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let mut progress = self.monitor.0.lock();
        progress.received_byte_count += buffer.filled().len() - previous_length;
        if progress.received_byte_count >= PROGRESS_BYTES {
            (progress.progress_at, progress.received_byte_count) = (Some(Instant::now()), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MonitoredStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.record_write(result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.record_write(result)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
