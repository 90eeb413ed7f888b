//! Fetches the proposals and batches that the chain lacks, and serves those of other nodes.

use std::time::Duration;

use curlew_safety::Safety;
use curlew_types::{Height, NodeIndex, NodeSet};
use rand::seq::IteratorRandom;

use super::Dissemination;
use super::proposals::{build_message, send_bodies};
use crate::context::Context;
use crate::interface::MAX_MESSAGE_BYTES;
use crate::links::Links;
use crate::mempool::BatchStore;
use crate::message::{BatchId, Fetch, MAX_LIST_LENGTH, Message};
use crate::misbehavior::{Misbehavior, check_format};
use crate::tuning::{AGGREGATOR_TIMEOUT, IDLE_INTERVAL, LAG_TIMEOUT, RETRY_TIMEOUT};

#[derive(Default)]
pub(super) struct Fetcher {
    /// The lowest gap and batch that were missing at the previous poll, and since when.
    first_missing: (Option<Height>, Option<BatchId>),
    unchanged_since: Duration,
    next_proposer_fetch_at: Duration,
}

impl Dissemination {
    /// Asks a region peer at each poll while nothing arrives, and later the proposer. Data that keeps
    /// arriving is left alone for longer: after a burst, a fetch would only add to the queue.
    pub fn fetch_missing(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        links: &Links,
        store: &mut BatchStore,
    ) {
        let (now, fetcher) = (context.now, &mut self.fetcher);
        let Some(proposer) = context.get_proposer().filter(|node| *node != context.node) else {
            return;
        };
        let missing = self.proposals.find_missing(safety.get_chain(), store, now);
        let missing_since = missing.as_ref().map(|(_, since)| *since);
        let mut fetch = missing.map(|(fetch, _)| fetch).unwrap_or_default();
        let first_missing = (
            fetch.gaps.first().map(|gap| gap.0),
            fetch.batch_ids.first().copied(),
        );
        if std::mem::replace(&mut fetcher.first_missing, first_missing) != first_missing {
            fetcher.unchanged_since = now;
        } else if missing_since.is_some()
            && let Some(peer) = (context.get_region_peers() & links.get_peers())
                .iter()
                .choose(&mut context.rng)
        {
            context.outbox.send(peer, Message::Fetch(fetch.clone()));
        }

        let is_late = missing_since.is_some_and(|since| {
            context.has_expired(fetcher.unchanged_since, AGGREGATOR_TIMEOUT)
                || context.has_expired(since, LAG_TIMEOUT)
        });
        // Even an empty fetch around a cut link tells the proposer to answer on such a path.
        if now >= fetcher.next_proposer_fetch_at
            && (is_late || links.needs_bypass(context, proposer))
        {
            fetcher.next_proposer_fetch_at = now + context.scale_timeout(RETRY_TIMEOUT);
            let newest = self.proposals.get_newest();
            if is_late
                || newest
                    .is_none_or(|stored| context.has_expired(stored.received_at, IDLE_INTERVAL))
            {
                let newest_height = newest
                    .map(|stored| stored.signed.header.height)
                    .unwrap_or_default();
                let term_end =
                    Height::new(context.cluster.get_epoch(), context.get_term(), u64::MAX);
                fetch.gaps.push((
                    newest_height.max(safety.get_chain().get_tip_height()),
                    term_end,
                ));
            }
            context.outbox.send(proposer, Message::Fetch(fetch));
        }
    }

    /// Allows each of `peers` one more fetch of each proposal and batch.
    pub fn renew_fetches(&mut self, store: &mut BatchStore, peers: NodeSet) {
        store.renew_fetches(peers);
        self.proposals.renew_fetches(peers);
    }

    /// Answers region peers and the proposer. As the proposer, answers the nodes that it supplies.
    pub fn serve_fetch(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        store: &mut BatchStore,
        peer: NodeIndex,
        fetch: &Fetch,
    ) -> Result<(), Misbehavior> {
        check_format(
            fetch.gaps.len().max(fetch.batch_ids.len()) <= MAX_LIST_LENGTH
                && fetch
                    .gaps
                    .is_sorted_by(|lower, higher| lower.0.max(lower.1) <= higher.0),
            "a fetch exceeds MAX_LIST_LENGTH, or its gaps overlap",
        )?;
        let is_served = match &mut self.proposer {
            _ if fetch.gaps.is_empty() && fetch.batch_ids.is_empty() => false,
            // What the peer lacks is probably queued, and another copy would delay it further.
            _ if context.congested_peers.contains(peer) => false,
            Some(proposer) if proposer.is_congested(context) => {
                proposer.aggregators.get_batch_recipients().contains(peer)
            }
            Some(proposer) => proposer.aggregators.try_assign_fallback(peer, context.now),
            None => {
                context.get_proposer() == Some(peer) || context.get_region_peers().contains(peer)
            }
        };
        if !is_served {
            return Ok(());
        }
        let mut remaining_bytes = MAX_MESSAGE_BYTES;
        let mut serve_batches = |context: &mut Context, ids: &[BatchId], is_requested: bool| {
            let mut bodies = Vec::new();
            for id in ids {
                if let Some(batch) = safety.get_undecided_batch(id) {
                    store.insert_verified(batch, context.now);
                }
                if remaining_bytes > 0
                    && (is_requested || !store.is_replicated(id))
                    && let Some((body, transmissions)) = store.get_sendable(id)
                    && transmissions.try_record_fetch(peer)
                {
                    remaining_bytes = remaining_bytes.saturating_sub(body.get_byte_count());
                    bodies.push(body.clone());
                }
            }
            send_bodies(context, NodeSet::from_node(peer), bodies);
            remaining_bytes > 0
        };
        serve_batches(context, &fetch.batch_ids, true);
        for (after, until) in &fetch.gaps {
            let heights = self
                .proposals
                .iter_after(*after)
                .map(|stored| stored.signed.header.height);
            for height in heights
                .take_while(|height| height <= until)
                .collect::<Vec<_>>()
            {
                if let Some(stored) = self.proposals.get_mut(height)
                    && stored.transmissions.try_record_fetch(peer)
                    && let Some(mut proposal) = build_message(context, safety, stored)
                {
                    proposal.is_for_region = self.proposer.is_some();
                    context.outbox.send(peer, Message::Proposal(proposal));
                    // The peer probably holds the batches of a term's first proposal.
                    if stored.signed.parent.term == height.term
                        && !serve_batches(context, &stored.batch_ids, false)
                    {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }
}
