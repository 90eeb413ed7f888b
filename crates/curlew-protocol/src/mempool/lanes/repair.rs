//! Gets a lane's batches to the nodes that a faulty owner or forwarder has left out.

use std::time::Duration;

use curlew_types::{Cluster, NodeIndex, NodeSet};
use rand::seq::IteratorRandom;

use super::lane::{Lane, Stage};
use super::writer::iter_forwarder_candidates;
use crate::context::Context;
use crate::dissemination::Links;
use crate::interface::Action;
use crate::message::{LaneHeader, Message};
use crate::tuning::{LAG_TIMEOUT, OVERDUE_TIMEOUT, REPAIR_TIMEOUT, RETRY_TIMEOUT};

/// Upper bound on the headers of one message.
pub(super) const MAX_HEADER_COUNT: usize = 8;
/// A fetch goes to the nearest of this many random sources in other regions.
const SOURCE_SAMPLE_COUNT: usize = 3;

/// A position that another node holds, and this one lacks.
struct Missing {
    position: u64,
    noticed_at: Duration,
    /// The nodes that have sent a header beyond what this node holds.
    sources: NodeSet,
}

#[derive(Default)]
struct LaneRepair {
    missing: Option<Missing>,
    fetched_from: NodeSet,
    next_fetch_at: Duration,
    next_header_at: Duration,
}

pub(super) struct Repair {
    /// By owner.
    lanes: Vec<LaneRepair>,
    /// The lanes that a report has named since the last poll.
    reported: NodeSet,
}

impl LaneRepair {
    /// An earlier position stays, or an owner could postpone the fetch with every new batch.
    fn record_missing(&mut self, position: u64, now: Duration) -> &mut Missing {
        self.missing.get_or_insert(Missing {
            position,
            noticed_at: now,
            sources: NodeSet::default(),
        })
    }

    fn fetch_missing(
        &mut self,
        context: &mut Context,
        links: &Links,
        owner: NodeIndex,
        lane: &Lane,
    ) {
        let (after, before) = lane.find_gap();
        self.missing.take_if(|missing| missing.position <= after);
        let Some(missing) = self.missing.take_if(|missing| {
            context.now >= self.next_fetch_at
                && context.has_expired(missing.noticed_at, compute_fetch_timeout(context, owner))
        }) else {
            return;
        };
        let reporters: NodeSet = lane.iter_leads(after).map(|(node, _)| node).collect();
        let sources = (missing.sources | reporters) & context.get_other_nodes();
        let connected = (sources & links.get_peers()) - NodeSet::from_node(owner);
        let (region, rng) = (context.get_region_peers(), &mut context.rng);
        let nearest = ((connected - region)
            .iter()
            .sample(rng, SOURCE_SAMPLE_COUNT)
            .into_iter())
        .min_by_key(|peer| links.estimate_round_trip(*peer));
        let mut to = NodeSet::from_iter(
            nearest
                .into_iter()
                .chain((connected & region).iter().choose(rng)),
        );
        if to.is_empty() {
            to = sources.iter().choose(rng).into_iter().collect();
        }
        to |= NodeSet::from_node(owner) & links.get_peers();
        for peer in to.iter() {
            context.outbox.push_action(Action::GrantWindow(peer));
        }
        self.fetched_from = to;
        self.next_fetch_at = context.now + context.scale_timeout(RETRY_TIMEOUT);
        let message = Message::LaneFetch {
            owner,
            after,
            before,
        };
        context.outbox.multicast(to, message);
    }
}

/// A fetched batch is passed on to the whole region, so its nodes take turns. The proposer goes first.
fn compute_fetch_timeout(context: &Context, owner: NodeIndex) -> Duration {
    let region = context.cluster.get_region(context.node);
    let turn = iter_forwarder_candidates(&context.cluster, owner, region)
        .skip(1)
        .take_while(|node| *node != context.node && context.get_proposer() != Some(context.node))
        .count();
    REPAIR_TIMEOUT * (turn as u32 + 1)
}

impl Repair {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            lanes: Vec::from_iter((0..cluster.get_node_count()).map(|_| LaneRepair::default())),
            reported: NodeSet::default(),
        }
    }

    pub fn has_fetched_from(&self, owner: NodeIndex, peer: NodeIndex) -> bool {
        self.lanes[usize::from(owner)].fetched_from.contains(peer)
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
        if header.position > lane.find_gap().0 {
            let repair = &mut self.lanes[usize::from(header.owner)];
            (repair.record_missing(header.position, context.now).sources).insert(sender);
        }
    }

    pub fn poll(&mut self, context: &mut Context, lanes: &[Lane], links: &Links) {
        let max_faulty_count = context.cluster.get_max_faulty_count();
        for owner in std::mem::take(&mut self.reported).iter() {
            let lane = &lanes[usize::from(owner)];
            let position = lane.find_gap().0;
            let mut leads: Vec<_> = lane.iter_leads(position).map(|(_, lead)| lead).collect();
            // At least one honest node is this far ahead.
            if let Some(index) = leads.len().checked_sub(max_faulty_count + 1) {
                let lead = *leads.select_nth_unstable(index).1;
                self.lanes[usize::from(owner)].record_missing(position + lead, context.now);
            }
        }
        for (owner, (repair, lane)) in (0..).zip(self.lanes.iter_mut().zip(lanes)) {
            if repair.missing.is_some() {
                repair.fetch_missing(context, links, owner, lane);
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
                && (entry.reported_at).is_some_and(|time| context.has_expired(time, LAG_TIMEOUT))
            {
                repair.next_header_at = context.now + context.scale_timeout(OVERDUE_TIMEOUT / 2);
                headers.push(entry.header.clone());
                to |= context.get_other_nodes() - entry.holders;
            }
        }
        if !headers.is_empty() {
            let to = (to & context.get_other_nodes()) - context.congested_peers;
            context.outbox.multicast(to, Message::LaneHeaders(headers));
        }
    }
}
