//! Moves the proposer's role between the two nodes of a term, without an election.
//!
//! Safety holds for any number of proposers, so these rules only decide whom a node follows. The
//! incumbent, which owns the range of the newest certificate, can always move the role. The other node
//! gets it only from nodes that find the proposer silent.

use std::time::Duration;

use curlew_types::{NodeIndex, NodeSet};

use crate::context::Context;
use crate::hold_timer::HoldTimer;
use crate::message::Message;
use crate::tuning::{RETRY_TIMEOUT, TAKEOVER_TIMEOUT};

/// Covers the difference between the delays of the two nodes' messages.
const MARGIN: Duration = TAKEOVER_TIMEOUT.checked_div(4).unwrap();

#[derive(Default)]
pub(crate) struct Takeover {
    /// The last new proposal or keep-alive of the proposer, or the entry into its range.
    heard_at: Duration,
    /// This process was descheduled until then, so the proposer's messages may only be waiting.
    scheduled_at: Duration,
    /// The range of the term's newest certificate.
    certified_range: u32,
    /// At the proposer: the nodes that say that they follow the standby, and when the first did.
    challenge: Option<(NodeSet, Duration)>,
    /// Doubles the timeout after a false takeover.
    hold: HoldTimer,
}

impl Takeover {
    /// Returns the time from which the proposer counts as silent. While the standby waits longer, so do all nodes.
    fn get_silence_start(&self, context: &Context) -> Duration {
        self.heard_at
            + context.scale_timeout(TAKEOVER_TIMEOUT) * u32::from(self.hold.is_active(context.now))
    }

    pub fn record_proposer_message(&mut self, now: Duration) {
        self.heard_at = now;
    }

    pub fn record_late_poll(&mut self, now: Duration) {
        self.scheduled_at = now;
    }

    /// Like [`Self::get_silence_start`], but a node that was descheduled first reads its messages.
    pub fn get_silent_since(&self, context: &Context) -> Duration {
        match context.now < self.scheduled_at + MARGIN {
            true => context.now,
            false => self.get_silence_start(context),
        }
    }

    pub fn record_certified_range(&mut self, range: u32) {
        self.certified_range = range;
    }

    fn get_incumbent(&self, context: &Context) -> Option<NodeIndex> {
        context.term.as_ref()?.get_owner(self.certified_range)
    }

    fn get_silence_deadline(&self, context: &Context) -> Duration {
        self.get_silence_start(context) + context.scale_timeout(TAKEOVER_TIMEOUT)
    }

    /// Returns when this node begins a range, and which. The standby takes over from a silent proposer.
    /// A challenged proposer moves above the standby's range, in which some nodes may have voted.
    pub fn find_own_range(&self, context: &Context) -> Option<(Duration, u32)> {
        let (deadline, step) = if context.get_standby() == Some(context.node) {
            (self.get_silence_deadline(context), 1)
        } else {
            // Not scaled: a busy proposer has a long Δ, and no certificate forms while the nodes are split.
            (self.challenge?.1 + if crate::read_switch!("X_RETRY_SCALED", 0) == 1 { context.scale_timeout(RETRY_TIMEOUT) } else { RETRY_TIMEOUT }, 2)
        };
        let range = context.get_range().checked_add(step)?;
        Some((deadline.max(self.scheduled_at + MARGIN), range))
    }

    /// Handles the claim that `author` follows `range`. Returns whether this node must follow it too.
    /// A term that is not `is_progressing` needs an election.
    pub fn handle_claim(
        &mut self,
        context: &mut Context,
        author: NodeIndex,
        range: u32,
        is_progressing: bool,
    ) -> bool {
        let (current, standby) = (context.get_range(), context.get_standby());
        if range < current && standby == Some(author) {
            announce_range(context, NodeSet::from_node(author));
        }
        if range <= current || standby.is_none() {
            false
        } else if self.get_incumbent(context) == Some(author) {
            true
        } else if range - current > 1 {
            false
        } else if context.get_proposer() == Some(context.node) {
            let (followers, _) = (self.challenge).get_or_insert((NodeSet::default(), context.now));
            followers.insert(author);
            followers.len() > context.cluster.get_node_count() / 2
        } else {
            standby == Some(author)
                && is_progressing
                && !context.has_evidence(author)
                && context.now + MARGIN >= self.get_silence_deadline(context)
        }
    }

    pub fn enter_term(&mut self, context: &Context) {
        // The proposer may enter the term later than this node.
        self.heard_at = context.now + context.delay_bound;
        (self.certified_range, self.challenge) = (0, None);
    }

    pub fn enter_range(&mut self, context: &mut Context, range: u32) {
        (context.term.as_mut()).expect("term 0 has no ranges").range = range;
        (self.heard_at, self.challenge) = (context.now, None);
        match self.get_incumbent(context) {
            Some(node) if context.get_proposer() == Some(node) => {
                if range > self.certified_range {
                    self.hold.restart(context.now);
                }
            }
            Some(node) if node == context.node => {
                announce_range(context, context.get_other_nodes())
            }
            incumbent => announce_range(context, NodeSet::from_iter(incumbent)),
        }
    }
}

fn announce_range(context: &mut Context, to: NodeSet) {
    let (term, range) = (context.get_term(), context.get_range());
    (context.outbox).multicast(to, Message::KeepAlive { term, range });
}
