//! The output of `route export --format json`, or just its list of routes.

use std::io::{BufReader, Read};
use std::net::IpAddr;

use anyhow::{Context, Result, bail, ensure};
use curlew_table::{Prefix, Route};
use serde::de::{Error, IgnoredAny};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

use super::route_list::RouteList;
use super::{ExportFilter, FileFormat, Omissions, RouteFile, parse_metric, quote_value};

/// The largest document: about 25 million routes.
const MAX_DOCUMENT_BYTES: u64 = 2 << 30;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Export {
    routes: Vec<Row>,
    filter: Option<ExportFilter>,
    /// These describe the exported view, and `routes` may have been edited since.
    #[serde(default, rename = "route_count")]
    _route_count: IgnoredAny,
    #[serde(default, rename = "height")]
    _height: IgnoredAny,
    #[serde(default, rename = "age_ms")]
    _age_ms: IgnoredAny,
    #[serde(default, rename = "certificate")]
    _certificate: IgnoredAny,
}

#[derive(Deserialize)]
#[serde(
    deny_unknown_fields,
    expecting = "an object with prefix, next_hops and metric"
)]
struct RowFields {
    prefix: Prefix,
    /// Only a discard route may omit it, so that a mistake cannot withdraw a route.
    next_hops: Option<Vec<IpAddr>>,
    #[serde(default)]
    weights: Vec<u8>,
    #[serde(default)]
    discard: bool,
    #[serde(default, deserialize_with = "deserialize_metric")]
    metric: u32,
    #[serde(default)]
    origin: String,
    /// The importing operator signs with its own identifier and versions.
    #[serde(default, rename = "operator_id")]
    _operator_id: IgnoredAny,
    #[serde(default, rename = "version")]
    _version: IgnoredAny,
}

/// Accepts what a CSV file may hold, as a number or a string.
fn deserialize_metric<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    let text = match Value::deserialize(deserializer)? {
        Value::Number(number) if let Some(Ok(metric)) = number.as_u64().map(u32::try_from) => {
            return Ok(metric);
        }
        Value::String(text) => text,
        value => value.to_string(),
    };
    parse_metric(&text).map_err(D::Error::custom)
}

/// Validated during deserialization, so that an error has a line number.
#[derive(Deserialize)]
#[serde(try_from = "RowFields")]
struct Row(Prefix, Route, String);

impl TryFrom<RowFields> for Row {
    type Error = String;

    fn try_from(
        RowFields {
            prefix,
            next_hops,
            weights,
            discard,
            metric,
            origin,
            ..
        }: RowFields,
    ) -> Result<Self, String> {
        let next_hops =
            (next_hops.or(discard.then(Vec::new))).ok_or("missing field `next_hops`")?;
        let route = Route::from_fields(&next_hops, &weights, discard, metric)
            .map_err(|error| format!("route {prefix}: {error}"))?;
        Ok(Self(prefix, route, origin))
    }
}

/// Parses one route of a JSON export. An empty `next_hops` without `discard` is a withdrawal.
/// A line may name no other origin than `expected_origin`.
pub fn parse_route_line(line: &[u8], expected_origin: &str) -> Result<(Prefix, Option<Route>)> {
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
    let fields: RowFields = serde_json::from_slice(line.trim_ascii_end())?;
    ensure!(
        fields.origin.is_empty() || fields.origin == expected_origin,
        "origin is {}, expected {expected_origin:?}: a stream writes only the origin of --origin",
        quote_value(&fields.origin)
    );
    if fields.next_hops.as_ref().is_some_and(Vec::is_empty)
        && fields.weights.is_empty()
        && !fields.discard
    {
        return Ok((fields.prefix, None));
    }
    let Row(prefix, route, _) = fields.try_into().map_err(anyhow::Error::msg)?;
    route.check_next_hops()?;
    Ok((prefix, Some(route)))
}

/// `head` is a copy of the first bytes of `input`.
pub(super) fn read_document(head: &[u8], input: impl Read) -> Result<RouteFile> {
    let mut input = input.take(MAX_DOCUMENT_BYTES + 1);
    let reader = BufReader::new(&mut input);
    let export = if head.trim_ascii_start().starts_with(b"[") {
        serde_json::from_reader(reader).map(|routes| Export {
            routes,
            ..Export::default()
        })
    } else {
        serde_json::from_reader(reader)
    };
    ensure!(
        input.limit() > 0,
        "the JSON document is longer than {MAX_DOCUMENT_BYTES} bytes"
    );
    let export = match export {
        Err(error) if error.is_eof() => bail!("the JSON document is truncated: {error}"),
        export => export.context("the JSON document is invalid")?,
    };
    let mut routes = RouteList::new("route");
    for (Row(prefix, route, origin), number) in export.routes.into_iter().zip(1..) {
        (route.check_next_hops()).with_context(|| format!("route {number} ({prefix})"))?;
        routes.add_route(prefix, route, &origin, number)?;
    }
    let omissions = Omissions {
        filters: Vec::from_iter(export.filter),
        ..Omissions::default()
    };
    routes.into_route_file(FileFormat::Json, omissions)
}
