//! Keeps one caller's refused change from failing the others that shared its request.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use curlew_table::Prefix;
use curlew_types::{DELTA, Outcome};
use tokio::time::Instant;

use super::Writer;
use super::change::{BatchCommit, BatchResult, WriteCommit};
use super::refused::iter_entries;
use super::retries::{Retries, retry_read};
use super::write::{Attempt, Write};
use crate::{Error, Result};

/// The changes of one caller, which succeed or fail together.
struct Call {
    /// The indexes of its changes in the write.
    indexes: Range<usize>,
    result: BatchResult,
}

impl Writer {
    /// Turns the `result` of [`Self::submit_write`] into one for each caller, whose numbers of
    /// consecutive changes are `change_counts`. After a refusal it submits the changes of every
    /// caller that did not cause it again, with the same ranks.
    pub async fn split_result(
        &self,
        write: Write,
        result: Result<WriteCommit>,
        change_counts: impl IntoIterator<Item = usize>,
    ) -> Vec<BatchResult> {
        self.split_result_until(write, result, change_counts, Instant::now())
            .await
    }

    /// Like [`Self::split_result`], but repeats each read and request that fails before `deadline`.
    pub(super) async fn split_result_until(
        &self,
        mut write: Write,
        result: Result<WriteCommit>,
        change_counts: impl IntoIterator<Item = usize>,
        deadline: Instant,
    ) -> Vec<BatchResult> {
        let is_undecided = result.as_ref().is_err_and(Error::is_partial_refusal);
        let is_refused = is_undecided || result.as_ref().is_err_and(Error::is_refusal);
        let (shared, mut end) = (result.map(Arc::new).map_err(Arc::new), 0);
        let mut calls = Vec::new();
        for change_count in change_counts {
            let indexes = end..end + change_count;
            end = indexes.end;
            calls.push(Call {
                result: select_part(&shared, indexes.clone()),
                indexes,
            });
        }
        if is_refused {
            self.resubmit_valid_calls(&mut write, &mut calls, is_undecided, deadline)
                .await;
        }
        calls.into_iter().map(|call| call.result).collect()
    }

    /// A call keeps its result unless this function finds a better one. If the refused request
    /// `is_undecided`, another refusal would not prove that a call has failed.
    async fn resubmit_valid_calls(
        &self,
        write: &mut Write,
        calls: &mut [Call],
        is_undecided: bool,
        deadline: Instant,
    ) -> Option<()> {
        // This read also learns an epoch that has changed the operator's policy.
        let prefixes = Vec::from_iter(write.changes.iter().map(|change| change.prefix));
        let read = retry_read(deadline, || self.read_entries(&prefixes))
            .await
            .ok()?;
        let check_policy = self.build_policy_check().ok()?;
        let (mut replacing_calls, mut inserting_calls) = (Vec::new(), Vec::new());
        for call in calls.iter_mut().filter(|call| !call.indexes.is_empty()) {
            match self.check_changes(write, call.indexes.clone(), &check_policy) {
                Err(error) => call.result = Err(Arc::new(error)),
                Ok(()) if read.value[call.indexes.clone()].contains(&None) => {
                    inserting_calls.push(call)
                }
                Ok(()) => replacing_calls.push(call),
            }
        }
        if !replacing_calls.is_empty() {
            self.submit_calls(write, &mut replacing_calls, deadline)
                .await;
        }
        if !is_undecided {
            self.submit_calls_that_fit(write, &mut inserting_calls, deadline)
                .await;
        }
        inserting_calls.retain(|call| {
            (call.result.as_ref()).is_err_and(|error| {
                matches!(**error, Error::Refused(_)) || error.is_partial_refusal()
            }) && (write.changes[call.indexes.clone()].iter()).all(|change| change.route.is_none())
        });
        self.withdraw_from_full_table(write, inserting_calls, deadline)
            .await
    }

    /// Commits the longest run of leading `calls` for which the table has room, by bisection.
    async fn submit_calls_that_fit(
        &self,
        write: &mut Write,
        calls: &mut [&mut Call],
        deadline: Instant,
    ) {
        let (mut start, mut end, mut call_count) = (0, calls.len(), calls.len());
        while start < end {
            let middle = start + call_count;
            match self
                .submit_calls(write, &mut calls[start..middle], deadline)
                .await
            {
                None => start = middle,
                Some(error) => {
                    end = if error.is_refusal() {
                        middle - 1
                    } else {
                        start
                    };
                    for call in &mut calls[middle..] {
                        call.result = Err(Arc::clone(&error));
                    }
                }
            }
            call_count = (end - start).div_ceil(2);
        }
    }

