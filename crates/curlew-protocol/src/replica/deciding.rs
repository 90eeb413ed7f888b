//! Verifies certificates, and adopts their views from the stream or a catch-up.

use std::time::Duration;

use curlew_types::{
    Adoption, Certificate, Height, NodeIndex, NodeSet, WireCertificate, verify_certificate,
};

use super::Replica;
use super::misbehavior::Misbehavior;
use crate::catch_up::{self, CatchUp};
use crate::interface::{Action, Priority, Role};
use crate::message::Message;
use crate::outbox::Effect;
use crate::timers::FRESH_CERTIFICATE_AGE;

/// A node asks for a certified table once its stream has built nothing for this long.
const STREAM_TIMEOUT: Duration = Duration::from_millis(300);
/// A node whose stream advances asks for a certified table once it is this far behind.
const MAX_STREAM_LAG: Duration = Duration::from_secs(1);

/// A stream whose last proposal is younger than this is expected to bring another soon.
const BUSY_STREAM_INTERVAL: Duration = Duration::from_millis(60);

impl Replica {
    /// Handles a certificate whose table `sender` is expected to hold.
    pub(super) fn handle_held_certificate(&mut self, sender: NodeIndex, wire: WireCertificate) {
        if sender != self.config.node {
            self.catch_up
                .note_peer_height(sender, wire.header.height, self.now.monotonic);
            self.handle_certificate(sender, wire);
        }
    }

    pub(super) fn handle_certificate(&mut self, sender: NodeIndex, wire: WireCertificate) {
        if self
            .fence
            .is_forgotten_vote(wire.header.height, wire.signers)
        {
            self.verify_wire_certificate(sender, wire);
        } else {
            self.certificates.insert_unverified(sender, wire);
            self.verify_due_certificates();
        }
    }

    pub(super) fn verify_due_certificates(&mut self) {
        loop {
            // The conditions of a cold start depend on every certificate that peers have sent.
            let is_fenced = self.fence.get_role() == Role::Fenced
                && !self.timers.is_progressing(self.now.monotonic);
            let awaited_height = if is_fenced {
                Some(Height::default())
            } else {
                let heights = [
                    self.ingress.get_awaited_height(),
                    self.aggregation.get_awaited_height(),
                ];
                heights.into_iter().flatten().min()
            };
            let Some((sender, wire)) = self
                .certificates
                .pop_due(awaited_height, self.now.monotonic)
            else {
                return;
            };
            self.verify_wire_certificate(sender, wire);
        }
    }

    fn verify_wire_certificate(&mut self, sender: NodeIndex, wire: WireCertificate) {
        self.counters.bls_verification_count += 1;
        match verify_certificate(wire, &self.cluster) {
            Ok(certificate) => self.handle_verified_certificate(&certificate),
            Err(error) => self.ban_peer(sender, error.into()),
        }
    }

    pub(super) fn handle_verified_certificate(&mut self, certificate: &Certificate) {
        let (height, now) = (certificate.get_height(), self.now.monotonic);
        self.detect_old_disk(certificate);
        let is_aggregator = self.certificates.get_newest_height() < self.voting.aggregated_height;
        if !self.certificates.insert_verified(certificate, now) {
            return;
        }
        if is_aggregator {
            // The other nodes find the certificate in the next proposal that this node passes on.
            let is_proposal_expected =
                self.voting.had_requests && now < self.voting.built_at + BUSY_STREAM_INTERVAL;
            let recipients = if is_proposal_expected {
                self.aggregation.get_waiters(height)
            } else {
                self.get_other_nodes()
            };
            self.outbox.multicast(
                recipients & self.get_region_peers(),
                Message::Certificate(certificate.to_wire()),
            );
        }
        self.note_certificate(certificate);
        self.adopt_from_stream();

        if self.acceptor.get_decided().get_height() < height
            && let Some(stored) = self.proposals.get(height)
        {
            if stored.signed.header != *certificate.get_header() {
                self.share_conflicting_proposal(
                    certificate.get_header(),
                    certificate.get_signers(),
                );
            } else if height < self.stream.get_tip_height() {
                // A later term's stream has replaced this table. The stored proposals rebuild both.
                self.clear_stream();
                self.voting.has_backlog = true;
            }
        }
    }

