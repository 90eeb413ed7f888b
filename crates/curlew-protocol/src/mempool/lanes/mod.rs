//! Lanes: each node's own sequence of batches, which reaches the other nodes without the proposer.
//!
//! The proposer must propose only the batches that a quorum has reported holding. That costs it a small message
//! at any load, so load cannot look like censorship. Safety depends on no position and no report.

mod lane;
mod repair;
mod reporter;
mod scheduler;
mod writer;

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::{Cluster, Height, NodeIndex, NodeSet, Request};
use foldhash::HashSet;

pub(super) use self::lane::Stage;
use self::lane::{Entry, Lane};
use self::repair::Repair;
use self::reporter::Reporter;
use self::scheduler::Scheduler;
pub(super) use self::writer::LaneWriter;
use super::recent_sum::RecentSum;
use super::throttle::{Flow, Throttle};
use super::{Batch, BatchStore, Load};
use crate::context::Context;
use crate::interface::Action;
use crate::links::Links;
use crate::message::{BatchBody, BatchId, LaneFetch, LaneHeader, LaneReport, Message};
use crate::misbehavior::{Misbehavior, check_format};
use crate::tuning::{
    DECISION_TIMEOUT, EFFICIENT_BATCH_BYTES, HOLD_INTERVAL, LAG_TIMEOUT, MAX_PROPOSAL_COST,
    OVERDUE_TIMEOUT, REQUEST_LIFETIME, RETRY_TIMEOUT,
};

/// One and a half times the cost of the peak load in `LAG_TIMEOUT`.
const OVERLOAD_COST: usize = 100_000;

pub(crate) struct Lanes {
    /// By owner.
    lanes: Vec<Lane>,
    /// The lanes that are closed for the epoch, each with two headers of one position.
    forks: BTreeMap<NodeIndex, Box<[LaneHeader; 2]>>,
    scheduler: Scheduler,
    /// The lanes that may have a batch for [`Self::take_reported`].
    proposable: NodeSet,
    proposer_change_count: u64,
    /// No timer has started before this: the entry into the term, or the last time without a quorum.
    restarted_at: Duration,
    /// When this node first adopted a view of the current term.
    first_adoption_at: Option<Duration>,
    /// The cost that the chain has taken within `LAG_TIMEOUT`, and when that last filled a proposal.
    proposed_cost: RecentSum,
    full_proposal_at: Duration,
    /// Until then, the proposals have recently exceeded `OVERLOAD_COST`.
    overloaded_until: Duration,
    /// The lowest height whose certificate would settle a batch.
    awaited_height: Option<Height>,
    reporter: Reporter,
    repair: Repair,
}

impl Lanes {
    pub fn new(cluster: &Cluster) -> Self {
        let owners = cluster.get_all_nodes().iter();
        Self {
            lanes: Vec::from_iter(owners.map(|_| Lane::new(cluster.get_node_count()))),
            forks: BTreeMap::new(),
            scheduler: Scheduler::new(cluster),
            proposable: NodeSet::default(),
            proposer_change_count: 0,
            restarted_at: Duration::ZERO,
            first_adoption_at: None,
            proposed_cost: RecentSum::new(LAG_TIMEOUT),
            overloaded_until: Duration::ZERO,
            full_proposal_at: Duration::ZERO,
            awaited_height: None,
            reporter: Reporter::default(),
            repair: Repair::new(cluster),
        }
    }

    fn get_lane(&self, owner: NodeIndex) -> &Lane {
        &self.lanes[usize::from(owner)]
    }

    pub fn get_closed_lanes(&self) -> NodeSet {
        self.forks.keys().copied().collect()
    }

    pub fn get_awaited_height(&self) -> Option<Height> {
        self.awaited_height
    }

    /// Returns whether a batch that a quorum reported `timeout` ago was undecided at the last poll.
    pub fn lags_by(&self, context: &Context, timeout: Duration) -> bool {
        self.scheduler.lags_by(context, timeout)
    }

