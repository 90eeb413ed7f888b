//! Builds and sends proposals while this node is the proposer.

use std::time::Duration;

use curlew_types::{
    Author, Header, NodeSet, Request, SignedProposal, WireRequest, WireTermCertificate,
    compute_batch_hash, verify_request, verify_term_certificate,
};

use super::Replica;
use super::misbehavior::{Misbehavior, check_author};
use super::peers::Source;
use crate::interface::{Action, Role};
use crate::message::{Message, count_request_bytes, is_direct_height};
use crate::peer_quotas::BOOT_REQUEST_COST_BYTES;
use crate::proposer::aggregators::Assignment;
use crate::proposer::{Class, Proposer, QueuedRequest};

/// A batch up to this size fits in the header's packet, and goes to every node directly.
const INLINE_BATCH_BYTES: usize = 400;
/// Honest nodes send requests only to a proposer. Requests for a node that has not been one for
/// `FORMER_PROPOSER_TIMEOUT` are charged this many times their size.
const MISDIRECTED_COST_FACTOR: usize = 128;
const FORMER_PROPOSER_TIMEOUT: Duration = Duration::from_secs(3600);

impl Replica {
    /// Returns whether an honest peer may take this node for the proposer.
    fn may_receive_requests(&self) -> bool {
        let was_proposer = self
            .proposer_until
            .is_some_and(|time| self.now.monotonic < time + FORMER_PROPOSER_TIMEOUT);
        // Until it has passed the fence, a node does not know which terms it has had.
        was_proposer
            || self.terms.get_proposer() == Some(self.config.node)
            || self.fence.get_role() != Role::Voting
    }

    /// Handles the term for which a peer forwards requests. This node may have skipped that term.
    pub(super) fn handle_forwarding_term(
        &mut self,
        wire: WireTermCertificate,
    ) -> Result<(), Misbehavior> {
        if wire.term > self.terms.get_term() || self.may_receive_requests() {
            return self.handle_term_certificate(wire);
        }
        let proposer = verify_term_certificate(wire, &self.cluster)?.get_proposer(&self.cluster);
        check_author(proposer, self.config.node)?;
        self.proposer_until = Some(self.now.monotonic);
        Ok(())
    }

    pub(super) fn enqueue_requests(
        &mut self,
        source: Source,
        requests: Vec<WireRequest>,
        class: Class,
    ) -> Result<(), Misbehavior> {
        let Some(proposer) = &mut self.proposer else {
            let factor = if self.may_receive_requests() {
                1
            } else {
                MISDIRECTED_COST_FACTOR
            };
            self.charge_redundant_bytes(source, count_request_bytes(&requests) * factor);
            return Ok(());
        };
        let (mut redundant_bytes, mut boot_authors) = (0, NodeSet::default());
        let mut queued_count = 0;
        for request in requests {
            if self.stream.is_proposed(&request) {
                let byte_count = request.get_bytes().len();
                let is_expected = self.stream.is_recently_proposed(&request.get_id())
                    && source.origin == source.peer
                    && self.peer_quotas.try_take_copy_credit(
                        source.peer,
                        byte_count,
                        self.now.monotonic,
                    );
                if !is_expected {
                    redundant_bytes += byte_count;
                }
            } else if let Author::Node(author) = request.get_author() {
                redundant_bytes += BOOT_REQUEST_COST_BYTES;
                // Verified now, since a forged record must not displace the node's real one.
                if !boot_authors.contains(author) && proposer.is_highest_boot_request(&request) {
                    proposer.set_boot_request(verify_request(request, &self.cluster)?.to_wire());
                    boot_authors.insert(author);
                }
            } else if proposer.enqueue_request(source.origin, request, class, self.now.monotonic) {
                let slack = match class {
                    Class::Forwarded => self.placement.get_slack(source.origin),
                    Class::Urgent => Duration::ZERO,
                };
                proposer.pacing.note_request(self.now.monotonic + slack);
                queued_count += 1;
            }
        }
        if queued_count > 0 {
            self.peer_quotas.credit_messages(source.peer, queued_count);
            self.outbox.push_action(Action::GrantWindow(source.peer));
        }
        self.charge_redundant_bytes(source, redundant_bytes);
        Ok(())
    }

    pub(super) fn may_propose(&self) -> bool {
        self.fence.get_role() == Role::Voting
            && !self.is_sealed
            && self.synced_term == self.terms.get_term()
    }

