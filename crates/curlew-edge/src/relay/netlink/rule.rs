//! Policy routing rules.

use std::collections::BTreeSet;
use std::io;

use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::rule::{RuleAttribute, RuleMessage};

use super::{RawMessage, dump_objects, parse_message};

/// Lists the tables that a rule names.
pub fn dump_rule_tables() -> io::Result<BTreeSet<u32>> {
    let request = RouteNetlinkMessage::GetRule(RuleMessage::default());
    match dump_objects(request, parse_table_id) {
        // The kernel was built without policy routing.
        Err(error) if error.raw_os_error() == Some(libc::EOPNOTSUPP) => Ok(BTreeSet::new()),
        result => result.map(BTreeSet::from_iter),
    }
}

fn parse_table_id(message: &RawMessage) -> Option<u32> {
    let RouteNetlinkMessage::NewRule(rule) = parse_message(message)? else {
        return None;
    };
    (rule.attributes.iter()).find_map(|attribute| match attribute {
        RuleAttribute::Table(table_id @ 1..) => Some(*table_id),
        _ => None,
    })
}
