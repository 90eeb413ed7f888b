//! The state machine of a node that is honest until its attack is started.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use curlew_protocol::message::Message;
use curlew_protocol::{
    Action, Event, LogRecord, Now, Replica, ReplicaConfig, StateMachine, Status,
};
use curlew_table::Update;
use curlew_types::{NodeIndex, NodeSet, WireRequest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::context::{Context, Step};
use super::{Attack, Behavior};

pub(super) const ATTACK_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AttackConfig {
    pub behavior: Behavior,
    /// The nodes that turn faulty together. They do not attack each other.
    pub faulty_nodes: NodeSet,
}

/// Signs in the name of an operator that colludes with the faulty nodes.
pub type OperatorSigner = Arc<dyn Fn(&[Update]) -> WireRequest + Send + Sync>;

/// Shared between a faulty node and whoever runs it.
#[derive(Default)]
pub struct Control {
    attack_config: OnceLock<AttackConfig>,
    counts: Mutex<BTreeMap<&'static str, u64>>,
    submissions: Mutex<BTreeMap<NodeIndex, WireRequest>>,
}

impl Control {
    /// Starts the attack. Only the first call has an effect.
    pub fn start_attack(&self, attack_config: AttackConfig) {
        self.attack_config.get_or_init(|| attack_config);
    }

    /// Returns what the attack has sent, withheld or delayed, by kind.
    pub fn get_counts(&self) -> BTreeMap<&'static str, u64> {
        self.counts.lock().clone()
    }

    /// Returns the requests that the colluding operator submits as a client, by ingress.
    pub fn take_submissions(&self) -> BTreeMap<NodeIndex, WireRequest> {
        std::mem::take(&mut self.submissions.lock())
    }

    pub(super) fn has_submission(&self, ingress: NodeIndex) -> bool {
        self.submissions.lock().contains_key(&ingress)
    }

    pub(super) fn add_submission(&self, ingress: NodeIndex, request: WireRequest) {
        self.submissions.lock().insert(ingress, request);
    }

    pub(super) fn add_count(&self, name: &'static str, count: usize) {
        if count > 0 {
            *self.counts.lock().entry(name).or_default() += count as u64;
        }
    }
}

pub struct FaultyNode {
    replica: Replica,
    context: Context,
    attack: Option<Box<dyn Attack>>,
    next_attack_at: Duration,
}

impl FaultyNode {
    pub fn new(
        replica: Replica,
        config: ReplicaConfig,
        control: Arc<Control>,
        operator_signer: Option<OperatorSigner>,
    ) -> Self {
        Self {
            replica,
            context: Context::new(config, control, operator_signer),
            attack: None,
            next_attack_at: Duration::MAX,
        }
    }
}

impl StateMachine for FaultyNode {
    fn handle_event(&mut self, now: Now, event: Event) -> Vec<Action> {
        let context = &mut self.context;
        let Some(&attack_config) = context.control.attack_config.get() else {
            return self.replica.handle_event(now, event);
        };
        let attack = self.attack.get_or_insert_with(|| {
            context.honest_nodes = context.config.cluster.get_all_nodes()
                - attack_config.faulty_nodes
                - NodeSet::from_node(context.config.node);
            self.next_attack_at = now.monotonic;
            read_proposer(&self.replica, context);
            attack_config.behavior.build_attack()
        });
        (context.now, context.unix_us) = (now.monotonic, now.unix_us);
        match event {
            Event::Message { from, bytes } => {
                if let Ok(message) = Message::decode(&bytes) {
                    context.record_proposal(&message);
                    attack.receive_message(context, from, message);
                }
            }
            Event::Submit(requests) => attack.receive_requests(context, requests),
            event => context.deliver_event(event),
        }
        if now.monotonic >= self.next_attack_at {
            self.next_attack_at = now.monotonic + ATTACK_INTERVAL;
            read_proposer(&self.replica, context);
            attack.handle_timer(context);
        }

        let mut actions = Vec::new();
        while let Some(step) = context.pop_due_step() {
            match step {
                Step::Action(action) => actions.push(action),
                Step::Event(event) => {
                    for action in self.replica.handle_event(now, event) {
                        if matches!(action, Action::Persist(LogRecord::Term(_))) {
                            read_proposer(&self.replica, context);
                        }
                        intercept_action(&mut **attack, context, action);
                    }
                }
            }
        }
        actions
    }

    fn get_deadline(&self) -> Duration {
        self.replica
            .get_deadline()
            .min(self.next_attack_at)
            .min(self.context.get_deadline().unwrap_or(Duration::MAX))
    }

    fn list_pending_requests(&self) -> Vec<curlew_types::Request> {
        self.replica.list_pending_requests()
    }

    fn get_counters(&self) -> curlew_protocol::Counters {
        self.replica.get_counters()
    }

    fn get_status(&self) -> Status {
        self.replica.get_status()
    }
}

fn read_proposer(replica: &Replica, context: &mut Context) {
    let status = replica.get_status();
    context.proposer = status.proposer.map(|proposer| (status.term, proposer));
    context.is_standby = status.standby == Some(context.config.node);
}

fn intercept_action(attack: &mut dyn Attack, context: &mut Context, action: Action) {
    match action {
        Action::Send { to, bytes, .. } => {
            let message = Message::decode(&bytes).expect("a replica sends only valid encodings");
            context.record_proposal(&message);
            attack.send_message(context, to, message);
        }
        // A behavior can forge only the views of its own epoch.
        Action::Publish(adoption)
            if adoption.view.get_height().epoch == context.config.cluster.get_epoch() =>
        {
            attack.publish_view(context, adoption)
        }
        Action::Reply {
            request_ids,
            result: Ok(view),
        } => {
            for request_id in request_ids {
                attack.send_receipt(context, request_id, view.clone());
            }
        }
        Action::Disconnect { .. } | Action::ScheduleKeepAlives(_) => {}
        action => context.push_action(action),
    }
}
