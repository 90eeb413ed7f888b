//! Requests that entered the cluster at this node, until it has answered them.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_table::{Record, Table};
use curlew_types::{Height, Request, View};

use super::Batch;
use super::rate_limits::RateLimits;
use super::tracker::{RequestTracker, Tracked};
use crate::context::Context;
use crate::hold_timer::HoldTimer;
use crate::interface::{Action, Refusal};
use crate::message::{Announcement, BatchBody, Message};
use crate::outbox::Effect;
use crate::recent_ids::RecentIds;
use crate::safety::{MAX_CLOCK_OFFSET_US, Safety};
use crate::tuning::{
    FIRST_PROGRESS_TIMEOUT, LATE_TIMEOUT, MAX_BATCH_BYTES, OVERDUE_TIMEOUT, PROGRESS_TIMEOUT,
    RECOVERY_INTERVAL, REQUEST_LIFETIME, TICK_PER_NODE,
};

#[derive(Default)]
pub(super) struct Ingress {
    pub tracker: RequestTracker<()>,
    /// Admitted requests that wait for `next_forward_at`.
    unforwarded: Vec<Request>,
    next_forward_at: Duration,
    /// No request's timer has started before this: the term's entry, or the end of a stall.
    restarted_at: Duration,
    adopted_at: Duration,
    /// The requests below this sequence number have been announced in this term, or are in `large_late`.
    next_announced_sequence: u64,
    /// A large request takes a long slot, so it waits until no small one is late.
    large_late: VecDeque<Request>,
    /// The end of the last announcement's slot, by the monotonic clock and by the wall clock.
    slot_end: (Duration, u64),
    /// After a very late request, requests are announced at once. Otherwise a faulty proposer
    /// could hold each for `LATE_TIMEOUT` before its own timeout even starts.
    immediate_announcements: HoldTimer,
    /// The proposer may be showing this node proposals that it shows no other.
    chain_distrust: HoldTimer,
    /// A term that inherits late requests needs the links for that backlog. Until this time, one
    /// request per `OVERDUE_TIMEOUT` is announced.
    recovery_end: Duration,
}

impl Ingress {
    /// Answers the requests that are decided or refused, and forwards the others. `obstacle` says
    /// why this node cannot get any request decided.
    pub fn submit_requests(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        rate_limits: &RateLimits,
        proposed_heights: &RecentIds<Height>,
        mut requests: Vec<Request>,
        obstacle: Option<String>,
    ) {
        if let Some(view) = safety.get_decided().get_view() {
            let decided =
                requests.extract_if(.., |request| request.is_dominated_by(view.get_table()));
            send_reply(context, decided, Ok(view.clone()));
        }
        requests.retain(|request| !self.tracker.contains(request));
        if let Some(obstacle) = obstacle {
            return send_reply(context, requests, Err(Refusal::Unavailable(obstacle)));
        }
        let table = safety.get_chain().get_tip_table();
        requests.retain(|request| {
            let result = self.check_limits(context, table, rate_limits, request);
            if let Err(refusal) = result {
                send_reply(context, [request.clone()], Err(refusal));
                return false;
            }
            let height = proposed_heights.get(&request.get_id()).copied();
            !self
                .tracker
                .insert(request, height, context.now)
                .is_proposed()
        });
        self.unforwarded.append(&mut requests);
    }

