//! Starts the gateway's tasks, and replaces each session that ends.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use curlew_client::follower::{FollowerConfig, Freshness, watch_upstream_addresses};
use curlew_client::{Client, ClientConfig, Error, Writer};
use curlew_server::serve_http;
use curlew_storage::view_store::ViewStore;
use curlew_table::DEFAULT_ORIGIN_ID;
use curlew_types::OperatorKey;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::GatewayConfig;
use crate::claim_log::ClaimLog;
use crate::claims::Claims;
use crate::directories::get_gateways_directory;
use crate::handshake::{Connection, HANDSHAKE_TIMEOUT, Parameters, has_notification, open_session};
use crate::import::Importer;
use crate::monitor::{Monitor, build_router};
use crate::origin_import::OriginImporter;
use crate::protection::{is_local, list_host_addresses};
use crate::retry::RETRY_INTERVAL;
use crate::rib::Rib;
use crate::session::run_session;
use crate::state::SharedState;
use crate::submissions::wait_for_fresh_view;
use crate::views::ViewFollower;

/// Runs until an error that no retry removes. Needs a multi-threaded runtime.
///
/// Dropping the future closes the session without a NOTIFICATION, which is a graceful restart.
pub async fn run_gateway(
    config: GatewayConfig,
    client: Client,
    client_config: &ClientConfig,
) -> Result<Infallible> {
    check_control_prefixes(&config, &client)?;
    let directory = get_gateways_directory(&client).join(format!(
        "{}-{}",
        config.peer.ip(),
        config.listen.unwrap_or(config.peer).port(),
    ));
    let (import, mut claims) = if config.import {
        let key = client_config.load_operator_key()?;
        let (log, mut claims) = ClaimLog::open(&directory)?;
        claims.operator_id = key.get_operator_id();
        (Some((key, log)), claims)
    } else {
        (None, Claims::default())
    };
    let view_directory = directory.join(format!("view-{}", config.router_id));
    client.get_connector().complete_history().await;
    let cluster = client.get_connector().get_history().get_newest();
    claims.origin_id = (config.origin.as_deref())
        .map(|name| cluster.find_origin_id(name))
        .transpose()
        .map_err(|error| Error::InvalidRequest(error.to_string()))?
        .filter(|origin_id| *origin_id != DEFAULT_ORIGIN_ID);
    let open_store = || block_in_place(|| ViewStore::open(&view_directory, &cluster));
    let store = config.export.then(open_store).transpose()?;
    let stored_time_us = store.as_ref().and_then(ViewStore::estimate_cluster_time_us);
    let monitor = Arc::new(Monitor::new(Freshness::new(stored_time_us)));
    let listener = bind_listener(config.listen).await?;
    let mut tasks = JoinSet::new();
    if let Some(listener) = bind_listener(config.http_listen).await? {
        tracing::info!(address = %listener.local_addr()?, "serving metrics and readiness");
        tasks.spawn(wait_for_error(serve_http(
            listener,
            build_router(monitor.clone()),
        )));
    }
    let (upstream_addresses, address_task) =
        watch_upstream_addresses(&FollowerConfig::new(client.get_connector().clone()));
    tasks.spawn(wait_for_error(address_task));

    let follower =
        ViewFollower::start(&client, store, monitor.clone(), config.grace_period).await?;
    let route_count = follower.get_view().get_table().get_route_count();
    tracing::info!(route_count, "read the certified table");
    let (view_sender, views) = watch::channel(follower.get_view().clone());
    let follower_status = follower.watch_status();
    tasks.spawn(follower.follow_views(view_sender));
    let grace_ends_at = Instant::now() + config.grace_period;
    let claimed_rib = Arc::new(Rib::new(claims.iter_announced_prefixes(), grace_ends_at));
    let rib = match claims.origin_id {
        Some(_) => Arc::default(),
        None => claimed_rib.clone(),
    };
    let state = SharedState {
        client,
        rib: monitor.rib.get_or_init(|| rib).clone(),
        claims: Arc::new(Mutex::new(claims)),
        views,
        upstream_addresses,
        follower_status,
        monitor,
    };
    if let Some((key, log)) = import {
        let (state, is_exporting) = (state.clone(), config.export);
        tasks.spawn(async move {
            let monitor = state.monitor.clone();
            let writer = open_writer(&state, key).await?;
            let Err(error) = match writer.get_origin_id() {
                DEFAULT_ORIGIN_ID => Importer::new(state, log, writer).import_routes().await,
                _ => import_origin(state, log, writer, claimed_rib, grace_ends_at).await,
            };
            // The export needs no operator key, so it outlasts a revocation.
            if !is_exporting || !matches!(error.downcast_ref(), Some(Error::Unauthorized(_))) {
                return Err(error);
            }
            tracing::error!(%error, "the import has stopped; still exporting");
            monitor.import_error.get_or_init(|| error.to_string());
            std::future::pending().await
        });
    }
    let endpoint = Endpoint { config, listener };
    tokio::select! {
        Some(result) = tasks.join_next() => result?,
        never = endpoint.run_sessions(&state) => Ok(never),
    }
}

