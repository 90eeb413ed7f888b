//! Serves views and cluster files to other relays.

use std::io;
use std::net::TcpListener;

use curlew_client::proto::cluster_files_server::ClusterFilesServer;
use curlew_client::{Connector, tls};
use tonic::service::Routes;

use crate::{GrpcServer, Result, ServerOptions, ViewPublisher};

/// The returned future owns the server. It restarts the server in each epoch, which disconnects the
/// holders of revoked credentials.
pub(super) fn start_server(
    listener: TcpListener,
    mut connector: Connector,
    publisher: ViewPublisher,
) -> Result<impl Future<Output = io::Result<()>>> {
    let start = move |connector: &Connector| -> Result<GrpcServer> {
        Ok(GrpcServer::start(
            listener.try_clone()?,
            tls::build_server_config(connector.get_cluster(), connector.get_credential())?,
            &publisher,
            Routes::new(ClusterFilesServer::new(connector.get_chain().clone())),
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
