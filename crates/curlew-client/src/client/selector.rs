//! Chooses nodes for reads from their recent latency and failures. Time is an argument.
//!
//! A node that fails or is slow gets no request that depends on it. It gets occasional probes:
//! copies of requests that also go to a healthy node, so testing it costs no latency.

use std::time::Duration;

use curlew_types::{NodeIndex, NodeSet};
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::Instant;

/// Interval between probes of one node. It doubles with each relapse, up to `MAX_RELAPSE_COUNT` times.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RELAPSE_COUNT: u32 = 4;
/// A failure this soon after the previous one, with a success in between, is a relapse.
const RELAPSE_WINDOW: Duration = Duration::from_secs(30);
/// A latency estimate older than this is no standard for other nodes.
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(5);
/// A node is slow if its estimate exceeds `SLOW_FACTOR` times the best one plus `SLOW_MARGIN`.
const SLOW_FACTOR: f64 = 1.25;
const SLOW_MARGIN: Duration = Duration::from_millis(50);
/// Other regions are probed while no node answers faster than this.
const REMOTE_PROBE_LATENCY: Duration = Duration::from_millis(450);
/// This many alternatives stay the same, so that their connections are reused. The others are random.
const STANDBY_NODE_COUNT: usize = 4;

struct NodeHealth {
    /// Moving average of the latency, and the time of its last sample.
    estimate: Option<(Duration, Instant)>,
    is_failing: bool,
    failed_at: Option<Instant>,
    relapse_count: u32,
    selected_at: Instant,
}

pub struct Selection {
    pub primary: NodeIndex,
    pub probe: Option<NodeIndex>,
}

pub struct NodeSelector {
    nodes: NodeSet,
    local_nodes: NodeSet,
    health: Vec<NodeHealth>,
    /// All nodes in random order.
    node_order: Vec<NodeIndex>,
    remote_probed_at: Instant,
}

impl NodeSelector {
    /// `nodes` is not empty. Those that are in `region_nodes` are preferred.
    pub fn new(nodes: NodeSet, region_nodes: NodeSet, now: Instant) -> Self {
        let build_health = |_| NodeHealth {
            estimate: None,
            is_failing: false,
            failed_at: None,
            relapse_count: 0,
            selected_at: now,
        };
        let index_count = nodes.iter().last().map_or(0, |node| usize::from(node) + 1);
        let mut node_order: Vec<_> = nodes.iter().collect();
        node_order.shuffle(&mut rand::rng());
        Self {
            nodes,
            local_nodes: nodes & region_nodes,
            health: (0..index_count).map(build_health).collect(),
            node_order,
            remote_probed_at: now,
        }
    }

    /// Selects a random healthy node.
    pub fn select_primary(&mut self, now: Instant) -> Selection {
        let healthy = self.find_healthy_nodes(now);
        let primary = choose_node(self.find_candidates(healthy)).expect("nodes is not empty");
        self.add_probe(primary, healthy, now)
    }

    /// Returns the latency above which a node is slow, if any node has a recent estimate.
    fn find_latency_limit(&self, now: Instant) -> Option<Duration> {
        Some(self.find_best_latency(now)?.mul_f64(SLOW_FACTOR) + SLOW_MARGIN)
    }

    fn find_best_latency(&self, now: Instant) -> Option<Duration> {
        (self.health.iter())
            .filter_map(|health| health.estimate.filter(|_| !health.is_failing))
            .filter(|(_, sampled_at)| now - *sampled_at < ESTIMATE_LIFETIME)
            .map(|(latency, _)| latency)
            .min()
    }

    fn find_healthy_nodes(&self, now: Instant) -> NodeSet {
        let limit = self.find_latency_limit(now).unwrap_or(Duration::MAX);
        self.filter_nodes(self.nodes, |health| {
            !health.is_failing && health.estimate.is_none_or(|(latency, _)| latency <= limit)
        })
    }

    fn find_candidates(&self, healthy: NodeSet) -> NodeSet {
        let measured = self.filter_nodes(healthy, |health| health.estimate.is_some());
        [
            healthy & self.local_nodes,
            measured,
            healthy,
            self.local_nodes,
        ]
        .into_iter()
        .find(|nodes| !nodes.is_empty())
        .unwrap_or(self.nodes)
    }

    fn add_probe(&mut self, primary: NodeIndex, healthy: NodeSet, now: Instant) -> Selection {
        self.health[usize::from(primary)].selected_at = now;
        let mut probe = choose_node(self.filter_nodes(self.local_nodes - healthy, |health| {
            now - health.selected_at >= PROBE_INTERVAL * (1 << health.relapse_count)
        }));
        if probe.is_none()
            && self.find_best_latency(now) > Some(REMOTE_PROBE_LATENCY)
            && now - self.remote_probed_at >= PROBE_INTERVAL
        {
            self.remote_probed_at = now;
            probe = choose_node(self.nodes - self.local_nodes - NodeSet::from_node(primary));
        }
        if let Some(node) = probe {
            self.health[usize::from(node)].selected_at = now;
        }
        Selection { primary, probe }
    }

