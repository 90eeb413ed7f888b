//! The task that connects a client's [`Dispatcher`] to its callers, its streams and the clock.

use std::collections::{BTreeMap, HashMap};
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use curlew_rpc::proto::{SubmitStreamResponse, TaggedBytes};
use curlew_types::{NodeIndex, Outcome, WireRequest};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::{BoxStream, FuturesUnordered, SelectAll};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use tonic::{Code, Status};

use super::dispatcher::{Command, Dispatcher};
use super::stream::{RequestStream, StreamEvent};
use super::timeouts::{HEDGE_TIMEOUT, SUBMIT_TIMEOUT};
use super::{Commit, SubmitCounts, Tag};
use crate::client::failure::NodeFailure;
use crate::client::{Client, SharedState};
use crate::{Connector, Result};

/// Most responses between two runs of the timers, so that a node cannot stop those by flooding.
const MAX_RESPONSE_BATCH_SIZE: usize = 64;

type Verification = (NodeIndex, Result<Vec<(Tag, Commit)>, NodeFailure>);

pub struct Submission {
    pub request: WireRequest,
    pub deadline: Instant,
    /// The end of its admission by the nodes' clocks, or 0 for none.
    pub deadline_unix_us: u64,
    pub result: oneshot::Sender<Result<Commit>>,
}

struct Caller {
    result: oneshot::Sender<Result<Commit>>,
    deadline_unix_us: u64,
    is_sent: bool,
}

pub struct Driver {
    /// Weak, so that dropping the client ends this task.
    client: Weak<SharedState>,
    connector: Connector,
    dispatcher: Dispatcher,
    submissions: mpsc::UnboundedReceiver<Submission>,
    next_tag: Tag,
    callers: HashMap<Tag, Caller>,
    counts: Arc<Mutex<SubmitCounts>>,
    streams: BTreeMap<NodeIndex, RequestStream>,
    events: SelectAll<BoxStream<'static, StreamEvent>>,
    verifications: FuturesUnordered<BoxFuture<'static, Verification>>,
    next_cleanup_at: Instant,
}

impl Driver {
    /// Starts a task on the current runtime. It ends with the client, or when its epoch has ended
    /// and it is idle or has a fault: only the newest epoch's driver fails over.
    pub fn start(client: &Client) -> mpsc::UnboundedSender<Submission> {
        let ((sender, submissions), now) = (mpsc::unbounded_channel(), Instant::now());
        let connector = client.0.connector.clone();
        let driver = Self {
            client: Arc::downgrade(&client.0),
            dispatcher: Dispatcher::new(connector.clone(), &mut rand::rng(), now),
            connector,
            submissions,
            next_tag: 0,
            callers: HashMap::new(),
            counts: client.0.submits.counts.clone(),
            streams: BTreeMap::new(),
            events: SelectAll::new(),
            verifications: FuturesUnordered::new(),
            next_cleanup_at: now,
        };
        tokio::spawn(driver.run());
        sender
    }

