//! `curlew relays`, and the output that it shares with `--wait-for-relays`.

use std::time::Duration;

use clap::Args;
use curlew_client::Connector;
use curlew_client::fleet::{Fleet, FleetCollector, FleetSummary, RelayReport, forget_relay};
use curlew_types::Height;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use crate::exit::Failure;
use crate::{GlobalOptions, output};

/// Time from the start of `--behind` in which a relay can still install the current view.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct RelaysArguments {
    /// List only the relays that lack HEIGHT (EPOCH,TERM,SEQUENCE), or else the current view after 2 s
    #[arg(long, value_name = "HEIGHT", require_equals = true, num_args = 0..=1, value_parser = parse_height)]
    behind: Option<Option<Height>>,
    /// Drop a relay that has been shut down for good; otherwise it is listed for an hour
    #[arg(long, value_name = "NAME", conflicts_with = "behind")]
    forget: Option<String>,
}

/// Accepts a height as text or JSON output prints it.
fn parse_height(text: &str) -> Result<Height, &'static str> {
    let parts = text.trim_matches(['[', ']']).split(['.', ',']);
    let numbers: Result<Vec<u64>, _> = parts.map(|part| part.trim().parse()).collect();
    match numbers.as_deref() {
        Ok(&[epoch, term, sequence]) => Ok(Height::new(epoch, term, sequence)),
        _ => Err("expected EPOCH,TERM,SEQUENCE, such as 1,0,42"),
    }
}

pub fn run_relays(arguments: RelaysArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    super::block_on(async {
        let deadline = Instant::now() + DELIVERY_TIMEOUT;
        let (client, _) = options.open_client()?;
        if let Some(name) = &arguments.forget {
            return forget_name(client.get_connector(), name, options.json).await;
        }
        let collector = FleetCollector::start(client.get_connector())?;
        let height = match arguments.behind {
            Some(None) => {
                let height = client.read_certificate().await?.certificate.get_height();
                timeout_at(deadline, collector.wait_for_height(height, 100.0))
                    .await
                    .ok();
                Some(height)
            }
            behind => behind.flatten(),
        };
        let fleet = collector.list_relays().await?;
        warn_of_unreachable_nodes(&fleet);
        let is_listed =
            |report: &&RelayReport| height.is_none_or(|height| !report.has_installed(height));
        let listed = Vec::from_iter(fleet.reports.iter().filter(is_listed));
        if options.json {
            let mut fields = describe_fleet(&fleet);
            fields["height"] = json!(height);
            let items = listed.into_iter().map(describe_relay);
            return Ok(output::print_json_with_list(&fields, "relays", items)?);
        }
        let summary = FleetSummary::from_iter(&fleet.reports);
        let mut text = format_table(&listed);
        if let Some(height) = height {
            text += &format!(
                "{} of {} relays lack height {height}\n",
                listed.len(),
                summary.relay_count
            );
        }
        Ok(output::print_line(format!(
            "{text}{} relays: {} behind by over 2 s, {} silent, {} with errors; lag p50 {} ms, p99 {} ms",
            summary.relay_count,
            summary.behind_count,
            summary.silent_count,
            summary.error_count,
            summary.median_lag_ms,
            summary.p99_lag_ms,
        ))?)
    })
}

async fn forget_name(connector: &Connector, name: &str, json: bool) -> anyhow::Result<()> {
    let results = forget_relay(connector, name).await;
    let node_count = results
        .values()
        .flatten()
        .filter(|count| **count > 0)
        .count();
    let failed_nodes = results.iter().filter(|(_, result)| result.is_err());
    let failed_nodes = output::join_items(failed_nodes.map(|(node, _)| node), ", ");
    if !failed_nodes.is_empty() {
        return Err(Failure::Unavailable.with_message(format!(
            "{node_count} nodes have forgotten relay {name:?}, but these nodes did not answer and may still list it: {failed_nodes}"
        )));
    }
    if node_count == 0 {
        return Err(Failure::NotFound.with_message(format!("no node lists a relay {name:?}")));
    }
    let text = format!("{node_count} nodes have forgotten relay {name}");
    output::print_result(
        text,
        &json!({ "name": name, "node_count": node_count }),
        json,
    )
}

pub(super) fn warn_of_unreachable_nodes(fleet: &Fleet) {
    if let Some((node, reason)) = fleet.unreachable_nodes.first_key_value() {
        let consequence = match fleet.has_quorum {
            true => "so their relays may be listed as silent",
            false => "which leaves no quorum, so relays may be missing",
        };
        output::print_notice(format!(
            "warning: {} nodes did not answer, {consequence} (node {node}: {reason})",
            fleet.unreachable_nodes.len()
        ));
    }
}

pub(super) fn describe_fleet(fleet: &Fleet) -> Value {
    let mut fields = json!(FleetSummary::from_iter(&fleet.reports));
    fields["unreachable_nodes"] = fleet.unreachable_nodes.keys().copied().collect();
    fields
}

pub(super) fn describe_relay(report: &RelayReport) -> Value {
    json!({
        "name": report.name,
        "installed_height": report.installed_height,
        "lag_ms": report.get_lag_ms(),
        "silent": report.is_silent(),
        "report_age_ms": report.silent_ms,
        "upstream": report.upstream,
        "labels": report.labels,
        "error": report.error,
    })
}

fn format_table(reports: &[&RelayReport]) -> String {
    let format_row = |report: &&RelayReport| {
        let labels = (report.labels.iter()).map(|(key, value)| format!("{key}={value}"));
        let silence =
            (report.is_silent()).then(|| format!("silent for {} s", report.silent_ms / 1000));
        [
            report.name.clone(),
            (report.installed_height).map_or("none".into(), |height| height.to_string()),
            format!("{} ms", report.get_lag_ms()),
            report.upstream.clone().unwrap_or_default(),
            output::join_items(labels, ","),
            output::join_items(silence.iter().chain(&report.error), "; "),
        ]
    };
    let header = ["NAME", "INSTALLED", "LAG", "UPSTREAM", "LABELS", "PROBLEM"].map(String::from);
    let header = (!reports.is_empty()).then_some(header);
    let rows = Vec::from_iter(header.into_iter().chain(reports.iter().map(format_row)));
    // One long field must not widen every row.
    let widths: [usize; 6] = std::array::from_fn(|column| {
        let widths = rows.iter().map(|row| row[column].chars().count());
        widths.max().unwrap_or(0).min(40)
    });
    let format_line = |row: &[String; 6]| {
        let cells = (row.iter().zip(widths)).map(|(cell, width)| format!("{cell:width$}"));
        format!("{}\n", output::join_items(cells, "  ").trim_end())
    };
    rows.iter().map(format_line).collect()
}
