//! Chooses each region's aggregators.
//!
//! With `f` nodes silent, one faulty aggregator stops all certificates. So a region starts with several
//! and keeps the best, and an untried node only ever serves beside a proven one.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{Cluster, Height, NodeIndex, NodeSet};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::links::Links;
use crate::message::is_direct_height;

/// A region has this many aggregators while none is proven, and never more.
pub(crate) const MAX_REGION_AGGREGATOR_COUNT: usize = 3;
/// From this lag allowance on it has one, since more copies of each batch would add to the delay.
const LOADED_ALLOWANCE: Duration = Duration::from_millis(300);
/// A vote is on time if it arrives within the region's round trip plus this allowance.
pub const VOTE_ALLOWANCE: Duration = Duration::from_millis(80);
/// A proven aggregator's score is the mean number of on-time votes over this interval.
const EVALUATION_INTERVAL: Duration = Duration::from_millis(200);
/// After this long a score is forgotten, and its node may be tried again.
const SCORE_LIFETIME: Duration = Duration::from_secs(300);
/// Scores that differ by less are equal.
const SCORE_TOLERANCE: f32 = 0.5;
/// A node counts as a voter for this long after a vote.
const VOTER_TIMEOUT: Duration = Duration::from_millis(300);
/// While some of a region's votes are late, a second aggregator is tried at this interval.
const TRIAL_INTERVAL: Duration = Duration::from_secs(2);
/// A second aggregator that raises the score stays this long.
const SECOND_AGGREGATOR_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
struct NodeRecord {
    voted_at: Option<Duration>,
    /// The node's latest score as aggregator, and when it was taken.
    score: Option<(f32, Duration)>,
}

/// One region's response to one direct proposal.
struct Sample {
    height: Height,
    deadline: Duration,
    voters: NodeSet,
    /// Each aggregator's largest partial certificate, in order of arrival.
    partials: Vec<(NodeIndex, NodeSet)>,
}

impl Sample {
    fn find_partial(&self, aggregator: NodeIndex) -> Option<usize> {
        self.partials
            .iter()
            .position(|(sender, _)| *sender == aggregator)
    }

    /// The bitmap of an unverified partial certificate counts only with the direct votes.
    fn count_votes(&self, aggregator: NodeIndex) -> usize {
        self.find_partial(aggregator)
            .map_or(0, |index| (self.partials[index].1 & self.voters).len())
    }
}

#[derive(Default)]
struct Region {
    aggregators: NodeSet,
    /// The aggregator that delivers at least half of the votes, and its last score without a second one.
    proven: Option<(NodeIndex, f32)>,
    samples: VecDeque<Sample>,
    trial_started_at: Duration,
}

impl Region {
    /// Removes the finished samples, and returns each aggregator's score: best first, then fastest first.
    fn take_scores(&mut self, now: Duration) -> Option<Vec<(NodeIndex, f32)>> {
        let first = self.samples.front()?;
        let is_urgent = self.proven.is_none() || first.partials.is_empty();
        let interval = if is_urgent {
            Duration::ZERO
        } else {
            EVALUATION_INTERVAL
        };
        if now < first.deadline + interval {
            return None;
        }
        let samples: Vec<Sample> =
            std::iter::from_fn(|| self.samples.pop_front_if(|sample| now >= sample.deadline))
                .collect();
        let compute_score = |node| {
            let vote_count: usize = samples.iter().map(|sample| sample.count_votes(node)).sum();
            (node, vote_count as f32 / samples.len() as f32)
        };
        let mut scores: Vec<_> = self.aggregators.iter().map(compute_score).collect();
        scores.sort_by_key(|(node, score)| {
            (
                Reverse(score.round() as u32),
                samples[0].find_partial(*node),
            )
        });
        Some(scores)
    }

