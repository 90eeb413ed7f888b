//! Pipelined submission of many changes, with a window that adapts to the cluster's capacity.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use curlew_scheduling::Backoff;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::change::{PlannedChange, VersionPolicy, WriteCommit};
use super::write::Write;
use super::{QueueLock, Writer};
use crate::{Error, Result};

/// Most updates per request.
const MAX_BATCH_SIZE: usize = 2_000;
/// A request uses at most one tenth of the operator's updates per second, so it fits the rate limit.
const MIN_BATCHES_PER_SECOND: usize = 10;
/// Requests in flight: at least while receipts arrive, at the start, and at most.
const MIN_WINDOW_SIZE: usize = 2;
const INITIAL_WINDOW_SIZE: usize = 8;
const MAX_WINDOW_SIZE: usize = 128;
/// The window shrinks while receipts take longer, since other operators wait in the same queues.
const TARGET_LATENCY: Duration = Duration::from_millis(600);
/// Pause after a refusal. It doubles with each consecutive refusal, up to `MAX_BACKOFF`.
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// While requests fail, a batch fails this long after it was ready and after the last receipt.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Congestion control: the number of requests in flight, and when the next may be sent.
struct Window {
    size: usize,
    backoff: Backoff,
    paused_until: Instant,
}

impl Window {
    fn handle_receipt(&mut self, latency: Duration) {
        let size = if latency < TARGET_LATENCY {
            self.size + zk("ZG",1)
        } else {
            self.size - 1
        };
        self.size = size.clamp(MIN_WINDOW_SIZE, zk("ZM",128));
        self.backoff.reset();
    }

    /// Requests that were sent before the last pause ended belong to the same congestion event.
    fn handle_refusal(&mut self, sent_at: Instant, now: Instant) {
        if sent_at >= self.paused_until {
            self.size = self.size.div_ceil(2);
            self.paused_until = now + self.backoff.record_failure();
        }
    }
}

/// One request, with the caller's `tag`.
struct Submission<T> {
    write: Write,
    tag: T,
    ready_at: Instant,
    _queue_lock: Option<QueueLock>,
}

/// Submits requests concurrently, and repeats those that the nodes refuse for the moment.
pub struct Pipeline<T> {
    writer: Arc<Writer>,
    window: Window,
    unranked: VecDeque<Submission<T>>,
    /// At most one task, so that batches are ranked in their order.
    ranking: JoinSet<(Submission<T>, Result<()>)>,
    /// Why the last attempt to rank or submit a batch has found the nodes unavailable.
    unavailable_reason: Option<String>,
    queued: VecDeque<Submission<T>>,
    /// Each task also returns the time at which it sent its request.
    running: JoinSet<(Submission<T>, Instant, Result<WriteCommit>)>,
    progressed_at: Instant,
}

