//! Accepts TCP connections within a bound on their file descriptors.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Most connections that wait in the kernel to be accepted.
const LISTEN_BACKLOG: i32 = 4096;
/// Descriptors for connections that have been evicted and whose tasks have not closed them yet.
const CLOSING_DESCRIPTOR_COUNT: usize = 8;
/// Pause after a failed `accept`, which would otherwise fail again at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct Listener {
    listener: TcpListener,
    descriptors: Arc<Semaphore>,
    /// Tasks run after this many connections, before later ones can evict them unread.
    batch_size: usize,
    accepted_count: usize,
}

impl Listener {
    /// The caller's budgets must evict all connections above `max_connection_count`.
    pub fn new(listener: TcpListener, max_connection_count: usize) -> io::Result<Self> {
        socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        let descriptor_count = max_connection_count + CLOSING_DESCRIPTOR_COUNT;
        Ok(Self {
            listener,
            descriptors: Arc::new(Semaphore::new(descriptor_count)),
            batch_size: descriptor_count.div_ceil(128),
            accepted_count: 0,
        })
    }

    /// The permit must be held for as long as the stream is open.
    pub async fn accept_connection(&mut self) -> (TcpStream, IpAddr, OwnedSemaphorePermit) {
        self.accepted_count = (self.accepted_count + 1) % self.batch_size;
        if self.accepted_count == 0 {
            tokio::task::yield_now().await;
        }
        let permit = Arc::clone(&self.descriptors).acquire_owned().await;
        let permit = permit.expect("the semaphore is never closed");
        loop {
            match self.listener.accept().await {
                Ok((stream, address)) => {
                    // This fails only for a connection that the next read finds closed.
                    stream.set_nodelay(true).ok();
                    return (stream, address.ip().to_canonical(), permit);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }
}
