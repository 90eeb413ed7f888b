//! One node's protocol: routes events to the components, and their outputs to each other.

mod deciding;
mod draining;
mod peers;
mod terms;
mod voting;

use std::time::Duration;

use curlew_safety::Safety;
use curlew_types::{
    Height, NodeSet, Request, TermCertificate, WireTermCertificate, verify_term_certificate,
};
use rand::RngExt;

use crate::Counters;
use crate::DurableState;
use crate::Role;
use crate::catch_up::CatchUp;
use crate::context::Context;
use crate::delay_bound::DelayBound;
use crate::dissemination::Dissemination;
use crate::interface::{Action, Event, Now, PreviousEpoch, ReplicaConfig, StateMachine, Status};
use crate::links::Links;
use crate::mempool::Mempool;
use crate::outbox::Effect;
use crate::pacemaker::{Observations, Pacemaker, Takeover};
use crate::tuning::POLL_INTERVAL;
use crate::voting_ability::{NonVotingReason, SyncMonitor};

pub struct Replica {
    context: Context,
    safety: Safety,
    links: Links,
    mempool: Mempool,
    dissemination: Dissemination,
    pacemaker: Pacemaker,
    takeover: Takeover,
    catch_up: CatchUp,
    next_poll_at: Duration,
    /// The deadline of the proposer's next keep-alive when the driver last got a schedule.
    keep_alive_at: Option<Duration>,
    /// Until then, only a certificate that something waits for is verified.
    next_verification_at: Duration,
    is_checkpoint_requested: bool,
    is_stopping: bool,
    /// The arrival of a seal that has not taken effect yet.
    drain_started_at: Option<Duration>,
    sync_monitor: SyncMonitor,
    delay_bound: DelayBound,
    /// At the last poll, the first reason for not voting that is neither the node's role nor a seal.
    stall_reason: Option<NonVotingReason>,
    /// The disk hangs, or the node is far behind an honest peer, so its catch-up will advance.
    is_blocked: bool,
    /// The epoch's first term, if it was elected before the seal.
    planned_term: Option<TermCertificate>,
}

impl Replica {
    pub fn new(config: ReplicaConfig, mut state: DurableState, now: Now) -> Self {
        let mut context = Context::new(config, now);
        let evidence = state.evidence.drain(..);
        context.penalties.evidence = evidence
            .map(|evidence| (evidence.get_node(), evidence))
            .collect();
        let mut mempool = Mempool::new(&context.cluster);
        mempool.restore_rate_limits(&context, &state.rate_limits);
        let recent_adoption = state.recent_adoption.take();
        let mut replica = Self {
            pacemaker: Pacemaker::new(&mut context, state.term_certificate.take()),
            takeover: Takeover::default(),
            links: Links::new(
                context.cluster.clone(),
                context.node,
                now.monotonic,
                &mut context.rng,
            ),
            dissemination: Dissemination::new(&context),
            mempool,
            safety: Safety::new(&context.lend_to_safety(), state),
            catch_up: CatchUp::new(context.cluster.clone(), context.node, context.rng.random()),
            next_poll_at: now.monotonic,
            keep_alive_at: None,
            next_verification_at: Duration::ZERO,
            is_checkpoint_requested: false,
            is_stopping: false,
            drain_started_at: None,
            sync_monitor: SyncMonitor::default(),
            delay_bound: DelayBound::default(),
            stall_reason: None,
            is_blocked: false,
            planned_term: None,
            context,
        };
        if let Some(adoption) = recent_adoption {
            replica.catch_up.record_adoption(&adoption);
        }
        replica.follow_signed_range();
        replica
    }

    /// See [`CatchUp::resume_transfer`].
    pub fn resume_transfer(&mut self, chunks: crate::catch_up::SavedChunks) {
        self.catch_up.resume_transfer(chunks);
    }

    /// Votes as soon as the node holds the starting table. Only for a node whose current
    /// process the cluster file names: no earlier process can have voted in this epoch.
    /// `planned_term` is from the coordinator, and not verified.
    pub fn skip_fence(
        &mut self,
        previous: PreviousEpoch,
        planned_term: Option<WireTermCertificate>,
    ) {
        self.safety.skip_fence(&self.context.lend_to_safety());
        (self.pacemaker).vote_for_first_term(&self.context, previous.term);
        self.planned_term =
            planned_term.and_then(|wire| verify_term_certificate(wire, &self.context.cluster).ok());
        if let Some(certificate) = &self.planned_term {
            tracing::info!(
                term = certificate.get_term(),
                "the first term is elected already"
            );
        }
    }

