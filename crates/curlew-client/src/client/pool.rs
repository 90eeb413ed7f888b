//! At most one connection per node, opened at its first use.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use curlew_rpc::transport::Channel;
use curlew_types::NodeIndex;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep_until};
use tonic::{Response, Status};

use crate::Connector;
use crate::failure::{FailureKind, NodeFailure};
use crate::transfer_monitor::TransferMonitor;

/// The handshakes take two round trips, so this allows six more.
const HANDSHAKE_DURATIONS_PER_TIMEOUT: u32 = 4;

pub type SharedChannel = Shared<BoxFuture<'static, Result<Channel, NodeFailure>>>;

pub struct Connection {
    connector: Connector,
    node: NodeIndex,
    /// All callers share one handshake. tonic's lazy channel would instead give each queued call
    /// its own connect timeout, one after the other.
    channel: SharedChannel,
    handshake_duration: Arc<OnceLock<Duration>>,
    is_broken: AtomicBool,
    has_answered: AtomicBool,
    credential_rejection: OnceCell<Option<String>>,
}

impl Connection {
    pub fn open(connector: Connector, node: NodeIndex) -> Self {
        let dialer = connector.clone();
        let handshake_duration = Arc::new(OnceLock::new());
        let (duration, started_at) = (Arc::clone(&handshake_duration), Instant::now());
        let channel = async move {
            let channel = dialer.dial_node(node).await?;
            duration.get_or_init(|| started_at.elapsed());
            Ok(channel)
        }
        .boxed()
        .shared();
        // The handshake completes even if every caller is cancelled.
        tokio::spawn(channel.clone());
        Self {
            connector,
            node,
            channel,
            handshake_duration,
            is_broken: false.into(),
            has_answered: false.into(),
            credential_rejection: OnceCell::new(),
        }
    }

    pub fn wait_for_channel(&self) -> SharedChannel {
        self.channel.clone()
    }

    pub async fn run_call<T, F>(&self, call: impl FnOnce(Channel) -> F) -> Result<T, NodeFailure>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        match call(self.wait_for_channel().await?)
            .await
            .map_err(NodeFailure::from)
        {
            Err(failure) if failure.kind == FailureKind::Unreachable => {
                self.is_broken.store(true, Ordering::Relaxed);
                if self.has_answered.load(Ordering::Relaxed) {
                    return Err(failure);
                }
                let rejection = self
                    .credential_rejection
                    .get_or_init(|| self.connector.find_credential_rejection(self.node));
                Err(match Box::pin(rejection).await {
                    Some(reason) => NodeFailure::new(FailureKind::Unauthorized, reason),
                    None => failure,
                })
            }
            result => {
                self.has_answered.store(true, Ordering::Relaxed);
                result.map(Response::into_inner)
            }
        }
    }
}

pub struct ConnectionPool {
    connector: Connector,
    connections: Vec<Mutex<Option<Arc<Connection>>>>,
}

impl ConnectionPool {
    pub fn new(connector: Connector) -> Self {
        let connections = (0..connector.get_cluster().get_node_count())
            .map(|_| Mutex::default())
            .collect();
        Self {
            connector,
            connections,
        }
    }

    /// Runs `call` on the connection to `node`. After a transport error the next call reconnects.
    pub async fn call_node<T, F>(
        &self,
        node: NodeIndex,
        call: impl FnOnce(Channel) -> F,
    ) -> Result<T, NodeFailure>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let result = self.get_connection(node).run_call(call).await;
        self.get_monitor().record_message();
        result
    }

    /// Waits until an operation that needs a quorum has timed out: after `timeout`, or later if it has
    /// connected to a quorum whose round trips need that.
    pub async fn wait_for_quorum_timeout(&self, started_at: Instant, timeout: Duration) {
        sleep_until(started_at + timeout).await;
        let mut durations: Vec<_> = (self.connections.iter())
            .filter_map(|slot| slot.lock().as_ref()?.handshake_duration.get().copied())
            .collect();
        durations.sort_unstable();
        if let Some(&duration) = durations.get(self.connector.get_cluster().get_quorum() - 1) {
            sleep_until(started_at + duration * HANDSHAKE_DURATIONS_PER_TIMEOUT).await;
        }
    }

    /// Whether the connection to `node` has carried an answer, even a refusal, and has not failed since.
    pub fn has_answered(&self, node: NodeIndex) -> bool {
        (self.connections[usize::from(node)].lock().as_ref()).is_some_and(|connection| {
            connection.has_answered.load(Ordering::Relaxed)
                && !connection.is_broken.load(Ordering::Relaxed)
        })
    }

    pub fn get_monitor(&self) -> &TransferMonitor {
        &self.connector.monitor
    }

    /// The connection closes once its calls have ended.
    pub fn close_connection(&self, node: NodeIndex) {
        *self.connections[usize::from(node)].lock() = None;
    }

    pub fn get_connector(&self) -> &Connector {
        &self.connector
    }

    pub fn get_connection(&self, node: NodeIndex) -> Arc<Connection> {
        let mut slot = self.connections[usize::from(node)].lock();
        slot.take_if(|connection| {
            connection.is_broken.load(Ordering::Relaxed)
                || matches!(connection.channel.peek(), Some(Err(_)))
        });
        Arc::clone(
            slot.get_or_insert_with(|| Arc::new(Connection::open(self.connector.clone(), node))),
        )
    }
}
