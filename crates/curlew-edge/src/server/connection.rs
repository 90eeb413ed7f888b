//! Accepts connections, and keeps those of readers off the writers' runtime.
//!
//! An established connection starts on the reader threads, and moves to the writers' runtime at its first call
//! outside the `Views` service. `Views` calls always run on the reader threads.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use curlew_client::proto::views_server::ViewsServer;
use curlew_client::transport::{Repoll, TaskGroup};
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use http_body_util::{BodyStream, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::server::conn::http2;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tonic::body::Body;
use tonic::service::Routes;
use tower::{Service, ServiceExt};

use super::Runtimes;
use super::batched_stream::BatchedStream;
use super::handshake::Handshaker;
use super::metrics::{GaugePermit, ServerMetrics};
use super::request_body::{MAX_INCOMPLETE_REQUEST_BYTES, RequestBody};
use super::service::ViewService;

const VIEWS_PATH_PREFIX: &str = "/curlew.v1.Views/";
const SUBSCRIBE_PATH: &str = "/curlew.v1.Views/Subscribe";
/// A request of this service can hold a whole table. It is read only if an administrator sent it.
const EPOCHS_PATH_PREFIX: &str = "/curlew.v1.Epochs/";

/// Most TLS handshakes on the handshake thread. Further connections wait in the listen backlog.
const MAX_HANDSHAKE_COUNT: usize = 1024;
/// Pause after a failed `accept`, which would otherwise fail again at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A silent peer is pinged after this long, and disconnected after as long again.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Most open calls on one connection.
const MAX_STREAM_COUNT: u32 = 4096;
/// HTTP/2 receive window of a call and of a connection. It fits the largest request.
const RECEIVE_WINDOW_BYTES: u32 = 2 << 20;
// h2 charges each unread small frame up to 256 bytes, and closes the connection at half the window.
const _: () = assert!(MAX_STREAM_COUNT * 256 <= RECEIVE_WINDOW_BYTES / 2);
/// Unsent bytes at which HTTP/2 (per call) and the kernel (per connection) stop taking more. Data
/// that waits there cannot be merged with later deltas.
const MAX_UNSENT_BYTES: u32 = 64 << 10;
/// Most `Views` calls that have not started their response, over all connections.
const MAX_READ_COUNT: usize = 8192;
/// Limit on a `Views` call until its response starts.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// Most bytes of large read responses that their readers have not taken yet, over all connections.
const MAX_UNSENT_RESPONSE_BYTES: usize = 96 << 20;
/// Smaller responses do not count toward [`MAX_UNSENT_RESPONSE_BYTES`].
const LARGE_RESPONSE_BYTES: usize = 16 << 10;

pub(super) struct Acceptor {
    handshaker: Arc<Handshaker>,
    routes: Routes,
    views: ViewsServer<ViewService>,
    writer_runtime: Handle,
    reader_runtime: Handle,
    runtimes: Weak<Runtimes>,
    metrics: ServerMetrics,
    shutdown: CancellationToken,
    reads: Semaphore,
    request_bytes: Arc<Semaphore>,
    response_bytes: Arc<Semaphore>,
}

impl Acceptor {
    /// The current runtime becomes the writers' runtime.
    pub fn new(
        tls_config: rustls::ServerConfig,
        routes: Routes,
        views: ViewsServer<ViewService>,
        reader_runtime: Handle,
        runtimes: Weak<Runtimes>,
        metrics: ServerMetrics,
        shutdown: CancellationToken,
    ) -> Self {
        Self {
            handshaker: Handshaker::new(tls_config, reader_runtime.clone()),
            routes,
            views,
            writer_runtime: Handle::current(),
            reader_runtime,
            runtimes,
            metrics,
            shutdown,
            reads: Semaphore::new(MAX_READ_COUNT),
            request_bytes: Arc::new(Semaphore::new(MAX_INCOMPLETE_REQUEST_BYTES)),
            response_bytes: Arc::new(Semaphore::new(MAX_UNSENT_RESPONSE_BYTES)),
        }
    }

    pub async fn accept_connections(
        self: Arc<Self>,
        listener: TcpListener,
        max_connection_count: usize,
        handshake_runtime: Handle,
    ) {
        let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
        while let Ok(handshake_permit) = Arc::clone(&handshakes).acquire_owned().await {
            let (stream, peer_address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let Some(permit) =
                GaugePermit::try_acquire(&self.metrics.connections, max_connection_count)
            else {
                self.metrics.refusals.inc();
                continue;
            };
            let acceptor = Arc::clone(&self);
            handshake_runtime.spawn(async move {
                match acceptor.run_handshake(stream, handshake_permit).await {
                    Ok(stream) => acceptor.spawn_connection(stream, permit),
                    Err(error) => {
                        acceptor.metrics.failed_handshakes.inc();
                        tracing::debug!(%peer_address, %error, "TLS handshake failed");
                    }
                }
            });
        }
    }

    async fn run_handshake(
        &self,
        stream: TcpStream,
        permit: OwnedSemaphorePermit,
    ) -> io::Result<TlsStream<TcpStream>> {
        stream.set_nodelay(true)?;
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        Arc::clone(&self.handshaker)
            .run_handshake(stream, permit)
            .await
    }

    fn spawn_connection(self: Arc<Self>, stream: TlsStream<TcpStream>, permit: GaugePermit) {
        // The connection's task runs its reads, so they wake no thread and their responses leave together.
        let (reader_calls, mut call_driver) = TaskGroup::new();
        let stream = BatchedStream::new(stream);
        stream.register_socket(&self.reader_runtime);
        let executor = Executor(Arc::new(ConnectionState {
            reader_calls,
            acceptor: Arc::clone(&self),
            is_writer: AtomicBool::new(false),
        }));
        let service = hyper::service::service_fn({
            let executor = executor.clone();
            move |request| executor.dispatch_call(request)
        });
        let connection = http2::Builder::new(executor.clone())
            .timer(TokioTimer::new())
            .auto_date_header(false)
            .keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_INTERVAL)
            .max_concurrent_streams(MAX_STREAM_COUNT)
            // A client that fails over cancels all its calls at once.
            .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
            .initial_stream_window_size(RECEIVE_WINDOW_BYTES)
            .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
            .max_send_buf_size(MAX_UNSENT_BYTES as usize)
            .serve_connection(TokioIo::new(stream.clone()), service);
        let mut connection = Box::pin(
            self.shutdown
                .clone()
                .run_until_cancelled_owned(stream.clone().drive_connection(Box::pin(connection))),
        );
        self.reader_runtime.spawn(async move {
            let is_open = Repoll::new(std::future::poll_fn(|context| {
                if connection.poll_unpin(context).is_ready() {
                    Poll::Ready(false)
                } else if executor.is_writer() {
                    Poll::Ready(true)
                } else {
                    // Pending for as long as `executor` exists.
                    call_driver.poll_unpin(context).map(|()| false)
                }
            }));
            if is_open.await {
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

    fn limit_request(&self, request: Request<Incoming>) -> Request<Body> {
        if request.uri().path().starts_with(EPOCHS_PATH_PREFIX) {
            return request.map(Body::new);
        }
        request.map(|body| Body::new(RequestBody::new(body, Arc::clone(&self.request_bytes))))
    }

    async fn serve_read(
        self: Arc<Self>,
        read: BoxFuture<'static, Result<Response<Body>, Infallible>>,
        is_subscription: bool,
    ) -> Result<Response<Body>, Status> {
        let _permit = self
            .reads
            .try_acquire()
            .map_err(|_| self.metrics.refuse_call("max_read_count", MAX_READ_COUNT))?;
        let Ok(response) = timeout(READ_TIMEOUT, read).await.map_err(|_| {
            Status::deadline_exceeded(format!("the read took more than {READ_TIMEOUT:?}"))
        })?;
        if is_subscription {
            return Ok(response);
        }
        let acceptor = Arc::clone(&self);
        Ok(response.map(|body| {
            if hyper::body::Body::is_end_stream(&body) {
                return body;
            }
            let frames = BodyStream::new(body)
                .and_then(move |frame| std::future::ready(acceptor.charge_frame(frame)));
            Body::new(StreamBody::new(frames))
        }))
    }

    /// Counts a large `frame` toward [`MAX_UNSENT_RESPONSE_BYTES`] until HTTP/2 has sent it.
    fn charge_frame(&self, frame: Frame<Bytes>) -> Result<Frame<Bytes>, Status> {
        let byte_count = frame.data_ref().map_or(0, Bytes::len);
        if byte_count < LARGE_RESPONSE_BYTES {
            return Ok(frame);
        }
        let permit = Arc::clone(&self.response_bytes)
            .try_acquire_many_owned(byte_count.try_into().unwrap_or(u32::MAX))
            .map_err(|_| {
                self.metrics
                    .refuse_call("max_unsent_response_bytes", MAX_UNSENT_RESPONSE_BYTES)
            })?;
        Ok(frame.map_data(|bytes| {
            Bytes::from_owner(ChargedBytes {
                bytes,
                _permit: permit,
            })
        }))
    }
}

struct ChargedBytes {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Runs the calls of one connection.
#[derive(Clone)]
struct Executor(Arc<ConnectionState>);

struct ConnectionState {
    acceptor: Arc<Acceptor>,
    /// Set at the first call outside the `Views` service.
    is_writer: AtomicBool,
    /// Takes the calls that start before that. HTTP/2 admits [`MAX_STREAM_COUNT`] at a time.
    reader_calls: TaskGroup,
}

impl Executor {
    fn is_writer(&self) -> bool {
        self.0.is_writer.load(Ordering::Relaxed)
    }

    fn dispatch_call(
        &self,
        request: Request<Incoming>,
    ) -> impl Future<Output = Result<Response<Body>, Infallible>> + use<> {
        let request = self.0.acceptor.limit_request(request);
        let (acceptor, path) = (&self.0.acceptor, request.uri().path());
        if !path.starts_with(VIEWS_PATH_PREFIX) {
            self.0.is_writer.store(true, Ordering::Relaxed);
            return acceptor.routes.clone().oneshot(request).boxed();
        }
        let is_subscription = path == SUBSCRIBE_PATH;
        // A generated server is always ready. It boxes `request`, which keeps the outer futures small.
        let read = acceptor.views.clone().call(request);
        let read = (Arc::clone(acceptor).serve_read(read, is_subscription))
            .map(|result| Ok(result.unwrap_or_else(Status::into_http)));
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
