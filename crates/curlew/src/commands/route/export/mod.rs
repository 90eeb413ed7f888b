//! `curlew route export`.

mod routers;
mod text_output;

use std::io;
use std::net::IpAddr;

use clap::{Args, ValueEnum};
use curlew_import::ExportFilter;
use curlew_table::{Entry, Prefix, Record, Route};
use curlew_types::OperatorId;
use serde_json::json;

use self::text_output::TextOutput;
use super::{ReadArguments, describe_entry, has_next_hop};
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
    #[command(flatten)]
    read: ReadArguments,
}

impl ExportArguments {
    /// Returns `record` if it has a route and passes every filter.
    fn select_entry(&self, record: Record) -> Option<(Prefix, Entry)> {
        let Record::Route(prefix, entry) = record else {
            return None;
        };
        let route = entry.route.as_ref()?;
        let is_selected = self.scope.is_none_or(|scope| scope.contains(&prefix))
            && self.operator.is_none_or(|id| id == entry.operator_id)
            && self
                .via
                .is_none_or(|next_hop| has_next_hop(route, next_hop));
        is_selected.then_some((prefix, entry))
    }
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
    let view = arguments.read.run_read(&client, client.read_view()).await?;
    let iter_entries =
        || (view.get_table().iter()).filter_map(|record| arguments.select_entry(record));
    let iter_routes = || iter_entries().filter_map(|(prefix, entry)| Some((prefix, entry.route?)));
    let (route_count, last_prefix) = iter_entries()
        .fold((0_usize, None), |(count, _), (prefix, _)| {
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
            let routes =
                iter_entries().map(|(prefix, entry)| describe_entry(Some(prefix), Some(&entry)));
            return Ok(output::print_json_with_list(&fields, "routes", routes)?);
        }
        Format::Csv => write_csv(&filter.format_csv_header(last_prefix), iter_routes())?,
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

fn write_csv(header: &str, routes: impl Iterator<Item = (Prefix, Route)>) -> io::Result<()> {
    let mut text = TextOutput::start(header)?;
    for (prefix, route) in routes {
        let next_hops = if route.is_discard() {
            "discard".into()
        } else {
            output::join_items(route.iter_next_hops(), "|")
        };
        text.write_line(format_args!("{prefix},{next_hops},{}", route.get_metric()))?;
    }
    text.finish()
}
