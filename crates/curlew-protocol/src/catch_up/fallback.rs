//! A second transfer, of a lower view, for as long as no honest peer may hold that of the first.
//!
//! Chunks of a higher view are useless for a lower one. A node cannot tell a source that withholds
//! chunks from one behind a slow link, nor a false claim from a true one, so it runs both transfers.

use std::time::Duration;

use curlew_types::{DELTA, NodeIndex};

use super::step::Step;
use super::transfer::Transfer;

/// Peers that are slightly behind catch up by deltas within this time.
const START_DELAY: Duration = DELTA.saturating_mul(3);
/// The time for which the first source is used, if there are others. Doubles with each source.
const INITIAL_SOURCE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Fallback {
    /// All its answers come from one peer, since another could raise its height again.
    pub transfer: Option<(NodeIndex, Transfer)>,
    next_source_at: Duration,
    source_timeout: Duration,
}

impl Fallback {
    pub fn new(now: Duration) -> Self {
        Self {
            transfer: None,
            next_source_at: now + START_DELAY,
            source_timeout: INITIAL_SOURCE_TIMEOUT,
        }
    }

    pub fn poll(&mut self, step: &mut Step, first: &Transfer) {
        let (context, mut candidates) = (step.context, first.find_lower_sources(step));
        if candidates.is_empty() {
            *self = Self::new(context.now);
            return;
        }
        (self.transfer).take_if(|(_, transfer)| transfer.is_obsolete(context));
        if let Some((source, _)) = self.transfer {
            candidates.remove(source);
        }
        if context.now >= self.next_source_at
            && let Some(source) = step.sources.select_random(candidates)
        {
            self.transfer = Some((source, Transfer::new(context, None)));
            self.next_source_at = context.now + self.source_timeout;
            self.source_timeout *= 2;
        }
        self.run_transfer(step, |transfer, step| transfer.poll(step, context.height));
    }

    /// Calls `operation` with a step that sends every query to the transfer's source.
    pub fn run_transfer(
        &mut self,
        step: &mut Step,
        operation: impl FnOnce(&mut Transfer, &mut Step),
    ) {
        if let Some((source, transfer)) = &mut self.transfer {
            step.only_source = Some(*source);
            operation(transfer, step);
            step.only_source = None;
        }
    }
}
