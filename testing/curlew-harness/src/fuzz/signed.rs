//! Requests, receipts, evidence, cluster files and key files, with real signatures.

use std::sync::LazyLock;

use anyhow::Result;
use curlew_table::{BootRecord, DEFAULT_ORIGIN_ID, Route, Table, Update};
use curlew_types::genesis::{Generated, Spec, generate_cluster};
use curlew_types::{
    AdministratorKey, Author, Cluster, ClusterFile, Evidence, Hash, Header, Height, NodeKeys,
    NodePublicKeys, NodeSet, OperatorKey, PartialCertificate, Receipt, SignedProposal, View, Vote,
    WireRequest, encode_borsh, format_toml, parse_toml, sign_boot_request, sign_request,
    sign_request_with, verify_certificate, verify_request,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::decode_canonical;

pub const HEIGHT: Height = Height {
    epoch: 1,
    term: 1,
    sequence: 1,
};

pub static GENERATED: LazyLock<Generated> =
    LazyLock::new(|| generate_cluster(&Spec::new(4), &mut ChaCha8Rng::seed_from_u64(0)).unwrap());
/// All requests that were ever signed: an operator's and a node's.
pub static REQUESTS: LazyLock<[WireRequest; 2]> = LazyLock::new(|| sign_requests().unwrap());
static RECEIPT: LazyLock<Receipt> =
    LazyLock::new(|| Receipt::build(&REQUESTS[0], &build_view().unwrap()));

fn sign_requests() -> Result<[WireRequest; 2]> {
    let next_hops = ["192.0.2.1".parse()?, "2001:db8::1".parse()?];
    let mut updates = Vec::new();
    for (index, prefix) in ["0.0.0.0/0", "198.51.100.0/23", "2001:db8::1/128"]
        .iter()
        .enumerate()
    {
        updates.push(Update {
            prefix: prefix.parse()?,
            version: 1 + index as u64,
            route: Route::new(&next_hops[..index], 100).ok(),
        });
    }
    let boot_record = BootRecord {
        height: HEIGHT,
        nonce: [1; 16],
    };
    Ok([
        sign_request(&GENERATED.cluster, &GENERATED.operator_keys[0], &updates)?,
        sign_boot_request(&GENERATED.cluster, 0, &GENERATED.node_keys[0], boot_record).to_wire(),
    ])
}

fn build_header(root: Hash) -> Header {
    Header {
        cluster_hash: GENERATED.cluster.get_hash(),
        height: HEIGHT,
        timestamp_us: 1,
        root,
    }
}

/// Returns the only view that was ever certified.
pub fn build_view() -> Result<View> {
    let table = Table::default().join_records(REQUESTS.iter().flat_map(WireRequest::iter_records));
    let header = build_header(table.get_root());
    let votes = [0, 1, 2]
        .map(|node| Vote::sign(header, node, &GENERATED.node_keys[usize::from(node)]).to_partial());
    let wire = PartialCertificate::aggregate(&votes.each_ref(), &GENERATED.cluster)?;
    Ok(View::new(
        verify_certificate(wire, &GENERATED.cluster)?,
        table,
    )?)
}

pub fn build_request_seeds() -> Result<Vec<Vec<u8>>> {
    Ok(REQUESTS
        .iter()
        .map(|request| request.get_bytes().to_vec())
        .collect())
}

pub fn check_request(input: &[u8]) -> Result<()> {
    let (request, cluster) = (WireRequest::decode(input)?, &GENERATED.cluster);
    let table = Table::default().join_records(request.iter_records());
    assert!(
        request
            .iter_records()
            .all(|record| table.dominates_record(&record))
    );
    // A record that a request can carry must also be readable from a snapshot.
    super::table::check_delta(&table.diff(&Table::default()).encode()).unwrap();
    if let Author::Operator(operator_id) = request.get_author()
        && request.get_epoch() == cluster.get_epoch()
        && (request.get_origin_id(), request.get_control_update()) == (DEFAULT_ORIGIN_ID, None)
    {
        let updates: Vec<_> = request.iter_updates().collect();
        let encoded =
            sign_request_with(cluster, operator_id, &updates, |_| request.get_signature());
        assert_eq!(
            encoded.unwrap().get_bytes(),
            input,
            "the request has two encodings"
        );
    }
    let is_authentic = REQUESTS.iter().any(|signed| signed.get_bytes() == input);
    assert_eq!(verify_request(request, cluster).is_ok(), is_authentic);
    Ok(())
}

pub fn build_receipt_seeds() -> Result<Vec<Vec<u8>>> {
    Ok(vec![RECEIPT.to_json()?.into(), encode_borsh(&*RECEIPT)])
}

/// `input` is a receipt as a file or as a node sends it.
pub fn check_receipt(input: &[u8]) -> Result<()> {
    let receipt = match str::from_utf8(input) {
        Ok(text) => Receipt::from_json(text)?,
        Err(_) => decode_canonical(input)?,
    };
    let decoded = Receipt::from_json(&receipt.to_json()?).unwrap();
    assert_eq!(encode_borsh(&decoded), encode_borsh(&receipt));
    let is_authentic = encode_borsh(&receipt) == encode_borsh(&*RECEIPT);
    assert_eq!(receipt.verify(&GENERATED.cluster).is_ok(), is_authentic);
    Ok(())
}

/// Returns both kinds of evidence against node 0.
pub fn build_evidence() -> [Evidence; 2] {
    let signer = &GENERATED.node_keys[0];
    let [first, second] = [1, 2].map(|byte| build_header(Hash([byte; 32])));
    let sign_proposal = |header| {
        SignedProposal::sign(
            header,
            Height::default(),
            first.root,
            NodeSet::from_node(1),
            0,
            signer,
        )
    };
    [
        Evidence::Votes(Vote::sign(first, 0, signer), Vote::sign(second, 0, signer)),
        Evidence::Proposals(sign_proposal(first), sign_proposal(second)),
    ]
}

pub fn build_evidence_seeds() -> Result<Vec<Vec<u8>>> {
    Ok(build_evidence()
        .map(|evidence| evidence.to_json().into())
        .into())
}

pub fn check_evidence(input: &[u8]) -> Result<()> {
    let evidence = Evidence::from_json(str::from_utf8(input)?)?;
    assert_eq!(Evidence::from_json(&evidence.to_json()).unwrap(), evidence);
    if evidence.verify(&GENERATED.cluster).is_ok() {
        assert!(
            build_evidence().contains(&evidence),
            "{evidence:?} is forged"
        );
    }
    Ok(())
}

pub fn build_cluster_seeds() -> Result<Vec<Vec<u8>>> {
    Ok(vec![GENERATED.cluster.to_toml().into()])
}

pub fn check_cluster_file(input: &[u8]) -> Result<()> {
    let mut file = ClusterFile::from_toml(str::from_utf8(input)?)?;
    let hash = file.compute_hash();
    assert_eq!(
        ClusterFile::from_toml(&file.to_toml())
            .unwrap()
            .compute_hash(),
        hash
    );
    if Cluster::new(file.clone()).is_ok() {
        assert_eq!(
            hash,
            GENERATED.cluster.get_hash(),
            "an unsigned change is accepted"
        );
    }
    // A new signature lets the changed file reach the code behind the signature check.
    file.signatures.clear();
    GENERATED
        .administrator_keys
        .iter()
        .for_each(|key| file.add_signature(key));
    let cluster = Cluster::new(file)?;
    assert_eq!(
        RECEIPT.verify(&cluster).is_ok(),
        hash == GENERATED.cluster.get_hash()
    );
    Ok(cluster.verify_keys()?)
}

pub fn build_key_seeds() -> Result<Vec<Vec<u8>>> {
    let files = [
        GENERATED.node_keys[0].to_toml(),
        GENERATED.operator_keys[0].to_toml(),
        GENERATED.administrator_keys[0].to_toml(),
        format_toml(&GENERATED.node_keys[0].to_public_keys()),
    ];
    Ok(files.map(String::into_bytes).into())
}

pub fn check_key_file(input: &[u8]) -> Result<()> {
    let normalize_file = |text: &str| {
        NodeKeys::from_toml(text)
            .map(|keys| keys.to_toml())
            .or_else(|_| OperatorKey::from_toml(text).map(|key| key.to_toml()))
            .or_else(|_| AdministratorKey::from_toml(text).map(|key| key.to_toml()))
            .or_else(|_| {
                parse_toml::<NodePublicKeys>("public key file", text).map(|keys| format_toml(&keys))
            })
    };
    let text = normalize_file(str::from_utf8(input)?)?;
    assert_eq!(normalize_file(&text).unwrap(), text);
    Ok(())
}
