//! Routes each message from a peer to its component, and exchanges heartbeats.

use curlew_types::{Certificate, Height, NodeIndex, NodeSet};

use super::Replica;
use crate::links::Delivery;
use crate::mempool::BalanceReport;
use crate::message::{Heartbeat, Message};
use crate::misbehavior::{Misbehavior, check_format};

impl Replica {
    pub(super) fn receive_bytes(&mut self, peer: NodeIndex, bytes: &[u8]) {
        if !self.context.is_banned(peer) {
            self.links.record_message(peer, self.context.now);
            match Message::decode(bytes) {
                Ok(message) => self.handle_message(peer, message),
                Err(error) => self.context.ban_peer(peer, error.into()),
            }
        }
    }

    pub(super) fn handle_message(&mut self, sender: NodeIndex, message: Message) {
        if let Err(misbehavior) = self.dispatch_message(sender, message) {
            self.context.ban_peer(sender, misbehavior);
        }
    }

    /// `sender` is the message's author, also if another node has forwarded it.
    fn dispatch_message(&mut self, sender: NodeIndex, message: Message) -> Result<(), Misbehavior> {
        let Self {
            context,
            safety,
            links,
            mempool,
            dissemination,
            ..
        } = self;
        match message {
            Message::Heartbeat(heartbeat) => self.handle_heartbeat(sender, *heartbeat)?,
            Message::Forward(_)
            | Message::BootRequests(_)
            | Message::LaneBatch { .. }
            | Message::LaneHeaders(_)
            | Message::LaneReport(_)
            | Message::LaneFetch(_)
            | Message::LaneFork(_) => {
                mempool.handle_message(context, safety.get_chain(), links, sender, message)?
            }
            Message::Batches(bodies) => {
                dissemination.handle_bodies(context, mempool.lend_store(), sender, &bodies);
                (bodies.iter()).for_each(|body| mempool.retrieve_body(context, sender, body));
            }
            Message::Proposal(proposal) => self.handle_proposal(sender, proposal)?,
            Message::KeepAlive { term, range } => self.handle_keep_alive(sender, term, range),
            Message::Fetch(fetch) => {
                dissemination.serve_fetch(context, safety, mempool.lend_store(), sender, &fetch)?;
                mempool.send_lane_headers(context, sender, &fetch.batch_ids)
            }
            Message::Vote { vote, is_awaited } => {
                dissemination.handle_vote(context, sender, vote, is_awaited)?;
                self.handle_aggregated_certificates();
            }
            Message::Nack(nack) => {
                mempool.handle_nack(context, safety.get_chain(), sender, &nack)?;
                if let Some(certificate) = nack.certificate {
                    self.handle_held_certificate(sender, certificate);
                }
            }
            Message::Partial {
                partial,
                is_verified,
            } => {
                dissemination.handle_partial(context, safety, sender, partial, is_verified)?;
                self.handle_aggregated_certificates();
            }
            Message::Certificate(certificate) => self.handle_held_certificate(sender, certificate),
            Message::Complaint { term, height } => self.handle_complaint(sender, term, height),
            Message::TermVote(vote) => self.handle_term_vote(sender, vote)?,
            Message::TermCertificate(certificate) => self.handle_term_certificate(certificate)?,
            Message::Evidence(evidence) => context.store_evidence(*evidence, false)?,
            Message::CatchUp(message) => self.run_catch_up(|catch_up, context| {
                catch_up.handle_message(context, sender, *message)
            }),
            Message::Probe(probe) => {
                let certificate = safety
                    .get_certificates()
                    .get_newest()
                    .map(Certificate::to_wire);
                (context.outbox).send(sender, Message::Echo { probe, certificate });
            }
            Message::Echo { probe, certificate } => {
                self.handle_report(sender, Some(probe), certificate);
            }
            Message::Envelope(envelope) => {
                match links.handle_envelope(context, sender, envelope)? {
                    Some(Delivery::Authentic(envelope)) => {
                        if let Err(misbehavior) =
                            self.dispatch_payload(envelope.origin, &envelope.payload)
                        {
                            self.context.ban_peer(envelope.origin, misbehavior);
                        }
                    }
                    Some(Delivery::Late(payload)) => mempool.handle_late_payload(context, &payload),
                    None => {}
                }
            }
        }
        Ok(())
    }

    fn dispatch_payload(&mut self, origin: NodeIndex, payload: &[u8]) -> Result<(), Misbehavior> {
        let message = Message::decode(payload)?;
        check_format(
            message.may_bypass(),
            "an envelope holds a message that must be sent directly",
        )?;
        self.dispatch_message(origin, message)
    }

