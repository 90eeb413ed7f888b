//! Accepts connections, and keeps those of readers off the writers' runtime.
//!
//! An established connection starts on the reader threads, and moves to the writers' runtime at its first call
//! outside the `Views` service. `Views` calls always run on the reader threads.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use arc_swap::ArcSwap;
use curlew_rpc::transport::{Repoll, TaskGroup};
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tonic::body::Body;
use tonic::service::Routes;
use tower::ServiceExt;

use super::access::{AccessControl, Restrictions};
use super::batched_stream::BatchedStream;
use super::caller::RemoteCaller;
use super::feed::Feed;
use super::handshake::Handshaker;
use super::request_body::{MAX_CLUSTER_FILE_BYTES, MAX_MESSAGE_BYTES, MessageReader};
use super::response_body::ResponseBody;
use super::service::ViewServer;
use super::{Caller, Runtimes, ServerMetrics};
use crate::limits::{Account, Budget, Charge, Listener, Overflow, Peer};

const VIEWS_PATH_PREFIX: &str = "/curlew.v1.Views/";
const GET_CLUSTER_FILE_PATH: &str = "/curlew.v1.ClusterFiles/GetClusterFile";
const ADD_CLUSTER_FILE_PATH: &str = "/curlew.v1.ClusterFiles/AddClusterFile";
const SUBSCRIBE_PATH: &str = "/curlew.v1.Views/Subscribe";
/// This service bounds the requests that it has decoded. Its methods stream, except [`SUBMIT_PATH`].
const UPDATES_PATH_PREFIX: &str = "/curlew.v1.Updates/";
const SUBMIT_PATH: &str = "/curlew.v1.Updates/Submit";
/// A message of this service can hold a whole table. It is read only if an administrator sent it.
const EPOCHS_PATH_PREFIX: &str = "/curlew.v1.Epochs/";
const REFLECTION_PATH_PREFIX: &str = "/grpc.reflection.";
/// Charged while a reflection call is open, for its buffers and the responses that it has queued.
const REFLECTION_CALL_BYTES: usize = 64 << 10;

/// A silent peer is pinged after this long, and disconnected after as long again.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Most open calls on one connection.
const MAX_STREAM_COUNT: u32 = 4096;
/// HTTP/2 receive window of a call. It fits the largest request.
const CALL_WINDOW_BYTES: u32 = 2 << 20;
/// A call whose handler does not read leaves as much to the others.
const CONNECTION_WINDOW_BYTES: u32 = 2 * CALL_WINDOW_BYTES;
// h2 charges each unread small frame up to 256 bytes, and closes the connection at half the window.
// A unary call has one such frame, and `BatchedStream` bounds those of a streaming call.
const _: () = assert!(MAX_STREAM_COUNT * 256 <= CONNECTION_WINDOW_BYTES / 4);
/// Unsent bytes at which HTTP/2 (per call) and the kernel (per connection) stop taking more. Data
/// that waits there cannot be merged with later deltas.
const MAX_UNSENT_BYTES: u32 = 64 << 10;
/// Limit on a `Views` call until its response starts.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// Limits over all connections.
const MAX_CALL_COUNT: usize = 32 << 10;
const MAX_INCOMPLETE_REQUEST_BYTES: usize = 128 << 20;
const MAX_UNSENT_RESPONSE_BYTES: usize = 96 << 20;
/// A connection that holds less than this does not count toward those limits.
const CALL_GRANULARITY: usize = 4;
const BYTE_GRANULARITY: usize = 16 << 10;

pub(super) struct Budgets {
    connections: Arc<Budget>,
    calls: Arc<Budget>,
    request_bytes: Arc<Budget>,
    response_bytes: Arc<Budget>,
}

impl Budgets {
    #[rustfmt::skip]
    pub fn new(max_connection_count: usize, metrics: &ServerMetrics) -> Self {
        let build_budget = |name, capacity, granularity| {
            Arc::new(Budget::new(name, capacity, metrics).with_granularity(granularity))
        };
        let connections = Budget::new("max_connection_count", max_connection_count, metrics)
            .with_overflow(Overflow::EvictLeastRecentlyActive)
            .with_gauge(&metrics.connections);
        Self {
            connections: Arc::new(connections),
            calls: build_budget("max_call_count", MAX_CALL_COUNT, CALL_GRANULARITY),
            request_bytes: build_budget("max_incomplete_request_bytes", MAX_INCOMPLETE_REQUEST_BYTES, BYTE_GRANULARITY),
            response_bytes: build_budget("max_unsent_response_bytes", MAX_UNSENT_RESPONSE_BYTES, BYTE_GRANULARITY),
        }
    }
}

pub(super) struct Acceptor {
    pub handshaker: Arc<Handshaker>,
    pub budgets: Budgets,
    pub access: AccessControl,
    pub routes: ArcSwap<Routes>,
    pub views: ViewServer,
    pub feed: Arc<Feed>,
    pub writer_runtime: Handle,
    pub reader_runtime: Handle,
    pub runtimes: Weak<Runtimes>,
    pub metrics: ServerMetrics,
    pub shutdown: CancellationToken,
}

