//! At most one connection per node, opened at its first use.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use curlew_types::NodeIndex;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tonic::transport::Channel;
use tonic::{Response, Status};

use super::failure::{FailureKind, NodeFailure};
use crate::Connector;

struct Connection {
    /// All callers share one handshake. tonic's lazy channel would instead give each queued call
    /// its own connect timeout, one after the other.
    channel: Shared<BoxFuture<'static, Result<Channel, NodeFailure>>>,
    is_broken: AtomicBool,
    has_answered: AtomicBool,
    credential_rejection: OnceCell<Option<String>>,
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
        let connection = self.get_connection(node);
        let channel = connection.channel.clone().await?;
        match call(channel).await.map_err(NodeFailure::from) {
            Err(failure) if failure.kind == FailureKind::Unreachable => {
                connection.is_broken.store(true, Ordering::Relaxed);
                if connection.has_answered.load(Ordering::Relaxed) {
                    return Err(failure);
                }
                let rejection = connection
                    .credential_rejection
                    .get_or_init(|| self.connector.find_credential_rejection(node));
                Err(match Box::pin(rejection).await {
                    Some(reason) => NodeFailure::new(FailureKind::Unauthorized, reason),
                    None => failure,
                })
            }
            result => {
                connection.has_answered.store(true, Ordering::Relaxed);
                result.map(Response::into_inner)
            }
        }
    }

    /// Starts the handshake with `node` unless it is connected.
    pub fn open_connection(&self, node: NodeIndex) {
        self.get_connection(node);
    }

    fn get_connection(&self, node: NodeIndex) -> Arc<Connection> {
        let mut slot = self.connections[usize::from(node)].lock();
        slot.take_if(|connection| {
            connection.is_broken.load(Ordering::Relaxed)
                || matches!(connection.channel.peek(), Some(Err(_)))
        });
        Arc::clone(slot.get_or_insert_with(|| {
            let connector = self.connector.clone();
            let channel = async move { Ok(connector.dial_node(node).await?) }
                .boxed()
                .shared();
            // The handshake completes even if every caller is cancelled.
            tokio::spawn(channel.clone());
            Arc::new(Connection {
                channel,
                is_broken: false.into(),
                has_answered: false.into(),
                credential_rejection: OnceCell::new(),
            })
        }))
    }
}