    /// Records the progress that the newest certificate shows.
    fn note_certificate(&mut self, certificate: &Certificate) {
        let (height, now) = (certificate.get_height(), self.now.monotonic);
        self.aggregation.remove_finished(height, now);
        if let Some(proposer) = &mut self.proposer {
            proposer.pacing.note_certificate(height, now);
        }
        if certificate.get_age(self.now.unix_us) <= FRESH_CERTIFICATE_AGE {
            self.fence.postpone_cold_start(now);
            if height.term == self.terms.get_term() {
                self.timers.note_progress(now);
            }
        }
    }

    /// Adopts the highest verified certificate whose table the stream holds.
    pub(super) fn adopt_from_stream(&mut self) {
        let adoption = self
            .certificates
            .iter_unadopted()
            .find_map(|(certificate, _)| self.stream.build_adoption(certificate));
        if let Some(adoption) = adoption {
            self.adopt_view(adoption);
        }
    }

    fn adopt_view(&mut self, mut adoption: Adoption) {
        // Below the starting height, a height does not identify a table: other nodes may hold less.
        adoption.base = adoption.base.max(self.cluster.get_starting_height());
        let view = adoption.view.clone();
        if view.get_height() <= self.acceptor.get_decided().get_height() {
            return;
        }
        if self
            .certificates
            .insert_verified(view.get_certificate(), self.now.monotonic)
        {
            self.note_certificate(view.get_certificate());
        }
        self.detect_old_disk(view.get_certificate());
        self.outbox.persist_record(
            self.acceptor
                .adopt_view(&adoption, self.stream.get_requests()),
        );
        self.counters.adoption_count += 1;
        self.certificates.remove_adopted(view.get_height());
        self.catch_up.record_adoption(&adoption);
        if self.is_publishing() {
            self.outbox
                .push_after_sync(Effect::Action(Action::Publish(adoption)));
        }

        let is_from_stream = self.stream.set_base(&view);
        if !is_from_stream {
            self.ingress.clear_proposed_heights();
        }
        self.voting.has_backlog = self.proposals.find_next(&self.stream).is_some();
        self.complete_requests(&view, is_from_stream);
        self.escalated.remove_decided(&self.stream);
    }

    pub(super) fn poll_certificates(&mut self) {
        let now = self.now.monotonic;
        self.verify_due_certificates();
        let newest_height = self.certificates.get_newest_height();
        self.aggregation.remove_finished(newest_height, now);
        if let Some(&(_, behind_since)) = self.certificates.iter_unadopted().last() {
            let lag_allowance = self.timers.get_lag_allowance();
            let is_outside_stream = !self.voting.has_backlog
                && (newest_height <= self.stream.get_tip_height()
                    || now >= self.voting.built_at + STREAM_TIMEOUT + lag_allowance);
            if is_outside_stream || now >= behind_since + MAX_STREAM_LAG + lag_allowance {
                self.catch_up.request_height(newest_height);
            }
        }
        if !self.is_disk_behind() {
            self.run_catch_up(CatchUp::poll);
        }
    }

    pub(super) fn run_catch_up(
        &mut self,
        step: impl FnOnce(&mut CatchUp, &catch_up::Context) -> Vec<catch_up::Output>,
    ) {
        let (decided, now) = (self.acceptor.get_decided(), self.now.monotonic);
        let context = catch_up::Context {
            now,
            height: decided.get_height(),
            table: decided.get_table(),
            view: decided.get_view(),
            peers: self.links.get_peers(),
            is_urgent: self.timers.is_stalled(now) || !self.timers.has_progressed(),
        };
        for output in step(&mut self.catch_up, &context) {
            match output {
                catch_up::Output::Send {
                    to,
                    message,
                    is_bulk,
                } => {
                    if matches!(message, catch_up::Message::Request(_)) {
                        self.peer_quotas.credit_messages(to, 2);
                        self.outbox.push_action(Action::GrantWindow(to));
                    }
                    let bytes = Message::CatchUp(Box::new(message)).encode();
                    if !self.get_region_peers().contains(to) {
                        self.counters.wide_area_catch_up_bytes += bytes.len() as u64;
                    }
                    self.outbox.push_action(Action::Send {
                        to: NodeSet::from_node(to),
                        priority: if is_bulk {
                            Priority::Bulk
                        } else {
                            Priority::Stream
                        },
                        bytes,
                    });
                }
                catch_up::Output::RunJob(job) => self.outbox.push_action(Action::RunJob(job)),
                catch_up::Output::Adopt(adoption) => self.adopt_view(adoption),
                catch_up::Output::Misbehaved { peer, reason } => {
                    self.ban_peer(peer, Misbehavior::CatchUp(reason))
                }
            }
        }
    }
}
