//! `curlew route stream`: JSON Lines in, and one result line out for each, in the same order.

mod arrivals;
mod input;
mod output;
mod results;

use std::sync::Arc;
use std::time::Duration;

use curlew_client::{Pipeline, VersionPolicy};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use self::arrivals::DatedInput;
pub use self::arrivals::block_resume_signal;
use self::output::ResultOutput;
use self::results::ResultQueue;
use crate::GlobalOptions;
use crate::commands::writes::open_named_writer;

/// Most parsed lines that wait for a request.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;
/// Most batches whose results wait for an earlier batch.
const MAX_UNPRINTED_BATCH_COUNT: usize = 512;
/// Most refused batches whose valid lines are being submitted again.
const MAX_SPLIT_BATCH_COUNT: usize = 16;
/// Pause after a batch that was not full, so that a moderate rate does not use up the window.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);

pub async fn stream_routes(origin: Option<&str>, options: &GlobalOptions) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let mut pipeline = Pipeline::new(open_named_writer(origin, options).await?);
    let writer = Arc::clone(pipeline.get_writer());
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_LINE_COUNT);
    let input = DatedInput::start(Arc::clone(&writer), started_at);
    let origin = writer
        .get_client()
        .get_cluster()
        .format_origin(writer.get_origin_id());
    let reader = tokio::task::spawn_blocking(move || input::read_lines(input, &origin, &sender));
    // A controller learns of a missing quorum or an unknown key before its first line.
    let read = writer.get_client().read_fresh_certificate();
    // The first lines need their epoch in time. After a failure, the pipeline asks again.
    tokio::join!(read, writer.synchronize(Instant::now())).0?;
    writer.build_policy_check().map(drop)?;
    tokio::spawn({
        let writer = Arc::clone(&writer);
        async move { writer.remove_decided_records().await }
    });
    let (mut results, mut output) = (ResultQueue::default(), ResultOutput::start());
    let (mut lines, mut next_batch_at) = (Vec::new(), Instant::now());
    let (mut splits, mut is_input_open) = (JoinSet::new(), true);

    while is_input_open || results.get_batch_count() > 0 {
        let can_read = is_input_open
            && pipeline.has_capacity()
            && splits.len() < MAX_SPLIT_BATCH_COUNT
            && results.get_batch_count() < MAX_UNPRINTED_BATCH_COUNT;
        let max_batch_size = pipeline.get_max_batch_size();
        let output_capacity = output.wait_for_capacity();
        let receive_lines = async {
            output_capacity.await;
            if receiver.len() < max_batch_size {
                sleep_until(next_batch_at).await;
            }
            receiver.recv_many(&mut lines, max_batch_size).await
        };
        tokio::select! {
            Some((first_number, write, result)) = pipeline.receive_write() => {
                let writer = Arc::clone(&writer);
                let change_counts = std::iter::repeat_n(1, write.get_changes().len());
                splits.spawn(async move {
                    (first_number, writer.split_result(write, result, change_counts).await)
                });
            }
            Some(split) = splits.join_next() => {
                let (first_number, line_results) = split?;
                results.set_results(first_number, line_results);
            }
            line_count = receive_lines, if can_read => {
                is_input_open = line_count > 0;
                next_batch_at = Instant::now() + BATCH_INTERVAL;
                if let Some((first_number, changes)) = results.add_batch(std::mem::take(&mut lines)) {
                    pipeline.push_batch(&changes, VersionPolicy::Timestamp, first_number);
                }
            }
            error = output.wait_for_error() => return Err(error),
        }
        output.push_text(results.take_finished_text());
    }
    output.finish().await?;
    reader.await??;
    results.into_first_error()
}