    pub(super) fn poll_proposer(&mut self) {
        let now = self.now.monotonic;
        let may_propose = self.may_propose();
        let Some(mut proposer) = self.proposer.take_if(|_| may_propose) else {
            return;
        };
        self.timers.note_proposer_message(now);
        if now >= proposer.get_proposal_deadline() {
            let is_ready = self.can_reach_quorum()
                && !self.is_disk_behind()
                && !self.voting.has_backlog
                && self.stream.get_tip_height() <= proposer.get_height();
            if is_ready {
                self.propose_batch(&mut proposer);
            } else {
                proposer.pacing.skip_tick(now);
            }
        }
        if proposer.poll_keep_alive(now) {
            self.outbox.multicast(
                self.get_other_nodes(),
                Message::KeepAlive {
                    term: self.terms.get_term(),
                },
            );
        }
        self.proposer = Some(proposer);
    }

    fn propose_batch(&mut self, proposer: &mut Proposer) {
        let now = self.now.monotonic;
        // The stream restarts from the decided view at the start of a term, and after the adoption
        // of a view that the proposed table does not dominate.
        let is_continuation = self.stream.get_tip_height() == proposer.get_height()
            && self
                .stream
                .get_tip()
                .is_none_or(|tip| tip.table.get_root() == tip.header.root);
        if !is_continuation {
            let undecided = self
                .acceptor
                .get_pending()
                .values()
                .chain(self.stream.get_requests().values());
            proposer.carry_over(undecided.map(Request::to_wire));
            self.clear_stream();
        }

        let requests = self.take_verified_batch(proposer);
        let batch: Vec<WireRequest> = requests.iter().map(Request::to_wire).collect();
        let (parent, height) = (
            self.stream.get_tip_height(),
            proposer.allocate_height(&batch, now),
        );
        let (cluster_hash, timestamp_us) = (self.cluster.get_hash(), self.now.unix_us);
        let header = self.stream.append_batch(&requests, |root| Header {
            cluster_hash,
            height,
            timestamp_us,
            root,
        });
        let Assignment {
            aggregators,
            replacements,
        } = proposer.aggregators.assign_aggregators(
            height,
            &self.links,
            self.timers.get_lag_allowance(),
            now,
            &mut self.rng,
        );
        for node in (replacements & self.get_other_nodes()).iter() {
            self.resend_to_region(node, parent);
        }
        let batch_hash = compute_batch_hash(batch.iter().map(WireRequest::get_id));
        let signed = SignedProposal::sign(
            header,
            parent,
            batch_hash,
            aggregators,
            self.config.node,
            &*self.config.signer,
        );

        let others = self.get_other_nodes();
        let is_direct = is_direct_height(height);
        let is_inline = is_direct && count_request_bytes(&batch) <= INLINE_BATCH_BYTES;
        let batch_recipients = if is_inline {
            others
        } else {
            others & (aggregators | proposer.direct_nodes.get_nodes(now))
        };
        self.send_proposal(batch_recipients, &signed, Some(batch.clone()));
        if is_direct {
            self.send_proposal(others - batch_recipients, &signed, None);
        }
        self.counters.proposal_count += 1;
        self.peer_quotas
            .credit_copies(count_request_bytes(&batch), now);

        self.store_proposal(&signed, Some(batch));
        self.handle_built_proposal(&signed, &requests);
    }

    /// Dequeues a batch and verifies it. After a failure, drops and bans the senders of invalid requests.
    fn take_verified_batch(&mut self, proposer: &mut Proposer) -> Vec<Request> {
        let mut batch = proposer.take_batch(self.stream.get_tip_table(), self.now.monotonic);
        let list_requests =
            |entries: &[QueuedRequest]| entries.iter().map(|entry| entry.request.clone()).collect();
        if let Ok(requests) = self.verify_new_requests(list_requests(&batch)) {
            return requests;
        }
        let mut requests = Vec::new();
        batch.sort_by_key(|entry| entry.sender);
        for entries in batch.chunk_by(|left, right| left.sender == right.sender) {
            match self.verify_new_requests(list_requests(entries)) {
                Ok(verified) => requests.extend(verified),
                Err(error) => {
                    for entry in entries {
                        proposer.restore_copies(entry, self.now.monotonic);
                    }
                    proposer.remove_peer(entries[0].sender);
                    self.ban_peer(entries[0].sender, error.into());
                }
            }
        }
        requests
    }
}
