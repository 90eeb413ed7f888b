//! The safety rules of `docs/protocol.md` section 4: vote, nack, adopt and reset.

use curlew_types::{Adoption, Change, Height, NodeSet, Request, Vote, WireRequest};

use crate::RequestMap;
use crate::durable::{Decided, LogRecord, LoggedChange};
use crate::interface::ReplicaConfig;
use crate::message::{Message, take_bundle};
use crate::outbox::{Effect, Outbox};
use crate::stream::BuiltProposal;

/// `accepted` is `decided` joined with `pending`.
pub(crate) struct Acceptor {
    decided: Decided,
    pending: RequestMap<Request>,
    signed_height: Height,
}

/// A vote and the log record that covers it. The only way to send the vote persists the record first.
#[must_use]
pub(crate) struct UnsyncedVote {
    vote: Vote,
    record: LogRecord,
}

impl UnsyncedVote {
    pub fn send_after_sync(self, to: NodeSet, is_awaited: bool, outbox: &mut Outbox) {
        outbox.persist_record(self.record);
        outbox.push_after_sync(Effect::Send {
            to,
            message: Message::Vote {
                vote: self.vote,
                is_awaited,
            },
        });
    }
}

pub(crate) enum Rejection {
    /// The header is not above `signed_height` and the decided height.
    StaleHeight,
    /// The header's table does not dominate `accepted`. Holds one bundle of the missing requests.
    NotSuperset(Vec<WireRequest>),
}

impl Acceptor {
    pub fn new(decided: Decided, pending: Vec<Request>, signed_height: Height) -> Self {
        let pending = pending
            .into_iter()
            .map(|request| (request.get_id(), request))
            .collect();
        Self {
            decided,
            pending,
            signed_height,
        }
    }

    pub fn get_decided(&self) -> &Decided {
        &self.decided
    }

    pub fn get_pending(&self) -> &RequestMap<Request> {
        &self.pending
    }

    pub fn get_signed_height(&self) -> Height {
        self.signed_height
    }

    /// Rules 1 and 2. The caller checks the fence, the term and the timestamp.
    pub fn handle_proposal(
        &mut self,
        proposal: &BuiltProposal,
        config: &ReplicaConfig,
    ) -> Result<UnsyncedVote, Rejection> {
        let BuiltProposal {
            header,
            base_root,
            table,
            requests,
        } = *proposal;
        assert_eq!(
            base_root,
            self.decided.get_table().get_root(),
            "the stream must be built on the decided table"
        );
        if header.height <= self.signed_height.max(self.decided.get_height()) {
            return Err(Rejection::StaleHeight);
        }
        let mut missing = self
            .pending
            .iter()
            .filter(|(id, request)| !requests.contains_key(*id) && !request.is_dominated_by(table))
            .map(|(_, request)| request.to_wire());
        let missing = take_bundle(&mut missing);
        // `table` dominates `decided` by construction, so the header's does if the roots are equal.
        if !missing.is_empty() || table.get_root() != header.root {
            return Err(Rejection::NotSuperset(missing));
        }

        let mut added = Vec::new();
        for (id, request) in requests {
            self.pending.entry(*id).or_insert_with(|| {
                added.push(request.to_wire());
                request.clone()
            });
        }
        self.signed_height = header.height;
        Ok(UnsyncedVote {
            vote: Vote::sign(header, config.node, &*config.signer),
            record: LogRecord::Vote {
                height: header.height,
                requests: added,
            },
        })
    }

    /// Rules 3 and 4. Returns the record to persist. The adoption must be above the decided height.
    ///
    /// Requests in `proposed` are not looked up in the table, since a later adoption removes them by id.
    pub fn adopt_view(&mut self, adoption: &Adoption, proposed: &RequestMap<Request>) -> LogRecord {
        let view = &adoption.view;
        assert!(
            view.get_height() > self.decided.get_height(),
            "an adoption must raise the decided height"
        );
        let change = match &adoption.change {
            Change::Delta(delta) => LoggedChange::Delta(delta.clone()),
            Change::Compressed(change) => LoggedChange::Compressed(change.get_parts()),
            Change::Requests(joined) => {
                let (mut pending_ids, mut requests) = (Vec::new(), Vec::new());
                for request in joined {
                    match self.pending.swap_remove(&request.get_id()) {
                        Some(_) => pending_ids.push(request.get_id()),
                        None => requests.push(request.to_wire()),
                    }
                }
                LoggedChange::Requests {
                    pending_ids,
                    requests,
                }
            }
        };
        if view.get_height() >= self.signed_height {
            self.pending.clear();
        } else {
            self.pending.retain(|id, request| {
                proposed.contains_key(id) || !request.is_dominated_by(view.get_table())
            });
        }
        self.decided = Decided::Certified(view.clone());
        LogRecord::Adoption {
            certificate: view.get_certificate().to_wire(),
            change,
        }
    }
}
