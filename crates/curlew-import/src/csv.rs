//! CSV with the columns `prefix`, `next_hop`, `metric` and `origin`, and plain lists of prefixes.

use std::io::BufRead;

use anyhow::{Context, Result, bail, ensure};
use csv_core::{ReadRecordResult, Reader, ReaderBuilder};
use curlew_table::{Prefix, Route};
use foldhash::HashMap;

use super::export::{
    EXPORT_HEADER, FILTER_COLUMN_START, LAST_PREFIX_COLUMN_START, ORIGIN_EXPORT_HEADER, Omissions,
};
use super::lines::{Line, Lines, has_next_hop_value};
use super::parse_ahead::parse_ahead;
use super::route_list::RouteList;
use super::{FileFormat, MAX_QUOTED_CHARACTERS, RouteFile, parse_field, parse_metric, quote_value};

const DELIMITERS: [char; 3] = [',', ';', '\t'];
/// Further lines of a row whose quoted fields contain line endings.
const MAX_CONTINUATION_LINE_COUNT: usize = 32;
/// The search for a header ends after this many bytes of title lines.
const MAX_TITLE_BYTES: usize = 64 << 10;
/// Distinct `next_hop` fields that are remembered, and the longest one.
const MAX_CACHED_ROUTE_COUNT: usize = 1 << 16;
const MAX_CACHED_FIELD_BYTES: usize = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Column {
    Prefix,
    NextHop,
    Metric,
    Origin,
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
            "origin" => Some(Self::Origin),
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
    /// Concatenated files repeat this line.
    header: Option<String>,
}

impl Layout {
    fn new(delimiter: char, columns: Vec<Column>, header: Option<String>) -> Self {
        Self {
            delimiter,
            columns,
            header,
        }
    }
}

/// Splits rows into fields, in buffers that it reuses.
struct FieldReader {
    parser: Reader,
    bytes: Vec<u8>,
    /// Where each field of the last row ends in `bytes`.
    ends: Vec<usize>,
}

impl FieldReader {
    fn new(delimiter: char) -> Self {
        Self {
            parser: ReaderBuilder::new().delimiter(delimiter as u8).build(),
            bytes: Vec::new(),
            ends: Vec::new(),
        }
    }

    /// A quoted field continues in `later_lines`, unless one looks like a row: the quote might then
    /// be unclosed, and hide that row.
    fn read_fields(
        &mut self,
        line: &Line,
        later_lines: impl Iterator<Item = Result<Line>>,
    ) -> Result<Vec<&str>> {
        let mut later_lines = later_lines.take(MAX_CONTINUATION_LINE_COUNT);
        self.parser.reset();
        self.bytes.clear();
        self.ends.clear();
        let mut has_ended = self.parse_line(&line.text);
        while !has_ended {
            let next_line = (later_lines.next().transpose()?)
                .filter(|next_line| !has_prefix_value(&next_line.text))
                .context("a quoted field does not end before the next row")?;
            has_ended = self.parse_line(&next_line.text);
        }
        let (text, mut start) = (str::from_utf8(&self.bytes)?, 0);
        let get_field = |&end: &usize| &text[std::mem::replace(&mut start, end)..end];
        Ok(self.ends.iter().map(get_field).collect())
    }

