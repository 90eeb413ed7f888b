//! Gets a lane's batches to the nodes that a faulty owner or forwarder has left out.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::{Cluster, NodeIndex, NodeSet};
use rand::seq::IteratorRandom;

use super::lane::{Lane, Stage};
use super::writer::iter_forwarder_candidates;
use crate::context::Context;
use crate::interface::Action;
use crate::links::Links;
use crate::message::{LaneFetch, LaneHeader, MAX_LANE_LENGTH, Message};
use crate::tuning::{
    OVERDUE_TIMEOUT, POLL_INTERVAL, REPAIR_TIMEOUT, RETENTION_TIMEOUT, RETRY_TIMEOUT,
};

/// Upper bound on the headers of one message.
pub(super) const MAX_HEADER_COUNT: usize = 8;
/// Without a proven source, a fetch goes to this many in other regions: half of them may be faulty.
const UNPROVEN_SOURCE_COUNT: usize = 3;

/// The sources of the last fetch that have not answered, and when to ask again.
#[derive(Default)]
struct Fetch {
    unanswered: NodeSet,
    retry_at: Duration,
}

#[derive(Default)]
struct LaneRepair {
    /// Ascending positions that another node holds and this one lacks, each with the time of that news.
    missing: VecDeque<(u64, Duration)>,
    /// The nodes that have sent a header of a missing position.
    header_senders: NodeSet,
    region_fetch: Fetch,
    remote_fetch: Fetch,
    /// The sources in other regions whose batches this node passes on.
    remote_sources: NodeSet,
    next_header_at: Duration,
}

/// Any node can report what it does not serve, so sources are ranked by their last answer.
#[derive(Default)]
struct Ranking {
    proven: NodeSet,
    /// They have ignored a fetch, or missed their turn to fetch for the region.
    failed: NodeSet,
}

pub(super) struct Repair {
    /// By owner.
    lanes: Vec<LaneRepair>,
    /// The lanes that a report has named since the last poll.
    reported: NodeSet,
    ranking: Ranking,
}

impl Ranking {
    fn record_failure(&mut self, peers: NodeSet) {
        self.proven -= peers;
        self.failed |= peers;
    }

    /// Returns the nearest proven one of `sources`, or else a random sample of the best.
    fn choose_sources(
        &self,
        context: &mut Context,
        links: &Links,
        sources: NodeSet,
        sample_count: usize,
    ) -> NodeSet {
        let proven = (sources & self.proven)
            .iter()
            .sample(&mut context.rng, sample_count);
        if let Some(nearest) = proven
            .into_iter()
            .min_by_key(|peer| links.estimate_round_trip(*peer))
        {
            return NodeSet::from_node(nearest);
        }
        let candidates = Some(sources - self.failed).filter(|untried| !untried.is_empty());
        NodeSet::from_iter(
            (candidates.unwrap_or(sources).iter()).sample(&mut context.rng, sample_count),
        )
    }
}

impl Fetch {
    /// Returns whether the next fetch is due. Sources that have not answered by then have failed.
    fn poll_retry(&mut self, ranking: &mut Ranking, now: Duration) -> bool {
        let is_due = now >= self.retry_at;
        if is_due {
            ranking.record_failure(std::mem::take(&mut self.unanswered));
        }
        is_due
    }
}

impl LaneRepair {
    fn record_missing(&mut self, position: u64, now: Duration) {
        if self.missing.back().is_none_or(|(last, _)| *last < position)
            && (self.missing.len() as u64) < MAX_LANE_LENGTH
        {
            self.missing.push_back((position, now));
        }
    }

    /// Asks a holder in this region at once, and those in other regions when it is this node's turn.
    fn fetch_missing(
        &mut self,
        context: &mut Context,
        links: &Links,
        ranking: &mut Ranking,
        (owner, lane): (NodeIndex, &Lane),
    ) {
        let (after, now) = (lane.find_last_contiguous(), context.now);
        while self
            .missing
            .pop_front_if(|(position, _)| *position <= after)
            .is_some()
        {
            (self.region_fetch, self.remote_fetch) = Default::default();
        }
        // A holder may have restarted, or given the lane up.
        while (self
            .missing
            .pop_front_if(|(_, time)| context.has_expired(*time, RETENTION_TIMEOUT)))
        .is_some()
        {}
        let Some(&(_, noticed_at)) = self.missing.front() else {
            self.header_senders = NodeSet::default();
            return;
        };
        if !context.has_expired(noticed_at, REPAIR_TIMEOUT) {
            return;
        }
        let reporters: NodeSet = lane.iter_leads(after).map(|(node, _)| node).collect();
        let sources = (self.header_senders | reporters) & context.get_other_nodes();
        let (region, owner_only) = (context.get_region_peers(), NodeSet::from_node(owner));
        let mut to = NodeSet::default();
        if self.region_fetch.poll_retry(ranking, now) {
            to = ranking.choose_sources(context, links, sources & region, 1);
            self.region_fetch = Fetch {
                unanswered: to,
                retry_at: now + context.scale_timeout(POLL_INTERVAL),
            };
        }
        let turn = (list_earlier_fetchers(context, owner) - ranking.failed).len() as u32;
        if context.has_expired(noticed_at, REPAIR_TIMEOUT * (turn + 1))
            && self.remote_fetch.poll_retry(ranking, now)
        {
            let remote = sources - region - owner_only;
            let connected = Some(remote & links.get_peers()).filter(|peers| !peers.is_empty());
            let chosen = ranking.choose_sources(
                context,
                links,
                connected.unwrap_or(remote),
                UNPROVEN_SOURCE_COUNT,
            );
            self.remote_fetch = Fetch {
                unanswered: chosen,
                retry_at: now + context.scale_timeout(RETRY_TIMEOUT),
            };
            self.remote_sources = chosen;
            to |= chosen | (owner_only & (links.get_peers() | sources));
        }
        for peer in to.iter() {
            context.outbox.push_action(Action::GrantWindow(peer));
        }
        let fetch = LaneFetch::new(owner, after, lane.iter_positions());
        context.outbox.multicast(to, Message::LaneFetch(fetch));
    }
}

