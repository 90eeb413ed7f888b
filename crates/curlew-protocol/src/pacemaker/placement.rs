//! Finds the region from which a proposer gives the lowest commit latency.
//!
//! A term's number can fix its proposer's region, so a quorum moves the role by skipping to a term.
//! No node can claim the role: a distance is the larger of what its two ends report, the node within
//! the region is drawn at random, and a region whose proposer failed is excluded for a while.
//! Absent nodes keep their last measured distances, so a cut or a rejoin moves no working proposer.

use std::sync::Arc;
use std::time::Duration;

use curlew_types::{Candidates, Cluster, NodeIndex, NodeSet, RegionIndex};

use crate::context::Context;
use crate::links::Links;
use crate::tuning::{EXCLUSION_INTERVAL, HEARTBEAT_INTERVAL, HOLD_INTERVAL, MIN_PLACEMENT_GAIN};

/// Moves and failures stop counting as recent after this long without another.
const BACKOFF_RESET_INTERVAL: Duration = Duration::from_secs(24 * 3600);
const MAX_BACKOFF_EXPONENT: u32 = 8;

#[derive(Clone, Copy, Default)]
struct Backoff {
    event_count: u32,
    last_event_at: Duration,
}

impl Backoff {
    fn record_event(&mut self, now: Duration) {
        let is_recent = now < self.last_event_at + BACKOFF_RESET_INTERVAL;
        self.event_count = if is_recent {
            (self.event_count + 1).min(MAX_BACKOFF_EXPONENT)
        } else {
            1
        };
        self.last_event_at = now;
    }
}

pub(crate) struct Placement {
    cluster: Arc<Cluster>,
    node: NodeIndex,
    round_trips_ms: Vec<Option<u16>>,
    model: LatencyModel,
    /// With this node as proposer, how much sooner each region's requests commit than the slowest region's.
    slacks: Vec<Duration>,
    preferred_term: Option<u64>,
    /// The current term replaced the previous one to lower the latency, not after a failure.
    is_term_a_move: bool,
    /// When every peer has sent a heartbeat since this node began to vote. Before that the whole cluster
    /// may be starting, so a node that does not vote or propose says nothing about its region.
    started_at: Option<Duration>,
    next_evaluation_at: Duration,
    moves: Backoff,
    failures: Vec<Backoff>,
    /// When each region last had no voter. After a failure, it must have one for a while: a slow disk has fast syncs too.
    voterless_at: Vec<Duration>,
    /// When the standby last voted, or its region had no node to replace it.
    standby_seen_at: Duration,
}

impl Placement {
    pub fn new(cluster: Arc<Cluster>, node: NodeIndex) -> Self {
        let region_count = cluster.get_region_count();
        Self {
            node,
            round_trips_ms: Vec::new(),
            model: LatencyModel {
                delays_ms: vec![vec![UNMEASURED_DELAY_MS; region_count]; region_count],
                voter_counts: vec![0; region_count],
                quorum: cluster.get_quorum(),
            },
            slacks: vec![Duration::ZERO; region_count],
            preferred_term: None,
            is_term_a_move: false,
            started_at: None,
            next_evaluation_at: Duration::ZERO,
            moves: Backoff::default(),
            failures: vec![Backoff::default(); region_count],
            voterless_at: vec![Duration::ZERO; region_count],
            standby_seen_at: Duration::ZERO,
            cluster,
        }
    }

    pub fn get_round_trips_ms(&self) -> Vec<Option<u16>> {
        self.round_trips_ms.clone()
    }

    pub fn get_preferred_term(&self) -> Option<u64> {
        self.preferred_term
    }

    /// Returns how long a request from `ingress` can wait here without adding to the tail latency.
    pub fn get_slack(&self, ingress: NodeIndex) -> Duration {
        self.slacks[self.cluster.get_region(ingress)]
    }

