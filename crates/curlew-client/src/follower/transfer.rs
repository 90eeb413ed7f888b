//! Fetches the parts of a table that differ from the local one, as chunks verified on arrival.
//!
//! If the transfer starts at height H0 and every chunk is from a view in
//! H0..=Hn, then the local table, the chunks and the deltas from H0 to Hn join to the table at Hn.
//!
//! A transfer has no timeout, since a slow source cannot be told from a slow link. It ends early only
//! if another source proves to be twice as fast.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use curlew_rpc::proto::EndTransferRequest;
use curlew_scheduling::Backoff;
use curlew_storage::FileDisk;
use curlew_storage::chunk_file::ChunkFile;
use curlew_table::{MAX_CHUNK_RECORD_COUNT, Table};
use curlew_types::{Cluster, Height};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::batch::{Batch, TransferOffer};
use super::chunk_fetcher::{ChunkFetcher, Progress};
use super::subscription::{Subscription, finish_call};
use super::{Context, Source};
use crate::client::failure::{FailureKind, NodeFailure};
use crate::table_sync::join_chunks;

/// A source that covers fewer records in one interval is raced against another over this many.
const RACE_RECORD_COUNT: usize = 300_000;
/// It doubles with each race, which bounds their share of a slow link.
const RACE_INTERVAL: Backoff = Backoff::new(Duration::from_secs(3), Duration::from_secs(200));
/// Most sources that are asked for a certificate to find the other one of a race.
const MAX_RIVAL_SEARCH_COUNT: usize = 16;

pub(super) struct Transfer {
    /// The local table joined with every verified chunk.
    table: Table,
    progress: watch::Sender<Progress>,
    /// A chunk of an earlier epoch may hold routes whose tombstones have been collected.
    pub minimum_epoch: u64,
    race_interval: Backoff,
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
            progress: watch::Sender::new(Progress {
                height,
                record_count: 0,
            }),
            minimum_epoch: cluster.get_file().get_minimum_table_epoch(),
            chunk_file: chunk_file.map(Arc::new),
            race_interval: RACE_INTERVAL,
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

    /// Fetches the transfer of `offer`, and extends `batch` to the height of every chunk. Returns the
    /// table that the deltas of `batch` apply to.
    pub async fn fetch_table(
        &mut self,
        offer: TransferOffer,
        batch: &mut Batch,
        subscription: &mut Subscription,
        context: &Context,
    ) -> Result<Table, NodeFailure> {
        (context.status).send_modify(|status| status.transfer_count += 1);
        let mut fetcher = ChunkFetcher::new(
            subscription,
            offer,
            self.minimum_epoch,
            &self.progress,
            context,
        );
        fetcher.chunk_file = self.chunk_file.clone();
        let race = wait_for_faster_source(
            &self.progress,
            &mut self.race_interval,
            batch.get_height(),
            context,
        );
        let transfer = async {
            let base = self.table.clone();
            tokio::select! {
                result = join_chunks(&mut self.table, |deltas| fetcher.fetch_chunks(base, deltas)) => result?,
                Err(failure) = extend_batch(batch, None, subscription, context) => return Err(failure),
            }
            let (mut client, transfer_id) = (subscription.client.clone(), offer.id);
            tokio::spawn(async move {
                finish_call(client.end_transfer(EndTransferRequest { transfer_id })).await
            });
            let end_height = self.progress.borrow().height.max(subscription.shown_height);
            extend_batch(batch, Some(end_height), subscription, context).await
        };
        tokio::select! {
            result = transfer => result.map(|()| self.table.clone()),
            failure = race => Err(failure),
        }
    }
}

/// Returns once `progress` has covered `record_count` more records.
async fn wait_for_records(progress: &watch::Sender<Progress>, record_count: usize) {
    let expected = progress.borrow().record_count + record_count;
    let mut progress = progress.subscribe();
    (progress
        .wait_for(|progress| progress.record_count >= expected)
        .await)
        .ok();
}

/// Returns once another source has delivered a sample before `progress` has grown by half as much.
async fn wait_for_faster_source(
    progress: &watch::Sender<Progress>,
    interval: &mut Backoff,
    minimum_height: Height,
    context: &Context,
) -> NodeFailure {
    loop {
        while timeout(
            interval.get_delay(),
            wait_for_records(progress, RACE_RECORD_COUNT),
        )
        .await
        .is_ok()
        {}
        let race_index = interval.get_failure_count() as usize;
        interval.record_failure();
        tokio::select! {
            Some(source) = fetch_sample(race_index, minimum_height, context) => {
                let message = format!("{source} delivers the table twice as fast");
                return NodeFailure::new(FailureKind::Unavailable, message);
            }
            _ = timeout(interval.get_delay(), wait_for_records(progress, RACE_RECORD_COUNT / 2)) => {}
        }
    }
}

/// Downloads and discards [`RACE_RECORD_COUNT`] records, or a smaller table, from another source.
/// Each `race_index` starts at another one, since a rival may be faulty too.
async fn fetch_sample(
    race_index: usize,
    minimum_height: Height,
    context: &Context,
) -> Option<Source> {
    let (mut others, current) = (
        context.sources.list_sources(),
        context.status.borrow().source.clone(),
    );
    others.retain(|source| Some(source) != current.as_ref());
    let first_index = race_index.checked_rem(others.len())?;
    others.rotate_left(first_index);
    others.truncate(MAX_RIVAL_SEARCH_COUNT);
    let rival = (context
        .sources
        .find_comparison_candidate(others, minimum_height, Duration::MAX))
    .await?;
    let mut subscription = Subscription::open(rival.channel, None, false).await.ok()?;
    let offer = TransferOffer::from_update(&subscription.receive_update().await.ok()?)?;
    let progress = watch::Sender::default();
    let fetcher = ChunkFetcher::new(&subscription, offer, 0, &progress, context);
    let (deltas, _) = mpsc::channel(1);
    tokio::select! {
        result = fetcher.fetch_chunks(Table::default(), deltas) => result.ok()?,
        () = wait_for_records(&progress, RACE_RECORD_COUNT) => {}
    }
    Some(rival.source)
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
