//! The gRPC server of nodes and relays: TLS, limits, and the `Views` service.
//!
//! All work for readers runs on a few low-priority threads that the server owns.

mod batched_stream;
mod connection;
mod delta_cache;
mod feed;
mod handshake;
mod health;
mod metrics;
mod request_body;
mod service;
mod subscriber;
mod transfers;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use curlew_client::proto::FILE_DESCRIPTOR_SET;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;

use self::connection::Acceptor;
use self::feed::Feed;
pub use self::health::add_health_service;
pub use self::metrics::ServerMetrics;
use self::service::ViewService;
use crate::ViewPublisher;
use crate::http_server::MAX_HTTP_CONNECTION_COUNT;

/// Added to the nice value of reader threads. Against a voter's thread, one gets a quarter of a core.
const READER_NICE_INCREMENT: i32 = 5;
/// File descriptors that gRPC connections leave to the rest of the process.
const RESERVED_DESCRIPTOR_COUNT: u64 = 128 + MAX_HTTP_CONNECTION_COUNT as u64;
/// Most connections that wait in the kernel to be accepted.
const LISTEN_BACKLOG: i32 = 4096;

#[derive(Clone, Copy, Debug)]
pub struct ServerOptions {
    /// Further connections are closed at once. The descriptor limit may lower this value.
    pub max_connection_count: usize,
    /// At most three quarters of the connections may subscribe, so that writers can connect.
    pub max_subscriber_count: usize,
    /// Most readers that fetch the table by chunks at one time.
    pub max_transfer_count: usize,
    /// Time between two updates of a subscription. With few subscribers it is shorter.
    pub update_interval: Duration,
    /// Threads that serve readers' connections. As many again build chunks and large proofs.
    pub reader_thread_count: usize,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            max_connection_count: 8192,
            max_subscriber_count: 4096,
            max_transfer_count: 4,
            update_interval: Duration::from_millis(100),
            reader_thread_count: 2,
        }
    }
}

/// A running server. Dropping it closes the listener and every connection.
pub struct GrpcServer {
    shutdown: CancellationToken,
    _runtimes: Arc<Runtimes>,
}

/// A task that has moved to the writers' runtime keeps its timers in these, and polling a timer of a
/// stopped runtime panics. So such tasks share their ownership.
struct Runtimes(Vec<Runtime>);

impl Drop for Runtimes {
    fn drop(&mut self) {
        for runtime in self.0.drain(..) {
            runtime.shutdown_background();
        }
    }
}

impl GrpcServer {
    /// Serves the views of `publisher`, gRPC reflection, and `routes`, on `listener`.
    ///
    /// Must be called within a tokio runtime. That runtime runs the calls of `routes`.
    pub fn start(
        listener: std::net::TcpListener,
        tls_config: rustls::ServerConfig,
        publisher: &ViewPublisher,
        routes: Routes,
        mut options: ServerOptions,
    ) -> io::Result<Self> {
        let descriptor_count = raise_descriptor_limit()?.saturating_sub(RESERVED_DESCRIPTOR_COUNT);
        options.max_connection_count = options.max_connection_count.min(descriptor_count as usize);
        options.max_subscriber_count = options
            .max_subscriber_count
            .min(options.max_connection_count * 3 / 4);
        options.reader_thread_count = options.reader_thread_count.max(1);

        socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        listener.set_nonblocking(true)?;
        let listener = tokio::net::TcpListener::from_std(listener)?;
        let routes = add_standard_services(routes).map_err(io::Error::other)?;

        let reader_runtime = build_reader_runtime(options.reader_thread_count)?;
        let handshake_runtime = Builder::new_multi_thread()
            .thread_name("handshakes")
            .worker_threads(1)
            .enable_time()
            .build()?;
        let feed = Feed::start(publisher, options, reader_runtime.handle());
        let shutdown = CancellationToken::new();
        let reader_handle = reader_runtime.handle().clone();
        let handshake_handle = handshake_runtime.handle().clone();
        let runtimes = Arc::new(Runtimes(vec![reader_runtime, handshake_runtime]));
        let acceptor = Acceptor::new(
            tls_config,
            routes.prepare(),
            ViewService::build_server(feed),
            reader_handle,
            Arc::downgrade(&runtimes),
            publisher.get_metrics().clone(),
            shutdown.clone(),
        );
        let accept_loop = Arc::new(acceptor).accept_connections(
            listener,
            options.max_connection_count,
            handshake_handle,
        );
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(accept_loop));
        Ok(Self {
            shutdown,
            _runtimes: runtimes,
        })
    }
}

impl Drop for GrpcServer {
    fn drop(&mut self) {
        self.shutdown.cancel();
    }
}

/// Raises the soft limit on open files to the hard limit, and returns it.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )?;
    Ok(maximum.unwrap_or(u64::MAX))
}

fn add_standard_services(routes: Routes) -> Result<Routes, tonic_reflection::server::Error> {
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    Ok(routes
        .add_service(configure_reflection().build_v1()?)
        .add_service(configure_reflection().build_v1alpha()?))
}

fn build_reader_runtime(thread_count: usize) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .thread_name("readers")
        .worker_threads(thread_count)
        // One more than bulk work may use, for the delta that current subscribers wait for.
        .max_blocking_threads(thread_count + 1)
        .on_thread_start(|| {
            // On Linux the nice value belongs to the thread, and a new thread inherits it. The
            // process id names the main thread.
            let main_thread = Some(rustix::process::getpid());
            let result = rustix::process::getpriority_process(main_thread).and_then(|nice| {
                rustix::process::setpriority_process(None, nice + READER_NICE_INCREMENT)
            });
            if let Err(error) = result {
                tracing::warn!(%error, "cannot lower the priority of a reader thread");
            }
        })
        .enable_all()
        .build()
}
