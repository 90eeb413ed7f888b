//! Fetches the parts of a table that differ from the local one, as chunks verified on arrival.
//!
//! If the transfer starts at height H0 and every chunk is from a view in
//! H0..=Hn, then the local table, the chunks and the deltas from H0 to Hn join to the table at Hn.
//!
//! A slow upstream cannot be told from a slow link. So a transfer that makes any progress ends early
//! only if another upstream proves to be twice as fast.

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
use tokio::time::{Instant, timeout};

use super::batch::{Batch, TransferOffer};
use super::chunk_fetcher::{ChunkFetcher, Progress};
use super::subscription::{Subscription, finish_call};
use super::{Context, Upstream};
use crate::failure::{FailureKind, NodeFailure};
use crate::table_sync::join_chunks;

/// An upstream that covers fewer records in one interval is raced against another over this many.
const RACE_RECORD_COUNT: usize = 300_000;
/// It doubles with each race, which bounds their share of a slow link.
const RACE_INTERVAL: Backoff = Backoff::new(Duration::from_secs(3), STALL_TIMEOUT);
/// Limit on the time without any chunk, if no other upstream is faster.
const STALL_TIMEOUT: Duration = Duration::from_secs(200);
/// A snapshot starts at the first key, and a busy server evicts that of a slow reader. So after this
/// many interruptions a transfer compares its table, which keeps the chunks so far.
const MAX_SNAPSHOT_ATTEMPT_COUNT: u32 = 2;
/// Most upstreams that are asked for a certificate to find the other one of a race.
const MAX_RIVAL_SEARCH_COUNT: usize = 16;

pub(super) struct Transfer {
    /// The local table joined with every verified chunk.
    table: Table,
    progress: watch::Sender<Progress>,
    /// A chunk of an earlier epoch may hold routes whose tombstones have been collected.
    pub minimum_epoch: u64,
    race_interval: Backoff,
    interruption_count: u32,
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
            interruption_count: 0,
        }
    }

    /// Returns true once whenever the table has grown by a full chunk. An upstream cannot cause that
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
        mut offer: TransferOffer,
        batch: &mut Batch,
        subscription: &mut Subscription,
        context: &Context,
    ) -> Result<Table, NodeFailure> {
        (context.status).send_modify(|status| status.transfer_count += 1);
        if self.interruption_count >= MAX_SNAPSHOT_ATTEMPT_COUNT {
            offer.transfer_count = 0;
        }
        let mut fetcher = ChunkFetcher::new(
            subscription,
            offer,
            self.minimum_epoch,
            &self.progress,
            context,
        );
        fetcher.chunk_file = self.chunk_file.clone();
        let start_height = batch.get_height();
        let race =
            wait_for_faster_upstream(&self.progress, &mut self.race_interval, |race_index| {
                fetch_sample(race_index, start_height, context)
            });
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
        let failure = tokio::select! {
            result = transfer => match result {
                Ok(()) => return Ok(self.table.clone()),
                Err(failure) => failure,
            },
            upstream = race => {
                NodeFailure::new(FailureKind::Unavailable, format!("{upstream} delivers the table twice as fast"))
            }
            _ = wait_for_slowdown(&self.progress, 1, STALL_TIMEOUT) => {
                NodeFailure::new(FailureKind::Unavailable, format!("no chunk arrived within {STALL_TIMEOUT:?}"))
            }
        };
        self.interruption_count += u32::from(failure.kind != FailureKind::InvalidResponse);
        Err(failure)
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

/// Returns once `progress` has covered fewer than `record_count` records in `interval`, with its
/// count at the start of that interval.
async fn wait_for_slowdown(
    progress: &watch::Sender<Progress>,
    record_count: usize,
    interval: Duration,
) -> usize {
    loop {
        let start_count = progress.borrow().record_count;
        if (timeout(interval, wait_for_records(progress, record_count)).await).is_err() {
            return start_count;
        }
    }
}

/// Returns the first upstream whose sample arrives at twice the rate of `progress`. That rate includes
/// the interval before the race, or a faulty upstream would be fast only during races.
async fn wait_for_faster_upstream<F: Future<Output = Option<Upstream>>>(
    progress: &watch::Sender<Progress>,
    interval: &mut Backoff,
    fetch_sample: impl Fn(usize) -> F,
) -> Upstream {
    loop {
        let start_count =
            wait_for_slowdown(progress, RACE_RECORD_COUNT, interval.get_delay()).await;
        let sample = fetch_sample(interval.get_failure_count() as usize);
        let (slow_duration, started_at) = (interval.record_failure(), Instant::now());
        let compute_max_race_duration = || {
            let record_count = (progress.borrow().record_count - start_count).max(1);
            (slow_duration + started_at.elapsed())
                .mul_f64(RACE_RECORD_COUNT as f64 / 2.0 / record_count as f64)
        };
        if let Ok(Some(upstream)) = timeout(
            compute_max_race_duration().min(interval.get_delay()),
            sample,
        )
        .await
            && started_at.elapsed() < compute_max_race_duration()
        {
            return upstream;
        }
    }
}

/// Downloads and discards [`RACE_RECORD_COUNT`] records, or a smaller table, from another upstream.
/// Each `race_index` starts at another one, since a rival may be faulty too.
async fn fetch_sample(
    race_index: usize,
    minimum_height: Height,
    context: &Context,
) -> Option<Upstream> {
    let (mut others, current) = (
        context.upstreams.list_upstreams(),
        context.status.borrow().upstream.clone(),
    );
    others.retain(|upstream| Some(upstream) != current.as_ref());
    let first_index = race_index.checked_rem(others.len())?;
    others.rotate_left(first_index);
    others.truncate(MAX_RIVAL_SEARCH_COUNT);
    let rival =
        (context
            .upstreams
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
    Some(rival.upstream)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn leave_upstream_that_is_fast_only_during_races() {
        let progress = &watch::Sender::<Progress>::default();
        let fetch_sample = |race_index| async move {
            assert!(race_index < 5, "the upstream has won {race_index} races");
            progress.send_modify(|progress| progress.record_count += RACE_RECORD_COUNT);
            tokio::task::yield_now().await;
            Some(Upstream::Node(1))
        };
        let mut interval = Backoff::new(Duration::from_millis(200), Duration::MAX);
        let upstream = wait_for_faster_upstream(progress, &mut interval, fetch_sample);
        assert_eq!(upstream.await, Upstream::Node(1));
    }
}
