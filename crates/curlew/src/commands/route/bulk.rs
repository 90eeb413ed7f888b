//! Submission of a planned list of changes, with a progress bar.

use anyhow::Context;
use curlew_client::{Pipeline, PlannedChange, VersionPolicy, WriteCommit, Writer};
use curlew_table::{OriginTable, Prefix, Record};
use curlew_types::{Certificate, Outcome, WireRequest};

use super::plan::Row;
use crate::output;

#[derive(Default)]
pub struct Progress {
    pub certified_count: usize,
    pub superseded_count: usize,
    /// The newest certificate, whose view dominates all certified updates.
    pub certificate: Option<Certificate>,
    /// The certified requests of [`VersionPolicy::Lowest`].
    requests: Vec<WireRequest>,
}

impl Progress {
    /// Returns the sorted prefixes for which `table` has another route with an update's version.
    pub fn find_ties(&self, table: &OriginTable) -> Vec<Prefix> {
        let find_tie = |record: Record| {
            let (prefix, _, written) = record.into_entry()?;
            let held = table.get_entry(&prefix)?;
            let is_tie = (held.epoch, held.version) == (written.epoch, written.version);
            (is_tie && held.route != written.route).then_some(prefix)
        };
        let records = self.requests.iter().flat_map(WireRequest::iter_records);
        let mut prefixes: Vec<_> = records.filter_map(find_tie).collect();
        prefixes.sort_unstable();
        prefixes.dedup();
        prefixes
    }

    fn add_commit(&mut self, commit: WriteCommit) {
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

/// Returns once every row has a verified receipt. No withdrawal is sent before every
/// announcement has one, so traffic has a route throughout, also if the submission fails.
pub async fn submit_changes(
    writer: Writer,
    rows: &[Row],
    build_change: impl Fn(&Row) -> PlannedChange,
    policy: VersionPolicy,
) -> anyhow::Result<Progress> {
    let progress_bar = output::start_progress_bar(
        "certifying {wide_bar} {human_pos}/{human_len} updates, {eta} left",
    );
    progress_bar.set_length(rows.len() as u64);
    let (mut pipeline, mut progress) = (Pipeline::new(writer), Progress::default());
    for is_withdrawal in [false, true] {
        let phase = rows
            .iter()
            .filter(|row| row.route.is_none() == is_withdrawal);
        let mut changes = phase.map(&build_change).peekable();
        loop {
            while pipeline.has_capacity() && changes.peek().is_some() {
                let batch = Vec::from_iter(changes.by_ref().take(pipeline.get_max_batch_size()));
                pipeline.push_batch(&batch, policy, ());
            }
            let Some(((), result)) = pipeline.receive_result().await else {
                break;
            };
            let commit = result.with_context(|| {
                format!(
                    "stopped with {} of {} updates certified (it is safe to run again)",
                    progress.certified_count,
                    rows.len()
                )
            })?;
            if policy != VersionPolicy::Timestamp {
                let requests = commit
                    .receipts
                    .iter()
                    .map(|receipt| receipt.request.clone());
                progress.requests.extend(requests);
            }
            progress.add_commit(commit);
            progress_bar.set_position(progress.certified_count as u64);
        }
    }
    Ok(progress)
}
