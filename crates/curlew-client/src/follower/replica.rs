//! Turns unverified updates into verified views, or only into verified certificates.

use std::sync::Arc;

use curlew_table::{Delta, Table};
use curlew_types::{Adoption, Certificate, Change, Height, View, WireCertificate};
use futures::FutureExt;

use super::subscription::{MAX_UNVERIFIED_BYTES, Subscription, UnverifiedUpdate};
use super::transfer::Transfer;
use super::{Context, MAX_DELTA_RECORD_COUNT};
use crate::client::certificates::run_computation;
use crate::client::failure::{FailureKind, NodeFailure};

/// Most records that a follower decodes before it checks a root: 200 s at 20,000 updates per second.
const MAX_UNVERIFIED_RECORD_COUNT: usize = 2 * MAX_DELTA_RECORD_COUNT;

/// The state that a follower keeps across sources.
pub(super) trait Replica: Send + 'static {
    type Output: Send + 'static;
    const HAS_TABLE: bool;

    fn get_height(&self) -> Option<Height>;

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
    height: Option<Height>,
}

impl Replica for CertificateReplica {
    type Output = Certificate;
    const HAS_TABLE: bool = false;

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
        let certificate = context.config.verify_certificate(batch.certificate).await?;
        self.height = Some(certificate.get_height());
        Ok((certificate.clone(), certificate))
    }
}

pub(super) struct TableReplica {
    view: Option<View>,
    /// Kept when its source fails, so that the next source sends only the rest.
    transfer: Option<Transfer>,
}

impl TableReplica {
    pub fn new(view: Option<View>) -> Self {
        Self {
            view,
            transfer: None,
        }
    }
}

impl Replica for TableReplica {
    type Output = Adoption;
    const HAS_TABLE: bool = true;

    fn get_height(&self) -> Option<Height> {
        self.view.as_ref().map(View::get_height)
    }

    async fn apply_update(
        &mut self,
        update: UnverifiedUpdate,
        subscription: &mut Subscription,
        context: &Context,
    ) -> Result<(Certificate, Adoption), NodeFailure> {
        let mut batch = Batch::collect_updates(update, subscription, context)?;
        // An older table may hold routes whose tombstones have been collected.
        let newest = context.config.connector.get_chain().get_newest();
        let cluster = newest.select_epoch(batch.certificate.header.cluster_hash);
        let minimum_epoch = cluster.get_file().minimum_request_epoch;
        self.transfer
            .take_if(|transfer| transfer.minimum_epoch != minimum_epoch);
        let view = (self.view.as_ref()).filter(|view| view.get_height().epoch >= minimum_epoch);
        let mut table = view.map(View::get_table).cloned().unwrap_or_default();
        let mut base = view.map(View::get_height);
        if batch.transfer_id.is_some() {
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
                .fetch_table(&mut batch, subscription, context)
                .await?;
            base = None;
        }
        let certificate = context.config.verify_certificate(batch.certificate).await?;
        let (table, delta) = run_computation(move || join_deltas(&table, &batch.deltas))
            .await
            .map_err(NodeFailure::from_invalid_response)?;
        let view =
            View::new(certificate.clone(), table).map_err(NodeFailure::from_invalid_response)?;
        (self.view, self.transfer) = (Some(view.clone()), None);
        let (base, delta) = base.map_or_else(
            || (view.get_height(), Delta::default()),
            |base| (base, delta),
        );
        Ok((
            certificate,
            Adoption {
                view,
                base,
                change: Change::Delta(Arc::new(delta)),
            },
        ))
    }
}

/// Returns the joined table and the records that changed. A matching root says nothing about records
/// of `deltas` that lost the join, so those are never passed on.
fn join_deltas(table: &Table, deltas: &[Vec<u8>]) -> curlew_table::Result<(Table, Delta)> {
    let (mut joined, mut record_budget) = (table.clone(), MAX_UNVERIFIED_RECORD_COUNT);
    for bytes in deltas {
        let delta = Delta::decode(bytes, record_budget.min(MAX_DELTA_RECORD_COUNT))?;
        record_budget -= delta.len();
        joined = joined.join_delta(&delta);
    }
    let delta = joined.diff(table);
    Ok((joined, delta))
}

/// Consecutive updates. Only the last certificate is verified, since its root covers every delta.
pub(super) struct Batch {
    certificate: WireCertificate,
    deltas: Vec<Vec<u8>>,
    byte_count: usize,
    /// A transfer that must be fetched before `deltas` apply.
    pub transfer_id: Option<u64>,
}

impl Batch {
    /// Takes `first` and the updates that have already arrived after it.
    fn collect_updates(
        first: UnverifiedUpdate,
        subscription: &mut Subscription,
        context: &Context,
    ) -> Result<Self, NodeFailure> {
        let mut batch = Self {
            certificate: first.certificate.clone(),
            deltas: Vec::new(),
            byte_count: 0,
            transfer_id: None,
        };
        batch.add_update(first, context)?;
        while let Some(result) = subscription.receive_or_fail().now_or_never() {
            batch.add_update(result?, context)?;
        }
        Ok(batch)
    }

    /// Not verified yet.
    pub fn get_height(&self) -> Height {
        self.certificate.header.height
    }

    pub fn add_update(
        &mut self,
        update: UnverifiedUpdate,
        context: &Context,
    ) -> Result<(), NodeFailure> {
        context
            .status
            .send_modify(|status| status.delta_bytes += update.byte_count as u64);
        self.byte_count += update.byte_count;
        if self.byte_count > MAX_UNVERIFIED_BYTES {
            return Err(NodeFailure::new(
                FailureKind::Unavailable,
                format!("unverified updates exceed {MAX_UNVERIFIED_BYTES} bytes"),
            ));
        }
        self.certificate = update.certificate;
        if update.transfer_id.is_some() {
            (self.transfer_id, self.deltas) = (update.transfer_id, Vec::new());
        } else if !update.delta.is_empty() {
            self.deltas.push(update.delta);
        }
        Ok(())
    }
}
