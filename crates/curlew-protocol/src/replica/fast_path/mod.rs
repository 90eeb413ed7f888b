//! Every node's part in the fast path: it follows a schedule, and accepts its broadcaster's proposals.

mod broadcasting;
mod supervising;

use std::time::Duration;

use curlew_types::{Author, Evidence, Height, NodeIndex, SignedProposal, WireRequest};

use self::broadcasting::Broadcaster;
use super::Replica;
use super::misbehavior::{Misbehavior, check_author};
use super::peers::Source;
use crate::fast_path::supervisor::Supervisor;
use crate::fast_path::{self, Schedule, TickClock, is_tick_height};
use crate::message::{Message, take_bundle};

/// After an escalation, an ingress forwards to the proposer for this long: its broadcaster may censor.
const BYPASS_DURATION: Duration = Duration::from_secs(5);

/// The newest schedule of the current term, and this node's part in it.
struct Delegation {
    schedule: Schedule,
    /// The broadcaster whose proposals this node accepts. `None` once they differ from the proposer's.
    regional_proposer: Option<NodeIndex>,
    /// Whether the time of the last tick has passed, or the proposer has taken over.
    has_ended: bool,
    bypass_until: Duration,
}

pub(super) struct FastPath {
    clock: TickClock,
    delegation: Option<Delegation>,
    /// `Some` while this node has ticks of the schedule to send or to build.
    broadcaster: Option<Broadcaster>,
    /// Used only by the proposer.
    supervisor: Supervisor,
}

impl FastPath {
    pub fn new(node_count: usize) -> Self {
        Self {
            clock: TickClock::new(node_count),
            delegation: None,
            broadcaster: None,
            supervisor: Supervisor::default(),
        }
    }

    /// Drops the state of the previous term.
    pub fn enter_term(&mut self) {
        (self.delegation, self.broadcaster, self.supervisor) = Default::default();
    }

    /// Returns whether this node is the proposer, and builds ticks instead of its own proposals.
    pub fn has_delegated(&self) -> bool {
        self.supervisor.has_delegated
    }

    pub fn note_escalation(&mut self, now: Duration) {
        if let Some(delegation) = &mut self.delegation {
            delegation.bypass_until = now + BYPASS_DURATION;
        }
    }

    fn get_schedule(&self) -> Option<Schedule> {
        self.delegation
            .as_ref()
            .map(|delegation| delegation.schedule)
    }

    fn find_schedule(&self, first_height: Height) -> Option<Schedule> {
        self.get_schedule()
            .filter(|schedule| schedule.first_height == first_height)
    }

    /// Returns the broadcaster that may propose `height` to this node.
    pub fn get_regional_proposer(&self, height: Height) -> Option<NodeIndex> {
        let delegation = self.delegation.as_ref()?;
        delegation
            .regional_proposer
            .filter(|_| delegation.schedule.contains_height(height))
    }
}

impl From<fast_path::Message> for Message {
    fn from(message: fast_path::Message) -> Self {
        Self::FastPath(Box::new(message))
    }
}

impl Replica {
    pub(super) fn handle_fast_path_message(
        &mut self,
        source: Source,
        message: fast_path::Message,
    ) -> Result<(), Misbehavior> {
        if !self.config.has_fast_path {
            return Ok(());
        }
        let sender = source.origin;
        match message {
            fast_path::Message::Schedule(schedule) => self.handle_schedule(sender, schedule)?,
            fast_path::Message::Forward(requests) => {
                self.enqueue_regional_requests(source, requests)
            }
            fast_path::Message::Batch(batch) => self.handle_batch(source, batch)?,
            fast_path::Message::Digests {
                first_height,
                tick,
                digests,
            } => self.handle_digests(sender, first_height, tick, digests),
            fast_path::Message::Accusation {
                first_height,
                accusation,
            } => self.handle_accusation(sender, first_height, accusation),
        }
        Ok(())
    }

    fn handle_schedule(
        &mut self,
        sender: NodeIndex,
        schedule: Schedule,
    ) -> Result<(), Misbehavior> {
        let Height { epoch, term, .. } = schedule.first_height;
        let is_current = (epoch, term) == (self.cluster.get_epoch(), self.terms.get_term());
        let Some(proposer) = self.terms.get_proposer().filter(|_| is_current) else {
            return Ok(());
        };
        check_author(sender, proposer)?;
        if !schedule.is_well_formed()
            || !schedule.broadcasters.contains(proposer)
            || self.has_extra_aggregator(schedule.aggregators)
        {
            return Err(Misbehavior::Malformed(
                "a schedule has an invalid first_height, start_us, tick_count, aggregators or broadcasters",
            ));
        }
        self.install_schedule(schedule);
        Ok(())
    }

    fn install_schedule(&mut self, schedule: Schedule) {
        if let Some(Delegation { schedule: held, .. }) = &mut self.fast_path.delegation
            && held.first_height >= schedule.first_height
        {
            if held.first_height == schedule.first_height {
                held.tick_count = held.tick_count.min(schedule.tick_count);
            }
        } else {
            let node = self.config.node;
            let regional_proposer = (schedule.broadcasters & self.get_region_members(node))
                .iter()
                .next();
            self.fast_path.broadcaster =
                (regional_proposer == Some(node)).then(|| Broadcaster::new(&schedule));
            self.fast_path.delegation = Some(Delegation {
                schedule,
                regional_proposer,
                has_ended: false,
                bypass_until: Duration::ZERO,
            });
        }
        self.detect_schedule_end();
    }

