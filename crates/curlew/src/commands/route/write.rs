//! `curlew route add` and `curlew route withdraw`.

use std::path::Path;

use anyhow::Context;
use curlew_client::{Error, PlannedChange, VersionTag};
use curlew_storage::files;
use curlew_table::{Prefix, Route};
use curlew_types::{Outcome, Receipt};
use serde_json::json;
use tokio::time::Instant;

use super::{
    describe_origin, describe_route, format_origin_suffix, format_route, open_named_writer,
};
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

pub fn check_receipt_path(path: &Path) -> Result<(), files::InvalidFile> {
    files::check_output_path("--receipt", path, |text| Receipt::from_json(text).is_ok())
}

pub fn save_receipt(
    receipt: Option<&Receipt>,
    outcome: Outcome,
    path: &Path,
) -> anyhow::Result<()> {
    write_receipt(receipt, path).with_context(|| {
        format!("the update is certified as {outcome}, but its receipt is not saved")
    })
}

fn write_receipt(receipt: Option<&Receipt>, path: &Path) -> anyhow::Result<()> {
    let receipt = receipt.context(
        "a fresh read proves the result: the table is full and lacks the prefix, or the \
         request expired or lost its authorization after it was decided",
    )?;
    check_receipt_path(path)?;
    Ok(files::write_atomically(path, receipt.to_json()?)?)
}