    fn dispatch_event(&mut self, event: Event) {
        let context = &mut self.context;
        match event {
            Event::Timer => self.handle_timer(),
            Event::Connected(peer) => self.handle_connection(peer),
            Event::Disconnected(peer) => {
                self.links.mark_down(peer);
                // Other nodes would count `peer` toward a quorum, and end a term that has none.
                if !self.pacemaker.is_progressing(context) {
                    self.links.request_heartbeats();
                }
            }
            Event::Congested { stream, bulk } => {
                (context.congested_peers, context.backlogged_peers) = (stream, stream | bulk)
            }
            Event::Message { from, bytes } => self.receive_bytes(from, &bytes),
            Event::Submit(requests) => self.submit_requests(requests),
            Event::Synced { record_count } => context.outbox.queue.release_synced(record_count),
            Event::Verified(output) => self.handle_verified(output),
            Event::ViewRequested => self.verify_newest_certificate(),
            Event::CheckpointRequested => self.is_checkpoint_requested = true,
            Event::Seal => self.handle_seal(),
            Event::StartingTable(table) => {
                if self
                    .safety
                    .adopt_starting_table(&mut context.lend_to_safety(), table)
                {
                    self.clear_chain();
                }
            }
            Event::JobFinished(output) => {
                self.run_catch_up(|catch_up, context| catch_up.handle_job(context, output))
            }
            Event::Stop => {
                self.is_stopping = true;
                self.send_heartbeats(self.context.get_other_nodes(), None);
            }
        }
    }

    fn submit_requests(&mut self, requests: Vec<Request>) {
        let unavailable_reason = self.find_unavailable_reason();
        (self.mempool).submit_requests(
            &mut self.context,
            &self.safety,
            requests,
            unavailable_reason,
        );
    }

    /// Returns why this node cannot get any request decided.
    fn find_unavailable_reason(&self) -> Option<String> {
        let (links, cluster) = (&self.links, &self.context.cluster);
        let quorum = cluster.get_quorum();
        if !links.has_quorum() && !self.safety.is_entering_epoch(self.context.now) {
            let reachable_count = links.get_reachable().len();
            return Some(format!(
                "this node reaches {reachable_count} nodes, fewer than the quorum of {quorum}"
            ));
        }
        if let Some(progress) = self
            .catch_up
            .get_progress()
            .filter(|progress| progress.is_bulk)
        {
            return Some(format!(
                "this node is catching up to height {}",
                progress.target
            ));
        }
        if self.pacemaker.is_progressing(&self.context) {
            return None;
        }
        let lost = self.get_lost_nodes();
        (cluster.get_node_count() - lost.len() < quorum).then(|| {
            format!(
                "nodes {lost:?} have lost their disks, so fewer than the quorum of {quorum} can vote: put their current data directories back, or follow the runbook for disaster recovery"
            )
        })
    }

    fn handle_timer(&mut self) {
        let now = self.context.now;
        let is_poll_due = now >= self.next_poll_at;
        if now >= self.next_poll_at + POLL_INTERVAL {
            self.mempool.record_late_poll(now);
            self.takeover.record_late_poll(now);
        }
        // First, so that this event's votes and heartbeats follow a change of role.
        if is_poll_due {
            self.poll_startup();
            self.poll_stall();
            let sync_age = self.sync_monitor.get_sync_age(now);
            let is_flooded = self.mempool.is_flooded(now);
            (self.delay_bound).record_poll(now - self.next_poll_at, sync_age, is_flooded);
            self.context.delay_bound = self.delay_bound.get_duration();
        }
        if self.pacemaker.check_next_share(&mut self.context) {
            self.advance_elections();
        }
        self.dissemination.poll_aggregation(now);
        self.handle_aggregated_certificates();
        self.build_next_proposal();
        if is_poll_due {
            self.next_poll_at = now + POLL_INTERVAL;
            self.poll_components();
            (self.mempool).set_slack(self.pacemaker.get_slack(self.context.node));
        }
        self.poll_takeover();
        self.poll_proposer();
    }

    fn poll_startup(&mut self) {
        let quorum = self.context.cluster.get_quorum();
        if (self.context.cluster.get_all_nodes() - self.get_restarting_nodes()).len() < quorum {
            self.safety.record_missing_quorum();
        }
        (self.safety).record_voting_peers(&self.context.cluster, self.links.get_voting_peers());
        if self.safety.needs_reports(self.context.now) {
            self.verify_newest_certificate();
        }
        if self.safety.needs_reports(self.context.now) {
            self.links.request_reports(self.context.now);
        }
        let transfer = self
            .catch_up
            .get_progress()
            .filter(|progress| progress.is_bulk);
        let transferred_bytes = transfer.map_or(0, |progress| progress.received_bytes);
        let previous_role = self.safety.get_role();
        if let Some(request) = self
            .safety
            .poll_startup(&mut self.context.lend_to_safety(), transferred_bytes)
        {
            self.mempool.submit_boot_request(&mut self.context, request);
        }
        if self.safety.get_role() != previous_role {
            self.send_heartbeats(self.context.get_other_nodes(), None);
        }
    }

