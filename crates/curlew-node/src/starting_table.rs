//! Passes an epoch's starting table between its members (`docs/protocol.md` section 10, step 3).
//!
//! A quorum has stored the table, but up to f of those members may be faulty. The first certificate
//! can therefore need the votes of members that missed it.

use std::sync::Arc;
use std::time::Duration;

use curlew_client::Connector;
use curlew_protocol::Event;
use curlew_rpc::proto::starting_tables_client::StartingTablesClient;
use curlew_rpc::proto::starting_tables_server::{StartingTables, StartingTablesServer};
use curlew_rpc::proto::{GetStartingChunkRequest, GetStartingChunkResponse};
use curlew_rpc::transport::Channel;
use curlew_table::{Chunk, ChunkQuery, KeyRange, Table};
use curlew_types::{Hash, NodeSet, encode_borsh};
use futures::future::select_ok;
use rand::seq::SliceRandom;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tonic::{Request, Response, Status};

use crate::shared::Shared;

/// Fits the largest chunk query.
const MAX_QUERY_BYTES: usize = 64 << 10;
/// Doubles once more sources have timed out than can be faulty, so a slow link still gets a chunk.
const INITIAL_CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
/// The delay after an attempt in which no source delivered.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Serves the starting table until this node adopts a view. The catch-up serves that view instead.
pub(crate) struct StartingTableService {
    shared: Arc<Shared>,
    /// Chunks are built one at a time, in the order of the calls.
    builder: Arc<Mutex<()>>,
}

impl StartingTableService {
    pub fn build_server(shared: Arc<Shared>) -> StartingTablesServer<Self> {
        let builder = Arc::default();
        StartingTablesServer::new(Self { shared, builder })
            .max_decoding_message_size(MAX_QUERY_BYTES)
    }
}

#[tonic::async_trait]
impl StartingTables for StartingTableService {
    async fn get_starting_chunk(
        &self,
        request: Request<GetStartingChunkRequest>,
    ) -> Result<Response<GetStartingChunkResponse>, Status> {
        let query: ChunkQuery = borsh::from_slice(&request.get_ref().query)
            .map_err(|error| Status::invalid_argument(format!("query is malformed: {error}")))?;
        let status = self.shared.get_status();
        let expected = self.shared.cluster.get_starting_height();
        if status.protocol.height != expected {
            return Err(Status::failed_precondition(format!(
                "the decided height is {}, expected {expected}",
                status.protocol.height
            )));
        }
        // The job holds the lock, because it outlives a canceled call.
        let guard = self.builder.clone().lock_owned().await;
        let build_chunk = move || {
            let _guard = guard;
            status.protocol.table.build_chunk(&query)
        };
        let chunk = spawn_blocking(build_chunk).await;
        let chunk = chunk.map_err(|error| Status::unavailable(error.to_string()))?;
        Ok(Response::new(GetStartingChunkResponse {
            chunk: encode_borsh(&chunk).into(),
        }))
    }
}

/// Fetches what the decided table lacks of the starting table, and gives the result to the replica.
/// Ends early once the replica holds any table of its epoch.
pub(crate) async fn fetch_starting_table(shared: Arc<Shared>, connector: Connector) {
    let cluster = &shared.cluster;
    let peers = cluster.get_all_nodes() - NodeSet::from_node(shared.node);
    let mut peers: Vec<_> = peers.iter().collect();
    peers.shuffle(&mut rand::rng());
    peers.sort_by_key(|peer| cluster.get_region(*peer) != cluster.get_region(shared.node));

    let sources = (peers.into_iter().cycle())
        .take_while(|_| shared.get_status().protocol.height < cluster.get_starting_height())
        .map(|peer| connector.connect_node(peer).ok());
    let options = FetchOptions {
        root: cluster.get_file().starting_root,
        max_faulty_count: cluster.get_max_faulty_count(),
        chunk_timeout: INITIAL_CHUNK_TIMEOUT,
    };
    let table = shared.get_status().protocol.table.clone();
    if let Some(table) = fetch_table(table, options, sources, request_chunk).await {
        shared.inbox.push_event(Event::StartingTable(table));
    }
}

struct FetchOptions {
    root: Hash,
    max_faulty_count: usize,
    chunk_timeout: Duration,
}

/// Each chunk is requested from the source that delivered the previous one and from the next of
/// `sources`, so a slow or silent source is replaced by the first that is faster.
async fn fetch_table<S: Clone, F: Future<Output = Option<Chunk>>>(
    mut table: Table,
    mut options: FetchOptions,
    sources: impl Iterator<Item = Option<S>>,
    request_chunk: impl Fn(S, ChunkQuery) -> F,
) -> Option<Table> {
    let (mut range, mut fastest, mut timeout_count) = (KeyRange::FULL, None, 0);
    for source in sources {
        let fetch_chunk = |source: Option<S>| async {
            let source = source.ok_or(())?;
            let query = table.build_chunk_query(range, rand::random());
            let chunk = request_chunk(source.clone(), query.clone())
                .await
                .ok_or(())?;
            let chunk = table.verify_chunk(&query, &chunk, &options.root);
            chunk.map(|chunk| (source, chunk)).map_err(drop)
        };
        let fetches = [fastest.take(), source].map(|source| Box::pin(fetch_chunk(source)));
        let first = async { select_ok(fetches).await.map(|(first, _)| first) };
        match timeout(options.chunk_timeout, first).await {
            Ok(Ok((source, chunk))) => {
                (table, fastest, timeout_count) = (table.join_delta(&chunk.delta), Some(source), 0);
                match chunk.remainder {
                    Some(remainder) => range = remainder,
                    None => return Some(table),
                }
            }
            Ok(Err(())) => sleep(RETRY_INTERVAL).await,
            Err(_) if timeout_count < options.max_faulty_count => timeout_count += 1,
            Err(_) => options.chunk_timeout = MAX_CHUNK_TIMEOUT.min(options.chunk_timeout * 2),
        }
    }
    None
}

async fn request_chunk(source: Channel, query: ChunkQuery) -> Option<Chunk> {
    let request = GetStartingChunkRequest {
        query: encode_borsh(&query).into(),
    };
    let mut client = StartingTablesClient::new(source);
    let response = client.get_starting_chunk(request).await.ok()?;
    borsh::from_slice(&response.get_ref().chunk).ok()
}

#[cfg(test)]
mod tests {
    use curlew_table::{Entry, Record};

    use super::*;

    #[tokio::test]
    async fn fetch_from_source_that_is_slower_than_initial_timeout() {
        let [expected, forged] = [1, 2].map(|version| {
            let entry = Entry {
                epoch: 1,
                version,
                operator_id: 0,
                route: None,
            };
            Table::from_iter([Record::Route("192.0.2.0/24".parse().unwrap(), entry)])
        });
        let options = FetchOptions {
            root: expected.get_root(),
            max_faulty_count: 1,
            chunk_timeout: Duration::from_millis(10),
        };
        let sources = [Some((&forged, 0)), Some((&expected, 200))].repeat(20);
        let request_chunk = |(table, delay_ms): (&Table, u64), query| {
            let chunk = table.build_chunk(&query);
            async move {
                sleep(Duration::from_millis(delay_ms)).await;
                Some(chunk)
            }
        };
        let table = fetch_table(
            Table::default(),
            options,
            sources.into_iter(),
            request_chunk,
        );
        assert_eq!(table.await.unwrap().get_root(), expected.get_root());
    }
}
