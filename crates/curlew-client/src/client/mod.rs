//! The client: signs, submits, fails over, reads and verifies. It trusts the cluster file and no node.

mod attempts;
mod clock_comparison;
pub(crate) mod epoch_starts;
mod epochs;
mod fresh;
mod height_file;
mod minimum_read_height;
mod pending_heights;
mod placement;
mod pool;
mod read;
mod search;
pub(crate) mod submit;
pub(crate) mod versions;
mod watch;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crate::computation::run_computation;
use bytes::Bytes;
use curlew_rpc::proto::monitor_client::MonitorClient;
use curlew_rpc::proto::{GetStatusRequest, NodeStatus};
use curlew_table::{Entry, Prefix, Proof, Route};
use curlew_types::{
    Certificate, Cluster, Height, NodeIndex, OperatorKey, WireCertificate, WireRequest,
    sign_request,
};
use epochs::EpochState;
use minimum_read_height::MinimumReadHeight;
use parking_lot::Mutex;
use pool::ConnectionPool;
pub use read::{ProvenCandidates, Read};
use search::ReadState;
pub use submit::SUBMIT_TIMEOUT;
use versions::VersionTracker;
pub use watch::ViewWatch;

use crate::failure::{FailureKind, NodeFailure};
use crate::get_unix_time_us;
use crate::submission::SubmitState;
use crate::{ClientConfig, Connector, Error, Result};

/// Limit on one status call, connection set-up included.
const STATUS_TIMEOUT: Duration = Duration::from_millis(1500);
/// A larger proof is verified on a blocking thread.
const MAX_INLINE_PROOF_BYTES: usize = 16 << 10;

/// An update without its version. `None` withdraws the prefix.
pub type RouteChange = (Prefix, Option<Route>);

/// Clones share connections and state, and the clients of one [`Connector`] share request streams.
/// One client can submit for many operator keys at once.
#[derive(Clone)]
pub struct Client(Arc<SharedState>);

struct SharedState {
    connector: Connector,
    pool: ConnectionPool,
    /// For calls that need a quorum, and so cannot leave a distant node for a nearer one.
    quorum_pool: ConnectionPool,
    state_directory: Arc<Path>,
    minimum_read_height: Arc<MinimumReadHeight>,
    versions: Mutex<VersionTracker>,
    submits: Arc<SubmitState>,
    reads: Mutex<ReadState>,
    epochs: EpochState,
}

impl Client {
    /// Opens the height file in `state_directory`. Connections open at their first use.
    pub fn new(connector: Connector, state_directory: &Path) -> Result<Self> {
        Self::open(connector, state_directory, true)
    }

    fn open(connector: Connector, state_directory: &Path, needs_height_file: bool) -> Result<Self> {
        let cluster_id = connector.get_cluster().get_file().cluster_id;
        let minimum_read_height =
            MinimumReadHeight::open(state_directory, cluster_id, needs_height_file)?;
        connector.get_history().use_directory_as_cache();
        Ok(Self::from_parts(
            connector,
            state_directory.into(),
            minimum_read_height,
        ))
    }

    fn from_parts(
        connector: Connector,
        state_directory: Arc<Path>,
        minimum_read_height: Arc<MinimumReadHeight>,
    ) -> Self {
        Self(Arc::new(SharedState {
            pool: ConnectionPool::new(connector.clone().with_own_monitor()),
            quorum_pool: ConnectionPool::new(
                connector
                    .clone()
                    .with_connect_timeout(fresh::FRESH_READ_TIMEOUT),
            ),
            state_directory,
            minimum_read_height,
            versions: Mutex::default(),
            submits: connector.streams.get_state(),
            reads: ReadState::new(&connector),
            epochs: EpochState::default(),
            connector,
        }))
    }

    /// With `pinned_node` the client talks to that node only, and believes its refusals.
    pub fn from_config(config: &ClientConfig, pinned_node: Option<NodeIndex>) -> Result<Self> {
        Self::new(
            Connector::from_config(config, pinned_node)?,
            &config.state_directory,
        )
    }

    /// Like [`Self::from_config`], for a program that only writes, or that records the heights of its
    /// reads itself. A height file that cannot be written, as on a full disk, causes only a warning.
    pub fn from_config_for_writes(
        config: &ClientConfig,
        pinned_node: Option<NodeIndex>,
    ) -> Result<Self> {
        let connector = Connector::from_config(config, pinned_node)?;
        Self::open(connector, &config.state_directory, false)
    }

    pub fn get_state_directory(&self) -> &Path {
        &self.0.state_directory
    }

    /// The newest epoch that this client knows. Any read or receipt can advance it.
    pub fn get_cluster(&self) -> &Arc<Cluster> {
        self.get_connector().get_cluster()
    }

    pub fn get_connector(&self) -> &Connector {
        &self.get_newest().0.connector
    }

    /// The highest height of any read or receipt, by any process with this `state_directory`.
    pub fn get_minimum_height(&self) -> Result<Height> {
        Ok(self.0.minimum_read_height.get_height()?)
    }

