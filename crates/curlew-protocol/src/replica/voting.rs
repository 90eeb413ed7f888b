//! Receives proposals, builds their tables in order, and votes or nacks.

use std::time::Duration;

use curlew_types::{
    Author, Evidence, Height, NodeIndex, NodeSet, Request, SignedProposal, WireRequest,
    compute_batch_hash,
};
use rand::seq::IteratorRandom;

use super::Replica;
use super::misbehavior::{Misbehavior, check_author};
use super::peers::Source;
use crate::acceptor::Rejection;
use crate::interface::{MAX_MESSAGE_BYTES, Role};
use crate::message::{Message, Proposal, count_request_bytes, is_direct_height};
use crate::proposal_store::MAX_PROPOSAL_COUNT;
use crate::proposer::pacing::get_min_tick;
use crate::token_bucket::TokenBucket;

/// A node does not vote for a timestamp further than this ahead of its own clock.
const MAX_CLOCK_LEAD_US: u64 = 500_000;
/// Leaves room for the proposal's other fields and an envelope.
pub(super) const MAX_BATCH_BYTES: usize = MAX_MESSAGE_BYTES - (64 << 10);
/// Interval between nacks, in which the proposer can receive one and answer it.
const NACK_INTERVAL: Duration = Duration::from_millis(200);
/// Beyond this many uncertified bytes, a node accepts more only at `UNCERTIFIED_BYTES_PER_SECOND`.
/// The total has no limit, since a quorum may need the union of all honest pending sets.
pub(super) const UNMETERED_UNCERTIFIED_BYTES: usize = 16 << 20;
const UNCERTIFIED_BYTES_PER_SECOND: usize = 4 << 20;
/// A boot request counts as this fraction of a proposal towards the rate limit of proposals.
const BOOT_REQUESTS_PER_PROPOSAL: usize = 16;
/// A node stops building tables while this many log records are unsynced.
const MAX_UNSYNCED_RECORD_COUNT: u64 = 128;
/// A stored proposal that cannot be built after this long is fetched from a region peer.
const REGION_FETCH_TIMEOUT: Duration = Duration::from_millis(50);

/// A node whose view is this much older than the newest certificate catches up instead of fetching.
const MAX_FETCH_AGE: Duration = Duration::from_secs(3);
const FETCH_ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// Quota charged for a fetch.
const FETCH_COST_BYTES: usize = 512;
/// Messages that a node with a role in a proposal may send for it: copies, a vote, partial certificates, a certificate.
const MESSAGES_PER_PROPOSAL: usize = 6;

pub(super) struct Voting {
    /// More stored proposals can be built at once.
    pub has_backlog: bool,
    /// The highest proposal that names this node as aggregator.
    pub aggregated_height: Height,
    pub built_at: Duration,
    proposal_rate: TokenBucket,
    uncertified_rate: TokenBucket,
    /// The term and the time of the last nack.
    last_nack: (u64, Duration),
    /// Until when each node may answer a fetch.
    fetch_deadlines: Vec<Duration>,
    next_region_fetch_at: Duration,
    next_proposer_fetch_at: Duration,
}

impl Voting {
    pub fn new(node_count: usize) -> Self {
        let proposals_per_second =
            Duration::from_secs(2).div_duration_f32(get_min_tick(node_count)) as usize;
        Self {
            has_backlog: false,
            aggregated_height: Height::default(),
            built_at: Duration::ZERO,
            proposal_rate: TokenBucket::new(proposals_per_second, MAX_PROPOSAL_COUNT),
            uncertified_rate: TokenBucket::new(
                UNCERTIFIED_BYTES_PER_SECOND,
                UNCERTIFIED_BYTES_PER_SECOND,
            ),
            last_nack: (0, Duration::ZERO),
            fetch_deadlines: vec![Duration::ZERO; node_count],
            next_region_fetch_at: Duration::ZERO,
            next_proposer_fetch_at: Duration::ZERO,
        }
    }
}

