//! Passes an epoch's starting table between its members (`docs/protocol.md` section 10, step 3).
//!
//! A quorum has stored the table, but up to f of those members may be faulty. The first certificate
//! can therefore need the votes of members that missed it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_client::Connector;
use curlew_client::table_sync::{download_table, fetch_verified_chunk};
use curlew_protocol::Event;
use curlew_rpc::proto::starting_tables_client::StartingTablesClient;
use curlew_rpc::proto::starting_tables_server::{StartingTables, StartingTablesServer};
use curlew_rpc::proto::{GetStartingChunkRequest, GetStartingChunkResponse};
use curlew_rpc::transport::Channel;
use curlew_scheduling::Backoff;
use curlew_table::{ChunkQuery, ChunkRequest, Table};
use curlew_types::{Hash, NodeSet, encode_borsh};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tonic::{Request, Response, Status};

use crate::shared::Shared;

/// Fits the largest chunk query.
const MAX_QUERY_BYTES: usize = 64 << 10;
/// The delay before a chunk is requested from one more upstream. Open requests go on, since the link may be slow.
const HEDGE_DELAY: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_secs(60));
/// The delay after all asked upstreams have failed.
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

    let upstreams = (peers.into_iter().cycle())
        .take_while(|_| shared.get_status().protocol.height < cluster.get_starting_height())
        .map(|peer| connector.connect_node(peer).ok());
    let table = shared.get_status().protocol.table.clone();
    if let Some(table) = fetch_table(
        table,
        cluster.get_file().starting_root,
        HEDGE_DELAY,
        upstreams,
        request_chunk,
    )
    .await
    {
        shared.inbox.push_event(Event::StartingTable(table));
    }
}

/// Each chunk is requested from the upstream that delivered the previous one and from the next of
/// `upstreams`, so a slow or silent upstream is replaced by the first that is faster.
async fn fetch_table<S: Clone, F: Future<Output = Result<Bytes, Status>>>(
    table: Table,
    root: Hash,
    hedge_delay: Backoff,
    upstreams: impl Iterator<Item = Option<S>>,
    request_chunk: impl Fn(S, Bytes) -> F,
) -> Option<Table> {
    let (upstreams, fastest) = (
        parking_lot::Mutex::new(upstreams),
        parking_lot::Mutex::new(None),
    );
    let ask_upstream = |upstream: Option<S>, request| async {
        let upstream = upstream?;
        let call = |query| request_chunk(upstream.clone(), query);
        Some((
            fetch_verified_chunk(request, root, call).await.ok()?,
            upstream,
        ))
    };
    let fetch_chunk = |request: ChunkRequest| async {
        let (request, mut delay) = (request, hedge_delay);
        let mut calls =
            FuturesUnordered::from_iter([ask_upstream(fastest.lock().clone(), request.clone())]);
        loop {
            calls.push(ask_upstream(
                upstreams.lock().next().ok_or(())?,
                request.clone(),
            ));
            let mut chunks = calls.by_ref().filter_map(std::future::ready);
            match timeout(delay.get_delay(), chunks.next()).await {
                Ok(Some((chunk, upstream))) => {
                    *fastest.lock() = Some(upstream);
                    return Ok::<_, ()>(chunk);
                }
                Ok(None) => sleep(RETRY_INTERVAL).await,
                Err(_) => _ = delay.record_failure(),
            }
        }
    };
    download_table(table, fetch_chunk).await.ok()
}

async fn request_chunk(upstream: Channel, query: Bytes) -> Result<Bytes, Status> {
    let mut client = StartingTablesClient::new(upstream);
    let response = client
        .get_starting_chunk(GetStartingChunkRequest { query })
        .await?;
    Ok(response.into_inner().chunk)
}

#[cfg(test)]
mod tests {
    use curlew_table::{Entry, Record};

    use super::*;

    #[tokio::test]
    async fn fetch_from_upstream_that_is_slower_than_hedge_delay() {
        let [expected, forged] = [1, 2].map(|version| {
            let entry = Entry {
                epoch: 1,
                version,
                operator_id: 0,
                route: None,
            };
            Table::from_iter([Record::Route("192.0.2.0/24".parse().unwrap(), entry)])
        });
        // The others forge their chunk or stay silent, and the honest upstream is asked only once.
        let faulty = [Some((&forged, 0)), None, Some((&expected, 1_000_000))];
        let upstreams =
            (faulty.into_iter().chain([Some((&expected, 200))])).chain(faulty.repeat(20));
        let request_chunk = |(table, delay_ms): (&Table, u64), query: Bytes| {
            let chunk = table.build_chunk(&borsh::from_slice(&query).unwrap());
            async move {
                sleep(Duration::from_millis(delay_ms)).await;
                Ok(encode_borsh(&chunk).into())
            }
        };
        let hedge_delay = Backoff::new(Duration::from_millis(10), Duration::MAX);
        let table = fetch_table(
            Table::default(),
            expected.get_root(),
            hedge_delay,
            upstreams,
            request_chunk,
        );
        assert_eq!(table.await.unwrap().get_root(), expected.get_root());
    }
}
