//! Turns votes into regional partial certificates, and those into certificates.
//!
//! Signatures are aggregated first and the result is verified once. Only after a failure are the
//! parts bisected to find the senders of invalid ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{
    Certificate, Cluster, Header, Height, NodeIndex, NodeSet, PartialCertificate, Vote,
    verify_certificate,
};

/// How long an aggregator waits for the rest of its region after an unpublished vote arrives.
const PUBLICATION_DELAY: Duration = Duration::from_millis(10);
/// An aggregator does not wait for a node that has sent no vote for this long.
const VOTER_TIMEOUT: Duration = Duration::from_millis(500);
const ROUND_TIMEOUT: Duration = Duration::from_secs(5);
/// Upper bound on the rounds whose first message came from one peer.
const MAX_OPENED_ROUND_COUNT: usize = 128;

pub(crate) enum Output {
    /// The verified votes of this node's region, for the other aggregators and the proposer.
    Partial {
        to: NodeSet,
        partial: PartialCertificate,
    },
    Certificate(Certificate),
    InvalidSignature(NodeIndex),
    /// Unverified votes of one node for two headers of one height.
    ConflictingVotes(Box<(Vote, Vote)>),
}

/// A vote or partial certificate, with its sender.
type Part<'a> = (NodeIndex, &'a PartialCertificate);

/// The signatures collected for one header.
struct Round {
    header: Header,
    opener: NodeIndex,
    opened_at: Duration,
    votes: BTreeMap<NodeIndex, PartialCertificate>,
    voters: NodeSet,
    /// Voters with a client that waits for this certificate.
    waiters: NodeSet,
    partials: BTreeMap<NodeIndex, PartialCertificate>,
    /// Where to publish the region's votes; `Some` if the proposal names this node as aggregator.
    recipients: Option<NodeSet>,
    publish_at: Option<Duration>,
}

impl Round {
    /// Returns the largest partial certificate of each region and the votes that those lack, if
    /// together they reach the quorum.
    fn select_quorum(&self, cluster: &Cluster) -> Option<Vec<Part<'_>>> {
        let mut largest: Vec<Option<Part>> = vec![None; cluster.get_region_count()];
        for (&sender, partial) in &self.partials {
            let slot = &mut largest[cluster.get_region(sender)];
            if slot.is_none_or(|(_, held)| held.signers.len() < partial.signers.len()) {
                *slot = Some((sender, partial));
            }
        }
        let covered = largest
            .iter()
            .flatten()
            .fold(NodeSet::default(), |set, (_, partial)| {
                set | partial.signers
            });
        ((covered | self.voters).len() >= cluster.get_quorum()).then(|| {
            largest
                .into_iter()
                .flatten()
                .chain(self.select_votes(self.voters - covered))
                .collect()
        })
    }

    fn select_votes(&self, voters: NodeSet) -> Vec<Part<'_>> {
        voters
            .iter()
            .map(|node| (node, &self.votes[&node]))
            .collect()
    }

    fn remove_senders(&mut self, senders: NodeSet) {
        self.votes.retain(|node, _| !senders.contains(*node));
        self.partials.retain(|node, _| !senders.contains(*node));
        self.voters -= senders;
    }
}

