//! One node's protocol: dispatches events to the components and turns their output into actions.

mod aggregating;
mod deciding;
mod elections;
mod fetching;
mod misbehavior;
mod peers;
mod proposing;
mod requests;
mod sealing;
mod startup;
mod voting;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{Cluster, Evidence, NodeIndex, NodeSet};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use self::fetching::Fetching;
use self::peers::Source;
use self::startup::Startup;
use self::voting::Voting;
use crate::acceptor::Acceptor;
use crate::aggregation::Aggregation;
use crate::catch_up::CatchUp;
use crate::certificates::Certificates;
use crate::durable::DurableState;
use crate::escalation::EscalatedRequests;
use crate::fence::Fence;
use crate::ingress::Ingress;
use crate::interface::{Action, Counters, Event, Now, ReplicaConfig, StateMachine, Status};
use crate::links::Links;
use crate::outbox::{Effect, Outbox};
use crate::peer_quotas::PeerQuotas;
use crate::placement::Placement;
use crate::proposal_store::ProposalStore;
use crate::proposer::Proposer;
use crate::stream::Stream;
use crate::terms::Terms;
use crate::timers::Timers;

/// Resolution of all timers that are not on the commit path.
const POLL_INTERVAL: Duration = Duration::from_millis(40);
/// They are polled up to this much earlier if that saves a wake-up.
const POLL_SLACK: Duration = Duration::from_millis(25);

pub struct Replica {
    config: ReplicaConfig,
    cluster: Arc<Cluster>,
    rng: ChaCha12Rng,
    /// The time of the event being handled.
    now: Now,
    next_poll_at: Duration,
    outbox: Outbox,
    counters: Counters,

    acceptor: Acceptor,
    fence: Fence,
    /// The start time, if the cluster file names this process: see [`Self::skip_fence`].
    entered_epoch_at: Option<Duration>,
    is_sealed: bool,
    startup: Startup,
    stream: Stream,
    proposals: ProposalStore,
    voting: Voting,
    fetching: Fetching,
    aggregation: Aggregation,
    certificates: Certificates,
    catch_up: CatchUp,
    is_checkpoint_requested: bool,

    ingress: Ingress,
    escalated: EscalatedRequests,
    /// `Some` if this node is the proposer of a term that it entered since it started.
    proposer: Option<Proposer>,
    /// The highest term whose entry since the start is durable.
    synced_term: u64,
    /// When this node last left a term of which it was the proposer.
    proposer_until: Option<Duration>,
    terms: Terms,
    timers: Timers,
    placement: Placement,

    links: Links,
    peer_quotas: PeerQuotas,
    evidence: BTreeMap<NodeIndex, Evidence>,
}

impl Replica {
    pub fn new(config: ReplicaConfig, state: DurableState, now: Now) -> Self {
        let (cluster, node) = (config.cluster.clone(), config.node);
        let node_count = cluster.get_node_count();
        let mut rng = ChaCha12Rng::from_seed(config.seed);
        let decided_height = state.decided.get_height();
        Self {
            now,
            next_poll_at: now.monotonic,
            outbox: Outbox::default(),
            counters: Counters::default(),
            fence: Fence::new(
                node,
                state.is_lost,
                state.signed_height.max(decided_height),
                now.monotonic,
            ),
            entered_epoch_at: None,
            is_sealed: state.is_sealed,
            startup: Startup::new(now.monotonic),
            stream: Stream::new(decided_height, state.decided.get_table().clone()),
            proposals: ProposalStore::default(),
            voting: Voting::new(&cluster),
            fetching: Fetching::new(node_count),
            aggregation: Aggregation::new(cluster.clone(), node),
            certificates: Certificates::new(
                state
                    .decided
                    .get_view()
                    .map(|view| view.get_certificate().clone()),
            ),
            catch_up: CatchUp::new(cluster.clone(), node, rng.random()),
            is_checkpoint_requested: false,
            acceptor: Acceptor::new(state.decided, state.pending, state.signed_height),
            ingress: Ingress::new(node_count),
            escalated: EscalatedRequests::new(node_count),
            proposer: None,
            synced_term: 0,
            proposer_until: None,
            terms: Terms::new(config.clone(), state.term_certificate),
            timers: Timers::new(now.monotonic),
            placement: Placement::new(cluster.clone(), node),
            links: Links::new(cluster.clone(), node, now.monotonic, &mut rng),
            peer_quotas: PeerQuotas::new(&cluster),
            evidence: state
                .evidence
                .into_iter()
                .map(|evidence| (evidence.get_node(), evidence))
                .collect(),
            rng,
            config,
            cluster,
        }
    }

    /// See [`CatchUp::resume_transfer`].
    pub fn resume_transfer(&mut self, chunks: crate::catch_up::SavedChunks) {
        self.catch_up.resume_transfer(chunks);
    }

    fn get_other_nodes(&self) -> NodeSet {
        self.cluster.get_all_nodes() - NodeSet::from_node(self.config.node)
    }

    /// Returns the nodes in `node`'s region, `node` included.
    fn get_region_members(&self, node: NodeIndex) -> NodeSet {
        self.cluster.get_region_nodes(self.cluster.get_region(node))
    }