impl Replica {
    pub(super) fn handle_proposal(
        &mut self,
        source: Source,
        proposal: Proposal,
    ) -> Result<(), Misbehavior> {
        let Proposal {
            signed,
            term_certificate,
            certificate,
            batch,
        } = proposal;
        self.handle_term_certificate(term_certificate)?;
        // The proposer's copy of a tick is usually redundant, but it replaces a keep-alive.
        if self.config.has_fast_path
            && Some(source.origin) == self.terms.get_proposer()
            && signed.header.height.term == self.terms.get_term()
        {
            self.terms.note_proposer_message(self.now.monotonic);
        }
        if let Some(certificate) = certificate {
            if !self.stream.can_build_on(signed.parent)
                && certificate.header.height >= signed.parent
            {
                self.certificates.expedite_verification();
            }
            self.handle_held_certificate(source.origin, certificate);
        }
        if !self.is_unusable_tick_proposal(&signed)
            && self.check_proposal(&signed, batch.as_deref())?
        {
            // Of two nodes' proposals of one tick, only the stored one has a verified signature.
            let signed = self
                .proposals
                .get(signed.header.height)
                .map_or(signed, |stored| stored.signed.clone());
            self.store_proposal(&signed, batch);
            // Building waits for the next event, so that an aggregator's copies leave first.
            self.voting.has_backlog = true;
        } else if let Some(batch) = batch
            && !self.is_expected_copy(&signed, source.origin)
        {
            self.charge_redundant_bytes(source, count_request_bytes(&batch));
        }
        Ok(())
    }

    /// Returns whether an honest `sender` may have sent this unneeded batch. A faulty proposer must
    /// not be able to make honest nodes exhaust their quotas with each other.
    fn is_expected_copy(&mut self, signed: &SignedProposal, sender: NodeIndex) -> bool {
        let was_asked = self.voting.fetch_deadlines[usize::from(sender)] > self.now.monotonic;
        let is_aggregator = (signed.aggregators & self.get_region_peers()).contains(sender);
        match self.proposals.note_copy(signed, sender) {
            Some(is_first) => is_first && (was_asked || is_aggregator || sender == signed.proposer),
            None => was_asked || is_aggregator,
        }
    }

    /// Returns whether `aggregators` holds an unknown node, or two nodes of one region.
    pub(super) fn has_extra_aggregator(&self, aggregators: NodeSet) -> bool {
        !(aggregators - self.cluster.get_all_nodes()).is_empty()
            || aggregators
                .iter()
                .any(|node| (aggregators & self.get_region_members(node)).len() > 1)
    }

    /// Verifies a proposal. Returns whether it, or its batch, is new and belongs in the store.
    fn check_proposal(
        &mut self,
        signed: &SignedProposal,
        batch: Option<&[WireRequest]>,
    ) -> Result<bool, Misbehavior> {
        let (height, now) = (signed.header.height, self.now.monotonic);
        let reject = |cause| Err(Misbehavior::InvalidProposal { height, cause });
        let mut rate_cost = 0;
        match self.proposals.get(height) {
            Some(stored) if !stored.is_copy(signed) => {
                let evidence = Evidence::Proposals(stored.signed.clone(), signed.clone());
                check_author(signed.proposer, stored.signed.proposer)?;
                if !self.evidence.contains_key(&signed.proposer) {
                    signed.verify(&self.cluster)?;
                    // Two valid signatures on equal content are no evidence, but only the proposer can make them.
                    if let Err(misbehavior) = self.handle_evidence(evidence, true) {
                        self.ban_peer(signed.proposer, misbehavior);
                    }
                }
                return Ok(false);
            }
            Some(stored) if stored.batch.is_some() || batch.is_none() => return Ok(false),
            Some(_) => {}
            None => {
                let is_current = (height.epoch, height.term)
                    == (self.cluster.get_epoch(), self.terms.get_term())
                    && height > self.acceptor.get_decided().get_height();
                let Some(proposer) = self
                    .terms
                    .get_proposer()
                    .filter(|proposer| is_current && !self.peer_quotas.is_banned(*proposer, now))
                else {
                    return Ok(false);
                };
                if self.fast_path.get_regional_proposer(height) != Some(signed.proposer) {
                    check_author(signed.proposer, proposer)?;
                }
                if self.has_extra_aggregator(signed.aggregators)
                    || signed.parent >= height
                    || signed.header.cluster_hash != self.cluster.get_hash()
                {
                    return reject("wrong aggregators, parent or cluster_hash");
                }
                self.counters.ed25519_verification_count += 1;
                signed.verify(&self.cluster)?;
                if signed.proposer == proposer {
                    self.terms.note_proposer_message(now);
                }
                rate_cost += 1;
            }
        }
        if let Some(batch) = batch {
            if count_request_bytes(batch) > MAX_BATCH_BYTES
                || compute_batch_hash(batch.iter().map(WireRequest::get_id)) != signed.batch_hash
            {
                return reject("the batch is oversized or does not match batch_hash");
            }
            rate_cost += batch
                .iter()
                .filter(|request| matches!(request.get_author(), Author::Node(_)))
                .count()
                / BOOT_REQUESTS_PER_PROPOSAL;
        }
        Ok(self.voting.proposal_rate.try_take(rate_cost, now))
    }

