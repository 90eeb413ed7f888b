//! Receive memory policy.
//!
//! A peer whose role needs it has a flow-control window large enough for full speed, and other
//! busy peers divide [`SHARED_BYTES`] among them. The windows are overcommitted: what is bounded is the
//! memory that incomplete and unprocessed messages really hold. Above the bound, the peer that has
//! recently held the most memory for the longest time loses its backlog and is throttled to a small window.

use std::time::{Duration, Instant};

use curlew_scheduling::Backoff;
use curlew_types::NodeIndex;

use super::quic_config::{PROPOSER_WINDOW_BYTES, RECEIVE_WINDOW_BYTES};

/// Memory of each peer that is never evicted.
pub(super) const RESERVED_BYTES: usize = 64 << 10;

/// Memory of the current proposer that is never evicted.
const PROPOSER_RESERVED_BYTES: usize = 8 << 20;

/// Memory that all peers together may hold above their reservations.
pub(super) const SHARED_BYTES: usize = 8 << 20;

/// Window of a throttled peer. A window closes when as much is queued, so that up to twice as
/// much is held.
pub(super) const THROTTLED_WINDOW_BYTES: u32 = RESERVED_BYTES as u32 / 2;

/// The first throttle is short, since an honest peer can be evicted while this node is overloaded.
/// The duration doubles with each eviction, until none has occurred for `MAX_THROTTLE_DURATION`.
const MIN_THROTTLE_DURATION: Duration = Duration::from_millis(250);
const MAX_THROTTLE_DURATION: Duration = Duration::from_secs(16);

/// Fraction of the average usage that each sample replaces: about 8 s of history.
const USAGE_DECAY: f64 = 1.0 / 64.0;

/// A peer is busy for this long after it has sent a quarter of the default window within one tick.
const BUSY_DURATION: Duration = Duration::from_secs(5);

/// Returns the flow-control window of each of `busy_peer_count` peers. Rounding makes changes rare.
pub(super) fn get_busy_window_bytes(busy_peer_count: usize, default_window_bytes: u32) -> u32 {
    let share_bytes = (SHARED_BYTES / busy_peer_count.next_power_of_two()) as u32;
    share_bytes.clamp(default_window_bytes, RECEIVE_WINDOW_BYTES)
}

/// One peer's record. It outlives connections, so that reconnecting clears nothing.
#[derive(Default)]
pub(super) struct ReceiveBudget {
    average_usage_bytes: f64,
    throttled_until: Option<Instant>,
    /// The throttles since a pause of `MAX_THROTTLE_DURATION`, without the last.
    earlier_throttle_count: u32,
    is_window_closed: bool,
    /// Since the last sample.
    read_bytes: usize,
    busy_until: Option<Instant>,
}

impl ReceiveBudget {
    /// Called at a fixed interval with the memory that the peer holds.
    pub fn sample_usage(&mut self, usage_bytes: usize) {
        self.average_usage_bytes += (usage_bytes as f64 - self.average_usage_bytes) * USAGE_DECAY;
        self.read_bytes = 0;
    }

    /// Returns whether the peer is busy, after `byte_count` more bytes have arrived.
    pub fn record_read(
        &mut self,
        byte_count: usize,
        default_window_bytes: u32,
        now: Instant,
    ) -> bool {
        self.read_bytes += byte_count;
        if self.read_bytes >= default_window_bytes as usize / 4 {
            self.busy_until = Some(now + BUSY_DURATION);
        }
        self.is_busy(now)
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        self.busy_until > Some(now)
    }

    pub fn throttle_peer(&mut self, now: Instant) {
        self.earlier_throttle_count = match self.throttled_until {
            // Credit from before the throttle causes further evictions.
            Some(time) if now < time => return,
            Some(time) if now < time + MAX_THROTTLE_DURATION => self.earlier_throttle_count + 1,
            _ => 0,
        };
        let backoff = Backoff::new(MIN_THROTTLE_DURATION, MAX_THROTTLE_DURATION);
        self.throttled_until = Some(now + backoff.get_delay_after(self.earlier_throttle_count));
    }

    /// Returns the flow-control window for a peer with `queued_bytes` of unprocessed messages.
    ///
    /// Each reopening grants a whole window of credit, so it waits until the queue is empty.
    pub fn update_window(
        &mut self,
        queued_bytes: usize,
        open_window_bytes: u32,
        is_proposer: bool,
        now: Instant,
    ) -> u32 {
        let window_bytes = if is_proposer {
            PROPOSER_WINDOW_BYTES
        } else if self.throttled_until.is_some_and(|time| now < time) {
            THROTTLED_WINDOW_BYTES
        } else {
            open_window_bytes
        };
        self.is_window_closed =
            queued_bytes >= window_bytes as usize || self.is_window_closed && queued_bytes > 0;
        if self.is_window_closed {
            0
        } else {
            window_bytes
        }
    }

