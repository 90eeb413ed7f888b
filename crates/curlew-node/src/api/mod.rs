//! The gRPC API. `curlew_server` adds the `Views` service, which runs on threads of lower priority.

mod admission_delay;
mod admitted_requests;
mod epochs;
mod held_refusals;
mod ingress;
mod monitor;
mod poll_timer;
mod receipt_delay;
mod request_queue;
mod request_verifier;
mod responses;
mod updates;

use std::net::TcpListener;
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::tuning::count_host_nodes;
use curlew_rpc::proto::cluster_files_server::ClusterFilesServer;
use curlew_rpc::proto::monitor_server::MonitorServer;
use curlew_rpc::proto::updates_server;
use curlew_rpc::proto::views_server;
use curlew_rpc::tls::{Revocations, build_node_server_config, list_retired_keys};
use curlew_server::{GrpcServer, ServerOptions, ViewPublisher, add_health_service};
use curlew_types::Cluster;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tonic::service::Routes;

pub(crate) use self::epochs::{EpochsService, Participant};
use self::ingress::{CurrentIngress, Ingress};
use self::monitor::MonitorService;
pub(crate) use self::monitor::build_node_status;
use self::poll_timer::PollTimer;
use self::updates::add_updates_service;
use crate::Error;
use crate::readiness::{check_reads, check_writes};
use crate::shared::Shared;
use crate::starting_table::StartingTableService;
use crate::threads::{build_runtime_with_idle_hook, request_short_time_slices};

/// The least time of the node's processors for each send to a subscriber. A send takes about 30 µs, so
/// subscribers get at most 7.5% of them (`journal/1640-subscribers-and-commit-latency.md`).
const PROCESSOR_TIME_PER_SEND: Duration = Duration::from_micros(400);

/// Dropping this value stops the server.
pub(crate) struct ApiServer {
    /// `None` for a standby.
    ingress: Option<watch::Sender<Arc<Ingress>>>,
    cluster: Arc<Cluster>,
    server: GrpcServer,
    runtime: Runtime,
    poll_timer: Arc<PollTimer>,
}

impl ApiServer {
    pub fn start(listener: TcpListener, epochs: EpochsService) -> Result<Self, Error> {
        let poll_timer = Arc::new(PollTimer::new());
        let runtime = build_runtime_with_idle_hook("api", curlew_server::SERVER_NICE_INCREMENT, {
            let poll_timer = poll_timer.clone();
            move || poll_timer.wait_for_poll()
        })?;
        runtime.spawn(async { request_short_time_slices() });
        let _context = runtime.enter();
        let (ingress, publisher) = match &epochs.participant {
            Participant::Member(shared) => (
                Some(watch::Sender::new(Ingress::start(
                    shared.clone(),
                    poll_timer.clone(),
                )?)),
                shared.publisher.clone(),
            ),
            Participant::Standby(_) => (None, ViewPublisher::new()),
        };
        let cluster = epochs.cluster.clone();
        let processor_count = available_parallelism().map_or(1, usize::from);
        let server = GrpcServer::start(
            listener,
            build_node_server_config(&cluster, &epochs.keys)?,
            &publisher,
            build_routes(epochs, ingress.as_ref().map(watch::Sender::subscribe)),
            ServerOptions {
                retired_keys: list_retired_keys(&cluster),
                ..build_server_options(processor_count, count_host_nodes(&cluster))
            },
        );
        Ok(Self {
            server: server.map_err(Error::ApiServer)?,
            runtime,
            poll_timer,
            cluster,
            ingress,
        })
    }

    /// Continues in the later epoch of `epochs`, with the open connections and their unanswered
    /// requests. The node must be a member of both epochs, with the same keys.
    pub fn enter_epoch(&mut self, epochs: EpochsService) -> Result<(), Error> {
        let (Some(current), Participant::Member(shared)) = (&self.ingress, &epochs.participant)
        else {
            unreachable!("only a member keeps its server");
        };
        let _context = self.runtime.enter();
        let (cluster, ingress) = (
            epochs.cluster.clone(),
            Ingress::start(shared.clone(), self.poll_timer.clone())?,
        );
        self.server.enter_epoch(
            build_node_server_config(&cluster, &epochs.keys)?,
            list_retired_keys(&cluster),
            &Revocations::new(&self.cluster, &cluster)?,
        );
        (self.server)
            .replace_routes(build_routes(epochs, Some(current.subscribe())))
            .map_err(Error::ApiServer)?;
        (current.send_replace(ingress.clone())).transfer_requests(&ingress);
        self.cluster = cluster;
        Ok(())
    }

    /// Sends writers to other nodes, and blocks until their admitted requests are answered, for about
    /// 1 s at most. The protocol thread must still run.
    pub fn drain_writers(&self) {
        if let Some(current) = &self.ingress {
            current.send_modify(|ingress| ingress.start_draining());
            current.borrow().wait_until_drained();
        }
    }
}

impl Drop for ApiServer {
    fn drop(&mut self) {
        (self.ingress.iter()).for_each(|ingress| ingress.borrow().stop());
    }
}

/// `host_node_count` nodes share the `processor_count` processors.
fn build_server_options(processor_count: usize, host_node_count: usize) -> ServerOptions {
    let defaults = ServerOptions::default();
    let interval = PROCESSOR_TIME_PER_SEND * host_node_count as u32 / processor_count as u32;
    ServerOptions {
        min_interval_per_subscriber: interval.max(defaults.min_interval_per_subscriber),
        ..defaults
    }
}

fn build_routes(epochs: EpochsService, ingress: Option<CurrentIngress>) -> Routes {
    let cluster_files = ClusterFilesServer::new(epochs.history.clone());
    let participant = epochs.participant.clone();
    let mut routes = epochs.into_routes().add_service(cluster_files);
    if let (Some(ingress), Participant::Member(shared)) = (&ingress, participant) {
        routes = add_updates_service(routes, ingress.clone())
            .add_service(StartingTableService::build_server(shared.clone()))
            .add_service(MonitorServer::new(MonitorService(shared)));
    }
    add_health_service(routes, move |service| {
        let shared = (ingress.as_ref()).map(|ingress| ingress.borrow().get_shared().clone());
        is_ready(shared.as_deref(), service)
    })
}

/// The gRPC health of `service`. The server as a whole is healthy only if it takes writes.
/// `member` is `None` for a standby.
fn is_ready(member: Option<&Shared>, service: &str) -> Option<bool> {
    let needs_writes = match service {
        "" | updates_server::SERVICE_NAME => true,
        views_server::SERVICE_NAME => false,
        _ => return None,
    };
    Some(member.is_some_and(|shared| match needs_writes {
        true => check_writes(shared, &shared.get_status().protocol).is_ok(),
        false => check_reads(shared, None).is_ok(),
    }))
}

/// Returns the canonical bytes of `value`.
fn encode_field(value: &impl borsh::BorshSerialize) -> Bytes {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or_default());
    (value.serialize(&mut bytes)).expect("writing to a Vec cannot fail");
    bytes.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pace_subscribers_by_share_of_host_processors() {
        let intervals_us =
            [(8, 3), (8, 1), (2, 1), (32, 1)].map(|(processor_count, node_count)| {
                let options = build_server_options(processor_count, node_count);
                options.min_interval_per_subscriber.as_micros()
            });
        assert_eq!(intervals_us, [150, 50, 200, 40]);
    }
}
