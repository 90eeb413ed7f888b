//! One read's search for a node with a recent view.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_scheduling::PeerSelector;
use curlew_types::{Certificate, Height, NodeIndex, NodeSet};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::attempts::Attempts;
use super::placement::{MAX_CONNECTION_COUNT, estimate_round_trip, take_next_node};
use super::{Client, Read, get_unix_time_us};
use crate::failure::{FailureTally, NodeFailure};
use crate::transfer_monitor::{PROGRESS_INTERVAL, compute_max_transfer_delay};
use crate::{Connector, Error, Result};

/// Limit on one read.
pub(super) const READ_TIMEOUT: Duration = Duration::from_millis(2500);
/// The least time without a usable answer before more nodes are asked.
const FAILOVER_DELAY: Duration = Duration::from_millis(200);
/// Nodes in the first failover. Each later one asks twice as many.
const FAILOVER_NODE_COUNT: usize = 5;
/// A client asks more than `MAX_CONNECTION_COUNT` nodes in one read per this interval.
const WIDE_SEARCH_INTERVAL: Duration = Duration::from_secs(60);
/// A healthy cluster certifies a view every 250 ms, so an older one starts a search for a newer one.
const STALE_AGE: Duration = Duration::from_millis(1500);
/// Limit on that search: a new connection and one call, at a round trip of 180 ms.
const SEARCH_TIMEOUT: Duration = Duration::from_millis(600);
/// After a search that found only stale views, such views are accepted at once for this long.
const SEARCH_INTERVAL: Duration = Duration::from_secs(2);
/// Pause before asking a node again that was below the minimum height.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What all reads of one client share.
pub struct ReadState {
    /// The first are the selector's peers, and keep their connections.
    nodes: Vec<NodeIndex>,
    selector: PeerSelector,
    started_at: Instant,
    next_wide_search_at: Instant,
    /// The best height and the end of the last search that found only stale views.
    last_search: Option<(Height, Instant)>,
}

impl ReadState {
    pub fn new(connector: &Connector) -> Mutex<Self> {
        let (mut nodes, mut unused_nodes) = (
            Vec::new(),
            VecDeque::from_iter(connector.get_nodes().iter()),
        );
        unused_nodes.make_contiguous().shuffle(&mut rand::rng());
        while !unused_nodes.is_empty() && nodes.len() < MAX_CONNECTION_COUNT {
            nodes.push(take_next_node(
                connector,
                nodes.len(),
                &nodes,
                &mut unused_nodes,
            ));
        }
        let round_trips = nodes
            .iter()
            .map(|&node| estimate_round_trip(connector, node));
        let (selector, now) = (
            PeerSelector::new(round_trips, FAILOVER_DELAY),
            Instant::now(),
        );
        nodes.extend(unused_nodes);
        Mutex::new(Self {
            nodes,
            selector,
            started_at: now,
            next_wide_search_at: now,
            last_search: None,
        })
    }

    fn is_fresh_enough(&self, certificate: &Certificate) -> bool {
        certificate.get_age(get_unix_time_us()) <= STALE_AGE
            || self.last_search.is_some_and(|(height, ended_at)| {
                certificate.get_height() >= height && ended_at.elapsed() < SEARCH_INTERVAL
            })
    }

    fn find_peer(&self, node: NodeIndex) -> Option<usize> {
        (self.nodes.iter().take(MAX_CONNECTION_COUNT)).position(|&other| other == node)
    }

    /// Returns the best node with its hedge timeout, and a node that gets a copy as a probe.
    fn select_nodes(&mut self) -> (NodeIndex, Duration, Option<NodeIndex>) {
        let best = self.selector.rank_peers()[0];
        let now = self.started_at.elapsed();
        let probe = self.selector.select_probe(|_| true, now);
        let timeout = FAILOVER_DELAY + self.selector.get_hedge_margin(now);
        (
            self.nodes[best],
            timeout,
            probe.map(|peer| self.nodes[peer]),
        )
    }

    fn record_answer(&mut self, node: NodeIndex, latency: Duration) {
        if let Some(peer) = self.find_peer(node) {
            self.selector.clear_failure(peer);
            (self.selector).record_latency(peer, latency, self.started_at.elapsed());
        }
    }

