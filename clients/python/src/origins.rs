//! The names and states of origins, and the candidates of a prefix.

use std::net::IpAddr;

use curlew_client::{Client, Error, Result};
use curlew_table::OriginId;
use curlew_types::{Cluster, Explanation, OriginStates};
use pyo3::prelude::*;

use crate::values::ValueBuilder;

/// Each candidate's origin, state and entry, and the reason why the first wins.
pub type SelectionFields = (Vec<(String, &'static str, Py<PyAny>)>, Option<&'static str>);
/// An origin's name, id, distance, `lease_s`, state and `remaining_lease_ms`.
type OriginFields = (String, OriginId, u32, u32, &'static str, Option<u64>);
/// The lease clock, the origins, and each drained next hop with its replacement.
type OriginStatesFields = (u64, Vec<OriginFields>, Vec<(IpAddr, Option<IpAddr>)>);

/// Looks `name` up in the newest known epoch.
pub fn get_origin_id(client: &Client, name: &str) -> Result<OriginId> {
    (client.get_cluster().find_origin_id(name))
        .map_err(|error| Error::InvalidRequest(error.to_string()))
}

/// Like [`get_origin_id`], but refuses `name` only once a quorum has confirmed the epoch.
pub async fn find_origin_id(client: &Client, name: &str) -> Result<OriginId> {
    if get_origin_id(client, name).is_err() {
        client.read_fresh_certificate().await?;
    }
    get_origin_id(client, name)
}

/// `cluster` is the epoch of the view. The candidates of removed origins are left out.
pub fn build_selection(
    py: Python<'_>,
    explanation: &Explanation,
    cluster: &Cluster,
) -> PyResult<SelectionFields> {
    let (mut builder, mut candidates) = (ValueBuilder::new(py), Vec::new());
    for (origin_id, entry, state) in &explanation.candidates {
        if let Some(name) = cluster.get_origin_name(*origin_id) {
            let entry = builder.build_entry(Some(entry))?;
            candidates.push((name.to_owned(), state.get_name(), entry));
        }
    }
    Ok((candidates, explanation.reason))
}

pub fn convert_origin_states(states: OriginStates) -> OriginStatesFields {
    let origins = states.origins.into_iter().map(|state| {
        (
            state.origin.name,
            state.origin.id,
            state.origin.distance,
            state.origin.lease_s,
            state.availability.get_name(),
            state.remaining_lease_ms,
        )
    });
    let drains = (states.next_hop_drains.into_iter())
        .map(|(next_hop, drain)| (next_hop, drain.state.get_replacement()));
    (states.lease_clock_ms, origins.collect(), drains.collect())
}
