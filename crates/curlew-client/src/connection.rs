//! gRPC channels to nodes and edge relays.
//!
//! A cut link drops traffic and closes nothing, so each connection has a connect timeout and
//! HTTP/2 keepalive.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use curlew_rpc::tls::{self, Credential, ServerIdentity};
use curlew_rpc::transport::{Channel, Repoll, TaskGroup, wrap_channel};
use curlew_types::{Cluster, NodeIndex, NodeKey, NodeSet, RegionIndex};
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tonic::transport::{Endpoint, Uri};
use tower::Service;
use tower::util::BoxService;

use crate::client::certificates::CertificateCache;
use crate::client::submit::SharedStreams;
use crate::configuration_history::ConfigurationHistory;
use crate::transfer_monitor::{MonitoredStream, TransferMonitor};
use crate::{ClientConfig, Error, Result};

/// Limit on the TCP and TLS handshakes together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection with an open call is pinged after this long without incoming data.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// A connection is closed if a ping has no answer after this long.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(3);
/// Multiplies both for followers and request streams. They leave a silent node by themselves, so a
/// short timeout would only close working connections under overload.
const SLOW_KEEPALIVE_FACTOR: u32 = 4;
/// HTTP/2 receive window of one call. h2 withholds up to a third of it, which leaves 186 Mbit/s at
/// a round trip of 180 ms.
const STREAM_WINDOW_BYTES: u32 = 6 << 20;
/// HTTP/2 receive window of one connection.
const CONNECTION_WINDOW_BYTES: u32 = 24 << 20;

/// Opens authenticated channels to the nodes of one epoch.
#[derive(Clone, Debug)]
pub struct Connector {
    cluster: Arc<Cluster>,
    history: ConfigurationHistory,
    /// The clients and followers of all clones verify each certificate once.
    pub(crate) certificates: Arc<CertificateCache>,
    pub(crate) streams: SharedStreams,
    pub(crate) monitor: TransferMonitor,
    credential: Credential,
    addresses: Arc<[SocketAddr]>,
    /// The configured replacement of each `api_address`, which this epoch may lack.
    replaced_addresses: Arc<HashMap<SocketAddr, SocketAddr>>,
    nodes: NodeSet,
    region: RegionIndex,
    /// Unlike `region`, this stays when a node is pinned, or an epoch removes the region.
    reader_region: Option<Arc<str>>,
    is_low_priority: bool,
    keepalive_factor: u32,
    connect_timeout: Duration,
}

impl Connector {
    /// Uses every node, from region 0. `addresses` replaces the cluster file's `api_address` values.
    pub fn new(
        cluster: Arc<Cluster>,
        credential: Credential,
        addresses: Option<Vec<SocketAddr>>,
    ) -> Result<Self> {
        let nodes = &cluster.get_file().nodes;
        let addresses =
            addresses.unwrap_or_else(|| nodes.iter().map(|node| node.api_address).collect());
        if addresses.len() != nodes.len() {
            return Err(Error::InvalidConfig {
                parameter: "node_addresses",
                reason: format!(
                    "length is {}, expected node_count {}",
                    addresses.len(),
                    nodes.len()
                ),
            });
        }
        let pairs = (nodes.iter().map(|node| node.api_address)).zip(addresses.iter().copied());
        Ok(Self {
            replaced_addresses: Arc::new(pairs.collect()),
            nodes: cluster.get_all_nodes(),
            region: 0,
            reader_region: None,
            history: ConfigurationHistory::new(Arc::clone(&cluster)),
            certificates: Arc::default(),
            streams: SharedStreams::default(),
            monitor: TransferMonitor::default(),
            is_low_priority: false,
            keepalive_factor: 1,
            connect_timeout: CONNECT_TIMEOUT,
            cluster,
            credential,
            addresses: addresses.into(),
        })
    }

