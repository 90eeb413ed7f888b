//! Turns votes into regional partial certificates, and those into certificates.
//!
//! Signatures are aggregated first, and only the certificate is verified. After a failure every sender is
//! a suspect until it has passed a single verification: of its parts in the failed round, if it has
//! any. Those checks run one per timer event, so 39 invalid votes cannot block the node.
//!
//! From its first failure on, an aggregator also verifies its partial certificates, and says so. Only such a one
//! can get it banned. So faulty voters delay the votes of each honest aggregator once, by about a round trip.

mod round;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{
    Certificate, Cluster, Header, Height, NodeIndex, NodeSet, PartialCertificate, Vote,
    verify_certificate,
};

use self::round::{Part, Parts, Round};
use crate::context::Context;
use crate::misbehavior::BAN_DURATION;
use crate::tuning::{PROGRESS_TIMEOUT, PUBLICATION_DELAY, RETENTION_TIMEOUT};

/// Upper bound on the partial certificates that an aggregator publishes for one header.
const MAX_PUBLICATION_COUNT: usize = 5;
/// Upper bound on the rounds that one peer has opened, and whose proposal has not arrived.
const MAX_OPENED_ROUND_COUNT: usize = 16;

pub(crate) enum Output {
    /// The votes of this node's region, for the other aggregators and the proposer.
    Partial {
        to: NodeSet,
        partial: PartialCertificate,
        is_verified: bool,
    },
    Certificate(Certificate),
    InvalidSignature(NodeIndex),
    /// Unverified votes of one node for two headers of one height.
    ConflictingVotes(Box<(Vote, Vote)>),
}

struct InvalidAggregate;

pub(crate) struct Aggregation {
    cluster: Arc<Cluster>,
    node: NodeIndex,
    region_nodes: NodeSet,
    /// The rate limit of proposals and `RETENTION_TIMEOUT` bound those that have a proposal.
    rounds: BTreeMap<Height, Vec<Round>>,
    opened_counts: Vec<usize>,
    voted_at: Vec<Option<Duration>>,
    suspects: NodeSet,
    /// The unverified parts of failed rounds, so that no other signature can clear their senders.
    /// At most two per sender, since a suspect's parts are in no further aggregate.
    failed_parts: Vec<Part>,
    /// No aggregate has failed at this node.
    is_optimistic: bool,
    /// By node: until when its optimistic parts are ignored, after an invalid one.
    distrusted_until: Vec<Duration>,
    /// Rounds up to this height are finished.
    certified_height: Height,
    /// No publication or check is due before this.
    deadline: Option<Duration>,
    verification_count: u64,
    outputs: Vec<Output>,
}