    /// Returns up to `count` nodes outside `excluded`, failing ones last. If `count` is above
    /// 1, one of them is from the client's region, which is all that an isolated client can reach.
    pub fn select_alternatives(&self, count: usize, excluded: NodeSet) -> Vec<NodeIndex> {
        let mut nodes = self.node_order.clone();
        nodes.retain(|&node| !excluded.contains(node));
        let is_failing = |node: &NodeIndex| self.health[usize::from(*node)].is_failing;
        nodes.sort_by_key(is_failing);
        if count > 1
            && let Some(index) = nodes
                .iter()
                .position(|&node| self.local_nodes.contains(node))
        {
            nodes[..=index].rotate_right(1);
        }
        let standby_count = STANDBY_NODE_COUNT
            .min(count.saturating_sub(1))
            .min(nodes.len());
        nodes[standby_count..].shuffle(&mut rand::rng());
        nodes[standby_count..].sort_by_key(is_failing);
        nodes.truncate(count);
        nodes
    }

    /// `latency` is `None` if the answer may have been prepared before the request arrived.
    pub fn record_success(&mut self, node: NodeIndex, latency: Option<Duration>, now: Instant) {
        let health = &mut self.health[usize::from(node)];
        health.is_failing = false;
        if let Some(latency) = latency {
            let average = match health.estimate {
                Some((average, sampled_at)) if now - sampled_at < PROBE_INTERVAL / 2 => {
                    (average * 3 + latency) / 4
                }
                _ => latency,
            };
            health.estimate = Some((average, now));
        }
    }

    pub fn record_failure(&mut self, node: NodeIndex, now: Instant) {
        let health = &mut self.health[usize::from(node)];
        if !health.is_failing {
            let is_relapse = health
                .failed_at
                .is_some_and(|failed_at| now - failed_at < RELAPSE_WINDOW);
            health.relapse_count = if is_relapse {
                MAX_RELAPSE_COUNT.min(health.relapse_count + 1)
            } else {
                0
            };
        }
        health.is_failing = true;
        health.failed_at = Some(now);
    }

    fn filter_nodes(&self, nodes: NodeSet, predicate: impl Fn(&NodeHealth) -> bool) -> NodeSet {
        nodes
            .iter()
            .filter(|&node| predicate(&self.health[usize::from(node)]))
            .collect()
    }
}

fn choose_node(nodes: NodeSet) -> Option<NodeIndex> {
    nodes.iter().choose(&mut rand::rng())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes 0 to 2 of 16 are local.
    fn build_selector(now: Instant) -> NodeSelector {
        NodeSelector::new((0..16).collect(), (0..3).collect(), now)
    }

    fn collect_primaries(selector: &mut NodeSelector, now: Instant) -> Vec<NodeIndex> {
        let primaries: NodeSet = (0..500)
            .map(|_| selector.select_primary(now).primary)
            .collect();
        primaries.iter().collect()
    }

    #[test]
    fn avoid_failed_node_until_probe_succeeds() {
        let now = Instant::now();
        let mut selector = build_selector(now);
        assert_eq!(collect_primaries(&mut selector, now), [0, 1, 2]);
        selector.record_failure(1, now);
        let later = now + PROBE_INTERVAL;
        assert_eq!(selector.select_primary(later).probe, Some(1));
        assert_eq!(selector.select_primary(later).probe, None);
        assert_eq!(collect_primaries(&mut selector, later), [0, 2]);
        selector.record_success(1, None, later);
        assert_eq!(collect_primaries(&mut selector, later), [0, 1, 2]);

        selector.record_failure(1, later);
        assert_eq!(selector.select_primary(later + PROBE_INTERVAL).probe, None);
        assert_eq!(
            selector.select_primary(later + PROBE_INTERVAL * 2).probe,
            Some(1)
        );
    }

    #[test]
    fn avoid_slow_node() {
        let now = Instant::now();
        let mut selector = build_selector(now);
        for (node, latency_ms) in [(0, 240), (1, 490), (2, 270), (9, 230)] {
            selector.record_success(node, Some(Duration::from_millis(latency_ms)), now);
        }
        assert_eq!(collect_primaries(&mut selector, now), [0, 2]);
    }

    #[test]
    fn leave_region_whose_nodes_are_all_slow() {
        let mut selector = build_selector(Instant::now());
        let now = Instant::now() + PROBE_INTERVAL;
        for node in 0..3 {
            selector.record_success(node, Some(Duration::from_millis(900)), now);
        }
        let probe = selector.select_primary(now).probe.unwrap();
        assert!(probe >= 3);
        selector.record_success(probe, Some(Duration::from_millis(400)), now);
        assert_eq!(collect_primaries(&mut selector, now), [probe]);
    }

    #[test]
    fn include_local_node_among_alternatives() {
        let now = Instant::now();
        let mut selector = build_selector(now);
        (0..12).for_each(|node| selector.record_failure(node, now));
        let mut alternatives = selector.select_alternatives(5, (0..2).collect());
        alternatives.sort_unstable();
        assert_eq!(alternatives, [2, 12, 13, 14, 15]);
    }
}