    /// A peer whose complaint this node does not share may only have been denied the certificates.
    fn handle_complaint(&mut self, sender: NodeIndex, term: u64, height: Height) {
        let decided = self.safety.get_decided();
        if let Some(certificate) = decided.get_wire_certificate()
            && decided.get_height() > height
            && self.pacemaker.get_complaint().is_none()
        {
            self.context
                .outbox
                .send(sender, Message::Certificate(certificate));
        }
        self.pacemaker.handle_complaint(&self.context, sender, term);
        self.advance_elections();
    }

    pub(super) fn handle_connection(&mut self, peer: NodeIndex) {
        // The first proposals and lane batches must not skip the peers whose heartbeats take longest.
        if self.safety.is_entering_epoch(self.context.now) {
            self.links.mark_up(peer, self.context.now);
        }
        self.send_heartbeats(NodeSet::from_node(peer), None);
        (self.mempool).handle_connection(&mut self.context, peer);
    }

    /// `echo` is the probe that the heartbeats answer, if any.
    pub(super) fn send_heartbeats(&mut self, peers: NodeSet, echo: Option<u64>) {
        let non_voting_reason = self.find_non_voting_reason();
        let Self {
            context,
            safety,
            links,
            pacemaker,
            ..
        } = self;
        for peer in peers.iter() {
            let round_trips_ms = pacemaker.get_round_trips_ms();
            let heartbeat = Heartbeat {
                link: (links).build_report(context, safety, peer, echo, round_trips_ms),
                height: safety.get_decided().get_height(),
                certificate: safety
                    .get_certificates()
                    .get_newest()
                    .map(Certificate::to_wire),
                term_certificate: context.get_term_certificate(),
                term_votes: pacemaker.list_own_votes(context),
                is_complaining: pacemaker.get_complaint().is_some(),
                preferred_term: pacemaker.get_preferred_term(),
                role: safety.get_role(),
                non_voting_reason,
                is_blocked: self.is_blocked,
                negative_balances: (echo
                    .map(|_| self.mempool.get_rate_limit_state(context).negative_balances))
                .unwrap_or_default(),
            };
            if let Some(probe) = heartbeat.link.probe
                && safety.needs_reports(context.now)
                && !links.get_peers().contains(peer)
            {
                context.outbox.send(peer, Message::Probe(probe));
            }
            context
                .outbox
                .send(peer, Message::Heartbeat(Box::new(heartbeat)));
        }
    }

    fn handle_heartbeat(
        &mut self,
        peer: NodeIndex,
        heartbeat: Heartbeat,
    ) -> Result<(), Misbehavior> {
        let (context, links) = (&self.context, &mut self.links);
        check_format(
            heartbeat.term_votes.len() as u64
                <= curlew_types::Candidates::get_period(&context.cluster)
                && heartbeat.link.round_trips_ms.len() <= context.cluster.get_region_count()
                && heartbeat.negative_balances.len() <= context.cluster.get_file().operators.len(),
            "a heartbeat has too many term_votes, round_trips_ms or negative_balances",
        )?;
        if let Some(probed_at) = links.handle_heartbeat(context, peer, &heartbeat) {
            let report = BalanceReport {
                height: heartbeat.height,
                probed_at,
                negative_balances: heartbeat.negative_balances,
            };
            self.mempool.record_negative_balances(peer, report);
            (self.delay_bound).set_quorum_round_trip(links.measure_quorum_round_trip());
        }
        self.catch_up
            .note_peer_height(peer, heartbeat.height, context.now);
        if heartbeat.link.probe.is_some() {
            self.send_heartbeats(NodeSet::from_node(peer), heartbeat.link.probe);
        }
        self.handle_report(peer, heartbeat.link.echo, heartbeat.certificate);

        let peer_term =
            (heartbeat.term_certificate.as_ref()).map_or(0, |certificate| certificate.term);
        if let Some(certificate) = heartbeat.term_certificate {
            self.handle_term_certificate(certificate)?;
        }
        if heartbeat.is_complaining {
            self.pacemaker
                .handle_complaint(&self.context, peer, peer_term);
        }
        if let Some(term) =
            (heartbeat.preferred_term).filter(|_| peer_term == self.context.get_term())
        {
            self.pacemaker.handle_preference(&self.context, peer, term);
        }
        self.advance_elections();
        (heartbeat.term_votes.into_iter()).try_for_each(|vote| self.handle_term_vote(peer, vote))
    }
}
