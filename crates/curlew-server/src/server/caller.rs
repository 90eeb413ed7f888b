//! The server's limits, for the services that it does not implement itself.

use std::sync::Arc;

use tokio::runtime::Handle;
use tonic::Status;

use super::feed::Feed;
use crate::limits::{Account, Charge, Peer};

/// Distinguishes open connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ConnectionId {
    pub credential_id: u128,
    pub index: u64,
}

/// The connection of a call. Each request outside the `Views` service has an `Arc<dyn Caller>` extension.
pub trait Caller: Send + Sync {
    fn get_connection_id(&self) -> ConnectionId;

    /// Counts a request that waits in a queue toward the limit on incomplete requests.
    fn charge_request(&self, byte_count: usize) -> Result<Charge, Status>;

    /// Counts a response that waits in a queue toward the limit on unsent responses.
    fn charge_response(&self, byte_count: usize) -> Result<Charge, Status>;

    /// Runs `compute` on a reader thread, in turn with the chunks and large proofs of other clients.
    fn spawn_bulk_work(&self, compute: Box<dyn FnOnce() + Send>);
}

pub(super) struct RemoteCaller {
    pub peer: Arc<Peer>,
    pub request_bytes: Arc<Account>,
    pub response_bytes: Arc<Account>,
    pub feed: Arc<Feed>,
    pub reader_runtime: Handle,
}

impl Caller for RemoteCaller {
    fn get_connection_id(&self) -> ConnectionId {
        ConnectionId {
            credential_id: self.peer.get_credential_id(),
            index: Arc::as_ptr(&self.peer).addr() as u64,
        }
    }

    fn charge_request(&self, byte_count: usize) -> Result<Charge, Status> {
        self.request_bytes.charge_amount(byte_count)
    }

    fn charge_response(&self, byte_count: usize) -> Result<Charge, Status> {
        self.response_bytes.charge_amount(byte_count)
    }

    fn spawn_bulk_work(&self, compute: Box<dyn FnOnce() + Send>) {
        let (feed, peer) = (Arc::clone(&self.feed), Arc::clone(&self.peer));
        (self.reader_runtime)
            .spawn(async move { feed.bulk_threads.run_work(&peer, compute).await });
    }
}
