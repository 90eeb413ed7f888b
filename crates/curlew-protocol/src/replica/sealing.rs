//! The end of an epoch, and the start of the next (`docs/protocol.md` section 10).

use curlew_types::{Request, SealReply};

use super::Replica;
use crate::durable::LogRecord;
use crate::interface::{Action, Role};
use crate::outbox::Effect;

impl Replica {
    /// Votes from the start. Only for a node that holds the starting table, and whose current
    /// process the cluster file names: no earlier process can have voted in this epoch.
    pub fn skip_fence(&mut self) {
        self.fence.start_cold();
    }

    pub(super) fn handle_seal(&mut self) {
        let (Role::Voting, Some(boot_record)) = (self.fence.get_role(), self.fence.get_record())
        else {
            return;
        };
        if !std::mem::replace(&mut self.is_sealed, true) {
            tracing::info!(
                epoch = self.cluster.get_epoch(),
                "sealed: no more votes in this epoch"
            );
            self.outbox.persist_record(LogRecord::Seal);
        }
        let reply = SealReply {
            decided_height: self.acceptor.get_decided().get_height(),
            pending: self
                .acceptor
                .get_pending()
                .values()
                .map(Request::to_wire)
                .collect(),
            boot_record,
        };
        self.outbox
            .push_after_sync(Effect::Action(Action::AnswerSeal(Box::new(reply))));
    }
}
