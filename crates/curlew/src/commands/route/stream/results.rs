//! Puts the results of a stream in the order of its lines.

use std::cell::LazyCell;
use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use curlew_client::{BatchResult, PlannedChange};
use curlew_table::Prefix;
use curlew_types::Outcome;
use serde_json::json;

use super::arrivals::Arrival;
use super::input::Line;
use crate::exit::describe_error;

struct Batch {
    lines: Vec<Line<Prefix>>,
    /// One per valid line.
    results: Option<Vec<BatchResult>>,
    /// One per line.
    arrivals: Vec<Arrival>,
}

#[derive(Default)]
pub struct ResultQueue {
    /// The batches that are not printed yet, by the number of their first line.
    batches: BTreeMap<u64, Batch>,
    /// The number of the last line of each prefix in `batches`.
    last_numbers: HashMap<Prefix, u64>,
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
        lines: Vec<(Line<PlannedChange>, Arrival)>,
    ) -> Option<(u64, Vec<PlannedChange>)> {
        let (lines, arrivals): (Vec<_>, _) = lines.into_iter().unzip();
        let (first_number, mut changes) = (lines.first()?.0, Vec::with_capacity(lines.len()));
        let mut keep_change = |change: PlannedChange| changes.push_mut(change).prefix;
        let lines =
            (lines.into_iter()).map(|(number, change)| (number, change.map(&mut keep_change)));
        let batch = Batch {
            lines: lines.collect(),
            results: changes.is_empty().then(Vec::new),
            arrivals,
        };
        let numbers =
            (batch.lines.iter()).flat_map(|(number, line)| Some((*line.as_ref().ok()?, *number)));
        self.last_numbers.extend(numbers);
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
            let superseding_delays = LazyCell::new(|| compute_superseding_delays(&results));
            let (batch, mut results) = (entry.remove(), results.iter().cloned());
            for ((number, line), arrival) in batch.lines.into_iter().zip(batch.arrivals) {
                let result = line.and_then(|prefix| {
                    let is_last = self.last_numbers.get(&prefix) == Some(&number);
                    if is_last {
                        self.last_numbers.remove(&prefix);
                    }
                    let part = results.next().expect("each valid line has a result")?;
                    let unread_duration = arrival.latest_issued_at.unwrap_or(arrival.issued_at) - arrival.issued_at;
                    // A version from the future says nothing about the time of its write.
                    let is_order_unknown = is_last
                        && part.get_outcomes()[0] == Outcome::Superseded
                        && !unread_duration.is_zero()
                        && (superseding_delays.get(&prefix))
                            .is_some_and(|delay| !(unread_duration..arrival.issued_at.elapsed()).contains(delay));
                    ensure!(
                        !is_order_unknown,
                        "{prefix} keeps another write, which may be earlier or later than this line: \
                         the stream read no input for {unread_duration:.1?}; send the line again if it still applies"
                    );
                    Ok((prefix, part))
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

/// Returns how long after each superseded update the entry that holds its prefix was issued.
fn compute_superseding_delays(results: &[BatchResult]) -> HashMap<Prefix, Duration> {
    let mut commits = Vec::from_iter(results.iter().flatten().map(|part| &part.commit));
    commits.dedup_by(|first, second| Arc::ptr_eq(first, second));
    let mut delays = HashMap::new();
    for receipt in commits.into_iter().flat_map(|commit| &commit.receipts) {
        let proven = receipt.verify_proof().into_iter();
        let entries: HashMap<_, _> = proven
            .flat_map(|proven| proven.superseding_entries)
            .collect();
        for record in receipt.request.iter_records() {
            if let Some((prefix, _, update)) = record.into_entry()
                && let Some(entry) = entries.get(&prefix)
            {
                let delay_us = entry.version.saturating_sub(update.version);
                delays.insert(prefix, Duration::from_micros(delay_us));
            }
        }
    }
    delays
}
