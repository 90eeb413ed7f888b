//! The `Views` gRPC service.

use std::convert::Infallible;
use std::net::IpAddr;
use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use curlew_fleet::MAX_REGISTRY_BYTES;
use curlew_rpc::proto::views_server::{Views, ViewsServer};
use curlew_rpc::proto::{
    EndTransferRequest, EndTransferResponse, ForgetRelayRequest, ForgetRelayResponse,
    GetCertificateRequest, GetCertificateResponse, GetChunkRequest, GetChunkResponse,
    GetEntriesRequest, GetSnapshotRequest, ListRelaysRequest, ListRelaysResponse,
    LookupAddressRequest, ProofResponse, ReportRelaysRequest, ReportRelaysResponse, SnapshotPart,
    SplitKeySpaceRequest, SplitKeySpaceResponse, SubscribeRequest, UnverifiedRoute, ViewUpdate,
};
use curlew_table::{ChunkQuery, OriginId, Prefix, Proof, RecordKey};
use curlew_types::{
    Availability, MAX_REQUEST_UPDATE_COUNT, ReaderProfile, Selected, SelectedTable, View,
    encode_borsh,
};
use futures::stream::{self, BoxStream};
use futures::{TryFutureExt, TryStreamExt};
use tonic::body::Body;
use tonic::{Request, Response, Status, Streaming};
use tower::Service;

use super::feed::{Feed, ServedView};
use super::message_stream::send_frames;
use super::subscriber::Subscriber;
use crate::limits::Peer;

/// Largest request. It fits [`MAX_REQUEST_UPDATE_COUNT`] IPv6 prefixes as text.
const MAX_REQUEST_BYTES: usize = 512 << 10;
/// A proof of more prefixes is built on a blocking thread.
const MAX_INLINE_PREFIX_COUNT: usize = 128;
/// Larger lists of reports are added on a blocking thread.
const MAX_INLINE_REPORT_BYTES: usize = 8 << 10;
/// Most ranges in a split of the key space.
const MAX_PART_COUNT: u32 = 256;

type Reply<T> = Result<Response<T>, Status>;

pub(super) struct ViewServer(ViewsServer<ViewService>);

impl ViewServer {
    pub fn new(feed: Arc<Feed>) -> Self {
        Self(ViewsServer::new(ViewService { feed }).max_decoding_message_size(MAX_REQUEST_BYTES))
    }

    /// tonic would encode each message of a subscription again, so its body is replaced.
    pub fn start_call(
        &self,
        request: hyper::Request<Body>,
    ) -> impl Future<Output = Result<hyper::Response<Body>, Infallible>> + use<> {
        // A generated server is always ready. It boxes `request`, which keeps the outer futures small.
        self.0.clone().call(request).map_ok(|mut response| {
            let subscriber = response.extensions_mut().remove::<Arc<Subscriber>>();
            match subscriber.and_then(Arc::into_inner) {
                Some(subscriber) => send_frames(subscriber.into_frames()),
                None => response,
            }
        })
    }
}

struct ViewService {
    feed: Arc<Feed>,
}

impl ViewService {
    /// Returns the routes of `view` for a reader without a region and labels.
    fn select_routes(&self, view: &View) -> Result<SelectedTable, Status> {
        match self.feed.publisher.get_cluster() {
            _ if !view.get_table().has_origin_records() => Ok(view.get_table().clone().into()),
            Some(cluster) => Ok(SelectedTable::from_view(
                view,
                &cluster,
                &ReaderProfile::default(),
            )),
            None => Err(Status::unavailable("include_routes needs the cluster file")),
        }
    }
}

/// Bounds the size of a proof, since a prefix can have 1,024 origins.
const MAX_PROVEN_CANDIDATE_COUNT: usize = 100_000;

fn check_candidate_count(table: &curlew_table::Table, prefixes: &[Prefix]) -> Result<(), Status> {
    let mut candidate_count = 0;
    let prefixes = if table.has_origin_records() {
        prefixes
    } else {
        &[]
    };
    for (index, prefix) in prefixes.iter().enumerate() {
        candidate_count += table.count_candidates(prefix);
        if candidate_count > MAX_PROVEN_CANDIDATE_COUNT {
            return Err(Status::invalid_argument(format!(
                "prefixes have over {MAX_PROVEN_CANDIDATE_COUNT} candidates: ask for the first {index} alone, or set origin_id"
            )));
        }
    }
    Ok(())
}

#[tonic::async_trait]
impl Views for ViewService {
    type SubscribeStream = stream::Empty<Result<ViewUpdate, Status>>;
    type GetSnapshotStream = BoxStream<'static, Result<SnapshotPart, Status>>;

    async fn get_certificate(
        &self,
        request: Request<GetCertificateRequest>,
    ) -> Reply<GetCertificateResponse> {
        let ServedView { certificate, .. } = self
            .feed
            .wait_for_view(request.into_inner().minimum_height)
            .await?;
        Ok(Response::new(GetCertificateResponse {
            certificate,
            signed_height: self.feed.publisher.get_signed_height().map(Into::into),
            unix_time_us: (std::time::UNIX_EPOCH.elapsed())
                .map_or(0, |time| time.as_micros() as u64),
        }))
    }

