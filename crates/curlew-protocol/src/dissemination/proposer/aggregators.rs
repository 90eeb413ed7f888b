//! Chooses the nodes through which the proposer reaches each region.
//!
//! With `f` nodes silent, one faulty aggregator delays every certificate. So a region has several at
//! the start of a term and after votes were lost, and goes back to the best one once that has held.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{Cluster, Height, NodeIndex, NodeSet, PartialCertificate};
use rand::seq::SliceRandom;

use crate::context::Context;
use crate::hold_timer::HoldTimer;
use crate::links::Links;
use crate::message::is_direct_height;
use crate::tuning::{
    AGGREGATOR_TIMEOUT, MAX_REGION_AGGREGATOR_COUNT, PROGRESS_TIMEOUT, RETRY_TIMEOUT,
};

#[derive(Clone, Default)]
struct NodeRecord {
    voted_at: Option<Duration>,
    /// When the node last failed as aggregator.
    failed_at: Option<Duration>,
    /// The duration of the node's last period as fallback aggregator, even if another node has replaced it.
    fallback_timer: HoldTimer,
}

/// One region's response to one direct proposal.
struct Sample {
    height: Height,
    sent_at: Duration,
    deadline: Duration,
    /// The aggregators' partial certificates, in order of arrival.
    partials: Vec<(NodeIndex, NodeSet)>,
}

impl Sample {
    /// Returns the aggregator that first delivered the most votes, and their number. The bitmap of an
    /// unverified partial certificate counts only for `voters`.
    fn find_best(&self, voters: NodeSet) -> Option<(NodeIndex, usize)> {
        (self.partials.iter())
            .map(|(node, signers)| (*node, (*signers & voters).len()))
            .min_by_key(|(_, vote_count)| Reverse(*vote_count))
    }
}

struct Region {
    aggregators: NodeSet,
    /// The one aggregator that gets the batches. Copies for the others would triple the traffic of
    /// the proposer and the region just when a backlog needs it.
    primary: NodeSet,
    samples: VecDeque<Sample>,
    /// The votes that were on time in the last finished sample.
    vote_count: usize,
    /// When the region last sent a partial certificate.
    delivered_at: Duration,
    redundancy: HoldTimer,
    /// A node that has had to fetch, and gets proposals and batches like the primary aggregator.
    fallback: NodeSet,
    fallback_assigned_at: Duration,
}

pub(in crate::dissemination) struct Aggregators {
    cluster: Arc<Cluster>,
    nodes: Vec<NodeRecord>,
    regions: Vec<Region>,
    recipients: NodeSet,
    batch_recipients: NodeSet,
}

impl Aggregators {
    pub fn new(cluster: Arc<Cluster>, inherited: NodeSet) -> Self {
        let regions = (0..cluster.get_region_count()).map(|index| Region {
            aggregators: inherited & cluster.get_region_nodes(index),
            primary: NodeSet::default(),
            samples: VecDeque::new(),
            vote_count: cluster.get_region_nodes(index).len(),
            delivered_at: Duration::ZERO,
            redundancy: HoldTimer::default(),
            fallback: NodeSet::default(),
            fallback_assigned_at: Duration::ZERO,
        });
        Self {
            nodes: vec![NodeRecord::default(); cluster.get_node_count()],
            regions: regions.collect(),
            recipients: NodeSet::default(),
            batch_recipients: NodeSet::default(),
            cluster,
        }
    }

    /// Returns the aggregators and the fallback aggregators, without the proposer.
    pub fn get_recipients(&self) -> NodeSet {
        self.recipients
    }

    /// Returns the recipients that also get the batches: the primary and fallback aggregators.
    pub fn get_batch_recipients(&self) -> NodeSet {
        self.batch_recipients
    }

    /// Returns whether a region has several aggregators, as at the start of a term and after lost votes.
    pub fn are_unproven(&self) -> bool {
        (self.regions.iter()).any(|region| region.aggregators.len() > 1)
    }

