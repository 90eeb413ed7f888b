//! The safety rules of `docs/protocol.md` section 4: vote, nack, adopt and reset.

use curlew_types::{Adoption, Change, Height, NodeSet, Request, Vote};

use crate::Batch;
use crate::Context;
use crate::IdMap;
use crate::chain::BuiltProposal;
use crate::durable::{Decided, LogRecord, LoggedChange};
use crate::{Output, OutputQueue};

/// `accepted` is `decided` joined with `pending`.
pub(crate) struct Acceptor {
    decided: Decided,
    pending: IdMap<Batch>,
    signed_height: Height,
}

/// A vote and the log record that covers it. The only way to send the vote persists the record first.
#[must_use]
pub struct UnsyncedVote {
    vote: Vote,
    record: LogRecord,
}

impl UnsyncedVote {
    pub fn send_after_sync(
        self,
        to: NodeSet,
        is_awaited: bool,
        outputs: &mut OutputQueue<impl From<Output>>,
    ) {
        let vote = self.vote;
        outputs.persist_record(self.record);
        outputs.push_after_sync(
            Output::SendVote {
                to,
                vote,
                is_awaited,
            }
            .into(),
        );
    }
}

pub enum Rejection {
    /// The node may not sign this header, whatever its table holds.
    NotEligible,
    /// The header's table does not dominate `accepted`. Holds the missing batches.
    NotSuperset(Vec<Batch>),
}

impl Acceptor {
    pub fn new(decided: Decided, pending: Vec<Batch>, signed_height: Height) -> Self {
        Self {
            decided,
            pending: (pending.into_iter())
                .map(|batch| (batch.get_id(), batch))
                .collect(),
            signed_height,
        }
    }

    pub fn get_decided(&self) -> &Decided {
        &self.decided
    }

    pub fn get_pending(&self) -> &IdMap<Batch> {
        &self.pending
    }

    pub fn get_signed_height(&self) -> Height {
        self.signed_height
    }

    /// Rules 1 and 2. The caller checks the fence, the term and the timestamp.
    pub fn handle_proposal(
        &mut self,
        proposal: &BuiltProposal,
        context: &Context<impl Sized>,
    ) -> Result<UnsyncedVote, Rejection> {
        let BuiltProposal {
            header,
            base_root,
            table,
            batches,
        } = *proposal;
        assert_eq!(
            base_root,
            self.decided.get_table().get_root(),
            "the chain must be built on the decided table"
        );
        if header.height <= self.signed_height.max(self.decided.get_height()) {
            return Err(Rejection::NotEligible);
        }
        let missing: Vec<Batch> = (self.pending.iter())
            .filter(|(id, batch)| !batches.contains_key(*id) && !batch.is_dominated_by(table))
            .map(|(_, batch)| batch.clone())
            .collect();
        // `table` dominates `decided` by construction, so the header's does if the roots are equal.
        if !missing.is_empty() || table.get_root() != header.root {
            return Err(Rejection::NotSuperset(missing));
        }

        let mut added = Vec::new();
        for (id, batch) in batches {
            self.pending.entry(*id).or_insert_with(|| {
                added.extend(batch.get_requests().iter().map(Request::to_wire));
                batch.clone()
            });
        }
        // `decided` joined with `batches` dominates the others, so `accepted` stays the same.
        self.pending.retain(|id, _| batches.contains_key(id));
        self.signed_height = header.height;
        Ok(UnsyncedVote {
            vote: Vote::sign(header, context.node, context.signer),
            record: LogRecord::Vote {
                height: header.height,
                requests: added,
            },
        })
    }

    /// Raises `signed_height` without a vote, which only withholds later ones. Returns the record to persist.
    pub fn skip_heights(&mut self, height: Height) -> Option<LogRecord> {
        (height > self.signed_height.max(self.decided.get_height())).then(|| {
            self.signed_height = height;
            let requests = Vec::new();
            LogRecord::Vote { height, requests }
        })
    }

    /// Rules 3 and 4. Returns the record to persist. The adoption must be above the decided height.
    ///
    /// `joined` are the batches of a [`Change::Requests`]. Those in `proposed` are not looked up in
    /// the table, since a later adoption removes them by id.
    pub fn adopt_view(
        &mut self,
        adoption: &Adoption,
        joined: &[Batch],
        proposed: &IdMap<Batch>,
    ) -> LogRecord {
        let view = &adoption.view;
        assert!(
            view.get_height() > self.decided.get_height(),
            "an adoption must raise the decided height"
        );
        let change = match &adoption.change {
            Change::Delta(delta) => LoggedChange::Delta(delta.clone()),
            Change::Compressed(change) => LoggedChange::Compressed(change.get_parts()),
            Change::Requests(changed) => {
                let (mut pending_ids, mut requests) = (Vec::new(), Vec::new());
                for batch in joined {
                    let batch_requests = batch.get_requests().iter();
                    match self.pending.swap_remove(&batch.get_id()) {
                        Some(_) => {
                            pending_ids.extend(batch_requests.map(|request| request.get_id()))
                        }
                        None => requests.extend(batch_requests.map(Request::to_wire)),
                    }
                }
                assert_eq!(
                    pending_ids.len() + requests.len(),
                    changed.len(),
                    "joined must hold the requests of the change"
                );
                LoggedChange::Requests {
                    pending_ids,
                    requests,
                }
            }
        };
        if view.get_height() >= self.signed_height {
            self.pending.clear();
        } else {
            self.pending.retain(|id, batch| {
                proposed.contains_key(id) || !batch.is_dominated_by(view.get_table())
            });
        }
        self.decided = Decided::Certified(view.clone());
        LogRecord::Adoption {
            certificate: view.get_certificate().to_wire(),
            change,
        }
    }
}
