//! Faulty nodes that attack safety. Each runs a real replica and sends extra messages.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use curlew_protocol::message::{BatchBody, LaneHeader, Message, Nack};
use curlew_protocol::{
    Action, DurableState, Event, Now, Replica, ReplicaConfig, StateMachine, Status,
};
use curlew_table::{BootRecord, Update};
use curlew_types::{
    Height, NodeSet, Signature, TermVote, Vote, WireRequest, sign_boot_request, sign_request_with,
    verify_request,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Keys, MachineFactory, build_update};
use crate::byzantine::{AttackConfig, Behavior, Control, FaultyNode};

/// Draws the behavior of one of `faulty_nodes` in a random schedule.
pub(super) fn choose_behavior(faulty_nodes: NodeSet, rng: &mut ChaCha8Rng) -> MachineFactory {
    match rng.random_range(0..4) {
        0 => Arc::new(build_unconditional_voter),
        1 => Arc::new(build_forger),
        _ => loop {
            let behavior = *Behavior::value_variants()
                .choose(rng)
                .expect("there are behaviors");
            // A flood sends megabytes per second, which makes its seeds slow.
            let is_flood = matches!(
                behavior,
                Behavior::Flood | Behavior::SustainedFlood | Behavior::Collude
            );
            if !is_flood || (faulty_nodes.len() <= 2 && rng.random_ratio(1, 100)) {
                break build_attack_factory(AttackConfig {
                    behavior,
                    faulty_nodes,
                });
            }
        },
    }
}

/// Runs one of the behaviors that `replay` uses on real processes.
pub fn build_attack_factory(attack_config: AttackConfig) -> MachineFactory {
    let control = Arc::new(Control::default());
    control.start_attack(attack_config);
    Arc::new(move |keys, config, state, now| {
        Box::new(FaultyNode::new(
            Replica::new(config.clone(), state, now),
            config,
            control.clone(),
            Some(keys.build_colluding_signer()),
        ))
    })
}

/// Forgets its votes at each start, signs every proposed header, and supports every complaint.
fn build_unconditional_voter(
    _: &Keys,
    config: ReplicaConfig,
    state: DurableState,
    now: Now,
) -> Box<dyn StateMachine> {
    let state = DurableState {
        pending: Vec::new(),
        signed_height: Height::default(),
        is_lost: false,
        ..state
    };
    Box::new(Reactor {
        replica: Replica::new(config.clone(), state, now),
        react: move |_: &mut Replica, _, message| {
            let ReplicaConfig {
                cluster,
                node,
                signer,
                ..
            } = &config;
            match message {
                Message::Proposal(proposal) => {
                    let vote = Vote::sign(proposal.signed.header, *node, &**signer);
                    vec![build_send(
                        proposal.signed.aggregators | NodeSet::from_node(proposal.signed.proposer),
                        &Message::Vote {
                            vote,
                            is_awaited: true,
                        },
                    )]
                }
                Message::Complaint { term, .. } => {
                    let vote = TermVote::sign(cluster, term.saturating_add(1), *node, &**signer);
                    vec![build_send(
                        cluster.get_all_nodes(),
                        &Message::TermVote(vote),
                    )]
                }
                _ => Vec::new(),
            }
        },
    })
}

/// Offers unauthorized requests in every message that can carry one, and in its own proposals.
fn build_forger(
    keys: &Keys,
    mut config: ReplicaConfig,
    state: DurableState,
    now: Now,
) -> Box<dyn StateMachine> {
    config.cluster = keys.build_permissive_cluster().unwrap_or(config.cluster);
    let (keys, mut rng) = (keys.clone(), ChaCha8Rng::from_seed(config.seed));
    Box::new(Reactor {
        replica: Replica::new(config.clone(), state, now),
        react: move |replica: &mut Replica, now: Now, message| {
            if !matches!(message, Message::Proposal(_) | Message::Vote { .. })
                || !rng.random_ratio(1, 30)
            {
                return Vec::new();
            }
            let request = forge_request(&keys, &config, &mut rng)
                .expect("the forged updates are well-formed");
            let Message::Proposal(_) = message else {
                let submit = |request| replica.handle_event(now, Event::Submit(vec![request]));
                return verify_request(request, &config.cluster)
                    .map(submit)
                    .unwrap_or_default();
            };
            let batch = BatchBody::encode([&request]);
            let message = match rng.random_range(0..5) {
                0 => Message::Forward(batch),
                1 => Message::Nack(Box::new(Nack {
                    certificate: None,
                    batch_ids: vec![batch.get_id()],
                    batches: vec![batch],
                })),
                2 => Message::BootRequests(vec![request]),
                3 => Message::Batches(vec![batch]),
                _ => Message::LaneBatch {
                    header: LaneHeader::sign(
                        &config.cluster,
                        config.node,
                        now.unix_us,
                        now.unix_us.saturating_sub(1),
                        batch.get_id(),
                        &*config.signer,
                    ),
                    body: batch,
                    is_for_region: true,
                },
            };
            vec![build_send(config.cluster.get_all_nodes(), &message)]
        },
    })
}

/// Returns a request outside its operator's scopes, another node's boot record, or an invalid signature.
fn forge_request(keys: &Keys, config: &ReplicaConfig, rng: &mut ChaCha8Rng) -> Result<WireRequest> {
    let update = build_update(rng.random_range(0..64), u64::MAX, Some(rng.random()));
    Ok(match rng.random_range(0..4) {
        0 => keys.sign_request(
            0,
            &[Update {
                prefix: "2001:db8::/32".parse()?,
                ..update
            }],
        )?,
        1 => {
            let victim = (config.node + 1) % config.cluster.get_node_count() as u16;
            let record = BootRecord {
                height: Height {
                    epoch: 1,
                    term: u64::MAX,
                    sequence: 0,
                },
                nonce: rng.random(),
            };
            sign_boot_request(&config.cluster, victim, &*config.signer, record).to_wire()
        }
        _ => sign_request_with(&config.cluster, 0, &[update], |_| Signature([1; 64]))?,
    })
}

fn build_send(to: NodeSet, message: &Message) -> Action {
    Action::Send {
        to,
        priority: message.get_priority(),
        bytes: message.encode(),
    }
}

/// A replica that also executes the actions that `react` returns for each received message.
struct Reactor<F> {
    replica: Replica,
    react: F,
}

impl<F: FnMut(&mut Replica, Now, Message) -> Vec<Action> + Send> StateMachine for Reactor<F> {
    fn handle_event(&mut self, now: Now, event: Event) -> Vec<Action> {
        let mut actions = Vec::new();
        if let Event::Message { bytes, .. } = &event
            && let Ok(message) = Message::decode(bytes)
        {
            actions = (self.react)(&mut self.replica, now, message);
        }
        actions.extend(self.replica.handle_event(now, event));
        actions
    }

    fn get_deadline(&self) -> Duration {
        self.replica.get_deadline()
    }

    fn list_pending_requests(&self) -> Vec<curlew_types::Request> {
        self.replica.list_pending_requests()
    }

    fn get_status(&self) -> Status {
        self.replica.get_status()
    }
}
