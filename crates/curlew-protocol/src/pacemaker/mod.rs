//! Decides when the proposer is replaced, and by whom (`docs/protocol.md` section 6).

mod elections;
mod placement;
mod takeover;

use std::time::Duration;

use curlew_types::{
    Candidates, Certificate, Height, NodeIndex, NodeSet, TermCertificate, TermVote, find_first_term,
};

use self::elections::Elections;
use self::placement::Placement;
pub(crate) use self::takeover::Takeover;
use crate::LogRecord;
use crate::context::{Context, Term};
use crate::links::Links;
use crate::message::Message;
use crate::outbox::Effect;
use crate::tuning::{
    COMPLAINT_INTERVAL, FIRST_PROGRESS_TIMEOUT, FRESHNESS_TIMEOUT, HEARTBEAT_INTERVAL,
    PROGRESS_TIMEOUT, SILENCE_TIMEOUT,
};

const SILENCE_COMPLAINT: &str = "the proposer is silent";

/// What the other components have observed of the proposer.
pub(crate) struct Observations {
    pub silent_since: Duration,
    pub has_overdue_request: bool,
    pub is_forwarding_ignored: bool,
    /// Moving the proposer would interrupt the drain of a backlog.
    pub is_lagging: bool,
    pub is_voting: bool,
    /// The nodes, this one included, whose disks are lost. They need another node's certificates to vote again.
    pub lost_nodes: NodeSet,
    /// Whether enough nodes are reachable and voting that another proposer could succeed.
    pub has_quorum: bool,
    /// A sealed node votes for no proposer, and an election would compete with the handover.
    pub is_sealed: bool,
    /// Height of the newest verified certificate.
    pub newest_height: Height,
}

pub(crate) struct Pacemaker {
    placement: Placement,
    elections: Elections,
    /// No timer has started before this: the term's entry, or the last time without a quorum.
    restarted_at: Duration,
    /// The arrival of the last new, fresh certificate of the current term.
    progress_at: Option<Duration>,
    /// The timestamp of the current term's last fresh certificate.
    fresh_timestamp_us: u64,
    /// The arrival of the current term's last stale certificate with an earlier timestamp than that.
    backdated_at: Option<Duration>,
    complaint: Option<&'static str>,
    next_complaint_at: Duration,
    pub failed_term_count: u32,
    pub traced_at: u64,
}

/// Returns the term that follows if the current proposer fails.
fn get_failover_term(context: &Context) -> u64 {
    context.get_proposer().map_or(1, |proposer| {
        Candidates::Outside(context.cluster.get_region(proposer))
            .find_next_term(&context.cluster, context.get_term())
    })
}

impl Pacemaker {
    pub fn new(context: &mut Context, certificate: Option<TermCertificate>) -> Self {
        context.term = certificate.map(|certificate| Term::new(certificate, &context.cluster));
        Self {
            placement: Placement::new(context.cluster.clone(), context.node),
            elections: Elections::default(),
            restarted_at: context.now,
            progress_at: None,
            fresh_timestamp_us: 0,
            backdated_at: None,
            complaint: None,
            next_complaint_at: context.now,
            failed_term_count: 0,
            traced_at: 0,
        }
    }

