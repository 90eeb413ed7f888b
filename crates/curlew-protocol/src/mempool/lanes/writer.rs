//! Writes this node's own lane. The admission window bounds it.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::{Cluster, NodeIndex, NodeSet, RegionIndex, Request};

use super::Lanes;
use super::lane::{Lane, MAX_LANE_BYTES};
use crate::context::Context;
use crate::hold_timer::HoldTimer;
use crate::mempool::{Batch, BatchStore};
use crate::message::{BatchBody, BatchId, LaneHeader, MAX_LANE_LENGTH, Message};
use crate::tuning::{
    DECISION_TIMEOUT, DELTA, EFFICIENT_BATCH_BYTES, HOLD_INTERVAL, LAG_TIMEOUT, MAX_BATCH_BYTES,
    RETENTION_TIMEOUT, RETRY_TIMEOUT, get_batch_interval,
};

/// A lane's first unsettled bytes go to all nodes directly. They start the timers against a censor,
/// and faulty forwarders must not delay that.
const MAX_DIRECT_BYTES: usize = 4 << 10;
/// Exceeds the positions that an earlier process may have signed above those that this one has seen.
const RESTART_POSITION_GAP: u64 = 1 << 20;

struct OwnBatch {
    position: u64,
    batch: Batch,
    written_at: Duration,
    is_acknowledged: bool,
}

pub(in crate::mempool) struct LaneWriter {
    queued: VecDeque<Request>,
    next_batch_at: Duration,
    /// Zero before the first batch.
    last_position: u64,
    /// From the first batch that is not settled.
    unsettled: VecDeque<OwnBatch>,
    /// A delay before this time was caused by a missing quorum.
    quorum_lacked_at: Duration,
    /// When a quorum's reports were last late, a link was full, or a poll was late.
    delayed_at: Option<Duration>,
    next_header_at: Duration,
    /// For each region, the node that has asked to be its forwarder, and when.
    subscribers: Vec<Option<(NodeIndex, Duration)>>,
    /// A node subscribes again only after this, so faulty ones displace honest ones ever less often.
    subscriptions: Vec<HoldTimer>,
}

/// Iterates over the nodes of `region`, from the default forwarder of the lane of `owner`.
pub(super) fn iter_forwarder_candidates(
    cluster: &Cluster,
    owner: NodeIndex,
    region: RegionIndex,
) -> impl Iterator<Item = NodeIndex> {
    let nodes = cluster.get_region_nodes(region);
    let owner_index = (cluster.get_region_nodes(cluster.get_region(owner)).iter())
        .take_while(|node| *node != owner)
        .count();
    (nodes.iter().cycle().skip(owner_index)).take(nodes.len())
}

/// While a lane is delayed, the cost of messages matters more than the wait for the next one.
pub(super) fn stretch_interval(interval: Duration, is_delayed: bool) -> Duration {
    interval.max(DELTA * u32::from(is_delayed))
}

