//! `curlew archive`, and the output that the commands which read an archive share.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use curlew_archive::{Archive, Coverage, Gap, open_writer, parse_duration, record_views};
use curlew_client::{ClientConfig, Connector};
use curlew_types::{Cluster, View};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::values::{check_address, resolve_address};
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct ArchiveArguments {
    /// Directory of the archive; it is created if it is missing
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Keep the changes of at least this period, such as 12h or 30d
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_duration)]
    retention: Duration,
    /// Serve /metrics and /ready at this address, over unauthenticated HTTP
    #[arg(long, value_name = "HOST:PORT", value_parser = check_address)]
    http_listen: Option<String>,
}

pub fn run_archive(arguments: ArchiveArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let json = options.json;
    output::start_logging(json)?;
    let config = ClientConfig::load(options.get_config_path()?)?;
    let connector = Connector::from_config(&config, options.node)?;
    let writer = super::block_on(async {
        Ok(open_writer(&connector, &arguments.data_directory, arguments.retention).await?)
    })?;
    let report_ready = move |view: &View| {
        let route_count = view.get_table().get_route_count();
        let text = format!("archiving the changes to {route_count} routes");
        let fields = json!({ "state": "archiving", "route_count": route_count });
        let certificate = view.get_certificate().clone();
        // Standard output may be a full pipe.
        std::thread::spawn(move || output::print_certified(text, fields, &certificate, json));
    };
    super::block_on(async {
        let shutdown = curlew_server::listen_for_shutdown()?;
        let mut listener = None;
        if let Some(text) = &arguments.http_listen {
            let result = TcpListener::bind(resolve_address("--http-listen", text)?).await;
            listener =
                Some(result.with_context(|| format!("cannot listen on --http-listen {text}"))?);
        }
        Ok(record_views(connector, writer, listener, report_ready, shutdown).await?)
    })
}

pub fn verify_archive(directory: &Path, cluster: Cluster, json: bool) -> anyhow::Result<()> {
    let coverage = Archive::open(directory, cluster)?.verify_views()?;
    let mut fields = json!({ "valid": true, "kind": "archive" });
    output::merge_fields(&mut fields, describe_coverage(&coverage));
    output::print_result(
        format!("valid {}", format_coverage(&coverage)),
        &fields,
        json,
    )
}

pub fn describe_gaps(gaps: &[Gap]) -> Value {
    (gaps.iter())
        .map(|gap| json!({ "start": gap.start.to_string(), "end": gap.end.to_string() }))
        .collect()
}

pub fn describe_coverage(coverage: &Coverage) -> Value {
    json!({
        "start": coverage.start.to_string(),
        "end": coverage.end.to_string(),
        "view_count": coverage.view_count,
        "gaps": describe_gaps(&coverage.gaps),
    })
}

pub fn format_coverage(coverage: &Coverage) -> String {
    let gaps: String = coverage.gaps.iter().map(|gap| format!("\n{gap}")).collect();
    format!(
        "archive of {} views from {} to {}{gaps}",
        coverage.view_count, coverage.start, coverage.end
    )
}
