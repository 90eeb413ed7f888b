//! The steps of nodes and of any number of concurrent, interrupted coordinators.

use super::state::{
    ClusterFile, Collection, Disk, Entry, HONEST_QUORUM, NEW_MEMBERS, OLD_MEMBERS, STANDBY, State,
    StoredStarts, View,
};
use crate::config::{Config, Rule};
use crate::state::insert_sorted;

/// One height is enough to certify the withdrawal, or to leave it pending.
const MAX_OLD_HEIGHT: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    Kept,
    /// The stored starting tables fail their checksums, and the rest of the disk is intact.
    DamagedStart,
    Empty,
    /// A copy from just before the node entered the new epoch.
    Old,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Vote(View),
    Adopt(View),
    Restart(DiskFault),
    ColdStart,
    AcceptPlan,
    AnswerSeal,
    /// The process that has accepted the plan answers the seal without pending requests.
    ReportDecidedTable,
    /// A coordinator joins a quorum of seal replies to this entry.
    JoinReplies(Entry),
    StoreStartingTable(Entry),
    /// The administrators sign the file of a coordinator that joined this entry.
    SignFile(Entry),
    EnterEpoch(u8),
    FetchStartingTable,
}

impl Step {
    /// Whether a node takes this step without a coordinator, a proposer or a fault.
    pub fn is_recovery(&self) -> bool {
        matches!(
            self,
            Self::EnterEpoch(_) | Self::FetchStartingTable | Self::Adopt(_) | Self::ColdStart
        )
    }
}

fn get_bit(entry: Entry) -> u8 {
    1 << entry as u8
}

fn can_sign_file(config: &Config, state: &State) -> bool {
    state.files.len() < 2 - usize::from(config.has_rule(Rule::OneFile))
}

pub fn list_steps(config: &Config, state: &State, index: usize) -> Vec<Step> {
    let mut steps = Vec::new();
    let node = &state.nodes[index];
    if index == 0 {
        list_coordinator_steps(config, state, &mut steps);
    }
    if NEW_MEMBERS.contains(&index) && node.disk.file.is_none() {
        let stored = node.disk.stored;
        if stored.boot_nonces >> node.boot_nonce == 0 || !config.has_rule(Rule::KeepStoredTables) {
            steps.push(Step::AcceptPlan);
        }
        // The node rebuilds the table on its own, and checks the root.
        let entries = state
            .joined_entries
            .iter()
            .filter(|entry| **entry >= node.disk.decided_entry);
        steps.extend(entries.copied().map(Step::StoreStartingTable));
        steps.extend((0..state.files.len() as u8).map(Step::EnterEpoch));
    }
    if index != STANDBY || node.disk.file.is_some() {
        list_member_steps(config, state, index, &mut steps);
    }
    if state.remaining_restart_count > 0 && NEW_MEMBERS.contains(&index) {
        steps.push(Step::Restart(DiskFault::Kept));
        if config.has_recovery {
            return steps;
        }
        steps.push(Step::Restart(DiskFault::Empty));
        steps.extend(
            (node.disk.stored.entries != 0).then_some(Step::Restart(DiskFault::DamagedStart)),
        );
        steps.extend(node.disk.file.map(|_| Step::Restart(DiskFault::Old)));
    }
    steps
}

fn list_coordinator_steps(config: &Config, state: &State, steps: &mut Vec<Step>) {
    let replies = (state.nodes[OLD_MEMBERS].iter())
        .filter(|node| node.is_voting && node.disk.is_sealed)
        .map(|node| node.disk.get_accepted());
    for (position, first) in replies.clone().enumerate() {
        let others = replies.clone().skip(position + 1);
        steps.extend(others.map(|second| Step::JoinReplies(first.max(second))));
    }
    let is_standby_named = state.nodes[STANDBY].reported_nonce.is_some();
    for &entry in &state.joined_entries {
        let holders =
            (state.nodes.iter()).filter(|node| node.reported_entries & get_bit(entry) != 0);
        if can_sign_file(config, state)
            && config.check_rule(Rule::StoreBeforeSigning, holders.count() >= HONEST_QUORUM)
            && config.check_rule(Rule::NameNewMembers, is_standby_named)
        {
            steps.push(Step::SignFile(entry));
        }
    }
}

