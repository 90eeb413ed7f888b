//! Loads the table, and submits the trace open loop.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_client::{Client, Error};
use curlew_node::Subject;
use curlew_table::{Entry, Prefix, Record, Table};
use curlew_types::{Height, MAX_REQUEST_UPDATE_COUNT, OperatorId, WireRequest};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::cpu::spawn_thread;
use super::outcomes::{Outcome, RETRY_TIMEOUT, Refusal, Reply, Status};
use super::recorder::HistoryEvent;
use super::{Run, SETUP_TIMEOUT};
use crate::workload::{COLLUDING_OPERATOR, OPERATOR_COUNT, RouteChange, TraceRequest, read_table};

/// Where faults are applied from outside, a region without a receipt for this long stops retrying.
const QUORUM_LOSS_TIMEOUT: Duration = Duration::from_secs(4);
/// Requests that are due within this time after a dispatch start together, which saves most
/// wake-ups at high request rates. The wait counts as latency.
const MIN_DISPATCH_INTERVAL: Duration = Duration::from_micros(500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const LOAD_REQUEST_UPDATE_COUNT: usize = 2000;
const LOAD_CONCURRENCY: usize = 64;
/// A client opens its eight other streams a quarter of a second apart.
const STANDBY_CONNECT_DURATION: Duration = Duration::from_secs(3);
/// An attempt that fails sooner has not reached a node, so its immediate retry would only spin.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(1);
/// A larger request is signed on a blocking thread, so that it delays no other client.
const MAX_INLINE_UPDATE_COUNT: usize = 1000;
/// The parser passes on requests in chunks of at least this many rows, and runs this many chunks ahead.
const PARSER_CHUNK_ROW_COUNT: usize = 1024;
const PARSER_CHUNK_COUNT: usize = 128;

/// By default, a refused request is retried with backoff while its client can reach a quorum.
#[derive(Clone, Copy, clap::Args)]
pub struct RetryOptions {
    /// Count an `overloaded` answer as final, instead of retrying.
    #[arg(long)]
    pub drop_overloaded: bool,
    /// Retry without backoff.
    #[arg(long)]
    pub retry_at_once: bool,
    /// Also retry while no quorum is reachable.
    #[arg(long)]
    pub retry_without_quorum: bool,
}

fn sign_changes(
    run: &Run,
    client: &Client,
    operator: OperatorId,
    changes: Vec<RouteChange>,
) -> Result<WireRequest> {
    let sign = || client.sign_changes(&run.operator_keys[operator as usize], &changes);
    let request = match changes.len() {
        ..=MAX_INLINE_UPDATE_COUNT => sign(),
        _ => tokio::task::block_in_place(sign),
    }?;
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

/// Submits `request` until it has a receipt, `deadline` passes or `is_final` accepts an error and
/// the start of its attempt. Records the result in the history.
async fn submit_with_retries(
    run: &Run,
    client: &Client,
    request: WireRequest,
    deadline: Instant,
    retry_at_once: bool,
    mut is_final: impl FnMut(&Error, Instant) -> bool,
) -> Result<Height, Error> {
    let mut delay = MIN_RETRY_DELAY;
    let result = loop {
        let started_at = Instant::now();
        match client.submit_request(request.clone()).await {
            Err(error) if !is_final(&error, started_at) && Instant::now() + delay < deadline => {
                if !retry_at_once || started_at.elapsed() < MIN_ROUND_TRIP {
                    tokio::time::sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
                    delay = MAX_RETRY_DELAY.min(delay * 2);
                }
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

/// Submits a request that is not part of the trace.
pub async fn submit_until_committed(
    run: &Run,
    client: &Client,
    request: WireRequest,
) -> Result<Height, Error> {
    let deadline = Instant::now() + SETUP_TIMEOUT;
    submit_with_retries(run, client, request, deadline, false, |_, _| false).await
}

/// Returns the entries of `table` but the colluding operator's withdrawals, which no client records.
pub fn iter_final_entries(table: &Table) -> impl Iterator<Item = (Prefix, Entry)> {
    filter_route_entries(table.iter())
        .filter(|(_, entry)| entry.operator_id != COLLUDING_OPERATOR || entry.route.is_some())
}

fn filter_route_entries(
    records: impl Iterator<Item = Record>,
) -> impl Iterator<Item = (Prefix, Entry)> {
    records.filter_map(|record| match record {
        Record::Route(prefix, entry) => Some((prefix, entry)),
        _ => None,
    })
}

/// Commits `table.csv`, and returns the height of the highest receipt and the duration in seconds.
pub async fn load_table(run: &Arc<Run>, directory: &Path) -> Result<(Height, f64)> {
    let start = Instant::now();
    let submit_rows = |(index, rows): (usize, Vec<Result<RouteChange>>)| {
        let run = run.clone();
        tokio::spawn(async move {
            let client = run
                .writers
                .get_gateway(run.regions[index % run.regions.len()]);
            let changes = rows.into_iter().collect::<Result<Vec<_>>>()?;
            // One client chooses all versions, so that they ascend.
            let signer = run.writers.get_gateway(0);
            let request =
                sign_changes(&run, signer, index as OperatorId % OPERATOR_COUNT, changes)?;
            let result = submit_until_committed(&run, client, request).await;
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

/// Gives the operators' clients the connections of running ones: each submits the same request for
/// the table's first row, and then has time to open its standby streams.
pub async fn connect_operators(run: &Run, directory: &Path) -> Result<()> {
    let clients: Vec<_> = run.writers.iter_operator_clients().collect();
    let (Some(signer), Some(row)) = (clients.first(), read_table(directory)?.next()) else {
        return Ok(());
    };
    let request = sign_changes(run, signer, 0, vec![row?])?;
    for clients in clients.chunks(LOAD_CONCURRENCY) {
        let submit = |client| submit_until_committed(run, client, request.clone());
        futures::future::try_join_all(clients.iter().copied().map(submit)).await?;
    }
    tokio::time::sleep(STANDBY_CONNECT_DURATION).await;
    Ok(())
}

/// Parses `trace` on another thread, so that a large request does not delay the dispatch of others.
pub fn parse_ahead(
    mut trace: impl Iterator<Item = Result<TraceRequest>> + Send + 'static,
) -> impl Iterator<Item = Result<TraceRequest>> {
    let (sender, receiver) = mpsc::sync_channel(PARSER_CHUNK_COUNT);
    spawn_thread("trace-parser", move || {
        loop {
            let (mut chunk, mut row_count) = (Vec::new(), 0);
            while row_count < PARSER_CHUNK_ROW_COUNT
                && let Some(request) = trace.next()
            {
                row_count += request.as_ref().map_or(1, |request| request.changes.len());
                chunk.push(request);
            }
            if chunk.is_empty() || sender.send(chunk).is_err() {
                return;
            }
        }
    });
    receiver.into_iter().flatten()
}

/// Starts each request of `run.regions` at its time, whatever became of earlier ones. Blocks until
/// all have ended.
pub fn play_trace(
    run: &Arc<Run>,
    trace: impl Iterator<Item = Result<TraceRequest>>,
    start: Instant,
    retries: RetryOptions,
    runtime: &Handle,
) -> Result<Vec<Outcome>> {
    let (mut tasks, mut outcomes) = (JoinSet::new(), Vec::new());
    let mut next_dispatch_at = start;
    for request in trace {
        let mut request = request?;
        // A cluster of fewer than 8 nodes has fewer regions than the trace.
        request.region %= run.testnet.get_cluster().get_region_count();
        if !run.regions.contains(&request.region) {
            continue;
        }
        let (due_at, now) = (start + request.time, Instant::now());
        if due_at > now {
            let dispatch_at = due_at.max(next_dispatch_at);
            std::thread::sleep(dispatch_at - now);
            next_dispatch_at = dispatch_at + MIN_DISPATCH_INTERVAL;
        }
        tasks.spawn_on(play_request(run.clone(), request, start, retries), runtime);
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

async fn play_request(
    run: Arc<Run>,
    request: TraceRequest,
    start: Instant,
    retries: RetryOptions,
) -> Result<Outcome> {
    let TraceRequest {
        time,
        region,
        operator,
        changes,
    } = request;
    let (scheduled_at, update_count) = (start + time, changes.len() as u64);
    let lateness = scheduled_at.elapsed();
    let (mut _permit, mut pacing_delay) = (None, Duration::ZERO);
    if changes.len() > MAX_INLINE_UPDATE_COUNT {
        let window = &run.bulk_windows[operator as usize];
        _permit = Some(
            window
                .acquire_many(changes.len().min(MAX_REQUEST_UPDATE_COUNT) as u32)
                .await?,
        );
        pacing_delay = scheduled_at.elapsed() - lateness;
    }
    let client = run.writers.get_client(region, operator);
    let request = sign_changes(&run, client, operator, changes)?;
    let sample = Subject::sample_request(request.get_id());

    let is_dropped =
        |error: &Error| retries.drop_overloaded && matches!(error, Error::Overloaded(_));
    let mut refusals = Vec::new();
    let is_final = |error: &Error, started_at: Instant| {
        if is_dropped(error) || is_quorum_reachable(&run, region) {
            return is_dropped(error);
        }
        if retries.retry_without_quorum && !matches!(error, Error::Unavailable(_)) {
            refusals.push(Refusal {
                started_at: started_at - start,
                finished_at: start.elapsed(),
                message: error.to_string(),
            });
        }
        !retries.retry_without_quorum
    };
    let deadline = scheduled_at + pacing_delay + RETRY_TIMEOUT;
    let result = submit_with_retries(
        &run,
        client,
        request,
        deadline,
        retries.retry_at_once,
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
        pacing_delay,
        region,
        operator,
        update_count,
        sample,
        reply,
        refusals,
        status: Status::default(),
        is_latency_promised: false,
    })
}
