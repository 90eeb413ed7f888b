//! Collects a replica's output, and withholds what depends on log records that are not yet synced.

use std::collections::VecDeque;

use curlew_types::{NodeIndex, NodeSet};

use crate::durable::LogRecord;
use crate::interface::Action;
use crate::message::Message;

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

    pub fn get_unsynced_count(&self) -> u64 {
        self.persisted_count - self.synced_count
    }

    pub fn pop_ready(&mut self) -> Option<Effect> {
        self.ready.pop_front()
    }
}
