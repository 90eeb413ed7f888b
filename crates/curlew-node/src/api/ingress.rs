//! The threads between the `Updates` service and the protocol thread.
//!
//! Verifier threads take batches from the queue, refuse what exceeds the admission window, verify the
//! rest and submit it. One more thread turns the protocol's replies into receipts.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use curlew_protocol::{Event, Refusal};
use curlew_rpc::proto::SubmitStreamResponse;
use curlew_server::ConnectionId;
use curlew_types::{DELTA, Request, RequestId, View, WireRequest, prefetch_requests};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::admission_delay::AdmissionDelay;
use super::admitted_requests::{AdmittedRequests, Candidate, REPLY_TIMEOUT};
use super::held_refusals::HeldRefusals;
use super::poll_timer::PollTimer;
use super::receipt_delay::ReceiptDelay;
use super::request_queue::{RequestQueue, Submission};
use super::request_verifier::{Refusals, decode_submission, verify_candidates};
use super::responses::{Waiter, queue_receipt, send_receipts, send_refusals};
use crate::Error;
use crate::shared::Shared;
use crate::threads::{lower_thread_priority, request_short_time_slices, spawn_thread};
use crate::unreachable_nodes::MIN_DOWNTIME;

const MAX_VERIFIER_THREAD_COUNT: usize = 4;
/// The proof of a request with more updates is built on a blocking thread, so it delays no small one.
const MAX_INLINE_UPDATE_COUNT: usize = 256;
/// A node without a new view for this long cannot tell overload from the loss of its quorum.
const STALE_VIEW_TIMEOUT: Duration = curlew_protocol::tuning::PROGRESS_TIMEOUT;
const EPOCH_END_REASON: &str = "this node has left the epoch";
/// Limit on the wait for admitted requests when the node stops.
const DRAIN_TIMEOUT: Duration = DELTA.saturating_mul(10);

/// The ingress of the node's current epoch. It also changes when that ingress starts to drain.
/// Submit while borrowing it, so that no request reaches an ingress that has been replaced.
pub(super) type CurrentIngress = watch::Receiver<Arc<Ingress>>;

pub(super) struct Ingress {
    shared: Arc<Shared>,
    queue: RequestQueue,
    submitted: Notify,
    poll_timer: Arc<PollTimer>,
    delay: Mutex<AdmissionDelay>,
    receipt_delay: Mutex<ReceiptDelay>,
    admitted: Mutex<AdmittedRequests>,
    held_refusals: Mutex<HeldRefusals>,
    /// A copy of the credit in `admitted`.
    credit: AtomicUsize,
    admission_threads: Mutex<Vec<JoinHandle<()>>>,
    is_draining: AtomicBool,
    stopped: CancellationToken,
}

impl Ingress {
    /// Starts threads that run until [`Self::stop`]. Must be called within the API's runtime.
    pub fn start(shared: Arc<Shared>, poll_timer: Arc<PollTimer>) -> Result<Arc<Self>, Error> {
        let admitted = AdmittedRequests::new(shared.cluster.get_node_count());
        let was_down = (shared.get_status().protocol.view.as_ref())
            .is_some_and(|view| is_view_old(&shared, view));
        let ingress = Arc::new(Self {
            shared,
            queue: RequestQueue::default(),
            submitted: Notify::new(),
            poll_timer,
            delay: Mutex::new(AdmissionDelay::new(was_down, Instant::now())),
            receipt_delay: Mutex::new(ReceiptDelay::new(Instant::now())),
            credit: admitted.get_credit().into(),
            admitted: Mutex::new(admitted),
            held_refusals: Mutex::default(),
            admission_threads: Mutex::default(),
            is_draining: false.into(),
            stopped: CancellationToken::new(),
        });
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = (0..core_count.min(MAX_VERIFIER_THREAD_COUNT)).map(|_| {
            let ingress = ingress.clone();
            spawn_thread("admission", move || {
                lower_thread_priority(curlew_server::SERVER_NICE_INCREMENT);
                request_short_time_slices();
                while let Some(batch) = ingress.queue.pop_batch() {
                    let admitted_at = ingress.delay.lock().poll(Instant::now());
                    std::thread::sleep(admitted_at.saturating_duration_since(Instant::now()));
                    ingress.process_batch(batch);
                }
                Ok(())
            })
        });
        *ingress.admission_threads.lock() = threads.collect::<Result<_, _>>()?;
        let (receiver, runtime) = (ingress.clone(), Handle::current());
        spawn_thread("receipts", move || {
            lower_thread_priority(curlew_server::SERVER_NICE_INCREMENT);
            request_short_time_slices();
            receiver.process_replies(&runtime);
            Ok(())
        })?;
        let stopped = ingress.stopped.clone();
        tokio::spawn(stopped.run_until_cancelled_owned(ingress.clone().release_batches()));
        Ok(ingress)
    }

