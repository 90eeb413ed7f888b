//! The calls that feed [`Closing`], while writes are stopped.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use curlew_rpc::proto;
use curlew_table::Delta;
use curlew_types::{
    BootNonce, ClusterFile, NodeIndex, NodeInfo, Seal, SignedSealReply, StartingTable,
    compute_quorum, encode_borsh, encode_starting_root_proof,
};
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::Instant;

use super::calls::{RETRY_INTERVAL, build_quorum_error, describe_failure, retry_call, send_file};
use super::closing::Closing;
use super::coordinator::{Coordinator, FetchedReply, build_reachable_node_error};
use super::table_discovery::UNREACHABLE_TIMEOUT;

/// Yields whether a member has accepted the cluster file through `CompletePlan`.
pub type PlanCompletion = Shared<BoxFuture<'static, bool>>;

pub struct SealedEpoch<'a> {
    coordinator: &'a Coordinator,
    closing: Closing,
    request: proto::SealRequest,
    started_at: Instant,
    /// The seals without a reply yet. One beyond the quorum can still show that its sender is a holder.
    calls: FuturesUnordered<BoxFuture<'a, (NodeIndex, anyhow::Result<FetchedReply>)>>,
    /// Those that have built the starting table.
    signed_replies: BTreeMap<NodeIndex, SignedSealReply>,
    pub has_quorum: bool,
}

impl<'a> SealedEpoch<'a> {
    /// Seals a quorum, or in a forced change every reachable node, and joins their replies.
    pub async fn seal_nodes(
        coordinator: &'a Coordinator,
        closing: Closing,
        seal: &Seal,
    ) -> anyhow::Result<Self> {
        let mut sealed = Self {
            coordinator,
            closing,
            request: proto::SealRequest {
                seal: encode_borsh(seal).into(),
                is_forced: coordinator.is_forced,
            },
            started_at: Instant::now(),
            calls: FuturesUnordered::new(),
            signed_replies: BTreeMap::new(),
            has_quorum: true,
        };
        for node in coordinator.cluster.get_all_nodes().iter() {
            sealed.start_call(node, Duration::ZERO);
        }
        sealed.collect_replies().await?;
        Ok(sealed)
    }

    fn start_call(&mut self, node: NodeIndex, delay: Duration) {
        let (coordinator, request) = (self.coordinator, self.request.clone());
        let timeout = match coordinator.is_forced && coordinator.is_unreachable(node) {
            true => UNREACHABLE_TIMEOUT,
            false => coordinator.timeout,
        };
        let timeout = timeout.saturating_sub(self.started_at.elapsed() + delay);
        self.calls.push(Box::pin(async move {
            tokio::time::sleep(delay).await;
            let fetch_reply = || coordinator.fetch_reply(node, request.clone());
            (node, retry_call(timeout, fetch_reply).await)
        }));
    }

    fn handle_reply(&mut self, node: NodeIndex, fetched: FetchedReply) {
        let Some(signed) = fetched.signed else { return };
        if self.closing.get_starting_table().is_none() {
            self.signed_replies.insert(node, signed);
        }
        let view = self.coordinator.get_view();
        let outdated = (self.closing).handle_reply(node, fetched.reply, fetched.boot_nonce, view);
        for node in outdated.iter() {
            self.signed_replies.remove(&node);
            self.start_call(node, RETRY_INTERVAL);
        }
    }

    async fn collect_replies(&mut self) -> anyhow::Result<()> {
        let (coordinator, cluster) = (self.coordinator, &self.coordinator.cluster);
        // Also of the replies that count toward no quorum.
        let mut pending_by_node = BTreeMap::new();
        let (mut failures, mut reachable_node_error) = (Vec::new(), None);
        while let Some((node, result)) = self.calls.next().await {
            match result {
                Ok(fetched) => {
                    pending_by_node.insert(node, fetched.reply.pending.clone());
                    self.handle_reply(node, fetched);
                }
                Err(error) => {
                    let (host, failure) =
                        (coordinator.get_node_host(node), describe_failure(&error));
                    if !coordinator.is_unreachable(node) && !pending_by_node.contains_key(&node) {
                        reachable_node_error = Some(build_reachable_node_error(host, &failure));
                    }
                    failures.push(format!("{:?}: {failure}", host.name));
                }
            }
            if self.closing.get_starting_table().is_some() {
                let elapsed_ms = self.started_at.elapsed().as_millis();
                (coordinator.report_progress)(format!("a quorum is sealed after {elapsed_ms} ms"));
                return Ok(());
            }
        }
        let reply_count = self.closing.get_reply_count();
        if !coordinator.is_forced {
            let file = cluster.get_file();
            return Err(build_quorum_error(
                "answered the seal",
                file,
                reply_count,
                &failures,
            ));
        }
        reachable_node_error.map_or(Ok(()), Err)?;
        let view = coordinator.get_view();
        (coordinator.report_progress)(format!(
            "warning: forced with {reply_count} of {} seal replies: updates saved after height {} may be lost",
            cluster.get_quorum(),
            view.get_height()
        ));
        let collected = coordinator.collected_requests.get(&view.get_height().epoch);
        let requests = pending_by_node.values().chain(collected).flatten();
        self.closing.force_start(view, requests);
        self.has_quorum = false;
        Ok(())
    }

