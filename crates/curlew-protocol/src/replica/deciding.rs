//! Verifies certificates, and adopts their views from the chain or a catch-up.
//!
//! A verification costs a pairing, and a node need not learn every decided view. So a node verifies
//! at once only what a client waits for, and otherwise the newest certificate at an interval.

use std::time::Duration;

use curlew_types::{Adoption, Certificate, Height, NodeIndex, NodeSet, WireCertificate};

use super::Replica;
use crate::Role;
use crate::catch_up::{self, CatchUp};
use crate::interface::Action;
use crate::message::{Message, Priority};
use crate::misbehavior::Misbehavior;
use crate::tuning::{FIRST_PROGRESS_TIMEOUT, IDLE_INTERVAL, RETENTION_TIMEOUT};

impl Replica {
    /// Handles a certificate whose table `sender` is expected to hold.
    pub(super) fn handle_held_certificate(&mut self, sender: NodeIndex, wire: WireCertificate) {
        if sender != self.context.node {
            (self.catch_up).note_peer_height(sender, wire.header.height, self.context.now);
            self.handle_report(sender, None, Some(wire));
        }
    }

    /// `echo` is the nonce of the probe that `sender` answers, if any.
    pub(super) fn handle_report(
        &mut self,
        sender: NodeIndex,
        echo: Option<u64>,
        certificate: Option<WireCertificate>,
    ) {
        self.safety.handle_report(sender, echo, certificate);
        self.verify_due_certificates();
    }

    pub(super) fn verify_newest_certificate(&mut self) {
        self.next_verification_at = Duration::ZERO;
        self.verify_due_certificates();
    }

    fn verify_due_certificates(&mut self) {
        loop {
            // The conditions of a cold start depend on every certificate that peers have sent.
            let is_stalled_at_fence = self.safety.get_role() == Role::Fenced
                && !self.pacemaker.is_progressing(&self.context);
            let awaited_heights = [
                (is_stalled_at_fence || self.context.now >= self.next_verification_at)
                    .then(Height::default),
                self.mempool.get_awaited_height(),
                self.dissemination.get_awaited_height(),
            ];
            let due_height = awaited_heights.into_iter().flatten().min();
            let previous_height = self.safety.get_certificates().get_newest_height();
            let Some((sender, result)) = (self.safety)
                .verify_next_certificate(&mut self.context.lend_to_safety(), due_height)
            else {
                return;
            };
            self.context.counters.bls_verification_count += 1;
            match result {
                Ok(Some(certificate)) => {
                    self.handle_newest_certificate(&certificate, previous_height)
                }
                Ok(None) => {}
                Err(error) => self.context.ban_peer(sender, error.into()),
            }
        }
    }

    pub(super) fn handle_aggregated_certificates(&mut self) {
        for certificate in self
            .dissemination
            .take_aggregated_certificates(&mut self.context)
        {
            if let Some(previous_height) = self.record_in_safety(&certificate) {
                self.handle_newest_certificate(&certificate, previous_height);
            }
        }
    }

    /// Returns the height of the previous newest certificate, if `certificate` is above it.
    fn record_in_safety(&mut self, certificate: &Certificate) -> Option<Height> {
        let previous_height = self.safety.get_certificates().get_newest_height();
        (self.safety)
            .record_certificate(&mut self.context.lend_to_safety(), certificate)
            .then_some(previous_height)
    }

    /// Tells the components of the newest certificate. The previous one had `previous_height`.
    fn record_progress(&mut self, certificate: &Certificate, previous_height: Height) {
        let context = &mut self.context;
        self.next_verification_at = context.now + IDLE_INTERVAL;
        (self.dissemination).record_certificate(
            context,
            &self.safety,
            certificate,
            previous_height,
        );
        self.pacemaker.record_certificate(context, certificate);
        // A takeover begins with a burst, and a window takes a round trip to open.
        if let Some(standby) = context.get_standby() {
            context.outbox.push_action(Action::GrantWindow(standby));
        }
        self.follow_signed_range();
    }

    fn handle_newest_certificate(&mut self, certificate: &Certificate, previous_height: Height) {
        self.record_progress(certificate, previous_height);
        self.adopt_from_chain();
        let (height, chain) = (certificate.get_height(), self.safety.get_chain());
        if chain.get_base_height() < height
            && height < chain.get_tip_height()
            && self.dissemination.has_proposal(certificate.get_header())
        {
            // A later term's chain has replaced this table. The stored proposals rebuild both.
            self.clear_chain();
        }
    }

    /// Adopts the highest verified certificate whose table the chain holds.
    pub(super) fn adopt_from_chain(&mut self) {
        let adoption = (self.safety.get_certificates().iter_unadopted())
            .find_map(|(certificate, _)| self.safety.get_chain().build_adoption(certificate));
        if let Some(adoption) = adoption {
            self.adopt_view(adoption);
        }
    }

