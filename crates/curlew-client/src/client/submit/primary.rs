//! Chooses the primary: the node that gets new requests.
//!
//! A timeout alone cannot tell a faulty node from a stalled cluster. So a node is blamed only when it
//! is overtaken: it holds a late request, and a request that was sent later has a receipt from another
//! node. Probes, which are copies of requests, supply such receipts.

use std::time::Duration;

use curlew_types::NodeIndex;
use tokio::time::Instant;

use super::nodes::NodeTable;
use super::stream_state::Attempt;
use super::timeouts::{
    FAILOVER_TIMEOUT, IDLE_TIMEOUT, LATE_LATENCY, SAMPLE_LIFETIME, compute_size_delay,
};

/// After this many failovers without a receipt, requests wait at the client until a probe succeeds.
const MAX_FAILOVER_COUNT: usize = 2;

/// A receipt from `node`. At `due_at`, it overtakes the requests from before `sent_at`.
struct Comparison {
    node: NodeIndex,
    sent_at: Instant,
    due_at: Instant,
    is_timely: bool,
}

pub struct PrimarySelector {
    pub primary: Option<NodeIndex>,
    /// Failovers since the last receipt.
    failover_count: usize,
    probe_until: Instant,
    probe_count: usize,
    /// At most one per node.
    comparisons: Vec<Comparison>,
}

impl PrimarySelector {
    pub fn new(nodes: &mut NodeTable, now: Instant) -> Self {
        Self {
            primary: select_primary(nodes, true, now),
            failover_count: 0,
            probe_until: now,
            probe_count: 0,
            comparisons: Vec::new(),
        }
    }

    pub fn start_probing(&mut self, now: Instant) {
        self.probe_until = now + IDLE_TIMEOUT;
    }

    /// Replaces the primary, which is no longer usable. `is_stopped` says that its process or its
    /// connection has ended, which is no sign that its whole region has failed.
    pub fn fail_over(&mut self, nodes: &mut NodeTable, is_stopped: bool, now: Instant) {
        self.failover_count += 1;
        self.primary = select_primary(nodes, is_stopped && self.failover_count == 1, now)
            .filter(|_| self.failover_count <= MAX_FAILOVER_COUNT);
    }

    /// `latency` is `None` if the request may have been decided before `attempt` was sent.
    /// `is_winner` says that the primary holds the request too, and has not answered.
    pub fn handle_receipt(
        &mut self,
        nodes: &mut NodeTable,
        node: NodeIndex,
        attempt: &Attempt,
        latency: Option<Duration>,
        is_winner: bool,
        now: Instant,
    ) {
        self.failover_count = 0;
        if let Some(latency) = latency {
            self.record_latency(nodes, node, attempt, latency, now);
        }
        if self.primary == Some(node) || !nodes.is_usable(node, now) {
            return;
        }
        let is_timely = latency.unwrap_or(now - attempt.sent_at) <= LATE_LATENCY;
        let is_preferred = (is_winner || is_timely) && !nodes.get_region(node).is_penalized(now);
        let is_better_than = |primary| {
            let is_refusing = nodes.get_record(primary).failure.is_some()
                && nodes
                    .streams
                    .get(&primary)
                    .is_none_or(|stream| stream.find_oldest_start(true).is_none());
            is_preferred && (nodes.is_home(node), is_refusing) > (nodes.is_home(primary), false)
        };
        if self.primary.is_none_or(is_better_than) {
            self.replace_primary(nodes, node);
        }
    }

