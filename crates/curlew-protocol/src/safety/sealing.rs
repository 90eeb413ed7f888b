//! The end of an epoch, and the start of the next (`docs/protocol.md` section 10).

use std::sync::Arc;

use curlew_table::Table;
use curlew_types::{Height, Request, SealReply};

use super::durable::{Decided, LogRecord};
use super::{Acceptor, ProposalChain, Safety};
use crate::context::Context;
use crate::interface::{Action, Role};
use crate::outbox::Effect;
use crate::tuning::HOLD_INTERVAL;

impl Safety {
    /// Whether the links of a new epoch are still coming up. Every node lacks a quorum then, so a
    /// refusal would only make each client try all of them.
    pub fn is_entering_epoch(&self, context: &Context) -> bool {
        (self.entered_epoch_at).is_some_and(|time| context.now < time + HOLD_INTERVAL)
    }

    /// Votes as soon as the node holds the starting table. Only for a node whose current
    /// process the cluster file names: no earlier process can have voted in this epoch.
    pub fn skip_fence(&mut self, context: &Context) {
        self.entered_epoch_at.get_or_insert(context.now);
        if self.has_epoch_table(context) && self.get_role() == Role::Fenced {
            self.fence.start_cold();
        }
    }

    /// Whether the decided table dominates the starting table, which every vote requires.
    pub(super) fn has_epoch_table(&self, context: &Context) -> bool {
        self.get_decided().get_height() >= context.cluster.get_starting_height()
    }

    /// Returns whether `table` has become the decided table.
    pub fn adopt_starting_table(&mut self, context: &mut Context, table: Table) -> bool {
        if self.has_epoch_table(context)
            || table.get_root() != context.cluster.get_file().starting_root
        {
            return false;
        }
        let epoch = context.cluster.get_epoch();
        tracing::info!(epoch, "fetched the starting table");
        let delta = table.diff(self.get_decided().get_table());
        (context.outbox).persist_record(LogRecord::StartingTable(Arc::new(delta)));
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

    /// `newest_height` is the height of the newest certificate that this node has seen.
    pub fn handle_seal(&mut self, context: &mut Context, newest_height: Height) {
        if !std::mem::replace(&mut self.is_sealed, true) {
            let epoch = context.cluster.get_epoch();
            tracing::info!(epoch, "sealed: no more votes in this epoch");
            context.outbox.persist_record(LogRecord::Seal);
        }
        let decided_height = self.get_decided().get_height();
        let reply = SealReply {
            decided_height,
            pending: self.iter_pending_requests().map(Request::to_wire).collect(),
            newest_height: newest_height.max(decided_height),
        };
        let action = match self.get_role() {
            Role::Voting => Action::AnswerSeal(Box::new(reply)),
            Role::Fenced | Role::Lost => Action::AnswerSealBeforeFence(Box::new(reply)),
        };
        context.outbox.push_after_sync(Effect::Action(action));
    }
}
