//! Starts and stops an edge relay.

mod forwarding;
mod grpc;
mod health;
mod http;
mod installer;
mod kernel;
mod kernel_config;
mod metrics;
mod netlink;
mod report;
mod resolver;
mod state_file;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use curlew_client::Connector;
use curlew_client::fleet::{RelayReport, Reporter};
use curlew_client::follower::{Follower, FollowerConfig, FollowerStatus, Freshness};
use curlew_server::{ViewPublisher, serve_http};
use curlew_storage::view_store::ViewStore;
use curlew_table::Prefix;
use curlew_types::{Certificate, ReaderProfile, SelectedTable, View, ViewHistory};
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpListener;
use tokio::sync::{oneshot, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio_util::sync::CancellationToken;

pub use self::forwarding::{ForwardingTable, RouteMatch};
use self::health::{Checker, Health};
use self::installer::Installer;
use self::kernel::KernelMirror;
pub use self::kernel::{KernelStatus, RemovedCounts, remove_kernel_routes};
pub use self::kernel_config::KernelConfig;
use self::metrics::RelayMetrics;
pub use self::netlink::route::ForwardingPath;
pub use self::resolver::Resolution;
use self::resolver::{HostMonitor, KernelWriter, Resolver};
use self::state_file::{StateFile, StoredValue};
use crate::{Error, Result};

/// A synchronizer that is further behind than this compares the tables instead.
const KERNEL_HISTORY_AGE: Duration = Duration::from_secs(5);
const KERNEL_HISTORY_BYTES: usize = 32 << 20;

#[derive(Clone)]
pub struct RelayConfig {
    pub follower: FollowerConfig,
    /// Identifies the relay in its reports. Defaults to the host name.
    pub name: String,
    /// Describe the relay in its reports, and are matched against the `relay_selector` of origins.
    pub labels: BTreeMap<String, String>,
    /// Among equal candidates, the relay prefers an origin of this region. Defaults to the connector's.
    pub region: Option<String>,
    /// Holds the view across restarts. It is created if needed, and locked.
    pub data_directory: PathBuf,
    /// Address of the unauthenticated HTTP server.
    pub http_listen: Option<SocketAddr>,
    /// Address at which other relays can follow this one.
    pub grpc_listen: Option<SocketAddr>,
    /// With an older view, here or in the kernel table, the readiness check fails. Lookups go on.
    pub max_age: Duration,
    /// Each address is a next hop, which is healthy while its TCP port accepts connections.
    pub probes: Vec<SocketAddr>,
    /// Keeps a Linux routing table equal to the view.
    pub kernel: Option<KernelConfig>,
    /// Further destinations that no kernel route of the relay takes, such as a tunnel's endpoints.
    /// Without any, the relay refuses a host on which a tunnel may lead to its upstreams.
    pub control_prefixes: Vec<Prefix>,
}

/// Each view costs a pairing and two syncs (`journal/1481-a-relays-processor-time.md`).
const MAX_VIEWS_PER_SECOND: usize = 33;

fn read_variant(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

impl RelayConfig {
    /// Longer than a proposer change followed by a change of upstream.
    pub const DEFAULT_MAX_AGE: Duration = Duration::from_secs(5);

    /// A relay with no listener, probe or kernel table.
    pub fn new(connector: Connector, data_directory: impl Into<PathBuf>) -> Self {
        let region = connector.get_reader_region().map(String::from);
        let mut follower = FollowerConfig::new(connector);
        follower.max_views_per_second =
            NonZeroUsize::new(read_variant("X_RATE", MAX_VIEWS_PER_SECOND));
        Self {
            region,
            follower,
            name: report::read_host_name(),
            labels: BTreeMap::new(),
            data_directory: data_directory.into(),
            http_listen: None,
            grpc_listen: None,
            max_age: Self::DEFAULT_MAX_AGE,
            probes: Vec::new(),
            kernel: None,
            control_prefixes: Vec::new(),
        }
    }
}

/// What the tasks of one relay share.
struct State {
    views: watch::Sender<Option<View>>,
    /// The same view, with the routes that this relay selects in it.
    selection: watch::Sender<Option<(View, SelectedTable)>>,
    publisher: ViewPublisher,
    freshness: Freshness,
    health: Health,
    resolver: watch::Sender<Resolver>,
    kernel_status: Mutex<KernelStatus>,
    /// The follower's newest changes. Empty without a kernel table.
    kernel_history: Mutex<ViewHistory>,
    /// Set if the relay has a kernel table.
    kernel_mirror: OnceLock<Arc<RwLock<KernelMirror>>>,
    /// The error of each kind of file whose last write failed.
    storage_errors: Mutex<BTreeMap<&'static str, String>>,
    follower_status: watch::Receiver<FollowerStatus>,
    metrics: RelayMetrics,
    max_age: Duration,
    name: String,
    reader: ReaderProfile,
}

impl State {
    fn check_readiness(&self) -> Result<(), String> {
        let view = self.publisher.get_view();
        let age = self
            .freshness
            .get_age(&view.ok_or("the relay holds no view yet")?);
        if age > self.max_age {
            return Err(format!(
                "view age is {} ms, expected at most max_age {} ms",
                age.as_millis(),
                self.max_age.as_millis()
            ));
        }
        let installed = (self.get_installed_certificate())
            .ok_or("the kernel table does not hold the first view yet")?;
        let age = self.freshness.get_certificate_age(&installed);
        if age > self.max_age {
            return Err(format!(
                "the kernel table is complete only up to a view of age {} ms, expected at most max_age {} ms",
                age.as_millis(),
                self.max_age.as_millis()
            ));
        }
        Ok(self.freshness.check_confirmed()?)
    }

    /// The newest view that the data plane has: that in the kernel table, if the relay has one.
    fn get_installed_certificate(&self) -> Option<Certificate> {
        match self.kernel_mirror.get() {
            Some(_) => self.kernel_status.lock().installed_certificate.clone(),
            None => Some(self.publisher.get_view()?.get_certificate().clone()),
        }
    }

    /// Records the outcome of a write of `subject`, and returns whether it succeeded.
    fn record_write(&self, subject: &'static str, result: io::Result<()>) -> bool {
        let mut errors = self.storage_errors.lock();
        let Err(error) = result else {
            errors.remove(subject);
            return true;
        };
        let message = format!("cannot store {subject}: {error}");
        tracing::error!("{message}");
        self.metrics.storage_errors.inc();
        errors.insert(subject, message);
        false
    }

    /// Errors that persist take precedence over the reason for the last change of upstream.
    fn get_last_error(&self) -> Option<String> {
        let storage_error = self.storage_errors.lock().values().next_back().cloned();
        let follower = self.follower_status.borrow().clone();
        let kernel = self.kernel_status.lock();
        let kernel_error = kernel.last_error.clone().or(kernel.tunnel_error.clone());
        storage_error.or(match follower.upstream {
            Some(_) => kernel_error.or(follower.last_error),
            None => follower.last_error.or(kernel_error),
        })
    }
}

/// A running relay. Dropping it stops its tasks without waiting for them. Kernel routes stay.
pub struct Relay {
    state: Arc<State>,
    http_address: Option<SocketAddr>,
    grpc_address: Option<SocketAddr>,
    tasks: JoinSet<io::Result<()>>,
    shutdown: CancellationToken,
}

impl Relay {
    /// Returns once the stored view, if any, or a later one is served. It needs no node, but first
    /// catches up with a reachable upstream, for up to 30 s.
    pub async fn start(config: RelayConfig) -> Result<Self> {
        let (relay, catch_up) = Self::start_tasks(config).await?;
        catch_up.await.ok();
        Ok(relay)
    }

    /// Also returns a channel that closes when [`Self::start`] would return.
    async fn start_tasks(mut config: RelayConfig) -> Result<(Self, oneshot::Receiver<()>)> {
        let identity = RelayReport {
            name: config.name.clone(),
            labels: config.labels.clone(),
            ..RelayReport::default()
        };
        identity.check_fields()?;
        config.follower.chunk_directory = Some(config.data_directory.clone());
        let connector = config.follower.get_connector().clone();
        // The history's files in this directory are named only by their epoch.
        let (directory, cluster) = (
            config.data_directory.clone(),
            connector.get_cluster().clone(),
        );
        let check_cluster = move || ViewStore::check_cluster(&directory, &cluster);
        (spawn_blocking(check_cluster).await).map_err(io::Error::from)??;
        let upstream_fetches = (config.follower.upstream_relays.iter())
            .filter(|_| !connector.get_history().is_complete())
            .map(|address| connector.fetch_files_from(address));
        let upstream_fetches = futures::future::join_all(upstream_fetches);
        tokio::join!(connector.complete_history(), upstream_fetches);
        let history = connector.get_history().clone();
        let cluster = history.get_newest();
        let open_files = move || {
            let directory = &config.data_directory;
            let store = ViewStore::open(directory, &cluster)?;
            if let Err(error) = history.store_known_files() {
                tracing::warn!(%error, "cannot store cluster_file in state_directory");
            }
            Ok::<_, Error>((
                store,
                StateFile::load(directory)?,
                (StateFile::load(directory)?, StateFile::load(directory)?),
            ))
        };
        let (store, reports, gateway_files) = spawn_blocking(open_files)
            .await
            .map_err(io::Error::from)??;

        let minimum_height = &mut config.follower.minimum_height;
        *minimum_height = store
            .get_served_height()
            .unwrap_or_default()
            .max(*minimum_height);
        let follower = Follower::start(config.follower.clone(), store.get_view().cloned());
        let resolver = watch::Sender::new(Resolver::default());
        let state = Arc::new(State {
            views: watch::Sender::new(None),
            selection: watch::Sender::new(None),
            publisher: ViewPublisher::new(),
            freshness: Freshness::new(store.estimate_cluster_time_us()),
            health: Health::new(reports.clone(), &config.probes, resolver.clone()),
            resolver,
            kernel_status: Mutex::default(),
            kernel_history: Mutex::new(ViewHistory::new(KERNEL_HISTORY_AGE, KERNEL_HISTORY_BYTES)),
            kernel_mirror: OnceLock::new(),
            storage_errors: Mutex::default(),
            follower_status: follower.watch_status(),
            metrics: RelayMetrics::default(),
            max_age: config.max_age,
            name: config.name,
            reader: ReaderProfile {
                region: config.region,
                labels: config.labels,
            },
        });
        state.freshness.set_follower(follower.watch_status());
        let mut relay = Self {
            state: Arc::clone(&state),
            http_address: None,
            grpc_address: None,
            tasks: JoinSet::new(),
            shutdown: CancellationToken::new(),
        };

        relay.store_changes(reports);
        if let Some(kernel) = config.kernel {
            kernel::start_synchronizer(
                &mut relay,
                kernel,
                &config.follower,
                &config.probes,
                &config.control_prefixes,
                gateway_files,
            )
            .await?;
        } else if let Err(error) = relay.start_host_monitor(None).await {
            tracing::warn!(%error, "cannot follow the host's links; lookups ignore a carrier loss");
        }
        // A port that is bound before it is served would leave its clients waiting.
        let http_listener = bind_listener("HTTP", config.http_listen).await?;
        let grpc_listener = bind_listener("gRPC", config.grpc_listen).await?;
        if let Some((listener, address)) = grpc_listener {
            let server =
                grpc::start_server(listener.into_std()?, connector.clone(), Arc::clone(&state))?;
            relay.spawn_task(server);
            relay.grpc_address = Some(address);
        }
        let registry = state.publisher.get_relay_registry().clone();
        let (reporter, reported_state) = (
            Reporter::new(&connector, &follower, registry),
            state.clone(),
        );
        relay.spawn_task(async move {
            reporter
                .send_reports(|| report::build_report(&reported_state))
                .await;
            Ok(())
        });
        let (catch_up_sender, catch_up) = oneshot::channel();
        let installer = Installer::new(
            Arc::clone(&state),
            connector.get_history().clone(),
            store,
            catch_up_sender,
        );
        relay
            .tasks
            .spawn(installer.install_views(follower, connector, relay.shutdown.clone()));
        relay.spawn_task(log_upstream_changes(state.follower_status.clone()));
        for target in config.probes {
            let state = Arc::clone(&state);
            relay.spawn_task(async move { state.health.probe_next_hop(target).await });
        }
        if let Some((listener, address)) = http_listener {
            relay.spawn_task(serve_http(listener, http::build_router(state)));
            relay.http_address = Some(address);
        }
        Ok((relay, catch_up))
    }

    /// The installed view, which is on disk.
    pub fn get_view(&self) -> Option<View> {
        self.state.publisher.get_view()
    }

    /// Changes at each install.
    pub fn watch_views(&self) -> watch::Receiver<Option<View>> {
        self.state.views.subscribe()
    }

    /// Indexes the installed view for fast lookups. This blocks for a time proportional to the table.
    pub fn build_forwarding_table(&self) -> ForwardingTable {
        ForwardingTable::new(Arc::clone(&self.state))
    }

    /// Reports the result of an external health check. It holds until the next report, across restarts.
    pub fn report_next_hop(&self, next_hop: IpAddr, is_healthy: bool) -> Result<()> {
        self.state
            .health
            .report_next_hop(next_hop, Checker::External, is_healthy)
    }

    pub fn get_follower_status(&self) -> FollowerStatus {
        self.state.follower_status.borrow().clone()
    }

    /// All zero without a kernel table.
    pub fn get_kernel_status(&self) -> KernelStatus {
        self.state.kernel_status.lock().clone()
    }

    pub fn get_http_address(&self) -> Option<SocketAddr> {
        self.http_address
    }

    pub fn get_grpc_address(&self) -> Option<SocketAddr> {
        self.grpc_address
    }

    /// Returns once the data directory is unlocked.
    pub async fn stop(mut self) {
        self.shutdown.cancel();
        while self.tasks.join_next().await.is_some() {}
    }

    /// Returns once the resolver has the host's state.
    async fn start_host_monitor(&mut self, writer: Option<KernelWriter>) -> io::Result<()> {
        let resolver = self.state.resolver.clone();
        let monitor = spawn_blocking(|| HostMonitor::open(resolver, writer)).await??;
        self.spawn_thread_task("resolver", async || monitor.follow_notifications().await)
    }

    fn store_changes(&mut self, file: Arc<StateFile<impl StoredValue + Send + 'static>>) {
        (self.tasks).spawn(file.store_changes(Arc::clone(&self.state), self.shutdown.clone()));
    }

    fn spawn_thread_task(
        &mut self,
        name: &str,
        task: impl AsyncFnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let shutdown = self.shutdown.clone();
        let thread = spawn_thread(name, async move || {
            (shutdown.run_until_cancelled(task()).await).unwrap_or(Ok(()))
        })?;
        (self.tasks).spawn(async { thread.await.map_err(io::Error::other)? });
        Ok(())
    }

    fn spawn_task(&mut self, task: impl Future<Output = io::Result<()>> + Send + 'static) {
        let task = self.shutdown.clone().run_until_cancelled_owned(task);
        self.tasks.spawn(async { task.await.unwrap_or(Ok(())) });
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.shutdown.cancel();
    }
}

/// Runs a relay until SIGTERM or SIGINT, or until one of its tasks fails.
///
/// Once all ports are bound and a stored view is served, one line that starts with `listening` goes
/// to standard output.
pub async fn run_edge(config: RelayConfig) -> Result<()> {
    let shutdown = curlew_server::listen_for_shutdown()?;
    let (mut relay, catch_up) = Relay::start_tasks(config).await?;
    let addresses = [
        ("http", relay.get_http_address()),
        ("grpc", relay.get_grpc_address()),
    ];
    let addresses: String = addresses
        .into_iter()
        .filter_map(|(name, address)| Some(format!(" {name}={}", address?)))
        .collect();
    // Standard output may be a full pipe.
    std::thread::spawn(move || {
        catch_up.blocking_recv().ok();
        writeln!(io::stdout(), "listening{addresses}")
    });
    tokio::select! {
        () = shutdown => {}
        Some(result) = relay.tasks.join_next() => result.map_err(io::Error::from)??,
    }
    relay.stop().await;
    Ok(())
}

/// Runs `body` on its own thread and runtime, since netlink calls block.
fn spawn_thread<T: Send + 'static>(
    name: &str,
    body: impl AsyncFnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<oneshot::Receiver<io::Result<T>>> {
    let (sender, receiver) = oneshot::channel();
    std::thread::Builder::new()
        .name(name.into())
        .spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build();
            sender
                .send(runtime.and_then(|runtime| runtime.block_on(body())))
                .ok();
        })?;
    Ok(receiver)
}

async fn bind_listener(
    protocol: &'static str,
    address: Option<SocketAddr>,
) -> Result<Option<(TcpListener, SocketAddr)>> {
    let Some(address) = address else {
        return Ok(None);
    };
    let listener = TcpListener::bind(address)
        .await
        .map_err(|cause| Error::Listen {
            protocol,
            address,
            cause,
        })?;
    let bound_address = listener.local_addr()?;
    Ok(Some((listener, bound_address)))
}

/// Fails only if the follower's task has ended.
async fn log_upstream_changes(mut statuses: watch::Receiver<FollowerStatus>) -> io::Result<()> {
    let mut logged = FollowerStatus::default();
    loop {
        let has_changed = |status: &FollowerStatus| {
            status.upstream != logged.upstream || status.last_error != logged.last_error
        };
        let status = statuses
            .wait_for(has_changed)
            .await
            .map_err(|_| io::Error::other("the follower's task has stopped"))?
            .clone();
        if let Some(reason) = status
            .last_error
            .as_ref()
            .filter(|_| status.last_error != logged.last_error)
        {
            tracing::warn!(reason, "searching for an upstream");
        }
        if let Some(upstream) = &status.upstream {
            tracing::info!(%upstream, "following");
        }
        logged = status;
    }
}
