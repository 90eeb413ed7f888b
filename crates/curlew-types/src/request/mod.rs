//! Signing and verification of requests.
//!
//! Validity depends only on a request's bytes and the cluster file (`docs/protocol.md` section 2).

mod redundancy;
mod updates;
mod wire;

use std::ops::Deref;

pub use self::redundancy::remove_redundant_requests;
use curlew_table::{BootRecord, DEFAULT_ORIGIN_ID, OriginId, Table, Update, check_next_hop};
use wire::Kind;
pub use wire::{MAX_REQUEST_BYTES, MAX_REQUEST_UPDATE_COUNT, WireRequest};

use crate::{Author, ControlUpdate};
use crate::{
    Cluster, Domain, Error, Hash, NodeIndex, OperatorId, OperatorKey, OperatorSignature, Result,
    Signature, Signer,
};

/// A valid request. It encodes like [`WireRequest`] and has no decoder.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub struct Request(WireRequest);

impl Request {
    pub fn to_wire(&self) -> WireRequest {
        self.0.clone()
    }
}

impl Deref for Request {
    type Target = WireRequest;

    fn deref(&self) -> &WireRequest {
        &self.0
    }
}

fn build_message(cluster: &Cluster, body_hash: Hash) -> [u8; 64] {
    let mut message = [0; 64];
    message[..32].copy_from_slice(&cluster.get_file().cluster_id.0);
    message[32..].copy_from_slice(&body_hash.0);
    message
}

/// Signs `updates` in the epoch of `cluster`, keeping their order. Refuses impossible next hops, but
/// does not check authorization.
pub fn sign_request(
    cluster: &Cluster,
    key: &OperatorKey,
    updates: &[Update],
) -> Result<WireRequest> {
    sign_origin_request(cluster, key, DEFAULT_ORIGIN_ID, updates)
}

/// Like [`sign_request`], for the candidates of any origin.
pub fn sign_origin_request(
    cluster: &Cluster,
    key: &OperatorKey,
    origin_id: OriginId,
    updates: &[Update],
) -> Result<WireRequest> {
    for route in updates.iter().filter_map(|update| update.route.as_ref()) {
        route.check_next_hops()?;
    }
    let (epoch, operator_id) = (cluster.get_epoch(), key.get_operator_id());
    WireRequest::from_updates(epoch, operator_id, origin_id, updates, |body_hash| {
        key.sign_message(&build_message(cluster, body_hash))
    })
}

/// Like [`sign_request`], for a renewal or a drain.
pub fn sign_control_request(
    cluster: &Cluster,
    key: &OperatorKey,
    update: ControlUpdate,
) -> Result<WireRequest> {
    if let ControlUpdate::Drain { state, .. } = update {
        state.get_replacement().map(check_next_hop).transpose()?;
    }
    sign_control_request_with(cluster, key.get_operator_id(), update, |message| {
        key.sign_message(message)
    })
}

/// Like [`sign_request_with`], for a renewal or a drain.
pub fn sign_control_request_with(
    cluster: &Cluster,
    operator_id: OperatorId,
    update: ControlUpdate,
    sign: impl FnOnce(&[u8]) -> Signature,
) -> Result<WireRequest> {
    WireRequest::from_control(cluster.get_epoch(), operator_id, update, |body_hash| {
        sign(&build_message(cluster, body_hash))
    })
}

/// Like [`sign_request`], for any next hops; `sign` signs [`OperatorSignature::message`] in
/// [`Domain::OperatorRequest`].
pub fn sign_request_with(
    cluster: &Cluster,
    operator_id: OperatorId,
    updates: &[Update],
    sign: impl FnOnce(&[u8]) -> Signature,
) -> Result<WireRequest> {
    WireRequest::from_updates(
        cluster.get_epoch(),
        operator_id,
        DEFAULT_ORIGIN_ID,
        updates,
        |body_hash| sign(&build_message(cluster, body_hash)),
    )
}

/// Signs the boot record of `node`, whose keys `signer` must hold.
pub fn sign_boot_request(
    cluster: &Cluster,
    node: NodeIndex,
    signer: &dyn Signer,
    record: BootRecord,
) -> Request {
    let kind = Kind::Boot {
        node,
        identity_key: cluster.get_node(node).identity_key,
        record,
    };
    sign_node_request(cluster, signer, kind)
}

/// Signs a tick of `node`, whose keys `signer` must hold. `cluster` must support origins.
pub fn sign_tick_request(
    cluster: &Cluster,
    node: NodeIndex,
    signer: &dyn Signer,
    clock_ms: u64,
) -> Request {
    sign_node_request(cluster, signer, Kind::Tick { node, clock_ms })
}

