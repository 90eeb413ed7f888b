//! Admission control for table transfers. A few that finish quickly are cheaper than many slow
//! ones, each of which also buffers the deltas of its whole duration.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tonic::Status;

use super::ServerMetrics;
use crate::limits::{Budget, Charge, Peer};

/// While other readers wait, a transfer ends after this long without a chunk request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// While other readers wait, a transfer ends after this long. Its reader keeps the chunks that it has.
const MAX_DURATION: Duration = Duration::from_secs(120);

struct Transfer {
    started_at: Instant,
    used_at: Instant,
    _charge: Charge,
}

pub(super) struct Transfers {
    transfers: Mutex<HashMap<u64, Transfer>>,
    max_count: usize,
    budget: Arc<Budget>,
}

impl Transfers {
    pub fn new(max_count: usize, metrics: &ServerMetrics) -> Self {
        let budget = Budget::new("max_transfer_count", max_count, metrics);
        Self {
            transfers: Mutex::default(),
            max_count,
            budget: Arc::new(budget.with_gauge(&metrics.transfers)),
        }
    }

    /// Returns the id of a new transfer, which other readers cannot guess.
    pub fn admit_transfer(&self, peer: &Arc<Peer>, now: Instant) -> Result<u64, Status> {
        let mut transfers = self.transfers.lock();
        if transfers.len() >= self.max_count {
            transfers.retain(|_, transfer| {
                now - transfer.used_at < IDLE_TIMEOUT && now - transfer.started_at < MAX_DURATION
            });
        }
        let transfer_id = rand::random::<NonZeroU64>().get();
        transfers.insert(
            transfer_id,
            Transfer {
                started_at: now,
                used_at: now,
                _charge: self.budget.charge_unit(peer)?,
            },
        );
        Ok(transfer_id)
    }

    pub fn renew_transfer(&self, transfer_id: u64, now: Instant) -> Result<(), Status> {
        let mut transfers = self.transfers.lock();
        let transfer = transfers.get_mut(&transfer_id).ok_or_else(|| {
            Status::failed_precondition(format!(
                "transfer_id {transfer_id} is unknown or has ended"
            ))
        })?;
        transfer.used_at = now;
        Ok(())
    }

    pub fn end_transfer(&self, transfer_id: u64) {
        self.transfers.lock().remove(&transfer_id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replace_only_idle_or_overlong_transfer() {
        let transfers = Transfers::new(1, &ServerMetrics::default());
        let admit_transfer = |now| transfers.admit_transfer(&Peer::from_text(1, "::1"), now);
        let start = Instant::now();
        let first_id = admit_transfer(start).unwrap();
        transfers
            .renew_transfer(first_id, start + IDLE_TIMEOUT)
            .unwrap();
        assert!(admit_transfer(start + IDLE_TIMEOUT).is_err());

        let idle_time = start + IDLE_TIMEOUT * 2;
        let second_id = admit_transfer(idle_time).unwrap();
        assert!(transfers.renew_transfer(first_id, idle_time).is_err());

        transfers
            .renew_transfer(second_id, idle_time + MAX_DURATION)
            .unwrap();
        assert!(admit_transfer(idle_time + MAX_DURATION).is_ok());
    }
}
