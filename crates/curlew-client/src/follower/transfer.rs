//! Fetches the parts of a table that differ from the local one, as chunks verified on arrival.
//!
//! A reader with an empty table, or of a server with many transfers, streams a snapshot that the
//! server's readers share. Any other compares each key range with the server's newest view.
//!
//! If the transfer starts at height H0 and every chunk is from a view in
//! H0..=Hn, then the local table, the chunks and the deltas from H0 to Hn join to the table at Hn.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{EndTransferRequest, GetChunkRequest, SplitKeySpaceRequest};
use curlew_rpc::transport::Channel;
use curlew_storage::FileDisk;
use curlew_storage::chunk_file::ChunkFile;
use curlew_table::{Delta, KeyRange, MAX_CHUNK_RECORD_COUNT, Table};
use curlew_types::{Cluster, Height};
use futures::future::try_join_all;
use futures::{TryStreamExt, stream};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::timeout;

use super::Context;
use super::replica::{Batch, TransferOffer};
use super::snapshot::{SnapshotStream, UnverifiedChunk};
use super::subscription::{Subscription, finish_call};
use crate::client::certificates::run_computation;
use crate::client::failure::{FailureKind, NodeFailure};

/// Key ranges that are fetched in parallel, each with one chunk in flight. As many verified chunks
/// may wait to be joined.
const RANGE_COUNT: usize = 32;
/// Chunks that are verified at one time. More would only wait for the one thread that joins them.
const MAX_VERIFICATION_COUNT: usize = 3;
/// A server with more open transfers is asked for its snapshot, since each comparison costs it a pass
/// over the table.
const MAX_COMPARING_TRANSFER_COUNT: u32 = 4;

/// A source must deliver this many records, or the rest of the transfer, per progress timeout.
const PROGRESS_RECORD_COUNT: usize = 300_000;
/// The timeout doubles whenever it expires, so that a transfer gets through a slow link.
const INITIAL_PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_PROGRESS_TIMEOUT: Duration = Duration::from_secs(200);

pub(super) struct Transfer {
    /// The local table joined with every verified chunk.
    table: Table,
    /// The greatest height of those chunks.
    height: Height,
    /// A chunk of an earlier epoch may hold routes whose tombstones have been collected.
    pub minimum_epoch: u64,
    progress_timeout: Duration,
    /// The records in `table` when [`Self::take_growth`] last returned true, or at the start.
    base_record_count: usize,
    chunk_file: Option<Arc<ChunkFile>>,
}

impl Transfer {
    /// Starts from `table`, which is at `height`, and the chunks saved in `directory`. Blocks.
    pub fn open(table: Table, height: Height, cluster: &Cluster, directory: Option<&Path>) -> Self {
        let (chunk_file, saved) = directory
            .map(|directory| ChunkFile::open(&FileDisk::share(directory), cluster, height))
            .unzip();
        let (height, deltas) = saved
            .flatten()
            .map(|saved| (saved.highest.get_height(), saved.deltas))
            .unwrap_or_default();
        let table = table.join_deltas(&deltas);
        Self {
            base_record_count: table.get_record_count(),
            table,
            height,
            minimum_epoch: cluster.get_file().get_minimum_table_epoch(),
            chunk_file: chunk_file.map(Arc::new),
            progress_timeout: INITIAL_PROGRESS_TIMEOUT,
        }
    }

    /// Returns true once whenever the table has grown by a full chunk. A source cannot cause that
    /// more often than the size of the certified table allows.
    pub fn take_growth(&mut self) -> bool {
        let record_count = self.table.get_record_count();
        let has_grown = record_count >= self.base_record_count + MAX_CHUNK_RECORD_COUNT;
        if has_grown {
            self.base_record_count = record_count;
        }
        has_grown
    }

