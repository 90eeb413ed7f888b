//! gRPC servers that share one table and certify it with every node's key. Each can misbehave.

use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_client::{Client, Connector, get_unix_time_us};
use curlew_rpc::proto::cluster_files_server::{ClusterFiles, ClusterFilesServer};
use curlew_rpc::proto::updates_server::{Updates, UpdatesServer};
use curlew_rpc::proto::views_server::{Views, ViewsServer};
use curlew_rpc::proto::*;
use curlew_rpc::tls::{self, ClientAuthority, Credential};
use curlew_table::{Prefix, Proof, Table};
use curlew_types::genesis::{Generated, Spec, generate_cluster};
use curlew_types::{
    Cluster, Header, Height, NodeIndex, PartialCertificate, RequestId, View, Vote, WireRequest,
    encode_borsh, verify_certificate, verify_request,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Code, Request, Response, Status, Streaming};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behavior {
    Honest,
    Silent,
    /// Answers after this delay, and then all nodes are honest.
    DelayedOnce(Duration),
    Refuse(Code),
    FullTable,
    /// Refuses a whole request stream, not each of its requests.
    RefuseStream(Code),
    /// Answers from the empty first view, whose certificate is valid and a minute old.
    Stale,
    /// Answers with a valid proof under a header that no node signed.
    ForgedCertificate,
    /// Answers with the newest certificate and a proof from the empty table.
    WrongProof,
}

pub struct MockCluster {
    pub generated: Generated,
    pub credential: Credential,
    pub state_directory: TempDir,
    cluster: Mutex<Arc<Cluster>>,
    /// When each node claims to have received the newest cluster file.
    epoch_starts: Mutex<Vec<Instant>>,
    views: Mutex<Vec<View>>,
    behaviors: Mutex<Vec<Behavior>>,
    clock_offsets_us: Mutex<Vec<i64>>,
    /// The node and the request id of each submission received.
    pub submissions: Mutex<Vec<(NodeIndex, RequestId)>>,
}