pub(crate) struct Aggregation {
    cluster: Arc<Cluster>,
    node: NodeIndex,
    region_nodes: NodeSet,
    rounds: BTreeMap<Height, Vec<Round>>,
    opened_counts: Vec<usize>,
    voted_at: Vec<Option<Duration>>,
    /// Rounds up to this height are finished.
    certified_height: Height,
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
            certified_height: Height::default(),
            verification_count: 0,
            outputs: Vec::new(),
            cluster,
        }
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    pub fn get_verification_count(&self) -> u64 {
        self.verification_count
    }

    /// Makes this node its region's aggregator for `header`.
    pub fn start_aggregating(&mut self, header: Header, recipients: NodeSet, now: Duration) {
        if let Some(round) = self.open_round(header, self.node, now) {
            round.recipients = Some(recipients);
            self.advance_round(header, now);
        }
    }

    /// Adds a vote that `vote.node` sent itself.
    pub fn add_vote(&mut self, vote: Vote, is_awaited: bool, now: Duration) {
        let (header, node) = (vote.header, vote.node);
        self.voted_at[usize::from(node)] = Some(now);
        let mut rounds = self.rounds.get(&header.height).into_iter().flatten();
        if let Some(held) = rounds.find_map(|round| round.votes.get(&node)) {
            if held.header != header {
                let earlier = Vote {
                    header: held.header,
                    node,
                    signature: held.signature,
                };
                self.outputs
                    .push(Output::ConflictingVotes(Box::new((earlier, vote))));
            }
        } else if let Some(round) = self.open_round(header, node, now) {
            round.votes.insert(node, vote.to_partial());
            round.voters.insert(node);
            if is_awaited {
                round.waiters.insert(node);
            }
            self.advance_round(header, now);
        }
    }

    /// Adds a partial certificate whose signers are all in `sender`'s region.
    pub fn add_partial(&mut self, sender: NodeIndex, partial: PartialCertificate, now: Duration) {
        let header = partial.header;
        if let Some(round) = self.open_round(header, sender, now)
            && round
                .partials
                .get(&sender)
                .is_none_or(|held| held.signers.len() < partial.signers.len())
        {
            round.partials.insert(sender, partial);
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

    pub fn get_deadline(&self) -> Option<Duration> {
        self.rounds
            .values()
            .flatten()
            .filter_map(|round| round.publish_at)
            .min()
    }

    pub fn publish_due_partials(&mut self, now: Duration) {
        let due: Vec<Header> = self
            .rounds
            .values()
            .flatten()
            .filter(|round| round.publish_at.is_some_and(|deadline| now >= deadline))
            .map(|round| round.header)
            .collect();
        for header in due {
            self.advance_round(header, now);
        }
    }

    /// Drops the rounds up to `certified_height`, and those that have timed out.
    pub fn remove_finished(&mut self, certified_height: Height, now: Duration) {
        self.certified_height = certified_height;
        self.rounds.retain(|height, rounds| {
            for round in rounds.extract_if(.., |round| {
                *height <= certified_height || now >= round.opened_at + ROUND_TIMEOUT
            }) {
                self.opened_counts[usize::from(round.opener)] -= 1;
            }
            !rounds.is_empty()
        });
    }

    fn open_round(
        &mut self,
        header: Header,
        opener: NodeIndex,
        now: Duration,
    ) -> Option<&mut Round> {
        if header.height <= self.certified_height || header.cluster_hash != self.cluster.get_hash()
        {
            return None;
        }
        let opened_count = &mut self.opened_counts[usize::from(opener)];
        if find_round(&mut self.rounds, &header).is_none() && *opened_count < MAX_OPENED_ROUND_COUNT
        {
            *opened_count += 1;
            self.rounds.entry(header.height).or_default().push(Round {
                header,
                opener,
                opened_at: now,
                votes: BTreeMap::new(),
                voters: NodeSet::default(),
                waiters: NodeSet::default(),
                partials: BTreeMap::new(),
                recipients: None,
                publish_at: None,
            });
        }
        find_round(&mut self.rounds, &header)
    }

    fn advance_round(&mut self, header: Header, now: Duration) {
        while let Err(senders) = self
            .publish_partial(&header, now)
            .and_then(|()| self.form_certificate(&header))
        {
            // Valid signatures can only sum to an invalid aggregate if their keys sum to the identity.
            if senders.is_empty() {
                return;
            }
            self.rounds
                .values_mut()
                .flatten()
                .for_each(|round| round.remove_senders(senders));
            self.outputs
                .extend(senders.iter().map(Output::InvalidSignature));
        }
    }

    /// Publishes the region's votes once all expected ones are there, or `PUBLICATION_DELAY` after
    /// the first unpublished one. An error holds the senders of invalid signatures.
    fn publish_partial(&mut self, header: &Header, now: Duration) -> Result<(), NodeSet> {
        let Some(round) = find_round(&mut self.rounds, header) else {
            return Ok(());
        };
        let Some(recipients) = round.recipients else {
            return Ok(());
        };
        let publish_at = round.publish_at.take().unwrap_or(now + PUBLICATION_DELAY);
        let voters = round.voters & self.region_nodes;
        let published = round
            .partials
            .get(&self.node)
            .map(|partial| partial.signers)
            .unwrap_or_default();
        if (voters - published).is_empty() {
            return Ok(());
        }
        let is_expected = |node: NodeIndex| {
            self.voted_at[usize::from(node)].is_some_and(|time| now < time + VOTER_TIMEOUT)
        };
        if now < publish_at && (self.region_nodes - voters).iter().any(is_expected) {
            round.publish_at = Some(publish_at);
            return Ok(());
        }

        let mut parts = round.select_votes(voters - published);
        parts.extend(
            round
                .partials
                .get(&self.node)
                .map(|partial| (self.node, partial)),
        );
        let partial = verify_parts(&parts, &self.cluster, &mut self.verification_count)
            .ok_or_else(|| {
                find_invalid_senders(&parts, &self.cluster, &mut self.verification_count)
            })?;
        round.partials.insert(self.node, partial.clone());
        self.outputs.push(Output::Partial {
            to: recipients,
            partial,
        });
        Ok(())
    }

    fn form_certificate(&mut self, header: &Header) -> Result<(), NodeSet> {
        let cluster = &*self.cluster;
        let Some(round) = find_round(&mut self.rounds, header) else {
            return Ok(());
        };
        let Some(parts) = round.select_quorum(cluster) else {
            return Ok(());
        };
        self.verification_count += 1;
        let certificate = aggregate_parts(&parts, cluster)
            .and_then(|wire| verify_certificate(wire, cluster).ok())
            .ok_or_else(|| find_invalid_senders(&parts, cluster, &mut self.verification_count))?;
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

fn aggregate_parts(parts: &[Part], cluster: &Cluster) -> Option<PartialCertificate> {
    let partials: Vec<&PartialCertificate> = parts.iter().map(|(_, partial)| *partial).collect();
    PartialCertificate::aggregate(&partials, cluster).ok()
}

fn verify_parts(
    parts: &[Part],
    cluster: &Cluster,
    verification_count: &mut u64,
) -> Option<PartialCertificate> {
    *verification_count += 1;
    aggregate_parts(parts, cluster).filter(|aggregate| aggregate.verify(cluster).is_ok())
}

/// Bisects `parts`, whose aggregate is invalid.
fn find_invalid_senders(
    parts: &[Part],
    cluster: &Cluster,
    verification_count: &mut u64,
) -> NodeSet {
    if let [(sender, _)] = parts {
        return NodeSet::from_node(*sender);
    }
    let (left, right) = parts.split_at(parts.len() / 2);
    let mut senders = NodeSet::default();
    for half in [left, right] {
        if verify_parts(half, cluster, verification_count).is_none() {
            senders |= find_invalid_senders(half, cluster, verification_count);
        }
    }
    senders
}
