//! A whole epoch change, with or without tombstone collection (`docs/protocol.md` section 10).
//!
//! Each epoch has four members, one of them Byzantine. Honest node 0 leaves, 1 and 2 stay, and 3
//! joins. The fence is left to the model of one epoch: here a node with a lost or old disk never
//! passes it.

mod recovery;
mod state;
mod steps;

use stateright::{Model, Property};

use self::state::{Collection, Entry, NEW_MEMBERS, State};
use self::steps::{Step, apply_step, list_steps};
use super::config::Config;
use super::protocol::SEAL_COMPLETENESS;

/// Safety: no certified table loses an update or restores a withdrawn route, in either epoch.
pub const EPOCH_ORDER: &str = "no later view loses an update or restores a withdrawn route";
/// Progress, checked in each state: the Byzantine member may fall silent at any time.
pub const EPOCH_PROGRESS: &str = "the honest members can start a signed epoch without help";
/// Safety of a forced recovery from any set of reachable nodes.
pub const FORCED_RECOVERY: &str =
    "a forced recovery keeps every view that a reachable node signed or holds";

pub struct EpochChange(pub Config);

impl EpochChange {
    /// Takes the steps that honest members take by themselves, and returns whether all then vote
    /// under one cluster file. A damaged disk beside the Byzantine member exceeds f.
    fn can_progress(&self, state: &State) -> bool {
        if state.files.is_empty() || state.nodes[NEW_MEMBERS].iter().any(|node| node.was_damaged) {
            return true;
        }
        let mut state = state.clone();
        let find_step = |state: &State| {
            NEW_MEMBERS.into_iter().find_map(|index| {
                let mut steps = list_steps(&self.0, state, index).into_iter();
                Some((index, steps.find(|step| step.is_recovery())?))
            })
        };
        while let Some((index, step)) = find_step(&state) {
            apply_step(&self.0, &mut state, index, step);
        }
        let members = &state.nodes[NEW_MEMBERS];
        members
            .iter()
            .all(|node| node.is_voting && node.disk.file == members[0].disk.file)
    }
}

impl Model for EpochChange {
    type State = State;
    /// The index of an honest node, and its step. Node 0 also hosts the coordinators.
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        [Collection::None, Collection::Lagging, Collection::Complete]
            .map(|collection| State::new(collection, self.0.restart_count))
            .into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for index in 0..state.nodes.len() {
            actions.extend(
                list_steps(&self.0, state, index)
                    .into_iter()
                    .map(|step| (index, step)),
            );
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        apply_step(&self.0, &mut next, index, step);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(EPOCH_ORDER, |_, state| state.are_views_ordered()),
            Property::<Self>::always(EPOCH_PROGRESS, Self::can_progress),
            Property::<Self>::sometimes("a certified withdrawal is collected", |_, state| {
                [Entry::Tombstone, Entry::Absent]
                    .iter()
                    .all(|entry| state.certified.iter().any(|view| view.entry == *entry))
            }),
            Property::<Self>::sometimes(
                "a request of the ended epoch is certified after a collection",
                |_, state| {
                    state
                        .files
                        .iter()
                        .any(|file| file.starting_entry == Entry::Absent)
                        && (state.certified.iter()).any(|view| view.entry == Entry::RecentRoute)
                },
            ),
            Property::<Self>::sometimes(
                "a member enters without the starting table",
                |_, state| state.nodes.iter().any(|node| node.disk.is_incomplete),
            ),
        ];
        if self.0.has_recovery {
            properties.extend([
                Property::<Self>::always(SEAL_COMPLETENESS, |model, state| {
                    recovery::is_seal_complete(&model.0, state)
                }),
                Property::<Self>::always(FORCED_RECOVERY, |model, state| {
                    recovery::is_forced_recovery_complete(&model.0, state)
                }),
            ]);
        }
        properties
    }
}
