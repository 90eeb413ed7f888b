//! Chooses each region's aggregator, and the nodes that get batches directly.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{Cluster, Height, NodeIndex, NodeSet};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::links::Links;
use crate::message::is_direct_height;

/// A vote is on time if it arrives within the region's round trip plus this allowance.
pub const VOTE_ALLOWANCE: Duration = Duration::from_millis(80);
/// An aggregator's score is the mean number of on-time votes over this interval.
const EVALUATION_INTERVAL: Duration = Duration::from_millis(200);
/// After this long a score is forgotten, and its node may be tried again.
const SCORE_LIFETIME: Duration = Duration::from_secs(300);
/// A node counts as a voter for this long after a vote.
const VOTER_TIMEOUT: Duration = Duration::from_millis(300);
/// An untried aggregator may be faulty, so one that delivers most votes is replaced in only one
/// region per interval. One that delivers under half is replaced at once.
const TRIAL_INTERVAL: Duration = Duration::from_secs(5);
/// A node that fetches twice within this interval gets batches directly.
const REPEATED_FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// How long it gets them. Doubles with each repetition.
const MIN_DIRECT_DURATION: Duration = Duration::from_secs(2);
const MAX_DIRECT_DURATION: Duration = Duration::from_secs(120);

#[derive(Clone, Default)]
struct NodeRecord {
    voted_at: Option<Duration>,
    /// The node's latest score as aggregator, and when it was taken.
    score: Option<(f32, Duration)>,
    fetched_at: Option<Duration>,
    direct_until: Duration,
    direct_duration: Duration,
}

/// One region's response to one proposal.
struct Sample {
    height: Height,
    deadline: Duration,
    voters: NodeSet,
    aggregated: NodeSet,
}

/// A region's current aggregator and the measurement in progress.
struct Assignment {
    aggregator: NodeIndex,
    samples: VecDeque<Sample>,
}

pub(crate) struct Aggregators {
    cluster: Arc<Cluster>,
    proposer: NodeIndex,
    nodes: Vec<NodeRecord>,
    assignments: Vec<Option<Assignment>>,
    next_trial_at: Duration,
}

impl Aggregators {
    pub fn new(cluster: Arc<Cluster>, proposer: NodeIndex, now: Duration) -> Self {
        Self {
            next_trial_at: now + TRIAL_INTERVAL,
            proposer,
            nodes: vec![NodeRecord::default(); cluster.get_node_count()],
            assignments: (0..cluster.get_region_count()).map(|_| None).collect(),
            cluster,
        }
    }

    /// Returns the aggregators for the proposal at `height`, and starts measuring their response.
    pub fn assign_aggregators(
        &mut self,
        height: Height,
        links: &Links,
        now: Duration,
        rng: &mut impl Rng,
    ) -> NodeSet {
        let reachable = links.get_reachable();
        let mut aggregators = NodeSet::default();
        for region in 0..self.assignments.len() {
            let members = self.cluster.get_region_nodes(region);
            let direct = members & links.get_peers();
            let candidates = if direct.is_empty() {
                members & reachable
            } else {
                direct | (members & NodeSet::from_node(self.proposer))
            };
            let mut current = self.assignments[region]
                .take()
                .filter(|assignment| candidates.contains(assignment.aggregator));
            if current
                .as_mut()
                .is_none_or(|assignment| self.evaluate_assignment(assignment, members, now))
            {
                let best =
                    self.choose_aggregator(candidates, links.get_active_peers(now), now, rng);
                if best != current.as_ref().map(|assignment| assignment.aggregator) {
                    current = best.map(|aggregator| Assignment {
                        aggregator,
                        samples: VecDeque::new(),
                    });
                }
            }
            if let Some(assignment) = &mut current {
                let deadline =
                    now + links.estimate_round_trip(assignment.aggregator) + VOTE_ALLOWANCE;
                assignment
                    .samples
                    .extend(is_direct_height(height).then_some(Sample {
                        height,
                        deadline,
                        voters: NodeSet::default(),
                        aggregated: NodeSet::default(),
                    }));
                aggregators.insert(assignment.aggregator);
            }
            self.assignments[region] = current;
        }
        aggregators
    }

    pub fn is_voter(&self, node: NodeIndex, now: Duration) -> bool {
        self.nodes[usize::from(node)]
            .voted_at
            .is_some_and(|time| now < time + VOTER_TIMEOUT)
    }

