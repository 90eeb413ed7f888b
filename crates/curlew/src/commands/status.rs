//! `curlew status`: asks every node for its state. Only certificates and evidence are verified.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use curlew_client::Client;
use curlew_node::{
    TableUsage, Voters, WriteHealth, get_own_state_name, get_reason_name, get_voter_state_name,
    read_claimed_reason,
};
use curlew_rpc::proto::NodeStatus;
use curlew_rpc::proto::node_status::{NonVotingReason, State};
use curlew_storage::files;
use curlew_types::{Certificate, Cluster, Evidence, NodeIndex};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::block_on;
use super::verify::format_evidence;
use crate::{GlobalOptions, output};

/// Limit on asking removed nodes for the next cluster file.
const EPOCH_POLL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct StatusArguments {
    /// Save the evidence against each faulty node there, for `curlew verify`
    #[arg(long, value_name = "DIRECTORY")]
    evidence_directory: Option<PathBuf>,
}

struct NodeReport {
    status: NodeStatus,
    certificate: Option<Certificate>,
    /// The age of `certificate` when the answer arrived.
    age_ms: Option<u64>,
}

struct ClusterReport<'a> {
    cluster: &'a Cluster,
    nodes: BTreeMap<NodeIndex, curlew_client::Result<NodeReport>>,
    evidence: BTreeMap<NodeIndex, Evidence>,
}

pub fn run_status(arguments: StatusArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let (client, _) = options.open_client()?;
    let (indexes, mut reports) = block_on(async {
        client.get_connector().complete_history().await;
        loop {
            let connector = client.get_connector();
            let indexes = connector.get_nodes();
            let reports = join_all(indexes.iter().map(|node| fetch_report(&client, node))).await;
            if reports.iter().all(Result::is_err) {
                client
                    .follow_answering_nodes(Instant::now() + EPOCH_POLL_TIMEOUT)
                    .await;
            }
            // A certificate may have revealed a later epoch, which has other nodes.
            if !connector.is_outdated() {
                return Ok((indexes, reports));
            }
        }
    })?;
    if reports.iter().all(Result::is_err) {
        reports.swap_remove(0)?;
    }
    let cluster = client.get_cluster();
    let evidence = collect_evidence(reports.iter().flatten(), cluster);
    let report = ClusterReport {
        cluster,
        evidence,
        nodes: indexes.iter().zip(reports).collect(),
    };
    if let Some(directory) = &arguments.evidence_directory {
        report.save_evidence(directory)?;
    }
    if options.json {
        output::print_json(&report.describe_cluster())?;
    } else {
        output::print_line(report.format_cluster())?;
    }
    Ok(())
}

async fn fetch_report(client: &Client, node: NodeIndex) -> curlew_client::Result<NodeReport> {
    let status = client.get_status(node).await?;
    let certificate = match &status.certificate[..] {
        [] => None,
        bytes => Some(client.verify_certificate(node, bytes).await?),
    };
    Ok(NodeReport {
        age_ms: certificate.as_ref().map(output::get_age_ms),
        status,
        certificate,
    })
}

/// Keeps one verified item per accused node. A report is read up to its first invalid item.
fn collect_evidence<'a>(
    reports: impl Iterator<Item = &'a NodeReport>,
    cluster: &Cluster,
) -> BTreeMap<NodeIndex, Evidence> {
    let mut verified = BTreeMap::new();
    for report in reports {
        for evidence in report
            .status
            .evidence
            .iter()
            .map_while(|bytes| borsh::from_slice::<Evidence>(bytes).ok())
        {
            if !verified.contains_key(&evidence.get_node()) {
                let Ok(node) = evidence.verify(cluster) else {
                    break;
                };
                verified.insert(node, evidence);
            }
        }
    }
    verified
}

