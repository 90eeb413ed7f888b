//! Pipelined submission of many changes, with a window that adapts to the cluster's capacity.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Context;
use curlew_client::{Client, Commit, Error};
use curlew_types::{Certificate, OperatorKey, Outcome, WireRequest};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::plan::PlannedChange;
use crate::output;

/// Most updates per request.
const MAX_BATCH_SIZE: usize = 2_000;
/// A request uses at most one tenth of the operator's updates per second, so it fits the rate limit.
const MIN_BATCHES_PER_SECOND: usize = 10;
/// Requests in flight: at least while receipts arrive, at the start, and at most.
const MIN_WINDOW_SIZE: usize = 2;
const INITIAL_WINDOW_SIZE: usize = 8;
const MAX_WINDOW_SIZE: usize = 64;
/// The window shrinks while receipts take longer, since other operators wait in the same queues.
const TARGET_LATENCY: Duration = Duration::from_millis(600);
/// Pause after a refusal. It doubles with each consecutive refusal, up to `MAX_BACKOFF`.
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// The submission fails at a refusal that comes this long after the last receipt.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Progress {
    pub certified_count: usize,
    pub superseded_count: usize,
    /// The newest certificate, whose view dominates all certified updates.
    pub certificate: Option<Certificate>,
}

impl Progress {
    fn add_commit(&mut self, commit: Commit) {
        self.certified_count += commit.outcomes.len();
        self.superseded_count += commit
            .outcomes
            .iter()
            .filter(|&&outcome| outcome == Outcome::Superseded)
            .count();
        self.certificate = self
            .certificate
            .take()
            .into_iter()
            .chain([commit.certificate])
            .max_by_key(Certificate::get_height);
    }
}

/// Congestion control: the number of requests in flight, and when the next may be sent.
struct Window {
    size: usize,
    backoff: Duration,
    paused_until: Instant,
}

impl Window {
    fn handle_receipt(&mut self, latency: Duration) {
        let size = if latency < TARGET_LATENCY {
            self.size + 1
        } else {
            self.size - 1
        };
        self.size = size.clamp(MIN_WINDOW_SIZE, MAX_WINDOW_SIZE);
        self.backoff = MIN_BACKOFF;
    }

    /// Requests that were sent before the last pause ended belong to the same congestion event.
    fn handle_refusal(&mut self, sent_at: Instant, now: Instant) {
        if sent_at >= self.paused_until {
            self.size = self.size.div_ceil(2);
            self.paused_until = now + self.backoff;
            self.backoff = MAX_BACKOFF.min(self.backoff * 2);
        }
    }
}

/// Returns once every change has a verified receipt.
pub async fn submit_changes(
    client: &Client,
    key: &OperatorKey,
    changes: &[PlannedChange],
) -> anyhow::Result<Progress> {
    let progress_bar = output::start_progress_bar(
        "certifying {wide_bar} {human_pos}/{human_len} updates, {eta} left",
    );
    progress_bar.set_length(changes.len() as u64);
    let rate_limit = client
        .get_cluster()
        .get_operator(key.get_operator_id())
        .map_or(0, |operator| operator.max_updates_per_second as usize);
    let mut batches =
        changes.chunks((rate_limit / MIN_BATCHES_PER_SECOND).clamp(1, MAX_BATCH_SIZE));
    let mut refused_requests = VecDeque::new();
    let mut submissions = JoinSet::new();
    let mut progress = Progress::default();
    let mut progressed_at = Instant::now();
    let mut window = Window {
        size: INITIAL_WINDOW_SIZE,
        backoff: MIN_BACKOFF,
        paused_until: progressed_at,
    };

    while progress.certified_count < changes.len() {
        let can_send =
            submissions.len() < window.size && refused_requests.len() + batches.len() > 0;
        tokio::select! {
            biased;
            Some(completion) = submissions.join_next() => {
                let (request, sent_at, result): (WireRequest, Instant, _) = completion?;
                match result {
                    Ok(commit) => {
                        progress.add_commit(commit);
                        progress_bar.set_position(progress.certified_count as u64);
                        progressed_at = Instant::now();
                        window.handle_receipt(sent_at.elapsed());
                    }
                    Err(Error::Overloaded(_) | Error::Unavailable(_)) if progressed_at.elapsed() < STALL_TIMEOUT => {
                        refused_requests.push_back(request);
                        window.handle_refusal(sent_at, Instant::now());
                    }
                    Err(error) => return Err(error).context(describe_interruption(&progress, changes.len())),
                }
            }
            () = sleep_until(window.paused_until), if can_send => {
                let request = match refused_requests.pop_front() {
                    Some(request) => request,
                    None => sign_batch(client, key, batches.next().unwrap_or_default())?,
                };
                let (client, sent_at) = (client.clone(), Instant::now());
                submissions.spawn(async move { (request.clone(), sent_at, client.submit_request(request).await) });
            }
        }
    }
    Ok(progress)
}

fn describe_interruption(progress: &Progress, total_count: usize) -> String {
    format!(
        "import stopped with {} of {total_count} updates certified (it is safe to run again)",
        progress.certified_count
    )
}

fn sign_batch(
    client: &Client,
    key: &OperatorKey,
    batch: &[PlannedChange],
) -> Result<WireRequest, Error> {
    client.observe_entries(
        batch
            .iter()
            .filter_map(|change| Some((change.prefix, change.current.as_ref()?))),
    );
    let changes: Vec<_> = batch
        .iter()
        .map(|change| (change.prefix, change.route.clone()))
        .collect();
    client.sign_changes(key, &changes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn halve_window_once_per_congestion_event() {
        let sent_at = Instant::now();
        let mut window = Window {
            size: 32,
            backoff: MIN_BACKOFF,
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
        assert_eq!((window.size, window.backoff), (1, MAX_BACKOFF));
        window.handle_receipt(TARGET_LATENCY / 2);
        assert_eq!((window.size, window.backoff), (2, MIN_BACKOFF));
    }
}
