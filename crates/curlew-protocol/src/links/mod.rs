//! The state of this node's links: which are up, their round trips, and paths around cut ones.

mod routing;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use curlew_safety::{MAX_CLOCK_OFFSET_US, Safety};
use curlew_types::{Cluster, Height, NodeIndex, NodeSet, RegionIndex};
use rand::seq::IteratorRandom;
use rand::{Rng, RngExt};

pub(crate) use self::routing::Delivery;
use self::routing::Envelopes;
use crate::context::Context;
use crate::interface::PeerStatus;
use crate::message::{Heartbeat, LinkReport};
use crate::tuning::{
    DELTA, FORWARDER_COUNT, HEARTBEAT_INTERVAL, LOSSY_CONGESTION_INTERVAL, SILENCE_TIMEOUT,
    STEADY_HEARTBEAT_COUNT,
};
use crate::{NonVotingReason, Role};

/// A link's round trip is the minimum of this many samples.
const ROUND_TRIP_SAMPLE_COUNT: usize = 16;

fn get_steady_interval_count(node_count: usize) -> u32 {
    node_count.div_ceil(STEADY_HEARTBEAT_COUNT) as u32
}

/// Returns how long the content of a heartbeat holds: long enough to lose the next one.
fn get_heartbeat_lifetime(node_count: usize) -> Duration {
    HEARTBEAT_INTERVAL * get_steady_interval_count(node_count) * 23 / 10
}

#[derive(Default)]
struct Link {
    received_at: Option<Duration>,
    acknowledged_at: Duration,
    next_heartbeat_at: Duration,
    interval_count: u32,
    /// Until then the peer is expected to send steadily, so silence means a cut.
    monitored_until: Duration,
    /// When the peer last delivered an envelope from each region.
    forwarded_at: BTreeMap<RegionIndex, Duration>,
    /// Unanswered probes: nonce and send time.
    probes: VecDeque<(u64, Duration)>,
    probed_at: Duration,
    congested_since: Option<Duration>,
    is_probe_due: bool,
    round_trips: VecDeque<Duration>,
    min_round_trip: Option<Duration>,
    /// The latest sample, which includes both nodes' queues. It is at most `2 * DELTA` above the median,
    /// since a probe may have waited for a cut to heal.
    current_round_trip: Duration,
    clock_offset_us: i64,
    reported_height: Height,
    reported_peers: NodeSet,
    role: Role,
    is_blocked: bool,
    non_voting_reason: Option<NonVotingReason>,
    reported_non_voting_peers: BTreeMap<NodeIndex, NonVotingReason>,
    reported_round_trips_ms: Vec<Option<u16>>,
}

pub(crate) struct Links {
    cluster: Arc<Cluster>,
    node: NodeIndex,
    links: Vec<Link>,
    /// Peers whose direct link is up.
    peers: NodeSet,
    /// Peers that have echoed a probe since this node started.
    responders: NodeSet,
    envelopes: Envelopes,
}

impl Links {
    pub fn new(cluster: Arc<Cluster>, node: NodeIndex, now: Duration, rng: &mut impl Rng) -> Self {
        // One phase per region: its heartbeats leave in one wake-up, and their acknowledgments return in one.
        let phases: Vec<f64> = (0..cluster.get_region_count())
            .map(|_| rng.random())
            .collect();
        let links = cluster
            .get_all_nodes()
            .iter()
            .map(|peer| Link {
                next_heartbeat_at: now
                    + HEARTBEAT_INTERVAL.mul_f64(phases[cluster.get_region(peer)]),
                interval_count: (cluster.get_region(peer) + usize::from(node)) as u32,
                ..Link::default()
            })
            .collect();
        Self {
            envelopes: Envelopes::new(&cluster),
            cluster,
            node,
            links,
            peers: NodeSet::default(),
            responders: NodeSet::default(),
        }
    }

    fn get_link(&self, peer: NodeIndex) -> &Link {
        &self.links[usize::from(peer)]
    }

    pub fn get_peers(&self) -> NodeSet {
        self.peers
    }

