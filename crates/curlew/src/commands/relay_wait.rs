//! `--wait-for-relays`: runs a command that writes, and then waits until relays have its result.

use std::time::{Duration, Instant};

use clap::Args;
use curlew_client::fleet::{Fleet, FleetCollector, RelayReport};
use curlew_client::{ClientConfig, Connector};
use curlew_types::Height;
use serde_json::{Value, json};

use super::relays::{describe_fleet, describe_relay, warn_of_unreachable_nodes};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

/// Most relays that a message names. JSON output has all.
const MAX_NAMED_COUNT: usize = 20;

#[derive(Args)]
pub struct RelayWaitOptions {
    /// After a write, wait until PERCENT of the relays have installed it [default: 100]; exit 10 if they do not
    #[arg(long, global = true, value_name = "PERCENT", require_equals = true, num_args = 0..=1,
        default_missing_value = "100", value_parser = parse_percent)]
    pub wait_for_relays: Option<f64>,
    /// Limit on that wait
    #[arg(
        long,
        global = true,
        value_name = "N",
        default_value_t = 30_000,
        requires = "wait_for_relays"
    )]
    relay_timeout_ms: u64,
}

fn parse_percent(text: &str) -> Result<f64, &'static str> {
    (text.strip_suffix('%').unwrap_or(text).parse().ok())
        .filter(|percent| *percent > 0.0 && *percent <= 100.0)
        .ok_or("expected a number above 0 and at most 100")
}

/// With `--json`, the result of `write` is printed after the wait, with the field `delivery`.
pub fn write_and_wait(
    write: impl FnOnce() -> anyhow::Result<()>,
    percent: f64,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let (result, certified) = output::capture_certified(write);
    let (height, mut fields) =
        certified.map_or((None, None), |(height, fields)| (Some(height), fields));
    let delivery = match result {
        Ok(()) => super::block_on(wait_for_delivery(height, percent, options, &mut fields)),
        Err(_) => Ok(()),
    };
    fields.iter().try_for_each(output::print_json)?;
    result.and(delivery)
}

/// A command that has printed no certificate waits for a fresh height, which has all its receipts.
async fn wait_for_delivery(
    height: Option<Height>,
    percent: f64,
    options: &GlobalOptions,
    fields: &mut Option<Value>,
) -> anyhow::Result<()> {
    let started_at = Instant::now();
    // `--node` does not apply, since one node knows only some of the relays.
    let connector = Connector::from_config(&ClientConfig::load(options.get_config_path()?)?, None)?;
    let collector = FleetCollector::start(&connector)?;
    let timeout = Duration::from_millis(options.relay_wait.relay_timeout_ms);
    let is_text = height.is_some() && !options.json;
    let height = match height {
        Some(height) => height,
        None => connector.read_fresh_height().await.map_err(|error| {
            let message = format!("the write is certified, but its height is unknown: {error}");
            Failure::Undelivered.with_message(message)
        })?,
    };
    let wait = tokio::time::timeout(timeout, collector.wait_for_height(height, percent));
    let (is_delivered, duration) = (wait.await.is_ok(), started_at.elapsed());
    let fleet = collector.get_fleet();
    let (installed, laggards): (Vec<_>, Vec<_>) =
        (fleet.reports.iter()).partition(|report| report.has_installed(height));
    if let Some(fields) = fields {
        let mut delivery = describe_fleet(&fleet);
        delivery["confirmed"] = json!(is_delivered);
        delivery["installed_count"] = json!(installed.len());
        delivery["duration_ms"] = json!(duration.as_millis() as u64);
        delivery["laggards"] = laggards.iter().copied().map(describe_relay).collect();
        fields["delivery"] = delivery;
    }
    warn_of_unreachable_nodes(&fleet);
    let with_errors = Vec::from_iter(
        installed
            .iter()
            .copied()
            .filter(|report| report.error.is_some()),
    );
    if !with_errors.is_empty() {
        output::print_notice(format!(
            "warning: these relays report an error, and may lack a route: {}",
            format_names(&with_errors)
        ));
    }
    let summary = format!(
        "{} of {} relays have installed height {height}",
        installed.len(),
        fleet.reports.len()
    );
    if !is_delivered {
        let reason = explain_timeout(&fleet, &laggards);
        return Err(Failure::Undelivered.with_message(format!(
            "the write is certified, but {summary} after {timeout:?}: {reason}"
        )));
    }
    let text = format!("{summary} after {duration:.0?}");
    match is_text {
        true => output::print_line(text)?,
        false if fields.is_none() => output::print_notice(text),
        false => {}
    }
    Ok(())
}

fn explain_timeout(fleet: &Fleet, laggards: &[&RelayReport]) -> String {
    if !laggards.is_empty() {
        format!("the laggards are {}", format_names(laggards))
    } else if fleet.has_quorum && fleet.reports.is_empty() {
        "no relay has reported".into()
    } else {
        format!(
            "{} nodes have not listed their relays",
            fleet.unreachable_nodes.len()
        )
    }
}

fn format_names(reports: &[&RelayReport]) -> String {
    let names = reports
        .iter()
        .take(MAX_NAMED_COUNT)
        .map(|report| &report.name);
    let names = output::join_items(names, ", ");
    match reports.len().saturating_sub(MAX_NAMED_COUNT) {
        0 => names,
        other_count => format!("{names} and {other_count} more, which `curlew relays` lists"),
    }
}
