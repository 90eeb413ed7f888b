//! Decided views and the changes between them.

use std::sync::Arc;

use curlew_table::{Delta, Record, Table};

use crate::{Certificate, Error, Height, Request, Result};

/// A table and the certificate of its root. `clone` is O(1).
#[derive(Clone, Debug)]
pub struct View {
    certificate: Certificate,
    table: Table,
}

impl View {
    pub fn new(certificate: Certificate, table: Table) -> Result<Self> {
        let (actual, expected) = (table.get_root(), certificate.get_header().root);
        if actual != expected {
            return Err(Error::RootMismatch { actual, expected });
        }
        Ok(Self { certificate, table })
    }

    pub fn get_certificate(&self) -> &Certificate {
        &self.certificate
    }

    pub fn get_table(&self) -> &Table {
        &self.table
    }

    pub fn get_height(&self) -> Height {
        self.certificate.get_height()
    }
}

/// Records that lead from one decided table to a later one.
#[derive(Clone, Debug)]
pub enum Change {
    Requests(Vec<Request>),
    Delta(Arc<Delta>),
    Compressed(Arc<CompressedChange>),
}

/// A change too large to keep decoded: that would take nearly as much memory as a table.
#[derive(Debug, Default)]
pub struct CompressedChange {
    /// Encoded deltas.
    parts: Arc<Vec<Vec<u8>>>,
    record_count: usize,
    decoded_bytes: usize,
}

impl CompressedChange {
    /// The largest number of records in one part.
    pub const PART_RECORD_COUNT: usize = 1 << 16;

    pub fn get_parts(&self) -> Arc<Vec<Vec<u8>>> {
        self.parts.clone()
    }

    fn iter_records(&self) -> impl Iterator<Item = Record> {
        self.parts.iter().flat_map(|bytes| {
            let part = Delta::decode(bytes, Self::PART_RECORD_COUNT);
            Vec::from_iter(part.expect("this process encoded the part").iter())
        })
    }
}

impl Change {
    /// Returns the records of `newer` that `older` does not dominate.
    pub fn from_difference(newer: &Table, older: &Table) -> Self {
        let mut parts = newer
            .iter_diff_parts(older, CompressedChange::PART_RECORD_COUNT)
            .peekable();
        let first = parts.next().unwrap_or_default();
        if parts.peek().is_none() {
            return Self::Delta(first.into());
        }
        let mut change = CompressedChange::default();
        for part in std::iter::once(first).chain(parts) {
            change.record_count += part.len();
            change.decoded_bytes += part.get_memory_bytes();
            Arc::make_mut(&mut change.parts).push(part.encode());
        }
        Self::Compressed(change.into())
    }

    /// In no particular order, possibly with several records for one key.
    pub fn iter_records(&self) -> Box<dyn Iterator<Item = Record> + Send + '_> {
        match self {
            Self::Requests(requests) => {
                Box::new(requests.iter().flat_map(|request| request.iter_records()))
            }
            Self::Delta(delta) => Box::new(delta.iter()),
            Self::Compressed(change) => Box::new(change.iter_records()),
        }
    }

    pub fn get_record_count(&self) -> usize {
        match self {
            Self::Requests(requests) => requests
                .iter()
                .map(|request| request.get_update_count())
                .sum(),
            Self::Delta(delta) => delta.len(),
            Self::Compressed(change) => change.record_count,
        }
    }

    /// An estimate of the heap bytes that this change keeps alive, or needs once it is decoded.
    pub fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Requests(requests) => requests
                .iter()
                .map(|request| request.get_memory_bytes())
                .sum(),
            Self::Delta(delta) => delta.get_memory_bytes(),
            Self::Compressed(change) => change.decoded_bytes,
        }
    }
}

/// Keeps the highest-ranked record of each key.
pub fn merge_changes(changes: &[Change]) -> Delta {
    changes.iter().flat_map(Change::iter_records).collect()
}

/// A newly decided view. Joining `change` into any decided table at a height from `base` to the
/// view's gives the view's table, after the removal of any tombstones that have been collected since.
#[derive(Clone, Debug)]
pub struct Adoption {
    pub view: View,
    pub base: Height,
    pub change: Change,
}

/// Any subset of the chunks that a node or a relay has verified.
pub struct SavedChunks {
    /// The highest view that one of them is from.
    pub highest: Certificate,
    pub deltas: Vec<Delta>,
}
