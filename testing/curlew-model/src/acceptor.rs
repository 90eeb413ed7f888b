//! Votes and adoptions (`docs/protocol.md` section 4), under arbitrary concurrent proposers.

use super::config::{Config, Rule};
use super::lattice::{Header, Table};
use super::state::{State, Step, insert_sorted};

/// The durable state of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Acceptor {
    pub decided: Header,
    pub pending: Table,
    pub signed_height: u8,
    pub is_lost: bool,
    pub is_sealed: bool,
}

impl Acceptor {
    /// The conditions of a vote that, once false, stay false until a restart.
    pub fn can_sign_height(&self, config: &Config, height: u8) -> bool {
        config.check_rule(Rule::AboveSignedHeight, height > self.signed_height)
            && config.check_rule(Rule::AboveDecidedHeight, height > self.decided.height)
            && config.check_rule(Rule::SealStopsVotes, !self.is_sealed)
    }
}

/// Lists every table that a proposer can build from the requests signed so far.
pub fn list_tables(state: &State) -> Vec<Table> {
    let mut tables = vec![
        Table::default(),
        Table {
            has_update: true,
            ..Table::default()
        },
    ];
    for (index, node) in state.nodes.iter().enumerate() {
        let base_count = tables.len();
        for &record in &node.boot_records {
            for base_index in 0..base_count {
                let mut table = tables[base_index];
                table.boot_records[index] = record;
                tables.push(table);
            }
        }
    }
    tables
}

pub fn list_steps(
    config: &Config,
    state: &State,
    index: usize,
    tables: &[Table],
    steps: &mut Vec<Step>,
) {
    let node = &state.nodes[index];
    let acceptor = &node.memory;
    let accepted = acceptor.decided.table.join(acceptor.pending);
    for height in 1..=config.max_height {
        if node.fence.is_blocking || !acceptor.can_sign_height(config, height) {
            continue;
        }
        for &table in tables {
            if config.check_rule(Rule::Inclusion, table.dominates(accepted)) {
                steps.push(Step::Vote(Header { height, table }));
            }
        }
    }
    for &header in &state.certified {
        if config.check_rule(
            Rule::AdoptAboveDecided,
            header.height > acceptor.decided.height,
        ) {
            steps.push(Step::Adopt(header));
        }
    }
}

pub fn apply_vote(config: &Config, state: &mut State, index: usize, header: Header) {
    let node = &mut state.nodes[index];
    let requests = header.table.remove_dominated(node.memory.decided.table);
    node.memory.pending = node.memory.pending.join(requests);
    node.memory.signed_height = header.height;
    if config.has_rule(Rule::SyncBeforeVote) {
        node.sync_disk();
    }
    if state.certified.contains(&header) {
        return;
    }
    insert_sorted(&mut node.open_votes, header);
    let signers = state
        .nodes
        .iter()
        .filter(|node| node.open_votes.contains(&header));
    if signers.count() >= config.get_honest_quorum(Rule::Quorum) {
        insert_sorted(&mut state.certified, header);
        for node in &mut state.nodes {
            node.open_votes.retain(|vote| *vote != header);
        }
    }
}

pub fn apply_adoption(config: &Config, state: &mut State, index: usize, header: Header) {
    let node = &mut state.nodes[index];
    let is_reset = config.check_rule(
        Rule::ResetCondition,
        header.height >= node.memory.signed_height,
    );
    node.memory.decided = header;
    node.memory.pending = if is_reset {
        Table::default()
    } else {
        node.memory.pending.remove_dominated(header.table)
    };
    if config.has_rule(Rule::SyncAdoptionFirst) {
        node.sync_disk();
    } else {
        node.disk.pending = node.memory.pending;
    }
}
