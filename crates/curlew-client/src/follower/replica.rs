//! Turns unverified updates into verified views, or only into verified certificates.

use std::collections::VecDeque;
use std::sync::Arc;

use curlew_rpc::proto::MAX_DELTA_RECORD_COUNT;
use curlew_table::Delta;
use curlew_types::{Adoption, Certificate, Change, Height, View};

use super::Context;
use super::batch::Batch;
use super::snapshot::discard_snapshot;
use super::subscription::{Subscription, UnverifiedUpdate};
use super::transfer::Transfer;
use crate::computation::run_computation;
use crate::failure::{FailureKind, NodeFailure};

/// Most memory in the records of one delta: about a million IPv4 routes.
const MAX_DECODED_DELTA_BYTES: usize = 32 << 20;
/// Most memory in the records that a follower joins before it checks a root: about 100 s at 20,000
/// updates per second. It fetches a larger change in chunks, each of which has a proof.
const MAX_DECODED_BATCH_BYTES: usize = 2 * MAX_DECODED_DELTA_BYTES;

/// The state that a follower keeps across upstreams.
pub(super) trait Replica: Send + 'static {
    type Output: Send + 'static;
    const HAS_TABLE: bool;

    fn get_height(&self) -> Option<Height>;

    /// Whether the upstream continues after a gap in its deltas without offering a transfer.
    fn skips_transfers(&self) -> bool {
        false
    }

    /// The height to request deltas from. `None` requests a transfer.
    fn get_delta_base(&self) -> Option<Height> {
        self.get_height()
    }

    /// The table transfer that has begun and has not produced a view yet.
    fn get_transfer(&mut self) -> Option<&mut Transfer> {
        None
    }

    /// Advances to `update`, or to a later one of `subscription`. An error leaves the height unchanged.
    fn apply_update(
        &mut self,
        update: UnverifiedUpdate,
        subscription: &mut Subscription,
        context: &Context,
    ) -> impl Future<Output = Result<(Certificate, Self::Output), NodeFailure>> + Send;
}

#[derive(Default)]
pub(super) struct CertificateReplica {
    pub height: Option<Height>,
    /// After a gap in the deltas, it downloads the table like a relay, and discards it.
    pub downloads_snapshots: bool,
}

impl Replica for CertificateReplica {
    type Output = Certificate;
    const HAS_TABLE: bool = false;

    fn skips_transfers(&self) -> bool {
        !self.downloads_snapshots
    }

    fn get_height(&self) -> Option<Height> {
        self.height
    }

    async fn apply_update(
        &mut self,
        update: UnverifiedUpdate,
        subscription: &mut Subscription,
        context: &Context,
    ) -> Result<(Certificate, Certificate), NodeFailure> {
        let batch = Batch::collect_updates(update, subscription, context)?;
        if let Some(offer) = batch.transfer.filter(|_| self.downloads_snapshots) {
            (context.status).send_modify(|status| status.transfer_count += 1);
            discard_snapshot(subscription.client.clone(), offer.id).await?;
        }
        let certificate = (context.config)
            .verify_subscribed_certificate(batch.certificate, &subscription.channel)
            .await?;
        self.height = Some(certificate.get_height());
        Ok((certificate.clone(), certificate))
    }
}

pub(super) struct TableReplica {
    view: Option<View>,
    /// Kept when its upstream fails, so that the next upstream sends only the rest.
    transfer: Option<Transfer>,
    /// Whether the deltas after `view` were too large to join without verification, or were incomplete.
    needs_transfer: bool,
}

impl TableReplica {
    pub fn new(view: Option<View>) -> Self {
        Self {
            view,
            transfer: None,
            needs_transfer: false,
        }
    }

    fn require_transfer(&mut self, reason: impl ToString) -> NodeFailure {
        self.needs_transfer = true;
        NodeFailure::new(FailureKind::Unavailable, reason.to_string())
    }
}

impl Replica for TableReplica {
    type Output = Adoption;
    const HAS_TABLE: bool = true;

    fn get_height(&self) -> Option<Height> {
        self.view.as_ref().map(View::get_height)
    }

    fn get_delta_base(&self) -> Option<Height> {
        self.get_height().filter(|_| !self.needs_transfer)
    }

