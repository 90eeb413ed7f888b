//! The `--label` option, and the origin in the output of a route.

use clap::Args;
use curlew_table::{DEFAULT_ORIGIN_ID, OriginId};
use curlew_types::{Cluster, Labels};
use serde_json::{Value, json};

use crate::commands::values::{collect_labels, parse_label};

#[derive(Args)]
pub struct LabelArguments {
    /// Select among origins as a relay with this label does; repeatable
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
}

impl LabelArguments {
    pub fn to_labels(&self) -> anyhow::Result<Labels> {
        collect_labels(self.labels.clone())
    }
}

/// The fields that name the origin of a result, if the cluster has more than one.
pub fn describe_origin(cluster: &Cluster, origin_id: OriginId) -> Value {
    match cluster.get_file().origins.is_empty() {
        true => json!({}),
        false => json!({ "origin": cluster.format_origin(origin_id) }),
    }
}

/// The text that follows a route of an origin other than `default`.
pub fn format_origin_suffix(cluster: &Cluster, origin_id: OriginId) -> String {
    match origin_id {
        DEFAULT_ORIGIN_ID => String::new(),
        _ => format!(" origin {}", cluster.format_origin(origin_id)),
    }
}
