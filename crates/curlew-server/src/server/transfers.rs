//! Admission control for table transfers. A few that finish quickly are cheaper than many slow
//! ones, each of which also buffers the deltas of its whole duration.
//!
//! The budget divides the transfers between credentials. If there are more credentials than
//! transfers, they share its slots over time. A transfer that yields its slot continues, since a
//! reader that loses its transfer may fail.

use std::collections::{HashMap, HashSet};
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
/// A credential yields its only slot once its usage exceeds twice that of a waiting one by this much.
const YIELD_USAGE_LEAD: Duration = Duration::from_secs(1);
/// Most transfers that have yielded their slot. Their chunks share the limit on unsent responses.
const MAX_YIELDED_COUNT: usize = 16;
/// At that limit, one of them ends by the same rule with this lead.
const END_USAGE_LEAD: Duration = Duration::from_secs(30);
const USAGE_HALF_LIFE: Duration = Duration::from_secs(600);
/// A lower usage is forgotten.
const MIN_USAGE: Duration = Duration::from_micros(1);

struct Transfer {
    peer: Arc<Peer>,
    has_yielded: bool,
    started_at: Instant,
    used_at: Instant,
    _charge: Charge,
}

#[derive(Default)]
struct State {
    transfers: HashMap<u64, Transfer>,
    /// The time for which each credential has held transfers until `updated_at`, with exponential decay.
    usages: HashMap<u128, Duration>,
    updated_at: Option<Instant>,
}

impl State {
    /// Must precede each change of the keys of `transfers`.
    fn update_usages(&mut self, now: Instant) {
        let elapsed = now - self.updated_at.unwrap_or(now);
        self.updated_at = self.updated_at.max(Some(now));
        for transfer in self.transfers.values() {
            *self
                .usages
                .entry(transfer.peer.get_credential_id())
                .or_default() += elapsed;
        }
        let decay = 0.5_f64.powf(elapsed.div_duration_f64(USAGE_HALF_LIFE));
        self.usages.retain(|_, usage| {
            *usage = usage.mul_f64(decay);
            *usage >= MIN_USAGE
        });
    }

    fn get_usage(&self, credential_id: u128) -> Duration {
        self.usages.get(&credential_id).copied().unwrap_or_default()
    }

    /// Returns the transfer ids and credential ids of the transfers with this `has_yielded`.
    fn iter_transfers(&self, has_yielded: bool) -> impl Iterator<Item = (u64, u128)> {
        (self.transfers.iter())
            .filter(move |(_, transfer)| transfer.has_yielded == has_yielded)
            .map(|(id, transfer)| (*id, transfer.peer.get_credential_id()))
    }

    /// Returns that of the highest usage among them, if it exceeds twice that of `credential_id` by `lead`.
    fn find_heaviest_transfer(
        &self,
        has_yielded: bool,
        credential_id: u128,
        lead: Duration,
    ) -> Option<u64> {
        let (usage, transfer_id) = (self.iter_transfers(has_yielded))
            .map(|(id, holder_id)| (self.get_usage(holder_id), id))
            .max()?;
        (usage > self.get_usage(credential_id) * 2 + lead).then_some(transfer_id)
    }

    /// Moves one transfer to `yielded_budget`, if `credential_id` has no slot and no other has two.
    fn yield_slot(&mut self, credential_id: u128, yielded_budget: &Arc<Budget>) -> Option<()> {
        let mut credential_ids = HashSet::from([credential_id]);
        if !self
            .iter_transfers(false)
            .all(|(_, id)| credential_ids.insert(id))
        {
            return None;
        }
        let transfer_id = self.find_heaviest_transfer(false, credential_id, YIELD_USAGE_LEAD)?;
        if self.iter_transfers(true).count() >= MAX_YIELDED_COUNT {
            let ended_id = self.find_heaviest_transfer(true, credential_id, END_USAGE_LEAD)?;
            self.transfers.remove(&ended_id);
        }
        let mut transfer = self.transfers.remove(&transfer_id)?;
        (transfer.has_yielded, transfer._charge) =
            (true, yielded_budget.charge_unit(&transfer.peer).ok()?);
        self.transfers.insert(transfer_id, transfer);
        Some(())
    }
}