    /// Stores a verified proposal. As its aggregator, passes the batch on and starts collecting votes.
    pub(super) fn store_proposal(
        &mut self,
        signed: &SignedProposal,
        batch: Option<Vec<WireRequest>>,
    ) {
        let now = self.now.monotonic;
        if signed.aggregators.contains(self.config.node) {
            if batch.is_some() {
                self.send_proposal(
                    self.get_region_peers() - NodeSet::from_node(signed.proposer),
                    signed,
                    batch.clone(),
                );
            }
            self.voting.aggregated_height = self.voting.aggregated_height.max(signed.header.height);
            let recipients =
                (signed.aggregators | NodeSet::from_node(signed.proposer)) & self.get_other_nodes();
            self.aggregation
                .start_aggregating(signed.header, recipients, now);
        }
        let mut senders = signed.aggregators | NodeSet::from_node(signed.proposer);
        if signed.proposer == self.config.node && is_direct_height(signed.header.height) {
            senders = self.cluster.get_all_nodes();
        } else if signed.aggregators.contains(self.config.node) {
            senders |= self.get_region_peers();
        }
        self.peer_quotas
            .credit_messages(senders, MESSAGES_PER_PROPOSAL);
        self.proposals.insert(signed.clone(), batch, now);
    }

    pub(super) fn send_proposal(
        &mut self,
        to: NodeSet,
        signed: &SignedProposal,
        batch: Option<Vec<WireRequest>>,
    ) {
        let Some(term_certificate) = self
            .terms
            .get_certificate()
            .map(|certificate| certificate.to_wire())
        else {
            return;
        };
        let certificate = self.acceptor.get_decided().get_wire_certificate();
        let proposal = Proposal {
            signed: signed.clone(),
            term_certificate,
            certificate,
            batch,
        };
        self.outbox
            .multicast(to, Message::Proposal(Box::new(proposal)));
    }

    pub(super) fn is_disk_behind(&self) -> bool {
        self.outbox.get_unsynced_count() >= MAX_UNSYNCED_RECORD_COUNT
    }

    pub(super) fn clear_stream(&mut self) {
        self.stream.clear();
        self.ingress.clear_proposed_heights();
    }

    /// Builds the next stored proposal: one per event, so that its vote leaves before the next build.
    pub(super) fn advance_stream(&mut self) {
        self.voting.has_backlog =
            self.build_next_link() && self.proposals.find_next(&self.stream).is_some();
    }

    fn build_next_link(&mut self) -> bool {
        let Some((signed, batch)) = self
            .proposals
            .find_next(&self.stream)
            .filter(|_| !self.is_disk_behind())
        else {
            return false;
        };
        if self.stream.get_byte_count() > UNMETERED_UNCERTIFIED_BYTES
            && !self
                .voting
                .uncertified_rate
                .try_take(count_request_bytes(batch), self.now.monotonic)
        {
            return false;
        }
        let (signed, mut batch) = (signed.clone(), batch.to_vec());
        if signed.parent != self.stream.get_tip_height() {
            self.clear_stream();
        }
        batch.retain(|request| !self.stream.is_proposed(request));
        match self.verify_new_requests(batch) {
            Ok(requests) => {
                self.stream.append_batch(&requests, |_| signed.header);
                self.finish_link(&signed, &requests);
            }
            Err(error) => {
                self.proposals.remove(signed.header.height);
                self.ban_peer(signed.proposer, error.into());
            }
        }
        true
    }

    /// Acts on the link that `requests` have just added to the stream.
    pub(super) fn finish_link(&mut self, signed: &SignedProposal, requests: &[Request]) {
        let header = signed.header;
        self.voting.built_at = self.now.monotonic;
        let is_awaited = self.ingress.note_batch(requests, header.height);
        if header.height <= self.certificates.get_newest_height() {
            self.adopt_from_stream();
        } else if self.fence.get_role() == Role::Voting
            && !self.is_sealed
            && header.height.term == self.terms.get_term()
            && header.timestamp_us <= self.now.unix_us.saturating_add(MAX_CLOCK_LEAD_US)
        {
            self.vote_for_tip(signed, is_awaited);
        }
    }

