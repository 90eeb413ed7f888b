//! The coordinator's hosts and view, and its steps before the seal.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Context;
use curlew_client::{Client, ViewWatch};
use curlew_rpc::proto::{self, CertifiedDelta};
use curlew_table::{PreparedCollection, Table};
use curlew_types::{
    BootNonce, Cluster, ClusterFile, Decided, NodeIndex, NodeSet, Seal, SealReply, SignedSealReply,
    TermVote, WireTermCertificate, combine_planned_term, compute_quorum, encode_borsh,
    find_common_term, verify_requests,
};
use futures::future::{join_all, try_join_all};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::EpochChangeOptions;
use super::calls::{RETRY_INTERVAL, build_quorum_error, collect_quorum, retry_call};
use super::closing::{Member, Preparation, build_delta};
use super::collected::load_collected;
use super::host::{Host, find_predecessor};
use super::signers::Signers;
use super::table_discovery::{
    HostState, RequestsByEpoch, ReturnMonitor, discover_tables, is_reachable, probe_hosts,
};
use super::unreachable_nodes::{
    add_nodes_of_earlier_epochs, assign_callers, fetch_unreachable_nodes,
};
use crate::{Error, build_input_error, check_credential, read_backup};

/// Time that members beyond the quorum get to check the plan.
const CHECK_GRACE_PERIOD: Duration = Duration::from_secs(3);

pub struct Coordinator {
    pub cluster: Arc<Cluster>,
    pub plan: ClusterFile,
    /// The nodes of `cluster` by index, and then the standbys of `plan`.
    hosts: Vec<Host>,
    /// By index in `hosts`. `None` if `views` follows the cluster, which makes table discovery unnecessary.
    host_states: Option<Vec<HostState>>,
    return_monitor: ReturnMonitor,
    /// For each member of `plan`, its index in `hosts`.
    member_hosts: Vec<usize>,
    views: watch::Sender<Decided>,
    /// The pending requests that table discovery and earlier runs of a forced change have collected.
    pub collected_requests: RequestsByEpoch,
    pub is_forced: bool,
    pub timeout: Duration,
    pub report_progress: fn(String),
}

/// A member's answer to the plan.
struct Acceptance {
    boot_nonce: BootNonce,
    is_lost: bool,
    term_vote: Option<TermVote>,
}

/// A verified answer to the seal.
pub struct FetchedReply {
    pub reply: SealReply,
    /// `None` if the node has not passed its fence.
    pub signed: Option<SignedSealReply>,
    pub boot_nonce: Option<BootNonce>,
}

