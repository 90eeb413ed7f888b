//! Collects a replica's output.

use curlew_safety::{Output, OutputQueue};
use curlew_types::{Height, NodeIndex, NodeSet};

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
    /// This node's entry into the range that starts at this height is durable. No later process of the
    /// node begins that range, so this one may propose in it.
    RangeSynced(Height),
}

impl From<Output> for Effect {
    fn from(output: Output) -> Self {
        Self::Action(match output {
            Output::SendVote {
                to,
                vote,
                is_awaited,
            } => {
                let message = Message::Vote { vote, is_awaited };
                return Self::Send { to, message };
            }
            Output::Persist(record) => Action::Persist(record),
            Output::Publish(adoption) => Action::Publish(adoption),
            Output::Unpublish => Action::Unpublish,
            Output::AnswerSeal(reply) => Action::AnswerSeal(reply),
            Output::AnswerSealBeforeFence(reply) => Action::AnswerSealBeforeFence(reply),
        })
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub queue: OutputQueue<Effect>,
}

impl Outbox {
    pub fn send(&mut self, to: NodeIndex, message: Message) {
        self.multicast(NodeSet::from_node(to), message);
    }

    pub fn multicast(&mut self, to: NodeSet, message: Message) {
        self.queue.push_ready(Effect::Send { to, message });
    }

    pub fn push_action(&mut self, action: Action) {
        self.queue.push_ready(Effect::Action(action));
    }

    pub fn persist_record(&mut self, record: LogRecord) {
        self.queue.persist_record(record);
    }

    /// Releases `effect` once every record persisted so far is synced.
    pub fn push_after_sync(&mut self, effect: Effect) {
        self.queue.push_after_sync(effect);
    }

    /// Returns whether the node should add no records until the log has caught up.
    pub fn is_disk_behind(&self) -> bool {
        self.queue.get_unsynced_count() >= MAX_UNSYNCED_RECORD_COUNT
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
