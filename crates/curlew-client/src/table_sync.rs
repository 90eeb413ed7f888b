//! Runs a [`TableSync`] on tokio, over any transport.

use bytes::Bytes;
use curlew_table::{ChunkRequest, Delta, Table, TableSync, VerifiedChunk};
use curlew_types::{Hash, encode_borsh};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tonic::Status;

use crate::computation::run_computation;

/// The ranges of a pass, and the limit on its window. As many verified chunks may wait to be joined.
pub(crate) const RANGE_COUNT: usize = 32;

pub(crate) type DeltaSender = mpsc::Sender<Delta>;

/// Returns `table` joined with the chunks that `fetch_chunk` returns.
pub async fn download_table<E, F: Future<Output = Result<VerifiedChunk, E>>>(
    mut table: Table,
    fetch_chunk: impl Fn(ChunkRequest) -> F,
) -> Result<Table, E> {
    let range_count =
        RANGE_COUNT.min(table.get_record_count() / curlew_table::MAX_CHUNK_RECORD_COUNT);
    let sync = TableSync::new(&table, &table.split_key_space(range_count), 1, RANGE_COUNT);
    join_chunks(&mut table, |deltas| fetch_chunks(sync, deltas, fetch_chunk)).await?;
    Ok(table)
}

/// Passes a new encoded query for `request` to `call`, and verifies the encoded chunk that it returns.
pub async fn fetch_verified_chunk<F: Future<Output = Result<Bytes, Status>>>(
    request: ChunkRequest,
    root: Hash,
    call: impl FnOnce(Bytes) -> F,
) -> Result<VerifiedChunk, Status> {
    let query = request
        .base
        .build_chunk_query(request.range, rand::random());
    let chunk = borsh::from_slice(&call(encode_borsh(&query).into()).await?)?;
    let result = run_computation(move || request.base.verify_chunk(&query, &chunk, &root)).await;
    result.map_err(|error| Status::data_loss(error.to_string()))
}

/// Sends the records of each chunk of `sync` to `deltas`, and ends at the first error.
pub(crate) async fn fetch_chunks<E, F: Future<Output = Result<VerifiedChunk, E>>>(
    mut sync: TableSync,
    deltas: DeltaSender,
    fetch_chunk: impl Fn(ChunkRequest) -> F,
) -> Result<(), E> {
    let (mut fetches, deltas) = (FuturesUnordered::new(), &deltas);
    loop {
        while let Some(request) = sync.poll_request(0) {
            let (started_at, fetch) = (Instant::now(), fetch_chunk(request.clone()));
            fetches.push(async move {
                let (chunk, latency) = (fetch.await?, started_at.elapsed());
                deltas.send(chunk.delta).await.ok();
                Ok((request, chunk.remainder, latency))
            });
        }
        let Some((request, remainder, latency)) = fetches.next().await.transpose()? else {
            return Ok(());
        };
        sync.finish_request(request, remainder, latency);
    }
}

/// Joins the deltas that `fetch` sends into `table` while it runs, also if it then fails.
pub(crate) async fn join_chunks<F: Future>(
    table: &mut Table,
    fetch: impl FnOnce(DeltaSender) -> F,
) -> F::Output {
    let (sender, mut receiver) = mpsc::channel(RANGE_COUNT);
    let joins = async {
        let mut deltas = Vec::new();
        while receiver.recv_many(&mut deltas, RANGE_COUNT).await > 0 {
            let (base, deltas) = (table.clone(), std::mem::take(&mut deltas));
            *table = run_computation(move || base.join_deltas(&deltas)).await;
        }
    };
    tokio::join!(fetch(sender), joins).0
}