    /// Wakes a verifier thread once the API thread has read all connections that were ready.
    async fn release_batches(self: Arc<Self>) {
        loop {
            self.submitted.notified().await;
            tokio::task::yield_now().await;
            self.queue.wake_consumer();
        }
    }

    pub fn stop(&self) {
        self.queue.close();
        self.stopped.cancel();
    }

    /// Stops this ingress, and gives its unanswered requests to `next`, that of a later epoch.
    pub fn transfer_requests(&self, next: &Self) {
        self.queue.close();
        for thread in self.admission_threads.lock().drain(..) {
            thread.join().expect("a panic stops the process");
        }
        let candidates = self.admitted.lock().take_candidates();
        self.stopped.cancel();
        let mut refusals = Vec::new();
        let verified = verify_candidates(candidates, &next.shared.cluster, &mut refusals);
        next.admit_requests(verified, &mut refusals);
        // The seal may have decided them, so no refusal is final.
        for (_, status) in &mut refusals {
            let message = format!("its epoch has ended, and then: {}", status.message());
            *status = Arc::new(Status::unavailable(message));
        }
        self.refuse_requests(refusals);
        for submission in self.queue.take_submissions() {
            next.submit_requests(submission.responder.get_connection_id(), submission);
        }
    }

    pub fn get_shared(&self) -> &Arc<Shared> {
        &self.shared
    }

    /// Refuses new requests from now on.
    pub fn start_draining(&self) {
        self.is_draining.store(true, Ordering::Relaxed);
    }

    /// Blocks until the admitted requests are answered.
    pub fn wait_until_drained(&self) {
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        let mut is_finished = false;
        while !is_finished {
            is_finished = self.admitted.lock().is_empty() || Instant::now() >= deadline;
            // The last interval lets the final responses leave the process.
            std::thread::sleep(DELTA / 2);
        }
    }

    /// Sets the fields that every response of a stream has.
    pub fn describe_state(&self, response: &mut SubmitStreamResponse) {
        response.credit = self.credit.load(Ordering::Relaxed) as u64;
        response.is_draining = self.is_draining.load(Ordering::Relaxed);
        response.epoch = self.shared.cluster.get_epoch();
    }

    /// Each request gets exactly one answer through the submission's responder.
    pub fn submit_requests(&self, connection: ConnectionId, submission: Submission) {
        let result = self.queue.push_submission(connection, submission);
        self.submitted.notify_one();
        if let Err(Submission {
            requests,
            responder,
            received_at,
        }) = result
        {
            let reason = "this connection's queue of unverified requests is full";
            let status = self.convert_refusal(Refusal::Overloaded(reason.into()));
            let waiters = requests.iter().map(|request| Waiter {
                responder: responder.clone(),
                tag: request.tag,
                received_at,
            });
            self.refuse_requests(waiters.map(|waiter| (waiter, status.clone())).collect());
        }
    }

    /// Returns why this node admits no request at all.
    fn find_outage(&self) -> Option<String> {
        if self.is_draining.load(Ordering::Relaxed) {
            return Some("this node is stopping".into());
        }
        let (status, quorum) = (self.shared.get_status(), self.shared.cluster.get_quorum());
        let reachable_count = status.protocol.reachable.len();
        // Before an epoch's first view, the protocol decides whether requests wait for its peers.
        (reachable_count < quorum && status.protocol.view.is_some()).then(|| {
            format!("this node reaches {reachable_count} nodes, fewer than the quorum of {quorum}")
        })
    }

    /// Updates both delays, and returns whether the receipts of new views are held.
    fn poll_delays(&self) -> bool {
        self.delay.lock().poll(Instant::now());
        let mut receipt_delay = self.receipt_delay.lock();
        let status = &self.shared.get_status().protocol;
        let quorum = self.shared.cluster.get_quorum();
        let is_cut_off = status.reachable.len() < quorum
            && (status.view.as_ref()).is_some_and(|view| is_view_old(&self.shared, view));
        // Only its own links tell a node when their paths healed.
        let has_direct_quorum = status.peers.len() + 1 >= quorum;
        let find_heal_time = || (self.shared.inbox.get_heal_time()).filter(|_| has_direct_quorum);
        receipt_delay.poll(Instant::now(), is_cut_off, find_heal_time)
    }

