//! Delays a seal until the proposals in flight are certified (`docs/protocol.md` section 10).
//!
//! Their requests then get receipts in the ending epoch, and all nodes hold the next one's starting
//! table already. Safety does not depend on this: to the acceptor, the seal only arrives later.

use std::time::Duration;

use super::Replica;
use crate::tuning::DELTA;

/// The seal can overtake the proposer's last proposal, by the coordinator's round trip to the proposer
/// at most. Under load a node has uncertified votes until then anyway.
const MIN_DRAIN_INTERVAL: Duration = DELTA;
/// A faulty proposer can keep proposing, or leave a vote without a certificate.
const MAX_DRAIN_INTERVAL: Duration = DELTA.saturating_mul(4);

impl Replica {
    pub(super) fn handle_seal(&mut self) {
        if self.safety.may_sign() {
            self.drain_started_at.get_or_insert(self.context.now);
        } else {
            self.safety.handle_seal(&mut self.context.lend_to_safety());
        }
    }

    /// A draining node votes, but neither proposes nor complains.
    pub(super) fn is_draining(&self) -> bool {
        self.drain_started_at.is_some()
    }

    pub(super) fn poll_drain(&mut self) {
        let Some(started_at) = self.drain_started_at else {
            return;
        };
        self.verify_newest_certificate();
        let is_drained = self.safety.get_decided().get_height() >= self.safety.get_signed_height();
        let interval = match is_drained {
            true => MIN_DRAIN_INTERVAL,
            false => MAX_DRAIN_INTERVAL,
        };
        if self.context.now >= started_at + interval {
            self.drain_started_at = None;
            self.safety.handle_seal(&mut self.context.lend_to_safety());
        }
    }
}