    /// Fetches the transfer of `batch`, and extends `batch` to the height of every chunk. Returns the
    /// table that the deltas of `batch` apply to.
    pub async fn fetch_table(
        &mut self,
        batch: &mut Batch,
        subscription: &mut Subscription,
        context: &Context,
    ) -> Result<Table, NodeFailure> {
        context
            .status
            .send_modify(|status| status.transfer_count += 1);
        let Some(offer) = batch.transfer else {
            return Ok(self.table.clone());
        };
        let transfer_id = offer.id;
        let uses_snapshot = offer.transfer_count > MAX_COMPARING_TRANSFER_COUNT
            || offer.transfer_count > 0 && self.table.get_record_count() == 0;
        let mut client = subscription.client.clone();
        let (record_count, progress) = watch::channel(0);
        let stall = wait_for_stall(progress, self.progress_timeout);
        let fetcher = ChunkFetcher {
            record_count,
            channel: subscription.channel.clone(),
            client: client.clone(),
            offer,
            uses_snapshot,
            table: if uses_snapshot {
                Table::default()
            } else {
                self.table.clone()
            },
            minimum_epoch: self.minimum_epoch,
            chunk_file: self.chunk_file.clone(),
            verification_permits: Semaphore::new(MAX_VERIFICATION_COUNT),
            context,
        };
        tokio::select! {
            result = self.join_chunks(fetcher) => result?,
            Err(failure) = extend_batch(batch, None, subscription, context) => return Err(failure),
            () = stall => return Err(self.record_stall(format!("fewer than {PROGRESS_RECORD_COUNT} records arrived"))),
        }
        tokio::spawn(async move {
            finish_call(client.end_transfer(EndTransferRequest { transfer_id })).await
        });
        let end_height = self.height.max(subscription.shown_height);
        timeout(
            self.progress_timeout,
            extend_batch(batch, Some(end_height), subscription, context),
        )
        .await
        .map_err(|_| self.record_stall(format!("no update reached height {end_height}")))??;
        Ok(self.table.clone())
    }

    fn record_stall(&mut self, reason: String) -> NodeFailure {
        let message = format!("{reason} within {:?}", self.progress_timeout);
        self.progress_timeout = MAX_PROGRESS_TIMEOUT.min(self.progress_timeout * 2);
        NodeFailure::new(FailureKind::Unavailable, message)
    }

    async fn join_chunks(&mut self, fetcher: ChunkFetcher<'_>) -> Result<(), NodeFailure> {
        let (sender, mut receiver) = mpsc::channel(RANGE_COUNT);
        let joins = async {
            let mut chunks = Vec::new();
            while receiver.recv_many(&mut chunks, RANGE_COUNT).await > 0 {
                let (heights, deltas): (Vec<Height>, Vec<Delta>) = chunks.drain(..).unzip();
                self.height = heights.into_iter().fold(self.height, Height::max);
                let table = self.table.clone();
                self.table = run_computation(move || table.join_deltas(&deltas)).await;
            }
        };
        tokio::join!(fetcher.fetch_chunks(sender), joins).0
    }
}

/// Returns once `record_count` has grown by less than [`PROGRESS_RECORD_COUNT`] in `limit`.
async fn wait_for_stall(mut record_count: watch::Receiver<usize>, limit: Duration) {
    loop {
        let expected = *record_count.borrow() + PROGRESS_RECORD_COUNT;
        let progress = async {
            record_count
                .wait_for(|count| *count >= expected)
                .await
                .is_ok()
        };
        match timeout(limit, progress).await {
            Ok(true) => {}
            // Every chunk has arrived.
            Ok(false) => std::future::pending().await,
            Err(_) => return,
        }
    }
}

/// Adds updates to `batch` until it reaches `end_height`, or without one until a failure.
async fn extend_batch(
    batch: &mut Batch,
    end_height: Option<Height>,
    subscription: &mut Subscription,
    context: &Context,
) -> Result<(), NodeFailure> {
    while end_height.is_none_or(|height| batch.get_height() < height) {
        let update = subscription.receive_or_fail().await?;
        if update.transfer_id.is_some() {
            return Err(NodeFailure::new(
                FailureKind::Unavailable,
                "the deltas have a gap during the transfer",
            ));
        }
        batch.add_update(update, context)?;
    }
    Ok(())
}

struct ChunkFetcher<'a> {
    channel: Channel,
    client: ViewsClient<Channel>,
    offer: TransferOffer,
    uses_snapshot: bool,
    minimum_epoch: u64,
    /// The table that queries describe.
    table: Table,
    /// Records in the chunks verified so far.
    record_count: watch::Sender<usize>,
    chunk_file: Option<Arc<ChunkFile>>,
    verification_permits: Semaphore,
    context: &'a Context,
}

type ChunkSender = mpsc::Sender<(Height, Delta)>;

