//! Puts the results of a stream in the order of its lines.

use std::collections::BTreeMap;
use std::fmt::Write;

use curlew_client::{BatchResult, PlannedChange, QueueLock};
use curlew_table::Prefix;
use serde_json::json;

use super::input::Line;
use crate::exit::describe_error;

struct Batch {
    lines: Vec<Line<Prefix>>,
    /// One per valid line.
    results: Option<Vec<BatchResult>>,
    _queue_locks: Vec<QueueLock>,
}

#[derive(Default)]
pub struct ResultQueue {
    /// The batches that are not printed yet, by the number of their first line.
    batches: BTreeMap<u64, Batch>,
    error_count: u64,
    first_error: Option<(u64, anyhow::Error)>,
}

impl ResultQueue {
    pub fn get_batch_count(&self) -> usize {
        self.batches.len()
    }

    /// Returns the batch's key and its valid changes, if it has any.
    pub fn add_batch(
        &mut self,
        lines: Vec<(Line<PlannedChange>, QueueLock)>,
    ) -> Option<(u64, Vec<PlannedChange>)> {
        let (lines, queue_locks): (Vec<_>, _) = lines.into_iter().unzip();
        let (first_number, mut changes) = (lines.first()?.0, Vec::with_capacity(lines.len()));
        let mut keep_change = |change: PlannedChange| changes.push_mut(change).prefix;
        let lines =
            (lines.into_iter()).map(|(number, change)| (number, change.map(&mut keep_change)));
        let batch = Batch {
            lines: lines.collect(),
            results: changes.is_empty().then(Vec::new),
            _queue_locks: queue_locks,
        };
        self.batches.insert(first_number, batch);
        (!changes.is_empty()).then_some((first_number, changes))
    }

    pub fn set_results(&mut self, first_number: u64, results: Vec<BatchResult>) {
        let batch = self.batches.get_mut(&first_number);
        batch
            .expect("a batch is printed only after its results")
            .results = Some(results);
    }

    /// Returns the result lines of the leading batches that have their results.
    pub fn take_finished_text(&mut self) -> String {
        let mut text = String::new();
        while let Some(mut entry) = self.batches.first_entry()
            && let Some(results) = entry.get_mut().results.take()
        {
            let mut results = results.into_iter();
            for (number, line) in entry.remove().lines {
                let result = line.and_then(|prefix| {
                    Ok((
                        prefix,
                        results.next().expect("each valid line has a result")?,
                    ))
                });
                match result {
                    Ok((prefix, part)) => writeln!(
                        text,
                        r#"{{"prefix":"{prefix}","outcome":"{}","height":{}}}"#,
                        part.get_outcomes()[0],
                        part.commit.certificate.get_height()
                    ),
                    Err(error) => writeln!(text, "{}", self.add_error(number, error)),
                }
                .expect("writing to a String cannot fail");
            }
        }
        text
    }

    pub fn into_first_error(self) -> anyhow::Result<()> {
        (self.first_error).map_or(Ok(()), |(number, error)| {
            let error_count = self.error_count;
            Err(error.context(format!(
                "{error_count} lines failed, the first is line {number}"
            )))
        })
    }

    /// Returns the result line of `error`.
    fn add_error(&mut self, number: u64, error: anyhow::Error) -> serde_json::Value {
        let mut fields = describe_error(&error);
        fields["line"] = json!(number);
        self.error_count += 1;
        self.first_error.get_or_insert((number, error));
        fields
    }
}