    /// Scores the aggregator once per `EVALUATION_INTERVAL`. Returns whether another could do better.
    fn evaluate_assignment(
        &mut self,
        assignment: &mut Assignment,
        members: NodeSet,
        now: Duration,
    ) -> bool {
        if assignment.samples.front().is_none_or(|sample| {
            now < sample.deadline
                + if sample.aggregated.is_empty() {
                    Duration::ZERO
                } else {
                    EVALUATION_INTERVAL
                }
        }) {
            return false;
        }
        let (mut sample_count, mut vote_count) = (0, 0);
        while let Some(sample) = assignment
            .samples
            .pop_front_if(|sample| now >= sample.deadline)
        {
            sample_count += 1;
            // The bitmap of an unverified partial certificate counts only with the direct votes.
            vote_count += (sample.voters & sample.aggregated).len();
        }
        let score = vote_count as f32 / sample_count as f32;
        self.nodes[usize::from(assignment.aggregator)].score = Some((score, now));
        let voter_count = members
            .iter()
            .filter(|node| self.is_voter(*node, now))
            .count();
        let is_failing = score * 2.0 < voter_count.max(1) as f32;
        let is_trial = !is_failing && score + 0.5 < voter_count as f32 && now >= self.next_trial_at;
        if is_trial {
            self.next_trial_at = now + TRIAL_INTERVAL;
        }
        is_failing || is_trial
    }

    /// Prefers voters, then active peers, then untried nodes, then the best score. The proposer, which is busier than
    /// the others, loses ties.
    fn choose_aggregator(
        &self,
        candidates: NodeSet,
        active: NodeSet,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Option<NodeIndex> {
        let mut candidates: Vec<NodeIndex> = candidates.iter().collect();
        candidates.shuffle(rng);
        candidates.into_iter().max_by_key(|node| {
            let score = self.nodes[usize::from(*node)]
                .score
                .filter(|(_, time)| now < *time + SCORE_LIFETIME);
            (
                self.is_voter(*node, now),
                active.contains(*node) || *node == self.proposer,
                score.map_or(u32::MAX, |(score, _)| score.round() as u32),
                *node != self.proposer,
            )
        })
    }

    fn find_open_sample(
        &mut self,
        sender: NodeIndex,
        height: Height,
        now: Duration,
    ) -> Option<(NodeIndex, &mut Sample)> {
        let Assignment {
            aggregator,
            samples,
        } = self.assignments[self.cluster.get_region(sender)].as_mut()?;
        let index = samples
            .binary_search_by_key(&height, |sample| sample.height)
            .ok()?;
        (now <= samples[index].deadline).then(|| (*aggregator, &mut samples[index]))
    }

    pub fn note_vote(&mut self, voter: NodeIndex, height: Height, now: Duration) {
        self.nodes[usize::from(voter)].voted_at = Some(now);
        if let Some((_, sample)) = self.find_open_sample(voter, height, now) {
            sample.voters.insert(voter);
        }
    }

    pub fn note_partial(
        &mut self,
        sender: NodeIndex,
        height: Height,
        signers: NodeSet,
        now: Duration,
    ) {
        if let Some((aggregator, sample)) = self.find_open_sample(sender, height, now)
            && aggregator == sender
        {
            sample.aggregated |= signers;
        }
    }

    /// Records that `node` had to fetch batches from the proposer. While no certificates form, one fetch is enough.
    pub fn note_fetch(&mut self, node: NodeIndex, is_stalled: bool, now: Duration) {
        let record = &mut self.nodes[usize::from(node)];
        let previous = record
            .fetched_at
            .replace(now)
            .map(|time| time.max(record.direct_until));
        if now >= record.direct_until
            && (is_stalled || previous.is_some_and(|time| now < time + REPEATED_FETCH_INTERVAL))
        {
            record.direct_duration =
                (record.direct_duration * 2).clamp(MIN_DIRECT_DURATION, MAX_DIRECT_DURATION);
            record.direct_until = now + record.direct_duration;
        }
    }

    /// Returns the nodes whose aggregator does not deliver batches to them.
    pub fn get_direct_nodes(&self, now: Duration) -> NodeSet {
        (0..)
            .zip(&self.nodes)
            .filter(|(_, record)| now < record.direct_until)
            .map(|(node, _)| node)
            .collect()
    }
}
