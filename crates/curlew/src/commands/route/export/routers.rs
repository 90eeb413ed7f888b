//! The export formats that configure a router: BIRD, FRR and `ip -batch`.

use std::fmt::Display;
use std::io;
use std::net::IpAddr;

use curlew_table::{Prefix, Route};
use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;
use nix::sys::socket::SockaddrStorage;

use super::text_output::TextOutput;
use crate::output;

/// BIRD's default preference of static routes. Each backup gets one less.
const BIRD_STATIC_PREFERENCE: u32 = 200;
/// The kernel metric of a primary. `ip route replace` overwrites any route with the same prefix
/// and metric, so this is above the metrics that relays, DHCP clients and NetworkManager use.
const KERNEL_METRIC: u32 = 2_040_000;
/// Marks the routes of the `ip` format. It is not assigned in `rt_protos`, and not a relay's default.
const KERNEL_PROTOCOL: u8 = 204;

/// One next hop of a route. The primary and all weighted ones have `index` 0.
#[derive(Clone, Copy)]
struct RoutePath {
    prefix: Prefix,
    next_hop: IpAddr,
    weight: Option<u8>,
    metric: u32,
    index: u32,
}

impl RoutePath {
    fn format_gateway(&self, family: &str) -> String {
        match self.weight {
            Some(weight) => format!("via {family}{} weight {weight}", self.next_hop),
            None => format!("via {family}{}", self.next_hop),
        }
    }

    /// Whether `next_hop` can be a gateway without the name of an interface.
    fn has_gateway(&self) -> bool {
        let next_hop = self.next_hop;
        let needs_interface = match next_hop {
            IpAddr::V4(address) => address.is_broadcast(),
            IpAddr::V6(address) => address.is_unicast_link_local(),
        };
        !(needs_interface
            || next_hop.is_unspecified()
            || next_hop.is_multicast()
            || next_hop.is_loopback())
    }

    /// Linux has no IPv4 gateways for IPv6 prefixes, not even in the IPv4-mapped form.
    fn has_kernel_gateway(&self) -> bool {
        self.has_gateway() && (self.prefix.get_address().is_ipv4() || self.next_hop.is_ipv6())
    }
}

fn iter_paths(prefix: Prefix, route: &Route) -> impl Iterator<Item = RoutePath> {
    (route.iter_next_hops().zip(0..)).map(move |(next_hop, index)| RoutePath {
        prefix,
        next_hop: next_hop.address.to_canonical(),
        weight: next_hop.weight,
        metric: route.get_metric(),
        index: if next_hop.weight.is_some() { 0 } else { index },
    })
}

struct StatementWriter {
    output: TextOutput,
    comment_marker: &'static str,
    omitted_count: usize,
}

impl StatementWriter {
    /// `title` is a comment line.
    fn start(title: &'static str) -> io::Result<Self> {
        Ok(Self {
            output: TextOutput::start(title)?,
            comment_marker: &title[..1],
            omitted_count: 0,
        })
    }

    /// Writes one statement per path, or a comment if the format cannot express its next hop.
    fn write_paths(
        &mut self,
        paths: impl Iterator<Item = RoutePath>,
        format_statement: fn(RoutePath) -> Option<String>,
    ) -> io::Result<()> {
        for path in paths {
            let line = format_statement(path).unwrap_or_else(|| {
                self.omitted_count += 1;
                let marker = self.comment_marker;
                format!("{marker} omitted: {} via {}", path.prefix, path.next_hop)
            });
            self.output.write_line(line)?;
        }
        Ok(())
    }

    /// Writes one statement for all weighted `paths`, and a comment for each that Linux refuses.
    fn write_multipath(
        &mut self,
        paths: impl Iterator<Item = RoutePath>,
        format_statement: fn(&[RoutePath]) -> String,
    ) -> io::Result<()> {
        let (paths, omitted): (Vec<_>, Vec<_>) =
            (paths.filter(|path| path.weight.is_some())).partition(RoutePath::has_kernel_gateway);
        if !paths.is_empty() {
            self.output.write_line(format_statement(&paths))?;
        }
        self.write_paths(omitted.into_iter(), |_| None)
    }

    fn finish(self) -> io::Result<()> {
        self.output.finish()?;
        if self.omitted_count > 0 {
            output::print_notice(format!(
                "warning: omitted {} next hops that this format cannot express; see the comments in the output",
                self.omitted_count
            ));
        }
        Ok(())
    }
}

