//! A node that sends valid certificates with invalid data, or withholds data.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use curlew_rpc::proto::views_server::{Views, ViewsServer};
use curlew_rpc::proto::*;
use curlew_table::{ChunkQuery, KeyRange, Table};
use curlew_types::{View, encode_borsh};
use futures::stream::{self, BoxStream, StreamExt};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Request, Response, Status};

use crate::fixture::Fixture;
use crate::support::{generate_compressible_routes, parse_routes};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    ForgedDelta,
    MalformedDelta,
    /// A small delta that decodes to 35 MB.
    ExpandingDelta,
    /// Correctly sends the whole table as a delta, to a subscriber that has a height.
    UnlimitedDelta,
    WrongDeltaOffset,
    ForgedCertificate,
    ForgedChunk,
    IncompleteRanges,
    ForgedSnapshot,
    /// Ends a snapshot after its first chunk.
    TruncatedSnapshot,
    /// Fails each snapshot after its first chunk, as a busy server does for a slow reader.
    EvictedSnapshot,
    /// Never ends the first chunk of a snapshot.
    EndlessSnapshotChunk,
    /// Adds a record that loses the join, and so leaves the root unchanged.
    DominatedRecord,
    /// Answers only this many chunk requests.
    InterruptedTransfer(usize),
    /// Sends one large chunk per subscription, and fails the second certificate request.
    CongestedLink,
    /// Answers each chunk request correctly, after this many seconds.
    SlowTransfer(u64),
    Silence,
    /// Correctly serves its last view, and reports this Unix time in microseconds.
    CutOff(u64),
}

struct FaultyServer {
    fault: Fault,
    view: View,
    forged_table: Table,
    chunk_budget: Semaphore,
    certificate_request_count: AtomicUsize,
}

/// Serves `view` as node 0.
pub fn start_faulty_server(fixture: &Fixture, view: &View, fault: Fault) -> AbortOnDropHandle<()> {
    let (listener, tls_config) = fixture.listen_as_node(0);
    serve_faulty_view(listener, tls_config, view, fault)
}

/// Serves `view` as `node`, whose clock is at `time_us`.
pub fn start_cut_off_server(
    fixture: &Fixture,
    node: usize,
    view: &View,
    time_us: u64,
) -> AbortOnDropHandle<()> {
    let (listener, tls_config) = fixture.listen_as_node(node);
    serve_faulty_view(listener, tls_config, view, Fault::CutOff(time_us))
}

pub fn serve_faulty_view(
    listener: std::net::TcpListener,
    tls_config: rustls::ServerConfig,
    view: &View,
    fault: Fault,
) -> AbortOnDropHandle<()> {
    listener.set_nonblocking(true).unwrap();
    let state = (
        tokio::net::TcpListener::from_std(listener).unwrap(),
        tokio_rustls::TlsAcceptor::from(Arc::new(tls_config)),
    );
    let connections = stream::unfold(state, |(listener, acceptor)| async {
        let connection = acceptor.accept(listener.accept().await.unwrap().0).await;
        Some((connection, (listener, acceptor)))
    });
    let service = ViewsServer::new(FaultyServer {
        fault,
        view: view.clone(),
        forged_table: view
            .get_table()
            .join_delta(&parse_routes(9, &["0.0.0.0/0 192.0.2.66"])),
        chunk_budget: Semaphore::new(match fault {
            Fault::InterruptedTransfer(count) => count,
            Fault::CongestedLink => 0,
            _ => Semaphore::MAX_PERMITS,
        }),
        certificate_request_count: AtomicUsize::new(0),
    });
    let server = tonic::transport::Server::builder().add_service(service);
    AbortOnDropHandle::new(tokio::spawn(async {
        server.serve_with_incoming(connections).await.unwrap()
    }))
}

impl FaultyServer {
    fn encode_certificate(&self) -> Bytes {
        encode_borsh(self.view.get_certificate()).into()
    }
}

