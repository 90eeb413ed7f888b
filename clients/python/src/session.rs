//! The state of one `curlew.Client` in one process.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use curlew_client::chain::ClusterChain;
use curlew_client::{Client, Read, SUBMIT_TIMEOUT};
use curlew_types::encode_borsh;
use pyo3::prelude::*;
use tokio_util::sync::CancellationToken;

use crate::calls::{Call, CallQueue};
use crate::cluster::{Cluster, extract_config};
use crate::errors::{build_closed_error, build_value_error, convert_client_error};
use crate::lock;
use crate::reads::Reads;
use crate::runtime::{Owner, select_worker};
use crate::table::Table;
use crate::values::{ValueBuilder, extract_address, extract_prefix, extract_route};
use crate::watch::Watch;
use crate::writes::Writes;

/// A longer `timeout_s`, such as infinity, could overflow a deadline.
const MAX_TIMEOUT: Duration = Duration::from_secs(1 << 30);

/// Each method that takes a `queue` returns a [`Call`]. The result of a read is its value and the
/// bytes of its certificate.
#[pyclass(frozen, module = "curlew._native")]
pub struct Session {
    /// `None` once the session is closed.
    parts: Mutex<Option<Parts>>,
    chain: ClusterChain,
    closing: CancellationToken,
    owner: Owner,
}

#[derive(Clone)]
struct Parts {
    reads: Arc<Reads>,
    /// `None` without an operator key.
    writes: Option<Arc<Writes>>,
}

#[pymethods]
impl Session {
    #[new]
    fn new(config: &Bound<'_, PyAny>, timeout_s: f64) -> PyResult<Self> {
        let config = extract_config(config)?;
        let timeout = Duration::try_from_secs_f64(timeout_s.clamp(0.0, MAX_TIMEOUT.as_secs_f64()));
        let timeout = timeout.map_err(build_value_error)?;
        let client = Client::from_config_for_writes(&config, None);
        let client = client.map_err(|error| convert_client_error(&error))?;
        let open_writes = |_| {
            let key = (config.load_operator_key()).map_err(|error| convert_client_error(&error))?;
            Writes::open(client.clone(), key, timeout.max(SUBMIT_TIMEOUT)).map(Arc::new)
        };
        let writes = config.operator_key_file.as_ref().map(open_writes);
        Ok(Self {
            chain: client.get_connector().get_chain().clone(),
            parts: Mutex::new(Some(Parts {
                writes: writes.transpose()?,
                reads: Arc::new(Reads::new(client, timeout)),
            })),
            closing: CancellationToken::new(),
            owner: Owner::get_current(),
        })
    }

    /// Whether a `fork` has left this session without its tasks. No other method may then be called.
    #[getter]
    fn is_inherited(&self) -> bool {
        !self.owner.is_current()
    }

    /// The newest verified epoch.
    #[getter]
    fn cluster(&self) -> Cluster {
        Cluster(self.chain.get_newest())
    }

    /// Ends the reads and watches. The call ends when each write has its result.
    fn close(&self, queue: &CallQueue) -> PyResult<Call> {
        self.closing.cancel();
        let parts = lock(&self.parts).take();
        let writes = parts.and_then(|parts| Some(parts.writes?.close()));
        let wait = async {
            if let Some(writes) = writes {
                writes.await;
            }
        };
        Ok(queue.start_call(&select_worker()?, wait, |_, ()| Ok(())))
    }

    /// `changes` yields pairs of a prefix and a route.
    fn submit_changes(&self, queue: &CallQueue, changes: &Bound<'_, PyAny>) -> PyResult<Call> {
        let changes = changes.try_iter()?.map(|pair| {
            let (prefix, route): (Bound<'_, PyAny>, Bound<'_, PyAny>) = pair?.extract()?;
            Ok((extract_prefix(&prefix)?, extract_route(&route)?))
        });
        let changes = changes.collect::<PyResult<_>>()?;
        Ok(self.get_writes()?.submit_changes(queue, changes))
    }

