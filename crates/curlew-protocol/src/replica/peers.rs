//! Receives, dispatches, routes and relays messages, and exchanges heartbeats.

use curlew_types::{Certificate, NodeIndex, NodeSet, TermCertificate};

use super::Replica;
use super::misbehavior::Misbehavior;
use crate::interface::Action;
use crate::message::{Envelope, Heartbeat, Message};
use crate::peer_quotas::MESSAGE_COST_BYTES;
use crate::proposer::Class;

/// Extra quota charged for a heartbeat.
const HEARTBEAT_COST_BYTES: usize = 2 << 10;
/// A carrier and a destination charge this fraction of an envelope's size to the peer that sent it.
const RELAY_COST_DIVISOR: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct Source {
    /// The author of the message, who is responsible for its content.
    pub origin: NodeIndex,
    /// The node that delivered it, who is responsible for the amount of traffic.
    pub peer: NodeIndex,
}

impl Source {
    pub fn new_direct(peer: NodeIndex) -> Self {
        Self { origin: peer, peer }
    }
}

impl Replica {
    pub(super) fn receive_bytes(&mut self, peer: NodeIndex, bytes: &[u8]) {
        let cost_bytes = self.peer_quotas.count_message(peer, self.now.monotonic);
        if self.charge_peer(peer, cost_bytes) {
            self.links.note_message(peer, self.now.monotonic);
            self.decode_message(Source::new_direct(peer), bytes);
        }
    }

    fn decode_message(&mut self, source: Source, bytes: &[u8]) {
        match Message::decode(bytes) {
            Ok(message) if source.origin == source.peer || message.is_relayable() => {
                self.handle_message(source, message)
            }
            Ok(_) => self.ban_peer(
                source.origin,
                Misbehavior::Malformed("an envelope holds a message that is not relayable"),
            ),
            Err(error) => self.ban_peer(source.origin, error.into()),
        }
    }

    pub(super) fn handle_message(&mut self, source: Source, message: Message) {
        if let Err(misbehavior) = self.dispatch_message(source, message) {
            self.ban_peer(source.origin, misbehavior);
        }
    }

    fn dispatch_message(&mut self, source: Source, message: Message) -> Result<(), Misbehavior> {
        let (sender, now) = (source.origin, self.now.monotonic);
        match message {
            Message::Heartbeat(heartbeat) => self.handle_heartbeat(sender, *heartbeat)?,
            Message::Forward {
                term_certificate,
                requests,
                is_escalated,
            } => {
                self.handle_forwarding_term(term_certificate)?;
                let class = if is_escalated {
                    Class::Urgent
                } else {
                    Class::Forwarded
                };
                self.enqueue_requests(source, requests, class)?;
            }
            Message::Escalation(requests) => self.handle_escalation(sender, requests)?,
            Message::Proposal(proposal) => self.handle_proposal(source, *proposal)?,
            Message::KeepAlive { term } => {
                if term == self.terms.get_term() && Some(sender) == self.terms.get_proposer() {
                    self.timers.note_proposer_message(now);
                }
            }
            Message::FetchProposals { after, until, held } => {
                self.serve_proposals(source, after, until, &held)?
            }
            Message::Vote { vote, is_awaited } => self.handle_vote(sender, vote, is_awaited)?,
            Message::Nack {
                certificate,
                requests,
            } => {
                self.enqueue_requests(source, requests, Class::Urgent)?;
                certificate
                    .into_iter()
                    .for_each(|certificate| self.handle_held_certificate(sender, certificate));
            }
            Message::Partial(partial) => self.handle_partial(sender, partial)?,
            Message::Certificate(certificate) => self.handle_held_certificate(sender, certificate),
            Message::Complaint { term } => {
                self.terms.add_complaint(sender, term, now);
                self.advance_election();
            }
            Message::TermVote(vote) => self.handle_term_vote(sender, vote)?,
            Message::TermCertificate(certificate) => self.handle_term_certificate(certificate)?,
            Message::Evidence(evidence) => self.handle_evidence(*evidence, false)?,
            Message::CatchUp(message) => self.run_catch_up(|catch_up, context| {
                catch_up.handle_message(context, sender, *message)
            }),
            Message::Relay(envelope) => self.handle_envelope(sender, envelope)?,
        }
        Ok(())
    }

    fn handle_envelope(&mut self, peer: NodeIndex, envelope: Envelope) -> Result<(), Misbehavior> {
        let Envelope {
            origin,
            destination,
            ..
        } = envelope;
        let cost_bytes = MESSAGE_COST_BYTES + envelope.payload.len() / RELAY_COST_DIVISOR;
        self.charge_peer(peer, cost_bytes);
        if origin == peer && self.get_other_nodes().contains(destination) {
            if self
                .peer_quotas
                .try_carry(destination, cost_bytes, self.now.monotonic)
            {
                self.outbox.send(destination, Message::Relay(envelope));
            }
            return Ok(());
        }
        if destination != self.config.node
            || origin == peer
            || !self.cluster.get_all_nodes().contains(origin)
        {
            return Err(Misbehavior::Malformed(
                "an envelope's origin and destination do not fit its path",
            ));
        }
        if origin == destination || self.peer_quotas.is_banned(origin, self.now.monotonic) {
            return Ok(());
        }
        // A carrier does not verify envelopes, so a wrong signature proves nothing about it or the origin.
        if envelope.is_authentic(&self.cluster) {
            self.links.monitor_peer(origin, self.now.monotonic);
            self.decode_message(Source { origin, peer }, &envelope.payload);
        }
        Ok(())
    }