    /// Forwards this node's requests to the proposer once no tick can carry them any more.
    fn detect_schedule_end(&mut self) {
        let Some(Delegation {
            schedule,
            has_ended,
            ..
        }) = &mut self.fast_path.delegation
        else {
            return;
        };
        if self.stream.get_tip_height() >= schedule.get_end_height() {
            schedule.tick_count = 0;
        }
        let now = self.now.monotonic;
        let is_over = schedule.tick_count == 0
            || now >= schedule.get_tick_time(schedule.tick_count - 1, &self.fast_path.clock);
        if is_over && !std::mem::replace(has_ended, true) {
            self.ingress.restart_forwarding(now);
        }
    }

    /// Runs at every timer event.
    pub(super) fn advance_fast_path(&mut self) {
        self.detect_schedule_end();
        self.delegate_heights();
        self.broadcast_due_batch();
        self.build_complete_tick();
        self.finish_broadcasting();
    }

    /// Runs every `POLL_INTERVAL`.
    pub(super) fn poll_fast_path(&mut self) {
        if !self.config.has_fast_path {
            return;
        }
        let offset_us = self.links.get_median_clock_offset_us();
        let median_us = self.now.unix_us.saturating_sub_signed(offset_us);
        self.fast_path.clock.origin_us =
            median_us.saturating_sub(self.now.monotonic.as_micros() as u64);
        self.accuse_broadcasters();
        self.supervise_fast_path();
    }

    /// Sends operators' requests to the region's broadcaster, if ticks are running. Returns the other requests.
    pub(super) fn forward_to_broadcaster(
        &mut self,
        requests: Vec<WireRequest>,
    ) -> Vec<WireRequest> {
        let now = self.now.monotonic;
        let is_running = |delegation: &&Delegation| {
            let start = delegation.schedule.get_tick_time(0, &self.fast_path.clock);
            !delegation.has_ended && now >= start.max(delegation.bypass_until)
        };
        let delegation = self.fast_path.delegation.as_ref().filter(is_running);
        // The proposer fills its batches from its ordinary queues.
        let Some(broadcaster) = delegation
            .and_then(|delegation| delegation.regional_proposer)
            .filter(|node| Some(*node) != self.terms.get_proposer())
        else {
            return requests;
        };
        let (regional, others): (Vec<_>, Vec<_>) = requests
            .into_iter()
            .partition(|request| matches!(request.get_author(), Author::Operator(_)));
        let mut regional = regional.into_iter();
        while regional.len() > 0 {
            let message = fast_path::Message::Forward(take_bundle(&mut regional));
            self.outbox.send(broadcaster, message.into());
        }
        others
    }

    /// Returns whether `signed` must be ignored without blame: a faulty proposer can give honest
    /// nodes different schedules. Resolves a conflict with a stored proposal for the proposer.
    pub(super) fn is_unusable_tick_proposal(&mut self, signed: &SignedProposal) -> bool {
        let height = signed.header.height;
        if !self.config.has_fast_path || !is_tick_height(height) {
            return false;
        }
        let is_from_proposer = height.term == self.terms.get_term()
            && Some(signed.proposer) == self.terms.get_proposer();
        let regional_proposer = self.fast_path.get_regional_proposer(height);
        if !is_from_proposer && Some(signed.proposer) != regional_proposer {
            return true;
        }
        let has_conflict = |replica: &Self| {
            replica.proposals.get(height).is_some_and(|stored| {
                stored.signed.proposer != signed.proposer && !stored.is_copy(signed)
            })
        };
        if has_conflict(self) && regional_proposer.is_some() && signed.verify(&self.cluster).is_ok()
        {
            self.drop_regional_proposer(height);
        }
        has_conflict(self)
    }

    /// Follows only the proposer for the rest of the schedule that contains `height`.
    pub(super) fn drop_regional_proposer(&mut self, height: Height) {
        if let Some(node) = self.fast_path.get_regional_proposer(height)
            && Some(node) != self.terms.get_proposer()
            && let Some(delegation) = &mut self.fast_path.delegation
        {
            tracing::info!(%height, broadcaster = node, "the region's table differs: following the proposer");
            delegation.regional_proposer = None;
            self.proposals
                .remove_signed_by(node, self.acceptor.get_decided().get_height());
            self.clear_stream();
            self.voting.has_backlog = true;
        }
    }

    /// Returns whether `evidence` may name an honest broadcaster, which can build a tick again after a restart.
    pub(super) fn is_broadcaster_evidence(&self, evidence: &Evidence) -> bool {
        let Evidence::Proposals(signed, _) = evidence else {
            return false;
        };
        let height = signed.header.height;
        self.config.has_fast_path
            && is_tick_height(height)
            && (height.term, Some(signed.proposer))
                != (self.terms.get_term(), self.terms.get_proposer())
    }
}
