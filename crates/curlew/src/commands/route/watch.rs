//! `curlew route watch`.

use std::io::{self, Write};
use std::pin::pin;
use std::time::Duration;

use clap::Args;
use curlew_client::{Error, get_unix_time_us};
use curlew_table::Prefix;
use curlew_types::{Certificate, Cluster, SelectedTable, View};
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::origins::LabelArguments;
use super::{describe_selected, format_origin_suffix, format_route};
use crate::{GlobalOptions, output};

/// A healthy cluster certifies several views a second, and replaces a proposer in less than this.
const STALE_AGE: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct WatchArguments {
    /// Print only this prefix and those that it contains
    scope: Option<Prefix>,
    /// Print the current routes first
    #[arg(long)]
    initial: bool,
    #[command(flatten)]
    labels: LabelArguments,
}

pub async fn watch_routes(
    arguments: WatchArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let ((client, _), labels) = (options.open_client()?, arguments.labels.to_labels()?);
    let mut watch = client.watch_views().await?;
    let view = watch.get_view();
    output::print_notice(format!(
        "watching {} routes from {}",
        view.get_table().get_route_count(),
        output::format_certificate(view.get_certificate())
    ));
    let mut previous = if arguments.initial {
        SelectedTable::default()
    } else {
        client.select_routes(view, labels.clone())
    };
    let (mut received_at, mut warned_at) = (Instant::now(), None);
    loop {
        let (view, cluster) = (watch.get_view(), client.get_cluster());
        let table = client.select_routes(view, labels.clone());
        print_changes(
            view,
            [&table, &previous],
            cluster,
            arguments.scope,
            options.json,
        )?;
        previous = table;
        let certificate = watch.get_view().get_certificate().clone();
        let mut next_view = pin!(watch.wait_for_view());
        let result = loop {
            report_age(&certificate, received_at, &mut warned_at);
            if let Ok(result) = timeout(Duration::from_secs(1), &mut next_view).await {
                break result;
            }
        };
        match result {
            Err(error @ (Error::Unauthorized(_) | Error::Io(_))) => return Err(error.into()),
            Err(error) => output::print_notice(format!("warning: {error}; still trying")),
            Ok(()) => received_at = Instant::now(),
        }
    }
}

/// Warns while the newest view is stale, and says when it is current again.
fn report_age(certificate: &Certificate, received_at: Instant, warned_at: &mut Option<Instant>) {
    // The monotonic clock bounds the age if the wall clock is slow.
    let age = (certificate.get_age(get_unix_time_us())).max(received_at.elapsed());
    let height = certificate.get_height();
    if age < STALE_AGE {
        if warned_at.take().is_some() {
            output::print_notice(format!("the view is current again at height {height}"));
        }
    } else if warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
        *warned_at = Some(Instant::now());
        output::print_notice(format!(
            "warning: the view at height {height} is stale, with an age of {age:.0?}: \
             the reachable nodes may be cut off from the quorum; still trying"
        ));
    }
}

fn print_changes(
    view: &View,
    [table, previous]: [&SelectedTable; 2],
    cluster: &Cluster,
    scope: Option<Prefix>,
    json: bool,
) -> io::Result<()> {
    let view_fields = output::add_certificate(json!({}), view.get_certificate());
    let mut writer = io::BufWriter::new(io::stdout());
    for prefix in table.list_changed_prefixes(previous) {
        if scope.is_some_and(|scope| !scope.contains(&prefix)) {
            continue;
        }
        let [selected, previous] = [table, previous].map(|table| table.get_selected(&prefix));
        let [current, previous] = [&selected, &previous].map(|selected| {
            let selected = selected.as_ref()?;
            Some((selected.origin_id, selected.entry.route.as_ref()?))
        });
        if current == previous {
            continue;
        }
        let (origin_id, route) = current.unzip();
        if json {
            let mut fields = describe_selected(Some(prefix), selected.as_ref(), cluster);
            fields["action"] = json!(if route.is_some() {
                "announce"
            } else {
                "withdraw"
            });
            output::merge_fields(&mut fields, view_fields.clone());
            writeln!(writer, "{fields}")?;
        } else {
            writeln!(
                writer,
                "{} {}{}",
                view.get_height(),
                format_route(prefix, route),
                format_origin_suffix(cluster, origin_id.unwrap_or_default())
            )?;
        }
    }
    writer.flush()
}
