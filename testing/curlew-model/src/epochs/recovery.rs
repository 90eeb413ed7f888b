//! The table that a further change would start from in each state, with or without a quorum.

use super::state::{Entry, HONEST_QUORUM, Node, State, View};
use crate::config::{Config, Rule};

fn iter_node_sets(state: &State) -> impl Iterator<Item = impl Iterator<Item = &Node> + Clone> {
    (1..1u32 << state.nodes.len()).map(|mask| {
        (state.nodes.iter().enumerate())
            .filter_map(move |(index, node)| (mask >> index & 1 == 1).then_some(node))
    })
}

/// Whether each quorum of the new epoch, if it is sealed now, keeps every view of both epochs.
pub fn is_seal_complete(config: &Config, state: &State) -> bool {
    let mut quorums = iter_node_sets(state).filter(|nodes| {
        nodes.clone().count() == HONEST_QUORUM
            && nodes
                .clone()
                .all(|node| node.is_voting && node.disk.file.is_some())
    });
    quorums.all(|nodes| {
        let decided = nodes.clone().map(|node| node.disk.get_decided());
        let mut table = decided.max().expect("a quorum is not empty");
        if table.height == 0 && !config.has_rule(Rule::OwnStartingTable) {
            let earlier = state.certified.iter().rfind(|view| view.file.is_none());
            table.entry = earlier.map_or(Entry::OldRoute, |view| view.entry);
        }
        table.entry = (nodes.filter_map(|node| node.disk.pending)).fold(table.entry, Entry::max);
        state
            .iter_views()
            .all(|view| state.is_view_kept(view, table))
    })
}

/// The decided view and the accepted entry that a reachable node delivers.
fn get_recovery_reply(config: &Config, node: &Node) -> Option<(View, Entry)> {
    let disk = &node.disk;
    if disk.is_incomplete {
        disk.previous
    } else if node.is_voting || config.has_rule(Rule::JoinFencedVotes) {
        Some((disk.get_decided(), disk.get_accepted()))
    } else {
        Some((disk.get_decided(), disk.decided_entry))
    }
}

/// Whether each set of reachable nodes keeps their decided views, and the certified views that they signed.
pub fn is_forced_recovery_complete(config: &Config, state: &State) -> bool {
    iter_node_sets(state).all(|nodes| {
        let replies = nodes
            .clone()
            .filter_map(|node| get_recovery_reply(config, node));
        let decided = replies.clone().map(|(view, _)| view);
        let table = decided.clone().max().map(|newest| {
            let joined = replies.filter(|(view, _)| {
                config.check_rule(Rule::VotesOfSameEpoch, view.file == newest.file)
            });
            let entry = joined.fold(newest.entry, |entry, (_, accepted)| entry.max(accepted));
            View { entry, ..newest }
        });
        let votes = nodes.flat_map(|node| node.last_votes).flatten();
        (votes
            .filter(|vote| state.certified.contains(vote))
            .chain(decided))
        .all(|view| {
            table.is_some_and(|table| {
                // Any table supersedes the first route, also one whose tombstone is collected.
                view.entry == Entry::OldRoute || state.is_view_kept(view, table)
            })
        })
    })
}