    fn poll_stall(&mut self) {
        let (now, queue) = (self.context.now, &self.context.outbox.queue);
        (self.sync_monitor).poll(now, queue.get_first_unsynced_index());
        let is_clock_behind = |proposer| self.links.is_clock_behind(proposer);
        let stall_reason = if self.sync_monitor.is_slow(now) {
            Some(NonVotingReason::SlowDisk)
        } else if self.needs_catch_up() {
            Some(NonVotingReason::CatchingUp)
        } else {
            (self.context.get_proposer().is_some_and(is_clock_behind))
                .then_some(NonVotingReason::SlowClock)
        };
        let is_blocked = self.sync_monitor.is_hung(now)
            || (self.needs_catch_up() && self.is_behind_honest_peer());
        if (self.stall_reason, self.is_blocked) != (stall_reason, is_blocked) {
            (self.stall_reason, self.is_blocked) = (stall_reason, is_blocked);
            self.send_heartbeats(self.context.get_other_nodes(), None);
        }
    }

    fn find_non_voting_reason(&self) -> Option<NonVotingReason> {
        let role = self.safety.get_role();
        let reasons = [
            (role == Role::Lost).then_some(NonVotingReason::LostDisk),
            self.safety.is_sealed().then_some(NonVotingReason::Sealed),
            self.is_stopping.then_some(NonVotingReason::Stopping),
            self.stall_reason,
            (role == Role::Fenced).then_some(NonVotingReason::Fenced),
        ];
        reasons.into_iter().flatten().min()
    }

    fn get_lost_nodes(&self) -> NodeSet {
        let own = (self.safety.get_role() == Role::Lost).then_some(self.context.node);
        self.links.get_lost_peers() | NodeSet::from_iter(own)
    }

    fn get_restarting_nodes(&self) -> NodeSet {
        let own = (self.safety.get_role() != Role::Voting).then_some(self.context.node);
        self.links.get_restarting_peers() | NodeSet::from_iter(own)
    }

    /// Returns whether a certificate could form. Faulty nodes can vote while they claim to be
    /// restarting or stalled, so such claims count only in a term without a certificate, and the proposer's
    /// only just after this node's own cold start.
    fn has_voting_quorum(&self) -> bool {
        let (context, links) = (&self.context, &self.links);
        let term_start = Height::new(context.cluster.get_epoch(), context.get_term(), 0);
        let restarting = self.get_restarting_nodes();
        let stalled =
            links.get_blocked_peers() | NodeSet::from_iter(self.is_blocked.then_some(context.node));
        links.has_quorum()
            && context.get_proposer().is_none_or(|proposer| {
                self.safety.get_certificates().get_newest_height() > term_start
                    || ((links.get_reachable() - restarting - stalled).len()
                        >= context.cluster.get_quorum()
                        && !(restarting.contains(proposer)
                            && self.safety.is_starting_cold(context.now)))
            })
    }

    fn poll_components(&mut self) {
        self.poll_certificates();
        self.dissemination
            .remove_expired(&self.context, &self.safety);
        if !self.must_catch_up() {
            let store = self.mempool.lend_store();
            (self.dissemination).fetch_missing(&mut self.context, &self.safety, &self.links, store);
        }
        if (self.dissemination)
            .poll_congestion(&self.context, self.mempool.is_lagging(&self.context))
        {
            self.mempool.record_congestion();
        }
        let uncongested_peers = self.links.take_uncongested_peers(&self.context);
        if !uncongested_peers.is_empty() && !self.pacemaker.is_progressing(&self.context) {
            (self.dissemination).renew_fetches(self.mempool.lend_store(), uncongested_peers);
        }
        let has_quorum = self.has_voting_quorum();
        (self.mempool).poll(&mut self.context, &self.safety, &self.links, has_quorum);

        let has_overdue_request = |replica: &Self| {
            let height = replica.dissemination.get_newest_height();
            (replica.mempool).has_overdue_request(&replica.context, &replica.safety, height)
        };
        if has_overdue_request(self) || !self.pacemaker.is_progressing(&self.context) {
            self.verify_newest_certificate();
        }
        let observations = Observations {
            silent_since: self.takeover.get_silent_since(&self.context),
            has_overdue_request: has_overdue_request(self),
            is_forwarding_ignored: self.mempool.is_forwarding_ignored(&self.context),
            is_lagging: self.mempool.is_lagging(&self.context),
            is_voting: self.safety.get_role() == Role::Voting,
            lost_nodes: self.get_lost_nodes(),
            has_quorum,
            is_sealed: self.safety.is_sealed() || self.is_draining(),
            newest_height: self.safety.get_certificates().get_newest_height(),
        };
        self.pacemaker
            .poll(&mut self.context, &self.links, &observations);
        let is_steady = self.pacemaker.get_complaint().is_none()
            && self.pacemaker.get_preferred_term().is_none()
            && has_quorum;
        let due = self.links.poll(&self.context, is_steady);
        self.send_heartbeats(due, None);
        self.advance_elections();
    }

