//! What an administrator reviews before signing a plan.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use serde_json::{Value, json};

use super::ClusterFile;

/// The fields that every epoch change replaces.
const DERIVED_FIELDS: [&str; 7] = [
    "epoch",
    "previous_hash",
    "starting_root",
    "starting_lease_clock_ms",
    "beacon",
    "encrypted_beacon_shares",
    "signatures",
];

/// One difference between two cluster files. A value that one of them lacks is null.
#[derive(Debug, PartialEq, Serialize)]
pub struct FileChange {
    pub field: String,
    pub previous: Value,
    pub next: Value,
}

impl fmt::Display for FileChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let field = &self.field;
        match (&self.previous, &self.next) {
            (Value::Null, next) => write!(formatter, "+ {field}: {next}"),
            (previous, Value::Null) => write!(formatter, "- {field}: {previous}"),
            (previous, next) => write!(formatter, "~ {field}: {previous} -> {next}"),
        }
    }
}

impl ClusterFile {
    /// Compares the serialized files, so that no field can be omitted from a review. Nodes are
    /// matched by `identity_key`, and operators and origins by `id`.
    pub fn list_changes(&self, previous: &ClusterFile) -> Vec<FileChange> {
        let mut pairs = BTreeMap::<_, [Value; 2]>::new();
        for (index, file) in [previous, self].into_iter().enumerate() {
            for (field, identity, value) in file.list_items() {
                pairs.entry((field, identity)).or_default()[index] = value;
            }
        }
        let mut changes = Vec::new();
        for ((field, _), [previous, next]) in pairs {
            compare_values(field, previous, next, &mut changes);
        }
        changes
    }

    /// Returns the field, the identity within that field and the value of each scalar and list element.
    fn list_items(&self) -> Vec<(String, String, Value)> {
        let mut items = Vec::new();
        for node in &self.nodes {
            let mut value = json!(node);
            (value["region"], value["boot_nonce"]) =
                (json!(self.regions.get(node.region)), Value::Null);
            let identity = value["identity_key"].to_string();
            items.push((format!("nodes[{:?}]", node.name), identity, value));
        }
        for operator in &self.operators {
            items.push((
                format!("operators[id {}]", operator.id),
                String::new(),
                json!(operator),
            ));
        }
        for origin in &self.origins {
            let field = format!("origins[id {}]", origin.id);
            items.push((field, String::new(), json!(origin)));
        }
        for (field, value) in json!(self).as_object().into_iter().flatten() {
            if matches!(field.as_str(), "nodes" | "operators" | "origins")
                || DERIVED_FIELDS.contains(&field.as_str())
            {
                continue;
            }
            match value {
                Value::Array(elements) => items.extend(
                    (elements.iter())
                        .map(|element| (field.clone(), element.to_string(), element.clone())),
                ),
                _ => items.push((field.clone(), String::new(), value.clone())),
            }
        }
        items
    }
}

fn compare_values(field: String, previous: Value, next: Value, changes: &mut Vec<FileChange>) {
    if let (Some(previous_fields), Some(next_fields)) = (previous.as_object(), next.as_object()) {
        let added_keys = (next_fields.keys()).filter(|key| !previous_fields.contains_key(*key));
        for key in previous_fields.keys().chain(added_keys) {
            compare_values(
                format!("{field}.{key}"),
                previous[key].clone(),
                next[key].clone(),
                changes,
            );
        }
    } else if previous != next {
        changes.push(FileChange {
            field,
            previous,
            next,
        });
    }
}
