//! Fetches and verifies the chunks of one transfer.
//!
//! A reader with an empty table, or of a server with many transfers, streams a snapshot that the
//! server's readers share. Any other compares each key range with the server's newest view.

use std::sync::Arc;

use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{GetChunkRequest, SplitKeySpaceRequest};
use curlew_rpc::transport::Channel;
use curlew_storage::chunk_file::ChunkFile;
use curlew_table::{ChunkRequest, KeyRange, Table, TableSync, VerifiedChunk};
use curlew_types::{Height, encode_borsh};
use futures::{TryStreamExt, stream};
use tokio::sync::{Semaphore, watch};

use super::Context;
use super::batch::TransferOffer;
use super::snapshot::{SnapshotStream, UnverifiedChunk};
use super::subscription::{Subscription, finish_call};
use crate::computation::run_computation;
use crate::failure::NodeFailure;
use crate::table_sync::{self, DeltaSender, RANGE_COUNT};

/// Chunks that are verified at one time. More would only wait for the one thread that joins them.
const MAX_VERIFICATION_COUNT: usize = 3;
/// A server with more open transfers is asked for its snapshot, since each comparison costs it a pass
/// over the table.
const MAX_COMPARING_TRANSFER_COUNT: u32 = 4;

/// The verified chunks so far.
#[derive(Default)]
pub(super) struct Progress {
    /// Their greatest height.
    pub height: Height,
    /// The records in their keys, including those that the reader had.
    pub record_count: usize,
}

pub(super) struct ChunkFetcher<'a> {
    channel: Channel,
    client: ViewsClient<Channel>,
    offer: TransferOffer,
    minimum_epoch: u64,
    progress: &'a watch::Sender<Progress>,
    pub chunk_file: Option<Arc<ChunkFile>>,
    verification_permits: Semaphore,
    context: &'a Context,
}

impl<'a> ChunkFetcher<'a> {
    pub fn new(
        subscription: &Subscription,
        offer: TransferOffer,
        minimum_epoch: u64,
        progress: &'a watch::Sender<Progress>,
        context: &'a Context,
    ) -> Self {
        Self {
            channel: subscription.channel.clone(),
            client: subscription.client.clone(),
            offer,
            minimum_epoch,
            progress,
            chunk_file: None,
            verification_permits: Semaphore::new(MAX_VERIFICATION_COUNT),
            context,
        }
    }

    /// Sends at least the records that `base` lacks to `deltas`.
    pub async fn fetch_chunks(&self, base: Table, deltas: DeltaSender) -> Result<(), NodeFailure> {
        let max_comparing_count =
            MAX_COMPARING_TRANSFER_COUNT * u32::from(base.get_record_count() > 0);
        if self.offer.transfer_count <= max_comparing_count {
            let sync = TableSync::new(&base, &self.fetch_ranges().await?, RANGE_COUNT, RANGE_COUNT);
            return table_sync::fetch_chunks(sync, deltas, |request| self.fetch_chunk(request))
                .await;
        }
        let snapshot = SnapshotStream::open(self.client.clone(), self.offer.id).await?;
        let chunks = stream::try_unfold(snapshot, |mut snapshot| async {
            Ok((snapshot.receive_chunk().await?).map(|chunk| (chunk, snapshot)))
        });
        let pass_chunk = |chunk| async {
            deltas
                .send(self.verify_chunk(Table::default(), chunk).await?.delta)
                .await
                .ok();
            Ok(())
        };
        (chunks.try_for_each_concurrent(MAX_VERIFICATION_COUNT, pass_chunk)).await
    }

    async fn fetch_ranges(&self) -> Result<Vec<KeyRange>, NodeFailure> {
        let part_count = RANGE_COUNT as u32;
        let request = SplitKeySpaceRequest { part_count };
        let response = finish_call(self.client.clone().split_key_space(request)).await?;
        let ranges = (response.ranges.iter()).map(|bytes| borsh::from_slice(bytes).ok());
        (ranges.collect::<Option<Vec<_>>>())
            .filter(|ranges| {
                ranges.len() <= RANGE_COUNT && KeyRange::FULL.is_partitioned_by(ranges)
            })
            .ok_or_else(|| {
                NodeFailure::from_invalid_response(format!(
                    "ranges is not a partition of the key space into at most {RANGE_COUNT} parts"
                ))
            })
    }

    async fn fetch_chunk(&self, request: ChunkRequest) -> Result<VerifiedChunk, NodeFailure> {
        let query = request
            .base
            .build_chunk_query(request.range, rand::random());
        let message = GetChunkRequest {
            transfer_id: self.offer.id,
            query: encode_borsh(&query).into(),
        };
        let response = self.client.clone().get_chunk(message).await?.into_inner();
        let unverified = UnverifiedChunk::decode(&response.certificate, query, &response.chunk)?;
        self.verify_chunk(request.base, unverified).await
    }

    /// Verifies and saves a chunk whose query describes `base`.
    async fn verify_chunk(
        &self,
        base: Table,
        unverified: UnverifiedChunk,
    ) -> Result<VerifiedChunk, NodeFailure> {
        (self.context.status)
            .send_modify(|status| status.chunk_bytes += unverified.byte_count as u64);
        let _permit = self.verification_permits.acquire().await;
        let certificate = (self.context.config)
            .verify_subscribed_certificate(unverified.certificate, &self.channel)
            .await?;
        let (height, root) = (certificate.get_height(), certificate.get_header().root);
        self.offer.check_epoch(height.epoch)?;
        if height.epoch < self.minimum_epoch {
            return Err(NodeFailure::from_invalid_response(format!(
                "chunk height is {height}, expected at least epoch {}",
                self.minimum_epoch
            )));
        }
        let chunk_file = self.chunk_file.clone();
        let verify_chunk = move || {
            let chunk = base.verify_chunk(&unverified.query, &unverified.chunk, &root)?;
            chunk_file.inspect(|file| file.save_chunk(&certificate, &chunk.delta));
            Ok::<_, curlew_table::Error>(chunk)
        };
        let chunk =
            (run_computation(verify_chunk).await).map_err(NodeFailure::from_invalid_response)?;
        self.progress.send_modify(|progress| {
            progress.height = progress.height.max(height);
            progress.record_count += chunk.record_count;
        });
        Ok(chunk)
    }
}