    /// Returns when [`Self::forward_admitted`] has requests to send.
    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.unforwarded.is_empty()).then_some(self.next_forward_at)
    }

    pub fn forward_admitted(&mut self, context: &mut Context) {
        if self.get_deadline().is_some_and(|time| context.now >= time) {
            let node_count = context.cluster.get_node_count() as u32;
            self.next_forward_at = context.now + TICK_PER_NODE * node_count;
            forward_requests(context, self.unforwarded.drain(..));
        }
    }

    fn check_limits(
        &self,
        context: &Context,
        table: &Table,
        rate_limits: &RateLimits,
        request: &Request,
    ) -> Result<(), Refusal> {
        let author = request.get_author();
        if !rate_limits.may_admit(author, self.tracker.get_update_count(author), context.now)
            && !request.is_dominated_by(table)
        {
            return Err(build_rate_refusal(context, request));
        }
        let max_entry_count = context.cluster.get_file().max_entry_count;
        if (table.get_entry_count() + request.get_update_count()) as u64 > max_entry_count {
            let is_new = |record: &Record| matches!(record, Record::Route(prefix, _) if table.get_entry(prefix).is_none());
            let new_count = request.iter_records().filter(is_new).count();
            let entry_count = (table.get_entry_count() + new_count) as u64;
            if new_count > 0 && entry_count > max_entry_count {
                return Err(Refusal::TableFull {
                    entry_count,
                    max_entry_count,
                });
            }
        }
        Ok(())
    }

    /// Sends the proposer what it may have missed, since the path to it is new.
    pub fn forward_unproposed(&mut self, context: &mut Context) {
        self.unforwarded.clear();
        let unproposed = self.tracker.iter().filter(|entry| !entry.is_proposed());
        forward_requests(context, unproposed.map(|entry| entry.request.clone()));
    }

    /// Gives the new proposer every request, with new timers.
    pub fn enter_term(&mut self, context: &mut Context) {
        let has_backlog = (self.tracker.iter().next())
            .is_some_and(|oldest| context.has_expired(oldest.added_at, LATE_TIMEOUT));
        *self = Self {
            recovery_end: context.now + RECOVERY_INTERVAL * u32::from(has_backlog),
            tracker: std::mem::take(&mut self.tracker),
            restarted_at: context.now,
            ..Self::default()
        };
        forward_requests(
            context,
            self.tracker.iter().map(|entry| entry.request.clone()),
        );
    }

    pub fn forget_proposals(&mut self, context: &Context) {
        if let Some(height) = self.tracker.get_awaited_height() {
            self.next_announced_sequence = 0;
            self.large_late.clear();
            if height.term == context.get_term() {
                self.chain_distrust.restart(context.now);
            }
        }
        self.tracker.forget_proposals();
    }

    /// A term outlasts a stall only if the quorum was lost, which is not the proposer's fault.
    pub fn record_adoption(&mut self, context: &mut Context, safety: &Safety) {
        let previous = std::mem::replace(&mut self.adopted_at, context.now);
        if context.has_expired(
            previous.max(self.restarted_at),
            PROGRESS_TIMEOUT + FIRST_PROGRESS_TIMEOUT,
        ) {
            self.restarted_at = context.now;
        }
        self.answer_decided(context, safety);
    }

    fn answer_decided(&mut self, context: &mut Context, safety: &Safety) {
        let Some(view) = safety.get_decided().get_view() else {
            return;
        };
        let decided = self.tracker.remove_decided(safety.get_chain());
        if (decided.iter())
            .any(|entry| context.has_expired(self.get_timer_start(entry), FIRST_PROGRESS_TIMEOUT))
        {
            self.immediate_announcements.restart(context.now);
        }
        send_reply(context, list_requests(decided), Ok(view.clone()));
    }

    fn get_timer_start(&self, entry: &Tracked<()>) -> Duration {
        entry.added_at.max(self.restarted_at)
    }

    pub fn poll(&mut self, context: &mut Context, safety: &Safety, rate_limits: &RateLimits) {
        let now = context.now;
        let late_timeout = context.scale_timeout(LATE_TIMEOUT)
            + Duration::from_micros(Announcement::get_min_slot_length_us(&context.cluster));
        for entry in self
            .tracker
            .look_up_unproposed(safety.get_chain(), now, |entry| {
                now >= entry.added_at + late_timeout
                    && rate_limits.is_in_debt(entry.request.get_author(), now)
            })
        {
            let refusal = build_rate_refusal(context, &entry.request);
            send_reply(context, [entry.request], Err(refusal));
        }
        self.answer_decided(context, safety);
        let expired = self.tracker.remove_expired(REQUEST_LIFETIME, now);
        if !expired.is_empty() {
            let cause =
                format!("the request is undecided after the timeout of {REQUEST_LIFETIME:?}");
            send_reply(
                context,
                list_requests(expired),
                Err(Refusal::Unavailable(cause)),
            );
        }
        if now < self.slot_end.0 || context.term.is_none() {
            return;
        }
        if now < self.recovery_end {
            let late = (self.tracker.iter().next())
                .filter(|oldest| now >= self.get_timer_start(oldest) + late_timeout);
            if let Some(request) = late.map(|entry| entry.request.clone()) {
                self.announce_requests(context, vec![request]);
                self.slot_end.0 += context.scale_timeout(OVERDUE_TIMEOUT);
            }
        } else {
            let is_immediate = self.immediate_announcements.is_active(now);
            let requests = self.take_late_requests(late_timeout * u32::from(!is_immediate), now);
            self.announce_requests(context, requests);
        }
    }

    /// Returns one batch of the unannounced requests that have waited for `min_age`.
    fn take_late_requests(&mut self, min_age: Duration, now: Duration) -> Vec<Request> {
        let (mut requests, mut byte_count, mut last_proposed) = (Vec::new(), 0, None);
        for (sequence, entry) in self.tracker.iter_from(self.next_announced_sequence) {
            let request_bytes = BatchBody::measure_request(&entry.request);
            if now < self.get_timer_start(entry) + min_age {
                break;
            } else if entry.is_proposed() && !self.chain_distrust.is_active(now) {
                last_proposed = Some(entry)
                    .into_iter()
                    .chain(last_proposed)
                    .max_by_key(|entry| entry.proposed_height);
            } else if request_bytes > MAX_BATCH_BYTES {
                self.large_late.push_back(entry.request.clone());
            } else if byte_count + request_bytes <= MAX_BATCH_BYTES {
                byte_count += request_bytes;
                requests.push(entry.request.clone());
            } else {
                break;
            }
            self.next_announced_sequence = sequence + 1;
        }
        // Deciding one request of this node's chain decides all below it, or replaces the chain.
        if let Some(Tracked { request, .. }) = last_proposed {
            if byte_count + BatchBody::measure_request(request) <= MAX_BATCH_BYTES {
                requests.push(request.clone());
            } else {
                self.large_late.push_back(request.clone());
            }
        }
        self.large_late
            .retain(|request| self.tracker.contains(request));
        if requests.is_empty() {
            requests.extend(self.large_late.pop_front());
        }
        requests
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

fn list_requests(entries: Vec<Tracked<()>>) -> impl Iterator<Item = Request> {
    entries.into_iter().map(|entry| entry.request)
}

fn build_rate_refusal(context: &Context, request: &Request) -> Refusal {
    let author = request.get_author();
    let rate = match author {
        curlew_types::Author::Operator(id) => context.cluster.get_operator(id),
        curlew_types::Author::Node(_) => None,
    }
    .map_or(0, |operator| operator.max_updates_per_second);
    Refusal::Overloaded(format!("{author} exceeds max_updates_per_second {rate}"))
}

/// A receipt waits until the adoption of its view is durable.
fn send_reply(
    context: &mut Context,
    requests: impl IntoIterator<Item = Request>,
    result: Result<View, Refusal>,
) {
    let request_ids: Vec<_> = (requests.into_iter().map(|request| request.get_id())).collect();
    if request_ids.is_empty() {
        return;
    }
    let is_receipt = result.is_ok();
    let reply = Action::Reply {
        request_ids,
        result,
    };
    if is_receipt {
        context.outbox.push_after_sync(Effect::Action(reply));
    } else {
        context.outbox.push_action(reply);
    }
}

fn forward_requests(context: &mut Context, requests: impl IntoIterator<Item = Request>) {
    let Some((certificate, proposer)) = &context.term else {
        return;
    };
    for batch in Batch::iter_sealed(requests) {
        let message = Message::Forward {
            term_certificate: certificate.to_wire(),
            batch: batch.get_body().clone(),
        };
        context.outbox.send(*proposer, message);
    }
}
