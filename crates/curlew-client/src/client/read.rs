//! Reads with proof. A read is never below a read or receipt that ended before it started.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{self, MAX_RESPONSE_BYTES};
use curlew_rpc::transport::Channel;
use curlew_table::{
    Candidate, DEFAULT_ORIGIN_ID, Entry, OriginId, Prefix, Proof, Record, SelectionInputs,
    VerifiedProof,
};
use curlew_types::{
    Certificate, Cluster, Height, Labels, NodeIndex, NodeSet, OriginStates, ReaderProfile,
    Selector, WireCertificate,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tonic::{Response, Status};

use super::attempts::Attempts;
use super::failure::{FailureTally, NodeFailure};
use super::floor::Durability;
use super::selector::{NodeSelector, Selection};
use super::{Client, get_unix_time_us};
use crate::{Error, Result};

/// Limit on one read.
pub(super) const READ_TIMEOUT: Duration = Duration::from_millis(2500);
/// Time without a usable answer before more nodes are asked.
const FAILOVER_DELAY: Duration = Duration::from_millis(200);
/// Nodes in the first failover. Each later one asks twice as many.
const FAILOVER_NODE_COUNT: usize = 5;
/// A healthy cluster certifies a view every 250 ms, so an older one starts a search for a newer one.
const STALE_AGE: Duration = Duration::from_millis(1500);
/// Limit on that search: a new connection and one call, at a round trip of 180 ms.
const SEARCH_TIMEOUT: Duration = Duration::from_millis(600);
/// After a search that found only stale views, such views are accepted at once for this long.
const SEARCH_INTERVAL: Duration = Duration::from_secs(2);
/// Pause before asking a node again that was below the minimum height.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A value proven against a certified view.
#[derive(Clone, Debug)]
pub struct Read<T> {
    pub value: T,
    pub certificate: Certificate,
    /// The node that answered.
    pub node: NodeIndex,
}

impl<T> Read<T> {
    pub fn map_value<U>(self, map: impl FnOnce(T) -> U) -> Read<U> {
        Read {
            value: map(self.value),
            certificate: self.certificate,
            node: self.node,
        }
    }
}

/// All candidates of some prefixes, and the function that selects among them.
#[derive(Clone, Debug)]
pub struct ProvenCandidates {
    /// It knows only the leases and drains that affect `candidates`.
    pub selector: Selector,
    pub candidates: Vec<(Prefix, Vec<Candidate>)>,
}

impl ProvenCandidates {
    /// Returns the selected entry of each prefix.
    pub fn select_entries(&self) -> Vec<Option<Entry>> {
        (self.candidates.iter())
            .map(|(_, candidates)| Some(self.selector.select_entry(candidates)?.entry))
            .collect()
    }

    /// For the result of [`Client::lookup_candidates`].
    pub fn find_longest_match(self) -> Option<(Prefix, Entry)> {
        let (prefix, selected) = self.selector.find_longest_match(self.candidates)?;
        Some((prefix, selected.entry))
    }
}

/// What all reads of one client share.
pub struct ReadState {
    selector: Mutex<NodeSelector>,
    /// The best height and the end of the last search that found only stale views.
    last_search: Mutex<Option<(Height, Instant)>>,
}

impl ReadState {
    pub fn new(selector: NodeSelector) -> Self {
        Self {
            selector: Mutex::new(selector),
            last_search: Mutex::default(),
        }
    }

    fn is_fresh_enough(&self, certificate: &Certificate) -> bool {
        certificate.get_age(get_unix_time_us()) <= STALE_AGE
            || self.last_search.lock().is_some_and(|(height, ended_at)| {
                certificate.get_height() >= height && ended_at.elapsed() < SEARCH_INTERVAL
            })
    }
}

impl Client {
    /// Returns this client's region with `labels`.
    pub fn build_reader_profile(&self, labels: Labels) -> ReaderProfile {
        let connector = self.get_connector();
        let regions = &connector.get_cluster().get_file().regions;
        ReaderProfile {
            region: regions.get(connector.get_region()).cloned(),
            labels,
        }
    }

    /// Reads the selected entry of exactly `prefix`. A withdrawn prefix has an entry without a route.
    pub async fn read_prefix(&self, prefix: Prefix) -> Result<Read<Option<Entry>>> {
        let read = self.read_prefixes(&[prefix]).await?;
        Ok(read.map_value(|mut entries| entries.pop().flatten()))
    }

    /// Reads the selected entries of `prefixes`, in their order, from one view.
    pub async fn read_prefixes(&self, prefixes: &[Prefix]) -> Result<Read<Vec<Option<Entry>>>> {
        let read = self.read_candidates(prefixes, Labels::new()).await?;
        Ok(read.map_value(|proven| proven.select_entries()))
    }

    /// Reads the longest prefix that contains `address` and has a route, with its selected entry.
    pub async fn lookup_address(&self, address: IpAddr) -> Result<Read<Option<(Prefix, Entry)>>> {
        let read = self.lookup_candidates(address, Labels::new()).await?;
        Ok(read.map_value(ProvenCandidates::find_longest_match))
    }

    /// Reads the candidates of `prefixes`, in their order, for a reader with `labels`.
    pub async fn read_candidates(
        &self,
        prefixes: &[Prefix],
        labels: Labels,
    ) -> Result<Read<ProvenCandidates>> {
        let shared_prefixes: Arc<[Prefix]> = prefixes.into();
        let read_inputs =
            move |proof: VerifiedProof| proof.read_selection(shared_prefixes.iter().copied());
        let read = self.get_entries(build_entries_request(prefixes), read_inputs);
        Ok(self.build_selector(read.await?, labels))
    }

    /// Reads the candidates that [`Selector::find_longest_match`] needs for `address`.
    pub async fn lookup_candidates(
        &self,
        address: IpAddr,
        labels: Labels,
    ) -> Result<Read<ProvenCandidates>> {
        let call = move |mut views: ViewsClient<Channel>, minimum_height| async move {
            let request = proto::LookupAddressRequest {
                address: address.to_string(),
                minimum_height,
                include_routes: false,
            };
            views.lookup_address(request).await
        };
        let read_inputs = move |proof: VerifiedProof| proof.read_lookup(address);
        Ok(self.build_selector(self.read_with_proof(call, read_inputs).await?, labels))
    }

    /// Reads the unselected entries that one origin has for `prefixes`, in their order.
    pub async fn read_origin_entries(
        &self,
        origin_id: OriginId,
        prefixes: &[Prefix],
    ) -> Result<Read<Vec<Option<Entry>>>> {
        let request = proto::GetEntriesRequest {
            origin_id: Some(origin_id.into()),
            ..build_entries_request(prefixes)
        };
        let shared_prefixes: Arc<[Prefix]> = prefixes.into();
        let read_entries = move |proof: VerifiedProof| {
            (shared_prefixes.iter())
                .map(|prefix| proof.get_origin_entry(prefix, origin_id))
                .collect::<Result<Vec<_>, _>>()
        };
        let read = self.get_entries(request, read_entries).await?;
        if origin_id == DEFAULT_ORIGIN_ID {
            let pairs = prefixes.iter().zip(&read.value);
            self.observe_entries(
                pairs.filter_map(|(prefix, entry)| Some((*prefix, entry.as_ref()?))),
            );
        }
        Ok(read)
    }

    /// Reads the lease clock, each origin's lease and drain, and the drained next hops.
    pub async fn read_origin_states(&self) -> Result<Read<OriginStates>> {
        let read = self.read_controls().await?;
        let cluster = self.get_cluster_of(&read.certificate);
        Ok(read.map_value(|controls| OriginStates::new(cluster, &controls)))
    }

    pub(crate) async fn read_controls(&self) -> Result<Read<Vec<Record>>> {
        let request = proto::GetEntriesRequest {
            prove_controls: true,
            ..Default::default()
        };
        // The nodes of release 0.4.0 ignore that field, but only run the earlier formats.
        if !self.get_cluster().get_file().supports_origins() {
            let read = self.read_certificate().await?;
            if !self.get_cluster().get_file().supports_origins() {
                return Ok(read.map_value(|()| Vec::new()));
            }
        }
        (self.get_entries(request, |proof| proof.list_controls())).await
    }

    /// Returns the epoch of a `certificate` that this client has verified.
    pub fn get_cluster_of(&self, certificate: &Certificate) -> &Cluster {
        (self.get_cluster()).select_epoch(certificate.get_header().cluster_hash)
    }

    fn build_selector(
        &self,
        read: Read<SelectionInputs>,
        labels: Labels,
    ) -> Read<ProvenCandidates> {
        self.observe_entries(
            read.value
                .candidates
                .iter()
                .filter_map(|(prefix, candidates)| {
                    let (_, entry) = candidates
                        .first()
                        .filter(|(id, _)| *id == DEFAULT_ORIGIN_ID)?;
                    Some((*prefix, entry))
                }),
        );
        let (cluster, reader) = (
            self.get_cluster_of(&read.certificate),
            self.build_reader_profile(labels),
        );
        read.map_value(|inputs| ProvenCandidates {
            selector: Selector::new(cluster, &reader, &inputs.controls),
            candidates: inputs.candidates,
        })
    }

    async fn get_entries<T: Send + 'static>(
        &self,
        request: proto::GetEntriesRequest,
        extract_value: impl FnOnce(VerifiedProof) -> curlew_table::Result<T> + Clone + Send + 'static,
    ) -> Result<Read<T>> {
        let call = move |mut views: ViewsClient<Channel>, minimum_height| async move {
            let request = proto::GetEntriesRequest {
                minimum_height,
                ..request
            };
            views.get_entries(request).await
        };
        self.read_with_proof(call, extract_value).await
    }

    /// `call` asks one node for a certificate and a proof. Once both are verified,
    /// `extract_value` takes the answer from the proof.
    async fn read_with_proof<T, F>(
        &self,
        call: impl FnOnce(ViewsClient<Channel>, Option<proto::ViewHeight>) -> F + Clone + Send + 'static,
        extract_value: impl FnOnce(VerifiedProof) -> curlew_table::Result<T> + Clone + Send + 'static,
    ) -> Result<Read<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<Response<proto::ProofResponse>, Status>> + Send,
    {
        self.run_read(move |client, node, minimum_height| {
            let (call, extract_value) = (call.clone(), extract_value.clone());
            let call =
                move |channel| call(build_views_client(channel), Some(minimum_height.into()));
            let verify_proof = move |wire: WireCertificate, proof: Proof| {
                Ok(extract_value(proof.verify(&wire.header.root)?)?)
            };
            async move {
                let response = client.0.pool.call_node(node, call).await?;
                let (certificate, value) = client
                    .verify_response(node, &response.certificate, response.proof, verify_proof)
                    .await?;
                Ok(Read {
                    value,
                    certificate,
                    node,
                })
            }
        })
        .await
    }

    /// Reads the certificate of a recent view.
    pub async fn read_certificate(&self) -> Result<Read<()>> {
        let read = self.run_read(Self::fetch_certificate).await?;
        Ok(Read {
            value: (),
            certificate: read.certificate,
            node: read.node,
        })
    }

    /// Runs [`Self::search_nodes`] at or above the height floor, and raises the floor to its result.
    async fn run_read<T, F>(
        &self,
        fetch: impl Fn(Client, NodeIndex, Height) -> F,
    ) -> Result<Read<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<Read<T>, NodeFailure>> + Send + 'static,
    {
        let record = self.0.floor.get_record()?;
        let minimum_height = if record.is_complete {
            record.height
        } else {
            // Every read that the file has lost is at or below a fresh one.
            let read = Box::pin(self.read_fresh_certificate()).await;
            let read = read.map_err(|error| match error {
                Error::Unavailable(reason) => Error::Unavailable(format!(
                    "the height file in state_directory has lost its contents, and {reason}"
                )),
                _ => error,
            })?;
            read.certificate.get_height()
        };
        let read = self.search_nodes(minimum_height, fetch).await?;
        self.0
            .floor
            .raise_height(read.certificate.get_height(), Durability::Synced)
            .await?;
        Ok(read)
    }

    /// Calls `fetch` with a client, a node and `minimum_height`, until an answer is acceptable.
    pub(super) async fn search_nodes<T, F>(
        &self,
        minimum_height: Height,
        fetch: impl Fn(Client, NodeIndex, Height) -> F,
    ) -> Result<Read<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<Read<T>, NodeFailure>> + Send + 'static,
    {
        loop {
            let client = self.get_newest();
            let search = Search {
                client,
                fetch: |node| fetch(client.clone(), node, minimum_height),
                minimum_height,
                attempts: Attempts::new(Instant::now() + READ_TIMEOUT),
                failures: FailureTally::new(&client.0.connector),
                lagging_nodes: NodeSet::default(),
                newest: None,
            };
            let result = search.find_answer().await;
            // Removed nodes serve no views, but they hold the next cluster file.
            if result.is_ok()
                || !client
                    .poll_epochs(Instant::now() + FAILOVER_DELAY * 2)
                    .await
            {
                return result;
            }
        }
    }
}