    /// Adds `line` to the row. Returns `false` if it ends inside a quoted field.
    fn parse_line(&mut self, line: &str) -> bool {
        let (mut byte_count, mut end_count) = (self.bytes.len(), self.ends.len());
        self.bytes.resize(byte_count + line.len() + 2, 0);
        self.ends.resize(end_count + line.len() + 2, 0);
        let results = [line, "\n"].map(|input| {
            let (bytes, ends) = (&mut self.bytes[byte_count..], &mut self.ends[end_count..]);
            let (result, _, new_byte_count, new_end_count) =
                self.parser.read_record(input.as_bytes(), bytes, ends);
            (byte_count, end_count) = (byte_count + new_byte_count, end_count + new_end_count);
            result
        });
        self.bytes.truncate(byte_count);
        self.ends.truncate(end_count);
        results[1] == ReadRecordResult::Record
    }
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

/// Returns the text before a trailing comment. A `#` without a space is left to fail as a value.
fn strip_trailing_comment(text: &str) -> Option<&str> {
    let text = text.contains('#').then(|| text.trim_start())?;
    let start = text.starts_with("# ").then_some(0);
    let start = start
        .or_else(|| text.find(" #"))
        .or_else(|| text.find("\t#"));
    start.map(|start| &text[..start])
}

fn remove_trailing_comment(text: &str) -> &str {
    strip_trailing_comment(text).unwrap_or(text)
}

fn has_prefix_value(line: &str) -> bool {
    let mut values = line.split(DELIMITERS).map(remove_trailing_comment);
    values.any(|value| trim_field(value).parse::<ipnet::IpNet>().is_ok())
}

fn has_prefix_name(line: &str) -> bool {
    let mut columns = line.split(DELIMITERS).map(Column::from_name);
    columns.any(|column| column == Some(Column::Prefix))
}

/// Reads up to the first row with a prefix. The header is the last line before it with a `prefix`
/// column or, failing that, a comment of only column names. Also returns the lines after the header.
fn detect_layout(lines: impl Iterator<Item = Result<Line>>) -> Result<(Layout, Vec<Line>)> {
    let (mut header, mut commented_columns) = (None::<Result<Layout>>, None);
    let (mut rows, mut title_size) = (Vec::new(), 0);
    for line in lines {
        let line = line?;
        let layout = header.as_ref().and_then(|header| header.as_ref().ok());
        if is_comment(&line, layout) {
            if line.text.contains(DELIMITERS) && has_prefix_name(&line.text) {
                let columns = parse_header(&line.text, find_delimiter(&line.text));
                commented_columns = columns.ok().or(commented_columns);
            }
            continue;
        }
        title_size += line.text.len();
        let is_last = has_prefix_value(&line.text) || title_size > MAX_TITLE_BYTES;
        let names = remove_trailing_comment(&line.text);
        if !is_last && has_prefix_name(names) {
            let delimiter = find_delimiter(names);
            let columns = parse_header(names, delimiter).with_context(|| line.format_position());
            // The lines between two equal headers are the rows of a concatenated file, not titles.
            if layout.is_none_or(|layout| Some(&layout.columns) != columns.as_ref().ok()) {
                rows.clear();
            }
            header = Some(columns.map(|columns| Layout::new(delimiter, columns, Some(line.text))));
        } else {
            rows.push(line);
        }
        if is_last {
            break;
        }
    }
    if let Some(layout) = header {
        return Ok((layout?, rows));
    }
    let first_row = rows
        .last()
        .map_or("", |row| remove_trailing_comment(&row.text));
    let delimiter = find_delimiter(first_row);
    let field_count = first_row
        .trim_end_matches(delimiter)
        .split(delimiter)
        .count();
    let columns = (commented_columns.filter(|columns| columns.len() >= field_count))
        .unwrap_or_else(|| vec![Column::Prefix, Column::NextHop, Column::Metric]);
    Ok((Layout::new(delimiter, columns, None), rows))
}

/// If the first column is free text, a row may start with `#` too.
fn is_comment(line: &Line, layout: Option<&Layout>) -> bool {
    let starts_with_text = layout.is_some_and(|layout| layout.columns[0] == Column::Comment);
    line.is_comment()
        && !(starts_with_text && (has_prefix_value(&line.text) || has_next_hop_value(&line.text)))
}

/// Refuses unknown columns: ignoring `action`, or a misspelled `metric`, would import wrong routes.
fn parse_header(line: &str, delimiter: char) -> Result<Vec<Column>> {
    let mut columns = Vec::new();
    for name in line.split(delimiter).map(trim_field) {
        match Column::from_name(name) {
            None => bail!(
                "column name is {}, expected prefix, next_hop, metric, origin or comment (which is ignored)",
                quote_value(name)
            ),
            Some(column @ (Column::Prefix | Column::NextHop | Column::Metric | Column::Origin))
                if columns.contains(&column) =>
            {
                bail!("column {} occurs twice", quote_value(name))
            }
            Some(column) => columns.push(column),
        }
    }
    Ok(columns)
}

/// Moves the filter and the last prefix out of `line`, if that is the header of an export.
fn extract_omissions(mut line: Line, omissions: &mut Omissions) -> Result<Line> {
    if memchr::memchr(b' ', line.text.as_bytes()).is_none()
        || !line.text.contains(": ")
        || !has_prefix_name(&line.text)
    {
        return Ok(line);
    }
    let delimiter = find_delimiter(&line.text);
    let (mut names, mut is_export) = (Vec::from_iter(line.text.split(delimiter)), false);
    let mut column_count = 0;
    let last_value_index = names.iter().rposition(|name| {
        let column = Column::from_name(remove_trailing_comment(name));
        matches!(
            column,
            Some(Column::Prefix | Column::NextHop | Column::Metric | Column::Origin)
        )
    });
    for (index, name) in names.iter_mut().enumerate() {
        let text = trim_field(remove_trailing_comment(name)).to_lowercase();
        if let Some(options) = text.strip_prefix(FILTER_COLUMN_START) {
            let filter: Result<_> = options.parse();
            (omissions.filters).push(filter.with_context(|| line.format_position())?);
        } else if let Some(prefix) = text.strip_prefix(LAST_PREFIX_COLUMN_START) {
            let prefix = parse_field("last_prefix", prefix.trim(), "ADDRESS/LENGTH");
            (omissions.last_prefixes).push(prefix.with_context(|| line.format_position())?);
        } else {
            if !name.is_empty() {
                column_count = index + 1;
            }
            continue;
        }
        // The rows have no field for this column, so it gets the comments that are appended to them.
        let may_hold_value = Some(index) < last_value_index;
        (*name, is_export) = (if may_hold_value { "" } else { "comment" }, true);
    }
    if is_export {
        line.text = names[..column_count].join(&delimiter.to_string());
    }
    Ok(line)
}

struct Row {
    prefix: Prefix,
    route: Route,
    origin: String,
    field_count: usize,
}

struct RowParser<'a> {
    layout: &'a Layout,
    default_route: Option<&'a Route>,
    reader: FieldReader,
    cache: RouteCache,
}

