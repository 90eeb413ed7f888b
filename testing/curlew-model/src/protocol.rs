//! The transition system and its properties, in the form that `stateright` explores.

use stateright::{Model, Property};

use super::config::Config;
use super::lattice::is_chain;
use super::state::{State, Step};
use super::{acceptor, reduction, restart, seal};

/// Safety: each certified table dominates those of equal and lower heights (P1 and P2).
pub const COMPARABILITY: &str = "certified tables grow with height";
/// Safety: a starting table dominates every view of the sealed epoch, even one certified later.
pub const SEAL_COMPLETENESS: &str = "the starting table dominates every certified table";

pub struct Protocol(pub Config);

impl Model for Protocol {
    type State = State;
    /// The index of an honest node, and its step.
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::new(&self.0)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let config = &self.0;
        let tables = acceptor::list_tables(state);
        let mut steps = Vec::new();
        for (index, node) in state.nodes.iter().enumerate() {
            acceptor::list_steps(config, state, index, &tables, &mut steps);
            restart::list_steps(config, state, index, &mut steps);
            seal::list_steps(config, state, node, &mut steps);
            steps.retain(|step| {
                config.is_unreduced || !reduction::is_redundant(config, state, index, *step)
            });
            actions.extend(steps.drain(..).map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let config = &self.0;
        let mut next = state.clone();
        match step {
            Step::Vote(header) => acceptor::apply_vote(config, &mut next, index, header),
            Step::Adopt(header) => {
                acceptor::apply_adoption(config, &mut next, index, header);
                restart::advance_fence(config, &mut next.nodes[index], index);
            }
            Step::Restart(fault) => restart::apply_restart(config, &mut next, index, fault),
            Step::Submit(record) => restart::apply_submission(&mut next.nodes[index], record),
            Step::ColdStart => restart::apply_cold_start(&mut next.nodes[index]),
            Step::AnswerSeal | Step::StoreSeal => seal::apply_seal(config, &mut next, index),
        }
        Some(next)
    }

    fn within_boundary(&self, state: &State) -> bool {
        self.0.is_unreduced || reduction::is_relevant(&self.0, state)
    }

    /// The `sometimes` properties show that the bounds leave room for the steps under test.
    fn properties(&self) -> Vec<Property<Self>> {
        let config = &self.0;
        let mut properties = vec![
            Property::<Self>::always(COMPARABILITY, |_, state| is_chain(state.certified.iter())),
            Property::<Self>::sometimes("every height is certified", |model, state| {
                state.certified.len() == usize::from(model.0.max_height)
            }),
        ];
        if config.restarting_node_count > 0 && config.restart_count > 0 {
            properties.push(Property::<Self>::sometimes(
                "a restarted node passes the fence and votes",
                |_, state| {
                    let node = &state.nodes[0];
                    state.remaining_restart_count == 0
                        && node.fence.remaining_pass_count == 0
                        && node.memory.signed_height > node.memory.decided.height
                },
            ));
        }
        if config.has_seal {
            properties.push(Property::<Self>::always(
                SEAL_COMPLETENESS,
                |model, state| {
                    seal::list_starting_tables(&model.0, state).all(|table| {
                        state
                            .certified
                            .iter()
                            .all(|view| table.dominates(view.table))
                    })
                },
            ));
            properties.push(Property::<Self>::sometimes(
                "a starting table holds the update",
                |model, state| {
                    seal::list_starting_tables(&model.0, state).any(|table| table.has_update)
                },
            ));
        }
        if config.has_seal && config.is_unreduced && config.restarting_node_count > 0 {
            properties.push(Property::<Self>::sometimes(
                "a node stores the seal behind the fence",
                |_, state| state.nodes[0].memory.is_sealed && state.nodes[0].seal_reply.is_none(),
            ));
        }
        properties
    }
}