    async fn run(mut self) {
        let mut timer = pin!(sleep_until(Instant::now()));
        let poll_step = |context: &mut Context| {
            if !self.receive_submissions(context) {
                return Poll::Ready(());
            }
            let mut is_ready = self.receive_responses(context);
            let now = Instant::now();
            let commands = self.dispatcher.poll_commands(now);
            if (self.callers.is_empty() || self.dispatcher.has_demoted_stream())
                && self.connector.is_outdated()
            {
                return Poll::Ready(());
            }
            is_ready |= self.execute_commands(commands);
            self.remove_cancelled(now);
            if let Some(deadline) = self.dispatcher.get_deadline(now) {
                // A timer that is too early costs less than a reset for each request.
                if deadline < timer.deadline() || timer.is_elapsed() {
                    timer.as_mut().reset(deadline);
                }
                is_ready |= timer.as_mut().poll(context).is_ready();
            }
            if is_ready {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        };
        // Each step is bounded. tokio's budget would let new submissions starve the responses.
        tokio::task::unconstrained(std::future::poll_fn(poll_step)).await;
    }

    /// Returns `false` once the client is dropped.
    fn receive_submissions(&mut self, context: &mut Context) -> bool {
        let now = Instant::now();
        for _ in 0..=self.submissions.len() {
            match self.submissions.poll_recv(context) {
                Poll::Ready(Some(Submission {
                    request,
                    deadline,
                    deadline_unix_us,
                    result,
                })) => {
                    self.dispatcher
                        .submit_request(self.next_tag, request, deadline, now);
                    let is_sent = false;
                    self.callers.insert(
                        self.next_tag,
                        Caller {
                            result,
                            deadline_unix_us,
                            is_sent,
                        },
                    );
                    self.next_tag += 1;
                }
                Poll::Ready(None) => return false,
                Poll::Pending => return true,
            }
        }
        context.waker().wake_by_ref();
        true
    }

    /// Returns whether more responses may be ready.
    fn receive_responses(&mut self, context: &mut Context) -> bool {
        let (mut event_count, now) = (0, Instant::now());
        while event_count < MAX_RESPONSE_BATCH_SIZE
            && let Poll::Ready(Some((node, event))) = self.events.poll_next_unpin(context)
        {
            event_count += 1;
            match event {
                Ok(None) => self.dispatcher.handle_connection(node, now),
                Ok(Some(response)) => self.handle_response(node, response, now),
                Err(failure) => self.close_stream(node, failure, now),
            }
        }
        while let Poll::Ready(Some((node, result))) = self.verifications.poll_next_unpin(context) {
            let commits = result.map_err(|failure| self.close_stream(node, failure, now));
            for (tag, commit) in commits.unwrap_or_default() {
                self.dispatcher.handle_receipt(
                    node,
                    tag,
                    commit.outcomes.contains(&Outcome::Applied),
                    commit.certificate.get_height(),
                    now,
                );
                self.send_result(tag, Ok(commit));
            }
        }
        event_count == MAX_RESPONSE_BATCH_SIZE
    }

    fn close_stream(&mut self, node: NodeIndex, failure: NodeFailure, now: Instant) {
        tracing::debug!(node, reason = failure.message, "closed a request stream");
        self.streams.remove(&node);
        self.dispatcher.close_stream(node, failure, now);
    }

    fn send_result(&mut self, tag: Tag, result: Result<Commit>) {
        if let Some(caller) = self.callers.remove(&tag) {
            caller.result.send(result).ok();
        }
    }

    fn handle_response(&mut self, node: NodeIndex, response: SubmitStreamResponse, now: Instant) {
        self.dispatcher
            .handle_credit(node, response.credit as usize, response.is_draining, now);
        for refusal in response.refusals {
            let failure = Status::new(refusal.code.into(), refusal.message).into();
            for tag in refusal.tags {
                if refusal.code != Code::DeadlineExceeded as i32 {
                    self.dispatcher.handle_refusal(node, tag, &failure, now);
                } else if let Some(request) =
                    self.dispatcher.handle_expiry(node, tag, &failure, now)
                {
                    self.queue_request(node, tag, &request, 0);
                }
            }
        }
        let (Some(stream), Some(client)) = (
            self.streams.get_mut(&node),
            self.client.upgrade().map(Client),
        ) else {
            return;
        };
        if !response.certificate.is_empty() {
            stream.certificate = response.certificate;
        }
        let accept_proof = |TaggedBytes { tag, bytes, .. }| {
            Some((tag, self.dispatcher.accept_proof(node, tag)?, bytes))
        };
        let proofs: Vec<_> = response
            .proofs
            .into_iter()
            .filter_map(accept_proof)
            .collect();
        if !proofs.is_empty() {
            let certificate = stream.certificate.clone();
            self.verifications.push(Box::pin(async move {
                // A node can name a later epoch and then withhold its cluster file.
                let result = timeout(
                    SUBMIT_TIMEOUT,
                    client.verify_receipts(node, certificate, proofs),
                )
                .await;
                (node, result.unwrap_or(Ok(Vec::new())))
            }));
        }
    }

    fn queue_request(
        &mut self,
        node: NodeIndex,
        tag: Tag,
        request: &WireRequest,
        deadline_unix_us: u64,
    ) {
        if let Some(stream) = self.streams.get_mut(&node) {
            let bytes = request.get_bytes().clone();
            stream.unsent.push(TaggedBytes {
                tag,
                bytes,
                deadline_unix_us,
            });
        }
    }

    /// Returns whether it opened a stream, whose events have not been polled yet.
    fn execute_commands(&mut self, commands: Vec<Command>) -> bool {
        let mut has_opened = false;
        for command in commands {
            match command {
                Command::Open(node) => {
                    let (stream, events) = RequestStream::open(&self.connector, node);
                    self.streams.insert(node, stream);
                    self.events.push(events);
                    self.counts.lock().opened_stream_count += 1;
                    has_opened = true;
                }
                Command::Send(node, tag, request) => {
                    let mut deadline_unix_us = 0;
                    if let Some(caller) = self.callers.get_mut(&tag) {
                        deadline_unix_us = caller.deadline_unix_us;
                        if std::mem::replace(&mut caller.is_sent, true) {
                            self.counts.lock().hedged_request_count += 1;
                        }
                    }
                    self.queue_request(node, tag, &request, deadline_unix_us);
                }
                Command::Close(node) => drop(self.streams.remove(&node)),
                Command::Fail(tag, error) => self.send_result(tag, Err(error)),
            }
        }
        self.streams
            .values_mut()
            .filter(|stream| !stream.unsent.is_empty())
            .for_each(RequestStream::flush_requests);
        has_opened
    }

    fn remove_cancelled(&mut self, now: Instant) {
        if now >= self.next_cleanup_at {
            self.next_cleanup_at = now + HEDGE_TIMEOUT;
            for (tag, _) in self
                .callers
                .extract_if(|_, caller| caller.result.is_closed())
            {
                self.dispatcher.cancel_request(tag);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use curlew_rpc::tls::ClientAuthority;
    use curlew_types::ClusterFile;
    use curlew_types::genesis::{Spec, generate_cluster};

    use super::*;

    /// Submits a request to the driver of an ended epoch whose nodes are silent. Returns its
    /// result, if it gave one before it ended, and how many streams it opened.
    async fn submit_in_ended_epoch(timeout_duration: Duration) -> (Option<Result<Commit>>, u64) {
        let listeners = [(); 4].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let spec = Spec {
            api_addresses: Vec::from_iter(
                listeners
                    .iter()
                    .map(|listener| listener.local_addr().unwrap()),
            ),
            ..Spec::new(4)
        };
        let generated = generate_cluster(&spec, &mut rand::rng()).unwrap();
        let credential = ClientAuthority::generate()
            .unwrap()
            .issue_credential("client");
        let cluster = Arc::new(generated.cluster);
        let connector = Connector::new(cluster.clone(), credential.unwrap(), None).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let client = Client::new(connector, directory.path()).unwrap();
        let changes = [("192.0.2.0/24".parse().unwrap(), None)];
        let request = client.sign_changes(&generated.operator_keys[0], &changes);

        let mut file = ClusterFile {
            epoch: 2,
            previous_hash: Some(cluster.get_hash()),
            signatures: Vec::new(),
            ..cluster.get_file().clone()
        };
        file.add_signature(&generated.administrator_keys[0]);
        client
            .get_connector()
            .get_chain()
            .add_file(file)
            .await
            .unwrap();
        let (driver, (result, receiver)) = (Driver::start(&client), oneshot::channel());
        let submission = Submission {
            request: request.unwrap(),
            deadline: Instant::now() + timeout_duration,
            deadline_unix_us: 0,
            result,
        };
        assert!(driver.send(submission).is_ok());
        let result = receiver.await.ok();
        let end = timeout(10 * SUBMIT_TIMEOUT, driver.closed()).await;
        assert!(end.is_ok(), "the driver keeps its connections");
        (result, client.0.submits.counts.lock().opened_stream_count)
    }

    #[tokio::test]
    async fn end_idle_driver_of_ended_epoch() {
        let (result, _) = submit_in_ended_epoch(Duration::ZERO).await;
        assert!(result.unwrap().is_err());
    }

    #[tokio::test]
    async fn leave_failover_to_driver_of_newest_epoch() {
        let (result, stream_count) = submit_in_ended_epoch(10 * SUBMIT_TIMEOUT).await;
        assert!(result.is_none());
        assert!(stream_count < 4, "it opened {stream_count} streams");
    }
}
