//! A whole table, whose routes become Python objects only when they are asked for.

use std::sync::Arc;

use curlew_client::Client;
use curlew_table::{Entry, OriginId, Prefix, Route};
use curlew_types::{Cluster, Hash, Labels, SelectedTable, View};
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::errors::build_value_error;
use crate::origins::{SelectionFields, build_selection};
use crate::values::{ValueBuilder, extract_address, extract_prefix};

/// The Python objects of one part take a few milliseconds to build.
const PART_SIZE: usize = 2048;

/// The routes that one reader selects in a view.
#[pyclass(frozen, module = "curlew._native")]
#[derive(Clone)]
pub struct Table {
    selected: SelectedTable,
    /// The view's epoch or a later one, and the hash of the view's.
    cluster: Arc<Cluster>,
    cluster_hash: Hash,
}

impl Table {
    pub fn new(client: &Client, view: &View, labels: &Labels) -> Self {
        Self {
            selected: client.select_routes(view, labels.clone()),
            cluster: Arc::clone(client.get_cluster()),
            cluster_hash: view.get_certificate().get_header().cluster_hash,
        }
    }

    fn get_cluster(&self) -> &Cluster {
        self.cluster.select_epoch(self.cluster_hash)
    }
}

#[pymethods]
impl Table {
    #[getter]
    fn root(&self) -> [u8; 32] {
        self.selected.get_table().get_root().0
    }

    fn count_routes(&self) -> usize {
        match self.selected.get_table() {
            table if table.has_origin_records() => self.selected.iter_routes().count(),
            table => table.get_route_count(),
        }
    }

    fn get_entry(&self, prefix: &Bound<'_, PyAny>) -> PyResult<Py<PyAny>> {
        let entry = self.selected.get_entry(&extract_prefix(prefix)?);
        ValueBuilder::new(prefix.py()).build_entry(entry.as_ref())
    }

    fn get_candidates(&self, prefix: &Bound<'_, PyAny>) -> PyResult<SelectionFields> {
        let candidates = (self.selected.get_table()).list_candidates(&extract_prefix(prefix)?);
        let explanation = self.selected.get_selector().explain_selection(&candidates);
        build_selection(prefix.py(), &explanation, self.get_cluster())
    }

    fn lookup_address(
        &self,
        address: &Bound<'_, PyAny>,
    ) -> PyResult<Option<(Py<PyAny>, Py<PyAny>)>> {
        let longest_match = self.selected.find_longest_match(extract_address(address)?);
        ValueBuilder::new(address.py()).build_match(longest_match)
    }

    /// Reads the entries of `origin`, or else the selected ones.
    fn open_cursor(&self, origin: Option<&str>) -> PyResult<EntryCursor> {
        let origin_id = origin.map(|name| self.get_cluster().find_origin_id(name));
        Ok(EntryCursor {
            table: self.selected.clone(),
            origin_id: origin_id.transpose().map_err(build_value_error)?,
            next_prefix: Some(Prefix::MIN),
        })
    }

    pub fn find_changes(&self, previous: &Self) -> ChangeCursor {
        let prefixes = self.selected.list_changed_prefixes(&previous.selected);
        let changes = prefixes.into_iter().filter_map(|prefix| {
            let [route, previous_route] =
                [self, previous].map(|table| table.selected.get_entry(&prefix)?.route);
            (route != previous_route).then_some((prefix, route))
        });
        ChangeCursor(Vec::from_iter(changes).into_iter())
    }
}

type Pairs = Vec<(Py<PyAny>, Py<PyAny>)>;

/// Reads a table's entries in parts, in prefix order. A part may be empty, and `None` is the end.
#[pyclass(module = "curlew._native")]
pub struct EntryCursor {
    table: SelectedTable,
    origin_id: Option<OriginId>,
    next_prefix: Option<Prefix>,
}

#[pymethods]
impl EntryCursor {
    fn read_entries(&mut self, py: Python<'_>) -> PyResult<Option<Pairs>> {
        let mut builder = ValueBuilder::new(py);
        let build_pair = |(prefix, entry)| {
            let entry = builder.build_entry(Some(&entry))?;
            Ok((builder.build_prefix(prefix)?, entry))
        };
        let entries = self.read_part();
        (entries.map(|entries| entries.into_iter().map(build_pair).collect())).transpose()
    }

    fn read_routes(&mut self, py: Python<'_>) -> PyResult<Option<Pairs>> {
        let mut builder = ValueBuilder::new(py);
        let build_pairs = |entries: Vec<(Prefix, Entry)>| {
            let routes = entries.iter().filter(|(_, entry)| entry.route.is_some());
            let pairs = routes.map(|(prefix, entry)| {
                let route = builder.build_route(entry.route.as_ref())?;
                Ok((builder.build_prefix(*prefix)?, route))
            });
            pairs.collect()
        };
        self.read_part().map(build_pairs).transpose()
    }
}

impl EntryCursor {
    fn read_part(&mut self) -> Option<Vec<(Prefix, Entry)>> {
        let mut rows = (self.table.get_table()).iter_candidates(self.next_prefix?, Prefix::MAX);
        let entries = (rows.by_ref().take(PART_SIZE)).filter_map(|(prefix, candidates)| {
            let entry = match self.origin_id {
                None => self.table.get_entry(&prefix)?,
                Some(id) => candidates.into_iter().find(|(other, _)| *other == id)?.1,
            };
            Some((prefix, entry))
        });
        let entries = entries.collect();
        self.next_prefix = rows.next().map(|(prefix, _)| prefix);
        Some(entries)
    }
}

/// The new route of each prefix whose route differs between two tables.
#[pyclass(module = "curlew._native")]
#[derive(Default)]
pub struct ChangeCursor(std::vec::IntoIter<(Prefix, Option<Route>)>);

#[pymethods]
impl ChangeCursor {
    /// Adds the next part to `changes`, and returns whether another follows.
    fn read_changes(&mut self, changes: &Bound<'_, PyDict>) -> PyResult<bool> {
        let mut builder = ValueBuilder::new(changes.py());
        for (prefix, route) in self.0.by_ref().take(PART_SIZE) {
            changes.set_item(
                builder.build_prefix(prefix)?,
                builder.build_route(route.as_ref())?,
            )?;
        }
        Ok(self.0.len() > 0)
    }
}
