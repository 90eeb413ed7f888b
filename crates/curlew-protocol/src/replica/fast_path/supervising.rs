//! The proposer starts schedules, watches them, and takes over when they fail.

use std::time::Duration;

use curlew_types::{Hash, Height, NodeIndex, NodeSet, Request, SignedProposal, WireRequest};

use crate::fast_path::assembler::Assembler;
use crate::fast_path::supervisor::MIN_RETRY_DELAY;
use crate::fast_path::{Accusation, MAX_TICK_COUNT, Message, Schedule, Tick};
use crate::replica::Replica;

/// The start and the planned end of a schedule are announced this long ahead.
const ANNOUNCEMENT_LEAD: Duration = Duration::from_millis(200);
/// A schedule is repeated at this interval, for nodes that have restarted or reconnected.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The proposer takes over if a tick that it has built is uncertified for this long.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_millis(320);

impl Replica {
    pub(super) fn supervise_fast_path(&mut self) {
        let now = self.now.monotonic;
        if self.proposer.is_none() {
            return;
        }
        let Some(schedule) = self.get_supervised_schedule() else {
            // Early in a term, the votes of remote regions have not arrived yet.
            let first_start_at = self.terms.get_entry_time() + MIN_RETRY_DELAY;
            if now >= self.fast_path.supervisor.retry_at.max(first_start_at)
                && self.may_propose()
                && self.terms.is_progressing(now)
            {
                self.start_schedule();
            }
            return;
        };
        let wait = self
            .fast_path
            .supervisor
            .measure_certificate_wait(self.certificates.get_newest_height(), now);
        if wait >= CERTIFICATE_TIMEOUT + self.terms.get_lag_allowance()
            || self.terms.is_stalled(now)
        {
            if let Some((accuser, accused, time)) = self.fast_path.supervisor.suspicion
                && now < time + CERTIFICATE_TIMEOUT
            {
                self.blame_broadcasters(&schedule, accuser, accused);
            }
            self.abort_schedule("no certificate has formed");
        } else if now >= self.fast_path.supervisor.announce_at {
            self.announce_schedule(schedule);
            if self.choose_roles().1.len() > schedule.broadcasters.len() {
                self.shorten_schedule("another region can broadcast");
            }
        }
    }

    /// Returns the schedule that this node has started as proposer, until its takeover.
    fn get_supervised_schedule(&self) -> Option<Schedule> {
        self.fast_path
            .get_schedule()
            .filter(|_| self.proposer.is_some() && self.fast_path.broadcaster.is_some())
    }

    /// Returns this node and the peers that have recently sent it a vote.
    fn get_direct_voters(&self) -> NodeSet {
        let is_voter = |node: &NodeIndex| {
            self.proposer
                .as_ref()
                .is_some_and(|proposer| proposer.aggregators.is_voter(*node, self.now.monotonic))
        };
        self.links
            .get_peers()
            .iter()
            .filter(is_voter)
            .chain([self.config.node])
            .collect()
    }

    /// Returns an aggregator for each region with a voter, and those of them that may broadcast.
    fn choose_roles(&self) -> (NodeSet, NodeSet) {
        let (supervisor, now) = (&self.fast_path.supervisor, self.now.monotonic);
        let (voters, current) = (
            self.get_direct_voters(),
            self.proposals.get_newest_aggregators(),
        );
        let get_rank = |node: &NodeIndex| {
            (
                *node != self.config.node,
                supervisor.is_suspended(*node, now),
                supervisor.get_dispute_count(*node),
                !current.contains(*node),
            )
        };
        let aggregators: NodeSet = (0..self.cluster.get_region_count())
            .filter_map(|region| {
                (voters & self.cluster.get_region_nodes(region))
                    .iter()
                    .min_by_key(get_rank)
            })
            .collect();
        let broadcasters = aggregators
            .iter()
            .filter(|node| !supervisor.is_suspended(*node, now))
            .collect();
        (aggregators, broadcasters)
    }

    fn start_schedule(&mut self) {
        let (aggregators, broadcasters) = self.choose_roles();
        let members = broadcasters
            .iter()
            .fold(NodeSet::default(), |members, node| {
                members | self.get_region_members(node)
            });
        let has_quorum = (members & self.get_direct_voters()).len() >= self.cluster.get_quorum();
        let Some(proposer) = self.proposer.as_ref().filter(|_| has_quorum) else {
            return;
        };
        let now = self.now.monotonic;
        let schedule = Schedule {
            first_height: Schedule::find_first_height(proposer.get_height()),
            start_us: self.fast_path.clock.origin_us + (now + ANNOUNCEMENT_LEAD).as_micros() as u64,
            tick_count: MAX_TICK_COUNT,
            aggregators,
            broadcasters,
        };
        tracing::info!(first_height = %schedule.first_height, ?broadcasters, "starting the fast path");
        self.fast_path.supervisor.note_start(now);
        self.announce_schedule(schedule);
    }

    fn announce_schedule(&mut self, schedule: Schedule) {
        self.fast_path.supervisor.announce_at = self.now.monotonic + ANNOUNCEMENT_INTERVAL;
        self.outbox
            .multicast(self.get_other_nodes(), Message::Schedule(schedule).into());
        self.install_schedule(schedule);
    }

