//! Submits drains, and prints them and the renewals of leases.

use std::path::Path;

use anyhow::Context;
use curlew_client::{Commit, Writer};
use curlew_table::{DrainState, DrainTarget};
use curlew_types::{ControlUpdate, Outcome};
use serde_json::{Value, json};

use super::writes::{check_receipt_path, open_named_writer, save_receipt};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

pub async fn set_drain(
    writer: &Writer,
    target: DrainTarget,
    state: DrainState,
    receipt_path: Option<&Path>,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    receipt_path.map(check_receipt_path).transpose()?;
    let commit = writer.set_drain(target, state).await?;
    if let Some(path) = receipt_path {
        save_receipt(Some(&commit.receipt), commit.outcomes[0], path)?;
    }
    print_commit(writer, &commit, options)
}

/// A step of `curlew route revert`.
pub async fn restore_drain(
    target: DrainTarget,
    state: DrainState,
    is_dry_run: bool,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let writer = open_named_writer(None, options).await?;
    let update = ControlUpdate::Drain {
        target,
        version: 0,
        state,
    };
    let (text, mut fields) = describe_control(update, writer.get_client().get_cluster());
    writer.check_control(update).context(text.clone())?;
    if !is_dry_run {
        return set_drain(&writer, target, state, None, options)
            .await
            .context(text);
    }
    fields["dry_run"] = json!(true);
    output::print_result(format!("would {text}"), &fields, options.json)
}

pub fn print_commit(
    writer: &Writer,
    commit: &Commit,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let (update, outcome) = (
        commit.receipt.request.get_control_update(),
        commit.outcomes[0],
    );
    let update = update.expect("the request is a renewal or a drain");
    let (text, mut fields) = describe_control(update, writer.get_client().get_cluster());
    output::merge_fields(
        &mut fields,
        json!({ "outcome": outcome, "node": commit.node }),
    );
    let line = format!("{outcome}: {text}");
    output::print_certified(line, fields, &commit.certificate, options.json)?;
    match outcome {
        Outcome::Applied => Ok(()),
        Outcome::Superseded => Err(Failure::Superseded.with_message(format!(
            "superseded: the table holds a higher-ranked record than: {text}"
        ))),
    }
}

/// Returns `update` as text and as JSON.
pub fn describe_control(update: ControlUpdate, cluster: &curlew_types::Cluster) -> (String, Value) {
    let (target, state) = match update {
        ControlUpdate::Renewal {
            origin_id,
            clock_ms,
        } => {
            let name = cluster.format_origin(origin_id);
            let text = format!("renew origin {name} at lease clock {clock_ms} ms");
            let fields = json!({ "action": "renew", "origin": name, "lease_clock_ms": clock_ms });
            return (text, fields);
        }
        ControlUpdate::Drain { target, state, .. } => (target, state),
    };
    let action = match state {
        DrainState::Undrained => "undrain",
        _ => "drain",
    };
    match target {
        DrainTarget::Origin(origin_id) => {
            let name = cluster.format_origin(origin_id);
            (
                format!("{action} origin {name}"),
                json!({ "action": action, "origin": name }),
            )
        }
        DrainTarget::NextHop(address) => {
            let next_hop = address.get_address();
            (
                format!("{action} next hop {next_hop}{}", format_replacement(state)),
                json!({ "action": action, "next_hop": next_hop, "to": state.get_replacement() }),
            )
        }
    }
}

pub fn format_replacement(state: DrainState) -> String {
    let replacement = state.get_replacement();
    replacement.map_or_else(String::new, |address| format!(" to {address}"))
}
