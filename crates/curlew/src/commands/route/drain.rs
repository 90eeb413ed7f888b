//! `curlew route drain`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use clap::Args;
use curlew_table::{Entry, NextHop, Route, Table, check_next_hop};
use serde_json::json;

use super::has_next_hop;
use super::rewrite::Rewrite;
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
    pub dry_run: bool,
}

impl DrainArguments {
    fn check_replacement(&self) -> anyhow::Result<()> {
        let Some(replacement) = self.to else {
            return Ok(());
        };
        if replacement.to_canonical() == self.next_hop.to_canonical()
            || check_next_hop(replacement).is_err()
        {
            return Err(Failure::InvalidInput.with_message(format!(
                "--to is {replacement}, expected a possible next hop other than {}",
                self.next_hop
            )));
        }
        Ok(())
    }

    /// Returns `None` if no next hop remains. A repeated next hop gets the sum of its weights.
    fn drain_route(&self, route: &Route) -> anyhow::Result<Option<Route>> {
        let mut shares: Vec<(IpAddr, u32)> = Vec::new();
        for NextHop { address, weight } in route.iter_next_hops() {
            let is_drained = address.to_canonical() == self.next_hop.to_canonical();
            let Some(address) = (if is_drained { self.to } else { Some(address) }) else {
                continue;
            };
            let weight = u32::from(weight.unwrap_or(0));
            match (shares.iter_mut())
                .find(|(other, _)| other.to_canonical() == address.to_canonical())
            {
                Some((_, sum)) => *sum += weight,
                None => shares.push((address, weight)),
            }
        }
        // At most two weights were added, so halving makes their sum fit.
        let divisor = 1 + u32::from(shares.iter().any(|(_, sum)| *sum > u32::from(u8::MAX)));
        let next_hops = Vec::from_iter(shares.into_iter().map(|(address, sum)| NextHop {
            address,
            weight: (sum > 0).then_some(sum.div_ceil(divisor) as u8),
        }));
        let drained =
            (!next_hops.is_empty()).then(|| Route::from_next_hops(&next_hops, route.get_metric()));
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
    let mut rewrite = Rewrite::read_table(options, arguments.dry_run).await?;
    rewrite.drained_next_hop = Some(arguments.next_hop);
    let table = rewrite.get_view().get_table();
    let mut routes: BTreeMap<_, _> = (find_routes(table).iter())
        .map(|(prefix, route)| Ok((*prefix, arguments.drain_route(route)?)))
        .collect::<anyhow::Result<_>>()?;
    let is_drained = |entry: &Entry| {
        (entry.route.as_ref()).is_some_and(|route| has_next_hop(route, arguments.next_hop))
    };
    rewrite.plan_undecided_routes(&mut routes, is_drained, |route| {
        arguments.drain_route(route)
    })?;
    let list_remaining = |table: &Table| {
        find_routes(table)
            .into_iter()
            .map(|(prefix, _)| prefix)
            .collect()
    };
    rewrite
        .write_routes(
            routes,
            &BTreeSet::new(),
            arguments.dry_run,
            json!({}),
            list_remaining,
        )
        .await
}
