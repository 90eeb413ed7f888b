//! `curlew route add` and `curlew route withdraw`.

use std::path::Path;

use anyhow::Context;
use curlew_client::{Error, SUBMIT_TIMEOUT, files};
use curlew_table::{Prefix, Route};
use curlew_types::{Outcome, Receipt};
use serde_json::json;
use tokio::time::Instant;

use super::{describe_route, format_route};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

pub async fn write_route(
    prefix: Prefix,
    route: Option<Route>,
    receipt_path: Option<&Path>,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + SUBMIT_TIMEOUT;
    receipt_path.map(check_receipt_path).transpose()?;
    let (client, config) = options.open_client()?;
    let key = config.load_operator_key()?;
    // The client then knows the current version, so this update wins even if clocks differ.
    match client.read_prefix(prefix).await {
        // A node that is behind can still forward the update, or report that it has no quorum.
        Ok(_) | Err(Error::Behind { .. }) => {}
        Err(error) => return Err(error.into()),
    }
    let request = client.sign_changes(&key, &[(prefix, route.clone())])?;
    let commit = client.submit_request_until(request, deadline).await?;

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

fn check_receipt_path(path: &Path) -> anyhow::Result<()> {
    if path.is_dir() || !files::get_parent_directory(path).is_dir() {
        let message = format!("--receipt is {path:?}, expected a file in an existing directory");
        return Err(Failure::InvalidInput.with_message(message));
    }
    Ok(())
}

fn save_receipt(receipt: &Receipt, path: &Path) -> anyhow::Result<()> {
    Ok(files::write_atomically(path, receipt.to_json()?)?)
}