    /// How long this client has waited for the syncs of its height file, in total.
    pub(crate) fn get_sync_duration(&self) -> Duration {
        *self.0.minimum_read_height.sync_duration.lock()
    }

    pub(crate) async fn sync_receipt_height(&self, height: Height) {
        self.0.minimum_read_height.sync_receipt_height(height).await;
    }

    /// Signs `changes` as one request. Each version is the maximum of the clock in microseconds and
    /// the highest version that this client has seen for the prefix, plus 1.
    ///
    /// It trusts the local clock and the last known epoch, and records nothing. A [`crate::Writer`]
    /// or a [`crate::BatchWriter`] also makes a later change outrank an earlier one of another client.
    pub fn sign_changes(&self, key: &OperatorKey, changes: &[RouteChange]) -> Result<WireRequest> {
        let updates = self
            .get_newest()
            .0
            .versions
            .lock()
            .build_updates(changes, get_unix_time_us());
        sign_request(self.get_cluster(), key, &updates).map_err(Error::from_invalid_request)
    }

    /// Makes later updates outrank `entries`. Reads with proof and receipts do this by themselves.
    pub fn observe_entries<'a>(&self, entries: impl IntoIterator<Item = (Prefix, &'a Entry)>) {
        let (mut versions, now_us) = (self.get_newest().0.versions.lock(), get_unix_time_us());
        for (prefix, entry) in entries {
            // Rank starts with the epoch, so any version outranks an entry of an earlier one.
            if entry.epoch == self.get_cluster().get_epoch() {
                versions.observe_version(prefix, entry.version, now_us);
            }
        }
    }

    /// Returns what `node` claims about itself.
    pub async fn get_status(&self, node: NodeIndex) -> Result<NodeStatus> {
        let newest = self.get_newest();
        (newest.0.connector.get_cluster().check_node(node)).map_err(Error::from_invalid_request)?;
        let call = |channel| async {
            MonitorClient::new(channel)
                .get_status(GetStatusRequest {})
                .await
        };
        match tokio::time::timeout(STATUS_TIMEOUT, newest.0.pool.call_node(node, call)).await {
            Ok(Ok(status)) => Ok(status),
            Ok(Err(NodeFailure {
                kind: FailureKind::Unauthorized,
                message,
            })) => Err(Error::Unauthorized(format!("node {node}: {message}"))),
            Ok(Err(failure)) => Err(Error::Unavailable(format!(
                "node {node}: {}",
                failure.message
            ))),
            Err(_) => Err(Error::Unavailable(format!(
                "node {node}: no answer within {STATUS_TIMEOUT:?}"
            ))),
        }
    }

    /// Decodes and verifies the canonical bytes of a certificate that `node` sent.
    pub async fn verify_certificate(&self, node: NodeIndex, bytes: &[u8]) -> Result<Certificate> {
        self.get_newest()
            .decode_certificate(node, bytes)
            .await
            .map_err(|failure| match failure.kind {
                FailureKind::InvalidResponse => Error::VerificationFailed(failure.message),
                _ => Error::Unavailable(failure.message),
            })
    }

    async fn decode_certificate(
        &self,
        node: NodeIndex,
        bytes: &[u8],
    ) -> Result<Certificate, NodeFailure> {
        let wire = borsh::from_slice(bytes).map_err(NodeFailure::from_invalid_response)?;
        self.verify_wire_certificate(node, wire).await
    }

    async fn verify_wire_certificate(
        &self,
        node: NodeIndex,
        wire: WireCertificate,
    ) -> Result<Certificate, NodeFailure> {
        let cluster = self.resolve_cluster(node, &wire.header).await?;
        self.0
            .connector
            .certificates
            .verify_certificate(wire, &cluster)
            .await
    }

    /// Verifies `certificate` while `verify_proof` checks `proof` against its header. `verify_proof`
    /// must have no side effect, since the header may be forged.
    async fn verify_response<T: Send + 'static>(
        &self,
        node: NodeIndex,
        certificate: &[u8],
        proof: Bytes,
        verify_proof: impl FnOnce(WireCertificate, Proof) -> curlew_types::Result<T> + Send + 'static,
    ) -> Result<(Certificate, T), NodeFailure> {
        let wire: WireCertificate =
            borsh::from_slice(certificate).map_err(NodeFailure::from_invalid_response)?;
        let certificate_check = self.verify_wire_certificate(node, wire.clone());
        let is_small = proof.len() <= MAX_INLINE_PROOF_BYTES;
        let verify = move || {
            let proof = borsh::from_slice(&proof).map_err(NodeFailure::from_invalid_response)?;
            verify_proof(wire, proof).map_err(NodeFailure::from_invalid_response)
        };
        let proof_check = async {
            if is_small {
                verify()
            } else {
                run_computation(verify).await
            }
        };
        futures::future::try_join(certificate_check, proof_check).await
    }
}
