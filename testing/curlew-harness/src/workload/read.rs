//! Streams the rows of `table.csv` and `trace.csv`.

use std::iter;
use std::net::IpAddr;
use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use curlew_table::{Prefix, Route};
use curlew_types::{MAX_REQUEST_UPDATE_COUNT, OperatorId};

use super::{OPERATOR_COUNT, TABLE_FILE, TRACE_FILE};

/// An announcement, or with `None` a withdrawal.
pub type RouteChange = (Prefix, Option<Route>);

/// Consecutive rows of the trace with equal time, region and operator.
pub struct TraceRequest {
    pub time: Duration,
    pub region: usize,
    pub operator: OperatorId,
    pub changes: Vec<RouteChange>,
}

pub fn read_table(directory: &Path) -> Result<impl Iterator<Item = Result<RouteChange>> + use<>> {
    read_rows(
        &directory.join(TABLE_FILE),
        &["prefix", "next_hop", "metric"],
        |row| {
            Ok((
                parse_field("prefix", &row[0])?,
                Some(parse_route(&row[1], &row[2])?),
            ))
        },
    )
}

pub fn read_trace(directory: &Path) -> Result<impl Iterator<Item = Result<TraceRequest>> + use<>> {
    let mut previous_us = 0;
    let columns = [
        "time_us", "region", "operator", "action", "prefix", "next_hop", "metric",
    ];
    let rows = read_rows(&directory.join(TRACE_FILE), &columns, move |row| {
        let (time_us, operator) = (
            parse_field("time_us", &row[0])?,
            parse_field("operator", &row[2])?,
        );
        ensure!(
            time_us >= previous_us,
            "time_us {time_us} is below the previous row's {previous_us}"
        );
        ensure!(
            operator < OPERATOR_COUNT,
            "operator is {operator}, expected less than {OPERATOR_COUNT}"
        );
        previous_us = time_us;
        let route = match &row[3] {
            "announce" => Some(parse_route(&row[5], &row[6])?),
            "withdraw" => None,
            action => bail!("action is {action:?}, expected announce or withdraw"),
        };
        Ok((
            (time_us, parse_field::<usize>("region", &row[1])?, operator),
            (parse_field("prefix", &row[4])?, route),
        ))
    })?;
    let mut rows = rows.peekable();
    Ok(iter::from_fn(move || {
        Some(
            rows.next()?
                .map(|(key @ (time_us, region, operator), change)| {
                    let mut changes = vec![change];
                    while changes.len() < MAX_REQUEST_UPDATE_COUNT
                        && let Some(Ok((_, change))) = rows
                            .next_if(|row| row.as_ref().is_ok_and(|(next_key, _)| *next_key == key))
                    {
                        changes.push(change);
                    }
                    TraceRequest {
                        time: Duration::from_micros(time_us),
                        region,
                        operator,
                        changes,
                    }
                }),
        )
    }))
}

fn read_rows<T, F: FnMut(&StringRecord) -> Result<T>>(
    path: &Path,
    columns: &[&str],
    mut parse_row: F,
) -> Result<impl Iterator<Item = Result<T>> + use<T, F>> {
    let name = path.display().to_string();
    let mut reader = csv::Reader::from_path(path).with_context(|| format!("cannot open {name}"))?;
    let header = reader.headers()?;
    ensure!(
        header == columns,
        "{name} has the columns {:?}, expected {columns:?}",
        header.iter().collect::<Vec<_>>()
    );
    let mut row = StringRecord::new();
    Ok(iter::from_fn(move || {
        let line = reader.position().line();
        let result = match reader.read_record(&mut row) {
            Ok(false) => return None,
            Ok(true) => parse_row(&row),
            Err(error) => Err(error.into()),
        };
        Some(result.with_context(|| format!("{name} line {line}")))
    }))
}

fn parse_field<T: FromStr<Err: std::error::Error + Send + Sync + 'static>>(
    name: &str,
    text: &str,
) -> Result<T> {
    text.parse()
        .with_context(|| format!("invalid {name} {text:?}"))
}

fn parse_route(next_hops: &str, metric: &str) -> Result<Route> {
    let next_hops: Vec<IpAddr> = next_hops
        .split('|')
        .map(|hop| parse_field("next_hop", hop))
        .collect::<Result<_>>()?;
    Ok(Route::new(&next_hops, parse_field("metric", metric)?)?)
}