fn list_member_steps(config: &Config, state: &State, index: usize, steps: &mut Vec<Step>) {
    let node = &state.nodes[index];
    let disk @ &Disk { file, .. } = &node.disk;
    // A catch-up joins the difference into the node's table, and then checks the root.
    let views = state.certified.iter().filter(|view| {
        view.file == file && view.height > disk.decided_height && view.entry >= disk.decided_entry
    });
    steps.extend(views.copied().map(Step::Adopt));
    let is_source = |source: &Disk| {
        (source.file, source.decided_height, source.is_incomplete) == (file, 0, false)
            && source.decided_entry >= disk.decided_entry
    };
    if disk.is_incomplete
        && config.has_rule(Rule::FetchStartingTable)
        && state.nodes.iter().any(|source| is_source(&source.disk))
    {
        steps.push(Step::FetchStartingTable);
    }
    if !node.is_voting {
        // A cold start from an old disk would be a second faulty node.
        if !disk.is_lost
            && !node.has_old_disk
            && config.check_rule(Rule::VoteNeedsStartingTable, !disk.is_incomplete)
        {
            steps.push(Step::ColdStart);
        }
        return;
    }
    if disk.is_sealed {
        let is_drained = config.check_rule(Rule::HolderHasNoPending, disk.pending.is_none());
        if is_drained && node.reported_nonce == Some(node.boot_nonce) {
            steps.push(Step::ReportDecidedTable);
        }
        return;
    }
    steps.extend(file.is_none().then_some(Step::AnswerSeal));
    let is_expired =
        file.is_some() && state.is_collecting() && config.has_rule(Rule::ExpireRequests);
    let is_lagging = state.collection == Collection::Lagging;
    let max_height = file.map_or(MAX_OLD_HEIGHT, |_| config.max_height);
    for (entry, is_valid_request) in [
        (Entry::Absent, false),
        (Entry::OldRoute, !is_expired),
        (Entry::Tombstone, !is_expired),
        // Only a late announcement can restore a route, and only an early withdrawal can be collected.
        (Entry::RecentRoute, is_lagging && file.is_some()),
        (Entry::RecentTombstone, is_lagging && file.is_none()),
        // After a lagging collection it behaves like `RecentRoute`.
        (Entry::NewRoute, file.is_some() && !is_lagging),
    ] {
        if (is_valid_request || entry == disk.decided_entry) && entry >= disk.get_accepted() {
            let heights = disk.signed_height.max(disk.decided_height) + 1..=max_height;
            steps.extend(heights.map(|height| {
                Step::Vote(View {
                    file,
                    height,
                    entry,
                })
            }));
        }
    }
    // Such a vote only restricts its node: see `reduction.rs`. The old epoch's first table needs none.
    steps.retain(|step| {
        !matches!(step, Step::Vote(view) if !config.is_unreduced
            && (state.certified.contains(view) || (view.file, view.entry) == (None, Entry::OldRoute)))
    });
}

pub fn apply_step(config: &Config, state: &mut State, index: usize, step: Step) {
    let node = &mut state.nodes[index];
    match step {
        Step::Vote(view) => {
            node.last_votes[usize::from(view.file.is_some())] = config.has_recovery.then_some(view);
            apply_vote(state, index, view);
        }
        Step::Adopt(View { height, entry, .. }) => {
            let disk = &mut node.disk;
            (disk.decided_height, disk.decided_entry, disk.is_incomplete) = (height, entry, false);
            disk.pending = disk.pending.filter(|_| height < disk.signed_height);
        }
        Step::Restart(fault) => apply_restart(state, index, fault),
        Step::ColdStart => node.is_voting = true,
        Step::AcceptPlan => store_start(config, state, index, 0),
        Step::AnswerSeal => node.disk.is_sealed = true,
        Step::ReportDecidedTable => node.reported_entries |= get_bit(node.disk.get_accepted()),
        Step::JoinReplies(entry) => insert_sorted(&mut state.joined_entries, entry),
        Step::StoreStartingTable(entry) => store_start(config, state, index, get_bit(entry)),
        Step::SignFile(entry) => state.files.push(ClusterFile {
            starting_entry: state.collect_tombstone(entry),
            boot_nonces: state.nodes.map(|node| node.reported_nonce),
        }),
        Step::EnterEpoch(file) => enter_epoch(config, state, index, file),
        Step::FetchStartingTable => {
            let file = node
                .disk
                .file
                .expect("only the new epoch has incomplete tables");
            node.disk.decided_entry = state.files[usize::from(file)].starting_entry;
            node.disk.is_incomplete = false;
        }
    }
    // No later step reads the answers to coordinators.
    if !can_sign_file(config, state) {
        for node in &mut state.nodes {
            (node.reported_nonce, node.reported_entries) = (None, 0);
        }
    }
}