    /// Keeps the proven aggregator or else the best, and a second one while it raises the score.
    /// Returns whether to try another beside it.
    fn keep_best(
        &mut self,
        scores: &[(NodeIndex, f32)],
        voter_count: usize,
        now: Duration,
    ) -> bool {
        let mut sufficient = scores
            .iter()
            .filter(|(_, score)| score * 2.0 >= voter_count.max(1) as f32);
        let best = sufficient.clone().next().copied();
        let kept = (self.proven)
            .filter(|(proven, _)| scores.len() > 1 && sufficient.any(|(node, _)| node == proven));
        self.proven = kept.or(best);
        let Some((proven, single_score)) = self.proven else {
            self.aggregators = NodeSet::default();
            return false;
        };
        let second = scores.iter().find(|(node, score)| {
            *node != proven
                && *score > single_score + SCORE_TOLERANCE
                && now < self.trial_started_at + SECOND_AGGREGATOR_DURATION
        });
        self.aggregators = second
            .iter()
            .map(|(node, _)| *node)
            .chain([proven])
            .collect();
        let is_trial_due = second.is_none()
            && single_score + SCORE_TOLERANCE < voter_count as f32
            && now >= self.trial_started_at + TRIAL_INTERVAL;
        if is_trial_due {
            self.trial_started_at = now;
        }
        is_trial_due
    }
}

#[derive(Default)]
pub(crate) struct Assignment {
    pub aggregators: NodeSet,
    /// Those that follow failed aggregators, and whose regions may lack the uncertified proposals.
    pub replacements: NodeSet,
}

pub(crate) struct Aggregators {
    cluster: Arc<Cluster>,
    proposer: NodeIndex,
    nodes: Vec<NodeRecord>,
    regions: Vec<Region>,
}

impl Aggregators {
    pub fn new(cluster: Arc<Cluster>, proposer: NodeIndex) -> Self {
        Self {
            proposer,
            nodes: vec![NodeRecord::default(); cluster.get_node_count()],
            regions: (0..cluster.get_region_count())
                .map(|_| Region::default())
                .collect(),
            cluster,
        }
    }