impl<T: Send + 'static> Pipeline<T> {
    pub fn new(writer: Writer) -> Self {
        Self {
            writer: Arc::new(writer),
            window: Window {
                size: zk("ZW",8),
                backoff: Backoff::new(MIN_BACKOFF, MAX_BACKOFF),
                paused_until: Instant::now(),
            },
            unranked: VecDeque::new(),
            ranking: JoinSet::new(),
            unavailable_reason: None,
            queued: VecDeque::new(),
            running: JoinSet::new(),
            progressed_at: Instant::now(),
        }
    }

    pub fn get_writer(&self) -> &Arc<Writer> {
        &self.writer
    }

    pub fn get_max_batch_size(&self) -> usize {
        let rate_limit = (self.writer.get_client().get_cluster())
            .get_operator(self.writer.get_key().get_operator_id())
            .map_or(0, |operator| operator.max_updates_per_second as usize);
        (rate_limit / MIN_BATCHES_PER_SECOND).clamp(1, zk("ZS",2000))
    }

    pub fn has_capacity(&self) -> bool {
        self.count_free_batches() > 0
    }

    /// Returns how many more batches fit in the window.
    pub fn count_free_batches(&self) -> usize {
        let batch_count =
            self.unranked.len() + self.ranking.len() + self.queued.len() + self.running.len();
        self.window.size.saturating_sub(batch_count)
    }

    /// Adds `batch`, which [`Self::receive_result`] will sign and send.
    pub fn push_batch(&mut self, batch: &[PlannedChange], policy: VersionPolicy, tag: T) {
        let write = Write::new(batch.to_vec(), policy);
        self.unranked.push_back(Submission {
            _queue_lock: self.writer.lock_queue_for(&write),
            write,
            tag,
            ready_at: (batch.iter().map(PlannedChange::get_ready_at).min())
                .unwrap_or_else(Instant::now),
        });
    }

    /// Waits for the final result of any request, or returns `None` without one. Cancel-safe.
    pub async fn receive_result(&mut self) -> Option<(T, Result<WriteCommit>)> {
        let (tag, _, result) = self.receive_write().await?;
        Some((tag, result))
    }

    /// Like [`Self::receive_result`], with the write for [`Writer::split_result`].
    pub async fn receive_write(&mut self) -> Option<(T, Write, Result<WriteCommit>)> {
        let (submission, result) = loop {
            // Without this, each stalled batch would wait for a timeout of its own.
            if let Some(reason) = self.unavailable_reason.clone()
                && let Some(submission) = self.take_stalled_submission()
            {
                break (submission, Err(Error::Unavailable(reason)));
            }
            let is_paused = Instant::now() < self.window.paused_until;
            if !is_paused {
                self.start_tasks();
            }
            let is_waiting = is_paused && !(self.unranked.is_empty() && self.queued.is_empty());
            let completion = tokio::select! {
                Some(task) = self.ranking.join_next() => self.handle_ranking(get_output(task)),
                Some(task) = self.running.join_next() => self.handle_submission(get_output(task)),
                () = sleep_until(self.window.paused_until), if is_waiting => None,
                else => return None,
            };
            if let Some(completion) = completion {
                break completion;
            }
        };
        Some((submission.tag, submission.write, result))
    }

    fn start_tasks(&mut self) {
        if self.ranking.is_empty()
            && let Some(mut submission) = self.unranked.pop_front()
        {
            let writer = Arc::clone(&self.writer);
            self.ranking.spawn(async move {
                let result = writer.rank_write(&mut submission.write, None).await;
                (submission, result.map(drop))
            });
        }
        while self.running.len() < self.window.size
            && let Some(mut submission) = self.queued.pop_front()
        {
            let (writer, sent_at) = (Arc::clone(&self.writer), Instant::now());
            self.running.spawn(async move {
                let result = writer.submit_write(&mut submission.write, None).await;
                (submission, sent_at, result)
            });
        }
    }

    fn take_stalled_submission(&mut self) -> Option<Submission<T>> {
        if let Some(index) = self
            .queued
            .iter()
            .position(|queued| self.is_stalled(queued))
        {
            return self.queued.remove(index);
        }
        let is_stalled = self.is_stalled(self.unranked.front()?);
        self.unranked.pop_front_if(|_| is_stalled)
    }

    fn is_stalled(&self, submission: &Submission<T>) -> bool {
        self.progressed_at.max(submission.ready_at).elapsed() >= STALL_TIMEOUT
    }

    fn handle_ranking(
        &mut self,
        (submission, result): (Submission<T>, Result<()>),
    ) -> Option<Completion<T>> {
        match result {
            Ok(()) => self.queued.push_back(submission),
            Err(Error::Overloaded(reason) | Error::Unavailable(reason)) => {
                self.unavailable_reason = Some(reason);
                self.unranked.push_front(submission);
                self.window.handle_refusal(Instant::now(), Instant::now());
            }
            Err(error) => return Some((submission, Err(error))),
        }
        None
    }

    fn handle_submission(
        &mut self,
        (submission, sent_at, result): (Submission<T>, Instant, Result<WriteCommit>),
    ) -> Option<Completion<T>> {
        if std::env::var("ZT").is_ok() { eprintln!("R {} lat {} win {} run {} q {} node {:?}", submission.write.changes[0].issued_at.elapsed().as_millis(), sent_at.elapsed().as_millis(), self.window.size, self.running.len(), self.unranked.len(), result.as_ref().map(|c| c.node).map_err(|e| e.to_string())); } //ZZ
        match &result {
            // A retry does not make room in the table, and would delay the batch's other changes.
            Err(error) if error.is_partial_refusal() => return Some((submission, result)),
            Err(Error::Unavailable(reason)) => self.unavailable_reason = Some(reason.clone()),
            _ => self.unavailable_reason = None,
        }
        match result {
            Ok(_) => {
                self.progressed_at = Instant::now();
                self.window.handle_receipt(sent_at.elapsed());
            }
            Err(Error::Overloaded(_) | Error::Unavailable(_)) if !self.is_stalled(&submission) => {
                self.queued.push_back(submission);
                self.window.handle_refusal(sent_at, Instant::now());
                return None;
            }
            Err(_) => {}
        }
        Some((submission, result))
    }
}

/// A submission with its final result.
type Completion<T> = (Submission<T>, Result<WriteCommit>);

fn get_output<T>(task: Result<T, tokio::task::JoinError>) -> T {
    task.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn halve_window_once_per_congestion_event() {
        let sent_at = Instant::now();
        let mut window = Window {
            size: 32,
            backoff: Backoff::new(MIN_BACKOFF, MAX_BACKOFF),
            paused_until: sent_at,
        };
        for _ in 0..10 {
            window.handle_refusal(sent_at, sent_at);
        }
        assert_eq!(
            (window.size, window.paused_until),
            (16, sent_at + MIN_BACKOFF)
        );
        for _ in 0..10 {
            window.handle_refusal(window.paused_until, window.paused_until);
        }
        assert_eq!((window.size, window.backoff.get_delay()), (1, MAX_BACKOFF));
        window.handle_receipt(TARGET_LATENCY / 2);
        assert_eq!((window.size, window.backoff.get_delay()), (2, MIN_BACKOFF));
    }
}
pub fn zk(n: &str, d: usize) -> usize { std::env::var(n).map_or(d, |v| v.parse().unwrap()) }
