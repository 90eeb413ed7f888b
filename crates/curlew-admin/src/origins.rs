//! The origins of a specification. People name them, and the cluster file gives each an id.

use anyhow::Context;
use curlew_types::{ClusterFile, DEFAULT_LEASE_S, Labels, OperatorId, OriginInfo};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct OriginSpecification {
    name: String,
    distance: u32,
    lease_s: Option<u32>,
    operators: Vec<OperatorReference>,
    region: Option<String>,
    #[serde(default)]
    relay_selector: Labels,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "an operator's name or id")]
enum OperatorReference {
    Id(OperatorId),
    Name(String),
}

/// Sets the origins of `file`, which has its operators. An origin of `current` keeps its id.
pub(crate) fn set_origins(
    file: &mut ClusterFile,
    specifications: Vec<OriginSpecification>,
    current: Option<&ClusterFile>,
) -> anyhow::Result<()> {
    file.max_origin_id = current.map_or(0, |current| current.max_origin_id);
    let mut origins = Vec::<OriginInfo>::new();
    for (index, origin) in specifications.into_iter().enumerate() {
        anyhow::ensure!(
            origins.iter().all(|other| other.name != origin.name),
            "origins[{index}].name is {:?}, expected a name that no earlier origin has",
            origin.name
        );
        let find_operator = |reference: &OperatorReference| {
            match reference {
            OperatorReference::Id(id) => Ok(*id),
            OperatorReference::Name(name) => (file.operators.iter())
                .find_map(|operator| (operator.name == *name).then_some(operator.id))
                .with_context(|| {
                    format!("origins[{index}].operators has {name:?}, expected only names of `operators`")
                }),
        }
        };
        let operators = anyhow::Result::from_iter(origin.operators.iter().map(find_operator))?;
        let mut current_origins = current.iter().flat_map(|current| &current.origins);
        let id = match current_origins.find(|other| other.name == origin.name) {
            Some(other) => other.id,
            None => (file.max_origin_id.checked_add(1))
                .context("the cluster has used all 65535 origin ids")?,
        };
        file.max_origin_id = file.max_origin_id.max(id);
        origins.push(OriginInfo {
            id,
            name: origin.name,
            distance: origin.distance,
            lease_s: origin.lease_s.unwrap_or(DEFAULT_LEASE_S),
            operators,
            region: origin.region,
            relay_selector: origin.relay_selector,
        });
    }
    origins.sort_by_key(|origin| origin.id);
    file.origins = origins;
    Ok(())
}
