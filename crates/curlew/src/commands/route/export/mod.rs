//! `curlew route export`.

mod routers;
mod text_output;

use std::io;
use std::net::IpAddr;

use clap::{Args, ValueEnum};
use curlew_import::ExportFilter;
use curlew_table::{DEFAULT_ORIGIN_ID, Entry, OriginId, Prefix, Record};
use curlew_types::{Cluster, OperatorId, SelectedTable};
use serde_json::json;

use self::text_output::TextOutput;
use super::origins::LabelArguments;
use super::{ReadArguments, describe_entry, describe_origin, has_next_hop};
use crate::commands::writes::resolve_origin;
use crate::exit::Failure;
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct ExportArguments {
    /// [default: csv, or json with --json]
    #[arg(long)]
    format: Option<Format>,
    /// Print only this prefix and those that it contains
    #[arg(long, value_name = "PREFIX")]
    scope: Option<Prefix>,
    /// Print only the routes that this operator wrote last
    #[arg(long, value_name = "ID")]
    operator: Option<OperatorId>,
    /// Print only the routes that have this next hop, as primary or backup
    #[arg(long, value_name = "IP")]
    via: Option<IpAddr>,
    /// Print only the routes of this origin [default: in CSV and JSON those of every origin, and otherwise the selected ones]
    #[arg(long, value_name = "NAME")]
    origin: Option<String>,
    #[command(flatten)]
    labels: LabelArguments,
    #[command(flatten)]
    read: ReadArguments,
}

/// One exported route.
type Row = (Prefix, OriginId, Entry);

impl ExportArguments {
    /// Whether the row has a route and passes every filter.
    fn is_selected(&self, (prefix, _, entry): &Row) -> bool {
        entry.route.as_ref().is_some_and(|route| {
            self.scope.is_none_or(|scope| scope.contains(prefix))
                && self.operator.is_none_or(|id| id == entry.operator_id)
                && (self.via).is_none_or(|next_hop| has_next_hop(route, next_hop))
        })
    }
}

/// Yields the entries of one origin; or without `origin_id`, one selected route per prefix if
/// `is_for_router`, and otherwise the entries of all current origins, which an import can restore.
fn iter_rows<'a>(
    table: &'a SelectedTable,
    cluster: &'a Cluster,
    origin_id: Option<OriginId>,
    is_for_router: bool,
) -> Box<dyn Iterator<Item = Row> + 'a> {
    if !table.get_table().has_origin_records() {
        let rows = table.get_table().iter().filter_map(Record::into_entry);
        return Box::new(rows.filter(move |row| origin_id.is_none_or(|id| id == row.1)));
    }
    if is_for_router && origin_id.is_none() {
        let selected = table.iter_selected(Prefix::MIN);
        return Box::new(
            selected.map(|(prefix, selected)| (prefix, selected.origin_id, selected.entry)),
        );
    }
    let is_included = move |id| match origin_id {
        Some(origin_id) => id == origin_id,
        None => id == DEFAULT_ORIGIN_ID || cluster.get_origin(id).is_some(),
    };
    let prefixes = table.get_table().iter_candidates(Prefix::MIN, Prefix::MAX);
    Box::new(prefixes.flat_map(move |(prefix, candidates)| {
        let included = candidates
            .into_iter()
            .filter(move |(id, _)| is_included(*id));
        included.map(move |(id, entry)| (prefix, id, entry))
    }))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Format {
    /// prefix,next_hop,metric with several next hops joined by |
    Csv,
    /// One object with the certificate and a list of routes
    Json,
    /// Two static protocols for BIRD 2
    Bird,
    /// Static routes for FRR
    Frr,
    /// Input for `ip -batch`
    Ip,
}

pub async fn export_routes(
    arguments: ExportArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let format = arguments.format.unwrap_or(if options.json {
        Format::Json
    } else {
        Format::Csv
    });
    if options.json && format != Format::Json {
        let message = format!("--json conflicts with --format {format:?}").to_lowercase();
        return Err(Failure::InvalidInput.with_message(message));
    }
    let (client, _) = options.open_client()?;
    let (labels, is_for_router) = (
        arguments.labels.to_labels()?,
        !matches!(format, Format::Csv | Format::Json),
    );
    if !labels.is_empty() && (!is_for_router || arguments.origin.is_some()) {
        let message =
            "--label needs --format bird, frr or ip, and no --origin: only those select routes";
        return Err(Failure::InvalidInput.with_message(message));
    }
    let origin_id = match arguments.origin.as_deref() {
        None => None,
        name => Some(resolve_origin(&client, name).await?),
    };
    let view = arguments.read.run_read(&client, client.read_view()).await?;
    let (table, cluster) = (
        client.select_routes(&view, labels),
        client.get_cluster_of(view.get_certificate()),
    );
    let iter_entries = || {
        iter_rows(&table, cluster, origin_id, is_for_router)
            .filter(|row| arguments.is_selected(row))
    };
    let iter_routes =
        || iter_entries().filter_map(|(prefix, _, entry)| Some((prefix, entry.route?)));
    let (route_count, last_prefix) = iter_entries()
        .fold((0_usize, None), |(count, _), (prefix, ..)| {
            (count + 1, Some(prefix))
        });
    let filter = ExportFilter {
        scope: arguments.scope,
        operator_id: arguments.operator,
        via: arguments.via,
    };
    match format {
        Format::Json => {
            let mut fields = json!({ "route_count": route_count });
            if !filter.selects_all() {
                fields["filter"] = json!(filter);
            }
            let fields = output::add_certificate(fields, view.get_certificate());
            let routes = iter_entries().map(|(prefix, origin_id, entry)| {
                let mut fields = describe_entry(Some(prefix), Some(&entry));
                output::merge_fields(&mut fields, describe_origin(cluster, origin_id));
                fields
            });
            return Ok(output::print_json_with_list(&fields, "routes", routes)?);
        }
        Format::Csv => write_csv(filter, last_prefix, cluster, iter_entries())?,
        Format::Bird => routers::write_bird(iter_routes)?,
        Format::Frr => routers::write_frr(iter_routes())?,
        Format::Ip => routers::write_ip(iter_routes)?,
    }
    output::print_notice(format!(
        "exported {route_count} routes\n{}",
        output::format_certificate(view.get_certificate())
    ));
    Ok(())
}

fn write_csv(
    filter: ExportFilter,
    last_prefix: Option<Prefix>,
    cluster: &Cluster,
    rows: impl Iterator<Item = Row>,
) -> io::Result<()> {
    let has_origins = !cluster.get_file().origins.is_empty();
    let mut text = TextOutput::start(&filter.format_csv_header(has_origins, last_prefix))?;
    for (prefix, origin_id, route) in
        rows.filter_map(|(prefix, id, entry)| Some((prefix, id, entry.route?)))
    {
        let next_hops = if route.is_discard() {
            "discard".into()
        } else {
            output::join_items(route.iter_next_hops(), "|")
        };
        let metric = route.get_metric();
        match cluster.get_origin_name(origin_id).filter(|_| has_origins) {
            Some(name) => text.write_line(format_args!("{prefix},{next_hops},{metric},{name}"))?,
            None => text.write_line(format_args!("{prefix},{next_hops},{metric}"))?,
        }
    }
    text.finish()
}