fn check_control_prefixes(config: &GatewayConfig, client: &Client) -> Result<()> {
    if !config.export || !config.control_prefixes.is_empty() {
        return Ok(());
    }
    let host_addresses = list_host_addresses()?;
    let nodes = client.get_connector().get_node_addresses().iter();
    match (nodes.map(|node| node.ip().to_canonical())).find(|node| !is_local(*node, &host_addresses)) {
        Some(node) => Err(Error::InvalidRequest(format!(
            "--export needs --control-prefix, since the node {node} is on another host: name the next \
             hops and tunnel endpoints on the way to the nodes, or the nodes' subnet if there are none. \
             An export that covers these or a node is withheld, unless --node-route names the \
             router's own route to them"
        ))
        .into()),
        None => Ok(()),
    }
}

/// Returns once the views are fresh, and fails if the operator may not write the gateway's origin.
async fn open_writer(state: &SharedState, key: OperatorKey) -> Result<Writer> {
    wait_for_fresh_view(&state.client, &mut state.views.clone()).await?;
    let origin_id = state.claims.lock().origin_id.unwrap_or(DEFAULT_ORIGIN_ID);
    let writer = Writer::open_for_origin(state.client.clone(), key, origin_id)?;
    writer.build_policy_check().map(drop)?;
    Ok(writer)
}

/// `claimed_rib` holds what `log` claims in `default`. A second importer withdraws that when the
/// origin's importer empties it.
async fn import_origin(
    state: SharedState,
    log: ClaimLog,
    writer: Writer,
    claimed_rib: Arc<Rib>,
    grace_ends_at: Instant,
) -> Result<Infallible> {
    if state.claims.lock().iter_prefixes().next().is_none() {
        let importer = OriginImporter::new(state, writer, grace_ends_at, None);
        return importer.import_routes().await;
    }
    let default_writer = Writer::open(state.client.clone(), writer.get_key().clone())?;
    let default_state = SharedState {
        rib: claimed_rib.clone(),
        monitor: Arc::new(Monitor::new(Freshness::new(None))),
        ..state.clone()
    };
    let mut tasks = JoinSet::new();
    tasks.spawn(Importer::new(default_state, log, default_writer).import_routes());
    tokio::select! {
        Some(result) = tasks.join_next() => result?,
        result = OriginImporter::new(state, writer, grace_ends_at, Some(claimed_rib)).import_routes() => result,
    }
}

async fn bind_listener(address: Option<SocketAddr>) -> Result<Option<TcpListener>> {
    let Some(address) = address else {
        return Ok(None);
    };
    (TcpListener::bind(address).await.map(Some))
        .with_context(|| format!("cannot listen on {address}"))
}

async fn wait_for_error(task: impl Future<Output = io::Result<()>>) -> Result<Infallible> {
    task.await?;
    std::future::pending().await
}

struct Endpoint {
    config: GatewayConfig,
    listener: Option<TcpListener>,
}

impl Endpoint {
    async fn run_sessions(&self, state: &SharedState) -> Infallible {
        let (mut replacement, mut is_restart) = (None, true);
        loop {
            let (connection, parameters) = match replacement.take() {
                Some(session) => session,
                None => tokio::select! {
                    session = self.establish_session(is_restart) => session,
                    never = expire_routes(&state.rib) => return never,
                },
            };
            is_restart = false;
            tracing::info!(peer = %self.config.peer.ip(), families = ?parameters.families, "session established");
            let metrics = &state.monitor.metrics;
            state.rib.start_session();
            metrics.sessions.inc();
            metrics.session_established.set(1);
            tokio::select! {
                error = run_session(connection, &parameters, state) => {
                    tracing::warn!(error = format!("{error:#}"), "session ended");
                    // RFC 4724 section 4.
                    if has_notification(&error) {
                        state.rib.remove_all_routes();
                    }
                }
                // A peer that has restarted connects before its old connection times out.
                session = self.establish_session(false), if self.listener.is_some() => {
                    replacement = Some(session);
                }
            }
            metrics.session_established.set(0);
            metrics.exported_routes.set(0);
            state
                .rib
                .mark_stale(Instant::now() + parameters.retention_time);
            if self.listener.is_none() {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    async fn establish_session(&self, is_restart: bool) -> (Connection, Parameters) {
        let mut last_error = String::new();
        loop {
            let attempt =
                async { open_session(self.open_stream().await?, &self.config, is_restart).await };
            match attempt.await.map_err(|error| format!("{error:#}")) {
                Ok(session) => return session,
                Err(error) if error == last_error => {}
                Err(error) => {
                    tracing::warn!(peer = %self.config.peer.ip(), error, "cannot establish a session; still trying");
                    last_error = error;
                }
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn open_stream(&self) -> Result<TcpStream> {
        let peer = self.config.peer;
        if let Some(listener) = &self.listener {
            let mut has_warned = false;
            loop {
                let (stream, source) = listener.accept().await?;
                if source.ip().to_canonical() == peer.ip().to_canonical() {
                    return Ok(stream);
                }
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%source, expected = %peer.ip(), "refusing connections from other addresses");
                }
            }
        }
        let socket = match peer {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        if let Some(address) = self.config.source_address {
            (socket.bind((address, 0).into()))
                .with_context(|| format!("cannot bind to {address}"))?;
        }
        let stream = (timeout(HANDSHAKE_TIMEOUT, socket.connect(peer)).await)
            .with_context(|| format!("no connection within {HANDSHAKE_TIMEOUT:?}"))?;
        Ok(stream?)
    }
}

/// Runs while there is no session. A session removes stale routes at its End-of-RIB marker.
async fn expire_routes(rib: &Rib) -> Infallible {
    while let Some(expires_at) = rib.remove_expired_routes(Instant::now()) {
        sleep_until(expires_at).await;
    }
    std::future::pending().await
}