    /// See [`Scheduler::is_overloaded`].
    pub fn is_overloaded(&self, context: &Context) -> bool {
        self.scheduler.is_overloaded(context)
    }

    /// Returns whether the proposer has left a reported batch undecided for too long; in other lanes, as of `time`.
    /// Another node's lane gets longer, since only this node may have seen a quorum for it. So does the
    /// own one while it `is_delayed` or the load is far above the peak: the proposer may then be that far behind.
    /// A batch needs a round trip from its proposal to its decision. So it is overdue earlier if
    /// a node that `has_built_proposals` finds it in none, although the proposer is nearly idle.
    pub fn has_overdue_batch(
        &self,
        context: &Context,
        throttle: &Throttle,
        time: Duration,
        is_delayed: bool,
        has_built_proposals: bool,
    ) -> bool {
        // A term's first certificate has its own timeout, since it may need a catch-up.
        let is_starting =
            (self.first_adoption_at).is_none_or(|time| !context.has_expired(time, RETRY_TIMEOUT));
        (0..).zip(&self.lanes).any(|(owner, lane)| {
            // The other nodes may hold this lane back too, so that the proposer lacks their reports.
            if owner != context.node && throttle.was_blocked(Flow::Lane(owner), context.now) {
                return false;
            }
            let is_prompt =
                owner == context.node && !is_delayed && context.now >= self.overloaded_until;
            let (proposal_timeout, timeout) = match is_prompt {
                true => (RETRY_TIMEOUT, DECISION_TIMEOUT),
                false => (OVERDUE_TIMEOUT - RETRY_TIMEOUT, OVERDUE_TIMEOUT),
            };
            let extra = OVERDUE_TIMEOUT * crate::read_switch!("X_OVERLOAD", 0) as u32 / 100 * u32::from(context.now < self.overloaded_until);
            let timeout = timeout + extra;
            // A proposer must not be able to silence an owner by keeping it behind.
            let time = if owner == context.node {
                context.now
            } else {
                time
            };
            let has_expired = |entry: &Entry, restarted_at: Duration, timeout| {
                (entry.reported_at).is_some_and(|reported_at| {
                    time >= reported_at.max(restarted_at) + context.scale_timeout(timeout)
                })
            };
            let is_timed = |entry: &&Entry| entry.stage == Stage::Unproposed || !is_starting;
            lane.iter_unsettled().find(is_timed).is_some_and(|entry| {
                has_expired(entry, self.restarted_at, timeout)
                    || (has_built_proposals
                        && entry.stage == Stage::Unproposed
                        && has_expired(
                            entry,
                            self.restarted_at.max(self.full_proposal_at),
                            proposal_timeout,
                        ))
            })
        })
    }

    /// Checks `header`, and records its base. Returns `false` if its lane is closed.
    fn record_header(
        &mut self,
        context: &mut Context,
        store: &mut BatchStore,
        header: &LaneHeader,
    ) -> Result<bool, Misbehavior> {
        let lane = self.lanes.get_mut(usize::from(header.owner));
        let lane = lane.ok_or(Misbehavior::Malformed("a lane's owner is no node"))?;
        if self.forks.contains_key(&header.owner) {
            return Ok(false);
        }
        let held = lane.find_header(header.position);
        check_format(
            held == Some(header) || header.is_valid(&context.cluster),
            "a lane's header has an invalid signature or position",
        )?;
        if let Some(held) = held.filter(|held| held.conflicts_with(header)) {
            let fork = Box::new([held.clone(), header.clone()]);
            self.close_lane(context, store, fork);
            return Ok(false);
        }
        lane.record_header(store, header);
        Ok(true)
    }

    /// Every node passes a fork on. One that timed a lane which the others had closed would blame the proposer.
    fn close_lane(
        &mut self,
        context: &mut Context,
        store: &mut BatchStore,
        fork: Box<[LaneHeader; 2]>,
    ) {
        let owner = fork[0].owner;
        tracing::warn!(owner, "closed a lane that has two batches at one position");
        let lane = &mut self.lanes[usize::from(owner)];
        lane.remove_entries(store);
        *lane = Lane::new(context.cluster.get_node_count());
        (context.outbox).multicast(context.get_other_nodes(), Message::LaneFork(fork.clone()));
        self.forks.insert(owner, fork);
        self.repair.remove_lane(owner);
    }

