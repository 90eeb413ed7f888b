//! The steps from a plan to the next epoch's unsigned cluster file.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use curlew_client::{Client, ViewWatch};
use curlew_rpc::proto::epochs_client::EpochsClient;
use curlew_rpc::proto::{self, COORDINATOR_TOKEN_KEY, CertifiedDelta, MAX_RESPONSE_BYTES};
use curlew_rpc::transport::Channel;
use curlew_storage::files;
use curlew_table::Table;
use curlew_types::{
    BootNonce, Cluster, ClusterFile, CoordinatorToken, NodeIndex, NodeKey, Seal, SealReplies,
    SignedSealReply, StartingTable, View, encode_borsh, encode_starting_root_proof,
    verify_requests,
};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::Instant;
use tonic::metadata::BinaryMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;

use super::EpochChangeOptions;
use super::calls::{
    RETRY_INTERVAL, build_quorum_error, collect_quorum, describe_failure, retry_call,
};
use super::signers::Signers;
use crate::{build_input_error, check_credential, read_backup};

/// Time that members beyond the quorum get to check the plan.
const CHECK_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// Time that members beyond the quorum get to store the starting table. It adds to the commit gap,
/// and a member that misses it only has to fetch the table from another.
const STORE_GRACE_PERIOD: Duration = Duration::from_millis(50);

/// A forced change waits this long for seal replies before it continues without a quorum.
const FORCED_SEAL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
struct Token(BinaryMetadataValue);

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

struct Member {
    client: NodeClient,
    is_standby: bool,
    /// Of the process that accepted the plan.
    boot_nonce: Option<BootNonce>,
}

pub struct Coordinator {
    cluster: Arc<Cluster>,
    plan: ClusterFile,
    /// By index in `cluster`.
    nodes: Vec<NodeClient>,
    /// By index in `plan`.
    members: Vec<Member>,
    /// The channels of `nodes` and `members`.
    channels: Vec<Channel>,
    views: watch::Receiver<View>,
    /// A table that the members already hold. They get only the difference from it.
    base_table: Table,
    is_forced: bool,
    timeout: Duration,
    report_progress: fn(String),
}

