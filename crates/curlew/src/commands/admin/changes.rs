//! The subcommands of `curlew admin` that make one routine change, from the specification to the new epoch.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, Subcommand};
use curlew_admin::{
    ChangeRequest, Collection, NodeSection, OperatorSection, OriginSection, PlanOptions,
    PlannedChange, SpecificationEdit, fetch_newest_cluster, get_plan_path, read_fingerprint,
    read_pending_plan,
};
use curlew_client::Client;
use curlew_table::Prefix;
use curlew_types::PrefixLengths;
use serde_json::json;

use super::Report;
use super::check::describe_cluster;
use super::epoch::SignerArguments;
use crate::commands::block_on;
use crate::commands::values::parse_label;
use crate::{GlobalOptions, output};

/// Time for clients to learn an epoch, and for their submissions of the previous one to end.
const REQUEST_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Subcommand)]
pub enum ChangeCommand {
    /// Let an operator key write routes, or change the limits of one that can
    AddOperator(WithCommon<OperatorArguments>),
    /// Stop an operator from writing; its routes stay
    RevokeOperator(WithCommon<RevokedOperator>),
    /// Disconnect the holders of credentials for good
    RevokeCredential(WithCommon<RevokedCredentials>),
    /// Add a source of candidate routes, or change one
    AddOrigin(WithCommon<OriginArguments>),
    /// Make readers ignore an origin's routes for good
    RemoveOrigin(WithCommon<OriginName>),
    /// Make a running standby a voting node
    AddNode(WithCommon<NewNode>),
    /// Make a voting node a standby
    RemoveNode(WithCommon<NodeName>),
    /// Replace a voting node with a running standby
    ReplaceNode(WithCommon<Replacement>),
    /// Move a running node to the keys in its KEY_FILE.next
    RotateNodeKeys(WithCommon<Rotation>),
    /// Set the size of the table at which new prefixes are refused
    SetLimit(WithCommon<Limit>),
    /// Remove the entries of withdrawn prefixes from the table
    CollectTombstones(CommonArguments),
}

#[derive(Args)]
pub struct WithCommon<T: Args> {
    #[command(flatten)]
    change: T,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Args)]
pub struct CommonArguments {
    /// Must describe the current epoch; it is updated once the change is done
    #[arg(long, value_name = "FILE", default_value = "specification.toml")]
    specification: PathBuf,
    /// Print the differences from the current epoch, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Only write pending-plan.toml beside the specification, for the review of each --signer's owner
    #[arg(long, conflicts_with = "dry_run")]
    plan_only: bool,
    /// Also raise the cluster file's format_version, for good; upgrade every node, relay and client first
    #[arg(long, value_name = "N")]
    format_version: Option<u32>,
    /// An administrator key on this host; at least one must be of the current epoch
    #[arg(long = "key", value_name = "FILE", required_unless_present_any = ["dry_run", "plan_only"])]
    keys: Vec<PathBuf>,
    #[command(flatten)]
    signers: SignerArguments,
}

impl CommonArguments {
    fn build_options(&self, collection: Option<Collection>) -> PlanOptions {
        PlanOptions {
            collection,
            format_version: self.format_version,
        }
    }
}

#[derive(Args)]
pub struct OperatorArguments {
    name: String,
    /// FILE.pub from `generate-key operator`
    #[arg(long, value_name = "FILE")]
    public_key_file: PathBuf,
    /// A prefix that it may update, with all that it contains
    #[arg(long = "scope", value_name = "PREFIX", required = true)]
    scopes: Vec<Prefix>,
    /// Through all nodes together [default: 200000]
    #[arg(long, value_name = "N")]
    max_updates_per_second: Option<u32>,
    /// The shortest and the longest IPv4 prefix that it may update
    #[arg(long, value_name = "MIN,MAX", value_parser = parse_lengths)]
    ipv4_prefix_lengths: Option<PrefixLengths>,
    /// The same for IPv6
    #[arg(long, value_name = "MIN,MAX", value_parser = parse_lengths)]
    ipv6_prefix_lengths: Option<PrefixLengths>,
    /// A prefix that contains next hops that it may use; without a value, it may only discard [default: any]
    #[arg(long = "next-hop-scope", value_name = "PREFIX", num_args = 0..=1)]
    next_hop_scopes: Option<Vec<Prefix>>,
    /// Let it drain a next hop in the routes of all operators
    #[arg(long)]
    may_drain_next_hops: bool,
}

