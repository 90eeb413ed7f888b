//! Follows the certified views of a cluster, from nodes or edge relays, and trusts neither.
//!
//! A background task subscribes to one upstream, verifies what it sends, and moves to another upstream
//! if it fails, sends invalid data or falls behind (`docs/protocol.md` section 8).

mod batch;
mod chunk_fetcher;
mod driver;
mod freshness;
mod monitor;
mod replica;
mod snapshot;
mod subscription;
mod transfer;
mod upstream_addresses;
mod upstreams;

use std::collections::HashSet;
use std::hash::RandomState;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_rpc::transport::Channel;
use curlew_types::{Adoption, Certificate, Height, NodeIndex, RegionIndex, View, WireCertificate};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use self::driver::Driver;
pub use self::freshness::Freshness;
use self::replica::{CertificateReplica, Replica, TableReplica};
pub use self::subscription::{Subscription, UnverifiedUpdate};
pub use self::upstream_addresses::{UpstreamAddresses, watch_upstream_addresses};
pub use self::upstreams::Upstream;
use self::upstreams::{PROBE_TIMEOUT, Upstreams};
use crate::failure::{FailureKind, NodeFailure};
use crate::{Connector, Error, Result};

/// Most concurrent searches for an upstream by the followers of one configuration.
const MAX_SEARCH_COUNT: usize = 64;
/// Most concurrent comparison probes by the followers of one configuration.
const MAX_COMPARISON_COUNT: usize = 4;
/// A backoff is reset only after this long without a failure or a stale view.
const STABLE_PERIOD: Duration = Duration::from_secs(10);

/// Followers whose configurations are clones of one another verify each certificate only once, and
/// share limits on new connections, so that handshakes do not starve their subscriptions.
#[derive(Clone)]
pub struct FollowerConfig {
    connector: Connector,
    search_permits: Arc<Semaphore>,
    comparison_permits: Arc<Semaphore>,
    /// No view below this height is delivered.
    pub minimum_height: Height,
    /// The node to try first.
    pub first_node: Option<NodeIndex>,
    /// Edge relays (`HOST:PORT`) to prefer over the connector's nodes.
    pub upstream_relays: Vec<String>,
    /// Mean interval of comparisons with other upstreams while views are fresh. They find an upstream that
    /// delays views by less than a second, and a preferred upstream that has returned.
    pub comparison_interval: Duration,
    /// Beyond this rate, several updates of a node share one verification. An upstream relay has its own limit.
    pub max_views_per_second: Option<NonZeroUsize>,
    /// Holds a [`curlew_storage::chunk_file::ChunkFile`], which the caller removes once it has stored the view.
    pub chunk_directory: Option<PathBuf>,
}

impl FollowerConfig {
    pub fn new(connector: Connector) -> Self {
        Self {
            connector: connector.with_low_priority(),
            search_permits: Arc::new(Semaphore::new(MAX_SEARCH_COUNT)),
            comparison_permits: Arc::new(Semaphore::new(MAX_COMPARISON_COUNT)),
            minimum_height: Height::default(),
            first_node: None,
            upstream_relays: Vec::new(),
            comparison_interval: Duration::from_secs(30),
            max_views_per_second: None,
            chunk_directory: None,
        }
    }

    /// Prefers the nodes of `region`.
    pub fn with_region(mut self, region: RegionIndex) -> Self {
        self.connector = self.connector.with_region(region);
        self
    }

    pub fn get_connector(&self) -> &Connector {
        &self.connector
    }

    /// Fetches the cluster files up to `epoch`, of which the server at `channel` has shown a certificate.
    async fn fetch_epoch(&self, epoch: u64, channel: &Channel) -> Result<(), NodeFailure> {
        let history = self.connector.get_history();
        if epoch <= history.get_newest().get_epoch() {
            return Ok(());
        }
        let result = timeout(PROBE_TIMEOUT, history.fetch_epoch(epoch, channel.clone())).await;
        result.map_err(|_| {
            let message = format!("no cluster file within {PROBE_TIMEOUT:?}");
            NodeFailure::new(FailureKind::Unreachable, message)
        })??;
        if epoch > history.get_newest().get_epoch() {
            return Err(NodeFailure::from_invalid_response(format!(
                "it has no cluster file for its certificate of epoch {epoch}"
            )));
        }
        Ok(())
    }

    /// Verifies a certificate that the server at `channel` has sent, which may be of a later epoch.
    async fn verify_subscribed_certificate(
        &self,
        wire: WireCertificate,
        channel: &Channel,
    ) -> Result<Certificate, NodeFailure> {
        self.fetch_epoch(wire.header.height.epoch, channel).await?;
        self.verify_certificate(wire).await
    }

