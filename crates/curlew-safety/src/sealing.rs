//! The end of an epoch, and the start of the next (`docs/protocol.md` section 10).

use std::sync::Arc;
use std::time::Duration;

use curlew_table::Table;
use curlew_types::{Request, SealReply};

use crate::Context;
use crate::durable::{Decided, LogRecord};
use crate::{Acceptor, ProposalChain, Safety};
use crate::{Output, Role};

/// How long the links of a new epoch may take to come up.
const EPOCH_ENTRY_TIMEOUT: Duration = Duration::from_secs(2);

impl Safety {
    /// Whether the links of a new epoch are still coming up. Every node lacks a quorum then, so a
    /// refusal would only make each client try all of them.
    pub fn is_entering_epoch(&self, now: Duration) -> bool {
        (self.entered_epoch_at).is_some_and(|time| now < time + EPOCH_ENTRY_TIMEOUT)
    }

    /// Votes as soon as the node holds the starting table. Only for a node whose current
    /// process the cluster file names: no earlier process can have voted in this epoch.
    pub fn skip_fence(&mut self, context: &Context<impl Sized>) {
        self.entered_epoch_at.get_or_insert(context.now);
        if self.has_epoch_table(context) && self.get_role() == Role::Fenced {
            self.fence.start_cold();
        }
    }

    /// Whether the decided table dominates the starting table, which every vote requires.
    pub(crate) fn has_epoch_table(&self, context: &Context<impl Sized>) -> bool {
        self.get_decided().get_height() >= context.cluster.get_starting_height()
    }

    /// Returns whether `table` has become the decided table.
    pub fn adopt_starting_table(
        &mut self,
        context: &mut Context<impl From<Output>>,
        table: Table,
    ) -> bool {
        if self.has_epoch_table(context)
            || table.get_root() != context.cluster.get_file().starting_root
        {
            return false;
        }
        let epoch = context.cluster.get_epoch();
        tracing::info!(epoch, "fetched the starting table");
        let delta = table.diff(self.get_decided().get_table());
        (context.outputs).persist_record(LogRecord::StartingTable(Arc::new(delta)));
        let decided = Decided::Starting { epoch, table };
        self.chain = ProposalChain::new(&decided);
        self.acceptor = Acceptor::new(
            decided,
            self.acceptor.get_pending().values().cloned().collect(),
            self.get_signed_height(),
        );
        if self.entered_epoch_at.is_some() {
            self.skip_fence(context);
        }
        true
    }

    /// Stops voting in this epoch, and answers once that is on disk.
    pub fn handle_seal(&mut self, context: &mut Context<impl From<Output>>) {
        if !std::mem::replace(&mut self.is_sealed, true) {
            let epoch = context.cluster.get_epoch();
            tracing::info!(epoch, "sealed: no more votes in this epoch");
            context.outputs.persist_record(LogRecord::Seal);
        }
        let decided_height = self.get_decided().get_height();
        let reply = SealReply {
            decided_height,
            pending: self.iter_pending_requests().map(Request::to_wire).collect(),
            newest_height: self.certificates.get_newest_height().max(decided_height),
        };
        let output = match self.get_role() {
            Role::Voting => Output::AnswerSeal(Box::new(reply)),
            Role::Fenced | Role::Lost => Output::AnswerSealBeforeFence(Box::new(reply)),
        };
        context.outputs.push_after_sync(output.into());
    }
}
