//! Loads the table, and submits the trace open loop.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_client::Error;
use curlew_table::Record;
use curlew_types::{Height, OperatorId, WireRequest};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::Run;
use crate::history::IsolatedReply;
use crate::workload::{OPERATOR_COUNT, RouteChange, TraceRequest, read_table, read_trace};

/// An update without a receipt after this long has failed, if its client could reach a quorum.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const LOAD_REQUEST_UPDATE_COUNT: usize = 2000;
const LOAD_CONCURRENCY: usize = 32;
const LOAD_REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq)]
pub enum Status {
    Committed(Height),
    /// Refused while the client could not reach a quorum.
    Unavailable,
    /// Refused as `overloaded` and, on request, not retried.
    Overloaded,
    Failed,
}

/// The result of one request. Times count from the start of the trace.
pub struct Outcome {
    pub scheduled_at: Duration,
    pub finished_at: Duration,
    /// How late the harness began to sign the request. It is part of the latency.
    pub lateness: Duration,
    pub region: usize,
    pub operator: OperatorId,
    pub update_count: u64,
    pub status: Status,
}

fn sign_changes(
    run: &Run,
    region: usize,
    operator: OperatorId,
    changes: &[RouteChange],
) -> Result<WireRequest> {
    let request =
        run.writers[region].sign_changes(&run.operator_keys[operator as usize], changes)?;
    let signed_changes = request
        .iter_updates()
        .map(|update| (update.prefix, update.route));
    ensure!(
        signed_changes.eq(changes.iter().cloned()),
        "request_id {} differs from the rows that it was signed for",
        request.get_id()
    );
    Ok(request)
}

/// Submits `request` until it has a receipt, `deadline` passes or `is_final` accepts an error.
/// Records the result in the history.
pub async fn submit_with_retries(
    run: &Run,
    region: usize,
    request: WireRequest,
    deadline: Instant,
    is_final: impl Fn(&Error) -> bool,
) -> Result<Height, Error> {
    let mut delay = MIN_RETRY_DELAY;
    let result = loop {
        match run.writers[region].submit_request(request.clone()).await {
            Err(error) if !is_final(&error) && Instant::now() + delay < deadline => {
                tokio::time::sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
                delay = MAX_RETRY_DELAY.min(delay * 2);
            }
            result => break result.map(|commit| *commit.certificate.get_header()),
        }
    };
    let header = result.as_ref().ok().copied();
    run.recent_prefixes.insert_from(&request);
    run.recorder.record_event(move |history| {
        if let Some(header) = header {
            history.record_view(header.height, header.root);
        }
        for record in request.iter_records() {
            if let Record::Route(prefix, entry) = record {
                history.record_update(prefix, entry, header.map(|header| header.height));
            }
        }
    });
    result.map(|header| header.height)
}

/// Commits `table.csv`, and returns the height of the highest receipt.
pub async fn load_table(run: &Arc<Run>, directory: &Path) -> Result<Height> {
    let submit_rows = |(index, rows): (usize, Vec<Result<RouteChange>>)| {
        let run = run.clone();
        tokio::spawn(async move {
            let region = index % run.writers.len();
            let changes = rows.into_iter().collect::<Result<Vec<_>>>()?;
            let request = sign_changes(&run, 0, index as OperatorId % OPERATOR_COUNT, &changes)?;
            let result = submit_with_retries(
                &run,
                region,
                request,
                Instant::now() + LOAD_REQUEST_TIMEOUT,
                |_| false,
            )
            .await;
            result.context("cannot load the table")
        })
    };
    stream::iter(read_table(directory)?)
        .chunks(LOAD_REQUEST_UPDATE_COUNT)
        .enumerate()
        .map(submit_rows)
        .buffer_unordered(LOAD_CONCURRENCY)
        .map(|joined| joined?)
        .try_fold(Height::default(), async |highest, height| {
            Ok(highest.max(height))
        })
        .await
}

/// Starts each request at its time, whatever became of earlier ones. Blocks until all have ended.
pub fn play_trace(
    run: &Arc<Run>,
    directory: &Path,
    start: Instant,
    runtime: &Handle,
) -> Result<Vec<Outcome>> {
    let (mut tasks, mut outcomes) = (JoinSet::new(), Vec::new());
    for request in read_trace(directory)? {
        let request = request?;
        std::thread::sleep((start + request.time).saturating_duration_since(Instant::now()));
        tasks.spawn_on(play_request(run.clone(), request, start), runtime);
        while let Some(outcome) = tasks.try_join_next() {
            outcomes.push(outcome??);
        }
    }
    while let Some(outcome) = runtime.block_on(tasks.join_next()) {
        outcomes.push(outcome??);
    }
    Ok(outcomes)
}

async fn play_request(run: Arc<Run>, request: TraceRequest, start: Instant) -> Result<Outcome> {
    let TraceRequest {
        time,
        region,
        operator,
        changes,
    } = request;
    // A cluster of fewer than 8 nodes has fewer regions than the trace.
    let region = region % run.writers.len();
    let (scheduled_at, update_count) = (start + time, changes.len() as u64);
    let lateness = scheduled_at.elapsed();
    let request = sign_changes(&run, region, operator, &changes)?;
    drop(changes);

    let get_access = || run.timeline.lock().get_access_since(region, scheduled_at);
    let is_dropped = |error: &Error| run.drop_overloaded && matches!(error, Error::Overloaded(_));
    let is_final = |error: &Error| {
        is_dropped(error)
            || !run
                .timeline
                .lock()
                .get_access_since(region, Instant::now())
                .has_quorum
    };
    let result = submit_with_retries(
        &run,
        region,
        request,
        scheduled_at + RETRY_TIMEOUT,
        is_final,
    )
    .await;
    let (finished_at, access) = (start.elapsed(), get_access());

    let status = match &result {
        Ok(_) if access.has_quorum && finished_at > time + RETRY_TIMEOUT => Status::Failed,
        Ok(height) => Status::Committed(*height),
        Err(error) if is_dropped(error) => Status::Overloaded,
        Err(_) if access.has_quorum => Status::Failed,
        Err(_) => Status::Unavailable,
    };
    if access.is_isolated {
        let reply = match result {
            Ok(height) => IsolatedReply::Receipt(height),
            Err(Error::Unavailable(_)) => IsolatedReply::Unavailable,
            Err(error) => IsolatedReply::OtherRefusal(error.to_string()),
        };
        run.recorder
            .record_event(move |history| history.record_isolated_reply(region, &reply));
    }
    Ok(Outcome {
        scheduled_at: time,
        finished_at,
        lateness,
        region,
        operator,
        update_count,
        status,
    })
}
