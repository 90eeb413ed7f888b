//! Receives proposals, builds their tables in order, and votes or nacks.

use std::time::Duration;

use curlew_types::{
    Author, Cluster, Evidence, Height, NodeIndex, NodeSet, Request, SignedProposal, WireRequest,
    compute_batch_hash, remove_redundant_requests,
};
use rand::seq::SliceRandom;

use super::Replica;
use super::misbehavior::{Misbehavior, check_author};
use super::peers::Source;
use crate::acceptor::Rejection;
use crate::interface::{MAX_MESSAGE_BYTES, Role};
use crate::message::{Message, Proposal, count_request_bytes, is_direct_height, take_requests};
use crate::proposal_store::MAX_PROPOSAL_COUNT;
use crate::proposer::aggregators::MAX_REGION_AGGREGATOR_COUNT;
use crate::proposer::pacing::get_max_proposal_rate;
use crate::token_bucket::TokenBucket;

/// A node does not vote for a timestamp further than this ahead of its own clock.
const MAX_CLOCK_LEAD_US: u64 = 500_000;
/// Leaves room for the proposal's other fields and an envelope.
const MAX_BATCH_BYTES: usize = MAX_MESSAGE_BYTES - (64 << 10);
/// Interval between nacks, in which the proposer can receive one and answer it.
const NACK_INTERVAL: Duration = Duration::from_millis(200);
/// A term's first nack is a random sample of this size, and each further one four times as large.
/// Most nodes hold the same requests, which the proposer is often about to propose.
const FIRST_NACK_BYTES: usize = 64 << 10;
/// Beyond this many uncertified bytes, a node accepts more only at `UNCERTIFIED_BYTES_PER_SECOND`.
/// The total has no limit, since a quorum may need the union of all honest pending sets.
const UNMETERED_UNCERTIFIED_BYTES: usize = 16 << 20;
const UNCERTIFIED_BYTES_PER_SECOND: usize = 4 << 20;
/// A boot request counts as this fraction of a proposal towards the rate limit of proposals.
const BOOT_REQUESTS_PER_PROPOSAL: usize = 16;
/// A node stops building tables while this many log records are unsynced.
const MAX_UNSYNCED_RECORD_COUNT: u64 = 128;

pub(super) struct Voting {
    /// More stored proposals can be built at once.
    pub has_backlog: bool,
    /// The highest proposal that names this node as aggregator.
    pub aggregated_height: Height,
    pub built_at: Duration,
    /// The last batch was not empty, so the proposer is not about to become idle.
    pub had_requests: bool,
    proposal_rate: TokenBucket,
    uncertified_rate: TokenBucket,
    /// The term and the time of the last nack.
    last_nack: (u64, Duration),
    last_nack_limit_bytes: usize,
}

