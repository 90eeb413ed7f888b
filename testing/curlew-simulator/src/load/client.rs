//! Connects the client library's dispatcher to simulated streams and time.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use curlew_client::dispatch::{Command, Dispatcher, FailureKind, NodeFailure, StreamIndex, Tag};
use curlew_client::{Connector, SUBMIT_TIMEOUT};
use curlew_protocol::Refusal;
use curlew_types::{NodeIndex, Request, View, verify_certificate};
use rand::Rng;
use tokio::time::Instant;

use super::streams::{StreamEvent, Streams};
use crate::Simulator;
use crate::api::StreamId;
use crate::resources::costs;

/// One call of `Client::submit_request`.
pub struct Submission {
    pub request: Request,
    /// `None` for a request before the load.
    pub sample_index: Option<usize>,
    pub failure_count: u32,
}

#[derive(Default)]
pub struct PollOutput {
    pub processor_time: Duration,
    pub hedged_count: u64,
    /// The submissions that have ended, and whether each has a receipt.
    pub results: Vec<(Submission, bool)>,
}

pub struct Client {
    index: usize,
    /// The client has the distances and the cuts of this node.
    location: NodeIndex,
    dispatcher: Dispatcher,
    /// The dispatcher's time at simulated time 0.
    origin: Instant,
    stream_ids: BTreeMap<StreamIndex, StreamId>,
    next_tag: Tag,
    /// Each running submission, and whether it has been sent.
    running: HashMap<Tag, (Submission, bool)>,
    pub new_submissions: Vec<Submission>,
    pub events: Vec<(StreamId, StreamEvent)>,
    output: PollOutput,
}

impl Client {
    pub fn new(
        index: usize,
        location: NodeIndex,
        connector: Connector,
        rng: &mut impl Rng,
        now: Duration,
    ) -> Self {
        let (origin, region) = (Instant::now(), connector.get_cluster().get_region(location));
        Self {
            index,
            location,
            dispatcher: Dispatcher::new(connector.with_region(region), rng, origin + now),
            origin,
            stream_ids: BTreeMap::new(),
            next_tag: 0,
            running: HashMap::new(),
            new_submissions: Vec::new(),
            events: Vec::new(),
            output: PollOutput::default(),
        }
    }

    pub fn get_deadline(&self, now: Duration) -> Option<Duration> {
        Some(self.dispatcher.get_deadline(self.origin + now)? - self.origin)
    }

    /// Processes all new submissions and events, like one poll of the library's driver task.
    pub fn poll(&mut self, simulator: &mut Simulator, streams: &mut Streams) -> PollOutput {
        let now = self.origin + simulator.now;
        for submission in std::mem::take(&mut self.new_submissions) {
            let request = submission.request.to_wire();
            (self.dispatcher).submit_request(self.next_tag, request, now + SUBMIT_TIMEOUT, now);
            self.running.insert(self.next_tag, (submission, false));
            self.next_tag += 1;
            self.output.processor_time += costs::CLIENT_SUBMISSION;
        }
        for (id, event) in std::mem::take(&mut self.events) {
            let Some((&index, _)) = self.stream_ids.iter().find(|(_, other)| **other == id) else {
                continue;
            };
            self.output.processor_time += costs::CLIENT_MESSAGE;
            if let Err(failure) = self.handle_event(simulator, index, event) {
                self.stream_ids.remove(&index);
                streams.close_stream(id);
                self.dispatcher.close_stream(index, failure, now);
            }
        }
        self.execute_commands(simulator, streams);
        std::mem::take(&mut self.output)
    }

    fn handle_event(
        &mut self,
        simulator: &Simulator,
        index: StreamIndex,
        event: StreamEvent,
    ) -> Result<(), NodeFailure> {
        let now = self.origin + simulator.now;
        match event {
            StreamEvent::Connected => self.dispatcher.handle_connection(index, now),
            StreamEvent::Broken(cause) => {
                return Err(NodeFailure::new(FailureKind::Unreachable, cause));
            }
            StreamEvent::Response { credit, results } => {
                self.dispatcher.handle_credit(index, credit, false, now);
                for (tag, result) in results {
                    match result {
                        Ok(view) => self.handle_receipt(simulator, index, tag, &view)?,
                        Err(refusal) => (self.dispatcher).handle_refusal(
                            index,
                            tag,
                            &convert_refusal(&refusal),
                            now,
                        ),
                    }
                }
            }
        }
        Ok(())
    }

    fn handle_receipt(
        &mut self,
        simulator: &Simulator,
        index: StreamIndex,
        tag: Tag,
        view: &View,
    ) -> Result<(), NodeFailure> {
        let Some(request) = self.dispatcher.accept_proof(index, tag) else {
            return Ok(());
        };
        self.output.processor_time += costs::CLIENT_RECEIPT;
        if !request.is_dominated_by(view.get_table())
            || verify_certificate(view.get_certificate().to_wire(), &simulator.keys.cluster)
                .is_err()
        {
            return Err(NodeFailure::from_invalid_response("the receipt is invalid"));
        }
        (self.dispatcher).handle_receipt(
            index,
            tag,
            true,
            view.get_height(),
            self.origin + simulator.now,
        );
        self.end_submission(tag, true);
        Ok(())
    }

    fn end_submission(&mut self, tag: Tag, has_receipt: bool) {
        if let Some((submission, _)) = self.running.remove(&tag) {
            self.output.results.push((submission, has_receipt));
        }
    }

    fn execute_commands(&mut self, simulator: &mut Simulator, streams: &mut Streams) {
        let mut messages: BTreeMap<StreamId, Vec<_>> = BTreeMap::new();
        for command in self.dispatcher.poll_commands(self.origin + simulator.now) {
            let closed_id = match command {
                Command::Open(index, node) => {
                    self.output.processor_time += costs::CLIENT_CONNECTION;
                    let id = streams.open_stream(simulator, self.index, self.location, node);
                    self.stream_ids.insert(index, id)
                }
                Command::Close(index) => self.stream_ids.remove(&index),
                Command::Send(index, tag, _) => {
                    if let Some((id, (submission, is_sent))) =
                        self.stream_ids.get(&index).zip(self.running.get_mut(&tag))
                    {
                        self.output.hedged_count += u64::from(std::mem::replace(is_sent, true));
                        messages
                            .entry(*id)
                            .or_default()
                            .push((tag, submission.request.clone()));
                    }
                    None
                }
                // Simulated nodes deny no request.
                Command::Call(..) => None,
                Command::Fail(tag, _) => {
                    self.end_submission(tag, false);
                    None
                }
            };
            closed_id
                .into_iter()
                .for_each(|id| streams.close_stream(id));
        }
        for (id, requests) in messages {
            self.output.processor_time += costs::CLIENT_MESSAGE;
            streams.send_requests(simulator, id, requests);
        }
    }
}

fn convert_refusal(refusal: &Refusal) -> NodeFailure {
    let kind = match refusal {
        Refusal::Unavailable(_) => FailureKind::Unavailable,
        Refusal::Overloaded(_) => FailureKind::Overloaded,
        Refusal::TableFull { .. } => FailureKind::Refused,
    };
    NodeFailure::new(kind, refusal)
}