    /// Chooses the aggregators for the proposal at `height`, and starts measuring their response.
    pub fn assign_aggregators(
        &mut self,
        height: Height,
        links: &Links,
        lag_allowance: Duration,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Assignment {
        let mut assignment = Assignment::default();
        let initial_count = if lag_allowance < LOADED_ALLOWANCE {
            MAX_REGION_AGGREGATOR_COUNT
        } else {
            1
        };
        for index in 0..self.regions.len() {
            let members = self.cluster.get_region_nodes(index);
            let direct = members & links.get_peers();
            let candidates = if direct.is_empty() {
                members & links.get_reachable()
            } else {
                direct | (members & NodeSet::from_node(self.proposer))
            };
            let mut region = std::mem::take(&mut self.regions[index]);
            let previous = region.aggregators;
            region.aggregators = previous & candidates;
            region
                .proven
                .take_if(|(node, _)| !candidates.contains(*node));
            let is_trial_due = self.evaluate_region(&mut region, members, now);
            if region.aggregators.is_empty() {
                region.aggregators = self.choose_nodes(initial_count, candidates, links, now, rng);
                assignment.replacements |= region.aggregators - previous;
            } else if is_trial_due {
                region.aggregators |= self.choose_nodes(1, candidates - previous, links, now, rng);
            }
            if region.aggregators != previous {
                region.samples.clear();
            }
            if let Some(node) = region
                .aggregators
                .iter()
                .next()
                .filter(|_| is_direct_height(height))
            {
                region.samples.push_back(Sample {
                    height,
                    deadline: now
                        + links.estimate_round_trip(node)
                        + VOTE_ALLOWANCE
                        + lag_allowance,
                    voters: NodeSet::default(),
                    partials: Vec::new(),
                });
            }
            assignment.aggregators |= region.aggregators;
            self.regions[index] = region;
        }
        assignment
    }

    fn is_voter(&self, node: NodeIndex, now: Duration) -> bool {
        self.nodes[usize::from(node)]
            .voted_at
            .is_some_and(|time| now < time + VOTER_TIMEOUT)
    }

    /// Drops the aggregators that the region does not need. Returns whether to try another.
    fn evaluate_region(&mut self, region: &mut Region, members: NodeSet, now: Duration) -> bool {
        let Some(scores) = region.take_scores(now) else {
            return false;
        };
        for (node, score) in &scores {
            self.nodes[usize::from(*node)].score = Some((*score, now));
        }
        let voter_count = members
            .iter()
            .filter(|node| self.is_voter(*node, now))
            .count();
        region.keep_best(&scores, voter_count, now)
    }

    /// Prefers voters, then active peers, then untried nodes, then the best score. The proposer,
    /// which is busier than the others, loses ties.
    fn choose_nodes(
        &self,
        node_count: usize,
        candidates: NodeSet,
        links: &Links,
        now: Duration,
        rng: &mut impl Rng,
    ) -> NodeSet {
        let active = links.get_active_peers(now);
        let mut candidates: Vec<NodeIndex> = candidates.iter().collect();
        candidates.shuffle(rng);
        candidates.sort_by_key(|node| {
            let score = self.nodes[usize::from(*node)]
                .score
                .filter(|(_, time)| now < *time + SCORE_LIFETIME);
            (
                self.is_voter(*node, now),
                active.contains(*node) || *node == self.proposer,
                score.map_or(u32::MAX, |(score, _)| score.round() as u32),
                *node != self.proposer,
            )
        });
        candidates.into_iter().rev().take(node_count).collect()
    }

    fn find_open_sample(
        &mut self,
        sender: NodeIndex,
        height: Height,
        now: Duration,
    ) -> Option<&mut Sample> {
        let mut samples = self.regions[self.cluster.get_region(sender)]
            .samples
            .iter_mut();
        samples.find(|sample| sample.height == height && now <= sample.deadline)
    }

    pub fn note_vote(&mut self, voter: NodeIndex, height: Height, now: Duration) {
        self.nodes[usize::from(voter)].voted_at = Some(now);
        if let Some(sample) = self.find_open_sample(voter, height, now) {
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
        if self.regions[self.cluster.get_region(sender)]
            .aggregators
            .contains(sender)
            && let Some(sample) = self.find_open_sample(sender, height, now)
        {
            sample
                .partials
                .retain(|(node, held)| *node != sender || held.len() >= signers.len());
            if sample.find_partial(sender).is_none() {
                sample.partials.push((sender, signers));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(100);

    #[test]
    fn keep_only_best_of_unproven_aggregators() {
        let mut region = Region::default();
        assert!(!region.keep_best(&[(2, 15.0), (1, 15.0), (3, 0.0)], 15, NOW));
        assert_eq!(region.aggregators, NodeSet::from_node(2));
        assert!(!region.keep_best(&[(2, 7.0)], 15, NOW));
        assert!(region.aggregators.is_empty());
    }

    #[test]
    fn keep_second_aggregator_only_while_it_raises_the_score() {
        let mut region = Region::default();
        assert!(region.keep_best(&[(1, 10.0)], 15, NOW));
        assert!(!region.keep_best(&[(2, 10.0), (1, 10.0)], 15, NOW));
        assert_eq!(region.aggregators, NodeSet::from_node(1));
        // Node 1 withholds batches, and takes credit for the votes that node 3's copies bring.
        region.keep_best(&[(1, 15.0), (3, 15.0)], 15, NOW);
        assert_eq!(region.aggregators, NodeSet::from_iter([1, 3]));
        // Faulty voters that favor node 3 do not remove node 1.
        region.keep_best(&[(3, 15.0), (1, 10.0)], 15, NOW);
        assert_eq!(region.aggregators, NodeSet::from_iter([1, 3]));
    }
}
