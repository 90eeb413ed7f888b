//! The end of an epoch (`docs/protocol.md` section 10, steps 1 and 2).
//!
//! `epochs/` checks the other steps, with fewer heights and without the fence.

use super::config::{Config, Rule};
use super::lattice::{Header, Table};
use super::state::{Node, State, Step};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SealReply {
    decided: Header,
    pending: Table,
    /// The highest certificate that the node can have seen. A lower one only discards more replies.
    newest_height: u8,
}

/// The reply that `node` gives if the seal arrives now.
fn build_reply(config: &Config, state: &State, node: &Node) -> Option<SealReply> {
    let can_reply = config.check_rule(Rule::SealAfterFence, !node.fence.is_blocking);
    can_reply.then_some(SealReply {
        decided: node.memory.decided,
        pending: node.memory.pending,
        newest_height: state.certified.last().map_or(0, |view| view.height),
    })
}

/// The node's first reply. An execution in which the administrator uses a later one is covered
/// by the execution in which the earlier seals did not arrive.
fn get_first_reply(config: &Config, state: &State, index: usize) -> Option<SealReply> {
    let node = &state.nodes[index];
    node.seal_reply.or_else(|| build_reply(config, state, node))
}

pub fn list_steps(config: &Config, state: &State, node: &Node, steps: &mut Vec<Step>) {
    if config.has_seal && build_reply(config, state, node).is_some() {
        steps.push(Step::AnswerSeal);
    } else if config.has_seal {
        steps.push(Step::StoreSeal);
    }
}

pub fn apply_seal(config: &Config, state: &mut State, index: usize) {
    let reply = get_first_reply(config, state, index);
    let node = &mut state.nodes[index];
    node.memory.is_sealed = true;
    if config.has_rule(Rule::DurableSeal) {
        node.sync_disk();
    }
    node.seal_reply = reply;
}

/// Lists the starting table of every acceptable set of replies, where nodes that have not
/// replied do so now. Byzantine replies are empty: anything valid in them only enlarges the table.
pub fn list_starting_tables(config: &Config, state: &State) -> impl Iterator<Item = Table> {
    let reply_quorum = config.get_honest_quorum(Rule::ReplyQuorum);
    (0..1u32 << state.nodes.len())
        .filter(move |sender_mask| sender_mask.count_ones() as usize >= reply_quorum)
        .filter_map(|sender_mask| build_starting_table(config, state, sender_mask))
}

/// Joins the replies of the nodes in `sender_mask`, unless one is missing or must be discarded.
fn build_starting_table(config: &Config, state: &State, sender_mask: u32) -> Option<Table> {
    let replies: Vec<(usize, SealReply)> = (0..state.nodes.len())
        .filter(|index| sender_mask >> index & 1 == 1)
        .map(|index| Some((index, get_first_reply(config, state, index)?)))
        .collect::<Option<_>>()?;
    let newest = replies.iter().map(|(_, reply)| reply.decided).max()?;
    let mut table = newest.table;
    if config.has_rule(Rule::JoinPending) {
        table = replies
            .iter()
            .map(|(_, reply)| reply.pending)
            .fold(table, Table::join);
    }
    let has_old_reply = replies.iter().any(|(index, reply)| {
        table
            .boot_records
            .get(*index)
            .is_some_and(|record| record.height > reply.newest_height)
    });
    config
        .check_rule(Rule::DiscardOldReply, !has_old_reply)
        .then_some(table)
}