    /// Loads the files that `config` names. With `pinned_node`, uses only that node, at its `api_address`.
    pub fn from_config(config: &ClientConfig, pinned_node: Option<NodeIndex>) -> Result<Self> {
        let trusted = config.load_trusted_cluster()?;
        let credential = Credential::load(&config.credential_file)?;
        let addresses = config
            .node_addresses
            .clone()
            .filter(|_| pinned_node.is_none());
        let connector = Self {
            history: ConfigurationHistory::load(trusted.clone(), &config.state_directory),
            reader_region: Some(config.region.as_str().into()),
            ..Self::new(Arc::new(trusted), credential, addresses)?
        };
        let newest = connector.to_newest_epoch();
        let region = config.select_region(&newest.cluster)?;
        match pinned_node {
            Some(node) => newest.with_pinned_node(node),
            None => Ok(newest.with_region(region)),
        }
    }

    /// Adds the cluster files that this connector fetches to `history`.
    pub fn with_history(self, history: ConfigurationHistory) -> Self {
        Self {
            history,
            ..self.with_own_streams()
        }
    }

    pub fn with_region(self, region: RegionIndex) -> Self {
        Self {
            region,
            ..self.with_own_streams()
        }
    }

    /// The clients of the result do not share request streams with those of `self`.
    pub fn with_own_streams(self) -> Self {
        let streams = SharedStreams::default();
        Self { streams, ..self }
    }

    /// Asks servers to run this connector's handshakes after those of writers.
    pub(crate) fn with_low_priority(self) -> Self {
        Self {
            is_low_priority: true,
            ..self.with_slow_keepalive()
        }
    }

    pub(crate) fn with_own_monitor(self) -> Self {
        let monitor = TransferMonitor::default();
        Self { monitor, ..self }
    }

    pub(crate) fn with_slow_keepalive(self) -> Self {
        Self {
            keepalive_factor: SLOW_KEEPALIVE_FACTOR,
            ..self
        }
    }

    pub(crate) fn with_connect_timeout(self, connect_timeout: Duration) -> Self {
        Self {
            connect_timeout,
            ..self
        }
    }

    /// Restricts [`Self::get_nodes`] to `node`.
    pub fn with_pinned_node(self, node: NodeIndex) -> Result<Self> {
        self.cluster
            .check_node(node)
            .map_err(|error| Error::InvalidConfig {
                parameter: "node",
                reason: error.to_string(),
            })?;
        Ok(Self {
            nodes: NodeSet::from_node(node),
            region: self.cluster.get_region(node),
            ..self.with_own_streams()
        })
    }

    pub fn get_cluster(&self) -> &Arc<Cluster> {
        &self.cluster
    }

    /// Shared by all clones of this connector, in all epochs.
    pub fn get_history(&self) -> &ConfigurationHistory {
        &self.history
    }

    /// Whether the history holds a later epoch than this connector's.
    pub fn is_outdated(&self) -> bool {
        self.history.get_newest().get_epoch() > self.cluster.get_epoch()
    }

    pub async fn wait_until_outdated(&self) {
        self.history
            .wait_for_epoch_after(self.cluster.get_epoch())
            .await;
    }

    /// Returns the connector of the history's newest epoch. Addresses, the pinned node and the region
    /// carry over if that epoch still has their `api_address`, node or region.
    pub fn to_newest_epoch(&self) -> Self {
        let cluster = self.history.get_newest();
        let find_address = |cluster: &Cluster, address| {
            let mut nodes = cluster.get_all_nodes().iter();
            nodes.find(|node| cluster.get_node(*node).api_address == address)
        };
        let nodes = cluster.get_file().nodes.iter();
        let addresses = nodes.map(|node| self.resolve_address(node.api_address));
        let pinned_node = (self.nodes.iter().next())
            .filter(|_| self.nodes.len() == 1)
            .map(|node| self.cluster.get_node(node))
            .and_then(|node| {
                (cluster.find_node(&node.identity_key)).or(find_address(&cluster, node.api_address))
            });
        let region_name = self.cluster.get_file().regions.get(self.region);
        let region = cluster
            .get_file()
            .regions
            .iter()
            .position(|name| Some(name) == region_name);
        Self {
            addresses: addresses.collect(),
            nodes: pinned_node.map_or(cluster.get_all_nodes(), NodeSet::from_node),
            region: region.unwrap_or(0),
            cluster,
            ..self.clone()
        }
    }