async fn forward_views(mut watch: ViewWatch, views: watch::Sender<Decided>) {
    // The coordinator holds the other sender.
    while views.sender_count() > 1 {
        match watch.wait_for_view().await {
            Ok(()) => drop(views.send_replace(watch.get_view().clone().into())),
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
}

fn check_succession(plan: &ClusterFile, cluster: &Cluster) -> anyhow::Result<()> {
    if plan.previous_hash != Some(cluster.get_hash()) {
        return Err(build_input_error(format!(
            "the plan of epoch {} does not follow the current epoch {}: assemble it again",
            plan.epoch,
            cluster.get_epoch()
        )));
    }
    cluster.check_successor(plan).map_err(build_input_error)
}

pub fn build_reachable_node_error(host: &Host, failure: &str) -> anyhow::Error {
    Error::Unavailable(format!(
        "node {:?} is reachable and may hold saved updates, but has not delivered them ({failure}): \
         repair or upgrade it, raise --timeout-s, or stop it to recover without its data",
        host.name
    ))
    .into()
}

fn build_mismatch_error(host: &Host, reason: &str, cluster: &Cluster) -> anyhow::Error {
    Error::Unavailable(format!(
        "node {:?} runs and may hold saved updates, but no call reaches it ({reason}): if it has missed \
         epoch {}, copy that cluster file to its cluster_file, copy each earlier one that it has \
         missed to epoch-N.toml in its data_directory, and restart it; or stop it to recover without \
         its data",
        host.name,
        cluster.get_epoch()
    ))
    .into()
}

/// Returns the newest table among `hosts`, `collected_table` and the backup, and the state of each host.
async fn find_newest_table(
    client: &Client,
    plan: &ClusterFile,
    hosts: &[Host],
    collected_table: Option<Decided>,
    requests: &mut RequestsByEpoch,
    options: &EpochChangeOptions,
) -> anyhow::Result<(Option<Decided>, Vec<HostState>)> {
    let cluster = client.get_cluster();
    let backup = (options.backup_file.as_ref()).map(|path| read_backup(path, cluster));
    let mut newest = (backup.transpose()?.map(Decided::from).into_iter())
        .chain(collected_table)
        .max_by_key(Decided::get_height);
    let reachability = probe_hosts(hosts, client.get_connector().get_history()).await;
    check_succession(plan, client.get_cluster())?;
    // The probes may have added the earlier epoch of a reachable node's view.
    let cluster = &client.get_connector().get_history().get_newest();
    let states = discover_tables(
        hosts,
        reachability,
        &mut newest,
        requests,
        cluster,
        options.timeout,
    )
    .await;
    for (host, state) in hosts.iter().zip(&states) {
        match state {
            HostState::Failed(failure) if options.is_forced => {
                return Err(build_reachable_node_error(host, failure));
            }
            HostState::TlsMismatch(reason) if options.is_forced => {
                return Err(build_mismatch_error(host, reason, cluster));
            }
            HostState::Unreachable => {
                (options.report_progress)(format!("warning: node {:?} is unreachable", host.name));
            }
            _ => {}
        }
    }
    if let (Some(newest), Ok(seen_height)) = (&newest, client.get_minimum_height())
        && newest.get_height() < seen_height
    {
        (options.report_progress)(format!(
            "warning: this client has seen height {seen_height}, but the newest available table has height {}",
            newest.get_height()
        ));
    }
    Ok((newest, states))
}

impl Coordinator {
    /// Downloads the table from which the change starts.
    pub async fn connect(
        client: &Client,
        plan: &ClusterFile,
        signers: &Signers,
        options: &EpochChangeOptions,
    ) -> anyhow::Result<Self> {
        check_credential(client.get_connector().get_credential(), plan)?;
        // A quorum of seal replies makes up for a stale view, so only a forced change needs the newest.
        let view_watch = match options.is_forced {
            true => Err(
                Error::Unavailable("no reachable node holds a table: add --backup".into()).into(),
            ),
            // Sealed nodes cannot give the fresh read that a lost height file calls for.
            false => (client.get_connector().watch_views().await).map_err(anyhow::Error::from),
        };
        // The tokens for nodes that a forced recovery has missed need their epoch's file.
        client.get_connector().complete_history().await;
        let connector = &client.get_connector().to_newest_epoch();
        let cluster = connector.get_cluster().clone();
        check_succession(plan, &cluster)?;
        let key = signers.find_key(&cluster)?;
        let (mut hosts, mut member_hosts) = (Vec::new(), Vec::new());
        let mut unused_addresses = Vec::new();
        for node in cluster.get_all_nodes().iter() {
            let channel = connector.connect_node(node)?;
            hosts.push(Host::new(channel, cluster.get_node(node), key, connector));
        }
        for member in &plan.nodes {
            let node = find_predecessor(&cluster, member).map(usize::from);
            member_hosts.push(node.unwrap_or(hosts.len()));
            let connect_member = || {
                let channel =
                    connector.connect_identity(member.api_address, member.identity_key)?;
                anyhow::Ok(Host::new(channel, member, key, connector))
            };
            match node {
                None => hosts.push(connect_member()?),
                // The node may have moved to its new address already.
                Some(node) if cluster.get_file().nodes[node].api_address != member.api_address => {
                    let moved_host = connect_member()?;
                    if !is_reachable(&hosts[node]).await && is_reachable(&moved_host).await {
                        hosts[node] = moved_host;
                    } else {
                        unused_addresses.push((node, moved_host));
                    }
                }
                Some(_) => {}
            }
        }
        let collected = (options.is_forced).then(|| load_collected(&options.plan_file, &cluster));
        let mut collected_requests = RequestsByEpoch::new();
        let collected_table = collected.transpose()?.flatten().map(|collected| {
            collected_requests.insert(collected.view.get_height().epoch, collected.pending);
            collected.view
        });
        let (views, host_states) = match view_watch {
            Ok(view_watch) if view_watch.get_view().get_height().epoch == cluster.get_epoch() => {
                let views = watch::Sender::new(view_watch.get_view().clone().into());
                tokio::spawn(forward_views(view_watch, views.clone()));
                (views, None)
            }
            view_watch => {
                let (newest, states) = find_newest_table(
                    client,
                    plan,
                    &hosts,
                    collected_table,
                    &mut collected_requests,
                    options,
                )
                .await?;
                let height = newest.as_ref().map(Decided::get_height);
                // An epoch that has certified no view ends with its own starting table.
                if height.is_none()
                    || !options.is_forced && height != Some(cluster.get_starting_height())
                {
                    view_watch?;
                }
                let newest = newest.context("no reachable node holds a table")?;
                (watch::Sender::new(newest), Some(states))
            }
        };
        let mut return_monitor = ReturnMonitor::default();
        for (index, host) in hosts.iter().cloned().enumerate().chain(unused_addresses) {
            if (host_states.as_ref()).is_some_and(|states| states[index] == HostState::Unreachable)
            {
                return_monitor.watch_host(host);
            }
        }
        Ok(Self {
            return_monitor,
            cluster,
            plan: plan.clone(),
            hosts,
            host_states,
            member_hosts,
            views,
            collected_requests,
            timeout: options.timeout,
            is_forced: options.is_forced,
            report_progress: options.report_progress,
        })
    }

    /// Yields each host, and its index in `plan` if it is a member of that.
    pub fn iter_hosts(&self) -> impl Iterator<Item = (&Host, Option<NodeIndex>)> {
        self.hosts.iter().enumerate().map(|(index, host)| {
            let member = self.member_hosts.iter().position(|other| *other == index);
            (host, member.map(|member| member as NodeIndex))
        })
    }

    pub fn get_node_host(&self, node: NodeIndex) -> &Host {
        &self.hosts[usize::from(node)]
    }

    pub fn get_member_host(&self, member: NodeIndex) -> &Host {
        &self.hosts[self.member_hosts[usize::from(member)]]
    }

    pub fn check_discovery(&self) -> anyhow::Result<()> {
        self.return_monitor.check_discovery()
    }

    /// The newest table that the coordinator holds.
    pub fn get_view(&self) -> Decided {
        self.views.borrow().clone()
    }

    /// Returns the state of a run that has not called the members.
    pub fn start_preparation(&self) -> Preparation {
        let build_member = |&host_index: &usize| Member {
            predecessor: (host_index < self.cluster.get_node_count())
                .then_some(host_index as NodeIndex),
            boot_nonce: None,
            holds_base_table: true,
        };
        Preparation {
            cluster: self.cluster.clone(),
            plan: self.plan.clone(),
            members: self.member_hosts.iter().map(build_member).collect(),
            base_table: Table::default(),
            collection: None,
            planned_term: None,
        }
    }

    /// Checks the members' keys and gives the table to the new ones, while writes go on.
    pub async fn prepare_members(&self, signers: &Signers) -> anyhow::Result<Preparation> {
        let mut preparation = self.start_preparation();
        let standbys = self.hosts[self.cluster.get_node_count()..].iter();
        let deliveries = join_all(standbys.map(|host| self.update_standby(host)));
        tokio::time::timeout(self.timeout, deliveries).await.ok();
        let current_hosts = &self.hosts[..self.cluster.get_node_count()];
        let mut unreachable = fetch_unreachable_nodes(current_hosts, &self.cluster).await;
        if self.is_forced {
            add_nodes_of_earlier_epochs(&mut unreachable, &self.cluster);
        }
        let missed = NodeSet::from_iter(
            (self.cluster.get_all_nodes().iter()).filter(|node| self.is_unreachable(*node)),
        );
        // Fewer than a quorum certify nothing without a node that has the next file.
        if self.is_forced && missed.len() >= self.cluster.get_quorum() {
            unreachable.insert(self.cluster.get_epoch(), missed);
        }
        let assignments = assign_callers(
            &unreachable,
            &self.cluster,
            &self.plan,
            signers,
            self.report_progress,
        );
        let plan = proto::CheckPlanRequest {
            plan: encode_borsh(&self.plan).into(),
            ..Default::default()
        };
        let collection_task = (self.plan.get_raised_minimum_request_epoch())
            .filter(|_| !self.plan.has_complete_collection())
            .map(|_| {
                let (table, collection) = (
                    self.get_view().get_table().clone(),
                    self.plan.build_collection(),
                );
                tokio::task::spawn_blocking(move || PreparedCollection::new(table, collection))
            });
        let checks = (0..self.plan.nodes.len()).map(|member| {
            let request = proto::CheckPlanRequest {
                unreachable_nodes: assignments[member].clone(),
                ..plan.clone()
            };
            self.check_plan(member as NodeIndex, request)
        });
        let results = collect_quorum(
            "accepted the plan",
            &self.plan,
            CHECK_GRACE_PERIOD,
            checks,
            self.report_progress,
        )
        .await?;
        for (member, result) in preparation.members.iter_mut().zip(&results) {
            member.boot_nonce = result.as_ref().map(|acceptance| acceptance.boot_nonce);
        }
        // A node that cannot read the new format would be left out of the epoch.
        if self.plan.format_version > self.cluster.get_file().format_version
            && let Some(index) = results.iter().position(Option::is_none)
        {
            return Err(build_input_error(format!(
                "node {:?} did not accept a plan with format_version {}: start or upgrade it first, or assemble the plan again without --format-version",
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
            .zip(&results)
            .filter(|(_, result)| result.is_none());
        if let Some(node) = failed.map(|(node, _)| node).find(is_new) {
            anyhow::bail!(
                "node {:?} has a new key, and did not accept the plan at api_address {}: \
                 start it, or assemble the plan again without that key",
                node.name,
                node.api_address
            );
        }

        if !self.is_forced {
            self.check_quorum_without_lost_nodes(&results)?;
        }

        preparation.planned_term = self.elect_planned_term(&results, plan).await;
        if let Some(task) = collection_task {
            preparation.collection = Some(task.await?);
        }
        // The second pass sends what changed during the first.
        for _ in 0..2 {
            let decided = self.views.borrow().clone();
            let (height, starting_height) =
                (decided.get_height(), self.cluster.get_starting_height());
            // A log holds only views of its own epoch.
            if height > starting_height {
                self.load_standbys(&decided, &preparation.base_table)
                    .await?;
            }
            for member in &mut preparation.members {
                member.holds_base_table = match (member.predecessor, &self.host_states) {
                    (None, _) => height > starting_height,
                    (Some(node), Some(states)) => {
                        height >= starting_height
                            && states[usize::from(node)] == HostState::Answered(Some(height))
                    }
                    (Some(_), None) => true,
                };
            }
            preparation.base_table = decided.get_table().clone();
            if let Some(collection) = &mut preparation.collection {
                collection.advance_base(&preparation.base_table);
                // Lets the task that follows the views catch up.
                tokio::time::sleep(RETRY_INTERVAL / 2).await;
            }
        }
        Ok(preparation)
    }

    async fn check_plan(
        &self,
        member: NodeIndex,
        request: proto::CheckPlanRequest,
    ) -> anyhow::Result<Acceptance> {
        let mut client = self.get_member_host(member).client.clone();
        let call = client.check_plan(proto::CheckPlanRequest {
            node: member.into(),
            ..request
        });
        let response = tokio::time::timeout(self.timeout, call)
            .await??
            .into_inner();
        let term_vote = borsh::from_slice::<TermVote>(&response.term_vote).ok();
        Ok(Acceptance {
            boot_nonce: BootNonce::try_from(&response.boot_nonce[..])?,
            is_lost: response.is_lost,
            term_vote: term_vote.filter(|vote| vote.node == member),
        })
    }

    /// Combines the members' votes. If they are too few, it tells the standbys their term.
    async fn elect_planned_term(
        &self,
        acceptances: &[Option<Acceptance>],
        mut request: proto::CheckPlanRequest,
    ) -> Option<WireTermCertificate> {
        let votes = (acceptances.iter().flatten()).map(|acceptance| acceptance.term_vote.clone());
        let mut votes = Vec::from_iter(votes.flatten());
        let mut certificate = combine_planned_term(&self.plan, &votes);
        if certificate.is_none() {
            request.standby_term = Some(find_common_term(&votes)?);
            let is_standby = |member: &NodeIndex| {
                self.member_hosts[usize::from(*member)] >= self.cluster.get_node_count()
            };
            votes.retain(|vote| !is_standby(&vote.node));
            let standbys = (0..acceptances.len() as NodeIndex).filter(is_standby);
            let results = join_all(standbys.map(|member| self.check_plan(member, request.clone())));
            votes.extend((results.await.into_iter()).filter_map(|result| result.ok()?.term_vote));
            certificate = combine_planned_term(&self.plan, &votes);
        }
        certificate.inspect(|WireTermCertificate { term, .. }| {
            (self.report_progress)(format!("a quorum has voted for term {term}"));
        })
    }

    /// A standby cannot fetch cluster files. It needs the later ones to accept the coordinator's
    /// token, and the earlier ones, which earlier releases refuse, to know the retired keys.
    async fn update_standby(&self, host: &Host) -> anyhow::Result<()> {
        if !host.has_cluster_file(self.cluster.get_epoch()).await? {
            // It closes its connections as it enters each epoch.
            let enter_epoch = || async {
                host.send_missed_files(&self.cluster).await.ok();
                host.pin_table(&self.cluster).await
            };
            retry_call(self.timeout, enter_epoch).await?;
        }
        host.send_missed_files(&self.cluster).await
    }

    /// A lost node can accept the plan, but its seal reply does not count.
    fn check_quorum_without_lost_nodes(
        &self,
        results: &[Option<Acceptance>],
    ) -> anyhow::Result<()> {
        let failures: Vec<_> = (results.iter().zip(&self.plan.nodes))
            .filter(|(result, _)| result.as_ref().is_none_or(|acceptance| acceptance.is_lost))
            .map(|(_, node)| format!("{:?} is lost or did not accept", node.name))
            .collect();
        let ready_count = results.len() - failures.len();
        if ready_count < compute_quorum(results.len()) {
            return Err(build_quorum_error(
                "are ready",
                &self.plan,
                ready_count,
                &failures,
            ));
        }
        Ok(())
    }

    async fn load_standbys(&self, decided: &Decided, base_table: &Table) -> anyhow::Result<()> {
        let delta = &LazyLock::new(|| build_delta(decided, base_table));
        let standbys = &self.hosts[self.cluster.get_node_count()..];
        let loads = standbys.iter().map(|host| async move {
            let load = || async {
                Ok(host
                    .client
                    .clone()
                    .load_table(CertifiedDelta::clone(delta))
                    .await?)
            };
            (retry_call(self.timeout, load).await)
                .with_context(|| format!("node {:?} did not load the table", host.name))
        });
        try_join_all(loads).await.map(drop)
    }

    pub fn is_unreachable(&self, node: NodeIndex) -> bool {
        (self.host_states.as_ref())
            .is_some_and(|states| states[usize::from(node)] == HostState::Unreachable)
    }

    /// Keeps sending `seal` to the unreachable nodes until the result is dropped. A quorum of them
    /// that returns while the file is signed would otherwise certify updates that the file lacks.
    pub fn seal_returning_nodes(&self, seal: &Seal) -> JoinSet<()> {
        let request = proto::SealRequest {
            seal: encode_borsh(seal).into(),
            is_forced: false,
        };
        let nodes = self.cluster.get_all_nodes().iter();
        (nodes.filter(|node| self.is_unreachable(*node)))
            .map(|node| {
                let (mut client, request) = (
                    self.hosts[usize::from(node)].client.clone(),
                    request.clone(),
                );
                async move {
                    while client.seal(request.clone()).await.is_err() {
                        tokio::time::sleep(RETRY_INTERVAL).await;
                    }
                }
            })
            .collect()
    }

    /// Returns the reply of `node`, once `views` has reached its certificate.
    pub async fn fetch_reply(
        &self,
        node: NodeIndex,
        request: proto::SealRequest,
    ) -> anyhow::Result<FetchedReply> {
        let host = &self.hosts[usize::from(node)];
        let response = host.client.clone().seal(request).await?.into_inner();
        let (reply, signed) = if response.reply.is_empty() {
            (borsh::from_slice(&response.unsigned_reply)?, None)
        } else {
            let signed: SignedSealReply = borsh::from_slice(&response.reply)?;
            signed.verify_signature(&self.cluster, node)?;
            (signed.reply.clone(), Some(signed))
        };
        let (cluster, pending) = (self.cluster.clone(), reply.pending.clone());
        tokio::task::spawn_blocking(move || verify_requests(pending, &cluster)).await??;
        // A forged height only delays this reply: the view that reaches it is verified.
        let is_reached = |view: &Decided| view.get_height() >= reply.decided_height;
        while self.host_states.is_some() && !is_reached(&self.views.borrow().clone()) {
            self.download_newer_table(host).await?;
        }
        self.views.subscribe().wait_for(is_reached).await?;
        Ok(FetchedReply {
            reply,
            signed,
            boot_nonce: BootNonce::try_from(&response.boot_nonce[..]).ok(),
        })
    }

    async fn download_newer_table(&self, host: &Host) -> anyhow::Result<()> {
        let held = self.views.borrow().clone();
        let pinned = (host.pin_table(&self.cluster).await?)
            .filter(|pinned| pinned.height > held.get_height())
            .context("its table is below the decided_height of its seal reply")?;
        let download = host.download_table(&pinned, Some(&held), &self.cluster, self.timeout);
        let decided = download.await?;
        self.views.send_modify(|newest| {
            if decided.get_height() > newest.get_height() {
                *newest = decided;
            }
        });
        Ok(())
    }
}