    /// At the time of tick 0, proposes its parent. Both then reach the acceptors at about the same time.
    pub(super) fn delegate_heights(&mut self) {
        let is_due = |schedule: &Schedule| {
            !self.fast_path.has_delegated()
                && self.now.monotonic >= schedule.get_tick_time(0, &self.fast_path.clock)
        };
        let Some(schedule) = self.get_supervised_schedule().filter(is_due) else {
            return;
        };
        let is_ready =
            self.may_propose() && self.stream.get_tip_height() < schedule.get_parent_height();
        let Some(mut proposer) = self.proposer.take_if(|_| is_ready) else {
            return self.abort_schedule("this node may not propose");
        };
        proposer.skip_to_height(schedule.get_parent_height());
        self.propose_batch(&mut proposer);
        self.proposer = Some(proposer);
        self.fast_path.supervisor.has_delegated = true;
    }

    /// As the proposer, sends a tick as an ordinary proposal to the nodes that no broadcaster serves.
    pub(super) fn distribute_tick(
        &mut self,
        schedule: &Schedule,
        signed: &SignedProposal,
        batch: &[WireRequest],
    ) {
        let (height, now) = (signed.header.height, self.now.monotonic);
        if let Some(proposer) = &mut self.proposer {
            proposer.note_tick(height, now);
            self.fast_path.supervisor.note_tick(height, now);
            let recipients = (schedule.aggregators - schedule.broadcasters)
                | proposer.aggregators.get_direct_nodes(now);
            self.distribute_proposal(signed, batch, recipients);
        }
    }

    pub(super) fn handle_digests(
        &mut self,
        sender: NodeIndex,
        first_height: Height,
        tick: Tick,
        digests: Vec<Hash>,
    ) {
        let Some(schedule) = self.find_reported_schedule(sender, first_height) else {
            return;
        };
        if sender == self.config.node {
            return self.fast_path.supervisor.record_digests(tick, digests);
        }
        let accused =
            self.fast_path
                .supervisor
                .find_equivocators(schedule.broadcasters, tick, &digests);
        if !accused.is_empty() {
            self.blame_broadcasters(&schedule, sender, accused);
            self.abort_schedule("the tables differ");
        }
    }

    pub(super) fn handle_accusation(
        &mut self,
        sender: NodeIndex,
        first_height: Height,
        accusation: Accusation,
    ) {
        let Some(schedule) = self.find_reported_schedule(sender, first_height) else {
            return;
        };
        let (late, missing) = (
            accusation.late & schedule.broadcasters,
            accusation.missing & schedule.broadcasters,
        );
        if !late.is_empty() {
            self.blame_broadcasters(&schedule, sender, late);
            self.shorten_schedule("batches are late");
        }
        if missing.is_empty() {
            return;
        }
        if sender == self.config.node || self.get_supervised_schedule().is_none() {
            self.blame_broadcasters(&schedule, sender, missing);
            self.abort_schedule("a batch is missing");
        } else {
            // A quorum may not need the accuser's region.
            self.fast_path.supervisor.suspicion = Some((sender, missing, self.now.monotonic));
        }
    }

    fn find_reported_schedule(&self, sender: NodeIndex, first_height: Height) -> Option<Schedule> {
        self.fast_path
            .find_schedule(first_height)
            .filter(|schedule| self.proposer.is_some() && schedule.broadcasters.contains(sender))
    }

    fn blame_broadcasters(&mut self, schedule: &Schedule, accuser: NodeIndex, accused: NodeSet) {
        // Whoever accuses this node, or most broadcasters, is the likelier cause.
        let is_credible =
            !accused.contains(self.config.node) && accused.len() * 2 <= schedule.broadcasters.len();
        let blamed = if is_credible {
            accused
        } else {
            NodeSet::from_node(accuser)
        } & self.get_other_nodes();
        self.fast_path
            .supervisor
            .blame_nodes(accuser, blamed, self.now.monotonic);
    }

    /// Ends the schedule at a tick that every node learns in time, so no request is delayed.
    fn shorten_schedule(&mut self, reason: &'static str) {
        if let Some((schedule, broadcaster)) = self
            .get_supervised_schedule()
            .zip(self.fast_path.broadcaster.as_ref())
            && schedule.tick_count == MAX_TICK_COUNT
        {
            tracing::info!(reason, "ending the fast path");
            let lead = ANNOUNCEMENT_LEAD.div_duration_f32(self.fast_path.clock.interval) as Tick;
            let tick_count = MAX_TICK_COUNT.min(broadcaster.get_next_tick() + lead);
            self.announce_schedule(Schedule {
                tick_count,
                ..schedule
            });
        }
    }

    /// Takes over at once, if this node is the proposer.
    pub(super) fn abort_schedule(&mut self, reason: &'static str) {
        if let Some(schedule) = self.get_supervised_schedule() {
            tracing::info!(reason, "aborting the fast path");
            self.announce_schedule(Schedule {
                tick_count: 0,
                ..schedule
            });
            self.finish_broadcasting();
        }
    }

    /// Continues the stream from the last tick. After an abort the acceptors' tips differ, so
    /// the stream restarts from the decided view.
    pub(super) fn resume_proposing(&mut self, schedule: &Schedule, assembler: &Assembler) {
        if let Some(proposer) = &mut self.proposer {
            proposer.carry_over(assembler.iter_buffered_requests().map(Request::to_wire));
            if schedule.tick_count == 0 {
                proposer.restart_above(schedule.get_end_height());
            } else {
                proposer.skip_to_height(schedule.get_end_height());
            }
            self.fast_path.supervisor.note_end(self.now.monotonic);
        }
    }
}
