//! The messages of an epoch change: seals, coordinator tokens, seal replies and starting root proofs.

use std::sync::LazyLock;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::Table;
use curlew_types::{
    ClusterFile, CoordinatorToken, Seal, SealReplies, SealReply, SignedSealReply, encode_borsh,
    encode_starting_root_proof, verify_requests, verify_starting_root,
};

use super::decode_canonical;
use super::signed::{GENERATED, HEIGHT, REQUESTS, build_view};

#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum Input {
    Seal(Seal),
    Token(CoordinatorToken),
    Reply(SealReply),
    Proof(Vec<u8>),
}

/// The only plan that was ever signed.
static PLAN: LazyLock<ClusterFile> = LazyLock::new(|| {
    let mut plan = ClusterFile {
        epoch: 2,
        previous_hash: Some(GENERATED.cluster.get_hash()),
        ..GENERATED.cluster.get_file().to_plan()
    };
    plan.add_signature(&GENERATED.administrator_keys[0]);
    plan
});
/// The only token that was ever signed. It is for node 0.
static TOKEN: LazyLock<CoordinatorToken> = LazyLock::new(|| {
    let (key, cluster) = (&GENERATED.administrator_keys[0], &GENERATED.cluster);
    CoordinatorToken::sign(key, cluster, &cluster.get_node(0).identity_key)
});

pub fn build_seeds() -> Result<Vec<Vec<u8>>> {
    let reply = SealReply {
        decided_height: HEIGHT,
        pending: REQUESTS.to_vec(),
        newest_height: HEIGHT,
    };
    let cluster = &GENERATED.cluster;
    let sign_reply = |keys| SignedSealReply::sign(reply.clone(), cluster, keys);
    let replies = [0, 1, 2].map(|node| (node, sign_reply(&GENERATED.node_keys[usize::from(node)])));
    let inputs = [
        Input::Seal(Seal::from_plan(&PLAN)),
        Input::Token(TOKEN.clone()),
        Input::Reply(reply),
        Input::Proof(encode_starting_root_proof(
            cluster,
            &build_view()?,
            &replies,
        )),
    ];
    Ok(inputs.iter().map(encode_borsh).collect())
}

pub fn check_message(input: &[u8]) -> Result<()> {
    let cluster = &GENERATED.cluster;
    let contains_bytes = |part: Vec<u8>| input.windows(part.len()).any(|window| window == part);
    match decode_canonical(input)? {
        Input::Seal(seal) => assert!(
            seal.verify(cluster).is_err()
                || (input[1..].starts_with(&PLAN.compute_hash().0)
                    && contains_bytes(encode_borsh(&PLAN.signatures[0]))),
            "{seal:?} is forged"
        ),
        Input::Token(token) => {
            let is_valid = |node| {
                token
                    .verify(cluster, &cluster.get_node(node).identity_key)
                    .is_ok()
            };
            assert_eq!(
                [0, 1].map(is_valid),
                [contains_bytes(encode_borsh(&*TOKEN)), false]
            );
        }
        Input::Proof(proof) => {
            let build_file = |table: &Table| ClusterFile {
                starting_root: table.get_root(),
                ..PLAN.clone()
            };
            assert!(verify_starting_root(&build_file(&Table::default()), &proof).is_err());
            verify_starting_root(&build_file(build_view()?.get_table()), &proof)?;
        }
        Input::Reply(reply) => {
            let requests = verify_requests(reply.pending.clone(), cluster)?;
            let is_current = reply.newest_height >= HEIGHT;
            let mut replies = SealReplies::default();
            replies.insert(0, reply);
            // The view holds node 0's boot record of `HEIGHT`, and every signed request.
            let starting = replies.build_starting_table(cluster, 1, build_view()?, drop);
            assert_eq!(starting.is_some(), is_current);
            if let Some(starting) = starting {
                assert_eq!(starting.table, *starting.view.get_table(), "{requests:?}");
            }
        }
    }
    Ok(())
}