    /// Returns `view` once the receipt delay has ended, unless the epoch ends first.
    fn wait_for_receipt_delay(&self, view: View) -> Result<View, Refusal> {
        while self.poll_delays() {
            std::thread::sleep(DELTA / 10);
            if self.stopped.is_cancelled() {
                return Err(Refusal::Unavailable(EPOCH_END_REASON.into()));
            }
        }
        Ok(view)
    }

    /// Returns why this node cannot confirm an overload.
    fn find_stall(&self) -> Option<String> {
        let age = self.shared.publisher.get_publication_age();
        (age.is_none_or(|age| age > STALE_VIEW_TIMEOUT))
            .then(|| format!("this node has seen no new certificate for {STALE_VIEW_TIMEOUT:?}"))
            .or_else(|| self.find_outage())
    }

    fn convert_refusal(&self, refusal: Refusal) -> Arc<Status> {
        Arc::new(match refusal {
            Refusal::Unavailable(reason) => Status::unavailable(reason),
            Refusal::Overloaded(reason) => self
                .find_stall()
                .map_or(Status::resource_exhausted(reason), Status::unavailable),
            Refusal::TableFull { .. } => Status::failed_precondition(refusal.to_string()),
        })
    }

    fn refuse_requests(&self, mut refusals: Refusals) {
        if !refusals.is_empty() {
            let view_count = self.shared.publisher.get_publication_count();
            (self.held_refusals.lock()).hold_overloaded(&mut refusals, view_count);
            send_refusals(&self.shared.metrics, refusals);
        }
    }

    fn release_refusals(&self) {
        let (publisher, mut held) = (&self.shared.publisher, self.held_refusals.lock());
        let mut refusals = held.release_confirmed(publisher.get_publication_count());
        if !held.is_empty() {
            let has_ended = self.stopped.is_cancelled();
            match (has_ended.then(|| EPOCH_END_REASON.into())).or_else(|| self.find_stall()) {
                Some(reason) => refusals.extend(held.release_as_unavailable(reason)),
                None => publisher.request_view(),
            }
        }
        drop(held);
        send_refusals(&self.shared.metrics, refusals);
    }

    fn refuse_excess(&self, waiters: Vec<Waiter>, outage: Option<String>) {
        if !waiters.is_empty() {
            let reason = "this node's admission window, or the operator's share of it, is full";
            let status = self.convert_refusal(
                outage.map_or(Refusal::Overloaded(reason.into()), Refusal::Unavailable),
            );
            self.refuse_requests(
                waiters
                    .into_iter()
                    .map(|waiter| (waiter, status.clone()))
                    .collect(),
            );
        }
    }

    fn process_batch(&self, batch: Vec<Submission>) {
        let (view, outage) = (self.shared.publisher.get_view(), self.find_outage());
        // During the receipt delay, a decided request is admitted, and so waits like any other.
        let view = view.filter(|view| !self.poll_delays() || is_view_old(&self.shared, view));
        let is_decided = |request: &WireRequest| {
            view.as_ref()
                .is_some_and(|view| request.is_dominated_by(view.get_table()))
        };
        let (mut refusals, mut decided) = (Vec::new(), Vec::new());
        let decode_group = |submission| decode_submission(submission, &mut refusals);
        let mut groups = Vec::from_iter(batch.into_iter().map(decode_group));
        if let Some(view) = &view {
            let requests = groups.iter().flatten().map(|candidate| &candidate.request);
            prefetch_requests(view.get_table(), requests);
        }
        // A decided request takes no capacity, or anyone who holds a receipt could replay its
        // request to exhaust the operator's share and rate limit.
        for group in &mut groups {
            decided.extend(group.extract_if(.., |candidate| is_decided(&candidate.request)));
        }

        // Each message is tested alone, so forged requests displace none of another call.
        let excess: Vec<_> = if outage.is_some() {
            groups.drain(..).flatten().collect()
        } else {
            let (mut admitted, now) = (self.admitted.lock(), self.shared.clock.get_now().monotonic);
            groups
                .iter_mut()
                .flat_map(|group| admitted.remove_excess(group, now))
                .collect()
        };
        self.refuse_excess(
            excess
                .into_iter()
                .map(|candidate| candidate.waiter)
                .collect(),
            outage,
        );

        let candidates = groups.into_iter().flatten().collect();
        let verified = verify_candidates(candidates, &self.shared.cluster, &mut refusals);
        self.admit_requests(verified, &mut refusals);
        if let Some(view) = view.filter(|_| !decided.is_empty()) {
            let verified = verify_candidates(decided, &self.shared.cluster, &mut refusals);
            let mut requests: Vec<_> = verified
                .into_iter()
                .map(|(candidate, _)| (candidate.waiter, candidate.request))
                .collect();
            for large in requests.extract_if(.., is_large) {
                queue_receipt(
                    self.shared.metrics.clone(),
                    self.shared.publisher.clone(),
                    large,
                );
            }
            send_receipts(&self.shared.metrics, &view, requests);
        }
        self.refuse_requests(refusals);
    }

