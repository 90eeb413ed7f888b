//! Converts addresses, prefixes, routes and entries between Python and Rust.

use std::net::IpAddr;
use std::sync::{LazyLock, Mutex};

use curlew_table::{Entry, Prefix, Route};
use foldhash::HashMap;
use pyo3::exceptions::PyTypeError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyTuple, PyType};

use crate::errors::build_value_error;
use crate::lock;

/// A Python class that is imported at its first use.
struct Class {
    module: &'static str,
    name: &'static str,
    object: PyOnceLock<Py<PyType>>,
}

impl Class {
    const fn new(module: &'static str, name: &'static str) -> Self {
        Self {
            module,
            name,
            object: PyOnceLock::new(),
        }
    }

    fn get_type<'py>(&self, py: Python<'py>) -> PyResult<&Bound<'py, PyType>> {
        self.object.import(py, self.module, self.name)
    }

    fn has_instance(&self, value: &Bound<'_, PyAny>) -> PyResult<bool> {
        value.is_instance(self.get_type(value.py())?)
    }
}

static IPV4_ADDRESS: Class = Class::new("ipaddress", "IPv4Address");
static IPV6_ADDRESS: Class = Class::new("ipaddress", "IPv6Address");
static IPV4_NETWORK: Class = Class::new("ipaddress", "IPv4Network");
static IPV6_NETWORK: Class = Class::new("ipaddress", "IPv6Network");
static ROUTE: Class = Class::new("curlew.route", "Route");
static ENTRY: Class = Class::new("curlew.route", "Entry");

/// The tuples of recent next-hop lists, which routes share. It is locked only with the interpreter
/// lock and while no Python code runs, so a `fork` never inherits it locked.
static NEXT_HOP_TUPLES: LazyLock<Mutex<HashMap<Vec<IpAddr>, Py<PyTuple>>>> =
    LazyLock::new(Mutex::default);
const MAX_NEXT_HOP_TUPLE_COUNT: usize = 1 << 15;

/// The Rust form of a `curlew.Route`, which each instance holds as `_checked`.
#[pyclass(frozen, module = "curlew._native")]
pub struct CheckedRoute(Route);

#[pymethods]
impl CheckedRoute {
    #[new]
    fn new(next_hops: Vec<IpAddr>, metric: u32, weights: Vec<u8>, discard: bool) -> PyResult<Self> {
        let route = Route::from_fields(&next_hops, &weights, discard, metric);
        route.map(Self).map_err(build_value_error)
    }
}

fn build_type_error(parameter: &str, value: &Bound<'_, PyAny>, expected: &str) -> PyErr {
    PyTypeError::new_err(format!("{parameter} is {value:?}, expected {expected}"))
}

pub fn extract_address(address: &Bound<'_, PyAny>) -> PyResult<IpAddr> {
    if IPV4_ADDRESS.has_instance(address)? || IPV6_ADDRESS.has_instance(address)? {
        return address.extract();
    }
    Err(build_type_error(
        "address",
        address,
        "a result of ip_address",
    ))
}

/// Omits an IPv6 zone, as the table does.
pub fn extract_prefix(prefix: &Bound<'_, PyAny>) -> PyResult<Prefix> {
    if !(IPV4_NETWORK.has_instance(prefix)? || IPV6_NETWORK.has_instance(prefix)?) {
        return Err(build_type_error("prefix", prefix, "a result of ip_network"));
    }
    let py = prefix.py();
    let address = prefix.getattr(intern!(py, "network_address"))?.extract()?;
    let length = prefix.getattr(intern!(py, "prefixlen"))?.extract()?;
    Prefix::new(address, length).map_err(build_value_error)
}

/// Also refuses a next hop that no router can have.
pub fn extract_route(route: &Bound<'_, PyAny>) -> PyResult<Option<Route>> {
    if route.is_none() {
        return Ok(None);
    }
    if !ROUTE.has_instance(route)? {
        return Err(build_type_error("route", route, "a Route or None"));
    }
    let checked = route.getattr(intern!(route.py(), "_checked"))?;
    let route = &checked.cast::<CheckedRoute>()?.get().0;
    route.check_next_hops().map_err(build_value_error)?;
    Ok(Some(route.clone()))
}

/// Builds Python objects. Equal routes share one, since a table has far fewer routes than prefixes.
pub struct ValueBuilder<'py> {
    py: Python<'py>,
    routes: HashMap<Route, Py<PyAny>>,
}

impl<'py> ValueBuilder<'py> {
    pub fn new(py: Python<'py>) -> Self {
        Self {
            py,
            routes: HashMap::default(),
        }
    }

    pub fn build_prefix(&self, prefix: Prefix) -> PyResult<Py<PyAny>> {
        let (class, address) = match prefix.get_address() {
            IpAddr::V4(address) => (&IPV4_NETWORK, PyBytes::new(self.py, &address.octets())),
            IpAddr::V6(address) => (&IPV6_NETWORK, PyBytes::new(self.py, &address.octets())),
        };
        let arguments = ((address, prefix.get_length()),);
        Ok(class.get_type(self.py)?.call1(arguments)?.unbind())
    }

    pub fn build_route(&mut self, route: Option<&Route>) -> PyResult<Py<PyAny>> {
        let Some(route) = route else {
            return Ok(self.py.None());
        };
        if let Some(object) = self.routes.get(route) {
            return Ok(object.clone_ref(self.py));
        }
        let arguments = (
            self.build_next_hops(route.get_next_hops())?,
            route.get_metric(),
            PyTuple::new(self.py, route.get_weights())?,
            route.is_discard(),
            CheckedRoute(route.clone()),
        );
        let class = ROUTE.get_type(self.py)?;
        let object = class.call_method1(intern!(self.py, "_from_checked"), arguments)?;
        self.routes.insert(route.clone(), object.clone().unbind());
        Ok(object.unbind())
    }

    pub fn build_entry(&mut self, entry: Option<&Entry>) -> PyResult<Py<PyAny>> {
        let Some(entry) = entry else {
            return Ok(self.py.None());
        };
        let route = self.build_route(entry.route.as_ref())?;
        let arguments = (entry.epoch, entry.version, entry.operator_id, route);
        Ok(ENTRY.get_type(self.py)?.call1(arguments)?.unbind())
    }

    pub fn build_match(
        &mut self,
        longest_match: Option<(Prefix, Entry)>,
    ) -> PyResult<Option<(Py<PyAny>, Py<PyAny>)>> {
        let build_pair =
            |(prefix, entry)| Ok((self.build_prefix(prefix)?, self.build_entry(Some(&entry))?));
        longest_match.map(build_pair).transpose()
    }

    fn build_next_hops(&self, next_hops: &[IpAddr]) -> PyResult<Py<PyTuple>> {
        if let Some(tuple) = lock(&NEXT_HOP_TUPLES).get(next_hops) {
            return Ok(tuple.clone_ref(self.py));
        }
        let tuple = PyTuple::new(self.py, next_hops)?.unbind();
        let mut tuples = lock(&NEXT_HOP_TUPLES);
        let evicted =
            (tuples.len() >= MAX_NEXT_HOP_TUPLE_COUNT).then(|| std::mem::take(&mut *tuples));
        let replaced = tuples.insert(next_hops.into(), tuple.clone_ref(self.py));
        // Releasing an object can run the callback of a weak reference.
        drop((tuples, evicted, replaced));
        Ok(tuple)
    }
}
