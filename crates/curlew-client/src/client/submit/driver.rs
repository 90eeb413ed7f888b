//! The task that connects a [`Dispatcher`] to its callers, its streams and the clock.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use curlew_rpc::proto::{SubmitStreamResponse, TaggedBytes};
use curlew_types::{NodeIndex, Outcome, WireRequest};
use foldhash::HashMap;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::{BoxStream, FuturesUnordered, SelectAll};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use tonic::{Code, Status};

use super::Tag;
use super::dispatcher::{Command, Dispatcher};
use super::stream::{RequestStream, StreamEvent, call_node, verify_receipts};
use super::stream_set::StreamIndex;
use super::timeouts::{ADMISSION_GRACE, HEDGE_TIMEOUT, SUBMIT_TIMEOUT};
use crate::client::placement::MAX_CONNECTION_COUNT;
use crate::client::pool::ConnectionPool;
use crate::clock::Clock;
use crate::failure::NodeFailure;
use crate::submission::{Submission, SubmitCounts, VerifiedCommit};
use crate::{Connector, Result};

/// Most responses between two runs of the timers, so that a node cannot stop those by flooding.
const MAX_RESPONSE_BATCH_SIZE: usize = 64;

enum Completion {
    Verification(StreamIndex, Result<Vec<(Tag, VerifiedCommit)>, NodeFailure>),
    Call(NodeIndex, Tag, Box<Result<VerifiedCommit, NodeFailure>>),
    None,
}

struct Caller {
    result: oneshot::Sender<Result<VerifiedCommit>>,
    clock: Option<Clock>,
    is_sent: bool,
}

pub struct Driver {
    dispatcher: Dispatcher,
    /// For the calls to nodes without a stream. Like `dispatcher`, it has the newest epoch.
    pool: Arc<ConnectionPool>,
    submissions: mpsc::UnboundedReceiver<Submission>,
    next_tag: Tag,
    callers: HashMap<Tag, Caller>,
    counts: Arc<Mutex<SubmitCounts>>,
    streams: [Option<RequestStream>; MAX_CONNECTION_COUNT],
    events: SelectAll<BoxStream<'static, StreamEvent>>,
    tasks: FuturesUnordered<BoxFuture<'static, Completion>>,
    next_cleanup_at: Instant,
}

impl Driver {
    /// Starts a task on the current runtime. It ends when the result is dropped.
    pub fn start(
        connector: Connector,
        counts: Arc<Mutex<SubmitCounts>>,
    ) -> mpsc::UnboundedSender<Submission> {
        let ((sender, submissions), now) = (mpsc::unbounded_channel(), Instant::now());
        let driver = Self {
            dispatcher: Dispatcher::new(connector.clone(), &mut rand::rng(), now),
            pool: Arc::new(ConnectionPool::new(connector.with_own_monitor())),
            submissions,
            next_tag: 0,
            callers: HashMap::default(),
            counts,
            streams: Default::default(),
            events: SelectAll::new(),
            tasks: FuturesUnordered::new(),
            next_cleanup_at: now,
        };
        tokio::spawn(driver.run());
        sender
    }

