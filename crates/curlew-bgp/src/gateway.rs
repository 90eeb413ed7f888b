//! Starts the gateway's tasks, and replaces each session that ends.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_client::{Client, ClientConfig, Error, ViewWatch, Writer};
use curlew_types::View;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::GatewayConfig;
use crate::claims::{ClaimLog, Claims};
use crate::handshake::{Connection, HANDSHAKE_TIMEOUT, Parameters, open_session};
use crate::import::Importer;
use crate::rib::Rib;
use crate::session::run_session;

/// Pause before another attempt to reach the peer or the cluster.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A healthy cluster certifies several views a second.
const VIEW_WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct SharedState {
    pub rib: Arc<Rib>,
    pub claims: Arc<Mutex<Claims>>,
    pub views: watch::Receiver<View>,
}

/// Runs until an error that no retry removes. Needs a multi-threaded runtime.
///
/// Dropping the future closes the session without a NOTIFICATION, which is a graceful restart.
pub async fn run_gateway(
    config: GatewayConfig,
    client: Client,
    client_config: &ClientConfig,
) -> Result<Infallible> {
    let state_directory = &client_config.state_directory;
    let (import, claims) = if config.import {
        let key = client_config.load_operator_key()?;
        let cluster_id = client.get_cluster().get_file().cluster_id;
        let (address, port) = (
            config.peer.ip(),
            config.listen.unwrap_or(config.peer).port(),
        );
        let directory = state_directory.join(format!("{cluster_id}.bgp/{address}-{port}"));
        let (log, claims) = ClaimLog::open(&directory)?;
        (Some((key, log)), claims)
    } else {
        (None, Claims::default())
    };
    let listener = match config.listen {
        Some(address) => Some(
            (TcpListener::bind(address).await)
                .with_context(|| format!("cannot listen on {address}"))?,
        ),
        None => None,
    };

    // An older table would undo changes in a router that has kept the routes of an earlier session.
    retry_read(|| client.read_fresh_certificate()).await?;
    let import = match import {
        Some((key, log)) => Some((log, Writer::open(client.clone(), key)?)),
        None => None,
    };
    let view_watch = retry_read(|| client.watch_views()).await?;
    let route_count = view_watch.get_view().get_table().get_route_count();
    tracing::info!(route_count, "read the certified table");
    let (view_sender, views) = watch::channel(view_watch.get_view().clone());
    let state = SharedState {
        rib: Arc::new(Rib::new(
            claims.iter_prefixes(),
            Instant::now() + config.grace_period,
        )),
        claims: Arc::new(Mutex::new(claims)),
        views,
    };
    let mut tasks = JoinSet::new();
    tasks.spawn(follow_views(view_watch, view_sender));
    if let Some((log, writer)) = import {
        tasks.spawn(Importer::new(state.clone(), log, writer).import_routes());
    }
    let endpoint = Endpoint { config, listener };
    tokio::select! {
        Some(result) = tasks.join_next() => result?,
        never = endpoint.run_sessions(&state) => Ok(never),
    }
}

fn is_permanent(error: &Error) -> bool {
    matches!(
        error,
        Error::Unauthorized(_) | Error::InvalidConfig { .. } | Error::Tls(_) | Error::Io(_)
    )
}

/// Repeats `read` until it succeeds or fails permanently.
pub async fn retry_read<T, F: Future<Output = Result<T, Error>>>(
    read: impl Fn() -> F,
) -> Result<T> {
    loop {
        match read().await {
            Err(error) if !is_permanent(&error) => {
                tracing::warn!(%error, "waiting for the cluster")
            }
            result => return Ok(result?),
        }
        sleep(RETRY_INTERVAL).await;
    }
}

async fn follow_views(
    mut view_watch: ViewWatch,
    sender: watch::Sender<View>,
) -> Result<Infallible> {
    loop {
        let height = view_watch.get_view().get_height();
        let warn_periodically = async {
            loop {
                sleep(VIEW_WARNING_INTERVAL).await;
                tracing::warn!(%height, "the view is stale: the reachable nodes may be cut off from the quorum");
            }
        };
        let result = tokio::select! {
            result = view_watch.wait_for_view() => result,
            result = warn_periodically => result,
        };
        match result {
            Ok(()) => _ = sender.send_replace(view_watch.get_view().clone()),
            Err(error) if is_permanent(&error) => return Err(error.into()),
            Err(error) => tracing::warn!(%error, %height, "cannot follow the table"),
        }
    }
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
            tokio::select! {
                error = run_session(connection, &parameters, state) => {
                    tracing::warn!(error = format!("{error:#}"), "session ended");
                }
                // A peer that has restarted connects before its old connection times out.
                session = self.establish_session(false), if self.listener.is_some() => {
                    replacement = Some(session);
                }
            }
            state
                .rib
                .mark_stale(Instant::now() + self.config.grace_period);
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
