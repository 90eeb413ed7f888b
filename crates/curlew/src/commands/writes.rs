//! What the commands that write routes, leases and drains share: their origin, writer and receipt.

use std::path::Path;

use anyhow::Context;
use curlew_client::{Client, ClientConfig, Writer};
use curlew_storage::files;
use curlew_table::{DEFAULT_ORIGIN_ID, OriginId};
use curlew_types::{Outcome, Receipt};

use crate::GlobalOptions;
use crate::exit::Failure;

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