    /// Returns whether `node`, which lacks proposals or batches, is or becomes a batch recipient.
    ///
    /// One honest fallback aggregator serves the whole region, and more would worsen a delay that comes from
    /// congestion. So it is replaced instead, once per round trip. A replaced node must wait for the
    /// end of its `fallback_timer`, which doubles, so each faulty node displaces honest ones ever less often.
    pub fn try_assign_fallback(&mut self, node: NodeIndex, now: Duration) -> bool {
        let region = &mut self.regions[self.cluster.get_region(node)];
        let fallback_timer = &mut self.nodes[usize::from(node)].fallback_timer;
        let may_replace =
            now >= region.fallback_assigned_at + RETRY_TIMEOUT && !fallback_timer.is_active(now);
        if !self.batch_recipients.contains(node) && (region.fallback.is_empty() || may_replace) {
            fallback_timer.restart(now);
            (region.fallback, region.fallback_assigned_at) = (NodeSet::from_node(node), now);
            self.recipients.insert(node);
            self.batch_recipients.insert(node);
        }
        self.batch_recipients.contains(node)
    }

    /// Chooses the aggregators for the proposal at `height`, and starts measuring their response.
    pub fn assign_aggregators(
        &mut self,
        context: &mut Context,
        links: &Links,
        height: Height,
    ) -> NodeSet {
        let (mut aggregators, mut batch_recipients) = (NodeSet::default(), NodeSet::default());
        for index in 0..self.regions.len() {
            let members = self.cluster.get_region_nodes(index);
            let connected = members & (links.get_peers() | NodeSet::from_node(context.node));
            let candidates = [connected - links.get_stopping_peers(), connected]
                .into_iter()
                .find(|nodes| !nodes.is_empty())
                .unwrap_or_else(|| members & links.get_reachable());
            let previous = self.regions[index].aggregators;
            let kept = self.evaluate_region(context, index) & candidates;
            let is_redundant = (previous & candidates).is_empty()
                || self.regions[index].redundancy.is_active(context.now);
            let node_count = if is_redundant {
                MAX_REGION_AGGREGATOR_COUNT
            } else {
                1
            };
            let chosen = kept
                | self.choose_nodes(
                    context,
                    candidates - kept,
                    node_count.saturating_sub(kept.len()),
                );

            let others = chosen & context.get_other_nodes();
            if (self.regions[index].primary & others).is_empty() {
                self.regions[index].primary = self.choose_nodes(context, others, 1);
            }
            let region = &mut self.regions[index];
            region.fallback = (region.fallback.iter())
                .filter(|node| {
                    (self.nodes[usize::from(*node)].fallback_timer).is_active(context.now)
                })
                .collect();
            batch_recipients |= region.primary | region.fallback;
            if chosen != previous {
                region.aggregators = chosen;
                region.samples.clear();
            }
            if let Some(node) = chosen.iter().next().filter(|_| is_direct_height(height)) {
                region.samples.push_back(Sample {
                    height,
                    sent_at: context.now,
                    deadline: context.now
                        + links.estimate_round_trip(node)
                        + context.scale_timeout(AGGREGATOR_TIMEOUT),
                    partials: Vec::new(),
                });
            }
            aggregators |= chosen;
        }
        self.recipients = (aggregators | batch_recipients) & context.get_other_nodes();
        self.batch_recipients = batch_recipients;
        aggregators
    }

    fn is_voter(&self, context: &Context, node: NodeIndex) -> bool {
        (self.nodes[usize::from(node)].voted_at)
            .is_some_and(|time| !context.has_expired(time, PROGRESS_TIMEOUT))
    }

