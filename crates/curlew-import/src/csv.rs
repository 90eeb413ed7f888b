//! CSV with the columns `prefix`, `next_hop` and `metric`, and plain lists of prefixes.

use std::borrow::Cow;
use std::io::Read;

use anyhow::{Context, Result, bail, ensure};
use csv::{ByteRecord, ReaderBuilder, Terminator};
use curlew_table::{Prefix, Route};

use super::collector::RouteCollector;
use super::{MAX_LINE_BYTES, MAX_QUOTED_CHARACTERS, parse_address, parse_integer, quote_value};

const DELIMITERS: [char; 3] = [',', ';', '\t'];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Column {
    Prefix,
    NextHop,
    Metric,
    /// Free text, which is not imported.
    Comment,
    /// A column without a name, which must be empty.
    Unnamed,
}

impl Column {
    /// Ignores case, spaces and punctuation.
    fn from_name(name: &str) -> Option<Self> {
        let name: String = name
            .chars()
            .filter(|character| character.is_alphanumeric())
            .collect();
        match name.to_lowercase().as_str() {
            "prefix" => Some(Self::Prefix),
            "nexthop" | "nexthops" => Some(Self::NextHop),
            "metric" => Some(Self::Metric),
            "comment" | "comments" | "description" | "note" | "notes" | "remark" | "remarks" => {
                Some(Self::Comment)
            }
            "" => Some(Self::Unnamed),
            _ => None,
        }
    }
}

struct Layout {
    delimiter: char,
    columns: Vec<Column>,
    /// Lines up to and including the header, or 0 without a header.
    header_line_count: usize,
}

/// Removes spaces, and the quotes that a space after the delimiter hides from the CSV parser.
fn trim_field(field: &str) -> &str {
    field.trim().trim_matches('"').trim()
}

fn find_delimiter(line: &str) -> char {
    line.chars()
        .find(|character| DELIMITERS.contains(character))
        .unwrap_or(',')
}

/// Finds the header: a line with a `prefix` column that precedes every line with a prefix value.
fn detect_layout(head: &str, terminator: u8) -> Result<Layout> {
    let mut first_row = None;
    for (index, line) in head.split(char::from(terminator)).enumerate() {
        if line
            .split(DELIMITERS)
            .any(|field| Column::from_name(field) == Some(Column::Prefix))
        {
            let delimiter = find_delimiter(line);
            let columns =
                parse_header(line, delimiter).with_context(|| format!("line {}", index + 1))?;
            return Ok(Layout {
                delimiter,
                columns,
                header_line_count: index + 1,
            });
        }
        if line
            .split(DELIMITERS)
            .any(|field| trim_field(field).parse::<ipnet::IpNet>().is_ok())
        {
            first_row = Some(line);
            break;
        }
    }
    Ok(Layout {
        delimiter: find_delimiter(first_row.unwrap_or(head)),
        columns: vec![Column::Prefix, Column::NextHop, Column::Metric],
        header_line_count: 0,
    })
}

/// Refuses unknown columns: ignoring `action`, or a misspelled `metric`, would import wrong routes.
fn parse_header(line: &str, delimiter: char) -> Result<Vec<Column>> {
    let mut columns = Vec::new();
    for name in line.split(delimiter).map(trim_field) {
        match Column::from_name(name) {
            None => bail!(
                "column name is {}, expected prefix, next_hop, metric or comment (which is ignored)",
                quote_value(name)
            ),
            Some(column @ (Column::Prefix | Column::NextHop | Column::Metric))
                if columns.contains(&column) =>
            {
                bail!("column {} occurs twice", quote_value(name))
            }
            Some(column) => columns.push(column),
        }
    }
    Ok(columns)
}