    fn record_failure(&mut self, node: NodeIndex) {
        if let Some(peer) = self.find_peer(node) {
            self.selector.record_failure(peer);
        }
    }

    /// Replaces the worst peer with `node`, which a wide search has found.
    fn adopt_node(&mut self, node: NodeIndex, connector: &Connector) -> Option<()> {
        let index = (self.nodes.iter().position(|&other| other == node))
            .filter(|&index| index >= MAX_CONNECTION_COUNT)?;
        let peer = self.selector.rank_peers().pop()?;
        self.nodes.swap(peer, index);
        (self.selector).set_round_trip(peer, estimate_round_trip(connector, node));
        self.record_answer(node, FAILOVER_DELAY);
        Some(())
    }
}

impl Client {
    /// Calls `fetch` with a client, a node and `minimum_height`, until an answer is acceptable.
    /// Each call asks for `prefix_count` prefixes.
    pub(super) async fn search_nodes<T, F>(
        &self,
        minimum_height: Height,
        prefix_count: usize,
        fetch: impl Fn(Client, NodeIndex, Height) -> F,
    ) -> Result<Read<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<Read<T>, NodeFailure>> + Send + 'static,
    {
        loop {
            let (client, started_at) = (self.get_newest(), Instant::now());
            let max_progress_at = started_at + compute_max_transfer_delay(prefix_count);
            let mut search = Search {
                client,
                fetch: |node| fetch(client.clone(), node, minimum_height),
                minimum_height,
                started_at,
                max_progress_at,
                attempts: Attempts::new(max_progress_at + READ_TIMEOUT),
                failures: FailureTally::new(client.0.connector.get_trusted_count()),
                is_wide: false,
                lagging_nodes: NodeSet::default(),
                newest: None,
            };
            let result = search.find_answer().await;
            // Removed nodes serve no views, but they hold the next cluster file.
            let is_final =
                result.is_ok() || !(client.poll_epochs(Instant::now() + FAILOVER_DELAY * 2)).await;
            if search.is_wide {
                let mut state = client.0.reads.lock();
                (result.iter())
                    .for_each(|read| _ = state.adopt_node(read.node, &client.0.connector));
                let other_nodes = state.nodes.iter().skip(MAX_CONNECTION_COUNT);
                other_nodes.for_each(|&node| client.0.pool.close_connection(node));
            }
            if is_final {
                return result;
            }
        }
    }
}

struct Search<'a, T, Fetch> {
    client: &'a Client,
    fetch: Fetch,
    minimum_height: Height,
    started_at: Instant,
    /// Later progress of a transfer does not extend the timeouts.
    max_progress_at: Instant,
    attempts: Attempts<Read<T>>,
    failures: FailureTally,
    /// It may ask all nodes.
    is_wide: bool,
    /// The nodes whose answer was stale or below `minimum_height`, and the newest such answer.
    lagging_nodes: NodeSet,
    newest: Option<Read<T>>,
}