impl MockCluster {
    /// Starts 16 nodes. The client's region has nodes 0 and 8.
    pub async fn start() -> Arc<Self> {
        let mut listeners = Vec::new();
        for _ in 0..16 {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let authority = ClientAuthority::generate().unwrap();
        let spec = Spec {
            client_ca_certificates: vec![authority.get_certificate_der()],
            api_addresses: listeners
                .iter()
                .map(|listener| listener.local_addr().unwrap())
                .collect(),
            ..Spec::new(listeners.len())
        };
        let generated = generate_cluster(&spec, &mut rand::rng()).unwrap();
        let mock = Arc::new(Self {
            cluster: Mutex::new(Arc::new(generated.cluster.clone())),
            epoch_starts: Mutex::new(vec![Instant::now(); listeners.len()]),
            generated,
            credential: authority.issue_credential("client").unwrap(),
            state_directory: tempfile::tempdir().unwrap(),
            views: Mutex::default(),
            behaviors: Mutex::new(vec![Behavior::Honest; listeners.len()]),
            clock_offsets_us: Mutex::new(vec![0; listeners.len()]),
            submissions: Mutex::default(),
        });
        mock.certify_view(Duration::from_secs(60), Table::clone);
        mock.certify_view(Duration::ZERO, Table::clone);
        for (node, listener) in (0..).zip(listeners) {
            let credential =
                Credential::from_node_keys(&mock.generated.node_keys[usize::from(node)]).unwrap();
            let acceptor = TlsAcceptor::from(Arc::new(
                tls::build_server_config(&mock.generated.cluster, &credential).unwrap(),
            ));
            let streams = TcpIncoming::from(listener)
                .with_nodelay(Some(true))
                .filter_map(move |stream| {
                    let handshake = acceptor.accept(stream.unwrap());
                    async { handshake.await.ok().map(Ok::<_, std::io::Error>) }
                });
            let service = Arc::new(MockNode {
                mock: Arc::clone(&mock),
                node,
            });
            let server = Server::builder()
                .add_service(UpdatesServer::from_arc(Arc::clone(&service)))
                .add_service(ClusterFilesServer::from_arc(Arc::clone(&service)))
                .add_service(ViewsServer::from_arc(service));
            tokio::spawn(server.serve_with_incoming(streams));
        }
        mock
    }

    pub fn build_connector(&self, credential: &Credential) -> Connector {
        Connector::new(
            Arc::new(self.generated.cluster.clone()),
            credential.clone(),
            None,
        )
        .unwrap()
    }

    /// All clients share one `state_directory`, like successive runs of one program.
    pub fn open_client(&self) -> Client {
        self.open_client_with(self.build_connector(&self.credential))
    }

    pub fn open_client_with(&self, connector: Connector) -> Client {
        Client::new(connector, self.state_directory.path()).unwrap()
    }

    pub fn set_behavior(&self, nodes: impl IntoIterator<Item = usize>, behavior: Behavior) {
        nodes
            .into_iter()
            .for_each(|node| self.behaviors.lock()[node] = behavior);
    }

    pub fn set_clock_offset(&self, nodes: impl IntoIterator<Item = usize>, offset_us: i64) {
        for node in nodes {
            self.clock_offsets_us.lock()[node] = offset_us;
        }
    }

    /// Starts epoch 2 with the same nodes.
    pub fn change_epoch(&self, collects_tombstones: bool) {
        let first = Arc::clone(&self.cluster.lock());
        let mut file = first.get_file().clone();
        (file.epoch, file.previous_hash) = (2, Some(first.get_hash()));
        file.minimum_request_epoch += u64::from(collects_tombstones);
        file.add_signature(&self.generated.administrator_keys[0]);
        *self.cluster.lock() = Arc::new(first.build_successor(file).unwrap());
        self.set_epoch_start(0..16, Instant::now());
        self.certify_view(Duration::ZERO, Table::clone);
    }

    pub fn set_epoch_start(&self, nodes: impl IntoIterator<Item = usize>, start: Instant) {
        for node in nodes {
            self.epoch_starts.lock()[node] = start;
        }
    }

    pub fn renew_certificate(&self) {
        self.certify_view(Duration::ZERO, Table::clone);
    }

    fn certify_view(&self, age: Duration, change: impl FnOnce(&Table) -> Table) {
        let cluster = &Arc::clone(&self.cluster.lock());
        let mut views = self.views.lock();
        let table = change(views.last().map_or(&Table::default(), View::get_table));
        let header = Header {
            cluster_hash: cluster.get_hash(),
            height: Height {
                epoch: cluster.get_epoch(),
                term: 1,
                sequence: views.len() as u64,
            },
            timestamp_us: get_unix_time_us() - age.as_micros() as u64,
            root: table.get_root(),
        };
        let votes: Vec<_> = (0..)
            .zip(&self.generated.node_keys)
            .map(|(node, keys)| Vote::sign(header, node, keys).to_partial())
            .collect();
        let wire =
            PartialCertificate::aggregate(&votes.iter().collect::<Vec<_>>(), cluster).unwrap();
        views.push(View::new(verify_certificate(wire, cluster).unwrap(), table).unwrap());
    }
}

#[derive(Clone)]
struct MockNode {
    mock: Arc<MockCluster>,
    node: NodeIndex,
}

impl MockNode {
    fn get_behavior(&self) -> Behavior {
        self.mock.behaviors.lock()[usize::from(self.node)]
    }

