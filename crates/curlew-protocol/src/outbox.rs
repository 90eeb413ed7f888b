//! Collects a replica's output, and withholds what depends on log records that are not yet synced.

use std::collections::VecDeque;

use curlew_types::{NodeIndex, NodeSet};

use crate::LogRecord;
use crate::interface::Action;
use crate::message::Message;

const MAX_UNSYNCED_RECORD_COUNT: u64 = 128;

pub(crate) enum Effect {
    /// A message that has not been routed or encoded yet. `to` may include this node.
    Send {
        to: NodeSet,
        message: Message,
    },
    Action(Action),
    /// This node's entry into the term is durable, so it may propose in it.
    TermSynced(u64),
}

#[derive(Default)]
pub(crate) struct Outbox {
    ready: VecDeque<Effect>,
    /// Each effect with the number of records that must be synced before it.
    withheld: VecDeque<(u64, Effect)>,
    persisted_count: u64,
    synced_count: u64,
}

impl Outbox {
    pub fn send(&mut self, to: NodeIndex, message: Message) {
        self.multicast(NodeSet::from_node(to), message);
    }

    pub fn multicast(&mut self, to: NodeSet, message: Message) {
        self.ready.push_back(Effect::Send { to, message });
    }

    pub fn push_action(&mut self, action: Action) {
        self.ready.push_back(Effect::Action(action));
    }

    pub fn persist_record(&mut self, record: LogRecord) {
        self.persisted_count += 1;
        self.push_action(Action::Persist(record));
    }

    /// Releases `effect` once every record persisted so far is synced.
    pub fn push_after_sync(&mut self, effect: Effect) {
        self.withheld.push_back((self.persisted_count, effect));
        self.release_synced(self.synced_count);
    }

    pub fn release_synced(&mut self, record_count: u64) {
        self.synced_count = record_count;
        while let Some((_, effect)) = self
            .withheld
            .pop_front_if(|(required, _)| *required <= record_count)
        {
            self.ready.push_back(effect);
        }
    }

    /// Stops serving reads at once, and cancels the views that wait for their sync.
    pub fn withdraw_view(&mut self) {
        (self.withheld).retain(|(_, effect)| !matches!(effect, Effect::Action(Action::Publish(_))));
        self.push_action(Action::Unpublish);
    }

    /// Returns the index of the oldest record that waits for its sync.
    pub fn get_first_unsynced_index(&self) -> Option<u64> {
        (self.synced_count < self.persisted_count).then_some(self.synced_count)
    }

    /// Returns whether the node should add no records until the log has caught up.
    pub fn is_disk_behind(&self) -> bool {
        self.persisted_count - self.synced_count >= MAX_UNSYNCED_RECORD_COUNT
    }

    pub fn pop_ready(&mut self) -> Option<Effect> {
        self.ready.pop_front()
    }
}

/// Who has been sent one batch or proposal. Two copies bound the traffic that a peer can cause.
#[derive(Default)]
pub(crate) struct Transmissions {
    first: NodeSet,
    second: NodeSet,
}

impl Transmissions {
    /// Records a copy for those of `peers` that have had none, and returns them.
    pub fn record_first(&mut self, peers: NodeSet) -> NodeSet {
        let added = peers - self.first;
        self.first |= peers;
        added
    }

    /// Allows each of `peers` one more fetch.
    pub fn renew_fetch(&mut self, peers: NodeSet) {
        self.second -= peers;
    }

    /// Records a copy that `peer` has asked for. Returns `false` if it has had two.
    pub fn try_record_fetch(&mut self, peer: NodeIndex) -> bool {
        self.first.insert(peer) || self.second.insert(peer)
    }
}
