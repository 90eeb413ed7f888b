//! The output of `bgpdump -m`:
//! `TYPE|time|A|peer|peer AS|prefix[|path identifier]|AS path|origin|next hop|preference|MED|...`

use std::io::BufRead;
use std::net::IpAddr;

use anyhow::{Context, Result, ensure};
use curlew_table::Prefix;
use ipnet::IpNet;

use super::bgp::Nlri;
use super::collector::{PeerIdentity, RouteCollector};
use super::lines::{Line, Lines};
use super::{FileFormat, RouteFile, parse_address, parse_field, parse_integer, quote_value};

/// The number of that state of a BGP session.
const ESTABLISHED: &str = "6";
const PREFIX_INDEX: usize = 5;
/// Of a line with a route and no path identifier, including the empty field after the last `|`.
const ROUTE_FIELD_COUNT: usize = 15;
const ADD_PATH_ADVICE: &str =
    "bgpdump seems to have printed ADD-PATH identifiers as prefixes; import the MRT file itself";

/// Consecutive lines that differ only in their prefix, as those of one UPDATE message do.
#[derive(Default)]
struct Message {
    other_fields: String,
    has_default_route: bool,
    has_other_route: bool,
    zero_address_count: u64,
}

impl Message {
    /// Under a plain MRT subtype, bgpdump prints the zero bytes of a path identifier as routes.
    fn add_line(&mut self, fields: &[&str], prefix: Prefix) -> Result<()> {
        let other_fields = [&fields[..PREFIX_INDEX], &fields[PREFIX_INDEX + 1..]]
            .concat()
            .join("|");
        if other_fields != self.other_fields {
            *self = Self {
                other_fields,
                ..Self::default()
            };
        }
        self.has_default_route |= prefix.get_length() == 0;
        self.has_other_route |= prefix.get_length() > 0;
        self.zero_address_count += u64::from(prefix.get_address().is_unspecified());
        ensure!(
            !(self.has_default_route && self.has_other_route && self.zero_address_count > 1),
            "{ADD_PATH_ADVICE}: one message has {} prefixes whose address is zero",
            self.zero_address_count
        );
        Ok(())
    }
}

pub(super) fn has_record_type(line: &str) -> bool {
    line.starts_with("TABLE_DUMP") || line.starts_with("BGP4MP")
}

pub(super) fn read_lines(input: impl BufRead, peer: Option<IpAddr>) -> Result<RouteFile> {
    let (mut collector, mut message) = (RouteCollector::new(peer), Message::default());
    for line in Lines::new(input) {
        let line = line?;
        if !line.is_comment() {
            read_line(line.text.trim(), &mut message, &mut collector)
                .and_then(|()| check_line_end(&line))
                .with_context(|| line.format_position())?;
        }
    }
    collector.into_route_file(FileFormat::Bgpdump)
}

/// A line without a line ending must end in a field that cannot have been shortened.
fn check_line_end(line: &Line) -> Result<()> {
    if line.has_line_ending {
        return Ok(());
    }
    let fields = Vec::from_iter(line.text.trim().split('|'));
    let is_complete = match fields[..] {
        [_, _, "STATE", _, _, _, new_state] => !new_state.is_empty(),
        [record_type, _, "A" | "B", .., ""] => {
            fields.len() >= ROUTE_FIELD_COUNT + usize::from(record_type.ends_with("_AP"))
        }
        _ => false,
    };
    ensure!(
        is_complete,
        "the file seems truncated inside its last line; if the line is complete, add a line ending"
    );
    Ok(())
}

fn read_line(line: &str, message: &mut Message, collector: &mut RouteCollector) -> Result<()> {
    let fields: Vec<&str> = line.split('|').collect();
    let get_field = |index: usize, name: &str| {
        fields.get(index).copied().with_context(|| {
            format!(
                "field {} ({name}) of the bgpdump -m format is missing",
                index + 1
            )
        })
    };
    let record_type = fields[0];
    ensure!(
        has_record_type(record_type),
        "record type is {}, expected TABLE_DUMP or BGP4MP",
        quote_value(record_type)
    );
    let action = get_field(2, "action")?;
    ensure!(
        matches!(action, "A" | "B" | "W" | "STATE"),
        "action is {}, expected A, B, W or STATE",
        quote_value(action)
    );
    let is_session_end = matches!(fields.get(5..7), Some([old_state, new_state])
        if (*old_state == ESTABLISHED) != (*new_state == ESTABLISHED));
    // A LOCAL line is a route that the collector sent, whichever address the line names.
    if (action == "STATE" && !is_session_end) || record_type.contains("_LOCAL") {
        collector.skip_record();
        return Ok(());
    }
    let peer = parse_address("peer", get_field(3, "peer")?)?;
    if action == "STATE" {
        collector.end_session(peer);
        return Ok(());
    }
    let network: IpNet = parse_field(
        "prefix",
        get_field(PREFIX_INDEX, "prefix")?,
        "ADDRESS/LENGTH",
    )?;
    let has_path_id = record_type.ends_with("_AP");
    let nlri = Nlri {
        prefix: Prefix::new(network.addr(), network.prefix_len())?,
        path_id: has_path_id
            .then(|| parse_integer("path_id", get_field(6, "path_id")?))
            .transpose()?,
    };
    if action != "B" && !has_path_id && collector.is_selected(peer) {
        message.add_line(&fields, nlri.prefix)?;
    }
    if action == "W" {
        collector.withdraw_path(peer, nlri)?;
    } else {
        let offset = usize::from(has_path_id);
        let next_hop = parse_address("next_hop", get_field(8 + offset, "next_hop")?)?;
        let metric = parse_integer("metric", get_field(10 + offset, "metric")?)?;
        // Without a following field, the metric might be truncated.
        get_field(11 + offset, "communities")?;
        if action == "B" {
            collector.add_table_entry(fields[1], peer, nlri, Some(next_hop), metric)?;
        } else {
            collector.announce_path(peer, nlri, Some(next_hop), metric)?;
        }
    }
    // Old releases of bgpdump print a large AS number with a dot.
    let as_number = fields[4].parse().unwrap_or(0);
    collector.check_identity(peer, PeerIdentity::from_as_number(as_number))
}
