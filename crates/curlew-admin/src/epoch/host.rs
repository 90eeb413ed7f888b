//! The coordinator's connection to one node or standby.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use curlew_client::Connector;
use curlew_client::table_sync::{download_table, fetch_verified_chunk};
use curlew_rpc::proto::cluster_files_client::ClusterFilesClient;
use curlew_rpc::proto::epochs_client::EpochsClient;
use curlew_rpc::proto::{self, COORDINATOR_TOKEN_KEY, MAX_RESPONSE_BYTES};
use curlew_rpc::transport::Channel;
use curlew_table::{ChunkRequest, Table};
use curlew_types::{
    AdministratorKey, Certificate, Cluster, CoordinatorToken, Decided, Height, NodeIndex, NodeInfo,
    NodeKey, WireRequest, decode_optional_certificate, encode_borsh, verify_pending_requests,
};
use futures::TryFutureExt;
use futures::future::select_ok;
use tonic::metadata::BinaryMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;

use super::calls::retry_call;

#[derive(Clone)]
pub struct Token(BinaryMetadataValue);

impl Interceptor for Token {
    fn call(
        &mut self,
        mut request: tonic::Request<()>,
    ) -> Result<tonic::Request<()>, tonic::Status> {
        request
            .metadata_mut()
            .insert_bin(COORDINATOR_TOKEN_KEY, self.0.clone());
        Ok(request)
    }
}

type NodeClient = EpochsClient<InterceptedService<Channel, Token>>;

#[derive(Clone)]
pub struct Host {
    pub name: String,
    pub channel: Channel,
    pub client: NodeClient,
    connector: Connector,
    api_address: SocketAddr,
    identity_key: NodeKey,
    /// `identity_key`, and the node's keys before each rotation.
    known_keys: BTreeSet<NodeKey>,
}

/// The verified description of a table that a host claims to hold.
pub struct PinnedTable {
    certificate: Option<Certificate>,
    pub height: Height,
    /// The host's votes in the table's epoch, if it has left that epoch.
    pub pending: Vec<WireRequest>,
}

/// Returns the node of `cluster` whose process becomes `member` in the next epoch.
pub fn find_predecessor(cluster: &Cluster, member: &NodeInfo) -> Option<NodeIndex> {
    // A new key with a current name and address is a key rotation.
    cluster.find_node(&member.identity_key).or_else(|| {
        cluster.get_all_nodes().iter().find(|node| {
            let node = cluster.get_node(*node);
            node.name == member.name && node.api_address == member.api_address
        })
    })
}

impl Host {
    pub fn new(
        channel: Channel,
        node: &NodeInfo,
        key: &AdministratorKey,
        connector: &Connector,
    ) -> Self {
        let cluster = connector.get_cluster();
        let earlier_nodes = (cluster.iter_epochs())
            .flat_map(|epoch| &epoch.get_file().nodes)
            .filter(|earlier| earlier.name == node.name && earlier.api_address == node.api_address);
        let token = encode_borsh(&CoordinatorToken::sign(key, cluster, &node.identity_key));
        let token = Token(BinaryMetadataValue::from_bytes(&token));
        Self {
            name: node.name.clone(),
            client: EpochsClient::with_interceptor(channel.clone(), token)
                .max_decoding_message_size(MAX_RESPONSE_BYTES),
            channel,
            connector: connector.clone(),
            api_address: node.api_address,
            identity_key: node.identity_key,
            known_keys: (earlier_nodes.chain([node]).map(|node| node.identity_key)).collect(),
        }
    }

    /// Fails unless this host runs. Returns the reason if TLS lets no call reach it.
    pub async fn find_tls_mismatch(&self) -> anyhow::Result<Option<String>> {
        let probes = self.known_keys.iter().map(|&key| {
            Box::pin(async move {
                let rejection = self.connector.probe_identity(self.api_address, key).await?;
                anyhow::Ok(match key == self.identity_key {
                    true => rejection,
                    false => Some("it presents the identity_key of an earlier epoch".into()),
                })
            })
        });
        Ok(select_ok(probes).await?.0)
    }

    pub async fn has_cluster_file(&self, epoch: u64) -> anyhow::Result<bool> {
        let mut client = ClusterFilesClient::new(self.channel.clone());
        let response = client
            .get_cluster_file(proto::GetClusterFileRequest {
                epoch,
                omits_file: false,
            })
            .await?;
        Ok(!response.get_ref().cluster_file.is_empty())
    }

    /// Sends the cluster files up to `cluster` that this host has missed.
    pub async fn send_missed_files(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let mut client = ClusterFilesClient::new(self.channel.clone());
        let (mut missed_files, mut later_count) = (Vec::new(), None);
        for cluster in Vec::from_iter(cluster.iter_epochs()) {
            if !self.has_cluster_file(cluster.get_epoch()).await? {
                missed_files.push(encode_borsh(cluster.get_file()).into());
            } else {
                later_count.get_or_insert(missed_files.len());
            }
        }
        // A host adds later files in ascending order, and earlier ones in descending order.
        missed_files[..later_count.unwrap_or_default()].reverse();
        for cluster_file in missed_files {
            client
                .add_cluster_file(proto::AddClusterFileRequest { cluster_file })
                .await?;
        }
        Ok(())
    }

    /// Returns `None` if this host holds no table.
    pub async fn pin_table(&self, cluster: &Cluster) -> anyhow::Result<Option<PinnedTable>> {
        let response = self
            .client
            .clone()
            .pin_table(proto::PinTableRequest {})
            .await?
            .into_inner();
        if !response.has_table {
            return Ok(None);
        }
        let (certificate, height) = decode_optional_certificate(&response.certificate, cluster)?;
        let pending: Vec<WireRequest> = borsh::from_slice(&response.pending)?;
        verify_pending_requests(&pending, cluster, height.epoch)?;
        Ok(Some(PinnedTable {
            certificate,
            height,
            pending,
        }))
    }

    /// Downloads what the lower table `held` lacks of `pinned`. `timeout` applies to each chunk.
    pub async fn download_table(
        &self,
        pinned: &PinnedTable,
        held: Option<&Decided>,
        cluster: &Cluster,
        timeout: Duration,
    ) -> anyhow::Result<Decided> {
        let cluster = cluster.select_epoch_number(pinned.height.epoch);
        let file = cluster.get_file();
        let root = (pinned.certificate.as_ref()).map_or(file.starting_root, |certificate| {
            certificate.get_header().root
        });
        // A table from before a tombstone collection may hold withdrawn routes.
        let table = held
            .filter(|held| held.get_height().epoch >= file.get_minimum_table_epoch())
            .map_or_else(Table::default, |held| held.get_table().clone());
        let call = |query| async {
            let request = proto::GetStartingChunkRequest { query };
            Ok((self.client.clone().get_pinned_chunk(request).await?)
                .into_inner()
                .chunk)
        };
        let fetch_chunk = |request: ChunkRequest| {
            retry_call(timeout, move || {
                fetch_verified_chunk(request.clone(), root, call).err_into()
            })
        };
        let table = download_table(table, fetch_chunk).await?;
        Ok(Decided::new(pinned.certificate.clone(), table, cluster)?)
    }
}