    pub fn handle_fork(
        &mut self,
        context: &mut Context,
        store: &mut BatchStore,
        fork: Box<[LaneHeader; 2]>,
    ) -> Result<(), Misbehavior> {
        if !self.forks.contains_key(&fork[0].owner) {
            check_format(
                fork[0].conflicts_with(&fork[1])
                    && fork.iter().all(|header| header.is_valid(&context.cluster)),
                "a fork's headers are invalid, or do not conflict",
            )?;
            self.close_lane(context, store, fork);
        }
        Ok(())
    }

    /// `peer` may have restarted, or missed messages.
    pub fn handle_connection(&mut self, context: &mut Context, peer: NodeIndex) {
        for fork in self.forks.values() {
            context.outbox.send(peer, Message::LaneFork(fork.clone()));
        }
        self.reporter.repeat_report();
    }

    pub fn restart_timers(&mut self, now: Duration) {
        self.restarted_at = now;
    }

    pub fn enter_term(&mut self, context: &Context) {
        self.restart_timers(context.now);
        self.first_adoption_at = None;
        self.change_proposer(context);
    }

    pub fn change_proposer(&mut self, context: &Context) {
        self.proposer_change_count += 1;
        self.proposable = context.cluster.get_all_nodes();
        self.reporter.repeat_report();
    }

    pub fn handle_batch(
        &mut self,
        context: &mut Context,
        store: &mut BatchStore,
        sender: NodeIndex,
        (header, body): (LaneHeader, BatchBody),
        is_for_region: bool,
    ) -> Result<(), Misbehavior> {
        check_format(
            header.batch_id == body.get_id(),
            "a lane's header names another batch",
        )?;
        let is_open = self.record_header(context, store, &header)?;
        store.complete_entry(&body, context.now);
        if !is_open {
            return Ok(());
        }
        if body.get_byte_count() > EFFICIENT_BATCH_BYTES {
            context.outbox.push_action(Action::GrantWindow(sender));
        }
        let owner = header.owner;
        let lane = self.get_lane(owner);
        let is_new = header.position > lane.get_base() && lane.get_entry(header.position).is_none();
        let is_fetched = self.repair.record_batch(context, owner, sender, is_new);
        self.insert_batch(context, store, header.clone(), &body);
        if is_for_region
            && (sender == owner || is_fetched)
            && let Some(entry) = self.lanes[usize::from(owner)].get_entry_mut(header.position)
        {
            let peers = context.get_region_peers() - entry.holders - NodeSet::from_node(sender);
            let message = Message::LaneBatch {
                header,
                body,
                is_for_region: false,
            };
            (context.outbox).multicast(entry.transmissions.record_first(peers), message);
        }
        Ok(())
    }

    fn insert_batch(
        &mut self,
        context: &mut Context,
        store: &mut BatchStore,
        header: LaneHeader,
        body: &BatchBody,
    ) {
        let (owner, lane) = (header.owner, &mut self.lanes[usize::from(header.owner)]);
        lane.record_header(store, &header);
        lane.insert_batch(context, store, header, body);
        self.advance_lane(context, store, owner);
        self.scheduler.wake();
    }

    /// `sender` holds the batches of `headers`, and lacks this node's report or a proposal for them.
    pub fn handle_headers(
        &mut self,
        context: &mut Context,
        store: &mut BatchStore,
        sender: NodeIndex,
        headers: &[LaneHeader],
    ) -> Result<(), Misbehavior> {
        check_format(
            headers.len() <= repair::MAX_HEADER_COUNT,
            "a message exceeds MAX_HEADER_COUNT",
        )?;
        for header in headers {
            if !self.record_header(context, store, header)? {
                continue;
            }
            self.advance_lane(context, store, header.owner);
            self.scheduler.wake();
            let lane = &self.lanes[usize::from(header.owner)];
            if header.position <= lane.get_base()
                && let Some(newer) = lane.get_base_header_above(header.base)
            {
                (context.outbox).send(sender, Message::LaneHeaders(vec![newer.clone()]));
            }
            if header.position > header.base {
                self.reporter.add_lane(header.owner);
                self.repair.record_header(context, lane, sender, header);
            }
        }
        Ok(())
    }

