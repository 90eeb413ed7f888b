//! A broadcaster sends its region's batches, joins those of all regions, and proposes the result locally.

use std::time::Duration;

use curlew_types::{
    Author, Header, Height, NodeIndex, NodeSet, Request, SignedProposal, WireRequest,
    compute_batch_hash, verify_requests,
};

use crate::fast_path::assembler::{Assembler, MAX_BUFFERED_TICK_COUNT};
use crate::fast_path::{
    Accusation, Batch, LATENESS_TOLERANCE, MISSING_BATCH_MARGIN, Message, Schedule, Tick,
};
use crate::message::{count_request_bytes, is_direct_height};
use crate::proposer::queue::FairQueue;
use crate::replica::Replica;
use crate::replica::misbehavior::Misbehavior;
use crate::replica::peers::Source;
use crate::replica::voting::{MAX_BATCH_BYTES, UNMETERED_UNCERTIFIED_BYTES};

/// A broadcaster stops adding requests to a batch once they total this many bytes.
const REGIONAL_BATCH_BYTES: usize = 64 << 10;

/// A batch that is missing for this many repairs in a row makes its sender late.
const MAX_REPAIR_COUNT: u32 = 4;

pub(super) struct Broadcaster {
    queue: FairQueue,
    /// The tick of this node's next batch.
    next_tick: Tick,
    empty_since: Tick,
    /// The previous batch, unless it was empty.
    unrepeated: Option<Batch>,
    pub assembler: Assembler,
    /// The height of the last released tick that has a header.
    parent: Height,
    sent_accusation: Accusation,
}

impl Broadcaster {
    pub fn new(schedule: &Schedule) -> Self {
        Self {
            queue: FairQueue::default(),
            next_tick: 0,
            empty_since: 0,
            unrepeated: None,
            assembler: Assembler::new(schedule.broadcasters),
            parent: schedule.get_parent_height(),
            sent_accusation: Accusation::default(),
        }
    }

    pub fn get_next_tick(&self) -> Tick {
        self.next_tick
    }

    fn take_batch(&mut self, now: Duration) -> Vec<(NodeIndex, WireRequest)> {
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < REGIONAL_BATCH_BYTES
            && let Some((sender, request)) = self.queue.pop(now)
        {
            byte_count += request.get_bytes().len();
            batch.push((sender, request));
        }
        batch
    }
}

impl Replica {
    fn get_broadcaster(&self) -> Option<(Schedule, &Broadcaster)> {
        self.fast_path
            .get_schedule()
            .zip(self.fast_path.broadcaster.as_ref())
    }

    pub(in crate::replica) fn get_fast_path_deadline(&self) -> Option<Duration> {
        if self.can_release_tick() {
            return Some(Duration::ZERO);
        }
        self.get_broadcast_deadline()
    }

    fn get_broadcast_deadline(&self) -> Option<Duration> {
        let (schedule, broadcaster) = self.get_broadcaster()?;
        let tick_limit = broadcaster.assembler.get_next_tick() + MAX_BUFFERED_TICK_COUNT / 2;
        (broadcaster.next_tick < schedule.tick_count.min(tick_limit))
            .then(|| schedule.get_tick_time(broadcaster.next_tick, &self.fast_path.clock))
    }

    /// Returns when `sender`'s batch for `tick` should arrive, allowing for this node's own lag.
    fn estimate_arrival(&self, schedule: &Schedule, sender: NodeIndex, tick: Tick) -> Duration {
        schedule.get_tick_time(tick, &self.fast_path.clock)
            + self.links.estimate_round_trip(sender) / 2
            + self.terms.get_lag_allowance()
    }

    pub(super) fn enqueue_regional_requests(&mut self, source: Source, requests: Vec<WireRequest>) {
        let is_member = self
            .get_region_members(self.config.node)
            .contains(source.origin);
        let mut redundant_bytes = 0;
        for request in requests {
            if let Some(broadcaster) = &mut self.fast_path.broadcaster
                && is_member
                && matches!(request.get_author(), Author::Operator(_))
                && !self.stream.is_proposed(&request)
            {
                self.peer_quotas
                    .credit_messages(NodeSet::from_node(source.peer), 1);
                broadcaster
                    .queue
                    .push(source.origin, request, self.now.monotonic);
            } else {
                redundant_bytes += request.get_bytes().len();
            }
        }
        self.charge_redundant_bytes(source, redundant_bytes);
    }

