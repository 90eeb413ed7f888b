//! A whole table, whose routes become Python objects only when they are asked for.

use curlew_table::{Entry, KeyRange, Prefix, Record, Route};
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::values::{ValueBuilder, extract_address, extract_prefix};

/// The Python objects of one part take a few milliseconds to build.
const PART_SIZE: usize = 2048;

#[pyclass(frozen, module = "curlew._native")]
pub struct Table(pub curlew_table::Table);

#[pymethods]
impl Table {
    #[getter]
    fn root(&self) -> [u8; 32] {
        self.0.get_root().0
    }

    #[getter]
    fn route_count(&self) -> usize {
        self.0.get_route_count()
    }

    fn get_entry(&self, prefix: &Bound<'_, PyAny>) -> PyResult<Py<PyAny>> {
        let entry = self.0.get_entry(&extract_prefix(prefix)?);
        ValueBuilder::new(prefix.py()).build_entry(entry.as_ref())
    }

    fn lookup_address(
        &self,
        address: &Bound<'_, PyAny>,
    ) -> PyResult<Option<(Py<PyAny>, Py<PyAny>)>> {
        let longest_match = self.0.find_longest_match(extract_address(address)?);
        ValueBuilder::new(address.py()).build_match(longest_match)
    }

    fn open_cursor(&self) -> EntryCursor {
        EntryCursor {
            table: self.0.clone(),
            remaining_range: Some(KeyRange::FULL),
        }
    }

    fn find_changes(&self, previous: &Self) -> ChangeCursor {
        ChangeCursor::new(&self.0, &previous.0)
    }
}

type Pairs = Vec<(Py<PyAny>, Py<PyAny>)>;

/// Reads a table's entries in parts, in prefix order. A part may be empty, and `None` is the end.
#[pyclass(module = "curlew._native")]
pub struct EntryCursor {
    table: curlew_table::Table,
    remaining_range: Option<KeyRange>,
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
        let part;
        (part, self.remaining_range) = self.table.read_range(self.remaining_range?, PART_SIZE);
        let entries = part.iter().filter_map(|record| match record {
            Record::Route(prefix, entry) => Some((prefix, entry)),
            _ => None,
        });
        Some(entries.collect())
    }
}

/// The new route of each prefix whose route differs between two tables.
#[pyclass(module = "curlew._native")]
#[derive(Default)]
pub struct ChangeCursor(std::vec::IntoIter<(Prefix, Option<Route>)>);

impl ChangeCursor {
    pub fn new(table: &curlew_table::Table, previous: &curlew_table::Table) -> Self {
        let prefixes = table.list_changed_prefixes(previous).into_iter();
        let changes = prefixes.filter_map(|prefix| {
            let [route, previous_route] =
                [table, previous].map(|table| table.get_entry(&prefix)?.route);
            (route != previous_route).then_some((prefix, route))
        });
        Self(Vec::from_iter(changes).into_iter())
    }
}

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
