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
}

impl Change {
    /// In no particular order, possibly with several records for one key.
    pub fn iter_records(&self) -> Box<dyn Iterator<Item = Record> + Send + '_> {
        match self {
            Self::Requests(requests) => {
                Box::new(requests.iter().flat_map(|request| request.iter_records()))
            }
            Self::Delta(delta) => Box::new(delta.iter()),
        }
    }

    pub fn get_record_count(&self) -> usize {
        match self {
            Self::Requests(requests) => requests
                .iter()
                .map(|request| request.get_update_count())
                .sum(),
            Self::Delta(delta) => delta.len(),
        }
    }

    /// An estimate of the heap bytes that this change keeps alive.
    pub fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Requests(requests) => requests
                .iter()
                .map(|request| request.get_memory_bytes())
                .sum(),
            Self::Delta(delta) => delta.get_memory_bytes(),
        }
    }
}

/// Keeps the highest-ranked record of each key.
pub fn merge_changes(changes: &[Change]) -> Delta {
    changes.iter().flat_map(Change::iter_records).collect()
}

/// A newly decided view. Joining `change` into any decided table at a height from `base` to the
/// view's gives the view's table.
#[derive(Clone, Debug)]
pub struct Adoption {
    pub view: View,
    pub base: Height,
    pub change: Change,
}
