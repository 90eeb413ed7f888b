//! A cluster whose keys are all in this process, so that it certifies views without running nodes.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use curlew_client::{Connector, get_unix_time_us};
use curlew_rpc::proto::cluster_files_server::ClusterFilesServer;
use curlew_rpc::tls::{self, ClientAuthority, Credential};
use curlew_server::{GrpcServer, ServerOptions, ViewPublisher, add_health_service};
use curlew_table::{Delta, Table};
use curlew_types::genesis::{Spec, generate_cluster};
use curlew_types::{
    AdministratorKey, Adoption, Change, ClusterFile, Header, Height, NodeKeys, OriginInfo,
    PartialCertificate, View, Vote, verify_certificate,
};
use socket2::{Domain, Socket, Type};
use tonic::service::Routes;

/// One node in each of as many regions. Followers are in the region of node 0.
const NODE_COUNT: usize = 4;

pub struct Fixture {
    pub connector: Connector,
    #[allow(dead_code, reason = "the benchmarks share this file")]
    pub authority: ClientAuthority,
    /// Subtracted from the timestamp of each new view.
    pub view_age_us: i64,
    pub administrator_keys: Vec<AdministratorKey>,
    node_keys: Vec<NodeKeys>,
    /// Bound and not listening: each holds a node's port, and refuses connections while it is stopped.
    ports: Vec<Socket>,
    pub table: Table,
    height: Height,
}

pub struct Server {
    pub publisher: ViewPublisher,
    _server: GrpcServer,
}

/// Binds a socket whose port other sockets of this function can share.
pub fn bind_port(address: SocketAddr) -> Socket {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None).unwrap();
    // Set before `bind` only for a known port, so that port 0 never selects a port in use.
    socket.set_reuse_port(address.port() != 0).unwrap();
    socket.bind(&address.into()).unwrap();
    socket.set_reuse_port(true).unwrap();
    socket
}

pub fn get_address(port: &Socket) -> SocketAddr {
    port.local_addr().unwrap().as_socket().unwrap()
}

pub fn open_listener(port: &Socket) -> TcpListener {
    let socket = bind_port(get_address(port));
    socket.listen(1024).unwrap();
    socket.into()
}

impl Fixture {
    pub fn new() -> Self {
        let ports: Vec<_> = (0..NODE_COUNT)
            .map(|_| bind_port(([127, 0, 0, 1], 0).into()))
            .collect();
        let authority = ClientAuthority::generate().unwrap();
        let spec = Spec {
            api_addresses: ports.iter().map(get_address).collect(),
            client_ca_certificates: vec![authority.get_certificate_der()],
            ..Spec::new(NODE_COUNT)
        };
        let generated = generate_cluster(&spec, &mut rand::rng()).unwrap();
        let credential = authority.issue_credential("relay").unwrap();
        Self {
            connector: Connector::new(Arc::new(generated.cluster), credential, None).unwrap(),
            authority,
            view_age_us: 0,
            administrator_keys: generated.administrator_keys,
            node_keys: generated.node_keys,
            ports,
            table: Table::default(),
            height: Height::new(1, 0, 0),
        }
    }

    /// Certifies the previous table joined with `delta`.
    pub fn certify_view(&mut self, delta: Delta) -> Adoption {
        let cluster = self.connector.get_cluster();
        let base = self.height;
        let timestamp_us = get_unix_time_us().saturating_sub_signed(self.view_age_us);
        self.height = Height::new(cluster.get_epoch(), 0, base.sequence + 1);
        self.table = self.table.join_delta(&delta);
        let header = Header {
            cluster_hash: cluster.get_hash(),
            height: self.height,
            timestamp_us,
            root: self.table.get_root(),
        };
        let signers = (0..).zip(&self.node_keys[..cluster.get_quorum()]);
        let votes: Vec<_> = signers
            .map(|(node, keys)| Vote::sign(header, node, keys).to_partial())
            .collect();
        let wire = PartialCertificate::aggregate(&Vec::from_iter(&votes), cluster).unwrap();
        let view = View::new(
            verify_certificate(wire, cluster).unwrap(),
            self.table.clone(),
        )
        .unwrap();
        Adoption {
            view,
            base,
            change: Change::Delta(Arc::new(delta)),
        }
    }

    /// Returns the signed file of the next epoch, after `edit`.
    pub fn sign_next_file(&self, edit: impl FnOnce(&mut ClusterFile)) -> ClusterFile {
        let cluster = self.connector.get_cluster();
        let mut file = cluster.get_file().clone();
        (file.epoch, file.previous_hash) = (file.epoch + 1, Some(cluster.get_hash()));
        edit(&mut file);
        (self.administrator_keys.iter()).for_each(|key| file.add_signature(key));
        file
    }

    /// Enters an epoch with origins without leases: `origin-1` and `origin-2` by ascending distance,
    /// and `origin-3` for the label `canary=true`.
    pub async fn add_origins(&mut self) {
        let build_origin = |id: u16| OriginInfo {
            id,
            name: format!("origin-{id}"),
            distance: u32::from(id % 3),
            lease_s: 0,
            operators: vec![self.connector.get_cluster().get_file().operators[0].id],
            region: None,
            relay_selector: (id == 3)
                .then(|| ("canary".into(), "true".into()))
                .into_iter()
                .collect(),
        };
        let file = self.sign_next_file(|file| {
            (file.format_version, file.max_origin_id) = (3, 3);
            file.origins = (1..=3).map(build_origin).collect();
        });
        self.connector.get_history().add_file(file).await.unwrap();
        self.connector = self.connector.to_newest_epoch();
    }

    pub fn listen_as_node(&self, node: usize) -> (TcpListener, rustls::ServerConfig) {
        let credential = Credential::from_node_keys(&self.node_keys[node]).unwrap();
        let tls_config =
            tls::build_server_config(self.connector.get_cluster(), &credential).unwrap();
        (open_listener(&self.ports[node]), tls_config)
    }

    pub fn start_server(&self, node: usize, options: ServerOptions) -> Server {
        let (listener, tls_config) = self.listen_as_node(node);
        let publisher = ViewPublisher::new();
        let routes = Routes::new(ClusterFilesServer::new(
            self.connector.get_history().clone(),
        ));
        let routes = add_health_service(routes, |_| Some(true));
        let server = GrpcServer::start(listener, tls_config, &publisher, routes, options);
        Server {
            publisher,
            _server: server.unwrap(),
        }
    }
}
