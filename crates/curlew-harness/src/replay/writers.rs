//! Loads the table, and submits the trace open loop.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_client::Error;
use curlew_table::{Entry, Prefix, Record};
use curlew_types::{Height, OperatorId, WireRequest};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::Run;
use super::outcomes::{Outcome, RETRY_TIMEOUT, Reply, Status};
use super::recorder::HistoryEvent;
use crate::workload::{OPERATOR_COUNT, RouteChange, TraceRequest, read_table};

/// Where faults are applied from outside, a region without a receipt for this long stops retrying.
const QUORUM_LOSS_TIMEOUT: Duration = Duration::from_secs(4);
/// Requests that are due within this time after a dispatch start together, which saves most
/// wake-ups at high request rates. The wait counts as latency.
const MIN_DISPATCH_INTERVAL: Duration = Duration::from_micros(500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const LOAD_REQUEST_UPDATE_COUNT: usize = 2000;
const LOAD_CONCURRENCY: usize = 32;
const LOAD_REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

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
            result => break result.map(|commit| run.observe_view(&commit.certificate)),
        }
    };
    let view = result.as_ref().ok().copied();
    run.recent_prefixes.insert_from(&request);
    run.recorder.record_event(move || HistoryEvent::Request {
        updates: filter_route_entries(request.iter_records()).collect(),
        view,
    });
    result.map(|(height, _)| height)
}

pub fn filter_route_entries(
    records: impl Iterator<Item = Record>,
) -> impl Iterator<Item = (Prefix, Entry)> {
    records.filter_map(|record| match record {
        Record::Route(prefix, entry) => Some((prefix, entry)),
        Record::Boot(..) => None,
    })
}

/// Commits `table.csv`, and returns the height of the highest receipt and the duration in seconds.
pub async fn load_table(run: &Arc<Run>, directory: &Path) -> Result<(Height, f64)> {
    let start = Instant::now();
    let submit_rows = |(index, rows): (usize, Vec<Result<RouteChange>>)| {
        let run = run.clone();
        tokio::spawn(async move {
            let region = run.regions[index % run.regions.len()];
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
    let height = stream::iter(read_table(directory)?)
        .chunks(LOAD_REQUEST_UPDATE_COUNT)
        .enumerate()
        .map(submit_rows)
        .buffer_unordered(LOAD_CONCURRENCY)
        .map(|joined| joined?)
        .try_fold(Height::default(), async |highest, height| {
            Ok(highest.max(height))
        })
        .await?;
    let table_load_s = start.elapsed().as_secs_f64();
    eprintln!("loaded the table in {table_load_s:.1} s");
    Ok((height, table_load_s))
}

/// Starts each request of `run.regions` at its time, whatever became of earlier ones. Blocks until
/// all have ended.
pub fn play_trace(
    run: &Arc<Run>,
    trace: impl Iterator<Item = Result<TraceRequest>>,
    start: Instant,
    runtime: &Handle,
) -> Result<Vec<Outcome>> {
    let (mut tasks, mut outcomes) = (JoinSet::new(), Vec::new());
    let mut next_dispatch_at = start;
    for request in trace {
        let mut request = request?;
        // A cluster of fewer than 8 nodes has fewer regions than the trace.
        request.region %= run.writers.len();
        if !run.regions.contains(&request.region) {
            continue;
        }
        let (due_at, now) = (start + request.time, Instant::now());
        if due_at > now {
            let dispatch_at = due_at.max(next_dispatch_at);
            std::thread::sleep(dispatch_at - now);
            next_dispatch_at = dispatch_at + MIN_DISPATCH_INTERVAL;
        }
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

/// Whether the clients of `region` can reach a quorum now, so that a retry can succeed.
fn is_quorum_reachable(run: &Run, region: usize) -> bool {
    let timeline = run.timeline.lock();
    let now = timeline.get_trace_time();
    if run.testnet.get_spec().is_distributed() {
        now < *run.last_receipt_times[region].lock() + QUORUM_LOSS_TIMEOUT
    } else {
        timeline.get_access_between(region, now, now).has_quorum
    }
}

async fn play_request(run: Arc<Run>, request: TraceRequest, start: Instant) -> Result<Outcome> {
    let TraceRequest {
        time,
        region,
        operator,
        changes,
    } = request;
    let (scheduled_at, update_count) = (start + time, changes.len() as u64);
    let lateness = scheduled_at.elapsed();
    let request = sign_changes(&run, region, operator, &changes)?;
    drop(changes);

    let is_dropped = |error: &Error| run.drop_overloaded && matches!(error, Error::Overloaded(_));
    let is_final = |error: &Error| is_dropped(error) || !is_quorum_reachable(&run, region);
    let result = submit_with_retries(
        &run,
        region,
        request,
        scheduled_at + RETRY_TIMEOUT,
        is_final,
    )
    .await;
    let finished_at = start.elapsed();
    let reply = match result {
        Ok(height) => {
            *run.last_receipt_times[region].lock() = finished_at;
            Reply::Receipt(height)
        }
        Err(Error::Unavailable(_)) => Reply::Unavailable,
        Err(error) if is_dropped(&error) => Reply::DroppedAsOverloaded,
        Err(error) => Reply::OtherRefusal(error.to_string()),
    };
    Ok(Outcome {
        scheduled_at: time,
        finished_at,
        lateness,
        region,
        operator,
        update_count,
        reply,
        status: Status::default(),
    })
}
