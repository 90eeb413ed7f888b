//! Passes an epoch's starting table between its members (`docs/protocol.md` section 10, step 3).
//!
//! A quorum has stored the table, but up to f of those members may be faulty. The first certificate
//! can therefore need the votes of members that missed it.

use std::sync::Arc;
use std::time::Duration;

use curlew_client::Connector;
use curlew_client::proto::starting_tables_client::StartingTablesClient;
use curlew_client::proto::starting_tables_server::{StartingTables, StartingTablesServer};
use curlew_client::proto::{GetStartingChunkRequest, GetStartingChunkResponse};
use curlew_protocol::Event;
use curlew_table::{ChunkQuery, KeyRange, Table, VerifiedChunk};
use curlew_types::{Hash, NodeSet, encode_borsh};
use futures::future::select_ok;
use rand::seq::SliceRandom;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;
use tonic::{Request, Response, Status};

use crate::shared::Shared;

/// Fits the largest chunk query.
const MAX_QUERY_BYTES: usize = 64 << 10;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay after an attempt in which no source delivered.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Serves the starting table until this node adopts a view. The catch-up serves that view instead.
pub(crate) struct StartingTableService {
    shared: Arc<Shared>,
    /// Chunks are built one at a time, in the order of the calls.
    builder: Mutex<()>,
}

impl StartingTableService {
    pub fn build_server(shared: Arc<Shared>) -> StartingTablesServer<Self> {
        let builder = Mutex::default();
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
        let _guard = self.builder.lock().await;
        let chunk = spawn_blocking(move || status.protocol.table.build_chunk(&query)).await;
        let chunk = chunk.map_err(|error| Status::unavailable(error.to_string()))?;
        Ok(Response::new(GetStartingChunkResponse {
            chunk: encode_borsh(&chunk).into(),
        }))
    }
}

/// Fetches what the decided table lacks of the starting table, and gives the result to the replica.
/// Ends early once the replica holds any table of its epoch.
///
/// Each chunk is requested from the member that delivered the previous one and from one other
/// member, so a slow or silent source is replaced by the first that is faster.
pub(crate) async fn fetch_starting_table(shared: Arc<Shared>, connector: Connector) {
    let cluster = &shared.cluster;
    let peers = cluster.get_all_nodes() - NodeSet::from_node(shared.node);
    let mut peers: Vec<_> = peers.iter().collect();
    peers.shuffle(&mut rand::rng());
    peers.sort_by_key(|peer| cluster.get_region(*peer) != cluster.get_region(shared.node));

    let root = cluster.get_file().starting_root;
    let mut table = shared.get_status().protocol.table.clone();
    let (mut range, mut fastest) = (KeyRange::FULL, None);
    for peer in peers.into_iter().cycle() {
        if shared.get_status().protocol.height >= cluster.get_starting_height() {
            return;
        }
        let sources = [fastest.take(), connector.connect_node(peer).ok()];
        let fetches = sources.map(|source| Box::pin(fetch_chunk(source, &table, range, &root)));
        let Ok((source, chunk)) = select_ok(fetches).await.map(|(first, _)| first) else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        (table, fastest) = (table.join_delta(&chunk.delta), Some(source));
        match chunk.remainder {
            Some(remainder) => range = remainder,
            None => return shared.inbox.push_event(Event::StartingTable(table)),
        }
    }
}

async fn fetch_chunk(
    source: Option<Channel>,
    table: &Table,
    range: KeyRange,
    root: &Hash,
) -> Result<(Channel, VerifiedChunk), Box<dyn std::error::Error + Send + Sync>> {
    let source = source.ok_or("no source")?;
    let query = table.build_chunk_query(range, rand::random());
    let request = GetStartingChunkRequest {
        query: encode_borsh(&query).into(),
    };
    let mut client = StartingTablesClient::new(source.clone());
    let response = timeout(CHUNK_TIMEOUT, client.get_starting_chunk(request)).await??;
    let chunk = borsh::from_slice(&response.get_ref().chunk)?;
    Ok((source, table.verify_chunk(&query, &chunk, root)?))
}
