//! `curlew route export`.

use std::io::{self, Write};
use std::net::IpAddr;

use clap::{Args, ValueEnum};
use curlew_table::{Prefix, Route, Table};
use serde_json::json;

use super::describe_route;
use crate::exit::Failure;
use crate::{GlobalOptions, output};

/// BIRD's default preference of static routes. Each backup gets one less.
const BIRD_STATIC_PREFERENCE: u32 = 200;

#[derive(Args)]
pub struct ExportArguments {
    /// [default: csv, or json with --json]
    #[arg(long)]
    format: Option<Format>,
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
    let view = options.open_client()?.0.read_view().await?;
    let table = view.get_table();
    let mut exporter = Exporter {
        writer: io::BufWriter::new(io::stdout()),
        omitted_count: 0,
    };
    match format {
        Format::Json => {
            let fields = output::add_certificate(
                json!({ "route_count": table.get_route_count() }),
                view.get_certificate(),
            );
            let routes = table
                .iter_routes()
                .map(|(prefix, route)| describe_route(Some(prefix), Some(&route)));
            return Ok(output::print_json_with_list(&fields, "routes", routes)?);
        }
        Format::Csv => exporter.write_csv(table)?,
        Format::Bird => exporter.write_bird(table)?,
        Format::Frr => exporter.write_statements(table.iter_routes(), "!", format_frr_statement)?,
        Format::Ip => exporter.write_statements(table.iter_routes(), "#", format_ip_statement)?,
    }
    exporter.writer.flush()?;
    output::print_notice(format!(
        "exported {} routes\n{}",
        table.get_route_count(),
        output::format_certificate(view.get_certificate())
    ));
    if exporter.omitted_count > 0 {
        output::print_notice(format!(
            "warning: omitted {} next hops that this format cannot express; see the comments in the output",
            exporter.omitted_count
        ));
    }
    Ok(())
}

/// One next hop of a route. The primary has `index` 0.
struct RoutePath<'a> {
    prefix: Prefix,
    route: &'a Route,
    next_hop: IpAddr,
    index: u32,
}

struct Exporter<W> {
    writer: W,
    omitted_count: usize,
}

impl<W: Write> Exporter<W> {
    fn write_csv(&mut self, table: &Table) -> io::Result<()> {
        writeln!(self.writer, "prefix,next_hop,metric")?;
        for (prefix, route) in table.iter_routes() {
            let next_hops = output::join_items(route.get_next_hops(), "|");
            writeln!(self.writer, "{prefix},{next_hops},{}", route.get_metric())?;
        }
        Ok(())
    }

    fn write_bird(&mut self, table: &Table) -> io::Result<()> {
        for (family, is_ipv4) in [("ipv4", true), ("ipv6", false)] {
            writeln!(
                self.writer,
                "protocol static curlew_{family} {{\n\t{family};"
            )?;
            let routes = table
                .iter_routes()
                .filter(|(prefix, _)| prefix.get_address().is_ipv4() == is_ipv4);
            self.write_statements(routes, "\t#", format_bird_statement)?;
            writeln!(self.writer, "}}")?;
        }
        Ok(())
    }

    /// Writes one statement per next hop, or a comment if the format cannot express that next hop.
    fn write_statements(
        &mut self,
        routes: impl Iterator<Item = (Prefix, Route)>,
        comment_marker: &str,
        format_statement: fn(RoutePath) -> Option<String>,
    ) -> io::Result<()> {
        for (prefix, route) in routes {
            for (index, &original) in (0..).zip(route.get_next_hops()) {
                let statement = convert_next_hop(prefix, original).and_then(|next_hop| {
                    format_statement(RoutePath {
                        prefix,
                        route: &route,
                        next_hop,
                        index,
                    })
                });
                self.omitted_count += usize::from(statement.is_none());
                let line = statement.unwrap_or_else(|| {
                    format!("{comment_marker} omitted: {prefix} via {original}")
                });
                writeln!(self.writer, "{line}")?;
            }
        }
        Ok(())
    }
}

/// Returns the gateway that a router takes for `next_hop`. A link-local one would need an interface.
fn convert_next_hop(prefix: Prefix, next_hop: IpAddr) -> Option<IpAddr> {
    match next_hop {
        _ if next_hop.is_unspecified() || next_hop.is_multicast() => None,
        IpAddr::V6(address) if address.is_unicast_link_local() => None,
        _ if prefix.get_address().is_ipv4() => Some(next_hop.to_canonical()),
        IpAddr::V4(address) => Some(address.to_ipv6_mapped().into()),
        IpAddr::V6(_) => Some(next_hop),
    }
}