    fn admit_requests(&self, verified: Vec<(Candidate, Request)>, refusals: &mut Refusals) {
        let (mut requests, mut excess) = (Vec::with_capacity(verified.len()), Vec::new());
        let (mut admitted, now) = (self.admitted.lock(), self.shared.clock.get_now());
        for (candidate, request) in verified {
            if (1..now.unix_us).contains(&candidate.deadline_unix_us) {
                let message = format!(
                    "deadline_unix_us is {}, expected at least this node's time {}",
                    candidate.deadline_unix_us, now.unix_us
                );
                refusals.push((
                    candidate.waiter,
                    Arc::new(Status::deadline_exceeded(message)),
                ));
                continue;
            }
            match admitted.insert(candidate, now.monotonic) {
                Ok(is_new) => requests.extend(is_new.then_some(request)),
                Err(waiter) => excess.push(waiter),
            }
        }
        self.credit.store(admitted.get_credit(), Ordering::Relaxed);
        drop(admitted);
        if !requests.is_empty() {
            self.shared.inbox.push_event(Event::Submit(requests));
        }
        self.refuse_excess(excess, None);
    }

    fn process_replies(&self, runtime: &Handle) {
        while !self.stopped.is_cancelled() {
            self.poll_delays();
            let deadline = Instant::now() + DELTA;
            while Instant::now() < deadline
                && let Some((request_ids, result)) =
                    self.shared.pending_replies.receive_reply(deadline)
            {
                let result = result.and_then(|view| self.wait_for_receipt_delay(view));
                self.answer_requests(&request_ids, result, runtime);
                self.release_refusals();
                self.poll_timer.interrupt_wait();
            }
            let load = self.shared.get_status().protocol.load;
            let (mut admitted, now) = (self.admitted.lock(), self.shared.clock.get_now().monotonic);
            admitted.admission.set_load(load);
            if curlew_client::zz::get(15, 0) == 1 {
                let status = &self.shared.get_status().protocol;
                eprintln!("YY {} rate={:.0} head={:.1} win={} credit={} adm={} reach={} age={:?} cong={}", self.shared.clock.get_now().unix_us / 1000 % 1000000, load.bytes_per_second / 110.0, load.headroom, admitted.admission.get_window() / 11, admitted.get_credit() / 11, admitted.len(), status.reachable.len(), status.view.as_ref().map(|v| self.shared.get_view_age(v).as_millis()), load.is_congested);
            }
            admitted.send_keep_alives(Instant::now());
            let expired = admitted.list_expired(now);
            drop(admitted);
            let reason = format!("the request was not decided within {REPLY_TIMEOUT:?}");
            self.answer_requests(&expired, Err(Refusal::Unavailable(reason)), runtime);
            self.release_refusals();
        }
        self.release_refusals();
    }

    fn answer_requests(
        &self,
        request_ids: &[RequestId],
        result: Result<View, Refusal>,
        runtime: &Handle,
    ) {
        let decided_at = result
            .is_ok()
            .then(|| self.shared.clock.get_now().monotonic);
        let mut requests = self
            .admitted
            .lock()
            .remove_requests(request_ids, decided_at);
        match result {
            Ok(view) => {
                for large in requests.extract_if(.., is_large) {
                    let (metrics, view) = (self.shared.metrics.clone(), view.clone());
                    runtime.spawn_blocking(move || send_receipts(&metrics, &view, vec![large]));
                }
                send_receipts(&self.shared.metrics, &view, requests);
            }
            Err(refusal) => {
                let status = self.convert_refusal(refusal);
                let refusals = requests
                    .into_iter()
                    .map(|(waiter, _)| (waiter, status.clone()));
                self.refuse_requests(refusals.collect());
            }
        }
    }
}

/// Returns whether a forced recovery may have run since `view`.
fn is_view_old(shared: &Shared, view: &View) -> bool {
    shared.get_view_age(view) >= MIN_DOWNTIME
}

fn is_large((_, request): &mut (Waiter, WireRequest)) -> bool {
    request.get_update_count() > MAX_INLINE_UPDATE_COUNT
}