    /// Returns the greatest age of what a connected peer has reported.
    pub fn get_report_lifetime(&self) -> Duration {
        get_heartbeat_lifetime(self.links.len())
    }

    pub fn get_responders(&self) -> NodeSet {
        self.responders
    }

    /// Returns this node, its peers, and the nodes that they claim to reach.
    pub fn get_reachable(&self) -> NodeSet {
        let direct = self.peers | NodeSet::from_node(self.node);
        self.peers
            .iter()
            .fold(direct, |set, peer| set | self.get_link(peer).reported_peers)
    }

    pub fn has_quorum(&self) -> bool {
        let quorum = self.cluster.get_quorum();
        self.peers.len() + 1 >= quorum || self.get_reachable().len() >= quorum
    }

    /// Returns whether the known links give a quorum of nodes a quorum each. An election needs that,
    /// and a node at the only link between two halves has a quorum without it.
    pub fn has_connected_quorum(&self) -> bool {
        let (quorum, direct) = (
            self.cluster.get_quorum(),
            self.peers | NodeSet::from_node(self.node),
        );
        let has_quorum = |node: &NodeIndex| {
            let neighborhoods = (self.peers.iter())
                .map(|peer| self.get_link(peer).reported_peers | NodeSet::from_node(peer))
                .chain([direct])
                .filter(|nodes| nodes.contains(*node));
            neighborhoods
                .fold(NodeSet::default(), |union, nodes| union | nodes)
                .len()
                >= quorum
        };
        direct.len() >= quorum || self.get_reachable().iter().filter(has_quorum).count() >= quorum
    }

    /// Returns the connected peers that say that they are about to exit.
    pub fn get_stopping_peers(&self) -> NodeSet {
        self.filter_peers(|link| link.non_voting_reason == Some(NonVotingReason::Stopping))
    }

    fn filter_peers(&self, predicate: impl Fn(&Link) -> bool) -> NodeSet {
        (self
            .peers
            .iter()
            .filter(|peer| predicate(self.get_link(*peer))))
        .collect()
    }

    /// Returns the connected peers that say that their disks are lost.
    pub fn get_lost_peers(&self) -> NodeSet {
        self.filter_peers(|link| link.role == Role::Lost)
    }

    /// Returns the connected peers that say that they have not passed the restart fence.
    pub fn get_restarting_peers(&self) -> NodeSet {
        self.filter_peers(|link| link.role != Role::Voting)
    }

    /// Returns the connected peers that say that they vote, and are not about to exit.
    pub fn get_voting_peers(&self) -> NodeSet {
        self.filter_peers(|link| link.non_voting_reason.is_none())
    }

    /// Returns the connected peers that say that they would be slow as the proposer too.
    pub fn get_stalled_peers(&self) -> NodeSet {
        use NonVotingReason::{CatchingUp, SlowDisk};
        self.filter_peers(|link| matches!(link.non_voting_reason, Some(SlowDisk | CatchingUp)))
    }

    /// Returns the connected peers that say that they can vote for no proposer.
    pub fn get_blocked_peers(&self) -> NodeSet {
        self.filter_peers(|link| link.is_blocked)
    }

    /// Counts the connected peers that say that they hold a view above `height`.
    pub fn count_peers_above(&self, height: Height) -> usize {
        self.filter_peers(|link| link.reported_height > height)
            .len()
    }

    /// Returns whether this node would refuse the timestamps of `proposer`, and of an honest peer.
    pub fn is_clock_behind(&self, proposer: NodeIndex) -> bool {
        let ahead =
            self.filter_peers(|link| link.clock_offset_us < -MAX_CLOCK_OFFSET_US.cast_signed());
        ahead.contains(proposer) && ahead.len() > self.cluster.get_max_faulty_count()
    }

    /// Makes a heartbeat with a probe due on each link that has had none recently.
    pub fn request_reports(&mut self, now: Duration) {
        for link in &mut self.links {
            link.is_probe_due |= now >= link.probed_at + HEARTBEAT_INTERVAL / 2;
        }
    }