impl Acceptor {
    pub async fn accept_connections(self: Arc<Self>, mut listener: Listener) {
        loop {
            let (stream, address, descriptor) = listener.accept_connection().await;
            let acceptor = Arc::clone(&self);
            tokio::spawn(async move {
                if let Err(error) = acceptor.admit_connection(stream, address, descriptor).await {
                    acceptor.metrics.failed_handshakes.inc();
                    tracing::debug!(%address, %error, "TLS handshake failed");
                }
            });
        }
    }

    async fn admit_connection(
        self: &Arc<Self>,
        stream: TcpStream,
        address: IpAddr,
        descriptor: OwnedSemaphorePermit,
    ) -> io::Result<()> {
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        let anonymous = Peer::new(0, address, &self.shutdown);
        let policy = self.access.get_policy();
        let config = Arc::clone(&policy.tls_config);
        let handshake = (self.handshaker).run_handshake(config, stream, descriptor, anonymous);
        let (stream, descriptor, credential_id) = handshake.await?;
        let peer = Peer::new(credential_id, address, &self.shutdown);
        let charge = (self.budgets.connections.charge_unit(&peer)).map_err(io::Error::other)?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let restrictions = self.access.register_connection(&policy, &peer, chain)?;
        self.spawn_connection(stream, peer, restrictions, (charge, descriptor));
        Ok(())
    }

    fn spawn_connection(
        self: &Arc<Self>,
        stream: TlsStream<TcpStream>,
        peer: Arc<Peer>,
        restrictions: Restrictions,
        permit: (Charge, OwnedSemaphorePermit),
    ) {
        // The connection's task runs its reads, so they wake no thread and their responses leave together.
        let (reader_calls, mut call_driver) = TaskGroup::new();
        let stream = BatchedStream::new(stream);
        stream.register_socket(&self.reader_runtime);
        let executor = Executor(Arc::new(ConnectionState {
            reader_calls,
            restrictions,
            acceptor: Arc::clone(self),
            calls: self.budgets.calls.open_account(&peer),
            caller: Arc::new(RemoteCaller {
                peer: Arc::clone(&peer),
                request_bytes: self.budgets.request_bytes.open_account(&peer),
                response_bytes: self.budgets.response_bytes.open_account(&peer),
                feed: Arc::clone(&self.feed),
                reader_runtime: self.reader_runtime.clone(),
            }),
            is_writer: AtomicBool::new(false),
        }));
        let service = hyper::service::service_fn({
            let executor = executor.clone();
            move |request| match executor.admit_call(request) {
                Ok(call) => call.left_future(),
                Err(status) => std::future::ready(Ok(status.into_http())).right_future(),
            }
        });
        let connection = http2::Builder::new(executor.clone())
            .timer(TokioTimer::new())
            .auto_date_header(false)
            .keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_INTERVAL)
            .max_concurrent_streams(MAX_STREAM_COUNT)
            // A client that fails over cancels all its calls at once.
            .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
            .initial_stream_window_size(CALL_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_send_buf_size(MAX_UNSENT_BYTES as usize)
            .serve_connection(TokioIo::new(stream.clone()), service);
        let mut connection = Box::pin(
            peer.closure
                .clone()
                .run_until_cancelled_owned(stream.clone().drive_connection(Box::pin(connection))),
        );
        self.reader_runtime.spawn(async move {
            let is_open = if std::env::var_os("CX_ORDER").is_some() {
              let (mut calls, mut connection) = (Repoll::new(&mut call_driver), Repoll::new(&mut connection));
              Repoll::new(std::future::poll_fn(|context| {
                if calls.poll_unpin(context).is_ready() || connection.poll_unpin(context).is_ready() {
                    Poll::Ready(false)
                } else if executor.is_writer() {
                    Poll::Ready(true)
                } else {
                    Poll::Pending
                }
              })).await
            } else { Repoll::new(std::future::poll_fn(|context| {
                if connection.poll_unpin(context).is_ready() {
                    Poll::Ready(false)
                } else if executor.is_writer() {
                    Poll::Ready(true)
                } else {
                    // Pending for as long as `executor` exists.
                    call_driver.poll_unpin(context).map(|()| false)
                }
            })).await };
            if is_open {
                let acceptor = &executor.0.acceptor;
                stream.register_socket(&acceptor.writer_runtime);
                acceptor.spawn_writer_task(async move {
                    let _permit = permit;
                    connection.await
                });
            }
            // Open reads and subscriptions stay on the reader threads.
            tokio::spawn(call_driver);
        });
    }

    /// Drops `task` if the server has stopped.
    fn spawn_writer_task(&self, task: impl Future + Send + 'static) {
        if let Some(owner) = self.runtimes.upgrade() {
            self.writer_runtime.spawn(task.map(|_| drop(owner)));
        }
    }
}