async fn forward_views(mut watch: ViewWatch, views: watch::Sender<View>) {
    while !views.is_closed() {
        match watch.wait_for_view().await {
            Ok(()) => drop(views.send_replace(watch.get_view().clone())),
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
}

impl Coordinator {
    /// Downloads the table and keeps following it.
    pub async fn connect(
        client: &Client,
        plan: &ClusterFile,
        signers: &Signers,
        options: &EpochChangeOptions,
    ) -> anyhow::Result<Self> {
        check_credential(client.get_connector().get_credential(), plan)?;
        let views = match &options.backup_file {
            Some(path) => watch::channel(read_backup(path, client.get_cluster())?).1,
            None => {
                let view_watch = client.watch_views().await?;
                let (sender, views) = watch::channel(view_watch.get_view().clone());
                tokio::spawn(forward_views(view_watch, sender));
                views
            }
        };
        let connector = client.get_connector();
        let cluster = connector.get_cluster().clone();
        if plan.previous_hash != Some(cluster.get_hash()) {
            return Err(build_input_error(format!(
                "the plan of epoch {} does not follow the current epoch {}: assemble it again",
                plan.epoch,
                cluster.get_epoch()
            )));
        }
        cluster
            .check_next_format_version(plan)
            .map_err(build_input_error)?;
        let key = signers.find_key(&cluster)?;
        let mut channels = Vec::new();
        let mut build_client = |channel: Channel, identity_key: &NodeKey| {
            channels.push(channel.clone());
            let token = encode_borsh(&CoordinatorToken::sign(key, &cluster, identity_key));
            EpochsClient::with_interceptor(channel, Token(BinaryMetadataValue::from_bytes(&token)))
                .max_decoding_message_size(MAX_RESPONSE_BYTES)
        };
        let (mut nodes, mut members) = (Vec::new(), Vec::new());
        for node in cluster.get_all_nodes().iter() {
            nodes.push(build_client(
                connector.connect_node(node)?,
                &cluster.get_node(node).identity_key,
            ));
        }
        for member in &plan.nodes {
            // A new key with a current name and address is a key rotation.
            let node = cluster
                .find_node(&member.identity_key)
                .map(usize::from)
                .or_else(|| {
                    cluster.get_file().nodes.iter().position(|node| {
                        node.name == member.name && node.api_address == member.api_address
                    })
                });
            let client = match node {
                Some(node) => nodes[node].clone(),
                None => build_client(
                    connector.connect_identity(member.api_address, member.identity_key)?,
                    &member.identity_key,
                ),
            };
            members.push(Member {
                client,
                is_standby: node.is_none(),
                boot_nonce: None,
            });
        }
        Ok(Self {
            cluster,
            plan: plan.clone(),
            nodes,
            members,
            channels,
            views,
            base_table: Table::default(),
            timeout: options.timeout,
            is_forced: options.is_forced,
            report_progress: options.report_progress,
        })
    }

    pub fn get_channels(&self) -> &[Channel] {
        &self.channels
    }

    fn build_delta(&self, view: &View) -> CertifiedDelta {
        CertifiedDelta {
            certificate: encode_borsh(view.get_certificate()).into(),
            delta: view.get_table().diff(&self.base_table).encode().into(),
        }
    }

    /// Checks the members' keys and gives the table to the new ones, while writes go on.
    pub async fn prepare_members(&mut self) -> anyhow::Result<()> {
        let plan = proto::CheckPlanRequest {
            plan: encode_borsh(&self.plan).into(),
            node: 0,
        };
        let checks = self.members.iter().zip(0..).map(|(member, node)| {
            let (mut client, request) = (
                member.client.clone(),
                proto::CheckPlanRequest {
                    node,
                    ..plan.clone()
                },
            );
            let timeout = self.timeout;
            async move {
                let response = tokio::time::timeout(timeout, client.check_plan(request)).await??;
                Ok(BootNonce::try_from(&response.get_ref().boot_nonce[..])?)
            }
        });
        let results = collect_quorum(
            "accepted the plan",
            &self.plan,
            CHECK_GRACE_PERIOD,
            checks,
            self.report_progress,
        )
        .await?;
        for (member, boot_nonce) in self.members.iter_mut().zip(&results) {
            member.boot_nonce = *boot_nonce;
        }
        // A node that cannot read the new format would be left out of the epoch.
        if self.plan.format_version > self.cluster.get_file().format_version
            && let Some(index) = results.iter().position(Option::is_none)
        {
            return Err(build_input_error(format!(
                "node {:?} did not accept a plan with format_version {}: start or upgrade it first",
                self.plan.nodes[index].name, self.plan.format_version
            )));
        }
        // An unchanged member may be down. A failure of a new key would cost fault tolerance unnoticed.
        let is_new =
            |node: &&curlew_types::NodeInfo| self.cluster.find_node(&node.identity_key).is_none();
        let failed = self
            .plan
            .nodes
            .iter()
            .zip(results)
            .filter(|(_, result)| result.is_none());
        if let Some(node) = failed.map(|(node, _)| node).find(is_new) {
            anyhow::bail!(
                "node {:?} has a new key, and did not accept the plan at api_address {}",
                node.name,
                node.api_address
            );
        }

        let starting_height = self.cluster.get_starting_height();
        let first_view = self
            .views
            .wait_for(|view| view.get_height() > starting_height);
        tokio::time::timeout(self.timeout, first_view)
            .await
            .context("the current epoch has certified no view")??;
        // The second pass sends what changed during the first.
        for _ in 0..2 {
            let view = self.views.borrow().clone();
            if self.members.iter().any(|member| member.is_standby) {
                self.load_standbys(&self.build_delta(&view)).await?;
            }
            self.base_table = view.get_table().clone();
        }
        Ok(())
    }

    async fn load_standbys(&self, delta: &CertifiedDelta) -> anyhow::Result<()> {
        let standbys = self
            .members
            .iter()
            .zip(&self.plan.nodes)
            .filter(|(member, _)| member.is_standby);
        let loads = standbys.map(|(member, node)| async move {
            let load = || async { Ok(member.client.clone().load_table(delta.clone()).await?) };
            (retry_call(self.timeout, load).await)
                .with_context(|| format!("node {:?} did not load the table", node.name))
        });
        try_join_all(loads).await.map(drop)
    }

    /// Seals the epoch, and has a quorum of the next one store the starting table.
    /// Writes the proof of its root to `proof_file`.
    pub async fn close_epoch(
        &self,
        seal: &Seal,
        proof_file: Option<&Path>,
    ) -> anyhow::Result<ClusterFile> {
        let mut replies = BTreeMap::new();
        let StartingTable {
            view,
            pending,
            table,
        } = self.seal_nodes(seal, &mut replies).await?;
        let starting_root = self.plan.compute_starting_root(&table);
        let request = &proto::StoreStartingTableRequest {
            raised_minimum_request_epoch: self.plan.get_raised_minimum_request_epoch(),
            decided: Some(self.build_delta(&view)),
            pending: encode_borsh(&pending).into(),
            starting_root: encode_borsh(&starting_root).into(),
        };
        let stores = self.members.iter().map(|member| {
            retry_call(self.timeout, move || async move {
                let response = member
                    .client
                    .clone()
                    .store_starting_table(request.clone())
                    .await?;
                Ok(BootNonce::try_from(&response.get_ref().boot_nonce[..])?)
            })
        });
        let boot_nonces = collect_quorum(
            "stored the starting table",
            &self.plan,
            STORE_GRACE_PERIOD,
            stores,
            self.report_progress,
        )
        .await?;
        if let Some(path) = proof_file {
            let proof = encode_starting_root_proof(&self.cluster, &view, &Vec::from_iter(replies));
            // Like a backup, it holds the whole table. No file names an earlier run's root yet.
            std::fs::remove_file(path).ok();
            files::write_secret(path, proof)?;
        }
        let mut file = ClusterFile {
            starting_root,
            ..self.plan.to_plan()
        };
        // Every new member is named, so none needs a fence, which would take a quorum of the others.
        for ((node, member), boot_nonce) in
            file.nodes.iter_mut().zip(&self.members).zip(boot_nonces)
        {
            node.boot_nonce = boot_nonce.or(member.boot_nonce);
        }
        Ok(file)
    }

    /// Leaves the replies that the result is built from in `signed_replies`.
    async fn seal_nodes(
        &self,
        seal: &Seal,
        signed_replies: &mut BTreeMap<NodeIndex, SignedSealReply>,
    ) -> anyhow::Result<StartingTable> {
        let (started_at, request) = (
            Instant::now(),
            &proto::SealRequest {
                seal: encode_borsh(seal).into(),
            },
        );
        let timeout = if self.is_forced {
            FORCED_SEAL_TIMEOUT
        } else {
            self.timeout
        };
        let ask_node = |node, delay| async move {
            tokio::time::sleep(delay).await;
            let timeout = timeout.saturating_sub(started_at.elapsed());
            (
                node,
                retry_call(timeout, || self.fetch_reply(node, request.clone())).await,
            )
        };
        let mut calls: FuturesUnordered<_> = self
            .cluster
            .get_all_nodes()
            .iter()
            .map(|node| ask_node(node, Duration::ZERO))
            .collect();
        let (mut replies, mut failures) = (SealReplies::default(), Vec::new());
        while let Some((node, result)) = calls.next().await {
            match result {
                Ok(signed) => {
                    replies.insert(node, signed.reply.clone());
                    signed_replies.insert(node, signed);
                }
                Err(error) => failures.push(format!(
                    "{:?}: {}",
                    self.cluster.get_node(node).name,
                    describe_failure(&error)
                )),
            }
            let view = self.views.borrow().clone();
            let discard = |node| {
                signed_replies.remove(&node);
                calls.push(ask_node(node, RETRY_INTERVAL));
            };
            if let Some(starting_table) = replies.build_starting_table(
                &self.cluster,
                self.cluster.get_quorum(),
                view,
                discard,
            ) {
                (self.report_progress)(format!(
                    "a quorum is sealed after {} ms",
                    started_at.elapsed().as_millis()
                ));
                return Ok(starting_table);
            }
        }
        let view = self.views.borrow().clone();
        if self.is_forced
            && let Some(starting_table) = replies.build_starting_table(&self.cluster, 0, view, drop)
        {
            (self.report_progress)(format!(
                "warning: forced with {} of {} seal replies: updates saved after height {} may be lost",
                replies.get_count(),
                self.cluster.get_quorum(),
                starting_table.view.get_height()
            ));
            return Ok(starting_table);
        }
        Err(build_quorum_error(
            "answered the seal",
            self.cluster.get_file(),
            replies.get_count(),
            &failures,
        ))
    }

    /// Returns the verified reply of `node`, once `views` has reached its certificate.
    async fn fetch_reply(
        &self,
        node: NodeIndex,
        request: proto::SealRequest,
    ) -> anyhow::Result<SignedSealReply> {
        let response = self.nodes[usize::from(node)].clone().seal(request).await?;
        let signed: SignedSealReply = borsh::from_slice(&response.get_ref().reply)?;
        signed.verify_signature(&self.cluster, node)?;
        let (cluster, pending) = (self.cluster.clone(), signed.reply.pending.clone());
        tokio::task::spawn_blocking(move || verify_requests(pending, &cluster)).await??;
        // A forged height only delays this reply: the view that reaches it is verified.
        self.views
            .clone()
            .wait_for(|view| view.get_height() >= signed.reply.decided_height)
            .await?;
        Ok(signed)
    }
}