    pub fn record_message(&mut self, peer: NodeIndex, now: Duration) {
        self.links[usize::from(peer)].received_at = Some(now);
    }

    /// Returns the peers whose congestion has just ended, and may have dropped messages.
    pub fn take_uncongested_peers(&mut self, context: &Context) -> NodeSet {
        let mut uncongested = NodeSet::default();
        for (peer, link) in (0..).zip(&mut self.links) {
            if context.congested_peers.contains(peer) {
                link.congested_since.get_or_insert(context.now);
            } else if let Some(since) = link.congested_since.take()
                && context.now >= since + LOSSY_CONGESTION_INTERVAL
            {
                uncongested.insert(peer);
            }
        }
        uncongested
    }

    /// Counts the link as up without an acknowledged heartbeat, for as long as one would.
    pub fn mark_up(&mut self, peer: NodeIndex, now: Duration) {
        self.links[usize::from(peer)].acknowledged_at = now;
        self.peers.insert(peer);
    }

    pub fn mark_down(&mut self, peer: NodeIndex) {
        self.peers.remove(peer);
    }

    /// Makes a heartbeat due on every link that is up.
    pub fn request_heartbeats(&mut self) {
        for peer in self.peers.iter() {
            self.links[usize::from(peer)].is_probe_due = true;
        }
    }

    /// Declares that `peer` currently sends to this node several times per `SILENCE_TIMEOUT`.
    fn monitor_peer(&mut self, peer: NodeIndex, now: Duration) {
        self.links[usize::from(peer)].monitored_until = now + HEARTBEAT_INTERVAL;
    }

    /// Marks timed-out links as down, and returns the peers whose heartbeat is due.
    pub fn poll(&mut self, context: &Context, is_steady: bool) -> NodeSet {
        let (node_count, now) = (self.links.len(), context.now);
        if let Some(proposer) = context.get_proposer().filter(|node| *node != self.node) {
            self.monitor_peer(proposer, now);
        }
        let mut due = NodeSet::default();
        for (peer, link) in (0..).zip(&mut self.links) {
            if now >= link.acknowledged_at + get_heartbeat_lifetime(node_count) {
                self.peers.remove(peer);
            }
            if link.is_probe_due {
                due.insert(peer);
            }
            // Whole intervals keep the peers' heartbeats spread out after a pause.
            while now >= link.next_heartbeat_at {
                link.next_heartbeat_at += HEARTBEAT_INTERVAL;
                link.interval_count += 1;
                let may_skip = is_steady
                    && self.peers.contains(peer)
                    && link.round_trips.len() >= ROUND_TRIP_SAMPLE_COUNT / 4;
                if !may_skip
                    || link
                        .interval_count
                        .is_multiple_of(get_steady_interval_count(node_count))
                {
                    due.insert(peer);
                }
            }
        }
        due - NodeSet::from_node(self.node)
    }

    /// Builds the report for `peer`. `echo` is the probe that it answers, if any.
    pub fn build_report(
        &mut self,
        context: &mut Context,
        safety: &mut Safety,
        peer: NodeIndex,
        echo: Option<u64>,
        round_trips_ms: Vec<Option<u16>>,
    ) -> LinkReport {
        let now = context.now;
        let link = &mut self.links[usize::from(peer)];
        let probe = echo
            .is_none()
            .then(|| safety.create_probe(&mut context.lend_to_safety(), peer));
        if let Some(nonce) = probe {
            push_sample(&mut link.probes, (nonce, now));
            (link.probed_at, link.is_probe_due) = (now, false);
        }
        LinkReport {
            is_acknowledged: (link.received_at).is_some_and(|time| {
                now < time + get_heartbeat_lifetime(self.cluster.get_node_count())
            }),
            probe,
            echo,
            peers: self.peers,
            non_voting_peers: (self.peers.iter())
                .filter_map(|peer| Some((peer, self.get_link(peer).non_voting_reason?)))
                .collect(),
            round_trips_ms,
            unix_us: context.unix_us,
        }
    }