    /// Returns the index of `node` of the `earlier` epoch, if it has kept its key and its address.
    pub(crate) fn find_same_node(&self, earlier: &Self, node: NodeIndex) -> Option<NodeIndex> {
        let address = earlier.addresses[usize::from(node)];
        (self
            .cluster
            .find_node(&earlier.cluster.get_node(node).identity_key))
        .filter(|&node| self.nodes.contains(node) && self.addresses[usize::from(node)] == address)
    }

    fn resolve_address(&self, api_address: SocketAddr) -> SocketAddr {
        *(self.replaced_addresses.get(&api_address)).unwrap_or(&api_address)
    }

    pub fn get_credential(&self) -> &Credential {
        &self.credential
    }

    /// The nodes that this client may use: all, or the pinned one.
    pub fn get_nodes(&self) -> NodeSet {
        self.nodes
    }

    /// The address at which this client reaches each node.
    pub fn get_node_addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// The region whose nodes this client tries first.
    pub fn get_region(&self) -> RegionIndex {
        self.region
    }

    /// The configured region, for which this client selects among origins.
    pub fn get_reader_region(&self) -> Option<&str> {
        self.reader_region.as_deref()
    }

    /// Returns a new channel that connects at its first call, and again after a failure.
    /// Panics if `node` is out of range.
    pub fn connect_node(&self, node: NodeIndex) -> Result<Channel> {
        Ok(self.build_lazy_channel(self.build_node_dialer(node)?))
    }

    /// Like [`Self::connect_node`], for an edge relay at `address` (`HOST:PORT`) that serves other relays.
    pub fn connect_relay(&self, address: impl ToString) -> Result<Channel> {
        let dialer = self.build_fetching_dialer(address.to_string(), ServerIdentity::Relay)?;
        Ok(self.build_lazy_channel(dialer))
    }

    /// Like [`Self::connect_node`], for a node that this epoch need not list.
    pub fn connect_identity(
        &self,
        api_address: SocketAddr,
        identity_key: NodeKey,
    ) -> Result<Channel> {
        Ok(self.build_lazy_channel(self.build_identity_dialer(api_address, identity_key)?))
    }

    /// Like [`Self::connect_node`], but accepts any server. Only for data that authenticates itself.
    pub(crate) fn connect_unverified(&self, address: impl ToString) -> Result<Channel> {
        let dialer = self.build_dialer(address.to_string(), ServerIdentity::Unverified)?;
        Ok(self.build_lazy_channel(dialer))
    }

    /// Like [`Self::connect_node`], but completes the handshakes first.
    pub(crate) async fn dial_node(&self, node: NodeIndex) -> Result<Channel, tonic::Status> {
        let dialer = self
            .build_node_dialer(node)
            .map_err(|error| tonic::Status::from_error(error.into()))?;
        build_endpoint(self.keepalive_factor)
            .connect_with_connector(dialer)
            .await
            .map(wrap_channel)
            .map_err(|error| tonic::Status::from_error(error.into()))
    }

    /// Returns the reason if `node` rejects this client's credential.
    pub(crate) async fn find_credential_rejection(&self, node: NodeIndex) -> Option<String> {
        let handshakes = self.build_node_dialer(node).ok()?.call(Uri::default());
        read_rejection(handshakes.await.ok()?).await
    }

    /// Fails unless the server at `api_address` proves `identity_key`. Returns the reason if it then
    /// rejects this client's credential.
    pub async fn probe_identity(
        &self,
        api_address: SocketAddr,
        identity_key: NodeKey,
    ) -> Result<Option<String>> {
        let handshakes =
            (self.build_identity_dialer(api_address, identity_key)?).call(Uri::default());
        Ok(read_rejection(handshakes.await?).await)
    }

    fn build_lazy_channel(&self, dialer: Dialer) -> Channel {
        wrap_channel(build_endpoint(self.keepalive_factor).connect_with_connector_lazy(dialer))
    }

    fn build_identity_dialer(
        &self,
        api_address: SocketAddr,
        identity_key: NodeKey,
    ) -> Result<Dialer> {
        let address = self.resolve_address(api_address);
        self.build_dialer(address.to_string(), ServerIdentity::Node(identity_key))
    }

