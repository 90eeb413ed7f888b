//! The batches that peers have sent of their own accord, until they are verified.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_types::NodeIndex;

use super::verification::Origin;
use crate::message::BatchBody;

const MAX_QUEUED_BYTES: usize = 32 << 20;

/// In order of priority within one peer's share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Announced,
    Nacked,
    Forwarded,
}

impl Class {
    pub const ALL: &[Self] = &[Self::Announced, Self::Nacked, Self::Forwarded];
}

pub(super) struct QueuedBatch {
    pub origin: Origin,
    pub body: BatchBody,
    pub queued_at: Duration,
}

impl QueuedBatch {
    fn get_memory_bytes(&self) -> usize {
        self.body.get_byte_count() + size_of::<Self>()
    }
}

#[derive(Default)]
struct Flow {
    /// By class.
    batches: [VecDeque<QueuedBatch>; 3],
    byte_count: usize,
    /// The virtual start time of the next batch.
    start_time: usize,
}

impl Flow {
    fn find_class(&self, classes: &[Class]) -> Option<usize> {
        (classes.iter().map(|class| *class as usize)).find(|class| !self.batches[*class].is_empty())
    }
}

/// Start-time fair queueing by bytes, with one flow per peer. A peer's share goes to its first class
/// first, so it cannot delay its own announcements with other batches until they are overdue.
#[derive(Default)]
pub(super) struct VerificationQueue {
    flows: BTreeMap<NodeIndex, Flow>,
    virtual_time: usize,
    byte_count: usize,
}

impl VerificationQueue {
    /// Above the memory limit, the flow with the longest backlog loses its last batch.
    pub fn push(&mut self, class: Class, peer: NodeIndex, batch: QueuedBatch) {
        let flow = self.flows.entry(peer).or_default();
        flow.start_time = flow.start_time.max(self.virtual_time);
        flow.byte_count += batch.get_memory_bytes();
        self.byte_count += batch.get_memory_bytes();
        flow.batches[class as usize].push_back(batch);
        while self.byte_count > MAX_QUEUED_BYTES
            && let Some(flow) = self.flows.values_mut().max_by_key(|flow| flow.byte_count)
            && let Some(batch) = flow.batches.iter_mut().rev().find_map(VecDeque::pop_back)
        {
            flow.byte_count -= batch.get_memory_bytes();
            self.byte_count -= batch.get_memory_bytes();
        }
    }

    /// Removes the next batch of `classes`, which ascend.
    pub fn pop(&mut self, classes: &[Class]) -> Option<QueuedBatch> {
        let (class, flow) = (self.flows.values_mut())
            .filter_map(|flow| Some((flow.find_class(classes)?, flow)))
            .min_by_key(|(_, flow)| flow.start_time)?;
        let batch = flow.batches[class].pop_front()?;
        self.virtual_time = self.virtual_time.max(flow.start_time);
        flow.start_time += batch.get_memory_bytes();
        flow.byte_count -= batch.get_memory_bytes();
        self.byte_count -= batch.get_memory_bytes();
        Some(batch)
    }

    pub fn has_batch(&self, classes: &[Class]) -> bool {
        self.byte_count > 0 && (self.flows.values()).any(|flow| flow.find_class(classes).is_some())
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Keeps the peer's announced and nacked batches, since honest nodes may wait for them.
    pub fn remove_peer(&mut self, peer: NodeIndex) {
        let flow = self.flows.entry(peer).or_default();
        for batch in std::mem::take(&mut flow.batches[Class::Forwarded as usize]) {
            flow.byte_count -= batch.get_memory_bytes();
            self.byte_count -= batch.get_memory_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::sign_withdrawal;

    #[test]
    fn serve_announcement_before_earlier_batches_of_its_peer_within_one_share() {
        let body = BatchBody::encode([&*sign_withdrawal(1)]);
        let mut queue = VerificationQueue::default();
        let flows = [
            (Class::Forwarded, 1),
            (Class::Nacked, 1),
            (Class::Announced, 1),
            (Class::Forwarded, 2),
        ];
        for (index, (class, peer)) in (0..).zip(flows) {
            let batch = QueuedBatch {
                origin: Origin::Forwarded(peer),
                body: body.clone(),
                queued_at: Duration::from_secs(index),
            };
            queue.push(class, peer, batch);
        }
        let indexes = flows.map(|_| queue.pop(Class::ALL).unwrap().queued_at.as_secs());
        assert_eq!(indexes, [2, 3, 1, 0]);
    }

    #[test]
    fn keep_and_serve_batch_of_quiet_peer_during_flood() {
        let request = sign_withdrawal(1);
        let body = BatchBody::encode([&*request; 500]);
        let mut queue = VerificationQueue::default();
        for peer in [vec![1; 1000], vec![2], vec![1; 1000]].concat() {
            let batch = QueuedBatch {
                origin: Origin::Forwarded(peer),
                body: body.clone(),
                queued_at: Duration::ZERO,
            };
            queue.push(Class::Forwarded, peer, batch);
        }
        assert!(queue.get_byte_count() <= MAX_QUEUED_BYTES);
        assert!(queue.pop(&[Class::Announced, Class::Nacked]).is_none());
        let origins = [(); 2].map(|()| queue.pop(Class::ALL).unwrap().origin);
        assert!(matches!(
            origins,
            [Origin::Forwarded(1), Origin::Forwarded(2)]
        ));
    }
}