#[derive(Args)]
pub struct OriginArguments {
    name: String,
    /// The candidate with the lowest distance wins; that of the origin `default` is 0
    #[arg(long, value_name = "N")]
    distance: u32,
    /// The name of an operator that may write, renew and drain it
    #[arg(long = "operator", value_name = "NAME", required = true)]
    operators: Vec<String>,
    /// Its routes become stale this long after its last renewal; 0 for never
    #[arg(long, value_name = "N")]
    lease_s: Option<u32>,
    /// Among equal candidates, the relays of this region prefer it
    #[arg(long)]
    region: Option<String>,
    /// Only relays with all of these labels use it
    #[arg(long = "relay-selector", value_name = "KEY=VALUE", value_parser = parse_label)]
    relay_selector: Option<Vec<(String, String)>>,
}

#[derive(Args)]
pub struct OriginName {
    /// The origin's name in the cluster file
    name: String,
}

#[derive(Args)]
pub struct RevokedOperator {
    /// Its name or id
    operator: String,
}

#[derive(Args)]
pub struct RevokedCredentials {
    /// A fingerprint, or a file with the credential's certificate
    #[arg(value_name = "CREDENTIAL", required = true)]
    credentials: Vec<String>,
}

#[derive(Args)]
pub struct NodeName {
    /// The node's name in the cluster file
    name: String,
}

#[derive(Args)]
pub struct NewNode {
    name: String,
    /// FILE.pub from `generate-key node`
    #[arg(long, value_name = "FILE")]
    public_key_file: PathBuf,
    #[arg(long)]
    region: String,
    /// Where other nodes reach it over UDP
    #[arg(long, value_name = "IP:PORT")]
    peer_address: SocketAddr,
    /// Where clients reach it over TCP
    #[arg(long, value_name = "IP:PORT")]
    api_address: SocketAddr,
}

#[derive(Args)]
pub struct Replacement {
    /// The node that leaves
    old_name: String,
    /// The node that joins
    new_name: String,
    /// FILE.pub from `generate-key node`
    #[arg(long, value_name = "FILE")]
    public_key_file: PathBuf,
    /// [default: that of the old node]
    #[arg(long)]
    region: Option<String>,
    /// [default: that of the old node]
    #[arg(long, value_name = "IP:PORT")]
    peer_address: Option<SocketAddr>,
    /// [default: that of the old node]
    #[arg(long, value_name = "IP:PORT")]
    api_address: Option<SocketAddr>,
}

#[derive(Args)]
pub struct Rotation {
    /// The node's name in the cluster file
    name: String,
    /// KEY_FILE.next.pub from `generate-key node KEY_FILE.next`
    #[arg(long, value_name = "FILE")]
    public_key_file: PathBuf,
}

#[derive(Args)]
pub struct Limit {
    /// Routes and tombstones together
    #[arg(long, value_name = "N")]
    max_entry_count: u64,
}

fn parse_lengths(text: &str) -> anyhow::Result<PrefixLengths> {
    let lengths: Vec<u8> = text.split(',').map(str::parse).collect::<Result<_, _>>()?;
    lengths.try_into().map_err(anyhow::Error::msg)
}

impl ChangeCommand {
    /// Returns no edit for a tombstone collection.
    fn into_edit(self) -> anyhow::Result<(Option<SpecificationEdit>, CommonArguments)> {
        use SpecificationEdit as Edit;
        let (edit, common) = match self {
            Self::AddOperator(WithCommon { change, common }) => {
                let section = OperatorSection {
                    name: change.name,
                    public_key_file: change.public_key_file,
                    scopes: change.scopes,
                    max_updates_per_second: change.max_updates_per_second,
                    ipv4_prefix_lengths: change.ipv4_prefix_lengths,
                    ipv6_prefix_lengths: change.ipv6_prefix_lengths,
                    next_hop_scopes: change.next_hop_scopes,
                    may_drain_next_hops: change.may_drain_next_hops.then_some(true),
                };
                (Edit::AddOperator(section), common)
            }
            Self::RevokeOperator(WithCommon { change, common }) => {
                (Edit::RevokeOperator(change.operator), common)
            }
            Self::RevokeCredential(WithCommon { change, common }) => {
                let fingerprints = change.credentials.iter().map(|text| read_fingerprint(text));
                (
                    Edit::RevokeCredentials(fingerprints.collect::<Result<_, _>>()?),
                    common,
                )
            }
            Self::AddOrigin(WithCommon { change, common }) => {
                let section = OriginSection {
                    name: change.name,
                    distance: change.distance,
                    lease_s: change.lease_s,
                    operators: change.operators,
                    region: change.region,
                    relay_selector: change.relay_selector.map(FromIterator::from_iter),
                };
                (Edit::AddOrigin(section), common)
            }
            Self::RemoveOrigin(WithCommon { change, common }) => {
                (Edit::RemoveOrigin(change.name), common)
            }
            Self::AddNode(WithCommon { change, common }) => {
                let section = NodeSection {
                    name: change.name,
                    region: Some(change.region),
                    peer_address: Some(change.peer_address),
                    api_address: Some(change.api_address),
                    public_key_file: change.public_key_file,
                };
                (Edit::AddNode(section), common)
            }
            Self::RemoveNode(WithCommon { change, common }) => {
                (Edit::RemoveNode(change.name), common)
            }
            Self::ReplaceNode(WithCommon { change, common }) => {
                let section = NodeSection {
                    name: change.new_name,
                    region: change.region,
                    peer_address: change.peer_address,
                    api_address: change.api_address,
                    public_key_file: change.public_key_file,
                };
                let name = change.old_name;
                (Edit::ReplaceNode { name, section }, common)
            }
            Self::RotateNodeKeys(WithCommon { change, common }) => {
                let section = NodeSection {
                    name: change.name.clone(),
                    region: None,
                    peer_address: None,
                    api_address: None,
                    public_key_file: change.public_key_file,
                };
                let name = change.name;
                (Edit::ReplaceNode { name, section }, common)
            }
            Self::SetLimit(WithCommon { change, common }) => {
                (Edit::SetMaxEntryCount(change.max_entry_count), common)
            }
            Self::CollectTombstones(common) => return Ok((None, common)),
        };
        Ok((Some(edit), common))
    }
}

