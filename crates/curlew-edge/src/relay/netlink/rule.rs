//! Policy routing rules, as they apply to the connections that this process opens.

use std::io;
use std::net::IpAddr;
use std::ops::RangeInclusive;

use curlew_table::Prefix;
use netlink_packet_route::rule::{RuleAction, RuleAttribute, RuleFlags, RuleMessage};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage};

use super::route::get_family;
use super::{RawMessage, dump_objects, parse_message};

/// What a rule can match in the connections that this process opens to one server.
#[derive(Clone, Copy)]
pub struct Flow {
    pub address: IpAddr,
    pub protocol: IpProtocol,
    pub port: u16,
}

impl Flow {
    pub fn new_tcp(address: IpAddr, port: u16) -> Self {
        Self {
            address: address.to_canonical(),
            protocol: IpProtocol::Tcp,
            port,
        }
    }
}

#[derive(Clone, Copy)]
pub enum RuleTarget {
    /// Uses the table's best route, unless that is shorter than `min_length`.
    Table {
        table_id: u32,
        min_length: u8,
    },
    /// Continues with the rule of this priority.
    Goto(u32),
    Reject,
}

#[derive(Clone)]
pub struct Rule {
    pub priority: u32,
    pub target: RuleTarget,
    family: AddressFamily,
    destination: Option<Prefix>,
    protocol: Option<IpProtocol>,
    ports: RangeInclusive<u16>,
    port_mask: u16,
    /// Whether all other selectors match.
    has_matching_selectors: bool,
    is_inverted: bool,
}

impl Rule {
    pub fn matches_flow(&self, flow: Flow) -> bool {
        let is_match = self.has_matching_selectors
            && (self.destination).is_none_or(|prefix| prefix.contains_address(flow.address))
            && self
                .protocol
                .is_none_or(|protocol| protocol == flow.protocol)
            && self.ports.contains(&(flow.port & self.port_mask));
        self.family == get_family(flow.address) && is_match != self.is_inverted
    }
}

/// Lists the rules that can match, each family's in order of priority.
pub fn dump_rules() -> io::Result<Vec<Rule>> {
    match dump_objects(
        RouteNetlinkMessage::GetRule(RuleMessage::default()),
        parse_rule,
    ) {
        // The kernel was built without policy routing.
        Err(error) if error.raw_os_error() == Some(libc::EOPNOTSUPP) => Ok(Vec::new()),
        result => result,
    }
}

/// The relay's sockets have no mark, and are bound to no address or interface.
fn parse_rule(message: &RawMessage) -> Option<Rule> {
    let RouteNetlinkMessage::NewRule(RuleMessage {
        header, attributes, ..
    }) = parse_message(message)?
    else {
        return None;
    };
    let (mut priority, mut destination, mut goto_priority) = (0, None, None);
    let (mut table_id, mut min_length) = (header.table.into(), 0);
    let (mut protocol, mut ports, mut port_mask) = (None, 0..=u16::MAX, u16::MAX);
    let mut is_match = (header.src_len, header.tos) == (0, 0);
    for attribute in attributes {
        match attribute {
            RuleAttribute::Priority(value) => priority = value,
            RuleAttribute::Table(value) => table_id = value,
            RuleAttribute::Goto(value) => goto_priority = Some(value),
            // Without suppression, the value is -1.
            RuleAttribute::SuppressPrefixLen(length) => {
                min_length = length.wrapping_add(1).try_into().unwrap_or(u8::MAX)
            }
            RuleAttribute::Destination(address) => {
                destination = Some(Prefix::new_truncated(address, header.dst_len).ok()?)
            }
            RuleAttribute::FwMark(mark) => is_match &= mark == 0,
            RuleAttribute::IifName(name) => is_match &= name == "lo",
            RuleAttribute::IpProtocol(value) => protocol = Some(value),
            RuleAttribute::DestinationPortRange(range) => ports = range.start..=range.end,
            RuleAttribute::DestinationPortMask(mask) => port_mask = mask,
            RuleAttribute::UidRange(range) => {
                is_match &= (range.start..=range.end).contains(&rustix::process::geteuid().as_raw())
            }
            RuleAttribute::Protocol(_)
            | RuleAttribute::Realm(_)
            | RuleAttribute::FwMask(_)
            | RuleAttribute::SuppressIfGroup(_) => {}
            _ => is_match = false,
        }
    }
    let target = match header.action {
        RuleAction::ToTable => RuleTarget::Table {
            table_id,
            min_length,
        },
        RuleAction::Goto if !header.flags.contains(RuleFlags::Unresolved) => {
            RuleTarget::Goto(goto_priority?)
        }
        RuleAction::BlackHole | RuleAction::Unreachable | RuleAction::Prohibit => {
            RuleTarget::Reject
        }
        _ => return None,
    };
    let is_inverted = header.flags.contains(RuleFlags::Invert);
    (is_match || is_inverted).then_some(Rule {
        priority,
        target,
        family: header.family,
        destination,
        protocol,
        ports,
        port_mask,
        has_matching_selectors: is_match,
        is_inverted,
    })
}
