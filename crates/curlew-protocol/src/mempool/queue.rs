//! The batches that peers have forwarded or nacked to the proposer, until they are verified.

use std::time::Duration;

use curlew_scheduling::FairQueue;
use curlew_types::NodeIndex;

use super::verification::Origin;
use crate::context::Context;
use crate::message::BatchBody;
use crate::tuning::{LAG_TIMEOUT, REQUEST_LIFETIME};

const MAX_QUEUED_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Nacked,
    Forwarded,
}

/// Fair by bytes, with one flow per peer and class.
#[derive(Default)]
pub(super) struct VerificationQueue(FairQueue<(Class, NodeIndex), (BatchBody, Duration)>);

impl VerificationQueue {
    /// Above the memory limit, the flow with the longest backlog loses its last batch.
    pub fn push_batch(&mut self, class: Class, peer: NodeIndex, body: BatchBody, now: Duration) {
        let byte_count = body.get_byte_count() + size_of::<BatchBody>();
        self.0.push_item((class, peer), 0, byte_count, (body, now));
        while self.0.get_size() > MAX_QUEUED_BYTES
            && let Some(key) = self.0.find_largest_flow()
        {
            self.0.evict_item(key);
        }
    }

    /// Removes the next batch of `classes`. Drops a forward that has waited, since its ingress
    /// puts it into a lane.
    pub fn pop_batch(
        &mut self,
        context: &Context,
        classes: &[Class],
    ) -> Option<(Origin, BatchBody)> {
        loop {
            let (key, (body, queued_at)) =
                self.0.pop_item_if(|(class, _)| classes.contains(&class))?;
            let (origin, timeout) = match key {
                (Class::Nacked, peer) => (Origin::Nacked(peer), REQUEST_LIFETIME),
                (Class::Forwarded, peer) => (Origin::Forwarded(peer), LAG_TIMEOUT),
            };
            if !context.has_expired(queued_at, timeout) {
                self.0.charge_flow(key, body.get_byte_count() as u64);
                return Some((origin, body));
            }
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.0.get_size()
    }

    /// Keeps the peer's nacked batches, since honest nodes may wait for them.
    pub fn remove_peer(&mut self, peer: NodeIndex) {
        self.0.remove_flow((Class::Forwarded, peer));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::{build_context, sign_withdrawal};

    #[test]
    fn keep_and_serve_batch_of_quiet_peer_during_flood_and_drop_late_forwards() {
        let (mut context, request) = (build_context(0), sign_withdrawal(1));
        let body = BatchBody::encode([&*request; 500]);
        let mut queue = VerificationQueue::default();
        for peer in [vec![1; 1000], vec![2], vec![1; 1000]].concat() {
            queue.push_batch(Class::Forwarded, peer, body.clone(), context.now);
        }
        assert!(queue.get_byte_count() <= MAX_QUEUED_BYTES);
        assert!(queue.pop_batch(&context, &[Class::Nacked]).is_none());
        let origins = [(); 2].map(|()| queue.pop_batch(&context, &[Class::Forwarded]).unwrap().0);
        assert!(matches!(
            origins,
            [Origin::Forwarded(1), Origin::Forwarded(2)]
        ));
        context.now += LAG_TIMEOUT;
        assert!(queue.pop_batch(&context, &[Class::Forwarded]).is_none());
    }
}