/// A fetched batch is passed on to the whole region, so its nodes take turns. The proposer goes first.
fn list_earlier_fetchers(context: &Context, owner: NodeIndex) -> NodeSet {
    let region = context.cluster.get_region(context.node);
    iter_forwarder_candidates(&context.cluster, owner, region)
        .take_while(|node| *node != context.node && context.get_proposer() != Some(context.node))
        .skip(1)
        .collect()
}

impl Repair {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            lanes: Vec::from_iter((0..cluster.get_node_count()).map(|_| LaneRepair::default())),
            reported: NodeSet::default(),
            ranking: Ranking::default(),
        }
    }

    /// Records a batch of `owner` from `sender`, and returns whether it answers a fetch for the region.
    /// `is_new` says that this node has lacked it.
    pub fn record_batch(
        &mut self,
        context: &Context,
        owner: NodeIndex,
        sender: NodeIndex,
        is_new: bool,
    ) -> bool {
        let repair = &mut self.lanes[usize::from(owner)];
        let is_remote_answer = repair.remote_sources.contains(sender);
        repair.region_fetch.unanswered.remove(sender);
        repair.remote_fetch.unanswered.remove(sender);
        if is_remote_answer && is_new {
            self.ranking
                .record_failure(list_earlier_fetchers(context, owner));
        }
        if is_remote_answer || (is_new && !repair.missing.is_empty() && sender != owner) {
            self.ranking.proven.insert(sender);
            self.ranking.failed.remove(sender);
        }
        is_remote_answer
    }

    /// Ends the repair of a lane that has been closed.
    pub fn remove_lane(&mut self, owner: NodeIndex) {
        self.lanes[usize::from(owner)] = LaneRepair::default();
    }

    pub fn record_report(&mut self, lanes: NodeSet) {
        self.reported |= lanes;
    }

    pub fn record_header(
        &mut self,
        context: &Context,
        lane: &Lane,
        sender: NodeIndex,
        header: &LaneHeader,
    ) {
        if header.position > lane.find_last_contiguous() {
            let repair = &mut self.lanes[usize::from(header.owner)];
            repair.record_missing(header.position, context.now);
            repair.header_senders.insert(sender);
        }
    }

    pub fn poll(&mut self, context: &mut Context, lanes: &[Lane], links: &Links) {
        let max_faulty_count = context.cluster.get_max_faulty_count();
        for owner in std::mem::take(&mut self.reported).iter() {
            let lane = &lanes[usize::from(owner)];
            let position = lane.find_last_contiguous();
            let mut leads: Vec<_> = lane.iter_leads(position).map(|(_, lead)| lead).collect();
            // At least one honest node is this far ahead.
            if let Some(index) = leads.len().checked_sub(max_faulty_count + 1) {
                let lead = *leads.select_nth_unstable(index).1;
                self.lanes[usize::from(owner)].record_missing(position + lead, context.now);
            }
        }
        for (owner, (repair, lane)) in (0..).zip(self.lanes.iter_mut().zip(lanes)) {
            if !repair.missing.is_empty() {
                repair.fetch_missing(context, links, &mut self.ranking, (owner, lane));
            }
        }
        self.send_unproposed_headers(context, lanes);
    }

    /// A faulty owner may have shown the proposer another batch or base, and faulty nodes may have
    /// reported only to this node. The header exposes that before this node complains.
    fn send_unproposed_headers(&mut self, context: &mut Context, lanes: &[Lane]) {
        let (mut headers, mut to) = (Vec::new(), NodeSet::from_iter(context.get_proposer()));
        for (repair, lane) in self.lanes.iter_mut().zip(lanes) {
            if headers.len() < MAX_HEADER_COUNT
                && context.now >= repair.next_header_at
                && let Some(entry) = lane.iter_unsettled().next()
                && entry.stage == Stage::Unproposed
                && (entry.reported_at).is_some_and(|time| context.has_expired(time, RETRY_TIMEOUT))
            {
                repair.next_header_at = context.now + context.scale_timeout(OVERDUE_TIMEOUT / 2);
                headers.push(entry.header.clone());
                to |= context.get_other_nodes() - entry.holders;
            }
        }
        if !headers.is_empty() {
            // A faulty proposer would hide a fork, and its successor would name batches that no voter holds.
            to |= NodeSet::from_iter(context.get_other_nodes().iter().choose(&mut context.rng));
            let to = (to & context.get_other_nodes()) - context.backlogged_peers;
            context.outbox.multicast(to, Message::LaneHeaders(headers));
        }
    }
}
