//! The schedule that a node keeps while it is the proposer.

mod aggregators;
mod pacing;

use std::time::Duration;

use curlew_types::{Height, NodeSet};

use self::aggregators::Aggregators;
use self::pacing::Pacing;
use crate::context::Context;
use crate::message::{Message, is_direct_height};
use crate::tuning::{DIRECT_INTERVAL, KEEP_ALIVE_INTERVAL, count_host_nodes, get_min_tick};

pub(super) struct Proposer {
    /// The start of the last range whose entry is durable.
    pub synced_start: Height,
    /// Height of the last proposal, or of the table on which the first one builds.
    height: Height,
    /// The proposals since the last certificate, or the last start from the decided view.
    pub uncertified_count: usize,
    keep_alive_at: Duration,
    /// A keep-alive does not postpone this: only a direct proposal bypasses and tests the aggregators.
    next_direct_at: Duration,
    pub pacing: Pacing,
    pub(super) aggregators: Aggregators,
}

impl Proposer {
    pub fn new(context: &Context, height: Height, inherited: NodeSet) -> Self {
        let former = NodeSet::from_iter(context.get_standby().filter(|_| context.get_range() > 0));
        let mut aggregators = Aggregators::new(context.cluster.clone(), inherited - former);
        (former.iter()).for_each(|node| aggregators.record_failure(node, context.now));
        Self {
            synced_start: Height::default(),
            height,
            uncertified_count: 0,
            keep_alive_at: context.now,
            next_direct_at: context.now,
            pacing: Pacing::new(
                get_min_tick(&context.cluster),
                count_host_nodes(&context.cluster),
            ),
            aggregators,
        }
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    /// Whether the links to most batch recipients are congested. Faulty ones can pretend that only for their own.
    pub fn is_congested(&self, context: &Context) -> bool {
        let batch_recipients = self.aggregators.get_batch_recipients();
        2 * (batch_recipients & context.congested_peers).len() > batch_recipients.len()
    }

    pub fn get_keep_alive_deadline(&self) -> Duration {
        self.keep_alive_at
    }

    pub fn send_keep_alive(&mut self, context: &mut Context) {
        self.keep_alive_at = context.now + KEEP_ALIVE_INTERVAL;
        let (term, range) = (context.get_term(), context.get_range());
        (context.outbox).multicast(
            context.get_other_nodes(),
            Message::KeepAlive { term, range },
        );
    }

    /// Returns the height for the next proposal: a direct one once per `DIRECT_INTERVAL`.
    /// An empty one is always direct, since a region would notice its loss only after `IDLE_INTERVAL`.
    pub fn allocate_height(&mut self, context: &Context, cost: usize) -> Height {
        let now = context.now;
        self.height = self.height.max(context.get_range_start());
        let has_requests = cost > 0;
        let is_direct = !has_requests || now + self.pacing.get_tick() / 2 >= self.next_direct_at;
        self.height.sequence += 1;
        if is_direct_height(self.height) != is_direct {
            self.height.sequence += 1;
        }
        if is_direct {
            let tick = self.pacing.get_tick().min(DIRECT_INTERVAL / 2);
            self.keep_alive_at = now + KEEP_ALIVE_INTERVAL;
            // The first batch after an idle period is direct too, since no proposal may follow it soon.
            if has_requests {
                self.next_direct_at = now + DIRECT_INTERVAL - tick / 2;
            }
        }
        self.pacing.record_proposal(self.height, cost, now);
        self.height
    }
}
