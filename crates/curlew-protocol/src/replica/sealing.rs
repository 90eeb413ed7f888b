//! The end of an epoch, and the start of the next (`docs/protocol.md` section 10).

use std::sync::Arc;
use std::time::Duration;

use curlew_table::Table;
use curlew_types::{Request, SealReply};

use super::Replica;
use crate::acceptor::Acceptor;
use crate::durable::{Decided, LogRecord};
use crate::interface::{Action, Role};
use crate::outbox::Effect;
use crate::stream::Stream;

/// The time that the links of a new epoch get to come up, before requests are refused without them.
const EPOCH_ENTRY_TIMEOUT: Duration = Duration::from_secs(2);

impl Replica {
    /// Whether a request should wait for a quorum. Every node lacks one now, so a refusal would
    /// only make each client try all of them.
    pub(super) fn is_entering_epoch(&self) -> bool {
        self.entered_epoch_at
            .is_some_and(|time| self.now.monotonic < time + EPOCH_ENTRY_TIMEOUT)
    }

    /// Votes as soon as the node holds the starting table. Only for a node whose current
    /// process the cluster file names: no earlier process can have voted in this epoch.
    pub fn skip_fence(&mut self) {
        self.entered_epoch_at.get_or_insert(self.now.monotonic);
        if self.has_epoch_table() && self.fence.get_role() == Role::Fenced {
            self.fence.start_cold();
        }
    }

    /// Whether the decided table dominates the starting table, which every vote requires.
    pub(super) fn has_epoch_table(&self) -> bool {
        self.acceptor.get_decided().get_height() >= self.cluster.get_starting_height()
    }

    pub(super) fn adopt_starting_table(&mut self, table: Table) {
        if self.has_epoch_table() || table.get_root() != self.cluster.get_file().starting_root {
            return;
        }
        let epoch = self.cluster.get_epoch();
        tracing::info!(epoch, "fetched the starting table");
        let delta = table.diff(self.acceptor.get_decided().get_table());
        self.outbox
            .persist_record(LogRecord::StartingTable(Arc::new(delta)));
        self.clear_stream();
        self.stream = Stream::new(self.cluster.get_starting_height(), table.clone());
        self.voting.has_backlog = true;
        self.acceptor = Acceptor::new(
            Decided::Starting { epoch, table },
            self.acceptor.get_pending().values().cloned().collect(),
            self.acceptor.get_signed_height(),
        );
        if self.entered_epoch_at.is_some() {
            self.skip_fence();
        }
    }

    pub(super) fn handle_seal(&mut self) {
        if self.fence.get_role() != Role::Voting {
            return;
        }
        if !std::mem::replace(&mut self.is_sealed, true) {
            tracing::info!(
                epoch = self.cluster.get_epoch(),
                "sealed: no more votes in this epoch"
            );
            self.outbox.persist_record(LogRecord::Seal);
        }
        let decided_height = self.acceptor.get_decided().get_height();
        let reply = SealReply {
            decided_height,
            pending: self
                .acceptor
                .get_pending()
                .values()
                .map(Request::to_wire)
                .collect(),
            newest_height: self.certificates.get_newest_height().max(decided_height),
        };
        self.outbox
            .push_after_sync(Effect::Action(Action::AnswerSeal(Box::new(reply))));
    }
}