/// `head` is a copy of the first bytes of `input`.
pub(super) fn read_rows(
    head: &[u8],
    mut input: impl std::io::BufRead,
    default_route: Option<&Route>,
    collector: &mut RouteCollector,
) -> Result<()> {
    let terminator = if head.contains(&b'\n') { b'\n' } else { b'\r' };
    let layout = detect_layout(&String::from_utf8_lossy(head), terminator)?;
    for _ in 0..layout.header_line_count {
        input.skip_until(terminator)?;
    }
    // With a final terminator, the parser's position is always on the line after a record.
    let input = NewlineTranslator {
        input,
        terminator,
        byte_count: 0,
    }
    .chain(&b"\n"[..]);
    let mut reader = ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(layout.delimiter as u8)
        .terminator(Terminator::Any(b'\n'))
        .from_reader(input.take(MAX_LINE_BYTES));
    let mut record = ByteRecord::new();
    let mut previous_field_count = 0;
    while reader.read_byte_record(&mut record)? {
        let first_line =
            record.position().map_or(1, csv::Position::line) as usize + layout.header_line_count;
        // An unclosed quote in a comment would hide the rows after it.
        ensure!(
            !record.as_slice().contains(&b'\n'),
            "line {first_line}: a quoted field does not end on its line"
        );
        ensure!(
            reader.get_ref().limit() > 0,
            "line {first_line} is longer than {MAX_LINE_BYTES} bytes"
        );
        reader.get_mut().set_limit(MAX_LINE_BYTES);
        let line_number = reader.position().line() as usize - 1 + layout.header_line_count;
        let row = parse_row(&record, &layout.columns, default_route)
            .with_context(|| format!("line {line_number}"))?;
        if let Some((prefix, route)) = row {
            // A cut inside the last field of a shortened row can leave another valid address.
            let (translator, _) = reader.get_ref().get_ref().get_ref();
            let has_line_ending = reader.position().byte() <= translator.byte_count;
            ensure!(
                has_line_ending || record.len() >= previous_field_count,
                "line {line_number}: the file seems truncated: its last row has {} fields, expected \
                 {previous_field_count}; if the row is complete, add a line ending",
                record.len()
            );
            previous_field_count = record.len();
            collector.set_route(prefix, Some(route))?;
        }
    }
    ensure!(
        reader.get_ref().limit() > 0,
        "the file has a run of about {MAX_LINE_BYTES} empty lines or more"
    );
    Ok(())
}

/// Returns `None` for an empty row or a `#` comment.
fn parse_row(
    record: &ByteRecord,
    columns: &[Column],
    default_route: Option<&Route>,
) -> Result<Option<(Prefix, Route)>> {
    let fields: Vec<Cow<str>> = record.iter().map(String::from_utf8_lossy).collect();
    let (mut prefix, mut next_hops, mut metric) = ("", "", "");
    for (index, field) in fields.iter().map(|field| trim_field(field)).enumerate() {
        match columns.get(index).unwrap_or(&Column::Unnamed) {
            Column::Comment => {}
            _ if index == 0 && field.starts_with('#') && !is_spreadsheet_error(field) => {
                return Ok(None);
            }
            Column::Prefix => prefix = field,
            Column::NextHop => next_hops = field,
            Column::Metric => metric = field,
            Column::Unnamed => ensure!(
                field.is_empty(),
                "field {} is {}, but that column has no name (several next hops are joined by \"|\")",
                index + 1,
                quote_value(field)
            ),
        }
    }
    if [prefix, next_hops, metric] == [""; 3] {
        return Ok(None);
    }
    ensure!(
        prefix.len() <= MAX_QUOTED_CHARACTERS,
        "prefix is {}, expected ADDRESS/LENGTH",
        quote_value(prefix)
    );
    let prefix: Prefix = prefix.parse()?;
    // pandas writes `10.0` in a column that has empty cells. Three zeros could be a thousands group.
    let metric = match metric.split_once('.') {
        Some((integer, "0" | "00")) if !integer.is_empty() => integer,
        _ => metric,
    };
    let metric = (!metric.is_empty())
        .then(|| parse_integer("metric", metric))
        .transpose()?;
    let route = if next_hops.is_empty() {
        let route = default_route.with_context(|| {
            format!("prefix {prefix} has no next_hop: add that column, or pass --next-hop IP for the rows without one")
        })?;
        Route::new(route.get_next_hops(), metric.unwrap_or(route.get_metric()))?
    } else {
        let addresses = next_hops
            .split(['|', ','])
            .map(|text| parse_address("next_hop", text.trim()));
        Route::new(&addresses.collect::<Result<Vec<_>>>()?, metric.unwrap_or(0))?
    };
    Ok(Some((prefix, route)))
}

/// Whether `field` is the value of a failed formula, such as `#N/A` or `#REF!`, and not a comment.
fn is_spreadsheet_error(field: &str) -> bool {
    [
        "#N/A", "#REF!", "#VALUE!", "#NAME?", "#NUM!", "#DIV/0!", "#NULL!",
    ]
    .contains(&field)
}

/// Replaces `terminator` with LF, since the CSV parser counts only LF as the end of a line.
struct NewlineTranslator<R> {
    input: R,
    terminator: u8,
    byte_count: u64,
}

impl<R: Read> Read for NewlineTranslator<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let length = self.input.read(buffer)?;
        self.byte_count += length as u64;
        for byte in buffer[..length]
            .iter_mut()
            .filter(|byte| **byte == self.terminator)
        {
            *byte = b'\n';
        }
        Ok(length)
    }
}
