//! `curlew origin clear`.

use std::collections::{BTreeMap, BTreeSet};

use curlew_table::OriginTable;
use serde_json::json;

use super::rewrite::Rewrite;
use crate::GlobalOptions;
use crate::exit::Failure;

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