    /// Records that the current term ends, and `term` begins. `has_progressed` says whether the
    /// current term has had a certificate.
    pub fn record_term_entry(&mut self, context: &Context, term: u64, has_progressed: bool) {
        if self.preferred_term.take() == Some(term) {
            self.moves.record_event(context.now);
        }
        self.standby_seen_at = context.now;
        let is_move = matches!(
            Candidates::from_term(&self.cluster, term),
            Candidates::Inside(_)
        );
        let was_move = std::mem::replace(&mut self.is_term_a_move, is_move);
        if !is_move
            && (has_progressed || was_move && self.has_started(context.now))
            && let Some(proposer) = context.get_proposer()
        {
            self.failures[self.cluster.get_region(proposer)].record_event(context.now);
        }
    }

    fn has_started(&self, now: Duration) -> bool {
        self.started_at.is_some_and(|time| now >= time)
    }

    /// Updates the measurements and the preferred term. The term has been undisturbed since `settled_at`.
    pub fn poll(
        &mut self,
        context: &Context,
        links: &Links,
        is_voting: bool,
        settled_at: Duration,
    ) {
        let now = context.now;
        if now < self.next_evaluation_at {
            return;
        }
        self.next_evaluation_at = now + HEARTBEAT_INTERVAL / 2;
        self.round_trips_ms = links.measure_round_trips_ms();
        self.update_model(links);
        self.slacks = self
            .model
            .compute_slacks(self.cluster.get_region(context.get_proposer().unwrap_or(self.node)));
        // Just after a failure, the next random proposer is more likely to be faulty than usual.
        let has_recent_failure = self.failures.iter().any(|failure| {
            failure.event_count > 0 && now < failure.last_event_at + EXCLUSION_INTERVAL
        });
        let may_move = !has_recent_failure
            && now >= settled_at + HOLD_INTERVAL * (1 << self.moves.event_count);
        if is_voting {
            self.started_at
                .get_or_insert(now + links.get_report_lifetime());
        }
        let voters = if self.has_started(now) {
            links.get_voting_peers()
        } else {
            links.get_peers() - links.get_stalled_peers()
        } | NodeSet::from_node(self.node);
        for (region, time) in self.voterless_at.iter_mut().enumerate() {
            if (voters & self.cluster.get_region_nodes(region)).is_empty() {
                *time = now;
            }
        }
        if context.get_standby().is_none_or(|standby| {
            voters.contains(standby) || (voters & context.get_region_members(standby)).len() < 2
        }) {
            self.standby_seen_at = now;
        }
        self.preferred_term = may_move.then(|| self.find_better_term(context)).flatten();
    }

    fn update_model(&mut self, links: &Links) {
        let nodes = links.get_peers() | links.get_responders() | NodeSet::from_node(self.node);
        for (region, voter_count) in self.model.voter_counts.iter_mut().enumerate() {
            *voter_count = (nodes & self.cluster.get_region_nodes(region)).len();
        }
        let own_region = self.cluster.get_region(self.node);
        let get_report = |from, to| {
            links
                .get_reported_round_trip_ms(from, to)
                .or(self.round_trips_ms[to].filter(|_| from == own_region))
        };
        for (from, row) in self.model.delays_ms.iter_mut().enumerate() {
            for (to, delay_ms) in row.iter_mut().enumerate() {
                *delay_ms = match (get_report(from, to), get_report(to, from)) {
                    _ if from == to => 0.0,
                    (Some(forward), Some(backward)) => f64::from(forward.max(backward)) / 2.0,
                    _ => *delay_ms,
                };
            }
        }
    }

