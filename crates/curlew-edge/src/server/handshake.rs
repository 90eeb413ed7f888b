//! TLS handshakes, scheduled so that a reconnect storm converges and delays no writer.
//!
//! A follower marks its `ClientHello` as low priority, and its handshake waits for its turn on the
//! reader threads. All other handshakes run on the handshake thread, at normal priority.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use curlew_client::tls::LOW_PRIORITY_PROTOCOL;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::server::TlsStream;
use tokio_rustls::{Accept, LazyConfigAcceptor, StartHandshake};
use tokio_util::task::AbortOnDropHandle;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A low-priority handshake that has not started after this long is closed. A client waits 2 s, so a
/// longer queue would spend every key exchange on a client that has left.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
/// Most key exchanges per pass over the reader threads' run queue, so that subscribers and
/// handshakes in progress go ahead of new connections.
const MAX_KEY_EXCHANGE_COUNT: usize = 8;
/// Most input that is read and discarded after a failed handshake.
const MAX_DISCARDED_BYTES: u64 = 64 << 10;

pub(super) struct Handshaker {
    config: Arc<rustls::ServerConfig>,
    reader_runtime: Handle,
    key_exchanges: Semaphore,
}

impl Handshaker {
    pub fn new(config: rustls::ServerConfig, reader_runtime: Handle) -> Arc<Self> {
        Arc::new(Self {
            config: Arc::new(config),
            reader_runtime,
            key_exchanges: Semaphore::new(MAX_KEY_EXCHANGE_COUNT),
        })
    }

    /// A low-priority handshake releases `permit` before it waits, so the listen backlog keeps draining.
    pub async fn run_handshake(
        self: Arc<Self>,
        stream: TcpStream,
        permit: OwnedSemaphorePermit,
    ) -> io::Result<TlsStream<TcpStream>> {
        let queue_deadline = Instant::now() + QUEUE_TIMEOUT;
        let handshake = async {
            let start = LazyConfigAcceptor::new(Default::default(), stream).await?;
            let is_low_priority = start.client_hello().alpn().is_some_and(|mut protocols| {
                protocols.any(|protocol| protocol == LOW_PRIORITY_PROTOCOL)
            });
            if !is_low_priority {
                return finish_handshake(start.into_stream(Arc::clone(&self.config))).await;
            }
            drop(permit);
            let handshake = Arc::clone(&self).run_queued_handshake(start, queue_deadline);
            AbortOnDropHandle::new(self.reader_runtime.spawn(handshake)).await?
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    async fn run_queued_handshake(
        self: Arc<Self>,
        start: StartHandshake<TcpStream>,
        deadline: Instant,
    ) -> io::Result<TlsStream<TcpStream>> {
        let permit = timeout_at(deadline, self.key_exchanges.acquire()).await?;
        if Instant::now() >= deadline {
            return Err(io::ErrorKind::TimedOut.into());
        }
        // This call computes the key exchange and the signature.
        let handshake = start.into_stream(Arc::clone(&self.config));
        tokio::task::yield_now().await;
        drop(permit);
        finish_handshake(handshake).await
    }
}

async fn finish_handshake(handshake: Accept<TcpStream>) -> io::Result<TlsStream<TcpStream>> {
    let (error, mut stream) = match handshake.into_fallible().await {
        Ok(stream) => return Ok(stream),
        Err(failure) => failure,
    };
    // Closing with unread input sends a reset, which can discard the alert that tells a client why
    // its credential is rejected.
    stream.shutdown().await.ok();
    let mut input = stream.take(MAX_DISCARDED_BYTES);
    tokio::io::copy(&mut input, &mut tokio::io::sink())
        .await
        .ok();
    Err(error)
}
