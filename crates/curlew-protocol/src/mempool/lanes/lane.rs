//! One node's lane, as this node knows it. The bodies are pinned in the [`BatchStore`].

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::time::Duration;

use curlew_types::{Height, MAX_REQUEST_BYTES, NodeIndex, NodeSet, Request};

use crate::context::Context;
use crate::mempool::{Batch, BatchStore, Unusable};
use crate::message::{BatchBody, LaneHeader, LaneRange, MAX_LANE_LENGTH};
use crate::misbehavior::Misbehavior;
use crate::outbox::Transmissions;
use crate::tuning::RETRY_TIMEOUT;

/// An owner adds no batch while those above its base have this size.
pub(super) const MAX_LANE_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Unproposed,
    /// The chain's table at this height holds the batch.
    Proposed(Height),
    /// The proposer need not propose any of its requests.
    Settled,
}

pub(super) struct Entry {
    pub header: LaneHeader,
    pub byte_count: usize,
    pub received_at: Duration,
    /// The nodes that have reported this position.
    pub holders: NodeSet,
    /// When `holders` became a quorum.
    pub reported_at: Option<Duration>,
    pub stage: Stage,
    /// The `proposer_change_count` at which this node, as the proposer, last took the batch.
    taken_at_change: u64,
    pub transmissions: Transmissions,
}

pub(super) struct Lane {
    base: u64,
    /// The header that has raised `base` last.
    base_header: Option<LaneHeader>,
    /// By position, all above `base`.
    entries: BTreeMap<u64, Entry>,
    /// This node has verified every entry up to here.
    verified_position: u64,
    /// The range that each node has reported last.
    reports: Vec<Option<LaneRange>>,
    next_lookup_at: Duration,
}

impl Lane {
    pub fn new(node_count: usize) -> Self {
        Self {
            base: 0,
            base_header: None,
            entries: BTreeMap::new(),
            verified_position: 0,
            reports: vec![None; node_count],
            next_lookup_at: Duration::ZERO,
        }
    }

    pub fn get_base(&self) -> u64 {
        self.base
    }

    /// Returns the proof of the base, if that is above `position`.
    pub fn get_base_header_above(&self, position: u64) -> Option<&LaneHeader> {
        (self.base_header.as_ref()).filter(|header| header.base > position)
    }

    pub fn get_entry(&self, position: u64) -> Option<&Entry> {
        self.entries.get(&position)
    }

    pub fn get_entry_mut(&mut self, position: u64) -> Option<&mut Entry> {
        self.entries.get_mut(&position)
    }

    pub fn get_last_entry(&self) -> Option<&Entry> {
        self.entries.values().next_back()
    }

    /// Returns a header for `position` whose signature has been verified.
    pub fn find_header(&self, position: u64) -> Option<&LaneHeader> {
        (self.get_entry(position).map(|entry| &entry.header))
            .or((self.base_header.as_ref()).filter(|header| header.position == position))
    }

    /// Returns the highest position that the owner is known to have signed.
    pub fn get_highest_position(&self) -> u64 {
        let headers = [
            self.get_last_entry().map(|entry| &entry.header),
            self.base_header.as_ref(),
        ];
        let positions = headers.into_iter().flatten().map(|header| header.position);
        positions.max().unwrap_or(0)
    }

    pub fn get_verified_position(&self) -> u64 {
        self.verified_position
    }

    pub fn get_verified_range(&self) -> LaneRange {
        LaneRange::new(self.base, self.verified_position)
    }

    /// Returns the position before the first gap.
    pub fn find_last_contiguous(&self) -> u64 {
        let first = self.verified_position + 1;
        let held = (self.entries.range(first..).zip(first..))
            .take_while(|((position, _), expected)| *position == expected);
        self.verified_position + held.count() as u64
    }

    pub fn iter_positions(&self) -> impl Iterator<Item = u64> {
        self.entries.keys().copied()
    }

    /// Iterates over the nodes whose reports are not at or shortly before `position`, each with its
    /// lead. A node whose report has unknown high bits counts as `MAX_LANE_LENGTH` ahead.
    pub fn iter_leads(&self, position: u64) -> impl Iterator<Item = (NodeIndex, u64)> {
        (0..).zip(&self.reports).filter_map(move |(node, report)| {
            let lag = u64::from((position as u16).wrapping_sub((*report)?.last));
            (lag > MAX_LANE_LENGTH || self.base_header.is_none())
                .then(|| (node, ((1 << u16::BITS) - lag).min(MAX_LANE_LENGTH)))
        })
    }