    fn submit_change(
        &self,
        queue: &CallQueue,
        prefix: &Bound<'_, PyAny>,
        route: &Bound<'_, PyAny>,
    ) -> PyResult<Call> {
        let change = (extract_prefix(prefix)?, extract_route(route)?);
        Ok(self.get_writes()?.submit_change(queue, change))
    }

    fn get_entries(
        &self,
        queue: &CallQueue,
        prefixes: &Bound<'_, PyAny>,
        is_fresh: bool,
    ) -> PyResult<Call> {
        let prefixes = prefixes.try_iter()?.map(|prefix| extract_prefix(&prefix?));
        let prefixes = prefixes.collect::<PyResult<Arc<[_]>>>()?;
        let read = move |client: Client| {
            let prefixes = Arc::clone(&prefixes);
            async move { client.read_prefixes(&prefixes).await }
        };
        self.start_read(queue, is_fresh, read, |py, read: Read<Vec<_>>| {
            let mut builder = ValueBuilder::new(py);
            let entries = (read.value.iter()).map(|entry| builder.build_entry(entry.as_ref()));
            let entries = entries.collect::<PyResult<Vec<_>>>()?;
            Ok((entries, encode_borsh(&read.certificate)))
        })
    }

    fn lookup_address(
        &self,
        queue: &CallQueue,
        address: &Bound<'_, PyAny>,
        is_fresh: bool,
    ) -> PyResult<Call> {
        let address = extract_address(address)?;
        let read = move |client: Client| async move { client.lookup_address(address).await };
        self.start_read(queue, is_fresh, read, |py, read| {
            let longest_match = ValueBuilder::new(py).build_match(read.value)?;
            Ok((longest_match, encode_borsh(&read.certificate)))
        })
    }

    fn read_table(&self, queue: &CallQueue, is_fresh: bool) -> PyResult<Call> {
        let read = |client: Client| async move { client.read_view().await };
        self.start_read(queue, is_fresh, read, |_, view| {
            let table = Table(view.get_table().clone());
            Ok((table, encode_borsh(view.get_certificate())))
        })
    }

    /// The result is a [`Watch`] that holds its first view.
    fn open_watch(&self, queue: &CallQueue, is_fresh: bool) -> PyResult<Call> {
        let closing = self.closing.clone();
        let read = move |client: Client| {
            let closing = closing.clone();
            async move { Ok(Watch::start(client.watch_views().await?, closing)) }
        };
        self.start_read(queue, is_fresh, read, |_, watch| Ok(watch))
    }
}

impl Session {
    fn get_parts(&self) -> PyResult<Parts> {
        lock(&self.parts).clone().ok_or_else(build_closed_error)
    }

    fn get_writes(&self) -> PyResult<Arc<Writes>> {
        (self.get_parts()?.writes)
            .ok_or_else(|| build_value_error("the client configuration has no operator_key_file"))
    }

    fn start_read<T, F, R>(
        &self,
        queue: &CallQueue,
        is_fresh: bool,
        read: impl Fn(Client) -> F + Send + Sync + 'static,
        build_result: impl FnOnce(Python<'_>, T) -> PyResult<R> + Send + 'static,
    ) -> PyResult<Call>
    where
        T: Send + 'static,
        F: Future<Output = curlew_client::Result<T>> + Send,
        R: for<'py> IntoPyObject<'py>,
    {
        let Parts { reads, writes } = self.get_parts()?;
        let height = writes.map(|writes| writes.get_receipt_height());
        let read =
            async move { (reads.run_read(is_fresh, height.unwrap_or_default(), read)).await };
        let read = self.closing.clone().run_until_cancelled_owned(read);
        Ok(queue.start_call(&select_worker()?, read, |py, result| {
            let result = result.ok_or_else(build_closed_error)?;
            build_result(py, result.map_err(|error| convert_client_error(&error))?)
        }))
    }
}