    /// Appends the actions that send `message` to `peers`: directly, and around cut links.
    pub(super) fn route_message(
        &mut self,
        peers: NodeSet,
        message: &Message,
        actions: &mut Vec<Action>,
    ) {
        if peers.is_empty() {
            return;
        }
        let (bytes, priority, now) = (message.encode(), message.get_priority(), self.now.monotonic);
        actions.push(Action::Send {
            to: peers,
            priority,
            bytes: bytes.clone(),
        });
        if !message.is_relayable() {
            return;
        }
        for peer in peers.iter().filter(|peer| {
            self.links
                .needs_bypass(*peer, self.timers.get_lag_allowance(), now)
                && !self.peer_quotas.is_banned(*peer, now)
        }) {
            let carriers = self.links.choose_carriers(peer, &mut self.rng);
            if !carriers.is_empty() {
                self.counters.relayed_message_count += 1;
                let envelope = Envelope::sign(
                    &self.cluster,
                    self.config.node,
                    peer,
                    &bytes,
                    &*self.config.signer,
                );
                actions.push(Action::Send {
                    to: carriers,
                    priority,
                    bytes: Message::Relay(envelope).encode(),
                });
            }
        }
    }

    pub(super) fn handle_connection(&mut self, peer: NodeIndex) {
        self.send_heartbeat(peer, None);
        if Some(peer) == self.terms.get_proposer() {
            self.ingress.restart_forwarding(self.now.monotonic);
        }
    }

    pub(super) fn poll_links(&mut self) {
        let now = self.now.monotonic;
        self.placement.poll(
            &self.links,
            self.terms.get_term(),
            self.timers.get_entry_time(),
            now,
        );
        let is_steady =
            self.find_complaint().is_none() && self.placement.get_preferred_term().is_none();
        for peer in self.links.poll(is_steady, now).iter() {
            self.send_heartbeat(peer, None);
        }
    }

    fn send_heartbeat(&mut self, peer: NodeIndex, echo: Option<u64>) {
        let heartbeat = Heartbeat {
            link: self.links.build_report(
                peer,
                echo,
                self.placement.get_round_trips_ms(),
                self.now,
                &mut self.rng,
            ),
            height: self.acceptor.get_decided().get_height(),
            certificate: self.certificates.get_newest().map(Certificate::to_wire),
            term_certificate: self.terms.get_certificate().map(TermCertificate::to_wire),
            term_votes: self.terms.list_own_votes(),
            is_complaining: self.find_complaint().is_some(),
            preferred_term: self.placement.get_preferred_term(),
            role: self.fence.get_role(),
            is_sealed: self.is_sealed,
        };
        self.outbox
            .send(peer, Message::Heartbeat(Box::new(heartbeat)));
    }

    fn handle_heartbeat(
        &mut self,
        peer: NodeIndex,
        heartbeat: Heartbeat,
    ) -> Result<(), Misbehavior> {
        let now = self.now.monotonic;
        self.charge_peer(peer, HEARTBEAT_COST_BYTES);
        if heartbeat
            .term_votes
            .len()
            .max(heartbeat.link.round_trips_ms.len())
            > self.cluster.get_region_count()
        {
            return Err(Misbehavior::Malformed(
                "a heartbeat has more term_votes or round_trips_ms than region_count",
            ));
        }
        self.links.handle_heartbeat(peer, &heartbeat, self.now);
        if heartbeat.link.echo.is_some() {
            self.timers
                .set_quorum_round_trip(self.links.measure_quorum_round_trip());
        }
        if heartbeat.link.probe.is_some() {
            self.send_heartbeat(peer, heartbeat.link.probe);
        }
        self.catch_up.note_peer_height(peer, heartbeat.height, now);
        if let Some(certificate) = heartbeat.certificate {
            self.handle_certificate(peer, certificate);
        }

        let peer_term = heartbeat
            .term_certificate
            .as_ref()
            .map_or(0, |certificate| certificate.term);
        if let Some(certificate) = heartbeat.term_certificate {
            self.handle_term_certificate(certificate)?;
        }
        if heartbeat.is_complaining {
            self.terms.add_complaint(peer, peer_term, now);
        }
        if let Some(preferred_term) = heartbeat
            .preferred_term
            .filter(|_| peer_term == self.terms.get_term())
        {
            self.terms.add_preference(peer, preferred_term, now);
        }
        self.advance_election();
        heartbeat
            .term_votes
            .into_iter()
            .try_for_each(|vote| self.handle_term_vote(peer, vote))
    }
}
