//! Runs a node for one epoch. Each has its own replica, while a member that stays keeps its connections.

use std::io;
use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use curlew_client::Connector;
use curlew_client::configuration_history::ConfigurationHistory;
use curlew_protocol::{DurableState, Event, PreviousEpoch, Replica, ReplicaConfig};
use curlew_rpc::tls::Credential;
use curlew_server::{ViewPublisher, serve_http};
use curlew_storage::FileDisk;
use curlew_storage::chunk_file::ChunkFile;
use curlew_types::{
    BootNonce, Cluster, NodeIndex, NodeKey, NodeKeys, PublicKey, WireTermCertificate,
};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::broadcast;

use crate::api::{ApiServer, EpochsService, Participant};
use crate::clock::Clock;
use crate::driver::Driver;
use crate::epoch_link::EpochLink;
use crate::epoch_poller::{EpochPoller, POLL_INTERVAL};
use crate::error::build_storage_error;
use crate::handover::Handover;
use crate::inbox::Inbox;
use crate::jobs::JobThreads;
use crate::memory::release_collected_memory;
use crate::mesh::address::check_peer_families;
use crate::mesh::{Mesh, MeshConfig};
use crate::metrics::Metrics;
use crate::shared::{Shared, StatusSnapshot};
use crate::standby::Standby;
use crate::starting_table::fetch_starting_table;
use crate::storage::{Storage, StorageEvent, StorageThread};
use crate::threads::{build_runtime, exit_with_failure, spawn_thread};
use crate::unreachable_nodes::notify_unreachable_nodes;
use crate::{Error, Hooks, Membership, NodeConfig, http, previous_view};

/// The HTTP server runs below the priority of votes and receipts.
const HTTP_NICE_INCREMENT: i32 = 5;

/// A stopping node works on for a heartbeat, the complaints and the term votes that replace it.
const HANDOVER_DURATION: Duration = curlew_types::DELTA.saturating_mul(3);

/// SIGTERM and SIGINT.
pub(crate) struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
    runtime: Runtime,
}

impl StopSignals {
    pub fn install() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let [terminate, interrupt] = [SignalKind::terminate(), SignalKind::interrupt()]
            .map(|kind| runtime.block_on(async { signal(kind) }));
        Ok(Self {
            terminate: terminate?,
            interrupt: interrupt?,
            runtime,
        })
    }

    /// Returns `None` if a signal arrives before `future` completes.
    fn run_until_signal<T>(&mut self, future: impl Future<Output = T>) -> Option<T> {
        self.runtime.block_on(async {
            tokio::select! {
                _ = self.terminate.recv() => None,
                _ = self.interrupt.recv() => None,
                output = future => Some(output),
            }
        })
    }
}

/// The connections that a member has authenticated with `identity_key`.
pub(crate) struct Connections {
    identity_key: NodeKey,
    api_server: ApiServer,
    mesh: Mesh,
}

/// What a process keeps across epochs. The ports stay bound, so connections wait during a change.
pub(crate) struct Host {
    pub config: Arc<NodeConfig>,
    pub hooks: Hooks,
    pub history: ConfigurationHistory,
    /// Runs the fetches of cluster files.
    pub fetch_runtime: Runtime,
    pub signals: StopSignals,
    pub socket: UdpSocket,
    pub api_listener: TcpListener,
    pub http_listener: TcpListener,
    pub metrics: Arc<Metrics>,
    pub publisher: ViewPublisher,
    pub boot_nonce: BootNonce,
    /// The epoch in which the process has started.
    pub initial_epoch: u64,
    /// Between two epochs, what the node had open as a member of the first.
    pub connections: Option<Connections>,
    /// Between two epochs, the link for the first view of the second.
    pub epoch_link: Option<EpochLink>,
    pub previous_epoch: PreviousEpoch,
    /// The coordinator's certificate for the next epoch's first term, not verified.
    pub planned_term: Arc<Mutex<Option<WireTermCertificate>>>,
}

impl Host {
    fn build_poller(&self, cluster: &Arc<Cluster>, keys: &NodeKeys) -> Result<EpochPoller, Error> {
        let connector = Connector::new(cluster.clone(), Credential::from_node_keys(keys)?, None)?;
        Ok(EpochPoller {
            connector: connector.with_history(self.history.clone()),
            data_directory: self.config.data_directory.clone(),
            fetch_runtime: self.fetch_runtime.handle().clone(),
            is_starting: cluster.get_epoch() == self.initial_epoch,
        })
    }

    /// Asks the other nodes for the cluster files that the history lacks. Returns whether it has grown.
    pub fn fetch_missing_files(&mut self) -> Result<bool, Error> {
        let cluster = self.history.get_newest();
        let keys = Membership::load(&self.config.key_file, &cluster)?.keys;
        let connector = self.build_poller(&cluster, &keys)?.connector;
        self.signals
            .runtime
            .block_on(connector.fetch_files_until(|| false));
        Ok(self.history.get_newest().iter_epochs().count() > cluster.iter_epochs().count())
    }