    /// Returns the aggregators that the region keeps. They have failed if they deliver at most half
    /// of its votes on time, or not all of them while the quorum depends on the rest.
    fn evaluate_region(&mut self, context: &Context, index: usize) -> NodeSet {
        let (now, aggregators) = (context.now, self.regions[index].aggregators);
        let samples = &mut self.regions[index].samples;
        let Some(sample) =
            std::iter::from_fn(|| samples.pop_front_if(|sample| now >= sample.deadline)).last()
        else {
            return aggregators;
        };
        let members = self.cluster.get_region_nodes(index).iter();
        let voters: NodeSet = members
            .filter(|node| self.is_voter(context, *node))
            .collect();
        let (best, vote_count) = (sample.find_best(voters))
            .map_or((NodeSet::default(), 0), |(node, vote_count)| {
                (NodeSet::from_node(node), vote_count)
            });
        self.regions[index].vote_count = vote_count;
        let total_count: usize = self.regions.iter().map(|region| region.vote_count).sum();
        let has_majority = 2 * vote_count > voters.len();
        let region = &mut self.regions[index];
        if has_majority && (vote_count == voters.len() || total_count >= self.cluster.get_quorum())
        {
            return if region.redundancy.is_active(now) {
                aggregators
            } else {
                best
            };
        }
        // If votes arrive but are late, the nodes may be short of processor time, which more copies would worsen.
        if has_majority || region.delivered_at < sample.sent_at {
            region.redundancy.restart(now);
        }
        let kept = if has_majority {
            best
        } else {
            NodeSet::default()
        };
        for node in (aggregators - kept).iter() {
            self.record_failure(node, now);
        }
        kept
    }

    /// Prefers voters, then the nodes whose last failure is longest ago. The proposer, which is
    /// busier than the others, loses ties.
    fn choose_nodes(
        &self,
        context: &mut Context,
        candidates: NodeSet,
        node_count: usize,
    ) -> NodeSet {
        let mut candidates = Vec::from(candidates);
        candidates.shuffle(&mut context.rng);
        candidates.sort_by_key(|node| {
            (
                !self.is_voter(context, *node),
                self.nodes[usize::from(*node)].failed_at,
                *node == context.node,
            )
        });
        candidates.into_iter().take(node_count).collect()
    }

    pub fn record_failure(&mut self, node: NodeIndex, now: Duration) {
        self.nodes[usize::from(node)].failed_at = Some(now);
    }

    pub fn record_vote(&mut self, voter: NodeIndex, now: Duration) {
        self.nodes[usize::from(voter)].voted_at = Some(now);
    }

