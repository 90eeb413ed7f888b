//! What an attack can see and do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::message::{Message, Proposal};
use curlew_protocol::tuning::COMPLAINT_INTERVAL;
use curlew_protocol::{Action, Event, ReplicaConfig};
use curlew_types::{Cluster, Height, NodeIndex, NodeSet, RequestId, View};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::forgery::PermissiveVerifier;
use super::{Control, OperatorSigner};

pub(super) enum Step {
    /// For the wrapped replica.
    Event(Event),
    /// For the driver.
    Action(Action),
}

pub(super) struct Context {
    pub config: ReplicaConfig,
    /// The cluster with a verifier that accepts every signature.
    pub permissive_cluster: Cluster,
    pub operator_signer: Option<OperatorSigner>,
    pub fresh_request_count: u64,
    /// The highest proposal since the attack started, without bodies.
    pub proposal: Option<Proposal>,
    /// The replica's term, and its proposer.
    pub proposer: Option<(u64, NodeIndex)>,
    pub is_standby: bool,
    /// The term of the last complaint, and when to repeat it.
    next_complaint: (u64, Duration),
    pub now: Duration,
    pub unix_us: u64,
    pub rng: ChaCha8Rng,
    /// All nodes that are known not to be faulty.
    pub honest_nodes: NodeSet,
    pub control: Arc<Control>,
    /// Keyed by due time and insertion order.
    steps: BTreeMap<(Duration, u64), Step>,
    step_count: u64,
    delay: Duration,
}

impl Context {
    pub fn new(
        config: ReplicaConfig,
        control: Arc<Control>,
        operator_signer: Option<OperatorSigner>,
    ) -> Self {
        Self {
            permissive_cluster: config.cluster.with_verifier(Arc::new(PermissiveVerifier)),
            operator_signer,
            fresh_request_count: 0,
            proposal: None,
            proposer: None,
            is_standby: false,
            next_complaint: (0, Duration::ZERO),
            now: Duration::ZERO,
            unix_us: 0,
            rng: ChaCha8Rng::from_seed(config.seed),
            honest_nodes: NodeSet::default(),
            control,
            steps: BTreeMap::new(),
            step_count: 0,
            delay: Duration::ZERO,
            config,
        }
    }

    pub fn record_proposal(&mut self, message: &Message) {
        if let Message::Proposal(proposal) = message
            && (self.proposal.iter())
                .all(|held| held.signed.header.height < proposal.signed.header.height)
        {
            self.proposal = Some(Proposal {
                batches: Vec::new(),
                is_for_region: false,
                ..*proposal.clone()
            });
        }
    }

    pub fn get_proposer(&self) -> Option<NodeIndex> {
        Some(self.proposer?.1)
    }

    pub fn is_proposer(&self) -> bool {
        self.get_proposer() == Some(self.config.node)
    }

    pub fn get_faulty_nodes(&self) -> NodeSet {
        self.config.cluster.get_all_nodes() - self.honest_nodes
    }

    pub fn has_honest_proposer(&self) -> bool {
        (self.proposer).is_none_or(|(_, proposer)| self.honest_nodes.contains(proposer))
    }

    /// Keeps a complaint in force while the proposer is honest.
    pub fn complain_about_honest_proposer(&mut self) {
        if let Some((term, _)) = self.proposer.filter(|_| self.has_honest_proposer())
            && (term, self.now) >= self.next_complaint
        {
            self.next_complaint = (term, self.now + COMPLAINT_INTERVAL);
            let height = Height::new(self.config.cluster.get_epoch(), term, u64::MAX);
            self.count_attack("complaints", 1);
            self.send_message(self.honest_nodes, &Message::Complaint { term, height });
        }
    }

    /// Adds `count` to the report's counter `name`.
    pub fn count_attack(&self, name: &'static str, count: usize) {
        self.control.add_count(name, count);
    }

    /// Delays everything that `schedule` delivers or sends by `delay`.
    pub fn delay_steps(&mut self, delay: Duration, schedule: impl FnOnce(&mut Self)) {
        self.delay = delay;
        schedule(self);
        self.delay = Duration::ZERO;
    }

    fn push_step(&mut self, step: Step) {
        self.step_count += 1;
        self.steps
            .insert((self.now + self.delay, self.step_count), step);
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.steps.keys().next().map(|(time, _)| *time)
    }

    pub fn pop_due_step(&mut self) -> Option<Step> {
        self.steps
            .first_entry()
            .filter(|entry| entry.key().0 <= self.now)
            .map(|entry| entry.remove())
    }

    pub fn deliver_event(&mut self, event: Event) {
        self.push_step(Step::Event(event));
    }

    pub fn deliver_message(&mut self, from: NodeIndex, message: &Message) {
        self.deliver_event(Event::Message {
            from,
            bytes: message.encode(),
        });
    }

    pub fn push_action(&mut self, action: Action) {
        self.push_step(Step::Action(action));
    }

    pub fn send_message(&mut self, to: NodeSet, message: &Message) {
        if !to.is_empty() {
            self.push_action(Action::Send {
                to,
                priority: message.get_priority(),
                bytes: message.encode(),
            });
        }
    }

    pub fn send_receipt(&mut self, request_id: RequestId, view: View) {
        self.push_action(Action::Reply {
            request_ids: vec![request_id],
            result: Ok(view),
        });
    }
}