    fn get_region_peers(&self) -> NodeSet {
        self.get_region_members(self.config.node) & self.get_other_nodes()
    }

    fn can_reach_quorum(&self) -> bool {
        self.links.get_reachable().len() >= self.cluster.get_quorum()
    }

    fn dispatch_event(&mut self, event: Event) {
        match event {
            Event::Timer => self.handle_timer(),
            Event::Connected(peer) => self.handle_connection(peer),
            Event::Disconnected(peer) => self.links.mark_down(peer),
            Event::Message { from, bytes } => self.receive_bytes(from, &bytes),
            Event::Submit(requests) => requests
                .into_iter()
                .for_each(|request| self.submit_request(request)),
            Event::Synced { record_count } => self.outbox.release_synced(record_count),
            Event::ViewRequested => {
                self.certificates.expedite_verification();
                self.verify_due_certificates();
            }
            Event::CheckpointRequested => self.is_checkpoint_requested = true,
            Event::Seal => self.handle_seal(),
            Event::StartingTable(table) => self.adopt_starting_table(table),
            Event::JobFinished(output) => {
                self.run_catch_up(|catch_up, context| catch_up.handle_job(context, output))
            }
        }
    }

    fn handle_timer(&mut self) {
        let now = self.now.monotonic;
        let is_poll_due = now + POLL_SLACK >= self.next_poll_at;
        // First, so that the role changes only for adoptions that earlier events gave to the log.
        if is_poll_due {
            self.poll_startup();
        }
        self.check_next_share();
        self.aggregation.poll(now);
        self.handle_aggregation_outputs();
        self.advance_stream();
        if is_poll_due {
            self.timers.note_load(
                now.saturating_sub(self.next_poll_at),
                self.stream.get_requests().values(),
                now,
            );
            self.next_poll_at = now + POLL_INTERVAL;
            self.poll_certificates();

            self.poll_stream();
            self.poll_requests();
            self.poll_links();
            self.poll_complaint();
        }
        self.forward_unsent_requests();
        self.poll_proposer();
    }

    /// Drains the outbox. A message to this node itself is handled here, and may add more effects.
    fn collect_actions(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        while let Some(effect) = self.outbox.pop_ready() {
            match effect {
                Effect::Action(action) => actions.push(action),
                Effect::TermSynced(term) => self.synced_term = term,
                Effect::Send { to, message } => {
                    self.route_message(to & self.get_other_nodes(), &message, &mut actions);
                    if to.contains(self.config.node) {
                        self.handle_message(Source::new_direct(self.config.node), message);
                    }
                }
            }
        }
        actions
    }

    fn persist_checkpoint(&mut self) {
        let state = DurableState {
            cluster_hash: self.cluster.get_hash(),
            decided: self.acceptor.get_decided().clone(),
            pending: self.acceptor.get_pending().values().cloned().collect(),
            signed_height: self.acceptor.get_signed_height(),
            term_certificate: self.terms.get_certificate().cloned(),
            is_lost: self.fence.get_role() == crate::Role::Lost,
            is_sealed: self.is_sealed,
            evidence: self.evidence.values().cloned().collect(),
        };
        self.outbox.persist_record(state.to_checkpoint());
    }
}

impl StateMachine for Replica {
    fn handle_event(&mut self, now: Now, event: Event) -> Vec<Action> {
        self.now = now;
        self.dispatch_event(event);
        if self.is_checkpoint_requested && self.is_publishing() {
            self.is_checkpoint_requested = false;
            self.persist_checkpoint();
        }
        self.collect_actions()
    }

    fn get_deadline(&self) -> Duration {
        let deadlines = [
            self.voting.has_backlog.then_some(Duration::ZERO),
            self.aggregation.get_deadline(),
            self.terms.get_share_check_deadline(),
            self.ingress.get_forward_deadline(),
            self.proposer
                .as_ref()
                .filter(|_| self.may_propose())
                .map(Proposer::get_deadline),
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(self.next_poll_at, Duration::min)
    }

    fn get_status(&self) -> Status {
        let decided = self.acceptor.get_decided();
        Status {
            role: self.fence.get_role(),
            is_sealed: self.is_sealed,
            height: decided.get_height(),
            table: decided.get_table().clone(),
            view: decided.get_view().cloned(),
            signed_height: self.acceptor.get_signed_height(),
            term: self.terms.get_term(),
            proposer: self.terms.get_proposer(),
            complaint: self.find_complaint(),
            peers: self.links.list_peer_statuses(),
            reachable: self.links.get_reachable(),
            clock_offset_ms: self.links.get_clock_offset_ms(),
            catch_up: self.catch_up.get_progress(),
            pending_request_count: self.acceptor.get_pending().len(),
            forwarded_request_count: self.ingress.get_request_count(),
            evidence: self.evidence.values().cloned().collect(),
            counters: Counters {
                bls_verification_count: self.counters.bls_verification_count
                    + self.aggregation.get_verification_count(),
                ..self.counters
            },
        }
    }
}