    pub fn get_starting_table(&self) -> &StartingTable {
        (self.closing.get_starting_table()).expect("seal_nodes has built the starting table")
    }

    pub fn encode_proof(&self) -> Vec<u8> {
        let replies = Vec::from_iter(self.signed_replies.clone());
        let view = &self.get_starting_table().view;
        encode_starting_root_proof(&self.coordinator.cluster, view, &replies)
    }

    /// Waits until a quorum of the next epoch holds the starting table. Returns the unsigned cluster file.
    pub async fn store_starting_table(&mut self) -> anyhow::Result<ClusterFile> {
        let (coordinator, plan) = (self.coordinator, &self.coordinator.plan);
        let store_table = |member, request: proto::StoreStartingTableRequest| async move {
            let call = || async {
                let mut client = coordinator.get_member_host(member).client.clone();
                let response = client.store_starting_table(request.clone()).await?;
                Ok(BootNonce::try_from(&response.get_ref().boot_nonce[..])?)
            };
            (member, retry_call(coordinator.timeout, call).await)
        };
        let mut stores = FuturesUnordered::new();
        if self.closing.get_holders().len() < compute_quorum(plan.nodes.len()) {
            stores.extend((0..plan.nodes.len() as NodeIndex).filter_map(|member| {
                Some(store_table(
                    member,
                    self.closing.build_store_request(member)?,
                ))
            }));
        }
        let mut failures = Vec::new();
        loop {
            let holder_count = self.closing.get_holders().len();
            if let Some(file) = self.closing.build_file() {
                (coordinator.report_progress)(format!(
                    "{holder_count} of {} nodes hold the starting table after {} ms",
                    plan.nodes.len(),
                    self.started_at.elapsed().as_millis()
                ));
                return Ok(file);
            }
            tokio::select! {
                Some((node, result)) = self.calls.next() => {
                    result.into_iter().for_each(|fetched| self.handle_reply(node, fetched));
                }
                stored = stores.next() => match stored {
                    Some((member, Ok(boot_nonce))) => self.closing.handle_stored(member, boot_nonce),
                    Some((member, Err(error))) => {
                        let name = &plan.nodes[usize::from(member)].name;
                        failures.push(format!("{name:?}: {}", describe_failure(&error)));
                    }
                    None => {
                        let step = "stored the starting table";
                        return Err(build_quorum_error(step, plan, holder_count, &failures));
                    }
                },
            }
        }
    }

    /// Returns the starting tables that the calls of [`Self::send_file`] give `member`, until one succeeds.
    fn list_table_attempts(
        &self,
        member: NodeIndex,
    ) -> Vec<Option<proto::StoreStartingTableRequest>> {
        let Some(request) = self.closing.build_store_request(member) else {
            return vec![None];
        };
        let mut attempts = vec![Some(request.clone())];
        // A member whose seal reply is still on its way has most likely decided the view.
        if self.closing.is_reply_missing(member) {
            let decided = (request.decided).map(|decided| proto::CertifiedDelta {
                delta: Delta::default().encode().into(),
                ..decided
            });
            attempts.insert(
                0,
                Some(proto::StoreStartingTableRequest { decided, ..request }),
            );
        }
        attempts
    }

    /// Sends the signed `file` over the open connections, since handshakes would add two round trips to
    /// the commit gap. If `has_sent_plan`, each member first gets only what its plan lacks, with the
    /// starting table if it may need that. Returns those calls by member.
    pub fn send_file(
        &self,
        file: &ClusterFile,
        has_sent_plan: bool,
    ) -> BTreeMap<NodeIndex, PlanCompletion> {
        let (coordinator, mut completions) = (self.coordinator, BTreeMap::new());
        let (cluster_file, timeout) = (Bytes::from(encode_borsh(file)), coordinator.timeout);
        let encode_nonce =
            |node: &NodeInfo| Bytes::from_iter(node.boot_nonce.into_iter().flatten());
        let request = proto::CompletePlanRequest {
            starting_root: encode_borsh(&file.starting_root).into(),
            starting_lease_clock_ms: file.starting_lease_clock_ms,
            boot_nonces: file.nodes.iter().map(encode_nonce).collect(),
            signatures: encode_borsh(&file.signatures).into(),
            starting_table: None,
        };
        for (host, member) in coordinator.iter_hosts() {
            let completion = member.filter(|_| has_sent_plan).map(|member| {
                let (mut client, mut request) = (host.client.clone(), request.clone());
                let attempts = self.list_table_attempts(member);
                let calls = async move {
                    for starting_table in attempts {
                        request.starting_table = starting_table;
                        if client.complete_plan(request.clone()).await.is_ok() {
                            return true;
                        }
                    }
                    false
                };
                let completion =
                    tokio::time::timeout(timeout, calls).map(|result| result == Ok(true));
                (completions
                    .entry(member)
                    .or_insert(completion.boxed().shared()))
                .clone()
            });
            tokio::spawn(send_file(
                host.channel.clone(),
                cluster_file.clone(),
                completion,
                timeout,
            ));
        }
        completions
    }
}
