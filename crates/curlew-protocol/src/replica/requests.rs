//! Admits clients' requests, forwards and escalates them, and answers them.

use curlew_table::Record;
use curlew_types::{NodeIndex, Request, RequestId, View, WireRequest, verify_requests};

use super::Replica;
use super::misbehavior::Misbehavior;
use crate::ingress::REQUEST_TIMEOUT;
use crate::interface::{Action, Refusal};
use crate::message::{Message, count_request_bytes, take_bundle};
use crate::outbox::Effect;

impl Replica {
    pub(super) fn submit_request(&mut self, request: Request) {
        let request_id = request.get_id();
        if let Some(view) = self.acceptor.get_decided().get_view()
            && self.stream.is_decided(&request)
        {
            self.send_receipts(vec![request_id], view.clone());
        } else if let Err(refusal) = self.check_admission(&request) {
            self.outbox.push_action(Action::Reply {
                request_ids: vec![request_id],
                result: Err(refusal),
            });
        } else {
            self.ingress.insert(request, false, self.now.monotonic);
            self.forward_unsent_requests();
        }
    }

    fn send_receipts(&mut self, request_ids: Vec<RequestId>, view: View) {
        self.outbox.push_after_sync(Effect::Action(Action::Reply {
            request_ids,
            result: Ok(view),
        }));
    }

    fn check_admission(&self, request: &Request) -> Result<(), Refusal> {
        if self.ingress.get_request(&request.get_id()).is_some() {
            return Ok(());
        }
        if !self.can_reach_quorum() && !self.is_entering_epoch() {
            let (reachable_count, quorum) =
                (self.links.get_reachable().len(), self.cluster.get_quorum());
            return Err(Refusal::Unavailable(format!(
                "this node reaches {reachable_count} nodes, fewer than the quorum of {quorum}"
            )));
        }
        if let Some(progress) = self
            .catch_up
            .get_progress()
            .filter(|progress| progress.is_bulk)
        {
            return Err(Refusal::Unavailable(format!(
                "this node is catching up to height {}",
                progress.target
            )));
        }
        self.ingress.check_capacity(request.get_author())?;

        let table = self.stream.get_tip_table();
        let max_entry_count = self.cluster.get_file().max_entry_count;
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

    pub(super) fn forward_unsent_requests(&mut self) {
        let requests = self.ingress.take_unsent(self.now.monotonic);
        self.forward_requests(requests, false);
    }

    fn forward_requests(&mut self, requests: Vec<WireRequest>, is_escalated: bool) {
        let Some((certificate, proposer)) =
            self.terms.get_certificate().zip(self.terms.get_proposer())
        else {
            return;
        };
        let mut requests = requests.into_iter();
        while requests.len() > 0 {
            let requests = take_bundle(&mut requests);
            self.outbox.send(
                proposer,
                Message::Forward {
                    term_certificate: certificate.to_wire(),
                    requests,
                    is_escalated,
                },
            );
        }
    }

    pub(super) fn poll_requests(&mut self) {
        let now = self.now.monotonic;
        for request_id in self.ingress.remove_expired(now) {
            let refusal = Refusal::Unavailable(format!(
                "the request is undecided after the timeout of {REQUEST_TIMEOUT:?}"
            ));
            self.outbox.push_action(Action::Reply {
                request_ids: vec![request_id],
                result: Err(refusal),
            });
        }
        self.ingress.poll_unproposed(
            self.stream.get_tip_table(),
            self.stream.get_tip_height(),
            now,
        );
        if let Some(view) = self.acceptor.get_decided().get_view()
            && self
                .ingress
                .get_awaited_height()
                .is_some_and(|height| height <= view.get_height())
        {
            self.complete_requests(&view.clone(), true);
        }

        // Without certificates every request is late, and the complaint about that needs no escalation.
        if self.timers.is_progressing(now) || self.timers.is_excluded(now) {
            let requests =
                self.ingress
                    .take_escalations(&self.escalated, &self.timers, now, &mut self.rng);
            if !requests.is_empty() {
                self.counters.escalated_request_count += requests.len() as u64;
                self.outbox
                    .multicast(self.cluster.get_all_nodes(), Message::Escalation(requests));
            }
        }
        self.escalated.remove_expired(now);
        // With an old view this node would forward replayed requests, which the proposer charges for.
        // Their timers run anyway, so that a proposer gains nothing by keeping nodes behind.
        let requests = self
            .escalated
            .take_offers(&self.stream, self.terms.get_term(), now);
        if !self.needs_catch_up() {
            self.forward_requests(requests, true);
        }
    }

    /// Answers the requests that `view` dominates. If it is from the stream, their heights are known.
    pub(super) fn complete_requests(&mut self, view: &View, is_from_stream: bool) {
        let height = is_from_stream.then(|| view.get_height());
        let request_ids = (self.ingress).remove_decided(&self.stream, height, self.now.monotonic);
        if !request_ids.is_empty() {
            self.send_receipts(request_ids, view.clone());
        }
    }

    pub(super) fn handle_escalation(
        &mut self,
        sender: NodeIndex,
        requests: Vec<WireRequest>,
    ) -> Result<(), Misbehavior> {
        let now = self.now.monotonic;

        let (admitted, redundant): (Vec<_>, Vec<_>) = requests.into_iter().partition(|request| {
            self.escalated.admit_request(sender, request, now) && !self.stream.is_decided(request)
        });
        self.charge_peer(sender, count_request_bytes(&redundant));
        for request in self.verify_new_requests(admitted)? {
            self.escalated.insert(request, now, &mut self.rng);
        }
        Ok(())
    }

    /// Verifies the requests that this node does not hold yet, as one batch. The order is not kept.
    pub(super) fn verify_new_requests(
        &mut self,
        requests: Vec<WireRequest>,
    ) -> Result<Vec<Request>, curlew_types::Error> {
        let (mut verified, mut unverified) = (Vec::new(), Vec::new());
        for request in requests {
            let id = request.get_id();
            let held = self
                .ingress
                .get_request(&id)
                .or_else(|| self.acceptor.get_pending().get(&id))
                .or_else(|| self.escalated.get_request(&id));
            match held {
                Some(held) => verified.push(held.clone()),
                None => unverified.push(request),
            }
        }
        verified.extend(verify_requests(unverified, &self.cluster)?);
        Ok(verified)
    }
}