impl LaneWriter {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            queued: VecDeque::new(),
            next_batch_at: Duration::ZERO,
            last_position: 0,
            unsettled: VecDeque::new(),
            quorum_lacked_at: Duration::ZERO,
            delayed_at: None,
            next_header_at: Duration::ZERO,
            subscribers: vec![None; cluster.get_region_count()],
            subscriptions: vec![HoldTimer::default(); cluster.get_node_count()],
        }
    }

    pub fn add_requests(&mut self, requests: Vec<Request>) {
        self.queued.extend(requests);
    }

    /// Returns whether the links or the other nodes have recently been slow to take this lane's batches.
    pub fn is_delayed(&self, context: &Context) -> bool {
        (self.delayed_at).is_some_and(|time| context.now < time + HOLD_INTERVAL)
    }

    /// Returns whether a full link keeps a batch from a quorum. Late reports alone may be due to noisy hosts.
    pub fn is_congested(&self, context: &Context, peers: NodeSet) -> bool {
        let cluster = &context.cluster;
        let is_backlogged = |region: &RegionIndex| {
            (self.choose_forwarder(context, *region, peers))
                .is_some_and(|node| context.backlogged_peers.contains(node))
        };
        let regions = (0..cluster.get_region_count()).filter(is_backlogged);
        let delayed = regions.fold(context.backlogged_peers, |nodes, region| nodes | cluster.get_region_nodes(region));
        let limit = match crate::read_switch!("X_CONGESTED", 1) {
            0 => 0,
            1 => cluster.get_node_count() - cluster.get_quorum(),
            _ => cluster.get_node_count() / 2,
        };
        delayed.len() > limit && self.has_late_batch(context)
    }

    fn has_late_batch(&self, context: &Context) -> bool {
        (self.unsettled.iter().find(|own| !own.is_acknowledged)).is_some_and(|own| {
            let started_at = own.written_at.max(self.quorum_lacked_at);
            context.has_expired(started_at, DECISION_TIMEOUT + RETRY_TIMEOUT)
        })
    }

    pub fn record_delay(&mut self, now: Duration) {
        self.delayed_at = Some(now);
    }

    pub fn record_missing_quorum(&mut self, now: Duration) {
        self.quorum_lacked_at = now;
    }

    /// Returns when [`Self::write_batches`] has requests.
    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.queued.is_empty()).then_some(self.next_batch_at)
    }

    fn get_base(&self) -> u64 {
        (self.unsettled.front()).map_or(self.last_position, |own| own.position - 1)
    }

    /// Returns the bytes by which the lane is below `MAX_LANE_BYTES`.
    fn compute_free_bytes(&self) -> usize {
        let sizes = (self.unsettled.iter()).map(|own| own.batch.get_body().get_byte_count());
        MAX_LANE_BYTES.saturating_sub(sizes.sum())
    }

    /// Positions start at the wall clock, so those of an earlier process are lower. If the clock has
    /// stepped back, a peer answers with that process's header, and the lane starts again above it.
    fn restart_above_earlier_process(&mut self, context: &Context, lane: &Lane) {
        if self.last_position == 0 || lane.get_highest_position() > self.last_position {
            let position = (lane.get_highest_position()).saturating_add(RESTART_POSITION_GAP);
            self.last_position = position.max(context.unix_us);
            for own in self.unsettled.drain(..) {
                self.queued.extend(own.batch.get_requests().iter().cloned());
            }
        }
    }

    fn record_acknowledgments(&mut self, context: &Context, lane: &Lane) {
        self.restart_above_earlier_process(context, lane);
        for own in self.unsettled.iter_mut().filter(|own| !own.is_acknowledged) {
            own.is_acknowledged = lane.is_settled(own.position)
                || (lane.get_entry(own.position)).is_some_and(|entry| entry.reported_at.is_some());
        }
        while (self
            .unsettled
            .pop_front_if(|own| lane.is_settled(own.position)))
        .is_some()
        {}
    }

    /// Takes the requests of one batch, until they reach `free_bytes`. Drops those that are not `is_needed`.
    fn take_requests(
        &mut self,
        free_bytes: usize,
        is_needed: impl Fn(&Request) -> bool,
    ) -> Vec<Request> {
        let (mut requests, mut byte_count) = (Vec::new(), 0);
        while let Some(next) = self.queued.front() {
            if is_needed(next) {
                let next_bytes = BatchBody::measure_request(next);
                if byte_count >= free_bytes
                    || (byte_count > 0 && byte_count + next_bytes > MAX_BATCH_BYTES)
                {
                    break;
                }
                byte_count += next_bytes;
                requests.push(next.clone());
            }
            self.queued.pop_front();
        }
        requests
    }

    /// Sends the queued requests to this region, and to one of `peers` in each other region.
    pub fn write_batches(
        &mut self,
        context: &mut Context,
        lanes: &mut Lanes,
        store: &mut BatchStore,
        peers: NodeSet,
        is_needed: impl Fn(&Request) -> bool,
    ) {
        if self.get_deadline().is_none_or(|time| context.now < time) {
            return;
        }
        self.next_batch_at = context.now
            + stretch_interval(
                get_batch_interval(&context.cluster),
                self.is_delayed(context) || lanes.lags_by(context, LAG_TIMEOUT),
            );
        self.record_acknowledgments(context, lanes.get_lane(context.node));
        while (self.unsettled.len() as u64) < MAX_LANE_LENGTH {
            let requests = self.take_requests(self.compute_free_bytes(), &is_needed);
            if requests.is_empty() {
                return;
            }
            context.counters.announced_request_count += requests.len() as u64;
            let (batch, position) = (Batch::build(requests), self.last_position.saturating_add(1));
            let header = sign_header(context, position, self.get_base(), batch.get_id());
            let mut direct = context.get_region_peers();
            let mut forwarders: NodeSet = (0..context.cluster.get_region_count())
                .filter_map(|region| self.choose_forwarder(context, region, peers))
                .collect();
            let byte_count = batch.get_body().get_byte_count();
            let unsettled_bytes = lanes.get_lane(context.node).count_unsettled_bytes(..);
            if unsettled_bytes + byte_count <= MAX_DIRECT_BYTES && !self.is_delayed(context) {
                (direct, forwarders) = (peers, NodeSet::default());
            } else if byte_count <= EFFICIENT_BATCH_BYTES {
                direct |= (peers - forwarders) & context.get_proposer().into_iter().collect();
            }
            for (to, is_for_region) in [(forwarders, true), (direct, false)] {
                let message = Message::LaneBatch {
                    header: header.clone(),
                    body: batch.get_body().clone(),
                    is_for_region,
                };
                context.outbox.multicast(to, message);
            }
            store.insert_verified(&batch, context.now);
            lanes.insert_batch(context, store, header, batch.get_body());
            self.last_position = position;
            self.unsettled.push_back(OwnBatch {
                position,
                batch,
                written_at: context.now,
                is_acknowledged: false,
            });
        }
    }

    fn choose_forwarder(
        &self,
        context: &Context,
        region: RegionIndex,
        peers: NodeSet,
    ) -> Option<NodeIndex> {
        let subscriber = self.subscribers[region].map(|(node, _)| node);
        (subscriber.into_iter())
            .chain(iter_forwarder_candidates(
                &context.cluster,
                context.node,
                region,
            ))
            .find(|node| peers.contains(*node) && !context.get_region_peers().contains(*node))
    }

    /// Makes `peer`, which lacks batches of this lane, the forwarder of its region, at most once per round
    /// trip. Returns whether to send them: not while they may be queued for the current forwarder.
    pub fn try_subscribe(&mut self, context: &Context, peer: NodeIndex, peers: NodeSet) -> bool {
        let (region, now) = (context.cluster.get_region(peer), context.now);
        let forwarder = self.choose_forwarder(context, region, peers);
        let Some(forwarder) = forwarder.filter(|forwarder| *forwarder != peer) else {
            return true;
        };
        let subscription = &mut self.subscriptions[usize::from(peer)];
        let may_replace = !context.backlogged_peers.contains(forwarder)
            && !subscription.is_active(now)
            && self.subscribers[region]
                .is_none_or(|(_, time)| context.has_expired(time, RETRY_TIMEOUT));
        if may_replace {
            subscription.restart(now);
            self.subscribers[region] = Some((peer, now));
        }
        may_replace
    }

    /// Sends a header to the nodes that have not reported a late batch, so that they fetch it or report
    /// again. An idle lane ends with a header whose base lets every node drop its batches.
    pub fn poll(&mut self, context: &mut Context, lanes: &mut Lanes, store: &mut BatchStore) {
        if !context.backlogged_peers.is_empty() || self.has_late_batch(context) {
            self.delayed_at = Some(context.now);
        }
        if self.last_position == 0 {
            return;
        }
        let lane = &mut lanes.lanes[usize::from(context.node)];
        self.record_acknowledgments(context, lane);
        let late = (self.unsettled.iter())
            .rfind(|own| !own.is_acknowledged && context.has_expired(own.written_at, LAG_TIMEOUT))
            .and_then(|own| lane.get_entry(own.position))
            .filter(|_| context.now >= self.next_header_at)
            .map(|entry| (entry, entry.holders | context.backlogged_peers));
        let last = (lane.get_last_entry())
            .filter(|entry| {
                self.unsettled.is_empty() && entry.header.position == self.last_position
            })
            .filter(|entry| context.has_expired(entry.received_at, RETENTION_TIMEOUT))
            .map(|entry| (entry, NodeSet::default()));
        if let Some((entry, excluded)) = late.or(last) {
            self.next_header_at = context.now + context.scale_timeout(LAG_TIMEOUT);
            let (position, batch_id) = (entry.header.position, entry.header.batch_id);
            let header = sign_header(context, position, self.get_base(), batch_id);
            lane.record_header(store, &header);
            let to = context.get_other_nodes() - excluded;
            (context.outbox).multicast(to, Message::LaneHeaders(vec![header]));
        }
    }
}

fn sign_header(context: &Context, position: u64, base: u64, batch_id: BatchId) -> LaneHeader {
    let (cluster, signer) = (&context.cluster, &*context.signer);
    LaneHeader::sign(cluster, context.node, position, base, batch_id, signer)
}