    fn adopt_view(&mut self, mut adoption: Adoption) {
        if adoption.view.get_height() <= self.safety.get_decided().get_height() {
            return;
        }
        // Below the starting height, a height does not identify a table: other nodes may hold less.
        adoption.base = adoption
            .base
            .max(self.context.cluster.get_starting_height());
        let certificate = adoption.view.get_certificate();
        if let Some(previous_height) = self.record_in_safety(certificate) {
            self.record_progress(certificate, previous_height);
        }
        self.context.counters.adoption_count += 1;
        let previous = self.safety.get_decided().get_table().clone();
        if !self
            .safety
            .adopt_view(&mut self.context.lend_to_safety(), &adoption)
        {
            self.mempool.forget_proposals();
        }
        (self.mempool).record_adoption(
            &mut self.context,
            &self.safety,
            &previous,
            &adoption.change,
        );
        self.catch_up.record_adoption(&adoption);
        self.update_backlog();
    }

    /// Starts a catch-up once the chain has stopped short of a certificate, or is far behind it.
    pub(super) fn poll_certificates(&mut self) {
        self.verify_due_certificates();
        self.catch_up.set_gap(self.measure_gap());
        let (context, certificates) = (&self.context, self.safety.get_certificates());
        let newest_height = certificates.get_newest_height();
        if let Some(&(_, behind_since)) = certificates.iter_unadopted().last() {
            let is_outside_chain = (self.dissemination).is_outside_chain(
                self.safety.get_chain(),
                newest_height,
                context.now,
            );
            if is_outside_chain || context.now >= behind_since + FIRST_PROGRESS_TIMEOUT {
                self.catch_up.request_height(newest_height);
            }
        }
        if !context.outbox.is_disk_behind() {
            self.run_catch_up(CatchUp::poll);
        }
    }

    /// Returns the time between the timestamps of the decided view and the newest certificate.
    fn measure_gap(&self) -> Duration {
        (self.safety.get_certificates().get_newest())
            .zip(self.safety.get_decided().get_view())
            .map_or(Duration::ZERO, |(newest, view)| {
                (view.get_certificate()).get_age(newest.get_header().timestamp_us)
            })
    }

    /// Returns whether peers no longer store the proposals that follow this node's view.
    pub(super) fn needs_catch_up(&self) -> bool {
        let is_far_behind = self.measure_gap() > self.context.scale_timeout(RETENTION_TIMEOUT);
        is_far_behind || (self.catch_up.get_progress()).is_some_and(|progress| progress.is_bulk)
    }

    pub(super) fn is_behind_honest_peer(&self) -> bool {
        (self.links).count_peers_above(self.safety.get_decided().get_height())
            > self.context.cluster.get_max_faulty_count()
    }

    /// Returns whether the cluster has moved on, so that only a catch-up lets this node follow it.
    /// A certificate alone does not show that: the proposer may lack its table too.
    pub(super) fn must_catch_up(&self) -> bool {
        self.needs_catch_up()
            && (self.pacemaker.is_progressing(&self.context) || self.is_behind_honest_peer())
    }

    pub(super) fn run_catch_up(
        &mut self,
        step: impl FnOnce(&mut CatchUp, &catch_up::Context) -> Vec<catch_up::Output>,
    ) {
        let decided = self.safety.get_decided();
        let state = catch_up::Context {
            now: self.context.now,
            height: decided.get_height(),
            table: decided.get_table(),
            view: decided.get_view(),
            peers: self.links.get_peers(),
            is_urgent: !self.pacemaker.is_progressing(&self.context),
        };
        for output in step(&mut self.catch_up, &state) {
            let context = &mut self.context;
            match output {
                catch_up::Output::Send {
                    to,
                    message,
                    is_bulk,
                } => {
                    if matches!(message, catch_up::Message::Request(_)) {
                        context.outbox.push_action(Action::GrantWindow(to));
                    }
                    let bytes = Message::CatchUp(Box::new(message)).encode();
                    if !context.get_region_peers().contains(to) {
                        context.counters.wide_area_catch_up_bytes += bytes.len() as u64;
                    }
                    context.outbox.push_action(Action::Send {
                        to: NodeSet::from_node(to),
                        priority: if is_bulk {
                            Priority::Bulk
                        } else {
                            Priority::Stream
                        },
                        bytes,
                    });
                }
                catch_up::Output::RunJob(job) => context.outbox.push_action(Action::RunJob(job)),
                catch_up::Output::Adopt(adoption) => self.adopt_view(adoption),
                catch_up::Output::Misbehaved { peer, reason } => {
                    context.ban_peer(peer, Misbehavior::CatchUp(reason))
                }
            }
        }
    }
}
