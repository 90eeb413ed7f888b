//! The gRPC API. `curlew_server` adds the `Views` service, which runs on threads of lower priority.

mod admission_delay;
mod admitted_requests;
mod epochs;
mod ingress;
mod monitor;
mod pending_replies;
mod receipt_delay;
mod request_queue;
mod request_verifier;
mod responses;
mod updates;

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_client::chain::ClusterChain;
use curlew_rpc::proto::cluster_files_server::ClusterFilesServer;
use curlew_rpc::proto::monitor_server::MonitorServer;
use curlew_rpc::proto::updates_server;
use curlew_rpc::proto::views_server;
use curlew_rpc::tls::{build_node_server_config, list_retired_keys};
use curlew_server::{GrpcServer, ServerOptions, ViewPublisher, add_health_service};
use tokio::runtime::Runtime;

pub(crate) use self::epochs::{EpochsService, Participant};
use self::ingress::Ingress;
use self::monitor::MonitorService;
pub(crate) use self::monitor::build_node_status;
pub(crate) use self::pending_replies::PendingReplies;
use self::updates::add_updates_service;
use crate::Error;
use crate::http::{check_reads, check_writes};
use crate::starting_table::StartingTableService;
use crate::threads::build_runtime;

/// A wake-up costs more than a request, so busy writers' connections are polled at this interval.
const POLL_INTERVAL: Duration = Duration::from_millis(4);

/// Dropping this value stops the server.
pub(crate) struct ApiServer {
    ingress: Option<Arc<Ingress>>,
    _server: GrpcServer,
    _runtime: Runtime,
}

impl ApiServer {
    pub fn start(
        listener: TcpListener,
        chain: &ClusterChain,
        epochs: EpochsService,
    ) -> Result<Self, Error> {
        let tls_config = build_node_server_config(&epochs.cluster, &epochs.keys)?;
        let mut routes =
            (epochs.clone().into_routes()).add_service(ClusterFilesServer::new(chain.clone()));
        let participant = epochs.participant.clone();
        routes = add_health_service(routes, move |service| is_ready(&participant, service));
        let runtime = build_runtime("api", curlew_server::SERVER_NICE_INCREMENT, POLL_INTERVAL)?;
        let _context = runtime.enter();
        let mut publisher = ViewPublisher::new();
        let mut ingress = None;
        if let Participant::Member(shared) = epochs.participant {
            let ingress = ingress.insert(Ingress::start(shared.clone())?);
            routes = add_updates_service(routes, ingress.clone())
                .add_service(StartingTableService::build_server(shared.clone()))
                .add_service(MonitorServer::new(MonitorService(shared.clone())));
            publisher = shared.publisher.clone();
        }
        let server = GrpcServer::start(
            listener,
            tls_config,
            &publisher,
            routes,
            ServerOptions {
                retired_keys: list_retired_keys(&epochs.cluster),
                ..ServerOptions::default()
            },
        );
        Ok(Self {
            _server: server.map_err(Error::ApiServer)?,
            _runtime: runtime,
            ingress,
        })
    }

    /// Sends writers to other nodes, and blocks until their admitted requests are answered, for about
    /// 1 s at most. The protocol thread must still run.
    pub fn drain_writers(&self) {
        self.ingress.iter().for_each(|ingress| ingress.drain());
    }
}

impl Drop for ApiServer {
    fn drop(&mut self) {
        self.ingress.iter().for_each(|ingress| ingress.stop());
    }
}

/// The gRPC health of `service`. The server as a whole is healthy only if it takes writes.
fn is_ready(participant: &Participant, service: &str) -> Option<bool> {
    let needs_writes = match service {
        "" | updates_server::SERVICE_NAME => true,
        views_server::SERVICE_NAME => false,
        _ => return None,
    };
    Some(match participant {
        Participant::Member(shared) if needs_writes => {
            check_writes(shared, &shared.get_status().protocol).is_ok()
        }
        Participant::Member(shared) => check_reads(shared, None).is_ok(),
        Participant::Standby(_) => false,
    })
}

/// Returns the canonical bytes of `value`.
fn encode_field(value: &impl borsh::BorshSerialize) -> Bytes {
    borsh::to_vec(value)
        .expect("writing to a Vec cannot fail")
        .into()
}
