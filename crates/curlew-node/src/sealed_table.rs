//! Rebuilds the tables that a coordinator sends (`docs/protocol.md` section 10, step 2). No I/O.

use curlew_rpc::proto::{CertifiedDelta, StoreStartingTableRequest};
use curlew_table::{Collection, Delta, OriginId, PreparedCollection, Table};
use curlew_types::{
    Cluster, Decided, Hash, WireRequest, decode_optional_certificate, verify_pending_requests,
};

use crate::handover::collect_tombstones;

pub type StepResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// Returns the table of `message` and its delta, unless `decided` is at least as high.
pub(crate) fn build_decided(
    cluster: &Cluster,
    decided: &Decided,
    message: &CertifiedDelta,
) -> StepResult<Option<(Decided, Delta)>> {
    let (certificate, height) = decode_optional_certificate(&message.certificate, cluster)?;
    if height <= decided.get_height() {
        return Ok(None);
    }
    let cluster = cluster.select_epoch_number(height.epoch);
    let root = Decided::get_expected_root(certificate.as_ref(), cluster);
    let (table, delta) = (decided.get_table()).join_delta_with_root(&message.delta, root)?;
    Ok(Some((Decided::new(certificate, table, cluster)?, delta)))
}

/// Joins `request` into `decided`, and checks its `starting_root`. The result still has the tombstones
/// that the next epoch collects.
pub fn rebuild_sealed_table(
    cluster: &Cluster,
    decided: &Decided,
    request: &StoreStartingTableRequest,
    prepared: &mut Option<PreparedCollection>,
) -> StepResult<Table> {
    let message = request.decided.as_ref().ok_or("decided is missing")?;
    let newer = build_decided(cluster, decided, message)?;
    let base = newer.as_ref().map_or(decided, |(newer, _)| newer);
    let pending: Vec<WireRequest> = borsh::from_slice(&request.pending)?;
    verify_pending_requests(&pending, cluster, base.get_height().epoch)?;
    let table = (base.get_table()).join_records(pending.iter().flat_map(WireRequest::iter_records));
    let removed_origin_ids = (request.removed_origin_ids.iter())
        .map(|id| OriginId::try_from(*id))
        .collect::<Result<_, _>>()?;
    let collection = (request.raised_minimum_request_epoch).map(|minimum_epoch| Collection {
        minimum_epoch,
        removed_origin_ids,
    });
    let actual = collect_tombstones(&table, collection.as_ref(), prepared).get_root();
    let expected: Hash = borsh::from_slice(&request.starting_root)?;
    if actual != expected {
        return Err(
            format!("the rebuilt root is {actual}, expected starting_root {expected}").into(),
        );
    }
    Ok(table)
}