    fn get_transfer(&mut self) -> Option<&mut Transfer> {
        self.transfer.as_mut()
    }

    async fn apply_update(
        &mut self,
        update: UnverifiedUpdate,
        subscription: &mut Subscription,
        context: &Context,
    ) -> Result<(Certificate, Adoption), NodeFailure> {
        let mut batch = Batch::collect_updates(update, subscription, context)?;
        let config = &context.config;
        (config.fetch_epoch(batch.get_height().epoch, &subscription.channel)).await?;
        let newest = config.connector.get_history().get_newest();
        let cluster = newest.select_epoch(batch.certificate.header.cluster_hash);
        let minimum_epoch = cluster.get_file().get_minimum_table_epoch();
        self.transfer
            .take_if(|transfer| transfer.minimum_epoch != minimum_epoch);
        // An older table may hold routes whose tombstones have been collected. Deltas have those
        // tombstones, but chunks do not.
        let is_before_collection = |view: &View| view.get_height().epoch < minimum_epoch;
        let is_transfer = batch.transfer.is_some();
        let view = (self.view.as_ref()).filter(|view| !(is_transfer && is_before_collection(view)));
        let needs_collection = view.is_some_and(is_before_collection);
        let collection = needs_collection.then(|| cluster.get_file().build_collection());
        let mut table = view.map(View::get_table).cloned().unwrap_or_default();
        let base = view.map(View::get_height);
        if let Some(offer) = batch.transfer {
            let transfer = match &mut self.transfer {
                Some(transfer) => transfer,
                absent => {
                    let (newest, cluster_hash) = (newest.clone(), cluster.get_hash());
                    let directory = context.config.chunk_directory.clone();
                    let open_transfer = move || {
                        let cluster = newest.select_epoch(cluster_hash);
                        Transfer::open(
                            table,
                            base.unwrap_or_default(),
                            cluster,
                            directory.as_deref(),
                        )
                    };
                    absent.insert(run_computation(open_transfer).await)
                }
            };
            table = transfer
                .fetch_table(offer, &mut batch, subscription, context)
                .await?;
        }
        let base = base.filter(|_| !is_transfer);
        let compute_table = move || {
            let delta = merge_deltas(&batch.deltas)?;
            // A matching root says nothing about records that lost the join, so they are not passed on.
            let (mut joined, delta) = match base {
                Some(_) => table.join_and_reduce_delta(delta),
                None => (table.join_delta(&delta), Delta::default()),
            };
            if let Some(collection) = collection {
                joined = joined.collect_records(&collection);
            }
            Ok((joined, delta))
        };
        let (certificate, result) = tokio::join!(
            config.verify_certificate(batch.certificate),
            run_computation(compute_table)
        );
        let certificate = certificate?;
        let (table, delta) = result.map_err(|error| match error {
            curlew_table::Error::DeltaTooLarge { .. } => self.require_transfer(error),
            _ => NodeFailure::from_invalid_response(error),
        })?;
        let view =
            View::new(certificate.clone(), table).map_err(|error| match needs_collection {
                // An upstream that has missed the end of the epoch lacks some tombstones.
                true => self.require_transfer(error),
                false => NodeFailure::from_invalid_response(error),
            })?;
        *self = Self::new(Some(view.clone()));
        Ok((
            certificate,
            Adoption {
                base: base.unwrap_or(view.get_height()),
                view,
                change: Change::Delta(Arc::new(delta)),
            },
        ))
    }
}

/// One join of the merged deltas copies and hashes each changed node only once.
fn merge_deltas(encoded_deltas: &[Vec<u8>]) -> curlew_table::Result<Delta> {
    let (mut remaining_bytes, mut deltas) = (MAX_DECODED_BATCH_BYTES, VecDeque::new());
    for bytes in encoded_deltas {
        let max_bytes = remaining_bytes.min(MAX_DECODED_DELTA_BYTES);
        let delta = Delta::decode_within(bytes, MAX_DELTA_RECORD_COUNT, max_bytes)?;
        remaining_bytes -= delta.get_memory_bytes();
        deltas.push_back(delta);
    }
    while let Some(first) = deltas.pop_front() {
        match deltas.pop_front() {
            Some(second) => deltas.push_back(first.merge(&second)),
            None => return Ok(first),
        }
    }
    Ok(Delta::default())
}
