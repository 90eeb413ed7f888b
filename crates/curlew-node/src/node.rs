//! Starts and stops a node.

use std::io::{self, Write};
use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::Arc;

use curlew_client::files::parse_file;
use curlew_edge::ViewPublisher;
use curlew_protocol::{DurableState, Event, Replica, ReplicaConfig, StateMachine};
use curlew_types::{Cluster, NodeKeys};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::api::{ApiServer, PendingReplies};
use crate::clock::Clock;
use crate::driver::Driver;
use crate::inbox::Inbox;
use crate::jobs::start_job_threads;
use crate::mesh::{Mesh, MeshConfig};
use crate::metrics::Metrics;
use crate::shared::{Shared, StatusSnapshot};
use crate::storage::{FileDisk, Storage, StorageEvent, StorageOptions, StorageThread};
use crate::threads::{build_runtime, exit_with_failure, install_panic_hook, spawn_thread};
use crate::{Error, NodeConfig, http, storage};

/// The HTTP server runs below the priority of votes and receipts.
const HTTP_NICE_INCREMENT: i32 = 5;

type WrapReplica = dyn FnOnce(Replica, ReplicaConfig) -> Box<dyn StateMachine>;

/// Lets a test program change the behavior of a node.
pub struct Hooks {
    wrap_replica: Box<WrapReplica>,
}

impl Hooks {
    /// The node runs the state machine that `wrap_replica` returns.
    pub fn new(
        wrap_replica: impl FnOnce(Replica, ReplicaConfig) -> Box<dyn StateMachine> + 'static,
    ) -> Self {
        Self {
            wrap_replica: Box::new(wrap_replica),
        }
    }
}

/// Writes the data directory of a node that has never voted. Only cluster creation may call this:
/// an existing node that starts from such a directory has forgotten its votes without knowing it.
pub fn create_genesis_directory(directory: &Path, cluster: &Cluster) -> Result<(), Error> {
    FileDisk::open(directory)
        .map_err(storage::Error::from)
        .and_then(|disk| {
            Storage::create_genesis(Arc::new(disk), cluster, StorageOptions::new(rand::random()))
        })
        .map_err(|cause| build_storage_error(directory, cause))
}

/// Runs a node until SIGTERM or SIGINT. A storage error or a panic on any thread exits the process.
///
/// Once all ports are bound, one line that starts with `listening ` goes to standard output.
pub fn run_node(config: NodeConfig) -> Result<(), Error> {
    run_node_with(config, Hooks::new(|replica, _| Box::new(replica)))
}

/// Like [`run_node`], with `hooks` applied.
pub fn run_node_with(config: NodeConfig, hooks: Hooks) -> Result<(), Error> {
    install_panic_hook();
    let cluster = Arc::new(parse_file("cluster_file", &config.cluster_file, |text| {
        let cluster = Cluster::from_toml(text)?;
        cluster.verify_keys().map(|()| cluster)
    })?);
    let (node, keys) = parse_file("key_file", &config.key_file, |text| {
        let keys = NodeKeys::from_toml(text)?.with_share_from(cluster.get_file())?;
        cluster
            .check_node_keys(&keys)
            .map(|node| (node, Arc::new(keys)))
    })?;

    let runtime = build_runtime("http", 1, HTTP_NICE_INCREMENT)?;
    let socket = bind_address("peer_listen", config.peer_listen, UdpSocket::bind)?;
    let api_listener = bind_address("api_listen", config.api_listen, std::net::TcpListener::bind)?;
    let http_listener = bind_address("http_listen", config.http_listen, |address| {
        runtime.block_on(TcpListener::bind(address))
    })?;

    let inbox = Arc::new(Inbox::new(cluster.get_node_count()));
    let metrics = Arc::new(Metrics::new());
    let (storage, durable_state) = start_storage(
        &config.data_directory,
        &cluster,
        inbox.clone(),
        metrics.clone(),
    )
    .map_err(|cause| build_storage_error(&config.data_directory, cause))?;
    let clock = Clock::start();
    let replica_config = ReplicaConfig {
        cluster: cluster.clone(),
        node,
        signer: keys.clone(),
        seed: rand::random(),
    };
    let replica = Replica::new(replica_config.clone(), durable_state, clock.get_now());
    let machine = (hooks.wrap_replica)(replica, replica_config);
    let status = StatusSnapshot {
        protocol: machine.get_status(clock.get_now()),
        storage: storage.get_statistics(),
    };
    tracing::info!(node, role = ?status.protocol.role, height = %status.protocol.height, version = env!("CARGO_PKG_VERSION"), "node started");

    let mesh = Mesh::start(MeshConfig {
        cluster: cluster.clone(),
        node,
        keys: &keys,
        socket,
        inbox: inbox.clone(),
        metrics: metrics.clone(),
    })?;
    let jobs = start_job_threads(&inbox)?;
    let shared = Arc::new(Shared {
        cluster,
        node,
        clock,
        inbox,
        metrics,
        publisher: ViewPublisher::new(),
        pending_replies: PendingReplies::default(),
        status: Mutex::new(Arc::new(status)),
    });
    let api_server = ApiServer::start(api_listener, &shared, &keys)?;
    let driver = Driver {
        machine,
        mesh,
        storage,
        jobs,
        shared: shared.clone(),
    };
    let driver_thread = spawn_thread("protocol", move || {
        driver.run();
        Ok(())
    })?;
    runtime.spawn(axum::serve(http_listener, http::build_router(shared.clone())).into_future());

    let result = runtime.block_on(announce_and_wait(&config));
    shared.inbox.close();
    // A panic has already ended the process.
    driver_thread.join().ok();
    drop(api_server);
    tracing::info!(node, "node stopped");
    result.map_err(Error::Signal)
}

pub(crate) fn bind_address<T>(
    parameter: &'static str,
    address: SocketAddr,
    bind: impl FnOnce(SocketAddr) -> io::Result<T>,
) -> Result<T, Error> {
    bind(address).map_err(|cause| Error::Bind {
        parameter,
        address,
        cause,
    })
}

fn build_storage_error(directory: &Path, cause: storage::Error) -> Error {
    Error::Storage {
        directory: directory.to_owned(),
        cause,
    }
}

fn start_storage(
    directory: &Path,
    cluster: &Arc<Cluster>,
    inbox: Arc<Inbox>,
    metrics: Arc<Metrics>,
) -> storage::Result<(StorageThread, DurableState)> {
    let disk = Arc::new(FileDisk::open(directory)?);
    let (storage, durable_state) =
        Storage::open(disk, cluster, StorageOptions::new(rand::random()))?;
    let directory = directory.to_owned();
    let thread = StorageThread::start(storage, move |event| match event {
        StorageEvent::Synced {
            record_count,
            duration,
        } => {
            inbox.push_event(Event::Synced { record_count });
            metrics.sync_duration.observe(duration.as_secs_f64());
        }
        StorageEvent::CheckpointRequested => inbox.push_event(Event::CheckpointRequested),
        StorageEvent::Failed(cause) => exit_with_failure(&build_storage_error(&directory, cause)),
    })?;
    Ok((thread, durable_state))
}

/// Prints the `listening` line, then waits for SIGTERM or SIGINT.
async fn announce_and_wait(config: &NodeConfig) -> io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let NodeConfig {
        peer_listen,
        api_listen,
        http_listen,
        ..
    } = config;
    // A closed standard output is no reason to stop.
    writeln!(
        io::stdout(),
        "listening peer={peer_listen} api={api_listen} http={http_listen}"
    )
    .ok();
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}
