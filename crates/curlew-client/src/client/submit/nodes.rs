//! What the client knows about each node and region, and the order of preference that follows from it.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::{DELTA, NodeIndex, RegionIndex};
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::stream_state::StreamState;
use super::timeouts::{
    FAILOVER_TIMEOUT, LATE_LATENCY, PENALTIES, PENALTY_LIFETIME, SAMPLE_LIFETIME, SUBMIT_TIMEOUT,
};
use crate::Connector;
use crate::client::failure::{FailureKind, FailureTally, NodeFailure};

/// Other regions that a failover adds.
const FAILOVER_REGION_COUNT: usize = 4;

#[derive(Clone, Default)]
pub struct NodeRecord {
    /// The last failure, unless a receipt followed it.
    pub failure: Option<(Instant, NodeFailure)>,
    pub receipt_at: Option<Instant>,
    pub refused_at: Option<Instant>,
    /// The timer start of a request that the node held, and then did not commit.
    pub dropped_start: Option<Instant>,
}

impl NodeRecord {
    /// Overload is not a fault of the node.
    fn get_fault_time(&self) -> Option<Instant> {
        let (time, failure) = self.failure.as_ref()?;
        (failure.kind != FailureKind::Overloaded).then_some(*time)
    }
}

#[derive(Default)]
pub struct RegionRecord {
    /// In random order, which spreads clients evenly.
    nodes: Vec<NodeIndex>,
    /// The node that represents the region in failovers and probes.
    pub standby: Option<NodeIndex>,
    /// When a request last failed here, unless a receipt followed.
    pub failed_at: Option<Instant>,
    pub overloaded_at: Option<Instant>,
    /// Moving average of the latency, and the time of its last sample.
    latency: Option<(Duration, Instant)>,
    /// The start of the last penalty, and its index in [`PENALTIES`].
    penalty: Option<(Instant, usize)>,
}

impl RegionRecord {
    pub fn record_latency(&mut self, latency: Duration, now: Instant) {
        let recent = self
            .latency
            .filter(|&(_, time)| now < time + FAILOVER_TIMEOUT);
        self.latency = Some((
            recent.map_or(latency, |(average, _)| (average * 3 + latency) / 4),
            now,
        ));
    }

    /// Whether a penalty ends after `time`.
    pub fn is_penalized(&self, time: Instant) -> bool {
        self.penalty
            .is_some_and(|(start, index)| time < start + PENALTIES[index])
    }

    pub fn get_penalty_count(&self, now: Instant) -> usize {
        let penalty = self
            .penalty
            .filter(|&(start, index)| now < start + PENALTIES[index] + PENALTY_LIFETIME);
        penalty.map_or(0, |(_, index)| index + 1)
    }

    /// Counts the delay of a request from `sent_at`, unless the last penalty covers that time.
    pub fn add_penalty(&mut self, sent_at: Instant, now: Instant) {
        if !self.is_penalized(sent_at) {
            self.penalty = Some((now, self.get_penalty_count(now).min(PENALTIES.len() - 1)));
        }
    }

    pub fn is_avoided(&self, now: Instant) -> bool {
        self.is_penalized(now)
            || self
                .failed_at
                .is_some_and(|time| now < time + SUBMIT_TIMEOUT)
    }
}

pub struct NodeTable {
    pub connector: Connector,
    pub streams: BTreeMap<NodeIndex, StreamState>,
    pub records: Vec<NodeRecord>,
    pub regions: Vec<RegionRecord>,
    /// All regions, in random order.
    pub region_order: Vec<RegionIndex>,
}

impl NodeTable {
    pub fn new(connector: Connector, rng: &mut impl Rng) -> Self {
        let cluster = connector.get_cluster();
        let build_region = |region| {
            let mut nodes: Vec<_> = (cluster.get_region_nodes(region) & connector.get_nodes())
                .iter()
                .collect();
            nodes.shuffle(rng);
            RegionRecord {
                nodes,
                ..RegionRecord::default()
            }
        };
        let regions: Vec<_> = (0..cluster.get_region_count().max(connector.get_region() + 1))
            .map(build_region)
            .collect();
        let mut region_order: Vec<_> = (0..regions.len()).collect();
        region_order.shuffle(rng);
        Self {
            streams: BTreeMap::new(),
            records: vec![NodeRecord::default(); cluster.get_node_count()],
            regions,
            region_order,
            connector,
        }
    }

