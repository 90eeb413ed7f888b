//! Serves views and cluster files to other relays.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use curlew_client::Connector;
use curlew_rpc::proto::cluster_files_server::ClusterFilesServer;
use curlew_rpc::proto::views_server;
use curlew_rpc::tls;
use curlew_server::{GrpcServer, ServerOptions, add_health_service};
use tonic::service::Routes;

use super::State;
use crate::Result;

/// The returned future owns the server. At an epoch change, the server disconnects the holders of
/// revoked credentials, and keeps its deltas for the others.
pub(super) fn start_server(
    listener: TcpListener,
    mut connector: Connector,
    state: Arc<State>,
) -> Result<impl Future<Output = io::Result<()>>> {
    let build_tls_config = |connector: &Connector| {
        tls::build_server_config(connector.get_cluster(), connector.get_credential())
    };
    let routes = Routes::new(ClusterFilesServer::new(connector.get_history().clone()));
    let publisher = state.publisher.clone();
    let routes = add_health_service(routes, move |service| {
        matches!(service, "" | views_server::SERVICE_NAME).then(|| state.check_readiness().is_ok())
    });
    let server = GrpcServer::start(
        listener,
        build_tls_config(&connector)?,
        &publisher,
        routes,
        ServerOptions::default(),
    )?;
    Ok(async move {
        loop {
            connector.wait_until_outdated().await;
            let previous = Arc::clone(connector.get_cluster());
            connector = connector.to_newest_epoch();
            let revocations = tls::Revocations::new(&previous, connector.get_cluster())
                .map_err(io::Error::other)?;
            let tls_config = build_tls_config(&connector).map_err(io::Error::other)?;
            server.enter_epoch(tls_config, Default::default(), &revocations);
        }
    })
}