    /// Returns the send time of the probe that `heartbeat` echoes, if any.
    pub fn handle_heartbeat(
        &mut self,
        context: &Context,
        peer: NodeIndex,
        heartbeat: &Heartbeat,
    ) -> Option<Duration> {
        let (link, report) = (&mut self.links[usize::from(peer)], &heartbeat.link);
        let probed_at = (link.probes.iter())
            .position(|(nonce, _)| Some(*nonce) == report.echo)
            .and_then(|index| link.probes.remove(index))
            .map(|(_, sent_at)| sent_at);
        if let Some(sent_at) = probed_at {
            push_sample(&mut link.round_trips, context.now - sent_at);
            link.min_round_trip = link.round_trips.iter().min().copied();
            let median = compute_median(link.round_trips.iter().copied().collect());
            link.current_round_trip =
                (context.now - sent_at).min(median.unwrap_or_default() + 2 * DELTA);
            self.responders.insert(peer);
        }
        if report.is_acknowledged {
            link.acknowledged_at = context.now;
            self.peers.insert(peer);
        }
        let one_way_us = link.min_round_trip.unwrap_or_default().as_micros() as u64 / 2;
        link.clock_offset_us = context
            .unix_us
            .wrapping_sub(report.unix_us.wrapping_add(one_way_us))
            .cast_signed();
        link.reported_height = heartbeat.height;
        link.reported_peers = report.peers & self.cluster.get_all_nodes();
        (link.role, link.is_blocked) = (heartbeat.role, heartbeat.is_blocked);
        link.non_voting_reason = heartbeat.non_voting_reason;
        link.reported_non_voting_peers = (report.non_voting_peers.iter())
            .map(|(node, reason)| (*node, *reason))
            .take(self.cluster.get_node_count())
            .collect();
        link.reported_round_trips_ms = report
            .round_trips_ms
            .iter()
            .copied()
            .take(self.cluster.get_region_count())
            .collect();
        probed_at
    }

    /// Returns whether messages for `peer` should also take a path through another node.
    pub fn needs_bypass(&self, context: &Context, peer: NodeIndex) -> bool {
        let link = self.get_link(peer);
        !self.peers.contains(peer)
            || (context.now < link.monitored_until
                && (link.received_at).is_none_or(|time| context.has_expired(time, SILENCE_TIMEOUT)))
    }

    /// Chooses random peers that claim a link to one of `destinations`, which share a region.
    fn choose_forwarders(&self, context: &mut Context, destinations: NodeSet) -> NodeSet {
        let candidates: NodeSet = ((self.peers - destinations).iter())
            .filter(|peer| !(self.get_link(*peer).reported_peers & destinations).is_empty())
            .collect();
        // A cut separates whole regions, and reports from before the cut do not show it yet.
        let in_third_region = (destinations.iter().take(1).chain([self.node]))
            .fold(candidates, |set, node| {
                set - self.cluster.get_region_nodes(self.cluster.get_region(node))
            });
        // But if all the others may be faulty, one node of those two regions gets a copy too.
        let in_end_region =
            if (1..=self.cluster.get_max_faulty_count()).contains(&in_third_region.len()) {
                (candidates - in_third_region)
                    .iter()
                    .choose(&mut context.rng)
            } else {
                None
            };
        let candidates = if in_third_region.is_empty() {
            candidates
        } else {
            in_third_region
        };
        // Reports do not show which other links the same cut has taken, but deliveries do.
        let region = destinations
            .iter()
            .next()
            .map(|node| self.cluster.get_region(node));
        let has_delivered = |peer: &NodeIndex| {
            (region.and_then(|region| self.get_link(*peer).forwarded_at.get(&region)))
                .is_some_and(|time| context.now < *time + SILENCE_TIMEOUT)
        };
        let proven = NodeSet::from_iter(
            candidates
                .iter()
                .filter(has_delivered)
                .choose(&mut context.rng),
        );
        let random_count = if proven.is_empty() {
            2 * FORWARDER_COUNT
        } else {
            FORWARDER_COUNT - 1
        };
        proven
            | NodeSet::from_iter(in_end_region)
            | NodeSet::from_iter(
                (candidates - proven)
                    .iter()
                    .sample(&mut context.rng, random_count),
            )
    }

