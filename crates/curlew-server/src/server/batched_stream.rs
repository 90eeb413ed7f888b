//! Sends all that HTTP/2 writes in one poll with one system call, and bounds what it reads in one.
//!
//! The `h2` crate flushes after every data frame above 256 bytes, and so after every proof
//! (journal/143-read-path.md).

use std::io::{self, IoSlice, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio_rustls::server::TlsStream;

/// The most plaintext in one TLS record.
const RECORD_BYTES: usize = 16 << 10;

/// A connection yields to its calls after reading this much. `h2` would otherwise read the whole
/// backlog of a stall, and close the connection for holding too many small frames.
const MAX_READ_BYTES_PER_POLL: usize = 64 << 10;

/// Writes are joined into full TLS records. Those stay in the TLS session's buffer of 64 KiB until it
/// is full or [`Self::drive_connection`] flushes it. All clones belong to one task.
#[derive(Clone)]
pub(super) struct BatchedStream(Arc<Mutex<BufferedSession>>);

struct BufferedSession {
    stream: TlsStream<TcpStream>,
    /// At most [`RECORD_BYTES`] of plaintext. An idle connection has no allocation.
    record: Vec<u8>,
    /// Plaintext read in the current poll of the connection.
    read_bytes: usize,
}

impl BufferedSession {
    /// Moves `record` to the TLS session. Writes to the socket only if the session's buffer is full.
    fn poll_encrypt(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.record.is_empty() {
            let byte_count = match self.stream.get_mut().1.writer().write(&self.record)? {
                0 => ready!(Pin::new(&mut self.stream).poll_write(context, &self.record))?,
                byte_count => byte_count,
            };
            if byte_count == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.record.drain(..byte_count);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_encrypt(context))?;
        self.record = Vec::new();
        Pin::new(&mut self.stream).poll_flush(context)
    }
}

impl BatchedStream {
    pub fn new(stream: TlsStream<TcpStream>) -> Self {
        Self(Arc::new(Mutex::new(BufferedSession {
            stream,
            record: Vec::new(),
            read_bytes: 0,
        })))
    }

    /// Makes the threads of `runtime` wait for the socket's events, so that no other thread has to wake
    /// them. The stream must be polled afterward. Without a spare descriptor it keeps its runtime.
    pub fn register_socket(&self, runtime: &Handle) {
        let (_context, mut session) = (runtime.enter(), self.0.lock());
        let socket = session.stream.get_mut().0;
        let duplicate = socket2::SockRef::from(&*socket).try_clone();
        match duplicate.and_then(|duplicate| TcpStream::from_std(duplicate.into())) {
            Ok(duplicate) => *socket = duplicate,
            Err(error) => tracing::debug!(%error, "cannot move a socket to another runtime"),
        }
    }

    /// Runs `connection`, which writes to a clone of this stream, until it ends or a flush fails.
    pub async fn drive_connection(self, mut connection: impl Future + Unpin) {
        std::future::poll_fn(|context| {
            let state = Pin::new(&mut connection).poll(context);
            let mut session = self.0.lock();
            session.read_bytes = 0;
            match session.poll_flush(context) {
                Poll::Ready(Err(_)) => Poll::Ready(()),
                _ => state.map(drop),
            }
        })
        .await
    }
}

impl AsyncRead for BatchedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (mut session, initial_length) = (self.0.lock(), buffer.filled().len());
        if session.read_bytes >= MAX_READ_BYTES_PER_POLL {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let result = Pin::new(&mut session.stream).poll_read(context, buffer);
        session.read_bytes += buffer.filled().len() - initial_length;
        result
    }
}

impl AsyncWrite for BatchedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut session = self.0.lock();
        if session.record.len() == RECORD_BYTES {
            ready!(session.poll_encrypt(context))?;
        }
        let record = &mut session.record;
        let initial_length = record.len();
        let byte_count: usize = slices.iter().map(|slice| slice.len()).sum();
        // A lone response gets a small allocation, which costs much less.
        record.reserve_exact(match initial_length {
            0 => byte_count.min(RECORD_BYTES),
            _ => RECORD_BYTES - initial_length,
        });
        for slice in slices {
            record.extend_from_slice(&slice[..slice.len().min(RECORD_BYTES - record.len())]);
        }
        Poll::Ready(Ok(record.len() - initial_length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut session = self.0.lock();
        ready!(session.poll_encrypt(context))?;
        Pin::new(&mut session.stream).poll_shutdown(context)
    }
}
