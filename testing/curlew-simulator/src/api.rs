//! A node's API threads: admission, verification and responses.

use std::time::Duration;

use anyhow::Result;
use curlew_protocol::tuning::PROGRESS_TIMEOUT;
use curlew_protocol::{Event, Refusal};
use curlew_types::{Request, RequestId, View};

use super::engine::Task;
use super::resources::{Pool, costs};
use super::{ProcessIndex, Simulator};

pub(super) type StreamId = u64;

pub(super) enum ApiOutput {
    Handshake(StreamId),
    Response {
        process: ProcessIndex,
        request_id: RequestId,
        result: Result<View, Refusal>,
    },
}

/// A request that a node has admitted, and not refused as `overloaded`.
#[derive(Clone, Copy, Debug)]
pub(super) struct AdmittedRequest {
    pub admitted_at: Duration,
    /// `Duration::MAX` without a receipt.
    pub latency: Duration,
}

impl Simulator {
    pub(super) fn send_calls(&mut self, ingress: ProcessIndex, requests: Vec<Request>) {
        self.send_messages(ingress, requests.len(), requests);
    }

    /// Delivers `requests`, which clients have sent in `message_count` messages.
    pub(super) fn send_messages(
        &mut self,
        ingress: ProcessIndex,
        message_count: usize,
        requests: Vec<Request>,
    ) {
        self.schedule_task(
            ingress,
            Duration::ZERO,
            Task::ReceiveCalls(message_count, requests),
        );
    }

    pub(super) fn start_handshake(&mut self, ingress: ProcessIndex, id: StreamId) {
        self.schedule_task(ingress, Duration::ZERO, Task::AcceptConnection(id));
    }

    /// Submits the requests that faulty nodes have the colluding operator send as a client.
    pub(super) fn submit_colluding_requests(&mut self) -> Result<()> {
        for node in self.oracle.get_faulty_nodes().iter() {
            for (ingress, request) in self.get_process(node).attack_control.take_submissions() {
                let request = self.authorize_request(request)?;
                self.send_calls(ingress, vec![request]);
            }
        }
        Ok(())
    }

    /// Returns the outputs since the previous call. They are collected from the first call on.
    pub(super) fn take_api_outputs(&mut self) -> Vec<ApiOutput> {
        self.responses.replace(Vec::new()).unwrap_or_default()
    }

    /// Receiving a call and answering it each take half of its time, and its message three quarters of that.
    pub(super) fn compute_api_cost(&self, message_count: usize, request_count: usize) -> Duration {
        let call_us = self
            .config
            .resources
            .map_or(0, |resources| resources.call_us);
        Duration::from_micros(call_us.into()) * (3 * message_count + request_count) as u32 / 8
    }

    pub(super) fn receive_calls(
        &mut self,
        index: ProcessIndex,
        message_count: usize,
        requests: Vec<Request>,
    ) -> Result<()> {
        let cost = self.compute_api_cost(message_count, requests.len());
        self.run_after_work(index, Pool::Api, cost, Task::AdmitCalls(requests))
    }

    /// A faulty node admits everything.
    pub(super) fn admit_calls(
        &mut self,
        index: ProcessIndex,
        mut requests: Vec<Request>,
    ) -> Result<()> {
        let (now, is_honest) = (self.now, self.get_honest_nodes().contains(index));
        let Some(running) = self.get_running(index) else {
            return Ok(());
        };
        let is_excess = |request: &mut Request| {
            let (id, Some(operator_id)) = (request.get_id(), request.get_share_id()) else {
                return true;
            };
            is_honest
                && !running.permits.contains_key(&id)
                && !(running.published.iter()).any(|view| request.is_dominated_by(view.get_table()))
                && (running
                    .admission
                    .try_admit(operator_id, request.get_cost(), now))
                .map(|permit| running.permits.insert(id, (permit, now)))
                .is_none()
        };
        let excess_ids = (requests.extract_if(.., is_excess))
            .map(|request| request.get_id())
            .collect();
        for request in &requests {
            (running.signature_cache).insert_signature(&request.get_signature());
        }
        let refusal = Refusal::Overloaded("the admission window is full".into());
        self.send_responses(index, excess_ids, Err(refusal))?;
        let ((), cost) = costs::measure_cost(|| costs::charge_operator_signatures(requests.len()));
        let task = Task::Deliver(Box::new(Event::Submit(requests)));
        self.run_after_work(index, Pool::Admission, cost, task)
    }

    pub(super) fn send_responses(
        &mut self,
        process: ProcessIndex,
        request_ids: Vec<RequestId>,
        mut result: Result<View, Refusal>,
    ) -> Result<()> {
        let (now, is_honest) = (self.now, self.get_honest_nodes().contains(process));
        let is_shed = matches!(result, Err(Refusal::Overloaded(_)));
        // A node without a new view cannot tell overload from the loss of its quorum.
        if is_shed
            && (self.get_running(process))
                .is_some_and(|running| now > running.published_at + PROGRESS_TIMEOUT)
        {
            result = Err(Refusal::Unavailable(
                "this node has no new certificate".into(),
            ));
        }
        let mut responses = Vec::new();
        for request_id in request_ids {
            if let Some(running) = self.get_running(process)
                && let Some((permit, admitted_at)) = running.permits.remove(&request_id)
            {
                match result {
                    Ok(_) => running.admission.complete(permit, now),
                    Err(_) => running.admission.cancel(permit),
                }
                if self.responses.is_some() && !is_shed {
                    let latency = result.as_ref().map_or(Duration::MAX, |_| now - admitted_at);
                    self.admitted_requests.push(AdmittedRequest {
                        admitted_at,
                        latency,
                    });
                }
            }
            let result = result.clone();
            if self.responses.is_some() {
                responses.push(ApiOutput::Response {
                    process,
                    request_id,
                    result,
                });
            } else if (is_honest || self.awaited_reply == Some((process, request_id)))
                && !matches!(self.replies.get(&request_id), Some(Ok(_)))
            {
                self.replies.insert(request_id, result);
            }
        }
        if responses.is_empty() {
            return Ok(());
        }
        let cost = self.compute_api_cost(0, responses.len());
        self.run_after_work(process, Pool::Responses, cost, Task::Respond(responses))
    }
}