    /// A full table has no room for the tombstone of a prefix that it lacks. None is needed if a
    /// fresh read proves that absence, and no earlier undecided request announces the prefix.
    async fn withdraw_from_full_table(
        &self,
        write: &mut Write,
        calls: Vec<&mut Call>,
        deadline: Instant,
    ) -> Option<()> {
        calls.first()?;
        while (write.assigner.as_ref()?.lock()).has_earlier_write(write.ranks[0]) {
            tokio::time::sleep(DELTA).await;
        }
        let announced_prefixes = self.find_undecided_announcements(write)?;
        retry_read(deadline, || self.client.read_fresh_certificate())
            .await
            .ok()?;
        let prefixes = Vec::from_iter(write.changes.iter().map(|change| change.prefix));
        let read = retry_read(deadline, || self.read_entries(&prefixes))
            .await
            .ok()?;
        let needs_tombstone = |index: &usize| {
            read.value[*index].is_some() || announced_prefixes.contains(&prefixes[*index])
        };
        for call in calls {
            let mut commit = WriteCommit {
                outcomes: Vec::new(),
                receipts: Vec::new(),
                certificate: read.certificate.clone(),
                node: read.node,
            };
            let indexes = Vec::from_iter(call.indexes.clone().filter(needs_tombstone));
            if !indexes.is_empty() {
                write.attempt = Attempt::new(indexes.clone());
                match self.retry_write(write, deadline).await {
                    Ok(submitted) => commit = submitted,
                    Err(error) => {
                        call.result = Err(Arc::new(error));
                        continue;
                    }
                }
            }
            let mut outcomes = vec![Outcome::Applied; call.indexes.len()];
            for (index, outcome) in indexes.iter().zip(commit.outcomes) {
                outcomes[index - call.indexes.start] = outcome;
            }
            let commit = Arc::new(WriteCommit { outcomes, ..commit });
            call.result = select_part(&Ok(commit), 0..call.indexes.len());
        }
        Some(())
    }

    /// Returns the prefixes for which any process has recorded a route before its change in `write`.
    fn find_undecided_announcements(&self, write: &Write) -> Option<HashSet<Prefix>> {
        let issue_times: HashMap<_, _> = (write
            .changes
            .iter()
            .map(|change| (change.prefix, change.issued_at)))
        .collect();
        let mut entries = self.undecided.lock().list_entries();
        let (requests, now) = (self.records.read_all_requests(), Instant::now());
        let assigner = write.assigner.as_ref()?.lock();
        entries.extend(
            requests
                .iter()
                .flat_map(iter_entries)
                .filter(|(prefix, entry)| {
                    (issue_times.get(prefix))
                        .is_some_and(|time| !assigner.is_later_record(entry, *time, now))
                }),
        );
        let announcements = entries
            .into_iter()
            .filter(|(_, entry)| entry.route.is_some());
        Some(announcements.map(|(prefix, _)| prefix).collect())
    }

    async fn retry_write(&self, write: &mut Write, deadline: Instant) -> Result<WriteCommit> {
        let mut retries = Retries::new(deadline);
        loop {
            let result = self.submit_write(write, None).await;
            if !retries.wait_for_retry(result.as_ref().err()).await {
                return result;
            }
        }
    }

    /// Submits `calls` as one request, sets their results, and returns its error.
    async fn submit_calls(
        &self,
        write: &mut Write,
        calls: &mut [&mut Call],
        deadline: Instant,
    ) -> Option<Arc<Error>> {
        write.attempt = Attempt::new(calls.iter().flat_map(|call| call.indexes.clone()).collect());
        let result = self.retry_write(write, deadline).await;
        let (shared, mut start) = (result.map(Arc::new).map_err(Arc::new), 0);
        for call in calls {
            call.result = select_part(&shared, start..start + call.indexes.len());
            start += call.indexes.len();
        }
        shared.err()
    }
}

fn select_part(
    result: &Result<Arc<WriteCommit>, Arc<Error>>,
    update_range: Range<usize>,
) -> BatchResult {
    result.clone().map(|commit| BatchCommit {
        commit,
        update_range,
    })
}