impl ClusterReport<'_> {
    fn iter_reports(&self) -> impl Iterator<Item = &NodeReport> {
        self.nodes.values().flatten()
    }

    fn find_newest_certificate(&self) -> Option<&Certificate> {
        self.iter_reports()
            .filter_map(|report| report.certificate.as_ref())
            .max_by_key(|certificate| certificate.get_height())
    }

    /// The median of the nodes' claims, which a lying minority cannot move outside the honest range.
    fn find_median<T: Ord>(&self, get_claim: impl Fn(&NodeStatus) -> T) -> T {
        let mut claims: Vec<_> = self
            .iter_reports()
            .map(|report| get_claim(&report.status))
            .collect();
        claims.sort();
        claims.swap_remove(claims.len() / 2)
    }

    fn has_quorum(&self) -> bool {
        self.find_quorum_margin() >= 0
    }

    fn get_quorum_margin(&self, status: &NodeStatus) -> i64 {
        Voters::new(self.cluster, |node| read_claimed_reason(status, node)).get_quorum_margin()
    }

    /// Takes the worse of two middle claims. It counts no node that is
    /// shown as non-voting.
    fn find_quorum_margin(&self) -> i64 {
        (-self.find_median(|status| -self.get_quorum_margin(status)))
            .min(self.find_voters().get_quorum_margin())
    }

    /// A node's own claim that it cannot vote is newer than the heartbeats that its peers have.
    fn find_reason(&self, node: NodeIndex) -> NonVotingReason {
        (self.nodes.get(&node))
            .and_then(|report| report.as_ref().ok())
            .map(|report| read_claimed_reason(&report.status, node))
            .filter(|reason| *reason != NonVotingReason::None)
            .unwrap_or_else(|| self.find_median(|status| read_claimed_reason(status, node)))
    }

    fn find_voters(&self) -> Voters<'_> {
        Voters::new(self.cluster, |node| self.find_reason(node))
    }

    fn find_term_and_proposer(&self) -> (u64, Option<u32>) {
        self.find_median(|status| (status.term, get_proposer(status)))
    }

    fn describe_problems(&self) -> Vec<String> {
        let mut problems = self.find_voters().describe_problems(WriteHealth {
            latency: Duration::from_millis(self.find_median(|status| status.write_latency_ms)),
            has_failed: self.find_median(|status| status.has_failed_write),
        });
        let usage =
            self.find_median(|status| TableUsage::from_status(status, self.cluster.get_file()));
        problems.extend(usage.describe_problem());
        let is_closed = |node: &NodeIndex| {
            self.find_median(|status| status.closed_lanes.contains(&u32::from(*node)))
        };
        let closed_lanes = self.cluster.get_all_nodes().iter().filter(is_closed);
        problems.extend(curlew_node::describe_closed_lanes(closed_lanes.collect()));
        problems
    }

    fn save_evidence(&self, directory: &Path) -> curlew_client::Result<()> {
        files::create_directory(directory)?;
        (self.evidence.iter()).try_for_each(|(node, evidence)| {
            let path = directory.join(format!("node-{node}.json"));
            let is_evidence = |text: &str| Evidence::from_json(text).is_ok();
            files::check_output_path("--evidence-directory", &path, is_evidence)?;
            Ok(files::write_atomically(&path, evidence.to_json())?)
        })
    }

    fn describe_cluster(&self) -> Value {
        let nodes: Vec<_> = self
            .nodes
            .keys()
            .map(|&node| self.describe_node(node))
            .collect();
        // With `--node`, that node's fields are also at the top level.
        let mut fields = if let [node] = &nodes[..] {
            node.clone()
        } else {
            json!({})
        };
        let (term, proposer) = self.find_term_and_proposer();
        let voters = self.find_voters();
        let evidence: Vec<_> = self
            .evidence
            .iter()
            .map(|(node, evidence)| json!({ "node": node, "height": evidence.get_height() }))
            .collect();
        output::merge_fields(
            &mut fields,
            json!({
                "epoch": self.cluster.get_epoch(),
                "node_count": self.cluster.get_node_count(),
                "answer_count": self.iter_reports().count(),
                "quorum": self.cluster.get_quorum(),
                "has_quorum": self.has_quorum(),
                "quorum_margin": self.find_quorum_margin(),
                "is_sealed": !voters.filter_nodes(NonVotingReason::Sealed).is_empty(),
                "problems": self.describe_problems(),
                "term": term,
                "proposer": proposer,
                "route_count": self.find_median(|status| status.route_count),
                "evidence": evidence,
                "nodes": nodes,
            }),
        );
        match self.find_newest_certificate() {
            Some(certificate) => output::add_certificate(fields, certificate),
            None => fields,
        }
    }

    fn describe_node(&self, node: NodeIndex) -> Value {
        let mut fields = json!({
            "node": node,
            "name": self.cluster.get_node(node).name,
            "region": self.get_region_name(node),
            "state": get_state_name(&self.nodes[&node], self.find_reason(node)),
            "non_voting_reason": get_reason_name(self.find_reason(node)),
        });
        let details = match &self.nodes[&node] {
            Err(error) => json!({ "error": error.to_string() }),
            Ok(NodeReport {
                status,
                certificate,
                age_ms,
            }) => {
                let peers: Vec<_> = (status.reachable_peers.iter())
                    .map(|peer| {
                        json!({
                            "node": peer.node,
                            "state": get_voter_state_name(read_claimed_reason(status, peer.node)),
                            "non_voting_reason": get_reason_name(read_claimed_reason(status, peer.node)),
                            "round_trip_ms": peer.round_trip_us.map(|time_us| time_us as f64 / 1e3),
                        })
                    })
                    .collect();
                json!({
                    "height": certificate.as_ref().map(Certificate::get_height),
                    "age_ms": age_ms,
                    "term": status.term,
                    "proposer": get_proposer(status),
                    "has_quorum": status.has_quorum,
                    "quorum_margin": self.get_quorum_margin(status),
                    "is_sealed": status.is_sealed,
                    "closed_lanes": status.closed_lanes,
                    "write_latency_ms": status.write_latency_ms,
                    "reachable_peers": peers,
                    "route_count": status.route_count,
                    "entry_count": status.entry_count,
                    "clock_offset_ms": status.clock_offset_us as f64 / 1e3,
                    "catch_up": status.catch_up.as_ref().map(|progress| json!({
                        "target_height": progress.target_height,
                        "received_bytes": progress.received_bytes,
                        "completed_fraction": progress.completed_fraction,
                    })),
                    "version": status.version,
                })
            }
        };
        output::merge_fields(&mut fields, details);
        fields
    }

    fn get_region_name(&self, node: NodeIndex) -> &str {
        &self.cluster.get_file().regions[self.cluster.get_region(node)]
    }

    fn format_cluster(&self) -> String {
        let header = [
            "NODE", "REGION", "STATE", "HEIGHT", "AGE", "PROPOSER", "PEERS", "ROUTES", "CLOCK",
            "NOTE",
        ];
        let mut rows = vec![header.map(String::from).to_vec()];
        rows.extend(self.nodes.keys().map(|&node| self.format_node(node)));
        let mut sections = vec![output::format_table(&rows)];
        if self.nodes.len() == 1 {
            let mut rows = vec![vec!["PEER".into(), "STATE".into(), "ROUND TRIP".into()]];
            for peer in self
                .iter_reports()
                .flat_map(|report| &report.status.reachable_peers)
            {
                let state = self.find_median(|status| read_claimed_reason(status, peer.node));
                let round_trip = peer
                    .round_trip_us
                    .map(|time_us| format!("{:.1}ms", time_us as f64 / 1e3));
                rows.push(vec![
                    peer.node.to_string(),
                    get_voter_state_name(state).into(),
                    round_trip.unwrap_or("indirect".into()),
                ]);
            }
            sections.push(output::format_table(&rows));
        }

        let (term, proposer) = self.find_term_and_proposer();
        let mut lines = vec![format!(
            "{} of {} nodes answered, quorum {} {}, margin {:+}, term {term}, proposer {}, {} routes",
            self.iter_reports().count(),
            self.nodes.len(),
            self.cluster.get_quorum(),
            if self.has_quorum() {
                "reachable"
            } else {
                "NOT reachable"
            },
            self.find_quorum_margin(),
            format_optional(proposer),
            self.find_median(|status| status.route_count),
        )];
        lines.extend(
            self.find_newest_certificate()
                .map(output::format_certificate),
        );
        lines.extend(self.describe_problems());
        lines.extend(self.evidence.values().map(format_evidence));
        sections.push(lines.join("\n"));
        sections.join("\n\n")
    }

    fn format_node(&self, node: NodeIndex) -> Vec<String> {
        let report = &self.nodes[&node];
        let mut row = vec![
            node.to_string(),
            self.get_region_name(node).escape_debug().to_string(),
            get_state_name(report, self.find_reason(node)),
        ];
        if let Ok(NodeReport {
            status,
            certificate,
            age_ms,
        }) = report
        {
            let note = match &status.catch_up {
                _ if status.is_sealed => "epoch change".into(),
                _ if !status.has_quorum => "no quorum".into(),
                Some(progress) => format!(
                    "{:.0}% fetched",
                    progress.completed_fraction.clamp(0.0, 1.0) * 100.0
                ),
                None => get_reason_name(self.find_reason(node))
                    .unwrap_or_default()
                    .replace('_', " "),
            };
            let age = age_ms.map(|age_ms| format!("{age_ms}ms"));
            row.extend([
                format_optional(certificate.as_ref().map(Certificate::get_height)),
                format_optional(age),
                format_optional(get_proposer(status)),
                format!(
                    "{}/{}",
                    status.reachable_peers.len(),
                    self.cluster.get_node_count() - 1
                ),
                status.route_count.to_string(),
                format!("{:+}ms", status.clock_offset_us / 1000),
                note,
            ]);
        }
        row
    }
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// Omits an unreachable proposer, whose term cannot end without a quorum.
fn get_proposer(status: &NodeStatus) -> Option<u32> {
    (status.proposer)
        .filter(|node| read_claimed_reason(status, *node) != NonVotingReason::Unreachable)
}

fn get_state_name(report: &curlew_client::Result<NodeReport>, reason: NonVotingReason) -> String {
    match report.as_ref().map(|report| report.status.state()) {
        // A node that reaches few others, or is faulty, can believe that it votes.
        Ok(State::Voting) => get_voter_state_name(reason).into(),
        Ok(state) => get_own_state_name(state),
        Err(curlew_client::Error::VerificationFailed(_)) => "invalid".into(),
        Err(_) => "unreachable".into(),
    }
}
