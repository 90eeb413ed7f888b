//! A second transfer, of a lower view, for as long as no honest peer may hold that of the first.
//!
//! Chunks of a higher view are useless for a lower one. A node cannot tell an upstream that withholds
//! chunks from one behind a slow link, nor a false claim from a true one, so it runs both transfers.

use std::time::Duration;

use curlew_scheduling::Backoff;
use curlew_types::{DELTA, NodeIndex};

use super::step::Step;
use super::transfer::Transfer;

/// Peers that are slightly behind catch up by deltas within this time.
const START_DELAY: Duration = DELTA.saturating_mul(3);
/// The time for which the first upstream is used, if there are others. Doubles with each upstream.
const UPSTREAM_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(1), Duration::MAX);

pub(super) struct Fallback {
    /// All its answers come from one peer, since another could raise its height again.
    pub transfer: Option<(NodeIndex, Transfer)>,
    next_upstream_at: Duration,
    upstream_timeout: Backoff,
}

impl Fallback {
    pub fn new(now: Duration) -> Self {
        Self {
            transfer: None,
            next_upstream_at: now + START_DELAY,
            upstream_timeout: UPSTREAM_TIMEOUT,
        }
    }

    pub fn poll(&mut self, step: &mut Step, first: &Transfer) {
        let (context, mut candidates) = (step.context, first.find_lower_upstreams(step));
        if candidates.is_empty() {
            *self = Self::new(context.now);
            return;
        }
        (self.transfer).take_if(|(_, transfer)| transfer.is_obsolete(context));
        if let Some((upstream, _)) = self.transfer {
            candidates.remove(upstream);
        }
        if context.now >= self.next_upstream_at
            && let Some(upstream) = step.upstreams.select_random(candidates)
        {
            self.transfer = Some((upstream, Transfer::new(context, None)));
            self.next_upstream_at = context.now + self.upstream_timeout.record_failure();
        }
        self.run_transfer(step, |transfer, step| transfer.poll(step, context.height));
    }

    /// Calls `operation` with a step that sends every query to the transfer's upstream.
    pub fn run_transfer(
        &mut self,
        step: &mut Step,
        operation: impl FnOnce(&mut Transfer, &mut Step),
    ) {
        if let Some((upstream, transfer)) = &mut self.transfer {
            step.only_upstream = Some(*upstream);
            operation(transfer, step);
            step.only_upstream = None;
        }
    }
}