impl Voting {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            has_backlog: false,
            aggregated_height: Height::default(),
            built_at: Duration::ZERO,
            had_requests: false,
            proposal_rate: TokenBucket::new(get_max_proposal_rate(cluster), MAX_PROPOSAL_COUNT),
            uncertified_rate: TokenBucket::new(
                UNCERTIFIED_BYTES_PER_SECOND,
                UNCERTIFIED_BYTES_PER_SECOND,
            ),
            last_nack: (0, Duration::ZERO),
            last_nack_limit_bytes: 0,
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
            is_for_region,
        } = proposal;
        self.handle_term_certificate(term_certificate)?;
        if let Some(certificate) = certificate {
            if !self.stream.can_build_on(signed.parent)
                && certificate.header.height >= signed.parent
            {
                self.certificates.expedite_verification();
            }
            self.handle_held_certificate(source.origin, certificate);
        }
        if self.check_proposal(&signed, batch.as_deref())? {
            self.store_proposal(&signed, batch);
            // Building waits for the next event, so that an aggregator's copies leave first.
            self.voting.has_backlog = true;
        } else if let Some(batch) = batch
            && !self.is_expected_copy(&signed, source.origin)
        {
            self.charge_redundant_bytes(source, count_request_bytes(&batch));
        }
        if is_for_region && self.terms.get_proposer() == Some(source.origin) {
            self.repeat_in_region(signed.header.height);
        }
        Ok(())
    }

    /// Returns whether an honest `sender` may have sent this unneeded batch. A faulty proposer must
    /// not be able to make honest nodes exhaust their quotas with each other.
    fn is_expected_copy(&mut self, signed: &SignedProposal, sender: NodeIndex) -> bool {
        let was_asked = self.fetching.is_answer_expected(sender, self.now.monotonic);
        let is_aggregator = (signed.aggregators & self.get_region_peers()).contains(sender);
        match self.proposals.note_copy(signed, sender) {
            Some(is_first) => is_first && (was_asked || is_aggregator || sender == signed.proposer),
            None => was_asked || is_aggregator || Some(sender) == self.terms.get_proposer(),
        }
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
            Some(stored) if stored.signed != *signed => {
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
                check_author(signed.proposer, proposer)?;
                let has_extra_aggregator = !(signed.aggregators - self.cluster.get_all_nodes())
                    .is_empty()
                    || signed.aggregators.iter().any(|node| {
                        (signed.aggregators & self.get_region_members(node)).len()
                            > MAX_REGION_AGGREGATOR_COUNT
                    });
                if has_extra_aggregator
                    || signed.parent >= height
                    || signed.header.cluster_hash != self.cluster.get_hash()
                {
                    return reject("wrong aggregators, parent or cluster_hash");
                }
                signed.verify(&self.cluster)?;
                self.timers.note_proposer_message(now);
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
            // Every node gets an empty direct proposal from the proposer.
            if batch
                .as_ref()
                .is_some_and(|batch| !batch.is_empty() || !is_direct_height(signed.header.height))
            {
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
                .start_round(signed.header, Some(recipients), now);
        } else if signed.proposer == self.config.node {
            self.aggregation.start_round(signed.header, None, now);
        }
        self.proposals.insert(signed.clone(), batch, now);
    }

    pub(super) fn send_proposal(
        &mut self,
        to: NodeSet,
        signed: &SignedProposal,
        batch: Option<Vec<WireRequest>>,
    ) {
        if let Some(proposal) = self.build_proposal_message(signed, batch) {
            self.outbox.multicast(to, Message::Proposal(proposal));
        }
    }

    pub(super) fn build_proposal_message(
        &self,
        signed: &SignedProposal,
        batch: Option<Vec<WireRequest>>,
    ) -> Option<Box<Proposal>> {
        Some(Box::new(Proposal {
            signed: signed.clone(),
            term_certificate: self.terms.get_certificate()?.to_wire(),
            certificate: self.acceptor.get_decided().get_wire_certificate(),
            batch,
            is_for_region: false,
        }))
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
            self.build_next_proposal() && self.proposals.find_next(&self.stream).is_some();
    }

    fn build_next_proposal(&mut self) -> bool {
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
        let redundant_bytes =
            remove_redundant_requests(&mut batch, |request| self.stream.is_proposed(request));
        // An honest proposer may lack a view of an earlier term, and propose its requests again.
        if self.acceptor.get_decided().get_height().term == signed.header.height.term {
            self.charge_peer(signed.proposer, redundant_bytes);
        }
        match self.verify_new_requests(batch) {
            Ok(requests) => {
                self.stream.append_batch(&requests, |_| signed.header);
                self.handle_built_proposal(&signed, &requests);
            }
            Err(error) => {
                self.proposals.remove(signed.header.height);
                self.ban_peer(signed.proposer, error.into());
            }
        }
        true
    }

    /// Adopts or votes for the table that `requests` have just added to the stream.
    pub(super) fn handle_built_proposal(&mut self, signed: &SignedProposal, requests: &[Request]) {
        let header = signed.header;
        self.voting.built_at = self.now.monotonic;
        self.voting.had_requests = !requests.is_empty();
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
        let Some(tip) = self.stream.get_tip() else {
            return;
        };
        let (term, now) = (signed.header.height.term, self.now.monotonic);
        match self.acceptor.handle_proposal(&tip, &self.config) {
            Ok(vote) => {
                self.counters.vote_count += 1;
                let mut recipients = signed.aggregators & self.get_region_members(self.config.node);
                if is_direct_height(signed.header.height) || recipients.is_empty() {
                    recipients.insert(signed.proposer);
                }
                vote.send_after_sync(recipients, is_awaited, &mut self.outbox);
            }
            Err(Rejection::NotSuperset(mut requests))
                if (term, now)
                    >= (
                        self.voting.last_nack.0,
                        self.voting.last_nack.1 + NACK_INTERVAL,
                    ) =>
            {
                self.counters.nack_count += 1;
                let limit_bytes = if self.voting.last_nack.0 == term {
                    self.voting.last_nack_limit_bytes.saturating_mul(4)
                } else {
                    FIRST_NACK_BYTES
                };
                (self.voting.last_nack, self.voting.last_nack_limit_bytes) =
                    ((term, now), limit_bytes);
                requests.shuffle(&mut self.rng);
                let requests = take_requests(&mut requests.into_iter(), limit_bytes);
                let certificate = self.acceptor.get_decided().get_wire_certificate();
                self.outbox.send(
                    signed.proposer,
                    Message::Nack {
                        certificate,
                        requests,
                    },
                );
            }
            Err(Rejection::NotSuperset(_) | Rejection::StaleHeight) => {}
        }
    }
}
