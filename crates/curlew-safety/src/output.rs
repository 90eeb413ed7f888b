//! A node's effects in order. Withholds those that depend on log records that are not yet synced.

use std::collections::VecDeque;

use curlew_types::{Adoption, NodeSet, SealReply, Vote};

use crate::LogRecord;

/// An effect that the safety rules govern.
pub enum Output {
    /// Append to the log, fsync, then call [`OutputQueue::release_synced`].
    Persist(LogRecord),
    /// `is_awaited` is passed through from [`crate::UnsyncedVote::send_after_sync`].
    SendVote {
        to: NodeSet,
        vote: Vote,
        is_awaited: bool,
    },
    /// The adoption is durable: serve reads from its view.
    Publish(Adoption),
    /// The disk has turned out to be old: serve no reads until the next [`Output::Publish`].
    Unpublish,
    /// The node has durably stopped voting in this epoch.
    AnswerSeal(Box<SealReply>),
    /// The same, but the disk may lack votes, so this reply never counts toward a quorum.
    AnswerSealBeforeFence(Box<SealReply>),
}

struct Withheld<E> {
    /// The number of records that must be synced before `effect`.
    required_count: u64,
    is_publication: bool,
    effect: E,
}

/// `E` is the caller's type of effects.
pub struct OutputQueue<E> {
    ready: VecDeque<E>,
    withheld: VecDeque<Withheld<E>>,
    persisted_count: u64,
    synced_count: u64,
}

impl<E> Default for OutputQueue<E> {
    fn default() -> Self {
        Self {
            ready: VecDeque::new(),
            withheld: VecDeque::new(),
            persisted_count: 0,
            synced_count: 0,
        }
    }
}

impl<E: From<Output>> OutputQueue<E> {
    pub fn push_ready(&mut self, effect: E) {
        self.ready.push_back(effect);
    }

    pub fn persist_record(&mut self, record: LogRecord) {
        self.persisted_count += 1;
        self.push_ready(Output::Persist(record).into());
    }

    /// Releases `effect` once every record persisted so far is synced.
    pub fn push_after_sync(&mut self, effect: E) {
        self.withhold_effect(effect, false);
    }

    pub(crate) fn publish_after_sync(&mut self, adoption: Adoption) {
        self.withhold_effect(Output::Publish(adoption).into(), true);
    }

    fn withhold_effect(&mut self, effect: E, is_publication: bool) {
        self.withheld.push_back(Withheld {
            required_count: self.persisted_count,
            is_publication,
            effect,
        });
        self.release_synced(self.synced_count);
    }

    /// The first `record_count` records since the start are on stable storage.
    pub fn release_synced(&mut self, record_count: u64) {
        self.synced_count = record_count;
        while let Some(withheld) =
            (self.withheld).pop_front_if(|withheld| withheld.required_count <= record_count)
        {
            self.ready.push_back(withheld.effect);
        }
    }

    /// Stops serving reads at once, and cancels the views that wait for their sync.
    pub(crate) fn withdraw_view(&mut self) {
        self.withheld.retain(|withheld| !withheld.is_publication);
        self.push_ready(Output::Unpublish.into());
    }

    /// Returns the index of the oldest record that waits for its sync.
    pub fn get_first_unsynced_index(&self) -> Option<u64> {
        (self.synced_count < self.persisted_count).then_some(self.synced_count)
    }

    pub fn get_unsynced_count(&self) -> u64 {
        self.persisted_count - self.synced_count
    }

    pub fn pop_ready(&mut self) -> Option<E> {
        self.ready.pop_front()
    }
}
