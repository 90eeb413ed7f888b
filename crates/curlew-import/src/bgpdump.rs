//! The output of `bgpdump -m`:
//! `TYPE|time|A|peer|peer AS|prefix[|path identifier]|AS path|origin|next hop|preference|MED|...`

use std::io::{BufRead, Read};
use std::net::Ipv4Addr;

use anyhow::{Context, Result, ensure};
use curlew_table::Prefix;
use ipnet::IpNet;

use super::collector::{Nlri, RouteCollector};
use super::{MAX_LINE_BYTES, parse_address, parse_field, parse_integer, quote_value};

/// The number of that state of a BGP session.
const ESTABLISHED: &str = "6";

pub(super) fn has_record_type(line: &[u8]) -> bool {
    line.starts_with(b"TABLE_DUMP") || line.starts_with(b"BGP4MP")
}

pub(super) fn read_lines(mut input: impl BufRead, collector: &mut RouteCollector) -> Result<()> {
    let mut line = Vec::new();
    let mut line_number = 0u64;
    while input
        .by_ref()
        .take(MAX_LINE_BYTES + 1)
        .read_until(b'\n', &mut line)?
        > 0
    {
        line_number += 1;
        ensure!(
            line.len() as u64 <= MAX_LINE_BYTES,
            "line {line_number} is longer than {MAX_LINE_BYTES} bytes"
        );
        let text = String::from_utf8_lossy(line.trim_ascii());
        if !text.is_empty() {
            read_line(&text, collector).with_context(|| format!("line {line_number}"))?;
        }
        line.clear();
    }
    Ok(())
}

fn read_line(line: &str, collector: &mut RouteCollector) -> Result<()> {
    ensure!(
        !line.contains('\r'),
        "the line ending is CR, expected LF or CRLF"
    );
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
        has_record_type(record_type.as_bytes()),
        "record type is {}, expected TABLE_DUMP or BGP4MP",
        quote_value(record_type)
    );
    let action = get_field(2, "action")?;
    ensure!(
        matches!(action, "A" | "B" | "W" | "STATE"),
        "action is {}, expected A, B, W or STATE",
        quote_value(action)
    );
    let is_session_end =
        matches!(fields.get(5..7), Some([ESTABLISHED, new_state]) if *new_state != ESTABLISHED);
    if action == "STATE" && !is_session_end {
        collector.skip_record();
        return Ok(());
    }
    let peer = parse_address("peer", get_field(3, "peer")?)?;
    if action == "STATE" {
        collector.end_session(peer);
        return Ok(());
    }
    let network: IpNet = parse_field("prefix", get_field(5, "prefix")?, "ADDRESS/LENGTH")?;
    let has_path_id = record_type.ends_with("_AP");
    let nlri = Nlri {
        prefix: Prefix::new(network.addr(), network.prefix_len())?,
        path_id: has_path_id
            .then(|| parse_integer("path_id", get_field(6, "path_id")?))
            .transpose()?,
    };
    if action == "W" {
        return collector.withdraw_path(peer, nlri);
    }
    let offset = usize::from(has_path_id);
    let next_hop = parse_address("next_hop", get_field(8 + offset, "next_hop")?)?;
    let metric = parse_integer("metric", get_field(10 + offset, "metric")?)?;
    // Without a following field, the metric might be truncated.
    get_field(11 + offset, "communities")?;
    // bgpdump prints the broadcast address for an entry without a next hop.
    let next_hop = Some(next_hop).filter(|address| *address != Ipv4Addr::BROADCAST);
    if action == "B" {
        return collector.add_table_entry(peer, nlri, next_hop, metric);
    }
    collector.announce_path(peer, nlri, next_hop, metric)
}
