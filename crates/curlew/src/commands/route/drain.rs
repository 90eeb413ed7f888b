//! `curlew route drain`.

use std::net::IpAddr;

use clap::Args;
use curlew_table::{Route, Table};
use serde_json::json;

use super::rewrite::Rewrite;
use super::{build_route, has_next_hop};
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
    let find_routes = |table: &Table| -> Vec<_> {
        (table.iter_routes())
            .filter(|(_, route)| has_next_hop(route, arguments.next_hop))
            .collect()
    };
    let rewrite = Rewrite::read_table(options).await?;
    let routes = (find_routes(rewrite.get_view().get_table()).iter())
        .map(|(prefix, route)| Ok((*prefix, arguments.drain_route(route)?)))
        .collect::<anyhow::Result<_>>()?;
    let list_remaining = |table: &Table| {
        find_routes(table)
            .into_iter()
            .map(|(prefix, _)| prefix)
            .collect()
    };
    rewrite
        .write_routes(routes, arguments.dry_run, json!({}), list_remaining)
        .await
}