    async fn build_response(
        &self,
        prove: impl FnOnce(&Table) -> Proof,
    ) -> Result<ProofResponse, Status> {
        let views = self.mock.views.lock().clone();
        let (first, newest) = (&views[0], views.last().unwrap());
        let mut certificate = newest.get_certificate().to_wire();
        let mut table = newest.get_table();
        match self.get_behavior() {
            Behavior::Honest => {}
            Behavior::Silent => std::future::pending().await,
            Behavior::DelayedOnce(delay) => {
                tokio::time::sleep(delay).await;
                self.mock.set_behavior(0..16, Behavior::Honest);
            }
            Behavior::FullTable => {
                return Err(Status::failed_precondition("above max_entry_count"));
            }
            Behavior::Refuse(code) | Behavior::RefuseStream(code) => {
                return Err(Status::new(code, "mock \u{1b}[2J refusal"));
            }
            Behavior::Stale => {
                (certificate, table) = (first.get_certificate().to_wire(), first.get_table())
            }
            Behavior::ForgedCertificate => certificate.header.height.term = u64::MAX,
            Behavior::WrongProof => table = first.get_table(),
        }
        Ok(ProofResponse {
            certificate: encode_borsh(&certificate).into(),
            proof: encode_borsh(&prove(table)).into(),
            routes: Vec::new(),
        })
    }

    fn get_time_us(&self) -> u64 {
        let offset_us = self.mock.clock_offsets_us.lock()[usize::from(self.node)];
        get_unix_time_us().saturating_add_signed(offset_us)
    }

    async fn commit_request(&self, tagged: &TaggedBytes) -> Result<ProofResponse, Status> {
        let request = WireRequest::decode(&tagged.bytes).unwrap();
        self.mock
            .submissions
            .lock()
            .push((self.node, request.get_id()));
        if (1..self.get_time_us()).contains(&tagged.deadline_unix_us) {
            return Err(Status::deadline_exceeded("mock refusal"));
        }
        let cluster = Arc::clone(&self.mock.cluster.lock());
        let request = verify_request(request, &cluster)
            .map_err(|error| Status::permission_denied(error.to_string()))?;
        if matches!(
            self.get_behavior(),
            Behavior::Honest | Behavior::ForgedCertificate
        ) {
            self.mock.certify_view(Duration::ZERO, |table| {
                table.join_records(request.iter_records())
            });
        }
        self.build_response(|table| table.prove_prefixes(request.iter_prefixes()))
            .await
    }

    async fn answer_request(self, tagged: TaggedBytes) -> Result<SubmitStreamResponse, Status> {
        let mut response = SubmitStreamResponse {
            credit: 24_750,
            ..Default::default()
        };
        match self.commit_request(&tagged).await {
            Ok(ProofResponse {
                certificate, proof, ..
            }) => {
                response.certificate = certificate;
                response.proofs.push(TaggedBytes {
                    bytes: proof,
                    ..tagged
                });
            }
            Err(status) => response.refusals.push(TaggedRefusal {
                tags: vec![tagged.tag],
                code: status.code().into(),
                message: status.message().into(),
            }),
        }
        Ok(response)
    }
}

type Reply<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Updates for MockNode {
    type SubmitStreamStream = BoxStream<'static, Result<SubmitStreamResponse, Status>>;

    async fn submit(&self, _: Request<SubmitRequest>) -> Reply<SubmitResponse> {
        Err(Status::unimplemented("Submit"))
    }

    async fn submit_stream(
        &self,
        call: Request<Streaming<SubmitStreamRequest>>,
    ) -> Reply<Self::SubmitStreamStream> {
        if let Behavior::RefuseStream(code) = self.get_behavior() {
            return Err(Status::new(code, "mock refusal"));
        }
        let node = self.clone();
        let requests = call
            .into_inner()
            .map_ok(|message| stream::iter(message.requests).map(Ok))
            .try_flatten();
        Ok(Response::new(
            requests
                .and_then(move |request| node.clone().answer_request(request))
                .boxed(),
        ))
    }
}

#[tonic::async_trait]
impl ClusterFiles for MockNode {
    async fn get_cluster_file(
        &self,
        request: Request<GetClusterFileRequest>,
    ) -> Reply<GetClusterFileResponse> {
        if let Behavior::Refuse(code) = self.get_behavior() {
            return Err(Status::new(code, "mock refusal"));
        }
        let cluster = Arc::clone(&self.mock.cluster.lock());
        let age = self.mock.epoch_starts.lock()[usize::from(self.node)].elapsed();
        let response = GetClusterFileResponse {
            cluster_file: encode_borsh(cluster.get_file()).into(),
            age_us: Some(age.as_micros() as u64),
        };
        let has_file = request.get_ref().epoch == cluster.get_epoch();
        Ok(Response::new(match has_file {
            true => response,
            false => Default::default(),
        }))
    }