    /// Iterates over the verified entries that are not settled.
    pub fn iter_unsettled(&self) -> impl Iterator<Item = &Entry> + Clone {
        (self.entries.range(..=self.verified_position))
            .map(|(_, entry)| entry)
            .filter(|entry| entry.stage != Stage::Settled)
    }

    pub fn is_settled(&self, position: u64) -> bool {
        position <= self.base
            || (self.get_entry(position)).is_some_and(|entry| entry.stage == Stage::Settled)
    }

    /// Records a valid header of this lane.
    pub fn record_header(&mut self, store: &mut BatchStore, header: &LaneHeader) {
        if header.base > self.base || self.base_header.is_none() {
            self.base_header = Some(header.clone());
            self.raise_base(store, header.base);
        }
    }

    pub fn raise_base(&mut self, store: &mut BatchStore, base: u64) {
        self.base = self.base.max(base);
        self.verified_position = self.verified_position.max(base);
        for (_, entry) in self.entries.extract_if(..=base, |_, _| true) {
            store.unpin_body(&entry.header.batch_id);
        }
    }

    pub fn remove_entries(&mut self, store: &mut BatchStore) {
        self.verified_position = self.base;
        for entry in std::mem::take(&mut self.entries).into_values() {
            store.unpin_body(&entry.header.batch_id);
        }
    }

    /// Adds the batch of a recorded `header`. Above the memory limit, the highest positions are dropped,
    /// so a faulty owner cannot keep some nodes from taking the lowest.
    pub fn insert_batch(
        &mut self,
        context: &Context,
        store: &mut BatchStore,
        header: LaneHeader,
        body: &BatchBody,
    ) {
        let position = header.position;
        if position <= self.base || self.entries.contains_key(&position) {
            return;
        }
        store.pin_body(body, context.now);
        let mut entry = Entry {
            header,
            byte_count: body.get_byte_count(),
            received_at: context.now,
            holders: NodeSet::default(),
            reported_at: None,
            stage: Stage::Unproposed,
            taken_at_change: 0,
            transmissions: Transmissions::default(),
        };
        for (node, report) in (0..).zip(&self.reports) {
            if report.is_some_and(|report| report.contains(position)) {
                entry.add_holder(context, store, node);
            }
        }
        self.entries.insert(position, entry);
        while self.count_bytes() > MAX_LANE_BYTES + 2 * MAX_REQUEST_BYTES
            && let Some((position, entry)) = self.entries.pop_last()
        {
            store.unpin_body(&entry.header.batch_id);
            self.verified_position = self.verified_position.min(position - 1);
        }
    }

    fn count_bytes(&self) -> usize {
        self.entries.values().map(|entry| entry.byte_count).sum()
    }

    /// Returns whether the report completes a quorum for an entry.
    pub fn record_report(
        &mut self,
        context: &Context,
        store: &mut BatchStore,
        node: NodeIndex,
        report: LaneRange,
    ) -> bool {
        let mut has_new_quorum = false;
        let previous = self.reports[usize::from(node)].replace(report);
        if previous != Some(report) {
            // A report arrives from each node for each lane, so only the new positions are visited.
            let is_new = |position| previous.is_none_or(|previous| !previous.contains(position));
            let entries = self.entries.iter_mut().rev();
            for (&position, entry) in entries.take_while(|(position, _)| is_new(**position)) {
                has_new_quorum |=
                    report.contains(position) && entry.add_holder(context, store, node);
            }
        }
        has_new_quorum
    }

    /// Returns the first entry before any gap whose verification has not begun.
    pub fn find_unverified(&self, store: &BatchStore) -> Option<&Entry> {
        let first = self.verified_position + 1;
        (self.entries.range(first..).zip(first..))
            .map_while(|((position, entry), expected)| (*position == expected).then_some(entry))
            .find(|entry| store.is_unverified(&entry.header.batch_id))
    }