/// Both kinds share a domain, since the signed body holds the kind.
fn sign_node_request(cluster: &Cluster, signer: &dyn Signer, kind: Kind) -> Request {
    let sign =
        |body_hash| signer.sign_message(Domain::BootRequest, &build_message(cluster, body_hash));
    Request(
        WireRequest::build(cluster.get_epoch(), kind, &[], sign)
            .expect("every record of a node has an encoding"),
    )
}

pub fn verify_request(request: WireRequest, cluster: &Cluster) -> Result<Request> {
    check_requests(std::slice::from_ref(&request), cluster, cluster)?;
    Ok(Request(request))
}

/// Verifies all operator signatures in one batch. Succeeds exactly if [`verify_request`] succeeds
/// for every request.
pub fn verify_requests(requests: Vec<WireRequest>, cluster: &Cluster) -> Result<Vec<Request>> {
    check_requests(&requests, cluster, cluster)?;
    Ok(requests.into_iter().map(Request).collect())
}

/// Like [`verify_requests`], for requests that are joined into a table of `table_epoch`. A later
/// tombstone collection does not expire them, since that table still has its tombstones.
pub fn verify_pending_requests(
    requests: &[WireRequest],
    cluster: &Cluster,
    table_epoch: u64,
) -> Result<()> {
    check_requests(requests, cluster, cluster.select_epoch_number(table_epoch))
}

/// Prepares `table` for lookups or proofs of small `requests`, by prefetching the first key of each.
pub fn prefetch_requests<'a>(table: &Table, requests: impl IntoIterator<Item = &'a WireRequest>) {
    let get_first_key = |request: &WireRequest| request.iter_entry_keys().next();
    table.prefetch_records(requests.into_iter().filter_map(get_first_key));
}

fn check_requests(
    requests: &[WireRequest],
    cluster: &Cluster,
    table_cluster: &Cluster,
) -> Result<()> {
    let verifier = cluster.get_verifier();
    let mut batch = Vec::with_capacity(requests.len());
    for request in requests {
        check_epoch(request.get_epoch(), table_cluster)?;
        let message = build_message(cluster, request.get_body_hash());
        let signature = request.get_signature();
        if let Some(operator_id) = request.get_operator_id() {
            check_policy(request, operator_id, cluster)?;
            batch.push(OperatorSignature {
                operator_id,
                message,
                signature,
            });
        } else if let Author::Node(node) = request.get_author() {
            cluster.check_node(node)?;
            let has_other_key = match request.get_kind() {
                Kind::Boot { identity_key, .. } => {
                    cluster.get_node(node).identity_key != identity_key
                }
                _ if !cluster.get_file().supports_origins() => return Err(Error::UnsupportedTick),
                _ => false,
            };
            if has_other_key
                || !verifier.verify_message(node, Domain::BootRequest, &message, &signature)
            {
                return Err(Error::InvalidRequestSignature(Author::Node(node)));
            }
        }
    }
    if batch.is_empty() || verifier.verify_operator_signatures(&batch) {
        return Ok(());
    }
    let mut suspects = &batch[..];
    while suspects.len() > 1 {
        let (left, right) = suspects.split_at(suspects.len() / 2);
        suspects = if verifier.verify_operator_signatures(left) {
            right
        } else {
            left
        };
    }
    Err(Error::InvalidRequestSignature(Author::Operator(
        suspects[0].operator_id,
    )))
}

fn check_epoch(epoch: u64, cluster: &Cluster) -> Result<()> {
    let minimum_request_epoch = cluster.get_file().minimum_request_epoch;
    if epoch > cluster.get_epoch() {
        return Err(Error::FutureEpoch {
            epoch,
            cluster_epoch: cluster.get_epoch(),
        });
    }
    if epoch < minimum_request_epoch {
        return Err(Error::Expired {
            epoch,
            minimum_request_epoch,
        });
    }
    Ok(())
}

fn check_policy(request: &WireRequest, operator_id: OperatorId, cluster: &Cluster) -> Result<()> {
    let policy = cluster.get_policy(operator_id)?;
    if let Some(update) = request.get_control_update() {
        return policy.check_control(update);
    }
    policy.check_origin(request.get_origin_id())?;
    (request.iter_encoded()).try_for_each(|update| {
        policy.check_update(update.prefix, update.is_extended, update.iter_next_hops())
    })
}