    pub fn is_window_closed(&self) -> bool {
        self.is_window_closed
    }
}

/// Returns the peer to evict if `peers`, given as (index, usage in bytes, record), together
/// exceed [`SHARED_BYTES`].
pub(super) fn select_eviction<'a>(
    peers: impl Iterator<Item = (NodeIndex, usize, &'a ReceiveBudget)>,
    proposer: Option<NodeIndex>,
) -> Option<NodeIndex> {
    let mut shared_bytes = 0;
    let mut selected = (0.0, None);
    for (peer, usage_bytes, budget) in peers {
        let reserved_bytes = if proposer == Some(peer) {
            PROPOSER_RESERVED_BYTES
        } else {
            RESERVED_BYTES
        };
        shared_bytes += usage_bytes.saturating_sub(reserved_bytes);
        let score = budget.average_usage_bytes + usage_bytes as f64 * USAGE_DECAY;
        if usage_bytes > reserved_bytes && score > selected.0 {
            selected = (score, Some(peer));
        }
    }
    selected.1.filter(|_| shared_bytes > SHARED_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evict_persistent_holder_before_larger_burst() {
        let mut flooding = ReceiveBudget::default();
        (0..100).for_each(|_| flooding.sample_usage(256 << 10));
        let honest = ReceiveBudget::default();
        let select_with_burst = |burst_bytes, proposer| {
            let peers = (0..39).map(|peer| (peer, 256 << 10, &flooding));
            select_eviction(peers.chain([(100, burst_bytes, &honest)]), proposer)
        };
        assert_eq!(select_with_burst(0, None), None);
        assert_eq!(select_with_burst(4 << 20, None), Some(0));
        assert_eq!(select_with_burst(4 << 20, Some(100)), None);
    }

    #[test]
    fn share_window_among_peers_that_were_recently_busy() {
        let (default_bytes, now) = (140_000, Instant::now());
        let windows = [1, 3, 8, 47, 119].map(|count| get_busy_window_bytes(count, default_bytes));
        assert_eq!(windows, [3 << 20, 2 << 20, 1 << 20, 140_000, 140_000]);
        let mut budget = ReceiveBudget::default();
        assert!(!budget.record_read(30_000, default_bytes, now));
        budget.sample_usage(0);
        assert!(!budget.record_read(30_000, default_bytes, now));
        assert!(budget.record_read(5000, default_bytes, now));
        assert!(!budget.is_busy(now + BUSY_DURATION));
    }

    #[test]
    fn reopen_window_only_when_queue_is_empty() {
        let mut budget = ReceiveBudget::default();
        let windows = [1, RECEIVE_WINDOW_BYTES as usize, 1, 0].map(|queued_bytes| {
            budget.update_window(queued_bytes, RECEIVE_WINDOW_BYTES, false, Instant::now())
        });
        assert_eq!(windows, [RECEIVE_WINDOW_BYTES, 0, 0, RECEIVE_WINDOW_BYTES]);
    }

    #[test]
    fn prolong_throttle_only_after_another_eviction() {
        let start = Instant::now();
        let get_time = |period_count| start + MIN_THROTTLE_DURATION * period_count;
        let mut budget = ReceiveBudget::default();
        budget.throttle_peer(start);
        assert_eq!(
            budget.update_window(
                100_000,
                RECEIVE_WINDOW_BYTES,
                false,
                get_time(1) - Duration::from_millis(1)
            ),
            0
        );
        assert_eq!(
            budget.update_window(0, RECEIVE_WINDOW_BYTES, false, get_time(1)),
            RECEIVE_WINDOW_BYTES
        );
        budget.throttle_peer(get_time(1));
        assert_eq!(
            budget.update_window(0, RECEIVE_WINDOW_BYTES, false, get_time(2)),
            THROTTLED_WINDOW_BYTES
        );
        assert_eq!(
            budget.update_window(0, RECEIVE_WINDOW_BYTES, true, get_time(2)),
            PROPOSER_WINDOW_BYTES
        );
        assert_eq!(
            budget.update_window(0, RECEIVE_WINDOW_BYTES, false, get_time(3)),
            RECEIVE_WINDOW_BYTES
        );
    }
}