fn apply_vote(state: &mut State, index: usize, view: View) {
    let disk = &mut state.nodes[index].disk;
    (disk.pending, disk.signed_height) = (Some(view.entry), view.height);
    insert_sorted(&mut state.open_votes, (view, index));
    if state
        .open_votes
        .iter()
        .filter(|vote| vote.0 == view)
        .count()
        >= HONEST_QUORUM
    {
        insert_sorted(&mut state.certified, view);
    }
    state
        .open_votes
        .retain(|vote| !state.certified.contains(&vote.0));
}

fn apply_restart(state: &mut State, index: usize, fault: DiskFault) {
    state.remaining_restart_count -= 1;
    let node = &mut state.nodes[index];
    (node.boot_nonce, node.is_voting) = (node.boot_nonce + 1, false);
    node.disk = match fault {
        DiskFault::Kept => return,
        DiskFault::DamagedStart => Disk {
            stored: StoredStarts {
                entries: 0,
                ..node.disk.stored
            },
            ..node.disk
        },
        DiskFault::Empty => Disk {
            decided_entry: Entry::Absent,
            is_lost: true,
            ..Disk::default()
        },
        // The copy that enables the most steps.
        DiskFault::Old => Disk {
            stored: StoredStarts {
                boot_nonces: (1 << node.boot_nonce) - 1,
                entries: u8::MAX,
            },
            ..Disk::default()
        },
    };
    (node.was_damaged, node.has_old_disk) = (
        true,
        fault == DiskFault::Old || (node.has_old_disk && fault != DiskFault::Empty),
    );
}

fn store_start(config: &Config, state: &mut State, index: usize, entry_bit: u8) {
    let node = &mut state.nodes[index];
    if !config.has_rule(Rule::KeepStoredTables) {
        node.disk.stored = StoredStarts::default();
    }
    node.disk.stored.boot_nonces |= 1 << node.boot_nonce;
    node.disk.stored.entries |= entry_bit;
    node.reported_nonce = Some(node.boot_nonce);
    node.reported_entries |= entry_bit;
}

fn enter_epoch(config: &Config, state: &mut State, index: usize, file: u8) {
    let ClusterFile {
        starting_entry,
        boot_nonces,
    } = state.files[usize::from(file)];
    let disk = state.nodes[index].disk;
    let has_stored_table = state.joined_entries.iter().any(|&entry| {
        disk.stored.entries & get_bit(entry) != 0
            && state.collect_tombstone(entry.max(disk.decided_entry)) == starting_entry
    }) || (disk.stored.boot_nonces != 0
        && state.collect_tombstone(disk.decided_entry) == starting_entry);
    let decided_entry = if has_stored_table {
        starting_entry
    } else if state.is_collecting() && config.has_rule(Rule::DiscardOldTable) {
        Entry::Absent
    } else {
        disk.decided_entry
    };
    let is_disk_named =
        boot_nonces[index].is_some_and(|nonce| disk.stored.boot_nonces >> nonce & 1 == 1);
    let node = &mut state.nodes[index];
    node.disk = Disk {
        file: Some(file),
        decided_entry,
        is_lost: disk.is_lost && !config.check_rule(Rule::NamedDisk, is_disk_named),
        is_incomplete: decided_entry != starting_entry,
        ..Disk::default()
    };
    if config.has_recovery && node.disk.is_incomplete && config.has_rule(Rule::KeepPreviousTable) {
        let accepted = match config.has_rule(Rule::KeepPreviousVotes) {
            true => disk.get_accepted(),
            false => disk.decided_entry,
        };
        node.disk.previous = Some((disk.get_decided(), accepted));
    }
    let is_process_named = boot_nonces[index] == Some(node.boot_nonce);
    node.is_voting = config.check_rule(Rule::NamedProcess, is_process_named)
        && !node.disk.is_lost
        && !node.disk.is_incomplete;
}
