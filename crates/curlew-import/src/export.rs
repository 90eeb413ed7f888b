//! What the output of `route export` states about the part of the table that it holds.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use anyhow::{Result, bail};
use curlew_table::Prefix;
use serde::{Deserialize, Serialize};

use super::{parse_address, parse_integer, quote_value};

/// The columns of a CSV export that hold values.
pub const EXPORT_HEADER: &str = "prefix,next_hop,metric";
/// Those in a cluster with origins.
pub(super) const ORIGIN_EXPORT_HEADER: &str = "prefix,next_hop,metric,origin";
/// Starts the name of the empty column that a filter adds to [`EXPORT_HEADER`].
pub(super) const FILTER_COLUMN_START: &str = "filter:";
/// Starts the name of the empty column that states the prefix of an export's last row.
pub(super) const LAST_PREFIX_COLUMN_START: &str = "last_prefix:";

/// The options that selected the routes of an export.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExportFilter {
    pub scope: Option<Prefix>,
    pub operator_id: Option<u32>,
    pub via: Option<IpAddr>,
}

impl ExportFilter {
    pub fn selects_all(&self) -> bool {
        *self == Self::default()
    }

    /// Whether a prefix alone decides if its route is selected.
    pub fn selects_by_prefix(&self) -> bool {
        self.operator_id.is_none() && self.via.is_none()
    }

    pub fn format_csv_header(&self, has_origins: bool, last_prefix: Option<Prefix>) -> String {
        let mut header = String::from(if has_origins {
            ORIGIN_EXPORT_HEADER
        } else {
            EXPORT_HEADER
        });
        if !self.selects_all() {
            header += &format!(",{FILTER_COLUMN_START} {self}");
        }
        if let Some(prefix) = last_prefix {
            header += &format!(",{LAST_PREFIX_COLUMN_START} {prefix}");
        }
        header
    }
}

impl fmt::Display for ExportFilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let options = [
            self.scope.map(|scope| format!("--scope {scope}")),
            self.operator_id.map(|id| format!("--operator {id}")),
            self.via.map(|next_hop| format!("--via {next_hop}")),
        ];
        formatter.write_str(&Vec::from_iter(options.into_iter().flatten()).join(" "))
    }
}

impl FromStr for ExportFilter {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (mut filter, mut words) = (Self::default(), text.trim().split(' '));
        while let Some(option) = words.next() {
            let value = words.next().unwrap_or_default();
            match option {
                "--scope" => filter.scope = Some(value.parse()?),
                "--operator" => filter.operator_id = Some(parse_integer(option, value)?),
                "--via" => filter.via = Some(parse_address(option, value)?),
                _ => bail!(
                    "the header's filter has {}, expected --scope, --operator or --via",
                    quote_value(option)
                ),
            }
        }
        Ok(filter)
    }
}

/// Why a file may lack routes of the table that it was exported from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Omissions {
    /// One for each filtered export in the file.
    pub filters: Vec<ExportFilter>,
    /// For each CSV export in the file, the prefix that its header states for its last row.
    pub last_prefixes: Vec<Prefix>,
    /// The prefix of the last row, if the file has an export's header but not its final line ending.
    pub unterminated_prefix: Option<Prefix>,
}

impl Omissions {
    /// Whether a route for `prefix` would be in the file.
    pub fn covers_prefix(&self, prefix: &Prefix) -> bool {
        let covers = |filter: &ExportFilter| {
            filter.selects_by_prefix() && filter.scope.is_none_or(|scope| scope.contains(prefix))
        };
        self.filters.is_empty() || self.filters.iter().any(covers)
    }
}