    pub fn is_home(&self, node: NodeIndex) -> bool {
        self.connector.get_cluster().get_region(node) == self.connector.get_region()
    }

    pub fn get_record(&mut self, node: NodeIndex) -> &mut NodeRecord {
        &mut self.records[usize::from(node)]
    }

    pub fn get_region(&mut self, node: NodeIndex) -> &mut RegionRecord {
        &mut self.regions[self.connector.get_cluster().get_region(node)]
    }

    fn get_fault_time(&self, node: NodeIndex) -> Option<Instant> {
        self.records[usize::from(node)].get_fault_time()
    }

    pub fn get_connect_time(&self, node: NodeIndex) -> Option<Duration> {
        self.streams.get(&node)?.connect_time
    }

    /// Returns how long a request for `node` may wait for handshakes, which take two round trips.
    pub fn estimate_connect_delay(&self, node: NodeIndex) -> Duration {
        if self.is_home(node) || self.get_connect_time(node).is_some() {
            Duration::ZERO
        } else {
            4 * DELTA
        }
    }

    pub fn is_usable(&self, node: NodeIndex, now: Instant) -> bool {
        self.streams
            .get(&node)
            .is_none_or(|stream| !stream.is_abandoned && !stream.is_draining)
            && self
                .get_fault_time(node)
                .is_none_or(|time| now >= time + LATE_LATENCY)
    }

    /// Whether the last answer of `node` was a receipt.
    pub fn is_committing(&self, node: NodeIndex) -> bool {
        let record = &self.records[usize::from(node)];
        record.receipt_at.is_some() && record.failure.is_none()
    }

    /// Makes the region of `node` try its other nodes first.
    pub fn demote_node(&mut self, node: NodeIndex) {
        let region = self.get_region(node);
        region.standby.take_if(|standby| *standby == node);
        region.nodes.sort_by_key(|&other| other == node);
    }

    /// Returns the standby of `region`, after replacing one that is not usable or is the `primary`.
    pub fn select_standby(
        &mut self,
        region: RegionIndex,
        primary: Option<NodeIndex>,
        now: Instant,
    ) -> Option<NodeIndex> {
        let is_eligible = |node: &NodeIndex| Some(*node) != primary && self.is_usable(*node, now);
        let record = &self.regions[region];
        let eligible = record.nodes.iter().copied().filter(is_eligible);
        let standby = record
            .standby
            .filter(is_eligible)
            .or_else(|| eligible.min_by_key(|&node| self.get_fault_time(node)));
        self.regions[region].standby = standby;
        standby
    }

    /// Returns the standbys of the other regions, the best first.
    pub fn rank_standbys(&mut self, primary: Option<NodeIndex>, now: Instant) -> Vec<NodeIndex> {
        let home = self.connector.get_region();
        let regions = self
            .region_order
            .clone()
            .into_iter()
            .filter(|&region| region != home);
        let mut standbys: Vec<_> = regions
            .filter_map(|region| self.select_standby(region, primary, now))
            .collect();
        standbys.sort_by_key(|&node| {
            let NodeRecord {
                receipt_at,
                refused_at,
                ..
            } = self.records[usize::from(node)];
            (
                self.is_region_avoided(node, now),
                self.get_connect_time(node).is_none(),
                self.get_fault_time(node),
                refused_at.filter(|&time| now < time + PENALTY_LIFETIME),
                receipt_at.is_none_or(|time| now >= time + SUBMIT_TIMEOUT),
                self.get_connect_time(node),
            )
        });
        standbys
    }

    fn is_region_avoided(&self, node: NodeIndex, now: Instant) -> bool {
        self.regions[self.connector.get_cluster().get_region(node)].is_avoided(now)
    }