    async fn add_cluster_file(
        &self,
        _: Request<AddClusterFileRequest>,
    ) -> Reply<AddClusterFileResponse> {
        Err(Status::unimplemented("AddClusterFile"))
    }
}

#[tonic::async_trait]
impl Views for MockNode {
    type SubscribeStream = futures::stream::Empty<Result<ViewUpdate, Status>>;
    type GetSnapshotStream = futures::stream::Empty<Result<SnapshotPart, Status>>;

    async fn get_entries(&self, request: Request<GetEntriesRequest>) -> Reply<ProofResponse> {
        let prefixes: Vec<Prefix> = request
            .get_ref()
            .prefixes
            .iter()
            .map(|text| text.parse().unwrap())
            .collect();
        self.build_response(|table| table.prove_prefixes(prefixes))
            .await
            .map(Response::new)
    }

    async fn lookup_address(&self, request: Request<LookupAddressRequest>) -> Reply<ProofResponse> {
        let address = request.get_ref().address.parse().unwrap();
        self.build_response(|table| table.prove_longest_match(address))
            .await
            .map(Response::new)
    }

    async fn get_certificate(
        &self,
        _: Request<GetCertificateRequest>,
    ) -> Reply<GetCertificateResponse> {
        let response = self.build_response(|table| table.prove_prefixes([]));
        let certificate = response.await?.certificate;
        let wire: curlew_types::WireCertificate = borsh::from_slice(&certificate).unwrap();
        Ok(Response::new(GetCertificateResponse {
            certificate,
            signed_height: Some(wire.header.height.into()),
            unix_time_us: self.get_time_us(),
        }))
    }

    async fn subscribe(&self, _: Request<SubscribeRequest>) -> Reply<Self::SubscribeStream> {
        Err(Status::unimplemented("Subscribe"))
    }

    async fn split_key_space(
        &self,
        _: Request<SplitKeySpaceRequest>,
    ) -> Reply<SplitKeySpaceResponse> {
        Err(Status::unimplemented("SplitKeySpace"))
    }

    async fn get_chunk(&self, _: Request<GetChunkRequest>) -> Reply<GetChunkResponse> {
        Err(Status::unimplemented("GetChunk"))
    }

    async fn get_snapshot(&self, _: Request<GetSnapshotRequest>) -> Reply<Self::GetSnapshotStream> {
        Err(Status::unimplemented("GetSnapshot"))
    }

    async fn report_relays(&self, _: Request<tonic::Streaming<ReportRelaysRequest>>) -> Reply<ReportRelaysResponse> {
        Err(Status::unimplemented("ReportRelays"))
    }

    async fn list_relays(&self, _: Request<ListRelaysRequest>) -> Reply<ListRelaysResponse> {
        Err(Status::unimplemented("ListRelays"))
    }

    async fn forget_relay(&self, _: Request<ForgetRelayRequest>) -> Reply<ForgetRelayResponse> {
        Err(Status::unimplemented("ForgetRelay"))
    }

    async fn end_transfer(&self, _: Request<EndTransferRequest>) -> Reply<EndTransferResponse> {
        Err(Status::unimplemented("EndTransfer"))
    }
}