    pub(super) fn broadcast_due_batch(&mut self) {
        let (now, others) = (self.now.monotonic, self.get_other_nodes());
        let is_due = self
            .get_broadcast_deadline()
            .is_some_and(|deadline| now >= deadline);
        let Some((schedule, mut broadcaster)) = self
            .fast_path
            .get_schedule()
            .zip(self.fast_path.broadcaster.take_if(|_| is_due))
        else {
            return;
        };
        let entries = match &mut self.proposer {
            Some(proposer) => proposer.take_batch(self.stream.get_tip_table(), now),
            None => broadcaster.take_batch(now),
        };
        let requests =
            self.verify_queued_requests(entries, |peer| broadcaster.queue.remove_peer(peer));
        let (tick, empty_since) = (broadcaster.next_tick, broadcaster.empty_since);
        let batch = Batch {
            first_height: schedule.first_height,
            empty_since,
            tick,
            requests: requests.iter().map(Request::to_wire).collect(),
        };
        if let Some(previous) = broadcaster.unrepeated.take() {
            // The transport's repair takes a round trip, and would block every later tick.
            let peers = broadcaster.assembler.get_lossy_senders(now);
            self.outbox
                .multicast(peers & others, Message::Batch(previous).into());
        }
        broadcaster.unrepeated = (!requests.is_empty()).then(|| batch.clone());
        self.outbox
            .multicast(schedule.broadcasters & others, Message::Batch(batch).into());
        broadcaster.next_tick += 1;
        if !requests.is_empty() {
            broadcaster.empty_since = broadcaster.next_tick;
        }
        broadcaster
            .assembler
            .insert_batch(self.config.node, empty_since, tick, requests, now);
        self.fast_path.broadcaster = Some(broadcaster);
    }

    pub(super) fn handle_batch(&mut self, source: Source, batch: Batch) -> Result<(), Misbehavior> {
        let (sender, now) = (source.origin, self.now.monotonic);
        let Some((schedule, _)) = self.get_broadcaster().filter(|(schedule, broadcaster)| {
            schedule.first_height == batch.first_height
                && broadcaster.assembler.can_insert(sender, batch.tick)
        }) else {
            // Acceptors may have signed a batch that was in flight at the takeover. This spares their nacks.
            return match (&self.proposer, &self.fast_path.broadcaster) {
                (Some(_), None) => {
                    self.enqueue_requests(source, batch.requests, crate::proposer::Class::Urgent)
                }
                _ => Ok(()),
            };
        };
        self.peer_quotas
            .credit_messages(NodeSet::from_node(sender), 1);
        let is_late =
            now > self.estimate_arrival(&schedule, sender, batch.tick) + LATENESS_TOLERANCE;
        self.counters.ed25519_verification_count += batch.requests.len() as u64;
        // Keeps the order, on which the tick's `batch_hash` depends.
        let requests = verify_requests(batch.requests, &self.cluster)?;
        if let Some(Broadcaster { assembler, .. }) = &mut self.fast_path.broadcaster {
            assembler.insert_batch(sender, batch.empty_since, batch.tick, requests, now);
            if is_late {
                assembler.note_late_batch(sender, self.fast_path.clock.interval, now);
            }
        }
        Ok(())
    }

    /// Returns whether the next tick is complete, and either buildable or no longer needed.
    fn can_release_tick(&self) -> bool {
        self.get_broadcaster()
            .is_some_and(|(schedule, broadcaster)| {
                let is_building = self
                    .fast_path
                    .get_regional_proposer(schedule.first_height)
                    .is_some();
                let is_stream_ready = self.stream.get_tip_height() >= broadcaster.parent
                    && self.stream.get_byte_count() <= UNMETERED_UNCERTIFIED_BYTES
                    && !self.is_disk_behind();
                broadcaster.assembler.get_next_tick() < schedule.tick_count
                    && broadcaster.assembler.is_tick_complete()
                    && (is_stream_ready || !is_building)
            })
    }

