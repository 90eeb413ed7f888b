//! Reads with proof. A read is never below a read or receipt that ended before it started.

use std::net::IpAddr;
use std::sync::Arc;

use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{self, MAX_RESPONSE_BYTES};
use curlew_rpc::transport::Channel;
use curlew_table::{
    Candidate, DEFAULT_ORIGIN_ID, Entry, OriginId, Prefix, Proof, Record, SelectionInputs,
    VerifiedProof,
};
use curlew_types::{
    Certificate, Cluster, Height, Labels, NodeIndex, OriginStates, ReaderProfile, Selector,
    WireCertificate,
};
use tonic::{Response, Status};

use super::Client;
use super::minimum_read_height::Durability;
use crate::failure::NodeFailure;
use crate::{Error, Result};

/// Limit on a response without a proof. Those are asked of all nodes at once, and tonic reserves
/// memory as soon as a node declares a length.
const MAX_CERTIFICATE_RESPONSE_BYTES: usize = 4 << 10;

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

impl Client {
    /// Returns this client's region with `labels`.
    pub fn build_reader_profile(&self, labels: Labels) -> ReaderProfile {
        ReaderProfile {
            region: self.get_connector().get_reader_region().map(String::from),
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
        Ok(self.build_selector(self.read_with_proof(1, call, read_inputs).await?, labels))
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
        let prefix_count = request.prefixes.len();
        let call = move |mut views: ViewsClient<Channel>, minimum_height| async move {
            let request = proto::GetEntriesRequest {
                minimum_height,
                ..request
            };
            views.get_entries(request).await
        };
        self.read_with_proof(prefix_count, call, extract_value)
            .await
    }

    /// `call` asks one node for a certificate and a proof. Once both are verified,
    /// `extract_value` takes the answer from the proof.
    async fn read_with_proof<T, F>(
        &self,
        prefix_count: usize,
        call: impl FnOnce(ViewsClient<Channel>, Option<proto::ViewHeight>) -> F + Clone + Send + 'static,
        extract_value: impl FnOnce(VerifiedProof) -> curlew_table::Result<T> + Clone + Send + 'static,
    ) -> Result<Read<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<Response<proto::ProofResponse>, Status>> + Send,
    {
        self.run_read(prefix_count, move |client, node, minimum_height| {
            let (call, extract_value) = (call.clone(), extract_value.clone());
            let call = move |channel| {
                let views = ViewsClient::new(channel).max_decoding_message_size(MAX_RESPONSE_BYTES);
                call(views, Some(minimum_height.into()))
            };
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
        let read = self.run_read(0, Self::fetch_certificate).await?;
        Ok(Read {
            value: (),
            certificate: read.certificate,
            node: read.node,
        })
    }

    /// Runs [`Self::search_nodes`] at or above the minimum read height, and raises that to its result.
    async fn run_read<T, F>(
        &self,
        prefix_count: usize,
        fetch: impl Fn(Client, NodeIndex, Height) -> F,
    ) -> Result<Read<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<Read<T>, NodeFailure>> + Send + 'static,
    {
        let record = self.0.minimum_read_height.get_record()?;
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
        let read = self
            .search_nodes(minimum_height, prefix_count, fetch)
            .await?;
        self.0
            .minimum_read_height
            .raise_height(read.certificate.get_height(), Durability::Synced)
            .await?;
        Ok(read)
    }
}

fn build_entries_request(prefixes: &[Prefix]) -> proto::GetEntriesRequest {
    proto::GetEntriesRequest {
        prefixes: prefixes.iter().map(Prefix::to_string).collect(),
        ..Default::default()
    }
}

pub(super) async fn request_certificate(
    channel: Channel,
    minimum_height: Option<Height>,
) -> Result<Response<proto::GetCertificateResponse>, Status> {
    let minimum_height = minimum_height.map(Into::into);
    (ViewsClient::new(channel).max_decoding_message_size(MAX_CERTIFICATE_RESPONSE_BYTES))
        .get_certificate(proto::GetCertificateRequest { minimum_height })
        .await
}