    /// Records that `forwarder` has delivered a message of `origin`, whose link is therefore cut.
    fn record_envelope(&mut self, forwarder: NodeIndex, origin: NodeIndex, now: Duration) {
        (self.links[usize::from(forwarder)].forwarded_at)
            .insert(self.cluster.get_region(origin), now);
        self.monitor_peer(origin, now);
    }

    fn get_region_median<T: Ord + Copy>(
        &self,
        region: RegionIndex,
        get_value: impl Fn(&Link) -> Option<T>,
    ) -> Option<T> {
        let peers = self.peers & self.cluster.get_region_nodes(region);
        compute_median(
            peers
                .iter()
                .filter_map(|peer| get_value(self.get_link(peer)))
                .collect(),
        )
    }

    /// Returns the median round trip to the peers in `node`'s region, which `node` alone cannot inflate.
    pub fn estimate_round_trip(&self, node: NodeIndex) -> Duration {
        self.get_region_median(self.cluster.get_region(node), |link| link.min_round_trip)
            .unwrap_or(2 * DELTA)
    }

    /// Returns the longest round trip after the `f` longest, so at most that of an honest node.
    /// Absent peers keep their last measurement.
    pub fn measure_quorum_round_trip(&self) -> Duration {
        let mut round_trips = Vec::from_iter(self.links.iter().map(|link| link.current_round_trip));
        let index = round_trips.len() - 1 - self.cluster.get_max_faulty_count();
        *round_trips.select_nth_unstable(index).1
    }

    /// Returns this node's median round trip to each region.
    pub fn measure_round_trips_ms(&self) -> Vec<Option<u16>> {
        (0..self.cluster.get_region_count())
            .map(|region| {
                self.get_region_median(region, |link| link.min_round_trip)?
                    .as_millis()
                    .try_into()
                    .ok()
            })
            .collect()
    }

    /// Returns the median of the round trips to region `to` that the peers in region `from` report.
    pub fn get_reported_round_trip_ms(&self, from: RegionIndex, to: RegionIndex) -> Option<u16> {
        self.get_region_median(from, |link| *link.reported_round_trips_ms.get(to)?)
    }

    pub fn get_clock_offset_ms(&self) -> i64 {
        compute_median(
            self.peers
                .iter()
                .map(|peer| self.get_link(peer).clock_offset_us)
                .collect(),
        )
        .unwrap_or(0)
            / 1000
    }

    pub fn list_peer_statuses(&self) -> Vec<PeerStatus> {
        self.peers
            .iter()
            .map(|node| PeerStatus {
                node,
                round_trip: self.get_link(node).min_round_trip,
                non_voting_reason: self.get_link(node).non_voting_reason,
            })
            .collect()
    }

    /// Returns the nodes that are reachable only through peers. Such a node counts as voting only if
    /// more than half of the peers with a link to it say so.
    pub fn list_indirect_peer_statuses(&self) -> Vec<PeerStatus> {
        let nodes = self.get_reachable() - self.peers - NodeSet::from_node(self.node);
        let build_status = |node| {
            let reporters = self.filter_peers(|link| link.reported_peers.contains(node));
            let mut reasons: Vec<_> = (reporters.iter())
                .filter_map(|peer| self.get_link(peer).reported_non_voting_peers.get(&node))
                .collect();
            reasons.sort_unstable();
            PeerStatus {
                node,
                round_trip: None,
                non_voting_reason: (reasons.get((reporters.len() - 1) / 2)).map(|reason| **reason),
            }
        };
        nodes.iter().map(build_status).collect()
    }
}

fn push_sample<T>(samples: &mut VecDeque<T>, sample: T) {
    if samples.len() == ROUND_TRIP_SAMPLE_COUNT {
        samples.pop_front();
    }
    samples.push_back(sample);
}

fn compute_median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
}