    async fn verify_certificate(&self, wire: WireCertificate) -> Result<Certificate, NodeFailure> {
        self.connector
            .certificates
            .verify_certificate(wire, &self.connector.get_history().get_newest())
            .await
    }
}

/// What a follower is doing, and its totals since it started.
#[derive(Clone, Debug, Default)]
pub struct FollowerStatus {
    /// `None` between subscriptions.
    pub upstream: Option<Upstream>,
    /// The height of the first view of the last subscription that has delivered one. Its upstream may
    /// have held that view for any time, and has received each higher one since.
    pub initial_height: Height,
    /// The median of the clocks of the upstreams that have answered, as Unix time in
    /// microseconds, and when it was computed.
    pub upstream_time: Option<(u64, Instant)>,
    /// The upstreams that gave no answer when they were last asked.
    pub unreachable_upstreams: HashSet<Upstream>,
    /// Subscriptions opened.
    pub subscription_count: u64,
    /// Subscriptions ended because their upstream sent invalid data.
    pub invalid_upstream_count: u64,
    /// Table transfers started.
    pub transfer_count: u64,
    /// Bytes of deltas and their certificates received.
    pub delta_bytes: u64,
    pub chunk_bytes: u64,
    /// Why the last subscription ended, or the last search for an upstream failed.
    pub last_error: Option<String>,
}

/// A verified stream of views. Dropping it ends the subscription.
pub struct Follower<T = Adoption> {
    outputs: mpsc::Receiver<Result<T>>,
    status: watch::Receiver<FollowerStatus>,
    channel: watch::Receiver<Option<Channel>>,
    _task: AbortOnDropHandle<()>,
}

/// A follower that keeps no table, for monitors and load tests. It receives every delta and fails
/// over like a [`Follower`], but verifies only the certificates.
pub type CertificateFollower = Follower<Certificate>;

impl Follower {
    /// Follows the views above `held_view`. Must be called within a tokio runtime.
    pub fn start(config: FollowerConfig, held_view: Option<View>) -> Self {
        Self::spawn_driver(config, TableReplica::new(held_view))
    }

    /// Waits for a view above the previous one. A slow caller skips views. Cancel-safe.
    ///
    /// After a table transfer or a tombstone collection, `base` is the view's own height and `change` is empty. An error
    /// reports that several upstreams in a row have failed: the follower keeps trying.
    pub async fn receive_adoption(&mut self) -> Result<Adoption> {
        self.receive_output().await
    }
}

impl CertificateFollower {
    /// Must be called within a tokio runtime.
    pub fn start_without_table(config: FollowerConfig) -> Self {
        Self::spawn_driver(config, CertificateReplica::default())
    }

    /// Loads its upstreams like a relay that holds the view at `height`: after a gap in the deltas, it
    /// downloads the table before its next certificate.
    pub fn start_like_relay(config: FollowerConfig, height: Height) -> Self {
        let replica = CertificateReplica {
            height: Some(height),
            downloads_snapshots: true,
        };
        Self::spawn_driver(config, replica)
    }

    /// Like [`Follower::receive_adoption`].
    pub async fn receive_certificate(&mut self) -> Result<Certificate> {
        self.receive_output().await
    }
}

impl<T: Send + 'static> Follower<T> {
    pub fn watch_status(&self) -> watch::Receiver<FollowerStatus> {
        self.status.clone()
    }

    /// The connection of the current subscription.
    pub fn watch_channel(&self) -> watch::Receiver<Option<Channel>> {
        self.channel.clone()
    }

    fn spawn_driver(config: FollowerConfig, replica: impl Replica<Output = T>) -> Self {
        let (output_sender, outputs) = mpsc::channel(1);
        let (status_sender, status) = watch::channel(FollowerStatus::default());
        let (channel_sender, channel) = watch::channel(None);
        let driver = Driver::new(
            Context {
                upstreams: Upstreams::new(&config, &status_sender, RandomState::new()),
                config,
                status: status_sender,
                channel: channel_sender,
            },
            replica,
            output_sender,
        );
        Self {
            outputs,
            status,
            channel,
            _task: AbortOnDropHandle::new(tokio::spawn(driver.follow_upstreams())),
        }
    }

    async fn receive_output(&mut self) -> Result<T> {
        self.outputs
            .recv()
            .await
            .unwrap_or_else(|| Err(Error::Unavailable("the follower's task has stopped".into())))
    }
}

/// What the parts of one follower share.
struct Context {
    config: FollowerConfig,
    status: watch::Sender<FollowerStatus>,
    channel: watch::Sender<Option<Channel>>,
    upstreams: Arc<Upstreams>,
}

/// Spreads the timers of many followers.
fn add_jitter(delay: Duration) -> Duration {
    curlew_scheduling::add_jitter(delay, &mut rand::rng())
}