    /// Drains the outbox. A message to this node itself is handled here, and may add more effects.
    fn collect_actions(&mut self, actions: &mut Vec<Action>) {
        while let Some(effect) = self.context.outbox.queue.pop_ready() {
            match effect {
                Effect::Action(action) => {
                    if let Action::Disconnect { peer, .. } = action {
                        self.links.mark_down(peer);
                        self.mempool.remove_peer(peer);
                    }
                    actions.push(action);
                }
                Effect::RangeSynced(start) => self.dissemination.record_synced_range(start),
                Effect::Send { to, message } => {
                    let peers = to & self.context.get_other_nodes();
                    (self.links).route_message(&mut self.context, peers, &message, actions);
                    if to.contains(self.context.node) {
                        self.handle_message(self.context.node, message);
                    }
                }
            }
        }
    }
}

impl StateMachine for Replica {
    fn handle_event(&mut self, now: Now, event: Event) -> Vec<Action> {
        (self.context.now, self.context.unix_us) = (now.monotonic, now.unix_us);
        self.dispatch_event(event);
        self.poll_planned_term();
        self.poll_drain();
        if self.is_checkpoint_requested && self.safety.is_publishing() {
            self.is_checkpoint_requested = false;
            let evidence = self.context.penalties.evidence.values().cloned().collect();
            self.safety
                .persist_checkpoint(&mut self.context.lend_to_safety(), evidence);
            self.mempool.persist_rate_limits(&mut self.context);
        }
        let mut actions = Vec::new();
        self.collect_actions(&mut actions);
        let is_progressing =
            self.pacemaker.is_progressing(&self.context) || self.is_planned_term_starting();
        (self.mempool).finish_event(
            &mut self.context,
            self.safety.get_chain(),
            &self.links,
            is_progressing,
            self.pacemaker.is_proposer_silent(),
            self.dissemination.has_backlog(),
        );
        self.collect_actions(&mut actions);
        actions.extend(self.schedule_keep_alives());
        actions
    }

    fn get_deadline(&self) -> Duration {
        let deadlines = [
            self.dissemination.get_deadline(),
            self.pacemaker.get_deadline(),
            self.mempool.get_deadline(&self.context),
            (self.get_proposer_deadlines()).and_then(|deadlines| deadlines.into_iter().min()),
            self.find_own_range().map(|(deadline, _)| deadline),
        ];
        (deadlines.into_iter().flatten()).fold(self.next_poll_at, Duration::min)
    }

    fn list_pending_requests(&self) -> Vec<Request> {
        self.safety.iter_pending_requests().cloned().collect()
    }

    fn get_counters(&self) -> Counters {
        self.context.counters
    }

    fn get_status(&self) -> Status {
        let (context, links) = (&self.context, &self.links);
        let decided = self.safety.get_decided();
        let (mut reachable, mut indirect_peers) =
            (links.get_reachable(), links.list_indirect_peer_statuses());
        if !self.pacemaker.is_progressing(context)
            && links.has_quorum()
            && !links.has_connected_quorum()
        {
            reachable -= indirect_peers.drain(..).map(|peer| peer.node).collect();
        }
        Status {
            role: self.safety.get_role(),
            is_sealed: self.safety.is_sealed(),
            non_voting_reason: self.find_non_voting_reason(),
            height: decided.get_height(),
            table: decided.get_table().clone(),
            view: decided.get_view().cloned(),
            previous_view: self.safety.get_previous_view().cloned(),
            signed_height: self.safety.get_signed_height(),
            term: context.get_term(),
            proposer: context.get_proposer(),
            standby: context.get_standby(),
            complaint: self.pacemaker.get_complaint(),
            peers: links.list_peer_statuses(),
            indirect_peers,
            reachable,
            clock_offset_ms: links.get_clock_offset_ms(),
            timestamp_lag: self.dissemination.measure_timestamp_lag(context),
            catch_up: self.catch_up.get_progress(),
            pending_request_count: self.safety.iter_pending_requests().count(),
            forwarded_request_count: self.mempool.get_submitted_count(),
            has_timed_out_request: self.mempool.has_timed_out_request(context.now),
            load: self.mempool.get_load(),
            evidence: context.penalties.evidence.values().cloned().collect(),
            closed_lanes: self.mempool.get_closed_lanes(),
            rate_limits: self.mempool.get_rate_limit_state(context),
            counters: context.counters,
        }
    }
}
