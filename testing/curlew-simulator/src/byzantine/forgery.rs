//! Builds the false objects that the behaviors send.

use std::net::Ipv4Addr;
use std::sync::Arc;

use curlew_protocol::message::{BatchBody, LaneHeader, Proposal};
use curlew_protocol::tuning::MAX_BATCH_BYTES;
use curlew_table::{BootRecord, Delta, Prefix, Route, Update};
use curlew_types::{
    Adoption, BlsSignature, Change, Domain, Header, Height, NodeIndex, NodeSet, OperatorSignature,
    Signature, SignedProposal, Verifier, View, Vote, WireRequest, compute_batch_hash,
    sign_boot_request, sign_request_with, verify_certificate,
};
use rand::RngExt;

use super::Context;

/// The colluding operator withdraws host routes in the benchmarking range of RFC 2544.
const FIRST_FRESH_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);
/// For each faulty node.
const FRESH_PREFIX_COUNT: u64 = 512;

pub(super) fn sign_vote(context: &Context, header: Header) -> Vote {
    Vote::sign(header, context.config.node, &*context.config.signer)
}

/// Returns a valid boot request of this node.
pub(super) fn sign_boot_record(context: &mut Context, height: Height) -> WireRequest {
    let (record, config) = (
        BootRecord {
            height,
            nonce: context.rng.random(),
        },
        &context.config,
    );
    sign_boot_request(&config.cluster, config.node, &*config.signer, record).to_wire()
}

/// Returns a valid request that no table dominates yet: a boot request if no operator colludes.
pub(super) fn sign_fresh_request(context: &mut Context) -> WireRequest {
    sign_fresh_updates(context, 1)
}

/// Like [`sign_fresh_request`], with `update_count` updates.
pub(super) fn sign_fresh_updates(context: &mut Context, update_count: u64) -> WireRequest {
    context.fresh_request_count += 1;
    context.count_attack("fresh_requests", 1);
    let version = context.unix_us + context.fresh_request_count;
    let Some(sign_updates) = &context.operator_signer else {
        let record = BootRecord {
            height: (context.proposal.as_ref())
                .map_or_else(Height::default, |proposal| proposal.signed.header.height),
            nonce: u128::from(version).to_be_bytes(),
        };
        let config = &context.config;
        return sign_boot_request(&config.cluster, config.node, &*config.signer, record).to_wire();
    };
    let build_update = |offset: u64| {
        let index = u64::from(context.config.node) * FRESH_PREFIX_COUNT
            + (context.fresh_request_count + offset) % FRESH_PREFIX_COUNT;
        let address = Ipv4Addr::from_bits(FIRST_FRESH_ADDRESS.to_bits() + index as u32);
        Update {
            prefix: std::net::IpAddr::V4(address).into(),
            version,
            route: None,
        }
    };
    sign_updates(&(0..update_count).map(build_update).collect::<Vec<_>>())
}

/// Returns as many fresh requests as fit `max_bytes` and one batch, and at least one.
pub(super) fn sign_fresh_batch(context: &mut Context, max_bytes: usize) -> BatchBody {
    let mut requests = vec![sign_fresh_request(context)];
    let request_count = max_bytes.min(MAX_BATCH_BYTES) / BatchBody::measure_request(&requests[0]);
    requests.extend((1..request_count).map(|_| sign_fresh_request(context)));
    BatchBody::encode(&requests)
}

pub(super) fn sign_lane_header(
    context: &Context,
    position: u64,
    base: u64,
    body: &BatchBody,
) -> LaneHeader {
    let config = &context.config;
    LaneHeader::sign(
        &config.cluster,
        config.node,
        position,
        base,
        body.get_id(),
        &*config.signer,
    )
}

/// Returns a valid proposal of `view` joined with `batch`, at `sequence` in the term of `template`.
pub(super) fn sign_proposal_on_view(
    context: &Context,
    template: &Proposal,
    view: &View,
    sequence: u64,
    batch: BatchBody,
) -> Proposal {
    let requests = batch.decode().expect("the attack has encoded the batch");
    let table =
        (view.get_table()).join_records(requests.iter().flat_map(WireRequest::iter_records));
    let mut header = Header {
        root: table.get_root(),
        ..template.signed.header
    };
    header.height.sequence = sequence;
    Proposal {
        is_for_region: false,
        ..sign_proposal(context, template, header, view.get_height(), batch)
    }
}

/// Returns `template` with other contents, under this node's signature.
pub(super) fn sign_proposal(
    context: &Context,
    template: &Proposal,
    header: Header,
    parent: Height,
    batch: BatchBody,
) -> Proposal {
    let batch_hash = compute_batch_hash([batch.get_id()]);
    let signed = SignedProposal::sign(
        header,
        parent,
        batch_hash,
        template.signed.aggregators,
        context.config.node,
        &*context.config.signer,
    );
    Proposal {
        signed,
        batch_ids: vec![batch.get_id()],
        batches: vec![batch],
        ..template.clone()
    }
}

/// Returns a default route in operator 0's name, signed with this node's key.
pub(super) fn forge_request(context: &Context) -> WireRequest {
    let prefix = Prefix::new(Ipv4Addr::UNSPECIFIED.into(), 0).expect("0.0.0.0/0 is a prefix");
    let route = Route::new(&[Ipv4Addr::new(192, 0, 2, 66).into()], 0).ok();
    let update = Update {
        prefix,
        version: u64::MAX,
        route,
    };
    sign_request_with(&context.config.cluster, 0, &[update], |message| {
        context
            .config
            .signer
            .sign_message(Domain::OperatorRequest, message)
    })
    .expect("one update is within the limits")
}

/// Returns `view` with a forged route, under the original certificate's signature.
pub(super) fn forge_adoption(context: &Context, view: &View) -> Adoption {
    let delta: Delta = forge_request(context).iter_records().collect();
    let table = view.get_table().join_delta(&delta);
    let mut wire = view.get_certificate().to_wire();
    wire.header.root = table.get_root();
    let certificate =
        verify_certificate(wire, &context.permissive_cluster).expect("the signers are unchanged");
    Adoption {
        view: View::new(certificate, table).expect("the header has the table's root"),
        base: view.get_height(),
        change: Change::Delta(Arc::new(delta)),
    }
}

/// Accepts every signature, so that a faulty node can construct the verified types.
pub(super) struct PermissiveVerifier;

impl Verifier for PermissiveVerifier {
    fn verify_message(&self, _: NodeIndex, _: Domain, _: &[u8], _: &Signature) -> bool {
        true
    }

    fn verify_operator_signatures(&self, _: &[OperatorSignature]) -> bool {
        true
    }

    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        signatures.first().copied()
    }

    fn verify_votes(&self, _: NodeSet, _: &[u8], _: &BlsSignature) -> bool {
        true
    }

    fn verify_term_share(&self, _: NodeIndex, _: &[u8], _: &BlsSignature) -> bool {
        true
    }

    fn combine_term_shares(&self, shares: &[(NodeIndex, BlsSignature)]) -> Option<BlsSignature> {
        shares.first().map(|(_, share)| *share)
    }

    fn verify_term_signature(&self, _: &[u8], _: &BlsSignature) -> bool {
        true
    }
}
