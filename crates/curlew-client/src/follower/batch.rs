//! The updates that a follower verifies together.

use curlew_types::{Height, WireCertificate};
use futures::FutureExt;

use super::Context;
use super::subscription::{MAX_UNVERIFIED_BYTES, Subscription, UnverifiedUpdate};
use crate::failure::{FailureKind, NodeFailure};

/// Consecutive updates. Only the last certificate is verified, since its root covers every delta.
pub(super) struct Batch {
    pub certificate: WireCertificate,
    pub deltas: Vec<Vec<u8>>,
    byte_count: usize,
    /// A transfer that must be fetched before `deltas` apply.
    pub transfer: Option<TransferOffer>,
}

#[derive(Clone, Copy)]
pub(super) struct TransferOffer {
    pub id: u64,
    /// The epoch of the update that started the transfer.
    pub epoch: u64,
    /// The server's open transfers. 0 if it offers no snapshot.
    pub transfer_count: u32,
}

impl Batch {
    /// Takes `first` and the updates that have already arrived after it.
    pub fn collect_updates(
        first: UnverifiedUpdate,
        subscription: &mut Subscription,
        context: &Context,
    ) -> Result<Self, NodeFailure> {
        let mut batch = Self {
            certificate: first.certificate.clone(),
            deltas: Vec::new(),
            byte_count: 0,
            transfer: None,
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
        let offer = TransferOffer::from_update(&update);
        self.certificate = update.certificate;
        let epoch = self.get_height().epoch;
        if offer.is_some() {
            self.transfer = offer;
            self.deltas.clear();
        } else if !update.delta.is_empty() {
            self.deltas.push(update.delta);
        }
        self.transfer
            .map_or(Ok(()), |offer| offer.check_epoch(epoch))
    }
}

impl TransferOffer {
    pub fn from_update(update: &UnverifiedUpdate) -> Option<Self> {
        Some(Self {
            id: update.transfer_id?,
            epoch: update.certificate.header.height.epoch,
            transfer_count: update.transfer_count,
        })
    }

    /// A later epoch's file decides whether the chunks so far are still valid, so a transfer ends there.
    pub fn check_epoch(&self, epoch: u64) -> Result<(), NodeFailure> {
        if epoch > self.epoch {
            let message = format!("it has entered epoch {epoch} during the transfer");
            return Err(NodeFailure::new(FailureKind::Unavailable, message));
        }
        Ok(())
    }
}
