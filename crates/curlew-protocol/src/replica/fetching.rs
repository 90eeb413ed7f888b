//! Fetches the proposals and batches that the stream lacks, and serves those of other nodes.

use std::time::Duration;

use curlew_types::{Height, NodeIndex, NodeSet};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::Replica;
use super::misbehavior::Misbehavior;
use super::peers::Source;
use crate::message::{Message, REQUEST_BUNDLE_BYTES, count_request_bytes};
use crate::peer_quotas::{MESSAGE_COST_BYTES, get_peer_bytes_per_second};
use crate::proposal_store::MAX_PROPOSAL_COUNT;
use crate::token_bucket::TokenBucket;

/// A stored proposal that cannot be built after this long is fetched from a region peer.
const REGION_FETCH_TIMEOUT: Duration = Duration::from_millis(50);
/// A node whose view is this much older than the newest certificate catches up instead of fetching.
const MAX_FETCH_AGE: Duration = Duration::from_secs(3);
const FETCH_ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// Quota charged for a fetch.
const FETCH_COST_BYTES: usize = 512;

pub(super) struct Fetching {
    /// Until when each node may answer a fetch.
    answer_deadlines: Vec<Duration>,
    next_region_fetch_at: Duration,
    next_proposer_fetch_at: Duration,
    /// A quarter of this node's quota at its region peers, for proposals that they may already have.
    repeat_quota: TokenBucket,
}

impl Fetching {
    pub fn new(node_count: usize) -> Self {
        Self {
            answer_deadlines: vec![Duration::ZERO; node_count],
            next_region_fetch_at: Duration::ZERO,
            next_proposer_fetch_at: Duration::ZERO,
            repeat_quota: TokenBucket::new(
                get_peer_bytes_per_second(node_count) / 4,
                REQUEST_BUNDLE_BYTES,
            ),
        }
    }

    pub fn is_answer_expected(&self, peer: NodeIndex, now: Duration) -> bool {
        now < self.answer_deadlines[usize::from(peer)]
    }
}

impl Replica {
    /// Fetches from the region, then from the proposer.
    pub(super) fn poll_stream(&mut self) {
        let now = self.now.monotonic;
        self.proposals
            .remove_expired(self.acceptor.get_decided().get_height(), now);
        let Some(proposer) =
            (self.terms.get_proposer()).filter(|proposer| *proposer != self.config.node)
        else {
            return;
        };
        self.links.monitor_peer(proposer, now);
        if self.needs_catch_up() || self.proposals.find_next(&self.stream).is_some() {
            return;
        }
        let after = self.stream.get_tip_height();
        let lag_allowance = self.timers.get_lag_allowance();
        let region_timeout = REGION_FETCH_TIMEOUT + lag_allowance;
        let stalled_height = self.find_stalled_height();
        let region_peers = self.get_region_peers() & self.links.get_peers();
        let aggregators = self.proposals.get_newest_aggregators();
        let has_peer_aggregator = !(aggregators & region_peers).is_empty();

        if let Some(until) = stalled_height.filter(|_| now >= self.fetching.next_region_fetch_at) {
            self.fetching.next_region_fetch_at = now + region_timeout;
            // A new aggregator has the uncertified proposals, but an old one may be what withholds them.
            let sources = if has_peer_aggregator && self.rng.random() {
                aggregators & region_peers
            } else {
                region_peers
            };
            if let Some(peer) = sources.iter().choose(&mut self.rng) {
                self.send_fetch(peer, until);
            }
        }

        let is_bypassed = self.links.needs_bypass(proposer, lag_allowance, now);
        if now >= self.fetching.next_proposer_fetch_at && (stalled_height.is_some() || is_bypassed)
        {
            // The transport repairs a lost packet in little more than one round trip.
            let timeout = self.links.estimate_round_trip(proposer) * 5 / 4 + region_timeout;
            let stall_timeout = if has_peer_aggregator || aggregators.contains(self.config.node) {
                timeout
            } else {
                region_timeout
            };
            // An empty fetch around a cut link tells the proposer to answer on such a path.
            if let Some(until) = self
                .proposals
                .find_stalled_height(after, stall_timeout, now)
                .or(is_bypassed.then_some(after))
            {
                self.fetching.next_proposer_fetch_at = now + timeout;
                self.send_fetch(proposer, until);
            }
        }
    }

    /// Returns the highest proposal that has waited too long for its batch or for an earlier proposal.
    pub(super) fn find_stalled_height(&self) -> Option<Height> {
        let timeout = REGION_FETCH_TIMEOUT + self.timers.get_lag_allowance();
        (self.proposals).find_stalled_height(
            self.stream.get_tip_height(),
            timeout,
            self.now.monotonic,
        )
    }

    /// Returns whether peers no longer store the proposals that follow this node's view.
    pub(super) fn needs_catch_up(&self) -> bool {
        let is_far_behind = (self.certificates.get_newest())
            .zip(self.acceptor.get_decided().get_view())
            .is_some_and(|(newest, view)| {
                view.get_certificate()
                    .get_age(newest.get_header().timestamp_us)
                    > MAX_FETCH_AGE
            });
        is_far_behind || (self.catch_up.get_progress()).is_some_and(|progress| progress.is_bulk)
    }

    fn send_fetch(&mut self, peer: NodeIndex, until: Height) {
        self.fetching.answer_deadlines[usize::from(peer)] =
            self.now.monotonic + FETCH_ANSWER_TIMEOUT;
        let after = self.stream.get_tip_height();
        let held = self.proposals.list_complete_heights(after, until);
        self.outbox
            .send(peer, Message::FetchProposals { after, until, held });
    }

    pub(super) fn serve_proposals(
        &mut self,
        source: Source,
        after: Height,
        until: Height,
        held: &[Height],
    ) -> Result<(), Misbehavior> {
        if held.len() > MAX_PROPOSAL_COUNT {
            return Err(Misbehavior::Malformed(
                "a fetch lists more held proposals than a node stores",
            ));
        }
        self.charge_redundant_bytes(source, FETCH_COST_BYTES);
        let served = self
            .proposals
            .serve_fetch(source.origin, after, until, held);
        if !served.is_empty()
            && source.origin == source.peer
            && let Some(proposer) = &mut self.proposer
        {
            let now = self.now.monotonic;
            proposer
                .direct_nodes
                .note_fetch(source.origin, !self.timers.is_progressing(now), now);
        }
        for (signed, batch) in served {
            self.send_proposal(NodeSet::from_node(source.origin), &signed, Some(batch));
        }
        Ok(())
    }

    /// Sends the uncertified proposals up to `until` through `aggregator`, which replaces failed ones.
    pub(super) fn resend_to_region(&mut self, aggregator: NodeIndex, until: Height) {
        let after = self.acceptor.get_decided().get_height();
        for (signed, batch) in self.proposals.serve_fetch(aggregator, after, until, &[]) {
            if let Some(mut proposal) = self.build_proposal_message(&signed, Some(batch)) {
                proposal.is_for_region = true;
                self.outbox.send(aggregator, Message::Proposal(proposal));
            }
        }
    }

    pub(super) fn repeat_in_region(&mut self, height: Height) {
        if let Some(stored) = self.proposals.get(height)
            && let Some(batch) = &stored.batch
            && (self.fetching.repeat_quota).try_take(
                MESSAGE_COST_BYTES + count_request_bytes(batch),
                self.now.monotonic,
            )
        {
            let peers = self.get_region_peers() - NodeSet::from_node(stored.signed.proposer);
            self.send_proposal(peers, &stored.signed.clone(), Some(batch.clone()));
        }
    }
}