impl RowParser<'_> {
    /// Returns `None` for a comment, a header or a row without values.
    fn parse_line(
        &mut self,
        line: &Line,
        later_lines: impl Iterator<Item = Result<Line>>,
    ) -> Result<Option<Row>> {
        let layout = self.layout;
        if is_comment(line, Some(layout)) || layout.header.as_ref() == Some(&line.text) {
            return Ok(None);
        }
        let mut fields = self.reader.read_fields(line, later_lines)?;
        remove_comment_fields(&mut fields, &layout.columns);
        parse_row(
            &fields,
            &layout.columns,
            self.default_route,
            &mut self.cache,
        )
    }
}

pub(super) fn read_rows(input: impl BufRead, default_route: Option<&Route>) -> Result<RouteFile> {
    let mut omissions = Omissions::default();
    let mut lines = Lines::new(input).map(|line| extract_omissions(line?, &mut omissions));
    let (layout, first_rows) = detect_layout(&mut lines)?;
    let lines = first_rows.into_iter().map(Ok).chain(lines);
    let build_parser = || RowParser {
        layout: &layout,
        default_route,
        reader: FieldReader::new(layout.delimiter),
        cache: RouteCache::default(),
    };
    let (routes, unterminated_prefix) = std::thread::scope(|scope| {
        // A row that is invalid, or has several lines, is parsed again with the lines after it.
        let lines = parse_ahead(scope, lines, || {
            let mut parser = build_parser();
            move |line: &Line| parser.parse_line(line, std::iter::empty()).ok()
        });
        collect_rows(lines, build_parser())
    })?;
    let is_export = matches!(
        layout.header.as_deref(),
        Some(EXPORT_HEADER | ORIGIN_EXPORT_HEADER)
    );
    omissions.unterminated_prefix = unterminated_prefix.filter(|_| is_export);
    routes.into_route_file(FileFormat::Csv, omissions)
}

