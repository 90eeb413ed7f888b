//! `curlew route drain`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use clap::Args;
use curlew_table::{
    DEFAULT_ORIGIN_ID, Entry, OriginId, OriginTable, Record, Route, check_next_hop,
};
use serde_json::json;

use super::has_next_hop;
use super::rewrite::{Rewrite, rewrite_origins};
use crate::GlobalOptions;
use crate::exit::Failure;

#[derive(Args)]
pub struct DrainArguments {
    /// The next hop to remove; a route that has no other is withdrawn
    #[arg(value_name = "IP")]
    next_hop: IpAddr,
    /// Put this next hop in its position instead
    #[arg(long, value_name = "IP")]
    to: Option<IpAddr>,
    /// Change only the routes of this origin [default: those of every origin]
    #[arg(long, value_name = "NAME")]
    origin: Option<String>,
    /// Run every check and print the differences, but submit nothing
    #[arg(long)]
    pub dry_run: bool,
}

/// Checks the option `--to` of a drain of `next_hop`.
pub fn check_replacement(next_hop: IpAddr, replacement: Option<IpAddr>) -> anyhow::Result<()> {
    let is_invalid = |address: &IpAddr| {
        address.to_canonical() == next_hop.to_canonical() || check_next_hop(*address).is_err()
    };
    match replacement.filter(is_invalid) {
        Some(replacement) => Err(Failure::InvalidInput.with_message(format!(
            "--to is {replacement}, expected a possible next hop other than {next_hop}"
        ))),
        None => Ok(()),
    }
}

impl DrainArguments {
    /// Returns `None` if no next hop remains.
    fn drain_route(&self, route: &Route) -> Option<Route> {
        route.replace_next_hops(|address| {
            match address.to_canonical() == self.next_hop.to_canonical() {
                true => self.to,
                false => Some(address),
            }
        })
    }

    fn is_drained(&self, entry: &Entry) -> bool {
        (entry.route.as_ref()).is_some_and(|route| has_next_hop(route, self.next_hop))
    }

    /// Returns the origins in which a route has the next hop, or may still get it.
    fn list_origins(&self, rewrite: &Rewrite) -> anyhow::Result<BTreeSet<OriginId>> {
        let cluster = rewrite.get_cluster();
        if self.origin.is_some() || cluster.get_file().origins.is_empty() {
            return Ok(BTreeSet::new());
        }
        let mut origin_ids = rewrite.list_undecided_origins(|entry| self.is_drained(entry))?;
        let entries = rewrite
            .get_view()
            .get_table()
            .iter()
            .filter_map(Record::into_entry);
        origin_ids.extend(
            entries
                .filter(|(.., entry)| self.is_drained(entry))
                .map(|(_, id, _)| id),
        );
        origin_ids.retain(|id| *id == DEFAULT_ORIGIN_ID || cluster.get_origin(*id).is_some());
        Ok(origin_ids)
    }

    async fn drain_origin(&self, mut rewrite: Rewrite) -> anyhow::Result<()> {
        let find_routes = |table: &OriginTable| -> Vec<_> {
            (table.iter_routes())
                .filter(|(_, route)| has_next_hop(route, self.next_hop))
                .collect()
        };
        rewrite.drained_next_hop = Some(self.next_hop);
        let mut routes: BTreeMap<_, _> = (find_routes(&rewrite.get_table()).iter())
            .map(|(prefix, route)| (*prefix, self.drain_route(route)))
            .collect();
        let is_drained = |entry: &Entry| self.is_drained(entry);
        rewrite.plan_undecided_routes(&mut routes, is_drained, |route| self.drain_route(route));
        let list_remaining = |table: &OriginTable| {
            Vec::from_iter(find_routes(table).into_iter().map(|(prefix, _)| prefix))
        };
        (rewrite.write_routes(
            routes,
            &BTreeSet::new(),
            self.dry_run,
            json!({}),
            list_remaining,
        ))
        .await
    }
}

pub async fn drain_next_hop(
    arguments: DrainArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    check_replacement(arguments.next_hop, arguments.to)?;
    let first =
        Rewrite::read_table(arguments.origin.as_deref(), options, arguments.dry_run).await?;
    let origin_ids = arguments.list_origins(&first)?;
    let drain_origin = async |rewrite| arguments.drain_origin(rewrite).await;
    rewrite_origins(first, origin_ids, arguments.dry_run, options, drain_origin).await
}