    fn build_node_dialer(&self, node: NodeIndex) -> Result<Dialer> {
        let identity = ServerIdentity::Node(self.cluster.get_node(node).identity_key);
        self.build_fetching_dialer(self.addresses[usize::from(node)].to_string(), identity)
    }

    /// Fetches the cluster files of a server whose certificate this epoch does not accept.
    fn build_fetching_dialer(&self, address: String, identity: ServerIdentity) -> Result<Dialer> {
        let (mut dialer, connector) = (self.build_dialer(address.clone(), identity)?, self.clone());
        Ok(BoxService::new(tower::service_fn(move |uri| {
            let (handshakes, connector, address) =
                (dialer.call(uri), connector.clone(), address.clone());
            async move {
                let result = handshakes.await;
                let cause =
                    (result.as_ref().err()).and_then(|error| error.get_ref()?.downcast_ref());
                // A later epoch may have given this address another key, or added an authority.
                if matches!(cause, Some(rustls::Error::InvalidCertificate(_))) {
                    // The task completes even if the caller is cancelled.
                    tokio::spawn(async move { connector.fetch_files_from(address).await })
                        .await
                        .ok();
                }
                result
            }
        })))
    }

    fn build_dialer(&self, address: String, server: ServerIdentity) -> Result<Dialer> {
        let mut config = tls::build_client_config(&self.cluster, &self.credential, server)?;
        if self.is_low_priority {
            config
                .alpn_protocols
                .push(tls::LOW_PRIORITY_PROTOCOL.to_vec());
        }
        let (config, timeout) = (Arc::new(config), self.connect_timeout);
        let monitor = self.monitor.clone();
        Ok(BoxService::new(tower::service_fn(move |_: Uri| {
            open_stream(
                address.clone(),
                Arc::clone(&config),
                monitor.clone(),
                timeout,
            )
        })))
    }
}

type Stream = TokioIo<TlsStream<tokio::io::BufReader<MonitoredStream>>>;
type Dialer = BoxService<Uri, Stream, io::Error>;

async fn open_stream(
    address: String,
    config: Arc<rustls::ClientConfig>,
    monitor: TransferMonitor,
    timeout: Duration,
) -> io::Result<Stream> {
    let handshakes = async {
        let stream = TcpStream::connect(&address).await?;
        stream.set_nodelay(true)?;
        let server_name = ServerName::try_from(tls::SERVER_NAME).map_err(io::Error::other)?;
        TlsConnector::from(config)
            .connect(server_name, tokio::io::BufReader::with_capacity(std::env::var_os("CX_BUF").map_or(1, |_| 32 << 10), monitor.watch_stream(stream)?))
            .await
            .map(TokioIo::new)
    };
    tokio::time::timeout(timeout, handshakes)
        .await
        .unwrap_or_else(|_| {
            let message = format!("no connection to {address} within {timeout:?}");
            Err(io::Error::new(io::ErrorKind::TimedOut, message))
        })
}

/// A TLS 1.3 server rejects a credential after the client's handshake has completed, so a gRPC call
/// sees only a closed connection.
async fn read_rejection(stream: Stream) -> Option<String> {
    let error = tokio::time::timeout(CONNECT_TIMEOUT, stream.into_inner().read_u8())
        .await
        .ok()?
        .err()?;
    match error.get_ref()?.downcast_ref()? {
        rustls::Error::AlertReceived(alert) => Some(format!(
            "credential_file is rejected with TLS alert {alert:?}"
        )),
        _ => None,
    }
}

fn build_endpoint(keepalive_factor: u32) -> Endpoint {
    let (tasks, driver) = TaskGroup::new();
    tokio::spawn(Repoll::new(driver));
    // The dialer does TLS. An `https` URI here would make tonic add a second layer.
    Endpoint::from_static("http://curlew")
        .origin(Uri::from_static("https://curlew"))
        .executor(tasks)
        .http2_keep_alive_interval(KEEPALIVE_INTERVAL * keepalive_factor)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT * keepalive_factor)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
}
