//! The batches that peers have sent of their own accord, until they are verified.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::NodeIndex;

use super::verification::Origin;
use crate::message::BatchBody;

const MAX_QUEUED_BYTES: usize = 32 << 20;

/// The proposer stops serving classes from the last one on, as its window closes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Announced,
    Nacked,
    Forwarded,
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

/// Start-time fair queueing by bytes, with one flow for each peer and class.
#[derive(Default)]
pub(super) struct VerificationQueue {
    /// By class, then by virtual start time and peer.
    batches: [BTreeMap<(usize, NodeIndex), QueuedBatch>; 3],
    finish_times: BTreeMap<(usize, NodeIndex), usize>,
    virtual_time: usize,
    byte_count: usize,
}

impl VerificationQueue {
    /// Above the memory limit, the flow with the longest backlog loses its newest batch.
    pub fn push(&mut self, class: Class, peer: NodeIndex, batch: QueuedBatch) {
        let finish_time = self.finish_times.entry((class as usize, peer)).or_default();
        let start_time = self.virtual_time.max(*finish_time);
        *finish_time = start_time + batch.get_memory_bytes();
        self.byte_count += batch.get_memory_bytes();
        self.batches[class as usize].insert((start_time, peer), batch);
        while self.byte_count > MAX_QUEUED_BYTES
            && let Some((index, last)) = (self.batches.iter_mut().enumerate())
                .filter_map(|(index, batches)| Some((index, batches.last_entry()?)))
                .max_by_key(|(_, last)| *last.key())
        {
            let ((start_time, peer), batch) = last.remove_entry();
            self.finish_times.insert((index, peer), start_time);
            self.byte_count -= batch.get_memory_bytes();
        }
    }

    /// Removes the next batch of the classes up to `last_class`.
    pub fn pop(&mut self, last_class: Class) -> Option<QueuedBatch> {
        let first = (self.batches[..=last_class as usize].iter_mut())
            .filter_map(BTreeMap::first_entry)
            .min_by_key(|first| *first.key())?;
        let ((start_time, _), batch) = first.remove_entry();
        self.virtual_time = self.virtual_time.max(start_time);
        self.byte_count -= batch.get_memory_bytes();
        Some(batch)
    }

    pub fn has_batch(&self, last_class: Class) -> bool {
        !(self.batches[..=last_class as usize].iter()).all(BTreeMap::is_empty)
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Keeps the peer's announced and nacked batches, since honest nodes may wait for them.
    pub fn remove_peer(&mut self, peer: NodeIndex) {
        let forwarded = &mut self.batches[Class::Forwarded as usize];
        let removed = forwarded.extract_if(.., |(_, sender), _| *sender == peer);
        self.byte_count -= (removed.map(|(_, batch)| batch.get_memory_bytes())).sum::<usize>();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::sign_withdrawal;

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
        assert!(queue.pop(Class::Nacked).is_none());
        let origins = [(); 2].map(|()| queue.pop(Class::Forwarded).unwrap().origin);
        assert!(matches!(
            origins,
            [Origin::Forwarded(1), Origin::Forwarded(2)]
        ));
    }
}
