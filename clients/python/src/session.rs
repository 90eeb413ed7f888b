//! The state of one `curlew.Client` in one process.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use curlew_client::configuration_history::ConfigurationHistory;
use curlew_client::{Client, Read, SUBMIT_TIMEOUT};
use curlew_table::{DrainState, DrainTarget, check_next_hop};
use curlew_types::{Labels, encode_borsh};
use pyo3::prelude::*;
use tokio_util::sync::CancellationToken;

use crate::calls::{Call, CallQueue};
use crate::cluster::{Cluster, extract_config};
use crate::errors::{build_closed_error, build_value_error, convert_client_error};
use crate::lock;
use crate::origins::{build_selection, convert_origin_states, find_origin_id};
use crate::reads::Reads;
use crate::relays::{list_relays, wait_for_relays};
use crate::runtime::{Owner, select_worker};
use crate::table::Table;
use crate::values::{ValueBuilder, extract_address, extract_prefix, extract_route};
use crate::watch::Watch;
use crate::writes::{Control, Writes};

/// A longer `timeout_s`, such as infinity, could overflow a deadline.
const MAX_TIMEOUT: Duration = Duration::from_secs(1 << 30);

/// Each method that takes a `queue` returns a [`Call`]. The result of a read is its value and the
/// bytes of its certificate.
#[pyclass(frozen, module = "curlew._native")]
pub struct Session {
    /// `None` once a call of `close` has ended.
    parts: Arc<Mutex<Option<Parts>>>,
    history: ConfigurationHistory,
    labels: Arc<Labels>,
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
    fn new(config: &Bound<'_, PyAny>, timeout_s: f64, labels: Labels) -> PyResult<Self> {
        let config = extract_config(config)?;
        let timeout = Duration::try_from_secs_f64(timeout_s.clamp(0.0, MAX_TIMEOUT.as_secs_f64()));
        let timeout = timeout.map_err(build_value_error)?;
        let client = Client::from_config_for_writes(&config, None);
        let client = client.map_err(|error| convert_client_error(&error))?;
        let open_writes = |_| {
            let key = (config.load_operator_key()).map_err(|error| convert_client_error(&error))?;
            Writes::new(client.clone(), key, timeout.max(SUBMIT_TIMEOUT)).map(Arc::new)
        };
        let writes = config.operator_key_file.as_ref().map(open_writes);
        Ok(Self {
            history: client.get_connector().get_history().clone(),
            parts: Arc::new(Mutex::new(Some(Parts {
                writes: writes.transpose()?,
                reads: Arc::new(Reads::new(client, timeout)),
            }))),
            labels: Arc::new(labels),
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
        Cluster(self.history.get_newest())
    }

    /// Ends the reads and watches. The call ends when each write has its result.
    fn close(&self, queue: &CallQueue) -> PyResult<Call> {
        self.closing.cancel();
        let parts = Arc::clone(&self.parts);
        let writes = (lock(&parts).as_ref()).and_then(|parts| parts.writes.clone());
        let wait = async move {
            if let Some(writes) = writes {
                writes.close().await;
            }
            lock(&parts).take();
        };
        Ok(queue.start_call(&select_worker()?, wait, |_, ()| Ok(())))
    }

    /// `changes` yields pairs of a prefix and a route.
    fn submit_changes(
        &self,
        queue: &CallQueue,
        changes: &Bound<'_, PyAny>,
        origin: &str,
    ) -> PyResult<Call> {
        let changes = changes.try_iter()?.map(|pair| {
            let (prefix, route): (Bound<'_, PyAny>, Bound<'_, PyAny>) = pair?.extract()?;
            Ok((extract_prefix(&prefix)?, extract_route(&route)?))
        });
        let changes = changes.collect::<PyResult<_>>()?;
        Ok(self.get_writes()?.submit_changes(queue, origin, changes))
    }

    fn submit_change(
        &self,
        queue: &CallQueue,
        prefix: &Bound<'_, PyAny>,
        route: &Bound<'_, PyAny>,
        origin: &str,
    ) -> PyResult<Call> {
        let change = (extract_prefix(prefix)?, extract_route(route)?);
        Ok(self.get_writes()?.submit_change(queue, origin, change))
    }

    fn renew_lease(&self, queue: &CallQueue, origin: String) -> PyResult<Call> {
        Ok((self.get_writes()?).submit_control(queue, Some(origin), Control::Renewal))
    }

    fn keep_lease(&self, queue: &CallQueue, origin: String) -> PyResult<Call> {
        Ok((self.get_writes()?).keep_lease(queue, origin, self.closing.clone()))
    }

    fn set_origin_drain(
        &self,
        queue: &CallQueue,
        origin: String,
        is_drained: bool,
    ) -> PyResult<Call> {
        let control = Control::OriginDrain(build_drain_state(is_drained));
        Ok((self.get_writes()?).submit_control(queue, Some(origin), control))
    }

    fn set_next_hop_drain(
        &self,
        queue: &CallQueue,
        next_hop: &Bound<'_, PyAny>,
        is_drained: bool,
        replacement: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Call> {
        let target = DrainTarget::NextHop(extract_address(next_hop)?.into());
        let state = match replacement.map(extract_address).transpose()? {
            Some(address) => {
                check_next_hop(address).map_err(build_value_error)?;
                DrainState::Replaced(address.into())
            }
            None => build_drain_state(is_drained),
        };
        Ok((self.get_writes()?).submit_control(queue, None, Control::NextHopDrain(target, state)))
    }

    /// Reads the entries of `origin`, or else the selected ones.
    fn get_entries(
        &self,
        queue: &CallQueue,
        prefixes: &Bound<'_, PyAny>,
        origin: Option<String>,
        is_fresh: bool,
    ) -> PyResult<Call> {
        let prefixes = prefixes.try_iter()?.map(|prefix| extract_prefix(&prefix?));
        let query = Arc::new((prefixes.collect::<PyResult<Vec<_>>>()?, origin));
        let read = move |client: Client, labels: Arc<Labels>| {
            let query = Arc::clone(&query);
            async move {
                let (prefixes, origin) = &*query;
                if let Some(origin) = origin {
                    let origin_id = find_origin_id(&client, origin).await?;
                    return client.read_origin_entries(origin_id, prefixes).await;
                }
                let read = client
                    .read_candidates(prefixes, Labels::clone(&labels))
                    .await?;
                Ok(read.map_value(|proven| proven.select_entries()))
            }
        };
        self.start_read(queue, is_fresh, read, |py, read: Read<Vec<_>>| {
            let mut builder = ValueBuilder::new(py);
            let entries = (read.value.iter()).map(|entry| builder.build_entry(entry.as_ref()));
            let entries = entries.collect::<PyResult<Vec<_>>>()?;
            Ok((entries, encode_borsh(&read.certificate)))
        })
    }

    fn get_candidates(
        &self,
        queue: &CallQueue,
        prefix: &Bound<'_, PyAny>,
        is_fresh: bool,
    ) -> PyResult<Call> {
        let prefixes = [extract_prefix(prefix)?];
        let read = move |client: Client, labels: Arc<Labels>| async move {
            let read = client
                .read_candidates(&prefixes, Labels::clone(&labels))
                .await?;
            Ok((client, read))
        };
        self.start_read(queue, is_fresh, read, |py, (client, read)| {
            let explanation = (read.value.selector).explain_selection(&read.value.candidates[0].1);
            let cluster = client.get_cluster_of(&read.certificate);
            Ok((
                build_selection(py, &explanation, cluster)?,
                encode_borsh(&read.certificate),
            ))
        })
    }

    fn lookup_address(
        &self,
        queue: &CallQueue,
        address: &Bound<'_, PyAny>,
        is_fresh: bool,
    ) -> PyResult<Call> {
        let address = extract_address(address)?;
        let read = move |client: Client, labels: Arc<Labels>| async move {
            let read = client
                .lookup_candidates(address, Labels::clone(&labels))
                .await?;
            Ok(read.map_value(|proven| proven.find_longest_match()))
        };
        self.start_read(queue, is_fresh, read, |py, read| {
            let longest_match = ValueBuilder::new(py).build_match(read.value)?;
            Ok((longest_match, encode_borsh(&read.certificate)))
        })
    }

    fn get_origin_states(&self, queue: &CallQueue, is_fresh: bool) -> PyResult<Call> {
        let read = |client: Client, _| async move { client.read_origin_states().await };
        self.start_read(queue, is_fresh, read, |_, read| {
            Ok((
                convert_origin_states(read.value),
                encode_borsh(&read.certificate),
            ))
        })
    }

    fn list_relays(&self, queue: &CallQueue) -> PyResult<Call> {
        self.start_read(
            queue,
            false,
            |client, _| list_relays(client),
            |_, reports| Ok(reports),
        )
    }

    fn wait_for_relays(&self, queue: &CallQueue, height: [u64; 3], percent: f64) -> PyResult<Call> {
        let wait = move |client, _| wait_for_relays(client, height.into(), percent);
        self.start_read(queue, false, wait, |_, ()| Ok(()))
    }

    fn read_table(&self, queue: &CallQueue, is_fresh: bool) -> PyResult<Call> {
        let read = |client: Client, labels: Arc<Labels>| async move {
            let view = client.read_view().await?;
            Ok((
                Table::new(&client, &view, &labels),
                encode_borsh(view.get_certificate()),
            ))
        };
        self.start_read(queue, is_fresh, read, |_, result| Ok(result))
    }

    /// The result is a [`Watch`] that holds its first view.
    fn open_watch(&self, queue: &CallQueue, is_fresh: bool) -> PyResult<Call> {
        let closing = self.closing.clone();
        let read = move |client: Client, labels| {
            let closing = closing.clone();
            async move {
                let source = client.watch_views().await?;
                Ok(Watch::start(client, source, labels, closing))
            }
        };
        self.start_read(queue, is_fresh, read, |_, watch| Ok(watch))
    }
}

impl Session {
    fn get_parts(&self) -> PyResult<Parts> {
        let parts = lock(&self.parts).clone();
        (parts.filter(|_| !self.closing.is_cancelled())).ok_or_else(build_closed_error)
    }

    fn get_writes(&self) -> PyResult<Arc<Writes>> {
        (self.get_parts()?.writes)
            .ok_or_else(|| build_value_error("the client configuration has no operator_key_file"))
    }

    fn start_read<T, F, R>(
        &self,
        queue: &CallQueue,
        is_fresh: bool,
        read: impl Fn(Client, Arc<Labels>) -> F + Send + Sync + 'static,
        build_result: impl FnOnce(Python<'_>, T) -> PyResult<R> + Send + 'static,
    ) -> PyResult<Call>
    where
        T: Send + 'static,
        F: Future<Output = curlew_client::Result<T>> + Send,
        R: for<'py> IntoPyObject<'py>,
    {
        let Parts { reads, writes } = self.get_parts()?;
        let labels = Arc::clone(&self.labels);
        let read = move |client| read(client, Arc::clone(&labels));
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

fn build_drain_state(is_drained: bool) -> DrainState {
    match is_drained {
        true => DrainState::Drained,
        false => DrainState::Undrained,
    }
}
