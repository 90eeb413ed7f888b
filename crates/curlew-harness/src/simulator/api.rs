//! A node's API threads, as the clients of a load see them.

use std::time::Duration;

use anyhow::Result;
use curlew_protocol::{Event, Refusal};
use curlew_types::{Request, RequestId, View};

use super::engine::Task;
use super::resources::{Pool, costs};
use super::{ProcessIndex, Simulator};

pub(super) struct Response {
    pub process: ProcessIndex,
    pub request_id: RequestId,
    pub result: Result<View, Refusal>,
}

impl Simulator {
    pub(super) fn send_calls(&mut self, ingress: ProcessIndex, calls: Vec<Request>) {
        self.schedule_task(ingress, Duration::ZERO, Task::ReceiveCalls(calls));
    }

    /// Returns the responses since the previous call. They are collected from the first call on.
    pub(super) fn take_responses(&mut self) -> Vec<Response> {
        self.responses.replace(Vec::new()).unwrap_or_default()
    }

    pub(super) fn receive_calls(&mut self, index: ProcessIndex, calls: Vec<Request>) -> Result<()> {
        let ((), cost) = costs::measure_cost(|| {
            costs::charge_time(costs::API_MESSAGE * calls.len() as u32);
            costs::charge_operator_signatures(calls.len());
        });
        self.run_after_work(index, Pool::Api, cost, Task::SubmitCalls(calls))
    }

    pub(super) fn submit_calls(
        &mut self,
        index: ProcessIndex,
        mut calls: Vec<Request>,
    ) -> Result<()> {
        if let Some(view) = self.get_published_view(index).cloned() {
            let decided = calls.extract_if(.., |request| request.is_dominated_by(view.get_table()));
            let request_ids = decided.map(|request| request.get_id()).collect();
            self.send_responses(index, request_ids, Ok(view))?;
        }
        self.deliver_event(index, Event::Submit(calls))
    }

    pub(super) fn send_responses(
        &mut self,
        process: ProcessIndex,
        request_ids: Vec<RequestId>,
        result: Result<View, Refusal>,
    ) -> Result<()> {
        let build_response = |&request_id| Response {
            process,
            request_id,
            result: result.clone(),
        };
        let task = Task::Respond(request_ids.iter().map(build_response).collect());
        self.run_after_work(
            process,
            Pool::Api,
            costs::API_MESSAGE * request_ids.len() as u32,
            task,
        )
    }
}