    fn vote_for_tip(&mut self, signed: &SignedProposal, is_awaited: bool) {
        let Some((tip, proposer)) = self.stream.get_tip().zip(self.terms.get_proposer()) else {
            return;
        };
        let (term, now) = (signed.header.height.term, self.now.monotonic);
        match self.acceptor.handle_proposal(&tip, &self.config) {
            Ok(vote) => {
                self.counters.vote_count += 1;
                let mut recipients = signed.aggregators & self.get_region_members(self.config.node);
                if is_direct_height(signed.header.height) || recipients.is_empty() {
                    recipients.insert(proposer);
                }
                vote.send_after_sync(recipients, is_awaited, &mut self.outbox);
            }
            Err(Rejection::NotSuperset(requests))
                if (term, now)
                    >= (
                        self.voting.last_nack.0,
                        self.voting.last_nack.1 + NACK_INTERVAL,
                    ) =>
            {
                self.counters.nack_count += 1;
                self.voting.last_nack = (term, now);
                let certificate = self.acceptor.get_decided().get_wire_certificate();
                self.outbox.send(
                    proposer,
                    Message::Nack {
                        certificate,
                        requests,
                    },
                );
            }
            Err(Rejection::NotSuperset(_) | Rejection::StaleHeight) => {}
        }
    }

    /// Fetches the proposals and batches that the stream lacks: from the region, then from the proposer.
    pub(super) fn poll_stream(&mut self) {
        let now = self.now.monotonic;
        self.proposals
            .remove_expired(self.acceptor.get_decided().get_height(), now);
        let Some(proposer) = self
            .terms
            .get_proposer()
            .filter(|proposer| *proposer != self.config.node)
        else {
            return;
        };
        self.links.monitor_peer(proposer, now);
        // Peers no longer store the proposals that follow so old a view.
        let is_far_behind = self
            .certificates
            .get_newest()
            .zip(self.acceptor.get_decided().get_view())
            .is_some_and(|(newest, view)| {
                view.get_certificate()
                    .get_age(newest.get_header().timestamp_us)
                    > MAX_FETCH_AGE
            });
        if is_far_behind
            || self.proposals.find_next(&self.stream).is_some()
            || self
                .catch_up
                .get_progress()
                .is_some_and(|progress| progress.is_bulk)
        {
            return;
        }
        let after = self.stream.get_tip_height();
        let lag_allowance = self.terms.get_lag_allowance();
        let region_timeout = REGION_FETCH_TIMEOUT + lag_allowance;
        let build_fetch = |until| Message::FetchProposals {
            after,
            until,
            held: self.proposals.list_complete_heights(after, until),
        };

        if now >= self.voting.next_region_fetch_at
            && let Some(until) = self
                .proposals
                .find_stalled_height(after, region_timeout, now)
            && let Some(peer) = (self.get_region_peers() & self.links.get_peers())
                .iter()
                .choose(&mut self.rng)
        {
            self.voting.next_region_fetch_at = now + region_timeout;
            self.voting.fetch_deadlines[usize::from(peer)] = now + FETCH_ANSWER_TIMEOUT;
            self.outbox.send(peer, build_fetch(until));
        }

        let is_bypassed = self.links.needs_bypass(proposer, lag_allowance, now);
        let is_stalled = self
            .proposals
            .find_stalled_height(after, region_timeout, now)
            .is_some();
        if now >= self.voting.next_proposer_fetch_at && (is_stalled || is_bypassed) {
            // The transport repairs a lost packet in little more than one round trip.
            let timeout = self.links.estimate_round_trip(proposer) * 5 / 4 + region_timeout;
            let aggregators =
                self.proposals.get_newest_aggregators() & self.get_region_members(self.config.node);
            let has_aggregator = aggregators.contains(self.config.node)
                || !(aggregators & self.links.get_peers()).is_empty();
            let stall_timeout = if has_aggregator {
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
                self.voting.next_proposer_fetch_at = now + timeout;
                self.voting.fetch_deadlines[usize::from(proposer)] = now + FETCH_ANSWER_TIMEOUT;
                self.outbox.send(proposer, build_fetch(until));
            }
        }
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
        if let Some(proposer) = &mut self.proposer
            && !served.is_empty()
            && source.origin == source.peer
        {
            proposer.aggregators.note_fetch(
                source.origin,
                !self.terms.is_progressing(self.now.monotonic),
                self.now.monotonic,
            );
        }
        for (signed, batch) in served {
            self.send_proposal(NodeSet::from_node(source.origin), &signed, Some(batch));
        }
        Ok(())
    }
}