    fn find_better_term(&self, context: &Context) -> Option<u64> {
        let current_region = self.cluster.get_region(context.get_proposer()?);
        let model = &self.model;
        let is_eligible = |region: RegionIndex| {
            let (failure, voterless_at) = (self.failures[region], self.voterless_at[region]);
            let exclusion = EXCLUSION_INTERVAL * ((1 << failure.event_count) / 2);
            context.now > (failure.last_event_at + exclusion).max(voterless_at + exclusion / 6)
        };
        let (best_region, best_ms) = (0..self.cluster.get_region_count())
            .filter(|region| is_eligible(*region))
            .filter_map(|region| Some((region, model.score_region(region)?)))
            .min_by(|left, right| left.1.total_cmp(&right.1))?;
        let gain_ms = model.score_region(current_region)? - best_ms;
        let region = match gain_ms >= MIN_PLACEMENT_GAIN.as_secs_f64() * 1000.0 {
            true => best_region,
            false if context.now >= self.standby_seen_at + EXCLUSION_INTERVAL => current_region,
            false => return None,
        };
        Some(Candidates::Inside(region).find_next_term(&self.cluster, context.get_term()))
    }
}

/// One-way delay assumed between regions without a measured link: a path through a third region.
const UNMEASURED_DELAY_MS: f64 = 250.0;

struct LatencyModel {
    /// The last known one-way delays between regions.
    delays_ms: Vec<Vec<f64>>,
    voter_counts: Vec<usize>,
    quorum: usize,
}

impl LatencyModel {
    /// Returns the time from `ingress` to `proposer`, on to the voters, and back with a quorum.
    fn predict_latency_ms(&self, proposer: RegionIndex, ingress: RegionIndex) -> Option<f64> {
        let mut arrivals: Vec<(f64, usize)> = self
            .voter_counts
            .iter()
            .enumerate()
            .map(|(voter, count)| {
                (
                    self.delays_ms[proposer][voter] + self.delays_ms[voter][ingress],
                    *count,
                )
            })
            .collect();
        arrivals.sort_by(|left, right| left.0.total_cmp(&right.0));
        let mut vote_count = 0;
        let (quorum_ms, _) = arrivals.into_iter().find(|(_, count)| {
            vote_count += count;
            vote_count >= self.quorum
        })?;
        Some(self.delays_ms[ingress][proposer] + quorum_ms)
    }

    fn compute_slacks(&self, proposer: RegionIndex) -> Vec<Duration> {
        let latencies_ms = (0..self.voter_counts.len())
            .map(|ingress| self.predict_latency_ms(proposer, ingress).unwrap_or(0.0));
        let worst_ms = latencies_ms.clone().fold(0.0, f64::max);
        latencies_ms
            .map(|latency_ms| Duration::from_secs_f64((worst_ms - latency_ms) / 1000.0))
            .collect()
    }

    /// Returns the worst ingress region's latency, which sets p99, plus a quarter of the mean.
    fn score_region(&self, proposer: RegionIndex) -> Option<f64> {
        let latencies: Vec<f64> = (0..self.voter_counts.len())
            .filter(|ingress| self.voter_counts[*ingress] > 0)
            .map(|ingress| self.predict_latency_ms(proposer, ingress))
            .collect::<Option<_>>()?;
        let mean = latencies.iter().sum::<f64>() / latencies.len() as f64;
        Some(latencies.into_iter().reduce(f64::max)? + mean / 4.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four regions on a line, 10 ms apart.
    fn build_model(voter_counts: [usize; 4]) -> LatencyModel {
        let delays_ms = (0..4_i32)
            .map(|from| (0..4).map(|to| f64::from((from - to).abs() * 10)).collect())
            .collect();
        LatencyModel {
            delays_ms,
            voter_counts: voter_counts.to_vec(),
            quorum: 3,
        }
    }

    #[test]
    fn predict_time_to_quorum() {
        assert_eq!(build_model([1; 4]).predict_latency_ms(0, 0), Some(40.0));
        assert_eq!(build_model([1; 4]).predict_latency_ms(0, 3), Some(60.0));
        assert_eq!(
            build_model([1, 0, 1, 1]).predict_latency_ms(0, 0),
            Some(60.0)
        );
        assert_eq!(build_model([1, 0, 0, 1]).predict_latency_ms(0, 0), None);
    }

    #[test]
    fn prefer_central_region() {
        let model = build_model([1; 4]);
        assert!(model.score_region(1).unwrap() + 5.0 < model.score_region(0).unwrap());
    }
}