    pub fn handle_report(
        &mut self,
        context: &Context,
        store: &mut BatchStore,
        sender: NodeIndex,
        report: &LaneReport,
    ) -> Result<(), Misbehavior> {
        check_format(
            report.lanes.len() == report.ranges.len()
                && (report.lanes - context.cluster.get_all_nodes()).is_empty(),
            "a report's lanes do not match its ranges or the nodes",
        )?;
        for (owner, range) in report.iter_ranges() {
            if self.lanes[usize::from(owner)].record_report(context, store, sender, range) {
                self.proposable.insert(owner);
                self.scheduler.wake();
            }
        }
        (self.repair).record_report(report.lanes - self.get_closed_lanes());
        Ok(())
    }

    /// Sends `peer` the verified batches that `fetch` asks for, each at most twice.
    pub fn serve_fetch(
        &mut self,
        context: &mut Context,
        store: &BatchStore,
        peer: NodeIndex,
        fetch: &LaneFetch,
    ) {
        let Some(lane) = self.lanes.get_mut(usize::from(fetch.owner)) else {
            return;
        };
        // What the peer lacks may be queued, and another copy would delay it further.
        if context.backlogged_peers.contains(peer) {
            return;
        }
        if let Some(header) = lane.get_base_header_above(fetch.after) {
            (context.outbox).send(peer, Message::LaneHeaders(vec![header.clone()]));
        }
        let first = fetch.after.max(lane.get_base()).saturating_add(1);
        for position in
            (first..=lane.get_verified_position()).filter(|position| !fetch.is_held(*position))
        {
            if let Some(entry) = lane.get_entry_mut(position)
                && entry.transmissions.try_record_fetch(peer)
                && let Some(body) = store.get_body(&entry.header.batch_id)
            {
                let message = Message::LaneBatch {
                    header: entry.header.clone(),
                    body: body.clone(),
                    is_for_region: true,
                };
                context.outbox.send(peer, message);
            }
        }
    }

    /// Sends `peer` headers of the reported batches that it asks for by their `ids`. If it has reported
    /// their positions, that exposes a fork before the proposer names more of that lane.
    pub fn send_headers(
        &self,
        context: &mut Context,
        store: &BatchStore,
        peer: NodeIndex,
        ids: &[BatchId],
    ) {
        let ids: HashSet<_> = ids.iter().filter(|id| store.is_replicated(id)).collect();
        if ids.is_empty() {
            return;
        }
        let is_disputed =
            |entry: &&Entry| entry.holders.contains(peer) && ids.contains(&entry.header.batch_id);
        let headers: Vec<_> = (self.lanes.iter())
            .filter_map(|lane| Some(lane.iter_unsettled().find(is_disputed)?.header.clone()))
            .collect();
        for headers in headers.chunks(repair::MAX_HEADER_COUNT) {
            context
                .outbox
                .send(peer, Message::LaneHeaders(headers.to_vec()));
        }
    }

    pub fn take_unverified(
        &mut self,
        context: &Context,
        store: &mut BatchStore,
        throttle: &Throttle,
    ) -> Option<(NodeIndex, BatchBody)> {
        self.scheduler
            .take_unverified(context, &self.lanes, store, throttle)
    }

    fn advance_lane(&mut self, context: &mut Context, store: &mut BatchStore, owner: NodeIndex) {
        if self.lanes[usize::from(owner)].advance_verified(context, store) {
            self.reporter.add_lane(owner);
            self.proposable.insert(owner);
        }
    }