pub(super) fn run_change(
    command: ChangeCommand,
    options: &GlobalOptions,
) -> anyhow::Result<Report> {
    let (edit, common) = command.into_edit()?;
    let (client, _) = options.open_client()?;
    block_on(async {
        match edit {
            Some(edit) => {
                let (edit, options) = (Some(edit), common.build_options(None));
                make_change(&client, &ChangeRequest { edit, options }, &common).await
            }
            None => collect_tombstones(&client, &common).await,
        }
    })
}

/// Ends the epoch, lets its last requests finish, and then collects the tombstones up to it.
async fn collect_tombstones(client: &Client, common: &CommonArguments) -> anyhow::Result<Report> {
    let build_request = |collection| ChangeRequest {
        edit: None,
        options: common.build_options(collection),
    };
    let cluster = fetch_newest_cluster(client).await;
    if common
        .format_version
        .unwrap_or(cluster.get_file().format_version)
        < 3
    {
        output::print_notice(
            "warning: the requests in flight expire, which --format-version 3 avoids",
        );
        return make_change(client, &build_request(Some(Collection::Complete)), common).await;
    }
    let request = build_request(Some(Collection::Lagging));
    let pending = read_pending_plan(&common.specification, &cluster)?;
    if pending.is_none_or(|plan| plan.lagging_collection_epoch != plan.epoch) {
        let mut report = make_change(client, &build_request(None), common).await?;
        if common.dry_run || common.plan_only {
            report.text += "\nthe epoch after that one collects the tombstones";
            return Ok(report);
        }
        output::print_notice(report.text);
        let cluster = fetch_newest_cluster(client).await;
        PlannedChange::new(&common.specification, &request, &cluster)?.write_plan()?;
    }
    if !common.dry_run && !common.plan_only {
        let written_at = get_plan_path(&common.specification)
            .metadata()?
            .modified()?;
        let age = written_at.elapsed().unwrap_or_default();
        tokio::time::sleep(REQUEST_LIFETIME.saturating_sub(age)).await;
    }
    make_change(client, &request, common).await
}

async fn make_change(
    client: &Client,
    request: &ChangeRequest,
    common: &CommonArguments,
) -> anyhow::Result<Report> {
    let cluster = fetch_newest_cluster(client).await;
    let change = PlannedChange::new(&common.specification, request, &cluster)?;
    change.check_client(client)?;
    let plan_path = get_plan_path(&common.specification);
    let differences = change.get_differences();
    let lines: String = differences
        .iter()
        .map(|change| format!("\n{change}"))
        .collect();
    let fields = json!({ "changes": differences, "dry_run": common.dry_run });
    let mut report = match change.get_plan() {
        Some(plan) if common.dry_run => Report {
            text: format!("would start epoch {}", plan.epoch),
            fields: json!({ "epoch": plan.epoch }),
        },
        Some(plan) if common.plan_only => {
            change.write_plan()?;
            describe_cluster(&format!("wrote {}", plan_path.display()), plan)
        }
        _ => {
            let options = common.signers.build_options(plan_path, &common.keys);
            let file = match common.dry_run || common.plan_only {
                true => None,
                false => change.apply(client, options).await?,
            };
            file.map_or_else(
                || Report {
                    text: format!("epoch {} has this change already", cluster.get_epoch()),
                    fields: json!({ "epoch": cluster.get_epoch() }),
                },
                |file| describe_cluster("started", &file),
            )
        }
    };
    report.text += &lines;
    output::merge_fields(&mut report.fields, fields);
    Ok(report)
}
