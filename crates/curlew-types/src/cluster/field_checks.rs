//! Checks of single fields. Each error names the field and its value.

use std::collections::HashMap;
use std::fmt::Display;

use crate::{Error, Result};

pub(crate) fn build_field_error(
    field: impl Display,
    value: impl Display,
    expected: impl Display,
) -> Error {
    Error::InvalidCluster {
        field: field.to_string(),
        value: value.to_string(),
        expected: expected.to_string(),
    }
}

pub(crate) fn check_range<T: PartialOrd + Display>(
    field: impl Display,
    value: T,
    min: T,
    max: T,
) -> Result<()> {
    if min <= value && value <= max {
        Ok(())
    } else if min == max {
        Err(build_field_error(field, value, min))
    } else {
        Err(build_field_error(
            field,
            value,
            format_args!("{min} to {max}"),
        ))
    }
}

/// Checks that no two elements of the array `list` have equal `values` in their `member`.
pub(super) fn check_unique<T: std::hash::Hash + Eq + Display + Copy>(
    list: &str,
    member: &str,
    values: impl ExactSizeIterator<Item = T>,
) -> Result<()> {
    let mut indexes = HashMap::with_capacity(values.len());
    for (index, value) in values.enumerate() {
        if let Some(first) = indexes.insert(value, index) {
            let expected = format!("a value different from {list}[{first}]{member}");
            return Err(build_field_error(
                format!("{list}[{index}]{member}"),
                value,
                expected,
            ));
        }
    }
    Ok(())
}