/// Runs the calls of one connection.
#[derive(Clone)]
struct Executor(Arc<ConnectionState>);

struct ConnectionState {
    restrictions: Restrictions,
    acceptor: Arc<Acceptor>,
    caller: Arc<RemoteCaller>,
    calls: Arc<Account>,
    /// Set at the first call outside the `Views` service.
    is_writer: AtomicBool,
    /// Takes the calls that start before that. HTTP/2 admits [`MAX_STREAM_COUNT`] at a time.
    reader_calls: TaskGroup,
}

impl Executor {
    fn is_writer(&self) -> bool {
        self.0.is_writer.load(Ordering::Relaxed)
    }

    /// Charges the call, its request and its response to this connection.
    fn admit_call(
        &self,
        mut request: Request<Incoming>,
    ) -> Result<impl Future<Output = Result<Response<Body>, Infallible>> + use<>, Status> {
        if self.0.restrictions.has_token && request.uri().path() != ADD_CLUSTER_FILE_PATH {
            let message =
                "a coordinator's token in place of a credential allows only AddClusterFile";
            return Err(Status::permission_denied(message));
        }
        if let Some(key) = self.0.restrictions.retired_key {
            if request.uri().path() != GET_CLUSTER_FILE_PATH {
                let message = format!("epoch {} has removed this node key", key.removal_epoch);
                return Err(Status::permission_denied(message));
            }
            request.extensions_mut().insert(key);
        }
        let (state, path) = (&self.0, request.uri().path());
        let call = Arc::new(state.calls.charge_amount(1)?);
        let caller = &state.caller;
        let peer = Arc::clone(&caller.peer);
        peer.record_activity();
        let is_administrative = path.starts_with(EPOCHS_PATH_PREFIX);
        let is_update = path.starts_with(UPDATES_PATH_PREFIX);
        let is_reflection = path.starts_with(REFLECTION_PATH_PREFIX);
        let is_update_stream = is_update && path != SUBMIT_PATH;
        let max_message_bytes = match path {
            ADD_CLUSTER_FILE_PATH => MAX_CLUSTER_FILE_BYTES,
            _ => MAX_MESSAGE_BYTES,
        };
        let unsent_bytes = (!is_administrative && path != SUBSCRIBE_PATH)
            .then(|| Arc::clone(&caller.response_bytes));
        let buffer_charge = is_reflection.then(|| caller.charge_response(REFLECTION_CALL_BYTES));
        let _buffer_charge = buffer_charge.transpose()?;
        let header_bytes = (request.headers().iter())
            .map(|(name, value)| name.as_str().len() + value.len())
            .sum();
        let request_charge = Arc::new(Mutex::new(caller.charge_request(header_bytes)?));
        // A decoded request may wait in a queue until its response starts.
        let decoded_request_charge = (!is_update).then(|| Arc::clone(&request_charge));
        let request = request.map(Body::new).map(|body| {
            if is_administrative {
                return body;
            }
            let reader = MessageReader::new(body, max_message_bytes, request_charge);
            if !is_reflection {
                return reader.into_body(is_update_stream);
            }
            let (body, task) = reader.into_queued_body();
            state.acceptor.spawn_writer_task(task);
            body
        });
        Ok(self.dispatch_call(request).map_ok(move |response| {
            drop(decoded_request_charge);
            let (mut parts, body) = response.into_parts();
            let body = ResponseBody {
                body,
                peer,
                call,
                unsent_bytes,
                _buffer_charge,
            };
            body.limit_status_message(&mut parts.headers);
            Response::from_parts(parts, Body::new(body))
        }))
    }

    fn dispatch_call(
        &self,
        mut request: Request<Body>,
    ) -> BoxFuture<'static, Result<Response<Body>, Infallible>> {
        let acceptor = &self.0.acceptor;
        if !request.uri().path().starts_with(VIEWS_PATH_PREFIX) {
            self.0.is_writer.store(true, Ordering::Relaxed);
            let caller: Arc<dyn Caller> = self.0.caller.clone();
            request.extensions_mut().insert(caller);
            return Routes::clone(&acceptor.routes.load())
                .oneshot(request)
                .boxed();
        }
        request
            .extensions_mut()
            .insert(Arc::clone(&self.0.caller.peer));
        let read = acceptor.views.start_call(request);
        let read = async {
            timeout(READ_TIMEOUT, read).await.unwrap_or_else(|_| {
                let message = format!("the read took more than {READ_TIMEOUT:?}");
                Ok(Status::deadline_exceeded(message).into_http())
            })
        };
        if !self.is_writer() {
            return read.boxed();
        }
        AbortOnDropHandle::new(acceptor.reader_runtime.spawn(read))
            .unwrap_or_else(|error| Ok(Status::internal(error.to_string()).into_http()))
            .boxed()
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, call: F) {
        if self.is_writer() {
            self.0.acceptor.spawn_writer_task(call);
        } else {
            self.0.reader_calls.add_future(call.boxed());
        }
    }
}
