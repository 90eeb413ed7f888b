//! The origins of a cluster file, and the rules that keep their ids unambiguous.

use curlew_table::{DEFAULT_ORIGIN_ID, OriginId};

use super::OriginInfo;
use super::field_checks::{build_field_error, check_range, check_unique};
use super::{Cluster, ClusterFile};
use crate::{Author, Error, OperatorId, Result};

/// The name of [`DEFAULT_ORIGIN_ID`].
pub const DEFAULT_ORIGIN_NAME: &str = "default";
/// Faulty nodes can delay a renewal by about 4 s, and writers renew every quarter of a lease.
pub const DEFAULT_LEASE_S: u32 = 10;
/// A renewal can cite a lease clock that is 1 s old, and takes up to 1 s to be decided.
pub const MIN_LEASE_S: u32 = 3;
const MAX_LEASE_S: u32 = 86_400;
/// Bounds the candidates of one prefix, and the leases in a proof.
const MAX_ORIGIN_COUNT: usize = 1024;
const MAX_NAME_BYTES: usize = 64;
/// The rate limit of one origin's renewals, which do not count toward that of their operator.
const MAX_RENEWALS_PER_SECOND: u32 = 20;

impl ClusterFile {
    /// Whether `format_version` has origins, leases and drains.
    pub fn supports_origins(&self) -> bool {
        self.format_version >= 3
    }

    fn find_origin_field(&self) -> Option<String> {
        let mut operators = self.operators.iter();
        if let Some(index) = operators.position(|operator| operator.may_drain_next_hops) {
            return Some(format!("operators[{index}].may_drain_next_hops"));
        }
        let fields = [
            ("origins", !self.origins.is_empty()),
            ("max_origin_id", self.max_origin_id > 0),
            ("starting_lease_clock_ms", self.starting_lease_clock_ms > 0),
        ];
        (fields.into_iter()).find_map(|(field, is_set)| is_set.then(|| field.into()))
    }
}

impl Cluster {
    /// Returns `None` for `default`, and for an origin that this epoch lacks.
    pub fn get_origin(&self, origin_id: OriginId) -> Option<&OriginInfo> {
        let origins = &self.file.origins;
        let index = origins.binary_search_by_key(&origin_id, |origin| origin.id);
        Some(&origins[index.ok()?])
    }

    /// Also knows `default`, and the removed origins of the epochs that this one was built from.
    pub fn get_origin_name(&self, origin_id: OriginId) -> Option<&str> {
        if origin_id == DEFAULT_ORIGIN_ID {
            return Some(DEFAULT_ORIGIN_NAME);
        }
        let origin = (self.iter_epochs()).find_map(|cluster| cluster.get_origin(origin_id));
        origin.map(|origin| origin.name.as_str())
    }

    /// Returns the name, or the id of an origin that no known epoch has.
    pub fn format_origin(&self, origin_id: OriginId) -> String {
        (self.get_origin_name(origin_id)).map_or_else(|| format!("#{origin_id}"), String::from)
    }

    pub fn find_origin_id(&self, name: &str) -> Result<OriginId> {
        if name == DEFAULT_ORIGIN_NAME {
            return Ok(DEFAULT_ORIGIN_ID);
        }
        let origins = self.file.origins.iter();
        let found = origins.clone().find(|origin| origin.name == name);
        found.map(|origin| origin.id).ok_or_else(|| {
            let names = origins.map(|origin| origin.name.as_str());
            Error::UnknownOriginName {
                name: name.into(),
                known_names: Vec::from_iter([DEFAULT_ORIGIN_NAME].into_iter().chain(names))
                    .join(", "),
            }
        })
    }

    /// Returns the updates per second that the nodes admit from `author`, if that has a limit.
    pub fn get_rate_limit(&self, author: Author) -> Option<u32> {
        match author {
            Author::Operator(id) => Some(self.get_operator(id)?.max_updates_per_second),
            Author::Origin(id) => self.get_origin(id).map(|_| MAX_RENEWALS_PER_SECOND),
            Author::Node(_) => None,
        }
    }