pub fn write_bird<I: Iterator<Item = (Prefix, Route)>>(
    iter_routes: impl Fn() -> I,
) -> io::Result<()> {
    let mut writer = StatementWriter::start("# Curlew routes, to include in bird.conf")?;
    for (family, is_ipv4) in [("ipv4", true), ("ipv6", false)] {
        writer.output.write_line(format_args!(
            "protocol static curlew_{family} {{\n\t{family};\n\tcheck link on;"
        ))?;
        let routes = iter_routes().filter(|(prefix, _)| prefix.get_address().is_ipv4() == is_ipv4);
        for (prefix, route) in routes {
            if route.is_discard() {
                let statement = format_bird_route(prefix, "blackhole", 0, route.get_metric());
                writer.output.write_line(statement)?;
            }
            writer.write_multipath(iter_paths(prefix, &route), format_bird_multipath)?;
            let paths = iter_paths(prefix, &route).filter(|path| path.weight.is_none());
            writer.write_paths(paths, format_bird_statement)?;
        }
        writer.output.write_line("}")?;
    }
    writer.finish()
}

pub fn write_frr(routes: impl Iterator<Item = (Prefix, Route)>) -> io::Result<()> {
    let mut writer = StatementWriter::start("! Curlew routes, for vtysh -f")?;
    let mut unequal_count = 0;
    for (prefix, route) in routes {
        if route.is_discard() {
            let statement = format_frr_route(prefix, "blackhole", 0, route.get_metric());
            writer.output.write_line(statement)?;
        }
        let weights = route.get_weights();
        if weights.iter().any(|weight| *weight != weights[0]) {
            unequal_count += 1;
            writer
                .output
                .write_line(format_args!("! omitted: {prefix} weights {weights:?}"))?;
        }
        writer.write_paths(iter_paths(prefix, &route), format_frr_statement)?;
    }
    if unequal_count > 0 {
        output::print_notice(format!(
            "warning: static routes of FRR 8 have no weights, so {unequal_count} routes share their traffic equally"
        ));
    }
    writer.finish()
}

/// Without `-force`, `ip -batch` stops at the first gateway that the kernel refuses. So the
/// gateways on this host's links come first.
pub fn write_ip<I: Iterator<Item = (Prefix, Route)>>(
    iter_routes: impl Fn() -> I,
) -> io::Result<()> {
    let links = LocalLinks::load();
    let mut writer = StatementWriter::start("# Curlew routes, for ip -force -batch")?;
    for is_neighbor in [true, false] {
        let is_in_pass = |path: &RoutePath| links.is_neighbor(path.next_hop) == is_neighbor;
        for (prefix, route) in iter_routes() {
            if route.is_discard() && is_neighbor {
                writer.output.write_line(format_args!(
                    "route replace blackhole {prefix} metric {KERNEL_METRIC} proto {KERNEL_PROTOCOL}"
                ))?;
            }
            // The second pass replaces the first one's route, unless the kernel refuses a gateway.
            if iter_paths(prefix, &route).any(|path| path.weight.is_some() && is_in_pass(&path)) {
                let paths =
                    iter_paths(prefix, &route).filter(|path| !is_neighbor || is_in_pass(path));
                writer.write_multipath(paths, format_ip_multipath)?;
            }
            let paths = iter_paths(prefix, &route).filter(|path| path.weight.is_none());
            writer.write_paths(paths.filter(is_in_pass), format_ip_statement)?;
        }
    }
    writer.finish()
}

/// The interfaces of this host that are up.
#[derive(Default)]
struct LocalLinks {
    subnets: Vec<Prefix>,
    /// Unicast and broadcast addresses.
    own_addresses: Vec<IpAddr>,
}

impl LocalLinks {
    /// Is empty if the process may not list interfaces.
    fn load() -> Self {
        let to_ip = |address: Option<SockaddrStorage>| {
            let address = address?;
            (address.as_sockaddr_in().map(|ipv4| IpAddr::from(ipv4.ip())))
                .or_else(|| Some(address.as_sockaddr_in6()?.ip().into()))
        };
        let mut links = Self::default();
        let interfaces = getifaddrs().into_iter().flatten();
        for interface in interfaces.filter(|link| link.flags.contains(InterfaceFlags::IFF_UP)) {
            let length = match to_ip(interface.netmask) {
                Some(IpAddr::V4(mask)) => mask.to_bits().count_ones(),
                Some(IpAddr::V6(mask)) => mask.to_bits().count_ones(),
                None => continue,
            };
            let [address, peer] = [interface.address, interface.destination].map(to_ip);
            let subnets = [address, peer].into_iter().flatten();
            (links.subnets)
                .extend(subnets.flat_map(|address| Prefix::new_truncated(address, length as u8)));
            links.own_addresses.extend(address);
            if let (Some(IpAddr::V4(address)), ..31) = (address, length) {
                let broadcast = address.to_bits() | u32::MAX >> length;
                links.own_addresses.push(IpAddr::V4(broadcast.into()));
            }
        }
        links
    }

