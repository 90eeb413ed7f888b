//! `curlew route export`.

mod routers;
mod text_output;

use std::io;

use clap::{Args, ValueEnum};
use curlew_table::{Prefix, Route};
use serde_json::json;

use self::text_output::TextOutput;
use super::{ReadArguments, describe_route};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct ExportArguments {
    /// [default: csv, or json with --json]
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    read: ReadArguments,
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
    let iter_routes = || view.get_table().iter_routes();
    let route_count = view.get_table().get_route_count();
    match format {
        Format::Json => {
            let fields = json!({ "route_count": route_count });
            let fields = output::add_certificate(fields, view.get_certificate());
            let routes =
                iter_routes().map(|(prefix, route)| describe_route(Some(prefix), Some(&route)));
            return Ok(output::print_json_with_list(&fields, "routes", routes)?);
        }
        Format::Csv => write_csv(iter_routes())?,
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

fn write_csv(routes: impl Iterator<Item = (Prefix, Route)>) -> io::Result<()> {
    let mut text = TextOutput::start("prefix,next_hop,metric")?;
    for (prefix, route) in routes {
        let next_hops = output::join_items(route.get_next_hops(), "|");
        text.write_line(format_args!("{prefix},{next_hops},{}", route.get_metric()))?;
    }
    text.finish()
}