    pub fn count_unsettled_bytes(&self, positions: impl RangeBounds<u64>) -> usize {
        (self.entries.range(positions))
            .filter(|(_, entry)| entry.stage != Stage::Settled)
            .map(|(_, entry)| entry.byte_count)
            .sum()
    }

    /// Moves the verified position over the batches that `store` has verified. Returns whether it differs
    /// from this node's own report. An invalid batch stops the lane until its owner raises the base.
    pub fn advance_verified(&mut self, context: &mut Context, store: &mut BatchStore) -> bool {
        while let Some(entry) = self.entries.get_mut(&(self.verified_position + 1)) {
            let batch = match store.get_batch(&entry.header.batch_id) {
                Ok(batch) if is_allowed_in_lane(batch) => batch,
                Err(Unusable::NotVerifiedYet) => break,
                _ => {
                    if std::mem::replace(&mut entry.stage, Stage::Settled) != Stage::Settled {
                        let cause = "a lane's batch holds an invalid request or a node's record";
                        context.ban_peer(entry.header.owner, Misbehavior::Malformed(cause));
                    }
                    break;
                }
            };
            // A proposal has named it first, so its decided requests are unverified and may be invalid.
            if batch.get_id() != entry.header.batch_id {
                entry.stage = Stage::Settled;
            }
            self.verified_position += 1;
        }
        let report = self.get_verified_range();
        let is_changed = self.base_header.is_some()
            && self.reports[usize::from(context.node)].is_none_or(|own| own.last != report.last);
        if is_changed {
            self.record_report(context, store, context.node, report);
        }
        is_changed
    }

    /// Appends the verified batches that a quorum has reported, each once in `term`.
    pub fn take_reported(
        &mut self,
        store: &BatchStore,
        proposer_change_count: u64,
        batches: &mut Vec<(NodeIndex, Batch)>,
    ) {
        for (_, entry) in self.entries.range_mut(..=self.verified_position) {
            if entry.reported_at.is_some()
                && entry.stage != Stage::Settled
                && std::mem::replace(&mut entry.taken_at_change, proposer_change_count)
                    != proposer_change_count
            {
                let batch = store.get_batch(&entry.header.batch_id).ok();
                batches.extend(batch.map(|batch| (entry.header.owner, batch.clone())));
            }
        }
    }

    pub fn update_stages(&mut self, mut get_stage: impl FnMut(&Entry) -> Stage) {
        (self.entries.values_mut()).for_each(|entry| entry.stage = get_stage(entry));
    }

    /// Makes the next [`Self::look_up_requests`] due.
    pub fn expedite_lookup(&mut self) {
        self.next_lookup_at = Duration::ZERO;
    }

    /// Finds the stages of the first batches that no proposal was seen to name. Without a quorum's reports
    /// only this node's own are looked up, or an owner could cause any number of lookups.
    pub fn look_up_requests(
        &mut self,
        context: &Context,
        store: &BatchStore,
        find_stage: impl Fn(&[Request]) -> Stage,
    ) {
        if context.now < self.next_lookup_at {
            return;
        }
        for (_, entry) in self.entries.range_mut(..=self.verified_position) {
            if entry.stage != Stage::Unproposed {
                continue;
            }
            if entry.reported_at.is_none() && entry.header.owner != context.node {
                return;
            }
            match (store.get_batch(&entry.header.batch_id))
                .map(|batch| find_stage(batch.get_requests()))
            {
                Ok(stage @ Stage::Proposed(_)) if entry.reported_at.is_some() => {
                    entry.stage = stage
                }
                Ok(Stage::Settled) => entry.stage = Stage::Settled,
                _ => {
                    self.next_lookup_at = context.now + RETRY_TIMEOUT / 2;
                    return;
                }
            }
        }
    }
}

impl Entry {
    /// Returns whether `node` completes a quorum.
    fn add_holder(&mut self, context: &Context, store: &mut BatchStore, node: NodeIndex) -> bool {
        let completes_quorum = self.holders.insert(node)
            && self.reported_at.is_none()
            && self.holders.len() >= context.cluster.get_quorum();
        if completes_quorum {
            self.reported_at = Some(context.now);
            store.mark_replicated(&self.header.batch_id);
        }
        completes_quorum
    }
}

fn is_allowed_in_lane(batch: &Batch) -> bool {
    (batch.get_requests().iter()).all(|request| request.get_node_record().is_none())
}