    fn record_latency(
        &mut self,
        nodes: &mut NodeTable,
        node: NodeIndex,
        attempt: &Attempt,
        latency: Duration,
        now: Instant,
    ) {
        nodes.get_region(node).record_latency(latency, now);
        if latency > LATE_LATENCY && !attempt.is_copy {
            self.start_probing(now);
        }
        if now < self.probe_until
            && self
                .comparisons
                .iter()
                .all(|comparison| comparison.node != node)
        {
            // Timers start after a size delay, and a probe must be able to overtake its own original.
            let sent_at = attempt.sent_at + compute_size_delay(&attempt.request).min(latency / 8);
            self.comparisons.push(Comparison {
                node,
                sent_at,
                due_at: (now + latency / 8).max(sent_at + LATE_LATENCY),
                is_timely: latency <= FAILOVER_TIMEOUT,
            });
        }
    }

    fn replace_primary(&mut self, nodes: &mut NodeTable, node: NodeIndex) {
        if let Some(previous) = self.primary.replace(node) {
            nodes.get_region(previous).standby = Some(previous);
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.comparisons
            .iter()
            .map(|comparison| comparison.due_at)
            .min()
    }

    /// Penalizes the regions of overtaken nodes, and replaces an overtaken primary.
    pub fn compare_nodes(&mut self, nodes: &mut NodeTable, now: Instant) {
        let due: Vec<_> = self
            .comparisons
            .extract_if(.., |comparison| comparison.due_at <= now)
            .collect();
        for comparison in due {
            for node in nodes
                .connector
                .get_nodes()
                .iter()
                .filter(|&node| node != comparison.node)
            {
                let is_overtaken =
                    |start: Instant| start <= comparison.sent_at && now < start + SAMPLE_LIFETIME;
                let held = nodes
                    .streams
                    .get(&node)
                    .and_then(|stream| stream.find_oldest_start(false));
                let dropped = nodes
                    .get_record(node)
                    .dropped_start
                    .take_if(|start| is_overtaken(*start));
                let Some(start) = held.filter(|&start| is_overtaken(start)).or(dropped) else {
                    continue;
                };
                if comparison.is_timely {
                    nodes.get_region(node).add_penalty(start, now);
                }
                let mut is_excluded = |node| {
                    let region = nodes.get_region(node);
                    region.is_penalized(now) && region.get_penalty_count(now) > 1
                };
                if self
                    .primary
                    .is_some_and(|primary| primary == node || is_excluded(primary))
                    && !is_excluded(comparison.node)
                    && nodes.is_usable(comparison.node, now)
                {
                    self.replace_primary(nodes, comparison.node);
                }
                nodes.demote_node(node);
            }
        }
    }

    /// Returns the nodes that get a copy of one request in this probe interval.
    pub fn select_probes(&mut self, nodes: &mut NodeTable, now: Instant) -> Vec<NodeIndex> {
        let home = nodes.connector.get_region();
        let is_away = self.primary.is_none_or(|primary| !nodes.is_home(primary));
        let is_home_suspected = !is_away && nodes.regions[home].get_penalty_count(now) > 0;
        if is_home_suspected || self.primary.is_none() {
            self.start_probing(now);
        }
        let mut probes = nodes.rank_standbys(self.primary, now);
        // Only one more handshake, since an outage makes all clients probe.
        let mut may_connect = true;
        probes.retain(|&node| {
            nodes.get_connect_time(node).is_some() || std::mem::take(&mut may_connect)
        });
        if self.primary.is_some() {
            probes.truncate(is_home_suspected.into());
        }
        self.probe_count += 1;
        let next_region = nodes.region_order[self.probe_count % nodes.region_order.len()];
        let regions = [
            is_away.then_some(home),
            (now < self.probe_until).then_some(next_region),
        ];
        probes.extend(
            regions
                .into_iter()
                .filter_map(|region| nodes.select_standby(region?, self.primary, now)),
        );
        probes
    }
}

fn select_primary(nodes: &mut NodeTable, prefers_home: bool, now: Instant) -> Option<NodeIndex> {
    let prefers_home = prefers_home && !nodes.regions[nodes.connector.get_region()].is_avoided(now);
    let candidates = nodes.list_failover_nodes(None, now);
    candidates
        .into_iter()
        .min_by_key(|&node| nodes.is_home(node) != prefers_home)
}
