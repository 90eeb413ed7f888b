//! Skips executions that cannot be a shortest counterexample.
//!
//! A vote that no certificate needs only raises its node's `signed_height` and `pending`. Erasing
//! it from an execution disables no later step and enlarges no starting table. So in a shortest
//! counterexample every vote is one of exactly q for a header that is certified by the end, and
//! all those headers but the last to be certified form a chain.

use super::config::{Config, Rule};
use super::lattice::{Header, is_chain};
use super::restart::DiskFault;
use super::state::{State, Step};

/// Whether erasing `step` of node `index`, or replacing it as noted, keeps every counterexample.
pub fn is_redundant(config: &Config, state: &State, index: usize, step: Step) -> bool {
    let node = &state.nodes[index];
    match step {
        Step::Vote(header) => state.certified.contains(&header),
        // An adoption that loses nothing from `accepted` and does not move the fence only
        // restricts the node, like a surplus vote.
        Step::Adopt(header) => {
            let moves_fence = node.fence.is_submitted
                && Some(header.table.boot_records[index]) >= node.fence.record;
            let is_reset = config.check_rule(
                Rule::ResetCondition,
                header.height >= node.memory.signed_height,
            );
            config.has_rule(Rule::AdoptAboveDecided)
                && config.has_rule(Rule::SyncAdoptionFirst)
                && !moves_fence
                && (!is_reset || header.table.dominates(node.memory.pending))
        }
        // The genesis copy enables every step that a newer copy does.
        Step::Restart(DiskFault::Old(decided)) => decided.height > 0,
        // A node that cannot forget the seal may as well answer in the last state.
        Step::AnswerSeal => {
            config.has_rule(Rule::SealStopsVotes)
                && !(node.fence.can_restart && state.remaining_restart_count > 0)
        }
        // It only withholds votes, and changes no later reply.
        Step::StoreSeal => true,
        _ => false,
    }
}

/// Whether a shortest counterexample can pass through `state`.
pub fn is_relevant(config: &Config, state: &State) -> bool {
    let open_votes = state.nodes.iter().flat_map(|node| &node.open_votes);
    let headers = open_votes.clone().chain(&state.certified);
    let mut candidates = open_votes.clone().peekable();
    // A state that violates comparability is always kept, so that it is reported.
    !is_chain(state.certified.iter())
        || candidates.peek().is_none()
        || (open_votes
            .clone()
            .all(|header| can_certify(config, state, header))
            && candidates.any(|last| is_chain(headers.clone().filter(|header| *header != last))))
}

fn can_certify(config: &Config, state: &State, header: &Header) -> bool {
    let possible_signers = state.nodes.iter().filter(|node| {
        node.open_votes.contains(header)
            || node.memory.can_sign_height(config, header.height)
            || (node.fence.can_restart && state.remaining_restart_count > 0)
    });
    possible_signers.count() >= config.get_honest_quorum(Rule::Quorum)
}
