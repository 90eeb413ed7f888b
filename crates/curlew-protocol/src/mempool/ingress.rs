//! Requests that entered the cluster at this node, until it has answered them.

use std::time::Duration;

use curlew_safety::Safety;
use curlew_table::Table;
use curlew_types::{Author, Height, Request, View};

use super::Batch;
use super::announcer::{Announcer, get_late_timeout};
use super::capacity::Capacity;
use super::deadline::Deadline;
use super::rate_limits::RateLimits;
use super::tracker::{RequestTracker, Tracked};
use crate::IdMap;
use crate::context::Context;
use crate::hold_timer::HoldTimer;
use crate::interface::{Action, Refusal};
use crate::message::Message;
use crate::outbox::Effect;
use crate::recent_ids::RecentIds;
use crate::tuning::{
    BACKLOG_BATCH_BYTES, FIRST_PROGRESS_TIMEOUT, FORWARD_TIMEOUT, GRACE_TIMEOUT,
    GUARANTEED_REQUEST_RATE, MAX_BATCH_BYTES, PROGRESS_TIMEOUT, REQUEST_LIFETIME, TICK_PER_NODE,
};

#[derive(Default)]
pub(super) struct Ingress {
    pub tracker: RequestTracker<()>,
    /// Admitted requests that wait for `next_forward_at`.
    unforwarded: Vec<Request>,
    next_forward_at: Duration,
    /// Requests that fit `max_entry_count` only if some unproposed ones fail, each with its arrival.
    deferred: IdMap<(Request, Duration)>,
    adopted_at: Duration,
    term_entered_at: Duration,
    /// When a request last exceeded `REQUEST_LIFETIME`, unless another has been decided since.
    pub timed_out_at: Option<Duration>,
    pub deadline: Deadline,
    announcer: Announcer,
    /// Own complaints wait longer after a change of term, for twice as long after each repeated
    /// change. So slow or lossy links cannot end one term after another.
    complaint_grace: HoldTimer,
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
        requests.retain(|request| !self.deferred.contains_key(&request.get_id()));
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
        let mut capacity = Capacity::new(context, table);
        requests.retain(|request| {
            let result = self.check_limits(context, table, rate_limits, request);
            if let Err(refusal) = result {
                send_reply(context, [request.clone()], Err(refusal));
                return false;
            }
            if !capacity.try_reserve_entries(&self.tracker, request) {
                (self.deferred.entry(request.get_id())).or_insert((request.clone(), context.now));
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

    /// Returns the deferred requests whose predecessors are all proposed or refused.
    pub fn take_due_deferred(&mut self) -> Vec<Request> {
        if self.deferred.is_empty() {
            return Vec::new();
        }
        let oldest = self.tracker.iter().find(|entry| !entry.is_proposed());
        let due_count = (self.deferred)
            .partition_point(|_, (_, time)| oldest.is_none_or(|entry| entry.added_at > *time));
        Vec::from_iter(
            self.deferred
                .drain(..due_count)
                .map(|(_, (request, _))| request),
        )
    }

    /// Returns when [`Self::forward_admitted`] has requests to send.
    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.unforwarded.is_empty()).then_some(self.next_forward_at)
    }

    pub fn forward_admitted(&mut self, context: &mut Context) {
        if self.get_deadline().is_some_and(|time| context.now >= time) {
            let node_count = context.cluster.get_node_count() as u32;
            self.next_forward_at = context.now + TICK_PER_NODE * node_count;
            forward_requests(context, self.unforwarded.drain(..), MAX_BATCH_BYTES);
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
        Capacity::new(context, table).check_request(request)
    }

    /// Sends the proposer what it may have missed, since the path to it is new.
    pub fn forward_unproposed(&mut self, context: &mut Context) {
        self.forward_backlog(context, |entry| !entry.is_proposed());
    }

    fn forward_backlog(&mut self, context: &mut Context, is_needed: fn(&Tracked<()>) -> bool) {
        self.unforwarded.clear();
        let entries = self.tracker.iter().filter(|entry| is_needed(entry));
        forward_requests(
            context,
            entries.map(|entry| entry.request.clone()),
            BACKLOG_BATCH_BYTES,
        );
    }

    /// Gives the new proposer every request.
    pub fn enter_term(&mut self, context: &mut Context) {
        self.term_entered_at = context.now;
        self.announcer = Announcer::default();
        self.complaint_grace.restart(context.now);
        self.restart_deadline(context);
        self.forward_backlog(context, |_| true);
    }

    /// Records that the current proposer has not caused the age of the undecided requests.
    pub fn restart_deadline(&mut self, context: &Context) {
        let oldest = self.tracker.iter().next();
        self.deadline
            .restart(context, oldest.map(|entry| entry.added_at));
        self.adopted_at = context.now;
    }

    /// A term outlasts a stall only if the quorum was lost, which is not the proposer's fault.
    pub fn record_adoption(&mut self, context: &mut Context, safety: &Safety) {
        let previous = std::mem::replace(&mut self.adopted_at, context.now);
        if context.has_expired(previous, PROGRESS_TIMEOUT + FIRST_PROGRESS_TIMEOUT) {
            self.restart_deadline(context);
        }
        self.answer_decided(context, safety);
    }

    fn answer_decided(&mut self, context: &mut Context, safety: &Safety) {
        if let Some(view) = safety.get_decided().get_view() {
            let decided = self.tracker.remove_decided(safety.get_chain());
            self.timed_out_at.take_if(|_| !decided.is_empty());
            send_reply(context, list_requests(decided), Ok(view.clone()));
        }
    }

    /// This node knows that it forwarded its requests, so it can complain without an announcement.
    /// A saturated node cannot tell who caused the delay, and leaves that to its announcements.
    /// A proposer that drains a backlog keeps the nodes busy, so a node that `is_idle` grants no delay for one.
    /// While the chain `is_behind` a received proposal, that may hold the request, and the delay may be a supplier's.
    pub fn has_overdue_request(
        &self,
        context: &Context,
        is_idle: bool,
        is_behind: bool,
        capacity: &Capacity,
        is_throttled: impl Fn(Author) -> bool,
    ) -> bool {
        if self.deadline.is_saturated {
            return false;
        }
        let timeout = context.scale_timeout(FORWARD_TIMEOUT);
        let is_late = self.deadline.build_filter(context, timeout, false);
        let is_past_grace = self.deadline.build_filter(
            context,
            timeout + context.scale_timeout(GRACE_TIMEOUT),
            false,
        );
        let is_idle = is_idle && self.deadline.has_run_for(context, timeout);
        let min_age = FORWARD_TIMEOUT
            + GRACE_TIMEOUT
                * u32::from(
                    self.complaint_grace.is_active(context.now) || self.deadline.is_backing_off,
                );
        (self.tracker.iter())
            .take_while(|entry| {
                context.has_expired(entry.added_at, min_age) && (is_idle || is_late(entry))
            })
            .filter(|entry| !(entry.is_proposed() || is_behind) || is_past_grace(entry))
            .filter(|entry| capacity.check_request(&entry.request).is_ok())
            .any(|entry| !is_throttled(entry.request.get_author()))
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        rate_limits: &RateLimits,
        is_throttled: impl Fn(Author) -> bool,
    ) {
        let (now, late_timeout) = (context.now, get_late_timeout(context));
        let decided = safety.get_decided();
        let capacity = Capacity::new(context, decided.get_table());
        for entry in self
            .tracker
            .look_up_unproposed(safety.get_chain(), now, |entry| {
                capacity.check_request(&entry.request).is_err()
                    || (now >= entry.added_at + late_timeout
                        && is_throttled(entry.request.get_author()))
            })
        {
            let author = entry.request.get_author();
            let refusal = if let Err(refusal) = capacity.check_request(&entry.request) {
                // The proposer of another term may have had room for it.
                if entry.added_at > self.term_entered_at
                    && decided.get_height().term == context.get_term()
                {
                    refusal
                } else {
                    Refusal::Unavailable(refusal.to_string())
                }
            } else if rate_limits.is_in_debt(author, now) {
                build_rate_refusal(context, &entry.request)
            } else {
                Refusal::Overloaded(format!(
                    "{author} exceeds {GUARANTEED_REQUEST_RATE} requests per second while the cluster is congested"
                ))
            };
            send_reply(context, [entry.request], Err(refusal));
        }
        self.answer_decided(context, safety);
        let expired = self.tracker.remove_expired(REQUEST_LIFETIME, now);
        if !expired.is_empty() {
            self.timed_out_at = Some(now);
            let cause =
                format!("the request is undecided after the timeout of {REQUEST_LIFETIME:?}");
            send_reply(
                context,
                list_requests(expired),
                Err(Refusal::Unavailable(cause)),
            );
        }
        self.announcer.poll(context, &self.tracker, &self.deadline);
    }
}

fn list_requests(entries: Vec<Tracked<()>>) -> impl Iterator<Item = Request> {
    entries.into_iter().map(|entry| entry.request)
}

fn build_rate_refusal(context: &Context, request: &Request) -> Refusal {
    let author = request.get_author();
    let rate = context.cluster.get_rate_limit(author).unwrap_or(0);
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

fn forward_requests(
    context: &mut Context,
    requests: impl IntoIterator<Item = Request>,
    max_batch_bytes: usize,
) {
    let Some((certificate, proposer)) = &context.term else {
        return;
    };
    for batch in Batch::iter_sealed_within(requests, max_batch_bytes) {
        let message = Message::Forward {
            term_certificate: certificate.to_wire(),
            batch: batch.get_body().clone(),
        };
        context.outbox.send(*proposer, message);
    }
}
