//! `curlew route history`.

use std::path::PathBuf;

use clap::Args;
use curlew_archive::{Archive, HistoryEvent};
use curlew_table::Prefix;
use curlew_types::Cluster;
use serde_json::{Value, json};

use super::{describe_entry, format_origin_suffix, format_route};
use crate::commands::archive::{describe_coverage, format_coverage};
use crate::commands::trust::TrustArguments;
use crate::exit::Failure;
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct HistoryArguments {
    /// An IPv4 or IPv6 prefix, such as 203.0.113.0/24
    prefix: Prefix,
    /// Print only the changes of this origin [default: those of every origin]
    #[arg(long, value_name = "NAME")]
    origin: Option<String>,
    /// The data directory of `curlew archive`, or a copy of it
    #[arg(long, value_name = "DIRECTORY")]
    archive: PathBuf,
    #[command(flatten)]
    trust: TrustArguments,
}

pub fn print_history(arguments: HistoryArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let (prefix, cluster) = (arguments.prefix, arguments.trust.load_cluster(options)?);
    let archive = Archive::open(&arguments.archive, cluster)?;
    let (cluster, name) = (archive.get_cluster(), arguments.origin.as_deref());
    if let Some(name) = name
        && (cluster.iter_epochs()).all(|epoch| epoch.find_origin_id(name).is_err())
    {
        (cluster.find_origin_id(name))
            .map_err(|error| Failure::InvalidInput.with_message(error))?;
    }
    let history = archive.read_history(prefix)?;
    let events = (history.events.iter())
        .filter(|event| name.is_none_or(|name| cluster.format_origin(event.origin_id) == name));
    if options.json {
        let mut fields = describe_coverage(&history.coverage);
        fields["prefix"] = json!(prefix);
        let items = events.map(|event| describe_event(prefix, event, cluster));
        return Ok(output::print_json_with_list(&fields, "changes", items)?);
    }
    let rows: Vec<_> = events
        .map(|event| format_event(prefix, event, cluster))
        .collect();
    if rows.is_empty() {
        output::print_line(format!("no archived view has an entry for {prefix}"))?;
    } else {
        output::print_line(output::format_table(&rows))?;
    }
    Ok(output::print_line(format_coverage(&history.coverage))?)
}

fn describe_event(prefix: Prefix, event: &HistoryEvent, cluster: &Cluster) -> Value {
    let mut fields = json!({
        "time": event.time.to_string(),
        "action": match &event.entry {
            _ if event.is_rollback => "rollback",
            Some(entry) if entry.route.is_some() => "announce",
            Some(_) => "withdraw",
            None => "collect",
        },
        "origin": cluster.format_origin(event.origin_id),
        "operator_name": event.operator_name,
        "is_initial": event.is_initial,
        "follows_gap": event.follows_gap,
    });
    output::merge_fields(
        &mut fields,
        describe_entry(Some(prefix), event.entry.as_ref()),
    );
    output::add_certificate(fields, &event.certificate)
}

fn format_event(prefix: Prefix, event: &HistoryEvent, cluster: &Cluster) -> Vec<String> {
    let (author, change) = match &event.entry {
        Some(entry) => {
            let name = (event.operator_name.as_ref()).map(|name| format!(" ({name})"));
            let author = format!("operator {}{}", entry.operator_id, name.unwrap_or_default());
            (author, format_route(prefix, entry.route.as_ref()))
        }
        None => ("tombstone collection".into(), format!("{prefix} removed")),
    };
    let author = if event.is_rollback {
        "forced recovery".into()
    } else {
        author
    };
    let remark = match (event.is_initial, event.follows_gap) {
        (true, _) => "(before the archive)",
        (_, true) => "(during a gap)",
        _ => "",
    };
    let height = event.certificate.get_height().to_string();
    vec![
        event.time.to_string(),
        height,
        author,
        change + &format_origin_suffix(cluster, event.origin_id),
        remark.into(),
    ]
}
