//! The export formats that configure a router: BIRD, FRR and `ip -batch`.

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

/// One next hop of a route. The primary has `index` 0.
#[derive(Clone, Copy)]
struct RoutePath {
    prefix: Prefix,
    next_hop: IpAddr,
    metric: u32,
    index: u32,
}

impl RoutePath {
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

fn iter_paths(routes: impl Iterator<Item = (Prefix, Route)>) -> impl Iterator<Item = RoutePath> {
    routes.flat_map(|(prefix, route)| {
        (0..route.get_next_hops().len()).map(move |index| RoutePath {
            prefix,
            next_hop: route.get_next_hops()[index].to_canonical(),
            metric: route.get_metric(),
            index: index as u32,
        })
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
        writer.write_paths(iter_paths(routes), format_bird_statement)?;
        writer.output.write_line("}")?;
    }
    writer.finish()
}

pub fn write_frr(routes: impl Iterator<Item = (Prefix, Route)>) -> io::Result<()> {
    let mut writer = StatementWriter::start("! Curlew routes, for vtysh -f")?;
    writer.write_paths(iter_paths(routes), format_frr_statement)?;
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
        let paths = iter_paths(iter_routes());
        let paths = paths.filter(|path| links.is_neighbor(path.next_hop) == is_neighbor);
        writer.write_paths(paths, format_ip_statement)?;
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

fn format_bird_statement(path: RoutePath) -> Option<String> {
    let RoutePath {
        prefix,
        next_hop,
        metric,
        index,
    } = path;
    let preference = BIRD_STATIC_PREFERENCE - index;
    // BIRD keeps a route selected that the kernel has refused, and never installs its backup.
    path.has_kernel_gateway().then(|| {
        format!("\troute {prefix} via {next_hop} {{ preference = {preference}; igp_metric = {metric}; }};")
    })
}

fn format_frr_statement(path: RoutePath) -> Option<String> {
    let (family, gateway) = match (path.prefix.get_address(), path.next_hop) {
        _ if !path.has_gateway() => return None,
        (IpAddr::V6(_), IpAddr::V4(address)) => ("ipv6", address.to_ipv6_mapped().into()),
        (IpAddr::V6(_), IpAddr::V6(_)) => ("ipv6", path.next_hop),
        (IpAddr::V4(_), IpAddr::V4(_)) => ("ip", path.next_hop),
        // FRR 8 would accept the statement, and take the address for an interface name.
        (IpAddr::V4(_), IpAddr::V6(_)) => return None,
    };
    // A static route has no metric, so the tag carries it. Tag 0 cannot be written.
    let tag = match path.metric {
        0 => String::new(),
        metric => format!(" tag {metric}"),
    };
    let (prefix, distance) = (path.prefix, path.index + 1);
    Some(format!("{family} route {prefix} {gateway}{tag} {distance}"))
}

fn format_ip_statement(path: RoutePath) -> Option<String> {
    let (prefix, next_hop, metric) = (path.prefix, path.next_hop, KERNEL_METRIC + path.index);
    let is_mixed = next_hop.is_ipv6() && prefix.get_address().is_ipv4();
    let family = if is_mixed { "inet6 " } else { "" };
    path.has_kernel_gateway().then(|| {
        format!(
            "route replace {prefix} via {family}{next_hop} metric {metric} proto {KERNEL_PROTOCOL}"
        )
    })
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
        let statements = iter_paths(routes.into_iter()).map(format_statement);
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
