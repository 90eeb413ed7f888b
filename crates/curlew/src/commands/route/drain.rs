//! `curlew route drain`.

use std::net::IpAddr;

use anyhow::Context;
use clap::Args;
use curlew_client::{Client, SUBMIT_TIMEOUT, VersionPolicy, ViewWatch};
use curlew_table::{Route, Table};
use serde_json::json;

use super::bulk::{open_writer, submit_changes};
use super::plan::Plan;
use super::{build_route, has_next_hop, report_lag_as_unavailable};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct DrainArguments {
    /// The next hop to remove; a route that has no other is withdrawn
    #[arg(value_name = "IP")]
    next_hop: IpAddr,
    /// Put this next hop in its position instead
    #[arg(long, value_name = "IP")]
    to: Option<IpAddr>,
    /// Run every check and print the differences, but submit nothing
    #[arg(long)]
    dry_run: bool,
}

impl DrainArguments {
    fn check_replacement(&self) -> anyhow::Result<()> {
        let Some(replacement) = self.to else {
            return Ok(());
        };
        if replacement.to_canonical() == self.next_hop.to_canonical()
            || build_route(&[replacement], 0).is_err()
        {
            return Err(Failure::InvalidInput.with_message(format!(
                "--to is {replacement}, expected a possible next hop other than {}",
                self.next_hop
            )));
        }
        Ok(())
    }

    /// Returns `None` if no next hop remains.
    fn drain_route(&self, route: &Route) -> anyhow::Result<Option<Route>> {
        let mut next_hops: Vec<IpAddr> = Vec::new();
        for &original in route.get_next_hops() {
            let is_drained = original.to_canonical() == self.next_hop.to_canonical();
            let next_hop = if is_drained { self.to } else { Some(original) };
            next_hops.extend(next_hop.filter(|next_hop| !next_hops.contains(next_hop)));
        }
        let drained = (!next_hops.is_empty()).then(|| Route::new(&next_hops, route.get_metric()));
        Ok(drained.transpose()?)
    }
}

pub async fn drain_next_hop(
    arguments: DrainArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    arguments.check_replacement()?;
    let next_hop = arguments.next_hop;
    let (client, config) = options.open_client()?;
    let writer = open_writer(&client, config.load_operator_key()?, &config).await?;
    let is_in_scope = writer.build_scope_filter()?;
    // The routes through `next_hop` inside the operator's scopes, and those outside.
    let find_routes = |table: &Table| -> (Vec<_>, Vec<_>) {
        (table
            .iter_routes()
            .filter(|(_, route)| has_next_hop(route, next_hop)))
        .partition(|(prefix, _)| is_in_scope(prefix))
    };
    let mut watch = client
        .watch_views()
        .await
        .map_err(report_lag_as_unavailable)?;
    let (routes, foreign_routes) = find_routes(watch.get_view().get_table());
    let out_of_scope_count = foreign_routes.len();
    if out_of_scope_count > 0 {
        output::print_notice(format!(
            "warning: {out_of_scope_count} routes outside this operator's scopes keep next hop {next_hop}"
        ));
    }
    let routes =
        (routes.iter()).map(|(prefix, route)| Ok((*prefix, arguments.drain_route(route)?)));
    let mut plan = Plan::from_view(watch.get_view(), routes.collect::<anyhow::Result<_>>()?);
    plan.check_admission(&writer, |_| true)?;
    if arguments.dry_run {
        return Ok(plan.print_differences(options.json)?);
    }

    let (summary, mut fields) = plan.summarize_changes();
    let progress = submit_changes(writer, &mut plan.changes, VersionPolicy::Lowest).await?;
    (refresh_view(&client, &mut watch).await)
        .context("the updates are certified, but their result is not checked")?;
    let table = watch.get_view().get_table();
    let (tied_prefixes, remaining_count) = (progress.find_ties(table), find_routes(table).0.len());
    let (certified_count, superseded_count) = (progress.certified_count, progress.superseded_count);
    let is_drained = tied_prefixes.is_empty() && remaining_count == 0;
    output::merge_fields(
        &mut fields,
        json!({
            "outcome": if is_drained { "applied" } else { "superseded" },
            "certified_count": certified_count,
            "superseded_count": superseded_count,
            "tied_prefixes": tied_prefixes,
            "remaining_count": remaining_count,
            "out_of_scope_count": out_of_scope_count,
        }),
    );
    let ties = (tied_prefixes.iter())
        .map(|prefix| format!("tie: another update with the same version holds {prefix}\n"));
    let text = format!(
        "{}certified {certified_count} updates: {summary}; {superseded_count} superseded by concurrent changes",
        ties.collect::<String>()
    );
    output::print_certified(
        text,
        fields,
        watch.get_view().get_certificate(),
        options.json,
    )?;
    if !is_drained {
        return Err(Failure::Superseded.with_message(format!(
            "superseded: {} prefixes had a tie, and {remaining_count} routes still have next hop {next_hop}; run the command again",
            tied_prefixes.len()
        )));
    }
    Ok(())
}

async fn refresh_view(client: &Client, watch: &mut ViewWatch) -> anyhow::Result<()> {
    let height = client
        .read_fresh_certificate()
        .await?
        .certificate
        .get_height();
    while watch.get_view().get_height() < height {
        let result = tokio::time::timeout(SUBMIT_TIMEOUT * 3, watch.wait_for_view()).await;
        result.map_err(|_| {
            Failure::Unavailable.with_message(format!("unavailable: no view at height {height}"))
        })??;
    }
    Ok(())
}
