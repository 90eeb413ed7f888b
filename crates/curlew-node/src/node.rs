//! Starts and stops a node.

use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;

use curlew_client::configuration_history;
use curlew_protocol::DurableState;
use curlew_server::{ConnectionLimits, ViewPublisher};
use curlew_types::{Cluster, View};

use crate::epoch::{Host, StopSignals};
use crate::epoch_link::EpochLink;
use crate::error::build_storage_error;
use crate::handover::Handover;
use crate::mesh::address::bind_peer_socket;
use crate::metrics::Metrics;
use crate::relay_file::persist_relay_reports;
use crate::standby::Standby;
use crate::storage::{FileDisk, Storage, StorageOptions};
use crate::threads::{build_runtime, exit_with_failure, install_panic_hook};
use crate::{Error, Hooks, Membership, NodeConfig, storage};

/// Writes the data directory of a node that has never voted. Only cluster creation may call this:
/// an existing node that starts from such a directory has forgotten its votes without knowing it.
pub fn create_genesis_directory(directory: &Path, cluster: &Cluster) -> Result<(), Error> {
    FileDisk::lock(directory)
        .map_err(storage::Error::from)
        .and_then(|disk| {
            Storage::create_genesis(disk, cluster, StorageOptions::new(rand::random()))
        })
        .map_err(|cause| build_storage_error(directory, cause))
}

/// Writes a data directory that holds `view`. It has no votes, so the disk is lost: the node serves
/// nothing before its fence, but fetches only what has changed since `view`.
pub fn restore_directory(
    directory: &Path,
    cluster: &Arc<Cluster>,
    view: View,
) -> Result<(), Error> {
    let restore = || {
        let disk = FileDisk::lock(directory)?;
        storage::check_empty(&*disk)?;
        let (storage, state) = Storage::open(disk, cluster, StorageOptions::new(rand::random()))?;
        let delta = view.get_table().diff(state.decided.get_table());
        Standby {
            storage,
            decided: state.decided,
        }
        .adopt_view(view, delta)
    };
    restore().map_err(|cause| build_storage_error(directory, cause))?;
    save_cluster_files(cluster, directory)
}

/// Runs a node until SIGTERM or SIGINT. A storage error or a panic on any thread exits the process.
///
/// Once all ports are bound, one line that starts with `listening ` goes to standard output.
pub fn run_node(config: NodeConfig) -> Result<(), Error> {
    run_node_with(config, Hooks::new(|replica, _| Box::new(replica)))
}

/// Like [`run_node`], with `hooks` applied.
pub fn run_node_with(config: NodeConfig, hooks: Hooks) -> Result<(), Error> {
    crate::memory::start_memory_release();
    install_panic_hook();
    ConnectionLimits::from_descriptor_limit().map_err(Error::ApiServer)?;
    let directory = &config.data_directory;
    let history = config.load_history()?;
    history.exit_on_storage_failure(|error| exit_with_failure(error));
    // A wrong key is reported before anything is bound or written.
    Membership::load(&config.key_file, &history.get_newest())?;
    let mut host = Host {
        socket: bind_address("peer_listen", config.peer_listen, bind_peer_socket)?,
        api_listener: bind_address("api_listen", config.api_listen, TcpListener::bind)?,
        http_listener: bind_address("http_listen", config.http_listen, TcpListener::bind)?,
        signals: StopSignals::install().map_err(Error::Signal)?,
        config: Arc::new(config.clone()),
        fetch_runtime: build_runtime("cluster-files", 0)?,
        hooks,
        initial_epoch: history.get_newest().get_epoch(),
        history,
        metrics: Arc::new(Metrics::new()),
        publisher: ViewPublisher::new(),
        boot_nonce: rand::random(),
        connections: None,
        epoch_link: None,
        previous_epoch: Default::default(),
        planned_term: Default::default(),
    };
    let (mut storage, mut state) = loop {
        let result = open_storage(directory, &host.history.get_newest());
        // The file of the log's epoch may be damaged, or `cluster_file` may have skipped an epoch.
        let is_unknown = matches!(
            &result,
            Err(Error::Storage {
                cause: storage::Error::OtherCluster(_),
                ..
            })
        );
        if !is_unknown || !host.fetch_missing_files()? {
            break result?;
        }
    };
    let mut cluster = host.history.get_newest();
    let mut membership = Membership::load(&config.key_file, &cluster)?;
    // The log needs its epoch's file even if `cluster_file` is replaced with a later one.
    save_cluster_files(&cluster, directory)?;
    let relay_file = persist_relay_reports(directory, host.publisher.get_relay_registry().clone())?;
    announce_addresses(&config);

    let enter_epoch = |handover: Handover, storage: &mut Storage, cluster: &Cluster, node| {
        (handover.enter_epoch(storage, cluster, node))
            .map_err(|cause| build_storage_error(directory, cause))
    };
    if state.cluster_hash != cluster.get_hash() {
        state = enter_epoch(
            Handover::from_state(&state),
            &mut storage,
            &cluster,
            membership.node,
        )?
        .state;
    }
    while let Some((stopped_storage, handover)) =
        host.run_epoch(cluster, membership, storage, state)?
    {
eprintln!("XT stopped {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        (storage, cluster) = (stopped_storage, host.history.get_newest());
        membership = Membership::load(&config.key_file, &cluster)?;
eprintln!("XT keys {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        let entered = enter_epoch(handover, &mut storage, &cluster, membership.node)?;
eprintln!("XT entered {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        host.epoch_link = EpochLink::new(host.publisher.get_view(), &entered, &cluster);
        state = entered.state;
        // Only an epoch that has ended before its first publication leaves that to the next.
        state
            .previous_view
            .take_if(|_| host.publisher.get_view().is_some());
    }
    drop(relay_file);
    tracing::info!("node stopped");
    Ok(())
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

fn save_cluster_files(cluster: &Cluster, directory: &Path) -> Result<(), Error> {
    configuration_history::save_files(cluster, &*FileDisk::share(directory))
        .map_err(|cause| build_storage_error(directory, cause.into()))
}

fn open_storage(
    directory: &Path,
    cluster: &Arc<Cluster>,
) -> Result<(Storage, DurableState), Error> {
    FileDisk::lock(directory)
        .map_err(storage::Error::from)
        .and_then(|disk| Storage::open(disk, cluster, StorageOptions::new(rand::random())))
        .map_err(|cause| build_storage_error(directory, cause))
}

fn announce_addresses(config: &NodeConfig) {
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
}
