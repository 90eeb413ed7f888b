//! The tables that this node has built from proposals, on top of its own decided table.
//!
//! A node never builds on the proposer's base. Its own decided table is at least that base, so the
//! roots are equal exactly if the proposed table dominates the decided one.

use std::collections::VecDeque;

use curlew_table::Table;
use curlew_types::{
    Adoption, Certificate, Change, Hash, Header, Height, Request, RequestId, View, WireRequest,
};
use foldhash::HashSet;

use crate::RequestMap;

/// Upper bound on retained uncertified tables. A certificate for an older one needs a catch-up.
const MAX_ENTRY_COUNT: usize = 256;

/// The ids of between this many and twice this many decided requests are kept.
const DECIDED_ID_COUNT: usize = 2048;

/// `table` is the table with `base_root` joined with `requests`. Its root may differ from `header`'s.
pub(crate) struct BuiltProposal<'a> {
    pub header: Header,
    pub base_root: Hash,
    pub table: &'a Table,
    pub requests: &'a RequestMap<Request>,
}

/// The table of one proposal.
struct Entry {
    header: Header,
    table: Table,
    /// How many of `Stream::requests` this entry added to the previous one.
    request_count: usize,
}

pub(crate) struct Stream {
    base_height: Height,
    base_table: Table,
    entries: VecDeque<Entry>,
    /// The requests of all entries, in entry order.
    requests: RequestMap<Request>,
    byte_count: usize,
    /// The previous and the current generation of requests that the base is known to dominate.
    decided_ids: [HashSet<RequestId>; 2],
}

impl Stream {
    pub fn new(base_height: Height, base_table: Table) -> Self {
        Self {
            base_height,
            base_table,
            entries: VecDeque::new(),
            requests: RequestMap::default(),
            byte_count: 0,
            decided_ids: Default::default(),
        }
    }

    pub fn get_tip_height(&self) -> Height {
        self.entries
            .back()
            .map_or(self.base_height, |entry| entry.header.height)
    }

    pub fn get_tip_table(&self) -> &Table {
        self.entries
            .back()
            .map_or(&self.base_table, |entry| &entry.table)
    }

    pub fn get_tip(&self) -> Option<BuiltProposal<'_>> {
        self.entries.back().map(|entry| BuiltProposal {
            header: entry.header,
            base_root: self.base_table.get_root(),
            table: &entry.table,
            requests: &self.requests,
        })
    }

    pub fn get_requests(&self) -> &RequestMap<Request> {
        &self.requests
    }

    fn is_recently_decided(&self, id: &RequestId) -> bool {
        self.decided_ids.iter().any(|ids| ids.contains(id))
    }

    /// Returns whether the base dominates `request`. Copies of recent requests are common after a
    /// delay, and are recognized by id instead of one lookup per update.
    pub fn is_decided(&self, request: &WireRequest) -> bool {
        self.is_recently_decided(&request.get_id()) || request.is_dominated_by(&self.base_table)
    }

    /// Returns whether the request is uncertified or recently decided.
    pub fn is_recently_proposed(&self, id: &RequestId) -> bool {
        self.requests.contains_key(id) || self.is_recently_decided(id)
    }

    /// Returns whether the tip dominates `request`.
    pub fn is_proposed(&self, request: &WireRequest) -> bool {
        self.is_recently_proposed(&request.get_id())
            || request.is_dominated_by(self.get_tip_table())
    }

    /// Returns the size of the uncertified requests.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns whether a proposal with `parent` extends the tip or starts again from the base.
    pub fn can_build_on(&self, parent: Height) -> bool {
        parent == self.get_tip_height() || parent <= self.base_height
    }

    /// Drops all entries.
    pub fn clear(&mut self) {
        self.entries.clear();
        self.requests.clear();
        self.byte_count = 0;
    }

    /// Joins `batch` into the tip. `get_header` receives the resulting root.
    pub fn append_batch(
        &mut self,
        batch: &[Request],
        get_header: impl FnOnce(Hash) -> Header,
    ) -> Header {
        let table = self
            .get_tip_table()
            .join_records(batch.iter().flat_map(|request| request.iter_records()));
        let previous_count = self.requests.len();
        for request in batch {
            if self
                .requests
                .insert(request.get_id(), request.clone())
                .is_none()
            {
                self.byte_count += request.get_bytes().len();
            }
        }
        let header = get_header(table.get_root());
        self.entries.push_back(Entry {
            header,
            table,
            request_count: self.requests.len() - previous_count,
        });
        if self.entries.len() > MAX_ENTRY_COUNT
            && let Some(oldest) = self.entries.pop_front()
        {
            self.entries[0].request_count += oldest.request_count;
        }
        header
    }

    /// Returns the adoption of `certificate`, if this node has built its table.
    pub fn build_adoption(&self, certificate: &Certificate) -> Option<Adoption> {
        let (index, request_count) = self.find_entry(certificate.get_header())?;
        Some(Adoption {
            view: View::new(certificate.clone(), self.entries[index].table.clone()).ok()?,
            base: self.base_height,
            change: Change::Requests(
                self.requests
                    .values()
                    .take(request_count)
                    .cloned()
                    .collect(),
            ),
        })
    }

    /// Makes `view` the base. Returns `false` if it is none of the entries, which are then all dropped.
    pub fn set_base(&mut self, view: &View) -> bool {
        self.base_height = view.get_height();
        self.base_table = view.get_table().clone();
        let Some((index, request_count)) = self.find_entry(view.get_certificate().get_header())
        else {
            self.clear();
            return false;
        };
        self.entries.drain(..=index);
        for (id, request) in self.requests.drain(..request_count) {
            if self.decided_ids[1].len() == DECIDED_ID_COUNT {
                self.decided_ids[0] = std::mem::take(&mut self.decided_ids[1]);
            }
            self.decided_ids[1].insert(id);
            self.byte_count -= request.get_bytes().len();
        }
        true
    }

    /// Returns the index of the entry with `header`'s height and root, and the request count up to it.
    fn find_entry(&self, header: &Header) -> Option<(usize, usize)> {
        let index = self
            .entries
            .binary_search_by_key(&header.height, |entry| entry.header.height)
            .ok()?;
        (self.entries[index].table.get_root() == header.root).then(|| {
            (
                index,
                self.entries
                    .range(..=index)
                    .map(|entry| entry.request_count)
                    .sum(),
            )
        })
    }
}
