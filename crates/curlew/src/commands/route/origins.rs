//! The `--origin` and `--label` options, and the commands that go through several origins.

use std::collections::{BTreeMap, BTreeSet};

use clap::Args;
use curlew_client::{Client, ClientConfig, Writer};
use curlew_table::{DEFAULT_ORIGIN_ID, OriginId, OriginTable};
use curlew_types::{Cluster, Labels};
use serde_json::{Value, json};

use super::rewrite::Rewrite;
use crate::commands::edge::{collect_labels, parse_label};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct LabelArguments {
    /// Select among origins as a relay with this label does; repeatable
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
}

impl LabelArguments {
    pub fn to_labels(&self) -> anyhow::Result<Labels> {
        collect_labels(self.labels.clone())
    }
}

/// An unknown `name` may be that of a later epoch, so the nodes are asked before it is refused.
pub async fn resolve_origin(client: &Client, name: Option<&str>) -> anyhow::Result<OriginId> {
    let Some(name) = name else {
        return Ok(DEFAULT_ORIGIN_ID);
    };
    if client.get_cluster().find_origin_id(name).is_err() {
        client.read_certificate().await.ok();
    }
    (client.get_cluster().find_origin_id(name))
        .map_err(|error| Failure::InvalidInput.with_message(error))
}

/// Loads `--config`, and opens the writer of its operator key. It has not connected yet, unless the
/// stored cluster file lacks the origin or does not let the operator write it.
pub async fn open_named_writer(
    name: Option<&str>,
    options: &GlobalOptions,
) -> anyhow::Result<Writer> {
    let config = ClientConfig::load(options.get_config_path()?)?;
    let client = Client::from_config_for_writes(&config, options.node)?;
    let (key, origin_id) = (
        config.load_operator_key()?,
        resolve_origin(&client, name).await?,
    );
    let writer = Writer::open_for_origin(client, key, origin_id)?;
    if origin_id != DEFAULT_ORIGIN_ID && writer.build_policy_check().is_err() {
        writer.get_client().read_certificate().await.ok();
        writer.build_policy_check().map(drop)?;
    }
    Ok(writer)
}

/// The fields that name the origin of a result, if the cluster has more than one.
pub fn describe_origin(cluster: &Cluster, origin_id: OriginId) -> Value {
    match cluster.get_file().origins.is_empty() {
        true => json!({}),
        false => json!({ "origin": cluster.format_origin(origin_id) }),
    }
}

/// The text that follows a route of an origin other than `default`.
pub fn format_origin_suffix(cluster: &Cluster, origin_id: OriginId) -> String {
    match origin_id {
        DEFAULT_ORIGIN_ID => String::new(),
        _ => format!(" origin {}", cluster.format_origin(origin_id)),
    }
}

/// Runs `run` for each of `origin_ids`, or for the origin of `first` if there are none. A failure in one
/// origin does not stop the others, and the first is returned.
pub async fn rewrite_origins(
    first: Rewrite,
    mut origin_ids: BTreeSet<OriginId>,
    is_dry_run: bool,
    options: &GlobalOptions,
    run: impl AsyncFn(Rewrite) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (cluster, first_id) = (
        first.get_cluster().clone(),
        first.get_table().get_origin_id(),
    );
    let is_named = origin_ids.iter().any(|id| *id != first_id) && !options.json;
    let print_name = |origin_id| match is_named {
        true => output::print_line(format!("origin {}:", cluster.format_origin(origin_id))),
        false => Ok(()),
    };
    let mut result = Ok(());
    if origin_ids.is_empty() || origin_ids.remove(&first_id) {
        print_name(first_id)?;
        result = run(first).await;
    } else {
        drop(first);
    }
    for origin_id in origin_ids {
        print_name(origin_id)?;
        let name = cluster.format_origin(origin_id);
        let next =
            async { run(Rewrite::read_table(Some(&name), options, is_dry_run).await?).await };
        match (next.await, &result) {
            (Err(error), Err(_)) => {
                output::print_notice(format!("error: origin {name}: {error:#}"))
            }
            (Err(error), Ok(())) => result = Err(error.context(format!("origin {name}"))),
            (Ok(()), _) => {}
        }
    }
    result
}

/// `curlew origin clear`.
pub async fn clear_origin(
    name: &str,
    is_dry_run: bool,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    if name == curlew_types::DEFAULT_ORIGIN_NAME {
        return Err(Failure::InvalidInput.with_message(
            "origin is \"default\", expected another: `route import --replace --allow-empty` clears that one",
        ));
    }
    let mut rewrite = Rewrite::read_table(Some(name), options, is_dry_run).await?;
    let list_prefixes =
        |table: &OriginTable| Vec::from_iter(table.iter_routes().map(|(prefix, _)| prefix));
    let prefixes = list_prefixes(&rewrite.get_table());
    let mut routes = BTreeMap::from_iter(prefixes.into_iter().map(|prefix| (prefix, None)));
    rewrite.plan_undecided_routes(&mut routes, |entry| entry.route.is_some(), |_| None);
    (rewrite.write_routes(
        routes,
        &BTreeSet::new(),
        is_dry_run,
        json!({}),
        list_prefixes,
    ))
    .await
}
