//! `curlew route stream`: JSON Lines in, and one result line out for each, in the same order.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Read, Write};
use std::time::Duration;

use anyhow::anyhow;
use curlew_client::{Commit, Pipeline, PlannedChange, VersionPolicy};
use curlew_table::{Prefix, Route};
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::bulk::open_writer;
use crate::exit::Failure;
use crate::{GlobalOptions, output};

const MAX_LINE_BYTES: usize = 64 << 10;
/// Most parsed lines that wait for a request. Beyond that, the producer blocks on its pipe.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;
/// Most batches whose results wait for an earlier batch.
const MAX_UNPRINTED_BATCH_COUNT: usize = 512;
/// Pause after a batch that was not full, so that a moderate rate does not use up the window.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);

/// A line's number, from 1, and its contents.
type Line<T> = (u64, anyhow::Result<T>);

pub async fn stream_routes(options: &GlobalOptions) -> anyhow::Result<()> {
    let (client, config) = options.open_client()?;
    let writer = open_writer(&client, config.load_operator_key()?, &config).await?;
    let check_change = writer.build_policy_check()?;
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_LINE_COUNT);
    let reader = tokio::task::spawn_blocking(move || read_lines(check_change, &sender));
    let mut pipeline = Pipeline::new(writer);
    let mut results = ResultPrinter::default();
    let (mut lines, mut next_batch_at) = (Vec::new(), Instant::now());
    let mut is_input_open = true;

    while is_input_open || !results.batches.is_empty() {
        let can_read = is_input_open
            && pipeline.has_capacity()
            && results.batches.len() < MAX_UNPRINTED_BATCH_COUNT;
        let max_batch_size = pipeline.get_max_batch_size();
        let receive_lines = async {
            if receiver.len() < max_batch_size {
                sleep_until(next_batch_at).await;
            }
            receiver.recv_many(&mut lines, max_batch_size).await
        };
        tokio::select! {
            Some((first_number, result)) = pipeline.receive_result() => results.set_result(first_number, result),
            line_count = receive_lines, if can_read => {
                is_input_open = line_count > 0;
                next_batch_at = Instant::now() + BATCH_INTERVAL;
                if let Some((first_number, changes)) = results.add_batch(std::mem::take(&mut lines))
                    && let Err(error) = pipeline.push_batch(&changes, VersionPolicy::Timestamp, first_number)
                {
                    results.set_result(first_number, Err(error));
                }
            }
        }
        results.print_finished_batches()?;
    }
    reader.await??;
    let context = format!("{} lines failed, the first", results.error_count);
    (results.first_error).map_or(Ok(()), |(number, error)| {
        Err(error.context(format!("{context} is line {number}")))
    })
}

/// Sends each line of standard input that is not blank, until its end.
fn read_lines(
    check_change: impl Fn(Prefix, Option<&Route>) -> Result<(), curlew_client::Error>,
    sender: &mpsc::Sender<Line<PlannedChange>>,
) -> io::Result<()> {
    let (mut input, mut bytes) = (io::stdin().lock(), Vec::new());
    for number in 1.. {
        bytes.clear();
        if (&mut input)
            .take(MAX_LINE_BYTES as u64)
            .read_until(b'\n', &mut bytes)?
            == 0
        {
            break;
        }
        let parsed = if bytes.len() == MAX_LINE_BYTES && !bytes.ends_with(b"\n") {
            input.skip_until(b'\n')?;
            Err(anyhow!("the line is longer than {MAX_LINE_BYTES} bytes"))
        } else if bytes.trim_ascii().is_empty() {
            continue;
        } else {
            curlew_import::parse_route_line(&bytes)
        };
        let change = match parsed {
            Ok((prefix, route)) => match check_change(prefix, route.as_ref()) {
                Ok(()) => Ok(PlannedChange {
                    prefix,
                    route,
                    current: None,
                }),
                Err(error) => Err(Failure::Unauthorized.with_message(error)),
            },
            Err(error) => Err(Failure::InvalidInput.with_message(error)),
        };
        if sender.blocking_send((number, change)).is_err() {
            break;
        }
    }
    Ok(())
}

struct Batch {
    lines: Vec<Line<Prefix>>,
    /// The result of the request that holds the valid lines.
    result: Option<anyhow::Result<Commit>>,
}

#[derive(Default)]
struct ResultPrinter {
    /// The batches that are not printed yet, by the number of their first line.
    batches: BTreeMap<u64, Batch>,
    error_count: u64,
    first_error: Option<(u64, anyhow::Error)>,
}

impl ResultPrinter {
    /// Returns the batch's key and its valid changes, if it has any.
    fn add_batch(&mut self, lines: Vec<Line<PlannedChange>>) -> Option<(u64, Vec<PlannedChange>)> {
        let (first_number, mut changes) = (lines.first()?.0, Vec::with_capacity(lines.len()));
        let mut keep_change = |change: PlannedChange| changes.push_mut(change).prefix;
        let lines =
            (lines.into_iter()).map(|(number, change)| (number, change.map(&mut keep_change)));
        let batch = Batch {
            lines: lines.collect(),
            result: None,
        };
        self.batches.insert(first_number, batch);
        (!changes.is_empty()).then_some((first_number, changes))
    }

    fn set_result(&mut self, first_number: u64, result: curlew_client::Result<Commit>) {
        let batch = self.batches.get_mut(&first_number);
        batch
            .expect("a batch is printed only after its result")
            .result = Some(result.map_err(Into::into));
    }

    fn print_finished_batches(&mut self) -> io::Result<()> {
        while let Some(entry) = self.batches.first_entry()
            && (entry.get().result.is_some()
                || entry.get().lines.iter().all(|(_, line)| line.is_err()))
        {
            let batch = entry.remove();
            self.print_batch(batch)?;
        }
        Ok(())
    }

    fn print_batch(&mut self, Batch { lines, result }: Batch) -> io::Result<()> {
        let mut writer = output::start_json_output();
        let (commit, mut outcome_index) = (result.transpose(), 0);
        for (number, line) in lines {
            match (&line, &commit) {
                (Err(error), _) | (_, Err(error)) => {
                    let mut fields = crate::exit::describe_error(error);
                    fields["line"] = json!(number);
                    writeln!(writer, "{fields}")?;
                    self.error_count += 1;
                    (self.first_error).get_or_insert_with(|| {
                        (number, Failure::from_error(error).with_message(error))
                    });
                }
                (Ok(prefix), Ok(commit)) => {
                    let commit = commit.as_ref().expect("a valid line is in the request");
                    let (outcome, height) = (
                        commit.outcomes[outcome_index],
                        commit.certificate.get_height(),
                    );
                    outcome_index += 1;
                    writeln!(
                        writer,
                        r#"{{"prefix":"{prefix}","outcome":"{outcome}","height":{height}}}"#
                    )?;
                }
            }
        }
        writer.flush()
    }
}
