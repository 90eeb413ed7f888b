//! The gRPC server of nodes and relays: TLS, limits, and the `Views` service.
//!
//! All work for readers runs on a few low-priority threads that the server owns.

mod access;
mod batched_stream;
mod bulk_threads;
mod caller;
mod connection;
mod delta_log;
mod feed;
#[cfg(test)]
mod flow_control_tests;
mod handshake;
mod health;
mod message_stream;
mod pacer;
mod request_body;
mod response_body;
mod service;
mod shared_delta;
mod snapshots;
mod subscriber;
mod transfers;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::Duration;

use arc_swap::ArcSwap;
use curlew_rpc::proto::FILE_DESCRIPTOR_SET;
use curlew_rpc::tls::{RetiredKey, Revocations};
use curlew_types::NodeKey;
use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;

use self::access::{AccessControl, AccessPolicy};
use self::bulk_threads::BULK_THREAD_COUNT;
pub use self::caller::{Caller, ConnectionId};
use self::connection::{Acceptor, Budgets};
use self::feed::Feed;
use self::handshake::Handshaker;
pub use self::health::add_health_service;
pub use self::message_stream::{decode_messages, encode_messages};
use self::pacer::ThreadStatistics;
use self::service::ViewServer;
use crate::limits::{ConnectionLimits, Listener, MAX_GRPC_CONNECTION_COUNT};
use crate::{ServerMetrics, ViewPublisher};

/// Of the threads that serve clients. They must not take the cores from those that commit or apply
/// views, or each delay would bring retries that lengthen it.
pub const SERVER_NICE_INCREMENT: i32 = 5;
/// A reflection request holds a host name and a symbol.
const MAX_REFLECTION_REQUEST_BYTES: usize = 4 << 10;

#[derive(Clone, Debug)]
pub struct ServerOptions {
    /// Most authenticated connections. The descriptor limit may lower this value.
    pub max_connection_count: usize,
    /// At most three quarters of the connections may subscribe, so that writers can connect.
    pub max_subscriber_count: usize,
    /// Most readers that fetch the table at one time. Each holds up to 100 KiB of unsent responses.
    pub max_transfer_count: usize,
    /// Longest pause between two updates of a subscription. It is shorter with few subscribers or idle processors.
    pub update_interval: Duration,
    /// The mean pause between two updates is at least this times the subscriber count. A send takes
    /// about 30 µs, so the default uses most of one processor.
    pub min_interval_per_subscriber: Duration,
    /// Threads that serve readers' connections. Defaults to half of the processors, from 2 to 8.
    pub reader_thread_count: usize,
    /// Keys that TLS accepts, but that may only fetch cluster files.
    pub retired_keys: HashMap<NodeKey, RetiredKey>,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            max_connection_count: MAX_GRPC_CONNECTION_COUNT,
            max_subscriber_count: 4096,
            max_transfer_count: 512,
            update_interval: Duration::from_millis(300),
            min_interval_per_subscriber: Duration::from_micros(40),
            reader_thread_count: available_parallelism()
                .map_or(2, |count| (count.get() / 2).clamp(2, 8)),
            retired_keys: HashMap::new(),
        }
    }
}

/// A running server. Dropping it closes the listener and every connection.
pub struct GrpcServer {
    acceptor: Arc<Acceptor>,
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
        let limits = ConnectionLimits::from_descriptor_limit()?;
        if limits.grpc_count < options.max_connection_count {
            options.max_connection_count = limits.grpc_count;
            tracing::warn!(
                max_connection_count = limits.grpc_count,
                "the hard limit on open files restricts connections: raise `ulimit -n` or LimitNOFILE"
            );
        }
        options.max_subscriber_count = options
            .max_subscriber_count
            .min(options.max_connection_count * 3 / 4);
        options.reader_thread_count = options.reader_thread_count.max(1);

        let routes = add_standard_services(routes).map_err(io::Error::other)?;