impl ChunkFetcher<'_> {
    async fn fetch_chunks(&self, chunks: ChunkSender) -> Result<(), NodeFailure> {
        let chunks = &chunks;
        if !self.uses_snapshot {
            let ranges = self.fetch_ranges().await?.into_iter();
            let fetches = ranges.map(|range| self.fetch_range(range, chunks));
            return try_join_all(fetches).await.map(drop);
        }
        let snapshot = SnapshotStream::open(self.client.clone(), self.offer.id).await?;
        let unverified = stream::try_unfold(snapshot, |mut snapshot| async {
            Ok((snapshot.receive_chunk().await?).map(|chunk| (chunk, snapshot)))
        });
        let accept_chunk = |chunk| async move { self.accept_chunk(chunk, chunks).await.map(drop) };
        (unverified.try_for_each_concurrent(MAX_VERIFICATION_COUNT, accept_chunk)).await
    }

    async fn fetch_ranges(&self) -> Result<Vec<KeyRange>, NodeFailure> {
        let request = SplitKeySpaceRequest {
            part_count: RANGE_COUNT as u32,
        };
        let response = finish_call(self.client.clone().split_key_space(request)).await?;
        let ranges: Option<Vec<KeyRange>> = response
            .ranges
            .iter()
            .map(|bytes| borsh::from_slice(bytes).ok())
            .collect();
        ranges
            .filter(|ranges| {
                ranges.len() <= RANGE_COUNT && KeyRange::FULL.is_partitioned_by(ranges)
            })
            .ok_or_else(|| {
                NodeFailure::from_invalid_response(format!(
                    "ranges is not a partition of the key space into at most {RANGE_COUNT} parts"
                ))
            })
    }

    async fn fetch_range(&self, range: KeyRange, chunks: &ChunkSender) -> Result<(), NodeFailure> {
        let mut remainder = Some(range);
        while let Some(range) = remainder {
            remainder = self
                .accept_chunk(self.fetch_chunk(range).await?, chunks)
                .await?;
        }
        Ok(())
    }

    async fn fetch_chunk(&self, range: KeyRange) -> Result<UnverifiedChunk, NodeFailure> {
        let query = self.table.build_chunk_query(range, rand::random());
        let request = GetChunkRequest {
            transfer_id: self.offer.id,
            query: curlew_types::encode_borsh(&query).into(),
        };
        // Only the progress timeout applies: the chunks of all ranges share a link of unknown speed.
        let response = self.client.clone().get_chunk(request).await?.into_inner();
        Ok(UnverifiedChunk {
            certificate: borsh::from_slice(&response.certificate)
                .map_err(NodeFailure::from_invalid_response)?,
            query,
            chunk: borsh::from_slice(&response.chunk)
                .map_err(NodeFailure::from_invalid_response)?,
            byte_count: response.chunk.len(),
        })
    }

    /// Verifies and saves a chunk, and passes its records on. Returns the keys that its query has left.
    async fn accept_chunk(
        &self,
        unverified: UnverifiedChunk,
        chunks: &ChunkSender,
    ) -> Result<Option<KeyRange>, NodeFailure> {
        let UnverifiedChunk {
            certificate,
            query,
            chunk,
            byte_count,
        } = unverified;
        (self.context.status).send_modify(|status| status.chunk_bytes += byte_count as u64);
        let permit = self.verification_permits.acquire().await;
        let certificate = (self.context.config)
            .verify_subscribed_certificate(certificate, &self.channel)
            .await?;
        let header = *certificate.get_header();
        self.offer.check_epoch(header.height.epoch)?;
        if header.height.epoch < self.minimum_epoch {
            return Err(NodeFailure::from_invalid_response(format!(
                "chunk height is {}, expected at least epoch {}",
                header.height, self.minimum_epoch
            )));
        }
        let (table, chunk_file) = (self.table.clone(), self.chunk_file.clone());
        let verify_chunk = move || {
            let chunk = table.verify_chunk(&query, &chunk, &header.root)?;
            if let Some(chunk_file) = chunk_file {
                chunk_file.save_chunk(&certificate, &chunk.delta);
            }
            Ok::<_, curlew_table::Error>(chunk)
        };
        let chunk =
            (run_computation(verify_chunk).await).map_err(NodeFailure::from_invalid_response)?;
        drop(permit);
        (self.record_count).send_modify(|count| *count += chunk.delta.len());
        chunks.send((header.height, chunk.delta)).await.ok();
        Ok(chunk.remainder)
    }
}
