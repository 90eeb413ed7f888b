//! The tables that this node has built from proposals, on top of its own decided table.
//!
//! A node never builds on the proposer's base. Its own decided table is at least that base, so the
//! roots are equal exactly if the proposed table dominates the decided one.

use std::collections::VecDeque;

use curlew_table::Table;
use curlew_types::{Adoption, Certificate, Change, Hash, Header, Height, Request, View};

use crate::Batch;
use crate::IdMap;
use crate::durable::Decided;

/// Upper bound on retained uncertified tables. A certificate for an older one needs a catch-up.
const MAX_ENTRY_COUNT: usize = 256;

/// `table` is the table with `base_root` joined with `batches`. Its root may differ from `header`'s.
pub struct BuiltProposal<'a> {
    pub header: Header,
    pub base_root: Hash,
    pub table: &'a Table,
    pub batches: &'a IdMap<Batch>,
}

/// The table of one proposal.
struct Entry {
    header: Header,
    table: Table,
    /// How many of `ProposalChain::batches` this entry added to the previous one.
    batch_count: usize,
}

pub struct ProposalChain {
    base_height: Height,
    base_table: Table,
    entries: VecDeque<Entry>,
    /// The batches of all entries, in entry order.
    batches: IdMap<Batch>,
}

impl ProposalChain {
    pub(crate) fn new(base: &Decided) -> Self {
        Self {
            base_height: base.get_height(),
            base_table: base.get_table().clone(),
            entries: VecDeque::new(),
            batches: IdMap::default(),
        }
    }

    pub fn get_base_height(&self) -> Height {
        self.base_height
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_base_table(&self) -> &Table {
        &self.base_table
    }

    pub fn get_tip_height(&self) -> Height {
        (self.entries.back()).map_or(self.base_height, |entry| entry.header.height)
    }

    pub fn get_tip_table(&self) -> &Table {
        (self.entries.back()).map_or(&self.base_table, |entry| &entry.table)
    }

    pub fn get_tip(&self) -> Option<BuiltProposal<'_>> {
        self.entries.back().map(|entry| BuiltProposal {
            header: entry.header,
            base_root: self.base_table.get_root(),
            table: &entry.table,
            batches: &self.batches,
        })
    }

    /// Returns the lowest height whose table dominates `request`.
    pub fn find_dominating_height(&self, request: &Request) -> Option<Height> {
        request.is_dominated_by(self.get_tip_table()).then(|| {
            if request.is_dominated_by(&self.base_table) {
                return self.base_height;
            }
            let is_below = |entry: &Entry| !request.is_dominated_by(&entry.table);
            self.entries[self.entries.partition_point(is_below)]
                .header
                .height
        })
    }

    /// Returns the uncertified batches.
    pub fn get_batches(&self) -> &IdMap<Batch> {
        &self.batches
    }

    /// Returns whether a proposal with `parent` extends an entry or starts again from the base.
    pub fn can_build_on(&self, parent: Height) -> bool {
        parent <= self.base_height
            || (self.entries.iter().rev()).any(|entry| entry.header.height == parent)
    }

    /// Iterates over the batches that the entries above `height` have added.
    pub fn iter_batches_above(&self, height: Height) -> impl Iterator<Item = &Batch> {
        let entries = (self.entries.iter().rev()).take_while(|entry| entry.header.height > height);
        (self.batches.values().rev()).take(entries.map(|entry| entry.batch_count).sum())
    }

    /// Drops the entries above `height`.
    pub(crate) fn truncate(&mut self, height: Height) {
        while let Some(entry) = (self.entries).pop_back_if(|entry| entry.header.height > height) {
            self.batches
                .truncate(self.batches.len() - entry.batch_count);
        }
    }

    /// Joins `batches` into the tip. `get_header` receives the resulting root.
    pub(crate) fn append_batches(
        &mut self,
        batches: &[Batch],
        get_header: impl FnOnce(Hash) -> Header,
    ) -> Header {
        let previous_count = self.batches.len();
        (self.batches).extend(batches.iter().map(|batch| (batch.get_id(), batch.clone())));
        let requests = self.batches[previous_count..]
            .values()
            .flat_map(Batch::get_requests);
        let table = (self.get_tip_table())
            .join_records(requests.flat_map(|request| request.iter_records()));
        let header = get_header(table.get_root());
        self.entries.push_back(Entry {
            header,
            table,
            batch_count: self.batches.len() - previous_count,
        });
        if self.entries.len() > MAX_ENTRY_COUNT
            && let Some(oldest) = self.entries.pop_front()
        {
            self.entries[0].batch_count += oldest.batch_count;
        }
        header
    }

    /// Returns the adoption of `certificate`, if this node has built its table.
    pub fn build_adoption(&self, certificate: &Certificate) -> Option<Adoption> {
        let (index, batch_count) = self.find_entry(certificate.get_header())?;
        let batches = self.batches[..batch_count].values();
        Some(Adoption {
            view: View::new(certificate.clone(), self.entries[index].table.clone()).ok()?,
            base: self.base_height,
            change: Change::Requests(batches.flat_map(Batch::get_requests).cloned().collect()),
        })
    }

    /// Makes `view` the base, and returns the batches that lead to it. Returns `None` if it is none
    /// of the entries, which are then all dropped.
    pub(crate) fn set_base(&mut self, view: &View) -> Option<Vec<Batch>> {
        self.base_height = view.get_height();
        self.base_table = view.get_table().clone();
        let Some((index, batch_count)) = self.find_entry(view.get_certificate().get_header())
        else {
            self.truncate(Height::default());
            return None;
        };
        self.entries.drain(..=index);
        Some((self.batches.drain(..batch_count).map(|(_, batch)| batch)).collect())
    }

    /// Returns the index of the entry with `header`'s height and root, and the batch count up to it.
    fn find_entry(&self, header: &Header) -> Option<(usize, usize)> {
        let index = self
            .entries
            .binary_search_by_key(&header.height, |entry| entry.header.height)
            .ok()?;
        let batch_counts = self.entries.range(..=index).map(|entry| entry.batch_count);
        (self.entries[index].table.get_root() == header.root).then(|| (index, batch_counts.sum()))
    }
}
