//! `curlew route add` and `curlew route withdraw`.

use std::path::Path;

use curlew_client::{Error, PlannedChange, VersionTag};
use curlew_table::{Prefix, Route};
use curlew_types::Outcome;
use serde_json::json;
use tokio::time::Instant;

use super::{describe_origin, describe_route, format_origin_suffix, format_route};
use crate::commands::writes::{check_receipt_path, open_named_writer, save_receipt};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

pub async fn write_route(
    prefix: Prefix,
    route: Option<Route>,
    origin: Option<&str>,
    receipt_path: Option<&Path>,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    receipt_path.map(check_receipt_path).transpose()?;
    let (writer, issued_at) = (open_named_writer(origin, options).await?, Instant::now());
    let _queue_lock = writer.lock_queue();
    let plan_change = async {
        let read = writer.read_entries(&[prefix]).await;
        let current = read
            .map_err(Error::report_lag_as_unavailable)?
            .value
            .remove(0);
        let is_imported = (current.as_ref())
            .is_some_and(|entry| entry.route.is_some() && VersionTag::from_entry(entry).is_some());
        if is_imported && route.is_none() {
            output::print_notice(format!(
                "warning: a BGP gateway imports {prefix}, and writes it again while its router announces it"
            ));
        }
        Ok(PlannedChange {
            issued_at,
            ..PlannedChange::new(prefix, route.clone(), current)
        })
    };
    let commit = writer.submit_command(issued_at, plan_change).await?.commit;

    let outcome = commit.outcomes[0];
    if let Some(path) = receipt_path {
        save_receipt(commit.receipts.last(), outcome, path)?;
    }
    let mut fields = describe_route(Some(prefix), route.as_ref());
    fields["outcome"] = json!(outcome);
    fields["node"] = json!(commit.node);
    let (cluster, origin_id) = (writer.get_client().get_cluster(), writer.get_origin_id());
    output::merge_fields(&mut fields, describe_origin(cluster, origin_id));
    let text = format!(
        "{outcome}: {}{}",
        format_route(prefix, route.as_ref()),
        format_origin_suffix(cluster, origin_id)
    );
    output::print_certified(text, fields, &commit.certificate, options.json)?;
    match outcome {
        Outcome::Applied => Ok(()),
        Outcome::Superseded => Err(Failure::Superseded.with_message(format!(
            "superseded: the table holds a higher-ranked entry for prefix {prefix}"
        ))),
    }
}
