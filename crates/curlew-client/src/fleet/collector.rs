//! Asks every node for its relays' reports, and merges them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_fleet::{MAX_REGISTRY_BYTES, RelayRegistry, RelayReport, Retention, decode_reports};
use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{ForgetRelayRequest, ListRelaysRequest};
use curlew_rpc::transport::Channel;
use curlew_types::{Height, NodeIndex};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::failure::NodeFailure;
use crate::{Connector, Error, Result, sanitize_message};

/// A node that has not answered after this long counts as unreachable, until it does.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Limit on one call, which may have to carry a large list over a slow link.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Pause between two calls to a node, and after a failed one.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Interval at which a wait evaluates its condition.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// Nodes share this capacity fairly, so faulty ones cannot displace the reports of the others.
const MAX_MERGED_BYTES: usize = 8 * MAX_REGISTRY_BYTES;

/// The relays that the nodes know.
#[derive(Clone, Debug)]
pub struct Fleet {
    /// Sorted by name.
    pub reports: Vec<RelayReport>,
    /// The nodes that have not answered, with the reason.
    pub unreachable_nodes: BTreeMap<NodeIndex, String>,
    /// Whether a quorum has answered. Otherwise a relay and both its witnesses may be out of reach.
    pub has_quorum: bool,
}

struct State {
    registry: RelayRegistry,
    /// By node, until its first list arrives: its last error, if any.
    missing_nodes: BTreeMap<NodeIndex, Option<String>>,
}

/// Polls the nodes until it is dropped.
pub struct FleetCollector {
    state: Arc<Mutex<State>>,
    started_at: Instant,
    node_count: usize,
    quorum: usize,
    _tasks: JoinSet<()>,
}

impl FleetCollector {
    /// Must be called within a tokio runtime. A pinned node of `connector` counts as a quorum.
    pub fn start(connector: &Connector) -> Result<Self> {
        let (connector, started_at) = (connector.to_newest_epoch(), Instant::now());
        let nodes = connector.get_nodes();
        let state = Arc::new(Mutex::new(State {
            registry: RelayRegistry::new(MAX_MERGED_BYTES, 0, started_at),
            missing_nodes: nodes.iter().map(|node| (node, None)).collect(),
        }));
        let mut tasks = JoinSet::new();
        for node in nodes.iter() {
            tasks.spawn(poll_node(
                node,
                connector.connect_node(node)?,
                state.clone(),
            ));
        }
        Ok(Self {
            state,
            started_at,
            node_count: nodes.len(),
            quorum: connector.get_cluster().get_quorum().min(nodes.len()),
            _tasks: tasks,
        })
    }

    fn has_quorum(&self, state: &State) -> bool {
        self.node_count - state.missing_nodes.len() >= self.quorum
    }

    /// Returns whether each node has answered, failed or timed out.
    fn is_settled(&self, state: &State) -> bool {
        state.missing_nodes.values().all(Option::is_some)
            || self.started_at.elapsed() >= RESPONSE_TIMEOUT
    }

    /// Waits until each node has answered, failed or timed out. Fails if none has answered.
    pub async fn list_relays(&self) -> Result<Fleet> {
        while !self.is_settled(&self.state.lock()) {
            sleep(CHECK_INTERVAL).await;
        }
        let fleet = self.get_fleet();
        match fleet.unreachable_nodes.first_key_value() {
            Some((node, reason)) if fleet.unreachable_nodes.len() == self.node_count => Err(
                Error::Unavailable(format!("no node lists its relays; node {node}: {reason}")),
            ),
            _ => Ok(fleet),
        }
    }

    /// Waits until a quorum has answered, a relay is known, and at least `percent` of the known relays
    /// have installed `height`. Cancel-safe.
    pub async fn wait_for_height(&self, height: Height, percent: f64) {
        let is_delivered = |state: &State| {
            let reports = state.registry.iter_reports();
            // The margin absorbs the rounding of a percentage such as 99.9.
            let required_count = reports.len() as f64 * percent / 100.0 - 1e-9;
            let installed_count = reports
                .filter(|report| report.has_installed(height))
                .count();
            self.is_settled(state)
                && self.has_quorum(state)
                && installed_count > 0
                && installed_count as f64 >= required_count
        };
        while !is_delivered(&self.state.lock()) {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns what has arrived so far.
    pub fn get_fleet(&self) -> Fleet {
        let state = self.state.lock();
        let mut reports = state.registry.list_reports(0, Instant::now());
        reports.sort_unstable_by(|first, second| first.name.cmp(&second.name));
        let describe_node = |(node, error): (&NodeIndex, &Option<String>)| {
            (*node, error.clone().unwrap_or_else(|| "no response".into()))
        };
        Fleet {
            reports,
            unreachable_nodes: state.missing_nodes.iter().map(describe_node).collect(),
            has_quorum: self.has_quorum(&state),
        }
    }
}

async fn poll_node(node: NodeIndex, channel: Channel, state: Arc<Mutex<State>>) {
    let mut client = ViewsClient::new(channel).max_decoding_message_size(MAX_REGISTRY_BYTES + 1024);
    let mut after_sequence = 0;
    loop {
        let call = timeout(
            CALL_TIMEOUT,
            client.list_relays(ListRelaysRequest { after_sequence }),
        );
        let result = match call.await {
            Ok(Ok(response)) => decode_reports(&response.get_ref().reports)
                .map(|reports| (reports, response.get_ref().last_sequence))
                .map_err(|error| sanitize_message(&error.to_string())),
            Ok(Err(status)) => Err(NodeFailure::from(status).message),
            Err(_) => Err(format!("no response within {CALL_TIMEOUT:?}")),
        };
        let pause = match result {
            Ok((reports, last_sequence)) => {
                let (mut state, now) = (state.lock(), Instant::now());
                for report in reports {
                    (state.registry).add_report(report, Retention::Upstream, node.into(), now);
                }
                state.missing_nodes.remove(&node);
                // After a restart with a clock that was set back, the node's numbers start lower.
                after_sequence = if last_sequence < after_sequence {
                    0
                } else {
                    last_sequence
                };
                POLL_INTERVAL
            }
            Err(reason) => {
                (state.lock().missing_nodes.entry(node)).and_modify(|error| *error = Some(reason));
                RETRY_INTERVAL
            }
        };
        sleep(pause).await;
    }
}

/// Makes every node drop the reports of `name`. Returns, by node, how many it has dropped.
pub async fn forget_relay(connector: &Connector, name: &str) -> BTreeMap<NodeIndex, Result<u32>> {
    let connector = &connector.to_newest_epoch();
    let call_node = async |node| {
        let mut client = ViewsClient::new(connector.connect_node(node)?);
        let call = client.forget_relay(ForgetRelayRequest { name: name.into() });
        let response = (timeout(RESPONSE_TIMEOUT, call).await)
            .map_err(|_| Error::Unavailable(format!("no response within {RESPONSE_TIMEOUT:?}")))?
            .map_err(|status| Error::Unavailable(NodeFailure::from(status).message))?;
        Ok(response.get_ref().forgotten_count)
    };
    let nodes = Vec::from_iter(connector.get_nodes().iter());
    let results = join_all(nodes.iter().map(|node| call_node(*node))).await;
    nodes.into_iter().zip(results).collect()
}