fn build_entries_request(prefixes: &[Prefix]) -> proto::GetEntriesRequest {
    proto::GetEntriesRequest {
        prefixes: prefixes.iter().map(Prefix::to_string).collect(),
        ..Default::default()
    }
}

pub(super) fn build_views_client(channel: Channel) -> ViewsClient<Channel> {
    ViewsClient::new(channel).max_decoding_message_size(MAX_RESPONSE_BYTES)
}

/// One read's search for a node with a recent view.
struct Search<'a, T, Fetch> {
    client: &'a Client,
    fetch: Fetch,
    minimum_height: Height,
    attempts: Attempts<Read<T>>,
    failures: FailureTally,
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
    async fn find_answer(mut self) -> Result<Read<T>> {
        let state = &self.client.0.reads;
        let Selection { primary, probe } = state.selector.lock().select_primary(Instant::now());
        std::iter::once(primary)
            .chain(probe)
            .for_each(|node| self.ask_node(node, None));
        let mut failover_at = Instant::now() + FAILOVER_DELAY;
        let mut failover_node_count = FAILOVER_NODE_COUNT;
        // Set once a stale but acceptable answer has arrived.
        let mut search_deadline: Option<Instant> = None;

        while !self.attempts.is_expired()
            && search_deadline.is_none_or(|deadline| Instant::now() < deadline)
        {
            let wake_at = search_deadline.map_or(failover_at, |deadline| deadline.min(failover_at));
            let completion = self.attempts.wait_for_completion(wake_at).await;
            let is_failover_due = completion.as_ref().is_none_or(|(node, _)| {
                *node == primary && failover_node_count == FAILOVER_NODE_COUNT
            });
            match completion {
                Some((node, Ok(read))) if read.certificate.get_height() < self.minimum_height => {
                    self.keep_answer(read);
                    self.ask_node(node, Some(POLL_INTERVAL));
                }
                Some((node, Ok(read))) if state.is_fresh_enough(&read.certificate) => {
                    self.record_failures(self.lagging_nodes - NodeSet::from_node(node));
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
                None => {
                    self.record_failures(self.attempts.running_nodes & NodeSet::from_node(primary))
                }
            }
            if is_failover_due || self.attempts.running_nodes.is_empty() {
                let nodes = state
                    .selector
                    .lock()
                    .select_alternatives(failover_node_count, self.attempts.started_nodes);
                nodes.into_iter().for_each(|node| self.ask_node(node, None));
                failover_node_count = failover_node_count.saturating_mul(2);
                failover_at = Instant::now() + FAILOVER_DELAY;
            }
            if self.attempts.running_nodes.is_empty() {
                break;
            }
        }

        let read = self.newest.ok_or_else(|| self.failures.build_error())?;
        let newest_height = read.certificate.get_height();
        if newest_height < self.minimum_height {
            return Err(Error::Behind {
                newest_height,
                minimum_height: self.minimum_height,
            });
        }
        *state.last_search.lock() = Some((newest_height, Instant::now()));
        Ok(read)
    }

    fn ask_node(&mut self, node: NodeIndex, delay: Option<Duration>) {
        let (client, fetch) = (self.client.clone(), (self.fetch)(node));
        self.attempts.start_attempt(node, async move {
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            let sent_at = Instant::now();
            let result = fetch.await;
            let (state, now) = (&client.0.reads, Instant::now());
            match &result {
                Ok(read) if state.is_fresh_enough(&read.certificate) => state
                    .selector
                    .lock()
                    .record_success(node, Some(now - sent_at), now),
                // A stale view is the node's fault only if another node has a fresh one.
                Ok(_) => {}
                Err(_) => state.selector.lock().record_failure(node, now),
            }
            result
        });
    }

    fn keep_answer(&mut self, read: Read<T>) {
        self.lagging_nodes.insert(read.node);
        self.newest = self
            .newest
            .take()
            .into_iter()
            .chain([read])
            .max_by_key(|read| read.certificate.get_height());
    }

    fn record_failures(&self, nodes: NodeSet) {
        nodes.iter().for_each(|node| {
            self.client
                .0
                .reads
                .selector
                .lock()
                .record_failure(node, Instant::now())
        });
    }
}