    async fn get_entries(&self, request: Request<GetEntriesRequest>) -> Reply<ProofResponse> {
        let (peer, request) = split_request(request)?;
        let prefix_count = request.prefixes.len();
        if prefix_count > MAX_REQUEST_UPDATE_COUNT {
            return Err(Status::invalid_argument(format!(
                "prefixes has length {prefix_count}, expected at most {MAX_REQUEST_UPDATE_COUNT}"
            )));
        }
        let prefixes: Vec<Prefix> = request
            .prefixes
            .into_iter()
            .map(|text| parse_field("prefixes", &text))
            .collect::<Result<_, _>>()?;
        let origin_id = (request.origin_id.map(OriginId::try_from).transpose())
            .map_err(|_| Status::invalid_argument("origin_id exceeds 65535"))?;
        if request.prove_controls && prefix_count > 0 {
            let message = "prove_controls is true, expected empty prefixes";
            return Err(Status::invalid_argument(message));
        }
        let ServedView { view, certificate } =
            self.feed.wait_for_view(request.minimum_height).await?;
        let selected_table = (request.include_routes)
            .then(|| self.select_routes(&view))
            .transpose()?;
        // The size of these proofs also depends on the number of origins.
        let is_small = prefix_count <= MAX_INLINE_PREFIX_COUNT
            && !request.prove_controls
            && (prefix_count <= 1 || origin_id.is_some() || !view.get_table().has_origin_records());
        let build_response = move || {
            let table = view.get_table();
            if origin_id.is_none() {
                check_candidate_count(table, &prefixes)?;
            }
            let describe_prefix = |prefix: &Prefix| {
                let selected = match origin_id {
                    None => (selected_table.as_ref()?.get_selector())
                        .select_entry(&table.list_candidates(prefix))?,
                    Some(origin_id) => Selected {
                        origin_id,
                        entry: table.get_origin_entry(prefix, origin_id)?,
                        availability: Availability::default(),
                    },
                };
                describe_route((*prefix, selected))
            };
            let listed_prefixes = prefixes.iter().take_while(|_| request.include_routes);
            let routes = listed_prefixes.filter_map(describe_prefix).collect();
            let proof = match origin_id {
                _ if request.prove_controls => table.prove_controls(),
                Some(id) => {
                    table.prove_records(prefixes.iter().map(|prefix| RecordKey::Entry(*prefix, id)))
                }
                None => table.prove_selection(prefixes),
            };
            Ok(Response::new(ProofResponse {
                certificate,
                routes,
                proof: encode_proof(&proof),
            }))
        };
        self.feed.metrics.reads.inc();
        if is_small {
            build_response()
        } else {
            self.feed
                .bulk_threads
                .run_work(&peer, build_response)
                .await?
        }
    }

    async fn lookup_address(&self, request: Request<LookupAddressRequest>) -> Reply<ProofResponse> {
        let request = request.into_inner();
        let address: IpAddr = parse_field("address", &request.address)?;
        let ServedView { view, certificate } =
            self.feed.wait_for_view(request.minimum_height).await?;
        let table = view.get_table();
        let found = match request.include_routes {
            true => self.select_routes(&view)?.find_selected_match(address),
            false => None,
        };
        self.feed.metrics.reads.inc();
        Ok(Response::new(ProofResponse {
            certificate,
            proof: encode_proof(&table.prove_longest_match(address)),
            routes: Vec::from_iter(found.and_then(describe_route)),
        }))
    }

    async fn subscribe(&self, request: Request<SubscribeRequest>) -> Reply<Self::SubscribeStream> {
        let (peer, request) = split_request(request)?;
        let subscriber = Subscriber::new(Arc::clone(&self.feed), peer, request)?;
        let mut response = Response::new(stream::empty());
        response.extensions_mut().insert(Arc::new(subscriber));
        Ok(response)
    }

    async fn split_key_space(
        &self,
        request: Request<SplitKeySpaceRequest>,
    ) -> Reply<SplitKeySpaceResponse> {
        let part_count = request.into_inner().part_count;
        if !(1..=MAX_PART_COUNT).contains(&part_count) {
            return Err(Status::invalid_argument(format!(
                "part_count is {part_count}, expected 1 to {MAX_PART_COUNT}"
            )));
        }
        let ranges = self
            .feed
            .get_view()?
            .view
            .get_table()
            .split_key_space(part_count as usize);
        let ranges = ranges
            .iter()
            .map(|range| encode_borsh(range).into())
            .collect();
        Ok(Response::new(SplitKeySpaceResponse { ranges }))
    }

