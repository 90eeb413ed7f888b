//! The table transfers that subscriptions have started.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::sync::Arc;

use curlew_types::Height;
use parking_lot::Mutex;
use tonic::Status;

use super::ServerMetrics;
use crate::limits::{Budget, Charge, Peer};

pub(super) struct Transfers {
    /// By id, the height from which the reader receives deltas.
    start_heights: Mutex<HashMap<u64, (Height, Charge)>>,
    budget: Arc<Budget>,
}

impl Transfers {
    pub fn new(max_count: usize, metrics: &ServerMetrics) -> Self {
        let budget = Budget::new("max_transfer_count", max_count, metrics);
        Self {
            start_heights: Mutex::default(),
            budget: Arc::new(budget.with_gauge(&metrics.transfers)),
        }
    }

    /// Returns the id of a new transfer, which other readers cannot guess, and the number of transfers.
    pub fn admit_transfer(&self, peer: &Arc<Peer>, height: Height) -> Result<(u64, usize), Status> {
        let charge = self.budget.charge_unit(peer)?;
        let transfer_id = rand::random::<NonZeroU64>().get();
        let mut start_heights = self.start_heights.lock();
        start_heights.insert(transfer_id, (height, charge));
        Ok((transfer_id, start_heights.len()))
    }

    pub fn get_start_height(&self, transfer_id: u64) -> Result<Height, Status> {
        let height = (self.start_heights.lock().get(&transfer_id)).map(|(height, _)| *height);
        height.ok_or_else(|| {
            Status::failed_precondition(format!(
                "transfer_id {transfer_id} is unknown or has ended"
            ))
        })
    }

    pub fn end_transfer(&self, transfer_id: u64) {
        self.start_heights.lock().remove(&transfer_id);
    }
}