    /// Runs until the history holds a later epoch than `cluster`. Returns `None` after a stop signal.
    pub fn run_epoch(
        &mut self,
        cluster: Arc<Cluster>,
        Membership { keys, node }: Membership,
        storage: Storage,
        state: DurableState,
    ) -> Result<Option<(Storage, Handover)>, Error> {
        let identity_key = keys.get_identity_key();
        let connections = (self.connections.take())
            .filter(|connections| node.is_some() && connections.identity_key == identity_key);
        let Some(node) = node else {
            return self.run_standby(
                cluster,
                &keys,
                Standby {
                    storage,
                    decided: state.decided,
                },
            );
        };
        let (api_server, mesh) = (connections.map(|kept| (kept.api_server, kept.mesh))).unzip();
        let driver = self.build_driver(cluster.clone(), node, &keys, storage, state, mesh)?;
        let shared = driver.shared.clone();
eprintln!("XT driver {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        let driver_thread = spawn_thread("protocol", move || Ok(driver.run()))?;
        let epochs = self.build_service(&cluster, &keys, Participant::Member(shared.clone()));
        let (has_ended, collection) = (epochs.has_ended.clone(), epochs.collection.clone());
        let api_server = match api_server {
            Some(mut api_server) => {
                api_server.enter_epoch(epochs)?;
                api_server
            }
            None => self.start_api(epochs)?,
        };
eprintln!("XT api {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        let connector = self.build_poller(&cluster, &keys)?.connector;
        let runtime = self.start_http(http::build_router(shared.clone(), connector))?;
        let epoch = cluster.get_epoch();
        if epoch > 1 && cluster.get_file().get_minimum_table_epoch() == epoch {
            runtime.spawn(release_collected_memory(self.publisher.clone(), epoch));
        }
        let poller = self.build_poller(&cluster, &keys)?;
        runtime.spawn(fetch_starting_table(
            shared.clone(),
            poller.connector.clone(),
        ));
        runtime.spawn(notify_unreachable_nodes(
            poller.connector.clone(),
            self.config.data_directory.clone(),
            identity_key,
        ));
        runtime.spawn(previous_view::remove_when_replaced(
            shared.clone(),
            self.config.clone(),
        ));
        let poller_shared = shared.clone();
        runtime.spawn(poller.poll_cluster_files(move || {
            (poller_shared.publisher.get_view())
                .is_none_or(|view| poller_shared.get_view_age(&view) >= POLL_INTERVAL)
        }));

        let end = self
            .signals
            .run_until_signal(self.history.wait_for_epoch_after(cluster.get_epoch()));
eprintln!("XT file_added {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        if end.is_none() {
            let handed_over_at = Instant::now() + HANDOVER_DURATION;
            shared.inbox.push_event(Event::Stop);
            api_server.drain_writers();
            std::thread::sleep(handed_over_at.saturating_duration_since(Instant::now()));
        }
        shared.inbox.close();
        let (storage, mut handover, mesh) =
            driver_thread.join().expect("a panic stops the process");
        *has_ended.lock() = true;
        self.previous_epoch = (&shared.get_status().protocol).into();
        handover.collection = collection.use_collection(Option::take);
        self.connections = Some(Connections {
            identity_key,
            api_server,
            mesh,
        });
        Ok(end.map(|()| (storage, handover)))
    }

    fn run_standby(
        &mut self,
        cluster: Arc<Cluster>,
        keys: &NodeKeys,
        standby: Standby,
    ) -> Result<Option<(Storage, Handover)>, Error> {
        let (epoch, identity_key) = (cluster.get_epoch(), PublicKey(keys.get_identity_key()));
        tracing::warn!(epoch, %identity_key, "standby: the cluster file does not list this node's key");
        self.publisher = ViewPublisher::new();
        let standby = Arc::new(Mutex::new(Some(standby)));
        let epochs = self.build_service(&cluster, keys, Participant::Standby(standby.clone()));
        let _api_server = self.start_api(epochs)?;
        let runtime = self.start_http(http::build_standby_router(epoch))?;
        // Members accept this node's key only once they hold a file that lists it. That may be
        // so already, if the node has lost the later files with its disk.
        runtime.spawn(
            self.build_poller(&cluster, keys)?
                .poll_cluster_files(|| true),
        );
        let end = self
            .signals
            .run_until_signal(self.history.wait_for_epoch_after(epoch));
        let standby = end.and(standby.lock().take());
        Ok(standby.map(|Standby { storage, decided }| {
            (
                storage,
                Handover {
                    cluster_hash: cluster.get_hash(),
                    decided,
                    pending: Vec::new(),
                    previous_view: None,
                    is_lost: true,
                    rate_limits: Default::default(),
                    collection: None,
                },
            )
        }))
    }

    fn build_service(
        &self,
        cluster: &Arc<Cluster>,
        keys: &NodeKeys,
        participant: Participant,
    ) -> EpochsService {
        EpochsService {
            config: self.config.clone(),
            cluster: cluster.clone(),
            keys: Arc::new(keys.clone()),
            boot_nonce: self.boot_nonce,
            participant,
            history: self.history.clone(),
            pinned_table: Arc::default(),
            has_ended: Arc::default(),
            collection: Default::default(),
            plan: Arc::default(),
            planned_term: self.planned_term.clone(),
        }
    }

    fn start_api(&self, epochs: EpochsService) -> Result<ApiServer, Error> {
        let listener = self.api_listener.try_clone().map_err(Error::ApiServer)?;
        ApiServer::start(listener, epochs)
    }

    /// Dropping the result stops the server.
    fn start_http(&self, router: Router) -> Result<Runtime, Error> {
        let runtime = build_runtime("http", HTTP_NICE_INCREMENT)?;
        let listener = runtime.block_on(async {
            self.http_listener.set_nonblocking(true)?;
            tokio::net::TcpListener::from_std(self.http_listener.try_clone()?)
        });
        runtime.spawn(serve_http(listener.map_err(Error::HttpServer)?, router));
        Ok(runtime)
    }

    fn start_storage(&self, storage: Storage, inbox: Arc<Inbox>) -> Result<StorageThread, Error> {
        let (config, metrics) = (self.config.clone(), self.metrics.clone());
        let thread = StorageThread::start(storage, move |event| match event {
            StorageEvent::Synced {
                record_count,
                duration,
            } => {
                inbox.push_event(Event::Synced { record_count });
                metrics.sync_duration.observe(duration.as_secs_f64());
            }
            StorageEvent::CheckpointRequested => inbox.push_event(Event::CheckpointRequested),
            StorageEvent::Failed(cause) => {
                exit_with_failure(&build_storage_error(&config.data_directory, cause))
            }
        });
        thread.map_err(|cause| build_storage_error(&self.config.data_directory, cause))
    }

    fn build_driver(
        &mut self,
        cluster: Arc<Cluster>,
        node: NodeIndex,
        keys: &NodeKeys,
        storage: Storage,
        state: DurableState,
        kept_mesh: Option<Mesh>,
    ) -> Result<Driver, Error> {
        let inbox = Arc::new(Inbox::new(cluster.get_node_count()));
        let storage = self.start_storage(storage, inbox.clone())?;
        let clock = Clock::start();
        let replica_config = ReplicaConfig {
            cluster: cluster.clone(),
            node,
            signer: Arc::new(keys.clone()),
            seed: rand::random(),
        };
        let skips_fence =
            !state.is_lost && cluster.get_node(node).boot_nonce == Some(self.boot_nonce);
        let (chunk_file, saved_chunks) = ChunkFile::open(
            &FileDisk::share(&self.config.data_directory),
            &cluster,
            state.decided.get_height(),
        );
        let mut replica = Replica::new(replica_config.clone(), state, clock.get_now());
        if let Some(chunks) = saved_chunks {
            replica.resume_transfer(chunks);
        }
        if skips_fence {
            replica.skip_fence(self.previous_epoch, self.planned_term.lock().take());
        }
        let machine = (self.hooks.wrap_replica)(replica, replica_config);
        let status = StatusSnapshot {
            protocol: machine.get_status(),
            storage: storage.get_statistics(),
            taken_at: Instant::now(),
        };
        tracing::info!(node, role = ?status.protocol.role, height = %status.protocol.height, version = env!("CARGO_PKG_VERSION"), "node started");

        // The node stays up for the peers that it does reach.
        if let Err(error) = check_peer_families(self.config.peer_listen, cluster.get_file()) {
            tracing::error!(%error, "a peer is unreachable");
        }
        let mesh = match kept_mesh {
            Some(mut mesh) => {
                mesh.enter_epoch(cluster.clone(), node, keys, inbox.clone())?;
                mesh
            }
            None => Mesh::start(MeshConfig {
                cluster: cluster.clone(),
                node,
                keys,
                socket: self.socket.try_clone().map_err(Error::PeerSocket)?,
                inbox: inbox.clone(),
                metrics: self.metrics.clone(),
            })?,
        };
        let jobs = JobThreads::start(&inbox, &chunk_file.into())?;
        self.publisher.set_cluster(Arc::clone(&cluster));
        let shared = Arc::new(Shared {
            cluster,
            node,
            clock,
            inbox,
            metrics: self.metrics.clone(),
            publisher: self.publisher.clone(),
            pending_replies: Default::default(),
            seal_replies: broadcast::Sender::new(1),
            status: Mutex::new(Arc::new(status)),
        });
        Ok(Driver {
            machine,
            mesh,
            storage,
            jobs,
            shared,
            epoch_link: self.epoch_link.take(),
        })
    }
}
