//! Tells all nodes about an ingress's late requests, within its time slots of one term.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::{Height, Request};

use super::Batch;
use super::deadline::Deadline;
use super::tracker::{RequestTracker, Tracked};
use crate::context::Context;
use crate::hold_timer::HoldTimer;
use crate::message::{Announcement, BatchBody, Message};
use crate::safety::MAX_CLOCK_OFFSET_US;
use crate::tuning::{LATE_TIMEOUT, MAX_BATCH_BYTES};

#[derive(Default)]
pub(super) struct Announcer {
    /// The requests below this sequence number are announced, in `large_late`, or in the chain.
    next_unproposed_sequence: u64,
    /// Those below this one that the chain holds are at or below `announced_height`.
    next_proposed_sequence: u64,
    /// The chain's height of an announced request.
    announced_height: Option<Height>,
    /// A large request takes a long slot, so it waits until no small one is late.
    large_late: VecDeque<Request>,
    /// The end of the last announcement's slot, by the monotonic clock and by the wall clock.
    slot_end: (Duration, u64),
    /// The proposer may be showing this node proposals that it shows no other.
    chain_distrust: HoldTimer,
}

pub(super) fn get_late_timeout(context: &Context) -> Duration {
    context.scale_timeout(LATE_TIMEOUT)
        + Duration::from_micros(Announcement::get_min_slot_length_us(&context.cluster))
}

impl Announcer {
    /// Records that the chain has dropped its entries, of which the one at `height` held a request.
    pub fn forget_proposals(&mut self, context: &Context, height: Height) {
        (self.next_unproposed_sequence, self.next_proposed_sequence) = (0, 0);
        self.announced_height = None;
        self.large_late.clear();
        if height.term == context.get_term() {
            self.chain_distrust.restart(context.now);
        }
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        tracker: &RequestTracker<()>,
        deadline: &Deadline,
    ) {
        if context.now >= self.slot_end.0
            && context.term.is_some()
            && tracker.get_request_count() > 0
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
            self.announce_requests(context, requests);
        }
    }

    /// Once a request is late although the chain holds it, returns the chain's newest request.
    /// Deciding that one decides all below it, or replaces the chain.
    fn take_proposed_request<'a>(
        &mut self,
        tracker: &'a RequestTracker<()>,
        is_late: impl Fn(&Tracked<()>) -> bool,
    ) -> Option<&'a Request> {
        (tracker.iter_from(self.next_proposed_sequence))
            .take_while(|(sequence, entry)| {
                *sequence < self.next_unproposed_sequence && is_late(entry)
            })
            .find(|(sequence, entry)| {
                self.next_proposed_sequence = sequence + 1;
                entry.proposed_height > self.announced_height
            })?;
        let newest = tracker.find_last_proposed()?;
        self.announced_height = newest.proposed_height;
        Some(&newest.request)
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
        let mut byte_count: usize = (requests
            .iter()
            .map(|request| BatchBody::measure_request(request)))
        .sum();
        for (sequence, entry) in tracker.iter_from(self.next_unproposed_sequence) {
            let request_bytes = BatchBody::measure_request(&entry.request);
            if !is_late(entry) {
                break;
            } else if entry.is_proposed() && !self.chain_distrust.is_active(context.now) {
                // `take_proposed_request` covers it.
            } else if request_bytes > MAX_BATCH_BYTES {
                self.large_late.push_back(entry.request.clone());
            } else if byte_count + request_bytes <= MAX_BATCH_BYTES {
                byte_count += request_bytes;
                requests.push(entry.request.clone());
            } else {
                break;
            }
            self.next_unproposed_sequence = sequence + 1;
        }
        if let Some(request) =
            self.take_proposed_request(tracker, deadline.build_filter(context, timeout, true))
        {
            if byte_count + BatchBody::measure_request(request) > MAX_BATCH_BYTES {
                self.large_late.push_back(request.clone());
            } else if !requests.contains(request) {
                requests.push(request.clone());
            }
        }
    }

    fn announce_requests(&mut self, context: &mut Context, requests: Vec<Request>) {
        if requests.is_empty() {
            return;
        }
        context.counters.announced_request_count += requests.len() as u64;
        // The wall clock may run a little slower than the monotonic one, or have been stepped back.
        let start_us = (self.slot_end.1).clamp(
            context.unix_us,
            context.unix_us.saturating_add(MAX_CLOCK_OFFSET_US),
        );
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
        let end_us = announcement.slot_us.end;
        self.slot_end = (
            context.now + Duration::from_micros(end_us - context.unix_us),
            end_us,
        );
        let message = Message::Announcement {
            announcement,
            batch,
        };
        context.outbox.multicast(cluster.get_all_nodes(), message);
    }
}
