use curlew_table::{Error, Hash, Proof, Table};
use proptest::{collection::vec, prelude::*};

use crate::model::*;

proptest! {
    #[test]
    fn proof_answers_its_prefixes_and_never_contradicts_model(
        records in build_records_strategy(),
        prefixes in vec(build_strategy(generate_prefix), 0..20),
    ) {
        let (table, model) = (build_table(&records), Model::new(&records));
        let proof = table.prove_prefixes(prefixes.clone()).verify(&table.get_root())?;
        for prefix in prefixes.iter().chain(model.entries.keys()) {
            match proof.get_entry(prefix) {
                Ok(entry) => prop_assert_eq!(entry.as_ref(), model.entries.get(prefix)),
                Err(_) => prop_assert!(!prefixes.contains(prefix)),
            }
        }
    }

    #[test]
    fn longest_match_equals_model(
        records in build_records_strategy(),
        addresses in vec(build_strategy(generate_address), 1..20),
    ) {
        let (table, model) = (build_table(&records), Model::new(&records));
        let first_proof = table.prove_longest_match(addresses[0]).verify(&table.get_root())?;
        for address in addresses {
            let expected = model.find_longest_match(address);
            prop_assert_eq!(&table.find_longest_match(address), &expected);
            let proof = table.prove_longest_match(address).verify(&table.get_root())?;
            prop_assert_eq!(&proof.find_longest_match(address)?, &expected);
            if let Ok(result) = first_proof.find_longest_match(address) {
                prop_assert_eq!(result, expected);
            }
        }
    }
}

#[test]
fn refuse_every_corruption_of_a_proof() {
    let table = build_table(&generate_records(1, 500));
    let proof = table.prove_prefixes(table.iter_routes().step_by(100).map(|(prefix, _)| prefix));
    assert!(proof.verify(&table.get_root()).is_ok());
    for bytes in iter_corruptions(proof.get_bytes()) {
        let proof = Proof::from_bytes(bytes);
        let error = proof.verify(&table.get_root()).unwrap_err();
        // A sender who also chooses the root must not cause a panic.
        if let Error::RootMismatch { actual_root, .. } = error
            && let Ok(proof) = proof.verify(&actual_root)
        {
            _ = proof.find_longest_match([255; 16].into());
        }
    }
}

#[test]
fn proof_of_a_shorter_prefix_does_not_prove_the_longest_match() {
    let prefixes = (0..=255)
        .map(|octet| format!("10.{octet}.0.0/16"))
        .chain(["10.0.0.0/8".into()]);
    let table: Table = prefixes
        .map(|text| build_announcement(text.parse().unwrap(), 1))
        .collect();
    let proof = table.prove_prefixes(["10.0.0.0/8".parse().unwrap()]);
    let result = proof
        .verify(&table.get_root())
        .unwrap()
        .find_longest_match([10, 200, 0, 1].into());
    assert!(
        matches!(result, Err(Error::IncompleteProof { .. })),
        "{result:?}"
    );
}

#[test]
fn refuse_a_branch_presented_as_a_leaf() {
    let table: Table = (0..=255)
        .map(|octet| build_announcement(format!("10.{octet}.0.0/16").parse().unwrap(), 1))
        .collect();
    // The proof is the root's header, followed by its four pruned children.
    let proof = table.prove_prefixes(["11.0.0.0/8".parse().unwrap()]);
    let (header, children) = proof.get_bytes()[1..].split_at(5);
    let mut hashed_bytes = header.to_vec();
    children
        .chunks(33)
        .for_each(|child| hashed_bytes.extend(&child[1..]));
    assert_eq!(Hash::compute(&hashed_bytes), table.get_root());
    let forged = [&[1, 1, hashed_bytes.len() as u8], hashed_bytes.as_slice()].concat();
    assert!(Proof::from_bytes(forged).verify(&table.get_root()).is_err());
}

#[test]
fn refuse_unbounded_nesting_and_unknown_version() {
    let nested = [vec![1], [0, 0, 1].repeat(1_000_000)].concat();
    let error = Proof::from_bytes(nested)
        .verify(&Hash::default())
        .unwrap_err();
    assert!(matches!(error, Error::InvalidEncoding { .. }), "{error}");
    let error = Proof::from_bytes(vec![9])
        .verify(&Hash::default())
        .unwrap_err();
    assert_eq!(error.to_string(), "proof format_version is 9, expected 1");
}

/// The vectors of `docs/table-format.md`, which were computed without this crate.
#[test]
fn match_documented_vectors() {
    let build_prefix = |octet| format!("10.{octet}.0.0/16").parse().unwrap();
    let records: Vec<_> = (0..=32)
        .map(|octet| build_announcement(build_prefix(octet), 1000))
        .collect();
    assert_eq!(
        build_table(&records[..1]).get_root().to_string(),
        "019e58dff14cdb3cffe5787ab6792a4684604c62226a0c4647754461511f0a1c"
    );
    let table = build_table(&records);
    assert_eq!(
        table.get_root().to_string(),
        "74df9425a3889460edec18b3acde18b848ff943d5a4f8666d09f2058d00c1fbb"
    );
    assert_eq!(
        hex::encode(table.prove_prefixes([build_prefix(32)]).get_bytes()),
        concat!(
            "01000907000a00",
            "02ff00e97445ffb05e2b8848eca83f4e8242383d6c7fb136237e1b2eff72e568ec",
            "02201576539d0ea29c5715563fe9134c55b4076d6eea6e80020e26b8b9e22e1a68",
            "011212000a2000001001f903e80702c00002010a"
        )
    );
}