    /// Returns the standbys of four other regions, and then of the client's own, which is all that
    /// an isolated client can reach.
    pub fn list_failover_nodes(
        &mut self,
        primary: Option<NodeIndex>,
        now: Instant,
    ) -> Vec<NodeIndex> {
        let mut nodes = self.rank_standbys(primary, now);
        nodes.truncate(FAILOVER_REGION_COUNT);
        nodes.extend(self.select_standby(self.connector.get_region(), primary, now));
        nodes
    }

    /// Returns the nodes for requests that exceed the credit of `primary`: its own region's first.
    /// Both parts have `extra_count` more nodes than a failover uses.
    pub fn list_overflow_nodes(
        &mut self,
        primary: NodeIndex,
        extra_count: usize,
        now: Instant,
    ) -> Vec<NodeIndex> {
        let mut nodes = self.rank_standbys(Some(primary), now);
        nodes.extend(self.select_standby(self.connector.get_region(), Some(primary), now));
        for standby in nodes.clone() {
            nodes.extend(
                self.get_region(standby)
                    .nodes
                    .iter()
                    .filter(|&&node| node != standby),
            );
        }
        nodes.retain(|&node| {
            node != primary
                && self.is_usable(node, now)
                && self.get_fault_time(node).is_none()
                && (extra_count > 0 || !self.is_region_avoided(node, now))
        });
        // For a busy client a penalized region is better than no credit: loss penalizes honest ones too.
        nodes.sort_by_key(|&node| self.is_region_avoided(node, now));
        let (mut home, remote): (Vec<_>, Vec<_>) = nodes
            .iter()
            .partition(|&&node| self.is_home(node) && !self.is_region_avoided(node, now));
        home.truncate(1 + extra_count);
        home.extend(remote.iter().take(FAILOVER_REGION_COUNT + extra_count));
        home
    }

    /// While every measured region is slow, a failover would only add load, so the timeout follows
    /// the fastest one. A single region cannot raise it.
    pub fn compute_failover_timeout(&self, now: Instant) -> Duration {
        let samples = self.regions.iter().filter_map(|region| region.latency);
        let latencies = samples
            .filter(|&(_, time)| now < time + SAMPLE_LIFETIME)
            .map(|(latency, _)| latency);
        let fastest = latencies.clone().min().filter(|_| latencies.count() > 1);
        (fastest.unwrap_or_default() * 3 / 2).clamp(FAILOVER_TIMEOUT, SAMPLE_LIFETIME)
    }

    /// Whether as many regions as a failover reaches have recently reported overload.
    pub fn is_cluster_overloaded(&self, now: Instant) -> bool {
        let times = self
            .regions
            .iter()
            .filter_map(|region| region.overloaded_at);
        times.filter(|&time| now < time + SAMPLE_LIFETIME).count()
            >= self.regions.len().min(1 + FAILOVER_REGION_COUNT)
    }

    /// Returns the recent failures that explain a request without a receipt. They show overload only
    /// if most regions report it, since a faulty node may claim it when there is no quorum.
    pub fn collect_failures(&self, now: Instant) -> FailureTally {
        let failures = (0..).zip(&self.records).filter_map(|(node, record)| {
            let (time, failure) = record.failure.as_ref()?;
            let is_overload = failure.kind == FailureKind::Overloaded;
            (now < *time
                + if is_overload {
                    SAMPLE_LIFETIME
                } else {
                    2 * SUBMIT_TIMEOUT
                })
            .then_some((node, failure, is_overload))
        });
        let mut votes = vec![0_i32; self.regions.len()];
        for (node, _, is_overload) in failures.clone() {
            votes[self.connector.get_cluster().get_region(node)] +=
                if is_overload { 1 } else { -1 };
        }
        let is_overloaded = votes.iter().map(|vote| vote.signum()).sum::<i32>() > 0;
        let mut tally = FailureTally::new(&self.connector);
        for (node, failure, _) in failures.filter(|&(.., is_overload)| is_overload == is_overloaded)
        {
            tally.add_failure(node, failure.clone());
        }
        tally
    }
}