    async fn get_chunk(&self, request: Request<GetChunkRequest>) -> Reply<GetChunkResponse> {
        let (peer, request) = split_request(request)?;
        self.feed.transfers.get_start_height(request.transfer_id)?;
        let query: ChunkQuery = borsh::from_slice(&request.query)
            .map_err(|error| Status::invalid_argument(format!("query is malformed: {error}")))?;
        let feed = Arc::clone(&self.feed);
        let build_response = move || {
            let ServedView { view, certificate } = feed.get_view()?;
            let chunk = encode_borsh(&view.get_table().build_chunk(&query));
            feed.metrics.sent_chunk_bytes.inc_by(chunk.len() as u64);
            Ok(Response::new(GetChunkResponse {
                certificate,
                chunk: chunk.into(),
            }))
        };
        self.feed
            .bulk_threads
            .run_work(&peer, build_response)
            .await?
    }

    async fn get_snapshot(
        &self,
        request: Request<GetSnapshotRequest>,
    ) -> Reply<Self::GetSnapshotStream> {
        let height = (self.feed.transfers).get_start_height(request.get_ref().transfer_id)?;
        let feed = &self.feed;
        let get_view = || (feed.get_view()).map(|served| (served.view, served.certificate));
        let reader =
            (feed.snapshots).open_reader(height, get_view, &feed.bulk_threads, &feed.metrics)?;
        let sent_bytes = self.feed.metrics.sent_chunk_bytes.clone();
        let parts = stream::try_unfold(reader, |mut reader| async {
            Ok(reader.read_part().await?.map(|part| (part, reader)))
        });
        let parts =
            parts.inspect_ok(move |part| _ = sent_bytes.inc_by(part.chunk_part.len() as u64));
        Ok(Response::new(Box::pin(parts)))
    }

    async fn end_transfer(
        &self,
        request: Request<EndTransferRequest>,
    ) -> Reply<EndTransferResponse> {
        self.feed
            .transfers
            .end_transfer(request.into_inner().transfer_id);
        Ok(Response::new(EndTransferResponse {}))
    }

    async fn report_relays(
        &self,
        request: Request<Streaming<ReportRelaysRequest>>,
    ) -> Reply<ReportRelaysResponse> {
        let ((peer, mut requests), mut refused_count) = (split_request(request)?, 0);
        let reports = self.feed.publisher.get_relay_reports();
        while let Some(request) = requests.message().await? {
            refused_count += if request.reports.len() <= MAX_INLINE_REPORT_BYTES {
                reports.add_reports(&peer, &request)?
            } else {
                let (reports, reporter) = (reports.clone(), peer.clone());
                let add_reports = move || reports.add_reports(&reporter, &request);
                (self.feed.bulk_threads.run_work(&peer, add_reports)).await??
            };
        }
        match refused_count {
            0 => Ok(Response::new(ReportRelaysResponse {})),
            _ => Err(Status::resource_exhausted(format!(
                "{refused_count} reports exceed the limit of {MAX_REGISTRY_BYTES} bytes, or that of relays with one name"
            ))),
        }
    }

    async fn list_relays(&self, request: Request<ListRelaysRequest>) -> Reply<ListRelaysResponse> {
        let (peer, request) = split_request(request)?;
        let reports = self.feed.publisher.get_relay_reports().clone();
        let list_reports = move || Response::new(reports.list_reports(request.after_sequence));
        self.feed.bulk_threads.run_work(&peer, list_reports).await
    }

    async fn forget_relay(
        &self,
        request: Request<ForgetRelayRequest>,
    ) -> Reply<ForgetRelayResponse> {
        let registry = self.feed.publisher.get_relay_registry();
        let forgotten_count = registry.lock().forget_relay(&request.get_ref().name) as u32;
        Ok(Response::new(ForgetRelayResponse { forgotten_count }))
    }
}

fn split_request<T>(mut request: Request<T>) -> Result<(Arc<Peer>, T), Status> {
    let peer = request.extensions_mut().remove();
    let peer = peer.ok_or_else(|| Status::internal("the request has no Peer extension"))?;
    Ok((peer, request.into_inner()))
}

/// Equals [`encode_borsh`], without a reallocation.
fn encode_proof(proof: &Proof) -> Bytes {
    let mut bytes = Vec::with_capacity(size_of::<u32>() + proof.get_bytes().len());
    borsh::to_writer(&mut bytes, proof).expect("writing to a Vec cannot fail");
    bytes.into()
}

fn parse_field<T: FromStr<Err: ToString>>(name: &str, text: &str) -> Result<T, Status> {
    text.parse().map_err(|error: T::Err| {
        Status::invalid_argument(format!(
            "{name} has the invalid value \"{text:.64}\": {:.200}",
            error.to_string()
        ))
    })
}

fn describe_route((prefix, selected): (Prefix, Selected)) -> Option<UnverifiedRoute> {
    let route = selected.entry.route?;
    Some(UnverifiedRoute {
        prefix: prefix.to_string(),
        next_hops: route
            .get_next_hops()
            .iter()
            .map(IpAddr::to_string)
            .collect(),
        metric: route.get_metric(),
        discard: route.is_discard(),
        weights: route.get_weights().iter().copied().map(u32::from).collect(),
        origin_id: selected.origin_id.into(),
    })
}