impl<T, F, Fetch> Search<'_, T, Fetch>
where
    T: Send + 'static,
    F: Future<Output = Result<Read<T>, NodeFailure>> + Send + 'static,
    Fetch: Fn(NodeIndex) -> F,
{
    /// Returns the last progress of a large transfer, or else the start.
    fn get_progress_time(&self) -> Instant {
        let progress_at = self.client.0.pool.get_monitor().get_progress_time();
        (progress_at.unwrap_or(self.started_at)).clamp(self.started_at, self.max_progress_at)
    }

    async fn find_answer(&mut self) -> Result<Read<T>> {
        let state = &self.client.0.reads;
        let (primary, hedge_timeout, probe) = state.lock().select_nodes();
        let probe = probe.filter(|_| self.max_progress_at == self.started_at);
        (std::iter::once(primary).chain(probe)).for_each(|node| self.ask_node(node, None));
        let mut failover_at = self.started_at + hedge_timeout;
        let mut failover_node_count = FAILOVER_NODE_COUNT;
        // Set once a stale but acceptable answer has arrived.
        let mut search_deadline: Option<Instant> = None;

        loop {
            let deadline = self.get_progress_time() + READ_TIMEOUT;
            let deadline = search_deadline.map_or(deadline, |other| other.min(deadline));
            if Instant::now() >= deadline || self.attempts.running_nodes.is_empty() {
                break;
            }
            let completion = (self.attempts.wait_for_completion(deadline.min(failover_at))).await;
            let is_failover_due = completion.as_ref().is_none_or(|(node, _)| {
                *node == primary && failover_node_count == FAILOVER_NODE_COUNT
            });
            match completion {
                Some((node, Ok(read))) if read.certificate.get_height() < self.minimum_height => {
                    self.keep_answer(read);
                    self.ask_node(node, Some(POLL_INTERVAL));
                }
                Some((node, Ok(read))) if state.lock().is_fresh_enough(&read.certificate) => {
                    let lagging_nodes = self.lagging_nodes - NodeSet::from_node(node);
                    (lagging_nodes.iter()).for_each(|node| state.lock().record_failure(node));
                    return Ok(read);
                }
                Some((_, Ok(read))) => {
                    self.keep_answer(read);
                    search_deadline.get_or_insert(Instant::now() + SEARCH_TIMEOUT);
                }
                Some((node, Err(failure))) => {
                    self.failures.add_failure(node, failure);
                    self.failures.find_permanent_error().map_or(Ok(()), Err)?;
                }
                None if self.attempts.running_nodes.contains(primary) => {
                    state.lock().record_failure(primary)
                }
                None => {}
            }
            if is_failover_due || self.attempts.running_nodes.is_empty() {
                self.ask_more_nodes(failover_node_count, search_deadline.is_none());
                failover_node_count = failover_node_count.saturating_mul(2);
                failover_at = Instant::now() + FAILOVER_DELAY;
            }
        }

        let read = (self.newest.take()).ok_or_else(|| self.failures.build_error())?;
        let newest_height = read.certificate.get_height();
        if newest_height < self.minimum_height {
            return Err(Error::Behind {
                newest_height,
                minimum_height: self.minimum_height,
            });
        }
        state.lock().last_search = Some((newest_height, Instant::now()));
        Ok(read)
    }

    /// The search only becomes wide if the read `would_fail` otherwise.
    fn ask_more_nodes(&mut self, mut max_count: usize, would_fail: bool) {
        let (progress_at, now) = (self.get_progress_time(), Instant::now());
        if progress_at > self.started_at && now < progress_at + PROGRESS_INTERVAL {
            // Copies would share the slow link. One shows whether only the node is slow.
            max_count = 2usize.saturating_sub(self.attempts.running_nodes.len());
        }
        let mut state = self.client.0.reads.lock();
        let is_new = |node: &NodeIndex| !self.attempts.started_nodes.contains(*node);
        let peers = state.selector.rank_peers().into_iter();
        let mut nodes = Vec::from_iter(peers.map(|peer| state.nodes[peer]).filter(is_new));
        if nodes.is_empty() && would_fail && now >= state.next_wide_search_at {
            (self.is_wide, state.next_wide_search_at) = (true, now + WIDE_SEARCH_INTERVAL);
        }
        if self.is_wide {
            nodes = state.nodes.iter().copied().filter(is_new).collect();
        }
        drop(state);
        (nodes.into_iter().take(max_count)).for_each(|node| self.ask_node(node, None));
    }

    fn ask_node(&mut self, node: NodeIndex, delay: Option<Duration>) {
        let (client, fetch) = (self.client.clone(), (self.fetch)(node));
        self.attempts.start_attempt(node, async move {
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            let sent_at = Instant::now();
            let result = fetch.await;
            let mut state = client.0.reads.lock();
            match &result {
                Ok(read) if state.is_fresh_enough(&read.certificate) => {
                    state.record_answer(node, sent_at.elapsed())
                }
                // A stale view is the node's fault only if another node has a fresh one.
                Ok(_) => {}
                Err(_) => state.record_failure(node),
            }
            result
        });
    }

    fn keep_answer(&mut self, read: Read<T>) {
        self.lagging_nodes.insert(read.node);
        let answers = self.newest.take().into_iter().chain([read]);
        self.newest = answers.max_by_key(|read| read.certificate.get_height());
    }
}