/// Also returns the prefix of a last row without a line ending.
fn collect_rows(
    mut lines: impl Iterator<Item = (Result<Line>, Option<Option<Row>>)>,
    mut parser: RowParser,
) -> Result<(RouteList, Option<Prefix>)> {
    let mut routes = RouteList::new("line");
    let (mut previous_field_count, mut unterminated_prefix) = (0, None);
    while let Some((line, parsed)) = lines.next() {
        let (line, later_lines) = (line?, lines.by_ref().map(|(line, _)| line));
        let check_row = |row: Row| {
            // A cut inside the last field of a shortened row can leave another valid address.
            ensure!(
                line.has_line_ending || row.field_count >= previous_field_count,
                "the file seems truncated: its last row has {} fields, expected \
                 {previous_field_count}; if the row is complete, add a line ending",
                row.field_count
            );
            Ok(row)
        };
        let result = (parsed.map_or_else(|| parser.parse_line(&line, later_lines), Ok))
            .and_then(|row| row.map(check_row).transpose());
        if let Some(row) = result.with_context(|| line.format_position())? {
            previous_field_count = row.field_count;
            unterminated_prefix = (!line.has_line_ending).then_some(row.prefix);
            routes.add_route(row.prefix, row.route, &row.origin, line.number)?;
        }
    }
    Ok((routes, unterminated_prefix))
}

/// Removes a trailing comment. A `#` is left to fail as a value if a later value column may hold one.
fn remove_comment_fields(fields: &mut Vec<&str>, columns: &[Column]) {
    let is_value = |column: &Column| !matches!(column, Column::Comment | Column::Unnamed);
    let last_value_index = columns.iter().rposition(is_value).unwrap_or(0);
    let may_be_value = |field: &&str| {
        let text = trim_field(field);
        text.starts_with(char::is_numeric)
            || text.contains(':')
            || has_next_hop_value(&text.to_lowercase())
    };
    let last_field_index = fields.iter().rposition(may_be_value).unwrap_or(0);
    for index in last_value_index.min(last_field_index)..fields.len() {
        if let Some(value) = strip_trailing_comment(fields[index]) {
            fields[index] = value;
            return fields.truncate(index + 1);
        }
    }
}

/// Returns `None` for a row without values.
fn parse_row(
    fields: &[&str],
    columns: &[Column],
    default_route: Option<&Route>,
    cache: &mut RouteCache,
) -> Result<Option<Row>> {
    let (mut prefix, mut next_hops, mut metric, mut origin) = ("", "", "", "");
    for (index, field) in fields.iter().map(|field| trim_field(field)).enumerate() {
        match columns.get(index).unwrap_or(&Column::Unnamed) {
            Column::Comment => {}
            Column::Prefix => prefix = field,
            Column::NextHop => next_hops = field,
            Column::Metric => metric = field,
            Column::Origin => origin = field,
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
    let metric = (!metric.is_empty())
        .then(|| parse_metric(metric))
        .transpose()?;
    let route = if next_hops.is_empty() {
        let route = default_route.with_context(|| {
            format!("prefix {prefix} has no next_hop: add that column, or pass --next-hop IP for the rows without one")
        })?;
        route.with_metric(metric.unwrap_or(route.get_metric()))
    } else {
        cache
            .parse_next_hops(next_hops)?
            .with_metric(metric.unwrap_or(0))
    };
    ensure!(
        !origin.is_empty() || !columns.contains(&Column::Origin),
        "prefix {prefix} has no origin, expected a name such as default"
    );
    route.check_next_hops()?;
    Ok(Some(Row {
        prefix,
        route,
        origin: origin.to_owned(),
        field_count: fields.len(),
    }))
}

/// The routes of recent `next_hop` fields. Rows with equal fields share one list of next hops.
#[derive(Default)]
struct RouteCache(HashMap<Box<str>, Route>);

impl RouteCache {
    /// Returns a route with metric 0.
    fn parse_next_hops(&mut self, field: &str) -> Result<Route> {
        if let Some(route) = self.0.get(field) {
            return Ok(route.clone());
        }
        let route = if field.eq_ignore_ascii_case("discard") {
            Route::new_discard(0)
        } else {
            let expected =
                "an IPv4 or IPv6 address, optionally with @WEIGHT from 1 to 255, or only discard";
            let next_hops = (field.split(['|', ',']))
                .map(|text| parse_field("next_hop", text.trim(), expected));
            Route::from_next_hops(&next_hops.collect::<Result<Vec<_>>>()?, 0)?
        };
        if self.0.len() < MAX_CACHED_ROUTE_COUNT && field.len() <= MAX_CACHED_FIELD_BYTES {
            self.0.insert(field.into(), route.clone());
        }
        Ok(route)
    }
}