type Reply<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Views for FaultyServer {
    type SubscribeStream = BoxStream<'static, Result<ViewUpdate, Status>>;
    type GetSnapshotStream = BoxStream<'static, Result<SnapshotPart, Status>>;

    async fn get_certificate(
        &self,
        _: Request<GetCertificateRequest>,
    ) -> Reply<GetCertificateResponse> {
        let index = (self.certificate_request_count).fetch_add(1, Ordering::Relaxed);
        if self.fault == Fault::CongestedLink && index == 1 {
            return Err(Status::unavailable("congested"));
        }
        Ok(Response::new(GetCertificateResponse {
            signed_height: None,
            unix_time_us: match self.fault {
                Fault::CutOff(time_us) => time_us,
                _ => 0,
            },
            certificate: self.encode_certificate(),
        }))
    }

    async fn subscribe(&self, request: Request<SubscribeRequest>) -> Reply<Self::SubscribeStream> {
        let mut update = ViewUpdate {
            certificate: self.encode_certificate(),
            ..Default::default()
        };
        let forged_delta = self.forged_table.diff(&Table::default()).encode().into();
        match self.fault {
            Fault::Silence => return Ok(Response::new(stream::pending().boxed())),
            Fault::ForgedDelta => update.delta_part = forged_delta,
            Fault::MalformedDelta => update.delta_part = "\x01not zstd".into(),
            Fault::ExpandingDelta => {
                update.delta_part = generate_compressible_routes(9, 0..250_000).encode().into()
            }
            Fault::WrongDeltaOffset => update.delta_offset = u64::MAX,
            Fault::ForgedCertificate => {
                let mut certificate = self.view.get_certificate().to_wire();
                certificate.header.root = self.forged_table.get_root();
                certificate.header.height.term = u64::MAX;
                (update.certificate, update.delta_part) =
                    (encode_borsh(&certificate).into(), forged_delta);
            }
            Fault::DominatedRecord => {
                update.delta_part = parse_routes(0, &["10.0.0.0/32 192.0.2.66"]).encode().into()
            }
            Fault::UnlimitedDelta if request.get_ref().height.is_some() => {
                let delta = self.view.get_table().diff(&Table::default());
                update.delta_part = delta.encode().into()
            }
            Fault::CongestedLink => {
                self.chunk_budget.add_permits(1);
                update.transfer_id = 1
            }
            Fault::ForgedSnapshot
            | Fault::TruncatedSnapshot
            | Fault::EvictedSnapshot
            | Fault::EndlessSnapshotChunk => (update.transfer_id, update.transfer_count) = (1, 100),
            Fault::UnlimitedDelta
            | Fault::SlowTransfer(_)
            | Fault::CutOff(_)
            | Fault::ForgedChunk
            | Fault::IncompleteRanges
            | Fault::InterruptedTransfer(_) => update.transfer_id = 1,
        }
        Ok(Response::new(
            stream::iter([Ok(update)]).chain(stream::pending()).boxed(),
        ))
    }

    async fn split_key_space(
        &self,
        _: Request<SplitKeySpaceRequest>,
    ) -> Reply<SplitKeySpaceResponse> {
        let part_count = if self.fault == Fault::IncompleteRanges {
            2
        } else {
            1
        };
        let range = self.view.get_table().split_key_space(part_count)[0];
        Ok(Response::new(SplitKeySpaceResponse {
            ranges: vec![encode_borsh(&range).into()],
        }))
    }

    async fn get_chunk(&self, request: Request<GetChunkRequest>) -> Reply<GetChunkResponse> {
        self.chunk_budget
            .try_acquire()
            .map_err(|_| Status::unavailable("interrupted"))?
            .forget();
        if let Fault::SlowTransfer(delay_s) = self.fault {
            tokio::time::sleep(std::time::Duration::from_secs(delay_s)).await;
        }
        let query: ChunkQuery = borsh::from_slice(&request.get_ref().query).unwrap();
        let table = if self.fault == Fault::ForgedChunk {
            &self.forged_table
        } else {
            self.view.get_table()
        };
        let chunk = encode_borsh(&table.build_chunk(&query));
        if self.fault == Fault::CongestedLink && chunk.len() < 50_000 {
            self.chunk_budget.add_permits(1);
        }
        Ok(Response::new(GetChunkResponse {
            certificate: self.encode_certificate(),
            chunk: chunk.into(),
        }))
    }

    async fn get_snapshot(&self, _: Request<GetSnapshotRequest>) -> Reply<Self::GetSnapshotStream> {
        let table = match self.fault {
            Fault::ForgedSnapshot => &self.forged_table,
            _ => self.view.get_table(),
        };
        let query = Table::default().build_chunk_query(KeyRange::FULL, 0);
        let is_endless = self.fault == Fault::EndlessSnapshotChunk;
        let part = SnapshotPart {
            certificate: self.encode_certificate(),
            chunk_part: encode_borsh(&table.build_chunk(&query)).into(),
            is_chunk_end: !is_endless,
        };
        let parts = stream::repeat(Ok(part)).take(if is_endless { usize::MAX } else { 1 });
        let eviction =
            (self.fault == Fault::EvictedSnapshot).then(|| Err(Status::unavailable("evicted")));
        Ok(Response::new(parts.chain(stream::iter(eviction)).boxed()))
    }

    async fn report_relays(
        &self,
        _: Request<tonic::Streaming<ReportRelaysRequest>>,
    ) -> Reply<ReportRelaysResponse> {
        Err(Status::unimplemented("ReportRelays"))
    }

    async fn list_relays(&self, _: Request<ListRelaysRequest>) -> Reply<ListRelaysResponse> {
        Err(Status::unimplemented("ListRelays"))
    }

    async fn forget_relay(&self, _: Request<ForgetRelayRequest>) -> Reply<ForgetRelayResponse> {
        Err(Status::unimplemented("ForgetRelay"))
    }

    async fn end_transfer(&self, _: Request<EndTransferRequest>) -> Reply<EndTransferResponse> {
        Ok(Response::new(EndTransferResponse {}))
    }

    async fn get_entries(&self, _: Request<GetEntriesRequest>) -> Reply<ProofResponse> {
        Err(Status::unimplemented("followers do not read entries"))
    }

    async fn lookup_address(&self, _: Request<LookupAddressRequest>) -> Reply<ProofResponse> {
        Err(Status::unimplemented("followers do not look up addresses"))
    }
}