    /// Releases one tick per event, so that its proposal and vote leave before the next build.
    pub(super) fn build_complete_tick(&mut self) {
        let can_release = self.can_release_tick();
        let (true, Some(schedule), Some(broadcaster), Some(proposer)) = (
            can_release,
            self.fast_path.get_schedule(),
            &mut self.fast_path.broadcaster,
            self.terms.get_proposer(),
        ) else {
            return;
        };
        let tick = broadcaster.assembler.get_next_tick();
        let height = schedule.get_tick_height(tick, &self.fast_path.clock);
        let requests = broadcaster.assembler.pop_tick();
        if is_direct_height(height) {
            let message = Message::Digests {
                first_height: schedule.first_height,
                tick,
                digests: broadcaster.assembler.list_digests(),
            };
            self.outbox.send(proposer, message.into());
        } else if requests.is_empty() {
            return;
        }
        let parent = std::mem::replace(&mut broadcaster.parent, height);
        if parent == self.stream.get_tip_height()
            && self.fast_path.get_regional_proposer(height).is_some()
        {
            self.propose_tick(&schedule, tick, requests);
        }
    }

    /// Joins `requests` into the stream's tip. Every broadcaster with the same batches gets the same header.
    fn propose_tick(&mut self, schedule: &Schedule, tick: Tick, mut requests: Vec<Request>) {
        let height = schedule.get_tick_height(tick, &self.fast_path.clock);
        let batch: Vec<WireRequest> = requests.iter().map(Request::to_wire).collect();
        if count_request_bytes(&batch) > MAX_BATCH_BYTES {
            return self.abort_schedule("a tick exceeds the size limit of a proposal");
        }
        requests.retain(|request| !self.stream.is_proposed(request));
        let parent = self.stream.get_tip_height();
        let header = self.stream.append_batch(&requests, |root| Header {
            cluster_hash: self.cluster.get_hash(),
            height,
            timestamp_us: schedule.get_timestamp_us(tick, &self.fast_path.clock),
            root,
        });
        let signed = SignedProposal::sign(
            header,
            parent,
            compute_batch_hash(batch.iter().map(WireRequest::get_id)),
            schedule.aggregators,
            self.config.node,
            &*self.config.signer,
        );
        if self.is_unusable_tick_proposal(&signed) {
            return;
        }
        self.distribute_tick(schedule, &signed, &batch);
        self.store_proposal(&signed, Some(batch));
        self.finish_link(&signed, &requests);
        self.voting.has_backlog = self.proposals.find_next(&self.stream).is_some();
    }

    /// Gives up the role after the last tick.
    pub(super) fn finish_broadcasting(&mut self) {
        if let Some(schedule) = self.fast_path.get_schedule()
            && let Some(broadcaster) = self
                .fast_path
                .broadcaster
                .take_if(|broadcaster| broadcaster.assembler.get_next_tick() >= schedule.tick_count)
        {
            self.resume_proposing(&schedule, &broadcaster.assembler);
        }
    }

    /// Tells the proposer whose batches are missing or too often late.
    pub(super) fn accuse_broadcasters(&mut self) {
        let Some(((schedule, broadcaster), proposer)) =
            self.get_broadcaster().zip(self.terms.get_proposer())
        else {
            return;
        };
        let assembler = &broadcaster.assembler;
        let find_overdue = |timeout_count: u32| -> NodeSet {
            let is_overdue = |sender: &NodeIndex| {
                let timeout = self.links.estimate_round_trip(*sender) + MISSING_BATCH_MARGIN;
                let arrival = self.estimate_arrival(&schedule, *sender, assembler.get_next_tick());
                *sender != self.config.node
                    && self.now.monotonic >= arrival + timeout * timeout_count
            };
            assembler
                .iter_awaited_senders()
                .filter(is_overdue)
                .collect()
        };
        let accusation = Accusation {
            late: assembler.get_late_senders() | find_overdue(MAX_REPAIR_COUNT),
            missing: find_overdue(1),
        };
        if let Some(broadcaster) = &mut self.fast_path.broadcaster
            && std::mem::replace(&mut broadcaster.sent_accusation, accusation) != accusation
            && accusation != Accusation::default()
        {
            let message = Message::Accusation {
                first_height: schedule.first_height,
                accusation,
            };
            self.outbox.send(proposer, message.into());
        }
    }
}
