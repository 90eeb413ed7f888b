//! When the gateway renews its origin's lease. It does no I/O.

use std::time::Duration;

use curlew_types::OriginState;
use tokio::time::Instant;

/// The hold-down is at most this many leases.
const MAX_HOLD_DOWN_FACTOR: u32 = 16;
/// An expiry this many leases after the last one has the shortest hold-down again.
const FLAP_MEMORY_FACTOR: u32 = 4 * MAX_HOLD_DOWN_FACTOR;

/// How far the origin's routes are those of the router.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportPhase {
    /// There is no session, or the router has not sent all its routes.
    Incomplete,
    /// The table lacks some of the changes that the session began with.
    Reconciling,
    Reconciled,
}

#[derive(Default)]
pub struct LeaseKeeper {
    /// The lease clock that this gateway's last renewal cited.
    cited_clock_ms: Option<u64>,
    next_renewal_at: Option<Instant>,
    was_live: bool,
    expired_at: Option<Instant>,
    /// In leases.
    hold_down_factor: u32,
    /// Since when the lease has been stale and the import reconciled.
    ready_since: Option<Instant>,
}

impl LeaseKeeper {
    /// Returns whether to submit a renewal that cites `clock_ms`. The next follows after `interval`.
    pub fn poll_renewal(
        &mut self,
        state: &OriginState,
        clock_ms: u64,
        phase: ImportPhase,
        interval: Duration,
        now: Instant,
    ) -> bool {
        let lease = Duration::from_secs(state.origin.lease_s.into());
        let is_live = !state.availability.is_stale;
        if std::mem::replace(&mut self.was_live, is_live)
            && !is_live
            && self.cited_clock_ms.is_some()
        {
            let is_flap = (self.expired_at.replace(now))
                .is_some_and(|time| now < time + lease * FLAP_MEMORY_FACTOR);
            self.hold_down_factor = match is_flap {
                true => MAX_HOLD_DOWN_FACTOR.min(2 * self.hold_down_factor),
                false => 1,
            };
        }
        let is_ready = !is_live && phase == ImportPhase::Reconciled;
        self.ready_since = is_ready.then(|| self.ready_since.unwrap_or(now));
        let may_renew = match self.ready_since {
            Some(time) => now >= time + lease * self.hold_down_factor,
            None => is_live && phase != ImportPhase::Incomplete,
        };
        // The last renewal may have cited an old view during a cut, and then ends before the next is due.
        let has_clock_jumped = (self.cited_clock_ms).is_some_and(|cited_ms| {
            Duration::from_millis(clock_ms.saturating_sub(cited_ms)) >= 2 * interval
        });
        let is_due = has_clock_jumped || self.next_renewal_at.is_none_or(|time| now >= time);
        if lease.is_zero() || !may_renew || !is_due {
            return false;
        }
        (self.cited_clock_ms, self.next_renewal_at) = (Some(clock_ms), Some(now + interval));
        true
    }

    /// Whether another writer has renewed the live lease since this gateway did.
    pub fn has_other_renewer(&self, state: &OriginState) -> bool {
        state.remaining_lease_ms.is_some()
            && state.lease.map(|lease| lease.clock_ms) > self.cited_clock_ms
    }
}