    fn is_neighbor(&self, address: IpAddr) -> bool {
        (self.subnets.iter()).any(|subnet| subnet.contains_address(address))
            && !self.own_addresses.contains(&address)
    }
}

fn format_bird_route(prefix: Prefix, target: impl Display, index: u32, metric: u32) -> String {
    let preference = BIRD_STATIC_PREFERENCE - index;
    format!("\troute {prefix} {target} {{ preference = {preference}; igp_metric = {metric}; }};")
}

fn format_bird_statement(path: RoutePath) -> Option<String> {
    // BIRD keeps a route selected that the kernel has refused, and never installs its backup.
    path.has_kernel_gateway().then(|| {
        format_bird_route(
            path.prefix,
            path.format_gateway(""),
            path.index,
            path.metric,
        )
    })
}

fn format_bird_multipath(paths: &[RoutePath]) -> String {
    let target = output::join_items(paths.iter().map(|path| path.format_gateway("")), " ");
    format_bird_route(paths[0].prefix, target, 0, paths[0].metric)
}

fn format_frr_route(prefix: Prefix, target: impl Display, index: u32, metric: u32) -> String {
    let family = if prefix.get_address().is_ipv4() {
        "ip"
    } else {
        "ipv6"
    };
    // A static route has no metric, so the tag carries it. Tag 0 cannot be written.
    let tag = match metric {
        0 => String::new(),
        metric => format!(" tag {metric}"),
    };
    format!("{family} route {prefix} {target}{tag} {}", index + 1)
}

fn format_frr_statement(path: RoutePath) -> Option<String> {
    let gateway = match (path.prefix.get_address(), path.next_hop) {
        _ if !path.has_gateway() => return None,
        (IpAddr::V6(_), IpAddr::V4(address)) => address.to_ipv6_mapped().into(),
        // FRR 8 would accept the statement, and take the address for an interface name.
        (IpAddr::V4(_), IpAddr::V6(_)) => return None,
        _ => path.next_hop,
    };
    Some(format_frr_route(
        path.prefix,
        gateway,
        path.index,
        path.metric,
    ))
}

fn format_ip_gateway(path: &RoutePath) -> String {
    let is_mixed = path.next_hop.is_ipv6() && path.prefix.get_address().is_ipv4();
    path.format_gateway(if is_mixed { "inet6 " } else { "" })
}

fn format_ip_statement(path: RoutePath) -> Option<String> {
    let (prefix, gateway, metric) = (
        path.prefix,
        format_ip_gateway(&path),
        KERNEL_METRIC + path.index,
    );
    (path.has_kernel_gateway()).then(|| {
        format!("route replace {prefix} {gateway} metric {metric} proto {KERNEL_PROTOCOL}")
    })
}

fn format_ip_multipath(paths: &[RoutePath]) -> String {
    format!(
        "route replace {} metric {KERNEL_METRIC} proto {KERNEL_PROTOCOL} nexthop {}",
        paths[0].prefix,
        output::join_items(paths.iter().map(format_ip_gateway), " nexthop ")
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An omitted next hop gives an empty string.
    fn format_statements(format_statement: fn(RoutePath) -> Option<String>) -> Vec<String> {
        let routes = [
            ("10.0.0.0/8", "192.0.2.1,2001:db8::1", u32::MAX),
            ("2001:db8::/32", "192.0.2.1,fe80::1,2001:db8::2", 0),
        ];
        let routes = routes.map(|(prefix, next_hops, metric)| {
            let next_hops: Vec<_> = next_hops.split(',').flat_map(str::parse).collect();
            (
                prefix.parse().unwrap(),
                Route::new(&next_hops, metric).unwrap(),
            )
        });
        let statements = (routes
            .iter()
            .flat_map(|(prefix, route)| iter_paths(*prefix, route)))
        .map(format_statement);
        statements.map(Option::unwrap_or_default).collect()
    }

    #[test]
    fn rank_kernel_backups_after_primary_at_extreme_metrics() {
        let expected = [
            "route replace 10.0.0.0/8 via 192.0.2.1 metric 2040000 proto 204",
            "route replace 10.0.0.0/8 via inet6 2001:db8::1 metric 2040001 proto 204",
            "",
            "",
            "route replace 2001:db8::/32 via 2001:db8::2 metric 2040002 proto 204",
        ];
        assert_eq!(format_statements(format_ip_statement), expected);
    }

    #[test]
    fn omit_next_hop_that_frr_would_misread() {
        let expected = [
            "ip route 10.0.0.0/8 192.0.2.1 tag 4294967295 1",
            "",
            "ipv6 route 2001:db8::/32 ::ffff:192.0.2.1 1",
            "",
            "ipv6 route 2001:db8::/32 2001:db8::2 3",
        ];
        assert_eq!(format_statements(format_frr_statement), expected);
    }
}
