//! Tells all nodes about an ingress's late requests, within its time slots of one term.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::Request;

use super::Batch;
use super::deadline::Deadline;
use super::slots::SignedSlots;
use super::tracker::RequestTracker;
use crate::context::Context;
use crate::message::{Announcement, BatchBody, Message};
use crate::tuning::{LATE_TIMEOUT, MAX_BATCH_BYTES};

#[derive(Default)]
pub(super) struct Announcer {
    /// The requests below this sequence number are announced, or in one of the two queues.
    next_sequence: u64,
    /// Late requests that the chain held. They are announced if their grace ends too.
    proposed_late: VecDeque<u64>,
    /// A large request takes a long slot, so it waits until no small one is late.
    large_late: VecDeque<Request>,
    /// The end of the last announcement's slot, by the monotonic clock.
    slot_end: Duration,
    slots: SignedSlots,
}

pub(super) fn get_late_timeout(context: &Context) -> Duration {
    context.scale_timeout(LATE_TIMEOUT)
        + Duration::from_micros(Announcement::get_min_slot_length_us(&context.cluster))
}

impl Announcer {
    pub fn poll(
        &mut self,
        context: &mut Context,
        tracker: &RequestTracker<()>,
        deadline: &Deadline,
    ) {
        if context.now >= self.slot_end
            && context.term.is_some()
            && tracker.get_request_count() > 0
            && let Some(start_us) = self.slots.find_start_us(context.unix_us)
        {
            let mut requests = Vec::new();
            self.add_late_requests(
                context,
                tracker,
                deadline,
                get_late_timeout(context),
                &mut requests,
            );
            if !requests.is_empty() {
                // These become late during the slot, and would otherwise wait for its end.
                let timeout = context.scale_timeout(LATE_TIMEOUT);
                self.add_late_requests(context, tracker, deadline, timeout, &mut requests);
            }
            self.large_late.retain(|request| tracker.contains(request));
            if requests.is_empty() {
                requests.extend(self.large_late.pop_front());
            }
            self.announce_requests(context, start_us, requests);
        }
    }

    /// Fills the batch `requests` with those that have exceeded `timeout` and are not yet announced.
    fn add_late_requests(
        &mut self,
        context: &Context,
        tracker: &RequestTracker<()>,
        deadline: &Deadline,
        timeout: Duration,
        requests: &mut Vec<Request>,
    ) {
        let is_late = deadline.build_filter(context, timeout, false);
        let is_past_grace = deadline.build_filter(context, timeout, true);
        let mut byte_count: usize = (requests
            .iter()
            .map(|request| BatchBody::measure_request(request)))
        .sum();
        let mut try_add = |request: &Request| {
            let request_bytes = BatchBody::measure_request(request);
            if request_bytes > MAX_BATCH_BYTES {
                self.large_late.push_back(request.clone());
            } else if byte_count + request_bytes <= MAX_BATCH_BYTES {
                byte_count += request_bytes;
                requests.push(request.clone());
            } else {
                return false;
            }
            true
        };
        while let Some(&sequence) = self.proposed_late.front()
            && (tracker.get(sequence))
                .is_none_or(|entry| is_past_grace(entry) && try_add(&entry.request))
        {
            self.proposed_late.pop_front();
        }
        for (sequence, entry) in tracker.iter_from(self.next_sequence) {
            if !is_late(entry) || !(entry.is_proposed() || try_add(&entry.request)) {
                break;
            }
            self.proposed_late
                .extend(entry.is_proposed().then_some(sequence));
            self.next_sequence = sequence + 1;
        }
    }

    fn announce_requests(&mut self, context: &mut Context, start_us: u64, requests: Vec<Request>) {
        if requests.is_empty() {
            return;
        }
        context.counters.announced_request_count += requests.len() as u64;
        let batch = Batch::seal(requests).get_body().clone();
        let (cluster, term) = (&context.cluster, context.get_term());
        let announcement = Announcement::sign(
            cluster,
            context.node,
            term,
            start_us,
            &batch,
            &*context.signer,
        );
        self.slot_end =
            context.now + Duration::from_micros(announcement.slot_us.end - context.unix_us);
        self.slots.insert(announcement.slot_us.clone());
        let message = Message::Announcement {
            announcement,
            batch,
        };
        context.outbox.multicast(cluster.get_all_nodes(), message);
    }
}