pub(super) struct Transfers {
    state: Mutex<State>,
    max_count: usize,
    budget: Arc<Budget>,
    yielded_budget: Arc<Budget>,
}

impl Transfers {
    pub fn new(max_count: usize, metrics: &ServerMetrics) -> Self {
        let budget = Budget::new("max_transfer_count", max_count, metrics);
        let yielded_budget = Budget::new("max_yielded_count", MAX_YIELDED_COUNT, metrics);
        Self {
            yielded_budget: Arc::new(yielded_budget.with_gauge(&metrics.transfers)),
            state: Mutex::default(),
            max_count,
            budget: Arc::new(budget.with_gauge(&metrics.transfers)),
        }
    }

    /// Returns the id of a new transfer, which other readers cannot guess.
    pub fn admit_transfer(&self, peer: &Arc<Peer>, now: Instant) -> Result<u64, Status> {
        let (mut state, credential_id) = (self.state.lock(), peer.get_credential_id());
        state.update_usages(now);
        if state.transfers.len() >= self.max_count {
            state.transfers.retain(|_, transfer| {
                now - transfer.used_at < IDLE_TIMEOUT && now - transfer.started_at < MAX_DURATION
            });
        }
        if state.iter_transfers(false).count() >= self.max_count {
            state.yield_slot(credential_id, &self.yielded_budget);
        }
        let transfer_id = rand::random::<NonZeroU64>().get();
        state.transfers.insert(
            transfer_id,
            Transfer {
                peer: Arc::clone(peer),
                has_yielded: false,
                started_at: now,
                used_at: now,
                _charge: self.budget.charge_unit(peer)?,
            },
        );
        Ok(transfer_id)
    }

    pub fn renew_transfer(&self, transfer_id: u64, now: Instant) -> Result<(), Status> {
        let mut state = self.state.lock();
        let transfer = state.transfers.get_mut(&transfer_id).ok_or_else(|| {
            Status::failed_precondition(format!(
                "transfer_id {transfer_id} is unknown or has ended"
            ))
        })?;
        transfer.used_at = now;
        Ok(())
    }

    pub fn end_transfer(&self, transfer_id: u64, now: Instant) {
        let mut state = self.state.lock();
        state.update_usages(now);
        state.transfers.remove(&transfer_id);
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

    #[test]
    fn continue_transfers_that_yield_to_other_credentials() {
        let (metrics, start) = (ServerMetrics::default(), Instant::now());
        let (transfers, mut transfer_ids) = (Transfers::new(4, &metrics), Vec::new());
        for second in 0..30 {
            let (peer, now) = (
                Peer::from_text(second.into(), "::1"),
                start + Duration::from_secs(second),
            );
            transfer_ids.extend(transfers.admit_transfer(&peer, now));
            for &transfer_id in &transfer_ids {
                transfers.renew_transfer(transfer_id, now).unwrap();
            }
        }
        assert_eq!((transfer_ids.len(), metrics.transfers.get()), (20, 20));
    }

    #[test]
    fn keep_transfer_against_credentials_that_subscribe_again_at_once() {
        let transfers = Transfers::new(4, &ServerMetrics::default());
        let admit_transfer = |id, now| transfers.admit_transfer(&Peer::from_text(id, "::1"), now);
        let (mut now, mut held_ids) = (Instant::now(), HashMap::new());
        let mut repeat_subscriptions = || {
            now += Duration::from_millis(500);
            for credential_id in 1..=39 {
                if let Some(Ok(transfer_id)) = held_ids.remove(&credential_id) {
                    transfers.end_transfer(transfer_id, now);
                }
                held_ids.insert(credential_id, admit_transfer(credential_id, now));
            }
            now
        };
        for _ in 0..1200 {
            repeat_subscriptions();
        }
        let transfer_id = admit_transfer(40, repeat_subscriptions()).unwrap();
        for _ in 0..60 {
            transfers
                .renew_transfer(transfer_id, repeat_subscriptions())
                .unwrap();
        }
    }
}