    async fn run(mut self) {
        let mut timer = pin!(sleep_until(Instant::now()));
        let poll_step = |context: &mut Context| {
            let now = Instant::now();
            if !self.receive_submissions(context, now) {
                return Poll::Ready(());
            }
            let mut is_ready = self.receive_responses(context, now);
            self.follow_epoch(context, now);
            if let Some(time) = self.pool.get_monitor().get_progress_time() {
                self.dispatcher.handle_transfer_progress(time);
            }
            let commands = self.dispatcher.poll_commands(now);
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

    fn follow_epoch(&mut self, context: &Context, now: Instant) {
        if self.pool.get_connector().is_outdated() {
            let commands = self.dispatcher.take_commands();
            self.execute_commands(commands);
            context.waker().wake_by_ref();
            let connector = self.pool.get_connector().to_newest_epoch();
            self.pool = Arc::new(ConnectionPool::new(connector.clone()));
            self.dispatcher.change_epoch(connector, now);
        }
    }

    /// Returns `false` once all clients are dropped.
    fn receive_submissions(&mut self, context: &mut Context, now: Instant) -> bool {
        for _ in 0..=self.submissions.len() {
            let submission = match self.submissions.poll_recv(context) {
                Poll::Ready(Some(submission)) => submission,
                Poll::Ready(None) => return false,
                Poll::Pending => return true,
            };
            let caller = Caller {
                result: submission.result,
                clock: submission.clock,
                is_sent: false,
            };
            self.callers.insert(self.next_tag, caller);
            (self.dispatcher).submit_request(
                self.next_tag,
                submission.request,
                submission.deadline,
                now,
            );
            self.next_tag += 1;
        }
        context.waker().wake_by_ref();
        true
    }

    /// Returns whether more responses may be ready.
    fn receive_responses(&mut self, context: &mut Context, now: Instant) -> bool {
        let mut event_count = 0;
        while event_count < MAX_RESPONSE_BATCH_SIZE
            && let Poll::Ready(Some((index, event))) = self.events.poll_next_unpin(context)
        {
            event_count += 1;
            // The refusal of a removed node must not count.
            self.follow_epoch(context, now);
            match event {
                _ if !self.dispatcher.is_connected(index) => {}
                Ok(None) => {crate::zz::count(1); self.dispatcher.handle_connection(index, now)}
                Ok(Some(response)) => self.handle_response(index, response, now),
                Err(failure) => self.close_stream(index, failure, now),
            }
        }
        while let Poll::Ready(Some(completion)) = self.tasks.poll_next_unpin(context) {
            self.handle_completion(completion, now);
        }
        event_count == MAX_RESPONSE_BATCH_SIZE
    }

    fn handle_completion(&mut self, completion: Completion, now: Instant) {
        match completion {
            Completion::Verification(index, Ok(commits)) => {
                for (tag, verified) in commits {
                    let is_applied = verified.0.outcomes.contains(&Outcome::Applied);
                    let height = verified.0.certificate.get_height();
                    (self.dispatcher).handle_receipt(index, tag, is_applied, height, now);
                    self.send_result(tag, Ok(verified));
                }
            }
            Completion::Verification(index, Err(failure)) => self.close_stream(index, failure, now),
            Completion::Call(node, tag, result) => match *result {
                Ok(verified) => {
                    self.dispatcher.cancel_request(tag);
                    self.send_result(tag, Ok(verified));
                }
                Err(failure) => (self.dispatcher).handle_call_failure(node, tag, &failure, now),
            },
            Completion::None => {}
        }
    }

    fn close_stream(&mut self, index: StreamIndex, failure: NodeFailure, now: Instant) {
        let node = self.dispatcher.get_node(index);
        tracing::debug!(node, reason = failure.message, "closed a request stream");
        self.dispatcher.close_stream(index, failure, now);
    }

    fn send_result(&mut self, tag: Tag, result: Result<VerifiedCommit>) {
        if let Some(caller) = self.callers.remove(&tag) {
            caller.result.send(result).ok();
        }
    }

    /// A node can withhold its answer, or the cluster file of an epoch that it names.
    fn start_task(&mut self, task: impl Future<Output = Completion> + Send + 'static) {
        let task = async { (timeout(SUBMIT_TIMEOUT, task).await).unwrap_or(Completion::None) };
        self.tasks.push(Box::pin(task));
    }

    /// Fetches the cluster files up to the `epoch` that the node of stream `index` claims.
    fn fetch_epoch(&mut self, index: StreamIndex, epoch: u64) {
        let history = self.pool.get_connector().get_history();
        // Later claims count only once this one has proven true.
        let is_new = |stream: &&mut RequestStream| {
            stream.epoch < epoch
                && (stream.epoch..epoch).contains(&history.get_newest().get_epoch())
        };
        if let Some(stream) = self.streams[index].as_mut().filter(is_new) {
            stream.epoch = epoch;
            let (history, channel) = (history.clone(), stream.channel.clone());
            self.start_task(async move {
                if let Ok(channel) = channel.await {
                    history.fetch_epoch(epoch, channel).await.ok();
                }
                Completion::None
            });
        }
    }

    fn handle_response(
        &mut self,
        index: StreamIndex,
        response: SubmitStreamResponse,
        now: Instant,
    ) {
        (self.dispatcher).handle_credit(index, response.credit as usize, response.is_draining, now);
        self.pool.get_monitor().record_message();
        self.fetch_epoch(index, response.epoch);
        for refusal in response.refusals {
            let failure = Status::new(refusal.code.into(), refusal.message).into();
            for tag in refusal.tags { crate::zz::count(4 + usize::from(refusal.code == Code::ResourceExhausted as i32));
                if refusal.code != Code::DeadlineExceeded as i32 {
                    self.dispatcher.handle_refusal(index, tag, &failure, now);
                } else if let Some(request) =
                    (self.dispatcher).handle_expiry(index, tag, &failure, now)
                {
                    self.queue_request(index, tag, &request, 0);
                }
            }
        }
        let (Some(stream), Some(node)) =
            (&mut self.streams[index], self.dispatcher.get_node(index))
        else {
            return;
        };
        if !response.certificate.is_empty() {
            stream.certificate = response.certificate;
        }
        let accept_proof = |TaggedBytes { tag, bytes, .. }| {
            Some((tag, self.dispatcher.accept_proof(index, tag)?, bytes))
        };
        let proofs = Vec::from_iter(response.proofs.into_iter().filter_map(accept_proof));
        if !proofs.is_empty() {
            let (pool, channel) = (Arc::clone(&self.pool), stream.channel.clone());
            let certificate = stream.certificate.clone();
            self.start_task(async move {
                let result =
                    verify_receipts(pool.get_connector(), node, channel, certificate, proofs);
                Completion::Verification(index, result.await)
            });
        }
    }

    fn queue_request(
        &mut self,
        index: StreamIndex,
        tag: Tag,
        request: &WireRequest,
        deadline_unix_us: u64,
    ) {
        if let Some(stream) = &mut self.streams[index] {
            let bytes = request.get_bytes().clone();
            stream.unsent.push(TaggedBytes {
                tag,
                bytes,
                deadline_unix_us,
            });
        }
    }

    /// Returns the `deadline_unix_us` of the request with `tag`.
    fn count_transmission(&mut self, tag: Tag) -> u64 {
        self.callers.get_mut(&tag).map_or(0, |caller| {
            if std::mem::replace(&mut caller.is_sent, true) {
                self.counts.lock().hedged_request_count += 1;
            }
            let deadline = self.dispatcher.get_request_deadline(tag);
            (caller.clock.zip(deadline))
                .map_or(0, |(clock, time)| clock.get_time_us(time + ADMISSION_GRACE))
        })
    }

    /// Returns whether it started a stream or a call, which has not been polled yet.
    fn execute_commands(&mut self, commands: Vec<Command>) -> bool {
        let mut has_started = false;
        for command in commands {
            match command {
                Command::Open(index, node) => { crate::zz::count(0);
                    let (stream, events) =
                        RequestStream::open(self.pool.get_connector(), index, node);
                    self.streams[index] = Some(stream);
                    self.events.push(events);
                    self.counts.lock().opened_stream_count += 1;
                    has_started = true;
                }
                Command::Send(index, tag, request) => { crate::zz::count(3);
                    let deadline_unix_us = self.count_transmission(tag);
                    self.queue_request(index, tag, &request, deadline_unix_us);
                }
                Command::Call(node, tag, request) => {
                    let (pool, deadline_unix_us) =
                        (Arc::clone(&self.pool), self.count_transmission(tag));
                    self.start_task(async move {
                        let result = call_node(&pool, node, request, deadline_unix_us).await;
                        Completion::Call(node, tag, Box::new(result))
                    });
                    has_started = true;
                }
                Command::Close(index) => {crate::zz::count(2); self.streams[index] = None}
                Command::Fail(tag, error) => {crate::zz::count(6); self.send_result(tag, Err(error))}
            }
        }
        (self.streams.iter_mut().flatten())
            .filter(|stream| !stream.unsent.is_empty())
            .for_each(RequestStream::flush_requests);
        has_started
    }

    fn remove_cancelled(&mut self, now: Instant) {
        if now >= self.next_cleanup_at {
            self.next_cleanup_at = now + HEDGE_TIMEOUT;
            for (tag, _) in (self.callers).extract_if(|_, caller| caller.result.is_closed()) {
                self.dispatcher.cancel_request(tag);
            }
        }
    }
}