    /// Whether the nodes run the lease clock.
    pub fn has_leases(&self) -> bool {
        self.file.origins.iter().any(|origin| origin.lease_s > 0)
    }

    /// The table keeps the records of a removed origin, so a later one must not get its id.
    pub fn check_next_origins(&self, next: &ClusterFile) -> Result<()> {
        let max_id = self.file.max_origin_id;
        check_range("max_origin_id", next.max_origin_id, max_id, OriginId::MAX)?;
        for (index, origin) in next.origins.iter().enumerate() {
            if origin.id <= max_id && self.get_origin(origin.id).is_none() {
                return Err(build_field_error(
                    format!("origins[{index}].id"),
                    origin.id,
                    format!("the id of a current origin, or one above max_origin_id {max_id}"),
                ));
            }
        }
        Ok(())
    }
}

/// Names and labels appear in CSV files, in `KEY=VALUE` options and in metrics.
fn check_identifier(field: String, text: &str) -> Result<()> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_./".contains(&byte);
    if !(1..=MAX_NAME_BYTES).contains(&text.len()) || !text.bytes().all(is_allowed) {
        let expected = format!("1 to {MAX_NAME_BYTES} ASCII letters, digits, -, _, . or /");
        return Err(build_field_error(field, format!("{text:?}"), expected));
    }
    Ok(())
}

pub(super) fn check_origins(file: &ClusterFile) -> Result<()> {
    // The hash of an earlier version omits these fields, so its signatures would not cover them.
    if let Some(field) = file
        .find_origin_field()
        .filter(|_| !file.supports_origins())
    {
        let expected = format!(
            "none in format_version {} (see `curlew admin assemble --format-version`)",
            file.format_version
        );
        return Err(build_field_error(field, "set", expected));
    }
    let origins = &file.origins;
    check_range("origins.length", origins.len(), 0, MAX_ORIGIN_COUNT)?;
    check_unique(
        "origins",
        ".name",
        origins.iter().map(|origin| &origin.name),
    )?;
    // TOML integers are signed.
    let clock_ms = file.starting_lease_clock_ms;
    check_range("starting_lease_clock_ms", clock_ms, 0, i64::MAX as u64)?;
    let mut previous_id = DEFAULT_ORIGIN_ID;
    for (index, origin) in origins.iter().enumerate() {
        let name_field = |member: &str| format!("origins[{index}].{member}");
        if origin.id <= previous_id || origin.id > file.max_origin_id {
            let max_id = file.max_origin_id;
            let expected = format!("above {previous_id}, and at most max_origin_id {max_id}");
            return Err(build_field_error(name_field("id"), origin.id, expected));
        }
        previous_id = origin.id;
        check_identifier(name_field("name"), &origin.name)?;
        if origin.name == DEFAULT_ORIGIN_NAME {
            let expected = "another name, since every cluster has that origin";
            return Err(build_field_error(
                name_field("name"),
                &origin.name,
                expected,
            ));
        }
        if origin.lease_s > 0 && !(MIN_LEASE_S..=MAX_LEASE_S).contains(&origin.lease_s) {
            let (field, lease_s) = (name_field("lease_s"), origin.lease_s);
            let expected = format!("{MIN_LEASE_S} to {MAX_LEASE_S}, or 0 for no lease");
            return Err(build_field_error(field, lease_s, expected));
        }
        check_unique(&name_field("operators"), "", origin.operators.iter())?;
        let is_known = |id: &&OperatorId| file.operators.iter().any(|other| other.id == **id);
        if let Some(id) = origin.operators.iter().find(|id| !is_known(id)) {
            let expected = "only ids of `operators`";
            return Err(build_field_error(name_field("operators"), id, expected));
        }
        if let Some(region) = (origin.region.as_ref()).filter(|name| !file.regions.contains(name)) {
            let expected = format!("one of {:?}", file.regions);
            return Err(build_field_error(name_field("region"), region, expected));
        }
        for (key, value) in &origin.relay_selector {
            check_identifier(name_field("relay_selector"), key)?;
            check_identifier(name_field(&format!("relay_selector.{key}")), value)?;
        }
    }
    Ok(())
}