fn format_bird_statement(
    RoutePath {
        prefix,
        route,
        next_hop,
        index,
    }: RoutePath,
) -> Option<String> {
    let (preference, metric) = (BIRD_STATIC_PREFERENCE - index, route.get_metric());
    Some(format!(
        "\troute {prefix} via {next_hop} {{ preference = {preference}; igp_metric = {metric}; }};"
    ))
}

fn format_frr_statement(
    RoutePath {
        prefix,
        route,
        next_hop,
        index,
    }: RoutePath,
) -> Option<String> {
    let family = match (prefix.get_address(), next_hop) {
        (IpAddr::V6(_), _) => "ipv6",
        (IpAddr::V4(_), IpAddr::V4(_)) => "ip",
        // FRR 8 would accept the statement, and take the address for an interface name.
        (IpAddr::V4(_), IpAddr::V6(_)) => return None,
    };
    // A static route has no metric, so the tag carries it. Tag 0 cannot be written.
    let tag = match route.get_metric() {
        0 => String::new(),
        metric => format!(" tag {metric}"),
    };
    Some(format!(
        "{family} route {prefix} {next_hop}{tag} {}",
        index + 1
    ))
}

fn format_ip_statement(
    RoutePath {
        prefix,
        route,
        next_hop,
        index,
    }: RoutePath,
) -> Option<String> {
    // Linux refuses an IPv4-mapped gateway with "No route to host".
    if next_hop != next_hop.to_canonical() {
        return None;
    }
    // Linux turns IPv6 metric 0 into 1024, which would rank the primary after its backups.
    let minimum = u32::from(prefix.get_address().is_ipv6());
    let backup_count = route.get_next_hops().len() as u32 - 1;
    let metric = route.get_metric().clamp(minimum, u32::MAX - backup_count) + index;
    let family = if next_hop.is_ipv6() && prefix.get_address().is_ipv4() {
        "inet6 "
    } else {
        ""
    };
    Some(format!(
        "route replace {prefix} via {family}{next_hop} metric {metric}"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn export_statements(
        format_statement: fn(RoutePath) -> Option<String>,
    ) -> (Vec<String>, usize) {
        let routes = [
            ("10.0.0.0/8", "192.0.2.1,2001:db8::1", u32::MAX),
            ("2001:db8::/32", "192.0.2.1,fe80::1,2001:db8::2", 0),
        ];
        let routes = routes.map(|(prefix, next_hops, metric)| {
            let next_hops: Vec<_> = next_hops
                .split(',')
                .map(|text| text.parse().unwrap())
                .collect();
            (
                prefix.parse().unwrap(),
                Route::new(&next_hops, metric).unwrap(),
            )
        });
        let mut exporter = Exporter {
            writer: Vec::new(),
            omitted_count: 0,
        };
        exporter
            .write_statements(routes.into_iter(), "#", format_statement)
            .unwrap();
        (
            str::from_utf8(&exporter.writer)
                .unwrap()
                .lines()
                .map(String::from)
                .collect(),
            exporter.omitted_count,
        )
    }

    #[test]
    fn rank_kernel_backups_after_primary_at_extreme_metrics() {
        let expected = [
            "route replace 10.0.0.0/8 via 192.0.2.1 metric 4294967294",
            "route replace 10.0.0.0/8 via inet6 2001:db8::1 metric 4294967295",
            "# omitted: 2001:db8::/32 via 192.0.2.1",
            "# omitted: 2001:db8::/32 via fe80::1",
            "route replace 2001:db8::/32 via 2001:db8::2 metric 3",
        ];
        assert_eq!(
            export_statements(format_ip_statement),
            (expected.map(String::from).to_vec(), 2)
        );
    }

    #[test]
    fn omit_next_hop_that_frr_would_misread() {
        let expected = [
            "ip route 10.0.0.0/8 192.0.2.1 tag 4294967295 1",
            "# omitted: 10.0.0.0/8 via 2001:db8::1",
            "ipv6 route 2001:db8::/32 ::ffff:192.0.2.1 1",
            "# omitted: 2001:db8::/32 via fe80::1",
            "ipv6 route 2001:db8::/32 2001:db8::2 3",
        ];
        assert_eq!(
            export_statements(format_frr_statement),
            (expected.map(String::from).to_vec(), 2)
        );
    }
}
