//! The state of an epoch change. A table is the entry of one prefix.

use std::ops::Range;

pub const OLD_MEMBERS: Range<usize> = 0..3;
pub const NEW_MEMBERS: Range<usize> = 1..4;
pub const STANDBY: usize = 3;
/// Honest nodes that form a quorum with the Byzantine one.
pub const HONEST_QUORUM: usize = 2;

/// Ordered by rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Entry {
    Absent,
    /// An announcement of the old epoch. Every table holds it at first.
    #[default]
    OldRoute,
    /// Its withdrawal, of the old epoch.
    Tombstone,
    /// With [`Collection::Lagging`], the two above are of the epoch before the old one, and these
    /// two are of the old epoch.
    RecentRoute,
    RecentTombstone,
    /// An announcement of the new epoch.
    NewRoute,
}

/// The new file's `minimum_request_epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Collection {
    /// It stays.
    None,
    /// It is the old epoch, whose requests stay valid and whose tombstones stay.
    Lagging,
    /// It is the new epoch.
    Complete,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct View {
    /// An index into [`State::files`], or `None` in the old epoch.
    pub file: Option<u8>,
    pub height: u8,
    pub entry: Entry,
}

impl View {
    pub fn get_position(&self) -> (bool, u8) {
        (self.file.is_some(), self.height)
    }
}

/// A signed cluster file of the new epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ClusterFile {
    pub starting_entry: Entry,
    pub boot_nonces: [Option<u8>; 4],
}

/// What a node has stored for the new epoch, as bit sets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct StoredStarts {
    pub boot_nonces: u8,
    pub entries: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub file: Option<u8>,
    pub decided_height: u8,
    pub decided_entry: Entry,
    pub pending: Option<Entry>,
    pub signed_height: u8,
    pub is_sealed: bool,
    pub is_lost: bool,
    /// The decided table is neither the starting table nor a view of the new epoch.
    pub is_incomplete: bool,
    pub stored: StoredStarts,
    /// The decided view and the accepted entry of the old epoch. Set only with `--recovery`.
    pub previous: Option<(View, Entry)>,
}

impl Disk {
    pub fn get_decided(&self) -> View {
        View {
            file: self.file,
            height: self.decided_height,
            entry: self.decided_entry,
        }
    }

    pub fn get_accepted(&self) -> Entry {
        self.decided_entry
            .max(self.pending.unwrap_or(Entry::Absent))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub disk: Disk,
    /// The number of earlier processes.
    pub boot_nonce: u8,
    pub is_voting: bool,
    /// The disk was emptied or replaced with an old copy. The node cannot read this.
    pub was_damaged: bool,
    /// The last such damage was an old copy.
    pub has_old_disk: bool,
    /// The nonce in this node's latest answer to a coordinator.
    pub reported_nonce: Option<u8>,
    /// A bit set of the starting tables whose storage this node has confirmed.
    pub reported_entries: u8,
    /// The last vote in each epoch, with `--recovery`. The node cannot read this.
    pub last_votes: [Option<View>; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub collection: Collection,
    pub nodes: [Node; 4],
    /// Sorted votes, with their nodes, for views that have no certificate yet.
    pub open_votes: Vec<(View, usize)>,
    /// Sorted views that have a quorum of votes.
    pub certified: Vec<View>,
    /// The sorted results of all coordinators' seals, before any collection.
    pub joined_entries: Vec<Entry>,
    pub files: Vec<ClusterFile>,
    pub remaining_restart_count: u8,
}

impl State {
    pub fn new(collection: Collection, restart_count: u8) -> Self {
        let mut nodes = [Node {
            is_voting: true,
            ..Node::default()
        }; 4];
        (nodes[STANDBY].is_voting, nodes[STANDBY].disk.is_lost) = (false, true);
        Self {
            collection,
            nodes,
            open_votes: Vec::new(),
            certified: Vec::new(),
            joined_entries: Vec::new(),
            files: Vec::new(),
            remaining_restart_count: restart_count,
        }
    }

    pub fn is_collecting(&self) -> bool {
        self.collection != Collection::None
    }

    pub fn collect_tombstone(&self, entry: Entry) -> Entry {
        match entry {
            Entry::Tombstone if self.is_collecting() => Entry::Absent,
            entry => entry,
        }
    }

    /// The certified views and the signed starting tables.
    pub fn iter_views(&self) -> impl Iterator<Item = View> + Clone {
        let starts = (0..).zip(&self.files).map(|(index, file)| View {
            file: Some(index),
            height: 0,
            entry: file.starting_entry,
        });
        starts.chain(self.certified.iter().copied())
    }

    /// Whether `upper` has the update of `lower`, and restores no route that `lower` has withdrawn.
    pub fn is_view_kept(&self, lower: View, upper: View) -> bool {
        let is_withdrawn = matches!(lower.entry, Entry::Tombstone | Entry::Absent);
        let minimum = (upper.file).map_or(lower.entry, |_| self.collect_tombstone(lower.entry));
        upper.entry >= minimum && !(is_withdrawn && upper.entry == Entry::OldRoute)
    }

    pub fn are_views_ordered(&self) -> bool {
        self.iter_views().all(|lower| {
            (self.iter_views())
                .filter(|upper| upper.get_position() >= lower.get_position())
                .all(|upper| self.is_view_kept(lower, upper))
        })
    }
}