    /// Records that `store` has verified more batches.
    pub fn advance_lanes(&mut self, context: &mut Context, store: &mut BatchStore) {
        for owner in context.cluster.get_all_nodes().iter() {
            self.advance_lane(context, store, owner);
        }
    }

    /// Returns the verified batches that a quorum has reported, each once since the proposer changed.
    pub fn take_reported(&mut self, store: &BatchStore) -> Vec<(NodeIndex, Batch)> {
        let mut batches = Vec::new();
        for owner in std::mem::take(&mut self.proposable).iter() {
            self.lanes[usize::from(owner)].take_reported(
                store,
                self.proposer_change_count,
                &mut batches,
            );
        }
        batches
    }

    fn update_stages(&mut self, mut get_stage: impl FnMut(&Entry) -> Stage) {
        let mut heights = Vec::new();
        for lane in &mut self.lanes {
            lane.update_stages(|entry| {
                let stage = get_stage(entry);
                if let Stage::Proposed(height) = stage {
                    heights.push(height);
                }
                stage
            });
        }
        self.awaited_height = heights.into_iter().min();
    }

    /// Records that the chain's new tip, at `height`, holds `batches`.
    pub fn record_proposal(&mut self, batches: &[Batch], height: Height, now: Duration) {
        self.proposed_cost
            .add_amount(batches.iter().map(Batch::compute_cost).sum(), now);
        if self.proposed_cost.get_sum() >= MAX_PROPOSAL_COST {
            self.full_proposal_at = now;
        }
        if self.proposed_cost.get_sum() >= OVERLOAD_COST {
            self.overloaded_until = now + HOLD_INTERVAL;
        }
        let ids: HashSet<_> = batches.iter().map(Batch::get_id).collect();
        self.update_stages(|entry| match entry.stage {
            Stage::Unproposed if ids.contains(&entry.header.batch_id) => Stage::Proposed(height),
            stage => stage,
        });
    }

    /// Records that the chain has dropped its entries. A catch-up may have decided any batch.
    pub fn forget_proposals(&mut self) {
        self.lanes.iter_mut().for_each(Lane::expedite_lookup);
        self.update_stages(|entry| match entry.stage {
            Stage::Proposed(_) => Stage::Unproposed,
            stage => stage,
        });
    }

    pub fn record_adoption(&mut self, context: &Context, decided_height: Height) {
        if decided_height.term == context.get_term() {
            self.first_adoption_at.get_or_insert(context.now);
        }
        self.update_stages(|entry| match entry.stage {
            Stage::Proposed(height) if height <= decided_height => Stage::Settled,
            stage => stage,
        });
        self.scheduler.wake();
    }

    /// `find_stage` looks up a batch's requests.
    pub fn poll(
        &mut self,
        context: &mut Context,
        store: &mut BatchStore,
        links: &Links,
        load: Load,
        find_stage: impl Fn(&[Request]) -> Stage,
    ) {
        self.proposed_cost.remove_expired(context);
        let has_quorum = links.has_quorum();
        for (owner, lane) in (0..).zip(&mut self.lanes) {
            // The requests have been refused, and must not be decided long afterward, at a heal.
            if !has_quorum
                && (lane.iter_unsettled().next())
                    .is_some_and(|entry| context.now >= entry.received_at + REQUEST_LIFETIME)
            {
                match owner == context.node {
                    true => lane.raise_base(store, lane.get_highest_position()),
                    false => lane.remove_entries(store),
                }
            }
            lane.look_up_requests(context, store, &find_stage);
        }
        self.scheduler.poll(&self.lanes, load);
        if self.lags_by(context, LAG_TIMEOUT) {
            self.reporter.repeat_stale_report(context);
        }
        self.advance_lanes(context, store);
        self.repair.poll(context, &self.lanes, links);
    }

    /// Returns when [`Self::send_reports`] has one.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.reporter.get_deadline()
    }

    pub fn send_reports(&mut self, context: &mut Context, is_delayed: bool) {
        self.reporter.send_reports(context, &self.lanes, is_delayed);
    }
}