    /// Returns why this node considered the proposer failed at the last poll.
    pub fn get_complaint(&self) -> Option<&'static str> {
        self.complaint
    }

    pub fn is_proposer_silent(&self) -> bool {
        self.complaint == Some(SILENCE_COMPLAINT)
    }

    /// Returns whether certificates of the current term keep arriving.
    pub fn is_progressing(&self, context: &Context) -> bool {
        (self.progress_at).is_some_and(|time| !context.has_expired(time, PROGRESS_TIMEOUT))
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.elections.get_share_check_deadline()
    }

    pub fn get_preferred_term(&self) -> Option<u64> {
        self.placement.get_preferred_term()
    }

    pub fn get_round_trips_ms(&self) -> Vec<Option<u16>> {
        self.placement.get_round_trips_ms()
    }

    /// See [`Placement::get_slack`].
    pub fn get_slack(&self, ingress: NodeIndex) -> Duration {
        self.placement.get_slack(ingress)
    }

    pub fn list_own_votes(&self, context: &Context) -> Vec<TermVote> {
        self.elections.list_votes(context.node)
    }

    /// Records a certificate above all earlier ones. Fresh ones between backdated ones are no progress,
    /// since servers would still label most views as old.
    pub fn record_certificate(&mut self, context: &Context, certificate: &Certificate) {
        let header = certificate.get_header();
        if header.height.term != context.get_term() {
            return;
        }
        if certificate.get_age(context.unix_us) > context.scale_timeout(FRESHNESS_TIMEOUT) {
            if header.timestamp_us < self.fresh_timestamp_us {
                self.backdated_at = Some(context.now);
            }
        } else if (self.backdated_at)
            .is_none_or(|time| context.has_expired(time, FRESHNESS_TIMEOUT))
        {
            self.fresh_timestamp_us = header.timestamp_us;
            self.progress_at = Some(context.now);
        }
    }

    pub fn poll(&mut self, context: &mut Context, links: &Links, observations: &Observations) {
        if context.now > self.restarted_at + 3 * crate::tuning::HOLD_INTERVAL / 2 && self.is_progressing(context) {
            self.failed_term_count = 0;
        }
        let settled_at = if observations.is_lagging {
            context.now
        } else {
            self.restarted_at
        };
        self.placement
            .poll(context, links, observations.is_voting, settled_at);
        if let Some(term) = self.placement.get_preferred_term() {
            self.handle_preference(context, context.node, term);
        }
        if observations.is_sealed || !observations.has_quorum {
            (self.restarted_at, self.complaint) = (context.now, None);
            return;
        }
        self.complaint = self.find_complaint(context, links, observations);
        if let Some(reason) = self
            .complaint
            .filter(|_| context.now >= self.next_complaint_at)
        {
            self.next_complaint_at = context.now + COMPLAINT_INTERVAL;
            let (term, height) = (context.get_term(), observations.newest_height);
            tracing::debug!(term, reason, "complaining about the proposer");
            (context.outbox).multicast(
                context.cluster.get_all_nodes(),
                Message::Complaint { term, height },
            );
            // Heartbeats repeat the term votes, but only over direct links.
            let relayed = (links.get_reachable() & context.get_other_nodes()) - links.get_peers();
            for vote in self.list_own_votes(context) {
                context.outbox.multicast(relayed, Message::TermVote(vote));
            }
        }
    }

    fn find_complaint(
        &self,
        context: &Context,
        links: &Links,
        observations: &Observations,
    ) -> Option<&'static str> {
        let has_expired = |started_at: Option<Duration>, timeout| {
            context.has_expired(
                self.restarted_at.max(started_at.unwrap_or_default()),
                timeout,
            )
        };
        let progress_timeout = self
            .progress_at
            .map_or(FIRST_PROGRESS_TIMEOUT, |_| PROGRESS_TIMEOUT);
        let Some(proposer) = context.get_proposer() else {
            return Some("no proposer has been elected");
        };
        if context.has_evidence(proposer) || context.is_banned(proposer) {
            Some("the proposer has sent conflicting or invalid messages")
        } else if links.get_stopping_peers().contains(proposer) {
            Some("the proposer is stopping")
        } else if observations.lost_nodes.contains(proposer) {
            Some("the proposer has lost its disk")
        } else if links.get_stalled_peers().contains(proposer)
            && links.get_voting_peers().len() + 1 >= context.cluster.get_quorum()
        {
            Some("the proposer has a slow disk or is catching up")
        } else if has_expired(Some(observations.silent_since), SILENCE_TIMEOUT) {
            Some(SILENCE_COMPLAINT)
        } else if self.progress_at.is_none()
            && !(links.get_reachable() - links.get_restarting_peers() - links.get_blocked_peers())
                .contains(proposer)
        {
            Some("the proposer is unreachable or cannot vote")
        } else if has_expired(self.progress_at, progress_timeout) {
            Some("no fresh certificate has arrived")
        } else if observations.has_overdue_request {
            Some("a request is overdue")
        } else if observations.is_forwarding_ignored {
            Some("the proposer ignores most forwards")
        } else {
            None
        }
    }

    pub fn handle_complaint(&mut self, context: &Context, node: NodeIndex, term: u64) {
        if term == context.get_term() {
            (self.elections).add_supporter(
                context,
                node,
                get_failover_term(context),
                2 * COMPLAINT_INTERVAL,
            );
        }
    }

    /// Records that `node`, which is in the current term, prefers the region of `term`. That counts
    /// long enough to lose one of the heartbeats that repeat it.
    pub fn handle_preference(&mut self, context: &Context, node: NodeIndex, term: u64) {
        (self.elections).add_supporter(context, node, term, HEARTBEAT_INTERVAL * 23 / 10);
    }

    /// Votes without waiting for complaints, so that an epoch's first heartbeats elect its proposer.
    /// If the nodes disagree on `previous_term`, their complaints elect term 1.
    pub fn vote_for_first_term(&mut self, context: &Context, previous_term: u64) {
        let cluster = &context.cluster;
        let term = find_first_term(cluster.get_file(), previous_term);
        let vote = TermVote::sign(cluster, term, context.node, &*context.signer);
        self.elections.add_vote(context, vote);
    }

    pub fn handle_vote(&mut self, context: &Context, vote: TermVote) {
        self.elections.add_vote(context, vote);
    }

    /// Signs and combines term votes. Returns the certificate of a term to enter.
    pub fn advance_elections(&mut self, context: &mut Context) -> Option<TermCertificate> {
        let own_terms = [
            self.complaint.map(|_| get_failover_term(context)),
            self.placement.get_preferred_term(),
        ];
        if let Some(vote) = self.elections.sign_due_vote(context, own_terms) {
            (context.outbox).multicast(context.get_other_nodes(), Message::TermVote(vote));
        }
        self.elections.combine_votes(context)
    }

    /// Verifies one term vote if that is due, and returns whether it did.
    pub fn check_next_share(&mut self, context: &mut Context) -> bool {
        self.elections.check_next_share(context)
    }

    /// Makes `certificate`'s term the current one, and restarts every timer.
    pub fn enter_term(&mut self, context: &mut Context, certificate: TermCertificate) {
        let (now, term, wire) = (context.now, certificate.get_term(), certificate.to_wire());
        let proposer = certificate.get_proposer(&context.cluster);
        tracing::info!(
            term,
            proposer,
            complaint = self.complaint,
            "entering a new term"
        );
        context.counters.term_change_count += 1;
        self.failed_term_count = (self.failed_term_count + 1).min(3);

        self.placement
            .record_term_entry(context, term, self.progress_at.is_some());
        (self.restarted_at, self.next_complaint_at) = (now, now);
        (self.progress_at, self.complaint) = (None, None);
        (self.fresh_timestamp_us, self.backdated_at) = (0, None);
        self.elections.enter_term(term);
        context.term = Some(Term::new(certificate, &context.cluster));

        // Proposals and heartbeats carry the certificate to all other nodes.
        let to =
            (context.get_region_peers() | NodeSet::from_node(proposer)) & context.get_other_nodes();
        context.outbox.persist_record(LogRecord::Term(wire.clone()));
        let message = Message::TermCertificate(wire);
        context.outbox.push_after_sync(Effect::Send { to, message });
        if let Some(evidence) = context.penalties.evidence.get(&proposer) {
            let message = Message::Evidence(Box::new(evidence.clone()));
            context
                .outbox
                .multicast(context.get_region_peers(), message);
        }
    }
}
