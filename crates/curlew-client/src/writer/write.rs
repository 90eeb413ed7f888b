//! A list of changes on its way to a receipt.

use std::sync::Arc;

use curlew_table::Update;
use curlew_types::WireRequest;
use parking_lot::Mutex;

use super::change::{PlannedChange, VersionPolicy, WriteCommit};
use super::ranks::{Rank, RankAssigner};
use crate::clock::Clock;

/// Changes that one request commits together. After a failure it may be submitted again, and keeps
/// its ranks.
pub struct Write {
    pub(super) changes: Vec<PlannedChange>,
    pub(super) policy: VersionPolicy,
    /// One per change, once `assigner` is set.
    pub(super) ranks: Vec<Rank>,
    pub(super) assigner: Option<Arc<Mutex<RankAssigner>>>,
    pub(super) attempt: Attempt,
}

/// The submission of some changes of a [`Write`].
pub(super) struct Attempt {
    /// The ascending indexes of those changes.
    indexes: Vec<usize>,
    /// Those of `indexes` that need a receipt.
    pub pending_indexes: Vec<usize>,
    /// The recorded request of `pending_indexes`, once it may have been sent.
    pub request: Option<WireRequest>,
    pub commit: Option<WriteCommit>,
}

impl Write {
    pub fn new(changes: Vec<PlannedChange>, policy: VersionPolicy) -> Self {
        Self {
            attempt: Attempt::new((0..changes.len()).collect()),
            changes,
            policy,
            ranks: Vec::new(),
            assigner: None,
        }
    }

    pub fn get_changes(&self) -> &[PlannedChange] {
        &self.changes
    }

    /// The clock of its ranks.
    pub(super) fn get_clock(&self) -> Option<Clock> {
        Some(self.assigner.as_ref()?.lock().get_clock())
    }

    pub(super) fn build_update(&self, index: usize) -> Update {
        Update {
            prefix: self.changes[index].prefix,
            version: self.ranks[index].version,
            route: self.changes[index].route.clone(),
        }
    }
}

impl Drop for Write {
    fn drop(&mut self) {
        if let Some(assigner) = &self.assigner {
            assigner.lock().release_ranks(&self.changes, &self.ranks);
        }
    }
}

impl Attempt {
    pub fn new(indexes: Vec<usize>) -> Self {
        Self {
            pending_indexes: indexes.clone(),
            indexes,
            request: None,
            commit: None,
        }
    }

    /// Adds the receipt of `pending_indexes`, of which `corrected_indexes` need another. Returns
    /// the result if none does.
    pub fn add_commit(
        &mut self,
        commit: WriteCommit,
        corrected_indexes: Vec<usize>,
    ) -> Option<WriteCommit> {
        let (outcomes, mut receipts) = match self.commit.take() {
            None => (commit.outcomes, Vec::new()),
            Some(mut earlier) => {
                for (index, outcome) in self.pending_indexes.iter().zip(commit.outcomes) {
                    earlier.outcomes[self.indexes.partition_point(|other| other < index)] = outcome;
                }
                (earlier.outcomes, earlier.receipts)
            }
        };
        receipts.extend(commit.receipts);
        (self.pending_indexes, self.request) = (corrected_indexes, None);
        self.commit = Some(WriteCommit {
            outcomes,
            receipts,
            certificate: commit.certificate,
            node: commit.node,
        });
        self.commit.take_if(|_| self.pending_indexes.is_empty())
    }
}
