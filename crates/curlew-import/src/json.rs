//! The output of `route export --format json`, or just its list of routes.

use std::io::{BufReader, Read};
use std::net::IpAddr;

use anyhow::{Result, ensure};
use curlew_table::{Prefix, Route};
use serde::Deserialize;

use super::collector::RouteCollector;

/// The largest document: about 25 million routes.
const MAX_DOCUMENT_BYTES: u64 = 2 << 30;

#[derive(Deserialize)]
struct Export {
    routes: Vec<Row>,
}

#[derive(Deserialize)]
#[serde(
    deny_unknown_fields,
    expecting = "an object with prefix, next_hops and metric"
)]
struct RowFields {
    prefix: Prefix,
    next_hops: Vec<IpAddr>,
    #[serde(default)]
    metric: u32,
}

/// Validated during deserialization, so that an error has a line number.
#[derive(Deserialize)]
#[serde(try_from = "RowFields")]
struct Row(Prefix, Route);

impl TryFrom<RowFields> for Row {
    type Error = String;

    fn try_from(
        RowFields {
            prefix,
            next_hops,
            metric,
        }: RowFields,
    ) -> Result<Self, String> {
        let route =
            Route::new(&next_hops, metric).map_err(|error| format!("route {prefix}: {error}"))?;
        Ok(Self(prefix, route))
    }
}

/// `head` is a copy of the first bytes of `input`.
pub(super) fn read_document(
    head: &[u8],
    input: impl Read,
    collector: &mut RouteCollector,
) -> Result<()> {
    let mut input = input.take(MAX_DOCUMENT_BYTES + 1);
    let reader = BufReader::new(&mut input);
    let rows = if head.trim_ascii_start().starts_with(b"[") {
        serde_json::from_reader(reader)
    } else {
        serde_json::from_reader(reader).map(|export: Export| export.routes)
    };
    ensure!(
        input.limit() > 0,
        "the JSON document is longer than {MAX_DOCUMENT_BYTES} bytes"
    );
    rows?
        .into_iter()
        .try_for_each(|Row(prefix, route)| collector.set_route(prefix, Some(route)))
}