    pub fn record_partial(
        &mut self,
        sender: NodeIndex,
        partial: &PartialCertificate,
        now: Duration,
    ) {
        let region = &mut self.regions[self.cluster.get_region(sender)];
        region.delivered_at = now;
        let is_open =
            |sample: &&mut Sample| sample.height == partial.header.height && now <= sample.deadline;
        let is_as_large = |(node, signers): &(NodeIndex, NodeSet)| {
            *node == sender && signers.len() >= partial.signers.len()
        };
        if region.aggregators.contains(sender)
            && let Some(sample) = region.samples.iter_mut().find(is_open)
            && !sample.partials.iter().any(is_as_large)
        {
            sample.partials.push((sender, partial.signers));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use curlew_table::Hash;
    use curlew_types::genesis::{Spec, generate_cluster};
    use curlew_types::{Header, Vote};

    use super::*;
    use crate::test_requests::build_context;
    use crate::tuning::{DELTA, HOLD_INTERVAL};

    /// Three of the 15 nodes of region 0.
    const FIRST: NodeIndex = 8;
    const SECOND: NodeIndex = 16;
    const THIRD: NodeIndex = 24;

    static CLUSTER: LazyLock<Arc<Cluster>> = LazyLock::new(|| {
        let generated = generate_cluster(&Spec::new(120), &mut build_context(0).rng);
        Arc::new(generated.unwrap().cluster)
    });

    struct Fixture {
        context: Context,
        aggregators: Aggregators,
    }

    impl Fixture {
        /// The quorum needs `required_count` votes from region 0.
        fn new(required_count: usize) -> Self {
            let mut aggregators = Aggregators::new(CLUSTER.clone(), NodeSet::default());
            let mut remaining_count = CLUSTER.get_quorum() - required_count;
            for region in &mut aggregators.regions[1..] {
                region.vote_count = region.vote_count.min(remaining_count);
                remaining_count -= region.vote_count;
            }
            let mut context = build_context(1);
            context.cluster = CLUSTER.clone();
            Self {
                context,
                aggregators,
            }
        }

        /// All nodes of region 0 vote, and its aggregators deliver `vote_counts` on time, in that
        /// order. Returns the aggregators that the region keeps.
        fn evaluate_sample(&mut self, vote_counts: &[(NodeIndex, usize)]) -> Vec<NodeIndex> {
            let Self {
                context,
                aggregators,
            } = self;
            let (members, now) = (CLUSTER.get_region_nodes(0), context.now);
            let header = Header {
                cluster_hash: Hash([0; 32]),
                height: Height::default(),
                timestamp_us: 0,
                root: Hash([0; 32]),
            };
            let region = &mut aggregators.regions[0];
            region.aggregators = vote_counts.iter().map(|&(node, _)| node).collect();
            region.samples.push_back(Sample {
                height: header.height,
                sent_at: now,
                deadline: now + DELTA,
                partials: Vec::new(),
            });
            for voter in members.iter() {
                aggregators.record_vote(voter, now);
            }
            let mut partial = Vote::sign(header, context.node, &*context.signer).to_partial();
            for &(node, vote_count) in vote_counts {
                partial.signers = members.iter().take(vote_count).collect();
                aggregators.record_partial(node, &partial, now);
            }
            context.now += DELTA;
            aggregators.evaluate_region(context, 0).into()
        }

        fn is_redundant(&self) -> bool {
            self.aggregators.regions[0]
                .redundancy
                .is_active(self.context.now)
        }
    }

    #[test]
    fn keep_only_best_aggregator_and_replace_one_that_delivers_half() {
        let mut fixture = Fixture::new(0);
        assert_eq!(
            fixture.evaluate_sample(&[(SECOND, 15), (FIRST, 15), (THIRD, 0)]),
            [SECOND]
        );
        assert_eq!(fixture.evaluate_sample(&[(SECOND, 8)]), [SECOND]);
        assert!(fixture.evaluate_sample(&[(SECOND, 7)]).is_empty());
        let record = &fixture.aggregators.nodes[usize::from(SECOND)];
        assert_eq!(record.failed_at, Some(fixture.context.now));
    }

    #[test]
    fn add_aggregators_only_while_quorum_needs_missing_votes() {
        for (required_count, expected) in [(10, false), (11, true)] {
            let mut fixture = Fixture::new(required_count);
            assert_eq!(
                fixture.evaluate_sample(&[(FIRST, 10), (SECOND, 10)]),
                [FIRST]
            );
            assert_eq!(fixture.is_redundant(), expected);
        }
    }

    /// `FIRST` withholds batches, and is the first to deliver the votes that `THIRD`'s copies cause.
    #[test]
    fn double_redundancy_each_time_aggregator_takes_credit_for_another() {
        let mut fixture = Fixture::new(15);
        for factor in [1, 2, 4, 8] {
            assert_eq!(fixture.evaluate_sample(&[(FIRST, 10)]), [FIRST]);
            let ends_at = fixture.context.now + factor * HOLD_INTERVAL;
            let vote_counts = [(FIRST, 15), (THIRD, 15)];
            while fixture.context.now + DELTA < ends_at {
                assert_eq!(fixture.evaluate_sample(&vote_counts), [FIRST, THIRD]);
            }
            assert_eq!(fixture.evaluate_sample(&vote_counts), [FIRST]);
        }
    }

    #[test]
    fn keep_redundant_aggregator_when_voters_favor_another() {
        let mut fixture = Fixture::new(15);
        assert_eq!(fixture.evaluate_sample(&[(FIRST, 10)]), [FIRST]);
        assert_eq!(
            fixture.evaluate_sample(&[(THIRD, 15), (FIRST, 10)]),
            [FIRST, THIRD]
        );
        assert_eq!(
            fixture.aggregators.nodes[usize::from(FIRST)].failed_at,
            None
        );
    }

    #[test]
    fn prefer_first_of_largest_partials_and_ignore_claimed_signers() {
        let partials = [(1, 0..1), (2, 0..3), (3, 0..3), (4, 2..9)];
        let sample = Sample {
            height: Height::default(),
            sent_at: Duration::ZERO,
            deadline: Duration::ZERO,
            partials: partials
                .map(|(node, signers)| (node, signers.collect()))
                .into(),
        };
        assert_eq!(sample.find_best((0..3).collect()), Some((2, 3)));
    }
}