impl Aggregation {
    pub fn new(cluster: Arc<Cluster>, node: NodeIndex) -> Self {
        Self {
            node,
            region_nodes: cluster.get_region_nodes(cluster.get_region(node)),
            rounds: BTreeMap::new(),
            opened_counts: vec![0; cluster.get_node_count()],
            voted_at: vec![None; cluster.get_node_count()],
            suspects: NodeSet::default(),
            failed_parts: Vec::new(),
            is_optimistic: true,
            distrusted_until: vec![Duration::ZERO; cluster.get_node_count()],
            certified_height: Height::default(),
            deadline: None,
            verification_count: 0,
            outputs: Vec::new(),
            cluster,
        }
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    pub fn take_verification_count(&mut self) -> u64 {
        std::mem::take(&mut self.verification_count)
    }

    /// Collects signatures for a verified proposal. With `recipients`, as the region's aggregator.
    pub fn start_round(&mut self, header: Header, recipients: Option<NodeSet>, now: Duration) {
        if let Some(round) = self.open_round(header, None, now) {
            round.recipients = recipients;
            if let Some(opener) = round.opener.take() {
                self.opened_counts[usize::from(opener)] -= 1;
            }
            self.advance_round(header, now);
        }
    }

    /// Adds a vote that `vote.node` sent itself.
    pub fn add_vote(&mut self, vote: Vote, is_awaited: bool, now: Duration) {
        let (header, node) = (vote.header, vote.node);
        self.voted_at[usize::from(node)] = Some(now);
        let mut rounds = self.rounds.get(&header.height).into_iter().flatten();
        if let Some(Part { signed: held, .. }) = rounds.find_map(|round| round.votes.get(node)) {
            if held.header != header {
                let earlier = Vote {
                    header: held.header,
                    node,
                    signature: held.signature,
                };
                self.outputs
                    .push(Output::ConflictingVotes(Box::new((earlier, vote))));
            }
            return;
        }
        let is_own = node == self.node;
        if let Some(round) = self.open_round(header, Some(node), now) {
            let part = Part {
                sender: node,
                signed: vote.to_partial(),
                is_optimistic: false,
            };
            round.votes.insert(part, is_own);
            if is_awaited {
                round.waiters.insert(node);
            }
            self.advance_round(header, now);
        }
    }

    pub fn is_distrusted(&self, sender: NodeIndex, now: Duration) -> bool {
        now < self.distrusted_until[usize::from(sender)]
    }

    /// Adds a partial certificate whose signers are all in `sender`'s region. A verified one replaces any optimistic one.
    pub fn add_partial(
        &mut self,
        sender: NodeIndex,
        signed: PartialCertificate,
        is_verified: bool,
        now: Duration,
    ) {
        let (header, is_optimistic) = (signed.header, !is_verified);
        let part = Part {
            sender,
            signed,
            is_optimistic,
        };
        let get_rank = |part: &Part| (!part.is_optimistic, part.signed.signers.len());
        if let Some(round) = self.open_round(header, Some(sender), now)
            && (round.partials.get(sender)).is_none_or(|held| get_rank(held) < get_rank(&part))
        {
            round.partials.insert(part, false);
            self.advance_round(header, now);
        }
    }

    /// Returns the nodes that wait for a certificate at `height` or below.
    pub fn get_waiters(&self, height: Height) -> NodeSet {
        self.rounds
            .range(..=height)
            .flat_map(|(_, rounds)| rounds)
            .fold(NodeSet::default(), |waiters, round| waiters | round.waiters)
    }

    /// Returns the lowest height whose certificate a node expects from this aggregator.
    pub fn get_awaited_height(&self) -> Option<Height> {
        let mut rounds = self.rounds.values().flatten();
        let round = rounds.find(|round| round.recipients.is_some() && !round.waiters.is_empty())?;
        Some(round.header.height)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Verifies one suspect's signature, and publishes the votes whose delay has ended.
    pub fn poll(&mut self, now: Duration) {
        if self.deadline.take_if(|deadline| now >= *deadline).is_none() {
            return;
        }
        self.check_next_suspect(now);
        let headers: Vec<Header> = self
            .rounds
            .values()
            .flatten()
            .map(|round| round.header)
            .collect();
        for header in headers {
            self.advance_round(header, now);
        }
    }

    /// Drops the rounds up to `certified_height`, and those that have timed out.
    pub fn remove_finished(&mut self, context: &Context, certified_height: Height) {
        self.certified_height = certified_height;
        self.rounds.retain(|height, rounds| {
            let finished = rounds.extract_if(.., |round| {
                *height <= certified_height
                    || context.has_expired(round.opened_at, RETENTION_TIMEOUT)
            });
            for opener in finished.filter_map(|round| round.opener) {
                self.opened_counts[usize::from(opener)] -= 1;
            }
            !rounds.is_empty()
        });
    }

    fn open_round(
        &mut self,
        header: Header,
        opener: Option<NodeIndex>,
        now: Duration,
    ) -> Option<&mut Round> {
        if header.height <= self.certified_height || header.cluster_hash != self.cluster.get_hash()
        {
            return None;
        }
        if find_round(&mut self.rounds, &header).is_none() {
            if let Some(opened_count) =
                opener.map(|peer| &mut self.opened_counts[usize::from(peer)])
            {
                if *opened_count == MAX_OPENED_ROUND_COUNT {
                    return None;
                }
                *opened_count += 1;
            }
            let rounds = self.rounds.entry(header.height).or_default();
            rounds.reserve_exact(1);
            rounds.push(Round::new(header, opener, now));
        }
        find_round(&mut self.rounds, &header)
    }

    /// Partial certificates go first, since each restores a whole region.
    fn check_next_suspect(&mut self, now: Duration) {
        let (partials, votes): (Vec<&mut Parts>, Vec<&mut Parts>) =
            (self.rounds.values_mut().flatten())
                .map(|round| (&mut round.partials, &mut round.votes))
                .unzip();
        let Some((sender, parts)) = (partials.into_iter().chain(votes))
            .find_map(|parts| Some((parts.find_suspect(self.suspects)?, parts)))
        else {
            return;
        };
        let failed = (self
            .failed_parts
            .extract_if(.., |part| part.sender == sender))
        .next();
        let part = (failed.or_else(|| parts.get(sender).cloned())).expect("a suspect has a part");
        self.verification_count += 1;
        if parts.verify_part(&part, &self.cluster) {
            if self.failed_parts.iter().all(|part| part.sender != sender) {
                self.suspects.remove(sender);
            }
            return;
        }
        if part.is_optimistic {
            self.distrusted_until[usize::from(sender)] = now + BAN_DURATION;
            for round in self.rounds.values_mut().flatten() {
                round.partials.remove_optimistic(sender);
            }
            return;
        }
        for round in self.rounds.values_mut().flatten() {
            round.votes.remove(sender);
            round.partials.remove(sender);
        }
        self.outputs.push(Output::InvalidSignature(sender));
    }

    fn advance_round(&mut self, header: Header, now: Duration) {
        let result =
            (self.publish_partial(&header, now)).and_then(|()| self.form_certificate(&header));
        if result.is_err() && std::mem::take(&mut self.is_optimistic) {
            // The rounds publish again, once their votes have been checked.
            for round in self.rounds.values_mut().flatten() {
                if round.partials.remove_optimistic(self.node) {
                    round.publication_count = 0;
                }
            }
        }
        if let Some(round) = find_round(&mut self.rounds, &header) {
            if let Err(InvalidAggregate) = result {
                for parts in [&round.partials, &round.votes] {
                    self.failed_parts
                        .extend(parts.iter_trusted(self.suspects).cloned());
                }
                self.suspects = self.cluster.get_all_nodes();
            }
            let check_at = round.has_suspect(self.suspects).then_some(now);
            self.deadline = [self.deadline, round.publish_at, check_at]
                .into_iter()
                .flatten()
                .min();
        }
    }

    /// Publishes the region's votes once all expected ones are there, or a delay after the first
    /// unpublished one. After a wrong expectation, as at a new aggregator, all votes are expected:
    /// single votes must not use up `MAX_PUBLICATION_COUNT`.
    fn publish_partial(&mut self, header: &Header, now: Duration) -> Result<(), InvalidAggregate> {
        let Some(round) = find_round(&mut self.rounds, header) else {
            return Ok(());
        };
        let Some(recipients) = round.recipients else {
            return Ok(());
        };
        let delay = PUBLICATION_DELAY * (1 << round.publication_count);
        let publish_at = round.publish_at.take().unwrap_or(now + delay);
        let published = round.partials.get(self.node).map(|part| &part.signed);
        let missing =
            self.region_nodes - published.map(|partial| partial.signers).unwrap_or_default();
        let voters = round.votes.get_usable_senders(self.suspects) & missing;
        if voters.is_empty() || round.publication_count == MAX_PUBLICATION_COUNT {
            return Ok(());
        }
        let is_expected = |node: NodeIndex| {
            round.has_published_early
                || self.voted_at[usize::from(node)]
                    .is_some_and(|time| now < time + PROGRESS_TIMEOUT)
        };
        if now < publish_at && (missing - voters).iter().any(is_expected) {
            round.publish_at = Some(publish_at);
            return Ok(());
        }

        let parts: Vec<_> = round.votes.select(voters).chain(published).collect();
        let partial =
            PartialCertificate::aggregate(&parts, &self.cluster).map_err(|_| InvalidAggregate)?;
        let is_optimistic = self.is_optimistic && crate::tuning::get_xp(2, 0) == 0;
        if !is_optimistic {
            self.verification_count += 1;
            (partial.verify(&self.cluster)).map_err(|_| InvalidAggregate)?;
        }
        let part = Part {
            sender: self.node,
            signed: partial.clone(),
            is_optimistic,
        };
        round.partials.insert(part, true);
        round.publication_count += 1;
        round.has_published_early |= now < publish_at;
        self.outputs.push(Output::Partial {
            to: recipients,
            partial,
            is_verified: !is_optimistic,
        });
        Ok(())
    }

    fn form_certificate(&mut self, header: &Header) -> Result<(), InvalidAggregate> {
        let cluster = &*self.cluster;
        let Some(parts) = find_round(&mut self.rounds, header)
            .and_then(|round| round.select_quorum(self.suspects, cluster))
        else {
            return Ok(());
        };
        self.verification_count += 1;
        let certificate = PartialCertificate::aggregate(&parts, cluster)
            .and_then(|wire| verify_certificate(wire, cluster))
            .map_err(|_| InvalidAggregate)?;
        self.outputs.push(Output::Certificate(certificate));
        Ok(())
    }
}

fn find_round<'a>(
    rounds: &'a mut BTreeMap<Height, Vec<Round>>,
    header: &Header,
) -> Option<&'a mut Round> {
    rounds
        .get_mut(&header.height)?
        .iter_mut()
        .find(|round| round.header == *header)
}
