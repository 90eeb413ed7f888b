//! `curlew route add` and `curlew route withdraw`.

use std::path::Path;

use anyhow::Context;
use curlew_client::{
    Client, ClientConfig, Commit, PlannedChange, SUBMIT_TIMEOUT, VersionPolicy, Writer,
};
use curlew_storage::files;
use curlew_table::{Prefix, Route};
use curlew_types::{Outcome, Receipt};
use serde_json::json;
use tokio::time::Instant;

use super::{describe_route, format_route, read_fresh, report_lag_as_unavailable};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

pub async fn write_route(
    prefix: Prefix,
    route: Option<Route>,
    receipt_path: Option<&Path>,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    receipt_path.map(check_receipt_path).transpose()?;
    let (client, config) = options.open_client()?;
    let overwrite = || overwrite_entry(&client, &config, prefix, route.clone());
    // A fresh read calls every node, so it is made only if the receipt shows that it matters.
    let (mut commit, has_stale_version) = overwrite().await.map_err(report_lag_as_unavailable)?;
    if has_stale_version {
        (commit, _) = read_fresh(&client, overwrite()).await?;
    }

    let outcome = commit.outcomes[0];
    if let Some(path) = receipt_path {
        save_receipt(&commit.receipt, path).with_context(|| {
            format!("the update is certified as {outcome}, but its receipt is not saved")
        })?;
    }
    let mut fields = describe_route(Some(prefix), route.as_ref());
    fields["outcome"] = json!(outcome);
    fields["node"] = json!(commit.node);
    let text = format!("{outcome}: {}", format_route(prefix, route.as_ref()));
    output::print_certified(text, fields, &commit.certificate, options.json)?;
    match outcome {
        Outcome::Applied => Ok(()),
        Outcome::Superseded => Err(Failure::Superseded.with_message(format!(
            "superseded: the table holds a higher-ranked entry for prefix {prefix}"
        ))),
    }
}

/// Reads the entry of `prefix` and writes above it. Also returns whether that read proved stale.
async fn overwrite_entry(
    client: &Client,
    config: &ClientConfig,
    prefix: Prefix,
    route: Option<Route>,
) -> curlew_client::Result<(Commit, bool)> {
    let deadline = Instant::now() + SUBMIT_TIMEOUT;
    let key = config.load_operator_key()?;
    let read = client.read_prefix(prefix).await?;
    let writer = Writer::open(
        client.clone(),
        key,
        &config.state_directory,
        &read.certificate,
    )?;
    let change = PlannedChange {
        prefix,
        route,
        current: read.value,
    };
    let mut write = writer.sign_changes(&[change], VersionPolicy::Timestamp)?;
    let commit = writer.submit_write(&mut write, Some(deadline)).await?;
    let has_stale_version = write.has_stale_versions(&commit);
    Ok((commit, has_stale_version))
}

fn check_receipt_path(path: &Path) -> Result<(), files::InvalidFile> {
    files::check_output_path("--receipt", path, |text| Receipt::from_json(text).is_ok())
}

fn save_receipt(receipt: &Receipt, path: &Path) -> anyhow::Result<()> {
    check_receipt_path(path)?;
    Ok(files::write_atomically(path, receipt.to_json()?)?)
}
