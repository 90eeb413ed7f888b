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

/// The returned future owns the server. It restarts the server in each epoch, which disconnects the
/// holders of revoked credentials.
pub(super) fn start_server(
    listener: TcpListener,
    mut connector: Connector,
    state: Arc<State>,
) -> Result<impl Future<Output = io::Result<()>>> {
    let start = move |connector: &Connector| -> Result<GrpcServer> {
        let routes = Routes::new(ClusterFilesServer::new(connector.get_chain().clone()));
        let health_state = Arc::clone(&state);
        let routes = add_health_service(routes, move |service| {
            matches!(service, "" | views_server::SERVICE_NAME)
                .then(|| health_state.check_readiness().is_ok())
        });
        Ok(GrpcServer::start(
            listener.try_clone()?,
            tls::build_server_config(connector.get_cluster(), connector.get_credential())?,
            &state.publisher,
            routes,
            ServerOptions::default(),
        )?)
    };
    let mut server = start(&connector)?;
    Ok(async move {
        loop {
            connector.wait_until_outdated().await;
            connector = connector.to_newest_epoch();
            drop(server);
            server = start(&connector).map_err(io::Error::other)?;
        }
    })
}