        let threads = Arc::<ThreadStatistics>::default();
        let reader_runtime = build_reader_runtime(options.reader_thread_count, threads.clone())?;
        let handshake_runtime = Builder::new_multi_thread()
            .thread_name("handshakes")
            .on_thread_start(|| lower_thread_priority(SERVER_NICE_INCREMENT))
            .worker_threads(1)
            .enable_all()
            .build()?;
        let reader_handle = reader_runtime.handle().clone();
        let handshake_handle = handshake_runtime.handle().clone();
        let runtimes = Arc::new(Runtimes(vec![reader_runtime, handshake_runtime]));
        let (metrics, shutdown) = (publisher.get_metrics(), CancellationToken::new());
        let feed = Feed::start(publisher, options.clone(), &reader_handle, threads);
        let acceptor = Arc::new(Acceptor {
            access: AccessControl::new(AccessPolicy {
                tls_config: Arc::new(tls_config),
                retired_keys: options.retired_keys,
            }),
            handshaker: Handshaker::new(reader_handle.clone(), limits.handshake_count, metrics),
            budgets: Budgets::new(options.max_connection_count, metrics),
            routes: ArcSwap::from_pointee(routes.prepare()),
            views: ViewServer::new(Arc::clone(&feed)),
            feed,
            writer_runtime: Handle::current(),
            reader_runtime: reader_handle,
            runtimes: Arc::downgrade(&runtimes),
            metrics: metrics.clone(),
            shutdown: shutdown.clone(),
        });

        // Unauthenticated sockets belong to the handshake thread, so they wake no writer's thread.
        let _context = handshake_handle.enter();
        listener.set_nonblocking(true)?;
        let listener = Listener::new(
            tokio::net::TcpListener::from_std(listener)?,
            options.max_connection_count + 2 * limits.handshake_count,
        )?;
        let accept_loop = Arc::clone(&acceptor).accept_connections(listener);
        tokio::spawn(shutdown.run_until_cancelled_owned(accept_loop));
        Ok(Self {
            acceptor,
            _runtimes: runtimes,
        })
    }

    /// Applies a later epoch's `tls_config` to new connections. Open ones stay, with their calls,
    /// unless `revocations` or `retired_keys` cover them. The server's own key must be the same.
    pub fn enter_epoch(
        &self,
        tls_config: rustls::ServerConfig,
        retired_keys: HashMap<NodeKey, RetiredKey>,
        revocations: &Revocations,
    ) {
        let policy = AccessPolicy {
            tls_config: Arc::new(tls_config),
            retired_keys,
        };
        (self.acceptor.access).replace_policy(policy, |leaf| !revocations.covers_certificate(leaf));
    }

    /// Gives later calls to `routes`. Open calls continue.
    pub fn replace_routes(&self, routes: Routes) -> io::Result<()> {
        let routes = add_standard_services(routes).map_err(io::Error::other)?;
        self.acceptor.routes.store(Arc::new(routes.prepare()));
        Ok(())
    }
}

impl Drop for GrpcServer {
    fn drop(&mut self) {
        self.acceptor.shutdown.cancel();
    }
}

fn add_standard_services(routes: Routes) -> Result<Routes, tonic_reflection::server::Error> {
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let v1 = configure_reflection().build_v1()?;
    let v1alpha = configure_reflection().build_v1alpha()?;
    Ok(routes
        .add_service(v1.max_decoding_message_size(MAX_REFLECTION_REQUEST_BYTES))
        .add_service(v1alpha.max_decoding_message_size(MAX_REFLECTION_REQUEST_BYTES)))
}

/// Sets the calling thread's nice value to the main thread's plus `nice_increment`. On Linux that
/// value is an attribute of the thread, and a new thread inherits it.
pub fn lower_thread_priority(nice_increment: i32) {
    let result = getpriority_process(Some(getpid()))
        .and_then(|nice| setpriority_process(None, nice + nice_increment));
    if let Err(error) = result {
        tracing::warn!(nice_increment, %error, "cannot lower the thread priority");
    }
}

fn build_reader_runtime(
    thread_count: usize,
    threads: Arc<ThreadStatistics>,
) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .thread_name("readers")
        .worker_threads(thread_count.min(crate::read_switch!("X_READER_THREADS", 99) as usize))
        // One more than bulk work may use, for the delta that current subscribers wait for.
        .max_blocking_threads(BULK_THREAD_COUNT + 1)
        .on_thread_start(move || {
            lower_thread_priority(crate::read_switch!("X_READER_NICE", 5) as i32);
            crate::set_scheduling(
                crate::read_switch!("X_READER_POLICY", 0),
                crate::read_switch!("X_READER_SLICE_US", 0),
            );
            threads.add_current_thread();
        })
        .enable_all()
        .build()
}
