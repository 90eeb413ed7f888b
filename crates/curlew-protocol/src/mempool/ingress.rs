//! Requests that entered the cluster at this node, until it has answered them.

use std::time::Duration;

use curlew_safety::Safety;
use curlew_table::Table;
use curlew_types::{Request, View, prefetch_requests};

use super::capacity::Capacity;
use super::rate_limits::RateLimits;
use super::tracker::{RequestTracker, Tracked};
use crate::IdMap;
use crate::context::Context;
use crate::interface::{Action, Refusal};
use crate::outbox::Effect;
use crate::tuning::{LAG_TIMEOUT, REQUEST_LIFETIME};

#[derive(Default)]
pub(super) struct Ingress {
    pub tracker: RequestTracker<()>,
    /// Requests that fit `max_entry_count` only if some unproposed ones fail, each with its arrival.
    deferred: IdMap<(Request, Duration)>,
    term_entered_at: Duration,
    /// When a request last exceeded `REQUEST_LIFETIME`, unless another has been decided since.
    pub timed_out_at: Option<Duration>,
}

impl Ingress {
    /// Answers the requests that are decided or refused, and returns the others. `unavailable_reason` says
    /// why this node cannot get any request decided.
    pub fn submit_requests(
        &mut self,
        context: &mut Context,
        safety: &Safety,
        rate_limits: &RateLimits,
        mut requests: Vec<Request>,
        unavailable_reason: Option<String>,
    ) -> Vec<Request> {
        requests.retain(|request| !self.deferred.contains_key(&request.get_id()));
        let chain = safety.get_chain();
        let table = chain.get_tip_table();
        prefetch_requests(table, requests.iter().map(|request| &**request));
        let find_height = |request| (chain.find_dominating_height(&request), request);
        let mut requests = Vec::from_iter(requests.into_iter().map(find_height));
        if let Some(view) = safety.get_decided().get_view() {
            let decided = requests.extract_if(.., |(height, request)| {
                height.is_some() && request.is_dominated_by(view.get_table())
            });
            send_reply(
                context,
                decided.map(|(_, request)| request),
                Ok(view.clone()),
            );
        }
        requests.retain(|(_, request)| !self.tracker.contains(request));
        if let Some(reason) = unavailable_reason {
            let requests = requests.into_iter().map(|(_, request)| request);
            send_reply(context, requests, Err(Refusal::Unavailable(reason)));
            return Vec::new();
        }
        let mut capacity = Capacity::new(context, table);
        requests.retain(|(height, request)| {
            let result = self.check_limits(context, table, rate_limits, request);
            if let Err(refusal) = result {
                send_reply(context, [request.clone()], Err(refusal));
                return false;
            }
            if !capacity.try_reserve_entries(&self.tracker, request) {
                (self.deferred.entry(request.get_id())).or_insert((request.clone(), context.now));
                return false;
            }
            self.tracker.insert(request, *height, context.now);
            true
        });
        requests.into_iter().map(|(_, request)| request).collect()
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

    pub fn enter_term(&mut self, now: Duration) {
        self.term_entered_at = now;
    }

    pub fn answer_decided(&mut self, context: &mut Context, safety: &Safety) {
        let Some(view) = safety.get_decided().get_view() else {
            return;
        };
        let decided = self.tracker.remove_decided(safety.get_chain());
        if !decided.is_empty() {
            self.timed_out_at = None;
            send_reply(context, list_requests(decided), Ok(view.clone()));
        }
    }

    pub fn poll(&mut self, context: &mut Context, safety: &Safety, rate_limits: &RateLimits) {
        let now = context.now;
        let decided = safety.get_decided();
        let capacity = Capacity::new(context, decided.get_table());
        for entry in self
            .tracker
            .look_up_unproposed(safety.get_chain(), now, |entry| {
                capacity.check_request(&entry.request).is_err()
                    || (context.has_expired(entry.added_at, LAG_TIMEOUT)
                        && rate_limits.has_negative_balance(entry.request.get_author(), now))
            })
        {
            let refusal = if let Err(refusal) = capacity.check_request(&entry.request) {
                // The proposer of another term may have had room for it.
                if entry.added_at > self.term_entered_at
                    && decided.get_height().term == context.get_term()
                {
                    refusal
                } else {
                    Refusal::Unavailable(refusal.to_string())
                }
            } else {
                build_rate_refusal(context, &entry.request)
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
